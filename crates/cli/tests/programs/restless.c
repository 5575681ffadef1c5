// Changes its state in the kernel at random, and after each step prints digests of what the kernel says.
//
// Usage: restless SEED [STEPS [rest]]. Its threads and children act only when they are asked, so the output depends
// on the seed alone. With STEPS it hurries. Without, it dawdles until its input ends. With `rest` it
// then keeps its state until that end.

#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/stat.h>
#include <sys/timerfd.h>
#include <sys/wait.h>
#include <sched.h>
#include <semaphore.h>
#include <xmmintrin.h>

#define CHECK(it) ((it) ? 0 : (dprintf(2, "line %d: %s (%m)\n", __LINE__, #it), _exit(99), 0))
#define EACH(it, count) for (int it = 0; it < (count); it++)

typedef unsigned long u64;
enum { PAGE = 4096, AREAS = 6, PAGES = 24, FIRST = 10, FILES = 14, THREADS = 3, CHILDREN = 3, TIMERS = 3 };
enum { TIDY = 1, ORDERS = 40, REPORTS, TO_CHILDREN = 50, FROM_CHILDREN = 60, HOUR = 3600 };
enum { MEMORY, DESCRIPTORS, SIGNALS, TIMING, SETTINGS, THREAD, FAMILY, SUBJECTS };
enum { CLOSED, REGULAR, READER, WRITER, COUNTER, SIGNAL_FILE, TIMER_FILE, EPOLL };

static u64 seed, digests[SUBJECTS];
static int is_hurried, depth, kinds[FILES], has_timer[TIMERS], timers[TIMERS];
static struct { char *start; int pages; } areas[AREAS];
static struct { pthread_t id; sem_t go, done; int lives; } threads[THREADS];
static struct { pid_t pid; int has_ended; } children[CHILDREN];
static const int signals[] = {SIGUSR1, SIGUSR2, SIGURG, 40, 41};
static __thread u64 own;

static u64 draw(u64 count) {
    seed = seed * 6364136223846793005 + 1442695040888963407;
    return (seed >> 33) % count;
}

static void see(int subject, u64 fact) { digests[subject] = (digests[subject] ^ fact) * 1099511628211 + 1; }

static u64 now(void) {
    struct timespec it;
    clock_gettime(CLOCK_MONOTONIC, &it);
    return it.tv_sec * 1000000000 + it.tv_nsec;
}

static sigset_t only(int signal) {
    sigset_t set = {0};
    return sigaddset(&set, signal), set;
}

static void place(int file, int number) { CHECK(dup2(file, number) == number && !close(file)); }

static void change_memory(void) {
    typeof(&areas[0]) it = &areas[draw(AREAS)];
    int pages = 1 + draw(PAGES), size = it->pages * PAGE;
    if (!it->pages) {
        it->start = mmap(0, pages * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        it->pages = pages;
        return;
    }
    char *page = it->start + draw(it->pages) * PAGE;
    switch (draw(8)) {
    case 0: CHECK(!munmap(it->start, size)), it->pages = 0; break;
    case 1: CHECK(!madvise(page, PAGE, MADV_DONTNEED)); break;
    case 2: CHECK(!mprotect(page, PAGE, PROT_READ)); break;
    case 3:
        page = mremap(page, PAGE, pages * PAGE, MREMAP_MAYMOVE | MREMAP_FIXED,
                      mmap(0, pages * PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
        CHECK(page != MAP_FAILED && !munmap(it->start, size));
        it->start = page, it->pages = pages;
        break;
    default:
        CHECK(!mprotect(it->start, size, PROT_READ | PROT_WRITE));
        EACH(count, 9) it->start[draw(size / 512) * 512] += count + 1;
    }
}

static void change_descriptors(void) {
    int one = draw(FILES), other = (one + 1 + draw(FILES - 1)) % FILES, ends[2], file = FIRST + one;
    sigset_t set = only(signals[draw(5)]);
    struct itimerspec far = {{1 + draw(9)}, {HOUR}};
    // No twin is given an epoll that watches a descriptor that has been closed.
    EACH(it, FILES) EACH(which, 2) epoll_ctl(FIRST + it, EPOLL_CTL_DEL, FIRST + (which ? one : other), 0);
    switch (draw(9)) {
    case 0: close(file), kinds[one] = CLOSED; break;
    case 1: place(open("/usr/bin/env", O_RDONLY), file), kinds[one] = REGULAR; break;
    case 2:
    case 3:
        CHECK(!pipe2(ends, O_NONBLOCK) && fcntl(ends[0], F_SETPIPE_SZ, 16 * PAGE << draw(2)) > 0);
        place(ends[0], file), place(ends[1], FIRST + other), kinds[one] = READER, kinds[other] = WRITER;
        break;
    case 4: place(eventfd(draw(3), EFD_NONBLOCK), file), kinds[one] = COUNTER; break;
    case 5: place(signalfd(-1, &set, SFD_NONBLOCK), file), kinds[one] = SIGNAL_FILE; break;
    case 6:
        CHECK(!timerfd_settime(ends[0] = timerfd_create(draw(2), TFD_NONBLOCK), 0, &far, 0));
        place(ends[0], file), kinds[one] = TIMER_FILE;
        break;
    case 7: place(epoll_create1(0), file), kinds[one] = EPOLL; break;
    case 8: if (dup3(FIRST + other, file, draw(2) * O_CLOEXEC) == file) kinds[one] = kinds[other];
    }
}

static void use_descriptor(void) {
    int one = draw(FILES), other = draw(FILES), file = FIRST + one;
    u64 word = draw(1000), reads = draw(2);
    struct epoll_event event = {reads ? EPOLLIN : EPOLLOUT, {.u64 = word << 32 | other}};
    switch (kinds[one]) {
    case REGULAR: if (word < 100) fcntl(file, F_SETFL, reads * O_APPEND); // Falls through.
    case READER: see(DESCRIPTORS, read(file, &word, 3)); break;
    case WRITER: see(DESCRIPTORS, write(file, &word, 8)); break;
    case COUNTER: see(DESCRIPTORS, reads ? read(file, &word, 8) : write(file, &word, 8)); break;
    case EPOLL:
        if (kinds[other] != EPOLL) see(DESCRIPTORS, epoll_ctl(file, EPOLL_CTL_ADD, FIRST + other, &event));
    }
    see(DESCRIPTORS, word);
}

static void handle(int signal, siginfo_t *info, void *context) { see(SIGNALS, signal << 16 | info->si_int); }

static void change_signals(void) {
    int signal = signals[draw(5)];
    sigset_t set = only(signal);
    union sigval value = {draw(1000)};
    struct sigaction action = {.sa_sigaction = handle, .sa_mask = only(1 + draw(8))};
    siginfo_t info = {0};
    switch (draw(7)) {
    case 0: action.sa_handler = SIG_IGN; // Falls through.
    case 1:
        action.sa_flags = SA_SIGINFO | (int[]){0, SA_RESTART, SA_ONSTACK, SA_RESETHAND * (signal == SIGURG)}[draw(4)];
        CHECK(!sigaction(signal, &action, 0));
        break;
    case 2: CHECK(!sigqueue(getpid(), signal, value)); break;
    case 3: CHECK(!pthread_sigqueue(pthread_self(), signal, value)); break;
    case 4:
        see(SIGNALS, sigtimedwait(&set, &info, &(struct timespec){0})), see(SIGNALS, info.si_int);
        see(SIGNALS, info.si_pid == getpid());
        break;
    default: pthread_sigmask(SIG_UNBLOCK, &set, 0), pthread_sigmask(SIG_BLOCK, &set, 0);
    }
}

// A timer rings once, and not before its time.
static void await_timer(int which, u64 wait) {
    u64 began = now();
    sigset_t set = only(has_timer[which] ? 50 + which : SIGALRM);
    if (has_timer[which]) syscall(SYS_timer_settime, timers[which], 0, &(struct itimerspec){{0}, {0, wait}}, 0);
    else setitimer(ITIMER_REAL, &(struct itimerval){{0}, {0, wait / 1000}}, 0);
    siginfo_t info;
    CHECK(sigtimedwait(&set, &info, &(struct timespec){100}) > 0 && now() >= began + wait);
    see(TIMING, info.si_code), see(TIMING, info.si_int);
}

static void change_timers(void) {
    int which = draw(TIMERS), wait = 1000 * (1 + draw(5000)), clock = draw(2);
    struct sigevent event = {{draw(1000)}, 50 + which, SIGEV_SIGNAL};
    struct itimerspec far = {{draw(9)}, {HOUR}};
    switch (draw(6)) {
    case 0:
        if ((has_timer[which] ^= 1)) CHECK(!syscall(SYS_timer_create, clock, &event, &timers[which]));
        else CHECK(!syscall(SYS_timer_delete, timers[which]));
        break;
    case 1: CHECK(!has_timer[which] || !syscall(SYS_timer_settime, timers[which], 0, &far, 0)); break;
    case 2: CHECK(!setitimer(which, (struct itimerval *)&far, 0)); break;
    default: await_timer(which, is_hurried ? 1000 : wait);
    }
}

static void change_settings(void) {
    struct rlimit limit;
    switch (draw(6)) {
    case 0: umask(draw(0777)); break;
    case 1: CHECK(!chdir(draw(2) ? "/usr" : "/usr/bin")); break;
    case 2: getrlimit(RLIMIT_NOFILE, &limit), limit.rlim_cur = 100 + draw(900), setrlimit(RLIMIT_NOFILE, &limit); break;
    case 3: prctl(PR_SET_THP_DISABLE, draw(2), 0, 0, 0); break;
    case 4: if (depth) prctl(PR_SET_CHILD_SUBREAPER, draw(2)); break;
    case 5: if (depth && !draw(4)) setpgid(0, 0);
    }
}

static void change_this_thread(void) {
    static __thread char stack[1 << 16];
    char name[] = {'a' + draw(26), 0};
    own = draw(1000);
    switch (draw(8)) {
    case 0: prctl(PR_SET_NAME, name); break;
    case 1: CHECK(!sigaltstack(&(stack_t){stack, own % 2 * SS_DISABLE, sizeof stack - own}, 0)); break;
    case 2: _MM_SET_ROUNDING_MODE(own % 4 << 13); break;
    case 3: prctl(PR_SET_PDEATHSIG, own % 2 * SIGWINCH); break;
    case 4: sched_setscheduler(0, own % 2 * SCHED_BATCH, &(struct sched_param){0}); break;
    case 5: prctl(PR_SET_TIMERSLACK, 1000 + own); break;
    default: change_signals();
    }
}

static void see_this_thread(void) {
    u64 facts[9] = {own, _MM_GET_ROUNDING_MODE(), sched_getscheduler(0), prctl(PR_GET_TIMERSLACK)};
    stack_t stack;
    char *head, *word;
    prctl(PR_GET_NAME, &facts[4]), prctl(PR_GET_PDEATHSIG, &facts[6]), sigaltstack(0, &stack);
    syscall(SYS_rt_sigpending, &facts[7], 8), syscall(SYS_get_robust_list, 0, &head, &facts[8]);
    prctl(PR_GET_TID_ADDRESS, &word);
    EACH(it, 9) see(THREAD, facts[it]);
    see(THREAD, stack.ss_size), see(THREAD, head - (char *)pthread_self()), see(THREAD, word - head);
}

static void *serve_as_thread(void *index) {
    typeof(&threads[0]) it = &threads[(long)index];
    for (; !sem_wait(&it->go) && it->lives; sem_post(&it->done)) see_this_thread(), change_this_thread();
    return 0;
}

static void change_threads(void) {
    long index = draw(THREADS);
    typeof(&threads[0]) it = &threads[index];
    if (!it->lives) {
        sem_init(&it->go, 0, 0), sem_init(&it->done, 0, 0), it->lives = 1;
        CHECK(!pthread_create(&it->id, 0, serve_as_thread, (void *)index));
    } else if (draw(6)) sem_post(&it->go), CHECK(!sem_wait(&it->done));
    else it->lives = 0, sem_post(&it->go), CHECK(!pthread_join(it->id, 0));
}

static void step(void);

// CRIU is given no pipe that has lost its reader.
static void close_broken_pipes(void) {
    EACH(it, FILES) {
        struct pollfd watched = {FIRST + it};
        if (poll(&watched, 1, 0), watched.revents & POLLERR) close(FIRST + it);
    }
    EACH(it, CHILDREN) if (children[it].pid && !children[it].has_ended)
        CHECK(write(TO_CHILDREN + it, &(char){TIDY}, 1) == 1 && read(FROM_CHILDREN + it, digests, sizeof digests) > 0);
}

static void serve_as_child(void) {
    memset(threads, 0, sizeof threads), memset(children, 0, sizeof children), memset(has_timer, 0, sizeof has_timer);
    EACH(it, CHILDREN) close(TO_CHILDREN + it), close(FROM_CHILDREN + it);
    EACH(it, FILES) if (kinds[it] == EPOLL) close(FIRST + it), kinds[it] = CLOSED;
    seed += ++depth;
    char order = 0;
    do order ? close_broken_pipes() : step(), CHECK(write(REPORTS, digests, sizeof digests) > 0);
    while (read(ORDERS, &order, 1) == 1 && order <= TIDY);
    EACH(it, CHILDREN) close(TO_CHILDREN + it);
    while (wait(0) > 0) {}
    if (order == SIGTERM || order == SIGKILL) kill(getpid(), order);
    _exit(order);
}

static void change_family(void) {
    int index = draw(depth ? 1 : CHILDREN), orders[2], reports[2], status;
    typeof(&children[0]) it = &children[index];
    char order = draw(12) ? 0 : SIGKILL + 3 * draw(4);
    if (depth == 2) return;
    if (!it->pid) {
        CHECK(!pipe(orders) && !pipe(reports) && (it->pid = fork()) >= 0);
        int is_parent = it->pid > 0;
        place(orders[is_parent], is_parent ? TO_CHILDREN + index : ORDERS), close(orders[!is_parent]);
        place(reports[!is_parent], is_parent ? FROM_CHILDREN + index : REPORTS), close(reports[is_parent]);
        if (!is_parent) serve_as_child();
    } else if (it->has_ended) {
        see(FAMILY, getpgid(it->pid) == it->pid), CHECK(waitpid(it->pid, &status, WNOHANG) == it->pid);
        see(FAMILY, status), it->pid = it->has_ended = 0;
        sigset_t set = only(SIGCHLD);
        return see(FAMILY, sigtimedwait(&set, 0, &(struct timespec){0}));
    } else if (CHECK(write(TO_CHILDREN + index, &order, 1) == 1), order) {
        CHECK(!waitid(P_PID, it->pid, &(siginfo_t){0}, WEXITED | WNOWAIT)), it->has_ended = 1;
        return;
    }
    u64 theirs[SUBJECTS];
    CHECK(read(FROM_CHILDREN + index, theirs, sizeof theirs) == sizeof theirs);
    EACH(subject, SUBJECTS) see(subject, theirs[subject]);
}

static void see_descriptor(int file, int kind) {
    struct epoll_event events[FILES];
    struct itimerspec time = {0};
    struct pollfd watched = {file, POLLIN | POLLOUT};
    u64 sum = 0;
    CHECK(poll(&watched, 1, 0) >= 0), timerfd_gettime(file, &time);
    if (kind == READER || kind == WRITER) ioctl(file, FIONREAD, &sum);
    for (int count = epoll_wait(file, events, FILES, 0); count > 0; count--) sum += events[count - 1].data.u64;
    u64 facts[] = {fcntl(file, F_GETFD), fcntl(file, F_GETFL), fcntl(file, F_GETPIPE_SZ), lseek(file, 0, SEEK_CUR),
                   watched.revents, time.it_interval.tv_sec, time.it_value.tv_sec > 0, sum};
    // CRIU opens a pipe again, and the kernel then adds O_LARGEFILE.
    facts[1] |= 0100000;
    EACH(it, 8) see(DESCRIPTORS, facts[it]);
}

static void see_process(void) {
    EACH(it, AREAS) EACH(at, areas[it].pages * PAGE / 512) see(MEMORY, areas[it].start[at * 512]);
    EACH(it, FILES) see_descriptor(FIRST + it, kinds[it]);
    for (int file = 3; file < FIRST; file++) see(DESCRIPTORS, fcntl(file, F_GETFD));
    EACH(it, 5) {
        struct sigaction action;
        sigaction(signals[it], 0, &action);
        see(SIGNALS, action.sa_sigaction == handle ? 2 : (u64)action.sa_handler);
        see(SIGNALS, action.sa_flags), see(SIGNALS, *(u64 *)&action.sa_mask);
    }
    EACH(it, 2 * TIMERS) {
        struct itimerval time = {0};
        if (it >= TIMERS) getitimer(it - TIMERS, &time);
        else CHECK(!has_timer[it] || !syscall(SYS_timer_gettime, timers[it], &time));
        see(TIMING, time.it_interval.tv_sec), see(TIMING, time.it_value.tv_sec > 0);
    }
    char directory[99];
    struct rlimit limit;
    int mask = umask(0), adopts;
    umask(mask), getrlimit(RLIMIT_NOFILE, &limit), prctl(PR_GET_CHILD_SUBREAPER, &adopts);
    see(SETTINGS, mask), see(SETTINGS, limit.rlim_cur), see(SETTINGS, strlen(getcwd(directory, 99)));
    see(SETTINGS, prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0)), see(SETTINGS, adopts);
    see(FAMILY, getpgrp() == getpid()), see(FAMILY, getpgrp() == getppid());
}

static void step(void) {
    void (*changes[])(void) = {change_memory, change_memory, change_descriptors, use_descriptor, use_descriptor,
                               use_descriptor, change_signals, change_timers, change_settings,
                               change_this_thread, change_threads, change_family};
    EACH(count, 6) changes[draw(sizeof changes / sizeof *changes)]();
    // A move that falls in a lull reads only what can change without a call that the witness reports.
    for (int lull = draw(8) ? 1 : 40; lull--; use_descriptor()) CHECK(is_hurried || !usleep(1000));
    see_process(), see_this_thread();
}

int main(int count, char **arguments) {
    seed = atol(arguments[1]), is_hurried = count > 2;
    sigset_t blocked;
    sigfillset(&blocked), sigdelset(&blocked, SIGTERM), sigprocmask(SIG_SETMASK, &blocked, 0);
    EACH(it, 5) signal(signals[it], SIG_IGN);
    CHECK(!chdir("/usr"));
    for (int steps = 0; is_hurried ? steps < atoi(arguments[2]) : !poll(&(struct pollfd){0, POLLIN}, 1, 0); steps++) {
        step();
        EACH(subject, SUBJECTS) printf("%08lx%c", digests[subject] >> 32, subject == FAMILY ? '\n' : ' ');
    }
    if (count > 3) close_broken_pipes(), puts("rest"), fflush(stdout), getchar();
    EACH(it, CHILDREN) close(TO_CHILDREN + it);
    while (wait(0) > 0) {}
}

// Does at random what the rounds of a move could miss, and after each step prints digests of what it finds.
//
// Usage: fickle SEED DIRECTORY [STEPS]. The output depends on the seed alone. With STEPS it hurries. Without, it dawdles
// until its input ends. For some stretches it has what sends a move by CRIU, or what has one called off halfway.

#include <semaphore.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/timerfd.h>
#include <sys/wait.h>

#define CHECK(it) ((it) ? 0 : (dprintf(2, "line %d: %s (%m)\n", __LINE__, #it), _exit(99), 0))
#define EACH(it, count) for (long it = 0; it < (count); it++)

typedef unsigned long u64;
enum { PAGE = 4096, PAGES = 600, WORKERS = 6, CHILDREN = 3, BLOCK = 1 << 16, BLOCKS = 48, VIEW_PAGES = 8, MILLISECOND = 1000000 };
enum { BOTH = PROT_READ | PROT_WRITE, PLAIN = MAP_PRIVATE | MAP_ANONYMOUS };
enum { TABLE, WORK, FILES, FAMILY, VIEWS, WAITS, SUBJECTS };

// This much outlasts an `execve`, in the environment.
static struct { u64 seed, steps, digests[SUBJECTS]; } kept;
static char **arguments, *room, *table, *made[WORKERS], block[BLOCK], checkpoint[4096];
static int is_hurried, program, idle = -1, ticker, has_spare;
static u64 ticks, ticking_since;
static pid_t children[CHILDREN];
static struct { pthread_t id; sem_t go; } workers[WORKERS];
static sem_t done;

static u64 draw(u64 count) {
    kept.seed = kept.seed * 6364136223846793005 + 1442695040888963407;
    return (kept.seed >> 33) % count;
}

static void see(int subject, u64 fact) { kept.digests[subject] = (kept.digests[subject] ^ fact) * 1099511628211 + 1; }

static void dawdle(int milliseconds) { CHECK(is_hurried || !usleep(1000 * milliseconds)); }

static u64 now(void) {
    struct timespec it;
    clock_gettime(CLOCK_MONOTONIC, &it);
    return it.tv_sec * 1000 * MILLISECOND + it.tv_nsec;
}

static void count_in_table(void) {
    for (int turns = 1 + draw(8); turns--; dawdle(2)) EACH(it, PAGES) see(TABLE, ++*(volatile u64 *)(table + it * PAGE));
}

// An untouched page is moved next to the table, which the kernel joins to it. Or the table is split and joined.
static void reshape_table(void) {
    char *spare = room + 4 * PAGES * PAGE, *end = table + PAGES * PAGE, *page = table + draw(PAGES) * PAGE;
    if (!draw(4)) CHECK(!mprotect(page, PAGE, PROT_READ)), dawdle(5), CHECK(!mprotect(page, PAGE, BOTH));
    else if ((has_spare ^= 1)) CHECK(mmap(spare, PAGE, BOTH, PLAIN | MAP_FIXED, -1, 0) == spare);
    else CHECK(mremap(spare, PAGE, PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, end) == end);
    count_in_table();
}

static void *work(void *which) {
    long it = (long)which;
    CHECK(!sem_wait(&workers[it].go));
    see(WORK, syscall(SYS_brk, 0) == (long)sbrk(0)), sbrk(PAGE);
    made[it] = it % 2 ? mmap(0, PAGE, BOTH, MAP_PRIVATE, program, 0) : mmap(0, PAGE, BOTH, PLAIN, -1, 0);
    *made[it] = 1 + it;
    CHECK(it % 2 ? !mprotect(made[it], PAGE, PROT_READ) : !madvise(made[it], PAGE, MADV_WIPEONFORK));
    return sem_post(&done), NULL;
}

// Only threads that then end make calls that change memory.
static void employ_workers(void) {
    int status;
    EACH(it, WORKERS) sem_init(&workers[it].go, 0, 0), CHECK(!pthread_create(&workers[it].id, 0, work, (void *)it));
    dawdle(20);
    EACH(it, WORKERS) dawdle(8), sem_post(&workers[it].go), CHECK(!sem_wait(&done));
    EACH(it, WORKERS) CHECK(!pthread_join(workers[it].id, 0)), see(WORK, *made[it]);
    pid_t child = fork();
    if (!child) _exit(*made[0] + *made[2] + *made[4]);
    CHECK(waitpid(child, &status, 0) == child), see(WORK, status);
    EACH(it, WORKERS) munmap(made[it], PAGE);
}

// Only the first block differs from one time to the next.
static void save_file(void) {
    for (int turns = 1 + draw(6); turns--;) {
        int file = open(checkpoint, O_WRONLY | O_CREAT | O_TRUNC, 0600);
        EACH(it, BLOCKS) CHECK(write(file, memset(block, it ? it : draw(256), BLOCK), BLOCK) == BLOCK);
        close(file), dawdle(draw(10)), file = open(checkpoint, O_RDONLY);
        while (read(file, block, BLOCK) > 0) EACH(it, BLOCK / PAGE) see(FILES, block[it * PAGE]);
        close(file);
    }
    if (!draw(4)) CHECK(!unlink(checkpoint));
}

// A file is mapped both ways, and loses its name or its descriptor sooner or later. A child writes to it too.
static void change_views(void) {
    static struct { char *shared, *private; int file, has_name; } all[2];
    int which = draw(2), at = draw(VIEW_PAGES) * PAGE, size = VIEW_PAGES * PAGE;
    char name[sizeof checkpoint + 9];
    typeof(*all) *it = all + which;
    sprintf(name, "%s-%d", checkpoint, which);
    if (it->shared && !draw(5)) munmap(it->shared, size), munmap(it->private, size), close(it->file), it->shared = 0;
    if (!it->shared) {
        unlink(name), it->has_name = 1, it->file = open(name, O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
        CHECK(!ftruncate(it->file, size));
        it->shared = mmap(0, size, BOTH, MAP_SHARED, it->file, 0), it->private = mmap(0, size, BOTH, MAP_PRIVATE, it->file, 0);
    }
    if (it->has_name && !draw(2)) CHECK(!unlink(name)), it->has_name = 0;
    if (!draw(4)) close(it->file), it->file = -1;
    pid_t child = fork();
    if (!child) dawdle(10), it->shared[at]++, _exit(0);
    CHECK(waitpid(child, 0, 0) == child);
    for (int turns = 1 + draw(8); turns--; dawdle(4)) {
        char *page = it->private + draw(VIEW_PAGES) * PAGE;
        int how = draw(6);
        if (how == 0) see(VIEWS, madvise(page, PAGE, MADV_DONTNEED));
        else if (how == 1) CHECK(!mlock(page, PAGE));
        else if (how == 2) CHECK(!munlock(it->private, size));
        else ++*page, it->shared[draw(VIEW_PAGES) * PAGE] += 3;
        EACH(page, VIEW_PAGES) see(VIEWS, it->shared[page * PAGE]), see(VIEWS, it->private[page * PAGE]);
    }
    if (it->file >= 0) CHECK(pread(it->file, block, 1, at) == 1), see(VIEWS, *block);
}

// A child ends at once, and is waited for only when its turn comes again.
static void change_family(void) {
    pid_t *child = &children[draw(CHILDREN)];
    int status, end = draw(4), signal = (int[]){0, SIGKILL, SIGTERM, SIGSEGV}[end];
    if (*child) CHECK(waitpid(*child, &status, 0) == *child), see(FAMILY, status & ~__WCOREFLAG);
    if (!(*child = fork())) kill(getpid(), signal), _exit(7);
    CHECK(!waitid(P_PID, *child, &(siginfo_t){0}, WEXITED | WNOWAIT));
}

// The same wait comes again and again, with the count in a register. No timer is early, and none stops.
static void wait_awhile(void) {
    for (long turns = 1 + draw(6), it = 0; it < turns; it++) see(WAITS, it), CHECK(is_hurried || !usleep(10000));
    u64 wait = draw(20), deadline = now() + (is_hurried ? 0 : wait * MILLISECOND), count;
    int timer = timerfd_create(CLOCK_MONOTONIC, 0);
    struct itimerspec when = {{0}, {deadline / (1000 * MILLISECOND), deadline % (1000 * MILLISECOND)}};
    CHECK(!timerfd_settime(timer, TFD_TIMER_ABSTIME, &when, 0) && read(timer, &count, 8) == 8);
    see(WAITS, now() >= deadline), close(timer);
    u64 least = (now() - ticking_since) / (200 * MILLISECOND);
    while (ticks < least) CHECK(read(ticker, &count, 8) == 8), ticks += count;
    see(WAITS, ticks <= (now() - ticking_since) / (200 * MILLISECOND));
}

static void change_way(void) {
    if (idle >= 0) close(idle), idle = -1;
    else if (!draw(3)) idle = timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC);
}

static void call_move_off(void) {
    int watcher = draw(3) ? -1 : inotify_init();
    count_in_table(), close(watcher);
}

static void begin_anew(void) {
    char text[2 * sizeof kept + 1];
    if (draw(6)) return;
    EACH(it, CHILDREN) CHECK(!children[it] || waitpid(children[it], 0, 0) == children[it]);
    EACH(it, sizeof kept) sprintf(text + 2 * it, "%02x", ((unsigned char *)&kept)[it]);
    fflush(stdout), setenv("KEPT", text, 1), CHECK(!execv("/proc/self/exe", arguments));
}

int main(int count, char **given) {
    void (*changes[])(void) = {count_in_table, reshape_table, reshape_table, reshape_table, employ_workers, save_file,
                               change_family, change_views, wait_awhile, change_way, call_move_off, begin_anew};
    arguments = given, is_hurried = count > 3, kept.seed = atol(given[1]);
    if (getenv("KEPT")) EACH(it, sizeof kept) sscanf(getenv("KEPT") + 2 * it, "%2hhx", (char *)&kept + it);
    snprintf(checkpoint, sizeof checkpoint, "%s/checkpoint-%s", given[2], given[1]);
    CHECK(!setrlimit(RLIMIT_CORE, &(struct rlimit){0}) && !sem_init(&done, 0, 0));
    program = open("/usr/bin/env", O_RDONLY | O_CLOEXEC), room = mmap(0, 8 * PAGES * PAGE, PROT_NONE, PLAIN, -1, 0);
    table = mmap(room + PAGE, PAGES * PAGE, BOTH, PLAIN | MAP_FIXED, -1, 0);
    ticking_since = now(), ticker = timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC);
    CHECK(!timerfd_settime(ticker, 0, &(struct itimerspec){{0, 200 * MILLISECOND}, {0, 200 * MILLISECOND}}, 0));
    // Each turn has one line, even one that ends in an `execve`.
    while (is_hurried ? kept.steps < atol(given[3]) : !poll(&(struct pollfd){0, POLLIN}, 1, 0)) {
        EACH(subject, SUBJECTS) printf("%08lx%c", kept.digests[subject] >> 32, subject == WAITS ? '\n' : ' ');
        kept.steps++, changes[draw(sizeof changes / sizeof *changes)]();
    }
    EACH(it, 2) sprintf(block, "%s-%ld", checkpoint, it), unlink(block);
    unlink(checkpoint);
}

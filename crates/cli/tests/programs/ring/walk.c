// A random walk through stdio, whose output depends only on its seed and on where a pipe gets each block.
//
// Usage: walk SEED STEPS MICROSECONDS_BETWEEN_STEPS. It also writes to the file `side`, and leaves in `written`
// how many bytes it and its children have passed to system calls.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#ifdef ALONE
// Only a process that has never had a second thread makes its own writes by a ring.
#define pthread_create(thread, options, work, argument) work(argument)
#define pthread_join(thread, result) 0
#endif

#ifdef TIMED
// A timer's handler cuts in all the time. As that may shorten a write to a pipe, each is finished here.
static void tick(int signal) {}
static void write_all(int file, char *from, long size) {
    for (long count; size && (count = write(file, from, size)) > 0; size -= count) from += count;
}
static void writev_all(int file, struct iovec *two, int length) {
    long count = writev(file, two, length);
    for (int i = 0; count >= 0 && i < length; i++) {
        long done = count < two[i].iov_len ? count : two[i].iov_len;
        write_all(file, two[i].iov_base + done, two[i].iov_len - done), count -= done;
    }
}
static void rest(long microseconds) {
    for (struct timespec left = {microseconds / 1000000, microseconds % 1000000 * 1000}; nanosleep(&left, &left);) {}
}
#define write write_all
#define writev writev_all
#define usleep rest
#define waitpid(...) while (waitpid(__VA_ARGS__) < 0)
#define execl(...) ualarm(0, 0), execl(__VA_ARGS__)
#endif

static unsigned long state, serial;
static char text[1 << 21], *self;
static int pace, side;

static unsigned draw(unsigned bound) {
    state = state * 6364136223846793005UL + 1442695040888963407UL;
    return (state >> 33) % bound;
}

// No library sees this call.
static long raw(long call, long one, long two) {
    __asm__ volatile("syscall" : "+a"(call) : "D"(one), "S"(two) : "rcx", "r11", "memory");
    return call;
}

static void piece(unsigned size, FILE *to) { fwrite(text + draw(4096), 1, size, to); }

static void *burst(void *unused) {
    switch (draw(7)) {
    case 0: for (int i = draw(20000); i--;) printf("%lu\n", serial++); break;
    case 1: for (int i = draw(90000); i--;) putchar('a' + serial++ % 26); break;
    case 2: for (int i = draw(40); i--;) piece(4096 * (1 + draw(4)), stdout); break;
    case 3: piece(draw(draw(8) ? 70000 : 1500000), stdout); break;
    case 4: for (int i = draw(3000); i--;) piece(draw(200), stdout); break;
    case 5: for (int i = draw(60); i--;) printf("%lu\n", serial++), fflush(stdout); break;
    case 6:
        for (int i = draw(60); i--;) {
            char *from = text + draw(4096);
            unsigned size = draw(draw(30) ? 9000 : 400000), cut = draw(size + 1);
            if (draw(2)) write(1, from, size); else writev(1, (struct iovec[]){{from + cut, size - cut}, {from, cut}}, 2);
        }
    }
    return 0;
}

static void end(int depth) {
    char seed[24];
    sprintf(seed, "%u", draw(1 << 30));
    switch (draw(8)) {
    case 0: _exit(0);
    case 1: raw(SYS_exit_group, 0, 0);
    case 2: raw(SYS_kill, getpid(), SIGKILL);
    case 3: if (depth < 2) execl(self, self, seed, "6", "0", "2", NULL);
    case 4: fclose(stdout);
    case 5: close(1);
    }
    exit(0);
}

static void *replace_stdout(void *unused) {
    switch (draw(3)) {
    case 0: raw(SYS_dup2, draw(2) ? side : 2, 1); break;
    case 1: dup2(draw(2) ? side : 2, 1); break;
    case 2: raw(SYS_close, 1, 0), dup(side); break;
    }
    return 0;
}

// Standard output leads elsewhere for a while. A close by the thread that has a ring ends that, and one by another does not.
static void divert(void) {
    int kept = dup(1);
    pthread_t thread;
    if (draw(2)) replace_stdout(0); else pthread_create(&thread, 0, replace_stdout, 0), pthread_join(thread, 0);
    burst(0);
    raw(SYS_dup2, kept, 1), close(kept);
}

static void change_buffer(void) {
    static char room[3][40000];
    static int turn;
    fflush(stdout), setvbuf(stdout, room[turn++ % 3], _IOFBF, (int[]){4096, 8192, 32768, 5000}[draw(4)]);
}

static void walk(int steps, int depth) {
#ifdef TIMED
    // No signal fails a write to a file, with or without `SA_RESTART`.
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick, .sa_flags = getenv("TO_FILE") ? 0 : SA_RESTART}, 0), ualarm(1000, 1000);
#endif
    while (steps--) {
        pthread_t thread;
        FILE *other;
        int child;
        burst(0);
        if (pace) usleep(pace);
        switch (draw(22)) {
        case 0: fflush(stdout); break;
        case 1: fflush(0); break;
        case 2: write(1, "<write>", 7); break;
        case 3: write(1, text, 4096 * (1 + draw(30))); break;
        case 4: case 5: fprintf(stderr, "<stderr %lu>\n", serial); break;
        case 6: case 7:
            if (depth >= 2) break;
            child = draw(2) ? fork() : raw(SYS_fork, 0, 0);
            if (!child) state++, walk(draw(5), depth + 1), end(depth + 1);
            waitpid(child, 0, 0);
            break;
        case 8: system("echo child; echo its error >&2"); break;
        case 9: case 10: case 11: divert(); break;
        case 12: pthread_create(&thread, 0, burst, 0), pthread_join(thread, 0); break;
        case 13: other = fdopen(dup(1), "w"), piece(draw(30000), other), fclose(other); break;
        case 14: other = fopen("/dev/stdout", "a"), piece(draw(30000), other), fclose(other); break;
        case 15: if (!draw(3)) change_buffer(); break;
#ifdef TIMED
        // A move is likely between its blocks and the flush that finds descriptor 1 replaced.
        case 16: case 17: case 18:
            if (depth) break;
            for (int i = 0; i < 8; i++) piece(8192, stdout), usleep(300);
            child = dup(1), usleep(100000), dup2(2, 1), fflush(stdout), dup2(child, 1), close(child);
            break;
        // The stream's window shrinks in a pause, so the ring's blocks fill it.
        case 19:
            if (depth || draw(4)) break;
            usleep(2200000);
            for (int i = 0; i < 4000; i++) piece(1000, stdout);
            break;
#endif
        }
    }
}

int main(int count, char **words) {
    self = words[0], state = atol(words[1]), pace = atoi(words[3]);
    side = open("side", O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
    for (int i = 0; i < sizeof text; i++) text[i] = i < 1 << 16 ? draw(50) ? 'A' + draw(26) : '\n' : text[i - 65521];
    int depth = count > 4 ? atoi(words[4]) : 0, child = depth ? 0 : fork();
#ifdef HOLDS_BLOCKS
    // The oracle must notice a program whose blocks leave later than they would for a pipe.
    static char held[1 << 18];
    setvbuf(stdout, held, _IOFBF, sizeof held);
#endif
    if (!child) walk(atoi(words[2]), depth), end(depth);
    waitpid(child, 0, 0);
    write(1, "<end>\n", 6);
    long written = 0;
    fscanf(fopen("/proc/self/io", "r"), "rchar: %*d wchar: %ld", &written);
    fprintf(fopen("written", "w"), "%ld", written);
}

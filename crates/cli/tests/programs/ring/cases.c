// Programs that print through stdio. The first argument names one. They talk to the test by making files.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <locale.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdio_ext.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>
#include <wchar.h>

#define CASE(name) if (!strcmp(words[1], name))
#define HOW(name) if (!strcmp(words[2], name))
#define RECORDS 100000

static char block[4096];

// No library sees this call.
static long raw(long call, long one, long two, long three) {
    __asm__ volatile("syscall" : "+a"(call) : "D"(one), "S"(two), "d"(three) : "rcx", "r11", "memory");
    return call;
}
static void touch(char *name) { mknod(name, S_IFREG | 0600, 0); }
static void await(char *name) { while (access(name, F_OK)) usleep(1000); }
static void nothing(int signal) {}

// With $WAY, each piece of output is a call that must return only once it is saved. Such a program prints less.
static char *way;
// Its next signal then comes only after a pause, however slow the write is.
static void mark(int signal) { int error = errno; write(1, "handler--------\n", 16), way && ualarm(5000, 0); errno = error; }
static int emit(char *bytes, int size) {
    if (!way) return fwrite(bytes, 1, size, stdout) == size;
    if (!strcmp(way, "write")) return write(1, bytes, size) == size;
    if (!strcmp(way, "writev")) return writev(1, (struct iovec[]){{bytes, 5}, {0, 0}, {bytes + 5, size - 5}}, 3) == size;
    return fwrite(bytes, 1, size, stdout) == size && (!strcmp(way, "unbuffered") || !fflush(stdout));
}
static int record(long name, long number) { char it[32]; return emit(it, sprintf(it, "%c%014ld\n", (int)name, number)); }
static void *records(void *name) { for (int i = 0; i < (way ? RECORDS / 100 : RECORDS); i++) record((long)name, i); return 0; }
static void *idle(void *unused) { for (;;) pause(); }
static void leave(int signal) { touch("returned"); }
static void *chatter(void *unused) { for (;;) { puts("line"); for (volatile int i = 0; i < 300; i++); } }
static int put(void) { return emit(block, way ? 96 : sizeof block); }
static void complain(void) { fprintf(stderr, "%s\n", strerror(errno)), touch("done"), _exit(0); }

static long writes(void) {
    char text[300] = "";
    int file = open("/proc/self/io", O_RDONLY);
    read(file, text, sizeof text - 1), close(file);
    return atol(strstr(text, "syscw:") + 6);
}

// Prints until eight blocks in a row have taken no `write`, and says whether that came about. Counts the blocks.
// Writes that wait get a ring only if they follow each other closely, so nothing comes between eight of those.
static long blocks;
static int find_ring(int tries) {
    for (int i = 0, in_a_row = 0; i < tries; i++) {
        long before = writes();
        int count = way ? 8 : 1;
        for (int j = 0; j < count; j++) put(), blocks++, way || usleep(100);
        in_a_row = writes() == before ? in_a_row + count : 0;
        if (in_a_row == 8) return 1;
    }
    return 0;
}

// A strict sandbox allows no call that this program does not make. A loose one forbids only two.
static void confine(int is_raw, int is_strict) {
#define IF(call, verdict) BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_##call, 0, 1), BPF_STMT(BPF_RET, SECCOMP_RET_##verdict)
    struct sock_filter steps[] = {
        BPF_STMT(BPF_LD | BPF_ABS, 0), IF(ioctl, KILL_PROCESS), IF(statx, KILL_PROCESS), IF(write, ALLOW), IF(exit_group, ALLOW),
        BPF_STMT(BPF_RET, is_strict ? SECCOMP_RET_KILL_PROCESS : SECCOMP_RET_ALLOW)};
    struct sock_fprog program = {sizeof steps / sizeof *steps, steps};
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    if (is_raw ? raw(SYS_seccomp, SECCOMP_SET_MODE_FILTER, 0, (long)&program) : prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program)) abort();
}

int main(int count, char **words) {
    memset(block, 'x', sizeof block);
    if ((way = getenv("WAY")) && !strcmp(way, "unbuffered")) setbuf(stdout, 0);
    CASE("killed") {
        // The count is of records that `printf` has taken. A pipe has all whole blocks of them but perhaps the last.
        int file = open("count", O_RDWR | O_CREAT | O_TRUNC, 0600);
        ftruncate(file, 8);
        volatile long *made = mmap(0, 8, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
        int worker = fork();
        while (!worker) if (record('0', *made)) ++*made;
        if (count < 3) wait(0);
        usleep(atoi(words[2])), kill(worker, SIGKILL), wait(0);
        write(1, "end------------\n", 16);
    }
    CASE("barrier") {
        if (fork()) return wait(0), touch("returned"), 0;
        if (find_ring(500)) touch("ring");
        fflush(stdout), usleep(50000);
        dprintf(creat("blocks", 0600), "%ld", blocks + 4), touch("ready"), await("go");
        // Blocks of the caller's own memory leave nothing in the buffer.
        static char two[8192];
        fwrite(two, 1, sizeof two, stdout), fwrite(two, 1, sizeof two, stdout);
        touch("printed");
        HOW("fflush") fflush(stdout);
        HOW("fflush_all") fflush(0);
        HOW("fclose") fclose(stdout);
        HOW("fsync") fsync(1);
        HOW("close") close(1);
        HOW("dup2") dup2(2, 1);
        HOW("write") write(1, "x", 1);
        HOW("stderr") write(2, "x", 1);
        HOW("exit") exit(0);
        HOW("_exit") _exit(0);
        HOW("raw_exit") raw(SYS_exit_group, 0, 0, 0);
        HOW("raw_close") raw(SYS_close, 1, 0, 0);
        HOW("kill") raise(SIGKILL);
        HOW("sandbox") confine(1, 0), fflush(stdout);
        touch("returned"), raw(SYS_exit_group, 0, 0, 0);
    }
    CASE("saved") {
        HOW("signalled") {
            // The child signals its parent if that sleeps in a barrier.
            char path[40], call[8] = "";
            signal(SIGUSR1, leave), sprintf(path, "/proc/%d/syscall", getpid());
            if (!fork()) {
                for (close(1), await("printed"); access("returned", F_OK); usleep(1000)) {
                    int file = open(path, O_RDONLY);
                    if (read(file, call, 7) == 7 && !strcmp(call, "16 0x1 ")) kill(getppid(), SIGUSR1);
                    close(file);
                }
                _exit(0);
            }
        }
        if (find_ring(5000)) touch("ring");
        dprintf(creat("blocks", 0600), "%ld", blocks + 1), touch("ready"), await("go"), touch("printed");
        put(), touch("returned"), wait(0);
    }
    CASE("has_ring_beside_a_thread") {
        pthread_t other;
        find_ring(1000), pthread_create(&other, 0, idle, 0);
        fputs(find_ring(20) ? "ring\n" : "strict\n", stderr);
    }
    CASE("bad_addresses") {
        int file = open("mapped", O_RDWR | O_CREAT | O_TRUNC, 0600);
        char *shrunk = mmap(0, 4096, PROT_READ, MAP_SHARED, file, 0);
        char *guarded = mmap(0, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        for (int i = 0; i < 4; i++) {
            find_ring(1000), errno = 0;
            long result = i == 3 ? writev(1, (struct iovec *)guarded, 2) : write(1, (char *[]){0, shrunk, guarded}[i], 96);
            fprintf(stderr, "%ld %s\n", result, strerror(errno));
        }
    }
    CASE("has_ring") fputs(find_ring(500) ? "ring\n" : "strict\n", stderr);
    CASE("ring_after_moves") {
        for (char name[] = "0"; *name < '4'; ++*name) {
            fprintf(stderr, "%s %s\n", find_ring(5000) ? "ring" : "strict", name);
            while (access(name, F_OK)) put(), blocks++, usleep(50);
        }
        dprintf(creat("blocks", 0600), "%ld", blocks);
    }
    CASE("alarm") {
        sigaction(SIGALRM, &(struct sigaction){.sa_handler = nothing}, 0), ualarm(300000, 300000);
        while (put()) {}
        complain();
    }
    CASE("nonblocking") {
        fcntl(1, F_SETFL, O_NONBLOCK);
        while (put()) {}
        complain();
    }
    CASE("tiny") {
        // The first write fills the reader's kernel pipe, and the others then fill the stream.
        static char first[256 << 10];
        write(1, first, sizeof first), fcntl(1, F_SETFL, O_NONBLOCK);
        for (int i = 0; i < 1000;) i += write(1, block, 8) == 8;
        HOW("blocking") fcntl(1, F_SETFL, 0), sigaction(SIGALRM, &(struct sigaction){.sa_handler = nothing}, 0), ualarm(300000, 300000);
        while (write(1, block, 8) == 8) {}
        complain();
    }
    CASE("epipe") {
        signal(SIGPIPE, SIG_IGN);
        while (way ? put() : puts("line") != EOF) {}
        complain();
    }
    CASE("cancel") {
        pthread_t it;
        pthread_create(&it, 0, chatter, 0), usleep(200000), pthread_cancel(it), pthread_join(it, 0), fputs("joined\n", stderr);
    }
    CASE("records") records((void *)(long)words[2][0]);
    CASE("handler") {
        sigaction(SIGALRM, &(struct sigaction){.sa_handler = mark, .sa_flags = SA_RESTART}, 0), ualarm(5000, way ? 0 : 5000);
        records((void *)'a'), signal(SIGALRM, SIG_IGN);
    }
    CASE("threads") {
        pthread_t all[4];
        for (long i = 0; i < 4; i++) pthread_create(all + i, 0, records, (void *)('a' + i));
        for (int i = 0; i < 4; i++) pthread_join(all[i], 0);
    }
    CASE("forks") {
        records((void *)'a'), fflush(stdout);
        for (long i = 1; i < 4; i++) if (!raw(SYS_fork, 0, 0, 0)) records((void *)('a' + i)), exit(0);
        records((void *)'e');
        while (wait(0) > 0) {}
    }
    CASE("wide") {
        setlocale(LC_ALL, "C.UTF-8");
        for (int i = 0; i < 100000; i++) { wprintf(L"%d \u20ac\n", i); if (i % 30000 == 0) fflush(stdout), write(1, "<>", 2); }
    }
    CASE("sandbox") {
        puts("first");
        HOW("before") confine(0, 1);
        HOW("raw_before") confine(1, 1);
        HOW("inherited") fflush(stdout), confine(1, 0), execl(words[0], words[0], "records", "a", NULL);
        records((void *)'a');
        HOW("during") confine(0, 1);
        HOW("raw_during") confine(1, 1);
        records((void *)'b');
    }
    CASE("third") for (int i = 0; i < 100; i++) { for (int j = 0; j < 16; j++) put(); write(3, "third", 5); }
    // These two take turns, as stages of one line.
    CASE("first") for (int i = 0; i < 100; i++) { while (unlink("go")) usleep(20); write(2, "first", 5), touch("ready"); }
    CASE("second") for (int i = 0; i < 100; i++) { for (int j = 0; j < 16; j++) put(); touch("go"); while (unlink("ready")) usleep(20); }
    CASE("careless") { for (int i = atoi(words[2]); i--;) put(); }
    CASE("diverted") {
        // Its blocks have not been waited for when it moves, and descriptor 1 is another stream by its next flush.
        if (find_ring(500)) touch("ring");
        dprintf(creat("blocks", 0600), "%ld", blocks), touch("ready"), await("go");
        __fpurge(stdout), dup2(atoi(words[2]), 1), fflush(stdout);
    }
    CASE("bursts") {
        // The stream's window shrinks in each pause.
        sigaction(SIGALRM, &(struct sigaction){.sa_handler = nothing}, 0), ualarm(500, 500);
        for (int burst = 0; burst < 4; burst++) {
            for (struct timespec left = {2, 200000000}; burst && nanosleep(&left, &left);) {}
            for (int i = 0; i < 4000; i++) if (!put() || ferror(stdout)) complain();
        }
    }
    CASE("shrinker") {
        // It asks for a ring as the library does, and tries to take the memory from under the node.
        struct stat out;
        int file = raw(SYS_close, 0xd21f71c1, 1, 0);
        raw(SYS_fstat, 1, (long)&out, 0);
        long refusal = raw(SYS_close, 0xd21f71c1, 2, (long)major(out.st_dev) << 32 | minor(out.st_dev));
        fprintf(stderr, "%d %ld %s\n", file > 2, refusal, ftruncate(file, 0) ? strerror(errno) : "shrunk");
        write(1, "end\n", 4);
    }
    CASE("unread") {
        // It waits for its input's writer to go, and then reads for as long as bytes are said to wait.
        int file = count > 2 ? open(words[2], O_RDONLY) : 0, waiting, total = 0;
        for (await("written"); !ioctl(file, FIONREAD, &waiting) && waiting; usleep(2000)) total += read(file, block, 100);
        printf("%d\n", total);
    }
    CASE("epoll") {
        int watched = epoll_create(1);
        struct epoll_event event = {EPOLLIN};
        epoll_ctl(watched, EPOLL_CTL_ADD, 5, &event), touch("ready");
        while (epoll_wait(watched, &event, 1, -1) < 1) {}
        write(1, block, read(5, block, 100));
    }
    CASE("scribbler") {
        // It spoils the head of its own ring. The node must live, and the stream must end.
        char line[300];
        unsigned long *head = 0;
        find_ring(500);
        for (FILE *maps = fopen("/proc/self/maps", "r"); fgets(line, sizeof line, maps);)
            if (strstr(line, "driftline-ring")) head = (void *)strtoul(line, 0, 16);
        for (int i = 0; head && i < 1000; i++) head[random() % 5 * 8] = (unsigned long)random() << random() % 40, usleep(50), i % 8 || write(1, "x", 1);
        raw(SYS_exit_group, !head, 0, 0);
    }
}

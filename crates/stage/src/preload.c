/* The `stat` family and the clocks of processor time, for the programs of a stage. preload.rs says why.
 *
 * It is linked against no C library, and takes `syscall` from whichever one the program has. On the
 * 64-bit machines that Driftline runs on, the kernel's `struct stat` is the C library's.
 *
 * It hides no other library: each function calls the next one of its name, and changes only the answer.
 * It goes to the kernel itself only while the program is being loaded, or if there is no `dlsym`.
 *
 * A seccomp sandbox may kill its program for any system call that the program itself never makes. So
 * all that is known of earlier nodes is in memory, and so are the caller's ids.
 */

#include <asm/stat.h>
#include <asm/unistd.h>
#include <linux/fcntl.h>
#include <linux/stat.h>

#include "preload_next.h"

long syscall(long number, ...);
int *__errno_location(void);
int waitpid(int pid, int *status, int options);
/* The C library's own `clock_gettime` needs no system call. glibc has this name for it too. */
__attribute__((weak)) int __clock_gettime(int clock, long *time);
/* Versions of glibc differ in the system call that they make for this. */
__attribute__((weak)) int __fstat64(int descriptor, struct stat *it);
__attribute__((weak)) void *pthread_self(void);
__attribute__((weak)) int pthread_getcpuclockid(void *thread, int *clock);
/* The first is glibc's, and the second musl's. */
__attribute__((weak)) int __register_atfork(void (*before)(void), void (*parent)(void), void (*child)(void), void *library);
__attribute__((weak)) int pthread_atfork(void (*before)(void), void (*parent)(void), void (*child)(void));

enum { MARK_NANOSECONDS = 271828183, EXCHANGES_MAX = 32, NOTE_NUMBERS = 3 };
static const long SECOND = 1000000000;
/* A bit of the minor number that no machine has enough file systems to need. */
static const unsigned long ASIDE = 1ul << 31;
/* The kernel's own numbers for pipes are below this. */
static const unsigned long INODE_ASIDE = 1ul << 32;

/* Each node writes this into its own copy of the file, and finds the place by the mark. A program never
 * writes to the page, so CRIU does not carry it, and after a move it has the target's contents. */
static const struct exchanges {
    char mark[24];
    /* Differs on each node, so that a move in the middle of a call is noticed. */
    unsigned long edition;
    /* The device of $TMPDIR, once the program has moved. */
    unsigned long scratch;
    unsigned long count;
    struct { unsigned long real, shown; } devices[EXCHANGES_MAX];
} blank_exchanges = {"driftline devices"};

/* The same goes for these, which are in the order of their keys. warden/past.rs lists their kinds. */
static const struct notes {
    char mark[24];
    unsigned long count;
    struct { unsigned long key; long numbers[NOTE_NUMBERS]; } all[NOTES_MAX];
} blank_notes = {"driftline notes"};

/* Were they volatile themselves, they would be put among the pages that the program does write to. */
#define exchanges (*(const volatile struct exchanges *)&blank_exchanges)
#define notes (*(const volatile struct notes *)&blank_notes)

NEXT(int, statx, int, const char *, int, unsigned, struct statx *)
NEXT(int, clock_gettime, int, long *)
NEXT(int, getrusage, int, long *)
NEXT(int, wait4, int, int *, int, long *)
NEXT(long, times, long *)

static unsigned long shown(unsigned long device) {
    for (unsigned long i = 0; i < exchanges.count; i++)
        if (exchanges.devices[i].real == device) return exchanges.devices[i].shown;
    /* Another file system of this machine may have the number that is being shown. */
    for (unsigned long i = 0; i < exchanges.count; i++)
        if (exchanges.devices[i].shown == device) return device | ASIDE;
    return device;
}

/* Says whether there is such a note. */
static int read_note(char kind, unsigned long id, long numbers[NOTE_NUMBERS]) {
    unsigned long key = (unsigned long)kind << 56 | id;
    for (unsigned long low = 0, high = notes.count; low < high;) {
        unsigned long middle = (low + high) / 2, found = notes.all[middle].key;
        if (found == key) {
            for (int i = 0; i < NOTE_NUMBERS; i++) numbers[i] = notes.all[middle].numbers[i];
            return 1;
        }
        if (found < key) low = middle + 1; else high = middle;
    }
    return 0;
}

/* Both times are in nanoseconds. Returns the inode to show. */
static unsigned long recall_file(unsigned long inode, long *changed, long *born) {
    long note[NOTE_NUMBERS];
    if (!read_note('f', inode, note)) return inode;
    if (*changed == note[0]) *changed = note[1];
    *born = note[2];
    return read_note('n', inode, note) ? note[0] : inode;
}

/* Returns the device to show, and may change the inode. A new pipe must not look like one that has moved. */
static unsigned long recall_numbers(unsigned mode, unsigned long device, unsigned long *inode) {
    long note[NOTE_NUMBERS];
    if (!S_ISFIFO(mode) && !S_ISSOCK(mode)) return shown(device);
    if (read_note('i', *inode, note) && note[0] == device) return *inode = note[2], note[1];
    while (read_note('j', *inode, note) && note[0] == device) *inode += INODE_ASIDE;
    return shown(device);
}

static int is_stream(unsigned mode, unsigned long inode, long seconds, unsigned long nanoseconds) {
    return S_ISREG(mode) && inode == 1 && seconds == 0 && nanoseconds == MARK_NANOSECONDS;
}

/* Without a path, it is of the descriptor itself. */
static int look(int descriptor, const char *path, struct stat *it, int flags, int has_path) {
    return has_path    ? syscall(__NR_newfstatat, (long)descriptor, path, it, (long)flags)
           : __fstat64 ? __fstat64(descriptor, it)
                       : syscall(__NR_fstat, (long)descriptor, it);
}

static void amend(struct stat *it) {
    if (it->st_dev == exchanges.scratch) {
        long changed = it->st_ctime * SECOND + it->st_ctime_nsec, born;
        it->st_ino = recall_file(it->st_ino, &changed, &born);
        it->st_ctime = changed / SECOND, it->st_ctime_nsec = changed % SECOND;
    }
    it->st_dev = recall_numbers(it->st_mode, it->st_dev, &it->st_ino);
    if (is_stream(it->st_mode, it->st_ino, it->st_mtime, it->st_mtime_nsec)) {
        it->st_mode = S_IFIFO | 0600;
        it->st_size = 0;
    }
}

int statx(int directory, const char *path, int flags, unsigned mask, struct statx *it) {
    unsigned long edition, device;
    do {
        edition = exchanges.edition;
        if (next_statx ? next_statx(directory, path, flags, mask, it)
                       : syscall(__NR_statx, (long)directory, path, (long)flags, (long)mask, it))
            return -1;
        device = (it->stx_dev_minor & 0xff) | it->stx_dev_major << 8 | (it->stx_dev_minor & ~0xfful) << 12;
        if (device == exchanges.scratch) {
            long changed = it->stx_ctime.tv_sec * SECOND + it->stx_ctime.tv_nsec;
            long born = it->stx_btime.tv_sec * SECOND + it->stx_btime.tv_nsec;
            it->stx_ino = recall_file(it->stx_ino, &changed, &born);
            it->stx_ctime.tv_sec = changed / SECOND, it->stx_ctime.tv_nsec = changed % SECOND;
            it->stx_btime.tv_sec = born / SECOND, it->stx_btime.tv_nsec = born % SECOND;
        }
        unsigned long inode = it->stx_ino;
        device = recall_numbers(it->stx_mode, device, &inode);
        it->stx_ino = inode;
    } while (edition != exchanges.edition);
    it->stx_dev_major = device >> 8 & 0xfff;
    it->stx_dev_minor = (device & 0xff) | (device >> 12 & 0xfff00);
    if (is_stream(it->stx_mode, it->stx_ino, it->stx_mtime.tv_sec, it->stx_mtime.tv_nsec)) {
        it->stx_mode = S_IFIFO | 0600;
        it->stx_size = 0;
    }
    return 0;
}

/* Each function has a twin for large files. Programs built for glibc before 2.33 call those that
 * take the version of the structure first. */
#define DEFINE(name, old_name, arguments, call, ...)                                \
    WRAP(name, arguments, call, __VA_ARGS__)                                        \
    WRAP(name##64, arguments, call, __VA_ARGS__)                                    \
    WRAP(old_name, WITH_VERSION arguments, call, int version, __VA_ARGS__)          \
    WRAP(old_name##64, WITH_VERSION arguments, call, int version, __VA_ARGS__)
#define WITH_VERSION(...) (version, __VA_ARGS__)
#define WRAP(name, arguments, call, ...)                                    \
    NEXT(int, name, __VA_ARGS__)                                            \
    int name(__VA_ARGS__) {                                                 \
        unsigned long edition;                                              \
        do {                                                                \
            edition = exchanges.edition;                                    \
            if (next_##name ? next_##name arguments : call) return -1;      \
            amend(it);                                                      \
        } while (edition != exchanges.edition);                             \
        return 0;                                                           \
    }

DEFINE(fstat, __fxstat, (descriptor, it), look(descriptor, 0, it, 0, 0), int descriptor, struct stat *it)
DEFINE(stat, __xstat, (path, it), look(AT_FDCWD, path, it, 0, 1), const char *path, struct stat *it)
DEFINE(lstat, __lxstat, (path, it), look(AT_FDCWD, path, it, AT_SYMLINK_NOFOLLOW, 1),
       const char *path, struct stat *it)
DEFINE(fstatat, __fxstatat, (directory, path, it, flags), look(directory, path, it, flags, 1), int directory, const char *path, struct stat *it, int flags)

enum { SELF = 0, CHILDREN = -1, THREAD = 1, PROCESS_CLOCK = 2, THREAD_CLOCK = 3 };
/* The low bits of a negative clock say that it is a thread's, and whether it counts only user time or
 * is a device's. */
enum { OF_THREAD = 4, KIND = 3, USER_ONLY = 1, ALL_TIME = 2, OF_DEVICE = 3 };
static const long TICK = 10000000;

/* Zero if the C library cannot tell. */
static long known_thread_id(void) {
    int clock;
    return pthread_getcpuclockid && !pthread_getcpuclockid(pthread_self(), &clock) ? ~(clock >> 3) : 0;
}

static long known_pid, last_ticks[4];

/* A process begins with one thread, which has its id. */
static void begin_process(void) {
    known_pid = known_thread_id();
    for (int i = 0; i < 4; i++) last_ticks[i] = 0;
}

__attribute__((constructor)) static void follow_forks(void) {
    begin_process();
    if (__register_atfork) __register_atfork(0, 0, begin_process, 0);
    else if (pthread_atfork) pthread_atfork(0, 0, begin_process);
}

static long own_id(int whose) {
    long known = whose == THREAD ? known_thread_id() : known_pid;
    return known ? known : syscall(whose == THREAD ? __NR_gettid : __NR_getpid);
}

static int read_clock(int clock, long *time) {
    if (next_clock_gettime) return next_clock_gettime(clock, time);
    return __clock_gettime ? __clock_gettime(clock, time) : syscall(__NR_clock_gettime, (long)clock, time);
}

/* Only the kernel knows this. It is asked by the one call that a sandbox must allow whatever its program
 * does, since the C library falls back on that to tell the time of day. */
static int is_reaped(long child) {
    int error = *__errno_location(), is_gone = read_clock(~child * 8 | ALL_TIME, (long[2]){0}) != 0;
    *__errno_location() = error;
    return is_gone;
}

/* Adds what a note has besides times to a `struct rusage`, if there is one. The first of these words is a peak. */
static void add_counts(char kind, long id, long *usage) {
    static const unsigned char COUNTS[] = {4, 8, 9, 11, 12, 16, 17};
    long note[NOTE_NUMBERS];
    for (unsigned long i = 0; usage && i < sizeof COUNTS; i++) {
        if (i % NOTE_NUMBERS == 0 && !read_note(kind, (1 + i / NOTE_NUMBERS) << 32 | id, note)) return;
        long *count = usage + COUNTS[i], earlier = note[i % NOTE_NUMBERS];
        if (i == 0) *count = *count > earlier ? *count : earlier;
        else if (*count + earlier >= 0) *count += earlier;
    }
}

/* How much user and system time the kernel has forgotten in moves. The rest is added to `usage`. An id of
 * zero is the caller's. */
static void forgotten(int whose, long id, long time[2], long *usage) {
    char kind = whose == THREAD ? 't' : whose == SELF ? 'p' : 'r';
    long note[NOTE_NUMBERS];
    time[0] = time[1] = 0;
    if (!notes.count) return;
    if (!id) id = own_id(whose);
    if (!read_note(kind, id, note)) return;
    time[0] = note[0], time[1] = note[1], add_counts(kind, id, usage);
    for (long child = note[2]; child && read_note('c', child, note); child = note[2])
        if (is_reaped(child)) time[0] += note[0], time[1] += note[1], add_counts('c', child, usage);
}

/* `time` has seconds, and then parts of so many nanoseconds. */
static void advance(long time[2], long unit, long nanoseconds) {
    long sum = time[0] * SECOND + time[1] * unit + nanoseconds;
    if (sum >= 0) time[0] = sum / SECOND, time[1] = sum % SECOND / unit;
}

static int read_processor_clock(int clock, long *time) {
    int is_threads = clock < 0 ? clock & OF_THREAD : clock == THREAD_CLOCK;
    unsigned long edition;
    long more[2];
    do {
        edition = exchanges.edition;
        if (read_clock(clock, time)) return -1;
        forgotten(is_threads ? THREAD : SELF, clock < 0 ? ~(clock >> 3) : 0, more, 0);
    } while (edition != exchanges.edition);
    advance(time, 1, clock < 0 && (clock & KIND) == USER_ONLY ? more[0] : more[0] + more[1]);
    return 0;
}

/* A `struct rusage` begins with the user and the system time, in seconds and microseconds. */
static int read_usage(int whose, long *usage) {
    unsigned long edition;
    long more[2];
    do {
        edition = exchanges.edition;
        if (next_getrusage ? next_getrusage(whose, usage) : syscall(__NR_getrusage, (long)whose, usage)) return -1;
        forgotten(whose, 0, more, usage);
    } while (edition != exchanges.edition);
    advance(usage, 1000, more[0]), advance(usage + 2, 1000, more[1]);
    return 0;
}

static int is_processors(int clock) {
    return clock < 0 ? (clock & KIND) != OF_DEVICE : clock == PROCESS_CLOCK || clock == THREAD_CLOCK;
}

int clock_gettime(int clock, long *time) {
    return is_processors(clock) ? read_processor_clock(clock, time) : read_clock(clock, time);
}

long clock(void) {
    long time[2];
    return read_processor_clock(PROCESS_CLOCK, time) ? -1 : time[0] * 1000000 + time[1] / 1000;
}

int getrusage(int whose, long *usage) {
    return read_usage(whose, usage);
}

static int await_child(int pid, int *status, int options, long *usage) {
    long note[NOTE_NUMBERS];
    /* The C library's own call can be cancelled. */
    if (!usage && !next_wait4) return waitpid(pid, status, options);
    pid = next_wait4 ? next_wait4(pid, status, options, usage) : syscall(__NR_wait4, (long)pid, status, (long)options, usage);
    if (!usage) return pid;
    if (pid > 0 && read_note('c', pid, note)) advance(usage, 1000, note[0]), advance(usage + 2, 1000, note[1]);
    if (pid > 0) add_counts('c', pid, usage);
    return pid;
}

int wait4(int pid, int *status, int options, long *usage) {
    return await_child(pid, status, options, usage);
}

int wait3(int *status, int options, long *usage) {
    return await_child(-1, status, options, usage);
}

long times(long ticks[4]) {
    unsigned long edition;
    long now, more[4];
    do {
        edition = exchanges.edition;
        now = next_times ? next_times(ticks) : syscall(__NR_times, ticks);
        if (!ticks || now == -1) return now;
        forgotten(SELF, 0, more, 0), forgotten(CHILDREN, 0, more + 2, 0);
    } while (edition != exchanges.edition);
    for (int i = 0; i < 4; i++) {
        ticks[i] += more[i] / TICK;
        /* Two counts that were each rounded down can add up to one tick less than was shown before. */
        if (notes.count && ticks[i] + 1 == last_ticks[i]) ticks[i]++;
        last_ticks[i] = ticks[i];
    }
    return now;
}

#ifdef __x86_64__
/* A deadline on a clock of processor time is by the time that was shown, so the kernel is given what
 * is left of it, which no move changes. Programs move only on this processor. */
enum { ABSOLUTE = 1, NO_CLOCK = 0, EINTR = 4, ENOMEM = 12, CANCEL_AT_ONCE = 1 };

void *malloc(unsigned long size);
__attribute__((weak)) int pthread_setcanceltype(int type, int *old);

NEXT(int, clock_nanosleep, int, int, const long *, long *)
static int (*next_create)(int, void *, void **);
static int (*next_set)(void *, int, const long *, long *);
static int (*next_delete)(void *);

static int is_valid(const long time[2]) {
    return time && time[0] >= 0 && time[1] >= 0 && time[1] < SECOND;
}

/* The seconds are negative if the deadline has passed. */
static int find_time_left(int clock, const long deadline[2], long left[2]) {
    if (read_processor_clock(clock, left)) return -1;
    left[0] = deadline[0] - left[0], left[1] = deadline[1] - left[1];
    if (left[1] < 0) left[0]--, left[1] += SECOND;
    return 0;
}

static int sleep_on(int clock, int flags, const long *time, long *left) {
    if (next_clock_nanosleep) return next_clock_nanosleep(clock, flags, time, left);
    int type, before = *__errno_location();
    if (pthread_setcanceltype) pthread_setcanceltype(CANCEL_AT_ONCE, &type);
    int error = syscall(__NR_clock_nanosleep, (long)clock, (long)flags, time, left) ? *__errno_location() : 0;
    if (pthread_setcanceltype) pthread_setcanceltype(type, &type);
    *__errno_location() = before;
    return error;
}

int clock_nanosleep(int clock, int flags, const long *time, long *rest) {
    if (!is_processors(clock) || !is_valid(time)) return sleep_on(clock, flags, time, rest);
    long left[2] = {time[0], time[1]};
    if (flags & ABSOLUTE && find_time_left(clock, time, left)) return sleep_on(clock, flags, time, rest);
    if (left[0] < 0) left[0] = left[1] = 0;
    /* A move has the call made again, and the kernel has by then put what is left in its argument. */
    int error = sleep_on(clock, flags & ~ABSOLUTE, left, left);
    if (error == EINTR && rest && !(flags & ABSOLUTE)) rest[0] = left[0], rest[1] = left[1];
    return error;
}

/* The timers that count processor time. An entry is used again but never freed, so a signal handler
 * can read the list while other threads change it. */
static struct timer {
    struct timer *next;
    _Atomic int is_taken, clock;
    void *_Atomic id;
} *_Atomic timers;

static struct timer *take_entry(void) {
    struct timer *it;
    for (it = timers; it; it = it->next)
        if (!__atomic_exchange_n((int *)&it->is_taken, 1, __ATOMIC_SEQ_CST)) return it;
    if (!(it = malloc(sizeof *it))) return 0;
    *it = (struct timer){timers, 1, NO_CLOCK};
    while (!__atomic_compare_exchange_n((struct timer **)&timers, &it->next, it, 0, __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST)) {}
    return it;
}

static struct timer *find_timer(void *id) {
    struct timer *it = timers;
    while (it && (it->clock == NO_CLOCK || it->id != id)) it = it->next;
    return it;
}

static void forget_timer(struct timer *it) {
    if (!it) return;
    it->clock = NO_CLOCK;
    it->is_taken = 0;
}

/* preload.map lets only those programs call these whose C library has `dlsym`. */
static void find_next_timers(void) {
    if (next_delete) return;
    next_create = dlsym((void *)-1, "timer_create");
    next_set = dlsym((void *)-1, "timer_settime");
    __atomic_store_n(&next_delete, dlsym((void *)-1, "timer_delete"), __ATOMIC_RELEASE);
}

int timer_create(int clock, void *event, void **id) {
    struct timer *entry = 0;
    find_next_timers();
    if (is_processors(clock) && !(entry = take_entry())) return *__errno_location() = ENOMEM, -1;
    if (next_create(clock, event, id)) return forget_timer(entry), -1;
    /* The list outlasts a fork, which the timers do not. */
    forget_timer(find_timer(*id));
    /* Another thread may set the timer, and "this thread's clock" would be another to that. */
    if (clock == THREAD_CLOCK) clock = ~own_id(THREAD) * 8 | OF_THREAD | ALL_TIME;
    if (!entry) return 0;
    entry->id = *id;
    entry->clock = clock;
    return 0;
}

int timer_delete(void *id) {
    find_next_timers();
    forget_timer(find_timer(id));
    return next_delete(id);
}

/* A setting has the interval and then the first expiry, which is zero to stop the timer. */
int timer_settime(void *id, int flags, const long *setting, long *old) {
    struct timer *timer = flags & ABSOLUTE && setting ? find_timer(id) : 0;
    long new[4], *left = new + 2, now[2];
    find_next_timers();
    if (!timer || !is_valid(setting + 2) || !(setting[2] | setting[3]) ||
        find_time_left(timer->clock, setting + 2, left))
        return next_set(id, flags, setting, old);
    new[0] = setting[0], new[1] = setting[1];
    if (left[0] >= 0 && left[0] | left[1]) return next_set(id, flags & ~ABSOLUTE, new, old);
    /* It rings at once. One that has an interval keeps its phase, if the kernel's count goes back that far. */
    long past = 1;
    if (new[0] | new[1] && !read_clock(timer->clock, now)) past = (now[0] + left[0]) * SECOND + now[1] + left[1];
    if (past < 1) past = 1;
    left[0] = past / SECOND, left[1] = past % SECOND;
    return next_set(id, flags, new, old);
}
#endif

/* The address sanitizer would refuse to run behind any preloaded library. preload.rs says the same in
 * ASAN_OPTIONS, which a script may replace. */
const char *__asan_default_options(void) {
    return "verify_asan_link_order=0";
}

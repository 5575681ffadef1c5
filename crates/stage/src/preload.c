/* The `stat` family, for the programs of a stage. preload.rs says why.
 *
 * It is linked against no C library, and takes `syscall` from whichever one the program has. On the
 * 64-bit machines that Driftline runs on, the kernel's `struct stat` is the C library's.
 */

#include <asm/stat.h>
#include <asm/unistd.h>
#include <linux/fcntl.h>
#include <linux/stat.h>

long syscall(long number, ...);

enum { MARK_NANOSECONDS = 271828183, EXCHANGES_MAX = 32 };
/* A bit of the minor number that no machine has enough file systems to need. */
static const unsigned long ASIDE = 1ul << 31;

/* Each node writes this into its own copy of the file, and finds the place by the mark. A program never
 * writes to the page, so CRIU does not carry it, and after a move it has the target's contents. */
__attribute__((section(".rodata.exchanges"))) static const volatile struct {
    char mark[24];
    /* Differs on each node, so that a move in the middle of a call is noticed. */
    unsigned long edition;
    unsigned long count;
    struct { unsigned long real, shown; } devices[EXCHANGES_MAX];
} exchanges = {"driftline devices"};

static unsigned long shown(unsigned long device) {
    for (unsigned long i = 0; i < exchanges.count; i++)
        if (exchanges.devices[i].real == device) return exchanges.devices[i].shown;
    /* Another file system of this machine may have the number that is being shown. */
    for (unsigned long i = 0; i < exchanges.count; i++)
        if (exchanges.devices[i].shown == device) return device | ASIDE;
    return device;
}

static int is_stream(unsigned mode, unsigned long inode, long seconds, unsigned long nanoseconds) {
    return S_ISREG(mode) && inode == 1 && seconds == 0 && nanoseconds == MARK_NANOSECONDS;
}

/* Without a path, it is of the descriptor itself. */
static int look(int descriptor, const char *path, struct stat *it, int flags, int has_path) {
    unsigned long edition;
    do {
        edition = exchanges.edition;
        if (has_path ? syscall(__NR_newfstatat, (long)descriptor, path, it, (long)flags)
                     : syscall(__NR_fstat, (long)descriptor, it))
            return -1;
        it->st_dev = shown(it->st_dev);
    } while (edition != exchanges.edition);
    if (is_stream(it->st_mode, it->st_ino, it->st_mtime, it->st_mtime_nsec)) {
        it->st_mode = S_IFIFO | 0600;
        it->st_size = 0;
    }
    return 0;
}

int statx(int directory, const char *path, int flags, unsigned mask, struct statx *it) {
    unsigned long edition, device;
    do {
        edition = exchanges.edition;
        if (syscall(__NR_statx, (long)directory, path, (long)flags, (long)mask, it)) return -1;
        device = shown((it->stx_dev_minor & 0xff) | it->stx_dev_major << 8 |
                       (it->stx_dev_minor & ~0xfful) << 12);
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
#define DEFINE(name, old_name, call, ...)                       \
    int name(__VA_ARGS__) { return call; }                      \
    int name##64(__VA_ARGS__) { return call; }                  \
    int old_name(int version, __VA_ARGS__) { return call; }     \
    int old_name##64(int version, __VA_ARGS__) { return call; }

DEFINE(fstat, __fxstat, look(descriptor, 0, it, 0, 0), int descriptor, struct stat *it)
DEFINE(stat, __xstat, look(AT_FDCWD, path, it, 0, 1), const char *path, struct stat *it)
DEFINE(lstat, __lxstat, look(AT_FDCWD, path, it, AT_SYMLINK_NOFOLLOW, 1), const char *path,
       struct stat *it)
DEFINE(fstatat, __fxstatat, look(directory, path, it, flags, 1), int directory, const char *path,
       struct stat *it, int flags)

/* The address sanitizer would refuse to run behind any preloaded library. */
const char *__asan_default_options(void) {
    return "verify_asan_link_order=0";
}

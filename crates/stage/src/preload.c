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

enum { MARK_NANOSECONDS = 271828183 };

static int is_ours(unsigned mode, unsigned long inode, long seconds, unsigned long nanoseconds) {
    return S_ISREG(mode) && inode == 1 && seconds == 0 && nanoseconds == MARK_NANOSECONDS;
}

static int disguised(long result, struct stat *it) {
    if (result == 0 && is_ours(it->st_mode, it->st_ino, it->st_mtime, it->st_mtime_nsec)) {
        it->st_mode = S_IFIFO | 0600;
        it->st_size = 0;
    }
    return result;
}

static int of_descriptor(int descriptor, struct stat *it) {
    return disguised(syscall(__NR_fstat, (long)descriptor, it), it);
}

static int of_path(int directory, const char *path, struct stat *it, int flags) {
    return disguised(syscall(__NR_newfstatat, (long)directory, path, it, (long)flags), it);
}

int statx(int directory, const char *path, int flags, unsigned mask, struct statx *it) {
    long result = syscall(__NR_statx, (long)directory, path, (long)flags, (long)mask, it);
    if (result == 0 &&
        is_ours(it->stx_mode, it->stx_ino, it->stx_mtime.tv_sec, it->stx_mtime.tv_nsec)) {
        it->stx_mode = S_IFIFO | 0600;
        it->stx_size = 0;
    }
    return result;
}

/* Each function has a twin for large files. Programs built for glibc before 2.33 call those that
 * take the version of the structure first. */
#define DEFINE(name, parameters, call)  \
    int name parameters { return call; } \
    int name##64 parameters { return call; }

DEFINE(fstat, (int descriptor, struct stat *it), of_descriptor(descriptor, it))
DEFINE(__fxstat, (int version, int descriptor, struct stat *it), of_descriptor(descriptor, it))
DEFINE(stat, (const char *path, struct stat *it), of_path(AT_FDCWD, path, it, 0))
DEFINE(__xstat, (int version, const char *path, struct stat *it), of_path(AT_FDCWD, path, it, 0))
DEFINE(fstatat, (int directory, const char *path, struct stat *it, int flags),
       of_path(directory, path, it, flags))
DEFINE(__fxstatat, (int version, int directory, const char *path, struct stat *it, int flags),
       of_path(directory, path, it, flags))

/* The address sanitizer would refuse to run behind any preloaded library. */
const char *__asan_default_options(void) {
    return "verify_asan_link_order=0";
}

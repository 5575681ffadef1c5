/* Calls of the preloaded library that name files. They write the log of warden/file_log.rs, if the environment
 * asks for it.
 *
 * They also begin again if a signal's handler has interrupted them. Programs do not expect that of a regular file,
 * but a call that warden/filter.rs reports can be interrupted while it waits to be heard. */

#include <asm/errno.h>
#include <asm/stat.h>
#include <asm/unistd.h>
#include <linux/fcntl.h>
#include <linux/limits.h>
#include <linux/stat.h>

#include "preload_next.h"

long syscall(long number, ...);
int *__errno_location(void);
char *getenv(const char *name);
int stat(const char *path, struct stat *it);
/* An old glibc has no `dlsym` unless the program has loaded it, but it has these other names. */
__attribute__((weak)) void *_IO_fopen(const char *path, const char *mode);
__attribute__((weak)) void *freopen64(const char *path, const char *mode, void *stream);

enum { SETTING_BYTES = 96, HASH_DIGITS = 16, MEMORY_DEVICES = 1 };

/* These are copies, since a program may overwrite its environment. */
static char log_directory[SETTING_BYTES];
/* Each ends in a slash. */
static char names[2 * (NAME_MAX + 1) + 2];

/* Returns the end of the copy, which is `limit` if the text does not fit. */
static char *append(char *to, const char *text, char *limit) {
    while (to < limit && (*to = *text++)) to++;
    return to;
}

static int starts_with(const char *text, const char *start) {
    while (*start && *text == *start) text++, start++;
    return !*start;
}

__attribute__((constructor)) static void read_settings(void) {
    const char *directory = getenv("DRIFTLINE_FILE_LOG");
    if (!directory) return;
    append(log_directory, directory, log_directory + SETTING_BYTES - 1);
    char *wanted = getenv("DRIFTLINE_FILE_LOG_NAMES"), *limit = names + sizeof names - 1;
    if (wanted && *wanted) append(append(names, wanted, limit), "/", limit);
}

/* Returns the end of the directory's path, or `limit`. */
static char *append_directory(char *to, int directory, char *limit) {
    char link[32], digits[12] = {0}, *first = digits + sizeof digits - 1;
    long size;
    if (directory == AT_FDCWD) {
        size = syscall(__NR_getcwd, to, limit - to) - 1;
    } else {
        do *--first = '0' + directory % 10;
        while (directory /= 10);
        append(append(link, "/proc/self/fd/", link + sizeof link), first, link + sizeof link);
        size = syscall(__NR_readlinkat, (long)AT_FDCWD, link, to, limit - to);
    }
    return size > 0 ? to + size : limit;
}

/* An entry is a symbolic link, which takes one system call and no descriptor. It is named by a hash of its
 * path, so that each file has only one. */
__attribute__((noinline)) static void add_entry(int directory, const char *path) {
    char entry[PATH_MAX], name[SETTING_BYTES + HASH_DIGITS + 1], *end = entry, *limit = entry + sizeof entry;
    if (*path != '/') end = append(append_directory(end, directory, limit), "/", limit);
    if (append(end, path, limit) == limit) return;
    unsigned long hash = 0;
    for (const char *at = entry; *at; at++) hash = (hash ^ (unsigned char)*at) * 0x100000001b3;
    end = append(name, log_directory, name + SETTING_BYTES);
    *end++ = '/';
    for (int i = 0; i < HASH_DIGITS; i++, hash >>= 4) *end++ = 'a' + (hash & 15);
    *end = 0;
    syscall(__NR_symlinkat, entry, (long)AT_FDCWD, name);
}

static void log_opening(int directory, const char *path) {
    if (!*names || !path) return;
    const char *last = path;
    for (const char *at = path; *at; at++)
        if (*at == '/') last = at + 1;
    for (const char *name = names; *name; name++) {
        const char *at = last;
        while (*at && *at == *name) at++, name++;
        if (!*at && *name == '/') break;
        while (*name && *name != '/') name++;
        if (!*name || !name[1]) return;
    }
    int error = *__errno_location();
    add_entry(directory, path);
    *__errno_location() = error;
}

/* Returns the flags to use. On a pipe `O_APPEND` means nothing, but it gives the FUSE file that stands for one
 * a growing offset, which `ulimit -f` would limit. */
static int before_open(int directory, const char *path, int flags) {
    struct stat found;
    log_opening(directory, path);
    int may_be_ours = flags & O_APPEND && path && (starts_with(path, "/dev/") || starts_with(path, "/proc/"));
    return may_be_ours && !stat(path, &found) && S_ISFIFO(found.st_mode) ? flags & ~O_APPEND : flags;
}

/* For an opening that has failed. Only a FIFO or a device is meant to wait until it is interrupted. */
static int must_open_again(int directory, const char *path) {
    if (*__errno_location() != EINTR) return 0;
    struct stat found = {0};
    syscall(__NR_newfstatat, (long)directory, path, &found, 0l);
    *__errno_location() = EINTR;
    /* A path under these stands for a descriptor, or for a device such as /dev/null, and opens at once. */
    int is_ready = starts_with(path, "/dev/std") || starts_with(path, "/dev/fd/") || starts_with(path, "/proc/") ||
                   found.st_rdev >> 8 == MEMORY_DEVICES;
    return is_ready || !(S_ISFIFO(found.st_mode) || S_ISCHR(found.st_mode));
}

/* A JVM maps a file of counters in /tmp, whatever $TMPDIR says, and could then never move. It does without if it can
 * neither open nor make that file's directory. Tools that walk or remove directories use other flags. */
static int is_denied_to_jvm(const char *path, int is_jvms_opening) {
    static int is_jvm;
    return path && starts_with(path, "/tmp/hsperfdata_") && (is_jvm |= is_jvms_opening) && (*__errno_location() = EACCES);
}

/* On the machines that Driftline runs on, an optional argument is passed like any other. */
#define OPEN(name, directory, arguments, ...)                                                                 \
    NEXT(int, name, __VA_ARGS__, ...)                                                                         \
    int name(__VA_ARGS__, int mode) {                                                                         \
        if (is_denied_to_jvm(path, (flags & ~O_CLOEXEC) == (O_RDONLY | O_NOFOLLOW))) return -1;               \
        flags = before_open(directory, path, flags);                                                          \
        int file;                                                                                             \
        do file = next_##name ? next_##name arguments                                                         \
                              : syscall(__NR_openat, (long)directory, path, (long)flags, (long)mode);         \
        while (file < 0 && must_open_again(directory, path));                                                 \
        return file;                                                                                          \
    }

OPEN(open, AT_FDCWD, (path, flags, mode), const char *path, int flags)
OPEN(open64, AT_FDCWD, (path, flags, mode), const char *path, int flags)
OPEN(openat, at, (at, path, flags, mode), int at, const char *path, int flags)
OPEN(openat64, at, (at, path, flags, mode), int at, const char *path, int flags)

int creat(const char *path, int mode) { return open(path, O_WRONLY | O_CREAT | O_TRUNC, mode); }
int creat64(const char *path, int mode) { return open64(path, O_WRONLY | O_CREAT | O_TRUNC, mode); }

/* Other libraries call these before this one's constructors have run. A failed `freopen` has closed its stream. */
#define OPEN_STREAM(name, other_name, may_repeat, arguments, ...)                                             \
    NEXT(void *, name, __VA_ARGS__)                                                                           \
    void *name(__VA_ARGS__) {                                                                                 \
        log_opening(AT_FDCWD, path);                                                                          \
        void *(*next)(__VA_ARGS__) = next_##name ? next_##name : other_name ? other_name : find_next(#name);  \
        void *opened = next arguments;                                                                        \
        while (!opened && may_repeat && must_open_again(AT_FDCWD, path)) opened = next arguments;             \
        return opened;                                                                                        \
    }

OPEN_STREAM(fopen, _IO_fopen, 1, (path, mode), const char *path, const char *mode)
OPEN_STREAM(fopen64, _IO_fopen, 1, (path, mode), const char *path, const char *mode)
OPEN_STREAM(freopen, freopen64, 0, (path, mode, stream), const char *path, const char *mode, void *stream)

#define CALL(...) CALL_UNLESS(0, __VA_ARGS__)
#define CALL_UNLESS(is_denied, name, parameters, arguments, ...)                   \
    NEXT(int, name, UNPACK parameters)                                             \
    int name parameters {                                                          \
        if (is_denied) return -1;                                                  \
        int result;                                                                \
        do result = next_##name ? next_##name arguments : syscall(__VA_ARGS__);    \
        while (result < 0 && *__errno_location() == EINTR);                        \
        return result;                                                             \
    }
#define UNPACK(...) __VA_ARGS__
#define HERE (long)AT_FDCWD

CALL(truncate, (const char *path, long size), (path, size), __NR_truncate, path, size)
CALL(truncate64, (const char *path, long size), (path, size), __NR_truncate, path, size)
CALL_UNLESS(is_denied_to_jvm(path, 0), mkdir, (const char *path, int mode), (path, mode), __NR_mkdirat, HERE, path, (long)mode)
CALL(mkdirat, (int at, const char *path, int mode), (at, path, mode), __NR_mkdirat, (long)at, path, (long)mode)
CALL(unlink, (const char *path), (path), __NR_unlinkat, HERE, path, 0l)
CALL(unlinkat, (int at, const char *path, int flags), (at, path, flags), __NR_unlinkat, (long)at, path, (long)flags)
CALL(link, (const char *old, const char *path), (old, path), __NR_linkat, HERE, old, HERE, path, 0l)
CALL(linkat, (int old_at, const char *old, int at, const char *path, int flags), (old_at, old, at, path, flags),
     __NR_linkat, (long)old_at, old, (long)at, path, (long)flags)
CALL(symlink, (const char *target, const char *path), (target, path), __NR_symlinkat, target, HERE, path)
CALL(symlinkat, (const char *target, int at, const char *path), (target, at, path),
     __NR_symlinkat, target, (long)at, path)
CALL(rename, (const char *path, const char *new), (path, new), __NR_renameat, HERE, path, HERE, new)
CALL(renameat, (int at, const char *path, int new_at, const char *new), (at, path, new_at, new),
     __NR_renameat, (long)at, path, (long)new_at, new)
CALL(renameat2, (int at, const char *path, int new_at, const char *new, int flags), (at, path, new_at, new, flags),
     __NR_renameat2, (long)at, path, (long)new_at, new, (long)flags)
CALL(utimensat, (int at, const char *path, const void *times, int flags), (at, path, times, flags),
     __NR_utimensat, (long)at, path, times, (long)flags)
#ifdef __NR_utime
CALL(utime, (const char *path, const void *times), (path, times), __NR_utime, path, times)
CALL(utimes, (const char *path, const void *times), (path, times), __NR_utimes, path, times)
#endif

int remove(const char *path) {
    return !unlink(path) ? 0 : *__errno_location() == EISDIR ? unlinkat(AT_FDCWD, path, AT_REMOVEDIR) : -1;
}

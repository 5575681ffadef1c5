/* The named semaphores of Python's `multiprocessing`, which the preloaded library keeps in the stage's own $TMPDIR.
 *
 * The C library would put them in /dev/shm, which stays behind in a move. Their names are random, and are told only
 * to the program's own children, so nothing outside the stage misses them. */

#ifdef __x86_64__
#include <asm/errno.h>
#include <asm/unistd.h>
#include <linux/fcntl.h>
#include <linux/mman.h>

#include "preload_next.h"

long syscall(long number, ...);
int *__errno_location(void);
int open(const char *path, int flags, ...);
int unlink(const char *path);
__attribute__((weak)) int sem_init(void *semaphore, int is_shared, unsigned value);

enum { PAGE_BYTES = 4096, DIRECTORY_BYTES = 104, NAME_BYTES = sizeof "/mp-12345678" };

/* Its file has this after the semaphore, by which `sem_close` tells it from the C library's. */
static const unsigned long SIGNATURE = 0x6d65737466697264;
enum { SIGNATURE_WORD = 8 };

/* The warden writes the path in, and finds the place by the mark. */
static const struct place {
    char mark[24], path[DIRECTORY_BYTES];
} blank_place = {"driftline tmpdir"};
#define place (*(const volatile struct place *)&blank_place)

/* Says whether the semaphore is one of those, and then gives its file. */
static int find_file(const char *name, char path[DIRECTORY_BYTES + NAME_BYTES]) {
    int size = 0;
    for (; name[size]; size++)
        if (size < 4 ? name[size] != "/mp-"[size] : name[size] == '/') return 0;
    if (size != NAME_BYTES - 1) return 0;
    for (const volatile char *from = place.path; *from;) *path++ = *from++;
    while ((*path++ = *name++));
    return 1;
}

void *sem_open(const char *name, int flags, int mode, unsigned value) {
    char path[DIRECTORY_BYTES + NAME_BYTES];
    int is_new = flags & O_CREAT && flags & O_EXCL, is_ours = find_file(name, path);
    int file = is_ours ? open(path, O_RDWR | O_CLOEXEC | O_NOFOLLOW | (is_new ? O_CREAT | O_EXCL : 0), mode & 0700) : -1;
    if (file < 0 && is_ours && *__errno_location() != ENOENT) return 0;
    if (file < 0) return ((void *(*)(const char *, int, ...))find_next("sem_open"))(name, flags, mode, value);
    long address = -1;
    if (!is_new || !syscall(__NR_ftruncate, (long)file, (long)PAGE_BYTES))
        address = syscall(__NR_mmap, 0l, (long)PAGE_BYTES, (long)(PROT_READ | PROT_WRITE), (long)MAP_SHARED, (long)file, 0l);
    if (is_new && address != -1 && sem_init((void *)address, 1, value))
        address = (syscall(__NR_munmap, address, (long)PAGE_BYTES), -1);
    syscall(__NR_close, (long)file);
    if (is_new && address == -1) unlink(path);
    else if (is_new) ((unsigned long *)address)[SIGNATURE_WORD] = SIGNATURE;
    return address == -1 ? 0 : (void *)address;
}

int sem_close(void *semaphore) {
    int is_page = semaphore && (unsigned long)semaphore % PAGE_BYTES == 0;
    if (is_page && ((unsigned long *)semaphore)[SIGNATURE_WORD] == SIGNATURE)
        return syscall(__NR_munmap, semaphore, (long)PAGE_BYTES);
    return ((int (*)(void *))find_next("sem_close"))(semaphore);
}

int sem_unlink(const char *name) {
    char path[DIRECTORY_BYTES + NAME_BYTES];
    return find_file(name, path) && !unlink(path) ? 0 : ((int (*)(const char *))find_next("sem_unlink"))(name);
}
#endif

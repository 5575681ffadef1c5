/* Calls of the preloaded library that change what a program asks of the kernel. preload.rs says why. */

#include <asm/errno.h>
#include <asm/stat.h>
#include <asm/unistd.h>
#include <linux/stat.h>

#include "preload_next.h"

long syscall(long number, ...);
int *__errno_location(void);
int fstat(int descriptor, struct stat *it);
long sendfile(int to, int from, long *offset, unsigned long size);
__attribute__((weak)) int pthread_setcanceltype(int type, int *old);

enum { CANCEL_AT_ONCE = 1, SPLICE_FLAGS = 15 };

NEXT(long, splice, int, long *, int, long *, unsigned long, unsigned)
NEXT(long, syscall, long, ...)

/* The kernel wants a real pipe at one end. If only our `fstat` calls the output one, `sendfile` does the same. */
long splice(int from, long *from_offset, int to, long *to_offset, unsigned long size, unsigned flags) {
    struct stat output;
    int type;
    if (pthread_setcanceltype) pthread_setcanceltype(CANCEL_AT_ONCE, &type);
    long count = next_splice ? next_splice(from, from_offset, to, to_offset, size, flags)
                             : syscall(__NR_splice, (long)from, from_offset, (long)to, to_offset, size, (long)flags);
    if (pthread_setcanceltype) pthread_setcanceltype(type, &type);
    if (count >= 0 || *__errno_location() != EINVAL || to_offset || flags & ~SPLICE_FLAGS) return count;
    if (!fstat(to, &output) && S_ISFIFO(output.st_mode)) return sendfile(to, from, from_offset, size);
    return *__errno_location() = EINVAL, -1;
}

#ifdef __x86_64__
__attribute__((used)) static long fail_with(int error) {
    return *__errno_location() = error, -1;
}

#define TEXT(number) #number
#define NUMBER(name) "$" TEXT(name)

/* A program with an io_uring cannot move. Event loops that can do without one, such as that of Node.js, ask
 * for it through this function, so it says that the kernel has none. liburing makes its own system calls.
 *
 * This is in assembly because `clone` and `vfork` return here on a stack that must have no frame of ours. */
__asm__(".pushsection .text\n"
        ".globl syscall\n"
        ".type syscall, @function\n"
        "syscall: .cfi_startproc\n"
        "    endbr64\n"
        "    mov %rdi, %rax\n"
        "    mov " NUMBER(ENOSYS) ", %edi\n"
        "    cmp " NUMBER(__NR_io_uring_setup) ", %eax\n"
        "    je fail_with\n"
        "    mov next_syscall(%rip), %r11\n"
        "    test %r11, %r11\n"
        "    jz 2f\n"
        "    mov %rax, %rdi; xor %eax, %eax\n"
        "    jmp *%r11\n"
        "2:  mov %rsi, %rdi; mov %rdx, %rsi; mov %rcx, %rdx\n"
        "    mov %r8, %r10; mov %r9, %r8; mov 8(%rsp), %r9\n"
        "    syscall\n"
        "    cmp $-4095, %rax\n"
        "    jae 1f\n"
        "    ret\n"
        "1:  neg %eax\n"
        "    mov %eax, %edi\n"
        "    jmp fail_with\n"
        ".cfi_endproc\n"
        ".size syscall, . - syscall\n"
        ".popsection");
#endif

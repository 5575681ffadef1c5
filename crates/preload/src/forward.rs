//! Functions that only look at their arguments, and then jump to the next one of their name.
//!
//! They are in assembly because some take any number of arguments, and `clone` and `vfork` return on a
//! stack that must have no frame of ours.

use core::arch::naked_asm;

use crate::next::missing;

const IO_URING_SETUP: i32 = 425;

/// Those that are passed in the general registers.
pub type Arguments = [usize; 6];

/// Calls the function in `r11` with the arguments, and goes on at the address which that returns.
#[unsafe(naked)]
pub unsafe extern "C" fn trampoline() {
    naked_asm!(
        ".cfi_startproc",
        ".irp it, rax, r9, r8, rcx, rdx, rsi, rdi; push \\it; .cfi_adjust_cfa_offset 8; .endr",
        "mov rdi, rsp",
        "sub rsp, 128; .cfi_adjust_cfa_offset 128",
        ".irp it, 0, 1, 2, 3, 4, 5, 6, 7; movups [rsp + 16 * \\it], xmm\\it; .endr",
        "call r11",
        "mov r11, rax",
        ".irp it, 0, 1, 2, 3, 4, 5, 6, 7; movups xmm\\it, [rsp + 16 * \\it]; .endr",
        "add rsp, 128; .cfi_adjust_cfa_offset -128",
        ".irp it, rdi, rsi, rdx, rcx, r8, r9, rax; pop \\it; .cfi_adjust_cfa_offset -8; .endr",
        "jmp r11",
        ".cfi_endproc",
    )
}

/// Defines a function that goes on at the address which `$route` gives for its arguments.
macro_rules! route {
    ($name:ident, $route:expr) => {
        const _: () = {
            extern "C" fn route(arguments: &$crate::forward::Arguments) -> usize {
                let route: fn(&$crate::forward::Arguments) -> usize = $route;
                route(arguments)
            }
            #[unsafe(naked)]
            #[unsafe(no_mangle)]
            unsafe extern "C" fn $name() {
                core::arch::naked_asm!(
                    "lea r11, [rip + {}]", "jmp {}", sym route, sym $crate::forward::trampoline
                )
            }
        };
    };
}

// A program with an io_uring cannot move. Event loops that can do without one, such as that of Node.js, ask
// for it through this function, so it says that the kernel has none. liburing makes its own system calls.
route!(syscall, |&[number, ..]| match number as i32 {
    IO_URING_SETUP => missing as *const () as usize,
    _ => next_address!(syscall),
});

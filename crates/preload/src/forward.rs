//! Functions that only look at their arguments, and then jump to the next one of their name.
//!
//! They are in assembly because some take any number of arguments, and `clone` and `vfork` return on a
//! stack that must have no frame of ours.

use core::arch::naked_asm;
use core::ffi::c_char;
use core::sync::atomic::AtomicUsize;

/// Those that are passed in the general registers.
pub type Arguments = [usize; 6];
/// Is also given the address of the next function, and returns the one at which to go on.
pub type Route = extern "C" fn(&Arguments, usize) -> usize;

/// It follows each such function. The numbers are distances from itself, so the loader has nothing to do.
#[repr(C, packed)]
struct Record {
    route: i32,
    cache: i32,
    name: c_char,
}

unsafe extern "C" fn dispatch(arguments: &Arguments, record: *const Record) -> usize {
    // SAFETY: `route!` has written the record.
    unsafe {
        let at = |distance: i32| (record as usize).wrapping_add_signed(distance as isize);
        let cache = &*(at((*record).cache) as *const AtomicUsize);
        let next = crate::next::address(cache, &raw const (*record).name);
        core::mem::transmute::<usize, Route>(at((*record).route))(arguments, next)
    }
}

/// `r11` has the address of a `Record`.
#[unsafe(naked)]
pub unsafe extern "C" fn trampoline() {
    naked_asm!(
        ".cfi_startproc",
        ".irp it, rax, r9, r8, rcx, rdx, rsi, rdi; push \\it; .cfi_adjust_cfa_offset 8; .endr",
        "mov rdi, rsp",
        "mov rsi, r11",
        "sub rsp, 128; .cfi_adjust_cfa_offset 128",
        ".irp it, 0, 1, 2, 3, 4, 5, 6, 7; movups [rsp + 16 * \\it], xmm\\it; .endr",
        "call {}",
        "mov r11, rax",
        ".irp it, 0, 1, 2, 3, 4, 5, 6, 7; movups xmm\\it, [rsp + 16 * \\it]; .endr",
        "add rsp, 128; .cfi_adjust_cfa_offset -128",
        ".irp it, rdi, rsi, rdx, rcx, r8, r9, rax; pop \\it; .cfi_adjust_cfa_offset -8; .endr",
        "jmp r11",
        ".cfi_endproc",
        sym dispatch,
    )
}

macro_rules! route {
    ($($name:ident)*, $route:expr) => {
        const _: () = {
            extern "C" fn route(arguments: &Arguments, next: usize) -> usize {
                let route: fn(&Arguments, usize) -> usize = $route;
                route(arguments, next)
            }
            $(const _: () = {
                static CACHE: core::sync::atomic::AtomicUsize = core::sync::atomic::AtomicUsize::new(0);
                #[unsafe(naked)]
                #[unsafe(no_mangle)]
                unsafe extern "C" fn $name() {
                    core::arch::naked_asm!(
                        "endbr64",
                        "lea r11, [rip + 2f]",
                        "jmp {}",
                        "2: .long {} - 2b, {} - 2b",
                        concat!(".asciz \"", stringify!($name), "\""),
                        sym $crate::forward::trampoline, sym route, sym CACHE,
                    )
                }
            };)*
        };
    };
}

macro_rules! before {
    ($act:expr; $($name:ident)*) => {
        route!($($name)*, |arguments, next| {
            let act: fn(&Arguments) = $act;
            act(arguments);
            next
        });
    };
}

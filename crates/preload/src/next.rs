//! Calling the function that one of this library's stands in front of.

use core::ffi::{CStr, c_char};
use core::sync::atomic::AtomicUsize;
use core::sync::atomic::Ordering::Relaxed;

use crate::system::{ENOSYS, set_errno};
use crate::{others_names, symbols};

/// Stands for a function that the program's libraries lack.
pub extern "C" fn missing() -> isize {
    set_errno(ENOSYS);
    -1
}

/// The name must end in zero.
#[inline(never)]
pub unsafe fn address(cache: &AtomicUsize, name: *const c_char) -> usize {
    if cache.load(Relaxed) == 0 {
        // SAFETY: the caller's promise.
        let name = unsafe { CStr::from_ptr(name) }.to_bytes();
        // musl has no twins for large files, and its loader takes the plain function for one.
        let plain = || symbols::find_next(name.strip_suffix(b"64")?, 0);
        let found = symbols::find_next(name, others_names::takers(name).count()).or_else(plain);
        cache.store(found.unwrap_or(missing as *const () as usize), Relaxed);
    }
    cache.load(Relaxed)
}

macro_rules! next_address {
    ($name:ident) => {{
        fn address() -> usize {
            static CACHE: core::sync::atomic::AtomicUsize = core::sync::atomic::AtomicUsize::new(0);
            let name = concat!(stringify!($name), "\0");
            // SAFETY: it ends in zero.
            unsafe { $crate::next::address(&CACHE, name.as_ptr().cast()) }
        }
        address()
    }};
}

/// `next!(name(one, two) -> i32)` makes the call. The types must be those of the C function.
macro_rules! next {
    ($name:ident($($argument:expr),*) -> $result:ty) => {{
        let function: unsafe extern "C" fn($(next!(@type $argument)),*) -> $result =
            core::mem::transmute(next_address!($name));
        function($($argument),*)
    }};
    (@type $argument:expr) => { _ };
}

/// Defines functions of the C library. Each body may rely on what C demands of the function's callers.
macro_rules! interpose {
    ($($(#[$note:meta])* $visibility:vis fn $name:ident($($parameter:ident: $kind:ty),* $(,)?) -> $result:ty $body:block)*) => {$(
        $(#[$note])*
        #[unsafe(no_mangle)]
        $visibility unsafe extern "C" fn $name($($parameter: $kind),*) -> $result {
            // SAFETY: the caller keeps the contract of the C function of this name.
            unsafe { $body }
        }
    )*};
}

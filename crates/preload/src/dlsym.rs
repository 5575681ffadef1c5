//! Giving this library's functions to a program that looks the C library's up by name, as Python's `ctypes` does.
//!
//! Such a lookup names no version, so the loader itself would pass over most of them.

use core::ffi::c_char;

use crate::symbols::{self, Object};
use crate::system;

/// Only for a search of the whole program, in which no other library would have come first.
#[inline(never)]
unsafe fn find_ours(handle: *const Object, name: *const c_char) -> Option<usize> {
    (handle.is_null() || core::ptr::eq(handle, symbols::objects().next()?)).then_some(())?;
    // SAFETY: the caller of `dlsym` gives a C string.
    let name = unsafe { system::text(name) }?;
    let ours = symbols::objects().find(|it| it.is_this_library())?.find(name)?;
    let mut others = symbols::objects().filter(|it| !it.is_this_library());
    others.find(|it| it.find(name).is_some())?.find(b"__libc_start_main").map(|_| ours)
}

interpose! {
    /// The C library goes by the address of its caller, so the call of it must stay one that compiles to a jump.
    fn dlsym(handle: *const Object, name: *const c_char) -> usize {
        match find_ours(handle, name) {
            Some(ours) => {
                // That clears the error of an earlier search.
                next!(dlsym(handle, name) -> usize);
                ours
            }
            None => next!(dlsym(handle, name) -> usize),
        }
    }
}

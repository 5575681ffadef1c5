//! Giving this library's functions to a program that looks the C library's up by name, as Python's `ctypes` does.
//!
//! Such a lookup names no version, so the loader itself would pass over most of them.

use core::ffi::c_char;

use crate::symbols::{self, Object};
use crate::{others_names, system};

const RTLD_NEXT: usize = usize::MAX;

/// What to give in place of the loader's answer. For a search of the whole program that is this library's function, if
/// no other library's would have come first. For one that wraps a call under musl, see `others_names`.
#[inline(never)]
unsafe fn find_ours(handle: *const Object, name: *const c_char) -> Option<usize> {
    // SAFETY: the caller of `dlsym` gives a C string.
    let name = unsafe { system::text(name) }?;
    let ours = symbols::objects().find(|it| it.is_this_library())?.find(name)?;
    if handle.is_null() || core::ptr::eq(handle, symbols::objects().next()?) {
        let mut others = symbols::objects().filter(|it| !it.is_this_library());
        let is_c_librarys = others.find(|it| it.find(name).is_some())?.is_c_library();
        return if is_c_librarys {
            Some(ours)
        } else {
            others_names::takers(name).next()?.find(name)
        };
    }
    // Of several wrappers, nothing tells which one asks.
    (handle as usize == RTLD_NEXT && others_names::takers(name).count() == 1).then_some(ours)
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

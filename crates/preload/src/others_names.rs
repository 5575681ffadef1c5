//! Giving a library back a name of its own, such as `times`, for which musl's loader has taken this library's.
//!
//! glibc's tells the two apart by their versions. Nothing tells a library's own function from one that only wraps
//! the C library's. So each comes first, and a wrapper that looks the next one up is given this library's.

use crate::symbols::{self, Object};
use crate::system;

const MPROTECT: usize = system::number(10, 226);
const READ_ONLY: usize = 1;
const READ_AND_WRITE: usize = 3;
/// The kinds of relocation that store an address.
const ADDRESSES: [usize; 3] =
    [system::number(1, 257), system::number(6, 1025), system::number(7, 1026)];
const COPY: usize = system::number(5, 1024);

pub fn give_back() {
    let lines = include_bytes!("../exports.txt").split(|&it| it == b'\n');
    let words = lines.filter(|it| !it.starts_with(b"#")).flat_map(|it| it.split(|&it| it == b' '));
    if symbols::is_under_musl() {
        // A version, or a name with its star, is no name that a library has.
        for (name, theirs) in words.filter_map(|it| Some((it, find_others(it)?))) {
            symbols::objects()
                .filter(|it| !it.is_this_library())
                .for_each(|it| _ = rebind(it, name, theirs));
        }
    }
}

fn owners(name: &[u8]) -> impl Iterator<Item = &'static Object> {
    symbols::objects().filter(|it| it.find(name).is_some())
}

/// The definition that this library's hides, unless that is the C library's.
fn find_others(name: &[u8]) -> Option<usize> {
    let mut later = owners(name).skip_while(|it| !it.is_this_library());
    later.nth(1).filter(|it| !it.is_c_library())?.find(name)
}

/// The libraries whose definitions come before this one's, though the loader has them after it.
pub fn takers(name: &[u8]) -> impl Iterator<Item = &'static Object> {
    let is_first =
        symbols::is_under_musl() && owners(name).next().is_some_and(Object::is_this_library);
    owners(name).skip(1).take_while(move |it| is_first && !it.is_c_library())
}

fn rebind(object: &Object, name: &[u8], theirs: usize) -> Option<()> {
    for (relocation, _, size) in object.relocations().filter(|it| it.1 == name) {
        let (place, sealed) =
            (object.base + relocation.offset, object.sealed_pages().unwrap_or(0..0));
        // SAFETY: the loader has just written that place, and no other thread runs yet.
        unsafe {
            (system::call(MPROTECT, [sealed.start, sealed.len(), READ_AND_WRITE]) == 0)
                .then_some(())?;
            if relocation.kind as usize == COPY {
                (place as *mut u8).copy_from(theirs as *const u8, size);
            } else if ADDRESSES.contains(&(relocation.kind as usize))
                && owners(name).next().is_some_and(Object::is_this_library)
            {
                (place as *mut usize).write_unaligned(theirs.wrapping_add(relocation.addend));
            }
            system::call(MPROTECT, [sealed.start, sealed.len(), READ_ONLY]);
        }
    }
    Some(())
}

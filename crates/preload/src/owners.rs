//! The users and groups that the kernel hides from a stage whose node is not root. `stage/src/supervisor/owners.rs` has them.

use core::ffi::c_char;
use core::sync::atomic::AtomicBool;
use core::sync::atomic::Ordering::Relaxed;

use crate::layout::OWNER_QUESTION;
use crate::system::{self, EINTR};

/// What the kernel shows for them.
const HIDDEN: u32 = 65_534;
const NEWFSTATAT: usize = system::number(262, 79);
const EFAULT: isize = 14;

static IS_UNHEARD: AtomicBool = AtomicBool::new(false);

/// A file, as the arguments of `fstatat` name it.
pub type Place = (i32, *const c_char, i32);

pub fn reveal(ids: &mut [u32; 2], place: Place, inode: u64) {
    if ids.contains(&HIDDEN) {
        *ids = ask(place, inode).unwrap_or(*ids);
    }
}

fn ask((directory, path, flags): Place, number: u64) -> Option<[u32; 2]> {
    let question = [directory as _, path as _, OWNER_QUESTION as _, flags as _, number as _];
    while !IS_UNHEARD.load(Relaxed) {
        // SAFETY: the kernel checks the path, and finds no room for an answer of its own.
        let result = unsafe { system::call(NEWFSTATAT, question) };
        IS_UNHEARD.store(result == -EFAULT, Relaxed);
        if result != -EINTR as isize {
            let ids = result.wrapping_sub(1);
            return (!(-4095..=0).contains(&result)).then_some([(ids >> 32) as u32, ids as u32]);
        }
    }
    None
}

interpose! {
    fn getgroups(room: i32, groups: *mut u32) -> i32 {
        let count = next!(getgroups(room, groups) -> i32);
        for index in 0..count.min(room) {
            let group = groups.offset(index as isize);
            let mut ids = [0, *group];
            reveal(&mut ids, (-1, core::ptr::null(), 0), index as u64);
            *group = ids[1];
        }
        count
    }
}

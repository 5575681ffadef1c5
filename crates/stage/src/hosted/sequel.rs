//! Writes that the kernel brings to a FUSE file in several requests.
//!
//! A request holds 256 pages of the program's memory, and each piece of a `writev` takes at least one.

use super::fuse::Caller;

/// The rest of a write that is saved already. The kernel lets no other write come between its parts, but
/// its thread may be killed before the last.
pub(super) struct Sequel {
    thread: i32,
    offset: u64,
    bytes: usize,
}

impl Sequel {
    /// What follows this request of `part_bytes`, if its call has `whole_bytes` from there on.
    pub fn after(caller: Caller, part_bytes: usize, whole_bytes: usize) -> Option<Self> {
        let bytes = whole_bytes.checked_sub(part_bytes).filter(|&it| it > 0)?;
        Some(Self { thread: caller.thread, offset: caller.offset + part_bytes as u64, bytes })
    }

    /// Whether this request is the next part of `sequel`. Any other request ends that.
    pub fn takes(sequel: &mut Option<Self>, caller: Caller, size: usize) -> bool {
        let is_next = |it: &Self| {
            (it.thread, it.offset) == (caller.thread, caller.offset) && size <= it.bytes
        };
        let Some(rest) = sequel.take().filter(is_next) else { return false };
        *sequel = Self::after(caller, size, rest.bytes);
        true
    }
}

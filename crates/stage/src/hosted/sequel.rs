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
    /// The call has more than that, and is to return short.
    is_cut: bool,
}

impl Sequel {
    /// What follows this request of `part_bytes`, if `saved_bytes` of its call are saved from there on.
    pub fn after(
        caller: Caller,
        part_bytes: usize,
        saved_bytes: usize,
        is_cut: bool,
    ) -> Option<Self> {
        let bytes = saved_bytes.checked_sub(part_bytes).filter(|&it| it > 0 || is_cut)?;
        Some(Self {
            thread: caller.thread,
            offset: caller.offset + part_bytes as u64,
            bytes,
            is_cut,
        })
    }

    /// The count for this request, if it is the next part of `sequel`. Any other request ends that.
    pub fn takes(sequel: &mut Option<Self>, caller: Caller, size: usize) -> Option<usize> {
        let is_next = |it: &Self| {
            (it.thread, it.offset) == (caller.thread, caller.offset)
                && (size <= it.bytes || it.is_cut)
        };
        let rest = sequel.take().filter(is_next)?;
        *sequel = Self::after(caller, size, rest.bytes, rest.is_cut);
        Some(size.min(rest.bytes))
    }
}

//! What the library and the node that installs it must agree on. `stage` includes this file.

/// Our FUSE files are known by this time of modification.
pub const MARK_NANOSECONDS: u32 = 271_828_183;

/// A node finds each of the library's tables by the mark at its start.
pub type Mark = [u8; 24];
pub const MACHINE_MARK: Mark = *b"driftline devices\0\0\0\0\0\0\0";
pub const NOTES_MARK: Mark = *b"driftline notes\0\0\0\0\0\0\0\0\0";
pub const TMPDIR_MARK: Mark = *b"driftline tmpdir\0\0\0\0\0\0\0\0";
pub const TRAP_MARK: Mark = *b"driftline trap\0\0\0\0\0\0\0\0\0\0";

pub const TMPDIR_BYTES: usize = 104;
pub const EXCHANGES_MAX: usize = 32;
/// Every program maps the room for these, so it must stay well under the usual limit on locked memory.
pub const NOTES_MAX: usize = 1 << 16;

/// What follows `NOTES_MARK`.
#[repr(C)]
pub struct Notes {
    pub count: usize,
    /// Each is a key and three numbers, and they are in the order of their keys.
    pub all: [[i64; 4]; NOTES_MAX],
}

/// What follows `TRAP_MARK`.
#[repr(C)]
pub struct Trap<Word> {
    /// The kernel catches calls while this is one.
    pub selector: Word,
    /// The warden keeps the selector here while it holds the program.
    pub lifted_selector: Word,
    /// One if the library wants the trap.
    pub mode: Word,
    /// The address of the code whose calls are never caught. It is zero unless the trap may be set.
    pub exempt: Word,
}

/// `PR_SET_SYSCALL_USER_DISPATCH`.
pub const SET_DISPATCH: usize = 59;

/// The arguments with which `prctl` sets the trap.
pub const fn dispatch(exempt: usize, selector_address: usize) -> [usize; 5] {
    const EXEMPT_BYTES: usize = 8;
    [SET_DISPATCH, 1, exempt, EXEMPT_BYTES, selector_address]
}

//! What each node writes into its own copy of the library's file.
//!
//! A program never writes to these pages, so a move does not carry them, and after it they have the
//! target's contents.

use crate::layout::{
    EXCHANGES_MAX, MACHINE_MARK, Mark, NOTES_MARK, NOTES_MAX, Notes, TMPDIR_BYTES, TMPDIR_MARK,
};

#[repr(C)]
struct Marked<T>(Mark, T);

#[repr(C)]
struct Machine {
    /// Differs on each node.
    edition: u64,
    scratch: u64,
    count: usize,
    exchanges: [[u64; 2]; EXCHANGES_MAX],
}

static MACHINE: Marked<Machine> = Marked(
    MACHINE_MARK,
    Machine { edition: 0, scratch: 0, count: 0, exchanges: [[0; 2]; EXCHANGES_MAX] },
);
#[used]
static TMPDIR: Marked<[u8; TMPDIR_BYTES]> = Marked(TMPDIR_MARK, [0; TMPDIR_BYTES]);
static NOTES: Marked<Notes> = Marked(NOTES_MARK, Notes { count: 0, all: [[0; 4]; NOTES_MAX] });

/// The compiler takes the tables for constants.
fn load<T: Copy>(place: &T) -> T {
    // SAFETY: it is a reference.
    unsafe { core::ptr::read_volatile(place) }
}

/// Asks again if the program has moved in the middle of the question.
pub fn on_one_node<T>(mut ask: impl FnMut() -> T) -> T {
    loop {
        let (edition, answer) = (load(&MACHINE.1.edition), ask());
        if edition == load(&MACHINE.1.edition) {
            return answer;
        }
    }
}

/// The device of `$TMPDIR`, once the program has moved.
pub fn scratch_device() -> u64 {
    load(&MACHINE.1.scratch)
}

/// The path of the stage's own `$TMPDIR`, and then zeros.
pub fn tmpdir() -> [u8; TMPDIR_BYTES] {
    core::array::from_fn(|index| load(&TMPDIR.1[index]))
}

/// Each real device number, with the one to show for it.
pub fn exchanges() -> impl Iterator<Item = [u64; 2]> {
    MACHINE.1.exchanges.iter().take(load(&MACHINE.1.count)).map(load)
}

pub fn has_notes() -> bool {
    load(&NOTES.1.count) > 0
}

/// `stage/src/moving/past.rs` lists the kinds.
pub fn note(kind: u8, id: u64) -> Option<[i64; 3]> {
    let notes = NOTES.1.all.get(..load(&NOTES.1.count))?;
    let key = u64::from(kind) << 56 | id;
    let index = notes.binary_search_by_key(&key, |it| load(&it[0]).cast_unsigned()).ok()?;
    let [_, numbers @ ..] = load(notes.get(index)?);
    Some(numbers)
}

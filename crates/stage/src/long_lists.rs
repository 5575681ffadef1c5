//! Reading a list in `/proc` that others change meanwhile, such as that of locks or of UDP sockets.
//!
//! Each read goes on at a count of entries, and so passes over one for each earlier entry that has gone since the
//! last. Two readers therefore take turns, half a window apart, and each window must have an entry of the one before.

use std::io::{self, Read};

/// The kernel lists up to a page at one moment.
const WINDOW_BYTES: u64 = 3584;

/// The lines that begin with a number and a colon, most of them twice. `None` if one that was there throughout may be
/// missing.
pub(crate) fn read_whole<R: Read>(open: impl Fn() -> io::Result<R>) -> Option<String> {
    let (mut readers, mut whole) = ([open().ok()?, open().ok()?], String::new());
    let mut before = Vec::new();
    for turn in 0.. {
        let size = if turn == 0 { WINDOW_BYTES / 2 } else { WINDOW_BYTES };
        let mut window = String::with_capacity(size as usize);
        readers[turn % 2].by_ref().take(size).read_to_string(&mut window).ok()?;
        // The lines at its edges may be cut. The numbers change as entries come and go.
        let lines = window.split_inclusive('\n').filter(|it| it.ends_with('\n'));
        let (lines, entries): (String, Vec<_>) =
            lines.filter_map(|it| Some((it, it.split_once(": ")?.1.to_owned()))).unzip();
        if turn > 0 && !entries.iter().any(|it| before.contains(it)) {
            return None;
        }
        whole += &lines;
        before = entries;
        if window.len() < size as usize {
            break;
        }
    }
    Some(whole)
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::fs::File;

    use rustix::fs::{FlockOperation, flock};

    use super::*;

    /// The machine's list, from which one of these locks goes after each read.
    struct Shrinking<'a>(File, &'a RefCell<Vec<File>>);

    impl Read for Shrinking<'_> {
        fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
            self.0.read(into).inspect(|_| drop(self.1.borrow_mut().pop()))
        }
    }

    #[test]
    fn no_lock_is_missed_while_others_are_released() {
        let lock = |_| {
            let file = tempfile::tempfile().unwrap();
            flock(&file, FlockOperation::LockShared).map(|()| file).unwrap()
        };
        // The newest come first in the list.
        let lasting = Vec::from_iter((0..120).map(lock));
        let brief = Vec::from_iter((0..40).map(lock)).into();
        let read = || read_whole(|| Ok(Shrinking(File::open("/proc/locks")?, &brief)));
        // Other tests may release so many at once that a reading fails.
        let list = (0..100).find_map(|_| read()).unwrap();
        for file in &lasting {
            let inode = format!(":{} ", rustix::fs::fstat(file).unwrap().st_ino);
            assert!(list.contains(&inode), "a lock was passed over");
        }
    }
}

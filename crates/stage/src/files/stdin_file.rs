//! A standard input that is a file: opening it for the program, and following its offset.
//!
//! The caller's shell shares that offset with its children, as in `{ head -n 1; cat; } <file`. So the
//! warden keeps a descriptor for the same opening, and the client is told where the program is in it.

use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{Mode, OFlags, fcntl_setfl};
use rustix::process::getpid;
use serde::{Deserialize, Serialize};

use crate::StdinFile;
use crate::moving::holdings::{duplicate, field, is_one_opening};
use driftline_twin::trace::Thread;

#[derive(Default)]
pub(crate) enum Stdin {
    #[default]
    NoFile,
    Open(OwnedFd),
    /// At this offset.
    Closed(u64),
}

/// What a move carries of it.
#[derive(Serialize, Deserialize)]
pub(crate) struct StdinPlace {
    offset: u64,
    /// A process that has it open, and under which number.
    holder: Option<(i32, i32)>,
}

/// Fails unless the path leads to the very file that the caller has. It must be done with the user's rights.
pub(crate) fn open(wanted: &StdinFile) -> io::Result<File> {
    // The path may lead to a FIFO by now.
    let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NONBLOCK | OFlags::NOCTTY;
    let mut file = File::from(rustix::fs::open(&wanted.path, flags, Mode::empty())?);
    fcntl_setfl(&file, OFlags::empty())?;
    let found = file.metadata()?;
    let is_same = found.is_file() && found.ino() == wanted.inode;
    if !is_same && Path::new(&wanted.path) != Path::new(StdinFile::NOTHING) {
        return Err(rustix::io::Errno::STALE.into());
    }
    file.seek(SeekFrom::Start(wanted.offset))?;
    Ok(file)
}

impl Stdin {
    pub fn offset(&self) -> Option<u64> {
        match self {
            Self::NoFile => None,
            // `lseek` would wait for a read in progress.
            Self::Open(file) => field(&info(own(file)), "pos:")?.parse().ok(),
            Self::Closed(offset) => Some(*offset),
        }
    }

    /// The processes must be held.
    pub fn place(&self, processes: impl Iterator<Item = i32>) -> Option<StdinPlace> {
        let mut descriptors = processes.flat_map(|pid| {
            let entries = fs::read_dir(format!("/proc/{pid}/fd")).into_iter();
            entries.flat_map(crate::supervisor::cell::numbers).map(move |number| (pid, number))
        });
        let is_it = |it: &_| matches!(self, Self::Open(file) if is_one_opening(own(file), *it));
        Some(StdinPlace { offset: self.offset()?, holder: descriptors.find(is_it) })
    }

    pub fn is_held_by(&self, pid: i32) -> bool {
        self.place([pid].into_iter()).is_some_and(|place| place.holder.is_some())
    }

    /// The holder is another node's word, so it must be among the program's `processes`.
    pub fn restored(
        place: &StdinPlace,
        mut processes: impl Iterator<Item = i32>,
    ) -> io::Result<Self> {
        match place.holder.filter(|holder| processes.any(|pid| pid == holder.0)) {
            Some((pid, number)) => duplicate(pid, number).map(Self::Open),
            None => Ok(Self::Closed(place.offset)),
        }
    }
}

fn own(file: &OwnedFd) -> (i32, i32) {
    (getpid().as_raw_pid(), file.as_raw_fd())
}

fn info((pid, number): (i32, i32)) -> String {
    Thread(pid).text(&format!("fdinfo/{number}"))
}

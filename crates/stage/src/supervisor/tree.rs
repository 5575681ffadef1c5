//! What one supervisor tells another of a moving program, apart from CRIU's own files. The nodes only carry it.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Devices, Noted};
use crate::Paths;
use crate::network::UnixSocket;

#[derive(Serialize, Deserialize)]
pub(crate) struct Image {
    /// None if the program has exited.
    pub tree: Option<Tree>,
    /// What was in each kernel pipe.
    pub piped: Vec<Bytes>,
}

/// What a target must know of a program and its descendants, before it fetches CRIU's image of them.
#[derive(Serialize, Deserialize)]
pub(crate) struct Tree {
    pub root: i32,
    pub last_pid: i32,
    /// What the files call each of the plan's ports, but for the FIFOs.
    pub stream_names: Vec<String>,
    /// What its monotonic clocks showed once it had stopped.
    pub clocks: [Duration; 2],
    /// By which its files were judged.
    pub paths: Paths,
    /// Where the file system with its `TMPDIR` is mounted.
    pub scratch: Option<PathBuf>,
    /// An estimate, with its `TMPDIR`.
    pub memory_bytes: u64,
    /// A digest of each file that it uses and of which the target has only a copy.
    pub copies: BTreeMap<PathBuf, u64>,
    /// The device and inode numbers of the directories that it has open and would see change.
    pub directories: BTreeMap<PathBuf, (u64, u64)>,
    pub devices: Devices,
    pub short_calls: Noted,
    pub locks: Option<Locks>,
    pub unix: Vec<UnixSocket>,
}

/// Where a target on the same machine gets the program's locks on shared files.
#[derive(Serialize, Deserialize)]
pub(crate) struct Locks {
    /// The abstract name of a socket on which the source's supervisor listens.
    pub address: String,
    /// The path of each file that is passed there, by what CRIU calls it.
    pub files: BTreeMap<String, PathBuf>,
    /// One of the locked files, for a refusal to name.
    pub example: PathBuf,
}

impl Tree {
    /// What CRIU calls the files that it is not to open itself: the streams, the locked ones, and the
    /// sockets.
    pub fn external_names(&self) -> Vec<String> {
        let sockets = self.unix.iter().map(|it| format!("socket:[{}]", it.inode)).collect();
        [self.stream_names.clone(), self.locked_names(), sockets].concat()
    }

    pub fn locked_names(&self) -> Vec<String> {
        self.locks.iter().flat_map(|locks| locks.files.keys()).cloned().collect()
    }
}

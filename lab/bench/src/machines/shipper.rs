//! Sends a machine's history to the harness as it is recorded, so that a loss of power takes only
//! its last moments.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use driftline_history::Tail;

use super::protocol::{Setup, Tidings};
use super::wire::Wire;
use crate::archive::Archive;
use crate::process::history_in;

pub struct Shipper {
    dir: PathBuf,
    tails: BTreeMap<String, Tail>,
    /// The files of this machine's earlier start in this run are all here.
    pub intact: bool,
}

impl Shipper {
    /// Keeps what an earlier agent left only if it is of this run, and the kernel that held it in
    /// memory still runs.
    pub fn new(cluster_dir: &Path, setup: &Setup) -> io::Result<Self> {
        let (dir, stamp_path) = (history_in(cluster_dir), cluster_dir.join("run"));
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        let stamp = format!("{:x} {boot}", setup.key);
        let reopen = |(name, sent): &(String, u64)| {
            let path = Archive::is_name(name).then(|| dir.join(name))?;
            fs::metadata(&path).ok().filter(|file| file.len() >= *sent)?;
            Some((name.clone(), Tail::open(&path, *sent).ok()?))
        };
        let same = fs::read_to_string(&stamp_path).is_ok_and(|found| found == stamp);
        let earlier = setup.resumed.as_ref().filter(|_| same);
        let tails: Option<_> = earlier.and_then(|files| files.iter().map(reopen).collect());
        if tails.is_none() {
            let _ = fs::remove_dir_all(&dir);
            fs::create_dir(&dir)?;
            fs::write(stamp_path, stamp)?;
        }
        Ok(Self { dir, intact: tails.is_some(), tails: tails.unwrap_or_default() })
    }

    /// Queues all that is new.
    pub fn ship(&mut self, wire: &mut Wire) -> io::Result<()> {
        for entry in fs::read_dir(&self.dir)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if !self.tails.contains_key(&name) {
                self.tails.insert(name.clone(), Tail::open(&self.dir.join(name), 0)?);
            }
        }
        for (name, tail) in &mut self.tails {
            let mut more = true;
            while more {
                let bytes;
                (bytes, more) = tail.read()?;
                if !bytes.is_empty() {
                    wire.send(&Tidings::Records { name: name.clone(), bytes });
                }
            }
        }
        Ok(())
    }

    /// The harness has it all.
    pub fn discard(self) {
        let _ = fs::remove_dir_all(self.dir);
    }
}

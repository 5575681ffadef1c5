//! What a held program has open, mapped and locked, to be compared after the restore.
//!
//! CRIU opens files by their paths and checks only their sizes, and it reports no lock that it has
//! dropped. So the target takes the same inventory as the source before the program runs, and refuses
//! the move if anything is missing from it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::{fs, io};

use driftline_twin::{Portrait, procfs};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, OFlags};
use serde::{Deserialize, Serialize};

use super::holdings::{duplicate, field, statx_cached};
use super::mapping::Mapping;
use crate::Paths;
use crate::files::scratch::Scratch;
use driftline_twin::trace::Thread;

/// The other flags of an open file matter only while it is being opened.
const LASTING_FLAGS: OFlags = (OFlags::ACCMODE.union(OFlags::APPEND).union(OFlags::NONBLOCK))
    .union(OFlags::CLOEXEC)
    .union(OFlags::DIRECT)
    .union(OFlags::SYNC)
    .union(OFlags::PATH);

const NEW_PIPES_MODE: u16 = 0o600;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Inventory {
    /// For each process, what it has, in the words of a refusal.
    files: BTreeMap<i32, BTreeSet<String>>,
    /// The rest, for a move by CRIU. A twin is given only what it is known to keep.
    pub(crate) portrait: Portrait,
}

pub(crate) struct Clerk<'a> {
    pub paths: &'a Paths,
    pub scratch: Option<&'a Scratch>,
    /// What CRIU calls the descriptors that the node serves.
    pub streams: &'a [String],
    /// The paths of locked files that came from another node, by what CRIU calls them.
    pub handed_over: &'a BTreeMap<String, PathBuf>,
}

impl Inventory {
    pub fn check_kept_in(&self, later: &Self) -> io::Result<()> {
        for (pid, had) in &self.files {
            let has = later.files.get(pid);
            if let Some(lost) = had.iter().find(|&it| has.is_none_or(|has| !has.contains(it))) {
                let name = Thread(*pid).text("comm");
                return Err(io::Error::other(format!(
                    "`{}` has {lost}, which would not be the same after the move; it can move once \
                     it has let go of that",
                    name.trim_end()
                )));
            }
        }
        Ok(())
    }
}

impl Clerk<'_> {
    /// The processes must be held.
    pub fn take(&self, processes: impl Iterator<Item = i32>) -> io::Result<Inventory> {
        let is_living = |it: Thread| it.mask().is_some() || it.state() != Some('Z');
        let living = processes.filter(|&pid| is_living(Thread(pid)));
        let files = living.map(|pid| Ok((pid, self.list(pid)?))).collect::<io::Result<_>>()?;
        Ok(Inventory { files, portrait: Portrait::default() })
    }

    fn list(&self, pid: i32) -> io::Result<BTreeSet<String>> {
        let (process, mut items) = (PathBuf::from(format!("/proc/{pid}")), BTreeSet::new());
        for entry in fs::read_dir(process.join("fd"))? {
            let number = entry?.file_name().to_string_lossy().parse().map_err(io::Error::other)?;
            self.list_descriptor(pid, number, &mut items)?;
        }
        let maps = procfs::read(process.join("maps"))?;
        let mut mappings = Vec::from_iter(Mapping::all_in(&maps).filter(|it| !it.is_deleted));
        mappings.dedup_by_key(|it| (it.path.as_os_str(), it.inode));
        for mapping in mappings {
            let inode = self.inode(mapping.path, mapping.inode);
            items.insert(format!("{}{inode} mapped", mapping.path.display()));
        }
        let program = fs::read_link(process.join("exe"))?;
        if !program.as_os_str().as_encoded_bytes().ends_with(b" (deleted)") {
            items.insert(format!("{} as its program", program.display()));
        }
        let link = process.join("cwd");
        let (path, directory) = (fs::read_link(&link)?, statx_cached(&link)?);
        if directory.stx_nlink > 0 {
            let inode = self.inode(&path, directory.stx_ino);
            items.insert(format!("{}{inode} as its working directory", path.display()));
        }
        Ok(items)
    }

    fn list_descriptor(
        &self,
        pid: i32,
        number: i32,
        items: &mut BTreeSet<String>,
    ) -> io::Result<()> {
        let link = PathBuf::from(format!("/proc/{pid}/fd/{number}"));
        let (path, file) = (fs::read_link(&link)?, statx_cached(&link)?);
        let name = procfs::known_by_mount(file.stx_mnt_id, file.stx_ino);
        let path = self.handed_over.get(&name).unwrap_or(&path);
        let is_stream = self.streams.contains(&name);
        if is_stream || path.is_relative() || path.starts_with("/proc") {
            items.insert(format!("descriptor {number} open"));
            let mode = file.stx_mode & 0o7777;
            if path.to_string_lossy().starts_with("pipe:") && mode != NEW_PIPES_MODE {
                items.insert(format!("a pipe with the mode {mode:o} as descriptor {number}"));
            }
            return Ok(());
        }
        let shown = if file.stx_nlink == 0 { Path::new("without a name") } else { path }.display();
        let what = match FileType::from_raw_mode(file.stx_mode.into()) {
            FileType::Fifo if has_hung_up(pid, number)? => format!("the ended FIFO {shown}"),
            FileType::Fifo => format!("the FIFO {shown}, which has not ended,"),
            _ if file.stx_nlink == 0 => format!("a file {shown}"),
            FileType::CharacterDevice => shown.to_string(),
            // A walk compares each directory's numbers with those that it has seen before, and the C
            // library's own walks do not go through the preloaded one.
            FileType::Directory => format!(
                "the directory {shown} (device {}:{}, inode {})",
                file.stx_dev_major, file.stx_dev_minor, file.stx_ino
            ),
            _ => format!("{shown}{}", self.inode(path, file.stx_ino)),
        };
        let info = Thread(pid).text(&format!("fdinfo/{number}"));
        let flags = field(&info, "flags:").and_then(|it| u32::from_str_radix(it, 8).ok());
        let flags = flags.unwrap_or(0) & LASTING_FLAGS.bits();
        let offset = field(&info, "pos:").unwrap_or_default();
        items
            .insert(format!("{what} open (descriptor {number}, offset {offset}, flags {flags:o})"));
        for line in info.lines().filter(|line| line.starts_with("lock:")) {
            if let [_, _, kind, _, access, _, _, start, end] =
                line.split_whitespace().collect::<Vec<_>>()[..]
            {
                items.insert(format!("a lock on {what} ({kind} {access}, {start} to {end})"));
            }
        }
        Ok(())
    }

    /// Only a shared file has the same number everywhere. Its name may be another file's by now.
    fn inode(&self, path: &Path, number: u64) -> String {
        let is_own = self.scratch.is_some_and(|scratch| scratch.has(path));
        let is_shared = self.paths.is_shared(path) && !is_own;
        if is_shared { format!(" (inode {number})") } else { String::new() }
    }
}

/// A FIFO that has never had a writer has not, though CRIU restores it as if it had.
fn has_hung_up(pid: i32, number: i32) -> io::Result<bool> {
    let fifo = duplicate(pid, number)?;
    let mut watched = [PollFd::new(&fifo, PollFlags::empty())];
    rustix::io::retry_on_intr(|| poll(&mut watched, Some(&Timespec::default())))?;
    Ok(watched[0].revents().contains(PollFlags::HUP))
}

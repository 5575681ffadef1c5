//! The files that a program may have passed to a process of its machine, or got from one.
//!
//! A move makes each of them anew. If a process outside the stage has the same one, that would part the two
//! in silence, however long ago the connection over which it was passed has closed. The kernel does not say
//! how many hold a file, so the warden looks through the machine's processes.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::fs::{AtFlags, CWD, OFlags, Statx, StatxFlags, fcntl_getfl, fcntl_setfl, statx};

use super::contacts::Address;
use super::netlink::Diagnostics;
use crate::moving::holdings::{DEVICES, duplicate, field, known_as};
use crate::moving::mapping::Mapping;
use crate::supervisor::{Warden, cell};

/// How often another process's file must follow a change of the program's, to count as the same.
const FLIPS: usize = 8;

/// What a move would part from any other holder.
#[derive(Default)]
struct Passable {
    /// By the name of its link and then by `identity`, each with a process and a descriptor.
    open: BTreeMap<String, BTreeMap<String, Vec<(i32, i32)>>>,
    /// As `Mapping::identity` names them, since either side can map one and close it.
    memfds: BTreeSet<String>,
}

/// A directory of `/proc`.
struct Process(PathBuf);

impl Warden {
    /// The program must be held.
    pub(crate) fn check_nothing_passed(&self) -> io::Result<()> {
        if self.sockets.contacts.is_empty() {
            return Ok(());
        }
        let ours = self.passable()?;
        self.among_strangers(|| self.check_no_outsider_has(&ours))
    }

    fn check_no_outsider_has(&self, ours: &Passable) -> io::Result<()> {
        let refuse = |why: &str| Err(io::Error::other(why));
        let (contacts, sockets) = (&self.sockets.contacts, unix_sockets()?);
        let mut unseen = contacts.servers.clone();
        for process in self.outsiders()? {
            let mut files = process.files();
            let named = Vec::from_iter(files.iter().filter_map(|it| sockets.get(&it.1)?.as_ref()));
            for (inode, name) in &named {
                if !unseen.is_empty() {
                    let file = Diagnostics::open()?.file(*inode)?;
                    unseen.remove(&file.map_or(Address::Abstract(name.clone()), Address::File));
                }
            }
            if !named.is_empty() || contacts.may_have_callers() {
                if files.iter().any(|it| sockets.contains_key(&it.1) && process.awaits_files(it.0))
                {
                    return refuse(
                        "a process of this machine has yet to read descriptors, among which may be \
                         one of its own; try again",
                    );
                }
                // It may have read them since the first look.
                files = process.files();
            }
            if let Some(name) = ours.shared_with(&process, files)? {
                return refuse(&format!(
                    "it shares {name} with a process outside its stage; it can move once either has \
                     closed that"
                ));
            }
        }
        if !self.nodes_proc.shows_all() && (!unseen.is_empty() || contacts.has_stranger()) {
            return refuse(
                "it may have passed a descriptor over a Unix socket to a process that this node cannot \
                 see; a node that is root, and in no container, sees all",
            );
        }
        Ok(())
    }

    fn passable(&self) -> io::Result<Passable> {
        let mut ours = Passable::default();
        for pid in self.cell.processes()? {
            let process = Process(format!("/proc/{pid}").into());
            let files = process.files();
            let memfds = process.memfds(&files).into_iter();
            ours.memfds.extend(memfds.filter(|it| !self.shared_memory.contains(it)));
            for (number, name) in files {
                let identity = process.identity(number);
                // A locked file goes along as it is, and the copy that has just left may still have it.
                let is_kept = self.handed_over.contains_key(&identity) || DEVICES.contains(&&*name);
                if !is_kept && !name.starts_with("/memfd:") {
                    let holders = ours.open.entry(name).or_default().entry(identity).or_default();
                    holders.push((pid, number));
                }
            }
        }
        Ok(ours)
    }

    /// Nodes and wardens are left out. They have a stage's files only in order to carry them.
    fn outsiders(&self) -> io::Result<impl Iterator<Item = Process>> {
        let all = PathBuf::from(self.nodes_proc.path(""));
        let links =
            ["exe", "ns/pid"].map(|it| (it, fs::read_link(Path::new("/proc/self").join(it)).ok()));
        let processes =
            cell::numbers(fs::read_dir(&all)?).map(move |pid| all.join(pid.to_string()));
        let is_outside = move |process: &PathBuf| {
            links.iter().all(|(link, ours)| {
                fs::read_link(process.join(link)).is_ok_and(|it| Some(it) != *ours)
            })
        };
        Ok(processes.filter(is_outside).map(Process))
    }
}

impl Passable {
    fn shared_with(
        &self,
        other: &Process,
        files: Vec<(i32, String)>,
    ) -> io::Result<Option<String>> {
        if !self.memfds.is_empty() && !self.memfds.is_disjoint(&other.memfds(&files)) {
            return Ok(Some("a memfd".to_owned()));
        }
        for (number, name) in files {
            let alike = self.open.get(&name).and_then(|it| it.get(&other.identity(number)));
            for &ours in alike.into_iter().flatten() {
                if !name.starts_with("anon_inode:") || other.follows(number, ours)? {
                    return Ok(Some(name));
                }
            }
        }
        Ok(None)
    }
}

impl Process {
    /// Its descriptors, each with the name of its link.
    fn files(&self) -> Vec<(i32, String)> {
        let named = |number| {
            let name = fs::read_link(self.0.join(format!("fd/{number}"))).ok()?;
            Some((number, name.to_string_lossy().into_owned()))
        };
        fs::read_dir(self.0.join("fd"))
            .into_iter()
            .flat_map(cell::numbers)
            .filter_map(named)
            .collect()
    }

    fn info(&self, number: i32) -> String {
        fs::read_to_string(self.0.join(format!("fdinfo/{number}"))).unwrap_or_default()
    }

    /// From the cache, since asking a FUSE file would wait for its server.
    fn stat(&self, number: i32) -> Option<Statx> {
        let link = self.0.join(format!("fd/{number}"));
        statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok()
    }

    fn memfds(&self, files: &[(i32, String)]) -> BTreeSet<String> {
        let open =
            files.iter().filter(|it| it.1.starts_with("/memfd:")).filter_map(|(number, _)| {
                let file = self.stat(*number)?;
                Some(format!(
                    "{:02x}:{:02x}:{}",
                    file.stx_dev_major, file.stx_dev_minor, file.stx_ino
                ))
            });
        let maps = fs::read(self.0.join("maps")).unwrap_or_default();
        let mapped =
            Mapping::all_in(&maps).filter(|it| it.path.to_string_lossy().starts_with("/memfd:"));
        open.chain(mapped.map(|it| it.identity())).collect()
    }

    /// Tells files of one name apart. A stage has mounts of its own, so another's opening of a path differs.
    fn identity(&self, number: i32) -> String {
        let (file, info) = (self.stat(number), self.info(number));
        known_as(&info, file.map_or(0, |it| it.stx_ino)) + field(&info, "eventfd-id:").unwrap_or("")
    }

    /// A listener counts those of the callers that it has yet to accept.
    fn awaits_files(&self, socket: i32) -> bool {
        super::survey::has_descriptors(&self.info(socket))
    }

    /// All timers and the like have one inode, and `kcmp` reaches no process outside the pid namespace. So
    /// this changes a flag that means nothing to such a file, and sees whether the other changes with it.
    fn follows(&self, number: i32, (pid, ours): (i32, i32)) -> io::Result<bool> {
        let file = duplicate(pid, ours)?;
        let flags = fcntl_getfl(&file)?;
        let follows = [flags ^ OFlags::APPEND, flags].into_iter().cycle().take(FLIPS).all(|set| {
            let info = fcntl_setfl(&file, set).map(|()| self.info(number)).unwrap_or_default();
            let seen = field(&info, "flags:").and_then(|it| u32::from_str_radix(it, 8).ok());
            seen.is_some_and(|seen| (seen ^ set.bits()) & OFlags::APPEND.bits() == 0)
        });
        fcntl_setfl(&file, flags)?;
        Ok(follows)
    }
}

/// Those of the machine's network, as their links name them. One that has an address comes with its inode and that.
fn unix_sockets() -> io::Result<BTreeMap<String, Option<(u64, String)>>> {
    let table = fs::read("/proc/self/net/unix")?;
    let entry = |line: &str| {
        let mut words = line.split_whitespace().skip(6);
        let inode: u64 = words.next()?.parse().ok()?;
        Some((format!("socket:[{inode}]"), words.next().map(|name| (inode, name.to_owned()))))
    };
    Ok(String::from_utf8_lossy(&table).lines().filter_map(entry).collect())
}

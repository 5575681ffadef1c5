//! What a stage's processes hold, and whether all of it would be the same after a move.
//!
//! CRIU restores many things that it cannot keep whole: a listening socket without its callers, a
//! FIFO with its contents doubled, a file by its path alone. So only what is known to be safe passes,
//! and each refusal tells the user what to change.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, ErrorKind};
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

pub(crate) use driftline_twin::procfs::{duplicate, field, is_one_opening, known_as};
use rustix::fs::{AtFlags, CWD, FileType, Mode, OFlags, StatxFlags, statx};

use super::mapping::{Mapping, hexadecimal};
use super::sigio::Sigio;
use crate::Paths;
use crate::files::linkable::Linkable;
use crate::files::removed::Removed;
use crate::files::scratch::Scratch;
use crate::sockets::Listing;
use crate::supervisor::filter::is_sandboxed;
use crate::supervisor::user::User;

pub(crate) const DEVICES: [&str; 5] =
    ["/dev/null", "/dev/zero", "/dev/full", "/dev/random", "/dev/urandom"];
/// Descriptors that refer to nothing outside their processes.
const SELF_CONTAINED: [&str; 5] =
    ["[eventfd]", "[eventpoll]", "[signalfd]", "[timerfd]", "[pidfd]"];
/// The positions of a directory's start and end. Those between differ from copy to copy.
const LISTING_ENDS: [i64; 3] = [0, i32::MAX as i64, i64::MAX];
pub(crate) const USES_A_SEMAPHORE: &str = "uses an eventfd as a semaphore, which cannot move";

pub(crate) struct Rules<'a> {
    pub paths: &'a Paths,
    pub scratch: Option<&'a Scratch>,
    /// Where the stage was started, which might as well have been on any node.
    pub directory: &'a Path,
    /// What CRIU calls the descriptors that the node serves.
    pub streams: &'a [String],
    /// Locked files that came from another node. They were opened in another mount namespace, so
    /// the kernel no longer knows their paths, and they can only be passed on.
    pub handed_over: &'a BTreeMap<String, PathBuf>,
    pub user: &'a User,
    /// See `shared_memory`.
    pub shared_memory: &'a BTreeSet<String>,
    pub is_held: bool,
}

/// What a move must provide for.
#[derive(Default)]
pub(crate) struct Holdings {
    /// An estimate.
    pub memory_bytes: u64,
    /// Files that are open or mapped, and of which each node has a copy.
    pub copies: BTreeSet<PathBuf>,
    /// Files that are open or mapped for writing, and that may be.
    pub written: BTreeSet<PathBuf>,
    /// It may write a shared file, which nobody can run meanwhile.
    pub writes_shared_file: bool,
    /// The shared files that its processes run, which nobody can write meanwhile.
    pub shared_programs: BTreeMap<i32, PathBuf>,
    /// It has files in `TMPDIR`, with or without a name.
    pub uses_tmpdir: bool,
    /// Some of those, open or mapped, have lost their names.
    pub has_own_nameless: bool,
    /// The highest inode number of those that are open.
    pub highest_inode: u64,
    /// The files that it has locked through a descriptor, as `Mapping::identity` names them.
    pub locked: BTreeSet<String>,
    /// Those on which the process that is being inspected has a POSIX lock.
    posix_locked: BTreeSet<String>,
    /// Open files that the target opens by their paths.
    pub files: Vec<OpenFile>,
    /// One of those on which it has a lock.
    pub locked_path: Option<PathBuf>,
    /// Open files that were made with `O_TMPFILE`, by what CRIU calls them.
    pub linkable: BTreeMap<String, (PathBuf, OwnedFd)>,
    /// Files that are mapped and have no name, by device and inode. Only root can get at them.
    pub deleted: BTreeMap<String, OwnedFd>,
    /// The links in `/proc` to the open files that have no name, and are not in `TMPDIR`.
    pub nameless: Vec<PathBuf>,
    /// Files that have lost their last name, and were not in `TMPDIR`.
    pub removed: Vec<Removed>,
    /// How much of each piece of shared memory without a file is mapped, by its identity.
    shared_bytes: BTreeMap<String, u64>,
    /// The process and the number of each `eventfd` of which the kernel does not say whether it is a semaphore.
    pub unsure_counters: Vec<(i32, i32)>,
    /// They are judged only once it is held: a copy of one would keep it open behind the program's back.
    pub sockets: Listing,
    /// It has shared memory without a file, and is not root's.
    pub has_shared_memory: bool,
    pub sigio: Sigio,
    /// It can take a mutex in a file without any call.
    pub maps_for_writing: bool,
    /// Its thorough check may have to read the machine's list of locks.
    pub needs_lock_table: bool,
}

impl Holdings {
    /// Whether a running program could notice these, or the checks of `uncarried`.
    pub fn need_it_held(&self) -> bool {
        !self.unsure_counters.is_empty() || !self.linkable.is_empty()
    }

    fn note_locks(&mut self, info: &str) {
        for line in info.lines().filter(|line| line.starts_with("lock:")) {
            if let [_, _, kind, _, _, _, file, ..] = line.split_whitespace().collect::<Vec<_>>()[..]
            {
                let set = if kind == "POSIX" { &mut self.posix_locked } else { &mut self.locked };
                set.insert(file.to_owned());
            }
        }
    }
}

pub(crate) struct OpenFile {
    pid: i32,
    number: i32,
    pub path: PathBuf,
    /// What CRIU calls it.
    pub name: String,
    /// It must go to the target as it is, since a lock belongs to this opening of it.
    pub is_passed: bool,
}

impl OpenFile {
    pub fn duplicate(&self) -> io::Result<OwnedFd> {
        duplicate(self.pid, self.number)
    }

    /// Whether the two descriptors come from one call of `open`.
    pub fn is_same(&self, other: &Self) -> bool {
        is_one_opening((self.pid, self.number), (other.pid, other.number))
    }
}

/// Completes "it ..." with what a process does that keeps the stage here.
pub(crate) type Objection = Option<String>;

/// Each thread has filters of its own.
fn has_sandbox(process: &Path) -> io::Result<bool> {
    let threads = fs::read_dir(process.join("task"))?.flatten();
    let mut statuses = threads.flat_map(|it| fs::read(it.path().join("status")));
    Ok(statuses.any(|it| is_sandboxed(&String::from_utf8_lossy(&it))))
}

impl Rules<'_> {
    /// If the processes are running, the answer may be out of date at once.
    pub fn check(&self, processes: impl Iterator<Item = i32>) -> io::Result<Holdings> {
        let mut held = Holdings::default();
        for pid in processes {
            let process = PathBuf::from(format!("/proc/{pid}"));
            let objection = match self.inspect(pid, &process, &mut held) {
                Err(error) if is_gone(&error) => None,
                Err(error) => Some(format!("cannot be inspected ({error})")),
                Ok(objection) => objection,
            };
            if let Some(objection) = objection {
                let name = fs::read_to_string(process.join("comm")).unwrap_or_default();
                return Err(io::Error::other(format!("`{}` {objection}", name.trim_end())));
            }
        }
        for kind in ["shm", "sem", "msg"] {
            let table = fs::read_to_string(format!("/proc/sysvipc/{kind}")).unwrap_or_default();
            if table.lines().count() > 1 {
                return Err(io::Error::other("it uses System V IPC, which cannot move"));
            }
        }
        Ok(held)
    }

    fn inspect(&self, pid: i32, process: &Path, held: &mut Holdings) -> io::Result<Objection> {
        let status = String::from_utf8_lossy(&fs::read(process.join("status"))?).into_owned();
        let number = |name| field(&status, name).and_then(|it| it.parse::<u64>().ok()).unwrap_or(0);
        held.memory_bytes += (number("RssAnon:") + number("RssShmem:") + number("VmSwap:")) << 10;
        if let Some(objection) = self.judge_status(&status) {
            return Ok(Some(objection));
        }
        // CRIU cannot restore one beneath a filter, and without ours the pids of other stages would pass for dead.
        if has_sandbox(process)? {
            let why =
                "has a seccomp sandbox, which cannot move together with the node's own filter";
            return Ok(Some(why.to_owned()));
        }
        // It holds nothing, and only root may look.
        if field(&status, "State:") == Some("Z") {
            return Ok(None);
        }
        held.posix_locked.clear();
        for entry in fs::read_dir(process.join("fd"))? {
            match self.judge_descriptor(
                pid,
                process,
                entry?.file_name().to_string_lossy().parse().map_err(io::Error::other)?,
                held,
            ) {
                Err(error) if is_gone(&error) => {}
                Ok(None) => {}
                objection => return objection,
            }
        }
        let directory = fs::read_link(process.join("cwd"))?;
        // CRIU would make it anew, under another parent.
        if statx_cached(&process.join("cwd"))?.stx_nlink == 0 {
            return Ok(Some(format!(
                "works in {}, from which `..` would lead elsewhere after a move; it can move once it has left that",
                directory.display()
            )));
        }
        if !self.is_readable_everywhere(&directory) && !self.directory.starts_with(&directory) {
            return Ok(Some(only_here("works in", &directory)));
        }
        let program = fs::read_link(process.join("exe"))?;
        if self.paths.is_shared(&program) && !self.paths.is_same(&program) && !self.is_own(&program)
        {
            held.shared_programs.insert(pid, program);
        }
        let maps = fs::read(process.join("maps"))?;
        Ok(Mapping::all_in(&maps).find_map(|it| self.judge_mapping(process, &it, held)))
    }

    fn judge_status(&self, status: &str) -> Objection {
        let owner = self.user.warrant.owner.uid.to_string();
        let uids = status.lines().find_map(|line| line.strip_prefix("Uid:")).unwrap_or_default();
        if field(status, "TracerPid:").is_some_and(|it| it != "0" && it != own_pid()) {
            Some("is being traced by a debugger".to_owned())
        } else if !self.user.is_root() && uids.split_whitespace().any(|uid| uid != owner) {
            Some("runs as another user, as a set-user-ID program does".to_owned())
        } else {
            None
        }
    }

    fn judge_descriptor(
        &self,
        pid: i32,
        process: &Path,
        number: i32,
        held: &mut Holdings,
    ) -> io::Result<Objection> {
        let link = process.join(format!("fd/{number}"));
        let path = fs::read_link(&link)?;
        let name = path.to_string_lossy();
        let info = if self.is_held {
            String::from_utf8_lossy(&fs::read(process.join(format!("fdinfo/{number}")))?)
                .into_owned()
        } else {
            sketch_info(&link)?
        };
        let flags = field(&info, "flags:").and_then(|it| u32::from_str_radix(it, 8).ok());
        let flags = OFlags::from_bits_retain(flags.unwrap_or(0));
        held.sigio.note(pid, number, flags.bits());
        if name == "anon_inode:[eventfd]" && field(&info, "eventfd-semaphore:").is_none() {
            held.unsure_counters.push((pid, number));
        }
        if name.starts_with("pipe:") {
            return Ok(None);
        } else if let Some(inode) = name.strip_prefix("socket:[") {
            let inode = inode.trim_end_matches(']').parse().map_err(io::Error::other)?;
            held.sockets.entry(inode).or_insert((pid, number));
            return Ok(None);
        } else if field(&info, "eventfd-semaphore:") == Some("1") {
            return Ok(Some(USES_A_SEMAPHORE.to_owned()));
        } else if field(&info, "eventfd-count:").is_some_and(|digits| digits.len() > 8) {
            let why =
                "has an eventfd whose count is over 32 bits; it can move once it has read that";
            return Ok(Some(why.to_owned()));
        } else if has_spent_entry(process, &info) {
            let why = "has a one-shot entry in an epoll, which has fired and could fire again after a \
                       move; it can move once it has armed or removed that";
            return Ok(Some(why.to_owned()));
        } else if let Some(kind) = name.strip_prefix("anon_inode:") {
            let objection = || format!("uses {}, which cannot move", kind.trim_matches(['[', ']']));
            return Ok((!SELF_CONTAINED.contains(&kind)).then(objection));
        }
        let file = statx_cached(&link)?;
        let known_as = known_as(&info, file.stx_ino);
        if self.streams.contains(&known_as) {
            return Ok(None);
        }
        held.note_locks(&info);
        let old_path = self.handed_over.get(&known_as);
        let path = old_path.unwrap_or(&path).clone();
        let writes = flags.intersects(OFlags::ACCMODE);
        let (is_own, shown) = (self.is_own(&path), path.display());
        // An earlier move has made such a file anew, outside `TMPDIR`.
        let is_own_nameless = is_own && file.stx_nlink == 0;
        let is_in_tmpdir =
            is_own_nameless || self.scratch.is_some_and(|it| it.has_in_tmpdir(&path));
        held.has_own_nameless |= is_own_nameless;
        if is_in_tmpdir {
            (held.uses_tmpdir, held.highest_inode) = (true, held.highest_inode.max(file.stx_ino));
        }
        let position = field(&info, "pos:").and_then(|it| it.parse().ok()).unwrap_or(0);
        Ok(match FileType::from_raw_mode(file.stx_mode.into()) {
            FileType::CharacterDevice if DEVICES.iter().any(|it| path == Path::new(it)) => None,
            FileType::CharacterDevice | FileType::BlockDevice => {
                Some(format!("has the device {shown} open"))
            }
            FileType::Directory if file.stx_nlink == 0 => Some(format!(
                "has {shown} open, from which `..` would lead elsewhere after a move; it can move once it has closed that"
            )),
            FileType::Directory if is_own => Some(format!(
                "has the directory {shown} open, as a program that lists or walks it does, and would \
                 miss or repeat names after a move; it can move once it has closed that"
            )),
            FileType::Directory
                if !LISTING_ENDS.contains(&position)
                    && (!self.paths.is_shared(&path) || path.starts_with("/proc")) =>
            {
                Some(format!(
                    "is halfway through listing {shown}, and would miss or repeat names on another \
                     node; it can move once it has read them all"
                ))
            }
            // A file without a name is carried in the image.
            FileType::RegularFile if file.stx_nlink == 0 => {
                held.memory_bytes += if is_own { 0 } else { file.stx_blocks * 512 };
                if !is_in_tmpdir {
                    if !self.user.could_make(file.stx_uid, file.stx_gid) {
                        return Ok(Some(format!(
                            "has {shown} open, which has no name, and whose copy could not have its owner \
                             and group; it can move once it has closed that"
                        )));
                    }
                    held.nameless.push(link);
                }
                if Linkable::is_one(&path, file.stx_ino) {
                    held.linkable.insert(known_as, (path, duplicate(pid, number)?));
                } else if !is_own && !name.starts_with("/memfd:") {
                    held.removed.push(Removed::open(path, &file, (pid, number), writes));
                }
                None
            }
            _ if is_own => None,
            FileType::Fifo => Some(format!(
                "has the FIFO {shown} open, which others may use too; one in $TMPDIR would move"
            )),
            _ if super::start_times::is_shown_by(&path) => Some(format!(
                "has {shown} open, in which it would find another start time after a move; it can move once it has closed that"
            )),
            _ if path.starts_with("/proc") => None,
            _ => self.judge_path("has open", &path, writes, held).or_else(|| {
                let file =
                    OpenFile { pid, number, path, name: known_as, is_passed: old_path.is_some() };
                self.judge_locks(file, &info, held)
            }),
        })
    }

    /// See `locks` for those that can be handed over.
    fn judge_locks(&self, mut file: OpenFile, info: &str, held: &mut Holdings) -> Objection {
        for line in info.lines().filter(|line| line.starts_with("lock:")) {
            let words: Vec<_> = line.split_whitespace().collect();
            match (self.paths.is_shared(&file.path), words.get(2..5)) {
                (true, Some(["FLOCK" | "OFDLCK", _, _])) => file.is_passed = true,
                (true, Some(["POSIX", _, "READ"])) => {}
                _ => {
                    return Some(format!(
                        "holds a lock on {}, which another program could take during a move; it \
                         can move once it lets go, or if the file is in $TMPDIR",
                        file.path.display()
                    ));
                }
            }
            held.locked_path = Some(file.path.clone());
        }
        if file.is_passed {
            held.locked_path = Some(file.path.clone());
        }
        held.files.push(file);
        None
    }

    fn judge_mapping(&self, process: &Path, mapping: &Mapping, held: &mut Holdings) -> Objection {
        let Mapping { ref range, access, offset, device, inode, path, is_deleted } = *mapping;
        // CRIU takes the locks first, and then opens and closes each mapped file, which drops them.
        if held.posix_locked.contains(&mapping.identity()) {
            return Some(format!(
                "holds a lock on {} and has that mapped, as SQLite has in WAL mode; a move would drop \
                 the lock, so it can move once it has closed the file",
                path.display()
            ));
        }
        held.needs_lock_table |= self.heeds_locks_on(path);
        if !is_deleted {
            held.maps_for_writing |= access == "rw-s";
            return self
                .judge_path("has mapped", path, access == "rw-s", held)
                .filter(|_| path != "/dev/zero");
        }
        held.has_own_nameless |= self.is_own(path);
        let name = path.to_string_lossy();
        let is_anonymous = name == "/dev/zero" || self.shared_memory.contains(&mapping.identity());
        let is_memory =
            name == "/dev/zero" || name.starts_with("/memfd:") || name.starts_with("/SYSV");
        let link = process.join(format!("map_files/{:x}-{:x}", range.start, range.end));
        if !is_memory && !self.is_own(path) && !Linkable::is_named_so(path, inode) {
            held.removed.push(Removed::mapped(mapping, link.clone()));
        }
        if self.user.is_root() {
            return None;
        } else if is_anonymous && offset == 0 {
            held.has_shared_memory = true;
            // Without root's rights, CRIU reads all of it where the first process has mapped it.
            let bytes = range.end - range.start;
            let why = "has only a part of some shared memory mapped, with which only root's programs move";
            let others = *held.shared_bytes.entry(mapping.identity()).or_insert(bytes);
            return (others != bytes).then(|| why.to_owned());
        }
        // Without root's rights, CRIU takes these for whole pieces of memory that no file has.
        if is_memory {
            return Some(format!("has {name} mapped, with which only root's programs move"));
        }
        let (major, minor) = device.split_once(':')?;
        match rustix::fs::open(link, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()) {
            Ok(file) => {
                let identity = format!("{}_{}_{inode}", hexadecimal(major), hexadecimal(minor));
                held.deleted.insert(identity, file);
                None
            }
            Err(error) if is_gone(&error.into()) => None,
            Err(_) => Some(format!(
                "has {name} mapped, which has been deleted; that moves only from a node that runs as root"
            )),
        }
    }

    fn judge_path(&self, verb: &str, path: &Path, writes: bool, held: &mut Holdings) -> Objection {
        if is_hidden_by_nfs(path) {
            return Some(format!(
                "{verb} {}, which has been removed, and which NFS keeps only for this machine; it can \
                 move once it has closed that, or if the file is in a $TMPDIR of its own",
                path.display()
            ));
        }
        if self.is_own(path) || self.paths.is_shared(path) {
            held.written.extend(writes.then(|| path.into()));
            held.writes_shared_file |= writes && !self.is_own(path);
            return None;
        }
        held.copies.insert(path.into());
        if writes {
            return Some(format!(
                "is writing {}, which only this node has; work in $TMPDIR, or under one of the \
                 node's --shared-paths",
                path.display()
            ));
        }
        (!self.is_readable_everywhere(path)).then(|| only_here(verb, path))
    }

    /// Nobody changes the preloaded library or the files of `--same-paths`, so a lock on one protects nothing. And
    /// every program has some of them mapped, so any user could keep all stages from moving by locking one.
    pub fn heeds_locks_on(&self, mapped: &Path) -> bool {
        !(self.paths.is_same(mapped)
            || self.is_own(mapped) && mapped.ends_with(crate::supervisor::preload::FILE_NAME))
    }

    pub fn is_own(&self, path: &Path) -> bool {
        self.scratch.is_some_and(|scratch| scratch.has(path))
    }

    fn is_readable_everywhere(&self, path: &Path) -> bool {
        self.is_own(path) || self.paths.is_everywhere(path)
    }
}

/// CRIU restores shared memory without a file as a `memfd` without a name. A program that is not root's
/// brings no mapped `memfd` of its own, so on its arrival all of those are such memory.
pub(crate) fn shared_memory(processes: impl Iterator<Item = i32>) -> BTreeSet<String> {
    let mut identities = BTreeSet::new();
    for maps in processes.flat_map(|pid| fs::read(format!("/proc/{pid}/maps"))) {
        let restored = Mapping::all_in(&maps).filter(|it| it.is_deleted && it.path == "/memfd:");
        identities.extend(restored.map(|it| it.identity()));
    }
    identities
}

/// As much of a descriptor's `fdinfo` as its link shows. Reading the real one would keep the file open for a
/// moment after a running program has closed it, with its lock or its end of a pipe.
fn sketch_info(link: &Path) -> io::Result<String> {
    let writes = link.symlink_metadata()?.mode() & libc::S_IWUSR != 0;
    let mount = statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::MNT_ID)?.stx_mnt_id;
    Ok(format!("flags: {}\nmnt_id: {mount}", if writes { libc::O_WRONLY } else { libc::O_RDONLY }))
}

/// An NFS client gives a file such a name in place of removing it, until its own last close.
fn is_hidden_by_nfs(path: &Path) -> bool {
    let digits = path.file_name().and_then(|name| name.to_str()?.strip_prefix(".nfs"));
    digits.is_some_and(|it| it.len() == 24 && it.bytes().all(|digit| digit.is_ascii_hexdigit()))
}

/// Asking a FUSE file would wait for its server.
pub(crate) fn statx_cached(link: &Path) -> io::Result<rustix::fs::Statx> {
    Ok(statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::BASIC_STATS | StatxFlags::MNT_ID)?)
}

fn only_here(verb: &str, path: &Path) -> String {
    format!(
        "{verb} {}, which other nodes may not have; it is under none of the node's --shared-paths \
         and --same-paths",
        path.display()
    )
}

/// CRIU adds such an entry anew, and every new entry waits for a hang-up. Files that are no more than a
/// counter or a timer have none.
fn has_spent_entry(process: &Path, info: &str) -> bool {
    info.lines().any(|line| {
        let ["tfd:", number, "events:", events, ..] =
            line.split_whitespace().collect::<Vec<_>>()[..]
        else {
            return false;
        };
        let is_quiet = |name: PathBuf| {
            ["[eventfd]", "[timerfd]", "[signalfd]"]
                .iter()
                .any(|it| name.as_os_str() == &*format!("anon_inode:{it}"))
        };
        events.ends_with("0000")
            && !fs::read_link(process.join("fd").join(number)).is_ok_and(is_quiet)
    })
}

fn own_pid() -> String {
    std::process::id().to_string()
}

fn is_gone(error: &io::Error) -> bool {
    let code = error.raw_os_error();
    error.kind() == ErrorKind::NotFound || matches!(code, Some(libc::ESRCH | libc::EBADF))
}

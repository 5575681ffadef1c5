//! Making one machine see what programs on others have done to the shared files.
//!
//! An NFS client trusts what it knows of a file's times and size, or of its absence, for up to a minute.
//! Make would then miss that a recipe on another node has rewritten a target. Nothing says which files
//! those were, but reconfiguring a mount with no change of options has the kernel drop every name in it
//! that is not in use. Each later lookup then asks the server, and cached contents stay if still valid.
//!
//! That takes root. A warden does it before its program runs, and a client launches a [`Refresh`] on its
//! own node once its stages have exited.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;
use std::{fs, thread};

use bytes::Bytes;
use driftline_core::{CallError, CallId, Descriptor, Reply, Request};
use driftline_node::program::{Context, Program};
use driftline_node::users::Owner;
use rustix::fs::{AtFlags, Mode, OFlags, ResolveFlags, StatxFlags, open, openat2, statx};
use rustix::mount::{FsPickFlags, fsconfig_reconfigure, fspick};
use rustix::process::geteuid;

use super::fanotify::unescape;
use super::files_in_use;
use crate::Paths;
use crate::site::Site;
use crate::supervisor::user::with_file_rights;

/// The kind of program that a client launches, with its pid as a `u32` in postcard, and a pipe. It writes
/// one `Result<(), String>` to that.
pub const KIND: &str = "refresh";
const REMOTE_KINDS: [&[u8]; 4] = [b"nfs", b"nfs4", b"cifs", b"smb3"];
const AS_PATH: OFlags = OFlags::PATH.union(OFlags::CLOEXEC);
/// A thread that waits for a dead server outlasts its process, so no quota counts it.
const THREADS_OF_A_USER_MAX: usize = 1024;

/// Whether this process sees any file system whose caches could be stale.
pub fn are_in_sight() -> bool {
    caching_mounts(Path::new("/proc/self")).is_ok_and(|mounts| !mounts.is_empty())
}

/// For the mounts that the processes at these places in `/proc` see. `machines_proc` lists every process of
/// the machine. It may wait for a file server.
pub(crate) fn drop_all(
    processes: &[PathBuf],
    machines_proc: &Path,
    paths: &Paths,
    owner: &Owner,
) -> io::Result<()> {
    // Nodes that share everything are on one machine, and have one cache.
    if paths.is_shared(Path::new("/")) && !geteuid().is_root() {
        return Ok(());
    }
    let mut by_device = BTreeMap::new();
    for process in processes {
        let mounts =
            caching_mounts(process)?.into_iter().filter(|(_, it)| paths.overlaps_shared(it));
        by_device.extend(mounts.map(|(device, point)| (device, (process, point))));
    }
    let in_use = LazyCell::new(|| files_in_use::list(machines_proc));
    by_device.into_iter().try_for_each(|(device, (process, point))| {
        drop_one(process, &point, &device, &in_use, owner).map_err(|error| {
            let why = format!(
                "this machine's caches of {} cannot be dropped ({error}), and would hide what other \
                 nodes write; run the node as root, or mount that with actimeo=0,lookupcache=positive",
                point.display()
            );
            io::Error::new(error.kind(), why)
        })
    })
}

fn drop_one(
    process: &Path,
    point: &Path,
    device: &[u8],
    in_use: &BTreeSet<PathBuf>,
    owner: &Owner,
) -> io::Result<()> {
    let root = open(process.join("root"), AS_PATH, Mode::empty())?;
    // A server may deny root the way to a mount inside another.
    let Some(mount) = with_file_rights(owner, || open_mount(&root, point, device))? else {
        return Ok(());
    };
    with_file_rights(owner, || files_in_use::renew(&mount, point, in_use));
    let picked = fspick(mount, "", FsPickFlags::FSPICK_CLOEXEC | FsPickFlags::FSPICK_EMPTY_PATH)?;
    Ok(fsconfig_reconfigure(picked)?)
}

/// `None` if the mount is out of reach, or another covers it.
///
/// A user with a mount namespace can put any of the machine's file systems at that place, and some, such as
/// `cgroup2` and `devpts`, go back to their default options when root reconfigures them.
fn open_mount(root: &OwnedFd, point: &Path, device: &[u8]) -> io::Result<Option<OwnedFd>> {
    let resolve = ResolveFlags::IN_ROOT | ResolveFlags::NO_SYMLINKS;
    let mount = match openat2(root, point, AS_PATH, Mode::empty(), resolve) {
        Err(rustix::io::Errno::ACCESS | rustix::io::Errno::NOENT) => return Ok(None),
        opened => opened?,
    };
    let found =
        statx(&mount, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?;
    let found = format!("{}:{}", found.stx_dev_major, found.stx_dev_minor);
    Ok((found.as_bytes() == device).then_some(mount))
}

/// The device and the place of each.
fn caching_mounts(process: &Path) -> io::Result<Vec<(Vec<u8>, PathBuf)>> {
    let table = fs::read(process.join("mountinfo"))?;
    Ok(table.split(|&byte| byte == b'\n').filter_map(caching_mount).collect())
}

fn caching_mount(line: &[u8]) -> Option<(Vec<u8>, PathBuf)> {
    let words: Vec<_> = line.split(|&byte| byte == b' ').collect();
    let [_, _, device, _, point, .., kind, _, options] = words[..] else { return None };
    let has = |wanted: &[u8]| options.split(|&byte| byte == b',').any(|option| option == wanted);
    let caches_nothing = has(b"acregmax=0")
        && has(b"acdirmax=0")
        && (has(b"lookupcache=pos") || has(b"lookupcache=none"));
    (REMOTE_KINDS.contains(&kind) && !caches_nothing).then(|| (device.to_vec(), unescape(point)))
}

pub(crate) struct Refresh {
    client: u32,
    site: Rc<Site>,
    /// The thread that does the work writes its result here.
    result: Option<UnixStream>,
}

impl Refresh {
    pub fn launch(arguments: &[u8], site: Rc<Site>) -> Result<Box<dyn Program>, String> {
        let client = driftline_codec::decode(arguments).map_err(|it| it.to_string())?;
        Ok(Box::new(Self { client, site, result: None }))
    }

    fn start_thread(&mut self, cx: &mut Context) -> io::Result<()> {
        let (owner, paths) = (cx.warrant().owner, self.site.paths.clone());
        let share = self.site.refreshes.borrow_mut().entry(owner.uid).or_default().clone();
        if Arc::strong_count(&share) > THREADS_OF_A_USER_MAX {
            return Err(io::Error::other("too many commands are waiting for a file server"));
        }
        let (ours, mut theirs) = UnixStream::pair()?;
        ours.set_nonblocking(true)?;
        cx.watch(self.result.insert(ours))?;
        let client = PathBuf::from(format!("/proc/{}", self.client));
        thread::Builder::new().name("refresh".into()).spawn(move || {
            // The pid is the client's word, and in a container it is not this machine's.
            let is_theirs = client.metadata().is_ok_and(|it| it.uid() == owner.uid);
            let processes = is_theirs.then_some(client).into_iter().chain(["/proc/self".into()]);
            theirs
                .write_all(&encode(drop_all(
                    &Vec::from_iter(processes),
                    "/proc".as_ref(),
                    &paths,
                    &owner,
                )))
                .ok();
            drop(share);
        })?;
        Ok(())
    }

    fn answer(&mut self, cx: &mut Context, data: Bytes) {
        self.result = None;
        cx.call(Request::Write { to: Descriptor(0), data, pass: Vec::new(), chained: false });
        cx.call(Request::Exit);
    }
}

impl Program for Refresh {
    fn start(&mut self, cx: &mut Context) {
        if let Err(error) = self.start_thread(cx) {
            self.answer(cx, encode(Err(error)));
        }
    }

    fn ready(&mut self, cx: &mut Context) {
        let mut result = vec![0; 2 * libc::PATH_MAX as usize];
        if let Some(Ok(size)) = self.result.as_mut().map(|it| it.read(&mut result)) {
            self.answer(cx, Bytes::copy_from_slice(&result[..size]));
        }
    }

    fn completed(&mut self, _: &mut Context, _: CallId, _: Result<Reply, CallError>) {}
}

fn encode(result: io::Result<()>) -> Bytes {
    let result = result.map_err(|error| error.to_string());
    driftline_codec::encode(&result).expect("a string can be encoded").into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_remote_mounts_that_cache_are_found() {
        let point = |rest: &str| {
            let line = format!("36 25 0:52 / /my\\040work rw,relatime shared:1 - {rest}");
            caching_mount(line.as_bytes()).map(|(_, point)| point)
        };
        assert_eq!(point("nfs4 server:/ rw,vers=4.2,hard"), Some("/my work".into()));
        assert!(point("nfs server:/ rw,acregmax=0,acdirmax=0").is_some());
        assert_eq!(point("nfs server:/ rw,acregmax=0,acdirmax=0,lookupcache=pos"), None);
        assert_eq!(point("ext4 /dev/sda1 rw"), None);
    }

    #[test]
    fn a_file_system_that_stands_in_the_listed_ones_place_is_left_alone() {
        let root = open("/", AS_PATH, Mode::empty()).unwrap();
        let device = fs::metadata("/proc").unwrap().dev();
        let listed = format!("{}:{}", rustix::fs::major(device), rustix::fs::minor(device));
        let is_opened =
            |point: &str| open_mount(&root, point.as_ref(), listed.as_bytes()).unwrap().is_some();
        assert!(is_opened("/proc") && !is_opened("/dev"));
    }
}

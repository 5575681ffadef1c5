//! Which connections end because a process has failed, as only a node that is root can tell.
//!
//! Just before the kernel closes the files of a process that ends, it has that process write a record to the accounts
//! of its pid namespace. Here those are a FUSE file, so the process waits with its sockets open until the
//! `Accountant` has looked at them. Every process of the stage waits so, the warden's tools too. So it is the process
//! outside the stage that serves the file, and it leaves what it finds in a log that never makes it wait.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::CString;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use bytes::Buf;
use driftline_node::users::Warrant;
use rustix::fs::{FallocateFlags, MemfdFlags, fallocate, memfd_create};
use rustix::io::Errno;
use rustix::process::{Pid, geteuid};

use super::crashes::{Closers, EXIT_PATIENCE, Failures, status_if_exiting};
use super::factory::{Factory, Order};
use super::netlink::Diagnostics;
use super::socket_calls::state;
use crate::fuse_wire::{self, GETATTR, INIT, OPEN, RELEASE, Request, STATFS, WRITE, structure};
use crate::supervisor::cell;
use crate::supervisor::plumbing::mount_fuse;

const DIRECT_IO: u32 = 1;
const COOKIE_BYTES: usize = size_of::<u64>();
const LOOK_EVERY: Duration = Duration::from_micros(200);

/// The warden's end.
pub(super) struct Accounts {
    /// The kernel keeps them for as long as this is open.
    _root: OwnedFd,
    log: File,
    read_bytes: u64,
}

pub(super) struct Accountant {
    pub device: OwnedFd,
    log: File,
    failures: Failures,
}

impl Accounts {
    /// The warden must be in a pid namespace of the stage's own, as one that has a factory is.
    pub fn keep(factory: &Factory, warrant: &Warrant, failures: Failures) -> io::Result<Self> {
        geteuid().is_root().then_some(()).ok_or(Errno::PERM)?;
        // Some kernels are built without this.
        Diagnostics::open()?.tcp_sockets(0)?;
        let log = memfd_create("accounts", MemfdFlags::CLOEXEC)?;
        let (device, root) = mount_fuse(libc::S_IFREG)?;
        factory.give(warrant, &Order::Account(failures), &[device.as_fd(), log.as_fd()])?;
        // What follows waits for the accountant, and must fail if that dies.
        drop(device);
        let path = CString::new(format!("/proc/self/fd/{}", root.as_raw_fd()))?;
        // SAFETY: the path is a C string.
        match unsafe { libc::acct(path.as_ptr()) } {
            0 => Ok(Self { _root: root, log: log.into(), read_bytes: 0 }),
            _ => Err(io::Error::last_os_error()),
        }
    }

    /// The cookies of the far ends of the connections that have been abandoned since the last call.
    pub fn take(&mut self) -> io::Result<BTreeSet<u64>> {
        let (mut cookies, mut bytes) = (BTreeSet::new(), [0; COOKIE_BYTES]);
        while self.log.read_at(&mut bytes, self.read_bytes)? == COOKIE_BYTES {
            self.read_bytes += COOKIE_BYTES as u64;
            cookies.insert(u64::from_ne_bytes(bytes));
        }
        if !cookies.is_empty() {
            let free = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            fallocate(&self.log, free, 0, self.read_bytes)?;
        }
        Ok(cookies)
    }
}

impl Accountant {
    pub fn new(files: Vec<OwnedFd>, failures: Failures) -> io::Result<Self> {
        let [device, log]: [OwnedFd; 2] = files.try_into().map_err(|_| Errno::MFILE)?;
        Ok(Self { device, log: log.into(), failures })
    }

    /// Answers one request, if there is any. Fails once the accounts are closed. The first of the `networks` is the
    /// machine's, and the others are the stage's own.
    pub fn serve(&self, networks: &[Diagnostics]) -> io::Result<()> {
        fuse_wire::serve_one(&self.device, |Request { opcode, thread, body, .. }| match opcode {
            INIT => Ok(structure(64, &[(0, 7), (4, 31)])),
            GETATTR => Ok(structure(104, &[(16, 1), (76, libc::S_IFREG | 0o600), (80, 1)])),
            OPEN => Ok(structure(16, &[(8, DIRECT_IO)])),
            // The kernel keeps no accounts on a full disk.
            STATFS => Ok(structure(80, &[(0, 100), (8, 100), (16, 100)])),
            WRITE => {
                if status_if_exiting(thread).flatten().is_some_and(|it| self.failures.include(it)) {
                    let cookies = abandoned_by(thread, networks).into_values();
                    (&self.log).write_all(&Vec::from_iter(cookies.flat_map(u64::to_ne_bytes))).ok();
                }
                Ok(structure(8, &[(0, (&body[16..]).get_u32_ne())]))
            }
            RELEASE => Ok(Vec::new()),
            _ => Err(Errno::NOSYS),
        })
    }
}

/// The `far_ends` of the connections which the last thread of a process has, and no living process.
fn abandoned_by(thread: i32, networks: &[Diagnostics]) -> BTreeMap<u64, u64> {
    let mut abandoned = far_ends(&socket_inodes(thread), networks);
    if abandoned.is_empty() {
        return abandoned;
    }
    let is_holder = |&pid: &i32| {
        pid > cell::WARDEN
            && !Pid::from_raw(pid).is_some_and(cell::is_exiting)
            && held_by(pid).iter().any(|it| abandoned.contains_key(it))
    };
    let all = fs::read_dir("/proc").into_iter().flat_map(cell::numbers);
    let holders = Vec::from_iter(all.filter(is_holder));
    let (mut closers, began) = (Closers::among(&holders), Instant::now());
    while !closers.are_done() && began.elapsed() < EXIT_PATIENCE {
        std::thread::sleep(LOOK_EVERY);
    }
    for inode in holders.into_iter().flat_map(held_by) {
        abandoned.remove(&inode);
    }
    abandoned
}

/// The cookie of the peer of each of these sockets, by its inode. One that has ended its TCP connection is left out.
fn far_ends(inodes: &BTreeSet<u64>, networks: &[Diagnostics]) -> BTreeMap<u64, u64> {
    let of_unix = |&inode: &u64| {
        let far = networks.iter().find_map(|it| it.cookie(it.peer(inode).ok()??).ok()?)?;
        Some((inode, far))
    };
    let mut found = BTreeMap::from_iter(inodes.iter().filter_map(of_unix));
    let may_have_tcp = found.len() < inodes.len();
    for network in networks.iter().skip(1).filter(|_| may_have_tcp) {
        let all = network.tcp_sockets(!(1 << state::LISTEN)).unwrap_or_default();
        let cookies = BTreeMap::from_iter(all.iter().map(|it| ((it.local, it.peer), it.cookie)));
        let open = all.iter().filter(|it| {
            inodes.contains(&it.inode)
                && [state::ESTABLISHED, state::CLOSE_WAIT].contains(&it.state)
        });
        found.extend(open.filter_map(|it| Some((it.inode, *cookies.get(&(it.peer, it.local))?))));
    }
    found
}

/// Its first thread may have ended before the others.
fn held_by(pid: i32) -> BTreeSet<u64> {
    let mut threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flat_map(cell::numbers);
    threads.find(|&it| status_if_exiting(it) == Some(None)).map(socket_inodes).unwrap_or_default()
}

fn socket_inodes(thread: i32) -> BTreeSet<u64> {
    let inode = |entry: fs::DirEntry| {
        let name = fs::read_link(entry.path()).ok()?;
        name.to_str()?.strip_prefix("socket:[")?.strip_suffix(']')?.parse().ok()
    };
    let entries = fs::read_dir(format!("/proc/{thread}/fd")).into_iter().flatten();
    entries.flatten().filter_map(inode).collect()
}

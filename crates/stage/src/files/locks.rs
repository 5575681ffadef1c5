//! Handing over locks on shared files, which must not be free for an instant.
//!
//! That can be done only within one kernel. A lock by `flock` belongs to an open file, so the target
//! is passed that very file. A POSIX lock belongs to a process, so the target takes another while the
//! source still has its own, which only readers can. For a moment both copies of the program then
//! hold the locks, so the one that goes on first waits for the other to end.
//!
//! The kernel has a lock of its own: nobody can run a file that is open for writing, nor write one that is running.
//! Both copies may hold that at once, so they only have to meet, at a `Venue`, if they are on one machine.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use driftline_twin::procfs;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{
    AddressFamily, SocketAddrUnix, SocketFlags, SocketType, accept_with, bind, connect, listen,
    socket_with,
};
use rustix::process::{Pid, PidfdFlags, geteuid, pidfd_open};

use crate::moving::holdings::{Holdings, OpenFile};
use crate::moving::transfer::Wait;
use crate::protocol::leash::{Leash, Locks, Tree};
use crate::supervisor::cell;

/// Past this, the other copy's node is paused, and the program must not wait for it.
const TWIN_PATIENCE: Duration = Duration::from_secs(1);
const LOOK_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 500_000 };

/// The source's side, until the target has come.
pub(crate) struct Offer {
    listener: OwnedFd,
    files: Vec<OwnedFd>,
}

/// Where the source of this attempt listens. A target on another machine never comes.
pub(crate) struct Venue {
    pub listener: OwnedFd,
    pub attempt: u64,
    is_urgent: bool,
}

/// The other copy of the program, as the first process of its namespace, which is the last to end.
pub(crate) struct Twin {
    init: OwnedFd,
    /// Its `/proc`, if it is the old copy. The end of its processes is then enough, and comes tens of milliseconds
    /// before that of its namespaces. A target's warden may have the files itself.
    proc: Option<File>,
    /// The program must wait for that end. Otherwise only the news of its own end must, as the other has nothing
    /// but the file that the first process runs. It takes over 0.1 s to end for each GiB.
    pub is_urgent: bool,
}

impl Offer {
    /// `None` if the program has no such lock. It must be held, as it was when
    /// `holdings` was made.
    pub fn of(holdings: &Holdings) -> io::Result<Option<(Self, Locks)>> {
        let Some(example) = holdings.locked_path.clone() else { return Ok(None) };
        let locked = holdings.files.iter().filter(|file| file.is_passed);
        let locked: BTreeMap<_, _> = locked.map(|file| (&file.name, file)).collect();
        // CRIU would put the file that we pass in the place of every opening of it.
        let is_second = |it: &&OpenFile| locked.get(&it.name).is_some_and(|file| !it.is_same(file));
        if let Some(it) = holdings.files.iter().find(is_second) {
            let why = format!("it holds a lock on {}, and has that open twice", it.path.display());
            return Err(io::Error::other(why));
        }
        let address = format!("driftline-locks-{:x}", fastrand::u128(..));
        let listener = listen_at(&address)?;
        let files = locked.values().map(|file| file.duplicate()).collect::<io::Result<_>>()?;
        let paths =
            locked.values().map(|file| (file.name.clone(), file.path.clone().into())).collect();
        Ok(Some((
            Self { listener, files },
            Locks { address, files: paths, example: example.into() },
        )))
    }

    pub fn give(self, wait: &mut impl Wait) -> io::Result<Twin> {
        let target = loop {
            wait.until(self.listener.as_fd(), PollFlags::IN)?;
            if let Some(caller) = admit(&self.listener) {
                break caller;
            }
        };
        let twin = Twin { proc: None, ..meet(&target, true, wait)? };
        self.files.iter().try_for_each(|file| target.send_now(&true, &[file.as_fd()]))?;
        Ok(twin)
    }
}

/// The target's side. Returns the files that are passed.
pub(crate) fn take(locks: &Locks, wait: &mut impl Wait) -> io::Result<(Twin, Vec<OwnedFd>)> {
    let Some(source) = call(&locks.address)? else {
        return Err(io::Error::other(format!(
            "it holds a lock on {}, which cannot be handed to another machine; it can move there \
             once it lets go, or if the file is in $TMPDIR",
            locks.example.display()
        )));
    };
    let twin = meet(&source, true, wait)?;
    let files = locks.files.iter().map(|_| receive(&source, wait).map(|(_, [file])| file));
    Ok((twin, files.collect::<io::Result<_>>()?))
}

impl Venue {
    /// `None` if the program keeps no shared file busy.
    pub fn open(
        tree: &Tree,
        first: i32,
        holdings: &Holdings,
        attempt: u64,
    ) -> io::Result<Option<Self>> {
        let programs = &holdings.shared_programs;
        let is_urgent = holdings.writes_shared_file
            || programs.values().any(|it| Some(it) != programs.get(&first));
        if !is_urgent && programs.is_empty() {
            return Ok(None);
        }
        Ok(Some(Self { listener: listen_at(&Self::address(tree))?, attempt, is_urgent }))
    }

    /// The target's side. `None` unless the source has opened one on this machine.
    pub fn visit(tree: &Tree, wait: &mut impl Wait) -> io::Result<Option<Twin>> {
        call(&Self::address(tree))?.map(|source| meet(&source, false, wait)).transpose()
    }

    /// `None` unless the target has come.
    pub fn greet(&self, wait: &mut impl Wait) -> Option<Twin> {
        Some(Twin { proc: None, ..meet(&admit(&self.listener)?, self.is_urgent, wait).ok()? })
    }

    /// No other program with that pid has stopped in the same nanosecond.
    fn address(tree: &Tree) -> String {
        format!("driftline-venue-{}-{}", tree.root, tree.clocks[0].as_nanos())
    }
}

impl Twin {
    /// Else the program could let go of a lock, and then find it still taken.
    pub fn outlive(self) {
        let mut ended = [PollFd::new(&self.init, PollFlags::IN)];
        let began = Instant::now();
        while began.elapsed() < TWIN_PATIENCE && self.proc.as_ref().is_none_or(has_living_thread) {
            if poll(&mut ended, Some(&LOOK_EVERY)) == Ok(1) {
                return;
            }
        }
    }
}

/// A thread lets go of its files and its memory before it turns into a zombie. When in doubt, there is one.
fn has_living_thread(proc: &File) -> bool {
    let top = PathBuf::from(format!("/proc/self/fd/{}", proc.as_raw_fd()));
    let has_gone =
        |error: io::Error| [libc::ENOENT, libc::ESRCH].map(Some).contains(&error.raw_os_error());
    let is_living = |thread: PathBuf| match procfs::read(thread.join("stat")) {
        Ok(stat) => !stat.rsplit(|&it| it == b')').next().is_some_and(|it| it.starts_with(b" Z")),
        Err(error) => !has_gone(error),
    };
    let has_one = |pid: i32| {
        let threads = top.join(format!("{pid}/task"));
        match fs::read_dir(&threads) {
            Ok(all) => cell::numbers(all).any(|it| is_living(threads.join(it.to_string()))),
            Err(error) => !has_gone(error),
        }
    };
    let Ok(all) = fs::read_dir(&top) else { return true };
    cell::numbers(all).filter(|&it| it > cell::WARDEN).any(has_one)
}

/// It is urgent if either side says so.
fn meet(other: &Leash, is_urgent: bool, wait: &mut impl Wait) -> io::Result<Twin> {
    let (init, proc) = (pidfd_open(Pid::INIT, PidfdFlags::empty())?, File::open("/proc")?);
    other.send_now(&is_urgent, &[init.as_fd(), proc.as_fd()])?;
    let (says_so, [init, proc]) = receive(other, wait)?;
    Ok(Twin { init, proc: Some(proc.into()), is_urgent: is_urgent || says_so })
}

fn receive<const COUNT: usize>(
    from: &Leash,
    wait: &mut impl Wait,
) -> io::Result<(bool, [OwnedFd; COUNT])> {
    loop {
        match from.receive::<bool>()? {
            Some((word, files)) => {
                return Ok((word, files.try_into().map_err(|_| rustix::io::Errno::MFILE)?));
            }
            None => wait.until(from.as_fd(), PollFlags::IN)?,
        }
    }
}

fn listen_at(address: &str) -> io::Result<OwnedFd> {
    let listener = socket()?;
    bind(&listener, &SocketAddrUnix::new_abstract_name(address.as_bytes())?)?;
    listen(&listener, 16)?;
    Ok(listener)
}

/// Anyone on the machine can find the address.
fn admit(listener: &OwnedFd) -> Option<Leash> {
    accept_with(listener, SocketFlags::CLOEXEC).ok().filter(is_ours).map(Leash::new)
}

fn call(address: &str) -> io::Result<Option<Leash>> {
    let (socket, address) = (socket()?, SocketAddrUnix::new_abstract_name(address.as_bytes())?);
    Ok((connect(&socket, &address).is_ok() && is_ours(&socket)).then(|| Leash::new(socket)))
}

fn socket() -> io::Result<OwnedFd> {
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    Ok(socket_with(AddressFamily::UNIX, SocketType::SEQPACKET, flags, None)?)
}

/// `rustix` cannot describe a peer that has no pid in our namespace.
fn is_ours(socket: &impl AsFd) -> bool {
    let mut peer = libc::ucred { pid: 0, uid: u32::MAX, gid: 0 };
    let mut size = size_of_val(&peer) as libc::socklen_t;
    // SAFETY: the kernel writes at most `size` bytes.
    unsafe {
        let into = (&raw mut peer).cast();
        libc::getsockopt(
            socket.as_fd().as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_PEERCRED,
            into,
            &mut size,
        )
    };
    peer.uid == geteuid().as_raw()
}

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
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{
    AddressFamily, SocketAddrUnix, SocketFlags, SocketType, accept_with, bind, connect, listen,
    socket_with,
};
use rustix::process::{Pid, PidfdFlags, geteuid, pidfd_open};

use crate::moving::holdings::{Holdings, OpenFile};
use crate::moving::transfer::Wait;
use crate::protocol::leash::{Leash, Locks, Tree};

/// Past this, the other copy's node is paused, and the program must not wait for it.
const TWIN_PATIENCE: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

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
        let twin = meet(&target, true, wait)?;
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
    let files = locks.files.iter().map(|_| receive(&source, wait).map(|it| it.1));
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
        meet(&admit(&self.listener)?, self.is_urgent, wait).ok()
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
        rustix::io::retry_on_intr(|| poll(&mut ended, Some(&TWIN_PATIENCE))).ok();
    }
}

/// It is urgent if either side says so.
fn meet(other: &Leash, is_urgent: bool, wait: &mut impl Wait) -> io::Result<Twin> {
    other.send_now(&is_urgent, &[pidfd_open(Pid::INIT, PidfdFlags::empty())?.as_fd()])?;
    receive(other, wait).map(|(says_so, init)| Twin { init, is_urgent: is_urgent || says_so })
}

fn receive(from: &Leash, wait: &mut impl Wait) -> io::Result<(bool, OwnedFd)> {
    loop {
        match from.receive::<bool>()? {
            Some((word, mut files)) => {
                return Ok((word, files.pop().ok_or(rustix::io::Errno::MFILE)?));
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

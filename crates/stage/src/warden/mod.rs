//! The process that is a program's parent during one stay on one node.
//!
//! It has one thread, and ends only when the node lets go of the leash. It takes the program along.

mod cell;
mod criu;
mod plumbing;
mod start;
mod threads;

use std::collections::{BTreeSet, VecDeque};
use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitStatus};
use std::time::{Duration, Instant};

use driftline_node::users::{Owner, Warrant};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::process::{Pid, WaitOptions};

use self::cell::Cell;
use self::criu::Criu;
use self::plumbing::Plumbing;
use self::threads::Threads;
use crate::Plan;
use crate::leash::{FromWarden, Image, Leash, ToWarden, Tree, file_of};

const LOOK_EVERY: Duration = Duration::from_micros(200);
/// The parent of a `vfork` cannot stop while its child is stopped, so after this long everything is
/// continued, and the next try has twice the time.
const STOP_PATIENCE: Duration = Duration::from_millis(25);
const STOP_TRIES: u32 = 8;

/// Serves the node at the other end of standard input. The process must have no other thread.
pub fn attend() -> io::Result<()> {
    let leash = Leash(io::stdin().as_fd().try_clone_to_owned()?);
    let cell = Cell::enter()?;
    let (alarm, bell) = UnixStream::pair()?;
    alarm.set_nonblocking(true)?;
    signal_hook::low_level::pipe::register(libc::SIGCHLD, bell)?;
    let (threads, orders, plumbing) = Default::default();
    let mut warden = Warden {
        leash,
        cell,
        alarm,
        threads,
        orders,
        plumbing,
        warrant: None,
        still_for: 0,
        root: None,
    };
    let ended = warden.serve();
    // Before the plumbing closes, which the program would take for the end of its input.
    warden.cell.kill_all();
    match ended {
        Err(error) if matches!(error.kind(), ErrorKind::UnexpectedEof | ErrorKind::BrokenPipe) => {
            Ok(())
        }
        ended => ended,
    }
}

struct Warden {
    leash: Leash,
    cell: Cell,
    /// Readable when a child has changed state.
    alarm: UnixStream,
    threads: Threads,
    orders: VecDeque<(ToWarden, Option<File>)>,
    plumbing: Plumbing,
    warrant: Option<Warrant>,
    /// The latest dump for which the node leaves the pipes alone.
    still_for: u64,
    root: Option<Root>,
}

/// The program's first process, which leads its session.
#[derive(Clone, Copy)]
struct Root {
    pid: Pid,
    exited: bool,
}

impl Warden {
    fn serve(&mut self) -> io::Result<()> {
        loop {
            match self.orders.pop_front() {
                Some((ToWarden::Begin { plan, warrant }, image)) => {
                    let begun = self.begin(&plan, &warrant, image);
                    self.tell(&FromWarden::Begun(begun.map_err(|error| error.to_string())))?;
                }
                Some((ToWarden::Signal(signal), _)) => {
                    self.root.into_iter().for_each(|root| self.cell.signal(root.pid, signal));
                }
                Some((ToWarden::EndInput, _)) => self.plumbing.end_input(),
                Some((ToWarden::Dump { attempt }, _)) => {
                    let image = self.dump(attempt).map_err(|error| error.to_string());
                    let result = image.as_ref().map(drop).map_err(String::clone);
                    let files: Vec<_> = image.iter().map(AsFd::as_fd).collect();
                    self.leash.send(&FromWarden::Dumped { attempt, result }, &files)?;
                }
                Some((ToWarden::Prepare(_) | ToWarden::Mended(_) | ToWarden::Still { .. }, _))
                | None => {
                    // Waiting for CRIU may have used up the alarm.
                    self.reap()?;
                    self.watch(None)?;
                }
            }
        }
    }

    /// Waits for news, does what cannot be put off, and queues the other orders.
    fn watch(&mut self, timeout: Option<Duration>) -> io::Result<()> {
        self.sleep(PollFlags::IN, timeout)?;
        while let Some((order, mut files)) = self.leash.receive()? {
            match order {
                ToWarden::Prepare(failure) => {
                    self.threads.prepare(failure);
                    self.tell(&FromWarden::Ready(failure))?;
                }
                ToWarden::Mended(thread) => self.threads.release(thread),
                ToWarden::Still { attempt } => self.still_for = attempt,
                order => self.orders.push_back((order, files.pop().map(File::from))),
            }
        }
        self.reap()
    }

    fn reap(&mut self) -> io::Result<()> {
        while let Ok(Some((pid, status))) = rustix::process::wait(WaitOptions::NOHANG) {
            if let Some(mend) = self.threads.on_change(pid, status) {
                self.tell(&FromWarden::Mend(mend))?;
            }
            let code = status.exit_status().or(status.terminating_signal().map(|it| 128 + it));
            if let (Some(code), Some(root)) =
                (code, self.root.as_mut().filter(|it| it.pid == pid && !it.exited))
            {
                root.exited = true;
                self.tell(&FromWarden::Exited(code as u8))?;
            }
        }
        Ok(())
    }

    /// Until a child changes state, or the leash has one of these events. Fails if it is let go.
    fn sleep(&mut self, leash: PollFlags, timeout: Option<Duration>) -> io::Result<()> {
        let mut watched =
            [PollFd::new(&self.leash, leash), PollFd::new(&self.alarm, PollFlags::IN)];
        match poll(&mut watched, timeout.and_then(|it| Timespec::try_from(it).ok()).as_ref()) {
            Ok(_) | Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        if watched[0].revents().contains(PollFlags::HUP) {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        rustix::io::read(&self.alarm, &mut [0; 256]).ok();
        Ok(())
    }

    fn begin(&mut self, plan: &Plan, warrant: &Warrant, image: Option<File>) -> io::Result<()> {
        let owner = &warrant.owner;
        self.warrant = Some(warrant.clone());
        let Image { tree, piped } = match image {
            Some(mut file) => {
                let mut bytes = Vec::new();
                file.read_to_end(&mut bytes)?;
                postcard::from_bytes(&bytes).map_err(io::Error::other)?
            }
            None => {
                let streams = self.plumb(plan, owner, Default::default())?;
                self.cell.scatter_pids();
                self.root =
                    Some(Root { pid: start::start(plan, warrant, streams)?, exited: false });
                return Ok(());
            }
        };
        let streams = self.plumb(plan, owner, piped)?;
        let Some(tree) = tree else { return Ok(()) };
        self.cell.check_movable()?;
        let criu = Criu::new(warrant)?;
        let (mut restore, warrant) = (criu.restore(&tree, &streams)?, warrant.clone());
        // SAFETY: the warden has one thread, so its child may do anything.
        unsafe { restore.pre_exec(move || warrant.join_cgroup()) };
        let status = self.run(restore)?;
        criu.check(status)?;
        self.cell.set_last_pid(tree.last_pid);
        self.root = Pid::from_raw(tree.root).map(|pid| Root { pid, exited: false });
        Ok(())
    }

    /// Returns the program's ends.
    fn plumb(
        &mut self,
        plan: &Plan,
        owner: &Owner,
        piped: Vec<bytes::Bytes>,
    ) -> io::Result<Vec<OwnedFd>> {
        let hand_over = |ends: &[BorrowedFd]| self.leash.send(&FromWarden::Plumbed, ends);
        self.plumbing.lay(plan, owner, &piped, hand_over)
    }

    fn dump(&mut self, attempt: u64) -> io::Result<File> {
        self.cell.check_movable()?;
        let criu =
            Criu::new(self.warrant.as_ref().ok_or_else(|| io::Error::other("it has not begun"))?)?;
        self.threads.stopping = true;
        let stopped = self.stop_all();
        self.threads.stopping = false;
        stopped?;
        while self.still_for < attempt {
            self.watch(None)?;
        }
        let root = self.root.filter(|root| !root.exited).map(|root| root.pid);
        if self.cell.children()?.into_iter().any(|child| Some(child) != root) {
            return Err(io::Error::other(
                "it has a process whose parent has ended, which would be left behind",
            ));
        }
        let mut tree = None;
        if let Some(root) = root {
            let (last_pid, stream_names) = (self.cell.last_pid()?, self.plumbing.names());
            let status = self.run(criu.dump(root, &stream_names)?)?;
            criu.check(status)?;
            tree = Some(Tree {
                root: root.as_raw_pid(),
                last_pid,
                stream_names,
                files: criu.files()?,
            });
        }
        let image = Image { tree, piped: self.plumbing.contents()? };
        file_of(&postcard::to_stdvec(&image).map_err(io::Error::other)?)
    }

    fn stop_all(&mut self) -> io::Result<()> {
        for patience in (0..STOP_TRIES).map(|tries| STOP_PATIENCE * (1 << tries)) {
            let stopped = self.stop_within(patience)?;
            let names = self.plumbing.names();
            self.cell.threads()?.for_each(|(_, thread)| self.threads.finish_write(thread, &names));
            if self.stop_within(patience)? && stopped {
                return self.reap();
            }
            self.root.into_iter().for_each(|root| self.cell.signal(root.pid, libc::SIGCONT));
            self.watch(Some(LOOK_EVERY))?;
        }
        Err(io::Error::other("it would not stop; it may be waiting for a disk"))
    }

    fn stop_within(&mut self, patience: Duration) -> io::Result<bool> {
        let (began, mut told) = (Instant::now(), BTreeSet::new());
        while began.elapsed() < patience {
            let running = self.cell.running()?;
            if running.is_empty() && self.threads.is_idle() {
                return Ok(true);
            }
            running.into_iter().filter(|&pid| told.insert(pid)).for_each(cell::stop);
            self.watch(Some(LOOK_EVERY))?;
        }
        Ok(false)
    }

    fn run(&mut self, mut command: Command) -> io::Result<ExitStatus> {
        let mut child = command.spawn()?;
        loop {
            if let Some(status) = child.try_wait()? {
                return Ok(status);
            }
            self.sleep(PollFlags::empty(), None)?;
        }
    }

    fn tell(&self, message: &FromWarden) -> io::Result<()> {
        self.leash.send(message, &[])
    }
}

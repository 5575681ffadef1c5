//! The process that is a program's parent during one stay on one node.
//!
//! It has one thread, and ends only when the node closes their socket. It takes the program along.

mod arrival;
mod child;
mod clocks;
mod copies;
mod criu;
mod declared;
mod departure;
mod devices;
mod early_start;
mod holdings;
mod images;
mod inodes;
mod locks;
mod namespaces;
mod netlink;
mod network;
mod plumbing;
mod scratch;
mod short_calls;
mod sockets;
mod start;
mod threads;
mod timers;
mod transfer;
mod tree;
mod unix;
mod unix_socket;
mod user;
mod writes;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use bytes::Bytes;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::process::{Pid, WaitOptions, WaitStatus};

use self::clocks::Clocks;
use self::criu::Criu;
use self::declared::Declarations;
pub(crate) use self::devices::Devices;
use self::early_start::WaitingDumper;
use self::locks::OtherCopy;
use self::namespaces::Namespaces;
use self::network::Network;
use self::plumbing::Plumbing;
use self::scratch::Scratch;
pub(crate) use self::short_calls::Noted;
use self::short_calls::ShortCalls;
use self::threads::Threads;
use self::tree::Image;
use self::user::User;
use self::writes::Writes;
use crate::supervisor_socket::{Begin, FromSupervisor, SupervisorSocket, ToSupervisor};
use crate::{Paths, Plan, Sequel, preload};

/// Every process of the machine adds to the queue of writes, so it is read by the clock.
const WRITES_READ_EVERY: Duration = Duration::from_millis(250);

/// Serves the node at the other end of standard input. The process must have no other thread.
pub fn supervise() -> io::Result<()> {
    // In a process group of its own, the supervisor outlives the node long enough to kill the
    // program. Otherwise the program could take the node's death for the end of its input.
    rustix::process::setpgid(None, None)?;
    let socket = SupervisorSocket(io::stdin().as_fd().try_clone_to_owned()?);
    let namespaces = Namespaces::enter(socket.as_fd())?;
    match serve(socket, namespaces) {
        Err(error) if matches!(error.kind(), ErrorKind::UnexpectedEof | ErrorKind::BrokenPipe) => {
            Ok(())
        }
        ended => ended,
    }
}

fn serve(socket: SupervisorSocket, mut namespaces: Namespaces) -> io::Result<()> {
    let (Begin { plan, run_as, paths, findings, is_arriving }, _) = socket.await_message()?;
    let settle = || {
        let user = User::new(run_as, namespaces.user_namespace.take())?;
        let scratch = namespaces.has_namespaces().then(|| Scratch::mount(&user)).transpose()?;
        io::Result::Ok((user, scratch))
    };
    let (user, scratch) = match settle() {
        Ok(settled) => settled,
        Err(error) => return socket.send(&FromSupervisor::Begun(Err(error.to_string())), &[]),
    };
    let (alarm, bell) = UnixStream::pair()?;
    alarm.set_nonblocking(true)?;
    signal_hook::low_level::pipe::register(libc::SIGCHLD, bell)?;
    let mut supervisor = Supervisor {
        writes: Writes::watch(&paths, scratch.as_ref().map(Scratch::path))?,
        writes_read_at: Instant::now(),
        directory: plan.directory.clone().into(),
        sequel: plan.sequel.clone(),
        socket,
        namespaces,
        alarm,
        user,
        paths,
        scratch,
        findings,
        clocks: Clocks::default(),
        devices: Devices::default(),
        threads: Threads::default(),
        short_calls: ShortCalls::default(),
        plumbing: Plumbing::default(),
        declared: Declarations::default(),
        network: None,
        settled: None,
        orders: VecDeque::new(),
        tools: HashMap::new(),
        arrival: Vec::new(),
        dumper: None,
        restorer: None,
        is_criu_at_work: false,
        still_for: 0,
        called_off: 0,
        fetcher: None,
        other_copy: None,
        handed_over: BTreeMap::new(),
        root: None,
    };
    let begun = supervisor.begin(&plan, is_arriving).map_err(|error| error.to_string());
    let ended = supervisor.tell(&FromSupervisor::Begun(begun)).and_then(|()| supervisor.obey());
    // Before the plumbing closes, which the program would take for the end of its input.
    supervisor.namespaces.kill_all();
    ended
}

struct Supervisor {
    socket: SupervisorSocket,
    namespaces: Namespaces,
    /// Readable when a child has changed state.
    alarm: UnixStream,
    user: User,
    paths: Paths,
    /// Where the program was started.
    directory: PathBuf,
    sequel: Sequel,
    scratch: Option<Scratch>,
    writes: Option<Writes>,
    writes_read_at: Instant,
    /// What CRIU has found out about this machine, if it has run here.
    findings: Bytes,
    clocks: Clocks,
    devices: Devices,
    threads: Threads,
    short_calls: ShortCalls,
    plumbing: Plumbing,
    declared: Declarations,
    network: Option<Network>,
    /// The node's answer to the list of the program's connections, before a dump.
    settled: Option<(u64, Result<Vec<u64>, String>)>,
    orders: VecDeque<ToSupervisor>,
    /// The children that work on a move, and how each has ended.
    tools: HashMap<Pid, Option<WaitStatus>>,
    /// The files that came with `ToSupervisor::Arrive`.
    arrival: Vec<OwnedFd>,
    dumper: Option<WaitingDumper>,
    /// Freeing its images takes milliseconds, so that is put off until the program runs again.
    restorer: Option<Criu>,
    /// The program is stopped meanwhile.
    is_criu_at_work: bool,
    /// The latest dump for which the node leaves the pipes alone.
    still_for: u64,
    /// The latest dump that is no longer wanted.
    called_off: u64,
    /// The target's tunnel, and the dump that it has come for.
    fetcher: Option<(u64, OwnedFd)>,
    /// The other copy of a program whose locks were handed over.
    other_copy: Option<OtherCopy>,
    handed_over: BTreeMap<String, PathBuf>,
    root: Option<Root>,
}

/// The program's first process, which leads its session.
#[derive(Clone, Copy)]
struct Root {
    pid: Pid,
    exited: bool,
}

impl Supervisor {
    /// Starts the program, or waits for it to arrive and restores it.
    fn begin(&mut self, plan: &Plan, is_arriving: bool) -> io::Result<()> {
        self.provide_sockets(plan)?;
        if !is_arriving {
            let streams = self.plumb(plan, &[])?;
            self.namespaces.scatter_pids();
            let shared = self.paths.shared().iter().map(PathBuf::as_path);
            self.devices = Devices::of(shared.chain(self.scratch.iter().map(Scratch::path)));
            self.install_preload(plan)?;
            let pid = start::start(plan, &self.user, self.environment(plan), streams)?;
            self.root = Some(Root { pid, exited: false });
            return Ok(());
        }
        // Whatever is slow about CRIU's first use here is done before the freeze.
        self.criu(arrival::memory_available()?)?.can_wait();
        self.tell(&FromSupervisor::Expecting)?;
        while self.arrival.is_empty() {
            self.watch(&[], None)?;
        }
        let files = std::mem::take(&mut self.arrival);
        let [image, tunnel]: [OwnedFd; 2] = files.try_into().map_err(|_| Errno::MFILE)?;
        let mut encoded = Vec::new();
        File::from(image).read_to_end(&mut encoded)?;
        let Image { tree, piped } = driftline_codec::decode(&encoded).map_err(io::Error::other)?;
        let streams = self.plumb(plan, &piped)?;
        let Some(tree) = tree else { return Ok(()) };
        self.devices = tree.devices.clone();
        self.short_calls.noted = tree.short_calls.clone();
        self.install_preload(plan)?;
        self.arrive(&tree, streams, tunnel)
    }

    fn provide_sockets(&mut self, plan: &Plan) -> io::Result<()> {
        let device = plan.has_network().then(|| self.make_network()).transpose()?;
        let (declared, listeners) =
            Declarations::mount(&plan.sockets.paths, self.scratch.as_ref(), &self.user)?;
        self.writes.iter_mut().for_each(|writes| writes.ignore(declared.private()));
        self.declared = declared;
        let Some(device) = device else { return Ok(()) };
        let files: Vec<_> = listeners.iter().chain([&device]).map(AsFd::as_fd).collect();
        self.socket.send(&FromSupervisor::Networked, &files)
    }

    fn install_preload(&self, plan: &Plan) -> io::Result<()> {
        let Some(scratch) = &self.scratch else { return Ok(()) };
        preload::install(&plan.preload, &scratch.preload(), &self.devices.exchanges())
    }

    fn environment(&self, plan: &Plan) -> Vec<(OsString, OsString)> {
        let mut environment = plan.environment.clone();
        preload::set(&mut environment, self.scratch.as_ref().map(Scratch::preload).as_deref());
        // A directory that the caller chose and that all nodes share is as good, and may be larger.
        let theirs = plan.environment.iter().find(|(name, _)| name == "TMPDIR");
        let is_kept = theirs.is_some_and(|(_, path)| self.paths.is_shared(path.as_ref()));
        let ours = self.scratch.as_ref().filter(|_| !is_kept).map(Scratch::tmpdir);
        environment.extend(ours.map(|path| ("TMPDIR".into(), path.into())));
        environment
    }

    /// Returns the program's ends.
    fn plumb(&mut self, plan: &Plan, piped: &[Bytes]) -> io::Result<Vec<OwnedFd>> {
        let plumbed =
            FromSupervisor::Plumbed { supervisor: rustix::process::getpid().as_raw_pid() };
        let hand_over = |ends: &[BorrowedFd]| self.socket.send(&plumbed, ends);
        self.plumbing.lay(plan, &self.user.run_as.owner, &self.declared.fifos(), piped, hand_over)
    }

    fn obey(&mut self) -> io::Result<()> {
        loop {
            match self.orders.pop_front() {
                Some(ToSupervisor::Signal(signal)) => {
                    self.other_copy.take().into_iter().for_each(OtherCopy::outlive);
                    let send = || {
                        self.root.into_iter().for_each(|it| self.namespaces.signal(it.pid, signal))
                    };
                    self.short_calls.resume(|_| signal == libc::SIGCONT, send);
                    self.restorer = None;
                }
                Some(ToSupervisor::KillAll) => self.namespaces.kill_all(),
                Some(ToSupervisor::EndInput(stream)) => self.plumbing.end_input(stream),
                Some(ToSupervisor::Dial { path, connection }) => self.dial(path, connection)?,
                Some(ToSupervisor::ExpectDump) => {
                    self.expect_dump().unwrap_or_else(|_| self.dismiss_dumper())
                }
                Some(ToSupervisor::Dump { attempt }) => self.depart(attempt)?,
                _ => {
                    self.fetcher = None;
                    let left = self.dumper.as_ref().map(|it| it.until - Instant::now());
                    if left.is_some_and(|it| it.is_zero()) {
                        self.dismiss_dumper();
                    }
                    let again = self.plumbing.show_ends();
                    self.watch(&[], left.into_iter().chain(again).min())?;
                }
            }
        }
    }

    /// Waits for news or for one of the files, does what cannot be put off, and queues the other
    /// orders. Returns the places of the files that are ready. Fails if the node closes their socket.
    fn watch(
        &mut self,
        files: &[(BorrowedFd, PollFlags)],
        timeout: Option<Duration>,
    ) -> io::Result<Vec<usize>> {
        let ours = [self.socket.as_fd(), self.alarm.as_fd()].map(|it| (it, PollFlags::IN));
        let all = ours.iter().chain(files);
        let mut watched: Vec<_> = all.map(|(file, ready)| PollFd::new(file, *ready)).collect();
        let timeout = timeout.or(self.writes.as_ref().map(|_| WRITES_READ_EVERY));
        let timeout = timeout.and_then(|it| Timespec::try_from(it).ok());
        rustix::io::retry_on_intr(|| poll(&mut watched, timeout.as_ref()))?;
        let is_ready: Vec<_> = watched.iter().map(|it| !it.revents().is_empty()).collect();
        if is_ready[0] {
            self.hear_node()?;
        }
        if is_ready[1] {
            rustix::io::read(&self.alarm, &mut [0; 256]).ok();
            self.reap()?;
        }
        if let Some(writes) = &mut self.writes
            && self.writes_read_at.elapsed() >= WRITES_READ_EVERY
        {
            self.writes_read_at = Instant::now();
            writes.catch_up()?;
        }
        Ok((0..files.len()).filter(|index| is_ready[index + 2]).collect())
    }

    fn hear_node(&mut self) -> io::Result<()> {
        while let Some((order, mut files)) = self.socket.receive()? {
            match order {
                ToSupervisor::Prepare(failure) => {
                    self.threads.prepare(failure);
                    self.tell(&FromSupervisor::Ready(failure))?;
                }
                ToSupervisor::Disguise { stream, thread } => {
                    // CRIU must see what the files are.
                    if !self.is_criu_at_work {
                        self.threads.disguise(thread);
                    }
                    self.tell(&FromSupervisor::Disguising { stream })?;
                }
                ToSupervisor::Arrive => self.arrival = files,
                ToSupervisor::Mended(thread) => self.threads.release(thread),
                ToSupervisor::Still { attempt } => self.still_for = attempt,
                ToSupervisor::Send { attempt } => {
                    self.fetcher = files.pop().map(|it| (attempt, it))
                }
                ToSupervisor::Settled { attempt, result } => self.settled = Some((attempt, result)),
                ToSupervisor::CallOff { attempt } => self.called_off = attempt,
                order => self.orders.push_back(order),
            }
        }
        Ok(())
    }

    fn reap(&mut self) -> io::Result<()> {
        while let Ok(Some((pid, status))) = rustix::process::wait(WaitOptions::NOHANG) {
            if let Some(mend) = self.threads.on_change(pid, status) {
                self.tell(&FromSupervisor::CutShortWrite(mend))?;
            }
            self.short_calls.on_change(pid.as_raw_pid(), status);
            if self.namespaces.guest.take_if(|guest| *guest == pid).is_some() {
                self.dumper = None;
            }
            self.tools.entry(pid).and_modify(|ended| *ended = Some(status));
            let code = status.exit_status().or(status.terminating_signal().map(|it| 128 + it));
            if let (Some(code), Some(root)) =
                (code, self.root.as_mut().filter(|it| it.pid == pid && !it.exited))
            {
                root.exited = true;
                if let (Sequel::Follows, Some(writes)) = (&self.sequel, &mut self.writes)
                    && let Err(why) = writes.check(&self.user, &self.paths)
                {
                    self.tell(&FromSupervisor::Bound(why.to_string()))?;
                }
                self.tell(&FromSupervisor::Exited(code as u8))?;
            }
        }
        Ok(())
    }

    /// Starts a tool. It is `reap` that waits for it.
    fn spawn(&mut self, command: &mut Command) -> io::Result<Child> {
        let child = command.spawn().map_err(|error| {
            io::Error::other(format!("cannot run {}: {error}", command.get_program().display()))
        })?;
        self.tools.insert(Pid::from_child(&child), None);
        Ok(child)
    }

    /// `None` while the tool runs.
    fn has_succeeded(&self, tool: Pid) -> Option<bool> {
        Some((*self.tools.get(&tool)?)?.exit_status() == Some(0))
    }

    fn learn_from(&mut self, criu: &Criu) -> io::Result<()> {
        let Some(findings) = criu.findings().filter(|it| *it != self.findings) else {
            return Ok(());
        };
        self.findings = findings.clone();
        self.tell(&FromSupervisor::Findings(findings))
    }

    fn tell(&self, message: &FromSupervisor) -> io::Result<()> {
        self.socket.send(message, &[])
    }
}

//! The process that is a program's parent during one stay on one node.
//!
//! It has one thread, and ends only when the node lets go of the leash. It takes the program along.

pub(crate) mod adopter;
pub(crate) mod cell;
pub(crate) mod charges;
pub(crate) mod disguise;
pub(crate) mod filter;
mod go_lookups;
pub(crate) mod group_signals;
pub(crate) mod host_name;
pub(crate) mod inquiry;
pub(crate) mod kernel;
pub(crate) mod lease;
pub(crate) mod maker;
pub(crate) mod output_openings;
pub(crate) mod owners;
pub(crate) mod pids;
mod pipeline;
pub(crate) mod plumbing;
pub(crate) mod preload;
pub(crate) mod proc_lookups;
pub(crate) mod reserved_ids;
pub(crate) mod rings;
mod signalling;
pub(crate) mod size_limit;
pub(crate) mod start;
pub(crate) mod user;

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use bytes::Bytes;
use driftline_twin::trace;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::process::{
    DumpableBehavior, Pid, WaitOptions, WaitStatus, geteuid, getpid, set_dumpable_behavior,
};

use self::cell::Cell;
use self::group_signals::GroupCalls;
use self::lease::Lease;
use self::pids::Pids;
use self::plumbing::Plumbing;
use self::preload::Installed;
use self::trace::Thread;
use self::user::User;
use crate::files::activity::Observer;
use crate::files::announcements::Announcements;
use crate::files::copies::Digests;
use crate::files::devices::Devices;
use crate::files::hosts::Hosts;
use crate::files::inodes::Asides;
use crate::files::lock_table::NodesProc;
use crate::files::locks::{Twin, Venue};
use crate::files::mask::Mask;
use crate::files::safekeeping::Safekeeping;
use crate::files::scratch::Scratch;
use crate::files::sight::Sight;
use crate::files::stdin_file::Stdin;
use crate::files::writes::Writes;
use crate::files::{hosts, remote_caches};
use crate::moving::criu::Criu;
use crate::moving::guard::Guards;
use crate::moving::inventory::{Clerk, Inventory};
use crate::moving::past::Past;
use crate::moving::piped::PipeCopier;
use crate::moving::precopy::Precopy;
use crate::moving::start_times::Births;
use crate::moving::threads::Threads;
use crate::moving::{criu, departure, uncarried};
use crate::protocol::leash::{Begin, FromWarden, Image, Leash, STAYS_VARIABLE, ToWarden};
use crate::sockets::Sockets;
use crate::sockets::sender::Sender;
use crate::{Input, Paths, Plan};

/// Every process of the machine adds to the queue of writes, so it is read by the clock.
const WRITES_READ_EVERY: Duration = Duration::from_millis(250);
/// How many more changes of its children than it has traced threads the warden takes in at a time.
const REAP_TURNS: usize = 64;

/// Serves the node at the other end of standard input. The process must have no other thread.
pub fn attend() -> io::Result<()> {
    if Sender::become_if_asked()? {
        return Ok(());
    }
    // The tools run as the program's user, and must not have the node's terminal.
    rustix::process::setsid()?;
    driftline_node::memory::rank_as_helper();
    if geteuid().is_root() {
        // CRIU may trace whatever is in the stage's user namespace, as the init is. It may not if
        // that cannot be dumped and has its memory from outside.
        set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    }
    let nodes_proc = NodesProc::open()?;
    let cell = Cell::enter(std::env::var_os(STAYS_VARIABLE).is_some_and(|it| it == "true"))?;
    let leash = Leash::new(io::stdin().as_fd().try_clone_to_owned()?);
    match serve(leash, cell, nodes_proc) {
        Err(error) if matches!(error.kind(), ErrorKind::UnexpectedEof | ErrorKind::BrokenPipe) => {
            Ok(())
        }
        ended => ended,
    }
}

fn serve(leash: Leash, mut cell: Cell, nodes_proc: NodesProc) -> io::Result<()> {
    let (Begin { plan, host_name, warrant, paths, findings, has_other_machines }, files) =
        leash.await_message()?;
    let settle = || {
        let user = User::new(warrant, cell.user_namespace.take())?;
        let sight = Sight::new(&plan, &paths)?;
        sight.iter().try_for_each(|it| it.check_start(&plan))?;
        let mut scratch = Scratch::mount(&cell, &user, &host_name, &plan)?;
        let mask =
            sight.as_ref().map_or(Ok(None), |it| Mask::mount(it, &plan, &mut cell, &user))?;
        scratch.iter_mut().try_for_each(|it| it.cover_places(&user, &plan, &paths))?;
        let hosts = scratch.as_ref().map(|it| Hosts::new(it.path(), &host_name));
        let hosts = hosts.transpose().map_err(|error| {
            io::Error::other(format!("cannot give it a host name of its own: {error}"))
        })?;
        io::Result::Ok((user, scratch, hosts, sight, mask))
    };
    let (user, scratch, hosts, sight, mask) = match settle() {
        Ok(settled) => settled,
        Err(error) => return leash.send_now(&FromWarden::Begun(Err(error.to_string())), &[]),
    };
    let (alarm, bell) = UnixStream::pair()?;
    alarm.set_nonblocking(true)?;
    signal_hook::low_level::pipe::register(libc::SIGCHLD, bell)?;
    let mut warden = Warden {
        writes: Writes::watch(
            &paths,
            sight,
            scratch.as_ref().map(Scratch::path),
            &nodes_proc.roots(),
            &user,
        )?,
        writes_read_at: Instant::now(),
        safekeeping: Safekeeping::new(host_name.tag, scratch.as_ref(), &plan, &paths),
        directory: plan.directory.clone().into(),
        threads: Threads::new(user.confined_ids()),
        sockets: Sockets::new(&plan, cell.check_movable().is_ok() && criu::overlooks_filter()),
        has_adopter: cell.has_namespaces()
            && plan.input != Input::Listener
            && plan.port().is_none(),
        unvouched: Vec::new(),
        births: Births::new(&cell),
        leash,
        cell,
        nodes_proc,
        alarm,
        user,
        paths,
        scratch,
        hosts,
        mask,
        findings,
        devices: Devices::default(),
        mounts: BTreeSet::new(),
        past: Past::default(),
        guards: Guards::default(),
        plumbing: Plumbing::default(),
        stdin: Stdin::default(),
        observer: Observer::default(),
        announcements: Announcements::default(),
        calls: None,
        pids: Pids::new(plan.unknown_pids, has_other_machines),
        is_in_pipeline: plan.place_in_pipeline.is_some(),
        is_of_job: plan.job.is_some(),
        group_calls: GroupCalls::default(),
        rings: rings::Rings::new(&plan),
        shared_memory: BTreeSet::new(),
        orders: VecDeque::new(),
        tools: HashMap::new(),
        pipe_copier: None,
        still_for: 0,
        called_off: 0,
        fetcher: None,
        precopy: None,
        has_state: false,
        asides: Asides::default(),
        twins_tunnel: None,
        digests: Digests::default(),
        twin: None,
        venue: None,
        handed_over: BTreeMap::new(),
        root: None,
        lease: Lease::new(),
        is_empty: false,
        charges_at_start: None,
    };
    let has_arrived = !files.is_empty();
    let _kept = plan.is_metered.then(|| warden.user.warrant.keep_cgroup());
    let begun = warden.begin(&plan, files).map_err(|error| error.to_string());
    plan.is_metered.then(|| warden.start_meter(has_arrived));
    let ended = warden.tell(&FromWarden::Begun(begun)).and_then(|()| warden.obey());
    // Before the plumbing closes, which the program would take for the end of its input.
    warden.cell.kill_all();
    ended
}

pub(crate) struct Warden {
    pub(crate) leash: Leash,
    pub(crate) cell: Cell,
    pub(crate) nodes_proc: NodesProc,
    /// Readable when a child has changed state.
    alarm: UnixStream,
    pub(crate) user: User,
    pub(crate) paths: Paths,
    /// Where the program was started.
    pub(crate) directory: PathBuf,
    pub(crate) scratch: Option<Scratch>,
    pub(crate) hosts: Option<Hosts>,
    pub(crate) mask: Option<Mask>,
    pub(crate) safekeeping: Safekeeping,
    pub(crate) writes: Option<Writes>,
    writes_read_at: Instant,
    /// What CRIU has found out about this machine, if it has run here.
    pub(crate) findings: Bytes,
    pub(crate) devices: Devices,
    /// What was mounted before the program began.
    pub(crate) mounts: BTreeSet<String>,
    pub(crate) threads: Threads,
    pub(crate) past: Past,
    pub(crate) births: Births,
    /// The program has these from before a dump until it is released.
    pub(crate) guards: Guards,
    pub(crate) plumbing: Plumbing,
    pub(crate) stdin: Stdin,
    pub(crate) calls: Option<filter::Listener>,
    pub(crate) pids: Pids,
    /// Its line has other stages.
    is_in_pipeline: bool,
    is_of_job: bool,
    group_calls: GroupCalls,
    rings: rings::Rings,
    pub(crate) sockets: Sockets,
    /// See `holdings::shared_memory`.
    pub(crate) shared_memory: BTreeSet<String>,
    pub(crate) observer: Observer,
    pub(crate) announcements: Announcements,
    pub(crate) orders: VecDeque<ToWarden>,
    /// The children that work on a move, and how each has ended.
    pub(crate) tools: HashMap<Pid, Option<WaitStatus>>,
    pub(crate) pipe_copier: Option<PipeCopier>,
    /// The latest dump for which the node leaves the pipes alone.
    pub(crate) still_for: u64,
    /// The latest dump that is no longer wanted.
    pub(crate) called_off: u64,
    /// The target's tunnel, and the dump that it has come for.
    pub(crate) fetcher: Option<(u64, OwnedFd)>,
    /// From the start of a move by a twin until that is called off.
    pub(crate) precopy: Option<Precopy>,
    /// See `ToWarden::Arrive`.
    pub(crate) has_state: bool,
    pub(crate) asides: Asides,
    /// Until the program goes on here.
    pub(crate) twins_tunnel: Option<OwnedFd>,
    pub(crate) digests: Digests,
    /// The other copy of a program whose locks were handed over.
    pub(crate) twin: Option<Twin>,
    pub(crate) venue: Option<Venue>,
    pub(crate) handed_over: BTreeMap<String, PathBuf>,
    pub(crate) root: Option<Root>,
    /// The root is an `adopter`. A service's worker has none.
    has_adopter: bool,
    /// The outputs that the program has closed by ending, while its adopter has yet to exit.
    unvouched: Vec<FromWarden>,
    pub(crate) lease: Lease,
    /// The node has been told that nothing is left of the program.
    pub(crate) is_empty: bool,
    /// If the program is metered.
    charges_at_start: Option<driftline_node::Charges>,
}

/// The program's first process.
#[derive(Clone, Copy)]
pub(crate) struct Root {
    pub(crate) pid: Pid,
    /// The process group that it began in.
    pub(crate) group: Pid,
    pub(crate) exited: bool,
}

impl Warden {
    /// Starts the program or, given a tunnel and perhaps an image, restores it.
    fn begin(&mut self, plan: &Plan, files: Vec<OwnedFd>) -> io::Result<()> {
        self.arm_safekeeping(!files.is_empty())?;
        // A worker starts its program for each connection, and is no later step of anybody's work.
        if !(files.is_empty() && plan.input == Input::Listener) {
            self.drop_remote_caches()?;
        }
        self.observe(plan, !files.is_empty())?;
        if files.is_empty() {
            return self.start(plan);
        }
        let files = match <[_; 1]>::try_from(files) {
            Ok([tunnel]) => return self.build_twin(plan, tunnel),
            Err(files) => files,
        };
        let [image, tunnel]: [OwnedFd; 2] = files.try_into().map_err(|_| Errno::MFILE)?;
        let mut encoded = Vec::new();
        File::from(image).read_to_end(&mut encoded)?;
        let Image { tree, piped } = driftline_codec::decode(&encoded).map_err(io::Error::other)?;
        let streams = self.plumb(plan)?;
        self.plumbing.fill(&self.user.warrant.owner, &piped)?;
        let Some(tree) = tree else {
            self.plumbing.covers.clear();
            return Ok(());
        };
        self.devices = tree.devices.clone();
        let library = self.install_preload(plan, true)?;
        self.arrive(&tree, streams, tunnel, library)
    }

    pub(crate) fn tmpdir(&self) -> io::Result<PathBuf> {
        self.scratch
            .as_ref()
            .map(Scratch::tmpdir)
            .ok_or_else(|| io::Error::other("it has no $TMPDIR"))
    }

    pub(crate) fn drop_remote_caches(&self) -> io::Result<()> {
        if !geteuid().is_root() {
            return Ok(());
        }
        let (all, owner) = (self.nodes_proc.path(""), &self.user.warrant.owner);
        self.among_strangers(|| {
            remote_caches::drop_all(&["/proc/self".into()], all.as_ref(), &self.paths, owner)
        })
    }

    pub(crate) fn install_preload(
        &self,
        plan: &Plan,
        has_moved: bool,
    ) -> io::Result<Option<Installed>> {
        let Some(scratch) = &self.scratch else { return Ok(None) };
        // The paths may be another node's word.
        let exchanges = self.user.with_file_rights(|| self.devices.exchanges());
        let device = has_moved.then_some(scratch.path().metadata()?.dev());
        if self.has_adopter {
            preload::install(&plan.preload, &scratch.adopter(), Path::new(""), &[], None)?;
        }
        preload::install(
            &plan.preload,
            &scratch.preload(),
            &scratch.programs_tmpdir(),
            &exchanges,
            device,
        )
        .map(Some)
    }

    /// The program must be held.
    pub(crate) fn take_inventory(&self) -> io::Result<Inventory> {
        let clerk = Clerk {
            paths: &self.paths,
            scratch: self.scratch.as_ref(),
            streams: &self.plumbing.names(),
            handed_over: &self.handed_over,
        };
        clerk.take(self.cell.processes()?)
    }

    /// Returns the program's ends.
    pub(crate) fn plumb(&mut self, plan: &Plan) -> io::Result<Vec<OwnedFd>> {
        self.plumb_and_keep_roots(plan).inspect(|_| self.plumbing.roots.clear())
    }

    /// See `Plumbing::roots`.
    fn plumb_and_keep_roots(&mut self, plan: &Plan) -> io::Result<Vec<OwnedFd>> {
        let hand_over = |ends: &[BorrowedFd]| {
            // If these closed with the node, a read would fail before the program could be killed.
            let inputs =
                plan.ports().into_iter().zip(ends).filter(|(it, _)| it.is_input && it.is_fused);
            self.cell.keep_open(&Vec::from_iter(inputs.map(|(_, &device)| device)))?;
            let warden = self.cell.has_namespaces().then(|| getpid().as_raw_pid());
            self.leash.send_now(&FromWarden::Plumbed { warden }, ends)
        };
        if let Some(writes) = &mut self.writes {
            plan.fifos.values().for_each(|path| writes.overlook(path.as_ref()));
        }
        let ends =
            self.plumbing.lay(plan, &self.user.warrant.owner, self.scratch.as_ref(), hand_over)?;
        self.mounts = uncarried::own_mounts()?;
        Ok(ends)
    }

    fn obey(&mut self) -> io::Result<()> {
        loop {
            self.enforce_lease()?;
            match self.orders.pop_front() {
                Some(ToWarden::CopyAhead { attempt }) => self.copy_ahead(attempt)?,
                Some(ToWarden::Dump { attempt }) => self.depart(attempt)?,
                Some(order) => self.carry_out(order)?,
                None => {
                    self.fetcher = None;
                    if !self.has_twin() {
                        self.dismiss_pipe_copier();
                    }
                    self.idle()?;
                }
            }
        }
    }

    /// For the orders that begin no move.
    pub(crate) fn carry_out(&mut self, order: ToWarden) -> io::Result<()> {
        match order {
            ToWarden::Signal(signal) => self.signal_stage(signal),
            ToWarden::SignalGroup(it) => {
                if it.is_from_outside() {
                    self.signal_stage(it.signal);
                } else {
                    self.signal_group(it.signal);
                }
                self.tell(&FromWarden::GroupSignalled(it))?;
            }
            ToWarden::GroupSignalDelivered => self.release_group_calls(1),
            ToWarden::TerminateAll => self.terminate_all(),
            ToWarden::KillAll => self.cell.kill_program(),
            ToWarden::Inspect => self.inspect()?,
            ToWarden::InspectPipeline(new) => self.inspect_pipeline(new)?,
            ToWarden::KeepFiles => self.keep_files()?,
            ToWarden::GrantLease => self.replace_lease(Lease::new())?,
            ToWarden::EndLease => {
                self.on_announced(u64::MAX);
                self.release_group_calls(usize::MAX);
                self.replace_lease(Lease::Unlimited)?;
            }
            ToWarden::Resume => {
                self.resume_sockets()?;
                self.venue = None;
                self.twin.take_if(|it| it.is_urgent).into_iter().for_each(Twin::outlive);
                self.tell(&FromWarden::Resumed)?;
                self.release_if_leased()?;
                self.twins_tunnel = None;
            }
            ToWarden::Vouch { stream: 0 } if self.plumbing.has_unread_input() => {}
            ToWarden::Vouch { stream } => self.vouch(FromWarden::Vouched { stream })?,
            ToWarden::Sockets(order) => self.obey_for_sockets(order)?,
            ToWarden::EndInput => self.plumbing.end_input(),
            _ => {}
        }
        Ok(())
    }

    /// Waits for news. Whether anything still holds standard input matters once the first process has gone.
    fn idle(&mut self) -> io::Result<()> {
        let is_outlived = self.root.is_some_and(|root| root.exited) && !self.is_empty;
        let input = if is_outlived { self.plumbing.input_writer()? } else { None };
        let mut watched = Vec::from_iter(input.iter().map(|it| (it.as_fd(), PollFlags::empty())));
        self.reset_lost_unix()?;
        let exits = self.sockets.exits(&self.cell)?;
        watched.extend(exits.iter().map(|it| (it.as_fd(), PollFlags::IN)));
        let venue = self.venue.take();
        watched.extend(venue.iter().map(|it| (it.listener.as_fd(), PollFlags::IN)));
        let read_writes_in = self.writes.as_ref().map(|_| WRITES_READ_EVERY);
        let timeout = self.lease.time_left().into_iter().chain(read_writes_in);
        let ready = self.watch(&watched, timeout.chain([hosts::LOOK_EVERY]).min())?;
        self.pids.look_if_due();
        self.births.look_if_due(&self.cell);
        self.follow_hosts(false);
        if let Some(venue) = venue {
            match venue.greet(&mut departure::Attempt(self, venue.attempt)) {
                Some(twin) => self.twin = Some(twin),
                None => self.venue = Some(venue),
            }
        }
        if exits.is_some() && ready.contains(&input.iter().len()) {
            self.report_crashes()?;
        }
        if !ready.contains(&0) || input.is_none() {
            return Ok(());
        }
        self.plumbing.drop_input();
        self.tell(&FromWarden::InputClosed)
    }

    /// If the first process has ended, the node hears its status before this word.
    pub(crate) fn vouch(&mut self, word: FromWarden) -> io::Result<()> {
        self.await_exit_in_progress()?;
        let has_ended = |it: Pid| cell::is_exiting(it) || Thread(it.as_raw_pid()).state().is_none();
        // The adopter may be stopped, so it is not waited for.
        if self.root.is_some_and(|root| !root.exited && has_ended(self.first_process(root))) {
            self.unvouched.push(word);
            return Ok(());
        }
        self.tell(&word)
    }

    pub(crate) fn first_process(&self, root: Root) -> Pid {
        if self.has_adopter { adopter::program_of(root.pid) } else { root.pid }
    }

    /// A process closes its files a moment before its parent can learn how it ended.
    pub(crate) fn await_exit_in_progress(&mut self) -> io::Result<()> {
        while self.root.is_some_and(|root| !root.exited && cell::is_exiting(root.pid)) {
            self.watch(&[], None)?;
        }
        Ok(())
    }

    /// Waits for news or for one of the files, does what cannot be put off, and queues the other
    /// orders. Returns the places of the files that are ready. Fails if the leash is let go.
    pub(crate) fn watch(
        &mut self,
        files: &[(BorrowedFd, PollFlags)],
        timeout: Option<Duration>,
    ) -> io::Result<Vec<usize>> {
        let ours = [self.leash.as_fd(), self.alarm.as_fd()].map(|it| (it, PollFlags::IN));
        let calls = self.calls.as_ref().map(|it| (it.as_fd(), PollFlags::IN));
        let all = ours.iter().chain(files).chain(&calls);
        let mut watched: Vec<_> = all.map(|(file, ready)| PollFd::new(file, *ready)).collect();
        let is_behind = self.writes.as_ref().is_some_and(Writes::is_behind);
        let timeout = is_behind.then_some(Duration::ZERO).or(timeout);
        let timeout = timeout.or(self.writes.as_ref().map(|_| WRITES_READ_EVERY));
        let timeout = timeout.into_iter().chain(self.threads.until_alarm());
        let timeout = timeout.chain(self.sockets.until_look()).min();
        let timeout = timeout.and_then(|it| Timespec::try_from(it).ok());
        rustix::io::retry_on_intr(|| poll(&mut watched, timeout.as_ref()))?;
        let is_ready: Vec<_> = watched.iter().map(|it| !it.revents().is_empty()).collect();
        if is_ready.get(files.len() + 2) == Some(&true) {
            self.answer_call()?;
        }
        if is_ready[0] {
            self.hear_node()?;
        }
        if is_ready[1] {
            rustix::io::read(&self.alarm, &mut [0; 256]).ok();
            self.reap()?;
        }
        self.threads.ring_alarms();
        self.look_at_backlog()?;
        if let Some(writes) = &mut self.writes
            && (is_behind || self.writes_read_at.elapsed() >= WRITES_READ_EVERY)
        {
            self.writes_read_at = Instant::now();
            writes.read_some()?;
        }
        Ok((0..files.len()).filter(|index| is_ready[index + 2]).collect())
    }

    fn hear_node(&mut self) -> io::Result<()> {
        while let Some((order, mut files)) = self.leash.receive()? {
            match order {
                ToWarden::Prepare(failure) => {
                    let failure = self.threads.prepare(failure);
                    self.tell(&FromWarden::Ready(failure))?;
                }
                ToWarden::Stat(stat) => {
                    // While the program is being dumped or restored, it is CRIU that asks.
                    let is_programs = self.root.is_some() && !self.threads.has_parked();
                    if is_programs && disguise::is_needed(Thread(stat.thread)) {
                        self.threads.stop_after_call(Thread(stat.thread));
                    }
                    self.tell(&FromWarden::Describe(stat))?;
                }
                ToWarden::Identify(asked) => {
                    if asked.part_bytes > 0 {
                        self.before_write()?;
                    }
                    inquiry::answer(asked, &self.leash)?;
                }
                ToWarden::Renew { is_late, has_other_machines } => {
                    self.pids.has_other_machines = has_other_machines;
                    self.lease.renew(is_late);
                    self.report_activity()?;
                }
                ToWarden::FindOpenings { attempt, streams } => {
                    let holders = self.find_clients_openings(&streams);
                    self.tell(&FromWarden::FoundOpenings { attempt, holders })?;
                }
                ToWarden::MarkOpenings(holders) => self.mark_clients_openings(&holders),
                ToWarden::Announced(last) => self.on_announced(last),
                ToWarden::Arrive => self.has_state = true,
                ToWarden::Mended(thread) => self.threads.on_mended(thread),
                ToWarden::Still { attempt } => self.still_for = attempt,
                ToWarden::Send { attempt } => self.fetcher = files.pop().map(|it| (attempt, it)),
                ToWarden::CallOff { attempt } => self.called_off = attempt,
                ToWarden::Sockets(order) => {
                    let later = self.hear_of_sockets(order, files)?;
                    self.orders.extend(later.map(ToWarden::Sockets));
                }
                order => self.orders.push_back(order),
            }
        }
        Ok(())
    }

    pub(crate) fn reap(&mut self) -> io::Result<()> {
        // Threads that stop at each call come back at once, and `wait` always prefers the same ones.
        let running = self.threads.running();
        let mut turns = if running.is_empty() { usize::MAX } else { running.len() + REAP_TURNS };
        while turns > 0 && self.reap_one(None)? {
            turns -= 1;
        }
        if turns == 0 {
            let others = self.tools.keys().copied().chain(self.root.map(|it| it.pid));
            let all = running.into_iter().filter_map(|it| Pid::from_raw(it.0)).chain(others);
            for pid in all.collect::<Vec<_>>() {
                self.reap_one(Some(pid))?;
            }
            signal_hook::low_level::raise(libc::SIGCHLD)?;
        }
        self.threads.dismiss_escorts();
        let dead = std::mem::take(&mut self.threads.dead);
        if !dead.is_empty() {
            self.tell(&FromWarden::Died(dead))?;
        }
        if !self.is_empty
            && self.root.is_some_and(|root| root.exited)
            && !self.cell.has_child_besides(|child| self.tools.contains_key(child))?
        {
            self.is_empty = true;
            self.report_activity()?;
            self.tell(&FromWarden::Empty)?;
        }
        Ok(())
    }

    /// Says whether that child, or any, had news.
    fn reap_one(&mut self, child: Option<Pid>) -> io::Result<bool> {
        let news = match child {
            None => rustix::process::wait(WaitOptions::NOHANG),
            child => rustix::process::waitpid(child, WaitOptions::NOHANG),
        };
        let Ok(Some((pid, status))) = news else { return Ok(false) };
        // The only tool that is traced is a CRIU that dumps.
        if status.stopped() && self.tools.get(&pid).is_some_and(Option::is_none) {
            self.guards.on_stop(Thread(pid.as_raw_pid()), status);
            return Ok(true);
        }
        if let Some(mend) = self.threads.on_change(pid, status) {
            self.tell(&FromWarden::Mend(mend))?;
        }
        self.births.check_is_not_server(pid)?;
        self.cell.helpers.retain(|&it| it != pid);
        self.tools.entry(pid).and_modify(|ended| *ended = Some(status));
        let code = status.exit_status().or(status.terminating_signal().map(|it| 128 + it));
        if let (Some(code), Some(root)) =
            (code, self.root.as_mut().filter(|it| it.pid == pid && !it.exited))
        {
            root.exited = true;
            // From now on only what the program has left running keeps its inputs open.
            self.scratch.iter().for_each(Scratch::detach_jobserver);
            self.plumbing.covers.clear();
            self.twin.take().into_iter().for_each(Twin::outlive);
            self.report_charges()?;
            self.report_exit(code as u8, status.signaled())?;
            for word in std::mem::take(&mut self.unvouched) {
                self.tell(&word)?;
            }
        }
        Ok(true)
    }

    /// Starts a tool. It is `reap` that waits for it.
    pub(crate) fn spawn(&mut self, command: &mut Command) -> io::Result<Child> {
        let child = command.spawn().map_err(|error| {
            io::Error::other(format!("cannot run {}: {error}", command.get_program().display()))
        })?;
        self.tools.insert(Pid::from_child(&child), None);
        Ok(child)
    }

    /// The same, for a tool whose work is the program's and counts against its quota.
    pub(crate) fn spawn_in_cgroup(&mut self, mut tool: Command) -> io::Result<Pid> {
        let pid = self.user.warrant.spawn_in_cgroup(&mut tool)?;
        self.tools.insert(pid, None);
        Ok(pid)
    }

    /// `None` while the tool runs.
    pub(crate) fn has_succeeded(&self, tool: Pid) -> Option<bool> {
        Some((*self.tools.get(&tool)?)?.exit_status() == Some(0))
    }

    pub(crate) fn learn_from(&mut self, criu: &Criu) -> io::Result<()> {
        let Some(findings) = criu.findings().filter(|it| *it != self.findings) else {
            return Ok(());
        };
        self.findings = findings.clone();
        self.tell(&FromWarden::Findings(findings))
    }

    pub(crate) fn tell(&self, message: &FromWarden) -> io::Result<()> {
        self.leash.send_now(message, &[])
    }
}

//! The source's side of a move: checking the program, stopping it, and dumping it into the tunnel.
//!
//! The state that the core carries is small, and leaves as soon as the program has stopped. CRIU dumps
//! while the target gets ready, and waits whenever the target does not take its pages. The program
//! stays whole and stopped throughout, so the move can be called off at any point.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::process::Stdio;
use std::time::{Duration, Instant};

use rustix::event::PollFlags;
use rustix::fs::{OFlags, statfs, syncfs};
use rustix::process::Pid;

use super::criu::Criu;
use super::early_start::WaitingDumper;
use super::holdings::{Holdings, Rules};
use super::inodes::Inodes;
use super::locks::Offer;
use super::transfer::{Copier, Destination, Part, Tunnel, Wait};
use super::tree::{Image, Tree};
use super::{Supervisor, copies, namespaces, timers};
use crate::Sequel;
use crate::supervisor_socket::{FromSupervisor, file_of};

const LOOK_EVERY: Duration = Duration::from_micros(200);
/// The parent of a `vfork` cannot stop while its child is stopped, so after this long such children
/// are continued, and the next try has twice the time.
const STOP_PATIENCE: Duration = Duration::from_millis(25);
const STOP_TRIES: u32 = 8;
/// File systems that only one kernel can have mounted, so that its cache is every node's.
const ONE_KERNELS: [i64; 5] = [
    libc::EXT4_SUPER_MAGIC,
    libc::XFS_SUPER_MAGIC,
    libc::BTRFS_SUPER_MAGIC,
    libc::TMPFS_MAGIC,
    libc::OVERLAYFS_SUPER_MAGIC,
];

/// A dump in progress.
struct Dump {
    criu: Criu,
    dumper: Pid,
    packer: Option<Pid>,
    offer: Option<Offer>,
    inodes: Inodes,
    /// The pipes into which those two write.
    pipes: Vec<(Destination, OwnedFd)>,
}

/// Waits for as long as this attempt is wanted.
struct Attempt<'a>(&'a mut Supervisor, u64);

impl Supervisor {
    /// Fails only if the program cannot go on. Any other failure refuses the move.
    pub(super) fn depart(&mut self, attempt: u64) -> io::Result<()> {
        let (image, dump) = match self.begin_dump(attempt) {
            Ok(begun) => begun,
            Err(error) => {
                self.dismiss_dumper();
                return self
                    .tell(&FromSupervisor::Dumped { attempt, result: Err(error.to_string()) });
            }
        };
        self.socket.send(&FromSupervisor::Dumped { attempt, result: Ok(()) }, &[image.as_fd()])?;
        let Some(mut dump) = dump else { return Ok(()) };
        // The target learns of a failure here from the tunnel's end, and refuses the move.
        Attempt(self, attempt).send(&mut dump).ok();
        self.wind_up(dump)
    }

    fn begin_dump(&mut self, attempt: u64) -> io::Result<(File, Option<Dump>)> {
        self.namespaces.check_movable()?;
        // Most refusals need not stop the program, but only what is found once it has stopped is sure.
        if self.dumper.is_none() {
            self.criu(super::arrival::memory_available()?)?;
            self.check()?;
        }
        self.threads.stopping = true;
        let stopped = self.stop_all();
        self.threads.stopping = false;
        stopped?;
        while self.still_for < attempt {
            self.watch(&[], None)?;
        }
        let holdings = self.check()?;
        let root = self.root.filter(|root| !root.exited).map(|root| root.pid);
        if self.namespaces.children()?.into_iter().any(|child| Some(child) != root) {
            return Err(io::Error::other(
                "it has a process whose parent has ended, and that its first process could not adopt; \
                 `wait` for what it starts in the background",
            ));
        }
        let far_ends = self.settle_sockets(attempt)?;
        let piped = self.plumbing.contents(&holdings.fifos_read)?;
        let Some(root) = root else { return Ok((encode(&Image { tree: None, piped })?, None)) };
        let (offer, locks) = Offer::of(&holdings)?.unzip();
        let tree = Tree {
            root: root.as_raw_pid(),
            last_pid: self.namespaces.last_pid()?,
            stream_names: self
                .plumbing
                .names()
                .into_iter()
                .filter(|it| !it.starts_with('/'))
                .collect(),
            clocks: self.clocks.read(),
            paths: self.paths.clone(),
            scratch: self.scratch.as_ref().map(|it| it.path().into()),
            memory_bytes: holdings.memory_bytes,
            copies: copies::digests(holdings.copies.iter(), &self.user),
            directories: holdings.directories.clone(),
            devices: self.devices.clone(),
            short_calls: self.short_calls.noted.clone(),
            locks,
            unix: self.describe_unix(&far_ends, &holdings)?,
        };
        self.flush_shared_files()?;
        let external = tree.external_names();
        let image = encode(&Image { tree: Some(tree), piped })?;
        Ok((image, Some(Dump { offer, ..self.spawn_dump(root, &external, &holdings)? })))
    }

    /// Fails if a move would harm the program.
    pub(super) fn check(&mut self) -> io::Result<Holdings> {
        if let Sequel::Bound(why) = &self.sequel {
            return Err(io::Error::other(format!("an earlier stage of its list binds it: {why}")));
        }
        let rules = Rules {
            paths: &self.paths,
            scratch: self.scratch.as_ref().map(|it| it.path()),
            has_temporary_files: self.scratch.as_ref().map_or(Ok(false), |it| it.has_files())?,
            directory: &self.directory,
            streams: &self.plumbing.names(),
            handed_over: &self.handed_over,
            declared: &self.declared,
            user: &self.user,
        };
        self.declared.check()?;
        let mut holdings = rules.check(self.namespaces.processes()?)?;
        self.writes.iter_mut().try_for_each(|writes| writes.check(&self.user, &self.paths))?;
        holdings.memory_bytes += self.scratch.as_ref().map_or(Ok(0), |it| it.used_bytes())?;
        Ok(holdings)
    }

    /// What the program wrote to a network file system may still be only in this machine's cache.
    fn flush_shared_files(&self) -> io::Result<()> {
        let is_remote = |path| statfs(path).is_ok_and(|it| !ONE_KERNELS.contains(&it.f_type));
        for path in self.paths.shared().iter().filter(|&path| is_remote(path)) {
            File::open(path).and_then(|it| Ok(syncfs(it)?)).map_err(|error| {
                io::Error::other(format!("{} could not be flushed: {error}", path.display()))
            })?;
        }
        Ok(())
    }

    fn spawn_dump(
        &mut self,
        root: Pid,
        external: &[String],
        holdings: &Holdings,
    ) -> io::Result<Dump> {
        // A CRIU that was started early was told of no external file but the streams, so it cannot
        // be used if there are more.
        if external != self.plumbing.names() || !holdings.deleted.is_empty() {
            self.dismiss_dumper();
        }
        let (criu, waiting) = match self.dumper.take() {
            Some(WaitingDumper { criu, pid, gate, .. }) => (criu, Some((pid, gate))),
            None => (self.criu(super::arrival::memory_available()?)?, None),
        };
        let mut pipes = Vec::new();
        for number in 1..=self.namespaces.processes()?.count() {
            let (name, fifo) = criu.images.divert_pages(number)?;
            pipes.push((Destination::Image(name), fifo));
        }
        let (mut packer, mut inodes, mut has_files) = (None, Inodes::default(), false);
        if let Some(scratch) = &self.scratch {
            inodes = Inodes::of(&scratch.tmpdir(), holdings.highest_inode)?;
            has_files = scratch.has_files()?;
        }
        if let Some(scratch) = self.scratch.as_ref().filter(|_| has_files) {
            let mut child = self.spawn(scratch.pack(&self.user).stdout(Stdio::piped()))?;
            pipes.extend(child.stdout.take().map(|pipe| (Destination::Scratch, pipe.into())));
            packer = Some(Pid::from_child(&child));
        }
        let dumper = match waiting {
            Some((pid, gate)) => {
                self.tools.extend(self.namespaces.guest.take().map(|pid| (pid, None)));
                gate.open();
                pid
            }
            None => Pid::from_child(&self.spawn(&mut criu.dump(
                root,
                external,
                &holdings.deleted,
            )?)?),
        };
        self.is_criu_at_work = true;
        Ok(Dump { criu, dumper, packer, offer: None, inodes, pipes })
    }

    /// CRIU has code of its own inside the program while it dumps, so it is never killed. It is made
    /// to fail, by closing each FIFO once it has opened that, and then takes its code out again.
    fn wind_up(&mut self, mut dump: Dump) -> io::Result<()> {
        while dump.is_running(self) {
            let ready = self.watch(&dump.watched(), None)?;
            ready.into_iter().rev().for_each(|index| _ = dump.pipes.remove(index));
        }
        self.is_criu_at_work = false;
        self.learn_from(&dump.criu)?;
        let status = self.tools.get(&dump.dumper).copied().flatten();
        self.tools.clear();
        match status.and_then(|it| it.terminating_signal()) {
            Some(signal) => {
                Err(io::Error::other(format!("CRIU died of signal {signal} in a dump")))
            }
            None => self.await_stopped_again().map(drop),
        }
    }

    /// CRIU ends as soon as it has told each thread to stop again, and on a busy machine a thread may
    /// not get the processor to do so for some time. If the program were continued before then,
    /// `short_calls` could not take hold of that thread, and its write would return a short count.
    pub(super) fn await_stopped_again(&mut self) -> io::Result<bool> {
        let may_be_cut_short = !self.short_calls.noted.is_empty();
        Ok(!may_be_cut_short || self.stop_within(STOP_PATIENCE * (1 << STOP_TRIES))?)
    }

    fn stop_all(&mut self) -> io::Result<()> {
        for patience in (0..STOP_TRIES).map(|tries| STOP_PATIENCE * (1 << tries)) {
            let has_stopped = self.stop_within(patience)?;
            let (threads, mut awaited): (Vec<_>, Vec<_>) =
                (self.namespaces.threads()?.collect(), Vec::new());
            for &(_, thread) in &threads {
                match namespaces::state(thread) {
                    Some(b'T') => self.short_calls.note(thread),
                    _ => awaited.extend(namespaces::children_of(thread)),
                }
            }
            if has_stopped {
                return self.reap();
            }
            awaited.retain(|&child| namespaces::state(child) == Some(b'T'));
            let is_woken =
                |it| threads.iter().any(|(pid, thread)| *thread == it && awaited.contains(pid));
            self.short_calls
                .resume(is_woken, || awaited.iter().copied().for_each(namespaces::resume));
            self.watch(&[], Some(patience / 25))?;
        }
        Err(io::Error::other("it would not stop; it may be waiting for a disk"))
    }

    fn stop_within(&mut self, patience: Duration) -> io::Result<bool> {
        let (began, mut told) = (Instant::now(), BTreeSet::new());
        while began.elapsed() < patience {
            let running = self.namespaces.running()?;
            if running.is_empty() && self.threads.is_idle() && self.short_calls.is_idle() {
                return Ok(true);
            }
            running.into_iter().filter(|&pid| told.insert(pid)).for_each(namespaces::stop);
            self.watch(&[], Some(LOOK_EVERY))?;
        }
        Ok(false)
    }
}

fn encode(image: &Image) -> io::Result<File> {
    // Only a path can fail to be encoded.
    let why = "it uses a file whose name is not UTF-8; it can move once it has closed that";
    file_of(&driftline_codec::encode(image).map_err(|_| io::Error::other(why))?)
}

impl Dump {
    fn is_running(&self, supervisor: &Supervisor) -> bool {
        self.packer
            .into_iter()
            .chain([self.dumper])
            .any(|tool| supervisor.has_succeeded(tool).is_none())
    }

    fn watched(&self) -> Vec<(BorrowedFd<'_>, PollFlags)> {
        self.pipes.iter().map(|(_, pipe)| (pipe.as_fd(), PollFlags::IN)).collect()
    }
}

impl Attempt<'_> {
    fn send(&mut self, dump: &mut Dump) -> io::Result<()> {
        if let Some(offer) = dump.offer.take() {
            self.0.other_copy = Some(offer.give(self)?);
        }
        let mut tunnel = loop {
            match self.0.fetcher.take() {
                Some((attempt, socket)) if attempt == self.1 => break Tunnel::new(socket)?,
                _ => self.watch(&[], None)?,
            };
        };
        let inodes = driftline_codec::encode(&dump.inodes).map_err(io::Error::other)?;
        tunnel.send_bytes(&Destination::Inodes, &inodes, self)?;
        self.send_pipes(dump, &mut tunnel)?;
        let result = if self.0.has_succeeded(dump.dumper) != Some(true) {
            Err(dump.criu.complaint().to_string())
        } else if dump.packer.is_some_and(|tar| self.0.has_succeeded(tar) != Some(true)) {
            Err("a file in its $TMPDIR could not be read".to_owned())
        } else {
            for pid in self.0.namespaces.processes()? {
                timers::add_missed_signals(&dump.criu.images, pid)?;
            }
            let files = dump.criu.images.names()?.into_iter().map(|name| {
                let file = dump.criu.images.open(&name, OFlags::RDONLY)?;
                Ok((Destination::Image(name), file))
            });
            tunnel.send_files(files, self)?;
            Ok(())
        };
        tunnel.send(&Part::End(result), self)
    }

    /// Until the tools have ended, and the pipes are empty.
    ///
    /// What CRIU puts in a FIFO is no copy, but the program's own pages. Once it has closed the FIFO it
    /// patches the program's code for a moment, to take its own out. So a copy counts only if the FIFO
    /// was still open after it was made, and what is left at the close waits until CRIU has ended.
    fn send_pipes(&mut self, dump: &mut Dump, tunnel: &mut Tunnel) -> io::Result<()> {
        let (mut closed, mut copier) = (Vec::new(), Copier::new()?);
        while dump.is_running(self.0) {
            for index in self.watch(&dump.watched(), None)?.into_iter().rev() {
                let (to, pipe) = &dump.pipes[index];
                match copier.take_while_open(pipe)? {
                    Some(bytes) => tunnel.send_bytes(to, bytes, self)?,
                    None => closed.push(dump.pipes.remove(index)),
                }
            }
        }
        closed.iter().chain(&dump.pipes).try_for_each(|(to, pipe)| {
            tunnel.send_piped(to, pipe, rustix::io::ioctl_fionread(pipe)? as usize, self)
        })
    }

    fn watch(
        &mut self,
        files: &[(BorrowedFd, PollFlags)],
        timeout: Option<Duration>,
    ) -> io::Result<Vec<usize>> {
        if self.0.called_off >= self.1 {
            return Err(io::Error::other("the move is off"));
        }
        self.0.watch(files, timeout)
    }
}

impl Wait for Attempt<'_> {
    fn until(&mut self, socket: BorrowedFd, ready: PollFlags) -> io::Result<()> {
        self.watch(&[(socket, ready)], None).map(drop)
    }
}

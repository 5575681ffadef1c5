//! The source's side of a move: checking the program, stopping it, and dumping it into the tunnel.
//!
//! If the program has a twin (`precopy`), that gets the rest of it, and CRIU is needed only if this fails.
//!
//! The state that the core carries is small, and leaves as soon as the program has stopped. CRIU dumps
//! while the target gets ready, and waits whenever the target does not take its pages. The program
//! stays whole and still throughout, so the move can be called off at any point.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use driftline_twin::{Portrait, ReaderlessPipes, Script, ask_usages};
use rustix::event::PollFlags;
use rustix::fs::{Mode, OFlags, open, statfs, syncfs};
use rustix::process::Pid;

use super::criu::{Criu, OWN_FILTER};
use super::guard::Tracks;
use super::holdings::Holdings;
use super::inspection::Inspection;
use super::job_control::JobControl;
use super::threads::Lot;
use super::transfer::{Copier, Part, Tunnel, Wait};
use super::{closed_waits, past, signals, uncarried};
use crate::files::attributes::Attributes;
use crate::files::inodes::Inodes;
use crate::files::linkable::Linkable;
use crate::files::locks::{Offer, Venue};
use crate::files::scratch_copy::Packer;
use crate::protocol::leash::{FromWarden, Image, Piped, Readings, SocketNews, Tree};
use crate::sockets::Loan;
use crate::supervisor::{Warden, filter};
use driftline_twin::trace::Thread;

/// File systems that only one kernel can have mounted, so that its cache is every node's.
const ONE_KERNELS: [i64; 5] = [
    libc::EXT4_SUPER_MAGIC,
    libc::XFS_SUPER_MAGIC,
    libc::BTRFS_SUPER_MAGIC,
    libc::TMPFS_MAGIC,
    libc::OVERLAYFS_SUPER_MAGIC,
];

/// A program that is held and may leave, in either way.
pub(crate) struct Stopped {
    pub tree: Tree,
    pub piped: Vec<Piped>,
    pub holdings: Holdings,
    /// It was inspected before this stop, which is enough only with the checks that a twin makes in it.
    was_inspected_ahead: bool,
    pub files: Files,
}

/// The files that the wardens carry themselves.
pub(crate) struct Files {
    offer: Option<Offer>,
    inodes: Inodes,
    /// Those of `Tree::linkable`, in its order.
    contents: Vec<OwnedFd>,
}

/// A dump in progress.
struct Dump {
    criu: Criu,
    dumper: Pid,
    files: Files,
    /// As they were before CRIU ran.
    tracks: Vec<Tracks>,
    /// The pipes into which CRIU writes, by their names in the image.
    pipes: Vec<(String, OwnedFd)>,
}

/// Waits for as long as this attempt is wanted.
pub(crate) struct Attempt<'a>(pub &'a mut Warden, pub u64);

impl Warden {
    /// Fails only if the program cannot go on. Any other failure refuses the move.
    pub(crate) fn depart(&mut self, attempt: u64) -> io::Result<()> {
        let loan = self.sockets.take_loan(attempt);
        let has_borrowed = loan.is_some();
        let stopped = self.stop(attempt, loan.unwrap_or_default());
        if has_borrowed {
            self.tell(&FromWarden::Sockets(SocketNews::Returned))?;
        }
        let begun = match stopped {
            Ok(Some(mut stopped)) if self.finish_precopy(&stopped)? => {
                self.tell_twin(|attempt, packer, tunnel| {
                    attempt.give_locks(&mut stopped.files)?;
                    attempt.send_files(&stopped.files, packer, tunnel)?;
                    tunnel.send(&Part::End(Ok(())), attempt)
                });
                self.report_charges()?;
                // The state crosses meanwhile. The target restores nothing without the readings.
                self.tell(&FromWarden::Dumped { attempt, result: Ok(()) })?;
                let readings = self.take_readings();
                self.tell_twin(|attempt, _, tunnel| tunnel.send_value(&readings?, attempt));
                return Ok(());
            }
            Ok(Some(stopped)) => self.begin_dump(stopped).map(|(image, dump)| (image, Some(dump))),
            Ok(None) => (self.await_piped())
                .and_then(|piped| Ok((Image { tree: None, piped }.to_file()?, None))),
            Err(error) => Err(error),
        };
        let (image, dump) = match begun {
            Ok(begun) => begun,
            Err(error) => {
                self.hold_parked()?;
                return self.tell(&FromWarden::Dumped { attempt, result: Err(error.to_string()) });
            }
        };
        self.report_charges()?;
        self.leash.send_now(&FromWarden::Dumped { attempt, result: Ok(()) }, &[image.as_fd()])?;
        let Some(mut dump) = dump else { return Ok(()) };
        // The target learns of a failure here from the tunnel's end, and refuses the move.
        Attempt(self, attempt).send(&mut dump).ok();
        self.wind_up(dump)
    }

    /// Most refusals need not stop the program, but only what is found once it has stopped is sure.
    pub(crate) fn check_running(&mut self) -> io::Result<Holdings> {
        self.cell.check_movable()?;
        self.lease.check_movable()?;
        self.start_pipe_copier()?;
        self.user.check_confined()?;
        closed_waits::check(&Vec::from_iter(self.cell.threads()?))?;
        self.glance()
    }

    /// `None` if the program has exited.
    fn stop(&mut self, attempt: u64, loan: Loan) -> io::Result<Option<Stopped>> {
        self.lease.check_movable()?;
        if !self.has_twin() {
            Criu::find()?;
            self.remove_rings(attempt)?;
            self.check_running()?;
        }
        let inspection = self.hold_and_catch_up()?;
        self.report_crashes()?;
        self.copy_pipes(attempt)?;
        self.report_activity()?;
        let was_inspected_ahead = inspection.is_some();
        let Inspection { holdings, settings, copies, read } =
            inspection.map_or_else(|| self.inspect_whole(), Ok)?;
        let root = self.root.filter(|root| !root.exited).map(|root| root.pid);
        if self.cell.children()?.into_iter().any(|child| Some(child) != root) {
            return Err(io::Error::other(
                "it has a process whose parent has ended, and that its first process could not adopt; \
                 `wait` for what it starts in the background",
            ));
        }
        self.root
            .iter()
            .filter(|it| !it.exited)
            .try_for_each(|&it| self.cell.check_session(it.pid, self.first_process(it)))?;
        let sockets = self.save_sockets(attempt, &holdings.sockets, loan)?;
        let Some(root) = root else { return Ok(None) };
        self.check_nothing_passed()?;
        // The threads are still held, so these are the very files that were judged.
        let (offer, locks) = Offer::of(&holdings)?.unzip();
        let (mut linkable, mut contents) = (BTreeMap::new(), Vec::new());
        for (name, (path, held)) in &holdings.linkable {
            let (file, reader) = Linkable::of(path, held, &self.user)?;
            linkable.insert(name.clone(), file);
            contents.push(reader);
        }
        let parked = self.threads.plan_twins()?;
        let tree = Tree {
            root: root.as_raw_pid(),
            pids: self.pids.look()?.clone(),
            stream_names: self.plumbing.names(),
            clocks: self.threads.clocks.read(),
            raw_lead: self.past.raw_lead(),
            settings,
            sigio: holdings.sigio.clone(),
            overruns: driftline_twin::Overruns::of(self.cell.processes()?, &mut |it, script| {
                self.threads.ask(it, script)
            })?,
            splits: Default::default(),
            fork_wiped: Default::default(),
            readerless_pipes: Default::default(),
            paths: self.paths.clone(),
            scratch: self.scratch.as_ref().map(|it| it.path().into()),
            memory_bytes: holdings.memory_bytes,
            copies,
            read,
            devices: self.devices.clone(),
            readings: Readings::default(),
            locks,
            linkable,
            sockets,
            has_shared_memory: holdings.has_shared_memory,
            parked,
            guards: Default::default(),
            has_flushed: self.user.with_file_rights(|| self.flush_shared_files(&holdings))?,
        };
        if offer.is_none() {
            let first = self.root.map_or(root, |it| self.first_process(it)).as_raw_pid();
            self.venue = Venue::open(&tree, first, &holdings, attempt)?;
        }
        let files = Files { offer, inodes: self.list_inodes(&holdings)?, contents };
        Ok(Some(Stopped { tree, piped: self.await_piped()?, holdings, was_inspected_ahead, files }))
    }

    fn take_readings(&mut self) -> io::Result<Readings> {
        let processes = Vec::from_iter(self.cell.processes()?);
        // Each script costs several stops of every thread, so both questions share one.
        let (mut script, held) = (Script::default(), self.threads.all_held());
        let (usages, has_news) = (ask_usages(&mut script), JobControl::ask_for_news(&mut script));
        let outcomes = self.threads.ask_all(&held, &script)?;
        let answers = || held.iter().copied().zip(&outcomes);
        let with_news = Vec::from_iter(answers().filter(|it| has_news(it.1)).map(|it| it.0));
        Ok(Readings {
            stdin: self.stdin.place(processes.iter().copied()),
            start_times: self.births.start_times(&mut self.cell)?,
            processor_time: self
                .past
                .processor_time(answers().map(|(it, done)| (it, usages(done)))),
            pipe_numbers: self.past.pipe_numbers(processes.into_iter()),
            job_control: JobControl::of(&mut self.threads, &with_news)?,
            inventory: self.take_inventory()?,
        })
    }

    fn begin_dump(&mut self, stopped: Stopped) -> io::Result<(File, Dump)> {
        let Stopped { mut tree, piped, mut holdings, was_inspected_ahead, files } = stopped;
        if was_inspected_ahead {
            Inspection {
                holdings,
                settings: tree.settings,
                copies: tree.copies,
                read: tree.read,
            } = self.inspect_whole()?;
        }
        let criu = Criu::new(&self.user, &self.findings, super::arrival::memory_available()?)?;
        self.check_nothing_removed_is_shared(&holdings)?;
        tree.readerless_pipes = ReaderlessPipes::of(self.cell.processes()?, &tree.stream_names)?;
        (tree.splits, tree.fork_wiped) = uncarried::areas(self.cell.processes()?)?;
        tree.readings = self.take_readings()?;
        let (threads, external) = (Vec::from_iter(self.cell.threads()?), tree.external_names());
        tree.readings.inventory.portrait =
            Portrait::take(&threads, &external, &mut |it, script| self.threads.ask(it, script))?;
        tree.parked = self.threads.plan_parking()?;
        self.writes.iter_mut().try_for_each(|writes| writes.fence(true))?;
        self.guards.add(&mut self.threads, &threads)?;
        tree.guards = self.guards.clone();
        let (root, parked) = (tree.root, tree.parked.clone());
        let image = Image { tree: Some(tree), piped }.to_file()?;
        Ok((image, self.spawn_dump(criu, root, &external, &holdings, files, parked)?))
    }

    fn list_inodes(&self, holdings: &Holdings) -> io::Result<Inodes> {
        let mut inodes = Inodes::default();
        let Some(scratch) = &self.scratch else { return Ok(inodes) };
        let mut paths = vec![scratch.tmpdir()];
        if holdings.uses_tmpdir {
            let list = || Inodes::of(&scratch.tmpdir(), holdings.highest_inode);
            (inodes, paths) = self.user.with_file_rights(list)?;
            paths.extend(past::nameless_files(scratch, self.cell.processes()?)?);
            inodes.times = self.past.file_times(scratch, &paths)?;
        }
        inodes.attributes = Attributes::of(&paths, &holdings.nameless)?;
        Ok(inodes)
    }

    /// What the program wrote to a network file system may still be only in this machine's cache. Says whether
    /// there is any such.
    ///
    /// The caller must have the user's rights, since a server may give root none. The program has written
    /// nothing in a file system that is out of its user's reach.
    fn flush_shared_files(&self, holdings: &Holdings) -> io::Result<bool> {
        let is_remote = |path| statfs(path).is_ok_and(|it| !ONE_KERNELS.contains(&it.f_type));
        let tops = self.paths.shared().iter().filter(|&top| File::open(top).is_ok());
        let (mut devices, mut has_flushed) = (BTreeSet::new(), false);
        for path in tops.chain(&holdings.written) {
            if path.metadata().is_ok_and(|it| devices.insert(it.dev())) && is_remote(path) {
                has_flushed = true;
                open(path, OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())
                    .and_then(syncfs)
                    .map_err(|error| {
                        io::Error::other(format!(
                            "{} could not be flushed: {error}",
                            path.display()
                        ))
                    })?;
            }
        }
        Ok(has_flushed)
    }

    fn spawn_dump(
        &mut self,
        criu: Criu,
        root: i32,
        external: &[String],
        holdings: &Holdings,
        files: Files,
        parked: Lot,
    ) -> io::Result<Dump> {
        let (tracks, mut pipes) = (self.cell.threads()?.map(Tracks::of).collect(), Vec::new());
        for number in 1..=self.cell.processes()?.count() {
            pipes.push(criu.images.divert_pages(number)?);
        }
        let mut dump = criu.dump(root, external, &holdings.deleted)?;
        dump.envs(filter::is_installed().then_some((OWN_FILTER, "1")));
        let waiting = self.spawn(&mut dump)?;
        let dumper = Pid::from_child(&waiting);
        Thread(dumper.as_raw_pid()).seize_until_exit();
        self.admit_tracer(dumper);
        self.threads.park(parked);
        drop(waiting.stdin);
        Ok(Dump { criu, dumper, files, tracks, pipes })
    }

    /// Where Yama is on, a process without capabilities may trace only its descendants, and those that
    /// have named it. That lasts until the tracer ends. Elsewhere the call fails, and is not needed.
    fn admit_tracer(&mut self, tracer: Pid) {
        let arguments = [libc::PR_SET_PTRACER, tracer.as_raw_pid()].map(|it| it as u64);
        for process in self.threads.all_held().into_iter().filter(|&it| it.first() == Some(it)) {
            self.threads.inject(process, |it| Ok(it.call(libc::SYS_prctl, &arguments))).ok();
        }
    }

    /// CRIU has code of its own inside the program while it dumps, so it is never killed. It is made
    /// to fail, by closing each FIFO once it has opened that, and then takes its code out again. It
    /// may also be killed, or give up on a `SIGCONT` for the program. `guard` says how the
    /// program outlives that.
    fn wind_up(&mut self, mut dump: Dump) -> io::Result<()> {
        while dump.is_running(self) {
            let ready = self.watch(&dump.watched(), None)?;
            ready.into_iter().rev().for_each(|index| _ = dump.pipes.remove(index));
        }
        self.learn_from(&dump.criu)?;
        let has_failed = self.has_succeeded(dump.dumper) != Some(true);
        self.tools.clear();
        if has_failed {
            self.cell.signal(dump.dumper, libc::SIGKILL);
            self.threads.expect_strays();
        }
        self.hold_parked()?;
        self.births.forget_later_lookups();
        self.discard_traps_from(dump.dumper)?;
        if !has_failed {
            dump.tracks.iter_mut().for_each(Tracks::restore_registers);
        } else if !dump.tracks.iter_mut().all(|it| it.clean_up(&mut self.threads)) {
            let why = format!("{}, and left it damaged", dump.criu.complaint());
            return Err(io::Error::other(why));
        }
        Ok(())
    }
}

impl Dump {
    fn is_running(&self, warden: &Warden) -> bool {
        warden.has_succeeded(self.dumper).is_none()
    }

    fn watched(&self) -> Vec<(BorrowedFd<'_>, PollFlags)> {
        self.pipes.iter().map(|(_, pipe)| (pipe.as_fd(), PollFlags::IN)).collect()
    }
}

impl Attempt<'_> {
    pub fn take_tunnel(&mut self) -> io::Result<Option<Tunnel>> {
        self.0.fetcher.take_if(|it| it.0 == self.1).map(|it| Tunnel::new(it.1)).transpose()
    }

    pub fn give_locks(&mut self, files: &mut Files) -> io::Result<()> {
        files.offer.take().map_or(Ok(()), |it| it.give(self).map(|other| self.0.twin = Some(other)))
    }

    pub fn send_files(
        &mut self,
        files: &Files,
        packer: &mut Packer,
        tunnel: &mut Tunnel,
    ) -> io::Result<()> {
        let (tmpdir, user) = (self.0.tmpdir()?, self.0.user.clone());
        packer.look(self.0.cell.processes()?);
        packer.send((&files.inodes, true), (&tmpdir, &user), tunnel, self)?;
        files.contents.iter().enumerate().try_for_each(|(index, file)| {
            tunnel.send_file(&Linkable::image_name(index), file, self)
        })
    }

    fn send(&mut self, dump: &mut Dump) -> io::Result<()> {
        self.give_locks(&mut dump.files)?;
        let mut tunnel = loop {
            match self.take_tunnel()? {
                Some(tunnel) => break tunnel,
                None => self.watch(&[], None)?,
            };
        };
        // See `resume_clocks`.
        tunnel.send_value(&(), self)?;
        tunnel.receive_value::<()>(self)?;
        tunnel.send_value(&self.0.threads.clocks.reading(), self)?;
        self.send_files(&dump.files, &mut Packer::default(), &mut tunnel)?;
        self.send_pipes(dump, &mut tunnel)?;
        let result = if self.0.has_succeeded(dump.dumper) != Some(true) {
            Err(dump.criu.complaint().to_string())
        } else if !self.0.hold_parked()? {
            Err("one of its processes died while it was dumped".to_owned())
        } else {
            self.0.discard_traps_from(dump.dumper)?;
            signals::add_missed(&dump.criu.images, &self.0.cell.threads()?.collect::<Vec<_>>())?;
            for name in dump.criu.images.names()? {
                let file = dump.criu.images.open(&name, OFlags::RDONLY)?;
                tunnel.send_file(&name, &file, self)?;
            }
            Ok(())
        };
        tunnel.send(&Part::End(result), self)?;
        tunnel.send_value(&self.0.threads.clocks.read(), self)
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

    pub fn watch(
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

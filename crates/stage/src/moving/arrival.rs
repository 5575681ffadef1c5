//! The target's side of a move: fetching the image through the tunnel, and restoring it.
//!
//! Nothing is restored until the source has said that all of it was sent, and the node reports the
//! move as restored only after that. From then on the program needs nothing of the source.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::time::{Duration, Instant};

use driftline_node::Claim;
use rustix::event::PollFlags;
use rustix::process::Pid;

use super::clocks::Clocks;
use super::criu::Criu;
use super::holdings::field;
use super::images::Images;
use super::inventory::Inventory;
use super::past::Past;
use super::transfer::{Part, Tunnel, Wait};
use super::{file_table, holdings, signals, uncarried};
use crate::Paths;
use crate::files::inodes::Inodes;
use crate::files::locks;
use crate::files::scratch::Scratch;
use crate::files::stdin_file::Stdin;
use crate::protocol::leash::Tree;
use crate::supervisor::preload::Installed;
use crate::supervisor::{Root, Warden};
use driftline_twin::trace::Thread;

/// The clocks of two machines drift apart by far less during one move.
const CLOCK_PATIENCE: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(100);

impl Warden {
    /// The program is left held.
    pub(crate) fn arrive(
        &mut self,
        tree: &Tree,
        mut given: Vec<OwnedFd>,
        tunnel: OwnedFd,
        library: Option<Installed>,
    ) -> io::Result<()> {
        let (room, _claim) =
            self.check_welcome(&tree.paths, tree.scratch.as_deref(), tree.memory_bytes)?;
        let criu = Criu::new(&self.user, &self.findings, room)?;
        self.start_stat_server()?;
        given.extend(self.take_files(tree)?);
        let mut tunnel = Tunnel::new(tunnel)?;
        tunnel.receive_value::<()>(self)?;
        self.resume_clocks(&mut tunnel)?;
        let inodes = self.fetch(tree, &criu.images, &mut tunnel)?;
        // CRIU gives each timer the time that it had left, which must not count from before the end of the dump.
        let dumped_at = tunnel.receive_value(self)?;
        self.await_clocks(dumped_at)?;
        let portrait = &tree.readings.inventory.portrait;
        signals::mend_zombies(&criu.images, &portrait.zombies)?;
        given.extend(self.make_files(tree, &criu.images, &inodes)?);
        let nameless = self.scratch.as_ref().map(Scratch::nameless);
        file_table::mend(&criu.images, tree, nameless.as_deref())?;
        file_table::adopt_ghosts(&criu.images, &self.user)?;
        tree.splits.level(&criu.images, &tree.parked.places())?;
        let founder = self.cell.found_group()?;
        let mut bare = criu.bare();
        let promise = self.intercept(&mut bare)?;
        let (group, mut restore) = (founder.0, criu.restore(bare, tree, &given)?);
        restore.process_group(group.as_raw_pid());
        let restorer = self.spawn_in_cgroup(restore)?;
        self.hear_from(promise)?;
        let is_restored = self.await_restorer(restorer)?;
        drop(founder);
        self.learn_from(&criu)?;
        if !is_restored {
            return Err(criu.complaint());
        }
        self.threads.adopt(tree.parked.clone());
        if !self.hold_parked()? {
            return Err(io::Error::other("one of its processes died while it was restored"));
        }
        self.discard_traps_from(restorer)?;
        if tree.has_shared_memory {
            self.shared_memory = holdings::shared_memory(self.cell.processes()?);
        }
        tree.splits.restore(&mut self.threads)?;
        tree.fork_wiped.restore(&mut self.threads)?;
        tree.readerless_pipes.restore(&mut |it, script| self.threads.ask(it, script))?;
        tree.guards.clone().remove(&mut self.threads)?;
        let threads = Vec::from_iter(self.cell.threads()?);
        portrait.restore(&threads, &mut |it, script| self.threads.ask(it, script))?;
        let inventory = self.take_inventory()?;
        self.settle(tree, &inventory, &inodes, library).map(|()| self.adopt_root(tree.root, group))
    }

    /// Fails unless a program with these needs may be here. Returns the most memory that it may take, and
    /// a claim to keep until it has come.
    pub(crate) fn check_welcome(
        &self,
        paths: &Paths,
        scratch: Option<&Path>,
        memory_bytes: u64,
    ) -> io::Result<(u64, Claim)> {
        self.cell.check_movable()?;
        self.user.check_confined()?;
        self.paths.check_covers(paths).map_err(io::Error::other)?;
        if let Some(scratch) = scratch
            && self.scratch.as_ref().is_none_or(|ours| ours.path() != scratch)
        {
            let scratch = scratch.display();
            return Err(io::Error::other(format!(
                "the target cannot put its $TMPDIR in {scratch}"
            )));
        }
        self.room_for(memory_bytes)
    }

    pub(crate) fn start_stat_server(&mut self) -> io::Result<()> {
        self.births.start_server(&mut self.cell, self.scratch.as_ref(), &self.user);
        uncarried::own_mounts().map(|it| self.mounts = it)
    }

    /// Compares the files of which this node has copies. Returns the locked ones.
    pub(crate) fn take_files(&mut self, tree: &Tree) -> io::Result<Vec<OwnedFd>> {
        self.digests.check(&tree.copies, &self.user)?;
        self.digests.check_read(&tree.read, &self.user)?;
        if let Some(writes) = &mut self.writes {
            writes.read = tree.read.keys().map(Into::into).collect();
            writes.fence(true)?;
        }
        let Some(locks) = &tree.locks else { return Ok(Vec::new()) };
        let (twin, files) = locks::take(locks, self)?;
        self.twin = Some(twin);
        let paths = locks.files.iter().map(|(name, path)| (name.clone(), path.into()));
        self.handed_over = paths.collect();
        Ok(files)
    }

    /// Returns the rest of `Tree::external_names`, once all has been fetched.
    pub(crate) fn make_files(
        &mut self,
        tree: &Tree,
        images: &Images,
        inodes: &Inodes,
    ) -> io::Result<Vec<OwnedFd>> {
        let linkable = tree.linkable.values().enumerate();
        let mut files = linkable
            .map(|(index, it)| it.make(index, images, &self.user))
            .collect::<io::Result<Vec<_>>>()?;
        files.extend(self.restore_sockets(&tree.sockets)?);
        self.user.with_file_rights(|| inodes.attributes.give_to_named()).map(|()| files)
    }

    /// Completes a program that has been restored, and is held.
    pub(crate) fn settle(
        &mut self,
        tree: &Tree,
        inventory: &Inventory,
        inodes: &Inodes,
        library: Option<Installed>,
    ) -> io::Result<()> {
        tree.readings.inventory.check_kept_in(inventory)?;
        self.user.with_file_rights(|| inodes.attributes.give_to_nameless())?;
        if let Some((scratch, library)) = self.scratch.as_ref().zip(library) {
            self.past = Past::resume(tree, &inodes.times, &mut self.threads, scratch, &self.user)?;
            library.write_notes(&self.past.notes())?;
        }
        self.births.resume(&tree.readings.start_times)?;
        tree.sigio.restore(&mut self.threads)?;
        tree.overruns.restore(&mut |it, script| self.threads.ask(it, script))?;
        tree.readings.job_control.restore(&mut self.threads)?;
        tree.settings.restore(&mut self.threads)?;
        if let Some(place) = &tree.readings.stdin {
            self.stdin = Stdin::restored(place, self.cell.processes()?)?;
        }
        self.cell.set_last_pid(tree.pids.last);
        self.pids.given = tree.pids.clone();
        if self.twin.is_none() {
            self.twin = locks::Venue::visit(tree, self)?;
        }
        Ok(())
    }

    /// The source's reading is asked for, since that bounds its age.
    /// The source must have spoken first: its node drops what comes along with the request for the tunnel.
    pub(crate) fn resume_clocks(&mut self, tunnel: &mut Tunnel) -> io::Result<()> {
        let asked_at = Instant::now();
        tunnel.send_value(&(), self)?;
        self.threads.clocks = Clocks::resume(&tunnel.receive_value(self)?, asked_at)?;
        Ok(())
    }

    /// Until the program's clocks show no less than they did on the source.
    pub(crate) fn await_clocks(&mut self, sources: [Duration; 2]) -> io::Result<()> {
        let lags = sources.into_iter().zip(self.threads.clocks.read());
        let lag = lags.map(|(its, ours)| its.saturating_sub(ours)).max().unwrap_or_default();
        if lag > CLOCK_PATIENCE {
            return Err(io::Error::other("its clocks have jumped during the copy"));
        }
        std::thread::sleep(lag);
        Ok(())
    }

    /// From now on what the program does is reported.
    pub(crate) fn adopt_root(&mut self, root: i32, group: Pid) {
        self.root = Pid::from_raw(root).map(|pid| Root { pid, group, exited: false });
        self.note_open_files();
    }

    /// The most that an image may take here, if that is enough.
    fn room_for(&self, needed: u64) -> io::Result<(u64, Claim)> {
        let (free, quota) = (memory_available()?, self.user.warrant.memory_bytes_max());
        let (pooled, claim) = self.user.warrant.claim_in_pools(needed, free)?;
        let (room, limit) = match quota {
            Some(quota) if quota < pooled => (quota, "the target's --quota-program-memory allows"),
            _ if pooled < free => (pooled, "its limit on memory leaves, on the target,"),
            _ => (free, "the target has room for"),
        };
        if needed > room {
            let (needed, room) = (needed >> 20, room >> 20);
            let why =
                format!("it has {needed} MiB in memory and in $TMPDIR, and {limit} {room} MiB");
            return Err(io::Error::other(why));
        }
        Ok((room, claim))
    }

    pub(crate) fn fetch(
        &mut self,
        tree: &Tree,
        images: &Images,
        tunnel: &mut Tunnel,
    ) -> io::Result<Inodes> {
        let explain = |why: &'static str| {
            move |error: io::Error| {
                if error.kind() == io::ErrorKind::StorageFull {
                    io::Error::other(why)
                } else {
                    error
                }
            }
        };
        let mut inodes = Inodes::default();
        loop {
            match tunnel.receive(self)? {
                Part::Bytes(name, count) => (images.append(&name))
                    .and_then(|file| tunnel.receive_into(file.as_fd(), count, self))
                    .map_err(explain("the target has too little memory for it"))?,
                Part::Files => {
                    inodes = (self.receive_files(tunnel, &tree.sockets))
                        .map_err(explain("its $TMPDIR does not fit on the target"))?;
                }
                Part::End(result) => break result.map_err(io::Error::other)?,
                Part::Value(_) | Part::Twin(_) => {
                    return Err(io::Error::other("its image is malformed"));
                }
            }
        }
        let place = |scratch| self.user.with_file_rights(|| self.asides.place(&inodes, scratch));
        self.scratch.iter().try_for_each(place).map(|()| inodes)
    }

    /// Says whether it succeeded. A `SIGCONT` stops a thread that CRIU traces, and near the end of a
    /// restore CRIU does not look for that, but sleeps until the thread has done its part.
    fn await_restorer(&mut self, restorer: Pid) -> io::Result<bool> {
        let criu = Thread(restorer.as_raw_pid());
        let sleep = || {
            let is_asleep = criu.text("syscall").starts_with(&format!("{} ", libc::SYS_futex));
            field(&criu.text("status"), "voluntary_ctxt_switches:")
                .filter(|_| is_asleep)
                .map(String::from)
        };
        loop {
            let (before, due) = (sleep(), Instant::now() + LOOK_EVERY);
            while self.has_succeeded(restorer).is_none()
                && let Some(left) = due.checked_duration_since(Instant::now())
            {
                self.watch(&[], Some(left))?;
            }
            if let Some(verdict) = self.has_succeeded(restorer) {
                return Ok(verdict);
            }
            let is_stopped = |(_, thread)| Thread(thread).state() == Some('t');
            if before.is_some() && self.cell.threads()?.any(is_stopped) && sleep() == before {
                return Err(io::Error::other("it got a SIGCONT while CRIU restored it; try again"));
            }
        }
    }

    /// Says whether it succeeded.
    pub(crate) fn await_tool(&mut self, tool: Pid) -> io::Result<bool> {
        loop {
            match self.has_succeeded(tool) {
                Some(verdict) => return Ok(verdict),
                None => self.watch(&[], None)?,
            };
        }
    }
}

/// The target's warden ends when a move is called off, so it may wait for as long as it lives.
impl Wait for Warden {
    fn until(&mut self, socket: BorrowedFd, ready: PollFlags) -> io::Result<()> {
        self.watch(&[(socket, ready)], None).map(drop)
    }
}

/// A tenth is left for what runs here already.
pub(crate) fn memory_available() -> io::Result<u64> {
    Ok(driftline_node::memory::available_bytes()? / 10 * 9)
}

//! The source's side of a move by a twin. `driftline_twin` does the copying, and `twin_site` is the other side.
//!
//! The program runs meanwhile, so the warden does its usual work whenever it uses the tunnel. Any failure here
//! leaves the program as it was, and the same move goes on by CRIU.

use std::ffi::OsString;
use std::fs;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::time::Duration;

use driftline_twin::{Injector, Original, OwnFiles, Source, Stop};
use rustix::event::PollFlags;
use rustix::process::Pid;
use serde::{Deserialize, Serialize};

use super::departure::{Attempt, Stopped};
use super::holdings::Holdings;
use super::inspection::Inspection;
use super::mapping::Mapping;
use super::settings::Settings;
use super::transfer::{Part, Tunnel, Wait};
use crate::Paths;
use crate::files::devices::Devices;
use crate::files::inodes::Inodes;
use crate::files::nameless;
use crate::files::scratch::Scratch;
use crate::files::scratch_copy::Packer;
use crate::protocol::leash::{FromWarden, ToWarden};
use crate::sockets::socket_calls::readiness;
use crate::supervisor::Warden;
use crate::supervisor::cell::Cell;
use driftline_twin::trace::Thread;

const FILE_ROUNDS_MAX: usize = 4;
/// Sending so many takes no longer than a round of memory.
const FEW_BYTES: u64 = 256 << 10;

/// What the target must know before it can begin a twin. `Tree` describes the fields.
#[derive(Serialize, Deserialize)]
pub(crate) struct Outline {
    pub root: i32,
    pub stream_names: Vec<String>,
    pub paths: Paths,
    pub scratch: Option<PathBuf>,
    pub memory_bytes: u64,
    pub devices: Devices,
    /// The files whose digests will be compared.
    pub compared: Vec<OsString>,
}

#[derive(Default)]
pub(crate) struct Precopy {
    pub attempt: u64,
    /// It outlasts a failure, or the target would give that up as one of its own.
    tunnel: Option<Tunnel>,
    /// `None` after a failure.
    source: Option<Source>,
    findings: Findings,
    packer: Packer,
    own_files: Option<OwnFiles>,
    /// See `NodesProc::keep_locks_at_hand`.
    lock_reader: Option<UnixStream>,
}

#[derive(Default)]
struct Findings {
    first_part: Option<(Holdings, Settings)>,
    inspection: Option<Inspection>,
}

/// The program, as the twin's source sees it.
struct Sitter<'a> {
    duty: Duty<'a>,
    tunnel: &'a mut Tunnel,
    findings: &'a mut Findings,
    packer: &'a mut Packer,
    own_files: Option<&'a OwnFiles>,
    /// It was held before this began, for a move that was postponed.
    stays_held: bool,
}

/// Waits as an `Attempt` does, and obeys the orders that come for a running program.
struct Duty<'a> {
    attempt: Attempt<'a>,
    is_frozen: bool,
}

impl Warden {
    /// Fails only if the program cannot go on.
    pub(crate) fn copy_ahead(&mut self, attempt: u64) -> io::Result<()> {
        self.precopy = None;
        let mut precopy = Precopy { attempt, ..Precopy::default() };
        let was_held = self.threads.is_holding();
        if let Err(error) = precopy.begin(self) {
            self.tell(&FromWarden::FellBack(error.to_string()))?;
        }
        if self.threads.is_holding() && !was_held {
            self.release()?;
        }
        self.precopy = Some(precopy);
        self.prepare_quick_end();
        self.tell(&FromWarden::CopiedAhead { attempt })
    }

    pub(crate) fn has_twin(&mut self) -> bool {
        if self.precopy.take_if(|it| it.attempt <= self.called_off).is_some() {
            self.prepare_quick_end();
        }
        self.precopy.as_ref().is_some_and(|it| it.source.is_some())
    }

    /// The new copy may wait for the end of this cell, so what is slow to close is left to the process outside it.
    /// Once the move is off, another call lets go of that.
    pub(crate) fn prepare_quick_end(&self) {
        let slow = self
            .precopy
            .as_ref()
            .and_then(|it| it.source.as_ref()?.slow_to_close())
            .map(AsFd::as_fd);
        self.cell.factory().and_then(|it| it.keep(&self.user.warrant, slow.as_slice())).ok();
    }

    /// Begins the last stop. Returns the earlier inspection, if that is known to be true still.
    pub(crate) fn hold_and_catch_up(&mut self) -> io::Result<Option<Inspection>> {
        let stays_held = self.threads.is_holding();
        self.hold_to_leave()?;
        let inspection = self.with_twin(|source, sitter| {
            sitter.stays_held = stays_held;
            loop {
                sitter.duty.attempt.0.living_root()?;
                let earlier = std::mem::take(sitter.findings).inspection;
                if let Stop::Ready { is_unchanged } = source.catch_up(sitter)? {
                    return Ok(earlier.filter(|it| is_unchanged && !it.holdings.maps_for_writing));
                }
                sitter.release()?;
                sitter.copy_ahead(source)?;
                sitter.duty.attempt.0.hold_to_leave()?;
            }
        })?;
        if inspection.is_none() {
            self.hold_to_leave()?;
        }
        Ok(inspection.flatten())
    }

    /// Sends the rest of the program, and says whether it has gone to its twin.
    pub(crate) fn finish_precopy(&mut self, stopped: &Stopped) -> io::Result<bool> {
        let Stopped { tree, piped, holdings, .. } = stopped;
        let sent = self.with_twin(|source, sitter| {
            if tree.sockets.needs_free_pids() {
                return Err(io::Error::other("it has sockets that lead to itself, or are unused"));
            }
            if holdings.has_own_nameless {
                sitter.open_nameless()?;
            }
            let figures = source.finish(sitter, tree.external_names())?;
            sitter.tunnel.send_value(&(tree, piped), &mut sitter.duty)?;
            sitter.duty.attempt.0.tell(&FromWarden::Copied(figures))
        });
        Ok(sent?.is_some())
    }

    /// The target learns of a failure here from the tunnel's end, and asks for CRIU.
    pub(crate) fn tell_twin(
        &mut self,
        send: impl FnOnce(&mut Attempt, &mut Packer, &mut Tunnel) -> io::Result<()>,
    ) {
        let Some(mut precopy) = self.precopy.take() else { return };
        let mut attempt = Attempt(self, precopy.attempt);
        precopy.tunnel.take_if(|tunnel| send(&mut attempt, &mut precopy.packer, tunnel).is_err());
        self.precopy = Some(precopy);
    }

    /// `None` if there is no twin, or if `work` fails. The twin is then given up.
    fn with_twin<T>(
        &mut self,
        work: impl FnOnce(&mut Source, &mut Sitter) -> io::Result<T>,
    ) -> io::Result<Option<T>> {
        let mut precopy = self.precopy.take();
        let mut result = Ok(None);
        if let Some(Precopy {
            attempt,
            tunnel: Some(tunnel),
            source: slot,
            findings,
            packer,
            own_files,
            ..
        }) = &mut precopy
            && let Some(source) = slot
        {
            let duty = Duty { attempt: Attempt(self, *attempt), is_frozen: true };
            result = work(
                source,
                &mut Sitter {
                    duty,
                    tunnel,
                    findings,
                    packer,
                    own_files: own_files.as_ref(),
                    stays_held: true,
                },
            )
            .map(Some);
            slot.take_if(|_| result.is_err());
        }
        self.precopy = precopy;
        result.or_else(|error| self.tell(&FromWarden::FellBack(error.to_string())).map(|()| None))
    }

    /// The end of the first process is reported by the warden itself, which is then in no read.
    fn keeps_file_busy(&self, process: Thread) -> bool {
        let Some(root) = self.root else { return false };
        let firsts @ [_, first] = [root.pid, self.first_process(root)].map(Pid::as_raw_pid);
        let program = |pid| fs::read_link(format!("/proc/{pid}/exe")).ok();
        let may_be_written = |it: PathBuf| !self.paths.is_same(&it) && Some(it) != program(first);
        let maps_for_writing = || {
            let maps = fs::read(format!("/proc/{}/maps", process.0)).unwrap_or_default();
            Mapping::all_in(&maps).any(|it| it.access == "rw-s" && !it.is_deleted)
        };
        !firsts.contains(&process.0)
            && (program(process.0).is_some_and(may_be_written) || maps_for_writing())
    }

    fn has_shy_process(&self) -> io::Result<bool> {
        Ok(self.cell.processes()?.any(|it| self.keeps_file_busy(Thread(it))))
    }

    /// Even a read of `stat` borrows a process's memory, so the program is held for `read` if that could keep a file busy.
    pub(crate) fn read_processes<T>(
        &mut self,
        read: impl FnOnce(&Self) -> io::Result<T>,
    ) -> io::Result<T> {
        if self.threads.is_holding() || !self.has_shy_process()? {
            return read(self);
        }
        // What `read` finds may explain why it would not stop.
        let held = self.hold();
        let found = read(self);
        self.release()?;
        self.await_reentry()?;
        found.and_then(|it| held.map(|()| it))
    }

    fn living_root(&self) -> io::Result<i32> {
        let root = self.root.filter(|root| !root.exited).map(|root| root.pid.as_raw_pid());
        root.ok_or_else(|| io::Error::other("its first process has exited"))
    }
}

impl Precopy {
    fn begin(&mut self, warden: &mut Warden) -> io::Result<()> {
        warden.remove_rings(self.attempt)?;
        let holdings = warden.check_running()?;
        let compared = warden.compared_files(&holdings).concat();
        let outline = Outline {
            root: warden.living_root()?,
            stream_names: warden.plumbing.names(),
            paths: warden.paths.clone(),
            scratch: warden.scratch.as_ref().map(|it| it.path().into()),
            memory_bytes: holdings.memory_bytes,
            devices: warden.devices.clone(),
            compared: compared.iter().map(Into::into).collect(),
        };
        if holdings.needs_lock_table {
            self.lock_reader = Some(warden.nodes_proc.keep_locks_at_hand(&mut warden.cell)?);
        }
        drop(holdings);
        self.own_files = warden.scratch.as_ref().map(nameless::own_files).transpose()?;
        let preparer = prepare_machine(&mut warden.cell)?;
        let stays_held = warden.threads.is_holding();
        let mut duty = Duty { attempt: Attempt(warden, self.attempt), is_frozen: false };
        let tunnel = self.tunnel.insert(loop {
            match duty.attempt.take_tunnel()? {
                Some(tunnel) => break tunnel,
                None => duty.serve(&[], None)?,
            }
        });
        tunnel.send_value(&outline, &mut duty)?;
        for path in &compared {
            let warden = &mut *duty.attempt.0;
            warden.digests.of([path.as_path()].into_iter(), &warden.user);
            duty.serve(&[], Some(Duration::ZERO))?;
        }
        // See `resume_clocks`.
        tunnel.receive_value::<()>(&mut duty)?;
        tunnel.send_value(&duty.attempt.0.threads.clocks.reading(), &mut duty)?;
        for helper in self.lock_reader.iter().chain([&preparer]) {
            while !readiness(helper).contains(PollFlags::IN) {
                duty.until(helper.as_fd(), PollFlags::IN)?;
            }
        }
        let mut source = Source::new(outline.root, outline.stream_names);
        drop(preparer);
        let Self { findings, packer, own_files, .. } = self;
        Sitter { duty, tunnel, findings, packer, own_files: own_files.as_ref(), stays_held }
            .copy_ahead(&mut source)?;
        self.source = Some(source);
        Ok(())
    }
}

/// Has a child do the waiting, as the program may need its warden meanwhile. The result is readable once that is over.
fn prepare_machine(cell: &mut Cell) -> io::Result<UnixStream> {
    let (ours, mut its) = UnixStream::pair()?;
    cell.fork_helper(vec![its.as_raw_fd()], || {
        let _kept = Source::prepare_machine();
        its.write_all(&[0]).and_then(|()| its.read_exact(&mut [0])).ok();
    })?;
    Ok(ours)
}

impl Sitter<'_> {
    /// Rounds of memory and of `TMPDIR` by turns, until little is left of either.
    fn copy_ahead(&mut self, source: &mut Source) -> io::Result<()> {
        source.copy_ahead(self)?;
        for _ in 0..FILE_ROUNDS_MAX {
            if self.copy_files()? < FEW_BYTES {
                break;
            }
            source.copy_ahead(self)?;
        }
        Ok(())
    }

    /// Returns how many bytes it has sent.
    fn copy_files(&mut self) -> io::Result<u64> {
        let (warden, own) = (&mut *self.duty.attempt.0, self.own_files);
        let has_nameless = |warden: &Warden| {
            let processes = warden.cell.processes()?;
            Ok(own.is_some_and(|it| !nameless::find(it, processes).is_empty()))
        };
        if !warden.scratch.as_ref().map_or(Ok(false), Scratch::has_files)?
            && !warden.read_processes(has_nameless)?
        {
            return Ok(0);
        }
        self.hold()?;
        let warden = &*self.duty.attempt.0;
        let (tmpdir, user) = (warden.tmpdir()?, warden.user.clone());
        let (inodes, _) = user.with_file_rights(|| Inodes::of(&tmpdir, 0))?;
        // Its file can be made only once the socket has been saved.
        if inodes.has_socket() {
            return self.release().map(|()| 0);
        }
        self.packer.watch(&inodes, &tmpdir, warden.cell.processes()?);
        self.open_nameless()?;
        self.release()?;
        self.packer.send((&inodes, false), (&tmpdir, &user), self.tunnel, &mut self.duty)
    }

    /// For the next round of files. The program must be held.
    fn open_nameless(&mut self) -> io::Result<()> {
        if let Some(own) = self.own_files {
            self.packer.nameless = nameless::open(own, self.duty.attempt.0.cell.processes()?)?;
        }
        Ok(())
    }
}

impl Duty<'_> {
    fn serve(
        &mut self,
        files: &[(BorrowedFd, PollFlags)],
        timeout: Option<Duration>,
    ) -> io::Result<()> {
        if self.is_frozen && self.attempt.0.threads.is_holding() {
            return self.attempt.watch(files, timeout).map(drop);
        }
        let warden = &mut *self.attempt.0;
        let is_ordinary = |it: &mut ToWarden| {
            !self.is_frozen
                && !matches!(
                    it,
                    ToWarden::CopyAhead { .. } | ToWarden::Dump { .. } | ToWarden::Resume
                )
        };
        if let Some(order) = warden.orders.pop_front_if(is_ordinary) {
            return warden.carry_out(order);
        }
        let lease = warden.lease.time_left();
        self.attempt.watch(files, timeout.into_iter().chain(lease).min())?;
        match self.attempt.0.lease.time_left() {
            Some(Duration::ZERO) => Err(io::Error::other("its node was silent during the copy")),
            _ => Ok(()),
        }
    }
}

impl Wait for Duty<'_> {
    fn until(&mut self, socket: BorrowedFd, ready: PollFlags) -> io::Result<()> {
        self.serve(&[(socket, ready)], None)
    }

    fn attend(&mut self) -> io::Result<()> {
        if self.attempt.0.threads.is_holding() {
            Ok(())
        } else {
            self.serve(&[], Some(Duration::ZERO))
        }
    }
}

impl Read for Sitter<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.tunnel.read_some(into, &mut self.duty)
    }
}

impl Write for Sitter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.duty.attend()?;
        self.tunnel.queue(&Part::Twin(bytes.len()))?;
        self.tunnel.write(bytes, &mut self.duty).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Original for Sitter<'_> {
    fn hold(&mut self) -> io::Result<()> {
        self.duty.attempt.0.hold()
    }

    fn release(&mut self) -> io::Result<()> {
        let warden = &mut *self.duty.attempt.0;
        if self.stays_held {
            Ok(())
        } else {
            warden.release().and_then(|()| warden.await_reentry())
        }
    }

    fn threads(&mut self) -> io::Result<Vec<(i32, i32)>> {
        let warden = &*self.duty.attempt.0;
        warden.living_root()?;
        warden.threads.check_steerable()?;
        Ok(warden.cell.threads()?.collect())
    }

    fn is_paused(&self, thread: Thread) -> bool {
        self.duty.attempt.0.threads.is_paused(thread)
    }

    fn keeps_file_busy(&self, process: Thread) -> bool {
        self.duty.attempt.0.keeps_file_busy(process)
    }

    fn own_files(&self) -> Option<&OwnFiles> {
        self.own_files
    }

    fn peer_of(&self, socket: u64) -> io::Result<Option<u64>> {
        crate::sockets::peer_of(socket)
    }

    fn inject_all<T>(
        &mut self,
        threads: &[Thread],
        work: impl FnOnce(&[Injector]) -> io::Result<T>,
    ) -> io::Result<T> {
        self.duty.attempt.0.threads.inject_all(threads, work)
    }

    /// What fails while it runs is tried again in the last stop, which knows whether that was by chance.
    /// What could keep a file busy is left to that stop too.
    fn look(&mut self, is_held: bool) -> io::Result<()> {
        let warden = &mut *self.duty.attempt.0;
        if is_held {
            let first_part = Some(warden.inspect_held()?).filter(|it| !it.0.need_it_held());
            *self.findings = Findings { first_part, inspection: None };
        } else if let Some(first_part) = self.findings.first_part.take()
            && (warden.threads.is_holding() || !warden.has_shy_process()?)
        {
            self.findings.inspection = warden.inspect_rest(first_part).ok();
        }
        Ok(())
    }
}

//! The source's side of a move by a twin. `driftline_twin` does the copying, and `twin_site` is the other side.
//!
//! The program runs meanwhile, so the warden does its usual work whenever it uses the tunnel. Any failure here
//! leaves the program as it was, and the same move goes on by CRIU.

use std::ffi::OsString;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::time::Duration;

use driftline_twin::{Injector, Original, Source, Stop, Tracepoint};
use rustix::event::PollFlags;
use serde::{Deserialize, Serialize};

use super::departure::{Attempt, Stopped};
use super::holdings::Holdings;
use super::inodes::Inodes;
use super::inspection::Inspection;
use super::scratch::Scratch;
use super::scratch_copy::Packer;
use super::trace::Thread;
use super::transfer::{Part, Tunnel, Wait};
use super::{Devices, Home, Settings, Warden};
use crate::Paths;
use crate::leash::{FromWarden, SocketNews, ToWarden};
use crate::socket_calls::readiness;

const FILE_ROUNDS_MAX: usize = 4;
/// Sending so many takes no longer than a round of memory.
const FEW_BYTES: u64 = 256 << 10;

/// What the target must know before it can begin a twin. `Tree` describes the fields.
#[derive(Serialize, Deserialize)]
pub(super) struct Outline {
    pub root: i32,
    pub stream_names: Vec<String>,
    pub paths: Paths,
    pub scratch: Option<PathBuf>,
    pub memory_bytes: u64,
    pub devices: Devices,
    pub home: Home,
    /// The files whose digests will be compared.
    pub compared: Vec<OsString>,
    pub has_tcp: bool,
}

#[derive(Default)]
pub(super) struct Precopy {
    pub attempt: u64,
    /// It outlasts a failure, or the target would give that up as one of its own.
    tunnel: Option<Tunnel>,
    /// `None` after a failure.
    source: Option<Source>,
    findings: Findings,
    packer: Packer,
    /// See `NodesProc::keep_locks_at_hand`.
    lock_reader: Option<UnixStream>,
    /// See `Warden::turn_tracepoint_on`. It is dropped after the source.
    tracepoint_holder: Option<UnixStream>,
}

#[derive(Default)]
struct Findings {
    first_part: Option<(Holdings, Settings)>,
    inspection: Option<Inspection>,
    has_sockets: bool,
}

/// The program, as the twin's source sees it.
struct Sitter<'a> {
    duty: Duty<'a>,
    tunnel: &'a mut Tunnel,
    findings: &'a mut Findings,
    packer: &'a mut Packer,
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
    pub(super) fn copy_ahead(&mut self, attempt: u64) -> io::Result<()> {
        self.precopy = None;
        let mut precopy = Precopy { attempt, ..Precopy::default() };
        let was_held = self.threads.is_holding();
        if let Err(error) = precopy.begin(self) {
            self.tell(&FromWarden::FellBack(error.to_string()))?;
        }
        if self.threads.is_holding() && !was_held {
            self.release()?;
        }
        let has_sockets = precopy.findings.has_sockets && precopy.source.is_some() && !was_held;
        self.precopy = Some(precopy);
        self.tell(&FromWarden::CopiedAhead { attempt, has_sockets })
    }

    /// A frozen stage can make no anchor, so its move would be postponed, and the twin lost. Whatever fails here is
    /// met again in the last stop.
    pub(super) fn offer_sockets(&mut self, attempt: u64) -> io::Result<()> {
        let loan = self.sockets.take_loan(attempt);
        let (has_borrowed, was_held) = (loan.is_some(), self.threads.is_holding());
        let offered = self.lease.check_movable().and_then(|()| {
            self.hold_to_leave()?;
            let listing = self.list_holdings(true)?.sockets;
            self.offer_early(attempt, &listing, loan.unwrap_or_default())
        });
        if !offered.unwrap_or(false) && !was_held {
            self.release()?;
        }
        if has_borrowed {
            self.tell(&FromWarden::Sockets(SocketNews::Returned))?;
        }
        self.tell(&FromWarden::CopiedAhead { attempt, has_sockets: false })
    }

    pub(super) fn has_twin(&mut self) -> bool {
        self.precopy.take_if(|it| it.attempt <= self.called_off);
        self.precopy.as_ref().is_some_and(|it| it.source.is_some())
    }

    /// Begins the last stop. Returns the earlier inspection, if that is known to be true still.
    pub(super) fn hold_and_catch_up(&mut self) -> io::Result<Option<Inspection>> {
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
    pub(super) fn finish_precopy(&mut self, stopped: &Stopped) -> io::Result<bool> {
        let Stopped { tree, piped, .. } = stopped;
        let sent = self.with_twin(|source, sitter| {
            if tree.sockets.needs_free_pids() {
                return Err(io::Error::other("it has sockets that lead to itself, or are unused"));
            }
            let figures = source.finish(sitter, tree.external_names())?;
            sitter.tunnel.send_value(&(tree, piped), &mut sitter.duty)?;
            sitter.duty.attempt.0.tell(&FromWarden::Copied(figures))
        });
        Ok(sent?.is_some())
    }

    /// The target learns of a failure here from the tunnel's end, and asks for CRIU.
    pub(super) fn tell_twin(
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
            attempt, tunnel: Some(tunnel), source: slot, findings, packer, ..
        }) = &mut precopy
            && let Some(source) = slot
        {
            let duty = Duty { attempt: Attempt(self, *attempt), is_frozen: true };
            result = work(source, &mut Sitter { duty, tunnel, findings, packer, stays_held: true })
                .map(Some);
            slot.take_if(|_| result.is_err());
        }
        self.precopy = precopy;
        result.or_else(|error| self.tell(&FromWarden::FellBack(error.to_string())).map(|()| None))
    }

    /// Has a child keep the witness's tracepoint on, until the result is dropped. That gives its number, or
    /// ends. A warden that waited for the kernel itself would hold its program's writes up.
    fn turn_tracepoint_on(&mut self) -> io::Result<UnixStream> {
        let (ours, mut its) = UnixStream::pair()?;
        self.cell.fork_helper(vec![its.as_raw_fd()], || {
            if let Ok((Tracepoint(id), _event)) = Tracepoint::turn_on() {
                its.write_all(&id.to_ne_bytes()).and_then(|()| its.read_exact(&mut [0])).ok();
            }
        })?;
        Ok(ours)
    }

    fn living_root(&self) -> io::Result<i32> {
        let root = self.root.filter(|root| !root.exited).map(|root| root.pid.as_raw_pid());
        root.ok_or_else(|| io::Error::other("its first process has exited"))
    }
}

impl Precopy {
    fn begin(&mut self, warden: &mut Warden) -> io::Result<()> {
        let holdings = warden.check_running()?;
        let compared = warden.compared_files(&holdings).concat();
        let outline = Outline {
            root: warden.living_root()?,
            stream_names: warden.plumbing.names(),
            paths: warden.paths.clone(),
            scratch: warden.scratch.as_ref().map(|it| it.path().into()),
            memory_bytes: holdings.memory_bytes,
            devices: warden.devices.clone(),
            home: warden.home.clone(),
            compared: compared.iter().map(Into::into).collect(),
            has_tcp: super::sockets::has_tcp(&holdings.sockets),
        };
        if holdings.needs_lock_table {
            self.lock_reader = Some(warden.nodes_proc.keep_locks_at_hand(&mut warden.cell)?);
        }
        drop(holdings);
        let mut holder = &*self.tracepoint_holder.insert(warden.turn_tracepoint_on()?);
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
        // The twin's clocks will lag by as long as this reading takes to be used.
        tunnel.receive_value::<()>(&mut duty)?;
        tunnel.send_value(&duty.attempt.0.threads.clocks.read(), &mut duty)?;
        for helper in self.lock_reader.iter().chain([holder]) {
            while !readiness(helper).contains(PollFlags::IN) {
                duty.until(helper.as_fd(), PollFlags::IN)?;
            }
        }
        let mut id = [0; 8];
        let tracepoint =
            holder.read_exact(&mut id).ok().map(|()| Tracepoint(u64::from_ne_bytes(id)));
        let mut source = Source::new(outline.root, outline.stream_names, tracepoint);
        let Self { findings, packer, .. } = self;
        Sitter { duty, tunnel, findings, packer, stays_held }.copy_ahead(&mut source)?;
        self.source = Some(source);
        Ok(())
    }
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
        if !self.duty.attempt.0.scratch.as_ref().map_or(Ok(false), Scratch::has_files)? {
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
        self.release()?;
        self.packer.send((&inodes, false), (&tmpdir, &user), self.tunnel, &mut self.duty)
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

    fn peer_of(&self, socket: u64) -> io::Result<Option<u64>> {
        super::sockets::peer_of(socket)
    }

    fn inject<T>(
        &mut self,
        thread: Thread,
        work: impl FnOnce(&Injector) -> io::Result<T>,
    ) -> io::Result<T> {
        self.duty.attempt.0.threads.inject(thread, work)
    }

    /// What fails while it runs is tried again in the last stop, which knows whether that was by chance.
    fn look(&mut self, is_held: bool) -> io::Result<()> {
        let warden = &mut *self.duty.attempt.0;
        if is_held {
            let first_part = warden.inspect_held()?;
            // The flags of its new mappings would not follow from its calls.
            if first_part.1.locks_new_memory() {
                return Err(io::Error::other("it locks all its new memory"));
            }
            let has_sockets = !first_part.0.sockets.is_empty();
            let first_part = Some(first_part).filter(|it| !it.0.need_it_held());
            *self.findings = Findings { first_part, inspection: None, has_sockets };
        } else if let Some(first_part) = self.findings.first_part.take() {
            self.findings.inspection = warden.inspect_rest(first_part).ok();
        }
        Ok(())
    }
}

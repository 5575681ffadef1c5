//! What random processes do: every operation there is, on whatever they happen to hold.

use driftline_core::{
    Call, CallError, Descriptor, Direction, Endpoint, Framing, Interest, ProcessId, Reply, Request,
    WRITE_BYTES_MAX,
};
use fastrand::Rng;

use super::profile::Profile;
use crate::failure::Checked;
use crate::time::{Micros, SECOND, spread};
use crate::world::World;

const DESCRIPTORS_MAX: usize = 6;
const CALLS_MAX: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Op {
    /// A new process that holds nothing.
    Start,
    Pipe,
    SocketPair,
    Duplicate,
    Spawn,
    Write,
    /// A write that takes descriptors along.
    Pass,
    Read,
    Recover,
    Shutdown,
    Close,
    Status,
    Reserve,
    Wait,
    WatchForLoss,
    OpenFifo,
    BindDatagram,
    /// Connects to a datagram socket.
    SendTo,
    Listen,
    Join,
    Accept,
    Connect,
    Exit,
    Cancel,
    Move,
    /// A call that must be refused.
    Misuse,
}

/// Something for a process to do, to a descriptor if one is named and still fits.
#[derive(Clone, Copy, Debug)]
pub(super) struct Deed {
    pub process: ProcessId,
    pub op: Op,
    pub on: Option<Descriptor>,
}

pub(super) struct Program<'a> {
    pub rng: &'a mut Rng,
    pub profile: &'a Profile,
    pub world: &'a mut World,
}

impl Program<'_> {
    /// Does something, if one of a few draws is possible.
    pub fn improvise(&mut self) -> Checked {
        let living: Vec<_> = self.world.living().map(|(id, _)| id).collect();
        for _ in 0..8 {
            let Some(&process) = self.rng.choice(&living) else { break };
            let op = self.profile.ops[self.rng.usize(..self.profile.ops.len())];
            if self.perform(Deed { process, op, on: None })? {
                return Ok(());
            }
        }
        self.start();
        Ok(())
    }

    /// Returns whether it was possible.
    pub fn perform(&mut self, deed: Deed) -> Checked<bool> {
        let process = deed.process;
        match deed.op {
            Op::Start => Ok(self.start()),
            Op::Move => self.ask_move(process),
            _ if !self.world.can_act(process) => Ok(false),
            Op::Cancel => {
                let call = self.rng.choice(self.world.process(process).calls.keys()).copied();
                call.map_or(Ok(false), |call| self.world.cancel(process, call).map(|()| true))
            }
            _ if self.world.process(process).calls.len() >= CALLS_MAX => Ok(false),
            _ => {
                let Some(request) = self.request(deed) else { return Ok(false) };
                let timeout = self.timeout(&request);
                self.world.call(process, request, timeout).map(|_| true)
            }
        }
    }

    /// What a real program would be likely to do next. This is what spreads streams over nodes.
    pub fn sequel(
        &mut self,
        process: ProcessId,
        call: &Call,
        result: &Result<Reply, CallError>,
    ) -> Option<Deed> {
        let eagerness = self.profile.eagerness;
        let (op, on, chance) = match (&call.request, result) {
            (_, Ok(Reply::Spawned(child))) => {
                return Some(Deed { process: *child, op: Op::Move, on: None });
            }
            (_, Ok(Reply::Pair(a, b))) => {
                (Op::Spawn, if self.rng.bool() { a } else { b }.descriptor, 0.85)
            }
            (Request::Duplicate(_), Ok(Reply::Opened(new))) => (Op::Spawn, new.descriptor, 0.8),
            (Request::Listen { .. } | Request::JoinListener { .. }, Ok(Reply::Opened(new))) => {
                (Op::Accept, new.descriptor, 0.7)
            }
            (Request::Connect { .. }, Ok(Reply::Opened(new))) => (Op::Write, new.descriptor, 0.7),
            (Request::Accept(from), Ok(_)) => (Op::Accept, *from, eagerness),
            (
                Request::Read { from, .. } | Request::Borrow { from, .. },
                Ok(Reply::End) | Err(CallError::Lost),
            ) => (Op::Close, *from, 0.6),
            (
                Request::Read { from, .. } | Request::Borrow { from, .. },
                Ok(_) | Err(CallError::WriterLost | CallError::Skipped | CallError::Forfeited),
            ) => (Op::Read, *from, eagerness),
            (Request::Write { to, .. } | Request::Reserve { to, .. }, Ok(_)) => {
                (Op::Write, *to, eagerness * 0.7)
            }
            (Request::Write { to, .. }, Err(CallError::Lost | CallError::BrokenPipe)) => {
                (Op::Close, *to, 0.6)
            }
            (Request::Status(of), Ok(Reply::Status(status))) if status.set_aside > 0 => {
                (Op::Recover, *of, 0.9)
            }
            (_, Ok(Reply::Ready(ready))) => match *ready.first()? {
                (of, Interest::Readable) => (Op::Read, of, 0.8),
                (of, Interest::Writable | Interest::Unfilled | Interest::Ample) => {
                    (Op::Write, of, 0.8)
                }
                (
                    of,
                    Interest::Loss
                    | Interest::ConfirmedLoss
                    | Interest::Broken
                    | Interest::Recalled
                    | Interest::Unreachable
                    | Interest::Reachable,
                ) => (Op::Status, of, 0.8),
            },
            _ => return None,
        };
        (self.rng.f32() < chance).then_some(Deed { process, op, on: Some(on) })
    }

    fn start(&mut self) -> bool {
        let machine = self.rng.usize(..self.world.machines());
        let possible = self.world.is_up(machine)
            && !self.world.node(machine).duty().is_leaving()
            && self.has_room();
        if possible {
            self.world.start_process(machine);
        }
        possible
    }

    fn has_room(&self) -> bool {
        self.world.living().count() < self.profile.processes_max
    }

    /// Now and then the process is moving already, or the target is dead or is where it is.
    fn ask_move(&mut self, process: ProcessId) -> Checked<bool> {
        let (from, machines) = (self.world.machine_of(process), self.world.machines());
        let careless = self.rng.u8(..10) == 0;
        let to = (from + self.rng.usize(usize::from(!careless)..machines)) % machines;
        let sensible = self.world.can_act(process) && self.world.is_alive(to);
        if !(self.world.can_be_asked(process) && (careless || sensible)) {
            return Ok(false);
        }
        self.world.ask_move(process, to).map(|_| true)
    }

    fn request(&mut self, deed: Deed) -> Option<Request> {
        let roomy = self.world.process(deed.process).descriptors.len() < DESCRIPTORS_MAX;
        let framing = if self.rng.bool() { Framing::Bytes } else { Framing::Messages };
        let direction = if self.rng.bool() { Direction::Read } else { Direction::Write };
        Some(match deed.op {
            Op::Write | Op::Pass => self.write(deed)?,
            Op::Read => {
                let (from, max) = (self.pick_idle(deed, reads)?, self.size(4) as u32);
                let is_idle = self.world.process(deed.process).takers(from) == 0;
                match self.profile.lending && is_idle && self.rng.u8(..3) > 0 {
                    true => Request::Borrow { from, max },
                    false => Request::Read { from, max },
                }
            }
            Op::Accept => Request::Accept(self.pick_idle(deed, listens)?),
            Op::Recover => Request::Recover(self.pick(deed, reads)?),
            Op::Shutdown => {
                let fits = if direction == Direction::Read { reads } else { writes };
                Request::Shutdown(self.pick(deed, fits)?, direction)
            }
            Op::Close => Request::Close(self.pick(deed, any)?),
            Op::Status => Request::Status(self.pick(deed, any)?),
            Op::Reserve => {
                let (to, max) = (self.pick(deed, writes)?, self.size(4) as u32);
                match self.rng.u8(..8) {
                    0 => Request::Reserve { to, max: 0 },
                    1 | 2 => Request::Wait(vec![(to, Interest::Ample)]),
                    _ => Request::Reserve { to, max },
                }
            }
            Op::Wait => Request::Wait(
                (0..self.rng.u8(1..=3)).map(|_| self.interest(deed)).collect::<Option<_>>()?,
            ),
            Op::WatchForLoss => {
                let on = self.pick(deed, |endpoint| !listens(endpoint))?;
                Request::Wait(vec![(on, Interest::Loss), (on, Interest::Unreachable)])
            }
            Op::Spawn if self.has_room() => {
                let (give, parent) = (self.pick_some(deed)?, self.world.process(deed.process));
                // A child would not know of a loan, and might never end it.
                let may_be_lent = |it| parent.loans.contains_key(it) || parent.takers(*it) > 0;
                if self.profile.lending && give.iter().any(may_be_lent) {
                    return None;
                }
                Request::Spawn { give }
            }
            Op::Exit => Request::Exit,
            Op::Misuse => self.misuse(deed)?,
            _ if !roomy => return None,
            Op::Pipe => Request::Pipe,
            Op::SocketPair => Request::SocketPair(framing),
            Op::Duplicate => Request::Duplicate(self.pick(deed, any)?),
            Op::OpenFifo => Request::OpenFifo { name: self.name("fifo"), end: direction },
            Op::BindDatagram => Request::BindDatagram { name: self.name("datagram") },
            Op::SendTo => Request::Connect { name: self.name("datagram") },
            Op::Listen => Request::Listen {
                name: self.name("listener"),
                framing,
                backlog: self.rng.u32(1..=8),
            },
            Op::Join => Request::JoinListener { name: self.name("listener") },
            Op::Connect => Request::Connect { name: self.name("listener") },
            Op::Spawn | Op::Start | Op::Cancel | Op::Move => return None,
        })
    }

    fn write(&mut self, deed: Deed) -> Option<Request> {
        let to = self.pick(deed, writes)?;
        let pass = if deed.op == Op::Pass {
            self.pick_some(Deed { on: None, ..deed })?
        } else {
            Vec::new()
        };
        let chained = self.world.process(deed.process).is_writing(to);
        let len = self.size(1);
        Some(Request::Write { to, data: self.world.payload(len as usize), pass, chained })
    }

    fn misuse(&mut self, deed: Deed) -> Option<Request> {
        let stranger = Descriptor(u64::MAX);
        Some(match self.rng.u8(..40) {
            0 => {
                let (to, data) =
                    (self.pick(deed, writes)?, self.world.payload(WRITE_BYTES_MAX + 1));
                Request::Write {
                    to,
                    data,
                    pass: vec![],
                    chained: self.world.process(deed.process).is_writing(to),
                }
            }
            1..6 => Request::Read { from: self.pick(deed, |endpoint| !reads(endpoint))?, max: 8 },
            6..11 => Request::Accept(self.pick(deed, |endpoint| !listens(endpoint))?),
            11..16 => Request::Close(stranger),
            16..21 => Request::Spawn { give: vec![self.pick(deed, any)?, stranger] },
            21..26 => Request::Wait(vec![(stranger, Interest::Readable)]),
            26..31 => Request::Connect { name: self.name("fifo") },
            31..36 => Request::JoinListener { name: self.name("datagram") },
            _ => Request::BindDatagram { name: self.name("listener") },
        })
    }

    fn interest(&mut self, deed: Deed) -> Option<(Descriptor, Interest)> {
        Some(match self.rng.u8(..4) {
            0 => (self.pick(deed, writes)?, Interest::Writable),
            1 => (
                self.pick(deed, |endpoint| reads(endpoint) || listens(endpoint))?,
                Interest::Readable,
            ),
            _ => (self.pick(deed, |endpoint| reads(endpoint) || writes(endpoint))?, Interest::Loss),
        })
    }

    fn timeout(&mut self, request: &Request) -> Option<Micros> {
        use Request::{Accept, Borrow, Connect, Read, Wait, Write};
        let applies = matches!(
            request,
            Read { .. } | Borrow { .. } | Write { .. } | Accept(_) | Connect { .. } | Wait(_)
        );
        let wanted = applies && self.rng.f32() < self.profile.timeouts;
        wanted.then(|| if self.rng.u8(..3) == 0 { 0 } else { spread(self.rng, 1..=2 * SECOND) })
    }

    /// Up to `writes` of the largest writes.
    fn size(&mut self, writes: u64) -> u64 {
        spread(self.rng, 8..=writes * self.profile.write_bytes).next_multiple_of(self.profile.grain)
    }

    fn name(&mut self, kind: &str) -> String {
        format!("{kind}{}", self.rng.u8(..self.profile.names))
    }

    fn pick(&mut self, deed: Deed, fits: fn(Endpoint) -> bool) -> Option<Descriptor> {
        let usable = self.world.process(deed.process).usable();
        let fitting = usable.filter(|&(descriptor, endpoint)| {
            fits(endpoint) && deed.on.is_none_or(|on| on == descriptor)
        });
        self.rng.choice(fitting.map(|(descriptor, _)| descriptor).collect::<Vec<_>>())
    }

    /// Seldom one on which a read or an accept is in progress.
    fn pick_idle(&mut self, deed: Deed, fits: fn(Endpoint) -> bool) -> Option<Descriptor> {
        let descriptor = self.pick(deed, fits)?;
        let takers = self.world.process(deed.process).takers(descriptor);
        (takers == 0 || takers == 1 && self.rng.u8(..10) == 0).then_some(descriptor)
    }

    fn pick_some(&mut self, deed: Deed) -> Option<Vec<Descriptor>> {
        let first = self.pick(deed, any)?;
        let second = self
            .pick(Deed { on: None, ..deed }, any)
            .filter(|&second| second != first && self.rng.u8(..4) == 0);
        Some([first].into_iter().chain(second).collect())
    }
}

fn any(_: Endpoint) -> bool {
    true
}

fn reads(endpoint: Endpoint) -> bool {
    matches!(endpoint, Endpoint::Stream { reads: Some(_), .. })
}

fn writes(endpoint: Endpoint) -> bool {
    matches!(endpoint, Endpoint::Stream { writes: Some(_), .. })
}

fn listens(endpoint: Endpoint) -> bool {
    matches!(endpoint, Endpoint::Listener(_))
}

//! The bounds on what clients can make a node hold.
//!
//! Calls over the bound are refused, and large frames wait for room. Replies can do neither. So when
//! room is short, a client that has stalled on a frame is dropped; and at twice the bound, whichever
//! holds most.

use std::collections::{BTreeMap, HashMap};
use std::os::unix::net::UnixStream;
use std::rc::Rc;
use std::time::{Duration, Instant};

use driftline_core::{CallError, CallId, PARKED_MAX, Reply, Request};
use driftline_local::Cause;
use serde::{Deserialize, Serialize};

use super::reply::Failure;

const DESCRIPTORS_MAX: usize = 16 << 10;
/// Charged for each call on top of its contents, so that tiny ones are bounded too.
const CALL_BYTES: usize = 512;
/// A client may always have this much in calls: enough to wait, read and close, whatever others do.
const CALL_BYTES_ASSURED: usize = 64 << 10;
/// Refusals are calls too, and pile up while a process is frozen.
const CALLS_MAX: usize = PARKED_MAX;
/// A client has stalled if it holds a frame this long without moving so many bytes.
const STALL: Duration = Duration::from_secs(2);
const PROGRESS_BYTES: usize = 256 << 10;

/// The books of all the clients of a node.
pub(super) struct Accounts {
    /// Half is for calls, and half for frames.
    bytes_max: usize,
    call_bytes: usize,
    frame_bytes: usize,
    holders: HashMap<u64, Holder>,
    holders_max: usize,
    opened: u64,
}

struct Holder {
    socket: Rc<UnixStream>,
    uid: u32,
    frame_bytes: usize,
    since: Instant,
    moved: usize,
    evicted: bool,
}

impl Accounts {
    pub fn new(bytes_max: usize, holders_max: usize) -> Self {
        let holders = HashMap::new();
        Self { bytes_max, call_bytes: 0, frame_bytes: 0, holders, holders_max, opened: 0 }
    }

    /// No one user can take every place.
    pub fn check_place(&self, uid: u32) -> Result<(), String> {
        let (all, max) = (self.holders.len(), self.holders_max);
        match self.holders.values().filter(|holder| holder.uid == uid).count() {
            theirs if all < max && theirs < max - max / 4 => Ok(()),
            theirs => {
                Err(format!("the node has {all} clients already, {theirs} of them this user's"))
            }
        }
    }

    pub fn state_bytes_max(&self) -> usize {
        (self.bytes_max / 2).min(driftline_core::STATE_BYTES_MAX / 2)
    }

    pub fn open(&mut self, socket: Rc<UnixStream>, uid: u32) -> u64 {
        self.opened += 1;
        let holder =
            Holder { socket, uid, frame_bytes: 0, since: Instant::now(), moved: 0, evicted: false };
        self.holders.insert(self.opened, holder);
        self.opened
    }

    pub fn close(&mut self, account: u64) {
        self.frame_bytes -= self.holders.remove(&account).map_or(0, |it| it.frame_bytes);
    }

    pub fn is_evicted(&self, account: u64) -> bool {
        self.holders.get(&account).is_some_and(|holder| holder.evicted)
    }

    /// `moved` is how many bytes have gone through its socket since the last time.
    pub fn hold(&mut self, account: u64, frame_bytes: usize, moved: usize) {
        let Some(holder) = self.holders.get_mut(&account).filter(|it| !it.evicted) else { return };
        holder.moved += moved;
        if frame_bytes > 0 && (holder.frame_bytes == 0 || holder.moved >= PROGRESS_BYTES) {
            (holder.since, holder.moved) = (Instant::now(), 0);
        }
        self.frame_bytes = self.frame_bytes - holder.frame_bytes + frame_bytes;
        holder.frame_bytes = frame_bytes;
        if self.frame_bytes > self.bytes_max / 2 {
            self.evict_one();
        }
    }

    /// Whether a large frame may be read now.
    pub fn has_room(&mut self, frame_bytes: usize) -> bool {
        let fits = self.frame_bytes + frame_bytes <= self.bytes_max / 2;
        if !fits {
            self.evict_one();
        }
        fits
    }

    /// Its socket is shut, which wakes its guest to clean up.
    fn evict_one(&mut self) {
        let desperate = self.frame_bytes > self.bytes_max;
        let now = Instant::now();
        let eligible =
            |it: &&mut Holder| it.frame_bytes > 0 && (desperate || now > it.since + STALL);
        if let Some(worst) =
            self.holders.values_mut().filter(eligible).max_by_key(|it| it.frame_bytes)
        {
            self.frame_bytes -= std::mem::take(&mut worst.frame_bytes);
            worst.evicted = true;
            worst.socket.shutdown(std::net::Shutdown::Both).ok();
        }
    }

    /// Takes over the calls of a process that arrives.
    pub fn assume(&mut self, calls: &Calls) {
        self.call_bytes += calls.bytes;
    }

    pub fn write_off(&mut self, calls: &Calls) {
        self.call_bytes -= calls.bytes;
    }
}

/// One client's calls in progress, and its descriptors. They move with it.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Calls {
    open: BTreeMap<CallId, Charge>,
    bytes: usize,
    descriptors: usize,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Charge {
    bytes: usize,
    /// How many descriptors the call may bring.
    takes: usize,
    /// How many it parts with.
    gives: usize,
    /// The reply that the client is to get, whatever the core says.
    pub refusal: Option<Failure>,
    lists_nodes: bool,
}

impl Calls {
    pub fn inheriting(descriptors: usize) -> Self {
        Self { descriptors, ..Self::default() }
    }

    /// Whether what a peer sent as a client's calls can be worked with.
    pub fn is_sound(&self) -> bool {
        let small = |count: usize| count <= u32::MAX as usize;
        let sound = |it: &Charge| small(it.bytes) && small(it.takes) && small(it.gives);
        self.open.values().all(sound)
            && small(self.descriptors)
            && self.bytes == self.open.values().map(|charge| charge.bytes).sum::<usize>()
    }

    pub fn is_flooded(&self) -> bool {
        self.open.len() >= CALLS_MAX
    }

    /// `extra_bytes` is what the host keeps for the call, besides the request.
    pub fn quote(&self, all: &Accounts, request: &Request, extra_bytes: usize) -> Charge {
        let (contents, takes, gives) = match request {
            Request::Write { data, pass, .. } => (data.len() + pass.len() * CALL_BYTES, 0, 0),
            Request::Wait(interests) => (size_of_val(&interests[..]), 0, 0),
            Request::Spawn { give } => (size_of_val(&give[..]), 0, give.len()),
            Request::Close(_) => (0, 0, 1),
            Request::Pipe | Request::SocketPair(_) => (0, 2, 0),
            Request::Duplicate(_) | Request::Accept(_) => (0, 1, 0),
            Request::OpenFifo { name, .. }
            | Request::JoinFifo { name, .. }
            | Request::BindDatagram { name }
            | Request::Listen { name, .. }
            | Request::JoinListener { name }
            | Request::Connect { name } => (name.len(), 1, 0),
            _ => (0, 0, 0),
        };
        let bytes = CALL_BYTES + contents + extra_bytes;
        // Writes that queue behind others get half the room, so stalled streams cannot stop the rest.
        let queues = matches!(request, Request::Write { chained: true, .. });
        let room = all.bytes_max / if queues { 4 } else { 2 };
        let crowded = self.bytes + bytes > room / 2 || all.call_bytes > room;
        // Were reads refused for the writes that wait, a client could never drain its own pipe.
        let frees = matches!(request, Request::Close(_) | Request::Shutdown(..) | Request::Exit)
            || (contents + extra_bytes == 0 && self.open.len() < CALLS_MAX / 8);
        // A read may bring descriptors that were passed.
        let opens = takes > 0 || matches!(request, Request::Read { .. });
        let failure = if opens && self.descriptors + takes > DESCRIPTORS_MAX {
            let message = format!("a process may hold {DESCRIPTORS_MAX} descriptors; close some");
            Failure(Cause::TooManyDescriptors, message)
        } else if crowded && !frees && self.bytes > CALL_BYTES_ASSURED {
            CallError::Overloaded.into()
        } else {
            return Charge { bytes, takes, gives, refusal: None, lists_nodes: false };
        };
        Charge::refused(failure)
    }

    pub fn begin(&mut self, all: &mut Accounts, call: CallId, charge: Charge) {
        self.bytes += charge.bytes;
        all.call_bytes += charge.bytes;
        self.descriptors += charge.takes;
        self.open.insert(call, charge);
    }

    pub fn lists_nodes(&self, call: CallId) -> bool {
        self.open.get(&call).is_some_and(|charge| charge.lists_nodes)
    }

    /// Returns what to tell the client.
    pub fn end(
        &mut self,
        all: &mut Accounts,
        call: CallId,
        result: Result<Reply, CallError>,
    ) -> Result<Reply, Failure> {
        let Some(charge) = self.open.remove(&call) else { return Ok(result?) };
        self.bytes -= charge.bytes;
        all.call_bytes -= charge.bytes;
        let (more, fewer) = match &result {
            Ok(Reply::Data { passed, .. }) => (passed.len(), 0),
            Ok(_) => (0, charge.gives),
            // A close that is in doubt has still closed.
            Err(CallError::Lost | CallError::Unknown) => (0, charge.takes + charge.gives),
            Err(_) => (0, charge.takes),
        };
        self.descriptors = (self.descriptors + more).saturating_sub(fewer);
        charge.refusal.map_or_else(|| Ok(result?), Err)
    }
}

impl Charge {
    pub fn refused(failure: Failure) -> Self {
        Self { bytes: CALL_BYTES, takes: 0, gives: 0, refusal: Some(failure), lists_nodes: false }
    }

    pub fn listing() -> Self {
        Self { bytes: CALL_BYTES, takes: 0, gives: 0, refusal: None, lists_nodes: true }
    }
}

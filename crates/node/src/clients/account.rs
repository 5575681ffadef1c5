//! The bounds on what clients can make a node hold.
//!
//! Calls over the bound are refused, and large frames wait for room. When others have taken all of
//! that, a call whose client has stalled in the middle of sending it is refused. Replies can neither wait nor be refused, so they
//! have `replies` to themselves. A user with a quota meets the same rules within it, and so never fills the node.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::os::unix::net::UnixStream;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use driftline_core::{Account, CallError, CallId, PARKED_MAX, Reply, Request, Shares};
use driftline_local::{Cause, DATA_BYTES_MAX, Frame};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::child::Permit;
use super::intake::Intake;
use super::pace::Pace;
use super::replies::Replies;
use super::reply::{Failure, Form};
use crate::control::ClientUsage;
use crate::users::Quota;

const DESCRIPTORS_MAX: usize = 16 << 10;
/// Charged for each call on top of its contents, so that tiny ones are bounded too.
const CALL_BYTES: usize = 512;
/// A client may always have this much in calls: enough to wait, read and close, whatever others do.
const CALL_BYTES_ASSURED: usize = 64 << 10;
/// Refusals are calls too, and pile up while a process is frozen.
const CALLS_MAX: usize = PARKED_MAX;
/// A running child holds three, and one that is being killed four.
const PERMITS_PER_PROCESS: usize = 6;
/// The core looks over all that a process waits for at each change, and serves nobody meanwhile. So
/// a user's calls, and the interests of their waits, are bounded by their quota of streams.
const ITEMS_PER_STREAM: usize = 2;
const ITEMS_MIN: usize = 1024;
/// A client has stalled if it holds a frame this long without moving so many bytes.
const STALL: Duration = Duration::from_secs(2);
const PROGRESS_BYTES: usize = 256 << 10;

/// The books of all the clients of a node.
pub(super) struct Accounts {
    /// Half is for calls, and half for frames.
    bytes_max: usize,
    call_bytes: usize,
    frame_bytes: usize,
    pub replies: Replies,
    holders: FxHashMap<u64, Holder>,
    holders_max: usize,
    opened: u64,
    quota: Quota,
    tabs: FxHashMap<Account, Tab>,
    /// The sum of `tabs`.
    of_users: Tab,
    permits: FxHashMap<Account, Permit>,
}

/// What the clients of one user with a quota hold between them.
#[derive(Clone, Copy, Default, PartialEq)]
struct Tab {
    call_bytes: usize,
    frame_bytes: usize,
    /// The descriptors that calls in progress may bring, which the core has yet to count.
    opening: usize,
    items: usize,
}

struct Holder {
    socket: Rc<UnixStream>,
    intake: Rc<RefCell<Intake>>,
    uid: u32,
    payer: Account,
    /// With the most memory and streams that it has had since it came.
    granted: Quota,
    frame_bytes: usize,
    reply_bytes: usize,
    since: Instant,
    moved: usize,
    evicted: bool,
}

impl Accounts {
    pub fn new(bytes_max: usize, holders_max: usize, quota: Quota) -> Self {
        let (holders, tabs, permits, call_bytes, frame_bytes, opened) = Default::default();
        Self {
            bytes_max,
            call_bytes,
            frame_bytes,
            replies: Replies::default(),
            holders,
            holders_max,
            opened,
            quota,
            tabs,
            of_users: Tab::default(),
            permits,
        }
    }

    pub fn set_quota(&mut self, quota: Quota) {
        for holder in self.holders.values_mut() {
            holder.granted.memory_bytes = holder.granted.memory_bytes.max(quota.memory_bytes);
            holder.granted.streams = holder.granted.streams.max(quota.streams);
        }
        self.quota = quota;
    }

    pub fn usage(&self) -> ClientUsage {
        let frame_bytes = self.frame_bytes + self.replies.all();
        let [call_bytes, frame_bytes, bytes_max] =
            [self.call_bytes, frame_bytes, self.bytes_max / 2].map(|bytes| bytes as u64);
        ClientUsage { call_bytes, frame_bytes, bytes_max }
    }

    /// Not even an administrator can take every place.
    pub fn check_place(&self, uid: u32, payer: Account) -> Result<(), String> {
        let (all, max) = (self.holders.len(), self.holders_max);
        let of_users = || self.holders.values().filter(|it| it.payer != Account::UNLIMITED);
        let has_share = payer == Account::UNLIMITED || {
            let theirs = of_users().filter(|holder| holder.payer == payer).count();
            Shares::of(max as u64).has_one_for(theirs, of_users().count())
        };
        match self.holders.values().filter(|holder| holder.uid == uid).count() {
            theirs if has_share && all < max && theirs < max - max / 4 => Ok(()),
            theirs => {
                Err(format!("the node has {all} clients already, {theirs} of them this user's"))
            }
        }
    }

    /// A program that has left Driftline, or is being killed, is no process but still costs threads.
    pub fn permit(&mut self, payer: Account) -> std::io::Result<Permit> {
        self.permits.retain(|_, permit| Arc::strong_count(permit) > 1);
        let permit = self.permits.entry(payer).or_default();
        let max = self.quota.processes.saturating_mul(PERMITS_PER_PROCESS);
        if payer != Account::UNLIMITED && Arc::strong_count(permit) > max {
            return Err(std::io::Error::other("too many of its user's programs have yet to end"));
        }
        Ok(Arc::clone(permit))
    }

    pub fn state_bytes_max(&self, payer: Account) -> usize {
        let (_, theirs) = self.tab(payer);
        (self.bytes_max / 2).min(driftline_core::STATE_BYTES_MAX / 2).min(theirs)
    }

    pub fn open(
        &mut self,
        socket: Rc<UnixStream>,
        intake: Rc<RefCell<Intake>>,
        uid: u32,
        payer: Account,
    ) -> u64 {
        self.opened += 1;
        let since = Instant::now();
        let (frame_bytes, reply_bytes, moved, evicted) = Default::default();
        let holder = Holder {
            socket,
            intake,
            uid,
            payer,
            granted: self.quota,
            frame_bytes,
            reply_bytes,
            since,
            moved,
            evicted,
        };
        self.holders.insert(self.opened, holder);
        self.opened
    }

    pub fn close(&mut self, account: u64) {
        if let Some(Holder { payer, frame_bytes, reply_bytes, .. }) = self.holders.remove(&account)
        {
            self.count_frames(payer, frame_bytes, 0);
            self.replies.count(payer, reply_bytes, 0);
        }
    }

    pub fn is_evicted(&self, account: u64) -> bool {
        self.holders.get(&account).is_some_and(|holder| holder.evicted)
    }

    /// `moved` is how many bytes have gone through its socket since the last time.
    pub fn hold(&mut self, account: u64, frame_bytes: usize, reply_bytes: usize, moved: usize) {
        let Some(holder) = self.holders.get_mut(&account).filter(|it| !it.evicted) else { return };
        holder.moved += moved;
        if frame_bytes > 0 && (holder.frame_bytes == 0 || holder.moved >= PROGRESS_BYTES) {
            (holder.since, holder.moved) = (Instant::now(), 0);
        }
        let (payer, before) =
            (holder.payer, std::mem::replace(&mut holder.frame_bytes, frame_bytes));
        self.replies.count(
            payer,
            std::mem::replace(&mut holder.reply_bytes, reply_bytes),
            reply_bytes,
        );
        self.count_frames(payer, before, frame_bytes);
    }

    /// The last resort against reads that the core's books do not hold back: many at once on one stream of
    /// an administrator's, which no library makes.
    pub fn bound_replies(&mut self, account: u64, calls: &Calls) {
        let Some(&Holder { payer, reply_bytes, .. }) = self.holders.get(&account) else { return };
        let one_each = calls.descriptors.saturating_mul(DATA_BYTES_MAX);
        if payer == Account::UNLIMITED && reply_bytes > self.bytes_max.saturating_add(one_each) {
            self.evict(account);
        }
    }

    /// Whether a large frame may be read now. If not, a stalled one makes way for it: one of
    /// its own user's, unless that user has none.
    pub fn has_room(&mut self, payer: Account, frame_bytes: usize) -> bool {
        let (tab, max) = self.tab(payer);
        let theirs = tab.frame_bytes + frame_bytes;
        let node_has_room = self.frame_bytes + frame_bytes <= self.bytes_max / 2
            && theirs <= self.share(payer, self.bytes_max / 2, |it| it.frame_bytes);
        let has_room = node_has_room && theirs <= max / 2;
        let stalled_bytes = |it: &Holder| {
            let is_in_the_way = it.frame_bytes > 0 && (tab.frame_bytes == 0 || it.payer == payer);
            if is_in_the_way && it.since.elapsed() > STALL { it.frame_bytes } else { 0 }
        };
        if !has_room && let Some(stalled) = self.worst(stalled_bytes) {
            let holder = &self.holders[&stalled];
            holder.intake.borrow_mut().oust();
            self.hold(stalled, 0, holder.reply_bytes, 0);
        }
        has_room
    }

    fn worst(&self, bytes: impl Fn(&Holder) -> usize) -> Option<u64> {
        let all = self.holders.iter().map(|(&account, holder)| (bytes(holder), account));
        all.max().filter(|&(bytes, _)| bytes > 0).map(|(_, account)| account)
    }

    /// Its socket is shut, which wakes its guest to clean up.
    fn evict(&mut self, account: u64) {
        self.hold(account, 0, 0, 0);
        if let Some(holder) = self.holders.get_mut(&account) {
            holder.evicted = true;
            holder.socket.shutdown(std::net::Shutdown::Both).ok();
        }
    }

    /// Takes over the calls of a process that starts or arrives, and says whether its user has room.
    pub fn assume(&mut self, calls: &mut Calls, payer: Account) -> bool {
        calls.payer = Some(payer);
        calls.interests = calls.open.values().map(|charge| charge.interests).sum();
        calls.open.values().for_each(|charge| self.count_call(payer, charge, usize::strict_add));
        let (tab, max) = self.tab(payer);
        calls.bytes <= CALL_BYTES_ASSURED || tab.call_bytes <= max
    }

    pub fn write_off(&mut self, calls: &Calls) {
        let Some(payer) = calls.payer else { return };
        calls.open.values().for_each(|charge| self.count_call(payer, charge, usize::strict_sub));
    }

    /// With the most that it may hold, of calls and of frames each.
    fn tab(&self, payer: Account) -> (Tab, usize) {
        if payer == Account::UNLIMITED {
            return (Tab::default(), usize::MAX);
        }
        let max = usize::try_from(self.quota.memory_bytes).unwrap_or(usize::MAX);
        (self.tabs.get(&payer).copied().unwrap_or_default(), max)
    }

    /// A lower quota refuses new calls, but drops nobody for what an earlier one let in.
    fn was_never_allowed(&self, payer: Account, is_over: impl Fn(&Quota) -> bool) -> bool {
        payer != Account::UNLIMITED
            && is_over(&self.quota)
            && self.holders.values().all(|it| it.payer != payer || is_over(&it.granted))
    }

    /// How much of `room` the other users leave to this one. The floor has room for one large write.
    fn share(&self, payer: Account, room: usize, held: fn(&Tab) -> usize) -> usize {
        if payer == Account::UNLIMITED {
            return usize::MAX;
        }
        let floor = (DATA_BYTES_MAX + CALL_BYTES_ASSURED) as u64;
        let others = held(&self.of_users) - held(&self.tab(payer).0);
        Shares::of(room as u64).with_floor_of_at_least(floor).allowance(others as u64) as usize
    }

    fn items_max(&self, payer: Account) -> usize {
        if payer == Account::UNLIMITED { usize::MAX } else { items_within(&self.quota) }
    }

    fn count_frames(&mut self, payer: Account, before: usize, after: usize) {
        self.frame_bytes = self.frame_bytes - before + after;
        self.change_tab(payer, |tab| tab.frame_bytes = tab.frame_bytes - before + after);
    }

    fn count_call(&mut self, payer: Account, charge: &Charge, sign: fn(usize, usize) -> usize) {
        self.call_bytes = sign(self.call_bytes, charge.bytes);
        self.change_tab(payer, |tab| {
            tab.call_bytes = sign(tab.call_bytes, charge.bytes);
            tab.opening = sign(tab.opening, charge.takes);
            tab.items = sign(tab.items, 1 + charge.interests);
        });
    }

    fn change_tab(&mut self, payer: Account, change: impl Fn(&mut Tab)) {
        if payer != Account::UNLIMITED {
            change(&mut self.of_users);
            let tab = self.tabs.entry(payer).or_default();
            change(tab);
            if *tab == Tab::default() {
                self.tabs.remove(&payer);
            }
        }
    }
}

fn items_within(quota: &Quota) -> usize {
    quota.streams.saturating_mul(ITEMS_PER_STREAM).max(ITEMS_MIN)
}

/// One client's calls in progress, and its descriptors. They move with it.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Calls {
    open: BTreeMap<CallId, Charge>,
    bytes: usize,
    descriptors: usize,
    /// Of its waits.
    #[serde(skip)]
    interests: usize,
    /// Set once this node has taken them over.
    #[serde(skip)]
    payer: Option<Account>,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Charge {
    bytes: usize,
    /// How many descriptors the call may bring.
    takes: usize,
    /// How many it parts with.
    gives: usize,
    interests: usize,
    /// The reply that the client is to get, whatever the core says.
    pub refusal: Option<Failure>,
    pub form: Form,
}

impl Calls {
    pub fn inheriting(descriptors: usize) -> Self {
        Self { descriptors, ..Self::default() }
    }

    /// Whether what a peer sent as a client's calls can be worked with.
    pub fn is_sound(&self) -> bool {
        let small = |count: usize| count <= u32::MAX as usize;
        let sound = |it: &Charge| {
            small(it.bytes) && small(it.takes) && small(it.gives) && small(it.interests)
        };
        self.open.values().all(sound)
            && small(self.descriptors)
            && self.bytes == self.open.values().map(|charge| charge.bytes).sum::<usize>()
    }

    pub fn payer(&self) -> Account {
        self.payer.unwrap_or_default()
    }

    pub fn pay_for(&self, frame: &Frame, pace: &mut Pace) {
        pace.charge(self.payer(), frame, self.open.len(), self.interests);
    }

    pub fn is_flooded(&self, all: &Accounts) -> bool {
        let (tab, _) = all.tab(self.payer());
        let is_over = all.was_never_allowed(self.payer(), |quota| {
            tab.call_bytes as u64 > quota.memory_bytes || tab.items / 2 > items_within(quota)
        });
        self.open.len() >= CALLS_MAX || (is_over && self.bytes > CALL_BYTES_ASSURED)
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
        let interests = if let Request::Wait(interests) = request { interests.len() } else { 0 };
        let (tab, max) = all.tab(self.payer());
        let over_quota = tab.call_bytes + bytes > max / if queues { 4 } else { 2 }
            || tab.call_bytes + bytes > all.share(self.payer(), room, |it| it.call_bytes)
            || tab.items + interests > all.items_max(self.payer()) / if queues { 2 } else { 1 };
        // Were reads refused for the writes that wait, a client could never drain its own pipe.
        let frees = matches!(
            request,
            Request::Close(_) | Request::Shutdown(..) | Request::Forfeit(_) | Request::Exit
        ) || (contents + extra_bytes == 0 && self.open.len() < CALLS_MAX / 8);
        // A read may bring descriptors that were passed.
        let opens = takes > 0
            || matches!(
                request,
                Request::Read { .. }
                    | Request::Borrow { .. }
                    | Request::BorrowBytes { .. }
                    | Request::Redeem(_)
            );
        let failure = if opens && self.descriptors + takes > DESCRIPTORS_MAX {
            let message = format!("a process may hold {DESCRIPTORS_MAX} descriptors; close some");
            Failure(Cause::TooManyDescriptors, message)
        } else if takes > 0 && tab.opening > all.quota.streams / 4 {
            CallError::OverQuota(all.quota.streams as u64).into()
        } else if !frees
            && ((crowded && self.bytes > CALL_BYTES_ASSURED)
                || (over_quota && self.bytes + bytes + interests * CALL_BYTES > CALL_BYTES_ASSURED))
        {
            CallError::Overloaded.into()
        } else {
            return Charge { bytes, takes, gives, interests, ..Charge::default() };
        };
        Charge::refused(failure)
    }

    pub fn begin(&mut self, all: &mut Accounts, call: CallId, charge: Charge) {
        self.bytes += charge.bytes;
        self.interests += charge.interests;
        all.count_call(self.payer(), &charge, usize::strict_add);
        self.descriptors += charge.takes;
        self.open.insert(call, charge);
    }

    pub fn form(&self, call: CallId) -> Form {
        self.open.get(&call).map_or(Form::Plain, |charge| charge.form)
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
        self.interests -= charge.interests;
        all.count_call(self.payer(), &charge, usize::strict_sub);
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
        Self { bytes: CALL_BYTES, refusal: Some(failure), ..Self::default() }
    }

    pub fn done() -> Self {
        Self { form: Form::Done, ..Self::listing() }
    }

    pub fn listing() -> Self {
        Self { bytes: CALL_BYTES, form: Form::ListsNodes, ..Self::default() }
    }
}

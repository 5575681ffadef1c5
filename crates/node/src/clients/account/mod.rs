//! The bounds on what clients can make a node hold.
//!
//! Calls over the bound are refused, and large frames wait for room. When others have taken all of
//! that, a call whose client has stalled in the middle of sending it is refused. Replies can neither wait nor be refused, so they
//! have `replies` to themselves. A user with a quota meets the same rules within it, and so never fills the node.

mod calls;
mod openings;

use std::cell::RefCell;
use std::os::unix::net::UnixStream;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::{Duration, Instant};

use driftline_core::{Account, Shares};
use driftline_local::DATA_BYTES_MAX;
use rustc_hash::FxHashMap;

pub(super) use self::calls::{Calls, Charge};
use self::openings::Openings;
use super::child::Permit;
use super::intake::Intake;
use super::replies::Replies;
use crate::control::ClientUsage;
use crate::users::Quota;

/// A client may always have this much in calls: enough to wait, read and close, whatever others do.
const CALL_BYTES_ASSURED: usize = 64 << 10;
/// A running child holds three, and one that is being started or killed four.
const PERMITS_OF_A_START: usize = 4;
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
    births: Vec<Weak<Birth>>,
}

/// Keeps a child's place among the clients from its spawn until its start.
pub(super) struct Birth {
    uid: u32,
    payer: Account,
}

/// What the clients of one user with a quota hold between them.
#[derive(Clone, Copy, Default, PartialEq)]
struct Tab {
    call_bytes: usize,
    /// Those of them that are the data of writes which the core has taken, and counts against the quota itself.
    taken_bytes: usize,
    frame_bytes: usize,
    openings: Openings,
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
            births: Vec::new(),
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
        let places = || self.holders.values().map(|it| (it.uid, it.payer)).chain(self.births());
        let (all, max) = (places().count(), self.holders_max);
        let of_users = || places().filter(|it| it.1 != Account::UNLIMITED);
        let has_share = payer == Account::UNLIMITED || {
            let theirs = of_users().filter(|it| it.1 == payer).count();
            Shares::of(max as u64).has_one_for(theirs, of_users().count())
        };
        match places().filter(|it| it.0 == uid).count() {
            theirs if has_share && all < max && theirs < max - max / 4 => Ok(()),
            theirs => {
                Err(format!("the node has {all} clients already, {theirs} of them this user's"))
            }
        }
    }

    /// For starting a client. A program that has left Driftline, or is being killed, is no process but still costs threads.
    pub fn permit(&mut self, uid: u32, payer: Account) -> Result<Permit, String> {
        self.check_place(uid, payer)?;
        self.permits.retain(|_, permit| Arc::strong_count(permit) > 1);
        let promised = PERMITS_OF_A_START * self.births().filter(|it| it.1 == payer).count();
        let permit = self.permits.entry(payer).or_default();
        let max = self.quota.processes.saturating_mul(PERMITS_PER_PROCESS);
        if payer != Account::UNLIMITED && Arc::strong_count(permit) + promised > max {
            return Err("too many of its user's programs have yet to end".to_owned());
        }
        Ok(Arc::clone(permit))
    }

    /// Says why a child could not be started now, if it could not.
    pub fn keep_place(&mut self, uid: u32, payer: Account) -> Result<Rc<Birth>, String> {
        self.births.retain(|it| it.strong_count() > 0);
        self.permit(uid, payer)?;
        let birth = Rc::new(Birth { uid, payer });
        self.births.push(Rc::downgrade(&birth));
        Ok(birth)
    }

    fn births(&self) -> impl Iterator<Item = (u32, Account)> {
        self.births.iter().filter_map(Weak::upgrade).map(|it| (it.uid, it.payer))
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
        let one_each = calls.descriptors().saturating_mul(DATA_BYTES_MAX);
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
    fn share(&self, payer: Account, room: usize, held: impl Fn(&Tab) -> usize) -> usize {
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

//! What each of a client's calls costs, and whether there is room for it.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Instant;

use driftline_core::{Account, CallError, CallId, PARKED_MAX, Reply, Request};
use driftline_local::{Cause, Frame};
use serde::{Deserialize, Serialize};

use super::{Accounts, Birth, CALL_BYTES_ASSURED, Tab, items_within};
use crate::clients::pace::Pace;
use crate::clients::reply::{Failure, Form};

const DESCRIPTORS_MAX: usize = 16 << 10;
/// Charged for each call on top of its contents, so that tiny ones are bounded too.
const CALL_BYTES: usize = 512;
/// Refusals are calls too, and pile up while a process is frozen.
const CALLS_MAX: usize = PARKED_MAX;

/// One client's calls in progress, and its descriptors. They move with it.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Calls {
    open: BTreeMap<CallId, Charge>,
    bytes: usize,
    descriptors: usize,
    /// Of its waits.
    #[serde(skip)]
    interests: usize,
    /// The core has taken all the calls before this one.
    #[serde(skip)]
    first_untaken: u64,
    /// The data of those.
    #[serde(skip)]
    taken_bytes: usize,
    /// Set once this node has taken them over.
    #[serde(skip)]
    payer: Option<Account>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Charge {
    bytes: usize,
    /// How many descriptors the call may bring.
    takes: usize,
    /// How many it parts with.
    gives: usize,
    interests: usize,
    /// The reply that the client is to get, whatever the core says.
    pub refusal: Option<Failure>,
    pub form: Form,
    #[serde(skip)]
    pub birth: Option<Rc<Birth>>,
}

impl Accounts {
    /// Takes over the calls of a process that starts or arrives, and says whether its user has room.
    pub fn assume(&mut self, calls: &mut Calls, payer: Account) -> bool {
        calls.payer = Some(payer);
        calls.interests = calls.open.values().map(|charge| charge.interests).sum();
        calls.open.values().for_each(|charge| self.count_call(payer, charge, usize::strict_add));
        let (tab, max) = self.tab(payer);
        let has_room = tab.call_bytes <= max && tab.items <= self.items_max(payer);
        let opens = calls.open.values().any(|charge| charge.takes > 0);
        (has_room || calls.bytes + calls.interests * CALL_BYTES <= CALL_BYTES_ASSURED)
            && (!opens || tab.openings.fit(self.quota.streams))
    }

    pub fn write_off(&mut self, calls: &Calls) {
        let Some(payer) = calls.payer else { return };
        self.change_tab(payer, |tab| tab.taken_bytes -= calls.taken_bytes);
        calls.open.values().for_each(|charge| self.count_call(payer, charge, usize::strict_sub));
    }

    fn count_call(&mut self, payer: Account, charge: &Charge, sign: fn(usize, usize) -> usize) {
        self.call_bytes = sign(self.call_bytes, charge.bytes);
        self.change_tab(payer, |tab| {
            tab.call_bytes = sign(tab.call_bytes, charge.bytes);
            let has_name = charge.bytes > CALL_BYTES;
            let kind = if has_name { &mut tab.openings.named } else { &mut tab.openings.unnamed };
            *kind = sign(*kind, charge.takes);
            tab.items = sign(tab.items, 1 + charge.interests);
        });
    }

    /// Whether calls of so many bytes, and so many calls and interests, are past what even reads may add.
    fn is_flood(&self, payer: Account, bytes: usize, items: usize) -> bool {
        self.was_never_allowed(payer, |quota| {
            bytes as u64 > quota.memory_bytes || items / 2 > items_within(quota)
        })
    }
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

    pub fn descriptors(&self) -> usize {
        self.descriptors
    }

    pub fn pay_for(&self, frame: &Frame, pace: &mut Pace) -> Option<Instant> {
        pace.charge(self.payer(), frame, self.open.len(), self.interests)
    }

    /// Only a client's own calls can have it dropped. Those of its user's other programs get it refusals.
    pub fn is_flooded(&self, all: &Accounts) -> bool {
        let (bytes, items) = (self.bytes - self.taken_bytes, self.open.len() + self.interests);
        self.open.len() >= CALLS_MAX
            || (bytes > CALL_BYTES_ASSURED && all.is_flood(self.payer(), bytes, items))
    }

    /// The core has begun all the calls up to `last`. It bounds the data of a user's writes from
    /// then on, and keeps room for the write that lets the others go on. An administrator's it does not bound.
    pub fn on_taken(&mut self, all: &mut Accounts, last: Option<CallId>) {
        let last = last.or(self.open.keys().next_back().copied());
        let Some(last) = last.filter(|it| it.0 >= self.first_untaken) else { return };
        if self.payer() != Account::UNLIMITED {
            let taken = self.open.range(CallId(self.first_untaken)..=last);
            let bytes: usize = taken.map(|(_, charge)| charge.data_bytes()).sum();
            self.first_untaken = last.0.saturating_add(1);
            self.taken_bytes += bytes;
            all.change_tab(self.payer(), |tab| tab.taken_bytes += bytes);
        }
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
        // Were any other call refused for writes that wait, their reader could not pass on what it has read.
        let counted = |bytes: usize, taken: usize| if queues { bytes } else { bytes - taken };
        let own = counted(self.bytes, self.taken_bytes);
        let crowded =
            own + bytes > room / 2 || counted(all.call_bytes, all.of_users.taken_bytes) > room;
        let interests = if let Request::Wait(interests) = request { interests.len() } else { 0 };
        let (tab, max) = all.tab(self.payer());
        let held = |tab: &Tab| counted(tab.call_bytes, tab.taken_bytes);
        let over_quota = held(&tab) + bytes > max / if queues { 4 } else { 2 }
            || held(&tab) + bytes > all.share(self.payer(), room, held)
            || tab.items + interests > all.items_max(self.payer()) / if queues { 2 } else { 1 };
        // Were reads refused for the writes that wait, a client could never drain its own pipe.
        let frees = matches!(
            request,
            Request::Close(_) | Request::Shutdown(..) | Request::Forfeit(_) | Request::Exit
        ) || (contents + extra_bytes == 0
            && self.open.len() < CALLS_MAX / 8
            && !all.is_flood(self.payer(), held(&tab) + bytes, tab.items + 1));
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
        } else if takes > 0
            && let Some(failure) = tab.openings.refusal(request, all.quota.streams)
        {
            failure
        } else if !frees
            && ((crowded && own > CALL_BYTES_ASSURED)
                || (over_quota && own + bytes + interests * CALL_BYTES > CALL_BYTES_ASSURED))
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
        if call.0 < self.first_untaken && charge.data_bytes() > 0 {
            self.taken_bytes -= charge.data_bytes();
            all.change_tab(self.payer(), |tab| tab.taken_bytes -= charge.data_bytes());
        }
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

    /// Of the calls that last, only a write has contents that are neither a name nor interests.
    fn data_bytes(&self) -> usize {
        if self.takes + self.interests == 0 { self.bytes.saturating_sub(CALL_BYTES) } else { 0 }
    }
}

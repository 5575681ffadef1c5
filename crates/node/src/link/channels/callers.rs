//! The hellos that wait to be checked. Checking one is costly, and anyone can send one, so this bounds
//! how many wait and how much time false ones can take. A caller whose hello is dropped repeats it.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use driftline_arbiter::Ration;
use driftline_core::NodeId;
use rustc_hash::FxHashMap;

use super::header::{ChannelId, Header, Preface};
use super::port::Arrival;
use crate::link::fault::Fault;
use crate::peers::Peers;

/// About a third of a second's work.
const WAITING_MAX: usize = 1024;
const HELLO_BYTES_MAX: usize = 4 << 10;
/// Callers that are not at the address of the node that they claim to be: so many at once, and then
/// one in each gap. A node that has only just joined is among them.
const STRANGERS_AT_ONCE: u32 = 64;
const STRANGER_GAP: Duration = Duration::from_millis(5);

pub(super) struct Callers {
    turns: VecDeque<(ChannelId, Instant)>,
    hellos: FxHashMap<ChannelId, (Header, Vec<u8>, Arrival)>,
    strangers: Ration,
}

impl Default for Callers {
    fn default() -> Self {
        let strangers = Ration::new(STRANGERS_AT_ONCE, STRANGER_GAP);
        Self { turns: VecDeque::new(), hellos: FxHashMap::default(), strangers }
    }
}

impl Callers {
    pub fn push(
        &mut self,
        me: NodeId,
        hello: Header,
        body: &[u8],
        arrival: Arrival,
        peers: &Peers,
    ) -> Result<(), Fault> {
        if body.len() > HELLO_BYTES_MAX {
            return Err(Fault::Malformed("a hello that is too long"));
        }
        if self.turns.len() >= WAITING_MAX || self.hellos.contains_key(&hello.channel) {
            return Err(Fault::Stale);
        }
        self.admit(me, body, arrival, peers)?;
        self.turns.push_back((hello.channel, arrival.at));
        self.hellos.insert(hello.channel, (hello, body.to_vec(), arrival));
        Ok(())
    }

    pub fn pop(&mut self) -> Option<(Header, Vec<u8>, Arrival)> {
        self.hellos.remove(&self.turns.pop_front()?.0)
    }

    pub fn waiting_since(&self) -> Option<Instant> {
        self.turns.front().map(|&(_, arrived)| arrived)
    }

    /// Whether a test or a hello is worth an answer, to judge by its preface.
    pub fn admit(
        &self,
        me: NodeId,
        body: &[u8],
        arrival: Arrival,
        peers: &Peers,
    ) -> Result<(), Fault> {
        let (preface, _) = Preface::read(body)?;
        let is_known = peers.find(preface.from).is_some_and(|it| it.address == arrival.from);
        if preface.to != me {
            Err(Fault::Restarted(preface.to))
        } else if is_known || self.strangers.allows_one() {
            Ok(())
        } else {
            Err(Fault::Malformed("more hellos than a stranger may"))
        }
    }
}

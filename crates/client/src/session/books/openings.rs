//! Openings of FIFOs whose futures were dropped.
//!
//! The other end may have met such an opening already. To close it would end that one's stream cleanly,
//! or free what it has written, just as the program tries again. So the next opening of that name takes
//! it over, and it is lost if none comes.

use driftline_local::Kind;
use serde::{Deserialize, Serialize};

use super::{Books, Fate, Purpose, Reply};
use crate::Result;

/// The other end would otherwise wait for ever for a program that has given up.
const KEPT_MICROS: u64 = 3_000_000;

#[derive(Serialize, Deserialize)]
pub(super) struct Opening {
    end: u64,
    name: Vec<u8>,
    call: u64,
    /// The call that ends when it has been kept for long enough.
    alarm: u64,
    reply: Option<Reply>,
}

impl Books {
    /// As `forget`, for a call of `OpenFifo`.
    pub fn keep_opening(&mut self, call: u64, end: u64, name: &[u8]) {
        self.wakers.remove(&call);
        let reply = match self.replies.remove(&call) {
            Some(Ok(reply)) => Some(reply),
            Some(Err(_)) => return,
            None => None,
        };
        self.pending.entry(call).and_modify(|purpose| *purpose = Purpose::Opening);
        let alarm = self.make(Kind::Wait, &[KEPT_MICROS], &[], Purpose::OpeningsAlarm);
        self.openings.push(Opening { end, name: name.to_vec(), call, alarm, reply });
    }

    /// The number of such a call, which is the caller's from now on.
    pub fn resume_opening(&mut self, end: u64, name: &[u8]) -> Option<u64> {
        let at = self.openings.iter().position(|it| it.end == end && it.name == name)?;
        let Opening { call, alarm, reply, .. } = self.openings.remove(at);
        self.outgoing.push(Kind::Cancel, &[alarm], &[]);
        match reply {
            Some(reply) => drop(self.replies.insert(call, Ok(reply))),
            None => {
                _ = self.pending.insert(call, Purpose::Caller { delivers: false, writes: None })
            }
        }
        Some(call)
    }

    pub(super) fn on_opened(&mut self, call: u64, result: Result<Reply>) {
        match (self.openings.iter().position(|it| it.call == call), result) {
            (Some(at), Ok(reply)) => self.openings[at].reply = Some(reply),
            (Some(at), Err(_)) => drop(self.openings.remove(at)),
            (None, result) => self.discard(result, Fate::Lost),
        }
    }

    pub(super) fn give_openings_up(&mut self, has_rung: impl Fn(u64) -> bool) {
        for opening in Vec::from_iter(self.openings.extract_if(.., |it| has_rung(it.alarm))) {
            match opening.reply {
                Some(reply) => self.discard(Ok(reply), Fate::Lost),
                None => self.outgoing.push(Kind::Cancel, &[opening.call], &[]),
            }
        }
    }
}

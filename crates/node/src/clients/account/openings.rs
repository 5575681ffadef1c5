//! The descriptors that a user's calls in progress may bring, which the core has yet to count.
//!
//! They may come to a quarter of the quota of streams. Connects wait for accepts, and accepts for
//! connects, so neither kind may take all of that, and the two together leave some to the calls that do not wait.

use driftline_core::Request;
use driftline_local::Cause;

use crate::clients::reply::Failure;

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Openings {
    /// Of these only connects wait for another program.
    pub named: usize,
    /// And of these only accepts.
    pub unnamed: usize,
}

impl Openings {
    /// Why there is no room for a request that opens something, under a quota of so many `streams`.
    pub fn refusal(self, request: &Request, streams: usize) -> Option<Failure> {
        let all = self.named + self.unnamed;
        let has_room = |own| own == 0 || may_wait(own + 1, all + 1, streams);
        let cause = match request {
            Request::Connect { .. } => (!has_room(self.named)).then_some(Cause::BacklogFull),
            Request::Accept(_) => (!has_room(self.unnamed)).then_some(Cause::OverQuota),
            _ => (all > streams / 4).then_some(Cause::OverQuota),
        }?;
        let message = format!(
            "this user has {all} connects, accepts and other openings in progress on this node; try again when some have ended"
        );
        Some(Failure(cause, message))
    }

    /// Whether all of them could have begun here.
    pub fn fit(self, streams: usize) -> bool {
        let most = self.named.max(self.unnamed);
        most <= 1 || may_wait(most, self.named + self.unnamed, streams)
    }
}

fn may_wait(of_a_kind: usize, all: usize, streams: usize) -> bool {
    let room = streams / 4;
    of_a_kind <= room - room / 8 && all <= room - room / 16
}

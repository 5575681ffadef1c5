//! Commands' questions to the arbiter, whether a service has a leader.
//!
//! A command cannot always ask as a process: its user may be root or at a quota, or its node drained.

use std::collections::BTreeMap;

use driftline_core::{Answer, Query, QueryId};

use super::Daemon;
use crate::control::service::{self, Key, leader_name_of};
use crate::control::{Asker, Notice, Refusal, Response};
use crate::users::{Owner, Use};

/// For each user.
const OPEN_MAX: usize = 8;

#[derive(Default)]
pub(super) struct LeaderQueries {
    /// Each with its user.
    open: BTreeMap<QueryId, (Asker, u32)>,
    asked: u64,
}

impl Daemon {
    pub(super) fn ask_for_leader(
        &mut self,
        asker: Asker,
        user: &Owner,
        key: &Key,
    ) -> Result<(), Refusal> {
        service::check_name(&key.name).map_err(Refusal::Failed)?;
        let named = self.host.users().resolve(user, &leader_name_of(key), Use::Make);
        let name = named.map_err(Refusal::Denied)?.name;
        let LeaderQueries { open, asked } = &mut self.leader_queries;
        if open.values().filter(|it| it.1 == user.uid).count() >= OPEN_MAX {
            return Err(Refusal::Overloaded);
        }
        // The core counts its own up from zero.
        *asked += 1;
        let id = QueryId(!*asked);
        open.insert(id, (asker, user.uid));
        self.arbiter.query(id, Query::Resolve { name });
        Ok(())
    }

    /// Says whether it was one of these.
    pub(super) fn on_answer_about_leader(&mut self, query: QueryId, answer: &Answer) -> bool {
        let Some((asker, _)) = self.leader_queries.open.remove(&query) else { return false };
        let has_leader = match answer {
            Answer::Bound { .. } => Ok(true),
            Answer::Unbound => Ok(false),
            _ => Err(Refusal::Failed("the arbiter does not answer".to_owned())),
        };
        let reply = has_leader.map(|it| Response::Service(service::Response::HasLeader(it)));
        self.host.notices.push(Notice::Reply(asker, reply));
        true
    }
}

//! The nodes that left the roster before this one started.
//!
//! The arbiter lists only those that it has. So when a command of this machine first asks which have departed, the
//! daemon asks a few other nodes. It can then name those nodes, and reach the ones that lack only the arbiter.

use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use driftline_core::Duty;
use mio::Interest;
use mio::net::UnixStream;

use super::Daemon;
use crate::Identity;
use crate::control::{Asker, Client, Departing, Incoming, Notice, Request, Response};
use crate::token::Source;
use crate::users::Owner;

const NODES_ASKED: usize = 6;
/// A command is answered after this long, though some of them are silent.
const COMMANDS_WAIT: Duration = Duration::from_millis(200);
/// It is so much longer if all are.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
const WAITING_MAX: usize = 1024;
const ANSWER_BYTES_MAX: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Departures {
    began: Option<Instant>,
    asked: Vec<Client>,
    waiting: Vec<Asker>,
    has_answer: bool,
}

impl Daemon {
    pub(super) fn departed(&self) -> Response {
        let mut all = Vec::from_iter(self.peers.departed().map(Identity::from));
        // The arbiter remembers a node that may be alive for longer than any daemon does, but gives only its name.
        for (id, name) in self.peers.missing.iter().cloned() {
            // While its register is closed, it misses a stand-in that has no node's name.
            let is_a_node = driftline_pki::server_name(&name).is_ok();
            if is_a_node
                && self.peers.names.find(&name).is_none()
                && all.iter().all(|it| it.name != name)
            {
                let (zone, address) = (String::new(), (Ipv4Addr::UNSPECIFIED, 0).into());
                all.push(Identity { id, name, zone, address, duty: Duty::Open });
            }
        }
        Response::Roster(all)
    }

    /// Says whether the asker gets its reply later. Only the first inquiry keeps anyone waiting.
    pub(super) fn ask_for_departures(&mut self, asker: Asker) -> bool {
        if !self.departures.has_answer && self.departures.asked.is_empty() {
            let here = self.host.identity().id;
            let others = self.peers.listed().filter(|it| it.id != here);
            for node in Vec::from_iter(others.take(NODES_ASKED)) {
                let client = self.inquire_of(node.id);
                self.departures.asked.extend(client);
                self.departures.began.get_or_insert_with(Instant::now);
            }
        }
        let waits = self.departures.due().is_some() && self.departures.waiting.len() < WAITING_MAX;
        self.departures.waiting.extend(waits.then_some(asker));
        waits
    }

    pub(super) fn hear_of_departures(&mut self) {
        let Departures { asked, has_answer, .. } = &mut self.departures;
        asked.retain_mut(|client| match client.receive() {
            Ok(Some(Incoming::Reply(_, Ok(Response::Departures(nodes))))) => {
                nodes.into_iter().for_each(|(node, age)| self.peers.hear_of_departure(node, age));
                *has_answer = true;
                false
            }
            other => matches!(other, Ok(None)),
        });
        if !self.departures.waiting.is_empty() && self.departures.due().is_none() {
            for asker in std::mem::take(&mut self.departures.waiting) {
                self.host.notices.push(Notice::Reply(asker, Ok(self.departed())));
            }
        }
    }

    fn inquire_of(&mut self, node: driftline_core::NodeId) -> Option<Client> {
        let (mut ours, socket) = UnixStream::pair().ok()?;
        self.poll.registry().register(&mut ours, Source::Wake.into(), Interest::READABLE).ok()?;
        let (near, user) = (Departing { socket, said: Vec::new() }, Owner::with_admin_key());
        self.links.open_tunnel(self.peers.find(node)?, near, &user, true, &self.peers);
        let mut client = Client::over(ours, node.to_string()).with_replies_of(ANSWER_BYTES_MAX);
        client.send(Request::Departures);
        client.flush().ok().map(|()| client)
    }
}

impl Departures {
    pub fn next_deadline(&self) -> Option<Instant> {
        (!self.waiting.is_empty()).then(|| self.due().unwrap_or_else(Instant::now))
    }

    /// Until when commands wait, unless that has passed.
    fn due(&self) -> Option<Instant> {
        let due = self.began? + if self.has_answer { COMMANDS_WAIT } else { ANSWER_WITHIN };
        (!self.asked.is_empty() && Instant::now() < due).then_some(due)
    }
}

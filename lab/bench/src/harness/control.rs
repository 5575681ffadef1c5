//! The control connection to every node. Nothing here blocks, since any node may be paused.

use std::collections::{BTreeMap, BTreeSet};

use driftline_node::control::{Event, Incoming, Refusal, Request, RequestId, Response};

use super::world::{InstanceId, MemberId};
use crate::BenchError;
use crate::clock::Poller;
use crate::process::Mail;
use crate::site::{Line, Site};

/// What a request was for.
#[derive(Clone, Copy, Debug)]
pub enum Asked {
    Subscription,
    History,
    Identity,
    Marks,
    Vitals,
    Launcher(InstanceId),
    Worker(MemberId),
    Door(usize),
    Mail(MemberId, Mail),
    Move { member: MemberId, tag: u64 },
}

pub enum Heard {
    Reply(Asked, Result<Response, Refusal>),
    Event(Event),
    /// The node is dead, and all that it said before has been heard.
    Lost {
        unanswered: Vec<Asked>,
    },
}

pub struct Control {
    connections: Vec<Option<Connection>>,
    unflushed: BTreeSet<u32>,
}

struct Connection {
    client: Line,
    asked: BTreeMap<RequestId, Asked>,
}

impl Control {
    pub fn new(nodes: u32) -> Self {
        Self { connections: (0..nodes).map(|_| None).collect(), unflushed: BTreeSet::new() }
    }

    /// The poller's token for the connection is the node's number.
    pub fn connect(&mut self, node: u32, site: &Site, poller: &Poller) -> Result<(), BenchError> {
        let client = site.connect(node)?;
        poller.watch(&client, node as usize)?;
        self.connections[node as usize] = Some(Connection { client, asked: BTreeMap::new() });
        Ok(())
    }

    /// Returns false, having done nothing, if the node is known to be dead.
    pub fn ask(&mut self, node: u32, asked: Asked, request: Request) -> bool {
        let Some(connection) = &mut self.connections[node as usize] else { return false };
        connection.asked.insert(connection.client.send(request), asked);
        self.unflushed.insert(node);
        true
    }

    pub fn flush(&mut self) {
        for node in std::mem::take(&mut self.unflushed) {
            if let Some(connection) = &mut self.connections[node as usize] {
                // A dead node shows when its connection is read, after its last words.
                let _ = connection.client.flush();
            }
        }
    }

    /// Call this until there is nothing, after each edge on the node's connection.
    pub fn hear(&mut self, node: u32) -> Option<Heard> {
        let slot = &mut self.connections[node as usize];
        loop {
            let connection = slot.as_mut()?;
            match connection.client.receive() {
                Ok(Some(Incoming::Event(event))) => return Some(Heard::Event(event)),
                Ok(Some(Incoming::Reply(id, result))) => {
                    if let Some(asked) = connection.asked.remove(&id) {
                        return Some(Heard::Reply(asked, result));
                    }
                }
                Ok(None) => {
                    self.unflushed.insert(node);
                    return None;
                }
                Err(_) => {
                    return Some(Heard::Lost {
                        unanswered: slot.take()?.asked.into_values().collect(),
                    });
                }
            }
        }
    }
}

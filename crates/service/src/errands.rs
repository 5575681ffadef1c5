//! Control requests that this node makes of others, in the name of a service's user.
//!
//! They go through tunnels, as a command's do, so they also reach nodes that are cordoned or drained.
//! All of one user's to one node share a tunnel, and so leave room there for that user's commands.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::{Rc, Weak};
use std::time::{Duration, Instant};

use driftline_core::NodeId;
use driftline_node::control::{self, Client, ClientError, Departing, Incoming, Refusal, RequestId};
use driftline_node::users::Owner;
use mio::net::UnixStream;

use super::{Known, Request, Response};

const ANSWER_WITHIN: Duration = Duration::from_secs(4);
const ANSWER_BYTES_MAX: usize = 16 << 10;

#[derive(Default)]
pub(super) struct Errands {
    tunnels: HashMap<(u32, NodeId), Weak<RefCell<Tunnel>>>,
    /// For the daemon to dial.
    pub undialled: Vec<(NodeId, Owner, Departing)>,
}

struct Tunnel {
    /// None once it has failed.
    client: Option<Client>,
    awaited: HashMap<RequestId, Option<Outcome>>,
}

pub(super) struct Errand {
    pub to: NodeId,
    /// None if no socket could be had.
    sent: Option<(Rc<RefCell<Tunnel>>, RequestId)>,
    began: Instant,
}

pub(super) enum Outcome {
    /// What the node knows of the name, if it knew it before.
    Answered(Option<Known>),
    /// The node does not admit the user, so no command can have told it anything.
    Denied,
    Failed,
}

impl Errands {
    pub fn send(&mut self, to: NodeId, user: &Owner, request: Request) -> Errand {
        let sent = self.tunnel(to, user).and_then(|shared| {
            let mut tunnel = shared.borrow_mut();
            let client = tunnel.client.as_mut()?;
            let id = client.send(control::Request::Service(request));
            client.flush().ok()?;
            tunnel.awaited.insert(id, None);
            Some((shared.clone(), id))
        });
        Errand { sent, ..Errand::unsent(to) }
    }

    fn tunnel(&mut self, to: NodeId, user: &Owner) -> Option<Rc<RefCell<Tunnel>>> {
        self.tunnels.retain(|_, it| it.upgrade().is_some_and(|it| it.borrow().client.is_some()));
        if let Some(open) = self.tunnels.get(&(user.uid, to)) {
            return open.upgrade();
        }
        let (ours, socket) = UnixStream::pair().ok()?;
        self.undialled.push((to, user.clone(), Departing { socket, said: Vec::new() }));
        let client = Some(Client::over(ours, to.to_string()).with_replies_of(ANSWER_BYTES_MAX));
        let tunnel = Rc::new(RefCell::new(Tunnel { client, awaited: HashMap::new() }));
        self.tunnels.insert((user.uid, to), Rc::downgrade(&tunnel));
        Some(tunnel)
    }
}

impl Errand {
    pub fn unsent(to: NodeId) -> Self {
        Self { to, sent: None, began: Instant::now() }
    }

    /// Nothing wakes its owner, which must ask now and then.
    pub fn poll(&self) -> Option<Outcome> {
        let Some((tunnel, id)) = &self.sent else { return Some(Outcome::Failed) };
        let mut tunnel = tunnel.borrow_mut();
        if tunnel.receive().is_err() {
            tunnel.client = None;
        }
        let is_hopeless = tunnel.client.is_none() || self.began.elapsed() > ANSWER_WITHIN;
        let outcome = tunnel.awaited.get_mut(id).and_then(Option::take);
        outcome.or(is_hopeless.then_some(Outcome::Failed))
    }
}

impl Drop for Errand {
    fn drop(&mut self) {
        if let Some((tunnel, id)) = &self.sent {
            tunnel.borrow_mut().awaited.remove(id);
        }
    }
}

impl Tunnel {
    fn receive(&mut self) -> Result<(), ClientError> {
        let Some(client) = &mut self.client else { return Ok(()) };
        // The other node must not be able to keep this one's loop here.
        for _ in 0..self.awaited.len() {
            let Some(Incoming::Reply(id, reply)) = client.receive()? else { break };
            let outcome = match reply {
                Ok(control::Response::Service(Response::Known(known))) => Outcome::Answered(known),
                Err(Refusal::Denied(_)) => Outcome::Denied,
                _ => Outcome::Failed,
            };
            self.awaited.entry(id).and_modify(|it| *it = Some(outcome));
        }
        client.flush()
    }
}

//! A node's one line to the arbiter, of either kind.
//!
//! It keeps the node in the roster, reports changes, and answers every query exactly once. It uses
//! one thread and, but for a moment while it fails over, one connection. A longer `give-up` adds a `lifeline`.

mod calls;
mod conversation;
mod dials;
mod lifeline;
mod queries;
pub(crate) mod view;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};

use driftline_core::{Answer, Duty, Era, NodeId, Query, QueryId};
use driftline_pki::{Credentials, Revoked};
use tokio::sync::Notify;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

use crate::background::{Background, client_runtime};
use crate::keys::Keys;
use crate::register::{Call, Heard, Register};
use crate::survey::{MemberHealth, take_rolls};
use crate::tls::{Dialer, require_name};
use crate::wire::{Entry, Missing};
use crate::{Error, Mismatch};
use conversation::Conversation;

pub struct ClientConfig {
    /// The embedded arbiter's address, or every member's.
    pub arbiter: Vec<SocketAddr>,
    /// Connections come from this entry's IP address.
    pub me: Entry,
    /// Issued for the entry's name.
    pub credentials: Credentials,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A batch of changes, this node's own included. No node is in both lists. One that has left
    /// may be alive and cut off from the arbiter only, and may join again. One whose duty has changed
    /// is among the `joined`.
    Roster {
        joined: Vec<Entry>,
        left: Vec<NodeId>,
    },
    /// Replaces the last such list. It comes before the roster that lacks those nodes.
    Missing(Missing),
    /// The first comes after the first roster, and means that the node is registered.
    Era(Era),
    /// This node has entered the roster anew, and is no longer any name's keeper. No name is given away, nor any record
    /// that depends on one removed, until `Client::on_reclaimed` has been called with this count.
    Reregistered(u64),
    /// The arbiter is of a release that this one cannot talk to. Comes once for each outage.
    Mismatch(Mismatch),
    Answer {
        query: QueryId,
        answer: Answer,
    },
    /// The arbiter knows of certificates that are revoked, and this client did not.
    Revoked(Revoked),
    /// See `Client::call_roll`.
    Roll(Vec<MemberHealth>),
}

/// Dropping it takes the node out of the roster, which may block for a fraction of a second.
pub struct Client {
    // Dropped in this order: the first ends the thread, and the second waits for it.
    errands: UnboundedSender<Errand>,
    _thread: Background,
    roll: Arc<Notify>,
    keys: Keys,
    register: Register,
}

pub(crate) enum Errand {
    Call(Box<Call>),
    Ask(QueryId, Query),
    Announce(Duty),
    DeclareDead(NodeId),
    RaiseProtocol,
    Reclaimed(u64),
}

impl Client {
    /// Returns at once, and keeps dialling for as long as it takes. `wake` is called, on the
    /// client's thread, after each event is queued.
    pub fn start(
        config: ClientConfig,
        wake: impl Fn() + Send + Sync + 'static,
    ) -> Result<(Self, Receiver<Event>), Error> {
        if config.arbiter.is_empty() {
            return Err(Error::NoAddress);
        }
        require_name(&config.credentials, &config.me.name)?;
        let dialer = Dialer::new(&config.credentials, Some(config.me.address.ip()))?;
        let (errands, asked) = unbounded_channel();
        let keys = dialer.keys.clone();
        let (sender, events) = mpsc::channel();
        let outlet = Outlet { sender, wake: Arc::new(wake) };
        let roll = Arc::new(Notify::new());
        let (bell, members, caller, reporter) =
            (Arc::clone(&roll), config.arbiter.clone(), dialer.clone(), outlet.clone());
        let heard = Arc::new(Heard::default());
        let register = Register {
            errands: errands.downgrade(),
            heard: Arc::clone(&heard),
            outlet: outlet.clone(),
        };
        let conversation =
            Conversation::new(config.me, config.arbiter, dialer, asked, outlet, heard);
        let work = async move {
            tokio::select! {
                () = conversation.run() => {}
                () = take_rolls(&bell, &members, &caller, |roll| reporter.emit(Event::Roll(roll))) => {}
            }
        };
        let thread = Background::spawn("arbiter-client", client_runtime()?, work)?;
        Ok((Self { errands, _thread: thread, keys, roll, register }, events))
    }

    pub fn register(&self) -> &Register {
        &self.register
    }

    /// The credentials must be for the same name as before.
    pub fn reload(&self, credentials: &Credentials) -> Result<(), Error> {
        self.keys.reload(credentials)
    }

    /// Asks each member whether it serves. An `Event::Roll` follows within three seconds.
    pub fn call_roll(&self) {
        self.roll.notify_one();
    }

    /// Never blocks. Exactly one `Event::Answer` follows, within a little over a second.
    pub fn query(&self, id: QueryId, query: Query) {
        self.send(Errand::Ask(id, query));
    }

    /// Never blocks. An `Event::Roster` shows it, once the arbiter has heard.
    pub fn announce(&self, duty: Duty) {
        self.send(Errand::Announce(duty));
    }

    /// A node that is off the roster is then missed no longer. Never blocks.
    pub fn declare_dead(&self, node: NodeId) {
        self.send(Errand::DeclareDead(node));
    }

    /// Never blocks, and may come to nothing. If it works, every node soon speaks this one's newest version.
    pub fn raise_protocol(&self) {
        self.send(Errand::RaiseProtocol);
    }

    /// The node has had an answer for each of its names, since the `Event::Reregistered` with this count.
    pub fn on_reclaimed(&self, reentries: u64) {
        self.send(Errand::Reclaimed(reentries));
    }

    fn send(&self, errand: Errand) {
        self.errands.send(errand).expect("the arbiter's client has stopped");
    }
}

/// The way from the client's thread to the node's.
#[derive(Clone)]
pub(crate) struct Outlet {
    sender: Sender<Event>,
    wake: Arc<dyn Fn() + Send + Sync>,
}

impl Outlet {
    fn emit(&self, event: Event) {
        if self.sender.send(event).is_ok() {
            self.wake();
        }
    }

    pub fn wake(&self) {
        (self.wake)();
    }
}

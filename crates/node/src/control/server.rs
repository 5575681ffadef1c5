//! The node's side of the control API: its clients, and the bounds on what they can make it hold.
//!
//! A client that does not read its replies is not read from. Events cannot be held back like that,
//! so when clients together hold too much, the one that holds most is dropped.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::{self, ErrorKind};
use std::path::Path;

use driftline_core::ProcessId;
use mio::{Interest, Registry};
use tracing::{debug, warn};

use super::pipe::Pipe;
use super::{Event, Incoming, Refusal, Request, RequestId, Response};
use crate::rota::Rota;
use crate::token::Source;
use crate::unix::Listener;

const CLIENTS_MAX: usize = 1024;
const REQUEST_BYTES_MAX: usize = 6 << 20;
const UNSENT_BYTES_PAUSE: usize = 256 << 10;

/// Where a reply is to go.
#[derive(Clone, Copy)]
pub(crate) struct Asker {
    client: usize,
    request: RequestId,
}

pub(crate) enum Notice {
    Reply(Asker, Result<Response, Refusal>),
    Event(Event),
}

pub(crate) struct Server {
    listener: Listener,
    registry: Registry,
    clients: HashMap<usize, Pipe>,
    numbers_used: usize,
    subscribers: BTreeSet<usize>,
    ties: BTreeMap<ProcessId, Asker>,
    /// The ties of clients that have gone, each of which is taken for a request to kill.
    cut_ties: Vec<(ProcessId, Asker)>,
    readable: Rota<usize>,
    writable: Rota<usize>,
    /// Those that are not read from until they have taken their replies.
    paused: BTreeSet<usize>,
    held_bytes: usize,
    held_bytes_max: usize,
}

impl Server {
    pub fn bind(path: &Path, registry: Registry, held_bytes_max: usize) -> io::Result<Self> {
        let listener = Listener::bind(path, 0o600, &registry, Source::ControlListener)?;
        Ok(Self {
            listener,
            registry,
            clients: HashMap::new(),
            numbers_used: 0,
            subscribers: BTreeSet::new(),
            ties: BTreeMap::new(),
            cut_ties: Vec::new(),
            readable: Rota::default(),
            writable: Rota::default(),
            paused: BTreeSet::new(),
            held_bytes: 0,
            held_bytes_max,
        })
    }

    /// Those that cannot be taken now wait in the backlog, so call this now and then as well.
    pub fn accept(&mut self) {
        while self.clients.len() < CLIENTS_MAX {
            let Some(mut socket) = self.listener.accept() else { return };
            self.numbers_used += 1;
            let token = Source::Client(self.numbers_used).into();
            if self
                .registry
                .register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)
                .is_ok()
            {
                self.clients.insert(self.numbers_used, Pipe::new(socket, REQUEST_BYTES_MAX));
            }
        }
    }

    pub fn on_event(&mut self, client: usize, event: &mio::event::Event) {
        if event.is_readable() || event.is_read_closed() {
            self.readable.push(client);
        }
        self.writable.push(client);
    }

    pub fn has_requests(&self) -> bool {
        !self.readable.is_empty() || !self.cut_ties.is_empty()
    }

    /// Takes one from each client in turn.
    pub fn next_request(&mut self) -> Option<(Asker, Request)> {
        if let Some((process, asker)) = self.cut_ties.pop() {
            return Some((asker, Request::Kill(process)));
        }
        while let Some(client) = self.readable.pop() {
            if self.clients.get(&client).is_some_and(|it| it.unsent_bytes() > UNSENT_BYTES_PAUSE) {
                self.paused.insert(client);
            } else if let Some(Some((request, body))) = self.with(client, Pipe::receive) {
                self.readable.push(client);
                return Some((Asker { client, request }, body));
            }
        }
        None
    }

    pub fn tie(&mut self, asker: Asker, process: ProcessId) {
        self.ties.insert(process, asker);
    }

    pub fn subscribe(&mut self, asker: Asker) {
        self.subscribers.insert(asker.client);
    }

    pub fn post(&mut self, notice: Notice) {
        match notice {
            Notice::Reply(asker, result) => {
                self.queue(asker.client, &Incoming::Reply(asker.request, result));
            }
            Notice::Event(event) => {
                let event = Incoming::Event(event);
                for client in self.subscribers.iter().copied().collect::<Vec<_>>() {
                    self.queue(client, &event);
                }
            }
        }
    }

    pub fn flush(&mut self) {
        while let Some(client) = self.writable.pop() {
            let unsent = self.with(client, |pipe| pipe.flush().map(|()| pipe.unsent_bytes()));
            if unsent.is_some_and(|it| it <= UNSENT_BYTES_PAUSE) && self.paused.remove(&client) {
                self.readable.push(client);
            }
        }
    }

    fn queue(&mut self, client: usize, message: &Incoming) {
        self.writable.push(client);
        self.with(client, |pipe| {
            pipe.queue(message);
            Ok(())
        });
    }

    /// Keeps the books around anything that is done to a client, and drops one that fails.
    fn with<T>(
        &mut self,
        client: usize,
        act: impl FnOnce(&mut Pipe) -> io::Result<T>,
    ) -> Option<T> {
        let pipe = self.clients.get_mut(&client)?;
        self.held_bytes -= pipe.held_bytes();
        let result = act(pipe);
        self.held_bytes += pipe.held_bytes();
        if let Err(error) = &result {
            match error.kind() {
                ErrorKind::InvalidData => warn!("dropped a control client: it sent {error}"),
                _ => debug!("a control client has gone: {error}"),
            }
            self.remove(client);
        }
        if self.held_bytes > self.held_bytes_max
            && let Some((&worst, pipe)) = self.clients.iter().max_by_key(|(_, it)| it.held_bytes())
        {
            warn!("dropped a control client that was {} bytes behind", pipe.held_bytes());
            self.remove(worst);
        }
        result.ok()
    }

    fn remove(&mut self, client: usize) {
        self.held_bytes -= self.clients.remove(&client).map_or(0, |pipe| pipe.held_bytes());
        self.cut_ties.extend(self.ties.extract_if(.., |_, asker| asker.client == client));
        self.subscribers.remove(&client);
        self.paused.remove(&client);
    }
}

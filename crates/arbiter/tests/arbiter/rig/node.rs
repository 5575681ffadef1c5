//! A client, and all that it has been told. It checks the form of every event on the way.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::SocketAddr;
use std::sync::mpsc::Receiver;
use std::time::Instant;

use driftline_arbiter::register::{Operation, Outcome, Register, Reply};
use driftline_arbiter::{Client, ClientConfig, Entry, Event};
use driftline_core::{Answer, Duty, Era, Id, NodeId, Query, QueryId, Question};
use driftline_pki::Authority;

use super::{PATIENCE, eventually};

pub struct Node {
    pub entry: Entry,
    pub roster: BTreeMap<NodeId, Entry>,
    pub ever_left: BTreeSet<NodeId>,
    pub missing: Vec<(NodeId, String)>,
    pub era: Option<Era>,
    pub reregistrations: usize,
    answers: HashMap<QueryId, Option<Answer>>,
    asked: u64,
    events: Receiver<Event>,
    client: Client,
}

pub fn question(era: Era, serial: u64) -> Query {
    Query::Propose(Question { era, subject: Id { birth: NodeId(1), serial } })
}

impl Node {
    pub fn start(authority: &Authority, arbiter: &[SocketAddr], name: &str) -> Self {
        Self::start_as(NodeId(getrandom::u64().unwrap()), authority, arbiter, name)
    }

    pub fn start_as(id: NodeId, authority: &Authority, arbiter: &[SocketAddr], name: &str) -> Self {
        let address = SocketAddr::from(([127, 0, 0, 1], id.0 as u16));
        let credentials = authority.issue(name, &[]).unwrap();
        let certificate = credentials.certificate().unwrap();
        let (zone, sign_key) = (format!("zone-{name}"), [id.0 as u8; 32]);
        let entry = Entry {
            id,
            name: name.to_owned(),
            zone,
            address,
            sign_key,
            give_up: Default::default(),
            certificate,
            duty: Default::default(),
        };
        let config = ClientConfig { arbiter: arbiter.to_vec(), me: entry.clone(), credentials };
        let (client, events) = Client::start(config, || {}).unwrap();
        let (roster, ever_left, era, reregistrations, answers, asked) = Default::default();
        Self {
            entry,
            roster,
            ever_left,
            missing: Vec::new(),
            era,
            reregistrations,
            answers,
            asked,
            events,
            client,
        }
    }

    pub fn id(&self) -> NodeId {
        self.entry.id
    }

    pub fn announce(&self, duty: Duty) {
        self.client.announce(duty);
    }

    pub fn declare_dead(&self, node: NodeId) {
        self.client.declare_dead(node);
    }

    pub fn register(&self) -> &Register {
        self.client.register()
    }

    pub fn call(&self, operation: Operation) -> Outcome {
        self.register().call(operation).wait().clone()
    }

    /// Repeats the operation until the register answers.
    pub fn operate(&self, operation: Operation) -> Reply {
        eventually("the register answers", || self.call(operation.clone()).ok())
    }

    pub fn ask(&mut self, query: Query) -> QueryId {
        self.asked += 1;
        let id = QueryId(self.asked);
        self.answers.insert(id, None);
        self.client.query(id, query);
        id
    }

    pub fn answer(&mut self, id: QueryId) -> Answer {
        self.wait("a query is answered", |node| node.answers[&id].is_some());
        self.answers.remove(&id).flatten().unwrap()
    }

    /// Asks until the arbiter is available.
    pub fn insist(&mut self, query: Query) -> Answer {
        eventually("the arbiter answers", || {
            let id = self.ask(query.clone());
            Some(self.answer(id)).filter(|answer| *answer != Answer::Unavailable)
        })
    }

    pub fn wait(&mut self, what: &str, done: impl Fn(&Self) -> bool) {
        let deadline = Instant::now() + PATIENCE;
        while let Ok(event) = self.events.try_recv() {
            self.note(event);
        }
        while !done(self) {
            let left = deadline.saturating_duration_since(Instant::now());
            let event = self.events.recv_timeout(left);
            self.note(event.unwrap_or_else(|_| panic!("waited in vain until {what}")));
        }
    }

    fn note(&mut self, event: Event) {
        match event {
            Event::Roll(_) | Event::Revoked(_) => {}
            Event::Missing(nodes) => self.missing = nodes,
            Event::Mismatch(mismatch) => panic!("{mismatch}"),
            Event::Roster { joined, left } => {
                for node in left {
                    assert!(self.roster.remove(&node).is_some(), "{node} left without joining");
                    self.ever_left.insert(node);
                }
                for entry in joined {
                    let (duty, earlier) = (entry.duty, self.roster.insert(entry.id, entry));
                    assert!(earlier.is_none_or(|it| it.duty != duty), "it joined twice");
                }
            }
            Event::Era(era) => assert_ne!(self.era.replace(era), Some(era)),
            Event::Reregistered(reentries) => {
                self.reregistrations += 1;
                self.client.on_reclaimed(reentries);
            }
            Event::Answer { query, answer } => {
                let earlier = self.answers.insert(query, Some(answer));
                assert_eq!(earlier, Some(None), "{query:?} was answered twice");
            }
        }
    }
}

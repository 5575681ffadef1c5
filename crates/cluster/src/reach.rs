//! Finding every node of a cluster from one machine, and asking them all without waiting for the dead.
//!
//! A node whose socket is in the directory is asked there. Any other is reached through one of those.

use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{env, thread};

use driftline_node::Identity;
use driftline_node::control::{Client, ClientError, Refusal, Request, Response};
use driftline_pki::AdminKey;

use crate::dir::{ClusterDir, rank};
use crate::error::ClusterError;

/// How many nodes are asked at once...
pub const PLACES: usize = 32;
/// ...not counting those that have kept us waiting this long, or a dead rack would hold up the rest.
pub const PLACE_FOR_MAX: Duration = Duration::from_millis(125);
/// How long a conversation waits for one of the user's connections to be free.
const CROWDED_FOR_MAX: Duration = Duration::from_secs(2);
const STACK_BYTES: usize = 256 << 10;

type KeySource = fn() -> Result<Option<AdminKey>, driftline_pki::Error>;

/// A node that is in the cluster, or lately was.
#[derive(Clone)]
pub struct Member {
    pub name: String,
    /// As the roster has it, or last had it.
    pub identity: Option<Identity>,
    /// The roster has dropped it: it is dead, has left, or cannot reach the arbiter.
    pub departed: bool,
}

/// One node's answer to `ClusterDir::visit`.
pub struct Asked<T> {
    pub name: String,
    pub answer: Result<T, ClientError>,
}

impl ClusterDir {
    /// To any node of the cluster. Never blocks: that a far node is down shows in the first call.
    pub fn client(&self, name: &str) -> Result<Client, ClientError> {
        self.client_with(name, admin_key)
    }

    fn client_with(&self, name: &str, key: KeySource) -> Result<Client, ClientError> {
        let direct = Client::connect(&self.socket(name));
        if direct.is_ok() || self.is_supervised() {
            return direct;
        }
        let mut gateways = self.names().into_iter().filter(|other| other != name);
        let through = |it: String| Client::connect_through(&self.socket(&it), name).ok();
        let Some(mut client) = gateways.find_map(through) else { return direct };
        let proof = key().and_then(|key| key.map(|key| key.prove_to(name)).transpose());
        let unusable =
            |error| Refusal::Denied(format!("the administrator's key cannot be used: {error}"));
        proof.map_err(unusable)?.into_iter().for_each(|proof| client.prove(proof));
        Ok(client)
    }

    /// The nodes of this machine that answer.
    pub fn live_here(&self, timeout: Duration) -> Result<Vec<String>, ClusterError> {
        let asked = self.visit(self.names(), |client| client.info(timeout));
        let (mut live, mut failure) = (Vec::new(), self.not_running());
        for Asked { name, answer } in asked {
            match answer {
                Ok(_) => live.push(name),
                Err(ClientError::Unreachable { .. }) => {}
                Err(error) => failure = no_answer(error),
            }
        }
        if live.is_empty() { Err(failure) } else { Ok(live) }
    }

    /// Every node, in the order of their names, as the first node here to answer knows them.
    pub fn members(&self, timeout: Duration) -> Result<Vec<Member>, ClusterError> {
        let here = self.names();
        // The first nearly always answers, and many rosters would be slow to hear.
        let known = self
            .first_roll(&here, 1, 2 * PLACE_FOR_MAX)
            .or_else(|_| self.first_roll(&here, PLACES, timeout))?;
        let unknown = |name| Member { name, identity: None, departed: false };
        // The last of one name stays.
        let all = here.into_iter().map(unknown).chain(known);
        let by_name: BTreeMap<_, _> = all.map(|it| (rank(&it.name), it)).collect();
        Ok(by_name.into_values().collect())
    }

    /// Holds the conversation `ask` with each of these nodes, a few at a time, and keeps their order.
    pub fn visit<T: Send>(
        &self,
        names: Vec<String>,
        ask: impl Fn(&mut Client) -> Result<T, ClientError> + Sync,
    ) -> Vec<Asked<T>> {
        self.visit_with(admin_key, names, ask)
    }

    /// As `visit`, for what a node tells anybody. A bad key of the administrator's then hides no node.
    pub fn visit_without_key<T: Send>(
        &self,
        names: Vec<String>,
        ask: impl Fn(&mut Client) -> Result<T, ClientError> + Sync,
    ) -> Vec<Asked<T>> {
        self.visit_with(|| Ok(None), names, ask)
    }

    fn visit_with<T: Send>(
        &self,
        key: KeySource,
        names: Vec<String>,
        ask: impl Fn(&mut Client) -> Result<T, ClientError> + Sync,
    ) -> Vec<Asked<T>> {
        let converse =
            |name: &String| again_while_crowded(|| ask(&mut self.client_with(name, key)?));
        let (sender, ended) = mpsc::channel();
        let mut answers = BTreeMap::new();
        thread::scope(|scope| {
            let mut places = VecDeque::<(usize, Instant)>::new();
            for (index, name) in names.iter().enumerate() {
                while places.len() >= PLACES {
                    match ended.recv_timeout(PLACE_FOR_MAX.saturating_sub(places[0].1.elapsed())) {
                        Ok((done, answer)) => {
                            places.retain(|place| place.0 != done);
                            answers.insert(done, answer);
                        }
                        Err(_) => drop(places.pop_front()),
                    }
                }
                places.push_back((index, Instant::now()));
                let sender = sender.clone();
                let visit = move || drop(sender.send((index, converse(name))));
                let builder = thread::Builder::new().stack_size(STACK_BYTES);
                if builder.spawn_scoped(scope, visit.clone()).is_err() {
                    visit();
                }
            }
        });
        answers.extend(ended.try_iter());
        let asked = |(name, answer)| Asked { name, answer };
        names.into_iter().zip(answers.into_values()).map(asked).collect()
    }

    /// What the quickest of a few of these nodes knows.
    fn first_roll(
        &self,
        names: &[String],
        few: usize,
        timeout: Duration,
    ) -> Result<Vec<Member>, ClusterError> {
        let (sender, answers) = mpsc::channel();
        let clients = names.iter().filter_map(|name| Client::connect(&self.socket(name)).ok());
        for (mut client, sender) in clients.take(few).zip(std::iter::repeat(sender)) {
            thread::spawn(move || sender.send(members_known_to(&mut client, timeout)).ok());
        }
        let mut failure = self.not_running();
        for answer in answers {
            match answer {
                Ok(members) => return Ok(members),
                Err(error) => failure = no_answer(error),
            }
        }
        Err(failure)
    }

    fn not_running(&self) -> ClusterError {
        ClusterError::NotRunning(self.path().into())
    }
}

/// A few commands at once can take all of their user's connections. Unlike a silent node's, that refusal is prompt.
fn again_while_crowded<T>(converse: impl Fn() -> Result<T, ClientError>) -> Result<T, ClientError> {
    let began = Instant::now();
    loop {
        let tried_at = Instant::now();
        match converse() {
            Err(ClientError::Refused(Refusal::Overloaded))
                if tried_at.elapsed() < CROWDED_FOR_MAX / 4
                    && began.elapsed() < CROWDED_FOR_MAX =>
            {
                thread::sleep(PLACE_FOR_MAX / 4)
            }
            outcome => return outcome,
        }
    }
}

fn no_answer(error: ClientError) -> ClusterError {
    if error.is_mismatch() { ClusterError::Mismatch(error) } else { ClusterError::NoAnswer(error) }
}

/// The key of the person who gives the command, if they are an administrator of the whole cluster.
fn admin_key() -> Result<Option<AdminKey>, driftline_pki::Error> {
    let at_home = || Some(env::home_dir()?.join(".config/driftline"));
    let directory = env::var_os("DRIFTLINE_ADMIN_DIR").map(PathBuf::from).or_else(at_home);
    directory.map_or(Ok(None), |directory| AdminKey::load(&directory))
}

/// Those that have departed come first.
fn members_known_to(client: &mut Client, timeout: Duration) -> Result<Vec<Member>, ClientError> {
    let mut members = Vec::new();
    for (request, departed) in [(Request::Departed, true), (Request::Roster, false)] {
        let Response::Roster(nodes) = client.call(request, timeout)? else {
            return Err(client.unexpected());
        };
        let member = |it: Identity| Member { name: it.name.clone(), identity: Some(it), departed };
        members.extend(nodes.into_iter().map(member));
    }
    Ok(members)
}

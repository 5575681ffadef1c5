//! The nodes on which this command can be a process while its own is drained, and the ways to them.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use driftline_client::Node;
use driftline_core::Duty;
use driftline_node::Identity;
use driftline_node::control::Client;
use driftline_node::remote::Dialler;
use rand::seq::SliceRandom;

use super::sockets::{self, LOOK_EVERY};

/// A node that is silent for longer is left, if another answers. That loses nothing, so it may be short.
pub const ANSWER_WITHIN: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Place {
    pub name: String,
    zone: String,
    way: Way,
}

#[derive(Clone)]
enum Way {
    /// The node's socket for clients.
    Local(PathBuf),
    Remote(Arc<Dialler>, Identity),
}

/// What the command knows of the cluster.
pub struct Places {
    pub home: Place,
    /// The sockets of this machine's nodes.
    local: Vec<PathBuf>,
    dialler: Arc<Dialler>,
}

impl Place {
    pub fn local(node: &Node, socket: PathBuf) -> Self {
        Self { name: node.name().to_owned(), zone: String::new(), way: Way::Local(socket) }
    }

    pub fn is_local(&self) -> bool {
        matches!(self.way, Way::Local(_))
    }

    pub fn join(&self) -> Result<Node> {
        let node = match &self.way {
            Way::Local(socket) => Node::connect_at(socket)?,
            Way::Remote(dialler, node) => Node::connect_over(dialler.client_socket(node)?)?,
        };
        node.close_on_drop();
        Ok(node)
    }

    pub fn duty(&self) -> Result<Duty> {
        self.duty_within(ANSWER_WITHIN)
    }

    pub fn duty_within(&self, timeout: Duration) -> Result<Duty> {
        Ok(self.control()?.info(timeout)?.identity.duty)
    }

    fn control(&self) -> Result<Client> {
        match &self.way {
            Way::Local(socket) => sockets::control_beside(socket),
            Way::Remote(dialler, node) => Ok(dialler.control(node)?),
        }
    }
}

impl Places {
    /// Asks the command's own node, which is never needed again.
    pub fn learn(socket: &Path, local: Vec<PathBuf>) -> Result<Self> {
        let mut control = sockets::control_beside(socket)?;
        let Identity { name, zone, .. } = control.info(ANSWER_WITHIN)?.identity;
        let home = Place { name, zone, way: Way::Local(socket.into()) };
        let dialler = Dialler::new(&mut control, ANSWER_WITHIN)?.into();
        keep_renewed(Arc::downgrade(&dialler), home.clone());
        Ok(Self { home, local, dialler })
    }

    /// The open nodes other than `taken`, the best last: those in other zones, and then this machine's.
    pub fn besides(&self, taken: &[&Place]) -> Vec<Place> {
        taken
            .iter()
            .find_map(|it| self.dialler.learn_roster(&mut it.control().ok()?, ANSWER_WITHIN).ok());
        let roster = self.dialler.roster();
        let is_free = |name: &str| taken.iter().all(|it| it.name != name) && name != self.home.name;
        let open = roster.iter().filter(|it| it.duty == Duty::Open && is_free(&it.name));
        let mut places: Vec<_> = open.map(|node| self.place_of(node)).collect();
        places.shuffle(&mut rand::rng());
        places
            .sort_by_key(|place| (taken.iter().all(|it| it.zone != place.zone), place.is_local()));
        places
    }

    /// A process on any open node, for a command that has no streams to take along.
    pub fn join_any(&self) -> Option<(Node, Place)> {
        let mut places = self.besides(&[&self.home]).into_iter().rev();
        places.find_map(|place| Some((place.join().ok()?, place)))
    }

    fn place_of(&self, node: &Identity) -> Place {
        let socket = driftline_local::socket_beside(node.name.as_ref());
        let way = match self.local.iter().find(|it| it.ends_with(&socket)) {
            Some(socket) => Way::Local(socket.clone()),
            None => Way::Remote(self.dialler.clone(), node.clone()),
        };
        Place { name: node.name.clone(), zone: node.zone.clone(), way }
    }
}

/// A pass ends with its issuer's certificate, which may be rotated while that node is drained.
fn keep_renewed(dialler: Weak<Dialler>, home: Place) {
    thread::spawn(move || {
        loop {
            thread::sleep(LOOK_EVERY);
            let Some(dialler) = dialler.upgrade() else { return };
            if let Ok(mut issuer) = home.control() {
                dialler.renew(&mut issuer, ANSWER_WITHIN).ok();
            }
        }
    });
}

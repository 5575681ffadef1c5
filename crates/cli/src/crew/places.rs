//! The nodes on which this command can be a process while its own is drained, and the ways to them.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use anyhow::{Result, bail};
use driftline_client::Node;
use driftline_core::Duty;
use driftline_node::Identity;
use driftline_node::control::{Client, Request, Response};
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
    roster: Vec<Identity>,
}

impl Place {
    pub fn is_local(&self) -> bool {
        matches!(self.way, Way::Local(_))
    }

    pub fn join(&self) -> Result<Node> {
        Ok(match &self.way {
            Way::Local(socket) => Node::connect_at(socket)?,
            Way::Remote(dialler, node) => Node::connect_over(dialler.client_socket(node)?)?,
        })
    }

    pub fn duty(&self) -> Result<Duty> {
        Ok(self.control()?.info(ANSWER_WITHIN)?.identity.duty)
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
        Ok(Self { home, local, dialler, roster: roster_of(&mut control)? })
    }

    /// The open nodes other than `taken`, the best last: those in other zones, and then this machine's.
    pub fn besides(&mut self, taken: &[&Place]) -> Vec<Place> {
        if let Some(roster) = taken.iter().find_map(|it| roster_of(&mut it.control().ok()?).ok()) {
            self.roster = roster;
        }
        let is_free = |name: &str| taken.iter().all(|it| it.name != name) && name != self.home.name;
        let open = self.roster.iter().filter(|it| it.duty == Duty::Open && is_free(&it.name));
        let mut places: Vec<_> = open.map(|node| self.place_of(node)).collect();
        places.shuffle(&mut rand::rng());
        places
            .sort_by_key(|place| (taken.iter().all(|it| it.zone != place.zone), place.is_local()));
        places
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

fn roster_of(control: &mut Client) -> Result<Vec<Identity>> {
    match control.call(Request::Roster, ANSWER_WITHIN)? {
        Response::Roster(nodes) => Ok(nodes),
        _ => bail!(control.unexpected()),
    }
}

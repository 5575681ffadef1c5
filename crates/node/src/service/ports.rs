//! The doors that a service has on this node.

use std::net::SocketAddr;
use std::rc::Rc;
use std::time::{Duration, Instant};

use super::{DoorState, Phase, Spec};
use crate::door::{Acceptor, Doors, Label};
use crate::program::Context;
use crate::tcp::is_privileged;

const RETRY: Duration = Duration::from_secs(1);
/// For the handshakes that have begun when a door starts to close.
const CLOSING_TIME: Duration = Duration::from_millis(300);

pub(super) struct Ports {
    doors: Rc<Doors>,
    service: u64,
    listener_name: String,
    tells_peers: bool,
    all: Vec<Port>,
}

struct Port {
    /// In the spec.
    index: usize,
    address: SocketAddr,
    state: State,
}

enum State {
    Closed { report: DoorState, retry_at: Instant },
    Open(Acceptor),
    Closing(Acceptor, Instant),
}

impl Ports {
    /// `given` has the ports that doors on port 0 were given before.
    pub fn new(
        cx: &Context,
        doors: Rc<Doors>,
        (service, spec): (u64, &Spec),
        listener_name: String,
        given: &[(usize, u16)],
    ) -> Self {
        let here = spec.doors.iter().enumerate().filter(|(_, door)| door.node == cx.node().name);
        let all = here.map(|(index, door)| {
            let given = given.iter().find(|it| it.0 == index).map(|it| it.1);
            let mut address = door.listen;
            address.set_port(given.unwrap_or(address.port()));
            Port { index, address, state: State::closed(DoorState::Absent, Duration::ZERO) }
        });
        let tells_peers = spec.command.port.is_some();
        Self { doors, service, listener_name, tells_peers, all: all.collect() }
    }

    pub fn are_closed(&self) -> bool {
        self.all.iter().all(|port| matches!(port.state, State::Closed { .. }))
    }

    pub fn report(&self) -> Vec<(usize, SocketAddr, DoorState)> {
        let state = |port: &Port| match &port.state {
            State::Closed { report, .. } => report.clone(),
            State::Open(_) => DoorState::Open,
            State::Closing(..) => DoorState::Draining,
        };
        self.all.iter().map(|port| (port.index, port.address, state(port))).collect()
    }

    /// Returns when to look again, unless every backlog is empty.
    pub fn accept(&self, cx: &mut Context) -> Option<Instant> {
        let accept = |port: &Port| match &port.state {
            State::Open(acceptor) | State::Closing(acceptor, _) => acceptor.accept(cx),
            State::Closed { .. } => None,
        };
        self.all.iter().filter_map(accept).min()
    }

    /// Opens and closes them as the node's phase asks.
    pub fn tend(&mut self, cx: &mut Context, phase: Phase) {
        let (now, drained) =
            (Instant::now(), || State::closed(DoorState::Draining, Duration::ZERO));
        for at in 0..self.all.len() {
            let address = self.all[at].address;
            let state = match std::mem::replace(&mut self.all[at].state, drained()) {
                State::Open(acceptor) if self.doors.is_handing_over.get() => {
                    let label = Label::Service(cx.owner.uid, self.service, address);
                    self.doors.kept.borrow_mut().put(label, acceptor.into_socket());
                    drained()
                }
                State::Open(acceptor) if phase == Phase::Draining => {
                    acceptor.refuse_handshakes().ok();
                    State::Closing(acceptor, now + CLOSING_TIME)
                }
                // Connections that wait for room at the node's doors are owed their turn.
                State::Closing(acceptor, at) if at <= now && acceptor.accept(cx).is_none() => {
                    drained()
                }
                State::Closed { retry_at, .. } if phase == Phase::Open && retry_at <= now => {
                    let failed = |why| State::closed(DoorState::Failed(why), RETRY);
                    self.open(cx, address).map_or_else(failed, State::Open)
                }
                unchanged => unchanged,
            };
            if let State::Open(acceptor) = &state {
                self.all[at].address = acceptor.address;
            }
            self.all[at].state = state;
        }
    }

    fn open(&self, cx: &mut Context, address: SocketAddr) -> Result<Acceptor, String> {
        if is_privileged(address.port()) && !cx.tenants.users.is_admin(cx.owner) {
            return Err(format!("port {} is for the node's administrators", address.port()));
        }
        let kept =
            self.doors.kept.borrow_mut().take(Label::Service(cx.owner.uid, self.service, address));
        let socket = kept.map_or_else(|| Acceptor::bind(address), Ok)?;
        let name = self.listener_name.clone();
        let acceptor = Acceptor::new(self.doors.clone(), socket, name, self.tells_peers);
        acceptor.and_then(|it| it.watch(cx).map(|()| it)).map_err(|error| error.to_string())
    }
}

impl State {
    fn closed(report: DoorState, pause: Duration) -> Self {
        Self::Closed { report, retry_at: Instant::now() + pause }
    }
}

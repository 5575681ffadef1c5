//! One connection on its way to becoming a link: TCP, then TLS, then the greetings.
//!
//! A detour goes through TLS and the greetings twice: with the relay, and then through it with the peer.

use std::borrow::Cow;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use driftline_arbiter::Entry;
use driftline_core::NodeId;
use driftline_mesh::Epoch;
use driftline_pki::{Certificate, Credentials, Endorser, Trust, is_reserved};
use mio::net::TcpStream;
use rustls::client::UnbufferedClientConnection;
use rustls::server::UnbufferedServerConnection;
use rustls::{ClientConfig, ServerConfig};

use super::connection::{self, Connection};
use super::delivery::Delivery;
use super::fault::Fault;
use super::greeting::Greeting;
use super::session::{Received, Scratch, Tls};
use crate::liveness::MARK;
use crate::tcp;
use crate::users::Owner;

/// An answer that takes longer is overdue, however slow the last one was.
const STEP_MAX: Duration = Duration::from_millis(600);

/// What this node shows of itself.
#[derive(Clone)]
pub(crate) struct Introduction {
    pub me: Entry,
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    pub trust: Trust,
    pub(super) endorser: Arc<Endorser>,
}

impl Introduction {
    pub fn new(me: Entry, credentials: &Credentials) -> Result<Self, driftline_pki::Error> {
        let (client, server) = (credentials.client_config()?, credentials.server_config()?);
        let (client, server, trust) = (client.into(), server.into(), credentials.trust()?);
        let endorser = Endorser::new(credentials, me.id.0, &me.sign_key)?.into();
        Ok(Self { me, client, server, trust, endorser })
    }

    /// Says whether some that were trusted may be so no longer.
    pub(super) fn take_credentials_of(&mut self, mut next: Self) -> bool {
        let stricter = next.trust.succeed(&self.trust);
        *self = next;
        stricter
    }

    fn secure(&self, socket: TcpStream, name: &str, scratch: &mut Scratch) -> Result<Stage, Fault> {
        // The arbiter writes the roster, and could list itself in it.
        if is_reserved(name) {
            return Err(Fault::NoNode(name.to_owned()));
        }
        let name = driftline_pki::server_name(name).map_err(io::Error::other)?;
        let tls = Tls::Client(UnbufferedClientConnection::new(self.client.clone(), name)?);
        let mut connection = Box::new(Connection::new(socket, tls)?);
        connection.session.send(&[], scratch)?;
        Ok(Stage::Securing(connection))
    }
}

/// What we dial for.
#[derive(Clone)]
pub(super) enum Errand {
    Link {
        epoch: Epoch,
        is_tested: bool,
    },
    /// Only to find out whether packets of full size get through.
    Test,
    Tunnel(Owner),
    /// One with packets as large as the route allows, which it tests in both directions first.
    WideTunnel(Owner),
}

pub(super) struct Handshake {
    pub began: Instant,
    pub address: SocketAddr,
    /// Set if it was we who dialled.
    call: Option<Call>,
    stage: Stage,
    delivery: Box<Delivery>,
    /// When it last had an answer, and how long that had taken.
    last_step: (Instant, Duration),
    /// What a caller has come for, as far as its first byte has shown.
    opening: Opening,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Opening {
    Unknown,
    Tls,
    /// It is a lifeline or a knock, and so the heartbeat thread's.
    Datagrams,
    /// It is a command on another machine, and no node.
    Command,
}

struct Call {
    peer: (NodeId, String),
    errand: Errand,
    relay: Option<(NodeId, String)>,
    step: Step,
}

/// What the next answer is to.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    Relay,
    Test,
    Hello,
}

enum Stage {
    Connecting(TcpStream),
    Securing(Box<Connection>),
    /// We wait for the other side's greeting.
    Listening(Box<Connection>),
}

/// What follows a greeting.
enum Next {
    Listen,
    Say(Greeting),
    /// Begin TLS afresh, with the node of this name.
    Secure(String),
    Finish(Purpose),
}

pub(super) enum Progress {
    Pending { handshake: Handshake, received: Received },
    Greeted(Greeted),
}

/// A connection whose other end has proved who it is.
pub(super) struct Greeted {
    pub connection: Box<Connection>,
    pub purpose: Purpose,
}

pub(super) enum Purpose {
    Link(Box<Offer>),
    /// The caller wants a tunnel for this user.
    Visit(Owner),
    /// The caller wants to be put through to this node.
    Relay(NodeId),
    /// Our tunnel has been welcomed.
    Tunnel,
    /// Our test of the route has passed.
    Tested {
        peer: NodeId,
        relay: Option<NodeId>,
    },
}

/// A connection that could be the link to `peer`.
pub(super) struct Offer {
    pub peer: NodeId,
    pub epoch: Epoch,
    pub relay: Option<NodeId>,
    /// Set if it dialled us, and so waits for a welcome.
    pub caller: Option<Entry>,
    /// Frames that came on the heels of its welcome.
    pub frames: Vec<Vec<u8>>,
}

impl Handshake {
    pub fn dial(
        from: IpAddr,
        peer: &Entry,
        relay: Option<&Entry>,
        errand: Errand,
    ) -> io::Result<Self> {
        let address = relay.unwrap_or(peer).address;
        let is_wide = matches!(errand, Errand::WideTunnel(_));
        let stage = Stage::Connecting(connection::connect(from, address, is_wide)?);
        let named = |entry: &Entry| (entry.id, entry.name.clone());
        let step = if relay.is_some() { Step::Relay } else { errand.first_step() };
        let call = Call { peer: named(peer), errand, relay: relay.map(named), step };
        Ok(Self::new(address, Some(call), stage))
    }

    pub fn accept(
        socket: TcpStream,
        address: SocketAddr,
        us: &Introduction,
    ) -> Result<Self, Fault> {
        let tls = Tls::Server(UnbufferedServerConnection::new(us.server.clone())?);
        Ok(Self::new(address, None, Stage::Listening(Box::new(Connection::new(socket, tls)?))))
    }

    fn new(address: SocketAddr, call: Option<Call>, stage: Stage) -> Self {
        let (began, delivery) = (Instant::now(), Box::default());
        let opening = if call.is_some() { Opening::Tls } else { Opening::Unknown };
        Self { began, address, call, stage, delivery, last_step: (began, Duration::ZERO), opening }
    }

    /// Ask before `advance`, which takes any byte for TLS, and reports any error.
    pub fn opening(&mut self) -> Opening {
        if self.opening == Opening::Unknown {
            let mut first = [0];
            self.opening = match tcp::unless_blocked(self.socket().peek(&mut first)) {
                Ok(None) => Opening::Unknown,
                Ok(Some(_)) if first == [MARK] => Opening::Datagrams,
                Ok(Some(_)) if first == [crate::remote::MARK] => Opening::Command,
                Ok(Some(_)) | Err(_) => Opening::Tls,
            };
        }
        self.opening
    }

    pub fn into_socket(self) -> TcpStream {
        match self.stage {
            Stage::Connecting(socket) => socket,
            Stage::Securing(connection) | Stage::Listening(connection) => connection.session.socket,
        }
    }

    pub fn socket(&mut self) -> &mut TcpStream {
        self.stage.socket()
    }

    /// Whom we dialled, if it was we who dialled.
    pub fn dialled(&self) -> Option<NodeId> {
        self.call.as_ref().map(|call| call.peer.0)
    }

    pub fn is_connected(&self) -> bool {
        !matches!(self.stage, Stage::Connecting(_))
    }

    /// Whether its next answer is not yet overdue, to judge by the last.
    pub fn is_getting_on(&self, now: Instant) -> bool {
        let (at, took) = self.last_step;
        now < at + (2 * took).min(STEP_MAX)
    }

    /// Whether its next answer is overdue on any path.
    pub fn is_overdue(&self, now: Instant) -> bool {
        now > self.last_step.0 + STEP_MAX
    }

    pub fn has_stalled(&mut self, now: Instant) -> bool {
        self.delivery.inspect(self.stage.socket(), now).is_stalled()
    }

    pub fn advance(mut self, us: &Introduction, scratch: &mut Scratch) -> Result<Progress, Fault> {
        let (mut received, was_connected) = (Received::Nothing, self.is_connected());
        self.stage = match (self.stage, &mut self.call) {
            (Stage::Connecting(socket), Some(call)) if tcp::is_connected(&socket)? => {
                us.secure(socket, &call.relay.as_ref().unwrap_or(&call.peer).1, scratch)?
            }
            (Stage::Securing(mut connection), Some(call)) => {
                connection.session.flush()?;
                let early = &mut |_: Cow<[u8]>| Err(Fault::Malformed("a frame before our hello"));
                received = connection.receive(scratch, early)?;
                if us.trust.revoked.covers(connection.session.peer_chain()) {
                    return Err(Fault::Revoked);
                }
                if connection.session.is_handshaking() {
                    Stage::Securing(connection)
                } else {
                    connection.greet(&call.greeting(us), scratch)?;
                    Stage::Listening(connection)
                }
            }
            (Stage::Listening(mut connection), call) => {
                connection.session.flush()?;
                let mut frames = Vec::new();
                received = connection.receive(scratch, &mut |frame| {
                    frames.push(frame.to_vec());
                    Ok(())
                })?;
                if us.trust.revoked.covers(connection.session.peer_chain()) {
                    return Err(Fault::Revoked);
                }
                let next = match call {
                    _ if frames.is_empty() => Next::Listen,
                    Some(call) => call.on_answer(frames, us)?,
                    None => on_call(&mut connection, &frames, us, scratch)?,
                };
                match next {
                    Next::Listen => Stage::Listening(connection),
                    Next::Say(greeting) => {
                        connection.greet(&greeting, scratch)?;
                        Stage::Listening(connection)
                    }
                    Next::Secure(name) => us.secure(connection.session.socket, &name, scratch)?,
                    Next::Finish(purpose) => {
                        return Ok(Progress::Greeted(Greeted { connection, purpose }));
                    }
                }
            }
            (waiting, _) => waiting,
        };
        if received != Received::Nothing || self.is_connected() != was_connected {
            self.last_step = (Instant::now(), self.last_step.0.elapsed());
        }
        Ok(Progress::Pending { handshake: self, received })
    }
}

impl Errand {
    fn first_step(&self) -> Step {
        match self {
            Self::Link { is_tested: true, .. } | Self::Test | Self::WideTunnel(_) => Step::Test,
            Self::Link { .. } | Self::Tunnel(_) => Step::Hello,
        }
    }
}

impl Stage {
    fn socket(&mut self) -> &mut TcpStream {
        match self {
            Self::Connecting(socket) => socket,
            Self::Securing(connection) | Self::Listening(connection) => {
                &mut connection.session.socket
            }
        }
    }
}

impl Call {
    fn greeting(&self, us: &Introduction) -> Greeting {
        let (from, to) = (us.me.clone(), self.peer.0);
        match (self.step, self.errand.clone(), self.relay_id()) {
            (Step::Relay, _, Some(relay)) => Greeting::Relay { from, to: relay, target: to },
            (Step::Hello, Errand::Link { epoch, .. }, relay) => {
                Greeting::Hello { from, to, epoch, relay }
            }
            (Step::Hello, Errand::Tunnel(user) | Errand::WideTunnel(user), _) => {
                Greeting::Visit { from, to, user }
            }
            _ => Greeting::Test,
        }
    }

    fn relay_id(&self) -> Option<NodeId> {
        self.relay.as_ref().map(|it| it.0)
    }

    fn on_answer(&mut self, mut frames: Vec<Vec<u8>>, us: &Introduction) -> Result<Next, Fault> {
        let (peer, relay) = (self.peer.0, self.relay_id());
        Ok(match (self.step, Greeting::decode(&frames.remove(0))?, &self.errand) {
            (Step::Relay, Greeting::Welcome, errand) => {
                self.step = errand.first_step();
                Next::Secure(self.peer.1.clone())
            }
            (Step::Test, Greeting::Test, Errand::Test) => {
                Next::Finish(Purpose::Tested { peer, relay })
            }
            (Step::Test, Greeting::Test, _) => {
                self.step = Step::Hello;
                Next::Say(self.greeting(us))
            }
            (Step::Hello, Greeting::Welcome, &Errand::Link { epoch, .. }) => {
                let offer = Offer { peer, epoch, relay, caller: None, frames };
                Next::Finish(Purpose::Link(Box::new(offer)))
            }
            (Step::Hello, Greeting::Welcome, _) => Next::Finish(Purpose::Tunnel),
            (Step::Relay, Greeting::Stranger, _) => {
                return Err(Fault::Restarted(relay.unwrap_or(peer)));
            }
            (_, Greeting::Stranger, _) => return Err(Fault::Restarted(peer)),
            _ => return Err(Fault::Malformed("something other than an answer to our greeting")),
        })
    }
}

fn on_call(
    connection: &mut Connection,
    frames: &[Vec<u8>],
    us: &Introduction,
    scratch: &mut Scratch,
) -> Result<Next, Fault> {
    let [frame] = frames else { return Err(Fault::Malformed("a frame before our welcome")) };
    let mut turn_away = |fault| connection.greet(&Greeting::Stranger, scratch).and(Err(fault));
    let (from, to, purpose) = match Greeting::decode(frame) {
        Ok(Greeting::Test) => return Ok(Next::Say(Greeting::Test)),
        Ok(Greeting::Hello { from, to, epoch, relay }) if from.id != us.me.id => {
            let (peer, caller, frames) = (from.id, Some(from.clone()), Vec::new());
            (from, to, Purpose::Link(Box::new(Offer { peer, epoch, relay, caller, frames })))
        }
        Ok(Greeting::Visit { from, to, user }) => {
            let user = user.claimed_by(&from.name);
            (from, to, Purpose::Visit(user))
        }
        Ok(Greeting::Relay { from, to, target }) => (from, to, Purpose::Relay(target)),
        Ok(_) => return Err(Fault::Malformed("something other than a hello")),
        Err(fault) => return turn_away(fault),
    };
    if to != us.me.id {
        turn_away(Fault::Restarted(to))
    } else if !connection.session.peer_is(&from.name) {
        Err(Fault::Impostor(from.name))
    } else if is_reserved(&from.name) {
        Err(Fault::NoNode(from.name))
    } else if Certificate::first_of(connection.session.peer_chain()).time_left().is_zero() {
        // TLS checked the date, but a caller may wait for long before it greets.
        Err(Fault::Revoked)
    } else {
        Ok(Next::Finish(purpose))
    }
}

#[cfg(test)]
mod tests;

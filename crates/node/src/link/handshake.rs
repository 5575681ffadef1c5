//! One connection on its way to becoming a link: TCP, then TLS, then the greetings.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use driftline_arbiter::Entry;
use driftline_core::NodeId;
use driftline_pki::{Credentials, Trust};
use mio::net::TcpStream;
use rustls::client::UnbufferedClientConnection;
use rustls::server::UnbufferedServerConnection;
use rustls::{ClientConfig, ServerConfig};

use super::connection::{Connection, RETRIES_MAX};
use super::fault::Fault;
use super::greeting::Greeting;
use super::session::{Received, Scratch, Tls};
use crate::users::Owner;
use crate::{sys, tcp};

const HANDSHAKE_FOR_MAX: Duration = Duration::from_secs(4);
const RETRANSMISSION_MIN: Duration = Duration::from_millis(200);

/// What this node shows of itself.
#[derive(Clone)]
pub(crate) struct Introduction {
    pub me: Entry,
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    pub trust: Trust,
    serial: u64,
    visitor: Option<Owner>,
}

impl Introduction {
    pub fn new(me: Entry, credentials: &Credentials) -> Result<Self, driftline_pki::Error> {
        let (client, server) = (credentials.client_config()?, credentials.server_config()?);
        let (client, server, trust) = (client.into(), server.into(), credentials.trust()?);
        Ok(Self { me, client, server, trust, serial: 0, visitor: None })
    }

    /// Says whether some that were trusted may be so no longer.
    pub(super) fn take_credentials_of(&mut self, mut next: Self) -> bool {
        let stricter = next.trust.succeed(&self.trust);
        *self = Self { serial: self.serial, ..next };
        stricter
    }

    /// The same, for dialling a tunnel.
    pub(super) fn on_behalf_of(&self, visitor: Owner) -> Self {
        Self { visitor: Some(visitor), ..self.clone() }
    }

    pub(super) fn welcome(&mut self) -> Greeting {
        self.serial += 1;
        Greeting::Welcome { serial: self.serial }
    }

    fn hello(&mut self, to: NodeId) -> Greeting {
        self.serial += 1;
        let from = self.me.clone();
        match self.visitor.clone() {
            Some(user) => Greeting::Visit { from, to, user },
            None => Greeting::Hello { from, to, serial: self.serial },
        }
    }
}

pub(super) struct Handshake {
    began: Instant,
    pub address: SocketAddr,
    /// Whom we dialled, if it was we who dialled.
    pub dialled: Option<NodeId>,
    stage: Stage,
}

enum Stage {
    Connecting {
        socket: TcpStream,
        name: String,
    },
    Securing(Box<Connection>),
    /// We wait for the other side's greeting.
    Listening(Box<Connection>),
}

pub(super) enum Progress {
    Pending { handshake: Handshake, received: Received },
    Greeted(Greeted),
}

/// A connection whose other end has proved who it is.
pub(super) struct Greeted {
    pub connection: Box<Connection>,
    pub peer: NodeId,
    pub serial: u64,
    /// Set if it dialled us, and so waits for a welcome.
    pub caller: Option<Entry>,
    /// Set if it dialled us for a tunnel.
    pub visitor: Option<Owner>,
    /// Frames that came on the heels of its welcome.
    pub frames: Vec<Vec<u8>>,
}

impl Greeted {
    fn by(caller: Entry, connection: Box<Connection>, serial: u64) -> Self {
        let (peer, caller) = (caller.id, Some(caller));
        Self { connection, peer, serial, caller, visitor: None, frames: Vec::new() }
    }
}

impl Handshake {
    pub fn dial(from: IpAddr, to: &Entry) -> io::Result<Self> {
        let socket = tcp::socket(to.address)?;
        sys::defer_port_choice(&socket)?;
        socket.bind(&SocketAddr::new(from, 0).into())?;
        match socket.connect(&to.address.into()) {
            Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => return Err(error),
            _ => {}
        }
        let socket = TcpStream::from_std(socket.into());
        let stage = Stage::Connecting { socket, name: to.name.clone() };
        Ok(Self { began: Instant::now(), address: to.address, dialled: Some(to.id), stage })
    }

    pub fn accept(
        socket: TcpStream,
        address: SocketAddr,
        us: &Introduction,
    ) -> Result<Self, Fault> {
        let tls = Tls::Server(UnbufferedServerConnection::new(us.server.clone())?);
        let stage = Stage::Listening(Box::new(Connection::new(socket, tls)?));
        Ok(Self { began: Instant::now(), address, dialled: None, stage })
    }

    pub fn socket(&mut self) -> &mut TcpStream {
        match &mut self.stage {
            Stage::Connecting { socket, .. } => socket,
            Stage::Securing(connection) | Stage::Listening(connection) => {
                &mut connection.session.socket
            }
        }
    }

    pub fn is_connected(&self) -> bool {
        !matches!(self.stage, Stage::Connecting { .. })
    }

    /// A busy peer's kernel still acknowledges what we send, so it is given far longer than a cut.
    pub fn has_failed_by(&mut self, now: Instant) -> Option<Fault> {
        let age = now.saturating_duration_since(self.began);
        if age > HANDSHAKE_FOR_MAX {
            return Some(Fault::Slow);
        }
        (age > RETRANSMISSION_MIN && sys::unanswered_retries(self.socket()) >= RETRIES_MAX)
            .then_some(Fault::BackingOff)
    }

    /// Whether the node that we dialled may already count this connection as the link.
    pub fn has_said_hello(&self) -> bool {
        self.dialled.is_some() && matches!(self.stage, Stage::Listening(_))
    }

    pub fn advance(
        mut self,
        us: &mut Introduction,
        scratch: &mut Scratch,
    ) -> Result<Progress, Fault> {
        let mut received = Received::Nothing;
        self.stage = match self.stage {
            Stage::Connecting { socket, name } if tcp::is_connected(&socket)? => {
                let name = driftline_pki::server_name(&name).map_err(io::Error::other)?;
                let tls = Tls::Client(UnbufferedClientConnection::new(us.client.clone(), name)?);
                let mut connection = Box::new(Connection::new(socket, tls)?);
                connection.session.send(&[], scratch)?;
                Stage::Securing(connection)
            }
            waiting @ Stage::Connecting { .. } => waiting,
            Stage::Securing(mut connection) => {
                connection.session.flush()?;
                let early = &mut |_: &[u8]| Err(Fault::Malformed("a frame before our hello"));
                received = connection.receive(scratch, early)?;
                match self.dialled {
                    _ if us.trust.revoked.covers(connection.session.peer_chain()) => {
                        return Err(Fault::Revoked);
                    }
                    Some(peer) if !connection.session.is_handshaking() => {
                        connection.session.send(&us.hello(peer).to_piece(), scratch)?;
                        Stage::Listening(connection)
                    }
                    _ => Stage::Securing(connection),
                }
            }
            Stage::Listening(mut connection) => {
                connection.session.flush()?;
                let mut frames = Vec::new();
                received = connection.receive(scratch, &mut |frame| {
                    frames.push(frame.to_vec());
                    Ok(())
                })?;
                if us.trust.revoked.covers(connection.session.peer_chain()) {
                    return Err(Fault::Revoked);
                }
                if !frames.is_empty() {
                    let greeted = match self.dialled {
                        Some(peer) => on_answer(connection, peer, frames),
                        None => on_hello(connection, &frames, us, scratch),
                    };
                    return greeted.map(Progress::Greeted);
                }
                Stage::Listening(connection)
            }
        };
        Ok(Progress::Pending { handshake: self, received })
    }
}

fn on_answer(
    connection: Box<Connection>,
    peer: NodeId,
    mut frames: Vec<Vec<u8>>,
) -> Result<Greeted, Fault> {
    match Greeting::decode(&frames.remove(0))? {
        Greeting::Welcome { serial } => {
            Ok(Greeted { connection, peer, serial, caller: None, visitor: None, frames })
        }
        Greeting::Stranger => Err(Fault::Restarted(peer)),
        Greeting::Hello { .. } | Greeting::Visit { .. } => {
            Err(Fault::Malformed("a hello in answer to ours"))
        }
    }
}

fn on_hello(
    mut connection: Box<Connection>,
    frames: &[Vec<u8>],
    us: &Introduction,
    scratch: &mut Scratch,
) -> Result<Greeted, Fault> {
    let [frame] = frames else { return Err(Fault::Malformed("a frame before our welcome")) };
    let fault = match Greeting::decode(frame) {
        Ok(Greeting::Hello { from, .. } | Greeting::Visit { from, .. })
            if !connection.session.peer_is(&from.name) =>
        {
            return Err(Fault::Impostor(from.name));
        }
        Ok(Greeting::Hello { to, .. } | Greeting::Visit { to, .. }) if to != us.me.id => {
            Fault::Restarted(to)
        }
        Ok(Greeting::Hello { from, serial, .. }) if from.id != us.me.id => {
            return Ok(Greeted::by(from, connection, serial));
        }
        Ok(Greeting::Visit { from, user, .. }) => {
            return Ok(Greeted { visitor: Some(user), ..Greeted::by(from, connection, 0) });
        }
        Ok(_) => return Err(Fault::Malformed("something other than a hello")),
        Err(fault) => fault,
    };
    connection.session.send(&Greeting::Stranger.to_piece(), scratch)?;
    Err(fault)
}

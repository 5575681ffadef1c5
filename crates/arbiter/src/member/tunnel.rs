//! The traffic between etcd's members, carried by their supervisors.
//!
//! etcd opens no network port. It finds each peer at a local socket that is named after that peer's
//! incarnation, and the supervisor passes the bytes on, over TLS, from its own address. So a message
//! can reach only the incarnation that it was meant for.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::Arc;

use tokio::io::{copy, split};
use tokio::net::{UnixListener, UnixStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::etcd::Home;
use super::peers::{PATIENCE, Peers};
use super::policy::ROUND;
use super::tenure::Tenure;
use crate::channel::Channel;
use crate::wire::member::{Incarnation, Request, Status};

/// The sockets through which one etcd reaches its peers.
pub struct Tunnels {
    // Dropped before the home in which the sockets lie.
    open: HashMap<Incarnation, Tunnel>,
    home: Arc<Home>,
    peers: Arc<Peers>,
    generation: u64,
}

/// Dropping it closes its connections too.
struct Tunnel {
    socket: PathBuf,
    _task: JoinSet<()>,
}

impl Tunnels {
    pub fn new(home: Arc<Home>, peers: Arc<Peers>, generation: u64) -> Self {
        Self { home, peers, generation, open: HashMap::new() }
    }

    /// Keeps a tunnel to just those peers that are in reach. etcd then fails at once on the others,
    /// and after a partition starts with new connections instead of waiting for retransmissions.
    pub fn review(&mut self, peers: &[Option<Status>]) {
        let fellows = peers.iter().flatten().filter_map(|peer| peer.seated_in(self.generation));
        let wanted: Vec<_> = fellows.map(|fellow| fellow.incarnation).collect();
        self.open.retain(|peer, _| wanted.contains(peer));
        for peer in wanted {
            if !self.open.contains_key(&peer) {
                match self.dig(peer) {
                    Ok(tunnel) => drop(self.open.insert(peer, tunnel)),
                    Err(error) => tracing::warn!(%peer, %error, "cannot make a socket for etcd"),
                }
            }
        }
    }

    fn dig(&self, peer: Incarnation) -> io::Result<Tunnel> {
        let socket = self.home.peer_socket(peer);
        let listener = UnixListener::bind(&socket)?;
        let peers = Arc::clone(&self.peers);
        let mut task = JoinSet::new();
        task.spawn(async move {
            let mut connections = JoinSet::new();
            loop {
                match listener.accept().await {
                    Ok((local, _)) => {
                        drop(connections.spawn(dial(local, peer, Arc::clone(&peers))))
                    }
                    Err(_) => sleep(ROUND).await,
                }
                while connections.try_join_next().is_some() {}
            }
        });
        Ok(Tunnel { socket, _task: task })
    }
}

impl Drop for Tunnel {
    fn drop(&mut self) {
        let _ = std::fs::remove_file(&self.socket);
    }
}

/// The far end of a tunnel.
pub async fn accept(mut channel: Channel, to: Incarnation, tenure: Arc<Tenure>) -> io::Result<()> {
    if to != tenure.incarnation {
        return Err(ErrorKind::NotFound.into());
    }
    let local = UnixStream::connect(tenure.home.peer_socket(to)).await?;
    drop(tenure);
    channel.send(&());
    channel.flush().await?;
    splice(local, channel).await
}

async fn dial(local: UnixStream, to: Incarnation, peers: Arc<Peers>) -> io::Result<()> {
    let ((), channel) = timeout(PATIENCE, peers.request(to.seat, Request::Tunnel(to))).await??;
    splice(local, channel).await
}

/// etcd never half-closes, so either end's closing ends both directions.
async fn splice(mut local: UnixStream, channel: Channel) -> io::Result<()> {
    let (mut from_local, mut to_local) = local.split();
    let (mut from_remote, mut to_remote) = split(channel.into_stream());
    tokio::select! {
        copied = copy(&mut from_local, &mut to_remote) => copied.map(drop),
        copied = copy(&mut from_remote, &mut to_local) => copied.map(drop),
    }
}

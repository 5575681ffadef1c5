//! The other members: the latest status of each that can be reached, and requests to them.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::channel::Channel;
use crate::tls::Dialer;
use crate::wire::Hello;
use crate::wire::member::{Request, Status};

const POLL_EVERY: Duration = Duration::from_millis(100);
/// A member that is silent for this long is out of reach.
pub const PATIENCE: Duration = Duration::from_millis(1500);

pub struct Peers {
    addresses: Vec<SocketAddr>,
    dialer: Dialer,
    /// By seat. This member's own is left empty.
    statuses: watch::Sender<Vec<Option<Status>>>,
}

impl Peers {
    /// Must be called within a runtime.
    pub fn start(addresses: Vec<SocketAddr>, own_seat: usize, dialer: Dialer) -> Arc<Self> {
        let statuses = watch::Sender::new(vec![None; addresses.len()]);
        let peers = Arc::new(Self { addresses, dialer, statuses });
        for seat in (0..peers.addresses.len()).filter(|&seat| seat != own_seat) {
            tokio::spawn(Arc::clone(&peers).follow(seat));
        }
        peers
    }

    pub fn addresses(&self) -> &[SocketAddr] {
        &self.addresses
    }

    pub fn statuses(&self) -> Vec<Option<Status>> {
        self.statuses.borrow().clone()
    }

    /// Returns the first reply, and the connection. The caller sets the deadline.
    pub async fn request<T: DeserializeOwned>(
        &self,
        seat: usize,
        request: Request,
    ) -> io::Result<(T, Channel)> {
        // The seat may be another member's word.
        let address = *self.addresses.get(seat).ok_or(io::ErrorKind::InvalidInput)?;
        let mut channel = self.dialer.dial_as_member(address).await?;
        channel.send(&Hello::Member { members: self.addresses.clone(), request });
        Ok((channel.receive().await?, channel))
    }

    async fn follow(self: Arc<Self>, seat: usize) {
        loop {
            let Err(error) = self.poll(seat).await;
            if self.statuses.borrow()[seat].is_some() {
                tracing::warn!(member = %self.addresses[seat], %error, "a member is out of reach");
            }
            self.statuses.send_modify(|statuses| statuses[seat] = None);
            sleep(POLL_EVERY).await;
        }
    }

    async fn poll(&self, seat: usize) -> io::Result<Infallible> {
        let first = self.request::<Status>(seat, Request::Status);
        let (mut status, mut channel) = timeout(PATIENCE, first).await??;
        loop {
            if status.next.seat != seat {
                return Err(io::Error::other("another member answers at its address"));
            }
            self.statuses.send_modify(|statuses| statuses[seat] = Some(status));
            sleep(POLL_EVERY).await;
            channel.send(&());
            status = timeout(PATIENCE, channel.receive()).await??;
        }
    }
}

/// The other side of a poll.
pub async fn report(mut channel: Channel, status: &watch::Sender<Status>) -> io::Result<()> {
    loop {
        channel.send(&*status.borrow());
        timeout(PATIENCE * 2, channel.receive::<()>()).await??;
    }
}

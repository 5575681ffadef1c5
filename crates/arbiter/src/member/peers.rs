//! The other members: the latest status of each that can be reached, and requests to them.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use driftline_pki::Revoked;
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::channel::Channel;
use crate::tls::Dialer;
use crate::wire::Hello;
use crate::wire::member::{Report, Request, Status};

const POLL_EVERY: Duration = Duration::from_millis(100);
/// A member that is silent for this long is out of reach.
pub const PATIENCE: Duration = Duration::from_millis(1500);

pub struct Peers {
    addresses: Vec<SocketAddr>,
    dialer: Dialer,
    /// By seat. This member's own is left empty.
    contacts: watch::Sender<Vec<Contact>>,
}

#[derive(Clone, Copy)]
enum Contact {
    /// It has never answered, or its port has been found closed since.
    None,
    Answering(Status),
    /// It may be only starved, paused or cut off, and still have the vote of its last status.
    Silent(Status),
}

impl Peers {
    /// Must be called within a runtime.
    pub fn start(addresses: Vec<SocketAddr>, own_seat: usize, dialer: Dialer) -> Arc<Self> {
        let contacts = watch::Sender::new(vec![Contact::None; addresses.len()]);
        let peers = Arc::new(Self { addresses, dialer, contacts });
        for seat in (0..peers.addresses.len()).filter(|&seat| seat != own_seat) {
            tokio::spawn(Arc::clone(&peers).follow(seat));
        }
        peers
    }

    pub fn addresses(&self) -> &[SocketAddr] {
        &self.addresses
    }

    pub fn statuses(&self) -> Vec<Option<Status>> {
        let status = |contact: &Contact| match *contact {
            Contact::Answering(status) => Some(status),
            Contact::None | Contact::Silent(_) => None,
        };
        self.contacts.borrow().iter().map(status).collect()
    }

    pub fn has_silent_member_of(&self, generation: u64) -> bool {
        self.contacts.borrow().iter().any(
            |it| matches!(it, Contact::Silent(status) if status.seated_in(generation).is_some()),
        )
    }

    /// Returns the first reply, and the connection. The caller sets the deadline.
    pub async fn request<T: DeserializeOwned>(
        &self,
        seat: usize,
        request: Request,
    ) -> io::Result<(T, Channel)> {
        // The seat may be another member's word.
        let address = *self.addresses.get(seat).ok_or(io::ErrorKind::InvalidInput)?;
        let mut channel = self.dialer.dial(address).await?;
        channel.send(&Hello::Member { members: self.addresses.clone(), request });
        Ok((channel.receive().await?, channel))
    }

    async fn follow(self: Arc<Self>, seat: usize) {
        loop {
            let Err(error) = self.poll(seat).await;
            let before = self.contacts.borrow()[seat];
            if let Contact::Answering(_) = before {
                tracing::warn!(member = %self.addresses[seat], %error, "a member is out of reach");
            }
            let contact = match before {
                _ if error.kind() == io::ErrorKind::ConnectionRefused => Contact::None,
                Contact::Answering(status) | Contact::Silent(status) => Contact::Silent(status),
                Contact::None => Contact::None,
            };
            self.contacts.send_modify(|contacts| contacts[seat] = contact);
            sleep(POLL_EVERY).await;
        }
    }

    async fn poll(&self, seat: usize) -> io::Result<Infallible> {
        let first = self.request::<Report>(seat, Request::Status);
        let (mut report, mut channel) = timeout(PATIENCE, first).await??;
        loop {
            let Report { status, revoked } = report;
            revoked.inspect(|revoked| _ = self.dialer.keys.learn(revoked));
            if status.next.seat != seat {
                return Err(io::Error::other("another member answers at its address"));
            }
            self.contacts.send_modify(|contacts| contacts[seat] = Contact::Answering(status));
            sleep(POLL_EVERY).await;
            channel.send(&());
            report = timeout(PATIENCE, channel.receive()).await??;
        }
    }

    /// The other side of a poll.
    pub async fn report(
        &self,
        mut channel: Channel,
        status: &watch::Sender<Status>,
    ) -> io::Result<()> {
        let mut told = Revoked::default();
        loop {
            let revoked = told.add(&self.dialer.keys.revoked()).then(|| told.clone());
            channel.send(&Report { status: *status.borrow(), revoked });
            timeout(PATIENCE * 2, channel.receive::<()>()).await??;
        }
    }
}

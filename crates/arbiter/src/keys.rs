//! The credentials that a client or a server has now, and whom it trusts. Both can change.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use driftline_pki::{Certificate, Credentials, Revoked, Trust};
use rustls::pki_types::CertificateDer;
use tokio::sync::watch;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::{CERTIFICATE_NAME, Error};

/// The date can jump, so no wait for a certificate to expire is longer than this.
const EXPIRY_LOOK_GAP: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub struct Keys {
    protocol: &'static [u8],
    current: watch::Sender<Current>,
}

#[derive(Clone)]
struct Current {
    connector: TlsConnector,
    /// Only the arbiter's own credentials make one.
    acceptor: Option<TlsAcceptor>,
    trust: Trust,
}

/// Follows whether the other end of one connection is still to be trusted.
#[derive(Clone)]
pub struct Standing {
    current: watch::Receiver<Current>,
    chain: Arc<[CertificateDer<'static>]>,
}

/// Follows what is revoked, to tell a node.
pub struct Revocations(watch::Receiver<Current>);

impl Keys {
    pub fn new(credentials: &Credentials, protocol: &'static [u8]) -> Result<Self, Error> {
        Ok(Self { protocol, current: watch::Sender::new(Current::new(credentials, protocol)?) })
    }

    /// For connections from now on. Those that are open go on, unless they are no longer trusted.
    pub fn reload(&self, credentials: &Credentials) -> Result<(), Error> {
        let mut next = Current::new(credentials, self.protocol)?;
        self.current.send_if_modified(|current| {
            let stricter = next.trust.succeed(&current.trust);
            *current = next;
            stricter
        });
        Ok(())
    }

    /// Says whether any of it was news.
    pub fn learn(&self, revoked: &Revoked) -> bool {
        self.current.send_if_modified(|current| current.trust.revoked.add(revoked))
    }

    pub fn revoked(&self) -> Revoked {
        self.current.borrow().trust.revoked.clone()
    }

    pub fn connector(&self) -> TlsConnector {
        self.current.borrow().connector.clone()
    }

    pub fn acceptor(&self) -> io::Result<TlsAcceptor> {
        self.current.borrow().acceptor.clone().ok_or(ErrorKind::Unsupported.into())
    }

    /// Call before the handshake, so that no change during it is missed.
    pub fn standing(&self) -> Standing {
        Standing { current: self.current.subscribe(), chain: Arc::new([]) }
    }
}

impl Current {
    fn new(credentials: &Credentials, protocol: &[u8]) -> Result<Self, Error> {
        let mut client = credentials.client_config()?;
        client.alpn_protocols = vec![protocol.to_vec()];
        let mut acceptor = None;
        if credentials.is_for(CERTIFICATE_NAME)? {
            let mut server = credentials.server_config()?;
            server.alpn_protocols = client.alpn_protocols.clone();
            acceptor = Some(Arc::new(server).into());
        }
        Ok(Self { connector: Arc::new(client).into(), acceptor, trust: credentials.trust()? })
    }
}

impl Standing {
    /// Of the certificates that a handshake has just proved.
    pub fn of(mut self, tls: &rustls::CommonState) -> io::Result<Self> {
        self.chain = tls.peer_certificates().unwrap_or_default().into();
        let is_revoked = self.current.borrow().trust.revoked.covers(&self.chain);
        if is_revoked { Err(distrust()) } else { Ok(self) }
    }

    pub fn is_with(&self, name: &str) -> bool {
        self.chain.first().is_some_and(|certificate| driftline_pki::certifies(certificate, name))
    }

    /// Costs nothing unless the trust has changed.
    pub fn check(&mut self) -> io::Result<()> {
        if self.current.has_changed().unwrap_or(false) { self.check_afresh() } else { Ok(()) }
    }

    pub fn certificate(&self) -> Certificate {
        Certificate::first_of(&self.chain)
    }

    pub async fn until_lost(mut self) -> io::Error {
        let certificate = self.certificate();
        loop {
            let patience = certificate.time_left().min(EXPIRY_LOOK_GAP);
            let checked = match tokio::time::timeout(patience, self.current.changed()).await {
                Ok(Ok(())) => self.check_afresh(),
                Ok(Err(_)) => std::future::pending().await,
                Err(_) if certificate.time_left().is_zero() => Err(distrust()),
                Err(_) => Ok(()),
            };
            if let Err(error) = checked {
                return error;
            }
        }
    }

    pub fn revocations(&self) -> Revocations {
        let mut current = self.current.clone();
        current.mark_changed();
        Revocations(current)
    }

    fn check_afresh(&mut self) -> io::Result<()> {
        let trust = self.current.borrow_and_update().trust.clone();
        if trust.still_accepts(&self.chain) { Ok(()) } else { Err(distrust()) }
    }
}

impl Revocations {
    /// All that is revoked: at once if there is any, and then at each change. May be cancelled.
    pub async fn next(&mut self) -> Revoked {
        while self.0.changed().await.is_ok() {
            let revoked = self.0.borrow_and_update().trust.revoked.clone();
            if !revoked.is_empty() {
                return revoked;
            }
        }
        std::future::pending().await
    }
}

fn distrust() -> io::Error {
    io::Error::new(ErrorKind::PermissionDenied, "its certificate has been revoked, or has expired")
}

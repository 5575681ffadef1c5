//! A look at the arbiter from outside the roster, for operators and supervisors.

use std::io;
use std::net::SocketAddr;
use std::sync::mpsc;
use std::time::Duration;

use driftline_pki::Credentials;
use futures_util::future::select_ok;
use tokio::time::timeout;

use crate::Error;
use crate::background::{Background, client_runtime};
use crate::tls::Dialer;
use crate::wire::{Hello, Survey};

const PATIENCE: Duration = Duration::from_secs(2);

/// Asks every address at once, and blocks for up to two seconds. Success proves that the arbiter was
/// able to decide something during the call. Any certificate of the cluster will do.
pub fn survey(arbiter: &[SocketAddr], credentials: &Credentials) -> Result<Survey, Error> {
    if arbiter.is_empty() {
        return Err(Error::NoAddress);
    }
    let dialer = Dialer::new(credentials, None)?;
    let attempts = arbiter.iter().map(|&address| {
        let attempt = ask(dialer.clone(), address);
        Box::pin(async move {
            let outcome = async { timeout(PATIENCE, attempt).await? };
            outcome.await.map_err(|source| Error::NotServing { address, source })
        })
    });
    let first = select_ok(attempts);
    let (sender, receiver) = mpsc::channel();
    let report = async move { drop(sender.send(first.await.map(|(survey, _)| survey))) };
    Background::spawn("survey", client_runtime()?, report)?.join();
    receiver.recv().expect("the thread reports before it ends")
}

async fn ask(dialer: Dialer, address: SocketAddr) -> io::Result<Survey> {
    let mut channel = dialer.dial(address).await?;
    channel.send(&Hello::Survey);
    channel.receive().await
}

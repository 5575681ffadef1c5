//! A look at the arbiter from outside the roster, for operators and supervisors.

use std::io;
use std::net::SocketAddr;
use std::sync::mpsc;
use std::time::Duration;

use driftline_pki::Credentials;
use futures_util::future::{join_all, select_ok};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::Error;
use crate::background::{Background, client_runtime};
use crate::tls::Dialer;
use crate::wire::{Hello, MemberRun, Survey};

const PATIENCE: Duration = Duration::from_secs(2);
const ROLL_GAP: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberHealth {
    pub address: SocketAddr,
    /// `None` if it serves.
    pub trouble: Option<String>,
    /// See `Survey`.
    pub register_closed: Option<String>,
    pub disk_trouble: Option<String>,
    /// Known if it serves.
    pub run: Option<MemberRun>,
}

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

/// Answers each ring of `bell` with which members can decide something, no more than once in a while.
pub(crate) async fn take_rolls(
    bell: &Notify,
    members: &[SocketAddr],
    dialer: &Dialer,
    report: impl Fn(Vec<MemberHealth>),
) {
    loop {
        bell.notified().await;
        let health = async |&address| {
            let outcome = async { timeout(PATIENCE, ask(dialer.clone(), address)).await? }.await;
            let trouble = outcome.as_ref().err().map(|error| error.to_string());
            let run = outcome.as_ref().ok().map(|it| it.member.clone());
            let (register_closed, disk_trouble) =
                outcome.map(|it| (it.register_closed, it.disk_trouble)).unwrap_or_default();
            MemberHealth { address, trouble, register_closed, disk_trouble, run }
        };
        report(join_all(members.iter().map(health)).await);
        sleep(ROLL_GAP).await;
    }
}

async fn ask(dialer: Dialer, address: SocketAddr) -> io::Result<Survey> {
    let mut channel = dialer.dial(address).await?;
    channel.send(&Hello::Survey);
    channel.receive().await
}

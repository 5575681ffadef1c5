//! The arbiter: write-once verdicts, names, the roster of nodes, and a small durable register.
//!
//! All that it knows is one deterministic state machine, the *ledger*. The two kinds of arbiter
//! differ only in who puts the ledger's commands in order: `Embedded` does so itself, and the members
//! of a replicated arbiter leave it to etcd. A node's [`Client`] cannot tell them apart.
//!
//! Every public call is blocking or immediate; the asynchronous parts run on threads of their own.

mod background;
mod channel;
mod client;
mod embedded;
#[doc(hidden)]
pub mod fuzzing;
mod keys;
mod ledger;
mod member;
mod protocol;
mod ration;
pub mod register;
mod service;
mod session;
mod survey;
mod tls;
mod wire;

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

pub use client::{Client, ClientConfig, Event};
use driftline_codec::Mismatch;
pub use embedded::Embedded;
pub use member::{MemberConfig, Reread, check_etcd, run_member};
pub use ration::Ration;
pub use survey::{MemberHealth, survey};
pub use wire::{Entry, MemberRun, Survey};

/// The name for which the certificate of every arbiter, and of every member of one, is issued.
pub const CERTIFICATE_NAME: &str = driftline_pki::ARBITER;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot use the arbiter: {0}")]
    Mismatch(Mismatch),
    #[error(transparent)]
    Credentials(#[from] driftline_pki::Error),
    #[error("the certificate was not issued for `{0}`; issue one under that name")]
    WrongCertificate(String),
    #[error("the arbiter cannot listen on {address}: {source}; choose another address or port")]
    Listen { address: SocketAddr, source: io::Error },
    #[error("no address of the arbiter was given; list every member's")]
    NoAddress,
    #[error(
        "the arbiter is not serving at {address}: {source}; check that most of its members run"
    )]
    NotServing { address: SocketAddr, source: io::Error },
    #[error("an arbiter has 3 or 5 members, or 1 for a trial, but {0} distinct ones were listed")]
    MemberCount(usize),
    #[error("{0} is not among the members; list every member's address, this one's included")]
    NotAMember(SocketAddr),
    #[error("cannot run `{}`: {source}; install etcd 3.4 (on Debian, etcd-server)", program.display())]
    Etcd { program: PathBuf, source: io::Error },
    #[error("cannot use {}: {source}; give each member a writable directory", path.display())]
    DataDir { path: PathBuf, source: io::Error },
    #[error("cannot read {}: {source}", path.display())]
    Register { path: PathBuf, source: io::Error },
    #[error("cannot start a thread for the arbiter: {0}")]
    Thread(io::Error),
}

/// A number that no other run of any process will draw.
fn nonce() -> u64 {
    getrandom::u64().expect("the kernel gives random numbers")
}

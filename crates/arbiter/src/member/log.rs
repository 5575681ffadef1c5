//! etcd as the log of the ledger's commands.
//!
//! Each member writes its batches to a key of its own, and all watch all those keys. Every revision
//! of etcd is exactly one batch, so every member applies the same batches in the same order.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use driftline_codec::Version;
use futures_util::future::OptionFuture;
use tokio::time::{sleep, timeout};

use super::grpc::Grpc;
use crate::ledger::{Command, FIRST_WITH_WITNESSES};
use crate::service::{Askers, Queue, Service};
use crate::wire::member::Incarnation;

const PREFIX: &str = "log/";
/// An empty etcd is at revision 1.
const FIRST_REVISION: u64 = 2;
/// A write that was passed to a dead leader is dropped in silence, and etcd would wait for seconds.
const REWRITE_EVERY: Duration = Duration::from_millis(80);
/// A batch with a file of the register would otherwise be given up before it had been sent.
const PATIENCE_PER_KIB: Duration = Duration::from_micros(250);

/// Appends the queue's commands to the log, one batch at a time, and applies the log to the ledger.
pub async fn follow(
    grpc: &Grpc,
    writer: Incarnation,
    service: &Service,
    mut queue: Queue,
    on_applied: impl Fn(),
) -> io::Result<Infallible> {
    // Its version counts the writes, so a member that follows the log anew needs a new one.
    let key = format!("{PREFIX}{writer}-{:016x}", crate::nonce());
    let mut revision = FIRST_REVISION + service.ledger().batches();
    let mut watch = grpc.watch(PREFIX, revision).await?;
    let mut written = 0;
    let mut askers: Option<Askers> = None;
    let mut writing = None;
    loop {
        tokio::select! {
            records = watch.next() => for record in records? {
                if record.mod_revision != revision {
                    return Err(io::Error::other(format!("the log lacks revision {revision}")));
                }
                revision += 1;
                let commands = driftline_codec::decode(&record.value)?;
                let replies = service.apply(commands);
                on_applied();
                if record.key == key && let Some(askers) = askers.take() {
                    askers.tell(replies);
                    written += 1;
                    writing = None;
                }
            },
            (commands, waiting) = queue.next_batch(), if writing.is_none() => {
                let batch = encode(&commands);
                askers = Some(waiting);
                writing = Some(Box::pin(write(grpc, &key, written, batch)));
            }
            Some(never) = OptionFuture::from(writing.as_mut()) => match never {},
        }
    }
}

/// A member that has read an old backup speaks the protocol of that, in which a witness's word would be left out.
fn encode(commands: &[Command]) -> Vec<u8> {
    let least = Version::new(FIRST_WITH_WITNESSES.into()).ok();
    let version =
        least.filter(|&it| it > Version::spoken() && commands.iter().any(Command::has_witness));
    driftline_codec::encode_in(version, &commands).expect("every command can be encoded")
}

/// Keeps trying until it is dropped. The key's version lets just one of the attempts through.
async fn write(grpc: &Grpc, key: &str, version: u64, batch: Vec<u8>) -> Infallible {
    let patience = REWRITE_EVERY + PATIENCE_PER_KIB * (batch.len() >> 10) as u32;
    let mut told = None;
    loop {
        let attempt = timeout(patience, grpc.put_if_version(key, version, batch.clone()));
        if let (Ok(Err(error)), ()) = tokio::join!(attempt, sleep(patience))
            && told.replace(error.to_string()) != told
        {
            tracing::warn!(%error, "etcd refuses a write, which is tried again");
        }
    }
}

//! Lets a fuzzer speak for the nodes, for the arbiter and for its members, past TLS.

use bytes::BytesMut;
use serde::de::DeserializeOwned;

use crate::channel::{REQUEST_BYTES_MAX, take_message};
use crate::client::view::View;
use crate::ledger::{Command, Ledger};
use crate::session;
use crate::wire::{Hello, ToArbiter, ToNode};

/// The first byte chooses who speaks, and the rest is what they send.
pub fn arbiter(bytes: &[u8]) {
    let Some((speaker, bytes)) = bytes.split_first() else { return };
    let stream = &mut BytesMut::from(bytes);
    match speaker % 4 {
        0 => nodes(stream),
        1 => follow_log(new_ledger(), stream),
        2 => _ = next(stream).filter(Ledger::is_sound).map(|ledger| follow_log(ledger, stream)),
        _ => news(stream),
    }
}

fn new_ledger() -> Ledger {
    Ledger::new(0, &[([127, 0, 0, 1], 1).into()])
}

/// The fuzzer's messages have no version, so that its corpus outlives one.
fn next<T: DeserializeOwned>(stream: &mut BytesMut) -> Option<T> {
    let (length, rest) = stream.split_first_chunk()?;
    let length = u32::from_be_bytes(*length).saturating_add(1).to_be_bytes();
    let version = [driftline_codec::Version::newest().number()];
    let mut versioned = BytesMut::from(&[&length[..], &version, rest].concat()[..]);
    take_message(&mut versioned, REQUEST_BYTES_MAX).ok().flatten().inspect(|_| *stream = versioned)
}

/// One connection after another, to one arbiter.
fn nodes(stream: &mut BytesMut) {
    let mut ledger = new_ledger();
    while let Some(hello) = next(stream) {
        let Hello::Node { entry, seen } = hello else { continue };
        while let Some(message) = next::<ToArbiter>(stream) {
            let leaves = matches!(message, ToArbiter::Leave);
            ledger.apply(vec![session::command(&entry, message), Command::Tick(ledger.tick())]);
            View::default().apply(ledger.update_since(seen));
            if leaves {
                break;
            }
        }
    }
}

/// A member applies what etcd gives it, to a new ledger or to one from its sponsor.
fn follow_log(mut ledger: Ledger, stream: &mut BytesMut) {
    while let Some(batch) = next(stream) {
        let seen = ledger.version();
        ledger.apply(batch);
        _ = (ledger.update_since(Some(seen)), ledger.survey());
    }
}

fn news(stream: &mut BytesMut) {
    let mut view = View::default();
    while let Some(message) = next(stream) {
        match message {
            ToNode::News { roster, .. } => _ = view.apply(roster),
            ToNode::Standing(Some(_)) => _ = view.renewed(),
            ToNode::Standing(None) => view.begin_doubt(),
            ToNode::CatchingUp | ToNode::Answer { .. } | ToNode::Revoked(_) => {}
            ToNode::Outcome { .. } | ToNode::Saving(_) | ToNode::OtherProtocol(_) => {}
        }
    }
}

//! Lets a fuzzer speak for the nodes, for the arbiter and for its members, past TLS.

use bytes::BytesMut;
use serde::de::DeserializeOwned;

use crate::channel::{REQUEST_BYTES_MAX, take_message};
use crate::client::view::View;
use crate::session;
use crate::state_machine::{Command, StateMachine};
use crate::wire::{Hello, ToArbiter, ToNode};

/// The first byte chooses who speaks, and the rest is what they send.
pub fn arbiter(bytes: &[u8]) {
    let Some((speaker, bytes)) = bytes.split_first() else { return };
    let stream = &mut with_versions(bytes);
    match speaker % 4 {
        0 => nodes(stream),
        1 => follow_log(StateMachine::new(0), stream),
        2 => {
            _ = next(stream)
                .filter(StateMachine::is_sound)
                .map(|state_machine| follow_log(state_machine, stream))
        }
        _ => news(stream),
    }
}

/// The corpus leaves the protocol's version out of each message, so that it outlives each one.
fn with_versions(mut bytes: &[u8]) -> BytesMut {
    let mut stream = BytesMut::new();
    while let Some((&length, rest)) = bytes.split_first_chunk()
        && let Some((body, rest)) = rest.split_at_checked(u32::from_be_bytes(length) as usize)
    {
        let version = driftline_codec::Version::NEWEST.number();
        stream.extend([&(body.len() as u32 + 1).to_be_bytes(), &[version][..], body].concat());
        bytes = rest;
    }
    stream.extend(bytes);
    stream
}

fn next<T: DeserializeOwned>(stream: &mut BytesMut) -> Option<T> {
    take_message(stream, REQUEST_BYTES_MAX).ok().flatten().map(|(message, _)| message)
}

/// One connection after another, to one arbiter.
fn nodes(stream: &mut BytesMut) {
    let mut state_machine = StateMachine::new(0);
    while let Some(hello) = next(stream) {
        let Hello::Node { entry, seen } = hello else { continue };
        while let Some(message) = next::<ToArbiter>(stream) {
            let leaves = matches!(message, ToArbiter::Leave);
            state_machine.apply(vec![
                session::command(&entry, message),
                Command::Tick(state_machine.tick()),
            ]);
            View::default().apply(state_machine.update_since(seen));
            if leaves {
                break;
            }
        }
    }
}

/// A member applies what etcd gives it, to a new state machine or to one from its sponsor.
fn follow_log(mut state_machine: StateMachine, stream: &mut BytesMut) {
    while let Some(batch) = next(stream) {
        let seen = state_machine.version();
        state_machine.apply(batch);
        _ = (state_machine.update_since(Some(seen)), state_machine.survey());
    }
}

fn news(stream: &mut BytesMut) {
    let mut view = View::default();
    while let Some(message) = next(stream) {
        match message {
            ToNode::News { roster, .. } => _ = view.apply(roster),
            ToNode::Standing(Some(_)) => _ = view.renewed(),
            ToNode::Standing(None) => view.begin_doubt(),
            ToNode::Answer { .. } | ToNode::Revoked(_) => {}
        }
    }
}

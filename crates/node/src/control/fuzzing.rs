//! Lets a fuzzer speak on a control socket.

use std::io::Write;

use mio::net::UnixStream;
use serde::de::DeserializeOwned;

use super::pipe::Pipe;
use super::{Incoming, Request};

const MESSAGE_BYTES_MAX: usize = 1 << 10;

/// The bytes go to a node and to a client, cut up as the first of them says.
pub fn control(bytes: &[u8]) {
    let Some((&cut, stream)) = bytes.split_first() else { return };
    for stream in [stream, &with_versions(stream)] {
        assert_eq!(receive::<Request>(stream, 16 << 10), receive(stream, usize::from(cut) + 1));
        receive::<Incoming>(stream, 16 << 10);
    }
}

/// Gives each message this release's version, so that the corpus outlives one.
fn with_versions(mut stream: &[u8]) -> Vec<u8> {
    let mut versioned = Vec::new();
    while let Some((length, rest)) = stream.split_first_chunk() {
        let length = u32::from_le_bytes(*length);
        let (body, after) = rest.split_at(rest.len().min(length as usize));
        versioned.extend(length.saturating_add(1).to_le_bytes());
        versioned.push(driftline_codec::Version::newest().number());
        versioned.extend(body);
        stream = after;
    }
    versioned
}

fn receive<T: DeserializeOwned>(stream: &[u8], write_bytes: usize) -> Vec<T> {
    let (mut near, far) = UnixStream::pair().expect("a socket pair can be made");
    let (mut pipe, mut messages) = (Pipe::new(far, MESSAGE_BYTES_MAX), Vec::new());
    for write in stream.chunks(write_bytes) {
        near.write_all(write).expect("the socket was drained");
        while let Some(received) = pipe.receive().transpose() {
            let Ok(message) = received else { return messages };
            messages.push(message);
        }
    }
    messages
}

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
    let stream = &with_versions(stream);
    assert_eq!(receive::<Request>(stream, 16 << 10), receive(stream, usize::from(cut) + 1));
    receive::<Incoming>(stream, 16 << 10);
}

/// The corpus leaves the protocol's version out of each message, so that it outlives each one.
fn with_versions(mut bytes: &[u8]) -> Vec<u8> {
    let mut stream = Vec::new();
    while let Some((&length, rest)) = bytes.split_first_chunk()
        && let Some((body, rest)) = rest.split_at_checked(u32::from_le_bytes(length) as usize)
    {
        let version = driftline_codec::Version::NEWEST.number();
        stream.extend([&(body.len() as u32 + 1).to_le_bytes(), &[version][..], body].concat());
        bytes = rest;
    }
    [&stream, bytes].concat()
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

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
    for stream in [stream, &with_version(stream).unwrap_or_default()] {
        assert_eq!(receive::<Request>(stream, 16 << 10), receive(stream, usize::from(cut) + 1));
        receive::<Incoming>(stream, 16 << 10);
    }
}

/// Gives the first message this release's version, so that the corpus outlives one.
fn with_version(stream: &[u8]) -> Option<Vec<u8>> {
    let (length, rest) = stream.split_first_chunk()?;
    let length = u32::from_le_bytes(*length).checked_add(1)?.to_le_bytes();
    Some([&length[..], &[driftline_codec::Version::newest().number()], rest].concat())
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

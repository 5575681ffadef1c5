//! A client's connection to the local API.

use std::io::Write;
use std::os::unix::net::UnixStream;

use driftline_local::{DATA_BYTES_MAX, Decoder, Frame};
use driftline_node::clients::Message;

/// The same frames must come out however the stream is cut up. Its first byte says how.
pub fn local(bytes: &[u8]) {
    let Some((&cut, stream)) = bytes.split_first() else { return };
    let whole = frames(stream, 16 << 10);
    assert_eq!(whole, frames(stream, usize::from(cut) + 1));
    for frame in whole {
        _ = Message::parse(frame).map_err(|error| error.to_string());
    }
}

fn frames(stream: &[u8], write_bytes: usize) -> Vec<Frame> {
    let (mut client, node) = UnixStream::pair().expect("a socket pair can be made");
    let (mut decoder, mut frames) = (Decoder::default(), Vec::new());
    for write in stream.chunks(write_bytes) {
        client.write_all(write).expect("the socket was drained");
        while decoder.fill(&node).expect("the client is still there") > 0 {
            while let Some(taken) = decoder.take(DATA_BYTES_MAX).transpose() {
                let Ok(frame) = taken else { return frames };
                frames.push(frame);
            }
        }
    }
    frames
}

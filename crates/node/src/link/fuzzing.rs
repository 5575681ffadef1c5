//! Lets a fuzzer speak on a link, past TLS.

use std::borrow::Cow;

use driftline_core::NodeId;

pub use super::channels::handshake;
use super::greeting::Greeting;
use super::pieces::Reassembly;

/// The same frames must come out however the stream is cut up. Its first byte says how.
pub fn link(bytes: &[u8]) {
    let Some((&cut, stream)) = bytes.split_first() else { return };
    assert_eq!(frames(stream, usize::MAX), frames(stream, usize::from(cut) + 1));
}

/// The frames, and whether the stream was well formed.
fn frames(stream: &[u8], read_bytes: usize) -> (Vec<Vec<u8>>, bool) {
    let (mut reassembly, mut frames) = (Reassembly::default(), Vec::new());
    let mut deliver = |frame: Cow<[u8]>| {
        _ = (Greeting::decode(&frame), super::decode(NodeId(1), frame.clone()));
        frames.push(frame.to_vec());
        Ok(())
    };
    let sound = stream.chunks(read_bytes).all(|read| reassembly.feed(read, &mut deliver).is_ok());
    (frames, sound)
}

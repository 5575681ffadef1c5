//! Frames that are larger than any write, such as the seal of a process with many full streams.
//!
//! Such a frame crosses its link in chunks, but decoding it copies all of it, which would hold up the
//! node's other streams. So a thread does that. Later frames of its lane wait here meanwhile.

use std::collections::VecDeque;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use driftline_core::{Frame, Input, NodeId, PeerEvent, WRITE_BYTES_MAX};

/// A longer frame is bulky. The largest write, with all the endpoints that it may pass, is not.
pub(super) const PLAIN_BYTES_MAX: usize = WRITE_BYTES_MAX + (256 << 10);
const POLL: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct Bulky {
    /// In the order of their arrival.
    waiting: VecDeque<Waiting>,
}

struct Waiting {
    from: NodeId,
    lane: u64,
    frame: Arrived,
}

enum Arrived {
    Decoding(JoinHandle<Option<Frame>>),
    Decoded(Box<Frame>),
    /// There was no thread for it. The link is reset, and the core sends it again.
    Dropped,
}

impl Bulky {
    pub fn decode(&mut self, from: NodeId, lane: u64, bytes: Vec<u8>) {
        let thread = thread::Builder::new().name("decoder".into());
        let frame =
            thread.spawn(move || decode(&bytes)).map_or(Arrived::Dropped, Arrived::Decoding);
        self.waiting.push_back(Waiting { from, lane, frame });
    }

    /// Every input from the links passes through here. It is returned unless it has to wait.
    pub fn admit(&mut self, input: Input) -> Option<Input> {
        match input {
            input if self.waiting.is_empty() => Some(input),
            Input::Frame { from, frame }
                if self.holds_up(from, frame.lane(), self.waiting.len()) =>
            {
                let (lane, frame) = (frame.lane(), Arrived::Decoded(Box::new(frame)));
                self.waiting.push_back(Waiting { from, lane, frame });
                None
            }
            // No frame from before such an event may follow it.
            Input::Peer { node, event: PeerEvent::Reset | PeerEvent::Lost } => {
                self.forget(node);
                Some(input)
            }
            input => Some(input),
        }
    }

    /// A frame that has waited and need wait no more, or the peer whose frame could not be decoded.
    pub fn pop(&mut self) -> Option<Result<Input, NodeId>> {
        let is_free = |(at, it): (usize, &Waiting)| match &it.frame {
            Arrived::Decoding(thread) if !thread.is_finished() => false,
            _ => !self.holds_up(it.from, it.lane, at),
        };
        let at = self.waiting.iter().enumerate().position(is_free)?;
        let Waiting { from, frame, .. } = self.waiting.remove(at)?;
        let frame = match frame {
            Arrived::Decoded(frame) => Some(*frame),
            Arrived::Dropped => None,
            Arrived::Decoding(thread) => thread.join().expect("decoding does not panic"),
        };
        Some(frame.map(|frame| Input::Frame { from, frame }).ok_or_else(|| {
            self.forget(from);
            from
        }))
    }

    pub fn forget(&mut self, peer: NodeId) {
        self.waiting.retain(|it| it.from != peer);
    }

    pub fn next_deadline(&self) -> Option<Instant> {
        self.waiting.front().map(|_| Instant::now() + POLL)
    }

    /// Whether any of the first `count` that wait is of this lane.
    fn holds_up(&self, from: NodeId, lane: u64, count: usize) -> bool {
        self.waiting.iter().take(count).any(|it| it.from == from && it.lane == lane)
    }
}

pub(super) fn decode(bytes: &[u8]) -> Option<Frame> {
    driftline_codec::read(bytes, Frame::decode).ok()?.ok()
}

#[cfg(test)]
mod tests {
    use driftline_codec::Version;

    use super::*;

    const PEER: NodeId = NodeId(1);

    /// The encoding of a ping, whose lane is 0.
    fn ping(number: u8) -> Vec<u8> {
        vec![Version::NEWEST.number(), 0, number]
    }

    fn input(from: NodeId, number: u8) -> Input {
        Input::Frame { from, frame: decode(&ping(number)).unwrap() }
    }

    fn drain(bulky: &mut Bulky) -> Vec<Result<Vec<u8>, NodeId>> {
        let encoded = |input| {
            let (Input::Frame { frame, .. }, mut bytes) = (input, Vec::new()) else { panic!() };
            driftline_codec::write(Version::NEWEST, &mut bytes, |into| frame.encode(into));
            bytes
        };
        let mut popped = Vec::new();
        while bulky.next_deadline().is_some() {
            popped.extend(bulky.pop().map(|it| it.map(encoded)));
        }
        popped
    }

    #[test]
    fn only_its_own_lane_waits_for_a_bulky_frame() {
        let mut bulky = Bulky::default();
        bulky.decode(PEER, 0, ping(1));
        assert!(bulky.admit(input(PEER, 2)).is_none());
        assert!(bulky.admit(input(NodeId(2), 3)).is_some());
        assert_eq!(drain(&mut bulky), [Ok(ping(1)), Ok(ping(2))]);
    }

    #[test]
    fn nothing_follows_a_reset_or_a_malformed_frame() {
        let mut bulky = Bulky::default();
        bulky.decode(PEER, 0, ping(1));
        assert!(bulky.admit(Input::Peer { node: PEER, event: PeerEvent::Reset }).is_some());
        assert_eq!(drain(&mut bulky), []);

        bulky.decode(PEER, 0, vec![0xff]);
        assert!(bulky.admit(input(PEER, 2)).is_none());
        assert_eq!(drain(&mut bulky), [Err(PEER)]);
    }
}

//! Changes one number in a frame that a node has yet to send.

use driftline_core::{Frame, Input};

use crate::choices::Choices;

/// The frames that carry whole data structures are rare, and have the most to get wrong.
const KINDS: [&[&str]; 4] = [&[], &["seal"], &["seed"], &["feed", "handover"]];
const EXTREMES: [u64; 4] = [u64::MAX, u64::MAX - 1, u64::MAX / 2, u32::MAX as u64];

pub struct Lie {
    /// Empty for any message.
    kinds: &'static [&'static str],
    /// How many such messages go by first.
    after: usize,
    offset: usize,
    change: Change,
}

enum Change {
    Add(i64),
    Set(u64),
}

impl Lie {
    pub fn new(target: usize, choices: &mut Choices) -> Self {
        let kinds = KINDS[target % 4];
        let after = if kinds.is_empty() { target / 4 } else { target / 64 };
        let offset = choices.below(256) + 256 * choices.below(2);
        let change = match choices.below(4) {
            0 => Change::Set(choices.byte().into()),
            1 => Change::Add(choices.one_of(&[1, -1, 2, -2])),
            _ => Change::Set(choices.one_of(&EXTREMES)),
        };
        Self { kinds, after, offset, change }
    }

    /// True if this was the message that it waited for.
    pub fn tell(&mut self, input: &mut Input) -> bool {
        let Input::Frame { frame, .. } = input else { return false };
        if !self.kinds.is_empty() && !self.kinds.contains(&frame.kind()) {
            return false;
        }
        if self.after > 0 {
            self.after -= 1;
            return false;
        }
        let mut bytes = Vec::new();
        frame.encode(&mut bytes);
        _ = Frame::decode(&self.alter(bytes)).map(|altered| *frame = altered);
        true
    }

    /// Nearly everything in a message is a varint.
    fn alter(&self, mut bytes: Vec<u8>) -> Vec<u8> {
        let start = self.offset % bytes.len();
        let len = bytes[start..].iter().take_while(|&&byte| byte >= 0x80).count() + 1;
        let mut value = match self.change {
            Change::Add(step) => u64::from(bytes[start]).wrapping_add_signed(step),
            Change::Set(value) => value,
        };
        let mut varint = Vec::new();
        while value >= 0x80 {
            varint.push(value as u8 | 0x80);
            value >>= 7;
        }
        varint.push(value as u8);
        bytes.splice(start..(start + len).min(bytes.len()), varint);
        bytes
    }
}

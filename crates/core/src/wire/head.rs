//! What the first bytes of a frame say, for a receiver that must rank it before the rest has come.

use driftline_codec::compact;

use super::{Frame, Message, Ticket, ToMirror, ToTarget};
use crate::id::{InboxId, MoveId};

// The numbers of variants, which no release changes.
const TO_MIRROR: u8 = 5;
const SEED: u8 = 0;
const TO_TARGET: u8 = 9;
const STATE: u8 = 2;
const SEAL: u8 = 3;

impl Frame {
    /// So many of a frame's first bytes tell whether it is urgent.
    pub const HEAD_BYTES: usize = 64;

    /// Whether it gives saved bytes a copy, or a frozen process waits for it.
    pub fn is_urgent(&self) -> bool {
        matches!(
            self.0,
            Message::ToMirror { body: ToMirror::Seed(_), .. }
                | Message::ToTarget { body: ToTarget::State(_) | ToTarget::Seal(_), .. }
        )
    }

    /// The same of the frame whose encoding begins with `head`.
    pub fn begins_urgent(head: &[u8]) -> bool {
        match compact::split_variant(head) {
            Some((TO_MIRROR, fields)) => {
                matches!(postcard::from_bytes::<(InboxId, Ticket, u8)>(fields), Ok((_, _, SEED)))
            }
            Some((TO_TARGET, fields)) => {
                matches!(postcard::from_bytes::<(MoveId, u8)>(fields), Ok((_, STATE | SEAL)))
            }
            _ => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::budget::Account;
    use crate::call::Framing;
    use crate::id::{Id, NodeId};
    use crate::ledger::Ledger;
    use crate::stream::Address;
    use crate::wire::{Feed, Seed};

    #[test]
    fn the_head_of_a_frame_tells_whether_it_is_urgent() {
        let id = Id { birth: NodeId(u64::MAX), serial: u64::MAX };
        let address = Address::first(id.birth);
        let to_mirror =
            |body| Message::ToMirror { inbox: InboxId(id), ticket: Ticket(u64::MAX), body };
        let to_target = |body| Message::ToTarget { id: MoveId(id), body };
        let ledger = Ledger::new(Account(1), Framing::Bytes, None);
        let seed = Seed { address, index: 0, ledger, standby: true };
        let feed = Feed { address, after: 0, commands: Vec::new(), demote: false };
        for (message, is_urgent) in [
            (to_mirror(ToMirror::Seed(Box::new(seed))), true),
            (to_mirror(ToMirror::Feed(feed)), false),
            (to_target(ToTarget::State(Bytes::new())), true),
            (to_target(ToTarget::Forerunner(Bytes::new())), false),
            (to_target(ToTarget::Commit), false),
            (Message::Ping(0), false),
        ] {
            let (frame, mut head) = (Frame(message), Vec::new());
            frame.encode(&mut head);
            head.truncate(Frame::HEAD_BYTES);
            assert_eq!((frame.is_urgent(), Frame::begins_urgent(&head)), (is_urgent, is_urgent));
        }
    }
}

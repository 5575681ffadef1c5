//! How large the packets of a move's tunnel may be.
//!
//! TCP cannot find out that a path drops large packets in silence, but a channel can. So the source pads a forerunner
//! with a full packet. The one before the forerunner's last has then crossed during this very move, and is as large
//! as the channel can make it.

use super::channels::SEAL_BYTES;
use crate::tcp::SAFE_PACKET_BYTES;

/// IP, UDP and the seal take at least so much. The transport's own header is left out, since it varies.
const OVERHEAD_BYTES: u16 = 28 + SEAL_BYTES as u16;

/// Each is how many bytes of the link's stream one packet has brought.
#[derive(Default)]
pub(super) struct Width {
    latest: u16,
    before_forerunner: u16,
}

impl Width {
    pub fn on_packet(&mut self, bytes: usize, ends_a_forerunner: bool) {
        let before = std::mem::replace(&mut self.latest, bytes as u16);
        if ends_a_forerunner {
            self.before_forerunner = before;
        }
    }

    /// With its headers, if that is more than any path is trusted with.
    pub fn packet_bytes(&self) -> Option<u16> {
        Some(self.before_forerunner.saturating_add(OVERHEAD_BYTES))
            .filter(|&it| it > SAFE_PACKET_BYTES)
    }
}

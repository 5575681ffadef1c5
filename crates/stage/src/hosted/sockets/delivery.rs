//! Whether all that a program has sent to a Unix server has reached that server's socket.
//!
//! Under a shell it has by the time that `send` succeeds. And a Unix server reads the loss of an anchor as a clean
//! end, so it cannot tell that bytes are missing. So the stage waits for its anchor's receipts, and reports what was
//! sent in vain, unless its program was shown the reset of a loss, or has failed.

use serde::{Deserialize, Serialize};

use super::records::{Kind, Piece};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Delivery {
    /// As a receipt counts them.
    sent: u64,
    confirmed: u64,
    /// The server takes nothing more.
    pub is_final: bool,
    /// The program has closed its socket on bytes of the server's. That must be told at once, and is reset anyway.
    pub is_given_up: bool,
    /// The program knows if bytes may be missing: it has been shown a reset, or its server is a node.
    pub is_told: bool,
}

impl Delivery {
    pub fn on_sent(&mut self, bytes: usize) {
        self.sent += bytes.max(1) as u64;
    }

    /// Says whether the piece was a receipt.
    pub fn take_receipt(&mut self, piece: &Piece) -> bool {
        let is_receipt = [Kind::Receipt, Kind::Refusal].contains(&piece.kind);
        if let (true, Ok(count)) = (is_receipt, piece.data[..].try_into()) {
            (self.confirmed, self.is_final) =
                (u64::from_be_bytes(count), piece.kind == Kind::Refusal);
        }
        is_receipt
    }

    pub fn is_short(&self) -> bool {
        self.confirmed < self.sent
    }

    pub fn is_pending(&self) -> bool {
        self.is_short() && !self.is_final
    }
}

/// What becomes of the news that some connection has sent in vain.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Complaint {
    #[default]
    None,
    /// Unless the program turns out to have failed by then, as its own status says more.
    Suspected,
    Due,
    Made,
}

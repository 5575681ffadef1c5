//! The frame that is on its way in from a client, whose room the node can take back.

use driftline_local::{Decoder, Kind};

#[derive(Default)]
pub(super) struct Intake {
    pub decoder: Decoder,
    /// It comes before all that is still in the decoder.
    pub ousted: Option<Ousted>,
}

/// What is left of a frame that lost its room.
pub(super) struct Ousted {
    pub kind: Kind,
    pub first_number: Option<u64>,
}

impl Intake {
    pub fn oust(&mut self) {
        if let Some((kind, first_number)) = self.decoder.discard_reserved() {
            self.ousted = Some(Ousted { kind, first_number });
        }
    }
}

//! What each call of a simulated process is for, so that its result finds the part that made it.

use driftline_core::Descriptor;
use serde::{Deserialize, Serialize};

pub(super) type Caller<'a, 'b> = super::caller::Caller<'a, 'b, Purpose>;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Purpose {
    Read {
        lane: Descriptor,
    },
    Write {
        lane: Descriptor,
    },
    Watch {
        lane: Descriptor,
        descriptor: Descriptor,
    },
    /// The acceptor's.
    Listen,
    /// A shutdown, a close or the exit: whatever comes of it, there is nothing to be done.
    Tidy,
}

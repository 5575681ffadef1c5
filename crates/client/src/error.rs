//! Why a call failed, for programs and for people.

use std::io;

use driftline_local::Cause;
use serde::{Deserialize, Serialize};

pub type Result<T> = std::result::Result<T, Error>;

/// A call that failed has had no effect, unless [`Error::is_unknown`].
///
/// As an [`io::Error`] it has the kind of its `errno`, and [`Error::of`] gets it back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    cause: Cause,
    message: String,
}

impl Error {
    pub(crate) fn untaken() -> Self {
        Self::new(Cause::Busy, "an endpoint has taken what nobody has read yet")
    }

    pub(crate) fn new(cause: Cause, message: impl Into<String>) -> Self {
        Self { cause, message: message.into() }
    }

    pub fn of(error: &io::Error) -> Option<&Self> {
        error.get_ref()?.downcast_ref()
    }

    pub fn cause(&self) -> Cause {
        self.cause
    }

    pub fn errno(&self) -> i32 {
        self.cause.errno()
    }

    /// The write may have been delivered, whole. To repeat it elsewhere is to risk a duplicate.
    pub fn is_unknown(&self) -> bool {
        self.cause == Cause::Unknown
    }

    /// The node had no room for the write, or for the one before it.
    pub(crate) fn is_for_lack_of_room(&self) -> bool {
        matches!(self.cause, Cause::Overloaded | Cause::EarlierRefused)
    }

    /// A write was refused though its stream goes on, so that nothing tells the reader of it.
    pub(crate) fn leaves_the_stream_open(&self) -> bool {
        use Cause::*;
        !matches!(self.cause, BrokenPipe | Lost | Unknown | Disconnected | BadDescriptor)
    }

    pub(crate) fn is_expiry(&self) -> bool {
        matches!(self.cause, Cause::Cancelled | Cause::TimedOut | Cause::WouldBlock)
    }
}

impl From<Error> for io::Error {
    fn from(error: Error) -> Self {
        Self::new(Self::from_raw_os_error(error.errno()).kind(), error)
    }
}

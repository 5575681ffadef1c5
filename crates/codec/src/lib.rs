//! How Driftline's programs encode what they send each other, so that two releases can share a cluster.
//!
//! Every value is one byte that names its [`Version`] of the protocol, and then its postcard encoding.
//! Frames and heartbeats do without that byte; see [`compact`]. A release reads its own version and the
//! one before, from anybody and at any time. So it does not matter how long a value has been on its
//! way, or who passed it on.
//!
//! A program writes [`Version::spoken`], which the arbiter chooses for the cluster. An answer to a
//! command is in the version of its question, since the command may be of the release before.
//!
//! The types say how the two versions differ, with [`Since`], [`Until`] and [`New`]:
//!
//! ```text
//! struct Reserve {
//!     #[serde(with = "Until::<47>")]
//!     kibibytes: u32,
//!     #[serde(with = "Since::<47>")]
//!     bytes: u64,
//! }
//! ```

pub mod compact;
mod marks;
mod version;

use serde::{Deserialize, Serialize};

pub use marks::{New, Since, Until};
pub use version::{Mismatch, PROTOCOL_VERSION, Release, Version};

/// In place of a version, it says that the value follows twice: in its writer's older version and in its newer.
const IN_BOTH: u8 = 0;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Mismatch(#[from] Mismatch),
    #[error(transparent)]
    Malformed(#[from] postcard::Error),
}

impl From<Error> for std::io::Error {
    fn from(error: Error) -> Self {
        match error {
            Error::Mismatch(mismatch) => mismatch.into(),
            Error::Malformed(error) => Self::new(std::io::ErrorKind::InvalidData, error),
        }
    }
}

pub fn encode(value: &impl Serialize) -> Result<Vec<u8>, Error> {
    encode_in(None, value)
}

/// In `version`, if the reader is known to need that one.
pub fn encode_in(version: Option<Version>, value: &impl Serialize) -> Result<Vec<u8>, Error> {
    let mut bytes = Vec::new();
    append_in(version, value, &mut bytes).map(|()| bytes)
}

/// For a reader that may be of this release, the one before or the one after. It takes twice the room.
pub fn encode_in_both(value: &impl Serialize) -> Result<Vec<u8>, Error> {
    let older = encode_in(Some(Version::oldest()), value)?;
    if Version::oldest() == Version::newest() {
        return Ok(older);
    }
    Ok(postcard::to_stdvec(&(IN_BOTH, older, encode_in(Some(Version::newest()), value)?))?)
}

pub fn append(value: &impl Serialize, into: &mut Vec<u8>) -> Result<(), Error> {
    append_in(None, value, into)
}

pub fn append_in(
    version: Option<Version>,
    value: &impl Serialize,
    into: &mut Vec<u8>,
) -> Result<(), Error> {
    // A command that has yet to hear from its cluster cannot tell which version that reads.
    let Some(version) = version.or_else(Version::known) else {
        return encode_in_both(value).map(|bytes| into.extend(bytes));
    };
    into.push(version.number());
    Ok(version.scope(|| postcard::to_io(value, into).map(drop))?)
}

/// Ignores what follows the value.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Error> {
    take(bytes).map(|(value, _)| value)
}

/// The first value, and what follows it.
pub fn take<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), Error> {
    let Opened { version, body, after_both } = open(bytes)?;
    let (value, rest) = version.scope(|| postcard::take_from_bytes(body))?;
    if after_both.is_none() {
        version.follow();
    }
    Ok((value, after_both.unwrap_or(rest)))
}

/// Whether two values of one enum are of the same variant.
pub fn is_same_variant(one: &[u8], other: &[u8]) -> bool {
    let variant = |bytes| Some(*open(bytes).ok()?.body.first()?);
    variant(one) == variant(other)
}

/// The version in which [`decode`] reads these bytes.
pub fn version_of(bytes: &[u8]) -> Option<Version> {
    open(bytes).ok().map(|it| it.version)
}

struct Opened<'a> {
    version: Version,
    body: &'a [u8],
    after_both: Option<&'a [u8]>,
}

fn open(bytes: &[u8]) -> Result<Opened<'_>, Error> {
    fn single<'a>(bytes: &'a [u8], after_both: Option<&'a [u8]>) -> Result<Opened<'a>, Error> {
        let (number, body) = postcard::take_from_bytes::<u8>(bytes)?;
        Ok(Opened { version: Version::new(number.into())?, body, after_both })
    }
    let Some(both) = bytes.strip_prefix(&[IN_BOTH]) else { return single(bytes, None) };
    let ((older, newer), rest) = postcard::take_from_bytes(both)?;
    match (single(older, Some(rest)), single(newer, Some(rest))) {
        (Ok(older), Ok(newer)) if newer.version > Version::spoken() => Ok(older),
        (Ok(older), Err(_)) => Ok(older),
        (_, newer) => newer,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ours() -> (u8, u8) {
        (Version::oldest().number(), Version::newest().number())
    }

    #[test]
    fn only_this_release_and_the_one_before_are_read() {
        let (oldest, newest) = ours();
        for number in 1..=u8::MAX {
            match decode::<u8>(&[number, 7]) {
                Ok(value) => assert!(value == 7 && (number == oldest || number == newest)),
                Err(Error::Mismatch(it)) => assert!(it.theirs < oldest.into() || number > newest),
                Err(error) => panic!("{error}"),
            }
        }
        assert!(matches!(decode::<()>(&[]), Err(Error::Malformed(_))));
    }

    #[test]
    fn a_value_in_both_versions_is_read_from_a_neighbouring_release_and_from_no_other() {
        let (oldest, newest) = ours();
        let from_release = |newest: u8| [IN_BOTH, 2, newest - 1, 1, 2, newest, 2, 9];
        assert_eq!(take::<u8>(&from_release(oldest)).unwrap(), (2, &[9][..]));
        assert_eq!(take::<u8>(&from_release(newest + 1)).unwrap(), (1, &[9][..]));
        for distant in [oldest - 1, newest + 2] {
            assert!(matches!(decode::<u8>(&from_release(distant)), Err(Error::Mismatch(_))));
        }
        assert_eq!(decode::<u8>(&encode_in_both(&7_u8).unwrap()).unwrap(), 7);
        assert!(decode::<()>(&[IN_BOTH; 8]).is_err());
    }
}

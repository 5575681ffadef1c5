//! How Driftline's programs encode what they send each other, so that two releases can share a cluster.
//!
//! Every value is one byte that names its [`Version`] of the protocol, and then its postcard encoding.
//! A release reads its own version and the one before, from anybody and at any time. So nothing is
//! negotiated, and it does not matter how long a value has been on its way or who passed it on.
//!
//! A program writes one version to everybody, [`Version::spoken`]. The arbiter chooses it for the cluster.
//!
//! The types say how the two versions differ, with [`Since`], [`Until`] and [`New`]:
//!
//! ```
//! use driftline_codec::{Since, Until};
//!
//! #[derive(serde::Serialize, serde::Deserialize)]
//! struct Reserve {
//!     #[serde(with = "Until::<47>")]
//!     kibibytes: u32,
//!     #[serde(with = "Since::<47>")]
//!     bytes: u64,
//! }
//! ```
//!
//! This is a crate of its own because every layer may need those marks, the core and the mesh included.

mod marks;
mod version;

use serde::{Deserialize, Serialize};

pub use marks::{New, Since, Until};
pub use version::{Mismatch, Version};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Mismatch(#[from] Mismatch),
    #[error(transparent)]
    Malformed(#[from] postcard::Error),
}

pub fn encode(value: &impl Serialize) -> Result<Vec<u8>, Error> {
    let mut bytes = Vec::new();
    append(value, &mut bytes).map(|()| bytes)
}

pub fn append(value: &impl Serialize, into: &mut Vec<u8>) -> Result<(), Error> {
    append_in(Version::spoken(), value, into)
}

/// For a connection whose other end has said what it speaks.
pub fn append_in(
    version: Version,
    value: &impl Serialize,
    into: &mut Vec<u8>,
) -> Result<(), Error> {
    Ok(write(version, into, |into| postcard::to_io(value, into).map(drop))?)
}

/// Ignores what follows the value.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Error> {
    take(bytes).map(|(value, _)| value)
}

/// The first value, and what follows it.
pub fn take<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), Error> {
    Ok(read(bytes, postcard::take_from_bytes)??)
}

/// For a type that calls postcard itself: appends the version, and then what `encode` does.
#[inline]
pub fn write<T>(version: Version, into: &mut Vec<u8>, encode: impl FnOnce(&mut Vec<u8>) -> T) -> T {
    into.push(version.number());
    version.scope(|| encode(into))
}

/// The reverse of [`write()`].
#[inline]
pub fn read<'a, T>(bytes: &'a [u8], decode: impl FnOnce(&'a [u8]) -> T) -> Result<T, Error> {
    let (&number, rest) = bytes.split_first().ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
    Ok(Version::hear(number.into())?.scope(|| decode(rest)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_this_release_and_the_one_before_are_read() {
        let (oldest, newest) = (Version::OLDEST.number(), Version::NEWEST.number());
        for number in 0..=u8::MAX {
            match decode::<u8>(&[number, 7]) {
                Ok(value) => assert!(value == 7 && (number == oldest || number == newest)),
                Err(Error::Mismatch(it)) => assert!(it.theirs < oldest.into() || number > newest),
                Err(error) => panic!("{error}"),
            }
        }
        assert!(matches!(decode::<()>(&[]), Err(Error::Malformed(_))));
    }
}

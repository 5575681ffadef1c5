//! The version of a frame or a heartbeat, at the cost of no byte.
//!
//! Each is an enum, whose encoding starts with a byte that numbers its variant. The top two bits of that
//! byte count the versions since the first, modulo four. The handshake of a link has compared the whole numbers.

use postcard::de_flavors::Flavor;
use serde::Deserialize;
use serde::de::value::EnumAccessDeserializer;
use serde::de::{DeserializeSeed, EnumAccess, IntoDeserializer, VariantAccess};

use crate::Version;
use crate::version::FIRST;

const VARIANT_BITS: u32 = 6;
const VARIANT_MASK: u8 = (1 << VARIANT_BITS) - 1;

/// Has `encode` append an enum in postcard, or any prefix of that, and marks it with `version`.
#[inline]
pub fn write<T>(version: Version, into: &mut Vec<u8>, encode: impl FnOnce(&mut Vec<u8>) -> T) -> T {
    let start = into.len();
    let result = version.scope(|| encode(into));
    if let Some(first) = into.get_mut(start) {
        debug_assert!(*first <= VARIANT_MASK, "the enum has too many variants");
        *first |= mark(version);
    }
    result
}

/// The enum that [`write()`] wrote, and what follows it.
#[inline]
pub fn take<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> postcard::Result<(T, &'a [u8])> {
    let mut from = postcard::Deserializer::from_bytes(bytes);
    Ok((read(&mut from)?, from.finalize()?))
}

#[inline]
pub fn read<'a, T: Deserialize<'a>>(
    from: &mut postcard::Deserializer<'a, impl Flavor<'a>>,
) -> postcard::Result<T> {
    let first = u8::deserialize(&mut *from)?;
    let is_marked = |it: &Version| mark(*it) == first & !VARIANT_MASK;
    let version = [Version::newest(), Version::oldest()].into_iter().find(is_marked);
    let variant = EnumAccessDeserializer::new(Variant { number: first & VARIANT_MASK, from });
    version.ok_or(postcard::Error::DeserializeBadEnum)?.scope(|| T::deserialize(variant))
}

/// The number of the variant that `bytes` begin with, and as much of its fields as they hold.
pub fn split_variant(bytes: &[u8]) -> Option<(u8, &[u8])> {
    bytes.split_first().map(|(first, fields)| (first & VARIANT_MASK, fields))
}

#[inline]
fn mark(version: Version) -> u8 {
    version.number().wrapping_sub(FIRST as u8) << VARIANT_BITS
}

/// A variant whose number has been read already.
struct Variant<D> {
    number: u8,
    from: D,
}

impl<'a, D: VariantAccess<'a>> EnumAccess<'a> for Variant<D> {
    type Error = D::Error;
    type Variant = D;

    #[inline]
    fn variant_seed<S: DeserializeSeed<'a>>(self, seed: S) -> Result<(S::Value, D), D::Error> {
        seed.deserialize(self.number.into_deserializer()).map(|variant| (variant, self.from))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_mark_takes_no_room_and_no_version_of_a_neighbouring_release_is_mistaken() {
        let value = Err::<(), u16>(300);
        let (oldest, newest) = (Version::oldest().number(), Version::newest().number());
        for number in oldest - 2..=newest + 2 {
            let mut bytes = Vec::new();
            write(Version(number), &mut bytes, |into| _ = postcard::to_io(&value, into).unwrap());
            assert_eq!(bytes.len(), postcard::to_stdvec(&value).unwrap().len());
            let expected = (oldest..=newest).contains(&number).then_some((value, &[][..]));
            assert_eq!(take(&bytes).ok(), expected);
        }
    }
}

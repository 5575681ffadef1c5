//! The marks with which a type says how it differs from the version before.
//!
//! A field that a version lacks is read as its default. Any hop may be in either version, so **the
//! default must be a safe value whenever it turns up**, and the code must fill in the fields of both.
//! JSON always has every field. What a node stores on disk has the newest version's, by name, so a field
//! that is added there needs `#[serde(default)]` too.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Version;

/// `#[serde(with = "Since::<V>")]` marks a field that version `V` has added.
pub struct Since<const V: u8>;

/// `#[serde(with = "Until::<V>")]` marks a field that version `V` has dropped. Delete it a release later.
pub struct Until<const V: u8>;

/// The first field of a variant that version `V` has added, at the end of its enum.
///
/// It takes no bytes. It is there so that nobody can make the variant without saying what happens
/// while the cluster still speaks the version before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct New<const V: u8>(());

impl<const V: u8> New<V> {
    /// `None` while some node may be unable to read the variant.
    pub fn if_known_to(spoken: Version) -> Option<Self> {
        (spoken.number() >= V).then_some(Self(()))
    }
}

macro_rules! field {
    ($mark:ident, present if version $compared:tt V) => {
        impl<const V: u8> $mark<V> {
            pub fn serialize<T: Serialize, S: Serializer>(field: &T, to: S) -> Result<S::Ok, S::Error> {
                let is_present = to.is_human_readable() || Version::in_scope() $compared V;
                // Postcard writes nothing for a unit.
                if is_present { field.serialize(to) } else { to.serialize_unit() }
            }

            pub fn deserialize<'a, T, D>(from: D) -> Result<T, D::Error>
            where
                T: Deserialize<'a> + Default,
                D: Deserializer<'a>,
            {
                let is_present = from.is_human_readable() || Version::in_scope() $compared V;
                if is_present { T::deserialize(from) } else { Ok(T::default()) }
            }
        }
    };
}

field!(Since, present if version >= V);
field!(Until, present if version < V);

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Marked {
        first: u8,
        #[serde(with = "Until::<8>")]
        dropped: u8,
        #[serde(with = "Since::<8>")]
        added: String,
        last: u8,
    }

    #[test]
    fn each_version_has_only_its_own_fields() {
        let marked =
            |dropped, added: &str| Marked { first: 1, dropped, added: added.into(), last: 4 };
        for (version, bytes, read) in
            [(7, &[1, 2, 4][..], marked(2, "")), (8, &[1, 1, b'x', 4], marked(0, "x"))]
        {
            Version(version).scope(|| {
                assert_eq!(postcard::to_stdvec(&marked(2, "x")).unwrap(), bytes);
                assert_eq!(postcard::from_bytes(bytes), Ok(read));
                let json = serde_json::to_string(&marked(2, "x")).unwrap();
                assert_eq!(serde_json::from_str::<Marked>(&json).unwrap(), marked(2, "x"));
            });
        }
    }

    #[test]
    fn a_new_variant_cannot_be_made_too_soon() {
        assert_eq!(New::<8>::if_known_to(Version(7)), None);
        assert_eq!(postcard::to_stdvec(&New::<8>::if_known_to(Version(8)).unwrap()), Ok(vec![]));
    }
}

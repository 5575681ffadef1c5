//! Identifiers as people see and type them.

use std::fmt;

use driftline_core::Id;
use serde::{Serialize, Serializer};

/// Tells apart the births of a few thousand nodes.
const BIRTH_DIGITS_SHOWN: usize = 8;

/// Short in text, and whole in JSON.
#[derive(Clone, Copy)]
pub struct ShownId(pub Id);

impl ShownId {
    /// Whether `text` has all that `ps` shows, and so can be taken to mean one process.
    pub fn is_whole(text: &str) -> bool {
        text.split_once('-').is_some_and(|(birth, _)| birth.len() >= BIRTH_DIGITS_SHOWN)
    }

    /// Whether `text` is this id with any number of digits left off before the dash, or from there on.
    pub fn answers_to(self, text: &str) -> bool {
        let (birth, serial) = text.split_once('-').map_or((text, None), |(b, s)| (b, Some(s)));
        !birth.is_empty()
            && self.0.birth.to_string().starts_with(birth)
            && serial.is_none_or(|serial| serial == self.0.serial.to_string())
    }
}

impl fmt::Display for ShownId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.BIRTH_DIGITS_SHOWN$}-{}", self.0.birth.to_string(), self.0.serial)
    }
}

impl Serialize for ShownId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_id_names_its_serial_exactly() {
        let id = ShownId("9f3a60c1d2e4b587-12".parse().unwrap());
        assert_eq!(id.to_string(), "9f3a60c1-12");
        for text in ["9f3a60c1d2e4b587-12", "9f3a60c1-12", "9-12", "9f3"] {
            assert!(id.answers_to(text), "{text}");
        }
        for text in ["", "-12", "9f3a-1", "9f3a-", "9f3a-120", "f3a-12"] {
            assert!(!id.answers_to(text), "{text}");
        }
    }
}

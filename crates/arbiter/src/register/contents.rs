//! All that the register holds, and the file in which each member keeps it.
//!
//! The file is one line that names its format, a checksum of the rest, and `Contents` in postcard's
//! positional encoding. So a change to any type in it needs a new format, and a migration from this one.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use driftline_core::NodeId;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Key, Record, Revision};

const HEADING: &str = "driftline register, format ";
const FORMAT: u32 = 1;

/// By name, the run and the address of each node that may have a copy of a stream or a job.
pub type Nodes = BTreeMap<String, (NodeId, SocketAddr)>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    /// Drawn anew whenever a generation goes on without proof that it has every change. Revisions
    /// say which of two files is the later only if the files have the same one.
    pub lineage: u64,
    pub revision: Revision,
    pub nodes: Nodes,
    pub records: BTreeMap<Key, Record>,
}

/// What a member finds on its disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Found {
    Nothing,
    Damaged,
    Contents(Box<Contents>),
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "its register has format {0}, and this release reads only format {FORMAT}; run the release that wrote it"
)]
pub struct LaterFormat(u32);

impl Contents {
    pub fn encode(&self) -> Vec<u8> {
        let body = postcard::to_stdvec(self).expect("plain data can be encoded");
        [format!("{HEADING}{FORMAT}\n").as_bytes(), &xxh3_64(&body).to_le_bytes(), &body].concat()
    }
}

impl Found {
    pub fn decode(file: &[u8]) -> Result<Self, LaterFormat> {
        let parts = || {
            let (line, rest) = file.split_at(file.iter().position(|&it| it == b'\n')? + 1);
            let format = str::from_utf8(line).ok()?.strip_prefix(HEADING)?.trim_end();
            Some((format.parse().ok()?, rest))
        };
        let contents = |rest: &[u8]| {
            let (&sum, body) = rest.split_first_chunk()?;
            (u64::from_le_bytes(sum) == xxh3_64(body)).then(|| postcard::from_bytes(body).ok())?
        };
        match parts() {
            Some((FORMAT, rest)) => Ok(contents(rest).map_or(Self::Damaged, Self::Contents)),
            Some((format, _)) if format > FORMAT => Err(LaterFormat(format)),
            _ => Ok(Self::Damaged),
        }
    }

    pub fn contents(&self) -> Option<&Contents> {
        if let Self::Contents(contents) = self { Some(contents) } else { None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::register::Table;

    /// Never rewritten: every later release must open it.
    const FORMAT_1: &[u8] = include_bytes!("../../tests/stored/register-1");

    fn stored() -> Contents {
        let tables = [Table::Services, Table::Purges, Table::Terms, Table::Cordons];
        let record = |(table, number): (Table, u8)| {
            let (value, revision) = (vec![number; 3], Revision(number.into()));
            let (user, while_kept) = (Some(1000), Some("~1000/kept".to_owned()));
            (Key::new(table, "name"), Record { value, revision, user, while_kept })
        };
        Contents {
            lineage: 7,
            revision: Revision(1 << 32 | 9),
            nodes: [("n1".to_owned(), (NodeId(1), ([127, 0, 0, 1], 7400).into()))].into(),
            records: tables.into_iter().zip(1..).map(record).collect(),
        }
    }

    #[test]
    fn a_file_of_format_1_opens_whole() {
        assert_eq!(Found::decode(FORMAT_1), Ok(Found::Contents(stored().into())));
    }

    #[test]
    fn a_file_that_is_cut_short_or_has_any_bit_flipped_is_not_believed() {
        let file = stored().encode();
        for at in 0..file.len() {
            assert_eq!(Found::decode(&file[..at]), Ok(Found::Damaged));
            for bit in 0..8 {
                let mut file = file.clone();
                file[at] ^= 1 << bit;
                assert!(!matches!(Found::decode(&file), Ok(Found::Contents(_))), "{at}, {bit}");
            }
        }
    }

    #[test]
    fn a_later_format_is_not_taken_for_damage() {
        assert_eq!(Found::decode(b"driftline register, format 2\n"), Err(LaterFormat(2)));
    }
}

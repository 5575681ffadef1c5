//! An authority's record of what it has issued and revoked, so that a name is enough to revoke by.

use std::fmt;
use std::str::FromStr;

use crate::{Error, Revoked};

const FORMAT: u32 = 1;

/// Oldest first. As text, each is a line: its serial number, its name, and `valid` or `revoked`.
/// A last line names the format, though not in what release 0.1.0 wrote.
#[derive(Default)]
pub(crate) struct Register(Vec<Issued>);

struct Issued {
    serial: u128,
    name: String,
    revoked: bool,
}

/// Which of a name's certificates to revoke.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Which {
    All,
    AllButLatest,
}

impl Register {
    /// Returns the new certificate's serial number.
    pub fn enter(&mut self, name: &str) -> Result<u128, Error> {
        let mut bytes = [0; 16];
        getrandom::fill(&mut bytes).map_err(|error| Error::Unusable(error.to_string()))?;
        // Positive, and with no leading zero, so that it has one encoding.
        let serial = u128::from_be_bytes(bytes) >> 2 | 1 << 126;
        self.0.push(Issued { serial, name: name.to_owned(), revoked: false });
        Ok(serial)
    }

    /// Returns how many were valid until now.
    pub fn revoke(&mut self, name: &str, which: Which) -> Result<usize, Error> {
        // TLS compares names so.
        let is_its = |issued: &&mut Issued| issued.name.eq_ignore_ascii_case(name);
        let mut all: Vec<_> = self.0.iter_mut().filter(is_its).collect();
        if all.is_empty() {
            return Err(Error::NeverIssued(name.to_owned()));
        }
        all.truncate(all.len() - usize::from(which == Which::AllButLatest));
        all.retain(|issued| !issued.revoked);
        all.iter_mut().for_each(|issued| issued.revoked = true);
        Ok(all.len())
    }

    /// Enters a certificate that a register from a backup lacks. Says whether it did.
    pub fn recall(&mut self, serial: u128, name: &str) -> bool {
        let is_missing = self.0.iter().all(|issued| issued.serial != serial);
        self.0.extend(is_missing.then(|| Issued { serial, name: name.to_owned(), revoked: false }));
        is_missing
    }

    pub fn take_in(&mut self, revoked: &Revoked) {
        for issued in &mut self.0 {
            issued.revoked |= revoked.contains(&issued.serial.to_be_bytes());
        }
    }

    pub fn revoked(&self) -> impl Iterator<Item = u128> {
        self.0.iter().filter(|issued| issued.revoked).map(|issued| issued.serial)
    }
}

impl fmt::Display for Register {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|Issued { serial, name, revoked }| {
            writeln!(f, "{serial:032x} {name} {}", if *revoked { "revoked" } else { "valid" })
        })?;
        writeln!(f, "format {FORMAT}")
    }
}

impl FromStr for Register {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parse = |line: &str| match line.split_whitespace().collect::<Vec<_>>()[..] {
            [serial, name, state @ ("valid" | "revoked")] => Some(Issued {
                serial: u128::from_str_radix(serial, 16).ok()?,
                name: name.to_owned(),
                revoked: state == "revoked",
            }),
            _ => None,
        };
        let format_in = |line: &str| line.trim().strip_prefix("format ")?.parse::<u32>().ok();
        if let Some(format) = text.lines().filter_map(format_in).find(|&it| it > FORMAT) {
            return Err(Error::LaterRegister(format));
        }
        let lines = text
            .lines()
            .filter(|line| !line.trim().is_empty() && format_in(line).is_none())
            .map(|line| parse(line).ok_or_else(|| Error::Register(line.into())));
        lines.collect::<Result<_, _>>().map(Self)
    }
}

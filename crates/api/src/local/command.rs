//! How to start a program: on the wire, strings that each end with a zero byte.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;

use serde::{Deserialize, Serialize};

use super::Malformed;

/// The strings come in the order of the fields. The frame says how many are arguments.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Command {
    pub directory: OsString,
    pub program: OsString,
    /// Without the program's own name.
    pub arguments: Vec<OsString>,
    /// Each is `NAME=value`.
    pub environment: Vec<OsString>,
    /// In octal. Without it the program has its node's.
    pub umask: Option<u16>,
}

impl Command {
    pub const BYTES_MAX: usize = 256 << 10;

    /// Fails where the operating system would: on a zero byte, or on too many bytes.
    pub fn encode(&self, into: &mut Vec<u8>) -> Result<(), Malformed> {
        let start = into.len();
        let first = [&self.directory, &self.program];
        let umask = self.umask.map(|umask| format!("{umask:o}").into());
        for word in first.into_iter().chain(&self.arguments).chain(&self.environment).chain(&umask)
        {
            if word.as_bytes().contains(&0) {
                return Err(Malformed::Command);
            }
            into.extend(word.as_bytes());
            into.push(0);
        }
        if into.len() - start > Self::BYTES_MAX { Err(Malformed::Command) } else { Ok(()) }
    }

    pub fn decode(arguments: u64, bytes: &[u8]) -> Result<Self, Malformed> {
        let parse = || {
            let bytes = bytes.strip_suffix(&[0]).filter(|it| it.len() < Self::BYTES_MAX)?;
            let mut words = bytes.split(|&byte| byte == 0).map(|it| OsStr::from_bytes(it).into());
            let (directory, program) = (words.next()?, words.next()?);
            let arguments = (0..arguments).map(|_| words.next()).collect::<Option<_>>()?;
            let mut environment: Vec<_> =
                words.filter(|word: &OsString| !word.is_empty()).collect();
            let umask = environment.last().and_then(|it| u16::from_str_radix(it.to_str()?, 8).ok());
            environment.pop_if(|_| umask.is_some());
            Some(Self { directory, program, arguments, environment, umask })
        };
        parse().ok_or(Malformed::Command)
    }
}

//! Make's jobserver, whose tokens this command borrows for its stages.
//!
//! The jobserver is a pipe with a byte in it for each job that may start. A token is taken from it only
//! when a stage asks for one. Whatever becomes of the stages, exactly those that were taken go back.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::crew::stdio;

pub const VARIABLE: &str = "MAKEFLAGS";
const OPTIONS: [&str; 2] = ["--jobserver-auth=", "--jobserver-fds="];

/// Where make's flags say that it is.
#[derive(Debug, PartialEq, Eq)]
pub enum Address<'a> {
    Pipe {
        read: i32,
        write: i32,
    },
    /// Since make 4.4.
    Fifo(&'a str),
}

pub struct Jobserver {
    pub reader: OwnedFd,
    writer: OwnedFd,
    tokens: Mutex<Tokens>,
}

#[derive(Default)]
struct Tokens {
    borrowed: Vec<u8>,
    /// Written by a stage beyond what it had read: a job lending out its own slot. They are kept here,
    /// since a stage that is lost would never take them back.
    spare: Vec<u8>,
    is_settled: bool,
}

impl<'a> Address<'a> {
    /// The last such flag counts.
    pub fn in_flags(flags: &'a str) -> Option<Self> {
        let value = flags.rsplit(' ').find_map(value_of)?;
        if let Some(path) = value.strip_prefix("fifo:") {
            return Some(Self::Fifo(path));
        }
        let (read, write) = value.split_once(',')?;
        Some(Self::Pipe { read: read.parse().ok()?, write: write.parse().ok()? })
    }
}

/// What comes before the `path` of their jobserver in the flags, and what after it.
pub fn around(flags: &str, path: &str) -> (String, String) {
    let (before, after) = flags.rsplit_once(&format!("fifo:{path}")).unwrap_or_default();
    (format!("{before}fifo:"), after.to_owned())
}

fn value_of(word: &str) -> Option<&str> {
    OPTIONS.iter().find_map(|option| word.strip_prefix(option))
}

impl Jobserver {
    pub fn new(reader: OwnedFd, writer: OwnedFd) -> Self {
        // If that is not allowed, a read that loses the race for a token waits for the next, and so does `settle`.
        let reader = stdio::nonblocking_pipe(&reader).unwrap_or(reader);
        Self { reader, writer, tokens: Mutex::default() }
    }

    /// Whether `take` has an answer even if the pipe is empty.
    pub fn has_answer(&self) -> bool {
        let tokens = self.lock();
        tokens.is_settled || !tokens.spare.is_empty()
    }

    /// There is no token once all is settled.
    pub fn take(&self) -> io::Result<Option<u8>> {
        let (mut tokens, mut token) = (self.lock(), [0]);
        if tokens.is_settled || !tokens.spare.is_empty() {
            return Ok(tokens.spare.pop());
        }
        let token = (rustix::io::read(&self.reader, &mut token)? > 0).then_some(token[0]);
        tokens.borrowed.extend(token);
        Ok(token)
    }

    pub fn give_back(&self, token: u8) -> io::Result<()> {
        let mut tokens = self.lock();
        if tokens.borrowed.is_empty() {
            tokens.spare.push(token);
            return Ok(());
        }
        let at = tokens.borrowed.iter().position(|&it| it == token).unwrap_or(0);
        stdio::write_all(&self.writer, &[tokens.borrowed.swap_remove(at)])
    }

    /// Gives back what the stages have not, and takes no more.
    pub fn settle(&self) -> io::Result<()> {
        let mut tokens = self.lock();
        tokens.is_settled = true;
        stdio::write_all(&self.writer, &std::mem::take(&mut tokens.borrowed))
    }

    fn lock(&self) -> MutexGuard<'_, Tokens> {
        self.tokens.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

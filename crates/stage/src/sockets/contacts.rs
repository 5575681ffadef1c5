//! Whether a program may have passed a file out of its stage. Only then need `passed` look for it.
//!
//! That takes a Unix socket with an address. The filter reports the making of each, and those calls of `bind` and
//! `connect` whose address has not the size of an IP one.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::net::AddressFamily;
use rustix::net::sockopt::socket_domain;

use super::description::Name;
use super::socket_calls::cookie;
use crate::supervisor::Warden;
use crate::supervisor::filter::{Call, Rule, When};

const NOT_IP: When = When::IsNeither(
    2,
    [size_of::<libc::sockaddr_in>() as u32, size_of::<libc::sockaddr_in6>() as u32],
);
const RULES: [Rule; 3] = [
    (libc::SYS_socket, When::Is(0, libc::AF_UNIX as u32)),
    (libc::SYS_bind, NOT_IP),
    (libc::SYS_connect, NOT_IP),
];
pub(super) const SYSTEM_LOG: &str = "/dev/log";
/// The C library calls on these for any program, and gives them none of its files.
const OF_THE_LIBRARY: [&str; 4] =
    [SYSTEM_LOG, "/run/systemd/resolve", "/run/systemd/userdb", "/var/lib/sss/pipes"];
/// Bounds what is remembered while some socket stays unexplained.
const EXPLAINED_MAX: usize = 4096;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Address {
    /// A device and an inode.
    File((u64, u64)),
    Abstract(String),
}

#[derive(Default)]
pub(super) struct Contacts {
    made: usize,
    /// The cookies of those that it has given an address, which is harmless or among the `servers`.
    explained: BTreeSet<u64>,
    /// Those that it has called. They are no strangers if the node sees their processes.
    pub servers: BTreeSet<Address>,
    has_bound: bool,
    /// It may have talked to a process that no address tells of.
    has_strayed: bool,
}

impl Contacts {
    pub fn new(is_heard: bool) -> Self {
        Self { has_strayed: !is_heard, ..Self::default() }
    }

    /// With `more`, which the program can also do without.
    pub fn rules(&self, more: Vec<Rule>) -> impl Iterator<Item = Rule> {
        RULES.into_iter().chain(more).filter(|_| !self.has_strayed)
    }

    pub fn is_empty(&self) -> bool {
        self.servers.is_empty() && !self.may_have_callers()
    }

    pub fn may_have_callers(&self) -> bool {
        self.has_bound || self.has_stranger()
    }

    fn on_addressed(&mut self, cookie: u64, is_harmless: bool) {
        self.has_strayed |=
            !is_harmless || self.explained.len() + self.servers.len() > EXPLAINED_MAX;
        self.explained.insert(cookie);
        if self.has_strayed || self.explained.len() >= self.made {
            (self.made, self.explained) = Default::default();
        }
    }

    /// A socket that was never seen to get an address counts too, as it may have sent datagrams.
    pub fn has_stranger(&self) -> bool {
        self.has_strayed || self.made > 0
    }
}

pub(super) fn is_of_the_library(path: &Path) -> bool {
    OF_THE_LIBRARY.iter().any(|it| path.starts_with(it))
}

impl Warden {
    /// `is_declared` if the warden has made the call itself, for a path that leads to another stage.
    pub(super) fn note_contact(&mut self, call: &Call, is_declared: bool) -> Option<()> {
        let contacts = &mut self.sockets.contacts;
        if call.number == libc::SYS_socket {
            contacts.made += usize::from(call.arguments[0] as i32 == libc::AF_UNIX);
        } else if call.number != libc::SYS_listen {
            let socket = call.socket().filter(|it| socket_domain(it) == Ok(AddressFamily::UNIX))?;
            let path = call.path();
            let is_private = path.as_ref().is_some_and(|path| {
                is_of_the_library(path) || self.scratch.iter().any(|it| it.has(path))
            });
            let is_bind = call.number == libc::SYS_bind;
            if !(is_bind || is_declared || is_private || contacts.has_strayed) {
                let file = self.user.with_file_rights(|| path?.metadata().ok());
                contacts.servers.extend(match call.address()? {
                    name @ Name::Abstract(_) => Some(Address::Abstract(name.to_string())),
                    _ => file.map(|it| Address::File((it.dev(), it.ino()))),
                });
            }
            contacts.has_bound |= is_bind && !is_declared;
            // Nothing tells who calls a listener. That of a worker is for its operator.
            let is_harmless = !is_bind || is_declared || is_private || self.sockets.port.is_some();
            contacts.on_addressed(cookie(socket).ok()?, is_harmless);
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_calls_on_one_socket_explain_no_other() {
        let mut contacts = Contacts { made: 2, ..Contacts::default() };
        (0..2).for_each(|_| contacts.on_addressed(1, true));
        assert!(contacts.has_stranger());
        contacts.on_addressed(2, true);
        assert!(!contacts.has_stranger());
    }
}

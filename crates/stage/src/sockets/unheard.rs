//! Datagrams whose addresses nobody has heard, and which may have gone to a server of the machine (see `local`).
//!
//! A filter cannot see whether a `sendmsg` has an address, and to report them all would slow every connection. The
//! preloaded library announces its program's. For other programs the filter reports the rare call that makes a socket
//! for datagrams, and such a socket counts as unheard unless a `connect` or a `sendto` shows where it leads.

use std::collections::BTreeSet;
use std::path::Path;

use rustix::net::SocketType;
use rustix::net::sockopt::socket_type;

use super::socket_calls::cookie;
use crate::supervisor::filter::{Call, Rule, When};
use crate::supervisor::inquiry::await_call;
use crate::supervisor::preload;

const FLAGS: [i32; 4] =
    [0, libc::SOCK_CLOEXEC, libc::SOCK_NONBLOCK, libc::SOCK_CLOEXEC | libc::SOCK_NONBLOCK];
const FAMILIES: [i32; 3] = [libc::AF_INET, libc::AF_INET6, libc::AF_UNIX];
const EXPLAINED_MAX: usize = 4096;

#[derive(Default)]
pub(super) struct Unheard {
    count: usize,
    /// The program that made the last of them.
    maker: String,
    /// The cookies of those that no longer count, since one socket may be addressed many times.
    explained: BTreeSet<u64>,
    /// The thread and the place of the last call that came through the library, as each lookup's does.
    last_heard: Option<(i32, u64)>,
}

pub(super) fn rules() -> impl Iterator<Item = Rule> {
    FLAGS.into_iter().map(|it| (libc::SYS_socket, When::Is(1, (libc::SOCK_DGRAM | it) as u32)))
}

impl Unheard {
    pub fn maker(&self) -> Option<&str> {
        (self.count > 0).then_some(&self.maker)
    }

    /// The thread waits in `socket`.
    pub fn on_made(&mut self, call: &Call) {
        let [family, kind, ..] = call.arguments.map(|it| it as i32);
        let is_for_datagrams =
            FAMILIES.contains(&family) && FLAGS.contains(&(kind ^ libc::SOCK_DGRAM));
        if is_for_datagrams && self.bypasses_library(call) {
            self.count += 1;
            self.maker = call.thread.text("comm").trim_end().to_owned();
        }
    }

    /// A socket that has come in a move was counted where it was made.
    pub fn on_carried(&mut self, cookie: u64) {
        self.explained.insert(cookie);
    }

    /// The thread waits in a `connect` or a `sendto`. Says whether that is the first for one of these sockets.
    pub fn on_addressed(&mut self, call: &Call) -> bool {
        let socket = (self.count > 0).then(|| call.socket()).flatten();
        let socket = socket.filter(|it| socket_type(it) == Ok(SocketType::DGRAM));
        let is_first = socket.and_then(|it| cookie(it).ok()).is_some_and(|it| {
            !self.explained.contains(&it)
                && self.bypasses_library(call)
                && self.explained.insert(it)
        });
        self.count -= usize::from(is_first);
        if self.count == 0 && self.explained.len() > EXPLAINED_MAX {
            self.explained.clear();
        }
        is_first
    }

    /// Whether the thread's program lacks the library, or makes this call from its own code, as one in Go does.
    fn bypasses_library(&mut self, &Call { thread, .. }: &Call) -> bool {
        // The address of the calling instruction is shown last, once the thread sleeps.
        let shown = await_call(thread).map(|_| thread.text("syscall")).unwrap_or_default();
        let place = shown.trim_end().rsplit("0x").next();
        let place = place.and_then(|it| u64::from_str_radix(it, 16).ok());
        let caller = Some(thread.0).zip(place);
        if caller.is_some() && caller == self.last_heard {
            return false;
        }
        let is_in_own_code = || {
            let stat = thread.text("stat");
            let mut code =
                stat.rsplit(')').next()?.split_whitespace().skip(23).flat_map(str::parse);
            Some((code.next()?..code.next()?).contains(&place?))
        };
        let bypasses = is_in_own_code() == Some(true)
            || !preload::reaches(Path::new(&format!("/proc/{}", thread.0))).unwrap_or(false);
        self.last_heard = caller.filter(|_| !bypasses);
        bypasses
    }
}

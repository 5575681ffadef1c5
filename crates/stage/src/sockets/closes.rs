//! Which TCP connections a program has ended behind bytes that a slow peer has yet to take.
//!
//! The node reads such an end only much later. By then some process may have failed, and nothing would tell that the
//! connection had been whole before that.

use std::io;

use driftline_codec::New;

use super::socket_calls::{Ends, state};
use crate::protocol::leash::{RelayId, SocketNews};
use crate::supervisor::Warden;

impl Warden {
    /// Any failure that has ended one of them is reported first.
    pub(super) fn vouch_for_closes(
        &mut self,
        new: New<51>,
        behind: Vec<(RelayId, Ends)>,
    ) -> io::Result<()> {
        let networks = || self.sockets.backlog.kernel.iter().chain(&self.sockets.of_stand_ins);
        let has_ended = |ends: &Ends| {
            let found = networks().find_map(|it| it.tcp_socket(ends.addresses_beside(it)?).ok()?);
            found.is_some_and(|it| {
                [state::FIN_WAIT_1, state::LAST_ACK, state::CLOSING].contains(&it.state)
            })
        };
        let ended = Vec::from_iter(behind.iter().filter(|it| has_ended(&it.1)).map(|it| it.0));
        if ended.is_empty() {
            Ok(())
        } else {
            self.vouch_for_sockets(SocketNews::Closed(new, ended))
        }
    }
}

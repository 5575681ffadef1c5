//! A second connection to the arbiter, whose close proves that this daemon has ended.
//!
//! Under a longer `give-up` a node keeps its names until there is such proof. The first connection often gives none:
//! the kernel resets it if an answer is unread, and the member drops it if the daemon hangs. Nothing is ever sent on
//! this one, so neither can happen.

use std::io;
use std::net::SocketAddr;

use driftline_codec::{New, Version};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::dials::DIAL_LIFE;
use crate::channel::Channel;
use crate::tls::Dialer;
use crate::wire::{Entry, Hello};

/// It has one task at most, which ends with its connection, and is aborted when this is dropped.
#[derive(Default)]
pub struct Lifeline(JoinSet<io::Result<()>>);

/// However it is dropped, the member gets a reset, which proves nothing.
struct Held(Channel);

impl Lifeline {
    /// Dials the member, unless there is a connection or none is needed.
    pub fn renew(&mut self, dialer: &Dialer, member: SocketAddr, me: &Entry) {
        self.0.try_join_next();
        if self.0.is_empty()
            && !me.grace().is_zero()
            && let Some(new) = New::if_known_to(Version::spoken())
        {
            let (dialer, hello) = (dialer.clone(), Hello::Lifeline(new, me.clone()));
            self.0.spawn(async move {
                let mut held = Held(timeout(DIAL_LIFE, dialer.dial(member)).await??);
                held.0.send(&hello);
                held.0.receive().await
            });
        }
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.0.reset_when_dropped();
    }
}

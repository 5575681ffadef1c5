//! Two daemons with one name. The roster lists the later one, and commands reach only that.
//!
//! The earlier one runs on with its programs. So it keeps telling the other, which then warns whoever asks.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use mio::net::UnixStream;

use super::Daemon;
use crate::control::{Departing, Refusal, Request};
use crate::users::Owner;

const TELL_EVERY: Duration = Duration::from_secs(2);
const BELIEVED_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Namesakes {
    /// When it last told the other, and its end of that tunnel.
    told: Option<(Instant, UnixStream)>,
    heard: Option<(Instant, SocketAddr)>,
}

impl Daemon {
    /// The address of another daemon that runs under this one's name.
    pub(super) fn namesake(&self) -> Option<SocketAddr> {
        let heard = self.namesakes.heard.filter(|it| it.0.elapsed() < BELIEVED_FOR);
        heard.map(|it| it.1).or_else(|| Some(self.peers.namesake_of(self.host.identity())?.address))
    }

    pub(super) fn tell_namesake(&mut self, now: Instant) {
        let own = self.host.identity();
        let is_due = self.namesakes.told.as_ref().is_none_or(|it| now >= it.0 + TELL_EVERY);
        if let Some(other) = self.peers.namesake_of(own).filter(|_| is_due)
            && let Ok((ours, theirs)) = UnixStream::pair()
        {
            let client = Departing::asking(theirs, Request::Namesake(own.address));
            self.links.open_tunnel(other, client, &Owner::with_admin_key(), true, &self.peers);
            self.namesakes.told = Some((now, ours));
        }
    }

    pub(super) fn on_namesake(&mut self, caller: &Owner, at: SocketAddr) -> Result<(), Refusal> {
        if !caller.peer().is_some_and(|it| it.eq_ignore_ascii_case(&self.host.identity().name)) {
            return Err(Refusal::Denied("that is for a node with this one's name".to_owned()));
        }
        self.namesakes.heard = Some((Instant::now(), at));
        Ok(())
    }
}

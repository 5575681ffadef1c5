//! The search for a member that responds, in rounds of one dial to each.
//!
//! A dial that outlasts its round goes on beside the next. Its member may only be far away, and a new dial would
//! then be no quicker.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use crate::channel::Channel;
use crate::tls::{Dialer, HELLO_PATIENCE};

/// A round ends this long after its last dial has begun.
const ROUND_PATIENCE: Duration = Duration::from_secs(3);
/// A dial takes three round trips, of which the member waits for two.
pub const DIAL_LIFE: Duration = Duration::from_secs(HELLO_PATIENCE.as_secs() * 3 / 2);

pub struct Dials {
    /// In the order in which to try them.
    members: Vec<SocketAddr>,
    /// Each gives its round and its member's place.
    under_way: FuturesUnordered<BoxFuture<'static, (u64, usize, io::Result<Channel>)>>,
    round: u64,
    /// How many of this round's have not failed.
    hopes: usize,
    round_ends: Instant,
}

impl Dials {
    pub fn new(members: Vec<SocketAddr>) -> Self {
        let under_way = FuturesUnordered::new();
        Self { members, under_way, round: 0, hopes: 0, round_ends: Instant::now() }
    }

    pub fn members(&self) -> &[SocketAddr] {
        &self.members
    }

    /// The member that has responded most recently.
    pub fn last_taken(&self) -> SocketAddr {
        self.members[self.members.len() - 1]
    }

    /// The first member is dialled after `delay`, and each has a head start of `stagger` over the next.
    pub fn begin_round(&mut self, dialer: &Dialer, delay: Duration, stagger: Duration) {
        (self.round, self.hopes) = (self.round + 1, self.members.len());
        for (place, &address) in self.members.iter().enumerate() {
            let (dialer, round) = (dialer.clone(), self.round);
            let begins = Instant::now() + delay + stagger * place as u32;
            self.round_ends = begins + ROUND_PATIENCE;
            let dial = async move {
                sleep_until(begins).await;
                timeout(DIAL_LIFE, dialer.dial(address)).await?
            };
            self.under_way.push(dial.map(move |outcome| (round, place, outcome)).boxed());
        }
    }

    /// Takes the first member that responds, which then goes to the back of the line. May be cancelled.
    pub async fn outcome(&mut self) -> io::Result<Channel> {
        while let Some((round, place, outcome)) =
            timeout_at(self.round_ends, self.under_way.next()).await?
        {
            self.hopes -= usize::from(round == self.round);
            if outcome.is_ok() {
                self.members.rotate_left(place + 1);
                self.call_off();
            }
            if outcome.is_ok() || self.hopes == 0 {
                return outcome;
            }
        }
        Err(ErrorKind::NotConnected.into())
    }

    pub fn call_off(&mut self) {
        self.under_way.clear();
    }
}

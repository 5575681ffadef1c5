//! A bound on the TCP connections that a node begins to a machine which does not answer them in time.
//!
//! When one machine of a large cluster falls behind with its packets, each other node sees only a few
//! peers in trouble, and stays well within the mesh's rations. Their dials, knocks and lifelines all meet
//! at that machine, and each is repeated by two kernels. Together they keep its queue full.
//!
//! Kernels answer dials, so a machine that is only short of CPU, or that gets no UDP, is not held back.

use std::net::IpAddr;
use std::time::{Duration, Instant};

use driftline_arbiter::Ration;
use driftline_mesh::CROWD_MEMBERS_MIN;
use mio::net::TcpStream;
use rustc_hash::FxHashMap;

use crate::sys;

/// A machine that has answered no dial promptly for this long gets so many more, and then one in each gap.
pub(crate) const PATIENCE: Duration = Duration::from_millis(600);
const LAST_DIALS: u32 = 2;
/// An unanswered knock or lifeline is kept for longer, so one is under way when the path heals.
const GAP: Duration = Duration::from_secs(4);
/// An answer that took longer than this has stood in a queue.
const ROUND_TRIP_MAX: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(crate) struct DialLimit {
    /// How many nodes the cluster has.
    pub members: usize,
    /// When each machine was first dialled after its last prompt answer.
    unanswered: FxHashMap<IpAddr, (Instant, Ration)>,
}

impl DialLimit {
    /// Whether that machine may be dialled. The dial is then counted.
    pub fn allows(&mut self, now: Instant, machine: IpAddr) -> bool {
        // A smaller cluster makes few dials in all, and on a lossy path it needs every one.
        if self.members < CROWD_MEMBERS_MIN as usize {
            return true;
        }
        let first = (now, Ration::new(LAST_DIALS, GAP));
        let (since, ration) = self.unanswered.entry(machine).or_insert(first);
        now < *since + PATIENCE || ration.allows_one()
    }

    /// The machine has accepted or refused a dial, with this `round_trip`.
    pub fn on_answer(&mut self, machine: IpAddr, round_trip: Duration) {
        if round_trip <= ROUND_TRIP_MAX {
            self.unanswered.remove(&machine);
        }
    }
}

/// As the kernel has timed it, so that no wait for a thread counts. It is zero for a refused dial.
pub(crate) fn round_trip(socket: &TcpStream) -> Duration {
    Duration::from_micros(sys::tcp_info(socket).tcpi_rtt.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_machine_that_answers_late_or_never_is_spared_and_only_in_a_large_cluster() {
        let [slow, other] = [1, 2].map(|it| IpAddr::from([127, 0, 0, it]));
        let (mut limit, start) = (DialLimit::default(), Instant::now());
        let allowed = |limit: &mut DialLimit, machine, after| {
            (0..100).filter(|_| limit.allows(start + after, machine)).count()
        };
        limit.members = 2_000;
        assert_eq!(allowed(&mut limit, slow, Duration::ZERO), 100);
        assert_eq!(allowed(&mut limit, slow, PATIENCE), 2);
        assert_eq!(allowed(&mut limit, other, PATIENCE), 100);
        limit.on_answer(slow, Duration::from_secs(1));
        assert_eq!(allowed(&mut limit, slow, PATIENCE), 0);
        limit.on_answer(slow, Duration::from_millis(200));
        assert_eq!(allowed(&mut limit, slow, PATIENCE), 100);
        limit.members = 100;
        assert_eq!(allowed(&mut limit, slow, 2 * PATIENCE), 100);
    }
}

//! How a cluster bore a surge of load: whether it kept its pace, and how soon it was itself again.

use serde::Serialize;

use super::Run;
use super::overload::ABNORMAL;
use crate::clock::{Nanos, SECOND, seconds};

/// Rates are compared over spans of this length, and waits are normal once they have been so for as long.
const SPAN: Nanos = 5 * SECOND;

/// Times are in seconds.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Surge {
    /// The records that came due in the surge, for each that reached the end of its way then.
    pub load: f64,
    /// The bytes that were delivered in its worst span, as a share of those in its best.
    pub pace: f64,
    /// From its end until less than a second's arrivals were still on their way, if that came.
    pub backlog_s: Option<f64>,
    /// From then until the start of the first span in which every write that came due was prompt.
    pub recovery_s: Option<f64>,
}

/// One write, in time from the surge's start.
#[derive(Clone, Copy)]
struct Hop {
    due: Nanos,
    read: Nanos,
    bytes: u32,
    is_first: bool,
    is_last: bool,
}

impl Surge {
    pub(super) fn of(run: &Run) -> Option<Self> {
        let since_zero = |at: Nanos| at.saturating_sub(run.timeline.zero);
        let until = since_zero(run.timeline.at(run.workload.surge?.until_s?));
        // What came due in the warm-up is part of the backlog.
        let hops = run.checked.writes.iter().filter_map(|it| {
            let (due, read, bytes) = (since_zero(it.due), since_zero(it.read?), it.record.len);
            let (is_first, is_last) = (it.due == it.first_due, it.last_hop);
            Some(Hop { due, read, bytes, is_first, is_last }).filter(|_| read > 0)
        });
        Some(Self::of_hops(hops, until, since_zero(run.timeline.end)))
    }

    fn of_hops(hops: impl Iterator<Item = Hop>, until: Nanos, end: Nanos) -> Self {
        let mut bytes = vec![0; (until / SPAN) as usize];
        let [mut begun, mut ended, mut slow] = [const { Vec::new() }; 3];
        for hop in hops {
            if let Some(bytes) = bytes.get_mut((hop.read / SPAN) as usize) {
                *bytes += u64::from(hop.bytes);
            }
            begun.extend(hop.is_first.then_some(hop.due));
            ended.extend(hop.is_last.then_some(hop.read));
            slow.extend((hop.read >= hop.due + ABNORMAL).then_some(hop.due));
        }
        [&mut begun, &mut ended, &mut slow].into_iter().for_each(|it| it.sort_unstable());
        let by = |times: &[Nanos], at: Nanos| times.partition_point(|&it| it <= at);
        let mut moments = (until..end).step_by(ABNORMAL as usize);
        let cleared = moments.find(|&at| by(&ended, at) >= by(&begun, at.saturating_sub(SECOND)));
        let recovered = cleared.and_then(|cleared| {
            let later = slow[by(&slow, cleared)..].iter().copied();
            let mut calms = [cleared].into_iter().chain(later.clone()).zip(later.chain([end]));
            calms.find(|&(from, to)| to >= from + SPAN).map(|(from, _)| from - cleared)
        });
        let [worst, best] = [bytes.iter().min(), bytes.iter().max()].map(|it| *it.unwrap_or(&0));
        let offered = by(&begun, until) - by(&begun, 0);
        Self {
            load: offered as f64 / by(&ended, until).max(1) as f64,
            pace: worst as f64 / best.max(1) as f64,
            backlog_s: cleared.map(|at| seconds(at - until)),
            recovery_s: recovered.map(seconds),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::MILLISECOND;

    /// One server is offered 200 records a second for 20 s, and 20 from then on. `delays` says how long it
    /// takes for a record that it begins at some time, and how much later still that is read.
    fn surge(delays: impl Fn(Nanos) -> [Nanos; 2]) -> Surge {
        let (until, end, mut free) = (20 * SECOND, 80 * SECOND, 0);
        let dues = (1..until).step_by(5_000_000).chain((until + 1..end).step_by(50_000_000));
        let hops = dues.map(|due| {
            let [work, lag] = delays(due.max(free)).map(|it| it * MILLISECOND);
            free = due.max(free) + work;
            Hop { due, read: free + lag, bytes: 100, is_first: true, is_last: true }
        });
        Surge::of_hops(hops, until, end)
    }

    #[test]
    fn a_plain_queue_keeps_its_pace_and_is_normal_when_its_backlog_ends() {
        let Surge { load, pace, backlog_s, recovery_s } = surge(|_| [10, 0]);
        assert!((1.99..2.01).contains(&load) && pace > 0.99, "{load} {pace}");
        assert!((24.0..25.0).contains(&backlog_s.unwrap()) && recovery_s.unwrap() < 0.5);
    }

    #[test]
    fn a_server_that_slows_down_or_stays_slow_is_found_out() {
        assert!(surge(|at| [if at / SPAN == 2 { 20 } else { 10 }, 0]).pace < 0.6);
        let lingering = surge(|at| [10, if at < 60 * SECOND { 200 } else { 0 }]);
        assert!(lingering.recovery_s.unwrap() > 14.0);
        assert_eq!(surge(|_| [10, 200]).recovery_s, None);
        assert_eq!(surge(|_| [60, 0]).backlog_s, None);
    }
}

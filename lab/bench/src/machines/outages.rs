//! Puts the faults that were made from outside into the history.
//!
//! The operator says which faults will be made, and the probes say when. So a fault is timed on the
//! history's own clock, and a silence that nobody announced excuses nothing.

use std::collections::BTreeMap;

use driftline_cluster::Span;
use driftline_history::{Fault, Node, Nodes, What, read_files};

use super::keeper::{Blackout, Log};
use super::prober::PERIOD;
use super::protocol::Silence;
use crate::BenchError;
use crate::archive::Archive;
use crate::clock::{Nanos, now};
use crate::faults::Outage;

/// A fault is surely in force this long after the last probe that passed: a few may be lost or late.
const ALLOWANCE: Nanos = 5 * PERIOD;

pub struct Announced<'a> {
    pub power_cuts: &'a [usize],
    pub partitions: &'a [usize],
    /// When the agents were told to stop, after which silence means nothing.
    pub until: Nanos,
}

#[derive(Default)]
pub struct Seen {
    pub outages: Vec<Outage>,
    /// The longest that a fault's start is in doubt. An error's delay counts from the end of that.
    pub onset_doubt: Nanos,
    /// How much of the history was lost, at most, on one machine.
    pub unrecorded: Nanos,
    /// What was announced, and never came.
    pub missing: Vec<String>,
    /// Silences between two machines that no fault explains.
    pub unexplained: usize,
    /// Where most of those concern one machine. They are in no history, and so excuse nothing.
    pub lapses: Vec<Lapse>,
}

/// With no fault announced, most of the other machines did not hear this one, or it did not hear them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Lapse {
    pub machine: usize,
    /// It was the one that did not hear.
    pub deaf: bool,
    pub from: Nanos,
    pub to: Nanos,
}

/// An instant that is known only to lie between two others.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Between(Nanos, Nanos);

#[derive(Default)]
struct Chronicle {
    /// The most by which any clock was off. Every `Between` is widened by it.
    slack: Nanos,
    events: Vec<(Nanos, What)>,
    faults: u32,
    seen: Seen,
}

pub fn record(
    span: &Span,
    logs: &[Log],
    announced: Announced,
    archive: &Archive,
) -> Result<Seen, BenchError> {
    let slack = logs.iter().flat_map(|log| &log.notes.errors).copied().max().unwrap_or(0);
    let mut chronicle = Chronicle { slack, ..Chronicle::default() };
    chronicle.events.push((0, What::Skew(2 * slack)));
    let nodes = |machine| span.nodes_of(machine).map(|node| Node(node as u32)).collect::<Vec<_>>();
    for (machine, log) in logs.iter().enumerate() {
        match &log.blackout {
            Some(blackout) => {
                let mut alive = blackout.heard;
                let files: Vec<_> =
                    blackout.files.iter().map(|it| archive.dir().join(it)).collect();
                read_files(&files, |event| alive = alive.max(event.at))?;
                chronicle.power_cut(machine, &nodes(machine), blackout, alive);
            }
            None if announced.power_cuts.contains(&machine) => {
                chronicle.seen.missing.push(format!("machine {machine} never lost its power"));
            }
            None => {}
        }
    }
    let mut silences = silences_among_the_living(logs);
    silences.retain(|(_, silence)| silence.from + ALLOWANCE < announced.until);
    for &machine in announced.partitions {
        let cuts = take_partitions(machine, &mut silences, |at| living(logs, at).count());
        if cuts.is_empty() {
            chronicle
                .seen
                .missing
                .push(format!("machine {machine} was never cut off from all others"));
        }
        cuts.into_iter().for_each(|cut| chronicle.partition(machine, nodes(machine), cut));
    }
    let mut history = archive.record_outside()?;
    chronicle.events.sort_by_key(|&(at, _)| at);
    chronicle.events.iter().for_each(|(at, what)| history.record_at(*at, what));
    Ok(Seen {
        unexplained: silences.len(),
        lapses: lapses(logs.len(), &silences),
        ..chronicle.seen
    })
}

impl Chronicle {
    fn power_cut(&mut self, machine: usize, nodes: &[Node], blackout: &Blackout, alive: Nanos) {
        let began = blackout.unrecorded.map_or(blackout.heard, |from| from.min(blackout.heard));
        let struck = Between(began, alive + ALLOWANCE);
        // Setting it up takes far longer than the allowance, but trying to may begin before.
        let healed = blackout.back.map(|(began, ready)| Between(began.max(struck.1), ready));
        for &node in nodes {
            self.fault(Fault::Crash(node), struck, healed);
            if let Some(from) = blackout.unrecorded {
                let until = struck.1 + self.slack;
                self.events.push((from, What::Unrecorded { node, until }));
                self.seen.unrecorded = self.seen.unrecorded.max(until - from);
            }
        }
        self.outage(format!("machine {machine} has no power"), (nodes, true), struck, healed);
    }

    fn partition(&mut self, machine: usize, nodes: Vec<Node>, [struck, healed]: [Between; 2]) {
        let (from, to) = (Nodes::Only(nodes.clone()), Nodes::AllBut(nodes.clone()));
        self.fault(Fault::Cut { from, to, one_way: false }, struck, Some(healed));
        self.outage(format!("machine {machine} is cut off"), (&nodes, false), struck, Some(healed));
    }

    fn fault(&mut self, fault: Fault, struck: Between, healed: Option<Between>) {
        let (id, slack) = (self.faults, self.slack);
        self.faults += 1;
        self.events.push((struck.1 + slack, What::Struck { id, fault, began: struck.0 - slack }));
        let healing = |Between(from, to)| (to + slack, What::Healed { id, began: from - slack });
        self.events.extend(healed.map(healing));
    }

    fn outage(
        &mut self,
        what: String,
        (nodes, killed): (&[Node], bool),
        struck: Between,
        healed: Option<Between>,
    ) {
        let to = healed.map_or_else(now, |healed| healed.0);
        let silenced = nodes.iter().map(|node| node.0).collect();
        self.seen.outages.push(Outage { what, from: struck.0, to, silenced, killed });
        self.seen.onset_doubt = self.seen.onset_doubt.max(struck.1 - struck.0 + 2 * self.slack);
    }
}

fn is_down(log: &Log, from: Nanos, to: Nanos) -> bool {
    let meets = |it: &Blackout| it.heard <= to && it.back.is_none_or(|(_, ready)| from <= ready);
    log.blackout.as_ref().is_some_and(meets)
}

fn living(logs: &[Log], (from, to): (Nanos, Nanos)) -> impl Iterator<Item = &Log> {
    logs.iter().filter(move |log| !is_down(log, from, to))
}

/// Each with the machine that noticed it.
fn silences_among_the_living(logs: &[Log]) -> Vec<(usize, Silence)> {
    let all = logs.iter().enumerate();
    let all = all.flat_map(|(hearer, log)| log.notes.silences.iter().map(move |&it| (hearer, it)));
    let both_lived = |&(hearer, Silence { peer, from, to }): &(usize, Silence)| {
        [hearer, peer].iter().all(|&it| logs.get(it).is_some_and(|log| !is_down(log, from, to)))
    };
    all.filter(both_lived).collect()
}

/// Finds when `machine` and every other that lived were all silent to each other, and removes those
/// silences. Gives each partition's start and its end.
fn take_partitions(
    machine: usize,
    silences: &mut Vec<(usize, Silence)>,
    living: impl Fn((Nanos, Nanos)) -> usize,
) -> Vec<[Between; 2]> {
    let concerns =
        |&(hearer, silence): &(usize, Silence)| [hearer, silence.peer].contains(&machine);
    let mut starts: Vec<_> =
        silences.iter().filter(|it| concerns(it)).map(|it| it.1.from).collect();
    starts.sort_unstable();
    let mut partitions = Vec::new();
    for at in starts {
        let covers = |it: &(usize, Silence)| concerns(it) && it.1.from <= at && at < it.1.to;
        // Probes that come late make short silences, which overlap the one that the cut makes.
        let mut longest = BTreeMap::new();
        for &(hearer, silence) in silences.iter().filter(|it| covers(it)) {
            let kept = longest.entry((hearer, silence.peer)).or_insert(silence);
            *kept = std::cmp::max_by_key(*kept, silence, |it: &Silence| it.to);
        }
        let spans: Vec<_> = longest.into_values().collect();
        let Some(first) = spans.iter().map(|it| it.from).min() else { continue };
        let ends = || spans.iter().map(|it| it.to);
        let (soonest, latest) = (ends().min().unwrap_or(at), ends().max().unwrap_or(at));
        let all_paths = spans.len() >= 2 * living((first, latest)).saturating_sub(1);
        if all_paths && at + 2 * ALLOWANCE < soonest {
            partitions.push([Between(first, at + ALLOWANCE), Between(soonest - ALLOWANCE, latest)]);
            silences.retain(|it| !covers(it));
        }
    }
    partitions
}

/// In order of time.
fn lapses(machines: usize, silences: &[(usize, Silence)]) -> Vec<Lapse> {
    let mut lapses = Vec::new();
    for (machine, deaf) in (0..machines).flat_map(|machine| [(machine, false), (machine, true)]) {
        let mut steps = Vec::new();
        for &(hearer, Silence { peer, from, to }) in silences {
            let (own, other) = if deaf { (hearer, peer) } else { (peer, hearer) };
            steps
                .extend([(from, 1, other), (to, -1, other)].into_iter().filter(|_| own == machine));
        }
        steps.sort_unstable();
        // Probes that come late make several silences of one path, which overlap.
        let (mut silent, mut since) = (vec![0; machines], None);
        for (at, step, other) in steps {
            silent[other] += step;
            if 2 * silent.iter().filter(|&&count| count > 0).count() >= machines {
                since.get_or_insert(at);
            } else if let Some(from) = since.take() {
                lapses.push(Lapse { machine, deaf, from, to: at });
            }
        }
    }
    lapses.sort_by_key(|lapse| lapse.from);
    lapses
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::SECOND;

    #[test]
    fn a_partition_obliges_only_while_every_path_is_silent() {
        let silence = |hearer, peer, from, to| {
            (hearer, Silence { peer, from: from * SECOND, to: to * SECOND })
        };
        let some = [silence(0, 1, 10, 20), silence(1, 0, 11, 22), silence(0, 2, 12, 21)];
        assert_eq!(take_partitions(0, &mut some.to_vec(), |_| 3), Vec::<[Between; 2]>::new());

        let mut all = [&some[..], &[silence(2, 0, 10, 23), silence(1, 2, 10, 20)]].concat();
        let struck = Between(10 * SECOND, 12 * SECOND + ALLOWANCE);
        let healed = Between(20 * SECOND - ALLOWANCE, 23 * SECOND);
        assert_eq!(take_partitions(0, &mut all, |_| 3), [[struck, healed]]);
        assert_eq!(all.len(), 1);
    }

    #[test]
    fn a_partition_is_seen_by_a_machine_whose_probes_come_late() {
        let silence = |hearer, peer, from, to| {
            (hearer, Silence { peer, from: from * PERIOD, to: to * PERIOD })
        };
        // Machine 1 gets each probe 40 periods late, until the cut at 100.
        let mut all: Vec<_> = (50..100).map(|sent| silence(1, 0, sent, sent + 41)).collect();
        all.extend([silence(1, 0, 100, 740), silence(0, 1, 100, 700)]);
        let struck = Between(100 * PERIOD, 100 * PERIOD + ALLOWANCE);
        let healed = Between(700 * PERIOD - ALLOWANCE, 740 * PERIOD);
        assert_eq!(take_partitions(0, &mut all, |_| 2), [[struck, healed]]);
    }

    #[test]
    fn a_machine_that_most_others_do_not_hear_is_named() {
        let silence = |hearer, peer, from, to| (hearer, Silence { peer, from, to });
        let one_path = [silence(0, 3, 10, 20), silence(0, 3, 11, 20), silence(3, 0, 10, 20)];
        assert_eq!(lapses(4, &one_path), []);
        let more = [silence(1, 3, 11, 22), silence(2, 3, 12, 21), silence(3, 2, 15, 30)];
        let unheard = Lapse { machine: 3, deaf: false, from: 11, to: 21 };
        let deaf = Lapse { machine: 3, deaf: true, from: 15, to: 20 };
        assert_eq!(lapses(4, &[&one_path[..], &more].concat()), [unheard, deaf]);
    }
}

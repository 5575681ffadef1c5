//! The one list of known failures: the defects by which Driftline is known to break a promise.
//!
//! An entry excuses nothing. What matches one is still a violation, and `bench` and `check` still
//! fail on it. Only the project's own sweeps and tests go on past it, and they say how often they did.
//! Each entry has a scenario in `lab/sim/tests/scenarios/known.rs`, which is
//! asserted to fail in just this way. So an entry cannot outlive its defect.

use std::collections::{BTreeMap, BTreeSet};

use super::copies::holders;
use super::dependencies::Dependencies;
use super::reach::lasts;
use super::{Breach, PROMISED};
use crate::event::Fault;
use crate::id::{Nanos, Node};
use crate::model::{Call, Duty, Kind, Model, Stream, Strike, Tenure};
use crate::report::Broken::{self, *};
use crate::span::{NEVER, SECOND, Span, Spans, span};

/// A crowd has hundreds, and a collapsed run millions of findings.
const NODES_COMPARED: usize = 16;

pub struct KnownFailure {
    pub name: &'static str,
    /// What goes wrong, and why.
    pub defect: &'static str,
    /// The ways in which it shows.
    pub breaks: &'static [Broken],
    fits: fn(&Finding) -> bool,
}

pub const KNOWN_FAILURES: &[KnownFailure] = &[
    KnownFailure {
        name: "a_further_fault_puts_the_error_off",
        defect: "An end knows only the node that it names, and learns through it where its peer is and \
             whether that is lost. If a second fault strikes that node, a standby or the arbiter before \
             the news has come, the end is told within five seconds of the second fault and not the first.",
        breaks: &[LateError],
        fits: |it| it.follows_a_further_fault(),
    },
    KnownFailure {
        name: "a_starved_node_tells_late",
        defect: "The mesh finds a loss in time on a thread of its own, but only a main loop can pass it \
             on to a peer or a process. One that gets a turn every few seconds adds that much.",
        breaks: &[LateError],
        fits: |it| it.waited_for_a_starved_node(),
    },
    KnownFailure {
        name: "a_stream_shares_the_silence_from_before_it_came",
        defect: "The mesh loses a node for a silence of the pair, and not of a stream. If a long fault heals \
             too briefly for a probe, or another follows it at once, then a stream or a connection that \
             needs the pair only from then on is lost with it, after less than 1.5 s of its own.",
        breaks: &[ErrorWithoutCause, RefusalWithoutCause],
        fits: |it| it.came_to_a_silent_pair(),
    },
    KnownFailure {
        name: "a_move_or_an_opening_waits_out_one_fault_after_another",
        defect: "A move waits until its two nodes are in step and its process's openings have ended, and an \
             opening until each keeper or matchmaker that it asks has answered or is lost. The process runs \
             meanwhile. A second fault, for an opening on whichever node, can start such a wait anew.",
        breaks: &[Hang],
        fits: |it| it.ends_soon_after_a_second_fault(),
    },
    KnownFailure {
        name: "a_move_begins_only_when_a_peer_is_lost",
        defect: "A move waits for the process's last move to settle and for its openings to end, which may \
             take until a dead node is lost. That leaves 0.6 s, too little for three round trips over slow \
             or lossy links.",
        breaks: &[Hang],
        fits: |it| it.froze_only_after_a_loss(),
    },
    KnownFailure {
        name: "writers_take_turns_a_round_trip_at_a_time",
        defect: "An inbox that has room for one write invites its waiting writers one at a time. With a dozen \
             ends or more on slow or lossy links, a writer and a sharer can both wait five seconds for their \
             turns while the stream flows.",
        breaks: &[Hang],
        fits: |it| it.waited_while_others_took_turns(),
    },
    KnownFailure {
        name: "a_target_that_gave_way_and_then_won_waits_for_its_source",
        defect: "A target in doubt gives way to a source that it hears, and cannot know whether that heard it \
             in turn. If the arbiter then chooses the target, the process stays frozen until the two are \
             in touch again.",
        breaks: &[Hang],
        fits: |it| it.awaits_a_commit_across_a_cut(),
    },
    KnownFailure {
        name: "a_half_cut_holder_is_not_replaced",
        defect: "A holder that can pass only small frames, or no heartbeats, still agrees with its standby, \
             which so never takes over. Those who cannot get through to the holder lose the stream, though \
             the standby and the arbiter are in their reach.",
        breaks: &[ErrorWithoutCause],
        fits: |it| it.has_a_half_cut_holder(),
    },
    KnownFailure {
        name: "a_standby_that_lost_to_a_dying_one_lets_go",
        defect: "Of two standbys, the one that loses the election drops its copy. If the winner crashes before \
             it has made a new one, the stream is lost, though a whole copy had outlived both crashes.",
        breaks: &[ErrorWithoutCause],
        fits: |it| it.lost_its_last_copy_in_an_election(),
    },
    KnownFailure {
        name: "a_drained_target_leaves_its_move_unconfirmed",
        defect: "A drain does not wait until a move's last word has reached the source. If the node is switched \
             off before that has crossed a slow link, the move ends as unconfirmed, though the process ran.",
        breaks: &[ErrorWithoutCause],
        fits: |it| it.ran_on_a_node_that_was_then_drained(),
    },
];

/// A node is lost within five seconds, and two nodes are in step again within three more.
const SECOND_WAIT_MAX: Nanos = PROMISED + 3 * SECOND;

/// What a rule was applied to.
#[derive(Clone, Copy)]
pub(super) enum Subject<'a> {
    Stream(&'a Stream),
    Call(&'a Call),
    /// Of the process in this row.
    Move(usize),
}

pub(super) struct Finding<'a> {
    pub model: &'a Model,
    pub subject: Subject<'a>,
    pub breach: &'a Breach,
}

impl Finding<'_> {
    pub fn known_as(&self) -> Option<&'static str> {
        let fits = |it: &&KnownFailure| it.breaks.contains(&self.breach.broken) && (it.fits)(self);
        KNOWN_FAILURES.iter().find(fits).map(|known| known.name)
    }

    /// The holder crashed and then a standby. Another standby then gave its copy up, and no holder followed.
    fn lost_its_last_copy_in_an_election(&self) -> bool {
        let model = self.model;
        let streams: Vec<_> = match self.subject {
            Subject::Stream(stream) => vec![stream],
            Subject::Call(call) => {
                model.holds_of(&call.holds).map(|it| &model.streams[it.stream]).collect()
            }
            Subject::Move(_) => Vec::new(),
        };
        // A standby that has just won may have recorded so.
        let crashed = |it: &Tenure| {
            let at = model.faults.crash(it.node, it.during.from)?.maybe.from;
            (at <= it.during.to + SECOND && at < self.breach.at).then_some(at)
        };
        streams.into_iter().any(|stream| {
            let (holders, standbys) =
                (stream.tenures_as(Duty::Holder), stream.tenures_as(Duty::Standby));
            standbys.clone().filter_map(crashed).any(|at| {
                // Faults that strike together, as a zone's loss does, leave no time for an election.
                let before = span(at.saturating_sub(PROMISED), at.saturating_sub(SECOND / 4));
                let let_go = |it: &Tenure| {
                    it.during.meets(Span::at(at))
                        && it.during.to < self.breach.at
                        && crashed(it).is_none()
                };
                holders.clone().filter_map(crashed).any(|first| before.meets(Span::at(first)))
                    && holders.clone().all(|it| it.during.from <= at + SECOND / 4)
                    && standbys.clone().any(let_go)
            })
        })
    }

    fn ran_on_a_node_that_was_then_drained(&self) -> bool {
        let (model, Subject::Move(row)) = (self.model, self.subject) else { return false };
        let mut asks = model.processes.all[row].asks.iter().map(|&it| &model.processes.asks[it]);
        let attempt = asks.find(|it| it.during.to == self.breach.at).and_then(|ask| ask.attempt);
        attempt.map(|it| &model.processes.attempts[it]).is_some_and(|it| {
            let since = span(it.running, self.breach.at);
            !since.is_empty() && model.faults.has_maintenance(it.target, Fault::Drained, since)
        })
    }

    /// For news that came late: its stream, the wait for it, and the nodes that it depended on.
    fn lateness(&self) -> Option<(&Stream, Span, Dependencies<'_>)> {
        let (Subject::Stream(stream), Some(late)) = (self.subject, self.breach.late) else {
            return None;
        };
        let caller = &self.model.processes.all[late.caller];
        let needs = Dependencies::new(self.model, late.during).process(caller).stream(stream);
        (late.during.to > self.breach.at).then_some((stream, late.during, needs))
    }

    /// The error came within a further five seconds, and a node on its way was starved when it was due.
    fn waited_for_a_starved_node(&self) -> bool {
        let Some((_, during, needs)) = self.lateness() else { return false };
        let due = Span::at(self.breach.at).widened(SECOND, 0);
        during.to <= self.breach.at + PROMISED
            && needs.nodes().any(|node| self.model.faults.is_starved(node, due))
    }

    /// The move completed in two seconds once it had frozen the process, and did that as soon as a
    /// node that had crashed was lost.
    fn froze_only_after_a_loss(&self) -> bool {
        let (model, Subject::Move(row)) = (self.model, self.subject) else { return false };
        let mut asks = model.processes.all[row].asks.iter().map(|&it| &model.processes.asks[it]);
        let Some(ask) = asks.find(|it| it.during.to == self.breach.at) else { return false };
        let Some(attempt) = ask.attempt.map(|it| &model.processes.attempts[it]) else {
            return false;
        };
        let was_lost_then = |node| {
            let crash = model.faults.crash(node, attempt.frozen.saturating_sub(PROMISED));
            crash.is_some_and(|it| it.maybe.from + 3 * SECOND + SECOND / 2 <= attempt.frozen)
        };
        attempt.running != NEVER
            && ask.during.to <= attempt.frozen + 2 * SECOND
            && super::moves::everything(model, ask).nodes().any(was_lost_then)
    }

    /// A dozen ends of a shared stream were waiting or being served in the five seconds. Four writers
    /// had fifteen writes saved, and no write that was waiting did so for ever.
    fn waited_while_others_took_turns(&self) -> bool {
        let Subject::Stream(stream) = self.subject else { return false };
        let lately = Span::at(self.breach.at).widened(PROMISED, 0);
        let saved = stream.writes.iter().filter(|it| it.is_saved());
        let saved = saved.filter(|it| lately.covers(Span::at(it.during.to)));
        let writers = stream.writes.iter().filter(|it| it.during.meets(lately)).map(|it| it.hold);
        let readers = stream.reads.iter().filter(|it| it.during.meets(lately)).map(|it| it.hold);
        stream.is_shared()
            && writers.chain(readers).collect::<BTreeSet<_>>().len() >= 12
            && stream.writes.iter().all(|it| {
                let died = self.model.processes.all[it.process].dying != NEVER;
                it.during.to != NEVER || it.during.from > lately.from || died
            })
            && saved.clone().count() >= 15
            && saved.map(|it| it.hold).collect::<BTreeSet<_>>().len() >= 4
    }

    /// The wait ended by itself, in twice the promised time, and the process did not stand still for it.
    fn ends_soon_after_a_second_fault(&self) -> bool {
        let (model, at) = (self.model, self.breach.at);
        let (waited, ask) = match self.subject {
            Subject::Call(call) => (call.request.name().map(|_| call.during), None),
            Subject::Move(row) => {
                let mut asks =
                    model.processes.all[row].asks.iter().map(|&it| &model.processes.asks[it]);
                let stood = |row: usize| model.processes.attempts[row].stopped().length();
                let ask = asks.find(|it| it.during.to == at && it.during.length() > PROMISED);
                let ask = ask.filter(|it| it.attempt.is_some_and(|row| stood(row) < PROMISED));
                (ask.map(|it| it.during), ask)
            }
            Subject::Stream(_) => (None, None),
        };
        let Some(waited) = waited.filter(|it| it.to == at && it.length() <= 2 * PROMISED) else {
            return false;
        };
        // A history does not show which matchmakers an opening asks. It does show what a move without one needs.
        let plain = ask.filter(|it| model.openings_of(it.process, waited).next().is_none());
        let nodes: Vec<_> = match plain {
            Some(ask) => super::moves::everything(model, ask).nodes().collect(),
            None => model.faults.nodes().collect(),
        };
        let strikes = nodes.iter().flat_map(|&it| model.faults.of(it, waited.widened(PROMISED, 0)));
        let faults = strikes
            .filter(|it| it.stops() || it.sides().is_some() || it.fault == Fault::ArbiterForgets);
        let onsets: BTreeSet<Nanos> = faults.map(|it| it.maybe.from).collect();
        onsets.len() > 1 && onsets.last().is_some_and(|last| at <= last + SECOND_WAIT_MAX)
    }

    /// The source had asked the arbiter and given the process up, and was cut from the target.
    fn awaits_a_commit_across_a_cut(&self) -> bool {
        let Subject::Move(row) = self.subject else { return false };
        let (model, due) = (self.model, Span::at(self.breach.at));
        model.processes.attempts_in(&model.processes.all[row], due).any(|it| {
            it.source_asked != NEVER
                && (it.given_up..it.running).contains(&due.from)
                && it.running != NEVER
                && model.faults.cuts(it.source, it.target, due).next().is_some()
        })
    }

    /// Each further fault struck before the error was due, and the last was followed by it in time.
    /// One that is too short to cost a stream puts the error off only by its own length.
    fn follows_a_further_fault(&self) -> bool {
        let Some((stream, during, needs)) = self.lateness() else { return false };
        let (model, needs) = (self.model, needs.ends(stream));
        // Nobody can notice the failure of a node that has been out of everyone's reach all along.
        let is_unnoticed = |it: &Strike| match it.fault {
            Fault::Crash(node) | Fault::Pause(node) => {
                model.faults.alone(node).gaps(span(during.from, it.maybe.from)).is_empty()
            }
            _ => false,
        };
        let strikes = needs.troubles().into_iter().map(|it| it.strike);
        let troubles = strikes.filter(|it| !is_unnoticed(it)).map(|it| (it.maybe, it.is_severe()));
        // Only a shared stream can need a verdict.
        let copies =
            stream.tenures.iter().filter(|it| stream.is_shared() && it.during.meets(during));
        let outages = copies.flat_map(|it| model.faults.arbiter_shaken(it.node).meeting(during));
        let mut further: Vec<_> = troubles.chain(outages.map(|it| (it, true))).collect();
        further.retain(|(fault, _)| fault.from > during.from);
        further.sort_unstable();
        further.dedup();
        let put_off = |due: Nanos, (fault, is_severe): (Span, bool)| match is_severe {
            _ if fault.from >= due => due,
            true => due.max(fault.from + PROMISED),
            false => due + fault.length(),
        };
        during.to <= further.into_iter().fold(self.breach.at, put_off)
    }

    /// Two of its nodes had been apart for long within the time that a loss takes, and until just before it needed both.
    fn came_to_a_silent_pair(&self) -> bool {
        let (faults, at) = (&self.model.faults, self.breach.at);
        let nodes: Vec<_> = self.nodes_needed().into_iter().take(NODES_COMPARED).collect();
        let were_apart = |&(a, a_since): &(Node, Nanos), &(b, b_since): &(Node, Nanos)| {
            let before = span(at.saturating_sub(PROMISED), a_since.max(b_since));
            let pauses = faults.pauses(a, before).chain(faults.pauses(b, before));
            let pauses: Spans = pauses.map(|pause| pause.maybe.within(before)).collect();
            let apart = faults.maybe_cut_off(a, b, before).or(&pauses);
            !before.is_empty()
                && lasts(&apart)
                && apart.meets(Span::at(before.to).widened(SECOND, 0))
        };
        nodes.iter().any(|a| nodes.iter().any(|b| a.0 < b.0 && were_apart(a, b)))
    }

    /// Within the time in which a loss shows, such a cut lay between the holder and its standby.
    fn has_a_half_cut_holder(&self) -> bool {
        let (faults, lately) =
            (&self.model.faults, Span::at(self.breach.at).widened(2 * PROMISED, 0));
        let is_half = |it: &Strike| {
            matches!(it.fault, Fault::DataCut { passes: 1.., .. } | Fault::Flaky { .. })
        };
        self.streams().into_iter().filter(|it| it.is_shared()).any(|stream| {
            holders(stream).any(|(holder, held)| {
                stream.tenures_as(Duty::Standby).any(|standby| {
                    let during = lately.within(held).within(standby.during);
                    let mut cuts = faults.cuts(holder, standby.node, during);
                    !during.is_empty() && cuts.any(|it| is_half(it) && it.is_severe())
                })
            })
        })
    }

    fn streams(&self) -> Vec<&Stream> {
        match self.subject {
            Subject::Stream(stream) => vec![stream],
            Subject::Call(call) => {
                let model = self.model;
                let own = model.holds_of(&call.holds).map(|hold| &model.streams[hold.stream]);
                let named = call.request.name().into_iter().flat_map(|name| model.named(name));
                own.chain(named).collect()
            }
            Subject::Move(_) => Vec::new(),
        }
    }

    /// The nodes of the subject's ends and copies in the last second, and since when each was needed.
    fn nodes_needed(&self) -> BTreeMap<Node, Nanos> {
        let (model, lately) = (self.model, Span::at(self.breach.at).widened(SECOND, 0));
        let (streams, call) = match self.subject {
            Subject::Call(call) if call.holds.is_empty() => (self.streams(), Some(call)),
            _ => (self.streams(), None),
        };
        let ends =
            streams.iter().flat_map(|it| model.ends(it)).filter(|it| it.closed > lately.from);
        let users = ends.map(|end| (model.owner(end), end.lineage));
        let caller = call.map(|call| (&model.processes.all[call.process], call.during.from));
        let stays = users.chain(caller).flat_map(|(process, since)| {
            let stays = process.stays_in(lately).iter();
            stays.flat_map(move |it| it.nodes().map(move |node| (node, it.during.from.max(since))))
        });
        let queues = streams.iter().filter(|it| it.kind != Kind::Listener);
        let copies = queues.flat_map(|it| &it.tenures).filter(|it| it.during.meets(lately));
        let mut needed = BTreeMap::new();
        for (node, since) in stays.chain(copies.map(|it| (it.node, it.during.from))) {
            needed.entry(node).and_modify(|it| *it = since.min(*it)).or_insert(since);
        }
        needed
    }
}

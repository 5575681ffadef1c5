//! Promises 2 and 13: once the other end is surely out of reach, no write is saved, and within 5 s
//! every call ends and every status shows it.

use super::hindrances::{pauses, quiet, stopped};
use super::reach::{could_answer, surely_apart};
use super::{Breach, PROMISED, Verdict, breach};
use crate::call::{Direction, Failure};
use crate::event::{Fault, Nodes, Seconds};
use crate::id::Nanos;
use crate::model::{Asks, Got, Hold, Kind, Model, Read, Saw, Stream, Strike};
use crate::report::{Broken, ErrorFact};
use crate::span::{MILLISECOND, NEVER, SECOND, Span, Spans, span};

/// A call that is made after the deadline fails within this.
const PROMPT: Nanos = SECOND;
/// A process that was paused or frozen at its deadline must be told once it has run for this long.
const WAKING: Nanos = 500 * MILLISECOND;
/// This long after a loss on a shared stream, its news no longer depends on any other node.
const FOREWARNED: Nanos = 3 * SECOND;
const WATCH: &str = "watch for a loss";

pub fn check(model: &Model, stream: &Stream, errors: &mut Vec<ErrorFact>) -> Verdict {
    let (readers, writers) = (model.holds_of(&stream.readers), model.holds_of(&stream.writers));
    // When each writer was surely gone, and the first time that one was surely lost.
    let (mut all_gone, mut losses) = (None, Vec::new());
    let mut verdict = Ok(());
    for (writer, &row) in writers.clone().zip(&stream.writers) {
        let alone = out_of_reach(model, writer, readers.clone());
        verdict = verdict.and_then(|()| check_copies(model, stream, row, &alone));
        let doomed =
            first_long(&beyond_routing(model, writer, alone.iter()), writer, readers.clone());
        let deserted = readers.clone().map(|reader| gone(model, reader)).max().unwrap_or(NEVER);
        let closes = |reader: &Hold| {
            reader.is_unseen()
                || span(doomed.min(deserted), doomed)
                    .widened(2 * PROMISED, PROMISED)
                    .meets(span(reader.closing, reader.closed))
        };
        let shown = if readers.clone().any(closes) { NEVER } else { doomed };
        verdict =
            verdict.and(Watch { model, stream, row, calls: doomed, looks: shown }.check(errors));
        let lost = if writer.is_unseen() { NEVER } else { doomed.min(gone(model, writer)) };
        all_gone = all_gone.max(Some(lost.min(gone(model, writer))));
        if writer.opened < lost && writer.closing > (lost + PROMISED).min(writer.told_lost) {
            losses.push(lost);
        }
    }
    for (reader, &row) in
        readers.clone().zip(&stream.readers).filter(|_| stream.kind != Kind::Datagrams)
    {
        let others =
            writers.clone().chain(readers.clone()).filter(|&other| !std::ptr::eq(other, reader));
        // A FIFO ends only for a reader that looks between two writers. One that waits is owed the end.
        let passes_unseen = |alone: &Span| {
            // Another reader may open it before the next writer does.
            let opens = |hold: &&Hold| hold.original.is_none() && hold.asked >= alone.to;
            let joined = readers.clone().chain(writers.clone()).filter(opens);
            let next = writers.clone().filter(opens).map(|writer| writer.asked).min();
            let waits = |read: &Read| {
                let waited = read.during.within(span(alone.from, next.unwrap_or(NEVER)));
                read.hold == row && quiet(model, waited, |_| true).is_some()
            };
            next.is_some()
                && joined.map(|hold| hold.asked).min() == Some(alone.to)
                && !stream.reads.iter().any(waits)
        };
        let alone = out_of_reach(model, reader, others)
            .iter()
            .filter(|alone| !passes_unseen(alone))
            .collect();
        let isolated = first_long(
            &beyond_routing(model, reader, Spans::iter(&alone)),
            reader,
            writers.clone(),
        );
        let door_died = if reader.outside { model.owner(reader).died } else { NEVER };
        let calls = all_gone.unwrap_or(NEVER).min(isolated).min(door_died).max(reader.opened);
        let looks =
            losses.iter().copied().filter(|&lost| lost > reader.opened).min().unwrap_or(NEVER);
        verdict = verdict.and(Watch { model, stream, row, calls, looks }.check(errors));
    }
    verdict
}

/// From when the hold surely serves its stream no more. A TCP client's close has yet to reach the door.
fn gone(model: &Model, hold: &Hold) -> Nanos {
    let died = model.owner(hold).died;
    match (hold.outside, hold.is_unseen()) {
        (true, _) => died,
        // A copy that no process got is closed by its node, and nothing says when.
        (false, true) => (hold.closed + PROMISED).min(NEVER),
        (false, false) if hold.opened == NEVER => died.min(hold.closed + PROMISED),
        (false, false) => died.min(hold.closed).min(hold.told_lost),
    }
}

/// When every one of `others` was surely not there yet, gone, or cut off from `hold`.
fn out_of_reach<'a>(model: &Model, hold: &Hold, others: impl Iterator<Item = &'a Hold>) -> Spans {
    let mut all = Spans::of(span(hold.opened, NEVER));
    for other in others {
        let there = span(other.asked, gone(model, other));
        let mut out = Spans::of(there).gaps(span(0, NEVER));
        if !model.faults.is_empty() {
            let window = span(hold.opened.max(other.opened), there.to.min(hold.closed));
            out =
                out.or(&surely_apart(&model.faults, model.owner(hold), model.owner(other), window));
        }
        all = all.and(&out);
    }
    all
}

/// A shared inbox can fail over to a third node that both ends still reach, and then return to its
/// reader. Their time starts again with that, so a cut between just those two may last twice as long.
fn beyond_routing(model: &Model, hold: &Hold, spans: impl Iterator<Item = Span>) -> Spans {
    let stream = &model.streams[hold.stream];
    let may_be_routed = |alone: &Span| {
        let is_pairwise = |cut: &Strike| matches!(&cut.fault, Fault::Cut { from: Nodes::Only(a), to: Nodes::Only(b), .. } if a.len() + b.len() == 2);
        // It ends by healing, or by the hold's moving away from it.
        let last = span(alone.to - 1, alone.to);
        let is_left = |cut: &Strike| {
            cut.surely.covers(last)
                && model.owner(hold).nodes_in(last).any(|node| cut.strikes(node))
        };
        let ends_it =
            |cut: &Strike| is_pairwise(cut) && (cut.surely.to == alone.to || is_left(cut));
        stream.is_shared()
            && alone.length() < 2 * PROMISED
            && model.faults.cuts(*alone).any(ends_it)
    };
    spans.filter(|alone| !may_be_routed(alone)).collect()
}

/// The start of the first span that lasts out the deadline, once the stream has had a peer.
fn first_long<'a>(spans: &Spans, hold: &Hold, peers: impl Iterator<Item = &'a Hold>) -> Nanos {
    let joined = peers.map(|peer| peer.opened).min().unwrap_or(NEVER).max(hold.opened);
    let mut since_joined = spans.iter().map(|alone| alone.within(span(joined, NEVER)));
    since_joined.find(|alone| alone.length() >= PROMISED).map_or(NEVER, |alone| alone.from)
}

fn check_copies(model: &Model, stream: &Stream, row: usize, alone: &Spans) -> Verdict {
    let writer = &model.holds[row];
    let (owner, life) = (model.owner(writer), span(writer.opened, writer.closed));
    let cuts = model.faults.cuts(life).filter(|cut| owner.nodes_in(life).any(|n| cut.isolates(n)));
    let cuts: Vec<_> = cuts.collect();
    if writer.outside || alone.is_empty() && cuts.is_empty() {
        return Ok(());
    }
    for write in stream.writes.iter().filter(|write| write.hold == row && write.is_saved()) {
        let isolated = cuts.iter().map(|cut| (cut, cut.surely)).find(|(cut, surely)| {
            surely.covers(write.during)
                && owner.nodes_in(write.during).all(|node| cut.isolates(node))
        });
        // It may have got through one way to a reader that then closed, and the receipt found another.
        let missed = |reader: &Hold| {
            let apart = || surely_apart(&model.faults, owner, model.place(reader), write.during);
            gone(model, reader) <= write.during.from
                || reader.asked > write.during.to
                || apart().gaps(write.during).is_empty()
        };
        // A reader that has just come out of a message counts as being where the message was, until
        // word of its delivery gets back there.
        let arrived = |reader: &Hold| {
            reader.adrift && span(reader.opened, reader.opened + PROMISED).meets(write.during)
        };
        let answered = |reader: &Hold| {
            // An inbox whose reader has closed may go to any node, and confirm from there.
            let relayed = reader.closing < write.during.to;
            could_answer(&model.faults, owner, model.place(reader), write.during, relayed)
                && gone(model, reader) > write.during.from
                && reader.asked <= write.during.from
        };
        let missed = |reader: &Hold| missed(reader) && !arrived(reader) && !answered(reader);
        let alone = alone.iter().find(|alone| alone.covers(write.during));
        let why = match (alone.filter(|_| model.holds_of(&stream.readers).all(missed)), isolated) {
            (Some(alone), _) => format!("no reader was within its reach {alone}"),
            (None, Some((_, during))) => format!("its node was isolated {during}"),
            (None, None) => continue,
        };
        let evidence = format!("{write}, by {}; but {why}", model.name(writer));
        return breach(Broken::SavedWithoutCopy, write.during.to, evidence);
    }
    Ok(())
}

/// What one hold must be told.
struct Watch<'a> {
    model: &'a Model,
    stream: &'a Stream,
    row: usize,
    /// From when its reads or writes have no peer left.
    calls: Nanos,
    /// From when its status has a loss to show.
    looks: Nanos,
}

/// One call that could have told of the loss.
struct Chance {
    during: Span,
    since: Nanos,
    what: &'static str,
    caller: usize,
    /// It was answered as if all were well.
    denied: bool,
    showed_loss: bool,
}

impl Watch<'_> {
    fn check(&self, errors: &mut Vec<ErrorFact>) -> Verdict {
        let (model, hold) = (self.model, &self.model.holds[self.row]);
        let owner = model.owner(hold);
        if self.calls.min(self.looks) >= model.end {
            return Ok(());
        }
        // A TCP client outlives its door, and must then be told by the kernel.
        let watched = if hold.outside { model.end } else { owner.dying.min(model.end) };
        let chances: Vec<Chance> = self.chances().filter(|chance| chance.since < NEVER).collect();
        let told = chances.iter().filter(|chance| chance.showed_loss).min_by_key(|c| c.during.to);
        if let Some(told) =
            told.filter(|told| told.during.meets(span(told.since, told.since + PROMISED)))
        {
            let waited = span(told.since, told.during.to);
            let paused =
                pauses(model, owner).and(&Spans::of(waited)).iter().map(Span::length).sum::<u64>();
            let (process, label, at) = (owner.id, owner.label, waited.to);
            errors.push(ErrorFact { process, label, at, delay: waited.length() - paused });
        }
        for chance in chances.iter().filter(|c| c.during.to > c.since + PROMISED) {
            // The descriptor may have been given to a child since.
            let running = stopped(model, &model.processes.all[chance.caller]).gaps(span(0, NEVER));
            let due = self.deadline(chance.since);
            let forewarned = chance.what == WATCH && self.is_forewarned(chance.since);
            let deadline =
                after_waking(&running, if forewarned { chance.since + PROMISED } else { due });
            let patience = if self.stream.is_shared() && !forewarned {
                self.deadline(chance.during.from)
            } else {
                chance.during.from + PROMPT
            };
            let limit = deadline.max(after_waking(&running, patience));
            let how = if chance.during.to.min(watched).min(hold.closing) > limit {
                "was still waiting"
            } else if chance.denied && chance.during.from > deadline {
                "showed nothing wrong"
            } else {
                continue;
            };
            let opposite = if hold.direction == Direction::Read {
                &self.stream.writers
            } else {
                &self.stream.readers
            };
            let closed = model
                .holds_of(opposite)
                .all(|peer| peer.closed <= chance.since && !peer.close_failed);
            // An orderly close is no emergency, and its news may wait out a partition.
            if closed
                && quiet(model, span(chance.since, chance.during.to.min(watched)), |_| true)
                    .is_none()
            {
                continue;
            }
            let (name, since, Chance { what, during, .. }) =
                (model.name(hold), Seconds(chance.since), chance);
            let evidence =
                format!("{name} had no peer from {since}, but its {what} {during} {how}");
            let broken = if closed { Broken::Hang } else { Broken::LateError };
            return Err(Breach { broken, at: deadline, evidence, of_watch: chance.what == WATCH });
        }
        Ok(())
    }

    fn chances(&self) -> impl Iterator<Item = Chance> {
        let (hold, since) = (&self.model.holds[self.row], self.calls);
        let waits = |failure| matches!(failure, Failure::WouldBlock | Failure::TimedOut);
        let writes =
            self.stream.writes.iter().filter(|write| write.hold == self.row && !hold.outside);
        let writes = writes.map(move |write| Chance {
            during: write.during,
            since,
            what: "write",
            caller: write.process,
            denied: write.failure().is_some_and(waits),
            showed_loss: write.failure().is_some_and(Failure::is_loss),
        });
        let reads = self
            .stream
            .reads
            .iter()
            .filter(|read| read.hold == self.row && read.asks != Asks::SetAside);
        let reads = reads.map(move |read| Chance {
            during: read.during,
            since,
            what: "read",
            caller: read.process,
            // On a shared stream, another reader's unconfirmed grant holds the ending back.
            denied: matches!(read.got, Got::Failed(failure) if waits(failure))
                && !self.stream.is_shared(),
            showed_loss: matches!(read.got, Got::Failed(failure) if failure.is_loss()),
        });
        let looks = hold.looks.iter().map(move |look| {
            let (showed_loss, showed_close) = match (look.saw, hold.direction) {
                (Saw::Status(s), Direction::Read) => (s.writers_lost > 0 || s.reading_lost, false),
                (Saw::Status(s), Direction::Write) => (s.writing_lost, s.broken),
                (saw, _) => (saw == Saw::Loss, false),
            };
            let denied = look.saw != Saw::Nothing && !showed_loss && !showed_close;
            Chance {
                during: look.during,
                since: self.looks,
                what: WATCH,
                caller: look.process,
                denied,
                showed_loss,
            }
        });
        writes.chain(reads).chain(looks)
    }

    /// Whether nothing else went wrong until the holder had forewarned everyone of the loss at `since`.
    fn is_forewarned(&self, since: Nanos) -> bool {
        let hold = &self.model.holds[self.row];
        let until_then = span(since, since + FOREWARNED).widened(PROMISED, 0);
        let mut others =
            self.model.faults.during(until_then).filter(|strike| strike.surely.from != since);
        hold.opened <= since && !others.any(|strike| strike.disturbance().meets(until_then))
    }

    /// News on a shared stream passes through its holder and its standby. So its time starts again
    /// with each further fault on a reader's node, twice at most with one elsewhere (the standby
    /// and its successor), and when it moves into a cut.
    fn deadline(&self, since: Nanos) -> Nanos {
        let (model, mut deadline, mut elsewhere) = (self.model, since + PROMISED, 0..2);
        let owner = model.owner(&model.holds[self.row]);
        let further = model.faults.during(span(since, NEVER)).filter(|_| self.stream.is_shared());
        for strike in
            further.filter(|strike| strike.disturbance().to > since && strike.surely.from != since)
        {
            let during = strike.disturbance().within(span(since, NEVER));
            let mut nodes = model.hosts(self.stream).flat_map(|(reader, _)| {
                model
                    .owner(reader)
                    .nodes_in(span(during.from, during.from).widened(PROMISED, PROMISED))
            });
            if during.from < deadline
                && (nodes.any(|node| strike.strikes(node))
                    || strike.is_severe() && elsewhere.next().is_some())
            {
                // One that struck just before may have held the inbox back from its reader's node.
                let earlier =
                    if strike.maybe.from < since { strike.maybe.from + PROMISED } else { 0 };
                deadline = deadline.max(during.from.max(earlier) + PROMISED);
                let mut stays = owner.stays_in(during.within(span(0, since + FOREWARNED))).iter();
                let is_cut = matches!(strike.fault, Fault::Cut { .. });
                let entered = stays.find(|stay| is_cut && strike.strikes(stay.nodes[1]));
                deadline = deadline.max(entered.map_or(0, |stay| stay.during.from + PROMISED));
            }
        }
        // Where signs of life pass but links do not, nobody is lost, and news has to wait.
        let flaky = model
            .faults
            .cuts(span(since, deadline))
            .filter(|cut| matches!(cut.fault, Fault::Flaky { .. }));
        flaky.map(|cut| cut.maybe.to + PROMISED).fold(deadline, Nanos::max).min(NEVER)
    }
}

/// `deadline`, put off by as long as the process stood still around it.
fn after_waking(running: &Spans, deadline: Nanos) -> Nanos {
    let mut owed = WAKING;
    for ran in running.iter().map(|ran| ran.within(span(deadline - WAKING, NEVER))) {
        if ran.length() >= owed {
            return ran.from + owed;
        }
        owed -= ran.length();
    }
    NEVER
}

//! Promise 13: within 5 s of a hold's being without a peer, every call on it ends and every status
//! shows it. Only limits A and C give it longer, and a longer `give-up`, for which `reports` has the rules.

use super::dependencies::Dependencies;
use super::hindrances::{self, calm, stopped};
use super::limits::{Case, Limit};
use super::stalls::awaiting_verdict;
use super::{Breach, Lateness, Verdict};
use crate::call::{Direction, Failure};
use crate::event::Seconds;
use crate::id::Nanos;
use crate::model::{Asks, Got, Hold, Model, Read, Saw, Write};
use crate::report::Broken;
use crate::span::{MILLISECOND, NEVER, SECOND, Span, Spans, span};

/// A call that is made after the deadline fails within this.
pub const PROMPT: Nanos = SECOND;
/// A process that was paused or frozen at its deadline must be told once it has run for this long.
const WAKING: Nanos = 500 * MILLISECOND;
/// A read waits this long at most for another reader's loan to come back.
const RECALL: Nanos = 2 * SECOND;
const WATCH: &str = "watch for a loss";

/// What one hold must be told.
pub struct Watch<'a> {
    pub row: usize,
    pub writes: Vec<&'a Write>,
    pub reads: Vec<&'a Read>,
    /// From when its reads or writes have no peer left.
    pub calls: Nanos,
    /// From when its status has a loss to show.
    pub looks: Nanos,
    /// When it surely had a peer that did not answer. Only a longer `give-up` needs these.
    pub silences: Vec<Span>,
    /// When any reader last got bytes of the stream.
    pub last_bytes: Nanos,
}

/// One call that could have told of the loss.
struct Chance {
    during: Span,
    since: Nanos,
    what: &'static str,
    caller: usize,
    /// It was answered as if all were well.
    denied: bool,
}

impl Watch<'_> {
    pub fn check(&self, case: &Case) -> Verdict {
        let hold = &case.holds[self.row];
        if self.calls.min(self.looks) >= case.end {
            return Ok(());
        }
        // A TCP client outlives its door, and must then be told by the kernel.
        let watched = if hold.outside { case.end } else { case.owner(hold).dying.min(case.end) };
        // The latest is reported, since a known failure explains only so much lateness.
        let mut worst: Option<(Nanos, Breach)> = None;
        for chance in self.chances(case).filter(|it| it.since < NEVER) {
            let ended = chance.during.to.min(watched).min(hold.closing);
            let is_late = |due: Nanos, patience: Nanos| ended > due.max(patience);
            let (due, patience) = (chance.since + case.given_up(), chance.during.from + PROMPT);
            if !(is_late(due, patience) || chance.denied && chance.during.from > due) {
                continue;
            }
            let (due, patience) = allowance(case, hold, &chance);
            let how = if is_late(due, patience) {
                "was still waiting"
            } else if chance.denied && chance.during.from > due {
                "showed nothing wrong"
            } else {
                continue;
            };
            // An orderly close is no emergency, and its news may wait as any message does.
            let closed = was_closed(case, hold, chance.since);
            let waited = span(chance.since, chance.during.to.min(watched));
            if closed && calm(&before_ending(case, hold, waited), waited).next().is_none() {
                continue;
            }
            let Chance { what, during, caller, since, .. } = chance;
            let untold = if chance.denied { ended.max(during.from) } else { ended };
            if worst.as_ref().is_some_and(|&(latest, _)| latest >= untold) {
                continue;
            }
            let late = Lateness {
                caller,
                during: span(since, untold),
                of_reader: hold.direction == Direction::Read,
                of_watch: what == WATCH,
            };
            let (name, since) = (case.name(hold), Seconds(since));
            let evidence =
                format!("{name} had no peer from {since}, but its {what} {during} {how}");
            let broken = if closed { Broken::Hang } else { Broken::LateError };
            let breach = Breach { broken, at: due, evidence, late: Some(late), written: None };
            worst = Some((untold, breach));
        }
        worst.map_or(Ok(()), |(_, breach)| Err(breach))
    }

    fn chances<'a>(&'a self, model: &'a Model) -> impl Iterator<Item = Chance> + 'a {
        let (hold, since) = (&model.holds[self.row], self.calls);
        let is_shared = model.streams[hold.stream].is_shared();
        let waits = |failure| matches!(failure, Failure::WouldBlock | Failure::TimedOut);
        let writes = self.writes.iter().filter(|_| !hold.outside).map(move |write| Chance {
            during: write.during,
            since,
            what: "write",
            caller: write.process,
            denied: write.failure().is_some_and(waits),
        });
        let mut busy_until = 0;
        let reads = self.reads.iter().filter_map(move |read| {
            let is_queued = read.during.from < busy_until;
            busy_until = read.during.to.max(busy_until);
            // A sharer has to ask the holder. It cannot while its last read or its own move is in the
            // way, and the ending waits for the last bytes, which another may be reading.
            let may_not_know = || {
                is_queued
                    || read.asks == Asks::Readiness
                    || read.during.from < self.last_bytes + PROMPT
                    || model.processes.is_moving(read.process, read.during)
            };
            (read.asks != Asks::SetAside).then(|| Chance {
                during: read.during,
                since,
                what: "read",
                caller: read.process,
                denied: matches!(read.got, Got::Failed(failure) if waits(failure))
                    && !(is_shared && may_not_know()),
            })
        });
        let looks = hold.looks.iter().map(move |look| {
            let showed_close = hold.direction == Direction::Write
                && matches!(look.saw, Saw::Status(it) if it.broken);
            Chance {
                during: look.during,
                since: self.looks,
                what: WATCH,
                caller: look.process,
                denied: look.saw != Saw::Nothing
                    && !look.shows_loss(hold.direction)
                    && !showed_close,
            }
        });
        writes.chain(reads).chain(looks)
    }
}

/// By when the hold must know of the loss, and by when this call must end if that is later.
fn allowance(case: &Case, hold: &Hold, chance: &Chance) -> (Nanos, Nanos) {
    // The descriptor may have been given to a child since.
    let (caller, stream) = (&case.processes.all[chance.caller], &case.streams[hold.stream]);
    let (mut due, mut patience) = (chance.since + case.given_up(), chance.during.from + PROMPT);
    if hold.direction == Direction::Read
        && chance.what != WATCH
        && is_behind_a_loan(case, hold, chance.during.from)
    {
        patience += RECALL;
    }
    // Saved bytes come before the news of a loss, and may be waiting for a verdict.
    for wait in awaiting_verdict(case, stream, span(chance.since, NEVER)).iter() {
        if wait.from < due.max(patience) && case.allows(Limit::CopiesFailed) {
            due = due.max(wait.to.saturating_add(case.given_up()));
        }
    }
    // A later call is served like any other, so overload or a further fault can hold it up.
    if chance.what != WATCH && patience > due {
        let needs = Dependencies::new(case, chance.during).process(caller).stream(stream);
        let further = needs.troubles().into_iter().filter(|it| it.strike.maybe.from > chance.since);
        let further = further.filter(|_| stream.is_shared()).map(|it| it.during.first(1));
        for hindrance in needs.strained().or(&further.collect()).iter() {
            if hindrance.from < patience {
                patience = patience.max(hindrance.to + case.given_up());
            }
        }
    }
    let stopped = stopped(case, caller, span(chance.since, NEVER));
    let (waking, patient) = (after_waking(&stopped, due), after_waking(&stopped, patience));
    if (waking > due || patient > patience) && case.allows(Limit::NotRunning) {
        (waking, patient)
    } else {
        (due, patience)
    }
}

/// Whether another reader had borrowed bytes by `at`, and had neither read on nor closed.
/// A later read that has got bytes shows that the loan is no longer awaited.
fn is_behind_a_loan(model: &Model, hold: &Hold, at: Nanos) -> bool {
    let stream = &model.streams[hold.stream];
    let mut others = stream.readers.iter().filter(|&&row| {
        let other = &model.holds[row];
        other.has_borrowed && other.closed > at && !std::ptr::eq(other, hold)
    });
    let has_bytes = |read: &Read| matches!((read.asks, read.got), (Asks::Bytes(_), Got::Data(_)));
    others.any(|&row| {
        let is_earlier = |read: &&Read| {
            read.hold == row && matches!(read.asks, Asks::Bytes(_)) && read.during.to <= at
        };
        let last = stream.reads.iter().rfind(is_earlier);
        let is_passed = |loan: &Read| {
            let mut later = stream.reads.iter().filter(|it| it.during.from > loan.during.to);
            later.any(|it| has_bytes(it) && it.during.to <= at)
        };
        last.is_some_and(|read| read.borrows && has_bytes(read) && !is_passed(read))
    })
}

/// Whether what left the hold without a peer at `at` was an orderly close.
fn was_closed(model: &Model, hold: &Hold, at: Nanos) -> bool {
    let stream = &model.streams[hold.stream];
    let peers = if hold.direction == Direction::Read { &stream.writers } else { &stream.readers };
    let mut closes =
        model.holds_of(peers).map(|peer| if peer.close_failed { NEVER } else { peer.closed });
    closes.clone().all(|closed| closed <= at) || closes.any(|closed| closed == at)
}

/// What may have held up the news of a close. The ending waits for what other readers were granted.
fn before_ending(model: &Model, hold: &Hold, waited: Span) -> Spans {
    let stream = &model.streams[hold.stream];
    let readers = model.holds_of(&stream.readers).filter(|it| it.closed > waited.from);
    let readers =
        readers.fold(Dependencies::new(model, waited), |all, it| all.process(model.owner(it)));
    hindrances::of_hold(model, hold, waited).or(&readers.hindrances_until_given_up())
}

/// `deadline`, put off by as long as the process stood still around it.
pub fn after_waking(stopped: &Spans, deadline: Nanos) -> Nanos {
    let mut owed = WAKING;
    for ran in stopped.gaps(span(deadline - WAKING, NEVER)).iter() {
        if ran.length() >= owed {
            return ran.from + owed;
        }
        owed -= ran.length();
    }
    NEVER
}

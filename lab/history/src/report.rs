//! What the checker found: broken promises, and the facts that benchmarks report.

use std::collections::BTreeMap;
use std::fmt;

use crate::event::{MoveOutcome, Seconds};
use crate::id::{Nanos, Node, ProcessId};
use crate::record::Record;

#[derive(Clone, Debug, Default)]
pub struct Report {
    pub events: u64,
    /// How many promises were broken.
    pub violation_count: u64,
    /// The same, by the promise's number.
    pub by_promise: BTreeMap<u8, u64>,
    /// How many calls, streams and moves would have broken a promise but for a limit, by its letter.
    pub excused_by_limit: BTreeMap<char, u64>,
    /// How many of the violations match each entry of [`KNOWN_FAILURES`](crate::KNOWN_FAILURES).
    pub by_known_failure: BTreeMap<&'static str, u64>,
    /// The earliest few of each kind, in order of time.
    pub violations: Vec<Violation>,
    /// What looks like a violation, but could be explained by records that were lost.
    pub doubt_count: u64,
    pub doubts: Vec<Violation>,
    pub writes: Vec<WriteFact>,
    pub moves: Vec<MoveFact>,
    pub errors: Vec<ErrorFact>,
    pub touches: Vec<TouchFact>,
}

impl Report {
    /// The earliest few of the violations that match no known failure.
    pub fn unknown_violations(&self) -> impl Iterator<Item = &Violation> {
        self.violations.iter().filter(|violation| violation.known.is_none())
    }

    /// Joins the reports of a history's shards.
    pub(crate) fn merge(parts: Vec<Self>) -> Self {
        let mut all = Self::default();
        all.writes.reserve(parts.iter().map(|part| part.writes.len()).sum());
        for part in parts {
            // Every field is named, so that a new one cannot be forgotten here.
            let Self {
                events,
                violation_count,
                by_promise,
                excused_by_limit,
                by_known_failure,
                violations,
                doubt_count,
                doubts,
                writes,
                moves,
                errors,
                touches,
            } = part;
            all.events += events;
            all.violation_count += violation_count;
            all.doubt_count += doubt_count;
            add_up(&mut all.by_promise, by_promise);
            add_up(&mut all.excused_by_limit, excused_by_limit);
            add_up(&mut all.by_known_failure, by_known_failure);
            all.violations.extend(violations);
            all.doubts.extend(doubts);
            all.writes.extend(writes);
            all.moves.extend(moves);
            all.errors.extend(errors);
            all.touches.extend(touches);
        }
        let earliest = |kept| Findings { kept, ..Findings::default() }.finish().1;
        Self { violations: earliest(all.violations), doubts: earliest(all.doubts), ..all }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub broken: Broken,
    pub at: Nanos,
    /// Names the processes, streams, records, faults and times, as the dump prints them.
    pub evidence: String,
    /// The known failure that it matches.
    pub known: Option<&'static str>,
}

/// The ways to break a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Broken {
    SavedButLost,
    ErrorBeforeSaved,
    SavedWithoutCopy,
    CrashLookedClean,
    Gap,
    Duplicate,
    Reordered,
    Corrupt,
    EarlyEnd,
    AfterEnd,
    Interleaved,
    TwoSharers,
    SetAsideWrongly,
    AcceptedTwice,
    NeverAccepted,
    LateError,
    Hang,
    ErrorWithoutCause,
    Misrouted,
    ErrorNotFinal,
    PartialWrite,
    RefusedButDelivered,
    RanTwice,
    StateChanged,
    ProcessLost,
    WrongMoveOutcome,
    RefusalWithoutCause,
    /// The history contradicts itself, so it proves nothing.
    Malformed,
}

impl Broken {
    /// The promise's number in `docs/guarantees.md`, and what went wrong.
    pub fn promise(self) -> (u8, &'static str) {
        match self {
            Self::Malformed => (0, "the history contradicts itself"),
            Self::SavedButLost => (1, "saved bytes were lost"),
            Self::ErrorBeforeSaved => (1, "an error came in place of saved bytes"),
            Self::SavedWithoutCopy => (2, "a write was saved without its two copies"),
            Self::CrashLookedClean => (3, "a loss looked like a clean close"),
            Self::Gap => (5, "bytes were skipped"),
            Self::Duplicate => (5, "bytes were read twice"),
            Self::Reordered => (5, "bytes were read out of order"),
            Self::Corrupt => (5, "bytes were read that nobody wrote"),
            Self::EarlyEnd => (6, "a stream ended early"),
            Self::AfterEnd => (6, "something followed the end of a stream"),
            Self::Interleaved => (7, "a write was split or merged"),
            Self::TwoSharers => (8, "bytes went to two sharers"),
            Self::SetAsideWrongly => (8, "set-aside bytes were misreported"),
            Self::AcceptedTwice => (9, "a connection was accepted twice"),
            Self::NeverAccepted => (9, "a connection succeeded that nobody accepted"),
            Self::LateError => (13, "a loss was reported late or never"),
            Self::Hang => (14, "something hung"),
            Self::ErrorWithoutCause => (15, "an error had no cause"),
            Self::Misrouted => (16, "something reached the wrong stream"),
            Self::ErrorNotFinal => (17, "a stream resumed after a terminal error"),
            Self::PartialWrite => (18, "part of a write was delivered"),
            Self::RefusedButDelivered => (18, "a refused write or connection was delivered"),
            Self::RanTwice => (19, "a process acted where it does not run"),
            Self::StateChanged => (19, "a move changed a process's state"),
            Self::ProcessLost => (19, "a move lost a process"),
            Self::WrongMoveOutcome => (19, "a move's outcome was misreported"),
            Self::RefusalWithoutCause => (20, "a refusal had no cause"),
        }
    }
}

/// One call to write. A relay's copy of a record is a write of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriteFact {
    pub record: Record,
    /// The writer's label, or 0.
    pub label: u32,
    pub tag: u32,
    pub due: Nanos,
    /// When the record was first due on any stream.
    pub first_due: Nanos,
    /// When the call was made.
    pub called: Nanos,
    /// Where the call was made, and where the last byte was read. For one that was never read, the former twice.
    pub nodes: [Node; 2],
    /// For how much of its wait its writer or its reader was frozen for a move.
    pub frozen: Nanos,
    pub saved: Option<Nanos>,
    /// The call returned an error. With neither this nor `saved`, it never returned.
    pub failed: bool,
    /// When its last byte was read.
    pub read: Option<Nanos>,
    /// For how long before that its stream had delivered nothing, though a write was due and the reader was asking.
    pub standstill: Nanos,
    /// It was read, and the record was written nowhere after that: `read - first_due` is end to end.
    pub last_hop: bool,
    /// Its wait overlaps the span from a request to move its writer or its reader until 100 ms
    /// after that move ended. One that was never read waits for ever, on any of the readers.
    pub meets_move: bool,
    pub redirects: u32,
    /// Its wait overlaps a fault on the node of one of its stream's ends, or the 6 s after it.
    pub touch: Option<Touch>,
}

impl WriteFact {
    /// When its wait ended, if it was both saved and read.
    pub fn delivered(&self) -> Option<Nanos> {
        self.read.filter(|_| self.saved.is_some())
    }
}

/// What a fault struck of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Touch {
    /// A writer, or the only reader.
    End,
    /// One of several readers, so that the inbox may have had to fail over.
    Sharer,
}

/// A fault struck a process with this label at `from`, and what came of it was over by `to`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TouchFact {
    pub label: u32,
    pub from: Nanos,
    pub to: Nanos,
}

/// One request to move a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MoveFact {
    pub process: ProcessId,
    pub label: u32,
    pub source: Node,
    pub target: Node,
    pub due: Nanos,
    pub asked: Nanos,
    pub frozen: Option<Nanos>,
    pub sealed: Option<Nanos>,
    pub buffered: u64,
    pub prepared: Option<Nanos>,
    pub running: Option<Nanos>,
    pub settled: Option<Nanos>,
    /// Missing if the source died first.
    pub ended: Option<(Nanos, MoveOutcome)>,
    /// The process had begun to exit, or may have been dead, when the move ended.
    pub exited: bool,
    /// The process died in this move.
    pub lost: bool,
    /// When a fault first struck the source or the target between `asked` and the move's end.
    pub struck: Option<Nanos>,
    /// A crash of the source or the target that surely came while the move was in flight.
    pub crash: Option<CrashInMove>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CrashInMove {
    pub node: Node,
    pub began: Nanos,
    /// It surely came after the seal, and before the source heard that the move had settled.
    pub sealed: bool,
}

/// A call that a loss ended, or the first status of a descriptor that showed one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ErrorFact {
    pub process: ProcessId,
    pub label: u32,
    pub at: Nanos,
    /// From the fault, less the waits of limits A and C: the process itself stood still, or the stream
    /// waited for a verdict. For a call that was made over 5 s after the fault, its own wait.
    pub delay: Nanos,
}

impl fmt::Display for ErrorFact {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { process, at, delay, .. } = *self;
        write!(f, "{process:?} was told at {}, {} s after the fault", Seconds(at), Seconds(delay))
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (number, summary) = self.broken.promise();
        write!(f, "promise {number}, at {}: {summary}: {}", Seconds(self.at), self.evidence)?;
        self.known.map_or(Ok(()), |name| write!(f, " (the known failure `{name}`)"))
    }
}

/// Violations, doubts and excuses.
#[derive(Default)]
pub(crate) struct Docket {
    violations: Findings,
    doubts: Findings,
    excused: BTreeMap<char, u64>,
}

impl Docket {
    pub fn of(&mut self, doubtful: bool) -> &mut Findings {
        if doubtful { &mut self.doubts } else { &mut self.violations }
    }

    pub fn excuse(&mut self, limit: char) {
        *self.excused.entry(limit).or_default() += 1;
    }

    pub fn merge(&mut self, other: Self) {
        self.violations.merge(other.violations);
        self.doubts.merge(other.doubts);
        add_up(&mut self.excused, other.excused);
    }

    pub fn into_report(self) -> Report {
        let mut report = Report { excused_by_limit: self.excused, ..Report::default() };
        for (&(broken, known), &count) in &self.violations.counts {
            add_up(&mut report.by_promise, [(broken.promise().0, count)]);
            add_up(&mut report.by_known_failure, known.map(|name| (name, count)));
        }
        (report.violation_count, report.violations) = self.violations.finish();
        (report.doubt_count, report.doubts) = self.doubts.finish();
        report
    }
}

/// Collects violations: counts them all, and keeps the earliest of each kind.
#[derive(Default)]
pub(crate) struct Findings {
    counts: BTreeMap<Sort, u64>,
    kept: Vec<Violation>,
}

/// Those that match a known failure are a kind apart, so that they cannot crowd out the others.
type Sort = (Broken, Option<&'static str>);

impl Findings {
    const KEPT_OF_A_KIND: usize = 10;

    pub fn add(&mut self, broken: Broken, at: Nanos, evidence: String) {
        self.push(Violation { broken, at, evidence, known: None });
    }

    pub fn push(&mut self, violation: Violation) {
        *self.counts.entry((violation.broken, violation.known)).or_default() += 1;
        self.kept.push(violation);
        self.prune_if_many();
    }

    fn merge(&mut self, mut other: Findings) {
        add_up(&mut self.counts, other.counts);
        self.kept.append(&mut other.kept);
        self.prune_if_many();
    }

    fn finish(mut self) -> (u64, Vec<Violation>) {
        self.prune();
        self.kept.sort_by_key(|violation| violation.at);
        (self.counts.values().sum(), self.kept)
    }

    fn prune_if_many(&mut self) {
        if self.kept.len() >= 4 * Self::KEPT_OF_A_KIND * self.counts.len() {
            self.prune();
        }
    }

    fn prune(&mut self) {
        self.kept.sort_by_key(|violation| (violation.broken, violation.known, violation.at));
        let (mut last, mut run) = (None, 0);
        self.kept.retain(|violation| {
            let sort = Some((violation.broken, violation.known));
            run = if std::mem::replace(&mut last, sort) == sort { run + 1 } else { 1 };
            run <= Self::KEPT_OF_A_KIND
        });
    }
}

fn add_up<K: Ord>(counts: &mut BTreeMap<K, u64>, more: impl IntoIterator<Item = (K, u64)>) {
    more.into_iter().for_each(|(key, count)| *counts.entry(key).or_default() += count);
}

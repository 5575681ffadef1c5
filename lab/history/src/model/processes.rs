//! Where each process was at each moment, how it moved, and when it died.
//!
//! A process that acts where it does not run is reported here, as the events go by.

use rustc_hash::FxHashMap;

use super::Faults;
use crate::event::{MoveOutcome, MoveRefusal, MoveStep, Seconds};
use crate::id::{MoveId, Nanos, Node, ProcessId};
use crate::report::{Broken, Findings};
use crate::span::{MILLISECOND, NEVER, Span, span};

/// A kill is recorded before it is made. This long after, it surely has been.
const KILL_TAKES: Nanos = 50 * MILLISECOND;

#[derive(Default)]
pub struct Processes {
    pub all: Vec<Process>,
    pub attempts: Vec<Attempt>,
    pub asks: Vec<Ask>,
    rows: FxHashMap<ProcessId, usize>,
    attempt_rows: FxHashMap<MoveId, usize>,
}

pub struct Process {
    pub id: ProcessId,
    pub label: u32,
    pub born: Nanos,
    /// An earlier row.
    pub parent: Option<usize>,
    /// In order, and never empty. A child's begin with its parent's, as its descriptors were there.
    pub stays: Vec<Stay>,
    pub attempts: Vec<usize>,
    pub asks: Vec<usize>,
    pub holds: Vec<usize>,
    pub exiting: Nanos,
    pub killed: Nanos,
    /// It may have been dead from `dying`, and surely was from `died`.
    pub dying: Nanos,
    pub died: Nanos,
    /// When it exited in the middle of opening a stream, which is then lost to the other end.
    pub gave_up_opening: Nanos,
    pub calls_in_progress: u32,
    frozen: bool,
}

/// A process is on one node, or from a seal until its outcome on either of two.
#[derive(Clone, Copy)]
pub struct Stay {
    pub during: Span,
    pub nodes: [Node; 2],
    /// The move in which it is sealed.
    pub attempt: Option<usize>,
}

/// The steps of one move, with `NEVER` for those that it did not reach.
pub struct Attempt {
    pub id: MoveId,
    pub process: usize,
    pub source: Node,
    pub target: Node,
    pub buffered: u64,
    pub begun: Nanos,
    pub frozen: Nanos,
    pub sealed: Nanos,
    pub prepared: Nanos,
    pub source_asked: Nanos,
    pub given_up: Nanos,
    pub running: Nanos,
    pub thawed: Nanos,
    pub discarded: Nanos,
    pub settled: Nanos,
    /// When its source reported the outcome. If it never did, when the next move began.
    pub ended: Nanos,
    state: u64,
}

/// A request to move.
pub struct Ask {
    pub process: usize,
    pub source: Node,
    pub target: Node,
    pub due: Nanos,
    pub during: Span,
    pub attempt: Option<usize>,
    /// With the node that recorded it.
    pub outcome: Option<(MoveOutcome, Node)>,
    tag: u64,
}

impl Processes {
    /// The process's row, made on `node` if this is the first word of it.
    pub fn row(&mut self, id: ProcessId, at: Nanos, node: Node) -> usize {
        let row = match self.rows.get(&id) {
            Some(&row) => row,
            None => self.add(id, at, node),
        };
        self.rows.entry(id).or_insert(row);
        // The harness may speak of a process before the process does.
        if let [only] = &mut self.all[row].stays[..]
            && only.nodes[0] == Node::OUTSIDE
        {
            only.nodes = [node; 2];
        }
        row
    }

    /// A row that no id leads to.
    pub fn add(&mut self, id: ProcessId, born: Nanos, node: Node) -> usize {
        self.all.push(Process {
            id,
            label: 0,
            born,
            parent: None,
            stays: vec![Stay { during: span(born, NEVER), nodes: [node; 2], attempt: None }],
            attempts: Vec::new(),
            asks: Vec::new(),
            holds: Vec::new(),
            exiting: NEVER,
            killed: NEVER,
            dying: NEVER,
            died: NEVER,
            gave_up_opening: NEVER,
            calls_in_progress: 0,
            frozen: false,
        });
        self.all.len() - 1
    }

    pub fn spawn(&mut self, parent: usize, child: ProcessId, since: Nanos, at: Nanos) -> usize {
        let stays = self.all[parent].stays_in(span(since, at)).to_vec();
        let row = self.row(child, at, self.all[parent].node());
        self.all[row].parent = Some(parent).filter(|&parent| parent < row);
        if self.all[row].attempts.is_empty() && !stays.is_empty() {
            self.all[row].stays = stays;
        }
        row
    }

    /// A row that goes where the process did until `closed`, and stays there. `None` if it never left.
    pub fn leave_remains(&mut self, row: usize, since: Nanos, close: Span) -> Option<usize> {
        let (process, closed) = (&self.all[row], close.from);
        let (id, mut stays) = (process.id, process.stays_in(span(since, closed)).to_vec());
        let last = stays.last_mut().filter(|last| last.during.to != NEVER)?;
        last.during.to = NEVER;
        // A close that is made during a move may be carried out on either of its nodes.
        if let Some(stay) = process.stays_in(close).last().filter(|_| close.to != NEVER)
            && !last.nodes.contains(&stay.nodes[0])
        {
            last.nodes[1] = stay.nodes[0];
        }
        let remains = self.add(id, closed, last.nodes[0]);
        self.all[remains].stays = stays;
        Some(remains)
    }

    /// The process makes a call or gets a result on `node`.
    pub fn acts(&self, row: usize, at: Nanos, node: Node, faults: &Faults, found: &mut Findings) {
        let process = &self.all[row];
        let wrong = if process.node() != node {
            format!("it runs on {:?}", process.node())
        } else if process.frozen {
            "its state had been saved for a move".to_owned()
        } else if at > process.killed + KILL_TAKES {
            format!("it was killed at {}", Seconds(process.killed))
        } else if let Some(crash) = faults.crash(node, process.arrived()) {
            format!("it died in the crash at {}", Seconds(crash.surely.from))
        } else {
            return;
        };
        found.add(Broken::RanTwice, at, format!("{:?} acted on {node:?}, but {wrong}", process.id));
    }

    pub fn ask(&mut self, process: usize, tag: u64, target: Node, due: Nanos, at: Nanos) {
        let (source, during) = (self.all[process].node(), span(at, NEVER));
        self.all[process].asks.push(self.asks.len());
        let (attempt, outcome) = (None, None);
        self.asks.push(Ask { process, source, target, due, during, attempt, outcome, tag });
    }

    /// False if no such request is open.
    pub fn end(&mut self, row: usize, tag: u64, outcome: (MoveOutcome, Node), at: Nanos) -> bool {
        let open = |&&ask: &&usize| self.asks[ask].tag == tag && self.asks[ask].outcome.is_none();
        let Some(&ask) = self.all[row].asks.iter().rev().find(open) else { return false };
        self.asks[ask].outcome = Some(outcome);
        self.asks[ask].during.to = at;
        // Of two requests for one target, the attempt was the other's if this one was turned away.
        let turned_away = matches!(
            outcome.0,
            MoveOutcome::Refused(MoveRefusal::AlreadyMoving | MoveRefusal::NoSuchProcess)
        );
        if turned_away && let Some(other) = self.unbegun(row, self.asks[ask].target) {
            self.asks[other].attempt = self.asks[ask].attempt.take();
        }
        if let Some(attempt) = self.asks[ask].attempt {
            self.attempts[attempt].ended = at;
        }
        true
    }

    pub fn begin(&mut self, process: usize, id: MoveId, [source, target]: [Node; 2], at: Nanos) {
        let row = self.attempts.len();
        if let Some(ask) = self.unbegun(process, target) {
            self.asks[ask].attempt = Some(row);
        }
        if let Some(&last) = self.all[process].attempts.last() {
            self.attempts[last].ended = self.attempts[last].ended.min(at);
        }
        self.attempt_rows.insert(id, row);
        self.all[process].attempts.push(row);
        self.attempts.push(Attempt {
            id,
            process,
            source,
            target,
            buffered: 0,
            begun: at,
            frozen: NEVER,
            sealed: NEVER,
            prepared: NEVER,
            source_asked: NEVER,
            given_up: NEVER,
            running: NEVER,
            thawed: NEVER,
            discarded: NEVER,
            settled: NEVER,
            ended: NEVER,
            state: 0,
        });
    }

    pub fn attempt(&self, id: MoveId) -> Option<&Attempt> {
        self.attempt_rows.get(&id).map(|&row| &self.attempts[row])
    }

    /// The process's moves that began in `window`, and the last one before it.
    pub fn attempts_in<'a>(
        &'a self,
        process: &'a Process,
        window: Span,
    ) -> impl Iterator<Item = &'a Attempt> {
        let begun_by = |at| process.attempts.partition_point(|&row| self.attempts[row].begun <= at);
        let last = begun_by(window.to);
        let first = begun_by(window.from).min(last).saturating_sub(1);
        process.attempts[first..last].iter().map(|&row| &self.attempts[row])
    }

    /// Whether a move of the process was under way at some time in `window`.
    pub fn is_moving(&self, row: usize, window: Span) -> bool {
        self.attempts_in(&self.all[row], window).any(|it| span(it.begun, it.ended).meets(window))
    }

    /// The requests to move the process that were made in `window`, and the last few before it. One
    /// can be open on the process's old node and one on its new, and refusals are brief.
    pub fn asks_in<'a>(
        &'a self,
        process: &'a Process,
        window: Span,
    ) -> impl Iterator<Item = &'a Ask> {
        let made_by = |at| process.asks.partition_point(|&row| self.asks[row].during.from <= at);
        let last = made_by(window.to);
        let first = made_by(window.from).min(last).saturating_sub(4);
        process.asks[first..last].iter().rev().map(|&row| &self.asks[row])
    }

    pub fn step(&mut self, id: MoveId, step: MoveStep, at: Nanos, on: Node, found: &mut Findings) {
        let Some(&row) = self.attempt_rows.get(&id) else {
            return found.add(Broken::Malformed, at, format!("{id:?} is {step:?} but never began"));
        };
        let attempt = &mut self.attempts[row];
        let process = &mut self.all[attempt.process];
        let mut wrong = |broken, why: &str| {
            found.add(
                broken,
                at,
                format!("{:?} is {step:?} on {on:?} in {id:?}, {why}", process.id),
            );
        };
        let decided = attempt.running.min(attempt.thawed) != NEVER;
        match step {
            MoveStep::Running { .. } | MoveStep::Thawed if decided => {
                wrong(Broken::RanTwice, "though that move had already let it run");
            }
            MoveStep::Running { state } => {
                if on != attempt.target || !process.frozen {
                    wrong(Broken::RanTwice, "which has another target or never stopped it");
                } else if state != attempt.state {
                    wrong(Broken::StateChanged, &format!("but {} was saved", attempt.state));
                }
                (attempt.running, process.frozen) = (at, false);
                process.enter([on; 2], None, at);
            }
            MoveStep::Thawed => {
                if attempt.given_up != NEVER {
                    wrong(Broken::RanTwice, "though the source had given it up");
                }
                (attempt.thawed, process.frozen) = (at, false);
                process.enter([attempt.source; 2], None, at);
            }
            // A save that finishes after its move was called off changes nothing.
            MoveStep::Frozen { .. } | MoveStep::Sealed { .. } if decided => {}
            MoveStep::Frozen { state } => {
                if on != process.node() {
                    wrong(Broken::RanTwice, "where it does not run");
                }
                (attempt.frozen, attempt.state, process.frozen) = (at, state, true);
            }
            MoveStep::Sealed { buffered } => {
                (attempt.sealed, attempt.buffered) = (at, buffered);
                process.enter([attempt.source, attempt.target], Some(row), at);
            }
            MoveStep::Prepared => attempt.prepared = attempt.prepared.min(at),
            MoveStep::Asked if on == attempt.source => attempt.source_asked = at,
            MoveStep::Committed | MoveStep::Departed => attempt.given_up = attempt.given_up.min(at),
            MoveStep::Discarded => attempt.discarded = at,
            MoveStep::Settled => attempt.settled = at,
            MoveStep::Asked | MoveStep::Begun { .. } => {}
        }
    }

    /// Works out who died when, once all the faults are known.
    pub fn finish(&mut self, faults: &Faults) {
        for process in &mut self.all {
            let crash = |node, since| {
                let crash = faults.crash(node, since);
                crash.map_or(span(NEVER, NEVER), |crash| span(crash.maybe.from, crash.surely.from))
            };
            let attempts = process.attempts.iter().map(|&row| &self.attempts[row]);
            let death = match attempts.rev().find(|attempt| attempt.is_in_doubt()) {
                None => crash(process.node(), process.arrived()),
                Some(attempt) => {
                    let source = crash(attempt.source, attempt.begun);
                    let target = crash(attempt.target, attempt.begun);
                    // Until the seal it serves its streams on the source, whatever the target does.
                    let target = span(target.from, target.to.max(attempt.sealed));
                    if attempt.discarded != NEVER && attempt.given_up != NEVER {
                        source.min(target)
                    } else if attempt.discarded != NEVER {
                        source
                    } else if attempt.given_up != NEVER {
                        target
                    } else if attempt.prepared == NEVER {
                        source
                    } else {
                        source.max(target)
                    }
                }
            };
            process.dying = death.from.min(process.killed);
            process.died = death.to.min(process.killed + KILL_TAKES).min(NEVER);
        }
    }

    fn unbegun(&self, process: usize, target: Node) -> Option<usize> {
        let waits =
            |ask: &Ask| ask.target == target && ask.attempt.is_none() && ask.outcome.is_none();
        // A request that went to a node which then died is never answered, so the latest is likelier.
        self.all[process].asks.iter().rev().copied().find(|&ask| waits(&self.asks[ask]))
    }
}

impl Process {
    /// Where it runs, or last ran.
    pub fn node(&self) -> Node {
        self.stays[self.stays.len() - 1].nodes[0]
    }

    pub fn stays_in(&self, window: Span) -> &[Stay] {
        let first = self.stays.partition_point(|stay| stay.during.to < window.from);
        let count = self.stays[first..].partition_point(|stay| stay.during.from <= window.to);
        &self.stays[first..first + count]
    }

    pub fn nodes_in(&self, window: Span) -> impl Iterator<Item = Node> + Clone + '_ {
        self.stays_in(window).iter().flat_map(Stay::nodes)
    }

    fn arrived(&self) -> Nanos {
        self.stays[self.stays.len() - 1].during.from.max(self.born)
    }

    fn enter(&mut self, nodes: [Node; 2], attempt: Option<usize>, at: Nanos) {
        let last = self.stays.len() - 1;
        self.stays[last].during.to = at;
        self.stays.push(Stay { during: span(at, NEVER), nodes, attempt });
    }
}

impl Stay {
    pub fn nodes(&self) -> impl Iterator<Item = Node> + Clone + '_ {
        self.nodes[..if self.nodes[0] == self.nodes[1] { 1 } else { 2 }].iter().copied()
    }
}

impl Attempt {
    /// It was sealed, and the process never ran again.
    pub fn is_in_doubt(&self) -> bool {
        self.sealed != NEVER && self.stopped().to == NEVER
    }

    /// While the process could not act.
    pub fn stopped(&self) -> Span {
        span(self.frozen, self.running.min(self.thawed))
    }
}

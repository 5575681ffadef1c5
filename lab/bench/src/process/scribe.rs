//! A node's part of the history. Until the harness has opened one, nothing is recorded.

use std::cell::RefCell;
use std::io;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use bytes::Bytes;
use driftline_core::{CallError, CallId, Placement, ProcessId, Reply, Request};
use driftline_history::{Correction, MoveStep, Nanos, Node, RecordId, Recorder, What};
use driftline_node::Identity;
use driftline_node::program::{Context, Launch, Program, Step};
use driftline_transcript as transcript;
use serde::{Deserialize, Serialize};

use super::{decode, encode};

/// Most nodes never record a history, and must not keep much for one.
const EARLY_PLACEMENTS_MAX: usize = 256;

/// Tells a node, or a thread of the harness, which file to record in.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    pub node: Node,
    /// Unique in the run, and below `Numbering::MAKERS_MAX`.
    pub maker: u32,
}

/// One file of the history.
pub struct Recording {
    recorder: Recorder,
    pub numbering: Numbering,
}

/// Makes records' ids, which hold their maker, a serial number, and whether the record is a probe.
#[derive(Serialize, Deserialize)]
pub struct Numbering {
    maker: u32,
    made: u64,
}

pub(super) struct Scribe {
    cluster_dir: PathBuf,
    recording: RefCell<Option<Recording>>,
    /// A restarted node may be given copies to keep before the harness has opened its history.
    early_placements: RefCell<Vec<What>>,
}

/// A program that opens its node's history, and exits.
pub(super) struct Opener;

impl Assignment {
    pub fn launch(&self) -> Launch {
        let command = "open the history".to_owned();
        Launch { kind: Opener::KIND.to_owned(), command, arguments: encode(self) }
    }

    pub fn open(&self, archive: &Path) -> io::Result<Recording> {
        let path = archive.join(format!("{}-{:?}", self.maker, self.node));
        let recorder = Recorder::create(&path, self.node)?;
        Ok(Recording { recorder, numbering: Numbering::of(self.maker) })
    }
}

impl Recording {
    pub fn record(&mut self, what: &What) -> Nanos {
        self.recorder.record(what)
    }

    pub fn record_at(&mut self, at: Nanos, what: &What) {
        self.recorder.record_at(at, what);
    }
}

impl Numbering {
    const SERIAL_BITS: u32 = 27;
    pub const MAKERS_MAX: u32 = 1 << (RecordId::BITS - Self::SERIAL_BITS - 1);

    pub fn of(maker: u32) -> Self {
        Self { maker, made: 0 }
    }

    /// Repeats after 134 million, which is more than a history can hold of one node.
    pub fn next(&mut self, probe: bool) -> RecordId {
        self.made = (self.made + 1) % (1 << Self::SERIAL_BITS);
        RecordId((u64::from(self.maker) << Self::SERIAL_BITS | self.made) << 1 | u64::from(probe))
    }

    pub fn is_probe(record: RecordId) -> bool {
        record.0 & 1 == 1
    }
}

impl Scribe {
    pub fn new(cluster_dir: &Path) -> Self {
        Self {
            cluster_dir: cluster_dir.to_owned(),
            recording: RefCell::default(),
            early_placements: RefCell::default(),
        }
    }

    pub fn is_recording(&self) -> bool {
        self.recording.borrow().is_some()
    }

    pub fn record(&self, what: impl FnOnce() -> What) {
        if let Some(recording) = &mut *self.recording.borrow_mut() {
            recording.record(&what());
        }
    }

    /// `None` if nothing is recorded.
    pub fn record_id(&self, probe: bool) -> Option<RecordId> {
        self.recording.borrow_mut().as_mut().map(|recording| recording.numbering.next(probe))
    }

    pub fn observe_placement(&self, placement: Placement, recruit: Option<Identity>) {
        let recruit = |_| recruit.map_or(Node::OUTSIDE, |node| number(&node.name));
        let what = || What::Placement(transcript::placement(placement, recruit));
        let mut early = self.early_placements.borrow_mut();
        if self.is_recording() {
            self.record(what);
        } else if early.len() < EARLY_PLACEMENTS_MAX {
            early.push(what());
        }
    }

    pub fn observe(&self, process: ProcessId, step: Step) {
        let (id, step) = match step {
            Step::Begun(id, target) => (id, MoveStep::Begun { target: number(&target.name) }),
            Step::Frozen(id, state) => (id, MoveStep::Frozen { state }),
            Step::Arrived(id, state) => (id, MoveStep::Running { state }),
            Step::Thawed(id) => (id, MoveStep::Thawed),
            Step::Departed(id) => (id, MoveStep::Departed),
            Step::Discarded(id) => (id, MoveStep::Discarded),
            Step::Move(id, step) => (id, transcript::move_step(step, |_| Node::OUTSIDE)),
            Step::Started | Step::Restored(_) | Step::Exited | Step::Killed => return,
        };
        let (process, id) = (transcript::process(process), transcript::move_id(id));
        self.record(|| What::MoveStep { process, id, step });
    }
}

/// The nodes of a local cluster are named `n0`, `n1` and so on.
pub(super) fn number(name: &str) -> Node {
    name.strip_prefix('n').and_then(|digits| digits.parse().ok()).map_or(Node::OUTSIDE, Node)
}

impl Opener {
    pub const KIND: &str = "lab-history";

    /// Opens the file here, and not in `start`, so that a failure is the launch's reply.
    pub fn launch(arguments: Bytes, scribe: Rc<Scribe>) -> Result<Box<dyn Program>, String> {
        let assignment: Assignment = decode(&arguments)?;
        let (dir, clock) = (history_in(&scribe.cluster_dir), clock_in(&scribe.cluster_dir));
        let failed = |error| format!("cannot record in {}: {error}", dir.display());
        if clock.exists() {
            Correction::open(&clock).map_err(failed)?.adopt();
        }
        scribe.recording.replace(Some(assignment.open(&dir).map_err(failed)?));
        scribe.early_placements.take().into_iter().for_each(|what| scribe.record(|| what));
        Ok(Box::new(Self))
    }
}

impl Program for Opener {
    fn start(&mut self, cx: &mut Context) {
        cx.call(Request::Exit);
    }

    fn completed(&mut self, _: &mut Context, _: CallId, _: Result<Reply, CallError>) {}
}

/// Where the nodes of one machine record.
pub fn history_in(cluster_dir: &Path) -> PathBuf {
    cluster_dir.join("history")
}

/// Holds the correction to their clock, if the harness is on another machine.
pub fn clock_in(cluster_dir: &Path) -> PathBuf {
    cluster_dir.join("clock")
}

//! One fault, from its first instant until it is undone, and its place in the history.
//!
//! Each has a thread of its own. So it lands when it is due, whatever the harness is doing, and a
//! slow restart delays nothing else.

use std::sync::mpsc;
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use driftline_cluster::{Cluster, ClusterError, Cut, Traffic};
use driftline_history::{Fault, Nanos, Node, Nodes, What, now};

use crate::process::Recording;
use crate::site::Site;

/// What is done, and to which nodes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Blow {
    Kill(usize),
    Pause(usize),
    Cut(Cut),
    /// The etcd members that sit with these nodes.
    Arbiter(Vec<usize>),
}

/// From just before a fault struck until just before it was undone.
#[derive(Clone, Debug)]
pub struct Outage {
    pub what: String,
    pub from: Nanos,
    pub to: Nanos,
}

/// What all strikes share.
pub(super) struct Stage {
    pub site: Site,
    pub history: Mutex<Recording>,
}

/// Dropping it undoes the fault.
pub(super) struct Strike {
    pub blow: Blow,
    /// The fault ends early when this is dropped.
    hold: Option<mpsc::Sender<()>>,
    thread: Option<JoinHandle<Result<Outage, ClusterError>>>,
}

impl Strike {
    pub fn start(
        stage: &Arc<Stage>,
        id: u32,
        blow: Blow,
        at: Nanos,
        lasts: Option<Duration>,
    ) -> Self {
        let (hold, released) = mpsc::channel();
        let (stage, struck) = (Arc::clone(stage), blow.clone());
        let live = move || {
            thread::sleep(Duration::from_nanos(at.saturating_sub(now())));
            let (fault, from) = (struck.as_fault(), now());
            struck.apply(stage.cluster())?;
            stage.record(&What::Struck { id, fault, began: from });

            let _ = released.recv_timeout(lasts.unwrap_or(Duration::MAX));

            let to = now();
            struck.undo(stage.cluster())?;
            stage.record(&What::Healed { id, began: to });
            Ok(Outage { what: struck.describe(), from, to })
        };
        Self { blow, hold: Some(hold), thread: Some(thread::spawn(live)) }
    }

    pub fn end_early(&mut self) {
        self.hold = None;
    }

    /// Says, once, that the fault has been undone, or else why it could not be carried out.
    pub fn outcome(&mut self) -> Result<Option<Outage>, ClusterError> {
        let finished = self.thread.take_if(|thread| thread.is_finished());
        finished.map(|thread| thread.join().expect("a strike does not panic")).transpose()
    }
}

impl Stage {
    pub fn cluster(&self) -> &Cluster {
        self.site.cluster().expect("a workload with faults is refused on other machines")
    }

    pub fn record(&self, what: &What) {
        self.history.lock().expect("recording does not panic").record(what);
    }
}

impl Blow {
    pub fn victims(&self) -> &[usize] {
        match self {
            Self::Kill(victim) | Self::Pause(victim) | Self::Cut(Cut::Between { victim, .. }) => {
                std::slice::from_ref(victim)
            }
            Self::Cut(Cut::Apart { victims, .. }) | Self::Arbiter(victims) => victims,
        }
    }

    fn apply(&self, cluster: &Cluster) -> Result<(), ClusterError> {
        match self {
            Self::Kill(node) => cluster.kill(*node),
            Self::Pause(node) => cluster.pause(*node),
            Self::Cut(cut) => cluster.cut(cut, Traffic::All)?,
            Self::Arbiter(_) => cluster.kill_arbiter(),
        }
        Ok(())
    }

    fn undo(&self, cluster: &Cluster) -> Result<(), ClusterError> {
        match self {
            Self::Kill(node) => cluster.restart(*node)?,
            Self::Pause(node) => cluster.resume(*node),
            Self::Cut(cut) => cluster.heal(cut, Traffic::All)?,
            Self::Arbiter(_) => cluster.restart_arbiter()?,
        }
        Ok(())
    }

    fn describe(&self) -> String {
        let kind = match self {
            Self::Kill(_) => "kill",
            Self::Pause(_) => "pause",
            Self::Arbiter(_) => return "kill the arbiter".to_owned(),
            Self::Cut(Cut::Apart { .. }) => "cut off",
            Self::Cut(Cut::Between { victim, other, .. }) => {
                return format!("cut n{victim} from n{other}");
            }
        };
        match self.victims() {
            [victim] => format!("{kind} n{victim}"),
            victims => format!("{kind} {} nodes", victims.len()),
        }
    }

    fn as_fault(&self) -> Fault {
        let node = |&index: &usize| Node(index as u32);
        let victims = || self.victims().iter().map(node).collect();
        match *self {
            Self::Kill(victim) => Fault::Crash(node(&victim)),
            Self::Pause(victim) => Fault::Pause(node(&victim)),
            Self::Arbiter(_) => Fault::ArbiterOut(Nodes::All),
            Self::Cut(Cut::Apart { one_way, .. }) => {
                Fault::Cut { from: Nodes::Only(victims()), to: Nodes::AllBut(victims()), one_way }
            }
            Self::Cut(Cut::Between { other, one_way, .. }) => Fault::Cut {
                from: Nodes::Only(victims()),
                to: Nodes::Only(vec![node(&other)]),
                one_way,
            },
        }
    }
}

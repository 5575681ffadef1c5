//! One fault, from its first instant until it is undone, and its place in the history.
//!
//! Each has a thread of its own. So it lands when it is due, whatever the harness is doing, and a
//! slow restart delays nothing else.

use std::sync::mpsc;
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use driftline_cluster::ZONES;
use driftline_faults::{Cluster, Cut, FaultError, Impairment, Starvation, Traffic};
use driftline_history::{Fault, Nanos, Node, Nodes, What, now};

use crate::process::Recording;
use crate::site::Site;
use crate::workload::FaultKind;

/// Up to this, losing packets is no fault, and excuses only delay.
const SLOW_LOSS_PERCENT_MAX: f64 = 5.0;
/// What surely crosses a wrong MTU in one packet, with room for every header.
const SMALL_FRAME_BYTES: u32 = 600;

/// What is done, and to which nodes.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum Blow {
    Kill(usize),
    Pause(usize),
    Cut(Cut, Traffic),
    /// With a time, those of each zone share a link whose queues hold that much.
    Slow(Vec<usize>, Impairment, Option<Duration>),
    /// With this many rivals for their core.
    Starve(Vec<usize>, u32),
    /// The etcd members that sit with these nodes.
    Arbiter(Vec<usize>),
}

/// From just before a fault struck until just before it was undone.
#[derive(Clone, Debug)]
pub struct Outage {
    pub what: String,
    pub from: Nanos,
    pub to: Nanos,
    /// The nodes that it silenced for the others. Slowing or starving them does not.
    pub silenced: Vec<u32>,
    /// Their runs ended with it.
    pub killed: bool,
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
    thread: Option<JoinHandle<Result<Outage, FaultError>>>,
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
            let starvation = struck.apply(stage.cluster())?;
            stage.record(&What::Struck { id, fault, began: from });

            let _ = released.recv_timeout(lasts.unwrap_or(Duration::MAX));

            let to = now();
            drop(starvation);
            struck.undo(stage.cluster())?;
            stage.record(&What::Healed { id, began: to });
            Ok(Outage {
                what: struck.describe(),
                from,
                to,
                silenced: struck.silenced(),
                killed: matches!(struck, Blow::Kill(_)),
            })
        };
        Self { blow, hold: Some(hold), thread: Some(thread::spawn(live)) }
    }

    pub fn end_early(&mut self) {
        self.hold = None;
    }

    /// Says, once, that the fault has been undone, or else why it could not be carried out.
    pub fn outcome(&mut self) -> Result<Option<Outage>, FaultError> {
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
            Self::Kill(victim)
            | Self::Pause(victim)
            | Self::Cut(Cut::Between { victim, .. }, _) => std::slice::from_ref(victim),
            Self::Cut(Cut::Apart { victims, .. }, _)
            | Self::Arbiter(victims)
            | Self::Slow(victims, ..)
            | Self::Starve(victims, _) => victims,
        }
    }

    fn silenced(&self) -> Vec<u32> {
        match self.as_fault() {
            Fault::Overload(_) | Fault::Slow { .. } | Fault::ArbiterOut(_) => Vec::new(),
            _ => self.victims().iter().map(|&node| node as u32).collect(),
        }
    }

    /// Whether its victims are spared a fault of this kind. A slow or starved node may still fail.
    pub fn excludes(&self, kind: FaultKind) -> bool {
        match self {
            Self::Slow(..) => kind == FaultKind::Slow,
            Self::Starve(..) => kind == FaultKind::Starve,
            _ => !matches!(kind, FaultKind::Slow | FaultKind::Starve),
        }
    }

    /// Starvation is undone by dropping what is returned.
    fn apply(&self, cluster: &Cluster) -> Result<Option<Starvation>, FaultError> {
        match self {
            Self::Kill(node) => cluster.kill(*node),
            Self::Pause(node) => cluster.pause(*node),
            Self::Cut(cut, traffic) => cluster.cut(cut, *traffic)?,
            Self::Arbiter(_) => cluster.kill_arbiter(),
            Self::Slow(nodes, how, None) => {
                nodes.iter().try_for_each(|&it| cluster.impair(it, *how))?
            }
            Self::Slow(nodes, how, Some(queue)) => (0..ZONES).try_for_each(|zone| {
                let within = nodes.iter().copied().filter(|node| node % ZONES == zone);
                cluster.impair_together(&Vec::from_iter(within), *how, *queue)
            })?,
            Self::Starve(nodes, rivals) => return cluster.starve(nodes, *rivals).map(Some),
        }
        Ok(None)
    }

    fn undo(&self, cluster: &Cluster) -> Result<(), FaultError> {
        match self {
            Self::Kill(node) => cluster.restart(*node)?,
            Self::Pause(node) => cluster.resume(*node),
            Self::Cut(cut, traffic) => cluster.heal(cut, *traffic)?,
            Self::Arbiter(_) => cluster.restart_arbiter()?,
            Self::Slow(nodes, ..) => {
                nodes.iter().try_for_each(|&node| cluster.impair(node, Impairment::default()))?
            }
            Self::Starve(..) => {}
        }
        Ok(())
    }

    fn describe(&self) -> String {
        let whom = match self.victims() {
            [victim] => format!("n{victim}"),
            victims => format!("{} nodes", victims.len()),
        };
        let only = match self {
            Self::Cut(_, Traffic::Links) => ", for links alone",
            Self::Cut(_, Traffic::Large) => ", for large packets alone",
            _ => "",
        };
        match self {
            Self::Kill(_) => format!("kill {whom}"),
            Self::Pause(_) => format!("pause {whom}"),
            Self::Arbiter(_) => "kill the arbiter".to_owned(),
            Self::Cut(Cut::Apart { .. }, _) => format!("cut off {whom}{only}"),
            Self::Cut(Cut::Between { other, .. }, _) => format!("cut {whom} from n{other}{only}"),
            Self::Slow(..) => format!("slow the links of {whom}"),
            Self::Starve(..) => format!("starve {whom}"),
        }
    }

    fn as_fault(&self) -> Fault {
        let node = |&index: &usize| Node(index as u32);
        let victims = || self.victims().iter().map(node).collect();
        let from = Nodes::Only(victims());
        let (to, one_way, traffic) = match *self {
            Self::Kill(victim) => return Fault::Crash(node(&victim)),
            Self::Pause(victim) => return Fault::Pause(node(&victim)),
            Self::Arbiter(_) => return Fault::ArbiterOut(Nodes::All),
            Self::Starve(..) => return Fault::Overload(from),
            Self::Slow(_, how, _) if how.loss_percent > SLOW_LOSS_PERCENT_MAX => {
                return Fault::Flaky { from, to: Nodes::All };
            }
            Self::Slow(..) => return Fault::Slow { from, to: Nodes::All },
            Self::Cut(Cut::Apart { one_way, .. }, traffic) => {
                (Nodes::AllBut(victims()), one_way, traffic)
            }
            Self::Cut(Cut::Between { other, one_way, .. }, traffic) => {
                (Nodes::Only(vec![node(&other)]), one_way, traffic)
            }
        };
        match traffic {
            Traffic::All => Fault::Cut { from, to, one_way },
            Traffic::Links => Fault::DataCut { from, to, one_way, passes: 0 },
            Traffic::Large => Fault::DataCut { from, to, one_way, passes: SMALL_FRAME_BYTES },
        }
    }
}

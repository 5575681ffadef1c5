//! One fault, from its first instant until it is undone, and its place in the history.
//!
//! Each has a thread of its own. So it lands when it is due, whatever the harness is doing, and a
//! slow restart delays nothing else.

use std::sync::mpsc;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use driftline_cluster::{Cluster, ClusterError, Cut, Impairment, Starvation, Traffic};
use driftline_history::{Fault, Nanos, Node, Nodes, What, now};

use super::programs::Stopped;
use super::quorum::Quorum;
use crate::outage::Outage;
use crate::process::Recording;
use crate::site::Site;
use crate::workload::FaultKind;

/// Up to this, losing packets is no fault, and excuses only delay.
const SLOW_LOSS_PERCENT_MAX: f64 = 5.0;
/// What surely crosses a wrong MTU in one packet, with room for every header.
const SMALL_FRAME_BYTES: u32 = 1_000;
/// Added to a fault's number, for a second one that it has brought about.
const AFTERMATH: u32 = 1 << 31;

/// What is done, and to which nodes.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum Injection {
    Kill(usize),
    Pause(usize),
    Cut(Cut, Traffic),
    Slow(Vec<usize>, Impairment),
    /// With this many rivals for their core.
    Starve(Vec<usize>, u32),
    /// The etcd members that sit with these nodes.
    Arbiter(Vec<usize>),
}

/// What all strikes share.
pub(super) struct Stage {
    pub site: Site,
    history: Mutex<Recording>,
    quorum: Mutex<Quorum>,
    has_real_processes: bool,
}

/// Dropping it undoes the fault.
pub(super) struct Strike {
    pub injection: Injection,
    /// The fault ends early when this is dropped.
    hold: Option<mpsc::Sender<()>>,
    thread: Option<JoinHandle<Result<Outage, ClusterError>>>,
}

impl Strike {
    pub fn start(
        stage: &Arc<Stage>,
        id: u32,
        injection: Injection,
        at: Nanos,
        lasts: Option<Duration>,
    ) -> Self {
        let (hold, released) = mpsc::channel();
        let (stage, struck) = (Arc::clone(stage), injection.clone());
        let live = move || {
            thread::sleep(Duration::from_nanos(at.saturating_sub(now())));
            let (fault, from) = (struck.as_fault(), now());
            stage.quorum().strike(&struck.silenced());
            let programs = struck.strike_programs(&stage);
            let starvation = struck.apply(stage.cluster())?;
            stage.record(&What::Struck { id, fault, began: from });

            let _ = released.recv_timeout(lasts.unwrap_or(Duration::MAX));

            let to = now();
            drop((programs, starvation));
            struck.undo(&stage, id)?;
            stage.quorum().heal(&struck.silenced());
            stage.record(&What::Healed { id, began: to });
            Ok(Outage { what: struck.describe(), from, to })
        };
        Self { injection, hold: Some(hold), thread: Some(thread::spawn(live)) }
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
    pub fn new(site: Site, history: Recording, has_real_processes: bool) -> Self {
        let members = site.members() as usize;
        let generation = site.cluster().filter(|_| members > 0).and_then(Cluster::generation);
        let quorum = Mutex::new(Quorum::new(members, generation));
        Self { site, history: Mutex::new(history), quorum, has_real_processes }
    }

    pub fn cluster(&self) -> &Cluster {
        self.site.cluster().expect("a workload with faults is refused on other machines")
    }

    pub fn record(&self, what: &What) {
        self.history.lock().expect("recording does not panic").record(what);
    }

    fn quorum(&self) -> MutexGuard<'_, Quorum> {
        self.quorum.lock().expect("counting does not panic")
    }

    /// For when a member that the fault `id` killed votes again, which may be in a new generation.
    fn note_forgetting(&self, id: u32) {
        let (id, began) = (id | AFTERMATH, now());
        if self.cluster().generation().is_some_and(|it| self.quorum().has_forgotten(it)) {
            self.record(&What::Struck { id, fault: Fault::ArbiterForgets, began });
            self.record(&What::Healed { id, began });
        }
    }
}

impl Injection {
    pub fn victims(&self) -> &[usize] {
        match self {
            Self::Kill(victim)
            | Self::Pause(victim)
            | Self::Cut(Cut::Between { victim, .. }, _) => std::slice::from_ref(victim),
            Self::Cut(Cut::Apart { victims, .. }, _)
            | Self::Arbiter(victims)
            | Self::Slow(victims, _)
            | Self::Starve(victims, _) => victims,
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

    /// Kills or stops the victim's real processes. Dropping what is returned lets them go on.
    fn strike_programs(&self, stage: &Stage) -> Option<Stopped> {
        let (&Self::Kill(node) | &Self::Pause(node)) = self else { return None };
        let daemon = stage.cluster().node(node).pid.filter(|_| stage.has_real_processes)?;
        stage.cluster().pause(node);
        let programs = Stopped::children_of(daemon);
        if let Self::Pause(_) = self {
            return Some(programs);
        }
        programs.kill();
        None
    }

    /// Starvation is undone by dropping what is returned.
    fn apply(&self, cluster: &Cluster) -> Result<Option<Starvation>, ClusterError> {
        match self {
            Self::Kill(node) => cluster.kill(*node),
            Self::Pause(node) => cluster.pause(*node),
            Self::Cut(cut, traffic) => cluster.cut(cut, *traffic)?,
            Self::Arbiter(_) => cluster.kill_arbiter(),
            Self::Slow(nodes, how) => nodes.iter().try_for_each(|&it| cluster.impair(it, *how))?,
            Self::Starve(nodes, rivals) => return cluster.starve(nodes, *rivals).map(Some),
        }
        Ok(None)
    }

    /// The nodes whose members of the arbiter may be unable to vote meanwhile.
    fn silenced(&self) -> Vec<usize> {
        match self {
            Self::Slow(..) | Self::Starve(..) => Vec::new(),
            _ => self.victims().to_vec(),
        }
    }

    fn undo(&self, stage: &Stage, id: u32) -> Result<(), ClusterError> {
        let cluster = stage.cluster();
        match self {
            Self::Kill(node) => {
                cluster.reboot(*node)?;
                if cluster.member_nodes().contains(node) {
                    stage.note_forgetting(id);
                }
                cluster.await_rejoining(*node)?
            }
            Self::Pause(node) => cluster.resume(*node),
            Self::Cut(cut, traffic) => cluster.heal(cut, *traffic)?,
            Self::Arbiter(_) => {
                cluster.restart_arbiter()?;
                stage.note_forgetting(id);
            }
            Self::Slow(nodes, _) => {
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
            Self::Slow(_, how) if how.loss_percent > SLOW_LOSS_PERCENT_MAX => {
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

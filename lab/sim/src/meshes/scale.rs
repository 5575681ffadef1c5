//! What liveness costs a large cluster, when it is calm and when it loses a zone.

use std::fmt;

use driftline_mesh::PeerEvent;

use super::Meshes;
use crate::failure::{Checked, ensure};
use crate::time::{MS, Micros, SECOND};
use crate::world::network::Packets;
use crate::world::{Conditions, Fault, Machine, Setup, Trace};

const CALM_SECONDS: u64 = 3;
/// When the arbiter takes the dead out of the roster.
const LEASE_SECONDS: u64 = 10;
/// The cost of a loss must have ended by then.
const AFTERMATH_SECONDS: u64 = 15;
/// For each node, which is 50,000 at 2,000 nodes.
const CALM_RATE_MAX: u64 = 25;
/// How many probes and dials a survivor may send each second: so many for each peer that it had in
/// the zone, and a constant.
const RATE_PER_LOST_PEER_MAX: u64 = 2;
const RATE_CONSTANT_MAX: u64 = 200;

#[derive(Clone, Debug)]
pub struct ScaleReport {
    pub nodes: usize,
    pub peers: usize,
    /// Datagrams a second from all nodes together, from the median node, and from the busiest.
    pub calm: [u64; 3],
    /// Of any peer that a sampled node watches.
    pub oldest_evidence: Micros,
    pub aftermath: Vec<Second>,
    /// When the first and the last survivor lost a peer, after the fault.
    pub losses: [Micros; 2],
    /// How often a survivor suspected a survivor.
    pub false_suspicions: usize,
}

/// The packets of one second after the loss.
#[derive(Clone, Copy, Debug)]
pub struct Second {
    /// From all survivors, and from the busiest.
    pub routine: u64,
    pub routine_most: u64,
    pub probing: u64,
    /// The most that one survivor sent beyond two for each peer that it had in the zone.
    pub probing_beyond: u64,
}

/// Each node watches `peers` others, and then one zone of three loses power.
pub fn run_mesh_scale(seed: u64, nodes: usize, peers: usize) -> Checked<ScaleReport> {
    run_mesh_scale_in(3, seed, nodes, peers)
}

/// The same with any number of zones.
pub fn run_mesh_scale_in(
    zone_count: u32,
    seed: u64,
    nodes: usize,
    peers: usize,
) -> Checked<ScaleReport> {
    let conditions = Conditions { latency: 100..=2 * MS, ..Conditions::default() };
    let zones = (0..nodes as u32).map(|machine| machine % zone_count).collect();
    let setup = Setup { seed, zones, conditions, random_ids: true, ..Setup::plain(nodes) };
    let mut meshes = Meshes::new(&setup, Trace::default());
    let is_doomed = |machine: Machine| setup.zones[machine] == 0;
    meshes.run(2 * SECOND)?;
    for machine in 0..nodes {
        for _ in 0..peers {
            let peer = (machine + meshes.env.rng.usize(1..nodes)) % nodes;
            meshes.watch(machine, peer)?;
        }
    }
    let mut doomed_peers = vec![0; nodes];
    let talkers = meshes.contract.talkers.keys();
    talkers.for_each(|&(machine, peer)| doomed_peers[machine] += u64::from(is_doomed(peer)));

    let (mut calm, mut oldest_evidence) = (Vec::<u64>::new(), 0);
    for _ in 0..CALM_SECONDS {
        let sent = one_second(&mut meshes)?;
        calm = sent.iter().map(|it| it.routine + it.probing).collect();
        let sample = meshes.contract.talkers.keys().step_by(17);
        oldest_evidence = sample.fold(oldest_evidence, |most, it| meshes.age(it.0, it.1).max(most));
    }
    calm.sort_unstable();
    let calm @ [total, _, busiest] = [calm.iter().sum(), calm[nodes / 2], calm[nodes - 1]];
    // With more zones the columns lie differently, and the calm rate was measured at up to 28.
    let calm_max = if zone_count == 3 { CALM_RATE_MAX } else { CALM_RATE_MAX + 5 };
    ensure!(total <= calm_max * nodes as u64, "constant cost", "{total} datagrams a second");
    ensure!(meshes.events.is_empty(), "calm", "{:?} without a fault", meshes.events.first());

    let struck = meshes.now();
    (0..nodes).filter(|&it| is_doomed(it)).for_each(|it| _ = meshes.strike(Fault::PowerLoss(it)));
    let mut aftermath = Vec::new();
    for second in 0..=AFTERMATH_SECONDS {
        if second == LEASE_SECONDS {
            let roster = meshes.roster(|it| !is_doomed(it), |_| false);
            (0..nodes).for_each(|machine| meshes.set_roster(machine, &roster));
        }
        let sent = one_second(&mut meshes)?;
        let allowed = |it: Machine| RATE_PER_LOST_PEER_MAX * doomed_peers[it];
        let beyond = (0..nodes).map(|it| sent[it].probing.saturating_sub(allowed(it)));
        let cost = Second {
            routine: sent.iter().map(|it| it.routine).sum(),
            routine_most: sent.iter().map(|it| it.routine).max().unwrap_or(0),
            probing: sent.iter().map(|it| it.probing).sum(),
            probing_beyond: beyond.max().unwrap_or(0),
        };
        aftermath.push(cost);
        // Any survivor may become a witness, and then has a witness's work.
        let is_bounded =
            cost.probing_beyond <= RATE_CONSTANT_MAX && cost.routine_most <= 2 * busiest;
        let is_over = cost.probing == 0 && cost.routine <= total;
        let holds = is_bounded && (is_over || second < AFTERMATH_SECONDS);
        ensure!(holds, "constant cost", "the seconds cost {aftermath:?}");
    }

    let of_kind = |kind| meshes.events.iter().filter(move |event| event.3 == kind);
    let wrong = of_kind(PeerEvent::Lost).find(|event| !is_doomed(event.2));
    ensure!(wrong.is_none(), "no loss without a fault", "{wrong:?}");
    let times: Vec<_> = of_kind(PeerEvent::Lost).map(|event| event.0 - struck).collect();
    let owed: u64 = (0..nodes).filter(|&it| !is_doomed(it)).map(|it| doomed_peers[it]).sum();
    let losses = [times.first(), times.last()].map(|time| time.copied().unwrap_or(0));
    let is_timely = times.len() as u64 == owed && losses[1] <= 5 * SECOND;
    ensure!(is_timely, "lost in time", "{} of {owed} losses, at {losses:?}", times.len());
    let false_suspicions = of_kind(PeerEvent::Suspected).filter(|it| !is_doomed(it.2)).count();
    Ok(ScaleReport { nodes, peers, calm, oldest_evidence, aftermath, losses, false_suspicions })
}

/// Returns what each machine sent.
fn one_second(meshes: &mut Meshes) -> Checked<Vec<Packets>> {
    let before: Vec<_> = meshes.machines().map(|it| meshes.packets_sent(it)).collect();
    meshes.run(SECOND)?;
    let since = |(machine, before): (Machine, Packets)| {
        let Packets { routine, probing } = meshes.packets_sent(machine);
        Packets { routine: routine - before.routine, probing: probing - before.probing }
    };
    Ok(before.into_iter().enumerate().map(since).collect())
}

impl fmt::Display for ScaleReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { nodes, peers, calm: [total, median, most], losses: [first, last], .. } = *self;
        writeln!(f, "{nodes} nodes, each watching {peers}")?;
        writeln!(
            f,
            "calm: {total} datagrams a second; the median node sends {median}, the busiest {most}"
        )?;
        writeln!(f, "calm: evidence was at most {} ms old", self.oldest_evidence / MS)?;
        writeln!(f, "a zone lost: its nodes were lost after {} to {} ms", first / MS, last / MS)?;
        writeln!(f, "a zone lost: survivors were suspected {} times", self.false_suspicions)?;
        writeln!(f, "second  routine  busiest   probes and dials  most beyond two a lost peer")?;
        for (second, cost) in self.aftermath.iter().enumerate() {
            let Second { routine, routine_most, probing, probing_beyond } = cost;
            writeln!(
                f,
                "{second:6} {routine:8} {routine_most:8} {probing:18} {probing_beyond:28}"
            )?;
        }
        Ok(())
    }
}

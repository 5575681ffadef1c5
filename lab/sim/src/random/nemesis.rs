//! Draws faults, and aims most of them at a node that is in the middle of something.

use fastrand::Rng;

use super::profile::Weather;
use crate::time::{MS, Micros, SECOND, spread};
use crate::world::{Fault, Impairment, Machine, Traffic, World};

/// A pause or a cut that is shorter than this must cause no error.
const BRIEF_MAX: Micros = 1500 * MS - 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Hazard {
    Crash,
    PowerLoss,
    ZoneLoss,
    Pause,
    /// A node is cut off from every other, but may reach the arbiter.
    Isolation,
    Partition,
    PairCut,
    /// Only links, or only datagrams.
    HalfCut,
    BrokenLink,
    Kill,
    ArbiterCut,
    ArbiterDown,
    ArbiterMute,
    ArbiterForgets,
    /// It is down, and comes back as a new generation.
    ArbiterRestarts,
    ErasPass,
    SlowLink,
    Starvation,
    /// Any kind of cut between two nodes, if there is a third.
    Detour,
    /// Heartbeats reach a node, but no frames, or no large ones.
    DataIsolation,
    /// A node hears every other, and none hears it.
    Muteness,
    /// One node's main loop falls behind for seconds at a time.
    LoneStarvation,
    /// A pause that is long enough to start an election, and too short to lose the node.
    Hesitation,
}

impl Hazard {
    pub const BRIEF: &[Self] = &[
        Self::Pause,
        Self::Isolation,
        Self::Partition,
        Self::PairCut,
        Self::HalfCut,
        Self::BrokenLink,
        Self::ArbiterDown,
    ];

    pub const SLOW: &[Self] = &[Self::SlowLink, Self::Starvation, Self::Detour];

    pub const SIEGE: &[Self] = &[
        Self::DataIsolation,
        Self::DataIsolation,
        Self::Muteness,
        Self::LoneStarvation,
        Self::Hesitation,
        Self::Pause,
        Self::Isolation,
        Self::PowerLoss,
    ];

    pub const LONG: &[Self] = &[
        Self::PowerLoss,
        Self::Pause,
        Self::Isolation,
        Self::Partition,
        Self::ArbiterCut,
        Self::ArbiterDown,
        Self::ArbiterRestarts,
        Self::ArbiterRestarts,
    ];

    /// The commonest come more than once.
    pub const ALL: &[Self] = &[
        Self::Crash,
        Self::Crash,
        Self::PowerLoss,
        Self::PowerLoss,
        Self::ZoneLoss,
        Self::Pause,
        Self::Pause,
        Self::Isolation,
        Self::Partition,
        Self::PairCut,
        Self::PairCut,
        Self::HalfCut,
        Self::BrokenLink,
        Self::Kill,
        Self::ArbiterCut,
        Self::ArbiterDown,
        Self::ArbiterMute,
        Self::ArbiterForgets,
        Self::ErasPass,
    ];

    /// The faults by which this strikes `victim`, in its dealings with `other`.
    pub fn faults(
        self,
        rng: &mut Rng,
        world: &World,
        zones: &[u32],
        [victim, other]: [Machine; 2],
    ) -> Vec<Fault> {
        let machines = 0..world.machines();
        let one_way = rng.bool();
        let cut = |from, to, traffic| Fault::Cut { from, to, one_way, traffic };
        let fault = match self {
            Self::Crash => Fault::Crash(victim),
            Self::PowerLoss => Fault::PowerLoss(victim),
            Self::ZoneLoss => {
                return machines
                    .filter(|&machine| zones[machine] == zones[victim])
                    .map(Fault::PowerLoss)
                    .collect();
            }
            Self::Pause | Self::Hesitation => Fault::Pause(victim),
            Self::Muteness => {
                let (from, to) = (vec![victim], machines.filter(|&it| it != victim).collect());
                Fault::Cut { from, to, one_way: true, traffic: Traffic::All }
            }
            Self::LoneStarvation => Fault::Starve(victim, rng.u64(SECOND..=6 * SECOND)),
            Self::Isolation => {
                let mut sides =
                    [vec![victim], machines.filter(|&machine| machine != victim).collect()];
                rng.shuffle(&mut sides);
                let [from, to] = sides;
                cut(from, to, Traffic::All)
            }
            Self::Partition => {
                let goes_along =
                    |&machine: &Machine| machine == victim || machine != other && rng.u8(..3) == 0;
                Fault::Partition(machines.filter(goes_along).collect())
            }
            Self::PairCut => cut(vec![victim], vec![other], Traffic::All),
            Self::HalfCut => cut(
                vec![victim],
                vec![other],
                if rng.bool() { Traffic::Links } else { Traffic::Datagrams },
            ),
            Self::SlowLink => {
                let (delay, loss_percent) = (100 * MS * rng.u64(..2), 5 * rng.u8(..2));
                let bytes_per_second = 125_000 * rng.u64(..2);
                Fault::Slow(victim, Impairment { delay, loss_percent, bytes_per_second })
            }
            Self::Starvation => {
                let (gap, is_alone) = (spread(rng, 50 * MS..=6 * SECOND), rng.bool());
                let starved = machines.filter(|&machine| machine == victim || !is_alone);
                return starved.map(|machine| Fault::Starve(machine, gap)).collect();
            }
            Self::Detour if machines.len() < 3 => return Vec::new(),
            Self::Detour => {
                let traffic = [Traffic::All, Traffic::Links, Traffic::Large][rng.usize(..3)];
                cut(vec![victim], vec![other], traffic)
            }
            Self::DataIsolation => {
                let rest = machines.filter(|&machine| machine != victim).collect();
                cut(vec![victim], rest, if rng.bool() { Traffic::Links } else { Traffic::Large })
            }
            Self::BrokenLink => Fault::BreakLink(victim, other),
            Self::Kill => {
                let here =
                    world.living().map(|(id, _)| id).filter(|&id| world.machine_of(id) == victim);
                return rng.choice(here.collect::<Vec<_>>()).map(Fault::Kill).into_iter().collect();
            }
            Self::ArbiterCut => Fault::ArbiterCut(victim),
            Self::ArbiterDown | Self::ArbiterRestarts => Fault::ArbiterDown,
            Self::ArbiterMute => Fault::ArbiterMute,
            Self::ArbiterForgets => Fault::ArbiterForgets,
            Self::ErasPass => Fault::ErasPass(rng.u64(1..=4)),
        };
        vec![fault]
    }

    pub fn length(self, rng: &mut Rng, weather: Weather) -> Micros {
        match (weather, rng.u8(..8)) {
            _ if self == Self::Hesitation => rng.u64(SECOND..3_500 * MS),
            (Weather::Brief, 0..2) if self == Self::ArbiterDown => rng.u64(..10 * SECOND),
            (Weather::Brief, 0..4) => rng.u64(SECOND..=BRIEF_MAX),
            (Weather::Brief, _) | (_, 0..2) => spread(rng, MS..=BRIEF_MAX),
            // About when one side gives up, and the other may not yet.
            (_, 2..6) => rng.u64(BRIEF_MAX..5 * SECOND),
            _ => rng.u64(5 * SECOND..13 * SECOND),
        }
    }
}

/// The holder or a standby of one of the shared streams, best of one that has bytes to lose.
pub(super) fn node_with_a_copy(rng: &mut Rng, world: &World) -> Option<Machine> {
    let living = || (0..world.machines()).filter(|&machine| world.is_alive(machine));
    let held = living().flat_map(|it| world.node(it).inboxes().into_iter().map(move |x| (it, x)));
    let mut shared: Vec<_> = held.filter(|(_, inbox)| inbox.shared).collect();
    rng.shuffle(&mut shared);
    let (holder, inbox) = shared.into_iter().max_by_key(|(_, inbox)| inbox.queued_bytes > 0)?;
    let standby = living().find(|&it| inbox.mirrors.contains(&world.node(it).id()));
    standby.filter(|_| rng.bool()).or(Some(holder))
}

/// How strongly the arrival of a frame of this kind draws a fault. After the strongest, one side
/// has acted for good and the other has yet to hear so.
pub(super) fn lure(kind: &str) -> f32 {
    match kind {
        "yield" | "holding" => 200.0,
        "granted" | "handover" | "connection-claim" => 8.0,
        "seal" => 2.0,
        _ => 0.15,
    }
}

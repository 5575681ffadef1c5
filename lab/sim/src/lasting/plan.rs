//! What a seed draws: the cluster, its rations, its faults and its users.

use std::ops::Range;

use driftline_core::{Limits, Overlap, Quota};
use fastrand::Rng;

use crate::random::nemesis::Hazard;
use crate::time::{MS, Micros, SECOND, spread};
use crate::world::{Conditions, Fault, Impairment, Machine, Setup, World};

/// The seeds from here on have faults that last, and shrunken rations.
pub const FIRST_LASTING: u64 = 40_000_000_000;
/// Of every ten, one has a node with many peers, one a queue of seconds, and one a node that is always behind.
const KINDS: u64 = 10;
const STAR_PEERS: usize = 40;
/// Streams are set up, and hoards filled, before any fault.
pub(super) const PRELUDE: Micros = 3 * SECOND;
/// The run goes on for several times as long as a call may take.
const AFTERMATH: Micros = 22 * SECOND;
/// Behind a queue a call may take this many round trips, besides the 5 s.
const ROUND_TRIPS_MAX: u64 = 20;
/// The core gives a crowd its share of work this often.
const CROWDS_TICK: Micros = 50 * MS;
/// What a crowd's holder may have to handle for each writer before the next write is saved.
const MESSAGES_OF_A_WRITER: u64 = 4;

const LASTING: &[Hazard] = &[
    Hazard::Crash,
    Hazard::PowerLoss,
    Hazard::Pause,
    Hazard::Isolation,
    Hazard::Muteness,
    Hazard::DataIsolation,
    Hazard::DataIsolation,
    Hazard::LoneStarvation,
    Hazard::SlowLink,
    Hazard::SlowLink,
];

#[derive(Debug)]
pub(super) struct Plan {
    pub setup: Setup,
    pub quota: Quota,
    /// A majority. The machines after these are the victims.
    pub healthy: Range<Machine>,
    /// In order of time.
    pub changes: Vec<(Micros, Change)>,
    pub end: Micros,
    /// Each way, for every packet, once it has built up.
    pub queue: Micros,
    /// The largest write, which takes a slow link several seconds.
    pub write_bytes: u64,
    /// How many streams the modest user has at a time, and how many of those lead to machine 0.
    pub streams: usize,
    pub spokes: usize,
    /// The shared streams that nobody reads, with the bytes that each is offered.
    pub hoards: Vec<u64>,
    /// The victims that write as much as they can, with the machines that read it.
    pub floods: Vec<[Machine; 2]>,
    /// How many programs write to machine 0 without a pause.
    pub chatters: usize,
    /// How many writers share one FIFO.
    pub crowd: usize,
}

#[derive(Debug)]
pub(super) enum Change {
    Lasting(Hazard, Machine),
    /// Too brief to cause any error.
    Strike(Hazard, Machine),
    Heal,
    Queue(Micros),
}

impl Plan {
    pub fn draw(seed: u64, rng: &mut Rng) -> Self {
        let (is_star, is_queued) = (seed % KINDS == KINDS - 1, seed % KINDS == KINDS - 2);
        let is_strained = seed % KINDS == KINDS - 3;
        let machines =
            if is_star { STAR_PEERS + 8 } else { [3, 3, 3, 4, 5, 5, 6, 8][rng.usize(..8)] };
        let healthy = 0..machines - rng.usize(1..=((machines - 1) / 2).min(7));
        // Behind a queue the windows are small, and a long write takes any number of round trips.
        let write_bytes = if is_queued { 2 << 10 } else { spread(rng, 32 << 10..=192 << 10) };
        let mut limits = draw_limits(rng, write_bytes);
        let crowd = if rng.u8(..3) == 0 && !is_queued { rng.usize(10..=60) } else { 0 };
        if crowd > 0 {
            // Most of the writers are to be kept out, as thousands are by an inbox of the usual size.
            limits.inbox_bytes = spread(rng, 256..=1 << 10);
        }
        let (latency, zones) = (spread(rng, 40..=5 * MS), rng.u32(1..=machines as u32));
        let conditions = Conditions {
            latency: rng.u64(1..=latency)..=latency,
            encode: rng.u8(..8) == 0,
            frame_cost: if is_strained { 4 * MS } else { 0 },
            tick_lag: spread(rng, 0..=10 * MS),
            checkpoint: 0..=spread(rng, 10..=100 * MS),
            overlaps: &[Overlap::None, Overlap::Start, Overlap::Seal],
            lease: rng.u64(5 * SECOND..=10 * SECOND),
            unasked_bytes: 17 << 10,
            room_bytes: spread(rng, write_bytes..=16 * write_bytes) as usize,
            ..Conditions::default()
        };
        let zones = (0..machines as u32).map(|machine| machine % zones).collect();
        let setup = Setup { seed, zones, limits, conditions, random_ids: true, lossless: false };
        let queue = if is_queued { rng.u64(300 * MS..=1_500 * MS) } else { 0 };
        let changes = draw_changes(rng, healthy.end..machines, queue);
        let slow = changes.iter().filter_map(|it| match it.1 {
            Change::Lasting(Hazard::SlowLink, victim) => Some(victim),
            _ => None,
        });
        let floods = slow.flat_map(|victim| [[victim, 0], [victim, 0], [victim, 1]]).collect();
        let hoards =
            (0..rng.usize(..=4)).map(|_| spread(rng, write_bytes / 4..=2 * limits.shared_bytes));
        let hoards = hoards.map(|bytes| bytes.min(12 * write_bytes) / 8 * 8).collect();
        let mut plan = Self {
            quota: Quota { bytes: limits.budget_bytes / 4, references: 8_192 },
            end: changes.last().map_or(0, |it| it.0) + AFTERMATH,
            streams: rng.usize(2..=5),
            spokes: if is_star { STAR_PEERS } else { 0 },
            chatters: if is_strained { rng.usize(8..=16) } else { 0 },
            crowd,
            setup,
            healthy,
            changes,
            queue,
            write_bytes,
            hoards,
            floods,
        };
        plan.end += 2 * plan.allowance() + plan.crowds_turn();
        plan
    }

    /// What the queue adds to every deadline.
    pub fn allowance(&self) -> Micros {
        ROUND_TRIPS_MAX * 2 * self.queue
    }

    /// How long the crowd's own share of work takes to serve all its writers. Each message costs a look at every seat.
    pub fn crowds_turn(&self) -> Micros {
        let looks = MESSAGES_OF_A_WRITER * (self.crowd as u64 + 1).pow(2);
        looks * CROWDS_TICK / self.setup.limits.crowd_work
    }

    pub fn faults(
        &self,
        rng: &mut Rng,
        world: &World,
        hazard: Hazard,
        victim: Machine,
    ) -> Vec<Fault> {
        if hazard == Hazard::SlowLink {
            let bytes_per_second = (self.write_bytes / rng.u64(4..=12)).max(16 << 10);
            return vec![Fault::Slow(
                victim,
                Impairment { bytes_per_second, ..Impairment::default() },
            )];
        }
        let other = (victim + rng.usize(1..world.machines())) % world.machines();
        hazard.faults(rng, world, &self.setup.zones, [victim, other])
    }
}

/// The budgets keep their usual proportions to the largest write, or the modest user's few would use up its share.
fn draw_limits(rng: &mut Rng, write_bytes: u64) -> Limits {
    let ample = Limits::default();
    let mut shrunk = |least: u64, most: u64, usual: u64| match rng.u8(..4) {
        0 => usual,
        _ => spread(rng, least..=most),
    };
    Limits {
        budget_bytes: shrunk(64 * write_bytes, 256 * write_bytes, ample.budget_bytes),
        shared_bytes: shrunk(8 * write_bytes, 16 * write_bytes, ample.shared_bytes),
        shared_streams: shrunk(32, 128, ample.shared_streams),
        window_bytes: shrunk(256, write_bytes, ample.window_bytes),
        inbox_bytes: shrunk(256, 4 * write_bytes, ample.inbox_bytes),
        trails: shrunk(0, 8, ample.trails as u64) as usize,
        failovers: shrunk(1, 4, ample.failovers as u64) as usize,
        crowd_seats: shrunk(8, 16, ample.crowd_seats as u64) as usize,
        crowd_work: shrunk(20, 200, ample.crowd_work),
        ..ample
    }
}

fn draw_changes(rng: &mut Rng, victims: Range<Machine>, queue: Micros) -> Vec<(Micros, Change)> {
    let (mut changes, mut at) = (Vec::new(), PRELUDE);
    if queue > 0 {
        // A delay that jumps by seconds looks like a cut.
        changes.extend((1..=10).map(|step| (at + step * SECOND, Change::Queue(queue * step / 10))));
        at += 15 * SECOND;
    }
    for _ in 0..if queue > 0 { 0 } else { rng.u8(..3) } {
        let hazard = Hazard::BRIEF[rng.usize(..Hazard::BRIEF.len())];
        changes.push((at, Change::Strike(hazard, rng.usize(..victims.end))));
        at += rng.u64(100 * MS..1_300 * MS);
        changes.push((at, Change::Heal));
        at += 3 * SECOND;
    }
    // The later of two impairments holds, so a slow link would take a machine out of the queue.
    let hazards =
        Vec::from_iter(LASTING.iter().filter(|&&it| queue == 0 || it != Hazard::SlowLink));
    for victim in victims {
        changes.push((at, Change::Lasting(*hazards[rng.usize(..hazards.len())], victim)));
        at += rng.u64(..2) * rng.u64(..12 * SECOND);
    }
    changes
}

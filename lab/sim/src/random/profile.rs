//! What kind of run a seed is.
//!
//! Each seed draws a few of the operations and a few of the faults, and leaves out the rest. A bug
//! that needs three things together is then met far sooner than if every run did a little of all.

use std::time::Duration;

use driftline_core::{Limits, Overlap};
use fastrand::Rng;

use super::nemesis::Hazard;
use super::program::Op;
use crate::time::{MS, Micros, SECOND, spread};
use crate::world::{Conditions, Setup};

/// The next thousand million seeds are *vigils*, which test the five seconds: at each fault every process
/// starts to watch for a loss, and just before that is due, moves and further faults get in its way.
pub const FIRST_VIGIL: u64 = 1_000_000_000;
/// The seeds from here on add slow links, starved nodes, and cuts that only some packets meet.
pub const FIRST_STRAINED: u64 = 2_000_000_000;
/// The seeds from here on are *sieges*. Shared streams have bytes unread and ends in messages, and
/// one or two faults strike the nodes with their copies, mostly in ways that leave those half alive.
pub const FIRST_SIEGE: u64 = 3_000_000_000;
/// The seeds from here on have a fault of more than ten minutes, or an arbiter that restarts.
pub const FIRST_LONG: u64 = 4_000_000_000;
/// The seeds from here on are of each of the kinds above in turn, with sharers that borrow.
pub const FIRST_LENDING: u64 = 5_000_000_000;
/// The seeds from here on are of each of the kinds above in turn, and all exposed bytes have a third copy.
pub const FIRST_BACKLOG: u64 = 9_000_000_000;
/// The seeds from here on are of each of the kinds above in turn, with writers that reserve room.
pub const FIRST_RESERVING: u64 = 9_500_000_000;
/// The seeds from here on are those from zero once more, all with channels for their direct links.
pub const FIRST_ON_CHANNELS: u64 = 10_000_000_000;
/// And those from here on are all on TCP, as where UDP is blocked.
pub const FIRST_ON_TCP: u64 = 2 * FIRST_ON_CHANNELS;
/// And those from here on have a longer `give-up`, faults to match, and a watch on every stream's status.
pub const FIRST_PATIENT: u64 = 3 * FIRST_ON_CHANNELS;
/// Their `give-up` is one of these, in seconds.
const GIVE_UPS: [u64; 3] = [8, 15, 30];
/// Of those, and of the seeds below `FIRST_ON_CHANNELS`, one in so many is on TCP. The rest have channels, as the daemon does.
const TCP_EVERY: u64 = 8;
/// In one seed of so many, every trail is reviewed.
const FORGETFUL_EVERY: u64 = 7;
/// In one seed of so many no window grows, so that they are full more often.
const FIXED_WINDOWS_EVERY: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weather {
    /// No fault at all.
    Calm,
    /// Only faults that must cause no error: short ones, far apart.
    Brief,
    /// Only what must delay and no more: slowness, and one cut at a time that has a way round.
    Slow,
    Harsh,
}

#[derive(Debug)]
pub(super) struct Profile {
    pub setup: Setup,
    pub weather: Weather,
    pub vigil: bool,
    pub siege: bool,
    pub long: bool,
    pub lending: bool,
    /// Each as many times as its weight.
    pub ops: Vec<Op>,
    pub hazards: Vec<Hazard>,
    pub actions: u32,
    pub faults: u32,
    /// The longest pause between two actions.
    pub lull: Micros,
    /// The chance that a reader reads again, and a writer writes again, as soon as it can.
    pub eagerness: f32,
    /// The share of calls that have a timeout.
    pub timeouts: f32,
    pub write_bytes: u64,
    /// Sizes are multiples of this. The history needs 8 wherever a stream may have several readers.
    pub grain: u64,
    pub processes_max: usize,
    pub names: u8,
}

impl Profile {
    pub fn draw(seed: u64, rng: &mut Rng) -> Self {
        let mut profile = Self::draw_kind(seed % FIRST_ON_CHANNELS, rng);
        profile.setup.conditions.channels = match seed {
            ..FIRST_ON_CHANNELS | FIRST_PATIENT.. => !seed.is_multiple_of(TCP_EVERY),
            _ => seed < FIRST_ON_TCP,
        };
        if (seed % FIRST_ON_CHANNELS).is_multiple_of(FORGETFUL_EVERY) {
            profile.setup.limits.trails = 0;
        }
        if seed % FIXED_WINDOWS_EVERY == FIXED_WINDOWS_EVERY - 1 {
            profile.setup.limits.window_growth = 1;
        }
        if seed >= FIRST_PATIENT {
            let Setup { limits, conditions, lossless, .. } = &mut profile.setup;
            limits.give_up = Duration::from_secs(GIVE_UPS[rng.usize(..GIVE_UPS.len())]);
            // To be without the arbiter for longer than a lease is a fault of its own, which may cost a name.
            if *lossless {
                conditions.lease += limits.grace().as_micros() as Micros;
            }
        }
        profile
    }

    /// How much later than by default its nodes give a silent one up.
    pub fn grace(&self) -> Micros {
        self.setup.limits.grace().as_micros() as Micros
    }

    fn draw_kind(seed: u64, rng: &mut Rng) -> Self {
        if seed >= FIRST_RESERVING {
            let mut profile = Self::draw_kind(seed % 5 * FIRST_VIGIL + seed % 1_000_000, rng);
            profile.ops.extend([Op::Reserve; 8]);
            return profile;
        }
        if seed >= FIRST_BACKLOG {
            return Self::draw_kind(seed % 6 * FIRST_VIGIL + seed % 1_000, rng).with_backlog(seed);
        }
        if seed >= FIRST_LENDING {
            let kinds = [0, FIRST_VIGIL, FIRST_STRAINED, FIRST_SIEGE, FIRST_LONG];
            return Self::draw_kind(kinds[seed as usize % kinds.len()], rng).with_loans(seed);
        }
        let profile = Self::draw_any(seed, rng);
        if (FIRST_SIEGE..FIRST_LONG).contains(&seed) { profile.besieged(rng) } else { profile }
    }

    fn with_backlog(mut self, seed: u64) -> Self {
        let limits = &mut self.setup.limits;
        limits.backlog_percent = 0;
        // Only a run that counts as overloaded may have calls refused for want of room.
        if limits.budget_bytes < Limits::default().budget_bytes {
            limits.shared_bytes = limits.budget_bytes / 16;
        }
        self.ops.extend([Op::Duplicate, Op::Start].repeat(2));
        self.setup.seed = seed;
        Self { grain: 8, ..self }
    }

    fn with_loans(mut self, seed: u64) -> Self {
        self.ops.extend([Op::Duplicate, Op::Read, Op::Read].repeat(3));
        self.setup.seed = seed;
        Self { lending: true, grain: 8, ..self }
    }

    fn besieged(mut self, rng: &mut Rng) -> Self {
        self.ops.retain(|&op| op != Op::Read || rng.u8(..3) == 0);
        let sharing = [Op::Duplicate, Op::OpenFifo, Op::SocketPair, Op::Pass, Op::Pass, Op::Close];
        self.ops.extend(sharing.repeat(2));
        // A small budget counts as overload, which would excuse every wait.
        let Limits { window_bytes, inbox_bytes, .. } = self.setup.limits;
        self.setup.limits = Limits { window_bytes, inbox_bytes, ..Limits::default() };
        self.setup.lossless = false;
        let (weather, hazards, faults) = (Weather::Harsh, Hazard::SIEGE.to_vec(), rng.u32(1..=2));
        Self { weather, siege: true, hazards, faults, grain: 8, ..self }
    }

    fn draw_any(seed: u64, rng: &mut Rng) -> Self {
        let (vigil, strained) = (
            (FIRST_VIGIL..FIRST_STRAINED).contains(&seed),
            (FIRST_STRAINED..FIRST_LONG).contains(&seed),
        );
        let long = seed >= FIRST_LONG;
        let weather = match rng.u8(..100) {
            _ if vigil || long => Weather::Harsh,
            0..60 if strained => Weather::Slow,
            0..12 => Weather::Calm,
            12..32 => Weather::Brief,
            _ => Weather::Harsh,
        };
        let ops = draw_ops(rng);
        let shares = [Op::Duplicate, Op::Pass, Op::OpenFifo].iter().any(|op| ops.contains(op));
        let write_bytes = spread(rng, 16..=2048);
        let machines = [2, 3, 3, 3, 4, 4, 4, 5, 5, 6, 8][rng.usize(..11)];
        let zones = if rng.bool() { machines } else { rng.u32(1..=machines) };
        let setup = Setup {
            seed,
            zones: (0..machines).map(|machine| machine % zones).collect(),
            limits: draw_limits(rng, write_bytes),
            conditions: draw_conditions(rng, weather),
            random_ids: true,
            lossless: weather != Weather::Harsh,
        };
        Self {
            setup,
            weather,
            vigil,
            siege: false,
            long,
            lending: false,
            ops,
            hazards: draw_hazards(rng, weather, strained, long),
            actions: rng.u32(40..=260),
            faults: if weather == Weather::Calm { 0 } else { spread(rng, 1..=8) as u32 },
            lull: spread(rng, 20 * MS..=SECOND),
            eagerness: [0.0, 0.5, 0.8, 0.95][rng.usize(..4)],
            timeouts: [0.0, 0.0, 0.1, 0.5][rng.usize(..4)],
            write_bytes,
            grain: if shares { 8 } else { 1 },
            processes_max: rng.usize(2..=9),
            names: rng.u8(1..=2),
        }
    }
}

fn draw_ops(rng: &mut Rng) -> Vec<Op> {
    let mut ops = Vec::new();
    let mut add = |rng: &mut Rng, chance: f32, group: &[(Op, usize)]| {
        let drawn = rng.f32() < chance;
        for &(op, weight) in group.iter().filter(|_| drawn) {
            ops.extend(std::iter::repeat_n(op, rng.usize(weight.div_ceil(3)..=weight)));
        }
        drawn
    };
    add(rng, 1.0, &[(Op::Write, 24), (Op::Read, 18), (Op::Spawn, 2)]);
    add(rng, 0.95, &[(Op::Move, 18)]);
    let streams = [
        add(rng, 0.3, &[(Op::SocketPair, 3)]),
        add(rng, 0.25, &[(Op::OpenFifo, 6), (Op::Start, 2)]),
        add(rng, 0.2, &[(Op::BindDatagram, 2), (Op::SendTo, 4), (Op::Start, 2)]),
        add(
            rng,
            0.3,
            &[(Op::Listen, 2), (Op::Join, 3), (Op::Accept, 8), (Op::Connect, 6), (Op::Start, 2)],
        ),
    ];
    add(rng, if streams.contains(&true) { 0.3 } else { 1.0 }, &[(Op::Pipe, 3)]);
    add(rng, 0.6, &[(Op::Duplicate, 6)]);
    add(rng, 0.25, &[(Op::Pass, 6), (Op::SocketPair, 2)]);
    add(rng, 0.6, &[(Op::Close, 3)]);
    add(rng, 0.3, &[(Op::Shutdown, 2)]);
    add(rng, 0.3, &[(Op::Exit, 1), (Op::Start, 1)]);
    add(rng, 0.3, &[(Op::Cancel, 5)]);
    add(rng, 0.4, &[(Op::Wait, 5)]);
    add(rng, 0.4, &[(Op::Status, 2), (Op::Recover, 2)]);
    add(rng, 0.1, &[(Op::Misuse, 3)]);
    ops
}

fn draw_hazards(rng: &mut Rng, weather: Weather, strained: bool, long: bool) -> Vec<Hazard> {
    let all = match weather {
        _ if long => Hazard::LONG,
        Weather::Calm | Weather::Brief => Hazard::BRIEF,
        Weather::Slow => Hazard::SLOW,
        Weather::Harsh if strained => {
            &[Hazard::ALL, Hazard::SLOW, &[Hazard::DataIsolation; 3]].concat()
        }
        Weather::Harsh => Hazard::ALL,
    };
    (0..spread(rng, 1..=8)).map(|_| all[rng.usize(..all.len())]).collect()
}

fn draw_limits(rng: &mut Rng, write_bytes: u64) -> Limits {
    let mut limits = Limits::default();
    if rng.bool() {
        limits.window_bytes = spread(rng, 8..=8 * write_bytes);
        limits.inbox_bytes = spread(rng, 8..=16 * write_bytes);
    }
    if rng.u8(..4) == 0 {
        limits.budget_bytes = spread(rng, 2 * write_bytes..=64 * write_bytes);
    }
    if rng.u8(..12) == 0 {
        limits.references_max = rng.usize(3..=16);
    }
    limits
}

fn draw_conditions(rng: &mut Rng, weather: Weather) -> Conditions {
    let latency = spread(rng, 40..=20 * MS);
    let slowest = if weather == Weather::Harsh { 100 * MS } else { 30 * MS };
    Conditions {
        latency: rng.u64(1..=latency)..=latency,
        hiccups: [0.0, 0.01, 0.1][rng.usize(..3)],
        hiccup: latency..=slowest,
        channels: false,
        datagram_loss: [0.0, 0.0, 0.02, 0.1][rng.usize(..4)],
        large_bytes: [0, 64, 1024, 64 << 10][rng.usize(..4)],
        large_delay: 1..=spread(rng, 100..=slowest),
        encode: rng.u8(..8) == 0,
        tick_lag: spread(rng, 0..=10 * MS),
        checkpoint: 0..=spread(rng, 10..=300 * MS),
        checkpoint_failures: if rng.u8(..8) == 0 { 0.15 } else { 0.0 },
        overlaps: &[Overlap::None, Overlap::Start, Overlap::Seal],
        state_bytes: spread(rng, 0..=512) as usize,
        lease: rng.u64(5 * SECOND..=10 * SECOND),
        first_era: spread(rng, SECOND..=60 * SECOND),
        ..Conditions::default()
    }
}

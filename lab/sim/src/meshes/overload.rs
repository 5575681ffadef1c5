//! Overload, which must never pass for a death: slow nodes, narrow networks, and the loss of a zone under load.

use driftline_mesh::PeerEvent;

use super::Meshes;
use crate::failure::Checked;
use crate::queue::{Capacity, Uplinks};
use crate::time::{MS, Micros, SECOND};
use crate::world::{Fault, Impairment, Machine, Setup, Trace};

/// What became of the writers of slow readers.
#[derive(Clone, Copy, Debug)]
pub struct SlowReaders {
    pub false_losses: usize,
    /// The probes, knocks and dials of one writer in a second.
    pub probing: u64,
    /// How many of the 2,600 pairs still had frames waiting 5 s after the readers had recovered.
    pub waiting: usize,
    /// How long it took until none had, in whole seconds from 5 up.
    pub recovery: Micros,
}

/// What became of a loaded cluster that lost a zone.
#[derive(Clone, Copy, Debug)]
pub struct ZoneLoss {
    pub false_losses: usize,
    /// When the last stream to the dead zone ended, after the fault.
    pub last_true_loss: Micros,
    /// The longest that a packet stood in a zone's queue, and how long one would have at the end.
    pub deepest_queue: Micros,
    pub final_queue: Micros,
}

/// What became of a zone that could take few packets for a while.
#[derive(Clone, Copy, Debug)]
pub struct SlowZone {
    pub losses: usize,
    /// How many packets were sent into it in a calm second, and in the worst.
    pub calm: u64,
    pub peak: u64,
    /// For how many seconds its queue was longer than 100 ms.
    pub queued_seconds: usize,
    /// How many pairs of nodes still had frames waiting at the end, when none had been written for 5 s.
    pub waiting: usize,
}

/// For a minute 200 of 500 nodes write to each of 13 others, whose packets are delayed and lost.
pub fn run_slow_readers(delay: Micros, loss_percent: u8) -> Checked<SlowReaders> {
    let mut m = in_zones(500, 3, 0, false);
    m.run(3 * SECOND)?;
    let witnesses = m.witnesses(&m.roster(|_| true, |_| false));
    let others = Vec::from_iter(m.machines().filter(|it| !witnesses.contains(it)));
    let (writers, readers) = (&others[100..300], &others[300..313]);
    let pairs = || writers.iter().flat_map(|&a| readers.iter().map(move |&b| (a, b)));
    let write = |m: &mut Meshes, seconds| {
        (0..seconds).try_for_each(|_| {
            pairs().try_for_each(|(from, to)| m.send(from, to, 8))?;
            m.run(SECOND)
        })
    };
    let probing = |m: &Meshes| writers.iter().map(|&it| m.packets_sent(it).probing).sum::<u64>();
    write(&mut m, 3)?;
    let slow = Impairment { delay, loss_percent, bytes_per_second: 0 };
    let faults = Vec::from_iter(readers.iter().map(|&it| m.strike(Fault::Slow(it, slow))));
    let before = probing(&m);
    write(&mut m, 60)?;
    let probing = (probing(&m) - before) / 60 / writers.len() as u64;
    faults.into_iter().for_each(|fault| m.heal(fault));
    let (healed, waiting) =
        (m.now(), |m: &Meshes| pairs().filter(|it| m.waited(it.0, it.1).is_some()).count());
    m.run(5 * SECOND)?;
    let waiting_at_first = waiting(&m);
    while waiting(&m) > 0 && m.now() < healed + 120 * SECOND {
        m.run(SECOND)?;
    }
    Ok(SlowReaders {
        false_losses: losses(&m).count(),
        probing,
        waiting: waiting_at_first,
        recovery: m.now() - healed,
    })
}

/// For 20 s all send each other twice what the network carries. That is `share` packets a second for each,
/// behind one queue of 3.6 s. With an odd seed the links are open already. Returns how many peers were lost.
pub fn run_narrow_network(machines: usize, share: usize, seed: u64) -> Checked<usize> {
    let pairs =
        || (0..machines).flat_map(|a| (1..machines).map(move |it| (a, (a + it) % machines)));
    let (mut m, rate) = (in_zones(machines, 3, seed, true), machines * share);
    m.share_queue(capacity(rate as u64, 3_600 * MS));
    m.run(3 * SECOND)?;
    if seed % 2 == 1 {
        pairs().try_for_each(|(from, to)| m.send(from, to, 8))?;
        m.run(40 * SECOND)?;
    }
    let writes = 2 * rate / 3 / pairs().count();
    for _ in 0..20 {
        (0..writes).flat_map(|_| pairs()).try_for_each(|(from, to)| m.send(from, to, 4_096))?;
        m.run(SECOND)?;
    }
    m.run(40 * SECOND)?;
    Ok(losses(&m).count())
}

/// Each node writes to `peers` others in turn. All that leaves a zone passes a queue that holds 20 s, and whose
/// link this load fills to three quarters. Then one zone loses power. A stream that ends is started again towards
/// another node, which takes as many packets as the opening of a pipeline does.
pub fn run_zone_loss(seed: u64, zones: u32, machines: usize, peers: usize) -> Checked<ZoneLoss> {
    const STEP: Micros = 100 * MS;
    const RESTART_BYTES: usize = 64 << 10;
    let mut m = in_zones(machines, zones, seed, true);
    let is_doomed = |machine: Machine| machine.is_multiple_of(zones as usize);
    let mut rng = m.env.rng.fork();
    let mut other = |machine: Machine| (machine + rng.usize(1..machines)) % machines;
    let mut streams =
        Vec::from_iter((0..machines).map(|it| Vec::from_iter((0..peers).map(|_| other(it)))));
    let (mut turn, mut seen) = (0, 0);
    let mut step = |m: &mut Meshes| {
        for index in std::mem::replace(&mut seen, m.events.len())..m.events.len() {
            let (_, machine, peer, event) = m.events[index];
            for stream in
                streams[machine].iter_mut().filter(|it| **it == peer && event == PeerEvent::Lost)
            {
                *stream = std::iter::repeat_with(|| other(machine))
                    .find(|&it| !is_doomed(it))
                    .unwrap_or(peer);
                m.send(machine, *stream, RESTART_BYTES)?;
            }
        }
        turn += 1;
        for (machine, streams) in streams.iter().enumerate() {
            if m.is_up(machine) {
                m.send(machine, streams[turn % peers], 1_000)?;
            }
        }
        m.run(STEP)
    };
    m.queue_each_zone(capacity(u32::MAX.into(), SECOND));
    (0..peers + 50).try_for_each(|_| step(&mut m))?;
    let before = m.env.uplinks.busiest();
    (0..50).try_for_each(|_| step(&mut m))?;
    m.queue_each_zone(capacity((m.env.uplinks.busiest() - before) / 5 * 4 / 3, 20 * SECOND));
    (0..50).try_for_each(|_| step(&mut m))?;

    let (struck, mut deepest_queue) = (m.now(), 0);
    (0..machines).filter(|&it| is_doomed(it)).for_each(|it| _ = m.strike(Fault::PowerLoss(it)));
    for _ in 0..60 * SECOND / STEP {
        step(&mut m)?;
        deepest_queue = deepest_queue.max(m.queue_delay());
    }
    let mut first_losses = std::collections::BTreeMap::new();
    losses(&m)
        .filter(|it| is_doomed(it.2))
        .for_each(|it| _ = first_losses.entry((it.1, it.2)).or_insert(it.0));
    Ok(ZoneLoss {
        false_losses: losses(&m).filter(|it| !is_doomed(it.2)).count(),
        last_true_loss: first_losses.into_values().max().unwrap_or(struck).saturating_sub(struck),
        deepest_queue,
        final_queue: m.queue_delay(),
    })
}

/// One zone of sixteen stands for a machine with many nodes, and one queue of a minute for all packets to it. That
/// can take twice the calm load, but for 10 s it is so many `times` slower. Every other node writes to each node there in
/// turn, whatever has become of the last write, and each of those writes as much.
pub fn run_slow_zone(seed: u64, machines: usize, times: u64, seconds: u64) -> Checked<SlowZone> {
    const ZONES: usize = 16;
    const STEPS: usize = 10;
    let mut m = in_zones(machines, ZONES as u32, seed, true);
    let (inside, outside): (Vec<_>, Vec<_>) = m.machines().partition(|it| it % ZONES == 0);
    let pairs = || outside.iter().flat_map(|&a| inside.iter().flat_map(move |&b| [(a, b), (b, a)]));
    let mut rng = m.env.rng.fork();
    let mut second = |m: &mut Meshes| {
        let before = m.env.uplinks.busiest();
        for _ in 0..STEPS {
            // Each end of a pair writes once in 8 s.
            pairs()
                .filter(|_| rng.usize(..8 * STEPS) == 0)
                .try_for_each(|(a, b)| m.send(a, b, 1_000))?;
            m.run(SECOND / STEPS as Micros)?;
        }
        Checked::Ok((m.env.uplinks.busiest() - before, m.queue_delay()))
    };
    m.run(3 * SECOND)?;
    pairs().try_for_each(|(from, to)| m.send(from, to, 8))?;
    m.env.uplinks = Uplinks::inward(capacity(u32::MAX.into(), SECOND), m.zones.clone(), (0, 1));
    (0..4).try_for_each(|_| second(&mut m).map(drop))?;
    let ((calm, _), slowed) = (second(&mut m)?, (m.now() + 10 * SECOND, times));
    m.env.uplinks = Uplinks::inward(capacity(2 * calm, 60 * SECOND), m.zones.clone(), slowed);
    let seconds = (0..seconds).map(|_| second(&mut m)).collect::<Checked<Vec<_>>>()?;
    m.run(5 * SECOND)?;
    let waiting = pairs().filter(|it| m.waited(it.0, it.1).is_some()).count();
    let peak = seconds.iter().map(|it| it.0).max().unwrap_or(0);
    let queued_seconds = seconds.iter().filter(|it| it.1 > 100 * MS).count();
    Ok(SlowZone { losses: losses(&m).count(), calm, peak, queued_seconds, waiting })
}

fn in_zones(machines: usize, zones: u32, seed: u64, random_ids: bool) -> Meshes {
    let zones = (0..machines as u32).map(|machine| machine % zones).collect();
    Meshes::new(&Setup { zones, seed, random_ids, ..Setup::plain(machines) }, Trace::default())
}

fn capacity(packets_per_second: u64, depth: Micros) -> Capacity {
    let queue_packets = (packets_per_second * depth / SECOND) as usize;
    Capacity { packets_per_second, bytes_per_second: u64::MAX, queue_packets }
}

fn losses(m: &Meshes) -> impl Iterator<Item = &(Micros, Machine, Machine, PeerEvent)> {
    m.events.iter().filter(|it| it.3 == PeerEvent::Lost)
}

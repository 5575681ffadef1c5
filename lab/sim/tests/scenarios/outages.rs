//! What faults may cost: brief ones nothing, the arbiter's no open stream, a zone's no saved byte.

use driftline_sim::Impairment;

use crate::support::*;

/// One stream of each kind, with every end on one of the first five machines.
struct Streams {
    /// Writers, each with a reader.
    pairs: Vec<(End, End)>,
    worker: End,
}

impl Streams {
    fn open(s: &mut Scenario) -> Self {
        let shared = s.shared_pipe();
        let (near, far) = s.socket_pair(Framing::Messages, 3, 4);
        let readers = [shared.at_holder, shared.at_standby, shared.elsewhere];
        let mut pairs = vec![s.pipe(0, 1), s.pipe(2, 2), (near, far), (far, near)];
        pairs.extend(readers.map(|reader| (shared.writer, reader)));
        let streams = Self { pairs, worker: s.listen(4, 8) };
        streams.serve(s, SECOND);
        streams
    }

    /// Every stream carries a write, and the listener takes a connection, all within `span`.
    #[track_caller]
    fn serve(&self, s: &mut Scenario, span: Micros) {
        let limit = s.now() + span;
        let mut calls = vec![s.start_accept(self.worker), s.start_connect(0).1];
        for &(writer, reader) in &self.pairs {
            calls.extend([s.start_write(writer, 24), s.start_read(reader, 24)]);
        }
        for call in calls {
            s.within(limit - s.now(), call).unwrap();
        }
    }
}

/// How old the last sign of life is when a fault strikes depends on where in their period it does.
#[test]
fn a_pause_or_cut_under_a_second_and_a_half_causes_no_error() {
    let mut s = lossless(5);
    let mut faults = Vec::new();
    for machine in 0..5 {
        faults.extend([
            Fault::Pause(machine),
            Fault::Partition(vec![machine]),
            isolation(machine, 5),
        ]);
        let others = (0..5).filter(|&other| other != machine);
        faults.extend(others.map(|other| Fault::cut_one_way(machine, other)));
    }
    for fault in faults {
        let streams = Streams::open(&mut s);
        for phase in (0..SECOND).step_by(130 * MS as usize) {
            s.run(4 * SECOND - s.now() % SECOND + phase);
            s.endure(fault.clone(), BRIEF);
            streams.serve(&mut s, PROMISED);
        }
        std::mem::replace(&mut s, lossless(5)).finish();
    }
}

#[test]
fn streams_keep_flowing_while_the_arbiter_is_down_for_a_minute() {
    let mut s = lossless(5);
    let streams = Streams::open(&mut s);
    let outage = s.strike(Fault::ArbiterDown);
    let stranger = s.spawn(0);
    let name = || Request::BindDatagram { name: "new".into() };
    let bind = s.start(stranger, name());
    for second in 0..60 {
        let (writer, reader) = streams.pairs[second % streams.pairs.len()];
        let mover = if second % 2 == 0 { writer } else { reader }.process;
        let target = (s.machine_of(mover) + 1) % 5;
        assert_eq!(s.move_to(mover, target), MoveOutcome::Completed);
        streams.serve(&mut s, PROMPT);
        s.run(SECOND);
    }
    assert_eq!(s.result(bind), Err(CallError::ArbiterUnavailable));
    s.heal(outage);
    s.call(stranger, name()).unwrap();
    s.finish();
}

#[test]
fn losing_a_zone_loses_no_saved_byte_of_a_pipe_that_has_a_reader_left() {
    const ZONES: [u32; 9] = [0, 0, 0, 1, 1, 1, 2, 2, 2];
    for (seed, lost, writer_on) in cases() {
        let zones = ZONES.into();
        let mut s = Scenario::with(Setup { seed, zones, random_ids: true, ..Setup::plain(0) });
        let (writer, first) = s.pipe(writer_on, 0);
        let readers = [first, s.share(first, 1), s.share(first, 3)];
        (0..10).for_each(|_| s.write(writer, 24).unwrap());
        for machine in (0..ZONES.len()).filter(|&machine| ZONES[machine] == lost) {
            s.strike(Fault::PowerLoss(machine));
        }
        let survivor = if lost == 0 { readers[2] } else { readers[0] };
        let ending = if ZONES[writer_on] == lost {
            "WriterLost, end"
        } else {
            s.close(writer).unwrap();
            "end"
        };
        let case = format!("seed {seed}, zone {lost}, writer on {writer_on}");
        assert_eq!(s.drain(survivor), format!("240 bytes, {ending}"), "{case}");
        s.finish();
    }

    fn cases() -> impl Iterator<Item = (u64, u32, Machine)> {
        let zones = (0..8).flat_map(|seed| (0..3).map(move |zone| (seed, zone)));
        zones.flat_map(|(seed, zone)| [0, 2, 4, 6].map(|writer_on| (seed, zone, writer_on)))
    }
}

/// What was across the fault is lost for good. New streams, moves and names must work again.
#[test]
fn service_is_back_within_five_seconds_of_healing() {
    for span in [3 * SECOND, LONG, 40 * SECOND] {
        let faults = [Fault::Pause(0), Fault::Crash(0), Fault::PowerLoss(0), Fault::cut(0, 1)];
        let more = [Fault::Partition(vec![0, 2]), Fault::ArbiterDown];
        faults.into_iter().chain(more).for_each(|fault| service_is_back(fault, span, PROMISED));
        // A new generation holds free names for a lease from its start.
        let held = (11 * SECOND).saturating_sub(span);
        service_is_back(Fault::ArbiterForgets, span, PROMISED.max(held));
    }
}

/// An open defect, asserted to fail: the arbiter cannot know that no keeper is away.
#[test]
#[should_panic(expected = "the name came late")]
fn new_names_are_given_within_five_seconds_of_a_new_generation() {
    service_is_back(Fault::ArbiterForgets, 3 * SECOND, PROMISED);
}

fn service_is_back(fault: Fault, span: Micros, names_within: Micros) {
    println!("{fault:?} for {span} us");
    let mut s = Scenario::new(5);
    let worker = Streams::open(&mut s).worker;
    s.endure(fault, span);
    s.run(PROMISED - SECOND);
    let limit = s.now() + SECOND;
    let pairs = vec![s.pipe(0, 1), s.pipe(1, 0), s.pipe(0, 0), s.pipe(2, 3)];
    s.share(pairs[1].1, 1);
    assert!(s.now() < limit, "opening took too long");
    let left = limit - s.now();
    Streams { pairs, worker }.serve(&mut s, left);
    s.run(names_within - PROMISED);
    s.open(0, Request::BindDatagram { name: "new".into() });
    assert!(s.now() < limit + names_within - PROMISED, "the name came late");
    s.finish();
}

/// With one side dead and the verdict forgotten, the other can only let the process go. It does so
/// as soon as the death is certain, and not while the silence could be a partition.
#[test]
fn a_doubt_that_nobody_can_settle_ends_when_the_dead_side_restarts() {
    for (unheard, dead, survivor) in [("seal", 2, 1), ("prepared", 1, 2)] {
        let mut s = Scenario::new(3);
        let (writer, reader) = s.pipe(0, 1);
        s.write(writer, 24).unwrap();
        s.start_move(reader.process, 2);
        s.stop_before(frames(unheard));
        let crash = s.strike(Fault::PowerLoss(dead));
        s.strike(Fault::ArbiterForgets);
        s.release_all();
        s.run(3 * SECOND);
        assert!(s.marks().count(Mark::QuestionRefused) > 0);
        assert!(s.node(survivor).usage().buffered_bytes > 0, "it gave up on mere silence");
        s.heal(crash);
        s.run(PROMISED + 2 * SECOND);
        assert_eq!(s.node(survivor).usage().buffered_bytes, 0, "it still waits for the dead");
        s.finish();
    }
}

#[test]
fn a_needless_bid_does_not_pin_an_inbox_while_the_arbiter_is_down() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.strike(Fault::ArbiterDown);
    s.endure(Fault::Pause(pipe.standby), 1_400 * SECOND / 1_000);
    s.run(SECOND);
    // With its last reader gone, the holder's node can take no write until the inbox has left it.
    s.close(pipe.at_holder).unwrap();
    let write = s.start_write(pipe.writer, 24);
    s.within(2 * SECOND, write).unwrap();
    assert_eq!(s.read(pipe.elsewhere, 64), Ok(24));
    s.finish();
}

/// With so many zones, the first far buddy would be forgiven before the last had been tried.
#[test]
fn a_zone_that_is_cut_off_from_many_others_mirrors_its_local_pipes_itself() {
    let zones = [0].into_iter().chain(0..20).collect();
    let mut s = Scenario::with(Setup { zones, ..Setup::plain(0) });
    let (writer, reader) = s.pipe(0, 0);
    s.strike(Fault::Partition(vec![0, 1]));
    let began = s.now();
    s.write(writer, 24).unwrap();
    assert!(s.now() - began < PROMISED, "the write took {} us", s.now() - began);
    assert_eq!(s.read(reader, 64), Ok(24));
    s.finish();
}

fn keeps_its_streams_without_udp(slowness: Fault) {
    for seed in 0..12 {
        let mut s = Scenario::with(Setup { seed, ..Setup::plain(4) });
        let (writer, reader) = s.pipe(0, 1);
        let (from, to) = (vec![1], vec![0, 2, 3]);
        s.strike(Fault::Cut { from, to, one_way: false, traffic: Traffic::Datagrams });
        s.strike(slowness.clone());
        for _ in 0..8 {
            let flows = s.write(writer, 128 << 10).is_ok() && s.read(reader, 1 << 20).is_ok();
            assert!(flows, "a node that is only slow was given up");
            s.run(2 * SECOND);
        }
    }
}

#[test]
fn a_starved_node_whose_udp_is_blocked_keeps_its_streams() {
    keeps_its_streams_without_udp(Fault::Starve(1, 6 * SECOND));
}

#[test]
fn a_node_on_a_poor_link_whose_udp_is_blocked_keeps_its_streams() {
    let poor = Impairment { delay: 100 * MS, loss_percent: 5, bytes_per_second: 125_000 };
    keeps_its_streams_without_udp(Fault::Slow(1, poor));
}

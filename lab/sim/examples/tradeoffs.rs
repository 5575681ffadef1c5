//! What a design costs in hops and in losses, on a network where every hop takes a millisecond.
//!
//! It asks only what any version of the core can answer, so it also runs on the rejected designs
//! that the journal names: `cargo run --release -p driftline-sim --example tradeoffs`.

use std::panic::catch_unwind;

use driftline_core::{CallId, Framing, MoveOutcome, MoveStep, ProcessId, Reply, Request};
use driftline_sim::{End, Fault, MS, Machine, Micros, Notice, SECOND, Scenario, Setup, Stage};
use fastrand::Rng;
use rayon::prelude::*;

/// Outlasts every deadline.
const LONG: Micros = 8 * SECOND;

fn main() {
    for moves in [1, 5, 20] {
        hops_after(moves);
    }
    waits_in_a_move();
    streams_of_a_dead_bystander();
    faults_in_a_move();
    hops_of_a_connection();
    connections_after_a_death();
}

/// A pipe that was made on a node which neither end is on.
fn pipe(s: &mut Scenario, born: Machine, writer_on: Machine, reader_on: Machine) -> (End, End) {
    let (writer, reader) = s.pipe(writer_on, born);
    relocate(s, reader, reader_on);
    (writer, reader)
}

fn relocate(s: &mut Scenario, end: End, to: Machine) {
    if s.machine_of(end.process) != to {
        assert_eq!(s.move_to(end.process, to), MoveOutcome::Completed);
    }
}

/// Milliseconds from a write until it is read.
fn transit(s: &mut Scenario, writer: End, read: CallId) -> Micros {
    let began = s.now();
    s.start_write(writer, 8);
    s.result(read).expect("no fault has struck");
    (s.now() - began) / MS
}

fn frames_since(s: &Scenario, seen: usize) -> usize {
    let counts = |it: &&Notice| matches!(it, Notice::Delivered { kind, .. } if *kind != "sign");
    s.log[seen..].iter().filter(counts).count()
}

fn hops_after(moves: usize) {
    let mut s = Scenario::new(moves + 3);
    let (writer, reader) = pipe(&mut s, 0, 1, 2);
    let write = |s: &mut Scenario| {
        let read = s.start_read(reader, 8);
        s.run(SECOND);
        transit(s, writer, read)
    };
    write(&mut s);
    s.run(SECOND);
    let seen = s.log.len();
    (3..moves + 3).for_each(|to| relocate(&mut s, reader, to));
    s.run(SECOND);
    let frames = frames_since(&s, seen) / moves;
    let (first, second) = (write(&mut s), write(&mut s));
    println!(
        "after {moves} moves of {frames} frames: a write takes {first} hops, the next {second}"
    );
}

/// A write at each half millisecond of its reader's move.
fn waits_in_a_move() {
    let wait = |offset| {
        let mut s = Scenario::new(4);
        let (writer, reader) = pipe(&mut s, 0, 1, 2);
        s.write(writer, 8).and(s.read(reader, 8)).expect("no fault has struck");
        let read = s.start_read(reader, 8);
        s.run(2 * SECOND);
        s.start_move(reader.process, 3);
        s.stop_after(driftline_sim::frames("ticket"));
        s.run(offset * MS / 2);
        let began = s.now();
        s.start_write(writer, 8);
        s.result(read).expect("no fault has struck");
        (s.now() - began) as f64 / MS as f64
    };
    let waits: Vec<_> = (0..24).map(wait).collect();
    println!("writes made every 0.5 ms from the freeze on wait (ms): {waits:?}");
}

/// Each node in turn dies. Only the pipes that have no end on it are counted.
fn streams_of_a_dead_bystander() {
    const MACHINES: usize = 20;
    let trial = |victim| {
        let mut s = Scenario::new(MACHINES);
        let mut rng = Rng::with_seed(1);
        let mut any = || rng.usize(..MACHINES);
        let mut pipes: Vec<_> = (0..100).map(|_| pipe(&mut s, any(), any(), any())).collect();
        for &(_, reader) in &pipes {
            (0..3).for_each(|_| relocate(&mut s, reader, any()));
        }
        pipes.retain(|ends| [ends.0, ends.1].iter().all(|it| s.machine_of(it.process) != victim));
        s.run(2 * SECOND);
        s.strike(Fault::PowerLoss(victim));
        s.run(LONG);
        let all = pipes.len();
        pipes.retain(|&ends| works(&mut s, ends));
        let at_rest = pipes.len();
        for &(_, reader) in &pipes {
            s.start_move(reader.process, (victim + 1 + any() % (MACHINES - 1)) % MACHINES);
        }
        s.run(LONG);
        pipes.retain(|&ends| works(&mut s, ends));
        [all, all - at_rest, at_rest - pipes.len()]
    };
    let trials: Vec<_> = (0..MACHINES).into_par_iter().map(trial).collect();
    let [all, at_once, later] = [0, 1, 2].map(|at| trials.iter().map(|it| it[at]).sum::<usize>());
    println!(
        "of {all} pipes with no end on a dead node: {at_once} lost, {later} more at their next move"
    );
}

fn works(s: &mut Scenario, (writer, reader): (End, End)) -> bool {
    s.write(writer, 8).is_ok() && s.read(reader, 8) == Ok(8)
}

/// A fault between each two hops of a move from 1 to 2: `x` if the process is lost, `s` if only its
/// stream is, and `!` if the simulator stops for a broken rule.
fn faults_in_a_move() {
    let faults = [
        ("source loses power", Fault::PowerLoss(1)),
        ("target loses power", Fault::PowerLoss(2)),
        ("the two are cut for good", Fault::cut(1, 2)),
    ];
    for (name, fault) in faults {
        let trial = |hop| {
            let mut s = Scenario::new(3);
            let (writer, reader) = s.pipe(0, 1);
            s.write(writer, 8).expect("no fault has struck");
            s.start_move(reader.process, 2);
            s.stop_after(driftline_sim::frames("ticket"));
            s.run(hop * MS + MS / 2);
            s.strike(fault.clone());
            s.run(60 * SECOND);
            match s.stage(reader.process) {
                Stage::Running if s.read(reader, 8) == Ok(8) && works(&mut s, (writer, reader)) => {
                    '.'
                }
                Stage::Running => 's',
                _ => 'x',
            }
        };
        let marks: String = (0..9).map(|hop| catch_unwind(|| trial(hop)).unwrap_or('!')).collect();
        println!("in each ms from the freeze on, {name:24} {marks}");
    }
    let mut s = Scenario::new(2);
    let process = s.spawn(0);
    s.start_move(process, 1);
    s.stop_at(MoveStep::Sealed { buffered: 0 });
    let sealed = s.now();
    s.next("it runs", |notice| matches!(notice, Notice::Running(_)));
    println!("from the seal until the process runs: {} hops", (s.now() - sealed) / MS);
}

const LISTENER_MACHINES: usize = 48;

/// A worker that waits in an accept on every fourth machine.
fn front_door() -> (Scenario, Vec<(End, CallId)>) {
    let mut s = Scenario::with(Setup { random_ids: true, ..Setup::plain(LISTENER_MACHINES) });
    let listen = Request::Listen { name: "web".into(), framing: Framing::Bytes, backlog: 64 };
    let first = s.open(0, listen);
    let others = (4..LISTENER_MACHINES).step_by(4).map(|on| s.share(first, on));
    let workers: Vec<_> = others.chain([first]).collect();
    let workers = workers.into_iter().map(|worker| (worker, accept(&mut s, worker))).collect();
    s.run(2 * SECOND);
    (s, workers)
}

fn accept(s: &mut Scenario, worker: End) -> CallId {
    s.start(worker.process, Request::Accept(worker.descriptor))
}

fn connect(s: &mut Scenario, client: ProcessId) -> CallId {
    s.start(client, Request::Connect { name: "web".into() })
}

fn accept_again(s: &mut Scenario, workers: &mut [(End, CallId)]) {
    for (worker, call) in workers {
        if s.can_act(worker.process) && s.poll(*call).is_some() {
            *call = accept(s, *worker);
        }
    }
}

/// The median, once the links are open.
fn hops_of_a_connection() {
    let (mut s, mut workers) = front_door();
    let client = s.spawn(1);
    let mut hops = Vec::from_iter((0..200).map(|_| {
        let (began, call) = (s.now(), connect(&mut s, client));
        s.result(call).expect("no fault has struck");
        let hops = (s.now() - began) / MS;
        s.run(10 * MS);
        accept_again(&mut s, &mut workers);
        s.run(10 * MS);
        hops
    }));
    hops.sort_unstable();
    println!("a connect takes {} hops", hops[hops.len() / 2]);
}

/// Each node in turn loses power, and ten connections a second follow for 20 s.
fn connections_after_a_death() {
    let trial = |victim| {
        let (mut s, mut workers) = front_door();
        let client = s.spawn((victim + 1) % LISTENER_MACHINES);
        s.strike(Fault::PowerLoss(victim));
        let (mut calls, mut slow) = (Vec::new(), 0);
        for _ in 0..200 {
            let call = connect(&mut s, client);
            s.run(100 * MS);
            slow += usize::from(s.poll(call).is_none());
            accept_again(&mut s, &mut workers);
            calls.push(call);
        }
        s.run(LONG);
        let failed =
            calls.iter().filter(|&&call| !matches!(s.poll(call), Some(Ok(Reply::Opened(_)))));
        (failed.count(), slow)
    };
    let trials: Vec<_> = (0..LISTENER_MACHINES).into_par_iter().map(trial).collect();
    let (failed, slow) = trials.iter().max().expect("there are machines");
    let all: usize = trials.iter().map(|(failed, _)| failed).sum();
    println!(
        "of 200 connects after the worst node's death, {failed} fail and {slow} take over 100 ms; {all} fail over all nodes"
    );
}

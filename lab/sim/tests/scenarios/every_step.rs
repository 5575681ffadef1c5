//! Every fault, on every machine and on the arbiter, at every step of a move and of a failover.
//!
//! Nothing is sampled. A run is deterministic, so each case plays the same script up to its step
//! and strikes there. Source, target, peers, mirrors, directory shards and desks are all among the
//! machines. The world's rules and the history's checker are the judges, and a fault that is brief,
//! or that strikes only the arbiter, may cause no loss at all. `--nocapture` shows the counts, and
//! `DRIFTLINE_CASE` runs the one case that a failure names.

use std::panic::catch_unwind;

use driftline_core::Overlap;
use rayon::prelude::*;

use crate::support::*;

const MACHINES: usize = 6;
/// One side may have given up by now, and the other not.
const AWKWARD: Micros = 3500 * MS;

/// Says when the part in which faults strike is over.
type Done = Box<dyn Fn(&Scenario) -> bool>;

struct Play {
    /// Sets the streams up, and starts what the faults are to meet.
    script: fn(&mut Scenario) -> Done,
    /// Frames that show the script to have the steps and the parties that it is meant to.
    features: &'static [&'static str],
    /// The script has no fault of its own.
    calm: bool,
}

#[test]
fn of_the_move_of_a_relay_with_bytes_on_both_sides() {
    let features = &["reserve", "seal", "commit", "moved", "settled"];
    enumerate("relay", &Play { script: |s| relay(s).1, features, calm: true });
}

#[test]
fn of_a_move_with_a_forerunner() {
    fn script(s: &mut Scenario) -> Done {
        s.set_overlaps(&[Overlap::Start]);
        relay(s).1
    }
    enumerate("forerunner", &Play { script, features: &["forerunner", "approached"], calm: true });
}

#[test]
fn of_a_move_that_is_sealed_early() {
    fn script(s: &mut Scenario) -> Done {
        s.set_overlaps(&[Overlap::Seal]);
        relay(s).1
    }
    enumerate("early-seal", &Play { script, features: &["state", "seal"], calm: true });
}

#[test]
fn of_a_move_that_is_in_doubt() {
    fn script(s: &mut Scenario) -> Done {
        let (_, ended) = relay(s);
        s.stop_at(MoveStep::Prepared);
        s.strike(division(&[3, 4], MACHINES));
        Box::new(move |s| ended(s) && s.marks().count(Mark::SourceWon) > 0)
    }
    enumerate("doubt", &Play { script, features: &["attach"], calm: false });
}

#[test]
fn of_a_move_that_takes_a_detour() {
    fn script(s: &mut Scenario) -> Done {
        let (process, ended) = relay(s);
        s.stop_at(MoveStep::Prepared);
        s.strike(Fault::cut(s.machine_of(process), 3));
        Box::new(move |s| ended(s) && s.relay(3, 1).is_some())
    }
    enumerate("detour", &Play { script, features: &["prepared"], calm: false });
}

/// Both ends move at once, and the nodes that could tell either of the other's address die.
#[test]
fn of_a_search_through_the_directory() {
    fn script(s: &mut Scenario) -> Done {
        let (writer, reader) = s.pipe(0, 1);
        s.write(writer, 24).unwrap();
        watch(s, &[writer, reader]);
        s.run(SECOND);
        s.hold(frames("commit"));
        s.start_move(reader.process, 2);
        s.start_move(writer.process, 3);
        s.stop_at(MoveStep::Committed);
        s.stop_at(MoveStep::Committed);
        s.release_all();
        s.until("both run", |s| s.can_act(reader.process) && s.can_act(writer.process));
        s.strike(Fault::PowerLoss(0));
        s.strike(Fault::PowerLoss(1));
        // The redirect that is on its way would spare the writer the search.
        s.lose(frames(Frames::ANY).from(1).to(3));
        let write = s.start_write(writer, 16);
        Box::new(move |s| s.poll(write).is_some())
    }
    enumerate("search", &Play { script, features: &["publish", "lookup", "found"], calm: false });
}

#[test]
fn of_the_move_of_a_stage_from_the_node_of_its_writer_to_that_of_its_reader() {
    fn script(s: &mut Scenario) -> Done {
        let stage = stage(s, [1, 1, 2]);
        start_move(s, stage, 2)
    }
    let features = &["seal", "seed", "dismiss", "settled"];
    enumerate("co-located", &Play { script, features, calm: true });
}

#[test]
fn of_the_move_of_a_sharer_and_the_swap_that_follows() {
    fn script(s: &mut Scenario) -> Done {
        let pipe = busy_shared_pipe(s);
        s.close(pipe.at_standby).unwrap();
        s.start_write(pipe.writer, 16);
        let target = s.other_than(&[0, 1, pipe.standby, s.machine_of(pipe.elsewhere.process)]);
        let moved = start_move(s, pipe.at_holder.process, target);
        Box::new(move |s| moved(s) && has_come_to_rest(s))
    }
    let features = &["seal", "offer", "seed", "handover"];
    enumerate("sharer", &Play { script, features, calm: true });
}

#[test]
fn of_the_move_of_a_listeners_worker() {
    fn script(s: &mut Scenario) -> Done {
        let worker = s.listen(1, 8);
        let colleague = s.share(worker, 2);
        let (accept, (client, connect)) = (s.start_accept(worker), s.start_connect(0));
        let (near, far) = (s.opened(client, connect), s.opened(worker.process, accept));
        s.write(near, 24).unwrap();
        s.write(far, 24).unwrap();
        watch(s, &[near, far]);
        for sharer in [worker, worker, colleague] {
            s.start_accept(sharer);
        }
        s.run(PROMPT);
        for _ in 0..3 {
            s.start(client, Request::Connect { name: "web".into() });
        }
        start_move(s, worker.process, 3)
    }
    let features = &["seal", "seek", "sign-in", "connection-claim", "connection-answer"];
    enumerate("worker", &Play { script, features, calm: true });
}

#[test]
fn of_a_failover() {
    fn script(s: &mut Scenario) -> Done {
        let pipe = busy_shared_pipe(s);
        let read = s.start_read(pipe.elsewhere, 8);
        s.start_write(pipe.writer, 16);
        s.stop_after(frames("feed"));
        s.strike(Fault::PowerLoss(0));
        Box::new(move |s| has_come_to_rest(s) && s.poll(read).is_some())
    }
    enumerate("failover", &Play { script, features: &["ask", "seed", "granted"], calm: false });
}

#[test]
fn of_a_drain() {
    /// The node has the outbox of a writer that has closed, and is a shared pipe's standby.
    fn script(s: &mut Scenario) -> Done {
        let pipe = busy_shared_pipe(s);
        s.call(pipe.at_standby.process, Request::Exit).unwrap();
        let (writer, reader) = s.pipe(pipe.standby, 1);
        s.write(writer, 24).unwrap();
        s.call(writer.process, Request::Exit).unwrap();
        watch(s, &[reader]);
        s.set_duty(pipe.standby, Duty::Draining);
        s.stop_before(frames("offer"));
        s.release_all();
        Box::new(|s| s.delivered(frames("evicted")) > 1 && s.delivered(frames("dismiss")) > 0)
    }
    enumerate("drain", &Play { script, features: &["offer", "seed", "dismiss"], calm: true });
}

fn relay(s: &mut Scenario) -> (ProcessId, Done) {
    let relay = stage(s, [0, 1, 2]);
    (relay, start_move(s, relay, 3))
}

/// The middle of `a | b | c`, with bytes unread and a write in flight on either side.
fn stage(s: &mut Scenario, [a, b, c]: [Machine; 3]) -> ProcessId {
    let process = s.spawn(b);
    let [(input, source), (sink, output)] = [(); 2].map(|()| {
        let Ok(Reply::Pair(read, write)) = s.call(process, Request::Pipe) else {
            panic!("no pipe")
        };
        [read, write].map(|end| End { process, descriptor: end.descriptor }).into()
    });
    let (source, sink) = (s.hand_over(source, a), s.hand_over(sink, c));
    for writer in [source, output] {
        s.write(writer, 24).unwrap();
        s.write(writer, 32).unwrap();
    }
    assert_eq!(s.read(input, 8), Ok(8));
    watch(s, &[source, input, output, sink]);
    s.start_write(source, 16);
    s.start_write(output, 16);
    s.start_read(sink, 24);
    process
}

fn busy_shared_pipe(s: &mut Scenario) -> SharedPipe {
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    s.write(pipe.writer, 32).unwrap();
    assert_eq!(s.read(pipe.elsewhere, 8), Ok(8));
    watch(s, &[pipe.writer, pipe.at_holder, pipe.elsewhere]);
    pipe
}

/// The checker can time only the errors that someone waits for.
fn watch(s: &mut Scenario, ends: &[End]) {
    ends.iter().for_each(|&end| _ = s.watch_for_loss(end));
}

fn start_move(s: &mut Scenario, process: ProcessId, to: Machine) -> Done {
    let started = s.start_move(process, to);
    let ends = move |it: &Notice| matches!(it, Notice::MoveEnded { tag, .. } if *tag == started);
    Box::new(move |s| s.log.iter().any(ends))
}

/// The shared inbox has left machine 0, and has all its references and one standby again.
fn has_come_to_rest(s: &Scenario) -> bool {
    let mut inboxes = (1..MACHINES).flat_map(|machine| s.node(machine).inboxes());
    inboxes.any(|inbox| {
        let here = |end: &&EndView| end.node != s.node(0).id();
        inbox.mirrors.len() == 1 && inbox.ends.iter().filter(here).all(|end| end.attached)
    })
}

fn enumerate(name: &str, play: &Play) {
    let steps = rehearse(play);
    let strikes = strikes();
    let only = std::env::var("DRIFTLINE_CASE").ok();
    let cases = steps.iter().flat_map(|&step| (0..strikes.len()).map(move |at| (step, at)));
    let cases: Vec<_> = cases
        .map(|(step, at)| (format!("{name}/{step}/{at}"), step, &strikes[at]))
        .filter(|(case, ..)| only.as_ref().is_none_or(|only| only == case))
        .collect();
    let failed = cases.par_iter().filter_map(|(case, step, strike)| {
        let panic = catch_unwind(|| perform(play, *step, strike)).err()?;
        let text = panic.downcast_ref::<String>().map_or("", String::as_str);
        Some(format!("DRIFTLINE_CASE={case} {strike:?}: {text}"))
    });
    let failed: Vec<_> = failed.collect();
    println!("{name}: {} steps, {} faults, {} cases", steps.len(), strikes.len(), cases.len());
    assert!(failed.is_empty(), "{} cases failed:\n{}", failed.len(), failed.join("\n"));
}

/// Returns the instants just before and after each thing that happens, as counts of the world's
/// steps. What is left out lies between two ticks or heartbeats that led to nothing.
fn rehearse(play: &Play) -> Vec<u64> {
    let mut s = Scenario::new(MACHINES);
    let done = (play.script)(&mut s);
    let (start, mut steps) = (s.log.len(), vec![0]);
    let (mut step, mut limit) = (0, None);
    // What was still in flight at the end belongs to it.
    while limit.is_none_or(|limit| s.now() < limit) {
        let seen = s.log.len();
        assert!(s.step(Micros::MAX) && step < 10_000, "the script never ends");
        step += 1;
        if s.log.len() > seen {
            steps.extend([step - 1, step]);
        }
        limit = limit.or(done(&s).then(|| s.now() + 10 * MS));
    }
    for feature in play.features {
        let shows = |it: &Notice| matches!(it, Notice::Delivered { kind, .. } if kind == feature);
        assert!(s.log[start..].iter().any(shows), "the script has no {feature}");
    }
    s.finish();
    steps.dedup();
    steps
}

/// Each fault, and how long it lasts.
fn strikes() -> Vec<(Fault, Micros)> {
    let mut strikes = vec![(Fault::ArbiterForgets, 0)];
    let mut lasting = vec![Fault::ArbiterDown, Fault::ArbiterMute];
    for machine in 0..MACHINES {
        strikes.extend([(Fault::Crash(machine), LONG), (Fault::PowerLoss(machine), LONG)]);
        let isolation = isolation(machine, MACHINES);
        lasting.extend([Fault::Pause(machine), Fault::Partition(vec![machine]), isolation]);
    }
    for fault in lasting {
        strikes.extend([BRIEF, AWKWARD, LONG].map(|span| (fault.clone(), span)));
    }
    strikes
}

fn perform(play: &Play, step: u64, (fault, span): &(Fault, Micros)) {
    let on_arbiter =
        matches!(fault, Fault::ArbiterDown | Fault::ArbiterMute | Fault::ArbiterForgets);
    let harmless = play.calm && (*span == BRIEF || on_arbiter);
    let mut s = if harmless { lossless(MACHINES) } else { Scenario::new(MACHINES) };
    drop((play.script)(&mut s));
    (0..step).for_each(|_| _ = s.step(Micros::MAX));
    // A failover's holder is dead already.
    if s.can_strike(fault) {
        s.endure(fault.clone(), *span);
    }
    s.finish();
}

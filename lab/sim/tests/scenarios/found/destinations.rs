//! A sharer's node dies just as the sharer has left it, and the node that it has gone to cannot say so.

use super::*;
use crate::surviving_copy::{fifo_with_one_reader, with_seed};

/// What keeps a node from running the process, or from telling anybody of that.
const DELAYS: [fn(Machine) -> Fault; 4] = [
    |_| Fault::ArbiterDown,
    |target| Fault::Starve(target, 60 * SECOND),
    Fault::Pause,
    |target| Fault::Partition(vec![target]),
];

/// A FIFO with 24 saved bytes, which is read on machine 0.
struct Fifo {
    reader: End,
    standby: Machine,
    spare: [Machine; 2],
}

fn filled_fifo(s: &mut Scenario) -> Fifo {
    let (writer, reader, standby) = fifo_with_one_reader(s);
    s.write(writer, 24).unwrap();
    let taken = [0, standby, s.machine_of(writer.process)];
    let first = s.other_than(&taken);
    Fifo { reader, standby, spare: [first, s.other_than(&[&taken[..], &[first]].concat())] }
}

/// Reads again for as long as the read is refused.
fn read_patiently(s: &mut Scenario, reader: End) -> Result<usize, CallError> {
    let limit = s.now() + PROMISED;
    loop {
        match s.read(reader, 64) {
            Err(CallError::CutOff | CallError::ArbiterUnavailable) if s.now() < limit => {
                s.run(PROMPT)
            }
            result => return result,
        }
    }
}

/// `choose` gives the reader that is to move, and its target. Any other reader on a living node closes.
fn outlives_its_source(choose: fn(&mut Scenario, &Fifo) -> (End, Machine)) {
    let steps = [MoveStep::Prepared, MoveStep::Committed];
    let cases = steps.into_iter().flat_map(|step| DELAYS.map(|delay| (step, delay)));
    for (step, delay) in cases {
        for (seed, restarts) in [(0, false), (1, true), (6, false), (0, true)] {
            let mut s = with_seed(seed, 6);
            let fifo = filled_fifo(&mut s);
            let (mover, target) = choose(&mut s, &fifo);
            s.run(2 * SECOND);
            let source = s.machine_of(mover.process);
            s.start_move(mover.process, target);
            s.stop_at(step);
            let (crash, delayed) = (s.strike(Fault::Crash(source)), s.strike(delay(target)));
            s.run(SECOND);
            if source != 0 {
                s.start_close(fifo.reader);
            }
            s.run(LONG);
            if restarts {
                s.heal(crash);
            }
            s.run(LONG);
            s.heal(delayed);
            let case = format!("{:?} at {step:?}, seed {seed}", delay(target));
            assert_eq!(read_patiently(&mut s, mover), Ok(24), "{case}");
            // The writer is lost meanwhile, which starvation does not excuse.
            if !matches!(delay(target), Fault::Starve(..)) {
                s.finish();
            }
        }
    }
}

#[test]
fn a_last_reader_that_moves_to_its_standby_keeps_its_bytes() {
    outlives_its_source(|_, fifo| (fifo.reader, fifo.standby));
}

#[test]
fn a_last_reader_that_moves_to_another_node_keeps_its_bytes() {
    outlives_its_source(|_, fifo| (fifo.reader, fifo.spare[0]));
}

#[test]
fn a_sharer_that_leaves_another_behind_on_the_holders_node_keeps_the_bytes() {
    outlives_its_source(|s, fifo| (s.share(fifo.reader, 0), fifo.spare[0]));
}

#[test]
fn a_sharer_that_moves_between_two_other_nodes_keeps_the_bytes() {
    outlives_its_source(|s, fifo| (s.share(fifo.reader, fifo.spare[1]), fifo.spare[0]));
}

#[test]
fn a_reader_that_is_passed_to_a_node_which_stands_still_keeps_its_bytes() {
    for seed in 0..4 {
        let mut s = with_seed(seed, 6);
        let Fifo { reader, spare: [target, _], .. } = filled_fifo(&mut s);
        let reply = s.call(reader.process, Request::SocketPair(Framing::Messages));
        let Ok(Reply::Pair(near, far)) = reply else { panic!("no pair") };
        let [near, far] = [near, far].map(|it| End { descriptor: it.descriptor, ..reader });
        let far = s.hand_over(far, target);
        s.run(2 * SECOND);
        s.hold(frames("attach").from(target));
        let pass = s.start_pass(near, 8, vec![reader.descriptor]);
        s.stop_after(frames("write").to(target));
        s.strike(Fault::PowerLoss(0));
        s.endure(Fault::Pause(target), LONG);
        s.release_all();
        assert_eq!(s.poll(pass), None);
        let message = s.call(far.process, Request::Read { from: far.descriptor, max: 64 });
        let Ok(Reply::Data { passed, .. }) = message else { panic!("no message: {message:?}") };
        let passed = End { descriptor: passed[0].descriptor, ..far };
        assert_eq!(read_patiently(&mut s, passed), Ok(24), "seed {seed}");
        s.finish();
    }
}

/// The target stays off, and so could never say that the reader has not come.
#[test]
fn no_copy_is_kept_for_the_target_of_a_move_that_was_refused() {
    let mut s = Scenario::new(6);
    let Fifo { reader, spare: [target, _], .. } = filled_fifo(&mut s);
    let mover = s.share(reader, 0);
    let moving = s.start_move(mover.process, target);
    s.stop_before(frames("state"));
    s.strike(Fault::PowerLoss(target));
    assert!(matches!(s.outcome(moving), MoveOutcome::Refused(_)));
    s.run(2 * SECOND);
    let [standby] = s.mirrors()[..] else { panic!("not one standby") };
    s.strike(Fault::PowerLoss(0));
    s.run(LONG);
    assert_eq!(s.node(standby).usage().buffered_bytes, 0);
}

#[test]
fn nor_for_a_target_that_never_got_the_seal() {
    let mut s = Scenario::new(6);
    let Fifo { reader, spare: [target, _], .. } = filled_fifo(&mut s);
    s.start_move(reader.process, target);
    s.stop_before(frames("seal"));
    s.lose(frames("seal"));
    s.strike(Fault::PowerLoss(0));
    s.run(LONG);
    assert!((1..6).all(|machine| s.node(machine).usage().buffered_bytes == 0));
}

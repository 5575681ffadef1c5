//! The five steps of a move, from machine 1 to machine 2, and the doubts between them.

use driftline_sim::Stage;

use crate::support::*;

const SOURCE: Machine = 1;
const TARGET: Machine = 2;

/// A reader on the source, with 24 bytes unread from a writer on machine 0.
fn reader_with_bytes() -> (Scenario, End, End) {
    let mut s = Scenario::new(4);
    let (writer, reader) = s.pipe(0, SOURCE);
    s.write(writer, 24).unwrap();
    (s, writer, reader)
}

/// The target is prepared, and the source will never hear so on the link that they have.
fn prepared_unheard(s: &mut Scenario, process: ProcessId) -> u64 {
    let tag = s.start_move(process, TARGET);
    s.lose(frames("prepared"));
    s.stop_at(MoveStep::Prepared);
    s.silence(SOURCE, TARGET);
    tag
}

/// The target has won the process and is done with the move, of which the source knows nothing.
fn won_behind_the_back_of_the_source(s: &mut Scenario) -> (ProcessId, u64) {
    let process = s.spawn(SOURCE);
    let tag = prepared_unheard(s, process);
    s.lose(frames("taken"));
    s.lose(frames("settled"));
    s.lose(frames("doubt"));
    (process, tag)
}

#[test]
fn a_process_is_not_stopped_until_its_target_has_reached_its_peers() {
    let (mut s, writer, reader) = reader_with_bytes();
    s.hold(all_frames(TARGET, 0));
    let tag = s.start_move(reader.process, TARGET);
    s.run(SECOND);
    assert_eq!((s.stage(reader.process), s.machine_of(reader.process)), (Stage::Running, SOURCE));
    s.write(writer, 16).unwrap();
    s.strike(Fault::PowerLoss(0));
    let refusal = MoveRefusal::PeerUnreachable(s.node(0).id());
    assert_eq!(s.outcome(tag), MoveOutcome::Refused(refusal));
    s.finish();
}

#[test]
fn a_target_reaches_the_peers_of_its_process_by_a_detour() {
    let (mut s, writer, reader) = reader_with_bytes();
    s.strike(Fault::cut(0, TARGET));
    assert_eq!(s.move_to(reader.process, TARGET), MoveOutcome::Completed);
    s.write(writer, 16).unwrap();
    assert_eq!(s.read(reader, 64), Ok(40));
    s.finish();
}

/// No link repeats frames, so this goes beyond what the network can do.
#[test]
fn the_seal_of_a_move_that_was_called_off_cannot_be_used_again() {
    let (mut s, writer, reader) = reader_with_bytes();
    let outage = s.strike(Fault::ArbiterCut(TARGET));
    s.start_taping();
    let tag = prepared_unheard(&mut s, reader.process);
    assert!(matches!(s.outcome(tag), MoveOutcome::Refused(_)));
    s.run(3 * SECOND);
    s.heal(outage);
    s.write(writer, 16).unwrap();
    s.lose(frames("abort"));
    let before = s.log.len();
    for kind in ["reserve", "state", "seal"] {
        s.replay(frames(kind).to(TARGET));
        s.run(PROMPT);
    }
    s.run(2 * SECOND);
    let prepares = |it: &Notice| matches!(it, Notice::MoveStep { step: MoveStep::Prepared, .. });
    assert!(!s.log[before..].iter().any(prepares), "the target took the old seal");
    assert_eq!(s.machine_of(reader.process), SOURCE);
    assert_eq!(s.read(reader, 64), Ok(40));
    // Only a broken link makes up for the frames that were dropped from it.
    s.release_all();
    s.strike(Fault::BreakLink(SOURCE, TARGET));
    s.finish();
}

/// Both have asked, and come to terms without an answer. The arbiter then rules for one or the other.
#[test]
fn a_verdict_after_an_agreement_neither_repeats_nor_loses_the_process() {
    let cuts = [Fault::cut(SOURCE, TARGET), division(&[TARGET, 3], 4)];
    for (cut, slow) in cuts.iter().flat_map(|cut| [(cut, SOURCE), (cut, TARGET)]) {
        let (mut s, _, reader) = reader_with_bytes();
        let outage = s.strike(Fault::ArbiterDown);
        s.strike(Fault::ArbiterCut(slow));
        prepared_unheard(&mut s, reader.process);
        s.hold(frames("doubt"));
        s.stop_when_asked_by(TARGET);
        s.run(1500 * MS);
        s.release_all();
        s.stop_before(frames("commit"));
        let cut = s.strike(cut.clone());
        s.run(3 * SECOND);
        s.heal(outage);
        s.run(3 * SECOND);
        s.release_all();
        s.heal(cut);
        assert_eq!(s.read(reader, 64), Ok(24));
        s.finish();
    }
}

/// The source's proposal stands, but it commits before it hears so, and the target hears first.
#[test]
fn a_target_that_may_be_committed_to_keeps_its_copy_though_it_loses() {
    let (mut s, _, reader) = reader_with_bytes();
    let mute = s.strike(Fault::ArbiterMute);
    prepared_unheard(&mut s, reader.process);
    s.stop_before(frames("commit"));
    s.heal(mute);
    s.stop_when_asked_by(TARGET);
    s.run(SECOND);
    s.release_and_reset();
    assert_eq!(s.read(reader, 64), Ok(24));
    s.finish();
}

#[test]
fn a_sealed_source_never_resumes_alone_however_long_it_waits() {
    let (mut s, _, reader) = reader_with_bytes();
    let tag = prepared_unheard(&mut s, reader.process);
    let partition = s.strike(Fault::Partition(vec![SOURCE]));
    s.run(11 * 60 * SECOND);
    assert_eq!(s.machine_of(reader.process), TARGET);
    assert_eq!(s.read(reader, 64), Ok(24));
    s.release_all();
    s.heal(partition);
    assert_eq!(s.outcome(tag), MoveOutcome::Completed);
    s.finish();
}

#[test]
fn a_target_that_is_done_with_a_move_does_not_let_its_source_resume() {
    let mut s = Scenario::new(3);
    s.strike(Fault::ArbiterCut(SOURCE));
    let (process, tag) = won_behind_the_back_of_the_source(&mut s);
    s.stop_on(Mark::TargetWon);
    s.run(SECOND);
    s.release_all();
    assert_eq!(s.outcome(tag), MoveOutcome::Completed);
    assert_eq!(s.machine_of(process), TARGET);
    s.finish();
}

#[test]
fn a_source_whose_question_is_too_old_does_not_resume() {
    let mut s = Scenario::new(3);
    let cut = s.strike(Fault::ArbiterCut(SOURCE));
    let (process, tag) = won_behind_the_back_of_the_source(&mut s);
    s.stop_on(Mark::TargetWon);
    s.strike(Fault::ErasPass(4));
    s.heal(cut);
    s.stop_on(Mark::QuestionRefused);
    s.run(SECOND);
    s.release_all();
    assert_eq!(s.outcome(tag), MoveOutcome::Completed);
    assert_eq!(s.machine_of(process), TARGET);
    s.finish();
}

#[test]
fn a_source_that_has_proposed_itself_does_not_commit() {
    let (mut s, _, reader) = reader_with_bytes();
    let mute = s.strike(Fault::ArbiterMute);
    s.start_move(reader.process, TARGET);
    s.stop_before(frames("prepared"));
    s.hold(frames("doubt"));
    s.stop_on(Mark::SourceAsked);
    s.run(PROMPT);
    s.release(frames("prepared"));
    s.run(PROMPT);
    s.heal(mute);
    s.run(2 * SECOND);
    assert_eq!(s.machine_of(reader.process), SOURCE);
    s.release_all();
    assert_eq!(s.read(reader, 64), Ok(24));
    s.finish();
}

#[test]
fn one_move_settling_does_not_settle_another() {
    let (mut s, _, reader) = reader_with_bytes();
    let other = s.spawn(SOURCE);
    s.start_move(reader.process, TARGET);
    s.stop_before(frames("attach").from(0).to(TARGET));
    let tag = s.start_move(other, TARGET);
    s.run(PROMPT);
    assert!(s.node(SOURCE).copies().iter().any(|copy| copy.place == Place::Cargo));
    assert_eq!(s.outcome(tag), MoveOutcome::Completed);
    s.finish();
}

#[test]
fn a_move_is_not_settled_until_its_bytes_are_on_two_nodes_again() {
    let (mut s, _, reader) = reader_with_bytes();
    s.hold(frames("fed"));
    let tag = s.start_move(reader.process, 0);
    s.run(PROMPT);
    assert_eq!(s.machine_of(reader.process), 0);
    assert!(!s.log.iter().any(|it| matches!(it, Notice::MoveEnded { tag: of, .. } if *of == tag)));
    s.release_all();
    assert_eq!(s.outcome(tag), MoveOutcome::Completed);
    s.finish();
}

#[test]
fn a_source_drops_its_copy_though_the_target_never_reports() {
    let (mut s, _, reader) = reader_with_bytes();
    let tag = s.start_move(reader.process, TARGET);
    s.stop_at(MoveStep::Committed);
    s.strike(Fault::PowerLoss(TARGET));
    s.run(LONG);
    assert_eq!(s.node(SOURCE).usage().buffered_bytes, 0);
    assert_eq!(s.outcome(tag), MoveOutcome::Unconfirmed);
    s.finish();
}

#[test]
fn a_prepared_process_outlives_its_source() {
    let (mut s, writer, reader) = reader_with_bytes();
    prepared_unheard(&mut s, reader.process);
    s.strike(Fault::PowerLoss(SOURCE));
    let write = s.start_write(writer, 16);
    s.within(PROMISED, write).unwrap();
    assert_eq!(s.machine_of(reader.process), TARGET);
    assert_eq!(s.read(reader, 64), Ok(40));
    s.finish();
}

#[test]
fn a_process_that_is_not_committed_outlives_its_target() {
    let (mut s, writer, reader) = reader_with_bytes();
    prepared_unheard(&mut s, reader.process);
    s.strike(Fault::PowerLoss(TARGET));
    let write = s.start_write(writer, 16);
    s.within(PROMISED, write).unwrap();
    assert_eq!(s.machine_of(reader.process), SOURCE);
    assert_eq!(s.read(reader, 64), Ok(40));
    s.finish();
}

#[test]
fn a_writer_finds_an_inbox_whose_old_node_died_before_it_could_say() {
    let (mut s, writer, reader) = reader_with_bytes();
    s.lose(frames("moved"));
    s.start_move(reader.process, TARGET);
    s.stop_after(frames("commit"));
    s.strike(Fault::PowerLoss(SOURCE));
    s.write(writer, 16).unwrap();
    assert!(s.marks().count(Mark::AskedAfter) > 0);
    assert_eq!(s.read(reader, 64), Ok(40));
    s.finish();
}

#[test]
fn a_move_settles_at_once_though_a_writer_left_as_it_was_sealed() {
    let (mut s, writer, reader) = reader_with_bytes();
    s.hold(frames("leave"));
    s.close(writer).unwrap();
    assert_eq!(s.read(reader, 64), Ok(24));
    s.run(PROMPT);
    let tag = s.start_move(reader.process, TARGET);
    s.stop_at(MoveStep::Committed);
    s.release_all();
    s.run(PROMPT);
    assert_eq!(s.node(SOURCE).usage().moves, 0);
    assert_eq!(s.outcome(tag), MoveOutcome::Completed);
    assert_eq!(s.drain(reader), "0 bytes, end");
    s.finish();
}

/// An open defect, asserted to fail: each move has the write sent again from its start.
#[test]
#[should_panic(expected = "the write gets nowhere")]
fn a_large_write_crosses_a_slow_link_to_a_reader_that_keeps_moving() {
    let mut s = Scenario::new(4);
    let (writer, reader) = s.pipe(0, 1);
    let slow = driftline_sim::Impairment { delay: 0, loss_percent: 0, bytes_per_second: 100_000 };
    s.strike(Fault::Slow(0, slow));
    s.start_read(reader, 1 << 20);
    let (write, due) = (s.start_write(writer, 200_000), s.now() + 60 * SECOND);
    for target in [2, 3, 1].into_iter().cycle() {
        s.run(PROMPT);
        if s.poll(write).is_some() {
            return;
        }
        assert!(s.now() < due, "the write gets nowhere");
        s.move_to(reader.process, target);
    }
}

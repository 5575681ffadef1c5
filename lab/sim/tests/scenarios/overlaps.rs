//! Moves that start a forerunner before the freeze, or send the seal behind the state.

use driftline_core::Overlap;
use driftline_sim::Stage;

use crate::support::*;

/// A reader on machine 1, with 24 bytes unread from a writer on machine 0.
fn reader_with_bytes(overlaps: &'static [Overlap]) -> (Scenario, End, End) {
    let mut s = lossless(4);
    s.set_overlaps(overlaps);
    let (writer, reader) = s.pipe(0, 1);
    s.write(writer, 24).unwrap();
    (s, writer, reader)
}

#[test]
fn a_process_reads_on_until_its_forerunner_is_ready() {
    let (mut s, _, reader) = reader_with_bytes(&[Overlap::Start]);
    s.hold(frames("approached"));
    let tag = s.start_move(reader.process, 2);
    s.run(SECOND);
    assert_eq!((s.stage(reader.process), s.machine_of(reader.process)), (Stage::Running, 1));
    assert_eq!(s.read(reader, 64), Ok(24));
    s.release_all();
    assert_eq!(s.outcome(tag), MoveOutcome::Completed);
    s.finish();
}

#[test]
fn an_early_seal_waits_for_no_answer_to_the_state() {
    let (mut s, _, reader) = reader_with_bytes(&[Overlap::Seal]);
    let tag = s.start_move(reader.process, 2);
    s.hold(frames("state"));
    s.run(PROMPT);
    let seals = |it: &Notice| {
        matches!(it, Notice::MoveStep { step: MoveStep::Sealed { .. }, target: 2, .. })
    };
    assert!(s.log.iter().any(seals));
    s.release_all();
    assert_eq!(s.outcome(tag), MoveOutcome::Completed);
    assert_eq!(s.read(reader, 64), Ok(24));
    s.finish();
}

#[test]
fn a_frame_that_a_broken_link_has_lost_is_sent_again() {
    for (overlaps, kind) in [
        (&[Overlap::Start], "forerunner"),
        (&[Overlap::Start], "approached"),
        (&[Overlap::Seal], "state"),
        (&[Overlap::Seal], "seal"),
    ] {
        let (mut s, _, reader) = reader_with_bytes(overlaps);
        s.lose(frames(kind));
        let tag = s.start_move(reader.process, 2);
        s.run(PROMPT);
        s.release_all();
        s.strike(Fault::BreakLink(1, 2));
        assert_eq!(s.outcome(tag), MoveOutcome::Completed, "{kind}");
        assert_eq!(s.read(reader, 64), Ok(24));
        s.finish();
    }
}

#[test]
fn an_undisturbed_move_sends_each_of_its_frames_once() {
    for overlaps in [&[Overlap::None], &[Overlap::Start], &[Overlap::Seal]] {
        let (mut s, _, reader) = reader_with_bytes(overlaps);
        assert_eq!(s.move_to(reader.process, 2), MoveOutcome::Completed);
        for kind in ["reserve", "state", "seal", "commit"] {
            assert_eq!(s.delivered(frames(kind).to(2)), 1, "{kind} with {overlaps:?}");
        }
    }
}

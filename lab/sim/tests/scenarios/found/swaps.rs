//! A shared inbox is swapped to a node that has just died.

use super::*;

/// The old holder is the standby now, and is too busy to say so before the new one is lost.
#[test]
fn a_writer_turns_back_to_the_node_that_swapped() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.lose(frames("handover"));
    s.start_close(pipe.at_holder);
    s.stop_on(Mark::Swapped);
    s.strike(Fault::PowerLoss(pipe.standby));
    s.endure(Fault::Starve(0, 60 * SECOND), 6 * SECOND);
    s.release_and_reset();
    s.run(PROMISED);
    assert_eq!(s.write(pipe.writer, 24), Ok(()));
    s.finish();
}

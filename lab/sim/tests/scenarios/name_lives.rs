//! Open defects in how long a name lasts, each asserted to fail.

use crate::support::*;

fn open_fifo(s: &mut Scenario, on: Machine, end: Direction) -> End {
    s.open(on, Request::OpenFifo { name: "queue".into(), end })
}

/// Its lease runs out, though every other node hears it.
#[test]
#[should_panic(expected = "its name was given away")]
fn a_listener_keeps_its_name_while_its_node_lacks_only_the_arbiter() {
    let mut s = Scenario::new(4);
    s.listen(0, 8);
    s.strike(Fault::ArbiterCut(0));
    s.run(15 * SECOND);
    let rival = s.spawn(1);
    let listen = Request::Listen { name: "web".into(), framing: Framing::Bytes, backlog: 8 };
    assert!(s.call(rival, listen).is_err(), "its name was given away");
}

/// The end is kept for a first reader, and no node can know that a second writer is to come.
#[test]
#[should_panic(expected = "it got the end of the run before")]
fn a_writer_that_gave_up_on_a_fifo_a_second_ago_does_not_end_it_for_the_next_run() {
    let mut s = Scenario::new(3);
    let earlier = open_fifo(&mut s, 0, Direction::Write);
    s.close(earlier).unwrap();
    s.run(SECOND);
    let reader = open_fifo(&mut s, 1, Direction::Read);
    let read = s.start_read(reader, 8);
    s.run(PROMISED);
    assert!(s.poll(read).is_none(), "it got the end of the run before");
}

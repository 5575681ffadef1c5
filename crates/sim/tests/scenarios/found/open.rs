//! What random seeds have found and nobody has cured. Each of these is expected to fail.

use super::*;

#[test]
#[should_panic(expected = "the stream was lost")]
fn a_stream_outlives_the_source_of_a_move_though_the_target_is_starved() {
    let mut s = Scenario::new(3);
    let (writer, reader) = s.pipe(1, 0);
    s.run(2 * SECOND);
    s.start_move(reader.process, 2);
    s.stop_at(MoveStep::Prepared);
    s.strike(Fault::PowerLoss(0));
    s.endure(Fault::Starve(2, 60 * SECOND), 6 * SECOND);
    assert_eq!(s.write(writer, 24), Ok(()), "the stream was lost");
    s.finish();
}

#[test]
#[should_panic(expected = "the stream was lost")]
fn a_stream_outlives_a_filter_on_the_source_of_a_move_though_its_peer_is_starved() {
    let mut s = Scenario::new(4);
    let (writer, _) = s.pipe(0, 1);
    s.run(2 * SECOND);
    s.start_move(writer.process, 2);
    s.stop_at(MoveStep::Prepared);
    let starvation = s.strike(Fault::Starve(1, 60 * SECOND));
    s.stop_at(MoveStep::Committed);
    s.strike(Fault::Cut { from: vec![1], to: vec![0], one_way: false, traffic: Traffic::Links });
    s.strike(Fault::Cut { from: vec![0], to: vec![2, 3], one_way: false, traffic: Traffic::Large });
    s.run(LONG);
    s.heal(starvation);
    assert_eq!(s.write(writer, 24), Ok(()), "the stream was lost");
    s.finish();
}

#[test]
#[should_panic(expected = "did not end within")]
fn a_loss_is_in_time_for_a_process_that_was_in_doubt_while_its_peer_moved_and_died() {
    let mut s = Scenario::new(4);
    let (writer, reader) = s.pipe(0, 1);
    s.run(2 * SECOND);
    let loss = s.watch_for_loss(writer);
    s.start_move(writer.process, 2);
    s.stop_before(frames("commit").to(2));
    s.start_move(reader.process, 0);
    s.next("the arrival", |notice| *notice == Notice::Running(reader.process));
    let limit = s.now() + PROMISED;
    s.strike(Fault::PowerLoss(0));
    s.run(SECOND);
    s.strike(Fault::PowerLoss(1));
    s.within(limit - s.now(), loss).unwrap();
    s.finish();
}

#[test]
#[should_panic(expected = "nothing was opened")]
fn an_opening_outwaits_a_slow_keeper_that_is_suspected_for_a_moment() {
    let mut s = lossless(4);
    let socket = s.open(0, Request::BindDatagram { name: "web".into() });
    s.hold(all_frames(0, 1));
    let (sender, connect) = s.start_connect(1);
    s.assert_waits(PROMISED, connect);
    s.endure(Fault::Pause(0), BRIEF);
    s.release_all();
    let sender = s.opened(sender, connect);
    s.write(sender, 8).unwrap();
    assert_eq!(s.read(socket, 8), Ok(8));
    s.finish();
}

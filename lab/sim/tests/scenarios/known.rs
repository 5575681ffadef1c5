//! One scenario for each entry of the list of known failures, asserted to fail in just that way.
//!
//! When one of these stops failing, its defect is cured: take the entry off the list, and turn the
//! scenario into one that must pass.

use driftline_history::{Broken, KNOWN_FAILURES};
use driftline_sim::Impairment;

use crate::support::*;

type Story = fn() -> Scenario;

const SCENARIOS: &[(&str, Story)] = &[
    ("a_loss_waits_for_a_holder_that_fails", a_loss_waits_for_a_holder_that_fails),
    (
        "a_holder_awaits_a_verdict_before_it_reports_a_loss",
        a_holder_awaits_a_verdict_before_it_reports_a_loss,
    ),
    ("a_sharer_that_is_cut_off_waits_anew", a_sharer_that_is_cut_off_waits_anew),
    ("an_ending_awaits_the_loss_of_a_sharer", an_ending_awaits_the_loss_of_a_sharer),
    ("a_starved_node_reports_a_loss_late", a_starved_node_reports_a_loss_late),
    ("new_names_wait_for_a_lease", new_names_wait_for_a_lease),
];

#[test]
fn each_known_failure_still_fails() {
    let listed: Vec<_> = KNOWN_FAILURES.iter().map(|known| known.name).collect();
    assert_eq!(listed, Vec::from_iter(SCENARIOS.iter().map(|&(name, _)| name)));
    for &(name, scenario) in SCENARIOS {
        scenario().finish_with_known_failure(name);
    }
}

/// A defect that misdelivers bytes, or loses them silently, is to be cured and never listed.
#[test]
fn no_known_failure_harms_a_byte_in_silence() {
    use Broken::*;
    let tolerable =
        [ErrorBeforeSaved, LateError, Hang, ErrorWithoutCause, RefusalWithoutCause, NeverAccepted];
    for known in KNOWN_FAILURES {
        assert!(known.breaks.iter().all(|broken| tolerable.contains(broken)), "{}", known.name);
    }
}

/// On a quick network the failover leaves just enough of the five seconds.
fn a_loss_waits_for_a_holder_that_fails() -> Scenario {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    let read = s.start_read(pipe.elsewhere, 8);
    s.strike(Fault::PowerLoss(1));
    s.run(3_750 * MS);
    s.strike(Fault::PowerLoss(0));
    let far = Impairment { delay: 100 * MS, loss_percent: 0, bytes_per_second: 0 };
    s.strike(Fault::Slow(pipe.standby, far));
    _ = s.result(read);
    s
}

fn a_holder_awaits_a_verdict_before_it_reports_a_loss() -> Scenario {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    let read = s.start_read(pipe.at_holder, 8);
    s.strike(Fault::PowerLoss(1));
    s.run(3 * SECOND);
    // Its heartbeats still pass, so the holder gives it two seconds more.
    let (from, to) = (vec![pipe.standby], (0..5).filter(|&it| it != pipe.standby).collect());
    s.strike(Fault::Cut { from, to, one_way: false, traffic: Traffic::Links });
    _ = s.result(read);
    s
}

fn a_sharer_that_is_cut_off_waits_anew() -> Scenario {
    let mut s = Scenario::new(6);
    let pipe = s.shared_pipe();
    let read = s.start_read(pipe.elsewhere, 8);
    s.strike(Fault::PowerLoss(1));
    s.run(3 * SECOND);
    let target = s.other_than(&[0, 1, pipe.standby, s.machine_of(pipe.elsewhere.process)]);
    assert_eq!(s.move_to(pipe.elsewhere.process, target), MoveOutcome::Completed);
    s.strike(isolation(target, 6));
    s.within(PROMISED, read).unwrap_err();
    s
}

fn an_ending_awaits_the_loss_of_a_sharer() -> Scenario {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    s.strike(Fault::PowerLoss(1));
    s.run(3 * SECOND);
    s.start_read(pipe.elsewhere, 64);
    s.stop_after(frames("claim"));
    s.strike(Fault::PowerLoss(s.machine_of(pipe.elsewhere.process)));
    _ = s.read(pipe.at_holder, 64);
    s
}

/// The node stalls for a random time, so the story is played until a stall outlasts the deadline.
fn a_starved_node_reports_a_loss_late() -> Scenario {
    let late = (0..20).find_map(|seed| {
        let mut s = Scenario::with(Setup { seed, ..Setup::plain(3) });
        let (_, reader) = s.pipe(1, 0);
        let read = s.start_read(reader, 8);
        s.run(2 * SECOND);
        s.strike(Fault::PowerLoss(1));
        s.strike(Fault::Starve(0, 9 * SECOND));
        s.run(PROMISED);
        let is_late = s.poll(read).is_none();
        _ = s.result(read);
        is_late.then_some(s)
    });
    late.expect("every loss came in time; if it is cured, take it off the list")
}

fn new_names_wait_for_a_lease() -> Scenario {
    let mut s = Scenario::new(3);
    s.strike(Fault::ArbiterForgets);
    s.run(6 * SECOND);
    let process = s.spawn(0);
    let result = s.call(process, Request::BindDatagram { name: "new".into() });
    assert_eq!(result, Err(CallError::ArbiterUnavailable));
    s.run(PROMISED);
    s
}

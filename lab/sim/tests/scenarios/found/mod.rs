//! Bugs that random seeds found, each cut down to its cause. `journal/simulator-findings.md` lists them.

mod bystanders;
mod calls;
mod copies;
mod deadlines;
mod destinations;
mod holders;
mod leftovers;
mod losses;
mod moves;
mod openings;
mod parcels;
mod returns;
mod slowness;
mod swaps;
mod traced;
mod waits;

use crate::support::*;

/// A pipe on machine 0 that has two readers there, and so a standby. Returns its writer and readers.
fn shared_at_home(s: &mut Scenario) -> (End, End, End) {
    let (writer, first) = s.pipe(0, 0);
    let second = s.share(first, 0);
    (writer, first, second)
}

fn arrive(s: &mut Scenario, process: ProcessId, target: Machine) {
    s.start_move(process, target);
    s.next("the arrival", |notice| *notice == Notice::Running(process));
}

fn fifo(end: Direction) -> Request {
    Request::OpenFifo { name: "jobs".into(), end }
}

/// Gives the process of `carrier` a new pipe. Returns the writing end and the reading end.
fn pipe_beside(s: &mut Scenario, carrier: End) -> (End, End) {
    let process = carrier.process;
    let Ok(Reply::Pair(reader, writer)) = s.call(process, Request::Pipe) else { panic!("no pipe") };
    (End { process, descriptor: writer.descriptor }, End { process, descriptor: reader.descriptor })
}

//! Promises 19 and 20: a move ends with the process whole on one node, says which, and is refused
//! only for a reason. That a process never acts in two places is checked as the model is built.

use super::hindrances::quiet;
use super::refusals::Names;
use super::{PROMISED, Verdict, breach};
use crate::event::{Fault, MoveOutcome, MoveRefusal, Seconds};
use crate::id::{Nanos, Node};
use crate::model::{Ask, Attempt, Model, Strike};
use crate::report::Broken;
use crate::span::{NEVER, SECOND, Span, span};

/// A move may wait out one deadline before its seal and another after its commit.
const ANSWERED_WITHIN: Nanos = 3 * PROMISED;
/// A node may take this long to hear that the arbiter has forgotten, and waits longer to give up.
const ERA: Nanos = 60 * SECOND;

pub fn check_attempt(model: &Model, attempt: &Attempt) -> Verdict {
    let process = &model.processes.all[attempt.process];
    let Attempt { id, source, target, .. } = *attempt;
    let wrong = |broken, at, why: &str| {
        breach(
            broken,
            at,
            format!("{:?}, in {id:?} from {source:?} to {target:?}, {why}", process.id),
        )
    };
    // With one side dead and the verdict forgotten, nobody can say where the process belongs.
    let let_go = [attempt.given_up, attempt.discarded]
        .into_iter()
        .filter(|&at| at != NEVER)
        .max()
        .unwrap_or(NEVER);
    let doubt = span(attempt.sealed, let_go);
    let undecidable = || {
        let forgot = |node| !model.faults.arbiter_out(node, doubt.widened(ERA, 0)).is_empty();
        let restarted = |node| {
            model.faults.crash(node, attempt.begun).is_some_and(|crash| crash.surely.to <= let_go)
        };
        let waited = doubt.length() > ERA || restarted(source) || restarted(target);
        waited && process.dying != NEVER && (forgot(source) || forgot(target))
    };
    if attempt.is_in_doubt() && process.killed == NEVER && !undecidable() {
        if attempt.given_up != NEVER && attempt.prepared == NEVER {
            return wrong(
                Broken::ProcessLost,
                attempt.given_up,
                "was given up before the target held it",
            );
        }
        // The target may let go of what it prepared only if the source has the better claim.
        let unclaimed =
            attempt.source_asked == NEVER && process.dying != NEVER && attempt.prepared != NEVER;
        if attempt.discarded != NEVER && (attempt.given_up != NEVER || unclaimed) {
            return wrong(
                Broken::ProcessLost,
                attempt.discarded,
                "was discarded by the only node that had it",
            );
        }
    }
    let stopped = model.witnessed(process, attempt.stopped());
    if model.drained
        && attempt.stopped().to == NEVER
        && !stopped.is_empty()
        && process.dying == NEVER
    {
        return wrong(
            Broken::Hang,
            model.end,
            &format!("stopped at {} and never ran again", Seconds(stopped.from)),
        );
    }
    // A copy that never runs again may have been undecidable since the first of the two crashes.
    let crashes = [source, target].map(|node| model.faults.crash(node, attempt.begun));
    let crashed = crashes.iter().flatten().map(|crash| crash.maybe.from).min();
    let forgot = |node| !model.faults.arbiter_out(node, stopped.widened(ERA, 0)).is_empty();
    let doomed = crashed.filter(|_| attempt.is_in_doubt() && (forgot(source) || forgot(target)));
    let sealed = stopped.within(span(attempt.sealed, doomed.unwrap_or(NEVER)));
    let matters = |strike: &Strike| {
        concerns(strike, source, target)
            || !model
                .faults
                .arbiter_shaken(source, strike.maybe)
                .or(&model.faults.arbiter_shaken(target, strike.maybe))
                .is_empty()
    };
    match quiet(model, sealed, matters) {
        Some(stuck) => wrong(Broken::Hang, stuck.from + PROMISED, &format!("stood sealed {stuck}")),
        None => Ok(()),
    }
}

pub fn check_ask(model: &Model, names: &Names, ask: &Ask) -> Verdict {
    let process = &model.processes.all[ask.process];
    let attempt = ask.attempt.map(|row| &model.processes.attempts[row]);
    let (source, target, during) =
        (attempt.map_or(ask.source, |a| a.source), ask.target, ask.during);
    let wrong = |broken, why: &str| {
        let evidence = format!(
            "the move of {:?} from {source:?} to {target:?}, asked at {}, {why}",
            process.id,
            Seconds(during.from)
        );
        breach(broken, during.to.min(model.end), evidence)
    };
    let ran = attempt.map_or(NEVER, |attempt| attempt.running);
    let mut faults = model.faults.during(during.widened(PROMISED, 0));
    let Some((outcome, answerer)) = ask.outcome else {
        // The request may have gone to a node that the process had just left.
        let mut askable = process.nodes_in(span(during.from, during.from).widened(PROMISED, 0));
        let source_died = process.dying < during.from
            || askable.any(|node| {
                model.faults.crash(node, during.from.saturating_sub(PROMISED)).is_some()
            });
        let waited = quiet(model, span(during.from, model.end), |_| true);
        let overdue =
            model.drained || waited.is_some_and(|waited| waited.length() > ANSWERED_WITHIN);
        return if overdue && !source_died { wrong(Broken::Hang, "never ended") } else { Ok(()) };
    };
    match outcome {
        MoveOutcome::Completed if ran > during.to => {
            wrong(Broken::WrongMoveOutcome, "completed, but the process did not run there")
        }
        MoveOutcome::Refused(_) if ran != NEVER => {
            wrong(Broken::WrongMoveOutcome, "was refused, but the process ran there")
        }
        MoveOutcome::Refused(MoveRefusal::PeerUnreachable | MoveRefusal::NotQuiet)
            if names.may_be_astray(model, ask.process, during) =>
        {
            Ok(())
        }
        MoveOutcome::Refused(refusal) if !is_explained(model, ask, refusal, answerer) => {
            wrong(Broken::RefusalWithoutCause, &format!("was refused with {refusal:?}"))
        }
        MoveOutcome::Unconfirmed if faults.next().is_none() && model.processes.kills.is_empty() => {
            wrong(Broken::ErrorWithoutCause, "was left unconfirmed")
        }
        _ => Ok(()),
    }
}

fn is_explained(model: &Model, ask: &Ask, refusal: MoveRefusal, answerer: Node) -> bool {
    let (process, during) = (&model.processes.all[ask.process], ask.during);
    let lately = during.widened(PROMISED, 0);
    let mut faults = model.faults.during(lately);
    // Whoever asks knows where the process is only from news that takes a moment.
    let just_moved = || process.nodes_in(during.widened(SECOND, 0)).count() > 1;
    let others = process.asks.iter().map(|&row| &model.processes.asks[row]);
    let on_the_way = |strike: &Strike| {
        process.nodes_in(during).any(|source| concerns(strike, source, ask.target))
    };
    match refusal {
        MoveRefusal::NoSuchProcess => {
            process.exiting.min(process.dying) < during.to
                || just_moved()
                || answerer != Node::OUTSIDE
                    && process.nodes_in(during).all(|node| node != answerer)
        }
        MoveRefusal::AlreadyThere => process.nodes_in(during).any(|node| node == ask.target),
        MoveRefusal::AlreadyMoving => others.filter(|other| other.during.meets(during)).count() > 1,
        MoveRefusal::NoSuchNode | MoveRefusal::TargetSilent
            if model.faults.has_maintenance(&Fault::Drained(ask.target), lately) =>
        {
            true
        }
        MoveRefusal::NoSuchNode | MoveRefusal::TargetSilent => {
            let shaken = |node| !model.faults.arbiter_shaken(node, lately).is_empty();
            faults.any(on_the_way) || shaken(ask.source) || shaken(ask.target)
        }
        MoveRefusal::PeerUnreachable => {
            let streams = model.holds_of(&process.holds).map(|hold| &model.streams[hold.stream]);
            let peers =
                streams.clone().flat_map(|stream| stream.readers.iter().chain(&stream.writers));
            let peers = peers.map(|&row| &model.holds[row]);
            let nodes = peers
                .clone()
                .flat_map(|peer| model.owner(peer).nodes_in(lately.widened(PROMISED, 0)));
            let anywhere =
                streams.clone().any(|s| s.is_shared()) || peers.clone().any(|peer| peer.adrift);
            faults.any(|strike| {
                anywhere
                    || on_the_way(strike)
                    || nodes.clone().any(|node| concerns(strike, node, ask.target))
            })
        }
        // The call in the way may wait on a desk or the arbiter, which can be anywhere.
        MoveRefusal::NotQuiet => faults.next().is_some(),
        MoveRefusal::Cordoned => model.faults.has_maintenance(&Fault::Cordon(ask.target), during),
        MoveRefusal::RestoreFailed if may_hold_earlier_move(model, ask, lately) => true,
        MoveRefusal::TargetFull | MoveRefusal::SaveFailed | MoveRefusal::RestoreFailed => faults
            .any(|strike| match &strike.fault {
                Fault::Overload(nodes) | Fault::MovesRefused(nodes) => {
                    nodes.contains(ask.source) || nodes.contains(ask.target)
                }
                _ => false,
            }),
    }
}

/// A node takes no second copy of a process while a fault keeps from it how an earlier move ended.
fn may_hold_earlier_move(model: &Model, ask: &Ask, lately: Span) -> bool {
    let attempts = model.processes.all[ask.process].attempts.iter();
    let mut earlier = attempts
        .map(|&row| &model.processes.attempts[row])
        .filter(|it| it.begun < ask.during.from && it.frozen != NEVER && it.target == ask.target);
    earlier.any(|it| {
        it.running.min(it.discarded) > ask.during.from
            && model.faults.during(lately).any(|strike| concerns(strike, it.source, it.target))
    })
}

fn concerns(strike: &Strike, one: Node, other: Node) -> bool {
    strike.strikes(one) || strike.strikes(other) || strike.cuts(one, other)
}

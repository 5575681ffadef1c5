//! Promises 19 and 20: a move ends with the process whole on one node, says which, and is refused
//! or slow only for a reason. That a process never acts in two places is checked as the model is built.

use super::dependencies::Dependencies;
use super::hindrances::calm;
use super::limits::{Case, Limit};
use super::naming::may_be_astray;
use super::stalls::awaiting_verdict;
use super::verdicts::{ERA, undecided, unheard};
use super::{PROMISED, Verdict, breach};
use crate::call::{Direction, Request};
use crate::event::{Fault, MoveOutcome, MoveRefusal, Seconds};
use crate::id::Node;
use crate::model::{Ask, Attempt, Duty, Kind, Model, Strike};
use crate::report::Broken;
use crate::span::{NEVER, SECOND, Span, Spans, span};

pub fn check_attempt(case: &Case, attempt: &Attempt) -> Verdict {
    let model = case.model;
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
        let forgot = |node| model.faults.arbiter_may_have_forgotten(node, doubt.widened(ERA, 0));
        let restarted = |node| {
            model.faults.crash(node, attempt.begun).is_some_and(|crash| crash.surely.to <= let_go)
        };
        let waited = doubt.length() > ERA || restarted(source) || restarted(target);
        waited
            && process.dying != NEVER
            && (forgot(source) || forgot(target))
            && case.allows(Limit::MoveInDoubt)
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
    let sealed = stopped.within(span(attempt.sealed, NEVER));
    if sealed.length() <= PROMISED {
        return Ok(());
    }
    let nodes = Dependencies::new(model, sealed).node(source, sealed).node(target, sealed);
    let hindrances = nodes.hindrances_of_a_move().or(&pauses(model, [source, target], sealed));
    match calm(&hindrances.or(&undecided(case, attempt, sealed)), sealed).next() {
        Some(stuck) => wrong(Broken::Hang, stuck.from + PROMISED, &format!("stood sealed {stuck}")),
        None => Ok(()),
    }
}

fn pauses(model: &Model, nodes: [Node; 2], window: Span) -> Spans {
    nodes
        .into_iter()
        .flat_map(|node| model.faults.pauses(node, window))
        .map(|it| it.maybe)
        .collect()
}

pub fn check_ask(case: &Case, ask: &Ask) -> Verdict {
    let model = case.model;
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
    let Some((outcome, answerer)) = ask.outcome else {
        // The request may have gone to a node that the process had just left.
        let mut askable = process.nodes_in(span(during.from, during.from).widened(PROMISED, 0));
        let source_died = process.dying < during.from
            || askable.any(|node| {
                model.faults.crash(node, during.from.saturating_sub(PROMISED)).is_some()
            });
        let overdue = !source_died && (model.drained || stalled(case, ask, source).is_some());
        return if overdue { wrong(Broken::Hang, "never ended") } else { Ok(()) };
    };
    match outcome {
        MoveOutcome::Completed if ran > during.to => {
            wrong(Broken::WrongMoveOutcome, "completed, but the process did not run there")
        }
        MoveOutcome::Refused(_) if ran != NEVER => {
            wrong(Broken::WrongMoveOutcome, "was refused, but the process ran there")
        }
        MoveOutcome::Refused(refusal) if !is_explained(model, ask, source, refusal, answerer) => {
            wrong(Broken::RefusalWithoutCause, &format!("was refused with {refusal:?}"))
        }
        MoveOutcome::Unconfirmed
            if !may_be_unconfirmed(model, [source, target], during)
                && process.dying > during.to =>
        {
            wrong(Broken::ErrorWithoutCause, "was left unconfirmed")
        }
        _ => match stalled(case, ask, source) {
            Some(stuck) => wrong(Broken::Hang, &format!("had nothing in its way {stuck}")),
            None => Ok(()),
        },
    }
}

/// A stretch of the move, longer than promised, in which nothing that it depended on was in trouble.
fn stalled(case: &Case, ask: &Ask, source: Node) -> Option<Span> {
    let (process, during) =
        (&case.processes.all[ask.process], ask.during.within(span(0, case.end)));
    if during.length() <= PROMISED {
        return None;
    }
    let mut held_up = pauses(case, [source, ask.target], during);
    held_up = held_up.or(&two_nodes(case, [source, ask.target], during).hindrances_of_a_move());
    // The five seconds begin anew when a cut between the two heals.
    let cuts = case.faults.maybe_cut_off(source, ask.target, during);
    let healings = cuts.iter().filter(|cut| cut.to < during.to).map(|cut| span(cut.to - 1, cut.to));
    held_up = held_up.or(&healings.collect());
    calm(&held_up, during).next()?;
    // It may have to wait for the move before it.
    for attempt in case.processes.attempts_in(process, during.widened(PROMISED, 0)) {
        let open = span(attempt.begun, attempt.ended);
        let nodes = pauses(case, [attempt.source, attempt.target], open);
        held_up = held_up.or(&nodes
            .or(&unheard(case, attempt, attempt.source, open))
            .or(&undecided(case, attempt, open))
            .within(open));
    }
    calm(&held_up.or(&everything(case, ask).hindrances_of_a_move()), during).next()
}

fn two_nodes(model: &Model, [source, target]: [Node; 2], during: Span) -> Dependencies<'_> {
    let lately = during.widened(PROMISED, 0);
    Dependencies::new(model, during).node(source, lately).node(target, lately)
}

/// The move's own nodes, and those of everything that the process had open or was opening.
fn everything<'a>(model: &'a Model, ask: &Ask) -> Dependencies<'a> {
    let (process, lately) = (&model.processes.all[ask.process], ask.during.widened(PROMISED, 0));
    let mut needs =
        two_nodes(model, [ask.source, ask.target], ask.during).everything_of(ask.process);
    // A close returns while its stream waits for a verdict, and takes effect only after that.
    let open = model.holds_of(&process.holds).filter(|it| {
        let (stream, since) = (&model.streams[it.stream], span(it.closed, lately.to));
        span(it.asked, it.closed).meets(lately)
            || it.closed < lately.to
                && stream.is_shared()
                && awaiting_verdict(model, stream, since)
                    .meeting(lately)
                    .any(|wait| wait.from <= it.closed)
    });
    for stream in open.map(|hold| &model.streams[hold.stream]) {
        let Some(name) = stream.name.as_ref().filter(|_| stream.kind == Kind::Listener) else {
            needs = needs.stream(stream).ends(stream);
            continue;
        };
        // An accept may be claiming a connection on its caller's node.
        for call in model.calls_on(name, lately) {
            needs = match call.request {
                Request::Dial { door, .. } => needs.node(door, call.during),
                Request::Connect { .. } => needs.process(&model.processes.all[call.process]),
                _ => needs,
            };
        }
    }
    // A connection of its own waits for as long as any sharer seems to be there.
    let names = model.openings_of(ask.process, lately).filter_map(|call| call.request.name());
    names.fold(needs, |needs, name| needs.tenures(model.keepers(name)))
}

/// Whether either node was down or paused, or the two were cut, at the time or just before.
fn is_struck(model: &Model, nodes: [Node; 2], during: Span) -> bool {
    let (faults, lately) = (&model.faults, during.widened(PROMISED, 0));
    nodes.into_iter().any(|node| faults.of(node, lately).any(Strike::stops))
        || faults.cuts(nodes[0], nodes[1], lately).next().is_some()
}

/// A source waits for its target's word until that is unreachable, which overload can make it too.
fn may_be_unconfirmed(model: &Model, nodes: [Node; 2], during: Span) -> bool {
    is_struck(model, nodes, during)
        || during.length() >= 4 * SECOND && is_disturbed(model, nodes, during)
}

/// Whether either was struck or overloaded.
fn is_disturbed(model: &Model, nodes: [Node; 2], during: Span) -> bool {
    let is_strained = |node| model.faults.strained(node).meets(during.widened(PROMISED, 0));
    is_struck(model, nodes, during) || nodes.into_iter().any(is_strained)
}

fn is_explained(
    model: &Model,
    ask: &Ask,
    source: Node,
    refusal: MoveRefusal,
    answerer: Node,
) -> bool {
    let (faults, process, during) = (&model.faults, &model.processes.all[ask.process], ask.during);
    let lately = during.widened(PROMISED, 0);
    // Whoever asks knows where the process is only from news that takes a moment.
    let just_moved = || process.nodes_in(during.widened(SECOND, 0)).count() > 1;
    let on_the_way = || {
        process
            .nodes_in(during)
            .chain([source])
            .any(|it| is_disturbed(model, [it, ask.target], during))
    };
    let is_strained = |node| faults.strained(node).meets(lately);
    match refusal {
        MoveRefusal::NoSuchProcess => {
            process.exiting.min(process.dying) < during.to
                || just_moved()
                || answerer != Node::OUTSIDE
                    && process.nodes_in(during).all(|node| node != answerer)
        }
        MoveRefusal::AlreadyThere => process.nodes_in(during).any(|node| node == ask.target),
        MoveRefusal::AlreadyMoving => {
            let others = process.asks.iter().rev().map(|&row| &model.processes.asks[row]);
            others.filter(|other| other.during.meets(during)).nth(1).is_some()
        }
        MoveRefusal::NoSuchNode | MoveRefusal::TargetSilent => {
            let shaken = |node| faults.arbiter_shaken(node).meets(lately);
            on_the_way()
                || faults.has_maintenance(ask.target, Fault::Drained, lately)
                || refusal == MoveRefusal::NoSuchNode && (shaken(source) || shaken(ask.target))
        }
        MoveRefusal::PeerUnreachable | MoveRefusal::NotQuiet => {
            let in_trouble = |needs: Dependencies| !needs.troubles().is_empty() || needs.hindrances().meets(lately);
            on_the_way() || in_trouble(everything(model, ask)) || may_be_astray(model, ask.process, during)
                || refusal == MoveRefusal::PeerUnreachable && awaits_a_dead_copy(model, ask)
        }
        MoveRefusal::Cordoned => faults.has_maintenance(ask.target, Fault::Cordon, during),
        MoveRefusal::RestoreFailed if may_hold_earlier_move(model, ask) => true,
        MoveRefusal::TargetFull => is_strained(source) || is_strained(ask.target),
        MoveRefusal::SaveFailed | MoveRefusal::RestoreFailed => [source, ask.target].into_iter().any(|node| {
            let fails = |it: &Strike| matches!(&it.fault, Fault::MovesRefused(nodes) if nodes.contains(node));
            faults.of(node, lately).any(fails)
                || refusal == MoveRefusal::SaveFailed && is_strained(node)
        }),
    }
}

/// Limit J. The process reads a shared stream that has no holder left, and a machine that crashed with
/// one of its copies is still off. Nobody can tell that from a cut, in which a sharer must not move.
fn awaits_a_dead_copy(model: &Model, ask: &Ask) -> bool {
    let holds = model.holds_of(&model.processes.all[ask.process].holds);
    let open =
        holds.filter(|it| it.process == ask.process && span(it.asked, it.closed).meets(ask.during));
    let read =
        open.filter(|it| it.direction == Direction::Read).map(|it| &model.streams[it.stream]);
    read.filter(|stream| stream.is_shared()).any(|stream| {
        let mut copies = stream.tenures_as(Duty::Holder).chain(stream.tenures_as(Duty::Standby));
        !stream.tenures_as(Duty::Holder).any(|holder| holder.during.meets(ask.during))
            && copies.any(|copy| {
                model.faults.crash(copy.node, copy.during.from).is_some_and(|crash| {
                    crash.maybe.from <= copy.during.to && crash.maybe.meets(ask.during)
                })
            })
    })
}

/// A node takes no second copy of a process while a fault keeps from it how an earlier move ended.
fn may_hold_earlier_move(model: &Model, ask: &Ask) -> bool {
    let attempts = model.processes.all[ask.process].attempts.iter();
    let mut earlier = attempts
        .map(|&row| &model.processes.attempts[row])
        .filter(|it| it.begun < ask.during.from && it.frozen != NEVER && it.target == ask.target);
    earlier.any(|it| {
        it.running.min(it.discarded) > ask.during.from
            && is_disturbed(model, [it.source, it.target], ask.during)
    })
}

//! When a sealed move was in doubt: its two nodes had lost each other, and neither could get the
//! verdict that would let the process run. That is limit B.

use super::hindrances::calm;
use super::limits::{Case, Limit};
use super::reach::lasts;
use crate::id::{Nanos, Node};
use crate::model::{Attempt, Process};
use crate::span::{NEVER, SECOND, Span, Spans, span};

/// A node may take this long to hear that the arbiter has forgotten, and waits longer to give up.
pub const ERA: Nanos = 60 * SECOND;

/// When in `window` a move of the process was in doubt.
pub fn in_doubt(case: &Case, process: &Process, window: Span) -> Spans {
    let moves = process.stays_in(window).iter().filter_map(|stay| stay.attempt);
    let each = moves.map(|row| {
        let attempt = &case.processes.attempts[row];
        // A crash can be proved, so a doubt that stems from one counts as if it had lasted until the `give-up`.
        let has_crashed = |node| {
            case.faults.crash(node, attempt.begun).is_some_and(|it| it.maybe.from < window.to)
        };
        let grace = if has_crashed(attempt.source) || has_crashed(attempt.target) {
            case.faults.grace()
        } else {
            0
        };
        let undecided = undecided(case, attempt, window);
        undecided
            .iter()
            .map(|it| it.widened(0, if lasts(&undecided) { grace } else { 0 }))
            .collect::<Spans>()
    });
    each.fold(Spans::NONE, |all, undecided| all.or(&undecided))
}

/// When in `window` this move was in doubt, for the process or for a node that had yet to hear.
pub fn undecided(case: &Case, attempt: &Attempt, window: Span) -> Spans {
    let open = span(attempt.sealed, attempt.stopped().to).within(window);
    let undecided = parted(case, attempt, open);
    if undecided.is_empty() {
        return undecided;
    }
    let can_ask = |node, during: Span| {
        let silent = stopped(case, attempt, node, open).or(case.faults.arbiter_shaken(node));
        silent.gaps(during.within(open))
    };
    let source = can_ask(attempt.source, span(attempt.sealed, attempt.given_up));
    let target = can_ask(attempt.target, span(attempt.prepared, attempt.discarded));
    let undecided = if may_be_forgotten(case, attempt) {
        undecided
    } else {
        undecided.without(&source.or(&target))
    };
    if !undecided.is_empty() && case.allows(Limit::MoveInDoubt) { undecided } else { Spans::NONE }
}

/// When one of the move's nodes had lost the other and the arbiter too, and so could not hear how a
/// move had ended that the other had decided.
pub fn unheard(case: &Case, attempt: &Attempt, node: Node, window: Span) -> Spans {
    let parted = parted(case, attempt, span(attempt.sealed, NEVER).within(window));
    let shaken = case.faults.arbiter_shaken(node);
    // The verdict may also be forgotten after the process has run, while the node still cannot ask for it.
    let decided = attempt.stopped().to;
    let could_ask = calm(shaken, span(decided, case.end)).next().map_or(case.end, |it| it.from);
    let was_too_late = decided < could_ask && case.faults.arbiter_forgot(span(decided, could_ask));
    let unheard = match may_be_forgotten(case, attempt) || was_too_late {
        true => parted,
        false => parted.and(shaken),
    };
    if !unheard.is_empty() && case.allows(Limit::MoveInDoubt) { unheard } else { Spans::NONE }
}

fn parted(case: &Case, attempt: &Attempt, window: Span) -> Spans {
    if window.is_empty() || case.faults.is_empty() {
        return Spans::NONE;
    }
    let [source, target] =
        [attempt.source, attempt.target].map(|it| stopped(case, attempt, it, window));
    source.or(&target).or(&case.faults.maybe_cut_off(attempt.source, attempt.target, window))
}

/// When the node was paused, or had crashed since the move began.
fn stopped(case: &Case, attempt: &Attempt, node: Node, window: Span) -> Spans {
    let crash = case.faults.crash(node, attempt.begun).map(|crash| span(crash.maybe.from, NEVER));
    let pauses = case.faults.pauses(node, window).map(|pause| pause.maybe);
    pauses.chain(crash).map(|stop| stop.within(window)).collect()
}

/// An outage of the whole arbiter may have been a loss of its memory, if the move never got over it.
fn may_be_forgotten(case: &Case, attempt: &Attempt) -> bool {
    let lately = attempt.stopped().widened(ERA, 0);
    case.faults.arbiter_forgot(lately)
        || attempt.is_in_doubt() && case.faults.whole_outages(lately).next().is_some()
}

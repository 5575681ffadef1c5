//! Promises 13 and 15, of the report that a node is unreachable: it comes within 5 s however long `give-up`
//! is, it has a cause, and it ends within 5 s of that.

use super::causes::may_be_lost;
use super::dependencies::Dependencies;
use super::hindrances::stopped;
use super::limits::{Case, Limit};
use super::reach::lasts;
use super::stalls::awaiting_verdict;
use super::watch::{PROMPT, Watch, after_waking};
use super::{Breach, Lateness, PROMISED, Verdict, breach};
use crate::call::Direction;
use crate::event::Seconds;
use crate::model::{Awaits, Hold, Model, Stream};
use crate::report::Broken;
use crate::span::{NEVER, Span, Spans, span};

/// From 5 s into a silence until its loss may be due, whoever asks is told of the one or the other.
pub fn check_in_time(case: &Case, watch: &Watch) -> Verdict {
    let hold = &case.holds[watch.row];
    let stream = &case.streams[hold.stream];
    for silence in watch.silences.iter().map(|it| it.first(case.given_up() - PROMPT)) {
        for inquiry in &hold.inquiries {
            let caller = &case.processes.all[inquiry.process];
            let asked = case.witnessed(caller, inquiry.during).within(span(0, hold.closing));
            // The last moment of the silence at which it surely had not been told.
            let untold = |due| match inquiry.awaits {
                Awaits::ReportOrLoss
                    if asked.to.min(silence.to) > due
                        && asked.within(silence).length() > PROMPT =>
                {
                    Some(asked.to.min(silence.to))
                }
                Awaits::Report => None,
                _ => (inquiry.reported == Some(false)
                    && span(due, silence.to).covers(Span::at(inquiry.during.to))
                    && asked.from > due)
                    .then_some(asked.from),
            };
            let due = silence.from + PROMISED;
            if due >= silence.to || untold(due).is_none() {
                continue;
            }
            let stops = stopped(case, caller, span(silence.from, NEVER));
            let waking = after_waking(&stops, due.max(asked.from + PROMPT));
            let untold = match untold(due) {
                Some(at)
                    if stops.meets(span(due - PROMPT, at))
                        && at <= waking
                        && case.allows(Limit::NotRunning) =>
                {
                    continue;
                }
                Some(at) => at,
                None => continue,
            };
            // A node may have been given up sooner, on proof of its death, and that news waits for a verdict.
            if !awaiting_verdict(case, stream, span(silence.from, untold)).is_empty()
                && case.ends(stream).any(|end| may_be_lost(case, end, untold))
                && case.allows(Limit::CopiesFailed)
            {
                continue;
            }
            let (name, since) = (case.name(hold), Seconds(silence.from));
            let evidence = format!(
                "{name} had a silent peer from {since}, but was told nothing of it {}",
                inquiry.during
            );
            let late = Lateness {
                caller: inquiry.process,
                during: span(silence.from, untold),
                of_watch: true,
                of_reader: hold.direction == Direction::Read,
            };
            let (broken, late) = (Broken::LateError, Some(late));
            return Err(Breach { broken, at: due, evidence, late, written: None });
        }
    }
    Ok(())
}

/// While a report stands, a node of the stream is or has lately been in trouble.
pub fn check_truth(case: &Case, stream: &Stream) -> Verdict {
    for hold in case.ends(stream) {
        for inquiry in &hold.inquiries {
            let caller = &case.processes.all[inquiry.process];
            let waited = case.witnessed(caller, inquiry.during).within(span(0, hold.closing));
            let standing = match inquiry.awaits {
                Awaits::EndOfReport if waited.length() > PROMPT => {
                    span(waited.from, waited.to - PROMPT)
                }
                _ if inquiry.reported == Some(true) => Span::at(inquiry.during.to),
                _ => continue,
            };
            let stops = stopped(case, caller, standing.widened(PROMISED, 0));
            let excused = causes(case, hold, standing).or(&stops);
            let excused: Spans = excused.iter().map(|it| it.widened(0, PROMISED)).collect();
            if let Some(groundless) = excused.gaps(standing.widened(0, 1)).iter().next() {
                let name = case.name(hold);
                let evidence = format!(
                    "{name} was told that a node is unreachable {groundless}, but none was"
                );
                return breach(Broken::ErrorWithoutCause, groundless.from, evidence);
            }
        }
    }
    Ok(())
}

/// The overloads and the lasting faults of every node that the descriptor's streams depended on.
fn causes(model: &Model, hold: &Hold, during: Span) -> Spans {
    let halves = [hold].into_iter().chain(model.holds_of(hold.sibling.as_slice()));
    let streams = halves.map(|half| &model.streams[half.stream]);
    let needs = Dependencies::new(model, during.widened(model.given_up(), 0));
    let needs = streams.fold(needs, |all, stream| all.stream(stream).ends(stream));
    let troubles = needs.troubles().into_iter().map(|it| match it.strike.is_crash() {
        true => it.during.widened(0, model.given_up()),
        false => it.strike.maybe,
    });
    let troubles: Spans = troubles.collect();
    if lasts(&troubles) { troubles.or(&needs.strained()) } else { needs.strained() }
}

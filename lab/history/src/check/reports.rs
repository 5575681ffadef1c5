//! Promises 13 and 15, of the report that a node is unreachable: it comes within 5 s however long `give-up`
//! is, it has a cause, and it ends within 5 s of that.

use super::causes::may_be_lost;
use super::dependencies::Dependencies;
use super::hindrances::{pauses, stopped};
use super::limits::{Case, Limit};
use super::reach::lasts;
use super::stalls::awaiting_verdict;
use super::watch::{PROMPT, Watch, after_waking};
use super::{Breach, Lateness, PROMISED, Verdict, breach};
use crate::call::Direction;
use crate::event::Seconds;
use crate::model::{Awaits, Hold, Inquiry, Model, Stream};
use crate::report::Broken;
use crate::span::{NEVER, Span, Spans, span};

/// From 5 s into a silence until its loss may be due, whoever asks is told of the one or the other.
pub fn check_in_time(case: &Case, watch: &Watch) -> Verdict {
    let hold = &case.holds[watch.row];
    let stream = &case.streams[hold.stream];
    // Nobody is silent to a node that is paused.
    let silences = watch.silences.iter().flat_map(|silence| {
        let silence = silence.first(case.given_up() - PROMPT);
        Vec::from_iter(pauses(case, case.owner(hold), silence).gaps(silence).iter())
    });
    for silence in silences.filter(|it| it.length() > PROMISED) {
        for inquiry in &hold.inquiries {
            let Some(untold) = untold(case, hold, inquiry, silence) else { continue };
            // A node may have been given up sooner, on proof of its death, and that news waits for a verdict.
            if !awaiting_verdict(case, stream, untold).is_empty()
                && case.ends(stream).any(|end| may_be_lost(case, end, untold.to))
                && case.allows(Limit::CopiesFailed)
            {
                continue;
            }
            let (name, since, asked) = (case.name(hold), Seconds(silence.from), inquiry.during);
            let evidence = format!(
                "{name} had a silent peer from {since}, but was told nothing of it {asked}"
            );
            let of_reader = hold.direction == Direction::Read;
            let late =
                Lateness { caller: inquiry.process, during: untold, of_watch: true, of_reader };
            let (broken, at) = (Broken::LateError, silence.from + PROMISED);
            return Err(Breach { broken, at, evidence, late: Some(late), written: None });
        }
    }
    Ok(())
}

/// For how long the call shows the silence to have gone unreported, if that is too long.
fn untold(case: &Case, hold: &Hold, inquiry: &Inquiry, silence: Span) -> Option<Span> {
    let caller = &case.processes.all[inquiry.process];
    let asked = case.witnessed(caller, inquiry.during).within(span(0, hold.closing));
    let due = silence.from + PROMISED;
    let (until, due) = match inquiry.awaits {
        Awaits::ReportOrLoss if inquiry.reported != Some(false) || asked.length() > PROMPT => {
            (asked.to.min(silence.to), due.max(asked.from + PROMPT))
        }
        Awaits::Report => return None,
        _ if inquiry.reported == Some(false) && inquiry.during.to < silence.to => (asked.to, due),
        _ => return None,
    };
    let waking = || after_waking(&stopped(case, caller, span(silence.from, NEVER)), due);
    let is_late = until > due && !(until <= waking() && case.allows(Limit::NotRunning));
    is_late.then_some(span(silence.from, until))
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
    let troubles = needs.troubles();
    let crashes = troubles.iter().filter(|it| it.strike.is_crash());
    let dead = span(crashes.map(|it| it.during.from).min().unwrap_or(NEVER), NEVER);
    let troubles = troubles.into_iter().map(|it| match it.strike.is_crash() {
        true => it.during.widened(0, model.given_up()),
        false => it.strike.maybe,
    });
    let troubles: Spans = troubles.collect();
    // A dead node stays silent, so its report is true while the news of its loss waits for a verdict.
    if lasts(&troubles) {
        troubles.or(&needs.strained()).or(&needs.stalls().within(dead))
    } else {
        needs.strained()
    }
}

//! Stretches of time, and sets of them.

use std::fmt;

use crate::event::Seconds;
use crate::id::Nanos;

pub const MILLISECOND: Nanos = 1_000_000;
pub const SECOND: Nanos = 1_000 * MILLISECOND;
/// The time of what did not happen: later than any event, yet safe to add to.
pub const NEVER: Nanos = 1 << 62;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Span {
    pub from: Nanos,
    pub to: Nanos,
}

pub fn span(from: Nanos, to: Nanos) -> Span {
    Span { from, to }
}

impl Span {
    pub fn length(self) -> Nanos {
        self.to.saturating_sub(self.from)
    }

    pub fn is_empty(self) -> bool {
        self.from >= self.to
    }

    pub fn within(self, other: Span) -> Span {
        span(self.from.max(other.from), self.to.min(other.to))
    }

    /// Whether they share an instant, ends included.
    pub fn meets(self, other: Span) -> bool {
        self.from <= other.to && other.from <= self.to
    }

    pub fn covers(self, other: Span) -> bool {
        self.from <= other.from && other.to <= self.to
    }

    pub fn widened(self, before: Nanos, after: Nanos) -> Span {
        span(self.from.saturating_sub(before), self.to + after)
    }
}

/// Spans in order, none empty and none touching.
#[derive(Clone, Debug, Default)]
pub struct Spans(Vec<Span>);

impl Spans {
    pub fn of(one: Span) -> Self {
        Self::from_iter([one])
    }

    pub fn iter(&self) -> impl Iterator<Item = Span> + '_ {
        self.0.iter().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn or(&self, other: &Spans) -> Spans {
        self.iter().chain(other.iter()).collect()
    }

    pub fn and(&self, other: &Spans) -> Spans {
        self.iter().flat_map(|mine| other.iter().map(move |its| mine.within(its))).collect()
    }

    /// The parts of `window` that these leave free.
    pub fn gaps(&self, window: Span) -> Spans {
        let starts = [0].into_iter().chain(self.iter().map(|span| span.to));
        let ends = self.iter().map(|span| span.from).chain([Nanos::MAX]);
        starts.zip(ends).map(|(from, to)| span(from, to).within(window)).collect()
    }

    pub fn longer_than(&self, length: Nanos) -> Option<Span> {
        self.iter().find(|span| span.length() > length)
    }
}

impl FromIterator<Span> for Spans {
    fn from_iter<I: IntoIterator<Item = Span>>(spans: I) -> Self {
        let mut spans: Vec<Span> = spans.into_iter().filter(|span| !span.is_empty()).collect();
        spans.sort_unstable();
        spans.dedup_by(|next, kept| {
            let joins = next.from <= kept.to;
            if joins {
                kept.to = kept.to.max(next.to);
            }
            joins
        });
        Self(spans)
    }
}

impl fmt::Display for Span {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.to >= NEVER {
            write!(f, "from {} on", Seconds(self.from))
        } else {
            write!(f, "from {} to {}", Seconds(self.from), Seconds(self.to))
        }
    }
}

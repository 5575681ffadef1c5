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
    pub const ALWAYS: Span = Span { from: 0, to: NEVER };

    pub fn at(instant: Nanos) -> Span {
        span(instant, instant)
    }

    /// Its beginning, up to this length.
    pub fn first(self, length: Nanos) -> Span {
        span(self.from, self.to.min(self.from + length))
    }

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
    pub const NONE: Spans = Spans(Vec::new());

    pub fn of(one: Span) -> Self {
        Self::from_iter([one])
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Span> + '_ {
        self.0.iter().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn or(&self, other: &Spans) -> Spans {
        self.iter().chain(other.iter()).collect()
    }

    pub fn and(&self, other: &Spans) -> Spans {
        self.iter().flat_map(|mine| other.meeting(mine).map(move |its| mine.within(its))).collect()
    }

    pub fn without(&self, other: &Spans) -> Spans {
        self.iter().flat_map(|mine| other.gaps(mine).0).collect()
    }

    pub fn within(&self, window: Span) -> Spans {
        self.meeting(window).map(|span| span.within(window)).collect()
    }

    /// Those that share an instant with `window`, uncut.
    pub fn meeting(&self, window: Span) -> impl Iterator<Item = Span> + Clone + '_ {
        let first = self.0.partition_point(|span| span.to < window.from);
        self.0[first..].iter().copied().take_while(move |span| span.from <= window.to)
    }

    pub fn meets(&self, window: Span) -> bool {
        self.meeting(window).next().is_some()
    }

    /// From the start of the first to the end of the last.
    pub fn hull(&self) -> Option<Span> {
        Some(span(self.0.first()?.from, self.0.last()?.to))
    }

    /// Their lengths added up.
    pub fn total(&self) -> Nanos {
        self.iter().map(Span::length).sum()
    }

    /// The parts of `window` that these leave free.
    pub fn gaps(&self, window: Span) -> Spans {
        let starts = [0].into_iter().chain(self.meeting(window).map(|span| span.to));
        let ends = self.meeting(window).map(|span| span.from).chain([Nanos::MAX]);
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

/// Things that each took a span of time, among which those of any moment are quick to find.
pub struct Timeline<T> {
    /// Nearly all are brief, and so began shortly before any moment that they meet.
    brief: Vec<(Span, T)>,
    long: Vec<(Span, T)>,
}

impl<T> Default for Timeline<T> {
    fn default() -> Self {
        Self { brief: Vec::new(), long: Vec::new() }
    }
}

impl<T: Copy> Timeline<T> {
    const BRIEF: Nanos = SECOND;

    /// They must come in the order that they began.
    pub fn push(&mut self, during: Span, thing: T) {
        let list = if during.length() <= Self::BRIEF { &mut self.brief } else { &mut self.long };
        list.push((during, thing));
    }

    /// The brief ones come first, and of each sort the latest.
    pub fn meeting(&self, window: Span) -> impl Iterator<Item = (Span, T)> + '_ {
        let begun = |list: &[(Span, T)]| list.partition_point(|(it, _)| it.from <= window.to);
        let brief = self.brief[..begun(&self.brief)].iter().rev();
        let brief = brief.take_while(move |(it, _)| it.from + Self::BRIEF >= window.from);
        let long = self.long[..begun(&self.long)].iter().rev();
        brief.chain(long).copied().filter(move |(it, _)| it.meets(window))
    }
}

impl<T: Copy + Ord> FromIterator<(Span, T)> for Timeline<T> {
    fn from_iter<I: IntoIterator<Item = (Span, T)>>(things: I) -> Self {
        let mut things: Vec<(Span, T)> = things.into_iter().collect();
        things.sort_unstable();
        let mut timeline = Self::default();
        things.into_iter().for_each(|(during, thing)| timeline.push(during, thing));
        timeline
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

//! Promises 5, 7, 8 and 18: no byte is read twice, and every reader sees the stream's order.

use rustc_hash::FxHashMap;

use super::delivery::{Delivery, Taken};
use super::{Verdict, breach};
use crate::model::Write;
use crate::report::Broken;

pub fn check(delivery: &Delivery) -> Verdict {
    check_once(delivery)?;
    let mut readers = FxHashMap::<usize, Frontier>::default();
    for taken in &delivery.taken {
        let frontier = readers.entry(taken.read.hold).or_default();
        frontier.admit(delivery, taken)?;
        frontier.check_atomic(delivery, taken)?;
        frontier.advance(delivery, taken);
    }
    if readers.len() > 1 {
        check_across_readers(delivery)?;
    }
    check_chains(delivery)
}

fn check_once(delivery: &Delivery) -> Verdict {
    let mut by_place: Vec<&Taken> = delivery.taken.iter().collect();
    by_place.sort_by_key(|taken| (taken.write, taken.from));
    let mut pairs = by_place.array_windows();
    let Some([one, other]) = pairs.find(|[a, b]| a.write == b.write && b.from < a.to) else {
        return Ok(());
    };
    let broken =
        if one.read.hold == other.read.hold { Broken::Duplicate } else { Broken::TwoSharers };
    let evidence = format!("{}; and {}", delivery.describe(one), delivery.describe(other));
    breach(broken, one.read.during.to.max(other.read.during.to), evidence)
}

/// A read that returned before another began got the earlier bytes.
fn check_across_readers(delivery: &Delivery) -> Verdict {
    let mut by_start: Vec<&Taken> = delivery.taken.iter().collect();
    by_start.sort_by_key(|taken| delivery.asked_since(taken.read));
    let (mut frontier, mut returned) = (Frontier::default(), delivery.taken.iter().peekable());
    for taken in by_start {
        let since = delivery.asked_since(taken.read);
        while let Some(earlier) =
            returned.next_if(|e| e.read.during.to + delivery.model.skew < since)
        {
            frontier.advance(delivery, earlier);
        }
        frontier.admit(delivery, taken)?;
    }
    Ok(())
}

/// A write that was in flight behind a refused one must not be delivered either.
fn check_chains(delivery: &Delivery) -> Verdict {
    let (writes, mut refused) = (&delivery.stream.writes, FxHashMap::default());
    for (write, fate) in writes.iter().zip(&delivery.fates) {
        let earlier: Option<&Write> = refused.get(&write.hold).copied();
        let chained = earlier.filter(|earlier| earlier.during.to > write.during.from);
        if delivery.is_refused(write) {
            refused.insert(
                write.hold,
                chained.filter(|e| e.during.to > write.during.to).unwrap_or(write),
            );
        } else if let Some(earlier) = chained.filter(|_| write.is_saved() || fate.bytes > 0) {
            let evidence = format!("{write}, went through although it followed {earlier}");
            return breach(Broken::Gap, write.during.from, evidence);
        }
    }
    Ok(())
}

/// The furthest that some reads have got.
#[derive(Default)]
struct Frontier<'a> {
    of_writer: FxHashMap<usize, &'a Taken<'a>>,
    /// From the write that began last.
    newest: Option<&'a Taken<'a>>,
    last: Option<&'a Taken<'a>>,
}

impl<'a> Frontier<'a> {
    fn admit(&self, delivery: &Delivery, taken: &Taken) -> Verdict {
        let writes = &delivery.stream.writes;
        let write = &writes[taken.write];
        let own = self.of_writer.get(&write.hold).copied();
        let ahead = own.filter(|seen| (seen.write, seen.from) > (taken.write, taken.from));
        let newer = |seen: &&Taken| {
            write.is_saved()
                && writes[seen.write].during.from > write.during.to + delivery.model.skew
        };
        let Some(seen) = ahead.or(self.newest.filter(newer)) else { return Ok(()) };
        let evidence =
            format!("{}; and then {}", delivery.describe(seen), delivery.describe(taken));
        breach(Broken::Reordered, taken.read.during.to, evidence)
    }

    fn check_atomic(&self, delivery: &Delivery, taken: &Taken) -> Verdict {
        let write = &delivery.stream.writes[taken.write];
        let resumes = self.of_writer.get(&write.hold).is_some_and(|seen| seen.write == taken.write);
        match self.last {
            Some(last) if resumes && last.write != taken.write => {
                let evidence = format!("{}, in the middle of {write}", delivery.describe(last));
                breach(Broken::Interleaved, taken.read.during.to, evidence)
            }
            _ => Ok(()),
        }
    }

    fn advance(&mut self, delivery: &Delivery, taken: &'a Taken<'a>) {
        let seen = self.of_writer.entry(delivery.stream.writes[taken.write].hold).or_insert(taken);
        if (seen.write, seen.from) < (taken.write, taken.from) {
            *seen = taken;
        }
        self.newest = self.newest.filter(|newest| newest.write > taken.write).or(Some(taken));
        self.last = Some(taken);
    }
}

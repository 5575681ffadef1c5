//! A set of addresses.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{PAGE, overlap, size};

/// Its ranges are in order, and none is empty or touches the next.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ranges(Vec<Range<u64>>);

impl Ranges {
    /// It must not begin before the last one does.
    pub fn push(&mut self, range: Range<u64>) {
        match self.0.last_mut() {
            _ if range.is_empty() => {}
            Some(last) if range.start <= last.end => last.end = last.end.max(range.end),
            _ => self.0.push(range),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = Range<u64>> {
        self.0.iter().cloned()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn pages(&self) -> u64 {
        self.0.iter().map(|it| size(it).div_ceil(PAGE)).fold(0, u64::saturating_add)
    }

    pub fn within(&self, range: &Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let rest = &self.0[self.0.partition_point(|it| it.end <= range.start)..];
        rest.iter().map(|it| overlap(it, range)).take_while(|it| !it.is_empty())
    }

    pub fn without(&self, holes: &Self) -> Self {
        let mut left = Self::default();
        for range in &self.0 {
            let mut start = range.start;
            for hole in holes.within(range) {
                left.push(std::mem::replace(&mut start, hole.end)..hole.start);
            }
            left.push(start..range.end);
        }
        left
    }

    pub fn intersection(&self, other: &Self) -> Self {
        self.0.iter().flat_map(|it| other.within(it)).collect()
    }

    /// Parts of at most so many pages.
    pub fn chunks(&self, pages: u64) -> Vec<Self> {
        let (mut chunks, mut chunk, mut room) = (Vec::new(), Self::default(), pages * PAGE);
        for mut range in self.iter() {
            while !range.is_empty() {
                let taken = room.min(size(&range));
                chunk.push(range.start..range.start + taken);
                (range.start, room) = (range.start + taken, room - taken);
                if room == 0 {
                    chunks.push(std::mem::take(&mut chunk));
                    room = pages * PAGE;
                }
            }
        }
        chunks.extend(Some(chunk).filter(|it| !it.is_empty()));
        chunks
    }
}

impl FromIterator<Range<u64>> for Ranges {
    fn from_iter<Sorted: IntoIterator<Item = Range<u64>>>(sorted: Sorted) -> Self {
        let mut ranges = Self::default();
        sorted.into_iter().for_each(|it| ranges.push(it));
        ranges
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(bits: u8) -> Ranges {
        (0..8).filter(|it| bits >> it & 1 == 1).map(|it| it * PAGE..(it + 1) * PAGE).collect()
    }

    #[test]
    fn sets_of_pages_combine_as_sets_of_bits_do() {
        for one in 0..=u8::MAX {
            for other in 0..=u8::MAX {
                assert_eq!(of(one).without(&of(other)), of(one & !other));
                assert_eq!(of(one).intersection(&of(other)), of(one & other));
            }
            let chunks = of(one).chunks(3);
            assert!(chunks.iter().all(|it| (1..=3).contains(&it.pages())));
            assert_eq!(chunks.iter().flat_map(Ranges::iter).collect::<Ranges>(), of(one));
        }
    }
}

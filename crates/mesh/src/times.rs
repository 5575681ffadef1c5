//! A time for each place in the roster, which only ever rises.
//!
//! Every node takes in a table of the whole roster six times a second, with cold caches. An age that covers a whole
//! block of places raises a *floor* under it, and a search for old times passes over the blocks whose floor is high.

use std::ops::Range;

use crate::time::Time;

const BLOCK: usize = u64::BITS as usize;

pub(crate) struct Times {
    /// A place's time is the later of this and its block's floor.
    own: Vec<Time>,
    blocks: Vec<Block>,
}

#[derive(Clone, Copy)]
struct Block {
    floor: Time,
    /// The latest of its places' own times.
    top: Time,
}

/// A set of places, with a word for each block.
pub(crate) struct Places(Vec<u64>);

impl Times {
    pub fn new(own: Vec<Time>) -> Self {
        let block = |times: &[Time]| Block {
            floor: times.iter().copied().fold(Time::NEVER, Time::min),
            top: times.iter().copied().fold(Time::LONG_AGO, Time::max),
        };
        Self { blocks: own.chunks(BLOCK).map(block).collect(), own }
    }

    pub fn get(&self, place: usize) -> Time {
        let Block { floor, top } = self.blocks[place / BLOCK];
        if top <= floor { floor } else { floor.max(self.own[place]) }
    }

    pub fn iter(&self) -> impl Iterator<Item = Time> {
        (0..self.own.len()).map(|place| self.get(place))
    }

    pub fn raise(&mut self, places: Range<usize>, time: Time) {
        for (index, part) in parts(places) {
            let block = &mut self.blocks[index];
            if time <= block.floor {
            } else if part.len() == BLOCK.min(self.own.len() - index * BLOCK) {
                block.floor = time;
            } else {
                block.top = block.top.max(time);
                self.own[part].iter_mut().for_each(|own| *own = time.max(*own));
            }
        }
    }

    /// Those of the `places` whose time is no later than this, in order.
    pub fn up_to(&self, places: Range<usize>, time: Time) -> impl Iterator<Item = usize> {
        let parts = parts(places).filter(move |(index, _)| self.blocks[*index].floor <= time);
        parts.flat_map(|(_, part)| part).filter(move |&place| self.get(place) <= time)
    }

    pub fn earliest(&self, places: &Places) -> Option<Time> {
        let blocks = self.blocks.iter().zip(&places.0).enumerate();
        let earliest = blocks.filter_map(|(index, (block, &word))| {
            let bits = (0..BLOCK).filter(|bit| word >> bit & 1 == 1);
            // The first speaks for all where none is above the floor.
            let bits = bits.take(if block.top <= block.floor { 1 } else { BLOCK });
            bits.map(|bit| self.get(index * BLOCK + bit)).min()
        });
        earliest.min()
    }
}

impl Places {
    pub fn none(members: usize) -> Self {
        Self(vec![0; members.div_ceil(BLOCK)])
    }

    pub fn count(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    pub fn contains(&self, place: usize) -> bool {
        self.0[place / BLOCK] >> (place % BLOCK) & 1 == 1
    }

    pub fn set(&mut self, place: usize, is_in: bool) {
        let (word, bit) = (&mut self.0[place / BLOCK], place % BLOCK);
        *word = *word & !(1 << bit) | u64::from(is_in) << bit;
    }
}

/// Each block that the `places` touch, and those of them that are in it.
fn parts(Range { start, end }: Range<usize>) -> impl Iterator<Item = (usize, Range<usize>)> {
    let part = move |index| (index, start.max(index * BLOCK)..end.min((index + 1) * BLOCK));
    (start / BLOCK..end.div_ceil(BLOCK)).map(part)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::driver::NodeId;
    use crate::roster::hash;

    #[test]
    fn it_says_what_a_plain_list_of_times_would() {
        let mut draws = (0..).map(|count| hash(NodeId(count)) as usize);
        let mut below = |bound: usize| draws.next().unwrap() % bound;
        for members in [1, BLOCK - 1, BLOCK, BLOCK + 1, 5 * BLOCK + 7] {
            let mut plain = Vec::from_iter((0..members).map(|_| Time(below(10) as i64)));
            let (mut times, mut places) = (Times::new(plain.clone()), Places::none(members));
            let mut chosen = vec![false; members];
            for step in 0..2_000 {
                let [a, b] = [(); 2].map(|()| below(members + 40).saturating_sub(20).min(members));
                let (range, time) = (a.min(b)..a.max(b), Time((step + below(30)) as i64));
                let old = range.clone().filter(|&place| plain[place] <= time - AGE);
                assert!(times.up_to(range.clone(), time - AGE).eq(old));

                times.raise(range.clone(), time);
                plain[range].iter_mut().for_each(|it| *it = time.max(*it));
                assert!(times.iter().eq(plain.iter().copied()));

                let (place, is_in) = (below(members), below(4) == 0);
                places.set(place, is_in);
                chosen[place] = is_in;
                assert!((0..members).all(|place| places.contains(place) == chosen[place]));
                let earliest = (0..members).filter(|&it| chosen[it]).map(|it| plain[it]).min();
                assert_eq!(times.earliest(&places), earliest);
            }
        }
    }

    #[test]
    fn a_calm_table_touches_no_time_of_a_single_place() {
        let mut times = Times::new(vec![Time::LONG_AGO; 2_000]);
        times.raise(0..2_000, Time(7));
        assert_eq!(std::mem::take(&mut times.own), [Time::LONG_AGO; 2_000]);
        assert_eq!((times.get(1_999), times.up_to(0..2_000, Time(6)).count()), (Time(7), 0));
    }

    const AGE: std::time::Duration = std::time::Duration::from_micros(15);
}

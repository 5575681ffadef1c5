//! A ledger's seats. The readers' come first, since most steps look them over, and a pipe may have
//! thousands of writers. Those of each end are in the order of their references.

use std::cell::Cell;
use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::seat::Seat;
use crate::id::ReferenceId;
use crate::limits::FEW_SEATS;

#[derive(Clone, Debug, Default)]
pub(crate) struct Seats {
    /// All of them, but for the writers' once there are more than `FEW_SEATS`.
    listed: Vec<(ReferenceId, Seat)>,
    many: Option<Box<Many>>,
    /// How many are of the reading end.
    reading: usize,
}

/// A list would move thousands of writers' seats for each that comes or goes. The readers' stay in it, since a
/// tree takes several times as long to look over.
#[derive(Clone, Debug, Default)]
struct Many {
    writers: BTreeMap<ReferenceId, Seat>,
    looks: Cell<u64>,
}

impl Seats {
    /// Begins to load as many as most inboxes have.
    pub fn prefetch(&self) {
        driftline_locality::prefetch_first(&self.listed, 2);
    }

    pub fn len(&self) -> usize {
        self.listed.len() + self.many.as_ref().map_or(0, |many| many.writers.len())
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// How many have been looked over since the last call. A few are not counted.
    pub fn take_looks(&self) -> u64 {
        self.many.as_ref().map_or(0, |many| many.looks.take())
    }

    /// They are, unless they were decoded from what a faulty peer sent.
    pub fn are_in_order(&self) -> bool {
        let Some((readers, writers)) = self.listed.split_at_checked(self.reading) else {
            return false;
        };
        [readers, writers].iter().all(|end| end.is_sorted_by(|(a, _), (b, _)| a < b))
            && readers.iter().all(|(_, seat)| seat.reading().is_some())
            && writers.iter().all(|(id, it)| it.writing().is_some() && place(readers, *id).is_err())
    }

    pub fn get(&self, id: ReferenceId) -> Option<&Seat> {
        match self.find(id) {
            Some(at) => Some(&self.listed[at].1),
            None => self.many.as_ref()?.writers.get(&id),
        }
    }

    pub fn get_mut(&mut self, id: ReferenceId) -> Option<&mut Seat> {
        match self.find(id) {
            Some(at) => Some(&mut self.listed[at].1),
            None => self.many.as_mut()?.writers.get_mut(&id),
        }
    }

    pub fn insert(&mut self, id: ReferenceId, seat: Seat) {
        self.remove(id);
        let writes = seat.writing().is_some();
        if let Some(many) = self.many.as_mut().filter(|_| writes) {
            many.writers.insert(id, seat);
            return;
        }
        let (readers, writers) = self.listed.split_at(self.reading);
        let (end, start) = if writes { (writers, self.reading) } else { (readers, 0) };
        let (Ok(at) | Err(at)) = place(end, id);
        self.count_looks(end.len() - at);
        // Most inboxes have two.
        if self.listed.len() < 4 {
            self.listed.reserve_exact(if self.listed.is_empty() { 2 } else { 1 });
        }
        self.reading += usize::from(!writes);
        self.listed.insert(start + at, (id, seat));
        self.index_if_many();
    }

    pub fn remove(&mut self, id: ReferenceId) -> Option<Seat> {
        let Some(at) = self.find(id) else { return self.many.as_mut()?.writers.remove(&id) };
        self.count_looks(self.listed.len() - at);
        self.reading -= usize::from(at < self.reading);
        Some(self.listed.remove(at).1)
    }

    pub fn iter(&self) -> impl Iterator<Item = (ReferenceId, &Seat)> {
        self.of_reading_end().chain(self.of_writing_end())
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (ReferenceId, &mut Seat)> {
        self.count_looks(self.len());
        let many = self.many.iter_mut().flat_map(|many| &mut many.writers);
        let listed = self.listed.iter_mut().map(|(id, seat)| (*id, seat));
        listed.chain(many.map(|(id, seat)| (*id, seat)))
    }

    /// Those of the readers and of the stragglers.
    pub fn of_reading_end(&self) -> impl Iterator<Item = (ReferenceId, &Seat)> {
        let readers = self.listed.iter().take(self.reading).map(|(id, seat)| (*id, seat));
        readers.inspect(|_| self.count_looks(1))
    }

    pub fn of_writing_end(&self) -> impl Iterator<Item = (ReferenceId, &Seat)> {
        let many = self.many.iter().flat_map(|many| &many.writers).inspect(|_| self.count_looks(1));
        let listed = self.listed.iter().skip(self.reading).map(|(id, seat)| (*id, seat));
        listed.chain(many.map(|(id, seat)| (*id, seat)))
    }

    pub fn keys(&self) -> impl Iterator<Item = ReferenceId> {
        self.iter().map(|(id, _)| id)
    }

    pub fn values(&self) -> impl Iterator<Item = &Seat> {
        self.iter().map(|(_, seat)| seat)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Seat> {
        self.iter_mut().map(|(_, seat)| seat)
    }

    fn count_looks(&self, looks: usize) {
        self.many.iter().for_each(|many| many.looks.update(|it| it + looks as u64));
    }

    fn index_if_many(&mut self) {
        if self.many.is_none() && self.listed.len() > FEW_SEATS && self.are_in_order() {
            let writers = self.listed.drain(self.reading..).collect();
            self.many = Some(Box::new(Many { writers, ..Many::default() }));
        }
    }

    fn find(&self, id: ReferenceId) -> Option<usize> {
        let (readers, writers) = self.listed.split_at(self.reading);
        place(readers, id).ok().or_else(|| Some(self.reading + place(writers, id).ok()?))
    }
}

fn place(end: &[(ReferenceId, Seat)], id: ReferenceId) -> Result<usize, usize> {
    end.binary_search_by_key(&id, |&(other, _)| other)
}

/// They travel as a list, however many they are.
mod listed {
    use super::{Deserialize, ReferenceId, Seat, Serialize};

    #[derive(Serialize, Deserialize)]
    pub struct Seats {
        pub seats: Vec<(ReferenceId, Seat)>,
        pub reading: usize,
    }
}

impl Serialize for Seats {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let seats = self.iter().map(|(id, seat)| (id, seat.clone())).collect();
        listed::Seats { seats, reading: self.reading }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Seats {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let listed = listed::Seats::deserialize(deserializer)?;
        let mut seats = Self { listed: listed.seats, many: None, reading: listed.reading };
        seats.index_if_many();
        Ok(seats)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::call::Direction;
    use crate::id::{Id, NodeId};

    #[test]
    fn many_are_found_ordered_and_sent_as_a_few_are() {
        let id = |it: u64| ReferenceId(Id { birth: NodeId(it % 7), serial: it });
        let reads = |it: &u64| it.is_multiple_of(3);
        for count in [20, 4 * FEW_SEATS as u64] {
            let mut seats = Seats::default();
            for it in 0..count {
                let end = if reads(&it) { Direction::Read } else { Direction::Write };
                seats.insert(id(it), Seat::new(end, NodeId(1), it));
            }
            (0..10).for_each(|it| assert_eq!(seats.remove(id(it)).unwrap().knows, it));
            let sent = driftline_codec::encode(&seats).unwrap();
            for mut seats in [driftline_codec::decode(&sent).unwrap(), seats] {
                let mut left = Vec::from_iter(10..count);
                left.sort_by_key(|it| (!reads(it), id(*it)));
                let ends = seats.of_reading_end().chain(seats.of_writing_end());
                assert!(ends.map(|(_, seat)| seat.knows).eq(left.iter().copied()));
                assert!(seats.values_mut().map(|seat| seat.knows).eq(left.iter().copied()));
                assert!(left.iter().all(|&it| seats.get_mut(id(it)).unwrap().knows == it));
                assert!(seats.are_in_order() && seats.get(id(0)).is_none());
                assert_eq!(seats.take_looks() > 0, left.len() > FEW_SEATS);
            }
        }
    }
}

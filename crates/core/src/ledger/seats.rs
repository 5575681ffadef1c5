//! A ledger's seats. The readers' come first, since most steps look them over, and a pipe may have
//! thousands of writers. Those of each end are in the order of their references.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::mem::take;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::seat::Seat;
use crate::id::{Id, NodeId, ReferenceId};
use crate::limits::FEW_SEATS;

#[derive(Clone, Debug, Default)]
pub(crate) struct Seats {
    /// All of them, until there are more than `FEW_SEATS`.
    few: Vec<(ReferenceId, Seat)>,
    many: Option<Box<Many>>,
    /// How many are of the reading end.
    reading: usize,
}

/// A list would move thousands of seats for each that comes or goes.
#[derive(Clone, Debug, Default)]
struct Many {
    /// By whether they are of the writing end, and then by reference.
    seats: BTreeMap<(bool, ReferenceId), Seat>,
    looks: Cell<u64>,
}

const LEAST: ReferenceId = ReferenceId(Id { birth: NodeId(0), serial: 0 });

impl Seats {
    /// Begins to load as many as most inboxes have.
    pub fn prefetch(&self) {
        driftline_locality::prefetch_first(&self.few, 2);
    }

    pub fn len(&self) -> usize {
        self.many.as_ref().map_or(self.few.len(), |many| many.seats.len())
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
        let Some((readers, writers)) = self.few.split_at_checked(self.reading) else {
            return self.many.is_some();
        };
        [readers, writers].iter().all(|end| end.is_sorted_by(|(a, _), (b, _)| a < b))
            && readers.iter().all(|(_, seat)| seat.reading().is_some())
            && writers.iter().all(|(id, it)| it.writing().is_some() && place(readers, *id).is_err())
    }

    pub fn get(&self, id: ReferenceId) -> Option<&Seat> {
        match &self.many {
            Some(many) => many.seats.get(&many.key(id)),
            None => self.find(id).map(|at| &self.few[at].1),
        }
    }

    pub fn get_mut(&mut self, id: ReferenceId) -> Option<&mut Seat> {
        let at = if self.many.is_none() { self.find(id)? } else { 0 };
        match &mut self.many {
            Some(many) => many.seats.get_mut(&many.key(id)),
            None => Some(&mut self.few[at].1),
        }
    }

    pub fn insert(&mut self, id: ReferenceId, seat: Seat) {
        self.remove(id);
        let (reading, writes) = (self.reading, seat.writing().is_some());
        self.reading += usize::from(!writes);
        if let Some(many) = &mut self.many {
            many.seats.insert((writes, id), seat);
            return;
        }
        let (readers, writers) = self.few.split_at(reading);
        let (end, start) = if writes { (writers, reading) } else { (readers, 0) };
        let (Ok(at) | Err(at)) = place(end, id);
        // Most inboxes have two.
        if self.few.len() < 4 {
            self.few.reserve_exact(if self.few.is_empty() { 2 } else { 1 });
        }
        self.few.insert(start + at, (id, seat));
        self.index_if_many();
    }

    pub fn remove(&mut self, id: ReferenceId) -> Option<Seat> {
        let seat = match &mut self.many {
            Some(many) => many.seats.remove(&many.key(id))?,
            None => self.few.remove(self.find(id)?).1,
        };
        self.reading -= usize::from(seat.reading().is_some());
        Some(seat)
    }

    pub fn iter(&self) -> impl Iterator<Item = (ReferenceId, &Seat)> {
        self.iter_from(false)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (ReferenceId, &mut Seat)> {
        let many = self.many.iter_mut().flat_map(|many| {
            many.looks.update(|it| it + many.seats.len() as u64);
            many.seats.iter_mut().map(|(&(_, id), seat)| (id, seat))
        });
        self.few.iter_mut().map(|(id, seat)| (*id, seat)).chain(many)
    }

    /// Those of the readers and of the stragglers.
    pub fn of_reading_end(&self) -> impl Iterator<Item = (ReferenceId, &Seat)> {
        self.iter().take(self.reading)
    }

    pub fn of_writing_end(&self) -> impl Iterator<Item = (ReferenceId, &Seat)> {
        self.iter_from(true)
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

    fn iter_from(&self, writers: bool) -> impl Iterator<Item = (ReferenceId, &Seat)> {
        let mut few = self.few.iter().skip(if writers { self.reading } else { 0 });
        let mut many = self.many.as_ref().map(|it| (it.seats.range((writers, LEAST)..), &it.looks));
        std::iter::from_fn(move || match &mut many {
            None => few.next().map(|(id, seat)| (*id, seat)),
            Some((seats, looks)) => {
                looks.update(|it| it + 1);
                seats.next().map(|(&(_, id), seat)| (id, seat))
            }
        })
    }

    fn index_if_many(&mut self) {
        if self.few.len() > FEW_SEATS && self.are_in_order() {
            let few = take(&mut self.few).into_iter();
            let seats = few.map(|(id, seat)| ((seat.writing().is_some(), id), seat)).collect();
            self.many = Some(Box::new(Many { seats, ..Many::default() }));
        }
    }

    fn find(&self, id: ReferenceId) -> Option<usize> {
        let (readers, writers) = self.few.split_at(self.reading);
        place(readers, id).ok().or_else(|| Some(self.reading + place(writers, id).ok()?))
    }
}

impl Many {
    fn key(&self, id: ReferenceId) -> (bool, ReferenceId) {
        (!self.seats.contains_key(&(false, id)), id)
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
        let mut seats = Self { few: listed.seats, many: None, reading: listed.reading };
        seats.index_if_many();
        Ok(seats)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::call::Direction;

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

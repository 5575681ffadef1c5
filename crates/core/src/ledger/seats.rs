//! A ledger's seats. The readers' come first, since most steps look them over, and a pipe may have
//! thousands of writers.

use serde::{Deserialize, Serialize};

use super::seat::Seat;
use crate::id::ReferenceId;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Seats {
    /// Those of each end are in the order of their references.
    seats: Vec<(ReferenceId, Seat)>,
    /// How many are of the reading end.
    reading: usize,
}

impl Seats {
    /// Begins to load as many as most inboxes have.
    pub fn prefetch(&self) {
        driftline_locality::prefetch_first(&self.seats, 2);
    }

    pub fn len(&self) -> usize {
        self.seats.len()
    }

    pub fn is_empty(&self) -> bool {
        self.seats.is_empty()
    }

    /// They are, unless they were decoded from what a faulty peer sent.
    pub fn are_in_order(&self) -> bool {
        let Some((readers, writers)) = self.seats.split_at_checked(self.reading) else {
            return false;
        };
        [readers, writers].iter().all(|end| end.is_sorted_by(|(a, _), (b, _)| a < b))
            && readers.iter().all(|(_, seat)| seat.reading().is_some())
            && writers.iter().all(|(id, it)| it.writing().is_some() && place(readers, *id).is_err())
    }

    pub fn get(&self, id: ReferenceId) -> Option<&Seat> {
        self.find(id).map(|at| &self.seats[at].1)
    }

    pub fn get_mut(&mut self, id: ReferenceId) -> Option<&mut Seat> {
        self.find(id).map(|at| &mut self.seats[at].1)
    }

    pub fn insert(&mut self, id: ReferenceId, seat: Seat) {
        self.remove(id);
        let (readers, writers) = self.seats.split_at(self.reading);
        let (end, start) =
            if seat.reading().is_some() { (readers, 0) } else { (writers, self.reading) };
        let (Ok(at) | Err(at)) = place(end, id);
        // Most inboxes have two.
        if self.seats.len() < 4 {
            self.seats.reserve_exact(if self.seats.is_empty() { 2 } else { 1 });
        }
        self.reading += usize::from(seat.reading().is_some());
        self.seats.insert(start + at, (id, seat));
    }

    pub fn remove(&mut self, id: ReferenceId) -> Option<Seat> {
        let at = self.find(id)?;
        self.reading -= usize::from(at < self.reading);
        Some(self.seats.remove(at).1)
    }

    pub fn iter(&self) -> impl Iterator<Item = (ReferenceId, &Seat)> {
        self.seats.iter().map(|(id, seat)| (*id, seat))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (ReferenceId, &mut Seat)> {
        self.seats.iter_mut().map(|(id, seat)| (*id, seat))
    }

    /// Those of the readers and of the stragglers.
    pub fn of_reading_end(&self) -> impl Iterator<Item = (ReferenceId, &Seat)> {
        self.iter().take(self.reading)
    }

    pub fn keys(&self) -> impl Iterator<Item = ReferenceId> {
        self.iter().map(|(id, _)| id)
    }

    pub fn values(&self) -> impl Iterator<Item = &Seat> {
        self.seats.iter().map(|(_, seat)| seat)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Seat> {
        self.seats.iter_mut().map(|(_, seat)| seat)
    }

    fn find(&self, id: ReferenceId) -> Option<usize> {
        let (readers, writers) = self.seats.split_at(self.reading);
        place(readers, id).ok().or_else(|| Some(self.reading + place(writers, id).ok()?))
    }
}

fn place(end: &[(ReferenceId, Seat)], id: ReferenceId) -> Result<usize, usize> {
    end.binary_search_by_key(&id, |&(other, _)| other)
}

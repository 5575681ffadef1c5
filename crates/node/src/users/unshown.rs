//! The stderr that services' workers had when they ended on this node, and that their callers had yet to show.
//!
//! A worker's end resets its connections and makes room for its successor, so it cannot wait for a caller.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use bytes::Bytes;
use driftline_core::ProcessId;

/// For each user, since a caller that has gone fetches nothing.
const RESTS_MAX: usize = 4096;

/// Its user, and its identifier.
type Service = (u32, u64);

#[derive(Clone, Default)]
pub(crate) struct Unshown(Rc<RefCell<Books>>);

#[derive(Default)]
struct Books {
    running: BTreeMap<Service, usize>,
    /// By user, oldest first.
    rests: BTreeMap<u32, VecDeque<Rest>>,
}

struct Rest {
    service: Service,
    worker: ProcessId,
    offset: u64,
    bytes: Bytes,
}

/// A running worker's place in the books.
pub(crate) struct Testament {
    books: Unshown,
    service: Service,
    worker: ProcessId,
    bytes_max: u64,
}

impl Unshown {
    /// `bytes_max` bounds what all the user's workers may leave.
    pub fn enrol(&self, service: Service, worker: ProcessId, bytes_max: u64) -> Testament {
        *self.0.borrow_mut().running.entry(service).or_default() += 1;
        Testament { books: self.clone(), service, worker, bytes_max }
    }

    pub fn has_workers(&self, service: Service) -> bool {
        self.0.borrow().running.contains_key(&service)
    }

    /// Forgets what one worker has left, and returns what another has, with its offset.
    pub fn next(
        &self,
        service: Service,
        shown: Option<ProcessId>,
    ) -> Option<(ProcessId, u64, Bytes)> {
        let mut books = self.0.borrow_mut();
        let rests = books.rests.get_mut(&service.0)?;
        rests.retain(|it| Some(it.worker) != shown);
        let rest = rests.iter().find(|it| it.service == service)?;
        Some((rest.worker, rest.offset, rest.bytes.clone()))
    }
}

impl Testament {
    /// The oldest bytes make room. Where they ended is kept, so that their caller can say that they are missing.
    pub fn leave(&self, offset: u64, bytes: Bytes) {
        let mut books = self.books.0.borrow_mut();
        let rests = books.rests.entry(self.service.0).or_default();
        rests.push_back(Rest { service: self.service, worker: self.worker, offset, bytes });
        rests.drain(..rests.len().saturating_sub(RESTS_MAX));
        let mut kept = 0;
        for rest in rests.iter_mut().rev() {
            kept += rest.bytes.len() as u64;
            if kept > self.bytes_max {
                rest.offset =
                    rest.offset.saturating_add(std::mem::take(&mut rest.bytes).len() as u64);
            }
        }
    }
}

impl Drop for Testament {
    fn drop(&mut self) {
        let running = &mut self.books.0.borrow_mut().running;
        running.entry(self.service).and_modify(|count| *count -= 1);
        running.retain(|_, count| *count > 0);
    }
}

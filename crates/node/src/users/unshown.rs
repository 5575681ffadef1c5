//! The stderr that services' workers had when they ended on this node, and that their callers had yet to show.
//!
//! A worker's end resets its connections and makes room for its successor, so it cannot wait for a caller.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;

use bytes::Bytes;
use driftline_core::ProcessId;
use serde::{Deserialize, Serialize};

/// For each user, since a caller that has gone fetches nothing.
const RESTS_MAX: usize = 4096;

/// Its user, and its identifier.
type Service = (u32, u64);

#[derive(Clone, Default)]
pub struct Unshown(Rc<RefCell<Books>>);

#[derive(Default)]
struct Books {
    running: BTreeMap<Service, Running>,
    /// By user, oldest first.
    rests: BTreeMap<u32, VecDeque<Rest>>,
    /// The rests that differ from their files, by user and worker.
    changed: BTreeSet<(u32, ProcessId)>,
}

#[derive(Default)]
struct Running {
    workers: usize,
    has_lost_caller: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Rest {
    /// Greater than that of the user's earlier ones.
    number: u64,
    #[serde(skip)]
    has_file: bool,
    service: Service,
    worker: ProcessId,
    offset: u64,
    bytes: Bytes,
}

/// A running worker's place in the books.
pub struct Testament {
    books: Unshown,
    service: Service,
    worker: ProcessId,
    bytes_max: u64,
}

impl Unshown {
    /// `bytes_max` bounds what all the user's workers may leave.
    pub fn enrol(&self, service: Service, worker: ProcessId, bytes_max: u64) -> Testament {
        self.0.borrow_mut().running.entry(service).or_default().workers += 1;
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
        books.forget(service.0, |it| Some(it.worker) == shown);
        let rest = books.rests.get(&service.0)?.iter().find(|it| it.service == service)?;
        Some((rest.worker, rest.offset, rest.bytes.clone()))
    }

    /// The service's caller has ended.
    pub fn discard(&self, service: Service) {
        let mut books = self.0.borrow_mut();
        books.running.entry(service).and_modify(|it| it.has_lost_caller = true);
        books.forget(service.0, |it| it.service == service);
    }

    /// Takes in what an earlier run of the node has saved.
    pub fn restore(&self, mut saved: Vec<Rest>) {
        saved.sort_by_key(|it| it.number);
        for rest in saved {
            let rests = &mut self.0.borrow_mut().rests;
            rests.entry(rest.service.0).or_default().push_back(Rest { has_file: true, ..rest });
        }
    }

    /// The next file to write, or to delete.
    pub fn next_change(&self) -> Option<((u32, ProcessId), Option<Rest>)> {
        let mut books = self.0.borrow_mut();
        let (user, worker) = books.changed.pop_first()?;
        let mut rest =
            books.rests.get_mut(&user).into_iter().flatten().find(|it| it.worker == worker);
        rest.iter_mut().for_each(|it| it.has_file = true);
        Some(((user, worker), rest.cloned()))
    }
}

impl Books {
    fn forget(&mut self, user: u32, is_needless: impl Fn(&Rest) -> bool) {
        let Some(rests) = self.rests.get_mut(&user) else { return };
        for rest in rests.iter().filter(|it| is_needless(it)) {
            match rest.has_file {
                true => self.changed.insert((user, rest.worker)),
                false => self.changed.remove(&(user, rest.worker)),
            };
        }
        rests.retain(|it| !is_needless(it));
    }
}

impl Testament {
    /// The oldest bytes make room. Where they ended is kept, so that their caller can say that they are missing.
    pub fn leave(&self, offset: u64, bytes: Bytes) {
        let (books, Self { service, worker, .. }) = (&mut *self.books.0.borrow_mut(), self);
        if books.running.get(service).is_some_and(|it| it.has_lost_caller) {
            return;
        }
        let (user, mut kept) = (service.0, 0);
        let rests = books.rests.entry(user).or_default();
        let number = rests.back().map_or(0, |it| it.number + 1);
        rests.push_back(Rest {
            number,
            has_file: false,
            service: *service,
            worker: *worker,
            offset,
            bytes,
        });
        books.changed.insert((user, *worker));
        for rest in rests.iter_mut().rev().filter(|it| !it.bytes.is_empty()) {
            kept += rest.bytes.len() as u64;
            if kept > self.bytes_max {
                rest.offset =
                    rest.offset.saturating_add(std::mem::take(&mut rest.bytes).len() as u64);
                books.changed.insert((user, rest.worker));
            }
        }
        let first_kept = rests[rests.len().saturating_sub(RESTS_MAX)].number;
        books.forget(user, |it| it.number < first_kept);
    }
}

impl Drop for Testament {
    fn drop(&mut self) {
        let running = &mut self.books.0.borrow_mut().running;
        running.entry(self.service).and_modify(|it| it.workers -= 1);
        running.retain(|_, it| it.workers > 0);
    }
}

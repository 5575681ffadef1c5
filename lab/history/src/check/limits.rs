//! The accepted limits, and the counting of what each one excuses.
//!
//! A rule asks whether a limit applies only at the point where it would otherwise be broken. If it
//! then holds, it is run again without that limit. So what is counted is exactly what needed one.

use std::cell::Cell;
use std::ops::Deref;

use super::Breach;
use crate::model::Model;
use crate::span::Span;

/// The limits of `docs/guarantees.md` that a history can show. G concerns unmodified programs, which
/// record nothing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Limit {
    /// A process that is not running hears of a loss within 0.5 s of running again.
    NotRunning,
    /// A move whose nodes have lost each other and can get no verdict may lose its streams.
    MoveInDoubt,
    /// A shared stream is lost if both its copies die. If one fails and no verdict can be had, it waits.
    CopiesFailed,
    /// A TCP connection is reset when its door's node dies.
    DoorDied,
}

impl Limit {
    const ALL: [Self; 4] =
        [Self::NotRunning, Self::MoveInDoubt, Self::CopiesFailed, Self::DoorDied];

    pub fn letter(self) -> char {
        match self {
            Self::NotRunning => 'A',
            Self::MoveInDoubt => 'B',
            Self::CopiesFailed => 'C',
            Self::DoorDied => 'F',
        }
    }

    fn bit(self) -> u8 {
        1 << self as u8
    }
}

/// The model, as one run of one rule sees it.
pub struct Case<'a> {
    pub model: &'a Model,
    /// Sets of limits, a bit for each.
    barred: u8,
    invoked: Cell<u8>,
}

impl<'a> Case<'a> {
    pub fn new(model: &'a Model) -> Self {
        Self { model, barred: 0, invoked: Cell::new(0) }
    }

    pub fn allows(&self, limit: Limit) -> bool {
        self.invoked.set(self.invoked.get() | limit.bit());
        self.barred & limit.bit() == 0
    }

    /// What `search` finds for this span and these two parts of the model. It is run only once for all
    /// the rules that ask.
    pub fn remembered<A, B>(
        &self,
        (first, second): (&A, &B),
        during: Span,
        search: impl FnOnce(&Self) -> bool,
    ) -> bool {
        let parts = [std::ptr::from_ref(first).addr(), std::ptr::from_ref(second).addr()];
        let key = (parts, during.from, during.to, self.barred);
        let searches = || self.model.searches.lock().expect("nothing panics with the lock");
        let known = searches().get(&key).copied();
        let (found, invoked) = known.unwrap_or_else(|| {
            let case = Self { barred: self.barred, ..Self::new(self.model) };
            let result = (search(&case), case.invoked.get());
            searches().insert(key, result);
            result
        });
        self.invoked.set(self.invoked.get() | invoked);
        found
    }
}

impl Deref for Case<'_> {
    type Target = Model;

    fn deref(&self) -> &Model {
        self.model
    }
}

/// Runs `rule`, and says which limits it needed in order to hold. If any one of several would have
/// done, the first of them stands for all.
pub fn apply(
    model: &Model,
    mut rule: impl FnMut(&Case) -> Result<(), Breach>,
) -> Result<Vec<Limit>, Breach> {
    let case = Case::new(model);
    rule(&case)?;
    let invoked = Limit::ALL.into_iter().filter(|limit| case.invoked.get() & limit.bit() != 0);
    let mut fails_without = |barred| rule(&Case { barred, ..Case::new(model) }).is_err();
    if case.invoked.get() == 0 || !fails_without(u8::MAX) {
        return Ok(Vec::new());
    }
    let needed: Vec<Limit> = invoked.clone().filter(|limit| fails_without(limit.bit())).collect();
    Ok(if needed.is_empty() { invoked.take(1).collect() } else { needed })
}

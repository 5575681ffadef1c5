//! The term that a keeper serves in, and the record in the arbiter's register that says whose turn it is.
//!
//! A job's first pair needs no record. Each later term is won by a compare-and-set of the job's record, so a
//! keeper that has been replaced cannot win, whatever has restarted since. Only if the winner and its copies
//! are all dead must it be able to, since it then has the last copy of the output. So they share a listener
//! whose name nothing else ever has, and the arbiter removes the record once no node can be keeping that name.

use driftline_core::{Descriptor, Request};
use driftline_node::program::Context;
use driftline_node::register::{
    Expect, Key, Operation, Pending, Record, Reply, Revision, Table, Value,
};
use serde::{Deserialize, Serialize};

/// The record's first byte. The number of the winner's earlier term follows.
const FORMAT: u8 = 1;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Term {
    /// A later term has a higher one, and the first has 0.
    pub number: u64,
    /// With the revision of its record.
    won: Option<(Claim, Revision)>,
    bid: Option<Claim>,
    /// With the name that it would put in the record.
    #[serde(skip)]
    pending: Option<(String, Pending)>,
    /// See `Register::reentries`. What that was when the record was last seen to be this term's.
    #[serde(skip)]
    reentries: u64,
}

#[derive(Clone, Serialize, Deserialize)]
struct Claim {
    after: u64,
    name: String,
    listener: Descriptor,
}

pub(super) enum Standing {
    /// `Program::ready` follows.
    Asking,
    Holds,
    Superseded,
    /// The register is closed or out of reach.
    Unknown,
}

impl Term {
    pub fn listener(&self) -> Option<Descriptor> {
        self.won.as_ref().map(|it| it.0.listener)
    }

    /// The number of the term in which its winner had served.
    pub fn after(&self) -> u64 {
        self.won.as_ref().map_or(0, |it| it.0.after)
    }

    /// For a copy of its keeper, which has its own number for the listener.
    pub fn renumbered(&self, next: impl FnOnce() -> Descriptor) -> Self {
        let renumber = |(claim, revision)| (Claim { listener: next(), ..claim }, revision);
        Self { number: self.number, won: self.won.clone().map(renumber), ..Self::default() }
    }

    /// The name on which its keeper must listen before it can bid, unless it does.
    pub fn name_to_bid(&self, cx: &Context, job: &str) -> Option<String> {
        self.bid.is_none().then(|| format!("{job}/{}-{}", cx.process(), self.number))
    }

    pub fn on_listening(&mut self, name: String, listener: Descriptor) {
        self.bid = Some(Claim { after: self.number, name, listener });
    }

    /// The listeners that the keeper's copy is to share change only if this returns `Holds`.
    pub fn bid(&mut self, cx: &mut Context, job: &str) -> Standing {
        let Some(bid) = self.bid.clone() else { return Standing::Unknown };
        let (earlier, standing) = (self.listener(), self.assert(cx, job, bid));
        if let Standing::Holds = standing {
            self.bid = None;
            earlier.into_iter().for_each(|it| _ = cx.call(Request::Close(it)));
        }
        standing
    }

    /// While a node is off the roster it can be declared dead, and a replaced keeper can then win. So a
    /// keeper that finds its node entered anew looks at the record, and puts it back if it is gone.
    pub fn check(&mut self, cx: &mut Context, job: impl FnOnce(&Context) -> String) -> Standing {
        match self.won.as_ref().filter(|_| self.reentries != cx.register().reentries()) {
            Some((claim, _)) => self.assert(cx, &job(cx), claim.clone()),
            None => Standing::Holds,
        }
    }

    /// For a job of which no keeper can be left. The arbiter would wait until no node is missing.
    pub fn remove_record(&self, cx: &Context, job: &str) {
        if let Some((_, revision)) = self.won {
            let (key, expect) = (Key::new(Table::Terms, job), Expect::At(revision));
            cx.register().call(Operation::Remove { key, expect });
        }
    }

    fn assert(&mut self, cx: &mut Context, job: &str, claim: Claim) -> Standing {
        let pending = self.pending.take().filter(|it| it.0 == claim.name);
        let is_of =
            |record: &Record, claim: &Claim| record.while_kept.as_ref() == Some(&claim.name);
        let is_past = |record: &Record| {
            self.won.as_ref().is_some_and(|it| is_of(record, &it.0))
                || number_of(record) <= self.number
        };
        let expect = match pending.as_ref().map(|it| it.1.outcome()) {
            Some(None) => {
                self.pending = pending;
                return Standing::Asking;
            }
            Some(Some(Ok(Reply::Changed(revision)))) => return self.begin(cx, claim, *revision),
            Some(Some(Ok(Reply::Conflict(record)))) => match record {
                Some(record) if is_of(record, &claim) => {
                    return self.begin(cx, claim, record.revision);
                }
                Some(record) if !is_past(record) => return Standing::Superseded,
                record => record.as_ref().into(),
            },
            Some(Some(_)) => return Standing::Unknown,
            None => self
                .won
                .as_ref()
                .filter(|it| it.0.name != claim.name)
                .map_or(Expect::Absent, |it| Expect::At(it.1)),
        };
        let bytes = [&[FORMAT][..], &claim.after.to_le_bytes()].concat();
        let value =
            Value { bytes, user: cx.user_with_quota(), while_kept: Some(claim.name.clone()) };
        let set = Operation::Set { key: Key::new(Table::Terms, job), expect, value };
        self.pending = Some((claim.name, cx.call_register(set)));
        Standing::Asking
    }

    fn begin(&mut self, cx: &Context, claim: Claim, revision: Revision) -> Standing {
        (self.number, self.reentries) = (number(claim.after, revision), cx.register().reentries());
        self.won = Some((claim, revision));
        Standing::Holds
    }
}

/// The revision makes it higher than that of a term which its winner never knew. It is higher than the
/// winner's earlier one even if the register has begun anew.
fn number(after: u64, revision: Revision) -> u64 {
    revision.0.max(after.saturating_add(1))
}

fn number_of(record: &Record) -> u64 {
    let after = record.value.strip_prefix(&[FORMAT]).and_then(|it| it.try_into().ok());
    number(after.map_or(0, u64::from_le_bytes), record.revision)
}

//! What the arbiter's register holds of services, and how a copy is judged by that.
//!
//! A name that the register lacks is free, and a copy of it is stale. That is so only for a copy which
//! this same register has confirmed before, so the register has an *identity*, drawn when it is first
//! used. Any other copy is *foreign*: an earlier release stored it, the register has since been lost
//! whole, or it has gone on from before the copy's confirmation. A foreign copy is imported, and its name
//! then keeps a record of its removal for good.

use driftline_node::control::service::{Desired, Editions, Key, Purge};
use driftline_node::program::Context;
use driftline_node::register::{self, Operation, Pending, Record, Reply, Revision, Table};
use serde::{Deserialize, Serialize};

/// The first byte of each value.
const FORMAT: u8 = 1;
/// That of a [`Fact`], since it has had [`Editions`].
const FACT_FORMAT: u8 = 2;
/// Among the services' keys, each of which has a slash.
pub(super) const IDENTITY: &str = "identity";
/// For each name, since a caller whose machine has died never says that it has ended.
const CALLERS_MAX: usize = 8;

/// What lasts of one name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Fact {
    pub desired: Desired,
    /// The identifier of the latest service of this name that was imported.
    pub imported: Option<u64>,
    /// Those that foreign copies knew of. Others are in a table of their own.
    pub purges: Vec<Purge>,
    /// The identifiers of the attached services of this name whose callers have not ended. A caller
    /// outlives its service's removal for as long as it has stderr to show.
    pub callers: Vec<u64>,
    /// How often a leader has asked whether any node has the caller, and the last time that one had.
    pub searches: u32,
    pub found_in: u32,
}

/// A service, as a process that can move knows it.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ServiceRef {
    /// Any client can make such a process up, so this is taken as its user's at each use.
    pub name: String,
    pub id: u64,
    /// The identity of the register that confirmed it.
    pub register: u64,
}

/// Follows one name in the register, for a process that may have no copy on its node.
#[derive(Default)]
pub(super) struct Watch {
    seen: Option<Revision>,
    /// For the name, and for the register's identity.
    asked: Option<(Pending, Pending)>,
}

impl Fact {
    pub fn encode(&self) -> Vec<u8> {
        encode_as(FACT_FORMAT, self)
    }

    /// None if a later release has written it.
    pub fn decode(record: &Record) -> Option<Self> {
        match record.value.split_first()? {
            (&FACT_FORMAT, value) => postcard::from_bytes(value).ok(),
            (&FORMAT, value) => {
                let (desired, rest) =
                    postcard::take_from_bytes::<(u64, bool, u64, u32)>(value).ok()?;
                let desired = postcard::to_stdvec(&(desired, Editions::default())).ok()?;
                postcard::from_bytes(&[&desired, rest].concat()).ok()
            }
            _ => None,
        }
    }

    /// For a service that takes the name after `earlier`.
    pub fn after(earlier: Option<&Self>, desired: Desired, has_caller: bool) -> Self {
        let mut callers = earlier.map(|it| it.callers.clone()).unwrap_or_default();
        if has_caller && !callers.contains(&desired.id) {
            callers.push(desired.id);
        }
        callers.drain(..callers.len().saturating_sub(CALLERS_MAX));
        let imported = earlier.and_then(|it| it.imported);
        Self { desired, imported, purges: Vec::new(), callers, searches: 0, found_in: 0 }
    }

    pub fn is_live(&self, id: u64) -> bool {
        self.desired.id == id && !self.desired.is_removed
    }

    /// It says no more than its absence would.
    pub fn is_needless(&self) -> bool {
        self.desired.is_removed && self.imported.is_none() && self.callers.is_empty()
    }

    /// Foreign copies can come in any order, and the greatest wins. None replaces a service that was made
    /// under this register.
    pub fn yields_to(&self, foreign: Desired) -> bool {
        self.imported == Some(self.desired.id) && foreign > self.desired
    }

    /// A scaling or a removal of its service, unless a later one is in it already.
    pub fn change(&mut self, desired: Desired) {
        if self.is_live(desired.id) {
            self.desired = self.desired.max(Desired { editions: self.desired.editions, ..desired });
        }
    }
}

impl Watch {
    /// Says once that the register has no fact of the name for which `holds`. It must be called now and then.
    pub fn denies(
        &mut self,
        cx: &Context,
        service: &ServiceRef,
        holds: impl Fn(&Fact) -> bool,
    ) -> bool {
        let register = cx.register();
        let Some((name, identity)) = &self.asked else {
            let last_change = register.last_change(Table::Services);
            if last_change.is_some()
                && std::mem::replace(&mut self.seen, last_change) != last_change
            {
                let name = name_of(&Key { owner: cx.user(), name: service.name.clone() });
                let get =
                    |name| register.call(Operation::Get(register::Key::new(Table::Services, name)));
                self.asked = Some((get(name), get(IDENTITY.to_owned())));
            }
            return false;
        };
        let denies = match (name.outcome(), identity.outcome()) {
            (None, _) | (_, None) => return false,
            (Some(Ok(Reply::Found(Some(fact)))), _) => {
                Fact::decode(fact).is_some_and(|it| !holds(&it))
            }
            (Some(Ok(_)), Some(Ok(Reply::Found(identity)))) => {
                identity.as_ref().and_then(decode) == Some(service.register)
            }
            _ => {
                self.seen = None;
                false
            }
        };
        self.asked = None;
        denies
    }
}

pub(super) fn name_of(key: &Key) -> String {
    format!("{}/{}", key.owner, key.name)
}

pub(super) fn key_of(name: &str) -> Option<Key> {
    let (owner, name) = name.split_once('/')?;
    Some(Key { owner: owner.parse().ok()?, name: name.to_owned() })
}

pub(super) fn encode(value: &impl Serialize) -> Vec<u8> {
    encode_as(FORMAT, value)
}

fn encode_as(format: u8, value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(&(format, value)).expect("plain data can be encoded")
}

/// None if another release has written it.
pub(super) fn decode<T: for<'a> Deserialize<'a>>(record: &Record) -> Option<T> {
    postcard::from_bytes(record.value.strip_prefix(&[FORMAT])?).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Members' disks have these bytes. Never write them anew.
    #[test]
    fn formats_1_and_2_are_read() {
        let value = vec![1, 7, 0, 2, 3, 1, 7, 1, 2, b'n', b'9', 5, 1, 7, 4, 3];
        let record = Record { value, revision: Revision(1), user: None, while_kept: None };
        let fact = Fact {
            desired: Desired { version: 2, ..Desired::new(7, 3) },
            imported: Some(7),
            purges: vec![Purge { node: "n9".into(), nonce: 5 }],
            callers: vec![7],
            searches: 4,
            found_in: 3,
        };
        assert_eq!(Fact::decode(&record), Some(fact.clone()));

        let value = vec![2, 7, 0, 2, 3, 9, 8, 1, 1, 7, 1, 2, b'n', b'9', 5, 1, 7, 4, 3];
        let editions = Editions { latest: 9, current: 8, is_withdrawn: true };
        let fact = Fact { desired: Desired { editions, ..fact.desired }, ..fact };
        assert_eq!(Fact::decode(&Record { value, ..record }), Some(fact));
    }
}

//! Names, what each stands for, and who keeps it.

use std::collections::{BTreeMap, BTreeSet};

use driftline_codec::Since;
use driftline_core::{Answer, Binding, NodeId, Shares};
use serde::{Deserialize, Serialize};

const NAMES_MAX: usize = 500_000;
/// For each user but root, so that none can take them all.
const NAMES_OF_A_USER_MAX: usize = 20_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Names {
    bound: BTreeMap<String, Bound>,
    kept: BTreeMap<NodeId, BTreeSet<String>>,
    /// How many are bound, by `user_of`.
    counts: BTreeMap<u32, usize>,
    /// The sum of `counts`.
    of_users: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Bound {
    binding: Binding,
    /// Never empty; the latest is last.
    keepers: Vec<NodeId>,
    /// See `Query::Release`.
    #[serde(with = "Since::<51>")]
    has_ended: bool,
}

impl Names {
    pub fn is_sound(&self) -> bool {
        let keeps =
            |node, name| self.bound.get(name).is_some_and(|bound| bound.keepers.contains(node));
        self.counts.values().try_fold(0, |sum, &it| it.checked_add(sum)) == Some(self.of_users)
            && self.counts.values().all(|count| (1..=NAMES_MAX).contains(count))
            && self.bound.values().all(|bound| !bound.keepers.is_empty())
            && self.kept.iter().all(|(node, names)| names.iter().all(|name| keeps(node, name)))
    }

    pub fn len(&self) -> usize {
        self.bound.len()
    }

    pub fn resolve(&self, name: &str) -> Answer {
        self.bound.get(name).map_or(Answer::Unbound, |bound| Answer::Bound {
            binding: bound.binding,
            keeper: *bound.keepers.last().expect("a bound name has a keeper"),
        })
    }

    /// A name that `is_reclaimed` was given before, so it is held to no user's limit. All free names wait for it.
    pub fn keep(
        &mut self,
        name: String,
        binding: Binding,
        node: NodeId,
        is_reclaimed: bool,
    ) -> Answer {
        if !self.bound.contains_key(&name) && !self.count_new(&name, is_reclaimed) {
            return Answer::Unavailable;
        }
        let bound = self.bound.entry(name.clone()).or_insert(Bound {
            binding,
            keepers: vec![],
            has_ended: false,
        });
        if bound.binding == binding {
            bound.has_ended = false;
            bound.keepers.retain(|&keeper| keeper != node);
            bound.keepers.push(node);
            self.kept.entry(node).or_default().insert(name.clone());
        }
        self.resolve(&name)
    }

    pub fn release(&mut self, name: &str, binding: Binding, node: NodeId) {
        if self.bound.get(name).is_some_and(|bound| bound.binding == binding)
            && self.kept.get_mut(&node).is_some_and(|names| names.remove(name))
        {
            self.drop_keeper(name, node);
        }
    }

    pub fn release_all(&mut self, node: NodeId) {
        for name in self.kept.remove(&node).unwrap_or_default() {
            self.drop_keeper(&name, node);
        }
    }

    /// From now on only the keepers that have a lease keep the name.
    pub fn end(&mut self, name: &str, binding: Binding, has_lease: impl Fn(NodeId) -> bool) {
        let Some(bound) = self.bound.get_mut(name).filter(|it| it.binding == binding) else {
            return;
        };
        bound.has_ended = true;
        for keeper in bound.keepers.clone().into_iter().filter(|&it| !has_lease(it)) {
            self.release(name, binding, keeper);
        }
    }

    /// For a keeper whose lease has run out. Those who would join are sent to it only where there is no other.
    pub fn pass_over(&mut self, node: NodeId) {
        for name in self.kept.get(&node).cloned().unwrap_or_default() {
            let bound = self.bound.get_mut(&name).expect("a kept name is bound");
            bound.keepers.sort_by_key(|&keeper| keeper != node);
            if let Bound { has_ended: true, binding, .. } = *bound {
                self.release(&name, binding, node);
            }
        }
    }

    /// Says whether there is room for it.
    fn count_new(&mut self, name: &str, is_reclaimed: bool) -> bool {
        if self.bound.len() >= NAMES_MAX {
            return false;
        }
        let Some(user) = user_of(name) else { return true };
        let count = self.counts.get(&user).copied().unwrap_or(0);
        let has_room = is_reclaimed
            || count < NAMES_OF_A_USER_MAX
                && Shares::of(NAMES_MAX as u64).has_one_for(count, self.of_users);
        if has_room {
            self.counts.insert(user, count + 1);
            self.of_users += 1;
        }
        has_room
    }

    fn drop_keeper(&mut self, name: &str, node: NodeId) {
        let bound = self.bound.get_mut(name).expect("a kept name is bound");
        bound.keepers.retain(|&keeper| keeper != node);
        if bound.keepers.is_empty() {
            self.bound.remove(name);
            if let Some(user) = user_of(name)
                && let Some(count) = self.counts.remove(&user)
            {
                self.counts.extend((count > 1).then_some((user, count - 1)));
                self.of_users -= 1;
            }
        }
    }
}

/// Nodes put `~UID/` before the names of each user but root.
fn user_of(name: &str) -> Option<u32> {
    name.strip_prefix('~')?.split_once('/')?.0.parse().ok()
}

#[cfg(test)]
mod tests {
    use driftline_core::{Id, InboxId};

    use super::*;

    #[test]
    fn a_user_who_has_too_many_names_stops_nobody_else() {
        let (mut names, node) = (Names::default(), NodeId(1));
        let binding = Binding::Fifo(InboxId(Id { birth: node, serial: 1 }));
        let keeps = |names: &mut Names, name: &str| {
            names.keep(name.into(), binding, node, false) != Answer::Unavailable
        };
        assert!((0..NAMES_OF_A_USER_MAX).all(|index| keeps(&mut names, &format!("~7/{index}"))));
        let mut past_the_limit = names.clone();
        assert_ne!(past_the_limit.keep("~7/old".into(), binding, node, true), Answer::Unavailable);
        assert!(past_the_limit.is_sound() && !keeps(&mut past_the_limit, "~7/more"));
        let kept = ["~7/more", "~7/0", "~70/more", "more"].map(|name| keeps(&mut names, name));
        assert_eq!(kept, [false, true, true, true]);
        names.release("~7/0", binding, node);
        assert!(keeps(&mut names, "~7/more"));
        names.release_all(node);
        assert!(names.counts.is_empty());
    }

    #[test]
    fn many_users_together_leave_names_for_another_and_for_root() {
        let (mut names, node) = (Names::default(), NodeId(1));
        let binding = Binding::Fifo(InboxId(Id { birth: node, serial: 1 }));
        let mut fill = |prefix: String| {
            let mut keeps = |index| {
                names.keep(format!("{prefix}{index}"), binding, node, false) != Answer::Unavailable
            };
            (0..NAMES_OF_A_USER_MAX).take_while(|&index| keeps(index)).count()
        };
        let mut counts = (1..).map(|user| fill(format!("~{user}/")));
        assert!(counts.by_ref().take(50).all(|count| count >= 1000));
        assert!(counts.take(200).any(|count| count == 0));
        assert_eq!(fill(String::new()), NAMES_OF_A_USER_MAX);
    }
}

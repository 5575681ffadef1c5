//! Whether the faults of a run have cost the arbiter its memory, which the history must then show.
//!
//! Members that die one after another can do that although none of those faults does by itself. A
//! new generation counts only if most members were struck at once. One that the arbiter founds for
//! less is its own defect, and must excuse nothing.

use std::collections::BTreeMap;

pub(super) struct Quorum {
    members: usize,
    generation: Option<u64>,
    /// For each member that is struck, by how many faults.
    struck: BTreeMap<usize, u32>,
    /// Most members have been struck at once, and some have been ever since.
    was_lost: bool,
}

impl Quorum {
    pub fn new(members: usize, generation: Option<u64>) -> Self {
        Self { members, generation, struck: BTreeMap::new(), was_lost: false }
    }

    /// Nodes without a member are passed over.
    pub fn strike(&mut self, nodes: &[usize]) {
        for &node in nodes.iter().filter(|&&node| node < self.members) {
            *self.struck.entry(node).or_default() += 1;
        }
        self.was_lost |= self.struck.len() > self.members / 2;
    }

    pub fn heal(&mut self, nodes: &[usize]) {
        nodes.iter().for_each(|node| _ = self.struck.entry(*node).and_modify(|count| *count -= 1));
        self.struck.retain(|_, count| *count > 0);
        self.was_lost &= !self.struck.is_empty();
    }

    /// Takes the generation that serves now, and says whether the faults have ended the last one.
    pub fn has_forgotten(&mut self, generation: u64) -> bool {
        self.generation.replace(generation).is_some_and(|last| last != generation) && self.was_lost
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_new_generation_after_the_loss_of_most_members_counts() {
        let mut quorum = Quorum::new(3, Some(1));
        quorum.strike(&[0, 5, 6]);
        assert!(!quorum.has_forgotten(2));
        quorum.strike(&[1]);
        assert!(!quorum.has_forgotten(2));
        quorum.heal(&[0, 5, 6]);
        assert!(quorum.has_forgotten(3));
        assert!(!quorum.has_forgotten(3));
        quorum.heal(&[1]);
        assert!(!quorum.has_forgotten(4));
    }
}

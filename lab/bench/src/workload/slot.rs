//! A place in a workload's groups, and what it is called in the history and in the cluster.

use super::Workload;

/// A rank in a group. Replacements keep it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Slot {
    pub group: usize,
    pub rank: usize,
}

impl Slot {
    /// Names the slot in the history. Label 0 is left for launchers.
    pub fn label(self, workload: &Workload) -> u32 {
        1 + (self.rank * workload.groups.len() + self.group) as u32
    }

    pub fn of_label(label: u32, workload: &Workload) -> Option<Self> {
        let (index, groups) = (label.checked_sub(1)? as usize, workload.groups.len());
        Some(Self { group: index % groups, rank: index / groups })
    }
}

/// Also a listener's name in the cluster, which is why it holds no more of the group's than fits.
pub fn instance_name(workload: &Workload, slot: Slot) -> String {
    let name = &workload.groups[slot.group].name;
    format!("{name:.40}/{}.{}", slot.group, slot.rank + 1)
}

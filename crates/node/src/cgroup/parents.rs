//! Finding the node's own cgroups, below which it makes those of its programs.

use std::fs;
use std::path::{Path, PathBuf};

use rustix::fs::{Access, access};

/// Where the node puts itself, in a cgroup that has been delegated to it.
const OWN_LEAF: &str = "node";

/// Each is there only if the node may write in it.
pub(super) struct Parents {
    pub unified: Option<PathBuf>,
    pub unified_has_memory: bool,
    pub legacy_memory: Option<PathBuf>,
}

impl Parents {
    pub fn find() -> Self {
        let [mounts, memberships] = ["/proc/self/mountinfo", "/proc/self/cgroup"].map(read);
        let own = |controller| {
            let directory = own_cgroup(&mounts, &memberships, controller)?;
            access(&directory, Access::WRITE_OK).is_ok().then_some(directory)
        };
        let unified = own(None);
        let unified_has_memory = unified.as_deref().is_some_and(enable_memory);
        Self { unified, unified_has_memory, legacy_memory: own(Some("memory")) }
    }

    pub fn all(&self) -> Vec<PathBuf> {
        self.unified.iter().chain(&self.legacy_memory).cloned().collect()
    }
}

/// The directory of our cgroup for a controller of version 1, or else in the unified hierarchy.
fn own_cgroup(mounts: &str, memberships: &str, controller: Option<&str>) -> Option<PathBuf> {
    let is_listed = |list: &str| list.split(',').any(|it| it == controller.unwrap_or(""));
    let path = memberships.lines().find_map(|line| {
        let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
        is_listed(controllers).then_some(Path::new(path))
    })?;
    mounts.lines().find_map(|line| {
        let (mount, filesystem) = line.split_once(" - ")?;
        let is_wanted = match filesystem.split(' ').collect::<Vec<_>>()[..] {
            ["cgroup2", ..] => controller.is_none(),
            ["cgroup", _, options] => is_listed(options),
            _ => false,
        };
        let mut fields = mount.split(' ').skip(3);
        let (root, point) = (fields.next()?, fields.next()?);
        Some(Path::new(point).join(path.strip_prefix(root).ok().filter(|_| is_wanted)?))
    })
}

/// Says whether the children of `own` have the memory controller. A cgroup that hands a controller
/// down may hold no process, so a node that has its cgroup to itself first moves into a child.
fn enable_memory(own: &Path) -> bool {
    let lists_memory = |file| read(own.join(file)).split_whitespace().any(|it| it == "memory");
    let is_alone = || read(own.join("cgroup.procs")).trim() == std::process::id().to_string();
    if lists_memory("cgroup.controllers") && is_alone() {
        let leaf = own.join(OWN_LEAF);
        fs::create_dir_all(&leaf)
            .and_then(|()| fs::write(leaf.join("cgroup.procs"), "0"))
            .and_then(|()| fs::write(own.join("cgroup.subtree_control"), "+memory"))
            .ok();
    }
    lists_memory("cgroup.subtree_control")
}

fn read(path: impl AsRef<Path>) -> String {
    fs::read_to_string(path).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn our_cgroup_is_found_in_each_kind_of_hierarchy() {
        let mounts = "\
            21 1 0:1 / /proc rw - proc proc rw\n\
            22 1 0:2 /box /cg/memory rw shared:4 - cgroup cgroup rw,cpu,memory\n\
            23 1 0:3 / /cg/unified rw - cgroup2 cgroup2 rw,nsdelegate";
        let memberships = "4:cpu,memory:/box/inner\n3:pids:/\n0::/system.slice/a.service";
        let found = |controller| own_cgroup(mounts, memberships, controller);
        assert_eq!(found(None), Some("/cg/unified/system.slice/a.service".into()));
        assert_eq!(found(Some("memory")), Some("/cg/memory/inner".into()));
        assert_eq!(found(Some("pids")), None);
    }
}

//! Finding the node's own cgroups, below which it makes those of its programs.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use rustix::fs::{Access, access};

/// Where the node puts itself, in a cgroup that has been delegated to it.
pub(super) const OWN_LEAF: &str = "node";

/// Each is there only if the node may write in it.
pub(super) struct Parents {
    pub unified: Option<PathBuf>,
    /// Those that its children have.
    controllers: String,
    /// They may be given the controller of cores too.
    pub offers_cpu: bool,
    pub legacy_cpu: Option<PathBuf>,
    pub legacy_memory: Option<PathBuf>,
    pub legacy_pids: Option<PathBuf>,
}

impl Parents {
    pub fn find() -> Self {
        let find = own_directories();
        let own = |controller| {
            let directory = find(controller)?;
            access(&directory, Access::WRITE_OK).is_ok().then_some(directory)
        };
        let unified = own(None);
        let controllers = unified.as_deref().map(enable_controllers).unwrap_or_default();
        let offered = unified.as_ref().map(|it| read(it.join("cgroup.controllers")));
        let has_cpu = offered.is_some_and(|all| all.split_whitespace().any(|it| it == "cpu"));
        Self {
            unified,
            offers_cpu: has_cpu && !controllers.trim().is_empty(),
            controllers,
            legacy_cpu: own(Some("cpu")),
            legacy_memory: own(Some("memory")),
            legacy_pids: own(Some("pids")),
        }
    }

    pub fn has_unified(&self, controller: &str) -> bool {
        self.controllers.split_whitespace().any(|it| it == controller)
    }

    pub fn all(&self) -> Vec<PathBuf> {
        let all = [&self.unified, &self.legacy_cpu, &self.legacy_memory, &self.legacy_pids];
        all.into_iter().flatten().cloned().collect()
    }
}

/// Finds the directory of our cgroup for a controller of version 1, or else in the unified hierarchy.
pub(crate) fn own_directories() -> impl Fn(Option<&str>) -> Option<PathBuf> {
    // A reader of this holds a lock for which every mount on the machine waits, even while it waits for a core.
    static MOUNTS: LazyLock<String> = LazyLock::new(|| read("/proc/self/mountinfo"));
    let memberships = read("/proc/self/cgroup");
    move |controller| own_cgroup(&MOUNTS, &memberships, controller)
}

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

/// Returns the controllers that the children of `own` have. A cgroup that hands controllers down may
/// hold no process, so a node that has its cgroup to itself first moves into a child.
fn enable_controllers(own: &Path) -> String {
    let offered = read(own.join("cgroup.controllers"));
    let wanted = offered.split_whitespace().filter(|it| ["memory", "pids"].contains(it));
    let wanted: String = wanted.map(|it| format!("+{it} ")).collect();
    let is_alone = || read(own.join("cgroup.procs")).trim() == std::process::id().to_string();
    if !wanted.is_empty() && is_alone() {
        let leaf = own.join(OWN_LEAF);
        fs::create_dir_all(&leaf)
            .and_then(|()| fs::write(leaf.join("cgroup.procs"), "0"))
            .and_then(|()| fs::write(own.join("cgroup.subtree_control"), wanted))
            .ok();
    }
    read(own.join("cgroup.subtree_control"))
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

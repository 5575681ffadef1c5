//! Which cgroups a program has in each hierarchy, and their limits: its user's, then each pool's, then its own.

use std::path::Path;

use super::parents::OWN_LEAF;
use super::{Branch, Cgroup, Cgroups, Directory, PREFIX};
use crate::allocation::Limits;
use crate::users::Quota;

/// The kernel takes no higher limit.
const TASKS_MAX: u64 = 1 << 22;
/// The kernel's period is 100 ms unless it is set.
const QUOTA_US_A_MILLICORE: u64 = 100;

/// What one program is held to.
#[derive(Default)]
pub(crate) struct Terms {
    pub uid: u32,
    pub quota: Option<Quota>,
    pub pools: Vec<(u64, Limits)>,
    /// Its memory is to be counted, even if nothing limits it.
    pub is_metered: bool,
}

type Settings = Vec<(&'static str, Option<String>)>;

/// One directory, before it has a parent.
struct Level {
    name: String,
    is_shared: bool,
    settings: Settings,
}

impl Cgroups {
    /// Fails with the reason if a limit would go unenforced.
    pub fn check_can_hold_to(
        &self,
        Limits { millicores, memory_bytes }: Limits,
    ) -> Result<(), String> {
        let can_limit_cores = self.parents.offers_cpu || self.parents.legacy_cpu.is_some();
        let (what, controller) = match () {
            () if memory_bytes.is_some() && !self.can_limit_memory() => ("memory", "memory"),
            () if millicores.is_some() && !can_limit_cores => ("cores", "cpu"),
            () => return Ok(()),
        };
        Err(format!(
            "the node cannot limit its {what}, as it has no cgroup with the {controller} controller to itself"
        ))
    }

    pub(super) fn lay_out(&self, number: u64, terms: &Terms) -> Cgroup {
        let Terms { uid, quota, pools, is_metered } = terms;
        let own = |settings| Level { name: number.to_string(), is_shared: false, settings };
        let user = |settings| Level { name: format!("user-{uid}"), is_shared: true, settings };
        let pools_with = |settings: &dyn Fn(&Limits) -> Settings| {
            Vec::from_iter(pools.iter().map(|(key, limits)| Level {
                name: format!("pool-{uid}-{key:x}"),
                is_shared: true,
                settings: settings(limits),
            }))
        };
        let tasks = quota.map(|quota| quota.tasks.min(TASKS_MAX).to_string());
        let memory = quota.and_then(|quota| quota.program_bytes);
        let innermost = pools.last().map(|it| it.1).unwrap_or_default();
        let counts_memory = *is_metered || memory.or(innermost.memory_bytes).is_some();
        let cpu_quota =
            |it: &Limits| Some((u64::from(it.millicores?) * QUOTA_US_A_MILLICORE).to_string());

        let mut branches = Vec::new();
        if let Some(parent) = &self.parents.unified {
            let has_memory = counts_memory && self.parents.has_unified("memory");
            let has_cpu = innermost.millicores.is_some() && self.parents.offers_cpu;
            let control = [(has_memory, "+memory"), (has_cpu, "+cpu")];
            let control =
                control.map(|(is_on, it)| ("cgroup.subtree_control", is_on.then(|| it.into())));
            let limit_memory = |bytes: Option<u64>| {
                let bytes = bytes.filter(|_| has_memory).map(|it| it.to_string());
                vec![("memory.swap.max", bytes.as_ref().map(|_| "0".into())), ("memory.max", bytes)]
            };
            let tasks = tasks.clone().filter(|_| self.parents.has_unified("pids"));
            let user = quota.map(|_| user([&[("pids.max", tasks)], &control[..]].concat()));
            let pools = pools_with(&|it| {
                let cores = [("cpu.max", cpu_quota(it).filter(|_| has_cpu))];
                [&limit_memory(it.memory_bytes), &cores[..], &control].concat()
            });
            let levels = user.into_iter().chain(pools).chain([own(limit_memory(memory))]);
            let mut branch = self.branch(parent, true, levels);
            if has_cpu {
                branch.directories.splice(..0, enabling_cpu(parent));
            }
            branches.push(branch);
        }
        if let Some(parent) = self.parents.legacy_memory.as_ref().filter(|_| counts_memory) {
            let limit = |bytes: Option<u64>| {
                let files = ["memory.limit_in_bytes", "memory.memsw.limit_in_bytes"];
                Vec::from(files.map(|file| (file, bytes.map(|it| it.to_string()))))
            };
            let levels = pools_with(&|it| limit(it.memory_bytes)).into_iter();
            branches.push(self.branch(parent, false, levels.chain([own(limit(memory))])));
        }
        if let (Some(parent), Some(_)) = (&self.parents.legacy_cpu, innermost.millicores) {
            let levels = pools_with(&|it| vec![("cpu.cfs_quota_us", cpu_quota(it))]).into_iter();
            branches.push(self.branch(parent, false, levels.chain([own(Vec::new())])));
        }
        if let (Some(parent), Some(_)) = (&self.parents.legacy_pids, &tasks) {
            branches.push(self.branch(parent, false, [user(vec![("pids.max", tasks)])]));
        }
        Cgroup(branches)
    }

    fn branch(
        &self,
        parent: &Path,
        is_unified: bool,
        levels: impl IntoIterator<Item = Level>,
    ) -> Branch {
        let mut path = parent.to_owned();
        let nest = |Level { name, is_shared, settings }| {
            path.push(format!("{PREFIX}{}-{name}", self.node));
            let settings = settings.into_iter().filter_map(|(file, it)| Some((file.into(), it?)));
            Directory { path: path.clone(), settings: settings.collect(), is_shared }
        };
        Branch { directories: levels.into_iter().map(nest).collect(), is_unified }
    }
}

/// This waits for the first limit on cores, since the controller changes how the kernel shares them out: by cgroup,
/// and no longer by each thread's priority. The greatest weight then keeps the daemon ahead of its programs.
fn enabling_cpu(parent: &Path) -> [Directory; 2] {
    let set = |path, file: &str, value: &str| Directory {
        path,
        settings: vec![(file.into(), value.into())],
        is_shared: true,
    };
    [
        set(parent.into(), "cgroup.subtree_control", "+cpu"),
        set(parent.join(OWN_LEAF), "cpu.weight", "10000"),
    ]
}

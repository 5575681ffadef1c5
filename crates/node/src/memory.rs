//! How much memory the node and its programs have between them, and who is killed when it runs out.
//!
//! The kernel kills the process that has the most memory mapped. Files in memory count for nobody, and
//! a program may be many small processes, so left to itself the kernel would often choose the node.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use crate::cgroup;

const SCORE: &str = "/proc/self/oom_score_adj";
const SCORE_MAX: i32 = 1000;
/// A process's score is raised by so many thousandths of all the memory.
const HELPER_POINTS: i32 = 900;
const PROGRAM_POINTS: i32 = 100;

/// What a version of cgroups calls its limit, its usage, and the cache that the kernel can take back.
struct Accounts {
    controller: Option<&'static str>,
    limit: &'static str,
    usage: &'static str,
    cache: [&'static str; 2],
}

const UNIFIED: Accounts = Accounts {
    controller: None,
    limit: "memory.max",
    usage: "memory.current",
    cache: ["active_file", "inactive_file"],
};
const LEGACY: Accounts = Accounts {
    controller: Some("memory"),
    limit: "memory.limit_in_bytes",
    usage: "memory.usage_in_bytes",
    cache: ["total_active_file", "total_inactive_file"],
};

/// Has the kernel kill this child of the node, and its descendants, before the node. If this process
/// may raise its limits, as root's usually may, no user can undo that.
pub fn rank_as_helper() {
    raise_score(HELPER_POINTS);
}

/// Has the kernel kill this process before the helpers, of which it must be one or descend from one.
pub fn rank_as_program() {
    raise_score(PROGRAM_POINTS);
}

/// All that the machine has, or that the cgroups of this process allow.
pub fn total_bytes() -> io::Result<u64> {
    let limits = own_cgroups().filter_map(|(accounts, cgroup)| number(&cgroup, accounts.limit));
    Ok(limits.fold(of_the_machine("MemTotal:")?, u64::min))
}

/// What this process can take without making the kernel kill anything.
pub fn available_bytes() -> io::Result<u64> {
    let within = |bytes, (accounts, cgroup): (&Accounts, PathBuf)| {
        accounts.room_below(bytes, &cgroup).unwrap_or(bytes)
    };
    Ok(own_cgroups().fold(of_the_machine("MemAvailable:")?, within))
}

/// The room in one cgroup of either version, or `bytes` if that is less.
pub(crate) fn room_in(cgroup: &Path, bytes: u64) -> u64 {
    [UNIFIED, LEGACY].iter().find_map(|it| it.room_below(bytes, cgroup)).unwrap_or(bytes)
}

impl Accounts {
    /// The room in `cgroup`, if that is less than `bytes`.
    fn room_below(&self, bytes: u64, cgroup: &Path) -> Option<u64> {
        let unused = number(cgroup, self.limit)?.saturating_sub(number(cgroup, self.usage)?);
        // The kernel is slow to add up this table.
        let table = (unused < bytes).then(|| fs::read_to_string(cgroup.join("memory.stat")))?;
        let table = table.unwrap_or_default();
        let cache: u64 = self.cache.iter().filter_map(|name| entry(&table, name)).sum();
        Some(unused + cache).filter(|&room| room < bytes)
    }
}

/// A sandbox may forbid this, which is no reason to refuse a program.
fn raise_score(points: i32) {
    let score = fs::read_to_string(SCORE).ok().and_then(|it| it.trim().parse::<i32>().ok());
    if let Some(score) = score {
        fs::write(SCORE, (score + points).min(SCORE_MAX).to_string()).ok();
    }
}

/// Those above them too, since their limits hold as well.
fn own_cgroups() -> impl Iterator<Item = (&'static Accounts, PathBuf)> {
    let find = cgroup::own_directories();
    [&UNIFIED, &LEGACY].into_iter().flat_map(move |accounts| {
        std::iter::successors(find(accounts.controller), |it| it.parent().map(Path::to_owned))
            .take_while(|it| it.join("cgroup.procs").exists())
            .map(move |it| (accounts, it))
    })
}

fn of_the_machine(name: &str) -> io::Result<u64> {
    let kibibytes = entry(&fs::read_to_string("/proc/meminfo")?, name);
    kibibytes.map(|it| it << 10).ok_or_else(|| io::Error::other(format!("no {name} in /proc")))
}

fn number(cgroup: &Path, file: &str) -> Option<u64> {
    fs::read_to_string(cgroup.join(file)).ok()?.trim().parse().ok()
}

fn entry(table: &str, name: &str) -> Option<u64> {
    table.lines().find_map(|line| {
        let mut words = line.split_whitespace();
        words.next().filter(|&it| it == name).and(words.next())?.parse().ok()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_room_in_a_cgroup_includes_its_cache_but_not_its_files_in_memory() {
        let cgroup = tempfile::tempdir().unwrap();
        let write = |file, text| fs::write(cgroup.path().join(file), text).unwrap();
        write("memory.max", "1000\n");
        write("memory.current", "900\n");
        write("memory.stat", "anon 370\nfile 530\nshmem 500\ninactive_file 20\nactive_file 10\n");
        assert_eq!(UNIFIED.room_below(5000, cgroup.path()), Some(130));
        assert_eq!(UNIFIED.room_below(120, cgroup.path()), None);
        write("memory.max", "max\n");
        assert_eq!(UNIFIED.room_below(5000, cgroup.path()), None);
    }
}

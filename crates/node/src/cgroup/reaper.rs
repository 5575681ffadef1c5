//! The thread that empties and removes cgroups.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread;
use std::time::{Duration, Instant};

use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use tracing::warn;

use super::{Cgroup, Directory, PREFIX};

/// A cgroup cannot be removed until those that were killed in it have finished dying.
const RETRY: Duration = Duration::from_millis(20);
const PATIENCE: Duration = Duration::from_secs(30);

pub(super) fn start(parents: Vec<PathBuf>) -> Sender<Cgroup> {
    let (sender, doomed) = mpsc::channel();
    if let Err(error) = thread::Builder::new().name("cgroups".into()).spawn(move || reap(&doomed)) {
        warn!("the descendants of programs will not be killed: {error}");
    }
    thread::Builder::new().spawn(move || parents.iter().for_each(|parent| sweep(parent))).ok();
    sender
}

/// Removes what nodes that were killed have left behind.
///
/// Each try holds up the start of every program on the machine, which may have hundreds of nodes. So
/// nodes sweep one at a time, and pass over the cgroups of those that live.
fn sweep(parent: &Path) {
    let _turn = fs::File::open(parent).inspect(|directory| _ = directory.lock());
    for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
        if is_left_behind(&entry.file_name().to_string_lossy()) {
            remove_empty_children(&entry.path());
            fs::remove_dir(entry.path()).ok();
        }
    }
}

fn is_left_behind(name: &str) -> bool {
    let Some(rest) = name.strip_prefix(PREFIX) else { return false };
    let node = rest
        .split('-')
        .nth(1)
        .and_then(|pid| Pid::from_raw(pid.parse::<u32>().ok()?.try_into().ok()?));
    node.is_none_or(|pid| test_kill_process(pid) == Err(Errno::SRCH))
}

fn remove_empty_children(parent: &Path) {
    for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
        if entry.file_name().as_encoded_bytes().starts_with(PREFIX.as_bytes()) {
            remove_empty_children(&entry.path());
            fs::remove_dir(entry.path()).ok();
        }
    }
}

fn reap(doomed: &Receiver<Cgroup>) {
    let mut dying: Vec<(Cgroup, Instant)> = Vec::new();
    loop {
        match doomed.recv_timeout(if dying.is_empty() { Duration::MAX } else { RETRY }) {
            Ok(cgroup) => dying.push((cgroup, Instant::now())),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        dying.extend(doomed.try_iter().map(|cgroup| (cgroup, Instant::now())));
        dying.retain(|(cgroup, since)| {
            let left = cgroup.directories().filter(|it| !kill_and_remove(it)).last();
            if let Some(directory) = left.filter(|_| since.elapsed() > PATIENCE) {
                warn!("the processes in {} do not die when killed", directory.path.display());
                return false;
            }
            left.is_some()
        });
    }
}

/// Says whether that is done. A user's cgroup goes only if nothing else is in it.
fn kill_and_remove(Directory { path: directory, is_shared, .. }: &Directory) -> bool {
    if *is_shared {
        fs::remove_dir(directory).ok();
        return true;
    }
    // Only the unified hierarchy has this file, since Linux 5.14.
    if fs::write(directory.join("cgroup.kill"), "1").is_err() {
        let members = fs::read_to_string(directory.join("cgroup.procs")).unwrap_or_default();
        let pids = members.lines().filter_map(|line| Pid::from_raw(line.parse().ok()?));
        pids.for_each(|pid| _ = kill_process(pid, Signal::KILL));
    }
    !fs::remove_dir(directory).is_err_and(|error| error.kind() == ErrorKind::ResourceBusy)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sweep_removes_only_what_dead_nodes_have_left() {
        let parent = tempfile::tempdir().unwrap();
        let [living, dead] =
            [std::process::id(), i32::MAX as u32].map(|pid| format!("{PREFIX}ab-{pid}-1"));
        let paths = [&living, &dead, "another's"].map(|name| parent.path().join(name));
        paths.iter().for_each(|path| fs::create_dir(path).unwrap());
        sweep(parent.path());
        assert_eq!(paths.map(|path| path.exists()), [true, false, true]);
    }
}

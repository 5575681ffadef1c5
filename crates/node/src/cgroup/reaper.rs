//! The thread that empties and removes cgroups.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use tracing::warn;

use super::{Cgroup, Directory, PREFIX};

/// A cgroup cannot be removed until those that were killed in it have finished dying.
const RETRY: Duration = Duration::from_millis(20);
const PATIENCE: Duration = Duration::from_secs(30);

pub(super) fn start(parents: Vec<PathBuf>) -> Sender<Cgroup> {
    let (sender, doomed) = mpsc::channel();
    let work = move || {
        parents.iter().for_each(|parent| remove_empty_children(parent));
        reap(&doomed);
    };
    if let Err(error) = thread::Builder::new().name("cgroups".into()).spawn(work) {
        warn!("the descendants of programs will not be killed: {error}");
    }
    sender
}

/// A node that was killed leaves its cgroups behind.
fn remove_empty_children(parent: &Path) {
    for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
        if entry.file_name().as_encoded_bytes().starts_with(PREFIX.as_bytes()) {
            remove_empty_children(&entry.path());
            // See `Cgroup::keep`.
            if let Ok(directory) = fs::File::open(entry.path())
                && directory.try_lock().is_ok()
            {
                fs::remove_dir(entry.path()).ok();
            }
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
    fn a_sweep_leaves_an_empty_cgroup_whose_charges_are_yet_to_be_read() {
        let parent = tempfile::tempdir().unwrap();
        let [kept, left] =
            ["pool/driftline-1", "2"].map(|it| parent.path().join(format!("{PREFIX}{it}")));
        [&kept, &left].iter().for_each(|it| fs::create_dir_all(it).unwrap());
        let lock = fs::File::open(&kept).unwrap();
        lock.lock_shared().unwrap();
        remove_empty_children(parent.path());
        assert_eq!((kept.exists(), left.exists()), (true, false));
    }
}

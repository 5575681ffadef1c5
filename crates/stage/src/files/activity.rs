//! Gathering what a program does to its caller's files. It is reported whenever the node renews the lease,
//! before the program leaves or its exit is told, and when the client asks.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io, mem};

use super::fanotify::mark;
use super::fifo_waits::FifoWaits;
use super::file_calls::FileCalls;
use super::file_log::{self, FileLog};
use super::mask::Mask;
use super::reads::Reads;
use super::scratch::Scratch;
use super::sight::Sight;
use super::stdin_file::Stdin;
use crate::moving::holdings::field;
use crate::protocol::leash::FromWarden;
use crate::supervisor::Warden;
use crate::{Activity, Change, OutputFile, Plan};

/// A process that waits for a disk stops only afterwards.
const STOP_PATIENCE: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct Observer {
    /// If its writes are followed.
    pub file_calls: Option<FileCalls>,
    /// The stage is on its caller's node, so every file there is the caller's.
    is_anchored: bool,
    log: Option<FileLog>,
    fifo_waits: Option<FifoWaits>,
    /// Those that this machine has.
    outputs: Vec<OutputFile>,
    output_uses: Option<Reads>,
    /// A write may return before its bytes show in those: another stage or another machine's cache lies between.
    are_outputs_late: bool,
    /// The program has made no write to its streams on this node.
    awaits_first_write: bool,
    /// Nor has it on any other, so it finds in the `outputs` what it would under a shell.
    are_outputs_current: bool,
    /// The files that it had open, or was about to change, at the last report.
    unfinished: Vec<(PathBuf, Change)>,
    reported_offset: Option<u64>,
    /// What the next report is to have besides.
    pending: Activity,
}

impl Observer {
    /// The environment may come from another stage.
    pub fn set_variables(&self, environment: &mut Vec<(OsString, OsString)>) {
        environment.retain(|(name, _)| !name.as_bytes().starts_with(file_log::VARIABLE.as_bytes()));
        let unwatched = self.outputs.iter().filter(|_| self.output_uses.is_none());
        let names = Vec::from_iter(unwatched.filter_map(|it| Path::new(&it.path).file_name()));
        environment.extend(self.log.iter().flat_map(|log| log.variables(&names)));
    }
}

impl Warden {
    /// Must come before the program starts or arrives.
    pub(crate) fn observe(&mut self, plan: &Plan, is_arrival: bool) -> io::Result<()> {
        // Without a pid namespace the kernel's reports would not tell the program from other processes.
        let (wanted, scratch) = (&plan.observe, self.scratch.as_ref());
        let is_here = |it: &&OutputFile| is_inode(it.path.as_ref(), it.inode);
        let outputs: Vec<_> = self
            .user
            .with_file_rights(|| wanted.output_files.iter().filter(is_here).cloned().collect());
        let needs_log = !outputs.is_empty();
        let log = scratch.filter(|_| needs_log).map(Scratch::file_log);
        let sight = Sight::new(plan, &self.paths)?;
        let is_remote =
            |file: &OutputFile| sight.iter().any(|it| !it.is_callers(file.path.as_ref()));
        self.observer = Observer {
            file_calls: wanted.writes.then(FileCalls::default),
            is_anchored: plan.anchor(&self.paths).is_some(),
            log: log.map(FileLog::mount).transpose()?,
            fifo_waits: scratch.and(sight.as_ref()).and_then(FifoWaits::new),
            are_outputs_late: plan.place_in_pipeline.is_some() || outputs.iter().any(is_remote),
            output_uses: scratch.and_then(|_| self.watch_outputs(&outputs)),
            outputs,
            awaits_first_write: wanted.from_first_write,
            are_outputs_current: wanted.from_first_write && !is_arrival,
            unfinished: Vec::new(),
            reported_offset: None,
            pending: Activity::default(),
        };
        Ok(())
    }

    /// A thread is in a write. If the program has an output's file open, as in `grep x f >>f`, it may read on.
    /// One that has reached the end, as in `wc -l f >>f`, could read only this write's bytes, which is heard.
    pub(crate) fn before_write(&mut self) -> io::Result<()> {
        if !mem::take(&mut self.observer.awaits_first_write) {
            return Ok(());
        }
        self.report_activity()?;
        self.observer.are_outputs_current = false;
        let Observer { outputs, output_uses, are_outputs_late, pending, .. } = &mut self.observer;
        let hears_more = output_uses.is_some() && !*are_outputs_late;
        let mut look = |link: PathBuf| {
            let path = fs::read_link(&link).unwrap_or_default();
            let may_read = |it: &&OutputFile| path == it.path && !(hears_more && is_at_end(&link));
            pending.used_outputs.extend(outputs.iter().filter(may_read).map(|it| it.number));
        };
        self.user.with_file_rights(|| {
            self.cell.visit_processes(|pid| open_links(pid, libc::S_IRUSR).for_each(&mut look));
        });
        Ok(())
    }

    /// Answers the client, which may have just stopped the program.
    pub(crate) fn inspect(&mut self) -> io::Result<()> {
        // A call that waits heeds no stop, and would make its change after this report, which names its file.
        self.on_announced(u64::MAX);
        if self.cell.has_namespaces() && self.root.is_some_and(|root| !root.exited) {
            self.wait_until(STOP_PATIENCE, |it| {
                let threads = it.cell.living_threads()?;
                Ok(threads.iter().all(|thread| matches!(thread.state(), Some('T' | 't'))))
            })?;
        }
        self.observer.pending.inspections += 1;
        self.report_activity()
    }

    /// The first process has ended with this status.
    pub(crate) fn report_exit(&mut self, status: u8, is_killed: bool) -> io::Result<()> {
        self.report_activity()?;
        self.observer.file_calls = None;
        let holds_stdin_file = matches!(self.stdin, Stdin::Open(_));
        let has_left_input = self.plumbing.let_go_of_unread_input().is_some_and(|pipe| {
            // That the pipe has a reader shows nothing, since a move opens it to copy its bytes.
            let (is_it, mut is_held) = (|it: PathBuf| it == *pipe, false);
            self.cell.visit_processes(|pid| {
                is_held |= open_links(pid, libc::S_IRUSR).flat_map(fs::read_link).any(is_it);
            });
            !is_held
        });
        self.tell(&FromWarden::Exited { status, is_killed, holds_stdin_file, has_left_input })
    }

    pub(crate) fn report_activity(&mut self) -> io::Result<()> {
        let mut activity = Activity::default();
        // An offset is final only if it is read after the last holder has gone.
        let is_stdin_over = self.is_stdin_file_abandoned();
        // While a program arrives, the only processes are CRIU's.
        if self.root.is_some() {
            activity.merge(self.gather_activity()?);
        }
        activity.merge(mem::take(&mut self.observer.pending));
        if activity != Activity::default() {
            self.tell(&FromWarden::Activity(activity))?;
        }
        if is_stdin_over {
            self.stdin = Stdin::NoFile;
            self.tell(&FromWarden::StdinFileClosed)?;
        }
        Ok(())
    }

    fn is_stdin_file_abandoned(&self) -> bool {
        if !matches!(self.stdin, Stdin::Open(_)) || self.root.is_none_or(|root| !root.exited) {
            return false;
        }
        let mut is_held = false;
        self.cell.visit_processes(|pid| is_held |= self.stdin.is_held_by(pid));
        !is_held
    }

    fn gather_activity(&mut self) -> io::Result<Activity> {
        let (mut activity, observer) = (Activity::default(), &mut self.observer);
        let offset = self.stdin.offset();
        activity.stdin_offset = offset.filter(|&it| observer.reported_offset.replace(it) != offset);
        let mut used = BTreeSet::new();
        observer.output_uses.iter_mut().try_for_each(|it| it.take(|path| _ = used.insert(path)))?;
        used.extend(observer.log.iter().flat_map(FileLog::take));
        // The log lacks the programs that the preloaded library does not reach.
        if observer.output_uses.is_none() && !observer.outputs.is_empty() {
            let is_output = |path: &PathBuf| observer.outputs.iter().any(|it| *path == it.path);
            let look =
                |pid| used.extend(open_files(pid, libc::S_IRUSR | libc::S_IWUSR).filter(is_output));
            self.user.with_file_rights(|| self.cell.visit_processes(look));
        }
        activity.denials = self.mask.as_mut().map(Mask::take).transpose()?.unwrap_or_default();
        if let Some(waits) = &mut observer.fifo_waits {
            let threads = self.cell.threads()?.map(|it| it.1);
            activity.unmet_fifo = waits.look(threads, &self.user).map(Into::into);
            activity.unmet_fifo.iter().for_each(|_| self.cell.kill_program());
        }
        for path in used.into_iter().filter(|_| !observer.are_outputs_current) {
            let is_it = |it: &&OutputFile| self.user.with_file_rights(|| is_inode(&path, it.inode));
            activity.used_outputs.extend(observer.outputs.iter().filter(is_it).map(|it| it.number));
        }
        activity.is_partial = observer.file_calls.as_ref().is_some_and(|it| it.is_partial);
        activity.written = self.gather_writes();
        Ok(activity)
    }

    /// For a program that has arrived, and may write and close those before the first report.
    pub(crate) fn note_open_files(&mut self) {
        self.observer.pending.written = self.gather_writes();
    }

    /// No write through a descriptor is heard, so a file counts for as long as it is open.
    fn gather_writes(&mut self) -> Vec<(OsString, Change)> {
        let Some(calls) = &mut self.observer.file_calls else { return Vec::new() };
        let mut begun = calls.take();
        // The user must not learn what a set-user-ID program has open.
        self.user.with_file_rights(|| {
            self.cell.visit_processes(|pid| {
                begun.extend(open_files(pid, libc::S_IWUSR).map(|path| (path, Change::Modified)));
            });
        });
        let all =
            mem::replace(&mut self.observer.unfinished, begun.clone()).into_iter().chain(begun);
        let mut seen = BTreeSet::new();
        let written = all.filter(|(path, _)| self.is_callers(path) && seen.insert(path.clone()));
        written.map(|(path, change)| (path.into(), change)).collect()
    }

    pub(crate) fn is_callers(&self, path: &Path) -> bool {
        (self.observer.is_anchored || self.paths.is_shared(path))
            && !self.scratch.iter().any(|it| it.has(path))
    }

    /// `None` if there are none, or this node is not root.
    fn watch_outputs(&self, outputs: &[OutputFile]) -> Option<Reads> {
        let group = outputs.first().and_then(|_| self.user.on_account(Reads::open).ok())?;
        for output in outputs {
            let events = libc::FAN_ACCESS | libc::FAN_MODIFY;
            self.user
                .with_file_rights(|| mark(&group.events, output.path.as_ref(), 0, events))
                .ok()?;
        }
        Some(group)
    }
}

fn is_inode(path: &Path, inode: u64) -> bool {
    path.metadata().is_ok_and(|found| found.is_file() && found.ino() == inode)
}

/// For a link in `/proc/PID/fd`.
fn is_at_end(link: &Path) -> bool {
    let info = fs::read_to_string(link.to_string_lossy().replace("/fd/", "/fdinfo/"));
    let offset = info.ok().and_then(|it| field(&it, "pos:")?.parse().ok());
    link.metadata().is_ok_and(|it| offset == Some(it.len()))
}

fn open_files(pid: i32, mode: u32) -> impl Iterator<Item = PathBuf> {
    open_links(pid, mode).flat_map(fs::read_link).filter(|path| path.is_absolute())
}

fn open_links(pid: i32, mode: u32) -> impl Iterator<Item = PathBuf> {
    let links = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    // The mode of such a link is that in which the file was opened.
    let wanted = links.filter(move |it| it.metadata().is_ok_and(|it| it.mode() & mode != 0));
    wanted.map(|link| link.path())
}

//! Handing over what a program leaves in its own `TMPDIR`. `hosted/leftovers.rs` says when.
//!
//! Once its last process has ended, all of that goes to the client, a piece at a time. Until then a file may be
//! one that is yet to be removed, so only the small ones are sent, for the caller's next command. Those that
//! have changed are sent again in the end.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, Metadata, Permissions};
use std::io::{self, Read};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::{ChildStdout, Stdio};

use rustix::process::Pid;
use rustix::thread::CapabilitySet;

use super::{Warden, open_files};
use crate::leash::{FromWarden, StillOwed};
use crate::{NameUse, Piece, Plan, TemporaryNames, fingerprint};

/// The node holds a report outside any quota.
const PIECE_BYTES: usize = 1 << 20;
const EARLY_BYTES_MAX: u64 = 1 << 20;
const MODES_MAX: usize = 256;

#[derive(Default)]
pub(super) struct Leftovers {
    /// Nobody is there to take them.
    is_job: bool,
    /// Each with its fingerprint.
    reported: BTreeMap<OsString, u64>,
    packer: Option<Packer>,
}

struct Packer {
    tar: Pid,
    archive: ChildStdout,
    modes: Vec<(OsString, u32)>,
    /// After this archive.
    owed: StillOwed,
    /// Files may change while they are read.
    is_early: bool,
}

impl Leftovers {
    pub fn new(plan: &Plan) -> Self {
        Self { is_job: plan.job.is_some(), ..Self::default() }
    }
}

impl Warden {
    /// For when the first process has ended. A job that was killed had no time to clean up, and its status says enough.
    pub(super) fn may_leave_files(&mut self, status: u8) -> io::Result<bool> {
        let Some(mut report) = self.lookups.as_ref().map(|it| it.blank()) else { return Ok(false) };
        report.names.extend(self.left_names()?.into_iter().map(|it| (it, NameUse::Made)));
        let (is_asked_for, has_files) = (report.is_asked_for, !report.names.is_empty());
        TemporaryNames::merge(
            &mut self.observer.pending.temporary_names,
            has_files.then_some(report),
        );
        let is_excused = self.observer.leftovers.is_job && crate::fatal_signal(status).is_some();
        Ok(!is_asked_for
            && !is_excused
            && (has_files || self.cell.has_child_besides(|it| self.tools.contains_key(it))?))
    }

    pub(in crate::warden) fn hand_over(&mut self, is_last: bool) -> io::Result<()> {
        let Some(mut report) = self.lookups.as_ref().map(|it| it.blank()) else {
            return self.tell(&FromWarden::HandedOver(StillOwed::Nothing));
        };
        let owed = match self.observer.leftovers.packer.take() {
            Some(packer) => self.pack_piece(packer, &mut report)?,
            None => self.begin_archive(&mut report, is_last)?,
        };
        TemporaryNames::merge(&mut self.observer.pending.temporary_names, Some(report));
        self.report_activity()?;
        self.tell(&FromWarden::HandedOver(owed))
    }

    fn left_names(&self) -> io::Result<Vec<OsString>> {
        let (tmpdir, Leftovers { is_job, reported, .. }) =
            (self.tmpdir()?, &self.observer.leftovers);
        let entries = fs::read_dir(&tmpdir).into_iter().flatten().flatten();
        let is_due_again = |name: &OsString, was: u64| {
            self.is_empty
                && !is_job
                && self.user.with_file_rights(|| fingerprint(&tmpdir.join(name))) != was
        };
        let is_new = |name: &OsString| {
            reported.get(name).is_none_or(|&was| is_due_again(name, was))
                && !TemporaryNames::is_a_cache(name, self.user.warrant.owner.uid)
        };
        Ok(entries.map(|it| it.file_name()).filter(is_new).collect())
    }

    fn begin_archive(
        &mut self,
        report: &mut TemporaryNames,
        is_last: bool,
    ) -> io::Result<StillOwed> {
        let (tmpdir, is_job) = (self.tmpdir()?, self.observer.leftovers.is_job);
        let mut open = Vec::new();
        if is_job {
            let look = |pid| open.extend(open_files(pid, libc::S_IRUSR | libc::S_IWUSR));
            self.user.with_file_rights(|| self.cell.visit_processes(look));
        }
        // A job does not wait for a daemon, whose open files are its own affair.
        let is_due = |name: &OsString| match is_job {
            _ if self.is_empty => true,
            true => is_last && !open.iter().any(|it| it.starts_with(tmpdir.join(name))),
            false => self.user.with_file_rights(|| is_small(&tmpdir.join(name))),
        };
        let (due, later): (Vec<_>, Vec<_>) = self.left_names()?.into_iter().partition(is_due);
        let owed = if self.is_empty || is_job { StillOwed::Nothing } else { StillOwed::AtTheEnd };
        report.names.extend(later.into_iter().map(|it| (it, NameUse::Made)));
        report.names.extend(due.iter().map(|it| (it.clone(), NameUse::Left)));
        let sent = due.iter().map(|it| (it.clone(), fingerprint(&tmpdir.join(it))));
        self.user.with_file_rights(|| self.observer.leftovers.reported.extend(sent));
        if due.is_empty() || is_job {
            return Ok(owed);
        }
        let packer = self.start_packer(&due, owed)?;
        self.pack_piece(packer, report)
    }

    fn start_packer(&mut self, names: &[OsString], owed: StillOwed) -> io::Result<Packer> {
        let (tmpdir, mut modes, is_early) = (self.tmpdir()?, Vec::new(), !self.is_empty);
        if !is_early {
            self.user.with_file_rights(|| make_readable(&tmpdir, names, &mut modes));
        }
        let mut tar = self.user.tool("tar", CapabilitySet::empty());
        tar.args(["--file=-", "--numeric-owner", "--xattrs", "--directory"]).arg(tmpdir);
        tar.args(["--create", "--format=posix", "--sparse", "--blocking-factor=1", "--no-unquote"]);
        // A file may be removed meanwhile, and `is_small` has seen that the others can be read.
        tar.args(is_early.then_some("--ignore-failed-read"));
        let mut tar = self.spawn(
            tar.args(names.iter().map(|it| Path::new(".").join(it))).stdout(Stdio::piped()),
        )?;
        Ok(Packer {
            tar: Pid::from_child(&tar),
            archive: tar.stdout.take().expect("it is piped"),
            modes,
            owed,
            is_early,
        })
    }

    fn pack_piece(
        &mut self,
        mut packer: Packer,
        report: &mut TemporaryNames,
    ) -> io::Result<StillOwed> {
        let mut bytes = Vec::new();
        let size = (&mut packer.archive).take(PIECE_BYTES as u64).read_to_end(&mut bytes)?;
        report.leftovers.push(Piece::Bytes(bytes.into()));
        if size == PIECE_BYTES {
            self.observer.leftovers.packer = Some(packer);
            return Ok(StillOwed::More);
        }
        while self.has_succeeded(packer.tar).is_none() {
            self.watch(&[], None)?;
        }
        let status = self.tools[&packer.tar].and_then(|it| it.exit_status());
        // With 1 it says that a file has changed.
        let is_whole = status == Some(0) || packer.is_early && status == Some(1);
        report.leftovers.push(if is_whole { Piece::End(packer.modes) } else { Piece::Failed });
        Ok(packer.owed)
    }
}

/// With all that is in it, and only if that can be read.
fn is_small(top: &Path) -> bool {
    let (mut paths, mut bytes) = (vec![top.to_owned()], 0);
    while let Some(path) = paths.pop() {
        let Ok(found) = path.symlink_metadata() else { continue };
        bytes += found.blocks() * 512;
        if bytes > EARLY_BYTES_MAX || found.mode() & needed_mode(&found) != needed_mode(&found) {
            return false;
        }
        let entries = found.is_dir().then(|| fs::read_dir(path)).into_iter().flatten();
        paths.extend(entries.flatten().flatten().map(|it| it.path()));
    }
    true
}

fn needed_mode(found: &Metadata) -> u32 {
    if found.is_dir() { 0o500 } else { 0o400 }
}

/// `tar` fails for whatever this misses.
fn make_readable(top: &Path, names: &[OsString], modes: &mut Vec<(OsString, u32)>) {
    let mut paths = Vec::from_iter(names.iter().map(PathBuf::from));
    while let Some(path) = paths.pop().filter(|_| modes.len() < MODES_MAX) {
        let whole = top.join(&path);
        let Ok(found) = whole.symlink_metadata() else { continue };
        let needed = needed_mode(&found);
        if found.mode() & needed != needed {
            fs::set_permissions(&whole, Permissions::from_mode(found.mode() | needed)).ok();
            modes.push((path.clone().into(), found.mode()));
        }
        let entries = found.is_dir().then(|| fs::read_dir(whole)).into_iter().flatten();
        paths.extend(entries.flatten().flatten().map(|it| path.join(it.file_name())));
    }
}

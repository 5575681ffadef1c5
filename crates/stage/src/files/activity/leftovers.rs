//! Handing over what a program leaves in its own `TMPDIR`. `hosted/leftovers.rs` says when.
//!
//! Each round sends what has changed since the last: first its [`Manifest`], and then an archive, a piece at a time.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs;
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::process::{ChildStdout, Stdio};

use bytes::Bytes;
use rustix::process::Pid;
use rustix::thread::CapabilitySet;

use super::open_files;
use super::sent_files::SentFiles;
use crate::protocol::leash::{FromWarden, StillOwed, file_of};
use crate::supervisor::Warden;
use crate::{Manifest, NameUse, Piece, Plan, TemporaryNames};

/// The node holds a report outside any quota.
const PIECE_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Leftovers {
    /// Nobody is there to take them.
    pub is_job: bool,
    /// The first round waits for the names, on which the status depends.
    has_begun: bool,
    /// The node may ask once more, if it has heard late that the last process has ended.
    has_had_last: bool,
    sent: SentFiles,
    packer: Option<Packer>,
}

struct Packer {
    manifest: Manifest,
    /// The rest of that, encoded.
    unsent: Bytes,
    tar: Pid,
    archive: ChildStdout,
    /// Otherwise files may change while they are read.
    is_last: bool,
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
        let (names, is_job) = (self.left_names()?, self.observer.leftovers.is_job);
        let (is_asked_for, has_files) = (report.is_asked_for, !names.is_empty());
        // Any other client has them from the manifest.
        if has_files && (is_asked_for || is_job) {
            report.names.extend(names.into_iter().map(|it| (it, NameUse::Made)));
            TemporaryNames::merge(&mut self.observer.pending.temporary_names, Some(report));
        }
        let is_excused = is_job && crate::fatal_signal(status).is_some();
        Ok(!is_asked_for
            && !is_excused
            && (self.cell.has_child_besides(|it| self.tools.contains_key(it))?
                || self.has_unreported_names()
                || !self.left_names()?.is_empty()))
    }

    pub(crate) fn hand_over(&mut self, is_last: bool) -> io::Result<()> {
        let Some(blank) = self.lookups.as_ref().map(|it| it.blank()) else {
            return self.tell(&FromWarden::HandedOver(StillOwed::Nothing));
        };
        let mut report = blank.clone();
        let owed = match self.observer.leftovers.packer.take() {
            Some(packer) => self.pack_piece(packer, &mut report)?,
            None if self.observer.leftovers.is_job => self.name_a_jobs(&mut report, is_last)?,
            None if self.has_unreported_names()
                && (self.is_empty || !self.observer.leftovers.has_begun) =>
            {
                StillOwed::More
            }
            None => self.begin_round(&mut report)?,
        };
        let report = Some(report).filter(|it| *it != blank);
        TemporaryNames::merge(&mut self.observer.pending.temporary_names, report);
        self.report_activity()?;
        self.tell(&FromWarden::HandedOver(owed))
    }

    fn has_unreported_names(&self) -> bool {
        self.lookups.as_ref().is_some_and(|it| it.is_behind)
    }

    fn left_names(&self) -> io::Result<BTreeSet<OsString>> {
        let entries = fs::read_dir(self.tmpdir()?).into_iter().flatten().flatten();
        let uid = self.user.warrant.owner.uid;
        Ok(entries
            .map(|it| it.file_name())
            .filter(|it| !TemporaryNames::is_a_cache(it, uid))
            .collect())
    }

    /// A job does not wait for a daemon, whose open files are its own affair.
    fn name_a_jobs(&self, report: &mut TemporaryNames, is_last: bool) -> io::Result<StillOwed> {
        let (tmpdir, mut open) = (self.tmpdir()?, Vec::new());
        let look = |pid| open.extend(open_files(pid, libc::S_IRUSR | libc::S_IWUSR));
        self.user.with_file_rights(|| self.cell.visit_processes(look));
        for name in self.left_names()? {
            let is_open = open.iter().any(|it| it.starts_with(tmpdir.join(&name)));
            report
                .names
                .insert((name, if is_last && !is_open { NameUse::Left } else { NameUse::Made }));
        }
        Ok(StillOwed::Nothing)
    }

    fn begin_round(&mut self, report: &mut TemporaryNames) -> io::Result<StillOwed> {
        let (tmpdir, is_last, uid) = (self.tmpdir()?, self.is_empty, self.user.warrant.owner.uid);
        self.observer.leftovers.has_begun = true;
        if std::mem::replace(&mut self.observer.leftovers.has_had_last, is_last) {
            return Ok(StillOwed::Nothing);
        }
        let sent = &mut self.observer.leftovers.sent;
        let manifest = self.user.with_file_rights(|| sent.catch_up(&tmpdir, uid, is_last));
        if manifest.changed.is_empty() && manifest.removed.is_empty() {
            return Ok(owed_after(is_last));
        }
        let names = manifest.changed.iter().map(|it| [b"./", it.path.as_bytes(), b"\0"].concat());
        let mut tar = self.user.tool("tar", CapabilitySet::empty());
        tar.args(["--file=-", "--numeric-owner", "--xattrs", "--directory"]).arg(tmpdir);
        tar.args(["--create", "--format=posix", "--sparse", "--blocking-factor=1", "--no-unquote"]);
        tar.args(["--no-recursion", "--null", "--files-from=-"]);
        tar.stdin(file_of(&Vec::from_iter(names.flatten()))?).stdout(Stdio::piped());
        let mut tar = self.spawn(&mut tar)?;
        let packer = Packer {
            unsent: postcard::to_stdvec(&manifest).map_err(io::Error::other)?.into(),
            manifest,
            tar: Pid::from_child(&tar),
            archive: tar.stdout.take().expect("it is piped"),
            is_last,
        };
        self.pack_piece(packer, report)
    }

    fn pack_piece(
        &mut self,
        mut packer: Packer,
        report: &mut TemporaryNames,
    ) -> io::Result<StillOwed> {
        if let Some(piece) = packer.next_piece()? {
            report.leftovers.push(piece);
            self.observer.leftovers.packer = Some(packer);
            return Ok(StillOwed::More);
        }
        while self.has_succeeded(packer.tar).is_none() {
            self.watch(&[], None)?;
        }
        let status = self.tools.remove(&packer.tar).flatten().and_then(|it| it.exit_status());
        // With 1 it says that a file has changed, which the next round sees. With 2 one may have been away for a moment.
        if !matches!(status, Some(0 | 1)) {
            self.observer.leftovers.sent.doubt(&packer.manifest);
        }
        let is_whole = status.is_some_and(|it| it == 0 || !packer.is_last);
        report.leftovers.push(Piece::End { is_whole });
        Ok(owed_after(packer.is_last))
    }
}

impl Packer {
    fn next_piece(&mut self) -> io::Result<Option<Piece>> {
        if !self.unsent.is_empty() {
            let size = self.unsent.len().min(PIECE_BYTES);
            return Ok(Some(Piece::Manifest(self.unsent.split_to(size))));
        }
        let mut bytes = Vec::new();
        let size = (&mut self.archive).take(PIECE_BYTES as u64).read_to_end(&mut bytes)?;
        Ok((size > 0).then(|| Piece::Archive(bytes.into())))
    }
}

fn owed_after(is_last: bool) -> StillOwed {
    if is_last { StillOwed::Nothing } else { StillOwed::Changes }
}

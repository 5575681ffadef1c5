//! The checks and readings of a move whose results only a call of the program's can change.
//!
//! A move by a twin makes them while the program runs, and again in the last stop only if it has made such a call.
//! What a harmless call or an outsider can change, such as a counter, a priority or a file's name, the twin reads in
//! the last stop. So a move that goes on by CRIU must make them again.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use super::holdings::{Holdings, Rules};
use super::settings::Settings;
use super::{landlock, uncarried};
use crate::files::scratch::Scratch;
use crate::files::writes::Writes;
use crate::supervisor::Warden;

/// How long a move waits for the news of what was written before it. The stage's signals wait with it.
const WRITES_PATIENCE: Duration = Duration::from_secs(4);

pub(crate) struct Inspection {
    pub holdings: Holdings,
    pub settings: Settings,
    /// See `Tree`.
    pub copies: BTreeMap<OsString, u64>,
    pub read: BTreeMap<OsString, u64>,
}

impl Warden {
    /// Both parts. The program must be held.
    pub(crate) fn inspect_whole(&mut self) -> io::Result<Inspection> {
        self.inspect_held().and_then(|it| self.inspect_rest(it))
    }

    /// The first part, for which the program must be held.
    pub(crate) fn inspect_held(&mut self) -> io::Result<(Holdings, Settings)> {
        let holdings =
            self.holding_rules(&self.plumbing.names(), true).check(self.cell.processes()?)?;
        self.threads.check_steerable()?;
        landlock::check(&mut self.threads, &self.user)?;
        Ok((holdings, Settings::of(&mut self.threads)?))
    }

    /// The rest. The program may run meanwhile unless `Holdings::need_it_held`, but this may then fail by chance.
    pub(crate) fn inspect_rest(
        &mut self,
        (mut holdings, settings): (Holdings, Settings),
    ) -> io::Result<Inspection> {
        holdings.uses_tmpdir |= self.scratch.as_ref().map_or(Ok(false), Scratch::has_files)?;
        let (threads, locks) = (Vec::from_iter(self.cell.threads()?), self.nodes_proc.locks());
        let streams = self.plumbing.names();
        uncarried::check(
            &self.holding_rules(&streams, false),
            &mut holdings,
            &threads,
            &self.mounts,
            &locks,
        )?;
        let holdings = self.check_files(holdings)?;
        let [copies, read] = self
            .compared_files(&holdings)
            .map(|paths| self.digests.of(paths.iter().map(PathBuf::as_path), &self.user));
        Ok(Inspection { holdings, settings, copies, read })
    }

    /// Those of `Tree::copies` and `Tree::read`.
    pub(crate) fn compared_files(&self, holdings: &Holdings) -> [Vec<PathBuf>; 2] {
        let copies = holdings.copies.iter().filter(|it| !it.is_dir());
        [copies.cloned().collect(), self.local_reads().map(PathBuf::from).collect()]
    }

    /// Finds most of what a move would harm, in a program that runs.
    pub(crate) fn glance(&mut self) -> io::Result<Holdings> {
        let holdings = self.read_processes(|it| {
            it.holding_rules(&it.plumbing.names(), false).check(it.cell.processes()?)
        })?;
        self.check_files(holdings)
    }

    fn holding_rules<'a>(&'a self, streams: &'a [String], is_held: bool) -> Rules<'a> {
        Rules {
            paths: &self.paths,
            scratch: self.scratch.as_ref(),
            directory: &self.directory,
            streams,
            handed_over: &self.handed_over,
            user: &self.user,
            shared_memory: &self.shared_memory,
            is_held,
        }
    }

    fn check_files(&mut self, mut holdings: Holdings) -> io::Result<Holdings> {
        self.check_writes(self.threads.is_holding())?;
        holdings.memory_bytes += self.scratch.as_ref().map_or(Ok(0), |it| it.used_bytes())?;
        Ok(holdings)
    }

    fn check_writes(&mut self, is_held: bool) -> io::Result<()> {
        self.writes.iter_mut().try_for_each(|writes| writes.fence(is_held))?;
        let is_heard = |it: &mut Self| Ok(!it.writes.as_ref().is_some_and(Writes::awaits_fence));
        if !self.wait_until(WRITES_PATIENCE, is_heard)? {
            return Err(io::Error::other(
                "this node cannot tell yet which files it has written, as local files are being made, \
                 renamed or removed faster than that can be followed; try again once that has eased",
            ));
        }
        self.writes.iter().try_for_each(|writes| writes.check(&self.user))
    }

    /// The directories around its start are left out, as it might as well have started on any node.
    fn local_reads(&self) -> impl Iterator<Item = &Path> {
        let read = self.writes.iter().flat_map(|writes| &writes.read);
        read.map(PathBuf::as_path).filter(|path| !self.directory.starts_with(path))
    }
}

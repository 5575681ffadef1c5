//! The checks and readings of a move whose results only a call of the program's can change.
//!
//! A move by a twin makes them while the program runs, and again in the last stop only if it has made such a call.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use super::holdings::{Holdings, Rules};
use super::scratch::Scratch;
use super::writes::Writes;
use super::{Settings, Warden, landlock, uncarried};

/// How long a move waits for the news of what was written before it. The stage's signals wait with it.
const WRITES_PATIENCE: Duration = Duration::from_secs(4);

pub(super) struct Inspection {
    pub holdings: Holdings,
    pub settings: Settings,
    /// See `Tree`.
    pub copies: BTreeMap<OsString, u64>,
    pub read: BTreeMap<OsString, u64>,
}

impl Warden {
    /// The part that needs the program held.
    pub(super) fn question_threads(&mut self) -> io::Result<Settings> {
        self.threads.check_steerable()?;
        landlock::check(&mut self.threads, &self.user)?;
        Settings::of(&mut self.threads)
    }

    /// The program must be held, unless its `settings` are known.
    pub(super) fn inspect_all(&mut self, settings: Option<Settings>) -> io::Result<Inspection> {
        let holdings = self.check(true)?;
        let settings = settings.map_or_else(|| self.question_threads(), Ok)?;
        let [copies, read] = self
            .compared_files(&holdings)
            .map(|paths| self.digests.of(paths.iter().map(PathBuf::as_path), &self.user));
        Ok(Inspection { holdings, settings, copies, read })
    }

    /// Those of `Tree::copies` and `Tree::read`.
    pub(super) fn compared_files(&self, holdings: &Holdings) -> [Vec<PathBuf>; 2] {
        let copies = holdings.copies.iter().filter(|it| !it.is_dir());
        [copies.cloned().collect(), self.local_reads().map(PathBuf::from).collect()]
    }

    /// Fails if a move would harm the program. A thorough check may also fail for a process that is just starting.
    pub(super) fn check(&mut self, is_thorough: bool) -> io::Result<Holdings> {
        let rules = Rules {
            paths: &self.paths,
            scratch: self.scratch.as_ref().map(|it| it.path()),
            directory: &self.directory,
            streams: &self.plumbing.names(),
            handed_over: &self.handed_over,
            user: &self.user,
            shared_memory: &self.shared_memory,
        };
        let mut holdings = rules.check(self.cell.processes()?)?;
        let is_held = is_thorough && self.threads.is_holding();
        if is_thorough {
            if !is_held && !holdings.unsure_counters.is_empty() {
                return Err(io::Error::other("its eventfd can be tried out only while it is held"));
            }
            let locks = self.nodes_proc.locks();
            holdings.uses_tmpdir |= self.scratch.as_ref().map_or(Ok(false), Scratch::has_files)?;
            let threads: Vec<_> = self.cell.threads()?.collect();
            uncarried::check(&rules, &mut holdings, &threads, &self.mounts, &locks)?;
        }
        self.check_writes(is_held)?;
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

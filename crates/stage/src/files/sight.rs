//! What a stage may see of its node's files. It must never get another machine's in place of its caller's.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

use crate::files::mask::Mask;
use crate::protocol::description::conventional_end;
use crate::{Paths, Plan, Tmpdir, View};

/// A program finds its machine's kernel and devices there, and no user's files.
pub(crate) const MACHINES: [&str; 3] = ["/proc", "/sys", "/dev"];
/// These tell a machine's name and those of its neighbours. Every container has mounts of its own there, as a stage does.
const NETWORK_FILES: [&str; 3] = ["/etc/hosts", "/etc/hostname", "/etc/resolv.conf"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Access {
    Full,
    /// The node has an equal copy, and a change would be made only to that.
    ReadOnly,
    Masked,
}

#[derive(Clone)]
pub(crate) struct Sight {
    paths: Paths,
    callers: View,
    nodes: View,
    /// See `Plan::stream_paths`. A caller in a stage has a mount at each of its own.
    streams: Vec<PathBuf>,
}

/// Fails, with the reason, if the stage should not come to this node.
pub(crate) fn check_node(plan: &Plan, paths: &Paths) -> Result<(), String> {
    let Some(sight) = Sight::new(plan, paths).map_err(|it| it.to_string())? else { return Ok(()) };
    if let Some(path) = plan.named_fifos.iter().find(|it| sight.is_remote_share(it.as_ref())) {
        let path = path.display();
        return Err(format!(
            "it may use a FIFO at {path}, and would meet nobody there on another machine"
        ));
    }
    // Unlike other scratch, that is named for what the caller's machine has in it.
    let is_callers_state = |it: &Path| it.starts_with("/run") && sight.is_foreign_scratch(it);
    let is_masked = |it: &&Path| sight.access(it) == Access::Masked;
    let mut named = plan.named_files.iter().map(Path::new);
    let missed = (sight.lacked(plan).or_else(|| plan.stream_paths().find(is_masked)))
        .or_else(|| named.find(|it| is_masked(it) || is_callers_state(it)));
    missed.map_or_else(|| Mask::check_possible(&sight), |it| Err(only_callers(it)))
}

/// A worker has no caller's node to fall back on.
pub(crate) fn check_worker(plan: &Plan, paths: &Paths) -> Result<(), String> {
    let directory = Path::new(&plan.directory);
    let is_declared = paths.is_everywhere(directory) || paths.is_scratch(directory);
    if plan.needs_declared_directory && directory.parent().is_some() && !is_declared {
        return Err(format!(
            "a worker would find its own machine's files in {}; start the service in / or under \
             the nodes' --shared-paths, --same-paths or --scratch-paths",
            directory.display()
        ));
    }
    match &plan.tmpdir {
        Tmpdir::Callers(it) if plan.callers_view.is_none() && !paths.is_shared(it.as_ref()) => {
            Err(format!(
                "a worker can have its caller's {} only if that is under the nodes' --shared-paths",
                it.display()
            ))
        }
        _ => Ok(()),
    }
}

pub(crate) fn only_callers(path: &Path) -> String {
    format!(
        "it uses {}, which only its caller's machine has; it moves if that is under the nodes' \
         --shared-paths",
        path.display()
    )
}

impl Sight {
    /// `None` for a worker, which has no caller and uses the files of whichever machine it runs on.
    pub fn new(plan: &Plan, paths: &Paths) -> io::Result<Option<Self>> {
        let Some(callers) = plan.callers_view.clone() else { return Ok(None) };
        let streams = plan.stream_paths().map(PathBuf::from).collect();
        Ok(Some(Self { paths: paths.clone(), callers, nodes: View::of_this_process()?, streams }))
    }

    /// Whether this node has the very file that the caller has, in the same kernel.
    pub fn is_callers(&self, path: &Path) -> bool {
        self.nodes.agrees_with(&self.callers, path)
    }

    /// Whether what a stage writes there stays out of its caller's sight.
    pub fn is_foreign_scratch(&self, path: &Path) -> bool {
        self.paths.is_scratch(path) && !self.paths.is_shared(path) && !self.is_callers(path)
    }

    /// Whether the caller has that file too, but in another kernel or by another mount, and so with another pipe
    /// behind a FIFO.
    pub fn is_remote_share(&self, path: &Path) -> bool {
        self.paths.is_shared(path) && !self.is_callers(path)
    }

    pub fn has_remote_share(&self) -> bool {
        self.borders().any(|it| self.is_remote_share(it))
    }

    pub fn has_foreign_scratch(&self) -> bool {
        self.borders().any(|it| self.is_foreign_scratch(it))
    }

    /// Whether the path is declared, but lies in a mount that only one side has, or in one of each side's own.
    pub fn is_displaced(&self, path: &Path) -> bool {
        let Some(top) = self.paths.common_top(path) else { return false };
        let is_machines = MACHINES.iter().chain(&NETWORK_FILES).any(|it| path.starts_with(it));
        // With an equal copy, or with all that it has, the operator has declared the node's own mounts too.
        let is_in_share = self.paths.is_shared(top) && top.parent().is_some();
        let differs = self.callers.has_mount_unlike(&self.nodes, top, path)
            || is_in_share
                && (self.nodes.has_mount_unlike(&self.callers, top, path)
                    || self.nodes.has_own_disk_like(&self.callers, top, path));
        differs
            && !is_machines
            && !self.is_callers(path)
            && !self.streams.iter().any(|it| it == path)
    }

    pub fn access(&self, path: &Path) -> Access {
        let is_machines = MACHINES.iter().any(|it| path.starts_with(it));
        if self.is_displaced(path) {
            Access::Masked
        } else if is_machines
            || self.paths.is_scratch(path)
            || self.paths.is_shared(path)
            || self.is_callers(path)
        {
            Access::Full
        } else if self.paths.is_same(path) {
            Access::ReadOnly
        } else {
            Access::Masked
        }
    }

    /// Each path whose access is not its parent's, parents first. Above the root it is `Full`.
    pub fn regions(&self) -> Vec<(PathBuf, Access)> {
        let regions = BTreeSet::from_iter(self.borders()).into_iter().filter_map(|path| {
            let (access, above) = (self.access(path), path.parent().map(|it| self.access(it)));
            (access != above.unwrap_or(Access::Full)).then(|| (path.into(), access))
        });
        regions.collect()
    }

    /// Whether this link of the node's is one that every system has, and leads into sight.
    pub fn is_systems(&self, link: &Path, target: &Path) -> bool {
        conventional_end(link, target).is_some_and(|it| self.access(&it) != Access::Masked)
    }

    fn borders(&self) -> impl Iterator<Item = &Path> {
        let fixed = MACHINES.iter().chain(&["/"]).map(Path::new);
        fixed.chain(self.paths.declared()).chain(self.nodes.points()).chain(self.callers.points())
    }

    /// A stage whose placement is refused starts on its caller's node, which may lack the caller's files too.
    pub fn check_start(&self, plan: &Plan) -> io::Result<()> {
        if let Tmpdir::CallersOrNone(it) = &plan.tmpdir
            && !plan.has_callers_tmpdir(&self.paths)
        {
            return Err(io::Error::other(format!(
                "it names a file that its caller has in {}, but would have a $TMPDIR of its own; \
                 choose with --tmp",
                it.display()
            )));
        }
        self.lacked(plan).map_or(Ok(()), |path| {
            Err(io::Error::other(format!(
                "it needs {}, where no node has what its caller has; work under one of the nodes' \
                 --shared-paths",
                path.display()
            )))
        })
    }

    /// A file that the stage cannot do without, and that this node lacks.
    fn lacked<'a>(&self, plan: &'a Plan) -> Option<&'a Path> {
        // A program that works in the root reaches by relative paths just what it does by absolute ones.
        let directory = Some(Path::new(&plan.directory)).filter(|it| it.parent().is_some());
        let mut needed = directory.into_iter().chain(plan.anchor(&self.paths));
        let lacked = needed.find(|it| !self.paths.is_everywhere(it) && !self.is_callers(it));
        lacked.or_else(|| plan.own_files().find(|it| self.is_displaced(it)))
    }
}

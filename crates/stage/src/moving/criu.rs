//! One run of CRIU, as the program's user.
//!
//! CRIU runs code in the program's memory, which the program's user can replace at any moment, as by an
//! `execve` of a set-user-ID program. The kernel grants that its rights only if the tracer has
//! `CAP_SYS_PTRACE`, so CRIU must never have that: it would go on to steer a process of root's.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use bytes::Bytes;
use rustix::fs::{MemfdFlags, OFlags, memfd_create};
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::thread::{CapabilitySet, set_no_new_privs};

use super::images::Images;
use crate::protocol::leash::Tree;
use crate::supervisor::user::User;

/// In the node's environment, the path of CRIU.
const VARIABLE: &str = "DRIFTLINE_CRIU";
/// Has a dump leave out every seccomp filter. A program that has another than the node's does not move.
pub(crate) const OWN_FILTER: &str = "DRIFTLINE_OWN_FILTER";
/// The first is that of Driftline's Debian package.
const PLACES: [&str; 4] =
    ["/usr/lib/driftline/criu", "/usr/local/sbin/criu", "/usr/sbin/criu", "/usr/bin/criu"];
/// Where CRIU keeps what it has found out about the kernel, which takes longer than a whole move.
const FINDINGS: &str = "criu.kdat";
const FINDINGS_BYTES_MAX: u64 = 64 << 10;

pub(crate) struct Criu {
    program: PathBuf,
    user: User,
    pub images: Images,
    log: File,
}

fn places() -> Vec<PathBuf> {
    std::env::var_os(VARIABLE).map_or(PLACES.map(PathBuf::from).into(), |path| vec![path.into()])
}

/// Whether this node's CRIU can move a program that has the node's seccomp filter.
pub(crate) fn overlooks_filter() -> bool {
    let program = places().into_iter().find_map(|path| File::open(path).ok());
    // SAFETY: a program is replaced, and not changed in place. To read it would cost every start some milliseconds.
    let code = program.and_then(|it| unsafe { memmap2::Mmap::map(&it) }.ok());
    code.is_some_and(|it| memchr::memmem::find(&it, OWN_FILTER.as_bytes()).is_some())
}

impl Criu {
    pub fn find() -> io::Result<PathBuf> {
        let places = places();
        places.iter().find(|path| path.exists()).cloned().ok_or_else(|| {
            let place = Vec::from_iter(places.iter().map(|it| it.to_string_lossy())).join(" or ");
            io::Error::other(format!(
                "there is no CRIU at {place}; scripts/install-criu builds one"
            ))
        })
    }

    /// `findings` are those of an earlier run on this node, or empty.
    pub fn new(user: &User, findings: &[u8], image_bytes_max: u64) -> io::Result<Self> {
        user.check_confined()?;
        let program = Self::find()?;
        let images = Images::new(user.ids(), image_bytes_max)?;
        let log = memfd_create("log", MemfdFlags::CLOEXEC)?.into();
        let criu = Self { program, user: user.clone(), images, log };
        if !findings.is_empty() {
            File::from(criu.images.append(FINDINGS)?).write_all(findings)?;
        }
        Ok(criu)
    }

    /// The processes are parked, and stay so. CRIU starts once its standard input has ended, so that
    /// the warden can trace it first.
    ///
    /// The variables are read by the CRIU that `scripts/install-criu` builds, which says why.
    pub fn dump(
        &self,
        root: i32,
        external: &[String],
        deleted: &BTreeMap<String, OwnedFd>,
    ) -> io::Result<Command> {
        let mut shell = self.user.tool("sh", CapabilitySet::CHECKPOINT_RESTORE);
        if !self.user.is_root() {
            // A restore must do without this flag, which the program would inherit.
            // SAFETY: the closure only makes a system call.
            unsafe { shell.pre_exec(|| Ok(set_no_new_privs(true)?)) };
        }
        shell
            .args(["-c", r#"read -r _; exec "$@""#, "sh"])
            .arg(&self.program)
            .stdin(Stdio::piped());
        let mut command = self.complete(shell, "dump", deleted.values())?;
        // If it is killed, the children with which it tries out the kernel are found by their group.
        command.env("DRIFTLINE_UNIX_SOCKETS_ONLY", "1").process_group(0);
        for (identity, file) in deleted {
            command.env(format!("DRIFTLINE_MAPPED_{identity}"), file.as_raw_fd().to_string());
        }
        command.args(["--leave-running", "--ghost-limit", "1024G", "--tree", &root.to_string()]);
        for name in external.iter().filter(|name| name.starts_with("file")) {
            command.args(["--external", name]);
        }
        Ok(command)
    }

    /// For `restore`.
    pub fn bare(&self) -> Command {
        Command::new(&self.program)
    }

    /// The processes come back parked, as they were dumped. Each page is freed once it is restored.
    pub fn restore(&self, bare: Command, tree: &Tree, given: &[OwnedFd]) -> io::Result<Command> {
        let criu = self.user.as_tool(bare, CapabilitySet::CHECKPOINT_RESTORE);
        let mut command = self.complete(criu, "restore", given.iter())?;
        command.args(["--restore-detached", "--auto-dedup"]);
        // As CRIU's child, such a process would get that signal when CRIU ends.
        if super::signals::heeds_parent(&self.images)? {
            command.arg("--restore-sibling");
        }
        for (file, name) in given.iter().zip(tree.external_names()) {
            command.args(["--inherit-fd", &format!("fd[{}]:{name}", file.as_raw_fd())]);
        }
        Ok(command)
    }

    pub fn findings(&self) -> Option<Bytes> {
        let mut findings = Vec::new();
        let file = File::from(self.images.open(FINDINGS, OFlags::RDONLY).ok()?);
        file.take(FINDINGS_BYTES_MAX).read_to_end(&mut findings).ok()?;
        Some(findings.into())
    }

    /// Why it failed, in its own words, but for advice on flags that its user cannot give it.
    pub fn complaint(&self) -> io::Error {
        let mut log = Vec::new();
        (&self.log).rewind().and_then(|()| (&self.log).read_to_end(&mut log)).ok();
        let log = String::from_utf8_lossy(&log);
        let errors = log.lines().filter_map(|line| line.split_once("Error (")?.1.split_once("): "));
        // It says this of its own limit wherever that cannot be raised, and carries on.
        let first = errors.map(|(_, why)| why).find(|why| !why.contains("RLIMIT_NOFILE for self"));
        let clauses = first
            .or(log.lines().last())
            .unwrap_or("it gave no reason")
            .split_inclusive([',', '.', '(']);
        let why: String = clauses.take_while(|clause| !clause.contains(" --")).collect();
        let why = why.trim().trim_end_matches([',', '.', '(', ' ']);
        let advice = if overlooks_filter() {
            ""
        } else {
            "; it may take the CRIU that scripts/install-criu builds"
        };
        io::Error::other(format!("CRIU failed: {why}{advice}"))
    }

    fn complete<'a>(
        &self,
        mut command: Command,
        action: &str,
        given: impl Iterator<Item = &'a OwnedFd>,
    ) -> io::Result<Command> {
        let images = self.images.as_fd().as_raw_fd();
        let directory = format!("/proc/self/fd/{images}");
        command.args([action, "--unprivileged", "--no-default-config", "--manage-cgroups=ignore"]);
        // A program has chosen its instructions by what the processor had when it started.
        command.arg("--cpu-cap=fpu,ins");
        // The leaders of its session and its group are not part of it.
        command.arg("--shell-job");
        // The default validation would read from every open file, a stream too.
        command.args(["--file-validation", "filesize", "--file-locks", "--images-dir", &directory]);
        command.env("XDG_RUNTIME_DIR", directory).stderr(self.log.try_clone()?);
        let inherited: Vec<_> = given.map(AsRawFd::as_raw_fd).chain([images]).collect();
        // SAFETY: the descriptors are open until the command has been spawned.
        let keep =
            |number| fcntl_setfd(unsafe { BorrowedFd::borrow_raw(number) }, FdFlags::empty());
        // SAFETY: the closure only makes system calls.
        unsafe { command.pre_exec(move || Ok(inherited.iter().copied().try_for_each(keep)?)) };
        Ok(command)
    }
}

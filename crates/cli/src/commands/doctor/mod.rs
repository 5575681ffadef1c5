//! `driftline doctor`: the list of checks, and what to do about each that fails.
//!
//! A check calls the node's own probe, or has real nodes do the thing in a `trial`.

mod trial;

use std::path::PathBuf;
use std::{fmt, fs};

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use rustix::process::{Resource, getrlimit};
use serde::Serialize;

use self::Status::{Error, Warning};
use self::trial::{Trial, Way, Writes};
use crate::options::Format;

/// A node gives a quarter of these to its clients, and most of the rest to its doors.
const OPEN_FILES_MIN: u64 = 65_536;

/// Check this machine, and say what to change
///
/// Tries out the kernel, FUSE, CRIU, etcd and the limits. For that it starts private nodes on
/// loopback, and moves a program between them. It changes no setting and leaves a running node alone.
/// Run it as the user that the node runs as, which is root for the systemd unit.
///
/// Exits with 1 on an error, which means that unmodified programs cannot run with the default
/// options, or that some cannot move. A warning costs speed, or matters only to some machines.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  sudo driftline doctor
  sudo driftline doctor --nodes 2000 --stages 500 --json")]
pub struct Args {
    /// Check the limits for a cluster of so many nodes
    #[arg(long, default_value_t = 50, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    nodes: u32,
    /// And for so many stages of one user on this machine
    #[arg(long, default_value_t = 100, value_name = "N")]
    stages: u32,
    /// The etcd program, from the etcd-server package
    #[arg(long, env = "DRIFTLINE_ETCD", default_value = "etcd", value_name = "PROGRAM")]
    etcd: PathBuf,
    #[command(flatten)]
    format: Format,
}

#[derive(Default, Serialize)]
struct Report(Vec<Finding>);

#[derive(Serialize)]
struct Finding {
    check: &'static str,
    status: Status,
    needed_for: &'static str,
    problem: Option<String>,
    remedy: Option<&'static str>,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
enum Status {
    Ok,
    Warning,
    Error,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let mut report = Report::default();
        report.add(
            ("kernel", Error, "any node"),
            driftline_stage::check_kernel(),
            "upgrade the kernel",
        );
        if report.errors() == 0 {
            try_stages(&mut report)?;
        }
        probe_moves(&mut report);
        self.check_limits(&mut report);
        report.add(
            ("etcd", Warning, "a member of the arbiter"),
            driftline_arbiter::check_etcd(&self.etcd)
                .with_context(|| format!("cannot run `{}`", self.etcd.display())),
            "install etcd 3.4 (on Debian, etcd-server), unless this machine runs only a node",
        );
        self.format.print(&report)?;
        ensure!(report.errors() == 0, "{} of the checks failed", report.errors());
        Ok(())
    }

    fn check_limits(&self, report: &mut Report) {
        let files = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
        report.add(
            ("open-files", Warning, "many programs and connections"),
            at_least("the hard limit on open files", files, OPEN_FILES_MIN),
            "raise it for the node; the systemd unit does that with LimitNOFILE",
        );
        report.add(
            ("socket-buffers", Warning, "full speed between nodes"),
            driftline_node::check_socket_buffers(self.nodes as usize),
            "set those in /etc/sysctl.d, or give the node CAP_NET_ADMIN",
        );
        report.add(
            ("neighbours", Warning, "this many nodes in one subnet"),
            sysctl_at_least("net.ipv4.neigh.default.gc_thresh3", 2 * u64::from(self.nodes)),
            "raise it in /etc/sysctl.d; for a container, on its host",
        );
        report.add(
            ("fanotify-groups", Warning, "this many movable stages of one user"),
            sysctl_at_least("fs.fanotify.max_user_groups", self.stages.into()),
            "raise it in /etc/sysctl.d; for a container, on its host",
        );
    }
}

fn try_stages(report: &mut Report) -> Result<()> {
    let trial = Trial::start(Way::Twin)?;
    let fuse = trial.run_stage(Writes::Saved);
    let writes = if fuse.is_ok() { Writes::Saved } else { Writes::Buffered };
    report.add(
        ("fuse", Error, "`run` and `serve` without --buffered-writes"),
        fuse,
        "run the node as root, with /dev/fuse and overlayfs (`modprobe -a fuse overlay`)",
    );
    report.add(
        ("twin", Error, "fast moves of unmodified programs"),
        trial.move_stage(writes),
        "run the node as root on x86-64, and allow namespaces and ptrace",
    );
    drop(trial);
    report.add(
        ("criu", Error, "the moves that a twin cannot make"),
        Trial::start(Way::Criu)?.move_stage(writes),
        "install Driftline's Debian package or run scripts/install-criu, and mend `twin` first",
    );
    Ok(())
}

/// A node does without these and says nothing, so no trial shows that one is missing.
fn probe_moves(report: &mut Report) {
    report.add(
        ("fanotify", Error, "moves between machines that do not share all their files"),
        driftline_stage::check_write_watch(),
        "run the node as root, on Linux 5.17 or later",
    );
    report.add(
        ("page-tracking", Warning, "copying a program's memory while it runs"),
        driftline_stage::check_page_tracking(),
        "upgrade the kernel to one after Linux 6.7, with CONFIG_USERFAULTFD",
    );
    report.add(
        ("call-tracing", Warning, "the shortest freeze in a move"),
        driftline_stage::check_call_tracing(),
        "run the node as root, on a kernel with tracefs and perf events",
    );
}

fn sysctl_at_least(name: &str, wanted: u64) -> Result<()> {
    let text = fs::read_to_string(format!("/proc/sys/{}", name.replace('.', "/")));
    at_least(name, text.with_context(|| format!("cannot read {name}"))?.trim().parse()?, wanted)
}

fn at_least(name: &str, found: u64, wanted: u64) -> Result<()> {
    ensure!(found >= wanted, "{name} is {found}, and should be at least {wanted}");
    Ok(())
}

impl Report {
    fn add(
        &mut self,
        (check, severity, needed_for): (&'static str, Status, &'static str),
        outcome: Result<(), impl fmt::Display>,
        remedy: &'static str,
    ) {
        let problem = outcome.err().map(|error| format!("{error:#}"));
        let (status, remedy) =
            if problem.is_some() { (severity, Some(remedy)) } else { (Status::Ok, None) };
        self.0.push(Finding { check, status, needed_for, problem, remedy });
    }

    fn errors(&self) -> usize {
        self.0.iter().filter(|it| it.status == Error).count()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Finding { check, status, needed_for, problem, remedy } in &self.0 {
            let status = match status {
                Status::Ok => "ok",
                Warning => "warning",
                Error => "error",
            };
            writeln!(f, "{status:8} {check:16} for {needed_for}")?;
            if let (Some(problem), Some(remedy)) = (problem, remedy) {
                writeln!(f, "{0:8}   found: {problem}\n{0:8}   to do: {remedy}", "")?;
            }
        }
        Ok(())
    }
}

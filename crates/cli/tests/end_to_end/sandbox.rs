//! Runs the binary with a temporary directory of its own, by which its processes can be told from
//! those of other tests.

use std::fs;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal};
use serde_json::Value;
use tempfile::TempDir;

/// The lab's tests share this file, and run the lab's binary.
pub const BINARY: &str = env!(concat!("CARGO_BIN_EXE_", env!("CARGO_PKG_NAME")));
/// For what takes moments, on a machine that may be very busy.
const PATIENCE: Duration = Duration::from_secs(60);
const PREFIX: &str = ".box";
const LOG_LINES: usize = 60;

/// Dropping it kills whatever still runs in it, and shows the logs if its test is failing.
pub struct Sandbox(TempDir);

impl Sandbox {
    pub fn new() -> Self {
        Self(TempDir::with_prefix(PREFIX).unwrap())
    }

    pub fn with_cluster(nodes: u32) -> Self {
        let sandbox = Self::new();
        sandbox.ok(&format!("up --detach --nodes {nodes}"));
        sandbox
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }

    pub fn write(&self, name: &str, text: &str) {
        fs::write(self.path().join(name), text).unwrap();
    }

    /// As an interactive shell would start it: in a process group of its own, and ignoring no signal.
    pub fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(BINARY);
        command.args(arguments.split_whitespace()).current_dir(self.path()).process_group(0);
        command.env("TMPDIR", self.path()).env("DRIFTLINE_DIR", self.path().join("cluster"));
        // A script that runs these tests in the background ignores SIGINT, and `nohup` ignores SIGHUP.
        let heed_signals = || {
            for signal in (1..32).filter(|it| ![libc::SIGKILL, libc::SIGSTOP].contains(it)) {
                // SAFETY: the default action runs none of this program's code.
                unsafe { libc::signal(signal, libc::SIG_DFL) };
            }
            Ok(())
        };
        // SAFETY: `signal` may be called between a fork and an exec.
        unsafe { command.pre_exec(heed_signals) };
        command
    }

    pub fn start(&self, arguments: &str) -> Child {
        self.command(arguments).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
    }

    pub fn run(&self, arguments: &str) -> Output {
        self.command(arguments).output().unwrap()
    }

    /// Returns stdout.
    #[track_caller]
    pub fn ok(&self, arguments: &str) -> String {
        let output = self.run(arguments);
        assert!(
            output.status.success(),
            "`{arguments}`: {}\n{}{}",
            output.status,
            text(&output.stdout),
            text(&output.stderr)
        );
        text(&output.stdout)
    }

    #[track_caller]
    pub fn json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.ok(&format!("{arguments} --json"))).unwrap()
    }

    #[track_caller]
    pub fn list(&self, arguments: &str) -> Vec<Value> {
        serde_json::from_value(self.json(arguments)).unwrap()
    }

    /// Expects this exit code, nothing on stdout, and each of `phrases` on stderr.
    #[track_caller]
    pub fn fails(&self, arguments: &str, code: i32, phrases: &[&str]) {
        let output = self.run(arguments);
        let stderr = text(&output.stderr);
        assert_eq!(output.status.code(), Some(code), "`{arguments}`: {stderr}");
        assert_eq!(text(&output.stdout), "", "`{arguments}`");
        for phrase in phrases {
            assert!(stderr.contains(phrase), "`{arguments}` did not say `{phrase}`: {stderr}");
        }
    }

    pub fn signal_node(&self, name: &str, signal: Signal) {
        let node = self.list("nodes").into_iter().find(|node| node["name"] == name).unwrap();
        let pid = Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap();
        rustix::process::kill_process(pid, signal).unwrap();
    }

    /// Every live process that was started from here, however indirectly.
    ///
    /// Those that work in another sandbox are not read. A reader borrows a process's memory, and so keeps the files
    /// that it runs or maps busy, even past its end.
    pub fn processes(&self) -> Vec<Process> {
        let mark = self.path().to_str().unwrap();
        let any_mark = self.path().with_file_name(PREFIX).display().to_string();
        let inspect = |entry: PathBuf| {
            let pid = Pid::from_raw(entry.file_name()?.to_str()?.parse().ok()?)?;
            let cwd = fs::read_link(entry.join("cwd")).unwrap_or_default();
            let works_here = cwd.starts_with(mark);
            if !works_here && cwd.to_string_lossy().starts_with(&any_mark) {
                return None;
            }
            let read =
                |part| fs::read(entry.join(part)).ok().map(|bytes| text(&bytes).replace('\0', " "));
            let (command, environment) = (read("cmdline")?, read("environ")?);
            let stopped = read("status")?.contains("State:\tT");
            (works_here || environment.contains(mark)).then_some(Process { pid, command, stopped })
        };
        fs::read_dir("/proc").unwrap().flatten().filter_map(|entry| inspect(entry.path())).collect()
    }
}

impl Drop for Sandbox {
    fn drop(&mut self) {
        for process in self.processes() {
            let _ = rustix::process::kill_process(process.pid, Signal::KILL);
        }
        if std::thread::panicking() {
            show_logs(self.path());
        }
    }
}

/// The end of each node's log: a cluster's, and those that a failed bench has kept.
fn show_logs(sandbox: &Path) {
    let entries = |dir: &Path| fs::read_dir(dir).into_iter().flatten().flatten();
    for log in entries(sandbox).flat_map(|it| entries(&it.path().join("logs"))) {
        let said = text(&fs::read(log.path()).unwrap_or_default());
        let lines = Vec::from_iter(said.lines());
        let end = lines[lines.len().saturating_sub(LOG_LINES)..].join("\n");
        eprintln!("{}:\n{end}", log.path().display());
    }
}

#[derive(Debug)]
pub struct Process {
    pub pid: Pid,
    pub command: String,
    pub stopped: bool,
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < PATIENCE, "never happened: {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

pub fn text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into_owned()
}

/// Signals the command's process group, as a terminal does, once `under_way` holds.
pub fn leaves_nothing(arguments: &str, workload: &str, under_way: impl Fn(&Sandbox) -> bool) {
    for signal in [Signal::INT, Signal::KILL] {
        let sandbox = Sandbox::new();
        sandbox.write("workload.toml", workload);
        let mut child = sandbox.start(arguments);
        eventually("it is under way", || under_way(&sandbox));
        rustix::process::kill_process_group(Pid::from_child(&child), signal).unwrap();
        child.wait().unwrap();

        eventually("its processes are gone", || sandbox.processes().is_empty());
        let names = fs::read_dir(sandbox.path()).unwrap().map(|entry| entry.unwrap().file_name());
        let left: Vec<_> =
            names.filter(|name| name != "workload.toml" && name != "cluster").collect();
        assert!(left.is_empty(), "{signal:?} left {left:?}");
    }
}

pub fn is_etcd(process: &Process) -> bool {
    process.command.split(' ').next().is_some_and(|program| program.ends_with("etcd"))
}

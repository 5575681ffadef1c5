//! Runs the binary with a temporary directory of its own, by which its processes can be told from
//! those of other tests.

use std::fs;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal};
use serde_json::Value;
use tempfile::TempDir;

use crate::benched::Benched;

/// For what takes moments, on a machine that may be very busy.
const PATIENCE: Duration = Duration::from_secs(60);

/// Dropping it kills whatever still runs in it.
pub struct Sandbox(TempDir);

impl Sandbox {
    pub fn new() -> Self {
        Self(TempDir::new().unwrap())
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
        let mut command = Command::new(env!("CARGO_BIN_EXE_driftline"));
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

    /// Makes a run in which no promise broke, but for known failures. While that is kept, `history`
    /// here leads to its history.
    #[track_caller]
    pub fn bench(&self, workload: &str, flags: &str) -> Benched {
        self.write("workload.toml", workload);
        let mut run = Benched::new();
        std::os::unix::fs::symlink(&run.history, self.path().join("history")).unwrap();
        let _turn = Turn::await_free_cores();
        let output =
            self.run(&format!("bench workload.toml --quiet --history history {flags} --json"));
        let said = format!("{}{}", text(&output.stdout), text(&output.stderr));
        run.report = serde_json::from_slice(&output.stdout).expect(&said);
        run.assert_only_known_failures(output.status, &said);
        run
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
    pub fn processes(&self) -> Vec<Process> {
        let mark = self.path().to_str().unwrap();
        let inspect = |entry: PathBuf| {
            let pid = Pid::from_raw(entry.file_name()?.to_str()?.parse().ok()?)?;
            let read =
                |part| fs::read(entry.join(part)).ok().map(|bytes| text(&bytes).replace('\0', " "));
            let (command, environment) = (read("cmdline")?, read("environ")?);
            let stopped = read("status")?.contains("State:\tT");
            let works_here =
                fs::read_link(entry.join("cwd")).is_ok_and(|cwd| cwd.starts_with(mark));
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

/// Leave to run a bench. Each is a whole cluster that is held to real deadlines, and two dozen at once
/// starve each other. Starved nodes have tests of their own.
struct Turn;

static TURNS: (Mutex<usize>, Condvar) = (Mutex::new(0), Condvar::new());

impl Turn {
    const CORES: usize = 5;

    fn await_free_cores() -> Self {
        let most = (std::thread::available_parallelism().unwrap().get() / Self::CORES).max(1);
        let (taken, freed) = &TURNS;
        *freed.wait_while(taken.lock().unwrap(), |taken| *taken >= most).unwrap() += 1;
        Self
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let (taken, freed) = &TURNS;
        *taken.lock().unwrap() -= 1;
        freed.notify_one();
    }
}

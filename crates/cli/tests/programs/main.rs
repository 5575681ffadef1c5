//! `run` and `serve`, with real programs. These tests need root, FUSE and CRIU.
//!
//! They are a binary of their own so that they never run beside the tests of faults. Each stage has
//! a session of its own, and a kernel that shares the CPU out by session gives it as much as all our nodes together.

mod allocations;
mod balancing;
mod builds;
mod callers;
mod carried;
mod closings;
mod confinement;
mod demand;
mod descriptors;
mod doctor;
mod drains;
mod evictions;
mod fifos;
mod files;
mod habits;
mod hosts;
mod interrupted_calls;
mod interrupted_writes;
mod interrupts;
mod jobs;
mod kill_on_loss;
mod large;
mod launchers;
mod likeness;
mod loss;
mod machines;
mod moves;
mod output_locks;
mod patience;
mod pids;
mod pipelines;
mod preload;
mod recipes;
mod ring;
mod safe_defaults;
#[allow(dead_code, reason = "it is shared with the other tests of the binary")]
#[path = "../end_to_end/sandbox.rs"]
mod sandbox;
mod serve;
mod shell;
mod short_writes;
mod signals;
mod sockets;
mod start_times;
mod state;
mod stdio;
mod supervisors;
mod temporary;
mod waking;
mod ways;
mod whole_writes;

use std::io::{BufRead, BufReader, Read, Write};
use std::ops::Deref;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{fs, iter};

use rustix::process::{Pid, Signal};
use rustix::thread::UnshareFlags;
use serde_json::Value;

use crate::sandbox::{Sandbox, eventually, text};

/// Both ways to write, as flags.
const MODES: [&str; 2] = ["", "--buffered-writes"];
const NOBODY: u32 = 65_534;

/// A running cluster, which checks in the end that its programs have left nothing behind.
struct Rig(Sandbox);

impl Rig {
    fn new() -> Self {
        Self::with(|sandbox| sandbox.command("up --detach --nodes 6"))
    }

    /// For tests of CRIU's part in a move.
    fn without_twins(up: impl FnOnce(&Sandbox) -> Command) -> Self {
        Self::with(|sandbox| {
            let mut up = up(sandbox);
            up.env("DRIFTLINE_NO_TWIN", "1");
            up
        })
    }

    fn by_criu() -> Self {
        Self::without_twins(|sandbox| sandbox.command("up --detach --nodes 6 --users everyone"))
    }

    /// The calling thread gets a network of its own. CRIU lists every socket in that for each dump,
    /// and other tests open thousands.
    fn with(up: impl FnOnce(&Sandbox) -> Command) -> Self {
        // SAFETY: this flag leaves the table of descriptors shared.
        unsafe { rustix::thread::unshare_unsafe(UnshareFlags::NEWNET) }
            .expect("these tests need root");
        assert!(Command::new("ip").args(["link", "set", "lo", "up"]).status().unwrap().success());
        let sandbox = Sandbox::new();
        let output = up(&sandbox).output().unwrap();
        assert!(output.status.success(), "{}", text(&output.stderr));
        Self(sandbox)
    }

    fn start(&self, flags: &str, pipeline: &str) -> Job {
        Job::start(self.command(&format!("run --verbose {flags}")).arg(pipeline))
    }

    /// The entry in `ps` of the stage that starts like this, once there is one.
    fn stage(&self, start: &str) -> Value {
        let mut found = None;
        eventually(start, || {
            let is_it = |it: &Value| {
                it["command"].as_str().unwrap().starts_with(start) && it["state"] == "running"
            };
            found = self.list("ps").into_iter().find(is_it);
            found.is_some()
        });
        found.unwrap()
    }

    fn move_command(&self, start: &str) -> String {
        format!("move {}", self.stage(start)["id"].as_str().unwrap())
    }

    /// For a stage that has ended, and has left something running that never will.
    fn kill_left_running(&self, start: &str) {
        self.ok(&format!("kill {}", self.stage(start)["id"].as_str().unwrap()));
    }

    /// So that the loss of its node will take nothing else.
    fn move_to_empty_node(&self, start: &str) {
        let (command, all) = (self.move_command(start), self.list("ps"));
        let is_empty = |node: &Value| all.iter().all(|it| it["node"] != node["name"]);
        let node = self.list("nodes").into_iter().find(is_empty).unwrap();
        self.ok(&format!("{command} --to {}", node["name"].as_str().unwrap()));
    }

    /// For each process with exactly this command line, the system call that it sleeps in.
    fn calls(&self, command: &str) -> Vec<String> {
        let processes = self.processes().into_iter().filter(|it| it.command.trim() == command);
        processes
            .map(|it| fs::read_to_string(format!("/proc/{}/syscall", it.pid)).unwrap_or_default())
            .collect()
    }

    /// Until the one process with this command line sleeps in this system call.
    fn await_blocked(&self, command: &str, call: i64) {
        let is_blocked =
            || matches!(&self.calls(command)[..], [it] if it.starts_with(&format!("{call} ")));
        eventually(&format!("`{command}` blocks in call {call}"), || {
            (0..3).all(|_| {
                thread::sleep(Duration::from_millis(30));
                is_blocked()
            })
        });
    }

    fn await_idle(&self) {
        let is_cluster = |command: &str| [" node ", " up "].iter().any(|it| command.contains(it));
        eventually("only the cluster is left", || {
            self.processes().iter().all(|it| is_cluster(&it.command))
        });
        let mounts = fs::read_to_string("/proc/self/mountinfo").unwrap();
        assert!(!mounts.contains(self.path().to_str().unwrap()), "{mounts}");
    }
}

/// A command of a user who may not be able to reach the build directory.
fn as_nobody(sandbox: &Sandbox, arguments: &str) -> Command {
    let (model, binary) = (sandbox.command(arguments), sandbox.path().join("driftline"));
    if !binary.exists() {
        assert!(
            Command::new("cp").arg(model.get_program()).arg(&binary).status().unwrap().success()
        );
        std::os::unix::fs::chown(sandbox.path(), Some(NOBODY), Some(NOBODY)).unwrap();
    }
    let mut command = Command::new(binary);
    command
        .args(model.get_args())
        .envs(model.get_envs().map(|(name, value)| (name, value.unwrap())));
    command.current_dir(sandbox.path()).uid(NOBODY).gid(NOBODY);
    command
}

impl Deref for Rig {
    type Target = Sandbox;

    fn deref(&self) -> &Sandbox {
        &self.0
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        if !thread::panicking() {
            self.await_idle();
        }
    }
}

/// A command that runs, with pipes for all three streams.
struct Job {
    child: Child,
    /// Each line of stderr, with when it came.
    log: Arc<Mutex<Vec<(Instant, String)>>>,
    logger: JoinHandle<()>,
    collector: Option<JoinHandle<Vec<u8>>>,
}

struct Ended {
    /// As a shell shows it.
    status: i32,
    stdout: Vec<u8>,
    /// Without what `--verbose` adds.
    stderr: String,
    moves: usize,
}

impl Job {
    fn start(command: &mut Command) -> Self {
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = command.spawn().unwrap();
        let (stderr, log) =
            (BufReader::new(child.stderr.take().unwrap()), Arc::<Mutex<Vec<_>>>::default());
        let lines = log.clone();
        let note = move |line| lines.lock().unwrap().push((Instant::now(), line));
        let logger = thread::spawn(|| stderr.lines().map_while(Result::ok).for_each(note));
        Self { child, log, logger, collector: None }
    }

    /// From now on its stdout is read.
    fn collect(&mut self) {
        if let Some(mut stdout) = self.child.stdout.take() {
            self.collector = Some(thread::spawn(move || {
                let mut bytes = Vec::new();
                stdout.read_to_end(&mut bytes).unwrap();
                bytes
            }));
        }
    }

    fn feed(&mut self, bytes: &[u8]) {
        self.child.stdin.as_mut().unwrap().write_all(bytes).unwrap();
    }

    fn read_line(&mut self) -> String {
        let (stdout, mut byte) = (self.child.stdout.as_mut().unwrap(), [0]);
        let bytes = iter::from_fn(|| stdout.read_exact(&mut byte).ok().map(|()| byte[0]));
        text(&bytes.take_while(|&byte| byte != b'\n').collect::<Vec<_>>())
    }

    fn signal(&self, signal: Signal) {
        rustix::process::kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    fn last_words(&self) -> String {
        let log = self.log.lock().unwrap();
        log[log.len().saturating_sub(20)..].iter().map(|(_, line)| format!("\n{line}")).collect()
    }

    /// When each line with all these phrases came.
    fn said(&self, phrases: &[&str]) -> Vec<Instant> {
        let log = self.log.lock().unwrap();
        log.iter()
            .filter(|(_, line)| phrases.iter().all(|it| line.contains(it)))
            .map(|it| it.0)
            .collect()
    }

    #[track_caller]
    fn await_said(&self, phrases: &[&str], times: usize) -> Instant {
        let began = Instant::now();
        loop {
            if let Some(&when) = self.said(phrases).get(times - 1) {
                return when;
            }
            let is_over = self.logger.is_finished() && self.said(phrases).len() < times;
            assert!(
                !is_over && began.elapsed().as_secs() < 60,
                "no {phrases:?} in {}",
                self.last_words()
            );
            thread::sleep(Duration::from_millis(5));
        }
    }

    #[track_caller]
    fn await_moves(&self, count: usize) {
        self.await_said(&[") moved from "], count);
    }

    /// Closes its stdin, and waits.
    fn finish(mut self) -> Ended {
        self.collect();
        self.child.stdin = None;
        let began = Instant::now();
        while self.child.try_wait().unwrap().is_none() {
            assert!(began.elapsed().as_secs() < 300, "it never ends: {}", self.last_words());
            thread::sleep(Duration::from_millis(5));
        }
        self.logger.join().unwrap();
        let log = self.log.lock().unwrap();
        let is_move = |line: &&str| line.contains(") moved from ");
        let lines = || log.iter().map(|(_, line)| line.as_str());
        // A note can come in the middle of a line that the program writes in pieces.
        let others = String::from_iter(lines().flat_map(|line| {
            let is_note = is_move(&line) || line.contains(") started on ");
            if is_note {
                [line.split_once("stage ").map_or("", |it| it.0), ""]
            } else {
                [line, "\n"]
            }
        }));
        let status = self.child.wait().unwrap();
        Ended {
            status: status.code().or(status.signal().map(|it| 128 + it)).unwrap(),
            stdout: self.collector.map_or_else(Vec::new, |it| it.join().unwrap()),
            stderr: others.strip_suffix('\n').unwrap_or(&others).to_owned(),
            moves: lines().filter(is_move).count(),
        }
    }
}

impl Ended {
    /// Returns stdout.
    #[track_caller]
    fn expect(&self, status: i32, phrases: &[&str]) -> String {
        assert_eq!(self.status, status, "{}", self.stderr);
        for phrase in phrases {
            assert!(self.stderr.contains(phrase), "no `{phrase}` in: {}", self.stderr);
        }
        text(&self.stdout)
    }
}

/// What `seq` prints.
fn numbers(last: usize) -> String {
    (1..=last).map(|number| format!("{number}\n")).collect()
}

/// That of a line's first process, which has the adopter between them.
fn warden_of(first: impl std::fmt::Display) -> Pid {
    let adopter = large::figure(first, "status", "PPid:");
    Pid::from_raw(large::figure(adopter, "status", "PPid:") as i32).unwrap()
}

/// A warden that is held as by a debugger, until this is dropped. Its parent would undo a `SIGSTOP`.
struct Paused(Pid);

impl Paused {
    fn new(warden: Pid) -> Self {
        let pid = warden.as_raw_pid();
        // SAFETY: the calls take only numbers.
        unsafe {
            assert_eq!(libc::ptrace(libc::PTRACE_SEIZE, pid, 0_usize, 0_usize), 0);
            assert_eq!(libc::ptrace(libc::PTRACE_INTERRUPT, pid, 0_usize, 0_usize), 0);
            // A signal that has come first is passed on.
            let mut status = 0;
            while libc::waitpid(pid, &raw mut status, 0) == pid && status >> 16 == 0 {
                libc::ptrace(libc::PTRACE_INTERRUPT, pid, 0_usize, 0_usize);
                libc::ptrace(libc::PTRACE_CONT, pid, 0_usize, libc::WSTOPSIG(status) as usize);
            }
        }
        Self(warden)
    }
}

impl Drop for Paused {
    fn drop(&mut self) {
        // SAFETY: the calls take only numbers. If the warden has been killed, its parent is to hear of that.
        unsafe {
            if libc::ptrace(libc::PTRACE_DETACH, self.0.as_raw_pid(), 0_usize, 0_usize) != 0 {
                libc::waitpid(self.0.as_raw_pid(), std::ptr::null_mut(), 0);
            }
        }
    }
}

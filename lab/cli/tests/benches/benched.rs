//! The report and the history of one run of `driftline bench`.

use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::sync::{Condvar, Mutex};
use std::{fs, thread};

use serde_json::Value;

use crate::sandbox::{Sandbox, text};

/// Reads like the report. The history goes with it, unless the test is failing: a run with real
/// faults cannot be had again.
pub struct Benched {
    pub report: Value,
    pub history: PathBuf,
}

impl Benched {
    /// Every violation must match an entry of the list of known failures. Prints how many did.
    #[track_caller]
    pub fn assert_only_known_failures(&self, status: std::process::ExitStatus, said: &str) {
        let by_known_failure = self["violations_by_known_failure"].as_object().expect(said);
        let known: u64 = by_known_failure.values().filter_map(Value::as_u64).sum();
        println!("{known} violations are known failures: {by_known_failure:?}");
        assert_eq!(self["violations"], known, "{said}");
        assert_eq!(status.code(), Some(i32::from(known > 0)), "{said}");
    }

    /// For a run that is yet to be made.
    pub fn new() -> Self {
        let test = thread::current().name().unwrap_or_default().replace("::", "-");
        let name = format!("{test}-{}.history", std::process::id());
        Self { report: Value::Null, history: Path::new(env!("CARGO_TARGET_TMPDIR")).join(name) }
    }
}

impl Deref for Benched {
    type Target = Value;

    fn deref(&self) -> &Value {
        &self.report
    }
}

impl Drop for Benched {
    fn drop(&mut self) {
        if thread::panicking() {
            eprintln!("the run's history is kept: driftline check {}", self.history.display());
        } else {
            let _ = fs::remove_file(&self.history);
        }
    }
}

impl Sandbox {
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
}

/// Requires that `run`, which is given the load's length in seconds, completes all these moves.
///
/// The processes exit when the load stops, and a move that is still queued then is skipped. How many
/// those are says only how fast the machine is, so such a run is followed by a longer one. No run may
/// refuse a move or lose one.
#[track_caller]
pub fn assert_every_move_completes(moves: u64, least_s: u64, mut run: impl FnMut(u64) -> Benched) {
    for seconds in [least_s, 4 * least_s, 16 * least_s] {
        let report = run(seconds);
        let count = |key| report["moves"][key].as_u64().unwrap();
        let said = format!("in {seconds} s: {:#}\n{:#}", report["moves"], report["evidence"]);
        assert_eq!([count("refused"), count("lost")], [0, 0], "{said}");
        assert_eq!(count("completed") + count("skipped"), moves, "{said}");
        if count("completed") == moves {
            return;
        }
        println!("{said}");
    }
    panic!("some of {moves} moves were never made");
}

/// Leave to run a bench. Each is a whole cluster that is held to real deadlines, and two dozen at once
/// starve each other. Starved nodes have tests of their own.
pub struct Turn(());

static TURNS: (Mutex<usize>, Condvar) = (Mutex::new(0), Condvar::new());

impl Turn {
    const CORES: usize = 5;

    pub fn await_free_cores() -> Self {
        let most = (std::thread::available_parallelism().unwrap().get() / Self::CORES).max(1);
        let (taken, freed) = &TURNS;
        *freed.wait_while(taken.lock().unwrap(), |taken| *taken >= most).unwrap() += 1;
        Self(())
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let (taken, freed) = &TURNS;
        *taken.lock().unwrap() -= 1;
        freed.notify_one();
    }
}

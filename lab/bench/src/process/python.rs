//! Real processes on the Python client library: how `stage.py` is started, and how what it logs
//! becomes part of the history.

use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::{fs, io, process};

use driftline_api::local::Command;
use driftline_history::{Event, Nanos, What, write_events};
use serde_json::json;

use super::history_writer::number;
use super::spec::{TIMELINE_POLL, timeline_in};
use super::{Numbering, ProcessSpec, Real, history_in};

const SCRIPT: &str = "bench-process.py";
/// Links to the interpreter and to the library.
const INTERPRETER: &str = "python3";
const PACKAGE: &str = "driftline";

/// Puts the program in the cluster's directory. Fails if it could not run.
///
/// The `python3` on the path may be a wrapper, and its site may load anything, at a cost of several times
/// the program's own start. So the two things that they would find are found here, once.
pub fn install(cluster_dir: &Path) -> io::Result<()> {
    let script = "import driftline, sys; print(sys.executable); print(driftline.__path__[0])";
    let trial = process::Command::new(INTERPRETER).args(["-c", script]).current_dir("/").output();
    let found =
        trial.map(|it| String::from_utf8_lossy(&it.stdout).into_owned()).unwrap_or_default();
    let Some((interpreter, package)) = found.trim_end().split_once('\n') else {
        let advice = "install it with `pip install ./python`, or give its full path in PYTHONPATH";
        return Err(io::Error::other(format!("{INTERPRETER} cannot import {PACKAGE}; {advice}")));
    };
    symlink(interpreter, cluster_dir.join(INTERPRETER))?;
    symlink(package, cluster_dir.join(PACKAGE))?;
    fs::create_dir(logs_in(cluster_dir))?;
    fs::write(cluster_dir.join(SCRIPT), include_str!("stage.py"))
}

pub(super) fn command(spec: &ProcessSpec, real: &Real) -> Command {
    let orders = json!({
        "logs": logs_in(&real.cluster_dir),
        "timeline": timeline_in(&real.cluster_dir),
        "timeline_poll": TIMELINE_POLL,
        "label": spec.label,
        "state_bytes": spec.state_bytes,
        "seed": spec.state_seed,
        "read_max": spec.read_max,
        "is_source": spec.arrivals.is_some(),
        "sizes": spec.arrivals.as_ref().map(|it| it.sizes()),
        "rate": real.rate,
        "first_id": Numbering::of(real.maker).next(false),
    });
    Command {
        directory: "/".into(),
        program: real.cluster_dir.join(INTERPRETER).into(),
        arguments: vec![
            "-S".into(),
            real.cluster_dir.join(SCRIPT).into(),
            orders.to_string().into(),
        ],
        ..Command::default()
    }
}

/// Turns the log of each start of each process into a file of the history.
pub fn transcribe(cluster_dir: &Path) -> io::Result<()> {
    for entry in fs::read_dir(logs_in(cluster_dir)).into_iter().flatten() {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        let node = number(name.split('-').next().unwrap_or_default());
        let event = |line: &str| {
            serde_json::from_str(line).map(|(at, what): (Nanos, What)| Event { at, node, what })
        };
        // A process that is killed may leave its last line unfinished, and has not acted on it.
        let log = fs::read_to_string(entry.path())?;
        let lines = log.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        let events = lines.map(event).collect::<Result<Vec<_>, _>>()?;
        write_events(&events, &history_in(cluster_dir).join(format!("process-{name}")))
            .map_err(io::Error::other)?;
    }
    Ok(())
}

fn logs_in(cluster_dir: &Path) -> PathBuf {
    cluster_dir.join("python-logs")
}

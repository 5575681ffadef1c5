//! This actor's part, and its access to the round's record and flags; see `lab/audit/record.py`.

use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::sync::LazyLock;

use rustix::time::{ClockId, clock_gettime};
use serde::Deserialize;
use serde_json::{Value, json};

pub static PART: LazyLock<Part> = LazyLock::new(|| {
    let text = std::env::args().next_back().unwrap_or_default();
    serde_json::from_str(&text).expect("the last argument is a part")
});

static RECORD: LazyLock<File> = LazyLock::new(|| {
    File::options().append(true).open(PART.directory.join("record")).expect("the round has begun")
});

#[derive(Deserialize)]
pub struct Part {
    directory: PathBuf,
    pub seed: u64,
    pub name: String,
    pub number: u32,
    pub library: String,
    pub role: String,
    pub details: Details,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Details {
    pub stream: String,
    pub name: String,
    pub role: String,
    pub sizes: String,
    pub pace: Option<f64>,
    pub count: Option<u32>,
}

/// Adds an event of this actor, with the fields of each of `objects`.
pub fn add(event: &str, objects: &[&Value]) {
    let now = clock_gettime(ClockId::Monotonic);
    let t = now.tv_sec as f64 + now.tv_nsec as f64 / 1e9;
    let mut line = json!({ "t": t, "event": event, "actor": PART.name });
    for (key, value) in objects.iter().filter_map(|it| it.as_object()).flatten() {
        line[key] = value.clone();
    }
    (&*RECORD).write_all(format!("{line}\n").as_bytes()).expect("the record takes a line");
}

pub fn flag(name: &str) -> bool {
    PART.directory.join(name).exists()
}

/// Raises the flag `what` of this actor.
pub fn announce(what: &str) {
    File::create(PART.directory.join(format!("{what}-{}", PART.name))).expect("flags can be made");
}

/// A machine's crash would have taken this process along. The audit killed only the daemon.
pub fn die_orphaned(node: &str, why: &str) -> ! {
    add("orphaned", &[&json!({ "node": node, "why": why })]);
    std::process::exit(1)
}

//! A daemon's log, on stderr.
//!
//! A thread of its own writes it, since stderr may be a pipe that nobody reads. Whoever logs waits
//! for that thread only briefly, which keeps a healthy log complete up to the instant of a crash.

use std::collections::VecDeque;
use std::io::{self, IsTerminal, Write};
use std::sync::{Condvar, LazyLock, Mutex, MutexGuard, PoisonError};
use std::time::Instant;
use std::{env, thread};

use driftline_node::Patience;
use tracing_subscriber::filter::LevelFilter;
use tracing_subscriber::prelude::*;
use tracing_subscriber::{EnvFilter, Registry, fmt, reload};

/// Lines that would take the queue past this are dropped, and counted.
const QUEUED_BYTES_MAX: usize = 1 << 20;

static QUEUE: LazyLock<Mutex<Queue>> = LazyLock::new(Mutex::default);
static QUEUED: Condvar = Condvar::new();
static WRITTEN: Condvar = Condvar::new();

#[derive(Default)]
struct Queue {
    lines: VecDeque<String>,
    bytes: usize,
    /// How many lines have ever been queued, and written.
    queued: u64,
    written: u64,
    dropped: u64,
    patience: Patience,
}

#[derive(clap::Args, Clone)]
#[group(id = "logging")]
pub struct Options {
    /// What to log: a level, or a list such as `info,driftline_node::link=debug`
    #[arg(long, env = filter_variable(), default_value = "info", value_name = "FILTER", value_parser = filter)]
    log: String,
    /// How to log it
    #[arg(long, env = "DRIFTLINE_LOG_FORMAT", value_enum, default_value_t = Format::Text)]
    pub log_format: Format,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    Text,
    /// An object a line
    Json,
}

pub struct Log(reload::Handle<EnvFilter, Registry>);

impl Options {
    pub fn start(&self) -> io::Result<Log> {
        thread::Builder::new().name("log".into()).spawn(write_lines)?;
        let (filter, handle) = reload::Layer::new(EnvFilter::new(&self.log));
        let colour = io::stderr().is_terminal() && console::colors_enabled_stderr();
        let layer = fmt::layer().with_writer(|| OneLine);
        let layer = match self.log_format {
            Format::Text => layer.with_ansi(colour).boxed(),
            Format::Json => layer.json().flatten_event(true).boxed(),
        };
        tracing_subscriber::registry().with(filter).with(layer).init();
        Ok(Log(handle))
    }
}

impl Log {
    pub fn refilter(&self, options: &Options) {
        self.0.reload(EnvFilter::new(&options.log)).expect("the log lasts as long as the process");
    }
}

/// Takes each event in one write, and keeps it to one line. Events quote users and other nodes,
/// whose line breaks would let them forge further events.
struct OneLine;

impl Write for OneLine {
    fn write(&mut self, event: &[u8]) -> io::Result<usize> {
        let is_a_break = |it: char| it.is_whitespace() && !matches!(it, ' ' | '\t');
        let line = String::from_utf8_lossy(event).trim_end().replace(is_a_break, " ") + "\n";
        enqueue(line);
        Ok(event.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn enqueue(line: String) {
    let mut queue = lock_queue();
    if queue.bytes > 0 && queue.bytes + line.len() > QUEUED_BYTES_MAX {
        queue.dropped += 1;
        return;
    }
    queue.bytes += line.len();
    queue.queued += 1;
    queue.lines.push_back(line);
    QUEUED.notify_one();
    // The thread that writes cannot wait for itself.
    if thread::current().name() != Some("log") {
        let (ours, began, most) = (queue.queued, Instant::now(), queue.patience.left());
        let waited = WRITTEN.wait_timeout_while(queue, most, |queue| queue.written < ours);
        waited.unwrap_or_else(PoisonError::into_inner).0.patience.spend(began.elapsed());
    }
}

fn write_lines() {
    loop {
        let waited = QUEUED.wait_while(lock_queue(), |queue| queue.lines.is_empty());
        let line = waited.unwrap_or_else(PoisonError::into_inner).lines.pop_front();
        let Some(line) = line else { continue };
        io::stderr().write_all(line.as_bytes()).ok();
        let mut queue = lock_queue();
        queue.bytes -= line.len();
        queue.written += 1;
        let dropped = if queue.lines.is_empty() { std::mem::take(&mut queue.dropped) } else { 0 };
        drop(queue);
        WRITTEN.notify_all();
        if dropped > 0 {
            tracing::warn!(dropped, "the log was not read for a while, and has lost lines");
        }
    }
}

fn lock_queue() -> MutexGuard<'static, Queue> {
    QUEUE.lock().unwrap_or_else(PoisonError::into_inner)
}

/// `RUST_LOG` is shared with other programs, so it counts only if it has a level for all or names our modules.
fn filter_variable() -> &'static str {
    const OWN: &str = "DRIFTLINE_LOG";
    let is_for_us = |it: &str| it.starts_with("driftline") || it.parse::<LevelFilter>().is_ok();
    let shared = env::var("RUST_LOG").unwrap_or_default();
    let applies = shared.split(',').map(str::trim).any(|it| !it.is_empty() && is_for_us(it));
    if applies && env::var_os(OWN).is_none() { "RUST_LOG" } else { OWN }
}

/// A misspelt level would pass for the name of the only module to log.
fn filter(text: &str) -> Result<String, String> {
    let words =
        || text.split(',').map(str::trim).filter(|it| !it.is_empty() && !it.contains(['=', '[']));
    if !words().any(|it| it.parse::<LevelFilter>().is_ok())
        && let Some(word) = words().find(|it| !it.starts_with("driftline"))
    {
        return Err(format!("`{word}` is no level; use error, warn, info, debug, trace or off"));
    }
    EnvFilter::try_new(text).map(|_| text.to_owned()).map_err(|error| error.to_string())
}

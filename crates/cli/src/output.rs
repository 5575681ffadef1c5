//! Everything that we print. A closed stdout or stderr is never an error.

use std::fmt::Display;
use std::io::{self, IsTerminal, Write};
use std::sync::OnceLock;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use console::style;
use serde::Serialize;

use crate::options::{Format, Listing};
use crate::stderr;

const ROWS_ON_A_TERMINAL: usize = 100;
const NAMES_SHOWN: usize = 8;
const ASK_EVERY: Duration = Duration::from_secs(1);

/// See `queue_notes`.
static NOTES: OnceLock<Sender<Queued>> = OnceLock::new();

enum Queued {
    Note {
        line: String,
        is_error: bool,
    },
    /// Dropped once all before it have been written.
    Mark(Sender<()>),
}

/// One object of a listing.
pub trait Row: Serialize {
    const COLUMNS: &[&str];
    fn cells(&self) -> Vec<String>;
}

impl Format {
    pub fn print(&self, value: &(impl Serialize + Display)) -> Result<()> {
        if self.json { json(value) } else { line(value) }
    }

    pub fn list<R: Row>(&self, rows: &[R]) -> Result<()> {
        if self.json { json(&rows) } else { line(table(rows)) }
    }
}

impl Listing {
    pub fn print<R: Row>(&self, rows: &[R]) -> Result<()> {
        let is_watched = !self.format.json && io::stdout().is_terminal();
        let limit = self.limit.or(is_watched.then_some(ROWS_ON_A_TERMINAL)).filter(|&it| it > 0);
        let (shown, rest) = rows.split_at(rows.len().min(limit.unwrap_or(usize::MAX)));
        self.format.list(shown)?;
        if !rest.is_empty() {
            note(format_args!("...and {} more; --limit 0 shows all", rest.len()));
        }
        Ok(())
    }
}

pub fn or_dash(value: Option<impl ToString>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}

/// Without a space, so that it is one column to `awk` too.
pub fn size(bytes: u64) -> String {
    ByteSize(bytes).to_string().replace(' ', "")
}

/// The first few, and how many more.
pub fn some_of(names: &[&str]) -> String {
    match names.split_at(names.len().min(NAMES_SHOWN)) {
        (all, []) => all.join(", "),
        (first, rest) => format!("{} and {} more", first.join(", "), rest.len()),
    }
}

pub fn line(text: impl Display) -> Result<()> {
    line_if_read(text).map(drop)
}

/// Says whether anyone still reads stdout.
pub fn line_if_read(text: impl Display) -> Result<bool> {
    match writeln!(io::stdout(), "{}", text.to_string().trim_end_matches('\n')) {
        Ok(()) => Ok(true),
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(false),
        Err(error) => Err(error).context("cannot write to stdout"),
    }
}

pub fn note(text: impl Display) {
    say(text, false);
}

fn say(text: impl Display, is_error: bool) {
    let line = format!("{text}\n");
    match NOTES.get() {
        Some(queue) => drop(queue.send(Queued::Note { line, is_error })),
        None => stderr::write(&line, is_error),
    }
}

/// From now on a thread of their own writes notes, warnings and errors, so that a full stderr holds
/// nobody else up. The command must `await_notes` before it exits.
pub fn queue_notes() {
    let (queue, notes) = mpsc::channel();
    if NOTES.set(queue).is_ok() {
        thread::spawn(move || {
            for queued in notes {
                match queued {
                    Queued::Note { line, is_error } => stderr::write(&line, is_error),
                    Queued::Mark(written) => drop(written),
                }
            }
        });
    }
}

/// Until all that are queued have been written, or stderr is slow and `gives_up` says so.
pub fn await_notes(gives_up: impl Fn() -> bool) {
    let Some(queue) = NOTES.get() else { return };
    let (written, wait) = mpsc::channel();
    queue.send(Queued::Mark(written)).ok();
    while wait.recv_timeout(ASK_EVERY) == Err(RecvTimeoutError::Timeout) && !gives_up() {}
}

pub fn warning(text: impl Display) {
    note(format_args!("{} {text}", style("warning:").for_stderr().yellow().bold()));
}

pub fn error(error: &anyhow::Error) {
    // Many errors quote their cause, which must not be said twice.
    let mut text = error.to_string();
    for cause in error.chain().skip(1).map(ToString::to_string) {
        if !text.contains(&cause) {
            text = format!("{text}: {cause}");
        }
    }
    say(format_args!("{} {text}", style("error:").for_stderr().red().bold()), true);
}

fn json(value: &impl Serialize) -> Result<()> {
    line(serde_json::to_string_pretty(value)?)
}

/// By hand, as a library that can wrap cells took nine seconds over 400,000 rows.
pub fn table<R: Row>(rows: &[R]) -> String {
    // Commands and names are other users' words, which must not steer an operator's terminal.
    let tame = |cell: String| cell.replace(char::is_control, " ");
    let heading = R::COLUMNS.iter().map(ToString::to_string).collect();
    let rows = rows.iter().map(|row| row.cells().into_iter().map(tame).collect());
    let lines: Vec<Vec<String>> = std::iter::once(heading).chain(rows).collect();
    let widest = |column: usize| lines.iter().map(|cells| cells[column].chars().count()).max();
    let widths: Vec<_> = (0..R::COLUMNS.len()).filter_map(widest).collect();
    let mut text = String::new();
    for cells in &lines {
        for (cell, width) in cells.iter().zip(&widths) {
            text.push_str(cell);
            text.extend(std::iter::repeat_n(' ', width + 2 - cell.chars().count()));
        }
        text.truncate(text.trim_end_matches(' ').len());
        text.push('\n');
    }
    text.pop();
    text
}

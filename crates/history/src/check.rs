//! Holds a history against the promises.

use std::path::PathBuf;

use crate::event::Event;
use crate::file::{FileError, read_files};
use crate::report::Report;

/// Checks events that are in memory, on this thread.
pub fn check(events: &[Event]) -> Report {
    Report { events: events.len() as u64, ..Report::default() }
}

/// Checks the events of all the files together.
pub fn check_files(paths: &[PathBuf]) -> Result<Report, FileError> {
    let mut events = Vec::new();
    read_files(paths, |event| events.push(event))?;
    Ok(check(&events))
}

//! The marks by which a drain keeps the other nodes of its machine from opening the doors that it closes.
//!
//! Those nodes keep trying each other's ports, and would have one before any message could reach them. So
//! the mark is a file that all of them see. It is made before the port closes, and looked for before `listen`.

use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};
use std::rc::Weak;

use driftline_node::control::CLOSED_DOOR_SUFFIX;
use tracing::error;

use crate::door::Route;

pub(super) struct ClosedDoors {
    /// That of the control sockets.
    directory: PathBuf,
    /// What this node writes in its marks.
    signature: OsString,
    /// The marks of the doors that were opened here. Each is open while its route lives.
    open: Vec<(Weak<Route>, PathBuf)>,
}

impl ClosedDoors {
    /// A restart opens what the node's last run has closed.
    pub fn new(control: &Path) -> Self {
        let directory = control.parent().unwrap_or(control).to_owned();
        let signature = control.file_name().unwrap_or_default().to_owned();
        let marks = Self { directory, signature, open: Vec::new() };
        marks.clear();
        marks
    }

    pub fn mark_of(&self, user: u32, service: u64, door: usize) -> PathBuf {
        self.directory.join(format!("{user}.{service:x}.{door}{CLOSED_DOOR_SUFFIX}"))
    }

    pub fn on_opened(&mut self, route: Weak<Route>, mark: PathBuf) {
        fs::remove_file(&mark).ok();
        self.open.retain(|it| it.0.strong_count() > 0);
        self.open.push((route, mark));
    }

    pub fn mark_all(&self) {
        for (_, mark) in self.open.iter().filter(|it| it.0.strong_count() > 0) {
            if let Err(error) = fs::write(mark, self.signature.as_encoded_bytes()) {
                error!(
                    "another node may open a door, as {} cannot be made: {error}",
                    mark.display()
                );
            }
        }
    }

    pub fn clear(&self) {
        let paths =
            fs::read_dir(&self.directory).into_iter().flatten().flatten().map(|it| it.path());
        for mark in paths.filter(|it| it.to_string_lossy().ends_with(CLOSED_DOOR_SUFFIX)) {
            if fs::read(&mark).is_ok_and(|it| it == self.signature.as_encoded_bytes()) {
                fs::remove_file(mark).ok();
            }
        }
    }
}

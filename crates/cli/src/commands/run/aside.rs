//! Giving another name to what a recipe has left half made, and saying so.

use std::path::{Path, PathBuf};
use std::{fs, io, iter, process};

use anyhow::Error;

use crate::output;

fn name_aside(path: &Path) -> PathBuf {
    let extend = |it: &Path| it.with_added_extension(format!("interrupted-{}", process::id()));
    let mut names = iter::successors(Some(extend(path)), |it| Some(extend(it)));
    names.find(|it| it.symlink_metadata().is_err()).expect("the names never end")
}

pub fn set_aside(path: &Path, when: &str) {
    let aside = name_aside(path);
    let note = format!("{} was begun {when}, and is now {}", path.display(), aside.display());
    report(path, fs::rename(path, &aside), &note);
}

pub fn report(path: &Path, result: io::Result<()>, note: &str) {
    match result {
        Ok(()) => output::note(format_args!("driftline: {note}")),
        // Make may have deleted it just now.
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        Err(error) => output::error(
            &Error::new(error).context(format!("{} may be half made", path.display())),
        ),
    }
}

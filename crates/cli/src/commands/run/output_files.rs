//! A standard output or error that is a regular file.
//!
//! A stage has a pipe in its place, and buffered bytes reach the file a little later. So a program that opens the
//! file too cannot tell that it is its own output, as `cat` and `grep` otherwise do, and may not find in
//! it what it has written. Such a line fails, unless its first stage is done with the file before any write.

use std::fs;
use std::os::unix::fs::MetadataExt;

use anyhow::{Error, Result, anyhow};
use driftline_stage::OutputFile;
use rustix::fs::{fstat, tell};
use rustix::stdio::{stdin, stdout};

/// Fails if standard input is the file on standard output, and has something left to read.
pub fn find() -> Result<Vec<OutputFile>> {
    let describe = |number| {
        let link = format!("/proc/self/fd/{number}");
        let inode = fs::metadata(&link).ok().filter(|it| it.is_file())?.ino();
        Some(OutputFile { number, path: fs::read_link(link).ok()?.into(), inode })
    };
    if let (Some(file), Ok(input), Ok(output)) = (describe(1), fstat(stdin()), fstat(stdout()))
        && (input.st_dev, input.st_ino) == (output.st_dev, output.st_ino)
        && tell(stdin())? < output.st_size as u64
    {
        return Err(used_error(&file));
    }
    Ok([1, 2].into_iter().filter_map(describe).collect())
}

pub fn used_error(file: &OutputFile) -> Error {
    anyhow!(
        "a stage uses {}, and cannot tell that it is also its output, since it writes to a pipe; put \
         the redirection inside the line, or send the output elsewhere",
        file.path.display()
    )
}

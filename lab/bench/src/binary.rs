//! A copy of the nodes' binary that the kernel can map in huge pages.
//!
//! All nodes share the code, but each has its own page tables, which have left the caches whenever it wakes.
//! A file's pages are huge only if one call wrote them, and no linker or installer writes so.

use std::fs;
use std::path::{Path, PathBuf};

use driftline_cluster::Tenancy;
use rustix::fs::{Access, access};

use crate::BenchError;
use crate::workload::Workload;

/// The tables of fewer nodes stay in the caches.
const NODES_MIN: u32 = 100;

/// Points `binary` at a copy, which lasts as long as what is returned.
pub fn copy_for(workload: &Workload, binary: &mut PathBuf) -> Result<Option<Tenancy>, BenchError> {
    if workload.nodes < NODES_MIN {
        return Ok(None);
    }
    let scratch = Tenancy::scratch()?;
    let copy = scratch.dir.path().join(binary.file_name().unwrap_or_default());
    write(binary, &copy)?;
    // A temporary directory may forbid programs.
    if access(&copy, Access::EXEC_OK).is_ok() {
        *binary = copy;
    }
    Ok(Some(scratch))
}

fn write(original: &Path, copy: &Path) -> std::io::Result<()> {
    fs::write(copy, fs::read(original)?)?;
    fs::set_permissions(copy, fs::metadata(original)?.permissions())
}

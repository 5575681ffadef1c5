//! The way from `driftline` to the commands of the lab, which is a binary of its own.
//!
//! The daemon that operators install should hold no benchmark and no checker. So `driftline bench`
//! and its like run `driftline-lab`, which a build of the whole checkout leaves in the same directory.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};
use driftline_node::program::Programs;

use crate::options::this_binary;

const BINARY: &str = "driftline-lab";

/// All that differs between `driftline` and `driftline-lab`.
#[derive(Clone, Copy)]
pub struct Lab {
    /// Runs the lab's command that this process's arguments name.
    pub run: fn() -> Result<()>,
    /// Adds kinds of program to a node that is starting in the given cluster directory.
    pub register: fn(&mut Programs, &Path),
}

impl Lab {
    /// For a binary that does not contain the lab.
    pub const BESIDE: Self = Self { run: exec, register: |_, _| {} };
}

/// The arguments of one of the lab's commands. Only the lab parses them, `--help` included.
#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct Unparsed {
    /// With --help, the command describes them
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<OsString>,
}

fn exec() -> Result<()> {
    let path = this_binary()?.with_file_name(BINARY);
    let error = Command::new(&path).args(std::env::args_os().skip(1)).exec();
    Err(error).with_context(|| {
        format!(
            "this command is part of the lab, and needs {}; `cargo build --release` in a checkout \
             makes it",
            path.display()
        )
    })
}

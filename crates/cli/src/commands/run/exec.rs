//! `driftline exec`.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::Read;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::{env, io, process};

use anyhow::{Error, Result};
use object::Endianness;
use object::elf::{EM_AARCH64, EM_X86_64, FileHeader64};
use object::read::elf::{FileHeader, ProgramHeader};
use rustix::fs::{Access, access};
use rustix::io::Errno;

use super::pipeline::{self, Stage};
use super::recipe;
use super::targets::is_make;
use crate::options::WhichCluster;
use crate::output;

const CANNOT_RUN: u8 = 126;
const NOT_FOUND: u8 = 127;
/// Where the C library looks for a program if there is no `PATH`.
const DEFAULT_PATH: &str = "/bin:/usr/bin";
/// The kernel reads no more of a script's first line.
const FIRST_LINE_BYTES: usize = 256;
/// Linkers put the name of a program's loader right after its headers.
const HEAD_BYTES: u64 = 4096;
/// The kernel follows five scripts, to a program and its loader.
const CHAIN_MAX: usize = 7;

/// Run one program on some node, with no shell: a launcher for CMake and ninja
///
/// The program is one stage, and is treated as a recipe of `driftline sh` is. Its arguments reach it
/// unchanged. The exit status is the program's, 126 if it cannot be run, 127 if it is not found, and
/// 125 if Driftline itself failed. If the program is killed or lost, this command dies of a signal.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline exec -- cc -c main.c
  cmake -G Ninja -DCMAKE_C_COMPILER_LAUNCHER='driftline;exec;--' . && ninja -j32")]
pub struct Args {
    #[command(flatten)]
    options: recipe::Options,
    /// The program and its arguments
    #[arg(required = true, trailing_var_arg = true, value_name = "PROGRAM")]
    words: Vec<OsString>,
}

impl Args {
    pub fn run(self, cluster: &WhichCluster) -> ! {
        pipeline::exit(self.run_program(cluster).map(Some))
    }

    fn run_program(self, cluster: &WhichCluster) -> Result<u8> {
        let Self { options, words: mut arguments } = self;
        let line = Vec::from_iter(arguments.iter().map(|it| quoted(it.as_bytes()))).join(&b' ');
        let (line, program) = (OsString::from_vec(line), arguments.remove(0));
        let error = if recipe::must_run_here() || is_make(program.as_bytes()) {
            recipe::run_here(process::Command::new(&program).args(arguments))
        } else if let Err(error) = check_runnable(&program) {
            error.into()
        } else {
            return options.run(Stage { line, program, arguments }, cluster);
        };
        let status = if error.kind() == io::ErrorKind::NotFound { NOT_FOUND } else { CANNOT_RUN };
        output::error(&Error::new(error).context(format!("cannot run `{}`", program.display())));
        Ok(status)
    }
}

/// As a shell would have it. Such a line is only shown, and searched for the files that it names.
fn quoted(word: &[u8]) -> Vec<u8> {
    let is_plain = |it: &u8| it.is_ascii_alphanumeric() || b"%+,-./:=@_".contains(it);
    if !word.is_empty() && word.iter().all(is_plain) {
        return word.into();
    }
    let parts = Vec::from_iter(word.split(|&it| it == b'\''));
    [b"'", &parts.join(&b"'\\''"[..])[..], b"'"].concat()
}

/// Fails as `execvp` would. A stage goes only where it has its caller's program.
fn check_runnable(program: &OsStr) -> Result<(), Errno> {
    let check = |path: &Path| {
        let mut path = path.to_owned();
        for _ in 0..CHAIN_MAX {
            access(&path, Access::EXEC_OK)?;
            path.is_file().then_some(()).ok_or(Errno::ACCESS)?;
            let Some(interpreter) = interpreter_of(&path) else { return Ok(()) };
            path = interpreter;
        }
        Err(Errno::LOOP)
    };
    if program.is_empty() || program.as_bytes().contains(&b'/') {
        return check(program.as_ref());
    }
    let search = env::var_os("PATH").unwrap_or(DEFAULT_PATH.into());
    let tries =
        Vec::from_iter(env::split_paths(&search).map(|it: PathBuf| check(&it.join(program))));
    [Ok(()), Err(Errno::ACCESS)]
        .into_iter()
        .find(|it| tries.contains(it))
        .unwrap_or(Err(Errno::NOENT))
}

/// The file that the kernel needs to run this one: a script's interpreter, or a program's loader.
fn interpreter_of(path: &Path) -> Option<PathBuf> {
    let mut head = Vec::new();
    File::open(path).ok()?.take(HEAD_BYTES).read_to_end(&mut head).ok()?;
    let name = if let Some(rest) = head.strip_prefix(b"#!") {
        let line = rest.split(|it| b"\n\0".contains(it)).next()?;
        let name = line.split(|it| b" \t".contains(it)).find(|it| !it.is_empty())?;
        (name.len() < FIRST_LINE_BYTES - b"#!".len()).then_some(name)?
    } else {
        let header = FileHeader64::<Endianness>::parse(&*head).ok()?;
        // An emulator has its own place for another machine's loader.
        let own = if cfg!(target_arch = "aarch64") { EM_AARCH64 } else { EM_X86_64 };
        let endian = header.endian().ok().filter(|&it| header.e_machine(it) == own)?;
        let mut parts = header.program_headers(endian, &*head).ok()?.iter();
        parts.find_map(|it| it.interpreter(endian, &*head).ok()?)?
    };
    Some(OsStr::from_bytes(name).into())
}

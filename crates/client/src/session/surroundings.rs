//! What a program may have changed since it described its command, and so must take along.

use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;
use std::{env, ffi};

use driftline_local::Cause;
use rustix::fs::Mode;
use serde::{Deserialize, Serialize};

use super::input;
use crate::{Error, Result};

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Surroundings {
    directory: Option<Vec<u8>>,
    umask: Option<u32>,
    has_input: bool,
}

impl Surroundings {
    pub fn current() -> Self {
        let directory = env::current_dir().ok().map(|it| it.into_os_string().into_vec());
        Self {
            directory,
            umask: crate::greeting::umask().map(u32::from),
            has_input: input::exists(),
        }
    }

    pub fn replace_input(&self) -> Result<()> {
        let failed =
            |error| Error::new(Cause::Invalid, format!("cannot replace its stdin: {error}"));
        if self.has_input { input::sever().map_err(failed) } else { Ok(()) }
    }

    pub fn enter(self) -> Result<()> {
        self.umask.map(Mode::from_raw_mode).map(rustix::process::umask);
        let Some(directory) = self.directory else { return Ok(()) };
        let directory = PathBuf::from(ffi::OsString::from_vec(directory));
        env::set_current_dir(&directory).map_err(|error| {
            Error::new(Cause::Invalid, format!("cannot enter {}: {error}", directory.display()))
        })
    }
}

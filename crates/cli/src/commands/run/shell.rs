//! Splitting a line into its commands and their stages, with the shell itself as the only parser.
//!
//! An operator is at the top level exactly if the text before it is a whole command, and stops being
//! one when a `|` is added. Inside quotes or brackets the first fails; after a backslash or in a
//! comment, the second.

use std::ffi::{OsStr, OsString};
use std::io;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::Path;
use std::process::{self, Output, Stdio};

use super::pipeline::Stage;

pub struct Shell {
    pub program: &'static str,
    options: &'static [&'static str],
}

/// One pipeline of a list, which may have just one stage.
pub struct Command {
    /// What joins it to the one before, and where that is in the line.
    pub joint: Joint,
    pub at: usize,
    pub stages: Vec<Vec<u8>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Joint {
    Then,
    And,
    Or,
}

impl Shell {
    /// A pipeline inside a stage is to fail as the whole does, which takes bash.
    pub fn find() -> Self {
        if Path::new("/bin/bash").exists() {
            Self { program: "/bin/bash", options: &["--norc", "-o", "pipefail"] }
        } else {
            Self { program: "/bin/sh", options: &[] }
        }
    }

    pub fn stage(&self, script: &OsStr) -> Stage {
        let title = script.to_string_lossy().trim().to_owned();
        Stage { title, program: self.program.into(), arguments: self.arguments(script) }
    }

    /// Each stage repeats the `cd` commands, and the first alone says if one fails.
    pub fn stages(&self, directories: &[&[u8]], scripts: &[Vec<u8>]) -> Vec<Stage> {
        let stage = |(index, script): (usize, &Vec<u8>)| {
            let and: &[u8] = if index == 0 { b"&&" } else { b" 2>/dev/null &&" };
            let parts: Vec<_> =
                directories.iter().flat_map(|&it| [it, and]).chain([&script[..]]).collect();
            self.stage(&OsString::from_vec(parts.concat()))
        };
        scripts.iter().enumerate().map(stage).collect()
    }

    /// None if the line has no pipe, or a command that is negated, timed or put in the background.
    pub fn commands(&self, line: &[u8]) -> io::Result<Vec<Command>> {
        if !line.contains(&b'|') {
            return Ok(Vec::new());
        }
        let (mut commands, mut start) = (Vec::new(), 0);
        let mut command = Command { joint: Joint::Then, at: 0, stages: Vec::new() };
        for (at, &byte) in line.iter().enumerate() {
            let (before, after) = (&line[start.min(at)..at], &line[at + 1..]);
            let is_operator = b"|&;\n".contains(&byte) && self.ends_command(before, byte)?;
            let (joint, width) = match (byte, after.first()) {
                _ if !is_operator => continue,
                (b'&', Some(b'>')) => continue,
                (b'&', Some(b'&')) => (Joint::And, 2),
                (b'&', _) => return Ok(Vec::new()),
                (b'|', Some(b'|')) => (Joint::Or, 2),
                (b'|', Some(b'&')) => {
                    command.stages.push([b"{ ", before, b"\n} 2>&1"].concat());
                    start = at + 2;
                    continue;
                }
                (b'|', _) => {
                    command.stages.push(before.to_vec());
                    start = at + 1;
                    continue;
                }
                _ if after.trim_ascii().is_empty() => continue,
                _ => (Joint::Then, 1),
            };
            command.stages.push(before.to_vec());
            commands
                .push(std::mem::replace(&mut command, Command { joint, at, stages: Vec::new() }));
            start = at + width;
        }
        command.stages.push(line[start..].to_vec());
        commands.push(command);
        let concerns_all = |command: &Command| {
            let first = command.stages[0].trim_ascii().split(u8::is_ascii_whitespace).next();
            matches!(first, Some(b"!" | b"time"))
        };
        Ok(if commands.iter().any(concerns_all) { Vec::new() } else { commands })
    }

    fn arguments(&self, script: &OsStr) -> Vec<OsString> {
        let options = self.options.iter().chain(&["-c", "--"]).map(OsString::from);
        options.chain([script.into(), "driftline".into()]).collect()
    }

    fn ends_command(&self, text: &[u8], next: u8) -> io::Result<bool> {
        let parses =
            |parts: &[&[u8]]| Ok::<_, io::Error>(self.check(&parts.concat())?.status.success());
        if next == b'\n' {
            // It ends a comment too, but not a line that has only that, or that goes on.
            return parses(&[b"{ ", text, b"\n}"]);
        }
        Ok(!text.trim_ascii().is_empty() && parses(&[text])? && !parses(&[text, b"|"])?)
    }

    /// Parses, and runs nothing.
    pub fn check(&self, script: &[u8]) -> io::Result<Output> {
        let mut arguments = self.arguments(OsStr::from_bytes(script));
        arguments.insert(self.options.len(), "-n".into());
        process::Command::new(self.program)
            .args(arguments)
            .env_remove("BASH_ENV")
            .stdin(Stdio::null())
            .output()
    }
}

/// Whether it is `cd WORD`, with a word that means the same each time that it is expanded.
pub fn is_plain_cd(command: &[u8]) -> bool {
    let is_plain = |byte: &u8| byte.is_ascii_alphanumeric() || b"/._+~-".contains(byte);
    let word = command.trim_ascii().strip_prefix(b"cd ");
    word.is_some_and(|word| word.iter().all(is_plain) && word != b"-")
}

//! Splitting a pipeline into its stages, with the shell itself as the only parser.
//!
//! An operator is at the top level exactly if the text before it is a whole command, and stops being
//! one when a `|` is added. Inside quotes or brackets the first fails; after a backslash or in a
//! comment, the second.

use std::ffi::{OsStr, OsString};
use std::io;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::Path;
use std::process::{Command, Output, Stdio};

pub struct Shell {
    pub program: &'static str,
    options: &'static [&'static str],
}

pub enum Parsed {
    Stages(Vec<OsString>),
    /// With the shell's own message, or ours.
    Refused(String),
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

    pub fn arguments(&self, script: &OsStr) -> Vec<OsString> {
        let options = self.options.iter().chain(&["-c", "--"]).map(OsString::from);
        options.chain([script.into(), "driftline".into()]).collect()
    }

    pub fn split(&self, line: &OsStr) -> io::Result<Parsed> {
        let line = line.as_bytes();
        let checked = self.check(line)?;
        if !checked.status.success() {
            return Ok(Parsed::Refused(String::from_utf8_lossy(&checked.stderr).trim_end().into()));
        }
        let (mut stages, mut start, mut is_list) = (Vec::new(), 0, false);
        for (at, &byte) in line.iter().enumerate() {
            let (before, after) = (&line[start.min(at)..at], &line[at + 1..]);
            let is_operator = b"|&;\n".contains(&byte) && self.ends_command(before, byte)?;
            match (byte, after.first()) {
                _ if !is_operator => {}
                (b'&', Some(b'>')) => {}
                (b'|', Some(b'&')) => {
                    stages.push([b"{ ", before, b"\n} 2>&1"].concat());
                    start = at + 2;
                }
                (b'|', next) if next != Some(&b'|') => {
                    stages.push(before.to_vec());
                    start = at + 1;
                }
                _ => is_list |= byte == b'&' || !after.trim_ascii().is_empty(),
            }
        }
        if !stages.is_empty() && (is_list || line.trim_ascii().starts_with(b"! ")) {
            return Ok(Parsed::Refused(
                "driftline: give one pipeline; put `;`, `&&`, `||`, `&`, `!` and here-documents \
                 inside a stage, in ( ) or { }"
                    .into(),
            ));
        }
        stages.push(line[start..].to_vec());
        Ok(Parsed::Stages(stages.into_iter().map(OsString::from_vec).collect()))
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
    fn check(&self, script: &[u8]) -> io::Result<Output> {
        let mut arguments = self.arguments(OsStr::from_bytes(script));
        arguments.insert(self.options.len(), "-n".into());
        Command::new(self.program)
            .args(arguments)
            .env_remove("BASH_ENV")
            .stdin(Stdio::null())
            .output()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stages(line: &str) -> Option<Vec<String>> {
        let Parsed::Stages(stages) = Shell::find().split(line.as_ref()).unwrap() else {
            return None;
        };
        Some(stages.iter().map(|stage| stage.to_str().unwrap().trim().to_owned()).collect())
    }

    #[test]
    fn only_a_pipe_at_the_top_level_splits() {
        for stage in [
            r#"grep 'a|b' "c|d" e\|f"#,
            "echo $(ls | wc) `ls | wc` ${x:-|} $((1 | 2))",
            "(a | b; c) 2>&1 >|file",
            "while read x; do case $x in a|b) c || d;; esac; done",
            "{ cat <<END\n|\nEND\n}",
        ] {
            assert_eq!(stages(&format!("a|{stage} |\n z")).unwrap(), ["a", stage, "z"]);
        }
        assert_eq!(stages("a | b # c | d").unwrap(), ["a", "b # c | d"]);
        assert_eq!(stages("a || b; c").unwrap(), ["a || b; c"]);
    }

    #[test]
    fn what_is_not_one_pipeline_is_refused() {
        for line in
            ["a |", "| a", "a | 'b", "a; b | c", "a | b && c", "a | b &", "! a | b", "a # x\nb | c"]
        {
            assert_eq!(stages(line), None, "{line}");
        }
    }
}

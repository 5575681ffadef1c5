//! Splitting a pipeline into its stages, with the shell itself as the only parser.
//!
//! An operator is at the top level exactly if the text before it is a whole command, and stops being
//! one when a `|` is added. Inside quotes or brackets the first fails; after a backslash or in a
//! comment, the second. Each such question costs a process, so none is asked of text that has only simple words.
//!
//! A list is not split. Its commands share variables, a directory, their input and temporary files,
//! which only one shell on one node can give them. Nor is a pipeline whose stages might mean
//! something else apart. One stage is always right, since the shell then gets the line as it is.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::{env, io};

/// A line with one of these may notice that each stage is a shell of its own, and not a subshell: by
/// what the shell says of itself, or by the status of a fatal error.
const TELLING: [&[u8]; 7] = [b"$$", b"${$", b"PPID", b"LINENO", b"SHLVL", b"BASH_", b"set -"];
/// At the start of a pipeline these concern all of it, and after a `|` they mean something else.
const PIPELINE_WORDS: [&[u8]; 3] = [b"!", b"time", b"coproc"];
const RESERVED_WORDS: &str =
    "case coproc do done elif else esac fi for function if in select then time until while";
/// These change how the lines after them are parsed.
const SYNTAX_COMMANDS: [&[u8]; 2] = [b"shopt", b"alias"];

pub struct Shell {
    pub program: &'static str,
    options: &'static [&'static str],
}

pub enum Parsed {
    Stages(Vec<OsString>),
    /// With the shell's own message.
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
        let whole = Parsed::Stages(vec![OsString::from_vec(line.to_vec())]);
        // Each stage would run that file, which may print, or define aliases.
        if env::var_os("BASH_ENV").is_some_and(|it| !it.is_empty()) {
            return Ok(whole);
        }
        if !line.split(|&it| it == b'|').all(is_simple_command)
            && let checked = self.check(line)?
            && !is_accepted(&checked)
        {
            let may_be_right =
                line.contains(&b'\n') && SYNTAX_COMMANDS.iter().any(|it| has(line, it));
            let message = String::from_utf8_lossy(&checked.stderr).trim_end().into();
            return Ok(if may_be_right { whole } else { Parsed::Refused(message) });
        }
        let (prefix, rest) = leading_cd(line);
        let Some(mut stages) = self.split_pipeline(rest)? else { return Ok(whole) };
        // Each stage changes its own directory, and the first alone says if that fails. But one that is there now can
        // only have gone since the line began, which under a shell no stage would notice.
        let word = prefix.trim_ascii().get(b"cd ".len()..).unwrap_or_default();
        let path = match word.strip_prefix(b"~/").zip(env::var_os("HOME")) {
            Some((below, home)) => Path::new(&home).join(OsStr::from_bytes(below)),
            None => OsStr::from_bytes(word).into(),
        };
        let later: &[u8] =
            if path.join(".").is_dir() { b" || exit 125 &&" } else { b" 2>/dev/null &&" };
        for (index, stage) in stages.iter_mut().enumerate().filter(|_| !prefix.is_empty()) {
            let and: &[u8] = if index == 0 { b"&&" } else { later };
            *stage = [prefix, and, stage].concat();
        }
        Ok(Parsed::Stages(stages.into_iter().map(OsString::from_vec).collect()))
    }

    /// None if it is no plain pipeline.
    fn split_pipeline(&self, line: &[u8]) -> io::Result<Option<Vec<Vec<u8>>>> {
        if !line.contains(&b'|') || may_tell_the_difference(line) {
            return Ok(None);
        }
        let (mut stages, mut start) = (Vec::new(), 0);
        for (at, &byte) in line.iter().enumerate() {
            let (before, after) = (&line[start.min(at)..at], &line[at + 1..]);
            let is_operator = b"|&;\n".contains(&byte) && self.ends_command(before, byte)?;
            match (byte, after.first()) {
                _ if !is_operator => {}
                (b'&', Some(b'>')) if self.is_bash() => {}
                (b'|', Some(b'&')) => {
                    stages.push([before, b" 2>&1"].concat());
                    start = at + 2;
                }
                (b'|', next) if next != Some(&b'|') => {
                    stages.push(before.to_vec());
                    start = at + 1;
                }
                _ if byte == b'&' || !after.trim_ascii().is_empty() => return Ok(None),
                _ => {}
            }
        }
        stages.push(line[start..].to_vec());
        for stage in &stages {
            if PIPELINE_WORDS.contains(&&first_word(stage)[..]) || !self.is_complete(stage)? {
                return Ok(None);
            }
        }
        Ok(Some(stages))
    }

    fn is_bash(&self) -> bool {
        self.program.ends_with("bash")
    }

    /// Whether it is a command that needs nothing of what follows. By itself the shell would let the
    /// end of the text close a here-document, whose body lies in truth in a later stage.
    fn is_complete(&self, text: &[u8]) -> io::Result<bool> {
        if is_simple_command(text) {
            return Ok(true);
        }
        let parses = |end: &[u8]| {
            Ok::<_, io::Error>(is_accepted(&self.check(&[b"{ ", text, end].concat())?))
        };
        // The second shows that the shell has read as far as that.
        Ok(parses(b"\n}")? && !parses(b"\n}\n)")?)
    }

    fn ends_command(&self, text: &[u8], next: u8) -> io::Result<bool> {
        let parses =
            |parts: &[&[u8]]| Ok::<_, io::Error>(is_accepted(&self.check(&parts.concat())?));
        if next == b'\n' || is_simple_command(text) {
            // It ends a comment too, but not a line that has only that, or that goes on.
            return self.is_complete(text);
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

/// Bash exits with 0 after a syntax error inside `[[ ]]`. Its warnings do not name `-c`.
fn is_accepted(checked: &Output) -> bool {
    checked.status.success() && !has(&checked.stderr, b": -c: ")
}

/// Whether it is a program's name and then words, with no expansion or operator that could be left open.
fn is_simple_command(text: &[u8]) -> bool {
    let is_plain = |byte: &u8| byte.is_ascii_alphanumeric() || b"/._+,:=%-".contains(byte);
    let start = text.iter().take_while(|&&it| it == b' ').count();
    let size = text[start..].iter().take_while(|&it| is_plain(it)).count();
    let (name, mut quote) = (&text[start..][..size], None);
    for &byte in text {
        match (quote, byte) {
            (None, b'\'' | b'"') => quote = Some(byte),
            (Some(open), _) if byte == open => quote = None,
            (Some(b'"'), b'$' | b'`' | b'\\') => return false,
            (None, _) if byte != b' ' && !is_plain(&byte) => return false,
            _ => {}
        }
    }
    quote.is_none() && size > 0 && !RESERVED_WORDS.split(' ').any(|it| it.as_bytes() == name)
}

fn has(text: &[u8], part: &[u8]) -> bool {
    text.windows(part.len()).any(|it| it == part)
}

fn without_continuations(text: &[u8]) -> Vec<u8> {
    let lines = text.split_inclusive(|&it| it == b'\n');
    lines.flat_map(|line| line.strip_suffix(b"\\\n").unwrap_or(line)).copied().collect()
}

fn may_tell_the_difference(line: &[u8]) -> bool {
    let line = without_continuations(line);
    // `${name?}` is a fatal error too.
    let may_fail = |text: &[u8]| {
        text.starts_with(b"{") && text.iter().take_while(|&&it| it != b'}').any(|&it| it == b'?')
    };
    TELLING.iter().any(|it| has(&line, it)) || line.split(|&it| it == b'$').skip(1).any(may_fail)
}

/// After any blank lines and comments.
fn first_word(mut stage: &[u8]) -> Vec<u8> {
    loop {
        stage = match stage {
            [b' ' | b'\t' | b'\n', rest @ ..] | [b'\\', b'\n', rest @ ..] => rest,
            [b'#', ..] => stage.splitn(2, |&it| it == b'\n').nth(1).unwrap_or_default(),
            _ => break,
        }
    }
    without_continuations(stage)
        .into_iter()
        .take_while(|it| !b" \t\n;&|<>()".contains(it))
        .collect()
}

/// Splits `cd WORD && REST` at the `&&`, if the word means the same each time that it is expanded.
fn leading_cd(line: &[u8]) -> (&[u8], &[u8]) {
    // With either of these `cd` may print, and would do so into the pipes.
    let is_set = |name| env::var_os(name).is_some_and(|it| !it.is_empty());
    if is_set("CDPATH") || is_set("BASH_FUNC_cd%%") {
        return (&[], line);
    }
    let is_plain = |byte: &u8| byte.is_ascii_alphanumeric() || b"/._+~-".contains(byte);
    let at = line.windows(2).position(|it| it == b"&&").unwrap_or(0);
    match line[..at].trim_ascii().strip_prefix(b"cd ") {
        Some(word) if word.iter().all(is_plain) && word != b"-" => (&line[..at], &line[at + 2..]),
        _ => (&[], line),
    }
}

#[cfg(test)]
mod differential;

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
            "{ a || kill 0; }",
            "while read x; do case $x in a|b) c || d;; esac; done",
            "{ cat <<END\n|\nEND\n}",
        ] {
            assert_eq!(stages(&format!("a|{stage} |\n z")).unwrap(), ["a", stage, "z"]);
        }
        assert_eq!(stages("a | b # c | d").unwrap(), ["a", "b # c | d"]);
        assert_eq!(stages("a || b; c").unwrap(), ["a || b; c"]);
    }

    /// Runs the stages one after the other, as if the second's node were slow, and returns what that one has done.
    fn late_stage(word: &str, first: &str) -> Output {
        let top = tempfile::tempdir().unwrap();
        ["old", "new"].iter().for_each(|it| std::fs::create_dir(top.path().join(it)).unwrap());
        std::os::unix::fs::symlink("old", top.path().join("link")).unwrap();
        let line = format!("cd {}/{word} && {first} | pwd -P", top.path().display());
        let run = |it: String| Command::new("sh").args(["-c", &it]).output().unwrap();
        Vec::from_iter(stages(&line).unwrap().into_iter().map(run)).remove(1)
    }

    #[test]
    fn a_stage_whose_directory_has_gone_since_the_start_says_so() {
        let late = late_stage("old", "mv ../old ../gone");
        assert!(late.status.code() == Some(125) && !late.stderr.is_empty(), "{late:?}");
    }

    /// Expected to fail: each stage follows the link for itself.
    #[test]
    #[should_panic(expected = "/new")]
    fn stages_share_a_directory_whose_link_is_switched_as_they_start() {
        let directory =
            String::from_utf8(late_stage("link", "ln -sfn new ../link").stdout).unwrap();
        assert!(directory.ends_with("/old\n"), "{directory}");
    }

    #[test]
    fn a_syntax_error_is_refused() {
        for line in ["a |", "| a", "a | 'b"] {
            assert_eq!(stages(line), None, "{line}");
        }
    }

    #[test]
    fn a_list_is_one_stage() {
        for line in [
            "a; b | c",
            "a | b && c",
            "a | b &",
            "! a | b",
            "a # x\nb | c",
            "cd d && a | b; c",
            "cd $(a) && b | c",
        ] {
            assert_eq!(stages(line).unwrap(), [line]);
        }
    }

    #[test]
    fn so_is_a_pipeline_that_might_mean_something_else_in_parts() {
        for line in [
            "cat <<END | (\nbody\nEND\nwc )",
            "cat <<END && a |\nbody\nEND\nb | c",
            "# x\n! a | b",
            "!\ta | b",
            "ti\\\nme a | b",
            "a | time b",
            "a |\\\n| b",
            "a >/tmp/$$ | b /tmp/$$",
        ] {
            assert_eq!(stages(line).unwrap(), [line]);
        }
    }

    #[test]
    fn each_stage_repeats_a_leading_cd() {
        assert_eq!(stages("cd d&& a | b").unwrap(), ["cd d&& a", "cd d 2>/dev/null && b"]);
    }
}

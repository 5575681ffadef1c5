//! Which file a recipe is to make. GNU make does not tell its shell, so a dry run of the same command is asked.
//!
//! Reading a makefile runs its `$(shell)` commands. The dry run therefore sees every file system read-only, has no
//! network, and runs `true` in place of any recipe.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, iter, thread};

use memchr::memmem;
use nix::sys::signal::SigSet;
use rustix::fs::{Mode, OFlags, open};
use rustix::process::{Pid, Signal, getegid, geteuid, kill_process_group};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use super::one_shell::unmarked;
use super::shell::Shell;

/// Set for a command that `sh` has sent to a node, and so for all that it starts. `sh` sends no such command on.
pub const INSIDE_VARIABLE: &str = "DRIFTLINE_IN_RECIPE";
/// The user waits for this after Ctrl-C.
const PATIENCE: Duration = Duration::from_secs(10);
/// Comes with the target's name before each line of a recipe, since make expands `SHELL` for each.
const MARK: &str = "driftline-target:";

/// The make that has started this process, as its directory in `/proc`.
pub struct Make(PathBuf);

/// What make would delete if a line were interrupted.
pub struct Targets {
    pub paths: BTreeSet<PathBuf>,
    /// The dry run succeeded, and had that very line. Otherwise it may have missed the rule, and these are those of similar ones.
    pub are_sure: bool,
}

impl Targets {
    pub fn named(target: &Path) -> Self {
        Self { paths: locate(target).into_iter().collect(), are_sure: true }
    }
}

/// The absolute path of the entry itself, even if that is a link.
pub fn locate(name: &Path) -> Option<PathBuf> {
    let path = Path::new(".").join(name);
    Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?))
}

impl Make {
    pub fn find() -> Option<Self> {
        let parent = |process: &PathBuf| {
            let status = fs::read_to_string(process.join("status")).ok()?;
            let pid = status.lines().find_map(|it| it.strip_prefix("PPid:"))?;
            Some(Path::new("/proc").join(pid.trim()))
        };
        let runs_make = |process: &PathBuf| {
            process.join("exe").read_link().is_ok_and(|it| is_make(it.as_os_str().as_bytes()))
        };
        iter::successors(Some("/proc/self".into()), parent).find(runs_make).map(Self)
    }

    /// `None` if the dry run does not show them.
    pub fn targets_of(&self, line: &OsStr) -> Option<Targets> {
        let (output, is_whole) = output_of(self.dry_run().ok()?)?;
        let (names, is_same) = names_in(&output, line.as_bytes())?;
        (is_same || is_whole).then(|| Targets {
            paths: names
                .into_iter()
                .filter_map(|it| locate(OsStr::from_bytes(it).as_ref()))
                .collect(),
            are_sure: is_same && is_whole,
        })
    }

    fn dry_run(&self) -> io::Result<Command> {
        let (words, variables) = (self.list("cmdline")?, self.list("environ")?);
        let variables = variables.iter().filter_map(|it| {
            let mut parts = it.splitn(2, |&byte| byte == b'=').map(OsStr::from_bytes);
            parts.next().zip(parts.next())
        });
        let mut make = Command::new(self.0.join("exe").read_link()?);
        make.env_clear().envs(variables).env(INSIDE_VARIABLE, "1").env("LANGUAGE", "C");
        let arguments = without_directories(words.iter().skip(1).map(Vec::as_slice));
        make.args(arguments.into_iter().map(OsStr::from_bytes));
        make.args([
            "--dry-run",
            "--always-make",
            "--keep-going",
            "--trace",
            "--print-data-base",
            "--jobs=1",
        ]);
        make.arg(format!("SHELL=$(if $@,$(info {MARK}$@)true,{})", Shell::find().program));
        make.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null());
        confine(&mut make);
        Ok(make)
    }

    fn list(&self, name: &str) -> io::Result<Vec<Vec<u8>>> {
        io::BufRead::split(&fs::read(self.0.join(name))?[..], 0).collect()
    }
}

pub fn is_make(path: &[u8]) -> bool {
    matches!(path.rsplit(|&it| it == b'/').next(), Some(b"make" | b"gmake"))
}

/// Make has already gone where its `-C` say, and this process with it.
fn without_directories<'a>(mut words: impl Iterator<Item = &'a [u8]>) -> Vec<&'a [u8]> {
    let mut kept = Vec::new();
    while let Some(word) = words.next() {
        match word {
            b"--" => {}
            _ if word.starts_with(b"--di") => drop((!word.contains(&b'=')).then(|| words.next())),
            // Each of these options takes the rest of the word.
            [b'-', letters @ ..]
                if let Some(at) = letters.iter().position(|it| b"-CEIOWfjlo".contains(it))
                    && letters[at] == b'C' =>
            {
                kept.extend((at > 0).then_some(&word[..=at]));
                (at + 1 == letters.len()).then(|| words.next());
            }
            _ => kept.push(word),
        }
    }
    kept
}

/// It gets a process group of its own too, so that a second Ctrl-C does not end it.
fn confine(command: &mut Command) {
    let ids = [geteuid().as_raw(), getegid().as_raw()];
    let [users, groups] = ids.map(|id| format!("{id} {id} 1"));
    let enter = move || {
        let kinds = UnshareFlags::NEWNS | UnshareFlags::NEWNET;
        // SAFETY: these flags leave the table of descriptors as it is.
        let unshare = |kinds| unsafe { unshare_unsafe(kinds) };
        if unshare(kinds).is_err() {
            unshare(kinds | UnshareFlags::NEWUSER)?;
            for (path, text) in [
                (c"/proc/self/setgroups", "deny"),
                (c"/proc/self/uid_map", &users),
                (c"/proc/self/gid_map", &groups),
            ] {
                rustix::io::write(open(path, OFlags::WRONLY, Mode::empty())?, text.as_bytes())?;
            }
        }
        let change = [libc::MOUNT_ATTR_RDONLY, 0, libc::MS_PRIVATE, 0];
        let (root, all, size) = (c"/".as_ptr(), libc::AT_RECURSIVE, size_of_val(&change));
        // SAFETY: the kernel reads the path, and a `struct mount_attr`.
        if unsafe { libc::syscall(libc::SYS_mount_setattr, -1, root, all, &change, size) } != 0 {
            return Err(io::Error::last_os_error());
        }
        Ok(SigSet::empty().thread_set_mask()?)
    };
    // SAFETY: the closure makes only system calls.
    unsafe { command.process_group(0).pre_exec(enter) };
}

/// Also says whether it has succeeded.
fn output_of(mut command: Command) -> Option<(Vec<u8>, bool)> {
    let mut child = command.spawn().ok()?;
    let (mut stdout, (sender, outputs)) = (child.stdout.take()?, mpsc::channel());
    thread::spawn(move || {
        let mut output = vec![b'\n'];
        stdout.read_to_end(&mut output).map(|_| sender.send(output))
    });
    let output = outputs.recv_timeout(PATIENCE).ok();
    if output.is_none() {
        kill_process_group(Pid::from_child(&child), Signal::KILL).ok();
    }
    output.zip(child.wait().ok().map(|it| it.success()))
}

/// A line may differ from run to run, as with `$?`. If none is the same, any that shares a word with it counts.
/// Also says whether one was the same.
fn names_in<'a>(output: &'a [u8], line: &[u8]) -> Option<(BTreeSet<&'a [u8]>, bool)> {
    let after = |start: &str| {
        let start = format!("\n{start}");
        Vec::from_iter(memmem::find_iter(output, &start).map(|at| &output[at + start.len()..]))
    };
    let entries = Vec::from_iter(after(MARK).into_iter().map(split_line));
    let names_if = |matches: &dyn Fn(&[u8]) -> bool| {
        let names = entries.iter().filter(|it| matches(it.1)).map(|it| it.0);
        Some(BTreeSet::from_iter(names)).filter(|it| !it.is_empty())
    };
    let (whole, words) = (unmarked(line.trim_ascii_start()), BTreeSet::from_iter(words_in(line)));
    let count = lines_in(&whole).count();
    let same = names_if(&|rest| {
        let own = Vec::from_iter(lines_in(rest.trim_ascii_start()).take(count));
        unmarked(&own.join(&b'\n')) == whole
    });
    let is_same = same.is_some();
    let shares_a_word = |rest: &[u8]| {
        let own = lines_in(rest).take(lines_in(line).count());
        own.flat_map(words_in).any(|it| words.contains(it))
    };
    let mut names = same.or_else(|| names_if(&shares_a_word))?;
    // In the data base, the comments on a target follow the line that names it.
    let (mut name, mut kept) = (None, BTreeSet::new());
    for text in lines_in(output) {
        if let Some(others) = text.strip_prefix(b"#  Also makes:") {
            let is_ours = name.is_some_and(|it| names.contains(it));
            names.extend(words_in(others).filter(|_| is_ours));
        } else if text.starts_with(b"#  Phony target") || text.starts_with(b"#  Precious file") {
            kept.extend(name);
        } else if !text.starts_with(b"#") {
            name = target_of_rule(text);
        }
    }
    Some((&names - &kept, is_same))
}

/// The name may have colons of its own, which make prints as they are.
fn target_of_rule(line: &[u8]) -> Option<&[u8]> {
    let name = memmem::find(line, b": ").map(|end| &line[..end]).or(line.strip_suffix(b":"))?;
    Some(name.strip_suffix(b":").unwrap_or(name))
}

fn split_line(text: &[u8]) -> (&[u8], &[u8]) {
    memchr::memchr(b'\n', text).map_or((text, &[]), |end| (&text[..end], &text[end + 1..]))
}

fn lines_in(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split(|&it| it == b'\n')
}

fn words_in(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split(u8::is_ascii_whitespace).filter(|it| !it.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_form_of_a_directory_is_taken_out_of_the_arguments() {
        let line =
            "-C a -sC b -kCc --directory d --directory=e -fCustom -j 4 --eval=C CC=cc -- all";
        let kept = without_directories(line.split(' ').map(str::as_bytes));
        assert_eq!(kept.join(&b' '), b"-s -k -fCustom -j 4 --eval=C CC=cc all");
    }
}

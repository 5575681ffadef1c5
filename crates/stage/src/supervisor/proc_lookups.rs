//! Answering a program that looks in `/proc` for a pid which its own stage does not have.
//!
//! `pids` judges whether that process lives. If so the preloaded library is given its real directory. A guess has no
//! directory, and the program would take any error for a stale lock. So where there is none to give, the call is
//! never answered, and the node ends the stage.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::fd::OwnedFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use driftline_twin::trace::Thread;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, PROC_SUPER_MAGIC, ResolveFlags, StatxFlags};
use rustix::fs::{fstatfs, major, minor, open, openat, openat2, stat, statx};
use rustix::io::Errno;
use rustix::process::geteuid;

use super::Warden;
use super::filter::{Call, Listener, Rule, When};
use super::pids::{Holder, Judgement, check_may_signal};
use super::preload::layout::{PROC_DENIED, PROC_DESCRIPTOR, PROC_LIST};
use super::user::User;
use crate::files::lock_table::NodesProc;
use crate::files::mounts;
use crate::protocol::leash::FromWarden;

pub(super) const RULE: Rule = (libc::SYS_close, When::Is(0, PROC_DESCRIPTOR));

/// The kernel passes on no descriptor that is only a path.
const OPEN: OFlags = OFlags::DIRECTORY.union(OFlags::CLOEXEC);

/// The options of `ps` whose next word may be a number that is no pid.
const PS_SHORT_OPTIONS: &str = "CGgsStUuOok";
const PS_LONG_OPTIONS: [&str; 12] = [
    "Group", "group", "ppid", "sid", "tty", "User", "user", "cols", "columns", "width", "lines",
    "rows",
];

pub(super) fn includes(call: &Call) -> bool {
    !call.is_32_bit && call.number == libc::SYS_close && call.arguments[0] as u32 == PROC_DESCRIPTOR
}

impl Warden {
    pub(super) fn answer_for_proc(&mut self, call: &Call, calls: &Listener) -> io::Result<()> {
        let (question, number) = (call.arguments[1] as usize, call.arguments[2]);
        if question == PROC_LIST {
            let named = self.named_pids(call).into_iter();
            let pid = named.filter(|&it| self.is_foreign(it, call)).nth(number as usize);
            calls.answer_with(call.id, Some(pid.map(i64::from).ok_or(Errno::NOENT.into())));
            return Ok(());
        }
        let pid = i32::try_from(number).unwrap_or(i32::MAX);
        self.look_outside(pid, call, calls, Some(Errno::NOENT), |directory, _| match question {
            PROC_DENIED => Err(Errno::ACCESS.into()),
            _ => calls.give(call, &directory).map(i64::from),
        })
    }

    /// Answers with what `show` makes of the directory of that process, if it lives outside the stage. Where the
    /// stage's own `/proc` is right, the call fails with `otherwise`, or is left to the kernel.
    pub(super) fn look_outside(
        &mut self,
        pid: i32,
        call: &Call,
        calls: &Listener,
        otherwise: Option<Errno>,
        show: impl Fn(OwnedFd, &User) -> io::Result<i64>,
    ) -> io::Result<()> {
        let answer = |it| {
            calls.answer_with(call.id, it);
            Ok(())
        };
        let as_inside = || answer(otherwise.map(|it| Err(it.into())));
        let is_found = match self.judge_pid(pid, call) {
            Judgement::AsTheKernelSays => return as_inside(),
            _ if !has_proc(call.thread) => return as_inside(),
            Judgement::Lives(holder) => {
                match directory_of(&holder, pid, call, &self.nodes_proc)
                    .and_then(|it| show(it, &self.user))
                {
                    Ok(result) => return answer(Some(Ok(result))),
                    // It has just ended or moved.
                    _ if !holder.directory.exists() => {
                        return self.look_outside(pid, call, calls, otherwise, show);
                    }
                    _ => true,
                }
            }
            Judgement::Unknown => false,
        };
        if call.is_waiting() {
            self.tell(&FromWarden::CannotShowPid { pid, is_found })
        } else {
            Ok(())
        }
    }

    /// The pids that the caller is to pick from a listing of all processes. No system call names those.
    fn named_pids(&self, call: &Call) -> Vec<i32> {
        let line = call.thread.text("cmdline");
        let words = Vec::from_iter(line.split('\0').skip(1));
        let read = |path: &str| {
            let path = fs::read_link(format!("/proc/{}/cwd", call.thread.0)).ok()?.join(path);
            let open = || File::options().read(true).custom_flags(libc::O_NONBLOCK).open(&path);
            let file = self.user.with_file_rights(open).ok()?;
            file.metadata().ok().filter(fs::Metadata::is_file)?;
            io::read_to_string(file.take(64)).ok()?.split_whitespace().next()?.parse().ok()
        };
        let mut pids = match call.thread.text("comm").trim_end() {
            "ps" => pids_for_ps(&words),
            "pgrep" | "pkill" | "pidwait" => Vec::from_iter(pid_file(&words).and_then(read)),
            _ => Vec::new(),
        };
        pids.sort_unstable();
        pids.dedup();
        pids
    }
}

/// Whether the thread has its stage's `/proc`. One that is shut in a sandbox without that would find no process under
/// a shell either. Its table has only the mounts below its root.
fn has_proc(thread: Thread) -> bool {
    let Ok(ours) = stat("/proc") else { return false };
    let whole = [&*format!("{}:{}", major(ours.st_dev), minor(ours.st_dev)), "/"].map(String::from);
    thread.text("mountinfo").lines().any(|it| it.split(' ').skip(2).take(2).eq(&whole))
}

/// A stage's process is taken from that stage's `/proc`, where its files have the pid that was asked for. Only its own
/// user gets that.
fn directory_of(holder: &Holder, pid: i32, call: &Call, proc: &NodesProc) -> io::Result<OwnedFd> {
    let root = holder.is_of_stage.then(|| open(holder.directory.join("root"), OPEN, Mode::empty()));
    // A process that has ended, and has yet to be reaped, has no root.
    let root = match root {
        None | Some(Err(Errno::NOENT)) => {
            return confine(open(&holder.directory, OPEN, Mode::empty())?, &proc.mounts, call);
        }
        Some(root) => root?,
    };
    check_may_signal(&call.thread.text("status"), &holder.status)?;
    let path = Path::new("proc").join(pid.to_string());
    let found = openat2(root, path, OPEN, Mode::empty(), ResolveFlags::NO_SYMLINKS)?;
    if fstatfs(&found)?.f_type != PROC_SUPER_MAGIC {
        return Err(Errno::ACCESS.into());
    }
    confine(found, &File::open(holder.directory.join("ns/mnt"))?, call)
}

/// The way up from a directory of that namespace leads to all of its files, and so round a sandbox or a mask.
///
/// A node that is not root cannot cut that way. Its stages have its own user's rights, so it refuses only a sandbox.
fn confine(directory: OwnedFd, namespace: &File, call: &Call) -> io::Result<OwnedFd> {
    if geteuid().is_root() {
        let tree = mounts::clone_foreign_tree(&directory, namespace)?;
        return Ok(openat(tree, ".", OPEN, Mode::empty())?);
    }
    let root = |path: &str| {
        let found = statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::MNT_ID);
        found.map(|it| (it.stx_mnt_id, it.stx_ino))
    };
    let is_free = root(&format!("/proc/{}/root", call.thread.0))? == root("/")?;
    is_free.then_some(directory).ok_or(Errno::ACCESS.into())
}

/// A list of numbers is one of pids, unless it is the value of another option.
fn pids_for_ps(words: &[&str]) -> Vec<i32> {
    let (mut pids, mut words) = (Vec::new(), words.iter().copied());
    while let Some(word) = words.next() {
        let list = match word.strip_prefix("--") {
            Some(long) if PS_LONG_OPTIONS.contains(&long) => words.next().and(None),
            Some(long) => long.strip_prefix("pid="),
            None if word.starts_with(|it: char| it.is_ascii_digit()) => Some(word),
            None => {
                // Without a dash, these letters ask for a format or a selection, and take no value.
                let is_flag = |it| !word.starts_with('-') && "GgsSu".contains(it);
                let takes_value = |it| it == 'p' || PS_SHORT_OPTIONS.contains(it) && !is_flag(it);
                match word.find(takes_value).map(|at| word[at..].split_at(1)) {
                    Some(("p", list)) => Some(list),
                    Some((_, "")) => words.next().and(None),
                    _ => None,
                }
            }
        };
        pids.extend(list.unwrap_or_default().split([',', ' ', '\t']).flat_map(str::parse::<i32>));
    }
    pids
}

fn pid_file<'a>(words: &[&'a str]) -> Option<&'a str> {
    words.iter().enumerate().find_map(|(index, word)| {
        let path = match word.strip_prefix("--") {
            Some(long) => long.strip_prefix("pidfile")?.trim_start_matches('='),
            None => word.strip_prefix('-')?.split_once('F')?.1,
        };
        if path.is_empty() { words.get(index + 1).copied() } else { Some(path) }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_numbers_that_ps_takes_for_pids_count() {
        for (line, pids) in [
            ("-p 500,600 -o pid=", &[500, 600][..]),
            ("-fp500", &[500]),
            ("-o comm= --pid 500 --pid=600 700", &[500, 600, 700]),
            ("u 500", &[500]),
            ("up 500", &[500]),
            ("aux --width 500 -u 1000 -U1000 --ppid 700 -g 800 -o ppid,pid", &[]),
        ] {
            assert_eq!(pids_for_ps(&Vec::from_iter(line.split(' '))), pids, "{line}");
        }
    }
}

//! What the threads of a process have in common, apart from memory and descriptors.

use std::ffi::OsString;
use std::os::unix::fs::MetadataExt;
use std::{fs, io};

use serde::{Deserialize, Serialize};

use super::descriptors::Tables;
use super::family::Member;
use super::signals::{self, Handlers, Queue};
use super::task::{Task, TaskMoment};
use super::timers::{READINGS_MAX, Readings, Timers};
use super::{is_deleted, keys, malformed, number, oddities, refusal, require};
use crate::args;
use crate::script::{Outcome, Script};
use crate::trace::Thread;
use crate::{Injector, Original, ask_locked_future};

const MEMBARRIER_GET_REGISTRATIONS: i32 = 1 << 9;
/// The barriers that fail unless the process has registered for them, which the next command does.
const PRIVATE_BARRIERS: [i64; 3] = [1 << 3, 1 << 5, 1 << 7];

#[derive(Serialize, Deserialize)]
pub(super) struct Process {
    pub first: Thread,
    pub tasks: Vec<Task>,
    pub adopts_orphans: bool,
    handlers: Handlers,
    timers: Timers,
    umask: u64,
    is_dumpable: bool,
    /// What `PR_GET_THP_DISABLE` says.
    huge_page_ban: i64,
    /// The commands of `membarrier` by which it has registered.
    barriers: i64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ProcessMoment {
    pub tasks: Vec<TaskMoment>,
    /// Only if they may have changed.
    handlers: Option<Handlers>,
    readings: Option<Readings>,
    pending: Queue,
    directory: OsString,
    /// The soft and the hard one of each resource.
    limits: Vec<[u64; 2]>,
    oom_score: String,
}

impl Process {
    pub fn read_all<'a>(
        original: &mut impl Original,
        members: impl Iterator<Item = &'a Member>,
        tables: &Tables,
    ) -> io::Result<Vec<Self>> {
        let (mut threads, mut scripts, mut readers) = (Vec::new(), Vec::new(), Vec::new());
        for member in members {
            require(!original.is_paused(member.first), member.first, "is stopped by a signal")?;
            threads.extend(&member.threads);
            readers.push(Self::ask(&mut scripts, member, tables)?);
        }
        let run = |all: &[_]| Ok(Injector::run_all(all, &Vec::from_iter(&scripts)));
        let outcomes = original.inject_all(&threads, run)?;
        let mut outcomes = outcomes.into_iter().collect::<io::Result<Vec<_>>>()?.into_iter();
        readers.into_iter().map(|read| read(&mut outcomes)).collect()
    }

    /// Adds a script for each of its threads. The result takes their outcomes.
    fn ask(
        scripts: &mut Vec<Script>,
        member: &Member,
        tables: &Tables,
    ) -> io::Result<impl FnOnce(&mut std::vec::IntoIter<Outcome>) -> io::Result<Self> + use<>> {
        let (first, mut script) = (member.first, Script::default());
        let place = |path: &str| fs::metadata(path).map(|it| (it.dev(), it.ino()));
        let has_our_root = place(&format!("/proc/{}/root", first.0))? == place("/")?;
        require(has_our_root, first, "has changed its root directory")?;
        let status = first.text("status");
        let mut tasks = vec![Task::ask(&mut script, first, &status)?];
        let (handlers, timers) = (Handlers::ask(&mut script), Timers::ask(&mut script, first)?);
        let (barriers, oddities) = (ask_barriers(&mut script), oddities::ask_process(&mut script));
        let (owners, keys) = (tables.ask_owners(&mut script, first), keys::ask(&mut script));
        let [dumpable, huge_page_ban] = [libc::PR_GET_DUMPABLE, libc::PR_GET_THP_DISABLE]
            .map(|what| script.call(libc::SYS_prctl, args![what, 0, 0, 0, 0]));
        let adopts = script.words(&[0]);
        script.call(libc::SYS_prctl, args![libc::PR_GET_CHILD_SUBREAPER, adopts]);
        let future = ask_locked_future(&mut script);
        scripts.push(script);
        for &thread in &member.threads[1..] {
            let mut script = Script::default();
            tasks.push(Task::ask(&mut script, thread, &thread.text("status"))?);
            scripts.push(script);
        }
        Ok(move |outcomes: &mut std::vec::IntoIter<Outcome>| {
            let all = Vec::from_iter(outcomes.take(tasks.len()));
            let done = &all[0];
            oddities::refuse(first, &oddities(done)).and(owners(done))?;
            require(keys(done).is_empty(), first, "has protection keys")?;
            // The witness takes a new area to have the usual flags.
            require(done.result(future) == 0, first, "locks all its new memory")?;
            let tasks = tasks.into_iter().zip(&all).map(|(task, its)| task(its));
            Ok(Self {
                first,
                tasks: tasks.collect::<io::Result<_>>()?,
                adopts_orphans: done.words(adopts) != [0],
                handlers: handlers(done),
                timers: timers(done),
                umask: number(&status, "Umask:", 8)?,
                is_dumpable: done.result(dumpable) == 1,
                huge_page_ban: done.result(huge_page_ban),
                barriers: barriers(done),
            })
        })
    }

    /// Adds what the threads have in common to the last script of the twin's first thread. The result checks that.
    pub fn give(
        &self,
        moment: &ProcessMoment,
        script: &mut Script,
    ) -> io::Result<impl FnOnce(&Outcome) -> io::Result<()> + use<>> {
        let (first, fits) = (self.first, self.tasks.len() == moment.tasks.len());
        let fits = fits && self.tasks.first().is_some_and(|it| it.thread == first);
        fits.then_some(()).ok_or_else(malformed)?;
        // The children that the twin has lost on the way have left this signal behind.
        signals::reset(script, libc::SIGCHLD);
        moment.handlers.as_ref().unwrap_or(&self.handlers).give(script);
        moment.pending.give(script, first, None);
        let has_ids = moment.readings.as_ref().map(|it| self.timers.give(script, it));
        self.give_settings(moment, script);
        Ok(move |done: &Outcome| {
            let has_ids = has_ids.is_none_or(|test| test(done));
            require(has_ids, first, "has timers whose ids the target's kernel cannot give")
        })
    }

    fn give_settings(&self, moment: &ProcessMoment, script: &mut Script) {
        let directory = script.text(&moment.directory);
        script.call(libc::SYS_chdir, args![directory]);
        script.call(libc::SYS_umask, args![self.umask]);
        script.call(libc::SYS_prctl, args![libc::PR_SET_DUMPABLE, i32::from(self.is_dumpable)]);
        let (is_banned, how) = (self.huge_page_ban & 1, self.huge_page_ban & !1);
        script.call(libc::SYS_prctl, args![libc::PR_SET_THP_DISABLE, is_banned, how, 0, 0]);
        for command in (0..32).map(|bit| self.barriers & 1 << bit).filter(|&it| it != 0) {
            script.call(libc::SYS_membarrier, args![command, 0, 0]);
        }
        if oom_score(self.first).ok().as_ref() != Some(&moment.oom_score) {
            let (path, score) =
                (script.text("/proc/self/oom_score_adj"), script.text(&moment.oom_score));
            let file = script.call(libc::SYS_openat, args![libc::AT_FDCWD, path, libc::O_WRONLY]);
            script.call(libc::SYS_write, args![file, score, moment.oom_score.len()]);
            script.call(libc::SYS_close, args![file]);
        }
        for (resource, limit) in moment.limits.iter().enumerate() {
            let limit = script.words(limit);
            script.call(libc::SYS_prlimit64, args![0, resource, limit, 0]);
        }
    }
}

impl ProcessMoment {
    pub fn read(original: &mut impl Original, process: &Process) -> io::Result<Self> {
        let first = process.first;
        let statuses: Vec<_> = process.tasks.iter().map(|it| it.thread.text("status")).collect();
        let queues = || {
            let own = process.tasks.iter().map(|it| Queue::of_thread(it.thread));
            (Queue::of_process(first), own.collect::<Vec<_>>())
        };
        let (mut waiting, mut handlers, mut readings) = (queues(), None, None);
        // A timer that rings between the two readings would be carried twice, or not at all.
        for tries in
            (1..).take_while(|_| process.handlers.are_fleeting() || !process.timers.is_empty())
        {
            let mut script = Script::default();
            let asked = (Handlers::ask(&mut script), Readings::ask(&mut script, &process.timers));
            let done = original.inject(first, |it| it.run(&script))?;
            (handlers, readings) = (Some(asked.0(&done)), Some(asked.1(&done)));
            if std::mem::replace(&mut waiting, queues()) == waiting {
                break;
            } else if tries == READINGS_MAX {
                return Err(refusal(first, "gets signals faster than its timers can be read"));
            }
        }
        let (mut pending, own) = waiting;
        require(!original.is_paused(first), first, "is stopped by a signal")?;
        pending.check_whole(first, &statuses[0], "ShdPnd:")?;
        let tasks = process.tasks.iter().zip(&statuses).zip(own);
        let tasks = tasks.map(|((task, status), own)| TaskMoment::read(task, status, own));
        let mut tasks = tasks.collect::<io::Result<Vec<_>>>()?;
        let mut rung = pending.take_timers();
        rung.extend(tasks.iter_mut().flat_map(|it| it.pending.take_timers()));
        match &mut readings {
            Some(readings) => readings.ring(first, &process.timers, &pending, &rung)?,
            None => require(rung.is_empty(), first, "has a signal waiting from a deleted timer")?,
        }
        let directory = fs::read_link(format!("/proc/{}/cwd", first.0))?;
        require(!is_deleted(&directory), first, "works in a directory that has been removed")?;
        let (directory, limits, oom_score) = (directory.into(), limits(first)?, oom_score(first)?);
        Ok(Self { tasks, handlers, readings, pending, directory, limits, oom_score })
    }
}

/// `prlimit` would need a capability that a container may withhold.
pub(super) fn limits(process: Thread) -> io::Result<Vec<[u64; 2]>> {
    let value = |word: &str| if word == "unlimited" { Some(u64::MAX) } else { word.parse().ok() };
    let limit = |line: &str| {
        let mut values = line.split_whitespace().filter_map(value);
        Some([values.next()?, values.next()?])
    };
    let limits: Option<Vec<_>> = process.text("limits").lines().skip(1).map(limit).collect();
    limits.filter(|it| it.len() > libc::RLIMIT_RTTIME as usize).ok_or_else(malformed)
}

fn oom_score(process: Thread) -> io::Result<String> {
    fs::read_to_string(format!("/proc/{}/oom_score_adj", process.0))
}

/// Before Linux 6.3 only a barrier's failure shows that the process has not registered for it.
fn ask_barriers(script: &mut Script) -> impl FnOnce(&Outcome) -> i64 + use<> {
    let told = script.try_call(libc::SYS_membarrier, args![MEMBARRIER_GET_REGISTRATIONS, 0, 0]);
    let tried = PRIVATE_BARRIERS
        .map(|it| (it << 1, script.try_call(libc::SYS_membarrier, args![it, 0, 0])));
    move |done| {
        let working = tried.into_iter().filter(|&(_, call)| done.result(call) == 0);
        working.fold(done.result(told).max(0), |all, (command, _)| all | command)
    }
}

//! What must be checked before a program goes by CRIU, and what must be true of it afterwards.
//!
//! CRIU drops much in silence, and it gets just those programs that have something rare. So each thing for which a
//! twin refuses a program is settled here, whichever of them the twin has met first. What shows in the kernel is a
//! *trait*, which the restored program must have too, or the move is refused. What does not show is refused at once.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::{fs, io};

use rustix::fs::FileType;
use rustix::net::sockopt::socket_type;
use rustix::net::{SocketType, getpeername};
use serde::{Deserialize, Serialize};

use super::descriptors::Tables;
use super::events::Entry;
use super::family::{self, Stat};
use super::keys::{self, Keys};
use super::pipes::{End, Pipe};
use super::task::Rights;
use super::tickers::Ticker;
use super::timers::Posix;
use super::{
    Run, line, number, oddities, openings, pairs, refusal, require, sharing, signal_watcher,
};
use crate::procfs::{duplicate, known_as};
use crate::script::Script;
use crate::trace::Thread;
use crate::{args, memory};

/// The clock of whichever thread makes the timer, in each of its three kinds.
const MAKERS_CLOCKS: [i32; 3] = [-4, -3, -2];
/// The lines of `fdinfo` that say what a counter, a set of signals, a timer or a `pidfd` is.
const CONTENTS: [&str; 4] = ["eventfd-count:", "sigmask:", "clockid:", "Pid:"];
/// The flags that any opening keeps.
const KEPT_FLAGS: i32 = libc::O_ACCMODE | libc::O_NONBLOCK | libc::O_DIRECT | libc::O_CLOEXEC;

#[derive(Default, Serialize, Deserialize)]
pub struct Portrait {
    /// Each completes a sentence about that thread's program.
    traits: BTreeSet<(Thread, String)>,
    /// CRIU rings them early, and loses their ticks.
    tickers: Vec<((Thread, i32), Ticker)>,
    keys: Vec<Keys>,
    /// The status of each zombie, which CRIU may not be allowed to read.
    pub zombies: BTreeMap<Thread, i32>,
}

/// A held program. Each of its `threads` comes after its process.
struct Sitting<'a> {
    threads: &'a [(i32, i32)],
    /// The threads of each process that lives.
    living: Vec<Vec<Thread>>,
    tables: Tables,
    /// The names of the open files that the warden provides.
    external: &'a [String],
    run: Run<'a>,
    portrait: Portrait,
}

impl Portrait {
    /// Fails if the program has something that CRIU could drop unnoticed. It must be held, and each of its
    /// `threads` comes after its process. `external` names the open files that the warden provides.
    pub fn take<'a>(
        threads: &'a [(i32, i32)],
        external: &'a [String],
        run: Run<'a>,
    ) -> io::Result<Self> {
        let mut sitting = Sitting::new(threads, external, run)?;
        sitting.check_threads()?;
        sitting.check_openings()?;
        let portrait = sitting.draw()?;
        // The target would refuse that too, but only after a dump, which clears the tile registers.
        match portrait.traits.iter().find(|it| it.1 == oddities::USES_AMX) {
            Some((thread, lost)) => Err(refusal(*thread, format!("{lost}, which no move carries"))),
            None => Ok(portrait),
        }
    }

    /// Completes the restored program, which must be held. Fails if it lacks one of the traits.
    pub fn restore<'a>(&self, threads: &'a [(i32, i32)], run: Run<'a>) -> io::Result<()> {
        self.tickers.iter().try_for_each(|(holder, it)| it.set(*holder, run))?;
        self.keys.iter().try_for_each(|it| it.restore(run))?;
        let later = Sitting::new(threads, &[], run)?.draw()?;
        self.traits.difference(&later.traits).next().map_or(Ok(()), |(thread, lost)| {
            Err(refusal(*thread, format!("{lost}, which would not be so after the move")))
        })
    }
}

impl<'a> Sitting<'a> {
    fn new(threads: &'a [(i32, i32)], external: &'a [String], run: Run<'a>) -> io::Result<Self> {
        let processes = threads.chunk_by(|one, next| one.0 == next.0);
        let processes = processes.map(|all| Vec::from_iter(all.iter().map(|it| Thread(it.1))));
        let living = Vec::from_iter(processes.filter(|it| it[0].mask().is_some()));
        let tables = Tables::read(living.iter().map(|it| it[0]), &[])?;
        Ok(Self { threads, living, tables, external, run, portrait: Portrait::default() })
    }

    fn check_threads(&self) -> io::Result<()> {
        sharing::check_usual(self.living.iter().map(Vec::as_slice))?;
        for threads in &self.living {
            for &thread in threads {
                oddities::check_movable(thread)?;
                // CRIU's own traps could not be told from it.
                let pending = thread.signals("SigPnd:") | thread.signals("ShdPnd:");
                require(pending >> (libc::SIGTRAP - 1) & 1 == 0, thread, "has a SIGTRAP waiting")?;
            }
            // Nothing shows which thread that was, and CRIU makes them all in the first.
            let is_makers = |it: &Posix| threads.len() > 1 && MAKERS_CLOCKS.contains(&it.clock);
            let otherwise = "has a timer on the processor time of one of its threads; it can move \
                             once it has deleted that";
            require(!Posix::all_of(threads[0])?.iter().any(is_makers), threads[0], otherwise)?;
        }
        Ok(())
    }

    fn check_openings(&mut self) -> io::Result<()> {
        let mut pipes = BTreeMap::<_, Vec<_>>::new();
        for &holder @ (process, file) in &self.tables.holders {
            let Some((name, info)) = self.own_opening(holder)? else { continue };
            let kind =
                || openings::look_at(holder).map(|it| FileType::from_raw_mode(it.stx_mode.into()));
            if name.starts_with("pipe:") {
                let access = number(&info, "flags:", 8)? as i32 & libc::O_ACCMODE;
                pipes.entry(name).or_default().push(End { holder, access });
            } else if name == "anon_inode:[timerfd]" {
                self.portrait
                    .tickers
                    .extend(Ticker::read(holder, self.run)?.map(|it| (holder, it)));
            } else if kind()? == FileType::Directory {
                let mut script = Script::default();
                let owner = script.try_call(libc::SYS_fcntl, args![file, libc::F_GETOWN]);
                let is_silent = (self.run)(process, &script)?.result(owner) <= 0;
                require(is_silent, process, "watches a directory (`F_NOTIFY`), which cannot move")?;
            }
        }
        pipes.values().try_for_each(|ends| Pipe::read(ends).map(drop))
    }

    fn draw(mut self) -> io::Result<Portrait> {
        for threads in std::mem::take(&mut self.living) {
            self.draw_process(&threads)?;
            threads.iter().try_for_each(|&it| self.draw_thread(threads[0], it))?;
            let descriptors = Vec::from_iter(self.tables.numbers_of(threads[0]));
            descriptors.into_iter().try_for_each(|it| self.draw_descriptor((threads[0], it)))?;
        }
        for index in 0..self.tables.holders.len() {
            if let Some((process, _)) = signal_watcher::find(&self.tables, index, self.run)? {
                let what = "shares an epoll that watches a signalfd for its own signals".to_owned();
                self.portrait.traits.insert((process, what));
            }
        }
        Ok(self.portrait)
    }

    fn draw_process(&mut self, threads: &[Thread]) -> io::Result<()> {
        let (process, mut script) = (threads[0], Script::default());
        let (oddities, keys) = (oddities::ask_process(&mut script), keys::ask(&mut script));
        let intervals = [libc::ITIMER_VIRTUAL, libc::ITIMER_PROF].map(|which| {
            let value = script.room(size_of::<libc::itimerval>());
            script.call(libc::SYS_getitimer, args![which, value]);
            (which, value)
        });
        let done = (self.run)(process, &script)?;
        let (mut all, keys) = (oddities(&done), keys(&done));
        if !keys.is_empty() {
            self.portrait.keys.push(Keys::read(threads, keys)?);
        }
        let idle = intervals.into_iter().filter(|it| done.words::<2>(it.1.at(16)) == [0; 2]);
        all.extend(idle.map(|it| format!("has interval timer {} turned off", it.0)));
        all.extend(Posix::all_of(process)?.iter().map(|it| format!("has {it}")));
        all.extend(memory::describe_flags(process)?);
        let (stat, root) =
            (Stat::of(process)?, fs::read_link(format!("/proc/{}/root", process.0))?);
        all.push(format!("has {} as its root directory", root.display()));
        all.push(format!(
            "tells its parent of its end by signal {}",
            stat.field(Stat::EXIT_SIGNAL)?
        ));
        all.push(format!("has controlling terminal {}", stat.field(Stat::TERMINAL)?));
        // The processes that lead a stage's first group and session are the node's.
        let ours = self.threads.iter().map(|it| it.0).min().unwrap_or(0);
        for (field, what) in
            [(Stat::PARENT, "parent"), (Stat::GROUP, "group"), (Stat::SESSION, "session")]
        {
            let id = Some(stat.field(field)?).filter(|&it| it >= ours);
            all.extend(id.map(|it| format!("has {it} as its {what}")));
        }
        self.portrait.traits.extend(all.into_iter().map(|it| (process, it)));
        Ok(())
    }

    fn draw_thread(&mut self, process: Thread, thread: Thread) -> io::Result<()> {
        let (mut script, status) = (Script::default(), thread.text("status"));
        let (oddities, death) = (oddities::ask_thread(&mut script, &status), script.room(8));
        script.call(libc::SYS_prctl, args![libc::PR_GET_PDEATHSIG, death]);
        let done = (self.run)(thread, &script)?;
        let mut all = oddities(&done);
        all.extend(Rights::describe(&status));
        all.push(format!("has the umask {}", line(&status, "Umask:")));
        // The signal of a timer is sent anew by that timer.
        let timers = Vec::from_iter(Posix::all_of(process)?.iter().map(Posix::signal));
        for (name, whom) in [("SigPnd:", "one thread"), ("ShdPnd:", "any thread")] {
            let pending = number(&status, name, 16)?;
            let signals =
                (1..=64).filter(|it| pending >> (it - 1) & 1 == 1 && !timers.contains(it));
            let signals = signals.filter(|&it| it != libc::SIGSTOP);
            all.extend(signals.map(|it| format!("has signal {it} waiting for {whom}")));
        }
        if let [signal @ (1..)] = done.words(death) {
            let mut parents = self.threads.iter().map(|it| Thread(it.1));
            let parent = parents.find(|&it| family::children_of(it).contains(&process));
            let whose = parent.map_or("its parent".to_owned(), |it| format!("thread {}", it.0));
            all.push(format!("is to get signal {signal} when {whose} ends"));
        }
        self.portrait.traits.extend(all.into_iter().map(|it| (thread, it)));
        for child in family::children_of(thread).into_iter().filter(|it| it.mask().is_none()) {
            let status = family::status_of(thread, child, self.run)?;
            let end = ExitStatus::from_raw(status);
            let what =
                format!("has yet to wait for its child {}, which has ended with {end}", child.0);
            self.portrait.traits.insert((process, what));
            self.portrait.zombies.insert(child, status);
        }
        Ok(())
    }

    fn draw_descriptor(&mut self, holder @ (process, file): (Thread, i32)) -> io::Result<()> {
        let Some((name, info)) = self.own_opening(holder)? else { return Ok(()) };
        let flags = number(&info, "flags:", 8)? as i32 & KEPT_FLAGS;
        let mut all = vec![format!("with the flags {flags:o}")];
        let contents = info.lines().filter(|it| CONTENTS.iter().any(|name| it.starts_with(name)));
        all.extend(
            contents.map(|it| format!("with {}", Vec::from_iter(it.split_whitespace()).join(" "))),
        );
        all.extend(Entry::all_in(&info)?.iter().map(|it| it.describe(holder)));
        if name.starts_with("socket:") {
            let socket = duplicate(process.0, file)?;
            // CRIU forgets one that has been closed, of which the next send would be told.
            if socket_type(&socket)? == SocketType::DGRAM && getpeername(&socket).is_ok() {
                all.push("as a socket for datagrams that has had a peer".to_owned());
            }
            let options = pairs::changed_options(&socket)?;
            all.extend(
                options
                    .iter()
                    .map(|it| format!("as a socket with option {} set to {:?}", it.0, it.1)),
            );
        }
        let said = all.into_iter().map(|it| (process, format!("has descriptor {file} open {it}")));
        self.portrait.traits.extend(said);
        Ok(())
    }

    /// The name of its link and its `fdinfo`, unless the warden provides it.
    fn own_opening(&self, holder: (Thread, i32)) -> io::Result<Option<(String, String)>> {
        let name = fs::read_link(openings::link(holder))?.to_string_lossy().into_owned();
        let info = holder.0.text(&format!("fdinfo/{}", holder.1));
        let known_as = known_as(&info, number(&info, "ino:", 10)?);
        let is_own = !self.external.iter().any(|it| *it == name || *it == known_as);
        Ok(is_own.then_some((name, info)))
    }
}

//! Each process's table of descriptors, and which of those come from one opening of a file.

use std::collections::{BTreeMap, BTreeSet};
use std::{fs, io};

use serde::{Deserialize, Serialize};

use super::sharing::{self, KCMP_FILE};
use super::{malformed, number, refusal, require};
use crate::args;
use crate::script::{Outcome, Script};
use crate::trace::Thread;

const F_GETSIG: i32 = 11;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Tables {
    tables: BTreeMap<Thread, Vec<Descriptor>>,
    /// For each opening, the first process that has it, and under which number.
    #[serde(skip)]
    pub holders: Vec<(Thread, i32)>,
    /// The names of the files that the node serves.
    #[serde(skip)]
    pub streams: Vec<String>,
}

#[derive(Serialize, Deserialize)]
struct Descriptor {
    number: i32,
    opening: usize,
    closes_on_exec: bool,
    locks: Vec<Lock>,
}

#[derive(Serialize, Deserialize)]
enum Lock {
    /// The operation for `flock`.
    Whole(i32),
    /// With its `struct flock`.
    Range { is_the_openings: bool, words: [u64; 4] },
}

impl Tables {
    pub fn read(processes: impl Iterator<Item = Thread>, streams: &[String]) -> io::Result<Self> {
        let mut all = Self { streams: streams.to_vec(), ..Self::default() };
        // The openings, in the kernel's order.
        let mut sorted = Vec::new();
        for process in processes {
            let mut table = Vec::new();
            for entry in fs::read_dir(format!("/proc/{}/fd", process.0))? {
                let name = entry?.file_name();
                let found = name.to_string_lossy().parse().map_err(io::Error::other)?;
                let opening = all.opening_of((process, found), &mut sorted)?;
                let info = process.text(&format!("fdinfo/{found}"));
                let locks = info.lines().filter(|it| it.starts_with("lock:")).map(Lock::parse);
                let locks = locks
                    .collect::<Option<_>>()
                    .ok_or_else(|| refusal(process, "has a lease on a file"))?;
                let closes_on_exec = number(&info, "flags:", 8)? as i32 & libc::O_CLOEXEC != 0;
                table.push(Descriptor { number: found, opening, closes_on_exec, locks });
            }
            all.tables.insert(process, table);
        }
        Ok(all)
    }

    /// Refuses a file that is to signal somebody, as after `F_SETOWN` or `F_NOTIFY`.
    pub fn ask_owners(
        &self,
        script: &mut Script,
        process: Thread,
    ) -> impl FnOnce(&Outcome) -> io::Result<()> + use<> {
        let held = self.holders.iter().filter(|it| it.0 == process);
        let questions = held.flat_map(|it| [(it.1, libc::F_GETOWN), (it.1, F_GETSIG)]);
        let calls: Vec<_> = questions
            .map(|(number, what)| script.try_call(libc::SYS_fcntl, args![number, what]))
            .collect();
        move |done| {
            // What was opened with `O_PATH` cannot be asked, nor have an owner.
            let is_silent = |it| [0, -i64::from(libc::EBADF)].contains(&done.result(it));
            require(calls.into_iter().all(is_silent), process, "has a file that sends signals")
        }
    }

    pub fn openings_of(&self, process: Thread) -> BTreeSet<usize> {
        self.of(process).iter().map(|it| it.opening).collect()
    }

    pub fn numbers_of(&self, process: Thread) -> impl Iterator<Item = i32> {
        self.of(process).iter().map(|it| it.number)
    }

    /// Each process that has the opening, with one of its numbers for that.
    pub fn sharers(&self, opening: usize) -> impl Iterator<Item = (Thread, i32)> {
        self.tables.iter().filter_map(move |(&process, table)| {
            Some((process, table.iter().find(|it| it.opening == opening)?.number))
        })
    }

    /// A bound on the numbers that the process uses while it is given its table.
    pub fn room_for(&self, process: Thread) -> i64 {
        let count: usize = self.tables.values().map(Vec::len).sum();
        i64::from(self.of(process).last().map_or(0, |it| it.number)) + 4 * count as i64
    }

    /// The number that the process gets for its next file, once it has its table.
    pub fn lowest_free(&self, process: Thread) -> u32 {
        let taken = BTreeSet::from_iter(self.numbers_of(process));
        (0..).find(|it| !taken.contains(it)).expect("a table is finite") as u32
    }

    /// The process has each of its openings under the number in `held`, and none above `highest`. Afterwards it
    /// has its table, and nothing else.
    ///
    /// Each close of a stream's descriptor may wait for the node, so one that is in its place already stays there.
    pub fn give(
        &self,
        script: &mut Script,
        process: Thread,
        (held, highest): (&BTreeMap<usize, i32>, i32),
    ) -> io::Result<()> {
        let table = self.of(process);
        let is_in_place = |it: &&Descriptor| held.get(&it.opening) == Some(&it.number);
        let kept =
            BTreeSet::from_iter(table.iter().filter(is_in_place).map(|it| i64::from(it.number)));
        let aside = i64::from(self.numbers_of(process).fold(highest, i32::max)) + 1;
        let mut places = BTreeMap::new();
        for ((opening, &number), free) in held.iter().zip(aside..) {
            let place = if kept.contains(&number.into()) { number.into() } else { free };
            if place == free {
                script.call(libc::SYS_dup3, args![number, place, 0]);
            }
            places.insert(opening, place);
        }
        let starts = [0].into_iter().chain(kept.iter().map(|it| it + 1));
        for (start, &end) in starts.zip(kept.iter().chain([&aside])).filter(|it| it.0 < *it.1) {
            script.call(libc::SYS_close_range, args![start, end - 1, 0]);
        }
        for it in table {
            let place = *places.get(&it.opening).ok_or_else(malformed)?;
            if is_in_place(&it) {
                let flags = if it.closes_on_exec { libc::FD_CLOEXEC } else { 0 };
                script.call(libc::SYS_fcntl, args![place, libc::F_SETFD, flags]);
            } else {
                let flags = if it.closes_on_exec { libc::O_CLOEXEC } else { 0 };
                script.call(libc::SYS_dup3, args![place, it.number, flags]);
            }
        }
        script.call(libc::SYS_close_range, args![aside, i32::MAX, 0]);
        Ok(())
    }

    /// This comes after `give`, since closing any descriptor of a file drops the process's locks on it. An
    /// opening that `is_passed` is the original's very own, and has its locks already.
    pub fn give_locks(
        &self,
        script: &mut Script,
        process: Thread,
        is_passed: impl Fn(usize) -> bool,
    ) {
        for Descriptor { number, opening, locks, .. } in self.of(process) {
            for lock in locks {
                match *lock {
                    Lock::Whole(_) | Lock::Range { is_the_openings: true, .. }
                        if is_passed(*opening) => {}
                    Lock::Whole(how) => {
                        _ = script.call(libc::SYS_flock, args![*number, how | libc::LOCK_NB])
                    }
                    Lock::Range { is_the_openings, words } => {
                        let command =
                            if is_the_openings { libc::F_OFD_SETLK } else { libc::F_SETLK };
                        let range = script.words(&words);
                        script.call(libc::SYS_fcntl, args![*number, command, range]);
                    }
                }
            }
        }
    }

    fn of(&self, process: Thread) -> &[Descriptor] {
        self.tables.get(&process).map_or(&[], Vec::as_slice)
    }

    fn opening_of(
        &mut self,
        descriptor: (Thread, i32),
        sorted: &mut Vec<usize>,
    ) -> io::Result<usize> {
        match sharing::search(sorted, |&it| {
            sharing::compare(KCMP_FILE, self.holders[it], descriptor)
        })? {
            Ok(place) => Ok(sorted[place]),
            Err(place) => {
                sorted.insert(place, self.holders.len());
                self.holders.push(descriptor);
                Ok(sorted[place])
            }
        }
    }
}

impl Lock {
    fn parse(line: &str) -> Option<Self> {
        let [_, _, kind, _, access, _, _, start, end] =
            line.split_whitespace().collect::<Vec<_>>()[..]
        else {
            return None;
        };
        let (whole, range) = match access {
            "READ" => (libc::LOCK_SH, libc::F_RDLCK),
            "WRITE" => (libc::LOCK_EX, libc::F_WRLCK),
            _ => return None,
        };
        let start: u64 = start.parse().ok()?;
        let length = if end == "EOF" { 0 } else { end.parse::<u64>().ok()? + 1 - start };
        match kind {
            "FLOCK" => Some(Self::Whole(whole)),
            "POSIX" | "OFDLCK" => Some(Self::Range {
                is_the_openings: kind == "OFDLCK",
                words: [range as u64, start, length, 0],
            }),
            _ => None,
        }
    }
}

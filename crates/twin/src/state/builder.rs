//! The target's side: giving a twin the original's processes in each round, and all else in the end.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::os::fd::{AsFd, OwnedFd};

use super::family::Family;
use super::process::{self, Process};
use super::task::Rights;
use super::{Moment, State, malformed, signals};
use crate::args;
use crate::procfs::duplicate;
use crate::puppets::{Puppets, Wave};
use crate::script::Script;
use crate::trace::Thread;
use crate::{Site, Usages};

pub struct Builder {
    /// The files that the warden provides, by the source's names, until the twin has them.
    given: Vec<(String, OwnedFd)>,
    /// Those that its first process has, with their numbers there.
    passed: Vec<((String, OwnedFd), i32)>,
    state: Option<State>,
}

impl Builder {
    pub fn new(given: Vec<(String, OwnedFd)>) -> Self {
        Self { given, passed: Vec::new(), state: None }
    }

    /// Makes and ends processes and threads, until the twin has those of this `state`.
    pub fn apply(
        &mut self,
        state: State,
        twin: &mut Puppets,
        site: &mut dyn Site,
    ) -> io::Result<()> {
        state.processor.check_matched_here()?;
        let root = state.family.root()?;
        let (family, processes) = match self.state.take() {
            Some(old) => (old.family, old.processes),
            None => (begin(&state, twin, site)?, Vec::new()),
        };
        let threads = |it: &Process| it.tasks.iter().map(|task| task.thread).collect::<Vec<_>>();
        let fits = state
            .family
            .living()
            .map(|it| it.threads.clone())
            .eq(state.processes.iter().map(threads));
        fits.then_some(()).ok_or_else(malformed)?;
        let rights = Rights::of(root, &root.text("status"));
        state
            .processes
            .iter()
            .flat_map(|it| &it.tasks)
            .try_for_each(|it| it.check_rights(&rights))?;
        state.family.grow_from(&family, twin, site)?;
        for &Process { first, adopts_orphans, .. } in &state.processes {
            // The orphans of later rounds must go to the same parents as the original's.
            if adopts_orphans != processes.iter().any(|it| it.first == first && it.adopts_orphans) {
                let mut script = Script::default();
                script.call(
                    libc::SYS_prctl,
                    args![libc::PR_SET_CHILD_SUBREAPER, i32::from(adopts_orphans)],
                );
                twin.run(first, &script, site)?;
            }
        }
        twin.open_channels(site)?;
        self.state = Some(state);
        self.pass_given(root, twin, site)
    }

    /// The twin must have all its memory. `give_memory` adds the rest of a process's to its last script, and is told
    /// the number of the next file that this will open.
    pub fn finish(
        mut self,
        moment: Moment,
        more: Vec<(String, OwnedFd)>,
        give_memory: impl Fn(Thread, &mut Script, u32) -> io::Result<()>,
        twin: &mut Puppets,
        site: &mut dyn Site,
    ) -> io::Result<BTreeMap<Thread, Usages>> {
        let state = self.state.take().filter(|it| it.processes.len() == moment.processes.len());
        let State { family, tables, processes, .. } = state.ok_or_else(malformed)?;
        let root = family.root()?;
        self.given = more;
        self.given.extend(moment.openings.open_forbidden(site)?);
        for pair in &moment.openings.pairs {
            self.given.extend(pair.make(twin, site)?);
        }
        self.pass_given(root, twin, site)?;
        let (made, mut roots) = moment.openings.make(root, &self.passed, twin, site)?;
        let (mut firsts, mut endings) = (Wave::default(), Vec::new());
        // To close a copy of a stream may wait for the node, so each file is taken only once.
        let mut files =
            BTreeMap::from_iter(self.passed.into_iter().map(|((_, file), at)| (at, file)));
        // The first process comes last, as the others get their files from it.
        for (process, now) in processes.iter().zip(&moment.processes).rev() {
            let (first, mut script) = (process.first, Script::default());
            let openings = tables.openings_of(first);
            let held = openings.iter().map(|&it| made.get(it).copied());
            let mut held: Vec<_> = held.collect::<Option<_>>().ok_or_else(malformed)?;
            let (mut highest, mut parcel) = (held.iter().copied().max().unwrap_or(0), None);
            if first == root {
                script = std::mem::take(&mut roots);
            } else {
                for &number in &held {
                    if let Entry::Vacant(place) = files.entry(number) {
                        place.insert(duplicate(root.0, number)?);
                    }
                }
                let its = Vec::from_iter(held.iter().map(|it| files[it].as_fd()));
                let (sent, last) = twin.send_instead(first, &its, &mut script)?;
                held = Vec::from_iter(0..its.len() as i32);
                (highest, parcel) = (last, Some(sent));
            }
            let held = BTreeMap::from_iter(openings.into_iter().zip(held));
            tables.give(&mut script, first, (&held, highest))?;
            give_memory(first, &mut script, tables.lowest_free(first))?;
            moment.openings.complete(&mut script, first, &tables);
            let check = process.give(now, &mut script)?;
            endings.push((parcel, check, process.tasks[0].give(&mut script, first, &now.tasks[0])));
            twin.start(&mut firsts, first, script)?;
        }
        drop(files);
        let mut threads = Vec::new();
        for ((parcel, check, complete), done) in endings.into_iter().zip(firsts.await_end(site)?) {
            parcel.iter().try_for_each(|it| it.numbers(&done).map(drop))?;
            threads.push(check(&done).and_then(|()| complete(&done))?);
        }
        // Giving a process its handlers would have dropped some of the signals that wait for these.
        let (mut others, mut endings) = (Wave::default(), Vec::new());
        for (process, now) in processes.iter().zip(&moment.processes) {
            for (task, now) in process.tasks.iter().zip(&now.tasks).skip(1) {
                let mut script = Script::default();
                endings.push(task.give(&mut script, process.first, now));
                twin.start(&mut others, task.thread, script)?;
            }
        }
        let others = endings.into_iter().zip(others.await_end(site)?).map(|(end, done)| end(&done));
        threads.into_iter().map(Ok).chain(others).collect()
    }

    fn pass_given(
        &mut self,
        root: Thread,
        twin: &mut Puppets,
        site: &mut dyn Site,
    ) -> io::Result<()> {
        if self.given.is_empty() {
            return Ok(());
        }
        let (files, mut script) =
            (Vec::from_iter(self.given.iter().map(|it| it.1.as_fd())), Script::default());
        let parcel = twin.send(root, &files, &mut script)?;
        let numbers = parcel.numbers(&twin.run(root, &script, site)?)?;
        self.passed.extend(self.given.drain(..).zip(numbers));
        Ok(())
    }
}

/// Prepares a new twin's only process, and returns its family.
fn begin(state: &State, twin: &mut Puppets, site: &mut dyn Site) -> io::Result<Family> {
    let (root, mut script) = (state.family.root()?, Script::default());
    // If the node ignored `SIGCHLD`, the twin could have no zombies. The others are then spared in the last stop.
    signals::reset_all(&mut script);
    let [_, most] = process::limits(root)?[libc::RLIMIT_NOFILE as usize];
    let limit = script.words(&[most, most]);
    script.call(libc::SYS_prlimit64, args![0, libc::RLIMIT_NOFILE as i32, limit, 0]);
    // Once a process has threads, its table of descriptors takes milliseconds to grow.
    let any = script.call(libc::SYS_eventfd2, args![0, 0]);
    let high =
        script.try_call(libc::SYS_fcntl, args![any, libc::F_DUPFD, state.tables.room_for(root)]);
    script.try_call(libc::SYS_close, args![high]);
    script.call(libc::SYS_close, args![any]);
    twin.run(root, &script, site)?;
    Family::read(root.0, &[(root.0, root.0)], &mut |it, script| twin.run(it, script, site))
}

//! A stage's tree of processes, with their threads, groups, sessions and zombies.
//!
//! The twin's tree follows the original's from round to round. A process that stays is never made anew,
//! since it already has the pages that were sent for it.

use std::collections::BTreeMap;
use std::io;

use serde::{Deserialize, Serialize};

use super::{Run, malformed, refusal, require, signals};
use crate::Site;
use crate::args;
use crate::puppets::Puppets;
use crate::script::Script;
use crate::trace::Thread;

/// Each member comes after its parent.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Family(Vec<Member>);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Member {
    pub first: Thread,
    /// With the first, in the order of their birth.
    pub threads: Vec<Thread>,
    /// The thread that has forked or adopted it, unless that is the warden.
    parent: Option<Thread>,
    group: i32,
    session: i32,
    /// The status and the name of a zombie.
    end: Option<(i32, String)>,
}

/// The fields of a process's `stat`.
pub(super) struct Stat {
    name: String,
    rest: Vec<String>,
}

impl Family {
    /// Each of the `threads` comes after its process, and all are held.
    pub fn read(root: i32, threads: &[(i32, i32)], run: Run) -> io::Result<Self> {
        let mut unmet = BTreeMap::<_, Vec<_>>::new();
        threads.iter().for_each(|&(pid, it)| unmet.entry(pid).or_default().push(Thread(it)));
        let (mut found, mut members) = (vec![(root, None)], Vec::new());
        while let Some(&(pid, parent)) = found.get(members.len()) {
            let threads = unmet.remove(&pid).ok_or_else(malformed)?;
            for &thread in threads.iter().filter(|_| !unmet.is_empty()) {
                found.extend(children_of(thread).into_iter().map(|child| (child.0, Some(thread))));
            }
            members.push(Member::read(Thread(pid), threads, parent, run)?);
        }
        if let Some((&orphan, _)) = unmet.first_key_value() {
            return Err(refusal(Thread(orphan), "does not descend from the stage's first process"));
        }
        let family = Self(members);
        family.0.iter().try_for_each(|it| family.judge(it))?;
        Ok(family)
    }

    /// The family of a twin, which has just these threads.
    fn of_twin(&self, run: Run) -> io::Result<Self> {
        let threads = self.0.iter().flat_map(|it| it.threads.iter().map(|one| (it.first.0, one.0)));
        Self::read(self.root()?.0, &threads.collect::<Vec<_>>(), run)
    }

    pub fn root(&self) -> io::Result<Thread> {
        self.0.first().map(|it| it.first).ok_or_else(malformed)
    }

    pub fn living(&self) -> impl Iterator<Item = &Member> {
        self.0.iter().filter(|it| it.end.is_none())
    }

    /// Makes the twin's family, which is `old`, into this one.
    pub fn grow_from(&self, old: &Self, twin: &mut Puppets, site: &mut dyn Site) -> io::Result<()> {
        if self == old {
            return Ok(());
        }
        for was in old.0.iter().rev() {
            was.shrink_to(self.find(was.first), twin, site)?;
        }
        let mut born = Vec::from_iter(old.0.iter().filter_map(|it| self.find(it.first)));
        let mut left = Vec::from_iter(&self.0);
        while !left.is_empty() {
            // An orphan comes after the leader of its session, too.
            let awaits = |it: &Member, other: &Member| {
                it.parent.is_some_and(|it| other.threads.contains(&it))
                    || it.session == other.first.0 && it.first != other.first
            };
            let is_due = |it: &&Member| !left.iter().any(|other| awaits(it, other));
            let member = left.remove(left.iter().position(is_due).ok_or_else(malformed)?);
            let was = old.find(member.first);
            if was.is_none() {
                self.bear(member, &born, twin, site)?;
                born.push(member);
            }
            member.grow_from(was, twin, site)?;
        }
        let has_changed = |it: &&Member| {
            it.session != it.first.0 && old.find(it.first).is_none_or(|was| was.group != it.group)
        };
        let mut movers: Vec<_> = self.0.iter().filter(has_changed).collect();
        movers.sort_by_key(|it| it.group != it.first.0);
        for member in movers {
            let mut script = Script::default();
            script.call(libc::SYS_setpgid, args![0, member.group]);
            twin.run(member.first, &script, site)?;
        }
        for member in self.0.iter().rev() {
            if old.find(member.first).is_none_or(|was| was.end.is_none()) {
                member.end_if_zombie(twin, site)?;
            }
        }
        let made = self.of_twin(&mut |it, script| twin.run(it, script, site))?;
        let is_matched = |it: &Member| made.find(it.first) == Some(it);
        self.0.iter().try_for_each(|it| {
            require(is_matched(it), it.first, "would have another place among its processes")
        })
    }

    /// A session can only be inherited. So an orphan from another than its parent's is forked by a process in that
    /// session, which then ends. Where none of the `born` is in it, that process founds it.
    fn bear(
        &self,
        member: &Member,
        born: &[&Member],
        twin: &mut Puppets,
        site: &mut dyn Site,
    ) -> io::Result<()> {
        let parent = member.parent.ok_or_else(malformed)?;
        if !self.is_adopted(member) {
            return twin.fork(parent, member.first.0, libc::SIGCHLD, site);
        }
        let relative =
            born.iter().find(|it| it.session == member.session && it.first.mask().is_some());
        let is_free = |it: &i32| {
            Thread(*it).state().is_none()
                && self.0.iter().all(|one| one.group != *it && one.session != *it)
        };
        let (maker, proxy) = match relative {
            Some(it) => (it.first, (1..i32::MAX).find(is_free).ok_or_else(malformed)?),
            None => (parent, member.session),
        };
        let call = |twin: &Puppets, site: &mut dyn Site, thread, number, arguments: &[_]| {
            let mut script = Script::default();
            script.call(number, arguments);
            twin.run(thread, &script, site).map(drop)
        };
        call(twin, site, parent, libc::SYS_prctl, args![libc::PR_SET_CHILD_SUBREAPER, 1])?;
        twin.fork(maker, proxy, libc::SIGCHLD, site)?;
        if relative.is_none() {
            call(twin, site, Thread(proxy), libc::SYS_setsid, args![])?;
        }
        twin.fork(Thread(proxy), member.first.0, libc::SIGCHLD, site)?;
        twin.end(Thread(proxy), libc::SYS_exit_group, &[0])?;
        call(twin, site, maker, libc::SYS_wait4, args![proxy, 0, libc::WNOHANG, 0])
    }

    /// Whether it has come to the first process from a session that another of the stage's has begun.
    fn is_adopted(&self, member: &Member) -> bool {
        let root = &self.0[0];
        member.parent == Some(root.first)
            && root.session != root.first.0
            && ![root.session, member.first.0].contains(&member.session)
    }

    fn find(&self, first: Thread) -> Option<&Member> {
        self.0.iter().find(|it| it.first == first)
    }

    fn judge(&self, member: &Member) -> io::Result<()> {
        let &Member { first, parent, group, session, .. } = member;
        let parent = self.0.iter().find(|it| parent.is_some_and(|one| it.threads.contains(&one)));
        let is_inherited = parent.is_none_or(|it| it.session == session);
        require(
            session == first.0 || is_inherited || self.is_adopted(member),
            first,
            "is in another session than its parent",
        )?;
        // The group in which a stage starts is made before its first process, on every node.
        let is_founded = self
            .find(Thread(group))
            .map_or(group < self.0[0].first.0 || group == session, |it| it.group == group);
        require(is_founded, first, "is in a process group that has lost its leader")
    }
}

impl Member {
    fn read(
        first: Thread,
        threads: Vec<Thread>,
        parent: Option<Thread>,
        run: Run,
    ) -> io::Result<Self> {
        let stat = Stat::of(first)?;
        let is_usual = stat.field(Stat::EXIT_SIGNAL)? == libc::SIGCHLD;
        require(is_usual, first, "tells its parent of its end by another signal than SIGCHLD")?;
        require(stat.field(Stat::TERMINAL)? == 0, first, "has a controlling terminal")?;
        let (group, session, mut end) =
            (stat.field(Stat::GROUP)?, stat.field(Stat::SESSION)?, None);
        if stat.rest[0] == "Z" {
            require(threads.len() == 1, first, "has outlived its first thread")?;
            let status = status_of(parent.ok_or_else(|| refusal(first, "has ended"))?, first, run)?;
            require(!libc::WCOREDUMP(status), first, "has dumped core")?;
            end = Some((status, stat.name));
        }
        Ok(Self { first, threads, parent, group, session, end })
    }

    fn shrink_to(
        &self,
        new: Option<&Self>,
        twin: &mut Puppets,
        site: &mut dyn Site,
    ) -> io::Result<()> {
        let has_ended = |it: &&Thread| new.is_none_or(|new| !new.threads.contains(it));
        for &thread in self.threads.iter().skip(1).filter(has_ended) {
            twin.end(thread, libc::SYS_exit, &[0])?;
        }
        if new.is_none() {
            if self.end.is_none() {
                twin.end(self.first, libc::SYS_exit_group, &[0])?;
            }
            let mut script = Script::default();
            script.call(libc::SYS_wait4, args![self.first.0, 0, libc::WNOHANG, 0]);
            twin.run(self.parent.ok_or_else(malformed)?, &script, site)?;
        }
        Ok(())
    }

    fn grow_from(
        &self,
        old: Option<&Self>,
        twin: &mut Puppets,
        site: &mut dyn Site,
    ) -> io::Result<()> {
        if self.session == self.first.0 && old.is_none_or(|old| old.session != self.session) {
            let mut script = Script::default();
            script.call(libc::SYS_setsid, args![]);
            twin.run(self.first, &script, site)?;
        }
        let is_new = |it: &&Thread| old.is_none_or(|old| !old.threads.contains(it));
        for thread in self.threads.iter().skip(1).filter(is_new) {
            twin.add_thread(self.first, thread.0, site)?;
        }
        Ok(())
    }

    fn end_if_zombie(&self, twin: &mut Puppets, site: &mut dyn Site) -> io::Result<()> {
        let Some((status, name)) = &self.end else { return Ok(()) };
        let (signal, mut script) = (libc::WTERMSIG(*status), Script::default());
        let name = script.text(name);
        script.call(libc::SYS_prctl, args![libc::PR_SET_NAME, name]);
        if ![0, libc::SIGKILL].contains(&signal) {
            signals::reset(&mut script, signal);
            // The original has dumped no core, whatever the target's limits are.
            script.call(libc::SYS_prctl, args![libc::PR_SET_DUMPABLE, 0]);
        }
        twin.run(self.first, &script, site)?;
        match signal {
            0 => twin.end(self.first, libc::SYS_exit_group, &[libc::WEXITSTATUS(*status) as u64]),
            _ => twin.end(self.first, libc::SYS_kill, &[self.first.0 as u64, signal as u64]),
        }
    }
}

impl Stat {
    /// `proc_pid_stat(5)` numbers the fields so.
    pub const PARENT: usize = 4;
    pub const GROUP: usize = 5;
    pub const SESSION: usize = 6;
    pub const TERMINAL: usize = 7;
    pub const EXIT_SIGNAL: usize = 38;

    pub fn of(process: Thread) -> io::Result<Self> {
        let stat = process.text("stat");
        let (head, rest) = stat.rsplit_once(") ").ok_or_else(malformed)?;
        let name = head.split_once('(').ok_or_else(malformed)?.1.to_owned();
        Ok(Self { name, rest: rest.split(' ').map(String::from).collect() })
    }

    pub fn field(&self, number: usize) -> io::Result<i32> {
        self.rest.get(number - 3).and_then(|it| it.parse().ok()).ok_or_else(malformed)
    }
}

/// Those that this very thread has forked or adopted.
pub(super) fn children_of(thread: Thread) -> Vec<Thread> {
    thread.text("children").split_whitespace().flat_map(str::parse).map(Thread).collect()
}

/// What `wait` will say of a zombie. Its parent is asked, since `/proc` shows zero to all but root if the zombie
/// was not dumpable, as one that a move has made is not.
pub(super) fn status_of(parent: Thread, zombie: Thread, run: Run) -> io::Result<i32> {
    const DUMPED: i32 = 0x80;
    let mut script = Script::default();
    let info = script.room(size_of::<libc::siginfo_t>());
    let options = libc::WEXITED | libc::WNOHANG | libc::WNOWAIT | libc::__WALL;
    script.call(libc::SYS_waitid, args![libc::P_PID, zombie.0, info, options, 0]);
    let [_, code, _, status] = run(parent, &script)?.words(info).map(|it| it as i32);
    match code {
        libc::CLD_EXITED => Ok(status << 8),
        libc::CLD_KILLED => Ok(status),
        libc::CLD_DUMPED => Ok(status | DUMPED),
        _ => Err(refusal(zombie, "has outlived its first thread")),
    }
}

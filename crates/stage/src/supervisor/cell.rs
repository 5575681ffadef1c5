//! The namespaces that keep a program's processes together, and the view of those processes.
//!
//! Three processes of ours stand behind a stage. The one that the node starts stays outside,
//! makes sockets for it, serves its `accounts`, and sees to the `safekeeping` of its files.
//! The *init* is the first process of the stage's user, pid, mount, IPC and UTS namespaces. It
//! only watches the node's socket, and its exit makes the kernel kill everything inside, so nothing
//! that the warden may be waiting for can keep a stage alive. The warden joins those namespaces, but
//! not the user namespace if it can do without: it then keeps the rights of the node.
//!
//! Only the warden and the init hold that socket, so the node hears of the warden's death as soon as the init has
//! stopped the program. It could not wait for the program's end: a process that waits for the node in a read or a write
//! cannot die before the node has let go of it.
//!
//! Where no namespaces can be made, nothing moves, and a *keeper* stands in for the init. It is the
//! warden's child, and kills the warden's other descendants when the node lets go.

use std::collections::BTreeSet;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::{fs, io};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::{Errno, retry_on_intr};
use rustix::mount::{MountFlags, MountPropagationFlags, mount, mount_change};
use rustix::net::{AddressFamily, Shutdown, SocketFlags, SocketType, shutdown, socketpair};
use rustix::pipe::{PipeFlags, pipe_with};
use rustix::process::{
    Pid, PidfdFlags, Signal, WaitOptions, getegid, geteuid, getpgid, getpid, getppid, kill_process,
    pidfd_open, set_child_subreaper, set_parent_process_death_signal, waitpid,
};
use rustix::thread::{ThreadNameSpaceType as Kinds, move_into_thread_name_spaces};

use super::maker::Account;
use super::owners::Owners;
use crate::files::safekeeping::KeepSwitch;
use crate::protocol::leash::Leash;
use crate::sockets::Factory;
use driftline_twin::trace::Thread;

const LAST_PID: &str = "/proc/sys/kernel/ns_last_pid";
pub(crate) const WARDEN: i32 = 2;
/// The number of every program's process group, after those of the init and the warden.
pub(crate) const GROUP: i32 = 3;
/// The two servers that `fork_first_helper` may start come next. Which of them a stage has depends on its node.
pub(crate) const LAST_SERVER: i32 = GROUP + 2;
/// No process of a program has a lower one.
pub(crate) const LOWEST_PID: i32 = 300;
pub(crate) const PROC_FLAGS: MountFlags =
    MountFlags::NOSUID.union(MountFlags::NODEV).union(MountFlags::NOEXEC);
const KINDS: Kinds = (Kinds::PROCESS_ID.union(Kinds::MOUNT))
    .union(Kinds::INTER_PROCESS_COMMUNICATION)
    .union(Kinds::HOST_NAME_AND_NIS_DOMAIN_NAME);

pub(crate) struct Cell {
    namespaces: Result<(), Errno>,
    /// What a child must join to have capabilities over this stage and over nothing else.
    pub user_namespace: Option<OwnedFd>,
    /// Only the init or the keeper has the other end, and never reads it. So files that are sent here
    /// last as long as that does.
    to_keeper: Leash,
    keeper: Option<Pid>,
    /// The children of `fork_helper` that have yet to be reaped.
    pub helpers: Vec<Pid>,
    factory: Option<Factory>,
    /// If the user namespace hides ids.
    pub owners: Option<Owners>,
    pub keep_switch: KeepSwitch,
}

impl Cell {
    /// If the namespaces can be made, this returns in a child, and the caller only waits for that. Standard input
    /// must be the caller's only copy of the node's socket.
    pub fn enter(stays: bool) -> io::Result<Self> {
        let leash = rustix::stdio::stdin();
        // SAFETY: the call takes three numbers. Descriptors that the node inherited must not reach
        // the program.
        unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC) };
        // Without root a user namespace hides the owners of files, and only a move is worth that.
        let hides_owners = !geteuid().is_root() && !stays;
        let owners = hides_owners.then(Owners::start).transpose()?;
        let keep_switch = KeepSwitch::new()?;
        let mut made = Err(Errno::PERM);
        if geteuid().is_root() || hides_owners {
            made = Init::start(KINDS | Kinds::USER, leash);
        }
        let made = made.or_else(|_| Init::start(KINDS, leash));
        let cell = match made {
            Err(error) => {
                owners.into_iter().for_each(|it| end(it.pid));
                let (keeper, socket) = start_keeper(leash)?;
                Self {
                    namespaces: Err(error),
                    user_namespace: None,
                    to_keeper: Leash::new(socket),
                    keeper,
                    helpers: Vec::new(),
                    factory: None,
                    owners: None,
                    keep_switch,
                }
            }
            Ok(init) => {
                let (wardens, ours) = Leash::pair()?;
                // SAFETY: the process has one thread.
                match unsafe { libc::fork() } {
                    -1 => return Err(io::Error::last_os_error()),
                    0 => Self {
                        namespaces: Ok(()),
                        user_namespace: init.user_namespace,
                        to_keeper: Leash::new(init.socket),
                        keeper: None,
                        helpers: Vec::new(),
                        factory: Some(Factory(wardens)),
                        owners,
                        keep_switch,
                    },
                    warden => {
                        drop(wardens);
                        rustix::stdio::dup2_stdin(fs::File::open("/dev/null")?)?;
                        continue_stopped_children()?;
                        // What is kept is closed only once the init has ended.
                        let mut kept = Vec::new();
                        Factory::serve(&ours, &mut kept).ok();
                        retry_on_intr(|| waitpid(Pid::from_raw(warden), WaitOptions::empty())).ok();
                        init.dismiss();
                        owners.into_iter().for_each(|it| end(it.pid));
                        keep_switch.carry_out()?;
                        std::process::exit(0);
                    }
                }
            }
        };
        if cell.has_namespaces() {
            // The program stays in this session, which so has the same number on every node.
            rustix::process::setsid()?;
        }
        set_child_subreaper(Some(getpid()))?;
        Ok(cell)
    }

    pub fn has_namespaces(&self) -> bool {
        self.namespaces.is_ok()
    }

    pub fn factory(&self) -> io::Result<&Factory> {
        self.factory.as_ref().ok_or_else(|| io::Error::other("this node may not make namespaces"))
    }

    /// Until the init or the keeper has stopped the program. The warden could not keep a FUSE device open
    /// itself, as it may be waiting for the node on that very device when the node dies.
    pub fn keep_open(&self, files: &[BorrowedFd]) -> io::Result<()> {
        if files.is_empty() { Ok(()) } else { self.to_keeper.send_now(&0_u8, files) }
    }

    pub fn check_movable(&self) -> io::Result<()> {
        if !cfg!(target_arch = "x86_64") {
            return Err(io::Error::other("unmodified programs move only on x86-64"));
        }
        self.namespaces.map_err(|error| {
            io::Error::other(format!(
                "moves need namespaces, and this node may not make them ({error}); run it as root, \
                 or allow its user to make user namespaces"
            ))
        })
    }

    /// Scripts name temporary files after their pid, so stages must not have the same one. The adopter comes first.
    pub fn scatter_pids(&self, key: u64) {
        self.set_last_pid(first_pid(key, pid_limit() as u64) as i32 - 2);
    }

    pub fn set_last_pid(&self, pid: i32) {
        if self.has_namespaces() {
            fs::write(LAST_PID, pid.to_string()).ok();
        }
    }

    /// Makes the process group that the program is to start or be restored in. As in a script's
    /// pipeline it leads neither that nor its session, so it may start either of its own.
    pub fn found_group(&self) -> io::Result<Founder> {
        self.set_last_pid(GROUP - 1);
        extern "C" fn end_at_once(_: *mut libc::c_void) -> i32 {
            0
        }
        // There is room for a signal's handler too.
        let mut stack = Vec::<u128>::with_capacity(4096);
        let top = stack.spare_capacity_mut().as_mut_ptr_range().end.cast();
        // It shares our memory, since to copy that and free it again would take most of a millisecond.
        let flags = libc::CLONE_VM | libc::CLONE_VFORK | libc::CLONE_FILES;
        // SAFETY: the child touches only that stack, and has ended when this returns. A child that ends
        // without a signal is left alone by the warden's own `wait`.
        let founder = match unsafe { libc::clone(end_at_once, top, flags, std::ptr::null_mut()) } {
            -1 => return Err(io::Error::last_os_error()),
            pid => Founder(Pid::from_raw(pid).expect("it is positive")),
        };
        rustix::process::setpgid(Some(founder.0), Some(founder.0))?;
        Ok(founder)
    }

    /// Has a child that is no part of the program do `work`. It has only the descriptors that are `kept`, since
    /// any other would stay open behind the warden's back.
    pub fn fork_helper(&mut self, kept: Vec<i32>, work: impl FnOnce()) -> io::Result<()> {
        fork_with_only(kept, work).map(|pid| self.helpers.push(pid))
    }

    /// For a helper that comes before the program's group, and must not take that one's number.
    pub fn fork_first_helper(&mut self, kept: Vec<i32>, work: impl FnOnce()) -> io::Result<()> {
        self.set_last_pid(GROUP);
        self.fork_helper(kept, work)
    }

    /// CRIU can put processes into the warden's session only by way of the first one.
    pub fn check_session(&self, root: Pid, first: Pid) -> io::Result<()> {
        let ours = getpid().as_raw_pid();
        // SAFETY: the call takes a number. `rustix` cannot describe a session that is outside our namespace.
        let is_in_ours = |pid: &i32| unsafe { libc::getsid(*pid) } == ours;
        let mut others = self.processes()?.filter(|&it| it != root.as_raw_pid());
        match others.find(is_in_ours).filter(|_| !is_in_ours(&first.as_raw_pid())) {
            Some(pid) => Err(io::Error::other(format!(
                "`{}` was left behind when its first process began a new session; it can move once \
                 that has ended",
                Thread(pid).text("comm").trim_end()
            ))),
            None => Ok(()),
        }
    }

    /// To a process group, as a terminal would. Without namespaces, the number of a group that the program
    /// has left may be anybody's by now.
    pub fn signal(&self, leader: Pid, signal: i32) {
        if self.has_namespaces() || has_descendant_in(leader) {
            send(-leader.as_raw_pid(), signal);
        }
    }

    pub fn children(&self) -> io::Result<Vec<Pid>> {
        let list = fs::read_to_string("/proc/thread-self/children")?;
        let all = list.split_whitespace().filter_map(|pid| Pid::from_raw(pid.parse().ok()?));
        Ok(all.filter(|it| !self.helpers.contains(it)).collect())
    }

    /// Each process of the namespace but the init, the warden and its helpers.
    pub fn processes(&self) -> io::Result<impl Iterator<Item = i32> + use<>> {
        let ours = [&[Pid::INIT, getpid()], &self.helpers[..]].concat();
        Ok(numbers(fs::read_dir("/proc")?)
            .filter(move |&pid| ours.iter().all(|it| it.as_raw_pid() != pid)))
    }

    /// Each thread of those, after its process.
    pub fn threads(&self) -> io::Result<impl Iterator<Item = (i32, i32)> + use<>> {
        Ok(self.processes()?.flat_map(move |pid| {
            let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flat_map(numbers);
            threads.map(move |thread| (pid, thread))
        }))
    }

    /// Each thread that is not known to be dead. One that has just gone may have left a child that the
    /// listing missed, so it stays in the list.
    pub fn living_threads(&self) -> io::Result<Vec<Thread>> {
        let threads = self.threads()?.map(|(_, thread)| Thread(thread));
        // To read its state would borrow its memory, and so could keep its file busy past its end.
        let has_program = |it: &Thread| fs::read_link(format!("/proc/{}/exe", it.0)).is_ok();
        Ok(threads.filter(|it| has_program(it) || it.state() != Some('Z')).collect())
    }

    /// Whether the warden has a child besides these, and so whether any of the program is left.
    pub fn has_child_besides(&self, is_tool: impl Fn(&Pid) -> bool) -> io::Result<bool> {
        Ok(self.children()?.iter().any(|child| !is_tool(child) && Some(*child) != self.keeper))
    }

    /// Visits each process of the program once, until no new one is found. The warden's helpers are no part of it.
    pub fn visit_processes(&self, visit: impl FnMut(i32)) {
        visit_descendants(getpid(), &[self.keeper.as_slice(), &self.helpers].concat(), visit);
    }

    /// The warden's helpers go on.
    pub fn kill_program(&self) {
        for signal in [libc::SIGSTOP, libc::SIGKILL] {
            self.visit_processes(|pid| send(pid, signal));
        }
    }

    /// Each process gets one SIGTERM: with its group if that is among these, and otherwise by itself.
    pub fn terminate_program(&self, groups: &[Pid]) {
        let (mut left, mut strays) = (children_of(getpid().as_raw_pid()), BTreeSet::new());
        while let Some(pid) = left.pop().and_then(Pid::from_raw) {
            if Some(pid) != self.keeper && !self.helpers.contains(&pid) {
                let is_stray = getpgid(Some(pid)).is_ok_and(|it| !groups.contains(&it));
                strays.extend(is_stray.then_some(pid.as_raw_pid()));
                left.extend(children_of(pid.as_raw_pid()));
            }
        }
        groups.iter().for_each(|&group| self.signal(group, libc::SIGTERM));
        strays.into_iter().for_each(|pid| send(pid, libc::SIGTERM));
    }

    pub fn kill_all(&self) {
        if self.has_namespaces() {
            // The first to die could end a pipe to one that has yet to get its signal.
            send(-1, libc::SIGSTOP);
            return send(-1, libc::SIGKILL);
        }
        kill_descendants(getpid(), self.keeper);
        // The children of each one that dies become ours.
        while let Some(children) = self.children().ok().filter(|children| !children.is_empty()) {
            for &child in &children {
                kill_process(child, Signal::KILL).ok();
            }
            children.into_iter().for_each(|it| _ = waitpid(Some(it), WaitOptions::empty()));
        }
    }
}

/// The latest that the caller's namespace has given out.
pub(crate) fn last_pid() -> io::Result<i32> {
    fs::read_to_string(LAST_PID)?.trim().parse().map_err(io::Error::other)
}

/// Where the pids of the caller's namespace run out.
pub(crate) fn pid_limit() -> i32 {
    let max = fs::read_to_string("/proc/sys/kernel/pid_max").ok();
    max.and_then(|max| max.trim().parse().ok()).unwrap_or(0).max(32_768)
}

/// A permutation of the pids that the kernel uses again and again, which leaves the lowest for CRIU. It steps by the
/// golden ratio, so that neighbours end up far apart, with room for their children.
fn first_pid(key: u64, max: u64) -> u64 {
    const LOWEST: u64 = LOWEST_PID as u64;
    let count = max - LOWEST;
    let is_coprime = |&step: &u64| {
        let euclid = |&(one, other): &(u64, u64)| Some((other, one.checked_rem(other)?));
        std::iter::successors(Some((count, step)), euclid).last() == Some((1, 0))
    };
    let step = (count * 618_033_989 / 1_000_000_000..count).find(is_coprime).unwrap_or(1);
    LOWEST + key % count * step % count
}

/// A process that has ended, and keeps its group in being until another has joined that.
pub(crate) struct Founder(pub Pid);

impl Drop for Founder {
    fn drop(&mut self) {
        let any_kind = WaitOptions::from_bits_retain(libc::__WALL.cast_unsigned());
        retry_on_intr(|| waitpid(Some(self.0), any_kind)).ok();
    }
}

struct Init {
    pid: Pid,
    user_namespace: Option<OwnedFd>,
    socket: OwnedFd,
}

impl Init {
    /// On success, the caller's next child is born in the new namespaces. A failure changes nothing.
    fn start(kinds: Kinds, leash: BorrowedFd) -> Result<Self, Errno> {
        let (report, reporter) = pipe_with(PipeFlags::CLOEXEC)?;
        let (socket, inits) =
            socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        let flags = u64::from(kinds.bits()) | libc::SIGCHLD as u64;
        let account = kinds.contains(Kinds::USER).then(Account::of_maker);
        // SAFETY: without a stack this is `fork`, and the process has one thread.
        let pid = match unsafe { libc::syscall(libc::SYS_clone, flags, 0, 0, 0, 0) } {
            -1 => return Err(errno(&io::Error::last_os_error())),
            0 => be_init(kinds, &reporter, [leash, inits.as_fd()]),
            pid => Pid::from_raw(pid as i32).expect("it is positive"),
        };
        drop((account, reporter));
        let join = || {
            if kinds.contains(Kinds::USER) {
                map_ids(pid).map_err(|error| errno(&error))?;
            }
            let mut code = [Errno::CHILD.raw_os_error() as u8];
            retry_on_intr(|| rustix::io::read(&report, &mut code))?;
            if code != [0] {
                return Err(Errno::from_raw_os_error(code[0].into()));
            }
            let init = pidfd_open(pid, PidfdFlags::empty())?;
            let user = fs::File::open(format!("/proc/{pid}/ns/user")).ok();
            let user = user.filter(|_| kinds.contains(Kinds::USER)).map(OwnedFd::from);
            match move_into_thread_name_spaces(init.as_fd(), KINDS) {
                Err(Errno::PERM) => {
                    move_into_thread_name_spaces(init.as_fd(), kinds).map(|()| None)
                }
                joined => joined.map(|()| user),
            }
        };
        join().map(|user_namespace| Self { pid, user_namespace, socket }).inspect_err(|_| end(pid))
    }

    /// Has it stop what is left of the program, and waits until all of that has died.
    fn dismiss(self) {
        shutdown(&self.socket, Shutdown::Both).ok();
        retry_on_intr(|| waitpid(Some(self.pid), WaitOptions::empty())).ok();
    }
}

/// From now on no signal keeps a child of this process stopped. The program would wait for a stopped warden, and
/// nobody would be left to say so.
fn continue_stopped_children() -> io::Result<()> {
    // SAFETY: zeroes are a valid `siginfo_t`, and the kernel writes no more than one.
    let sweep = || unsafe {
        loop {
            let mut stop: libc::siginfo_t = std::mem::zeroed();
            libc::waitid(libc::P_ALL, 0, &raw mut stop, libc::WSTOPPED | libc::WNOHANG);
            let child @ 1.. = stop.si_pid() else { return };
            send(child, libc::SIGCONT);
        }
    };
    // SAFETY: the handler makes only system calls.
    unsafe { signal_hook::low_level::register(libc::SIGCHLD, sweep) }.map(|_| sweep())
}

/// The calling process must have one thread.
pub(crate) fn fork_with_only(mut kept: Vec<i32>, work: impl FnOnce()) -> io::Result<Pid> {
    kept.sort_unstable();
    // SAFETY: the process has one thread.
    match unsafe { libc::fork() } {
        -1 => Err(io::Error::last_os_error()),
        // SAFETY: the child never returns, so it has no more use for those descriptors.
        0 => unsafe {
            let starts = [0].into_iter().chain(kept.iter().map(|it| it + 1));
            for (start, end) in starts.zip(kept.iter().chain(&[i32::MAX])).filter(|it| it.0 < *it.1)
            {
                libc::syscall(libc::SYS_close_range, start, end - 1, 0);
            }
            work();
            libc::_exit(0)
        },
        pid => Ok(Pid::from_raw(pid).expect("it is positive")),
    }
}

/// Ends the stage once either of the `sockets` is hung up.
fn be_init(kinds: Kinds, reporter: &OwnedFd, sockets: [BorrowedFd; 2]) -> ! {
    let furnish = || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        mount_change("/", MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)?;
        mount("proc", "/proc", "proc", PROC_FLAGS, None)
    };
    // What a user makes in the namespace also counts against the limit of whoever made that.
    if kinds.contains(Kinds::USER) {
        fs::write("/proc/sys/user/max_fanotify_groups", "0").ok();
    }
    let code = furnish().map_or_else(|error| error.raw_os_error() as u8, |()| 0);
    rustix::io::write(reporter, &[code]).ok();
    let mut watched = sockets.map(|it| PollFd::from_borrowed_fd(it, PollFlags::empty()));
    retry_on_intr(|| poll(&mut watched, None)).ok();
    // The kernel would kill the warden first, and the program could take that for the end of its input.
    send(-1, libc::SIGSTOP);
    // SAFETY: the call takes a number.
    unsafe { libc::_exit(0) }
}

/// Returns the keeper, and a socket to it.
fn start_keeper(leash: BorrowedFd) -> io::Result<(Option<Pid>, OwnedFd)> {
    let (socket, _keepers) =
        socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
    let warden = getpid();
    // SAFETY: the process has one thread.
    match unsafe { libc::fork() } {
        -1 => Err(io::Error::last_os_error()),
        0 => {
            // The node learns of the warden's death only when nobody has the leash any more.
            if set_parent_process_death_signal(Some(Signal::KILL)).is_ok()
                && getppid() == Some(warden)
            {
                retry_on_intr(|| poll(&mut [PollFd::new(&leash, PollFlags::empty())], None)).ok();
                kill_descendants(warden, Some(getpid()));
            }
            // SAFETY: the call takes a number.
            unsafe { libc::_exit(0) }
        }
        keeper => Ok((Pid::from_raw(keeper), socket)),
    }
}

/// All are stopped first, or one could take the death of another for the end of its input. The
/// ancestor must adopt their orphans.
fn kill_descendants(ancestor: Pid, spared: Option<Pid>) {
    for signal in [libc::SIGSTOP, libc::SIGKILL] {
        visit_descendants(ancestor, spared.as_slice(), |pid| send(pid, signal));
    }
}

/// Visits each once, until no new one is found.
fn visit_descendants(ancestor: Pid, spared: &[Pid], mut visit: impl FnMut(i32)) {
    let (mut seen, mut is_done) = (BTreeSet::new(), false);
    // A process may have forked, or been adopted, behind the walk.
    while !std::mem::replace(&mut is_done, true) {
        let mut left = children_of(ancestor.as_raw_pid());
        left.retain(|&pid| spared.iter().all(|it| it.as_raw_pid() != pid));
        while let Some(pid) = left.pop() {
            if seen.insert(pid) {
                visit(pid);
                is_done = false;
            }
            left.extend(children_of(pid));
        }
    }
}

fn has_descendant_in(group: Pid) -> bool {
    let mut left = children_of(getpid().as_raw_pid());
    while let Some(pid) = left.pop() {
        if getpgid(Pid::from_raw(pid)) == Ok(group) {
            return true;
        }
        left.extend(children_of(pid));
    }
    false
}

fn children_of(pid: i32) -> Vec<i32> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flat_map(numbers);
    let lists = threads.map(|it| fs::read_to_string(format!("/proc/{pid}/task/{it}/children")));
    let all = lists.flatten().collect::<String>();
    all.split_whitespace().flat_map(str::parse).collect()
}

/// Every id means what it means outside. A node that is not root may map only its own.
fn map_ids(init: Pid) -> io::Result<()> {
    for (map, own) in [("uid_map", geteuid().as_raw()), ("gid_map", getegid().as_raw())] {
        let ours = fs::read_to_string(format!("/proc/self/{map}"))?;
        let range = |line: &str| {
            let words: Vec<_> = line.split_whitespace().collect();
            format!("{0} {0} {1}\n", words[0], words[2])
        };
        let file = format!("/proc/{init}/{map}");
        if fs::write(&file, ours.lines().map(range).collect::<String>()).is_err() {
            fs::write(format!("/proc/{init}/setgroups"), "deny")?;
            fs::write(&file, format!("{own} {own} 1"))?;
        }
    }
    Ok(())
}

fn end(child: Pid) {
    kill_process(child, Signal::KILL).ok();
    retry_on_intr(|| waitpid(Some(child), WaitOptions::empty())).ok();
}

fn errno(error: &io::Error) -> Errno {
    Errno::from_io_error(error).unwrap_or(Errno::IO)
}

pub(crate) fn numbers(entries: fs::ReadDir) -> impl Iterator<Item = i32> {
    entries.filter_map(|it| it.ok()?.file_name().to_str()?.parse().ok())
}

/// Whether each thread of the process has begun to exit.
pub(crate) fn is_exiting(process: Pid) -> bool {
    let has_begun = |thread| {
        let stat = fs::read(format!("/proc/{process}/task/{thread}/stat")).unwrap_or_default();
        let fields = String::from_utf8_lossy(stat.rsplit(|&byte| byte == b')').next()?);
        let flags: u32 = fields.split_whitespace().nth(6)?.parse().ok()?;
        Some(flags & libc::PF_EXITING as u32 != 0)
    };
    let threads = fs::read_dir(format!("/proc/{process}/task"));
    threads.is_ok_and(|threads| numbers(threads).all(|thread| has_begun(thread) != Some(false)))
}

pub(crate) fn send(to: i32, signal: i32) {
    // SAFETY: the call takes two numbers.
    unsafe { libc::kill(to, signal) };
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::net::UnixStream;
    use std::os::unix::process::{CommandExt, ExitStatusExt};
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn no_two_pids_of_a_caller_give_the_same_first_pid_and_neighbours_give_distant_ones() {
        for max in [32_768, 65_536, 131_072, 4_194_304] {
            let pids =
                |count| BTreeSet::from_iter((0..count).map(|it| first_pid(999_999 + it, max)));
            let all = pids(32_468);
            assert!(all.len() == 32_468 && all.iter().all(|it| (300..max).contains(it)));
            let near = Vec::from_iter(pids(32));
            assert!(near.windows(2).all(|it| it[1] - it[0] > max / 100), "{near:?}");
        }
    }

    #[test]
    fn without_namespaces_no_strangers_group_gets_a_signal() {
        let to_keeper = Leash::new(UnixStream::pair().unwrap().0.into());
        let cell = Cell {
            namespaces: Err(Errno::PERM),
            user_namespace: None,
            to_keeper,
            keeper: None,
            helpers: Vec::new(),
            factory: None,
            owners: None,
            keep_switch: KeepSwitch::new().unwrap(),
        };
        let start = |script| {
            let mut shell = Command::new("sh");
            shell.args(["-c", script]).process_group(0);
            shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap()
        };
        // An orphan is no descendant of this process.
        let (mut ours, mut strangers) = (start("cat"), start("exec 3<&0; cat <&3 &"));
        let mut input = strangers.stdin.take().unwrap();
        strangers.wait().unwrap();
        for group in [&ours, &strangers] {
            cell.signal(Pid::from_child(group), libc::SIGKILL);
        }
        assert_eq!(ours.wait().unwrap().signal(), Some(libc::SIGKILL));
        input.write_all(b"alive").ok();
        drop(input);
        assert_eq!(io::read_to_string(strangers.stdout.unwrap()).unwrap(), "alive");
    }
}

//! A seccomp filter by which the warden hears of some of a program's calls, and may make them for it.
//!
//! It reaches static programs too, and forbids nothing. A move does not carry it: whatever restores the
//! program is given a new one, which the program inherits.

use std::ffi::OsStr;
use std::io;
use std::mem::offset_of;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::{Arc, OnceLock, Weak};

use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_JSET, BPF_LD, BPF_RET, sock_filter};
use rustix::event::PollFlags;
use rustix::io::Errno;
use rustix::net::{AddressFamily, SocketFlags, SocketType, socketpair};
use rustix::process::geteuid;
use rustix::thread::set_no_new_privs;

use super::{Warden, go_lookups, group_signals, owners, pids, proc_lookups, rings};
use crate::files::{file_calls, hosts};
use crate::moving::holdings::{duplicate, field};
use crate::protocol::leash::Leash;
use crate::sockets::Name;
use crate::sockets::socket_calls::readiness;
use driftline_twin::trace::Thread;

const ARCHITECTURE: u32 = if cfg!(target_arch = "aarch64") { 0xc000_00b7 } else { 0xc000_003e };

const SYNC_WAKE_UP: libc::c_ulong = 1;

/// How many filters a program has that has added none, once it has ours.
static FILTERS: OnceLock<u32> = OnceLock::new();

/// A call's number, and when it is to be heard.
pub(crate) type Rule = (i64, When);

/// A test of the low half of the argument at an index.
#[derive(Clone, Copy)]
pub(crate) enum When {
    Always,
    Is(usize, u32),
    IsNeither(usize, [u32; 2]),
    HasAnyOf(usize, u32),
    /// This one tests both halves.
    IsNotNull(usize),
    /// The number is that of a call of 32-bit programs, which no other rule applies to.
    Is32Bit,
    /// Unless it is one that the warden has a twin make, and waits for.
    IsNoTwins,
    /// It is made as Go makes it: by code in the lowest 4 GiB, with an `AT_FDCWD` that fills both halves of the first argument.
    IsGos,
    /// The same for `openat`, which musl makes in that way too, but always with the flag `LARGE_FILE`.
    IsGosOpening,
}

/// The kernel's `O_LARGEFILE` on x86-64, which means nothing there.
const LARGE_FILE: u32 = 0o100000;

/// Where the calls are heard.
pub(crate) struct Listener(pub Arc<OwnedFd>);

/// Gives the `Listener`, once the command has been spawned.
pub(crate) struct Promise(Leash);

/// A call, in which a thread waits for the answer.
#[derive(Clone)]
pub(crate) struct Call {
    pub id: u64,
    pub thread: Thread,
    pub is_32_bit: bool,
    /// See `When::IsGos`.
    pub is_gos: bool,
    pub number: i64,
    pub arguments: [u64; 6],
    /// `None` if it was not heard, but found in a sleeping thread.
    pub listener: Option<Weak<OwnedFd>>,
}

/// Whether the stage's program has this filter.
pub(crate) fn is_installed() -> bool {
    FILTERS.get().is_some()
}

/// Whether a thread with this `status` is confined by anything but this filter.
pub(crate) fn is_sandboxed(status: &str) -> bool {
    field(status, "Seccomp:").is_some_and(|mode| mode != "0")
        && FILTERS.get() != Some(&count_in(status))
}

fn count_in(status: &str) -> u32 {
    field(status, "Seccomp_filters:").and_then(|it| it.parse().ok()).unwrap_or(0)
}

/// This must come before the command gives up the warden's rights. The kernel allows one listener, which a
/// container's manager may have taken. The command then fails if the filter `is_needed`.
fn install_in(command: &mut Command, rules: &[Rule], is_needed: bool) -> io::Result<Promise> {
    let (kind, flags) = (SocketType::SEQPACKET, SocketFlags::CLOEXEC);
    let (ours, theirs) = socketpair(AddressFamily::UNIX, kind, flags, None)?;
    let mut program = program(rules);
    let install = move || {
        let program = libc::sock_fprog { len: program.len() as u16, filter: program.as_mut_ptr() };
        let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
        // SAFETY: the kernel reads the program, and returns a new descriptor.
        let install = |flags: libc::c_ulong| unsafe {
            match libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &program) {
                -1 => Err(io::Error::last_os_error()),
                number => Ok(OwnedFd::from_raw_fd(number as i32)),
            }
        };
        // Since Linux 5.19, no handler need interrupt a call that the warden has received.
        let steady = flags | libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV;
        let listener = match install(steady).or_else(|_| install(flags)) {
            Err(error) if is_needed => return Err(error),
            installed => installed.ok(),
        };
        Leash::new(theirs.try_clone()?)
            .send_now(&0_u8, listener.as_ref().map(AsFd::as_fd).as_slice())
    };
    // SAFETY: the warden has one thread, so its child may do anything.
    unsafe { command.pre_exec(install) };
    Ok(Promise(Leash::new(ours)))
}

fn program(rules: &[Rule]) -> Vec<sock_filter> {
    let step = |code: u32, k, jt: usize, jf: usize| sock_filter {
        code: code as u16,
        jt: jt as u8,
        jf: jf as u8,
        k,
    };
    let load = |offset: usize| step(BPF_LD | BPF_ABS, offset as u32, 0, 0);
    let half = |index: usize, half: usize| {
        load(offset_of!(libc::seccomp_data, args) + (2 * index + half) * size_of::<u32>())
    };
    let argument = |index| half(index, 0);
    let upper_half_of_place =
        load(offset_of!(libc::seccomp_data, instruction_pointer) + size_of::<u32>());
    let skip = |value, if_equal, otherwise| step(BPF_JMP | BPF_JEQ, value, if_equal, otherwise);
    let is_gos = [upper_half_of_place, skip(0, 0, 3), half(0, 1), skip(u32::MAX, 0, 1)];
    let mut program = Vec::new();
    for &(call, when) in rules {
        let mut steps = match when {
            When::Always | When::Is32Bit => Vec::new(),
            When::Is(index, value) => vec![argument(index), skip(value, 0, 1)],
            When::IsNeither(index, [one, other]) => {
                vec![argument(index), skip(one, 2, 0), skip(other, 1, 0)]
            }
            When::HasAnyOf(index, bits) => {
                vec![argument(index), step(BPF_JMP | BPF_JSET, bits, 0, 1)]
            }
            When::IsNoTwins => {
                let room = (driftline_twin::puppets::ROOM.start >> 32) as u32;
                vec![upper_half_of_place, skip(room, 1, 0)]
            }
            When::IsGos => is_gos.to_vec(),
            When::IsGosOpening => [
                &[argument(2), step(BPF_JMP | BPF_JSET, LARGE_FILE, is_gos.len() + 1, 0)],
                &is_gos[..],
            ]
            .concat(),
            When::IsNotNull(index) => {
                vec![argument(index), skip(0, 0, 2), half(index, 1), skip(0, 1, 0)]
            }
        };
        steps.push(step(BPF_RET, libc::SECCOMP_RET_USER_NOTIF, 0, 0));
        let rest = steps.len() + 2;
        let (if_native, otherwise) =
            if matches!(when, When::Is32Bit) { (rest, 0) } else { (0, rest) };
        program.extend([
            load(offset_of!(libc::seccomp_data, arch)),
            skip(ARCHITECTURE, if_native, otherwise),
            load(offset_of!(libc::seccomp_data, nr)),
            skip(call as u32, 0, steps.len()),
        ]);
        program.extend(steps);
    }
    program.push(step(BPF_RET, libc::SECCOMP_RET_ALLOW, 0, 0));
    program
}

impl Warden {
    /// For the command that starts or restores the program, before it gives up the warden's rights. `hear_from`
    /// must follow once it has been spawned and dropped, and no call is answered until then.
    pub(crate) fn intercept(&self, command: &mut Command) -> io::Result<Option<Promise>> {
        let (rules, is_needed) = self.rules();
        // Only so may a warden without namespaces or root install a filter, which a pipeline needs for `kill 0`.
        if self.is_in_pipeline && !self.cell.has_namespaces() && !geteuid().is_root() {
            // SAFETY: the closure only makes a system call.
            unsafe { command.pre_exec(|| Ok(set_no_new_privs(true)?)) };
        }
        (!rules.is_empty()).then(|| install_in(command, &rules, is_needed)).transpose()
    }

    fn rules(&self) -> (Vec<Rule>, bool) {
        let (mut rules, is_needed) = self.sockets.rules();
        rules.extend(self.observer.file_calls.iter().flat_map(|_| file_calls::rules()));
        rules.extend(self.cell.owners.iter().flat_map(|_| owners::rules()));
        rules.extend(self.hosts.iter().map(|_| hosts::RULE));
        let about_pids =
            pids::RULES.into_iter().chain([proc_lookups::RULE]).chain(go_lookups::rules());
        rules.extend(about_pids.filter(|_| self.cell.has_namespaces()));
        rules.extend(group_signals::RULES.into_iter().filter(|_| self.is_in_pipeline));
        rules.extend(rings::RULES.into_iter().filter(|_| self.scratch.is_some()));
        (rules, is_needed)
    }

    pub(crate) fn hear_from(&mut self, promise: Option<Promise>) -> io::Result<()> {
        self.calls = promise.map_or(Ok(None), Promise::redeem)?;
        self.observer.file_calls.iter_mut().for_each(|it| it.is_partial = self.calls.is_none());
        self.sockets.on_filter(self.calls.is_some(), &self.cell, &self.user.warrant)
    }

    pub(crate) fn answer_call(&mut self) -> io::Result<()> {
        let Some(calls) = self.calls.take() else { return Ok(()) };
        let ready = readiness(&calls);
        match ready.contains(PollFlags::IN).then(|| calls.receive()).flatten() {
            Some(call) if go_lookups::includes(&call) => self.answer_for_go(&call, &calls)?,
            Some(call) if file_calls::includes(&call) => {
                // While a program arrives, the only processes are CRIU's.
                let files = self.root.and(self.observer.file_calls.as_mut());
                let changes = files.map(|it| it.note(&call, &self.user)).unwrap_or_default();
                self.calls = Some(calls);
                return self.announce(call, changes);
            }
            Some(call)
                if let Some(owners) =
                    self.cell.owners.as_ref().filter(|_| owners::includes(&call)) =>
            {
                owners.answer(&call, &calls, &self.user);
            }
            Some(call) if rings::includes(&call) => {
                calls.answer_with(call.id, self.on_ring_call(&call, &calls)?)
            }
            Some(call) if hosts::includes(&call) => {
                self.follow_hosts(true);
                calls.answer(&call, Some(Ok(())));
            }
            Some(call) if pids::includes(&call) => calls.answer(&call, self.answer_for_pid(&call)?),
            Some(call) if proc_lookups::includes(&call) => self.answer_for_proc(&call, &calls)?,
            Some(call) if group_signals::includes(&call) => {
                self.calls = Some(calls);
                return self.on_group_call(call);
            }
            Some(call) => calls.answer(&call, self.answer_for_sockets(&call, &calls)),
            None => {}
        }
        self.calls = Some(calls).filter(|_| !ready.contains(PollFlags::HUP));
        Ok(())
    }
}

impl Promise {
    /// The command must have been dropped. `None` if it runs without the filter.
    fn redeem(self) -> io::Result<Option<Listener>> {
        let Some(listener) = self.0.await_message::<u8>()?.1.pop() else { return Ok(None) };
        let ours = std::fs::read_to_string("/proc/self/status")?;
        FILTERS.get_or_init(|| count_in(&ours) + 1);
        // The caller waits for the warden, so each can take over the other's core, which is faster than to wake
        // an idle one. Kernels before 6.6 refuse this.
        // SAFETY: the request takes a number.
        unsafe {
            libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SET_FLAGS, SYNC_WAKE_UP)
        };
        Ok(Some(Listener(listener.into())))
    }
}

impl Listener {
    /// It must be readable. `None` if the thread no longer waits.
    pub fn receive(&self) -> Option<Call> {
        // SAFETY: the structure is plain numbers.
        let mut heard: libc::seccomp_notif = unsafe { std::mem::zeroed() };
        self.request(libc::SECCOMP_IOCTL_NOTIF_RECV, &mut heard).ok()?;
        let (thread, number) = (Thread(heard.pid.cast_signed()), heard.data.nr.into());
        let is_32_bit = heard.data.arch != ARCHITECTURE;
        let (arguments, listener) = (heard.data.args, Some(Arc::downgrade(&self.0)));
        let is_gos = !is_32_bit
            && heard.data.instruction_pointer >> 32 == 0
            && arguments[0] >> 32 == u32::MAX.into();
        Some(Call { id: heard.id, thread, is_32_bit, is_gos, number, arguments, listener })
    }

    /// With `None` the kernel makes the call as usual.
    pub fn answer(&self, call: &Call, result: Option<io::Result<()>>) {
        self.answer_with(call.id, result.map(|it| it.map(|()| 0)));
    }

    pub fn answer_with(&self, id: u64, result: Option<io::Result<i64>>) {
        self.try_answer(id, result).ok();
    }

    /// Fails if the thread no longer waits.
    pub fn try_answer(&self, id: u64, result: Option<io::Result<i64>>) -> io::Result<()> {
        let mut answer = libc::seccomp_notif_resp { id, val: 0, error: 0, flags: 0 };
        match result {
            None => answer.flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32,
            Some(Err(error)) => answer.error = -error.raw_os_error().unwrap_or(libc::EIO),
            Some(Ok(value)) => answer.val = value,
        }
        self.request(libc::SECCOMP_IOCTL_NOTIF_SEND, &mut answer).map(drop)
    }

    /// Gives the program `socket` in place of the caller's descriptor with this number.
    pub fn replace(&self, call: &Call, number: i32, socket: &OwnedFd) -> io::Result<()> {
        let info = call.thread.text(&format!("fdinfo/{number}"));
        let flags = field(&info, "flags:").and_then(|it| u32::from_str_radix(it, 8).ok());
        let flags = flags.unwrap_or(0) & libc::O_CLOEXEC.cast_unsigned();
        self.add(call, socket, Some(number), flags).map(drop)
    }

    /// Gives the caller a new descriptor, and returns its number.
    pub fn give(&self, call: &Call, file: &OwnedFd) -> io::Result<i32> {
        self.add(call, file, None, libc::O_CLOEXEC.cast_unsigned())
    }

    fn add(&self, call: &Call, file: &OwnedFd, number: Option<i32>, flags: u32) -> io::Result<i32> {
        let mut addition = libc::seccomp_notif_addfd {
            id: call.id,
            flags: number.map_or(0, |_| libc::SECCOMP_ADDFD_FLAG_SETFD as u32),
            srcfd: file.as_raw_fd().cast_unsigned(),
            newfd: number.unwrap_or(0).cast_unsigned(),
            newfd_flags: flags,
        };
        self.request(libc::SECCOMP_IOCTL_NOTIF_ADDFD, &mut addition)
    }

    fn request<T>(&self, kind: libc::Ioctl, argument: &mut T) -> io::Result<i32> {
        // SAFETY: each caller gives the structure that its kind of request reads and writes.
        let request = || match unsafe { libc::ioctl(self.0.as_raw_fd(), kind, &raw mut *argument) }
        {
            -1 => Err(Errno::from_io_error(&io::Error::last_os_error()).unwrap_or(Errno::IO)),
            result => Ok(result),
        };
        Ok(rustix::io::retry_on_intr(request)?)
    }
}

impl AsFd for Listener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Call {
    /// Whether the thread is still in this call. Only then was all that has been read of it so far the call's: a
    /// signal may have ended that, and a kill lets another process take the thread's number.
    pub fn is_waiting(&self) -> bool {
        let is_valid =
            |it| Listener(it).request(libc::SECCOMP_IOCTL_NOTIF_ID_VALID, &mut { self.id }).is_ok();
        self.listener.as_ref().is_none_or(|it| it.upgrade().is_some_and(is_valid))
    }

    /// Whether the caller has no rights but those of this user and group. Any other's calls must be left
    /// alone: a user who declares the path of a server that `su` trusts must not get to answer in its place.
    pub fn has_only(&self, ids: [u32; 2]) -> bool {
        crate::moving::parking::has_only(self.thread, ids) && self.is_waiting()
    }

    /// For a call on a socket. `bind` and `connect` have an address too.
    pub fn socket(&self) -> Option<OwnedFd> {
        duplicate(self.thread.first()?.0, self.descriptor()).ok().filter(|_| self.is_waiting())
    }

    pub fn address(&self) -> Option<Name> {
        let size = Some(self.arguments[2] as u32).filter(|size| (2..=128).contains(size))?;
        let bytes = self.thread.read(self.arguments[1], size as usize)?;
        self.is_waiting().then(|| Name::parse(&bytes))
    }

    /// The absolute form of an address that is a path.
    pub fn path(&self) -> Option<PathBuf> {
        let Name::Path(path) = self.address()? else { return None };
        let directory = std::fs::read_link(format!("/proc/{}/cwd", self.thread.0)).ok()?;
        self.is_waiting().then(|| directory.join(OsStr::from_bytes(&path)))
    }

    fn descriptor(&self) -> i32 {
        self.arguments[0] as i32
    }
}

#[cfg(test)]
mod tests {
    use std::process::Stdio;

    use rustix::event::{PollFd, poll};

    use super::*;

    /// Before Linux 5.19 a signal can end a call so, while its thread lives on with the same memory.
    #[test]
    fn nothing_is_read_of_a_call_that_has_ended() {
        let script = "import socket, sys
own = socket.socket(socket.AF_UNIX); name = b'nowhere'
own.connect_ex(name); sys.stdin.read()";
        let mut command = Command::new("/usr/bin/python3");
        command.args(["-Sc", script]).env("HOME", "/").stdin(Stdio::piped());
        // SAFETY: the closure only makes a system call.
        unsafe { command.pre_exec(|| Ok(set_no_new_privs(true)?)) };
        let promise = install_in(&mut command, &[(libc::SYS_connect, When::Always)], true).unwrap();
        let mut child = command.spawn().unwrap();
        drop(command);
        let calls = promise.redeem().unwrap().unwrap();
        poll(&mut [PollFd::new(&calls, PollFlags::IN)], None).unwrap();
        let call = calls.receive().unwrap();
        let found = || {
            let path = file_calls::path_at(&call, (None, 1));
            [
                call.socket().is_some(),
                call.address().is_some(),
                call.path().is_some(),
                path.is_some(),
            ]
        };

        assert_eq!(found(), [true; 4]);
        calls.answer(&call, Some(Err(Errno::NOENT.into())));
        assert_eq!(found(), [false; 4]);
        child.stdin = None;
        assert!(child.wait().unwrap().success());
    }
}

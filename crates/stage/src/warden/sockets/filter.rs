//! A seccomp filter by which the warden hears of some of a program's calls, and may make them for it.
//!
//! It reaches static programs too, and forbids nothing. A move does not carry it: whatever restores the
//! program is given a new one, which the program inherits.

use std::ffi::OsStr;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::OnceLock;

use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, sock_filter};
use rustix::io::Errno;
use rustix::net::{AddressFamily, SocketFlags, SocketType, socketpair};

use super::description::Name;
use crate::leash::Leash;
use crate::warden::holdings::{duplicate, field};
use crate::warden::trace::Thread;

const ARCHITECTURE: u32 = if cfg!(target_arch = "aarch64") { 0xc000_00b7 } else { 0xc000_003e };

/// How many filters a program has that has added none, once it has ours.
static FILTERS: OnceLock<u32> = OnceLock::new();

/// Where the calls are heard.
pub(super) struct Listener(OwnedFd);

/// Gives the `Listener`, once the command has been spawned.
pub(in crate::warden) struct Promise(Leash);

/// A call, in which a thread waits for the answer.
pub(super) struct Call {
    id: u64,
    thread: Thread,
    pub number: i64,
    pub arguments: [u64; 6],
}

/// Whether the stage's program has this filter.
pub(in crate::warden) fn is_installed() -> bool {
    FILTERS.get().is_some()
}

/// Whether a thread with this `status` is confined by anything but this filter.
pub(in crate::warden) fn is_sandboxed(status: &str) -> bool {
    field(status, "Seccomp:").is_some_and(|mode| mode != "0")
        && FILTERS.get() != Some(&count_in(status))
}

fn count_in(status: &str) -> u32 {
    field(status, "Seccomp_filters:").and_then(|it| it.parse().ok()).unwrap_or(0)
}

/// This must come before the command gives up the warden's rights.
pub(super) fn install_in(command: &mut Command, calls: &[i64]) -> io::Result<Promise> {
    let ours = std::fs::read_to_string("/proc/self/status")?;
    FILTERS.get_or_init(|| count_in(&ours) + 1);
    let (kind, flags) = (SocketType::SEQPACKET, SocketFlags::CLOEXEC);
    let (ours, theirs) = socketpair(AddressFamily::UNIX, kind, flags, None)?;
    let mut program = program(calls);
    let install = move || {
        let program = libc::sock_fprog { len: program.len() as u16, filter: program.as_mut_ptr() };
        let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
        // SAFETY: the kernel reads the program, and returns a new descriptor.
        let listener = unsafe {
            match libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &program) {
                -1 => return Err(io::Error::last_os_error()),
                number => OwnedFd::from_raw_fd(number as i32),
            }
        };
        Leash::new(theirs.try_clone()?).send_now(&0_u8, &[listener.as_fd()])
    };
    // SAFETY: the warden has one thread, so its child may do anything.
    unsafe { command.pre_exec(install) };
    Ok(Promise(Leash::new(ours)))
}

fn program(calls: &[i64]) -> Vec<sock_filter> {
    let step = |code: u32, k, jt: usize, jf: usize| sock_filter {
        code: code as u16,
        jt: jt as u8,
        jf: jf as u8,
        k,
    };
    let load = |offset: usize| step(BPF_LD | BPF_ABS, offset as u32, 0, 0);
    let mut program = vec![
        load(std::mem::offset_of!(libc::seccomp_data, arch)),
        step(BPF_JMP | BPF_JEQ, ARCHITECTURE, 0, calls.len() + 1),
        load(std::mem::offset_of!(libc::seccomp_data, nr)),
    ];
    for (index, &call) in calls.iter().enumerate() {
        program.push(step(BPF_JMP | BPF_JEQ, call as u32, calls.len() - index, 0));
    }
    let verdicts = [libc::SECCOMP_RET_ALLOW, libc::SECCOMP_RET_USER_NOTIF];
    program.extend(verdicts.map(|verdict| step(BPF_RET, verdict, 0, 0)));
    program
}

impl Promise {
    /// The command must have been dropped.
    pub(super) fn redeem(self) -> io::Result<Listener> {
        Ok(Listener(self.0.await_message::<u8>()?.1.pop().ok_or(Errno::MFILE)?))
    }
}

impl Listener {
    /// It must be readable. `None` if the thread no longer waits.
    pub fn receive(&self) -> Option<Call> {
        // SAFETY: the structure is plain numbers.
        let mut heard: libc::seccomp_notif = unsafe { std::mem::zeroed() };
        self.request(libc::SECCOMP_IOCTL_NOTIF_RECV, &mut heard).ok()?;
        let (thread, number) = (Thread(heard.pid.cast_signed()), heard.data.nr.into());
        Some(Call { id: heard.id, thread, number, arguments: heard.data.args })
    }

    /// With `None` the kernel makes the call as usual.
    pub fn answer(&self, call: &Call, result: Option<io::Result<()>>) {
        let mut answer = libc::seccomp_notif_resp { id: call.id, val: 0, error: 0, flags: 0 };
        match result {
            None => answer.flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32,
            Some(Err(error)) => answer.error = -error.raw_os_error().unwrap_or(libc::EIO),
            Some(Ok(())) => {}
        }
        self.request(libc::SECCOMP_IOCTL_NOTIF_SEND, &mut answer).ok();
    }

    /// Gives the program `socket` in place of the one that the call is about.
    pub fn swap(&self, call: &Call, socket: &OwnedFd) -> io::Result<()> {
        let info = call.thread.text(&format!("fdinfo/{}", call.descriptor()));
        let flags = field(&info, "flags:").and_then(|it| u32::from_str_radix(it, 8).ok());
        let mut addition = libc::seccomp_notif_addfd {
            id: call.id,
            flags: libc::SECCOMP_ADDFD_FLAG_SETFD as u32,
            srcfd: socket.as_raw_fd().cast_unsigned(),
            newfd: call.descriptor().cast_unsigned(),
            newfd_flags: flags.unwrap_or(0) & libc::O_CLOEXEC.cast_unsigned(),
        };
        self.request(libc::SECCOMP_IOCTL_NOTIF_ADDFD, &mut addition)
    }

    fn request<T>(&self, kind: libc::Ioctl, argument: &mut T) -> io::Result<()> {
        // SAFETY: each caller gives the structure that its kind of request reads and writes.
        let request = || match unsafe { libc::ioctl(self.0.as_raw_fd(), kind, &raw mut *argument) }
        {
            -1 => Err(Errno::from_io_error(&io::Error::last_os_error()).unwrap_or(Errno::IO)),
            _ => Ok(()),
        };
        Ok(rustix::io::retry_on_intr(request)?)
    }
}

impl AsFd for Listener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// Each of these is about a socket, and `bind` and `connect` have an address too.
impl Call {
    /// Whether the caller has no rights but those of this user and group. Any other's calls must be left
    /// alone: a user who declares the path of a server that `su` trusts must not get to answer in its place.
    pub fn has_only(&self, ids: [u32; 2]) -> bool {
        crate::warden::parking::has_only(self.thread, ids)
    }

    pub fn socket(&self) -> Option<OwnedFd> {
        duplicate(self.thread.first()?.0, self.descriptor()).ok()
    }

    pub fn address(&self) -> Option<Name> {
        let size = Some(self.arguments[2] as u32).filter(|size| (2..=128).contains(size))?;
        let bytes = self.thread.read(self.arguments[1], size as usize)?;
        Some(Name::parse(&bytes))
    }

    /// The absolute form of an address that is a path.
    pub fn path(&self) -> Option<PathBuf> {
        let Name::Path(path) = self.address()? else { return None };
        let directory = std::fs::read_link(format!("/proc/{}/cwd", self.thread.0)).ok()?;
        Some(directory.join(OsStr::from_bytes(&path)))
    }

    fn descriptor(&self) -> i32 {
        self.arguments[0] as i32
    }
}

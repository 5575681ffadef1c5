//! The system calls that no safe wrapper among our dependencies offers. All `unsafe` is here.

mod datagrams;
mod heap;
mod last_datagrams;
mod stack;

use std::io;
use std::mem::zeroed;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::ptr;
use std::time::Duration;

use rustix::process::Pid;
use socket2::SockAddr;

pub(crate) use self::datagrams::{
    Received, receive_datagrams, send_datagrams, send_run, stamp_arrivals,
};
pub(crate) use self::heap::{keep_freed_memory, return_freed_memory, suit_heap_to};
pub(crate) use self::last_datagrams::LastDatagrams;
pub(crate) use self::stack::last_stack_of;
pub(crate) use driftline_locality::{prefetch, prefetch_bytes, prefetch_front};

/// Asks to run sooner on waking, and for less long at a time. It gains no share of the CPU, needs no
/// privilege, and is not inherited. Linux before 6.12 ignores it. From then on, what the thread starts
/// does not inherit a raised priority either.
pub(crate) fn prefer_short_slices(slice: Duration) -> io::Result<()> {
    // SAFETY: `sched_attr` holds only integers.
    let mut attributes: libc::sched_attr = unsafe { zeroed() };
    let size = size_of_val(&attributes);
    // SAFETY: the kernel writes at most `size` bytes to `attributes`.
    check(unsafe { libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) } as _)?;
    let policy = attributes.sched_policy as libc::c_int;
    if [libc::SCHED_OTHER, libc::SCHED_BATCH, libc::SCHED_IDLE].contains(&policy) {
        // Any other policy is the operator's choice, and keeps the kernel's own slice.
        attributes.sched_runtime = u64::from(policy == libc::SCHED_OTHER) * slice.as_nanos() as u64;
        attributes.sched_flags = libc::SCHED_FLAG_RESET_ON_FORK as u64;
        // SAFETY: the kernel reads as much of `attributes` as it has just filled in.
        check(unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) } as _)?;
    }
    Ok(())
}

/// Locks so many bytes for this opening of the file, or says where another's lock on some of them ends.
pub(crate) fn lock_range(
    file: &impl AsRawFd,
    start: u64,
    bytes: u64,
) -> io::Result<Result<(), u64>> {
    loop {
        match control_range(file, libc::F_OFD_SETLK, libc::F_WRLCK, start, bytes) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            locked => return locked.map(|_| Ok(())),
        }
        let other = control_range(file, libc::F_OFD_GETLK, libc::F_WRLCK, start, bytes)?;
        if i32::from(other.l_type) != libc::F_UNLCK {
            let end = (other.l_len > 0).then(|| other.l_start as u64 + other.l_len as u64);
            return Ok(Err(end.unwrap_or(u64::MAX)));
        }
    }
}

pub(crate) fn unlock_ranges(file: &impl AsRawFd) {
    control_range(file, libc::F_OFD_SETLK, libc::F_UNLCK, 0, 0).ok();
}

fn control_range(
    file: &impl AsRawFd,
    command: i32,
    kind: i32,
    start: u64,
    bytes: u64,
) -> io::Result<libc::flock> {
    // SAFETY: `flock` holds only integers, and zeros ask for offsets from the file's start.
    let mut range: libc::flock = unsafe { zeroed() };
    (range.l_type, range.l_start, range.l_len) = (kind as _, start as _, bytes as _);
    // SAFETY: these commands read and write only `range`.
    check(unsafe { libc::fcntl(file.as_raw_fd(), command, &raw mut range) })?;
    Ok(range)
}

/// So that descriptors which the node inherited do not reach another user's program.
pub(crate) fn close_inherited_on_exec() {
    // SAFETY: the call takes only numbers, and closes nothing now.
    unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC) };
}

/// Exchanges the session keyring for an empty one. A change of user keeps the old one, and all the
/// rights of its possessor.
pub(crate) fn leave_session_keyring() -> io::Result<()> {
    // SAFETY: a null name asks for a new keyring, and the call takes no other pointer.
    let joined = unsafe { libc::syscall(libc::SYS_keyctl, libc::KEYCTL_JOIN_SESSION_KEYRING, 0) };
    match check(joined as libc::c_int) {
        // The kernel has no keys, or a filter that the program inherits forbids their use.
        Err(error) if matches!(error.raw_os_error(), Some(libc::ENOSYS | libc::EPERM)) => Ok(()),
        joined => joined.map(drop),
    }
}

/// As a login does, so that the process may read the keys in its user's own keyring.
pub(crate) fn link_user_keyring() -> io::Result<()> {
    let (user, session) = (libc::KEY_SPEC_USER_KEYRING, libc::KEY_SPEC_SESSION_KEYRING);
    // SAFETY: the call takes only numbers.
    check(unsafe { libc::syscall(libc::SYS_keyctl, libc::KEYCTL_LINK, user, session) } as _)
        .map(drop)
}

/// Descriptor 3. Only for when systemd has said that it passed one, and only once.
pub(crate) fn first_inherited() -> std::os::fd::OwnedFd {
    // SAFETY: it has been open since the process started, so nothing else has been given its number.
    unsafe { std::os::fd::FromRawFd::from_raw_fd(3) }
}

/// Whoever drops a passed socket waits out its `SO_LINGER`, which the sender chose. A listener's
/// connections inherit the refusal. It fails before Linux 6.16.
pub(crate) fn refuse_passed_descriptors(socket: &impl AsRawFd) -> io::Result<()> {
    const SO_PASSRIGHTS: libc::c_int = 83;
    set_option(socket, libc::SOL_SOCKET, SO_PASSRIGHTS, 0)
}

/// `thread` is one of this process's.
pub(crate) fn signal_thread(thread: Pid, signal: libc::c_int) {
    // SAFETY: the call takes only numbers.
    unsafe { libc::syscall(libc::SYS_tgkill, std::process::id(), thread.as_raw_pid(), signal) };
}

/// Lets `connect` choose the port, so that binding to an address does not use up a port for every
/// connection, whatever its destination.
pub(crate) fn defer_port_choice(socket: &impl AsRawFd) -> io::Result<()> {
    set_option(socket, libc::IPPROTO_IP, libc::IP_BIND_ADDRESS_NO_PORT, 1)
}

/// Bounds how long TCP waits before it sends a packet again. It fails before Linux 6.15.
pub(crate) fn limit_backoff(socket: &impl AsRawFd, most: Duration) -> io::Result<()> {
    const TCP_RTO_MAX_MS: libc::c_int = 44;
    set_option(socket, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, most.as_millis() as libc::c_int)
}

/// Lets the kernel size a socket's buffers for its path again, after a size was set. Before Linux 5.14
/// they stay as they are.
pub(crate) fn let_buffers_grow(socket: &impl AsRawFd) {
    const SO_BUF_LOCK: i32 = 72;
    set_option(socket, libc::SOL_SOCKET, SO_BUF_LOCK, 0).ok();
}

/// Returns `None` in the child. The process must have one thread.
pub(crate) fn fork() -> io::Result<Option<Pid>> {
    // SAFETY: with one thread, the child may do anything.
    check(unsafe { libc::fork() }).map(|pid| Pid::from_raw(pid as i32))
}

/// As `fork`, with the child in this cgroup from its birth.
pub(crate) fn fork_into_cgroup(cgroup: &impl AsRawFd) -> io::Result<Option<Pid>> {
    const CLONE_INTO_CGROUP: u64 = 1 << 33;
    // The fields of `struct clone_args`.
    let (signal, cgroup) = (libc::SIGCHLD as u64, cgroup.as_raw_fd() as u64);
    let arguments = [CLONE_INTO_CGROUP, 0, 0, 0, signal, 0, 0, 0, 0, 0, cgroup];
    // SAFETY: without a stack this is `fork`, and the kernel only reads the arguments.
    let pid =
        unsafe { libc::syscall(libc::SYS_clone3, arguments.as_ptr(), size_of_val(&arguments)) };
    check(pid as libc::c_int).map(|pid| Pid::from_raw(pid as i32))
}

/// Of the sockets on one port, the one that was bound second then gets the datagrams whose first byte
/// has its top bit set. The third gets those that begin with 2, and the first gets the rest.
pub(crate) fn sort_datagrams_by_first_byte(socket: &impl AsRawFd) -> io::Result<()> {
    use libc::{BPF_A, BPF_ABS, BPF_ALU, BPF_B, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_RSH};
    let mut steps = [
        (BPF_LD | BPF_B | BPF_ABS, 0, 0),
        (BPF_JMP | BPF_JEQ | BPF_K, 1, 2),
        (BPF_ALU | BPF_RSH | BPF_K, 0, 7),
        (BPF_RET | BPF_A, 0, 0),
    ]
    .map(|(code, jt, k)| libc::sock_filter { code: code as u16, jt, jf: 0, k });
    let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    set_option(socket, libc::SOL_SOCKET, libc::SO_ATTACH_REUSEPORT_CBPF, program)
}

fn set_option<T: Copy>(socket: &impl AsRawFd, level: i32, name: i32, value: T) -> io::Result<()> {
    let (pointer, length) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: the pointer and the length describe `value`, which outlives the call.
    check(unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, pointer, length) }).map(drop)
}

/// The supplementary groups of the process that connected a Unix socket.
pub(crate) fn peer_groups(socket: &impl AsRawFd) -> io::Result<Vec<u32>> {
    let mut groups = Vec::<libc::gid_t>::new();
    loop {
        let mut length = size_of_val(&groups[..]) as libc::socklen_t;
        // SAFETY: the kernel writes at most `length` bytes to `groups`.
        let result = check(unsafe {
            let (socket, groups) = (socket.as_raw_fd(), groups.as_mut_ptr().cast());
            libc::getsockopt(socket, libc::SOL_SOCKET, libc::SO_PEERGROUPS, groups, &mut length)
        });
        groups.resize(length as usize / size_of::<libc::gid_t>(), 0);
        match result {
            Err(error) if error.raw_os_error() == Some(libc::ERANGE) => {}
            result => return result.map(|_| groups),
        }
    }
}

/// How many times in a row TCP has tried again without an answer. It doubles its wait each time.
pub(crate) fn unanswered_retries(socket: &impl AsRawFd) -> u8 {
    let info = tcp_info(socket);
    info.tcpi_retransmits.max(info.tcpi_probes)
}

/// What the kernel knows of a TCP connection. Whatever it does not tell is zero.
pub fn tcp_info(socket: &impl AsRawFd) -> libc::tcp_info {
    // SAFETY: `tcp_info` holds only integers.
    let mut info: libc::tcp_info = unsafe { zeroed() };
    let mut length = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the kernel writes at most `length` bytes to `info`.
    unsafe {
        let info = (&raw mut info).cast();
        libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, info, &mut length)
    };
    info
}

/// How many bytes were written to a TCP socket and not yet acknowledged. For a Unix socket, none means
/// that its peer has read them all.
pub fn unacknowledged_bytes(socket: &impl AsRawFd) -> io::Result<usize> {
    let mut count: libc::c_int = 0;
    // SAFETY: this request writes one `int`.
    check(unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut count) })?;
    check(count)
}

/// Whether the next byte to be read is an urgent one.
pub fn is_at_mark(socket: impl AsFd) -> bool {
    const SIOCATMARK: libc::Ioctl = 0x8905;
    let mut answer: libc::c_int = 0;
    // SAFETY: this request writes one `int`.
    let result = unsafe { libc::ioctl(socket.as_fd().as_raw_fd(), SIOCATMARK, &raw mut answer) };
    result == 0 && answer != 0
}

/// The peer that a TCP socket has, or had. `getpeername` fails once the connection has been reset.
pub fn last_peer(socket: &impl AsRawFd, like: SocketAddr) -> Option<SocketAddr> {
    // SAFETY: the kernel writes `length` bytes, which is the size of an address. It takes no larger one.
    let ((), peer) = unsafe {
        SockAddr::try_init(|address, length| {
            *length = SockAddr::from(like).len();
            let (socket, name) = (socket.as_raw_fd(), libc::SO_PEERNAME);
            check(libc::getsockopt(socket, libc::SOL_SOCKET, name, address.cast(), length))
                .map(drop)
        })
    }
    .ok()?;
    peer.as_socket()
}

/// Throws away all that a TCP socket has received, and says how many bytes that was.
pub fn discard_received(socket: &impl AsRawFd) -> io::Result<usize> {
    // SAFETY: with this flag TCP copies nothing, so it needs no buffer.
    let count =
        unsafe { libc::recv(socket.as_raw_fd(), ptr::null_mut(), 1 << 30, libc::MSG_TRUNC) };
    usize::try_from(count).map_err(|_| io::Error::last_os_error())
}

fn check(result: libc::c_int) -> io::Result<usize> {
    usize::try_from(result).map_err(|_| io::Error::last_os_error())
}

#[cfg(test)]
mod tests {
    use std::thread;

    use rustix::process::{getpriority_process, setpriority_process};

    use super::*;

    #[test]
    fn a_program_inherits_no_lent_priority_under_the_batch_policy_either() {
        for policy in [libc::SCHED_OTHER, libc::SCHED_BATCH] {
            let main_loop = thread::spawn(move || {
                // SAFETY: `sched_param` holds only integers, and the kernel only reads it.
                assert_eq!(unsafe { libc::sched_setscheduler(0, policy, &zeroed()) }, 0);
                prefer_short_slices(Duration::from_millis(1)).unwrap();
                setpriority_process(None, -1).expect("this test needs CAP_SYS_NICE");
                thread::spawn(|| getpriority_process(None).unwrap()).join().unwrap()
            });
            assert_eq!(main_loop.join().unwrap(), 0, "policy {policy}");
        }
    }
}

//! Finding a thread that waits on a file whose descriptor another thread has closed.
//!
//! The kernel keeps that file for as long as the call lasts. Any stop ends the call, which then begins again on
//! whatever has the number by now. So this is looked for before the first stop. Nothing shows which file a call has,
//! so only some such waits can be told: those that the file which has the number now could not cause.

use std::time::Duration;
use std::{fs, io};

use super::holdings::{duplicate, field};
use super::sleep;
use crate::sockets::socket_calls::{number, tcp_info};
use crate::system_call::SystemCall;
use driftline_twin::trace::Thread;

const READS: [i64; 4] = [libc::SYS_read, libc::SYS_readv, libc::SYS_recvfrom, libc::SYS_recvmsg];
const WRITES: [i64; 2] = [libc::SYS_write, libc::SYS_writev];
const ON_SOCKETS: [i64; 6] = [
    libc::SYS_accept,
    libc::SYS_accept4,
    libc::SYS_recvfrom,
    libc::SYS_recvmsg,
    libc::SYS_sendto,
    libc::SYS_sendmsg,
];
const TCP_ESTABLISHED: u8 = 1;
const TCP_CLOSE_WAIT: u8 = 8;
/// TCP counts in the kernel's ticks, which may come late.
const TICKS_LAG: Duration = Duration::from_millis(50);

/// The program must not have been stopped yet. Each thread comes after its process.
pub(crate) fn check(threads: &[(i32, i32)]) -> io::Result<()> {
    let with_siblings = threads.chunk_by(|one, next| one.0 == next.0).filter(|it| it.len() > 1);
    for &(process, thread) in with_siblings.flatten() {
        let look = || closed_descriptor(process, Thread(thread));
        // All of the second look must fall within one sleep.
        if look().is_some()
            && let Some(sleep) = count_sleeps(Thread(thread))
            && let Some(descriptor) = look()
            && count_sleeps(Thread(thread)) == Some(sleep)
        {
            return Err(io::Error::other(format!(
                "one of its threads waits on descriptor {descriptor}, which another has closed; it \
                 can move once that wait ends, as it does if `shutdown` comes before `close`"
            )));
        }
    }
    Ok(())
}

/// `None` unless it sleeps.
fn count_sleeps(thread: Thread) -> Option<u64> {
    let status = thread.text("status");
    field(&status, "State:").filter(|it| it.starts_with('S'))?;
    field(&status, "voluntary_ctxt_switches:")?.parse().ok()
}

fn closed_descriptor(process: i32, thread: Thread) -> Option<i32> {
    let SystemCall { number: call, arguments } = SystemCall::parse(&thread.text("syscall"))?;
    let (descriptor, needs_socket) = (arguments[0] as i32, ON_SOCKETS.contains(&call));
    (needs_socket || READS.contains(&call) || WRITES.contains(&call)).then_some(())?;
    let is_closed = match fs::read_link(format!("/proc/{}/fd/{descriptor}", thread.0)) {
        Err(error) => error.kind() == io::ErrorKind::NotFound,
        Ok(name) if !name.to_string_lossy().starts_with("socket:") => needs_socket,
        Ok(_) => READS.contains(&call) && has_slept_through_news(process, thread, descriptor)?,
    };
    is_closed.then_some(descriptor)
}

/// A connection's start wakes all its readers, and so does each arrival of bytes.
fn has_slept_through_news(process: i32, thread: Thread, descriptor: i32) -> Option<bool> {
    let socket = duplicate(process, descriptor).ok()?;
    let is_connected = [TCP_ESTABLISHED, TCP_CLOSE_WAIT].contains(&tcp_info(&socket).tcpi_state);
    (is_connected && number(&socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT).ok()? == 1)
        .then_some(())?;
    let slept = sleep::since_last_run(thread)?;
    Some(slept > Duration::from_millis(tcp_info(&socket).tcpi_last_data_recv.into()) + TICKS_LAG)
}

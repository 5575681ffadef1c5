//! Lookups of names, which must not fail because `stage/src/supervisor/filter.rs` reports each `connect`.
//!
//! glibc's resolver makes that call from inside, where `sockets` cannot repeat it. If a handler interrupts it, the
//! resolver takes the name server for unreachable. So a lookup that finds no server without having waited for one is
//! made once more, while the signals that can interrupt a call are blocked.

use crate::layout::HOSTS_DESCRIPTOR;
use crate::system::{self, SECOND, Time};

const SIGACTION: usize = system::number(13, 134);
const SIGPROCMASK: usize = system::number(14, 135);
const SIG_BLOCK: usize = 0;
const SIG_SETMASK: usize = 2;
const SIG_IGN: usize = 1;
const SA_RESTART: usize = 0x1000_0000;
const MASK_BYTES: usize = size_of::<u64>();
/// `SIGILL`, `SIGTRAP`, `SIGBUS`, `SIGFPE`, `SIGSEGV` and `SIGSYS`, which kill a thread that has blocked them.
const FAULTS: [usize; 6] = [4, 5, 7, 8, 11, 31];
const CLOCK_MONOTONIC: i32 = 1;
const EAI_AGAIN: i32 = -3;
const TRY_AGAIN: i32 = 2;

/// The resolver waits for a server for at least this long. A program may count on a signal to end such a wait.
const SHORTEST_TIMEOUT: i64 = SECOND;

/// The stage has a copy of that file. See `stage/src/files/hosts.rs`.
pub fn renew_hosts() {
    system::tell_warden(HOSTS_DESCRIPTOR, [0; 3]);
}

fn now() -> i64 {
    let mut time: Time = [0; 2];
    // SAFETY: it has room for the time.
    unsafe { next!(clock_gettime(CLOCK_MONOTONIC, &raw mut time) -> i32) };
    time[0] * SECOND + time[1]
}

fn interrupting_signals() -> u64 {
    let interrupts = |signal: &usize| {
        let mut action = [0; 4];
        // SAFETY: it has room for the kernel's `struct sigaction`.
        unsafe { system::call(SIGACTION, [*signal, 0, &raw mut action as usize, MASK_BYTES]) };
        let [handler, flags, ..]: [usize; 4] = action;
        handler > SIG_IGN && flags & SA_RESTART == 0 && !FAULTS.contains(signal)
    };
    (1..=64).filter(interrupts).fold(0, |mask, signal| mask | 1 << (signal - 1))
}

/// Returns the earlier mask.
fn change_mask(how: usize, mask: u64) -> u64 {
    let mut earlier = 0_u64;
    let [new, old] = [&raw const mask as usize, &raw mut earlier as usize];
    // SAFETY: both are masks of that size.
    unsafe { system::call(SIGPROCMASK, [how, new, old, MASK_BYTES]) };
    earlier
}

#[inline(never)]
fn look_up(call: &dyn Fn() -> usize, found_no_server: &dyn Fn(usize) -> bool) -> usize {
    renew_hosts();
    let (began, result) = (now(), call());
    if !found_no_server(result) || now() - began >= SHORTEST_TIMEOUT {
        return result;
    }
    let signals @ 1.. = interrupting_signals() else { return result };
    let (earlier, result) = (change_mask(SIG_BLOCK, signals), call());
    change_mask(SIG_SETMASK, earlier);
    result
}

fn gives_again(result: usize) -> bool {
    result as i32 == EAI_AGAIN
}

fn has_failed(result: usize) -> bool {
    (result as i32) < 0
}

fn must_try_again() -> bool {
    // SAFETY: each thread has an `h_errno` for as long as it lives.
    unsafe { *next!(__h_errno_location() -> *const i32) == TRY_AGAIN }
}

fn lacks_host(result: usize) -> bool {
    result == 0 && must_try_again()
}

fn lacks_answer(result: usize) -> bool {
    has_failed(result) && must_try_again()
}

/// For the last two arguments of a reentrant function that has returned.
unsafe fn lacks_entry(found: usize, error: usize) -> bool {
    // SAFETY: the function has just written to both.
    unsafe { *(found as *const usize) == 0 && *(error as *const i32) == TRY_AGAIN }
}

/// Every argument and result fits a register, and is passed on as that.
macro_rules! lookups {
    ($([$($name:ident),+] $arguments:tt if $found_no_server:expr;)*) => {
        $($(lookups!(@one $name $arguments $found_no_server);)+)*
    };
    (@one $name:ident ($($argument:ident),*) $found_no_server:expr) => {
        interpose! {
            fn $name($($argument: usize),*) -> usize {
                look_up(&|| next!($name($($argument),*) -> usize), &$found_no_server)
            }
        }
    };
}

lookups! {
    [getaddrinfo](host, service, hints, found) if gives_again;
    [getnameinfo](address, size, host, host_room, service, service_room, flags) if gives_again;
    [gethostbyname](name) if lacks_host;
    [gethostbyname2](name, family) if lacks_host;
    [gethostbyaddr](address, size, family) if lacks_host;
    [gethostbyname_r](name, entry, buffer, room, found, error) if |_| lacks_entry(found, error);
    [gethostbyname2_r](name, family, entry, buffer, room, found, error) if |_| lacks_entry(found, error);
    [gethostbyaddr_r](address, size, family, entry, buffer, room, found, error) if |_| lacks_entry(found, error);
    [res_query, __res_query, res_search, __res_search](name, class, kind, answer, room) if lacks_answer;
    [res_nquery, __res_nquery, res_nsearch, __res_nsearch](state, name, class, kind, answer, room) if lacks_answer;
    [res_send, __res_send](query, size, answer, room) if has_failed;
    [res_nsend, __res_nsend](state, query, size, answer, room) if has_failed;
}

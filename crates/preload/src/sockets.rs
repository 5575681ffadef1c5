//! The calls on sockets that `stage/src/supervisor/filter.rs` reports. As in `files`, they begin again if a handler
//! has interrupted their wait to be heard.

use crate::files::repeat;
use crate::system::{self, EINTR, errno, set_errno};

const FCNTL: usize = system::number(72, 25);
const F_GETFL: usize = 3;
const F_SETFL: usize = 4;
const O_NONBLOCK: usize = 0o4000;
/// `EAGAIN` and `EALREADY`.
const WOULD_WAIT: [i32; 2] = [11, 114];
const EINPROGRESS: i32 = 115;

repeat! {
    socket(family, kind, protocol);
    bind(socket, address, size);
    listen(socket, backlog);
    shutdown(socket, how);
}

fn is_nonblocking(socket: usize) -> bool {
    // SAFETY: the call takes only numbers.
    unsafe { system::call(FCNTL, [socket, F_GETFL]) as usize & O_NONBLOCK != 0 }
}

fn without_waiting(socket: usize, call: &dyn Fn() -> i32) -> i32 {
    // SAFETY: these calls take only numbers.
    unsafe {
        let flags = system::call(FCNTL, [socket, F_GETFL]) as usize;
        system::call(FCNTL, [socket, F_SETFL, flags | O_NONBLOCK]);
        let result = repeat(call);
        system::call(FCNTL, [socket, F_SETFL, flags]);
        result
    }
}

interpose! {
    /// A program may count on a signal to end its wait for a server, so the error stands if there is such a wait.
    fn connect(socket: usize, address: usize, size: usize) -> i32 {
        crate::datagrams::announce_connect(socket, address as *const u8, size as u32);
        let call = || next!(connect(socket, address, size) -> i32);
        loop {
            let result = call();
            if result == 0 || errno() != EINTR {
                return result;
            }
            if is_nonblocking(socket) {
                return repeat(&call);
            }
            match without_waiting(socket, &call) {
                ..0 if errno() == EINPROGRESS => {}
                ..0 if WOULD_WAIT.contains(&errno()) => {
                    set_errno(EINTR);
                    return -1;
                }
                result => return result,
            }
        }
    }
}

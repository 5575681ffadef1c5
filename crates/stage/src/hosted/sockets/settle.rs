//! Bringing a stopped program's connections to a state that a move can carry.
//!
//! CRIU carries only the sockets that the program has open. One that it has closed may still hold bytes,
//! which are all taken from it first. One that it has yet to accept is made again on the target, and is
//! left as it is here in case the move is called off.

use std::io;
use std::time::{Duration, Instant};

use super::Sockets;
use super::device::Device;
use super::tcp::{State, Tcp, WINDOW_BYTES_MAX};
use crate::hosted::timer_keys::AGAIN;
use crate::hosted::turn::Turn;
use crate::network::{Hold, OpenConnections};
use crate::supervisor_socket::ToSupervisor;

/// A packet that the kernel has dropped is sent again well within this.
const PATIENCE: Duration = Duration::from_secs(1);
/// What a stage's connections may have in the node once the closed ones are emptied.
const UNSAVED_BYTES_MAX: usize = 64 << 20;

pub(super) struct Settling {
    attempt: u64,
    connections: OpenConnections,
    deadline: Instant,
}

impl Settling {
    pub fn new(attempt: u64, connections: OpenConnections) -> Self {
        Self { attempt, connections, deadline: Instant::now() + PATIENCE }
    }
}

impl Sockets {
    pub(super) fn go_on_settling(&mut self, turn: &mut Turn, device: &Device) -> io::Result<()> {
        let Some(settling) = self.settling.take() else { return Ok(()) };
        let has_more = self.receive(turn.cx, device)?;
        let is_emptied = self.acknowledge_all(device, &settling.connections);
        // An acknowledgement lets the kernel send more, which it would repeat only after a second.
        let is_quiet = !has_more && !device.is_readable();
        let unsaved: usize = self.table.all().map(|it| it.relay.unsaved_bytes()).sum();
        let result = if is_emptied && is_quiet {
            let room = UNSAVED_BYTES_MAX.saturating_sub(unsaved);
            self.find_unaccepted(&settling.connections).and_then(|()| self.unix.settle(room))
        } else if Instant::now() > settling.deadline || unsaved > UNSAVED_BYTES_MAX {
            Err("it has closed connections that have too much still to send".to_owned())
        } else {
            turn.cx.set_timer(AGAIN, if is_quiet { settling.deadline } else { Instant::now() });
            self.settling = Some(settling);
            return Ok(());
        };
        turn.socket.send(&ToSupervisor::Settled { attempt: settling.attempt, result }, &[])
    }

    /// Says whether every socket that the program has closed is empty.
    fn acknowledge_all(&mut self, device: &Device, connections: &OpenConnections) -> bool {
        let (mut is_emptied, capacity) = (true, self.table.capacity());
        self.table.change_all(|connection| {
            let (Some(tcp), relay) = (&mut connection.tcp, &mut connection.relay) else {
                return false;
            };
            let is_closed = connections.get(&tcp.ends) == Some(&Hold::Closed);
            let unbounded = relay.unsaved_bytes() + WINDOW_BYTES_MAX;
            tcp.acknowledge(device, relay, if is_closed { unbounded } else { capacity });
            is_emptied &= !is_closed || relay.has_program_ended();
            true
        });
        is_emptied
    }

    fn find_unaccepted(&mut self, connections: &OpenConnections) -> Result<(), String> {
        let mut result = Ok(());
        self.table.change_all(|connection| {
            let relay = &connection.relay;
            connection.is_unaccepted = connection.tcp.as_ref().is_some_and(|tcp| {
                let is_offered = matches!(tcp.state(), State::SynSent | State::Established);
                is_offered && !connections.contains_key(&tcp.ends) && !relay.has_program_ended()
            });
            if connection.is_unaccepted && connection.tcp.as_ref().is_some_and(Tcp::is_in_doubt) {
                result = Err("its network has just dropped packets; try again".to_owned());
            } else if connection.is_unaccepted && !relay.can_replay() {
                result = Err("a connection that it has yet to accept holds too much".to_owned());
            }
            false
        });
        result
    }
}

//! The far end of one of a program's TCP connections, whose near end is a socket in the same kernel.
//!
//! The link between them keeps order, has no delay and drops a packet only when a queue is full. So
//! this needs no congestion control and no reassembly, and after a loss it sends everything again. It
//! is plain data with no clock, so that it moves with its stage. `journal/own-sockets.md` says why this
//! is not a second kernel socket.

use serde::{Deserialize, Serialize};

use super::device::{Device, Kind, PAYLOAD_BYTES_MAX, SEGMENT_BYTES, Segment};
use super::relay::{Ending, Relay};
use crate::network::Ends;

/// The power of two by which our windows are scaled.
const SCALE: u8 = 4;
pub(super) const WINDOW_BYTES_MAX: usize = (u16::MAX as usize) << SCALE;
const UNSAVED_BYTES_MAX: usize = 16 << 20;
/// The kernel may delay an acknowledgement for about this many ticks.
const RETRY_TICKS_MIN: u32 = 4;
const RETRY_TICKS_MAX: u32 = 32;
/// A program that writes in vain, and takes nothing for this long, is not going to read the rest. It
/// fits in what the core's deadline leaves of five seconds.
const REFUSED_TICKS_MAX: u32 = 6;

#[derive(Serialize, Deserialize)]
pub(super) struct Tcp {
    pub ends: Ends,
    state: State,
    /// The number of the first byte, or of the SYN or FIN, that the program has not acknowledged.
    unacknowledged: u32,
    /// How many numbers from there on have been sent: since the last retry, and ever.
    sent: u32,
    sent_max: u32,
    window: u32,
    window_scale: u8,
    is_fin_acknowledged: bool,
    /// The number of the next byte from the program, and how many more it has been promised room for.
    expected: u32,
    promised: u32,
    /// A segment is due, even if there are no bytes to send.
    owes_segment: bool,
    owes_probe: bool,
    idle_ticks: u32,
    refused_ticks: u32,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum State {
    /// The program is in `connect`, and has not been answered.
    Held,
    SynReceived,
    SynSent,
    /// The program does not listen there.
    Refused,
    Established,
    Closed,
}

impl Tcp {
    /// A connection to the program.
    pub fn dial(ends: Ends) -> Self {
        Self {
            ends,
            state: State::SynSent,
            unacknowledged: fastrand::u32(..),
            sent: 0,
            sent_max: 0,
            window: 0,
            window_scale: 0,
            is_fin_acknowledged: false,
            expected: 0,
            promised: 0,
            owes_segment: true,
            owes_probe: false,
            idle_ticks: 0,
            refused_ticks: 0,
        }
    }

    /// A connection from the program, which waits for `answer` or `refuse`.
    pub fn hold(syn: &Segment, window_scale: u8) -> Self {
        let expected = syn.sequence.wrapping_add(1);
        Self { state: State::Held, expected, window_scale, ..Self::dial(syn.ends) }
    }

    pub fn state(&self) -> State {
        self.state
    }

    /// Whether this SYN is a repeat of the one that began the connection.
    pub fn is_begun_by(&self, syn: &Segment) -> bool {
        let is_opening = matches!(self.state, State::Held | State::SynReceived);
        is_opening && syn.sequence.wrapping_add(1) == self.expected
    }

    pub fn answer(&mut self) {
        (self.state, self.owes_segment) = (State::SynReceived, true);
    }

    /// The program's end has been restored, and sends nothing until it has been told our window.
    pub fn on_restored(&mut self) {
        self.owes_segment = true;
    }

    /// A packet of the program's may have been dropped. Its kernel would send any again but a reset.
    pub fn doubt(&mut self) {
        self.owes_probe |= self.state == State::Established;
    }

    /// Whether the program's socket may have gone without our hearing of it.
    pub fn is_in_doubt(&self) -> bool {
        self.owes_probe
    }

    /// Fails the program's `connect` with `errno`, or the nearest to it that a packet can cause.
    pub fn refuse(&mut self, device: &Device, errno: i32) {
        if errno == libc::ECONNREFUSED {
            device.send(Segment::bare(self.ends, Kind::Reset, 0, Some(self.expected)));
        } else {
            let syn = self.expected.wrapping_sub(1);
            device.send_unreachable(self.ends, syn, errno == libc::ENETUNREACH);
        }
        self.state = State::Closed;
    }

    /// The program's end is gone.
    pub fn close(&mut self, relay: &mut Relay) {
        self.state = State::Closed;
        relay.on_closed();
    }

    pub fn on_segment(&mut self, segment: &Segment, relay: &mut Relay) {
        let answers_syn = segment.acknowledges == Some(self.unacknowledged.wrapping_add(1));
        match (self.state, segment.kind) {
            (State::SynSent, Kind::Reset) if answers_syn => self.state = State::Refused,
            (State::SynSent, Kind::Syn(scale)) if answers_syn => {
                (self.window_scale, self.window) = (scale, segment.window.into());
                (self.expected, self.owes_segment) = (segment.sequence.wrapping_add(1), true);
                self.establish();
            }
            (State::SynSent | State::Held | State::Refused | State::Closed, _) => {}
            // Any other reset is meant for an earlier connection between the same ports.
            (_, Kind::Reset) => {
                if segment.sequence.wrapping_sub(self.expected) as usize <= WINDOW_BYTES_MAX {
                    self.close(relay);
                }
            }
            // The program's kernel has not had our answer, and so has dropped what followed that.
            (_, Kind::Syn(_)) => (self.sent, self.owes_segment) = (0, true),
            (State::SynReceived, _) if !answers_syn => {}
            (State::SynReceived | State::Established, Kind::Plain | Kind::Fin) => {
                if self.state == State::SynReceived {
                    self.establish();
                }
                self.on_acknowledgement(segment, relay);
                self.on_data(segment, relay);
            }
        }
    }

    /// Whether it waits for something that may have been lost, or of which no packet would tell.
    pub fn needs_ticks(&self, relay: &Relay) -> bool {
        let owes_end = relay.ending().is_some() && !self.is_fin_acknowledged;
        match self.state {
            State::SynSent | State::SynReceived => true,
            State::Held | State::Refused | State::Closed => false,
            State::Established => {
                let is_ending = owes_end || relay.has_program_ended() || relay.is_refusing();
                is_ending || !relay.inward().is_empty()
            }
        }
    }

    pub fn tick(&mut self, relay: &Relay) {
        self.refused_ticks = self.refused_ticks.saturating_add(relay.is_refusing().into());
        self.idle_ticks = self.idle_ticks.wrapping_add(1);
        let ticks = self.idle_ticks;
        let is_opening = self.state != State::Established;
        if (ticks.is_power_of_two() && (is_opening || ticks >= RETRY_TICKS_MIN))
            || ticks.is_multiple_of(RETRY_TICKS_MAX)
        {
            // The answer to a probe tells of a window that has opened, or of a socket that has closed.
            (self.owes_segment, self.owes_probe) = (is_opening, !is_opening && self.sent == 0);
            self.sent = 0;
        }
    }

    /// Sends what is due. The program may have up to `capacity` bytes waiting to be saved.
    pub fn transmit(&mut self, device: &Device, relay: &mut Relay, capacity: usize) {
        match self.state {
            State::SynSent | State::SynReceived if std::mem::take(&mut self.owes_segment) => {
                self.promised = capacity.min(u16::MAX.into()) as u32;
                let acknowledges = (self.state == State::SynReceived).then_some(self.expected);
                let syn =
                    Segment::bare(self.ends, Kind::Syn(SCALE), self.unacknowledged, acknowledges);
                device.send(Segment { window: self.promised as u16, ..syn });
            }
            State::Established if self.is_beyond_repair(relay) => {
                self.send(device, Kind::Reset, self.sent_max, &[]);
                self.close(relay);
            }
            State::Established => {
                self.open_window(relay, capacity);
                self.send_inward(device, relay);
                if std::mem::take(&mut self.owes_probe) {
                    self.send(device, Kind::Plain, u32::MAX, &[]);
                }
                self.acknowledge(device, relay, capacity);
            }
            _ => {}
        }
    }

    /// Sends nothing but an acknowledgement, and so adds nothing to what a move must carry.
    pub fn acknowledge(&mut self, device: &Device, relay: &mut Relay, capacity: usize) {
        if self.state != State::Established {
            return;
        }
        self.open_window(relay, capacity);
        if self.owes_segment {
            self.send(device, Kind::Plain, self.sent_max.min(self.window), &[]);
        }
        if self.is_fin_acknowledged && relay.has_program_ended() {
            self.close(relay);
        }
    }

    fn establish(&mut self) {
        (self.state, self.idle_ticks) = (State::Established, 0);
        self.unacknowledged = self.unacknowledged.wrapping_add(1);
    }

    fn on_acknowledgement(&mut self, segment: &Segment, relay: &mut Relay) {
        let count = segment.acknowledges.map(|it| it.wrapping_sub(self.unacknowledged));
        let Some(count) = count.filter(|&count| count <= self.sent_max) else { return };
        let bytes = relay.inward().len().min(count as usize);
        relay.take(bytes);
        self.is_fin_acknowledged |= count as usize > bytes;
        self.unacknowledged = self.unacknowledged.wrapping_add(count);
        (self.sent, self.sent_max) = (self.sent.saturating_sub(count), self.sent_max - count);
        self.window = u32::from(segment.window) << self.window_scale;
        if count > 0 {
            (self.idle_ticks, self.refused_ticks) = (0, 0);
        }
    }

    fn on_data(&mut self, segment: &Segment, relay: &mut Relay) {
        let known = self.expected.wrapping_sub(segment.sequence) as usize;
        self.owes_segment |= known != 0 || !segment.data.is_empty() || segment.kind == Kind::Fin;
        let Some(taken) = segment.data.get(known..) else { return };
        // CRIU gives a half-closed socket a window of its own invention, so more than was promised is
        // taken, within reason.
        if relay.has_program_ended() || relay.unsaved_bytes() > UNSAVED_BYTES_MAX {
            return;
        }
        if !taken.is_empty() {
            relay.push(taken);
        }
        let is_end = segment.kind == Kind::Fin;
        if is_end {
            relay.on_half_closed();
        }
        self.promised = self.promised.saturating_sub(taken.len() as u32);
        self.expected = self.expected.wrapping_add(taken.len() as u32 + u32::from(is_end));
    }

    /// A reset comes after every saved byte, unless the program will not take them.
    fn is_beyond_repair(&self, relay: &Relay) -> bool {
        (relay.ending() == Some(Ending::Lost) && relay.inward().is_empty())
            || (relay.is_refusing() && self.is_fin_acknowledged)
            || self.refused_ticks > REFUSED_TICKS_MAX
    }

    fn open_window(&mut self, relay: &Relay, capacity: usize) {
        let room = capacity.saturating_sub(relay.unsaved_bytes()).min(WINDOW_BYTES_MAX) as u32;
        if room >= self.promised + SEGMENT_BYTES as u32 {
            self.owes_segment |= room / 2 >= self.promised && !relay.has_program_ended();
            self.promised = room;
        }
    }

    fn send_inward(&mut self, device: &Device, relay: &Relay) {
        let allowed = &relay.inward()[..relay.inward().len().min(self.window as usize)];
        let unsent = allowed.get(self.sent as usize..).unwrap_or_default();
        for data in unsent.chunks(PAYLOAD_BYTES_MAX) {
            self.send(device, Kind::Plain, self.sent, data);
            self.sent += data.len() as u32;
        }
        // Past a FIN that is outside the window, the kernel would ignore our acknowledgements too.
        let is_last = self.sent as usize == relay.inward().len() && self.sent < self.window;
        if is_last && relay.ending() == Some(Ending::Clean) && !self.is_fin_acknowledged {
            self.send(device, Kind::Fin, self.sent, &[]);
            self.sent += 1;
        }
        self.sent_max = self.sent_max.max(self.sent);
    }

    /// `offset` counts from the first number that is not acknowledged.
    fn send(&mut self, device: &Device, kind: Kind, offset: u32, data: &[u8]) {
        let sequence = self.unacknowledged.wrapping_add(offset);
        let (acknowledges, window) = (Some(self.expected), (self.promised >> SCALE) as u16);
        device.send(Segment { ends: self.ends, kind, sequence, acknowledges, window, data });
        // The kernel reads nothing in a probe.
        self.owes_segment &= offset == u32::MAX;
    }
}

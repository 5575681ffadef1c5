//! Whether what was written to a connection is getting through.
//!
//! A slow or lossy path acknowledges something now and then. A receiver that is too busy to read
//! closes its window, and its kernel still answers when asked. Only a broken path does neither.
//!
//! On a detour the kernel sees only as far as the relay, so the other end sends receipts as well.

use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use driftline_mesh::STALL;

use super::congestion::Packets;
use crate::sys;

/// How often to ask about a socket that has bytes outstanding. It is also by how much the start of
/// a stall may be misjudged.
pub(super) const INSPECTION_GAP: Duration = Duration::from_millis(200);
/// A long round trip adds to `STALL`, but must leave time to find another path.
const STALL_MAX: Duration = Duration::from_secs(2);
/// A link that this machine's own queue has had no room for between two inspections counts as having
/// lost so many packets. The kernel counts none.
const LOSSES_PER_REFUSAL: u32 = 6;
/// `TCP_SYN_SENT` in the kernel's numbering of states.
const CONNECTING: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Flow {
    /// The other end's kernel has everything.
    Delivered,
    /// Bytes are on their way, or wait for the other end to read.
    Moving,
    /// Nothing has got through since then.
    Stalled(Instant),
}

#[derive(Default)]
pub(super) struct Delivery {
    pub acknowledged_bytes: u64,
    /// The counts of packets and of repeats, as of the latest progress. Repeats that never get through
    /// say nothing of a queue.
    counts: (u32, u32),
    /// The losses that the machine's own queue stands for.
    refusals: u32,
    /// Since when bytes have been outstanding and none has been acknowledged.
    waiting_since: Option<Instant>,
}

/// How much of a detour's stream each end has confirmed. Receipts themselves are not counted.
#[derive(Default)]
pub(super) struct Receipts {
    /// The most that we have confirmed, and that the other end has.
    pub given_bytes: u64,
    pub confirmed_bytes: u64,
    /// What `confirmed_bytes` was when we began to wait for more, and when that was.
    waiting: Option<(u64, Instant)>,
}

impl Flow {
    pub fn is_stalled(self) -> bool {
        matches!(self, Self::Stalled(_))
    }
}

impl Receipts {
    pub fn inspect(&mut self, sent_bytes: u64, now: Instant) -> Flow {
        self.waiting.take_if(|(confirmed, _)| *confirmed != self.confirmed_bytes);
        if self.confirmed_bytes >= sent_bytes {
            return Flow::Delivered;
        }
        let (_, since) = *self.waiting.get_or_insert((self.confirmed_bytes, now));
        if now - since < STALL { Flow::Moving } else { Flow::Stalled(since) }
    }
}

impl Delivery {
    pub fn packets(&self) -> Packets {
        Packets::new(self.counts.0, self.counts.1.wrapping_add(self.refusals))
    }

    pub fn inspect(&mut self, socket: &impl AsRawFd, now: Instant) -> Flow {
        let info = sys::tcp_info(socket);
        let acknowledged = std::mem::replace(&mut self.acknowledged_bytes, info.tcpi_bytes_acked);
        if acknowledged != info.tcpi_bytes_acked {
            self.counts = (info.tcpi_data_segs_out, info.tcpi_total_retrans);
        } else if info.tcpi_unacked == 0
            && info.tcpi_notsent_bytes > 0
            && !waits_for_the_reader(&info)
        {
            self.refusals = self.refusals.wrapping_add(LOSSES_PER_REFUSAL);
        }
        // The answer to one probe of a closed window or of an idle connection may be on its way.
        let answers = info.tcpi_probes < 2;
        let in_flight = info.tcpi_unacked > 0 || info.tcpi_state == CONNECTING;
        if answers && !in_flight && info.tcpi_notsent_bytes == 0 {
            self.waiting_since = None;
            return Flow::Delivered;
        }
        if answers && info.tcpi_state != CONNECTING && waits_for_the_reader(&info) {
            self.waiting_since = None;
            return Flow::Moving;
        }
        if acknowledged != info.tcpi_bytes_acked {
            self.waiting_since = None;
        }
        // If this thread has been starved, the last answer may be far older than the last write.
        let quiet = Duration::from_millis(info.tcpi_last_ack_recv.into()).min(INSPECTION_GAP);
        let since = *self.waiting_since.get_or_insert(now - quiet);
        let allowed = (STALL + 2 * Duration::from_micros(info.tcpi_rtt.into())).min(STALL_MAX);
        if now - since < allowed { Flow::Moving } else { Flow::Stalled(since) }
    }
}

fn waits_for_the_reader(info: &libc::tcp_info) -> bool {
    if info.tcpi_unacked == 0 {
        return info.tcpi_snd_wnd < info.tcpi_snd_mss;
    }
    // A receiver that runs out of buffer drops what it had made room for, and answers each repeat.
    info.tcpi_snd_wnd == 0 && info.tcpi_last_ack_recv <= info.tcpi_last_data_sent
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};

    use socket2::{SockFilter, SockRef};

    use super::*;

    /// The flow after long enough for any stall to show.
    fn flow_at_last(socket: &TcpStream) -> Flow {
        let (mut delivery, until) = (Delivery::default(), Instant::now() + STALL_MAX);
        while Instant::now() < until {
            delivery.inspect(socket, Instant::now());
            std::thread::sleep(INSPECTION_GAP);
        }
        delivery.inspect(socket, Instant::now())
    }

    fn connected() -> (TcpStream, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        near.set_nonblocking(true).unwrap();
        (near, listener.accept().unwrap().0)
    }

    #[test]
    fn a_reader_that_does_not_read_is_no_stall() {
        let (mut near, _far) = connected();
        while near.write(&[0; 4096]).is_ok() {}
        assert_eq!(flow_at_last(&near), Flow::Moving);
    }

    #[test]
    fn dropped_packets_are_a_stall_but_only_if_there_are_any() {
        let (mut near, far) = connected();
        let drop_everything = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
        SockRef::from(&far).attach_filter(&[drop_everything]).unwrap();
        assert_eq!(Delivery::default().inspect(&near, Instant::now()), Flow::Delivered);
        near.write_all(b"lost").unwrap();
        assert!(matches!(flow_at_last(&near), Flow::Stalled(_)));
    }
}

//! One turn at reading or writing an open link.

use driftline_core::NodeId;

use super::fault::Fault;
use super::pieces::News;
use super::session::Received;
use super::{Carrier, Link, Links, decode};
use crate::peers::to_mesh;

impl Links {
    pub(super) fn read(&mut self, from: NodeId) -> Result<Received, Fault> {
        let Some(Link { queue, carrier: Carrier::Connection(open), .. }) =
            self.links.get_mut(&from)
        else {
            return Ok(Received::Nothing);
        };
        let (connection, inputs_before) = (&mut open.connection, self.inputs.len());
        let received = connection.receive(&mut self.scratch, &mut |bytes| {
            self.inputs.push_back(decode(from, bytes)?);
            Ok(())
        });
        // TLS may have had something to answer.
        if connection.session.is_blocked() {
            self.blocked.insert(open.number, from);
        }
        if let Some(bytes) = connection.take_receipt() {
            queue.push_receipt(bytes);
            self.writable.push(from);
        }
        // Also after a failure, or frames that came behind a bulky one would be given without it.
        let news = connection.reassembly.take_news();
        self.follow_reading(from, news, inputs_before);
        received
    }

    /// Acts on all that has come besides frames.
    pub(super) fn follow_reading(&mut self, from: NodeId, news: Vec<News>, inputs_before: usize) {
        let Some(Link { queue, carrier, is_used }) = self.links.get_mut(&from) else { return };
        for news in news {
            match news {
                News::Begun { lane, bytes } => self.room.ask(from, lane, bytes),
                News::Whole(lane) => self.room.release(from, lane),
                News::Bulky { lane, bytes } => self.bulky.decode(from, lane, bytes),
                News::Go(lane) => {
                    queue.on_go(lane);
                    self.writable.push(from);
                }
                News::Receipt(bytes) => {
                    if let Carrier::Connection(open) = carrier {
                        open.connection.on_receipt(bytes);
                    }
                }
                News::Inquiry(inquiry) => self.inquiries.push((from, inquiry)),
                News::Datagram(datagram) => {
                    self.liveness.with(|mesh, now| mesh.on_carried(now, to_mesh(from), datagram));
                    self.liveness.wake();
                }
            }
        }
        if !*is_used && self.inputs.len() > inputs_before {
            self.use_link(from);
        }
        self.give_room();
    }

    pub(super) fn write(&mut self, peer: NodeId) -> Result<(), Fault> {
        let Some(Link { queue, carrier: Carrier::Connection(open), .. }) =
            self.links.get_mut(&peer)
        else {
            return self.write_channel(peer);
        };
        self.in_flight.insert(peer);
        let connection = &mut open.connection;
        connection.session.flush()?;
        if !connection.session.is_blocked() && queue.has_output() {
            let mut burst = 0;
            if queue.has_large_frames() {
                connection
                    .congestion
                    .start_gently(&connection.session.socket, self.congested_until);
                burst = connection.burst_bytes()?;
            }
            queue.pop(burst, |plain| connection.send(plain, &mut self.scratch))?;
        }
        if connection.session.is_blocked() {
            self.blocked.insert(open.number, peer);
        } else if queue.has_output() {
            self.writable.push(peer);
        }
        Ok(())
    }
}

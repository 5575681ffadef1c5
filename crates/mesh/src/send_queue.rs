//! The order in which a heartbeat thread sends, when it has more to send than it has time for.
//!
//! One sweep can call for a thousand knocks, and hundreds of peers can probe a node at once. A thread that
//! is short of a core needs seconds for either. One heartbeat speaks to all those peers, through the
//! witnesses, so it must not wait behind them, or a node's own suspicions would make it look dead.

use std::collections::VecDeque;

use crate::datagram::{Body, Datagram, Knock};
use crate::driver::NodeId;
use crate::limits::{LAGGING, QUEUED_DATAGRAMS_MAX, TROUBLE};
use crate::mesh::Mesh;
use crate::time::Time;

/// The heartbeat thread's own, so that it sends without the mesh's lock.
#[derive(Default)]
pub struct SendQueue {
    /// By `Priority`.
    queues: [VecDeque<Unsent>; 5],
    sent: u32,
}

struct Unsent {
    to: NodeId,
    datagram: Datagram,
    queued: Time,
    sent_before: u32,
}

enum Priority {
    Heartbeat,
    Table,
    Answer,
    Probe,
    Knock,
}

impl SendQueue {
    /// Takes all that the mesh has to send.
    ///
    /// A queue that is behind counts as one in the network. The mesh then ignores the
    /// failure of its knocks, so those that still wait are dropped.
    pub fn fill(&mut self, now: Time, mesh: &mut Mesh) {
        let oldest = self.queues.iter().filter_map(VecDeque::front).min_by_key(|it| it.queued);
        if let Some(oldest) = oldest.filter(|it| now.since(it.queued) >= LAGGING) {
            // A thread is slow if it would lag with no more than its budget's one burst.
            let time_for = LAGGING * self.sent.wrapping_sub(oldest.sent_before) / TROUBLE.burst;
            mesh.on_sending_late(now, now.since(oldest.queued) > time_for);
            self.queues[Priority::Knock as usize].clear();
        }
        while let Some((to, datagram)) = mesh.poll_datagram() {
            let queue = &mut self.queues[Priority::of(&datagram) as usize];
            if queue.len() == QUEUED_DATAGRAMS_MAX {
                queue.pop_front();
            }
            queue.push_back(Unsent { to, datagram, queued: now, sent_before: self.sent });
        }
    }

    pub fn pop(&mut self) -> Option<(NodeId, Datagram)> {
        let Unsent { to, datagram, .. } = self.queues.iter_mut().find_map(VecDeque::pop_front)?;
        self.sent = self.sent.wrapping_add(1);
        Some((to, datagram))
    }

    /// Whether the next is a heartbeat, or something that a witness sends.
    pub fn has_heartbeats(&self) -> bool {
        self.queues[..=Priority::Table as usize].iter().any(|it| !it.is_empty())
    }

    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(VecDeque::is_empty)
    }
}

impl Priority {
    fn of(datagram: &Datagram) -> Self {
        match datagram.0 {
            Body::Heartbeat { .. } => Self::Heartbeat,
            Body::Evidence { .. } | Body::Gossip { .. } | Body::Obituaries { .. } => Self::Table,
            Body::Answer { .. } | Body::Knock(Knock { is_back: true, .. }) => Self::Answer,
            Body::Probe { .. } => Self::Probe,
            Body::Knock(_) => Self::Knock,
        }
    }
}

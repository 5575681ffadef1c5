//! Finds out from other nodes how to reach one that this node's roster lacks.
//!
//! A node that is cut off from the arbiter hears of no newcomer, and a newcomer's roster may lack that
//! node too. Their streams can still meet, by a move from a third node that knows both.
//!
//! An answer counts only for a node that is not listed, and the handshake still demands a certificate
//! for the name that it gives. The key for heartbeats is taken only from the node itself, once linked.

use driftline_arbiter::Entry;
use driftline_core::NodeId;
use serde::{Deserialize, Serialize};

use super::Links;
use crate::peers::Peers;

/// How many nodes are asked at a time.
const ASKED_MAX: usize = 4;

#[derive(Serialize, Deserialize)]
pub(super) enum Inquiry {
    Question(NodeId),
    Answer(Box<Entry>),
}

impl Links {
    /// Asks the next few linked nodes about `peer`, unless it is known.
    pub(super) fn inquire_after(&mut self, peer: NodeId, peers: &Peers) {
        if peers.find(peer).is_some() {
            return;
        }
        let open = self.links.iter().filter(|(_, link)| link.open.is_some());
        let sound = open.map(|(&node, _)| node).filter(|node| !self.suspected.contains(node));
        let count = sound.clone().count();
        let first = self.inquiries_made % count.max(1);
        let asked: Vec<_> = sound.cycle().skip(first).take(count.min(ASKED_MAX)).collect();
        self.inquiries_made += asked.len();
        for node in asked {
            self.enqueue(node, |queue| queue.push_inquiry(&Inquiry::Question(peer)));
        }
    }

    /// Asks a node whose link has just opened for its own entry, if all that is known of it is hearsay.
    pub(super) fn confirm(&mut self, peer: NodeId, peers: &Peers) {
        if peers.is_hearsay(peer) {
            self.enqueue(peer, |queue| queue.push_inquiry(&Inquiry::Question(peer)));
        }
    }

    /// Acts on the questions and the answers that have come.
    pub(super) fn follow_inquiries(&mut self, peers: &mut Peers) {
        for (from, inquiry) in std::mem::take(&mut self.inquiries) {
            match inquiry {
                Inquiry::Question(node) => {
                    let own = Some(&self.pending.us.me).filter(|me| me.id == node);
                    let Some(entry) = own.or_else(|| peers.find(node)) else { continue };
                    let answer = Inquiry::Answer(Box::new(entry.clone()));
                    self.enqueue(from, |queue| queue.push_inquiry(&answer));
                }
                Inquiry::Answer(entry) if entry.id == from && peers.is_hearsay(from) => {
                    peers.meet(*entry);
                    self.liveness.update_addresses(peers);
                }
                Inquiry::Answer(entry) if self.pending.is_dialling(entry.id) => {
                    let peer = entry.id;
                    peers.hear_of(*entry);
                    self.channels.hasten_dial(peer);
                    self.pending.redial(peer, self.suspected.contains(&peer), peers);
                }
                Inquiry::Answer(_) => {}
            }
        }
    }
}

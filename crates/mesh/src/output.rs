//! What the mesh has decided and its driver has not yet taken.

use std::collections::VecDeque;

use crate::datagram::{Body, Datagram};
use crate::driver::{NodeId, Order, PeerEvent};

#[derive(Default)]
pub(crate) struct Output {
    pub datagrams: VecDeque<(NodeId, Datagram)>,
    pub orders: VecDeque<Order>,
}

impl Output {
    pub fn send(&mut self, to: NodeId, body: Body) {
        self.datagrams.push_back((to, Datagram(body)));
    }

    pub fn order(&mut self, order: Order) {
        self.orders.push_back(order);
    }

    /// Tells the core that a finding has begun or ended, if it has.
    pub fn report_change(
        &mut self,
        peer: NodeId,
        [was, is]: [bool; 2],
        [begun, ended]: [PeerEvent; 2],
    ) {
        if was != is {
            self.order(Order::Report { peer, event: if is { begun } else { ended } });
        }
    }

    /// Takes back every order about a peer. A connection that was waiting for one is refused.
    pub fn cancel(&mut self, node: NodeId) {
        self.orders.retain_mut(|order| match *order {
            Order::Open { peer, connection, .. } => {
                if peer == node {
                    *order = Order::Refuse { connection };
                }
                true
            }
            Order::Refuse { .. } => true,
            Order::Dial { peer, .. }
            | Order::Close { peer, .. }
            | Order::Report { peer, .. }
            | Order::Spare { peer, .. }
            | Order::Hold { peer }
            | Order::Admit { peer }
            | Order::Test { peer, .. }
            | Order::Carry { peer, .. } => peer != node,
        });
    }
}

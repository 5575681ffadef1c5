//! What the mesh has decided and its driver has not yet taken.

use std::collections::VecDeque;

use crate::datagram::{Body, Datagram};
use crate::driver::Order;
use crate::id::NodeId;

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
            Order::Begin { peer, .. }
            | Order::StopDialling { peer }
            | Order::Dial { peer, .. }
            | Order::Close { peer, .. }
            | Order::Report { peer, .. }
            | Order::Test { peer, .. }
            | Order::Carry { peer, .. } => peer != node,
        });
    }
}

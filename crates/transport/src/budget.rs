//! The one budget for all that a node sends.
//!
//! It has three parts, so that peers which answer slowly or never hold no place that a healthy one
//! needs. A channel spends from the part that fits what it last saw of its path, and what it then sees
//! changes that part. If the whole network fills, every path turns slow and one window holds them all.
//!
//! Some packets cannot wait: heartbeats, and answers, whose askers would only ask again. They are a
//! *debt*, which takes its place in the windows for about a round trip.

use std::collections::VecDeque;
use std::time::Duration;

use driftline_mesh::{NodeId, Time};

use crate::limits::*;
use crate::path::{Estimate, Sample};
use crate::share::{Share, Thresholds};

/// However large the other parts are, no more packets than this are on their way to silent peers.
const LEASES_MAX: f64 = 16.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Class {
    Near,
    /// The path is long, has a queue, or is not yet known.
    Slow,
    /// The peer has left a repeat unanswered.
    Silent,
}

pub(crate) struct Budget {
    near: Share,
    slow: Share,
    /// The packets on their way to silent peers, and when each gives up its place.
    leases: VecDeque<(Time, NodeId)>,
    debt: f64,
    debt_counted: Time,
    /// Of all the node's paths.
    shortest: Duration,
    answers: Estimate,
}

impl Class {
    pub const ALL: [Self; 3] = [Self::Near, Self::Slow, Self::Silent];
}

impl Budget {
    pub fn new(members: usize) -> Self {
        Self {
            near: Share::new(members),
            slow: Share::new(members),
            leases: VecDeque::new(),
            debt: 0.0,
            debt_counted: LONG_AGO,
            shortest: TIMEOUT_MAX,
            answers: Estimate::default(),
        }
    }

    pub fn set_members(&mut self, members: usize) {
        self.near.set_members(members);
        self.slow.set_members(members);
    }

    pub fn packets(&self) -> f64 {
        self.near.packets() + self.slow.packets()
    }

    pub fn is_congested(&self, now: Time) -> bool {
        self.near.is_congested(now) || self.slow.is_congested(now)
    }

    /// How long to wait for an answer on a path. Most paths are used too seldom to know that the network
    /// has filled or that the machines are short of processor time, so all of them count as well.
    pub fn timeout(&self, path: Estimate) -> Duration {
        path.timeout().max(self.answers.timeout()).unwrap_or(TIMEOUT_FIRST)
    }

    /// From when a peer that has `own` packets in flight may send, unless that takes an answer.
    pub fn opens_at(&self, class: Class, own: u32) -> Option<Time> {
        match class {
            Class::Near => self.near.opens_at(own, self.debt),
            Class::Slow => self.slow.opens_at(own, self.debt),
            Class::Silent => {
                let is_full = self.leases.len() as f64 >= self.leases_max();
                Some(self.leases.front().filter(|_| is_full).map_or(LONG_AGO, |&(until, _)| until))
            }
        }
    }

    pub fn is_tight(&self, class: Class) -> bool {
        if class == Class::Near { self.near.is_tight() } else { self.slow.is_tight() }
    }

    /// A peer that had `before` packets in flight now has `after`.
    pub fn adjust_flight(&mut self, before: (Class, u32), after: (Class, u32)) {
        self.share(before.0).adjust_flight(before.1, 0);
        self.share(after.0).adjust_flight(0, after.1);
    }

    pub fn debit(&mut self, now: Time, packets: u32) {
        if now > self.debt_counted {
            let elapsed = now.since(std::mem::replace(&mut self.debt_counted, now));
            let share = if self.slow.is_congested(now) { &self.slow } else { &self.near };
            self.debt *= (1.0 - elapsed.div_duration_f64(share.round_trip())).max(0.0);
        }
        self.debt += f64::from(packets);
    }

    pub fn on_sent(&mut self, now: Time, class: Class, peer: NodeId) {
        if class != Class::Silent {
            return self.share(class).on_sent(now);
        }
        self.leases.retain(|&(until, _)| until > now);
        let lease = self.timeout(Estimate::default()).div_f64(self.leases_max().min(1.0));
        self.leases.push_back((now + lease.min(PAUSE_MAX), peer));
    }

    /// A silent peer has answered, so others may have come back too.
    pub fn end_lease(&mut self, peer: NodeId) {
        self.leases.retain(|&(_, holder)| holder != peer);
    }

    pub fn on_answer(&mut self, took: Duration) {
        self.answers.add(took);
    }

    /// `arrived` packets that a peer of this class had in flight have been acknowledged. Returns its class
    /// from now on.
    pub fn on_sample(
        &mut self,
        now: Time,
        (class, peer): (Class, NodeId),
        mut sample: Sample,
        arrived: u32,
    ) -> Class {
        self.shortest = sample.round_trip.map_or(self.shortest, |it| it.min(self.shortest));
        let is_near = sample.round_trip.map(|round_trip| round_trip < self.shortest + NEAR);
        if is_near == Some(true) {
            // A path as short as any has no queue to speak of, even if this is all that is known of it.
            sample.queued.get_or_insert_default();
        }
        let is_overflow = self.share(class).on_sample(now, peer, sample, arrived);
        match is_near {
            _ if is_overflow => Class::Slow,
            Some(true) => Class::Near,
            Some(false) => Class::Slow,
            None => class,
        }
    }

    pub fn thresholds(&self, class: Class) -> Thresholds {
        if class == Class::Near { self.near.thresholds() } else { self.slow.thresholds() }
    }

    fn leases_max(&self) -> f64 {
        self.slow.packets().min(LEASES_MAX)
    }

    fn share(&mut self, class: Class) -> &mut Share {
        if class == Class::Near { &mut self.near } else { &mut self.slow }
    }
}

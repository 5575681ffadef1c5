//! The daemon's admission of new work, for hosts whose frames take time.

use std::collections::VecDeque;
use std::time::Duration;

use driftline_core::Input;
use driftline_core::admission::{Admission, Class, Deferred, Waiting};

use super::World;
use super::env::HostId;
use crate::failure::Checked;

/// What one host's programs and its operator have asked for, and its core has yet to hear of.
pub(super) struct Requests {
    admission: Admission<Duration>,
    /// The calls that still lie in their sockets.
    calls: VecDeque<Input>,
    deferred: Deferred<Duration>,
    moves: VecDeque<Input>,
}

impl Default for Requests {
    fn default() -> Self {
        let (calls, deferred, moves) = Default::default();
        Self { admission: Admission::new(Duration::ZERO), calls, deferred, moves }
    }
}

impl World {
    /// A call, or a request to move.
    pub(super) fn request(&mut self, host: HostId, input: Input) -> Checked {
        if self.env.conditions.frame_cost == 0 {
            return self.feed(host, input);
        }
        let Requests { calls, moves, .. } = &mut self.hosts[host].requests;
        if matches!(input, Input::Move { .. }) { moves } else { calls }.push_back(input);
        self.network.plan_turn(&mut self.env, host);
        Ok(())
    }

    /// Returns what the core may be given in this turn.
    pub(super) fn admit(&mut self, host: HostId) -> VecDeque<Input> {
        let (now, mut inputs) = (Duration::from_micros(self.env.now), VecDeque::new());
        if self.env.conditions.frame_cost == 0 {
            return inputs;
        }
        let Requests { admission, calls, deferred, moves } = &mut self.hosts[host].requests;
        let links = self.env.hosts[host].unread_since.map(Duration::from_micros);
        let (writes, has_unread_links) = (deferred.waiting_since(), links.is_some());
        let allowed =
            admission.allow(now, Waiting { links, greetings: None, writes, has_unread_links });
        deferred.allow(allowed.writes, &mut inputs);
        for input in calls.drain(..calls.len().min(allowed.sockets[Class::Program as usize])) {
            let Input::Call { process, call } = input else { unreachable!("moves wait apart") };
            deferred.push(|| now, process, Class::Program, call, &mut inputs);
        }
        inputs.extend(moves.drain(..if allowed.moves { moves.len() } else { 0 }));
        if !(calls.is_empty() && deferred.is_empty() && moves.is_empty()) {
            self.network.plan_turn(&mut self.env, host);
        }
        inputs
    }
}

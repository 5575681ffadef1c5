//! A `Wait` call that a stream keeps in progress while it wants to hear of something.

use driftline_core::{CallId, Descriptor, Interest, Request};
use serde::{Deserialize, Serialize};

use super::turn::Turn;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Watch(Option<CallId>);

impl Watch {
    /// Does nothing if it is waiting already.
    pub fn start(&mut self, turn: &mut Turn, on: Descriptor, interests: &[Interest]) {
        if self.0.is_none() && turn.may_call {
            let interests = interests.iter().map(|&interest| (on, interest)).collect();
            self.0 = Some(turn.cx.call(Request::Wait(interests)));
        }
    }

    pub fn stop(&mut self, turn: &mut Turn) {
        self.0.take().into_iter().for_each(|call| turn.cx.cancel(call));
    }

    pub fn awaits(&self, call: CallId) -> bool {
        self.0 == Some(call)
    }

    /// Says whether this was its call.
    pub fn completed(&mut self, call: CallId) -> bool {
        self.0.take_if(|it| *it == call).is_some()
    }
}

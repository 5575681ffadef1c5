//! Passing a stage's `kill 0` on to the others. Each keeper does that by itself, from the reports that it has read.

use driftline_core::{CallError, CallId, Descriptor, Reply, Request};
use driftline_node::program::Context;
use driftline_stage::Order;
use driftline_stage::group_signals::{Relay, relays};
use driftline_stage::numbered::{Message, Sequence};

use super::{Keeper, OUTPUTS, Refused};

/// The writes that this keeper has made on this node, as far as they are still current.
#[derive(Default)]
pub(super) struct Relayed(Vec<(CallId, Descriptor, Relay)>);

impl Relayed {
    /// `None` unless the call is one of those writes. One that was refused is made again.
    pub fn completed(
        &mut self,
        call: CallId,
        result: &Result<Reply, CallError>,
    ) -> Option<Result<(), Refused>> {
        let index = self.0.iter().position(|it| it.0 == call)?;
        if let Ok(_) | Err(CallError::BrokenPipe | CallError::Lost) = result {
            return Some(Ok(()));
        }
        self.0.remove(index);
        Some(Err(Refused))
    }
}

impl Keeper {
    pub(super) fn relay_group_signals(&mut self, cx: &mut Context) {
        let has_ended = |index| self.agreed_position(index).has_ended;
        let stages = self.record.stages.iter().zip(OUTPUTS..);
        let due = relays(stages.map(|(stage, index)| (&stage.group_signals, has_ended(index))));
        let written = &mut self.relayed.0;
        written.retain(|it| due.contains(&it.2));
        for relay in due {
            let order =
                driftline_codec::encode(&Order::GroupSignal(relay)).expect("orders can be encoded");
            for to in self.sources[OUTPUTS..].iter().filter_map(|it| it.descriptor) {
                if !written.iter().any(|it| (it.1, it.2) == (to, relay)) {
                    let data = Sequence::default().encode(Message::Repeatable(&order)).into();
                    let write = Request::Write { to, data, pass: Vec::new(), chained: false };
                    written.push((cx.call(write), to, relay));
                }
            }
        }
    }
}

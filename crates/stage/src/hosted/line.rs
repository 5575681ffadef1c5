//! A stage's socket to the client that launched it: orders in, reports out. A service's worker has
//! no such client, and speaks to whichever node leads its service.

use std::collections::VecDeque;

use driftline_core::{CallError, CallId, Descriptor, Reply, Request};
use driftline_node::program::Context;
use driftline_node::service::Membership;
use serde::{Deserialize, Serialize};

use super::timer_keys::LINE_AGAIN;
use crate::{Order, Report, worker};

const SOCKET: Descriptor = Descriptor(0);
/// For a client that does not read them. The latest are kept, as the last one matters most.
const REPORTS_MAX: usize = 256;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Line {
    hearing: Option<CallId>,
    /// The call that writes the first report.
    telling: Option<CallId>,
    reports: VecDeque<Report>,
    /// With this, the other fields are not used.
    service: Option<Box<Membership>>,
}

pub(super) struct HungUp;

impl Line {
    pub fn of_worker(membership: Membership) -> Self {
        Self { service: Some(Box::new(membership)), ..Self::default() }
    }

    pub fn tell(&mut self, report: Report) {
        if let Some(service) = &mut self.service {
            return worker::tell(service, report);
        }
        if self.reports.len() == REPORTS_MAX {
            self.reports.remove(1);
        }
        self.reports.push_back(report);
    }

    pub fn has_told_all(&self) -> bool {
        self.reports.is_empty() && self.service.as_ref().is_none_or(|it| it.has_told_all())
    }

    pub fn awaits(&self, call: CallId) -> bool {
        [self.hearing, self.telling].contains(&Some(call))
            || self.service.as_ref().is_some_and(|it| it.awaits(call))
    }

    pub fn completed(
        &mut self,
        call: CallId,
        result: Result<Reply, CallError>,
    ) -> Result<Option<Order>, HungUp> {
        if let Some(service) = &mut self.service {
            return Ok(service.completed(call, result).map(worker::order));
        }
        self.hearing.take_if(|it| *it == call);
        self.telling.take_if(|it| *it == call);
        match result {
            Ok(Reply::Data { chunks, .. }) => Ok(driftline_codec::decode(&chunks.concat()).ok()),
            Ok(Reply::Saved { .. }) => {
                self.reports.pop_front();
                Ok(None)
            }
            Err(CallError::Overloaded) => Ok(None),
            _ => Err(HungUp),
        }
    }

    pub fn pump(&mut self, cx: &mut Context) {
        if let Some(service) = &mut self.service {
            return service.pump(cx).into_iter().for_each(|at| cx.set_timer(LINE_AGAIN, at));
        }
        self.hearing.get_or_insert_with(|| cx.call(Request::Read { from: SOCKET, max: 1 }));
        if let (None, Some(report)) = (self.telling, self.reports.front()) {
            let data = driftline_codec::encode(report).expect("reports can be encoded").into();
            let write = Request::Write { to: SOCKET, data, pass: Vec::new(), chained: false };
            self.telling = Some(cx.call(write));
        }
    }
}

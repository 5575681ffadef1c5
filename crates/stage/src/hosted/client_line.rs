//! A stage's socket to the client that launched it: orders in, reports out.

use std::collections::VecDeque;

use driftline_codec::Version;
use driftline_core::{CallError, CallId, Descriptor, Reply, Request};
use driftline_node::Reachability;
use driftline_node::program::Context;
use serde::{Deserialize, Serialize};

use crate::protocol::numbered::Sequence;
use crate::{Order, Report};

const SOCKET: Descriptor = Descriptor(0);
/// For a client that does not read them. The latest are kept, as the last one matters most.
const REPORTS_MAX: usize = 256;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct ClientLine {
    /// That of its plan, if the client is a command. That is not upgraded with the cluster, as a keeper is.
    version: Option<Version>,
    hearing: Option<CallId>,
    orders: Sequence,
    /// The call that writes the first report.
    telling: Option<CallId>,
    reports: VecDeque<Report>,
    pub client: Reachability,
}

pub(super) struct HungUp;

impl ClientLine {
    pub fn speaking(version: Option<Version>) -> Self {
        Self { version, ..Self::default() }
    }

    pub fn tell(&mut self, report: Report) {
        // A storm of signals changes a program's wants faster than they are sent, and only the last counts.
        if let Report::Wants { number, .. } = report {
            let is_outdated =
                |it: &Report| matches!(it, Report::Wants { number: its, .. } if *its == number);
            let place = self.reports.iter().skip(1).position(is_outdated);
            place.and_then(|it| self.reports.remove(it + 1));
        }
        let mut unsent = self.reports.iter_mut().skip(1);
        let report = match (report, unsent.find(|it| matches!(it, Report::Activity(_)))) {
            // These are large, so a client that does not read them must not make the node hold many.
            (Report::Activity(later), Some(Report::Activity(it))) => return it.merge(later),
            (report, _) => report,
        };
        if self.reports.len() == REPORTS_MAX {
            self.reports.remove(1);
        }
        self.reports.push_back(report);
    }

    pub fn has_told_all(&self) -> bool {
        self.reports.is_empty()
    }

    pub fn is_telling(&self, is_it: impl Fn(&Report) -> bool) -> bool {
        self.reports.iter().any(is_it)
    }

    pub fn awaits(&self, call: CallId) -> bool {
        [self.hearing, self.telling].contains(&Some(call)) || self.client.awaits(call)
    }

    pub fn completed(
        &mut self,
        call: CallId,
        result: Result<Reply, CallError>,
    ) -> Result<Option<Order>, HungUp> {
        if self.client.awaits(call) {
            self.client.completed(&result);
            return Ok(None);
        }
        self.hearing.take_if(|it| *it == call);
        self.telling.take_if(|it| *it == call);
        let Some(result) = self.orders.decode(result) else { return Ok(None) };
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
        self.client.watch(cx, [SOCKET]);
        self.hearing.get_or_insert_with(|| cx.call(Request::Read { from: SOCKET, max: 1 }));
        if let (None, Some(report)) = (self.telling, self.reports.front()) {
            let data = driftline_codec::encode_in(self.version, report)
                .expect("reports can be encoded")
                .into();
            let write = Request::Write { to: SOCKET, data, pass: Vec::new(), chained: false };
            self.telling = Some(cx.call(write));
        }
    }
}

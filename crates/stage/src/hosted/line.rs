//! Whom a stage reports to, and takes its orders from: the client that launched it, or its service.

use driftline_core::{CallError, CallId, Reply};
use driftline_node::program::Context;
use driftline_service::{Membership, ToWorker};
use serde::{Deserialize, Serialize};

use super::client_line::{ClientLine, HungUp};
use super::turn::LINE_AGAIN;
use crate::{Order, Report};

#[derive(Serialize, Deserialize)]
pub(super) enum Line {
    Client(ClientLine),
    Service(Box<Membership>),
}

impl Default for Line {
    fn default() -> Self {
        Self::Client(ClientLine::default())
    }
}

impl Line {
    pub fn tell(&mut self, report: Report) {
        let service = match self {
            Self::Client(line) => return line.tell(report),
            Self::Service(service) => service,
        };
        match report {
            Report::Here { node, name, frozen, .. } => service.on_here(node, name, frozen),
            Report::Listening => service.on_ready(),
            Report::Leaving => service.on_leaving(),
            Report::Stayed(why) => service.on_stayed(why),
            Report::Loss(how) | Report::LeftFiles(how) => service.on_loss(how),
            Report::Evicted(why) => service.on_loss(format!("a drain has sent it SIGTERM: {why}")),
            Report::Failed(why) => service.on_ended(why),
            Report::Exited(it) => service.on_exited(it.status),
            // That includes `Alive`: a worker that was given up goes on, and reports to the next leader.
            _ => {}
        }
    }

    /// The program has accepted a connection at its port.
    pub fn on_served(&mut self) {
        self.service().into_iter().for_each(Membership::on_served);
    }

    pub fn service(&mut self) -> Option<&mut Membership> {
        if let Self::Service(service) = self { Some(service) } else { None }
    }

    pub fn has_told_all(&self) -> bool {
        match self {
            Self::Client(line) => line.has_told_all(),
            Self::Service(service) => service.has_told_all(),
        }
    }

    /// A worker serves on without its leader.
    pub fn is_client_unreachable(&self) -> bool {
        matches!(self, Self::Client(line) if line.client.is_unreachable())
    }

    pub fn is_telling(&self, is_it: impl Fn(&Report) -> bool) -> bool {
        matches!(self, Self::Client(line) if line.is_telling(is_it))
    }

    pub fn awaits(&self, call: CallId) -> bool {
        match self {
            Self::Client(line) => line.awaits(call),
            Self::Service(service) => service.awaits(call),
        }
    }

    pub fn completed(
        &mut self,
        call: CallId,
        result: Result<Reply, CallError>,
    ) -> Result<Option<Order>, HungUp> {
        match self {
            Self::Client(line) => line.completed(call, result),
            Self::Service(service) => match service.completed(call, result) {
                Some(ToWorker::Move(target)) => Ok(Some(Order::Move(target))),
                Some(ToWorker::Retire(limit)) => Ok(Some(Order::Retire(limit))),
                Some(ToWorker::Abort) => Err(HungUp),
                None => Ok(None),
            },
        }
    }

    pub fn pump(&mut self, cx: &mut Context) {
        match self {
            Self::Client(line) => line.pump(cx),
            Self::Service(service) => {
                service.pump(cx).into_iter().for_each(|at| cx.set_timer(LINE_AGAIN, at))
            }
        }
    }
}

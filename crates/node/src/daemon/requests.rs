//! What the daemon does for each control request.

use std::net::SocketAddr;

use driftline_core::{Mark, ProcessId};

use super::Daemon;
use crate::control::{Asker, Info, NodeUsage, Notice, Refusal, Request, Response};
use crate::door::{InboundDoor, OutboundDoor};
use crate::host::Newborn;

impl Daemon {
    pub(super) fn on_request(&mut self, asker: Asker, request: Request) {
        if let Some(result) = self.answer(asker, request).transpose() {
            self.host.notices.push(Notice::Reply(asker, result));
        }
        // At once, so that a client's backlog counts before its next request is read.
        self.post_notices();
    }

    /// `None` leaves the reply to the host.
    fn answer(&mut self, asker: Asker, request: Request) -> Result<Option<Response>, Refusal> {
        Ok(Some(match request {
            Request::Info => Response::Info(Info {
                identity: self.host.identity().clone(),
                pid: std::process::id(),
                roster_size: self.peers.listed().len() as u32,
            }),
            Request::Roster => Response::Roster(self.peers.listed().collect()),
            Request::Processes => Response::Processes(self.host.processes()),
            Request::Streams => Response::Streams {
                inboxes: self.core.inboxes(),
                references: self.core.references(self.clock.now()),
            },
            Request::Usage => Response::Usage(self.usage()),
            Request::Launch(launch) => {
                let newborn = self.host.prepare(launch).map_err(Refusal::Failed)?;
                Response::Launched(self.launch(newborn)?)
            }
            Request::Message { process, message } => {
                self.host.message(asker, process, message);
                return Ok(None);
            }
            Request::Move { .. } if self.turnstile.waiting() >= self.processes_max => {
                return Err(Refusal::Overloaded);
            }
            Request::Move { process, target } => {
                self.host.ask_move(asker, process, target);
                return Ok(None);
            }
            Request::Kill(process) => {
                self.host.kill(asker, process);
                return Ok(None);
            }
            Request::OpenInboundDoor { listen, name } => self.open_inbound_door(listen, name)?,
            Request::OpenOutboundDoor { name } => {
                let command = format!("door {name} to the network");
                let door = Box::new(OutboundDoor::new(name, self.doors.clone()));
                self.launch(Newborn::pinned(command, door, Some(asker)))?;
                return Ok(None);
            }
            Request::Tie(process) => {
                self.control.tie(asker, process);
                Response::Done
            }
            Request::Subscribe => {
                self.control.subscribe(asker);
                Response::Done
            }
            Request::Stop => {
                self.stopping = true;
                Response::Done
            }
        }))
    }

    fn usage(&self) -> NodeUsage {
        let count = |&mark: &Mark| (mark.name().to_owned(), self.core.marks().count(mark));
        let marks = Mark::ALL.iter().map(count).collect();
        NodeUsage { core: self.core.usage(), marks, links: self.links.usage() }
    }

    fn open_inbound_door(&mut self, listen: SocketAddr, name: String) -> Result<Response, Refusal> {
        let bound = InboundDoor::bind(listen, name.clone(), self.doors.clone());
        let (door, address) = bound.map_err(|source| {
            Refusal::Failed(crate::Error::Listen { address: listen, source }.to_string())
        })?;
        let newborn = Newborn::pinned(format!("door {address} to {name}"), Box::new(door), None);
        Ok(Response::Door { process: self.launch(newborn)?, address })
    }

    pub(super) fn launch(&mut self, newborn: Newborn) -> Result<ProcessId, Refusal> {
        if self.host.process_count() >= self.processes_max {
            return Err(Refusal::Overloaded);
        }
        let process = self.core.start_process();
        self.host.adopt(process, newborn);
        Ok(process)
    }
}

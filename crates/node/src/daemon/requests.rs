//! What the daemon does for each control request.

use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Instant;

use driftline_core::{Duty, Input, Mark, ProcessId, Shares, Time};
use driftline_pki::AdminProof;
use tracing::debug;

use super::Daemon;
use crate::Identity;
use crate::control::{
    Asker, Departing, Destination, Info, MemberHealth, MissedRun, NodeUsage, Notice, Refusal,
    Request, Response, Right,
};
use crate::front::Change;
use crate::host::Newborn;
use crate::users::{Owner, Source, Use, Work};

const AWAITING_ROLL_MAX: usize = 1024;
const UNCHECKED_VISITORS_MAX: usize = 1024;
const NEEDS_KEY: &str = "to manage a node from another machine takes the administrator's key in \
                         ~/.config/driftline, as SECURITY.md says";

impl Daemon {
    /// Those whose users have yet to be looked up wait for a later turn.
    pub(super) fn admit_visitors(&mut self) {
        for (socket, claim) in std::mem::take(&mut self.links.visitors) {
            match self.host.check_claim(&claim) {
                Some(Ok(user)) => self.control.admit(socket, user, self.host.users()),
                Some(Err(reason)) => Departing { socket, said: Vec::new() }.turn_back(reason),
                None if self.links.visitors.len() >= UNCHECKED_VISITORS_MAX => {}
                None => self.links.visitors.push((socket, claim)),
            }
        }
    }

    /// Says whether there was anything to hear.
    pub(super) fn hear_control(&mut self) -> bool {
        let Some(began) = self.control.has_requests().then(Instant::now) else { return false };
        let Some(heard) = self.control.listen() else { return false };
        if let Some((asker, request)) = heard.request {
            self.on_request(asker, heard.user.clone(), request);
        }
        if !self.host.users().is_admin(&heard.user) {
            self.host.tenants().busy.note(heard.user.uid, Work::ControlRequests, began);
        }
        true
    }

    fn on_request(&mut self, asker: Asker, caller: Rc<Owner>, request: Request) {
        let allowed = self.authorise(&caller, request.right()).or_else(|refusal| {
            let is_listing = matches!(request, Request::Processes { .. });
            let mut has_keepers = || !self.list_processes(&caller, None).rows.is_empty();
            (is_listing && has_keepers()).then_some(()).ok_or(refusal)
        });
        if let Some(result) = allowed.and_then(|()| self.answer(asker, caller, request)).transpose()
        {
            self.host.notices.push(Notice::Reply(asker, result));
        }
        // At once, so that a client's backlog counts before its next request is read.
        self.post_notices();
    }

    /// To a user, another's process is as good as missing.
    fn authorise(&self, caller: &Owner, right: Right) -> Result<(), Refusal> {
        let is_visitor = caller.peer().is_some();
        let hint = if is_visitor { format!("; {NEEDS_KEY}") } else { String::new() };
        let denied = |reason: &str| Err(Refusal::Denied(format!("{reason}{hint}")));
        if !(is_visitor && matches!(right, Right::Visitor)) {
            self.host.users().check_admits(caller).or_else(|reason| denied(&reason))?;
        }
        match right {
            _ if self.host.users().is_admin(caller) => Ok(()),
            Right::Admin => {
                denied("that is for the node's administrators; its `--admins` lists them")
            }
            Right::Manager(process) | Right::Owner(process)
                if !self.host.is_managed_by(process, caller) =>
            {
                Err(Refusal::NoSuchProcess { process, went_to: None })
            }
            Right::Owner(process) if !self.host.is_owned_by(process, caller) => {
                denied("that is for the process's owner")
            }
            Right::Visitor | Right::User | Right::Manager(_) | Right::Owner(_) => Ok(()),
        }
    }

    /// `None` means that the reply comes later, or from another node.
    fn answer(
        &mut self,
        asker: Asker,
        caller: Rc<Owner>,
        request: Request,
    ) -> Result<Option<Response>, Refusal> {
        Ok(Some(match request {
            Request::Info => Response::Info(self.info()),
            Request::Roster => Response::Roster(self.peers.listed().collect()),
            Request::Departed
                if caller.source == Source::Kernel && self.ask_for_departures(asker) =>
            {
                return Ok(None);
            }
            Request::Departed => self.departed(),
            Request::Departures => Response::Departures(self.peers.departures()),
            Request::Arbiter => return self.call_roll(asker, &caller).map(|()| None),
            // The next node would take this one for where the caller is.
            Request::Reach(_) | Request::Pass(_) if caller.source != Source::Kernel => {
                return Err(Refusal::Denied("a tunnel leads to one node only".to_owned()));
            }
            Request::Prove(proof) => return self.on_proof(asker, &caller, &proof).map(|()| None),
            Request::Pass(holder) => self.issue_pass(&caller, holder)?,
            Request::KillFrom(purge) => {
                self.front.on_change(Change::KillFrom(&purge));
                Response::Killed(self.host.kill_from(&purge.node))
            }
            Request::KillHereFrom(purge) => {
                self.front.on_change(Change::KillHereFrom(&purge));
                Response::Killed(self.host.kill_from(&purge.node))
            }
            Request::Reach(name) => {
                self.reach(asker, &caller, &name);
                return Ok(None);
            }
            Request::Processes { after } => {
                Response::Processes(self.list_processes(&caller, after))
            }
            Request::Locate(process) => {
                Response::Process(self.host.locate(process, &caller)?.into())
            }
            Request::Inboxes { after } => Response::Inboxes(self.list_inboxes(&caller, after)),
            Request::References { after } => {
                Response::References(self.list_references(&caller, after))
            }
            Request::Usage => Response::Usage(Box::new(self.usage())),
            Request::Load { with_candidates } => {
                let load = self.host.load();
                let candidates = with_candidates.then(|| self.host.candidates(&caller));
                Response::Load(load, candidates.unwrap_or_default())
            }
            Request::Launch(launch) => {
                let newborn = self.host.prepare(caller, launch).map_err(Refusal::Failed)?;
                Response::Launched(self.launch(newborn)?)
            }
            Request::Message { process, message } => {
                self.host.message(asker, process, message);
                return Ok(None);
            }
            Request::Move { .. } | Request::TryMove { .. }
                if self.turnstile.waiting() >= self.processes_max =>
            {
                return Err(Refusal::Overloaded);
            }
            Request::Move { process, target } => {
                self.host.ask_move(asker, &caller, process, target);
                return Ok(None);
            }
            Request::TryMove { process, target } => {
                self.host.try_move(asker, process, target);
                return Ok(None);
            }
            Request::Kill(process) => {
                self.host.kill(asker, process);
                return Ok(None);
            }
            Request::OpenInboundDoor { listen, name } => {
                self.open_inbound_door(caller, listen, &name)?
            }
            Request::OpenOutboundDoor { name, allow } => {
                self.open_outbound_door(asker, caller, &name, allow)?;
                return Ok(None);
            }
            Request::Service(request) => {
                return Ok(self.on_service_request(asker, caller, request)?.map(Response::Service));
            }
            Request::Share { process, with } => {
                self.host.share(process, with)?;
                Response::Done
            }
            Request::Subscribe => {
                self.control.subscribe(asker);
                Response::Done
            }
            Request::Cordon => self.set_cordon(true)?,
            Request::CordonForDrain => self.drain_for_operator(Duty::Cordoned, false)?,
            Request::Drain { close_doors } => {
                self.drain_for_operator(Duty::Draining, close_doors)?
            }
            Request::ForRestart(_, step) => self.drain_for_restart(step)?,
            Request::DrainWithin { time, grace } => self.set_deadline(time, grace)?,
            Request::Uncordon => self.set_cordon(false)?,
            Request::Namesake(at) => self.on_namesake(&caller, at).map(|()| Response::Done)?,
            Request::Missed => {
                let by_programs = self
                    .host
                    .missed_nodes()
                    .filter(|(id, name)| self.peers.names.find(name) != Some(*id));
                let by_programs = std::collections::BTreeMap::from_iter(by_programs);
                let remembered = |id| {
                    by_programs
                        .get(&id)
                        .map(|it| crate::users::visible(it, crate::users::REASON_CHARS_MAX))
                };
                let named = |id| MissedRun {
                    id,
                    name: self.peers.last_name(id).map(str::to_owned).or_else(|| remembered(id)),
                    is_superseded: self.peers.is_superseded(id),
                };
                let mut missed = self.core.missed_nodes();
                missed.extend(by_programs.keys());
                Response::Missed(missed.into_iter().map(named).collect())
            }
            Request::DeclareDead(nodes) => {
                for node in nodes {
                    tracing::warn!(%node, name = self.peers.last_name(node), "a node is declared dead");
                    self.links.on_declared_dead(node);
                    self.give(Input::DeclaredDead(node));
                    self.host.roster().on_declared_dead(node);
                    self.arbiter.declare_dead(node);
                }
                Response::Done
            }
            Request::ReopenRegister => {
                self.reopen_register(asker);
                return Ok(None);
            }
            Request::RaiseProtocol => {
                self.arbiter.raise_protocol();
                Response::Done
            }
            Request::Upgrade => {
                self.read_upgrade(asker);
                return Ok(None);
            }
            Request::SetUpgrade(record) => {
                self.set_upgrade(asker, record);
                return Ok(None);
            }
            Request::DrainReport => Response::Drain(self.drain_report()),
            Request::Fetch { process, ticket } => {
                if let Some(client) = self.control.release(asker) {
                    self.host.on_fetch(process, ticket, client.socket.into());
                }
                return Ok(None);
            }
            Request::Stop => {
                self.stopping = true;
                Response::Done
            }
        }))
    }

    /// Only tunnels are closed when a certificate is revoked or expires, so only they can be given its rights.
    fn on_proof(
        &mut self,
        asker: Asker,
        caller: &Owner,
        proof: &AdminProof,
    ) -> Result<(), Refusal> {
        let from = caller.peer().ok_or("it is only for other machines' nodes");
        let checked = from.and(proof.check(self.links.trust(), &self.host.identity().name));
        checked.map_err(|why| {
            Refusal::Denied(format!("the administrator's key was not accepted: {why}"))
        })?;
        debug!(from = from.ok(), user = caller.uid, "a client has shown the administrator's key");
        self.peers.watch_expiry(&proof.certificate());
        self.control.make_admin(asker);
        Ok(())
    }

    fn info(&self) -> Info {
        Info {
            identity: Identity { duty: self.core.duty(), ..self.host.identity().clone() },
            pid: std::process::id(),
            roster_size: self.peers.listed().len() as u32,
            namesake: self.namesake(),
            release: driftline_codec::Release::ours(),
            protocol: driftline_codec::Version::spoken().number(),
            declared_paths: self.host.declared_paths().to_vec(),
        }
    }

    /// Only a name's owner may put it on the network.
    fn resolve_for_door(&self, caller: &Owner, name: &str) -> Result<String, Refusal> {
        let named = self.host.users().resolve(caller, name, Use::Make);
        named.map(|it| it.name).map_err(Refusal::Denied)
    }

    fn reach(&mut self, asker: Asker, caller: &Owner, name: &str) {
        let Some(client) = self.control.release(asker) else { return };
        match self.peers.named(name) {
            Some(entry) => {
                let is_admin = self.host.users().is_admin(caller);
                self.links.open_tunnel(entry, client, caller, is_admin, &self.peers)
            }
            None => client.turn_back("the cluster has no node of that name"),
        }
    }

    /// Moves are bounded already, so these count against no user's tunnels.
    pub(super) fn open_fetches(&mut self) {
        for (source, owner, client) in self.host.fetches.drain(..) {
            self.links.open_fetch(source, client, &owner, &self.peers);
        }
    }

    fn call_roll(&mut self, asker: Asker, caller: &Owner) -> Result<(), Refusal> {
        let user = self.host.users().quota_of(caller).map(|_| caller.uid);
        let users = self.awaiting_roll.iter().filter(|it| it.1.is_some());
        let theirs = users.clone().filter(|it| it.1 == user).count();
        let has_share = Shares::of(AWAITING_ROLL_MAX as u64).has_one_for(theirs, users.count());
        if self.awaiting_roll.len() >= AWAITING_ROLL_MAX || (user.is_some() && !has_share) {
            return Err(Refusal::Overloaded);
        }
        self.awaiting_roll.push((asker, user));
        self.arbiter.call_roll();
        Ok(())
    }

    pub(super) fn on_roll(&mut self, roll: &[MemberHealth]) {
        let reply = |(asker, _)| Notice::Reply(asker, Ok(Response::Arbiter(roll.to_vec())));
        self.host.notices.extend(self.awaiting_roll.drain(..).map(reply));
    }

    fn usage(&mut self) -> NodeUsage {
        let count = |&mark: &Mark| (mark.name().to_owned(), self.core.marks().count(mark));
        let marks = Mark::ALL.iter().map(count).collect();
        NodeUsage {
            core: self.core.usage(),
            marks,
            links: self.links.usage(&self.peers),
            host: self.host.usage(),
            load: self.host.load(),
            services: self.front.service_count() as u64,
            working_services: self.front.working_services(),
            clients: self.clients.usage(),
            budget_bytes: self.budget_bytes,
            single_copies: self.core.single_copies(),
            certificate_left: self.links.own_certificate().time_left(),
            uptime: self.clock.now().since(Time(0)),
        }
    }

    fn open_inbound_door(
        &mut self,
        caller: Rc<Owner>,
        listen: SocketAddr,
        name: &str,
    ) -> Result<Response, Refusal> {
        let name = self.resolve_for_door(&caller, name)?;
        let (door, address) =
            self.front.inbound_door(listen, name.clone()).map_err(Refusal::Failed)?;
        let command = format!("door {address} to {name}");
        let newborn = Newborn::pinned(caller, command, door, None);
        Ok(Response::Door { process: self.launch(newborn)?, address })
    }

    /// The door replies to `asker` itself, once it listens.
    fn open_outbound_door(
        &mut self,
        asker: Asker,
        caller: Rc<Owner>,
        name: &str,
        allow: Vec<Destination>,
    ) -> Result<(), Refusal> {
        let name = self.resolve_for_door(&caller, name)?;
        let command = format!(
            "door {name} to {}",
            Vec::from_iter(allow.iter().map(Destination::to_string)).join(",")
        );
        let door = self.front.outbound_door(name, allow).map_err(Refusal::Failed)?;
        self.launch(Newborn::pinned(caller, command, door, Some(asker))).map(drop)
    }

    pub(super) fn launch(&mut self, newborn: Newborn) -> Result<ProcessId, Refusal> {
        if self.core.duty().is_leaving() {
            return Err(Refusal::Draining);
        }
        if self.host.process_count() >= self.processes_max {
            return Err(Refusal::Overloaded);
        }
        self.host
            .adopt(newborn, |account| self.core.start_process(account))
            .map_err(Refusal::Failed)
    }
}

//! The program that stands for one client in the host: it passes calls and replies between the
//! socket and the core, and takes the client through its part of a move.
//!
//! Every reply goes through the core, refusals too. So none can follow a `Freeze` and be missing
//! from the state that answers it.

mod moves;

use std::os::unix::net::UnixStream;
use std::path::Path;
use std::rc::Rc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use driftline_arbiter::complain;
use driftline_core::{Account, CallError, CallId, Descriptor, NodeId, Reply, Request};
use driftline_local::{Cause, Command, Frame, Kind, Malformed, VERSION};
use serde::{Deserialize, Serialize};

use self::moves::{NOT_MOVABLE, State};
use super::account::{Birth, Calls, Charge};
use super::child::Child;
use super::intake::Ousted;
use super::reply::{self, Failure, Form};
use super::wire::{Received, Trouble, Wire};
use super::{Commons, Message, message, naming};
use crate::program::{Anchor, CLIENT, Context, Launch, Pace, Program, Ticket};
use crate::transfer::{Offer, Outflow};
use crate::users::{REASON_CHARS_MAX, visible};

/// What one client may bring in one go, before the others have theirs.
const FRAMES_PER_GO: usize = 128;
const BYTES_PER_GO: usize = 1 << 20;
const TITLE_CHARS_MAX: usize = 200;

const RESUME: u64 = 0;
const PATIENCE: u64 = 1;
const START: u64 = 2;
/// No process ever holds this one.
const NO_DESCRIPTOR: Descriptor = Descriptor(u64::MAX);

pub(super) struct Guest {
    commons: Rc<Commons>,
    papers: Papers,
    phase: Phase,
    wire: Option<Wire>,
    child: Option<Child>,
    state: State,
    greeted: bool,
    freezes: u64,
    exit: Option<CallId>,
    /// Its place, while it is being placed here.
    birth: Option<Rc<Birth>>,
    /// See `pace`.
    rests_until: Option<Instant>,
}

/// What travels, besides the client's own state.
#[derive(Serialize, Deserialize)]
struct Papers {
    /// How to start it. None if it has said that it cannot move.
    command: Option<Command>,
    inherited: u64,
    calls: Calls,
    state: Whereabouts,
}

/// Where the client's own state is.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Whereabouts {
    /// Behind the papers.
    Follows,
    /// It is large, and is to be fetched from the source.
    Offered(Offer),
    /// The papers are a forerunner's, and the client still runs on its source.
    Unsaved,
}

impl Papers {
    fn new(command: Option<Command>, inherited: u64, calls: Calls) -> Self {
        Self { command, inherited, calls, state: Whereabouts::Follows }
    }

    /// Returns what follows them as well.
    fn read(saved: &Bytes) -> Result<(Self, Bytes), String> {
        let (papers, state): (Self, _) = driftline_codec::take(saved)
            .map_err(|error| format!("its state is malformed: {error}"))?;
        if !papers.calls.is_sound() {
            return Err("its state is malformed: its calls do not add up".to_owned());
        }
        Ok((papers, saved.slice_ref(state)))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Running,
    Saving,
    /// It is a forerunner, and waits for its state.
    Starting,
    Restoring,
    /// It has done its part of a move, and is not listened to until the move is decided.
    Waiting,
    Over,
}

impl Guest {
    pub fn connected(commons: Rc<Commons>, uid: u32, payer: Account, socket: UnixStream) -> Self {
        let wire = Wire::new(commons.clone(), socket, uid, payer);
        let papers = Papers::new(None, 0, Calls::default());
        let mut guest = Self::new(commons, papers);
        guest.wire = Some(wire);
        guest
    }

    pub fn launch(commons: Rc<Commons>, arguments: Bytes) -> Result<Self, String> {
        let mut guest = Self::restore(commons, arguments)?;
        guest.phase = Phase::Running;
        Ok(guest)
    }

    pub fn restore(commons: Rc<Commons>, saved: Bytes) -> Result<Self, String> {
        let (papers, state) = Papers::read(&saved)?;
        let phase = match papers.state {
            Whereabouts::Unsaved => Phase::Starting,
            _ => Phase::Restoring,
        };
        let mut guest = Self::new(commons, papers);
        (guest.phase, guest.state) = (phase, State::Here(state));
        Ok(guest)
    }

    fn new(commons: Rc<Commons>, papers: Papers) -> Self {
        Self {
            commons,
            papers,
            phase: Phase::Running,
            wire: None,
            child: None,
            state: State::NONE,
            greeted: false,
            freezes: 0,
            exit: None,
            birth: None,
            rests_until: None,
        }
    }

    /// Puts its calls on this node's books, and says whether its user has room for them.
    fn enrol(&mut self, cx: &Context) -> bool {
        let payer = cx.tenants.users.account_of(cx.owner);
        self.commons.accounts.borrow_mut().assume(&mut self.papers.calls, payer)
    }

    /// Starts the client, unless it came by itself, and greets it.
    fn welcome(&mut self, cx: &mut Context) -> std::io::Result<()> {
        if let Some(command) = &self.papers.command {
            let uid = cx.owner.uid;
            let permit = self.commons.accounts.borrow_mut().permit(uid, self.papers.calls.payer());
            let permit = permit.map_err(std::io::Error::other)?;
            let confinement = (cx.warrant(), cx.cgroup().clone());
            let (child, socket) = Child::start(command, confinement, &self.commons.socket, permit)?;
            let wire = Wire::new(self.commons.clone(), socket, uid, self.papers.calls.payer());
            (self.child, self.wire) = (Some(child), Some(wire));
        }
        let (id, arriving) = (cx.process().0, self.is_arriving());
        let wire = self.wire.as_mut().ok_or(std::io::ErrorKind::NotFound)?;
        wire.watch(cx)?;
        let numbers = [VERSION, id.birth.0, id.serial, self.papers.inherited, arriving.into()];
        wire.send(cx, Kind::Welcome, &numbers, &[cx.node().name.clone().into()]);
        Ok(())
    }

    fn send(&mut self, cx: &mut Context, kind: Kind, numbers: &[u64], data: &[Bytes]) {
        self.wire.iter_mut().for_each(|wire| wire.send(cx, kind, numbers, data));
    }

    fn listen(&mut self, cx: &mut Context) -> Result<(), Trouble> {
        let mut allowed = BYTES_PER_GO;
        for _ in 0..if cx.is_backlogged() { 1 } else { FRAMES_PER_GO } {
            let listening = !matches!(self.phase, Phase::Waiting | Phase::Over);
            let Some(wire) = self.wire.as_mut().filter(|it| listening && !it.is_behind()) else {
                return Ok(());
            };
            self.rests_until.take_if(|until| *until <= Instant::now());
            let (payer, places) = (self.papers.calls.payer(), cx.tenants.users.quota.processes);
            if let Some(until) =
                self.commons.pace.borrow_mut().rest(payer, places).max(self.rests_until)
            {
                cx.set_timer(RESUME, until);
                return Ok(());
            }
            match wire.receive(&mut allowed)? {
                Received::Frame(frame) => self.on_frame(cx, frame)?,
                Received::LargeState { .. } if !self.greeted => {
                    return Err(Malformed::Frame(Kind::State).into());
                }
                Received::LargeState { bytes, first } => {
                    let outflow = Outflow::offer(cx, bytes);
                    self.finish_saving(cx, outflow.map(|it| State::Leaving(Box::new(it), first)));
                }
                Received::Ousted(it) => self.on_ousted(cx, it)?,
                Received::Drained => return Ok(()),
                Received::Later(delay) => {
                    cx.set_timer(RESUME, Instant::now() + delay);
                    return Ok(());
                }
            }
        }
        cx.set_timer(RESUME, Instant::now());
        Ok(())
    }

    fn on_frame(&mut self, cx: &mut Context, frame: Frame) -> Result<(), Trouble> {
        let out_of_place = Malformed::Frame(frame.kind);
        let restoring = self.phase == Phase::Restoring;
        if self.papers.calls.payer() != Account::UNLIMITED {
            message::check_command_size(&frame).map_err(Trouble::Misbehaved)?;
            self.rests_until =
                self.papers.calls.pay_for(&frame, &mut self.commons.pace.borrow_mut());
        }
        match Message::parse(frame)? {
            Message::OtherVersion(theirs) => {
                let problem = format!("it speaks version {theirs}, and the node version {VERSION}");
                return Err(Trouble::Misbehaved(problem));
            }
            Message::Hello { movable, command } if !self.greeted => {
                self.on_hello(cx, movable, command)
            }
            Message::Hello { .. } => return Err(out_of_place.into()),
            _ if !self.greeted => return Err(out_of_place.into()),
            Message::Restored(Ok(())) if !self.has_its_state() => return Err(out_of_place.into()),
            Message::Restored(result) if restoring => self.finish_restoring(cx, result),
            Message::Restored(_) => return Err(out_of_place.into()),
            _ if self.is_arriving() => return Err(out_of_place.into()),
            Message::Saved { freeze, state } if freeze == self.freezes => {
                self.finish_saving(cx, state.map(State::Here))
            }
            Message::Saved { .. } => {}
            Message::Cancel(call) => cx.cancel(call),
            Message::Thread(thread) => cx.note_thread(thread),
            Message::Closing(descriptor) => cx.note_closing(descriptor),
            _ if self.papers.calls.is_flooded(&self.commons.accounts.borrow()) => {
                return Err(Trouble::Misbehaved("it has too many calls in progress".to_owned()));
            }
            Message::Call(request, timeout, form) => self.call(cx, request, timeout, form),
            // The host kills a child that nothing will run, and so loses what it was given.
            Message::Abandon(it) => {
                self.call(cx, Request::Spawn { give: vec![it] }, None, Form::Plain)
            }
            Message::Spawn { give, on, command } => self.spawn(cx, give, on, command),
            Message::Launch { give, on, kind, title, arguments } => {
                let child = Launch::offered(
                    &visible(&kind, TITLE_CHARS_MAX),
                    visible(&title, TITLE_CHARS_MAX),
                    arguments,
                );
                self.bear(cx, give, child, Ok(Some(on)));
            }
            Message::Nodes => self.answer(cx, Charge::listing()),
            Message::Reserve => self.reserve(cx),
        }
        Ok(())
    }

    fn on_ousted(&mut self, cx: &mut Context, it: Ousted) -> Result<(), Trouble> {
        let mut accounts = self.commons.accounts.borrow_mut();
        let may_call =
            self.greeted && !self.is_arriving() && !self.papers.calls.is_flooded(&accounts);
        if !(it.kind.is_call() && may_call) {
            return Err(Trouble::stalled());
        }
        let written = it.first_number.filter(|_| it.kind == Kind::Write).map(Descriptor);
        let call = cx.call(doomed(written));
        self.papers.calls.begin(&mut accounts, call, Charge::refused(CallError::Overloaded.into()));
        Ok(())
    }

    fn on_hello(&mut self, cx: &mut Context, movable: bool, command: Command) {
        self.greeted = true;
        if self.child.is_none() {
            cx.rename(title(&command));
        }
        // One that the node started is started the same way again, with any wrapper that it had.
        self.papers.command = movable.then(|| self.papers.command.take().unwrap_or(command));
        if !movable {
            self.finish_saving(cx, Err(NOT_MOVABLE.to_owned()));
            self.finish_restoring(cx, Err(NOT_MOVABLE.to_owned()));
        } else if self.phase == Phase::Starting {
            cx.approached();
        }
    }

    fn call(
        &mut self,
        cx: &mut Context,
        mut request: Request,
        timeout: Option<Duration>,
        form: Form,
    ) {
        let mut charge = match naming::resolve(&cx.tenants.users, cx.owner, &mut request) {
            Ok(()) => self.papers.calls.quote(&self.commons.accounts.borrow(), &request, 0),
            Err(reason) => Charge::refused(Failure(Cause::Denied, reason)),
        };
        charge.form = form;
        let exits = request == Request::Exit;
        let call = match (&charge.refusal, request) {
            (None, request) => cx.call_within(request, timeout),
            (Some(_), Request::Write { to, .. }) => cx.call(doomed(Some(to))),
            (Some(_), _) => cx.call(doomed(None)),
        };
        if exits {
            self.exit.get_or_insert(call);
            self.finish_saving(cx, Err("it is exiting".to_owned()));
        }
        self.papers.calls.begin(&mut self.commons.accounts.borrow_mut(), call, charge);
    }

    fn spawn(&mut self, cx: &mut Context, give: Vec<Descriptor>, on: Option<String>, it: Command) {
        let child = launch(it, give.len());
        let find = |name: String| {
            let message = format!("no node is named `{name}`; `driftline nodes` lists them");
            self.commons.names.find(&name).ok_or(Failure(Cause::NoSuchNode, message))
        };
        let target = on.map(find).transpose();
        self.bear(cx, give, child, target);
    }

    fn bear(
        &mut self,
        cx: &mut Context,
        give: Vec<Descriptor>,
        child: Launch,
        on: Result<Option<NodeId>, Failure>,
    ) {
        let mut accounts = self.commons.accounts.borrow_mut();
        let request = Request::Spawn { give: give.clone() };
        // A child that cannot be started loses what it was given. It starts here if its target refuses it.
        let keep_place = || accounts.keep_place(cx.owner.uid, self.papers.calls.payer());
        let place =
            cx.check_place().and_then(|()| (child.kind == CLIENT).then(keep_place).transpose());
        let (charge, target) = match (place, on) {
            (Ok(birth), Ok(target)) => {
                let mut charge =
                    self.papers.calls.quote(&accounts, &request, child.arguments.len());
                charge.birth = birth.filter(|_| charge.refusal.is_none());
                (charge, target)
            }
            (Err(why), _) => (Charge::refused(Failure(Cause::OverQuota, why)), None),
            (_, Err(failure)) => (Charge::refused(failure), None),
        };
        let call = match charge.refusal {
            None => cx.spawn(give, child, target),
            Some(_) => cx.call(doomed(None)),
        };
        self.papers.calls.begin(&mut accounts, call, charge);
    }

    fn reserve(&mut self, cx: &mut Context) {
        let refusal = |why| Charge::refused(Failure(Cause::OverQuota, why));
        let charge = cx.reserve_place().map_or_else(refusal, |()| Charge::done());
        self.answer(cx, charge);
    }

    /// The core knows no such call, so one that it answers at once stands in for it.
    fn answer(&mut self, cx: &mut Context, charge: Charge) {
        let call = cx.call(Request::Status(NO_DESCRIPTOR));
        let mut accounts = self.commons.accounts.borrow_mut();
        self.papers.calls.begin(&mut accounts, call, charge);
    }

    fn on_trouble(&mut self, cx: &mut Context, trouble: Trouble) {
        let reason = match trouble {
            Trouble::Gone => self.child.as_ref().map(Child::fate),
            Trouble::Misbehaved(reason) => Some(reason),
        };
        if self.is_arriving() {
            return self.finish_restoring(cx, Err(reason.unwrap_or_default()));
        }
        self.enter(Phase::Over);
        // One that has asked to exit need not stay for the answer.
        if self.exit.is_some() {
            return self.wire = None;
        }
        if let (Some(reason), Some(mut wire)) = (reason, self.wire.take()) {
            let (user, words) = (cx.owner.uid, visible(&reason, REASON_CHARS_MAX));
            complain!(user, "client {} is lost: {words}", cx.process());
            wire.send_last(Kind::Goodbye, reason.into());
        }
        cx.abort();
    }
}

/// Stands in for a refused call. The core must see a write fail, to refuse those that are chained to it.
fn doomed(written: Option<Descriptor>) -> Request {
    written.map_or(Request::Status(NO_DESCRIPTOR), |to| Request::Write {
        to,
        data: Bytes::new(),
        pass: vec![NO_DESCRIPTOR],
        chained: false,
    })
}

impl Program for Guest {
    fn start(&mut self, cx: &mut Context) {
        self.enrol(cx);
        self.birth = None;
        if let Err(error) = self.welcome(cx) {
            complain!(user = cx.owner.uid, "cannot start client {}: {error}", cx.process());
            cx.abort();
        }
    }

    fn completed(&mut self, cx: &mut Context, call: CallId, result: Result<Reply, CallError>) {
        let form = self.papers.calls.form(call);
        let result = self.papers.calls.end(&mut self.commons.accounts.borrow_mut(), call, result);
        let (kind, numbers, data) = match form {
            Form::ListsNodes => reply::nodes(call, cx.node().id, self.commons.names.open()),
            Form::Done => (Kind::Done, vec![call.0], Vec::new()),
            _ => reply::frame(call, form, result),
        };
        self.send(cx, kind, &numbers, &data);
        self.wire.iter().for_each(|wire| wire.bound_replies(&self.papers.calls));
        if self.exit == Some(call) {
            self.child.iter_mut().for_each(Child::release);
        }
    }

    fn taken(&mut self, write: CallId) {
        self.papers.calls.on_taken(&mut self.commons.accounts.borrow_mut(), Some(write));
    }

    fn ready(&mut self, cx: &mut Context) {
        if let Some(wire) = self.wire.as_mut().filter(|wire| wire.is_awaiting_room()) {
            wire.flush(cx);
        }
        if let Err(trouble) = self.listen(cx).and_then(|()| self.pump(cx)) {
            self.on_trouble(cx, trouble);
        }
    }

    fn timer(&mut self, cx: &mut Context, key: u64) {
        self.ready(cx);
        if key == PATIENCE {
            self.lose_patience(cx);
        } else if key == START {
            self.check_start(cx);
        }
    }

    fn flush(&mut self, cx: &mut Context) {
        let Some(wire) = &mut self.wire else { return };
        let (was_behind, was_full) = (wire.is_behind(), wire.is_awaiting_room());
        wire.flush(cx);
        let may_pump = was_full && self.phase == Phase::Restoring && !wire.is_awaiting_room();
        if may_pump || (was_behind && !wire.is_behind()) {
            cx.set_timer(RESUME, Instant::now());
        }
    }

    fn pid(&self) -> Option<u32> {
        self.child.as_ref().map_or_else(|| self.wire.as_ref()?.peer_pid(), Child::pid)
    }

    fn anchor(&self) -> Option<Anchor> {
        (self.greeted && self.papers.command.is_none()).then_some(Anchor::Client)
    }

    fn approaches(&self) -> bool {
        self.papers.command.is_some()
    }

    fn approach(&mut self, _cx: &mut Context, _last_try: Option<&str>) -> Option<Vec<u8>> {
        let command = Some(self.papers.command.clone().filter(|_| self.greeted)?);
        let papers = Papers::new(command, self.papers.inherited, Calls::default());
        driftline_codec::encode(&Papers { state: Whereabouts::Unsaved, ..papers }).ok()
    }

    fn catch_up(&mut self, cx: &mut Context, saved: Bytes) -> Pace {
        let begun = Papers::read(&saved).and_then(|(papers, state)| {
            self.commons.accounts.borrow_mut().write_off(&self.papers.calls);
            (self.papers, self.state, self.phase) = (papers, State::Here(state), Phase::Restoring);
            self.begin_arriving(cx)
        });
        begun.unwrap_or_else(|why| self.finish_restoring(cx, Err(why)));
        Pace::Later
    }

    fn freeze(&mut self, cx: &mut Context) -> Pace {
        self.begin_saving(cx);
        Pace::Later
    }

    fn save(&self, into: &mut Vec<u8>) -> Result<(), String> {
        driftline_codec::append(&self.papers, into).map_err(|error| error.to_string())?;
        if let State::Here(state) = &self.state {
            into.extend_from_slice(state);
        }
        Ok(())
    }

    fn is_fetched(&self) -> bool {
        matches!(self.state, State::Leaving(..))
    }

    fn fetched(&mut self, cx: &mut Context, ticket: Ticket, tunnel: std::os::fd::OwnedFd) {
        if let State::Leaving(outflow, _) = &mut self.state {
            outflow.on_fetched(cx, ticket, tunnel);
        }
    }

    fn thawed(&mut self, cx: &mut Context) {
        self.go_on(cx);
    }

    fn departed(&mut self) {
        self.wire.iter_mut().for_each(|wire| wire.send_last(Kind::Departed, Bytes::new()));
    }

    fn prepare(&mut self, cx: &mut Context) -> Pace {
        if !self.is_arriving() {
            let payer = cx.tenants.users.account_of(cx.owner);
            let place = self.commons.accounts.borrow_mut().keep_place(cx.owner.uid, payer);
            cx.restored(place.map(|it| self.birth = Some(it)));
            return Pace::Later;
        }
        self.begin_arriving(cx).unwrap_or_else(|why| self.finish_restoring(cx, Err(why)));
        Pace::Later
    }

    fn arrived(&mut self, cx: &mut Context) {
        self.go_on(cx);
    }
}

impl Drop for Guest {
    fn drop(&mut self) {
        // To one that lacks its state, a hang-up would be an error on which it might act.
        if !self.has_its_state() {
            self.child.iter().for_each(Child::kill);
        }
        self.commons.accounts.borrow_mut().write_off(&self.papers.calls);
    }
}

/// How to start `command` as a client that is given so many descriptors.
pub fn launch(command: Command, inherited: usize) -> Launch {
    let (title, calls) = (title(&command), Calls::inheriting(inherited));
    let papers = Papers::new(Some(command), inherited as u64, calls);
    let arguments = driftline_codec::encode(&papers).expect("papers can be encoded").into();
    Launch { kind: CLIENT.to_owned(), command: title, arguments }
}

/// What `ps` shows.
fn title(command: &Command) -> String {
    let program = Path::new(&command.program).file_name().unwrap_or_default();
    let words = [program].into_iter().chain(command.arguments.iter().map(AsRef::as_ref));
    let words: Vec<_> = words.take(TITLE_CHARS_MAX).map(|word| word.to_string_lossy()).collect();
    visible(&words.join(" "), TITLE_CHARS_MAX)
}

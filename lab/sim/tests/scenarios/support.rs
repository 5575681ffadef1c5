//! What many scenarios set up or ask.

pub use driftline_core::*;
pub use driftline_sim::{
    End, Fault, Frames, MS, Machine, Micros, Notice, SECOND, Scenario, Setup, Traffic, frames,
};

/// No error may come later than this after its fault, nor service after a healing.
pub const PROMISED: Micros = 5 * SECOND;
/// Many round trips, and less than any timer that waits for a fault.
pub const PROMPT: Micros = 100 * MS;
/// The longest pause or cut that must cause no error.
pub const BRIEF: Micros = 1500 * MS - 1;
/// Long enough for every reference across a pause or a cut to be lost.
pub const LONG: Micros = 8 * SECOND;

/// A pipe that is held on machine 0 and written from machine 1, with a second reader on the node
/// of its standby and a third elsewhere.
pub struct SharedPipe {
    pub writer: End,
    pub at_holder: End,
    pub at_standby: End,
    pub elsewhere: End,
    pub standby: Machine,
}

pub trait Script {
    /// The newest holder of the only inbox there is.
    fn holder(&self) -> (Machine, InboxView);
    fn mirrors(&self) -> Vec<Machine>;
    /// The first machine that is not one of these.
    fn other_than(&self, taken: &[Machine]) -> Machine;
    fn shared_pipe(&mut self) -> SharedPipe;
    fn listen(&mut self, on: Machine, backlog: u32) -> End;
    fn start_connect(&mut self, on: Machine) -> (ProcessId, CallId);
    fn start_accept(&mut self, listener: End) -> CallId;
    fn start_close(&mut self, end: End) -> CallId;
    fn write_request(&mut self, end: End, len: usize) -> Request;
    fn watch_for_loss(&mut self, end: End) -> CallId;
    fn stop_when_asked_by(&mut self, machine: Machine);
    /// Loses the pings between the two, so that each soon doubts the other.
    fn silence(&mut self, a: Machine, b: Machine);
    fn status(&mut self, end: End) -> Status;
    /// Strikes, lets `span` pass, and heals.
    fn endure(&mut self, fault: Fault, span: Micros);
    /// Lets `span` pass while the machine's main loop keeps falling behind.
    fn run_busy(&mut self, machine: Machine, span: Micros);
    /// The result of a call that must end within `span`.
    fn within(&mut self, span: Micros, call: CallId) -> Result<Reply, CallError>;
    /// The same for a read, which is made again for as long as it is refused for want of a verdict.
    fn persist(&mut self, span: Micros, end: End, read: CallId) -> Result<Reply, CallError>;
    fn assert_waits(&mut self, span: Micros, call: CallId);
}

impl Script for Scenario {
    #[track_caller]
    fn holder(&self) -> (Machine, InboxView) {
        let living = (0..self.machines()).filter(|&machine| self.is_alive(machine));
        let held =
            living.filter_map(|machine| Some((machine, self.node(machine).inboxes().pop()?)));
        held.max_by_key(|(_, inbox)| (inbox.term, inbox.epoch)).expect("no node holds an inbox")
    }

    #[track_caller]
    fn mirrors(&self) -> Vec<Machine> {
        let mirrors = self.holder().1.mirrors;
        (0..self.machines()).filter(|&machine| mirrors.contains(&self.node(machine).id())).collect()
    }

    fn other_than(&self, taken: &[Machine]) -> Machine {
        (0..self.machines()).find(|machine| !taken.contains(machine)).expect("too few machines")
    }

    fn shared_pipe(&mut self) -> SharedPipe {
        let (writer, at_holder) = self.pipe(1, 0);
        let at_standby = self.share(at_holder, 0);
        let [standby] = self.mirrors()[..] else { panic!("not one standby") };
        assert_ne!(standby, 1, "the standby is on the writer's node");
        assert_eq!(self.move_to(at_standby.process, standby), MoveOutcome::Completed);
        let elsewhere = self.share(at_holder, self.other_than(&[0, 1, standby]));
        self.run(2 * SECOND);
        SharedPipe { writer, at_holder, at_standby, elsewhere, standby }
    }

    fn listen(&mut self, on: Machine, backlog: u32) -> End {
        self.open(on, Request::Listen { name: "web".into(), framing: Framing::Bytes, backlog })
    }

    fn start_connect(&mut self, on: Machine) -> (ProcessId, CallId) {
        let process = self.spawn(on);
        (process, self.start(process, Request::Connect { name: "web".into() }))
    }

    fn start_accept(&mut self, listener: End) -> CallId {
        self.start(listener.process, Request::Accept(listener.descriptor))
    }

    fn start_close(&mut self, end: End) -> CallId {
        self.start(end.process, Request::Close(end.descriptor))
    }

    fn write_request(&mut self, end: End, len: usize) -> Request {
        Request::Write { to: end.descriptor, data: self.payload(len), pass: vec![], chained: false }
    }

    #[track_caller]
    fn stop_when_asked_by(&mut self, machine: Machine) {
        self.next("a question", |notice| *notice == Notice::Proposed(machine));
    }

    fn silence(&mut self, a: Machine, b: Machine) {
        for kind in ["ping", "pong"] {
            self.lose(frames(kind).from(a).to(b));
            self.lose(frames(kind).from(b).to(a));
        }
    }

    fn watch_for_loss(&mut self, end: End) -> CallId {
        self.start(end.process, Request::Wait(vec![(end.descriptor, Interest::Loss)]))
    }

    #[track_caller]
    fn status(&mut self, end: End) -> Status {
        let reply = self.call(end.process, Request::Status(end.descriptor));
        let Ok(Reply::Status(status)) = reply else { panic!("no status: {reply:?}") };
        status
    }

    #[track_caller]
    fn endure(&mut self, fault: Fault, span: Micros) {
        let fault = self.strike(fault);
        self.run(span);
        self.heal(fault);
    }

    #[track_caller]
    fn run_busy(&mut self, machine: Machine, span: Micros) {
        self.endure(Fault::Starve(machine, 300 * MS), span);
    }

    #[track_caller]
    fn within(&mut self, span: Micros, call: CallId) -> Result<Reply, CallError> {
        let limit = self.now() + span;
        while self.poll(call).is_none() {
            assert!(self.step(limit), "{call:?} did not end within {span} us");
        }
        self.result(call)
    }

    #[track_caller]
    fn persist(&mut self, span: Micros, end: End, mut read: CallId) -> Result<Reply, CallError> {
        let limit = self.now() + span;
        loop {
            let result = self.within(limit - self.now(), read);
            if result != Err(CallError::ArbiterUnavailable) || self.now() + PROMPT >= limit {
                return result;
            }
            self.run(PROMPT);
            read = self.start_read(end, 64);
        }
    }

    #[track_caller]
    fn assert_waits(&mut self, span: Micros, call: CallId) {
        self.run(span);
        assert_eq!(self.poll(call), None, "{call:?} ended too soon");
    }
}

/// A world in which any report of a loss fails the run, whatever faults strike.
pub fn lossless(machines: usize) -> Scenario {
    Scenario::with(Setup { lossless: true, ..Setup::plain(machines) })
}

pub fn limited(machines: usize, limits: Limits) -> Scenario {
    Scenario::with(Setup { limits, ..Setup::plain(machines) })
}

/// Cuts a machine off from every other, but not from the arbiter.
pub fn isolation(machine: Machine, machines: usize) -> Fault {
    division(&[machine], machines)
}

/// Cuts these machines off from the rest, with no way round, but not from the arbiter.
pub fn division(side: &[Machine], machines: usize) -> Fault {
    let to = (0..machines).filter(|other| !side.contains(other)).collect();
    Fault::Cut { from: side.to_vec(), to, one_way: false, traffic: Traffic::All }
}

/// Every frame from one machine to another. While they are held, its core seems silent there,
/// though its node is in touch.
pub fn all_frames(from: Machine, to: Machine) -> Frames {
    frames(Frames::ANY).from(from).to(to)
}

/// How many bytes a read returned.
#[track_caller]
pub fn bytes(result: Result<Reply, CallError>) -> usize {
    let Ok(Reply::Data { chunks, .. }) = result else { panic!("no data: {result:?}") };
    chunks.iter().map(|chunk| chunk.len()).sum()
}

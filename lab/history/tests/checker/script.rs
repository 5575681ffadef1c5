//! Writes histories by hand, a call to a line.

use driftline_history::*;

pub const MS: Nanos = 1_000_000;
pub const RECORD_BYTES: u32 = 64;

/// One process's descriptor.
#[derive(Clone, Copy)]
pub struct End {
    pub process: ProcessId,
    pub descriptor: Descriptor,
    pub endpoint: Endpoint,
}

/// A call in progress.
#[derive(Clone, Copy)]
pub struct Pending(ProcessId, u64);

#[derive(Default)]
pub struct Script {
    pub events: Vec<Event>,
    pub now: Nanos,
    nodes: Vec<Node>,
    serial: u64,
}

/// The history passes as `write` makes it with `false`, and breaks `broken` with `true`.
#[track_caller]
pub fn planted(broken: Broken, write: impl Fn(&mut Script, bool)) {
    passes(|script| write(script, false));
    fails(broken, |script| write(script, true));
}

#[track_caller]
pub fn passes(write: impl FnOnce(&mut Script)) -> Report {
    let (report, listing) = run(write);
    assert_eq!(report.violation_count, 0, "{listing}");
    report
}

/// The history passes, but only by this limit.
#[track_caller]
pub fn excused(limit: char, write: impl FnOnce(&mut Script)) {
    assert_eq!(Vec::from_iter(passes(write).excused_by_limit.into_keys()), [limit]);
}

/// The history breaks a promise, and only in the way of this known failure.
#[track_caller]
pub fn known(name: &str, write: impl FnOnce(&mut Script)) {
    let (report, listing) = run(write);
    assert_eq!(report.by_known_failure.get(name), Some(&report.violation_count), "{listing}");
}

/// The history breaks `broken` in a way that is no known failure.
#[track_caller]
pub fn fails_anew(broken: Broken, write: impl FnOnce(&mut Script)) {
    let (report, listing) = run(write);
    assert!(report.unknown_violations().any(|it| it.broken == broken), "{listing}");
}

#[track_caller]
pub fn fails(broken: Broken, write: impl FnOnce(&mut Script)) {
    let (report, listing) = run(write);
    let kinds: Vec<_> = report.violations.iter().map(|violation| violation.broken).collect();
    assert!(kinds.contains(&broken) && !kinds.contains(&Broken::Malformed), "{listing}");
}

pub fn run(write: impl FnOnce(&mut Script)) -> (Report, String) {
    let mut script = Script { now: 100_000 * MS, ..Script::default() };
    write(&mut script);
    script.note(What::Finished { drained: false });
    let report = check(&script.events);
    let events = script.events.iter().map(|event| format!("{event}\n"));
    let listing = events.chain(report.violations.iter().map(|v| format!("{v}\n"))).collect();
    (report, listing)
}

pub fn only(nodes: &[u32]) -> Nodes {
    Nodes::Only(nodes.iter().map(|&node| Node(node)).collect())
}

pub fn cut(from: u32, to: u32) -> Fault {
    Fault::Cut { from: only(&[from]), to: only(&[to]), one_way: false }
}

pub fn isolate(node: u32) -> Fault {
    Fault::Cut { from: only(&[node]), to: Nodes::All, one_way: false }
}

pub fn data(pieces: &[Piece]) -> Result<Reply, Failure> {
    let len = pieces.iter().map(|piece| piece.len).sum();
    Ok(Reply::Data { len, pieces: pieces.to_vec(), passed: Vec::new() })
}

pub fn part(record: Record, from: u32, to: u32) -> Piece {
    Piece { record: record.id, left: record.len - from, len: to - from }
}

impl End {
    pub fn stream(self) -> StreamId {
        let Endpoint::Stream { reads, writes } = self.endpoint else { panic!("not a stream") };
        reads.or(writes).unwrap()
    }

    pub fn opened(self) -> Opened {
        Opened { descriptor: self.descriptor, endpoint: self.endpoint }
    }
}

impl Script {
    pub fn wait(&mut self, milliseconds: u64) {
        self.now += milliseconds * MS;
    }

    pub fn number(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    pub fn on(&mut self, node: Node, what: What) {
        self.now += 1_000;
        self.events.push(Event { at: self.now, node, what });
    }

    pub fn note(&mut self, what: What) {
        self.on(Node::OUTSIDE, what);
    }

    pub fn process(&mut self, node: u32) -> ProcessId {
        self.nodes.push(Node(node));
        ProcessId(self.nodes.len() as u64 - 1)
    }

    pub fn place(&mut self, process: ProcessId) -> &mut Node {
        &mut self.nodes[process.0 as usize]
    }

    pub fn begin(&mut self, process: ProcessId, request: Request) -> Pending {
        self.begin_timed(process, request, None)
    }

    pub fn begin_timed(
        &mut self,
        process: ProcessId,
        request: Request,
        timeout: Option<Nanos>,
    ) -> Pending {
        let (call, node) = (self.number(), *self.place(process));
        self.on(node, What::Call { process, call, request, timeout });
        Pending(process, call)
    }

    /// A call that does not block, and finds nothing.
    pub fn poll(&mut self, process: ProcessId, request: Request) {
        let pending = self.begin_timed(process, request, Some(0));
        self.end(pending, Err(Failure::WouldBlock));
    }

    pub fn end(&mut self, Pending(process, call): Pending, result: Result<Reply, Failure>) {
        let node = *self.place(process);
        self.on(node, What::Return { process, call, result });
    }

    pub fn cancel(&mut self, Pending(process, call): Pending) {
        self.note(What::Cancel { process, call });
    }

    pub fn call(&mut self, process: ProcessId, request: Request, result: Result<Reply, Failure>) {
        let pending = self.begin(process, request);
        self.end(pending, result);
    }

    pub fn new_end(&mut self, process: ProcessId, endpoint: Endpoint) -> End {
        End { process, descriptor: Descriptor(self.number()), endpoint }
    }

    /// The two ends of a new socket.
    pub fn socket(&mut self) -> [Endpoint; 2] {
        let [a, b] = [(); 2].map(|()| Some(StreamId(self.number())));
        [Endpoint::Stream { reads: a, writes: b }, Endpoint::Stream { reads: b, writes: a }]
    }

    /// A pipe from a process on one node to a process on another.
    pub fn pipe(&mut self, from: u32, to: u32) -> (End, End) {
        let stream = Some(StreamId(self.number()));
        let reads = Endpoint::Stream { reads: stream, writes: None };
        self.pair(
            Request::Pipe,
            [Endpoint::Stream { reads: None, writes: stream }, reads],
            from,
            to,
        )
    }

    pub fn socket_pair(&mut self, messages: bool, from: u32, to: u32) -> (End, End) {
        let ends = self.socket();
        self.pair(Request::SocketPair { messages }, ends, from, to)
    }

    fn pair(&mut self, request: Request, ends: [Endpoint; 2], from: u32, to: u32) -> (End, End) {
        let process = self.process(from);
        let [near, far] = ends.map(|endpoint| self.new_end(process, endpoint));
        self.call(process, request, Ok(Reply::Pair(far.opened(), near.opened())));
        (near, self.hand_to(far, to))
    }

    /// A new process on `node` that shares the endpoint.
    pub fn share(&mut self, end: End, node: u32) -> End {
        let copy = self.new_end(end.process, end.endpoint);
        self.call(
            end.process,
            Request::Duplicate(end.descriptor),
            Ok(Reply::Opened(copy.opened())),
        );
        self.hand_to(copy, node)
    }

    pub fn hand_to(&mut self, end: End, node: u32) -> End {
        let here = self.place(end.process).0;
        let child = self.process(here);
        self.call(
            end.process,
            Request::Spawn { give: vec![end.descriptor] },
            Ok(Reply::Spawned(child)),
        );
        if node != here {
            self.migrate(child, node);
        }
        self.wait(20_000);
        End { process: child, descriptor: Descriptor(0), ..end }
    }

    /// Says that the cluster has these nodes, each in a zone of its own.
    pub fn cluster(&mut self, nodes: u32) {
        (0..nodes).for_each(|node| self.note(What::Zone(Node(node), node)));
    }

    pub fn took(&mut self, node: u32, role: Role) {
        self.on(Node(node), What::Placement(Placement::Took(role)));
    }

    /// Says where the stream's two copies are.
    pub fn copies(&mut self, end: End, holder: u32, standby: u32) {
        self.took(holder, Role::Holder(end.stream()));
        self.took(standby, Role::Standby(end.stream()));
    }

    /// Crashes a node that nothing depends on every four seconds, for so many seconds.
    pub fn crash_bystanders(&mut self, seconds: u32) {
        for turn in 0..seconds / 4 {
            self.suffer(Fault::Crash(Node(20 + turn % 8)), 2_000);
            self.wait(2_000);
        }
    }

    pub fn record(&mut self) -> Record {
        Record { id: RecordId(self.number()), len: RECORD_BYTES }
    }

    pub fn begin_write(&mut self, end: End, record: Record, pass: &[End]) -> Pending {
        let pass = pass.iter().map(|end| end.descriptor).collect();
        self.begin(
            end.process,
            Request::Write { to: end.descriptor, record, pass, due: self.now, tag: 0 },
        )
    }

    pub fn try_write(&mut self, end: End, failure: Option<Failure>) -> Record {
        let record = self.record();
        let pending = self.begin_write(end, record, &[]);
        self.end(pending, failure.map_or(Ok(Reply::Saved { redirects: 0 }), Err));
        record
    }

    pub fn write(&mut self, end: End) -> Record {
        self.try_write(end, None)
    }

    pub fn begin_read(&mut self, end: End) -> Pending {
        self.begin(end.process, Request::Read { from: end.descriptor, max: 2 * RECORD_BYTES })
    }

    pub fn gets(&mut self, end: End, result: Result<Reply, Failure>) {
        let pending = self.begin_read(end);
        self.end(pending, result);
    }

    pub fn read(&mut self, end: End, records: &[Record]) {
        records.iter().for_each(|record| self.gets(end, data(&[record.whole()])));
    }

    pub fn status(&mut self, end: End, status: Status) {
        self.call(end.process, Request::Status(end.descriptor), Ok(Reply::Status(status)));
    }

    pub fn close(&mut self, end: End) {
        self.call(end.process, Request::Close(end.descriptor), Ok(Reply::Done));
    }

    pub fn strike(&mut self, fault: Fault) -> u32 {
        let id = self.number() as u32;
        self.note(What::Struck { id, fault, began: self.now });
        id
    }

    pub fn crash(&mut self, node: u32) -> u32 {
        self.strike(Fault::Crash(Node(node)))
    }

    pub fn heal(&mut self, id: u32) {
        self.note(What::Healed { id, began: self.now });
    }

    pub fn suffer(&mut self, fault: Fault, milliseconds: u64) {
        let id = self.strike(fault);
        self.wait(milliseconds);
        self.heal(id);
    }

    pub fn migrate(&mut self, process: ProcessId, to: u32) {
        let moving = self.seal(process, to);
        moving.on_target(self, MoveStep::Prepared);
        moving.on_source(self, MoveStep::Committed);
        moving.run(self, STATE);
        moving.end(self, MoveOutcome::Completed);
    }

    pub fn ask(&mut self, process: ProcessId, to: u32) -> Move {
        let (id, source, target) = (MoveId(self.number()), *self.place(process), Node(to));
        self.on(source, What::MoveAsked { process, tag: id.0, target, due: self.now });
        Move { process, id, source, target }
    }

    pub fn seal(&mut self, process: ProcessId, to: u32) -> Move {
        let moving = self.ask(process, to);
        moving.on_source(self, MoveStep::Begun { target: moving.target });
        moving.on_source(self, MoveStep::Frozen { state: STATE });
        moving.on_source(self, MoveStep::Sealed { buffered: 0 });
        moving
    }
}

pub const STATE: u64 = 7;

#[derive(Clone, Copy)]
pub struct Move {
    process: ProcessId,
    id: MoveId,
    source: Node,
    target: Node,
}

impl Move {
    pub fn on_source(self, script: &mut Script, step: MoveStep) {
        script.on(self.source, What::MoveStep { process: self.process, id: self.id, step });
    }

    pub fn on_target(self, script: &mut Script, step: MoveStep) {
        script.on(self.target, What::MoveStep { process: self.process, id: self.id, step });
    }

    pub fn run(self, script: &mut Script, state: u64) {
        self.on_target(script, MoveStep::Running { state });
        *script.place(self.process) = self.target;
    }

    pub fn end(self, script: &mut Script, outcome: MoveOutcome) {
        script.on(self.source, What::MoveEnded { process: self.process, tag: self.id.0, outcome });
    }
}

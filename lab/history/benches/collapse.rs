//! How long the verdict takes on a run of the full peak's size in which everything went wrong.
//!
//! There are 2,000 nodes, 400,000 pipes between them, a pipe with 200 sharers at each end and a
//! listener with 1,000. Thousands of faults strike, waits last seconds, and millions of calls fail.

use std::path::PathBuf;
use std::time::Instant;

use driftline_history::*;

const NODES: u32 = 2_000;
const PIPES: u32 = 400_000;
const ROUNDS: u32 = 16;
const SECOND: Nanos = 1_000_000_000;

struct Run {
    /// The last is the harness's.
    logs: Vec<Recorder>,
    now: Nanos,
    serial: u64,
}

#[derive(Clone, Copy)]
struct End {
    process: ProcessId,
    node: u32,
    descriptor: Descriptor,
}

fn main() {
    let dir = tempfile::tempdir().unwrap();
    let paths: Vec<PathBuf> = (0..=NODES).map(|node| dir.path().join(node.to_string())).collect();
    let node = |index| if index == NODES { Node::OUTSIDE } else { Node(index) };
    let logs = (0..).zip(&paths).map(|(index, path)| Recorder::create(path, node(index)).unwrap());
    Run { logs: logs.collect(), now: SECOND, serial: 0 }.collapse();
    let started = Instant::now();
    let report = check_files(&paths).unwrap();
    println!("{} events, violations by promise {:?}", report.events, report.by_promise);
    println!("checked in {:.1?} on {} threads", started.elapsed(), rayon::current_num_threads());
    assert!(report.violation_count > 1_000_000 && !report.by_promise.contains_key(&0));
}

impl Run {
    fn collapse(mut self) {
        (0..NODES).for_each(|node| self.note(NODES, What::Zone(Node(node), node % 3)));
        let pipes: Vec<_> =
            (0..PIPES).map(|at| self.pipe(at % NODES, (at * 7 + at / NODES + 1) % NODES)).collect();
        let (writer, reader, stream) = self.pipe(0, 1);
        self.note(2, What::Placement(Placement::Took(Role::Standby(stream))));
        let ends = |reads, writes| Endpoint::Stream { reads, writes };
        let sharing: Vec<_> = (0..200)
            .map(|at| {
                (
                    self.share(writer, ends(None, Some(stream)), at + 200),
                    self.share(reader, ends(Some(stream), None), at + 400),
                )
            })
            .collect();
        let (first, listener) = (self.process(0), Endpoint::Listener(ListenerId(0)));
        let listen = Request::Listen { name: "web".into(), messages: false };
        self.call(
            first,
            listen,
            Ok(Reply::Opened(Opened { descriptor: first.descriptor, endpoint: listener })),
        );
        for node in 0..1_000 {
            let sharer = self.share(first, listener, node);
            self.begin(sharer, Request::Accept(sharer.descriptor));
        }
        let private = pipes.iter().map(|&(writer, reader, _)| (writer, reader));
        let all: Vec<_> = private.chain(sharing.iter().copied().cycle().take(40_000)).collect();
        for round in 0..ROUNDS {
            self.round(round, &all);
        }
        (1_000..NODES).for_each(|node| _ = self.strike(Fault::Crash(Node(node))));
        self.now += 20 * SECOND;
        self.note(NODES, What::Finished { drained: true });
    }

    /// Every call of a round waits for its end, six seconds later.
    fn round(&mut self, round: u32, pipes: &[(End, End)]) {
        let mut begin = |&(writer, reader): &(End, End)| {
            let record = Record { id: RecordId(self.number()), len: 64 };
            let write = Request::Write {
                to: writer.descriptor,
                record,
                pass: vec![],
                due: self.now,
                tag: 0,
            };
            (
                record,
                self.begin(writer, write),
                self.begin(reader, Request::Read { from: reader.descriptor, max: 64 }),
            )
        };
        let calls: Vec<_> = pipes.iter().map(&mut begin).collect();
        let callers: Vec<_> = (0..10_000).map(|at| self.process(at % NODES)).collect();
        let connects: Vec<_> = callers
            .iter()
            .map(|&it| self.begin(it, Request::Connect { name: "web".into() }))
            .collect();
        let side: Vec<_> = (0..300).map(|at| Node((round * 300 + at) % NODES)).collect();
        let cut =
            Fault::Cut { from: Nodes::Only(side.clone()), to: Nodes::AllBut(side), one_way: false };
        let pauses = (0..150).map(|at| Fault::Pause(Node((round * 150 + at) * 13 % NODES)));
        let faults: Vec<_> = pauses.chain([cut]).map(|fault| self.strike(fault)).collect();
        self.now += SECOND / 2;
        faults.into_iter().for_each(|id| self.note(NODES, What::Healed { id, began: self.now }));
        for _ in 0..12 {
            let since = self.now;
            self.now += SECOND / 2;
            (0..NODES / 4)
                .for_each(|node| self.note(node, What::Overloaded { node: Node(node), since }));
        }
        for (at, (&(writer, reader), (record, write, read))) in pipes.iter().zip(calls).enumerate()
        {
            let data = Reply::Data { len: 64, pieces: vec![record.whole()], passed: vec![] };
            let (written, got) = match at % 4 {
                0 if round >= ROUNDS / 2 => (Err(Failure::Lost), Err(Failure::Lost)),
                1 => (Err(Failure::Overloaded), Err(Failure::TimedOut)),
                _ => (Ok(Reply::Saved { redirects: 0 }), Ok(data)),
            };
            self.end(writer, write, written);
            self.end(reader, read, got);
        }
        for (caller, call) in callers.into_iter().zip(connects) {
            self.end(caller, call, Err(Failure::ConnectionRefused));
        }
    }

    fn pipe(&mut self, from: u32, to: u32) -> (End, End, StreamId) {
        let (writer, stream) = (self.process(from), StreamId(self.number()));
        let end = |descriptor, reads, writes| Opened {
            descriptor: Descriptor(descriptor),
            endpoint: Endpoint::Stream { reads, writes },
        };
        self.call(
            writer,
            Request::Pipe,
            Ok(Reply::Pair(end(1, Some(stream), None), end(0, None, Some(stream)))),
        );
        let reader = self.hand_over(writer, Descriptor(1), to);
        self.note(to, What::Placement(Placement::Took(Role::Holder(stream))));
        (writer, reader, stream)
    }

    fn share(&mut self, end: End, endpoint: Endpoint, to: u32) -> End {
        let descriptor = Descriptor(self.number());
        self.call(
            end,
            Request::Duplicate(end.descriptor),
            Ok(Reply::Opened(Opened { descriptor, endpoint })),
        );
        self.hand_over(end, descriptor, to)
    }

    fn hand_over(&mut self, parent: End, given: Descriptor, to: u32) -> End {
        let (child, id) = (self.process(to), MoveId(self.number()));
        self.call(parent, Request::Spawn { give: vec![given] }, Ok(Reply::Spawned(child.process)));
        for (node, step) in [
            (parent.node, MoveStep::Begun { target: Node(to) }),
            (parent.node, MoveStep::Frozen { state: 0 }),
            (parent.node, MoveStep::Sealed { buffered: 0 }),
            (to, MoveStep::Running { state: 0 }),
        ] {
            self.note(node, What::MoveStep { process: child.process, id, step });
        }
        child
    }

    fn process(&mut self, node: u32) -> End {
        End { process: ProcessId(self.number()), node, descriptor: Descriptor(0) }
    }

    fn call(&mut self, end: End, request: Request, result: Result<Reply, Failure>) {
        let call = self.begin(end, request);
        self.end(end, call, result);
    }

    fn begin(&mut self, End { process, node, .. }: End, request: Request) -> u64 {
        let call = self.number();
        self.note(node, What::Call { process, call, request, timeout: None });
        call
    }

    fn end(&mut self, End { process, node, .. }: End, call: u64, result: Result<Reply, Failure>) {
        self.note(node, What::Return { process, call, result });
    }

    fn strike(&mut self, fault: Fault) -> u32 {
        let id = self.number() as u32;
        self.note(NODES, What::Struck { id, fault, began: self.now });
        id
    }

    fn note(&mut self, node: u32, what: What) {
        self.now += 100;
        self.logs[node as usize].record_at(self.now, &what);
    }

    fn number(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }
}

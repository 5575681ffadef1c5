//! How fast records are made and verified, and events recorded and checked.
//!
//! `cargo bench -p driftline-history` uses the size of the full peak: 400,000 pipes, 2,000 logs
//! and 13.5 million writes.

use std::hint::black_box;
use std::path::PathBuf;
use std::time::Instant;

use driftline_history::*;

const NODES: u64 = 2_000;
const PIPES: u64 = 400_000;
const WRITES: u64 = 13_500_000;

fn main() {
    records();
    let dir = tempfile::tempdir().unwrap();
    let paths: Vec<PathBuf> = (0..NODES).map(|node| dir.path().join(node.to_string())).collect();
    let started = Instant::now();
    record_load(&paths);
    let recording = started.elapsed();
    let report = check_files(&paths).unwrap();
    assert_eq!((report.violations, report.writes.len() as u64), (Vec::new(), WRITES));
    let bytes: u64 = paths.iter().map(|path| path.metadata().unwrap().len()).sum();
    println!("{} events, {} bytes each", report.events, bytes / report.events);
    println!("recorded at {} ns each", recording.as_nanos() / u128::from(report.events));
    println!("checked in {:.1?}", started.elapsed() - recording);
}

fn records() {
    const ROUNDS: u64 = 50_000;
    let (records, mut bytes) = (Records::new(1), vec![0; 65_536]);
    let rate = |since: Instant| (ROUNDS * 65_536) as f64 / since.elapsed().as_nanos() as f64;
    let started = Instant::now();
    (0..ROUNDS).for_each(|id| records.fill(RecordId(id), black_box(&mut bytes)));
    println!("records made at {:.1} GB/s", rate(started));
    let started = Instant::now();
    for _ in 0..ROUNDS {
        Parser::default().feed(records, black_box(&bytes), black_box(&mut Vec::new()), drop);
    }
    println!("records verified at {:.1} GB/s", rate(started));
}

fn record_load(paths: &[PathBuf]) {
    let create = |(node, path): (u32, &PathBuf)| Recorder::create(path, Node(node)).unwrap();
    let mut recorders: Vec<Recorder> = (0..).zip(paths).map(create).collect();
    let mut call = |pipe: u64, request, reply| {
        let recorder = &mut recorders[(pipe % NODES) as usize];
        let process = ProcessId::of(u64::MAX - pipe % NODES, pipe);
        recorder.record(&What::Call { process, call: 1_000, request, timeout: None });
        recorder.record(&What::Return { process, call: 1_000, result: Ok(reply) });
    };
    let (from, to) = (Descriptor(0), Descriptor(1));
    for pipe in 0..PIPES {
        let end = |descriptor, reads, writes| Opened {
            descriptor,
            endpoint: Endpoint::Stream { reads, writes },
        };
        let stream = Some(StreamId(pipe));
        call(pipe, Request::Pipe, Reply::Pair(end(from, stream, None), end(to, None, stream)));
    }
    for id in 0..WRITES {
        let (pipe, record) = (id * 7_919 % PIPES, Record { id: RecordId(id), len: 4_096 });
        let write = Request::Write { to, record, pass: Vec::new(), due: now(), tag: 0 };
        call(pipe, write, Reply::Saved { redirects: 0 });
        let data =
            Reply::Data { len: record.len, pieces: vec![record.whole()], passed: Vec::new() };
        call(pipe, Request::Read { from, max: 65_536 }, data);
    }
    recorders[0].record(&What::Finished { drained: false });
}

//! Past its limits a node delays or refuses whole, stays within its memory, and recovers by itself.

use std::os::unix::process::ExitStatusExt;
use std::thread::sleep;
use std::time::{Duration, Instant};

use driftline_core::{Request as Call, WRITE_BYTES_MAX};
use driftline_mesh::DEADLINE;
use driftline_node::Config;
use driftline_node::control::{Client, ClientError, Incoming, Refusal, Request};

use crate::cluster::{Cluster, End, PATIENCE, eventually};
use crate::programs::{Command, Role};
use crate::streams::{assert_all_arrives, flowing};

const BUDGET: u64 = Config::BUDGET_BYTES_MIN;
/// Besides the budget: the core's reserve, and frames being encoded, reassembled and decoded.
const HEAP_MAX: u64 = 4 * BUDGET;
const HEAP_IDLE_MAX: u64 = 4 << 20;

/// `callers_bytes` are the buffers of blocked writers, which here share a heap with their node.
fn assert_bounded_and_recovered(cluster: &Cluster, node: usize, callers_bytes: u64) {
    let heap = cluster.nodes[node].heap;
    println!("n{node} peaked at {} MiB", heap.peak() >> 20);
    assert!(heap.peak() < HEAP_MAX + callers_bytes);
    eventually("the memory to be freed", || (heap.now() < HEAP_IDLE_MAX).then_some(()));
}

/// Writers offer many times the budget to readers that do not read; then the readers wake.
fn flood(cluster: &mut Cluster, size: usize, pairs: impl Iterator<Item = (usize, usize)>) {
    let stalled = Role::Sink { stalled: true };
    let idle: Vec<(End, End, usize)> = pairs
        .map(|(from, to)| {
            let (writer, sink) = cluster.pipe((Role::Puppet, from), (stalled, to));
            (writer, sink, from)
        })
        .collect();
    let spawn = |(writer, sink, from)| (cluster.spawn(writer, Role::Source { size }, from), sink);
    let streams: Vec<_> = idle.into_iter().map(spawn).collect();
    // Long enough to be taken for dead, if waiting counted as silence.
    sleep(DEADLINE + Duration::from_secs(1));

    for (source, sink) in &streams {
        cluster.command(source.0, &Command::Finish);
        cluster.command(sink.0, &Command::Finish);
    }
    for (source, sink) in streams {
        let written = cluster.outcome(source).unwrap();
        assert_eq!(cluster.outcome(sink), Ok(written));
    }
}

#[test]
fn many_nodes_send_one_the_largest_writes() {
    let mut cluster = Cluster::with_budget(25, BUDGET);
    flood(&mut cluster, WRITE_BYTES_MAX, (0..72).map(|index| (1 + index % 24, 0)));
    assert_bounded_and_recovered(&cluster, 0, 0);
}

#[test]
fn one_node_offers_more_than_it_can_hold() {
    // Its readers' nodes have room for it all, but what they take stays in its outboxes too.
    let mut cluster = Cluster::with_budget(13, BUDGET);
    flood(&mut cluster, 1 << 20, (0..130).map(|index| (0, index % 13)));
    assert_bounded_and_recovered(&cluster, 0, 130 << 20);
    (1..13).for_each(|node| assert_bounded_and_recovered(&cluster, node, 0));
}

#[test]
fn a_link_that_breaks_under_a_flood_comes_back() {
    let mut cluster = Cluster::with_budget(2, BUDGET);
    // After each break, all of these writes are queued again at once.
    let streams: Vec<_> = (0..20).map(|_| flowing(&mut cluster, WRITE_BYTES_MAX, 0, 1)).collect();
    for _ in 0..5 {
        eventually("a link", || (cluster.usage(0).links.channels.open > 0).then_some(()));
        crate::links::break_link(&cluster, 0, 1);
        sleep(Duration::from_millis(200));
    }
    for stream in streams {
        assert_all_arrives(&mut cluster, stream);
    }
}

#[test]
fn a_busy_node_is_not_taken_for_dead() {
    let mut cluster = Cluster::start(3);
    let (writer, reader) = cluster.pipe((Role::Puppet, 0), (Role::Puppet, 1));
    let bulk = [(2, 0), (0, 2)].map(|(from, to)| flowing(&mut cluster, 1 << 20, from, to));
    // One round of these takes longer than the deadline.
    let mut client = Client::connect(&cluster.config(0).control).unwrap();
    let until = Instant::now() + 2 * DEADLINE;
    for _ in 0..1000 {
        client.send(Request::Launch(Role::Hog.launch()));
    }
    while Instant::now() < until {
        client.wait(Duration::from_millis(100)).unwrap();
    }

    cluster.write(writer, b"still here").unwrap();
    assert_eq!(cluster.read(reader, 100).unwrap(), b"still here");
    for stream in bulk {
        assert_all_arrives(&mut cluster, stream);
    }
    assert_eq!(cluster.usage(0).links.resets, 0);
}

/// Its heartbeats would otherwise keep its peers waiting for ever.
#[test]
fn a_node_whose_main_loop_hangs_aborts() {
    const IS_THE_VICTIM: &str = "DRIFTLINE_TEST_HANG";
    if std::env::var_os(IS_THE_VICTIM).is_some() {
        let cluster = Cluster::start(1);
        let mut client = Client::connect(&cluster.config(0).control).unwrap();
        client.call(Request::Launch(Role::Hang.launch()), PATIENCE / 2).ok();
        sleep(PATIENCE / 2);
        std::process::exit(0);
    }
    let directory = tempfile::tempdir().unwrap();
    let mut victim = std::process::Command::new(std::env::current_exe().unwrap());
    victim.arg("a_node_whose_main_loop_hangs_aborts").env(IS_THE_VICTIM, "");
    let ended = victim.env("TMPDIR", directory.path()).current_dir(&directory).output().unwrap();
    assert_eq!(ended.status.signal(), Some(libc::SIGABRT), "{ended:?}");
}

#[test]
fn more_moves_than_a_node_has_time_for_wait_their_turn() {
    let mut cluster = Cluster::start(2);
    let stream = flowing(&mut cluster, 100, 0, 1);
    // Together they keep the target busy for longer than the deadline.
    let mut moves: Vec<_> = (0..600).map(|_| (cluster.launch(Role::Sluggard, 0), 1)).collect();
    moves.insert(300, (stream.1.0, 0));
    let mut client = Client::connect(&cluster.config(0).control).unwrap();
    let frozen_at_once = std::thread::spawn(move || {
        let mut most = 0;
        eventually("the node to empty", || {
            let all = client.processes(PATIENCE).unwrap();
            most = most.max(all.iter().filter(|process| process.frozen).count());
            (all.len() < 10).then_some(most)
        })
    });
    cluster.move_all(&moves);
    assert!(frozen_at_once.join().unwrap() < 100);
    assert_all_arrives(&mut cluster, stream);
}

#[test]
fn a_client_that_does_not_read_its_replies_is_made_to_wait() {
    const REQUESTS: usize = 100_000;
    let cluster = Cluster::with_budget(1, BUDGET);
    let mut client = Client::connect(&cluster.config(0).control).unwrap();
    for _ in 0..REQUESTS {
        client.send(Request::Usage);
    }
    for _ in 0..200 {
        client.flush().unwrap();
        sleep(Duration::from_millis(10));
    }
    for _ in 0..REQUESTS {
        assert!(matches!(client.wait(PATIENCE).unwrap(), Some(Incoming::Reply(_, Ok(_)))));
    }
    assert!(cluster.nodes[0].heap.peak() < HEAP_IDLE_MAX);
}

#[test]
fn a_subscriber_that_does_not_read_is_dropped() {
    let mut cluster = Cluster::with_budget(2, BUDGET);
    let mut deaf = Client::connect(&cluster.config(0).control).unwrap();
    deaf.call(Request::Subscribe, PATIENCE).unwrap();
    let (_, reader) = cluster.pipe((Role::Source { size: 1 << 20 }, 1), (Role::Puppet, 0));
    for _ in 0..2 * HEAP_MAX / (1 << 20) {
        cluster.read(reader, 1 << 20).unwrap();
    }
    cluster.call(reader.0, Call::Exit).unwrap();

    assert!(matches!(deaf.call(Request::Info, PATIENCE), Err(ClientError::Lost { .. })));
    assert_bounded_and_recovered(&cluster, 0, 0);
}

#[test]
fn a_full_node_refuses_new_processes_until_one_ends() {
    let mut cluster = Cluster::with_budget(1, BUDGET);
    let first = cluster.puppet(0);
    let launch = Request::Launch(Role::Puppet.launch());
    let refusal = (0..BUDGET / 1024).find_map(|_| cluster.try_ask(0, launch.clone()).err());
    assert!(matches!(refusal, Some(ClientError::Refused(Refusal::Overloaded))));
    cluster.ask(0, Request::Kill(first));
    cluster.ask(0, launch);
    assert!(cluster.nodes[0].heap.peak() < BUDGET);
}

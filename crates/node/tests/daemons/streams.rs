//! Pipes between nodes, while their processes move and die.

use driftline_api::control::Request;
use driftline_core::{CallError, MoveOutcome, Request as Call, WRITE_BYTES_MAX};

use crate::cluster::{Cluster, End, eventually};
use crate::programs::{Command, Role};

pub fn flowing(cluster: &mut Cluster, size: usize, from: usize, to: usize) -> (End, End) {
    cluster.pipe((Role::Source { size }, from), (Role::Sink { stalled: false }, to))
}

pub fn assert_all_arrives(cluster: &mut Cluster, (source, sink): (End, End)) {
    cluster.command(source.0, &Command::Finish);
    let written = cluster.outcome(source).unwrap();
    assert!(written > 0);
    assert_eq!(cluster.outcome(sink), Ok(written));
}

#[test]
fn streams_of_every_size_follow_their_processes() {
    let mut cluster = Cluster::start(4);
    let sizes = [1, 4096, 16_384, 100_000, WRITE_BYTES_MAX];
    let streams = sizes.map(|size| flowing(&mut cluster, size, 0, 1));
    for round in 0..8 {
        for (source, sink) in streams {
            cluster.move_on(source.0);
            if round % 2 == 0 {
                cluster.move_on(sink.0);
            }
        }
    }

    let listed = cluster.processes(0);
    assert_eq!(listed.iter().map(|process| process.moves).collect::<Vec<_>>(), [8; 5]);
    for stream in streams {
        assert_all_arrives(&mut cluster, stream);
    }
    for node in 0..4 {
        assert_eq!(cluster.usage(node).links.resets, 0);
        eventually("everything to be freed", || {
            let usage = cluster.usage(node).core;
            (usage.processes + usage.references + usage.buffered_bytes == 0).then_some(())
        });
    }
}

#[test]
fn a_blocked_read_moves_and_the_node_that_it_left_may_die() {
    let mut cluster = Cluster::start(3);
    let (writer, reader) = cluster.pipe((Role::Puppet, 0), (Role::Puppet, 1));
    let read = cluster.begin(reader.0, &Command::Call(Call::Read { from: reader.1, max: 3 }));
    assert_eq!(cluster.try_move(reader.0, 2), MoveOutcome::Completed);
    cluster.stop(1);

    cluster.write(writer, b"abcdef").unwrap();
    cluster.finish(reader.0, read).unwrap();
    assert_eq!(cluster.read(reader, 100).unwrap(), b"def");
}

#[test]
fn saved_bytes_outlive_their_writers_node_and_its_restart_is_a_stranger() {
    let mut cluster = Cluster::start(3);
    let (writer, reader) = cluster.pipe((Role::Puppet, 0), (Role::Puppet, 1));
    cluster.write(writer, b"saved").unwrap();
    cluster.restart(0);

    assert_eq!(cluster.read(reader, 100).unwrap(), b"saved");
    assert_eq!(cluster.read(reader, 100), Err(CallError::WriterLost));
    assert_eq!(cluster.read(reader, 100).unwrap(), b"");
    let stream = flowing(&mut cluster, 100, 0, 1);
    assert_all_arrives(&mut cluster, stream);
}

#[test]
fn a_killed_reader_is_a_loss_to_its_writer() {
    let mut cluster = Cluster::start(2);
    let (source, sink) = flowing(&mut cluster, 100, 0, 1);
    cluster.ask(1, Request::Kill(sink.0));
    assert!(matches!(cluster.outcome(source), Err(CallError::Lost | CallError::Unknown)));
}

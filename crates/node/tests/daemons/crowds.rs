//! One process with thousands of streams. Work that grew with their square would stop its node for
//! longer than the deadline, and so lose them.

use bytes::Bytes;
use driftline_core::{
    CallId, Descriptor, Framing, Interest, MoveOutcome, ProcessId, Reply, Request as Call,
};

use crate::cluster::{Cluster, End, eventually};
use crate::programs::{Command, Role};

const SOCKETS: u64 = 4_000;

/// On a busy machine so large a seal may be late, and the move refused.
fn insist(cluster: &mut Cluster, process: ProcessId, to: usize) {
    let made = |outcome: &MoveOutcome| !matches!(outcome, MoveOutcome::Refused(_));
    let outcome = eventually("a move", || Some(cluster.try_move(process, to)).filter(made));
    assert_eq!(outcome, MoveOutcome::Completed);
}

#[test]
fn a_server_waits_on_thousands_of_slow_clients_and_moves() {
    let mut cluster = Cluster::start(3);
    let server = cluster.puppet(0);
    let near = || (0..SOCKETS).map(|pair| Descriptor(2 * pair));
    near().for_each(|_| cluster.command(server, &Command::Call(Call::SocketPair(Framing::Bytes))));
    let far = near().map(|it| Descriptor(it.0 + 1)).collect();
    let spawn = Command::Spawn(far, Role::Puppet, cluster.nodes[0].identity.id);
    cluster.command(server, &spawn);
    let clients = cluster.child(server, CallId(SOCKETS)).0;
    insist(&mut cluster, clients, 1);
    for to in near() {
        let data = Bytes::from_static(b"unread");
        let write = Call::Write { to, data, pass: Vec::new(), chained: false };
        cluster.command(server, &Command::Call(write));
    }
    let news = near().flat_map(|it| [(it, Interest::Readable), (it, Interest::Loss)]);
    cluster.command(server, &Command::Call(Call::Wait(news.collect())));

    // Long enough for a sweep.
    std::thread::sleep(std::time::Duration::from_millis(1500));
    insist(&mut cluster, server, 2);
    let last = End(clients, Descriptor(SOCKETS - 1));
    assert_eq!(cluster.read(last, 100).unwrap(), b"unread");
    cluster.write(last, b"hello").unwrap();
    let ready = cluster.finish(server, CallId(2 * SOCKETS + 1));
    assert_eq!(ready, Ok(Reply::Ready(vec![(Descriptor(2 * SOCKETS - 2), Interest::Readable)])));
}

//! Links: crossing dials, breaks, and strangers on a node's port.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use driftline_codec::PROTOCOL_VERSION;
use driftline_core::{Duty, NodeId};
use driftline_mesh::DEADLINE;
use driftline_node::Identity;
use driftline_pki::{Authority, Credentials, server_name};
use rustls::{ClientConnection, StreamOwned};
use socket2::{Domain, Socket, Type};

use crate::cluster::{Cluster, PATIENCE, eventually};
use crate::programs::pattern;
use crate::streams::{assert_all_arrives, flowing};

const HELLO: u8 = 0;
const RELAY: u8 = 4;
const GUEST: NodeId = NodeId(7);

type Tls = StreamOwned<ClientConnection, TcpStream>;

fn connect(address: SocketAddr) -> TcpStream {
    let socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket
}

/// Says hello to node 0, as the node `name` would for its link of that number.
fn hello(cluster: &Cluster, credentials: &Credentials, name: &str, version: u32, link: u32) -> Tls {
    let (socket, rest) = (connect(cluster.nodes[0].identity.address), (0u32, link, None::<NodeId>));
    greet(&cluster.nodes[0].identity, socket, (credentials, name, version), GUEST, (HELLO, rest))
}

/// Sends a greeting of that kind, which has `rest` after its sender and its receiver.
fn greet(
    to: &Identity,
    socket: TcpStream,
    (credentials, name, version): (&Credentials, &str, u32),
    id: NodeId,
    (kind, rest): (u8, impl serde::Serialize),
) -> Tls {
    let config = Arc::new(credentials.client_config().unwrap());
    let client = ClientConnection::new(config, server_name(&to.name).unwrap()).unwrap();
    let mut tls = StreamOwned::new(client, socket);
    let entry = (
        id,
        name,
        "zone",
        to.address,
        [9u8; 32],
        driftline_pki::Certificate::default(),
        Duty::Open,
        DEADLINE,
    );
    let mut body = driftline_codec::encode(&(kind, entry, to.id, rest)).unwrap();
    body[0] = version as u8;
    tls.write_all(&[&(body.len() as u32).to_le_bytes()[..], &body].concat()).ok();
    tls
}

fn is_welcomed(tls: &mut Tls) -> bool {
    let mut answer = [0; 6];
    tls.read_exact(&mut answer).is_ok() && answer[5] == 1
}

/// Has node `a` drop its link to node `b`, and whatever is on its way, without warning. It dials `a` as
/// `b` would for a far later link, and hangs up.
pub fn break_link(cluster: &Cluster, a: usize, b: usize) {
    static LINKS: AtomicU32 = AtomicU32::new(1000);
    let [to, from] = [a, b].map(|node| &cluster.nodes[node].identity);
    let credentials = cluster.authority.issue(&from.name, &[]).unwrap();
    let rest = (0u32, LINKS.fetch_add(1000, Ordering::Relaxed), None::<NodeId>);
    let us = (&credentials, &*from.name, PROTOCOL_VERSION);
    assert!(is_welcomed(&mut greet(to, connect(to.address), us, from.id, (HELLO, rest))));
}

fn assert_dropped(mut connection: impl Read) {
    let timed_out = |error: std::io::Error| error.kind() == std::io::ErrorKind::WouldBlock;
    assert!(!connection.read_to_end(&mut Vec::new()).is_err_and(timed_out));
}

#[test]
fn dials_that_cross_make_one_link_and_no_reset() {
    const NODES: usize = 12;
    let mut cluster = Cluster::start(NODES);
    let pairs = (0..NODES).flat_map(|from| (1..NODES).map(move |gap| (from, (from + gap) % NODES)));
    let moves: Vec<_> = pairs.map(|(from, to)| (cluster.puppet(from), to)).collect();
    cluster.move_all(&moves);
    for node in 0..NODES {
        let links = cluster.usage(node).links;
        assert_eq!((links.open, links.resets, links.rejected), (NODES as u64 - 1, 0, 0));
    }
}

#[test]
fn broken_links_cost_only_time() {
    let mut cluster = Cluster::start(3);
    let streams = [100, 300_000].map(|size| flowing(&mut cluster, size, 0, 1));
    for round in 0..30 {
        let resets = cluster.usage(0).links.resets;
        let has_channel = |cluster: &mut Cluster, node| cluster.usage(node).links.channels.open > 0;
        eventually("a channel", || {
            (0..2).all(|node| has_channel(&mut cluster, node)).then_some(())
        });
        break_link(&cluster, round % 2, 1 - round % 2);
        eventually("a link to break", || (cluster.usage(0).links.resets > resets).then_some(()));
        std::thread::sleep(std::time::Duration::from_millis(round as u64));
    }
    for stream in streams {
        assert_all_arrives(&mut cluster, stream);
    }
}

#[test]
fn strangers_are_dropped_and_disturb_nothing() {
    let mut cluster = Cluster::start(2);
    let stream = flowing(&mut cluster, 1000, 1, 0);
    let address = cluster.nodes[0].identity.address;
    let ours = cluster.authority.issue("guest", &[]).unwrap();
    let theirs = Authority::generate().unwrap().issue("guest", &[]).unwrap();
    let theirs = Credentials { ca_pem: ours.ca_pem.clone(), ..theirs };

    let silent = connect(address);
    let mut garbage = connect(address);
    garbage.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    assert_dropped(garbage);
    assert!(!is_welcomed(&mut hello(&cluster, &theirs, "guest", PROTOCOL_VERSION, 1)));
    assert!(!is_welcomed(&mut hello(&cluster, &ours, "n1", PROTOCOL_VERSION, 1)));
    assert!(!is_welcomed(&mut hello(&cluster, &ours, "guest", PROTOCOL_VERSION + 1, 1)));
    let datagrams = UdpSocket::bind("127.0.0.1:0").unwrap();
    for length in 0..300 {
        datagrams.send_to(&pattern(length as u64, length), address).unwrap();
    }
    assert_dropped(silent);

    let links = cluster.usage(0).links;
    assert_eq!((links.rejected, links.resets), (5, 0));
    assert_all_arrives(&mut cluster, stream);
}

#[test]
fn a_late_hello_is_ignored_a_new_one_replaces_the_link_and_garbage_resets_it() {
    let mut cluster = Cluster::start(1);
    let guest = cluster.authority.issue("guest", &[]).unwrap();
    let mut first = hello(&cluster, &guest, "guest", PROTOCOL_VERSION, 5);
    assert!(is_welcomed(&mut first));

    assert!(!is_welcomed(&mut hello(&cluster, &guest, "guest", PROTOCOL_VERSION, 4)));
    assert_eq!(cluster.usage(0).links.resets, 0);

    let mut second = hello(&cluster, &guest, "guest", PROTOCOL_VERSION, 6);
    assert!(is_welcomed(&mut second));
    assert_dropped(first);
    assert_eq!(cluster.usage(0).links.resets, 1);

    // A link lives through a change of keys, which TLS makes by itself after enough traffic.
    second.conn.refresh_traffic_keys().unwrap();
    second.write_all(&[1, 0]).unwrap();
    assert_eq!(cluster.usage(0).links.open, 1);

    second.write_all(&[0xff; 100]).unwrap();
    assert_dropped(second);
    assert_eq!(cluster.usage(0).links.resets, 2);
}

#[test]
fn idle_connections_cannot_lock_a_real_node_out() {
    let mut cluster = Cluster::start(2);
    let crowd: Vec<_> = (0..700).map(|_| connect(cluster.nodes[0].identity.address)).collect();
    let stream = flowing(&mut cluster, 1000, 1, 0);
    assert_all_arrives(&mut cluster, stream);
    crowd.into_iter().for_each(assert_dropped);
}

#[test]
fn a_known_nodes_handshake_may_be_slow_and_outlasts_a_crowd() {
    let cluster = Cluster::start(2);
    let [to, from] = [0, 1].map(|node| cluster.nodes[node].identity.address);
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::new(from.ip(), 0).into()).unwrap();
    socket.connect(&to.into()).unwrap();
    let crowd = (0..700).map(|_| {
        std::thread::sleep(DEADLINE / 700);
        connect(to)
    });
    let _crowd: Vec<_> = crowd.collect();

    let guest = cluster.authority.issue("guest", &[]).unwrap();
    let (us, rest) = ((&guest, "guest", PROTOCOL_VERSION), (0u32, 0u32, None::<NodeId>));
    assert!(is_welcomed(&mut greet(
        &cluster.nodes[0].identity,
        socket.into(),
        us,
        GUEST,
        (HELLO, rest)
    )));
}

#[test]
fn a_node_relays_only_for_members_only_to_members_and_only_so_many() {
    let mut cluster = Cluster::start(2);
    let (relay, target) = (cluster.nodes[0].identity.address, cluster.nodes[1].identity.id);
    let ours = cluster.authority.issue("guest", &[]).unwrap();
    let theirs = Authority::generate().unwrap().issue("guest", &[]).unwrap();
    let theirs = Credentials { ca_pem: ours.ca_pem.clone(), ..theirs };
    let ask = |credentials, target: NodeId| {
        // Callers from unknown addresses are admitted only so fast.
        std::thread::sleep(std::time::Duration::from_millis(6));
        let us = (credentials, "guest", PROTOCOL_VERSION);
        let mut tls = greet(&cluster.nodes[0].identity, connect(relay), us, GUEST, (RELAY, target));
        is_welcomed(&mut tls).then_some(tls)
    };
    assert!(ask(&theirs, target).is_none() && ask(&ours, NodeId(99)).is_none());
    let relayed: Vec<_> = (0..300).filter_map(|_| ask(&ours, target)).collect();
    assert_eq!((relayed.len(), cluster.usage(0).links.relayed), (256, 256));

    drop(relayed);
    eventually("their places", || (cluster.usage(0).links.relayed == 0).then_some(()));
}

#[test]
fn two_nodes_that_are_not_in_each_others_rosters_find_each_other() {
    let (mut cluster, (writer, reader)) = Cluster::with_strangers();
    cluster.move_on(reader.0);
    cluster.write(writer, b"found").unwrap();
    assert_eq!(cluster.read(reader, 64).unwrap(), b"found");
}

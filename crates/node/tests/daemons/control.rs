//! Bad input, from whoever starts a node and from its control clients.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::os::unix::net::UnixStream;
use std::sync::Arc;

use driftline_codec::PROTOCOL_VERSION;
use driftline_core::{MoveOutcome, MoveRefusal, NodeId, Request as Call};
use driftline_node::control::{ClientError, Refusal, Request};
use driftline_node::program::Launch;
use driftline_node::{Config, Error};
use rustls::{ServerConnection, StreamOwned};

use crate::cluster::{Cluster, PATIENCE};
use crate::programs::{self, Command, Role};

#[test]
fn a_node_that_cannot_start_says_why() {
    let mut cluster = Cluster::start(1);
    let fail = |config| driftline_node::run(config, programs::all()).unwrap_err();
    let (taken, fresh) = (cluster.config(0), || cluster.config(1));

    let error = fail(Config { listen: cluster.nodes[0].identity.address, ..fresh() });
    assert!(matches!(error, Error::Listen { .. }) && error.to_string().contains("in use"));
    assert!(matches!(fail(Config { control: taken.control, ..fresh() }), Error::Control { .. }));
    assert!(matches!(fail(Config { name: taken.name, ..fresh() }), Error::WrongName(_)));
    assert!(matches!(fail(Config { budget_bytes: 1, ..fresh() }), Error::Budget(1)));
    let anywhere = "0.0.0.0:0".parse().unwrap();
    assert!(matches!(fail(Config { listen: anywhere, ..fresh() }), Error::Unspecified(_)));

    for garbage in [&[0xff; 64][..], &[2, 0, 0, 0, 0, 99]] {
        let mut client = UnixStream::connect(cluster.config(0).control).unwrap();
        client.set_read_timeout(Some(PATIENCE)).unwrap();
        client.write_all(garbage).unwrap();
        assert_eq!(client.read(&mut [0]).unwrap(), 0);
    }
    cluster.ask(0, Request::Info);
}

#[test]
fn a_node_does_not_join_an_arbiter_of_another_release() {
    let cluster = Cluster::start(1);
    let mut tls = cluster.authority.issue("arbiter", &[]).unwrap().server_config().unwrap();
    tls.alpn_protocols = vec![b"driftline-arbiter".to_vec()];
    let (tls, listener) = (Arc::new(tls), TcpListener::bind("127.0.0.1:0").unwrap());
    let arbiter = vec![listener.local_addr().unwrap()];
    std::thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            let mut node = StreamOwned::new(ServerConnection::new(tls.clone()).unwrap(), socket);
            node.write_all(&9999u32.to_be_bytes())
                .and_then(|()| node.read_to_end(&mut vec![]))
                .ok();
        }
    });
    let config = Config { arbiter, ..cluster.config(1) };
    let error = driftline_node::run(config, programs::all()).unwrap_err().to_string();
    let versions = format!("protocol 9999 and this program {PROTOCOL_VERSION}");
    assert!(error.contains("arbiter") && error.contains(&versions), "{error}");
}

#[test]
fn bad_requests_are_refused_and_change_nothing() {
    let mut cluster = Cluster::start(2);
    let unknown = Launch { kind: "unknown".to_owned(), ..Role::Puppet.launch() };
    let refusal = cluster.try_ask(0, Request::Launch(unknown)).unwrap_err();
    assert!(refusal.to_string().contains("`unknown`"));

    let process = cluster.puppet(0);
    let refusal = cluster.try_ask(1, Request::Kill(process)).unwrap_err();
    assert!(matches!(refusal, ClientError::Refused(Refusal::NoSuchProcess { .. })));
    assert_eq!(cluster.try_move(process, 0), MoveOutcome::Refused(MoveRefusal::AlreadyThere));
    cluster.move_on(process);
    cluster.call(process, Call::Pipe).unwrap();
}

#[test]
fn a_child_that_cannot_be_placed_starts_beside_its_parent() {
    let mut cluster = Cluster::start(2);
    let (writer, reader) = cluster.pipe((Role::Puppet, 0), (Role::Sink { stalled: false }, 1));
    let spawn = Command::Spawn(vec![writer.1], Role::Source { size: 10 }, NodeId(7));
    let call = cluster.begin(writer.0, &spawn);
    let child = cluster.child(writer.0, call);
    assert_eq!(cluster.home(child.0), 0);
    crate::streams::assert_all_arrives(&mut cluster, (child, reader));
}

//! Limit C on real nodes: shared streams outlive a second crash five seconds after the first.

use std::thread::sleep;
use std::time::Duration;

use driftline_client::{Cause, Stream};
use driftline_cluster::Plan;
use driftline_faults::{Cluster, Impairment, Network};
use driftline_node::control::{Client, Request, Response};

use crate::rig::{PATIENCE, Rig, eventually, pattern};

crate::tests! {
    a_second_crash_loses_no_queue_that_was_full_when_it_was_shared,
}

const NODES: usize = 5;
const QUEUE_BYTES: usize = 200 << 10;

/// The budget and the links are an eighth of the default's. Four times what they can copy in time is offered.
fn a_second_crash_loses_no_queue_that_was_full_when_it_was_shared() {
    let network = Some(Network::enter(Duration::ZERO).unwrap().impairable());
    let node_flags = ["--shared-budget", "4MiB"].map(String::from).into();
    let plan = Plan::new(NODES, env!("CARGO_BIN_EXE_driftline").into());
    let rig = Rig(Cluster::start_in(network, Plan { node_flags, ..plan }).unwrap());

    let holder = rig.node(0);
    let pipes = Vec::from_iter((0..100).map(|_| holder.pipe().unwrap()));
    pipes.iter().for_each(|(_, writer)| writer.send(&pattern(QUEUE_BYTES)).unwrap());
    let shared = pipes.iter().filter_map(|(reader, _)| {
        reader.duplicate().inspect_err(|it| assert_eq!(it.cause(), Cause::Overloaded)).ok()
    });
    let shared = Vec::from_iter(shared);
    assert!(shared.len() * QUEUE_BYTES >= 4 << 20, "only {} were shared", shared.len());

    let standby = standbys_of(&rig, 0, 1)[0];
    let survivor = rig.node((1..NODES).find(|&node| node != standby).unwrap());
    let mailbox = survivor.bind_datagram("ends").unwrap();
    let post = holder.connect_to("ends", None).unwrap();
    let readers = Vec::from_iter(shared.iter().map(|reader| {
        post.send_with(b".", &[reader.as_ref()]).unwrap();
        let passed = mailbox.receive(1).unwrap().unwrap().passed.remove(0);
        Stream::from(passed)
    }));
    assert!(standbys_of(&rig, 0, 2).contains(&standby));

    let narrow = Impairment { mbit_s: Some(12.5), ..Impairment::default() };
    (0..NODES).for_each(|node| rig.0.impair(node, narrow).unwrap());
    rig.0.kill(0);
    sleep(Duration::from_secs(5));
    rig.0.kill(standby);
    readers.iter().for_each(|reader| assert!(read_queue(reader) == pattern(QUEUE_BYTES)));
}

/// Waits until each of the node's shared inboxes has so many, and returns those of the first.
fn standbys_of(rig: &Rig, holder: usize, count: usize) -> Vec<usize> {
    let standbys = eventually("each stream has its copies", || {
        let mut client = Client::connect(&rig.0.node(holder).socket).unwrap();
        let mut inboxes = client.inboxes(PATIENCE).unwrap();
        inboxes.retain(|inbox| inbox.shared);
        inboxes.iter().all(|inbox| inbox.mirrors.len() == count).then(|| inboxes.remove(0).mirrors)
    });
    let has_it = |&node: &usize| matches!(rig.ask(node, Request::Info), Response::Info(it) if standbys.contains(&it.identity.id));
    (0..NODES).filter(has_it).collect()
}

fn read_queue(reader: &Stream) -> Vec<u8> {
    let mut bytes = Vec::new();
    eventually("the saved bytes are read", || {
        match reader.receive(QUEUE_BYTES) {
            Ok(message) => bytes.extend(message.expect("it has ended without its bytes").data),
            Err(error) => assert_eq!(error.cause(), Cause::ArbiterUnavailable),
        }
        (bytes.len() >= QUEUE_BYTES).then_some(())
    });
    bytes
}

//! Living nodes that are given up, as extreme overload can have them be, lose no saved byte.

use std::thread::sleep;
use std::time::Duration;

use driftline_client::{Cause, Direction, Framing, Node, Stream};
use driftline_cluster::Plan;
use driftline_faults::{Cluster, Impairment, Network};
use driftline_node::control::{Client, Request, Response};

use crate::rig::{NODES, PATIENCE, Rig, cause, eventually, pattern};

crate::tests! {
    every_saved_byte_is_read_after_a_node_has_stood_still,
    so_it_is_after_all_nodes_have,
    so_it_is_after_the_network_has_delivered_nothing,
    under_a_long_give_up_a_silent_node_keeps_its_names_and_a_killed_one_does_not,
    nor_does_one_that_is_killed_with_news_unread,
    nor_does_one_that_is_killed_after_it_has_hung,
    a_silent_standby_does_not_keep_the_name_of_a_fifo_that_has_ended,
}

const BYTES: usize = 50_000;

fn every_saved_byte_is_read_after_a_node_has_stood_still() {
    outlast(&Rig::start(), 1, |it, node| it.pause(node), |it, node| it.resume(node));
}

/// Nodes that woke together would keep each other, so each wakes only when the last has given the others up.
fn so_it_is_after_all_nodes_have() {
    let wake = |cluster: &Cluster, node| {
        cluster.resume(node);
        sleep(Duration::from_secs(2));
    };
    outlast(&Rig::start(), NODES, |it, node| it.pause(node), wake);
}

fn so_it_is_after_the_network_has_delivered_nothing() {
    let network = Some(Network::enter(Duration::ZERO).unwrap().impairable());
    let plan = Plan::new(NODES, env!("CARGO_BIN_EXE_driftline").into());
    let lose = |loss_percent| {
        move |cluster: &Cluster, node| {
            cluster.impair(node, Impairment { loss_percent, ..Impairment::default() }).unwrap();
        }
    };
    let rig = Rig(Cluster::start_in(network, plan).unwrap());
    outlast(&rig, NODES, lose(100.0), lose(0.0));
}

/// Each node has unread bytes in a pipe of its own, in a socket from each other node, and in a shared FIFO.
fn outlast(
    rig: &Rig,
    struck: usize,
    strike: impl Fn(&Cluster, usize),
    heal: impl Fn(&Cluster, usize),
) {
    let fifo = rig.shared_fifo("kept");
    let pipes = Vec::from_iter(fifo.nodes.iter().map(|node| node.pipe().unwrap()));
    let sockets = (0..NODES).map(|it| rig.connected(it, (it + 1) % NODES, Framing::Bytes));
    let sockets = Vec::from_iter(sockets.flatten());
    let ends = pipes.iter().map(|it| (&it.0, &it.1)).chain(sockets.iter().map(|it| (&it.1, &it.1)));
    ends.clone().for_each(|(_, writer)| writer.send(&pattern(BYTES)).unwrap());

    (0..struck).for_each(|node| strike(&rig.0, node));
    sleep(Duration::from_secs(7));
    (0..struck).for_each(|node| heal(&rig.0, node));

    ends.for_each(|(reader, _)| assert!(read(reader, BYTES) == pattern(BYTES)));
    assert_eq!(read(&fifo.readers[fifo.third], 5), b"saved");
    for (_, end) in &sockets[..2] {
        assert_eq!(end.receive(1).unwrap_err().cause(), Cause::WriterLost);
    }
}

fn read(reader: &Stream, bytes: usize) -> Vec<u8> {
    let mut all = Vec::new();
    while all.len() < bytes {
        all.extend(eventually("a read is answered", || match reader.receive(bytes) {
            Err(it) if matches!(it.cause(), Cause::ArbiterUnavailable | Cause::CutOff) => None,
            other => Some(other.unwrap().expect("saved bytes are missing").data),
        }));
    }
    all
}

fn under_a_long_give_up_a_silent_node_keeps_its_names_and_a_killed_one_does_not() {
    let plan = Plan::new(5, env!("CARGO_BIN_EXE_driftline").into());
    let rig = Rig(Cluster::start(Plan { give_up: Duration::from_secs(600), ..plan }).unwrap());
    let [rival, paused, killed @ ..] = [0, 1, 2, 3, 4].map(|node| rig.node(node));
    let listen = |node: &Node, name: &str| node.listen(name, Framing::Bytes, 1);
    let [kept, closed] = ["kept", "closed"].map(|name| listen(&paused, name).unwrap());
    let _freed = killed.each_ref().map(|it| listen(it, it.name()).unwrap());
    rig.0.pause(1);
    (2..5).for_each(|node| rig.0.kill(node));
    eventually("their leases have run out", || {
        matches!(rig.ask(0, Request::Roster), Response::Roster(it) if it.len() == 1).then_some(())
    });
    assert_eq!(cause(listen(&rival, "kept")), Cause::NameInUse);
    for node in &killed {
        listen(&rival, node.name()).unwrap();
    }

    rig.0.resume(1);
    closed.close().unwrap();
    eventually("a closed name is free", || listen(&rival, "closed").ok());
    let accepting = std::thread::spawn(move || kept.accept());
    rival.connect_to("kept", None).unwrap();
    accepting.join().unwrap().unwrap();
}

fn start_with_a_long_give_up() -> Rig {
    let plan = Plan::new(NODES, env!("CARGO_BIN_EXE_driftline").into());
    Rig(Cluster::start(Plan { give_up: Duration::from_secs(600), ..plan }).unwrap())
}

fn await_the_end_of_a_lease(rig: &Rig) {
    eventually("its lease has run out", || {
        matches!(rig.ask(0, Request::Roster), Response::Roster(it) if it.len() == NODES - 1)
            .then_some(())
    });
}

/// Node 1 is killed once it has stood still for the time of `meanwhile`.
fn kill_a_hung_node_and_take_its_name(meanwhile: impl Fn(&Rig)) {
    let rig = start_with_a_long_give_up();
    let [rival, hung] = [0, 1].map(|node| rig.node(node));
    let _listener = hung.listen("api", Framing::Bytes, 1).unwrap();
    // A daemon that has only just joined is still dialling its lifeline, and nothing shows when it is through.
    sleep(Duration::from_secs(3));
    rig.0.pause(1);
    meanwhile(&rig);
    rig.0.kill(1);
    await_the_end_of_a_lease(&rig);
    eventually("its name is free", || rival.listen("api", Framing::Bytes, 1).ok());
}

/// Its kernel then resets its session with the arbiter, as a node does that lives on.
fn nor_does_one_that_is_killed_with_news_unread() {
    kill_a_hung_node_and_take_its_name(|rig| {
        rig.0.kill(2);
        rig.0.restart(2).unwrap();
    });
}

/// Its session with the arbiter has run out by then.
fn nor_does_one_that_is_killed_after_it_has_hung() {
    kill_a_hung_node_and_take_its_name(|rig| {
        await_the_end_of_a_lease(rig);
        sleep(Duration::from_secs(5));
        assert_eq!(cause(rig.node(0).listen("api", Framing::Bytes, 1)), Cause::NameInUse);
    });
}

fn a_silent_standby_does_not_keep_the_name_of_a_fifo_that_has_ended() {
    let rig = start_with_a_long_give_up();
    let node = rig.node(0);
    let open = || {
        let ends =
            [Direction::Read, Direction::Write].map(|end| node.open_fifo("results", end).unwrap());
        ends[1].send(b"saved").unwrap();
        assert_eq!(read(&ends[0], 5), b"saved");
        ends
    };
    let [reader, writer] = open();
    let client = |node| Client::connect(&rig.0.node(node).socket).unwrap();
    let standby = eventually("it has one standby", || {
        let mirrors = client(0).inboxes(PATIENCE).unwrap().pop()?.mirrors;
        (1..NODES).find(|&it| mirrors == [client(it).info(PATIENCE).unwrap().identity.id])
    });
    // The arbiter answers a node in order, so it now counts the standby as a keeper.
    rig.node(standby).listen("other", Framing::Bytes, 1).unwrap();
    rig.0.pause(standby);
    writer.send(b"again").unwrap();
    assert_eq!(read(&reader, 5), b"again");
    writer.close().unwrap();
    assert!(reader.receive(1).unwrap().is_none());
    reader.close().unwrap();
    await_the_end_of_a_lease(&rig);
    std::thread::scope(|scope| {
        let next = scope.spawn(open);
        let is_open = |_| {
            sleep(Duration::from_millis(100));
            next.is_finished()
        };
        let has_opened = (0..10 * PATIENCE.as_secs()).any(is_open);
        rig.0.resume(standby);
        assert!(has_opened, "the name waits for the silent node");
    });
}

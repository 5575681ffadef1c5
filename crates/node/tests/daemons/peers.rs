//! What a node believes of a process that runs inside the daemon, and that a peer has sent.
//!
//! These tests need root, since a node takes any peer's word for its own user if that is another.

use driftline_core::{CallError, MoveOutcome, MoveRefusal, ProcessId, Reply, Request as Call};
use driftline_node::Config;
use driftline_node::control::{Client, Event, Incoming, Request, Response};
use driftline_node::program::Launch;
use driftline_node::users::{Quota, Users};

use crate::cluster::{Cluster, Node, PATIENCE};
use crate::programs::{Command, Role};

/// The second node has no `--allow-root`.
fn with_a_wary_node(quota: Quota) -> Cluster {
    assert!(rustix::process::geteuid().is_root(), "these tests need root");
    let mut cluster = Cluster::start(1);
    let users = Users { quota, ..Users::default() };
    cluster.nodes.push(Node::start(Config { users, ..cluster.config(1) }));
    cluster.await_roster();
    cluster
}

fn subscribe(cluster: &Cluster, node: usize) -> Client {
    let mut client = Client::connect(&cluster.config(node).control).unwrap();
    client.call(Request::Subscribe, PATIENCE).unwrap();
    client
}

fn next_event<T>(client: &mut Client, pick: impl Fn(Event) -> Option<T>) -> T {
    let event = |_| match client.wait(PATIENCE) {
        Ok(Some(Incoming::Event(event))) => pick(event),
        other => panic!("{other:?}"),
    };
    (0..).find_map(event).unwrap()
}

fn spawn(cluster: &mut Cluster, parent: ProcessId, command: &Command) -> ProcessId {
    let call = cluster.begin(parent, command);
    let Ok(Reply::Spawned(child)) = cluster.finish(parent, call) else { panic!() };
    child
}

#[test]
fn a_simulated_process_from_a_peer_starts_no_program_as_root_and_is_found_by_its_sender() {
    let mut cluster = with_a_wary_node(Quota::DEFAULT);
    let parent = cluster.puppet(0);
    cluster.call(parent, Call::Pipe).unwrap();
    cluster.move_on(parent);
    let mut events = subscribe(&cluster, 1);
    let program = driftline_local::Command { program: "/bin/true".into(), ..Default::default() };
    let real = driftline_node::clients::launch(program, 0);
    spawn(&mut cluster, parent, &Command::Launch(real, None));
    let simulated = spawn(&mut cluster, parent, &Command::Launch(Role::Puppet.launch(), None));
    let started = |event| if let Event::Started(id) = event { Some(id) } else { None };
    assert_eq!(next_event(&mut events, started), simulated, "the real program was started");

    let purge = driftline_node::control::service::Purge { node: "n0".into(), nonce: 1 };
    let Response::Killed(killing) = cluster.ask(1, Request::KillFrom(purge)) else { panic!() };
    assert_eq!(killing.killed, 2);
}

#[test]
fn a_simulated_process_from_a_peer_has_a_users_quota() {
    let mut cluster = with_a_wary_node(Quota { processes: 1, ..Quota::DEFAULT });
    let [first, second] = [cluster.puppet(0), cluster.puppet(0)];
    cluster.move_on(first);
    let MoveOutcome::Refused(why) = cluster.try_move(second, 1) else { panic!("it came in") };
    assert!(why.to_string().contains("quota"), "{why}");
}

#[test]
fn no_peer_places_a_kind_that_is_pinned() {
    let mut cluster = Cluster::start(2);
    let (parent, mut events) = (cluster.puppet(0), subscribe(&cluster, 0));
    let pinned = Launch { kind: "pinned actor".into(), ..Role::Puppet.launch() };
    let on = Some(cluster.nodes[1].identity.id);
    spawn(&mut cluster, parent, &Command::Launch(pinned, on));
    let placed =
        |event| if let Event::Placed { outcome, .. } = event { Some(outcome) } else { None };
    assert!(matches!(next_event(&mut events, placed), MoveOutcome::Refused(_)));
}

#[test]
fn a_child_is_listed_as_moving_until_its_placement_has_ended() {
    let mut cluster = Cluster::start(2);
    let (parent, slow) = (cluster.puppet(0), Some(cluster.nodes[1].identity.id));
    cluster.launch(Role::Glutton, 1);
    for _ in 0..3 {
        let child = spawn(&mut cluster, parent, &Command::Launch(Role::Puppet.launch(), slow));
        let listed = cluster.processes(0).into_iter().find(|it| it.id == child);
        assert!(listed.is_none_or(|it| it.frozen), "it passes for running where it never will");
    }
}

#[test]
fn an_administrator_of_another_node_has_a_users_quota_of_streams() {
    let mut cluster = with_a_wary_node(Quota { streams: 4, ..Quota::DEFAULT });
    let [modest, greedy] = [1, 2].map(|pipes| {
        let process = cluster.puppet(0);
        (0..pipes).for_each(|_| drop(cluster.call(process, Call::Pipe).unwrap()));
        process
    });
    cluster.move_on(modest);
    assert_eq!(cluster.try_move(greedy, 1), MoveOutcome::Refused(MoveRefusal::OverQuota));
    cluster.call(modest, Call::Pipe).unwrap();
    assert_eq!(cluster.call(modest, Call::Pipe), Err(CallError::OverQuota(4)));

    cluster.move_on(modest);
    cluster.call(modest, Call::Pipe).unwrap();
    assert_eq!(cluster.try_move(greedy, 1), MoveOutcome::Completed);
}

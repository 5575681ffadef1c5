//! `driftline upgrade` within one release. `scripts/test-upgrade` takes it from one protocol to the next.

use std::process::Output;

use serde_json::Value;

use crate::sandbox::{BINARY, Sandbox, eventually, text};

fn of_each_node(sandbox: &Sandbox, key: &str) -> Vec<Value> {
    sandbox.list("nodes").iter().map(|node| node[key].clone()).collect()
}

/// Returns what it says on stderr.
fn fails_with_line(sandbox: &Sandbox, arguments: &str, line: &str) -> String {
    let mut command = sandbox.command(arguments);
    let Output { status, stderr, .. } =
        command.args(["--restart-node", line]).env("DRIFTLINE", BINARY).output().unwrap();
    assert_eq!(status.code(), Some(1), "{}", text(&stderr));
    text(&stderr)
}

#[test]
fn it_stops_at_a_node_that_does_not_come_back_and_is_resumed_from_there() {
    let sandbox = Sandbox::with_cluster(6);
    let sink = sandbox.list("spawn --on n0,n1").pop().unwrap();
    sandbox.ok("cordon n3");
    let first = of_each_node(&sandbox, "id");

    let said = fails_with_line(&sandbox, "upgrade --timeout 20s", r#""$DRIFTLINE" leave "$1""#);
    assert!(said.contains("n0 did not come back") && said.contains("n0 is down"), "{said}");
    assert_eq!(of_each_node(&sandbox, "id")[1..], first[1..]);
    let resume = format!("upgrade --at-once 3 {}", said.rsplit('`').nth(1).unwrap());
    sandbox.fails(&format!("{resume} --timeout 1s"), 1, &["n0 is down", "--skip n0"]);

    sandbox.ok("join n0");
    let second = of_each_node(&sandbox, "id");
    assert!(sandbox.ok(&resume).contains("5 of the nodes"));
    let third = of_each_node(&sandbox, "id");
    assert_eq!(third[0], second[0]);
    assert!(third.iter().all(|id| !first.contains(id)));
    assert_eq!(
        of_each_node(&sandbox, "duty"),
        ["open", "open", "open", "cordoned", "open", "open"]
    );
    // A pipeline that has met an error ends.
    let read = || {
        let found = sandbox.list("ps").into_iter().find(|it| it["id"] == sink["id"]);
        found.expect("the pipeline has ended")["read_bytes"].as_u64()
    };
    let before = read();
    eventually("the sink reads on", || read() > before);
}

#[test]
fn it_restarts_nothing_that_would_be_lost_and_takes_the_nodes_back() {
    let sandbox = Sandbox::with_cluster(3);
    let first = of_each_node(&sandbox, "id");
    sandbox.fails("upgrade --skip n9", 1, &["no node `n9`"]);
    sandbox.fails("upgrade --resume 2999-01-01T00:00:00Z", 1, &["in the future"]);
    let said = fails_with_line(&sandbox, "upgrade", "exit 7");
    assert!(said.contains("restarts n0 failed (exit status: 7)"), "{said}");
    assert_eq!(of_each_node(&sandbox, "duty"), ["open"; 3]);

    let socket = sandbox.path().join("cluster/sockets/n0.clients");
    let immovable = driftline_client::Node::connect_at(socket).unwrap();
    sandbox.fails("upgrade --timeout 2s", 1, &["called off", "is not movable", "--resume"]);
    assert_eq!(of_each_node(&sandbox, "duty"), ["open"; 3]);
    immovable.pipe().unwrap();

    sandbox.ok("cordon n2");
    sandbox.fails("upgrade --skip n2", 1, &["a write needs two open nodes"]);
    sandbox.ok("door out --on n1 --allow 127.0.0.1");
    sandbox.fails("upgrade", 1, &["n1 has a door", "--close-doors"]);
    assert_eq!(of_each_node(&sandbox, "id"), first);
}

//! What `driftline upgrade` refuses. `scripts/test-upgrade` takes a cluster from one protocol to the next.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use driftline_client::Node;
use serde_json::Value;

use crate::sandbox::{Sandbox, eventually, text};

fn of_each_node(sandbox: &Sandbox, key: &str) -> Vec<Value> {
    sandbox.list("nodes").iter().map(|node| node[key].clone()).collect()
}

#[test]
fn it_restarts_nothing_on_bad_input_nor_where_something_would_be_lost() {
    let sandbox = Sandbox::with_cluster(3);
    let first = of_each_node(&sandbox, "id");
    sandbox.fails("upgrade --skip n9", 1, &["no node `n9`"]);
    for flags in [
        "--at-once 0",
        "--timeout 0s",
        "--timeout soon",
        "--restart-node=",
        "--restart-member (",
        "--finish --keep-protocol",
    ] {
        sandbox.fails(&format!("upgrade {flags}"), 2, &[flags.split([' ', '=']).next().unwrap()]);
    }
    sandbox.ok("cordon n2");
    sandbox.fails("upgrade", 1, &["a write needs two open nodes"]);
    sandbox.ok("uncordon n2");
    sandbox.ok("door out --on n1 --allow 127.0.0.1");
    sandbox.fails("upgrade", 1, &["n1 has a door", "--close-doors"]);
    assert_eq!(of_each_node(&sandbox, "duty"), ["open"; 3]);
    assert_eq!(of_each_node(&sandbox, "id"), first);
}

#[test]
fn a_drain_that_cannot_end_is_called_off() {
    let sandbox = Sandbox::with_cluster(3);
    let first = of_each_node(&sandbox, "id");
    let socket = sandbox.path().join("cluster/sockets/n0.clients");
    let immovable = Node::connect_at(socket).unwrap();
    sandbox.fails("upgrade --timeout 10s", 1, &["called off", "is not movable", "run it again"]);
    assert_eq!(of_each_node(&sandbox, "duty"), ["open"; 3]);
    assert_eq!(of_each_node(&sandbox, "id"), first);
    immovable.pipe().unwrap();
}

#[test]
fn nodes_whose_work_may_run_only_on_each_other_go_apart() {
    let sandbox = Sandbox::with_cluster(5);
    let first = of_each_node(&sandbox, "id");
    let names =
        sandbox.list("nodes").into_iter().map(|it| (it["zone"].to_string(), it["name"].clone()));
    let mut names = Vec::from_iter(names);
    names.sort_by(|a, b| a.0.cmp(&b.0));
    let [one, other] = [0, 1].map(|it| names[it].1.as_str().unwrap());
    sandbox.ok(&format!(
        "serve --name echo -d --workers 1 --nodes {one},{other} --listen {}=127.0.0.1:0 -- cat",
        names[4].1.as_str().unwrap()
    ));
    eventually("its worker", || sandbox.list("service list")[0]["ready"] == 1);
    let output = sandbox.run("upgrade --at-once 2 --timeout 20s");
    assert!(output.status.success(), "{}", text(&output.stderr));
    assert!(text(&output.stderr).contains("to go alone"));
    assert!(of_each_node(&sandbox, "id").iter().all(|it| !first.contains(it)));
}

#[test]
fn it_does_not_begin_where_it_would_end_the_service_of_an_older_serve() {
    let sandbox = Sandbox::with_cluster(3);
    let release = |by: &str, arguments: &str| {
        let (copy, model) =
            (sandbox.path().join(format!("release{by}")), sandbox.command(arguments));
        let mut stamp =
            Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/stamp-next-release"));
        assert!(
            stamp
                .arg(format!("--by={by}"))
                .arg(model.get_program())
                .arg(&copy)
                .status()
                .unwrap()
                .success()
        );
        let mut command = Command::new(copy);
        command.args(model.get_args()).envs(model.get_envs().map(|(name, it)| (name, it.unwrap())));
        command.current_dir(sandbox.path()).stdin(Stdio::null());
        command
    };
    let first = of_each_node(&sandbox, "id");
    let mut serve = release("-1", "serve --name echo --workers 1 --listen 127.0.0.1:0 -- cat");
    let mut serve = serve.stdout(Stdio::piped()).spawn().unwrap();
    BufReader::new(serve.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
    let output = release("1", "upgrade --timeout 20s").output().unwrap();
    serve.kill().and_then(|()| serve.wait()).unwrap();
    assert!(text(&output.stderr).contains("/echo on n"), "{}", text(&output.stderr));
    assert_eq!(output.status.code(), Some(1));
    assert_eq!(of_each_node(&sandbox, "id"), first);
}

#[test]
fn the_version_names_the_commit_and_the_protocol() {
    let said = text(&Sandbox::new().run("--version").stdout);
    let (release, protocol) = (env!("CARGO_PKG_VERSION"), driftline_codec::PROTOCOL_VERSION);
    let commit = said.strip_prefix(&format!("driftline {release} (commit "));
    let commit = commit.and_then(|it| it.strip_suffix(&format!(", protocol {protocol})\n")));
    assert!(
        commit.is_some_and(|it| it == "unknown" || it.chars().all(|it| it.is_ascii_hexdigit())),
        "{said}"
    );
    assert!(
        include_str!("../../../../python/pyproject.toml")
            .contains(&format!("version = \"{release}\""))
    );
}

/// An operator's `command` comes while the upgrade waits for the drain of n0. Returns what the upgrade says, and n0's duty.
fn meet_an_upgrade(
    flags: &str,
    meanwhile: impl FnOnce(&Sandbox, &mut Option<Node>),
) -> (String, Vec<Value>) {
    let sandbox = Sandbox::with_cluster(5);
    let socket = sandbox.path().join("cluster/sockets/n0.clients");
    let mut immovable = Some(Node::connect_at(socket).unwrap());
    let mut upgrade = sandbox.command(&format!("upgrade {flags}"));
    let upgrade = upgrade.stderr(Stdio::piped()).spawn().unwrap();
    eventually("it drains n0", || of_each_node(&sandbox, "duty")[0] == "draining");
    meanwhile(&sandbox, &mut immovable);
    let ended = upgrade.wait_with_output().unwrap();
    assert!(!ended.status.success());
    (text(&ended.stderr), of_each_node(&sandbox, "duty"))
}

#[test]
fn a_drain_that_is_called_off_leaves_a_cordon_that_has_come_meanwhile() {
    let (_, duties) = meet_an_upgrade("--timeout 10s", |sandbox, _| {
        sandbox.fails("drain n0", 1, &["for a restart, which will open it"]);
        sandbox.ok("cordon n0");
    });
    assert_eq!(duties[0], "cordoned");
}

#[test]
fn it_stops_at_a_node_that_an_operator_has_begun_to_drain_meanwhile() {
    let (said, duties) = meet_an_upgrade("--timeout 60s", |sandbox, immovable| {
        sandbox.ok("drain n1");
        immovable.take();
    });
    assert!(
        said.contains("a restart would open it") && duties[1] == "drained",
        "{duties:?}: {said}"
    );
}

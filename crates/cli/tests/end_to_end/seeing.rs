//! What an operator sees of a cluster, from a machine that runs only one of its nodes.

use std::fs;
use std::io::Write;
use std::process::Stdio;
use std::time::Duration;

use driftline::sample::tally;
use driftline_cluster::ClusterDir;
use driftline_core::MoveOutcome;
use driftline_node::control::{Request, Response};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::sandbox::{Sandbox, eventually, text};

/// Selects a directory in which n0 has the only socket.
const AFAR: &str = "--dir afar";
const PATIENCE: Duration = Duration::from_secs(60);

fn cluster(nodes: u32) -> Sandbox {
    let sandbox = Sandbox::with_cluster(nodes);
    let (near, far) = (sandbox.path().join("cluster/sockets"), sandbox.path().join("afar/sockets"));
    fs::create_dir_all(&far).unwrap();
    for socket in ["n0", "n0.clients"] {
        std::os::unix::fs::symlink(near.join(socket), far.join(socket)).unwrap();
    }
    sandbox
}

fn column(rows: &[Value], key: &str) -> Value {
    rows.iter().map(|row| row[key].clone()).collect()
}

#[test]
fn one_node_shows_and_steers_them_all() {
    let sandbox = cluster(4);
    let stages = sandbox.list(&format!("spawn --on n1,n2 --rate 200 {AFAR}"));
    let sink = stages[1]["id"].as_str().unwrap();
    assert_eq!(sandbox.json(&format!("move {sink} --to n3 {AFAR}"))["from"], "n2");

    let nodes = sandbox.list(&format!("nodes {AFAR}"));
    assert_eq!(column(&nodes, "pid"), column(&sandbox.list("nodes"), "pid"));
    assert_eq!(column(&sandbox.list(&format!("ps {AFAR}")), "node"), json!(["n1", "n3"]));
    assert_eq!(column(&sandbox.list(&format!("ps --node n3 {AFAR}")), "id"), json!([sink]));
    let streams = sandbox.list(&format!("streams --process {sink} {AFAR}"));
    assert_eq!(column(&streams, "copies"), json!([["n3", "n1"]]));
    assert!(sandbox.list(&format!("streams --node n2 {AFAR}")).is_empty());
    sandbox.fails(&format!("ps --node n9 {AFAR}"), 1, &["no node `n9`"]);

    let status = sandbox.json(&format!("status --wait 0s {AFAR}"));
    assert_eq!(json!([status["processes"], status["streams"]]), json!([2, 1]));
    assert_eq!(status["arbiter"][0]["serving"], true);
    // 200 records of 4 KiB a second.
    eventually("top to show the rate", || {
        let look = sandbox.json(&format!("top --count 1 {AFAR}"));
        let busiest = look["processes"].as_array().unwrap();
        let near = |rate: &Value| (700_000..950_000).contains(&rate.as_u64().unwrap());
        busiest.iter().any(|it| it["id"] == sink && near(&it["read_bytes_s"]))
            && near(&look["status"]["written_bytes_s"])
    });
    assert_eq!(
        sandbox.ok(&format!("top --count 2 --interval 10ms --json {AFAR}")).lines().count(),
        2
    );
    assert!(sandbox.ok(&format!("top {AFAR}")).contains("stage"));
}

#[test]
fn the_dead_and_the_silent_are_shown_and_hang_nothing() {
    let sandbox = cluster(4);
    sandbox.list("spawn --on n0,n3");
    sandbox.signal_node("n1", Signal::KILL);
    sandbox.signal_node("n2", Signal::STOP);
    let listed = sandbox.run(&format!("ps --json {AFAR}"));
    assert!(
        listed.status.success() && text(&listed.stderr).contains("leaving out n1, n2"),
        "{listed:?}"
    );
    assert_eq!(serde_json::from_slice::<Vec<Value>>(&listed.stdout).unwrap().len(), 2);

    let afar = ClusterDir::new(&sandbox.path().join("afar"));
    eventually("the roster to drop both", || {
        afar.members(PATIENCE).unwrap().iter().filter(|member| member.departed).count() == 2
    });
    let nodes = sandbox.list(&format!("nodes {AFAR}"));
    assert_eq!(column(&nodes, "state"), json!(["up", "down", "silent", "up"]));
    let status = sandbox.run(&format!("status --wait 0s {AFAR}"));
    assert_eq!(status.status.code(), Some(1));
    assert!(text(&status.stdout).contains("problem    down: n1\n"), "{status:?}");
}

#[test]
fn a_blocked_stream_says_why() {
    let sandbox = cluster(3);
    let mut run = sandbox.command("run --buffered-writes");
    let mut run =
        run.arg("cat | sleep 600").stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let mut input = run.stdin.take().unwrap();
    std::thread::spawn(move || while input.write_all(&[0; 1 << 16]).is_ok() {});
    let blocked = || column(&sandbox.list(&format!("streams --blocked {AFAR}")), "blocked");
    eventually("both pipes to fill", || blocked() == json!(["slow-reader", "slow-reader"]));
    let stages = sandbox.list("ps");
    let sleeper =
        stages.iter().find(|it| it["command"].as_str().unwrap().starts_with("sleep")).unwrap();
    assert!(sleeper["memory_bytes"].as_u64().unwrap() > 0, "{sleeper}");
    run.kill().unwrap();
    run.wait().unwrap();
    eventually("the streams to end", || sandbox.list("streams").is_empty());
}

#[test]
fn a_long_listing_comes_in_pages_with_nothing_left_out() {
    const STAGES: usize = 3000;
    let sandbox = cluster(2);
    let places = ["n0", "n1"].repeat(50).join(",");
    for _ in 0..STAGES / 100 {
        sandbox.ok(&format!("spawn --on {places} --rate 1 --state 1KiB --size 64B"));
    }
    let mut client = ClusterDir::new(&sandbox.path().join("afar")).client("n1").unwrap();
    let first = client.call(Request::Processes { after: None }, PATIENCE).unwrap();
    assert!(matches!(first, Response::Processes(page) if page.next.is_some()));
    eventually("the launchers to exit", || sandbox.list(&format!("ps {AFAR}")).len() == STAGES);
    let streams = sandbox.list(&format!("streams {AFAR}"));
    assert_eq!(streams.len(), STAGES / 100 * 99);
    assert!(streams.iter().all(|it| it["writers"][0]["process"].is_string()));
    assert_eq!(sandbox.list("streams --limit 7").len(), 7);
}

#[test]
fn listings_and_pipelines_survive_each_other_while_nodes_fail() {
    let sandbox = cluster(6);
    let stages = sandbox.list("spawn --on n0,n1,n2 --rate 1000 --size 16KiB");
    let id = |stage: usize| stages[stage]["id"].as_str().unwrap();
    // These end in errors, which the listings must get through.
    sandbox.ok("spawn --on n1,n4,n5,n2");
    let pids = column(&sandbox.list("nodes"), "pid");
    let strike = |node: usize, signal| {
        kill_process(Pid::from_raw(pids[node].as_i64().unwrap() as i32).unwrap(), signal).unwrap();
    };
    std::thread::scope(|scope| {
        let mover = scope.spawn(|| {
            let afar = ClusterDir::new(&sandbox.path().join("afar"));
            let node = |name| afar.client(name).unwrap().info(PATIENCE).unwrap().identity.id;
            let (process, mut ways) =
                (id(1).parse().unwrap(), [("n1", node("n3")), ("n3", node("n1"))]);
            for round in 0..200 {
                match round {
                    50 => strike(4, Signal::KILL),
                    100 => strike(5, Signal::STOP),
                    _ => std::thread::sleep(Duration::from_millis(20)),
                }
                let (from, target) = ways[0];
                let moved =
                    afar.client(from).unwrap().call(Request::Move { process, target }, PATIENCE);
                match moved.unwrap() {
                    Response::Moved(MoveOutcome::Completed) => ways.reverse(),
                    other => assert!(matches!(other, Response::Moved(MoveOutcome::Refused(_)))),
                }
            }
        });
        while !mover.is_finished() {
            std::thread::scope(|scope| {
                scope.spawn(|| sandbox.list(&format!("streams {AFAR}")));
                scope.spawn(|| sandbox.json(&format!("top --count 1 {AFAR}")));
                let listed = column(&sandbox.list(&format!("ps {AFAR}")), "id");
                for still in [0, 2] {
                    assert!(listed.as_array().unwrap().contains(&id(still).into()), "{listed}");
                }
            });
        }
    });
    let mut sink = ClusterDir::new(&sandbox.path().join("afar")).client("n2").unwrap();
    let before = tally(&mut sink, id(2).parse().unwrap()).unwrap();
    eventually("more is read", || {
        let now = tally(&mut sink, id(2).parse().unwrap()).unwrap();
        assert_eq!(now.wrong, 0);
        now.records > before.records + 100
    });
    assert!(sandbox.list("ps --node n1,n3").iter().any(|it| it["moves"].as_u64() > Some(100)));
}

#[test]
fn a_move_does_not_wait_for_a_node_that_it_does_not_need() {
    let sandbox = cluster(4);
    let stages = sandbox.list("spawn --on n0,n3");
    sandbox.signal_node("n1", Signal::STOP);
    let moved = sandbox.run(&format!("move {} --to n2", stages[1]["id"].as_str().unwrap()));
    // Had it waited for the paused node, it would have said that it leaves that out.
    assert!(moved.status.success() && moved.stderr.is_empty(), "{moved:?}");
}

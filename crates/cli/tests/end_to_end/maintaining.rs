//! Cordons, drains, nodes that come and go, and the interface for a balancer.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Lines, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::net::{UnixListener, UnixStream};
use std::process::{ChildStdout, Command, Stdio};

use rustix::process::{Pid, Signal};
use serde_json::{Value, json};

use crate::sandbox::{Sandbox, eventually, text};

fn field(sandbox: &Sandbox, node: &str, key: &str) -> Value {
    let found = sandbox.list("nodes").into_iter().find(|it| it["name"] == node);
    found.map_or(Value::Null, |node| node[key].clone())
}

/// The node of each process.
fn places(sandbox: &Sandbox) -> BTreeMap<String, String> {
    let place = |it: &Value| ["id", "node"].map(|key| it[key].as_str().unwrap().to_owned()).into();
    sandbox.list("ps").iter().map(place).collect()
}

fn lines(sandbox: &Sandbox, arguments: &str) -> Lines<BufReader<ChildStdout>> {
    #[expect(clippy::zombie_processes, reason = "the sandbox kills it")]
    let child = sandbox.command(arguments).stdout(Stdio::piped()).spawn().unwrap();
    BufReader::new(child.stdout.unwrap()).lines()
}

/// A pipeline that has met an error ends, and one that has stalled reads no more.
fn assert_flows(sandbox: &Sandbox, stages: &[Value]) {
    let read = || {
        let sink =
            sandbox.list("ps").into_iter().find(|it| it["id"] == stages.last().unwrap()["id"]);
        sink.expect("the pipeline has ended")["read_bytes"].as_u64().unwrap()
    };
    let before = read();
    eventually("the sink reads on", || read() > before + (100 << 10));
}

#[test]
fn a_cordoned_node_keeps_its_processes_and_gets_no_more() {
    let sandbox = Sandbox::with_cluster(3);
    let stages = sandbox.list("spawn --on n0,n1");
    let source = stages[0]["id"].as_str().unwrap();
    sandbox.fails("cordon n1 n9", 1, &["n9", "driftline nodes"]);
    assert_eq!(field(&sandbox, "n1", "duty"), "open");

    assert_eq!(sandbox.json("cordon n1"), json!([{ "node": "n1", "duty": "cordoned" }]));
    sandbox.fails(&format!("move {source} --to n1"), 1, &["cordoned"]);
    assert!(sandbox.list("spawn --stages 6").iter().all(|stage| stage["node"] != "n1"));
    assert_eq!(field(&sandbox, "n1", "processes"), 1);
    sandbox.ok("uncordon n1");
    sandbox.ok(&format!("move {source} --to n1"));
}

#[test]
fn a_dry_run_changes_nothing_and_an_interrupted_drain_goes_on() {
    let sandbox = Sandbox::with_cluster(3);
    let stages = sandbox.list("spawn --on n0,n1,n0,n2");
    let before = places(&sandbox);
    assert!(sandbox.ok("drain n0 --dry-run").contains("2 processes would move"));
    assert_eq!((places(&sandbox), field(&sandbox, "n0", "duty")), (before, json!("open")));
    sandbox.fails("drain n0 n1 n2", 1, &["no other node is open"]);

    let mut drain = sandbox.start("drain n0");
    eventually("it drains", || field(&sandbox, "n0", "duty") != "open");
    eventually("it drains", || field(&sandbox, "n0", "duty") != "cordoned");
    drain.kill().and_then(|()| drain.wait()).unwrap();
    eventually("it is drained", || field(&sandbox, "n0", "duty") == "drained");
    sandbox.fails("spawn --on n0,n1", 1, &["being drained"]);
    let report = &sandbox.json("drain n0")[0];
    assert_eq!([&report["drained"], &report["moved"]], [&json!(true), &json!(2)]);
    sandbox.signal_node("n0", Signal::KILL);
    assert_flows(&sandbox, &stages);
}

#[test]
fn a_drain_names_a_door_and_waits_for_its_connections() {
    let sandbox = Sandbox::with_cluster(4);
    // `serve` itself is on n0, and its second door on n1.
    let serve = "serve --listen 127.0.0.1:0 --listen 127.0.0.1:0 --workers 3 -- cat";
    let doors: Vec<_> = lines(&sandbox, serve).take(2).map(Result::unwrap).collect();
    let echoes = |mut connection: &TcpStream| {
        let mut answer = [0; 4];
        connection.write_all(b"ping").and_then(|()| connection.read_exact(&mut answer)).unwrap();
        assert_eq!(&answer, b"ping");
    };
    let [other, open] = [0, 1].map(|door| TcpStream::connect(&doors[door]).unwrap());
    [&other, &open].into_iter().for_each(echoes);

    let refused = sandbox.run("drain n1");
    assert!(text(&refused.stdout).contains(&format!("door {}", doors[1])), "{refused:?}");
    assert!(text(&refused.stderr).contains("--close-doors") && !refused.status.success());
    let waited = sandbox.run("drain n1 --close-doors --timeout 1s");
    let connection = format!("connection {}", open.local_addr().unwrap());
    assert!(text(&waited.stdout).contains(&connection) && !waited.status.success(), "{waited:?}");
    assert!(TcpStream::connect(&doors[1]).is_err());
    echoes(&open);
    drop(open);
    sandbox.ok("leave n1");
    echoes(&other);
    echoes(&TcpStream::connect(&doors[0]).unwrap());
}

#[test]
fn sigterm_drains_and_a_whole_cluster_that_gets_it_stops_at_once() {
    let sandbox = Sandbox::with_cluster(4);
    let stages = sandbox.list("spawn --on n0,n1,n1,n2");
    let runs = |name: &str| sandbox.processes().iter().any(|it| it.command.contains(name));
    sandbox.signal_node("n1", Signal::TERM);
    eventually("n1 stops", || !runs("--name n1"));
    assert!(places(&sandbox).values().all(|node| node != "n1"));
    assert_flows(&sandbox, &stages);

    let rest = sandbox.processes().into_iter().filter(|it| it.command.contains("--name n"));
    // A daemon's helper has its command line, and may have ended with it by now.
    let signalled = rest.filter(|it| rustix::process::kill_process(it.pid, Signal::TERM).is_ok());
    assert!(signalled.count() >= 3);
    eventually("all stop", || !runs("--name n"));
    let log =
        |node| std::fs::read_to_string(sandbox.path().join(format!("cluster/logs/{node}.log")));
    assert!(log("n1").unwrap().contains("nothing left"));
    assert!(["n0", "n2", "n3"].iter().all(|node| !log(node).unwrap().contains("before the drain")));
}

#[test]
fn nodes_join_and_leave_and_the_feed_tells_of_it() {
    let sandbox = Sandbox::with_cluster(3);
    let mut feed = lines(&sandbox, "events --json");
    let mut heard = Vec::<Value>::new();
    let mut hear = |wanted: Value| {
        let fits = |event: &Value| wanted.as_object().unwrap().iter().all(|(k, v)| event[k] == *v);
        while !heard.iter().any(fits) {
            heard.push(serde_json::from_str(&feed.next().unwrap().unwrap()).unwrap());
        }
    };
    hear(json!({ "event": "watching", "node": "n1" }));
    assert_eq!(sandbox.json("join"), json!([{ "name": "n3" }]));
    hear(json!({ "event": "joined", "node": "n3", "duty": "open" }));
    hear(json!({ "event": "watching", "node": "n3" }));

    let stages = sandbox.list("spawn --on n0,n1");
    let sink = stages[1]["id"].as_str().unwrap();
    hear(json!({ "event": "started", "node": "n1", "id": sink }));
    sandbox.ok(&format!("move {sink} --to n3"));
    hear(json!({ "event": "moved", "node": "n3", "from": "n1", "id": sink }));
    sandbox.ok("leave n3");
    hear(json!({ "event": "duty", "node": "n3", "duty": "draining" }));
    hear(json!({ "event": "lost_touch", "node": "n3" }));
    hear(json!({ "event": "left", "node": "n3" }));
    assert_flows(&sandbox, &stages);

    sandbox.fails("join n1", 1, &["running already"]);
    sandbox.fails("join n9", 1, &["never was"]);
    sandbox.ok("join n3");
    assert_eq!([field(&sandbox, "n3", "state"), field(&sandbox, "n3", "duty")], ["up", "open"]);
    sandbox.ok("down");
    sandbox.fails("join", 1, &["driftline node"]);
}

#[test]
fn each_move_of_a_batch_ends_by_itself() {
    let sandbox = Sandbox::with_cluster(3);
    let stages = sandbox.list("spawn --on n0,n0,n0,n1");
    let before = places(&sandbox);
    let id = |stage: usize| &stages[stage]["id"];
    let wishes = [
        (json!({ "id": id(0), "to": "n1" }), "completed"),
        (json!({ "id": id(1), "to": "n2", "from": "n0" }), "completed"),
        (json!({ "id": id(2), "to": "n2", "from": "n1" }), "refused"),
        (json!({ "id": id(3), "to": "n9" }), "refused"),
        (json!({ "id": "ab-1", "to": "n1" }), "refused"),
    ];
    let batch: String = wishes.iter().map(|(wish, _)| format!("{wish}\n")).collect();
    sandbox.write("spoilt", &format!("{batch}{{\"id\": 7}}"));
    sandbox.fails("move --batch spoilt", 1, &["line 6"]);
    assert_eq!(places(&sandbox), before);

    sandbox.write("batch", &batch);
    let output = sandbox.run("move --batch batch --json");
    assert!(text(&output.stderr).contains("3 of 5") && !output.status.success(), "{output:?}");
    let ended: Vec<Value> = text(&output.stdout).lines().map(|it| it.parse().unwrap()).collect();
    for (wish, outcome) in &wishes {
        let theirs = ended.iter().filter(|it| it["id"] == wish["id"]).map(|it| &it["outcome"]);
        assert_eq!(Vec::from_iter(theirs), [outcome], "{wish}");
    }
    let after = places(&sandbox);
    assert_eq!([0, 1, 2, 3].map(|it| &after[id(it).as_str().unwrap()]), ["n1", "n2", "n0", "n1"]);
}

#[test]
fn the_example_balancer_evens_out_a_skewed_cluster_and_uses_a_node_that_joins() {
    let sandbox = Sandbox::with_cluster(4);
    sandbox.ok("cordon n3");
    // By its rate a heavy stage weighs four light ones, so even counts would not do.
    let mut weights = BTreeMap::new();
    let pipelines = [4, 4, 1, 1, 1, 1, 1, 1, 1, 1].map(|weight| {
        let stages = sandbox.list(&format!("spawn --on n0,n0 --rate {}", 25 * weight));
        weights.extend(stages.iter().map(|it| (it["id"].as_str().unwrap().to_owned(), weight)));
        stages
    });
    let is_even_over = |nodes: &[&str]| {
        let mut loads = BTreeMap::<String, usize>::new();
        places(&sandbox)
            .into_iter()
            .for_each(|(id, on)| *loads.entry(on).or_default() += weights[&id]);
        let mean = weights.values().sum::<usize>() / nodes.len();
        loads.keys().eq(nodes) && loads.values().all(|load| load.abs_diff(mean) <= 2)
    };
    let mut balancer = Command::new("python3");
    balancer.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/balancer.py"));
    balancer.env("DRIFTLINE", env!("CARGO_BIN_EXE_driftline")).current_dir(sandbox.path());
    balancer.env("DRIFTLINE_DIR", sandbox.path().join("cluster")).stdout(Stdio::null());
    let mut balancer = balancer.spawn().unwrap();

    eventually("the load is even", || is_even_over(&["n0", "n1", "n2"]));
    sandbox.ok("join");
    eventually("the new node has its share", || is_even_over(&["n0", "n1", "n2", "n4"]));
    assert_eq!(balancer.try_wait().unwrap(), None);
    balancer.kill().and_then(|()| balancer.wait()).unwrap();
    pipelines.iter().for_each(|stages| assert_flows(&sandbox, stages));
}

#[test]
fn a_command_and_a_node_of_different_releases_say_so_and_do_nothing() {
    let sandbox = Sandbox::with_cluster(1);
    let sockets = sandbox.path().join("cluster/sockets");
    let word = |version: u32| (0xd71f << 16 | version).to_le_bytes();
    let (ours, theirs) = (driftline_codec::PROTOCOL_VERSION, 9999);

    let mut command = UnixStream::connect(sockets.join("n0")).unwrap();
    command.write_all(&word(theirs)).unwrap();
    let mut answer = Vec::new();
    command.read_to_end(&mut answer).unwrap();
    assert_eq!(answer, word(ours));

    let node = UnixListener::bind(sockets.join("n1")).unwrap();
    std::thread::spawn(move || node.accept().unwrap().0.write_all(&word(theirs)));
    sandbox.fails("cordon n1", 1, &[&format!("protocol {theirs} and this program {ours}")]);
}

#[test]
fn so_do_commands_that_start_programs() {
    let sandbox = Sandbox::with_cluster(2);
    // Its socket for clients is a real node's, as that takes any release.
    let sockets = sandbox.path().join("other/sockets");
    std::fs::create_dir_all(&sockets).unwrap();
    let real = sandbox.path().join("cluster/sockets/n0.clients");
    std::os::unix::fs::symlink(real, sockets.join("n0.clients")).unwrap();
    let node = UnixListener::bind(sockets.join("n0")).unwrap();
    std::thread::spawn(move || {
        let greet =
            |mut it: &UnixStream| _ = it.write_all(&(0xd71f_u32 << 16 | 9999).to_le_bytes());
        Vec::from_iter(node.incoming().flatten().inspect(greet))
    });
    for (command, status) in [("run true", 125), ("serve --listen 127.0.0.1:0 -- cat", 1)] {
        sandbox.fails(&format!("--dir other {command}"), status, &["protocol 9999"]);
    }
}

#[test]
fn sigterm_stops_a_node_that_still_waits_for_its_arbiter() {
    let sandbox = Sandbox::new();
    sandbox.ok("certs --out pki alpha");
    let arbiter = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut node = sandbox.start(&format!(
        "node --name alpha --listen 127.0.0.1:0 --arbiter {} \
         --cacert pki/ca.pem --cert pki/alpha.pem --key pki/alpha.key",
        arbiter.local_addr().unwrap()
    ));
    arbiter.set_nonblocking(true).unwrap();
    eventually("it dials the arbiter", || arbiter.accept().is_ok());
    rustix::process::kill_process(Pid::from_child(&node), Signal::TERM).unwrap();
    eventually("it stops", || node.try_wait().unwrap().is_some());
}

//! An operator's commands and signals lose nothing unasked, and say what is so.

mod register;

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::Duration;

use driftline_client::{Direction, Framing};
use driftline_cluster::{ArbiterKind, Plan};
use driftline_faults::{Cluster, Cut, Network, Traffic};
use driftline_node::control::{Client, Request, Response};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use self::register::*;
use crate::rig::{PATIENCE, Rig, Running, eventually};
use crate::services::{driftline, ok, start};

crate::tests! {
    a_cordon_outlasts_restarts_and_a_drain_does_not,
    status_says_why_the_register_is_closed_and_an_administrator_reopens_it,
    sigterm_waits_for_a_reader_that_cannot_leave,
    sigterm_waits_for_a_stage_whose_input_is_in_its_pipe,
    a_restarted_node_shows_those_that_left_before_it_started,
    its_listings_say_that_they_lack_those,
    a_dead_node_that_every_daemon_has_forgotten_is_down_until_it_is_declared_dead,
    sigterm_keeps_a_jobs_only_copy_beside_a_cordoned_node,
    so_it_does_if_both_copies_get_it_at_once,
    and_a_fifos_saved_bytes,
    an_attach_that_is_blocked_outlasts_the_end_of_its_drained_node,
    a_serve_that_has_lost_its_node_does_not_end_in_success,
    a_node_that_is_down_is_known_by_its_last_run,
    a_daemon_that_stops_with_saved_bytes_fails_and_says_so,
    a_name_that_two_daemons_have_is_a_problem_and_is_not_drained,
    sigterm_waits_while_a_standby_has_the_only_copy,
    commands_reach_a_node_round_a_cut,
    and_round_one_that_gives_errors,
    a_node_that_lacks_only_the_arbiter_has_not_left,
    nor_has_it_when_the_tunnel_to_it_ends,
    a_drain_leaves_no_job_on_one_node,
    nodes_are_drained_across_round_trips_of_160_ms,
    no_node_starts_where_its_reserved_ids_are_somebodys,
}

const DRIFTLINE: &str = env!("CARGO_BIN_EXE_driftline");

fn terminate(rig: &Rig, node: usize) {
    let pid = rig.0.node(node).pid.unwrap();
    kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::TERM).unwrap();
}

fn log_of(rig: &Rig, node: usize) -> String {
    std::fs::read_to_string(rig.0.node(node).log).unwrap()
}

/// What a command says on either output, if it fails.
fn failure(rig: &Rig, arguments: &str) -> Option<String> {
    let output = driftline(rig, arguments).output().unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    (!output.status.success()).then_some(said)
}

/// Another daemon with the certificate of `name`, which admits nobody. Its sockets are in `dir`.
fn start_by_hand(rig: &Rig, name: &str, dir: &str) -> Running {
    let Response::Arbiter(roll) = rig.ask(2, Request::Arbiter) else { panic!() };
    let mut node = Command::new(DRIFTLINE);
    node.args(["node", "--name", name, "--listen", "127.0.0.1:0", "--dir", dir]);
    node.args(roll.iter().map(|member| format!("--arbiter={}", member.address)));
    node.args(["--cacert", "pki/ca.pem"]);
    node.args([format!("--cert=pki/{name}.pem"), format!("--key=pki/{name}.key")]);
    rig.run(0, node.current_dir(rig.0.dir()).stderr(Stdio::null()))
}

fn sigterm_waits_for_a_reader_that_cannot_leave() {
    let rig = Rig::start();
    let (near, far) = (rig.node(1), rig.node(0));
    let reader = near.open_fifo("late", Direction::Read).unwrap();
    let writer = far.open_fifo("late", Direction::Write).unwrap();
    writer.send(b"saved").unwrap();
    terminate(&rig, 1);
    std::thread::sleep(Duration::from_secs(65));
    assert_eq!(&reader.receive(5).unwrap().unwrap().data[..], b"saved");
    assert!(log_of(&rig, 1).contains("have 5 saved bytes to read"));
    drop((reader, writer, near));
    eventually("its end", || log_of(&rig, 1).find("nothing left"));
}

fn sigterm_waits_for_a_stage_whose_input_is_in_its_pipe() {
    let rig = Rig::start();
    // A process that a stage has left running keeps it on its node.
    let reader = "{ exec 3<&0; { trap 'wc -c <&3; exit' TERM; echo up; while :; do sleep 0.1; done; } 2>&- & }";
    let id = driftline(&rig, "run --detach").arg(format!("seq 1000 | {reader}")).output().unwrap();
    let id = String::from_utf8(id.stdout).unwrap();
    let list = |what| serde_json::from_str::<Vec<Value>>(&ok(&rig, what)).unwrap();
    eventually("its trap", || (list("jobs --json")[0]["unread_bytes"] == 3).then_some(()));
    let stage =
        list("ps --json").into_iter().find(|it| it["command"].as_str().unwrap().contains("trap"));
    let node = stage.unwrap()["node"].as_str().unwrap()[1..].parse().unwrap();
    terminate(&rig, node);
    std::thread::sleep(Duration::from_secs(65));
    ok(&rig, &format!("jobs cancel --grace 1m {id}"));
    assert_eq!(ok(&rig, &format!("attach {id}")), "up\n3893\n");
}

fn sigterm_waits_while_a_standby_has_the_only_copy() {
    let rig = Rig::on_etcd("");
    let fifo = rig.shared_fifo("kept");
    fifo.nodes[fifo.standby].exit().unwrap();
    rig.stall(&fifo);
    terminate(&rig, fifo.standby);
    std::thread::sleep(Duration::from_secs(65));
    assert!(log_of(&rig, fifo.standby).contains("not stopping"));
    rig.0.resume(fifo.holder);
    rig.signal_arbiter(Signal::CONT);
    let read = eventually("its verdict", || fifo.readers[fifo.third].receive(5).ok());
    assert_eq!(&read.unwrap().data[..], b"saved");
}

fn restart_n0_after_n2_has_left() -> Rig {
    let rig = Rig::start();
    rig.0.kill(2);
    let has_left =
        || matches!(rig.ask(1, Request::Departed), Response::Roster(it) if !it.is_empty());
    eventually("its lease ends", || has_left().then_some(()));
    rig.0.kill(0);
    rig.0.restart(0).unwrap();
    rig
}

fn a_restarted_node_shows_those_that_left_before_it_started() {
    let rig = restart_n0_after_n2_has_left();
    let machine = rig.machine_with_only(0);
    for (command, words) in [
        ("status", "down: n2"),
        ("wait 0123456789ab", "no answer came from n2"),
        ("kill --from n9", "could not ask n2"),
    ] {
        let output =
            driftline(&rig, command).env("DRIFTLINE_DIR", machine.path()).output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(said.contains(words), "{said}");
    }
}

fn a_dead_node_that_every_daemon_has_forgotten_is_down_until_it_is_declared_dead() {
    let rig = restart_n0_after_n2_has_left();
    (0..2).for_each(|node| rig.0.kill(node));
    (0..2).for_each(|node| rig.0.restart(node).unwrap());
    let machine = rig.machine_with_only(0);
    let run = |words| driftline(&rig, words).env("DRIFTLINE_DIR", machine.path()).output().unwrap();
    let status = || String::from_utf8(run("status").stdout).unwrap();
    assert!(status().contains("down: n2"), "{}", status());
    assert!(String::from_utf8_lossy(&run("wait 0123456789ab").stderr).contains("came from n2"));
    assert!(run("declare-dead n2 --discard").status.success());
    eventually("it is forgotten", || (!status().contains("n2")).then_some(()));
}

fn sigterm_keeps_a_jobs_only_copy_beside_a_cordoned_node() {
    let rig = Rig::start();
    ok(&rig, "cordon n0");
    let id = driftline(&rig, "run --detach").arg("seq 1000").output().unwrap().stdout;
    let id = String::from_utf8(id).unwrap();
    ok(&rig, &format!("wait {id}"));
    rig.0.kill(1);
    let has_left =
        || matches!(rig.ask(2, Request::Departed), Response::Roster(it) if !it.is_empty());
    eventually("its lease ends", || has_left().then_some(()));
    terminate(&rig, 2);
    eventually("its drain", || log_of(&rig, 2).find("and then stopping"));
    std::thread::sleep(Duration::from_secs(2));
    assert!(!log_of(&rig, 2).contains("stopping at once"));
    rig.0.restart(1).unwrap();
    assert_eq!(ok(&rig, &format!("attach {id}")).lines().count(), 1000);
}

fn has_stopped(rig: &Rig, node: usize) -> bool {
    log_of(rig, node).contains(": stopping")
}

fn so_it_does_if_both_copies_get_it_at_once() {
    let rig = Rig::start();
    ok(&rig, "cordon n0");
    let detach = |_| driftline(&rig, "run --detach").arg("seq 1000").output().unwrap().stdout;
    let ids = Vec::from_iter((0..4).map(detach).map(|id| String::from_utf8(id).unwrap()));
    ids.iter().for_each(|id| drop(ok(&rig, &format!("wait {id}"))));
    (1..3).for_each(|node| terminate(&rig, node));
    let first = eventually("one stops", || (1..3).find(|&node| has_stopped(&rig, node)));
    std::thread::sleep(Duration::from_secs(2));
    assert!(!has_stopped(&rig, 3 - first));
    rig.0.kill(first);
    rig.0.restart(first).unwrap();
    for id in ids {
        assert_eq!(ok(&rig, &format!("attach {id}")).lines().count(), 1000);
    }
    // Each exits with 1 if it has left a keeper behind.
    rig.0.kill(3 - first);
    rig.0.crashed();
}

/// The cut holds the handover up, so that each node has time to count on the other's copy.
fn and_a_fifos_saved_bytes() {
    let network = Some(Network::enter(Duration::ZERO).unwrap());
    let plan = Plan { give_up: Duration::from_secs(600), ..Plan::new(3, DRIFTLINE.into()) };
    let rig = Rig(Cluster::start_in(network, plan).unwrap());
    let fifo = rig.shared_fifo("kept");
    let copies = [fifo.holder, fifo.standby];
    ok(&rig, &format!("cordon n{}", fifo.third));
    let cuts = copies.map(|other| Cut::Between { victim: fifo.third, other, one_way: false });
    cuts.iter().for_each(|it| rig.0.cut(it, Traffic::All).unwrap());
    for node in copies {
        fifo.nodes[node].exit().unwrap();
    }
    for node in copies {
        terminate(&rig, node);
        eventually("its drain", || log_of(&rig, node).find("and then stopping"));
    }
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(copies.map(|node| has_stopped(&rig, node)), [false; 2]);
    cuts.iter().for_each(|it| rig.0.heal(it, Traffic::All).unwrap());
    eventually("both stop", || copies.iter().all(|&node| has_stopped(&rig, node)).then_some(()));
    let read = eventually("its reader is back", || fifo.readers[fifo.third].receive(5).ok());
    assert_eq!(&read.unwrap().data[..], b"saved");
}

fn an_attach_that_is_blocked_outlasts_the_end_of_its_drained_node() {
    let rig = start(4, ArbiterKind::Embedded);
    let id = driftline(&rig, "run --detach").arg("seq 1000000").output().unwrap().stdout;
    let (id, machine) = (String::from_utf8(id).unwrap(), rig.machine_with_only(0));
    let mut attach = driftline(&rig, &format!("attach {id}"));
    attach.env("DRIFTLINE_DIR", machine.path()).stdout(Stdio::piped());
    let mut attach = Running(attach.spawn().unwrap());
    let mut lines = BufReader::new(attach.0.stdout.take().unwrap()).lines();
    lines.next().unwrap().unwrap();
    ok(&rig, "drain n0");
    rig.0.kill(0);
    assert!(lines.map(|it| it.unwrap().parse::<u32>().unwrap()).eq(2..=1_000_000));
    assert!(attach.0.wait().unwrap().success());
}

fn a_serve_that_has_lost_its_node_does_not_end_in_success() {
    let rig = start(4, ArbiterKind::Embedded);
    let machine = rig.machine_with_only(0);
    let mut serve = driftline(&rig, "serve --workers 1 --listen n1=127.0.0.1:7000 -- cat");
    serve.env("DRIFTLINE_DIR", machine.path()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut serve = Running(serve.spawn().unwrap());
    BufReader::new(serve.0.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
    ok(&rig, "drain n0");
    rig.0.kill(0);
    kill_process(Pid::from_child(&serve.0), Signal::TERM).unwrap();
    let said = std::io::read_to_string(serve.0.stderr.take().unwrap()).unwrap();
    assert!(!serve.0.wait().unwrap().success() && said.contains("may not be shown"), "{said}");
}

fn its_listings_say_that_they_lack_those() {
    let rig = restart_n0_after_n2_has_left();
    let machine = rig.machine_with_only(0);
    for words in ["ps", "service list"] {
        let said =
            driftline(&rig, words).env("DRIFTLINE_DIR", machine.path()).output().unwrap().stderr;
        assert!(String::from_utf8_lossy(&said).contains("n2"), "`{words}` gave no warning");
    }
}

fn a_node_that_is_down_is_known_by_its_last_run() {
    let rig = Rig::start();
    let runs = |request| match rig.ask(0, request) {
        Response::Roster(all) => {
            Vec::from_iter(all.iter().filter(|it| it.name == "n2").map(|it| it.id))
        }
        other => panic!("{other:?}"),
    };
    for _ in 0..3 {
        rig.0.kill(2);
        rig.0.restart(2).unwrap();
        let Response::Info(info) = rig.ask(2, Request::Info) else { panic!() };
        eventually("it is listed", || (runs(Request::Roster) == [info.identity.id]).then_some(()));
    }
    let last = runs(Request::Roster);
    rig.0.kill(2);
    assert_eq!(
        eventually("it has left", || Some(runs(Request::Departed)).filter(|it| !it.is_empty())),
        last
    );
}

fn nodes_are_drained_across_round_trips_of_160_ms() {
    let network = Some(Network::enter(Duration::from_millis(80)).unwrap());
    let plan = Plan { arbiter: ArbiterKind::Etcd, ..Plan::new(5, DRIFTLINE.into()) };
    let rig = Rig(Cluster::start_in(network, plan).unwrap());
    let line = "while echo a; do sleep 0.1; done | cat | cat";
    assert!(driftline(&rig, "run --detach").arg(line).status().unwrap().success());
    for node in 0..3 {
        ok(&rig, &format!("drain n{node} --timeout 25s"));
        ok(&rig, &format!("uncordon n{node}"));
    }
}

fn a_daemon_that_stops_with_saved_bytes_fails_and_says_so() {
    let rig = Rig::with("--drain-timeout 1s");
    let [_reader, (_node, writer)] = rig.connected(1, 0, Framing::Bytes);
    writer.send(b"saved").unwrap();
    terminate(&rig, 1);
    eventually("its failure", || rig.0.crashed().pop());
    assert!(log_of(&rig, 1).contains("1 processes and 5 unread bytes"), "{}", log_of(&rig, 1));
}

fn a_name_that_two_daemons_have_is_a_problem_and_is_not_drained() {
    let rig = Rig::start();
    let _second = start_by_hand(&rig, "n1", "second");
    let is_named = |said: &String| said.contains("two daemons");
    eventually("the problem", || failure(&rig, "status --wait 0s").filter(is_named));
    assert!(ok(&rig, "nodes").contains("adrift"));
    assert!(failure(&rig, "drain n1").filter(is_named).is_some());
    let warning = driftline(&rig, "ps").output().unwrap().stderr;
    assert!(is_named(&String::from_utf8(warning).unwrap()));
    // Commands on any other machine reach only the second.
    let mut second = Client::connect(&rig.0.dir().join("second/sockets/n1")).unwrap();
    eventually("its word of the first", || second.info(PATIENCE).unwrap().namesake);
}

fn commands_reach_a_node_round_a_cut() {
    let rig = start(4, ArbiterKind::Embedded);
    rig.0.cut(&Cut::Between { victim: 0, other: 1, one_way: false }, Traffic::All).unwrap();
    let reach = || {
        let mut client = Client::connect_through(&rig.0.node(0).socket, "n1").unwrap();
        assert_eq!(client.info(PATIENCE).unwrap().identity.name, "n1");
    };
    // First with no link between the two, and then with one.
    reach();
    let _ends = rig.connected(0, 1, Framing::Bytes);
    reach();
}

fn and_round_one_that_gives_errors() {
    let rig = start(4, ArbiterKind::Embedded);
    let (from, to) = (rig.0.node(0).ip, rig.0.node(1).ip);
    let rule = format!("ip saddr {from} ip daddr {to} ip protocol tcp reject with tcp reset");
    let table = format!(
        "table ip firewall {{ chain c {{ type filter hook input priority 0; {rule}; }}; }}"
    );
    assert!(Command::new("nft").arg(table).status().unwrap().success());
    let mut client = Client::connect_through(&rig.0.node(0).socket, "n1").unwrap();
    assert_eq!(client.info(PATIENCE).unwrap().identity.name, "n1");
}

fn expecting(feed: &mut Running) -> impl FnMut(&str) + use<> {
    let mut lines = BufReader::new(feed.0.stdout.take().unwrap()).lines();
    move |event| {
        let line: Value = serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
        assert_eq!(line["event"], event);
    }
}

fn a_node_that_lacks_only_the_arbiter_has_not_left() {
    let rig = start(4, ArbiterKind::Etcd);
    let mut feed = rig.run(0, &mut driftline(&rig, "events n3 --json"));
    let mut expect = expecting(&mut feed);
    expect("watching");
    let cuts = [0, 1, 2].map(|other| Cut::Between { victim: 3, other, one_way: false });
    cuts.iter().for_each(|it| rig.0.cut(it, Traffic::All).unwrap());
    expect("adrift");
    assert!(failure(&rig, "declare-dead n3 --discard").unwrap().contains("n3 is alive"));
    cuts.iter().for_each(|it| rig.0.heal(it, Traffic::All).unwrap());
    expect("joined");
    rig.0.kill(3);
    expect("lost_touch");
    expect("left");
}

fn nor_has_it_when_the_tunnel_to_it_ends() {
    let rig = start(5, ArbiterKind::Etcd);
    let machine = rig.machine_with_only(4);
    let events = format!("--dir {} events n3 --json", machine.path().display());
    let mut feed = rig.run(0, &mut driftline(&rig, &events));
    let mut expect = expecting(&mut feed);
    expect("watching");
    let cuts = [0, 1, 2].map(|other| Cut::Between { victim: 3, other, one_way: false });
    cuts.iter().for_each(|it| rig.0.cut(it, Traffic::All).unwrap());
    expect("adrift");
    // A tunnel ends with the certificate under which it was made.
    for flags in ["", "--revoke-old"] {
        ok(&rig, &format!("certs --out {}/pki {flags} n4", rig.0.dir().display()));
    }
    rig.0.reload().unwrap();
    expect("lost_touch");
    expect("watching");
}

fn a_drain_leaves_no_job_on_one_node() {
    let rig = Rig::start();
    ok(&rig, "cordon n0");
    let id = ok(&rig, "run --detach hostname");
    ok(&rig, &format!("wait {id}"));
    let is_explained = |said: &String| said.contains("a job needs two");
    eventually("the reason", || {
        Some(failure(&rig, "drain n1 --timeout 2s").expect("it has one copy")).filter(is_explained)
    });

    // A node that admits nobody keeps streams' copies, and so it does a job's.
    rig.0.kill(0);
    let _closed = start_by_hand(&rig, "n0", "closed");
    let mut uncordon = driftline(&rig, "uncordon n0");
    uncordon.env("DRIFTLINE_DIR", rig.0.dir().join("closed"));
    eventually("its cordon ends", || uncordon.output().unwrap().status.success().then_some(()));
    ok(&rig, "drain n1 --timeout 50s");
    rig.0.kill(2);
    rig.0.restart(2).unwrap();
    let output = driftline(&rig, &format!("attach {id}")).output().unwrap();
    assert!(output.status.success() && !output.stdout.is_empty(), "{output:?}");
}

fn no_node_starts_where_its_reserved_ids_are_somebodys() {
    let dir = tempfile::tempdir().unwrap();
    for (file, line, is_refused) in [
        ("subuid", "ann:4292999999:2", true),
        ("subuid", "ann:100000:4294000000", true),
        ("subuid", "ann:0xFFE20000:65536", true),
        ("passwd", "ann:x:4293999999:1::/:", true),
        ("subuid", "ann:4292999999:1", false),
    ] {
        let script = format!(
            "mount -t tmpfs none /etc && echo {line} >/etc/{file} && exec {DRIFTLINE} node --name n0 \
             --listen 127.0.0.1:0 --arbiter 127.0.0.1:1 --cacert none --cert none --key none --dir ."
        );
        let mut node = Command::new("unshare");
        let output =
            node.args(["--mount", "sh", "-c", &script]).current_dir(&dir).output().unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert_eq!(said.contains(&format!("/etc/{file} gives `ann`")), is_refused, "{said}");
    }
}

//! `service update` replaces the workers behind open doors.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Child, Output, Stdio};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::thread;

use super::*;

crate::tests! {
    no_request_is_lost_to_an_update_of_programs,
    no_request_is_lost_to_an_update_of_servers,
    a_command_that_fails_leaves_the_old_workers,
    so_does_one_that_leaves_a_child_running,
    a_pipeline_passes_only_if_all_its_parts_live,
    it_outlives_its_leader_in_the_trial_and_its_command_in_the_roll,
    a_node_that_missed_it_never_starts_the_old_command,
    cordoned_copies_hold_no_update_up,
    neither_a_deaf_server_nor_a_scaling_to_0_passes_a_trial,
    a_later_update_takes_the_place_of_one_on_trial,
    bad_input_changes_nothing,
}

/// Each answers every line with its first argument.
const PROGRAM: &str = "while read -r _; do echo $1; done";
const SERVER: &str = "
import socketserver, sys
class Handler(socketserver.StreamRequestHandler):
    def handle(self):
        for _ in self.rfile: self.wfile.write(sys.argv[1].encode() + b'\\n')
socketserver.ThreadingTCPServer(('', 8000), Handler).serve_forever()
";

fn program(rig: &Rig, arguments: &str, word: &str) -> Command {
    let mut command = driftline(rig, &format!("{arguments} -- sh -c"));
    command.args([PROGRAM, "sh", word]);
    command
}

/// A shell runs `first`, and then the server.
fn server(rig: &Rig, arguments: &str, first: &str, word: &str) -> Command {
    let mut command = driftline(rig, &format!("{arguments} --port 8000 -- sh -c"));
    command.args([&format!("{first}\nexec python3 -c \"$0\" {word}"), SERVER]);
    command
}

#[track_caller]
fn succeeds(output: io::Result<Output>) -> String {
    let output = output.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[track_caller]
fn fails(output: io::Result<Output>, phrases: &[&str]) {
    let output = output.unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && phrases.iter().all(|it| said.contains(it)), "{said}");
}

fn begin(mut command: Command) -> Child {
    command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

fn doors_of(mut serve: Command) -> Vec<SocketAddr> {
    succeeds(serve.output()).lines().map(|it| it.parse().unwrap()).collect()
}

fn ask(mut socket: &TcpStream) -> io::Result<String> {
    let mut answer = String::new();
    socket.write_all(b"\n")?;
    BufReader::new(socket).read_line(&mut answer)?;
    answer.strip_suffix('\n').map(String::from).ok_or(io::ErrorKind::UnexpectedEof.into())
}

fn answer(door: SocketAddr) -> String {
    ask(&connect(door).unwrap()).unwrap()
}

/// The numbers of the workers, once there are so many, and all are ready and current.
fn await_workers(rig: &Rig, count: usize) -> Vec<Value> {
    eventually("only current workers are left", || {
        let service = list(rig).pop()?;
        let workers = service["workers"].as_array()?;
        let is_current = |it: &Value| it["state"] == "ready" && it["edition"] == "current";
        (workers.len() == count && workers.iter().all(is_current))
            .then(|| workers.iter().map(|it| it["number"].clone()).collect())
    })
}

/// Returns the leader's node, once there is a worker with each of these editions and states.
fn await_states(rig: &Rig, states: &[(&str, &str)]) -> usize {
    eventually("such workers", || {
        let service = list(rig).pop()?;
        let workers = service["workers"].as_array()?;
        let is_there = |&(edition, state): &(&str, &str)| {
            workers.iter().any(|it| it["edition"] == edition && it["state"] == state)
        };
        states.iter().all(is_there).then(|| index(&service["leader"]))
    })
}

/// Two clients make a connection for each request meanwhile, and every one must be answered.
fn under_load(door: SocketAddr, work: impl FnOnce()) {
    struct Stop<'a>(&'a AtomicBool);
    impl Drop for Stop<'_> {
        fn drop(&mut self) {
            self.0.store(true, SeqCst);
        }
    }
    let (is_over, answers) = (AtomicBool::new(false), AtomicUsize::new(0));
    thread::scope(|scope| {
        let _stop = Stop(&is_over);
        for _ in 0..2 {
            scope.spawn(|| {
                while !is_over.load(SeqCst) {
                    assert!(["old", "new"].contains(&answer(door).as_str()));
                    answers.fetch_add(1, SeqCst);
                }
            });
        }
        eventually("the load begins", || (answers.load(SeqCst) > 0).then_some(()));
        work();
    });
}

fn no_request_is_lost_to_an_update_of_programs() {
    let rig = start(3, ArbiterKind::Embedded);
    let door =
        doors_of(program(&rig, "serve --name echo -d --listen 127.0.0.1:0 --workers 6", "old"))[0];
    let lasting = connect(door).unwrap();
    assert_eq!(ask(&lasting).unwrap(), "old");
    under_load(door, || {
        let broken = driftline(&rig, "service update echo -- sh /no/such/script").output();
        fails(broken, &["/no/such/script", "exited with status", "the old workers go on"]);
        assert_eq!(answer(door), "old");
        succeeds(program(&rig, "service update echo", "new").output());
        eventually("one old worker is left", || {
            list(&rig).pop().filter(|it| it["workers"].as_array().unwrap().len() == 7)
        });
    });
    (0..12).for_each(|_| assert_eq!(answer(door), "new"));
    assert_eq!(ask(&lasting).unwrap(), "old");
    assert!(list(&rig)[0]["command"].as_str().unwrap().ends_with("new"));

    // A limit also reaches the workers that an earlier update has left.
    succeeds(program(&rig, "service update echo --grace 0s", "newer").output());
    await_workers(&rig, 6);
    assert!(ask(&lasting).is_err());
    assert_eq!(answer(door), "newer");
}

fn no_request_is_lost_to_an_update_of_servers() {
    let rig = start(3, ArbiterKind::Embedded);
    let door =
        doors_of(server(&rig, "serve --name echo -d --listen 127.0.0.1:0 --workers 2", "", "old"))
            [0];
    let lasting = connect(door).unwrap();
    assert_eq!(ask(&lasting).unwrap(), "old");
    under_load(door, || {
        succeeds(server(&rig, "service update echo", "", "new").output());
        assert_eq!(ask(&lasting).unwrap(), "old");
        drop(lasting);
        await_workers(&rig, 2);
    });
    assert_eq!(answer(door), "new");
}

fn a_command_that_fails_leaves_the_old_workers() {
    let rig = start(3, ArbiterKind::Embedded);
    let door =
        doors_of(server(&rig, "serve --name echo -d --listen 127.0.0.1:0 --workers 2", "", "old"))
            [0];
    let (workers, command) = (await_workers(&rig, 2), list(&rig)[0]["command"].clone());
    // It listens, and fails once a connection waits for it.
    let late = "exec python3 -c 'import select, socket, sys
select.select([socket.create_server((\"\", 8000))], [], []); sys.exit(\"no such module\")'";
    under_load(door, || {
        for (script, phrases) in [
            ("echo bad settings >&2; exit 3", ["bad settings\n", "status 3"]),
            (late, ["no such module\n", "status 1"]),
        ] {
            let update = server(&rig, "service update echo", script, "never").output();
            fails(update, &[&phrases[..], &["the old workers go on"]].concat());
        }
    });
    assert_eq!((await_workers(&rig, 2), &list(&rig)[0]["command"]), (workers, &command));
    ok(&rig, "service scale echo 3");
    await_workers(&rig, 3);
    assert_eq!(answer(door), "old");
}

fn so_does_one_that_leaves_a_child_running() {
    const FAILING: &str = "setsid sleep 1000 & sleep 1; echo no database >&2; exit 3";
    let rig = start(3, ArbiterKind::Embedded);
    let serve = "serve --name echo -d --listen 127.0.0.1:0 --workers 1";
    let listens = format!("setsid python3 -c \"$0\" never & {FAILING}");
    let door = doors_of(server(&rig, serve, "", "old"))[0];
    fails(
        server(&rig, "service update echo", &listens, "never").output(),
        &["no database", "status 3"],
    );
    assert_eq!(answer(door), "old");
    ok(&rig, "service remove echo");
    let door = doors_of(program(&rig, serve, "old"))[0];
    let update = driftline(&rig, "service update echo -- sh -c").arg(FAILING).output();
    fails(update, &["no database", "status 3"]);
    assert_eq!(answer(door), "old");
}

fn a_pipeline_passes_only_if_all_its_parts_live() {
    let rig = start(3, ArbiterKind::Embedded);
    let door =
        doors_of(program(&rig, "serve --name echo -d --listen 127.0.0.1:0 --workers 1", "old"))[0];
    let update = |line: &str| driftline(&rig, "service update echo -- sh -c").arg(line).output();
    fails(update("cat | (sleep 1; no-such-command)"), &["no-such-command", "its pipeline"]);
    assert_eq!(answer(door), "old");
    succeeds(update("cat | while read -r _; do echo new; done"));
    assert_eq!(answer(door), "new");
}

/// Each new worker waits for a file, before it listens.
fn it_outlives_its_leader_in_the_trial_and_its_command_in_the_roll() {
    let rig = start(5, ArbiterKind::Embedded);
    let doors: String = (0..5).map(|it| format!(" --listen n{it}=127.0.0.1:0")).collect();
    let doors =
        doors_of(server(&rig, &format!("serve --name echo -d --workers 3 {doors}"), "", "old"));
    let [one, all] = ["one", "all"].map(|it| rig.0.dir().join(it));
    let wait = format!("until [ -e {all:?} ] || rm {one:?} 2>/dev/null; do sleep 0.1; done");
    let mut update = begin(server(&rig, "service update echo", &wait, "new"));
    let first = await_states(&rig, &[("trial", "starting")]);
    rig.0.kill(first);
    eventually("the next leader tries it", || {
        (await_states(&rig, &[("trial", "starting")]) != first).then_some(())
    });
    fs::write(one, "").unwrap();

    let second =
        await_states(&rig, &[("old", "ready"), ("current", "ready"), ("current", "starting")]);
    assert!(update.try_wait().unwrap().is_none());
    update.kill().and_then(|()| update.wait()).unwrap();
    rig.0.kill(second);
    fs::write(all, "").unwrap();
    eventually("the third leader", || {
        list(&rig).pop().filter(|it| it["leader"].is_string() && index(&it["leader"]) != second)
    });
    await_workers(&rig, 3);
    (0..5)
        .filter(|it| ![first, second].contains(it))
        .for_each(|it| assert_eq!(answer(doors[it]), "new"));
}

fn a_node_that_missed_it_never_starts_the_old_command() {
    let rig = start(3, ArbiterKind::Embedded);
    let serve = "serve --name echo -d --listen n0=127.0.0.1:0 --listen n1=127.0.0.1:0 --workers 2";
    let door = doors_of(program(&rig, serve, "old"))[0];
    eventually("three copies", || {
        list(&rig).pop().filter(|it| it["copies"].as_array().unwrap().len() == 3)
    });
    rig.0.kill(0);
    succeeds(program(&rig, "service update echo", "new-command").output());
    [1, 2].into_iter().for_each(|it| rig.0.kill(it));

    // It has the lead before any node that could give it the command is back.
    rig.0.restart(0).unwrap();
    eventually("it leads", || list(&rig).pop().filter(|it| it["leader"] == "n0"));
    rig.0.restart(1).unwrap();
    await_workers(&rig, 2);
    assert_eq!(answer(door), "new-command");
    let file = ClusterDir::new(rig.0.dir()).state("n0").join("services/0.echo.msgpack");
    eventually("it is on that disk", || {
        fs::read(&file).ok()?.windows(11).position(|it| it == b"new-command")
    });
}

fn neither_a_deaf_server_nor_a_scaling_to_0_passes_a_trial() {
    let rig = start(3, ArbiterKind::Embedded);
    let door =
        doors_of(server(&rig, "serve --name echo -d --listen 127.0.0.1:0 --workers 1", "", "old"))
            [0];
    // It fails only once it has lived for longer than a trial takes.
    let deaf = "exec python3 -c 'import socket, sys, time
listener = socket.create_server((\"\", 8000)); time.sleep(15); sys.exit(\"it never loaded\")'";
    under_load(door, || {
        let update = server(&rig, "service update echo", deaf, "never").output();
        fails(update, &["it never loaded", "the old workers go on"]);
    });

    let gate = rig.0.dir().join("gate");
    let script = format!("until [ -e {gate:?} ]; do sleep 0.1; done; exit 3");
    let update = begin(server(&rig, "service update echo", &script, "never"));
    await_states(&rig, &[("trial", "starting")]);
    ok(&rig, "service scale echo 0");
    fs::write(gate, "").unwrap();
    fails(update.wait_with_output(), &["status 3"]);
}

/// A cordoned node takes no process from another, and so no command.
fn cordoned_copies_hold_no_update_up() {
    let rig = start(6, ArbiterKind::Embedded);
    let doors: String = (3..6).map(|it| format!(" --listen n{it}=127.0.0.1:0")).collect();
    let door =
        doors_of(program(&rig, &format!("serve --name echo -d --workers 2 {doors}"), "old"))[0];
    let copies = list(&rig)[0]["copies"].as_array().unwrap().clone();
    copies.iter().for_each(|it| _ = ok(&rig, &format!("cordon n{}", index(it))));
    succeeds(program(&rig, "service update echo", "new").output());
    assert_eq!(answer(door), "new");
    copies.iter().for_each(|it| _ = ok(&rig, &format!("uncordon n{}", index(it))));
    eventually("they get the command", || {
        list(&rig).pop().filter(|it| it["problems"] == Value::Array(Vec::new()))
    });
}

fn a_later_update_takes_the_place_of_one_on_trial() {
    let rig = start(3, ArbiterKind::Embedded);
    doors_of(server(&rig, "serve --name echo -d --listen 127.0.0.1:0 --workers 1", "", "old"));
    let stuck = || {
        let update = begin(server(&rig, "service update echo", "sleep 600", "never"));
        await_states(&rig, &[("trial", "starting")]);
        update
    };
    let first = stuck();
    fails(server(&rig, "service update echo", "exit 3", "never").output(), &["status 3"]);
    fails(first.wait_with_output(), &["a later update"]);
    await_workers(&rig, 1);
    let last = stuck();
    ok(&rig, "service remove echo");
    fails(last.wait_with_output(), &["has been removed"]);
}

fn bad_input_changes_nothing() {
    let rig = start(3, ArbiterKind::Embedded);
    doors_of(program(&rig, "serve --name echo -d --listen 127.0.0.1:0 --workers 1", "old"));
    let before = await_workers(&rig, 1);
    for (arguments, phrase) in [
        ("echo", "<COMMAND>"),
        ("other -- cat", "there is no service `other`"),
        ("~61001/echo -- cat", "only its own user"),
        ("echo -- no-such-program", "command not found"),
        ("echo --port 8000 -- cat", "was made without --port"),
        ("echo --grace soon -- cat", "--grace"),
        ("echo --grace 2h -- cat", "an hour at most"),
        ("echo --nodes nowhere -- cat", "nowhere"),
        ("echo --listen 127.0.0.1:1 -- cat", "--listen"),
    ] {
        fails(driftline(&rig, &format!("service update {arguments}")).output(), &[phrase]);
    }
    let mut large = driftline(&rig, "service update echo -- cat");
    fails(large.args(vec!["x".repeat(100_000); 3]).output(), &["are over 262144 bytes"]);
    let mut elsewhere = driftline(&rig, "service update echo -- cat");
    fails(elsewhere.current_dir("/proc").output(), &["/proc", "the old workers go on"]);
    assert_eq!(await_workers(&rig, 1), before);
}

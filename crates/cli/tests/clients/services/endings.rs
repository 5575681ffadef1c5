//! However a connection or a service ends, saved bytes arrive, and only a whole answer ends cleanly.

use std::io::{BufRead, BufReader, ErrorKind};
use std::os::unix::process::ExitStatusExt;
use std::process::Stdio;

use driftline_node::control::{self, service};
use rustix::process::{Pid, Signal, kill_process};

use super::*;

crate::tests! {
    it_ends_with_its_caller_though_the_node_of_its_only_door_is_dead,
    a_slow_worker_reads_all_of_an_upload_whose_door_has_died,
    a_removal_resets_half_an_answer,
    its_caller_shows_all_of_stderr_once_though_the_leader_dies,
    a_slow_one_shows_all_of_a_retired_workers_though_the_leader_is_drained,
    and_calls_no_worker_lost_that_has_retired_meanwhile,
    and_though_the_service_is_removed,
    and_though_it_is_removed_with_a_full_log,
    and_with_a_worker_that_waits_to_write,
    a_crashed_worker_is_replaced_while_the_caller_is_stopped,
    a_stopped_caller_shows_all_after_a_new_leader_and_a_removal,
    and_a_crashed_workers_last_line_after_a_new_leader,
    and_though_the_crashed_workers_node_has_restarted,
    or_is_down_when_the_caller_resumes,
    and_a_running_workers_lines_after_each_node_has_crashed_in_turn,
    no_node_keeps_those_lines_once_the_caller_has_ended,
    nor_if_that_ended_after_the_removal,
    a_stopped_caller_says_that_a_crash_of_every_node_may_have_cost_lines,
    a_worker_whose_stderr_is_lost_is_replaced,
    one_whose_caller_is_stopped_outlives_a_restart_of_its_homes,
    one_whose_caller_died_with_its_nodes_leaves_the_port_free_and_ends,
    serve_dies_of_a_signal_unless_that_is_the_end_of_its_work,
    one_that_is_killed_can_be_started_again_at_once,
    a_removed_ones_caller_takes_none_of_its_successors_stderr,
    a_caller_that_resumes_while_its_nodes_are_down_waits_for_them,
    one_that_is_starting_outlasts_a_restart_of_its_machines_node,
}

fn serve_script(rig: &Rig, flags: &str, script: &str) -> SocketAddr {
    serve_one(rig, flags, &["python3", "-c", script])
}

/// Flags, and the start of a program that has one connection as the descriptors `source` and `sink`.
const KINDS: [(&str, &str); 1] = [("", "source, sink = 0, 1")];

fn a_slow_worker_reads_all_of_an_upload_whose_door_has_died() {
    const SLOW: &str = "
import contextlib, os, sys, time
os.write(sink, b'a')
while not os.path.exists('go'): time.sleep(0.05)
with contextlib.suppress(OSError): os.write(sink, b'b')
time.sleep(6)
count, ending = 0, 'a clean end'
try:
    while data := os.read(source, 4096): count += len(data)
except ConnectionError: ending = 'a reset'
sys.stderr.write(f'read {count} and {ending}\\n')
";
    for (flags, start_of_it) in KINDS {
        let rig = start(3, ArbiterKind::Embedded);
        let mut socket =
            connect(serve_script(&rig, flags, &format!("{start_of_it}{SLOW}"))).unwrap();
        socket.read_exact(&mut [0]).and_then(|()| socket.write_all(&[0; 200_000])).unwrap();
        // Nothing tells a TCP client when its bytes are saved.
        std::thread::sleep(Duration::from_secs(2));
        rig.0.kill(0);
        std::fs::write(rig.0.dir().join("go"), "").unwrap();
        let log =
            || String::from_utf8(driftline(&rig, "service logs echo").output().ok()?.stdout).ok();
        let said = eventually("its count", || log().filter(|it| it.contains("read ")));
        assert_eq!(said, "read 200000 and a reset\n", "{flags}");
    }
}

fn a_removal_resets_half_an_answer() {
    let rig = start(3, ArbiterKind::Embedded);
    for (flags, start_of_it) in KINDS {
        let script =
            format!("{start_of_it}\nimport os; os.write(sink, b'half'); os.read(source, 1)");
        let mut socket = connect(serve_script(&rig, flags, &script)).unwrap();
        socket.read_exact(&mut [0; 4]).unwrap();
        ok(&rig, "service remove echo");
        assert_eq!(
            socket.read(&mut [0]).map_err(|it| it.kind()),
            Err(ErrorKind::ConnectionReset),
            "{flags}"
        );
    }
}

fn its_caller_shows_all_of_stderr_once_though_the_leader_dies() {
    const LINES: usize = 1_000_000;
    let rig = start(5, ArbiterKind::Embedded);
    let mut serve =
        driftline(&rig, "serve --listen 127.0.0.1:0 --listen 127.0.0.1:0 --workers 1 -- sh -c");
    let mut serve = rig.run(0, serve.arg(format!("seq {LINES} >&2")).stderr(Stdio::piped()));
    let doors = BufReader::new(serve.0.stdout.take().unwrap()).lines().take(2);
    let doors = Vec::from_iter(doors.map(|it| it.unwrap().parse().unwrap()));
    let leader = index(&list(&rig)[0]["leader"]);
    let _socket = connect(doors[usize::from(leader == 0)]).unwrap();
    let mut lines = BufReader::new(serve.0.stderr.take().unwrap()).lines();
    for number in 1..=LINES {
        assert_eq!(lines.next().unwrap().unwrap(), number.to_string());
        if number == LINES / 4 {
            rig.0.kill(leader);
        }
    }
}

fn a_slow_one_shows_all_of_a_retired_workers_though_the_leader_is_drained() {
    shows_all_late(30_000, |leader| format!("drain {leader} --close-doors"));
}

fn and_though_the_service_is_removed() {
    shows_all_late(30_000, |_| "service remove echo".to_owned());
}

/// That is more than the stream alone takes of one worker's.
fn and_though_it_is_removed_with_a_full_log() {
    shows_all_late(48_000, |_| "service remove echo".to_owned());
}

fn and_with_a_worker_that_waits_to_write() {
    let rig = start(3, ArbiterKind::Embedded);
    let mut serve = stopped_caller(&rig);
    let mut socket = connect(([127, 0, 0, 1], 7000).into()).unwrap();
    socket.write_all(b"eval while printf %4000s @ >&2; do echo; done\n").unwrap();
    // The stream takes no more than 256 KiB of one worker's, so it is soon full.
    let mut written = vec![0; 60];
    socket.read_exact(&mut written).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
    assert_eq!(socket.read_to_end(&mut written).unwrap_err().kind(), ErrorKind::WouldBlock);
    socket.set_read_timeout(Some(PATIENCE / 2)).unwrap();
    ok(&rig, "service remove echo");
    socket.read_to_end(&mut written).unwrap_err();
    let shown = io::read_to_string(resume(&mut serve)).unwrap().matches("  @").count();
    assert!(shown >= written.len(), "{shown} of {} writes were shown", written.len());
}

/// Nobody reads the caller's stderr until its worker has been scaled away, and that command has run.
fn shows_all_late(count: usize, command: fn(&str) -> String) {
    let rig = start(5, ArbiterKind::Embedded);
    let mut serve = driftline(&rig, "serve --name echo --listen 127.0.0.1:0 --workers 1 -- sh -c");
    let mut serve = rig.run(0, serve.arg("read n; seq $n $((n + 999)) >&2").stderr(Stdio::piped()));
    let door = BufReader::new(serve.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    for first in (0..count).step_by(1000) {
        let mut socket = connect(door.parse().unwrap()).unwrap();
        socket.write_all(format!("{first}\n").as_bytes()).unwrap();
        io::read_to_string(socket).unwrap();
    }
    let leader = list(&rig)[0]["leader"].clone();
    ok(&rig, "service scale echo 0");
    // Long enough for a worker that does not wait to have gone.
    std::thread::sleep(Duration::from_secs(1));
    ok(&rig, &command(leader.as_str().unwrap()));
    let lines = BufReader::new(serve.0.stderr.take().unwrap()).lines();
    let number = |line: String| line.parse::<usize>().inspect_err(|_| eprintln!("{line:?}")).ok();
    let numbers = lines.filter_map(move |it| number(it.unwrap())).take(count);
    let reading = std::thread::spawn(move || {
        let mut next = 0;
        let mut jumps =
            Vec::from_iter(numbers.map(|it| (std::mem::replace(&mut next, it + 1), it)));
        jumps.retain(|(due, shown)| due != shown);
        (jumps, next)
    });
    eventually("every line", || reading.is_finished().then_some(()));
    assert_eq!(reading.join().unwrap(), (vec![], count), "lines due and shown instead; the end");
}

fn and_calls_no_worker_lost_that_has_retired_meanwhile() {
    let rig = start(5, ArbiterKind::Embedded);
    let mut serve = stopped_caller(&rig);
    ok(&rig, "service scale echo 0");
    eventually("it retires", || list(&rig)[0]["workers"].get(0).is_none().then_some(()));
    let leader = list(&rig)[0]["leader"].clone();
    ok(&rig, &format!("drain {} --close-doors", leader.as_str().unwrap()));
    kill_process(Pid::from_child(&serve.0), Signal::CONT).unwrap();
    // Nothing shows when it has heard from the next leader, which settles in 2.4 s.
    std::thread::sleep(Duration::from_secs(6));
    kill_process(Pid::from_child(&serve.0), Signal::TERM).unwrap();
    let said = io::read_to_string(serve.0.stderr.take().unwrap()).unwrap();
    assert!(!said.contains("lost"), "{said}");
}

/// Its worker logs and runs the line that `call` sends it.
fn stopped_caller(rig: &Rig) -> crate::rig::Running {
    let mut serve =
        driftline(rig, "serve --name echo --listen 127.0.0.1:7000 --workers 1 -- sh -c");
    let mut serve =
        rig.run(0, serve.arg("read word; echo $word >&2; $word").stderr(Stdio::piped()));
    serve.0.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    kill_process(Pid::from_child(&serve.0), Signal::STOP).unwrap();
    serve
}

fn call(line: &str) -> Result<String, ErrorKind> {
    let mut socket = connect(([127, 0, 0, 1], 7000).into()).map_err(|it| it.kind())?;
    socket.write_all(line.as_bytes()).map_err(|it| it.kind())?;
    io::read_to_string(socket).map_err(|it| it.kind())
}

fn a_crashed_worker_is_replaced_while_the_caller_is_stopped() {
    let rig = start(3, ArbiterKind::Embedded);
    let _serve = stopped_caller(&rig);
    assert_eq!(call("eval kill -9 $$\n"), Err(ErrorKind::ConnectionReset));
    assert_eq!(eventually("its successor", || call("echo on\n").ok()), "on\n");
    // One that has retired waits for the caller, and no connection waits for it.
    ok(&rig, "service scale echo 0");
    assert_eq!(eventually("it retires", || call("true\n").err()), ErrorKind::ConnectionReset);
}

fn resume(serve: &mut crate::rig::Running) -> std::process::ChildStderr {
    kill_process(Pid::from_child(&serve.0), Signal::CONT).unwrap();
    serve.0.stderr.take().unwrap()
}

fn drain_leader(rig: &Rig) {
    ok(rig, &format!("drain --close-doors n{}", index(&list(rig)[0]["leader"])));
}

fn a_stopped_caller_shows_all_after_a_new_leader_and_a_removal() {
    let rig = start(5, ArbiterKind::Embedded);
    let mut serve = stopped_caller(&rig);
    call("true last\n").unwrap();
    drain_leader(&rig);
    ok(&rig, "service remove echo");
    assert_eq!(io::read_to_string(resume(&mut serve)).unwrap().matches("true last").count(), 1);
}

/// With the node of its worker, which has crashed under an earlier leader.
fn stopped_caller_that_has_missed_a_crash() -> (Rig, crate::rig::Running, usize) {
    let rig = start(5, ArbiterKind::Embedded);
    let serve = stopped_caller(&rig);
    let node = index(&list(&rig)[0]["workers"][0]["node"]);
    assert_eq!(call("eval kill -9 $$\n"), Err(ErrorKind::ConnectionReset));
    drain_leader(&rig);
    (rig, serve, node)
}

/// The nodes of the processes that keep the workers' stderr, once there are so many.
fn await_collectors(rig: &Rig, count: usize) -> Vec<usize> {
    let has_one = |&node: &usize| {
        let all =
            Client::connect(&rig.0.node(node).socket).and_then(|mut it| it.processes(PATIENCE));
        all.is_ok_and(|all| all.iter().any(|it| it.command == "stderr of echo"))
    };
    let nodes = || Vec::from_iter((0..rig.0.size()).filter(has_one));
    eventually("its collectors", || Some(nodes()).filter(|it| it.len() == count))
}

fn await_last_line(stderr: impl BufRead + Send + 'static) {
    let mut lines = stderr.lines().map_while(Result::ok);
    let reading = std::thread::spawn(move || lines.any(|it| it == "eval kill -9 $$"));
    eventually("its last line", || reading.is_finished().then_some(()));
    assert!(reading.join().unwrap());
}

fn and_a_crashed_workers_last_line_after_a_new_leader() {
    let (_rig, mut serve, _) = stopped_caller_that_has_missed_a_crash();
    await_last_line(BufReader::new(resume(&mut serve)));
}

fn and_though_the_crashed_workers_node_has_restarted() {
    let (rig, mut serve, node) = stopped_caller_that_has_missed_a_crash();
    rig.0.kill(node);
    wipe_disk(&rig, node);
    rig.0.restart(node).unwrap();
    ok(&rig, "service remove echo");
    let shown = io::read_to_string(resume(&mut serve)).unwrap();
    assert_eq!(shown.matches("eval kill").count(), 1, "{shown}");
    await_collectors(&rig, 0);
}

fn or_is_down_when_the_caller_resumes() {
    let (rig, mut serve, node) = stopped_caller_that_has_missed_a_crash();
    ok(&rig, &format!("drain --close-doors n{node}"));
    rig.0.kill(node);
    await_last_line(BufReader::new(resume(&mut serve)));
}

/// Each crash takes the worker, the leader or a collector, with lines that nobody has shown.
fn and_a_running_workers_lines_after_each_node_has_crashed_in_turn() {
    let rig = start(3, ArbiterKind::Embedded);
    let mut serve = stopped_caller(&rig);
    let has_two_copies = |it: &Value| it["streams_with_one_copy"] == 0;
    let mut written = Vec::new();
    for node in 0..3 {
        written.push(eventually("an answer", || {
            let line = format!("echo line-{}", rand::random::<u64>());
            call(&format!("{line}\n")).ok().filter(|it| !it.is_empty()).map(|_| line)
        }));
        // One crash at a time is what any stream outlives.
        eventually("each stream has two collectors", || {
            let status = serde_json::from_str(&ok(&rig, "status --json")).unwrap();
            (has_two_copies(&status) && every_stream_has_two_collectors(&rig)).then_some(())
        });
        rig.0.kill(node);
        rig.0.restart(node).unwrap();
    }
    ok(&rig, "service remove echo");
    let shown = io::read_to_string(resume(&mut serve)).unwrap();
    assert!(written.iter().all(|it| shown.matches(it).count() == 1), "{written:?}: {shown}");
}

fn every_stream_has_two_collectors(rig: &Rig) -> bool {
    let ask = |node, request| match rig.ask(node, control::Request::Service(request)) {
        control::Response::Service(response) => response,
        other => panic!("{other:?}"),
    };
    let service::Response::Registered(Ok(all)) = ask(0, service::Request::Registered(None)) else {
        return false;
    };
    let request = service::Request::Streams(all[0].0.clone(), all[0].1.id);
    let on = |node| match ask(node, request.clone()) {
        service::Response::Streams(streams) => streams,
        other => panic!("{other:?}"),
    };
    let nodes = Vec::from_iter((0..rig.0.size()).map(on));
    nodes.iter().flatten().all(|stream| nodes.iter().filter(|it| it.contains(stream)).count() > 1)
}

fn no_node_keeps_those_lines_once_the_caller_has_ended() {
    let (rig, serve, _) = stopped_caller_that_has_missed_a_crash();
    drop(serve);
    await_collectors(&rig, 0);
}

fn nor_if_that_ended_after_the_removal() {
    let rig = start(3, ArbiterKind::Embedded);
    let serve = stopped_caller(&rig);
    call("true last\n").unwrap();
    ok(&rig, "service remove echo");
    await_collectors(&rig, 2);
    drop(serve);
    await_collectors(&rig, 0);
}

fn a_stopped_caller_says_that_a_crash_of_every_node_may_have_cost_lines() {
    let rig = start(3, ArbiterKind::Embedded);
    let mut serve = stopped_caller(&rig);
    call("true last\n").unwrap();
    rig.0.kill_all();
    (0..3).for_each(|node| rig.0.restart(node).unwrap());
    eventually("its next worker", || list(&rig).pop().filter(|it| it["ready"] == 1));
    let said = BufReader::new(resume(&mut serve)).lines().map(Result::unwrap);
    let said = said.filter(|it| !it.contains("was lost on node")).take(1).collect::<String>();
    assert!(said.contains("may be missing"), "{said}");
}

/// Otherwise each later connection would die of `SIGPIPE` at its first line.
fn a_worker_whose_stderr_is_lost_is_replaced() {
    let rig = start(3, ArbiterKind::Embedded);
    let mut serve = stopped_caller(&rig);
    eventually("the worker's successor", || {
        for collector in
            processes(&rig).filter(|it| it.command == "stderr of echo").collect::<Vec<_>>()
        {
            let kill = control::Request::Kill(collector.id);
            (0..3).for_each(|it| {
                _ = Client::connect(&rig.0.node(it).socket).unwrap().call(kill.clone(), PATIENCE)
            });
        }
        list(&rig)[0]["workers"].get(0).is_none_or(|it| it["number"] != 1).then_some(())
    });
    assert_eq!(eventually("an answer", || call("echo on\n").ok()), "on\n");
    let mut lines = BufReader::new(resume(&mut serve)).lines();
    assert!(lines.any(|it| it.unwrap() == "echo on"));
}

/// A stopped caller cannot tie itself again.
fn one_whose_caller_is_stopped_outlives_a_restart_of_its_homes() {
    let rig = start(3, ArbiterKind::Embedded);
    let serve = stopped_caller(&rig);
    rig.0.kill_all();
    (0..3).for_each(|node| rig.0.restart(node).unwrap());
    let began = std::time::Instant::now();
    // That is well over the 15 s for which a leader waits for a caller.
    while began.elapsed() < PATIENCE / 3 {
        assert!(!list(&rig).is_empty(), "it was removed");
        std::thread::sleep(Duration::from_millis(500));
    }
    assert_eq!(eventually("an answer", || call("echo on\n").ok()), "on\n");
    drop(serve);
    eventually("it ends", || list(&rig).is_empty().then_some(()));
}

fn one_whose_caller_died_with_its_nodes_leaves_the_port_free_and_ends() {
    let rig = start(3, ArbiterKind::Embedded);
    let mut serve = rig.run(0, &mut driftline(&rig, "serve --listen n0=127.0.0.1:7000 -- cat"));
    serve.0.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    rig.0.kill_all();
    drop(serve);
    (0..3).for_each(|node| rig.0.restart(node).unwrap());
    eventually("it ends", || {
        assert!(TcpStream::connect("127.0.0.1:7000").is_err());
        std::thread::sleep(Duration::from_millis(100));
        (list(&rig).is_empty() && count_workers(&rig) == 0).then_some(())
    });
}

fn it_ends_with_its_caller_though_the_node_of_its_only_door_is_dead() {
    let rig = start(5, ArbiterKind::Embedded);
    let mut serve = rig.run(0, &mut driftline(&rig, "serve --listen n4=127.0.0.1:0 -- cat"));
    serve.0.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    rig.0.kill(4);
    drop(serve);
    eventually("it ends", || (list(&rig).is_empty() && count_workers(&rig) == 0).then_some(()));
}

fn a_removed_ones_caller_takes_none_of_its_successors_stderr() {
    let rig = start(3, ArbiterKind::Embedded);
    let mut first = stopped_caller(&rig);
    call("true first\n").unwrap();
    ok(&rig, "service remove echo");
    let mut second = stopped_caller(&rig);
    call("true second\n").unwrap();
    let counts = |serve| {
        let shown = io::read_to_string(resume(serve)).unwrap();
        ["true first", "true second"].map(|it| shown.matches(it).count())
    };
    assert_eq!(counts(&mut first), [1, 0]);
    ok(&rig, "service remove echo");
    assert_eq!(counts(&mut second), [0, 1]);
}

fn a_caller_that_resumes_while_its_nodes_are_down_waits_for_them() {
    let rig = start(3, ArbiterKind::Embedded);
    let mut serve = stopped_caller(&rig);
    rig.0.kill_all();
    // Longer than it waits for a node while it runs.
    std::thread::sleep(Duration::from_secs(31));
    let _stderr = resume(&mut serve);
    std::thread::sleep(Duration::from_secs(1));
    (0..3).for_each(|node| rig.0.restart(node).unwrap());
    assert_eq!(serve.0.try_wait().unwrap(), None);
    eventually("its door", || TcpStream::connect("127.0.0.1:7000").ok());
}

fn one_that_is_killed_can_be_started_again_at_once() {
    let rig = start(3, ArbiterKind::Embedded);
    (0..10).for_each(|_| drop(stopped_caller(&rig)));
}

fn one_that_is_starting_outlasts_a_restart_of_its_machines_node() {
    let rig = start(4, ArbiterKind::Embedded);
    let machine = rig.machine_with_only(0);
    let mut serve =
        driftline(&rig, "serve -d --workers 1 --port 8000 --listen n1=127.0.0.1:7000 -- sh -c");
    serve.arg("until [ -e go ]; do sleep 0.1; done; exec python3 -m http.server 8000");
    serve.env("DRIFTLINE_DIR", machine.path()).current_dir(rig.0.dir()).stdout(Stdio::piped());
    let serve = crate::rig::Running(serve.spawn().unwrap());
    eventually("its worker", || list(&rig).pop()?["workers"].get(0).cloned());
    rig.0.kill(0);
    eventually("its next leader", || list(&rig).pop()?["leader"].as_str().map(drop));
    rig.0.restart(0).unwrap();
    std::fs::write(rig.0.dir().join("go"), "").unwrap();
    assert_eq!(serve.finish(), "127.0.0.1:7000\n");
}

fn serve_dies_of_a_signal_unless_that_is_the_end_of_its_work() {
    let rig = start(3, ArbiterKind::Embedded);
    let (never_ready, ready) = ("--detach --port 8000 -- sleep 1000", "-- cat");
    for (rest, signal, dies) in [
        (never_ready, Signal::TERM, true),
        (ready, Signal::INT, true),
        (ready, Signal::TERM, false),
    ] {
        let serve = driftline(&rig, &format!("serve --name echo --listen 127.0.0.1:0 {rest}"));
        // The tests may have been started with SIGINT ignored.
        let mut command = Command::new("env");
        command.arg("--default-signal").arg(serve.get_program()).args(serve.get_args());
        let mut serve = rig.run(0, command.current_dir("/"));
        if rest == ready {
            serve.0.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        }
        eventually("it is made", || list(&rig).pop());
        kill_process(Pid::from_child(&serve.0), signal).unwrap();
        let status = serve.0.wait().unwrap();
        assert_eq!((status.signal(), status.success()), (dies.then_some(signal.as_raw()), !dies));
        eventually("it is removed", || list(&rig).is_empty().then_some(()));
    }
}

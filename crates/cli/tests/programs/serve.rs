//! Real TCP clients against workers that keep moving.

mod unread;

use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};

use super::{Job, MODES, Rig};
use crate::sandbox::{eventually, text};

const HTTP_WORKER: [&str; 2] =
    ["python3", concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/http_worker.py")];

/// With its first address.
fn serve(rig: &Rig, flags: &str, command: &[&str]) -> (Job, String) {
    let mut job = Job::start(
        rig.command(&format!("serve --verbose --listen 127.0.0.1:0 {flags} --")).args(command),
    );
    let address = job.read_line();
    (job, address)
}

fn stop(job: Job) {
    job.signal(Signal::TERM);
    job.finish().expect(0, &[]);
}

fn exchange(address: &str, request: &str) -> String {
    let (mut socket, mut reply) = (TcpStream::connect(address).unwrap(), String::new());
    socket.write_all(request.as_bytes()).unwrap();
    socket.shutdown(Shutdown::Write).unwrap();
    socket.read_to_string(&mut reply).unwrap();
    reply
}

#[test]
fn curl_fetches_a_gigabyte_from_a_moving_worker() {
    let rig = Rig::new();
    let (server, address) = serve(&rig, "--workers 2 --churn 10", &HTTP_WORKER);
    let mut curl = Command::new("curl");
    curl.args(["-sSf", "--noproxy", "*", &format!("http://{address}/blocks/1000")]);
    let mut curl = curl.stdout(Stdio::piped()).spawn().unwrap();
    let (mut body, mut block) = (curl.stdout.take().unwrap(), vec![0; 1_000_000]);
    for number in 0..1_000 {
        body.read_exact(&mut block).unwrap();
        assert!(block == format!("{number:09}\n").repeat(100_000).as_bytes(), "block {number}");
        if number % 100 == 0 {
            let workers = [["worker 1 ", "moved from"], ["worker 2 ", "moved from"]];
            let counts = workers.map(|it| server.said(&it).len());
            workers.iter().zip(counts).for_each(|(it, count)| _ = server.await_said(it, count + 1));
        }
    }
    assert_eq!(body.read(&mut block).unwrap(), 0);
    assert!(curl.wait().unwrap().success());
    stop(server);
}

#[test]
fn wrk_sees_no_error_in_thirty_seconds_of_moves() {
    let rig = Rig::new();
    let (server, address) = serve(&rig, "--workers 4 --churn 10", &HTTP_WORKER);
    let mut wrk = Command::new("wrk");
    let output = wrk
        .args(["-t2", "-c4", "-d30s", "--timeout", "10s", &format!("http://{address}/")])
        .output()
        .unwrap();
    let report = text(&output.stdout);
    println!("{report}{} moves", server.said(&["moved from"]).len());
    assert!(output.status.success() && !report.contains("errors") && !report.contains("Non-2xx"));
    let requests =
        report.lines().find_map(|it| it.split_once(" requests in")?.0.trim().parse::<u64>().ok());
    assert!(requests > Some(1_000));
    for worker in 1..=4 {
        assert!(server.said(&[&format!("worker {worker} "), "moved from"]).len() >= 5);
    }
    stop(server);
}

#[test]
fn short_connections_are_served_at_every_door_while_workers_move() {
    let rig = Rig::new();
    for flags in MODES {
        let flags = format!("{flags} --listen 127.0.0.2:0 --workers 2 --churn 50");
        let (mut server, first) = serve(&rig, &flags, &["tr", "a-z", "A-Z"]);
        let doors = [first, server.read_line()];
        let mut count = 0;
        while count < 100 || server.said(&["moved from"]).len() < 20 {
            assert_eq!(
                exchange(&doors[count % 2], &format!("hello {count}")),
                format!("HELLO {count}")
            );
            count += 1;
        }
        server.signal(Signal::KILL);
        server.finish();
        eventually("the doors close", || {
            doors.iter().all(|door| TcpStream::connect(door).is_err())
        });
    }
}

#[test]
fn a_lost_worker_resets_its_connection_and_is_replaced() {
    let rig = Rig::new();
    let (server, address) = serve(&rig, "--workers 1", &["cat"]);
    let mut socket = TcpStream::connect(&address).unwrap();
    socket.write_all(b"x").unwrap();
    socket.read_exact(&mut [0]).unwrap();
    rig.signal_node(rig.stage("cat")["node"].as_str().unwrap(), Signal::KILL);
    assert_eq!(socket.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
    server.await_said(&["worker 1 (`cat`) was lost on node"], 1);
    assert_eq!(exchange(&address, "again"), "again");
    stop(server);
}

/// Each of the three processes that stand behind a worker is killed in turn, and then its program.
#[test]
fn a_worker_that_is_killed_in_mid_answer_resets_its_connection() {
    let rig = Rig::new();
    for flags in MODES {
        let command = ["sh", "-c", "echo half; exec sleep 600"];
        let (server, address) = serve(&rig, &format!("{flags} --workers 1"), &command);
        for victim in 0..4 {
            let mut socket = TcpStream::connect(&address).unwrap();
            socket.read_exact(&mut [0; 5]).unwrap();
            let children = |pid: i32| {
                let list = std::fs::read_to_string(format!("/proc/{pid}/task/{pid}/children"));
                Vec::<i32>::from_iter(
                    list.unwrap().split_whitespace().map(|it| it.parse().unwrap()),
                )
            };
            let outer = rig.stage("sh -c")["pid"].as_i64().unwrap() as i32;
            let [init, warden] = children(outer)[..] else { panic!("not two children") };
            let pid = [outer, init, warden, children(warden)[0]][victim];
            kill_process(Pid::from_raw(pid).unwrap(), Signal::KILL).unwrap();
            let ending = socket.read(&mut [0]).map_err(|error| error.kind());
            assert_eq!(ending, Err(ErrorKind::ConnectionReset), "victim {victim} {flags}");
        }
        stop(server);
    }
}

/// Returns the server, its two doors, and a connection through the second, once the first's node is killed.
fn lose_the_first_node(rig: &Rig, flags: &str) -> (Job, [String; 2], TcpStream) {
    let (mut server, first) =
        serve(rig, &format!("{flags} --listen 127.0.0.2:0 --workers 1"), &["tee", "/dev/stderr"]);
    let doors = [first, server.read_line()];
    let mut socket = TcpStream::connect(&doors[1]).unwrap();
    socket.write_all(b"x").unwrap();
    socket.read_exact(&mut [0]).unwrap();
    rig.signal_node("n0", Signal::KILL);
    let is_reopened = |it: &serde_json::Value| {
        it["node"] != "n0"
            && it["command"].as_str().unwrap().starts_with(&format!("door {}", doors[0]))
    };
    eventually("the first door is open again", || rig.list("ps").iter().any(is_reopened));
    (server, doors, socket)
}

#[test]
fn serve_goes_on_through_another_node_when_its_own_dies() {
    let rig = Rig::new();
    let (server, doors, _) = lose_the_first_node(&rig, "");
    doors.iter().for_each(|door| assert_eq!(exchange(door, "again"), "again"));
    stop(server);
}

/// The flag for a machine that has only the first two nodes, and no supervisor.
fn small_machine(rig: &Rig) -> String {
    let machine = rig.path().join("machine");
    std::fs::create_dir_all(machine.join("sockets")).unwrap();
    for name in ["n0", "n0.clients", "n1", "n1.clients"] {
        let socket = rig.path().join("cluster/sockets").join(name);
        std::os::unix::fs::symlink(socket, machine.join("sockets").join(name)).unwrap();
    }
    format!("--dir {}", machine.display())
}

/// Without a supervisor, a command reaches for a node that does not answer through the others.
#[test]
fn it_does_so_on_a_machine_whose_nodes_have_no_supervisor() {
    let rig = Rig::new();
    let (server, doors, _) = lose_the_first_node(&rig, &small_machine(&rig));
    doors.iter().for_each(|door| assert_eq!(exchange(door, "again"), "again"));
    stop(server);
}

#[test]
fn the_first_leader_takes_a_dead_nodes_door_over() {
    let rig = Rig::new();
    let flags = format!("{} --listen 127.0.0.2:0 --workers 1", small_machine(&rig));
    let (mut server, _) = serve(&rig, &flags, &["cat"]);
    server.read_line();
    let service = rig.list("service list").remove(0);
    let doors = service["doors"].as_array().unwrap();
    let door = doors.iter().find(|it| it["node"] != service["leader"]).unwrap();
    rig.signal_node(door["node"].as_str().unwrap(), Signal::KILL);
    let command = format!("door {}", door["address"].as_str().unwrap());
    eventually("the leader has that door", || {
        let mut here = rig.list("ps").into_iter().filter(|it| it["node"] == service["leader"]);
        here.any(|it| it["command"].as_str().unwrap().starts_with(&command))
    });
    stop(server);
}

#[test]
fn it_goes_on_though_all_its_doors_were_on_that_node() {
    let rig = Rig::new();
    let (server, address) = serve(&rig, "--workers 1", &["cat"]);
    rig.signal_node("n0", Signal::KILL);
    eventually("another node has the door", || {
        rig.list("service list")[0]["doors"][0]["node"].as_str().is_some_and(|it| it != "n0")
    });
    assert_eq!(exchange(&address, "again"), "again");
    stop(server);
}

#[test]
fn a_connection_that_does_not_use_the_node_of_serve_outlives_that() {
    let rig = Rig::new();
    let (server, _, mut socket) = lose_the_first_node(&rig, "");
    socket.write_all(b"still here\n").unwrap();
    socket.read_exact(&mut [0; 11]).expect("the connection goes on");
    server.await_said(&["still here"], 1);
    server.signal(Signal::KILL);
    assert_eq!(socket.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
}

#[test]
fn serve_holds_up_no_drain_of_a_node_on_which_it_has_only_a_door() {
    let rig = Rig::new();
    let (server, address) = serve(&rig, "--listen 127.0.0.2:0 --workers 1", &["cat"]);
    rig.ok("drain n1 --close-doors");
    assert_eq!(exchange(&address, "still"), "still");
    stop(server);
}

#[test]
fn serve_ends_though_the_node_of_its_second_door_is_paused() {
    let rig = Rig::new();
    let (server, _) = serve(&rig, "--listen 127.0.0.2:0 --workers 1", &["cat"]);
    rig.signal_node("n1", Signal::STOP);
    stop(server);
}

#[test]
fn a_controller_is_started_again_once_its_node_is_back() {
    let rig = Rig::new();
    let (server, _) = serve(&rig, "--listen 127.0.0.2:0 --workers 1", &["cat"]);
    let has_a_controller = || {
        let is_serve = |command: &str| command.starts_with("service ");
        rig.list("ps")
            .iter()
            .any(|it| it["node"] == "n1" && is_serve(it["command"].as_str().unwrap()))
    };
    assert!(has_a_controller());
    rig.signal_node("n1", Signal::KILL);
    eventually("the node is back", || rig.command("join n1").output().unwrap().status.success());
    eventually("there is a controller again", has_a_controller);
    stop(server);
}

#[test]
fn a_paused_controller_does_not_hold_up_the_replacement_of_workers() {
    let rig = Rig::new();
    let (server, _) = serve(&rig, "--listen 127.0.0.2:0 --workers 1", &["cat"]);
    if rig.stage("cat")["node"] != "n1" {
        rig.ok(&format!("{} --to n1", rig.move_command("cat")));
    }
    rig.signal_node("n1", Signal::STOP);
    let lost = server.await_said(&["worker 1", "was lost"], 1);
    let delay = server.await_said(&["started on"], 2) - lost;
    // A loop that waited for the deputy's node would give it 10 s to answer.
    assert!(delay < Duration::from_millis(9_500), "it took {delay:?}");
    stop(server);
}

#[test]
fn standard_error_is_shown_again_after_the_node_of_serve_was_given_up() {
    let rig = Rig::new();
    let (server, address) =
        serve(&rig, "--listen 127.0.0.2:0 --workers 1", &["tee", "/dev/stderr"]);
    let home = rig.list("nodes").into_iter().find(|node| node["name"] == "n0").unwrap();
    let home = Pid::from_raw(home["pid"].as_i64().unwrap() as i32).unwrap();
    kill_process(home, Signal::STOP).unwrap();
    thread::sleep(Duration::from_secs(8));
    kill_process(home, Signal::CONT).unwrap();
    eventually("a worker's words are shown", || {
        // The old worker takes its connections along.
        let mut socket = TcpStream::connect(&address).unwrap();
        socket.write_all(b"back again\n").and_then(|()| socket.read_exact(&mut [0; 11])).ok();
        !server.said(&["back again"]).is_empty()
    });
    stop(server);
}

/// Its exit waits for the paused node, which gives its other threads time to speak, and then fails.
#[test]
fn serve_reports_no_error_of_its_own_exit() {
    let rig = Rig::new();
    let (server, _) = serve(&rig, "--workers 1", &["cat"]);
    rig.signal_node(rig.stage("cat")["node"].as_str().unwrap(), Signal::STOP);
    server.signal(Signal::TERM);
    let ended = server.finish();
    ended.expect(0, &[]);
    assert!(!ended.stderr.contains("cut short"), "{}", ended.stderr);
}

#[test]
fn a_stage_that_is_killed_while_its_program_cannot_start_leaves_nothing_behind() {
    const LEASE: &str = "
import fcntl, os, signal, sys
signal.signal(signal.SIGIO, lambda *_: print('someone waits'))
fcntl.fcntl(os.open('leased', os.O_RDONLY), fcntl.F_SETLEASE, fcntl.F_WRLCK)
print('held'); sys.stdin.read()
";
    let rig = Rig::new();
    // Another test's child would keep a file open that this process wrote, and so prevent the lease.
    assert!(
        Command::new("cp")
            .arg("/bin/cat")
            .arg(rig.path().join("leased"))
            .status()
            .unwrap()
            .success()
    );
    let mut holder =
        Job::start(Command::new("python3").args(["-uc", LEASE]).current_dir(rig.path()));
    assert_eq!(holder.read_line(), "held");
    let (server, address) = serve(&rig, "--workers 1", &["./leased"]);
    let _caller = TcpStream::connect(address).unwrap();
    assert_eq!(holder.read_line(), "someone waits");
    server.signal(Signal::KILL);
    // The kernel itself breaks the lease after 45 s.
    let began = Instant::now();
    eventually("no warden", || !rig.processes().iter().any(|it| it.command.contains("warden")));
    assert!(began.elapsed().as_secs() < 30);
    holder.finish().expect(0, &[]);
}

#[test]
fn a_connection_that_does_not_use_the_node_of_serve_outlives_a_long_pause_of_that() {
    let rig = Rig::new();
    let (mut server, _) = serve(&rig, "--listen 127.0.0.2:0 --workers 1", &["cat"]);
    let mut socket = TcpStream::connect(server.read_line()).unwrap();
    let mut echo = || socket.write_all(b"x").and_then(|()| socket.read_exact(&mut [0]));
    echo().unwrap();
    let home = rig.list("nodes").into_iter().find(|node| node["name"] == "n0").unwrap();
    let home = Pid::from_raw(home["pid"].as_i64().unwrap() as i32).unwrap();
    kill_process(home, Signal::STOP).unwrap();
    thread::sleep(Duration::from_secs(8));
    echo().unwrap();
    kill_process(home, Signal::CONT).unwrap();
    for _ in 0..300 {
        echo().expect("the connection goes on");
        thread::sleep(Duration::from_millis(100));
    }
    stop(server);
}

#[test]
fn an_upload_that_is_cut_short_has_no_clean_end() {
    const WORKER: &str = "
import os, select, sys
def say(*words): print(*words, file=sys.stderr, flush=True)
say('first', os.read(0, 4))
os.read(0, 1) == b'p' and select.select([0], [], [])
try: say('then', os.read(0, 9))
except OSError as error: say('then', type(error).__name__, 'and', os.read(0, 9))
";
    let rig = Rig::new();
    let (mut server, _) =
        serve(&rig, "--listen 127.0.0.2:0 --workers 1", &["python3", "-c", WORKER]);
    let door = server.read_line();
    for (count, way) in (1..).zip(["read", "poll", "the door dies"]) {
        let mut socket = TcpStream::connect(&door).unwrap();
        socket.write_all(format!("half{}", &way[..1]).as_bytes()).unwrap();
        server.await_said(&["first b'half'"], count);
        if way == "the door dies" {
            if rig.stage("python3")["node"] == "n1" {
                rig.ok(&format!("{} --to n2", rig.move_command("python3")));
            }
            rig.signal_node("n1", Signal::KILL);
        } else {
            reset(socket);
        }
        server.await_said(&["then "], count);
        assert_eq!(server.said(&["then ConnectionResetError and b''"]).len(), count, "{way}");
    }
    stop(server);
}

/// A kernel pipe can only end.
#[test]
fn with_buffered_writes_serve_reports_an_upload_that_is_cut_short() {
    let rig = Rig::new();
    let (server, address) = serve(&rig, "--buffered-writes --workers 1", &["cat"]);
    let mut socket = TcpStream::connect(&address).unwrap();
    socket.write_all(b"x").and_then(|()| socket.read_exact(&mut [0])).unwrap();
    reset(socket);
    server.await_said(&["worker 1", "its input failed"], 1);
    assert_eq!(exchange(&address, "again"), "again");
    stop(server);
}

fn reset(socket: TcpStream) {
    rustix::net::sockopt::set_socket_linger(&socket, Some(Duration::ZERO)).unwrap();
}

#[test]
fn a_workers_temporary_files_are_kept() {
    let store = "import tempfile; it = tempfile.NamedTemporaryFile('w', delete=False); it.write(input()); print(it.name)";
    let local = super::temporary::with_local_tmp as fn() -> Rig;
    for (start, place) in [(local, "/var/tmp/left-by-a-stage.*"), (Rig::new, "/tmp/stage-*")] {
        let rig = start();
        let mut command = rig.command("serve --listen 127.0.0.1:0 --workers 1 -- python3 -c");
        let mut server = Job::start(command.arg(store).env_remove("TMPDIR"));
        let path = exchange(&server.read_line(), "stored\n");
        let name = path.trim().rsplit('/').next().unwrap();
        server.await_said(&["worker 1", "it has left", place.trim_end_matches('*')], 1);
        let take = format!("it=$(grep -lx stored {place}/{name}) && rm $it && rmdir ${{it%/*}}");
        super::builds::bash(&rig, &take).finish().expect(0, &[]);
        stop(server);
    }
}

#[test]
fn a_later_connection_finds_them_in_the_callers_directory() {
    let rig = super::temporary::with_local_tmp();
    let mut command = rig.command("serve --tmp=caller --listen 127.0.0.1:0 --workers 1 -- sh -c");
    let mut server = Job::start(command.arg("cd $TMPDIR; echo >>count; wc -l <count"));
    let address = server.read_line();
    let counts = [(); 2].map(|()| exchange(&address, ""));
    stop(server);
    assert_eq!(counts, ["1\n", "2\n"]);
}

#[test]
fn the_files_of_a_worker_that_only_looks_for_tmpdir_are_kept() {
    let rig = Rig::new();
    let store = "import os, tempfile
it = tempfile.NamedTemporaryFile('w', delete=False, dir=os.environ.get('TMPDIR'))
it.write(input()); print(os.path.basename(it.name))";
    let mut command = rig.command("serve --listen 127.0.0.1:0 --workers 1 -- python3 -c");
    let mut server = Job::start(command.arg(store).env_remove("TMPDIR"));
    let name = exchange(&server.read_line(), "stored\n");
    let take = format!(
        "it=$(grep -lx stored /var/tmp/left-by-a-stage.*/{}) && rm $it && rmdir ${{it%/*}}",
        name.trim()
    );
    eventually("it is kept", || super::builds::bash(&rig, &take).finish().status == 0);
    stop(server);
}

#[test]
fn a_worker_that_is_given_the_callers_directory_has_tmpdir_as_the_caller_has() {
    let rig = Rig::new();
    let mut command =
        rig.command("serve --tmp=caller --listen 127.0.0.1:0 --workers 1 -- python3 -c");
    let show = "import os, tempfile; print(os.environ.get('TMPDIR'), tempfile.gettempdir())";
    let mut server = Job::start(command.arg(show).env_remove("TMPDIR"));
    let shown = exchange(&server.read_line(), "");
    stop(server);
    assert_eq!(shown, "None /tmp\n");
}

#[test]
fn it_is_refused_under_fakeroot() {
    let script = "fakeroot-sysv driftline serve --detach --name it --workers 1 --listen 127.0.0.1:8080 -- ls";
    super::builds::bash(&Rig::new(), script).finish().expect(1, &["after the `--`"]);
}

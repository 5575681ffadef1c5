//! Stages that cannot move: how they are shown, and how `drain --deadline` ends them.

use std::fs;
use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::process::Stdio;
use std::time::Duration;

use driftline_cluster::ClusterDir;
use driftline_node::control::PinCause;

use crate::sandbox::{eventually, text};
use crate::{Job, Rig};

/// It holds what no move carries. Its argument says what it does on `SIGTERM`.
const PINNED: &str = "import ctypes, signal, sys, time
ctypes.CDLL(None).inotify_init()
def warned(*_):
    open(sys.argv[1], 'w').close()
    if sys.argv[1] == 'exits': sys.exit(0)
signal.signal(signal.SIGTERM, warned)
open('ready-' + sys.argv[1], 'w').close()
while True: time.sleep(1)";

fn await_file(rig: &Rig, name: &str) {
    eventually(name, || rig.path().join(name).exists());
}

/// What the metric is made from.
fn pinned_on_n1(rig: &Rig, cause: PinCause) -> u64 {
    let mut client = ClusterDir::new(&rig.path().join("cluster")).client("n1").unwrap();
    client.usage(std::time::Duration::from_secs(60)).unwrap().host.pinned[cause as usize]
}

#[test]
fn a_deadline_warns_and_ends_only_what_cannot_move() {
    let rig = Rig::new();
    rig.write("pinned.py", PINNED);
    rig.ok("cordon n2");
    let start = |line: &str| {
        let job = rig.start("--nodes n1,n2", line);
        job.await_said(&["started on n1"], 1);
        job
    };
    let [exits, ignores, mut free] =
        ["python3 pinned.py exits", "exec python3 pinned.py ignores", "cat"].map(start);
    let bound = rig.start("--nodes n1", "sleep 1000");
    let mut detach = rig.command("run --detach --nodes n1,n2");
    let id = detach.arg("python3 pinned.py job").stdin(Stdio::null()).output().unwrap().stdout;
    ["ready-exits", "ready-ignores", "ready-job"].iter().for_each(|it| await_file(&rig, it));
    assert_eq!(rig.stage("sleep")["pinned"], "it may run on no other node");
    assert!(rig.stage("cat")["pinned"].is_null());

    rig.ok("uncordon n2");
    assert!(!rig.run("drain n1 --timeout 0s").status.success());
    eventually("all three are refused", || pinned_on_n1(&rig, PinCause::Program) == 3);
    eventually("the free one has left", || rig.stage("cat")["node"] == "n2");
    assert_eq!(rig.ok("ps").matches("# cannot move: its last move was refused").count(), 3);
    let jobs = rig.ok("jobs");
    assert!(jobs.contains("cannot leave n1") && jobs.contains("inotify"), "{jobs}");
    assert!(!rig.path().join("exits").exists());

    // The warning comes at once, and the end only with a later deadline.
    let mut patient = rig.start_drain("--deadline 1h --grace 1h");
    ["exits", "ignores", "job"].iter().for_each(|it| await_file(&rig, it));
    exits.finish().expect(122, &["was sent SIGTERM", "inotify"]);
    bound.finish().expect(122, &["no other of those is open"]);
    assert_eq!(rig.stage("exec python3")["node"], "n1");
    rig.ok("drain n1 --deadline 0s --timeout 60s");
    assert!(patient.wait().unwrap().success());
    ignores.finish().expect(122, &["killed at the drain's deadline"]);
    rig.fails(&format!("wait {}", text(&id)), 122, &["was sent SIGTERM", "inotify"]);
    free.feed(b"whole\n");
    assert_eq!(free.finish().expect(0, &[]), "whole\n");
}

#[test]
fn make_deletes_the_target_of_an_evicted_recipe_and_leftovers_end() {
    let rig = Rig::new();
    rig.write("Makefile", "out:\n\ttrap 'exit 0' TERM; echo half >out; sleep 1000 & wait\n");
    let shell = format!("SHELL={} sh --nodes n1", crate::sandbox::BINARY);
    let mut make = std::process::Command::new("make");
    make.arg(shell).current_dir(rig.path()).env("DRIFTLINE_DIR", rig.path().join("cluster"));
    let make = Job::start(&mut make);
    let leaves = "trap '' TERM; sleep 2000 </dev/null >/dev/null 2>&1 &";
    rig.start("--nodes n1", leaves).finish().expect(0, &[]);
    eventually("the recipe runs", || rig.calls("sleep 1000").len() == 1);
    rig.ok("drain n1 --deadline 1s --timeout 60s");
    make.finish().expect(2, &["was sent SIGTERM"]);
    assert!(fs::metadata(rig.path().join("out")).is_err());
}

#[test]
fn an_evicted_recipe_is_run_again_if_that_was_asked() {
    let rig = Rig::new();
    rig.write("pinned.py", PINNED);
    rig.write("once", "");
    let recipe = "echo half >>out; rm once && python3 pinned.py exits; echo whole >>out";
    let job = Job::start(rig.command("sh --retries 1 --nodes n1,n2 -c").arg(recipe));
    await_file(&rig, "ready-exits");
    let node = rig.stage("echo half")["node"].as_str().unwrap().to_owned();
    rig.ok(&format!("drain {node} --deadline 1h --grace 1h"));
    job.finish().expect(0, &["was sent SIGTERM", "running the recipe again"]);
    assert_eq!(fs::read_to_string(rig.path().join("out")).unwrap(), "half\nwhole\n");
}

/// Only a worker that is scaled away has a limit of its own, of half a minute.
#[test]
fn a_worker_has_the_whole_grace_for_its_connection() {
    let rig = Rig::new();
    let serve = "serve --listen n0=127.0.0.1:0 --workers 1 --no-moves --nodes n1 -- cat";
    let mut server = Job::start(&mut rig.command(serve));
    let mut socket = TcpStream::connect(server.read_line()).unwrap();
    let mut echo = || socket.write_all(b"x").and_then(|()| socket.read_exact(&mut [0]));
    echo().unwrap();
    let mut patient = rig.start_drain("--deadline 1h --grace 1h");
    std::thread::sleep(driftline_service::FINISHING_TIME + Duration::from_secs(3));
    echo().expect("its connection goes on");
    rig.ok("drain n1 --deadline 0s --timeout 60s");
    assert_eq!(echo().unwrap_err().kind(), ErrorKind::ConnectionReset);
    assert!(patient.wait().unwrap().success());
    server.signal(rustix::process::Signal::TERM);
    server.finish();
}

#[test]
fn a_bad_deadline_drains_nothing_and_uncordon_forgets_a_good_one() {
    let rig = Rig::new();
    for flags in [
        "--deadline soon",
        "--deadline 99years",
        "--grace 1s",
        "--deadline 1s --grace x",
        "--deadline 1s --dry-run",
    ] {
        rig.fails(&format!("drain n1 {flags}"), 2, &["error:"]);
    }
    assert_eq!(rig.list("nodes n1")[0]["duty"], "open");

    rig.write("pinned.py", PINNED);
    let job = rig.start("--nodes n1", "exec python3 pinned.py ignores");
    await_file(&rig, "ready-ignores");
    let mut drain = rig.start_drain("--deadline 1h --grace 1h");
    await_file(&rig, "ignores");
    rig.ok("uncordon n1");
    assert!(!drain.wait().unwrap().success());
    // A drain that remembered the first warning would give no second one.
    fs::remove_file(rig.path().join("ignores")).unwrap();
    let mut drain = rig.start_drain("--deadline 1h --grace 1h");
    await_file(&rig, "ignores");
    job.signal(rustix::process::Signal::HUP);
    job.finish().expect(122, &[]);
    assert!(drain.wait().unwrap().success());
}

impl Rig {
    fn start_drain(&self, flags: &str) -> std::process::Child {
        self.0.start(&format!("drain n1 {flags}"))
    }
}

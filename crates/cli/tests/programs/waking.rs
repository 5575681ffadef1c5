//! Nodes that wake after standing still for longer than `give-up`.

use std::path::Path;
use std::time::Duration;
use std::{fs, thread};

use rustix::process::{Pid, Signal, kill_process};

use super::{Job, Rig};
use crate::sandbox::eventually;

/// Its first run writes `result` as fast as it can. The second stays until there is a file `go`.
const RECIPE: &str = "if mkdir first 2>/dev/null; then
        while :; do echo old >>result; done
    fi
    echo new >>result; touch again; until [ -e go ]; do sleep 0.02; done; cat result";

fn daemons(rig: &Rig) -> Vec<(String, Pid)> {
    let pid = |it: &serde_json::Value| Pid::from_raw(it["pid"].as_i64().unwrap() as i32).unwrap();
    let nodes = rig.list("nodes");
    nodes.iter().map(|it| (it["name"].as_str().unwrap().to_owned(), pid(it))).collect()
}

/// Where the caller's node is silent, the woken one asks for as long as it may.
#[test]
fn a_woken_stage_never_writes_beside_its_rerun() {
    for (nodes, is_answered) in
        ["", "--nodes n1,n2"].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let rig = Rig::new();
        rig.write("recipe", RECIPE);
        let daemons = daemons(&rig);
        let daemon = |name: &str| daemons.iter().find(|it| it.0 == name).unwrap().1;
        let mut command = rig.command(&format!("exec --retries 1 {nodes} -- sh recipe result"));
        let job = Job::start(command.env("DRIFTLINE_SOCKET", "cluster/sockets/n0.clients"));
        eventually("the recipe runs", || rig.path().join("result").exists());
        let lost = daemon(rig.stage("sh recipe")["node"].as_str().unwrap());
        let first = rig.processes().into_iter().find(|it| it.command.trim() == "sh recipe result");
        let first = format!("/proc/{}", first.unwrap().pid);

        kill_process(lost, Signal::STOP).unwrap();
        eventually("it runs again", || rig.path().join("again").exists());
        if !is_answered {
            kill_process(daemon("n0"), Signal::STOP).unwrap();
        }
        kill_process(lost, Signal::CONT).unwrap();
        eventually("the first run has ended", || !Path::new(&first).exists());
        kill_process(daemon("n0"), Signal::CONT).unwrap();
        rig.write("go", "");
        assert_eq!(job.finish().expect(0, &["was lost", "again"]), "new\n");
        assert_eq!(fs::read_to_string(rig.path().join("result")).unwrap(), "new\n");
    }
}

#[test]
fn nodes_that_wake_together_answer_each_other_in_time() {
    let rig = Rig::with(|sandbox| sandbox.command("up --detach --nodes 2"));
    let daemons = daemons(&rig);
    let mut command = rig.command("run --nodes n1 cat");
    let mut job = Job::start(command.env("DRIFTLINE_SOCKET", "cluster/sockets/n0.clients"));
    job.feed(b"one\n");
    rig.await_blocked("cat", libc::SYS_read);
    daemons.iter().for_each(|it| kill_process(it.1, Signal::STOP).unwrap());
    job.feed(b"two\n");
    thread::sleep(Duration::from_secs(6));
    daemons.iter().for_each(|it| kill_process(it.1, Signal::CONT).unwrap());
    job.feed(b"three\n");
    assert_eq!(job.finish().expect(0, &[]), "one\ntwo\nthree\n");
}

//! Detached pipelines, while their nodes are killed, paused and drained.

mod attaching;
mod placing;

use std::fs::File;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Command, Stdio};

use rustix::process::{Resource, Rlimit, Signal, setrlimit};
use serde_json::{Value, json};

use super::{Job, MODES, Rig, numbers};
use crate::sandbox::{eventually, text};

const AWAIT_GO: &str = "until [ -e go ]; do sleep 0.1; done";

impl Rig {
    /// Its caller is on `n0`.
    fn detach_with(&self, flags: &str, pipeline: &str, stdin: impl Into<Stdio>) -> String {
        let mut run = self.command(&format!("run --detach {flags}"));
        let socket = driftline_cluster::ClusterDir::new(&self.path().join("cluster")).socket("n0");
        run.env(driftline_local::SOCKET_VARIABLE, driftline_local::socket_beside(&socket));
        let output = run.arg(pipeline).stdin(stdin).output().unwrap();
        assert!(output.status.success() && output.stderr.is_empty(), "{output:?}");
        text(&output.stdout).strip_suffix('\n').unwrap().to_owned()
    }

    fn detach(&self, pipeline: &str) -> String {
        self.detach_with("", pipeline, Stdio::null())
    }

    /// Its entry in `jobs`, once that is as wanted.
    #[track_caller]
    fn job_when(&self, id: &str, is_wanted: impl Fn(&Value) -> bool) -> Value {
        let mut found = None;
        eventually("the job is as wanted", || {
            found = self.list("jobs").into_iter().find(|it| it["id"] == id && is_wanted(it));
            found.is_some()
        });
        found.unwrap()
    }

    /// The two nodes that keep it, once neither is `former`.
    #[track_caller]
    fn copies(&self, id: &str, former: &str) -> [String; 2] {
        let copies = |job: &Value| serde_json::from_value::<[String; 2]>(job["copies"].clone());
        let job = self.job_when(id, |job| copies(job).is_ok_and(|it| !it.contains(&former.into())));
        copies(&job).unwrap()
    }

    /// No keeper is on the stage's node, or will go there.
    fn set_stage_apart(&self, start: &str) -> String {
        self.move_to_empty_node(start);
        let node = self.stage(start)["node"].as_str().unwrap().to_owned();
        self.ok(&format!("cordon {node}"));
        node
    }

    /// One that has succeeded, and a node that keeps it.
    fn spent_job(&self) -> (String, String) {
        let id = self.detach("true");
        self.follow("attach", &id).finish().expect(0, &[]);
        let [_, node] = self.copies(&id, "");
        (id, node)
    }

    fn follow(&self, command: &str, id: &str) -> Job {
        Job::start(self.command(command).arg(id))
    }
}

#[test]
fn a_job_gives_bashs_output_and_status_after_its_callers_node_is_killed() {
    let rig = Rig::new();
    let line = format!("{{ seq 500000; {AWAIT_GO}; seq 9; echo oh >&2; exit 3; }} | rev | tr 1 x");
    let ids = MODES.map(|flags| rig.detach_with(flags, &line, Stdio::null()));
    rig.signal_node("n0", Signal::KILL);
    rig.write("go", "");
    let mut bash = Command::new("bash");
    let bash = bash.args(["-o", "pipefail", "-c", &line]).current_dir(rig.path()).output().unwrap();
    for id in ids {
        let status = bash.status.code().unwrap();
        assert_eq!(rig.follow("wait", &id).finish().expect(status, &[]), "");
        assert!(rig.follow("attach", &id).finish().expect(status, &["oh"]) == text(&bash.stdout));
        assert_eq!(rig.follow("attach", &id).finish().expect(status, &["an earlier"]), "");
        rig.ok(&format!("jobs remove {id}"));
        rig.fails(&format!("wait {id}"), 125, &["there is no job", "`driftline jobs` lists"]);
    }
    assert_eq!(rig.list("ps"), [] as [Value; 0]);
}

#[test]
fn stages_that_were_meant_for_a_dead_node_leave_the_callers_too() {
    let rig = Rig::new();
    rig.signal_node("n1", Signal::KILL);
    let id = rig.detach(&format!("{{ {AWAIT_GO}; echo 1; }} | cat | cat | cat | cat"));
    assert!(rig.list("ps --node n0").iter().all(|it| it["pid"].is_null()));
    rig.write("go", "");
    assert_eq!(rig.follow("attach", &id).finish().expect(0, &[]), "1\n");
}

#[test]
fn unread_output_outlives_each_of_its_nodes_in_turn_while_a_reader_is_attached() {
    let rig = Rig::new();
    let id = rig.detach(&format!("seq 500000; {AWAIT_GO}; seq 500001 600000"));
    rig.set_stage_apart("seq");
    rig.job_when(&id, |job| job["unread_bytes"] == numbers(500_000).len());
    let mut reader = rig.follow("attach", &id);
    assert_eq!(reader.read_line(), "1");
    for node in rig.copies(&id, "") {
        rig.signal_node(&node, Signal::KILL);
        rig.copies(&id, &node);
    }
    rig.write("go", "");
    assert!(reader.finish().expect(0, &[]) == numbers(600_000)[2..]);
}

#[test]
fn a_keeper_that_dies_amid_writes_takes_no_byte_with_it() {
    let rig = Rig::new();
    let id = rig.detach("until [ -e go ]; do echo $((++n)); done; echo $n >count");
    rig.set_stage_apart("until");
    let mut reader = rig.follow("attach", &id);
    reader.collect();
    let [node, _] = rig.copies(&id, "");
    rig.signal_node(&node, Signal::KILL);
    rig.write("go", "");
    let output = reader.finish().expect(0, &[]);
    let count = std::fs::read_to_string(rig.path().join("count")).unwrap();
    assert!(output == numbers(count.trim().parse().unwrap()));
}

#[test]
fn a_keeper_that_wakes_after_it_was_replaced_goes_away() {
    let rig = Rig::new();
    let id = rig.detach(&format!("seq 1000; {AWAIT_GO}; seq 1001 2000"));
    rig.set_stage_apart("seq");
    let [paused, _] = rig.copies(&id, "");
    let others = Vec::from_iter((0..6).map(|it| format!("n{it}")).filter(|it| *it != paused));
    let keepers =
        |ps: &str| rig.list(ps).iter().filter(|it| it["command"] == format!("job {id}")).count();
    let pid = rig.list("nodes").iter().find(|it| it["name"] == *paused).unwrap()["pid"].as_i64();
    rig.signal_node(&paused, Signal::STOP);
    eventually("it is replaced", || keepers(&format!("ps --node {}", others.join(","))) == 2);
    rig.write("go", "");
    rig.await_idle();
    let pid = rustix::process::Pid::from_raw(pid.unwrap() as i32).unwrap();
    rustix::process::kill_process(pid, Signal::CONT).unwrap();
    assert_eq!(rig.follow("attach", &id).finish().expect(0, &[]), numbers(2_000));
    eventually("two are left", || keepers("ps") == 2);
}

#[test]
fn neither_a_job_nor_its_stalled_reader_holds_a_drain_up() {
    let rig = Rig::with(|sandbox| sandbox.command("up --detach --nodes 3"));
    let id = rig.detach(&format!("{{ seq 500000; {AWAIT_GO}; seq 500001 600000; }} | cat"));
    let mut reader = rig.follow("attach", &id);
    assert_eq!(reader.read_line(), "1");
    for node in ["n0", "n1", "n2"] {
        rig.ok(&format!("drain {node}"));
        rig.copies(&id, node);
        rig.ok(&format!("uncordon {node}"));
    }
    rig.write("go", "");
    assert!(reader.finish().expect(0, &[]) == numbers(600_000)[2..]);
}

#[test]
fn output_past_the_quota_waits_for_its_reader_and_says_so() {
    let rig = Rig::new();
    let id = rig.detach("dd if=/dev/zero bs=1M count=50 status=none");
    let waiter = rig.follow("wait", &id);
    waiter.await_said(&["quota", &format!("driftline attach {id}")], 1);
    let unread = rig.job_when(&id, |job| job["state"] == "blocked")["unread_bytes"].as_u64();
    assert!(unread < Some(33 << 20), "{unread:?}");
    assert_eq!(rig.follow("attach", &id).finish().expect(0, &[]).len(), 50 << 20);
    waiter.finish().expect(0, &[]);
}

#[test]
fn a_cancel_kills_what_has_left_the_stages_process_group() {
    let rig = Rig::new();
    for wrapper in ["timeout 600", "setsid"] {
        let id = rig.detach(&format!("{wrapper} sh -c 'echo up; sleep 600'; echo done"));
        rig.job_when(&id, |job| job["unread_bytes"] == 3);
        rig.ok(&format!("jobs cancel --grace 100ms {id}"));
        assert_eq!(rig.job_when(&id, |job| job["state"] == "exited")["unread_bytes"], 3);
    }
}

/// The stage is over for its keepers once its shell has died of SIGTERM.
#[test]
fn a_cancel_kills_what_has_let_go_of_the_jobs_output_too() {
    let rig = Rig::new();
    let work = "trap '' TERM; : >up; sleep 600";
    let id = rig.detach(&format!("({work}) </dev/null >/dev/null 2>&1; echo done"));
    eventually("its trap", || rig.path().join("up").exists());
    rig.ok(&format!("jobs cancel --grace 2s {id}"));
    eventually("its work has ended", || !rig.ok("ps").contains("trap"));
}

#[test]
fn a_cancelled_job_keeps_its_output_until_that_is_read_or_discarded() {
    let rig = Rig::new();
    let id = rig.detach("{ echo up; sleep 600; } | cat");
    assert!(["{ echo up", "cat"].iter().all(|it| rig.stage(it)["job"] == *id));
    let (deaf, blocked) = (rig.detach("trap '' TERM; echo up; sleep 600"), rig.detach("yes"));
    rig.job_when(&blocked, |job| job["state"] == "blocked");
    rig.fails(&format!("jobs remove {id}"), 1, &["is running", "jobs cancel"]);
    for (id, grace, status) in [(&id, "1m", 143), (&deaf, "100ms", 137), (&blocked, "1m", 143)] {
        rig.job_when(id, |job| job["unread_bytes"].as_u64() > Some(0));
        rig.ok(&format!("jobs cancel --grace {grace} {id}"));
        rig.follow("wait", id).finish().expect(status, &[]);
        rig.fails(&format!("jobs remove {id}"), 1, &["unread output", "--force"]);
    }
    assert_eq!(rig.follow("attach", &id).finish().expect(143, &[]), "up\n");
    let running = rig.detach("sleep 600");
    rig.ok(&format!("jobs remove --force {id} {deaf} {blocked} {running}"));
    eventually("nothing is left", || rig.list("ps").is_empty() && rig.list("streams").is_empty());
}

#[test]
fn a_lost_stage_and_a_lost_job_say_what_to_do() {
    let rig = Rig::new();
    let id = rig.detach("echo up; sleep 600");
    rig.job_when(&id, |job| job["unread_bytes"] == 3);
    let node = rig.set_stage_apart("echo");
    rig.signal_node(&node, Signal::KILL);
    let lost = format!("was lost on node {node}; run the job again");
    assert_eq!(rig.follow("attach", &id).finish().expect(125, &[&lost]), "up\n");
    rig.copies(&id, "").iter().for_each(|node| rig.signal_node(node, Signal::KILL));
    rig.fails(&format!("attach {id}"), 125, &["lost with both nodes", "run again"]);
    rig.fails("attach nonsense", 2, &["no such job", "`driftline jobs` lists"]);
}

#[test]
fn a_job_reads_a_file_on_stdin_and_never_takes_a_pipe_for_empty() {
    let rig = Rig::new();
    rig.write("input", "b\na\n");
    let attach = |id: String| rig.follow("attach", &id).finish();
    let file = File::open(rig.path().join("input")).unwrap();
    assert_eq!(attach(rig.detach_with("", "sort", file)).expect(0, &[]), "a\nb\n");
    assert_eq!(attach(rig.detach("wc -c")).expect(0, &[]), "0\n");
    assert_eq!(attach(rig.detach_with("", "echo 1", Stdio::piped())).expect(0, &[]), "1\n");
    attach(rig.detach_with("", "sleep 0.3; wc -c", Stdio::piped()))
        .expect(125, &["its caller's pipe"]);
}

#[test]
fn a_job_has_its_stdin_by_the_time_that_its_id_is_printed() {
    let rig = Rig::new();
    let input = rig.path().join("input");
    let start = |number| {
        rig.write("input", &format!("{number}\n"));
        let id = rig.detach_with("", "cat", File::open(&input).unwrap());
        std::fs::remove_file(&input).unwrap();
        (id, number)
    };
    for (id, number) in Vec::from_iter((0..10).map(start)) {
        assert_eq!(rig.follow("attach", &id).finish().expect(0, &[]), format!("{number}\n"));
    }
}

#[test]
fn a_job_that_is_removed_while_a_keeper_is_paused_stays_removed() {
    let rig = Rig::new();
    let (id, node) = rig.spent_job();
    let pid = rig.list("nodes").iter().find(|it| it["name"] == *node).unwrap()["pid"].as_i64();
    rig.signal_node(&node, Signal::STOP);
    rig.ok(&format!("jobs remove {id}"));
    let pid = rustix::process::Pid::from_raw(pid.unwrap() as i32).unwrap();
    rustix::process::kill_process(pid, Signal::CONT).unwrap();
    eventually("its keepers have gone", || {
        assert_eq!(rig.list("jobs"), [] as [Value; 0]);
        rig.list("ps").is_empty()
    });
    rig.fails(&format!("wait {id}"), 125, &["there is no job"]);
}

#[test]
fn jobs_that_are_removed_just_after_a_crash_are_not_called_lost() {
    let rig = Rig::with(|sandbox| sandbox.command("up --detach --nodes 3"));
    let ids = [(); 3].map(|()| rig.spent_job().0);
    rig.signal_node("n1", Signal::KILL);
    rig.ok(&format!("jobs remove {}", ids.join(" ")));
    assert_eq!(rig.list("jobs"), [] as [Value; 0]);
}

#[test]
fn a_removal_is_not_confirmed_while_both_keepers_are_paused() {
    let rig = Rig::new();
    let id = rig.detach("sleep 600");
    rig.set_stage_apart("sleep");
    let (nodes, all) = (rig.copies(&id, ""), rig.list("nodes"));
    let signal = |signal| {
        for node in all.iter().filter(|it| nodes.iter().any(|name| it["name"] == *name)) {
            let pid = rustix::process::Pid::from_raw(node["pid"].as_i64().unwrap() as i32);
            rustix::process::kill_process(pid.unwrap(), signal).unwrap();
        }
    };
    signal(Signal::STOP);
    let removal = rig.follow("jobs remove --force", &id).finish();
    signal(Signal::CONT);
    assert_ne!(removal.status, 0, "{}", removal.stderr);
    rig.ok(&format!("jobs remove --force {id}"));
}

/// Each command picks a node of its machine at random.
#[test]
fn commands_pass_over_a_paused_node_of_their_machine() {
    let rig = Rig::with(|sandbox| sandbox.command("up --detach --nodes 3"));
    let (id, _) = rig.spent_job();
    rig.copies(&id, "n0");
    let pid = rig.list("nodes").iter().find(|it| it["name"] == "n0").unwrap()["pid"].as_i64();
    rig.signal_node("n0", Signal::STOP);
    let waiters = [(); 16].map(|()| rig.follow("wait", &id));
    waiters.into_iter().for_each(|it| _ = it.finish().expect(0, &[]));
    let pid = rustix::process::Pid::from_raw(pid.unwrap() as i32).unwrap();
    rustix::process::kill_process(pid, Signal::CONT).unwrap();
}

#[test]
fn the_tombstone_of_a_job_goes_when_its_missing_keepers_node_is_declared_dead() {
    let rig = Rig::new();
    let (id, node) = rig.spent_job();
    rig.signal_node(&node, Signal::KILL);
    rig.ok(&format!("jobs remove {id}"));
    assert_eq!(rig.list("jobs"), [] as [Value; 0]);
    rig.fails(&format!("wait {id}"), 125, &["there is no job"]);
    assert_eq!(rig.list("ps").iter().filter(|it| it["job"] == *id).count(), 2);
    eventually("it is missed", || {
        String::from_utf8_lossy(&rig.run("declare-dead").stdout).contains(&format!("{node} "))
    });
    let declare = || rig.command(&format!("declare-dead --discard {node}")).output().unwrap();
    eventually("its lease has ended", || declare().status.success());
    eventually("its keepers have gone", || rig.list("ps").is_empty());
}

#[test]
fn a_drain_that_begins_while_a_job_is_being_started_on_that_machine_ends() {
    let rig = Rig::with(|sandbox| sandbox.command("up --detach --nodes 3"));
    let machine = rig.path().join("machine/sockets");
    std::fs::create_dir_all(&machine).unwrap();
    for name in ["n0", "n0.clients"] {
        let socket = rig.path().join("cluster/sockets").join(name);
        std::os::unix::fs::symlink(socket, machine.join(name)).unwrap();
    }
    // The start waits for a second keeper, which no node takes yet.
    rig.ok("cordon n0 n2");
    let start = Job::start(rig.command("run --detach --dir machine").arg("echo done"));
    let is_keeper = |it: &Value| it["command"].as_str().unwrap().starts_with("job ");
    eventually("it has a keeper", || rig.list("ps").iter().any(is_keeper));
    assert!(!rig.run("drain n0 --timeout 2s").status.success());

    rig.ok("uncordon n2");
    rig.ok("drain n0 --timeout 30s");
    let id = start.finish().expect(0, &["is being drained"]);
    assert_eq!(rig.follow("attach", id.trim()).finish().expect(0, &[]), "done\n");
}

#[test]
fn a_job_that_runs_make_moves_in_the_middle_of_its_recipes() {
    let rig = Rig::new();
    rig.write("Makefile", &format!("all: a b c\na b c:\n\t@touch began-$@; {AWAIT_GO}; echo $@\n"));
    let id = rig.detach(&format!("make -j2 SHELL={} | sort", crate::sandbox::BINARY));
    eventually("two recipes run", || {
        ["began-a", "began-b"].iter().all(|it| rig.path().join(it).exists())
    });
    let order = rig.move_command("make");
    // Its commands also ask their node how it is, and a move is refused while one of them is calling.
    eventually("it moves", || rig.run(&order).status.success());
    rig.write("go", "");
    assert_eq!(rig.follow("attach", &id).finish().expect(0, &[]), "a\nb\nc\n");
}

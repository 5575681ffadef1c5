//! Whatever happens to the processes that stand behind a stage, it goes on or is reported lost.

use std::fs;

use rustix::process::{Pid, Signal, kill_process};

use super::ways::{slow_down_network, speed_up_network};
use super::{Job, Rig, large};
use crate::sandbox::eventually;

fn children(pid: Pid) -> Vec<Pid> {
    let list = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).unwrap();
    list.split_whitespace().map(|it| Pid::from_raw(it.parse().unwrap()).unwrap()).collect()
}

/// The process outside the stage, the init and the warden.
fn supervisors(rig: &Rig, stage: &str) -> [Pid; 3] {
    let outer = Pid::from_raw(rig.stage(stage)["pid"].as_i64().unwrap() as i32).unwrap();
    let [init, warden] = children(outer)[..] else { panic!("not two children") };
    [outer, init, warden]
}

/// Nearly every program begins so, and would wait for its node and then for the warden.
#[test]
fn an_fstat_of_a_standard_stream_waits_for_none_of_them() {
    const ASKER: &str = r#"
#include <sys/stat.h>
int main(void) {
    struct stat it;
    for (fputs("ready\n", stderr); access("go", F_OK);) usleep(1000);
    if (!fstat(1, &it) && S_ISFIFO(it.st_mode) && puts("buffered") > 0) mknod("asked", S_IFREG | 0600, 0);
}"#;
    let rig = Rig::new();
    super::signals::compile(&rig, "asker", ASKER);
    let job = rig.start("", "./asker | cat");
    job.await_said(&["ready"], 1);
    let name = rig.stage("./asker")["node"].clone();
    let node = rig.list("nodes").into_iter().find(|it| it["name"] == name).unwrap();
    let node = Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap();
    kill_process(node, Signal::STOP).unwrap();
    let state = || fs::read_to_string(format!("/proc/{node}/stat")).unwrap();
    eventually("the node has stopped", || state().contains(") T "));
    rig.write("go", "");
    eventually("it has its answers", || rig.path().join("asked").exists());
    kill_process(node, Signal::CONT).unwrap();
    job.finish();
}

/// Such a program cannot die before the node has let go of its call.
#[test]
fn a_stage_is_lost_if_one_is_killed_while_its_program_waits_for_the_node() {
    let rig = Rig::new();
    for victim in 0..3 {
        for (runner, line, program, call) in [
            ("run", "yes | cat", "yes", libc::SYS_write),
            ("sh -c", "head -n 1; : >acted", "head -n 1", libc::SYS_read),
        ] {
            let job = Job::start(rig.command(runner).arg(line));
            rig.await_blocked(program, call);
            kill_process(supervisors(&rig, program)[victim], Signal::KILL).unwrap();
            job.await_said(&["stage 1", "its warden has gone"], 1);
            assert_ne!(job.finish().status, 0);
            rig.await_idle();
            assert!(!rig.path().join("acted").exists());
        }
    }
}

#[test]
fn a_recipe_that_is_lost_so_is_run_again_on_request() {
    let rig = Rig::new();
    let recipe = "test -e begun || { : >begun; exec sleep 600; }; echo whole";
    // A word of the recipe that names a new file would be set aside.
    rig.write("recipe", recipe);
    let job = Job::start(&mut rig.command("exec --retries 1 -- sh recipe"));
    eventually("it runs", || rig.calls("sleep 600").len() == 1);
    kill_process(supervisors(&rig, "sh recipe")[2], Signal::KILL).unwrap();
    assert_eq!(job.finish().expect(0, &["its warden has gone", "again"]), "whole\n");
}

#[test]
fn a_stage_goes_on_if_they_are_stopped() {
    let rig = Rig::new();
    let mut job = rig.start("", "echo ready; sleep 600");
    assert_eq!(job.read_line(), "ready");
    for pid in supervisors(&rig, "echo ready") {
        kill_process(pid, Signal::STOP).unwrap();
    }
    job.signal(Signal::TERM);
    eventually("the line to end", || job.child.try_wait().unwrap().is_some());
    job.finish().expect(143, &[]);
}

/// The network is too slow for the copy to end, so the warden has a child that waits to copy the program's pipes.
#[test]
fn a_lease_that_runs_out_in_a_move_holds_only_the_program() {
    let rig = Rig::new();
    let job = large::start(&rig);
    let (command, [outer, _, warden]) =
        (rig.move_command(large::COMMAND), supervisors(&rig, large::COMMAND));
    let node = Pid::from_raw(large::figure(outer, "status", "PPid:") as i32).unwrap();
    slow_down_network();
    let mover = Job::start(&mut rig.command(&command));
    eventually("the warden to have a helper", || children(warden).len() == 2);
    let helper = children(warden)[1];
    kill_process(node, Signal::STOP).unwrap();
    eventually("the helper to end", || !children(warden).contains(&helper));
    speed_up_network();
    kill_process(node, Signal::CONT).unwrap();
    mover.finish();
    job.finish();
    eventually("the stage to be gone", || rig.list("ps").is_empty());
}

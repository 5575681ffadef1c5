//! What a program that a node has started cannot get out of.

use std::fs;

use super::*;

crate::tests! {
    a_child_in_a_session_of_its_own_dies_with_its_killed_parent,
    a_child_in_a_session_of_its_own_dies_when_its_parent_ends,
    a_shared_mapping_counts_against_a_programs_memory,
    a_stage_that_has_moved_is_in_a_cgroup_of_its_new_node,
    a_users_stages_share_one_quota_of_tasks,
}

/// Starts a script whose child leaves its session. Returns the process, and the child in `/proc`.
fn start_escaper(rig: &Rig, node: &Node, afterwards: &str) -> (ProcessId, PathBuf) {
    let note = open_directory(rig).join(format!("pid-{}", node.process()));
    let script = format!(
        "setsid sh -c 'echo $$ >{}; exec sleep 100' </dev/null & {afterwards}",
        note.display()
    );
    let mut command = Command::new("/bin/sh");
    let parent = node.spawn(command.args(["-c", &script]).current_dir("/"), vec![], None).unwrap();
    let pid: u32 = eventually("the child", || fs::read_to_string(&note).ok()?.trim().parse().ok());
    (parent, format!("/proc/{pid}").into())
}

fn await_death(process: &Path) {
    let has_died = || fs::read(process.join("cmdline")).unwrap_or_default().is_empty();
    eventually("the child dies", || has_died().then_some(()));
}

fn a_child_in_a_session_of_its_own_dies_with_its_killed_parent() {
    let rig = Rig::with(USERS);
    for user in [BOB, ROOT] {
        let node = user.node(&rig, 0);
        let (parent, child) = start_escaper(&rig, &node, "exec sleep 100");
        user.runs(&rig, &["kill", &parent.to_string()]).unwrap();
        await_death(&child);
    }
}

fn a_child_in_a_session_of_its_own_dies_when_its_parent_ends() {
    let rig = Rig::with(USERS);
    let (bob, go) = (BOB.node(&rig, 0), rig.0.dir().join("go"));
    let wait = format!("until [ -e {} ]; do sleep 0.05; done", go.display());
    let (_, child) = start_escaper(&rig, &bob, &wait);
    fs::write(go, "").unwrap();
    await_death(&child);
}

/// `RLIMIT_DATA` counts only private mappings.
fn a_shared_mapping_counts_against_a_programs_memory() {
    let rig = Rig::with(&format!("{USERS} --quota-program-memory 64MiB"));
    let touch = |mebibytes: u32| {
        format!(
            "import mmap\nm = mmap.mmap(-1, {mebibytes} << 20)\n\
             for at in range(0, len(m), 4096): m[at] = 1\nprint(\"touched\")"
        )
    };
    let stage = |mebibytes| {
        BOB.runs(&rig, &["run", &format!("/usr/bin/python3 -c '{}'", touch(mebibytes))])
    };
    assert_eq!(stage(16).unwrap(), "touched\n");
    stage(256).unwrap_err();

    let mut command = Command::new("/bin/sh");
    let script = format!("/usr/bin/python3 -c '{}'; echo ended with $?", touch(256));
    let bob = BOB.node(&rig, 0);
    bob.spawn(command.args(["-c", &script]).current_dir("/"), vec![], None).unwrap();
    let log =
        eventually("its end", || Some(log_of(&rig, 0)).filter(|it| it.contains("\"ended with")));
    assert_says(log, "\"ended with 137");
    eventually("the cgroups go", || {
        (0..NODES).all(|it| cgroups_of(&rig, it).is_empty()).then_some(())
    });
}

fn a_stage_that_has_moved_is_in_a_cgroup_of_its_new_node() {
    let rig = Rig::with(USERS);
    let mut run = rig.run(0, ROOT.command(&rig, &["run", "cat"]).stdin(Stdio::piped()));
    let is_stage = |it: &ProcessInfo| it.command == "cat" && it.pid.is_some();
    rig.move_around(eventually("the stage", || rig.look_for(is_stage)).1.id, 1);
    let (node, _) = rig.look_for(is_stage).unwrap();
    let [cgroup] = cgroups_of(&rig, node).try_into().unwrap();
    assert_ne!(fs::read_to_string(cgroup.join("cgroup.procs")).unwrap(), "");
    drop(run.0.stdin.take());
    run.finish();
}

/// Each stage has a user namespace of its own, in which `RLIMIT_NPROC` starts again from nothing.
fn a_users_stages_share_one_quota_of_tasks() {
    let rig = Rig::with("--users everyone --quota-tasks 40");
    let user = User { uid: 64_000, group: 64_000 };
    let script = "import sys, threading, time\n\
                  def more():\n try: return not threading.Thread(target=time.sleep, args=[99], daemon=True).start()\n \
                  except RuntimeError: return False\n\
                  print(sum(more() for _ in range(25)), flush=True)\nsys.stdin.read()";
    for node in ["n1", "n2"] {
        ROOT.runs(&rig, &["cordon", node]).unwrap();
    }
    let start = || {
        let mut run = user.command(&rig, &["run", &format!("/usr/bin/python3 -c '{script}'")]);
        let mut run = rig.run(0, run.stdin(Stdio::piped()));
        let said = std::io::BufReader::new(run.0.stdout.as_mut().unwrap());
        let threads: u32 = std::io::BufRead::lines(said).next().unwrap().unwrap().parse().unwrap();
        (threads, run)
    };
    let ((first, _one), (second, _other)) = (start(), start());
    assert!(first == 25 && second < 15, "{first} and {second}");
}

fn cgroups_of(rig: &Rig, node: usize) -> Vec<PathBuf> {
    let name = format!("driftline-{}-*", id_of(rig, node));
    let found = Command::new("find").args(["/sys/fs/cgroup", "-name", &name]).output().unwrap();
    String::from_utf8(found.stdout).unwrap().lines().map(PathBuf::from).collect()
}

//! A lock that names only a pid excludes the other lines on its machine, for just as long as its holder lives.

use super::builds::driftline_as_nobody;
use super::callers::{STRICT, assert_as_with_bash};
use super::shell::open_to_all;
use super::{Job, Rig, as_nobody};

#[test]
fn a_line_finds_another_lines_process_alive_until_that_is_killed() {
    let script = r#"rm -f pid go; mkfifo -m 666 pid go
        $R 'sleep 600 & echo $! >pid; cat go; kill -9 $!; wait' 2>/dev/null &
        pid=$(cat pid); $R "kill -0 $pid; echo \$?"; : >go; wait; $R "kill -0 $pid; echo \$?""#;
    let rig = open_to_all();
    let nobodys = format!("{} run", driftline_as_nobody(&rig));
    assert_as_with_bash(&rig, &[STRICT[0], STRICT[1], &nobodys], &[script]);
}

#[test]
fn so_it_does_after_both_have_moved() {
    for rig in [open_to_all as fn() -> Rig, Rig::by_criu] {
        let rig = rig();
        let mut holder = rig.start("", "echo $$; cat");
        let pid = holder.read_line();
        let asker = rig.start("", &format!("read; kill -0 {pid}"));
        rig.ok(&rig.move_command("echo"));
        rig.ok(&rig.move_command("read"));
        asker.finish().expect(0, &[]);
        holder.finish().expect(0, &[]);
    }
}

#[test]
fn no_signal_reaches_that_process_and_another_user_may_not_even_try() {
    let rig = open_to_all();
    let mut holder = rig.start("", "echo $$; cat");
    let pid = holder.read_line();
    rig.start("", &format!("kill -9 {pid}")).finish().expect(1, &["not permitted"]);
    let stranger = Job::start(as_nobody(&rig, "run").arg(format!("kill -0 {pid}")));
    stranger.finish().expect(1, &["not permitted"]);
    holder.finish().expect(0, &[]);
}

/// The second line skips the forks that would get it to the first one's pid.
#[test]
fn a_lines_own_ended_child_is_gone_though_another_line_has_its_pid() {
    let rig = Rig::new();
    let mut holder = rig.start("", "echo $$; cat");
    let pid = holder.read_line();
    let line =
        format!("echo $(({pid} - 1)) >/proc/sys/kernel/ns_last_pid; : & wait; echo $!; kill -0 $!");
    assert_eq!(rig.start("", &line).finish().expect(1, &["No such process"]).trim(), pid);
    holder.finish().expect(0, &[]);
}

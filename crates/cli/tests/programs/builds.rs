//! Inherited pipes, and builds by `make -j` with Driftline as its shell.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;

use rustix::process::Signal;

use super::{Job, MODES, NOBODY, Rig, as_nobody, numbers};
use crate::sandbox::eventually;

/// Each job notes in `log` when it starts and ends. It ends only once `width` jobs have started, so a
/// token that is missing hangs the build. Make itself complains if it ends with too few or too many.
const JOB: &str = "
echo + >>log
until [ $(grep -c + log) -ge $1 ]; do sleep 0.05; done
sleep $2
echo - >>log
";

/// Opens the jobserver by its path, as make 4.4 does, for a make of any version.
const MAKE_FROM_A_FIFO: &str = r#"exec 3<"${MAKEFLAGS#*fifo:}" 4>"${MAKEFLAGS#*fifo:}"
MAKEFLAGS=${MAKEFLAGS%fifo:*}3,4 exec make "$@""#;

/// A local shell, which finds the binary as `driftline`.
pub fn bash(rig: &Rig, script: &str) -> Job {
    let (model, mut bash) = (rig.command(""), Command::new("bash"));
    let directory = Path::new(model.get_program()).parent().unwrap().display().to_string();
    bash.envs(model.get_envs().map(|(name, value)| (name, value.unwrap())));
    bash.env("PATH", format!("{directory}:{}", std::env::var("PATH").unwrap()));
    Job::start(
        bash.env_remove("MAKEFLAGS")
            .env_remove("MAKELEVEL")
            .args(["-c", script])
            .current_dir(rig.path()),
    )
}

/// What that shell must say to run the binary as an ordinary user.
pub fn driftline_as_nobody(rig: &Rig) -> String {
    let program = as_nobody(rig, "").get_program().display().to_string();
    format!("setpriv --reuid {NOBODY} --regid {NOBODY} --clear-groups {program}")
}

/// How many jobs ran, and the most that ran at once.
fn jobs(rig: &Rig) -> (usize, i32) {
    let log = fs::read_to_string(rig.path().join("log")).unwrap();
    let running = log.lines().scan(0, |running, line| {
        *running += if line == "+" { 1 } else { -1 };
        Some(*running)
    });
    (log.matches('-').count(), running.max().unwrap())
}

#[test]
fn every_stage_has_the_inherited_pipes_and_takes_only_what_it_reads() {
    let rig = Rig::new();
    let script = "exec 7< <(seq 5) 9> >(sort >sorted); sorter=$!
        driftline run 'read a <&7; echo $a; echo one >&9' </dev/null
        driftline run 'head -c 2 /dev/fd/7 | { cat; read b <&7; echo $b two >&9; }' </dev/null
        exec 9>&-; wait $sorter; cat sorted - <&7";
    assert_eq!(bash(&rig, script).finish().expect(0, &[]), "1\n2\n3 two\none\n4\n5\n");

    let script = "driftline run --buffered-writes 'seq 3 >&5; cat <&6' 5>&1 6< <(seq 9) | cat";
    assert_eq!(bash(&rig, script).finish().expect(0, &["Bad file descriptor"]), numbers(3));
}

#[test]
fn a_daemon_that_holds_an_inherited_pipe_does_not_keep_its_stage_from_ending() {
    let rig = Rig::new();
    for flags in MODES {
        let run = format!("driftline run {flags} 'sleep 600 &>/dev/null & seq 99999 >&5' 5>&1");
        let mut job = bash(&rig, &format!("{run} && echo 100000 && echo returned >&2"));
        job.collect();
        job.await_said(&["returned"], 1);
        rig.processes().iter().filter(|it| it.command.trim() == "sleep 600").for_each(|daemon| {
            rustix::process::kill_process(daemon.pid, Signal::KILL).unwrap();
        });
        assert!(job.finish().expect(0, &[]) == numbers(100_000));
    }
}

#[test]
fn inherited_pipes_carry_every_byte_while_the_stage_moves() {
    let rig = Rig::new();
    let mut job = bash(&rig, "driftline run -v --churn 50 'cat <&3 >&4' 3<&0 4>&1 </dev/null >&2");
    job.collect();
    let input = numbers(300_000);
    for (index, slice) in input.as_bytes().chunks(200_000).enumerate() {
        job.feed(slice);
        job.await_moves(index + 1);
    }
    assert!(job.finish().expect(0, &[]) == input);
}

#[test]
fn stdout_and_stderr_keep_their_order_in_one_file() {
    let rig = Rig::new();
    let script = "driftline run 'for n in {1..500}; do echo $n >&$((1 + n % 2)); done' 2>&1";
    assert!(bash(&rig, script).finish().expect(0, &[]) == numbers(500));
}

#[test]
fn as_a_shell_it_acts_as_bash_does_and_leaves_unread_input() {
    let rig = Rig::new();
    rig.write("script", "echo script $1");
    let script = "driftline -c 'read a; echo $a $0 $1' zero one; cat
        driftline -c 'yes | head -1'; echo $?
        driftline -e -o pipefail -c 'false | true; echo no'; echo $?
        driftline sh -ec 'driftline ./script two; driftline -c \"exit 3\"'; echo $?";
    let mut job = bash(&rig, script);
    job.feed(b"first\nsecond\n");
    bash(&rig, "driftline ./script").finish().expect(2, &["unrecognized subcommand"]);
    assert_eq!(job.finish().expect(0, &[]), "first zero one\nsecond\ny\n0\n1\nscript two\n3\n");
}

#[test]
fn make_spreads_the_recipes_of_a_recursive_build_and_they_move() {
    let rig = Rig::new();
    rig.write("job", JOB);
    rig.write("Makefile", "all: a b\na b:\n\t@$(MAKE) -s -f leaves");
    rig.write("leaves", "all: 1 2 3 4\n1 2 3 4:\n\t@$(SHELL) ./job 4 1");
    let job = bash(&rig, "make -j4 SHELL='driftline sh --verbose --churn 5'");
    job.await_said(&["./job 4 1`) started on"], 8);
    let log = job.log.lock().unwrap().clone();
    let starts = log.iter().filter_map(|(_, line)| Some(line.split_once("started on")?.1));
    assert!(starts.collect::<BTreeSet<_>>().len() > 1);
    let ended = job.finish();
    assert_eq!((ended.expect(0, &[]).as_str(), ended.stderr.as_str()), ("", ""));
    assert!(ended.moves >= 8, "{}", ended.moves);
    assert_eq!(jobs(&rig), (8, 4));
}

#[test]
fn makes_in_moving_stages_share_the_jobserver() {
    let rig = Rig::new();
    rig.write("job", JOB);
    rig.write("inner", "exec make -s -f leaves");
    rig.write("Makefile", "all: a b\na b:\n\t+@sh inner");
    rig.write("leaves", "all: 1 2 3 4 5 6 7 8\n1 2 3 4 5 6 7 8:\n\t@sh job 5 0.5");
    let ended = bash(&rig, "make -j5 SHELL='driftline sh --verbose --churn 5'").finish();
    assert_eq!((ended.expect(0, &[]).as_str(), ended.stderr.as_str()), ("", ""));
    assert!(ended.moves >= 2, "{}", ended.moves);
    assert_eq!(jobs(&rig), (16, 5));
}

#[test]
fn the_tokens_of_a_lost_stage_go_back_to_a_jobserver_that_is_a_fifo() {
    let rig = Rig::new();
    rig.write("job", JOB);
    rig.write("leaves", "all: 1 2 3 4 5\n1 2 3 4 5:\n\t@sh job 4 600");
    rig.write("make", MAKE_FROM_A_FIFO);
    let script = "mkfifo tokens; exec 8<>tokens; printf abc >&8
        MAKEFLAGS=\"-j4 --jobserver-auth=fifo:$PWD/tokens\" driftline run 'bash make -s -f leaves'
        echo $?; dd iflag=nonblock status=none <&8 2>/dev/null | fold -w1 | sort";
    let job = bash(&rig, script);
    eventually("four jobs run", || rig.calls("sleep 600").len() == 4);
    rig.signal_node(rig.stage("bash make")["node"].as_str().unwrap(), Signal::KILL);
    assert_eq!(job.finish().expect(0, &["was lost"]), "125\na\nb\nc\n");
}

#[test]
fn a_jobserver_that_is_a_fifo_stays_at_its_path_as_its_stage_moves() {
    let rig = Rig::new();
    let script = "mkfifo tokens; exec 8<>tokens; printf ab >&8
        MAKEFLAGS=--jobserver-auth=fifo:$PWD/tokens driftline sh -v --churn 20 -c 'at=${MAKEFLAGS#*:}
            exec 5<>$at; read -r; head -c 1 <&5; head -c 1 $at; printf a >&5; head -c 1 $at'";
    let mut job = bash(&rig, script);
    job.await_moves(3);
    job.feed(b"\n");
    assert_eq!(job.finish().expect(0, &[]), "aba");
}

#[test]
fn a_stage_cannot_add_tokens_to_the_jobserver() {
    let rig = Rig::new();
    let script = "mkfifo tokens; exec 8<>tokens; printf a >&8
        export MAKEFLAGS=--jobserver-auth=fifo:$PWD/tokens
        driftline run 'exec {r}<${MAKEFLAGS#*:} {w}>${MAKEFLAGS#*:}
            printf xy >&$w; head -c 3 <&$r | wc -c; printf xyaa >&$w'
        dd iflag=nonblock status=none <&8 2>/dev/null; true";
    assert_eq!(bash(&rig, script).finish().expect(0, &[]), "3\na");
}

#[test]
fn make_deletes_the_half_made_target_of_a_recipe_that_is_killed_or_lost() {
    let rig = Rig::new();
    let make = |ending: &str| {
        rig.write("Makefile", &format!("result:\n\t@echo half >$@; {ending}"));
        bash(&rig, "rm -f result; make SHELL=driftline")
    };
    make("kill -SEGV $$$$").finish().expect(2, &["Segmentation fault", "Deleting file"]);
    let job = make("sleep 600");
    eventually("the recipe runs", || rig.calls("sleep 600").len() == 1);
    rig.ok(&rig.move_command("echo half").replacen("move", "kill", 1));
    job.finish().expect(2, &["was lost", "Deleting file"]);
    make("exit 125").finish().expect(2, &["Error 125"]);
    assert!(rig.path().join("result").exists());
}

#[test]
fn so_it_does_if_the_node_of_the_recipes_caller_dies() {
    let rig = Rig::new();
    rig.write("Makefile", "result:\n\t@while :; do echo line >>$@; sleep 0.05; done");
    let job = bash(&rig, "DRIFTLINE_SOCKET=cluster/sockets/n0.clients make SHELL=driftline");
    eventually("the recipe runs", || rig.path().join("result").exists());
    assert_ne!(rig.stage("while")["node"], "n0");
    rig.signal_node("n0", Signal::KILL);
    job.finish().expect(2, &["Deleting file"]);
    rig.await_idle();
    assert!(!rig.path().join("result").exists());
}

#[test]
fn an_ordinary_users_recipe_runs_and_moves() {
    let by_twins =
        || Rig::with(|sandbox| sandbox.command("up --detach --nodes 3 --users everyone"));
    for (start, way) in [(by_twins as fn() -> Rig, "by a twin"), (Rig::by_criu, "by CRIU")] {
        let rig = start();
        let mut recipe = as_nobody(&rig, "sh --verbose --churn 10 -c");
        let mut job = Job::start(recipe.arg("echo one >made; cat >>made; mv made out; cat out"));
        job.await_said(&[way], 2);
        job.feed(b"two\n");
        assert_eq!(job.finish().expect(0, &[]), "one\ntwo\n");
    }
}

#[test]
fn every_line_of_a_recipe_for_one_shell_runs() {
    let rig = Rig::new();
    let lines = "define LINES\necho 'a\n  -b'\nendef\n";
    for makefile in [
        ".ONESHELL:\nall:\n\t@echo 1\n\t@echo 2\n\t -+ echo 3 \\\n\t-4 \\\\\n\t@cat <<E\n\t  @5\n\tE",
        ".ONESHELL:\nall:\n\t@echo 1\n\t@$(MAKE) more\nmore:\n\t@echo 2\n\t@echo 3",
        ".ONESHELL:\n$(info $(shell $(LINES)))\nall:\n\t@$(LINES)",
        "$(info $(shell $(LINES)))\nall:\n\t@echo '1 \\\n\t  -2'",
    ] {
        rig.write("Makefile", &format!("{lines}{makefile}"));
        let [ours, theirs] = ["driftline", "bash"]
            .map(|it| bash(&rig, &format!("make SHELL={it} 2>&1")).finish().expect(0, &[]));
        assert_eq!(ours, theirs, "{makefile}");
    }
    rig.write(
        "Makefile",
        &format!(
            "export {lines}all:\n\t@driftline -c \"$$LINES\"\n\t@nice driftline -c \"$$LINES\""
        ),
    );
    for script in [
        "make SHELL=bash",
        "DRIFTLINE_IN_RECIPE=1 make SHELL=driftline",
        "sh -c 'driftline -c \"$0\"; nice driftline -c \"$0\"' \"echo 'a\n  -b'\"",
    ] {
        assert_eq!(bash(&rig, script).finish().expect(0, &[]), "a\n  -b\n".repeat(2));
    }
}

#[test]
fn under_fakeroot_a_recipe_runs_here_and_a_line_is_refused() {
    let rig = Rig::new();
    rig.write("Makefile", "all:\n\t@touch file; chown 7 file\n\t@stat -c %u file");
    let script =
        "f='fakeroot-sysv timeout -s KILL 60'; $f make SHELL=driftline && $f driftline run ls";
    assert_eq!(bash(&rig, script).finish().expect(125, &["inside the line"]), "7\n");
}

fn run_in_one_shell(start: &str, script: &str) {
    let rig = Rig::new();
    rig.write("common", "SHELL := driftline");
    rig.write("rules", &format!("{start}\n.ONESHELL:\nall:\n\t@echo 1\n\t@echo 2\n\techo 3"));
    assert_eq!(bash(&rig, script).finish().expect(0, &[]), "1\n2\n3\n", "a line was skipped");
}

#[test]
fn one_shell_runs_every_line_if_the_makefile_names_it() {
    run_in_one_shell("SHELL := driftline", "driftline run 'exec make -sf rules'");
}

#[test]
fn so_it_does_if_only_an_included_file_names_it() {
    run_in_one_shell("include common", "make -f rules");
}

#[test]
fn so_it_does_if_an_exported_variable_has_those_lines() {
    run_in_one_shell(
        "include common\nexport define LINES\n@echo 2\necho 3\nendef",
        "make -f rules",
    );
}

#[test]
fn so_it_does_if_the_makefile_sets_the_underscore() {
    for script in ["make -f rules", "driftline run 'make -sf rules'", "fakeroot-sysv make -f rules"]
    {
        run_in_one_shell("include common\nexport _ := $(shell true)", script);
    }
}

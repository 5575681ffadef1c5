//! `driftline exec`, and recipes that are run again when they are lost.

use std::os::unix::process::ExitStatusExt;
use std::process::Command;
use std::{fs, thread};

use rustix::process::{Pid, Signal, kill_process};

use super::builds::bash;
use super::{Job, Rig};
use crate::sandbox::eventually;

#[test]
fn exec_gives_a_program_what_env_does() {
    let rig = Rig::new();
    rig.write("plain", "echo never");
    let cases: [&[&str]; 9] = [
        &["printf", "[%s]", "a b", "$HOME", "*", "", "it's", "--", "-h", "a|b", "\n"],
        &["sh", "-c", "echo $0; exit 7"],
        &["sh", "-c", "kill -TERM $$"],
        &["cat", "/proc/self/cmdline"],
        &["ls", "--help"],
        &["no-such-program"],
        &[""],
        &["./plain"],
        &["/"],
    ];
    for words in cases {
        let outcome = |mut command: Command| {
            let output = command.args(words).current_dir(rig.path()).output().unwrap();
            (output.status.code(), output.status.signal(), output.stdout, output.stderr.is_empty())
        };
        let expected = outcome(Command::new("env"));
        for launcher in ["exec --", "exec"] {
            assert_eq!(outcome(rig.command(launcher)), expected, "{launcher} {words:?}");
        }
    }
}

#[test]
fn bad_input_to_it_is_named() {
    let rig = Rig::new();
    rig.fails("exec", 2, &["PROGRAM"]);
    rig.fails("exec --retry 1 -- true", 2, &["--retry"]);
    for count in ["x", "-1", "256", ""] {
        rig.fails(&format!("exec --retries={count} -- true"), 2, &["--retries"]);
    }
}

#[test]
fn cmake_builds_the_same_through_it_with_ninja_and_with_make() {
    let rig = Rig::new();
    let project =
        "cmake_minimum_required(VERSION 3.21)\nproject(p C)\nadd_executable(p a.c \"b c.c\")
        target_compile_definitions(p PRIVATE WORD=\"it's a word\")";
    rig.write("CMakeLists.txt", project);
    rig.write("a.c", "#include <stdio.h>\n#include \"h.h\"\nint b();\nint main() { printf(\"%s %d\\n\", WORD, H + b()); }");
    rig.write("b c.c", "int b() { return 40; }");
    for generator in ["Ninja", "Unix Makefiles"] {
        let script = format!(
            "set -e; rm -rf out; echo '#define H 1' >h.h; launcher='driftline;exec;--verbose;--'
            cmake -B out -G '{generator}' -DCMAKE_C_{{COMPILER,LINKER}}_LAUNCHER=$launcher >/dev/null
            build() {{ cmake --build out -j 4 2>&1 | grep -c 'started on' || :; out/p; }}
            build; build; echo '#define H 2' >h.h; touch -d '1 second' h.h; build"
        );
        let expected = "3\nit's a word 41\n0\nit's a word 41\n2\nit's a word 42\n";
        assert_eq!(bash(&rig, &script).finish().expect(0, &[]), expected, "{generator}");
    }
}

/// Its first run writes `result` until it is stopped. A later one finds no `result`, and says whether anybody else writes it.
const RECIPE: &str =
    "if mkdir first 2>/dev/null; then $1; while :; do echo old >>result; sleep 0.02; done; fi
    test -e result && echo kept; echo new >>result; sleep 0.2; cat result";

/// Also returns the daemon of the lost node, which the cluster no longer lists.
fn lose_recipe(rig: &Rig, first: &str, signal: Signal) -> (Job, Pid) {
    rig.write("recipe", RECIPE);
    let mut command = rig.command("exec --retries 1 -- sh recipe");
    command.env("DRIFTLINE_SOCKET", "cluster/sockets/n0.clients");
    let mut job = Job::start(command.args([first, "result"]));
    job.feed(b"input\n");
    eventually("the recipe runs", || rig.path().join("result").exists());
    let node = rig.stage("sh recipe")["node"].clone();
    let node = rig.list("nodes").into_iter().find(|it| it["name"] == node).unwrap();
    let daemon = Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap();
    kill_process(daemon, signal).unwrap();
    (job, daemon)
}

#[test]
fn a_recipe_is_run_again_on_request_once_its_first_run_cannot_act() {
    for signal in [Signal::KILL, Signal::STOP] {
        let rig = Rig::new();
        let (job, daemon) = lose_recipe(&rig, "true", signal);
        assert_eq!(job.finish().expect(0, &["was lost", "result.interrupted-", "again"]), "new\n");
        if signal == Signal::STOP {
            kill_process(daemon, Signal::CONT).unwrap();
        }
        rig.await_idle();
        assert_eq!(fs::read_to_string(rig.path().join("result")).unwrap(), "new\n");
    }
}

/// It names `out` and `more_words`, and makes that by `first` before it is lost. Returns how the command ends.
fn lose_recipe_that_makes(
    rig: &Rig,
    first: &str,
    more_words: &str,
    meanwhile: impl FnOnce(),
) -> crate::Ended {
    let again = "test -e out -o -L out && echo kept; echo again";
    rig.write(
        "recipe",
        &format!("if mkdir first 2>/dev/null; then {first}; : >made; sleep 600; fi; {again}"),
    );
    let job = Job::start(
        &mut rig.command(format!("exec --retries 1 -- sh recipe out {more_words}").trim()),
    );
    eventually("the recipe has made it", || rig.path().join("made").exists());
    meanwhile();
    rig.kill_left_running("sh recipe");
    job.finish()
}

#[test]
fn a_new_link_or_fifo_is_set_aside_before_that() {
    thread::scope(|scope| {
        for first in ["ln -s recipe out", "mkfifo out"] {
            scope.spawn(move || {
                let rig = Rig::new();
                let ended = lose_recipe_that_makes(&rig, first, "", || {});
                assert_eq!(ended.expect(0, &["out.interrupted-"]), "again\n", "{first}");
            });
        }
    });
}

#[test]
fn a_recipe_is_not_run_again_into_a_directory_that_it_may_have_begun() {
    let cases = [("mkdir out", ""), ("mkdir out; : >out/copied", "out/stamp")];
    thread::scope(|scope| {
        for (first, more_words) in cases {
            scope.spawn(move || {
                let rig = Rig::new();
                let ended = lose_recipe_that_makes(&rig, first, more_words, || {});
                assert_eq!(ended.expect(137, &["not run again", "begun the directory"]), "");
                assert!(rig.path().join("out").is_dir());
            });
        }
    });
}

#[test]
fn a_new_directory_stays_if_another_recipe_has_written_there() {
    let rig = Rig::new();
    let ended =
        lose_recipe_that_makes(&rig, "mkdir out; : >out/own", "", || rig.write("out/other", ""));
    assert_eq!(ended.expect(0, &[]), "kept\nagain\n");
}

#[test]
fn but_not_if_it_has_taken_input_or_given_output() {
    for (first, why, output) in
        [("read line", "taken input", ""), ("echo once", "repeated", "once\n")]
    {
        let rig = Rig::new();
        let (job, _) = lose_recipe(&rig, first, Signal::KILL);
        assert_eq!(job.finish().expect(137, &["was lost", "not run again", why]), output);
    }
}

#[test]
fn nor_if_it_has_only_failed() {
    let script = "driftline sh --retries 3 -c 'echo run >>runs; kill -9 $$' 2>&1; cat runs";
    assert_eq!(bash(&Rig::new(), script).finish().expect(0, &["Killed"]), "run\n");
}

#[test]
fn a_program_whose_interpreter_cannot_be_run_fails_as_under_env() {
    let rig = Rig::new();
    for (make, status) in [
        ("echo '#!/nowhere' >program", 127),
        (r"printf '#!/bin/sh\r\n' >program", 127),
        ("echo '#!/nowhere' >inner; chmod +x inner; echo '#! ./inner -x' >program", 127),
        ("echo 'int main() {}' | cc -xc - -Wl,--dynamic-linker=/nowhere -o program", 127),
        ("echo '#!/etc/passwd' >program", 126),
        ("echo '#!./program' >program", 126),
        (r"printf '#! /bin/sh -e\nexit 3' >program", 3),
        (r"printf '#!\nexit 3' >program", 3),
    ] {
        let script = format!(
            "{make}; chmod +x program; env ./program; echo $?; driftline exec ./program; echo $?"
        );
        assert_eq!(bash(&rig, &script).finish().expect(0, &[]), format!("{status}\n").repeat(2));
    }
}

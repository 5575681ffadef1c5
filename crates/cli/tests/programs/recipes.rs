//! How `driftline sh` takes make's arguments, and what it does when it cannot run a recipe at once.

use super::Rig;
use super::builds::{bash, driftline_as_nobody};

#[test]
fn it_takes_the_options_that_bash_does() {
    let rig = Rig::new();
    for flags in [
        "-eu -o pipefail -c",
        "--noprofile --norc -eo pipefail -c",
        "--rcfile /dev/null -c",
        "-O extglob -ec",
        "+O extglob -fc",
        "-lc",
        "-h -c",
        "-e -h -c",
    ] {
        let recipe = "@echo $$- $$SHELLOPTS; shopt extglob login_shell || :";
        rig.write("Makefile", &format!(".SHELLFLAGS := {flags}\nall:\n\t{recipe}"));
        let [ours, long, theirs] = ["driftline", "'driftline sh'", "bash"]
            .map(|it| bash(&rig, &format!("HOME=$PWD make SHELL={it}")).finish().expect(0, &[]));
        assert_eq!([&ours, &long], [&theirs; 2], "{flags}");
    }
}

#[test]
fn recipes_beyond_the_callers_quota_wait_for_a_place() {
    let up = "up --detach --nodes 4 --users everyone --quota-processes 4";
    let rig = Rig::with(|sandbox| sandbox.command(up));
    let recipe = "@until [ -e go ]; do sleep 0.05; done; echo $@";
    rig.write("Makefile", &format!("T := 1 2 3 4 5 6 7\nall: $(T)\n$(T):\n\t{recipe}"));
    let shell = format!("SHELL='{} sh'", driftline_as_nobody(&rig));
    let script = format!("DRIFTLINE_SOCKET=cluster/sockets/n0.clients make -j7 {shell} | sort");
    let make = bash(&rig, &script);
    make.await_said(&["waiting for a place"], 3);
    rig.write("go", "");
    assert_eq!(make.finish().expect(0, &[]), "1\n2\n3\n4\n5\n6\n7\n");
}

/// The `/proc` here has only make's `exe`.
#[test]
fn lines_for_one_shell_are_refused_if_the_kernel_cannot_say_whose_they_are() {
    let rig = Rig::new();
    let rules =
        "SHELL := driftline\nexport _ := $(shell true)\n.ONESHELL:\nall:\n\t@echo 1\n\t@echo 2";
    rig.write("Makefile", rules);
    let script = "unshare -m sh -c 'mount -t tmpfs none /proc && mkdir /proc/$$ && \
                  ln -s \"$(command -v make)\" /proc/$$/exe && exec make'";
    let said = ["make SHELL=driftline", "Error 125"];
    assert_eq!(bash(&rig, script).finish().expect(2, &said), "");
}

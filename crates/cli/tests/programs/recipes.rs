//! How `driftline sh` takes make's arguments, and what it does when it cannot run a recipe at once.

use super::Rig;
use super::builds::bash;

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
    ] {
        let recipe = "@echo $$- $$SHELLOPTS; shopt extglob login_shell || :";
        rig.write("Makefile", &format!(".SHELLFLAGS := {flags}\nall:\n\t{recipe}"));
        let [ours, theirs] = ["driftline", "bash"]
            .map(|it| bash(&rig, &format!("HOME=$PWD make SHELL={it}")).finish().expect(0, &[]));
        assert_eq!(ours, theirs, "{flags}");
    }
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

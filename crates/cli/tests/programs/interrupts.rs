//! Make must not be left with a fragment of a target, whatever has cut its recipe short.

use std::os::unix::fs::MetadataExt;
use std::time::Duration;
use std::{fs, panic, thread};

use rustix::mount::{
    MountFlags, MountPropagationFlags, UnmountFlags, mount, mount_change, unmount,
};
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use rustix::thread::UnshareFlags;

use super::builds::bash;
use super::{Job, Rig, as_nobody};
use crate::sandbox::eventually;

const APPEND: &str = "while :; do echo line >>out; sleep 0.02; done";
/// Left to itself, bash ignores an interrupt that comes while its child is exiting.
const DIE_OF_AN_INTERRUPT: &str = "trap 'trap - INT; kill -INT $$$$' INT";
const AWAIT_DELETION: &str =
    "n=$$(echo tuo | rev); echo >$$n; while [ -e $$n ]; do sleep 0.01; done";

/// Returns once the recipe runs. Make leads a process group, as under a terminal.
fn start_make(rig: &Rig, recipe: &str) -> Job {
    start_rule(rig, "", "out: source", recipe)
}

fn start_rule(rig: &Rig, flags: &str, rule: &str, recipe: &str) -> Job {
    rig.write("source", "");
    rig.write("Makefile", &format!("{rule}\n\t@touch began; {recipe}"));
    // It runs as the nodes' user, who may have a copy of the binary there.
    let user = rig.path().metadata().unwrap().uid();
    let shell = if user == 0 { "driftline" } else { "'driftline sh --buffered-writes'" };
    let make = format!("DRIFTLINE_SOCKET=cluster/sockets/n0.clients make SHELL={shell} {flags}");
    let as_user = format!("setpriv --reuid {user} --regid {user} --clear-groups");
    let job =
        bash(rig, &format!("PATH=$PWD:$PATH exec setsid {as_user} env --default-signal {make}"));
    eventually("the recipe runs", || fs::remove_file(rig.path().join("began")).is_ok());
    job
}

/// A paused node could not be asked for it.
fn daemon_of(rig: &Rig, name: &str) -> Pid {
    let node = rig.list("nodes").into_iter().find(|node| node["name"] == name).unwrap();
    Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap()
}

fn interrupt(job: &Job) {
    kill_process_group(Pid::from_child(&job.child), Signal::INT).unwrap();
}

/// Make has looked at its target once it has taken the signal and is asleep again.
fn await_cleanup(job: &Job) {
    let status = || fs::read_to_string(format!("/proc/{}/status", job.child.id())).unwrap();
    eventually("make has cleaned up", || {
        let status = status();
        // A child's stop leaves a `SIGCHLD` pending.
        ["ShdPnd:\t0000000000000000", "ShdPnd:\t0000000000010000"]
            .iter()
            .any(|it| status.contains(it))
            && status.contains("State:\tS")
    });
}

fn is_up_to_date(rig: &Rig) -> bool {
    bash(rig, "make -q").finish().status == 0
}

/// A pause of make's node holds the signal up, so that the recipe is sure to write after make has cleaned up.
fn interrupt_late(rig: &Rig, recipe: &str) {
    interrupt_while_paused(rig, recipe, |_| daemon_of(rig, "n0"));
}

/// That node must run for a recipe to touch a file that is new to it. A pause of make's shell holds the signal up too.
fn interrupt_before_first_write(rig: &Rig, recipe: &str) {
    interrupt_while_paused(rig, recipe, shell_of);
}

fn shell_of(make: &Job) -> Pid {
    child_of(Pid::from_child(&make.child))
}

fn child_of(parent: Pid) -> Pid {
    let children = fs::read_to_string(format!("/proc/{parent}/task/{parent}/children"));
    Pid::from_raw(children.unwrap().trim().parse().unwrap()).unwrap()
}

fn interrupt_while_paused(rig: &Rig, recipe: &str, paused: impl Fn(&Job) -> Pid) {
    let job = start_make(rig, recipe);
    let node = paused(&job);
    eventually("it has a target", || rig.path().join("out").exists());
    let first = fs::File::open(rig.path().join("out")).unwrap();
    kill_process(node, Signal::STOP).unwrap();
    interrupt(&job);
    job.await_said(&["Deleting file"], 1);
    // Make says so before it does it.
    eventually("make has deleted it", || first.metadata().unwrap().nlink() == 0);
    eventually("it has a target again", || rig.path().join("out").exists());
    rig.write("bystander", "");
    kill_process(node, Signal::CONT).unwrap();
    let said = job.finish().stderr;
    assert!(rig.path().join("bystander").exists(), "{recipe}: {said}");
    assert!(!is_up_to_date(rig), "a fragment is left by {recipe}: {said}");
}

/// A recipe that takes these steps once make has deleted its target, and then waits for the interrupt.
fn after_deletion(steps: &str) -> String {
    until_interrupted(&format!("{AWAIT_DELETION}; {steps}"))
}

fn until_interrupted(steps: &str) -> String {
    format!("{DIE_OF_AN_INTERRUPT}; {steps}; while :; do sleep 0.1; done")
}

#[test]
fn a_target_that_is_begun_again_after_an_interrupt_is_not_up_to_date() {
    let rig = Rig::new();
    rig.write("script", APPEND);
    let inline = format!("{DIE_OF_AN_INTERRUPT}; {APPEND}");
    for recipe in [&inline, "sh script", &format!("{AWAIT_DELETION}; sleep 600 >$$n")] {
        interrupt_late(&rig, recipe);
    }
}

#[test]
fn nor_is_one_that_the_recipe_names_only_as_an_argument() {
    interrupt_late(
        &Rig::new(),
        &format!("{AWAIT_DELETION}; sleep 1; sh -c 'touch out; exec sleep 600'"),
    );
}

#[test]
fn nor_is_one_whose_name_the_recipe_works_out_and_that_it_has_closed() {
    interrupt_late(&Rig::new(), &after_deletion("ln source $$n"));
}

#[test]
fn nor_is_one_from_a_program_without_the_preloaded_library_or_from_a_line_that_has_ended() {
    let rig = Rig::new();
    for step in ["env -i touch $$n", "env -i ln -s source $$n", "touch $$n; exit"] {
        interrupt_late(&rig, &after_deletion(step));
    }
}

/// The kernel reports no names on a `ramfs`, as on NFS.
fn on_unwatched_file_system(test: impl FnOnce(&Rig)) {
    // SAFETY: these flags leave the table of descriptors shared.
    unsafe { rustix::thread::unshare_unsafe(UnshareFlags::NEWNS) }.unwrap();
    mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC).unwrap();
    let rig = Rig::with(|sandbox| {
        mount("none", sandbox.path(), "ramfs", MountFlags::empty(), None).unwrap();
        sandbox.command("up --detach --nodes 3")
    });
    let outcome = panic::catch_unwind(panic::AssertUnwindSafe(|| test(&rig)));
    let path = rig.path().to_owned();
    drop(rig);
    unmount(&path, UnmountFlags::DETACH).unwrap();
    fs::remove_dir(path).unwrap();
    outcome.unwrap_or_else(|failure| panic::resume_unwind(failure));
}

#[test]
fn nor_is_one_on_a_file_system_that_reports_no_names() {
    on_unwatched_file_system(|rig| {
        for step in ["ln source $$n", "echo >$$n", "sed \"w $$n\" source"] {
            interrupt_late(rig, &after_deletion(step));
        }
        interrupt_before_first_write(rig, &after_deletion("cp source new; mv new $$n"));
        interrupt_late(rig, &after_deletion("env -i touch out"));
    });
}

#[test]
fn nor_is_one_there_whose_name_a_program_without_the_library_works_out() {
    let steps = AWAIT_DELETION.replace("echo >$$n", "echo >new; mv new $$n") + "; ln source $$n";
    let recipe = until_interrupted(&format!("env -i sh -c '{steps}'"));
    on_unwatched_file_system(|rig| interrupt_before_first_write(rig, &recipe));
}

/// It makes `out` again once make has deleted that, by the call that its argument names.
const STATIC_WRITER: &str = r#"
#include <fcntl.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int count, char **words) {
    long how[3] = {O_WRONLY | O_CREAT, 0666};
    int here = open(".", O_RDONLY);
    close(creat("out", 0666));
    while (!access("out", F_OK)) usleep(10000);
    switch (*words[1]) {
    case 'c': return close(creat("out", 0666));
    case 'l': return chdir("/") || linkat(here, "source", here, "out", 0);
    case 'o': return close(syscall(SYS_openat2, here, "out", how, sizeof how));
    case 'p': return close(open("/proc/self/cwd/out", O_WRONLY | O_CREAT, 0666));
    case 'r': return rename("spare", "out");
    }
}"#;

fn compile_static(rig: &Rig, name: &str, source: &str) {
    rig.write("static.c", source);
    bash(rig, &format!("cc -static -o {name} static.c")).finish().expect(0, &[]);
}

#[test]
fn nor_is_one_there_from_a_static_program() {
    on_unwatched_file_system(|rig| {
        compile_static(rig, "writer", STATIC_WRITER);
        rig.write("spare", "");
        for call in ["creat", "link", "openat2", "proc"] {
            interrupt_late(rig, &until_interrupted(&format!("./writer {call}")));
        }
        interrupt_before_first_write(rig, &until_interrupted("./writer rename"));
    });
}

#[test]
fn nor_is_one_from_a_static_program_on_nodes_that_are_not_root() {
    let rig = Rig::with(|sandbox| as_nobody(sandbox, "up --detach --nodes 3"));
    compile_static(&rig, "writer", STATIC_WRITER);
    interrupt_late(&rig, &until_interrupted("./writer creat"));
}

#[test]
fn nor_is_one_from_a_recipe_that_is_lost_before_it_has_reported_it() {
    let rig = Rig::new();
    // To close one of its streams later would wait for the paused node.
    let steps = "exec &>/dev/null </dev/null; n=$$(echo tuo | rev); echo >$$n; sleep 2; mkdir ready; \
                 while [ -e $$n ]; do sleep 0.01; done; echo half >$$n";
    let job = start_make(&rig, &until_interrupted(steps));
    let node = daemon_of(&rig, rig.stage("touch began")["node"].as_str().unwrap());
    eventually("it has begun its target", || rig.path().join("ready").exists());
    kill_process(node, Signal::STOP).unwrap();
    interrupt(&job);
    eventually("it writes", || fs::read(rig.path().join("out")).is_ok_and(|it| it == b"half\n"));
    let said = job.finish().stderr;
    kill_process(node, Signal::CONT).unwrap();
    rig.await_idle();
    assert!(said.contains("out was begun after") && said.contains("not all is known"), "{said}");
    assert!(!is_up_to_date(&rig), "{said}");
}

#[test]
fn nor_is_one_from_a_recipe_whose_shell_is_killed() {
    let kill = |shell| kill_process(shell, Signal::KILL).unwrap();
    let (is_left, said) = is_fragment_left_after(&Rig::new(), kill);
    assert!(!is_left, "a fragment is left: {said}");
}

/// Nobody is left to judge the recipe's files. A killed bash leaves its children running too.
#[test]
fn one_is_left_if_all_of_makes_shell_is_killed_as_under_bash() {
    let rig = Rig::new();
    let kill_both = |shell| {
        [child_of(shell), shell].into_iter().for_each(|it| _ = kill_process(it, Signal::KILL));
    };
    assert!(is_fragment_left_after(&rig, kill_both).0);

    fs::remove_file(rig.path().join("out")).unwrap();
    let recipe = format!("({AWAIT_DELETION}; echo half >out) >/dev/null 2>&1; :");
    let job = start_rule(&rig, "SHELL=bash", "out: source", &recipe);
    eventually("it has a target", || rig.path().join("out").exists());
    kill_process(shell_of(&job), Signal::KILL).unwrap();
    job.finish();
    eventually("bash's has left a fragment", || is_up_to_date(&rig));
}

/// With what make has said.
fn is_fragment_left_after(rig: &Rig, kill: fn(Pid)) -> (bool, String) {
    let (node, out) = (daemon_of(rig, "n0"), rig.path().join("out"));
    let job = start_make(rig, &after_deletion("sleep 0.5; echo half >out"));
    eventually("it has a target", || out.exists());
    kill_process(node, Signal::STOP).unwrap();
    kill(shell_of(&job));
    eventually("it has another", || fs::read(&out).is_ok_and(|it| it == b"half\n"));
    kill_process(node, Signal::CONT).unwrap();
    let said = job.finish().stderr;
    (is_up_to_date(rig), said)
}

#[test]
fn a_lost_recipe_begins_no_file_of_which_its_caller_has_not_heard() {
    let rig = Rig::new();
    let steps = "exec &>/dev/null </dev/null; mkdir ready; until [ -e go ]; do sleep 0.01; done; \
                 mkdir tried; echo half >$$(echo tuo | rev)";
    let job = start_make(&rig, &until_interrupted(steps));
    let node = daemon_of(&rig, rig.stage("touch began")["node"].as_str().unwrap());
    eventually("it is ready", || rig.path().join("ready").exists());
    kill_process(node, Signal::STOP).unwrap();
    interrupt(&job);
    await_cleanup(&job);
    rig.write("go", "");
    eventually("it tries to write", || rig.path().join("tried").exists());
    let said = job.finish().stderr;
    kill_process(node, Signal::CONT).unwrap();
    rig.await_idle();
    assert!(!is_up_to_date(&rig), "{said}");
}

#[test]
fn a_recipe_moves_while_its_first_writes_wait_for_its_caller() {
    let rig = Rig::new();
    let recipe = "n=0; until [ -e go ]; do echo $$n >f$$((++n)) || exit 1; done; \
                  [ $$(find -name 'f[0-9]*' -size +0 | wc -l) = $$n ]";
    let job = start_make(&rig, recipe);
    let id = rig.stage("touch began")["id"].to_string();
    bash(&rig, &format!("for _ in 1 2 3 4 5; do driftline move {id} || exit; done"))
        .finish()
        .expect(0, &[]);
    rig.write("go", "");
    job.finish().expect(0, &[]);
}

#[test]
fn nor_is_a_target_up_to_date_whose_writes_went_unheard() {
    // The warden finds another file under the name that the call gives.
    let step = "mkdir view; unshare --mount sh -c \"mount --bind . view; echo half >view/$$n\"";
    let recipe = AWAIT_DELETION.replace("echo >$$n", &format!("{step}; sleep 1.5"));
    interrupt_before_first_write(&Rig::new(), &until_interrupted(&format!("{recipe}; {step}")));
}

#[test]
fn an_interrupted_recipe_whose_writes_may_be_unheard_says_so() {
    let rig = Rig::new();
    for (step, is_unheard) in [("true", false), ("unshare --mount true", true)] {
        let job = start_make(&rig, &format!("{step}; sleep 600"));
        eventually("it sleeps", || rig.calls("sleep 600").len() == 1);
        interrupt(&job);
        let said = job.finish().stderr;
        assert_eq!(said.contains("not all is known"), is_unheard, "{said}");
    }
}

/// It changes files under a storm of signals, whose handler restarts no call.
const SIGNALLED_WRITER: &str = r#"
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static void handle(int signal) {}
int main(void) {
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = handle}, 0);
    ualarm(200, 200);
    for (int round = 0; round < 2000; round++) {
        FILE *file = fopen("a", "w");
        if (!file || fclose(file) || rename("a", "b") || unlink("b") || close(open("/dev/null", O_WRONLY)))
            return perror("a call failed"), 1;
    }
}"#;

fn expect_no_interrupted_call(flags: &str) {
    let rig = Rig::new();
    rig.write("writer.c", SIGNALLED_WRITER);
    let outcome = start_make(&rig, &format!("cc {flags} -o writer writer.c; ./writer")).finish();
    assert_eq!(outcome.status, 0, "{}", outcome.stderr);
}

#[test]
fn no_signal_fails_a_call_by_which_a_recipe_changes_a_file() {
    expect_no_interrupted_call("");
}

/// Expected to fail: the kernel lets a handler end the wait for the warden, and only the library begins again.
#[test]
#[should_panic(expected = "a call failed")]
fn nor_one_of_a_static_program() {
    expect_no_interrupted_call("-static");
}

#[test]
fn new_files_stay_in_place_if_an_old_one_may_refer_to_them() {
    let rig = Rig::new();
    rig.write("index", "");
    let commit = "p=$$(echo trap | rev); echo new >$$p; echo $$p >>index";
    interrupt_before_first_write(&rig, &after_deletion(&format!("{commit}; touch out")));
    assert_eq!(bash(&rig, "cat $(cat index)").finish().expect(0, &[]), "new\n");
}

#[test]
fn nor_is_an_old_target_that_is_first_written_after_it() {
    let rig = Rig::new();
    bash(&rig, "echo old >out; touch -d yesterday out").finish().expect(0, &[]);
    let job = start_make(&rig, "until [ -e go ]; do sleep 0.02; done; echo half >out; sleep 600");
    let node = shell_of(&job);
    kill_process(node, Signal::STOP).unwrap();
    interrupt(&job);
    await_cleanup(&job);
    rig.write("go", "");
    eventually("it writes", || fs::read(rig.path().join("out")).unwrap() == b"half\n");
    kill_process(node, Signal::CONT).unwrap();
    assert!(job.finish().stderr.contains("marked as out of date") && !is_up_to_date(&rig));
}

/// So do the tools that start a build anew whenever a source is saved.
#[test]
fn a_source_that_is_saved_just_before_an_interrupt_is_left_alone() {
    let rig = Rig::new();
    let source = rig.path().join("source");
    let modified = || fs::metadata(&source).and_then(|it| it.modified()).ok();
    for saved_as in ["source", "draft"] {
        let job = start_make(&rig, "cat source; sleep 600");
        eventually("it sleeps", || rig.calls("sleep 600").len() == 1);
        rig.write(saved_as, "edited");
        fs::rename(rig.path().join(saved_as), &source).unwrap();
        let saved_at = modified();
        interrupt(&job);
        let said = job.finish().stderr;
        assert_eq!(modified(), saved_at, "{said}");
    }
}

#[test]
fn so_is_one_that_is_saved_while_the_interrupt_is_held_up() {
    let rig = Rig::new();
    let node = daemon_of(&rig, "n0");
    let job = start_make(&rig, "cat source; sleep 600");
    eventually("it sleeps", || rig.calls("sleep 600").len() == 1);
    kill_process(node, Signal::STOP).unwrap();
    interrupt(&job);
    bash(&rig, "sleep 1; echo edited >draft; mv draft source").finish().expect(0, &[]);
    kill_process(node, Signal::CONT).unwrap();
    let said = job.finish().stderr;
    assert!(rig.path().join("source").exists(), "the source is renamed");
    assert!(!said.contains("source"), "{said}");
}

#[test]
fn so_is_one_that_the_recipe_itself_rewrites_meanwhile() {
    for rig in [Rig::new, || Rig::with(|sandbox| as_nobody(sandbox, "up --detach --nodes 3"))] {
        let rig = rig();
        interrupt_before_first_write(
            &rig,
            &after_deletion("sed -i 1d source; echo >>source; touch out"),
        );
        let is_newer = bash(&rig, "[ source -nt Makefile ]").finish().status == 0;
        assert!(is_newer, "the source is backdated");
    }
}

#[test]
fn so_is_one_that_an_editor_saves_while_the_recipe_has_it_open_or_writes_unheard() {
    let rig = Rig::new();
    let modified = || rig.path().join("source").metadata().and_then(|it| it.modified()).ok();
    for step in ["exec 3<>source", "unshare --mount true"] {
        let job = start_make(&rig, &format!("{step}; sleep 600"));
        eventually("it sleeps", || rig.calls("sleep 600").len() == 1);
        kill_process(shell_of(&job), Signal::STOP).unwrap();
        interrupt(&job);
        rig.write("source", "edited");
        let saved_at = modified();
        kill_process(shell_of(&job), Signal::CONT).unwrap();
        let said = job.finish().stderr;
        assert_eq!(modified(), saved_at, "{said}");
    }
}

/// The recipe of this rule takes its steps only once make has looked for its target. Returns what make has said.
fn interrupt_before_steps(rig: &Rig, flags: &str, rule: &str, steps: &str) -> String {
    let steps = format!("until [ -e go ]; do sleep 0.02; done; {steps}; mkdir done");
    let job = start_rule(rig, flags, rule, &until_interrupted(&steps));
    kill_process(shell_of(&job), Signal::STOP).unwrap();
    interrupt(&job);
    await_cleanup(&job);
    rig.write("go", "");
    eventually("it has written", || fs::remove_dir(rig.path().join("done")).is_ok());
    kill_process(shell_of(&job), Signal::CONT).unwrap();
    fs::remove_file(rig.path().join("go")).unwrap();
    job.finish().stderr
}

/// The steps are those of `new_files_stay_in_place_if_an_old_one_may_refer_to_them`.
#[test]
fn a_new_file_that_stays_in_place_is_no_target_without_prerequisites() {
    let rig = Rig::new();
    rig.write("index", "");
    let commit = "p=$$(echo trap | rev); echo new >$$p; echo $$p >>index";
    let said = interrupt_before_steps(&rig, "", "part:", commit);
    assert!(!is_up_to_date(&rig), "{said}");
}

#[test]
fn an_unheard_fragment_is_found_outside_the_working_directory() {
    let (rig, elsewhere) = (Rig::new(), tempfile::tempdir().unwrap());
    rig.write("place", &elsewhere.path().display().to_string());
    let step =
        "mkdir view; unshare --mount sh -c 'mount --bind $$(cat place) view; echo half >view/far'";
    let said = interrupt_before_steps(&rig, "", "$(shell cat place)/far: source", step);
    assert!(!is_up_to_date(&rig), "{said}");
}

#[test]
fn the_search_for_the_target_changes_no_file_however_make_was_called() {
    let rig = Rig::new();
    bash(&rig, "mkdir sub; echo old >out; touch -d yesterday out part.mk").finish().expect(0, &[]);
    let rule = "X := $(shell echo >>readings)\ninclude part.mk\npart.mk: ; echo >>$@\n$(CURDIR)/o%t: source";
    let flags = format!("-j4 -C .. -sC {} $PWD/out", rig.path().file_name().unwrap().display());
    // The line is another in each run.
    let steps = "echo $(shell date +%N) >out; echo >>source";
    let said = interrupt_before_steps(&rig, &flags, rule, steps);
    let check = "[ out -ot source -a source -nt Makefile ] && cat readings part.mk";
    assert_eq!(bash(&rig, check).finish().expect(0, &[]), "\n", "{said}");
}

#[test]
fn a_source_that_has_a_rule_of_its_own_is_left_alone_if_make_would_not_delete_it() {
    let rig = Rig::new();
    for rule in [
        ".PHONY: source\nsource:",
        ".PRECIOUS: source\n.PHONY: now\nsource: now",
        ".PRECIOUS: s%\n.PHONY: now\nall: source\ns%: now",
        "%: ; @true\nout: source",
    ] {
        let said = interrupt_before_steps(&rig, "", rule, "echo $(shell date +%N) >>source");
        assert_eq!(bash(&rig, "[ source -nt Makefile ]").finish().status, 0, "{rule}: {said}");
    }
}

#[test]
fn a_new_target_is_set_aside_if_the_dry_run_shows_only_other_rules() {
    let rig = Rig::new();
    ["log", "first"].into_iter().for_each(|it| rig.write(it, ""));
    for start in
        ["out: first source\nsource: ; $(error guard)", "all: first $(if $(wildcard out),,out)"]
    {
        let rule = format!("{start}\nfirst: ; echo one >$@\nout:");
        let said = interrupt_before_steps(&rig, "", &rule, "echo half >out; echo >>log");
        assert!(!rig.path().join("out").exists(), "{rule}: {said}");
    }
}

#[test]
fn so_is_one_of_a_group_and_one_of_a_continued_line_that_differs_in_each_run() {
    let rig = Rig::new();
    rig.write("log", "");
    for (rule, start) in
        [(".PRECIOUS: o%\nout:", ":"), ("aux out &:", ":"), ("out:", "d=$(shell date +%N)\\\n")]
    {
        let said =
            interrupt_before_steps(&rig, "", rule, &format!("{start}; echo half >out; echo >>log"));
        assert!(!rig.path().join("out").exists(), "{rule}: {said}");
    }
}

#[test]
fn so_is_one_whose_name_is_that_of_a_phony_target_up_to_a_colon() {
    let rig = Rig::new();
    rig.write("log", "");
    let rule = ".PHONY: out\\:dev\nout:";
    let said = interrupt_before_steps(&rig, "", rule, "echo half >out; echo >>log");
    assert!(!rig.path().join("out").exists(), "{said}");
}

#[test]
fn so_is_one_that_a_shell_with_a_trap_begins_a_third_time() {
    let recipe = format!(
        "trap 'is_over=1' INT; {AWAIT_DELETION}; until [ $$is_over ]; do echo >>out; sleep 0.02; done; echo >>out"
    );
    interrupt_late(&Rig::new(), &recipe);
}

/// The dry run may not write that file.
const UNASKABLE: &str = "$(file >list,)\nout: source";
const NAMED_TARGET: &str = "SHELL='driftline sh --target=$@'";

#[test]
fn an_old_file_is_only_named_if_make_cannot_be_asked() {
    let rig = Rig::new();
    let said = interrupt_before_steps(&rig, "", UNASKABLE, "echo >>source");
    assert!(said.contains("source after the interrupt") && said.contains("TARGET='$@'"), "{said}");
    assert_eq!(bash(&rig, "[ source -nt Makefile ]").finish().status, 0, "it has its old time");
}

#[test]
fn an_old_target_is_out_of_date_again_even_if_make_cannot_be_asked() {
    let rig = Rig::new();
    bash(&rig, "echo old >out; touch -d yesterday out").finish().expect(0, &[]);
    let said =
        interrupt_before_steps(&rig, NAMED_TARGET, UNASKABLE, "echo >>source; echo half >out");
    assert!(said.contains("out after the interrupt, so") && !is_up_to_date(&rig), "{said}");
    assert_eq!(bash(&rig, "[ source -nt Makefile ]").finish().status, 0, "it has its old time");
}

/// Make would split that name if it were a part of `SHELL`.
#[test]
fn so_is_one_with_a_space_that_a_variable_names() {
    let rig = Rig::new();
    bash(&rig, "echo old >'an out'; touch -d yesterday 'an out'").finish().expect(0, &[]);
    let rule = "$(file >list,)\nan\\ out: source";
    let said = interrupt_before_steps(&rig, "DRIFTLINE_TARGET='$@'", rule, "echo half >'an out'");
    assert!(said.contains("an out after the interrupt, so that is now marked"), "{said}");
}

#[test]
fn so_it_is_after_a_shell_with_a_trap_has_written_it_once_more() {
    let rig = Rig::new();
    let unused = "define UNUSED\n.PHONY: out\nendef\nout: source";
    for (flags, rule) in [(NAMED_TARGET, UNASKABLE), ("", "out: source"), ("", unused)] {
        bash(&rig, "echo old >out; touch -d yesterday out").finish().expect(0, &[]);
        let steps = "trap 'echo more >>out; exit 1' INT; echo half >out";
        let said = interrupt_before_steps(&rig, flags, rule, steps);
        assert!(!is_up_to_date(&rig), "{rule}: {said}");
        assert_eq!(fs::read_to_string(rig.path().join("out")).unwrap(), "half\nmore\n");
    }
}

#[test]
fn what_a_recipe_writes_as_it_handles_the_interrupt_is_kept() {
    let rig = Rig::new();
    let job = start_make(&rig, "trap 'echo cleaned >log; exit 1' INT; sleep 600");
    eventually("it sleeps", || rig.calls("sleep 600").len() == 1);
    interrupt(&job);
    job.finish();
    assert_eq!(fs::read_to_string(rig.path().join("log")).unwrap(), "cleaned\n");
}

#[test]
fn a_lost_recipe_does_not_act_again_when_its_node_wakes() {
    let rig = Rig::new();
    let job = start_make(&rig, APPEND);
    let node = daemon_of(&rig, rig.stage("touch began")["node"].as_str().unwrap());
    kill_process(node, Signal::STOP).unwrap();
    job.finish().expect(2, &["was lost", "Deleting file"]);
    kill_process(node, Signal::CONT).unwrap();
    rig.await_idle();
    assert!(!rig.path().join("out").exists());
}

fn two_nodes() -> Rig {
    Rig::with(|sandbox| sandbox.command("up --detach --nodes 2"))
}

/// Tells whether the stage's `cat` is in a state, as its letter in `/proc`.
fn state_of_cat(rig: &Rig) -> impl Fn(char) -> bool + use<> {
    rig.await_blocked("cat", libc::SYS_read);
    let cat = rig.processes().into_iter().find(|it| it.command.trim() == "cat").unwrap();
    let status = format!("/proc/{}/status", cat.pid);
    move |letter| fs::read_to_string(&status).unwrap().contains(&format!("State:\t{letter}"))
}

/// With its caller's node paused too, nobody gives the stage up.
fn pause_until_cat_is_held(rig: &Rig, meanwhile: impl FnOnce()) {
    let nodes = ["n0", "n1"].map(|name| daemon_of(rig, name));
    // A search of all processes can take a second, by which the nodes would give each other up.
    let is_in_state = state_of_cat(rig);
    nodes.iter().for_each(|&node| kill_process(node, Signal::STOP).unwrap());
    meanwhile();
    eventually("it is held", || is_in_state('t'));
    nodes.iter().for_each(|&node| kill_process(node, Signal::CONT).unwrap());
}

#[test]
fn a_stage_that_was_not_given_up_goes_on_after_a_long_pause_of_its_node() {
    let rig = two_nodes();
    let mut job = rig.start("", "cat");
    pause_until_cat_is_held(&rig, || {});
    job.feed(b"one\n");
    assert_eq!(job.finish().expect(0, &[]), "one\n");
}

#[test]
fn a_long_write_that_such_a_pause_has_interrupted_is_saved_once() {
    let (rig, rows) = (two_nodes(), super::numbers(3_000_000));
    rig.write("rows", &rows);
    let job = rig.start("", "dd if=rows bs=99M & cat; wait");
    rig.await_blocked("dd if=rows bs=99M", libc::SYS_write);
    pause_until_cat_is_held(&rig, || {});
    assert!(job.finish().expect(0, &[]) == rows);
}

/// On such news `script` stops itself.
#[test]
fn no_parent_hears_that_such_a_pause_has_stopped_its_child() {
    let rig = two_nodes();
    let parent = "import os; child = os.spawnlp(os.P_NOWAIT, 'cat', 'cat')\n\
                  print(os.waitpid(child, os.WUNTRACED | os.WCONTINUED)[1])";
    rig.write("parent.py", parent);
    let job = rig.start("", "python3 parent.py");
    pause_until_cat_is_held(&rig, || {});
    assert_eq!(job.finish().expect(0, &[]), "0\n");
}

#[test]
fn a_ctrl_z_during_such_a_pause_lasts_until_the_user_ends_it() {
    let rig = two_nodes();
    let mut job = rig.start("", "cat");
    let is_in_state = state_of_cat(&rig);
    pause_until_cat_is_held(&rig, || job.signal(Signal::TSTP));
    eventually("it is stopped", || is_in_state('T'));
    thread::sleep(Duration::from_secs(1));
    assert!(is_in_state('T'), "it has gone on");
    job.signal(Signal::CONT);
    job.feed(b"one\n");
    assert_eq!(job.finish().expect(0, &[]), "one\n");
}

/// As `timeout` sends them. The pause lets the recipe begin its target again.
#[test]
fn a_sigcont_after_the_interrupt_leaves_no_fragment() {
    let rig = Rig::new();
    let (node, out) = (daemon_of(&rig, "n0"), rig.path().join("out"));
    // A recipe that runs on has only a moment in which to write.
    for _ in 0..10 {
        let job = start_make(&rig, "while :; do echo line >>out; done");
        eventually("it has a target", || out.exists());
        let (first, shell) = (fs::File::open(&out).unwrap(), shell_of(&job));
        kill_process(node, Signal::STOP).unwrap();
        kill_process_group(Pid::from_child(&job.child), Signal::TERM).unwrap();
        kill_process(shell, Signal::CONT).unwrap();
        eventually("it has another", || first.metadata().unwrap().nlink() == 0 && out.exists());
        kill_process(node, Signal::CONT).unwrap();
        let said = job.finish().stderr;
        assert!(!is_up_to_date(&rig), "{said}");
    }
}

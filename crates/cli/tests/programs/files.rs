//! Moves between nodes that each have a file system of their own.

mod stdin;

use std::fs;
use std::ops::Deref;
use std::process::{Child, Command, Stdio};

use rustix::process::{Signal, kill_process};

use super::confinement::pid_of;
use super::moves::stays;
use super::{Job, Rig, as_nobody};
use crate::sandbox::{eventually, text};

/// Nodes `a`, `b` and `c` share the directory `shared`. Each has a `local` of its own, in which
/// `data` has the same size everywhere and other contents.
struct Apart {
    nodes: Vec<Child>,
    rig: Rig,
}

impl Apart {
    fn new() -> Self {
        let rig = Rig::with(|sandbox| sandbox.command("up --detach --nodes 1 --users everyone"));
        // Its one node shares everything, so it only lends its arbiter and hosts the commands.
        rig.ok("cordon n0");
        rig.ok("certs --out cluster/pki a b c d");
        for name in ["shared", "local"] {
            fs::create_dir(rig.path().join(name)).unwrap();
        }
        let mut apart = Self { nodes: Vec::new(), rig };
        assert!(Command::new("chmod").arg("777").arg(apart.shared()).status().unwrap().success());
        ["a", "b", "c"].into_iter().for_each(|name| apart.add(name, &apart.shared()));
        apart
    }

    fn shared(&self) -> String {
        self.path().join("shared").display().to_string()
    }

    fn add(&mut self, name: &str, shared: &str) {
        let arbiter = self.json("status")["arbiter"][0]["address"].as_str().unwrap().to_owned();
        let copies = self.path().join("local/copies").display().to_string();
        let node = self.command(&format!(
            "node --name {name} --listen 127.0.0.1:0 --arbiter {arbiter} --users everyone \
             --shared-paths {shared} --same-paths /usr,/etc,{copies} --cacert cluster/pki/ca.pem --cert cluster/pki/{name}.pem \
             --key cluster/pki/{name}.key"
        ));
        let script = "mount -t tmpfs none local && yes $0 | head -c 9000 >local/data && \
                      touch local/spare local/replaced && chmod 666 local/* && chmod 777 local && \
                      mkdir local/copies && cp local/data local/copies && \
                      truncate -s 1M local/copies/big && echo $0 >>local/copies/big && \
                      truncate -s 2M local/copies/big && exec \"$@\"";
        let mut apart = Command::new("unshare");
        // As if each machine had been booted on another day.
        apart.arg(format!("--monotonic={}", 100_000 * self.nodes.len())).arg("--time");
        // Before Linux 6.2 an `execve` does not enter that namespace, and the node could start no thread.
        apart.args(["--mount", "nsenter", "--time=/proc/self/ns/time_for_children"]);
        apart.args(["sh", "-c", script, name]).arg(node.get_program()).args(node.get_args());
        apart.envs(node.get_envs().map(|(name, value)| (name, value.unwrap())));
        self.nodes.push(apart.current_dir(self.path()).stderr(Stdio::null()).spawn().unwrap());
        eventually("the node to join", || {
            let nodes = self.list("nodes");
            nodes.iter().any(|node| node["name"] == name && node["state"] == "up")
        });
    }

    /// As an ordinary user, whose `TMPDIR` is each node's own.
    fn start(&self, flags: &str, pipeline: &str) -> Job {
        let mut run = as_nobody(self, &format!("run --verbose {flags}"));
        // Only that node has the caller's `local`.
        run.env("DRIFTLINE_SOCKET", "cluster/sockets/n0.clients");
        Job::start(run.arg(pipeline).env("TMPDIR", self.path().join("local")))
    }

    #[track_caller]
    fn stays(&self, stage: &str, phrases: &[&str]) {
        stays(self, self.start("", stage), &stage[..stage.len().min(12)], phrases);
    }
}

impl Deref for Apart {
    type Target = Rig;

    fn deref(&self) -> &Rig {
        &self.rig
    }
}

impl Drop for Apart {
    fn drop(&mut self) {
        for node in &mut self.nodes {
            node.kill().and_then(|()| node.wait()).ok();
        }
    }
}

#[test]
fn a_line_that_names_a_temporary_file_of_its_callers_stays_with_that() {
    let apart = Apart::new();
    apart.write(
        "shared/Makefile",
        "T := $(shell mktemp)\nall:\n\t@echo 1 >>$(T)\n\t@echo 2 >>$(T); cat $(T)",
    );
    let script = r#"export TMPDIR=$PWD/local; cd shared; make SHELL=driftline
        export F=$(mktemp); driftline run "echo 3 >>$F"; driftline run 'echo 4 >>$F'
        driftline run "echo 5 >>\$TMPDIR/${F##*/}"; cat $F"#;
    assert_eq!(super::builds::bash(&apart, script).finish().expect(0, &[]), super::numbers(5));
    apart.stays(
        &format!("cat; : {}/local/file", apart.path().display()),
        &["only its caller's machine has"],
    );
}

#[test]
fn so_does_one_whose_script_keeps_a_fixed_name_there() {
    let apart = Apart::new();
    apart.write("shared/note", "echo $1 >>${TMPDIR:-/tmp}/notes");
    apart.write("shared/Makefile", "all:\n\t@sh note 3");
    let script = "export TMPDIR=$PWD/local; cd shared; driftline run 'cd $TMPDIR; echo 1 >notes'
        driftline run 'sh note 2'; make SHELL=driftline; cat $TMPDIR/notes";
    assert_eq!(super::builds::bash(&apart, script).finish().expect(0, &[]), super::numbers(3));
}

#[test]
fn a_stage_that_its_nodes_refuse_does_not_start_on_its_callers() {
    let apart = Apart::new();
    let line = format!("touch shared/ran; : {}/local/file", apart.path().display());
    let phrases = ["only on a, and not on n0", "only its caller's machine has"];
    apart.start("--nodes a", &line).finish().expect(125, &phrases);
    assert!(!apart.path().join("shared/ran").exists());
}

#[test]
fn a_compiler_keeps_no_stage_on_its_callers_node() {
    let apart = Apart::new();
    let mut job =
        apart.start("--churn 20", "/usr/bin/cc -xc - -o shared/program && shared/program");
    job.await_moves(3);
    job.feed(b"int main() { return 7; }");
    job.finish().expect(7, &[]);
}

/// The stage opens the shared file itself, and is served the local one.
#[test]
fn a_file_on_stdin_seeks_and_keeps_its_offset_through_moves() {
    let apart = Apart::new();
    let (rows, driftline) = (super::numbers(2_000_000), super::builds::driftline_as_nobody(&apart));
    for file in ["shared/rows", "local/rows"] {
        apart.write(file, &rows);
        let stage = "exec 4</dev/stdin; head -n 1 <&4; head -n 2; read -r <&3; head -n 1 <&4; \
                     for _ in {1..99}; do head -n 20000; done; read -r <&3";
        let script = format!(
            "exec 3<&0 <{file}; cd shared; {driftline} run -v --churn 20 '{stage}'; echo and; cat"
        );
        let mut job = super::builds::bash(&apart, &script);
        job.collect();
        for _ in 0..2 {
            job.await_moves(job.said(&[") moved from "]).len() + 3);
            job.feed(b"\n");
        }
        let wanted =
            rows.replacen("1\n2\n", "1\n1\n2\n2\n", 1).replace("\n1980002\n", "\n1980002\nand\n");
        assert!(job.finish().expect(0, &[]) == wanted, "{file}");
    }
}

#[test]
fn sort_takes_its_temporary_files_along() {
    let apart = Apart::new();
    // Its input stays open, so that it moves after it has spilled and before it merges.
    let pipeline = "{ seq 600000; cat; } | sort -r -S 1M | md5sum";
    let job = apart.start("--churn 20", pipeline);
    job.await_said(&["`sort", "moved from"], 8);
    let expected = Command::new("bash").args(["-c", pipeline]).output().unwrap().stdout;
    assert_eq!(job.finish().expect(0, &[]), text(&expected));
}

#[test]
fn a_line_that_empties_its_tmpdir_leaves_the_callers_files_alone() {
    let apart = Apart::new();
    let job = apart.start("", "touch $TMPDIR/mine; ls $TMPDIR; rm -r $TMPDIR/*");
    assert_eq!(job.finish().expect(0, &[]), "mine\n");
}

#[test]
fn so_does_one_that_works_the_names_of_its_files_out() {
    let apart = Apart::new();
    apart.write("local/kept", "one\n");
    std::os::unix::fs::chown(apart.path().join("local/kept"), Some(super::NOBODY), None).unwrap();
    for line in ["d=$TMPDIR; rm -rf $d/*", "echo two >>$TMPDIR/$(echo kept); rm $TMPDIR/k*"] {
        apart.start("", line).finish().expect(0, &[]);
        assert_eq!(fs::read_to_string(apart.path().join("local/kept")).unwrap(), "one\n");
    }
}

#[test]
fn a_stage_keeps_all_that_is_in_its_tmpdir_and_in_shared_paths() {
    let apart = Apart::new();
    let script = "cd $TMPDIR; mkdir -m 750 d; echo one >d/f; ln d/f g; ln -s d/f l; mkfifo p
        truncate -s 1G hole; exec 3<>p 4>gone 5<gone 6>>$OLDPWD/shared/log 7>lock; rm gone; flock 7
        echo token >&3; echo nameless >&4; echo before >&6
        touch $OLDPWD/local/brief; rm $OLDPWD/local/brief
        look() { stat -c '%n %A %h %s %y' d/f g p hole; stat -c %A d; readlink l; }
        was=$(look); echo ready; cat; [ \"$was\" = \"$(look)\" ] || exit 3
        echo after >&6; echo two >>g; cat l - <&5; head -1 <&3; flock -n lock true || echo held";
    apart.write("shared/script", script);
    let mut run = as_nobody(&apart, "run --verbose --churn 20");
    let mut job = Job::start(run.arg("bash shared/script").env_remove("TMPDIR"));
    assert_eq!(job.read_line(), "ready");
    job.await_moves(job.said(&["moved from"]).len() + 4);
    assert_eq!(job.finish().expect(0, &[]), "one\ntwo\nnameless\ntoken\nheld\n");
    assert_eq!(fs::read_to_string(apart.path().join("shared/log")).unwrap(), "before\nafter\n");
}

/// Expected to fail. The C library maps SSSD's cache so, and keeps it.
#[test]
#[should_panic(expected = "it stays")]
fn a_program_moves_that_has_mapped_its_machines_cache_of_users() {
    let apart = Apart::new();
    apart.write("shared/lookup.py", "import mmap, os; cache = mmap.mmap(os.open('local/data', 0), 0, prot=1); print(flush=True); os.read(0, 1)");
    let mut job = apart.start("", "/usr/bin/python3 shared/lookup.py");
    job.read_line();
    let moved = apart.run(&apart.move_command("/usr/bin/python3"));
    job.finish().expect(0, &[]);
    assert!(moved.status.success(), "it stays: {moved:?}");
}

/// In a container, `/dev` is such a file system.
#[test]
fn a_stage_moves_that_has_written_to_a_device_on_a_local_tmpfs() {
    let apart = Apart::new();
    for node in &apart.nodes {
        let script = format!("mknod -m 666 /proc/{}/cwd/local/null c 1 3", node.id());
        super::builds::bash(&apart, &script).finish().expect(0, &[]);
    }
    let mut job = apart.start("", "echo >local/null; cat local/null; echo ready; cat");
    assert_eq!(job.read_line(), "ready");
    apart.ok(&apart.move_command("echo >"));
    job.finish().expect(0, &[]);
}

#[test]
fn a_loop_that_appends_to_a_local_file_loses_no_line() {
    let apart = Apart::new();
    let appends =
        "for i in $(seq 300); do echo $i >>local/log; sleep 0.005; done; wc -l <local/log";
    let ended = apart.start("--churn 20", appends).finish();
    assert_eq!(ended.expect(0, &["stays on", "/local/log"]), "300\n");
}

#[test]
fn a_stage_that_has_changed_a_local_file_in_any_way_stays() {
    let apart = Apart::new();
    let python = |code: &str| format!("/usr/bin/python3 -c 'from os import *; {code}'");
    for (change, said) in [
        ("echo >local/new", "local/new,"),
        ("mkdir local/dir", "local/dir,"),
        ("ln -s x local/link", "local/link,"),
        ("touch -c local/data", "local/data,"),
        ("echo >shared/x; mv shared/x local/moved", "local/moved,"),
        ("rm local/spare", "removed"),
        (&*python("truncate(\"local/data\", 5)"), "local/data,"),
        (&python("f = \"local/replaced\"; unlink(f); mknod(f); unlink(f)"), "removed"),
    ] {
        apart.stays(&format!("{change}; cat"), &["could not be saved", said, "--shared-paths"]);
    }
}

#[test]
fn a_stage_that_holds_a_local_file_stays() {
    let apart = Apart::new();
    apart.stays("cat 3<local/data", &["`cat` has open", "/local/data,", "--same-paths"]);
    apart.stays("cat 3>>local/data", &["`cat` is writing", "/local/data,"]);
    apart.stays("cd local; cat", &["works in", "/local,"]);
    let maps = "import ctypes, os; f = os.open(\"local/data\", 0); \
                ctypes.CDLL(None).mmap(None, 9000, 1, 2, f, None); os.close(f); \
                print(input()); print(input())";
    apart.stays(&format!("/usr/bin/python3 -uc '{maps}'"), &["has mapped", "/local/data,"]);
}

#[test]
fn a_target_that_does_not_share_what_the_source_does_refuses() {
    let mut apart = Apart::new();
    let mut job = apart.start("", "cat");
    let command = apart.move_command("cat");
    apart.add("d", "/nowhere");
    apart.fails(&format!("{command} --to d"), 1, &["/shared is in its node's --shared-paths"]);
    job.feed(b"unharmed\n");
    assert_eq!(job.finish().expect(0, &[]), "unharmed\n");
}

#[test]
fn a_file_that_is_wrongly_declared_the_same_is_not_mixed() {
    let apart = Apart::new();
    apart.stays("cat 3<local/copies/data", &["/copies/data, which differs on the target"]);
    apart.stays("cat 4<local/copies/big", &["/copies/big, which differs on the target"]);
}

#[test]
fn a_walk_through_a_copy_does_not_go_on_in_another_copy() {
    Apart::new().stays("cat 3<local/copies", &["the directory", "/local/copies (device"]);
}

#[test]
fn a_programs_monotonic_clock_goes_on_from_where_it_was() {
    let apart = Apart::new();
    let watcher = "import select, time\nlast = time.monotonic()\n\
                   while not select.select([0], [], [], 0.001)[0]:\n    \
                   now = time.monotonic(); assert 0 <= now - last < 50_000; last = now";
    apart.write("shared/watcher.py", watcher);
    let job = apart.start("--churn 10", "/usr/bin/python3 shared/watcher.py");
    job.await_moves(8);
    job.finish().expect(0, &[]);
}

#[test]
fn a_database_in_tmpdir_can_be_written_after_moves() {
    const CLERK: &str = "
import os, sqlite3, sys, tempfile
for _ in range(50): tempfile.TemporaryFile().close()
place = tempfile.TemporaryDirectory(); base = sqlite3.connect(place.name + '/data.db')
base.execute('create table t(a)'); base.commit()
print('ready'); sys.stdin.read()
base.execute('insert into t values (7)'); base.commit()
print(*base.execute('select a from t').fetchone())
";
    let apart = Apart::new();
    apart.write("shared/clerk.py", CLERK);
    let mut job = apart.start("--churn 20", "/usr/bin/python3 -u shared/clerk.py");
    assert_eq!(job.read_line(), "ready");
    job.await_moves(job.said(&["moved from"]).len() + 3);
    assert_eq!(job.finish().expect(0, &[]), "7\n");
}

#[test]
fn a_local_file_that_was_read_and_closed_is_the_same_after_a_move() {
    let apart = Apart::new();
    let mut job = apart.start("", "head -1 local/data; cat; head -1 local/data");
    let first = job.read_line();
    apart.fails(&apart.move_command("head"), 1, &["has read", "/local/data, which is missing or"]);
    assert_eq!(job.finish().expect(0, &[]).trim(), first, "it found another file");
}

#[test]
fn what_was_read_is_compared_on_each_node_that_the_stage_comes_to() {
    let apart = Apart::new();
    let set = |node: &str, script: &str| {
        let pid = apart.nodes[usize::from(node.as_bytes()[0] - b'a')].id().to_string();
        let script = format!("cd {}/local && {script}", apart.path().display());
        let mut enter = Command::new("nsenter");
        assert!(enter.args(["-t", &pid, "-m", "sh", "-c", &script]).status().unwrap().success());
    };
    ["a", "b", "c"].into_iter().for_each(|node| set(node, "mkdir d; echo same >d/f"));
    let mut job = apart.start("", "ls local/d >/dev/null; head -1 local/d/f; cat");
    assert_eq!(job.read_line(), "same");
    let first = apart.stage("ls")["node"].as_str().unwrap().to_owned();
    let others: Vec<_> = ["a", "b", "c"].into_iter().filter(|&it| it != first).collect();
    let move_to = |node| format!("{} --to {node}", apart.move_command("ls"));
    apart.ok(&move_to(others[0]));
    for (change, said) in [("echo other >d/f", "/d/f, which"), ("rm d/f", "/d, which")] {
        set(others[1], change);
        apart.fails(&move_to(others[1]), 1, &["has read", said]);
    }
    apart.ok(&move_to(&first));
    job.finish().expect(0, &[]);
}

#[test]
fn what_was_read_from_a_file_system_that_was_mounted_since_is_not_overlooked() {
    let since = "mount -t tmpfs none spare.d && cp data spare.d/f && mount -o remount,ro spare.d && \
                 mount --bind spare.d late && umount spare.d";
    assert!(refusal_after_reading("true", since).contains("/local/late, or read there"));
}

#[test]
fn nor_is_what_was_read_through_a_later_mount_of_an_old_file_system() {
    let said = refusal_after_reading("cp data spare.d/f", "mount --bind spare.d late");
    assert!(said.contains("/local/late, or read there"), "{said}");
}

/// The kernel gives the new one the lowest free numbers, which are most often those of the old one.
#[test]
fn nor_what_was_read_from_one_that_has_taken_the_place_of_another() {
    let since = "umount late && mount -t tmpfs none late && cp data late/f";
    let said = refusal_after_reading("mount -t tmpfs none late", since);
    assert!(said.contains("/local/late, or read there"), "{said}");
}

/// fanotify cannot name the files of a `ramfs`.
#[test]
fn nor_what_was_read_from_a_read_only_one_that_cannot_be_watched() {
    let before = "mount -t ramfs none late && cp data late/f && mount -o remount,ro late";
    let said = refusal_after_reading(before, "true");
    assert!(said.contains("/local/late/f, which is missing or differs"), "{said}");
}

/// The new one gets the numbers that the old one had, unless another test takes them first.
#[test]
fn nor_what_was_read_from_one_that_has_taken_the_place_of_such_a_one() {
    let mount = "mount -t ramfs none late && cp data late/f && mount -o remount,ro late";
    let said = refusal_after_reading(mount, &format!("umount late && {mount}"));
    assert!(said.contains("/local/late, or read there"), "{said}");
}

#[test]
fn nor_what_was_read_from_a_single_file_that_was_mounted_since() {
    let said = refusal_after_reading(": >late/f", "mount --bind data late/f");
    assert!(said.contains("/local/late/f, or read there"), "{said}");
}

/// As with the credentials that systemd keeps for each service.
#[test]
fn a_file_that_differs_on_such_a_file_system_keeps_no_stage_that_has_not_read_it() {
    let before = "mount -t ramfs none late && cp data late/other && echo x >late/f && \
                  mount -o remount,ro late";
    let moved = move_after_reading(before, "true");
    assert!(moved.status.success(), "{moved:?}");
}

fn refusal_after_reading(before: &str, since: &str) -> String {
    let moved = move_after_reading(before, since);
    assert_eq!(moved.status.code(), Some(1), "it has moved away from a file that it read");
    assert_eq!(text(&moved.stdout), "");
    text(&moved.stderr)
}

/// Each node runs one script in its `local` before a stage starts, and one after. The stage then reads
/// `late/f`, and is moved. The file `data` differs from node to node.
fn move_after_reading(before: &str, since: &str) -> std::process::Output {
    let apart = Apart::new();
    let everywhere = |script: &str| {
        for node in &apart.nodes {
            let script = format!("cd {}/local && {script}", apart.path().display());
            let mut enter = Command::new("nsenter");
            enter.args(["-t", &node.id().to_string(), "-m", "sh", "-c", &script]);
            assert!(enter.status().unwrap().success());
        }
    };
    everywhere(&format!("mount --make-shared . && mkdir late spare.d && {before}"));
    let mut job = apart.start("", "{ echo ready; read; head -1 local/late/f; cat; }");
    assert_eq!(job.read_line(), "ready");
    everywhere(since);
    job.feed(b"\n");
    assert_eq!(job.read_line().len(), 1);
    let moved = apart.run(&apart.move_command("{ echo"));
    job.finish().expect(0, &[]);
    moved
}

/// A warden that heard of it all could be kept too busy to move its stage, or to pass on a signal.
#[test]
fn a_warden_does_not_hear_what_others_read() {
    assert!(!is_heard("r"));
}

#[test]
fn a_warden_does_not_hear_what_others_write() {
    assert!(!is_heard("a"), "another program has made work for the warden");
}

/// A warden looks through the machine's processes for what a stage may have passed them. That borrows their files,
/// so it is the warden that closes one which they let go of just then.
#[test]
fn a_stage_is_not_blamed_for_a_strangers_file_that_its_warden_has_looked_at() {
    // About one look in 500 meets a close, so many processes share its table of descriptors.
    const STRANGER: &str = r#"
#include <sched.h>
#include <sys/wait.h>
int main(void) {
    for (int count = 0; count < 200; count++)
        if (!syscall(SYS_clone, CLONE_FILES | SIGCHLD, 0, 0, 0, 0)) return getchar(), 0;
    dup2(0, 3); puts("ready"); fflush(stdout);
    for (int count = 1; count % 1000 || waitpid(-1, 0, WNOHANG) >= 0; count++)
        dup2(open("strangers", O_WRONLY), 3), close(4);
}
"#;
    const STAGE: &str = "/usr/bin/python3 -c 'import socket
socket.socket(socket.AF_UNIX).close(); open(\"local/data\").close(); print(flush=True); input()'";
    let apart = Apart::new();
    super::signals::compile_with(&apart, "stranger", STRANGER, &[]);
    apart.write("strangers", "");
    let mut job = apart.start("", STAGE);
    job.read_line();
    // What is written through the node's or the machine's own mounts is never heard of.
    let mut unshare = Command::new("unshare");
    let mut stranger =
        Job::start(unshare.args(["--mount", "./stranger"]).current_dir(apart.path()));
    assert_eq!(stranger.read_line(), "ready");
    // The target refuses it, so the same warden judges the next try.
    let command = apart.move_command("/usr/bin/python3");
    (0..15).for_each(|_| apart.fails(&command, 1, &["local/data"]));
    stranger.finish().expect(0, &[]);
    job.feed(b"\n");
    job.finish().expect(0, &[]);
}

/// Names that others make are still heard, and here the stage's own write comes after thousands of them.
#[test]
fn a_warden_that_is_far_behind_misses_no_write_of_its_stage() {
    const FLOOD: &str = "
import os
for name in range(10_000): os.mkdir(f'{name:200}'); os.rmdir(f'{name:200}')";
    let apart = Apart::new();
    let mut job = apart
        .start("", "{ cat /dev/null; echo begun; cat; : >local/mine; echo done; exec sleep 600; }");
    // Before its first write the shell asks what its output is, and the warden must answer that.
    assert_eq!(job.read_line(), "begun");
    job.feed(b"ready\n");
    assert_eq!(job.read_line(), "ready");
    let name = apart.stage("{ cat")["node"].as_str().unwrap().as_bytes()[0];
    let node = apart.nodes[usize::from(name - b'a')].id();
    let shell = super::large::figure(pid_of(&apart, "cat"), "status", "PPid:");
    let warden = super::warden_of(shell);
    let paused = super::Paused::new(warden);
    let mut flood = Command::new("/usr/bin/python3");
    flood.current_dir(format!("/proc/{node}/root{}/local", apart.path().display()));
    assert!(flood.args(["-c", FLOOD]).status().unwrap().success());
    kill_process(pid_of(&apart, "cat"), Signal::PIPE).unwrap();
    assert_eq!(job.read_line(), "done");
    let mover = apart.command(&apart.move_command("{ cat")).stderr(Stdio::piped()).spawn().unwrap();
    drop(paused);
    let said = text(&mover.wait_with_output().unwrap().stderr);
    assert!(said.contains("has written") && said.contains("/local/mine"), "{said}");
    job.signal(Signal::KILL);
    job.finish();
}

/// Whether a warden is told that a program outside its stage has opened a local file in this mode.
fn is_heard(mode: &str) -> bool {
    const LISTENER: &str = "
import ctypes, os, sys
warden = int(sys.argv[1]); os.chdir(sys.argv[2])
links = {os.readlink(it.path): int(it.name) for it in os.scandir(f'/proc/{warden}/fd')}
group = ctypes.CDLL(None).syscall(438, os.pidfd_open(warden), links['anon_inode:[fanotify]'], 0)
open('spare', sys.argv[3]).close(); heard = b''
try:
    while b'spare\\0' not in heard: heard = os.read(group, 65536)
except BlockingIOError: pass
print(b'spare\\0' in heard)
";
    let apart = Apart::new();
    let mut job = apart.start("", "cat");
    job.feed(b"ready\n");
    assert_eq!(job.read_line(), "ready");
    let name = apart.stage("cat")["node"].as_str().unwrap().as_bytes()[0];
    let node = apart.nodes[usize::from(name - b'a')].id();
    let warden = super::warden_of(pid_of(&apart, "cat"));
    let paused = super::Paused::new(warden);
    let mut python = Command::new("/usr/bin/python3");
    python.args(["-c", LISTENER, &warden.to_string()]);
    python.arg(format!("/proc/{node}/root{}/local", apart.path().display()));
    let said = python.arg(mode).output().unwrap();
    drop(paused);
    assert!(said.status.success(), "{said:?}");
    job.finish().expect(0, &[]);
    text(&said.stdout) == "True\n"
}

#[test]
fn a_jvm_with_its_default_options_moves() {
    let apart = Apart::new();
    // The calls with which HotSpot makes the file for its counters. It does without if they fail.
    let script = "
import os
place = '/tmp/hsperfdata_' + os.uname().nodename
try: os.close(os.open(place, os.O_RDONLY | os.O_NOFOLLOW))
except OSError: pass
try: os.mkdir(place); os.rmdir(place); print('made')
except OSError: print('did without')
input()";
    apart.write("shared/jvm.py", script);
    let mut job = apart.start("--churn 20", "/usr/bin/python3 -u shared/jvm.py");
    assert_eq!(job.read_line(), "did without");
    job.await_moves(job.said(&["moved from"]).len() + 2);
    job.feed(b"\n");
    job.finish().expect(0, &[]);
}

#[test]
fn pools_of_python_move_however_their_workers_are_started() {
    let apart = Apart::new();
    let script = "
import multiprocessing, sys
if __name__ == '__main__':
    with multiprocessing.get_context(sys.argv[1]).Pool(2, maxtasksperchild=2) as pool:
        print(sum(pool.map(abs, range(10)))); input()
        print(sum(pool.map(abs, range(1000))))";
    apart.write("shared/pool.py", script);
    for method in ["fork", "spawn", "forkserver"] {
        let mut job =
            apart.start("--churn 20", &format!("/usr/bin/python3 -u shared/pool.py {method}"));
        assert_eq!(job.read_line(), "45");
        job.await_moves(job.said(&["moved from"]).len() + 2);
        job.feed(b"\n");
        assert_eq!(job.finish().expect(0, &[]), "499500\n");
    }
}

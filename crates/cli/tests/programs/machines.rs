//! Machines with disks of their own. A line does what it does under bash, or fails and names the path.

mod masks;

use std::ops::Deref;
use std::process::Command;

use rustix::thread::UnshareFlags;

use super::builds::{bash, driftline_as_nobody};
use super::{Ended, Job, Rig};
use crate::sandbox::eventually;

/// Node `a` is on the caller's machine. `b` has other disks in `/srv`, and `c` has another root too, with its own
/// `/tmp`. Stages leave `b` by CRIU. Each has a mount of its own of `nfs`, and so its own pipes there. All have `local/data`, with other contents, and only the caller's machine has `local/flag`.
const MACHINES: &str = r#"
set -e; cd $RIG; mkdir root
disks() { for it in local same scratch; do mkdir -p /srv/$it; mount -t tmpfs -o mode=777 none /srv/$it; done; echo $1 >/srv/local/data; echo equal >/srv/same/data; chmod 666 /srv/*/data
    mkdir -p /srv/nfs $RIG/{export,upper-$1,work-$1}; [ $1 != a ] || mkfifo -m 666 $RIG/export/fifo
    mount -t overlay -o lowerdir=$RIG/export,upperdir=$RIG/upper-$1,workdir=$RIG/work-$1 none /srv/nfs; }
other_root() {
    mount -t tmpfs -o mode=755 none root; mkdir -m 1777 root/{tmp,var,var/tmp}; mkdir root/old; ln -s /run root/var/run
    for it in usr etc; do mkdir root/$it; mount -t overlay -o xino=on,lowerdir=/$it:root/old none root/$it; done
    for it in /{bin,sbin,lib*,proc,sys,dev,run,srv/shared} $RIG; do
        if [ -L $it ]; then cp -P $it root; else mkdir -p root$it; mount --rbind $it root$it; fi
    done
    pivot_root root root/old; cd $RIG; umount -l /old root
}
node() {
    DRIFTLINE_SCRATCH_PATHS=/srv/scratch exec ./driftline node --name $1 --listen 127.0.0.1:0 --arbiter $ARBITER --users everyone --allow-root --shared-paths /srv/shared,/srv/nfs \
        --same-paths /usr,/etc,/bin,/lib,/lib64,/srv/same --cacert cluster/pki/ca.pem --cert cluster/pki/$1.pem --key cluster/pki/$1.key
}
export -f disks other_root node; mkdir -m 777 /srv/shared; disks a; touch /srv/local/flag; exec </dev/null &>log
node a &
DRIFTLINE_NO_TWIN=1 unshare --mount bash -ec 'disks b; node b' &
unshare --mount bash -ec 'other_root; disks c; node c' &
"#;
/// Each use of the caller's disk at `$P`.
const USES: [&str; 10] = [
    "cat $P/data",
    "echo new >$P/new; true",
    "echo more >>$P/data",
    "test -e $P/flag && echo found; true",
    "echo $P/*",
    "rm -f $P/flag",
    "mkdir -p $P/made/below",
    "cd $P && pwd && cat data",
    "ln -s $P link; cat link/data; rm link",
    "echo moved >file; mv file $P/new",
];

struct Machines {
    rig: Rig,
    /// Defines `run` as an ordinary user's, and `root` as root's.
    prelude: String,
}

impl Machines {
    /// The calling thread gets a `/srv` of its own.
    fn new() -> Self {
        // SAFETY: this flag leaves the table of descriptors shared.
        unsafe { rustix::thread::unshare_unsafe(UnshareFlags::NEWNS) }.unwrap();
        let own = "mount --make-rprivate / && mount -t tmpfs -o mode=755 none /srv";
        assert!(Command::new("sh").args(["-c", own]).status().unwrap().success());
        let rig = Rig::with(|sandbox| sandbox.command("up --detach --nodes 1 --users everyone"));
        // Its one node shares everything, so it only lends its arbiter.
        rig.ok("cordon n0");
        rig.ok("certs --out cluster/pki a b c");
        let (nobody, path) = (driftline_as_nobody(&rig), rig.path().display());
        let arbiter = rig.json("status")["arbiter"][0]["address"].as_str().unwrap().to_owned();
        bash(&rig, &format!("export RIG={path} ARBITER={arbiter}\n{MACHINES}"))
            .finish()
            .expect(0, &[]);
        let are_up = || rig.list("nodes").iter().filter(|it| it["state"] == "up").count() == 4;
        eventually("the nodes have joined", are_up);
        let prelude = format!(
            r#"unset TMPDIR LD_LIBRARY_PATH; export DRIFTLINE_SOCKET={path}/cluster/sockets/a.clients PATH=/usr/bin:/bin; cd /srv/shared
            run() {{ {nobody} run "$@"; }}; root() {{ {path}/driftline run "$@"; }}; driftline={path}/driftline"#
        );
        Self { rig, prelude }
    }

    fn start(&self, script: &str) -> Job {
        bash(self, &format!("{}\n{script}", self.prelude))
    }

    fn script(&self, script: &str) -> Ended {
        self.start(script).finish()
    }

    /// What the script prints and leaves on the caller's disk, which is then put back as it was.
    fn effects(&self, script: &str) -> Ended {
        self.script(&format!(
            "{script}; status=$?; rm -f file link; cd /srv/local; grep -rH '' . | sort; ls -R
            rm -r *; echo a >data; touch flag; chmod 666 *; exit $status"
        ))
    }

    /// Leaves only this node and the caller's open, so that a stage goes there if it can.
    fn prefer(&self, node: &str) {
        self.ok("uncordon b c");
        self.ok(if node == "b" { "cordon c" } else { "cordon b" });
        let is_there = || self.started_on("true") == node;
        eventually("stages go there", is_there);
    }

    fn started_on(&self, line: &str) -> String {
        let said = self.script(&format!("run -v '{line}' 2>&1 | grep -o 'started on .*'"));
        said.expect(0, &[]).replace("started on ", "").trim().to_owned()
    }
}

impl Deref for Machines {
    type Target = Rig;

    fn deref(&self) -> &Rig {
        &self.rig
    }
}

#[test]
fn a_line_that_works_on_its_callers_disk_or_names_it_does_what_bash_does() {
    let machines = Machines::new();
    machines.effects("true");
    machines.script("printf '#!/bin/sh\necho mine' >/srv/tool; chmod +x /srv/tool; mkdir /srv/bin; mv /srv/tool /srv/bin/rev");
    let named = USES.map(|it| format!("P=/srv/local run '{it}'"));
    let others = [
        "cd /srv/local; run 'seq 1000 | sort -r >result'",
        "cd /srv/local; printf 'result:\n\t@seq 9 >$@' >Makefile; make SHELL=$shell",
        "run 'cat ../local/data | tee ../local/copy'",
        "HOME=/srv/local run 'cat ~/data'",
        "echo 'cat /srv/local/data' >script; run 'sh script'",
        "LD_LIBRARY_PATH=/srv/local run 'echo one | cat'",
        "PATH=/srv/bin:$PATH run 'rev </dev/null'",
        "export HOME=/srv/local; git config --global a.b c; run 'git config a.b'; rm ~/.gitconfig",
        r"export HOME=/srv/local; mkdir -p $(python3 -m site --user-site); echo 'print(1)' >script
        run 'python3 script'; status=$?; rm -r ~/.local; (exit $status)",
    ];
    for script in named.iter().map(String::as_str).chain(others) {
        let by_bash = format!(r#"run() {{ bash -c "$1"; }}; shell=bash; {script}"#);
        let wanted = machines.effects(&by_bash).expect(0, &[]);
        let got = machines.effects(&format!("shell=$driftline; {script}")).expect(0, &[]);
        assert_eq!(got, wanted, "{script}");
    }
    let job = "cd /srv/local; $driftline wait $(root --detach 'seq 3 | tac >result') && cat result";
    assert_eq!(machines.script(job).expect(0, &[]), "3\n2\n1\n");
}

#[test]
fn so_does_one_that_reaches_its_callers_temporary_files_by_a_link() {
    let machines = Machines::new();
    machines.prefer("c");
    let script = r"set -e; it=$(mktemp -d); trap 'rm -r $it' EXIT; chmod 777 $it; ln -s $it build
        run 'echo one >build/a'; run 'cat build/*'; run cat\ ../..$it/a
        printf 'build/b:\n\t@echo two >$@' >Makefile; make SHELL=$driftline; cat $it/b";
    assert_eq!(machines.script(script).expect(0, &[]), "one\none\ntwo\n");
}

#[test]
fn one_that_hides_such_a_use_fails_on_another_machine_and_names_the_path() {
    let machines = Machines::new();
    let untouched = machines.effects("true").expect(0, &[]);
    for (node, run) in [("b", "run"), ("c", "run"), ("c", "root")] {
        machines.prefer(node);
        for line in USES {
            let script = format!("{run} 'P=$(echo lacol/vrs/ | rev); {line}' >/dev/null");
            let Ended { status, stdout, stderr, .. } = machines.effects(&script);
            assert!(status != 0 && stderr.contains("/srv/local"), "{line}: {status}, {stderr}");
            assert_eq!(stdout, untouched.as_bytes(), "{line}");
        }
    }
    // Every shell looks at the directory that its caller has just left, but that excuses no other use of it.
    for line in ["echo new >$P/new; true", "echo $P/*", "ls $P | wc -l; true"] {
        let script =
            format!("cd /srv/local; cd /srv/shared; run 'P=$(echo lacol/vrs/ | rev); ({line})'");
        machines.script(&script).expect(125, &["could not use /srv/local"]);
    }
    let line = "'test -e $(echo galf/lacol/vrs/ | rev); true'";
    for script in [
        format!("$driftline wait $(root --detach {line})"),
        format!(
            r"printf 'all:\n\t%s' {} >Makefile; make SHELL=$driftline || exit 125",
            line.replace('$', "$$")
        ),
        format!(
            r#"echo {line} | rev >line; run "$(printf '$(echo %s | rev) run "$(rev line)"' $(rev <<<$driftline))""#
        ),
    ] {
        machines.script(&script).expect(125, &["/srv/local/flag"]);
    }
}

#[test]
fn so_does_one_that_has_moved_there() {
    let machines = Machines::new();
    let mut job = machines.start("run 'echo ready; cat; cat $(echo atad/lacol/vrs/ | rev)'");
    assert_eq!(job.read_line(), "ready");
    for node in ["b", "a", "c", "a", "b", "c"] {
        if machines.stage("echo ready")["node"] != node {
            machines.ok(&format!("{} --to {node}", machines.move_command("echo ready")));
        }
    }
    assert_eq!(job.finish().expect(125, &["on c could not use /srv/local/data"]), "");
}

#[test]
fn a_line_that_names_its_callers_file_by_an_unshared_tmpdir_must_choose() {
    let machines = Machines::new();
    let with =
        |flag| machines.script(&format!("TMPDIR=/srv/local run {flag} 'cat $TMPDIR/data; true'"));
    with("").expect(125, &["/srv/local", "choose with --tmp"]);
    assert_eq!(with("--tmp=caller").expect(0, &[]), "a\n");
    assert_eq!(with("--tmp=own").expect(0, &["No such file"]), "");
}

#[test]
fn a_stage_that_works_on_its_callers_disk_does_not_move_away() {
    let machines = Machines::new();
    let job = machines.start("cd /srv/local; run cat");
    let command = format!("{} --to b", machines.move_command("cat"));
    machines.fails(&command, 1, &["/srv/local, which only its caller's machine has"]);
    job.finish().expect(0, &[]);
}

#[test]
fn ordinary_programs_run_and_move_there_though_they_look_for_files_that_nobody_has() {
    let machines = Machines::new();
    machines.prefer("c");
    let line = r#"{ echo "int main() {}" | cc -xc - && ./a.out && python3 -c "print(1)" && id -un && cat /srv/same/data; }"#;
    let setting =
        "cd /srv/local; cd /srv/shared; export HOME=/srv/local PATH=/srv/local:/opt/none:$PATH";
    let said = machines
        .script(&format!("{setting}; run '{line}; hostname >/srv/scratch/mark'"))
        .expect(0, &["on c: it has left"]);
    assert_eq!(said, "1\nnobody\nequal\n");
    let nested = format!("{setting}; D=$(rev <<<$driftline) root -v '$(rev <<<$D) run true' 2>&1");
    assert!(machines.script(&nested).expect(0, &[]).contains("started on c"));
    machines.ok("uncordon b");
    for flags in ["", "--tmp=own"] {
        let job = machines.start(&format!(
            "cd /; run -v --churn 20 {flags} '{{ seq 99999; cat; }} | sort -S 99K | tail -n 1'"
        ));
        ["b", "c"].iter().for_each(|it| _ = job.await_said(&["`sort", &format!(" to {it},")], 1));
        assert_eq!(job.finish().expect(0, &[]), "99999\n");
    }
}

#[test]
fn an_equal_copy_cannot_be_changed_and_what_is_left_in_scratch_is_named() {
    let machines = Machines::new();
    machines.prefer("c");
    for line in ["cd /srv/same; run 'echo >result'", "root 'echo >>/srv/same/data'"] {
        machines.script(line).expect(1, &["Read-only file system"]);
    }
    for place in ["/srv/scratch", "/var/tmp"] {
        let write = format!(
            "it=$(echo {} | rev)/result; echo >$it",
            String::from_iter(place.chars().rev())
        );
        let named = format!("on c: it has left {place}/result on that node's machine");
        machines.script(&format!("run '{write}'")).expect(0, &[&named]);
        assert_eq!(machines.script(&format!("run '{write}; rm $it'")).stderr, "");
    }
    let kept = "on c: it has left temporary files, which are kept in /var/tmp/left-by-a-stage.";
    machines.script("run --tmp=own 'echo >/tmp/result'").expect(0, &[kept]);
}

#[test]
fn a_served_file_and_a_named_fifo_reach_a_stage_there() {
    let machines = Machines::new();
    machines.prefer("c");
    let mut job =
        machines.start("run -v 'cat $(realpath /dev/stdin) /dev/fd/3' 3<&0 </srv/local/data");
    assert_eq!(job.read_line(), "a");
    job.await_said(&["started on c"], 1);
    job.finish().expect(0, &[]);
    for path in ["/srv/shared/fifo", "/srv/local/fifo"] {
        let script = format!(
            "export P=$(rev <<<{path}); run --write-fifo {path} 'echo one >$(rev <<<$P); cat >/dev/null' < <(cat /srv/shared/gate) &
            run --read-fifo {path} 'head -n 1 $(rev <<<$P)' </dev/null; : >gate; wait $!"
        );
        let script = format!("rm -f gate; mkfifo gate; {script}");
        assert_eq!(machines.script(&script).expect(0, &[]), "one\n");
    }
}

#[test]
fn stages_that_show_a_fifo_meet_there() {
    let machines = Machines::new();
    for script in [
        "run 'seq 3 | tee fifo | paste - fifo | tail -n 1'",
        "root 'mkfifo new && echo new && seq 3 | tee new >/dev/null' | { read; sed -n '$s/.*/&\t&/p' new; }",
        "root '{ mkfifo other; echo other; seq 3 >other; } | { read it; sed -n \"\\$s/.*/&\t&/p\" $it; }'",
        r"printf 'all: a b\na:\n\t@echo 3 >fifo\nb:\n\t@sed p fifo | paste -s\n' >Makefile; make -j2 SHELL=$driftline",
    ] {
        assert_eq!(
            machines.script(&format!("cd /srv/nfs; {script}")).expect(0, &[]),
            "3\t3\n",
            "{script}"
        );
    }
}

#[test]
fn those_that_hide_it_fail_with_the_reason() {
    let machines = Machines::new();
    let line = "'echo >$(echo ofif | rev) | cat $(echo ofif | rev)'";
    let jobs = [format!("root {line}"), format!("$driftline wait $(root --detach {line})")];
    for script in jobs {
        let ended = machines.script(&format!("cd /srv/nfs; {script}"));
        ended.expect(125, &["the other end of the FIFO /srv/nfs/fifo"]);
    }
    machines.prefer("b");
    let own = "cd /srv/nfs; run 'it=$(echo ofif | rev); echo one >$it & cat $it'";
    assert_eq!(machines.script(own).expect(0, &[]), "one\n");
}

/// Expected to fail: nothing shows that the partner is to come from the stage itself.
#[test]
#[should_panic(expected = "the other end of the FIFO")]
fn a_stage_may_wait_long_at_a_fifo_for_a_process_of_its_own() {
    let machines = Machines::new();
    machines.prefer("b");
    let line = "it=$(echo ofif | rev); (sleep 50; echo >$it) & cat $it";
    machines.script(&format!("cd /srv/nfs; run '{line}'")).expect(0, &[]);
}

/// Expected to fail: nothing shows that the file would have made no difference.
#[test]
#[should_panic(expected = "could not use /srv/local/flag")]
fn a_file_that_a_program_does_without_fails_no_line() {
    let machines = Machines::new();
    machines.prefer("b");
    machines.script("run 'cat $(echo galf/lacol/vrs/ | rev); true'").expect(0, &[]);
}

#[test]
fn the_directory_that_the_caller_has_just_left_looks_as_it_does_to_the_caller() {
    let machines = Machines::new();
    let leave = "mkdir -p /srv/local/left/last; cd /srv/local/left/last; chmod 751 .
        touch -d @1000.5 . ..; cd /srv/shared";
    let line = "P=$(echo tsal/tfel/lacol/vrs/ | rev); test -d $P && stat -c %a:%u:%y $P ${P%/*}";
    let wanted = machines.script(&format!("{leave}; bash -c '{line}'")).expect(0, &[]);
    for node in ["b", "c"] {
        machines.prefer(node);
        let script = format!("{leave}; root -v '{line}' 2>log && grep -q 'started on {node}' log");
        assert_eq!(machines.script(&script).expect(0, &[]), wanted);
        let gone = format!("{leave}; rmdir $OLDPWD; root '{line} || echo gone'");
        assert_eq!(machines.script(&gone).expect(0, &[]), "gone\n");
    }
}

/// Only `c` masks `/srv` and the root. `b` masks a disk that leads to nothing in sight, of which it can tell nothing.
#[test]
fn so_do_the_directories_on_the_way_to_a_declared_path() {
    let machines = Machines::new();
    let prepare = "chown 7:8 /srv; chmod 2751 /srv; touch -d @1000.5 /srv";
    let line = "P=$(echo vrs/ | rev); stat -c %A:%u:%g:%h:%s:%x:%y:%z $P; \
                for it in r w x; do test -$it $P; echo $?; done; realpath $P/shared";
    machines.script(prepare).expect(0, &[]);
    machines.prefer("c");
    for (run, shell) in
        [("root", "bash"), ("run", "setpriv --reuid 65534 --regid 65534 --clear-groups bash")]
    {
        let wanted = machines.script(&format!("{shell} -c '{line}'")).expect(0, &[]);
        let script = format!(
            "cd /; unset OLDPWD; {run} -v '{line}' 2>/srv/shared/log && grep -q 'started on c' /srv/shared/log"
        );
        assert_eq!(machines.script(&script).expect(0, &[]), wanted);
    }
    machines.prefer("b");
    machines
        .script("run 'stat $(echo lacol/vrs/ | rev)'")
        .expect(125, &["could not use /srv/local"]);
}

/// First the directory is closed on the caller's machine, and then on the stage's.
#[test]
fn a_mask_opens_no_directory_that_is_closed_to_the_user() {
    let machines = Machines::new();
    machines.prefer("c");
    let node = machines.list("nodes").into_iter().find(|it| it["name"] == "c").unwrap();
    for enter in [String::new(), format!("nsenter -m -t {}", node["pid"])] {
        let script = format!(
            "cd /; unset OLDPWD; {enter} chmod 750 /srv; run 'cat $(echo atad/emas/vrs/ | rev)'
            status=$?; {enter} chmod 755 /srv; ((status))"
        );
        assert_eq!(machines.script(&script).expect(0, &["Permission denied"]), "");
    }
}

/// The caller has a disk over a closed home, and in that a folder of the home. Its own node has only the home.
#[test]
fn nor_does_a_callers_table_of_mounts() {
    let machines = Machines::new();
    let script = r#"mkdir -p /srv/local/home/notes /srv/spare; echo secret >/srv/local/home/notes/diary
        chmod 700 /srv/local/home; export -f run
        unshare --mount bash -ec 'mount -t tmpfs none /srv/spare; mkdir /srv/spare/notes
            mount --bind /srv/local/home/notes /srv/spare/notes; mount --move /srv/spare /srv/local/home
            echo /srv/local/home/notes/diary | run --nodes a "xargs cat"'; (($?))"#;
    assert_eq!(machines.script(script).expect(0, &["Permission denied"]), "");
}

/// As between two hosts that share the directory.
#[test]
fn a_fifo_that_is_opened_both_ways_by_a_hidden_name_is_that_machines_own() {
    let machines = Machines::new();
    machines.prefer("b");
    let script = "cd /srv/nfs; exec 9<>fifo; run 'echo stage 1<>$(echo ofif | rev)' 9>&-
        echo caller >&9; head -n 1 <&9";
    assert_eq!(machines.script(script).expect(0, &[]), "caller\n");
}

#[test]
fn a_worker_gets_no_other_machines_file_in_its_directory() {
    let machines = Machines::new();
    machines.ok("cordon a");
    let serve = "address=$($driftline serve --detach --name one --listen b=127.0.0.1:0 \
        --workers 1 -- cat data) && cat </dev/tcp/${address/://}";
    let refused = machines.script(&format!("cd /srv/local; {serve}"));
    assert_eq!(refused.expect(1, &["its own machine's files in /srv/local", "keep failing"]), "");
    assert_eq!(machines.script(&format!("cd /srv/same; {serve}")).expect(0, &[]), "equal\n");
}

/// Each machine's `/dev/log` leads to its own scratch, as it does to `/run` under systemd.
#[test]
fn syslog_goes_on_in_the_log_of_the_machine_to_which_its_stage_has_moved() {
    // SAFETY: this flag leaves the table of descriptors shared.
    unsafe { rustix::thread::unshare_unsafe(UnshareFlags::NEWNS) }.unwrap();
    let own = "mount --make-rprivate /; mount -t tmpfs -o mode=755 none /srv; mkdir -m 1777 /srv/{shm,pts}; mount -t devpts none /srv/pts
        cp -a /dev/{null,zero,full,random,urandom,fuse,fd,std*} /srv; ln -s /srv/scratch/log /srv; mount --move /srv /dev";
    assert!(Command::new("bash").args(["-ec", own]).status().unwrap().success());
    let machines = Machines::new();
    let serve = |name: &str| {
        let node = machines.list("nodes").into_iter().find(|it| it["name"] == name).unwrap();
        let code = "import socket; it = socket.socket(1, 2); it.bind('/srv/scratch/log'); print('ready'); print(it.recv(99)); open(0).read()";
        let mut server = machines
            .start(&format!("umask 0; exec nsenter -m -t {} python3 -uc \"{code}\"", node["pid"]));
        assert_eq!(server.read_line(), "ready", "{}", server.last_words());
        server
    };
    let [mut b, mut c] = ["b", "c"].map(serve);
    machines.prefer("c");
    let code = "import syslog; syslog.openlog(logoption=syslog.LOG_NDELAY); print(1); syslog.syslog(input()); print(2); syslog.syslog(input())";
    let mut job = machines.start(&format!("run 'python3 -uc \"{code}\"'"));
    assert_eq!(job.read_line(), "1", "{}", job.last_words());
    machines.ok("uncordon b");
    let leave = |to| format!("{} --to {to}", machines.move_command("python3"));
    machines.fails(
        &leave("a"),
        1,
        &["it sends datagrams to /srv/scratch/log, and on the target that fails"],
    );
    machines.ok(&leave("b"));
    machines.ok(&leave("c"));
    job.feed(b"first\n");
    assert_eq!(job.read_line(), "2");
    assert!(c.read_line().contains("first"));
    machines.ok(&leave("b"));
    job.feed(b"second\n");
    assert!(b.read_line().contains("second"));
    for it in [job, b, c] {
        it.finish().expect(0, &[]);
    }
}

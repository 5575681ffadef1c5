//! A mask shows what its caller has described, and fails the line where that is not enough.

use super::Machines;

impl Machines {
    fn pid_of(&self, node: &str) -> String {
        self.list("nodes").into_iter().find(|it| it["name"] == node).unwrap()["pid"].to_string()
    }

    /// Runs the commands as root on that node's machine.
    fn on(&self, node: &str, commands: &str) {
        self.script(&format!("nsenter -m -t {} bash -ec '{commands}'", self.pid_of(node)))
            .expect(0, &[]);
    }

    /// What the line prints on `c`. It reads `$P`, and so shows no path.
    #[track_caller]
    fn hidden(&self, setting: &str, path: &str, line: &str, status: i32, phrase: &str) -> String {
        let script = format!(
            "{setting}; run -v '{{ read P; {line}; }}' <<<{path} 2>/srv/scratch/said; status=$?
            cat /srv/scratch/said >&2; grep -q 'started on c' /srv/scratch/said && exit $status; exit 99"
        );
        self.script(&script).expect(status, &[phrase])
    }
}

fn with_stages_on(node: &str) -> Machines {
    let machines = Machines::new();
    machines.prefer(node);
    machines
}

fn ask_oracle(node: &str, first_seed: u32) {
    let machines = with_stages_on(node);
    machines.write("oracle.py", include_str!("oracle.py"));
    let (rig, pid) = (machines.path().display(), machines.pid_of(node));
    let seeds = std::env::var("MASK_SEEDS").unwrap_or("12".into());
    let script =
        format!("python3 {rig}/oracle.py {rig}/driftline {node} {pid} {first_seed} {seeds}");
    print!("{}", machines.script(&script).expect(0, &[]));
}

#[test]
fn random_lines_on_a_machine_with_another_root_do_what_bash_does_or_name_a_path() {
    ask_oracle("c", 0);
}

#[test]
fn so_they_do_on_one_with_other_disks() {
    ask_oracle("b", 1000);
}

#[test]
fn a_link_on_the_way_is_the_callers_also_after_a_move() {
    let machines = with_stages_on("c");
    machines.on("c", "ln -s shared/old /srv/current");
    let setting = "mkdir -p old new /srv/local/home; echo old >old/table; echo new >new/table
        ln -sn shared/new /srv/current; ln -sn /srv/shared/new /srv/local/home/project; cd /srv/local/home/project";
    let line = "cat /srv/current/table; read; cat /srv/current/table; bash -c pwd; cd ..; pwd";
    let mut job = machines.start(&format!("{setting}; run -v '{{ {line}; }}'"));
    assert_eq!(job.read_line(), "new");
    job.await_said(&["started on c"], 1);
    machines.ok("uncordon b");
    for node in ["b", "c"] {
        machines.ok(&format!("{} --to {node}", machines.move_command("{ cat")));
    }
    let said = job.finish().expect(0, &[]);
    assert_eq!(said, "new\n/srv/local/home/project\n/srv/local/home\n");
}

/// An upgrade moves such stages to nodes of this release.
#[test]
fn a_line_of_the_protocol_before_keeps_a_link_that_every_machine_has() {
    let machines = with_stages_on("c");
    machines.on("c", "ln -s shared /srv/data");
    machines.write("stamp.py", include_str!("../../../../../scripts/stamp-next-release"));
    let rig = machines.path().display();
    let setting = format!(
        "ln -sn shared /srv/data; echo one >table
        python3 {rig}/stamp.py --by=-1 {rig}/driftline /srv/scratch/driftline
        run() {{ /srv/scratch/driftline run \"$@\"; }}"
    );
    assert_eq!(machines.hidden(&setting, "/srv/data/table", "cat $P", 0, ""), "one\n");
}

#[test]
fn a_line_that_names_another_link_stays_beside_its_caller() {
    let machines = with_stages_on("c");
    let script = "mkdir /srv/local/bin; ln -s /srv/shared /srv/local/project; ln -s /usr/bin/cat /srv/local/bin/tool
        echo one >table; run 'cat /srv/local/project/table'; PATH=/srv/local/bin:$PATH run 'tool table'";
    assert_eq!(machines.script(script).expect(0, &[]), "one\none\n");
}

#[test]
fn a_file_behind_a_link_does_not_pass_for_absent() {
    let setting =
        "mkdir -p /srv/local/local; touch /srv/local/local/file; ln -s /srv/local/local local";
    with_stages_on("c").hidden(setting, "local/file", "test -e $P; true", 125, "/srv/local");
}

#[test]
fn a_name_that_the_caller_lacks_is_absent_unless_it_is_made_or_appears() {
    let machines = with_stages_on("c");
    let setting = "export HOME=/srv/local PATH=/snap/none:$PATH";
    for path in ["/tool.ini", "../tool.ini", "/srv/local/.config/tool"] {
        machines.hidden(setting, path, "cat $P", 1, "No such file");
    }
    machines.hidden(setting, "none", "$P", 127, "not found");
    let unused = "export LD_LIBRARY_PATH=/srv/local/cuda/lib64 PYTHONPATH=/srv/local/none";
    machines.hidden(
        unused,
        "/opt/no-such-tool/lib",
        "cat $P; python3 -c \"exit(3)\"",
        3,
        "No such file",
    );
    let nested = "$P run \"cat $(rev <<<ini.loot/..)\"";
    machines.hidden(setting, "$driftline", nested, 1, "No such file");
    for line in
        ["echo >$P", "mkdir $P", "ln -s a $P", "mkfifo $P", ": >a; ln a $P", ": >b; mv b $P"]
    {
        let line = format!("{line}; true");
        machines.hidden(setting, "/srv/local/new", &line, 125, "could not use /srv/local");
    }
    let line = "test -e $P; echo; read; test -e $P; true";
    let mut job = machines.start(&format!("{setting}; run '{{ read P; {line}; }}'"));
    job.feed(b"/srv/local/late\n");
    job.read_line();
    machines.script("touch /srv/local/late");
    job.finish().expect(125, &["could not use /srv/local/late"]);
}

#[test]
fn a_line_that_fails_after_it_was_denied_an_absent_file_says_so() {
    let machines = with_stages_on("c");
    machines.hidden("true", "/srv/local/none", "cat $P", 125, "it was denied /srv/local/none");
    machines.hidden("true", "/srv/local/none", "cat $P; true", 0, "");
}

#[test]
fn the_loaders_search_fails_a_line_only_for_a_library_that_its_caller_has() {
    let machines = with_stages_on("c");
    let build = "echo 'int main() { return 3; }' | cc -xc - -o tool -Wl,-rpath,/srv/local/old/lib";
    machines.hidden(build, "./tool", "$P", 3, "");
    let library = "mkdir -p /srv/local/old/lib; touch /srv/local/old/lib/libc.so.6";
    machines.hidden(library, "./tool", "$P", 125, "could not use /srv/local/old/lib");
}

/// Expected to fail: most programs pass over either error, and nothing shows that this one has not.
#[test]
#[should_panic(expected = "Permission denied")]
fn one_that_succeeds_has_seen_the_error_that_bash_would() {
    let said = with_stages_on("c").hidden("true", "/srv/local/none", "cat $P 2>&1; true", 0, "");
    assert!(said.contains("No such file"), "{said}");
}

/// Expected to fail: the kernel asks no file system about `..`.
#[test]
#[should_panic(expected = "it has passed")]
fn a_program_cannot_pass_through_a_closed_directory_to_its_parent() {
    let setting = "mkdir -m 700 /srv/closed; export HOME=/srv/closed";
    let line = "test -e $P && echo it has passed; true";
    assert_eq!(with_stages_on("c").hidden(setting, "/srv/closed/../same", line, 0, ""), "");
}

#[test]
fn a_masked_disk_is_not_called_full() {
    with_stages_on("c").hidden("true", "/srv", "stat -f $P; true", 125, "could not use /srv");
}

#[test]
fn a_mount_that_only_one_side_has_below_a_declared_path_is_masked() {
    let machines = with_stages_on("c");
    let mount =
        |it| format!("mkdir -p {it}; mount -t tmpfs -o mode=777 none {it}; echo one >{it}/file");
    machines.on("c", &format!("mkdir /srv/same/ours; {}", mount("/srv/shared/theirs")));
    machines.script(&["/srv/shared/ours", "/srv/same/ours"].map(mount).join("\n")).expect(0, &[]);
    machines.on("c", &mount("/srv/shared/each"));
    machines.script(&mount("/srv/shared/each")).expect(0, &[]);
    for path in ["/srv/shared/ours", "/srv/same/ours", "/srv/shared/theirs", "/srv/shared/each"] {
        machines.hidden("true", path, "ls $P; true", 125, &format!("could not use {path}"));
    }
    let named =
        "run 'cat ours/file >ours/copy'; run cat <ours/copy; run 'ls theirs'; cd ours; run ls";
    assert_eq!(machines.script(named).expect(0, &[]), "one\ncopy\nfile\n");
}

#[test]
fn stdin_is_served_from_a_mount_that_no_node_has() {
    let script = "mkdir own; export -f run
        unshare -m bash -ec 'mount -t tmpfs none own; echo one >own/file; run cat <own/file'";
    assert_eq!(with_stages_on("c").script(script).expect(0, &[]), "one\n");
}

/// With a link of its own making, a caller could choose the loader of `su`.
#[test]
fn a_stage_whose_paths_its_caller_has_shaped_gains_nothing_by_a_set_user_id_program() {
    let machines = with_stages_on("b");
    machines.script("cp /usr/bin/id .; chmod 4755 id").expect(0, &[]);
    let user_with =
        |setting| machines.script(&format!("{setting}; run --nodes b './id -u'")).expect(0, &[]);
    assert_eq!(user_with("true"), "0\n");
    assert_eq!(user_with("ln -s /srv/shared /srv/local/link; cd /srv/local/link"), "65534\n");
    assert_eq!(user_with("mkdir own; mount -t tmpfs none own"), "65534\n");
}

#[test]
fn a_job_that_was_denied_a_path_does_not_succeed_for_a_command_on_another_machine() {
    let machines = with_stages_on("c");
    let wait_elsewhere = |path: &str| {
        machines.script(&format!(
            r#"job=$(root --detach 'test -e $(echo {} | rev); true'); echo another >boot
            unshare -m sh -c "mount --bind boot /proc/sys/kernel/random/boot_id; $driftline wait $job""#,
            String::from_iter(path.chars().rev())
        ))
    };
    wait_elsewhere("/srv/local/flag").expect(125, &["was denied /srv/local/flag"]);
    wait_elsewhere("/srv/none").expect(0, &[]);
}

/// Expected to fail: `run` has returned by then, so no status is left to change.
#[test]
#[should_panic(expected = "it is absent")]
fn what_a_line_leaves_running_takes_no_masked_file_for_absent() {
    let daemon = "cat $gate; test -e $P || echo it is absent >said; : >$gate";
    let line = format!("gate=$(rev <<<etag); ({daemon}) </dev/null &>/dev/null & true");
    let machines = with_stages_on("c");
    machines.hidden("mkfifo -m 666 gate; : >said; chmod 666 said", "/srv/local/flag", &line, 0, "");
    assert_eq!(machines.script(": >gate; cat gate said").expect(0, &[]), "");
}

#[test]
fn a_line_may_name_thousands_of_files() {
    let machines = with_stages_on("c");
    let script = "mkdir -p src/library/objects; for it in {1..5000}; do echo >src/library/objects/module$it.cc.o; done
        printf '%s\n' src/*/*/* | xargs setpriv --reuid 65534 --regid 65534 --clear-groups $driftline exec -- cat | wc -l";
    assert_eq!(machines.script(script).expect(0, &[]), "5000\n");
}

#[test]
#[should_panic(expected = "its arguments and environment are over")]
fn a_command_may_have_half_a_mebibyte_of_arguments() {
    let script = "setpriv --reuid 65534 --regid 65534 --clear-groups $driftline exec -- true $(seq -f %0999.0f 500)";
    Machines::new().script(script).expect(0, &[]);
}

#[test]
#[should_panic(expected = "it has started on a cordoned node")]
fn a_stage_that_needs_its_callers_disk_does_not_start_on_a_cordoned_node() {
    let machines = Machines::new();
    machines.ok("cordon a");
    let said = machines.script("run -v 'cat /srv/local/data' 2>&1; true").expect(0, &[]);
    assert!(!said.contains("started on a"), "it has started on a cordoned node");
}

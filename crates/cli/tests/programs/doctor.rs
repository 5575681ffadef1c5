//! `driftline doctor`, on this machine and on ones that lack something.

use std::collections::BTreeMap;
use std::process::Command;

use serde_json::Value;

use crate::as_nobody;
use crate::sandbox::{BINARY, Sandbox, eventually, text};

struct Findings(BTreeMap<String, Value>);

impl Findings {
    fn of(doctor: &mut Command) -> Self {
        let output = doctor.output().unwrap();
        let all: Vec<Value> = serde_json::from_slice(&output.stdout)
            .unwrap_or_else(|_| panic!("{}", text(&output.stderr)));
        let by_name = all.into_iter().map(|it| (it["check"].as_str().unwrap().to_owned(), it));
        let findings = Self(by_name.collect());
        println!("{:#?}", findings.0);
        assert_eq!(output.status.code(), Some(i32::from(!findings.errors().is_empty())));
        findings
    }

    fn errors(&self) -> Vec<&str> {
        self.0.iter().filter(|it| it.1["status"] == "error").map(|it| it.0.as_str()).collect()
    }

    #[track_caller]
    fn expect(&self, check: &str, status: &str, problem: &str) {
        let finding = &self.0[check];
        assert_eq!(finding["status"], status);
        assert!(finding["problem"].as_str().unwrap().contains(problem), "{finding}");
        assert!(finding["remedy"].is_string());
    }
}

#[test]
fn this_machine_passes_whatever_a_real_nodes_variables_say_and_nothing_is_left() {
    let sandbox = Sandbox::new();
    let mut doctor = sandbox.command("doctor --json");
    for name in ["DRIFTLINE_SOCKET", "DRIFTLINE_CONFIG", "DRIFTLINE_STATE_DIR"] {
        doctor.env(name, sandbox.path().join("real"));
    }
    let findings = Findings::of(&mut doctor);
    for check in ["kernel", "fuse", "twin", "criu", "fanotify"] {
        assert_eq!(findings.0[check]["status"], "ok", "{check}");
    }
    eventually("its nodes are gone", || sandbox.processes().is_empty());
    assert_eq!(sandbox.path().read_dir().unwrap().count(), 0);
}

#[test]
fn missing_programs_and_low_limits_are_named() {
    let sandbox = Sandbox::new();
    let mut doctor = sandbox.command("doctor --json --etcd /bin/true --stages 4000000000");
    let findings = Findings::of(doctor.env("DRIFTLINE_CRIU", "/nowhere"));
    assert_eq!(findings.errors(), ["criu"]);
    findings.expect("criu", "error", "there is no CRIU at /nowhere");
    findings.expect("etcd", "warning", "it is not etcd");
    findings.expect("fanotify-groups", "warning", "at least 4000000000");
}

#[test]
fn a_criu_that_is_there_and_does_not_work_is_an_error() {
    let sandbox = Sandbox::new();
    let findings =
        Findings::of(sandbox.command("doctor --json").env("DRIFTLINE_CRIU", "/bin/false"));
    findings.expect("criu", "error", "scripts/install-criu");
}

#[test]
fn without_fuse_the_moves_are_still_tried() {
    let sandbox = Sandbox::new();
    let script = r#"mount -t tmpfs tmpfs /dev && mknod -m 666 /dev/null c 1 3 && mkdir /dev/pts /dev/shm &&
        mount -t devpts devpts /dev/pts && exec "$0" doctor --json"#;
    let mut doctor = Command::new("unshare");
    doctor.args(["--mount", "sh", "-c", script, BINARY]).env("TMPDIR", sandbox.path());
    let findings = Findings::of(&mut doctor);
    assert_eq!(findings.errors(), ["fuse"]);
    findings.expect("fuse", "error", "need FUSE");
}

#[test]
fn an_ordinary_user_hears_what_needs_root() {
    let sandbox = Sandbox::new();
    let findings = Findings::of(&mut as_nobody(&sandbox, "doctor --json"));
    findings.expect("fanotify", "error", "not permitted");
    assert_eq!(findings.0["twin"]["status"], "ok");
}

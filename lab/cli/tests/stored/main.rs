//! What an earlier release stored opens whole in this one.
//!
//! Release 0.1.0 wrote the certificates and the history in `format-1/`, and accepted its configuration.
//! Never write them anew. The keys protect nothing.

#[allow(dead_code, reason = "it is shared with the product's tests")]
#[path = "../../../../crates/cli/tests/end_to_end/sandbox.rs"]
mod sandbox;

use std::process::Command;
use std::{fs, io};

use flate2::read::GzDecoder;

use crate::sandbox::Sandbox;

fn stored() -> Sandbox {
    let (sandbox, files) =
        (Sandbox::new(), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored/format-1/."));
    assert!(
        Command::new("cp").arg("-r").arg(files).arg(sandbox.path()).status().unwrap().success()
    );
    sandbox
}

fn read(sandbox: &Sandbox, name: &str) -> String {
    fs::read_to_string(sandbox.path().join(name)).unwrap()
}

/// Returns the command that checks the stored configuration, with this node's certificate.
fn check_of(sandbox: &Sandbox, node: &str) -> String {
    sandbox.write(&format!("{node}.toml"), &read(sandbox, "driftline.toml").replace("alpha", node));
    format!("config check {node}.toml")
}

#[test]
fn a_configuration_with_every_key_is_accepted() {
    let said = stored().ok("config check driftline.toml");
    assert!(said.contains("[node] is fine") && said.contains("[arbiter] is fine"), "{said}");
}

#[test]
fn an_authority_issues_and_revokes_and_keeps_its_earlier_revocations() {
    let sandbox = stored();
    let before = read(&sandbox, "pki/ca.register");
    sandbox.ok("certs --out pki delta");
    sandbox.ok("certs --out pki --revoke beta");
    assert!(
        read(&sandbox, "pki/ca.register")
            .starts_with(&before.replace("beta valid", "beta revoked"))
    );
    for node in ["alpha", "delta"] {
        sandbox.ok(&check_of(&sandbox, node));
    }
    for node in ["beta", "gamma"] {
        let refusal = sandbox.run(&check_of(&sandbox, node));
        assert!(
            !refusal.status.success() && sandbox::text(&refusal.stderr).contains("revoked"),
            "{refusal:?}"
        );
    }
}

#[test]
fn a_history_has_the_same_events_and_the_same_verdict() {
    let sandbox = stored();
    let then =
        io::read_to_string(GzDecoder::new(&include_bytes!("format-1/run.dump.gz")[..])).unwrap();
    let now = sandbox.ok("check run.history --dump");
    now.lines().zip(then.lines()).for_each(|(now, then)| assert_eq!(now, then));
    assert_eq!(now.len(), then.len());
    let report = sandbox.json("check run.history");
    assert_eq!([&report["writes"], &report["moves"], &report["violations"]], [170, 24, 0]);
}

#[test]
fn a_later_format_is_refused_by_name_and_left_as_it_is() {
    let sandbox = stored();
    sandbox.ok("certs --out pki delta");
    let configuration = read(&sandbox, "driftline.toml");
    sandbox.write("driftline.toml", &format!("format = 1\n{configuration}"));
    sandbox.ok("config check driftline.toml");
    let register = read(&sandbox, "pki/ca.register");
    for (file, later, command, words) in [
        (
            "pki/ca.register",
            register.replace("format 1", "format 2"),
            "certs --out pki eta",
            "has format 2",
        ),
        (
            "driftline.toml",
            "format = 2\n[new]".into(),
            "config check driftline.toml",
            "has format 2",
        ),
        ("workload.toml", "format = 2\n[new]".into(), "bench workload.toml", "has format 2"),
        ("run.history", "driftline history 2\n".into(), "check run.history", "later format"),
    ] {
        sandbox.write(file, &later);
        let refusal = sandbox.run(command);
        let is_refused =
            !refusal.status.success() && sandbox::text(&refusal.stderr).contains(words);
        assert!(is_refused, "{refusal:?}");
        assert_eq!(read(&sandbox, file), later);
    }
}

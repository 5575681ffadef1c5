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
fn its_certificates_form_a_cluster_with_one_that_is_issued_now() {
    let sandbox = stored();
    sandbox.ok("certs --out pki delta");
    let arbiter = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let keys = |name| format!("--cacert pki/ca.pem --cert pki/{name}.pem --key pki/{name}.key");
    let member = format!(
        "arbiter --listen {arbiter} --members {arbiter} --data-dir data {}",
        keys("arbiter")
    );
    let node = |name| {
        format!(
            "node --name {name} --listen 127.0.0.1:0 --arbiter {arbiter} --dir {name} {}",
            keys(name)
        )
    };
    let _daemons = [member, node("alpha"), node("delta")].map(|it| sandbox.start(&it));
    // This passes through a tunnel between the two, with the stored administrator's key.
    sandbox::eventually("one node can cordon the other", || {
        let mut cordon = sandbox.command("cordon delta --dir alpha");
        cordon.env("DRIFTLINE_ADMIN_DIR", "pki").output().unwrap().status.success()
    });
}

//! Bad input gets an error that says what to do, and harms nothing.

use std::net::{TcpListener, UdpSocket};

use crate::sandbox::Sandbox;

#[test]
fn unknown_nodes_and_processes() {
    let sandbox = Sandbox::with_cluster(3);
    let stages = sandbox.list("spawn --on n0,n1,n2");
    let id = stages[0]["id"].as_str().unwrap();
    let (birth, _) = id.split_once('-').unwrap();

    sandbox.fails("move nonsense", 1, &["no process `nonsense`", "driftline ps"]);
    sandbox.fails(&format!("move {birth}"), 1, &["any of 3 processes"]);
    sandbox.fails(&format!("move {id} --to n9"), 1, &["no node `n9`", "driftline nodes"]);
    sandbox.fails(&format!("move {id} --to n0"), 1, &["already on that node"]);
    sandbox.fails("spawn --on n0,n9", 1, &["no node `n9`", "driftline nodes"]);
    sandbox.fails("spawn --size 5MiB", 1, &["4194304"]);
    sandbox.fails("up --detach", 1, &["already running", "driftline down"]);

    let running = sandbox.list("ps");
    assert_eq!(running.iter().map(|it| &it["node"]).collect::<Vec<_>>(), ["n0", "n1", "n2"]);
}

#[test]
fn an_authority_whose_certificate_was_moved_away_keeps_its_key() {
    let sandbox = Sandbox::new();
    sandbox.ok("certs --out pki alpha");
    let key = || std::fs::read(sandbox.path().join("pki/ca.key")).unwrap();
    let before = key();
    std::fs::remove_file(sandbox.path().join("pki/ca.pem")).unwrap();
    sandbox.fails("certs --out pki beta", 1, &["cannot read", "ca.pem"]);
    assert!(key() == before);
}

#[test]
fn a_misspelt_level_does_not_silence_the_log() {
    let sandbox = Sandbox::new();
    for filter in ["warning", "inf,driftline_node::link=debug"] {
        sandbox.fails(&format!("node --log {filter}"), 2, &["is no level", "warn,"]);
    }
}

#[test]
fn another_programs_filter_keeps_no_cluster_from_starting() {
    let sandbox = Sandbox::new();
    let output = sandbox.command("up --nodes 2 --detach").env("RUST_LOG", "mine").output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn a_batch_with_an_unknown_source_moves_nothing_and_says_so() {
    let sandbox = Sandbox::with_cluster(2);
    for mark in ["", "\u{feff}"] {
        sandbox.write("batch", &format!(r#"{mark}{{"id": "ab-1", "from": "n9", "to": "n1"}}"#));
        let output = sandbox.run("move --batch batch");
        assert!(output.stdout.starts_with(b"did not move"), "{output:?}");
    }
}

#[test]
fn a_port_in_use() {
    let sandbox = Sandbox::new();
    let tcp = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = tcp.local_addr().unwrap();
    sandbox.ok("certs --out pki alpha");
    let certificates = "--cacert pki/ca.pem --cert pki/alpha.pem --key pki/alpha.key";
    let node = format!("node --name alpha --listen {address} --arbiter 127.0.0.1:9 {certificates}");
    sandbox.fails(&node, 1, &[&address.to_string(), "in use"]);

    let udp = UdpSocket::bind("0.0.0.0:0").unwrap();
    let up = format!("up --detach --dir other --port {}", udp.local_addr().unwrap().port());
    sandbox.fails(&up, 1, &["in use", "--port"]);
}

#[test]
fn a_directory_with_other_files_is_left_alone() {
    let sandbox = Sandbox::new();
    sandbox.write("logs", "precious");
    sandbox.fails("up --dir .", 1, &["holds other files", "--dir"]);
    assert!(sandbox.path().join("logs").is_file());
}

#[test]
fn an_etcd_that_is_too_old() {
    let sandbox = Sandbox::new();
    let etcd = sandbox.path().join("etcd");
    // A child writes it, since a file that a fork of this process has open could not be run.
    let script = "#!/bin/sh\n[ \"$1\" = --version ] && echo 'etcd Version: 3.3.25' || exit 2";
    let mut write = std::process::Command::new("sh");
    write.args(["-c", r#"echo "$0" >"$1" && chmod +x "$1""#, script]).arg(&etcd);
    assert!(write.status().unwrap().success());
    let mut up = sandbox.command("up --nodes 2 --arbiter etcd");
    let output = up.env("DRIFTLINE_ETCD", etcd).output().unwrap();
    let said = crate::sandbox::text(&output.stderr);
    assert!(!output.status.success() && said.contains("3.3.25") && said.contains("3.4"), "{said}");
}

#[test]
fn wrong_usage() {
    let sandbox = Sandbox::new();
    sandbox.fails("up --nodes 0", 2, &["--nodes"]);
    sandbox.fails("spawn --size lots", 2, &["--size"]);
    sandbox.fails("mvoe", 2, &["move"]);
}

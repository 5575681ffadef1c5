//! Bad input gets an error that says what to do, and harms nothing.

use std::net::{TcpListener, UdpSocket};
use std::process::Command;

use crate::sandbox::{Sandbox, text};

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
fn wrong_usage() {
    let sandbox = Sandbox::new();
    sandbox.fails("up --nodes 0", 2, &["--nodes"]);
    sandbox.fails("spawn --size lots", 2, &["--size"]);
    sandbox.fails("mvoe", 2, &["move"]);
}

#[test]
fn the_labs_commands_need_its_binary_and_give_it_every_argument() {
    let sandbox = Sandbox::new();
    // Another process makes each program. If this one wrote it, a child that another test forked
    // meanwhile would hold it open for writing, and it could not be run.
    let run = |script: &str| {
        let mut shell = Command::new("sh");
        shell.args(["-c", script, crate::BINARY]).current_dir(sandbox.path()).output().unwrap()
    };
    let alone = run("cp $0 driftline && ./driftline check h");
    assert_eq!(alone.status.code(), Some(1));
    assert!(text(&alone.stderr).contains("cargo build --release"), "{alone:?}");

    let beside =
        run(r#"printf '#!/bin/sh\necho "$@"; exit 7' >driftline-lab; chmod +x driftline-lab
        ./driftline --dir d bench --help w.toml --seed 3"#);
    assert_eq!(text(&beside.stdout), "--dir d bench --help w.toml --seed 3\n");
    assert_eq!(beside.status.code(), Some(7));
}

//! A member of the arbiter whose disk is full.

use std::fs::{self, File};
use std::process::Command;

use driftline_arbiter::survey;
use driftline_pki::{CredentialPaths, Credentials};

use crate::sandbox::{Sandbox, eventually};

#[test]
fn a_member_whose_etcd_has_no_room_says_so_and_waits() {
    waits_for_room("true");
}

#[test]
fn so_does_one_that_cannot_even_make_a_directory() {
    waits_for_room(
        "touch disk/lock && { seq -f disk/ballast/%g 999 | xargs touch 2>/dev/null; true; }",
    );
}

/// `also` is a command that fills the disk further, with files in `disk/ballast`.
fn waits_for_room(also: &str) {
    let sandbox = Sandbox::new();
    sandbox.ok("certs --out pki arbiter");
    let address = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let member = sandbox.command(&format!(
        "arbiter --listen {address} --members {address} --data-dir disk \
         --cacert pki/ca.pem --cert pki/arbiter.pem --key pki/arbiter.key"
    ));
    let script = format!(
        r#"mkdir disk && mount -t tmpfs -o size=400M,nr_inodes=500 disk disk && mkdir disk/ballast &&
           fallocate -l 390M disk/ballast/large && {also} && exec "$0" "$@""#
    );
    let mut confined = Command::new("unshare");
    confined.args(["--map-root-user", "--mount", "sh", "-c", &script]);
    confined.arg(member.get_program()).args(member.get_args()).current_dir(sandbox.path());
    let log = sandbox.path().join("log");
    let mut member = confined.stderr(File::create(&log).unwrap()).spawn().unwrap();

    let paths = CredentialPaths::in_directory(&sandbox.path().join("pki"), "arbiter");
    let ask = || survey(&[address], &Credentials::load(&paths).unwrap());
    eventually("it blames the disk", || ask().is_err_and(|it| it.to_string().contains("MiB free")));
    fs::remove_dir_all(format!("/proc/{}/cwd/disk/ballast", member.id())).unwrap();
    eventually("it serves", || ask().is_ok());
    assert_eq!(fs::read_to_string(log).unwrap().matches("starts afresh").count(), 1);
    member.kill().and_then(|()| member.wait()).unwrap();
}

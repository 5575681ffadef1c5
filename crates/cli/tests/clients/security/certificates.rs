//! Rotating and revoking, with a pipeline running and no restart.

use std::fs;
use std::io::Read;

use driftline_client::{Cause, Framing};
use driftline_cluster::ClusterDir;

use super::*;
use crate::rig::{NODES, cause};

crate::tests! {
    every_certificate_is_rotated_on_the_embedded_arbiter,
    every_certificate_is_rotated_on_etcd,
    the_authority_itself_is_replaced,
    #[timed] a_revoked_node_is_cut_off_by_the_embedded_arbiter,
    #[timed] a_revoked_node_is_cut_off_by_etcd,
    a_member_with_an_old_list_lets_no_revoked_node_in,
    a_node_of_another_cluster_is_refused,
    a_reload_refuses_an_authority_that_has_not_issued_the_certificate,
    and_files_from_before_the_certificates_revocation,
}

const ALL: [&str; 4] = ["arbiter", "n0", "n1", "n2"];

fn pki(rig: &Rig) -> PathBuf {
    ClusterDir::new(rig.0.dir()).pki()
}

#[track_caller]
fn certs(rig: &Rig, out: &Path, arguments: &[&str]) -> String {
    ROOT.runs(rig, &[&["certs", "--out", out.to_str().unwrap()], arguments].concat()).unwrap()
}

/// Returns once every node and member has reloaded for the `times`th time.
fn reload(rig: &Rig, times: usize) {
    rig.0.reload().unwrap();
    for log in fs::read_dir(ClusterDir::new(rig.0.dir()).logs()).unwrap().flatten() {
        let count = || fs::read_to_string(log.path()).unwrap().matches("reloaded the").count();
        eventually("the reload", || (count() == times).then_some(()));
    }
}

fn resets(rig: &Rig, node: usize) -> u64 {
    ROOT.control(rig, node).usage(PATIENCE).unwrap().links.resets
}

/// New links, the arbiter and tunnels all work.
fn is_whole(rig: &Rig, witness: &Witness) {
    rig.move_around(witness.relay, NODES);
    eventually("a name", || rig.node(2).listen("new", Framing::Bytes, 1).ok()?.close().ok());
    let mut tunnel = Client::connect_through(&rig.0.node(2).socket, "n1").unwrap();
    assert_eq!(tunnel.info(PATIENCE).unwrap().roster_size as usize, NODES);
    witness.goes_on();
}

fn every_certificate_is_rotated_on_the_embedded_arbiter() {
    rotation(Rig::with(USERS));
}

fn every_certificate_is_rotated_on_etcd() {
    rotation(Rig::on_etcd(USERS));
}

fn rotation(rig: Rig) {
    let (witness, pki, old) = (Witness::start(&rig), pki(&rig), rig.0.dir().join("old"));
    assert!(Command::new("cp").arg("-r").arg(&pki).arg(&old).status().unwrap().success());
    certs(&rig, &pki, &ALL);
    reload(&rig, 1);
    witness.goes_on();
    assert_eq!(resets(&rig, 0), 0);

    assert_says(certs(&rig, &pki, &[&["--revoke-old"][..], &ALL].concat()), "n2: 1 revoked");
    reload(&rig, 2);
    eventually("the old link closes", || (resets(&rig, 0) > 0).then_some(()));
    is_whole(&rig, &witness);
    is_kept_out(&rig, "n1", &old);
    witness.ends_whole();
}

fn the_authority_itself_is_replaced() {
    let rig = Rig::with(USERS);
    let (witness, pki) = (Witness::start(&rig), pki(&rig));
    let [old, new] = ["old", "new"].map(|name| rig.0.dir().join(name));
    assert!(Command::new("cp").arg("-r").arg(&pki).arg(&old).status().unwrap().success());
    certs(&rig, &new, &ALL);
    let [former, latter] = [&old, &new].map(|it| fs::read_to_string(it.join("ca.pem")).unwrap());
    fs::write(pki.join("ca.pem"), former + &latter).unwrap();
    reload(&rig, 1);
    for file in ALL.iter().flat_map(|name| [format!("{name}.pem"), format!("{name}.key")]) {
        fs::copy(new.join(&file), pki.join(&file)).unwrap();
    }
    reload(&rig, 2);
    fs::copy(pki.join("ca.pem"), old.join("ca.pem")).unwrap();
    fs::write(pki.join("ca.pem"), latter).unwrap();
    reload(&rig, 3);
    eventually("the old link closes", || (resets(&rig, 0) > 0).then_some(()));
    is_whole(&rig, &witness);
    is_kept_out(&rig, "n1", &old);

    // A bad file changes nothing.
    fs::write(pki.join("n0.key"), "nonsense").unwrap();
    rig.0.reload().unwrap();
    let log = || fs::read_to_string(rig.0.node(0).log).unwrap();
    eventually("the complaint", || log().contains("stay as they were").then_some(()));
    is_whole(&rig, &witness);
    witness.ends_whole();
}

fn a_revoked_node_is_cut_off_by_the_embedded_arbiter() {
    revocation(Rig::with(USERS));
}

fn a_revoked_node_is_cut_off_by_etcd() {
    revocation(Rig::on_etcd(USERS));
}

/// Only the arbiter is told, and the revoked node goes on as if nothing had happened.
fn revocation(rig: Rig) {
    let witness = Witness::start(&rig);
    let [(_, mut near), (_, far)] = rig.connected(0, 2, Framing::Bytes);
    let mut tunnel = Client::connect_through(&rig.0.node(2).socket, "n1").unwrap();
    tunnel.info(PATIENCE).unwrap();
    assert_says(certs(&rig, &pki(&rig), &["--revoke", "n2"]), "n2: 1 revoked");
    rig.0.reload_arbiter().unwrap();

    let began = Instant::now();
    assert!(matches!(cause(near.read(&mut [0])), Cause::Lost | Cause::WriterLost));
    // Five seconds are promised. A stream that heartbeats kept waiting would never end.
    let waited = began.elapsed();
    assert!(waited.as_secs() < 5, "the revoked node's stream failed only after {waited:?}");
    assert!(matches!(cause(far.send(b"late")), Cause::Lost | Cause::Unknown));
    tunnel.info(PATIENCE).unwrap_err();
    let mut again = Client::connect_through(&rig.0.node(2).socket, "n1").unwrap();
    again.info(PATIENCE).unwrap_err();
    assert_eq!(cause(rig.node(2).listen("new", Framing::Bytes, 1)), Cause::ArbiterUnavailable);
    let roster = || ROOT.control(&rig, 0).info(PATIENCE).unwrap().roster_size as usize;
    eventually("it leaves the roster", || (roster() == NODES - 1).then_some(()));
    witness.ends_whole();
}

fn a_member_with_an_old_list_lets_no_revoked_node_in() {
    let rig = Rig::on_etcd(USERS);
    let (list, stolen) = (pki(&rig).join("ca.pem"), rig.0.dir().join("stolen"));
    certs(&rig, &pki(&rig), &["thief"]);
    assert!(Command::new("cp").arg("-r").arg(pki(&rig)).arg(&stolen).status().unwrap().success());
    certs(&rig, &pki(&rig), &["--revoke", "thief"]);
    reload(&rig, 1);
    fs::copy(stolen.join("ca.pem"), list).unwrap();
    // In the end no member has ever read the revocation from its own disk.
    for node in 0..NODES {
        rig.0.kill(node);
        rig.0.restart(node).unwrap();
    }
    let roster = || ROOT.control(&rig, 0).info(PATIENCE).unwrap().roster_size as usize;
    eventually("the roster is whole", || (roster() == NODES).then_some(()));
    is_kept_out(&rig, "thief", &stolen);
}

fn a_reload_refuses_an_authority_that_has_not_issued_the_certificate() {
    let rig = Rig::on_etcd(USERS);
    let (witness, new) = (Witness::start(&rig), rig.0.dir().join("new"));
    certs(&rig, &new, &["n0"]);
    fs::copy(new.join("ca.pem"), pki(&rig).join("ca.pem")).unwrap();
    all_refuse_a_reload(&rig, witness);
}

fn and_files_from_before_the_certificates_revocation() {
    let rig = Rig::on_etcd(USERS);
    let files = fs::read_dir(pki(&rig)).unwrap().flatten().map(|it| it.path());
    let backup = Vec::from_iter(files.map(|path| (fs::read(&path).unwrap(), path)));
    certs(&rig, &pki(&rig), &ALL);
    reload(&rig, 1);
    certs(&rig, &pki(&rig), &[&["--revoke-old"], &ALL[..]].concat());
    reload(&rig, 2);
    let witness = Witness::start(&rig);
    backup.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    all_refuse_a_reload(&rig, witness);
}

fn all_refuse_a_reload(rig: &Rig, witness: Witness) {
    rig.0.reload().unwrap();
    for log in fs::read_dir(ClusterDir::new(rig.0.dir()).logs()).unwrap().flatten() {
        let said = || fs::read_to_string(log.path()).unwrap();
        eventually("the refusal", || said().find("from another authority"));
    }
    is_whole(rig, &witness);
    witness.ends_whole();
}

fn a_node_of_another_cluster_is_refused() {
    let rig = Rig::with(USERS);
    let (witness, theirs) = (Witness::start(&rig), rig.0.dir().join("theirs"));
    certs(&rig, &theirs, &["n1"]);
    // It is willing to trust this cluster.
    fs::copy(pki(&rig).join("ca.pem"), theirs.join("ca.pem")).unwrap();
    is_kept_out(&rig, "n1", &theirs);
    witness.ends_whole();
}

/// Were it let in, it would take the place in the roster of the node whose name it has.
fn is_kept_out(rig: &Rig, name: &str, pki: &Path) {
    let before = rig.ask(0, Request::Roster);
    let log = pki.join("log");
    let mut node = by_hand(rig, name, pki, &format!("--dir {}", pki.join("dir").display()));
    let _running = rig.run(0, node.stderr(fs::File::create(&log).unwrap()));
    let said = || fs::read_to_string(&log).unwrap();
    eventually("its refusal", || said().contains("out of touch with the arbiter").then_some(()));
    assert_eq!(rig.ask(0, Request::Roster), before);
    assert!(!said().contains("joined the cluster"), "{}", said());
}

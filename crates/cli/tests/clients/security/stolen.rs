//! What somebody who has a node's key can have other nodes believe.
//!
//! A node passes on whatever its kernel says of a caller. So a test that takes on any user and
//! groups on one node makes just the claims that a thief could make with that node's key.

use std::fs;
use std::io::{BufRead, BufReader};

use driftline_client::{Cause, Framing};
use driftline_cluster::ClusterDir;
use driftline_core::{MoveOutcome, MoveRefusal};
use rustix::process::{Pid, Signal, kill_process};

use super::*;
use crate::rig::{Running, cause};

crate::tests! {
    groups_are_those_that_the_target_knows,
    a_system_user_is_not_taken_from_another_node,
    a_nodes_key_is_no_administrators,
    a_bad_administrators_key_makes_no_node_look_down,
    an_administrators_key_manages_other_nodes_until_it_is_revoked,
    an_administrators_key_that_expires_ends_the_connection_that_showed_it,
    a_node_whose_certificate_expires_is_warned_of_and_then_cut_off,
    what_came_from_a_node_is_found_and_killed,
    that_says_if_the_nodes_certificate_still_holds,
}

/// A node with a directory of its own, as on another machine, and without `--allow-root`.
pub(super) struct Remote {
    pub dir: ClusterDir,
    id: NodeId,
    running: Running,
}

impl Remote {
    pub fn start(rig: &Rig, name: &str, certs: &[&str]) -> Self {
        let pki = ClusterDir::new(rig.0.dir()).pki();
        ROOT.runs(rig, &[&["certs", "--out", pki.to_str().unwrap(), name], certs].concat())
            .unwrap();
        Self::start_again(rig, name, USERS)
    }

    pub fn start_again(rig: &Rig, name: &str, users: &str) -> Self {
        let (pki, dir) =
            (ClusterDir::new(rig.0.dir()).pki(), ClusterDir::new(&rig.0.dir().join(name)));
        let flags = format!("{users} --dir {}", dir.path().display());
        let running = rig.run(0, by_hand(rig, name, &pki, &flags).stderr(Stdio::null()));
        let id = eventually("it joins", || dir.client(name).ok()?.info(PATIENCE).ok()).identity.id;
        eventually("all know it", || (0..NODES).all(|node| lists(rig, node, id)).then_some(()));
        Self { dir, id, running }
    }

    /// One whose users can be changed.
    pub fn start_for(rig: &Rig, name: &str, user: User) -> Self {
        drop(Self::start(rig, name, &[]));
        Self::start_again(
            rig,
            name,
            &format!("--config {}", write_users(rig, name, user).display()),
        )
    }

    /// Reloads one that was started for this user, so that it admits only another.
    pub fn turn_away(&self, rig: &Rig, user: User) {
        let name = &self.dir.names()[0];
        write_users(rig, name, User { uid: user.uid + 1, ..user });
        kill_process(Pid::from_child(&self.running.0), Signal::HUP).unwrap();
        let connect = || Client::connect(&self.dir.socket(name)).unwrap();
        eventually("the reload", || user.does(connect).info(PATIENCE).err());
    }
}

fn write_users(rig: &Rig, node: &str, user: User) -> std::path::PathBuf {
    let path = rig.0.dir().join(node).with_extension("toml");
    fs::write(&path, format!("[node]\nusers = [\"{}\"]", user.uid)).unwrap();
    path
}

fn lists(rig: &Rig, node: usize, id: NodeId) -> bool {
    let Response::Roster(roster) = rig.ask(node, Request::Roster) else { panic!() };
    roster.iter().any(|it| it.id == id)
}

/// Root has no quota of moves, so this asks as root for whoever owns the process.
fn refusal(rig: &Rig, process: ProcessId, target: NodeId) -> String {
    match rig.ask(0, Request::Move { process: in_core(process), target }) {
        Response::Moved(MoveOutcome::Refused(MoveRefusal::RestoreFailed(why))) => why,
        other => panic!("{other:?}"),
    }
}

fn groups_are_those_that_the_target_knows() {
    let rig = Rig::with("--users everyone --admins @62003");
    let unknown = 64_999;
    for (index, (uid, gid, groups, granted)) in [
        (ANN.uid, ANN.uid, vec![ANN.group], "61001 62001"),
        (ANN.uid, ANN.uid, vec![], "61001"),
        (ANN.uid, 0, vec![ANN.group, 6, BOB.group], "61001 62001"),
        (unknown, unknown, vec![0], "64999"),
        (unknown, 0, vec![BOB.group], "64999"),
        // There is a group of this number, which is not this user's.
        (BOB.group, BOB.group, vec![], "65534"),
    ]
    .into_iter()
    .enumerate()
    {
        let connect = || {
            set_thread_groups(&groups.iter().copied().map(Gid::from_raw).collect::<Vec<_>>())
                .unwrap();
            set_thread_gid(Gid::from_raw(gid)).and(set_thread_uid(Uid::from_raw(uid))).unwrap();
            rig.node(0)
        };
        let node = thread::scope(|scope| scope.spawn(connect).join().unwrap());
        let mut command = Command::new("/bin/sh");
        command.args(["-c", &format!("echo case {index}: $(id -G).")]).current_dir("/");
        node.spawn(&command, vec![], Some("n1")).unwrap();
        let said = |log: &String| log.contains(&format!("\"case {index}:"));
        let log = eventually("its word", || Some(log_of(&rig, 1)).filter(said));
        assert_says(log, &format!("\"case {index}: {granted}."));
    }

    let pretender = User { group: ADMIN.group, ..BOB };
    let mut tunnel =
        pretender.does(|| Client::connect_through(&rig.0.node(0).socket, "n1").unwrap());
    assert_says(ask(&mut tunnel, Request::Cordon).unwrap_err(), "administrators");
}

fn a_system_user_is_not_taken_from_another_node() {
    let rig = Rig::with("--users everyone,33");
    for (uid, is_named) in [(1, false), (999, false), (33, true)] {
        let user = User { uid, group: uid };
        let node = user.node(&rig, 0);
        let relay = Relay::start_on(&node, &relay(&rig), None);
        relay.passes_a_record();
        let mut tunnel =
            user.does(|| Client::connect_through(&rig.0.node(0).socket, "n1").unwrap());
        assert_eq!(tunnel.processes(PATIENCE).is_ok(), is_named);
        if is_named {
            rig.move_around(relay.id, 1);
        } else {
            assert_says(refusal(&rig, relay.id, id_of(&rig, 1)), "system");
        }
    }
}

fn a_nodes_key_is_no_administrators() {
    let rig = Rig::with(USERS);
    let remote = Remote::start(&rig, "far", &[]);
    for user in [ROOT, ADMIN] {
        let mut tunnel =
            user.does(|| Client::connect_through(&rig.0.node(0).socket, "far").unwrap());
        tunnel.usage(PATIENCE).unwrap();
        for request in [Request::Processes { after: None }, Request::Cordon, Request::Stop] {
            assert_says(ask(&mut tunnel, request).unwrap_err(), "administrator's key");
        }
    }
    // Once there, an administrator's program could connect to the node as one.
    let admin = ADMIN.node(&rig, 0);
    let relay = Relay::start_on(&admin, &relay(&rig), None);
    relay.passes_a_record();
    assert_says(refusal(&rig, relay.id, remote.id), "--users");
}

fn a_bad_administrators_key_makes_no_node_look_down() {
    let rig = Rig::with(USERS);
    let (_far, near) = (Remote::start(&rig, "far", &[]), Remote::start(&rig, "near", &[]));
    let foreign = rig.0.dir().join("foreign");
    ROOT.runs(&rig, &["certs", "--out", foreign.to_str().unwrap(), "administrator"]).unwrap();
    let mut nodes = ROOT.command(&rig, &["nodes", "far"]);
    nodes.env("DRIFTLINE_DIR", near.dir.path()).env("DRIFTLINE_ADMIN_DIR", &foreign);
    assert_says(String::from_utf8(nodes.output().unwrap().stdout).unwrap(), " up ");
    fs::write(foreign.join("administrator.key"), "spoilt").unwrap();
    assert_says(String::from_utf8(nodes.output().unwrap().stdout).unwrap(), " up ");
}

fn an_administrators_key_manages_other_nodes_until_it_is_revoked() {
    let rig = Rig::with(USERS);
    let (near, _far) = (Remote::start(&rig, "near", &[]), Remote::start(&rig, "far", &[]));
    let (pki, forged) = (ClusterDir::new(rig.0.dir()).pki(), rig.0.dir().join("forged"));
    let certs = |more: &[&str]| {
        let arguments =
            [&["certs", "--out", pki.to_str().unwrap(), "administrator"], more].concat();
        ROOT.runs(&rig, &arguments).unwrap();
    };
    let cordon = |keys: &Path| {
        let mut command = ROOT.command(&rig, &["cordon", "far"]);
        command.env("DRIFTLINE_DIR", near.dir.path()).env("DRIFTLINE_ADMIN_DIR", keys);
        let output = command.output().unwrap();
        output.status.success().then_some(()).ok_or(String::from_utf8(output.stderr).unwrap())
    };
    assert_says(cordon(&pki).unwrap_err(), "administrator's key");
    certs(&[]);
    fs::create_dir(&forged).unwrap();
    // A node's own certificate, and the administrator's with a node's key.
    for certificate in ["near.pem", "administrator.pem"] {
        fs::copy(pki.join(certificate), forged.join("administrator.pem")).unwrap();
        fs::copy(pki.join("near.key"), forged.join("administrator.key")).unwrap();
        assert_says(cordon(&forged).unwrap_err(), "not accepted");
    }
    cordon(&pki).unwrap();
    let mut events = ROOT.command(&rig, &["events", "far"]);
    events.env("DRIFTLINE_DIR", near.dir.path()).env("DRIFTLINE_ADMIN_DIR", &forged);
    let mut events = Running(events.stderr(Stdio::piped()).spawn().unwrap());
    let said = BufReader::new(events.0.stderr.take().unwrap()).lines().next();
    assert_says(said.unwrap().unwrap(), "cannot watch far");

    let output = by_hand(&rig, "administrator", &pki, "").env("DRIFTLINE_DIR", &forged).output();
    assert_says(String::from_utf8(output.unwrap().stderr).unwrap(), "no node");

    certs(&["--revoke"]);
    rig.0.reload_arbiter().unwrap();
    eventually("its refusal", || cordon(&pki).err().filter(|it| it.contains("not accepted")));
}

fn an_administrators_key_that_expires_ends_the_connection_that_showed_it() {
    let rig = Rig::with(USERS);
    let (_far, pki) = (Remote::start(&rig, "far", &[]), ClusterDir::new(rig.0.dir()).pki());
    let mut tunnel = Client::connect_through(&rig.0.node(0).socket, "far").unwrap();
    tunnel.usage(PATIENCE).unwrap();
    let certs = ["certs", "--out", pki.to_str().unwrap(), "--valid-for", "6s", "administrator"];
    ROOT.runs(&rig, &certs).unwrap();
    let key = driftline_pki::AdminKey::load(&pki).unwrap().unwrap();
    tunnel.prove(key.prove_to("far").unwrap());
    tunnel.processes(PATIENCE).unwrap();
    tunnel.wait(PATIENCE / 4).map(drop).expect_err("the connection has outlasted the key");
}

fn a_node_whose_certificate_expires_is_warned_of_and_then_cut_off() {
    let rig = Rig::with(USERS);
    let witness = Witness::start(&rig);
    let brief = Remote::start(&rig, "brief", &["--valid-for", "15s"]);
    let socket = driftline_local::socket_beside(&brief.dir.socket("brief"));
    let (near, far) = (ANN.node(&rig, 0), ANN.does(|| Node::connect_at(&socket).unwrap()));
    let listener = far.listen("far", Framing::Bytes, 1).unwrap();
    let accepted = thread::spawn(move || listener.accept().unwrap());
    let (stream, _accepted) = (near.connect_to("far", None).unwrap(), accepted.join().unwrap());
    let status = ROOT.command(&rig, &["status"]).env("DRIFTLINE_DIR", brief.dir.path()).output();
    assert_says(String::from_utf8(status.unwrap().stdout).unwrap(), "two weeks: brief");

    assert!(matches!(cause(stream.receive(1)), Cause::Lost | Cause::WriterLost));
    eventually("it leaves the roster", || (!lists(&rig, 0, brief.id)).then_some(()));
    let pki = ClusterDir::new(rig.0.dir()).pki();
    let again =
        by_hand(&rig, "brief", &pki, "").env("DRIFTLINE_DIR", rig.0.dir().join("again")).output();
    assert_says(String::from_utf8(again.unwrap().stderr).unwrap(), "has expired");
    witness.ends_whole();
}

fn that_says_if_the_nodes_certificate_still_holds() {
    let rig = Rig::with(USERS);
    let warns = || {
        let said = ROOT.command(&rig, &["kill", "--from", "n2"]).output().unwrap().stderr;
        String::from_utf8_lossy(&said).contains("still accept the certificate of n2")
    };
    assert!(warns());
    let pki = ClusterDir::new(rig.0.dir()).pki();
    ROOT.runs(&rig, &["certs", "--out", pki.to_str().unwrap(), "--revoke", "n2"]).unwrap();
    rig.0.reload_arbiter().unwrap();
    eventually("the revocation", || (!warns()).then_some(()));
}

fn what_came_from_a_node_is_found_and_killed() {
    let rig = Rig::with(USERS);
    let witness = Witness::start(&rig);
    let bob = BOB.node(&rig, 2);
    // One has since moved on, one is a door, and one has left Driftline and goes on running.
    let moved = Relay::start_on(&bob, &relay(&rig), Some("n0"));
    moved.passes_a_record();
    rig.move_around(moved.id, 1);
    let mut tunnel = BOB.does(|| Client::connect_through(&rig.0.node(2).socket, "n1").unwrap());
    let door = Request::OpenInboundDoor { listen: (rig.0.node(1).ip, 0).into(), name: "a".into() };
    let Ok(Response::Door { address, .. }) = ask(&mut tunnel, door) else { panic!() };
    let words =
        [crate::hostile::hello(), crate::hostile::frame(driftline_local::Kind::Exit, &[], b"")];
    let words: String = words.concat().iter().map(|byte| format!("\\{byte:03o}")).collect();
    let note = open_directory(&rig).join("pid");
    let script = format!("echo $$ >{}; printf '{words}' >&0; exec sleep 100", note.display());
    let mut command = Command::new("/bin/sh");
    let left =
        bob.spawn(command.args(["-c", &script]).current_dir("/"), vec![], Some("n1")).unwrap();
    let pid: u32 = eventually("its pid", || fs::read_to_string(&note).ok()?.trim().parse().ok());
    eventually("it leaves", || rig.look_for(|it| it.id == in_core(left)).is_none().then_some(()));

    let found = || ROOT.runs(&rig, &["ps", "--from", "N2", "--json"]).unwrap();
    assert_says(found(), &moved.id.to_string());
    assert_eq!(found().matches("\"command\"").count(), 2, "{}", found());
    assert_says(BOB.runs(&rig, &["kill", "--from", "n2"]).unwrap_err(), "administrators");
    assert_says(ROOT.runs(&rig, &["kill", "--from", "n2"]).unwrap(), "killed 3");
    assert_eq!(found().trim(), "[]");
    assert_eq!(cause(moved.out_of.receive(1)), Cause::WriterLost);
    std::net::TcpStream::connect(address).unwrap_err();
    let has_died = || fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default().is_empty();
    eventually("the one that left dies", || has_died().then_some(()));
    witness.ends_whole();
}

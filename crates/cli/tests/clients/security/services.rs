//! A service is its user's, and can do no more than that user.

use std::io::Read;
use std::net::TcpStream;

use driftline_api::control::service::{self, Desired, Key};
use driftline_client::{Cause, Framing};
use driftline_cluster::ClusterDir;

use super::*;
use crate::rig::cause;

crate::tests! {
    another_user_can_neither_see_nor_change_it,
    it_stays_within_its_users_quotas,
    a_user_cannot_fill_a_nodes_disk_with_them,
    one_that_a_stolen_node_planted_is_deleted,
    a_programs_door_is_for_its_own_names_and_for_free_ports,
}

fn serve(rig: &Rig, user: User, flags: &str) -> Result<String, String> {
    let words = format!("serve --name who --detach {flags} -- id -u");
    user.runs(rig, &Vec::from_iter(words.split(' ')))
}

fn answer(address: &str) -> String {
    let mut answer = String::new();
    TcpStream::connect(address.trim()).unwrap().read_to_string(&mut answer).unwrap();
    answer
}

fn another_user_can_neither_see_nor_change_it() {
    let rig = Rig::with(USERS);
    let hers = serve(&rig, ANN, "--listen n1=127.0.0.1:0").unwrap();
    assert_eq!(BOB.runs(&rig, &["service", "list", "--json"]).unwrap().trim(), "[]");
    assert_says(BOB.runs(&rig, &["service", "remove", "~61001/who"]).unwrap_err(), "no service");
    let key = Key { owner: ANN.uid, name: "who".into() };
    let removal = Desired { id: u64::MAX, is_removed: true, version: 0, workers: 0 };
    for request in [service::Request::Change(key.clone(), removal), service::Request::Log(key, 0)] {
        let refusal = ask(&mut BOB.control(&rig, 1), Request::Service(request));
        assert!(matches!(refusal, Err(Refusal::Denied(_))), "{refusal:?}");
    }
    let file = ClusterDir::new(rig.0.dir()).state("n1").join("services/61001.who.json");
    assert!(file.exists() && BOB.does(|| std::fs::read(&file)).is_err());

    // It is hers again when it comes back from the disks, and his of the same name is another.
    rig.0.kill_all();
    (0..NODES).for_each(|node| rig.0.restart(node).unwrap());
    let his = serve(&rig, BOB, "--listen 127.0.0.1:0").unwrap();
    eventually("her door", || TcpStream::connect(hers.trim()).ok());
    assert_eq!([answer(&hers), answer(&his)], ["61001\n", "61002\n"]);
    ADMIN.runs(&rig, &["service", "remove", "~61001/who"]).unwrap();
    TcpStream::connect(hers.trim()).unwrap_err();
    assert_eq!(answer(&his), "61002\n");
}

fn it_stays_within_its_users_quotas() {
    let rig = Rig::with(&format!("{USERS} --quota-processes 4"));
    let address = serve(&rig, ANN, "--listen 127.0.0.1:0 --workers 2").unwrap();
    ANN.runs(&rig, &["service", "scale", "who", "100"]).unwrap();
    eventually("the quota", || {
        ANN.runs(&rig, &["service", "show", "who"]).ok()?.find("have failed")
    });
    for node in 0..NODES {
        assert!(ANN.control(&rig, node).processes(PATIENCE).unwrap().len() <= 4);
    }
    assert_eq!(answer(&address), "61001\n");
}

/// A service stays on the disk when its controller is killed, so the quota of processes does not bound them.
fn a_user_cannot_fill_a_nodes_disk_with_them() {
    let rig = Rig::with(&format!("{USERS} --quota-processes 1000"));
    let mut bob = BOB.control(&rig, 0);
    let command = service::Command {
        title: "true".into(),
        program: "/bin/true".into(),
        arguments: Vec::new(),
        environment: Vec::new(),
        directory: "/".into(),
        umask: 0,
        port: None,
        outbound_door: None,
        buffered_writes: true,
    };
    let spec = service::Spec { command, doors: Vec::new(), churn: 0 };
    let desired = Desired { id: 1, is_removed: false, version: 1, workers: 0 };
    let mut create = |index: usize| {
        let definition =
            service::Definition { name: index.to_string(), desired, spec: spec.clone() };
        let request = Request::Service(service::Request::Create(definition.into()));
        eventually("the disk keeps up", || match ask(&mut bob, request.clone()) {
            Err(Refusal::Overloaded) => None,
            answer => Some(answer),
        })
    };
    (0..128).for_each(|index| _ = create(index).unwrap());
    assert_says(create(128).unwrap_err().to_string(), "128 services");
    assert_eq!(answer(&serve(&rig, ANN, "--listen n0=127.0.0.1:0").unwrap()), "61001\n");
}

fn one_that_a_stolen_node_planted_is_deleted() {
    let rig = Rig::with(USERS);
    let planted = serve(&rig, BOB, "--listen n2=127.0.0.1:0").unwrap();
    let honest = serve(&rig, ANN, "--listen n0=127.0.0.1:0").unwrap();
    let state = ClusterDir::new(rig.0.dir());
    let copies = |uid| {
        let file = |node| state.state(node).join(format!("services/{uid}.who.json"));
        ["n0", "n1"].map(|node| file(node).exists())
    };
    eventually("its copies", || (copies(BOB.uid) == [true; 2]).then_some(()));
    assert_eq!(answer(&planted), "61002\n");
    // What came through the node must still be known as such when it has been read from a disk.
    rig.0.kill_all();
    (0..2).for_each(|node| rig.0.restart(node).unwrap());
    ROOT.runs(&rig, &["kill", "--from", "n2"]).unwrap();
    eventually("its deletion", || (copies(BOB.uid) == [false; 2]).then_some(()));
    assert_eq!(BOB.runs(&rig, &["service", "list", "--json"]).unwrap().trim(), "[]");
    eventually("her door", || TcpStream::connect(honest.trim()).ok());
    assert_eq!(answer(&honest), "61001\n");
}

fn a_programs_door_is_for_its_own_names_and_for_free_ports() {
    let rig = Rig::with(USERS);
    let (ann, bob) = (ANN.node(&rig, 0), BOB.node(&rig, 0));
    let _hers = ann.listen("for/everyone/a", Framing::Bytes, 1).unwrap();
    let at = |port| (rig.0.node(0).ip, port).into();
    assert_eq!(cause(bob.open_door("~61001/for/everyone/a", at(0))), Cause::Denied);
    assert_eq!(cause(ann.open_door("for/everyone/a", at(1023))), Cause::Denied);
    ann.open_door("for/everyone/a", at(0)).unwrap();
}

//! A service is its user's, and can do no more than that user.

use std::io::Read;
use std::net::TcpStream;

use driftline_client::Framing;
use driftline_cluster::ClusterDir;
use driftline_node::control::service::{self, Desired, Key};
use driftline_node::service::{CONTROLLER_KIND, WORKER_KIND, creation};
use driftline_stage::{Input, Plan};

use super::stolen::Remote;
use super::*;

crate::tests! {
    a_restart_keeps_more_connections_than_their_user_may_have_processes,
    another_user_can_neither_see_nor_change_it,
    it_stays_within_its_users_quotas,
    a_user_cannot_fill_a_nodes_disk_with_them,
    one_that_a_stolen_node_planted_is_deleted,
    a_made_up_worker_cannot_report_to_another_users_service,
    a_node_takes_no_peers_word_for_an_administrator_even_after_a_restart,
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
    for request in [
        service::Request::Change(key.clone(), removal),
        service::Request::Tie(key.clone(), 0),
        service::Request::Log { key, from: 0, is_caller: true },
    ] {
        let refusal = ask(&mut BOB.control(&rig, 1), Request::Service(request));
        assert!(matches!(refusal, Err(Refusal::Denied(_))), "{refusal:?}");
    }
    let file = ClusterDir::new(rig.0.dir()).state("n1").join("services/61001.who.msgpack");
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
    let bob = BOB.node(&rig, 0);
    let (title, plan, is_server, doors, homes, is_tied, churn) = Default::default();
    let spec = service::Spec { title, plan, is_server, doors, homes, is_tied, churn };
    let desired = Desired { id: 1, is_removed: false, version: 1, workers: 0 };
    let create = |index: usize| {
        let definition =
            service::Definition { name: index.to_string(), desired, spec: spec.clone() };
        eventually("the disk keeps up", || {
            let ((answer, writer), here) = (bob.pipe().unwrap(), id_of(&rig, 0).0);
            bob.launch(CONTROLLER_KIND, "", &creation(&definition), vec![writer.into()], here)
                .unwrap();
            Some(std::io::read_to_string(answer).unwrap()).filter(|it| !it.contains("try again"))
        })
    };
    (0..128).for_each(|index| assert_eq!(create(index), ""));
    assert_says(create(128), "128 services");
    assert_eq!(answer(&serve(&rig, ANN, "--listen n0=127.0.0.1:0").unwrap()), "61001\n");
}

fn one_that_a_stolen_node_planted_is_deleted() {
    let rig = Rig::with(USERS);
    let planted = serve(&rig, BOB, "--listen n2=127.0.0.1:0").unwrap();
    let honest = serve(&rig, ANN, "--listen n0=127.0.0.1:0").unwrap();
    let state = ClusterDir::new(rig.0.dir());
    let copies = |uid| {
        let file = |node| state.state(node).join(format!("services/{uid}.who.msgpack"));
        ["n0", "n1"].map(|node| file(node).exists())
    };
    eventually("its copies", || (copies(BOB.uid) == [true; 2]).then_some(()));
    assert_eq!(answer(&planted), "61002\n");
    // What came through the node must still be known as such when it has been read from a disk.
    rig.0.kill_all();
    (0..2).for_each(|node| rig.0.restart(node).unwrap());
    let healed = std::time::Instant::now();
    ROOT.runs(&rig, &["kill", "--from", "n2"]).unwrap();
    eventually("its deletion", || (copies(BOB.uid) == [false; 2]).then_some(()));
    assert_eq!(BOB.runs(&rig, &["service", "list", "--json"]).unwrap().trim(), "[]");
    eventually("her door", || TcpStream::connect(honest.trim()).ok());
    assert_eq!(answer_after_a_crash(&honest, healed), "61001\n");
}

/// Service must be back within 5 s. A door resets a connection that has waited 4 s for that.
fn answer_after_a_crash(address: &str, healed: std::time::Instant) -> String {
    let (began, mut said) = (std::time::Instant::now(), String::new());
    if let Err(error) = TcpStream::connect(address.trim()).unwrap().read_to_string(&mut said) {
        assert_eq!((error.kind(), &*said), (std::io::ErrorKind::ConnectionReset, ""));
        assert!(began.elapsed().as_millis() >= 3900, "reset after only {:?}", began.elapsed());
        said = answer(address);
    }
    assert!(healed.elapsed().as_millis() <= 5000, "served after {:?}", healed.elapsed());
    said
}

fn a_made_up_worker_cannot_report_to_another_users_service() {
    let rig = Rig::with(USERS);
    serve(&rig, ANN, "--listen n0=127.0.0.1:0 --workers 1").unwrap();
    let bob = BOB.node(&rig, 0);
    let his_own = bob.listen("service/who", Framing::Messages, 1).unwrap();
    let plan = Plan { input: Input::Listener, ..Plan::default() }.to_stored();
    // Her leader would take this identifier for that of a later service, and end hers.
    let spec = driftline_codec::encode(&(plan, "who", u64::MAX, 1_u64, false)).unwrap();
    let ((line, leader), (errors, writer)) =
        (bob.socket_pair(Framing::Messages).unwrap(), bob.pipe().unwrap());
    let listener = bob.listen("any", Framing::Bytes, 1).unwrap();
    let give = vec![line.into(), writer.into(), listener.into(), errors.into()];
    bob.launch(WORKER_KIND, "", &spec, give, id_of(&rig, 0).0).unwrap();
    drop(leader);
    assert!(his_own.accept().unwrap().receive(1).unwrap().is_some());
    assert_says(ANN.runs(&rig, &["service", "list"]).unwrap(), "1/1");
}

/// The first node has him on its kernel's word, and gives the remote one its copy.
fn a_node_takes_no_peers_word_for_an_administrator_even_after_a_restart() {
    let rig = Rig::with(USERS);
    drop(Remote::start(&rig, "far", &[]));
    let start = || Remote::start_again(&rig, "far", "--users everyone --admins @62003");
    let remote = start();
    let door = |node: &str, port| service::DoorSpec {
        node: node.into(),
        listen: ([127, 0, 0, 1], port).into(),
        fails_over: false,
    };
    let (title, plan, is_server, homes, is_tied, churn) = Default::default();
    let spec = service::Spec {
        title,
        plan,
        is_server,
        doors: vec![door("far", 1022)],
        homes,
        is_tied,
        churn,
    };
    let desired = Desired { id: 1, is_removed: false, version: 1, workers: 0 };
    let definition = service::Definition { name: "low".into(), desired, spec };
    ADMIN
        .node(&rig, 0)
        .launch(CONTROLLER_KIND, "", &creation(&definition), Vec::new(), id_of(&rig, 0).0)
        .unwrap();
    let is_refused =
        || ADMIN.runs(&rig, &["service", "show", "low"]).ok()?.find("far: port 1022 is for");
    eventually("the refusal", is_refused);
    let file = remote.dir.state("far").join(format!("services/{}.low.msgpack", ADMIN.uid));
    eventually("its copy", || file.exists().then_some(()));
    drop(remote);
    let remote = start();
    eventually("it comes from the disk", || {
        remote.dir.client("far").ok()?.processes(PATIENCE).ok()?.pop()
    });
    eventually("the refusal", is_refused);
    TcpStream::connect("127.0.0.1:1022").unwrap_err();
}

fn a_restart_keeps_more_connections_than_their_user_may_have_processes() {
    let rig = Rig::with(USERS);
    let node = ANN.node(&rig, 1);
    let listener = node.listen("in", Framing::Bytes, 8).unwrap();
    let open = Request::OpenInboundDoor { listen: (rig.0.node(0).ip, 0).into(), name: "in".into() };
    let Ok(Response::Door { address, .. }) = ask(&mut ANN.control(&rig, 0), open) else { panic!() };
    let all =
        [(); 1000].map(|()| (TcpStream::connect(address).unwrap(), listener.accept().unwrap()));
    crate::services::restarts::restart(&rig, 0);
    for (outside, inside) in all {
        inside.send(b"hers").and_then(|()| inside.close()).unwrap();
        assert_eq!(std::io::read_to_string(outside).unwrap(), "hers");
    }
}

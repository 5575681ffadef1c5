//! A service is its user's, and can do no more than that user.

use std::io::Read;
use std::net::TcpStream;

use driftline_client::{Direction, Framing};
use driftline_cluster::ClusterDir;
use driftline_node::control::service::{self, Desired, Key};
use driftline_service::{CONTROLLER_KIND, WORKER_KIND, creation};
use driftline_stage::{Input, Plan};

use super::stolen::Remote;
use super::*;

crate::tests! {
    a_leader_at_its_users_quota_gives_way,
    a_drain_waits_for_no_node_that_does_not_admit_its_user,
    a_restart_keeps_more_connections_than_their_user_may_have_processes,
    another_user_can_neither_see_nor_change_it,
    it_stays_within_its_users_quotas,
    a_user_cannot_fill_a_nodes_disk_with_them,
    #[timed] one_that_a_stolen_node_planted_is_deleted,
    a_made_up_worker_cannot_report_to_another_users_service,
    a_node_takes_no_peers_word_for_an_administrator_even_after_a_restart,
    made_up_messages_to_its_leader_do_not_grow_a_node,
    a_full_quota_and_a_bystanders_death_reset_nobodys_connection,
    a_drained_home_keeps_its_own_word_for_the_service,
    one_machines_administrator_is_refused_and_changes_nothing,
    nor_does_that_ones_kill_from_end_it_on_other_machines,
    many_removals_at_once_all_take_effect,
    its_owner_removes_one_though_no_node_with_a_copy_admits_her,
    root_with_the_key_removes_one_while_a_node_is_down,
    its_leader_gives_way_on_a_node_that_no_longer_admits_its_user,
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
    let removal = Desired::new(u64::MAX, 0).removed();
    for request in [
        service::Request::Change(key.clone(), removal),
        service::Request::Tie(key.clone(), 0),
        service::Request::Log { key: key.clone(), from: 0 },
        service::Request::Untie(key.clone(), 0),
        service::Request::Streams(key.clone(), 0),
        service::Request::Stderr { key, id: 0, stream: 0, offset: 0 },
        service::Request::Purge(service::Purge { node: "n0".into(), nonce: 1 }),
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

fn one_machines_administrator_is_refused_and_changes_nothing() {
    let rig = Rig::with("--users everyone");
    drop(Remote::start(&rig, "far", &[]));
    let far = Remote::start_again(&rig, "far", &format!("--users everyone --admins {}", BOB.uid));
    // From the cluster's own directory no command reaches `far`, which must know the name.
    let machine = rig.machine_with_only(0);
    serve(&rig, ANN, &format!("--dir {} --listen n0=127.0.0.1:0", machine.path().display()))
        .unwrap();
    let removal = ["--dir", far.dir.path().to_str().unwrap(), "service", "remove", "~61001/who"];
    assert_says(BOB.runs(&rig, &removal).unwrap_err(), "administrator's key");
    ANN.runs(&rig, &["service", "scale", "who", "2"]).unwrap();
}

fn nor_does_that_ones_kill_from_end_it_on_other_machines() {
    let rig = Rig::with("--users everyone");
    drop(Remote::start(&rig, "far", &[]));
    let far = Remote::start_again(&rig, "far", &format!("--users everyone --admins {}", BOB.uid));
    serve(&rig, ANN, "--listen n0=127.0.0.1:0 --listen far=127.0.0.1:0").unwrap();
    BOB.runs(&rig, &["--dir", far.dir.path().to_str().unwrap(), "kill", "--from", "n0"])
        .unwrap_err();
    let listing = far
        .dir
        .client("far")
        .map(|mut it| ask(&mut it, Request::Service(service::Request::List(None))));
    assert!(!format!("{listing:?}").contains("is_removed: true"), "{listing:?}");
    ANN.runs(&rig, &["service", "scale", "who", "2"]).unwrap();
}

fn its_owner_removes_one_though_no_node_with_a_copy_admits_her() {
    let rig = Rig::with(USERS);
    let far = ["one", "two", "three"].map(|name| Remote::start_for(&rig, name, ANN));
    ROOT.runs(&rig, &["cordon", "n0", "n1", "n2"]).unwrap();
    let doors = "--listen two=127.0.0.1:0 --listen three=127.0.0.1:0";
    let door = serve(&rig, ANN, &format!("--dir {} {doors}", far[0].dir.path().display())).unwrap();
    far.iter().for_each(|it| it.turn_away(&rig, ANN));
    let machine = rig.machine_with_only(0);
    ANN.runs(&rig, &["--dir", machine.path().to_str().unwrap(), "service", "remove", "who"])
        .unwrap();
    eventually("its door closes", || TcpStream::connect(door.lines().next()?).err());
}

/// On a node without `--allow-root`, root can have no process.
fn root_with_the_key_removes_one_while_a_node_is_down() {
    let rig = Rig::with(USERS);
    let (far, pki) = (Remote::start(&rig, "far", &[]), ClusterDir::new(rig.0.dir()).pki());
    ROOT.runs(&rig, &["certs", "--out", pki.to_str().unwrap(), "administrator"]).unwrap();
    let door = serve(&rig, ANN, "--listen n0=127.0.0.1:0").unwrap();
    rig.0.kill(2);
    let mut removal = ROOT.command(&rig, &["service", "remove", "~61001/who"]);
    removal.env("DRIFTLINE_DIR", far.dir.path()).env("DRIFTLINE_ADMIN_DIR", pki);
    let output = removal.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    TcpStream::connect(door.trim()).unwrap_err();
}

/// They take more than the user's 64 connections to the one node of their machine.
fn many_removals_at_once_all_take_effect() {
    let rig = Rig::with(USERS);
    let machine = rig.machine_with_only(0);
    let give = |words: String| {
        let words = format!("--dir {} {words}", machine.path().display());
        ANN.runs(&rig, &Vec::from_iter(words.split(' '))).unwrap()
    };
    let serve =
        |name| give(format!("serve -d --name {name} --workers 1 --listen n1=127.0.0.1:0 -- cat"));
    (0..8).for_each(|name| drop(serve(name)));
    let _others = Vec::from_iter((0..48).map(|_| ANN.control(&rig, 0)));
    thread::scope(|scope| {
        let give = &give;
        (0..8).for_each(|name| _ = scope.spawn(move || give(format!("service remove {name}"))));
    });
    let is_empty = |node| ROOT.control(&rig, node).processes(PATIENCE).unwrap().is_empty();
    eventually("their ends", || (0..NODES).all(is_empty).then_some(()));
}

fn its_leader_gives_way_on_a_node_that_no_longer_admits_its_user() {
    let rig = Rig::with(USERS);
    let far = Remote::start_for(&rig, "far", ANN);
    let flags = format!("--dir {} --listen n1=127.0.0.1:0", far.dir.path().display());
    let door = serve(&rig, ANN, &flags).unwrap();
    let machine = rig.machine_with_only(0);
    let dir = ["--dir", machine.path().to_str().unwrap(), "service"];
    let service = |words: &[&str]| ANN.runs(&rig, &[&dir, words].concat()).unwrap();
    assert_says(service(&["show", "who"]), "led by far");
    far.turn_away(&rig, ANN);
    service(&["scale", "who", "6"]);
    eventually("more workers", || service(&["list"]).find("6/6"));
    service(&["remove", "who"]);
    TcpStream::connect(door.trim()).unwrap_err();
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
    let (title, plan, is_server, doors, homes, is_tied, churn, heirs) = Default::default();
    let spec = service::Spec {
        title,
        plan,
        is_server,
        doors,
        homes,
        is_tied,
        churn,
        heirs,
        nodes: Default::default(),
    };
    let desired = Desired { version: 1, ..Desired::new(1, 0) };
    let create = |index: usize| {
        let definition = service::Definition {
            name: index.to_string(),
            desired,
            spec: spec.clone(),
            since: None,
        };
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
        let has_command = |file: Vec<u8>| String::from_utf8_lossy(&file).contains("id -u");
        ["n0", "n1"].map(|node| std::fs::read(file(node)).is_ok_and(has_command))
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
    let spec =
        driftline_codec::encode(&(plan, ("who", u64::MAX, 0_u64), 1_u64, 0_u64, false, false))
            .unwrap();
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
    let (title, plan, is_server, homes, is_tied, churn, heirs) = Default::default();
    let spec = service::Spec {
        title,
        plan,
        is_server,
        doors: vec![door("far", 1022)],
        homes,
        is_tied,
        churn,
        heirs,
        nodes: Default::default(),
    };
    let desired = Desired { version: 1, ..Desired::new(1, 0) };
    let definition = service::Definition { name: "low".into(), desired, spec, since: None };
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
    assert_says(ADMIN.runs(&rig, &["service", "show", "low"]).unwrap(), "anew on its machine");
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

fn made_up_messages_to_its_leader_do_not_grow_a_node() {
    let rig = Rig::with(USERS);
    let words = "serve --name who --listen 127.0.0.1:0 --workers 1 -- cat";
    let mut serve = rig.run(0, &mut BOB.command(&rig, &Vec::from_iter(words.split(' '))));
    serve.0.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    let caller = rustix::process::Pid::from_child(&serve.0);
    rustix::process::kill_process(caller, rustix::process::Signal::STOP).unwrap();
    let bob = BOB.node(&rig, 0);
    let list = Request::Service(service::Request::List(None));
    let Ok(Response::Service(service::Response::Replicas(copies))) =
        ask(&mut BOB.control(&rig, 0), list)
    else {
        panic!()
    };
    let (desired, before) = (copies[0].desired, [0, 1, 2].map(|node| rig.peak_bytes(node)));

    let mib = "x".repeat(1 << 20);
    let output = driftline_codec::encode(&(4_u8, (1_u64, 1_u64), 0_u64, &mib)).unwrap();
    let status = (7_u64, "n0", true, false, false, 0_u64);
    let worker = driftline_codec::encode(&(3_u8, desired.id, 1_u64, status, None::<()>)).unwrap();
    let no_doors: [u8; 0] = [];
    let report = (0_u8, 1_u64, "n9", &mib, desired, [false; 5], &no_doors[..]);
    let controller = driftline_codec::encode(&report).unwrap();
    let mut open = Vec::new();
    let mut say = |messages: &[&Vec<u8>]| {
        let mut leader = bob.connect_to("service/who", None).unwrap();
        // To hold the sender back would be right too.
        leader.set_write_timeout(Some(Duration::from_secs(5)));
        messages.iter().try_for_each(|it| leader.send(it)).ok();
        open.push(leader);
    };
    (0..200).for_each(|_| say(&[&controller]));
    say(&[&output; 200]);
    say(&[&[&worker][..], &[&output; 200]].concat());
    for (node, before) in before.into_iter().enumerate() {
        let grown = rig.peak_bytes(node).saturating_sub(before) >> 20;
        assert!(grown < 128, "n{node} grew by {grown} MiB, at a quota of 64");
    }
}

fn a_full_quota_and_a_bystanders_death_reset_nobodys_connection() {
    let rig = Rig::with(&format!("{USERS} --quota-memory 16MiB"));
    serve(&rig, BOB, "--listen n0=127.0.0.1:0 --workers 1").unwrap();
    let words = "serve --name echo --detach --listen n0=127.0.0.1:0 --workers 1 -- cat";
    let door = ANN.runs(&rig, &Vec::from_iter(words.split(' '))).unwrap();
    let (at, worker) = eventually("her worker", || rig.look_for(|it| it.command == "cat"));
    if at == 2 {
        rig.try_move(worker.id).unwrap();
    }
    let hers = TcpStream::connect(door.trim()).unwrap();
    let echoes = || {
        let mut byte = [0];
        std::io::Write::write_all(&mut &hers, b"x").and_then(|()| (&hers).read_exact(&mut byte))
    };
    echoes().unwrap();

    let bob = BOB.node(&rig, 0);
    let fill = |_| {
        let (from, mut to) = bob.pipe().unwrap();
        to.set_write_timeout(Some(Duration::from_millis(20)));
        while to.send(&[0; 256 << 10]).is_ok() {}
        (from, to)
    };
    let _full = Vec::from_iter((0..64).map(fill));
    // Writes that a reader begins take him past the half of his quota, where others wait for one.
    let far = BOB.node(&rig, 1);
    let send = |index: usize| {
        let from = bob.open_fifo(&index.to_string(), Direction::Read).unwrap();
        let to = far.open_fifo(&index.to_string(), Direction::Write).unwrap();
        thread::scope(|scope| {
            scope.spawn(|| from.receive(1).unwrap());
            to.send(&[0; 512 << 10]).unwrap();
        });
        (from, to)
    };
    let _over = Vec::from_iter((0..4).map(send));
    thread::sleep(Duration::from_secs(1));
    rig.0.kill(2);
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(6) {
        echoes().unwrap();
        thread::sleep(Duration::from_millis(100));
    }
}

/// A low port, and `kill --from` of any other node, depend on that word.
fn a_drained_home_keeps_its_own_word_for_the_service() {
    let rig = Rig::with(USERS);
    let door = serve(&rig, ANN, "--listen n0=127.0.0.1:0 --workers 1").unwrap();
    let file = ClusterDir::new(rig.0.dir()).state("n0").join("services/61001.who.msgpack");
    let stored = || std::fs::read(&file).unwrap();
    let names_no_other = || !stored().windows(3).any(|it| it == b"\xa2n1" || it == b"\xa2n2");
    assert!(names_no_other());
    for _ in 0..3 {
        ROOT.runs(&rig, &["drain", "--close-doors", "n0"]).unwrap();
        ROOT.runs(&rig, &["uncordon", "n0"]).unwrap();
        eventually("its door", || TcpStream::connect(door.trim()).ok());
        eventually("its copy", || {
            ANN.runs(&rig, &["service", "show", "who"]).ok()?.find("disks of n0")
        });
        assert!(names_no_other());
        // A new leader avoids no node, and so recruits this one as soon as it is open.
        for node in [1, 2] {
            rig.0.kill(node);
            rig.0.restart(node).unwrap();
        }
    }
}

fn a_drain_waits_for_no_node_that_does_not_admit_its_user() {
    let rig = Rig::with(USERS);
    drop(Remote::start(&rig, "closed", &[]));
    let _closed = Remote::start_again(&rig, "closed", "");
    let door = serve(&rig, ANN, "--listen n0=127.0.0.1:0 --workers 1").unwrap();
    ROOT.runs(&rig, &["drain", "n2", "--timeout", "20s"]).unwrap();
    assert_eq!(answer(&door), "61001\n");
}

fn a_leader_at_its_users_quota_gives_way() {
    let rig = Rig::with(&format!("{USERS} --quota-processes 8"));
    serve(&rig, ANN, "--listen n0=127.0.0.1:0 --workers 1").unwrap();
    assert_says(ANN.runs(&rig, &["service", "show", "who"]).unwrap(), "led by n0");
    let join = || ANN.does(|| Node::connect_at(rig.socket(0)).ok());
    let _all_places = Vec::from_iter(std::iter::from_fn(join));
    ANN.runs(&rig, &["service", "scale", "who", "2"]).unwrap();
    eventually("a second worker", || ANN.runs(&rig, &["service", "list"]).ok()?.find("2/2"));
}

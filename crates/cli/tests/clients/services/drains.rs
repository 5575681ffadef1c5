//! The nodes of a service are drained.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use driftline_node::control::{Request, Response, service};

use super::partitions::Machine;
use super::*;

crate::tests! {
    a_drain_closes_the_door_and_waits_and_the_door_comes_back,
    no_other_node_opens_it_though_none_has_heard_of_the_drain,
    a_drain_waits_for_a_node_that_cannot_save_its_copy,
    a_copy_that_cannot_be_saved_stands_for_no_zone,
    names_that_cannot_be_saved_keep_no_new_service_out,
    #[timed] one_ends_with_its_caller_on_a_drained_node,
    its_leader_finds_a_caller_on_a_drained_node,
    #[timed] and_one_whose_homes_are_off_on_another_node_of_its_machine,
}

fn a_drain_closes_the_door_and_waits_and_the_door_comes_back() {
    let rig = start(5, ArbiterKind::Embedded);
    let doors = serve(&rig, &[0, 1], 3);
    let before = settled(&rig, 3, 2);
    let open = connect(doors[0]).unwrap();
    echo(&open, b"before").unwrap();

    let mut drain = rig.run(0, &mut driftline(&rig, "drain --close-doors n0"));
    eventually("the door closes", || connect(doors[0]).err());
    echo(&open, b"during").unwrap();
    serves(doors[1]);
    assert!(drain.0.try_wait().unwrap().is_none());
    drop(open);
    drain.finish();
    ok(&rig, "uncordon n0");
    settled(&rig, 3, 2);
    serves(doors[0]);

    // The nodes that have its only copies can be drained together, and switched off for good.
    let copies: Vec<_> = before["copies"].as_array().unwrap().iter().map(index).take(3).collect();
    ok(
        &rig,
        &format!(
            "drain --close-doors {}",
            copies.iter().map(|it| format!("n{it} ")).collect::<String>()
        ),
    );
    copies.into_iter().for_each(|node| rig.0.kill(node));
    assert_eq!(list(&rig)[0]["copies"].as_array().unwrap().len(), 2);
    assert_eq!(count_workers(&rig), 3);
}

/// n0 is cut off, so the other homes learn of its drain only from their machine.
fn no_other_node_opens_it_though_none_has_heard_of_the_drain() {
    let rig = start(3, ArbiterKind::Embedded);
    let door = ok(&rig, "serve --name echo --detach --listen 127.0.0.1:0 --workers 1 -- cat");
    let door: SocketAddr = door.trim().parse().unwrap();
    settled(&rig, 1, 1);
    let _heal = super::partitions::cut_off(&rig, &[0]);
    rig.ask(0, Request::Drain { close_doors: true });
    // The others try the port twice a second.
    for _ in 0..20 {
        std::thread::sleep(Duration::from_millis(100));
        assert!(TcpStream::connect(door).is_err(), "it is open again");
    }
    rig.ask(0, Request::Uncordon);
    eventually("it opens", || TcpStream::connect(door).ok());
}

fn a_drain_waits_for_a_node_that_cannot_save_its_copy() {
    let rig = start(4, ArbiterKind::Embedded);
    let places = ["n2", "n3"].map(|node| ClusterDir::new(rig.0.dir()).state(node).join("services"));
    let set_mode = |mode| {
        for place in &places {
            fs::create_dir_all(place).unwrap();
            fs::set_permissions(place, Permissions::from_mode(mode)).unwrap();
        }
    };
    // A node writes nothing where others could.
    set_mode(0o755);
    let two_doors = "--listen n0=127.0.0.1:7000 --listen n1=127.0.0.1:7001";
    ok(&rig, &format!("serve --name echo --detach {two_doors} --workers 1 -- cat"));
    let drain = driftline(&rig, "drain --close-doors n0 n1 --timeout 8s").output().unwrap();
    assert!(!drain.status.success(), "{drain:?}");

    set_mode(0o700);
    ok(&rig, "drain --close-doors n0 n1");
    assert!(places.iter().all(|it| it.join("0.echo.msgpack").exists()));
}

fn names_that_cannot_be_saved_keep_no_new_service_out() {
    let rig = start(4, ArbiterKind::Embedded);
    let place = ClusterDir::new(rig.0.dir()).state("n0").join("services");
    fs::create_dir_all(&place).unwrap();
    fs::set_permissions(place, Permissions::from_mode(0o755)).unwrap();
    for name in 0..18 {
        ok(&rig, &format!("serve --name {name} --detach --listen 127.0.0.1:0 --workers 1 -- cat"));
    }
}

fn a_copy_that_cannot_be_saved_stands_for_no_zone() {
    let rig = start(9, ArbiterKind::Embedded);
    // That leaves n0, n4 and n8 in one zone. n1 shares another with n5.
    ok(&rig, "cordon n2 n3 n5 n6 n7");
    let place = ClusterDir::new(rig.0.dir()).state("n1").join("services");
    fs::create_dir_all(&place).unwrap();
    fs::set_permissions(place, Permissions::from_mode(0o755)).unwrap();
    serve(&rig, &[0, 1], 1);
    settled(&rig, 1, 2);
    ok(&rig, "uncordon n5");
    eventually("a second zone", || list(&rig)[0]["copies"].to_string().find("n5"));
}

pub(super) fn serve_attached(mut serve: Command) -> crate::rig::Running {
    let mut serve =
        crate::rig::Running(serve.stdout(std::process::Stdio::piped()).spawn().unwrap());
    serve.0.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    serve
}

fn one_ends_with_its_caller_on_a_drained_node() {
    let rig = start(5, ArbiterKind::Embedded);
    let home = Machine::of(&rig, 0);
    let serve = serve_attached(home.command("serve --listen n1=127.0.0.1:7001 -- cat"));
    ok(&rig, "drain n0");
    drop(serve);
    soon("its door closes", || TcpStream::connect("127.0.0.1:7001").is_err());
}

fn its_leader_finds_a_caller_on_a_drained_node() {
    let rig = start(5, ArbiterKind::Embedded);
    let home = Machine::of(&rig, 0);
    let _serve = serve_attached(home.command("serve --listen n1=127.0.0.1:7001 -- cat"));
    ok(&rig, "drain n0");
    await_finding_of_caller(&rig, 1..5);
}

fn and_one_whose_homes_are_off_on_another_node_of_its_machine() {
    let rig = start(5, ArbiterKind::Embedded);
    let serve = serve_attached(driftline(&rig, "serve --listen n2=127.0.0.1:7001 -- cat"));
    ok(&rig, "drain --close-doors n0 n1 n2");
    (0..3).for_each(|node| rig.0.kill(node));
    await_finding_of_caller(&rig, 3..5);
    drop(serve);
    soon("it ends", || count_workers(&rig) == 0);
}

/// The time after which the leader would remove the service starts again.
fn await_finding_of_caller(rig: &Rig, nodes: std::ops::Range<usize>) {
    let status_on = |node| match rig.ask(node, Request::Service(service::Request::List(None))) {
        Response::Service(service::Response::Replicas(mut all)) => all.pop()?.status,
        other => panic!("{other:?}"),
    };
    let settled = || nodes.clone().find_map(status_on).filter(|it| it.is_settled);
    let (first, began) = (eventually("a leader", settled), std::time::Instant::now());
    eventually("the leader finds the caller", || {
        let age = began.elapsed();
        settled().filter(|it| {
            it.term == first.term && it.caller_missed_for + Duration::from_secs(2) < age
        })
    });
}

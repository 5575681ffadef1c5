//! A service outlives any machine, and never has too many workers for long.

use std::collections::BTreeSet;
use std::fs;
use std::time::Instant;

use driftline_faults::{Cut, Traffic};

use super::partitions::Machine;
use super::*;

crate::tests! {
    known_issue_an_unused_door_serves_while_the_arbiter_is_down,
    known_issue_a_door_outlives_the_nodes_on_which_its_service_was_made,
    known_issue_a_worker_that_dies_with_its_leader_is_replaced_in_time,
    known_issue_one_of_its_nodes_is_drained_while_the_register_is_closed,
    a_cordoned_node_opens_its_door_though_its_disk_is_empty,
    another_node_of_the_machine_opens_a_door_whose_nodes_are_all_dead,
    but_not_one_that_a_drain_has_closed,
    #[timed] it_outlives_its_leader_and_a_door_comes_back_with_an_empty_disk,
    a_leader_that_is_cut_off_starts_nothing_and_the_surplus_retires,
    it_survives_a_crash_of_every_node_and_of_the_arbiter,
    a_node_that_was_down_undoes_neither_a_scaling_nor_a_removal,
    it_is_scaled_and_a_worker_too_many_finishes_its_connection,
    no_connection_waits_for_a_worker_that_retires,
    status_is_not_healthy_while_it_has_no_worker_up,
    nor_while_its_door_is_down_on_a_node_that_is_up,
}

fn it_outlives_its_leader_and_a_door_comes_back_with_an_empty_disk() {
    let rig = start(5, ArbiterKind::Embedded);
    let doors = serve(&rig, &[0, 1], 10);
    let leader = index(&settled(&rig, 10, 2)["leader"]);
    let (lost_door, other_door) = (doors[leader], doors[1 - leader]);
    let [lost, kept] = [lost_door, other_door].map(|door| connect(door).unwrap());
    echo(&lost, b"a").unwrap();
    // It may have got a worker on the node that is about to die.
    let on_leader = || {
        let all = Client::connect(&rig.0.node(leader).socket).unwrap().processes(PATIENCE).unwrap();
        all.into_iter().find(|it| it.command == "cat" && it.pid.is_some())
    };
    echo(&kept, b"b").unwrap();
    while let Some(busy) = on_leader() {
        ok(&rig, &format!("move {} --to n4", busy.id));
    }

    rig.0.kill(leader);
    let began = Instant::now();
    assert_eq!(echo(&lost, b"c").unwrap_err().kind(), io::ErrorKind::ConnectionReset);
    serves(other_door);
    assert!(began.elapsed() < Duration::from_secs(5), "{:?}", began.elapsed());
    eventually("the workers are replaced", || {
        let count = count_workers(&rig);
        assert!(count <= 10, "{count} workers");
        (count == 10).then_some(())
    });
    settled(&rig, 10, 1);
    echo(&kept, b"d").unwrap();

    wipe_disk(&rig, leader);
    rig.0.restart(leader).unwrap();
    settled(&rig, 10, 2);
    serves(lost_door);
}

fn a_leader_that_is_cut_off_starts_nothing_and_the_surplus_retires() {
    let rig = start(5, ArbiterKind::Etcd);
    let doors = serve(&rig, &[0, 1], 5);
    let leader = index(&settled(&rig, 5, 2)["leader"]);
    let cut = Cut::Apart { victims: vec![leader], one_way: false };
    rig.0.cut(&cut, Traffic::All).unwrap();
    // One worker is behind the cut, and is replaced on this side of it.
    let count = || Some(count_workers(&rig)).inspect(|&it| assert!(it <= 6, "{it} workers"));
    eventually("the replacement", || count().filter(|&it| it == 6));
    serves(doors[1 - leader]);
    rig.0.heal(&cut, Traffic::All).unwrap();
    eventually("the retirement", || count().filter(|&it| it == 5));
    settled(&rig, 5, 2);
    doors.into_iter().for_each(serves);
}

fn it_survives_a_crash_of_every_node_and_of_the_arbiter() {
    let rig = start(4, ArbiterKind::Etcd);
    let printed = ok(
        &rig,
        "serve --name echo --detach --listen n0=127.0.0.1:0 --listen n3=127.0.0.1:7003 -- cat",
    );
    ok(&rig, "service scale echo 3");
    rig.0.kill_all();
    // One node has lost its disk.
    wipe_disk(&rig, 3);
    std::thread::scope(|scope| {
        let rig = &rig;
        (0..4).for_each(|node| _ = scope.spawn(move || rig.0.restart(node).unwrap()));
    });
    settled(&rig, 3, 2);
    printed.lines().for_each(|door| serves(door.parse().unwrap()));

    // A new generation of the arbiter has an election, and no worker is lost or doubled by it.
    let open = connect(printed.lines().next().unwrap().parse().unwrap()).unwrap();
    echo(&open, b"before").unwrap();
    rig.0.kill_arbiter();
    rig.0.restart_arbiter().unwrap();
    ok(&rig, "service scale echo 4");
    assert_eq!(eventually("one more", || Some(count_workers(&rig)).filter(|&it| it > 3)), 4);
    settled(&rig, 4, 2);
    echo(&open, b"after").unwrap();
}

fn a_node_that_was_down_undoes_neither_a_scaling_nor_a_removal() {
    let rig = start(4, ArbiterKind::Embedded);
    let doors = serve(&rig, &[0, 1], 6);
    let leader = index(&settled(&rig, 6, 2)["leader"]);
    let file =
        ClusterDir::new(rig.0.dir()).state(&format!("n{leader}")).join("services/0.echo.msgpack");
    let old_disk = fs::read(&file).unwrap();
    let come_back_with_old_disk = || {
        rig.0.kill(leader);
        fs::write(&file, &old_disk).unwrap();
        rig.0.restart(leader).unwrap();
    };
    ok(&rig, "service scale echo 2");
    settled(&rig, 2, 2);
    come_back_with_old_disk();
    settled(&rig, 2, 2);

    ok(&rig, "service remove echo");
    eventually("its workers end", || (count_workers(&rig) == 0).then_some(()));
    come_back_with_old_disk();
    eventually("it hears of the removal", || {
        assert_eq!(count_workers(&rig), 0);
        (!has_on_disk(&rig, leader)).then_some(())
    });
    assert_eq!(list(&rig).len(), 0);
    eventually("its door closes", || connect(doors[leader]).err());

    serve(&rig, &[0, 1], 1).into_iter().for_each(serves);
}

fn no_connection_waits_for_a_worker_that_retires() {
    let rig = start(3, ArbiterKind::Embedded);
    let door = serve(&rig, &[0], 1)[0];
    let open = connect(door).unwrap();
    echo(&open, b"busy").unwrap();
    ok(&rig, "service scale echo 0");
    let late = connect(door).and_then(|it| echo(&it, b"too late"));
    assert_eq!(late.unwrap_err().kind(), io::ErrorKind::ConnectionReset);
    echo(&open, b"its worker's time is not over").unwrap();
}

fn it_is_scaled_and_a_worker_too_many_finishes_its_connection() {
    let rig = start(3, ArbiterKind::Embedded);
    let door = serve(&rig, &[0], 1)[0];
    let again = driftline(&rig, "serve --name echo --listen 127.0.0.1:0 -- cat").output().unwrap();
    assert!(String::from_utf8_lossy(&again.stderr).contains("already") && !again.status.success());
    ok(&rig, "service scale echo 3");
    let open = [(); 3].map(|()| connect(door).unwrap());
    open.iter().for_each(|it| echo(it, b"all at once").unwrap());

    ok(&rig, "service scale echo 0");
    let are_retiring =
        |it: Value| it["workers"].as_array().unwrap().iter().all(|it| it["state"] == "retiring");
    eventually("they retire", || list(&rig).pop().is_some_and(are_retiring).then_some(()));
    open.into_iter().for_each(|it| echo(&it, b"still served").unwrap());
    settled(&rig, 0, 1);
    let waiting = connect(door).unwrap();
    ok(&rig, "service scale echo 1");
    echo(&waiting, b"it has waited for a worker").unwrap();
}

/// Expected to fail: only the arbiter can tell a door's node which listener has the name.
fn known_issue_an_unused_door_serves_while_the_arbiter_is_down() {
    crate::rig::should_panic("it was turned away: ConnectionReset", || {
        let rig = start(5, ArbiterKind::Etcd);
        let doors = serve(&rig, &[0, 1], 2);
        std::thread::sleep(Duration::from_secs(2));
        rig.0.kill_arbiter();
        std::thread::sleep(Duration::from_secs(35));
        let answer = connect(doors[0]).and_then(|it| echo(&it, b"hello"));
        answer.map_err(|it| it.kind()).expect("it was turned away");
    });
}

/// Expected to fail: no node saves a copy that the register has not confirmed.
fn known_issue_one_of_its_nodes_is_drained_while_the_register_is_closed() {
    crate::rig::should_panic("it is not drained", || {
        let rig = start(6, ArbiterKind::Etcd);
        let far = Machine::with(&rig, &[3, 4, 5]);
        ok(&rig, "cordon n0 n1 n2");
        let made = far.run("serve --name echo -d --listen n3=127.0.0.1:0 --workers 1 -- cat");
        assert!(made.status.success(), "{made:?}");
        settled(&rig, 1, 1);
        ok(&rig, "uncordon n0 n1 n2");
        (0..3).for_each(|node| rig.0.kill(node));
        std::thread::scope(|scope| {
            let rig = &rig;
            (0..2).for_each(|node| _ = scope.spawn(move || rig.0.restart(node).unwrap()));
        });
        for node in [0, 1, 3, 4, 5] {
            use driftline_node::control::{Request, Response};
            let is_whole = |it: &Response| matches!(it, Response::Roster(all) if all.len() == 5);
            eventually("the roster", || Some(rig.ask(node, Request::Roster)).filter(is_whole));
        }
        let status = || String::from_utf8(far.run("status").stdout).unwrap();
        eventually("the problem", || status().find("register is closed"));
        assert!(far.run("drain n5 --timeout 20s").status.success(), "it is not drained");
    });
}

fn a_cordoned_node_opens_its_door_though_its_disk_is_empty() {
    let rig = start(4, ArbiterKind::Embedded);
    let door = serve(&rig, &[3], 1)[0];
    settled(&rig, 1, 1);
    ok(&rig, "cordon n3");
    rig.0.kill(3);
    wipe_disk(&rig, 3);
    rig.0.restart(3).unwrap();
    eventually("it opens", || TcpStream::connect(door).ok());
    ok(&rig, "service scale echo 4");
    let workers = settled(&rig, 4, 1)["workers"].clone();
    assert!(workers.as_array().unwrap().iter().all(|it| it["node"] != "n3"), "{workers}");
    serves(door);
}

fn another_node_of_the_machine_opens_a_door_whose_nodes_are_all_dead() {
    let rig = start(7, ArbiterKind::Embedded);
    // It is the only heir, and neither leads nor has a copy when it is needed.
    ok(&rig, "cordon n3");
    let serve = "serve --name echo --detach --listen 127.0.0.1:0 --workers 1 -- cat";
    let printed = String::from_utf8(Machine::with(&rig, &[0, 1, 2, 3]).run(serve).stdout).unwrap();
    let door = printed.trim().parse().unwrap();
    settled(&rig, 1, 1);
    [1, 2].into_iter().for_each(|node| rig.0.kill(node));
    let is_elsewhere = |it: &Value| it["copies"].as_array().unwrap().iter().any(|it| index(it) > 2);
    eventually("a copy elsewhere", || list(&rig).pop().filter(is_elsewhere));
    rig.0.kill(0);
    eventually("a new leader", || list(&rig).pop().filter(|it| it["leader"].is_string()));
    ok(&rig, "uncordon n3");
    eventually("another node opens it", || TcpStream::connect(door).ok());
    settled(&rig, 1, 1);
    let open = connect(door).unwrap();
    echo(&open, b"through the heir").unwrap();

    // Its copy is now one too many, and must stay for the door's sake.
    (0..3).for_each(|node| rig.0.restart(node).unwrap());
    let are_left = |it: &Value| {
        let copies = it["copies"].as_array().unwrap().iter().filter_map(Value::as_str);
        BTreeSet::from_iter(copies)
            == ["n0", "n1", "n2", "n3"].into_iter().chain(it["leader"].as_str()).collect()
    };
    eventually("the spare copies go", || list(&rig).pop().filter(are_left));
    echo(&open, b"still").unwrap();
    drop(open);
    serves(door);
}

fn but_not_one_that_a_drain_has_closed() {
    let rig = start(6, ArbiterKind::Embedded);
    ok(&rig, "serve --name echo --detach --listen 127.0.0.1:7000 --workers 1 -- cat");
    ok(&rig, "drain --close-doors n0 n1 n2");
    (0..3).for_each(|node| rig.0.kill(node));
    let began = Instant::now();
    while began.elapsed() < PATIENCE / 2 {
        assert!(TcpStream::connect("127.0.0.1:7000").is_err(), "it is open again");
        std::thread::sleep(Duration::from_millis(100));
    }
    rig.0.restart(0).unwrap();
    eventually("a restart opens it", || TcpStream::connect("127.0.0.1:7000").ok());
}

/// Another node does so only once the roster has dropped those.
fn known_issue_a_door_outlives_the_nodes_on_which_its_service_was_made() {
    crate::rig::should_panic("another node opens it", || {
        let rig = start(6, ArbiterKind::Etcd);
        ok(&rig, "cordon n0 n1 n2");
        ok(&rig, "serve --name echo --detach --listen 127.0.0.1:7000 --workers 1 -- cat");
        ok(&rig, "uncordon n0 n1 n2");
        [4, 5].into_iter().for_each(|node| rig.0.kill(node));
        eventually("a copy elsewhere", || (0..3).find(|&node| has_on_disk(&rig, node)));
        rig.0.kill(3);
        soon("another node opens it", || TcpStream::connect("127.0.0.1:7000").is_ok());
    });
}

/// The next leader needs the name, which the dead one has for a lease.
fn known_issue_a_worker_that_dies_with_its_leader_is_replaced_in_time() {
    crate::rig::should_panic("its successor", || {
        let rig = start(4, ArbiterKind::Embedded);
        serve(&rig, &[1], 1);
        let service = settled(&rig, 1, 1);
        let leader = index(&service["leader"]);
        move_all(&rig, "cat", index(&service["workers"][0]["node"]), leader);
        rig.0.kill(leader);
        soon("its successor", || count_workers(&rig) == 1);
    });
}

fn status_is_not_healthy_while_it_has_no_worker_up() {
    let rig = start(3, ArbiterKind::Embedded);
    let mut serve = driftline(
        &rig,
        "serve --name echo -d --workers 1 --port 8000 --listen 127.0.0.1:0 -- sh -c",
    );
    serve.arg("[ ! -e broken ] && exec python3 -m http.server 8000").current_dir(rig.0.dir());
    rig.run(0, &mut serve).finish();
    let problems = || {
        serde_json::from_str::<Value>(&ok(&rig, "status --json")).unwrap()["problems"].to_string()
    };
    assert!(!problems().contains("~0/echo"));
    ok(&rig, "service scale echo 0");
    eventually("its worker ends", || list(&rig)[0]["workers"].get(0).is_none().then_some(()));
    assert!(!problems().contains("~0/echo"), "it is to have none");
    fs::write(rig.0.dir().join("broken"), "").unwrap();
    ok(&rig, "service scale echo 1");
    assert!(problems().contains("no worker known to be up: ~0/echo"));
}

fn nor_while_its_door_is_down_on_a_node_that_is_up() {
    let rig = start(4, ArbiterKind::Embedded);
    let door = serve(&rig, &[0], 1)[0];
    settled(&rig, 1, 1);
    rig.0.kill(0);
    let squatter = eventually("its port is free", || std::net::TcpListener::bind(door).ok());
    rig.0.restart(0).unwrap();
    let status = || ok(&rig, "status --json");
    eventually("the problem", || status().find("a door down on a node that is up: ~0/echo"));
    drop(squatter);
    eventually("its end", || (!status().contains("~0/echo")).then_some(()));
    echo(&connect(door).unwrap(), b"a").unwrap();
}

//! Under load, no client waits for over five seconds, whichever node fails in whichever way.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Instant;

use driftline_faults::{Cut, Traffic};

use super::*;

crate::tests! {
    #[timed] clients_of_servers_hear_in_time_when_the_leader_fails,
    #[timed] clients_of_servers_hear_in_time_when_a_workers_node_fails,
    #[timed] clients_hear_in_time_of_a_node_that_is_killed,
    #[timed] clients_hear_in_time_of_a_node_that_is_paused,
    #[timed] clients_hear_in_time_of_a_node_that_is_cut_off,
    #[timed] a_door_that_is_cut_off_with_another_controller_and_no_worker_resets_in_time,
}

const DEADLINE: Duration = Duration::from_secs(5);
const WORKERS: usize = 15;

/// The leader's node has a door too, and every node has workers.
enum Victim {
    Leader,
    Door,
    Workers,
}

enum Fault {
    Kill,
    Pause,
    Cut,
}

fn clients_hear_in_time_of_a_node_that_is_killed() {
    strike_each_role(&Fault::Kill);
}

fn clients_hear_in_time_of_a_node_that_is_paused() {
    strike_each_role(&Fault::Pause);
}

fn clients_hear_in_time_of_a_node_that_is_cut_off() {
    strike_each_role(&Fault::Cut);
}

fn clients_of_servers_hear_in_time_when_the_leader_fails() {
    [Fault::Kill, Fault::Pause, Fault::Cut]
        .iter()
        .for_each(|fault| strike(fault, Victim::Leader, true));
}

fn clients_of_servers_hear_in_time_when_a_workers_node_fails() {
    [Fault::Kill, Fault::Pause, Fault::Cut]
        .iter()
        .for_each(|fault| strike(fault, Victim::Workers, true));
}

fn strike_each_role(fault: &Fault) {
    [Victim::Leader, Victim::Door, Victim::Workers]
        .into_iter()
        .for_each(|role| strike(fault, role, false));
}

fn strike(fault: &Fault, role: Victim, are_servers: bool) {
    let rig = start(5, ArbiterKind::Etcd);
    let doors = match are_servers {
        true => servers::serve_python(
            &rig,
            "--listen n0=127.0.0.1:7000 --listen n1=127.0.0.1:7001 --workers 5",
        ),
        false => serve(&rig, &[0, 1], WORKERS),
    };
    let service = eventually("three copies", || {
        list(&rig).pop().filter(|it| it["copies"].as_array().unwrap().len() == 3)
    });
    let has_copy =
        |node: &usize| service["copies"].as_array().unwrap().iter().any(|it| index(it) == *node);
    let leader = index(&service["leader"]);
    let victim = [leader, 1 - leader, (2..5).find(|node| !has_copy(node)).unwrap()][role as usize];
    let is_over = &AtomicBool::new(false);
    thread::scope(|scope| {
        // A paused node's door can tell nobody anything.
        for door in (0..2).filter(|&door| door != victim || !matches!(fault, Fault::Pause)) {
            for lasts in [false, true, true, true] {
                let address = doors[door];
                scope.spawn(move || keep_asking(address, lasts, is_over, door != victim));
            }
        }
        thread::sleep(Duration::from_secs(1));
        match fault {
            Fault::Kill => rig.0.kill(victim),
            Fault::Pause => rig.0.pause(victim),
            Fault::Cut => rig
                .0
                .cut(&Cut::Apart { victims: vec![victim], one_way: false }, Traffic::All)
                .unwrap(),
        }
        thread::sleep(DEADLINE);
        is_over.store(true, Ordering::Relaxed);
    });
}

/// Each request is answered or fails in time. The last is made on a new connection, once the deadline is over.
fn keep_asking(door: SocketAddr, lasts: bool, is_over: &AtomicBool, must_end_well: bool) {
    let mut socket = None;
    loop {
        let (is_last, began) = (is_over.load(Ordering::Relaxed), Instant::now());
        let opened = socket.take().filter(|_| lasts && !is_last).map_or_else(|| connect(door), Ok);
        let result = opened.and_then(|it| {
            it.set_read_timeout(Some(2 * DEADLINE))?;
            echo(&it, b"ping").map(|()| it)
        });
        assert!(began.elapsed() < DEADLINE, "{door} took {:?} for {result:?}", began.elapsed());
        if is_last {
            return assert!(result.is_ok() || !must_end_well, "{door}: {result:?}");
        }
        socket = result.ok();
        thread::sleep(Duration::from_millis(50));
    }
}

fn a_door_that_is_cut_off_with_another_controller_and_no_worker_resets_in_time() {
    let rig = start(5, ArbiterKind::Etcd);
    let doors = serve(&rig, &[3, 4], 2);
    settled(&rig, 2, 2);
    (3..5).for_each(|node| move_all(&rig, "cat", node, 0));
    serves(doors[0]);
    rig.0.cut(&Cut::Apart { victims: vec![3, 4], one_way: false }, Traffic::All).unwrap();
    for door in [doors[0], doors[1], doors[0]] {
        let began = Instant::now();
        let failure = connect(door).and_then(|it| echo(&it, b"ping")).unwrap_err();
        assert_eq!(failure.kind(), io::ErrorKind::ConnectionReset);
        assert!(began.elapsed() < DEADLINE, "{:?}", began.elapsed());
    }
}

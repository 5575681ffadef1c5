//! A door's daemon is restarted, or its node drained, under load.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread;

use driftline_client::{Cause, Framing};
use rustix::process::{Pid, Signal, kill_process};

use super::*;
use crate::rig::{cause, pattern};

crate::tests! {
    every_daemon_is_restarted_in_turn_and_no_connection_fails,
    a_restart_keeps_a_programs_door_and_its_connections_in_and_out,
    a_drain_closes_the_door_and_waits_and_the_door_comes_back,
    a_program_opens_a_door_until_it_lets_go,
}

/// As a supervisor would: SIGTERM, and the same command once the daemon has ended.
fn restart(rig: &Rig, node: usize) {
    let pid = rig.0.node(node).pid.unwrap();
    kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::TERM).unwrap();
    eventually("the daemon ends", || {
        assert!(rig.0.crashed().is_empty());
        (!std::fs::exists(format!("/proc/{pid}")).unwrap()).then_some(())
    });
    rig.0.restart(node).unwrap();
    let log = std::fs::read_to_string(rig.0.node(node).log).unwrap();
    assert!(!log.contains("before the drain has ended"));
}

fn every_daemon_is_restarted_in_turn_and_no_connection_fails() {
    let rig = start(4, ArbiterKind::Embedded);
    // One client more than there are workers, so that some connection always waits for one.
    let doors = serve(&rig, &[0, 1], 5);
    let (is_over, rounds) = (&AtomicBool::new(false), &[(); 6].map(|()| AtomicUsize::new(0)));
    thread::scope(|scope| {
        let _end = OnDrop(|| is_over.store(true, Ordering::Relaxed));
        for (client, rounds) in rounds.iter().enumerate() {
            let door = doors[client % 2];
            scope.spawn(move || {
                let lasting = (client < 2).then(|| connect(door).unwrap());
                while !is_over.load(Ordering::Relaxed) {
                    let round = rounds.fetch_add(1, Ordering::Relaxed);
                    let bytes = &pattern(60_000)[round % 1000..][..1 + round * 7919 % 59_000];
                    match &lasting {
                        Some(socket) => echo(socket, bytes).unwrap(),
                        None => echo(&connect(door).unwrap(), bytes).unwrap(),
                    }
                    thread::sleep(Duration::from_millis(10));
                }
            });
        }
        for node in (0..4).map(Some).chain([None]) {
            for rounds in rounds {
                let before = rounds.load(Ordering::Relaxed);
                eventually("every client goes on", || {
                    (rounds.load(Ordering::Relaxed) > before + 1).then_some(())
                });
            }
            node.into_iter().for_each(|node| restart(&rig, node));
        }
    });
    settled(&rig, 5, 2);
}

fn a_restart_keeps_a_programs_door_and_its_connections_in_and_out() {
    let rig = start(3, ArbiterKind::Embedded);
    let mut server = rig.run(0, &mut crate::rig::role("behind a door"));
    let mut address = String::new();
    io::BufRead::read_line(&mut io::BufReader::new(server.0.stdout.take().unwrap()), &mut address)
        .unwrap();
    let door = address.trim().parse().unwrap();
    let inbound = connect(door).unwrap();
    echo(&inbound, b"before").unwrap();

    rig.open_door("out");
    let outside = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let caller = rig.node(1);
    let outbound = caller.dial("out", outside.local_addr().unwrap()).unwrap();
    let (mut called, _) = outside.accept().unwrap();

    restart(&rig, 0);
    echo(&inbound, b"after").unwrap();
    drop(inbound);
    serves(door);
    outbound.send(b"out").and_then(|()| outbound.close()).unwrap();
    assert_eq!(io::read_to_string(&mut called).unwrap(), "out");
}

fn a_drain_closes_the_door_and_waits_and_the_door_comes_back() {
    let rig = start(5, ArbiterKind::Embedded);
    let doors = serve(&rig, &[0, 1], 3);
    let before = settled(&rig, 3, 2);
    let open = connect(doors[0]).unwrap();
    echo(&open, b"before").unwrap();

    let mut drain = rig.run(0, &mut driftline(&rig, "drain n0"));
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
    ok(&rig, &format!("drain {}", copies.iter().map(|it| format!("n{it} ")).collect::<String>()));
    copies.into_iter().for_each(|node| rig.0.kill(node));
    assert_eq!(list(&rig)[0]["copies"].as_array().unwrap().len(), 2);
    assert_eq!(count_workers(&rig), 3);
}

fn a_program_opens_a_door_until_it_lets_go() {
    let rig = start(3, ArbiterKind::Embedded);
    let (node, any) = (rig.node(1), "127.0.0.1:0".parse().unwrap());
    let listener = node.listen("web", Framing::Bytes, 8).unwrap();
    let (address, door) = node.open_proxy_door("web", any).unwrap();
    assert_eq!(cause(node.open_door("web", address)), Cause::NameInUse);

    let mut client = connect(address).unwrap();
    client.write_all(b"hi").unwrap();
    let mut expected = driftline_node::door::proxy::header(client.local_addr().unwrap(), address);
    expected.extend(b"hi");
    let (mut accepted, mut got) = (listener.accept().unwrap(), vec![0; expected.len()]);
    accepted.read_exact(&mut got).unwrap();
    assert_eq!(got, expected);

    door.close().unwrap();
    eventually("the door closes", || connect(address).err());
    accepted.send(b"bye").and_then(|()| accepted.close()).unwrap();
    assert_eq!(io::read_to_string(client).unwrap(), "bye");
}

struct OnDrop<F: Fn()>(F);

impl<F: Fn()> Drop for OnDrop<F> {
    fn drop(&mut self) {
        self.0();
    }
}

//! A door's daemon is restarted, and no connection notices more than a wait.

use std::net::{Shutdown, TcpListener};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread;

use driftline_client::{Cause, Framing};
use driftline_faults::{Cut, Traffic};
use driftline_node::control::{Request, Response};
use rustix::process::{Pid, Signal, kill_process};

use super::*;
use crate::rig::{cause, pattern};

crate::tests! {
    every_daemon_is_restarted_in_turn_and_no_connection_fails,
    connections_in_every_state_outlast_a_restart,
    a_door_serves_while_its_daemon_waits_for_a_node_without_the_arbiter,
    a_cordon_just_after_a_restart_keeps_no_connection_out,
    a_second_sigterm_just_after_a_restart_loses_no_connection,
    a_door_that_was_taken_over_outlasts_a_restart,
    known_issue_a_dead_nodes_door_outlasts_crashes_of_the_others,
    a_daemon_that_stays_away_is_a_reset_and_a_loss,
    known_issue_that_reset_comes_within_five_seconds,
}

fn terminate(rig: &Rig, node: usize) {
    terminate_pid(rig, node, rig.0.node(node).pid.unwrap());
}

fn terminate_pid(rig: &Rig, node: usize, pid: u32) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::TERM).unwrap();
    eventually("the daemon ends", || {
        assert!(rig.0.crashed().is_empty());
        (!std::fs::exists(format!("/proc/{pid}")).unwrap()).then_some(())
    });
    let log = std::fs::read_to_string(rig.0.node(node).log).unwrap();
    assert!(!log.contains("before the drain has ended"));
}

/// As a supervisor would: SIGTERM, and the same command once the daemon has ended.
pub fn restart(rig: &Rig, node: usize) {
    terminate(rig, node);
    rig.0.restart(node).unwrap();
}

/// It comes while the new daemon opens its door.
fn a_second_sigterm_just_after_a_restart_loses_no_connection() {
    let rig = start(3, ArbiterKind::Embedded);
    let open = connect(serve(&rig, &[0], 1)[0]).unwrap();
    for _ in 0..3 {
        echo(&open, b"before").unwrap();
        let old = rig.0.node(0);
        terminate(&rig, 0);
        let starts =
            || std::fs::read_to_string(&old.log).unwrap().matches(r#"command="service""#).count();
        let before = starts();
        thread::scope(|scope| {
            // It may end before it has been seen to be ready.
            scope.spawn(|| rig.0.restart(0).ok());
            let pid =
                eventually("it starts", || rig.0.node(0).pid.filter(|&it| Some(it) != old.pid));
            while starts() == before {}
            terminate_pid(&rig, 0, pid);
        });
        rig.0.restart(0).unwrap();
        echo(&open, b"after").unwrap();
    }
}

/// Returns the door, which another node has opened.
fn kill_a_doors_own_node(rig: &Rig) -> SocketAddr {
    let printed = ok(rig, "serve --name echo --detach --listen 127.0.0.1:0 --workers 2 -- cat");
    let door = printed.trim().parse().unwrap();
    settled(rig, 2, 1);
    rig.0.kill(0);
    eventually("another node opens it", || TcpStream::connect(door).ok());
    door
}

fn a_door_that_was_taken_over_outlasts_a_restart() {
    let rig = start(5, ArbiterKind::Embedded);
    let door = kill_a_doors_own_node(&rig);
    restart(&rig, index(&settled(&rig, 2, 1)["doors"][0]["node"]));
    serves(door);
}

/// A node tries another's port only once it has heard that to be open.
fn known_issue_a_dead_nodes_door_outlasts_crashes_of_the_others() {
    crate::rig::should_panic("it opens again", || {
        let rig = start(3, ArbiterKind::Embedded);
        let door = kill_a_doors_own_node(&rig);
        rig.0.kill_all();
        (1..3).for_each(|node| rig.0.restart(node).unwrap());
        soon("it opens again", || TcpStream::connect(door).is_ok());
    });
}

/// A brief cut keeps them from their restarted node.
fn a_cordon_just_after_a_restart_keeps_no_connection_out() {
    let rig = start(3, ArbiterKind::Embedded);
    let open = connect(serve(&rig, &[0], 1)[0]).unwrap();
    echo(&open, b"before").unwrap();
    terminate(&rig, 0);
    let cuts = [1, 2].map(|other| Cut::Between { victim: 0, other, one_way: false });
    cuts.iter().for_each(|it| rig.0.cut(it, Traffic::All).unwrap());
    rig.0.restart(0).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| assert!(ok(&rig, "cordon n0").contains("cordoned")));
        thread::sleep(Duration::from_secs(1));
        cuts.iter().for_each(|it| rig.0.heal(it, Traffic::All).unwrap());
    });
    echo(&open, b"after").unwrap();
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

/// The outside reads nothing before the restart, so the daemon waits for half of its time.
fn connections_in_every_state_outlast_a_restart() {
    let rig = Rig::with("--drain-timeout 12s");
    let (node, saved) = (rig.node(1), pattern(400_000));
    let listener = node.listen("in", Framing::Bytes, 8).unwrap();
    let open = Request::OpenInboundDoor { listen: (rig.0.node(0).ip, 0).into(), name: "in".into() };
    let Response::Door { address, .. } = rig.ask(0, open) else { panic!() };
    let pair = || (connect(address).unwrap(), listener.accept().unwrap());
    let [closed, lost, half_closed, lost_meanwhile] = [(); 4].map(|()| pair());
    closed.0.shutdown(Shutdown::Write).unwrap();
    closed.1.send(&saved).and_then(|()| closed.1.close()).unwrap();
    lost.1.send(&saved).map(|()| lost.1.abort()).unwrap();
    (&half_closed.0)
        .write_all(b"question")
        .and_then(|()| half_closed.0.shutdown(Shutdown::Write))
        .unwrap();
    let unaccepted = connect(address).unwrap();

    rig.open_door("out");
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let outbound = node.dial("out", server.local_addr().unwrap()).unwrap();
    let (called, _) = server.accept().unwrap();

    terminate(&rig, 0);
    lost_meanwhile.1.send(&saved[..1000]).map(|()| lost_meanwhile.1.abort()).unwrap();
    rig.0.restart(0).unwrap();

    let read_all = |mut socket: TcpStream| {
        let mut got = Vec::new();
        let ending = socket.read_to_end(&mut got).err().map(|error| error.kind());
        assert!(saved.starts_with(&got));
        (got.len(), ending)
    };
    let reset = Some(io::ErrorKind::ConnectionReset);
    assert_eq!(read_all(closed.0), (saved.len(), None));
    assert_eq!(read_all(lost.0), (saved.len(), reset));
    assert_eq!(read_all(lost_meanwhile.0), (1000, reset));
    assert_eq!(io::read_to_string(&half_closed.1).unwrap(), "question");
    for (outside, inside) in
        [half_closed, (unaccepted, listener.accept().unwrap()), (called, outbound)]
    {
        inside.send(&saved[..9]).and_then(|()| inside.close()).unwrap();
        assert_eq!(read_all(outside), (9, None));
    }
}

fn a_door_serves_while_its_daemon_waits_for_a_node_without_the_arbiter() {
    let rig = start(4, ArbiterKind::Embedded);
    ok(&rig, "cordon n3");
    let (bystander, control) = (rig.node(3), |it| Client::connect(&rig.0.node(it).socket).unwrap());
    let pipe = bystander.pipe().unwrap();
    pipe.1.send(b"unread").unwrap();
    let mirror = control(3).inboxes(PATIENCE).unwrap()[0].mirrors[0];
    let identity = |it| control(it).info(PATIENCE).unwrap().identity;
    let node = (0..3).find(|&it| identity(it).id == mirror).unwrap();
    let (door, pid) = (serve(&rig, &[node], 2)[0], rig.0.node(node).pid.unwrap());
    let lasting = connect(door).unwrap();
    let words = std::fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap();
    let arbiter = words.split(['\0', '=']).skip_while(|&it| it != "--arbiter").nth(1).unwrap();
    let (arbiter, cut_off) = (arbiter.parse::<SocketAddr>().unwrap(), rig.0.node(3).ip);
    crate::networks::drop_all(&format!("ip daddr {cut_off} tcp sport {}", arbiter.port()));

    kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::TERM).unwrap();
    eventually("it drains", || identity(node).duty.is_leaving().then_some(()));
    for _ in 0..50 {
        echo(&lasting, b"still here").expect("the door stands still");
        thread::sleep(Duration::from_millis(100));
    }
    serves(door);
}

fn a_daemon_that_stays_away_is_a_reset_and_a_loss() {
    time_until_the_reset();
}

/// The socket waits for a daemon that never comes.
fn known_issue_that_reset_comes_within_five_seconds() {
    crate::rig::should_panic("it was late", || {
        assert!(time_until_the_reset().as_secs() < 5, "it was late");
    });
}

fn time_until_the_reset() -> Duration {
    let rig = Rig::start();
    rig.open_door("out");
    let (node, server) = (rig.node(1), TcpListener::bind("127.0.0.1:0").unwrap());
    let inside = node.dial("out", server.local_addr().unwrap()).unwrap();
    let (mut outside, _) = server.accept().unwrap();
    let began = std::time::Instant::now();
    terminate(&rig, 0);
    assert_eq!(outside.read(&mut [0]).unwrap_err().kind(), io::ErrorKind::ConnectionReset);
    let time = began.elapsed();
    assert_eq!(cause(inside.receive(1)), Cause::WriterLost);
    time
}

struct OnDrop<F: Fn()>(F);

impl<F: Fn()> Drop for OnDrop<F> {
    fn drop(&mut self) {
        self.0();
    }
}

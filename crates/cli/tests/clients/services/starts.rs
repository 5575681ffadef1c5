//! Faults that meet a service as it is made, or as it comes back from its disks.

use std::net::Shutdown;
use std::os::unix::net::{UnixListener, UnixStream};
use std::process::Stdio;
use std::sync::mpsc;
use std::thread;
use std::time::Instant;

use rustix::process::Signal;

use super::*;

crate::tests! {
    #[timed] a_slow_answer_of_the_arbiter_keeps_no_copy_from_its_leader,
    one_whose_node_crashes_as_it_is_made_is_named,
    or_is_removed_if_the_machine_has_another_node,
}

/// A leader starts no worker before a second copy has reported.
fn a_slow_answer_of_the_arbiter_keeps_no_copy_from_its_leader() {
    let rig = start(5, ArbiterKind::Etcd);
    serve(&rig, &[3, 4], 1);
    let follower = if index(&settled(&rig, 1, 2)["leader"]) == 3 { 4 } else { 3 };
    rig.0.kill(follower);
    settled(&rig, 1, 1);
    thread::scope(|scope| {
        let restart = scope.spawn(|| rig.0.restart(follower).unwrap());
        let stutter = || {
            rig.signal_arbiter(Signal::STOP);
            thread::sleep(Duration::from_millis(200));
            rig.signal_arbiter(Signal::CONT);
            thread::sleep(Duration::from_millis(50));
        };
        while !restart.is_finished() {
            stutter();
        }
        stutter();
    });
    let healed = Instant::now();
    let has_reported = || list(&rig)[0]["doors"][follower - 3]["state"] == "open";
    eventually("its report", || has_reported().then_some(()));
    assert!(healed.elapsed() < Duration::from_secs(2), "it took {:?}", healed.elapsed());
}

fn one_whose_node_crashes_as_it_is_made_is_named() {
    let rig = start(4, ArbiterKind::Embedded);
    let said = serve_through_a_crash(&rig, &[]);
    rig.0.restart(0).unwrap();
    let name = eventually("its return", || list(&rig).pop())["name"].as_str().unwrap().to_owned();
    assert!(said.contains(&format!("`driftline service remove {name}` ends it")), "{said}");
}

fn or_is_removed_if_the_machine_has_another_node() {
    let rig = start(4, ArbiterKind::Embedded);
    let said = serve_through_a_crash(&rig, &[1]);
    assert!(!said.contains("may go on"), "{said}");
    rig.0.restart(0).unwrap();
    eventually("its end", || list(&rig).is_empty().then_some(()));
}

/// Kills n0 once it has saved a service, of which the command has had no word. Returns what the command says.
fn serve_through_a_crash(rig: &Rig, neighbours: &[usize]) -> String {
    let machine = rig.machine_with_only(0);
    let socket = |node| ClusterDir::new(machine.path()).socket(&format!("n{node}"));
    for &node in neighbours {
        std::os::unix::fs::symlink(rig.0.node(node).socket, socket(node)).unwrap();
    }
    let (relayed, real) = (driftline_local::socket_beside(&socket(0)), rig.socket(0));
    std::fs::remove_file(&relayed).unwrap();
    let (relay, (launched, launch)) = (UnixListener::bind(relayed).unwrap(), mpsc::channel());
    thread::spawn(move || {
        let relay_one = |it| relay_until_a_launch(it, UnixStream::connect(&real).unwrap());
        launched.send(relay.incoming().flatten().find_map(relay_one))
    });
    let mut serve = driftline(rig, "serve --detach --listen n0=127.0.0.1:7000 -- cat");
    let serve = serve.env("DRIFTLINE_DIR", machine.path()).stderr(Stdio::piped()).spawn().unwrap();
    let command = launch.recv().unwrap().unwrap();
    let saved = ClusterDir::new(rig.0.dir()).state("n0").join("services");
    eventually("it is saved", || {
        let mut files = std::fs::read_dir(&saved).ok()?.flatten();
        files.find(|it| it.path().extension().is_some_and(|it| it == "msgpack"))
    });
    rig.0.kill(0);
    command.shutdown(Shutdown::Both).unwrap();
    let output = serve.wait_with_output().unwrap();
    assert!(!output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

/// The node gets none of the command's later calls.
fn relay_until_a_launch(mut command: UnixStream, mut node: UnixStream) -> Option<UnixStream> {
    let (mut from, mut to) = (node.try_clone().unwrap(), command.try_clone().unwrap());
    thread::spawn(move || io::copy(&mut from, &mut to));
    let (mut bytes, mark) = (vec![0; 1 << 20], b"service cat-");
    loop {
        let count = command.read(&mut bytes).ok().filter(|&it| it > 0)?;
        node.write_all(&bytes[..count]).unwrap();
        if bytes[..count].windows(mark.len()).any(|it| it == mark) {
            return Some(command);
        }
    }
}

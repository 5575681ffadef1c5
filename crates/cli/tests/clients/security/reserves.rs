//! Many users take all that they can, and there is still room for one more, and for administrators.

use std::io::Write;
use std::iter::from_fn;

use driftline_client::{DATA_BYTES_MAX, Direction};

use super::*;
use crate::rig::pattern;

crate::tests! {
    clients,
    control_connections,
    streams,
    memory,
}

fn crowd(count: u32) -> impl Iterator<Item = User> {
    (63_000..63_000 + count).map(|uid| User { uid, group: BOB.group })
}

fn clients() {
    let rig = Rig::with(USERS);
    let fill = |user: User| {
        user.does(|| from_fn(|| Node::connect_at(rig.socket(0)).ok()).collect::<Vec<_>>())
    };
    let held: Vec<_> = crowd(12).map(fill).collect();
    assert_eq!(held[0].len(), 128);
    let ann = ANN.node(&rig, 0);
    Relay::start_on(&ann, &relay(&rig), None).passes_a_record();

    // Enough users can use up the floors too, but not the administrators' reserve.
    let _more: Vec<_> = crowd(200).map(fill).collect();
    assert!(fill(ADMIN).len() >= 100);
}

fn control_connections() {
    let rig = Rig::with(USERS);
    let fill = |user: User| {
        let connect = || {
            let mut client = Client::connect(&rig.0.node(0).socket).unwrap();
            client.info(PATIENCE).is_ok().then_some(client)
        };
        user.does(|| from_fn(connect).collect::<Vec<_>>())
    };
    let held: Vec<_> = crowd(20).map(fill).collect();
    assert_eq!(held[0].len(), 64);
    ANN.control(&rig, 0).info(PATIENCE).unwrap();
    ADMIN.control(&rig, 0).info(PATIENCE).unwrap();
}

fn streams() {
    let rig = Rig::with(&format!("{USERS} --quota-streams 16000"));
    let fill = |user: User| {
        let node = user.node(&rig, 0);
        (from_fn(|| node.pipe().ok()).collect::<Vec<_>>(), node)
    };
    let _held: Vec<_> = thread::scope(|scope| {
        let all: Vec<_> = crowd(7).map(|user| scope.spawn(move || fill(user))).collect();
        all.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    for user in [ANN, ADMIN] {
        let node = user.node(&rig, 0);
        assert_eq!(from_fn(|| node.pipe().ok()).take(100).collect::<Vec<_>>().len(), 100);
    }
}

/// Each writes to FIFOs on n0, and reads only the one byte that lets a write in.
fn memory() {
    let rig = Rig::with(&format!("{USERS} --budget 64MiB --quota-memory 32MiB"));
    let (data, patience) = (vec![1; 2 << 20], Some(Duration::from_millis(100)));
    let hoard = |user: User| {
        let (here, there) = (user.node(&rig, 0), user.node(&rig, 1));
        let fifo = |index: u32| {
            let mut from = here.open_fifo(&index.to_string(), Direction::Read).unwrap();
            let mut to = there.open_fifo(&index.to_string(), Direction::Write).unwrap();
            from.set_read_timeout(patience);
            to.set_write_timeout(patience);
            thread::scope(|scope| {
                scope.spawn(|| from.receive(1));
                to.write_all(&data).ok();
            });
            to.abort();
            from
        };
        ((0..20).map(fifo).collect::<Vec<_>>(), here)
    };
    let _held: Vec<_> = crowd(3).map(hoard).collect();
    let held = ROOT.control(&rig, 0).usage(PATIENCE).unwrap().core.buffered_bytes;
    assert!((32 << 20..56 << 20).contains(&held), "n0 holds {held} bytes");

    // On a full node this write would wait for a reader, and the move would be refused.
    for user in [ANN, ADMIN] {
        let node = user.node(&rig, 0);
        let ((from, to), all) = (node.pipe().unwrap(), pattern(DATA_BYTES_MAX / 8));
        to.send(&all).unwrap();
        assert!(from.receive(all.len()).unwrap().unwrap().data == all);
        let elsewhere = user.node(&rig, 2);
        let relay = Relay::start_on(&elsewhere, &relay(&rig), None);
        relay.passes_a_record();
        rig.move_around(relay.id, 1);
    }
}

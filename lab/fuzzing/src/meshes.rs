//! The mesh's datagrams: their decoder, and live meshes to which they come damaged, late and twice.

use std::sync::Arc;
use std::time::Duration;

use driftline_mesh::{Carriage, DEADLINE, Datagram, Member, Mesh, NodeId, Roster, Time};

use crate::choices::Choices;

/// Enough for witnesses to gossip.
const NODES: usize = 12;
const ROUNDS_MAX: usize = 24;
/// Far more than honest meshes pass on in one round, and a sign of datagrams that go in circles.
const DATAGRAMS_MAX: usize = 10_000;

pub fn mesh(bytes: &[u8]) {
    _ = decode(bytes);
    let choices = &mut Choices(bytes);
    let mut now = Time(0);
    let mut meshes: Vec<_> =
        (0..NODES).map(|it| Mesh::new(now, id(it), roster(NODES), DEADLINE)).collect();
    for _ in 0..ROUNDS_MAX {
        if choices.0.is_empty() {
            return;
        }
        now = now + Duration::from_millis(choices.one_of(&[170, 50, 500, 2_000]));
        let (mesh, peer) = (&mut meshes[choices.below(NODES)], id(choices.below(NODES + 1)));
        match choices.below(6) {
            0 => mesh.watch(now, peer),
            1 => mesh.use_link(now, peer),
            2 => mesh.release(now, peer),
            3 => mesh.on_superseded(now, peer),
            4 => mesh.set_roster(now, roster(choices.below(NODES + 1))),
            _ => {}
        }
        meshes.iter_mut().for_each(|mesh| mesh.on_time(now));
        exchange(now, &mut meshes, choices);
        meshes.iter_mut().for_each(|mesh| while mesh.poll_order().is_some() {});
    }
}

/// Delivers every datagram, and tampers with those of one node.
fn exchange(now: Time, meshes: &mut [Mesh], choices: &mut Choices<'_>) {
    let liar = choices.below(NODES);
    for _ in 0..DATAGRAMS_MAX {
        let next = (0..NODES).find_map(|from| Some((from, meshes[from].poll_datagram()?)));
        let Some((from, (to, datagram))) = next else { return };
        let mut bytes = Vec::new();
        datagram.encode(&mut bytes);
        match if from == liar { choices.below(4) } else { 0 } {
            0 => {}
            1 => bytes = choices.bytes().to_vec(),
            _ => {
                let at = choices.below(bytes.len());
                bytes.splice(at..=at, choices.bytes().iter().copied());
            }
        }
        if let (Some(mesh), Some(datagram)) = (meshes.get_mut(to.0 as usize), decode(&bytes)) {
            if from == liar && choices.flag() {
                mesh.on_carried(now, id(from), datagram.clone());
            }
            mesh.on_datagram(now, now, id(from), datagram, Carriage::Udp);
        }
    }
    panic!("the datagrams never end");
}

/// What decodes must survive being sent on.
fn decode(bytes: &[u8]) -> Option<Datagram> {
    let (datagram, mut again) = (Datagram::decode(bytes).ok()?, Vec::new());
    datagram.encode(&mut again);
    assert_eq!(Datagram::decode(&again).as_ref(), Ok(&datagram));
    Some(datagram)
}

fn roster(nodes: usize) -> Arc<Roster> {
    let member = |it| Member { id: id(it), zone: it as u32 % 3, draining: it == 0 };
    Arc::new(Roster::new((0..nodes).map(member)))
}

fn id(node: usize) -> NodeId {
    NodeId(node as u64)
}

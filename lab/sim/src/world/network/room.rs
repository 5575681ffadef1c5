//! The daemon's room for huge frames, as each host's link layer drives it. Only channels have bytes to count.

use driftline_core::WRITE_BYTES_MAX;
use driftline_transport::ROOM_INSPECTION_GAP;

use super::connection::Connection;
use super::heart::{host_of, id, time};
use super::stream::Progress;
use super::wire::Item;
use super::{Network, Payload, Step};
use crate::time::Micros;
use crate::world::env::{Env, HostId, Life};

impl<F: Payload> Network<F> {
    /// Something has come to one side of a channel that concerns a room.
    pub(super) fn on_progress(
        &mut self,
        env: &mut Env,
        channel: usize,
        side: usize,
        progress: Progress,
    ) {
        let Connection { hosts, .. } = self.connections[channel];
        let (host, peer) = (hosts[side], hosts[1 - side]);
        let (room, now, node) = (&mut self.ports[host].room, time(env, host), id(env, peer));
        match progress {
            Progress::Begun { lane, bytes, is_urgent } => {
                room.on_begun(now, node, lane, bytes.min(WRITE_BYTES_MAX), is_urgent)
            }
            Progress::Stopped { lane, bytes } => room.on_stopped(now, node, lane, bytes),
            Progress::Whole { lane } => room.on_whole(node, lane),
            Progress::Go { lane } => {
                self.connections[channel].stream(side).on_go(lane);
                return self.offer(env, channel, side);
            }
        }
        self.give_room(env, host);
    }

    pub(super) fn give_room(&mut self, env: &mut Env, host: HostId) {
        while let Some((peer, lane)) = self.ports[host].room.give() {
            let open = self.links.get(&(host, host_of(env, peer))).and_then(|link| link.open);
            open.into_iter().for_each(|open| self.push(env, open, host, Item::Go(lane)));
        }
        let port = &mut self.ports[host];
        if port.room.needs_inspection() && !std::mem::replace(&mut port.is_room_inspected, true) {
            env.plan(env.now + ROOM_INSPECTION_GAP.as_micros() as Micros, Step::InspectRoom(host));
        }
    }

    /// Returns the host, if its mesh may have orders.
    pub(super) fn inspect_room(&mut self, env: &mut Env, host: HostId) -> Option<HostId> {
        self.ports[host].is_room_inspected = false;
        let is_up = env.hosts[host].life == Life::Up;
        if is_up {
            self.ports[host].room.inspect();
            let peers = self.hearts[host].mesh.peers();
            let suspects = Vec::from_iter(peers.filter(|it| it.suspected).map(|it| it.peer));
            while let Some(peer) = self.ports[host].room.preempt(|it| suspects.contains(&it)) {
                let open = self.links[&(host, host_of(env, peer))].open;
                let open = open.expect("only an open link has room");
                self.reset(env, open, self.connections[open].side_of(host));
            }
        }
        if env.is_alive(host) {
            self.give_room(env, host);
        }
        is_up.then_some(host)
    }
}

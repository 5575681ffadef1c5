//! Cases that depend on which single datagram is lost. The simulator's scenarios have all the others.

use std::sync::Arc;
use std::time::Duration;

use crate::datagram::{Ages, Body, Hops, Path};
use crate::limits::{CHANNEL_MEMORY, DEADLINE, LAST_CALL};
use crate::*;

const PEER: NodeId = NodeId(1);

/// A newcomer has watched `PEER` for a while when `witness` reports it long silent. Returns how long
/// the newcomer then takes to give it up, if nothing more is heard. Unless `is_readable`, the witness's
/// ages are by a roster that the newcomer never had.
fn lost_after_obituary_from(witness: NodeId, is_readable: bool) -> Duration {
    let members = (0..3).map(|id| Member { id: NodeId(id), zone: 0, draining: false });
    let mut now = Time(100_000_000);
    let mut mesh = Mesh::new(now, NodeId(0), Arc::new(Roster::new(members)), true);
    mesh.watch(now, PEER);
    let told = now + 2 * LAST_CALL;
    loop {
        now = now + Duration::from_millis(10);
        if now == told {
            if !is_readable {
                let ages = Ages { roster: 0, runs: Vec::new() };
                mesh.on_datagram(
                    now,
                    witness,
                    Datagram(Body::Evidence { stamp: now, echo: now, ages }),
                );
            }
            let obituaries = Body::Obituaries { echo: now, ages: vec![(PEER, u8::MAX)] };
            mesh.on_datagram(now, witness, Datagram(obituaries));
            mesh.probe(now, PEER);
        }
        mesh.on_time(now);
        let mut orders = std::iter::from_fn(|| mesh.poll_order());
        if orders.any(|it| matches!(it, Order::Close { event: Some(PeerEvent::Lost), .. })) {
            return now.since(told);
        }
    }
}

/// The witness may have been out of touch itself.
#[test]
fn a_peer_that_is_found_to_have_been_silent_gets_a_last_call() {
    for is_readable in [true, false] {
        let took = lost_after_obituary_from(NodeId(2), is_readable);
        assert!((LAST_CALL..2 * LAST_CALL).contains(&took), "{took:?}");
    }
}

/// A witness keeps no proof of itself, and the answer that would have proved it can be lost.
#[test]
fn a_witness_is_not_given_up_on_its_own_obituary() {
    let took = lost_after_obituary_from(PEER, true);
    assert!(took >= DEADLINE, "{took:?}");
}

/// Runs a mesh that has frames for `PEER`, whose heartbeat thread answers every probe and is never
/// behind. `each` is called every 10 ms. Returns when the peer was given up, if it was within a minute.
fn given_up_alive(uses_channels: bool, each: impl Fn(&mut Mesh, Time)) -> Option<Time> {
    let members = (0..2).map(|id| Member { id: NodeId(id), zone: 0, draining: false });
    let mut mesh = Mesh::new(Time(0), NodeId(0), Arc::new(Roster::new(members)), uses_channels);
    mesh.use_link(Time(0), PEER);
    (0..6_000).map(|step| Time(step * 10_000)).find(|&now| {
        each(&mut mesh, now);
        mesh.on_time(now);
        while let Some((_, Datagram(body))) = mesh.poll_datagram() {
            if let Body::Probe { path, stamp, epoch } = body {
                let answer = Body::Answer { path, echo: stamp, epoch, lagging: false };
                mesh.on_datagram(now, PEER, Datagram(answer));
            }
        }
        let mut orders = std::iter::from_fn(|| mesh.poll_order());
        orders.any(|it| matches!(it, Order::Close { event: Some(PeerEvent::Lost), .. }))
    })
}

/// A starved loop may come to a channel's timer many seconds after it was due.
#[test]
fn a_stall_that_is_reported_late_has_most_of_its_deadline_left() {
    let (since, reported) = (Time(1_000_000), Time(20_000_000));
    let lost = given_up_alive(true, |mesh, now| {
        if now == reported {
            let (round_trip, shortest_round_trip, is_congested) = Default::default();
            let stall = Stall { since, round_trip, shortest_round_trip, is_congested };
            mesh.on_link_stalled(now, PEER, Epoch::default(), stall);
        }
    });
    let took = lost.expect("the channel never flows").since(reported);
    assert!((DEADLINE - 2 * STALL..DEADLINE).contains(&took), "{took:?}");
}

#[test]
fn the_moments_when_a_starved_loop_has_caught_up_do_not_add_up_to_a_loss() {
    let sawtooth = |now: Time| Duration::from_micros(now.0.unsigned_abs() % 800_000);
    assert_eq!(given_up_alive(false, |mesh, now| mesh.set_lag(sawtooth(now))), None);
    assert!(given_up_alive(false, |_, _| {}).is_some(), "the dial never succeeds");
}

/// No datagram ever comes, so the heartbeats are lost too. The channels report congestion until `until`.
fn given_up_in_congestion(until: Time) -> Duration {
    let members = (0..9).map(|id| Member { id: NodeId(id), zone: 0, draining: false });
    let mut mesh = Mesh::new(Time(0), NodeId(0), Arc::new(Roster::new(members)), true);
    mesh.watch(Time(0), PEER);
    let lost = (0..6_000).map(|step| Time(step * 10_000)).find(|&now| {
        if now < until {
            mesh.on_congestion(now);
        }
        mesh.on_time(now);
        let mut orders = std::iter::from_fn(|| mesh.poll_order());
        orders.any(|it| matches!(it, Order::Close { event: Some(PeerEvent::Lost), .. }))
    });
    lost.expect("a silent peer is lost in the end").since(Time(0))
}

#[test]
fn silence_loses_no_peer_during_a_lasting_congestion_or_soon_after() {
    let lasting = Duration::from_secs(20);
    let took = given_up_in_congestion(Time(0) + lasting) - lasting;
    assert!((CHANNEL_MEMORY..CHANNEL_MEMORY + DEADLINE).contains(&took), "{took:?}");
    // The losses of a break that has healed are reported once, and put no verdict off.
    assert!(given_up_in_congestion(Time(1)) < DEADLINE + LAST_CALL);
}

/// The newcomer may have no living witness, and be about to take over this node's ends.
#[test]
fn a_newcomer_that_probes_is_told_of_the_dead() {
    let roster = |count| {
        let members = (0..count).map(|id| Member { id: NodeId(id), zone: 0, draining: false });
        Arc::new(Roster::new(members))
    };
    let (start, newcomer) = (Time(100_000_000), NodeId(2));
    let mut mesh = Mesh::new(start, NodeId(0), roster(2), true);
    let now = start + DEADLINE / 2;
    mesh.set_roster(now, roster(3));
    let path = Path { origin: newcomer, hops: Hops::None, target: NodeId(0) };
    let probe = Body::Probe { path, stamp: now, epoch: Epoch::default() };
    mesh.on_datagram(now, newcomer, Datagram(probe));
    assert!(std::iter::from_fn(|| mesh.poll_datagram()).any(|(to, Datagram(body))| {
        to == newcomer && matches!(body, Body::Obituaries { ages, .. } if ages[0].0 == PEER)
    }));
}

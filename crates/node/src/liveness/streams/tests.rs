//! Two heartbeat threads' streams, with the test in place of their main loops.

use std::io::Write;
use std::net::TcpListener;
use std::time::Instant;

use driftline_mesh::Datagram;

use super::*;
use crate::liveness::keys::tests::{news_of_a_reset, nodes};

const NOW: Time = Time(0);

struct Side {
    keys: Keys,
    streams: Streams,
    listener: TcpListener,
    heard: Vec<(NodeId, Carriage, Datagram)>,
}

impl Side {
    fn all() -> [Self; 3] {
        nodes().map(|keys| {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let streams = Streams::new([127, 0, 0, 1].into());
            Self { keys, streams, listener, heard: Vec::new() }
        })
    }

    fn address(&self) -> SocketAddr {
        self.listener.local_addr().unwrap()
    }

    fn seal_for(&mut self, other: &Self) -> Vec<u8> {
        self.keys.seal_for_tcp(other.keys.me, &news_of_a_reset()).unwrap().1
    }

    fn accept(&mut self) {
        let (socket, _) = self.listener.accept().unwrap();
        socket.set_nonblocking(true).unwrap();
        self.streams.adopt(NOW, TcpStream::from_std(socket));
    }

    fn serve(&mut self, now: Time) -> usize {
        self.streams.serve(now, &mut self.keys, |from, carriage, body| {
            self.heard.push((from, carriage, Datagram::decode(body).unwrap()));
        })
    }
}

#[track_caller]
fn serve_until(a: &mut Side, b: &mut Side, is_done: impl Fn(&Side, &Side) -> bool) {
    let began = Instant::now();
    while !is_done(a, b) {
        assert!(began.elapsed().as_secs() < 30, "it never happened");
        a.serve(NOW);
        b.serve(NOW);
    }
}

/// Knocks at `b`, which sends it back.
fn there_and_back(a: &mut Side, b: &mut Side, is_kept: bool, is_new: bool, is_padded: bool) {
    let (there, back, count) = (a.seal_for(b), b.seal_for(a), a.heard.len());
    a.streams.knock(NOW, b.address(), is_kept, Knock { to: b.keys.me, is_padded, sealed: &there });
    if is_new {
        b.accept();
    }
    serve_until(a, b, |_, b| b.heard.len() > count);
    b.streams.knock_back(is_kept, Knock { to: a.keys.me, is_padded, sealed: &back });
    serve_until(a, b, |a, _| a.heard.len() > count);
    assert_eq!(b.heard[count].1, Carriage::Knock { is_kept });
    assert_eq!(a.heard[count].1, Carriage::KnockBack { is_kept });
}

#[test]
fn a_knock_is_heard_once_and_leaves_nothing_open() {
    for is_padded in [false, true] {
        let [mut a, mut b, _] = Side::all();
        let is_closed = |a: &Side, b: &Side| a.streams.all.is_empty() && b.streams.all.is_empty();
        there_and_back(&mut a, &mut b, false, true, is_padded);
        serve_until(&mut a, &mut b, is_closed);

        let sealed = a.seal_for(&b);
        for count in [2, 1] {
            a.streams.knock(
                NOW,
                b.address(),
                false,
                Knock { to: b.keys.me, is_padded, sealed: &sealed },
            );
            b.accept();
            // The first awaits its way back, and the replay is dropped.
            serve_until(&mut a, &mut b, |a, b| {
                b.heard.len() == 2 && (count == 2 || a.streams.all.len() == count)
            });
        }
        a.serve(NOW + LIFELINE_IDLE);
        serve_until(&mut a, &mut b, is_closed);
        assert_eq!(b.heard.len(), 2);
    }
}

#[test]
fn routine_knocks_share_one_connection_until_it_is_idle() {
    let [mut a, mut b, _] = Side::all();
    (0..10).for_each(|turn| there_and_back(&mut a, &mut b, true, turn == 0, true));
    assert_eq!([a.streams.all.len(), b.streams.all.len()], [1, 1]);
    b.serve(NOW + LIFELINE_IDLE);
    serve_until(&mut a, &mut b, |a, b| a.streams.all.is_empty() && b.streams.all.is_empty());
}

#[test]
fn a_lifeline_carries_both_ways_until_it_is_idle() {
    let [mut a, mut b, _] = Side::all();
    a.streams.dial_lifeline(NOW, b.keys.me, b.address());
    b.accept();
    let (there, back) = (a.seal_for(&b), b.seal_for(&a));
    a.streams.send(b.keys.me, &there);
    serve_until(&mut a, &mut b, |_, b| !b.heard.is_empty());
    b.streams.send(a.keys.me, &back);
    serve_until(&mut a, &mut b, |a, _| !a.heard.is_empty());
    assert_eq!(a.heard, [(b.keys.me, Carriage::Lifeline { and_udp: false }, news_of_a_reset())]);

    b.serve(NOW + LIFELINE_IDLE);
    assert!(!b.streams.has_lifeline(a.keys.me));
}

#[test]
fn a_caller_without_a_genuine_datagram_is_dropped_unheard() {
    let [mut a, mut b, c] = Side::all();
    let record = |sealed: &[u8]| {
        let mut bytes = Vec::new();
        put_record(&mut bytes, sealed);
        bytes
    };
    let (for_another, endless) = (record(&a.seal_for(&c)), vec![0; CREDIT_BYTES]);
    for bytes in [for_another, record(&[7; 60]), vec![0xff; 2], endless] {
        let mut caller = std::net::TcpStream::connect(b.address()).unwrap();
        b.accept();
        std::thread::scope(|scope| {
            scope.spawn(|| caller.write_all(&[&[MARK, LIFELINE], &bytes[..]].concat()).ok());
            serve_until(&mut a, &mut b, |_, b| b.streams.all.is_empty());
        });
    }
    assert_eq!(b.heard, []);
}

#[test]
fn a_caller_that_sends_a_byte_at_a_time_counts_as_traffic() {
    let [_, mut b, _] = Side::all();
    let mut caller = std::net::TcpStream::connect(b.address()).unwrap();
    b.accept();
    for byte in [MARK, LIFELINE, 0, 0] {
        caller.write_all(&[byte]).unwrap();
        poll(&mut Vec::from_iter(b.streams.sources()), None).unwrap();
        assert_eq!([b.serve(NOW), b.serve(NOW)], [1, 0]);
    }
}

#[test]
fn a_crowd_of_callers_is_bounded_and_pushes_no_knock_out_unread() {
    let [mut a, mut b, _] = Side::all();
    let mut bytes = vec![MARK, KNOCK];
    put_record(&mut bytes, &a.seal_for(&b));
    let mut knock = std::net::TcpStream::connect(b.address()).unwrap();
    knock.write_all(&bytes).unwrap();
    b.accept();
    poll(&mut Vec::from_iter(b.streams.sources()), None).unwrap();
    // One connection under many descriptors stands for the crowd.
    let silent = std::net::TcpStream::connect(b.address()).unwrap();
    for _ in 0..UNPROVEN_MAX + 2 {
        b.streams.adopt(NOW, TcpStream::from_std(silent.try_clone().unwrap()));
    }
    b.serve(NOW);
    assert_eq!((b.heard.len(), b.streams.all.len()), (1, UNPROVEN_MAX));
}

#[test]
fn in_a_large_cluster_dials_wait_for_a_machine_to_answer_the_earlier_ones() {
    let [mut a, b, _] = Side::all();
    a.streams.limit.members = 2_000;
    let dial_ten = |a: &mut Side| {
        (0..10).for_each(|_| a.streams.dial_lifeline(NOW, b.keys.me, b.address()));
        a.streams.all.len()
    };
    assert_eq!(dial_ten(&mut a), 10);
    // No answer is seen until the streams are served.
    std::thread::sleep(crate::dial_limit::PATIENCE);
    assert_eq!(dial_ten(&mut a), 12);
    let _accepted = b.listener.accept().unwrap();
    a.serve(NOW);
    assert_eq!(dial_ten(&mut a), 22);
}

//! Every kind of stream and every operation, with nothing going wrong.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpListener;
use std::thread;
use std::time::Duration;

use driftline_client::{
    Cause, DATA_BYTES_MAX, Direction, Framing, Interest, Listener, Node, Stream,
};

use crate::rig::{Rig, cause, pattern};

crate::tests! {
    writes_of_every_size_cross_nodes_whole,
    many_threads_share_one_connection,
    writes_ahead_keep_their_order_when_the_node_is_short_of_room,
    messages_keep_their_bounds,
    endpoints_can_be_passed_and_duplicated,
    each_byte_of_a_fifo_goes_to_one_reader,
    calls_that_run_out_of_time_have_no_effect,
    a_write_runs_out_of_time_behind_writes_ahead,
    a_half_close_wakes_a_blocked_writer,
    one_wait_covers_many_endpoints,
    mistakes_get_the_errors_of_posix,
    a_door_leads_to_a_tcp_server,
}

const MOMENT: Option<Duration> = Some(Duration::from_millis(20));

fn rest(mut stream: &Stream) -> Vec<u8> {
    let mut all = Vec::new();
    stream.read_to_end(&mut all).unwrap();
    all
}

fn writes_of_every_size_cross_nodes_whole() {
    let rig = Rig::start();
    let [(_, mut near), (_, mut far)] = rig.connected(0, 1, Framing::Bytes);
    let sizes = [1, 64, 4096, 16 << 10, (16 << 10) + 1, 32 << 10, 1 << 20, DATA_BYTES_MAX, 9 << 20];
    let writer = thread::spawn(move || {
        sizes.iter().for_each(|&size| near.write_all(&pattern(size)).unwrap());
        near.half_close(Direction::Write).unwrap();
        assert_eq!(rest(&near), b"thanks");
    });
    for size in sizes {
        let mut buffer = vec![0; size];
        far.read_exact(&mut buffer).unwrap();
        assert!(buffer == pattern(size), "{size}");
    }
    assert_eq!(rest(&far), b"");
    far.write_all(b"thanks").unwrap();
    far.close().unwrap();
    writer.join().unwrap();
}

fn many_threads_share_one_connection() {
    let rig = Rig::start();
    let (node, all) = (rig.node(0), &pattern(12 << 20));
    thread::scope(|scope| {
        for size in [1000, 30_000, 100_000, 1 << 20, 3 << 20, 4 << 20] {
            let (from, to) = node.pipe().unwrap();
            scope.spawn(move || all.chunks(size).for_each(|chunk| to.send(chunk).unwrap()));
            scope.spawn(move || assert!(rest(&from) == *all));
        }
    });
}

fn writes_ahead_keep_their_order_when_the_node_is_short_of_room() {
    let rig = Rig::start();
    let (node, all) = (rig.node(0), &pattern(DATA_BYTES_MAX));
    let stall = |number: usize, bytes: usize| {
        let unread = node.open_fifo(&format!("unread {number}"), Direction::Write).unwrap();
        unread.write_ahead(all[..bytes].to_vec()).unwrap();
        unread
    };
    let mut stalled: Vec<_> = (0..15).map(|number| stall(number, DATA_BYTES_MAX)).collect();
    let (_from, mut probe) = node.pipe().unwrap();
    probe.set_write_timeout(MOMENT);
    assert_eq!(cause(probe.send(all)), Cause::Overloaded);
    // This leaves room for a few chained writes, so each stream has some taken and some refused.
    stalled.drain(7..).for_each(Stream::abort);
    stalled.push(stall(15, DATA_BYTES_MAX - 200_000));
    thread::scope(|scope| {
        for size in [5_000, 30_000, 64 << 10, 300_000] {
            let (from, to) = node.pipe().unwrap();
            scope.spawn(move || {
                all.chunks(size).for_each(|it| to.write_ahead(it.to_vec()).unwrap())
            });
            scope.spawn(move || assert!(rest(&from) == *all));
        }
    });
    stalled.into_iter().for_each(Stream::abort);
}

fn messages_keep_their_bounds() {
    let rig = Rig::start();
    let inbox = rig.node(0).bind_datagram("inbox").unwrap();
    let sender = rig.node(1).connect_to("inbox", None).unwrap();
    let messages: [&[u8]; 4] = [b"one", b"", &pattern(100_000), b"too long"];
    messages.iter().for_each(|message| sender.send(message).unwrap());
    for message in &messages[..3] {
        assert_eq!(inbox.receive(1).unwrap().unwrap().data, message);
    }
    let mut buffer = [0; 5];
    assert_eq!(((&inbox).read(&mut buffer).unwrap(), &buffer), (5, b"too l"));
    assert_eq!(inbox.receive(1).unwrap().unwrap().data, "ong");
}

fn endpoints_can_be_passed_and_duplicated() {
    let rig = Rig::start();
    let [(node, near), (_, far)] = rig.connected(0, 1, Framing::Messages);
    let (from, to) = node.pipe().unwrap();
    let listener = node.listen("passed", Framing::Bytes, 1).unwrap();
    near.send_with(b"take these", &[to.as_ref(), listener.as_ref()]).unwrap();
    drop((to, listener));
    let [to, listener] = far.receive(1).unwrap().unwrap().passed.try_into().unwrap();
    let (to, listener) = (Stream::from(to), Listener::from(listener).duplicate().unwrap());
    let copy = to.duplicate().unwrap();
    to.send(b"first, ").unwrap();
    to.close().unwrap();
    copy.send(b"second").unwrap();
    drop(copy);
    assert_eq!(rest(&from), b"first, second");
    thread::spawn(move || listener.accept().unwrap().send(b"accepted").unwrap());
    assert_eq!(rest(&node.connect_to("passed", None).unwrap()), b"accepted");
}

fn each_byte_of_a_fifo_goes_to_one_reader() {
    let rig = Rig::start();
    let readers = [1, 2].map(|node| {
        let jobs = rig.node(node).open_fifo("jobs", Direction::Read).unwrap();
        thread::spawn(move || {
            std::iter::from_fn(|| jobs.receive(1).unwrap())
                .map(|job| job.data[0])
                .collect::<Vec<_>>()
        })
    });
    let jobs = rig.node(0).open_fifo("jobs", Direction::Write).unwrap();
    (0..=255).for_each(|job| jobs.write_ahead(vec![job]).unwrap());
    jobs.close().unwrap();
    let mut taken = readers.map(|reader| reader.join().unwrap()).concat();
    taken.sort_unstable();
    assert_eq!(taken, Vec::from_iter(0..=255));
}

fn calls_that_run_out_of_time_have_no_effect() {
    let rig = Rig::start();
    let [(node, mut near), (_, mut far)] = rig.connected(0, 1, Framing::Bytes);
    far.set_read_timeout(Some(Duration::ZERO));
    assert_eq!(far.read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
    far.set_read_timeout(MOMENT);
    assert_eq!(far.read(&mut [0]).unwrap_err().kind(), ErrorKind::TimedOut);
    far.set_read_timeout(Some(Duration::MAX));

    near.set_write_timeout(MOMENT);
    let all = pattern(32 << 20);
    let saved = all.chunks(64 << 10).take_while(|chunk| near.send(chunk).is_ok()).count() << 16;
    assert_eq!(cause(near.send(b"late")), Cause::TimedOut);
    drop(near);
    assert!(rest(&far) == all[..saved]);

    let mut listener = node.listen("idle", Framing::Bytes, 1).unwrap();
    listener.set_timeout(MOMENT);
    assert_eq!(cause(listener.accept()), Cause::TimedOut);
    assert_eq!(cause(node.connect_to("idle", MOMENT)), Cause::TimedOut);
    assert_eq!(cause(listener.accept()), Cause::TimedOut);
}

fn a_write_runs_out_of_time_behind_writes_ahead() {
    let rig = Rig::start();
    let [(_node, mut near), (_, far)] = rig.connected(0, 1, Framing::Bytes);
    let all = pattern(3 << 20);
    all.chunks(1 << 20).for_each(|chunk| near.write_ahead(chunk.to_vec()).unwrap());
    near.set_write_timeout(MOMENT);
    assert_eq!(cause(near.send(b"late")), Cause::TimedOut);
    near.set_write_timeout(Some(Duration::ZERO));
    assert_eq!(cause(near.send(b"late")), Cause::WouldBlock);

    let reader = thread::spawn(move || rest(&far));
    near.set_write_timeout(Some(Duration::from_secs(60)));
    near.send(b"in time").unwrap();
    drop(near);
    assert!(reader.join().unwrap() == [&all[..], b"in time"].concat());
}

fn a_half_close_wakes_a_blocked_writer() {
    let rig = Rig::start();
    let [(node, near), (_, far)] = rig.connected(0, 1, Framing::Bytes);
    let all = pattern(DATA_BYTES_MAX);
    near.send(&all).unwrap();
    thread::scope(|scope| {
        let writer = scope.spawn(|| near.send(&all));
        node.sleep(Duration::from_millis(500)).unwrap();
        near.half_close(Direction::Write).unwrap();
        // The latter is for a thread that began only after the half close.
        let refusal = cause(writer.join().unwrap());
        assert!(matches!(refusal, Cause::BrokenPipe | Cause::BadDescriptor), "{refusal:?}");
    });
    assert!(rest(&far) == all);
}

fn one_wait_covers_many_endpoints() {
    let rig = Rig::start();
    let node = rig.node(0);
    let pipes: Vec<_> = (0..5000).map(|_| node.pipe().unwrap()).collect();
    let readable: Vec<_> = pipes.iter().map(|it| (it.0.as_ref(), Interest::Readable)).collect();
    assert_eq!(node.wait(&readable, MOMENT).unwrap(), [0; 0]);
    pipes[4321].1.send(b"x").unwrap();
    assert_eq!(node.wait(&readable, None).unwrap(), [4321]);
    let mixed = [readable[0], (pipes[0].1.as_ref(), Interest::Writable), readable[4321]];
    assert_eq!(node.wait(&mixed, None).unwrap(), [1, 2]);
}

fn mistakes_get_the_errors_of_posix() {
    let rig = Rig::start();
    let node = rig.node(0);
    let (mut from, mut to) = node.pipe().unwrap();
    assert_eq!(cause(from.write(b"x")), Cause::BadDescriptor);
    assert_eq!(cause(to.send(&vec![0; DATA_BYTES_MAX + 1])), Cause::TooLarge);
    let stranger = rig.node(0).pipe().unwrap().0;
    assert_eq!(cause(to.send_with(b"x", &[stranger.as_ref()])), Cause::BadDescriptor);
    from.close().unwrap();
    assert_eq!(to.write(b"x").unwrap_err().kind(), ErrorKind::BrokenPipe);
    assert!(to.status().unwrap().broken);

    let _taken = node.listen("taken", Framing::Bytes, 1).unwrap();
    assert_eq!(cause(node.bind_datagram("taken")), Cause::NameInUse);
    assert_eq!(cause(node.connect_to("nobody", None)), Cause::NoSuchName);
    let nowhere = node.spawn(&std::process::Command::new("true"), Vec::new(), Some("n9"));
    assert_eq!(cause(nowhere), Cause::NoSuchNode);
    let absent = Node::connect_at(rig.0.dir().join("absent")).err().unwrap().to_string();
    assert!(absent.contains("driftline up"), "{absent}");
}

fn a_door_leads_to_a_tcp_server() {
    let rig = Rig::start();
    rig.open_door("out");
    let server = TcpListener::bind((rig.0.node(2).ip, 0)).unwrap();
    let (node, address) = (rig.node(1), server.local_addr().unwrap());
    let stream = node.dial("out", address).unwrap();
    server.accept().unwrap().0.write_all(b"hello").unwrap();
    assert_eq!(rest(&stream), b"hello");
    drop(server);
    assert_eq!(node.dial("out", address).unwrap_err().kind(), ErrorKind::ConnectionRefused);
}

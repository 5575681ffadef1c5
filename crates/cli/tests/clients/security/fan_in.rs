//! A program with calls outstanding on many streams is held to its quota, and loses nothing.

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;

use driftline_client::{DATA_BYTES_MAX, Direction};
use driftline_local::{Cause, Decoder, Frame, Kind};

use super::*;
use crate::hostile::{frame, hello};

crate::tests! {
    a_users_writers_that_pause_in_the_middle_of_large_calls_only_delay_each_other,
    so_do_enough_of_an_administrators_to_fill_the_node,
    a_stalled_write_is_refused_whole_to_let_another_in,
    so_is_a_call_that_has_stalled_among_its_numbers,
    the_death_of_one_that_waits_behind_them_is_noticed,
    known_issue_a_call_that_waits_behind_them_keeps_to_its_timeout,
    a_users_reader_that_takes_no_replies_for_a_while_gets_every_byte,
    so_does_an_administrators_whose_replies_pass_the_budget,
    so_does_one_whose_streams_are_kept_on_other_nodes,
    so_does_one_whose_streams_then_come_to_its_node,
    a_program_that_writes_ahead_to_many_streams_outlives_a_move,
    so_does_one_on_tokio,
}

fn a_users_writers_that_pause_in_the_middle_of_large_calls_only_delay_each_other() {
    pause_in_large_calls(BOB, 12);
}

fn so_do_enough_of_an_administrators_to_fill_the_node() {
    pause_in_large_calls(ROOT, 48);
}

fn a_stalled_write_is_refused_whole_to_let_another_in() {
    let write = frame(Kind::Write, &[1, u64::MAX, 0], &vec![1; DATA_BYTES_MAX]);
    stalled_calls_make_way(&write, 7, Kind::Failed);
}

fn so_is_a_call_that_has_stalled_among_its_numbers() {
    let wait = frame(Kind::Wait, &[&[0], &[1, 1].repeat(30_000)[..]].concat(), b"");
    stalled_calls_make_way(&wait, 70, Kind::Done);
}

/// So many clients stall in `call`, and fill their user's room. `chained` is the reply to a write that
/// follows it once it is refused.
fn stalled_calls_make_way(call: &[u8], clients: usize, chained: Kind) {
    let rig = Rig::with(USERS);
    let (most, last) = call.split_at(call.len() - 1);
    let begin = |_| {
        let mut it = BOB.does(|| UnixStream::connect(rig.socket(0))).unwrap();
        it.write_all(&[&hello(), &frame(Kind::Pipe, &[], b""), most].concat()).unwrap();
        it
    };
    let stalled = Vec::from_iter((0..clients).map(begin));
    let held = || ROOT.control(&rig, 0).usage(PATIENCE).unwrap().clients.frame_bytes;
    eventually("they have the room", || (held() >= 28 << 20).then_some(()));

    let bob = BOB.node(&rig, 0);
    let (from, to) = bob.pipe().unwrap();
    let writing = thread::spawn(move || to.send(&vec![2; DATA_BYTES_MAX]).unwrap());
    eventually("the write", || writing.is_finished().then_some(()));
    assert_eq!(std::io::read_to_string(&from).unwrap().len(), DATA_BYTES_MAX);

    let rest = [
        last,
        &frame(Kind::Write, &[1, u64::MAX, 1], b"chained"),
        &frame(Kind::Write, &[1, u64::MAX, 0], b"anew   "),
        &frame(Kind::Read, &[0, u64::MAX, 7], b""),
    ];
    let mut refused = 0;
    for mut socket in stalled {
        socket.write_all(&rest.concat()).unwrap();
        let (mut decoder, mut replies) = (Decoder::default(), Vec::new());
        let mut reply_to = |call: u64| {
            eventually("a reply", || {
                decoder.fill(&socket).unwrap();
                replies.extend(std::iter::from_fn(|| decoder.take(DATA_BYTES_MAX).unwrap()));
                let is_it = |it: &&Frame| it.kind != Kind::Welcome && it.numbers[0] == call;
                replies.iter().find(is_it).cloned()
            })
        };
        let first = reply_to(1);
        if first.kind == Kind::Failed {
            assert_eq!(first.numbers[1], Cause::Overloaded as u64);
            assert_eq!(reply_to(2).kind, chained);
            assert_eq!(reply_to(4).data, if chained == Kind::Done { "chained" } else { "anew   " });
            refused += 1;
        }
    }
    assert!(refused > 0);
}

fn begin_large_write(rig: &Rig) -> UnixStream {
    let write = frame(Kind::Write, &[1, u64::MAX, 0], &vec![1; DATA_BYTES_MAX]);
    let mut writer = BOB.does(|| UnixStream::connect(rig.socket(0))).unwrap();
    writer.write_all(&[&hello(), &write[..1000]].concat()).unwrap();
    assert!(writer.read(&mut [0; 4096]).unwrap() > 0);
    writer
}

fn take_all_the_room(rig: &Rig) -> [UnixStream; 7] {
    let paused = [(); 7].map(|()| begin_large_write(rig));
    let held = || ROOT.control(rig, 0).usage(PATIENCE).unwrap().clients.frame_bytes as usize;
    eventually("they have the room", || (held() >= paused.len() * DATA_BYTES_MAX).then_some(()));
    paused
}

/// Expected to fail: a timeout begins when the node has read the whole call.
fn known_issue_a_call_that_waits_behind_them_keeps_to_its_timeout() {
    crate::rig::should_panic("it overran its timeout", || {
        let rig = Rig::with(USERS);
        let bob = BOB.node(&rig, 0);
        let (_from, mut to) = bob.pipe().unwrap();
        to.set_write_timeout(Some(Duration::from_millis(100)));
        let began = std::time::Instant::now();
        let _paused = take_all_the_room(&rig);
        to.send(&vec![2; DATA_BYTES_MAX]).ok();
        assert!(began.elapsed() < Duration::from_secs(1), "it overran its timeout");
    });
}

fn the_death_of_one_that_waits_behind_them_is_noticed() {
    let rig = Rig::with(USERS);
    let paused = take_all_the_room(&rig);
    drop(begin_large_write(&rig));
    let listed = || ROOT.control(&rig, 0).processes(PATIENCE).unwrap().len();
    eventually("its end", || (listed() == paused.len()).then_some(()));
}

fn pause_in_large_calls(user: User, writers: usize) {
    let rig = Rig::with(USERS);
    let write = frame(Kind::Write, &[1, u64::MAX, 0], &vec![1; DATA_BYTES_MAX]);
    let (most, last) = write.split_at(write.len() - 1);
    let pauses = || {
        let mut writer = user.does(|| UnixStream::connect(rig.socket(0))).unwrap();
        writer.write_all(&[&hello(), &frame(Kind::Pipe, &[], b""), most].concat()).unwrap();
        thread::sleep(Duration::from_secs(4));
        writer.write_all(last).is_err()
    };
    let dropped: usize = thread::scope(|scope| {
        let all = Vec::from_iter((0..writers).map(|_| scope.spawn(pauses)));
        all.into_iter().map(|it| usize::from(it.join().unwrap())).sum()
    });
    assert!(dropped == 0, "{dropped} were dropped");
}

fn a_users_reader_that_takes_no_replies_for_a_while_gets_every_byte() {
    let held = pauses_and_reads(&Rig::with(USERS), BOB, 40, Sharers::None) >> 20;
    assert!(held < 128, "n0 held {held} MiB of his 160, at a quota of 64");
}

fn so_does_an_administrators_whose_replies_pass_the_budget() {
    pauses_and_reads(&Rig::with(&format!("{USERS} --budget 64MiB")), ROOT, 24, Sharers::None);
}

fn so_does_one_whose_streams_are_kept_on_other_nodes() {
    let held = pauses_and_reads(&Rig::with(USERS), BOB, 40, Sharers::Idle) >> 20;
    assert!(held < 128, "n0 held {held} MiB of his 160, at a quota of 64");
}

fn so_does_one_whose_streams_then_come_to_its_node() {
    let held = pauses_and_reads(&Rig::with(USERS), BOB, 80, Sharers::Leaving) >> 20;
    assert!(held < 192, "n0 held {held} MiB of his 320, at a quota of 64");
}

/// Each stream's second reader, on its writer's node.
#[derive(Clone, Copy, PartialEq)]
enum Sharers {
    None,
    Idle,
    /// It closes once the write is saved.
    Leaving,
}

fn a_program_that_writes_ahead_to_many_streams_outlives_a_move() {
    scatters_through_a_move("scatterer");
}

fn so_does_one_on_tokio() {
    scatters_through_a_move("tokio scatterer");
}

fn scatters_through_a_move(role: &str) {
    let rig = Rig::with(USERS);
    let (bob, go) = (BOB.node(&rig, 0), open_directory(&rig).join("go"));
    let (readers, writers): (Vec<_>, Vec<_>) = (0..64).map(|_| bob.pipe().unwrap()).unzip();
    let mut program = relay(&rig);
    program.env(crate::rig::ROLE, role).env("GO", &go);
    let id =
        bob.spawn(&program, writers.into_iter().map(Into::into).collect(), Some("n1")).unwrap();
    readers[0].receive(1).unwrap();
    let count = thread::scope(|scope| {
        let moving = scope.spawn(|| rig.try_move(id));
        // Long enough for its successor to start, so that it is frozen before it writes.
        thread::sleep(Duration::from_secs(1));
        std::fs::write(&go, "").unwrap();
        let read = |it| scope.spawn(move || std::io::read_to_string(it).unwrap().len());
        let reading = Vec::from_iter(readers.iter().map(read));
        // To refuse the move would be right too.
        moving.join().unwrap().ok();
        reading.into_iter().map(|it| it.join().unwrap()).sum::<usize>()
    });
    assert_eq!(count, crate::programs::SCATTERED);
}

/// It speaks the protocol itself, since the libraries take replies whenever they can. Returns how many
/// bytes of them its node held during the pause.
fn pauses_and_reads(rig: &Rig, user: User, streams: u64, sharers: Sharers) -> u64 {
    let mut reader = user.does(|| UnixStream::connect(rig.socket(0))).unwrap();
    let await_reply = |it: &mut UnixStream| assert!(it.read(&mut [0; 4096]).unwrap() > 0);
    reader.write_all(&hello()).unwrap();
    await_reply(&mut reader);
    let open = |index: u64| {
        let writer = user.node(rig, 1 + index as usize % 2);
        let share = || writer.open_fifo(&index.to_string(), Direction::Read).unwrap();
        let sharer = (sharers != Sharers::None).then(share);
        reader.write_all(&frame(Kind::OpenFifo, &[0], index.to_string().as_bytes())).unwrap();
        await_reply(&mut reader);
        (writer.open_fifo(&index.to_string(), Direction::Write).unwrap(), (writer, sharer))
    };
    let mut writers = Vec::from_iter((0..streams).map(open));
    for descriptor in 0..streams {
        let read = frame(Kind::Read, &[descriptor, u64::MAX, DATA_BYTES_MAX as u64], b"");
        reader.write_all(&read).unwrap();
    }
    let data = &vec![0xa5; DATA_BYTES_MAX];
    thread::scope(|scope| {
        for (writer, (_, sharer)) in &mut writers {
            // A write that only the quota keeps from a reader may be refused whole.
            let is_refused =
                |it: &driftline_client::Error| it.cause() == driftline_client::Cause::OverQuota;
            scope.spawn(move || {
                while writer.send(data).is_err_and(|it| is_refused(&it) || panic!("{it}")) {}
                sharer.take_if(|_| sharers == Sharers::Leaving);
            });
        }
        thread::sleep(Duration::from_secs(4));
        let held = ROOT.control(rig, 0).usage(PATIENCE).unwrap().clients.frame_bytes;
        let (mut missing, mut buffer) = (streams as usize * DATA_BYTES_MAX, vec![0; 1 << 20]);
        reader.set_read_timeout(Some(PATIENCE / 2)).unwrap();
        while missing > 0 {
            let count = reader.read(&mut buffer).unwrap();
            assert!(count > 0, "it was dropped with {missing} bytes to come");
            missing =
                missing.saturating_sub(buffer[..count].iter().filter(|&&it| it == 0xa5).count());
        }
        held
    })
}

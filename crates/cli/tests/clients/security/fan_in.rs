//! A program with calls outstanding on many streams is held to its quota, and loses nothing.

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;

use driftline_client::{DATA_BYTES_MAX, Direction};
use driftline_local::Kind;

use super::*;
use crate::hostile::{frame, hello};

crate::tests! {
    a_users_writers_that_pause_in_the_middle_of_large_calls_only_delay_each_other,
    known_issue_so_do_enough_of_an_administrators_to_fill_the_node,
    the_death_of_one_that_waits_behind_them_is_noticed,
    a_users_reader_that_takes_no_replies_for_a_while_gets_every_byte,
    so_does_an_administrators_whose_replies_pass_the_budget,
    so_does_one_whose_streams_are_kept_on_other_nodes,
    a_program_that_writes_ahead_to_many_streams_outlives_a_move,
    so_does_one_on_tokio,
}

fn a_users_writers_that_pause_in_the_middle_of_large_calls_only_delay_each_other() {
    pause_in_large_calls(BOB, 12);
}

fn known_issue_so_do_enough_of_an_administrators_to_fill_the_node() {
    crate::rig::should_panic("were dropped", || pause_in_large_calls(ROOT, 48));
}

fn the_death_of_one_that_waits_behind_them_is_noticed() {
    let rig = Rig::with(USERS);
    let write = frame(Kind::Write, &[1, u64::MAX, 0], &vec![1; DATA_BYTES_MAX]);
    let begin = || {
        let mut writer = BOB.does(|| UnixStream::connect(rig.socket(0))).unwrap();
        writer.write_all(&[&hello(), &write[..1000]].concat()).unwrap();
        assert!(writer.read(&mut [0; 4096]).unwrap() > 0);
        writer
    };
    let paused = [(); 7].map(|()| begin());
    let held = || ROOT.control(&rig, 0).usage(PATIENCE).unwrap().clients.frame_bytes as usize;
    eventually("they have the room", || (held() >= paused.len() * DATA_BYTES_MAX).then_some(()));
    drop(begin());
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
    let held = pauses_and_reads(&Rig::with(USERS), BOB, 40, false) >> 20;
    assert!(held < 128, "n0 held {held} MiB of his 160, at a quota of 64");
}

fn so_does_an_administrators_whose_replies_pass_the_budget() {
    pauses_and_reads(&Rig::with(&format!("{USERS} --budget 64MiB")), ROOT, 24, false);
}

fn so_does_one_whose_streams_are_kept_on_other_nodes() {
    let held = pauses_and_reads(&Rig::with(USERS), BOB, 40, true) >> 20;
    assert!(held < 128, "n0 held {held} MiB of his 160, at a quota of 64");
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
fn pauses_and_reads(rig: &Rig, user: User, streams: u64, has_idle_sharers: bool) -> u64 {
    let mut reader = user.does(|| UnixStream::connect(rig.socket(0))).unwrap();
    let await_reply = |it: &mut UnixStream| assert!(it.read(&mut [0; 4096]).unwrap() > 0);
    reader.write_all(&hello()).unwrap();
    await_reply(&mut reader);
    let open = |index: u64| {
        let writer = user.node(rig, 1 + index as usize % 2);
        let share = || writer.open_fifo(&index.to_string(), Direction::Read).unwrap();
        let sharer = has_idle_sharers.then(share);
        reader.write_all(&frame(Kind::OpenFifo, &[0], index.to_string().as_bytes())).unwrap();
        await_reply(&mut reader);
        (writer.open_fifo(&index.to_string(), Direction::Write).unwrap(), (writer, sharer))
    };
    let writers = Vec::from_iter((0..streams).map(open));
    for descriptor in 0..streams {
        let read = frame(Kind::Read, &[descriptor, u64::MAX, DATA_BYTES_MAX as u64], b"");
        reader.write_all(&read).unwrap();
    }
    let data = &vec![0xa5; DATA_BYTES_MAX];
    thread::scope(|scope| {
        for (writer, _) in &writers {
            // A write that only the quota keeps from a reader may be refused whole.
            let is_refused =
                |it: &driftline_client::Error| it.cause() == driftline_client::Cause::OverQuota;
            scope.spawn(move || {
                while writer.send(data).is_err_and(|it| is_refused(&it) || panic!("{it}")) {}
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

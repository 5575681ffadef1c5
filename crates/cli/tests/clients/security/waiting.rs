//! Calls that wait must not keep out the ones that they wait for, nor get a program dropped.

use std::io::Write;
use std::os::unix::net::UnixStream;
use std::sync::{Mutex, mpsc};

use driftline_client::{Cause, DATA_BYTES_MAX, Direction, Framing};
use driftline_core::MoveRefusal;
use driftline_local::{Decoder, Kind, VERSION};

use super::*;
use crate::hostile::frame;
use crate::rig::cause;

crate::tests! {
    a_filter_passes_blocks_on_while_its_own_producers_wait,
    and_while_other_users_writes_wait,
    known_issue_an_administrators_blocked_writes_keep_out_no_other,
    writes_that_come_during_a_freeze_are_still_bounded,
    connects_that_wait_leave_room_for_their_server,
    accepts_that_wait_leave_room_for_their_clients,
    no_client_is_dropped_for_the_calls_of_its_users_others,
    calls_that_would_take_their_user_over_do_not_move_in,
    launchers_take_turns_and_hold_up_no_other_client,
    a_spawn_at_the_bound_on_clients_is_refused_or_starts_elsewhere,
}

/// It allows 16 openings and 1,024 calls in progress.
fn few_streams() -> Rig {
    Rig::with(&format!("{USERS} --quota-streams 64"))
}

fn call_bytes(rig: &Rig) -> usize {
    ROOT.control(rig, 0).usage(PATIENCE).unwrap().clients.call_bytes as usize
}

/// The producers and the filter are threads of one process on n0. The filter first writes once so many bytes wait there.
fn run_a_pipeline(rig: &Rig, producers: usize, waiting_bytes: usize) {
    const BLOCKS: usize = 3;
    let (near, far, block) = (ANN.node(rig, 0), ANN.node(rig, 1), vec![1; DATA_BYTES_MAX]);
    let source = near.open_fifo("blocks", Direction::Read).unwrap();
    let result = far.open_fifo("filtered", Direction::Read).unwrap();
    let output = near.open_fifo("filtered", Direction::Write).unwrap();
    let feeds: Vec<_> =
        (0..producers).map(|_| near.open_fifo("blocks", Direction::Write).unwrap()).collect();
    thread::scope(|scope| {
        for feed in feeds {
            let block = &block;
            scope.spawn(move || (0..BLOCKS).for_each(|_| feed.send(block).unwrap()));
        }
        scope.spawn(move || {
            let mut waiting_bytes = waiting_bytes;
            while let Some(it) = source.receive(DATA_BYTES_MAX).unwrap() {
                let awaited = std::mem::take(&mut waiting_bytes);
                eventually("the producers wait", || (call_bytes(rig) >= awaited).then_some(()));
                output.send(&it.data).unwrap();
            }
        });
        let passed = std::io::copy(&mut &result, &mut std::io::sink()).unwrap();
        assert_eq!(passed as usize, producers * BLOCKS * DATA_BYTES_MAX);
    });
}

fn a_filter_passes_blocks_on_while_its_own_producers_wait() {
    run_a_pipeline(&Rig::with(USERS), 10, 7 * DATA_BYTES_MAX);
}

fn and_while_other_users_writes_wait() {
    let rig = Rig::with(USERS);
    let stall = |uid| {
        let user = User { uid, group: BOB.group };
        let reader = user.node(&rig, 2).open_fifo("slow", Direction::Read).unwrap();
        let node = user.node(&rig, 0);
        for _ in 0..8 {
            let to = node.open_fifo("slow", Direction::Write).unwrap();
            thread::spawn(move || to.send(&vec![1; DATA_BYTES_MAX]).ok());
        }
        reader
    };
    let _readers = [63_000, 63_001, 63_002].map(stall);
    eventually("their writes wait", || (call_bytes(&rig) >= 19 * DATA_BYTES_MAX).then_some(()));
    run_a_pipeline(&rig, 2, 20 * DATA_BYTES_MAX);
}

fn known_issue_an_administrators_blocked_writes_keep_out_no_other() {
    crate::rig::should_panic("the write is kept out", || {
        let rig = Rig::with(USERS);
        let (near, far) = (ROOT.node(&rig, 0), ROOT.node(&rig, 1));
        let send = |name: &str| {
            let to = near.open_fifo(name, Direction::Write).unwrap();
            thread::spawn(move || to.send(&vec![1; DATA_BYTES_MAX]).ok());
        };
        (0..15).for_each(|it| send(&format!("unread-{it}")));
        eventually("its writes wait", || (call_bytes(&rig) >= 15 * DATA_BYTES_MAX).then_some(()));
        let (reader, (tell, told)) =
            (far.open_fifo("read", Direction::Read).unwrap(), mpsc::channel());
        thread::spawn(move || tell.send(reader.receive(1).is_ok()));
        send("read");
        assert_eq!(told.recv_timeout(Duration::from_secs(5)), Ok(true), "the write is kept out");
    });
}

/// One of Bob's, which speaks the local API itself and can move.
struct Bare(UnixStream, Decoder, driftline_core::ProcessId);

impl Bare {
    /// It has a pipe, with the descriptors 0 and 1, and so many reads that wait on it.
    fn reading(rig: &Rig, node: usize, reads: usize) -> Self {
        let words =
            [frame(Kind::Hello, &[VERSION, 1, 0], b"/\0x\0"), frame(Kind::Restored, &[], b"")];
        let words: String = words.concat().iter().map(|byte| format!("\\{byte:03o}")).collect();
        let successor = format!("/\0/bin/sh\0-c\0printf '{words}' >&0; exec cat >/dev/null\0");
        let socket = BOB.does(|| UnixStream::connect(rig.socket(node))).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        let mut decoder = Decoder::default();
        let welcome = next_frame(&socket, &mut decoder);
        let id = format!("{:x}-{}", welcome.numbers[1], welcome.numbers[2]).parse().unwrap();
        let mut it = Self(socket, decoder, id);
        it.send(&frame(Kind::Hello, &[VERSION, 1, 2], successor.as_bytes()));
        it.send(&frame(Kind::Pipe, &[], b""));
        it.send(&frame(Kind::Read, &[0, u64::MAX, 1], b"").repeat(reads));
        it.send(&frame(Kind::Nodes, &[], b""));
        it.hear(|frame| frame.numbers.first() == Some(&(1 + reads as u64)));
        it
    }

    fn send(&mut self, bytes: &[u8]) {
        self.0.write_all(bytes).expect("the node has hung up");
    }

    fn hear(&mut self, is_it: impl Fn(&driftline_local::Frame) -> bool) {
        while !is_it(&next_frame(&self.0, &mut self.1)) {}
    }

    /// Does `meanwhile` between the freeze and its answer.
    fn try_move(
        &mut self,
        rig: &Rig,
        meanwhile: impl FnOnce(&mut Self),
    ) -> Result<(), MoveRefusal> {
        let id = self.2;
        thread::scope(|scope| {
            let outcome = scope.spawn(|| rig.try_move(id));
            self.hear(|frame| frame.kind == Kind::Freeze);
            meanwhile(self);
            self.send(&frame(Kind::State, &[1], b"state"));
            outcome.join().unwrap()
        })
    }
}

fn next_frame(socket: &UnixStream, decoder: &mut Decoder) -> driftline_local::Frame {
    let frame = eventually("a frame", || {
        decoder.take(DATA_BYTES_MAX).unwrap().or_else(|| {
            decoder.fill(socket).expect("the node has hung up");
            decoder.take(DATA_BYTES_MAX).unwrap()
        })
    });
    assert_ne!(frame.kind, Kind::Goodbye, "{:?}", frame.data);
    frame
}

/// The core parks them without counting them.
fn writes_that_come_during_a_freeze_are_still_bounded() {
    let rig = Rig::with(&format!("{USERS} --quota-memory 16MiB"));
    let write = frame(Kind::Write, &[1, u64::MAX, 0], &vec![1; 1 << 20]);
    let flood = |bare: &mut Bare| {
        (0..24).for_each(|_| bare.send(&write));
        assert!((6 << 20..9 << 20).contains(&call_bytes(&rig)), "{}", call_bytes(&rig));
    };
    Bare::reading(&rig, 0, 0).try_move(&rig, flood).unwrap();
}

fn no_client_is_dropped_for_the_calls_of_its_users_others() {
    let rig = few_streams();
    let _clients = [(); 4].map(|()| Bare::reading(&rig, 0, 900));
    // Each call is charged 512 bytes, and each client may always have 128.
    assert!(call_bytes(&rig) <= 512 * (2 * 1024 + 4 * 128), "{}", call_bytes(&rig));
}

fn calls_that_would_take_their_user_over_do_not_move_in() {
    let rig = few_streams();
    Bare::reading(&rig, 0, 900).try_move(&rig, |_| {}).unwrap();
    let refusal = Bare::reading(&rig, 0, 900).try_move(&rig, |_| {}).unwrap_err();
    assert_says(refusal, "would take its user over the quota");
}

const CALLS: usize = 24;

/// Makes more calls than may wait, each in a thread. Once one has been refused, does `answer` for each of the rest.
fn crowd_with(call: impl Fn() -> Result<(), Cause> + Sync, answer: impl Fn()) {
    const MAY_WAIT: usize = 14;
    let (tell, told) = mpsc::channel();
    thread::scope(|scope| {
        (0..CALLS).for_each(|_| _ = scope.spawn(|| tell.send(call()).unwrap()));
        assert!(told.iter().take(CALLS - MAY_WAIT).all(|it| it.is_err()));
        for _ in 0..MAY_WAIT {
            answer();
            assert_eq!(told.recv().unwrap(), Ok(()));
        }
    });
}

fn connects_that_wait_leave_room_for_their_server() {
    let rig = few_streams();
    let bob = BOB.node(&rig, 0);
    let listener = bob.listen("api", Framing::Bytes, 100).unwrap();
    let connect = || bob.connect_to("api", None).map(drop).map_err(|it| it.cause());
    crowd_with(connect, || drop((bob.pipe().unwrap(), listener.accept().unwrap())));
}

fn accepts_that_wait_leave_room_for_their_clients() {
    let rig = few_streams();
    let bob = BOB.node(&rig, 0);
    let listener = bob.listen("api", Framing::Bytes, 100).unwrap();
    // The library makes one accept at a time on each descriptor.
    let sharers = Mutex::new(Vec::from_iter((0..CALLS).map(|_| listener.duplicate().unwrap())));
    let accept = || {
        let sharer = sharers.lock().unwrap().pop().unwrap();
        sharer.accept().map(drop).map_err(|it| it.cause())
    };
    crowd_with(accept, || drop((bob.pipe().unwrap(), bob.connect_to("api", None).unwrap())));
}

fn launchers_take_turns_and_hold_up_no_other_client() {
    let rig = Rig::with(USERS);
    let launchers = [(); 6].map(|()| (BOB.node(&rig, 0), AtomicU64::new(0)));
    let ((from, to), over) = (BOB.node(&rig, 0).pipe().unwrap(), AtomicBool::new(false));
    thread::scope(|scope| {
        let _end = End(&over);
        for (node, launches) in &launchers {
            scope.spawn(|| {
                while !over.load(Ordering::Relaxed) {
                    node.launch("no such kind", "", b"", vec![], 0).unwrap();
                    launches.fetch_add(1, Ordering::Relaxed);
                }
            });
        }
        let have_made = |count| launchers.iter().all(|it| it.1.load(Ordering::Relaxed) >= count);
        eventually("each has its turns", || have_made(30).then_some(()));
        for _ in 0..5000 {
            to.send(b"x").unwrap();
            assert_eq!(from.receive(1).unwrap().unwrap().data, "x");
        }
    });
}

fn a_spawn_at_the_bound_on_clients_is_refused_or_starts_elsewhere() {
    let rig = Rig::with(USERS);
    let fill = |user: User| {
        user.does(|| Vec::from_iter(std::iter::from_fn(|| Node::connect_at(rig.socket(0)).ok())))
    };
    let _others = Vec::from_iter((63_000..63_005).map(|uid| fill(User { uid, group: BOB.group })));
    let hers = fill(ANN);
    assert_eq!(cause(hers[0].spawn(&relay(&rig), vec![], None)), Cause::OverQuota);
    Relay::start_on(&ANN.node(&rig, 1), &relay(&rig), Some("n0")).passes_a_record();
}

//! Bob takes all that he can, and Ann must not notice.

use std::io::Write;
use std::iter::from_fn;
use std::net::TcpStream;
use std::os::unix::net::UnixStream;

use driftline_client::{Cause, DATA_BYTES_MAX, Direction, Framing};
use driftline_core::MoveRefusal;
use driftline_local::Kind;

use super::*;
use crate::hostile::{frame, hello};
use crate::rig::{cause, pattern};

crate::tests! {
    streams,
    a_lower_one_drops_no_client_for_its_calls_in_progress,
    writes_that_wait_or_are_refused_do_not_count_as_written,
    processes,
    every_spawn_that_succeeds_in_a_race_for_the_last_place_runs,
    memory,
    memory_outside_streams,
    memory_in_a_stages_inherited_pipes,
    connections_at_doors,
    turns_to_move,
    dear_calls,
    programs_that_have_left,
}

const MEMORY: usize = 16 << 20;

/// Four users' memory would fill a node.
fn small() -> Rig {
    let quotas = "--quota-streams 64 --quota-processes 8 --quota-memory 16MiB";
    Rig::with(&format!("{USERS} --budget 64MiB {quotas}"))
}

/// On a node that was full, or with a quota that was, each of these would wait or be refused.
fn ann_has_all_her_room(rig: &Rig) {
    let ann = ANN.node(rig, 0);
    let (from, to) = ann.pipe().unwrap();
    let all = pattern(DATA_BYTES_MAX / 2);
    to.send(&all).unwrap();
    assert!(from.receive(all.len()).unwrap().unwrap().data == all);
    let relay = Relay::start_on(&ann, &relay(rig), None);
    relay.passes_a_record();
    rig.move_around(relay.id, 3);
    relay.ends_having_copied(RECORD_BYTES);
}

fn streams() {
    let rig = small();
    let (bob, sibling) = (BOB.node(&rig, 0), BOB.node(&rig, 0));
    let visitor = Relay::start_on(&BOB.node(&rig, 2), &relay(&rig), None);
    visitor.passes_a_record();
    let mut pipes: Vec<_> = from_fn(|| bob.pipe().ok()).take(1000).collect();
    assert_eq!(pipes.len(), 32);
    assert_eq!(cause(sibling.pipe()), Cause::OverQuota);
    assert_eq!(cause(sibling.listen("one more", Framing::Bytes, 1)), Cause::OverQuota);
    assert_eq!(cause(pipes[0].1.send_with(b"!", &[pipes[1].1.as_ref()])), Cause::OverQuota);
    assert_eq!(rig.try_move(visitor.id), Err(MoveRefusal::OverQuota));
    ann_has_all_her_room(&rig);
    let admin = ADMIN.node(&rig, 0);
    assert_eq!(from_fn(|| admin.pipe().ok()).take(100).collect::<Vec<_>>().len(), 100);

    let (from, to) = pipes.pop().unwrap();
    to.close().and(from.close()).unwrap();
    eventually("room for it", || rig.try_move(visitor.id).ok());
    visitor.passes_a_record();
}

fn every_spawn_that_succeeds_in_a_race_for_the_last_place_runs() {
    let rig = small();
    let parents = [(); 7].map(|()| BOB.node(&rig, 0));
    let (command, start) = (relay(&rig), std::sync::Barrier::new(parents.len() + 1));
    let dispatch = |parent: &driftline_client::Node| {
        let ((input, feed), (result, output)) = (parent.pipe().unwrap(), parent.pipe().unwrap());
        start.wait();
        start.wait();
        let spawned = parent.spawn(&command, vec![input.into(), output.into()], None);
        spawned.ok().map(|_| (feed, result))
    };
    for _ in 0..3 {
        let children: Vec<_> = thread::scope(|scope| {
            let all = parents.each_ref().map(|it| scope.spawn(|| dispatch(it)));
            start.wait();
            // So that the node finds all the calls in one turn.
            rig.0.pause(0);
            start.wait();
            thread::sleep(Duration::from_millis(100));
            rig.0.resume(0);
            all.into_iter().filter_map(|it| it.join().unwrap()).collect()
        });
        assert_eq!(children.len(), 1, "there was one place");
        for (feed, result) in children {
            let (record, mut copied) = (pattern(RECORD_BYTES as usize), Vec::new());
            feed.send(&record).and_then(|()| feed.close()).unwrap();
            std::io::copy(&mut &result, &mut copied).unwrap();
            assert!(copied.starts_with(&record));
        }
        let listed = || ROOT.control(&rig, 0).processes(PATIENCE).unwrap().len();
        eventually("its end", || (listed() == parents.len()).then_some(()));
    }
}

fn a_lower_one_drops_no_client_for_its_calls_in_progress() {
    let config = tempfile::NamedTempFile::new().unwrap();
    let set =
        |size| std::fs::write(&config, format!("[node]\nquota-memory = \"{size}\"\n")).unwrap();
    set("64MiB");
    let rig = Rig::with(&format!("{USERS} --config {}", config.path().display()));
    let bob = BOB.node(&rig, 0);
    let ((input, feed), (idle, waker)) = (bob.pipe().unwrap(), bob.pipe().unwrap());
    feed.send(b"saved").unwrap();
    waker.send(&pattern(DATA_BYTES_MAX)).unwrap();
    let writers = [(); 6].map(|()| waker.duplicate().unwrap());
    let writing = writers.map(|it| thread::spawn(move || it.send(&pattern(DATA_BYTES_MAX)).ok()));
    let held = || ROOT.control(&rig, 0).usage(PATIENCE).unwrap().clients.call_bytes as usize;
    eventually("they wait", || (held() >= writing.len() * DATA_BYTES_MAX).then_some(()));
    set("16MiB");
    rig.0.reload().unwrap();
    let log = || std::fs::read_to_string(rig.0.node(0).log).unwrap();
    eventually("the reload", || log().contains("reloaded the").then_some(()));
    assert_eq!(input.receive(5).unwrap().unwrap().data, "saved");
    idle.close().unwrap();
    assert_eq!(writing.map(|it| it.join().unwrap()), [None; 6]);
}

fn writes_that_wait_or_are_refused_do_not_count_as_written() {
    let rig = small();
    let bob = BOB.node(&rig, 0);
    let (_from, mut to) = bob.pipe().unwrap();
    let data = pattern(DATA_BYTES_MAX / 2);
    to.send(&data).unwrap();
    to.set_write_timeout(Some(Duration::from_millis(10)));
    let saved = 1 + (0..8).filter(|_| to.send(&data).is_ok()).count();
    let load = ROOT.control(&rig, 0).usage(PATIENCE).unwrap().host.load;
    assert!(saved < 5, "{saved}");
    assert_eq!(load.written_bytes.total as usize / data.len(), saved);
}

fn processes() {
    let rig = small();
    let visitor = Relay::start_on(&BOB.node(&rig, 2), &relay(&rig), None);
    visitor.passes_a_record();
    let bob = BOB.node(&rig, 0);
    let mut idle = Command::new("/bin/sleep");
    let children: Vec<_> =
        from_fn(|| bob.spawn(idle.arg("60").current_dir("/"), vec![], None).ok())
            .take(99)
            .collect();
    assert_eq!(children.len(), 7);
    assert_eq!(cause(bob.spawn(&idle, vec![], None)), Cause::OverQuota);
    assert_eq!(cause(bob.launch("stage", "cat", b"", vec![], 0)), Cause::OverQuota);
    assert_says(BOB.does(|| Node::connect_at(rig.socket(0)).err()).unwrap(), "quota of 8");
    let door = Request::OpenInboundDoor { listen: (rig.0.node(0).ip, 0).into(), name: "a".into() };
    assert_says(ask(&mut BOB.control(&rig, 0), door).unwrap_err(), "quota of 8");
    rig.refuses(visitor.id, "quota of 8");
    ann_has_all_her_room(&rig);

    children.iter().for_each(|&child| _ = rig.ask(0, Request::Kill(in_core(child))));
    rig.move_around(visitor.id, 1);
    visitor.passes_a_record();
    eventually("they die", || {
        let children = format!("/proc/{0}/task/{0}", rig.0.node(0).pid.unwrap());
        let threads = std::fs::read_dir(Path::new(&children).parent()?).ok()?.flatten();
        let lists =
            threads.filter_map(|it| std::fs::read_to_string(it.path().join("children")).ok());
        // The child that tells peers of the daemon's death is no user's program.
        let is_a_program = |pid: &&str| {
            std::fs::read(format!("/proc/{pid}/comm"))
                .ok()
                .is_none_or(|it| it != b"driftline-bye\n")
        };
        let programs = lists.map(|list| list.split_whitespace().filter(is_a_program).count());
        (programs.sum::<usize>() == 1).then_some(())
    });
}

/// From both other nodes he writes to FIFOs on n0, and draws on the reserve by reading one byte.
///
/// One of the two has the standbys, which use up his quota there, and takes no more writes.
fn memory() {
    // Its state is twice this. One of over 1 MiB passes through the node in pieces, and takes none of the quota.
    const BALLAST: usize = 520_000;
    let rig = small();
    let mut heavy = relay(&rig);
    let visitor =
        Relay::start_on(&BOB.node(&rig, 2), heavy.env("BALLAST", BALLAST.to_string()), None);
    visitor.passes_a_record();
    let (here, data) = (BOB.node(&rig, 0), vec![1; 1 << 20]);
    let mut kept = Vec::new();
    let patience = Some(Duration::from_millis(100));
    for index in 0..100 {
        // Large writes are stopped short of the quota, and smaller ones fill the rest.
        let data = &data[..data.len() / if index < 60 { 1 } else { 4 }];
        let name = index.to_string();
        let mut from = here.open_fifo(&name, Direction::Read).unwrap();
        let mut to = BOB.node(&rig, 1 + index % 2).open_fifo(&name, Direction::Write).unwrap();
        from.set_read_timeout(patience);
        to.set_write_timeout(patience);
        let sent = thread::scope(|scope| {
            scope.spawn(|| from.receive(1));
            to.send(data)
        });
        // What a lost writer has saved is still delivered, and is no longer on its node's books.
        to.abort();
        kept.extend(sent.is_ok().then_some(from));
    }
    let held = ROOT.control(&rig, 0).usage(PATIENCE).unwrap().core.buffered_bytes as usize;
    assert!((MEMORY - data.len()..=MEMORY + data.len()).contains(&held), "n0 holds {held} bytes");
    assert_eq!(rig.try_move(visitor.id), Err(MoveRefusal::OverQuota));
    ann_has_all_her_room(&rig);

    drop(kept);
    eventually("room for it", || rig.try_move(visitor.id).ok());
    visitor.passes_a_record();
}

/// Frames that never end, writes that nobody reads, waits, and replies that he never takes.
fn memory_outside_streams() {
    let rig = small();
    let write = |to| frame(Kind::Write, &[to, u64::MAX, 0], &vec![1; DATA_BYTES_MAX]);
    let pipe = frame(Kind::Pipe, &[], b"");
    let wait = frame(Kind::Wait, &[&[u64::MAX][..], &[0, 2].repeat(30_000)].concat(), b"");
    let unread = (0..8).flat_map(|index| [pipe.clone(), write(2 * index + 1)]).flatten().collect();
    let floods: [Vec<u8>; 4] = [
        write(0)[..DATA_BYTES_MAX].to_vec(),
        unread,
        [pipe.clone(), wait.repeat(200)].concat(),
        frame(Kind::Nodes, &[], b"").repeat(2_000_000),
    ];
    let flood = |bytes: &Vec<u8>| {
        let mut socket = BOB.does(|| UnixStream::connect(rig.socket(0))).unwrap();
        socket.set_write_timeout(Some(Duration::from_secs(1))).unwrap();
        socket.write_all(&hello()).and_then(|()| socket.write_all(bytes)).ok();
        socket
    };
    for bytes in &floods {
        let sockets: Vec<_> = thread::scope(|scope| {
            let all: Vec<_> = (0..8).map(|_| scope.spawn(|| flood(bytes))).collect();
            all.into_iter().map(|thread| thread.join().unwrap()).collect()
        });
        ann_has_all_her_room(&rig);
        drop(sockets);
        eventually("his end", || {
            rig.look_for(|it| it.owner == Some(BOB.uid)).is_none().then_some(())
        });
    }
    let peak = rig.peak_bytes(0);
    assert!(peak < 6 * MEMORY as u64, "n0 held {peak} bytes");
}

fn connections_at_doors() {
    let rig = small();
    let open = |user: User| {
        let listener = user.node(&rig, 1).listen("served", Framing::Bytes, 999).unwrap();
        let (listen, name) = ((rig.0.node(0).ip, 0).into(), "served".into());
        match ask(&mut user.control(&rig, 0), Request::OpenInboundDoor { listen, name }) {
            Ok(Response::Door { address, .. }) => (listener, address),
            other => panic!("{other:?}"),
        }
    };
    let ((_his, crowded), (hers, quiet)) = (open(BOB), open(ANN));
    let _crowd: Vec<_> = (0..200).map(|_| TcpStream::connect(crowded).unwrap()).collect();
    let his = || BOB.control(&rig, 0).processes(PATIENCE).unwrap().len();
    eventually("his door fills", || (his() > 16).then_some(()));
    let visitor = TcpStream::connect(quiet).unwrap();
    hers.accept().unwrap().send(b"served").unwrap();
    assert_eq!(std::io::read_to_string(visitor).unwrap(), "served");
    assert_eq!(his(), 1 + 16);
}

/// His programs never answer a freeze, so that each of their moves lasts ten seconds.
fn turns_to_move() {
    let rig = Rig::with(USERS);
    let deaf = |_| {
        let mut socket = BOB.does(|| UnixStream::connect(rig.socket(0))).unwrap();
        socket
            .write_all(&frame(Kind::Hello, &[driftline_local::VERSION, 1, 0], b"/\0deaf\0"))
            .unwrap();
        socket
    };
    let (_sockets, mut bob): (Vec<_>, _) = ((0..32).map(deaf).collect(), BOB.control(&rig, 0));
    let his = || BOB.control(&rig, 0).processes(PATIENCE).unwrap();
    for process in eventually("all are there", || Some(his()).filter(|all| all.len() == 32)) {
        bob.send(Request::Move { process: process.id, target: id_of(&rig, 1) });
    }
    bob.flush().unwrap();
    let frozen = || his().iter().filter(|process| process.frozen).count();
    eventually("his moves begin", || (frozen() >= 2).then_some(()));
    ann_has_all_her_room(&rig);
    assert!(frozen() <= 2);
}

/// Each says hello and exits Driftline, but goes on running, and the node must go on attending it.
fn programs_that_have_left() {
    let rig = small();
    let words = [hello(), frame(Kind::Exit, &[], b"")].concat();
    let words: String = words.iter().map(|byte| format!("\\{byte:03o}")).collect();
    let mut command = Command::new("/bin/sh");
    // It lasts as long as the node reads its output.
    let script = format!("printf '{words}' >&0; while echo; do sleep 1; done");
    let bob = BOB.node(&rig, 0);
    command.args(["-c", &script]).current_dir("/");
    let mut started = 0;
    for _ in 0..100 {
        match bob.spawn(&command, vec![], None) {
            Ok(child) => {
                started += 1;
                eventually("it leaves", || {
                    rig.look_for(|it| it.id == in_core(child)).is_none().then_some(())
                });
            }
            // Programs that have left take no place among his eight processes.
            Err(error) if started > 8 => assert_says(error, "have yet to end"),
            Err(error) => panic!("after {started}: {error}"),
        }
    }
    let is_his = |it: &std::fs::DirEntry| {
        std::fs::read(it.path().join("cmdline"))
            .is_ok_and(|it| it.ends_with(format!("{script}\0").as_bytes()))
            && std::fs::read_to_string(it.path().join("status"))
                .is_ok_and(|it| it.contains(&format!("PPid:\t{}\n", rig.0.node(0).pid.unwrap())))
    };
    assert_eq!(std::fs::read_dir("/proc").unwrap().flatten().filter(is_his).count(), started);
    let threads = std::fs::read_dir(format!("/proc/{}/task", rig.0.node(0).pid.unwrap()));
    assert!((16..64).contains(&threads.unwrap().count()));
    ann_has_all_her_room(&rig);
}

/// A busy machine only makes them slower still.
fn dear_calls() {
    let rig = Rig::with(USERS);
    let (bob, began) = (BOB.node(&rig, 0), Instant::now());
    (0..125).for_each(|_| _ = bob.launch("no such kind", "", b"", vec![], 0).unwrap());
    assert!(began.elapsed() > Duration::from_millis(950), "{:?}", began.elapsed());
}

/// Each of a stage's outputs keeps one write outside the quota, for as long as that waits.
fn memory_in_a_stages_inherited_pipes() {
    let rig = Rig::with(USERS);
    let script = "import os; os.write(3, bytes(1 << 20))";
    let line = format!("/usr/bin/python3 -c '{script}'");
    let mut shell = Command::new("/bin/sh");
    shell.args(["-c", "exec $0 run \"$1\" 3>&1 >/dev/null </dev/null", DRIFTLINE, &line]);
    let writes = || -> u64 {
        (0..NODES).map(|it| ROOT.control(&rig, it).usage(PATIENCE).unwrap().host.writes).sum()
    };
    assert_eq!(rig.run(0, &mut shell).finish().len(), 1 << 20);
    assert!(writes() >= 16, "a mebibyte was saved in {} writes at most", writes());
}

//! Bob tries everything against Ann's processes, streams and names.

use std::fs;
use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::os::unix::net::UnixStream;
use std::thread;

use driftline_client::{Cause, Direction, Framing};
use driftline_cluster::ClusterDir;
use driftline_core::{MoveOutcome, MoveRefusal};
use driftline_local::Kind;
use driftline_node::program::Launch;
use driftline_node::users::Who;

use super::*;
use crate::hostile::{frame, hello};
use crate::rig::{NODES, cause};

crate::tests! {
    another_users_names_are_closed_unless_shared,
    a_shared_name_gives_what_it_says_and_no_more,
    no_number_leads_to_another_processs_streams,
    another_users_processes_can_be_neither_seen_nor_touched,
    a_shared_process_stays_shared_as_it_moves_until_it_is_not,
    only_administrators_manage_nodes,
    a_node_admits_only_its_users_and_root_only_if_told,
    a_stage_runs_as_its_user_and_its_streams_and_memory_are_private,
    a_user_serves_on_a_port_that_is_not_roots,
    a_user_benches_a_listener_on_nodes_of_their_own,
    a_program_cannot_write_the_nodes_log,
    a_users_words_cannot_drive_an_administrators_terminal,
    a_default_directory_that_another_has_made_is_not_trusted,
    a_program_that_holds_its_pipes_lock_does_not_hold_its_node,
    a_socket_that_lingers_cannot_be_passed_to_a_node,
    a_child_holds_nothing_of_its_nodes,
    nothing_listens_beyond_loopback,
}

fn another_users_names_are_closed_unless_shared() {
    let rig = Rig::with(USERS);
    let (ann, bob) = (ANN.node(&rig, 0), BOB.node(&rig, 1));
    let mut fifo = ann.open_fifo("fifo", Direction::Read).unwrap();
    let _bound = (ann.bind_datagram("datagram"), ann.listen("listener", Framing::Bytes, 1));
    for name in ["fifo", "datagram", "listener", "missing"].map(|name| format!("~61001/{name}")) {
        assert_eq!(cause(bob.open_fifo(&name, Direction::Read)), Cause::Denied);
        assert_eq!(cause(bob.open_fifo(&name, Direction::Write)), Cause::Denied);
        assert_eq!(cause(bob.connect_to(&name, None)), Cause::Denied);
        assert_eq!(cause(bob.join_listener(&name)), Cause::Denied);
        assert_eq!(cause(bob.listen(&name, Framing::Bytes, 1)), Cause::Denied);
        assert_eq!(cause(bob.bind_datagram(&name)), Cause::Denied);
    }
    for disguise in ["~61002/~61001/fifo", "~0/~61001/fifo", "~061001/fifo", "~4295028297/fifo"] {
        assert_eq!(cause(bob.open_fifo(disguise, Direction::Write)), Cause::Denied, "{disguise}");
    }

    // The same words are names of his own, so he can neither squat on hers nor reach them.
    assert_eq!(cause(bob.connect_to("listener", None)), Cause::NoSuchName);
    let _his = bob.listen("listener", Framing::Bytes, 1).unwrap();
    let his = bob.open_fifo("fifo", Direction::Read).unwrap();
    bob.open_fifo("fifo", Direction::Write).unwrap().send(b"his").unwrap();
    assert_eq!(his.receive(9).unwrap().unwrap().data, b"his"[..]);

    let admins = ADMIN.node(&rig, 2).open_fifo("~61001/fifo", Direction::Write).unwrap();
    admins.send(b"from an administrator").unwrap();
    admins.close().unwrap();
    assert_eq!(std::io::read_to_string(&mut fifo).unwrap(), "from an administrator");
}

fn a_shared_name_gives_what_it_says_and_no_more() {
    let rig = Rig::with(USERS);
    let (ann, bob) = (ANN.node(&rig, 0), BOB.node(&rig, 1));
    let hers = |name: &str| format!("~61001/{name}");
    let [service, feed, drop_box, others] =
        ["for/61002/service", "with/@62002/feed", "for/everyone/box", "with/7,8/feed"];
    assert_eq!(cause(bob.listen(&hers(service), Framing::Bytes, 1)), Cause::Denied);
    assert_eq!(cause(bob.open_fifo(&hers(service), Direction::Write)), Cause::NoSuchName);

    let listener = ann.listen(service, Framing::Bytes, 1).unwrap();
    assert_eq!(cause(bob.join_listener(&hers(service))), Cause::Denied);
    thread::scope(|scope| {
        scope.spawn(|| listener.accept().unwrap().send(b"served").unwrap());
        let connection = bob.connect_to(&hers(service), None).unwrap();
        assert_eq!(std::io::read_to_string(connection).unwrap(), "served");
    });

    let _others = ann.open_fifo(others, Direction::Write).unwrap();
    assert_eq!(cause(bob.open_fifo(&hers(others), Direction::Read)), Cause::Denied);
    let (from_bob, to_bob) =
        (ann.open_fifo(drop_box, Direction::Read).unwrap(), ann.open_fifo(feed, Direction::Write));
    assert_eq!(cause(bob.open_fifo(&hers(drop_box), Direction::Read)), Cause::Denied);
    let to_ann = bob.open_fifo(&hers(drop_box), Direction::Write).unwrap();
    let from_ann = bob.open_fifo(&hers(feed), Direction::Read).unwrap();
    for (to, from) in [(to_ann, from_bob), (to_bob.unwrap(), from_ann)] {
        to.send(b"shared").unwrap();
        assert_eq!(from.receive(9).unwrap().unwrap().data, b"shared"[..]);
    }
}

/// The local API takes no identifier of a stream or a process, but only the caller's own descriptors.
fn no_number_leads_to_another_processs_streams() {
    let rig = Rig::with(USERS);
    let witness = Witness::start(&rig);
    let seen = ROOT.control(&rig, 0).references(PATIENCE).unwrap();
    let ids = seen.iter().flat_map(|it| [it.id.0, it.inbox.0]);
    let numbers: Vec<_> = ids.flat_map(|id| [id.birth.0, id.serial]).chain(0..16).collect();
    let mut socket = BOB.does(|| UnixStream::connect(rig.socket(0))).unwrap();
    socket.write_all(&hello()).unwrap();
    for &it in &numbers {
        for (kind, numbers) in [
            (Kind::Read, &[it, 0, 9][..]),
            (Kind::Write, &[it, 0, 0]),
            (Kind::Duplicate, &[it]),
            (Kind::Recover, &[it]),
            (Kind::Shutdown, &[it, 1]),
            (Kind::Abandon, &[it]),
            (Kind::Close, &[it]),
        ] {
            socket.write_all(&frame(kind, numbers, b"")).unwrap();
        }
    }
    let (mut decoder, mut replies) = (driftline_local::Decoder::default(), Vec::new());
    while replies.len() <= 7 * numbers.len() {
        match decoder.take(usize::MAX).unwrap() {
            Some(reply) => replies.push(reply),
            None => _ = decoder.fill(&socket).unwrap(),
        }
    }
    for reply in &replies[1..] {
        assert_eq!((reply.kind, reply.numbers[1]), (Kind::Failed, Cause::BadDescriptor as u64));
    }
    witness.ends_whole();
}

fn another_users_processes_can_be_neither_seen_nor_touched() {
    let rig = Rig::with(USERS);
    let witness = Witness::start(&rig);
    let (process, id) = (in_core(witness.relay), witness.relay.to_string());
    let tunnel = || BOB.does(|| Client::connect_through(&rig.0.node(2).socket, "n1").unwrap());
    for mut bob in [BOB.control(&rig, 1), tunnel()] {
        assert_eq!(bob.processes(PATIENCE).unwrap(), []);
        assert_eq!(bob.inboxes(PATIENCE).unwrap(), []);
        assert_eq!(bob.references(PATIENCE).unwrap(), []);
        for request in [
            Request::Move { process, target: id_of(&rig, 2) },
            Request::Kill(process),
            Request::Locate(process),
            Request::Share { process, with: vec![Who::Everyone] },
        ] {
            let missing = Refusal::NoSuchProcess { process, went_to: None };
            assert_eq!(ask(&mut bob, request), Err(missing));
        }
    }
    for listing in ["ps", "streams"] {
        assert_eq!(BOB.runs(&rig, &[listing, "--json"]).unwrap().trim(), "[]");
        assert_says(ANN.runs(&rig, &[listing, "--json"]).unwrap(), &id);
    }
    for command in ["move", "kill", "share"] {
        assert_says(BOB.runs(&rig, &[command, &id]).unwrap_err(), "there is no process");
    }

    // Whoever moves it, it stays hers.
    for (mover, to) in [(ANN, "n2"), (ADMIN, "n0")] {
        mover.runs(&rig, &["move", &id, "--to", to]).unwrap();
        assert_eq!(rig.look_for(|it| it.id == process).unwrap().1.owner, Some(ANN.uid));
        assert_says(BOB.runs(&rig, &["kill", &id]).unwrap_err(), "there is no process");
    }
    for (user, went_to) in [(ANN, Some(id_of(&rig, 2))), (BOB, None)] {
        let told = ask(&mut user.control(&rig, 1), Request::Locate(process));
        assert_eq!(told, Err(Refusal::NoSuchProcess { process, went_to }));
    }
    witness.ends_whole();
}

fn a_shared_process_stays_shared_as_it_moves_until_it_is_not() {
    let rig = Rig::with(USERS);
    let ann = ANN.node(&rig, 0);
    let relay = Relay::start_on(&ann, &relay(&rig), None);
    let id = &relay.id.to_string();
    relay.passes_a_record();
    ANN.runs(&rig, &["share", id, "@62002"]).unwrap();
    for to in ["n1", "n2"] {
        BOB.runs(&rig, &["move", id, "--to", to]).unwrap();
    }
    assert_says(BOB.runs(&rig, &["share", id, "everyone"]).unwrap_err(), "the process's owner");
    assert!(!BOB.runs(&rig, &["ps", "--json"]).unwrap().contains(&format!("{}\"", ann.process())));
    ANN.runs(&rig, &["share", id]).unwrap();
    assert_says(BOB.runs(&rig, &["kill", id]).unwrap_err(), "there is no process");
    relay.passes_a_record();

    ANN.runs(&rig, &["kill", id]).unwrap();
    assert_eq!(cause(relay.out_of.receive(1)), Cause::WriterLost);
}

fn only_administrators_manage_nodes() {
    let rig = Rig::with(USERS);
    let witness = Witness::start(&rig);
    let door = |port, name: &str| Request::OpenInboundDoor {
        listen: (rig.0.node(1).ip, port).into(),
        name: name.into(),
    };
    let launch = Launch { kind: "client".into(), command: "id".into(), arguments: "".into() };
    let tunnel = BOB.does(|| Client::connect_through(&rig.0.node(2).socket, "n1").unwrap());
    for mut bob in [BOB.control(&rig, 1), tunnel] {
        for request in [
            Request::Launch(launch.clone()),
            Request::Message { process: in_core(witness.relay), message: "".into() },
            Request::OpenOutboundDoor { name: "out".into(), allow: Vec::new() },
            door(80, "his"),
            door(0, "~61001/for/everyone/hers"),
            Request::Subscribe,
            Request::Cordon,
            Request::Drain { close_doors: true },
            Request::Uncordon,
            Request::DrainReport,
            Request::Stop,
        ] {
            let answer = ask(&mut bob, request.clone());
            assert!(matches!(answer, Err(Refusal::Denied(_))), "{request:?}: {answer:?}");
        }
    }
    assert_says(BOB.runs(&rig, &["spawn"]).unwrap_err(), "administrators");
    BOB.runs(&rig, &["down"]).unwrap_err();
    for private in ["pki/ca.key", "pki/n0.key", "logs/n0.log"] {
        let read = BOB.does(|| fs::read(rig.0.dir().join(private)));
        assert_eq!(read.unwrap_err().kind(), ErrorKind::PermissionDenied);
    }
    ADMIN.runs(&rig, &["cordon", "n2"]).unwrap();
    witness.ends_whole();
}

fn a_node_admits_only_its_users_and_root_only_if_told() {
    let rig = Rig::with(USERS);
    let turned_away = STRANGER.does(|| Node::connect_at(rig.socket(0)).err());
    assert_says(turned_away.unwrap(), "may not use this node");
    assert_says(ask(&mut STRANGER.control(&rig, 0), Request::Info).unwrap_err(), "may not use");

    let dir = ClusterDir::new(rig.0.dir());
    ROOT.runs(&rig, &["certs", "--out", dir.pki().to_str().unwrap(), "strict"]).unwrap();
    let _strict = rig.run(0, &mut by_hand(&rig, "strict", &dir.pki(), "--users 61001"));
    let knows =
        |node| ROOT.control(&rig, node).info(PATIENCE).unwrap().roster_size as usize > NODES;
    eventually("it joins", || (0..NODES).all(knows).then_some(()));
    let target = dir.client("strict").unwrap().info(PATIENCE).unwrap().identity.id;
    let socket = driftline_local::socket_beside(&dir.socket("strict"));
    for (user, refusal) in [(ROOT, Some("--allow-root")), (BOB, Some("--users")), (ANN, None)] {
        let node = user.node(&rig, 0);
        let relay = Relay::start_on(&node, &relay(&rig), None);
        relay.passes_a_record();
        let connected = user.does(|| Node::connect_at(&socket));
        match (rig.ask(0, Request::Move { process: in_core(relay.id), target }), refusal) {
            (Response::Moved(MoveOutcome::Completed), None) => drop(connected.unwrap()),
            (
                Response::Moved(MoveOutcome::Refused(MoveRefusal::RestoreFailed(why))),
                Some(flag),
            ) => {
                assert_says(why, flag);
                assert_says(connected.err().unwrap(), flag);
                // Nor can it be started there.
                let placed = Relay::start_on(&node, &super::relay(&rig), Some("strict"));
                placed.passes_a_record();
                assert_eq!(rig.look_for(|it| it.id == in_core(placed.id)).unwrap().0, 0);
            }
            other => panic!("{other:?}"),
        }
        relay.passes_a_record();
    }
}

fn a_stage_runs_as_its_user_and_its_streams_and_memory_are_private() {
    let rig = Rig::with(&format!("{USERS} --quota-program-memory 100MiB --quota-tasks 999"));
    let mark = format!("private-{}", rig.0.node(0).pid.unwrap());
    let script = format!("{{ echo $(id -u; id -G; ulimit -d; ulimit -u); exec -a {mark} cat; }}");
    let mut run = rig.run(0, ANN.command(&rig, &["run", &script]).stdin(Stdio::piped()));
    let mut lines = BufReader::new(run.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert_eq!(lines.next().unwrap(), "61001 61001 62001 102400 999");

    let is_it =
        |it: &PathBuf| fs::read(it.join("cmdline")).is_ok_and(|it| it.starts_with(mark.as_bytes()));
    let all = || fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.path());
    let program = eventually("the program", || all().find(is_it));
    let parent_of = |process: &Path| {
        let status = fs::read_to_string(process.join("status")).unwrap();
        status.split("PPid:").nth(1).unwrap().split_whitespace().next().unwrap().to_owned()
    };
    let adopter = parent_of(&program);
    let warden = parent_of(&Path::new("/proc").join(&adopter));
    // Images pass only through the memory and the descriptors of the warden and the node.
    let holders = [adopter, warden, rig.0.node(1).pid.unwrap().to_string()];
    for process in holders.map(|pid| Path::new("/proc").join(pid)).iter().chain([&program]) {
        for part in ["fd/0", "fd/1", "fd/2", "mem", "environ", "root/tmp"] {
            let opened = BOB.does(|| fs::File::open(process.join(part)));
            assert_eq!(opened.unwrap_err().kind(), ErrorKind::PermissionDenied, "{part}");
        }
    }
    assert_eq!(fs::read_dir(program.join("fd")).unwrap().count(), 3);
    run.0.stdin.take().unwrap().write_all(b"still hers\n").unwrap();
    assert_eq!(lines.collect::<Vec<_>>(), ["still hers"]);
    assert!(run.0.wait().unwrap().success());
}

fn a_user_serves_on_a_port_that_is_not_roots() {
    let rig = Rig::with(USERS);
    let serve = |address| ["serve", "--listen", address, "--", "id", "-u"];
    assert_says(ANN.runs(&rig, &serve("127.0.0.1:1023")).unwrap_err(), "administrators");
    let mut serving = rig.run(0, &mut ANN.command(&rig, &serve("127.0.0.1:0")));
    let address = BufReader::new(serving.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let mut answer = String::new();
    TcpStream::connect(&address).unwrap().read_to_string(&mut answer).unwrap();
    assert_eq!(answer, "61001\n");
    assert_eq!(rig.find("door").1.owner, Some(ANN.uid));
    drop(serving);
    eventually("the door closes", || TcpStream::connect(&address).err());
}

fn a_user_benches_a_listener_on_nodes_of_their_own() {
    let rig = Rig::with(USERS);
    let (directory, sizes) = (open_directory(&rig), "sizes = [[512, 1]]");
    let group =
        format!("[[group]]\nname = 'door'\nkind = 'listener'\nsinks = 4\nrate = 20\n{sizes}");
    std::fs::write(directory.join("w.toml"), format!("nodes = 3\nduration_s = 1\n{group}"))
        .unwrap();
    // Only a build of the whole workspace makes this.
    super::within_reach(
        &rig,
        &std::path::Path::new(super::DRIFTLINE).with_file_name("driftline-lab"),
    );
    let mut bench = BOB.command(&rig, &["bench", "w.toml"]);
    let output = bench.current_dir(&directory).env("TMPDIR", &directory).output().unwrap();
    assert_says(String::from_utf8_lossy(&output.stdout), "served, 0 failed");
    assert!(output.status.success(), "{output:?}");
}

fn a_program_cannot_write_the_nodes_log() {
    let rig = Rig::with(USERS);
    let mut command = Command::new("/bin/sh");
    let script = r"printf 'ERROR forged\033[2J\n'; yes | head -c 50000000";
    let (bob, log) = (BOB.node(&rig, 0), rig.0.node(0).log);
    let id =
        in_core(bob.spawn(command.args(["-c", script]).current_dir("/"), vec![], None).unwrap());
    eventually("its end", || rig.look_for(|it| it.id == id).is_none().then_some(()));
    let log = fs::read_to_string(log).unwrap();
    assert_says(log.lines().find(|line| line.contains("forged")).unwrap(), "user=61002");
    assert!(!log.contains('\x1b') && log.len() < 1 << 20, "{} bytes", log.len());
}

fn a_users_words_cannot_drive_an_administrators_terminal() {
    let rig = Rig::with(USERS);
    let mut socket = BOB.does(|| UnixStream::connect(rig.socket(0))).unwrap();
    let hello = frame(Kind::Hello, &[driftline_local::VERSION, 1, 0], b"/\0sly\x1b[2J\0");
    socket.write_all(&hello).unwrap();
    let (_, sly) = rig.find("sly [2J");
    thread::scope(|scope| {
        scope.spawn(|| rig.refuses(sly.id, "no  [2J way"));
        eventually("its freeze", || rig.look_for(|it| it.frozen));
        socket.write_all(&frame(Kind::NotSaved, &[1], b"no\n\x1b[2J way")).unwrap();
    });
}

fn a_default_directory_that_another_has_made_is_not_trusted() {
    let rig = Rig::with(USERS);
    let trap = rig.0.dir().join(format!("driftline-{}", ANN.uid));
    fs::create_dir(&trap).unwrap();
    std::os::unix::fs::symlink(rig.0.dir().join("sockets"), trap.join("sockets")).unwrap();
    std::os::unix::fs::chown(&trap, Some(BOB.uid), None).unwrap();
    let mut run = ANN.command(&rig, &["run", "true"]);
    let output = run.env_remove("DRIFTLINE_DIR").env("TMPDIR", rig.0.dir()).output().unwrap();
    assert_says(String::from_utf8_lossy(&output.stderr), "belongs to another user");
}

/// `splice` keeps the lock of its input while it waits for its output, which waits for the node.
fn a_program_that_holds_its_pipes_lock_does_not_hold_its_node() {
    let rig = Rig::with(USERS);
    let splice = "/usr/bin/python3 -c 'import os\nwhile os.splice(0, 1, 1 << 20): pass'";
    let pipeline = format!("head -c 20000000 /dev/zero | {splice} | wc -c");
    assert_eq!(BOB.runs(&rig, &["run", &pipeline]).unwrap(), "20000000\n");

    // Unlike a write that is made again after a move, a splice may have more to write by then.
    let pipeline = format!("cat | {splice}");
    let mut run = ROOT.command(&rig, &["run", "--verbose", "--churn", "20", &pipeline]);
    let mut run = rig.run(0, run.stdin(Stdio::piped()).stderr(Stdio::piped()));
    let (mut input, log) = (run.0.stdin.take().unwrap(), run.0.stderr.take().unwrap());
    let (moves, mut written) = (AtomicU64::new(0), Vec::new());
    let is_a_move = |line: &String| line.contains("pass'`) moved");
    let read = thread::scope(|scope| {
        let lines = BufReader::new(log).lines().map(Result::unwrap);
        scope.spawn(|| {
            lines.filter(is_a_move).for_each(|_| _ = moves.fetch_add(1, Ordering::Relaxed))
        });
        let reader = scope.spawn(|| run.finish());
        for number in (0..).take_while(|_| moves.load(Ordering::Relaxed) < 20) {
            let record = format!("{number:4000}\n");
            input.write_all(record.as_bytes()).unwrap();
            written.extend(record.bytes());
        }
        drop(input);
        reader.join().unwrap()
    });
    assert!(read.as_bytes() == written, "{} bytes of {}", read.len(), written.len());
}

/// The node would close it, and wait for as long as it was set to linger.
fn a_socket_that_lingers_cannot_be_passed_to_a_node() {
    let rig = Rig::with(USERS);
    let pass = "import socket, sys
for path in sys.argv[1:]:
    node = socket.socket(socket.AF_UNIX)
    node.connect(path)
    try: socket.send_fds(node, [b'x'], [0])
    except PermissionError: print('refused')";
    let mut python = Command::new("python3");
    python.args(["-c", pass]).arg(rig.socket(0)).arg(rig.0.node(0).socket);
    assert_eq!(rig.run(0, &mut python).finish(), "refused\nrefused\n");
}

fn a_child_holds_nothing_of_its_nodes() {
    let rig = Rig::with(USERS);
    let mut command = Command::new("/bin/sh");
    command.args(["-c", "echo holds $(ls /proc/$$/fd) as $(id -G)"]).current_dir("/");
    let bob = BOB.node(&rig, 0);
    bob.spawn(&command, vec![], None).unwrap();
    bob.spawn(command.current_dir(rig.0.dir().join("pki")), vec![], None).unwrap();
    let log = || fs::read_to_string(rig.0.node(0).log).unwrap();
    // The last is the shell's own, for the listing.
    for phrase in ["holds 0 1 2 3 as 61002 62002", "pki: Permission denied"] {
        eventually(phrase, || log().contains(phrase).then_some(()));
    }
}

fn nothing_listens_beyond_loopback() {
    let rig = Rig::on_etcd("");
    let addresses = [ports(&rig, "--tcp"), ports(&rig, "--udp")].concat();
    // Each node's four, for TCP, heartbeats, their answers and channels, and each member's one.
    assert_eq!(addresses.len(), 5 * NODES, "{addresses:?}");
    assert!(addresses.iter().all(|address| address.ip().is_loopback()), "{addresses:?}");
}

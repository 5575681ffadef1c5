//! Doors, with ordinary TCP clients and servers on the other side.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use driftline_core::{
    CallError, Direction, Framing, MoveOutcome, MoveRefusal, Reply, Request as Call,
};
use driftline_node::control::Destination;
use driftline_node::control::{Request, Response};
use driftline_service::door::{dial_request, dial_result};
use socket2::{SockRef, Socket, TcpKeepalive};

use crate::cluster::{Cluster, End, PATIENCE, eventually, sockets};
use crate::programs::{Command, Role, pattern};

const DOOR: usize = 0;
const WORKER: usize = 1;

pub fn open_door(cluster: &mut Cluster, name: &str) -> SocketAddr {
    let request =
        Request::OpenInboundDoor { listen: "127.0.0.1:0".parse().unwrap(), name: name.to_owned() };
    let Response::Door { address, .. } = cluster.ask(DOOR, request) else { panic!() };
    address
}

fn loopback() -> Vec<Destination> {
    vec!["127.0.0.1".parse().unwrap()]
}

fn patient(socket: TcpStream) -> TcpStream {
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket
}

/// The two ends of one connection through an inbound door.
fn inbound(cluster: &mut Cluster) -> (TcpStream, End) {
    let worker = cluster.puppet(WORKER);
    let listen = Call::Listen { name: "web".to_owned(), framing: Framing::Bytes, backlog: 8 };
    let listener = cluster.open(worker, listen);
    let client = TcpStream::connect(open_door(cluster, "web")).unwrap();
    (patient(client), cluster.open(worker, Call::Accept(listener.1)))
}

fn dial(cluster: &mut Cluster, request: &[u8]) -> io::Result<End> {
    let process = cluster.puppet(WORKER);
    let socket = cluster.open(process, Call::Connect { name: "out".to_owned() });
    cluster.write(socket, request).unwrap();
    dial_result(cluster.read(socket, 1).unwrap()[0]).map(|()| socket)
}

/// The two ends of one connection through an outbound door.
fn outbound(cluster: &mut Cluster) -> (TcpStream, End) {
    cluster.ask(DOOR, Request::OpenOutboundDoor { name: "out".to_owned(), allow: loopback() });
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let socket = dial(cluster, &dial_request(server.local_addr().unwrap())).unwrap();
    (patient(server.accept().unwrap().0), socket)
}

/// Once a connection is made, both doors must behave alike.
fn through_both_doors(test: impl Fn(&mut Cluster, TcpStream, End) + Sync) {
    thread::scope(|scope| {
        for connect in [inbound, outbound] {
            let test = &test;
            scope.spawn(move || {
                let mut cluster = Cluster::start(3);
                let (outside, inside) = connect(&mut cluster);
                test(&mut cluster, outside, inside);
            });
        }
    });
}

fn read_all(outside: &mut TcpStream) -> (Vec<u8>, Option<ErrorKind>) {
    let mut bytes = Vec::new();
    let error = outside.read_to_end(&mut bytes).err().map(|error| error.kind());
    (bytes, error)
}

fn assert_only_the_door_is_left(cluster: &mut Cluster) {
    eventually("the connection's process to end", || {
        cluster.processes(DOOR).iter().all(|it| it.command.starts_with("door")).then_some(())
    });
}

#[test]
fn a_connection_survives_the_moves_of_its_process() {
    through_both_doors(|cluster, mut outside, inside| {
        let echo = cluster.spawn(inside, Role::Echo, 2);
        let (mut sender, done) = (outside.try_clone().unwrap(), &AtomicBool::new(false));
        thread::scope(|scope| {
            let sent = scope.spawn(move || {
                let mut sent = 0;
                while !done.load(Ordering::Relaxed) {
                    sender.write_all(&pattern(sent, 70_000)).unwrap();
                    sent += 70_000;
                }
                sender.shutdown(Shutdown::Write).unwrap();
                sent
            });
            let echoed = scope.spawn(move || {
                let (mut echoed, mut buffer) = (0, vec![0; 100_000]);
                while let count @ 1.. = outside.read(&mut buffer).unwrap() {
                    assert!(buffer[..count] == pattern(echoed, count));
                    echoed += count as u64;
                }
                echoed
            });
            let outcomes: Vec<_> = (0..60).map(|step| cluster.try_move(echo.0, step % 3)).collect();
            done.store(true, Ordering::Relaxed);
            assert_eq!(outcomes, vec![MoveOutcome::Completed; 60]);
            assert_eq!(sent.join().unwrap(), echoed.join().unwrap());
        });
        assert_only_the_door_is_left(cluster);
    });
}

#[test]
fn the_outside_may_close_its_half_first() {
    through_both_doors(|cluster, mut outside, inside| {
        outside.write_all(b"question").unwrap();
        outside.shutdown(Shutdown::Write).unwrap();
        assert_eq!(cluster.read(inside, 100).unwrap(), b"question");
        assert_eq!(cluster.read(inside, 100).unwrap(), b"");
        cluster.write(inside, b"answer").unwrap();
        cluster.call(inside.0, Call::Close(inside.1)).unwrap();
        assert_eq!(read_all(&mut outside), (b"answer".to_vec(), None));
        assert_only_the_door_is_left(cluster);
    });
}

#[test]
fn the_inside_may_close_its_half_first() {
    through_both_doors(|cluster, mut outside, inside| {
        cluster.write(inside, b"question").unwrap();
        cluster.call(inside.0, Call::Shutdown(inside.1, Direction::Write)).unwrap();
        assert_eq!(read_all(&mut outside), (b"question".to_vec(), None));
        outside.write_all(b"answer").unwrap();
        drop(outside);
        assert_eq!(cluster.read(inside, 100).unwrap(), b"answer");
        assert_eq!(cluster.read(inside, 100).unwrap(), b"");
        assert_only_the_door_is_left(cluster);
    });
}

#[test]
fn an_outside_that_lingers_after_the_inside_has_closed_holds_nothing() {
    through_both_doors(|cluster, mut outside, inside| {
        cluster.write(inside, b"goodbye").unwrap();
        cluster.call(inside.0, Call::Close(inside.1)).unwrap();
        assert_only_the_door_is_left(cluster);
        assert_eq!(read_all(&mut outside), (b"goodbye".to_vec(), None));
    });
}

/// More than all the buffers on the way, the kernel's included.
const BUFFERED_MAX: u64 = 64 << 20;

#[test]
fn a_stalled_process_holds_the_outside_back() {
    through_both_doors(|cluster, mut outside, inside| {
        let sink = cluster.spawn(inside, Role::Sink { stalled: true }, 2);
        outside.set_write_timeout(Some(Duration::from_secs(1))).unwrap();
        let mut sent = 0;
        while let Ok(count) = outside.write(&pattern(sent, 100_000)) {
            sent += count as u64;
            assert!(sent < BUFFERED_MAX);
        }
        cluster.move_on(sink.0);
        outside.shutdown(Shutdown::Write).unwrap();
        cluster.command(sink.0, &Command::Finish);
        assert_eq!(cluster.outcome(sink), Ok(sent));
    });
}

#[test]
fn a_stalled_outside_holds_the_process_back() {
    through_both_doors(|cluster, mut outside, inside| {
        let source = cluster.spawn(inside, Role::Source { size: 100_000 }, 2);
        thread::sleep(Duration::from_secs(2));
        cluster.move_on(source.0);
        cluster.command(source.0, &Command::Finish);
        let (bytes, error) = read_all(&mut outside);
        assert!(error.is_none() && bytes == pattern(0, bytes.len()));
        assert!((bytes.len() as u64) < BUFFERED_MAX);
        assert_eq!(cluster.outcome(source), Ok(bytes.len() as u64));
    });
}

#[test]
fn a_lost_process_is_a_reset_after_its_saved_bytes() {
    through_both_doors(|cluster, mut outside, inside| {
        cluster.write(inside, &pattern(0, 200_000)).unwrap();
        cluster.stop(WORKER);
        let (bytes, error) = read_all(&mut outside);
        assert!(bytes == pattern(0, 200_000));
        assert_eq!(error, Some(ErrorKind::ConnectionReset));
        assert_only_the_door_is_left(cluster);
    });
}

#[test]
fn a_lost_process_resets_an_outside_that_only_writes() {
    through_both_doors(|cluster, mut outside, inside| {
        let echo = cluster.spawn(inside, Role::Echo, 2);
        outside.set_write_timeout(Some(Duration::from_millis(500))).unwrap();
        while outside.write(&[0; 100_000]).is_ok() {}
        cluster.ask(2, Request::Kill(echo.0));
        outside.set_write_timeout(Some(PATIENCE)).unwrap();
        let error = std::iter::repeat_with(|| outside.write(&[0; 100_000])).find_map(Result::err);
        assert!(matches!(
            error.unwrap().kind(),
            ErrorKind::ConnectionReset | ErrorKind::BrokenPipe
        ));
    });
}

/// More than the outside's kernel takes while nobody reads there.
const ANSWER_BYTES: usize = 1_000_000;
/// Longer than any error may take.
const STALL: Duration = Duration::from_millis(5_500);

#[test]
fn an_outside_that_stalls_still_gets_the_saved_bytes_of_a_lost_process() {
    through_both_doors(|cluster, mut outside, inside| {
        cluster.write(inside, &pattern(0, ANSWER_BYTES)).unwrap();
        cluster.ask(WORKER, Request::Kill(inside.0));
        thread::sleep(STALL);
        let (bytes, error) = read_all(&mut outside);
        assert_eq!((bytes.len(), error), (ANSWER_BYTES, Some(ErrorKind::ConnectionReset)));
        assert!(bytes == pattern(0, ANSWER_BYTES));
        assert_only_the_door_is_left(cluster);
    });
}

#[test]
fn an_outside_that_sends_on_after_a_close_still_gets_the_saved_bytes() {
    through_both_doors(|cluster, mut outside, inside| {
        cluster.write(inside, &pattern(0, ANSWER_BYTES)).unwrap();
        cluster.call(inside.0, Call::Close(inside.1)).unwrap();
        outside.write_all(&[0; 2_000_000]).unwrap();
        thread::sleep(STALL);
        assert!(read_all(&mut outside).0 == pattern(0, ANSWER_BYTES));
        assert_only_the_door_is_left(cluster);
    });
}

/// It has sent more than the door discards for an outside that only writes, but it has stopped.
#[test]
fn so_does_an_outside_that_reads_only_long_after_a_large_request() {
    through_both_doors(|cluster, mut outside, inside| {
        cluster.call(inside.0, Call::Shutdown(inside.1, Direction::Read)).unwrap();
        outside.write_all(&vec![0; 16 << 20]).unwrap();
        cluster.write(inside, &pattern(0, ANSWER_BYTES)).unwrap();
        cluster.call(inside.0, Call::Close(inside.1)).unwrap();
        thread::sleep(STALL);
        assert_eq!(read_all(&mut outside).0.len(), ANSWER_BYTES);
        assert_only_the_door_is_left(cluster);
    });
}

/// The connection's process is what a drain waits for.
#[test]
fn a_connection_lasts_until_the_outside_has_acknowledged_every_byte() {
    through_both_doors(|cluster, mut outside, inside| {
        outside.shutdown(Shutdown::Write).unwrap();
        assert_eq!(cluster.read(inside, 100).unwrap(), b"");
        cluster.write(inside, &pattern(0, ANSWER_BYTES)).unwrap();
        cluster.call(inside.0, Call::Close(inside.1)).unwrap();
        thread::sleep(STALL / 4);
        assert!(cluster.processes(DOOR).iter().any(|it| !it.command.starts_with("door")));
        assert!(read_all(&mut outside) == (pattern(0, ANSWER_BYTES), None));
        assert_only_the_door_is_left(cluster);
    });
}

#[test]
fn the_death_of_one_sharer_leaves_the_connection_to_the_others() {
    through_both_doors(|cluster, mut outside, inside| {
        let copy = cluster.open(inside.0, Call::Duplicate(inside.1));
        let sharer = cluster.spawn(copy, Role::Puppet, 2);
        cluster.ask(2, Request::Kill(sharer.0));
        thread::sleep(STALL / 4);
        outside.write_all(b"question").unwrap();
        assert_eq!(cluster.read(inside, 100).unwrap(), b"question");
        cluster.write(inside, b"answer").unwrap();
        cluster.call(inside.0, Call::Close(inside.1)).unwrap();
        // The sharer might have had more to say.
        assert_eq!(read_all(&mut outside), (b"answer".to_vec(), Some(ErrorKind::ConnectionReset)));
    });
}

#[test]
fn the_loss_of_the_last_reader_is_a_reset_though_a_writer_lives() {
    through_both_doors(|cluster, mut outside, inside| {
        let copy = cluster.open(inside.0, Call::Duplicate(inside.1));
        let reader = cluster.spawn(copy, Role::Puppet, 2);
        cluster.call(inside.0, Call::Shutdown(inside.1, Direction::Read)).unwrap();
        cluster.write(inside, b"saved").unwrap();
        cluster.ask(2, Request::Kill(reader.0));
        assert_eq!(read_all(&mut outside), (b"saved".to_vec(), Some(ErrorKind::ConnectionReset)));
    });
}

#[test]
fn a_reset_from_outside_is_a_loss() {
    through_both_doors(|cluster, outside, inside| {
        SockRef::from(&outside).set_linger(Some(Duration::ZERO)).unwrap();
        drop(outside);
        assert_eq!(cluster.read(inside, 100), Err(CallError::WriterLost));
        assert_only_the_door_is_left(cluster);
    });
}

#[test]
fn the_death_of_a_door_is_no_clean_close_on_either_side() {
    through_both_doors(|cluster, mut outside, inside| {
        cluster.stop(DOOR);
        assert_eq!(read_all(&mut outside).1, Some(ErrorKind::ConnectionReset));
        assert_eq!(cluster.read(inside, 100), Err(CallError::WriterLost));
    });
}

#[test]
fn a_connection_that_nobody_can_accept_is_reset() {
    let mut cluster = Cluster::start(2);
    let door = open_door(&mut cluster, "nobody");
    let outcome = TcpStream::connect(door).and_then(|client| patient(client).read(&mut [0]));
    assert_eq!(outcome.unwrap_err().kind(), ErrorKind::ConnectionReset);
    assert_only_the_door_is_left(&mut cluster);
}

fn waiting(cluster: &Cluster) -> usize {
    cluster.processes(DOOR).iter().filter(|it| it.command.starts_with("connection")).count()
}

/// A sharer that came to the door's node would accept them all at once, and swamp it.
#[test]
fn a_strained_door_lets_few_connections_wait_for_a_sharer_and_loses_none() {
    let mut cluster = Cluster::start(2);
    let worker = cluster.puppet(WORKER);
    let listen = Call::Listen { name: "web".to_owned(), framing: Framing::Bytes, backlog: 1024 };
    let listener = cluster.open(worker, listen);
    let door = open_door(&mut cluster, "web");
    let glutton = cluster.launch(Role::Glutton, DOOR);
    let clients: Vec<_> = (0..120).map(|_| TcpStream::connect(door).unwrap()).collect();
    eventually("connections to wait", || (waiting(&cluster) >= 64).then_some(()));
    // Each answer takes the node a turn, in which it would let eight more in.
    for _ in 0..4 {
        assert!(waiting(&cluster) <= 72, "the door does not hold back");
    }

    cluster.ask(DOOR, Request::Kill(glutton));
    for _ in &clients {
        cluster.open(worker, Call::Accept(listener.1));
    }
}

/// Had the sharers died, each 64 connections would otherwise wait for their own refusal in turn.
#[test]
fn a_strained_door_holds_no_connection_back_after_a_refusal() {
    let mut cluster = Cluster::start(2);
    let door = open_door(&mut cluster, "web");
    let refused = TcpStream::connect(door).and_then(|client| patient(client).read(&mut [0]));
    assert_eq!(refused.unwrap_err().kind(), ErrorKind::ConnectionReset);
    let worker = cluster.puppet(WORKER);
    let listen = Call::Listen { name: "web".to_owned(), framing: Framing::Bytes, backlog: 1024 };
    cluster.open(worker, listen);
    let glutton = cluster.launch(Role::Glutton, DOOR);
    let _clients: Vec<_> = (0..96).map(|_| TcpStream::connect(door).unwrap()).collect();
    eventually("every connection to be let in", || (waiting(&cluster) >= 96).then_some(()));
    cluster.ask(DOOR, Request::Kill(glutton));
}

#[test]
fn a_door_needs_a_free_port_or_name_and_stays_where_it_is() {
    let mut cluster = Cluster::start(2);
    let (listen, name) = (open_door(&mut cluster, "web"), "out".to_owned());
    let open = Request::OpenOutboundDoor { name: name.clone(), allow: loopback() };
    let Response::Launched(process) = cluster.ask(DOOR, open.clone()) else { panic!() };
    for request in [open, Request::OpenInboundDoor { listen, name }] {
        assert!(cluster.try_ask(WORKER, request).unwrap_err().to_string().contains("in use"));
    }

    let target = cluster.nodes[WORKER].identity.id;
    let pinned = MoveRefusal::SaveFailed("it is pinned to its node".to_owned());
    let outcome = cluster.ask(DOOR, Request::Move { process, target });
    assert_eq!(outcome, Response::Moved(MoveOutcome::Refused(pinned)));
}

#[test]
fn a_door_whose_name_has_gone_to_another_closes() {
    let mut cluster = Cluster::start(0);
    let open = |cluster: &mut Cluster, index| {
        let request = Request::OpenOutboundDoor { name: "out".to_owned(), allow: loopback() };
        let Response::Launched(door) = cluster.ask(index, request) else { panic!() };
        (index, door)
    };
    let (index, door) =
        cluster.outlive_the_arbiter(open, |cluster, index| _ = open(cluster, index));
    eventually("the door to close", || {
        cluster.processes(index).iter().all(|it| it.id != door).then_some(())
    });
}

#[test]
fn an_unreachable_server_gives_the_error_that_connect_would() {
    let mut cluster = Cluster::start(2);
    cluster.ask(DOOR, Request::OpenOutboundDoor { name: "out".to_owned(), allow: loopback() });
    let mut error = |request: &[u8]| dial(&mut cluster, request).err().map(|error| error.kind());
    let bound = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
    bound.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
    let address = bound.local_addr().unwrap().as_socket().unwrap();

    assert_eq!(error(&dial_request(address)), Some(ErrorKind::ConnectionRefused));
    assert_eq!(error(b"not an address\n"), Some(ErrorKind::InvalidInput));
    assert_eq!(error(&[b'x'; 200]), Some(ErrorKind::InvalidInput));

    // A listener whose backlog is full answers nothing at all.
    bound.listen(0).unwrap();
    let _filler = TcpStream::connect(address).unwrap();
    assert_eq!(error(&dial_request(address)), Some(ErrorKind::TimedOut));
}

/// A kernel does that when it answers a keepalive, a minute after its client has closed.
#[test]
fn a_reset_after_a_clean_close_with_nothing_in_flight_is_no_loss() {
    through_both_doors(|cluster, outside, inside| {
        outside.shutdown(Shutdown::Write).unwrap();
        assert_eq!(cluster.call(inside.0, Call::Read { from: inside.1, max: 1 }), Ok(Reply::End));
        let ends = [outside.peer_addr(), outside.local_addr()].map(|it| Some(it.unwrap().into()));
        let is_the_doors = |it: &Socket| [it.local_addr().ok(), it.peer_addr().ok()] == ends;
        let second = Duration::from_secs(1);
        let soon = TcpKeepalive::new().with_time(second).with_interval(second);
        sockets().find(is_the_doors).unwrap().set_tcp_keepalive(&soon).unwrap();
        forget_soon(outside);
        assert_only_the_door_is_left(cluster);
        assert_eq!(cluster.write(inside, b"late"), Err(CallError::BrokenPipe));
        assert_eq!(cluster.call(inside.0, Call::Close(inside.1)), Ok(Reply::Done));
    });
}

/// Closes the socket, and has the kernel forget it after a second.
fn forget_soon(socket: TcpStream) {
    let (number, seconds): (_, libc::c_int) = (socket.as_raw_fd(), 1);
    let (value, size) = ((&raw const seconds).cast(), size_of_val(&seconds) as libc::socklen_t);
    // SAFETY: this option reads one `int`.
    let set = unsafe { libc::setsockopt(number, libc::SOL_TCP, libc::TCP_LINGER2, value, size) };
    assert_eq!(set, 0);
}

#[test]
fn an_outside_that_closes_its_half_and_dies_with_its_answer_unread_is_lost() {
    through_both_doors(|cluster, outside, inside| {
        outside.shutdown(Shutdown::Write).unwrap();
        assert_eq!(cluster.call(inside.0, Call::Read { from: inside.1, max: 1 }), Ok(Reply::End));
        cluster.write(inside, b"answer").unwrap();
        outside.peek(&mut [0]).unwrap();
        drop(outside);
        assert_only_the_door_is_left(cluster);
        assert_eq!(cluster.write(inside, b"more"), Err(CallError::Lost));
    });
}

#[test]
fn a_close_with_bytes_unread_is_a_reset_after_the_answer() {
    for is_half_closed in [false, true] {
        through_both_doors(|cluster, mut outside, inside| {
            outside.write_all(b"ab").unwrap();
            is_half_closed.then(|| outside.shutdown(Shutdown::Write).unwrap());
            assert_eq!(cluster.read(inside, 1).unwrap(), b"a");
            cluster.write(inside, b"answer").unwrap();
            cluster.call(inside.0, Call::Close(inside.1)).unwrap();
            let reset = Some(ErrorKind::ConnectionReset);
            assert_eq!(read_all(&mut outside), (b"answer".to_vec(), reset));
        });
    }
}

#[test]
fn a_shutdown_with_bytes_unread_is_an_end() {
    through_both_doors(|cluster, mut outside, inside| {
        outside.write_all(b"ab").unwrap();
        assert_eq!(cluster.read(inside, 1).unwrap(), b"a");
        cluster.call(inside.0, Call::Shutdown(inside.1, Direction::Write)).unwrap();
        assert_eq!(read_all(&mut outside), (Vec::new(), None));
        assert_eq!(cluster.read(inside, 1).unwrap(), b"b");
    });
}

#[test]
fn an_urgent_byte_resets_both_sides_after_the_bytes_before_it() {
    through_both_doors(|cluster, mut outside, inside| {
        SockRef::from(&outside).send_out_of_band(b"a!").unwrap();
        outside.write_all(b"b").ok();
        assert_eq!(cluster.read(inside, 9).unwrap(), b"a");
        assert_eq!(cluster.read(inside, 9), Err(CallError::WriterLost));
        assert_only_the_door_is_left(cluster);
    });
}

#[test]
fn connections_that_find_the_listeners_backlog_full_wait() {
    let mut cluster = Cluster::start(2);
    let worker = cluster.puppet(WORKER);
    let listen = Call::Listen { name: "web".to_owned(), framing: Framing::Bytes, backlog: 2 };
    let listener = cluster.open(worker, listen);
    let door = open_door(&mut cluster, "web");
    let clients = Vec::from_iter((0..8).map(|_| patient(TcpStream::connect(door).unwrap())));
    eventually("the backlog to overflow", || (waiting(&cluster) > 2).then_some(()));
    for _ in &clients {
        let inside = cluster.open(worker, Call::Accept(listener.1));
        cluster.write(inside, b"a").unwrap();
    }
    clients.iter().for_each(|mut it| it.read_exact(&mut [0]).unwrap());
}

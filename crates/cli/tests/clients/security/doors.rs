//! What users can do to each other, and to the machine, through a door to the outside.

use std::io::ErrorKind;
use std::net::{TcpListener, TcpStream};

use driftline_client::Framing;

use super::*;

crate::tests! {
    one_users_connections_shut_no_door_to_the_others,
    bytes_that_wait_at_a_door_count_against_their_writer,
    a_door_reaches_only_what_its_list_allows,
    a_door_takes_no_message_that_it_would_have_to_hold,
}

const DOOR: &str = "~0/for/everyone/out";

fn open(rig: &Rig, name: &str, allow: &str) {
    ROOT.runs(rig, &["door", name, "--on", "n0", "--allow", allow]).unwrap();
}

fn error_of(node: &Node, door: &str, server: SocketAddr) -> Option<ErrorKind> {
    node.dial(door, server).err().map(|error| error.kind())
}

/// It never accepts, but its kernel does.
fn server() -> (TcpListener, SocketAddr) {
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    rustix::net::listen(&server, 4096).unwrap();
    let address = server.local_addr().unwrap();
    (server, address)
}

fn one_users_connections_shut_no_door_to_the_others() {
    let (rig, (_server, address)) = (Rig::with(&format!("{USERS} --budget 16MiB")), server());
    open(&rig, DOOR, "127.0.0.1");
    let fill = |user: User| {
        let node = user.node(&rig, 1);
        (Vec::from_iter((0..1100).map_while(|_| node.dial(DOOR, address).ok())), node)
    };
    let (held, bob) = fill(BOB);
    assert!((100..1100).contains(&held.len()), "{}", held.len());
    let ann = ANN.node(&rig, 2);
    ann.dial(DOOR, address).unwrap();
    assert_eq!(error_of(&bob, DOOR, address), Some(ErrorKind::QuotaExceeded));

    // An administrator can fill the way out, and even that leaves the way in.
    let _all = fill(ADMIN);
    let listener = ann.listen("served", Framing::Bytes, 1).unwrap();
    let door =
        Request::OpenInboundDoor { listen: (rig.0.node(0).ip, 0).into(), name: "served".into() };
    let Ok(Response::Door { address, .. }) = ask(&mut ANN.control(&rig, 0), door) else { panic!() };
    let visitor = TcpStream::connect(address).unwrap();
    listener.accept().unwrap().send(b"served").unwrap();
    assert_eq!(std::io::read_to_string(visitor).unwrap(), "served");
}

fn bytes_that_wait_at_a_door_count_against_their_writer() {
    const QUOTA_BYTES: u64 = 16 << 20;
    let (rig, (_server, address)) = (Rig::with(&format!("{USERS} --quota-memory 16MiB")), server());
    open(&rig, DOOR, "127.0.0.1");
    let data = vec![1; 4 << 20];
    for _ in 0..12 {
        let bob = BOB.node(&rig, 1);
        let Ok(mut connection) = bob.dial(DOOR, address) else { continue };
        connection.set_write_timeout(Some(Duration::from_millis(200)));
        while connection.send(&data).is_ok() {}
        let held = ROOT.control(&rig, 0).usage(PATIENCE).unwrap().core;
        assert_eq!(held.accounts, 1);
        assert!(held.buffered_bytes <= QUOTA_BYTES + data.len() as u64, "{held:?}");
    }
}

fn a_door_reaches_only_what_its_list_allows() {
    let (rig, (_server, address)) = (Rig::with(USERS), server());
    let (bob, port) = (BOB.node(&rig, 1), address.port());
    assert_says(ROOT.runs(&rig, &["door", "out"]).unwrap_err(), "--allow");
    let denied = Some(ErrorKind::PermissionDenied);
    for (index, (allow, server, error)) in [
        ("0.0.0.0/0,::/0".to_owned(), format!("127.0.0.1:{port}"), denied),
        ("0.0.0.0/0,::/0".to_owned(), format!("0.0.0.0:{port}"), denied),
        ("0.0.0.0/0,::/0".to_owned(), format!("[::ffff:127.0.0.1]:{port}"), denied),
        (format!("127.0.0.1:{}", port - 1), format!("127.0.0.1:{port}"), denied),
        ("127.0.1.0/24".to_owned(), format!("127.0.0.1:{port}"), denied),
        (format!("127.0.0.0/8:{}-{port}", port - 1), format!("127.0.0.1:{port}"), None),
    ]
    .into_iter()
    .enumerate()
    {
        let door = format!("{DOOR}{index}");
        open(&rig, &door, &allow);
        assert_eq!(error_of(&bob, &door, server.parse().unwrap()), error, "{server} by {allow}");
    }
    assert_says(
        log_of(&rig, 0).lines().find(|it| it.contains("may not reach")).unwrap(),
        "user=61002",
    );
}

fn a_door_takes_no_message_that_it_would_have_to_hold() {
    let rig = Rig::with(USERS);
    let bob = BOB.node(&rig, 0);
    let listener = bob.listen("messages", Framing::Messages, 1).unwrap();
    let door =
        Request::OpenInboundDoor { listen: (rig.0.node(0).ip, 0).into(), name: "messages".into() };
    let Ok(Response::Door { address, .. }) = ask(&mut BOB.control(&rig, 0), door) else { panic!() };
    let visitor = TcpStream::connect(address).unwrap();
    let inside = listener.accept().unwrap();
    inside.send(b"message").ok();
    let read = std::io::Read::read(&mut &visitor, &mut [0; 8]);
    assert_eq!(read.unwrap_err().kind(), ErrorKind::ConnectionReset);
    inside.receive(1).unwrap_err();
    assert_says(log_of(&rig, 0), "a door carries bytes");
}

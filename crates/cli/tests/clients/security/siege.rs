//! Slow, oversized and malformed connections to every port and socket, beside a running pipeline.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::os::unix::net::UnixStream;

use driftline_client::Framing;
use driftline_cluster::ClusterDir;
use driftline_local::Kind;
use driftline_mesh::DEADLINE;
use driftline_pki::{Authority, CredentialPaths, Credentials};
use tokio_rustls::rustls::{ClientConnection, StreamOwned};

use super::*;
use crate::hostile::{frame, hello};
use crate::rig::{NODES, pattern};

crate::tests! {
    a_pipeline_outlasts_a_siege_of_every_port_and_socket,
}

/// More than a node lets wait for a handshake, and than a user may have of either kind of client.
const IDLE_AT_EACH: usize = 600;
const ROUND_GAP: Duration = Duration::from_millis(5);

#[derive(Clone)]
enum Place {
    Port(SocketAddr),
    Socket(PathBuf),
}

trait Connection: Read + Write + Send {}
impl<T: Read + Write + Send> Connection for T {}

impl Place {
    fn connect(&self) -> Option<Box<dyn Connection>> {
        let patience = Some(Duration::from_millis(200));
        Some(match self {
            Self::Port(address) => {
                let socket = TcpStream::connect_timeout(address, patience?).ok()?;
                socket.set_write_timeout(patience).and(socket.set_read_timeout(patience)).ok()?;
                // Or the closed ones would use up the machine's ports.
                rustix::net::sockopt::set_socket_linger(&socket, Some(Duration::ZERO)).ok()?;
                Box::new(socket)
            }
            Self::Socket(path) => {
                let socket = UnixStream::connect(path).ok()?;
                socket.set_write_timeout(patience).and(socket.set_read_timeout(patience)).ok()?;
                Box::new(socket)
            }
        })
    }
}

fn a_pipeline_outlasts_a_siege_of_every_port_and_socket() {
    let rig = Rig::on_etcd(&format!("{USERS} --metrics 127.0.0.1:0"));
    let witness = Witness::start(&rig);
    let _listener = bobs_door(&rig);
    let address = |node| ROOT.control(&rig, node).info(PATIENCE).unwrap().identity.address;
    let nodes: Vec<_> = (0..NODES).map(address).collect();
    let ports = ports(&rig, "--tcp");
    assert_eq!(ports.len(), 3 * NODES + 1, "links, metrics, the arbiter and the door");
    let sockets = (0..NODES).flat_map(|node| [rig.socket(node), rig.0.node(node).socket]);
    let places: Vec<_> =
        ports.into_iter().map(Place::Port).chain(sockets.map(Place::Socket)).collect();
    let (payloads, foreign) = (payloads(), foreign(&rig));

    let over = AtomicBool::new(false);
    let until_over = |round: &mut dyn FnMut(usize)| {
        for count in (0..).take_while(|_| !over.load(Ordering::Relaxed)) {
            round(count);
            thread::sleep(ROUND_GAP);
        }
    };
    thread::scope(|scope| {
        let _end = End(&over);
        let besiege = |siege: Box<dyn FnOnce() + Send + '_>| BOB.does(siege);
        for place in &places {
            scope.spawn(move || besiege(Box::new(|| trickle(place, &until_over))));
            let (payloads, foreign) = (&payloads, &foreign);
            scope
                .spawn(move || besiege(Box::new(|| batter(place, payloads, foreign, &until_over))));
        }
        for (node, &to) in nodes.iter().enumerate() {
            let ids = [id_of(&rig, (node + 1) % NODES), id_of(&rig, node)];
            scope.spawn(move || besiege(Box::new(|| pelt(to, ids, &until_over))));
        }

        // Long enough for a stream that was kept from its heartbeats to be lost.
        let began = Instant::now();
        while began.elapsed() < 2 * DEADLINE {
            witness.goes_on();
            let id = witness.relay.to_string();
            ANN.runs(&rig, &["move", &id]).unwrap();
            assert_eq!(ANN.runs(&rig, &["run", "seq 3 | tac"]).unwrap(), "3\n2\n1\n");
            rig.connected(0, 2, Framing::Bytes)[0].1.send(b"a new name, and a new stream").unwrap();
        }
    });
    eprintln!("the slowest record under siege took {:?}", witness.ends_whole());
    for node in 0..NODES {
        let links = ROOT.control(&rig, node).usage(PATIENCE).unwrap().links;
        assert!(links.resets == 0 && links.rejected > 100, "{links:?}");
        assert!(rig.peak_bytes(node) < driftline_node::Config::BUDGET_BYTES_DEFAULT);
    }
    for log in std::fs::read_dir(ClusterDir::new(rig.0.dir()).logs()).unwrap().flatten() {
        let lines = std::fs::read_to_string(log.path()).unwrap().lines().count();
        assert!(lines < 500, "{:?} has {lines} lines", log.path());
    }
}

type Rounds<'a> = &'a (dyn Fn(&mut dyn FnMut(usize)) + Sync);

/// Holds many connections, and sends each the start of something long, a byte at a time.
fn trickle(place: &Place, rounds: Rounds) {
    let slowly = [&[0x16, 3, 1, 0x3f, 0][..], &[1; 999]].concat();
    let mut held: Vec<Option<(Box<dyn Connection>, usize)>> = Vec::new();
    held.resize_with(IDLE_AT_EACH, || None);
    rounds(&mut |count| {
        for slot in held.chunks_mut(10).nth(count % (IDLE_AT_EACH / 10)).unwrap() {
            let (mut connection, sent) = match slot.take() {
                Some(known) => known,
                None => match place.connect() {
                    Some(new) => (new, 0),
                    None => continue,
                },
            };
            *slot =
                connection.write_all(&slowly[sent..][..1]).ok().map(|()| (connection, sent + 1));
        }
    });
}

/// Sends each payload in turn on a new connection, and then shakes hands as another cluster's node.
fn batter(place: &Place, payloads: &[Vec<u8>], foreign: &Credentials, rounds: Rounds) {
    let config = Arc::new(foreign.client_config().unwrap());
    rounds(&mut |count| {
        let Some(mut connection) = place.connect() else { return };
        if let Some(payload) = payloads.get(count % (payloads.len() + 1)) {
            return drop(connection.write_all(payload));
        }
        let name = ["arbiter", "n0", "n1", "n2"][count / (payloads.len() + 1) % 4];
        let tls = ClientConnection::new(config.clone(), name.try_into().unwrap()).unwrap();
        StreamOwned::new(tls, connection).write_all(&payloads[0]).ok();
    });
}

/// Datagrams of every length that claim to be from a peer, with numbers that would outrank its own.
fn pelt(to: SocketAddr, [peer, node]: [NodeId; 2], rounds: Rounds) {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let head = [peer.0, node.0, u64::MAX].map(u64::to_le_bytes).concat();
    let datagram = [head, pattern(60_000)].concat();
    rounds(&mut |_| {
        (0..200).chain([datagram.len()]).for_each(|size| _ = socket.send_to(&datagram[..size], to));
    });
}

/// Something wrong in each of the protocols, and all are sent to every place.
fn payloads() -> Vec<Vec<u8>> {
    let control = |body: &[u8]| [&(body.len() as u32).to_le_bytes(), body].concat();
    let request = |request: Request| control(&driftline_codec::encode(&(0u64, request)).unwrap());
    vec![
        b"GET / HTTP/1.1\r\n\r\n".to_vec(),
        Vec::new(),
        b"GET /metrics HTTP/1.1\r\nHost: x\r\n\r\n".repeat(1000),
        [&b"GET /livez HTTP/1.1\r\nX: "[..], &[b'x'; 1 << 20]].concat(),
        vec![0; 1 << 20],
        vec![0xff; 1 << 20],
        pattern(1 << 20),
        // A TLS handshake message that claims 16 MiB, and records that keep coming.
        [&[0x16, 3, 1, 0x40, 0, 1, 0xff, 0xff, 0xff][..], &[0; 0x3ffc]].concat().repeat(32),
        control(&pattern(5 << 20)),
        control(&[0, 4, 0xff, 0xff, 0xff, 0xff, 0x0f]),
        request(Request::References { after: None }).repeat(2_000),
        [request(Request::Reach("n1".into())), pattern(1 << 16)].concat(),
        [hello(), pattern(1 << 16)].concat(),
        [hello(), vec![255, 255, 255, 127, Kind::Write as u8, 0, 3, 0]].concat(),
        [hello(), frame(Kind::Launch, &[0], b"stage\0x\0\xff\xff\xff")].concat(),
        frame(Kind::Hello, &[driftline_local::VERSION, 1, 1 << 20], &vec![0; 1 << 20]),
    ]
}

/// It trusts this cluster, so that the handshake gets as far as its own certificate.
fn foreign(rig: &Rig) -> Credentials {
    let ours = CredentialPaths::in_directory(&ClusterDir::new(rig.0.dir()).pki(), "n0");
    let theirs = Authority::generate().unwrap().issue("n0", &[]).unwrap();
    Credentials { ca_pem: Credentials::load(&ours).unwrap().ca_pem, ..theirs }
}

/// Nobody accepts what comes through it.
fn bobs_door(rig: &Rig) -> driftline_client::Listener {
    let listener = BOB.node(rig, 1).listen("door", Framing::Bytes, 64).unwrap();
    let (listen, name) = ((rig.0.node(0).ip, 0).into(), "door".into());
    ask(&mut BOB.control(rig, 0), Request::OpenInboundDoor { listen, name }).unwrap();
    listener
}

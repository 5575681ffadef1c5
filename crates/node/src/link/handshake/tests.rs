//! Whom each side of a handshake accepts, when the other side checks nothing of itself.

use std::io::Read;
use std::net::TcpListener;
use std::thread;

use driftline_arbiter::{CERTIFICATE_NAME, Embedded};
use driftline_pki::Authority;

use super::*;
use crate::control::{Client, Request};
use crate::users::Source;

/// Only a failing test uses this up.
const PATIENCE: Duration = Duration::from_secs(30);

/// Shows the certificate for `key`, and calls itself `name`.
fn member(authority: &Authority, id: u64, key: &str, name: &str) -> Introduction {
    let credentials = authority.issue(key, &[]).unwrap();
    let me = Entry {
        id: NodeId(id),
        name: name.to_owned(),
        zone: String::new(),
        address: ([127, 0, 0, 1], 0).into(),
        sign_key: [0; 32],
        give_up: Default::default(),
        certificate: credentials.certificate().unwrap(),
        duty: Default::default(),
    };
    Introduction::new(me, &credentials).unwrap()
}

/// Runs both sides until one fails, or until the callee has accepted the greeting. `None` asks the
/// callee to relay.
fn call(caller: &Introduction, callee: &Introduction, errand: Option<Errand>) -> Result<(), Fault> {
    let listener = TcpListener::bind(callee.me.address)?;
    let to = Entry { address: listener.local_addr()?, ..callee.me.clone() };
    let (ip, beyond) = (to.address.ip(), Entry { id: NodeId(3), ..to.clone() });
    let dialled = match errand {
        Some(errand) => Handshake::dial(ip, &to, None, errand)?,
        None => Handshake::dial(ip, &beyond, Some(&to), Errand::Test)?,
    };
    let (socket, from) = listener.accept()?;
    socket.set_nonblocking(true)?;
    let accepted = Handshake::accept(TcpStream::from_std(socket), from, callee)?;
    let (mut sides, mut scratch) =
        (vec![(dialled, caller), (accepted, callee)], Scratch::default());
    loop {
        let (handshake, us) = sides.remove(0);
        match handshake.advance(us, &mut scratch)? {
            Progress::Pending { handshake, .. } => sides.push((handshake, us)),
            Progress::Greeted(_) => return Ok(()),
        }
    }
}

fn errands() -> [Option<Errand>; 3] {
    let user = Owner { uid: 1000, gid: 1000, groups: Vec::new(), source: Source::Kernel };
    let link = Errand::Link { epoch: Epoch::default(), is_tested: false };
    [Some(link), Some(Errand::Tunnel(user)), None]
}

#[test]
fn only_a_nodes_key_gets_a_link_a_tunnel_or_a_relay() {
    let authority = Authority::generate().unwrap();
    let node = member(&authority, 1, "alpha", "alpha");
    for errand in errands() {
        call(&member(&authority, 2, "beta", "beta"), &node, errand.clone()).unwrap();
        for (key, name) in
            [("arbiter", "arbiter"), ("arbiter", "Arbiter"), ("administrator", "administrator")]
        {
            let thief = member(&authority, 2, key, name);
            for (caller, callee) in [(&thief, &node), (&node, &thief)] {
                let outcome = call(caller, callee, errand.clone());
                assert!(matches!(outcome, Err(Fault::NoNode(_))), "{name}: {outcome:?}");
            }
        }
    }
}

#[test]
fn a_certificate_is_not_good_for_its_name_with_a_final_dot() {
    let authority = Authority::generate().unwrap();
    let node = member(&authority, 1, "alpha", "alpha");
    for errand in errands() {
        for key in ["gamma", "arbiter"] {
            let thief = member(&authority, 2, key, &format!("{key}."));
            let outcome = call(&thief, &node, errand.clone());
            assert!(matches!(outcome, Err(Fault::Impostor(_))), "{key}: {outcome:?}");
            call(&node, &thief, errand.clone()).unwrap_err();
        }
    }
}

/// A real node, for as long as this lasts.
struct Victim {
    entry: Entry,
    control: Client,
    arbiter: Embedded,
    _directory: tempfile::TempDir,
}

impl Victim {
    fn start(authority: &Authority) -> Self {
        let (anywhere, directory) = (([127, 0, 0, 1], 0).into(), tempfile::tempdir().unwrap());
        let arbiter = Embedded::start(anywhere, &authority.issue(CERTIFICATE_NAME, &[]).unwrap());
        let (arbiter, path) = (arbiter.unwrap(), directory.path().join("alpha"));
        let config = crate::Config {
            name: "alpha".into(),
            zone: String::new(),
            listen: anywhere,
            control: path.clone(),
            state_dir: path.with_extension("state"),
            arbiter: vec![arbiter.address()],
            credentials: authority.issue("alpha", &[]).unwrap(),
            budget_bytes: crate::Config::BUDGET_BYTES_DEFAULT,
            shared_bytes: crate::Config::SHARED_BYTES_DEFAULT,
            shared_streams: crate::Config::SHARED_STREAMS_DEFAULT,
            give_up: crate::Config::GIVE_UP_DEFAULT,
            users: Default::default(),
            drain_timeout: Some(Duration::ZERO),
            spin: Duration::ZERO,
        };
        thread::spawn(|| crate::run(config, Default::default()));
        let mut control = eventually(|| Client::connect(&path).ok());
        let crate::Identity { id, address, .. } = control.info(PATIENCE).unwrap().identity;
        let entry = Entry { id, address, ..member(authority, 0, "alpha", "alpha").me };
        Self { entry, control, arbiter, _directory: directory }
    }

    /// Returns the connection, once the node has welcomed it.
    fn greeted_by(&self, caller: &Introduction, errand: Errand) -> Box<Connection> {
        let mut dialled = Handshake::dial(caller.me.address.ip(), &self.entry, None, errand).ok();
        eventually(|| match dialled.take()?.advance(caller, &mut Scratch::default()).unwrap() {
            Progress::Pending { handshake, .. } => dialled.replace(handshake).and(None),
            Progress::Greeted(greeted) => Some(greeted.connection),
        })
    }
}

impl Drop for Victim {
    fn drop(&mut self) {
        self.control.call(Request::Stop, PATIENCE).ok();
    }
}

#[track_caller]
fn eventually<T>(mut attempt: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = attempt() {
            return found;
        }
        assert!(began.elapsed() < PATIENCE, "it never happened");
        thread::sleep(Duration::from_millis(1));
    }
}

#[test]
fn a_tunnel_ends_with_the_certificate_of_a_caller_that_is_in_no_roster() {
    let mut authority = Authority::generate().unwrap();
    let victim = Victim::start(&authority);
    authority.lifetime = Duration::from_secs(5);
    let thief = member(&authority, 2, "gamma", "gamma");
    let [_, Some(visit), _] = errands() else { unreachable!() };
    let socket = victim.greeted_by(&thief, visit).session.socket;
    eventually(|| tcp::unless_blocked((&socket).read(&mut [0; 256])).map_or(Some(0), |it| it));
    assert!(thief.me.certificate.time_left().is_zero());
}

#[test]
fn a_caller_loses_its_link_when_the_roster_shows_whose_id_it_took() {
    let authority = Authority::generate().unwrap();
    let mut victim = Victim::start(&authority);
    let [Some(link), ..] = errands() else { unreachable!() };
    let _link = victim.greeted_by(&member(&authority, 2, "gamma", "gamma"), link);
    let config = driftline_arbiter::ClientConfig {
        arbiter: vec![victim.arbiter.address()],
        me: member(&authority, 2, "beta", "beta").me,
        credentials: authority.issue("beta", &[]).unwrap(),
    };
    let _beta = driftline_arbiter::Client::start(config, || {}).unwrap();
    eventually(|| (victim.control.info(PATIENCE).unwrap().roster_size == 2).then_some(()));
    assert_eq!(victim.control.usage(PATIENCE).unwrap().links.open, 0);
}

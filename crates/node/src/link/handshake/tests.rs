//! Whom each side of a handshake accepts, when the other side checks nothing of itself.

use std::net::TcpListener;

use driftline_pki::Authority;

use super::*;
use crate::users::Source;

/// Shows the certificate for `key`, and calls itself `name`.
fn member(authority: &Authority, id: u64, key: &str, name: &str) -> Introduction {
    let credentials = authority.issue(key, &[]).unwrap();
    let me = Entry {
        id: NodeId(id),
        name: name.to_owned(),
        zone: String::new(),
        address: ([127, 0, 0, 1], 0).into(),
        sign_key: [0; 32],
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

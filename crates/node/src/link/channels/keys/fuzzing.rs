//! Lets a fuzzer speak in a channel's handshake, outside Noise's sealing and inside it.

use driftline_pki::Authority;

use super::*;
use crate::liveness;

const CHANNEL: ChannelId = ChannelId(7);
const CALL: Call = Call { epoch: Epoch { session: 0, link: 0 }, is_tested: false };

thread_local! {
    static MEMBERS: [Introduction; 2] = {
        let authority = Authority::generate().expect("an authority can be made");
        [1, 2].map(|id| member(&authority, id))
    };
}

/// The first byte says what the others are: a datagram, or changes to what a hello or a welcome seals.
pub fn handshake(bytes: &[u8]) {
    let Some((&kind, bytes)) = bytes.split_first() else { return };
    MEMBERS.with(|members| match kind % 4 {
        0 => assert!(!takes_datagram(members, bytes), "a datagram was forged"),
        1 => assert!(
            !takes_hello(members, keyring(3), bytes),
            "a key that nobody endorsed was taken"
        ),
        2 => assert!(takes_hello(members, keyring(1), bytes) || !bytes.is_empty()),
        _ => assert!(takes_welcome(members, bytes) || !bytes.is_empty()),
    });
}

fn takes_datagram([dialler, answerer]: &[Introduction; 2], datagram: &[u8]) -> bool {
    let Some((Header { channel, .. }, body)) = Header::read(datagram) else { return false };
    let slot = &mut Some(hello(dialler, answerer));
    keyring(2).answer(answerer, channel, body, |_| 0).is_ok()
        || Hello::finish(slot, dialler, answerer.me.id, channel, body).is_ok()
        || slot.is_none()
}

fn takes_hello([dialler, answerer]: &[Introduction; 2], sealer: Keyring, changes: &[u8]) -> bool {
    let attempt = || {
        let preface = Preface::new(dialler.me.id, answerer.me.id);
        let prologue = prologue(CHANNEL, preface);
        let builder = sealer.builder(&prologue)?.remote_public_key(&answerer.me.sign_key)?;
        let payload = (sealer.terms(dialler, 0), &dialler.me, CALL);
        let body =
            [preface.to_vec(), seal(builder.build_initiator()?, &payload, changes)?].concat();
        keyring(2).answer(answerer, CHANNEL, &body, |_| 0)
    };
    attempt().inspect(|it| assert_eq!(it.caller.name, dialler.me.name)).is_ok()
}

fn takes_welcome([dialler, answerer]: &[Introduction; 2], changes: &[u8]) -> bool {
    let attempt = || {
        let (hello, sealer) = (hello(dialler, answerer), keyring(2));
        let (preface, message) = Preface::read(&hello.body).expect("it was just written");
        let mut noise = sealer.builder(&prologue(CHANNEL, preface))?.build_responder()?;
        let _: Terms = read(&mut noise, message)?;
        let welcome = seal(noise, &sealer.terms(answerer, 0), changes)?;
        Hello::finish(&mut Some(hello), dialler, answerer.me.id, CHANNEL, &welcome)
    };
    attempt().is_ok()
}

/// Each change is three bytes: a place in the genuine payload, and what to put there.
fn seal(
    mut noise: HandshakeState,
    payload: &impl Serialize,
    changes: &[u8],
) -> Result<Vec<u8>, Fault> {
    let mut payload =
        driftline_codec::encode(payload).expect("a handshake's payload can be encoded");
    for &[low, high, byte] in changes.as_chunks().0 {
        let place = usize::from(u16::from_le_bytes([low, high])) % payload.len();
        payload[place] = byte;
    }
    write_bytes(&mut noise, &payload)
}

fn hello(dialler: &Introduction, answerer: &Introduction) -> Box<Hello> {
    keyring(1)
        .say_hello(dialler, &answerer.me, CHANNEL, CALL, 0)
        .expect("both keys are sound")
        .into()
}

fn keyring(id: u8) -> Keyring {
    Keyring::new([id; 32])
}

fn member(authority: &Authority, number: u8) -> Introduction {
    let (id, name) = (NodeId(number.into()), format!("n{number}"));
    let credentials = authority.issue(&name, &[]).expect("the name is valid");
    let me = Entry {
        id,
        name,
        zone: String::new(),
        address: ([127, 0, 0, number], 7400).into(),
        sign_key: liveness::Keys::new(id, keyring(number).secret).public_key(),
        give_up: Default::default(),
        certificate: credentials.certificate().expect("it was just issued"),
        duty: Default::default(),
    };
    Introduction::new(me, &credentials).expect("they were just issued")
}

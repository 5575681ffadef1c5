//! Lets a fuzzer speak in a channel's handshake, outside Noise's sealing and inside it.

use driftline_pki::Authority;

use super::*;
use crate::liveness;

pub(super) const CHANNEL: ChannelId = ChannelId(7);
pub(super) const CALL: Call = Call { epoch: Epoch { session: 0, link: 0 }, is_tested: false };

thread_local! {
    static MEMBERS: [Introduction; 3] = {
        let authority = Authority::generate().expect("an authority can be made");
        [1, 2, 3].map(|id| member(&authority, id))
    };
}

/// The first byte says the version, and what the others are: a datagram, or changes to what a hello or a
/// welcome seals.
pub fn handshake(bytes: &[u8]) {
    let Some((&kind, bytes)) = bytes.split_first() else { return };
    let version = if kind & 4 == 0 { Version::newest() } else { Version::oldest() };
    MEMBERS.with(|[dialler, answerer, third]| {
        let pair = Pair { version, dialler, answerer };
        match kind % 4 {
            0 => assert!(!pair.takes_datagram(bytes), "a datagram was forged"),
            1 => assert!(!pair.takes_hello(third, bytes), "one member has spoken for another"),
            2 => assert!(pair.takes_hello(dialler, bytes) || !bytes.is_empty()),
            _ => assert!(pair.takes_welcome(bytes) || !bytes.is_empty()),
        }
    });
}

struct Pair<'a> {
    version: Version,
    dialler: &'a Introduction,
    answerer: &'a Introduction,
}

impl Pair<'_> {
    fn takes_datagram(&self, datagram: &[u8]) -> bool {
        let Some((Header { channel, .. }, body)) = Header::read(datagram) else { return false };
        let slot = &mut Some(self.hello());
        keyring(2).answer(self.answerer, channel, body, |_| 0).is_ok()
            || Hello::finish(slot, self.dialler, self.answerer.me.id, channel, body).is_ok()
            || slot.is_none()
    }

    /// `sealer` has only its own secrets, and shows the dialler's certificate.
    fn takes_hello(&self, sealer: &Introduction, changes: &[u8]) -> bool {
        let Self { version, dialler, answerer } = *self;
        let attempt = || {
            let preface = Preface::new(version, dialler.me.id, answerer.me.id);
            let sealers = keyring(sealer.me.id.0 as u8);
            let exchange = sealers.begin(CHANNEL, preface, &answerer.me, true)?;
            let payload = (sealers.terms(dialler, 0), &dialler.me, CALL);
            let body = [preface.to_vec(), seal(exchange, sealer, &payload, changes)?].concat();
            keyring(2).answer(answerer, CHANNEL, &body, |_| 0)
        };
        attempt().inspect(|it| assert_eq!(it.caller.name, dialler.me.name)).is_ok()
    }

    fn takes_welcome(&self, changes: &[u8]) -> bool {
        let Self { dialler, answerer, .. } = *self;
        let attempt = || {
            let (hello, sealer) = (self.hello(), keyring(2));
            let (preface, message) = Preface::read(&hello.body)?;
            let mut exchange = sealer.begin(CHANNEL, preface, &answerer.me, false)?;
            exchange.open(message)?;
            let welcome = seal(exchange, answerer, &sealer.terms(answerer, 0), changes)?;
            Hello::finish(&mut Some(hello), dialler, answerer.me.id, CHANNEL, &welcome)
        };
        attempt().is_ok()
    }

    fn hello(&self) -> Box<Hello> {
        keyring(1)
            .say_hello(self.dialler, &self.answerer.me, (self.version, CHANNEL), CALL, 0)
            .expect("both keys are sound")
            .into()
    }
}

/// Each change is three bytes: a place in the genuine payload, and what to put there.
fn seal(
    mut exchange: Exchange,
    sealer: &Introduction,
    payload: &impl Serialize,
    changes: &[u8],
) -> Result<Vec<u8>, Fault> {
    let mut payload = driftline_codec::encode_in(Some(exchange.version), payload)
        .expect("a handshake's payload can be encoded");
    for &[low, high, byte] in changes.as_chunks().0 {
        let place = usize::from(u16::from_le_bytes([low, high])) % payload.len();
        payload[place] = byte;
    }
    exchange.seal(sealer, &payload)
}

pub(super) fn keyring(id: u8) -> Keyring {
    Keyring::new([id; 32])
}

pub(super) fn member(authority: &Authority, number: u8) -> Introduction {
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

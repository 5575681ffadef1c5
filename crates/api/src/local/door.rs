//! What a program and the inbound door that it launches say to each other. Both are plain text.

use std::net::SocketAddr;

use bytes::Bytes;

use super::Cause;

/// The kind of program to launch. It is given one end of a socket of messages, on which it answers
/// once, and it closes when that socket ends.
pub const DOOR_KIND: &str = "door";

/// The arguments of that launch: `ADDRESS plain NAME` or `ADDRESS proxy NAME`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DoorRequest {
    pub listen: SocketAddr,
    /// Of the listener.
    pub name: String,
    /// Each connection is to start with a header of version 2 of the PROXY protocol.
    pub tells_peers: bool,
}

impl DoorRequest {
    pub fn encode(&self) -> Bytes {
        let style = if self.tells_peers { "proxy" } else { "plain" };
        format!("{} {style} {}", self.listen, self.name).into()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let mut words = str::from_utf8(bytes).ok()?.splitn(3, ' ');
        let listen = words.next()?.parse().ok()?;
        let tells_peers = match words.next()? {
            "plain" => false,
            "proxy" => true,
            _ => return None,
        };
        Some(Self { listen, name: words.next()?.to_owned(), tells_peers })
    }

    /// `0 ADDRESS`, or the number of a cause and a message for people.
    pub fn encode_answer(answer: Result<SocketAddr, (Cause, String)>) -> Bytes {
        match answer {
            Ok(address) => format!("0 {address}").into(),
            Err((cause, why)) => format!("{} {why}", cause as u16).into(),
        }
    }

    pub fn decode_answer(bytes: &[u8]) -> Result<SocketAddr, (Cause, String)> {
        let text = String::from_utf8_lossy(bytes);
        let (number, rest) = text.split_once(' ').unwrap_or(("", "the door gave no answer"));
        let cause = || number.parse().ok().and_then(Cause::from_number).unwrap_or(Cause::Lost);
        rest.parse().ok().filter(|_| number == "0").ok_or_else(|| (cause(), rest.to_owned()))
    }
}

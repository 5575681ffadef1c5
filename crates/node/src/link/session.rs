//! TLS over one non-blocking socket. It borrows its buffers, and keeps only what is half done.

use std::io::{self, Read, Write};
use std::mem;

use mio::net::TcpStream;
use rustls::client::UnbufferedClientConnection;
use rustls::pki_types::CertificateDer;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, UnbufferedStatus, WriteTraffic};

use super::fault::Fault;
use crate::tcp::{self, unless_blocked};

/// The most that one link reads or writes in one turn of the loop.
pub(super) const TURN_BYTES: usize = 128 << 10;

/// Working space, shared by all of a node's sessions. A node that has none never needs it.
#[derive(Default)]
pub(super) struct Scratch {
    received: Vec<u8>,
    sealed: Vec<u8>,
}

impl Scratch {
    fn prepare(&mut self) {
        if self.received.is_empty() {
            // The slack is for records' headers and tags, and for a key update.
            *self = Self { received: vec![0; TURN_BYTES], sealed: vec![0; TURN_BYTES + 4096] };
        }
    }
}

pub(super) enum Tls {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
}

pub(super) struct Session {
    pub socket: TcpStream,
    /// Whether the kernel must hold to a low `TCP_NOTSENT_LOWAT`.
    pub is_narrow: bool,
    tls: Tls,
    /// The start of a record whose rest has not come.
    partial: Vec<u8>,
    /// Records that the socket has not yet taken.
    unsent: Vec<u8>,
}

/// What to do while stepping TLS.
struct Work<'a> {
    deliver: &'a mut dyn FnMut(&[u8]) -> Result<(), Fault>,
    plain: &'a [u8],
    sealed: &'a mut [u8],
    sealed_bytes: usize,
}

impl Session {
    pub fn new(socket: TcpStream, tls: Tls) -> Self {
        Self { socket, is_narrow: false, tls, partial: Vec::new(), unsent: Vec::new() }
    }

    pub fn is_handshaking(&self) -> bool {
        self.common().is_handshaking()
    }

    pub fn peer_is(&self, name: &str) -> bool {
        self.peer_chain().first().is_some_and(|own| driftline_pki::certifies(own, name))
    }

    pub fn peer_chain(&self) -> &[CertificateDer<'static>] {
        self.common().peer_certificates().unwrap_or_default()
    }

    /// Reads once, and says how that went.
    pub fn receive(
        &mut self,
        scratch: &mut Scratch,
        deliver: &mut dyn FnMut(&[u8]) -> Result<(), Fault>,
    ) -> Result<Received, Fault> {
        let kept = self.partial.len();
        scratch.prepare();
        if kept >= scratch.received.len() {
            return Err(Fault::Malformed("an endless handshake"));
        }
        let filled = match unless_blocked(self.socket.read(&mut scratch.received[kept..]))? {
            None => return Ok(Received::Nothing),
            Some(0) => return Err(Fault::Closed),
            Some(count) => kept + count,
        };
        scratch.received[..kept].copy_from_slice(&self.partial);
        let work = Work { deliver, plain: &[], sealed: &mut scratch.sealed, sealed_bytes: 0 };
        self.run(&mut scratch.received[..filled], work)?;
        Ok(if filled == scratch.received.len() { Received::Full } else { Received::Short })
    }

    /// Sends at most `TURN_BYTES`, and whatever TLS itself has to say, with one write.
    pub fn send(&mut self, plain: &[u8], scratch: &mut Scratch) -> Result<(), Fault> {
        // Every whole record was delivered when it was received.
        let deliver = &mut |_: &[u8]| Err(Fault::Malformed("a record out of turn"));
        scratch.prepare();
        let work = Work { deliver, plain, sealed: &mut scratch.sealed, sealed_bytes: 0 };
        let mut partial = mem::take(&mut self.partial);
        self.run(&mut partial, work)
    }

    /// Tries again with what the socket did not take.
    pub fn flush(&mut self) -> io::Result<()> {
        if self.is_blocked() {
            let unsent = mem::take(&mut self.unsent);
            self.write(&unsent)?;
        }
        Ok(())
    }

    /// If so, the socket will report when it has room.
    pub fn is_blocked(&self) -> bool {
        !self.unsent.is_empty()
    }

    fn run(&mut self, mut records: &mut [u8], mut work: Work) -> Result<(), Fault> {
        loop {
            let (used, again) = match &mut self.tls {
                Tls::Client(tls) => work.step(tls.process_tls_records(records))?,
                Tls::Server(tls) => work.step(tls.process_tls_records(records))?,
            };
            records = &mut records[used..];
            if !again {
                self.partial = records.to_vec();
                return Ok(self.write(&work.sealed[..work.sealed_bytes])?);
            }
        }
    }

    fn write(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() && !self.is_blocked() {
            let sent = match self.is_narrow {
                true => tcp::write_apart(&self.socket, bytes),
                false => self.socket.write(bytes),
            };
            match unless_blocked(sent)? {
                Some(count) => bytes = &bytes[count..],
                None => break,
            }
        }
        self.unsent.extend(bytes);
        Ok(())
    }

    fn common(&self) -> &rustls::CommonState {
        match &self.tls {
            Tls::Client(tls) => tls,
            Tls::Server(tls) => tls,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Received {
    Nothing,
    /// The socket is drained of data, though not of a close that came with it.
    Short,
    Full,
}

impl Work<'_> {
    /// Returns how many received bytes are done with, and whether to step again.
    fn step<Side>(&mut self, status: UnbufferedStatus<Side>) -> Result<(usize, bool), Fault> {
        let mut used = status.discard;
        match status.state? {
            ConnectionState::ReadTraffic(mut traffic) => {
                while let Some(record) = traffic.next_record().transpose()? {
                    used += record.discard;
                    (self.deliver)(record.payload)?;
                }
            }
            ConnectionState::EncodeTlsData(mut data) => {
                let encoded = data.encode(&mut self.sealed[self.sealed_bytes..]);
                self.sealed_bytes +=
                    encoded.map_err(|error: EncodeError| io::Error::other(error))?;
            }
            ConnectionState::TransmitTlsData(data) => data.done(),
            ConnectionState::WriteTraffic(traffic) => {
                self.seal(traffic)?;
                return Ok((used, false));
            }
            ConnectionState::BlockedHandshake => return Ok((used, false)),
            _ => return Err(Fault::Closed),
        }
        Ok((used, true))
    }

    fn seal<Side>(&mut self, mut traffic: WriteTraffic<Side>) -> io::Result<()> {
        if !self.plain.is_empty() {
            let sealed = traffic.encrypt(self.plain, &mut self.sealed[self.sealed_bytes..]);
            self.sealed_bytes += sealed.map_err(io::Error::other)?;
        }
        Ok(())
    }
}

//! A state that is too large to go as one frame, on its way from a moving program to its successor.
//!
//! The state that the core carries then has only an [`Offer`]. With that the target opens a tunnel, as
//! it does for a stage's memory, and the bytes pass in small pieces. The next is made only when the
//! sockets have room for it, so neither node ever holds the state, or spends long on it in one go.

use std::io::IoSlice;
use std::os::fd::OwnedFd;

use bytes::{Buf, Bytes};
use driftline_core::{NodeId, STATE_BYTES_MAX};
use driftline_local::Encoder;
use serde::{Deserialize, Serialize};

use crate::control::refusal_in;
use crate::program::{Context, Ticket};

/// A larger state is fetched. Copying this much takes a node about as long as opening a tunnel does.
pub const INLINE_BYTES_MAX: usize = 1 << 20;
pub const PIECE_BYTES: usize = 64 << 10;
/// How many pieces a program passes on before the node's other work has its turn.
pub const PIECES_PER_GO: usize = 4;
/// The target's reason if the tunnel breaks. The source reports that as any other loss of touch with it.
pub(crate) const TUNNEL_BROKE: &str = "the connection that carried its state ended";
/// Comes before the state. A node that refuses the tunnel sends the length of its refusal instead.
const MARK: [u8; 4] = [0; 4];
const REFUSAL_BYTES_MAX: usize = 4 << 10;

/// What the target needs to fetch the bytes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Offer {
    source: NodeId,
    ticket: Ticket,
    pub bytes: usize,
}

/// The source's side. Dropping it closes the tunnel, so it is kept until the move has ended.
pub struct Outflow {
    pub offer: Offer,
    tunnel: Option<OwnedFd>,
    /// How many bytes have been taken from the program.
    taken: usize,
    unsent: Bytes,
}

/// The target's side.
pub struct Inflow {
    tunnel: OwnedFd,
    bytes: usize,
    received: usize,
    /// What has come of the mark or of a refusal, until the mark is whole.
    preamble: Option<Vec<u8>>,
}

impl Outflow {
    pub fn offer(cx: &Context, bytes: usize) -> Result<Self, String> {
        let ticket = Ticket::draw().ok_or("the system has no random numbers")?;
        let offer = Offer { source: cx.node().id, ticket, bytes };
        Ok(Self { offer, tunnel: None, taken: 0, unsent: Bytes::from_static(&MARK) })
    }

    /// For [`crate::program::Program::fetched`]. The tunnel wakes the program from now on.
    pub fn on_fetched(&mut self, cx: &mut Context, ticket: Ticket, tunnel: OwnedFd) {
        if ticket == self.offer.ticket && self.tunnel.is_none() && cx.watch(&tunnel).is_ok() {
            self.tunnel = Some(tunnel);
        }
    }

    /// Sends a few pieces. `piece` is given the offset and the most bytes of the next, and returns none
    /// if it has none yet. Returns whether to call again without waiting for a socket.
    ///
    /// If the tunnel breaks, the target finds that too, and calls the move off.
    pub fn pump<E>(
        &mut self,
        mut piece: impl FnMut(usize, usize) -> Result<Bytes, E>,
    ) -> Result<bool, E> {
        let Some(tunnel) = &self.tunnel else { return Ok(false) };
        for _ in 0..PIECES_PER_GO {
            if self.unsent.is_empty() && self.taken < self.offer.bytes {
                self.unsent = piece(self.taken, PIECE_BYTES.min(self.offer.bytes - self.taken))?;
                self.taken += self.unsent.len();
            }
            match Encoder::send(tunnel, &[IoSlice::new(&self.unsent)]) {
                Ok(sent @ 1..) => self.unsent.advance(sent),
                _ => return Ok(false),
            }
        }
        Ok(true)
    }
}

impl Inflow {
    /// The tunnel wakes the program from now on.
    pub fn fetch(cx: &mut Context, offer: Offer) -> Result<Self, String> {
        if offer.bytes > STATE_BYTES_MAX {
            return Err(format!("its state is over the limit of {STATE_BYTES_MAX} bytes"));
        }
        let tunnel = cx.fetch(offer.source, offer.ticket).map_err(unfetched)?;
        cx.watch(&tunnel).and_then(|()| cx.watch_for(&tunnel, false)).map_err(unfetched)?;
        Ok(Self { tunnel, bytes: offer.bytes, received: 0, preamble: Some(Vec::new()) })
    }

    pub fn is_complete(&self) -> bool {
        self.received == self.bytes
    }

    /// The next piece with its offset. `None` if none is there, or all have come.
    pub fn next_piece(&mut self) -> Result<Option<(usize, Bytes)>, String> {
        while let Some(said) = &mut self.preamble {
            let is_refusal = said.len() >= MARK.len();
            let most = if is_refusal { REFUSAL_BYTES_MAX } else { MARK.len() } - said.len();
            match receive(&self.tunnel, most) {
                Ok(None) => return Ok(None),
                Ok(Some(more)) => said.extend(more),
                Err(_) if is_refusal => return Err(unfetched(refusal_in(&said[MARK.len()..]))),
                Err(error) => return Err(error),
            }
            self.preamble.take_if(|said| *said == MARK);
        }
        if self.is_complete() {
            return Ok(None);
        }
        let (offset, most) = (self.received, PIECE_BYTES.min(self.bytes - self.received));
        let Some(piece) = receive(&self.tunnel, most)? else { return Ok(None) };
        self.received += piece.len();
        Ok(Some((offset, piece.into())))
    }
}

/// `None` if nothing is there yet. The end of the tunnel is an error.
fn receive(tunnel: &OwnedFd, most: usize) -> Result<Option<Vec<u8>>, String> {
    let mut bytes = Vec::with_capacity(most);
    let ended = |_| TUNNEL_BROKE;
    Ok((driftline_local::receive(tunnel, &mut bytes).map_err(ended)? > 0).then_some(bytes))
}

fn unfetched(why: impl std::fmt::Display) -> String {
    format!("its state could not be fetched: {why}")
}

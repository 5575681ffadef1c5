//! Whole messages over one TLS connection.

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::AsyncWrite;
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;
use tokio_util::io::{poll_read_buf, poll_write_buf};

use crate::keys::Standing;

/// What the arbiter accepts in one message: a query, or a node's entry.
pub const REQUEST_BYTES_MAX: usize = 16 << 10;
/// What it may send in one, and may have unsent: the whole roster, or the whole ledger.
pub const REPLY_BYTES_MAX: usize = 256 << 20;

const HEADER_BYTES: usize = size_of::<u32>();
const IDLE_BUFFER_BYTES: usize = 4 << 10;

/// Every wait on it may be cancelled without losing anything.
pub struct Channel {
    stream: TlsStream<TcpStream>,
    pub standing: Standing,
    incoming: BytesMut,
    incoming_bytes_max: usize,
    outgoing: BytesMut,
}

impl Channel {
    pub fn new(
        stream: TlsStream<TcpStream>,
        standing: Standing,
        incoming_bytes_max: usize,
    ) -> io::Result<Self> {
        let (standing, (incoming, outgoing)) =
            (standing.of(stream.get_ref().1)?, Default::default());
        Ok(Self { stream, standing, incoming, incoming_bytes_max, outgoing })
    }

    /// Only queues the message. It leaves during `receive` or `flush`.
    pub fn send(&mut self, message: &impl Serialize) {
        let body = driftline_codec::encode(message).expect("every message can be encoded");
        self.outgoing.extend_from_slice(&(body.len() as u32).to_be_bytes());
        self.outgoing.extend_from_slice(&body);
    }

    pub async fn flush(&mut self) -> io::Result<()> {
        poll_fn(|context| self.poll_flush(context)).await
    }

    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        poll_fn(|context| {
            self.standing.check()?;
            if let Poll::Ready(Err(error)) = self.poll_flush(context) {
                return Poll::Ready(Err(error));
            }
            loop {
                if let Some(message) = take_message(&mut self.incoming, self.incoming_bytes_max)? {
                    return Poll::Ready(Ok(message));
                }
                self.incoming.reserve(IDLE_BUFFER_BYTES / 2);
                let stream = Pin::new(&mut self.stream);
                if ready!(poll_read_buf(stream, context, &mut self.incoming))? == 0 {
                    return Poll::Ready(Err(ErrorKind::UnexpectedEof.into()));
                }
            }
        })
        .await
    }

    /// Whether the other end showed a certificate that was issued for `name`.
    pub fn is_with(&self, name: &str) -> bool {
        self.standing.is_with(name)
    }

    /// Its end is then a reset, which the other side can tell from the close at this process's end.
    pub fn reset_when_dropped(&self) {
        self.stream.get_ref().0.set_zero_linger().ok();
    }

    /// For a protocol in which nothing more has been sent yet, in either direction.
    pub fn into_stream(self) -> TlsStream<TcpStream> {
        self.stream
    }

    fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.outgoing.len() > REPLY_BYTES_MAX {
            return Poll::Ready(Err(io::Error::other("the other end has stopped reading")));
        }
        while !self.outgoing.is_empty() {
            if ready!(poll_write_buf(Pin::new(&mut self.stream), context, &mut self.outgoing))? == 0
            {
                return Poll::Ready(Err(ErrorKind::WriteZero.into()));
            }
        }
        // Thousands of connections each carry one whole roster, and must not each keep room for it.
        self.outgoing = BytesMut::new();
        Pin::new(&mut self.stream).poll_flush(context)
    }
}

/// Removes the first message from `incoming`, once all of it is there.
pub fn take_message<T: DeserializeOwned>(
    incoming: &mut BytesMut,
    bytes_max: usize,
) -> io::Result<Option<T>> {
    let Some(&header) = incoming.first_chunk() else { return Ok(None) };
    let length = u32::from_be_bytes(header) as usize;
    if length > bytes_max {
        let reason = format!("a message of {length} bytes is too long");
        return Err(io::Error::new(ErrorKind::InvalidData, reason));
    }
    let Some(body) = incoming.get(HEADER_BYTES..HEADER_BYTES + length) else {
        return Ok(None);
    };
    let message = driftline_codec::decode(body)?;
    incoming.advance(HEADER_BYTES + length);
    if length > IDLE_BUFFER_BYTES {
        *incoming = BytesMut::from(&incoming[..]);
    }
    Ok(Some(message))
}

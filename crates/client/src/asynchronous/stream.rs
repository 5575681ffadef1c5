//! One end of a pipe, a FIFO or a socket.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use driftline_local::{Cause, DATA_BYTES_MAX, Kind, encode_timeout};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::endpoint::{is_an_endpoint, values};
use crate::session::{Books, Portion, RETRY_MICROS, Reply, Slot};
use crate::{Direction, Endpoint, Error, Message, Result, SetAside, Status};

/// As an `AsyncWrite` it writes ahead: what it has taken is saved once `flush` returns.
#[derive(Debug, Serialize, Deserialize)]
pub struct Stream {
    pub(crate) endpoint: Endpoint,
    read_timeout: Option<Duration>,
    write_timeout: Option<Duration>,
}

is_an_endpoint!(Stream, endpoint, |endpoint| Self {
    endpoint,
    read_timeout: None,
    write_timeout: None
});

impl Stream {
    /// Up to `max` bytes, or one whole message of any size. `None` is the end of the stream.
    pub async fn receive(&self, max: usize) -> Result<Option<Message>> {
        self.read_at_most(max, Portion::MessageOrUpTo(max)).await
    }

    /// Ends a read whose future was dropped, and returns what it had taken. On a stream that others
    /// read too, call this before closing.
    pub async fn stop_reading(&self) -> Result<Option<Message>> {
        let Endpoint { session, descriptor, .. } = &self.endpoint;
        if session.holds_reply(*descriptor).await {
            self.read_at_most(1, Portion::All).await
        } else {
            Ok(None)
        }
    }

    /// Returns once two nodes hold all of `data`, which is never split or interleaved.
    pub async fn send(&self, data: impl Into<Bytes>) -> Result<()> {
        if self.write_timeout.is_some() {
            return self.send_with(&data.into(), &[]).await;
        }
        let Endpoint { session, descriptor, .. } = &self.endpoint;
        session.send(*descriptor, data.into()).await
    }

    /// As `send`, and the reader gets duplicates of `pass` with the first byte. If this future is
    /// dropped, the write is delivered whole or not at all.
    pub async fn send_with(&self, data: &[u8], pass: &[&Endpoint]) -> Result<()> {
        let Endpoint { session, descriptor, .. } = &self.endpoint;
        let mut numbers = vec![*descriptor, encode_timeout(self.write_timeout), 0];
        let mut left = self.write_timeout;
        for endpoint in pass {
            numbers.push(endpoint.number_in(session)?);
            left = session.settle(endpoint.descriptor, Books::poll_may_pass, left).await?;
        }
        loop {
            numbers[1] = encode_timeout(session.settle(*descriptor, Books::poll_turn, left).await?);
            match session.call(Kind::Write, &numbers, data).await {
                Err(error) if error.is_for_lack_of_room() && self.write_timeout.is_none() => {
                    session.wait(&[RETRY_MICROS]).await.ok();
                }
                result => return result.map(drop),
            }
        }
    }

    /// Sends `data` without waiting for it to be saved, unless about 512 KiB are in flight.
    /// It has no timeout. A failure is reported by every later write, and leaves no gap.
    pub async fn write_ahead(&self, data: impl Into<Bytes>) -> Result<()> {
        self.endpoint.session.write_ahead(self.endpoint.descriptor, data.into()).await
    }

    /// Waits until every write in flight is saved.
    pub async fn saved(&self) -> Result<()> {
        self.endpoint.session.flush(self.endpoint.descriptor).await
    }

    /// Closes one direction of this endpoint, and not of its duplicates.
    pub async fn half_close(&self, direction: Direction) -> Result<()> {
        if direction == Direction::Read {
            return self.endpoint.session.stop_reading(self.endpoint.descriptor).await;
        }
        self.saved().await?;
        self.endpoint.session.with(|books| books.break_writes_off(self.endpoint.descriptor));
        let numbers = [self.endpoint.descriptor, direction as u64];
        self.endpoint.session.call(Kind::Shutdown, &numbers, &[]).await?;
        self.endpoint.on_output_closed();
        Ok(())
    }

    /// Bytes that were set aside when another reader of this stream was lost, if there are any.
    pub async fn recover(&self) -> Result<Option<SetAside>> {
        let Endpoint { session, descriptor, .. } = &self.endpoint;
        match session.take(Slot::Recover, &[*descriptor], Portion::All).await {
            Ok(Reply { data, values, .. }) => {
                Ok(Some(SetAside { data, maybe_delivered: values != [0] }))
            }
            Err(error) if error.cause() == Cause::WouldBlock => Ok(None),
            Err(error) => Err(error),
        }
    }

    pub async fn status(&self) -> Result<Status> {
        let reply =
            self.endpoint.session.call(Kind::Status, &[self.endpoint.descriptor, 2], &[]).await?;
        let [writers_lost, set_aside, flags @ ..] = values::<7>(reply)?;
        let [reading_lost, writing_lost, broken, _has_messages, unreachable] =
            flags.map(|flag| flag != 0);
        Ok(Status { writers_lost, set_aside, reading_lost, writing_lost, broken, unreachable })
    }

    /// A read that runs out of time has taken nothing. Zero makes reads non-blocking.
    pub fn set_read_timeout(&mut self, timeout: Option<Duration>) {
        self.read_timeout = timeout;
    }

    /// A write that runs out of time has delivered nothing. Zero makes writes non-blocking.
    pub fn set_write_timeout(&mut self, timeout: Option<Duration>) {
        self.write_timeout = timeout;
    }

    /// Another reader or writer of the same streams, with no timeouts. Its writes wait for those
    /// that this one has ahead.
    pub async fn duplicate(&self) -> Result<Self> {
        let Endpoint { session, descriptor, .. } = &self.endpoint;
        session.settle(*descriptor, Books::poll_may_share, None).await?;
        let duplicate = self.endpoint.duplicate().await?;
        session.follow(duplicate.descriptor, *descriptor).await?;
        Ok(duplicate.into())
    }

    /// Returns once all that was written, and the close, are saved.
    pub async fn close(self) -> Result<()> {
        self.endpoint.close().await
    }

    /// Gives the endpoint up as if this process had died, so that its peer sees a loss. It does so
    /// even if the future is dropped.
    pub fn abort(mut self) -> impl Future<Output = ()> {
        self.endpoint.doom();
        self.endpoint.abort()
    }

    /// Asks for `max` bytes and takes that portion of the reply. The rest waits for the next read.
    pub(crate) async fn read_at_most(&self, max: usize, take: Portion) -> Result<Option<Message>> {
        let reply = self.endpoint.session.take(Slot::Read, &self.read_call(max), take).await?;
        Ok(self.message(reply))
    }

    fn read_call(&self, max: usize) -> [u64; 4] {
        [self.endpoint.descriptor, encode_timeout(self.read_timeout), max as u64, 1]
    }

    fn message(&self, reply: Reply) -> Option<Message> {
        let passed = reply.values.iter().map(|&it| Endpoint::new(&self.endpoint.session, it));
        (!reply.is_end).then(|| Message { data: reply.data, passed: passed.collect() })
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let max = into.remaining();
        if max > 0 {
            let (session, call) = (&self.endpoint.session, self.read_call(max));
            let read = session.poll(cx, |books, waker| {
                books.set_polled(call[0], true);
                match books.poll_slot(Slot::Read, &call, Portion::UpTo(max), waker) {
                    // That may have been a dropped read's time, and bytes may have come since.
                    Poll::Ready(Err(error)) if error.cause() == Cause::TimedOut => {
                        let at_once = [call[0], 0, call[2], call[3]];
                        books.poll_slot(Slot::Read, &at_once, Portion::UpTo(max), waker)
                    }
                    Poll::Ready(Err(error))
                        if error.cause() == Cause::WouldBlock && call[1] > 0 =>
                    {
                        Poll::Ready(Err(Error::new(Cause::TimedOut, "nothing has come in time")))
                    }
                    read => read,
                }
            });
            if let Some(Message { data, passed }) = self.message(ready!(read)?) {
                into.put_slice(&data);
                passed.into_iter().for_each(Endpoint::discard);
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Stream {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, data: &[u8]) -> Poll<io::Result<usize>> {
        let Endpoint { session, descriptor, .. } = &self.endpoint;
        let data = &data[..data.len().min(DATA_BYTES_MAX)];
        if !data.is_empty() {
            let copy = || Bytes::copy_from_slice(data);
            ready!(session.poll(cx, |books, waker| books.poll_write_ahead(
                *descriptor,
                copy,
                waker
            )))?;
        }
        Poll::Ready(Ok(data.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        let Endpoint { session, descriptor, .. } = &self.endpoint;
        session.poll(cx, |books, waker| books.poll_flush(*descriptor, waker)).map_err(Into::into)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.as_mut().poll_flush(cx))?;
        let call = [self.endpoint.descriptor, Direction::Write as u64];
        let shut = self
            .endpoint
            .session
            .poll(cx, |books, waker| books.poll_slot(Slot::Shutdown, &call, Portion::All, waker));
        Poll::Ready(match ready!(shut) {
            // It was shut already.
            Err(error) if error.cause() == Cause::BadDescriptor => Ok(()),
            shut => Ok(shut.map(|_| self.endpoint.on_output_closed())?),
        })
    }
}

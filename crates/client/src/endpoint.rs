//! Owning a descriptor: what happens when it is dropped, and how it goes into a saved state.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{fmt, thread};

use driftline_local::{Cause, Kind};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::session::{Fate, Mode, Reply, Session};
use crate::{Error, Result};

/// A stream or a listener that was passed or inherited. Turn it into whichever it is with `into`.
///
/// End it with `close` or [`crate::Node::exit`]. A drop cannot tell finished work from an early return, so
/// a dropped endpoint that may write is lost, and its peer does not take a broken-off stream for a whole
/// one. A listener, a reading end that this program has opened, or a stream whose writing it has closed, is closed.
/// See also [`crate::Node::close_on_drop`].
pub struct Endpoint {
    pub(crate) session: Arc<Session>,
    pub(crate) descriptor: u64,
    owned: bool,
    /// The program has handed it to a call after which a clean end would be false.
    is_doomed: bool,
    /// Nothing says which way a stream leads that was passed or inherited, so such a one may.
    may_write: AtomicBool,
}

thread_local! {
    static RESTORING: RefCell<Option<Arc<Session>>> = const { RefCell::new(None) };
    static SAVED: RefCell<Option<BTreeSet<u64>>> = const { RefCell::new(None) };
}

/// Also returns the descriptors that `save` has serialized.
pub(crate) fn saving<T>(save: impl FnOnce() -> T) -> (T, BTreeSet<u64>) {
    SAVED.set(Some(BTreeSet::new()));
    (save(), SAVED.take().unwrap_or_default())
}

/// Endpoints can be deserialized within `restore`.
pub(crate) fn restoring<T>(session: &Arc<Session>, restore: impl FnOnce() -> T) -> T {
    RESTORING.set(Some(session.clone()));
    let restored = restore();
    RESTORING.take();
    restored
}

impl Endpoint {
    pub(crate) fn new(session: &Arc<Session>, descriptor: u64) -> Self {
        if let Mode::Tokio(_) = session.mode {
            session.with(|books| books.held.insert(descriptor));
        }
        Self {
            session: session.clone(),
            descriptor,
            owned: true,
            is_doomed: false,
            may_write: AtomicBool::new(true),
        }
    }

    pub(crate) fn writing_if(mut self, may_write: bool) -> Self {
        self.may_write = may_write.into();
        self
    }

    /// Its peer has been given the end of its output, which a drop can no longer cut short.
    pub(crate) fn on_output_closed(&self) {
        self.may_write.store(false, Ordering::Relaxed);
    }

    fn may_write(&self) -> bool {
        self.may_write.load(Ordering::Relaxed)
    }

    /// The descriptors that a call has opened.
    pub(crate) fn opened<const N: usize>(
        session: &Arc<Session>,
        reply: Reply,
    ) -> Result<[Self; N]> {
        Ok(values(reply)?.map(|descriptor| Self::new(session, descriptor)))
    }

    /// Descriptors mean nothing to another connection.
    pub(crate) fn number_in(&self, session: &Arc<Session>) -> Result<u64> {
        let stranger = || Error::new(Cause::BadDescriptor, "the endpoint is another `Node`'s");
        Arc::ptr_eq(&self.session, session).then_some(self.descriptor).ok_or_else(stranger)
    }

    pub(crate) async fn duplicate(&self) -> Result<Self> {
        let reply = self.session.call(Kind::Duplicate, &[self.descriptor], &[]).await?;
        Self::opened(&self.session, reply).map(|[duplicate]| duplicate.writing_if(self.may_write()))
    }

    pub(crate) async fn close(mut self) -> Result<()> {
        let flushed = self.session.flush_last(self.descriptor).await;
        if flushed.as_ref().is_err_and(Error::leaves_the_stream_open) {
            self.abort().await;
            return flushed;
        }
        self.session.forsake_read(self.descriptor).await;
        self.disown();
        flushed.and(self.session.call(Kind::Close, &[self.descriptor], &[]).await.map(drop))
    }

    pub(crate) async fn abort(mut self) {
        self.owned = false;
        self.session.abandon(self.descriptor).await;
    }

    /// From now on a drop loses it, as when the future that it was given to is dropped.
    pub(crate) fn doom(&mut self) {
        self.is_doomed = true;
    }

    /// Closes one that the library has no use for, whatever the program's own drops do.
    pub(crate) fn discard(mut self) {
        self.end(Fate::Closed);
    }

    pub(crate) fn disown(&mut self) {
        self.owned = false;
        self.session.with(|books| books.strike(self.descriptor));
    }

    fn end(&mut self, fate: Fate) {
        self.owned = false;
        let (session, descriptor) = (&self.session, self.descriptor);
        match (&session.mode, fate) {
            (Mode::Movable, _) if thread::panicking() => {
                session.hang_up("this process has panicked")
            }
            (Mode::Movable, Fate::Closed) => session.on_dropped(descriptor),
            (Mode::Blocking, Fate::Closed) => session.block_on(session.release(descriptor)),
            (Mode::Blocking | Mode::Movable, Fate::Lost) => {
                session.block_on(session.abandon(descriptor))
            }
            (Mode::Tokio(_), _) => session.with(|books| books.part_with(descriptor, fate)),
        }
    }
}

/// The numbers in a reply that always has the same count of them.
pub(crate) fn values<const N: usize>(reply: Reply) -> Result<[u64; N]> {
    let wrong = |_| Error::new(Cause::Invalid, "the node's reply has the wrong form");
    reply.values.try_into().map_err(wrong)
}

impl Drop for Endpoint {
    fn drop(&mut self) {
        if self.owned
            && !self.session.is_forked()
            && (thread::panicking() || RESTORING.with_borrow(Option::is_none))
        {
            let is_lost = self.is_doomed || self.session.is_drop_a_loss(self.may_write());
            self.end(if is_lost { Fate::Lost } else { Fate::Closed });
        }
    }
}

impl AsRef<Self> for Endpoint {
    fn as_ref(&self) -> &Self {
        self
    }
}

impl fmt::Debug for Endpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Endpoint({})", self.descriptor)
    }
}

impl Serialize for Endpoint {
    fn serialize<S: Serializer>(&self, serializer: S) -> std::result::Result<S::Ok, S::Error> {
        SAVED.with_borrow_mut(|saved| saved.as_mut().map(|it| it.insert(self.descriptor)));
        (self.descriptor, self.may_write()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Endpoint {
    fn deserialize<D: Deserializer<'de>>(from: D) -> std::result::Result<Self, D::Error> {
        let (descriptor, may_write) = Deserialize::deserialize(from)?;
        let made = RESTORING.with_borrow(|it| it.as_ref().map(|it| Self::new(it, descriptor)));
        made.map(|it| it.writing_if(may_write)).ok_or_else(|| {
            de::Error::custom("an endpoint can be restored only in `Movable::restore`")
        })
    }
}

/// Makes `$type` a kind of endpoint, given how to reach the one inside and how to wrap one.
macro_rules! is_an_endpoint {
    ($type:ident, $($inside:tt).+, $wrap:expr) => {
        impl From<Endpoint> for $type {
            fn from(endpoint: Endpoint) -> Self {
                $wrap(endpoint)
            }
        }

        impl From<$type> for Endpoint {
            fn from(outer: $type) -> Self {
                outer.$($inside).+
            }
        }

        impl AsRef<Endpoint> for $type {
            fn as_ref(&self) -> &Endpoint {
                &self.$($inside).+
            }
        }
    };
}
pub(crate) use is_an_endpoint;

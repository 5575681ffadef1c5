//! Moving a program that runs on tokio.
//!
//! Its tasks finish in no set order, so its work cannot be replayed as a [`crate::Movable`]'s is. It
//! stops its own work when a move is asked for, and saves what is left to do.

use std::future::poll_fn;
use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::runtime::Handle;

use super::Node;
use crate::endpoint;
use crate::greeting::{Greeting, Which};
use crate::session::{Mode, Session};

/// The node waits for this process's state. Until it has that, no call completes. Dropping this
/// refuses the move.
#[must_use]
pub struct MoveRequest {
    node: Node,
    freeze: u64,
}

impl Node {
    /// As `connect`, for a program that answers [`Node::move_requested`]. If the program has just
    /// moved here, this also returns the state that it saved. It must do nothing else before this.
    pub async fn connect_movable<S: DeserializeOwned>() -> io::Result<(Self, Option<S>)> {
        let runtime = Handle::current();
        let mut greeting =
            runtime.spawn_blocking(|| Greeting::exchange(&Which::Default, true)).await??;
        let arrived_with = greeting.state.take();
        let session = Session::open(greeting, Mode::Tokio(runtime))?;
        session.count_listeners(0);
        let Some(arrived_with) = arrived_with else { return Ok((Self(session), None)) };
        let restore = || {
            let saved = session.restore_books(&arrived_with)?;
            endpoint::restoring(&session, || postcard::from_bytes(&saved)).map_err(io::Error::other)
        };
        let state = restore().map_err(|error: io::Error| session.refuse(&error.to_string()))?;
        session.on_restored();
        Ok((Self(session), Some(state)))
    }

    /// Ends when the process is to move. It is made for `tokio::select!`, beside the program's work.
    /// A move is refused while the task that does this awaits a call without it.
    pub fn move_requested(&self) -> impl Future<Output = MoveRequest> {
        // It counts before it is polled, since `select!` may poll the work first.
        self.0.count_listeners(1);
        let listener = Listening(self);
        async move {
            let node = listener.node();
            let freeze = poll_fn(|cx| node.0.poll_freeze(cx.waker())).await;
            MoveRequest { node: node.clone(), freeze }
        }
    }
}

struct Listening<'a>(&'a Node);

impl Listening<'_> {
    fn node(&self) -> &Node {
        self.0
    }
}

impl Drop for Listening<'_> {
    fn drop(&mut self) {
        self.0.0.count_listeners(-1);
    }
}

impl MoveRequest {
    /// Sends `state` to the target, where the same command line is started. If that works, this OS
    /// process exits with status 0; if this returns, the program is to go on here. It blocks meanwhile.
    ///
    /// The state must have every stream and listener that is open, or the move is refused. What they
    /// have taken for reads that were dropped, and their writes in flight, go along.
    pub fn hand_over<S: Serialize>(self, state: &S) {
        let (saved, endpoints) = endpoint::saving(|| postcard::to_stdvec(state));
        let saved = saved.map(|it| (it.into(), endpoints)).map_err(|error| error.to_string());
        self.node.0.answer_from_tasks(self.freeze, saved);
    }
}

impl Drop for MoveRequest {
    fn drop(&mut self) {
        // This does nothing once the request has been answered.
        self.node.0.answer_from_tasks(self.freeze, Err("the program declined to move".into()));
    }
}

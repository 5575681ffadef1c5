//! A second process of this command, on another node of its machine, which shares its streams.
//!
//! A member cannot tell the death of this command's node from that of the command, and must not outlive
//! the latter. With a deputy its line has two ends here, and only the command's death takes both.

use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result};
use driftline_client::{Framing, Node, Stream};

use super::home::{Home, LOOK_EVERY};
use super::portable::Streams;
use super::sockets;
use crate::survey::TIMEOUT;

/// The deputy, while there is one.
#[derive(Clone, Default)]
pub(super) struct Office(Arc<Mutex<Option<Deputy>>>);

/// It shares no listener, or connections on its node would wait for it when that is cut off.
struct Deputy {
    node: Node,
    socket: PathBuf,
    /// The ends, at home and here, of the connection over which it is passed its duplicates.
    channel: Arc<Unawaited<(Stream, Stream)>>,
}

/// It is dropped on a thread of its own, since a close waits for as long as its node is paused.
pub(super) struct Unawaited<T: Send + 'static>(Option<T>);

impl<T: Send> Unawaited<T> {
    pub fn new(value: T) -> Self {
        Self(Some(value))
    }

    pub fn get(&self) -> &T {
        self.0.as_ref().expect("only its end takes the value")
    }

    pub fn into_inner(mut self) -> T {
        self.0.take().expect("only its end takes the value")
    }
}

impl<T: Send> Drop for Unawaited<T> {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(|value| _ = thread::spawn(move || drop(value)));
    }
}

impl Office {
    /// Sees to it that a deputy on one of the nodes with these `sockets` shares every stream, if any can.
    /// Under a fault that takes seconds, so it is done on a thread of its own.
    pub fn fill(&self, home: &Home, sockets: Vec<PathBuf>) -> JoinHandle<()> {
        let (office, node, streams) = (self.clone(), home.node.clone(), home.streams.clone());
        let sockets: Vec<_> = sockets.into_iter().map(Arc::from).collect();
        thread::spawn(move || office.fill_now(&node, &streams, &sockets))
    }

    /// Does so again and again while the command's node lives, since nothing else tells that a deputy's
    /// node has been given up, or is back.
    pub fn keep_filled(&self, home: &Home, sockets: Vec<PathBuf>) {
        let (office, node, streams) = (self.clone(), home.node.clone(), home.streams.clone());
        let sockets: Vec<_> = sockets.into_iter().map(Arc::from).collect();
        thread::spawn(move || {
            while !sockets.is_empty() && node.sleep(LOOK_EVERY).is_ok() {
                office.fill_now(&node, &streams, &sockets);
            }
        });
    }

    fn fill_now(&self, node: &Node, streams: &Arc<Streams>, sockets: &[Arc<Path>]) {
        let mut deputy = self.lock();
        // An attempt that still waits for its node has a share of the path, and must not be joined by more.
        let untried = sockets.iter().filter(|it| Arc::strong_count(it) == 1);
        let mut appointed = untried.filter_map(|it| Deputy::appoint(node, it).ok());
        // If it is the command's own node that has died, the deputy is needed now.
        while node.nodes().is_ok()
            && deputy.as_ref().is_none_or(|it| it.brief(streams).is_err())
            && node.nodes().is_ok()
        {
            streams.drop_spares();
            *deputy = appointed.next();
            if deputy.is_none() {
                return;
            }
        }
    }

    /// The deputy's process and its node's socket.
    pub fn vacate(&self) -> Option<(Node, PathBuf)> {
        self.lock().take().map(|Deputy { node, socket, .. }| (node, socket))
    }

    fn lock(&self) -> MutexGuard<'_, Option<Deputy>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Deputy {
    fn appoint(home: &Node, socket: &Arc<Path>) -> Result<Self> {
        let (home, socket) = (home.clone(), socket.clone());
        in_time(move || {
            let node = Node::connect_at(&socket)?;
            let name = format!("deputy {}", node.process());
            let mut reception = node.listen(&name, Framing::Messages, 1)?;
            reception.set_timeout(Some(TIMEOUT));
            let far = thread::spawn(move || reception.accept());
            let near = home.connect_to(&name, Some(TIMEOUT))?;
            let far = far.join().expect("an accept does not panic")?;
            let channel = Arc::new(Unawaited::new((near, far)));
            let (watched, path, post) =
                (node.clone(), socket.to_path_buf(), Arc::downgrade(&channel));
            thread::spawn(move || resign_if_drained(&watched, &path, &post));
            Ok(Self { node, socket: socket.to_path_buf(), channel })
        })
    }

    /// Passes it each of the streams that it does not share yet.
    fn brief(&self, streams: &Arc<Streams>) -> Result<()> {
        let (streams, channel) = (streams.clone(), self.channel.clone());
        in_time(move || {
            let (near, far) = channel.get();
            // Even with nothing to pass, this shows that both nodes are there.
            near.send(&[0])?;
            far.receive(1)?;
            streams.keep_spares(|stream| {
                near.send_with(&[0], &[stream.as_ref()])?;
                let passed = far.receive(1)?.and_then(|mut message| message.passed.pop());
                Ok(passed.context("the duplicate has not arrived")?.into())
            })
        })
    }
}

/// A client cannot move, so it would hold the drain up. It stays once it is the command's own process.
fn resign_if_drained<T>(node: &Node, socket: &Path, post: &Weak<T>) {
    while node.sleep(LOOK_EVERY).is_ok() && post.strong_count() > 0 {
        if sockets::name_if_leaving(socket).is_some() && post.strong_count() > 0 {
            node.exit().ok();
        }
    }
}

/// The clients of a node that is paused wait with it, and the command must not.
fn in_time<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    const PATIENCE: Duration = TIMEOUT.saturating_mul(2);
    let (done, result) = mpsc::channel();
    thread::spawn(move || done.send(work()).ok());
    result.recv_timeout(PATIENCE).context("its node gives no answer")?
}

//! A second process of this command, on another node of its machine, which shares its streams.
//!
//! A member cannot tell the death of this command's node from that of the command, and must not outlive
//! the latter. With a deputy its line has two ends here, and only the command's death takes both.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::thread::{self, JoinHandle};

use anyhow::Result;
use driftline_client::{Node, Stream};

use super::home::Home;
use super::portable::{PASS_WITHIN, Streams, open_channel};
use super::sockets::{self, LOOK_EVERY};
use super::waiting::{Unawaited, within};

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
            && deputy.as_ref().is_none_or(|it| it.brief(node, streams).is_err())
            && node.nodes().is_ok()
        {
            deputy.iter().for_each(|it| streams.forget(&it.node));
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
        within(PASS_WITHIN, move || {
            let node = Node::connect_at(&socket)?;
            let channel = Arc::new(Unawaited::new(open_channel(&home, &node)?));
            let (watched, path, post) =
                (node.clone(), socket.to_path_buf(), Arc::downgrade(&channel));
            thread::spawn(move || resign_if_drained(&watched, &path, &post));
            Ok(Self { node, socket: socket.to_path_buf(), channel })
        })
    }

    /// Passes it each of the streams that it does not share yet.
    fn brief(&self, home: &Node, streams: &Arc<Streams>) -> Result<()> {
        let (streams, channel) = (streams.clone(), self.channel.clone());
        let (home, node) = (home.clone(), self.node.clone());
        within(PASS_WITHIN, move || {
            let (near, far) = channel.get();
            // Even with nothing to pass, this shows that both nodes are there.
            near.send(&[0])?;
            far.receive(1)?;
            streams.share(&home, &node, channel.get())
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

//! A program on tokio that can move. It copies the first stream that it was spawned with to the
//! second, and at the end says how many bytes that was.

use std::io;

use bytes::BytesMut;
use driftline_client::asynchronous::{Node, Stream};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

#[derive(Serialize, Deserialize)]
struct Relay {
    from: Stream,
    to: Stream,
    /// Whatever must outlast an `await` is kept here, and not in a local variable.
    unwritten: BytesMut,
    copied: usize,
    has_ended: bool,
}

impl Relay {
    /// It may be dropped at any `await`, and is then called again, on this node or another.
    async fn work(&mut self) -> io::Result<()> {
        loop {
            self.to.write_all_buf(&mut self.unwritten).await?;
            if self.has_ended {
                return self.to.shutdown().await;
            }
            self.unwritten.reserve(64 << 10);
            match self.from.read_buf(&mut self.unwritten).await? {
                0 => (self.unwritten, self.has_ended) = (self.copied.to_string()[..].into(), true),
                count => self.copied += count,
            }
        }
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn main() -> io::Result<()> {
    let (node, arrived) = Node::connect_movable().await?;
    let mut relay = arrived.unwrap_or_else(|| {
        let [from, to] = node.inherited().try_into().expect("it is given two streams");
        let (from, to, unwritten) = (from.into(), to.into(), BytesMut::new());
        Relay { from, to, unwritten, copied: 0, has_ended: false }
    });
    loop {
        tokio::select! {
            done = relay.work() => break done?,
            request = node.move_requested() => request.hand_over(&relay),
        }
    }
    Ok(node.exit().await?)
}

//! The memory that one more idle stream takes in two daemons that are already linked.
//!
//! ```sh
//! cargo bench -p driftline --bench idle
//! ```
//!
//! Each stream has carried a write. The figure is the growth of both daemons' anonymous memory from
//! a few streams to many, so it includes what the allocator wastes. Clients are not counted.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use driftline_client::Framing;
use driftline_client::asynchronous::{Node, Stream};
use driftline_cluster::{Cluster, Plan};

const FEW: usize = 1_000;
/// Nearly all that one process may hold.
const MANY: usize = 16_000;
/// Long enough for whatever the opening left behind to expire.
const REST: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
enum Case {
    Pipe,
    AwaitedPipe,
    SocketPair,
}

/// A client on each of two nodes, and a socket between them that carries descriptors.
struct Pair {
    writers: Node,
    from: Stream,
    to: Stream,
    open: Vec<(Stream, Arc<Stream>)>,
}

fn main() -> Result<()> {
    let cases = [
        (Case::Pipe, "pipe"),
        (Case::AwaitedPipe, "pipe, with a read waiting"),
        (Case::SocketPair, "socket pair (two directions)"),
    ];
    println!("{:<30}{:>15}{:>15}{:>8}", "bytes a stream", "writer's node", "reader's node", "both");
    for (case, name) in cases {
        let cluster = Cluster::start(Plan::new(2, env!("CARGO_BIN_EXE_driftline").into()))?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let [writer, reader] = runtime.block_on(measure(&cluster, case))?;
        println!("{name:<30}{writer:>15.0}{reader:>15.0}{:>8.0}", writer + reader);
    }
    Ok(())
}

async fn measure(cluster: &Cluster, case: Case) -> Result<[f64; 2]> {
    let socket = |node| driftline_api::local::socket_beside(&cluster.node(node).socket);
    let (writers, readers) =
        (Node::connect_at(socket(0)).await?, Node::connect_at(socket(1)).await?);
    let listener = readers.listen("idle", Framing::Messages, 1).await?;
    let accepting = tokio::spawn(async move { listener.accept().await });
    let from = writers.connect_to("idle", None).await?;
    let mut pair = Pair { writers, from, to: accepting.await??, open: Vec::new() };
    let mut used = Vec::new();
    for count in [FEW, MANY] {
        while pair.open.len() < count {
            pair.open_one(case).await?;
        }
        tokio::time::sleep(REST).await;
        used.push([anonymous_bytes(cluster, 0)?, anonymous_bytes(cluster, 1)?]);
    }
    Ok([0, 1].map(|node| (used[1][node] - used[0][node]) / (MANY - FEW) as f64))
}

impl Pair {
    async fn open_one(&mut self, case: Case) -> Result<()> {
        let (far, near) = match case {
            Case::Pipe | Case::AwaitedPipe => self.writers.pipe().await?,
            Case::SocketPair => self.writers.socket_pair(Framing::Bytes).await?,
        };
        self.from.send_with(b"here", &[far.as_ref()]).await?;
        far.close().await?;
        let passed = self.to.receive(16).await?.and_then(|mut message| message.passed.pop());
        let far = Arc::new(Stream::from(passed.context("no descriptor came")?));
        near.send(&b"once"[..]).await?;
        far.receive(16).await?;
        if let Case::AwaitedPipe = case {
            let far = Arc::clone(&far);
            tokio::spawn(async move { far.receive(16).await });
        }
        self.open.push((near, far));
        Ok(())
    }
}

fn anonymous_bytes(cluster: &Cluster, node: usize) -> Result<f64> {
    let pid = cluster.node(node).pid.context("the node has died")?;
    let rollup = fs::read_to_string(format!("/proc/{pid}/smaps_rollup"))?;
    let kib =
        rollup.lines().find_map(|it| it.strip_prefix("Anonymous:")?.split_whitespace().next());
    Ok(kib.context("the kernel does not say")?.parse::<f64>()? * 1024.0)
}

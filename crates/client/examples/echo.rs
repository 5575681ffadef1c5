//! An echo server under tokio. Run it on several nodes, and they share the listener `echo`.

use driftline_client::asynchronous::Node;
use driftline_client::{Cause, Framing};
use tokio::io::{self, AsyncWriteExt};

#[tokio::main(flavor = "current_thread")]
pub async fn main() -> io::Result<()> {
    let node = Node::connect().await?;
    let listener = match node.listen("echo", Framing::Bytes, 128).await {
        Err(error) if error.cause() == Cause::NameInUse => node.join_listener("echo").await?,
        listener => listener?,
    };
    println!("listening on {}", node.name());
    loop {
        let (mut from, mut to) = io::split(listener.accept().await?);
        tokio::spawn(async move {
            io::copy(&mut from, &mut to).await?;
            to.shutdown().await
        });
    }
}

//! The library for tokio.
//!
//! Every future is safe to drop. What a dropped read or accept had taken goes to the next one on the
//! same endpoint, and a write that has been sent is delivered whole, once and in order.
//!
//! ```
//! use driftline_client::Framing;
//! use driftline_client::asynchronous::Node;
//! use tokio::io::{AsyncReadExt, AsyncWriteExt};
//! # let _cluster = include!(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/support/cluster.rs"));
//!
//! # tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
//! let (server, client) = (Node::connect().await?, Node::connect_named("n1").await?);
//! let listener = server.listen("time", Framing::Bytes, 128).await?;
//! let (mut accepted, mut connected) =
//!     tokio::try_join!(listener.accept(), client.connect_to("time", None))?;
//! accepted.write_u64(1_800_000_000).await?;
//! accepted.flush().await?;
//! assert_eq!(connected.read_u64().await?, 1_800_000_000);
//! # Ok::<(), std::io::Error>(())
//! # })?;
//! # Ok::<(), std::io::Error>(())
//! ```

mod listener;
mod moving;
mod node;
mod stream;

pub use listener::Listener;
pub use moving::MoveRequest;
pub use node::Node;
pub use stream::Stream;

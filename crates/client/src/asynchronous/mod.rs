//! The library for tokio.
//!
//! Every future is safe to drop. What a dropped read or accept had taken goes to the next one on the
//! same endpoint, and a write that has been sent is delivered whole, once and in order.

mod listener;
mod moving;
mod node;
mod stream;

pub use listener::Listener;
pub use moving::MoveRequest;
pub use node::Node;
pub use stream::Stream;

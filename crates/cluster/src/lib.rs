//! A cluster of real node processes on one machine, and real faults to strike it with. Or one
//! machine's zone of a cluster that spans several.
//!
//! Faults come from outside, as signals and as packets that the kernel drops: the daemon has no
//! switch for them. Nothing that is started here outlives the process that started it.

mod block;
mod child;
mod cluster;
mod dir;
mod error;
mod network;
mod plan;
mod reach;
mod reception;
mod starvation;
mod zone;

pub use child::{cpu_time, data_bytes, die_with_supervisor, pss_bytes};
pub use cluster::{Cluster, NodeInfo, allow_many_files};
pub use dir::ClusterDir;
pub use error::ClusterError;
pub use network::{Cut, Impairment, LARGE_PACKET_BYTES_MIN, Network, Traffic};
pub use plan::{ArbiterKind, PORT_DEFAULT, Plan, ZONES};
pub use reach::{Asked, Member};
pub use reception::Reception;
pub use starvation::Starvation;
pub use zone::{Span, Zone};

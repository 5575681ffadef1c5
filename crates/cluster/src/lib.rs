//! A cluster of real node processes on one machine, or one machine's zone of a cluster that spans
//! several.
//!
//! Nothing that is started here outlives the process that started it.

mod block;
mod child;
mod cluster;
mod dir;
mod error;
mod plan;
mod reach;
mod reception;
mod zone;

pub use block::Block;
pub use child::{cpu_time, data_bytes, die_with_supervisor, pss_bytes};
pub use cluster::{Cluster, NodeInfo, allow_many_files};
pub use dir::{ClusterDir, Tenancy};
pub use error::{ClusterError, Doing};
pub use plan::{ArbiterKind, PORT_DEFAULT, Plan, ZONES};
pub use reach::{Asked, Member, PLACE_FOR_MAX, PLACES};
pub use reception::Reception;
pub use zone::{Span, Zone};

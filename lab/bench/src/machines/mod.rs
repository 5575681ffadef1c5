//! A run on several real machines. `docs/machines.md` describes it.
//!
//! The operator starts an `agent` on each, which starts that machine's nodes as one zone. The
//! harness's `Fleet` reaches the agents over `wire`s that carry only what is in `protocol`. Each
//! agent's `prober` keeps its machine on the harness's clock, by a `fit` to timed probes. The probes
//! also show when a fault that was made from outside began and ended, which `outages` works out.

mod agent;
mod fit;
mod fleet;
mod keeper;
mod outages;
mod prober;
mod protocol;
mod shipper;
mod wire;

pub use agent::{AgentOptions, serve};
pub use fleet::MachinesOptions;
pub(crate) use fleet::{Fleet, Line, Survey};
pub(crate) use keeper::Log;
pub(crate) use outages::Lapse;
pub(crate) use protocol::Used;
pub use wire::CERTIFICATE_NAME;

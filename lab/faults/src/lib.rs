//! Real faults for a cluster of processes on one machine.
//!
//! They come from outside, as packets that the kernel drops or delays and as rivals for a core: the
//! daemon has no switch for them.

mod cluster;
mod error;
mod network;
mod starvation;

pub use cluster::Cluster;
pub use error::FaultError;
pub use network::{Cut, Impairment, LARGE_PACKET_BYTES_MIN, Network, Traffic};
pub use starvation::Starvation;

/// A panic elsewhere must not keep a fault from being undone.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}

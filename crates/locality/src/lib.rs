//! What makes a turn cheap for a daemon that wakes with every cache cold.
//!
//! A read that misses the caches takes as long as a thousand instructions, but a few dozen at once take hardly
//! longer than one. So a turn costs as much as it has reads that wait for each other.

mod prefetch;
mod table;

pub use prefetch::{prefetch, prefetch_bytes, prefetch_first, prefetch_front};
pub use table::Table;

//! The laboratory: workloads, the simulated processes that carry them out on real nodes, faults,
//! and reports.

pub mod workload;

//! The laboratory: workloads, the simulated processes that carry them out on real nodes, faults,
//! and reports. `docs/bench.md` describes a run.

mod archive;
mod bench;
mod binary;
mod clients;
mod clock;
mod faults;
mod harness;
mod machines;
mod meter;
mod overload;
mod priority;
mod process;
mod progress;
mod random;
pub mod report;
mod site;
mod trend;
pub mod workload;
mod yardstick;

pub use bench::{BenchError, BenchOptions, bench};
pub use machines::{
    AgentOptions, CERTIFICATE_NAME as BENCH_CERTIFICATE_NAME, MachinesOptions,
    serve as serve_benches,
};
pub use process::{REAL_PROCESS_ARGUMENT, register, run_real_process};
pub use workload::Scale;

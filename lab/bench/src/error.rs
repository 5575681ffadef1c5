//! Why a run could not be made. A broken promise is no such error: it is in the report.

use std::io;
use std::path::PathBuf;

use driftline_api::control::ClientError;
use driftline_cluster::ClusterError;
use driftline_history::FileError;

use crate::workload::WorkloadError;

/// The run could not be made or judged. A broken promise is no error: it is in the report.
#[derive(Debug, thiserror::Error)]
pub enum BenchError {
    #[error(transparent)]
    Workload(#[from] WorkloadError),
    #[error(transparent)]
    Cluster(#[from] ClusterError),
    #[error(transparent)]
    Control(#[from] ClientError),
    #[error(transparent)]
    History(#[from] FileError),
    #[error("cannot write the history to {}: {cause}", path.display())]
    HistoryPath { path: PathBuf, cause: io::Error },
    #[error("could not open the workload's groups: {0}")]
    Opening(String),
    #[error("node n{node} failed the harness: {problem}")]
    Node { node: u32, problem: String },
    #[error("a run may have at most {0} starts of nodes and real sources, together")]
    TooManyStarts(u32),
    #[error("{0}")]
    Machines(String),
    #[error(transparent)]
    Certificates(#[from] driftline_pki::Error),
    #[error("the harness failed: {0}")]
    Io(#[from] io::Error),
    #[error("{cause}\nthe run's history and logs are kept in {}", kept.display())]
    Kept { cause: Box<Self>, kept: PathBuf },
}

//! What can go wrong with a local cluster, each with what to do about it.

use std::path::PathBuf;
use std::process::ExitStatus;
use std::time::Duration;

#[derive(Debug, thiserror::Error)]
pub enum ClusterError {
    #[error("a local cluster has 1 to {max} nodes, not {nodes}")]
    Size { nodes: usize, max: usize },
    #[error(
        "a cluster is already running in {0}; stop it with `driftline down`, or choose another --dir"
    )]
    AlreadyRunning(PathBuf),
    #[error(
        "no cluster is running in {0}; start one with `driftline up`, give its --dir, \
         or see whether this machine's node runs and admits you"
    )]
    NotRunning(PathBuf),
    #[error(
        "`driftline up` runs no cluster in {0}; a real machine joins by running `driftline node`"
    )]
    NoSupervisor(PathBuf),
    #[error("there never was a node `{0}`; give no name to get a new one")]
    NoSuchNode(String),
    #[error("{0} is running already")]
    NodeRunning(String),
    #[error("{0}; a node answers once it has reached the arbiter, and its log says if it cannot")]
    NoAnswer(driftline_node::control::ClientError),
    #[error("{0}")]
    Mismatch(driftline_node::control::ClientError),
    #[error("cannot keep a cluster in {dir}: {why}; choose another --dir")]
    BadDirectory { dir: PathBuf, why: &'static str },
    #[error(
        "port {0} is in use on every loopback address; stop what holds it, or choose another --port"
    )]
    PortInUse(u16),
    #[error("{name} ended by itself ({status}); its log ends:\n{log}")]
    Crashed { name: String, status: ExitStatus, log: String },
    #[error("{name} was not ready after {waited:.0?}; its log ends:\n{log}")]
    NotReady { name: String, waited: Duration, log: String },
    #[error("cannot {doing}: {cause}")]
    Failed { doing: String, cause: Box<dyn std::error::Error + Send + Sync> },
}

/// Says what was being done when something below us failed.
pub trait Doing<T> {
    fn doing(self, what: impl ToString) -> Result<T, ClusterError>;
}

impl<T, E: Into<Box<dyn std::error::Error + Send + Sync>>> Doing<T> for Result<T, E> {
    fn doing(self, what: impl ToString) -> Result<T, ClusterError> {
        self.map_err(|cause| ClusterError::Failed { doing: what.to_string(), cause: cause.into() })
    }
}

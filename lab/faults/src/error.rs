//! Why a fault could not be arranged, and what to do about it.

use std::io;

use driftline_cluster::ClusterError;

#[derive(Debug, thiserror::Error)]
pub enum FaultError {
    #[error(
        "network faults and delays need a network namespace, and making one failed: {0}; \
         run as root, or allow unprivileged user namespaces"
    )]
    NoPrivilege(io::Error),
    #[error("this cluster has no network namespace of its own, so its packets cannot be dropped")]
    NoNetwork,
    #[error("`{tool}` failed: {why}; it comes with the {package} package")]
    Tool { tool: &'static str, package: &'static str, why: String },
    #[error(transparent)]
    Cluster(#[from] ClusterError),
}

//! How much CPU each node has used, with any etcd member that sits with it.

use std::time::Duration;

use driftline_cluster::{Cluster, cpu_time};

pub(super) struct Usage(Vec<Duration>);

impl Usage {
    pub fn sample(cluster: &Cluster) -> Self {
        let member = |node| cluster.member_pids(node).into_iter().map(cpu_time).sum::<Duration>();
        Self((0..cluster.size()).map(|node| cluster.cpu_time(node) + member(node)).collect())
    }

    /// By node. One that was restarted in between has used all that it shows now.
    pub fn since(&self, earlier: &Self) -> Vec<Duration> {
        self.0
            .iter()
            .zip(&earlier.0)
            .map(|(&now, &then)| now.checked_sub(then).unwrap_or(now))
            .collect()
    }
}

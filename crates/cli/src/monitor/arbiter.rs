//! The health and metrics of one member of the arbiter. It is ready while it can decide something.

use std::net::SocketAddr;

use anyhow::Result;
use driftline_arbiter::survey;

use super::Reading;
use super::exposition::Exposition;
use crate::options::Certificates;

pub fn watch(member: SocketAddr, certificates: Certificates) -> impl FnMut() -> Reading {
    move || {
        let mut metrics = Exposition::default();
        // Read each time, since they may have been rotated.
        let ask = || -> Result<_> { Ok(survey(&[member], &certificates.clone().load()?)?) };
        let ready = ask().map_err(|error| error.to_string()).map(|survey| {
            metrics.one("arbiter_nodes", "Nodes in the roster.", survey.roster.len() as u64);
            metrics.one(
                "arbiter_names",
                "Names of FIFOs and listeners that are bound.",
                survey.names as u64,
            );
            metrics.one("arbiter_verdicts", "Verdicts that are kept.", survey.verdicts as u64);
        });
        Reading { live: Ok(()), ready, metrics }
    }
}

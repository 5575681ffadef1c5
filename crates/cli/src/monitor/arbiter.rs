//! The health and metrics of one member of the arbiter. It is ready while it can decide something.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use driftline_arbiter::survey;

use super::Reading;
use super::exposition::Exposition;
use crate::options::Certificates;

pub fn watch(
    member: SocketAddr,
    certificates: Arc<Mutex<Certificates>>,
) -> impl FnMut() -> Reading {
    move || {
        let mut metrics = Exposition::default();
        // Read each time, since they may have been rotated.
        let certificates = certificates.lock().expect("no holder panics").clone();
        let ask = || -> Result<_> { Ok(survey(&[member], &certificates.load()?)?) };
        let ready = ask().map_err(|error| error.to_string()).map(|survey| {
            metrics.one("arbiter_nodes", "Nodes in the roster.", survey.roster.len());
            metrics.one(
                "arbiter_names",
                "Names of FIFOs and listeners that are bound.",
                survey.names,
            );
            metrics.one("arbiter_verdicts", "Verdicts that are kept.", survey.verdicts);
            metrics.one(
                "arbiter_register_closed",
                "1 while the register takes no change.",
                usize::from(survey.register_closed.is_some()),
            );
            metrics.one(
                "arbiter_disk_trouble",
                "1 while this member's disk is full, or fails to save the register.",
                usize::from(survey.disk_trouble.is_some()),
            );
        });
        Reading { live: Ok(()), ready, metrics }
    }
}

//! What the arbiter's register has of an upgrade, from its first restart to its last.

use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use driftline_codec::Release;
use driftline_node::control::{Request, Response};
use serde::{Deserialize, Serialize};

use super::Upgrade;
use super::daemons::Daemon;
use crate::output;
use crate::survey::TIMEOUT;

const FORMAT: u32 = 1;

/// It is kept as JSON, since a command of another release may read it.
#[derive(Serialize, Deserialize)]
pub struct Journal {
    format: u32,
    pub release: Release,
    /// A node that has started on that release since then is done.
    pub began: SystemTime,
    /// The members' runs at that time. The first is restarted so soon after it that no clock could tell.
    pub members: Vec<String>,
    /// The nodes that it has last begun to drain.
    pub batch: Vec<String>,
    /// Drawn by each command that takes the upgrade up. The one before then stops.
    command: u64,
}

impl Upgrade<'_> {
    /// Changes nothing. An unfinished upgrade to another release leaves only its batch to this one.
    pub(super) fn open_journal(&self, members: &[Daemon]) -> Result<Journal> {
        let (release, mut began, mut batch) = (Release::ours(), SystemTime::now(), Vec::new());
        let mut members = Vec::from_iter(members.iter().map(|it| it.run.clone()));
        if let Some(earlier) = self.load()? {
            batch = earlier.batch;
            if earlier.release == release {
                (began, members) = (earlier.began, earlier.members);
                let began = humantime::format_rfc3339_seconds(began);
                output::note(format_args!("going on with the upgrade that began at {began}"));
            }
        }
        Ok(Journal { format: FORMAT, release, began, members, batch, command: rand::random() })
    }

    pub(super) fn check_is_ours(&self, journal: &Journal) -> Result<()> {
        let is_ours = self.load()?.is_some_and(|it| it.command == journal.command);
        ensure!(is_ours, "another `driftline upgrade` has taken over");
        Ok(())
    }

    pub(super) fn save(&self, journal: Option<&Journal>) -> Result<()> {
        self.ask_register(Request::SetUpgrade(journal.map(serde_json::to_vec).transpose()?))
            .map(drop)
    }

    fn load(&self) -> Result<Option<Journal>> {
        let Response::Upgrade(Some(record)) = self.ask_register(Request::Upgrade)? else {
            return Ok(None);
        };
        let record: serde_json::Value = serde_json::from_slice(&record)?;
        match record["format"].as_u64() {
            Some(format) if format > FORMAT.into() => bail!(
                "the record of an unfinished upgrade has format {format}, and this release reads only \
                 format {FORMAT}; finish it with the release that began it"
            ),
            _ => Ok(Some(serde_json::from_value(record)?)),
        }
    }

    /// Every request here may be repeated.
    fn ask_register(&self, request: Request) -> Result<Response> {
        self.retry(|| {
            let node =
                self.dir.live_here(TIMEOUT)?.pop().context("no node of this machine answers")?;
            Ok(self.dir.client(&node)?.call(request.clone(), TIMEOUT)?)
        })
        .context("cannot keep track of the upgrade")
    }
}

//! `driftline kill`.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use driftline_cluster::{Asked, ClusterDir};
use driftline_node::control::service::{self, Purge};
use driftline_node::control::{Client, ClientError, Refusal, Request, Response};

use super::r#move::TIMEOUT;
use crate::jobs::Jobs;
use crate::maintenance::POLL;
use crate::survey::Departures;
use crate::{output, services, survey};

const PROBE_WITHIN: Duration = Duration::from_secs(2);

/// Kill a process, so that the other ends of its streams see a loss
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline kill 9f3a60c1-12
  driftline kill --from gamma")]
pub struct Args {
    /// The process, as `driftline ps` shows it
    #[arg(required_unless_present = "from")]
    id: Option<String>,
    /// Kill every program and door that this node started on others or sent on, as after its key was
    /// stolen. `driftline ps --from` lists them
    #[arg(long, value_name = "NODE", conflicts_with = "id")]
    from: Option<String>,
}

impl Args {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        if let Some(node) = &self.from {
            return kill_from(dir, node);
        }
        let killed = survey::kill(dir, &self.id.unwrap_or_default(), TIMEOUT)?;
        Jobs::new(dir).report_kill(&killed);
        Ok(())
    }
}

/// Each tunnel has a handshake of its own.
fn is_still_trusted(dir: &ClusterDir, node: &str) -> bool {
    let mut others = dir.names().into_iter().filter(|it| !it.eq_ignore_ascii_case(node));
    let tunnel = others.find_map(|it| Client::connect_through(&dir.socket(&it), node).ok());
    tunnel.is_some_and(|mut it| it.info(PROBE_WITHIN).is_ok())
}

/// Processes move while the nodes are asked, so this goes on until a whole round finds nothing.
fn kill_from(dir: &ClusterDir, suspect: &str) -> Result<()> {
    let (began, mut killed) = (Instant::now(), 0);
    let mut members = survey::members(dir, &[])?;
    let known = [survey::names(&members), vec![suspect.to_owned()]].concat();
    members.retain(|member| !member.name.eq_ignore_ascii_case(suspect));
    let purge = Purge { node: suspect.to_owned(), nonce: rand::random() };
    // What the register is told holds on every node, which is not for one machine's administrator to decide.
    let rights =
        dir.visit(survey::names(&members), |it| it.call(Request::DrainReport, PROBE_WITHIN));
    let is_denied =
        |it: &Asked<_>| matches!(it.answer, Err(ClientError::Refused(Refusal::Denied(_))));
    let here = dir.names();
    let is_admin_elsewhere = rights.iter().any(|it| it.answer.is_ok() && !here.contains(&it.name));
    let request = match rights.iter().any(is_denied) && !is_admin_elsewhere {
        true => Request::KillHereFrom(purge.clone()),
        false => Request::KillFrom(purge.clone()),
    };
    if is_still_trusted(dir, suspect) {
        output::warning(format_args!(
            "other nodes still accept the certificate of {suspect}, so it can start more; revoke that, \
             and give this command again"
        ));
    }
    loop {
        let (mut found, mut missed) = (0, Vec::new());
        let departures = Departures::default();
        let ask = |it: &mut Client| {
            let killed = it.call(request.clone(), survey::TIMEOUT)?;
            departures.ask(it).map(|()| killed)
        };
        for asked in dir.visit(survey::names(&members), ask) {
            match asked.answer {
                Ok(Response::Killed(it)) => {
                    (killed, found) = (killed + it.killed, found + it.killed + it.moving)
                }
                Ok(other) => bail!("{} answered with {other:?}; do versions match?", asked.name),
                Err(error) => missed.push((asked.name, anyhow!(error))),
            }
        }
        if found == 0 {
            let unknown = departures.besides(&known);
            missed.extend(unknown.map(|it| (it.name, anyhow!("it is off the roster"))));
            let names = output::some_of(&Vec::from_iter(missed.iter().map(|it| &*it.0)));
            let summary = format!("killed {killed} that came through {suspect}");
            if matches!(request, Request::KillFrom(_)) {
                let unsaved = "but disks that are off or in a backup could bring its services back";
                services::call_register(dir, service::Request::Purge(purge))
                    .with_context(|| format!("{summary}, {unsaved}; give this command again"))?;
            }
            return match missed.pop() {
                None => output::line(summary),
                Some((_, error)) => {
                    Err(error).context(format!("{summary}, but could not ask {names}"))
                }
            };
        }
        if began.elapsed() > TIMEOUT {
            bail!("killed {killed}, and more keep coming; has {suspect} been revoked?");
        }
        thread::sleep(POLL);
    }
}

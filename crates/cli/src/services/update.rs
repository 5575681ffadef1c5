//! `service update`: proposing an edition, bringing it to the copies, and watching what the leader makes of it.
//!
//! Once a copy has the edition, the update needs this command no more.

use std::io::{self, Write};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result, bail, ensure};
use driftline_client::Node;
use driftline_cluster::ClusterDir;
use driftline_core::NodeId;
use driftline_local::socket_beside;
use driftline_node::control::service::{Desired, Edition, Key, Request, Status, Step};
use driftline_service::{COURIER_KIND, START_PATIENCE, delivery};

use super::{ANSWER_WITHIN, Log, POLL, UNCHANGED, call_register, find, now};
use crate::output;

/// A leader must have had the time to give its own verdict on a worker that never gets ready.
const PATIENCE: Duration = START_PATIENCE.saturating_mul(2);
const DELIVERY_GAP: Duration = Duration::from_millis(500);
const GO_ON: &str = "the old workers go on";

struct Update<'a> {
    dir: &'a ClusterDir,
    key: &'a Key,
    edition: Edition,
    log: Log<'a>,
    /// The last to be heard.
    status: Status,
    /// Why the last delivery failed.
    undelivered: Option<Error>,
}

/// Returns once only workers of this edition take connections. It is given its number here.
pub fn run(
    dir: &ClusterDir,
    key: &Key,
    edition: Edition,
    is_server: bool,
    is_verbose: bool,
) -> Result<()> {
    let mut update = Update::prepare(dir, key, edition, is_server).context(UNCHANGED)?;
    let had_workers = update.log.desired.workers > 0;
    update.take(Step::Propose)?;
    update.watch(is_verbose)?;
    let old = update.status.workers.iter().filter(|it| it.edition != update.edition.number).count();
    if !had_workers || update.log.desired.workers == 0 {
        output::warning(format_args!(
            "`{}` had no workers, so the command may not have been tried",
            key.name
        ));
    } else if old > 0 {
        output::note(format_args!(
            "driftline: `{}` is updated; {old} of its old workers still finish their connections",
            key.name
        ));
    }
    Ok(())
}

impl<'a> Update<'a> {
    fn prepare(
        dir: &'a ClusterDir,
        key: &'a Key,
        mut edition: Edition,
        is_server: bool,
    ) -> Result<Self> {
        ensure!(
            key.owner == rustix::process::geteuid().as_raw(),
            "only its own user can update a service, since the command runs as that user"
        );
        let service = find(dir, key)?;
        let (_, copy) = service.current().next().context("no node with a copy of it answers")?;
        match (copy.is_server, is_server) {
            (true, false) => {
                bail!("the workers of `{}` listen for themselves; give --port", key.name)
            }
            (false, true) => {
                bail!("`{}` was made without --port, and no update changes that", key.name)
            }
            _ => {}
        }
        // The clock is for a register that has gone back. Two commands at once must not get one number.
        let after = now().max(service.desired.editions.latest);
        let number = after.checked_add(1 + u64::from(rand::random::<u32>()));
        edition.number = number.context("it has used up the numbers for its updates")?;
        edition.check().map_err(Error::msg)?;
        let copies = service.current().map(|it| it.0.clone()).collect();
        let mut log = Log::new(dir, key.clone(), service.desired, false, copies);
        log.is_muted = true;
        Ok(Self { dir, key, edition, log, status: Status::default(), undelivered: None })
    }

    fn take(&self, step: fn(u64) -> Step) -> Result<()> {
        let request =
            Request::Update(self.key.clone(), self.log.desired.id, step(self.edition.number));
        call_register(self.dir, request).map(drop)
    }

    fn watch(&mut self, is_verbose: bool) -> Result<()> {
        let (mut most, mut progress_at) = (0, Instant::now());
        let mut delivered_at = None::<Instant>;
        loop {
            // This machine's node may be restarting.
            if let Ok(Some(status)) = self.log.poll(&mut io::sink()) {
                self.status = status;
                if self.is_done() {
                    return Ok(());
                } else if !self.status.awaiting.is_empty()
                    && delivered_at.is_none_or(|it| it.elapsed() > DELIVERY_GAP)
                {
                    self.undelivered = self.deliver(&self.status.awaiting).err();
                    delivered_at = Some(Instant::now());
                }
            }
            self.check(self.log.desired)?;
            let ready = self.ready();
            if ready > most {
                (most, progress_at) = (ready, Instant::now());
                is_verbose
                    .then(|| output::note(format_args!("new workers that are ready: {ready}")));
            } else if progress_at.elapsed() > PATIENCE {
                return self.give_up();
            }
            thread::sleep(POLL);
        }
    }

    fn ready(&self) -> usize {
        let new = self.status.workers.iter().filter(|it| it.edition == self.edition.number);
        new.filter(|it| it.is_ready && !it.is_retiring).count()
    }

    fn is_done(&self) -> bool {
        let (desired, number) = (self.log.desired, self.edition.number);
        desired.editions.current == number
            && self.status.is_settled
            && self.ready() >= desired.workers as usize
            && self
                .status
                .workers
                .iter()
                .all(|it| it.edition >= number || it.is_retiring && !it.is_ready)
    }

    /// Fails if the edition will never be the service's, or is so no longer.
    fn check(&self, Desired { is_removed, editions, .. }: Desired) -> Result<()> {
        let (name, number) = (&self.key.name, self.edition.number);
        ensure!(!is_removed, "the service `{name}` has been removed");
        if editions.latest < number || editions.wanted().any(|it| it == number) {
            return Ok(());
        }
        ensure!(
            editions.latest == number,
            "a later update of `{name}` has taken the place of this one"
        );
        let Some(rejection) = self.status.rejection.as_ref().filter(|it| it.edition == number)
        else {
            bail!("the new command has failed to start, and {GO_ON}");
        };
        let newline = rejection.output.last().is_some_and(|&it| it != b'\n').then_some(b'\n');
        io::stderr().write_all(&[&rejection.output, newline.as_slice()].concat()).ok();
        bail!("the new command has failed to start, and {GO_ON}: {}", rejection.why)
    }

    fn deliver(&self, nodes: &[NodeId]) -> Result<()> {
        let arguments = delivery(&self.key.name, self.log.desired.id, &self.edition);
        let title = format!("update of {}", self.key.name);
        let through = |home: &String| -> Result<()> {
            let node = Node::connect_at(socket_beside(&self.dir.socket(home)))?;
            for to in nodes {
                node.launch(COURIER_KIND, &title, &arguments, Vec::new(), to.0)?;
            }
            Ok(node.exit()?)
        };
        let mut outcome = Ok(());
        for home in self.dir.live_here(ANSWER_WITHIN)? {
            outcome = through(&home);
            if outcome.is_ok() {
                break;
            }
        }
        outcome
    }

    fn give_up(&mut self) -> Result<()> {
        let name = &self.key.name;
        self.take(Step::Withdraw)
            .context("the update makes no progress, and could not be withdrawn")?;
        let registered = call_register(self.dir, Request::Registered(Some(self.key.clone())))?;
        if registered.iter().any(|it| it.1.editions.current == self.edition.number) {
            bail!(
                "only {} new workers are ready. The update goes on, and old workers serve until they are replaced; \
                 see `driftline service logs {name}`",
                self.ready()
            );
        }
        let why = self
            .undelivered
            .take()
            .unwrap_or_else(|| Error::msg(format!("see `driftline service show {name}`")));
        Err(why.context(format!("the update made no progress, so it is withdrawn and {GO_ON}")))
    }
}

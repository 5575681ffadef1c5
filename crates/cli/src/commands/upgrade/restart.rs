//! Restarting some daemons, and waiting until they are back.

use std::io;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use driftline_codec::Release;
use rustix::process::{Pid, Signal, kill_process};

use super::Upgrade;
use super::daemons::Daemon;
use crate::output::some_of;
use crate::survey::TIMEOUT;

impl Upgrade<'_> {
    /// Without a line, they are nodes of `driftline up`.
    pub(super) fn restart(&self, daemons: &[&Daemon], line: Option<&str>) -> Result<()> {
        let begin = |daemon: &&Daemon| match line {
            Some(line) => start_line(line, daemon).map(Some),
            None => self.terminate(daemon).map(|()| None),
        };
        let mut lines: Vec<_> = daemons.iter().map(begin).collect::<Result<_>>()?;
        let names = some_of(&Vec::from_iter(daemons.iter().map(|it| it.name.as_str())));
        let timeout = humantime::format_duration(self.args.timeout);
        // The outer error is a reason to wait, and the inner one is final.
        let outcome = self.retry(|| {
            let (mut has_ended, mut failure) = (true, None);
            for (Daemon { name, .. }, line) in daemons.iter().zip(&mut lines) {
                match line.as_mut().map(Child::try_wait).transpose()? {
                    // It is refused for as long as the node runs.
                    None => _ = self.dir.ask_for_node(Some(name)),
                    Some(None) => has_ended = false,
                    Some(Some(status)) if status.success() => {}
                    Some(Some(status)) => {
                        failure = Some(format!("the line that restarts {name} failed ({status})"));
                    }
                }
            }
            ensure!(has_ended, "the line that restarts it has not ended");
            if let Some(failure) = failure {
                return Ok(Err(failure));
            }
            let now = self.look()?;
            for old in daemons {
                let mut all = now.members.iter().chain(&now.nodes);
                let new = all.find(|it| it.name == old.name && it.run != old.run);
                let Daemon { name, release, .. } =
                    new.with_context(|| format!("{} has not started anew", old.name))?;
                let ours = Release::ours();
                if *release != ours {
                    return Ok(Err(format!(
                        "{name} came back with release {release}, and this command is of {ours}; \
                         install the same release on both machines"
                    )));
                }
            }
            Ok(Ok(()))
        });
        outcome
            .with_context(|| {
                format!("{names} did not come back to a whole cluster within {timeout}")
            })?
            .map_err(anyhow::Error::msg)
    }

    fn terminate(&self, node: &Daemon) -> Result<()> {
        let pid = self.dir.client(&node.name)?.info(TIMEOUT)?.pid;
        Ok(kill_process(Pid::from_raw(pid.try_into()?).context("it has no pid")?, Signal::TERM)?)
    }
}

fn start_line(line: &str, daemon: &Daemon) -> Result<Child> {
    let mut shell = Command::new("sh");
    shell.args(["-c", line, "sh"]).args(&daemon.arguments);
    shell.stdin(Stdio::null()).stdout(io::stderr()).spawn().context("cannot run sh")
}

//! Following a service: its log and its status, from whichever node leads it.
//!
//! This holds nothing in the cluster, so it keeps no node from being drained.

use std::io::{self, Write};

use anyhow::{Result, anyhow};
use driftline_api::control::service::{Desired, Key, LogLine, Request, Response, Status};
use driftline_api::control::{Client, ClientError};
use driftline_cluster::ClusterDir;

use super::{ask, listed_nodes, survey};
use crate::output;

pub struct Log<'a> {
    dir: &'a ClusterDir,
    key: Key,
    /// Whether to show each start and each move.
    is_verbose: bool,
    leader: Option<Client>,
    /// The nodes that are likely to lead next.
    copies: Vec<String>,
    term: u64,
    next_line: u64,
}

impl<'a> Log<'a> {
    pub fn new(dir: &'a ClusterDir, key: Key, is_verbose: bool, copies: Vec<String>) -> Self {
        Self { dir, key, is_verbose, leader: None, copies, term: 0, next_line: 0 }
    }

    /// Copies what is new to `sink` or to stderr. Says what is desired, if any node knows, and the
    /// status, unless an election is under way.
    pub fn poll(&mut self, sink: &mut impl Write) -> Result<Option<(Desired, Option<Status>)>> {
        if let Some(mut leader) = self.leader.take()
            && let Ok(Some((desired, status))) = self.hear(&mut leader, sink)
        {
            self.leader = Some(leader);
            return Ok(Some((desired, Some(status))));
        }
        // In a large cluster, asking every node takes long.
        let likely =
            survey(self.dir, self.copies.clone(), Some(&self.key)).unwrap_or_default().pop();
        let found = match likely.filter(|it| it.replicas.iter().any(|it| it.1.is_running)) {
            Some(service) => Some(service),
            None => survey(self.dir, listed_nodes(self.dir)?, Some(&self.key))?.pop(),
        };
        let Some(service) = found else { return Ok(None) };
        match service.leader() {
            Some((node, _)) => self.leader = self.dir.client(node).ok(),
            None => self.copies.retain(|_| self.term == 0),
        }
        Ok(Some((service.desired, None)))
    }

    pub fn has_leader(&self) -> bool {
        self.leader.is_some()
    }

    fn hear(
        &mut self,
        leader: &mut Client,
        sink: &mut impl Write,
    ) -> Result<Option<(Desired, Status)>, ClientError> {
        let Response::Replicas(mut replicas) = ask(leader, Request::List(Some(self.key.clone())))?
        else {
            return Err(leader.unexpected());
        };
        let Some((desired, status)) = replicas.pop().and_then(|it| Some((it.desired, it.status?)))
        else {
            return Ok(None);
        };
        let is_first = std::mem::replace(&mut self.term, status.term) != status.term;
        let wanted = if is_first { 0 } else { self.next_line };
        self.next_line = wanted;
        let Response::Log(first, lines) = ask(leader, Request::Log(self.key.clone(), wanted))?
        else {
            return Err(leader.unexpected());
        };
        if first > wanted && !is_first {
            output::warning(
                "part of the log is missing, as it was written faster than it was read",
            );
        }
        (self.next_line, self.copies) = (first + lines.len() as u64, status.copies.clone());
        for line in lines {
            match line {
                LogLine::Output(bytes) => {
                    _ = sink.write_all(&bytes).and_then(|()| io::stdout().flush())
                }
                LogLine::Info(text) if self.is_verbose => output::note(text),
                LogLine::Info(_) => {}
                LogLine::Warning(text) => output::warning(text),
                LogLine::Error(text) => output::error(&anyhow!(text)),
            }
        }
        Ok(Some((desired, status)))
    }
}

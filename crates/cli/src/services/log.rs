//! Following a service: its log and its status, from whichever node leads it.
//!
//! This holds nothing in the cluster, so it keeps no node from being drained.

use std::collections::{BTreeMap, HashMap};
use std::io::Write;
use std::thread;

use anyhow::{Result, anyhow};
use driftline_cluster::ClusterDir;
use driftline_core::ProcessId;
use driftline_node::control::service::{Desired, Key, LogLine, Replica, Request, Response, Status};
use driftline_node::control::{Client, ClientError};

use super::{COPIES_MIN, POLL, ask, listed_nodes, survey};
use crate::output;

const MISSING: &str = "part of the log is missing, as it was written faster than it was read";

pub struct Log<'a> {
    dir: &'a ClusterDir,
    key: Key,
    /// Whether to show each start and each move.
    is_verbose: bool,
    leader: Option<Client>,
    leaders_node: Option<String>,
    /// The nodes that are likely to lead next.
    pub copies: Vec<String>,
    term: u64,
    next_line: u64,
    /// The nodes of the workers that this leader has, and of those that only earlier ones had.
    workers: BTreeMap<u64, String>,
    awaited: BTreeMap<u64, String>,
    /// How much of each worker's output has been shown.
    shown: HashMap<ProcessId, u64>,
    /// The service is tied to this command, and keeps each line until that has asked for the next.
    pub is_caller: bool,
    /// The last poll brought lines, so more may be waiting.
    pub is_busy: bool,
}

impl<'a> Log<'a> {
    pub fn new(dir: &'a ClusterDir, key: Key, is_verbose: bool, copies: Vec<String>) -> Self {
        Self {
            dir,
            key,
            is_verbose,
            leader: None,
            leaders_node: None,
            copies,
            term: 0,
            next_line: 0,
            workers: BTreeMap::new(),
            awaited: BTreeMap::new(),
            shown: HashMap::new(),
            is_caller: false,
            is_busy: false,
        }
    }

    /// Copies what is new to `sink` or to stderr. Says what is desired, if any node knows, and the
    /// status, unless an election is under way.
    pub fn poll(&mut self, sink: &mut impl Write) -> Result<Option<(Desired, Option<Status>)>> {
        self.is_busy = false;
        let mut heard = None;
        if let Some(mut leader) = self.leader.take()
            && let Ok(Some((desired, status))) = self.hear(&mut leader, sink)
        {
            // One that is alone may be cut off, and have been replaced.
            if status.copies.len() >= COPIES_MIN {
                self.leader = Some(leader);
                return Ok(Some((desired, Some(status))));
            }
            heard = Some(status);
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
            Some((node, _)) => {
                (self.leader, self.leaders_node) = (self.dir.client(node).ok(), Some(node.into()))
            }
            None => self.copies.retain(|_| self.term == 0),
        }
        Ok(Some((service.desired, heard)))
    }

    /// Copies what the leader of a service that has been removed still has for its caller.
    pub fn finish(&mut self, sink: &mut impl Write) -> Option<()> {
        let mut leader = self.dir.client(self.leaders_node.as_ref()?).ok()?;
        while let Some((desired, _)) = self.hear(&mut leader, sink).ok()? {
            desired.is_removed.then(|| thread::sleep(POLL))?;
        }
        self.is_busy = true;
        while self.is_busy {
            self.copy_lines(&mut leader, false, sink).ok()?;
        }
        Some(())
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
        let Some(Replica { desired, status: Some(status), command, .. }) = replicas.pop() else {
            return Ok(None);
        };
        let is_first = std::mem::replace(&mut self.term, status.term) != status.term;
        self.report_missing(&status, is_first, &command);
        if status.copies.len() >= COPIES_MIN {
            self.copies.clone_from(&status.copies);
        }
        self.copy_lines(leader, is_first, sink)?;
        Ok(Some((desired, status)))
    }

    fn copy_lines(
        &mut self,
        leader: &mut Client,
        is_first: bool,
        sink: &mut impl Write,
    ) -> Result<(), ClientError> {
        let wanted = if is_first { 0 } else { self.next_line };
        self.next_line = wanted;
        let request =
            Request::Log { key: self.key.clone(), from: wanted, is_caller: self.is_caller };
        let Response::Log(first, lines) = ask(leader, request)? else {
            return Err(leader.unexpected());
        };
        if first > wanted && !is_first {
            output::warning(MISSING);
        }
        (self.next_line, self.is_busy) = (first + lines.len() as u64, !lines.is_empty());
        for line in lines {
            match line {
                LogLine::Output { worker, offset, bytes } => {
                    let shown = self.shown.entry(worker).or_insert(offset);
                    if offset > *shown {
                        output::warning(MISSING);
                    }
                    let new =
                        bytes.get(shown.saturating_sub(offset) as usize..).unwrap_or_default();
                    *shown = offset.saturating_add(bytes.len() as u64).max(*shown);
                    sink.write_all(new).and_then(|()| sink.flush()).ok();
                }
                LogLine::Info(text) if self.is_verbose => output::note(text),
                LogLine::Info(_) => {}
                LogLine::Warning(text) => output::warning(text),
                LogLine::Error(text) => output::error(&anyhow!(text)),
            }
        }
        Ok(())
    }

    /// No leader tells of a worker that was lost together with the last one.
    fn report_missing(&mut self, status: &Status, is_new_leader: bool, command: &str) {
        if is_new_leader {
            self.awaited.append(&mut self.workers);
        }
        self.workers = status.workers.iter().map(|it| (it.number, it.node.clone())).collect();
        self.awaited.retain(|number, _| !self.workers.contains_key(number));
        for (number, node) in self.awaited.extract_if(.., |_, _| status.is_settled) {
            output::error(&anyhow!("worker {number} (`{command}`) was lost on node {node}"));
        }
    }
}

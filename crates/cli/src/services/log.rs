//! Following a service: its log and its status, from whichever node leads it.
//!
//! This holds nothing in the cluster, so it keeps no node from being drained.

use std::collections::{BTreeMap, HashMap};
use std::io::Write;

use anyhow::{Result, anyhow};
use driftline_cluster::ClusterDir;
use driftline_core::ProcessId;
use driftline_node::control::service::{Desired, Key, LogLine, Replica, Request, Response, Status};
use driftline_node::control::{Client, ClientError};

use super::{COPIES_MIN, Service, ask, ask_register, listed_nodes, replicas};
use crate::output;

const MISSING: &str = "part of the log is missing, as it was written faster than it was read";

pub struct Log<'a> {
    dir: &'a ClusterDir,
    key: Key,
    /// As last heard.
    pub desired: Desired,
    /// Whether to show each start and each move.
    is_verbose: bool,
    /// Only the status is wanted.
    pub is_muted: bool,
    /// The service has just been made on the `copies`, so its first leader is among them.
    pub is_new: bool,
    leader: Option<Client>,
    /// The nodes that are likely to lead next.
    pub copies: Vec<String>,
    term: u64,
    next_line: u64,
    /// The workers that this leader has, and those that only earlier ones had. Each has its node, and what was
    /// desired when it was last seen at work.
    workers: BTreeMap<u64, (String, Desired)>,
    awaited: BTreeMap<u64, (String, Desired)>,
    /// How much of each worker's output has been shown.
    shown: HashMap<ProcessId, u64>,
    /// The last poll brought lines, so more may be waiting.
    pub is_busy: bool,
}

impl<'a> Log<'a> {
    pub fn new(
        dir: &'a ClusterDir,
        key: Key,
        desired: Desired,
        is_verbose: bool,
        copies: Vec<String>,
    ) -> Self {
        Self {
            dir,
            key,
            desired,
            is_verbose,
            is_muted: false,
            is_new: false,
            leader: None,
            copies,
            term: 0,
            next_line: 0,
            workers: BTreeMap::new(),
            awaited: BTreeMap::new(),
            shown: HashMap::new(),
            is_busy: false,
        }
    }

    /// Copies what is new to `sink` or to stderr. Returns the status, unless an election is under way or the
    /// service has been removed.
    pub fn poll(&mut self, sink: &mut impl Write) -> Result<Option<Status>> {
        self.is_busy = false;
        let mut heard = None;
        if let Some(mut leader) = self.leader.take()
            && let Ok(Some(status)) = self.hear(&mut leader, sink)
        {
            // One that is alone may be cut off, and have been replaced.
            if status.copies.len() >= COPIES_MIN {
                self.leader = Some(leader);
                return Ok(Some(status));
            }
            heard = Some(status);
        }
        // In a large cluster, asking every node takes long.
        let runs = |(_, it): &(String, Replica)| it.is_running && it.desired.id == self.desired.id;
        let mut replicas = match replicas(self.dir, self.copies.clone(), &self.key) {
            Ok(likely) if likely.iter().any(runs) => likely,
            _ => replicas(self.dir, listed_nodes(self.dir)?, &self.key)?,
        };
        replicas.retain(|it| runs(it) && it.1.has_copy);
        if replicas.is_empty() {
            self.ask_register();
        }
        match (Service { key: self.key.clone(), desired: self.desired, replicas }).leader() {
            Some((node, _)) => self.leader = self.dir.client(node).ok(),
            None => self.copies.retain(|_| self.is_new && self.term == 0),
        }
        Ok(heard)
    }

    /// No copy runs, and only the register can say whether that is for good.
    fn ask_register(&mut self) {
        let here = self.dir.live_here(super::ANSWER_WITHIN).unwrap_or_default();
        if let Ok(found) =
            ask_register(self.dir, here.first(), Request::Registered(Some(self.key.clone())))
            && found.iter().all(|it| it.1.id != self.desired.id)
        {
            self.desired = self.desired.removed();
        }
    }

    pub fn has_leader(&self) -> bool {
        self.leader.is_some()
    }

    fn hear(
        &mut self,
        leader: &mut Client,
        sink: &mut impl Write,
    ) -> Result<Option<Status>, ClientError> {
        let Response::Replicas(mut replicas) = ask(leader, Request::List(Some(self.key.clone())))?
        else {
            return Err(leader.unexpected());
        };
        let ours = replicas.pop().filter(|it| it.desired.id == self.desired.id);
        let Some(Replica { desired, status: Some(status), command, .. }) = ours else {
            return Ok(None);
        };
        self.desired = self.desired.max(desired);
        let is_first = std::mem::replace(&mut self.term, status.term) != status.term;
        if status.copies.len() >= COPIES_MIN {
            self.copies.clone_from(&status.copies);
        }
        if self.is_muted {
            return Ok(Some(status));
        }
        self.report_missing(&status, is_first, &command);
        let from = if is_first { 0 } else { self.next_line };
        self.next_line = from;
        let Response::Log(first, lines) =
            ask(leader, Request::Log { key: self.key.clone(), from })?
        else {
            return Err(leader.unexpected());
        };
        if first > from && !is_first {
            output::warning(MISSING);
        }
        (self.next_line, self.is_busy) = (first + lines.len() as u64, !lines.is_empty());
        lines.into_iter().for_each(|line| self.show(line, sink));
        Ok(Some(status))
    }

    fn show(&mut self, line: LogLine, sink: &mut impl Write) {
        match line {
            LogLine::Output { worker, offset, bytes } => {
                let shown = self.shown.entry(worker).or_insert(offset);
                if offset > *shown {
                    output::warning(MISSING);
                }
                *shown = offset.saturating_add(bytes.len() as u64);
                sink.write_all(&bytes).and_then(|()| sink.flush()).ok();
            }
            LogLine::Info(text) if self.is_verbose => output::note(text),
            LogLine::Info(_) => {}
            LogLine::Warning(text) => output::warning(text),
            LogLine::Error(text) => output::error(&anyhow!(text)),
        }
    }

    /// No leader tells of a worker that was lost together with the last one.
    fn report_missing(&mut self, status: &Status, is_new_leader: bool, command: &str) {
        if is_new_leader {
            self.awaited.append(&mut self.workers);
        }
        let staying = status.workers.iter().filter(|it| !it.is_retiring);
        self.workers = staying.map(|it| (it.number, (it.node.clone(), self.desired))).collect();
        self.awaited.retain(|&number, _| status.workers.iter().all(|it| it.number != number));
        for (number, (node, desired)) in self.awaited.extract_if(.., |_, _| status.is_settled) {
            let who = format!("worker {number} (`{command}`)");
            if self.desired.workers >= desired.workers && self.desired.editions == desired.editions
            {
                output::error(&anyhow!("{who} was lost on node {node}"));
            } else if self.is_verbose {
                output::note(format!("{who} has retired, or was lost on node {node}"));
            }
        }
    }
}

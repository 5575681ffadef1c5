//! Following a service: its log and its status, from whichever node leads it.
//!
//! This holds nothing in the cluster, so it keeps no node from being drained.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::Write;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use driftline_cluster::ClusterDir;
use driftline_core::ProcessId;
use driftline_node::control::service::{Desired, Key, LogLine, Replica, Request, Response, Status};
use driftline_node::control::{Client, ClientError, Refusal};

use super::{ANSWER_WITHIN, COPIES_MIN, POLL, ask, listed_nodes, survey};
use crate::output;

const MISSING: &str = "part of the log is missing, as it was written faster than it was read";
/// Longer than a worker goes on that has missed its service's removal.
const WORKERS_PATIENCE: Duration = Duration::from_secs(30);
const GATHER_GAP: Duration = Duration::from_secs(5);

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
    /// When a leader last said which workers there are.
    heard_at: Instant,
    /// The nodes of the workers that this leader has, and of those that only earlier ones had.
    workers: BTreeMap<u64, String>,
    awaited: BTreeMap<u64, String>,
    /// How much of each worker's output has been shown.
    shown: HashMap<ProcessId, u64>,
    /// The identifier of the service, if it is tied to this command. It then keeps each line until that has asked for
    /// the next.
    pub caller_of: Option<u64>,
    /// The last term in which every node was asked for what workers have left there.
    gathered_in: u64,
    /// The nodes that did not answer when they were asked for that, and when they were last tried.
    ungathered: (BTreeSet<String>, Instant),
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
            heard_at: Instant::now(),
            workers: BTreeMap::new(),
            awaited: BTreeMap::new(),
            shown: HashMap::new(),
            caller_of: None,
            gathered_in: 0,
            ungathered: (BTreeSet::new(), Instant::now()),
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

    /// Copies what a service that has been removed still has for its caller.
    pub fn finish(&mut self, sink: &mut impl Write) {
        let heard_at = self.heard_at;
        self.finish_leaders(sink);
        let (began, mut nodes) = (Instant::now(), listed_nodes(self.dir).unwrap_or_default());
        // One round can miss a worker that is moving.
        let mut quiet_rounds = 0;
        while quiet_rounds < 2 {
            let is_late = began.elapsed() > WORKERS_PATIENCE;
            match self.gather(&mut nodes, sink) {
                false => quiet_rounds += 1,
                true if is_late => {
                    return output::warning(
                        "some workers have yet to end; the rest of their stderr is lost",
                    );
                }
                true => thread::sleep(POLL),
            }
        }
        self.warn_of_restarts(nodes, heard_at);
    }

    /// What a running worker keeps is only in its node's memory. Only these `nodes` may answer.
    fn warn_of_restarts(&self, mut nodes: Vec<String>, heard_at: Instant) {
        let workers = || self.workers.iter().chain(&self.awaited);
        nodes.retain(|node| workers().any(|it| it.1 == node));
        let mut sound = self.dir.visit(nodes, |it| it.usage(ANSWER_WITHIN));
        sound.retain(|it| it.answer.as_ref().is_ok_and(|it| it.uptime >= heard_at.elapsed()));
        for (number, node) in workers().filter(|(_, node)| sound.iter().all(|it| it.name != **node))
        {
            output::warning(format_args!(
                "the end of worker {number}'s stderr may be missing, as {node} has restarted or does not answer"
            ));
        }
    }

    /// Copies what workers have left on these nodes, and keeps those that answer. Says whether any has workers still.
    fn gather(&mut self, nodes: &mut Vec<String>, sink: &mut impl Write) -> bool {
        let (Some(id), key) = (self.caller_of, self.key.clone()) else { return false };
        let fetch = |client: &mut Client, shown| match ask(
            client,
            Request::Unshown { key: key.clone(), id, shown },
        )? {
            Response::Unshown { next, has_workers } => Ok((next, has_workers)),
            _ => Err(client.unexpected()),
        };
        let mut has_workers = false;
        let look = |it: &mut Client| fetch(it, None).map(|it| (it.0.is_some(), it.1));
        for asked in self.dir.visit(std::mem::take(nodes), look) {
            let Ok((has_output, is_working)) = asked.answer else {
                if !matches!(asked.answer, Err(ClientError::Refused(Refusal::Denied(_)))) {
                    self.ungathered.0.insert(asked.name);
                }
                continue;
            };
            let mut copy_all = || -> Result<(), ClientError> {
                let (mut client, mut shown) = (self.dir.client(&asked.name)?, None);
                while let Some(line @ LogLine::Output { worker, .. }) = fetch(&mut client, shown)?.0
                {
                    self.show(line, sink);
                    shown = Some(worker);
                }
                Ok(())
            };
            has_workers |= (has_output && copy_all().is_err()) || is_working;
            nodes.push(asked.name);
        }
        has_workers
    }

    fn finish_leaders(&mut self, sink: &mut impl Write) -> Option<()> {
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
        let asked_at = Instant::now();
        let Response::Replicas(mut replicas) = ask(leader, Request::List(Some(self.key.clone())))?
        else {
            return Err(leader.unexpected());
        };
        let Some(Replica { desired, status: Some(status), command, .. }) = replicas.pop() else {
            return Ok(None);
        };
        if self.caller_of.is_some_and(|id| id != desired.id) {
            return Ok(None);
        }
        if self.term == 0 {
            self.gathered_in = status.term;
        }
        let is_first = std::mem::replace(&mut self.term, status.term) != status.term;
        if is_first && self.caller_of.is_some() && !self.workers.is_empty() {
            self.warn_of_restarts(listed_nodes(self.dir).unwrap_or_default(), self.heard_at);
        }
        self.heard_at = asked_at;
        self.report_missing(&status, is_first, &command);
        if status.copies.len() >= COPIES_MIN {
            self.copies.clone_from(&status.copies);
        }
        self.copy_lines(leader, is_first, sink)?;
        // Workers that ended under earlier leaders, or under none, send nothing to this one.
        if status.is_settled && std::mem::replace(&mut self.gathered_in, self.term) != self.term {
            let members = self.dir.members(ANSWER_WITHIN).unwrap_or_default();
            self.ungathered.0.extend(members.into_iter().map(|it| it.name));
            self.gather_the_rest(sink);
        } else if !self.ungathered.0.is_empty() && self.ungathered.1.elapsed() > GATHER_GAP {
            self.gather_the_rest(sink);
        }
        Ok(Some((desired, status)))
    }

    /// A node that is down has it on its disk, and is asked once it is back in the roster.
    fn gather_the_rest(&mut self, sink: &mut impl Write) {
        let mut nodes = listed_nodes(self.dir).unwrap_or_default();
        nodes.retain(|it| self.ungathered.0.remove(it));
        self.gather(&mut nodes, sink);
        self.ungathered.1 = Instant::now();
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
            Request::Log { key: self.key.clone(), from: wanted, caller_of: self.caller_of };
        let Response::Log(first, lines) = ask(leader, request)? else {
            return Err(leader.unexpected());
        };
        if first > wanted && !is_first {
            output::warning(MISSING);
        }
        (self.next_line, self.is_busy) = (first + lines.len() as u64, !lines.is_empty());
        let mut left_on = BTreeSet::new();
        for line in lines {
            if let LogLine::LeftOn(node) = &line {
                left_on.insert(node.clone());
            }
            self.show(line, sink);
        }
        self.gather(&mut Vec::from_iter(left_on), sink);
        Ok(())
    }

    fn show(&mut self, line: LogLine, sink: &mut impl Write) {
        match line {
            LogLine::Output { worker, offset, bytes } => {
                let first = if self.caller_of.is_some() { 0 } else { offset };
                let shown = self.shown.entry(worker).or_insert(first);
                if offset > *shown {
                    output::warning(MISSING);
                }
                let new = bytes.get(shown.saturating_sub(offset) as usize..).unwrap_or_default();
                *shown = offset.saturating_add(bytes.len() as u64).max(*shown);
                sink.write_all(new).and_then(|()| sink.flush()).ok();
            }
            LogLine::Info(text) if self.is_verbose => output::note(text),
            LogLine::Info(_) | LogLine::LeftOn(_) => {}
            LogLine::Warning(text) => output::warning(text),
            LogLine::Error(text) => output::error(&anyhow!(text)),
        }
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

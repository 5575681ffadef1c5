//! `driftline balance`: carries the questions and the moves of its policy to the nodes.

#[cfg(test)]
mod model;
mod policy;

use std::collections::BTreeMap;
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use driftline_cluster::ClusterDir;
use driftline_core::NodeId;
use driftline_node::Identity;
use driftline_node::control::{Incoming, Refusal, Request, RequestId, Response};

use self::policy::{Move, Policy, STEP};
use super::r#move::TIMEOUT;
use super::r#move::batch::{Ended, Outcome};
use crate::options::Format;
use crate::output;
use crate::placement::open_in_roster;
use crate::shown_id::ShownId;
use crate::switchboard::Switchboard;

const ROSTER_EVERY: Duration = Duration::from_secs(1);

/// Even out the nodes' load by moving processes, until interrupted
///
/// Load is the CPU that programs use or wait for, for each core. Nothing moves once the loads are
/// within 15% of each other, or as near as whole programs allow. Cordoned nodes are left alone. It
/// prints a line for each move, and moves only the processes that you may manage.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline balance
  driftline balance --json >>moves.jsonl")]
pub struct Args {
    #[command(flatten)]
    format: Format,
}

struct Balancer<'a> {
    format: Format,
    began: Instant,
    policy: Policy,
    board: Switchboard<'a>,
    /// Of the open nodes.
    names: BTreeMap<NodeId, String>,
    lines: BTreeMap<String, Line>,
}

/// What one node has yet to answer, and since when.
#[derive(Default)]
struct Line {
    open: BTreeMap<RequestId, (Question, Duration)>,
    /// The user has been told of a failure, and no report has come since.
    has_failed: bool,
}

enum Question {
    Load(NodeId),
    /// With the name of its target.
    Move(Move, String),
}

impl Args {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        driftline_cluster::allow_many_files();
        let (policy, names, lines) = Default::default();
        let (format, began, board) = (self.format, Instant::now(), Switchboard::new(dir)?);
        let mut balancer = Balancer { format, began, policy, board, names, lines };
        balancer.on_roster(open_in_roster(dir)?);
        let rosters = watch_roster(dir.clone());
        loop {
            rosters.try_iter().for_each(|open| balancer.on_roster(open));
            balancer.step()?;
        }
    }
}

/// While the nodes of this machine restart there is no roster, and the last one stands.
fn watch_roster(dir: ClusterDir) -> Receiver<Vec<Identity>> {
    let (sender, rosters) = mpsc::sync_channel(1);
    thread::spawn(move || {
        loop {
            thread::sleep(ROSTER_EVERY);
            if open_in_roster(&dir).is_ok_and(|open| sender.send(open).is_err()) {
                break;
            }
        }
    });
    rosters
}

impl Balancer<'_> {
    fn on_roster(&mut self, open: Vec<Identity>) {
        self.names = open.into_iter().map(|it| (it.id, it.name)).collect();
        self.policy.set_open_nodes(self.names.iter().map(|(&id, name)| (id, name.as_str())));
    }

    fn step(&mut self) -> Result<()> {
        let (now, is_behind) = (self.began.elapsed(), self.board.waiting().next().is_some());
        for planned in self.policy.plan(now) {
            let [from, to] = [planned.from, planned.to].map(|it| self.names[&it].clone());
            let request = Request::Move { process: planned.process, target: planned.to };
            self.ask(&from, request, Question::Move(planned, to))?;
        }
        self.give_up_the_silent(now)?;
        let to_ask = (!is_behind).then(|| self.policy.next_to_ask(now, &mut rand::rng()));
        for node in to_ask.unwrap_or_default() {
            let name = self.names[&node].clone();
            let mut open = self.lines.get(&name).into_iter().flat_map(|it| it.open.values());
            if !open.any(|it| matches!(it.0, Question::Load(_))) {
                self.ask(&name, Request::Load { with_candidates: true }, Question::Load(node))?;
            }
        }
        let deadline = Instant::now() + STEP;
        while let Some((name, heard)) = self.board.next(deadline)? {
            match heard {
                Ok(Incoming::Reply(request, reply)) => self.on_reply(&name, request, reply)?,
                Ok(Incoming::Event(_)) => {}
                Err(error) => self.fail(&name, &error.to_string())?,
            }
        }
        Ok(())
    }

    /// A long move is awaited while its source reports its load. One that is no longer open is not asked for that.
    fn give_up_the_silent(&mut self, now: Duration) -> Result<()> {
        // What waits for a line has yet to be asked.
        for name in self.board.waiting() {
            let open = self.lines.get_mut(name).into_iter().flat_map(|it| it.open.values_mut());
            open.for_each(|(_, since)| *since = now);
        }
        let is_overdue = |(question, since): &(Question, Duration)| {
            *since + TIMEOUT < now
                && !matches!(question, Question::Move(it, _) if self.names.contains_key(&it.from))
        };
        let silent = self.lines.iter().filter(|(_, line)| line.open.values().any(is_overdue));
        let silent = Vec::from_iter(silent.map(|(name, _)| name.clone()));
        silent.iter().try_for_each(|name| self.fail(name, "it does not answer"))
    }

    fn ask(&mut self, name: &str, request: Request, question: Question) -> Result<()> {
        let asked = (question, self.began.elapsed());
        match self.board.send(name, request) {
            Ok(id) => drop(self.lines.entry(name.into()).or_default().open.insert(id, asked)),
            Err(error) => {
                self.fail(name, &error.to_string())?;
                self.end_move(name, asked, Err(&error.to_string()))?;
            }
        }
        Ok(())
    }

    fn on_reply(
        &mut self,
        name: &str,
        request: RequestId,
        reply: Result<Response, Refusal>,
    ) -> Result<()> {
        let Some(line) = self.lines.get_mut(name) else { return Ok(()) };
        match (line.open.remove(&request), reply) {
            (Some((Question::Load(node), since)), Ok(Response::Load(load, candidates))) => {
                line.has_failed = false;
                self.policy.on_report((since, self.began.elapsed()), node, load, candidates);
                Ok(())
            }
            (Some((Question::Load(_), _)), Err(refusal)) => self.fail(name, &refusal.to_string()),
            (Some(asked), reply) => self.end_move(name, asked, Ok(reply)),
            (None, _) => Ok(()),
        }
    }

    /// Gives up all that the node was asked. The next sweep dials it again.
    fn fail(&mut self, name: &str, why: &str) -> Result<()> {
        self.board.hang_up(name);
        let line = self.lines.entry(name.into()).or_default();
        if !std::mem::replace(&mut line.has_failed, true) {
            output::warning(format_args!("leaving out {name} for now: {why}"));
        }
        let open = std::mem::take(&mut line.open);
        open.into_values().try_for_each(|asked| self.end_move(name, asked, Err(why)))
    }

    /// With the source's reply, or the reason why there is none.
    fn end_move(
        &mut self,
        from: &str,
        (question, since): (Question, Duration),
        reply: Result<Result<Response, Refusal>, &str>,
    ) -> Result<()> {
        let Question::Move(ended, to) = question else { return Ok(()) };
        let now = self.began.elapsed();
        let outcome = if let Ok(Ok(Response::Moved(it))) = &reply { Some(it) } else { None };
        self.policy.on_ended(now, ended, outcome);
        let (outcome, reason) =
            reply.map_or_else(|why| (Outcome::Unknown, Some(why.into())), Outcome::of);
        let (id, took_us) = (ShownId(ended.process.0), (now - since).as_micros() as u64);
        Ended { id, from: Some(from.into()), to, outcome, reason, took_us }.print(&self.format)
    }
}

#[cfg(test)]
mod tests {
    use driftline_core::{Id, ProcessId};

    use super::*;
    use crate::switchboard::gateway::Gateway;

    #[test]
    fn more_nodes_are_swept_than_a_user_may_have_tunnels() {
        let gateway = Gateway::start(0);
        let (policy, names, lines) = Default::default();
        let (format, board) = (Format { json: true }, Switchboard::new(&gateway.dir).unwrap());
        let mut balancer = Balancer { format, began: Instant::now(), policy, board, names, lines };
        let node = |number| Identity {
            id: NodeId(number),
            name: format!("n{number}"),
            zone: String::new(),
            address: ([127, 0, 0, 1], 1).into(),
            duty: driftline_core::Duty::Open,
        };
        balancer.on_roster((0..600).map(node).collect());
        while gateway.seen().reached.len() < 600 {
            assert!(balancer.began.elapsed() < 2 * TIMEOUT, "some nodes are never asked");
            balancer.step().unwrap();
        }
        assert!(gateway.seen().most_lines <= 256, "{}", gateway.seen().most_lines);
        assert!(balancer.lines.values().all(|it| !it.has_failed));
    }

    #[test]
    fn a_move_is_given_up_once_its_silent_source_has_left_the_roster() {
        let directory = tempfile::tempdir().unwrap();
        let dir = ClusterDir::new(directory.path());
        std::fs::create_dir_all(dir.socket("n0").parent().unwrap()).unwrap();
        let _paused = std::os::unix::net::UnixListener::bind(dir.socket("n0")).unwrap();
        let (policy, names, lines) = Default::default();
        let (format, board) = (Format { json: true }, Switchboard::new(&dir).unwrap());
        let mut balancer = Balancer { format, began: Instant::now(), policy, board, names, lines };
        let (from, to) = (NodeId(1), NodeId(2));
        let process = ProcessId(Id { birth: from, serial: 1 });
        let question = Question::Move(Move { process, from, to }, "n1".into());
        balancer.ask("n0", Request::Move { process, target: to }, question).unwrap();
        for awaited in [1, 0] {
            balancer.step().unwrap();
            assert_eq!(balancer.lines["n0"].open.len(), awaited);
            balancer.began -= TIMEOUT;
        }
    }
}

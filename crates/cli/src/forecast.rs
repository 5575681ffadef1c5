//! What a drain would move, found out by trying each move and calling it off.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use anyhow::{Result, bail};
use driftline_core::{Duty, MoveOutcome, MoveRefusal, NodeId, ProcessId};
use driftline_node::allocation::NodeSet;
use driftline_node::control::{Incoming, Request, Response, Straggler};

use crate::maintenance::Subject;
use crate::survey::TIMEOUT;

const TRIALS_AT_ONCE: usize = 16;
/// A drain goes on to every open node in turn, but the process is paused for each trial.
const TARGETS_TRIED_MAX: usize = 4;
const TRIAL_TIMEOUT: Duration = Duration::from_secs(600);

struct Trial {
    process: ProcessId,
    command: String,
    nodes: NodeSet,
    /// Which target it starts with, and how many have refused it.
    first: usize,
    refusals: usize,
}

/// Adds to the subject's report the processes that no target would take. `leaving` are the names of
/// all the nodes that would be drained.
pub fn try_every_move(subject: &mut Subject, leaving: &[String]) -> Result<()> {
    let Subject { client, report, name } = subject;
    let Response::Roster(roster) = client.call(Request::Roster, TIMEOUT)? else {
        return Err(client.unexpected().into());
    };
    let open = roster.iter().filter(|it| it.duty == Duty::Open && !leaving.contains(&it.name));
    let open = Vec::from_iter(open);
    let targets_of = |trial: &Trial| -> Vec<NodeId> {
        open.iter().filter(|it| trial.nodes.allows(&it.name)).map(|it| it.id).collect()
    };
    let mut processes = client.processes(TIMEOUT)?;
    processes.retain(|process| process.anchor.is_none());
    // A drain that is under way has named some that are about to be tried again.
    let tried: BTreeSet<_> = processes.iter().map(|process| process.id).collect();
    report.stragglers.retain(|it| !tried.contains(&it.process));
    report.straggling = report.left.processes.saturating_sub(tried.len() as u64);
    report.targets = open.len() as u32;
    let mut stays = |Trial { process, command, .. }, reason| {
        report.straggling += 1;
        report.stragglers.push(Straggler { process, command, anchor: None, reason });
    };
    let mut waiting: VecDeque<_> = (processes.into_iter().enumerate())
        .map(|(first, it)| Trial {
            process: it.id,
            command: it.command,
            nodes: it.nodes,
            first,
            refusals: 0,
        })
        .collect();
    for trial in std::mem::take(&mut waiting) {
        let why = match &trial.nodes {
            _ if !targets_of(&trial).is_empty() => None,
            nodes if nodes.is_bound() => {
                Some(format!("it may run on {nodes}, and no other of those is open"))
            }
            _ => Some("no other node is open".to_owned()),
        };
        match why {
            Some(why) => stays(trial, why),
            None => waiting.push_back(trial),
        }
    }
    let mut under_way = BTreeMap::new();
    while !(waiting.is_empty() && under_way.is_empty()) {
        while let Some(trial) = waiting.pop_front_if(|_| under_way.len() < TRIALS_AT_ONCE) {
            let targets = targets_of(&trial);
            let target = targets[(trial.first + trial.refusals) % targets.len()];
            under_way
                .insert(client.send(Request::TryMove { process: trial.process, target }), trial);
        }
        let Some(Incoming::Reply(request, reply)) = client.wait(TRIAL_TIMEOUT)? else {
            bail!("{name} has stopped answering");
        };
        let (Some(mut trial), Response::Moved(outcome)) = (under_way.remove(&request), reply?)
        else {
            return Err(client.unexpected().into());
        };
        trial.refusals += 1;
        let may_try_another = trial.refusals < targets_of(&trial).len().min(TARGETS_TRIED_MAX);
        match outcome {
            MoveOutcome::Completed | MoveOutcome::Unconfirmed => {}
            // It is on its way out already.
            MoveOutcome::Refused(MoveRefusal::NoSuchProcess | MoveRefusal::AlreadyMoving) => {}
            MoveOutcome::Refused(why)
                if may_try_another && !matches!(why, MoveRefusal::SaveFailed(_)) =>
            {
                waiting.push_back(trial);
            }
            MoveOutcome::Refused(why) => stays(trial, why.to_string()),
        }
    }
    Ok(())
}

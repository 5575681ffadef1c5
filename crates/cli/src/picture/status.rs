//! The cluster in a few lines, however large it is, and what in it needs attention.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::SocketAddr;

use anyhow::Result;
use driftline_cluster::ClusterDir;
use driftline_core::Duty;
use driftline_node::control::{MemberHealth, Request, Response};
use serde::Serialize;

use super::nodes::{self, Node, State};
use crate::output::{size, some_of};
use crate::services::{self, Service};
use crate::survey::TIMEOUT;

/// A node that has spent this much of its budget is about to slow its streams down.
const TIGHT_PERCENT: u64 = 90;
const RENEW_WITHIN_S: u64 = 14 * 24 * 3600;

#[derive(Serialize)]
pub struct Status {
    pub healthy: bool,
    problems: Vec<String>,
    nodes: usize,
    nodes_by_state: BTreeMap<&'static str, usize>,
    cordoned: usize,
    /// Those whose release has a newer protocol than they speak.
    upgraded: usize,
    /// The nodes that some other node suspects.
    suspected: BTreeSet<String>,
    /// Those whose streams wait, until they answer or are given up.
    unreachable: BTreeSet<String>,
    detours: BTreeSet<Detour>,
    arbiter: Vec<Member>,
    processes: u64,
    streams: u64,
    /// This is no problem in itself: a stream that is given a new copy has one for a moment.
    streams_with_one_copy: u64,
    buffered_bytes: u64,
    written_bytes_s: u64,
    read_bytes_s: u64,
    /// Since each living node started.
    moves_completed: u64,
    moves_refused: u64,
}

#[derive(Serialize)]
struct Member {
    address: SocketAddr,
    serving: bool,
    trouble: Option<String>,
}

/// Both of its ends report it, so they are put in order.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize)]
struct Detour {
    between: [String; 2],
    through: String,
}

/// With the nodes that it sums up.
pub fn take(dir: &ClusterDir) -> Result<(Status, Vec<Node>)> {
    let nodes = nodes::take(dir, &[])?;
    let arbiter = roll(dir, &nodes);
    // To ask for the services would only wait for an arbiter that is lost.
    let has_arbiter = arbiter.iter().any(|it| it.trouble.is_none());
    // One of this machine's is asked all the same, since a survey that no node answers is void.
    let here = dir.names();
    let asked = nodes.iter().position(|it| it.state == State::Up && here.contains(&it.name));
    let is_bare = |(index, it): &(usize, &Node)| {
        it.state == State::Up && it.services == Some(0) && Some(*index) != asked
    };
    let bare = nodes.iter().enumerate().filter(is_bare).map(|it| &*it.1.name).collect();
    let services = has_arbiter.then(|| services::survey_without(dir, None, &bare).ok()).flatten();
    Ok((Status::new(&nodes, arbiter, &services.map(|it| it.services).unwrap_or_default()), nodes))
}

/// The arbiter's members, unless no node of this machine can say.
pub fn roll(dir: &ClusterDir, nodes: &[Node]) -> Vec<MemberHealth> {
    let here = dir.names();
    let asker = nodes.iter().find(|node| node.pid.is_some() && here.contains(&node.name));
    let roll =
        asker.and_then(|node| dir.client(&node.name).ok()?.call(Request::Arbiter, TIMEOUT).ok());
    if let Some(Response::Arbiter(roll)) = roll { roll } else { Vec::new() }
}

impl Status {
    fn new(nodes: &[Node], roll: Vec<MemberHealth>, services: &[Service]) -> Self {
        let member = |MemberHealth { address, trouble, .. }| Member {
            address,
            serving: trouble.is_none(),
            trouble,
        };
        let register = register_problems(&roll);
        let arbiter: Vec<_> = roll.into_iter().map(member).collect();
        let suspected = nodes.iter().flat_map(|node| node.suspects.clone()).flatten().collect();
        let unreachable = nodes.iter().flat_map(|it| it.unreachable.clone()).flatten().collect();
        let detours = nodes.iter().flat_map(detours_of).collect();
        let problems = [
            arbiter_problems(&arbiter),
            register,
            node_problems(nodes),
            service_problems(services, nodes),
            path_problems(&suspected, &unreachable, &detours),
        ]
        .concat();
        let mut nodes_by_state = BTreeMap::new();
        nodes.iter().for_each(|node| *nodes_by_state.entry(node.state.name()).or_default() += 1);
        let sum = |field: fn(&Node) -> Option<u64>| nodes.iter().filter_map(field).sum();
        Self {
            healthy: problems.is_empty(),
            problems,
            nodes: nodes.len(),
            nodes_by_state,
            cordoned: nodes.iter().filter(|node| node.duty == Some(Duty::Cordoned)).count(),
            upgraded: nodes
                .iter()
                .filter(|it| it.release.as_ref().map(|it| it.protocol) > it.protocol)
                .count(),
            suspected,
            unreachable,
            detours,
            arbiter,
            processes: sum(|node| node.processes),
            streams: sum(|node| node.streams),
            streams_with_one_copy: sum(|node| node.streams_with_one_copy),
            buffered_bytes: sum(|node| node.buffered_bytes),
            written_bytes_s: sum(|node| node.activity.written_bytes_s),
            read_bytes_s: sum(|node| node.activity.read_bytes_s),
            moves_completed: sum(|node| node.moves_completed),
            moves_refused: sum(|node| node.moves_refused),
        }
    }
}

fn detours_of(node: &Node) -> impl Iterator<Item = Detour> {
    node.detours.iter().flatten().map(|detour| {
        let mut between = [node.name.clone(), detour.to.clone()];
        between.sort();
        Detour { between, through: detour.through.clone() }
    })
}

fn path_problems(
    suspected: &BTreeSet<String>,
    unreachable: &BTreeSet<String>,
    detours: &BTreeSet<Detour>,
) -> Vec<String> {
    let describe = |Detour { between: [a, b], through }: &Detour| format!("{a}-{b} via {through}");
    let lists: [(_, Vec<_>); 3] = [
        ("unreachable, so their streams wait", unreachable.iter().cloned().collect()),
        ("suspected by their peers", suspected.difference(unreachable).cloned().collect()),
        ("no direct path, so relayed", detours.iter().map(describe).collect()),
    ];
    let problem = |(what, items): (&str, Vec<String>)| {
        let items: Vec<_> = items.iter().map(String::as_str).collect();
        (!items.is_empty()).then(|| format!("{what}: {}", some_of(&items)))
    };
    lists.into_iter().filter_map(problem).collect()
}

fn arbiter_problems(members: &[Member]) -> Vec<String> {
    let each = members.iter().filter_map(|Member { address, trouble, .. }| {
        Some(format!("the arbiter's member at {address} does not serve: {}", trouble.as_ref()?))
    });
    let is_lost = !members.iter().any(|member| member.serving);
    let lost =
        "the arbiter is lost: streams flow, but new nodes, new names and doubtful moves wait";
    is_lost.then(|| lost.to_owned()).into_iter().chain(each).collect()
}

fn register_problems(roll: &[MemberHealth]) -> Vec<String> {
    let closed = roll.iter().find_map(|it| it.register_closed.as_ref()).map(|why| {
        format!(
            "the arbiter's register is closed, so services, jobs and cordons cannot change: {why}"
        )
    });
    let disks = roll.iter().filter_map(|MemberHealth { address, disk_trouble, .. }| {
        Some(format!(
            "the disk of the arbiter's member at {address} is in trouble: {}",
            disk_trouble.as_ref()?
        ))
    });
    closed.into_iter().chain(disks).collect()
}

fn service_problems(services: &[Service], nodes: &[Node]) -> Vec<String> {
    let working = BTreeSet::from_iter(nodes.iter().flat_map(|it| &it.working_services));
    let is_up = |name: &str| nodes.iter().any(|it| it.name == name && it.state == State::Up);
    let lack = |service: &Service| match service.leader() {
        None if working.contains(&service.desired.id) => None,
        None => Some("no worker known to be up, or a door down"),
        Some((_, status)) if !status.has_a_worker() => Some("no worker known to be up"),
        Some((_, status)) if service.current().any(|it| status.fails_to_start(it.1.is_server)) => {
            Some("workers that have lately failed to start")
        }
        Some((_, status)) => {
            status.lacks_a_door(is_up).then_some("a door down on a node that is up")
        }
    };
    let mut lacking = BTreeMap::<_, Vec<_>>::new();
    for service in services.iter().filter(|it| it.desired.workers > 0) {
        let name = format!("~{}/{}", service.key.owner, service.key.name);
        lack(service).into_iter().for_each(|it| lacking.entry(it).or_default().push(name.clone()));
    }
    let problem = |(lack, names): (&str, Vec<String>)| {
        format!(
            "services with {lack}: {}",
            some_of(&Vec::from_iter(names.iter().map(String::as_str)))
        )
    };
    lacking.into_iter().map(problem).collect()
}

fn node_problems(nodes: &[Node]) -> Vec<String> {
    let those = |what: &str, chosen: &dyn Fn(&Node) -> bool| {
        let names: Vec<_> = nodes.iter().filter(|it| chosen(it)).map(|it| &*it.name).collect();
        (!names.is_empty()).then(|| format!("{what}: {}", some_of(&names)))
    };
    let is_tight = |used: Option<u64>, all: Option<u64>| {
        used.zip(all).is_some_and(|(used, all)| used >= all / 100 * TIGHT_PERCENT)
    };
    let is_alone = nodes.iter().filter(|node| node.pid.is_some()).count() == 1;
    let problems = [
        those("down", &|node| node.state == State::Down),
        those("silent", &|node| node.state == State::Silent),
        those("out of touch with the arbiter", &|node| node.state == State::Adrift),
        those("names that two daemons have, of which commands reach only one", &|node| {
            node.namesake.is_some()
        }),
        // So that a rolling restart does not go on before a drained node has come back.
        those("draining or drained", &|node| {
            node.pid.is_some() && node.duty.is_some_and(Duty::is_leaving)
        }),
        those("near the end of their memory budget", &|it| {
            is_tight(it.buffered_bytes, it.budget_bytes)
        }),
        those("near the end of their room for clients", &|it| {
            is_tight(it.client_bytes, it.client_bytes_max)
        }),
        those("certificates that expire within two weeks", &|it| {
            it.certificate_left_s.is_some_and(|left| left < RENEW_WITHIN_S)
        }),
        is_alone.then(|| "only one node is up, and a write needs two".to_owned()),
    ];
    problems.into_iter().flatten().collect()
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let states =
            self.nodes_by_state.iter().rev().map(|(state, count)| format!("{count} {state}"));
        let states = states
            .chain((self.cordoned > 0).then(|| format!("{} of them cordoned", self.cordoned)));
        let serving = self.arbiter.iter().filter(|member| member.serving).count();
        writeln!(f, "cluster    {}", if self.healthy { "healthy" } else { "NEEDS ATTENTION" })?;
        writeln!(f, "nodes      {}", states.collect::<Vec<_>>().join(", "))?;
        writeln!(f, "arbiter    {serving} of {} serving", self.arbiter.len())?;
        if self.upgraded > 0 {
            let Self { upgraded, nodes, .. } = self;
            writeln!(f, "upgrade    unfinished; {upgraded} of {nodes} nodes run the new release")?;
        }
        writeln!(f, "processes  {}", self.processes)?;
        write!(f, "streams    {}, holding {}", self.streams, size(self.buffered_bytes))?;
        match self.streams_with_one_copy {
            0 => writeln!(f)?,
            count => writeln!(f, "; {count} with only one copy")?,
        }
        writeln!(
            f,
            "traffic    {}/s written, {}/s read",
            size(self.written_bytes_s),
            size(self.read_bytes_s)
        )?;
        writeln!(
            f,
            "moves      {} completed, {} refused",
            self.moves_completed, self.moves_refused
        )?;
        self.problems.iter().try_for_each(|problem| writeln!(f, "problem    {problem}"))
    }
}

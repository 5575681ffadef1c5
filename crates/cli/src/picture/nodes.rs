//! Every node, the dead and the silent included.

use std::io;
use std::net::SocketAddr;

use anyhow::Result;
use driftline_cluster::{ClusterDir, Member};
use driftline_core::Duty;
use driftline_node::control::{ClientError, Detour, Info, NodeUsage};
use serde::Serialize;

use super::Activity;
use crate::output::{Row, or_dash, size};
use crate::survey::{self, Departures, TIMEOUT};

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum State {
    Up,
    /// It answers, but is not in the roster: it cannot reach the arbiter, or another has its name
    Adrift,
    /// It takes connections and does not answer: paused, overloaded, or still joining
    Silent,
    /// It cannot be reached
    #[default]
    Down,
}

/// What only the node itself knows is `None` unless it has answered.
#[derive(Clone, Default, Serialize)]
pub struct Node {
    pub name: String,
    pub state: State,
    pub duty: Option<Duty>,
    pub id: Option<String>,
    pub zone: Option<String>,
    pub address: Option<SocketAddr>,
    pub pid: Option<u32>,
    pub uptime_s: Option<u64>,
    pub release: Option<driftline_codec::Release>,
    /// The version that it speaks.
    pub protocol: Option<u8>,
    /// Until its certificate expires.
    pub certificate_left_s: Option<u64>,
    pub processes: Option<u64>,
    /// Those that it holds.
    pub streams: Option<u64>,
    pub streams_with_one_copy: Option<u64>,
    #[serde(skip)]
    pub services: Option<u64>,
    #[serde(skip)]
    pub working_services: Vec<u64>,
    pub links: Option<u64>,
    /// The nodes that it depends on, and that have left a probe unanswered.
    pub suspects: Option<Vec<String>>,
    /// Those of them whose streams wait, until they answer or are given up.
    pub unreachable: Option<Vec<String>>,
    pub detours: Option<Vec<Detour>>,
    /// Links between other nodes that pass through it.
    pub relayed_links: Option<u64>,
    pub buffered_bytes: Option<u64>,
    pub budget_bytes: Option<u64>,
    /// For calls in progress or for frames part-way through sockets, whichever is more.
    pub client_bytes: Option<u64>,
    pub client_bytes_max: Option<u64>,
    /// From it and to it.
    pub moves_under_way: Option<u64>,
    pub moves_completed: Option<u64>,
    pub moves_refused: Option<u64>,
    pub cores: Option<u32>,
    /// The cores that are used or waited for, for each that it has.
    pub load: Option<f64>,
    /// In cores.
    pub programs_cpu: Option<f64>,
    /// The same, with the time that they wait for a core.
    pub programs_demand: Option<f64>,
    pub programs_memory_bytes: Option<u64>,
    pub free_memory_bytes: Option<u64>,
    pub total_memory_bytes: Option<u64>,
    /// Its CPU and memory are the daemon's own.
    #[serde(flatten)]
    pub activity: Activity,
    /// Where another daemon runs under its name.
    pub namesake: Option<SocketAddr>,
    /// Why it gave no answer.
    pub trouble: Option<String>,
}

/// The nodes with these names, or all of them.
pub fn take(dir: &ClusterDir, only: &[String]) -> Result<Vec<Node>> {
    let members = survey::members(dir, only)?;
    let (names, departures) = (survey::names(&members), Departures::default());
    let answers = dir.visit_without_key(names.clone(), |it| {
        departures.ask(it)?;
        Ok((it.info(TIMEOUT)?, it.usage(TIMEOUT)?))
    });
    let unknown = departures.besides(&names).filter(|_| only.is_empty()).map(|it| {
        let source = io::Error::other("it left the roster before this machine's node started");
        let error = ClientError::Unreachable { node: format!("node {}", it.name), source };
        Node::new(Member { name: it.name.clone(), identity: Some(it), departed: true }, Err(error))
    });
    let known = members.into_iter().zip(answers).map(|(it, asked)| Node::new(it, asked.answer));
    Ok(known.chain(unknown).collect())
}

impl Node {
    /// Of the daemon and its programs together.
    pub fn whole_activity(&self) -> Activity {
        let Activity { cpu, memory_bytes, .. } = self.activity;
        let memory = memory_bytes.zip(self.programs_memory_bytes);
        Activity {
            cpu: cpu.zip(self.programs_cpu).map(|(own, theirs)| own + theirs),
            memory_bytes: memory.map(|(own, theirs)| own.saturating_add(theirs)),
            ..self.activity
        }
    }

    fn new(member: Member, answer: Result<(Info, NodeUsage), ClientError>) -> Self {
        let identity = answer.as_ref().ok().map(|it| &it.0.identity).or(member.identity.as_ref());
        let node = Self {
            name: member.name,
            duty: identity.map(|it| it.duty),
            id: identity.map(|it| it.id.to_string()),
            zone: identity.map(|it| it.zone.clone()),
            address: identity.map(|it| it.address).filter(|it| it.port() != 0),
            ..Self::default()
        };
        let (info, usage) = match answer {
            Ok(answer) => answer,
            Err(error) => {
                let is_forgotten = member.departed && node.address.is_none();
                let is_down = is_forgotten || matches!(error, ClientError::Unreachable { .. });
                let state = if is_down { State::Down } else { State::Silent };
                return Self { state, trouble: Some(error.to_string()), ..node };
            }
        };
        let is_displaced = info.namesake.is_some()
            && member.identity.is_some_and(|listed| listed.id != info.identity.id);
        Self {
            state: if member.departed || is_displaced { State::Adrift } else { State::Up },
            namesake: info.namesake,
            pid: Some(info.pid),
            services: Some(usage.services),
            working_services: usage.working_services.clone(),
            release: Some(info.release),
            protocol: Some(info.protocol),
            uptime_s: Some(usage.uptime.as_secs()),
            certificate_left_s: Some(usage.certificate_left.as_secs()),
            processes: Some(usage.core.processes),
            streams: Some(usage.core.inboxes),
            streams_with_one_copy: Some(usage.single_copies),
            links: Some(usage.links.open),
            suspects: Some(usage.links.suspected.clone()),
            unreachable: Some(usage.links.unreachable.clone()),
            detours: Some(usage.links.detours.clone()),
            relayed_links: Some(usage.links.relayed),
            buffered_bytes: Some(usage.core.buffered_bytes),
            budget_bytes: Some(usage.budget_bytes),
            client_bytes: Some(usage.clients.call_bytes.max(usage.clients.frame_bytes)),
            client_bytes_max: Some(usage.clients.bytes_max),
            moves_under_way: Some(usage.core.moves),
            moves_completed: Some(usage.host.moves_completed),
            moves_refused: Some(usage.host.moves_refused),
            cores: Some(usage.load.machine.cores),
            load: Some(usage.load.per_core()),
            programs_cpu: Some(usage.load.programs.used_millicores as f64 / 1e3),
            programs_demand: Some(usage.load.programs.demand_millicores as f64 / 1e3),
            programs_memory_bytes: Some(usage.load.programs.memory_bytes),
            free_memory_bytes: Some(usage.load.machine.free_memory_bytes),
            total_memory_bytes: Some(usage.load.machine.memory_bytes),
            activity: usage.host.load.into(),
            ..node
        }
    }
}

impl State {
    pub fn name(self) -> &'static str {
        match self {
            Self::Up => "up",
            Self::Adrift => "adrift",
            Self::Silent => "silent",
            Self::Down => "down",
        }
    }
}

impl Row for Node {
    const COLUMNS: &[&str] = &[
        "NAME", "STATE", "ZONE", "ADDRESS", "PID", "PROCS", "STREAMS", "BUFFERED", "CPU", "MEMORY",
        "WRITE/S", "READ/S", "CORES", "LOAD", "FREE",
    ];

    fn cells(&self) -> Vec<String> {
        let own = [
            self.name.clone(),
            match self.duty {
                None | Some(Duty::Open) => self.state.name().into(),
                Some(duty) => format!("{},{}", self.state.name(), duty.name()),
            },
            or_dash(self.zone.as_ref()),
            or_dash(self.address),
            or_dash(self.pid),
            or_dash(self.processes),
            or_dash(self.streams),
            or_dash(self.buffered_bytes.map(size)),
        ];
        let room = [
            or_dash(self.cores),
            or_dash(self.load.map(|load| format!("{load:.2}"))),
            or_dash(self.free_memory_bytes.map(size)),
        ];
        own.into_iter().chain(self.whole_activity().cells()).chain(room).collect()
    }
}

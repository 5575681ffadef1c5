//! Live cores, with careless processes and lying peers.
//!
//! Random frames would name no inbox that exists, and be ignored. So three real nodes do real work,
//! and the fuzzer alters, drops, repeats and misdirects what they say to each other. Streams may come
//! to any harm from that, but no node may panic or loop.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use driftline_core::*;

use crate::choices::Choices;
use crate::lie::Lie;

const NODES: usize = 3;
/// Liars can keep a conversation going for ever.
const INPUTS_AT_ONCE: usize = 200;
const STEPS_MAX: usize = 150;

pub fn cores(bytes: &[u8]) {
    let mut choices = Choices(bytes);
    let mut cluster = Cluster::new(choices.flag());
    for _ in 0..STEPS_MAX {
        if choices.0.is_empty() {
            break;
        }
        cluster.step(&mut choices);
    }
    cluster.pass(Duration::from_millis(500), 12);
    for node in &cluster.nodes {
        _ = (node.processes(), node.inboxes(), node.references());
        _ = (node.copies(), node.usage());
    }
}

struct Cluster {
    nodes: Vec<Node>,
    now: Time,
    /// With the node that runs each.
    processes: Vec<(ProcessId, usize)>,
    /// Inputs on their way, each with the node that it is for.
    queue: VecDeque<(usize, Input)>,
    heard: Vec<Frame>,
    lies: Vec<Lie>,
    /// What this node sends is lost.
    muted: Option<usize>,
    verdicts: BTreeMap<Question, Answer>,
    names: BTreeMap<String, (Binding, NodeId)>,
    serial: u64,
}

fn id(node: usize) -> NodeId {
    NodeId(node as u64 + 1)
}

impl Cluster {
    fn new(cramped: bool) -> Self {
        let tiny = Limits {
            backlog_percent: 3,
            budget_bytes: 8 << 10,
            shared_bytes: 6 << 10,
            shared_streams: 4,
            give_up: Limits::GIVE_UP_DEFAULT,
            references_max: 12,
            window_bytes: 512,
            window_growth: 16,
            inbox_bytes: 1 << 10,
            trails: 0,
            failovers: 1,
            ..Limits::default()
        };
        let limits = if cramped { tiny } else { Limits::default() };
        let (now, era) = (Time(0), Era { generation: 1, number: 0 });
        let roster: Roster = (0..NODES).map(|node| (id(node), Zone(node as u32))).collect();
        let start =
            |node| Node::new(now, Config { id: id(node), limits, era, roster: roster.clone() });
        let mut nodes: Vec<Node> = (0..NODES).map(start).collect();
        let start = |node: &mut Node| node.start_process(driftline_core::Account(1));
        let processes = nodes.iter_mut().map(start).zip(0..).collect();
        let (queue, heard, lies, muted, verdicts, names, serial) = Default::default();
        Self { nodes, now, processes, queue, heard, lies, muted, verdicts, names, serial }
    }

    fn step(&mut self, choices: &mut Choices) {
        let (action, subject) = (choices.byte(), choices.byte());
        let (process, host) = self.processes[usize::from(subject) % self.processes.len()];
        let [from, to] = [subject, subject / 4].map(|node| usize::from(node) % NODES);
        self.serial += 1;
        match action % 16 {
            0..=4 => {
                let timeout = choices.one_of(&[None, None, Some(0), Some(100), Some(u64::MAX)]);
                let (id, timeout) = (CallId(self.serial), timeout.map(Duration::from_millis));
                let call = Call { id, request: request(choices), timeout };
                self.give(host, Input::Call { process, call });
            }
            5 | 6 => {
                let (target, tag) = (id(choices.below(NODES + 1)), self.serial);
                let overlap = [Overlap::None, Overlap::Start, Overlap::Seal][tag as usize % 3];
                let passes_cordon = tag % 2 == 0;
                self.give(host, Input::Move { process, target, tag, overlap, passes_cordon });
            }
            7 => self.give(host, Input::Cancel { process, call: CallId(choices.byte().into()) }),
            8 => self.deliver(subject.into()),
            9 => self.pass(
                Duration::from_millis(choices.one_of(&[50, 250, 4_000, 700_000])),
                1 + from * 4,
            ),
            10..=12 => self.lies.push(Lie::new(subject.into(), choices)),
            13 => {
                let forged = || Frame::decode(choices.bytes()).ok();
                let old =
                    self.heard.iter().rev().nth((subject / 16).into()).filter(|_| action < 192);
                if let Some(frame) = old.cloned().or_else(forged) {
                    self.queue.push_front((to, Input::Frame { from: id(from), frame }));
                }
            }
            14 => self.muted = choices.flag().then_some(from),
            _ => match choices.below(4) {
                0 => self.give(host, Input::Kill(process)),
                1 if from != to => {
                    use PeerEvent::{Cleared, Lost, Reset, Suspected};
                    let event = [Reset, Lost, Suspected, Cleared][usize::from(subject / 64)];
                    self.give(to, Input::Peer { node: id(from), event });
                }
                2 => self.give(to, Input::Reregistered),
                _ => _ = self.queue.remove(from),
            },
        }
        // Mostly let things settle, so that short inputs get far.
        if action / 16 % 4 != 0 {
            self.deliver(INPUTS_AT_ONCE);
        }
    }

    fn pass(&mut self, gap: Duration, ticks: usize) {
        for _ in 0..ticks {
            self.deliver(INPUTS_AT_ONCE);
            self.now = self.now + gap;
            (0..NODES).for_each(|node| self.give(node, Input::Tick));
        }
    }

    fn deliver(&mut self, count: usize) {
        for _ in 0..count {
            let Some((node, mut input)) = self.queue.pop_front() else { return };
            self.lies.retain_mut(|lie| !lie.tell(&mut input));
            if let Input::Frame { frame, .. } = &input {
                frame.encode(&mut Vec::new());
                self.heard.push(frame.clone());
            }
            self.give(node, input);
        }
    }

    fn give(&mut self, node: usize, input: Input) {
        let mut effects = Vec::new();
        self.nodes[node].handle(self.now, input, &mut effects);
        _ = self.nodes[node].next_deadline();
        effects.into_iter().for_each(|effect| self.carry_out(node, effect));
    }

    fn carry_out(&mut self, node: usize, effect: Effect) {
        let from = id(node);
        let (to, input) = match effect {
            Effect::Send { .. } if self.muted == Some(node) => return,
            Effect::Send { to, frame } => (to, Input::Frame { from, frame }),
            Effect::Query { id, query } => {
                (from, Input::Answer { query: id, answer: self.answer(from, query) })
            }
            Effect::Approach { id, .. } => (from, Input::Forerunner { id, state: "early".into() }),
            Effect::Expect { id, .. } => (from, Input::Approached(id)),
            Effect::Freeze { id, .. } => (from, Input::Frozen { id, state: Ok("state".into()) }),
            Effect::Restore { id, .. } => (from, Input::Restored { id, result: Ok(()) }),
            Effect::Complete { result: Ok(Reply::Spawned(process)), .. } => {
                return self.processes.push((process, node));
            }
            Effect::Run { process, .. } => {
                let moved = self.processes.iter_mut().filter(|(known, _)| *known == process);
                return moved.for_each(|(_, host)| *host = node);
            }
            _ => return,
        };
        self.queue.extend((0..NODES).find(|&node| id(node) == to).map(|node| (node, input)));
    }

    fn answer(&mut self, asker: NodeId, query: Query) -> Answer {
        let bound = |&(binding, keeper): &(Binding, NodeId)| Answer::Bound { binding, keeper };
        match query {
            Query::Propose(question) | Query::Bid { question, .. } | Query::Inspect(question) => {
                match query.proposal(asker) {
                    Some(proposal) => self.verdicts.entry(question).or_insert(proposal).clone(),
                    None => self.verdicts.get(&question).cloned().unwrap_or(Answer::Unbound),
                }
            }
            Query::Keep { name, binding, .. } => {
                bound(self.names.entry(name).or_insert((binding, asker)))
            }
            Query::Resolve { name } => self.names.get(&name).map_or(Answer::Unbound, bound),
            Query::Release { .. } => Answer::Released,
        }
    }
}

fn request(choices: &mut Choices) -> Request {
    let (kind, detail) = (choices.below(24), choices.byte());
    let [one, other] = [detail % 8, detail / 8 % 8].map(|number| Descriptor(number.into()));
    let (variant, name) = (usize::from(detail / 64), format!("name{}", detail % 2));
    let framing = if variant < 2 { Framing::Bytes } else { Framing::Messages };
    let end = if variant < 2 { Direction::Read } else { Direction::Write };
    let data = vec![0; [0, 1, 20, 600][variant]].into();
    match kind {
        0 => Request::Pipe,
        1 => Request::SocketPair(framing),
        2 | 3 => Request::Duplicate(one),
        4 => Request::Spawn { give: vec![one] },
        5 => Request::Spawn { give: vec![one, other] },
        6..=8 => Request::Write { to: one, data, pass: Vec::new(), chained: kind == 8 },
        9 => Request::Write { to: one, data, pass: vec![other], chained: false },
        11 if detail & 48 == 48 => {
            Request::BorrowBytes { from: one, max: [0, 1, 16, u32::MAX][variant] }
        }
        11 if detail & 32 != 0 => Request::Borrow { from: one, max: [0, 1, 16, u32::MAX][variant] },
        10 if detail & 32 != 0 => Request::ReadAt {
            from: one,
            offset: [0, 1, 16, u64::MAX][variant],
            max: 16,
            is_patient: variant == 1,
        },
        10 | 11 => Request::Read { from: one, max: [0, 1, 16, u32::MAX][variant] },
        12 if detail & 48 == 48 => Request::Redeem(one),
        12 if detail & 32 != 0 => Request::GiveBack { to: one, bytes: [0, 1, 16, 20][variant] },
        12 => Request::Recover(one),
        13 if one.0 % 2 == 1 => Request::HalfClose(one, end),
        13 => Request::Shutdown(one, end),
        14 => Request::Close(one),
        15 if detail & 32 != 0 => Request::Reserve { to: one, max: [0, 1, 999, u32::MAX][variant] },
        15 => Request::Status(one),
        16 => Request::Wait(vec![
            (one, Interest::Readable),
            (other, [Interest::Writable, Interest::Loss][variant % 2]),
        ]),
        17 => Request::OpenFifo { name, end },
        18 => Request::BindDatagram { name },
        19 => Request::Listen { name, framing, backlog: [0, 1, 8, u32::MAX][variant] },
        20 => Request::JoinListener { name },
        21 => Request::Accept(one),
        22 => Request::Connect { name },
        _ => Request::Exit,
    }
}

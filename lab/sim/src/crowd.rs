//! A large cluster under a steady load and no faults, to count the messages that each node gets.
//!
//! Every node has the same share of pipes, writes, moves and connections, and all connections go to
//! one shared listener. If any part of the design is central, its node stands out as the cluster grows.

use std::collections::BTreeMap;
use std::fmt;

use driftline_core::{Descriptor, Framing, MoveOutcome, ProcessId, Reply, Request};
use fastrand::Rng;

use crate::failure::{Checked, ensure};
use crate::time::{MS, Micros, SECOND};
use crate::world::{Conditions, Counts, Machine, Notice, Setup, Stage, Trace, World};

const LISTENER: &str = "door";
const ZONES: u32 = 8;
const WORKERS_MAX: usize = 500;
const WRITE_BYTES: usize = 64;
/// For each node in each second. The moves and the connections are those of Tessel's peak.
const WRITES: f64 = 10.0;
const MOVES: f64 = 0.25;
const CONNECTIONS: f64 = 0.25;
const OPENING: Micros = 2 * SECOND;
const WARM_UP: Micros = 3 * SECOND;
const DRAIN: Micros = SECOND;

#[derive(Clone, Copy, Debug)]
pub struct CrowdPlan {
    pub seed: u64,
    pub nodes: usize,
    pub pipes_per_node: usize,
    pub measured: Micros,
}

/// What was received in the measured time.
pub struct CrowdReport {
    plan: CrowdPlan,
    by_node: Vec<Counts>,
    done: Done,
}

#[derive(Clone, Copy, Default)]
struct Done {
    writes: u64,
    moves: u64,
    connections: u64,
}

struct Crowd {
    world: World,
    rng: Rng,
    writers: Vec<ProcessId>,
    /// Those that may be moved.
    movable: Vec<ProcessId>,
    /// Where the writer of each pipe that is being made is to go.
    bound: BTreeMap<ProcessId, Machine>,
    done: Done,
    /// Writes, moves and connections that have been asked for, and have not ended.
    unfinished: u64,
}

pub fn run_crowd(plan: CrowdPlan) -> Checked<CrowdReport> {
    let conditions = Conditions { latency: 50..=150, ..Conditions::default() };
    let zones = (0..ZONES).cycle().take(plan.nodes).collect();
    let setup = Setup { seed: plan.seed, zones, conditions, lossless: true, ..Setup::plain(0) };
    let mut crowd = Crowd {
        world: World::new(setup, Trace::default()),
        rng: Rng::with_seed(plan.seed),
        writers: Vec::new(),
        movable: Vec::new(),
        bound: BTreeMap::new(),
        done: Done::default(),
        unfinished: 0,
    };
    crowd.open(plan)?;
    crowd.load(WARM_UP)?;
    let before = crowd.world.counts();
    crowd.done = Done::default();
    crowd.load(plan.measured)?;
    let by_node = crowd.world.counts().into_iter().zip(before).map(|(now, then)| now.since(then));
    let report = CrowdReport { plan, by_node: by_node.collect(), done: crowd.done };
    crowd.run_for(DRAIN)?;
    ensure!(crowd.unfinished == 0, "progress", "{} calls and moves hang", crowd.unfinished);
    crowd.world.check_history_so_far()?;
    Ok(report)
}

impl Crowd {
    fn open(&mut self, plan: CrowdPlan) -> Checked {
        let name = || LISTENER.to_owned();
        for worker in 0..WORKERS_MAX.min(plan.nodes) {
            let request = match worker {
                0 => Request::Listen { name: name(), framing: Framing::Bytes, backlog: 4_096 },
                _ => Request::JoinListener { name: name() },
            };
            let process =
                self.world.start_process(worker * plan.nodes / WORKERS_MAX.min(plan.nodes));
            self.world.call(process, request, None)?;
            self.run_for(if worker == 0 { SECOND } else { MS })?;
        }
        let pipes = plan.nodes * plan.pipes_per_node;
        for pipe in 0..pipes {
            let reader = self.world.start_process(pipe % plan.nodes);
            let elsewhere = self.other_than(pipe % plan.nodes);
            self.bound.insert(reader, elsewhere);
            self.world.call(reader, Request::Pipe, None)?;
            self.run_for(OPENING / pipes as Micros)?;
        }
        self.run_for(SECOND)
    }

    fn load(&mut self, span: Micros) -> Checked {
        let (nodes, all) = (self.world.machines(), WRITES + MOVES + CONNECTIONS);
        let (began, count) = (self.world.now(), all * nodes as f64 * span as f64 / SECOND as f64);
        for arrival in 1..=count as u64 {
            self.run_until(began + arrival * span / count as u64)?;
            match self.rng.f64() * all {
                draw if draw < WRITES => self.write()?,
                draw if draw < WRITES + MOVES => self.ask_move()?,
                _ => {
                    let client = self.world.start_process(self.rng.usize(..nodes));
                    self.unfinished += 1;
                    self.world.call(
                        client,
                        Request::Connect { name: LISTENER.to_owned() },
                        None,
                    )?;
                }
            }
        }
        Ok(())
    }

    /// A writer that is frozen or busy passes its turn. The report counts only what was done.
    fn write(&mut self) -> Checked {
        let (writer, to) = (self.writers[self.rng.usize(..self.writers.len())], Descriptor(0));
        if self.world.can_act(writer) && !self.world.process(writer).is_writing(to) {
            let data = self.world.payload(WRITE_BYTES);
            self.unfinished += 1;
            let write = Request::Write { to, data, pass: Vec::new(), chained: false };
            self.world.call(writer, write, None)?;
        }
        Ok(())
    }

    fn ask_move(&mut self) -> Checked {
        let process = self.movable[self.rng.usize(..self.movable.len())];
        if self.world.stage(process) == Stage::Running {
            let target = self.other_than(self.world.machine_of(process));
            self.unfinished += 1;
            self.world.ask_move(process, target)?;
        }
        Ok(())
    }

    fn other_than(&mut self, machine: Machine) -> Machine {
        (machine + self.rng.usize(1..self.world.machines())) % self.world.machines()
    }

    fn run_for(&mut self, span: Micros) -> Checked {
        self.run_until(self.world.now() + span)
    }

    fn run_until(&mut self, limit: Micros) -> Checked {
        loop {
            while let Some(notice) = self.world.next_notice() {
                self.notice(notice)?;
            }
            if !self.world.step(limit)? {
                return Ok(());
            }
        }
    }

    fn notice(&mut self, notice: Notice) -> Checked {
        match notice {
            Notice::Completed { process, call, result } => {
                ensure!(let Ok(reply) = result, "progress", "{process}'s {call:?} failed");
                for request in self.completed(process, call.request, reply)? {
                    self.world.call(process, request, None)?;
                }
            }
            Notice::MoveEnded { outcome, .. } => {
                self.unfinished -= 1;
                self.done.moves += u64::from(outcome == MoveOutcome::Completed);
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns the process's next calls.
    fn completed(
        &mut self,
        process: ProcessId,
        request: Request,
        reply: Reply,
    ) -> Checked<Vec<Request>> {
        let read = |from| Request::Read { from, max: 1 << 16 };
        Ok(match (request, reply) {
            (Request::Pipe, Reply::Pair(reading, writing)) => {
                vec![read(reading.descriptor), Request::Spawn { give: vec![writing.descriptor] }]
            }
            (_, Reply::Spawned(writer)) => {
                self.writers.push(writer);
                self.movable.extend([process, writer]);
                let target = self.bound.remove(&process).expect("only readers spawn");
                self.unfinished += 1;
                self.world.ask_move(writer, target)?;
                Vec::new()
            }
            (Request::Read { from, .. }, _) => vec![read(from)],
            (Request::Write { .. }, _) => {
                (self.done.writes, self.unfinished) = (self.done.writes + 1, self.unfinished - 1);
                Vec::new()
            }
            (Request::Connect { .. }, _) => {
                self.done.connections += 1;
                self.unfinished -= 1;
                vec![Request::Exit]
            }
            (Request::Accept(listener), Reply::Opened(socket)) => {
                vec![Request::Close(socket.descriptor), Request::Accept(listener)]
            }
            (_, Reply::Opened(listener)) => vec![Request::Accept(listener.descriptor)],
            _ => Vec::new(),
        })
    }
}

impl CrowdReport {
    /// The mean and the most that any node had of something, a second.
    pub fn rates(&self, count: impl Fn(&Counts) -> u64) -> (f64, f64) {
        let (counts, seconds) = (self.by_node.iter().map(count), self.seconds());
        let (sum, most) = counts.fold((0, 0), |(sum, most), it| (sum + it, it.max(most)));
        (sum as f64 / self.by_node.len() as f64 / seconds, most as f64 / seconds)
    }

    fn seconds(&self) -> f64 {
        self.plan.measured as f64 / SECOND as f64
    }
}

impl fmt::Display for CrowdReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let CrowdPlan { nodes, pipes_per_node, seed, .. } = self.plan;
        let (pipes, seconds) = (nodes * pipes_per_node, self.seconds());
        writeln!(f, "SIMULATION of {nodes} nodes and {pipes} pipes for {seconds} s, seed {seed}")?;
        let Done { writes, moves, connections } = self.done;
        writeln!(f, "{writes} writes, {moves} moves, {connections} connections to one listener")?;
        writeln!(f, "{:<28}{:>10}{:>14}", "a second", "mean node", "busiest node")?;
        let rows = [
            ("frames received", self.rates(|it| it.frames)),
            ("queries to the arbiter", self.rates(|it| it.queries)),
        ];
        rows.iter()
            .try_for_each(|(name, (mean, most))| writeln!(f, "{name:<28}{mean:>10.1}{most:>14.1}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Counts do not depend on the machine's speed.
    #[test]
    fn four_times_the_cluster_and_its_load_do_not_double_the_busiest_nodes_frames() {
        let busiest = |nodes| {
            let plan = CrowdPlan { seed: 1, nodes, pipes_per_node: 5, measured: 5 * SECOND };
            let report = run_crowd(plan).unwrap_or_else(|failure| panic!("{failure}"));
            assert!(report.done.moves > nodes as u64 && report.done.connections > nodes as u64 / 2);
            report.rates(|it| it.frames).1
        };
        let (small, large) = (busiest(150), busiest(600));
        assert!(large < 2.0 * small, "{small} frames a second, and then {large}");
    }
}

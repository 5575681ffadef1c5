//! `driftline demo`: the story. `screen` draws it.

mod screen;

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use driftline_cluster::{Cluster, ClusterDir, Plan};
use driftline_core::ProcessId;
use driftline_mesh::DEADLINE;
use rand::seq::IteratorRandom;

use self::screen::Screen;
use super::{r#move, spawn};
use crate::options::this_binary;
use crate::sample::{PipelinePlan, Tally, tally};

const NODES: usize = 6;
const PIPELINES: usize = 4;
const STAGES: usize = 3;
const LOAD: PipelinePlan = PipelinePlan { rate: 1000, record_bytes: 4096, state_bytes: 64 << 10 };
/// Slow enough for the eye to follow a move.
const BEAT: Duration = Duration::from_millis(120);

/// Watch pipelines keep flowing while their stages move between nodes
///
/// Starts a small cluster of its own, moves stages at random, empties a node and kills it, verifies
/// every byte, and cleans up. Needs no root.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline demo
  driftline demo --duration 1m")]
pub struct Args {
    /// How long to move stages at random
    #[arg(long, default_value = "8s", value_name = "TIME")]
    duration: humantime::Duration,
}

/// All that the screen shows.
struct Scene {
    nodes: Vec<String>,
    pipelines: Vec<Pipeline>,
    killed: Option<usize>,
    last_move: Option<Move>,
    /// Of every move so far.
    took_us: Vec<u64>,
}

struct Pipeline {
    stages: Vec<Stage>,
    /// What its sink has read.
    tally: Tally,
}

#[derive(Clone, Copy)]
struct Stage {
    id: ProcessId,
    node: usize,
}

#[derive(Clone, Copy)]
struct Move {
    pipeline: usize,
    stage: usize,
    from: usize,
}

struct Demo {
    dir: ClusterDir,
    scene: Scene,
    screen: Screen,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let cluster = Cluster::start(Plan::new(NODES, this_binary()?))?;
        let mut demo = Demo::start(&cluster)?;
        demo.tell(&cluster, self.duration.into())?;
        cluster.crashed().into_iter().next().map_or(Ok(()), Err)?;
        demo.screen.conclude(&demo.scene)
    }
}

impl Demo {
    fn start(cluster: &Cluster) -> Result<Self> {
        let dir = ClusterDir::new(cluster.dir());
        let nodes: Vec<_> = (0..NODES).map(|node| cluster.node(node).name).collect();
        let mut pipelines = Vec::new();
        for pipeline in 0..PIPELINES {
            let places = (0..STAGES).map(|stage| (pipeline + stage) % NODES);
            let names: Vec<_> = places.clone().map(|node| nodes[node].clone()).collect();
            let ids = spawn::start(&dir, &names, LOAD)?;
            let stages = ids.into_iter().zip(places).map(|(id, node)| Stage { id, node }).collect();
            pipelines.push(Pipeline { stages, tally: Tally::default() });
        }
        let scene = Scene { nodes, pipelines, killed: None, last_move: None, took_us: Vec::new() };
        Ok(Self { dir, screen: Screen::open(&scene)?, scene })
    }

    fn tell(&mut self, cluster: &Cluster, duration: Duration) -> Result<()> {
        self.screen.caption("Records flow from each a, through its b, to its c.")?;
        self.play(Duration::from_millis(1500), |_| Ok(()))?;

        self.screen.caption("Now the stages move, in the middle of their reads and writes.")?;
        self.play(duration, |demo| demo.move_one(None))?;

        let busiest = (0..NODES).max_by_key(|&node| self.scene.stages_on(Some(node)).count());
        let doomed = busiest.context("there are no nodes")?;
        let name = self.scene.nodes[doomed].clone();
        self.screen.caption(&format!("Everything leaves {name}..."))?;
        while self.scene.stages_on(Some(doomed)).next().is_some() {
            self.move_one(Some(doomed))?;
            self.play(3 * BEAT, |_| Ok(()))?;
        }

        self.screen
            .caption(&format!("...and {name} gets kill -9. No stream still depends on it."))?;
        cluster.kill(doomed);
        (self.scene.killed, self.scene.last_move) = (Some(doomed), None);
        // Any harm would show within the deadline.
        self.play(DEADLINE + 2 * BEAT, |_| Ok(()))?;
        let before: Vec<_> = self.scene.pipelines.iter().map(|it| it.tally.records).collect();
        self.play(Duration::from_secs(1), |_| Ok(()))?;
        let flowing =
            self.scene.pipelines.iter().zip(before).all(|(it, then)| it.tally.records > then);
        ensure!(flowing, "a pipeline has stopped flowing");
        Ok(())
    }

    /// On every beat: acts, asks the sinks what they have read, and draws.
    fn play(
        &mut self,
        length: Duration,
        mut act: impl FnMut(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let began = Instant::now();
        while began.elapsed() < length {
            act(self)?;
            thread::sleep(BEAT);
            for (number, pipeline) in (1..).zip(&mut self.scene.pipelines) {
                let sink = pipeline.stages[STAGES - 1];
                pipeline.tally =
                    tally(&mut self.dir.client(&self.scene.nodes[sink.node])?, sink.id)
                        .with_context(|| format!("pipeline {number} has lost its sink"))?;
                ensure!(pipeline.tally.wrong == 0, "pipeline {number} delivered wrong bytes");
            }
            self.screen.draw(&self.scene)?;
        }
        Ok(())
    }

    /// Moves a random stage that is on the node `from`, or on any.
    fn move_one(&mut self, from: Option<usize>) -> Result<()> {
        let Scene { nodes, .. } = &self.scene;
        let chosen =
            self.scene.stages_on(from).choose(&mut rand::rng()).context("no stage is left")?;
        let id = self.scene.pipelines[chosen.pipeline].stages[chosen.stage].id;
        let moved = r#move::relocate(&self.dir, id, &nodes[chosen.from], None)?;
        let to =
            nodes.iter().position(|name| *name == moved.to).context("it went to a stranger")?;
        self.scene.pipelines[chosen.pipeline].stages[chosen.stage].node = to;
        self.scene.took_us.push(moved.took_us);
        self.scene.last_move = Some(chosen);
        Ok(())
    }
}

impl Scene {
    /// Each as the move that would take it away.
    fn stages_on(&self, node: Option<usize>) -> impl Iterator<Item = Move> {
        let all = self.pipelines.iter().enumerate().flat_map(|(pipeline, it)| {
            it.stages.iter().enumerate().map(move |(stage, it)| Move {
                pipeline,
                stage,
                from: it.node,
            })
        });
        all.filter(move |it| node.is_none_or(|node| it.from == node))
    }
}

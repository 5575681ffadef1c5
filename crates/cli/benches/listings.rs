//! How long the listings take on a large idle cluster, seen through one of its nodes as on real
//! machines, and how long that node's loop keeps a small request waiting meanwhile.
//!
//! `cargo bench -p driftline --bench listings -- NODES STREAMS`

use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use anyhow::{Result, ensure};
use driftline::sample::{PipelinePlan, spawn_pipeline};
use driftline_cluster::{Cluster, ClusterDir, Plan};

const BINARY: &str = env!("CARGO_BIN_EXE_driftline");
const PATIENCE: Duration = Duration::from_secs(60);
const STREAMS_A_PIPELINE: usize = 200;
const NODES_A_PIPELINE: usize = 4;
const SPAWNERS: usize = 8;
const COMMANDS: [&str; 9] = [
    "status",
    "top",
    "nodes",
    "ps --node n1",
    "ps",
    "streams --node n1",
    "streams --blocked",
    "streams --json",
    "streams",
];

fn main() -> Result<()> {
    let mut numbers = env::args().filter_map(|it| it.parse::<usize>().ok());
    let (nodes, streams) = (numbers.next().unwrap_or(200), numbers.next().unwrap_or(40_000));
    let cluster = Cluster::start(Plan::new(nodes, BINARY.into()))?;
    eprintln!("the nodes are up; opening the streams");
    populate(&cluster, streams)?;
    let afar = tempfile::tempdir()?;
    fs::create_dir(afar.path().join("sockets"))?;
    std::os::unix::fs::symlink(cluster.node(0).socket, afar.path().join("sockets/n0"))?;
    let afar = ClusterDir::new(afar.path());

    println!("{nodes} nodes, {streams} streams; a request to n0 waits (p99, max)");
    let ((), waits) = probing(&afar, || thread::sleep(Duration::from_secs(3)))?;
    println!("{:<44}{waits}", "with no listing");
    COMMANDS.iter().try_for_each(|command| measure(&afar, command))?;
    if nodes >= 20 {
        println!("with a twentieth of the nodes paused, and as many killed");
        (2..2 + nodes / 20).for_each(|node| cluster.pause(node));
        (nodes - nodes / 20..nodes).for_each(|node| cluster.kill(node));
        ["status", "streams --blocked"].iter().try_for_each(|command| measure(&afar, command))?;
    }
    Ok(())
}

/// Each pipeline goes round and round a few neighbours, so that there are few links to make.
fn populate(cluster: &Cluster, streams: usize) -> Result<()> {
    let dir = ClusterDir::new(cluster.dir());
    let spawn = |pipeline: usize| -> Result<()> {
        let (mut ids, mut clients) = (Vec::new(), Vec::new());
        for node in pipeline..pipeline + NODES_A_PIPELINE.min(cluster.size()) {
            let mut client = dir.client(&format!("n{}", node % cluster.size()))?;
            ids.push(client.info(PATIENCE)?.identity.id);
            clients.push(client);
        }
        let places: Vec<_> = ids.into_iter().cycle().take(STREAMS_A_PIPELINE + 1).collect();
        spawn_pipeline(
            &places,
            clients,
            PipelinePlan { rate: 0, record_bytes: 64, state_bytes: 0 },
        )?;
        Ok(())
    };
    let share = |first| (first..streams / STREAMS_A_PIPELINE).step_by(SPAWNERS).try_for_each(spawn);
    thread::scope(|scope| {
        let spawners: Vec<_> =
            (0..SPAWNERS).map(|first| scope.spawn(move || share(first))).collect();
        spawners.into_iter().try_for_each(|spawner| spawner.join().expect("it does not panic"))
    })
}

fn measure(dir: &ClusterDir, arguments: &str) -> Result<()> {
    let mut command = Command::new(BINARY);
    command.args(arguments.split(' ')).arg("--dir").arg(dir.path()).stderr(Stdio::inherit());
    let began = Instant::now();
    let (output, waits) = probing(dir, || command.output())?;
    let (took, output) = (began.elapsed().as_secs_f64(), output?);
    ensure!(output.status.success(), "`{arguments}` failed");
    let lines = output.stdout.iter().filter(|&&byte| byte == b'\n').count();
    println!("{arguments:<20}{took:>6.2} s {lines:>8} lines {waits}");
    Ok(())
}

fn probing<T: Send>(dir: &ClusterDir, work: impl FnOnce() -> T + Send) -> Result<(T, String)> {
    let mut client = dir.client("n0")?;
    thread::scope(|scope| {
        let (work, mut waits) = (scope.spawn(work), Vec::new());
        while waits.is_empty() || !work.is_finished() {
            let began = Instant::now();
            client.info(PATIENCE)?;
            waits.push(began.elapsed());
            thread::sleep(Duration::from_millis(1));
        }
        waits.sort();
        let waits =
            format!("{:>9.2?} {:>9.2?}", waits[waits.len() * 99 / 100], waits[waits.len() - 1]);
        Ok((work.join().expect("it does not panic"), waits))
    })
}

//! One run of a workload, from starting its cluster to its report.

use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::thread::{self, ScopedJoinHandle};
use std::time::Duration;

use driftline_cluster::{ArbiterKind, ClusterError, Plan};
use driftline_faults::{Cluster, FaultError, Network};
use driftline_history::{FileError, Nanos};
use driftline_node::control::ClientError;
use tempfile::TempDir;

use crate::archive::Archive;
use crate::clock::Timeline;
use crate::faults;
use crate::harness::{Harness, Ledger};
use crate::machines::{Fleet, MachinesOptions, Survey};
use crate::meter::{self, Readings};
use crate::overload::Watcher;
use crate::priority::Raised;
use crate::progress::Progress;
use crate::report::{Report, Run, slowest};
use crate::site::Site;
use crate::trend;
use crate::workload::{Scale, Workload, WorkloadError};

pub struct BenchOptions {
    pub workload: PathBuf,
    pub scale: Scale,
    pub seed: u64,
    /// Where to keep the history.
    pub history: Option<PathBuf>,
    /// Where to list the slowest writes.
    pub slowest: Option<PathBuf>,
    /// The `driftline` binary, which the nodes run.
    pub binary: PathBuf,
    /// Added to each packet between nodes.
    pub delay: Duration,
    /// `None` means etcd if the workload has faults, so that they strike the arbiter too.
    pub arbiter: Option<ArbiterKind>,
    /// How long a backlog may take to clear after an overload. `None` is ten times the load's length.
    pub drain_limit: Option<Duration>,
    /// `None` runs it all on this machine.
    pub machines: Option<MachinesOptions>,
    /// Show progress, if standard error is a terminal.
    pub progress: bool,
}

/// The run could not be made or judged. A broken promise is no error: it is in the report.
#[derive(Debug, thiserror::Error)]
pub enum BenchError {
    #[error(transparent)]
    Workload(#[from] WorkloadError),
    #[error(transparent)]
    Cluster(#[from] ClusterError),
    #[error(transparent)]
    Fault(#[from] FaultError),
    #[error(transparent)]
    Control(#[from] ClientError),
    #[error(transparent)]
    History(#[from] FileError),
    #[error("cannot write {what} to {}: {cause}", path.display())]
    Output { what: &'static str, path: PathBuf, cause: io::Error },
    #[error("could not open the workload's groups: {0}")]
    Opening(String),
    #[error("node n{node} failed the harness: {problem}")]
    Node { node: u32, problem: String },
    #[error("a run may have at most {0} starts of nodes and real sources, together")]
    TooManyStarts(u32),
    #[error("{0}")]
    Machines(String),
    #[error(transparent)]
    Certificates(#[from] driftline_pki::Error),
    #[error("the harness failed: {0}")]
    Io(#[from] io::Error),
    #[error("{cause}\nthe run's history and logs are kept in {}", kept.display())]
    Kept { cause: Box<Self>, kept: PathBuf },
}

/// Call this on the main thread, before any other exists: it may enter a network namespace.
pub fn bench(mut options: BenchOptions) -> Result<Report, BenchError> {
    let workload = Workload::load(&options.workload)?.scaled(options.scale)?;
    let outputs = [("the history", &options.history), ("the slowest writes", &options.slowest)];
    for (what, path) in outputs {
        let Some(path) = path.clone() else { continue };
        File::create(&path).map_err(|cause| BenchError::Output { what, path, cause })?;
    }
    if options.machines.is_some() && !workload.faults.is_empty() {
        let problem = "on other machines the faults are yours to make; leave out every [[fault]]";
        return Err(BenchError::Machines(problem.to_owned()));
    }
    if options.machines.is_some() && workload.has_real_processes() {
        let problem = "other machines start no real processes; leave out every `program`";
        return Err(BenchError::Machines(problem.to_owned()));
    }
    let network = faults::network(&workload, options.delay)?;
    let is_followed = options.machines.is_some() || options.slowest.is_some();
    let progress = Progress::new(options.progress, is_followed);
    progress.say(format!("starting {} nodes", workload.nodes));
    let _copy = crate::binary::copy_for(&workload, &mut options.binary)?;
    let (_scratch, site, archive) = start(&workload, &mut options, network)?;
    // A run with real faults cannot be had again, so whatever goes wrong keeps its evidence.
    match run(&workload, &options, &site, &archive, &progress) {
        Ok(report) if report.violations == 0 => Ok(report),
        Ok(report) => Ok(Report { kept: archive.keep().ok(), ..report }),
        Err(cause) => {
            site.cluster().into_iter().for_each(|cluster| cluster.kill_all());
            match archive.keep() {
                Ok(kept) => Err(BenchError::Kept { cause: Box::new(cause), kept }),
                Err(_) => Err(cause),
            }
        }
    }
}

fn run(
    workload: &Workload,
    options: &BenchOptions,
    site: &Site,
    archive: &Archive,
    progress: &Progress,
) -> Result<Report, BenchError> {
    let (seed, raised) = (options.seed, Raised::new());
    let harness = Harness::new(workload, seed, site, archive, progress)?;
    let drain_limit = options.drain_limit.map(|limit| limit.as_nanos() as Nanos);
    let (timeline, mut ledger, mut readings) =
        drive(workload, harness, site.cluster(), drain_limit)?;
    let survey = finish(site, archive, &mut ledger)?;
    drop(raised);
    if let Some(survey) = &survey {
        readings.cluster = survey.usage(timeline, &reading_times(workload, timeline));
    }
    progress.say("checking the history".to_owned());
    let files = archive.files()?;
    let checked = thread::scope(|scope| {
        let merge = |path| driftline_history::write_file(&files, path);
        let merging = options.history.as_deref().map(|path| scope.spawn(move || merge(path)));
        let checked = driftline_history::check_files(&files);
        merging.map(join).transpose().and(checked)
    })?;
    let run = Run { workload, seed, timeline, ledger, readings, checked, survey };
    let report = Report::of(&run)?;
    if let Some(path) = &options.slowest {
        slowest::list(&run, &report.writes, File::create(path)?)?;
    }
    Ok(report)
}

/// The archive is in the cluster's directory, or else in the one that is returned.
fn start(
    workload: &Workload,
    options: &mut BenchOptions,
    network: Option<Network>,
) -> Result<(Option<TempDir>, Site, Archive), BenchError> {
    if let Some(machines) = options.machines.take() {
        let scratch = TempDir::with_prefix("driftline-run-")?;
        let archive = Archive::create(scratch.path())?;
        let fleet = Fleet::start(machines, (workload.nodes, workload.give_up()), &archive)?;
        return Ok((Some(scratch), Site::Machines(Arc::new(fleet)), archive));
    }
    let plan = Plan::new(workload.nodes as usize, options.binary.clone());
    let usual = if workload.faults.is_empty() { plan.arbiter } else { ArbiterKind::Etcd };
    let arbiter = options.arbiter.unwrap_or(usual);
    let cluster = Cluster::start_in(
        network,
        Plan { arbiter, give_up: workload.give_up(), same_addresses: true, ..plan },
    )?;
    let archive = Archive::create(cluster.dir())?;
    let (cluster, _raised) = (Arc::new(cluster), Raised::new());
    let watcher = Arc::new(Watcher::start(&cluster)?);
    Ok((None, Site::Here(cluster, watcher), archive))
}

/// Ends the nodes, and leaves their files.
fn finish(
    site: &Site,
    archive: &Archive,
    ledger: &mut Ledger,
) -> Result<Option<Survey>, BenchError> {
    match site {
        Site::Here(cluster, _) => {
            cluster.kill_all();
            cluster.crashed().iter().for_each(|crash| ledger.violate(0, crash.to_string()));
            Ok(None)
        }
        Site::Machines(fleet) => {
            let survey = fleet.finish(archive)?;
            survey.violations().into_iter().for_each(|evidence| ledger.violate(0, evidence));
            ledger.faults_injected = survey.seen.outages.len() as u64;
            ledger.outages.clone_from(&survey.seen.outages);
            Ok(Some(survey))
        }
    }
}

fn reading_times(workload: &Workload, timeline: Timeline) -> Vec<Nanos> {
    let split = workload.quiet_s().map(|time_s| timeline.at(time_s));
    [Some(timeline.zero), split, Some(timeline.end)].into_iter().flatten().collect()
}

fn drive(
    workload: &Workload,
    mut harness: Harness,
    cluster: Option<&Cluster>,
    drain_limit: Option<Nanos>,
) -> Result<(Timeline, Ledger, Readings), BenchError> {
    let timeline = harness.open()?;
    let times = reading_times(workload, timeline);
    thread::scope(|scope| {
        let (running, abort) = mpsc::channel();
        let meter = scope
            .spawn(move || meter::measure(cluster, workload.has_real_processes(), &times, &abort));
        let (sampling, abort) = mpsc::channel();
        // Sampling costs the nodes a little, which a run that measures speed should not pay.
        let sampler = cluster
            .filter(|_| !workload.faults.is_empty())
            .map(|cluster| scope.spawn(move || trend::follow(cluster, timeline, &abort)));
        let ledger = harness.run(timeline, drain_limit)?;
        drop(sampling);
        let readings = Readings { trend: sampler.map(join).unwrap_or_default(), ..join(meter) };
        drop(running);
        Ok((timeline, ledger, readings))
    })
}

fn join<T>(thread: ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

//! What a run on several machines showed of them: their clocks, their network and their load.

use std::fmt;
use std::net::SocketAddr;
use std::time::Duration;

use serde::Serialize;

use super::spread::{Samples, Spread, time};
use crate::clock::{Nanos, Timeline, seconds};
use crate::machines::{Lapse, Log, Survey, Used};
use crate::meter::Usage;

/// Times are in microseconds.
#[derive(Clone, Debug, Serialize)]
pub struct Machines {
    /// The least among the routes between them.
    pub mtu: u32,
    /// Bounds on how far a machine's corrected clock was from the harness's, one for each 3 s.
    pub clock_error: Spread,
    /// The shortest time that a probe seemed to take. While it is above 0, no effect seems to come
    /// before its cause.
    pub least_transit: f64,
    /// Of probes between machines, in the measured time.
    pub round_trip: Spread,
    /// The longest that a fault's start is in doubt. `error_delay` counts from the end of that.
    pub fault_onset_doubt: u64,
    /// How long a stretch of a machine's records was lost with its power, at most.
    pub unrecorded: u64,
    /// Silences of half a second between two machines, with no fault announced.
    pub unexplained_silences: usize,
    /// Where most of those concern one machine.
    pub fell_silent: Vec<SilentMachine>,
    pub each: Vec<Machine>,
}

/// With no fault announced, most other machines did not hear it, or it was `deaf` to them.
#[derive(Clone, Debug, Serialize)]
pub struct SilentMachine {
    pub machine: usize,
    pub deaf: bool,
    /// From the end of the warm-up.
    pub at_s: f64,
    pub for_s: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Machine {
    pub address: SocketAddr,
    /// What was added to its clock, at the end.
    pub offset_s: f64,
    pub drift_ppm: f64,
    pub cores: f64,
    pub agent_cores: f64,
}

pub(super) fn figures(survey: &Survey, timeline: Timeline) -> Machines {
    let notes = || survey.logs.iter().map(|log| &log.notes);
    let [mut errors, mut round_trips]: [Samples; 2] = Default::default();
    notes().flat_map(|it| &it.errors).for_each(|&error| errors.add(0, Some(error)));
    let measured = notes().flat_map(|it| &it.round_trips).filter(|it| timeline.measures(it.0));
    measured.for_each(|&(_, took)| round_trips.add(0, Some(took)));
    let cores = |log, cpu| {
        used_by(log, timeline, timeline.end, cpu) as f64 / (timeline.end - timeline.zero) as f64
    };
    let machine = |(&address, log): (_, _)| Machine {
        address,
        cores: cores(log, |it| it.cpu),
        agent_cores: cores(log, |it| it.agent_cpu),
        offset_s: log.notes.offset as f64 / 1e9,
        drift_ppm: log.notes.drift * 1e6,
    };
    let silent = |&Lapse { machine, deaf, from, to }: &Lapse| SilentMachine {
        machine,
        deaf,
        at_s: seconds(from) - seconds(timeline.zero),
        for_s: seconds(to - from),
    };
    Machines {
        mtu: survey.logs.iter().map(|log| log.mtu).min().unwrap_or(0),
        clock_error: errors.spread(),
        least_transit: survey.least_transit() as f64 / 1e3,
        round_trip: round_trips.spread(),
        fault_onset_doubt: survey.seen.onset_doubt.div_ceil(1_000),
        unrecorded: survey.seen.unrecorded.div_ceil(1_000),
        unexplained_silences: survey.seen.unexplained,
        fell_silent: survey.seen.lapses.iter().map(silent).collect(),
        each: survey.addresses.iter().zip(&survey.logs).map(machine).collect(),
    }
}

impl Survey {
    /// Why the run proves less than it was meant to, and the nodes that died by themselves.
    pub(crate) fn violations(&self) -> Vec<String> {
        let crashes = self.logs.iter().flat_map(|log| &log.crashes);
        crashes.chain(&self.seen.missing).cloned().collect()
    }

    /// What to keep in mind when reading the checker's evidence.
    pub(super) fn caveat(&self) -> Option<String> {
        let early = time(Some(self.least_transit().unsigned_abs().div_ceil(1_000)));
        (self.least_transit() < 0).then(|| {
            format!("note: a probe seemed to arrive {early} before it left, so events on two machines that are closer than that may be out of order")
        })
    }

    /// What the nodes and the arbiter had used by each of `times`.
    pub(crate) fn usage(&self, timeline: Timeline, times: &[Nanos]) -> Usage {
        let cpu =
            |&at: &Nanos| self.logs.iter().map(|log| used_by(log, timeline, at, |it| it.cpu)).sum();
        let peak = |log: &Log| {
            let measured = log.used.iter().flatten().filter(|it| timeline.measures(it.at));
            measured.map(|it| it.memory_bytes).max().unwrap_or(0)
        };
        Usage {
            cpu: times.iter().map(cpu).map(Duration::from_nanos).collect(),
            memory_bytes_peak: self.logs.iter().map(peak).sum(),
        }
    }

    fn least_transit(&self) -> i64 {
        self.logs.iter().filter_map(|log| log.notes.least_transit).min().unwrap_or(0)
    }
}

/// From time zero until `until`. What was used between two readings is spread evenly over them.
fn used_by(log: &Log, timeline: Timeline, until: Nanos, cpu: fn(&Used) -> Nanos) -> Nanos {
    let share = |[one, next]: &[Used; 2]| {
        let inside = next.at.min(until).saturating_sub(one.at.max(timeline.zero));
        let whole = next.at.saturating_sub(one.at).max(1);
        cpu(next).saturating_sub(cpu(one)) as f64 * inside as f64 / whole as f64
    };
    log.used.iter().flat_map(|start| start.array_windows()).map(share).sum::<f64>() as Nanos
}

impl fmt::Display for Machines {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { mtu, least_transit, each, .. } = self;
        let busiest = each.iter().map(|it| it.cores + it.agent_cores).fold(0.0, f64::max);
        writeln!(f, "machines     {}, MTU {mtu}; the busiest used {busiest:.2} cores", each.len())?;
        let error = time(self.clock_error.max);
        writeln!(
            f,
            "clocks       within {error}; no probe seemed to take under {least_transit:.0} µs"
        )?;
        if self.fault_onset_doubt > 0 {
            let [onset, lost] = [self.fault_onset_doubt, self.unrecorded].map(Some).map(time);
            writeln!(f, "             faults are timed to {onset}; {lost} of records were lost")?;
        }
        for SilentMachine { machine, deaf, at_s, for_s } in &self.fell_silent {
            let how = if *deaf { "did not hear" } else { "was not heard by" };
            writeln!(
                f,
                "             machine {machine} {how} most others for {for_s:.1} s from {at_s:.1} s, unannounced"
            )?;
        }
        match self.unexplained_silences {
            0 => Ok(()),
            count => {
                writeln!(f, "             {count} silences between machines that no fault explains")
            }
        }
    }
}

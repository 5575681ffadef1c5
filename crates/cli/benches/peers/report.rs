//! The figures, as Markdown tables, and how they stand against Driftline's targets.

use std::time::Duration;

use crate::clients::{MEASURED, Written};
use crate::{CROWD, Case, PIPELINED, SINGLES, System};

pub struct Sample {
    pub system: System,
    pub case: Case,
    pub written: Written,
    /// Of every process, clients included.
    pub cpu: Duration,
}

type Figure = fn(&Sample) -> f64;

const P50: Figure = |sample| sample.written.p50.as_secs_f64() * 1e6;
const P99: Figure = |sample| sample.written.p99.as_secs_f64() * 1e6;
const RATE: Figure = |sample| sample.written.measured as f64 / MEASURED.as_secs_f64();
const MEGABYTES: Figure = |sample| RATE(sample) * sample.case.size as f64 / 1e6;
const CPU: Figure = |sample| sample.cpu.as_secs_f64() * 1e6 / sample.written.measured as f64;

pub fn print(samples: &[Sample]) {
    let sorted = |system, case, figure: Figure| {
        let of = samples.iter().filter(|sample| (sample.system, sample.case) == (system, case));
        let mut values: Vec<_> = of.map(figure).collect();
        values.sort_by(f64::total_cmp);
        values
    };
    println!("Each cell is the median round, and the worst in brackets.\n");
    println!("| Case | System | p50 µs | p99 µs | Writes/s | MB/s | CPU µs a write |");
    println!("| --- | --- | --: | --: | --: | --: | --: |");
    let mut printed = Vec::new();
    for &Sample { system, case, .. } in samples {
        if printed.contains(&(system, case)) {
            break;
        }
        printed.push((system, case));
        let figures = [(P50, false), (P99, false), (RATE, true), (MEGABYTES, true), (CPU, false)];
        let cells = figures.map(|(figure, more_is_better)| {
            let values = sorted(system, case, figure);
            let worst = values[if more_is_better { 0 } else { values.len() - 1 }];
            format!("{:.0} ({worst:.0})", values[values.len() / 2])
        });
        println!("| {} | {system:?} | {} |", describe(case), cells.join(" | "));
    }
    print_targets(|system, case, figure| {
        let values = sorted(system, case, figure);
        values.get(values.len() / 2).copied().unwrap_or(f64::NAN)
    });
}

/// A system that did not run has no median, and the targets that need it are left out.
fn print_targets(median: impl Fn(System, Case, Figure) -> f64) {
    println!(
        "\n| Case | Driftline's ratio | Measured | Target | |\n| --- | --- | --: | --- | --- |"
    );
    let row = |case, what: &str, (figure, other): (Figure, f64), target: Target| {
        let ratio = median(System::Driftline, case, figure) / other;
        let (met, target) = match target {
            Target::AtMost(bound) => (ratio <= bound, format!("at most {bound:.2}")),
            Target::AtLeast(bound) => (ratio >= bound, format!("at least {bound:.2}")),
        };
        if !ratio.is_nan() {
            let verdict = if met { "met" } else { "missed" };
            println!("| {} | {what} | {ratio:.2} | {target} | {verdict} |", describe(case));
        }
    };
    let broker = |case, figure, better: fn(f64, f64) -> f64| {
        (figure, better(median(System::Redis, case, figure), median(System::Nats, case, figure)))
    };
    for case in SINGLES {
        for (name, figure) in [("p50", P50), ("p99", P99)] {
            let against = broker(case, figure, f64::min);
            row(case, &format!("{name} to the better broker's"), against, Target::AtMost(1.0));
            let against = (figure, median(System::Bare, case, figure));
            row(case, &format!("{name} to the bare path's"), against, Target::AtMost(1.2));
        }
    }
    let [_, small, _, huge] = SINGLES;
    row(huge, "rate to the better broker's", broker(huge, RATE, f64::max), Target::AtLeast(3.0));
    row(CROWD, "rate to the better broker's", broker(CROWD, RATE, f64::max), Target::AtLeast(5.0));
    row(
        CROWD,
        "CPU to the better broker's",
        broker(CROWD, CPU, f64::min),
        Target::AtMost(1.0 / 3.0),
    );
    let one_at_a_time = (RATE, median(System::Driftline, small, RATE));
    row(PIPELINED, "rate to one at a time", one_at_a_time, Target::AtLeast(10.0));
}

enum Target {
    AtMost(f64),
    AtLeast(f64),
}

fn describe(case: Case) -> String {
    let size = bytesize::ByteSize::b(case.size as u64);
    match case {
        Case { pipelined: true, .. } => format!("{size}, many in flight"),
        Case { streams: 1, .. } => size.to_string(),
        Case { streams, .. } => format!("{size}, {streams} streams"),
    }
}

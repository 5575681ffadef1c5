//! Prints how long each step of a history's moves took, and when the slowest writes were due.
//!
//!     cargo run --release -p driftline-history --example move_steps -- HISTORY GROUPS

use std::collections::BTreeMap;

use driftline_history::{MoveFact, Nanos, check_files};

type Moment = fn(&MoveFact) -> Option<Nanos>;

const STEPS: [(&str, Moment); 6] = [
    ("asked", |it| Some(it.asked)),
    ("frozen", |it| it.frozen),
    ("sealed", |it| it.sealed),
    ("prepared", |it| it.prepared),
    ("running", |it| it.running),
    ("settled", |it| it.settled),
];

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, history, groups] = &Vec::from_iter(std::env::args())[..] else {
        return Err("give a history, and the number of groups in its workload".into());
    };
    let (report, groups) = (check_files(&[history.into()])?, groups.parse::<u32>()?);
    let start = report.writes.iter().map(|it| it.due).min().unwrap_or(0);
    for group in 0..groups {
        let is_its = |label: u32| label > 0 && (label - 1) % groups == group;
        print!("group {group}, p50/p99 in us:");
        for [(_, from), (name, to)] in STEPS.array_windows() {
            let moves = report.moves.iter().filter(|it| is_its(it.label));
            let [p50, p99] = quantiles(moves.filter_map(|it| Some(to(it)? - from(it)?)));
            print!(" {name} {}/{}", p50 / 1_000, p99 / 1_000);
        }
        let writes = report.writes.iter().filter(|it| is_its(it.label) && it.meets_move);
        let waits = writes.filter_map(|it| Some((it.due, it.read? - it.due)));
        let [_, p99] = quantiles(waits.clone().map(|(_, wait)| wait));
        let mut by_second = BTreeMap::<_, u32>::new();
        for (due, _) in waits.filter(|&(_, wait)| wait >= p99) {
            *by_second.entry((due - start) / 1_000_000_000).or_default() += 1;
        }
        println!("\n  the slowest hundredth of writes that met a move, by second: {by_second:?}");
    }
    Ok(())
}

fn quantiles(times: impl Iterator<Item = Nanos>) -> [Nanos; 2] {
    let mut times = Vec::from_iter(times);
    times.sort_unstable();
    [50, 99].map(|percent| times.get(times.len() * percent / 100).copied().unwrap_or(0))
}

//! `driftline top`.

use std::cmp::Reverse;
use std::fmt;
use std::io::{self, IsTerminal};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use console::{Key, Term};
use driftline_cluster::ClusterDir;
use serde::Serialize;

use crate::options::Format;
use crate::output::{self, table};
use crate::picture::Activity;
use crate::picture::nodes::Node;
use crate::picture::processes::{self, Process};
use crate::picture::status::{self, Status};

const ROWS_OFF_A_TERMINAL: usize = 10;
/// The status with one problem, two headings and their gaps.
const LINES_OF_FRAME: usize = 14;

/// Watch the busiest nodes, and the busiest processes on them
///
/// Press q to stop. With --json it prints an object a line. It rests at least as long as a look at
/// the cluster took, so on a very large one it is slower than --interval.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline top
  driftline top --sort cpu --interval 5s --json")]
pub struct Args {
    /// What counts as busy
    #[arg(long, value_enum, default_value_t = Order::Traffic)]
    sort: Order,
    /// How often to look
    #[arg(long, default_value = "1s", value_name = "DURATION", value_parser = humantime::parse_duration)]
    interval: Duration,
    /// Stop after this many looks [default: never, but 1 for a table that is not on a terminal]
    #[arg(long, short = 'n', value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    count: Option<u64>,
    #[command(flatten)]
    format: Format,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Order {
    /// Bytes written and read a second
    Traffic,
    Cpu,
    Memory,
}

#[derive(Serialize)]
struct Look {
    status: Status,
    nodes: Vec<Node>,
    processes: Vec<Process>,
}

impl Args {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        let screen = Some(Term::buffered_stdout()).filter(|it| it.is_term() && !self.format.json);
        let watches = screen.is_some() || self.format.json;
        let count = self.count.unwrap_or(if watches { u64::MAX } else { 1 });
        for done in 0..count {
            let began = Instant::now();
            let height = screen.as_ref().map(|screen| usize::from(screen.size().0));
            let rows = height
                .map_or(ROWS_OFF_A_TERMINAL, |it| (it.saturating_sub(LINES_OF_FRAME) / 2).max(1));
            let text = match self.look(dir, rows) {
                Ok(look) if self.format.json => serde_json::to_string(&look)?,
                Ok(look) => look.to_string(),
                // Our own node may be restarting.
                Err(error) if screen.is_some() && done > 0 => format!("{error:#}"),
                Err(error) => return Err(error),
            };
            match &screen {
                Some(screen) => draw(screen, &text)?,
                None if output::line_if_read(text)? => {}
                None => break,
            }
            if done == 0 && screen.is_some() && self.count.is_none() && io::stdin().is_terminal() {
                thread::spawn(quit_on_q);
            }
            if done + 1 < count {
                let took = began.elapsed();
                thread::sleep(self.interval.saturating_sub(took).max(took));
            }
        }
        Ok(())
    }

    fn look(&self, dir: &ClusterDir, rows: usize) -> Result<Look> {
        let (status, mut nodes) = status::take(dir)?;
        nodes.retain(|node| node.pid.is_some());
        nodes.sort_by_key(|node| Reverse(self.sort.of(&node.whole_activity())));
        nodes.truncate(rows);
        let names: Vec<_> = nodes.iter().map(|node| node.name.clone()).collect();
        let mut processes = processes::take(dir, &names)?;
        processes.sort_by_key(|process| Reverse(self.sort.of(&process.activity)));
        processes.truncate(rows);
        Ok(Look { status, nodes, processes })
    }
}

impl Order {
    fn of(self, activity: &Activity) -> u64 {
        match self {
            Self::Traffic => activity.traffic(),
            Self::Cpu => (activity.cpu.unwrap_or(0.0) * 1e6) as u64,
            Self::Memory => activity.memory_bytes.unwrap_or(0),
        }
    }
}

impl fmt::Display for Look {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}\n{}\n\n{}", self.status, table(&self.nodes), table(&self.processes))
    }
}

fn draw(screen: &Term, text: &str) -> io::Result<()> {
    let (height, width) = screen.size();
    screen.clear_screen()?;
    for line in text.lines().take(usize::from(height).saturating_sub(1)) {
        screen.write_line(&console::truncate_str(line, width.into(), ""))?;
    }
    screen.flush()
}

fn quit_on_q() {
    while let Ok(key) = Term::stdout().read_key() {
        if matches!(key, Key::Char('q') | Key::Escape) {
            std::process::exit(0);
        }
    }
}

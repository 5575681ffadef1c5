//! Draws the demo: in place on a terminal, and as plain lines anywhere else.

use std::time::{Duration, Instant};

use anyhow::Result;
use bytesize::ByteSize;
use console::{Alignment, Color, Term, pad_str, style};

use super::{Move, Scene};
use crate::output;

const COLOURS: [Color; 4] = [Color::Cyan, Color::Green, Color::Yellow, Color::Magenta];
const CELL_WIDTH: usize = 5;
const PLAIN_PERIOD: Duration = Duration::from_secs(1);

pub(super) struct Screen {
    /// `None` unless stdout is a terminal.
    terminal: Option<Term>,
    caption: String,
    lines_drawn: usize,
    drawn_at: Instant,
}

impl Screen {
    pub fn open(scene: &Scene) -> Result<Self> {
        let (nodes, pipelines) = (scene.nodes.len(), scene.pipelines.len());
        let title = style("Driftline").bold();
        show(format!(
            "{title}: {nodes} node processes, and {pipelines} pipelines of the form a | b | c\n "
        ))?;
        let terminal = Some(Term::stdout()).filter(Term::is_term);
        Ok(Self { terminal, caption: String::new(), lines_drawn: 0, drawn_at: Instant::now() })
    }

    pub fn caption(&mut self, text: &str) -> Result<()> {
        text.clone_into(&mut self.caption);
        if self.terminal.is_none() { show(text.into()) } else { Ok(()) }
    }

    pub fn draw(&mut self, scene: &Scene) -> Result<()> {
        let Some(terminal) = &self.terminal else {
            if self.drawn_at.elapsed() < PLAIN_PERIOD {
                return Ok(());
            }
            self.drawn_at = Instant::now();
            return show(format!("  {}; {}", delivered(scene), moves(scene)));
        };
        let mut lines = grid(scene);
        lines.extend([
            String::new(),
            moves(scene),
            String::new(),
            style(&self.caption).bold().to_string(),
        ]);
        // A line that wrapped would spoil the count. Each is erased after it is overwritten, and
        // not before, so that nothing flickers.
        let width = usize::from(terminal.size().1) - 1;
        let fit = |line: &String| format!("{}\x1b[K", console::truncate_str(line, width, ""));
        terminal.move_cursor_up(std::mem::replace(&mut self.lines_drawn, lines.len()))?;
        show(lines.iter().map(fit).collect::<Vec<_>>().join("\n"))
    }

    pub fn conclude(&self, scene: &Scene) -> Result<()> {
        let (verdict, delivered, moves) =
            (style("Verified:").green().bold(), delivered(scene), scene.took_us.len());
        show(format!(
            "\n{verdict} {delivered} through {moves} moves and a crash,\n\
             every byte once and in order. To try it yourself: driftline up"
        ))
    }
}

/// A row for each pipeline, and a column for each node.
fn grid(scene: &Scene) -> Vec<String> {
    let row = |head: String, cells: Vec<String>, tail: String| {
        let cells = cells.iter().map(|cell| pad_str(cell, CELL_WIDTH, Alignment::Center, None));
        let cells = cells.collect::<Vec<_>>().join(&style("│").dim().to_string());
        format!("{} {cells} {tail}", pad_str(&head, 11, Alignment::Left, None))
    };
    let name = |(node, name): (usize, &String)| match scene.killed == Some(node) {
        true => style(format!("{name}✗")).red().bold().to_string(),
        false => style(name).bold().to_string(),
    };
    let names = scene.nodes.iter().enumerate().map(name).collect();
    let mut lines = vec![row(String::new(), names, style("   verified by c").dim().to_string())];
    for (number, pipeline) in scene.pipelines.iter().enumerate() {
        let colour = COLOURS[number % COLOURS.len()];
        let head = style(format!("pipeline {}", number + 1)).fg(colour).to_string();
        let cells = (0..scene.nodes.len()).map(|node| cell(scene, number, node, colour)).collect();
        lines.push(row(head, cells, format!("{:>8} records", pipeline.tally.records)));
    }
    lines
}

/// The stage that moved last is lit, and leaves a dot where it was.
fn cell(scene: &Scene, pipeline: usize, node: usize, colour: Color) -> String {
    let last = scene.last_move.filter(|last| last.pipeline == pipeline);
    let letter = |here: Move| {
        let letter = style(char::from(b'a' + here.stage as u8)).fg(colour).bold();
        if last.is_some_and(|last| last.stage == here.stage) { letter.reverse() } else { letter }
            .to_string()
    };
    let letters: String =
        scene.stages_on(Some(node)).filter(|here| here.pipeline == pipeline).map(letter).collect();
    match letters.is_empty() && last.is_some_and(|last| last.from == node) {
        true => style("·").fg(colour).to_string(),
        false => letters,
    }
}

fn delivered(scene: &Scene) -> String {
    let tallies = scene.pipelines.iter().map(|pipeline| pipeline.tally);
    let (records, bytes) = tallies.fold((0, 0), |sum, it| (sum.0 + it.records, sum.1 + it.bytes));
    format!("{records} records ({})", ByteSize(bytes))
}

fn moves(scene: &Scene) -> String {
    let mut took_us = scene.took_us.clone();
    took_us.sort_unstable();
    match took_us.get(took_us.len() / 2) {
        Some(&median) => {
            format!("{} moves, typically of {:.1} ms", took_us.len(), median as f64 / 1e3)
        }
        None => "no moves yet".into(),
    }
}

/// With nobody watching, the demo ends; its cluster dies with it.
fn show(text: String) -> Result<()> {
    if !output::line_if_read(text)? {
        std::process::exit(0);
    }
    Ok(())
}

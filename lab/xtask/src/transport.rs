//! The simulation of the transport without a core or a mesh.

use clap::Args;
use clap::builder::PossibleValuesParser;
use driftline_sim::{SHAPES, Shape, TransportReport, run_transports};
use rayon::prelude::*;

use crate::print_line;

#[derive(Args)]
pub struct Shapes {
    /// The networks to run on [default: all]
    #[arg(value_parser = PossibleValuesParser::new(SHAPES.iter().map(|shape| shape.name)))]
    shapes: Vec<String>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

impl Shapes {
    pub fn run(&self) {
        let is_chosen = |shape: &&Shape| {
            self.shapes.is_empty() || self.shapes.iter().any(|it| it == shape.name)
        };
        let chosen = SHAPES.par_iter().with_max_len(1).filter(is_chosen);
        let reports: Vec<_> = chosen.map(|shape| run_transports(shape, self.seed)).collect();
        print_line(TransportReport::HEADING);
        reports.iter().for_each(|report| print_line(&report.to_string()));
    }
}

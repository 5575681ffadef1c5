//! Prometheus's text format. A name that ends in `_total` is a counter's.

use std::fmt::{Display, Write};

use driftline_node::load::Histogram;

pub const CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

/// Names, labels and help are all our own words, so nothing needs escaping.
#[derive(Clone, Default)]
pub struct Exposition {
    pub text: String,
}

impl Exposition {
    pub fn one(&mut self, name: &str, help: &str, value: impl Display) {
        self.head(name, help, kind(name));
        self.sample(name, value);
    }

    /// One sample for each value of `label`.
    pub fn family(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        samples: impl IntoIterator<Item = (impl Display, u64)>,
    ) {
        self.head(name, help, kind(name));
        for (which, value) in samples {
            self.sample(format_args!("{name}{{{label}=\"{which}\"}}"), value);
        }
    }

    pub fn histogram(&mut self, name: &str, help: &str, histogram: &Histogram) {
        self.head(name, help, "histogram");
        let bounds = Histogram::BOUNDS_US.iter().map(|&us| seconds(us).to_string());
        let mut count = 0;
        for (bound, more) in bounds.chain(["+Inf".to_owned()]).zip(histogram.counts) {
            count += more;
            self.sample(format_args!("{name}_bucket{{le=\"{bound}\"}}"), count);
        }
        self.sample(format_args!("{name}_sum"), seconds(histogram.sum_us));
        self.sample(format_args!("{name}_count"), count);
    }

    fn head(&mut self, name: &str, help: &str, kind: &str) {
        _ = writeln!(self.text, "# HELP driftline_{name} {help}\n# TYPE driftline_{name} {kind}");
    }

    fn sample(&mut self, name: impl Display, value: impl Display) {
        _ = writeln!(self.text, "driftline_{name} {value}");
    }
}

fn kind(name: &str) -> &'static str {
    if name.ends_with("_total") { "counter" } else { "gauge" }
}

pub fn seconds(us: u64) -> f64 {
    us as f64 / 1e6
}

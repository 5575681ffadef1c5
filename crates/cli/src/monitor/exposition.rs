//! One reading's metrics, for Prometheus. A name that ends in `_total` is a counter's.

use std::fmt::{self, Display};

use driftline_api::control::Histogram;
use prometheus_client::collector::Collector;
pub use prometheus_client::encoding::prometheus_text::CONTENT_TYPE;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, NoLabelSet, prometheus_text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

/// The daemon does the counting, so these are only values.
#[derive(Clone, Debug, Default)]
pub struct Exposition(Vec<Metric>);

#[derive(Clone, Debug)]
struct Metric {
    name: &'static str,
    help: &'static str,
    value: Value,
}

#[derive(Clone, Debug)]
enum Value {
    Count(u64),
    Seconds(f64),
    /// A count for each value of a label.
    Family(&'static str, Vec<(String, u64)>),
    Histogram(Box<Histogram>),
}

impl Exposition {
    pub fn one(&mut self, name: &'static str, help: &'static str, value: u64) {
        self.0.push(Metric { name, help, value: Value::Count(value) });
    }

    pub fn time(&mut self, name: &'static str, help: &'static str, us: u64) {
        self.0.push(Metric { name, help, value: Value::Seconds(seconds(us)) });
    }

    pub fn family(
        &mut self,
        name: &'static str,
        help: &'static str,
        label: &'static str,
        samples: impl IntoIterator<Item = (impl Display, u64)>,
    ) {
        let samples = samples.into_iter().map(|(which, value)| (which.to_string(), value));
        self.0.push(Metric { name, help, value: Value::Family(label, samples.collect()) });
    }

    pub fn histogram(&mut self, name: &'static str, help: &'static str, histogram: &Histogram) {
        self.0.push(Metric { name, help, value: Value::Histogram(Box::new(*histogram)) });
    }

    pub fn into_text(self) -> String {
        let (mut registry, mut text) = (Registry::with_prefix("driftline"), String::new());
        registry.register_collector(Box::new(self));
        prometheus_text::encode(&mut text, &registry).expect("a string takes all that is written");
        text
    }
}

impl Collector for Exposition {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        for Metric { name, help, value } in &self.0 {
            let (name, kind) = match (name.strip_suffix("_total"), value) {
                (_, Value::Histogram(_)) => (*name, MetricType::Histogram),
                (Some(name), _) => (name, MetricType::Counter),
                (None, _) => (*name, MetricType::Gauge),
            };
            let is_counter = matches!(kind, MetricType::Counter);
            let count = |count: u64| -> Box<dyn EncodeMetric> {
                if is_counter {
                    Box::new(ConstCounter::new(count))
                } else {
                    Box::new(ConstGauge::new(count))
                }
            };
            let mut metric = encoder.encode_descriptor(name, help, None, kind)?;
            match value {
                Value::Count(value) => count(*value).encode(metric)?,
                Value::Seconds(value) => ConstCounter::new(*value).encode(metric)?,
                Value::Family(label, samples) => {
                    for (which, value) in samples {
                        count(*value).encode(metric.encode_family(&[(*label, which.as_str())])?)?;
                    }
                }
                Value::Histogram(it) => {
                    let bounds =
                        Histogram::BOUNDS_US.into_iter().map(seconds).chain([f64::INFINITY]);
                    let buckets: Vec<_> = bounds.zip(it.counts).collect();
                    let (sum, count) = (seconds(it.sum_us), it.counts.iter().sum());
                    metric.encode_histogram::<NoLabelSet>(sum, count, &buckets, None)?;
                }
            }
        }
        Ok(())
    }
}

fn seconds(us: u64) -> f64 {
    us as f64 / 1e6
}

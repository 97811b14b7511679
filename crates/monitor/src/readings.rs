//! The values of one scrape.

use std::fmt;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

/// What a metric can hold.
pub trait Number {
    fn value(self) -> f64;
}

macro_rules! numbers {
    ($($type:ty: |$it:ident| $value:expr),*) => {$(
        impl Number for $type {
            fn value(self) -> f64 {
                let $it = self;
                $value
            }
        }
    )*};
}

numbers!(bool: |it| it.into(), u64: |it| it as f64, usize: |it| it as f64, f64: |it| it);

type Labels = Vec<(&'static str, String)>;

#[derive(Debug)]
enum Values {
    Plain(MetricType, Vec<(Labels, f64)>),
    Histogram { sum: f64, buckets: Vec<(f64, u64)> },
}

/// Every name gets the prefix `hopcheck_`, and a counter's the suffix `_total`. The values of
/// labels are written as they are, so they must be numbers, fixed words or names of nodes.
#[derive(Debug, Default)]
pub struct Readings(Vec<(&'static str, &'static str, Values)>);

fn series<const N: usize>(
    keys: [&'static str; N],
    rows: impl IntoIterator<Item = ([String; N], impl Number)>,
) -> Vec<(Labels, f64)> {
    let row = |(labels, value): ([String; N], _)| {
        (keys.into_iter().zip(labels).collect(), Number::value(value))
    };
    rows.into_iter().map(row).collect()
}

impl Readings {
    pub fn gauge(&mut self, name: &'static str, help: &'static str, value: impl Number) {
        self.gauges(name, help, [], [([], value)]);
    }

    pub fn counter(&mut self, name: &'static str, help: &'static str, value: impl Number) {
        self.counters(name, help, [], [([], value)]);
    }

    pub fn gauges<const N: usize>(
        &mut self,
        name: &'static str,
        help: &'static str,
        keys: [&'static str; N],
        rows: impl IntoIterator<Item = ([String; N], impl Number)>,
    ) {
        self.0.push((name, help, Values::Plain(MetricType::Gauge, series(keys, rows))));
    }

    pub fn counters<const N: usize>(
        &mut self,
        name: &'static str,
        help: &'static str,
        keys: [&'static str; N],
        rows: impl IntoIterator<Item = ([String; N], impl Number)>,
    ) {
        self.0.push((name, help, Values::Plain(MetricType::Counter, series(keys, rows))));
    }

    /// `counts` has each bucket's own count, and one more than `bounds`, for what is above them.
    pub fn histogram(
        &mut self,
        name: &'static str,
        help: &'static str,
        bounds: impl IntoIterator<Item = f64>,
        counts: &[u64],
        sum: f64,
    ) {
        let buckets = bounds.into_iter().chain([f64::MAX]).zip(counts.iter().copied()).collect();
        self.0.push((name, help, Values::Histogram { sum, buckets }));
    }

    pub(crate) fn encode(self) -> String {
        let (mut registry, mut page) = (Registry::with_prefix("hopcheck"), String::new());
        registry.register_collector(Box::new(self));
        text::encode(&mut page, &registry).expect("a string takes any text");
        page
    }
}

impl Collector for Readings {
    fn encode(&self, mut page: DescriptorEncoder) -> fmt::Result {
        for (name, help, values) in &self.0 {
            match values {
                Values::Plain(kind, rows) => {
                    let mut metric = page.encode_descriptor(name, help, None, *kind)?;
                    for (labels, value) in rows {
                        if labels.is_empty() {
                            encode_value(&mut metric, *kind, value)?;
                        } else {
                            encode_value(&mut metric.encode_family(labels)?, *kind, value)?;
                        }
                    }
                }
                Values::Histogram { sum, buckets } => {
                    let count = buckets.iter().map(|(_, count)| count).sum();
                    page.encode_descriptor(name, help, None, MetricType::Histogram)?
                        .encode_histogram::<NoLabelSet>(*sum, count, buckets, None)?;
                }
            }
        }
        Ok(())
    }
}

fn encode_value(row: &mut MetricEncoder, kind: MetricType, value: &f64) -> fmt::Result {
    match kind {
        MetricType::Counter => row.encode_counter::<NoLabelSet, _, f64>(value, None),
        _ => row.encode_gauge(value),
    }
}

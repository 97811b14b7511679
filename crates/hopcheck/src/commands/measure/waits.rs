//! Percentiles of waits, in which `unknown`, a refusal or no answer counts as endless. Only
//! `unmodelled` doesn't, since no verifier could say more.

use super::drive::Answer;
use hopcheck_workload::Event;
use rayon::slice::ParallelSliceMut;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::fmt;

/// In JSON, milliseconds, or null if it is endless.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Wait {
    pub ns: u64,
}

impl Wait {
    pub const ENDLESS: Wait = Wait { ns: u64::MAX };

    pub const fn from_us(us: u64) -> Wait {
        Wait { ns: us * 1000 }
    }

    /// From when the change was due or, if it is timed, installed.
    pub fn of(event: &Event, answer: &Answer) -> Wait {
        Wait::since(event, answer.answered_us.filter(|_| answer.is_decided()))
    }

    pub fn since(event: &Event, until_us: Option<u64>) -> Wait {
        Wait::between(event.installed_us, until_us)
    }

    pub fn between(from_us: u64, until_us: Option<u64>) -> Wait {
        until_us.map_or(Wait::ENDLESS, |us| Wait::from_us(us.saturating_sub(from_us)))
    }

    fn ms(self) -> Option<f64> {
        (self != Wait::ENDLESS).then(|| self.ns as f64 / 1e6)
    }
}

impl From<std::time::Duration> for Wait {
    fn from(duration: std::time::Duration) -> Wait {
        Wait { ns: duration.as_nanos() as u64 }
    }
}

impl Serialize for Wait {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.ms().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Wait {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Wait, D::Error> {
        let ms = Option::<f64>::deserialize(deserializer)?;
        Ok(ms.map_or(Wait::ENDLESS, |ms| Wait { ns: (ms * 1e6) as u64 }))
    }
}

impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&match self.ms() {
            None => "endless".into(),
            Some(ms) if ms < 0.1 => format!("{:.1} us", ms * 1000.0),
            Some(ms) if ms < 100.0 => format!("{ms:.2} ms"),
            Some(ms) => format!("{ms:.0} ms"),
        })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Waits {
    pub count: usize,
    pub p50_ms: Wait,
    pub p90_ms: Wait,
    pub p99_ms: Wait,
    pub p999_ms: Wait,
    pub max_ms: Wait,
}

impl FromIterator<Wait> for Waits {
    fn from_iter<I: IntoIterator<Item = Wait>>(waits: I) -> Waits {
        let mut waits: Vec<_> = waits.into_iter().collect();
        waits.par_sort_unstable();
        let count = waits.len();
        let at = |per_mille: usize| {
            waits
                .get((count * per_mille).div_ceil(1000).saturating_sub(1))
                .copied()
                .unwrap_or_default()
        };
        Waits {
            count,
            p50_ms: at(500),
            p90_ms: at(900),
            p99_ms: at(990),
            p999_ms: at(999),
            max_ms: at(1000),
        }
    }
}

impl Waits {
    pub const HEADING: &str = "    count       p50       p90       p99     p99.9   longest";
}

impl fmt::Display for Waits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Waits { count, p50_ms, p90_ms, p99_ms, p999_ms, max_ms } = self;
        write!(f, "{count:>9} {p50_ms:>9} {p90_ms:>9} {p99_ms:>9} {p999_ms:>9} {max_ms:>9}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn more_than_one_endless_wait_in_a_hundred_makes_the_p99_endless() {
        let waits = |endless: u64| -> Waits {
            (1..=200)
                .map(|us| if us > 200 - endless { Wait::ENDLESS } else { Wait::from_us(us) })
                .collect()
        };
        assert_eq!((waits(2).p50_ms, waits(2).p99_ms), (Wait::from_us(100), Wait::from_us(198)));
        assert_eq!((waits(2).max_ms, waits(3).p99_ms), (Wait::ENDLESS, Wait::ENDLESS));
    }
}

//! Random configurations are installed in network namespaces, dumped and imported. Each real packet
//! must then end where the model says, unless the model says that it doesn't know.
//!
//! `HOPCHECK_SEEDS=FIRST..LAST` names other seeds, and `--nocapture` shows how many were unknown.

mod edits;
mod iptables;
mod knobs;
mod linux;
pub mod namespace;
mod nftables;
mod openflow;
mod probe;
mod sequences;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use hopcheck_model::{End, Trace};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use self::probe::Probe;
use crate::Model;

/// How long a packet that the model delivers may take. Only a wrong model waits for it.
const PATIENCE: Duration = Duration::from_secs(10);

/// Where each probe has been seen: `SWITCH:PORT` as it left, or `SWITCH` if that took it.
type Sightings = BTreeMap<u32, BTreeSet<String>>;

struct Draw(ChaCha8Rng);

impl Draw {
    fn new(seed: u64) -> Draw {
        Draw(ChaCha8Rng::seed_from_u64(seed))
    }

    fn chance(&mut self, share: f64) -> bool {
        self.0.random_bool(share)
    }

    fn below(&mut self, count: usize) -> usize {
        self.0.random_range(0..count)
    }

    fn one_of<T: Copy>(&mut self, all: &[T]) -> T {
        *all.choose(&mut self.0).unwrap()
    }

    /// Picks one of the words between each pair of `<` and `>`, which `|` parts.
    fn fill(&mut self, template: &str) -> String {
        let mut text = template.to_owned();
        while let Some(start) = text.rfind('<') {
            let end = start + text[start..].find('>').unwrap();
            let chosen = self.one_of(&Vec::from_iter(text[start + 1..end].split('|'))).to_owned();
            text.replace_range(start..=end, &chosen);
        }
        text
    }

    /// Rules and packets draw from a few addresses, so that they often meet.
    fn address(&mut self, is_v6: bool) -> String {
        self.fill(if is_v6 { "fd00:<1|2|3>:<0|1>::<5|9>" } else { "10.<1|2|3>.<0|1>.<5|9>" })
    }

    fn prefix(&mut self, is_v6: bool) -> String {
        self.fill(match is_v6 {
            true => "<fd00::/16|fd00:<1|2|3>::/32|fd00:<1|2|3>::/32|fd00:<1|2|3>:<0|1>::/48|fd00:<1|2|3>:<0|1>::/48|fd00:<1|2|3>:<0|1>::9/128>",
            false => "<10.0.0.0/8|10.<1|2|3>.0.0/16|10.<1|2|3>.0.0/16|10.<1|2|3>.<0|1>.0/24|10.<1|2|3>.<0|1>.0/24|10.<1|2|3>.<0|1>.9/32>",
        })
    }
}

fn seeds(count: u64) -> Range<u64> {
    let named = std::env::var("HOPCHECK_SEEDS").ok().map(|seeds| {
        let (first, last) = seeds.split_once("..").unwrap();
        first.parse().unwrap()..last.parse().unwrap()
    });
    named.unwrap_or(0..count)
}

/// Where each path is delivered, or `None` for one that isn't.
fn ends(trace: &Trace) -> BTreeSet<Option<String>> {
    let end = |path: &hopcheck_model::Path| {
        let last = path.hops.last().unwrap();
        let port = last.out.as_ref().map_or(String::new(), |it| format!(":{it}"));
        (path.end == End::Delivered).then(|| format!("{}{port}", last.switch))
    };
    trace.paths.iter().map(end).collect()
}

#[derive(Default)]
struct Tally {
    delivered: usize,
    dropped: usize,
    unknown: usize,
    /// Those that weren't sent, since the model gives them a path that a probe can't test.
    unsent: usize,
}

impl Tally {
    /// `look` adds what has arrived by now. With `takes_every_path`, a switch copies a packet to each of
    /// its ports, and otherwise it picks one.
    fn judge(
        &mut self,
        model: &Model,
        probes: &[Probe],
        takes_every_path: bool,
        mut seen: Sightings,
        mut look: impl FnMut(&mut Sightings),
    ) -> Result<(), String> {
        for probe in probes {
            let trace = model.trace(&probe.packet());
            if !trace.unmodelled.is_empty() {
                self.unknown += 1;
                continue;
            }
            let ends = ends(&trace);
            let delivered = BTreeSet::from_iter(ends.iter().flatten().cloned());
            let fewest =
                if takes_every_path { delivered.len() } else { usize::from(!ends.contains(&None)) };
            let deadline = Instant::now() + PATIENCE;
            look(&mut seen);
            while seen.entry(probe.id).or_default().len() < fewest
                && seen[&probe.id].is_subset(&delivered)
                && Instant::now() < deadline
            {
                std::thread::sleep(Duration::from_millis(1));
                look(&mut seen);
            }
            let real = &seen[&probe.id];
            if real.len() < fewest || !real.is_subset(&delivered) {
                let paths = serde_json::to_string(&trace.paths).unwrap();
                return Err(format!(
                    "{} was seen at {real:?}, but the model has {paths}",
                    probe.packet()
                ));
            }
            *if real.is_empty() { &mut self.dropped } else { &mut self.delivered } += 1;
        }
        Ok(())
    }

    /// Fails if the probes say little.
    fn report(&self, name: &str) {
        let Tally { delivered, dropped, unknown, unsent } = *self;
        let all = delivered + dropped + unknown;
        let share = 100.0 * unknown as f64 / all as f64;
        println!(
            "{name}: {all} probes, {delivered} delivered, {dropped} dropped, {unknown} unknown ({share:.1}%), {unsent} more unsent"
        );
        assert!(delivered > all / 10 && dropped > all / 10 && unknown < all / 3);
        assert!(unsent < all / 10);
    }
}

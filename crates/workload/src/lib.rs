//! Generated networks, and waves of changes whose verdicts are known by construction.
//!
//! Everything follows from a [`Spec`], so two processes that share one share the workload. A label
//! holds in whatever order the service places different switches' changes. This crate works out no
//! forwarding, and knows neither the engine nor the from-scratch checker.
//!
//! ```
//! use hopcheck_workload::{Scenario, Shape, Spec, Workload};
//!
//! let workload = Workload::new(Spec { shape: Shape::Larkspur, scale: 0.001, seed: 1 });
//! let rules: usize = workload.base().map(|line| line.ops.len()).sum();
//! let events = workload.wave().run(&Scenario::wave(0.5));
//! assert!(rules > 40_000 && events.iter().any(|event| !event.kinds.is_empty()));
//! ```

mod acl;
mod base;
mod fabric;
mod intents;
mod overlay;
mod rule;
mod shapes;
mod wave;

pub use shapes::Shape;
pub use wave::{Event, Kinds, Scenario, Storm, Timing, Wave};

use fabric::Fabric;
use hopcheck_model::{Change, Intent, Network, Prefix, VrfId};
use rayon::prelude::*;
use std::ops::RangeInclusive;
use std::sync::Arc;
use wave::Preset;

/// The scales at which the address plans have room.
pub const SCALES: RangeInclusive<f64> = 0.0..=2.0;

#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize)]
pub struct Spec {
    pub shape: Shape,
    /// Roughly the share of the full number of rules, within [`SCALES`]. Each shape has a least size.
    pub scale: f64,
    pub seed: u64,
}

#[derive(Clone)]
pub struct Workload {
    fabric: Arc<Fabric>,
    preset: Arc<Preset>,
    wave: Arc<Wave>,
}

impl Workload {
    pub fn new(spec: Spec) -> Workload {
        assert!(SCALES.contains(&spec.scale), "no workload has the scale {}", spec.scale);
        let fabric = Arc::new(shapes::build(spec.shape, spec.scale, spec.seed));
        let (wave, preset) = Wave::start(fabric.clone(), spec.scale);
        Workload { fabric, preset: Arc::new(preset), wave: Arc::new(wave) }
    }

    pub fn network(&self) -> &Network {
        &self.fabric.network
    }

    pub fn base_parts(&self) -> usize {
        base::parts(&self.fabric)
    }

    /// Some lines of the base, to be applied in order. No other part has the same keys.
    pub fn base_part(&self, index: usize) -> Vec<Change> {
        base::part(&self.fabric, &self.preset, index)
    }

    /// The whole base, made a few parts at a time on all cores.
    pub fn base(&self) -> impl Iterator<Item = Change> {
        self.map_base(|lines| lines).flatten()
    }

    /// Does `work` on each part of the base, on all cores, and yields the results in order.
    pub fn map_base<T: Send>(
        &self,
        work: impl Fn(Vec<Change>) -> T + Sync,
    ) -> impl Iterator<Item = T> {
        self.map_batches(work).flatten()
    }

    /// The whole base, in as many lines at a time as keep all cores busy.
    pub fn base_batches(&self) -> impl Iterator<Item = Vec<Change>> {
        self.map_batches(|lines| lines).map(|parts| parts.into_iter().flatten().collect())
    }

    fn map_batches<T: Send>(
        &self,
        work: impl Fn(Vec<Change>) -> T + Sync,
    ) -> impl Iterator<Item = Vec<T>> {
        let widest = self.fabric.blocks.len() > 100_000;
        let batch = if widest { 8 } else { 128 };
        (0..self.base_parts()).step_by(batch).map(move |first| {
            let parts = (first..self.base_parts().min(first + batch)).into_par_iter();
            parts.with_max_len(1).map(|index| work(self.base_part(index))).collect()
        })
    }

    /// The wave, at its start: just after the base.
    pub fn wave(&self) -> Wave {
        Wave::clone(&self.wave)
    }

    /// Intents that leave the wave's labels as they are.
    pub fn intents(&self, count: usize) -> Vec<Intent> {
        intents::intents(&self.fabric, count)
    }

    /// The prefixes that the addresses are laid out in.
    pub fn blocks(&self) -> impl Iterator<Item = (VrfId, Prefix)> {
        self.fabric.blocks.iter().map(|block| (block.space.vrf, block.prefix))
    }
}

//! Generated networks, and waves of changes whose verdicts are known by construction.
//!
//! Everything follows from a [`Spec`], so two processes that share one share the workload. A label
//! holds in whatever order the service places different switches' changes. This crate knows neither
//! the engine nor the from-scratch checker.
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
mod control;
mod fabric;
mod family;
mod incident;
mod intents;
mod kinds;
mod label;
mod overlay;
mod rule;
mod shapes;
mod tables;
mod wave;

pub use incident::{Cabling, Incident};
pub use kinds::{Kinds, Upset};
pub use label::{Label, Upsets, labels};
pub use shapes::Shape;
pub use wave::{Event, Scenario, Storm, Timing, Wave};

use fabric::rng_for;
use family::{Draw, Drawn};
use hopcheck_model::{Change, Intent, Match, Network, Prefix, VrfId};
use rayon::prelude::*;
use std::ops::RangeInclusive;
use std::sync::Arc;
use tables::Tables;
use wave::WaveMix;

/// The scales at which the address plans have room.
pub const SCALES: RangeInclusive<f64> = 0.0..=2.0;

#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize)]
pub struct Spec {
    pub shape: Shape,
    /// Roughly the share of the full number of rules, within [`SCALES`]. Each shape has a least size.
    pub scale: f64,
    pub seed: u64,
}

impl Spec {
    fn draw(&self) -> Option<Draw> {
        Draw::of(self.shape, self.seed)
    }

    /// Whether it is of the family, or built like one. Those have no storms and no intents.
    pub fn is_drawn(&self) -> bool {
        self.draw().is_some()
    }

    /// Whether it is a draw that has no VRF to leak.
    pub fn has_one_vrf(&self) -> bool {
        self.draw().is_some_and(|draw| draw.routes.vrfs == 1)
    }

    /// Whether some verdicts are rightly `unknown`, which a gate turns down.
    pub fn has_unmodelled_rules(&self) -> bool {
        self.draw().is_some_and(|draw| draw.state.unmodelled > 0)
    }

    /// The share of changes that plant a narrow fault, unless another is asked for.
    pub fn usual_faults(&self) -> f64 {
        self.draw().map_or(Scenario::wave(1.0).faults, |draw| draw.changes.faults)
    }
}

#[derive(Clone)]
pub struct Workload {
    tables: Tables,
    wave: Arc<Wave>,
}

impl Workload {
    pub fn new(spec: Spec) -> Workload {
        Workload::spelled(spec, false)
    }

    /// A draw of the family whose access lists are split, merged, reordered and shadowed, otherwise
    /// on each switch. It forwards every packet as [`Workload::new`]'s does, and has the same wave.
    pub fn respelled(spec: Spec) -> Workload {
        assert!(spec.is_drawn(), "only a draw can be respelled");
        Workload::spelled(spec, true)
    }

    fn spelled(spec: Spec, respelled: bool) -> Workload {
        let Spec { shape, scale, seed } = spec;
        assert!(SCALES.contains(&scale), "no workload has the scale {scale}");
        let mut rng = rng_for(&[seed, u64::MAX]);
        let (tables, source) = match spec.draw() {
            None if shape.has_control_plane() => {
                let (base, mix) = control::build(shape, scale, seed, &mut rng);
                (Tables::Controlled(base), WaveMix::Controlled(Box::new(mix)))
            }
            None => {
                let fabric = Arc::new(shapes::build(shape, scale, seed));
                let (mix, preset) = wave::FixedMix::start(fabric.clone(), scale, &mut rng);
                (Tables::Fixed(fabric, Arc::new(preset)), WaveMix::Fixed(Box::new(mix)))
            }
            Some(draw) => {
                let drawn = Drawn::new(draw, seed, scale, respelled);
                let (drawn, mix) = family::DrawnMix::start(drawn, scale, &mut rng);
                (Tables::Drawn(drawn), WaveMix::Drawn(Box::new(mix)))
            }
        };
        let wave = Arc::new(Wave::new(source, tables.clone(), seed, rng));
        Workload { tables, wave }
    }

    pub fn network(&self) -> &Network {
        self.tables.network()
    }

    /// What the seed drew, in one line. A fixed shape has nothing.
    pub fn describe(&self) -> Option<String> {
        match &self.tables {
            Tables::Fixed(..) | Tables::Controlled(_) => None,
            Tables::Drawn(drawn) => Some(drawn.describe()),
        }
    }

    pub fn base_parts(&self) -> usize {
        self.tables.parts()
    }

    /// Some lines of the base, to be applied in order. No other part has the same keys.
    pub fn base_part(&self, index: usize) -> Vec<Change> {
        self.tables.part(index)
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
        let batch = self.tables.parts_per_batch();
        (0..self.base_parts()).step_by(batch).map(move |first| {
            let parts = (first..self.base_parts().min(first + batch)).into_par_iter();
            parts.with_max_len(1).map(|index| work(self.base_part(index))).collect()
        })
    }

    /// The wave, at its start: just after the base.
    pub fn wave(&self) -> Wave {
        Wave::clone(&self.wave)
    }

    /// Intents that leave the wave's labels as they are. Only a fixed shape has any.
    pub fn intents(&self, count: usize) -> Vec<Intent> {
        match &self.tables {
            Tables::Fixed(fabric, _) => intents::intents(fabric, count),
            Tables::Drawn(_) | Tables::Controlled(_) => Vec::new(),
        }
    }

    /// The prefixes that the addresses are laid out in. A shape with a control plane gives none.
    pub fn blocks(&self) -> impl Iterator<Item = (VrfId, Prefix)> {
        self.tables.blocks().into_iter()
    }

    /// What the base's unmodelled rules match.
    pub fn unmodelled_matches(&self) -> Vec<Match> {
        match &self.tables {
            Tables::Fixed(..) | Tables::Controlled(_) => Vec::new(),
            Tables::Drawn(drawn) => drawn.unmodelled_matches(),
        }
    }

    /// Whether the incident can happen on this network. A leak needs two VRFs of one family.
    pub fn can_have(&self, incident: Incident) -> bool {
        !matches!(self.tables, Tables::Controlled(_))
            && (incident != Incident::Leak || incident::tenant(&self.tables).is_some())
    }
}

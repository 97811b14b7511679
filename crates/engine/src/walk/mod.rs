//! What happens to every header of one class, on one side of a step.
//!
//! It takes no shortcuts and draws no verdicts. From the bottom up:
//!
//! - a [`Class`] says which route acts at each switch;
//! - a [`Walker`] turns filter lists into sets of headers, and actions into next ingresses, and caches both;
//! - a [`Graph`] holds all that can be reached from some roots, with a set of headers on each arc,
//!   and carries sets forward and backward along them;
//! - an [`Analysis`] adds each vertex's fate, and derives [`Finding`]s;
//! - a [`Tracer`] follows one header port by port, to make witnesses.
//!
//! Every set is *relative* to its class: it says nothing of the class's own `dst` bits, and may
//! hold anything outside the class's focus. [`Class::pick`] finds a real header in one. Sets last
//! until the step ends, and mean nothing once [`Bdd::exhausted`] is true.

mod acting;
mod analysis;
mod class;
mod comparison;
mod cycles;
mod ecmp_set;
mod entries;
mod explore;
pub(crate) mod gains;
mod graph;
mod guard;
mod halves;
mod hooks;
mod mask;
mod nesting;
mod onward;
mod rewrite;
mod sample;
mod trace;
mod union;
mod upstream;
mod witness;

use hopcheck_model::Stage;
use hopcheck_tables::Budget;

pub(crate) use analysis::{Analysis, Fate, Finding, State};
pub(crate) use class::{Class, Level};
pub(crate) use comparison::{Comparison, Entry};
pub(crate) use ecmp_set::{EcmpSetId, EcmpSets, NextHop, Target};
pub(crate) use entries::entry_ingresses;
pub(crate) use gains::{changed_pairs, gaining, may_gain};
pub(crate) use graph::{Ending, Graph, Spot, Vertex, VertexId};
pub(crate) use guard::{GuardId, Guards};
pub(crate) use halves::HALVING_FACTOR;
pub(crate) use mask::{Mask, Masked};
pub(crate) use nesting::{Nesting, STACK_WORK};
pub(crate) use rewrite::{Effect, Packet};
pub(crate) use trace::Tracer;
pub(crate) use upstream::Upstream;

use crate::sets::Bdd;
use crate::store::{Ingress, Plane, View};
use crate::{Hits, Settings};

/// Scratch space and caches. Emptying it changes no answer.
pub(crate) struct Walker {
    pub core: hopcheck_core::Core,
    pub bdd: Bdd,
    pub guards: Guards,
    pub ecmp_sets: EcmpSets,
    pub nesting: Nesting,
    /// The thread that keeps order allows next to no work. Once that is spent, its judgement means nothing.
    pub budget: Budget,
    /// How many of the steps that were judged may not be idle.
    pub stirred: u64,
    pub hits: Hits,
    /// How many graphs have been too large so far.
    pub graphs_given_up: u64,
    /// All that its jobs have charged to their budgets.
    pub work: u64,
    room: Room,
}

/// How much the exact core may cache. Most shards need it seldom, and then for other classes each
/// time, so it gets its full share only while its caches fill quickly.
#[derive(Default)]
struct Room {
    /// Both are counted in steps, down to 0.
    filled_lately: u32,
    stays_large: u32,
}

impl Room {
    const LATELY: u32 = 200;

    fn items(&self, settings: &Settings) -> usize {
        if self.stays_large > 0 { settings.cache_items } else { settings.cache_items / 8 }
    }

    fn note_filled(&mut self) {
        self.stays_large =
            if self.filled_lately > 0 { 10 * Self::LATELY } else { self.stays_large };
        self.filled_lately = Self::LATELY;
    }

    fn note_step(&mut self) {
        self.filled_lately = self.filled_lately.saturating_sub(1);
        self.stays_large = self.stays_large.saturating_sub(1);
    }
}

impl Walker {
    pub const UNLIMITED: Budget = Budget(u64::MAX);

    /// Whether the step has been broken off, and is left to a snapshot.
    pub fn is_left(&self) -> bool {
        self.budget.0 == 0
    }

    /// Whether searches are broken off, for that reason or because the step's budget is spent.
    pub fn has_stopped(&self) -> bool {
        self.is_left() || self.bdd.is_spent()
    }

    pub fn new(budget: &crate::budget::Budget) -> Self {
        Self {
            core: Default::default(),
            bdd: Bdd::on(budget.clone()),
            guards: Guards::new(),
            ecmp_sets: EcmpSets::default(),
            budget: Self::UNLIMITED,
            stirred: 0,
            nesting: Nesting::default(),
            hits: Hits::default(),
            graphs_given_up: 0,
            work: 0,
            room: Room::default(),
        }
    }

    /// Whether a limit on work may have kept a finding from being seen.
    pub fn has_given_up(&self) -> bool {
        self.bdd.exhausted() || self.nesting.omissions > 0 || self.has_stopped()
    }

    /// What the filters at an ingress of this stage do within the class.
    #[inline]
    pub fn guard(&mut self, view: View, class: &Class, stage: Stage, ingress: Ingress) -> GuardId {
        let config = view.config(ingress.switch);
        let ingresses = if stage == Stage::In { &config.arrivals } else { &config.departures };
        ingresses.ways[ingress.index as usize]
            .acl
            .as_ref()
            .map_or(GuardId::PERMIT, |acl| self.guards.within(view, acl, class))
    }

    /// Drops what the open step makes invalid. Call it just before that is closed.
    pub fn forget(&mut self, plane: &Plane) {
        self.guards.forget_classes();
        self.ecmp_sets.forget(plane);
        self.nesting = Nesting::default();
        self.room.note_step();
    }

    /// Empties the caches that have grown too large. No set, guard or ECMP set may be held across it.
    pub fn tidy(&mut self, settings: &Settings) {
        let room = self.room.items(settings);
        let (has_many_sets, has_many_guards) =
            (self.bdd.node_count() > room / 2, self.guards.items() > room / 12);
        if has_many_sets || has_many_guards {
            self.room.note_filled();
        }
        if self.bdd.exhausted() || has_many_sets {
            self.bdd.clear(room);
            self.guards.forget_sets();
        }
        if has_many_guards {
            self.guards = Guards::new();
        }
        if self.ecmp_sets.items() > settings.cache_items * 2 {
            self.ecmp_sets = EcmpSets::default();
        }
    }
}

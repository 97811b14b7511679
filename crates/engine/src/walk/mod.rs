//! The exact core: what happens to every header of one class, on one side of a step.
//!
//! It takes no shortcuts and draws no verdicts. From the bottom up:
//!
//! - a [`Class`] says which route acts at each switch;
//! - a [`Walker`] turns filter lists into sets of headers, and actions into next doors, and caches both;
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
mod cycles;
mod entries;
mod explore;
mod fan;
mod graph;
mod guard;
mod halves;
mod hooks;
mod mask;
mod nesting;
mod onward;
mod ports;
mod rewrite;
mod sample;
mod spokes;
mod trace;
mod tunnel;
mod twins;
mod union;
mod witness;

use hopcheck_model::Stage;

pub(crate) use analysis::{Analysis, Fate, Finding, State};
pub(crate) use class::{Class, Level};
pub(crate) use entries::entry_doors;
pub(crate) use explore::ITEM_SIZE;
pub(crate) use fan::{FanId, Fans, Spoke, Target};
pub(crate) use graph::{Ending, Graph, Spot, Vertex, VertexId};
pub(crate) use guard::{GuardId, Guards};
pub(crate) use mask::{Mask, Masked};
pub(crate) use nesting::{Nesting, STACK_WORK};
pub(crate) use rewrite::{Effect, Packet};
pub(crate) use trace::Tracer;
pub(crate) use tunnel::{Ends, Landing, Search, Tunnels};
pub(crate) use twins::Twins;

use crate::budget::Budget;
use crate::chart::Charts;
use crate::sets::Bdd;
use crate::sketch::{Digests, Sketcher};
use crate::store::{Closed, Door, View};
use crate::{Hits, Settings};

/// Scratch space and caches. Emptying it changes no answer.
pub(crate) struct Walker {
    pub bdd: Bdd,
    pub guards: Guards,
    pub fans: Fans,
    pub tunnels: Tunnels,
    pub nesting: Nesting,
    pub sketcher: Sketcher,
    pub digests: Digests,
    pub charts: Charts,
    pub hits: Hits,
    /// How many graphs have been too large so far.
    pub graphs_given_up: u64,
    /// How often work has been [near](crate::budget::is_near) a limit so far.
    pub close_calls: u64,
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
    pub fn new(budget: &Budget) -> Self {
        Self {
            bdd: Bdd::on(budget.clone()),
            guards: Guards::new(),
            fans: Fans::new(),
            tunnels: Tunnels::default(),
            nesting: Nesting::default(),
            sketcher: Sketcher::new(budget.clone()),
            digests: Digests::default(),
            charts: Charts::default(),
            hits: Hits::default(),
            graphs_given_up: 0,
            close_calls: 0,
            room: Room::default(),
        }
    }

    /// Whether a limit on work may have kept a finding from being seen.
    pub fn has_given_up(&self) -> bool {
        self.bdd.exhausted() || self.nesting.omissions > 0 || self.sketcher.pace.has_stopped()
    }

    /// What the filters at a door of this stage do within the class.
    #[inline]
    pub fn guard(&mut self, view: View, class: &Class, stage: Stage, door: Door) -> GuardId {
        let config = view.config(door.switch);
        let doors = if stage == Stage::In { &config.arrivals } else { &config.departures };
        doors.ways[door.index as usize]
            .acl
            .as_ref()
            .map_or(GuardId::PERMIT, |acl| self.guards.within(acl, class))
    }

    /// Drops what a closed step made invalid.
    pub fn forget(&mut self, closed: &Closed) {
        self.nesting = Nesting::default();
        self.tunnels.forget();
        self.tunnels.forget_filters(&closed.switches);
        self.fans.forget(closed);
        self.room.note_step();
    }

    /// Empties the caches that have grown too large. No set, guard or fan may be held across it.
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
        if self.fans.limit_actions(settings.cache_items / 2) {
            self.tunnels.forget();
        }
    }
}

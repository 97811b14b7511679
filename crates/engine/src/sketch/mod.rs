//! A fast, sound approximation of the exact core.
//!
//! A [`Sketch`] walks the same graph, but treats each filter as a free variable instead of as header
//! bits. It can rule a kind of finding out, and can say where to look for one, but never raises one.
//!
//! Since `dst` is then just one more thing that it doesn't know, one sketch of a prefix also stands
//! for the classes inside it whose own routes make no difference to any outcome. That is what keeps
//! a broad change from visiting its classes one by one where no [chart](crate::chart) clears it.
//!
//! | module | job |
//! |---|---|
//! | `atoms`, `outline`, `learn`, `labels`, `glance`, `sweep` | filter lists as formulas, and their upkeep |
//! | `fence`, `leaks` | what most edge ports deny, and where that is delivered all the same |
//! | `upkeep` | what a load and each step do to the caches |
//! | `step`, `changes`, `differ` | what the open step changed: at each switch, for a class, for an action |
//! | `eval`, `doors`, `memo`, `outcome`, `ends`, `marks` | the walk, and what it gives for a state |
//! | `suspect`, `upstream`, `absorb`, `wanted` | which kinds a step may make new |
//! | `real` | whether any real header meets a suspicion |
//! | `kin`, `takeover`, `digest`, `indifference`, `home`, `turns` | which classes one sketch stands for |
//! | `survey`, `fates` | what audits and intents ask |

mod absorb;
mod atoms;
mod changes;
mod differ;
mod digest;
mod doors;
mod ends;
mod eval;
mod fates;
mod fence;
mod glance;
mod home;
mod indifference;
mod kin;
mod labels;
mod leaks;
mod learn;
mod marks;
mod memo;
mod outcome;
mod outline;
mod real;
mod step;
mod survey;
mod suspect;
mod sweep;
mod takeover;
mod turns;
mod upkeep;
mod upstream;
mod wanted;

use hopcheck_model::SwitchId;

pub(crate) use atoms::{ByMatch, Leads, MOST_LEADS};
pub(crate) use changes::Changes;
pub(crate) use digest::Digests;
pub(crate) use eval::{Sketch, Variant};
pub(crate) use fates::Moves;
pub(crate) use kin::{Kin, Question, classes_of};
pub(crate) use labels::Detail;
pub(crate) use real::Meanings;
pub(crate) use step::Disturbance;
pub(crate) use survey::Survey;
pub(crate) use suspect::{Sought, Suspicion};
pub(crate) use upstream::Entries;

use crate::Settings;
use crate::budget::Budget;
use crate::hurry::Pace;
use crate::store::{Acl, Dest, Door, Side};

use labels::Labels;
use memo::Memo;
use outcome::Outcomes;

/// A sketch gets its steps once for each so many switches. One from every entry of a large network
/// takes many, and the exact core would take far more still.
const SWITCHES_PER_ALLOWANCE: u64 = 3125;

/// What a walk must know of a switch, kept in one byte so that most switches cost no other look-up.
mod flag {
    /// Door 0 has filters, on either side, or some door does more than deny.
    pub const GUARDED: u8 = 1;
    /// The open step changed what the doors of its links do.
    pub const ARRIVALS: u8 = 2;
    /// The open step changed what its `out` filters do.
    pub const DEPARTURES: u8 = 4;
    /// The open step changed its groups, live ports or links.
    pub const REPLUGGED: u8 = 8;
    /// The open step changed what its route lookup does for the class being sketched.
    pub const REROUTED: u8 = 16;
    /// It is one of the exits of the variant being sketched.
    pub const EXIT: u8 = 32;
    /// It has no entry, on either side.
    pub const NO_ENTRY: u8 = 64;
    /// One entry, at door 0 and with no filters, stands for all of its entries on both sides.
    pub const OPEN_ENTRY: u8 = 128;
    pub const CHANGED: u8 = ARRIVALS | DEPARTURES | REPLUGGED;
    pub const FORWARDS_OTHERWISE: u8 = DEPARTURES | REPLUGGED | REROUTED;
}

/// The caches and scratch space of all sketches. Emptying them changes no answer.
pub(crate) struct Sketcher {
    labels: Labels,
    glances: glance::Glances,
    passed: doors::Passed,
    turns: turns::Turns,
    outcomes: Outcomes,
    marks: marks::Marks,
    /// How many atoms and variables there were when all lists were last learnt.
    learnt: (usize, usize),
    pub step: step::Disturbance,
    pub pace: Pace,
    wanted: wanted::Deliveries,
    /// If known, all the switches that may deliver a fenced header by a route, and perhaps more.
    leaky: Option<Vec<SwitchId>>,
    /// For [`Hits::absorbed_ports`](crate::Hits).
    pub absorbed: u64,
    /// How often judging couldn't show that the changed states keep their outcomes.
    pub stirred: u64,
    /// For [`Hits::kin_at_an_origin`](crate::Hits).
    pub at_an_origin: u64,
    /// For [`Hits::kin_without_u_turns`](crate::Hits).
    pub unbarred: u64,

    /// Tells this sketch's visits and memos from earlier ones'.
    epoch: u32,
    /// By switch.
    flags: Vec<u8>,
    /// The epoch if the switch has been visited, and one more if it has been entered over a link.
    visited: Vec<u32>,

    memos: Vec<Memo>,
    on_cycles: Vec<(Side, usize)>,
}

impl Sketcher {
    pub fn new(budget: Budget) -> Self {
        Self {
            labels: Labels::default(),
            outcomes: Outcomes::new(),
            marks: Default::default(),
            learnt: (0, 0),
            step: Default::default(),
            pace: Pace::thorough(budget),
            wanted: Default::default(),
            leaky: None,
            absorbed: 0,
            stirred: 0,
            at_an_origin: 0,
            unbarred: 0,
            turns: Default::default(),
            epoch: 0,
            flags: Vec::new(),
            visited: Vec::new(),
            glances: Default::default(),
            passed: Default::default(),
            memos: Vec::new(),
            on_cycles: Vec::new(),
        }
    }

    pub fn edited_lists(&self) -> u64 {
        self.labels.edited_lists
    }

    pub fn freed_atoms(&self) -> u64 {
        self.labels.freed_atoms
    }

    pub fn table_parts(&self) -> u64 {
        self.labels.table_parts
    }

    /// It may say so in vain of a switch that the open step touches.
    pub fn has_entry(&self, switch: SwitchId) -> bool {
        self.flags[switch.index()] & flag::NO_ENTRY == 0
    }

    /// True only if an arrival door has no filters and bars no port, on either side.
    #[inline]
    pub fn is_unguarded(&self, door: Door) -> bool {
        door.index == 0 && self.flags[door.switch.index()] & flag::GUARDED == 0
    }

    /// Whether one of the list's denies that lie inside the fence may name some of the class.
    pub fn may_deny_inside_the_fence(&self, acl: &Acl, dest: Dest) -> bool {
        // A deny that takes whole classes isn't listed with those inside the fence.
        self.labels.fence().iter().any(outline::is_blunt) || self.labels.fences_off_some(acl, dest)
    }

    fn next_epoch(&mut self, settings: &Settings) {
        if self.epoch >= u32::MAX - 3 {
            self.visited.fill(0);
            (self.epoch, self.memos) = (0, Vec::new());
        }
        self.epoch += 2;
        self.passed.clear();
        self.turns.clear();
        if self.outcomes.bdd.exhausted() {
            self.forget_sets();
        }
        let switches = SWITCHES_PER_ALLOWANCE.max(self.flags.len() as u64);
        self.outcomes.bdd.allow(settings.sketch_steps * switches / SWITCHES_PER_ALLOWANCE);
    }

    fn forget_sets(&mut self) {
        self.outcomes.clear();
        self.marks = Default::default();
        self.labels.forget_sets();
        self.glances.forget_all();
    }

    /// Empties the caches that have grown too large.
    pub fn tidy(&mut self, settings: &Settings) {
        if self.outcomes.items() > settings.cache_items / 4 {
            self.forget_sets();
        }
    }
}

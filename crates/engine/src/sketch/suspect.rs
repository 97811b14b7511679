//! Which kinds of finding a sketch can't rule out.
//!
//! It reasons as the exact core does: first from the changed states alone, then from the entries
//! upstream of them, and only if need be from all entries.

use std::rc::Rc;

use hopcheck_model::{Action, Kind, Row, Stage, SwitchId};

use super::changes::Place;
use super::memo::Value;
use super::outcome::Outcome;
use super::real::Formula;
use super::step::DoorPair;
use super::{Changes, Entries, Leads, Sketch, Sketcher};
use crate::kinds::{ByKind, Kinds};
use crate::sets::{Bdd, Set};
use crate::store::{Door, Side, Sided};
use crate::walk::Spoke;

/// The findings that a sketch is asked about.
pub(crate) struct Sought {
    pub kinds: Kinds,
    /// If a chart has told which entries can have them.
    pub only_from: Option<Rc<Entries>>,
}

/// `None` for a kind that has no new finding.
pub(crate) type Suspicion = ByKind<Option<Leads>>;

/// Formulas outside which there is no new finding.
#[derive(Default)]
pub(super) struct Suspects {
    /// In the rows that name an entry.
    pub from_entries: ByKind<Set>,
    on: Set,
    /// In the rows `at` and `dead end`.
    pub at: Set,
    /// The faults that a changed state has itself, for some header that it hadn't.
    glaring: Kinds,
    /// Whether a changed state has another outcome than it had, better or worse, or loops.
    stirred: bool,
}

impl Suspects {
    /// Adds what a state gains from one side to the other.
    pub fn add_gains(&mut self, bdd: &mut Bdd, before: Outcome, after: Outcome) {
        self.stirred |= before != after || !before.fate.looping.is_empty();
        if before == after {
            return;
        }
        bdd.grow_by_excess(&mut self.at, after.causes, before.causes);
        bdd.grow_by_excess(&mut self.at, after.stuck, before.stuck);
        Sided { before: before.fate, after: after.fate }.add_gains(bdd, &mut self.from_entries.0);
    }

    fn keep(&mut self, kinds: Kinds) {
        let kept = |kind, set| if kinds.has(kind) { set } else { Set::NONE };
        self.from_entries = ByKind::from_fn(|kind| kept(kind, self.from_entries[kind]));
        (self.on, self.at) = (kept(Kind::Loop, self.on), kept(Kind::BlackHole, self.at));
    }

    /// Which of the rows that depend on entries have any suspect.
    pub fn open_rows(&self) -> [bool; 4] {
        let [looping, lost, inconsistent] = self.from_entries.0;
        [looping, lost, inconsistent, self.at].map(|set| !set.is_empty())
    }
}

impl Sketch<'_> {
    pub fn suspicion(&mut self, changes: &Changes, sought: &Sought) -> Suspicion {
        let suspects = self.suspects(changes);
        self.narrowed(changes, suspects, sought)
    }

    /// Likewise, unless a changed state gains a fault of its own. Entries nearby will then probably
    /// show it, for much less than a look at all entries costs, so this fails with its kinds.
    pub fn suspicion_unless_glaring(
        &mut self,
        changes: &Changes,
        sought: &Sought,
    ) -> Result<Suspicion, Kinds> {
        let suspects = self.suspects(changes);
        let glaring = suspects.glaring & sought.kinds;
        if glaring.is_empty() { Ok(self.narrowed(changes, suspects, sought)) } else { Err(glaring) }
    }

    /// The kinds of fault that a changed state gains itself.
    pub fn glaring(&mut self, changes: &Changes) -> Kinds {
        self.suspects(changes).glaring
    }

    /// Whether the changed states leave room for an entry to loop anew, or to be cut off by a loop.
    pub fn may_make_entries_loop(&mut self, changes: &Changes) -> bool {
        self.suspects(changes).open_rows()[0] || self.gave_up()
    }

    fn suspects(&mut self, changes: &Changes) -> Suspects {
        let mut suspects = Suspects::default();
        for &(switch, place) in &changes.places {
            if matches!(place, Place::Routes) && self.is_absorbed(switch) {
                self.sketcher.absorbed += 1;
            } else {
                self.add_gains(switch, place, &mut suspects);
            }
        }
        self.sketcher.stirred += u64::from(suspects.stirred || self.gave_up());
        suspects
    }

    fn narrowed(
        &mut self,
        changes: &Changes,
        mut suspects: Suspects,
        sought: &Sought,
    ) -> Suspicion {
        suspects.keep(sought.kinds);
        if suspects.open_rows().contains(&true) && !self.gave_up() {
            self.look_upstream(changes, sought.only_from.as_deref(), &mut suspects);
        }
        let Sketcher { outcomes, labels, .. } = &mut *self.sketcher;
        let [looping, lost, inconsistent] = suspects.from_entries.0;
        let sets = ByKind([
            outcomes.bdd.or(looping, suspects.on),
            outcomes.bdd.or(lost, suspects.at),
            inconsistent,
        ]);
        ByKind::from_fn(|kind| {
            let set = if outcomes.bdd.exhausted() { Set::ALL } else { sets[kind] };
            (sought.kinds.has(kind) && !set.is_empty()).then(|| Leads {
                formula: Some(Formula { set, clearings: outcomes.clearings }),
                ..labels.narrowest_leads(&outcomes.bdd, set, self.class.dest)
            })
        })
    }

    pub(super) fn bdd(&mut self) -> &mut Bdd {
        &mut self.sketcher.outcomes.bdd
    }

    pub(super) fn value_at(&mut self, side: Side, switch: SwitchId, place: Place) -> Value {
        if let Some(home) = &mut self.home {
            home.is_root |= home.switch == switch;
        }
        if self.sketcher.pace.allow(self.visited_count).is_break() {
            return Value::default();
        }
        self.settled(|sketch| match place {
            Place::Routes => sketch.routes(side, switch),
            Place::Door(pair) => pair.indexes[side]
                .map_or(Value::default(), |index| sketch.door(side, Door { switch, index })),
        })
    }

    fn add_gains(&mut self, switch: SwitchId, place: Place, suspects: &mut Suspects) {
        let values = Sided::from_fn(|side| self.value_at(side, switch, place));
        let Sided { before, after } = Sided::from_fn(|side| self.outcome(values[side]));
        if !after.fate.looping.is_empty() {
            let on = match place {
                Place::Door(pair) => self.new_steps_of_door(switch, pair, after.fate.looping),
                Place::Routes => self.new_steps_of_route(switch),
            };
            self.bdd().grow_by(&mut suspects.on, on);
        }
        suspects.add_gains(self.bdd(), before, after);
        let bdd = self.bdd();
        suspects.glaring |= Kinds::all().those(|kind| {
            let [had, has] = [before, after].map(|it| it.fate.finding(bdd, kind, Row::From));
            !bdd.minus(has, had).is_empty()
        });
        // Other paths usually get round a switch that denies what it used to pass on.
        let denies_more = matches!(place, Place::Door(pair) if pair.linked)
            && !bdd.minus(after.fate.denied, before.fate.denied).is_empty()
            || matches!(place, Place::Routes)
                && after.fate.denied == Set::ALL
                && before.fate.denied != Set::ALL;
        suspects.glaring |= Kinds::INCONSISTENT.when(denies_more);
    }

    /// A cycle's step is new only if a new step lies on the cycle, or on the only way into it. These
    /// are the headers for which one of a door's may.
    fn new_steps_of_door(&mut self, switch: SwitchId, pair: DoorPair, looping: Set) -> Set {
        let (views, indexes) = (self.views, pair.indexes);
        let doors = Sided::from_fn(|side| indexes[side].map(|index| Door { switch, index }));
        let labels = Sided::from_fn(|side| Some(self.label(side, Stage::In, doors[side]?)));
        let (Some(before), Some(after), Some(door)) = (labels.before, labels.after, doors.after)
        else {
            // All the ports of a new switch are new steps.
            return looping;
        };
        let is_barred =
            |side: Side| doors[side].is_some_and(|it| views[side].doorway(it).barred.is_some());
        let steered: Vec<Set> = before.others.iter().chain(&after.others).map(|it| it.1).collect();
        let bars = is_barred(Side::Before) || is_barred(Side::After);
        // Any other header is handed to the routes on both sides, which are a place of their own.
        let mut acted_on = if bars { Set::ALL } else { self.bdd().union(&steered) };
        self.bdd().grow_by(&mut acted_on, before.denied);
        let suspect = self.bdd().and(acted_on, looping);
        // A cycle may come back by a new link that the door sends out of, though none led here before.
        if suspect.is_empty() || self.class.plane.delta.edited && (bars || !steered.is_empty()) {
            return suspect;
        }
        let onward = self.settled(|sketch| sketch.past_denies(Side::After, door, &after));
        let hidden = self.outcome(onward).hidden;
        if pair.linked && onward.disturbed { suspect } else { self.bdd().and(suspect, hidden) }
    }

    /// Likewise, for the steps of a switch's route.
    fn new_steps_of_route(&mut self, switch: SwitchId) -> Set {
        let views = self.views;
        let actions = Sided::from_fn(|side| {
            self.class
                .action(side, switch)
                .map_or(&Action::Discard, |id| views[side].plane.actions.get(id))
        });
        let old_ports: Vec<_> = views.before.live_ports(switch, actions.before, None).collect();
        let mut suspect = Set::NONE;
        for port @ (name, faces) in views.after.live_ports(switch, actions.after, None) {
            let departure = old_ports
                .contains(&port)
                .then(|| Spoke::of(views.before, switch, name, faces).departure);
            let was_shut = departure.map_or(Set::ALL, |door| {
                door.map_or(Set::NONE, |door| self.label(Side::Before, Stage::Out, door).denied)
            });
            let value = self.settled(|sketch| {
                sketch.spoke(Side::After, Spoke::of(views.after, switch, name, faces))
            });
            let beyond = self.outcome(value);
            let loops = self
                .bdd()
                .and(was_shut, if value.disturbed { beyond.fate.looping } else { beyond.hidden });
            self.bdd().grow_by(&mut suspect, loops);
        }
        suspect
    }
}

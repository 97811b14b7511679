//! Follows what the changed states gain back to the entries.

use foldhash::HashSet;
use hopcheck_model::{Kind, Stage, SwitchId};

use super::changes::Place;
use super::outcome::Outcome;
use super::step::{DoorPair, door_pairs, is_on_both_sides};
use super::suspect::Suspects;
use super::{Changes, Sketch, flag};
use crate::kinds::ByKind;
use crate::sets::Set;
use crate::store::{Door, Side, Sided};
use crate::walk::{FanId, Fate, entry_doors};

/// The switches whose entries matter to a search.
pub(crate) struct Entries {
    /// Only these can have a finding of the kinds sought, after the step.
    pub faulty: Vec<SwitchId>,
    /// Only these of them can have a new one.
    pub changed: Vec<SwitchId>,
}

impl Sketch<'_> {
    /// Narrows the suspects to what some entry really gains.
    pub(super) fn look_upstream(
        &mut self,
        changes: &Changes,
        only_from: Option<&Entries>,
        suspects: &mut Suspects,
    ) {
        let all = (0..self.class.plane.network().switch_slots() as u32).map(SwitchId);
        let told = only_from.map(|entries| entries.changed.clone());
        let upstream = told.or_else(|| self.gainers(changes, suspects.open_rows()));
        let exact = !self.detail.is_rough();
        let entries = match &upstream {
            Some(switches) => self.entry_outcomes(switches.iter().copied(), exact),
            None if self.sketcher.pace.allow_slow().is_break() => return,
            None => {
                self.is_whole = true;
                self.entry_outcomes(all, exact)
            }
        };
        let (mut from_entries, mut at) = (ByKind([Set::NONE; 3]), Set::NONE);
        let bdd = self.bdd();
        for Sided { before, after } in entries.iter().filter(|entry| entry.before != entry.after) {
            for (kind, row) in Fate::ROWS {
                if !suspects.from_entries[kind].is_empty() {
                    let (had, has) =
                        (before.fate.finding(bdd, kind, row), after.fate.finding(bdd, kind, row));
                    bdd.grow_by_excess(&mut from_entries[kind], has, had);
                }
            }
            if !suspects.at.is_empty() {
                bdd.grow_by_excess(&mut at, after.causes, before.causes);
            }
        }
        // If an entry has a new black hole, the exact core is needed whatever the other rows say.
        suspects.at = if from_entries[Kind::BlackHole] == Set::ALL {
            at
        } else {
            self.not_had_by_others(changes, only_from, at)
        };
        suspects.from_entries = from_entries;
    }

    /// Those of these marked losses that no entry had before the step.
    ///
    /// Each entry that is asked in vain sets apart the leaves that have a route there. So those that have
    /// losses now come first, and then the switches with the same peers as a changed one.
    fn not_had_by_others(
        &mut self,
        changes: &Changes,
        only_from: Option<&Entries>,
        mut losses: Set,
    ) -> Set {
        let told = only_from.filter(|_| !losses.is_empty());
        let likely = told.map_or(Vec::new(), |entries| entries.faulty.clone());
        // If the change lies among them, the others fare as they did, and had none.
        let are_all = changes.places.iter().all(|(switch, _)| likely.contains(switch));
        let (mut doors, view) = (Vec::new(), self.views.after);
        let peers = |switch| view.config(switch).peers.iter().copied();
        let near = changes.places.iter().take(1).flat_map(|it| peers(it.0).take(1)).flat_map(peers);
        let others = near.chain((0..self.sketcher.flags.len() as u32).map(SwitchId));
        for switch in likely.into_iter().chain(others.take_while(|_| !are_all)) {
            if losses.is_empty() {
                break;
            }
            // Where losses don't count, a packet that goes nowhere from its entry meets no dead end.
            if self.unwanted
                && self.sketcher.flags[switch.index()] == flag::OPEN_ENTRY
                && self.class.action(Side::Before, switch).is_none()
            {
                continue;
            }
            // An entry behind filters of its own costs more, and seldom has what no other has.
            if !self.detail.is_rough()
                || self.sketcher.flags[switch.index()] & flag::OPEN_ENTRY != 0
            {
                entry_doors(self.class.plane, switch, &mut doors);
            }
            for (_, doors) in doors.drain(..) {
                let value = self.value_at(Side::Before, switch, Place::of_entry(doors));
                let had = self.outcome(value).causes;
                let left = self.bdd().minus(losses, had);
                self.counts_on_others |= std::mem::replace(&mut losses, left) != left;
            }
        }
        losses
    }

    /// The distinct outcomes of these switches' entries. Unless they must be `exact`, an entry whose
    /// filters only deny, as they did before, is taken to have none: it gains no more than that.
    pub(super) fn entry_outcomes(
        &mut self,
        switches: impl Iterator<Item = SwitchId>,
        exact: bool,
    ) -> Vec<Sided<Outcome>> {
        let (mut doors, mut seen, mut outcomes) = (Vec::new(), HashSet::default(), Vec::new());
        let mut add = |sketch: &mut Self, switch: SwitchId, place: Place| {
            let values = Sided::from_fn(|side| sketch.value_at(side, switch, place));
            if seen.insert((values.before.outcome, values.after.outcome)) {
                outcomes.push(Sided::from_fn(|side| sketch.outcome(values[side])));
            }
        };
        let (delta, mut last_fan) = (&self.class.plane.delta, FanId::NO_ROUTE);
        for switch in switches {
            let flags = self.sketcher.flags[switch.index()];
            if flags & flag::NO_ENTRY != 0 {
                continue;
            }
            // Most switches just look their route up, and share its fan with their neighbours.
            if flags == flag::OPEN_ENTRY && !delta.is_rewired(switch) {
                self.visit(switch);
                let fan = self.route_fan(Side::After, switch);
                if std::mem::replace(&mut last_fan, fan) == fan && fan.end().is_none() {
                    continue;
                }
            }
            if (!exact || flags & flag::OPEN_ENTRY != 0) && self.has_plain_doors(switch) {
                add(self, switch, Place::Routes);
                continue;
            }
            entry_doors(self.class.plane, switch, &mut doors);
            for (_, doors) in doors.drain(..) {
                add(self, switch, Place::of_entry(doors));
            }
        }
        outcomes
    }

    /// Whether, for this class, the switch's doors only deny, and as they did before the step.
    pub(super) fn has_plain_doors(&mut self, switch: SwitchId) -> bool {
        let (config, door) = (self.views.after.config(switch), Door { switch, index: 0 });
        !self.class.plane.delta.is_refiltered(switch)
            && (config.plain_doors
                || config.doors_steer_alike
                    && (self.glance(Stage::In, door).is_some()
                        || self.label(Side::After, Stage::In, door).others.is_empty()))
    }

    /// The switches with a state that gains something in one of these rows, or `None` if they are
    /// many. An entry that gains has a path to a change on which every state does.
    ///
    /// All their peers get visited, so a class inside this one can't have another way to them
    /// without being noticed.
    fn gainers(&mut self, changes: &Changes, rows: [bool; 4]) -> Option<Vec<SwitchId>> {
        let view = self.views.after;
        let most = (view.network.switch_slots() / 16).max(view.plane.settings.fewest_together);
        let mut found: Vec<SwitchId> = changes.places.iter().map(|&(switch, _)| switch).collect();
        found.dedup();
        let linked = changes
            .places
            .iter()
            .filter(|(_, place)| !matches!(place, Place::Door(DoorPair { linked: false, .. })));
        let mut open: Vec<SwitchId> = linked.map(|&(switch, _)| switch).collect();
        let mut tried = vec![0u64; view.network.switch_slots().div_ceil(64)];
        let mut is_untried = |switch: SwitchId| {
            let (word, bit) = (&mut tried[switch.index() / 64], 1 << (switch.index() % 64));
            std::mem::replace(word, *word | bit) & bit == 0
        };
        open.retain(|&switch| is_untried(switch));
        // Most peers just look their route up, and share its fan with the one before.
        let mut last = (FanId::NO_ROUTE, false);
        while let Some(switch) = open.pop() {
            for &peer in view.config(switch).peers.iter().filter(|&&peer| is_untried(peer)) {
                let is_simple =
                    self.sketcher.flags[peer.index()] & !(flag::NO_ENTRY | flag::OPEN_ENTRY) == 0
                        && !view.plane.delta.is_rewired(peer);
                let gains = if is_simple {
                    self.visit(peer);
                    let fan = self.route_fan(Side::After, peer);
                    if fan != last.0 {
                        last = (fan, self.gains(peer, Place::Routes, rows));
                    }
                    last.1
                } else {
                    self.gains_anywhere(peer, rows)
                };
                if gains {
                    found.push(peer);
                    open.push(peer);
                }
                if found.len() > most {
                    return None;
                }
            }
        }
        Some(found)
    }

    fn gains_anywhere(&mut self, switch: SwitchId, rows: [bool; 4]) -> bool {
        let doors =
            if self.has_plain_doors(switch) { Vec::new() } else { door_pairs(self.views, switch) };
        let mut places = [Place::Routes].into_iter().chain(doors.into_iter().map(Place::Door));
        !is_on_both_sides(self.views, switch) || places.any(|place| self.gains(switch, place, rows))
    }

    fn gains(&mut self, switch: SwitchId, place: Place, rows: [bool; 4]) -> bool {
        let values = Sided::from_fn(|side| self.value_at(side, switch, place));
        if values.before.outcome == values.after.outcome {
            return false;
        }
        let (Sided { before, after }, mut gained) =
            (Sided::from_fn(|side| self.outcome(values[side])), Suspects::default());
        gained.add_gains(self.bdd(), before, after);
        gained.open_rows().into_iter().zip(rows).any(|(gained, open)| gained && open)
    }
}

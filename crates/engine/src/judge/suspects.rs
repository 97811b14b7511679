//! Goes through the parts of an area that the charts don't clear.

use std::ops::ControlFlow::{self, Break, Continue};
use std::rc::Rc;

use hopcheck_model::Action;

use super::{Area, Judge};
use crate::chart::{Outlook, Suspect};
use crate::kinds::Kinds;
use crate::sets::Set;
use crate::sketch::Entries;
use crate::store::{ClassId, LeafId, Plane, Side};
use crate::walk::{Class, Walker};

/// A fault that a chart foresees usually shows in any class. So for this many suspects, as many
/// hosts are tried before the whole family is.
const MOST_PROBED: usize = 4;
/// What it costs, in visits, to hold one address against its chart. Every tunnel end may need that.
const OUTLOOK_VISITS: usize = 64;

/// Such a step leaves no path that is delivered or denied but those that were, so it makes nothing
/// inconsistent.
fn only_takes_ports_down(plane: &Plane) -> bool {
    let (delta, view) = (&plane.delta, plane.view(Side::After));
    !delta.edited
        && delta.routes.is_empty()
        && delta.refiltered.is_empty()
        && delta.regrouped.is_empty()
        && delta.reported.iter().all(|(switch, port)| {
            let action = Action::Ports([port].into_iter().collect());
            !view.network.has_switch(*switch)
                || view.live_ports(*switch, &action, None).next().is_none()
        })
}

impl<'a> Judge<'a> {
    pub(super) fn suspects_in(&mut self, area: &Area) -> ControlFlow<()> {
        if self.walker.sketcher.step.is_empty() && self.plane.delta.routes.is_empty() {
            return Continue(());
        }
        let (mut probes, only_cuts_paths) = (0..MOST_PROBED, only_takes_ports_down(self.plane));
        let suspects = self.walker.charts.suspects(self.plane, area.dest);
        let hosts = suspects.iter().filter(|it| it.dest.is_host()).count();
        self.walker.sketcher.pace.allow(hosts * OUTLOOK_VISITS)?;
        self.walker.sketcher.pace.spend(hosts * OUTLOOK_VISITS);
        for mut suspect in suspects {
            let is_foreseen = !suspect.kinds.is_all() || suspect.named.is_some();
            if only_cuts_paths && suspect.kinds.contains(Kinds::INCONSISTENT) {
                suspect.kinds -= Kinds::INCONSISTENT;
                self.walker.hits.only_fewer_paths += 1;
                self.walker.sketcher.stirred += 1;
            }
            if self.walker.charts.keeps_all_ends {
                self.walker.hits.only_parallel_ports += 1;
                suspect.kinds &= Kinds::LOOP;
            }
            suspect.kinds = self.search.unsettled(suspect.kinds);
            if suspect.kinds.is_empty() {
                continue;
            }
            let first = Area { dest: suspect.dest, ..*area }.first_class(self.plane);
            let Some(first) = suspect.named.map_or(Some(first.clone()), |it| first.meeting(&it))
            else {
                continue;
            };
            if !self.narrow_by_expect(&first, &mut suspect.kinds) {
                continue;
            }
            let mut only_from = None;
            if suspect.dest.is_host() {
                let Some(left) = self.narrow_for_host(&first, suspect.kinds) else { continue };
                (suspect.kinds, only_from) = left;
            }
            let Walker { charts, sketcher, hits, .. } = &mut *self.walker;
            if let Some(entries) = charts.faulty_entries(self.plane, &sketcher.step, &suspect) {
                hits.charted_faulty_entries += 1;
                hits.charted_changed_entries +=
                    u64::from(entries.changed.len() < entries.faulty.len());
                only_from = Some(entries);
            }
            (self.search.kinds, self.search.only_from) = (suspect.kinds, only_from.map(Rc::new));
            self.covered.clear();
            let _ = self.suspect(&first, suspect, is_foreseen && probes.next().is_some());
            (self.search.kinds, self.search.only_from) = (Kinds::all(), None);
            if self.search.is_over() || self.walker.sketcher.pace.has_stopped() {
                return Break(());
            }
        }
        Continue(())
    }

    /// Whether any of the class's own addresses are the shard's. Those of a /0 often aren't.
    pub(super) fn has_headers(&mut self, class: &Class) -> bool {
        self.walker.tidy(&self.plane.settings);
        self.walker.bdd.allow(self.plane.settings.work_limit);
        Class { focus: None, ..class.clone() }.pick(&mut self.walker.bdd, Set::ALL).is_some()
    }

    /// Drops the kinds that have a witness and are expected in the whole prefix, and says whether any
    /// is left.
    fn narrow_by_expect(&mut self, first: &Class, kinds: &mut Kinds) -> bool {
        let (had, sought) = (*kinds, self.sought_kinds(first));
        *kinds = had & sought;
        self.walker.hits.expected_in_a_prefix += u64::from(had != *kinds);
        self.walker.sketcher.stirred += u64::from(had != *kinds);
        !kinds.is_empty()
    }

    /// Those of the kinds that the charts leave room for at one address, and from which entries if they
    /// can tell. `None` if none of them is sought.
    fn narrow_for_host(&mut self, host: &Class, kinds: Kinds) -> Option<(Kinds, Option<Entries>)> {
        let Walker { charts, fans, sketcher, hits, .. } = &mut *self.walker;
        let (room, only_from) = match charts.outlook(host, fans, sketcher) {
            Outlook::Unchanged => return None,
            Outlook::Steady => {
                hits.misfit_steady += 1;
                return None;
            }
            Outlook::Kinds(room) => (room, None),
            Outlook::MixedFrom { switches, is_handed_over, is_narrowed } => {
                hits.veil_off_the_change += u64::from(is_narrowed);
                hits.misfit_handed_over += u64::from(is_handed_over);
                hits.misfit_opens_the_fence += 1;
                let room = Kinds::INCONSISTENT.when(!switches.is_empty());
                (room, Some(Entries { faulty: switches.clone(), changed: switches }))
            }
        };
        hits.misfit_kinds += u64::from(!room.contains(kinds));
        let is_settled = self.search.has_settled(kinds & room);
        sketcher.stirred += u64::from(is_settled);
        (!is_settled).then_some((kinds & room, only_from))
    }

    fn suspect(&mut self, first: &Class<'a>, suspect: Suspect, probes: bool) -> ControlFlow<()> {
        let (plane, dest) = (self.plane, suspect.dest);
        if dest.is_host() || matches!(first.id, ClassId::Leaf(_)) {
            return self.single(first);
        }
        let is_here = self.has_headers(first);
        if suspect.is_bare {
            return if is_here { self.single(first) } else { Continue(()) };
        }
        if is_here && (probes || !plane.delta.refiltered.is_empty()) {
            self.probe_glaring(first)?;
        }
        // A narrowed scope may be a small part of the prefix, and a host outside it shows nothing.
        let ranges = plane.scope.within(dest.range()).filter(|_| probes);
        let cells = ranges.flat_map(|it| plane.routes.leaves().between(it.first, it.last));
        let is_own = |leaf: &LeafId| {
            let own = plane.routes.leaves().get(*leaf).dest;
            own.is_host() && self.walker.charts.is_one_region(own, dest)
        };
        let firsts = cells.filter_map(|cell| cell.leaves().next());
        let hosts: Vec<LeafId> = firsts.filter(is_own).take(MOST_PROBED).collect();
        for leaf in hosts {
            self.probe_glaring(&first.inside(ClassId::Leaf(leaf)))?;
        }
        if plane.routes.is_full_table(&plane.settings) {
            return self.by_rows(first);
        }
        self.family(first)?;
        for leaf in self.walker.sketcher.step.changed_leaves_in(plane, dest) {
            let is_covered =
                self.covered.get(&leaf.block).is_some_and(|mask| mask >> leaf.slot & 1 == 1);
            let own = plane.routes.leaves().get(leaf).dest;
            if !is_covered && self.walker.charts.is_one_region(own, dest) {
                self.walker.hits.changed_leaf += 1;
                self.single(&first.inside(ClassId::Leaf(leaf)))?;
            }
        }
        Continue(())
    }
}

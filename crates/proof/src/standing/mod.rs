//! Where the causes of standing faults can lie.

mod denies;
mod entries;
mod markers;
mod rewriting;
mod tunnels;

use std::collections::BTreeMap;

use hopcheck_core::{Cause, Causes, Exits, Inquiry, Place};
use hopcheck_model::{End, Fields, Kind, Rewrite, Scope, SwitchId};
use hopcheck_tables::{Cube, Dest, Does, LayerId, Side, Tables};

use crate::Proof;
use crate::flows::FilterId;
use crate::marks::{Flaws, Mark, Owner};
use crate::routes::{Ends, is_exit};
use crate::suspects::filters_unlinked_ports;
use markers::Marker;

/// How many rewrites a header inside the fence is followed through, to see that it stays there.
const MOST_MOVES: usize = 2;

impl Exits for Proof {
    fn of(&self, tables: &Tables, cube: &Cube, chain: &[LayerId]) -> Vec<SwitchId> {
        let ends = |layer| {
            self.routes.ends.of(tables, layer).filter(move |&it| self.may_exit(tables, layer, it))
        };
        let mut switches: Vec<SwitchId> = chain.iter().copied().flat_map(ends).collect();
        // A filter that only marks leaves the delivery to another rule for the same destination.
        let (mut markers, mut has_one) = (Vec::new(), !switches.is_empty());
        self.filter_ends_on(cube, |end, _, &delivers| match delivers {
            true if Marker::of(tables, end).is_some() => markers.push(end.0),
            _ => switches.extend(delivers.then_some(end.0)),
        });
        if let Some(dest) = cube.dest().filter(|_| !has_one && !markers.is_empty()) {
            let note =
                |end, _: &Cube, &own: &bool| has_one |= own && Marker::of(tables, end).is_none();
            self.filter_ends_on(&dest.into(), note);
        }
        switches.extend(markers.into_iter().filter(|_| has_one));
        // The routes' own exits stay first, since they are the likeliest to deliver.
        let mut seen = foldhash::HashSet::default();
        switches.retain(|&it| seen.insert(it));
        switches
    }

    fn has_own(&self, tables: &Tables, layer: LayerId) -> bool {
        Ends::has_any(tables, layer)
    }
}

/// Answers inquiries, and keeps the causes that they find.
pub trait Inquirer {
    /// As [`Core::audit`](hopcheck_core::Core::audit).
    fn ask_with(&mut self, inquiry: Inquiry, others: &[SwitchId]);

    fn ask(&mut self, inquiry: Inquiry) {
        self.ask_with(inquiry, &[]);
    }

    /// As [`Core::may_add`](hopcheck_core::Core::may_add).
    fn may_add(&mut self, inquiry: Inquiry) -> bool;

    /// As [`DenialSweeps::deniers`](hopcheck_core::DenialSweeps::deniers), trusting zones.
    fn deniers(&self, cube: &Cube) -> Option<Vec<SwitchId>>;

    /// Counts some work on narrowing an inquiry, and says whether there is room for it.
    fn can_afford(&mut self, work: usize) -> bool;

    fn known(&mut self) -> &mut Causes;

    fn seeks(&self, kind: Kind) -> bool;
}

impl Proof {
    /// Whether one of a layer's ends may deliver.
    fn may_exit(&self, tables: &Tables, layer: LayerId, id: SwitchId) -> bool {
        let own = tables.route(Side::After, layer, id);
        self.routes.steers.has_any_at(id) || own.is_none_or(|it| is_exit(tables.switch(id), it))
    }

    /// Makes inquiries that together are for every cause that stands in a scope. No step may be open.
    pub fn audit(&self, tables: &Tables, scope: &Scope, inquirer: &mut dyn Inquirer) {
        let markers =
            self.loud_marks(tables, |_, it| it.only_marks()).filter_map(|(owner, _, mark)| {
                match owner {
                    Owner::Flow(id, slot)
                        if mark.flaws.contains(Flaws::AT_ENTRIES | Flaws::REWRITE) =>
                    {
                        Marker::of(tables, (id, slot))
                    }
                    _ => None,
                }
            });
        let mut markers = Vec::from_iter(markers);
        markers.sort_unstable_by_key(|it| it.filter);
        let markers = &markers;
        let mut audit = Audit { proof: self, tables, scope, inquirer, markers, asked: Vec::new() };
        // Loops and losses come first, since they matter most and cost least.
        let marks = audit.marks(|_, _| true);
        for alike in marks.chunk_by(|a, b| a.0 == b.0) {
            audit.of_loops(alike);
            alike.iter().for_each(|(cube, mark)| audit.of_mark(cube, mark, Kind::BlackHole));
        }
        audit.of_missing_routes();
        audit.of_only_ports();
        if audit.inquirer.seeks(Kind::Inconsistent) {
            marks.iter().for_each(|(cube, mark)| audit.of_mark(cube, mark, Kind::Inconsistent));
            audit.of_filters_that_deny();
        }
        let asked = std::mem::take(&mut audit.asked);
        markers.iter().for_each(|marker| audit.of_marker(marker, &asked));
        audit.of_tunnels();
    }
}

struct Audit<'a> {
    proof: &'a Proof,
    tables: &'a Tables,
    scope: &'a Scope,
    inquirer: &'a mut dyn Inquirer,
    markers: &'a [Marker],
    /// The inquiries so far that marked packets may bear on.
    asked: Vec<Inquiry>,
}

fn at(switch: SwitchId, cube: Cube, kind: Kind) -> Inquiry {
    Inquiry { place: Place::At(switch), ..Inquiry::whole(cube, kind) }
}

fn about(&Mark { switch, flaws, length }: &Mark, cube: Cube, kind: Kind) -> Inquiry {
    let place = match () {
        () if flaws.contains(Flaws::REWRITE) => Place::Rewritten(switch),
        () if flaws.contains(Flaws::UNBOUNDED | Flaws::LOSS) => Place::From(switch),
        () => Place::At(switch),
    };
    // An ACL that is unlike its zone has inquiries of its own, so a route's needn't allow for it.
    Inquiry { place, length, trusts_zones: length.is_some(), ..Inquiry::whole(cube, kind) }
}

impl<'a> Audit<'a> {
    /// Its parts in each VRF and family of the scope.
    fn parts(&self, cube: Cube) -> impl Iterator<Item = Cube> + use<'a> {
        let (scope, dests) = (self.scope, cube.dests(self.tables.layers.vrf_slots()));
        let own = dests.filter(|it| scope.touches(it.vrf, it.prefix));
        own.filter_map(move |dest| cube.and(&dest.into()))
    }

    fn ask(&mut self, inquiry: Inquiry) {
        self.asked.extend((!self.markers.is_empty()).then_some(inquiry));
        self.inquirer.ask(inquiry);
    }

    fn is_marker(&self, filter: FilterId) -> bool {
        self.markers.binary_search_by_key(&filter, |it| it.filter).is_ok()
    }

    /// Whether a filter may deliver some of a cube's headers, before or after they are marked.
    fn is_steered_out(&self, cube: &Cube) -> bool {
        let (mut delivers, dest) = (false, cube.dest().expect("it has one VRF and one family"));
        let cube = if self.markers.is_empty() { *cube } else { dest.into() };
        let note = |end, _: &Cube, &own: &bool| delivers |= own && !self.is_marker(end);
        self.proof.filter_ends_on(&cube, note);
        delivers
    }

    /// Those that may count, in address order and each before those inside it. Those of rewrites come last.
    fn marks(&self, keep: impl Fn(Owner, &Mark) -> bool) -> Vec<(Cube, Mark)> {
        let (marks, mut all) = (&self.proof.marks, Vec::new());
        let loud =
            self.proof.loud_marks(self.tables, |group, it| self.sole_outer(group, it).is_none());
        for (owner, cube, mark) in loud.chain(marks.quiet.iter().copied()) {
            if !keep(owner, &mark)
                || matches!(owner, Owner::Flow(id, slot) if self.is_marker((id, slot)))
            {
                continue;
            }
            let mut mark = self.completed(mark);
            if mark.flaws.contains(Flaws::REWRITE) && !self.leaks(owner, &cube, MOST_MOVES) {
                mark.flaws -= Flaws::LEAK;
            }
            let counts = |it: &Cube| !mark.flaws.contains(Flaws::QUIET) || self.is_steered_out(it);
            all.extend(self.parts(cube).filter(counts).map(|it| (it, mark)));
        }
        all.sort_by_cached_key(|(cube, mark)| {
            let rewrites = mark.flaws.contains(Flaws::REWRITE);
            (
                rewrites,
                cube.dest(),
                !cube.is_prefix(),
                *cube,
                mark.switch,
                mark.flaws.bits(),
                mark.length,
            )
        });
        all.dedup();
        all
    }

    /// No zone or exit has the `out` filters of a port that leads nowhere.
    fn completed(&self, mut mark: Mark) -> Mark {
        let is_filtered = || filters_unlinked_ports(self.tables.switch(mark.switch));
        mark.flaws |= Flaws::UNEVEN.when(mark.flaws.contains(Flaws::UNLINKED) && is_filtered());
        mark
    }

    fn has_only_dead_ports(&self, id: SwitchId, dest: Dest) -> bool {
        let (tables, chain) =
            (self.tables, self.tables.layers.chain(self.tables.layers.over(dest)));
        let is_dead = |(_, action)| {
            tables.switch(id).actions.get(action).does == Does::Forward
                && tables.live_ports(Side::After, id, action).is_empty()
        };
        !self.proof.routes.steers.has_any_at(id)
            && tables.longest(Side::After, &chain, id).is_some_and(is_dead)
    }

    /// The marks have one cube. Those that are alike but for their switches are asked about together.
    fn of_loops(&mut self, marks: &[(Cube, Mark)]) {
        let mut by_length = BTreeMap::<_, Vec<SwitchId>>::new();
        for (cube, mark) in marks.iter().filter(|it| it.1.flaws.contains(Flaws::UPHILL)) {
            match mark.flaws.intersects(Flaws::REWRITE | Flaws::UNBOUNDED | Flaws::AT_ENTRIES) {
                true => self.of_mark(cube, mark, Kind::Loop),
                false => by_length.entry(mark.length).or_default().push(mark.switch),
            }
        }
        for (length, mut switches) in by_length {
            switches.dedup();
            let inquiry = |&switch| Inquiry { length, ..at(switch, marks[0].0, Kind::Loop) };
            if !self.markers.is_empty() {
                self.asked.extend(switches.iter().map(inquiry));
            }
            self.inquirer.ask_with(inquiry(&switches[0]), &switches[1..]);
        }
    }

    fn of_mark(&mut self, cube: &Cube, mark @ &Mark { switch, flaws, length }: &Mark, kind: Kind) {
        if !flaws.kinds().has(kind) {
            return;
        }
        let dest = cube.dest().expect("it has one VRF and one family");
        // A dead switch has such a mark for each of its routes.
        let stuck = Cause::Loss(switch, End::NoLivePort, None);
        if flaws == Flaws::STUCK
            && length == Some(dest.prefix.length())
            && self.has_only_dead_ports(switch, dest)
            && self.inquirer.known().passes_over(&stuck, (dest, Some(switch)))
        {
            return;
        }
        let inquiry = about(mark, *cube, kind);
        let is_inside = kind != Kind::Inconsistent
            || flaws.contains(Flaws::LEAK)
            || self.may_leak(cube, MOST_MOVES);
        match flaws.contains(Flaws::AT_ENTRIES) {
            true => self.inquirer.ask(Inquiry { is_inside, ..inquiry }),
            false => self.ask(Inquiry { is_inside, ..inquiry }),
        }
    }

    /// Whether some header of a cube that is inside the fence may be delivered, after at most this many
    /// rewrites or else after any more.
    fn may_leak(&self, cube: &Cube, rewrites: usize) -> bool {
        let mut leaks = false;
        if self.proof.acls.fence.overlaps(cube) {
            self.proof.loud_marks_on(self.tables, cube, |owner, own, mark| {
                let met = own.and(cube).expect("they overlap");
                leaks =
                    leaks || mark.flaws.contains(Flaws::LEAK) && self.leaks(owner, &met, rewrites);
            });
        }
        leaks
    }

    /// Likewise by way of one mark of a leak.
    fn leaks(&self, owner: Owner, cube: &Cube, rewrites: usize) -> bool {
        let (tables, steers) = (self.tables, &self.proof.routes.steers);
        let rule = match owner {
            Owner::Flow(id, slot) if self.is_marker((id, slot)) => return false,
            Owner::Flow(id, slot) => Some((id, tables.switch(id).filters.entry(slot).action)),
            Owner::Member(layer, id) if !steers.has_any_at(id) => {
                tables.route(Side::After, layer, id).map(|action| (id, action))
            }
            _ => None,
        };
        let rule = rule.map(|(id, action)| (&tables.switch(id).actions, action));
        let rule = rule.filter(|(actions, action)| actions.get(*action).does == Does::Rewrite);
        // One that only moves a packet leaves it inside the fence.
        let moved = rule.and_then(|(actions, action)| {
            let Rewrite { decap, set, encap, then } = &**actions.rewrite(action);
            let is_moved = Fields { vrf: None, dst: None, ..*set } == Fields::default();
            (is_moved && !decap && encap.is_empty() && then.is_none()).then_some(set)
        });
        self.proof.acls.fence.overlaps(cube)
            && moved.zip(rewrites.checked_sub(1)).is_none_or(|(set, left)| {
                let mut parts = cube.families().filter_map(|family| cube.in_family(family));
                parts.any(|it| self.may_leak(&it.with_set(set), left))
            })
    }
}

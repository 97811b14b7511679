//! Where the causes of standing faults can lie.

use hopcheck_core::{Cause, Causes, Denier, Exits, Inquiry, KINDS, Place};
use hopcheck_model::{End, Kind, Scope, Stage, SwitchId};
use hopcheck_tables::{Cube, Does, LayerId, Probe, Shelf, Side, Tables, User};

use crate::Proof;
use crate::marks::{Flaws, Mark};
use crate::routes::Ends;

impl Exits for Proof {
    fn of(&self, tables: &Tables, cube: &Cube, chain: &[LayerId]) -> Vec<SwitchId> {
        let ends = chain.iter().flat_map(|&layer| self.routes.ends.of(tables, layer));
        let mut switches: Vec<SwitchId> = ends.collect();
        self.flows.ends.overlapping(cube, |end, _, &own| switches.extend(own.then_some(end.0)));
        let rewrites = &self.marks.rewrites;
        rewrites
            .filters
            .overlapping(cube, |id, _, _| switches.extend(rewrites.group(id).switches()));
        switches
    }

    fn has_own(&self, tables: &Tables, layer: LayerId) -> bool {
        Ends::has_any(tables, layer)
    }
}

/// Answers an inquiry, and returns all the causes that are known then.
pub trait Inquirer {
    fn ask(&mut self, inquiry: Inquiry);

    fn known(&self) -> &Causes;
}

impl Proof {
    /// Makes inquiries that together are for every cause that stands in a scope. No step may be open.
    pub fn audit(&self, tables: &Tables, scope: &Scope, inquirer: &mut dyn Inquirer) {
        let mut audit = Audit { proof: self, tables, scope, inquirer };
        let marks = audit.marks();
        marks.iter().for_each(|(cube, mark)| audit.of_mark(cube, mark));
        audit.of_filters_that_deny(&marks);
        audit.of_missing_routes();
        audit.of_only_ports();
    }
}

struct Audit<'a> {
    proof: &'a Proof,
    tables: &'a Tables,
    scope: &'a Scope,
    inquirer: &'a mut dyn Inquirer,
}

fn at(switch: SwitchId, cube: Cube, kind: Kind) -> Inquiry {
    Inquiry { place: Place::At(switch), ..Inquiry::whole(cube, kind) }
}

impl<'a> Audit<'a> {
    /// Its parts in each VRF and family of the scope.
    fn parts(&self, cube: Cube) -> impl Iterator<Item = Cube> + use<'a> {
        let (scope, dests) = (self.scope, cube.dests(self.tables.layers.vrf_slots()));
        let own = dests.filter(|it| scope.touches(it.vrf, it.prefix));
        own.filter_map(move |dest| cube.and(&dest.into()))
    }

    /// Those that may count, in address order and each before those inside it.
    fn marks(&self) -> Vec<(Cube, Mark)> {
        let (marks, is_steered_out) =
            (&self.proof.marks, |it: &Cube| self.proof.is_steered_out(it));
        let all = marks.loud.iter().chain(marks.quiet.iter()).map(|it| (it.1, it.2));
        let rewriting = marks.rewrites.groups().flat_map(|group| {
            let (flaws, length) = (Flaws::ANYTHING | Flaws::REWRITE, group.length);
            group.switches().map(move |switch| (group.source, Mark { switch, flaws, length }))
        });
        let parts = all
            .chain(rewriting)
            .flat_map(|(cube, mark)| self.parts(cube).map(move |it| (it, mark)));
        let mut all = Vec::from_iter(
            parts.filter(|(cube, mark)| !mark.flaws.contains(Flaws::QUIET) || is_steered_out(cube)),
        );
        all.sort_by_cached_key(|(cube, mark)| {
            (cube.dest(), !cube.is_prefix(), *cube, mark.switch, mark.flaws.bits(), mark.length)
        });
        all.dedup();
        all
    }

    fn of_mark(&mut self, cube: &Cube, &Mark { switch, flaws, length }: &Mark) {
        let place = match () {
            () if flaws.contains(Flaws::REWRITE) => Place::Rewritten(switch),
            () if flaws.contains(Flaws::UNBOUNDED | Flaws::LOSS) => Place::From(switch),
            () => Place::At(switch),
        };
        for kind in KINDS.into_iter().filter(|&kind| flaws.kinds().has(kind)) {
            let inquiry = Inquiry { place, length, ..Inquiry::whole(*cube, kind) };
            match kind {
                Kind::Inconsistent => self.inquirer.ask(Inquiry {
                    is_inside: flaws.contains(Flaws::LEAK) || self.may_leak(cube),
                    ..inquiry
                }),
                _ => self.inquirer.ask(inquiry),
            }
        }
    }

    fn may_leak(&self, cube: &Cube) -> bool {
        let mut leaks = false;
        if self.proof.acls.fence.overlaps(cube) {
            let note = |_, _: &Cube, mark: &Mark| leaks |= mark.flaws.contains(Flaws::LEAK);
            self.proof.marks.loud.overlapping(cube, note);
            self.proof.marks.rewrites.overlapping(cube, |_| leaks = true);
        }
        leaks
    }

    /// A filter that denies may lie on any path of an entry that comes to an uneven mark, or to a leak.
    fn of_filters_that_deny(&mut self, marks: &[(Cube, Mark)]) {
        for (flaw, is_inside) in [(Flaws::UNEVEN, false), (Flaws::LEAK, true)] {
            let shelves = &[Shelf::Deny, Shelf::Fenced][..1 + usize::from(is_inside)];
            let fence = &self.proof.acls.fence;
            let own = marks.iter().filter(|it| it.1.flaws.contains(flaw)).map(|it| it.0);
            let cubes = outermost(own.filter(|it| !is_inside || fence.overlaps(it)));
            if cubes.is_empty() {
                continue;
            }
            let on_links = Vec::from_iter(
                self.tables.switch_ids().filter(|&it| self.denies(it, shelves, None, false)),
            );
            for cube in cubes {
                let probe = Probe::from(cube);
                let mut switches = self.exits_within(&cube);
                switches.retain(|&it| self.denies(it, shelves, Some(&probe), true));
                switches.extend(on_links.iter().filter(|&&it| {
                    !self.has_listed_denies(it) && self.denies(it, shelves, Some(&probe), false)
                }));
                switches.sort_unstable();
                switches.dedup();
                for switch in switches {
                    let whole = at(switch, cube, Kind::Inconsistent);
                    self.inquirer.ask(Inquiry { is_outside: !is_inside, is_inside, ..whole });
                }
            }
        }
    }

    fn has_listed_denies(&self, switch: SwitchId) -> bool {
        let listed = |denier| self.inquirer.known().has(&Cause::Deny(switch, denier));
        listed(Denier::InFilter) && listed(Denier::OutFilter)
    }

    /// Whether a switch has denies on the way for some of a cube, or any at all: on its edge ports, or else
    /// on its others.
    fn denies(&self, id: SwitchId, shelves: &[Shelf], cube: Option<&Probe>, edges: bool) -> bool {
        let switch = self.tables.switch(id);
        let (filters, wiring) = (&switch.filters, switch.wiring(Side::After));
        let arrivals = filters.lists(Stage::In).filter(|it| !edges && it.binds_any(&wiring.links));
        let departures = filters.lists(Stage::Out).filter(|it| match edges {
            true => it.binds_any(&wiring.edges),
            false => it.ports.as_ref().is_none_or(|ports| !ports.is_within(&wiring.edges)),
        });
        arrivals.chain(departures).any(|list| {
            shelves.iter().filter(|&&shelf| list.has(shelf)).any(|&shelf| {
                let mut is_met = cube.is_none();
                cube.into_iter()
                    .for_each(|it| filters.overlapping((list, shelf), it, |_, _| is_met = true));
                is_met
            })
        })
    }

    /// The switches that may deliver some of a cube.
    fn exits_within(&self, cube: &Cube) -> Vec<SwitchId> {
        let (tables, dest) = (self.tables, cube.dest().expect("it has one VRF and one family"));
        let over = tables.layers.over(dest);
        let most = tables.switch_ids().len();
        if tables.layers.count_inside(dest, over, most) == most {
            return tables.switch_ids().collect();
        }
        let inner = tables.layers.inside(dest).map(|it| it.1);
        self.proof.of(tables, cube, &Vec::from_iter(tables.layers.outward(over).chain(inner)))
    }

    /// An entry's own switch may have no route for a wanted header. That has no mark.
    fn of_missing_routes(&mut self) {
        let (tables, mut switches) = (self.tables, Vec::from_iter(self.tables.switch_ids()));
        switches.retain(|&it| tables.switch(it).wiring(Side::After).has_entries());
        for cube in self.parts(Cube::ALL) {
            let root = tables.layers.over(cube.dest().expect("it has one VRF and one family"));
            let lacking = self.lacking(&switches, root);
            if lacking.is_empty() {
                continue;
            }
            let mut steered = Vec::new();
            self.proof.flows.ends.overlapping(&cube, |_, own, &delivers| {
                steered.extend(own.and(&cube).filter(|_| delivers));
            });
            let rewriting = &self.proof.marks.rewrites.filters;
            rewriting.overlapping(&cube, |_, own, _| steered.extend(own.and(&cube)));
            steered.sort_unstable();
            steered.dedup();
            for part in steered {
                let over = tables.layers.over(part.dest().expect("it lies in the root"));
                let chain = tables.layers.chain(over);
                let lacking =
                    chain.iter().fold(lacking.clone(), |rest, &it| self.lacking(&rest, it));
                lacking.into_iter().for_each(|it| self.inquirer.ask(at(it, part, Kind::BlackHole)));
            }
            self.of_routes_missing_in(root, &lacking);
            switches.retain(|&it| !self.inquirer.known().has(&Cause::Loss(it, End::NoRoute, None)));
        }
    }

    /// Those of the switches that have no route in a layer, and aren't yet known to lack one.
    fn lacking(&self, switches: &[SwitchId], layer: LayerId) -> Vec<SwitchId> {
        let lacks = |&it: &SwitchId| {
            self.tables.route(Side::After, layer, it).is_none()
                && !self.inquirer.known().has(&Cause::Loss(it, End::NoRoute, None))
        };
        switches.iter().copied().filter(lacks).collect()
    }

    /// The switches have no route for the layer, or any around it.
    fn of_routes_missing_in(&mut self, layer: LayerId, lacking: &[SwitchId]) {
        let (tables, dest) = (self.tables, self.tables.layers[layer].dest);
        let delivers = |switch| {
            let own = tables.layers[layer].get(switch).and_then(|it| it.route());
            !own.is_some_and(|it| tables.switch(switch).actions.get(it).does == Does::Discard)
                || self.proof.routes.steers.has_any_at(switch)
        };
        if self.proof.routes.ends.of(tables, layer).any(delivers) {
            for &switch in lacking {
                self.inquirer.ask(at(switch, dest.into(), Kind::BlackHole));
            }
            return;
        }
        let mut lacking = lacking.to_vec();
        let _ = tables.layers.visit_inside(dest, |inner| {
            let own = &tables.layers[inner];
            if (own.inner > 0 || Ends::has_any(tables, inner))
                && self.scope.touches(own.dest.vrf, own.dest.prefix)
            {
                let rest = self.lacking(&lacking, inner);
                if !rest.is_empty() {
                    self.of_routes_missing_in(inner, &rest);
                    let known = self.inquirer.known();
                    lacking.retain(|&it| !known.has(&Cause::Loss(it, End::NoRoute, None)));
                }
            }
            if lacking.is_empty() { Err(()) } else { Ok(false) }
        });
    }

    /// Without U-turns, a packet is lost that enters by the only port that it could leave by. That has no
    /// mark either.
    fn of_only_ports(&mut self) {
        let tables = self.tables;
        for id in tables.switch_ids() {
            let (switch, wiring) = (tables.switch(id), tables.switch(id).wiring(Side::After));
            let strands = |action: &_| {
                let live = tables.live_ports(Side::After, id, *action);
                live.len() == 1 && live.meets(&wiring.edges)
            };
            let actions = switch.actions.iter().take_while(|_| !wiring.u_turns).map(|it| it.0);
            for user in actions.filter(strands).flat_map(|it| tables.unsorted_users(id, it)) {
                if self.inquirer.known().has(&Cause::Loss(id, End::NoLivePort, None)) {
                    break;
                }
                let cube = match user {
                    User::Route(layer) => tables.layers[layer].dest.into(),
                    User::Filter(slot) => switch.filters.cube(slot),
                };
                self.parts(cube).for_each(|it| self.inquirer.ask(at(id, it, Kind::BlackHole)));
            }
        }
    }
}

/// Leaves out the cubes that lie in a whole prefix before them, or come twice. They are in address order.
fn outermost(cubes: impl Iterator<Item = Cube>) -> Vec<Cube> {
    let (mut kept, mut around) = (Vec::<Cube>::new(), None::<Cube>);
    for cube in cubes {
        if !around.iter().chain(kept.last()).any(|it| it.covers(&cube)) {
            around = if cube.is_prefix() { Some(cube) } else { around };
            kept.push(cube);
        }
    }
    kept
}

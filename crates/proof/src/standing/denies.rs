//! The filters that deny what other paths deliver. They needn't have marks themselves.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_core::{Exits, Inquiry, Place};
use hopcheck_model::{Kind, Stage, SwitchId};
use hopcheck_tables::{ActionId, Cube, LayerId, Probe, Shelf, Side};

use super::Audit;
use crate::marks::{Flaws, Mark, Owner};

/// What it costs to hold a switch's denies against a cube.
const WORK_PER_ACL: usize = 8;

impl Audit<'_> {
    pub(super) fn of_filters_that_deny(&mut self) {
        self.of_zones();
        // Every deny that a closed flow's packets can meet has a mark of its own. A route that denies
        // ends a path as a loss would, and leaves all colours as they are.
        let marks = self.marks(|owner, mark| match owner {
            Owner::Crossing(_) | Owner::Acl(..) => false,
            Owner::Member(..) => mark.flaws != Flaws::UNEVEN | Flaws::QUIET,
            Owner::Ends(layer) => !self.only_denies(layer, mark.switch),
            _ => true,
        });
        self.of_any_on_the_way(&marks, Flaws::UNEVEN);
        self.of_any_on_the_way(&marks, Flaws::LEAK);
    }

    fn only_denies(&self, layer: LayerId, id: SwitchId) -> bool {
        let route = self.tables.longest(Side::After, &self.tables.layers.chain(layer), id);
        route.is_some_and(|it| it.1 == ActionId::DENY) && !self.proof.routes.steers.has_any_at(id)
    }

    /// All of an entry's paths pass the same zones. So where an ACL is unlike its zone, that can make a
    /// cause only of the zone's others, or of the exits that it was taken to be like.
    fn of_zones(&mut self) {
        let mut all = BTreeMap::<Cube, BTreeSet<_>>::new();
        for &(owner, cube, _) in self.proof.marks.loud.iter() {
            if let Owner::Acl(switch, stage) = owner {
                all.entry(cube).or_default().extend(self.proof.acls.zones.at((switch, stage)));
            }
        }
        for (whole, zones) in all {
            let mut mates =
                Vec::from_iter(zones.into_iter().flat_map(|it| self.proof.acls.zones.switches(it)));
            mates.sort_unstable();
            mates.dedup();
            for cube in self.parts(whole) {
                let (mut switches, probe) = (self.exits_within(&cube), Probe::from(cube));
                switches.truncate(if switches.len() > 1 { usize::MAX } else { 0 });
                switches.extend(&mates);
                switches.retain(|&it| {
                    [false, true]
                        .into_iter()
                        .any(|edges| self.denies(it, &[Shelf::Deny], Some(&probe), edges))
                });
                self.ask_of_denies(
                    switches,
                    Inquiry { is_inside: false, ..Inquiry::whole(cube, Kind::Inconsistent) },
                );
            }
        }
    }

    /// A filter that denies may lie on any path of an entry that comes to such a mark.
    fn of_any_on_the_way(&mut self, marks: &[(Cube, Mark)], flaw: Flaws) {
        let is_inside = flaw == Flaws::LEAK;
        let shelves = &[Shelf::Deny, Shelf::Fenced][..1 + usize::from(is_inside)];
        let counts = |(cube, mark): &&(Cube, Mark)| {
            mark.flaws.contains(flaw)
                && !mark.flaws.contains(Flaws::AT_ENTRIES | Flaws::REWRITE)
                && (!is_inside || self.proof.acls.fence.overlaps(cube))
        };
        let mut cubes = Vec::from_iter(marks.iter().filter(counts).map(|it| it.0));
        cubes.dedup();
        let switches = self.tables.switch_ids().take_while(|_| !cubes.is_empty());
        let on_links = Vec::from_iter(switches.filter(|&it| self.denies(it, shelves, None, false)));
        for cube in cubes {
            let whole = Inquiry { trusts_zones: true, ..Inquiry::whole(cube, Kind::Inconsistent) };
            let inquiry = Inquiry { is_outside: !is_inside, is_inside, ..whole };
            // A marked packet may meet a deny that no plain one does.
            let is_plain = !is_inside && self.markers.is_empty();
            if let Some(switches) = is_plain.then(|| self.inquirer.deniers(&cube)).flatten() {
                self.ask_of_denies(switches, inquiry);
                continue;
            }
            if !self.inquirer.can_afford(on_links.len() * WORK_PER_ACL) {
                // Its packets may have been marked on the way.
                let all = cube.dest().expect("it has one VRF and one family").into();
                self.inquirer.ask(Inquiry::whole(all, Kind::Inconsistent));
                continue;
            }
            let (mut switches, probe) = (self.exits_within(&cube), Probe::from(cube));
            switches.retain(|&it| self.denies(it, shelves, Some(&probe), true));
            switches.extend(
                on_links.iter().filter(|&&it| self.denies(it, shelves, Some(&probe), false)),
            );
            self.ask_of_denies(switches, inquiry);
        }
    }

    fn ask_of_denies(&mut self, mut switches: Vec<SwitchId>, inquiry: Inquiry) {
        switches.sort_unstable();
        switches.dedup();
        switches.into_iter().for_each(|it| self.ask(Inquiry { place: Place::At(it), ..inquiry }));
    }

    /// Whether a switch has denies on the way for some of a cube, or any at all: on its edge ports, or else
    /// on its others.
    pub(super) fn denies(
        &self,
        id: SwitchId,
        shelves: &[Shelf],
        cube: Option<&Probe>,
        edges: bool,
    ) -> bool {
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
}

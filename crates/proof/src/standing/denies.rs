//! The filters that deny what other paths deliver. They needn't have marks themselves.

use hopcheck_core::{Exits, Inquiry, Place};
use hopcheck_model::{Kind, Stage, SwitchId};
use hopcheck_tables::{Cube, Probe, Shelf, Side};

use super::Audit;
use crate::marks::{Flaws, Mark};

impl Audit<'_> {
    /// A filter that denies may lie on any path of an entry that comes to an uneven mark, or to a leak.
    pub(super) fn of_filters_that_deny(&mut self, marks: &[(Cube, Mark)]) {
        for (flaw, is_inside) in [(Flaws::UNEVEN, false), (Flaws::LEAK, true)] {
            let shelves = &[Shelf::Deny, Shelf::Fenced][..1 + usize::from(is_inside)];
            let fence = &self.proof.acls.fence;
            let counts = |(cube, mark): &&(Cube, Mark)| {
                mark.flaws.contains(flaw)
                    && !mark.flaws.contains(Flaws::AT_ENTRIES | Flaws::REWRITE)
                    && (!is_inside || fence.overlaps(cube))
            };
            let own = Vec::from_iter(marks.iter().filter(counts));
            let switches = self.tables.switch_ids().take_while(|_| !own.is_empty());
            let on_links =
                Vec::from_iter(switches.filter(|&it| self.denies(it, shelves, None, false)));
            for alike in own.chunk_by(|a, b| a.0 == b.0) {
                let (cube, probe) = (alike[0].0, Probe::from(alike[0].0));
                let mut switches = self.exits_within(&cube);
                switches.retain(|&it| self.denies(it, shelves, Some(&probe), true));
                let others = on_links.iter().copied();
                switches.extend(others.filter(|&it| self.denies(it, shelves, Some(&probe), false)));
                switches.sort_unstable();
                switches.dedup();
                // Where colours were given up, the mark's switch means nothing.
                let has_place = |it: &&(Cube, Mark)| it.1.flaws != Flaws::UNEVEN | Flaws::UNBOUNDED;
                let inquiry = |place| Inquiry {
                    place,
                    is_outside: !is_inside,
                    is_inside,
                    ..Inquiry::whole(cube, Kind::Inconsistent)
                };
                let each = switches.iter().map(|&it| inquiry(Place::At(it)));
                if switches.len() > alike.len() && alike.iter().all(has_place) {
                    self.note_for_markers(each);
                    let sites = alike.iter().map(|it| Place::Beside(it.1.switch));
                    sites.for_each(|it| self.inquirer.ask(inquiry(it)));
                } else {
                    each.for_each(|it| self.ask(it));
                }
            }
        }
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
}

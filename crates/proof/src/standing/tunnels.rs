//! Spares an audit the tunnels whose outer headers meet no cause.
//!
//! An overlay has a rule for each pair of a host and a rack. If no link leads to such a rule, and its one far
//! end has one live way out for the packet, it can only fail where its outer header does. That is looked
//! into once for each far end.

use foldhash::HashMap;
use hopcheck_core::{Inquiry, KINDS, Kinds, Seeks};
use hopcheck_model::{Header, Kind, SwitchId};
use hopcheck_tables::{ActionId, Cube, Dest, Shelf, Side};

use super::entries::no_route;
use super::rewriting::marks_of;
use super::{Audit, about, at};
use crate::marks::{Flaws, Mark};
use crate::rewrites::{Aim, Batch, Group, end_of};

impl Audit<'_> {
    /// The outer header, if the batch's packets have no causes but those of that.
    pub(super) fn sole_outer<'b>(&self, group: &Group, batch: &'b Batch) -> Option<&'b Header> {
        let (tables, outer) =
            (self.tables, batch.rewrite.encap.first().filter(|_| batch.is_apart)?);
        let &[end] = &self.proof.marks.rewrites.landing(outer).switches[..] else { return None };
        let chain = tables.layers.chain(tables.layers.over(group.source.dest()?));
        let (_, exit) = tables.longest(Side::After, &chain, end)?;
        let live = tables.live_ports(Side::After, end, exit);
        let has_one_way_out = exit == ActionId::DELIVER
            || live.len() == 1 && live.is_within(&tables.switch(end).wiring(Side::After).edges);
        let has_a_marker =
            |switch| self.markers.binary_search_by_key(&switch, |it| it.filter.0).is_ok();
        (has_one_way_out && !batch.rules.iter().any(|it| has_a_marker(it.switch))).then_some(outer)
    }

    pub(super) fn of_tunnels(&mut self) {
        let switches =
            self.tables.switch_ids().take_while(|_| self.proof.marks.rewrites.has_had_tunnels);
        let filtering = Vec::from_iter(
            switches.filter(|&it| self.denies(it, &[Shelf::Deny, Shelf::Fenced], None, false)),
        );
        let mut by_end = HashMap::default();
        for group in self.proof.marks.rewrites.groups() {
            let Some(source) = self.parts(group.source).next() else { continue };
            let dest = source.dest().expect("it has one VRF and one family");
            for batch in &group.batches {
                let Some(outer) = self.sole_outer(group, batch) else { continue };
                let (kinds, spared) = &*by_end.entry(end_of(outer)).or_insert_with_key(|&it| {
                    (self.kinds_on_the_way(it, &filtering), self.inquirer.known().take_spared())
                });
                for cause in spared {
                    self.inquirer.known().passes_over(cause, (dest, None));
                }
                for (_, mark) in marks_of(self.tables, group, batch) {
                    if !self.tables.routes_all_of(Side::After, end_of(outer), mark.switch) {
                        self.of_unrouted_tunnel(&source, &mark);
                        continue;
                    }
                    let is_proved = self.unproved(mark.switch, &outer.into()).is_empty();
                    for kind in KINDS.into_iter().filter(|&it| !is_proved || kinds.has(it)) {
                        self.of_mark(&source, &mark, kind);
                    }
                }
            }
        }
    }

    /// Its packets are lost at once. All of an overlay's may be, so that is sought only as far as it is listed.
    fn of_unrouted_tunnel(&mut self, source: &Cube, mark: &Mark) {
        let dest = source.dest().expect("it has one VRF and one family");
        let classes = (dest, mark.length.and(Some(mark.switch)));
        if !self.inquirer.known().passes_over(&no_route(mark.switch), classes) {
            self.of_mark(source, mark, Kind::BlackHole);
        }
    }

    /// Those that the outer headers of one far end may meet. The `filtering` switches have denies on their links.
    fn kinds_on_the_way(&mut self, end: Dest, filtering: &[SwitchId]) -> Kinds {
        let (proof, mut marks) = (self.proof, Vec::new());
        let (&outers, ()) =
            proof.marks.rewrites.aims.of(Aim::Tunnel(end)).next().expect("a tunnel goes there");
        let mut note = |_, own: &Cube, mark: &Mark| {
            marks.extend(own.and(&outers).map(|it| (it, self.completed(*mark))))
        };
        proof.loud_marks_on(self.tables, &outers, &mut note);
        proof.marks.quiet.overlapping(&outers, &mut note);

        let (mut inquiries, mut met) = (Vec::new(), Kinds::default());
        for (cube, mark) in &marks {
            let kinds = KINDS.into_iter().filter(|&it| mark.flaws.kinds().has(it));
            inquiries.extend(kinds.map(|kind| about(mark, *cube, kind)));
        }
        // Then any deny on the way may be a cause.
        if proof.acls.fence.overlaps(&outers)
            || marks.iter().any(|(_, it)| it.flaws.contains(Flaws::UNEVEN))
        {
            inquiries.extend(filtering.iter().map(|&it| at(it, outers, Kind::Inconsistent)));
        }
        for inquiry in inquiries {
            if !met.has(inquiry.kind)
                && self.inquirer.may_add(Inquiry { seeks: Seeks::CausesOfTunnels, ..inquiry })
            {
                met |= Kinds::only(inquiry.kind);
            }
        }
        met
    }
}

//! The findings that unmodelled rules may have made stand before the open step. Those aren't surely
//! new, although the tables show them only after it.

use std::collections::BTreeMap;

use hopcheck_model::{Row, SwitchId};

use super::roam::{Roaming, meeting, meeting_at};
use crate::sets::{Bdd, Set};
use crate::store::Side;
use crate::walk::{Analysis, Class, Finding, Mask, Masked, Walker};

pub(super) struct Prior<'a> {
    masked: Masked<'a>,
    /// Of the findings that name no entry, the headers that may have had each.
    causes: BTreeMap<Finding, Set>,
    /// By switch, the headers that may meet a rule there, and so may have had any finding that names it.
    ruled: BTreeMap<SwitchId, Set>,
}

impl<'a> Prior<'a> {
    /// `None` if nothing can have stood. It knows of the entries of `switches`, and of other findings
    /// only if those are all there are.
    pub fn new(
        walker: &mut Walker,
        class: &'a Class<'a>,
        rules: &Mask,
        switches: &[SwitchId],
    ) -> Option<Self> {
        let view = class.plane.view(Side::Before);
        let may_meet = class.plane.rewrites.meets(class.dest)
            || rules.matches().any(|it| class.restrict(it).is_some());
        (!rules.rules.is_empty() && may_meet && view.network.has_vrf(class.dest.vrf))
            .then_some(())?;
        let roaming = Roaming::new(walker, (view, class), rules, switches, switches);
        let matched = meeting(walker, (view, class), rules);
        let doubted = roaming.doubted(&mut walker.bdd, matched);
        let Roaming { graph, arriving, met } = roaming;
        let analysis = Analysis::of(walker, view, class, graph);
        let masked = analysis.masked(walker, rules);
        let mut causes = BTreeMap::from([(Finding::DeadEnd, doubted)]);
        let mut add = |bdd: &mut Bdd, finding, id: usize, set| {
            let here = bdd.and(arriving[id], doubted);
            let set = bdd.and(here, set);
            bdd.grow_by(causes.entry(finding).or_default(), set);
        };
        for ending in analysis.graph.endings().iter().filter(|it| it.end.is_lost()) {
            add(&mut walker.bdd, Finding::At(ending.switch), ending.vertex, ending.set);
        }
        for id in 0..analysis.graph.len() {
            let may_loop = |bdd: &mut Bdd, id| bdd.or(analysis.fate(id).looping, masked.unsure[id]);
            if may_loop(&mut walker.bdd, id).is_empty() {
                continue;
            }
            for (finding, to, set) in analysis.steps_from(walker, id) {
                let beyond = may_loop(&mut walker.bdd, to);
                let set = walker.bdd.and(set, beyond);
                add(&mut walker.bdd, finding, id, set);
            }
        }
        let ruled = rules.rules.keys().map(|&switch| {
            let plain = meeting_at(walker, (view, class), rules, switch);
            (switch, walker.bdd.or(plain, met.get(&switch).copied().unwrap_or_default()))
        });
        Some(Self { ruled: ruled.collect(), masked, causes })
    }

    /// The headers that may have had a finding by way of a rule.
    pub fn may_have_had(&self, bdd: &mut Bdd, finding: &Finding) -> Set {
        let Masked { firm, unsure } = &self.masked;
        let cause = self.causes.get(finding).copied().unwrap_or_default();
        match finding {
            Finding::DeadEnd => cause,
            Finding::On(switch, _) | Finding::Inside(switch) | Finding::At(switch) => {
                bdd.or(cause, self.ruled.get(switch).copied().unwrap_or_default())
            }
            Finding::Entry { row, entry, .. } => {
                if !firm.view.entry_ports(entry.switch).any(|it| it == entry.arrival.as_ref()) {
                    return Set::NONE;
                }
                let id = firm.graph.id(entry.vertex(firm.view));
                let excused =
                    if *row == Row::CutsOff { firm.fate(id).delivered } else { Set::NONE };
                bdd.minus(unsure[id], excused)
            }
        }
    }
}

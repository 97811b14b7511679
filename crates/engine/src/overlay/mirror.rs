//! A shard follows its own packets wherever they are rewritten to, so it *mirrors* the tables for
//! those targets. It judges no header that starts there, and so never has to ask another shard.

use std::collections::BTreeMap;
use std::sync::Arc;

use hopcheck_model::{Change, Op, Scope, Seq, Step, SwitchId, Target, Targets};

use crate::Engine;
use crate::store::Side;

impl Engine {
    /// The targets of the rewrites held so far whose tables the engine lacks. While loading, mirror
    /// these until there are none.
    pub fn unmirrored(&self) -> Targets {
        self.lacking(self.plane.rewrites.targets())
    }

    /// The targets that must be mirrored before the step is applied, for the rewrites that it installs.
    pub fn lacks_for(&self, step: &Step) -> Targets {
        let targets = step.ops().flat_map(|(_, op)| op.targets());
        self.lacking(targets.filter(|it| self.plane.tables.holds(it.1)).map(|it| it.0))
    }

    fn lacking(&self, targets: impl Iterator<Item = Target>) -> Targets {
        let mut lacking = Targets::default();
        lacking.extend(targets.filter(|&it| !self.plane.tables.holds_all(it)));
        lacking
    }

    /// From now on the engine keeps the rules for these targets too. It must then be given their
    /// present tables, by [`Self::load`] or [`Self::apply`], and every later step that touches them.
    pub fn mirror(&mut self, targets: &Targets) {
        self.plane.tables.mirrored.extend(targets.iter());
        if !self.plane.tables.is_loading() && self.plane.miss_lowered_filters() {
            self.apply(&Step::default());
        }
    }

    /// For while many rules are mirrored. To mend the proof after each few of them, on tables that are
    /// half there, costs far more than to [prove](Self::restore_proof) all at the end.
    pub fn drop_proof(&mut self) {
        self.plane.proof = None;
    }

    /// Does nothing unless the proof was dropped.
    pub fn restore_proof(&mut self) {
        if self.plane.proof.is_none() {
            self.plane.prove();
            self.walker.core.forget();
        }
    }

    pub fn mirrored(&self) -> &Targets {
        &self.plane.tables.mirrored
    }

    /// Goes back to mirroring only what it did earlier, once the rewrites that needed more are gone.
    pub fn mirror_only(&mut self, earlier: Targets) {
        if earlier == *self.plane.tables.mirrored {
            return;
        }
        let wider = std::mem::replace(&mut self.plane.tables.mirrored, earlier.into());
        let mut ops = BTreeMap::<SwitchId, Vec<Op>>::new();
        let tables = &self.plane.tables;
        for (dest, id) in tables.layers.iter().filter(|it| !tables.holds(it.0.into())) {
            for rule in self.plane.rules(id) {
                let op = Op::DeleteRoute { vrf: dest.vrf, dst: dest.prefix };
                ops.entry(rule.switch).or_default().push(op);
            }
        }
        let mut dropped = Vec::new();
        // The engine may not be told when a filter outside its scope is replaced, so none may stay,
        // not even on a removed switch.
        for switch in tables.switch_ids() {
            let filters = &tables.switch(switch).filters;
            let is_kept = |slot| tables.keeps_filter(&filters.matching(slot));
            for (slot, filter) in filters.iter(Side::After).filter(|it| !is_kept(it.0)) {
                ops.entry(switch).or_default().push(Op::DeleteFilter { id: filter.id.clone() });
                dropped.push((switch, Arc::new(tables.switch(switch).filter(slot))));
            }
        }
        let earlier = std::mem::replace(&mut self.plane.tables.mirrored, wider);
        let changes = ops.into_iter().map(|(switch, ops)| Change::new(switch, Seq(0), ops));
        // The switches keep these routes, so nothing changes for their premises.
        let detour = self.begin_rewind(&Scope::default());
        self.apply(&Step { changes: changes.collect(), ..Step::default() });
        self.end_detour(detour);
        self.plane.tables.mirrored = earlier;
        for (switch, filter) in dropped {
            self.plane.outdated.note_foreign(switch, &filter.id, Some(&filter));
        }
        if self.plane.disown_outdated() {
            self.apply(&Step::default());
        }
    }

    /// Where the rewrites that the engine holds send packets.
    pub fn targets(&self) -> Targets {
        let mut targets = Targets::default();
        targets.extend(self.plane.rewrites.targets());
        targets
    }

    /// Whether a rewrite may act on a header in the scope.
    pub fn has_rewrites(&self) -> bool {
        !self.plane.rewrites.is_empty()
    }
}

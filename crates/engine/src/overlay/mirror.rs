//! A shard follows its own packets wherever they are rewritten to, so it *mirrors* the tables for
//! those targets. It judges no header that starts there, and so never has to ask another shard.

use std::cell::LazyCell;

use hopcheck_model::{Edit, Step, Target, Targets};
use hopcheck_tables::Dest;

use crate::Engine;

impl Engine {
    /// The targets of the rewrites held so far whose tables the engine lacks. While loading, mirror
    /// these until there are none.
    pub fn unmirrored(&self) -> Targets {
        self.lacking(self.plane.rewrites.targets())
    }

    /// Has it keep only the filters of [its scope in the present VRFs](hopcheck_model::Scope::for_filters).
    /// Call it before anything is loaded. A step that adds a VRF may then [lack](Self::lacks_for) the others.
    pub fn leave_out_later_vrfs(&mut self) {
        self.plane.tables.filtered = self.scope().for_filters(self.network().vrf_slots());
    }

    /// The targets that must be mirrored before the step is applied, for the rewrites that it installs and
    /// the VRFs that it adds.
    pub fn lacks_for(&self, step: &Step) -> Targets {
        let targets = step.ops().flat_map(|(_, op)| op.targets());
        let mut lacking =
            self.lacking(targets.filter(|it| self.plane.tables.holds(it.1)).map(|it| it.0));
        for edit in &step.edits {
            if let Edit::AddVrf { id, .. } = *edit {
                lacking.extend(self.plane.tables.unfiltered(id));
            }
        }
        lacking
    }

    /// Whether it lacks any of the rules that can act on a target.
    pub fn lacks(&self, target: Target) -> bool {
        !self.plane.tables.holds_all(target)
    }

    fn lacking(&self, targets: impl Iterator<Item = Target>) -> Targets {
        let mut lacking = Targets::default();
        lacking.extend(targets.filter(|&it| self.lacks(it)));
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
    ///
    /// The tables keep the proof's shelves, so until then they may be walked, but not judged or audited.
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

    /// Whether it mirrors a target with so many classes, to all of which no rewrite leads any longer.
    pub fn has_idle_mirror(&self, classes: usize) -> bool {
        let (layers, targets) = (&self.plane.tables.layers, LazyCell::new(|| self.targets()));
        let is_large = |target: &Target| {
            let vrfs = target.vrfs(layers.vrf_slots()).filter(|it| it.index() < layers.vrf_slots());
            let dests = vrfs.map(|vrf| Dest { vrf, prefix: target.dst });
            let mut dests = dests.take_while(|it| !it.is_host());
            dests.any(|it| !layers.has_fewer_inside(it, classes))
        };
        self.mirrored().iter().filter(is_large).any(|it| !targets.covers(it))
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

//! Finds the headers that come to a step's changes only after a rewrite.

use foldhash::HashSet;
use hopcheck_tables::{Chain, Cube, Side};

use super::{Effect, Met, Sifter};
use crate::routes::{Ends, flag};

impl Sifter<'_> {
    /// Whether every changed state ends all of a cube's packets as it did, and where it did.
    fn is_idle(&self, cube: &Cube, is_tunnel: bool) -> bool {
        let (tables, marks, mut is_idle) =
            (self.tables, &self.proof.marks, self.proof.touches.is_steady);
        let chain = std::cell::LazyCell::new(|| {
            cube.dest().map_or_else(Chain::new, |it| tables.layers.chain(tables.layers.over(it)))
        });
        for index in
            [&marks.loud, &marks.quiet].into_iter().filter(|_| self.proof.touches.is_steady)
        {
            index.overlapping(cube, |_, _, &mark| {
                is_idle &= !self.is_within_reach(&mark)
                    || mark.flaws.is_only_a_leak() && !self.proof.acls.fence.overlaps(cube)
                    || Met { cube: *cube, mark, owner: None }.site().is_hidden(tables, &chain);
            });
        }
        // A tunnel may be ended by one exit and not by another.
        let has_one_exit = || {
            let ending = chain.iter().find(|&&it| Ends::has_any(tables, it));
            !chain.is_empty()
                && ending.is_none_or(|&it| tables.layers[it].notes.flags & flag::MANY_EXITS == 0)
                && !self.proof.flows.ends.meets(cube)
        };
        // A rewritten packet skips its switch's filters, so a neighbour's closed one may lead straight back.
        let may_strand = || {
            self.proof.flows.ends.meets(cube)
                && tables.switch_ids().any(|id| !tables.switch(id).wiring(Side::After).u_turns)
        };
        is_idle && !may_strand() && (!is_tunnel || has_one_exit())
    }

    /// Adds the headers that rewrites turn into touched ones, and those that they turn into these.
    pub(super) fn add_riders(&mut self, touches: &[(Cube, Effect)]) {
        let mut open: Vec<(Cube, bool)> = touches.iter().map(|it| (it.0, true)).collect();
        let (mut seen, mut riding) = (HashSet::default(), Vec::new());
        while let Some((touch, is_direct)) = open.pop() {
            let mut last = None;
            self.proof.marks.riders.overlapping(&touch, |_, target, rider| {
                let met = target.and(&touch).expect("they overlap");
                if is_direct {
                    let known = last.filter(|&(cube, _)| cube == met);
                    last = known.or_else(|| {
                        Some((
                            met,
                            self.is_idle(
                                &met,
                                rider.set.is_none()
                                    || self.proof.marks.riders.meets(&rider.source)
                                        && self.proof.marks.has_tunnels,
                            ),
                        ))
                    });
                    if last.is_some_and(|it| it.1) {
                        return;
                    }
                }
                let source = rider
                    .set
                    .map_or(Some(rider.source), |set| met.with_unset(&set).and(&rider.source));
                if let Some(source) = source.filter(|&it| seen.insert(it)) {
                    open.push((source, false));
                    riding.push(source);
                }
            });
        }
        riding.into_iter().for_each(|source| self.add_whole(source));
    }
}

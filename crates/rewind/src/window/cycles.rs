//! Keeps a late finding from showing a cycle that only another order than the true one has.
//!
//! A loop's finding can last while its cycle changes. The cycle just after the step is then brief, and if
//! it turns on the order of close steps, it may never have existed. Nor can the finding be left out in
//! silence, since that order may be the true one. So a step with only such a witness is unchecked.

use hopcheck_engine::{Doubt, Effort};
use hopcheck_model::{Hop, Kind, Violation};
use hopcheck_order::review::{Found, Swap};

use super::{Cut, Window};
use crate::doubts::touched_by;

impl Window<'_> {
    /// Says so if a loop has had only an unsure cycle. The leader calls the step unchecked, unless another
    /// cut has a sure one.
    pub fn take_unsure(&mut self) -> Option<Found> {
        let swap = Some(Swap { has_unsure_cycle: true, ..self.name(&self.home) });
        let found = Found { swap, ..Found::new(self.steps[self.own].position, Default::default()) };
        std::mem::take(&mut self.has_unsure_cycle).then_some(found)
    }

    /// For a witness on the first cut of a `way` along which its finding lasts, with the engine on that cut.
    /// Gives one of the same kind that every order has, or else this one if its whole cycle lasts too.
    pub(super) fn with_real_cycle(
        &mut self,
        witness: Violation,
        way: &[Cut],
        stale: &[Doubt],
    ) -> Option<Violation> {
        let own = self.steps[self.own];
        let is_close =
            |&index: &usize| !self.must_precede(index.min(self.own), index.max(self.own));
        let close =
            (0..self.steps.len()).filter(is_close).flat_map(|it| touched_by(self.steps[it]));
        let doubts: Vec<Doubt> = close.chain(stale.iter().copied()).collect();
        if witness.kind != Kind::Loop
            || doubts.len() == stale.len()
            || self.cycle_lasts(&witness, way)
        {
            return Some(witness);
        }
        self.go_before(&way[0]);
        self.engine.weigh(&own.step, self.scope, &doubts, &[witness], Effort::Brief).pop()
    }

    fn cycle_lasts(&mut self, witness: &Violation, way: &[Cut]) -> bool {
        let network = self.engine.network().clone();
        let header = witness.header.resolve(&network).expect("the engine has just given it");
        let hops = &witness.paths[0].hops;
        let state = |hop: &Hop| (hop.switch.clone(), hop.arrival.clone(), hop.headers.clone());
        let first = hops.iter().position(|hop| Some(state(hop)) == hops.last().map(state));
        let mut cycle = self.engine.cycle_steps(&header);
        cycle.retain(|(switch, out)| {
            let is_it = |hop: &Hop| hop.switch == *network.switch_name(*switch) && hop.out == *out;
            hops[first.unwrap_or(0)..].iter().any(is_it)
        });
        way[1..].iter().all(|cut| {
            self.go_to(cut);
            let steps = self.engine.cycle_steps(&header);
            cycle.iter().all(|step| steps.contains(step))
        })
    }
}

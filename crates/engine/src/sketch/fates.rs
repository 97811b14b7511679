//! Whether a step alters what is delivered, as intents ask it.

use hopcheck_model::SwitchId;

use super::{Changes, Leads, Sketch, Sketcher};
use crate::sets::Set;
use crate::store::Sided;

/// Headers outside which no changed state's fate moves in one way. `None` if there are none.
#[derive(Clone, Default)]
pub(crate) struct Moves {
    /// No path is delivered any more, or for the first time some path isn't.
    pub worse: Option<Leads>,
    /// For the first time some path is delivered.
    pub better: Option<Leads>,
    /// The switches that have such a state.
    pub switches: Vec<SwitchId>,
}

impl Sketch<'_> {
    /// Like `changes`, it leaves out a door that has no link and only denies more.
    pub fn moves(&mut self, changes: &Changes) -> Moves {
        let (mut worse, mut better) = (Set::NONE, Set::NONE);
        let mut switches = Vec::new();
        for &(switch, place) in &changes.places {
            let values = Sided::from_fn(|side| self.value_at(side, switch, place));
            if values.before.outcome == values.after.outcome {
                continue;
            }
            switches.push(switch);
            let fates = Sided::from_fn(|side| self.outcome(values[side]).fate);
            let bdd = &mut self.sketcher.outcomes.bdd;
            let strays = Sided::from_fn(|side| {
                bdd.union(&[fates[side].denied, fates[side].lost, fates[side].looping])
            });
            bdd.grow_by_excess(&mut worse, strays.after, strays.before);
            bdd.grow_by_excess(&mut worse, fates.before.delivered, fates.after.delivered);
            bdd.grow_by_excess(&mut better, fates.after.delivered, fates.before.delivered);
        }
        let Sketcher { outcomes, labels, .. } = &mut *self.sketcher;
        if outcomes.bdd.exhausted() {
            switches = changes.places.iter().map(|&(switch, _)| switch).collect();
        }
        let [worse, better] = [worse, better].map(|set| {
            let set = if outcomes.bdd.exhausted() { Set::ALL } else { set };
            (!set.is_empty()).then(|| labels.leads(&outcomes.bdd, &[set], self.class.dest))
        });
        Moves { worse, better, switches }
    }
}

//! Which rule made a loop. Every rule on a cycle is alike to an audit, but a verdict knows which one
//! changed. One root cause may have several cycles of rules, at once or in turn, each with its own.

use std::collections::BTreeSet;

use hopcheck_model::{Fault, Hop, Judgement, Kind, Moment, Name, Violation};
use serde::{Deserialize, Serialize};

const MOST_CYCLES: usize = 8;

/// What verdicts said to look at first, by a hash of the cycle's rules. Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Blames(Vec<(u64, String)>);

impl Blames {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes in the verdict of a step after which the fault stands.
    pub fn note(&mut self, fault: &Fault, moment: &Moment, judgement: &Judgement) {
        for witness in judgement.violations.iter().chain(&judgement.suspected) {
            let Some((key, blame)) = key_of(witness).zip(witness.blame.clone()) else { continue };
            let round = switches_of(witness);
            if round != switches_of(&fault.witness) {
                continue;
            }
            // A change off the cycle only steers more traffic into it.
            let is_on_it = moment.switch.as_ref().is_some_and(|it| round.contains(it));
            match self.0.iter().position(|it| it.0 == key) {
                Some(known) if is_on_it => self.0[known].1 = blame,
                Some(_) => {}
                None => self.0.push((key, blame)),
            }
            if self.0.len() > MOST_CYCLES {
                // The first stays, since it is that of the change which the fault names.
                self.0.remove(1);
            }
        }
    }

    pub fn add_earlier(&mut self, earlier: &Self) {
        let unknown = earlier.0.iter().filter(|it| self.0.iter().all(|own| own.0 != it.0));
        self.0 = unknown.chain(&self.0).take(MOST_CYCLES).cloned().collect();
    }

    /// The fault, with the blame for the cycle that its witness shows, if that is known.
    pub fn given_to(&self, mut fault: Fault) -> Fault {
        let key = key_of(&fault.witness);
        if let Some((_, blame)) = self.0.iter().find(|it| Some(it.0) == key) {
            fault.witness.blame = Some(blame.clone());
        }
        fault
    }
}

fn cycle_of(witness: &Violation) -> &[Hop] {
    let path = witness.paths.first().filter(|_| witness.kind == Kind::Loop);
    path.map_or(&[], |it| it.cycle())
}

fn switches_of(witness: &Violation) -> BTreeSet<&Name> {
    cycle_of(witness).iter().map(|hop| &hop.switch).collect()
}

/// It leaves out the ports, since two witnesses of one loop may take different ones.
fn key_of(witness: &Violation) -> Option<u64> {
    let rules = BTreeSet::from_iter(cycle_of(witness).iter().map(|hop| (&hop.switch, &hop.rule)));
    let text = serde_json::to_vec(&rules).expect("it is plain data");
    (!rules.is_empty()).then(|| xxhash_rust::xxh3::xxh3_64(&text))
}

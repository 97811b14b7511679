//! What the proof claims of a step, so that tests can check that and not only the verdict.

use hopcheck_model::{Expect, KINDS, Kinds, Step};
use hopcheck_proof::Suspects;
use hopcheck_tables::Cube;

use crate::Engine;

/// Each list covers some findings in the engine's scope, but for those of intents.
pub struct Claims {
    /// All that the step makes new.
    pub suspects: Vec<Expect>,
    /// Its new loops and inconsistencies, as they are sought once it has a black hole.
    pub past_losses: Vec<Expect>,
    /// All that it makes new or takes away, if the proof can tell.
    pub stirred: Option<Vec<Expect>>,
}

impl Engine {
    /// For tests on small networks. The step isn't applied. It is an error if the proof that its verdict
    /// would read lacks a mark, even one that the tidying after the step would make up for.
    pub fn claims_about(&self, step: &Step) -> Result<Option<Claims>, String> {
        let mut plane = self.plane.snapshot();
        plane.open(step);
        let Some(proof) = plane.proof.take() else { return Ok(None) };
        let (tables, scope) = (&plane.tables, self.scope());
        let suspects = proof.suspects(tables, scope);
        let past_losses = proof.suspects_past_losses(tables, scope, usize::MAX);
        let claims = Claims {
            suspects: covering_all(&suspects),
            past_losses: covering_all(&past_losses.expect("no step takes that long")),
            stirred: suspects.is_idle.then(Vec::new).or(suspects.stirred).map(|dests| {
                dests.into_iter().flat_map(|it| covering(it.into(), Kinds::all())).collect()
            }),
        };
        plane.tables.close();
        proof.recheck(plane.tables).map(|()| Some(claims))
    }

    /// Likewise between steps: names a flaw that the proof has no mark for.
    pub fn recheck_proof(&self) -> Result<(), String> {
        let proof = self.plane.proof.as_ref();
        proof.map_or(Ok(()), |it| it.snapshot().recheck(self.plane.tables.snapshot()))
    }
}

fn covering_all(suspects: &Suspects) -> Vec<Expect> {
    suspects.all.iter().flat_map(|it| covering(it.cube, it.kinds)).collect()
}

fn covering(cube: Cube, kinds: Kinds) -> impl Iterator<Item = Expect> {
    let kinds = KINDS.into_iter().filter(move |&it| kinds.has(it));
    kinds.map(move |kind| Expect { kind, matching: cube.matching(), intent: None })
}

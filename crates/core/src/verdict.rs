//! Goes through a step's suspects for a witness of each kind.
//!
//! One witness settles a kind, unless all that has been found is expected: then the search goes on
//! among the headers that `expect` leaves out.

use hopcheck_model::{Judgement, Kind, Scope, Step, Violation};
use hopcheck_tables::{Budget, Cube, Spent, Tables};

use crate::{Core, KINDS, Kinds, Query, Suspect};

#[derive(Clone, Copy)]
pub struct Question<'a> {
    /// The open step.
    pub step: &'a Step,
    pub scope: &'a Scope,
    /// The caller has a witness of these kinds, or wants none. Only an unexpected one matters.
    pub witnessed: Kinds,
    /// No finding of these matters.
    pub told: Kinds,
    /// As in a [`Query`].
    pub fence: &'a [Cube],
    pub fewest_broad: usize,
}

impl Core {
    /// If the budget runs out, the judgement is `too_complex`.
    pub fn judge(
        &mut self,
        tables: &Tables,
        suspects: &[Suspect],
        question: Question,
        budget: &mut Budget,
    ) -> Judgement {
        let mut judgement = Judgement::default();
        self.graph.forget();
        for kind in
            KINDS.into_iter().filter(|&kind| !suspects.is_empty() && !question.told.has(kind))
        {
            match self.witness(tables, suspects, (question, kind), judgement.unexpected, budget) {
                Ok(Some((witness, is_unexpected))) => {
                    judgement.violations.push(witness);
                    judgement.unexpected |= is_unexpected;
                }
                Ok(None) => {}
                Err(Spent) => {
                    judgement.doubt = Judgement::too_complex().doubt;
                    break;
                }
            }
        }
        judgement
    }

    /// A witness of one kind, and whether it is unexpected. One that is comes first, unless `has_one`.
    fn witness(
        &mut self,
        tables: &Tables,
        suspects: &[Suspect],
        (question, kind): (Question, Kind),
        has_one: bool,
        budget: &mut Budget,
    ) -> Result<Option<(Violation, bool)>, Spent> {
        let Question { step, scope, fence, fewest_broad, .. } = question;
        let expected = step.expectations().filter(|expect| expect.kind == kind);
        let expected: Vec<Cube> =
            expected.filter_map(|expect| Cube::of(&expect.matching)).collect();
        let (mut needs_any, mut found) = (!question.witnessed.has(kind), None);
        let own = suspects.iter().filter(|suspect| suspect.kinds.has(kind));
        for suspect in own.clone().filter(|it| it.is_fresh).chain(own.filter(|it| !it.is_fresh)) {
            for except in [&[], &expected[..]].into_iter().skip(usize::from(!needs_any)) {
                if !needs_any && has_one {
                    return Ok(found);
                }
                let query = Query { suspect, kind, scope, except, fence, fewest_broad };
                let Some((header, witness)) = self.search_on(tables, query, budget)? else { break };
                if !expected.iter().any(|cube| cube.holds(&header)) {
                    return Ok(Some((witness, true)));
                }
                (needs_any, found) = (false, Some((witness, false)));
            }
        }
        Ok(found)
    }
}

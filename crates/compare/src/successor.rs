//! Holds the verdicts of `tables`, `proof` and `core` against the checker's. The engine doesn't use them yet.

use crate::run::{Mismatch, caught, gist, show, show_witness};
use crate::{Case, Tally, Turn, Way};
use hopcheck_core::{Core, Kinds, Question};
use hopcheck_model::{Change, Judgement, Network, Scope, Seq, Step};
use hopcheck_proof::{Limits, Proof};
use hopcheck_tables::{Budget, Side, Tables};

const SEARCH_LIMIT: u64 = 1_000_000_000;

/// How many set-ups [`compare_successor`] chooses among.
pub const SET_UPS: u64 = 3;

struct Successor {
    tables: Tables,
    proof: Proof,
    core: Core,
    fewest_broad: usize,
}

impl Successor {
    fn new(case: &Case, limits: Limits, fewest_broad: usize) -> Self {
        let mut tables = Tables::new(case.network.clone(), Scope::everything());
        case.base.iter().for_each(|line| tables.load(line.switch, &line.ops));
        tables.finish_load();
        let proof = Proof::new(&mut tables, limits);
        Self { tables, proof, core: Core::default(), fewest_broad }
    }

    fn judge(&mut self, step: &Step) -> Judgement {
        let Self { tables, proof, core, fewest_broad } = self;
        tables.open(step);
        proof.note(tables);
        let (scope, fence, none) = (&tables.scope, proof.fence(), Kinds::empty());
        let question = Question {
            step,
            scope,
            witnessed: none,
            told: none,
            fence,
            fewest_broad: *fewest_broad,
        };
        let suspects = proof.suspects(tables, scope).all;
        let judgement = core.judge(tables, &suspects, question, &mut Budget(SEARCH_LIMIT));
        tables.close();
        proof.settle(tables);
        judgement
    }

    /// The step that would take back one that is yet to be made.
    fn inverse(&self, step: &Step) -> Step {
        let changes = step.changes.iter().map(|change| {
            let ops = change.ops.iter().flat_map(|op| self.tables.restoring(change.switch, op));
            Change::new(change.switch, Seq(0), ops.collect())
        });
        let (mut network, mut edits) =
            (Network::clone(self.tables.network(Side::After)), Vec::new());
        for edit in &step.edits {
            edits.splice(..0, network.inverse(edit));
            network.apply(edit).expect("a case's edits are valid");
        }
        Step { changes: changes.collect(), edits, ..Step::default() }
    }
}

/// Intents are left out. `lot` picks the set-up.
pub fn compare_successor(case: &Case, lot: u64) -> Result<Tally, Mismatch> {
    let (set_up, limits, fewest_broad) = match lot % SET_UPS {
        0 => ("the usual limits", Limits::default(), 64),
        1 => ("low limits for the core", Limits::default(), 1),
        _ => ("low limits", Limits::tiny(), 1),
    };
    let (mut turn, mut tally) = (0, Tally::default());
    let outcome = caught(|| {
        let mut oracle = Case { intents: Vec::new(), ..case.clone() }.oracle();
        let mut successor = Successor::new(case, limits, fewest_broad);
        for Turn { way, step } in &case.turns {
            let step = &Step { intents: None, ..step.clone() };
            let inverse = (*way == Way::DryRun).then(|| successor.inverse(step));
            let (answer, truth) = (successor.judge(step), oracle.clone().judge(step));
            if gist(&answer) != gist(&truth) || answer.doubt.is_some() {
                return Err(format!(
                    "the core says\n{}\nand the checker\n{}",
                    show(&answer),
                    show(&truth)
                ));
            }
            for witness in &answer.violations {
                let confirmation = oracle.confirm(step, std::slice::from_ref(witness));
                confirmation.map_err(|error| format!("{error}\n{}", show_witness(witness)))?;
                tally.add(format!("new: {}", witness.kind), 1);
            }
            match inverse {
                Some(inverse) => drop(successor.judge(&inverse)),
                None => oracle.apply(step),
            }
            tally.add("steps", 1);
            turn += 1;
        }
        Ok(())
    });
    outcome.map(|()| tally).map_err(|problem| Mismatch { turn, set_up, problem })
}

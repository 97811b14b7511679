//! Checks what a verdict rests on.
//!
//! One witness settles a kind, so a verdict is right as soon as any one of its findings is found. Here each
//! of the checker's new findings must lie in a suspect, and the search must come to it once the others are
//! expected. Both are asked by way of `expect`, so they are exact over all headers.

use std::collections::HashSet;

use hopcheck_engine::Engine;
use hopcheck_model::{Change, Expect, Kind, Match, Scope, Seq, Step, SwitchId};
use hopcheck_oracle::Oracle;

use crate::Tally;
use crate::named::Named;

/// Past so many rounds, a step's findings are taken to be too many to go through.
const MOST_ROUNDS: usize = 32;

/// One step, which isn't yet applied.
pub(crate) struct ClaimCheck<'a> {
    pub oracle: &'a Oracle,
    pub step: &'a Step,
    pub has_findings: bool,
    /// With these, the findings are gone through class by class, and the step is also taken back.
    pub named: Option<&'a Named>,
    pub tally: &'a mut Tally,
    /// What the checker has confirmed for another set-up: a scope, a list, and whether of the way back.
    pub confirmed: HashSet<(Scope, Vec<Expect>, bool)>,
}

impl ClaimCheck<'_> {
    pub fn of(&mut self, engine: &Engine) -> Result<(), String> {
        let Some(mut claims) = engine.claims_about(self.step)? else { return Ok(()) };
        claims.past_losses.retain(|it| it.kind != Kind::BlackHole);
        let is_narrower =
            |it: &Expect| it.kind != Kind::BlackHole && !claims.past_losses.contains(it);
        if claims.suspects.iter().any(is_narrower) {
            claims.past_losses.push(all_of(Kind::BlackHole));
            self.require(engine, claims.past_losses, "is in no suspect past the losses")?;
        }
        self.require(engine, claims.suspects, "is in no suspect of its kind")?;
        let Some(named) = self.named else { return Ok(()) };
        if let Some(stirred) = claims.stirred {
            self.require(engine, stirred.clone(), "is where the step is said to be idle")?;
            self.require_of_the_way_back(engine, stirred)?;
        }
        match self.has_findings.then(|| self.all_found(engine, named)).flatten() {
            Some(found) => self.require(engine, found, "isn't found once the others are expected"),
            None => Ok(()),
        }
    }

    /// Expects the headers around each witness in turn, until the engine has no other.
    fn all_found(&mut self, engine: &Engine, named: &Named) -> Option<Vec<Expect>> {
        let (mut found, field) = (Vec::<Expect>::new(), self.tally.get("steps") as usize);
        for _ in 0..MOST_ROUNDS {
            let mut fork = engine.fork();
            let judgement = fork.judge(&expecting(self.step, &found));
            judgement.doubt.is_none().then_some(())?;
            if !judgement.unexpected {
                return Some(found);
            }
            self.tally.add("findings sought one by one", 1);
            for witness in judgement.violations.iter().filter(|it| it.kind != Kind::Intent) {
                let header = witness.header.resolve(fork.network()).expect("it has its VRF");
                for matching in named.around(&header, field) {
                    let own = Expect { matching, ..all_of(witness.kind) };
                    found.extend((!found.contains(&own)).then_some(own));
                }
            }
        }
        None
    }

    fn require(&mut self, engine: &Engine, list: Vec<Expect>, problem: &str) -> Result<(), String> {
        let is_new = self.has_findings
            && self.confirmed.insert((engine.scope().clone(), list.clone(), false));
        match is_new
            && self
                .oracle
                .clone()
                .judge_within(&expecting(self.step, &list), engine.scope())
                .unexpected
        {
            true => Err(format!("a new finding {problem}")),
            false => Ok(()),
        }
    }

    fn require_of_the_way_back(
        &mut self,
        engine: &Engine,
        list: Vec<Expect>,
    ) -> Result<(), String> {
        let (mut after, back) = (self.oracle.clone(), expecting(&engine.inverse(self.step), &list));
        after.apply(self.step);
        let is_new = self.confirmed.insert((engine.scope().clone(), list, true));
        match is_new && after.judge_within(&back, engine.scope()).unexpected {
            true => Err("a finding goes where the step is said to be idle".into()),
            false => Ok(()),
        }
    }
}

fn all_of(kind: Kind) -> Expect {
    Expect { kind, matching: Match::ANY, intent: None }
}

/// The step with just these expectations, and one for all intents.
fn expecting(step: &Step, list: &[Expect]) -> Step {
    let mut step = step.clone();
    step.changes.iter_mut().for_each(|it| it.expect.clear());
    if step.changes.is_empty() {
        step.changes.push(Change::new(SwitchId(0), Seq(0), Vec::new()));
    }
    step.changes[0].expect = [list, &[all_of(Kind::Intent)]].concat();
    step
}

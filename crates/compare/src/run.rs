//! Runs one case through the checker and the engine, and compares all that they say.

use crate::shards::Shards;
use crate::{Case, Tally, Turn, Way};
use hopcheck_engine::Settings;
use hopcheck_model::{Fault, Judgement, Kind, Name, Reason, Scope, Step, Violation};
use hopcheck_oracle::Oracle;
use std::collections::{BTreeSet, HashSet};
use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};

/// Where and how the engine and the checker differ.
#[derive(Debug, Default)]
pub struct Mismatch {
    pub turn: usize,
    pub set_up: &'static str,
    pub problem: String,
}

impl fmt::Display for Mismatch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "turn {}, {}: {}", self.turn, self.set_up, self.problem)
    }
}

pub fn compare(case: &Case) -> Result<Tally, Mismatch> {
    outcome(case, Run::default())
}

/// Likewise, with limits so low that sketches and walks through nested tunnels give up.
pub fn compare_at_low_limits(case: &Case, seed: u64) -> Result<Tally, Mismatch> {
    let low = Settings {
        sketch_steps: [2, 4, 12, 40][seed as usize % 4],
        sketch_hops: [2, 4, 400][seed as usize % 3],
        nesting_limit: seed % 5 * 20,
        ..Settings::tiny()
    };
    outcome(case, Run { low: Some(low), ..Run::default() })
}

/// Likewise, with a budget that runs out at any point of many steps and audits.
pub fn compare_on_a_low_budget(case: &Case, seed: u64) -> Result<Tally, Mismatch> {
    outcome(case, Run { low: Some(low_budget(seed)), ..Run::default() })
}

pub fn low_budget(seed: u64) -> Settings {
    let sizes = if seed.is_multiple_of(3) { Settings::default() } else { Settings::tiny() };
    Settings {
        step_work: (40 + seed % 41) << (seed % 11),
        graph_limit: [100, 400, 1600, sizes.graph_limit, sizes.graph_limit][seed as usize % 5],
        ..sizes
    }
}

fn outcome(case: &Case, mut run: Run) -> Result<Tally, Mismatch> {
    match caught(|| run.all_turns(case)) {
        Ok(()) => Ok(run.tally),
        Err(problem) => Err(Mismatch { problem, ..run.place }),
    }
}

/// Makes a problem of a panic.
pub(crate) fn caught(work: impl FnOnce() -> Result<(), String>) -> Result<(), String> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        Err(format!("panic: {}", text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("")))
    })
}

#[derive(Default)]
struct Run {
    place: Mismatch,
    tally: Tally,
    /// The settings of the only set-up.
    low: Option<Settings>,
}

const CHECKER: &str = "the checker itself";

impl Run {
    fn all_turns(&mut self, case: &Case) -> Result<(), String> {
        let mut oracle = case.oracle();
        self.place.set_up = "loading";
        let mut set_ups = match self.low {
            Some(low) => vec![Shards::new("low limits", case, low, &case.cuts)],
            None => set_ups(case),
        };
        for (number, Turn { way, step }) in case.turns.iter().enumerate() {
            self.place.turn = number;
            // The last set-up judges every step, since those that set a scene can be the hardest.
            let unjudged = if *way == Way::Apply { set_ups.len() - 1 } else { 0 };
            let (applying, judging) = set_ups.split_at_mut(unjudged);
            self.judge(&oracle, judging, step, *way == Way::DryRun)?;
            for shards in applying {
                self.place.set_up = shards.name;
                shards.apply(step);
            }
            if *way != Way::DryRun {
                oracle.apply(step);
            }
            if *way == Way::Audit {
                self.audit(&oracle, &mut set_ups)?;
            }
        }
        self.audit(&oracle, &mut set_ups)?;
        set_ups.iter().for_each(|shards| shards.count_hits(&mut self.tally));
        Ok(())
    }

    fn judge(
        &mut self,
        oracle: &Oracle,
        set_ups: &mut [Shards],
        step: &Step,
        take_back: bool,
    ) -> Result<(), String> {
        self.place.set_up = CHECKER;
        let truth = oracle.clone().judge(step);
        self.count(&truth);
        let mut confirmed = HashSet::new();
        for shards in set_ups {
            self.place.set_up = shards.name;
            let answer = shards.judge(step, take_back);
            if self.low.is_some() && answer.doubt == Some(Reason::TooComplex) {
                self.tally.add("too complex", 1);
                continue;
            }
            if gist(&answer) != gist(&truth) || answer.doubt.is_some() {
                return Err(format!(
                    "the engine says\n{}\nand the checker\n{}",
                    show(&answer),
                    show(&truth)
                ));
            }
            for witness in answer.violations {
                if confirmed.insert(witness.clone()) {
                    self.tally.add("witnesses walked again", 1);
                    let confirmation = oracle.confirm(step, std::slice::from_ref(&witness));
                    confirmation.map_err(|error| format!("{error}\n{}", show_witness(&witness)))?;
                }
            }
        }
        Ok(())
    }

    fn count(&mut self, truth: &Judgement) {
        let outcome =
            if truth.is_expected() { "expected".into() } else { truth.outcome().to_string() };
        self.tally.add("steps", 1);
        self.tally.add(format!("verdicts: {outcome}"), 1);
        for witness in &truth.violations {
            self.tally.add(format!("new: {}", witness.kind), 1);
            if witness.hops().any(|hop| !hop.headers.is_empty()) {
                self.tally.add(format!("new after a rewrite: {}", witness.kind), 1);
            }
        }
    }

    fn audit(&mut self, oracle: &Oracle, set_ups: &mut [Shards]) -> Result<(), String> {
        self.place.set_up = CHECKER;
        let standing = oracle.standing(&Scope::everything(), |_| true);
        let truth: Topics = standing.into_keys().map(|it| (it.kind, it.intent)).collect();
        self.tally.add(if truth.is_empty() { "audits: clean" } else { "audits: with faults" }, 1);
        let (true_causes, mut confirmed) = (oracle.causes(), HashSet::new());
        for shards in set_ups {
            self.place.set_up = shards.name;
            let faults = match shards.audit() {
                None if self.low.is_some() => continue,
                faults => faults.ok_or("the audit was too complex")?,
            };
            let found = topics(faults.iter().map(|fault| &fault.witness));
            if found != truth {
                return Err(format!("the audit has {found:?}, and the checker {truth:?}"));
            }
            for Fault { witness, .. } in
                faults.iter().filter(|it| confirmed.insert(it.witness.clone()))
            {
                let confirmation = oracle.confirm_standing(witness);
                confirmation
                    .map_err(|error| format!("audit: {error}\n{}", show_witness(witness)))?;
            }
            let own = faults.into_iter().filter(|fault| fault.witness.intent.is_none());
            let causes = own.map(|fault| fault.cause).collect();
            if causes != true_causes {
                let lacked = Vec::from_iter(true_causes.difference(&causes));
                let added = Vec::from_iter(causes.difference(&true_causes));
                return Err(format!("the audit lacks the causes {lacked:?}, and adds {added:?}"));
            }
        }
        Ok(())
    }
}

fn set_ups(case: &Case) -> Vec<Shards> {
    let (default, switches) = (Settings::default(), case.network.switch_slots());
    if switches >= 200 {
        return vec![
            Shards::new("default settings", case, default, &[]),
            Shards::new("default settings, in shards", case, default, &case.cuts),
        ];
    }
    // Past ten switches a host's few routes make a leaf, and a rack's prefix a trunk.
    let tiny = Settings::tiny();
    let small = if switches > 10 { Settings { most_leaf_rules: 6, ..tiny } } else { tiny };
    vec![
        Shards::new("no shortcuts", case, Settings { shortcuts: false, ..default }, &[]),
        Shards::new("default settings", case, default, &[]),
        Shards::new("tiny settings", case, small, &[]),
        Shards::new("tiny settings, in shards", case, tiny, &case.cuts),
    ]
}

type Topics = BTreeSet<(Kind, Option<Name>)>;

fn topics<'a>(witnesses: impl IntoIterator<Item = &'a Violation>) -> Topics {
    witnesses.into_iter().map(|witness| (witness.kind, witness.intent.clone())).collect()
}

/// What must be the same in every right answer.
pub(crate) fn gist(judgement: &Judgement) -> (Topics, bool) {
    (topics(&judgement.violations), judgement.is_expected())
}

pub(crate) fn show(judgement: &Judgement) -> String {
    let (expected, doubt) = (judgement.is_expected(), judgement.doubt);
    let head = format!("  {}, expected: {expected}, doubt: {doubt:?}", judgement.outcome());
    judgement.violations.iter().fold(head, |text, witness| text + "\n" + &show_witness(witness))
}

pub(crate) fn show_witness(witness: &Violation) -> String {
    let Violation { kind, intent, finding, header, paths, .. } = witness;
    let mut text = format!("  {kind} {intent:?} {finding:?} {header:?}");
    for path in paths {
        text += "\n   ";
        for hop in &path.hops {
            let [arrival, out] =
                [&hop.arrival, &hop.out].map(|port| port.as_deref().unwrap_or("-"));
            let stack: Vec<_> =
                hop.headers.iter().map(|it| format!("{} {}", it.vrf, it.dst)).collect();
            text += &format!(" {}({arrival}>{out}){}", hop.switch, stack.join("|"));
        }
        text += &format!(" {}", path.end);
    }
    text
}

//! Orders a set of changes into rounds, so that every step is safe in any order within its round.
//!
//! A header's findings depend only on the changes that touch that header. So the set falls into
//! parts that can be planned apart and run side by side. Small parts get the fewest rounds there
//! are, and large ones are packed greedily.

mod envelope;
mod exact;
mod greedy;
mod members;
mod relations;
mod report;
mod script;
mod sequence;
mod trial;

use hopcheck_model::{Change, Judgement, Seq, SwitchId, Targets};
use relations::Relations;
use std::collections::BTreeMap;
use trial::Trial;

pub use report::{Blocked, Conclusion, DEFAULT_EFFORT, Report, Wanted, list};
pub use script::{Local, Move, Results, Script, Tables};

/// Changes are named by their index in the input.
pub type Round = Vec<usize>;

#[derive(Debug, PartialEq, Eq)]
pub enum Plan {
    Found {
        rounds: Vec<Round>,
        /// Whether it is proved that no plan has fewer.
        fewest: bool,
    },
    /// The end state has a new finding, or can't be judged.
    BadEnd(Judgement),
    /// The changes' `after` entries, with their order on each switch, form a cycle through these.
    Circular(Vec<usize>),
    Stuck(Vec<Stuck>),
}

/// A part of the changes for which no order was found.
#[derive(Debug, PartialEq, Eq)]
pub struct Stuck {
    /// Every order was ruled out. Otherwise the search gave up.
    pub none_exists: bool,
    /// The longest safe start that was found, in order.
    pub done: Vec<usize>,
    /// Each change that could come next, and what it would bring.
    pub blocked: Vec<(usize, Judgement)>,
}

/// Plans `changes` on top of the tables, and leaves those as they were. A step may bring
/// what its own change or a waiver expects. `judgements` bounds the search through a part with no easy order.
///
/// Changes that write the same key of a switch keep their order, which is the input's.
///
/// If blind switches leave no plan, it is made without regard to them, to show what else stands in
/// the way. One that is then found has a single order, which the caller must hold against them.
pub fn plan(
    tables: &mut dyn Tables,
    targets: Targets,
    changes: &[Change],
    judgements: u64,
) -> Plan {
    let relations = match Relations::of(changes, targets) {
        Ok(relations) => relations,
        Err(cycle) => return Plan::Circular(cycle),
    };
    match plan_parts(Trial::new(tables, changes, &relations), judgements, false) {
        Plan::BadEnd(_) | Plan::Stuck(_) if tables.overlook_blind() => {
            plan_parts(Trial::new(tables, changes, &relations), judgements, true)
        }
        plan => plan,
    }
}

fn plan_parts(mut trial: Trial, judgements: u64, one_by_one: bool) -> Plan {
    let relations = trial.relations();
    let end = trial.judge_whole();
    if !script::passes(&end) {
        return Plan::BadEnd(end);
    }
    let (mut rounds, mut stuck, mut at_least) = (Vec::<Round>::new(), Vec::new(), 0);
    for part in relations.parts() {
        match plan_part(&mut trial, &part, judgements) {
            Ok((mut own, own_at_least)) => {
                if one_by_one {
                    own = own.concat().into_iter().map(|change| vec![change]).collect();
                }
                at_least = own_at_least.max(at_least);
                rounds.resize_with(rounds.len().max(own.len()), Vec::new);
                rounds.iter_mut().zip(own).for_each(|(round, own)| round.extend(own));
            }
            Err(part) => stuck.push(part),
        }
        trial.set(&part, |_| false);
    }
    trial.flush();
    rounds.iter_mut().for_each(|round| round.sort_unstable());
    let fewest = rounds.len() == at_least;
    if stuck.is_empty() { Plan::Found { rounds, fewest } } else { Plan::Stuck(stuck) }
}

/// The rounds, and how many any plan needs.
fn plan_part(
    trial: &mut Trial,
    part: &[usize],
    judgements: u64,
) -> Result<(Vec<Round>, usize), Stuck> {
    if exact::is_affordable(trial.relations(), part)
        && let Some(rounds) = exact::fewest_rounds(trial, part)
    {
        let count = rounds.len();
        return Ok((rounds, count));
    }
    let rounds = match greedy::fill_rounds(trial, part) {
        Some(rounds) => rounds,
        None => {
            let order = sequence::search(trial, part, judgements)?;
            greedy::cut_into_rounds(trial, part, &order)
        }
    };
    Ok((rounds, 1))
}

/// The changes in the plan's order, numbered on from each switch's `last_seq`. Each comes `after`
/// the changes of its own part in the round before.
fn number(
    targets: Targets,
    changes: &[Change],
    rounds: &[Round],
    last_seq: impl Fn(SwitchId) -> Seq,
) -> Vec<Vec<Change>> {
    let relations = Relations::of(changes, targets).expect("these changes have a plan");
    let mut part_of = vec![0; changes.len()];
    for (number, part) in relations.parts().into_iter().enumerate() {
        part.into_iter().for_each(|index| part_of[index] = number);
    }
    let mut seqs = BTreeMap::new();
    let mut previous: BTreeMap<usize, BTreeMap<SwitchId, Seq>> = BTreeMap::new();
    let mut number_round = |round: &Round| {
        let mut current: BTreeMap<usize, BTreeMap<SwitchId, Seq>> = BTreeMap::new();
        let numbered = round.iter().map(|&index| {
            let (change, part) = (&changes[index], part_of[index]);
            let seq = seqs.entry(change.switch).or_insert_with(|| last_seq(change.switch));
            *seq = seq.next();
            current.entry(part).or_default().insert(change.switch, *seq);
            let mut after: BTreeMap<_, _> =
                relations.outside_waits(index).iter().copied().collect();
            for (&switch, &seq) in previous.get(&part).into_iter().flatten() {
                after.entry(switch).and_modify(|it| *it = seq.max(*it)).or_insert(seq);
            }
            after.remove(&change.switch);
            Change { seq: *seq, after: after.into_iter().collect(), ..change.clone() }
        });
        let numbered = numbered.collect();
        previous = current;
        numbered
    };
    rounds.iter().map(&mut number_round).collect()
}

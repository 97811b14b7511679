//! Starts a round with as many route changes as the engine can show to be safe in any order.

use foldhash::HashMap;
use hopcheck_model::SwitchId;

use crate::Round;
use crate::members::Members;
use crate::script::passes;
use crate::trial::Trial;

/// Of the changes that are left, some that can make the next round. None of them is applied.
pub fn start_round(trial: &mut Trial, left: &[usize]) -> Round {
    let relations = trial.relations();
    let ready =
        left.iter().copied().filter(|&it| !relations.touches_everything(it) && trial.is_ready(it));
    let ready: Vec<usize> = ready.collect();
    let mut by_switch: HashMap<SwitchId, Members> = HashMap::default();
    let (mut round, mut stirring) = (Round::new(), Vec::new());
    for (&change, (judgement, stirs)) in ready.iter().zip(trial.judge_each(&ready)) {
        let switch = trial.switch_of(change);
        let own = by_switch.entry(switch).or_default();
        let footprint = relations.footprint(change);
        if passes(&judgement) && own.overlapping(footprint, 0).is_some() {
            stirring.extend(stirs.then_some(switch));
            own.add(change, footprint);
            round.push(change);
        }
    }
    let Some(left_out) = trial.left_out(&round, stirring) else { return Round::new() };
    round.retain(|&change| !left_out.contains(&trial.switch_of(change)));
    round
}

#[cfg(test)]
mod tests {
    use hopcheck_compare::{Features, random_case};
    use hopcheck_engine::Engine;
    use hopcheck_model::{Action, Change, Op, Scope, Seq, Step};
    use hopcheck_oracle::Oracle;
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::relations::Relations;

    /// Routes that are missing from the base and then installed, deleted, or given the ports of
    /// another route of their switch, in addition or instead.
    fn draw_changes(base: &mut [Change], rng: &mut ChaCha8Rng) -> Vec<Change> {
        let (mut changes, missing) = (Vec::new(), [0.0, 0.3, 0.8][rng.random_range(0..3)]);
        for line in base {
            let ports_of = |op: &Op| match op {
                Op::SetRoute { action: Action::Ports(ports), .. } => Some(ports.clone()),
                _ => None,
            };
            let others: Vec<_> = line.ops.iter().filter_map(ports_of).collect();
            line.ops.retain(|op| {
                let Some((vrf, dst)) = op.route() else { return true };
                let is_missing = rng.random_bool(missing);
                let new = match others.choose(rng) {
                    _ if is_missing => op.clone(),
                    Some(other) if rng.random_bool(0.8) => {
                        let own = ports_of(op).filter(|_| rng.random());
                        let ports = other.iter().chain(own.iter().flat_map(|it| it.iter()));
                        Op::SetRoute { vrf, dst, action: Action::Ports(ports.collect()) }
                    }
                    _ => Op::DeleteRoute { vrf, dst },
                };
                changes.push(Change::new(line.switch, Seq(0), vec![new]));
                !is_missing
            });
        }
        changes.shuffle(rng);
        changes
    }

    #[test]
    fn a_round_is_safe_in_random_orders_by_the_from_scratch_checker() {
        let seeds = std::env::var("HOPCHECK_SEEDS").map_or(150, |it| it.parse().unwrap());
        let (mut overlaps, mut stirring_overlaps) = (0, 0);
        for seed in 0..seeds {
            let features = Features {
                no_intents: true,
                no_rewrites: true,
                no_edits: true,
                ..Features::default()
            };
            let (mut case, mut rng) =
                (random_case(seed, features), ChaCha8Rng::seed_from_u64(seed));
            let changes = draw_changes(&mut case.base, &mut rng);
            let mut engine = Engine::new(case.network.clone(), Scope::everything());
            case.base.iter().for_each(|line| engine.load(line.switch, &line.ops));
            engine.finish_load();
            let relations = Relations::of(&changes, engine.targets()).unwrap();
            let mut tables = crate::Local::new(&mut engine, Default::default());
            let mut trial = Trial::new(&mut tables, &changes, &relations);
            let mut round = start_round(&mut trial, &Vec::from_iter(0..changes.len()));
            for &change in &round {
                let others = round.iter().filter(|&&it| relations.overlap(it, change)).count() - 1;
                let (_, stirs) = trial.judge_each(&[change]).remove(0);
                overlaps += others;
                stirring_overlaps += if stirs { others } else { 0 };
            }
            for _ in 0..3 {
                let mut oracle = Oracle::new(case.network.clone());
                case.base.iter().for_each(|line| oracle.load(line.switch, &line.ops));
                round.shuffle(&mut rng);
                for &change in &round {
                    let judgement = oracle.judge(&Step::from(changes[change].clone()));
                    assert!(judgement.is_safe(), "seed {seed}: {:?}", changes[change]);
                }
            }
        }
        assert!(overlaps > 1000 && stirring_overlaps > 100, "{overlaps} {stirring_overlaps}");
    }
}

//! Plans for random moves of a destination, held against brute force with the from-scratch checker.

use hopcheck_engine::Engine;
use hopcheck_model::{Action, Change, Network, Op, Scope, Seq, Step, SwitchId, VrfId};
use hopcheck_oracle::Oracle;
use hopcheck_plan::{Plan, Round, plan};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use std::collections::HashMap;
use std::sync::Arc;

/// A full mesh on which two prefixes are delivered by switch 0, and changes to other trees.
struct Case {
    network: Arc<Network>,
    base: Vec<Change>,
    changes: Vec<Change>,
    safe: HashMap<(u64, usize), bool>,
}

impl Case {
    fn new(seed: u64, switches: u32) -> Case {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut network = Network::default();
        network.add_vrf("default").unwrap();
        for a in 0..switches {
            network.add_switch(&format!("s{a}"), false).unwrap();
            for b in 0..a {
                network
                    .add_link((SwitchId(a), &b.to_string()), (SwitchId(b), &a.to_string()))
                    .unwrap();
            }
        }
        // A change moves both prefixes at once, which is what can leave no order at all.
        let mut trees = || {
            let mut ops = vec![Vec::new(); switches as usize];
            for dst in ["10.0.0.0/24", "10.0.1.0/24"] {
                let mut order: Vec<usize> = (0..switches as usize).collect();
                order[1..].shuffle(&mut rng);
                for (place, &switch) in order.iter().enumerate() {
                    let next = order[..place].iter().rev().take(2).choose(&mut rng);
                    let action = next.map_or(Action::Deliver, |it| {
                        Action::Ports([it.to_string()].into_iter().collect())
                    });
                    ops[switch].push(Op::SetRoute {
                        vrf: VrfId(0),
                        dst: dst.parse().unwrap(),
                        action,
                    });
                }
            }
            ops.into_iter()
                .zip(0..)
                .map(|(ops, id)| Change::new(SwitchId(id), Seq(0), ops))
                .collect::<Vec<_>>()
        };
        let (base, changes) = (trees(), trees().split_off(1));
        Case { network: Arc::new(network), base, changes, safe: HashMap::new() }
    }

    fn plan(&self) -> Plan {
        let mut engine = Engine::new(self.network.clone(), Scope::everything());
        self.base.iter().for_each(|line| engine.load(line.switch, &line.ops));
        engine.finish_load();
        let targets = engine.targets();
        plan(
            &mut hopcheck_plan::Local::new(&mut engine, Default::default()),
            targets,
            &self.changes,
            u64::MAX,
        )
    }

    fn is_safe(&mut self, done: u64, next: usize) -> bool {
        *self.safe.entry((done, next)).or_insert_with(|| {
            let mut oracle = Oracle::new(self.network.clone());
            let done = self.changes.iter().enumerate().filter(|(index, _)| done >> index & 1 == 1);
            for line in self.base.iter().chain(done.map(|(_, change)| change)) {
                oracle.load(line.switch, &line.ops);
            }
            oracle.judge(&Step::from(self.changes[next].clone())).is_safe()
        })
    }

    fn is_round(&mut self, done: u64, round: u64) -> bool {
        let count = self.changes.len();
        let mut subsets = (0..=round).filter(|subset| subset & !round == 0);
        subsets.all(|subset| {
            (0..count)
                .all(|next| (round & !subset) >> next & 1 == 0 || self.is_safe(done | subset, next))
        })
    }

    fn fewest_rounds(&mut self) -> Option<usize> {
        let all = (1u64 << self.changes.len()) - 1;
        let mut reached = vec![0];
        (1..=self.changes.len()).find(|_| {
            let more = |it: &u64| {
                reached
                    .clone()
                    .into_iter()
                    .any(|done| done & !it == 0 && self.is_round(done, it & !done))
            };
            reached = (0..=all).filter(more).collect();
            reached.contains(&all)
        })
    }

    fn assert_safe(&mut self, rounds: &[Round]) {
        let mut done = 0;
        for round in rounds {
            let round: u64 = round.iter().map(|index| 1 << index).sum();
            assert!(done & round == 0 && self.is_round(done, round));
            done |= round;
        }
        assert_eq!(done, (1 << self.changes.len()) - 1);
    }
}

#[test]
fn up_to_eight_changes_get_the_fewest_rounds_or_a_proof_that_there_is_no_order() {
    let (mut most_rounds, mut impossible) = (0, 0);
    for seed in 0..60 {
        let mut case = Case::new(seed, 4 + seed as u32 % 6);
        match case.plan() {
            Plan::Found { rounds, fewest } => {
                case.assert_safe(&rounds);
                assert_eq!(
                    (Some(rounds.len()), fewest),
                    (case.fewest_rounds(), true),
                    "seed {seed}"
                );
                most_rounds = rounds.len().max(most_rounds);
            }
            Plan::Stuck(parts) => {
                assert!(parts.iter().all(|part| part.none_exists && !part.blocked.is_empty()));
                assert_eq!(case.fewest_rounds(), None, "seed {seed}");
                impossible += 1;
            }
            other => panic!("seed {seed}: {other:?}"),
        }
    }
    assert!(most_rounds >= 3 && impossible > 0, "{most_rounds} rounds, {impossible} impossible");
}

#[test]
fn larger_sets_get_rounds_that_are_safe_in_any_order() {
    let mut found = 0;
    for seed in 0..20 {
        let mut case = Case::new(seed, 15);
        if let Plan::Found { rounds, .. } = case.plan() {
            case.assert_safe(&rounds);
            found += 1;
        }
    }
    assert!(found > 0);
}

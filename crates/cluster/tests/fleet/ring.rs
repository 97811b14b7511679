//! A ring of switches, random changes to it, and the check of their verdicts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hopcheck_cluster::message::Answer;
use hopcheck_engine::Engine;
use hopcheck_model::{
    Action, Change, Filter, Match, Network, Op, Outcome, Position, Scope, Seq, Stage, Step,
    SwitchId, Verdict, VrfId,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::world::World;

const SWITCHES: u32 = 4;
const PREFIXES: u32 = 64;

pub struct Ring {
    pub network: Arc<Network>,
    pub base: Vec<Change>,
    rng: ChaCha8Rng,
    seqs: [Seq; SWITCHES as usize],
    /// Judges everything, as far as has been checked.
    whole: Engine,
    judged: BTreeMap<Position, Verdict>,
}

pub fn set_route(dst: &str, port: &str) -> Op {
    let action = Action::Ports([port].into_iter().collect());
    Op::SetRoute { vrf: VrfId(0), dst: dst.parse().unwrap(), action }
}

impl Ring {
    pub fn new(seed: u64) -> Self {
        let mut network = Network::default();
        network.add_vrf("default").unwrap();
        for index in 0..SWITCHES {
            let switch = network.add_switch(&format!("s{index}"), false).unwrap();
            network.add_edge_port(switch, "host").unwrap();
        }
        let mut base = Vec::new();
        for index in 0..SWITCHES {
            let (switch, next) = (SwitchId(index), SwitchId((index + 1) % SWITCHES));
            network.add_link((switch, "right"), (next, "left")).unwrap();
            let route = |prefix| {
                let port = if prefix % SWITCHES == index { "host" } else { "right" };
                set_route(&format!("10.0.{prefix}.0/24"), port)
            };
            base.push(Change::new(switch, Seq(0), (0..PREFIXES).map(route).collect()));
        }
        let network = Arc::new(network);
        let mut whole = Engine::new(network.clone(), Scope::everything());
        base.iter().for_each(|change| whole.load(change.switch, &change.ops));
        whole.finish_load();
        let rng = ChaCha8Rng::seed_from_u64(seed);
        Self { network, base, rng, seqs: Default::default(), whole, judged: BTreeMap::new() }
    }

    /// Mostly to one prefix, and now and then to a range that spans shards.
    pub fn change(&mut self) -> Change {
        let prefix = self.rng.random_range(0..PREFIXES);
        match self.rng.random_range(0..100) {
            0 => {
                let up = self.rng.random_bool(0.9);
                self.number(vec![Op::SetPort { port: "left".into(), up }])
            }
            1..4 => self.reroute(&format!("10.0.{prefix}.0/19")),
            _ => self.change_of(prefix),
        }
    }

    /// To one of the first few prefixes or a filter for it, and now and then to all that surrounds them.
    pub fn change_among(&mut self, prefixes: u32) -> Change {
        let prefix = self.rng.random_range(0..prefixes);
        let dst = format!("10.0.{prefix}.0/24").parse().unwrap();
        match self.rng.random_range(0..20) {
            0 | 1 | 12 | 13 => self.reroute("10.0.0.0/18"),
            2 => {
                let port = ["left", "right"][self.rng.random_range(0..2)].into();
                let up = self.rng.random_bool(0.7);
                self.number(vec![Op::SetPort { port, up }])
            }
            3 | 4 => self.number(vec![Op::DeleteFilter { id: "turn".into() }]),
            5 | 6 => {
                let filter = Filter {
                    id: "turn".into(),
                    stage: Stage::In,
                    priority: 1,
                    ports: None,
                    matching: Match::route(VrfId(0), dst),
                    action: Action::Ports(["left"].into_iter().collect()),
                };
                self.number(vec![Op::SetFilter(filter.into())])
            }
            7..12 => self.number(vec![Op::DeleteRoute { vrf: VrfId(0), dst }]),
            _ => self.change_of(prefix),
        }
    }

    pub fn change_of(&mut self, prefix: u32) -> Change {
        self.reroute(&format!("10.0.{prefix}.0/24"))
    }

    pub fn nothing(&mut self) -> Change {
        self.number(Vec::new())
    }

    fn reroute(&mut self, dst: &str) -> Change {
        let op = match self.rng.random_range(0..8) {
            0 => Op::DeleteRoute { vrf: VrfId(0), dst: dst.parse().unwrap() },
            1 => set_route(dst, "left"),
            2..5 => set_route(dst, "host"),
            _ => set_route(dst, "right"),
        };
        self.number(vec![op])
    }

    pub fn number(&mut self, ops: Vec<Op>) -> Change {
        let switch = SwitchId(self.rng.random_range(0..SWITCHES));
        let seq = &mut self.seqs[switch.index()];
        *seq = seq.next();
        Change::new(switch, *seq, ops)
    }

    /// The root causes that stand after the changes checked so far.
    pub fn causes(&mut self) -> BTreeSet<String> {
        self.whole.audit().faults.into_iter().map(|fault| fault.cause).collect()
    }

    /// Waits for every answer, and compares those given and those stored with the whole engine's.
    pub fn check(&mut self, world: &mut World) {
        world.run_until("all is answered", World::is_answered);
        world.run_until("all is stored", |it| {
            it.ledger.head().settled() == it.ledger.head().position
        });
        let checked = self.judged.last_key_value().map_or(Position(0), |(position, _)| *position);
        let gist = |it: &Verdict| (it.result, it.kinds(), it.expected);
        for stored in world.ledger.verdicts(checked) {
            let (placed, judgement) = stored.unwrap();
            let Step { changes, .. } = &*placed.step;
            let name = self.network.switch_name(changes[0].switch).clone();
            let verdict = |it| Verdict::judged(name.clone(), changes[0].seq, placed.position, it);
            let (right, stored) = (verdict(self.whole.judge(&placed.step)), verdict(judgement));
            assert_eq!(gist(&stored), gist(&right), "{placed:?}");
            self.judged.insert(placed.position, right);
        }
        for (change, answers) in &world.sent {
            let given = match &answers[..] {
                [Answer::Safe(position)] => Verdict::of_step(*position, Default::default()),
                [Answer::Judged(verdict)] => (**verdict).clone(),
                _ => panic!("{change:?} got {answers:?}"),
            };
            let right = &self.judged[&given.position.unwrap()];
            assert_eq!(right.switch.as_ref(), Some(self.network.switch_name(change.switch)));
            assert_eq!(right.seq, Some(change.seq));
            assert_eq!(gist(&given), gist(right));
            for hop in given.violations.iter().flat_map(|witness| witness.hops()).take(2) {
                let cut = world.ledger.cut(given.position.unwrap()).unwrap();
                let switch = self.network.switch_id(&hop.switch).unwrap();
                assert_eq!(hop.seq, cut.get(switch.index()).copied().unwrap_or_default());
            }
        }
        assert!(self.judged.values().any(|verdict| verdict.result == Outcome::Unsafe));
    }
}

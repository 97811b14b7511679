//! Seeded random entries, over so few keys that they often collide.

use std::collections::BTreeSet;
use std::sync::Arc;

use hopcheck_ledger::{Batch, Entry, Placed, Rules};
use hopcheck_model::{
    Action, Change, Edit, Family, Filter, Intent, Judgement, Key, KeyRange, Match, Must, Name,
    Network, Notice, Op, Position, Prefix, Reason, Scope, Seq, Stage, Step, SwitchId, Unmodelled,
    VrfId,
};
use hopcheck_order::{Stamp, Timing};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub struct Generator {
    pub rng: ChaCha8Rng,
    pub position: Position,
    pub unix_us: u64,
    seqs: Vec<Seq>,
    /// The positions that have had an exception, and those whose last was `owed`.
    judged: BTreeSet<Position>,
    owed: Vec<Position>,
}

impl Generator {
    pub fn new(seed: u64) -> Self {
        let rng = ChaCha8Rng::seed_from_u64(seed);
        let (judged, owed) = Default::default();
        Self { rng, position: Position(0), unix_us: 1 << 50, seqs: vec![Seq(0); 5], judged, owed }
    }

    pub fn start(&self) -> Entry {
        let mut network = Network::default();
        for switch in 0..self.seqs.len() {
            network.add_switch(&format!("s{switch}"), false).unwrap();
        }
        network.add_vrf("default").unwrap();
        network.add_vrf("blue").unwrap();
        Entry::Start(network.into())
    }

    /// A short log: the network, a base and then anything.
    pub fn history(&mut self, entries: usize) -> Vec<Entry> {
        let mut log = vec![self.start()];
        for _ in 0..self.rng.random_range(0..3) {
            log.push(Entry::BaseBegin { load: self.rng.random() });
            for _ in 0..self.rng.random_range(0..12) {
                log.push(Entry::BaseRules(self.rules()));
            }
            log.extend(self.rng.random_bool(0.7).then_some(Entry::BaseDone));
        }
        log.extend((0..entries).map(|_| self.entry()));
        log
    }

    pub fn entry(&mut self) -> Entry {
        match self.rng.random_range(0..100) {
            0..70 => {
                let steps = (0..self.rng.random_range(0..8)).map(|_| self.step()).collect();
                self.batch(steps)
            }
            70..85 => {
                let mut exceptions: Vec<_> = (0..self.rng.random_range(0..6))
                    .map(|_| (self.recent_position(), self.judgement()))
                    .collect();
                let through = self.recent_position();
                let settled = Vec::from_iter(self.owed.extract_if(.., |_| self.rng.random()));
                exceptions.extend(settled.into_iter().map(|it| (it, self.judgement())));
                self.judged.extend(exceptions.iter().map(|it| it.0));
                if self.rng.random() && self.judged.insert(through) {
                    exceptions.push((through, Judgement::owed()));
                    self.owed.push(through);
                }
                Entry::Verdicts { through, exceptions }
            }
            85..92 => {
                let notice = Notice { switch: self.name(), ..Notice::default() };
                Entry::Notices(vec![notice; self.rng.random_range(0..3)])
            }
            92..96 => {
                let value = self.rng.random_bool(0.7).then(|| vec![self.rng.random()].into());
                Entry::Blob { name: self.name(), value }
            }
            96 => Entry::BaseBegin { load: 7 },
            97 => Entry::BaseRules(self.rules()),
            98 => Entry::BaseDone,
            _ => Entry::Start(Arc::default()),
        }
    }

    pub fn batch(&mut self, steps: Vec<Step>) -> Entry {
        self.unix_us += 1_000_000;
        let steps = steps.into_iter().map(|step| {
            self.position.0 += *[1, 1, 1, 4].choose(&mut self.rng).unwrap();
            let (at_us, timing) = (self.unix_us, Timing::Reported);
            let stamp = Stamp { at_us, behind_us: 3, timing, unchecked: self.rng.random() };
            let stamp = self.rng.random_bool(0.5).then_some(stamp);
            Placed { position: self.position, step: step.into(), stamp }
        });
        Entry::Batch(Batch { steps: steps.collect(), unix_us: self.unix_us })
    }

    fn step(&mut self) -> Step {
        let mut step = Step::default();
        if self.rng.random_ratio(1, 60) {
            let id = SwitchId(self.seqs.len() as u32);
            let name = format!("s{id}").into();
            step.edits.push(Edit::AddSwitch { id, name, transit: true, u_turns: true });
            self.seqs.push(Seq(0));
        }
        if self.rng.random_ratio(1, 60) {
            let (id, must, matching) = (self.name(), Must::Reach, Match::ANY);
            let (except, via) = (Vec::new(), Vec::new());
            let intent = Intent { id, must, from: None, matching, except, to: None, via, ports: 0 };
            step.intents = Some([intent].into());
        }
        for _ in 0..*[1, 1, 1, 1, 0, 3].choose(&mut self.rng).unwrap() {
            let ops = (0..self.rng.random_range(0..4)).map(|_| self.op()).collect();
            let switch = self.switch();
            step.changes.push(self.change(switch, ops));
        }
        step
    }

    /// Now and then it skips numbers, as a resync does.
    pub fn change(&mut self, switch: SwitchId, ops: Vec<Op>) -> Change {
        let seq = &mut self.seqs[switch.index()];
        seq.0 += if self.rng.random_ratio(1, 15) { 4 } else { 1 };
        Change::new(switch, *seq, ops)
    }

    pub fn rules(&mut self) -> Rules {
        let ops: Vec<_> = (0..40).map(|_| (self.switch(), self.op())).collect();
        let rules = Rules::from_iter(ops.iter().map(|(switch, op)| (*switch, op)));
        assert!(rules.iter().eq(ops) && rules.len() == 40);
        rules
    }

    fn op(&mut self) -> Op {
        let (id, (vrf, dst), action) = (self.name(), self.dst(), self.action());
        match self.rng.random_range(0..100) {
            0..50 => Op::SetRoute { vrf, dst, action },
            50..72 => Op::DeleteRoute { vrf, dst },
            72 => {
                let (role, addresses, tunnels) = Default::default();
                let vrf = "default".into();
                let one = hopcheck_model::Interface { name: id, role, vrf, addresses, tunnels };
                Op::SetInterfaces(self.rng.random_bool(0.7).then_some(one).into_iter().collect())
            }
            73 => Op::SetLocal(hopcheck_model::Local { id, vrf, dst, is_link: true }.into()),
            74 => Op::DeleteLocal { id },
            75..79 => Op::SetGroup { id, ports: [self.name()].into_iter().collect() },
            79..82 => Op::DeleteGroup { id },
            82..86 => {
                let (stage, priority, matching) = (Stage::In, self.rng.random(), Match::ANY);
                Op::SetFilter(Filter { id, stage, priority, ports: None, matching, action }.into())
            }
            86..89 => Op::DeleteFilter { id },
            89..95 => Op::SetPort { port: id, up: self.rng.random() },
            95..97 => {
                let why = self.name().into();
                Op::SetUnmodelled(Unmodelled { id, matching: Match::ANY, hook: None, why }.into())
            }
            97..99 => Op::DeleteUnmodelled { id },
            _ => Op::Clear,
        }
    }

    fn action(&mut self) -> Action {
        match self.rng.random_range(0..4) {
            0 => Action::Deliver,
            1 => Action::Group(self.name()),
            _ => Action::Ports([self.name(), self.name()].into_iter().collect()),
        }
    }

    fn judgement(&mut self) -> Judgement {
        let doubt = [Reason::TooComplex, Reason::Stale, Reason::Clock].choose(&mut self.rng);
        Judgement { doubt: doubt.copied(), unexpected: self.rng.random(), ..Judgement::default() }
    }

    fn recent_position(&mut self) -> Position {
        Position(self.position.0.saturating_sub(self.rng.random_range(0..30)))
    }

    pub fn switch(&mut self) -> SwitchId {
        SwitchId(self.rng.random_range(0..self.seqs.len() as u32))
    }

    fn name(&mut self) -> Name {
        format!("n{}", self.rng.random_range(0..4)).into()
    }

    pub fn dst(&mut self) -> (VrfId, Prefix) {
        let family = *Family::ALL.choose(&mut self.rng).unwrap();
        let length = *[0, 1, 2, 3, 4, 4, family.width()].choose(&mut self.rng).unwrap();
        let prefix = Prefix::new(family, self.rng.random_range(0..16u128) << 124, length);
        (VrfId(self.rng.random_range(0..2)), prefix)
    }

    pub fn scope(&mut self) -> Scope {
        let cuts: Vec<_> = (0..self.rng.random_range(0..8)).map(|_| self.dst()).collect();
        let ranges = KeyRange::cut_at(cuts.into_iter().map(|(vrf, dst)| Key::first_of(vrf, dst)));
        ranges.into_iter().filter(|_| self.rng.random()).collect()
    }
}

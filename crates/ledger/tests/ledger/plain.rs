//! What the ledger must answer, worked out from a list of everything that ever happened.

use std::collections::BTreeMap;
use std::sync::Arc;

use hopcheck_ledger::{Base, Entry, Head, Noted, Placed, Setup};
use hopcheck_model::{Judgement, Network, Notice, Op, Position, Seq, Step, SwitchId, Tables};

#[derive(Default)]
pub struct Plain {
    pub head: Head,
    network: Arc<Network>,
    base: Vec<(SwitchId, Op)>,
    pub steps: Vec<Placed>,
    pub exceptions: BTreeMap<Position, Judgement>,
    pub notices: Vec<Noted>,
}

impl Plain {
    pub fn apply(&mut self, entry: &Entry) {
        match (entry.clone(), self.head.base) {
            (Entry::Start(network), _) if self.head.setup.is_none() => {
                self.network = network;
                self.head.setup = Some(self.setup(Position(0)));
            }
            (Entry::BaseBegin { load }, _) if self.steps.is_empty() => {
                self.head.base = Base::Loading { load, chunks: 0 };
                self.base.clear();
            }
            (Entry::BaseRules(rules), Base::Loading { load, chunks }) => {
                self.head.base = Base::Loading { load, chunks: chunks + 1 };
                self.base.extend(rules.iter());
            }
            (Entry::BaseDone, Base::Loading { load, .. }) => self.head.base = Base::Done { load },
            (Entry::Batch(batch) | Entry::SentBatch(_, batch), _) => {
                let Some(last) = batch.steps.last() else { return };
                self.apply(&Entry::BaseDone);
                (self.head.position, self.head.last_stamp) = (last.position, last.stamp);
                self.steps.extend(batch.steps);
                self.head.setup = Some(self.setup(self.head.position));
            }
            (Entry::Verdicts { through, exceptions }, _) => {
                let mut settled = Vec::new();
                for (position, judgement) in exceptions {
                    if self.exceptions.get(&position).is_some_and(Judgement::is_owed) {
                        self.exceptions.insert(position, judgement);
                        settled.push(position);
                    } else if position > self.head.stored {
                        self.exceptions.entry(position).or_insert(judgement);
                    }
                }
                settled.sort();
                if !settled.is_empty() {
                    let notice =
                        Notice { position: self.head.position, settled, ..Notice::default() };
                    self.apply(&Entry::Notices(vec![notice]));
                }
                self.head.first_owed =
                    self.exceptions.iter().find(|it| it.1.is_owed()).map(|it| *it.0);
                self.head.stored = self.head.stored.max(through);
            }
            (Entry::Notices(notices), _) => {
                for notice in notices {
                    self.head.notices += 1;
                    let (number, position) = (self.head.notices, self.head.position);
                    self.notices.push(Noted { number, position, notice });
                }
            }
            (Entry::Blob { name, value: Some(value) }, _) => {
                _ = self.head.blobs.insert(name, value)
            }
            (Entry::Blob { name, value: None }, _) => _ = self.head.blobs.remove(&name),
            _ => {}
        }
    }

    fn through(&self, position: Position) -> impl Iterator<Item = (Position, &Step)> {
        self.steps.iter().map(|it| (it.position, &*it.step)).take_while(move |it| it.0 <= position)
    }

    pub fn setup(&self, position: Position) -> Setup {
        let network = self.network.clone();
        let mut setup = Setup { network, intents: Arc::default(), since: Position(0) };
        for (position, step) in self.through(position) {
            for edit in &step.edits {
                Arc::make_mut(&mut setup.network).apply(edit).unwrap();
                setup.since = position;
            }
            if let Some(intents) = &step.intents {
                (setup.intents, setup.since) = (intents.clone(), position);
            }
        }
        setup
    }

    /// Leaves out the switches that have nothing.
    pub fn tables(&self, position: Position) -> BTreeMap<SwitchId, Tables> {
        let mut tables = BTreeMap::<_, Tables>::new();
        let base = self.base.iter().map(|(switch, op)| (*switch, op));
        for (switch, op) in base.chain(self.through(position).flat_map(|(_, step)| step.ops())) {
            tables.entry(switch).or_default().apply(op);
        }
        tables.retain(|_, tables| *tables != Tables::default());
        tables
    }

    /// Leaves out the switches that are at 0.
    pub fn cut(&self, position: Position) -> BTreeMap<SwitchId, Seq> {
        let changes = self.through(position).flat_map(|(_, step)| &step.changes);
        changes.map(|change| (change.switch, change.seq)).collect()
    }

    pub fn verdict(&self, position: Position) -> Option<Judgement> {
        let safe = (position <= self.head.stored).then(Judgement::default);
        self.exceptions.get(&position).cloned().or(safe)
    }
}

//! A reporter, its router, and a log that takes a `seq` only once.

use hopcheck_feeds::claim_filters;
use hopcheck_model::{Action, Family, Filter, Match, Meta, Prefix, Stage, Tables, VrfId};

use super::super::*;

pub const WITHIN_US: i64 = 1_000_000;

pub fn prefix(number: u32) -> Prefix {
    Prefix::host(Family::V4, u128::from(number) << 96)
}

pub fn route(number: u32, action: Option<Action>) -> Op {
    let (vrf, dst) = (VrfId(0), prefix(number));
    action.map_or(Op::DeleteRoute { vrf, dst }, |action| Op::SetRoute { vrf, dst, action })
}

pub fn added(number: u32) -> Op {
    route(number, Some(Action::Deliver))
}

pub fn deleted(number: u32) -> Op {
    route(number, None)
}

pub fn port(up: bool) -> Op {
    Op::SetPort { port: "p".into(), up }
}

pub fn deny(id: &str, priority: i64, number: u32) -> Op {
    let (id, matching) = (id.into(), Match::route(VrfId(0), prefix(number)));
    let (stage, ports, action) = (Stage::In, None, Action::Deny);
    Op::SetFilter(Filter { id, stage, priority, ports, matching, action }.into())
}

pub fn claim() -> Op {
    Op::DeleteUnmodelled { id: "this agent".into() }
}

pub fn reporter(seq: Seq, mirror: Mirror, op_bytes: usize) -> Reporter {
    Reporter::new(SwitchId(0), vec!["p".into()], seq, mirror, claim(), Box::new(move |_| op_bytes))
}

pub struct Scene {
    pub reporter: Reporter,
    pub router: Tables,
    pub log: Vec<Change>,
    pub now_us: i64,
    pub readings: usize,
    /// The changes whose senders have waited, and still have time.
    pub awaited: Vec<Seq>,
    /// The inverses that the cluster takes to be pending.
    pub rollbacks: Vec<Seq>,
}

impl Scene {
    /// No agent has reported yet.
    pub fn unreported() -> Scene {
        let reporter = reporter(Seq(0), Mirror::new(Tables::default(), WITHIN_US), 64);
        let mut router = Tables::from_iter(&[added(0)]);
        claim_filters(&mut router);
        let (log, now_us, readings, awaited, rollbacks) = Default::default();
        Scene { reporter, router, log, now_us, readings, awaited, rollbacks }
    }

    /// The router has route 0, and its agent is quiet.
    pub fn new() -> Scene {
        let mut scene = Scene::unreported();
        scene.restart();
        scene
    }

    /// Returns the new agent's reports.
    pub fn restart(&mut self) -> Vec<Vec<Op>> {
        let mut mirror = Mirror::new(self.record(), WITHIN_US);
        self.log.iter().for_each(|it| mirror.handle_recorded(it, self.now_us));
        self.reporter = reporter(self.last_seq(), mirror, 64);
        self.observe(self.router.to_ops(), true);
        self.settle()
    }

    pub fn record(&self) -> Tables {
        self.log.iter().flat_map(|it| &it.ops).collect()
    }

    pub fn last_seq(&self) -> Seq {
        self.log.last().map_or(Seq(0), |it| it.seq)
    }

    pub fn observe(&mut self, ops: Vec<Op>, has_new_rules: bool) {
        self.now_us += 100;
        self.reporter.handle_observed(Observed {
            time_us: self.now_us,
            ops,
            has_new_rules,
            ..Observed::default()
        });
    }

    /// The router does this.
    pub fn write(&mut self, op: Op) {
        self.router.apply(&op);
        self.observe(vec![op], false);
    }

    /// The router's rules change, and come to these filters.
    pub fn write_rules(&mut self, filters: &[Op]) {
        let ops = self.lower(filters);
        ops.iter().for_each(|op| self.router.apply(op));
        self.observe(ops, true);
    }

    /// What would take the router to these filters.
    pub fn lower(&self, filters: &[Op]) -> Vec<Op> {
        let Tables { routes, down, .. } = self.router.clone();
        let mut next = Tables { routes, down, ..filters.iter().collect() };
        claim_filters(&mut next);
        self.router.ops_to_reach(&next)
    }

    /// A controller records this.
    pub fn gate(&mut self, ops: &[Op]) -> Seq {
        self.log.push(Change::new(SwitchId(0), self.last_seq().next(), ops.to_vec()));
        self.last_seq()
    }

    /// Records this as the inverse of the last change.
    pub fn undo(&mut self, ops: &[Op]) -> Seq {
        let note = format!(r#"{{"undoes": {}, "overtaken": 0}}"#, self.last_seq());
        let seq = self.gate(ops);
        self.log.last_mut().unwrap().meta = Some(Meta::parse(&note).unwrap());
        seq
    }

    /// Answers the reading that is due, if any is.
    pub fn read(&mut self) -> bool {
        let Some(DueReading { after, .. }) = self.reporter.poll_fetch() else { return false };
        let changes = &self.log[self.log.partition_point(|it| it.seq <= after)..];
        self.reporter.handle_read(self.last_seq(), changes, after <= self.last_seq(), self.now_us);
        self.reporter.handle_pending(&self.awaited, &self.rollbacks, self.now_us);
        self.readings += 1;
        true
    }

    /// The reports that go out before any further answer, after a reading if they need one.
    pub fn sent(&mut self) -> Vec<(u64, Change)> {
        let mut all = Vec::new();
        loop {
            while let Some((id, change)) = self.reporter.poll_change() {
                all.push((id, change.clone()));
            }
            if !self.read() {
                return all;
            }
        }
    }

    /// Says whether it is recorded.
    pub fn deliver(&mut self, (id, change): (u64, Change)) -> bool {
        let next = self.last_seq().next();
        let is_free = change.seq == next || change.may_skip() && change.seq > next;
        if is_free {
            self.log.push(change);
            self.reporter.handle_recorded(id);
        } else {
            self.reporter.handle_refused(id);
        }
        is_free
    }

    /// Goes on until the agent has read all and is quiet. Returns its reports that were recorded meanwhile.
    pub fn settle(&mut self) -> Vec<Vec<Op>> {
        let before = self.log.len();
        loop {
            let sent = self.sent();
            if sent.is_empty() && self.reporter.is_quiet() {
                if self.reporter.acknowledged_seq() == self.last_seq() {
                    return self.log[before..].iter().map(|it| it.ops.clone()).collect();
                }
                self.reporter.handle_last_seq(self.last_seq());
            }
            sent.into_iter().for_each(|it| _ = self.deliver(it));
            self.observe(Vec::new(), false);
        }
    }

    /// Lets every deadline pass.
    pub fn wait(&mut self) -> Vec<Vec<Op>> {
        self.now_us += WITHIN_US;
        // The first tick has it ask the cluster.
        let tick = |()| {
            self.observe(Vec::new(), false);
            self.settle()
        };
        [(); 2].map(tick).concat()
    }

    pub fn flagged(&self) -> usize {
        let metas = self.log.iter().filter_map(|it| it.meta.as_ref());
        metas.filter(|it| format!("{it:?}").contains("never showed up")).count()
    }
}

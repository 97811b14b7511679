//! Lists the faults that stand in what some steps touch, since their past can't be judged.
//!
//! An audit has one witness for each root cause, however many steps lead to it. So where it finds any
//! fault, each half of the steps is audited again by itself.

use std::collections::BTreeSet;

use hopcheck_engine::Engine;
use hopcheck_model::{Judgement, Network, Position, Reason, Violation};
use hopcheck_order::review::{Found, Review};

use crate::blockers::surely_blocking;
use crate::doubts::Doubts;
use crate::history::{History, Past};
use crate::reach;
use crate::replay::{Order, Replay};
use crate::rewrites::Rewritten;
use crate::verdict::{expected_by, expects};

/// Past either of these, root causes are told of only one of their steps.
const MOST_AUDITS: usize = 2048;
const MOST_WORK: u64 = 50_000_000;

impl History {
    /// A fault that a stale switch or a close change bears on is only suspected.
    pub(crate) fn audit(
        &self,
        engine: &Engine,
        review: &Review,
        touched: &[Position],
        at: Position,
        as_of_us: u64,
    ) -> Vec<Found> {
        let rewritten = Rewritten::new(self, engine);
        let touched: Vec<_> = touched
            .iter()
            .filter_map(|&position| self.get(position))
            .map(|it| if rewritten.rests_on(it) { it.unpack().widened() } else { it.unpack() })
            .collect();
        let scope = reach::scope_of(&touched, engine);
        if scope.ranges().is_empty() {
            return Vec::new();
        }
        let (network, records) = (engine.network().clone(), self.since(as_of_us, review));
        let is_later = |position| position > at;
        let mut replay =
            Replay::new(records, (&scope, &rewritten), Order::Positions, review, is_later, engine);
        let done = replay.next;
        let (engine, steps) = replay.engine();
        let doubts = Doubts::new(steps, done, None, as_of_us, Order::Positions, review);
        let (stale, most_work) = (review.stale_for(as_of_us), engine.work() + MOST_WORK);
        let cause_of = |witness: &Violation| likeliest_cause(witness, (self, &touched), &network);
        let meant = |witness: &Violation| {
            Vec::from_iter(
                cause_of(witness).into_iter().flat_map(|it| expected_by(&it.step, witness)),
            )
        };
        let mut hulls = BTreeSet::new();
        let is_new = |it: &&Past| hulls.insert(it.hull.map(|it| (it.first, it.last)));
        let distinct = Vec::from_iter(touched.iter().filter(is_new));
        let (mut open, mut found) = (vec![(scope, &distinct[..])], Vec::new());
        for _ in 0..MOST_AUDITS {
            let Some((scope, part)) = open.pop().filter(|_| engine.work() < most_work) else {
                break;
            };
            let faults = engine.faults_within(&scope, meant);
            if !faults.is_empty() && part.len() > 1 {
                let halves = part.chunks(part.len().div_ceil(2));
                open.extend(halves.map(|it| (reach::scope_of(it.iter().copied(), engine), it)));
            }
            for fault in faults.chunks(1) {
                let firm = doubts.choices().find_map(|it| engine.firm_faults(fault, &it).pop());
                let is_firm = firm.is_some();
                let witness = firm.or_else(|| engine.firm_faults(fault, &[]).pop());
                let Some((cause, witness)) = witness.as_ref().and_then(cause_of).zip(witness)
                else {
                    continue;
                };
                let mut own = Found::new(cause.position, Judgement::default());
                own.judgement.unexpected = !expects(&cause.step, &witness, &network);
                if is_firm {
                    own.judgement.violations.push(witness);
                } else {
                    own.blockers = surely_blocking(&witness, &stale, engine).unwrap_or_default();
                    own.judgement.doubt = Some(Reason::Stale);
                    own.judgement.suspected.push(witness);
                }
                found.push(own);
            }
        }
        Found::merge(found)
    }
}

/// Of the steps that touch the witness's header, the narrowest on its paths. Of equals, one whose own cut
/// had such a finding, then one that doesn't expect it, and then the last.
fn likeliest_cause<'a>(
    witness: &Violation,
    (history, steps): (&History, &'a [Past]),
    network: &Network,
) -> Option<&'a Past> {
    let header = witness.header.resolve(network)?;
    let rank = |past: &Past| {
        let holding = past.reach.iter().filter(|it| it.holds(&header));
        let length = holding.map(|it| it.dst.map(|dst| dst.enclosing().length())).max()?;
        let mut names = past.step.changes.iter().map(|it| network.switch_name(it.switch));
        let is_passed = names.any(|name| witness.hops().any(|hop| hop.switch == *name));
        let alarm = history.get(past.position).and_then(|it| it.alarm.as_deref());
        let had_it =
            alarm.into_iter().flat_map(|it| &it.violations).any(|it| it.topic() == witness.topic());
        Some((is_passed, length, had_it, !expects(&past.step, witness, network)))
    };
    steps.iter().filter_map(|it| Some((rank(it)?, it))).max_by_key(|it| it.0).map(|it| it.1)
}

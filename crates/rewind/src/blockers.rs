//! Names the stale switches that a suspicion waits for, so that the others don't bring it back.

use std::collections::BTreeMap;

use hopcheck_engine::Engine;
use hopcheck_model::{
    Action, Change, Header, Judgement, Key, KeyRange, Kind, Op, Prefix, Row, Scope, Seq, Step,
    SwitchId, Violation,
};
use hopcheck_order::review::{Found, Review, Task};

use crate::gather::gather;
use crate::history::{History, Past};
use crate::replay::{Order, Replay};
use crate::rewrites::Rewritten;

/// No longer prefix spans many shards.
const WIDE_BITS: u8 = 8;

impl History {
    pub(crate) fn name_blockers(&self, found: &mut [Found], review: &Review, engine: &Engine) {
        for Found { position, judgement, blockers, is_wide, latest_us, .. } in found {
            let Some(own) = self.get(*position).map(|it| it.unpack()) else { continue };
            *is_wide = own
                .reach
                .iter()
                .any(|it| it.dst.is_none_or(|dst| dst.enclosing().length() <= WIDE_BITS));
            *latest_us = own.stamp.latest_us();
            let stale = review.stale_for(*latest_us);
            for witness in &judgement.suspected {
                let named = surely_blocking(witness, &stale, engine);
                blockers.extend(match review.task {
                    Task::Rewind { .. } => named.unwrap_or_else(|| stale.clone()),
                    // In time order it may be firm already, and then waits only for its own switch.
                    _ => named.filter(|_| !own.stamp.is_late()).unwrap_or_else(|| {
                        own.step.changes.iter().map(|change| change.switch).collect()
                    }),
                });
            }
        }
    }

    /// Finds the switches that keep shown witnesses from being withdrawn. By their last known tables
    /// a fault may have passed, or never been, but they may have had others.
    pub(crate) fn name_unheard(
        &self,
        review: &Review,
        engine: &Engine,
        rewritten: &Rewritten,
    ) -> Vec<Found> {
        let network = engine.network();
        let doubted = Vec::from_iter(review.trails.iter().filter_map(|(position, trail)| {
            let (own, header) = (self.get(*position)?, trail.header.resolve(network)?);
            engine.scope().holds(Key::of(&header)).then_some(())?;
            let mut unknown = review.stale_for(own.stamp.latest_us());
            unknown.extend(review.gaps_for(own.stamp.at_us, own.stamp.latest_us()));
            (!unknown.is_empty()).then_some((own, header, &trail.switches, unknown))
        }));
        let Some(earliest_us) = doubted.iter().map(|it| it.0.stamp.at_us).min() else {
            return Vec::new();
        };
        let keys = doubted.iter().map(|it| Key::of(&it.1));
        let scope: Scope = keys.map(|key| KeyRange { first: key, last: key }).collect();
        let steps = gather(self.since(earliest_us, review), &scope, rewritten);
        let mut flow = engine.flow(steps.iter().flat_map(|it| [&it.step, &it.undo]));
        let (mut found, mut upstream) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for (own, header, passed, unknown) in doubted {
            let region = flow.region(header.vrf, Prefix::host(header.family, header.dst));
            let changes = &own.unpack().step.changes;
            let mut unheard = unknown.clone();
            // The flow says nothing of where a rewritten packet goes.
            let is_rewritten = rewritten.meets(&scope_of(&header));
            unheard.retain(|&switch| {
                is_rewritten
                    || passed.contains(network.switch_name(switch))
                    || network.has_switch(switch)
                        && changes.iter().any(|it| flow.leads(region, it.switch, switch))
            });
            match unheard.is_empty() {
                true => upstream.entry(own.position).or_default().push((header, unknown)),
                false => found.push((own.position, unheard)),
            }
        }
        if !upstream.is_empty() {
            let (records, is_named) =
                (self.since(earliest_us, review), |it| upstream.contains_key(&it));
            let mut replay =
                Replay::new(records, (&scope, rewritten), Order::Time, review, is_named, engine);
            while let Some(index) = replay.upcoming() {
                let position = replay.steps[index].position;
                for (header, unknown) in upstream.remove(&position).unwrap_or_default() {
                    let (engine, steps) = replay.engine();
                    found.push((position, feeders(engine, &steps[index], &header, unknown)));
                }
                replay.pass();
            }
        }
        let found = found.into_iter().filter(|it| !it.1.is_empty());
        let nothing = |position| Found::new(position, Judgement::default());
        found.map(|(position, unheard)| Found { unheard, ..nothing(position) }).collect()
    }
}

fn scope_of(header: &Header) -> Scope {
    KeyRange { first: Key::of(header), last: Key::of(header) }.into()
}

/// The `unknown` switches, if the step has another finding when they send the packet everywhere. One of
/// them may then have led it into a fault, or made it wanted. The engine is just before the step.
fn feeders(
    engine: &mut Engine,
    own: &Past,
    header: &Header,
    mut unknown: Vec<SwitchId>,
) -> Vec<SwitchId> {
    let network = engine.network().clone();
    unknown.retain(|&it| network.has_switch(it) && network.has_vrf(header.vrf));
    let flood = |&switch: &SwitchId| {
        let action = Action::Ports(network.switch(switch).ports.keys().cloned().collect());
        let dst = Prefix::host(header.family, header.dst);
        Change::new(switch, Seq(0), vec![Op::SetRoute { vrf: header.vrf, dst, action }])
    };
    unknown.retain(|&it| !network.switch(it).ports.is_empty());
    let flooding = Step { changes: unknown.iter().map(flood).collect(), ..Step::default() };
    let [known, flooded] = [Step::default(), flooding].map(|supposed| {
        let back = engine.inverse(&supposed);
        engine.apply(&supposed);
        let judgement = engine.judge_within(&own.step, &scope_of(header), &[]);
        [&own.undo, &back].into_iter().for_each(|it| engine.apply(it));
        judgement
    });
    let is_known = |it: &Violation| known.violations.iter().any(|old| old.topic() == it.topic());
    if flooded.violations.iter().all(is_known) { Vec::new() } else { unknown }
}

/// The stale switches on the witness's paths, or else those that alone make its header wanted.
pub(crate) fn surely_blocking(
    witness: &Violation,
    stale: &[SwitchId],
    engine: &Engine,
) -> Option<Vec<SwitchId>> {
    let network = engine.network();
    let hops = witness.hops().filter_map(|hop| network.switch_id(&hop.switch));
    let passed: Vec<SwitchId> = hops.filter(|it| stale.contains(it)).collect();
    if !passed.is_empty() {
        return Some(passed);
    }
    let needs_wanted = witness.kind == Kind::BlackHole && witness.finding != Some(Row::DeadEnd);
    let header =
        witness.header.resolve(network).filter(|_| needs_wanted && !engine.has_rewrites())?;
    let homes = engine.deliverers(&header);
    (!homes.is_empty() && homes.iter().all(|it| stale.contains(it))).then_some(homes)
}

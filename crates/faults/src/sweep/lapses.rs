//! Brings an acceptance back for more classes than a sweep can replay, once an overlap is over.
//!
//! No header can speak for those, since only some may have been mended. So their acceptance *lapses*,
//! and remembers when it last held. The engine then judges all that has changed since as one step. Where
//! that has no new finding of the fault's kind, nothing stands that wasn't accepted.
//!
//! New findings may be another fault's. If none has a path to the cause, that is *excused*, for one sweep
//! only: the other fault may just hide the mistake, and the step that bares it again is `safe`.

use std::collections::BTreeMap;
use std::slice::from_ref;

use foldhash::HashSet;
use hopcheck_engine::Engine;
use hopcheck_model::{
    Change, Expect, Header, KeyRange, Kind, Match, Op, Prefix, Reason, Scope, Seq, Step, SwitchId,
    Tables, Violation,
};

use super::accepted::{Accepted, Lapsed, Suspended};
use super::ranges::{difference, intersection, union};
use super::supply::{Source, Supplier, Unsupplied};
use super::{Sweep, stand_in};
use crate::probes::listed_prefixes;

/// With new findings in more prefixes than this, all of an acceptance waits for a later sweep.
const MOST_PREFIXES: usize = 32;
/// Telling two faults of a class apart takes a visit to each switch. Every sweep does it anew, and
/// pages wait for sweeps, so it gets seconds. The classes that are left aren't excused.
const MOST_VISITS: usize = 400_000;

#[derive(Default)]
pub(super) struct Reviewed {
    pub accepted: Vec<Accepted>,
    pub excused: Vec<Accepted>,
    pub is_cut_short: bool,
}

/// Takes out of `lapsed` what is accepted again. It waits while a replayed header has the overlap.
pub(super) async fn review(
    sweep: &Sweep,
    source: &mut Source<'_, impl Supplier>,
    lapsed: &mut Vec<Lapsed>,
    suspended: &[Suspended],
) -> Result<Reviewed, Unsupplied> {
    let (mut reviewed, mut visits) = (Reviewed::default(), MOST_VISITS);
    for it in lapsed.iter_mut().filter(|it| !it.is_overlapped_by(suspended)) {
        let (engine, step) = net_change(sweep, source, it).await?;
        let mut within = without_new_findings(&engine, &step, it, it.headers.within.clone());
        let left = difference(&it.headers.within, &within);
        let shared = with_another_cause(&engine, &step, it, &left);
        if !shared.ranges().is_empty() {
            // The other fault's prefixes may have been too many to set aside one by one.
            let alone = without_new_findings(&engine, &step, it, difference(&left, &shared));
            within = union([&within, &alone]);
            let spared =
                engine.snapshot().apply_sparing(&step, (it.kind, &it.cause), &shared, &mut visits);
            // The stand-in is a switch too.
            reviewed.is_cut_short |= visits <= engine.network().switch_slots();
            let shared = it.headers.to(shared);
            let spared = spared.iter().filter_map(|part| shared.and(part));
            reviewed.excused.extend(spared.map(|headers| Accepted::new(it.cause.clone(), headers)));
        }
        it.headers.within = difference(&it.headers.within, &within);
        reviewed.accepted.push(Accepted::new(it.cause.clone(), it.headers.to(within)));
    }
    lapsed.retain(|it| !it.headers.within.ranges().is_empty());
    Ok(reviewed)
}

/// The tables as they were when the acceptance last held, and one step that leads to the sweep's.
async fn net_change(
    sweep: &Sweep,
    source: &mut Source<'_, impl Supplier>,
    Lapsed { since, edits, headers, .. }: &Lapsed,
) -> Result<(Engine, Step), Unsupplied> {
    let now = source.open(Scope::default(), sweep.at).await?;
    let scope = union([&headers.within, &sweep.targets().scope(now.network.vrf_slots())]);
    let then = source.open_logged(scope.clone(), *since).await?;
    let (mut engine, mut gone) =
        (Engine::new(then.network, headers.within.clone()), HashSet::default());
    engine.mirror(&sweep.targets());
    source
        .rules(|switch, op| {
            engine.load(switch, from_ref(op));
            gone.insert(digest(switch, op));
        })
        .await?;
    engine.finish_load();
    engine.apply(&Step { intents: Some(then.intents), ..Step::default() });

    // Only the rules that differ are kept, since a shard may have millions.
    let mut differing = BTreeMap::<SwitchId, Difference>::new();
    source.open_logged(scope.clone(), sweep.at).await?;
    source
        .rules(|switch, op| {
            if !gone.remove(&digest(switch, op)) {
                differing.entry(switch).or_default().new.apply(op);
            }
        })
        .await?;
    source.open_logged(scope, *since).await?;
    source
        .rules(|switch, op| {
            if gone.contains(&digest(switch, op)) {
                differing.entry(switch).or_default().old.apply(op);
            }
        })
        .await?;
    let changes =
        differing.into_iter().map(|(id, it)| Change::new(id, Seq(0), it.old.ops_to_reach(&it.new)));
    let mut step = Step {
        changes: changes.collect(),
        edits: edits.clone(),
        intents: Some(now.intents),
        entangled: true,
        ..Step::default()
    };
    // A mistake counts even while nothing delivers its packets.
    let stand_in = stand_in::wanting_all(&now.network, &headers.within);
    step.edits.extend(stand_in.edits);
    step.changes.extend(stand_in.changes);
    Ok((engine, step))
}

#[derive(Default)]
struct Difference {
    old: Tables,
    new: Tables,
}

fn digest(switch: SwitchId, op: &Op) -> u128 {
    xxhash_rust::xxh3::xxh3_128(&postcard::to_allocvec(&(switch, op)).expect("it is plain data"))
}

/// The classes of a part that have both the lapsed cause and another of its kind, after the step.
fn with_another_cause(engine: &Engine, step: &Step, lapsed: &Lapsed, part: &Scope) -> Scope {
    if part.ranges().is_empty() || lapsed.kind == Kind::Intent {
        return Scope::default();
    }
    let mut now = engine.snapshot();
    now.apply(step);
    let own = now.classes_with(part, |_, cause| cause == lapsed.cause);
    now.classes_with(&own, |kind, cause| kind == lapsed.kind && cause != lapsed.cause)
}

/// Each witness's prefix is set aside as expected, until no other has a new finding.
fn without_new_findings(engine: &Engine, step: &Step, lapsed: &Lapsed, part: Scope) -> Scope {
    let Lapsed { kind, intent, .. } = lapsed;
    let (mut left, mut step) = (part.clone(), step.clone());
    for _ in 0..MOST_PREFIXES {
        let mut copy = engine.snapshot();
        let judgement = copy.judge_within(&step, &part, &[]);
        if judgement.doubt == Some(Reason::TooComplex) {
            break;
        }
        // Audits take no notice of unmodelled rules, so a finding that is in doubt counts.
        let all = judgement.violations.iter().chain(&judgement.suspected);
        let (own, others): (Vec<_>, Vec<_>) =
            all.partition(|it| it.topic() == (*kind, intent.as_ref()));
        let is_sure = judgement.doubt.is_none();
        if own.is_empty() || is_sure && !judgement.unexpected {
            return left;
        }
        let expect = |it: &Violation, matching| Expect {
            kind: it.kind,
            matching,
            intent: it.intent.clone(),
        };
        step.expect.extend(others.into_iter().map(|it| expect(it, Match::ANY)));
        for witness in own {
            let Header { vrf, family, dst, .. } =
                witness.header.resolve(copy.network()).expect("the engine named it");
            let named = listed_prefixes(witness).find(|it| it.holds(family, dst));
            let prefix = named.unwrap_or(Prefix::host(family, dst));
            left = difference(&left, &KeyRange::of(vrf, prefix).into());
            step.expect.push(expect(witness, Match::route(vrf, prefix)));
        }
    }
    Scope::default()
}

impl Lapsed {
    pub fn is_overlapped_by(&self, suspended: &[Suspended]) -> bool {
        suspended.iter().any(|it| it.overlap.cause.as_ref() == Some(&self.cause))
    }

    /// Its part in a shard, if it has one.
    pub fn within(&self, scope: &Scope) -> Option<Self> {
        let headers = self.headers.to(intersection(&self.headers.within, scope));
        (!headers.within.ranges().is_empty()).then(|| Self { headers, ..self.clone() })
    }
}

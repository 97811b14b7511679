//! What a replica needs for a diff: the step that takes its snapshot back to the earlier cut, and the one from there to the later.
//!
//! Each has one operation for each rule that differs, so neither grows with what came and went in between.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use foldhash::HashSet;
use hopcheck_engine::{Diff, Engine};
use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{
    Change, KeyRange, Op, Position, Scope, Seq, Step, SwitchId, Tables, Targets, Written,
};
use serde::{Deserialize, Serialize};

/// Further back, it is quicker to load the tables than to read what has become of them.
const MOST_OPS: usize = 3_000_000;

#[derive(Serialize, Deserialize)]
pub struct DiffSteps {
    back: Step,
    forth: Step,
    within: Scope,
    all_classes: u64,
    /// Nothing but routes, filters, groups and ports was written, and no switch was cleared.
    pub only_forwards: bool,
    #[serde(skip)]
    mirrored: Scope,
}

impl DiffSteps {
    /// For snapshots `at` a position. `proposed` comes after `to`. `None` if the network was edited after `from`,
    /// or that is too long ago.
    pub fn read(
        ledger: &Ledger,
        [from, to, at]: [Position; 3],
        proposed: &Step,
        (within, all_classes): (&Scope, u64),
    ) -> Result<Option<Self>, Error> {
        let head = ledger.head();
        let mut targets = head.targets;
        targets.note(proposed.ops().map(|it| it.1));
        let mirrored = targets.scope(head.setup.ok_or(Error::NoNetwork)?.network.vrf_slots());
        let held = Scope::from_iter(within.ranges().iter().chain(mirrored.ranges()).copied());
        let (mut ops, mut only_forwards, mut count) = (Vec::new(), true, 0);
        let mut note = |step: &Step, ops: &mut Vec<(SwitchId, Op)>| {
            only_forwards &= step.ops().all(|it| it.1.forwards() && *it.1 != Op::Clear);
            let is_held = |op: &Op| op.route().is_none_or(|(vrf, dst)| held.touches(vrf, dst));
            let own = step.ops().filter(|it| it.1.forwards() && is_held(it.1));
            ops.extend(own.map(|(switch, op)| (switch, op.clone())));
            step.edits.is_empty() && ops.len() <= MOST_OPS
        };
        for placed in ledger.steps(from).take((at.0 - from.0) as usize) {
            let placed = placed?;
            if !note(&placed.step, &mut ops) {
                return Ok(None);
            }
            count = if placed.position <= to { ops.len() } else { count };
        }
        let mut last = Vec::new();
        if !note(proposed, &mut last) {
            return Ok(None);
        }

        let earlier = written_rules(ledger, from, &ops, &held)?;
        let (mut later, mut latest) = (earlier.clone(), earlier.clone());
        ops[..count].iter().for_each(|(id, op)| later.entry(*id).or_default().apply(op));
        ops.iter().for_each(|(id, op)| latest.entry(*id).or_default().apply(op));
        let (back, mut forth) = (between(&latest, &earlier), between(&earlier, &later));
        forth.extend(last.into_iter().map(|(switch, op)| Change::new(switch, Seq(0), vec![op])));
        let [back, forth] = [back, forth].map(|it| entangled(it, &targets));
        Ok(Some(Self { back, forth, within: within.clone(), all_classes, only_forwards, mirrored }))
    }

    /// One shard's part, for [`Self::diff`].
    pub fn encode_for(&self, range: KeyRange) -> Bytes {
        let held = Scope::from_iter(self.mirrored.ranges().iter().copied().chain([range]));
        let own = |step: &Step| {
            let is_held = |op: &&Op| op.route().is_none_or(|(vrf, dst)| held.touches(vrf, dst));
            let changes = step.changes.iter().map(|it| {
                Change::new(it.switch, it.seq, it.ops.iter().filter(is_held).cloned().collect())
            });
            let changes = changes.filter(|it| !it.ops.is_empty()).collect();
            Step { changes, entangled: step.entangled, ..Step::default() }
        };
        let (back, forth) = (own(&self.back), own(&self.forth));
        let (within, mirrored) = (self.within.within(range).collect(), Scope::default());
        let own = Self { back, forth, within, mirrored, ..*self };
        postcard::to_stdvec(&own).expect("steps are plain data").into()
    }

    /// `None` if the snapshot lacks the tables that some rewrite sends packets to.
    pub fn diff(
        encoded: &[u8],
        mut snapshot: Engine,
        is_unwanted: Arc<AtomicBool>,
    ) -> Option<Diff> {
        let own: Self = postcard::from_bytes(encoded).expect("the leader has this protocol");
        let mut diff = Diff::new(own.all_classes, is_unwanted);
        if !own.within.ranges().is_empty() && !own.forth.changes.is_empty() {
            snapshot.lacks_for(&own.back).is_empty().then(|| snapshot.apply(&own.back))?;
            snapshot.lacks_for(&own.forth).is_empty().then_some(())?;
            snapshot.diff(&own.forth, &own.within, &mut diff);
        }
        Some(diff)
    }
}

/// The rules at a position that these operations write. Of the routes that a `clear` takes, only those `held`.
fn written_rules(
    ledger: &Ledger,
    position: Position,
    ops: &[(SwitchId, Op)],
    held: &Scope,
) -> Result<BTreeMap<SwitchId, Tables>, Error> {
    let mut all = BTreeMap::<_, Tables>::new();
    if ops.is_empty() {
        return Ok(all);
    }
    let written = HashSet::from_iter(ops.iter().map(|(switch, op)| (*switch, op.written())));
    let cleared = HashSet::from_iter(written.iter().filter(|it| it.1.is_none()).map(|it| it.0));
    let routes = ops.iter().filter_map(|it| it.1.route()).map(|(vrf, dst)| KeyRange::of(vrf, dst));
    let scope = if cleared.is_empty() { routes.collect() } else { held.clone() };
    for rules in ledger.tables(&scope, position)? {
        let rules = rules?;
        let is_written =
            |switch, key| cleared.contains(&switch) || written.contains(&(switch, key));
        for (_, switch, op) in rules.others.iter().filter(|it| it.2.forwards()) {
            if cleared.contains(switch) || written.contains(&(*switch, op.written())) {
                all.entry(*switch).or_default().apply(op);
            }
        }
        for ((vrf, dst), cell) in rules.routes() {
            if is_written(cell.switch, Some(Written::Route(vrf, dst)))
                && let Some(action) = cell.action()
            {
                let action = rules.actions[action as usize].clone();
                all.entry(cell.switch).or_default().apply(&Op::SetRoute { vrf, dst, action });
            }
        }
    }
    Ok(all)
}

fn between(from: &BTreeMap<SwitchId, Tables>, to: &BTreeMap<SwitchId, Tables>) -> Vec<Change> {
    let none = Tables::default();
    let gone = from.keys().filter(|it| !to.contains_key(it));
    let own = |id: &SwitchId| {
        let ops = from.get(id).unwrap_or(&none).ops_to_reach(to.get(id).unwrap_or(&none));
        Change::new(*id, Seq(0), ops)
    };
    to.keys().chain(gone).map(own).filter(|it| !it.ops.is_empty()).collect()
}

fn entangled(changes: Vec<Change>, targets: &Targets) -> Step {
    let step = Step { changes: changes.into_iter().collect(), ..Step::default() };
    Step { entangled: targets.is_written_by(&step), ..step }
}

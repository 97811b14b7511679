//! Which destinations some steps may alter, as far as can be told without reading any route.

use foldhash::HashMap;
use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{KeyRange, Match, Name, Op, Position, Scope, Step, SwitchId, Target};

/// The destinations of each step, if they follow a position in turn. Unlike a step's footprint, a
/// filter counts only for those that it matches, or that the one it replaces did.
pub fn touched<'a>(
    ledger: &Ledger,
    position: Position,
    steps: impl Iterator<Item = &'a Step> + Clone,
) -> Result<Vec<Scope>, Error> {
    let head = ledger.head();
    let vrfs = head.setup.ok_or(Error::NoNetwork)?.network.vrf_slots();
    let written =
        steps.clone().flat_map(Step::ops).filter_map(|(switch, op)| filter_of(switch, op));
    // Every match that each of those filters has had so far.
    let mut matches: HashMap<_, Vec<Match>> = written.map(|(key, _)| (key, Vec::new())).collect();
    if !matches.is_empty() {
        for rules in ledger.tables(&Scope::default(), position)? {
            rules?.for_each(|switch, op| {
                if let Some((key, matching)) = filter_of(switch, op) {
                    matches.entry(key).and_modify(|known| known.extend(matching));
                }
            });
        }
    }
    let scope_of = |step: &Step| {
        let mut is_broad = step.entangled || !step.edits.is_empty() || step.intents.is_some();
        let mut ranges = Vec::new();
        for (switch, op) in step.ops() {
            if let Some((vrf, dst)) = op.route() {
                ranges.push(KeyRange::of(vrf, dst));
            } else if let Some((key, matching)) = filter_of(switch, op) {
                let known = matches.entry(key).or_default();
                known.extend(matching);
                ranges.extend(known.iter().flat_map(|matching| destinations(matching, vrfs)));
                // A rewritten packet meets filters under another destination.
                is_broad |= !head.targets.is_empty() || op.rewrite().is_some();
            } else {
                is_broad = true;
            }
        }
        if is_broad { Scope::everything() } else { ranges.into_iter().collect() }
    };
    Ok(steps.map(scope_of).collect())
}

/// The key of the filter that an operation writes, and its new match.
fn filter_of(switch: SwitchId, op: &Op) -> Option<((SwitchId, Name), Option<Match>)> {
    match op {
        Op::SetFilter(filter) => Some(((switch, filter.id.clone()), Some(filter.matching))),
        Op::DeleteFilter { id } => Some(((switch, id.clone()), None)),
        _ => None,
    }
}

fn destinations(matching: &Match, vrfs: usize) -> impl Iterator<Item = KeyRange> {
    Target::around(matching)
        .flat_map(move |it| it.vrfs(vrfs).map(move |vrf| KeyRange::of(vrf, it.dst)))
}

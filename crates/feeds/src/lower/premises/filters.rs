//! Marks a switch's filters as the output of lowering, so that an edit of them by hand is in doubt.

use std::sync::Arc;

use hopcheck_model::{Action, Claim, Filter, Name, Op, PortSet, Premise, Tables};

const LOWERED: Name = Name::new_static("lowered");
const ADVICE: &str = "its filters were worked out from its own rules, so only a deny with a priority of 0 or more can be written by hand; \
    edit a dump of those rules, and give it to `hopcheck agent --propose`, or import the dumps from before and after";

/// Says that the switch has just these filters, and whatever denies are put above them.
pub fn claim_filters(tables: &mut Tables) {
    let premise = Premise { id: LOWERED, claim: Claim::Lowered, why: ADVICE.into() };
    tables.apply(&Op::SetPremise(premise.into()));
    for filter in Vec::from_iter(tables.filters.values().cloned()) {
        claim(filter, tables);
    }
}

fn claim(filter: Arc<Filter>, tables: &mut Tables) {
    let premise = Premise { id: filter.id.clone(), claim: Claim::Filter(filter), why: "".into() };
    tables.apply(&Op::SetPremise(premise.into()));
}

/// Once a deny by hand is installed, the router's own filters take its place. A controller that
/// deletes or replaces it later means the real rule, which would stay in the tables. So while a
/// lowered deny overlaps it, its id is kept for a filter that acts on no port, and can't be edited.
pub fn keep_used_ids(lowered: &mut Tables, record: &Tables) {
    let is_kept = |filter: &Filter| filter.ports.as_ref().is_some_and(PortSet::is_empty);
    let earlier = record.premises.lowered_filters().filter(|it| is_kept(it));
    let by_hand = record.filters.values().filter(|it| it.is_deny_on_top());
    let denies = lowered.filters.values().filter(|it| it.action == Action::Deny && !is_kept(it));
    let doubts = lowered.unmodelled.values().map(|it| it.matching);
    // The real rule may have become an unmodelled one.
    let standing = Vec::from_iter(denies.map(|it| it.matching).chain(doubts));
    for used in by_hand.chain(earlier) {
        let is_free = !lowered.premises.by_id().contains_key(&used.id);
        if is_free && standing.iter().any(|it| it.overlaps(&used.matching)) {
            let (priority, ports) = (i64::MIN, Some(PortSet::default()));
            let filter = Arc::new(Filter { priority, ports, ..Filter::clone(used) });
            lowered.apply(&Op::SetFilter(filter.clone()));
            claim(filter, lowered);
        }
    }
}

/// For the difference of two dumps, the second of which has these tables. A base from an earlier
/// release numbers its filters otherwise, and this puts those that remain of it in doubt.
pub(crate) fn restate_lowered(tables: &Tables, ops: &mut Vec<Op>) {
    let writes_filters =
        ops.iter().any(|op| matches!(op, Op::SetFilter(_) | Op::DeleteFilter { .. }));
    let restating = tables.premises.restoring(&LOWERED);
    if writes_filters && tables.premises.is_lowered() && !ops.contains(&restating) {
        ops.push(restating);
    }
}

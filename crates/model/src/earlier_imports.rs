//! Switches whose filters an earlier release worked out. Those have no [`Claim::Lowered`], so no
//! premise would show that a change by hand has outdated them. They are told by their ids.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Change, Claim, Name, Op, Step, SwitchId, Written};

/// How the ids begin that `import` and the agent gave to the filters for a device's rules.
const ID_STARTS: [&str; 6] = ["nft ", "ip rule ", "rp_filter", "xfrm ", "table ", "ACL "];

const ADVICE: &str = "an earlier release worked out this switch's filters, and didn't say what they rest on; \
    import it again, or upgrade its agent";

/// It is shown every switch's tables, in any order, and then each change that is recorded.
#[derive(Clone, Debug, Default)]
pub struct EarlierImports(BTreeMap<SwitchId, Marks>);

#[derive(Clone, Debug, Default)]
struct Marks {
    imported_filters: BTreeSet<Name>,
    is_lowered: bool,
    /// With any, it has those about routes and ports that its filters need.
    has_premises: bool,
}

fn is_an_importers(id: &Name) -> bool {
    ID_STARTS.iter().any(|it| id.starts_with(it))
}

fn moves_packets(op: &Op) -> bool {
    matches!(op.written(), Some(Written::Route(..) | Written::Group(_) | Written::Port(_)))
}

impl EarlierImports {
    pub fn learn(&mut self, switch: SwitchId, op: &Op) {
        match op {
            Op::SetFilter(filter) if filter.priority <= 0 && is_an_importers(&filter.id) => {
                let own = self.0.entry(switch).or_default();
                own.imported_filters.extend((!own.is_lowered).then(|| filter.id.clone()));
            }
            Op::SetPremise(premise) => {
                let own = self.0.entry(switch).or_default();
                own.has_premises = true;
                if premise.claim == Claim::Lowered {
                    (own.is_lowered, own.imported_filters) = (true, BTreeSet::new());
                }
            }
            Op::DeleteFilter { id } => {
                _ = self.0.get_mut(&switch).map(|it| it.imported_filters.remove(id))
            }
            Op::Clear => _ = self.0.remove(&switch),
            _ => {}
        }
    }

    /// Whether there could be a [`Self::doubt`] about this change.
    pub(crate) fn bear_on(change: &Change) -> bool {
        change
            .ops
            .iter()
            .any(|op| matches!(op.written(), Some(Written::Filter(_))) || moves_packets(op))
    }

    /// As much of it as is needed for this step, for which one of a switch's ids will do.
    pub(crate) fn for_step(&self, step: &Step) -> Self {
        let copy = |change: &Change| {
            let own = self.0.get(&change.switch)?;
            let imported_filters = own.imported_filters.first().cloned().into_iter().collect();
            Some((change.switch, Marks { imported_filters, ..*own }))
        };
        Self(step.changes.iter().filter_map(copy).collect())
    }

    /// Says why a proposal can't be judged, if it can't.
    pub fn doubt(&self, change: &Change) -> Option<&'static str> {
        let own = self.0.get(&change.switch)?;
        let renews = |op: &Op| match op {
            Op::SetPremise(premise) => premise.claim == Claim::Lowered,
            op => *op == Op::Clear,
        };
        let may_outdate = |op: &Op| match op {
            // Their priorities began at 0.
            Op::SetFilter(it) => {
                !it.is_deny_on_top() || it.priority == 0 || is_an_importers(&it.id)
            }
            Op::DeleteFilter { .. } => true,
            op => moves_packets(op) && !own.has_premises,
        };
        let is_in_doubt = !own.imported_filters.is_empty()
            && !change.ops.iter().any(renews)
            && change.ops.iter().any(may_outdate);
        is_in_doubt.then_some(ADVICE)
    }
}

//! What proposals are checked against before they are judged. It is read from the tables once, and
//! then follows the changes, so that no proposal has to wait for the tables.

use std::collections::{BTreeMap, BTreeSet};

use crate::json::Malformed;
use crate::management::PortRoles;
use crate::{Change, Claim, EarlierImports, Name, Network, Op, Step, SwitchId};

#[derive(Clone, Debug, Default)]
pub struct Inventory {
    roles: PortRoles,
    filters: BTreeMap<SwitchId, FilterIds>,
    imports: EarlierImports,
}

/// Deleting an absent filter does nothing, and so is safe. But where the filters were worked out from a
/// device's rules, the id may be meant for one of those, which the device will indeed delete.
#[derive(Clone, Debug, Default)]
struct FilterIds {
    ids: BTreeSet<Name>,
    /// The premises that say that they were worked out.
    lowered_by: BTreeSet<Name>,
}

impl Inventory {
    /// Whether a [`Self::check`] of this change could fail.
    pub fn bears_on(change: &Change, network: &Network) -> bool {
        PortRoles::bear_on(change, network) || EarlierImports::bear_on(change)
    }

    /// Whether there is anything to [`Self::learn`] from it.
    pub fn is_set_by(op: &Op) -> bool {
        PortRoles::are_set_by(op) || FilterIds::are_set_by(op)
    }

    /// Whether a change that passes a check now may fail it after this step.
    pub fn is_narrowed_by(&self, step: &Step) -> bool {
        let is_lowered = |switch| self.filters.get(&switch).is_some_and(FilterIds::is_lowered);
        step.ops().any(|(switch, op)| {
            PortRoles::are_set_by(op)
                || matches!(op, Op::SetPremise(it) if it.claim == Claim::Lowered)
                || deleted(op).is_some() && is_lowered(switch)
        })
    }

    pub fn learn(&mut self, switch: SwitchId, op: &Op) {
        self.roles.learn(switch, op);
        self.imports.learn(switch, op);
        if FilterIds::are_set_by(op) {
            self.filters.entry(switch).or_default().learn(op);
        }
    }

    /// As much of it as is needed to check this step.
    pub fn for_step(&self, step: &Step) -> Self {
        let mut filters = BTreeMap::<_, FilterIds>::new();
        for change in &step.changes {
            if let Some(all) = self.filters.get(&change.switch) {
                all.copy_for(change, filters.entry(change.switch).or_default());
            }
        }
        Self { roles: self.roles.for_step(step), filters, imports: self.imports.for_step(step) }
    }

    /// Checks the next change. If it passes, what it sets holds for later ones.
    pub fn check(&mut self, change: &Change, network: &Network) -> Result<(), Malformed> {
        let mut filters = FilterIds::default();
        self.filters
            .get(&change.switch)
            .into_iter()
            .for_each(|it| it.copy_for(change, &mut filters));
        filters.check(change, network)?;
        if let Some(problem) = self.imports.doubt(change) {
            return Err(Malformed::new("switch", problem));
        }
        self.roles.check(change, network)?;
        for op in change.ops.iter().filter(|op| FilterIds::are_set_by(op)) {
            self.filters.entry(change.switch).or_default().learn(op);
            self.imports.learn(change.switch, op);
        }
        Ok(())
    }
}

impl FilterIds {
    fn are_set_by(op: &Op) -> bool {
        matches!(op, Op::SetFilter(_) | Op::DeleteFilter { .. } | Op::Clear) || op.is_of_a_premise()
    }

    fn is_lowered(&self) -> bool {
        !self.lowered_by.is_empty()
    }

    fn learn(&mut self, op: &Op) {
        match op {
            Op::SetFilter(filter) => _ = self.ids.insert(filter.id.clone()),
            Op::DeleteFilter { id } => _ = self.ids.remove(id),
            Op::SetPremise(it) if it.claim == Claim::Lowered => {
                self.lowered_by.insert(it.id.clone());
            }
            Op::SetPremise(it) => _ = self.lowered_by.remove(&it.id),
            Op::DeletePremise { id } => _ = self.lowered_by.remove(id),
            Op::Clear => *self = Self::default(),
            _ => {}
        }
    }

    /// A switch may have very many filters, so only those that the change deletes are copied.
    fn copy_for(&self, change: &Change, copy: &mut Self) {
        copy.lowered_by.clone_from(&self.lowered_by);
        copy.ids.extend(change.ops.iter().filter_map(|op| self.ids.get(deleted(op)?)).cloned());
    }

    fn check(mut self, change: &Change, network: &Network) -> Result<(), Malformed> {
        for (index, op) in change.ops.iter().enumerate() {
            if let Some(id) = deleted(op).filter(|id| self.is_lowered() && !self.ids.contains(*id))
            {
                let problem = format!(
                    "{:?} has no filter {id:?}, and its filters are worked out from the device's own \
                     rules; to delete one of those, use `hopcheck agent --propose`, or import both dumps",
                    network.switch_name(change.switch)
                );
                return Err(Malformed::new(&format!("ops[{index}].id"), problem));
            }
            self.learn(op);
        }
        Ok(())
    }
}

fn deleted(op: &Op) -> Option<&Name> {
    if let Op::DeleteFilter { id } = op { Some(id) } else { None }
}

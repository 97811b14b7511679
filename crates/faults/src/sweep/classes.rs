//! Tells which destination addresses the rules treat alike at one position of a replay.
//!
//! It may tell apart addresses that fare alike, but never joins two that don't. VRFs are left out,
//! since a rewrite can take an address into any of them.

use std::collections::BTreeSet;

use foldhash::{HashMap, HashSet};
use hopcheck_model::{
    Action, Family, Header, Intent, Masked, Match, Op, Prefix, Step, SwitchId, VrfId,
};

/// Equal for headers that fare alike.
#[derive(Debug, PartialEq, Eq, Hash)]
pub(super) struct Class {
    /// With a `dst` of zero.
    other_fields: Header,
    longest: Prefix,
    in_masks: Vec<bool>,
}

#[derive(Default)]
pub(super) struct Classes {
    /// Where each prefix has a route. `None` is any other rule, which counts even after it has gone.
    prefixes: HashMap<Prefix, HashSet<Option<(SwitchId, VrfId)>>>,
    lengths: BTreeSet<u8>,
    /// Those that have gaps.
    masks: BTreeSet<Masked>,
    /// Premises and interfaces can make any address unmodelled.
    is_each_apart: bool,
}

impl Classes {
    pub fn of(&self, header: &Header) -> Class {
        let Header { family, dst, .. } = *header;
        let mut around =
            self.lengths.range(..=family.width()).map(|&it| Prefix::new(family, dst, it));
        let longest = match self.is_each_apart {
            true => Prefix::host(family, dst),
            false => {
                around.rfind(|it| self.prefixes.contains_key(it)).unwrap_or(Prefix::all(family))
            }
        };
        let in_masks = self.masks.iter().map(|it| it.holds(family, dst)).collect();
        Class { other_fields: Header { dst: 0, ..*header }, longest, in_masks }
    }

    pub fn apply(&mut self, step: &Step) {
        step.ops().for_each(|(switch, op)| self.load(switch, op));
        for Intent { matching, except, .. } in step.intents.as_deref().unwrap_or_default() {
            except.iter().chain([matching]).for_each(|it| self.add_match(it));
        }
    }

    pub fn load(&mut self, switch: SwitchId, op: &Op) {
        match op {
            Op::SetRoute { vrf, dst, action } => {
                self.add(*dst, Some((switch, *vrf)));
                self.add_targets(action);
            }
            Op::DeleteRoute { vrf, dst } => {
                if let Some(rules) = self.prefixes.get_mut(dst)
                    && rules.remove(&Some((switch, *vrf)))
                    && rules.is_empty()
                {
                    self.prefixes.remove(dst);
                }
            }
            Op::SetFilter(filter) => {
                self.add_match(&filter.matching);
                self.add_targets(&filter.action);
            }
            Op::SetUnmodelled(rule) => self.add_match(&rule.matching),
            Op::SetLocal(local) => self.add(local.dst, None),
            Op::SetPremise(_) | Op::SetInterfaces(_) => self.is_each_apart = true,
            Op::SetGroup { .. }
            | Op::SetPort { .. }
            | Op::Clear
            | Op::DeleteGroup { .. }
            | Op::DeleteFilter { .. }
            | Op::DeleteUnmodelled { .. }
            | Op::DeleteLocal { .. }
            | Op::DeletePremise { .. } => {}
        }
    }

    fn add(&mut self, prefix: Prefix, route: Option<(SwitchId, VrfId)>) {
        self.lengths.insert(prefix.length());
        self.prefixes.entry(prefix).or_default().insert(route);
    }

    fn add_match(&mut self, matching: &Match) {
        match matching.dst.and_then(Masked::as_prefix) {
            Some(prefix) => self.add(prefix, None),
            None => self.masks.extend(matching.dst),
        }
    }

    /// A packet that is rewritten to its own address comes round sooner than its neighbours do.
    fn add_targets(&mut self, action: &Action) {
        let Action::Rewrite(rewrite) = action else { return };
        let ends = rewrite.encap.iter().map(|it| (it.family, it.dst));
        for (family, dst) in ends.chain(rewrite.set.dst.map(Family::split)) {
            self.add(Prefix::host(family, dst), None);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn are_alike(classes: &Classes, addresses: [u128; 2]) -> bool {
        let [a, b] = addresses.map(|it| classes.of(&Header::to(VrfId(0), Family::V6, it)));
        a == b
    }

    #[test]
    fn a_prefix_is_apart_until_its_last_route_in_any_vrf_has_gone() {
        let (mut classes, dst) = (Classes::default(), Prefix::new(Family::V6, 256, 120));
        let routes = [(0, 0), (1, 0), (1, 1)].map(|(switch, vrf)| (SwitchId(switch), VrfId(vrf)));
        for (switch, vrf) in routes {
            classes.load(switch, &Op::SetRoute { vrf, dst, action: Action::Deliver });
        }
        for (switch, vrf) in routes {
            assert!(are_alike(&classes, [256, 511]) && !are_alike(&classes, [511, 512]));
            classes.load(switch, &Op::DeleteRoute { vrf, dst });
        }
        assert!(are_alike(&classes, [511, 512]));
    }

    #[test]
    fn a_mask_with_gaps_tells_addresses_apart() {
        let mut classes = Classes::default();
        classes.add_match(&Match { dst: Some(Masked::new(Family::V6, 1, 1)), ..Match::ANY });
        assert!(are_alike(&classes, [1, 3]) && !are_alike(&classes, [1, 2]));
    }
}

//! The destinations that rewrites give packets.
//!
//! Without rewrites, a route matters only to headers that start inside its prefix. A route for a
//! target matters to other headers too, so a shard mirrors the targets of the rewrites that it holds.
//! So does any route of a switch whose premises reach far, which every shard follows.

use crate::{
    Action, Edit, Family, KeyRange, Match, Op, Prefix, Rewrite, Scope, Step, SwitchId, VrfId,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A prefix in one VRF or, with `None`, in all that there are or come to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Target {
    pub vrf: Option<VrfId>,
    pub dst: Prefix,
}

impl Target {
    /// Targets that hold all the destinations of a match.
    pub fn around(matching: &Match) -> impl Iterator<Item = Target> + use<> {
        let (vrf, dst, own) = (matching.vrf, matching.dst, matching.family());
        let families = Family::ALL.into_iter().filter(move |&it| own.is_none_or(|own| own == it));
        families
            .map(move |it| Target { vrf, dst: dst.map_or(Prefix::all(it), |dst| dst.enclosing()) })
    }

    /// The VRFs that it is in, of a network with this many.
    pub fn vrfs(self, vrf_slots: usize) -> impl Iterator<Item = VrfId> {
        self.vrf.map_or(0..vrf_slots as u32, |vrf| vrf.0..vrf.0 + 1).map(VrfId)
    }
}

impl Rewrite {
    /// Whether it does nothing but take off a header. It then delivers a packet that has only one.
    pub fn only_decaps(&self) -> bool {
        *self == Rewrite::decap()
    }

    /// Where `set` moves the headers that a rule for `source` acts on, if it moves them.
    pub fn moves_to(&self, source: Target) -> impl Iterator<Item = Target> {
        // Any header may lie under one that is taken off.
        let own = Match { vrf: source.vrf, dst: Some(source.dst.into()), ..Match::ANY };
        Target::around(if self.decap { &Match::ANY } else { &own }).filter_map(|from| {
            let dst = self.set.dst.map(Family::split).filter(|it| it.0 == from.dst.family());
            let dst = dst.map(|(family, bits)| Prefix::host(family, bits));
            (dst.is_some() || self.set.vrf.is_some())
                .then(|| Target { vrf: self.set.vrf.or(from.vrf), dst: dst.unwrap_or(from.dst) })
        })
    }

    /// The destination of each outer header.
    pub fn tunnel_ends(&self) -> impl Iterator<Item = Target> {
        self.encap
            .iter()
            .map(|it| Target { vrf: Some(it.vrf), dst: Prefix::host(it.family, it.dst) })
    }
}

impl Action {
    pub fn rewrite(&self) -> Option<&Rewrite> {
        if let Action::Rewrite(rewrite) = self { Some(rewrite) } else { None }
    }

    /// The part of a rewrite that names ports or a group, and otherwise the action itself.
    pub fn forwarding(&self) -> &Action {
        self.rewrite().and_then(|rewrite| rewrite.then.as_ref()).unwrap_or(self)
    }

    /// Whether it picks the packet's way on: ports, or a tunnel.
    pub fn steers(&self) -> bool {
        matches!(self.forwarding(), Action::Ports(_) | Action::Group(_))
            || self.rewrite().is_some_and(|it| !it.encap.is_empty())
    }
}

impl Step {
    /// Whether it sets a rewrite or a premise that reaches far, or adds a VRF.
    pub fn may_need_other_rules(&self) -> bool {
        self.ops().any(|(_, op)| op.rewrite().is_some() || op.reaches_far())
            || self.edits.iter().any(|it| matches!(it, Edit::AddVrf { .. }))
    }
}

impl Op {
    fn ends_tunnels(&self) -> bool {
        self.rewrite().is_some_and(|it| it.decap)
    }

    /// Where the rewrite that this installs sends packets, each with the rule's own destinations.
    pub fn targets(&self) -> Vec<(Target, Target)> {
        let Some(rewrite) = self.rewrite() else { return Vec::new() };
        let sources: Vec<Target> = match self {
            Op::SetFilter(filter) => Target::around(&filter.matching).collect(),
            _ => {
                self.route().map(|(vrf, dst)| Target { vrf: Some(vrf), dst }).into_iter().collect()
            }
        };
        let targets = |source| rewrite.moves_to(source).chain(rewrite.tunnel_ends());
        sources.into_iter().flat_map(|source| targets(source).map(move |it| (it, source))).collect()
    }
}

/// The routes that bear on other destinations than their own: those for some targets, and all of some
/// switches. The targets of one VRF are disjoint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Targets {
    prefixes: BTreeMap<Option<VrfId>, BTreeSet<Prefix>>,
    /// At least the switches with a premise that [reaches far](crate::Claim::reaches_far). A
    /// ledger finds them again in its tables.
    #[serde(skip)]
    followed: BTreeSet<SwitchId>,
    /// Some rule that was noted decapsulates, though no tunnel may lead to it. A snapshot stores this apart.
    #[serde(skip)]
    pub has_tunnel_end: bool,
}

impl Targets {
    /// Whether every destination's verdicts rest on its own rules alone. If not, a shard depends on
    /// others' routes, by way of a rewrite or of a premise.
    pub fn is_empty(&self) -> bool {
        !self.has_targets() && self.followed.is_empty()
    }

    /// Whether it has any but followed switches.
    pub fn has_targets(&self) -> bool {
        !self.prefixes.is_empty()
    }

    /// Whether a switch whose tables aren't known could send packets through a tunnel.
    pub fn may_tunnel(&self) -> bool {
        self.has_tunnel_end || self.has_targets()
    }

    /// Whether the step is the first to allow for that.
    pub fn is_first_to_tunnel(&self, step: &Step) -> bool {
        !self.may_tunnel()
            && step.ops().any(|(_, op)| op.ends_tunnels() || !op.targets().is_empty())
    }

    pub fn iter(&self) -> impl Iterator<Item = Target> {
        self.prefixes.iter().flat_map(|(&vrf, all)| all.iter().map(move |&dst| Target { vrf, dst }))
    }

    /// Says whether the set grew.
    pub fn insert(&mut self, target: Target) -> bool {
        if self.covers(target) {
            return false;
        }
        let all = self.prefixes.entry(target.vrf).or_default();
        while let Some(&inside) =
            all.range(target.dst..).next().filter(|it| target.dst.covers(**it))
        {
            all.remove(&inside);
        }
        all.insert(target.dst)
    }

    /// Adds the targets of the rewrites that the operations install, and says whether the set grew.
    pub fn note<'a>(&mut self, ops: impl IntoIterator<Item = &'a Op>) -> bool {
        let mut grew = false;
        for op in ops {
            self.has_tunnel_end |= op.ends_tunnels();
            op.targets().into_iter().for_each(|(target, _)| grew |= self.insert(target));
        }
        grew
    }

    /// Adds the switches that the operations give a premise which reaches far.
    pub fn note_followed<'a>(&mut self, ops: impl IntoIterator<Item = (SwitchId, &'a Op)>) {
        self.followed.extend(ops.into_iter().filter(|it| it.1.reaches_far()).map(|it| it.0));
    }

    /// Says whether the set grew.
    pub fn follow(&mut self, switch: SwitchId) -> bool {
        self.followed.insert(switch)
    }

    pub fn followed(&self) -> impl Iterator<Item = SwitchId> {
        self.followed.iter().copied()
    }

    pub fn follows(&self, switch: SwitchId) -> bool {
        self.followed.contains(&switch)
    }

    /// Adds the step's targets, and says whether it is entangled: it writes a route that can act on a
    /// target, or brings a new target, which earlier steps may have written to.
    pub fn note_step(&mut self, step: &Step) -> bool {
        self.note_followed(step.ops());
        self.note(step.ops().map(|(_, op)| op)) || self.is_written_by(step)
    }

    /// Whether the step writes a route that can act on a target, or one of a followed switch.
    pub fn is_written_by(&self, step: &Step) -> bool {
        let mut routes = step.ops().filter_map(|(switch, op)| Some((switch, op.route()?)));
        routes.any(|(switch, (vrf, dst))| self.is_written_at(switch, vrf, dst))
    }

    /// Likewise, for one route.
    #[inline]
    pub fn is_written_at(&self, switch: SwitchId, vrf: VrfId, dst: Prefix) -> bool {
        self.follows(switch) || self.has_targets() && self.touches(Target { vrf: Some(vrf), dst })
    }

    /// Whether the step brings a target or a switch that isn't in the set.
    pub fn lacks_one_of(&self, step: &Step) -> bool {
        step.ops().flat_map(|(_, op)| op.targets()).any(|(target, _)| !self.covers(target))
            || step.ops().any(|(switch, op)| op.reaches_far() && !self.follows(switch))
    }

    /// Whether the step writes such a route, or does anything but write routes.
    pub fn may_feel(&self, step: &Step) -> bool {
        !step.edits.is_empty()
            || step.ops().any(|it| it.1.route().is_none())
            || self.is_written_by(step)
    }

    /// Whether the operation sets a route or a filter that can act on a target.
    pub fn has_rule(&self, op: &Op) -> bool {
        match *op {
            Op::SetRoute { vrf, dst, .. } => self.touches(Target { vrf: Some(vrf), dst }),
            Op::SetFilter(ref filter) => {
                Target::around(&filter.matching).any(|it| self.touches(it))
            }
            _ => false,
        }
    }

    pub fn covers(&self, target: Target) -> bool {
        let sets = [None, target.vrf].into_iter().filter_map(|vrf| self.prefixes.get(&vrf));
        sets.filter_map(|all| all.range(..=target.dst).next_back()).any(|it| it.covers(target.dst))
    }

    /// Whether a rule for these destinations can act on a target.
    pub fn touches(&self, rule: Target) -> bool {
        let overlaps = |all: &BTreeSet<Prefix>| {
            let nearest = [all.range(..rule.dst).next_back(), all.range(rule.dst..).next()];
            nearest.into_iter().flatten().any(|it| it.overlaps(rule.dst))
        };
        match rule.vrf {
            None => self.prefixes.values().any(overlaps),
            vrf => [None, vrf].iter().filter_map(|vrf| self.prefixes.get(vrf)).any(overlaps),
        }
    }

    /// Whether a single address in the prefix is a target, in any VRF, as that of a translation or a tunnel is.
    pub fn has_an_address_in(&self, dst: Prefix) -> bool {
        self.prefixes.values().any(|all| {
            let mut inside = all.range(dst..).take_while(|it| dst.covers(**it));
            inside.any(|it| it.length() == it.family().width())
        })
    }

    /// The keys, in a network with this many VRFs.
    pub fn scope(&self, vrf_slots: usize) -> Scope {
        let ranges = |it: Target| it.vrfs(vrf_slots).map(move |vrf| KeyRange::of(vrf, it.dst));
        self.iter().flat_map(ranges).collect()
    }
}

impl Extend<Target> for Targets {
    fn extend<I: IntoIterator<Item = Target>>(&mut self, targets: I) {
        targets.into_iter().for_each(|target| _ = self.insert(target));
    }
}

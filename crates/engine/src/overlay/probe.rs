//! Whether a step alters what becomes of the packets that are rewritten to one target.
//!
//! What happens to a packet next depends on its outermost header alone. So the step is held against
//! the target's own classes, once for all that rides on them.

use std::rc::Rc;

use foldhash::HashMap;
use hopcheck_model::{Action, SwitchId};

use super::rewriters::{Switches, has_few_rewriters, rewriters, rewrites_at};
use super::riders::Harm;
use super::tunnels::Reroute;
use super::usage::{Usage, is_replugged, leads_to};
use crate::judge::{Upstream, own_changed_switches};
use crate::kinds::Kinds;
use crate::store::{ClassId, Dest, Plane, Rule, Side, Sided};
use crate::walk::{Class, Walker};

/// With more switches upstream of a change than this, all rewrites are taken to lead to it.
const MOST_INGRESS: usize = 64;
/// What it costs, in visits, to see whether a step bears on one target.
const TARGET_VISITS: usize = 20;

/// Lasts for one step. Once a hurried step is left, it finds no harm.
pub(crate) struct Probe<'w, 'p> {
    pub(super) plane: &'p Plane,
    pub(super) walker: &'w mut Walker,
    /// Whether the step expects a loop, so that one which a tunnel's own header has may not stand for its riders'.
    pub(super) expects_loops: bool,
    /// Whether the [`Marks`](super::Marks) are followed apart, if at all.
    pub(super) ignores_marks: bool,
    /// For some changed switches, the ends of the tunnels that they begin, sorted.
    pub(super) tunnels_from: HashMap<SwitchId, Vec<Dest>>,
    /// For some changed switches, the last routes asked about, and where they lead.
    pub(super) reroutes: HashMap<SwitchId, Rc<Reroute>>,
    /// How many ends have had a changed switch.
    pub(super) asked: usize,
}

impl<'w, 'p> Probe<'w, 'p> {
    /// `None` if there is nothing to go by.
    pub fn new(
        plane: &'p Plane,
        walker: &'w mut Walker,
        expects_loops: bool,
        ignores_marks: bool,
    ) -> Option<Self> {
        let (tunnels_from, reroutes, asked) = Default::default();
        (!plane.delta.edited && plane.settings.shortcuts).then_some(Self {
            plane,
            walker,
            expects_loops,
            ignores_marks,
            tunnels_from,
            reroutes,
            asked,
        })
    }

    pub(super) fn has_time(&mut self) -> bool {
        let has_time = self.walker.sketcher.pace.allow(TARGET_VISITS).is_continue();
        self.walker.sketcher.pace.spend(TARGET_VISITS);
        has_time
    }

    /// The parts of a target in which packets may fare otherwise. They meet the step by their own header,
    /// or else as riders with this harm.
    pub(super) fn harm_within(&mut self, target: Dest, ridden: Option<&Harm>) -> Vec<(Dest, Harm)> {
        let plane = self.plane;
        let is_one_class = |dest: Dest| match plane.routes.class_over(dest).0 {
            ClassId::Trunk(_) => plane.routes.classes_inside(dest).next().is_none(),
            ClassId::Leaf(_) => true,
        };
        let is_listed = ridden.is_none()
            && !is_one_class(target)
            && self.walker.sketcher.pace.allow_family(plane, target).is_continue();
        let usage = is_listed.then(|| Usage::of_step(plane, &mut self.walker.fans, target));
        // Where switches steer, or a rewrite sends out of ports, routes don't tell what comes to them.
        let usage = usage.flatten().filter(|usage| {
            let mut changed = plane.delta.refiltered.iter().chain(&plane.delta.replugged);
            plane.rewrites.forwarders().is_empty()
                || !usage.is_steered && changed.all(|&it| self.forwarders_to(it).next().is_none())
        });
        self.walker.hits.target_by_switch += u64::from(usage.is_some());
        let parts = usage.map_or(vec![target], Usage::into_parts);
        let is_plain = plane.rewrites.forwarders().is_empty() && !plane.rewrites.meets(target);
        let arriving = (is_listed && is_plain && !parts.is_empty())
            .then(|| Usage::arriving(plane, &mut self.walker.fans, target))
            .flatten();
        self.walker.hits.target_by_ingress += u64::from(arriving.is_some());
        let (sent, ingress) =
            arriving.map_or((Vec::new(), None), |(sent, own)| (sent.into_parts(), Some(own)));
        let parts = parts.into_iter().map(|part| (part, ingress.clone()));
        let harmed =
            parts.chain(sent.into_iter().map(|part| (part, None))).filter_map(|(part, ingress)| {
                self.has_time().then_some(())?;
                let kinds = ridden.map_or(Kinds::all(), |harm| harm.kinds);
                match is_one_class(part) {
                    true => Some((part, self.harm_to_class(&Class::over(plane, part), ridden)?)),
                    false => Some((part, Harm { kinds, ingress })),
                }
            });
        harmed.collect()
    }

    /// Likewise, for one class. It tells only from where packets may come to a state that differs.
    pub(super) fn harm_to_class(&mut self, class: &Class, ridden: Option<&Harm>) -> Option<Harm> {
        let changed: Switches = match ridden {
            None => {
                let changed = own_changed_switches(class).into_iter();
                changed.filter(|&switch| self.may_differ(class, switch)).collect()
            }
            Some(Harm { ingress: Some(ingress), .. }) => {
                ingress.iter().copied().filter(|&switch| rewrites_at(class, switch)).collect()
            }
            Some(_) if has_few_rewriters(class, MOST_INGRESS) => rewriters(class),
            Some(harm) => return Some(harm.clone()),
        };
        self.walker.hits.target_unchanged += u64::from(changed.is_empty());
        let kinds = ridden.map_or(Kinds::all(), |harm| harm.kinds);
        (!changed.is_empty()).then(|| Harm { kinds, ingress: self.ingress(class, &changed) })
    }

    /// False if a packet of the class that didn't start at the switch takes the steps there that it did.
    fn may_differ(&mut self, class: &Class, switch: SwitchId) -> bool {
        let (plane, views) = (self.plane, Sided::from_fn(|side| self.plane.view(side)));
        let steers = |switch| {
            [views.before, views.after].iter().any(|it| it.config(switch).may_steer(class.dest))
        };
        let route = class.action(Side::After, switch);
        if route != class.action(Side::Before, switch)
            || route.is_some_and(|action| is_replugged(plane, switch, action))
            || self.forwarders_to(switch).next().is_some()
        {
            return true;
        }
        let is_refiltered = plane.delta.refiltered.binary_search(&switch).is_ok();
        let leaves = |action| {
            matches!(plane.actions.get(action).forwarding(), Action::Ports(_) | Action::Group(_))
        };
        let mut sends = |&peer: &SwitchId| {
            let rule = class.action(Side::After, peer).map(|action| Rule { switch: peer, action });
            steers(peer)
                || rule.is_some_and(|it| leads_to(plane, &mut self.walker.fans, it, switch))
        };
        is_refiltered && route.is_some_and(leaves)
            || (is_refiltered || steers(switch))
                && views.after.config(switch).peers.iter().any(&mut sends)
    }

    /// The switch and its peers, if they have rewrites that send out of ports by themselves.
    fn forwarders_to(&self, switch: SwitchId) -> impl Iterator<Item = SwitchId> + use<'p> {
        let (all, config) =
            (self.plane.rewrites.forwarders(), self.plane.view(Side::After).config(switch));
        let near = config.peers.iter().copied().chain([switch]);
        near.take_while(|_| !all.is_empty()).filter(|it| all.contains_key(it))
    }

    /// The switches whose rewrites may give a packet of the class a path to one of these, if they are few.
    pub(super) fn ingress(&mut self, class: &Class, changed: &[SwitchId]) -> Option<Vec<SwitchId>> {
        let mut upstream = Upstream::of(changed);
        upstream.extend(self.walker, class, MOST_INGRESS).then_some(())?;
        let near = upstream.switches.iter().flat_map(|&switch| self.forwarders_to(switch));
        let mut ingress: Vec<SwitchId> = near.chain(upstream.switches.iter().copied()).collect();
        ingress.sort_unstable();
        ingress.dedup();
        Some(ingress)
    }
}

//! Whether a step is *idle*: each state has the same outcome on both sides, and no changed one loops.
//! Of a header that no rule would deliver, only loops and dead ends count.

use hopcheck_model::{Header, Key, Match, Scope, Step, SwitchId};
use hopcheck_tables::{ActionId, Does};

use super::firm::all_switches;
use crate::Engine;
use crate::area::{Area, areas, changed_switches};
use crate::sets::Set;
use crate::store::{Dest, Ingress, Rule, Side, Sided};
use crate::walk::{Analysis, Class, Ending, Vertex, Walker};

impl Engine {
    /// A count that stays as it is across the judging of a step only if the step is idle. `None` if
    /// there are intents, which may turn on more than outcomes.
    pub fn stirs(&self) -> Option<u64> {
        self.plane.intents.is_empty().then_some(self.walker.stirred)
    }

    /// Likewise for a step that touches only these headers, so that other intents don't count.
    pub fn stirs_for(&self, headers: impl IntoIterator<Item = Match>) -> Option<u64> {
        let plane = &self.plane;
        let has_intent = |it| Area::of(plane, &it).any(|area| plane.intents.may_concern(area));
        let has_one = !plane.intents.is_empty() && headers.into_iter().any(has_intent);
        (!has_one).then_some(self.walker.stirred)
    }

    /// The switches that have a rule which would deliver the header.
    pub fn deliverers(&self, header: &Header) -> Vec<SwitchId> {
        let class = Class::over(&self.plane, Dest::host(Key::of(header))).only(header);
        let switches = self.network().switches().map(|(switch, _)| switch);
        switches.filter(|&switch| may_deliver(&class, switch)).collect()
    }

    /// Applies a step that only changes tables, and says whether it is idle for the headers that no rule
    /// rewrites. It is exact where [`Engine::stirs`] may err, but walks each class, and says no if the
    /// step touches more than so many.
    pub fn apply_and_is_idle(&mut self, step: &Step, most_classes: usize) -> bool {
        self.apply_and_is_idle_within(step, None, most_classes)
    }

    /// Likewise for a part of the scope.
    pub fn apply_and_is_idle_within(
        &mut self,
        step: &Step,
        scope: Option<&Scope>,
        most_classes: usize,
    ) -> bool {
        self.across_within(step, scope, |plane, walker| {
            let areas = areas(plane);
            let classes = || areas.iter().flat_map(|area| area.classes(plane));
            !plane.intents.owned.may_matter(plane)
                && classes().nth(most_classes).is_none()
                && classes()
                    .filter(|class| !plane.rewrites.meets(class.dest))
                    .all(|class| is_idle(walker, &class) && !walker.has_given_up())
        })
    }
}

fn is_idle(walker: &mut Walker, class: &Class) -> bool {
    walker.tidy(&class.plane.settings);
    walker.bdd.allow(u64::MAX);
    let views = Sided::from_fn(|side| class.plane.view(side));
    let is_wanted = all_switches(class, &[]).into_iter().any(|switch| may_deliver(class, switch));
    changed_switches(class).into_iter().all(|switch| {
        let arrivals = Sided::from_fn(|side| &views[side].config(switch).arrivals);
        arrivals.before.pairs(arrivals.after).into_iter().all(|indexes| {
            let Sided { before, after } = Sided::from_fn(|side| {
                let root = Vertex::Ingress(Ingress { switch, index: indexes[side] });
                let analysis = Analysis::new(walker, views[side], class, [root]);
                let id = analysis.graph.id(root);
                let stuck = analysis.graph.ending_in(&mut walker.bdd, Ending::is_stuck)[id];
                let fate = analysis.fate(id);
                let mut losses = analysis.losses(&mut walker.bdd, &[id]);
                losses.retain(|finding, _| is_wanted || !finding.needs_wanted());
                let [denied, lost] =
                    [fate.denied, fate.lost].map(|it| if is_wanted { it } else { Set::NONE });
                ([fate.delivered, denied, lost, fate.looping, stuck], losses)
            });
            let causes = before.1.keys().chain(after.1.keys()).map(|cause| {
                [&before.1, &after.1].map(|it| it.get(cause).copied().unwrap_or_default()).into()
            });
            before.0.into_iter().zip(after.0).chain(causes).all(|(had, has): (Set, Set)| {
                let [lost, gained] = [walker.bdd.minus(had, has), walker.bdd.minus(has, had)];
                [lost, gained].into_iter().all(|set| class.pick(&mut walker.bdd, set).is_none())
            })
        })
    })
}

fn may_deliver(class: &Class, switch: SwitchId) -> bool {
    let (plane, view) = (class.plane, class.plane.view(Side::After));
    let filters = view.steering(switch, &class.whole()).into_iter().map(|it| it.rule);
    filters.chain(class.action(Side::After, switch)).any(|Rule { action, .. }| {
        let forwards = plane.tables.switch(switch).actions.get(action).does == Does::Forward;
        let ports = plane.tables.live_ports(Side::After, switch, action);
        action == ActionId::DELIVER || forwards && ports.meets(&view.wiring(switch).edges)
    })
}

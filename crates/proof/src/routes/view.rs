//! The rules and labels of one class.

use hopcheck_model::SwitchId;
use hopcheck_tables::{
    ActionId, Dest, Does, Label, Layer, LayerId, PortId, PortMask, Side, Slot, Switch, Tables,
};
use smallvec::SmallVec;

use super::steers::Steer;
use super::{Steers, flag, local_flaws};
use crate::acl::{Colour, Zones};
use crate::marks::Flaws;
use crate::rewrites::Access;

/// The states of a switch in which one filter acts, or with none the routes do.
pub(super) type Holder = (SwitchId, Option<Slot>);

/// Some states of one switch that have one rule and one label.
#[derive(Clone, Debug)]
pub(crate) struct Part {
    /// The filter that acts, if the routes don't.
    pub steer: Option<Slot>,
    /// [`ActionId::PLACEHOLDER`] if there is no route.
    pub action: ActionId,
    pub label: Label,
    /// The links by which packets come to it. `None` is all.
    pub links: Option<PortMask>,
}

impl Part {
    /// What it does wrong by itself. The ACL before a null route of [`Colour::EXIT`] is neither in a colour
    /// nor an exit's, so the route may as well deny.
    pub fn local_flaws(&self, switch: &Switch) -> Flaws {
        let may_deny = self.action == ActionId::DISCARD && Colour::of(self.label) == Colour::EXIT;
        local_flaws(switch, self.action) | Flaws::UNEVEN.when(may_deny)
    }

    /// One of its switch's links, if their `in` ACL counts as part of its exits'.
    pub fn arrival(&self, tables: &Tables, zones: &Zones, switch: SwitchId) -> Option<PortId> {
        (Colour::of(self.label) == Colour::EXIT).then(|| zones.arrival(tables, switch))?
    }

    pub fn access(&self) -> Access {
        match self.steer {
            Some(_) => Access::Steered,
            None if self.label.height == Label::NONE.height => Access::Switch,
            None => Access::Links,
        }
    }
}
pub(crate) type Parts = SmallVec<[Part; 2]>;

pub(crate) struct View<'a> {
    pub tables: &'a Tables,
    /// Longest first.
    layers: SmallVec<[&'a Layer; 6]>,
    steers: SmallVec<[&'a [Steer]; 2]>,
    /// The flags of all its layers.
    pub flags: u8,
}

impl<'a> View<'a> {
    /// With no layer, nothing has a rule or a label.
    #[inline]
    pub fn new(tables: &'a Tables, all: &'a Steers, layer: Option<LayerId>) -> Self {
        let mut view = Self { tables, layers: SmallVec::new(), steers: SmallVec::new(), flags: 0 };
        for id in layer.into_iter().flat_map(|layer| tables.layers.outward(layer)) {
            let layer = &tables.layers[id];
            view.flags |= layer.notes.flags;
            view.layers.push(layer);
            if layer.notes.flags & flag::STEERS != 0 {
                view.steers.push(all.of(id));
            }
        }
        view
    }

    #[inline]
    pub fn route(&self, switch: SwitchId) -> ActionId {
        self.layers
            .iter()
            .find_map(|layer| layer.get(switch)?.route())
            .unwrap_or(ActionId::PLACEHOLDER)
    }

    /// The label of the states in which a switch's routes act.
    #[inline]
    pub fn label(&self, switch: SwitchId) -> Label {
        let labelled = self.layers.iter().filter(|layer| layer.notes.flags & flag::LABELS != 0);
        labelled.filter_map(|layer| layer.get(switch)).fold(Label::NONE, |label, member| {
            let own = member.label();
            Label {
                height: label.height.min(own.height),
                colour: if label.colour == 0 { own.colour } else { label.colour },
            }
        })
    }

    pub fn has_steers(&self) -> bool {
        !self.steers.is_empty()
    }

    #[inline]
    pub fn has_steers_at(&self, switch: SwitchId) -> bool {
        self.steers.iter().any(|steers| !Steers::at(steers, switch).is_empty())
    }

    fn steers_at(&self, switch: SwitchId) -> impl Iterator<Item = &'a Steer> + Clone {
        self.steers.iter().flat_map(move |steers| Steers::at(steers, switch))
    }

    /// The filter that acts on arrivals by a link, if the routes don't, and the state's label.
    #[inline]
    pub fn state(&self, (switch, port): (SwitchId, PortId)) -> (Option<Slot>, Label) {
        let label = self.label(switch);
        if self.steers.is_empty() {
            return (None, label);
        }
        self.steered(switch, port)
            .map_or((None, label), |(slot, height)| (Some(slot), Label { height, ..label }))
    }

    /// The filter that acts on arrivals by a link, and its height.
    fn steered(&self, switch: SwitchId, port: PortId) -> Option<(Slot, u32)> {
        let (filters, mut top) = (&self.tables.switch(switch).filters, None::<Steer>);
        for steers in &self.steers {
            for steer in Steers::at(steers, switch) {
                match &mut top {
                    Some(top) if top.slot == steer.slot => {
                        top.height = top.height.min(steer.height)
                    }
                    Some(top) if top.order(steer, filters).is_lt() => {}
                    _ if filters.list(steer.list).binds(Some(port)) => top = Some(*steer),
                    _ => {}
                }
            }
        }
        top.filter(|it| it.action != ActionId::PERMIT).map(|it| (it.slot, it.height))
    }

    #[inline]
    pub fn action(&self, switch: SwitchId, steer: Option<Slot>) -> ActionId {
        steer.map_or_else(
            || self.route(switch),
            |slot| self.tables.switch(switch).filters.entry(slot).action,
        )
    }

    /// Visits the rules that the links of an action lead to.
    #[inline]
    pub fn visit_next(&self, id: SwitchId, action: ActionId, mut visit: impl FnMut(Holder)) {
        let switch = self.tables.switch(id);
        let (act, wiring) = (switch.actions.get(action), switch.wiring(Side::After));
        for port in act.ports.iter().filter(|_| act.does == Does::Forward) {
            if let Some((peer, far)) = wiring.face(port).peer() {
                let steer = if self.steers.is_empty() { None } else { self.steered(peer, far) };
                visit((peer, steer.map(|it| it.0)));
            }
        }
    }

    /// The first is that of the routes, which entries and rewritten packets may come to in any case.
    #[inline]
    pub fn parts(&self, switch: SwitchId) -> Parts {
        let own = Part {
            steer: None,
            action: self.route(switch),
            label: self.label(switch),
            links: None,
        };
        let mut parts = Parts::new();
        parts.push(own);
        if !self.steers.is_empty() {
            self.add_steered_parts(switch, &mut parts);
        }
        parts
    }

    fn add_steered_parts(&self, switch: SwitchId, parts: &mut Parts) {
        let filters = &self.tables.switch(switch).filters;
        let mut steers = SmallVec::<[&Steer; 4]>::new();
        self.steers_at(switch).for_each(|steer| steers.push(steer));
        if steers.is_empty() {
            return;
        }
        steers.sort_by(|a, b| a.order(b, filters).then(a.height.cmp(&b.height)));
        steers.dedup_by_key(|it| it.slot);
        let (mut routed, mut taken) =
            (self.tables.switch(switch).wiring(Side::After).links.clone(), PortMask::NONE);
        for &Steer { slot, height, list, action, .. } in steers {
            let bound = filters.list(list).ports.as_ref().expect("only bound filters are members");
            let own = bound.minus(&taken);
            if action != ActionId::PERMIT && !own.is_empty() {
                let (label, links) = (Label { height, ..parts[0].label }, Some(own.and(&routed)));
                parts.push(Part { steer: Some(slot), action, label, links });
                routed = routed.minus(&own);
            }
            taken = taken.or(bound);
        }
        parts[0].links = Some(routed);
    }
}

/// Every layer that has a member at a switch.
pub(crate) fn members_at(tables: &Tables, switch: SwitchId) -> Vec<LayerId> {
    let actions =
        tables.switch(switch).actions.iter().map(|it| it.0).chain([ActionId::PLACEHOLDER]);
    actions.flat_map(|action| tables.layers_with(switch, action)).collect()
}

/// The layers strictly inside a prefix that have a member at a switch, each before those inside it.
/// `over` is the longest layer that holds the prefix.
pub(crate) fn inner_members(
    tables: &Tables,
    (dest, over): (Dest, LayerId),
    switch: SwitchId,
    only_placeholders: bool,
) -> Vec<LayerId> {
    let (layers, actions) = (&tables.layers, &tables.switch(switch).actions);
    let placeholders = actions.get(ActionId::PLACEHOLDER).user_bound();
    if layers[over].inner == 0 || dest.is_host() || only_placeholders && placeholders == 0 {
        return Vec::new();
    }
    let most = if only_placeholders { placeholders } else { actions.rule_count() };
    if layers.count_inside(dest, over, most) < most {
        let mut inside = Vec::new();
        layers.find_members(layers.inside(dest).map(|it| it.1), switch, |id, member| {
            if !only_placeholders || member.route().is_none() {
                inside.push(id);
            }
        });
        return inside;
    }
    let mut inside = if only_placeholders {
        tables.layers_with(switch, ActionId::PLACEHOLDER).collect()
    } else {
        members_at(tables, switch)
    };
    inside.retain(|&id| layers[id].dest != dest && dest.contains(layers[id].dest));
    inside.sort_unstable_by_key(|&id| layers[id].dest);
    inside
}

//! Reads the rules back out of an engine, as the operations that would load them.

use foldhash::HashMap;
use hopcheck_model::{Header, Intent, KeyRange, Match, Name, Op, Prefix, Scope, SwitchId, VrfId};
use hopcheck_tables::{ActionId, Cube, Does, Side, Tables};
use std::sync::Arc;

use crate::Engine;
use crate::store::Rule;

/// Takes the rules of some tables. Routes come last, in key order.
pub trait RuleReader {
    fn take(&mut self, switch: SwitchId, rule: &Op);

    /// If not, this permit or deny may be left out. A shard has millions.
    fn needs_acl_entry(&self, _: SwitchId, _id: &Name) -> bool {
        true
    }

    /// Likewise for a route, which is asked about in its turn. Unless it `may_end` a path other than by a loss, or rewrites,
    /// it only forwards over links or discards.
    fn needs_route(
        &mut self,
        _: SwitchId,
        _: (VrfId, Prefix),
        _may_end: impl FnOnce() -> bool,
    ) -> bool {
        true
    }
}

impl<F: FnMut(SwitchId, &Op)> RuleReader for F {
    fn take(&mut self, switch: SwitchId, rule: &Op) {
        self(switch, rule);
    }
}

impl Engine {
    pub fn declared_intents(&self) -> &Arc<[Intent]> {
        &self.plane.intents.declared
    }

    /// Gives the routes that touch a scope, and all other rules that the engine holds but premises.
    pub fn read_rules(&self, scope: &Scope, reader: &mut impl RuleReader) {
        self.read_rules_meeting(scope, None, reader);
    }

    pub fn has_no_premises(&self) -> bool {
        self.plane.outdated.has_no_premises()
    }

    /// Whether its tables are all that it knows of the switches: there are no unmodelled rules, premises or interfaces.
    pub fn is_plain(&self) -> bool {
        let plane = &self.plane;
        self.unmodelled_switches() == 0
            && self.has_no_premises()
            && plane
                .tables
                .switch_ids()
                .all(|it| plane.local.interfaces(it).is_none_or(|own| own.is_empty()))
    }

    /// Gives the rules that a header of the scope can meet. It gives none, and says so, if those wouldn't tell its paths.
    pub fn read_rules_for(&self, header: &Header, reader: &mut impl RuleReader) -> bool {
        let suffice = self.is_plain() && self.plane.rewrites.is_empty();
        let dst = Prefix::host(header.family, header.dst);
        if suffice {
            let own = Cube::of(&Match::route(header.vrf, dst));
            self.read_rules_meeting(&KeyRange::of(header.vrf, dst).into(), own, reader);
        }
        suffice
    }

    fn read_rules_meeting(
        &self,
        scope: &Scope,
        headers: Option<Cube>,
        reader: &mut impl RuleReader,
    ) {
        let (plane, tables) = (&self.plane, &self.plane.tables);
        tables.switch_ids().for_each(|it| self.read_named_rules(it, headers, reader));
        for (switch, local) in plane.local.iter() {
            reader.take(switch, &Op::SetLocal(local.clone().into()));
        }
        for (switch, owned) in plane.intents.owned.declared.iter() {
            reader.take(switch, &Op::SetOwned(owned.clone()));
        }
        // A switch's routes mostly come in runs with one action, and its own tables are seldom in the cache.
        let mut last_asked = vec![None::<(ActionId, bool)>; tables.switch_ids().count()];
        let mut actions = HashMap::default();
        for (dest, layer) in tables.layers.iter().filter(|(it, _)| scope.touches(it.vrf, it.prefix))
        {
            for rule in plane.rules(layer) {
                let may_end = || {
                    let own = &mut last_asked[rule.switch.index()];
                    own.take_if(|it| it.0 != rule.action);
                    own.get_or_insert_with(|| (rule.action, may_end(tables, rule))).1
                };
                if !reader.needs_route(rule.switch, (dest.vrf, dest.prefix), may_end) {
                    continue;
                }
                let spelled = || tables.switch(rule.switch).action(rule.action);
                let action = actions.entry(rule).or_insert_with(spelled).clone();
                reader.take(rule.switch, &Op::SetRoute { vrf: dest.vrf, dst: dest.prefix, action });
            }
        }
    }

    fn read_named_rules(&self, id: SwitchId, headers: Option<Cube>, reader: &mut impl RuleReader) {
        let (plane, switch) = (&self.plane, self.plane.tables.switch(id));
        for (name, group) in switch.actions.defined_groups() {
            let ports = switch.port_set(&switch.actions.get(group).ports);
            reader.take(id, &Op::SetGroup { id: name.clone(), ports });
        }
        for (slot, entry) in switch.filters.iter(Side::After) {
            let is_acl_entry = [ActionId::PERMIT, ActionId::DENY].contains(&entry.action);
            if (!is_acl_entry || reader.needs_acl_entry(id, &entry.id))
                && headers.is_none_or(|it| switch.filters.cube(slot).overlaps(&it))
            {
                reader.take(id, &Op::SetFilter(switch.filter(slot).into()));
            }
        }
        for port in switch.wiring(Side::After).down.iter() {
            reader.take(id, &Op::SetPort { port: switch.port_name(port).clone(), up: false });
        }
        for rule in plane.unmodelled.declared(id) {
            reader.take(id, &Op::SetUnmodelled(rule.clone()));
        }
        if let Some(interfaces) = plane.local.interfaces(id) {
            reader.take(id, &Op::SetInterfaces(interfaces.clone()));
        }
    }
}

fn may_end(tables: &Tables, Rule { switch, action }: Rule) -> bool {
    let own = tables.switch(switch);
    match own.actions.get(action).does {
        Does::Forward => {
            tables.ports(Side::After, switch, action).meets(&own.wiring(Side::After).edges)
        }
        does => does != Does::Discard,
    }
}

//! Reads the rules back out of an engine, as the operations that would load them.

use foldhash::HashMap;
use hopcheck_model::{Intent, Name, Op, Scope, SwitchId};
use hopcheck_tables::{ActionId, Side};
use std::sync::Arc;

use crate::Engine;

/// Takes the rules of some tables. Routes come last, in key order.
pub trait RuleReader {
    fn take(&mut self, switch: SwitchId, rule: &Op);

    /// If not, this permit or deny may be left out. A shard has millions.
    fn needs_acl_entry(&self, _: SwitchId, _id: &Name) -> bool {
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
        let (plane, tables) = (&self.plane, &self.plane.tables);
        tables.switch_ids().for_each(|it| self.read_named_rules(it, reader));
        for (switch, local) in plane.local.iter() {
            reader.take(switch, &Op::SetLocal(local.clone().into()));
        }
        for (switch, owned) in plane.intents.owned.declared.iter() {
            reader.take(switch, &Op::SetOwned(owned.clone()));
        }
        let mut actions = HashMap::default();
        for (dest, layer) in tables.layers.iter().filter(|(it, _)| scope.touches(it.vrf, it.prefix))
        {
            for rule in plane.rules(layer) {
                let spelled = || tables.switch(rule.switch).action(rule.action);
                let action = actions.entry(rule).or_insert_with(spelled).clone();
                reader.take(rule.switch, &Op::SetRoute { vrf: dest.vrf, dst: dest.prefix, action });
            }
        }
    }

    fn read_named_rules(&self, id: SwitchId, reader: &mut impl RuleReader) {
        let (plane, switch) = (&self.plane, self.plane.tables.switch(id));
        for (name, group) in switch.actions.defined_groups() {
            let ports = switch.port_set(&switch.actions.get(group).ports);
            reader.take(id, &Op::SetGroup { id: name.clone(), ports });
        }
        for (slot, entry) in switch.filters.iter(Side::After) {
            let is_acl_entry = [ActionId::PERMIT, ActionId::DENY].contains(&entry.action);
            if !is_acl_entry || reader.needs_acl_entry(id, &entry.id) {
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

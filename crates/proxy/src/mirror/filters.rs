//! Joins a stage's ACL tables into the one list of filters that the model has.
//!
//! Each table acts on what those before it have permitted, and the table that chooses VRFs comes last.

use std::sync::Arc;

use hopcheck_model::{Action, Filter, Match, Op, Rewrite, Stage, Unmodelled, VrfId};

use super::Mirror;
use super::packets::Packets;
use crate::mapping::{Effect, TableKind};
use crate::p4;
use crate::pipeline::{EntryKey, Unknown};

/// Tables multiply where they have permits. Past this, the whole switch is unmodelled.
const MOST_FILTERS: usize = 20_000;

#[derive(Clone)]
struct AclRule {
    /// The entry that it comes from. A table's last rule, for what no entry matches, has its default's key.
    key: Arc<EntryKey>,
    packets: Packets,
    action: Action,
}

pub fn lacks_vrf(own: &str) -> Unknown {
    format!("the VRF {own:?}, which the network lacks")
}

impl Mirror {
    pub(super) fn all_filters(&self) -> Vec<Op> {
        let mut ops = Vec::new();
        for stage in [Stage::In, Stage::Out] {
            let Some(mut rules) = self.joined(stage, &mut ops) else {
                let all = self.entries.keys().filter(|it| self.is_filter(it));
                let what = format!("ACLs that come to over {MOST_FILTERS} filters");
                let why = self.why(&what, all.map(|it| EntryKey::clone(it)).collect());
                let all = Unmodelled { id: "ACLs".into(), matching: Match::ANY, hook: None, why };
                return vec![Op::SetUnmodelled(all.into())];
            };
            if let Some(vrf) = self.first_vrf().filter(|_| stage == Stage::In) {
                let passed = rules.iter_mut().filter(|it| it.action == Action::Permit);
                passed.for_each(|it| it.action = self.lookup(vrf));
            }
            while rules.pop_if(|it| it.action == Action::Permit).is_some() {}
            ops.extend(rules.into_iter().rev().zip(1..).map(|(rule, priority)| {
                let AclRule { key, packets: Packets { matching, port }, action } = rule;
                let id = format!("{} #{priority}", self.pipeline.describe(&key)).into();
                let ports = port.map(|it| [it].into_iter().collect());
                Op::SetFilter(Filter { id, stage, priority, ports, matching, action }.into())
            }));
        }
        ops
    }

    /// That of a packet which no table gives one, since a VRF doesn't cross a link. `None` if routes have
    /// VRFs that are chosen by something the mapping leaves out, such as a VLAN.
    fn first_vrf(&self) -> Option<VrfId> {
        let kinds = || self.pipeline.tables.values().filter_map(|it| it.kind.as_ref());
        let has_routes = |with_vrfs| {
            kinds()
                .any(|it| matches!(it, TableKind::Routes { vrf, .. } if vrf.is_some() == with_vrfs))
        };
        let chooses = kinds().any(|it| matches!(it, TableKind::Vrfs { .. }));
        self.names.default_vrf().filter(|_| chooses || has_routes(false) && !has_routes(true))
    }

    /// One in the only VRF changes nothing, and would make every route overlap every other.
    fn lookup(&self, vrf: VrfId) -> Action {
        let is_the_only = self.names.network.vrfs().count() == 1;
        if is_the_only { Action::Permit } else { Rewrite::lookup(vrf).into() }
    }

    /// The first that matches a packet acts.
    fn joined(&self, stage: Stage, unmodelled: &mut Vec<Op>) -> Option<Vec<AclRule>> {
        let (mut acls, mut vrfs) = (Vec::new(), Vec::new());
        for (&id, table) in &self.pipeline.tables {
            match &table.kind {
                Some(TableKind::Filters { stage: own, .. }) if *own == stage => {
                    acls.push((id, &Effect::Permit))
                }
                Some(TableKind::Vrfs { otherwise }) if stage == Stage::In => {
                    vrfs.push((id, otherwise))
                }
                _ => {}
            }
        }
        let mut joined =
            vec![AclRule { key: Arc::default(), packets: Packets::ALL, action: Action::Permit }];
        for (table, otherwise) in acls.into_iter().chain(vrfs) {
            let own = self.rules_of_table(table, stage, otherwise, unmodelled);
            for earlier in std::mem::take(&mut joined) {
                let within = |it: &AclRule| {
                    Some(AclRule {
                        packets: it.packets.intersection(&earlier.packets)?,
                        ..it.clone()
                    })
                };
                match earlier.action {
                    Action::Permit => joined.extend(own.iter().filter_map(within)),
                    _ => joined.push(earlier),
                }
                if joined.len() > MOST_FILTERS {
                    return None;
                }
            }
        }
        Some(joined)
    }

    /// The highest priority first. The last matches every packet.
    fn rules_of_table(
        &self,
        table: u32,
        stage: Stage,
        otherwise: &Effect,
        unmodelled: &mut Vec<Op>,
    ) -> Vec<AclRule> {
        let first = EntryKey { table, priority: i32::MIN, ..EntryKey::default() };
        let (default, no_action) = (EntryKey::default_of(table), p4::Action::default());
        let (effect, action) = self.last_filter(table).unwrap_or((otherwise, &no_action));
        let action = self.filter_action(table, Some(effect), action).unwrap_or_else(|what| {
            unmodelled.push(self.unmodelled(&default, Match::ANY, None, what));
            Action::Permit
        });
        let mut rules =
            vec![AclRule { key: default.clone().into(), packets: Packets::ALL, action }];
        for (key, entry) in self.entries.range(first..default) {
            let effect = entry.action.as_ref().and_then(|it| self.pipeline.effect_in(table, it));
            let packets =
                self.packets_of(key, Some(stage)).filter(|_| effect != Some(&Effect::Harmless));
            let Some((packets, left_out)) = packets else { continue };
            let action = entry.action.as_ref().ok_or_else(|| "an action profile here".into());
            let action =
                action.and_then(|it| self.filter_action(table, effect, it)).and_then(|action| {
                    let differs = |it: &&AclRule| {
                        it.action != action && it.packets.intersection(&packets).is_some()
                    };
                    match (rules.iter().rfind(differs), left_out) {
                        (None, Some(_)) => Ok(None),
                        (_, Some(what)) => Err(what),
                        (Some(rival), _)
                            if rival.key.priority == key.priority && !rival.key.is_default =>
                        {
                            Err("which of two entries with the same priority acts".into())
                        }
                        _ => Ok(Some(action)),
                    }
                });
            match action {
                Ok(Some(action)) => {
                    if packets == Packets::ALL {
                        rules.clear();
                    }
                    rules.push(AclRule { key: key.clone(), packets, action });
                }
                // Whichever packets it matches, they would fare the same without it.
                Ok(None) => {}
                Err(what) => unmodelled.push(self.unmodelled(key, packets.matching, None, what)),
            }
        }
        let idle = rules[1..].iter().take_while(|it| it.action == rules[0].action).count();
        rules.drain(1..=idle);
        rules.reverse();
        rules
    }

    /// An ACL's default action, if that is a filter's which doesn't let packets pass as they are.
    pub(super) fn last_filter(&self, table: u32) -> Option<(&Effect, &p4::Action)> {
        let key = Some(EntryKey::default_of(table)).filter(|it| self.is_filter(it))?;
        let action = self.entries.get(&key)?.action.as_ref()?;
        let effect = self.pipeline.effect_in(table, action)?;
        matches!(effect, Effect::Deny | Effect::Discard | Effect::Vrf(_))
            .then_some((effect, action))
    }

    fn filter_action(
        &self,
        table: u32,
        effect: Option<&Effect>,
        action: &p4::Action,
    ) -> Result<Action, Unknown> {
        let kind = &self.pipeline.tables[&table].kind;
        let chooses_vrfs = matches!(kind, Some(TableKind::Vrfs { .. }));
        let is_egress = matches!(kind, Some(TableKind::Filters { stage: Stage::Out, .. }));
        match effect {
            Some(Effect::Permit) => Ok(Action::Permit),
            Some(Effect::Deny) => Ok(Action::Deny),
            Some(Effect::Discard) if is_egress => {
                Err("a discard on the way out, unless the table lists it under `denies`".into())
            }
            Some(Effect::Discard) => Ok(Action::Discard),
            Some(Effect::Vrf(param)) if chooses_vrfs => {
                let own = self.pipeline.text_of(action, param)?;
                Ok(self.lookup(self.names.vrf(&own).ok_or_else(|| lacks_vrf(&own))?))
            }
            _ => Err(self.pipeline.unknown_action(action)),
        }
    }
}

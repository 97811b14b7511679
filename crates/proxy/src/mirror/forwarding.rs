//! Routes and groups, followed through their next hops to ports.

use std::collections::BTreeSet;

use hopcheck_model::{Action, Claim, Family, Hook, Match, Name, Op, Prefix, Premise};

use super::Mirror;
use super::packets::Bits;
use crate::mapping::{Effect, TableKind};
use crate::p4::{self, TableAction};
use crate::pipeline::{EntryKey, Unknown};

/// Next hops that refer to each other further than this are taken to go round in a circle.
const MOST_REFERENCES: usize = 8;

/// Where a chain of references ends.
enum Resolved<'a> {
    Port { name: Name, encoded: &'a [u8] },
    Other(Action),
}

impl Mirror {
    pub(super) fn route(
        &self,
        key: &EntryKey,
        action: &TableAction,
        vrf: Option<&str>,
        dst: &str,
    ) -> Op {
        let Some((own_vrf, dst)) = self.route_key(key, vrf, dst) else {
            return self.unmodelled(key, Match::ANY, None, "its match".into());
        };
        let hook = Some(Hook::Route { length: dst.length() });
        let Some(vrf) = self.names.vrf(&own_vrf) else {
            let matching = Match { dst: Some(dst.into()), ..Match::ANY };
            return self.unmodelled(key, matching, None, super::filters::lacks_vrf(&own_vrf));
        };
        match self.resolve(action.action.as_ref(), 0) {
            Ok(Resolved::Port { name, .. }) => {
                Op::SetRoute { vrf, dst, action: Action::Ports([name].into_iter().collect()) }
            }
            Ok(Resolved::Other(action)) => Op::SetRoute { vrf, dst, action },
            Err(what) => self.unmodelled(key, Match::route(vrf, dst), hook, what),
        }
    }

    fn route_key(&self, key: &EntryKey, vrf: Option<&str>, dst: &str) -> Option<(String, Prefix)> {
        let fields = &self.pipeline.tables[&key.table].fields;
        let named = |name: &str| {
            let info = fields.iter().find(|it| it.name == name)?;
            Some((info, key.matches.iter().find(|it| it.field_id == info.id)))
        };
        let (dst_info, dst) = named(dst)?;
        let family =
            Family::ALL.into_iter().find(|it| i32::from(it.width()) == dst_info.bitwidth)?;
        let prefix = match dst {
            Some(dst) => Bits::of(dst, dst_info)?.address(family)?.as_prefix()?,
            None => Prefix::all(family),
        };
        let own_vrf = match vrf.map(named) {
            Some(Some((info, Some(vrf)))) => {
                crate::pipeline::text(&vrf.exact.as_ref()?.value, info)
            }
            Some(_) => return None,
            None => "default".into(),
        };
        let read = usize::from(dst.is_some()) + usize::from(vrf.is_some());
        (key.matches.len() == read && key.priority == 0).then_some((own_vrf, prefix))
    }

    /// `None` if a member leads anywhere but to a port. The routes that name the group are then unmodelled.
    pub(super) fn group(&self, key: &EntryKey, action: &TableAction) -> Option<Vec<Op>> {
        let id = Name::from(self.pipeline.describe(key));
        let (mut ports, mut unwatched) = (BTreeSet::new(), BTreeSet::new());
        for member in &action.action_set.as_ref()?.members {
            let Ok(Resolved::Port { name, encoded }) = self.resolve(member.action.as_ref(), 1)
            else {
                return None;
            };
            match p4::trimmed(&member.watch_port) {
                _ if member.watch_port.is_empty() => _ = unwatched.insert(name.clone()),
                watched if watched != encoded => return None,
                _ => {}
            }
            ports.insert(name);
        }
        let stays_up = |port: Name| {
            let why = format!("{id} has no watch_port for {port}, and uses it even if it is down");
            let id = format!("{id} by {port}").into();
            Op::SetPremise(Premise { id, claim: Claim::Port { port, up: true }, why }.into())
        };
        let group = Op::SetGroup { id: id.clone(), ports: ports.into_iter().collect() };
        Some(unwatched.into_iter().map(stays_up).chain([group]).collect())
    }

    /// Only a route's own action, at depth 0, may name a group.
    fn resolve<'a>(
        &'a self,
        action: Option<&'a p4::Action>,
        depth: usize,
    ) -> Result<Resolved<'a>, Unknown> {
        let (pipeline, action) = (&self.pipeline, action.ok_or("an action profile here")?);
        let unknown = || pipeline.unknown_action(action);
        let references = match pipeline.effect_of(action) {
            Some(Effect::Deliver) => return Ok(Resolved::Other(Action::Deliver)),
            Some(Effect::Deny) => return Ok(Resolved::Other(Action::Deny)),
            Some(Effect::Discard) => return Ok(Resolved::Other(Action::Discard)),
            Some(Effect::Port(param)) => {
                let (_, encoded) = pipeline.param(action, param).ok_or_else(unknown)?;
                return Ok(Resolved::Port {
                    name: self.names.port(&pipeline.text_of(action, param)?),
                    encoded,
                });
            }
            Some(Effect::Via(references)) if depth < MOST_REFERENCES => references,
            _ => return Err(unknown()),
        };
        let keys = references.iter().map(|it| pipeline.referent(action, it).ok_or_else(unknown));
        let keys: Vec<_> = keys.collect::<Result<_, _>>()?;
        let is_group = |key| pipeline.kind_of(key) == Some(&TableKind::Groups);
        let is_usable = |key| match is_group(key) {
            true => depth == 0 && self.rules.contains_key(key),
            false => self.has(key),
        };
        match keys.iter().find(|it| !is_usable(it)) {
            Some(key) => Err(format!("{}, which is missing or unmodelled", pipeline.describe(key))),
            None if is_group(&keys[0]) => {
                Ok(Resolved::Other(Action::Group(pipeline.describe(&keys[0]).into())))
            }
            None => self.resolve(self.entries[&keys[0]].action.as_ref(), depth + 1),
        }
    }
}

//! Routes and groups, followed through their next hops to ports.

use std::collections::BTreeSet;
use std::sync::Arc;

use hopcheck_model::{Action, Claim, Family, Hook, Match, Name, Op, Prefix, Premise, VrfId};

use super::Mirror;
use super::filters::lacks_vrf;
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
    pub(super) fn route(&self, key: &EntryKey) -> Op {
        let (vrf, dst) = match self.route_key(key) {
            Some((Ok(vrf), dst)) => (vrf, dst),
            Some((Err(what), dst)) => {
                let matching = Match { dst: Some(dst.into()), ..Match::ANY };
                return self.unmodelled(key, matching, None, what);
            }
            None => return self.unmodelled(key, Match::ANY, None, "its match".into()),
        };
        let action_of = |key: &EntryKey| {
            self.resolve(self.entries[key].action.as_ref(), 0).map(|it| match it {
                Resolved::Port { name, .. } => Action::Ports([name].into_iter().collect()),
                Resolved::Other(action) => action,
            })
        };
        let mut action = action_of(key);
        if self.entries_for((vrf, dst)).any(|it| **it != *key && action_of(it) != action) {
            action = Err("which of two entries for one prefix acts".into());
        }
        let hook = Some(Hook::Route { length: dst.length() });
        match action {
            Ok(action) => Op::SetRoute { vrf, dst, action },
            Err(what) => self.unmodelled(key, Match::route(vrf, dst), hook, what),
        }
    }

    /// The route that an entry with this key stands for.
    pub fn route_of(&self, key: &EntryKey) -> Option<(VrfId, Prefix)> {
        let (vrf, dst) = self.route_key(key)?;
        Some((vrf.ok()?, dst))
    }

    pub(super) fn entries_for(
        &self,
        route: (VrfId, Prefix),
    ) -> impl Iterator<Item = &Arc<EntryKey>> {
        let from_here = self.routes.range((route, Arc::default())..);
        from_here.take_while(move |it| it.0 == route).map(|it| &it.1)
    }

    fn route_key(&self, key: &EntryKey) -> Option<(Result<VrfId, Unknown>, Prefix)> {
        let kind = self.pipeline.kind_of(key).filter(|_| !key.is_default);
        let Some(TableKind::Routes { vrf, dst }) = kind else { return None };
        let vrf = vrf.as_deref();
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
        let vrf_id = match vrf.map(named) {
            Some(Some((info, Some(vrf)))) => {
                let own = crate::pipeline::text(&vrf.exact.as_ref()?.value, info);
                self.names.vrf(&own).ok_or_else(|| lacks_vrf(&own))
            }
            Some(_) => return None,
            None => self.names.default_vrf().ok_or_else(|| lacks_vrf("default")),
        };
        let read = usize::from(dst.is_some()) + usize::from(vrf.is_some());
        (key.matches.len() == read && key.priority == 0).then_some((vrf_id, prefix))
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

//! Parses one operation.

use super::Malformed;
use super::action::RawAction;
use super::field::{Field, Names, Object, Ports, Text, each, forbid, port_set};
use super::list::List;
use super::matching::{RawMatch, match_field};
use crate::{Action, Filter, Hook, Interface, Name, Op, PortSet, Prefix, Stage, Unmodelled, VrfId};
use crate::{
    Bypass, Claim, DaemonRoutes, DumpedPort, Family, Leads, Outside, Premise, Subject,
    VolatilePorts, Way, limits,
};
use serde::Deserialize;
use std::sync::Arc;

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum OpName {
    SetRoute,
    DeleteRoute,
    SetGroup,
    DeleteGroup,
    SetFilter,
    DeleteFilter,
    SetPort,
    Clear,
    SetLocal,
    DeleteLocal,
    SetOwned,
    DeleteOwned,
    SetUnmodelled,
    DeleteUnmodelled,
    SetInterfaces,
    SetPremise,
    DeletePremise,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum HookName {
    In,
    Route,
    Out,
}

/// The fields of all operations. A tagged enum would buffer each object, which is much slower.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields, bound(deserialize = "'de: 'a"))]
pub struct RawOp<'a> {
    op: Field<Text<'a>>,
    vrf: Field<Text<'a>>,
    dst: Field<Text<'a>>,
    action: Field<RawAction<'a>>,
    id: Field<Text<'a>>,
    ports: Field<Ports<'a>>,
    stage: Field<Text<'a>>,
    priority: Field<i64>,
    #[serde(rename = "match")]
    matching: Field<Box<Object<RawMatch<'a>>>>,
    port: Field<Text<'a>>,
    up: Field<bool>,
    link: Field<bool>,
    why: Field<Text<'a>>,
    interfaces: Field<List<Object<Interface>, { limits::ENTRIES }>>,
    subject: Field<Text<'a>>,
    each: Field<List<Ports<'a>, { limits::ENTRIES }>>,
    never: Field<Ports<'a>>,
    unrouted: Field<bool>,
    onward: Field<bool>,
    subnet: Field<bool>,
    lowered: Field<bool>,
    multipath: Field<bool>,
    state: Field<Text<'a>>,
    needs_carrier: Field<List<u8, 2>>,
    routing: Field<Text<'a>>,
    carried_by: Field<Text<'a>>,
    daemon: Field<List<(Prefix, u8), { limits::ENTRIES }>>,
    subject_vrf: Field<Text<'a>>,
    unshut: Field<bool>,
    lose_addresses: Field<Ports<'a>>,
    lose_next_hops: Field<Ports<'a>>,
    side: Field<Ports<'a>>,
    hairpin: Field<bool>,
    flows: Field<List<Object<RawMatch<'a>>, { limits::MATCHES }>>,
    destinations: Field<List<(Prefix, Way), { limits::ENTRIES }>>,
}

impl RawOp<'_> {
    pub fn resolve(mut self, network: &impl Names) -> Result<Op, Malformed> {
        let name = self.op.require("op", "\"set_route\"")?;
        let op = match name.word("op")? {
            OpName::SetRoute => {
                let (vrf, dst) = self.route_key(network)?;
                let action = self.action(network)?;
                if action == Action::Permit {
                    let problem = "only a filter can permit; give the route ports or \"deliver\"";
                    return Err(Malformed::new("action", problem));
                }
                Op::SetRoute { vrf, dst, action }
            }
            OpName::DeleteRoute => {
                let (vrf, dst) = self.route_key(network)?;
                Op::DeleteRoute { vrf, dst }
            }
            OpName::SetGroup => Op::SetGroup {
                id: self.id()?,
                ports: port_set(&self.ports.require("ports", "[\"up1\", \"up2\"]")?)?,
            },
            OpName::DeleteGroup => Op::DeleteGroup { id: self.id()? },
            OpName::SetFilter => {
                let id = self.id()?;
                Op::SetFilter(self.filter(id, network)?)
            }
            OpName::DeleteFilter => Op::DeleteFilter { id: self.id()? },
            OpName::SetPort => Op::SetPort {
                port: self.port.require("port", "\"up1\"")?.name("port")?,
                up: self.up.require("up", "false")?,
            },
            OpName::SetLocal => {
                let (id, (vrf, dst)) = (self.id()?, self.route_key(network)?);
                let is_link = self.link.0.take().unwrap_or_default();
                Op::SetLocal(Arc::new(crate::Local { id, vrf, dst, is_link }))
            }
            OpName::DeleteLocal => Op::DeleteLocal { id: self.id()? },
            OpName::SetOwned => {
                let (id, (vrf, dst)) = (self.id()?, self.route_key(network)?);
                Op::SetOwned(Arc::new(crate::Owned { id, vrf, dst }))
            }
            OpName::DeleteOwned => Op::DeleteOwned { id: self.id()? },
            OpName::SetInterfaces => Op::SetInterfaces(self.interfaces()?),
            OpName::Clear => Op::Clear,
            OpName::SetUnmodelled => Op::SetUnmodelled(Arc::new(Unmodelled {
                id: self.id()?,
                matching: match_field(self.matching.0.take().map(|raw| *raw), network)?,
                hook: self.hook()?,
                why: self.why.require("why", "\"what the rule does\"")?.0.into_owned(),
            })),
            OpName::DeleteUnmodelled => Op::DeleteUnmodelled { id: self.id()? },
            OpName::SetPremise => {
                let id = self.id()?;
                let claim = self.claim(&id, network)?;
                let why = self.why.require("why", "\"what rests on it\"")?.0.into_owned();
                Op::SetPremise(Arc::new(Premise { id, claim, why }))
            }
            OpName::DeletePremise => Op::DeletePremise { id: self.id()? },
        };
        let left_over = [
            ("vrf", self.vrf.0.is_some()),
            ("dst", self.dst.0.is_some()),
            ("action", self.action.0.is_some()),
            ("id", self.id.0.is_some()),
            ("ports", self.ports.0.is_some()),
            ("stage", self.stage.0.is_some()),
            ("priority", self.priority.0.is_some()),
            ("match", self.matching.0.is_some()),
            ("port", self.port.0.is_some()),
            ("link", self.link.0.is_some()),
            ("up", self.up.0.is_some()),
            ("why", self.why.0.is_some()),
            ("interfaces", self.interfaces.0.is_some()),
            ("subject", self.subject.0.is_some()),
            ("each", self.each.0.is_some()),
            ("never", self.never.0.is_some()),
            ("unrouted", self.unrouted.0.is_some()),
            ("onward", self.onward.0.is_some()),
            ("subnet", self.subnet.0.is_some()),
            ("lowered", self.lowered.0.is_some()),
            ("multipath", self.multipath.0.is_some()),
            ("state", self.state.0.is_some()),
            ("needs_carrier", self.needs_carrier.0.is_some()),
            ("routing", self.routing.0.is_some()),
            ("carried_by", self.carried_by.0.is_some()),
            ("daemon", self.daemon.0.is_some()),
            ("unshut", self.unshut.0.is_some()),
            ("lose_addresses", self.lose_addresses.0.is_some()),
            ("lose_next_hops", self.lose_next_hops.0.is_some()),
            ("subject_vrf", self.subject_vrf.0.is_some()),
            ("side", self.side.0.is_some()),
            ("hairpin", self.hairpin.0.is_some()),
            ("flows", self.flows.0.is_some()),
            ("destinations", self.destinations.0.is_some()),
        ];
        forbid(&left_over, &name.0).map(|()| op)
    }

    fn id(&mut self) -> Result<Name, Malformed> {
        self.id.require("id", "\"a-name\"")?.name("id")
    }

    fn interfaces(&mut self) -> Result<Arc<[Interface]>, Malformed> {
        let all = self.interfaces.require("interfaces", r#"[{"name": "eth0"}]"#)?;
        let mut names = std::collections::BTreeSet::new();
        for Object(Interface { name, vrf, tunnels, .. }) in all.iter() {
            let vrfs = tunnels.iter().filter_map(|it| it.vrf.as_ref()).chain([vrf]);
            vrfs.chain([name])
                .try_for_each(|it| Text(it.as_str().into()).name("interfaces").map(drop))?;
            if !names.insert(name) {
                return Err(Malformed::new(
                    "interfaces",
                    format!("has {name:?} twice; list it once"),
                ));
            }
        }
        Ok(all.0.into_iter().map(|it| it.0).collect())
    }

    fn vrf(&mut self, network: &impl Names) -> Result<VrfId, Malformed> {
        self.vrf.0.take().unwrap_or(Text("default".into())).vrf(network)
    }

    fn route_key(&mut self, network: &impl Names) -> Result<(VrfId, Prefix), Malformed> {
        let vrf = self.vrf(network)?;
        let dst = self.dst.require("dst", "\"10.1.0.0/24\"")?;
        Ok((vrf, dst.0.parse().map_err(|error| Malformed::new("dst", error))?))
    }

    fn action(&mut self, network: &impl Names) -> Result<Action, Malformed> {
        let action = self.action.require("action", "{\"ports\": [\"up1\"]}")?;
        action.resolve(network).map_err(|error| error.inside("action"))
    }

    fn claim(&mut self, id: &Name, network: &impl Names) -> Result<Claim, Malformed> {
        if self.lowered.0.take() == Some(true) {
            return Ok(Claim::Lowered);
        }
        if self.unshut.0.take() == Some(true) {
            return Ok(Claim::Unshut);
        }
        if let Some(addresses) = self.lose_addresses.0.take() {
            let next_hops = port_set(&self.lose_next_hops.require("lose_next_hops", "[]")?)?;
            return Ok(Claim::Volatile(VolatilePorts {
                addresses: port_set(&addresses)?,
                next_hops,
            }));
        }
        if self.priority.0.is_some() {
            return self.filter(id.clone(), network).map(Claim::Filter);
        }
        if let Some(side) = self.side.0.take() {
            if let Some(stage) = self.stage.0.take() {
                let dst = self.dst.require("dst", "\"0.0.0.0/0\"")?.0.parse::<Prefix>().ok();
                let wrong =
                    || Malformed::new("dst", "it is a default route's; use 0.0.0.0/0 or ::/0");
                let dst = dst.filter(|it| it.length() == 0).ok_or_else(wrong)?;
                let Bypass { vrf, ports, flows, side, .. } =
                    self.bypass(port_set(&side)?, network)?;
                let stage = stage.word("stage")?;
                return Ok(Claim::Outside(Outside { vrf, dst, side, flows, stage, ports }.into()));
            }
            return self.bypass(port_set(&side)?, network).map(|it| Claim::Bypass(it.into()));
        }
        if let Some(List(mut prefixes)) = self.daemon.0.take() {
            let ports = port_set(&self.ports.require("ports", "[\"up1\", \"up2\"]")?)?;
            prefixes.sort_unstable();
            return Ok(Claim::Daemon(DaemonRoutes { vrf: self.vrf(network)?, ports, prefixes }));
        }
        if let Some(port) = self.port.0.take() {
            let port = port.name("port")?;
            if let Some(by) = self.carried_by.0.take() {
                return Ok(Claim::Carried { port, by: by.name("carried_by")? });
            }
            if let Some(state) = self.state.0.take() {
                return self.dumped_port(port, state).map(Claim::Dumped);
            }
            let up = self.up.require("up", "true")?;
            if self.multipath.0.take() != Some(true) {
                return Ok(Claim::Port { port, up });
            }
            let within = self.dst.0.take().map(|it| it.0.parse()).transpose();
            let within = within.map_err(|error| Malformed::new("dst", error))?;
            return Ok(Claim::Multipath { port, up, within }.converted());
        }
        let subject = self.subject.require("subject", "\"destinations\"")?;
        let subject = match subject.0.parse() {
            Ok(others) => match self.subject_vrf.0.take() {
                Some(vrf) => Subject::InVrf(vrf.vrf(network)?, others),
                None => Subject::Prefix(others),
            },
            Err(_) => subject.word("subject")?,
        };
        let (vrf, dst) = self.route_key(network)?;
        let arrivals = self.ports.0.take().map(|ports| port_set(&ports)).transpose()?;
        let leads = match self.never.0.take() {
            Some(never) => {
                let each = self.each.0.take().unwrap_or_default();
                Leads::By {
                    each: each.iter().map(|it| port_set(it)).collect::<Result<_, _>>()?,
                    never: port_set(&never)?,
                    unrouted: self.unrouted.0.take().unwrap_or_default(),
                }
            }
            None if self.action.0.is_some() => Leads::Exactly(Some(self.action(network)?)),
            None if self.onward.0.take() == Some(true) => {
                Leads::Onward { subnet: self.subnet.0.take().unwrap_or_default() }
            }
            None => Leads::Exactly(None),
        };
        Ok(Claim::Routes { subject, vrf, dst, arrivals, leads })
    }

    fn bypass(&mut self, side: PortSet, network: &impl Names) -> Result<Bypass, Malformed> {
        let mut destinations = self.destinations.0.take().unwrap_or_default().0;
        destinations.sort_by_key(|it| it.0);
        let flows = self.flows.require("flows", r#"[{"proto": 6}]"#)?;
        Ok(Bypass {
            vrf: self.vrf(network)?,
            ports: port_set(&self.ports.require("ports", "[\"up1\", \"up2\"]")?)?,
            flows: each("flows", flows.0, |Object(raw)| raw.resolve(network))?,
            side,
            is_hairpin: self.hairpin.0.take().unwrap_or_default(),
            destinations,
        })
    }

    fn dumped_port(&mut self, port: Name, state: Text) -> Result<DumpedPort, Malformed> {
        let family = |version: &u8| match version {
            4 => Ok(Family::V4),
            6 => Ok(Family::V6),
            _ => Err(Malformed::new("needs_carrier", "it lists versions of IP; use 4 and 6")),
        };
        let versions = self.needs_carrier.0.take().unwrap_or_default();
        let routing = self.routing.0.take().map(|it| it.word("routing")).transpose()?;
        Ok(DumpedPort {
            port,
            state: state.word("state")?,
            needs_carrier: versions.iter().map(family).collect::<Result<_, _>>()?,
            routing: routing.unwrap_or_default(),
        })
    }

    fn hook(&mut self) -> Result<Option<Hook>, Malformed> {
        let (stage, priority) = (self.stage.0.take(), self.priority.0.take());
        let stage = match stage.map(|stage| stage.word("stage")).transpose()? {
            None if priority.is_none() && self.ports.0.is_none() => return Ok(None),
            None | Some(HookName::In) => Stage::In,
            Some(HookName::Out) => Stage::Out,
            Some(HookName::Route) => {
                let length = u8::try_from(priority.unwrap_or(128)).ok().filter(|&it| it <= 128);
                let problem = "among routes it is a prefix length; use 0 to 128";
                let length = length.ok_or_else(|| Malformed::new("priority", problem))?;
                return Ok(Some(Hook::Route { length }));
            }
        };
        let ports = self.ports.0.take().map(|ports| port_set(&ports)).transpose()?;
        Ok(Some(Hook::Filter { stage, priority: priority.unwrap_or(i64::MAX), ports }))
    }

    fn filter(&mut self, id: Name, network: &impl Names) -> Result<Arc<Filter>, Malformed> {
        let filter = Filter {
            id,
            stage: self.stage.0.take().map_or(Ok(Stage::In), |stage| stage.word("stage"))?,
            priority: self.priority.require("priority", "100")?,
            ports: self.ports.0.take().map(|ports| port_set(&ports)).transpose()?,
            matching: match_field(self.matching.0.take().map(|raw| *raw), network)?,
            action: self.action(network)?,
        };
        if filter.stage == Stage::Out && !matches!(filter.action, Action::Permit | Action::Deny) {
            let problem = "an out filter can't do this; use \"permit\" or \"deny\"";
            return Err(Malformed::new("action", problem));
        }
        Ok(Arc::new(filter))
    }
}

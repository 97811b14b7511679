//! Parses a network file.

use super::field::Ports;
use super::field::{Field, Object, Text, each, parse};
use super::list::List;
use super::{FileError, Malformed};
use crate::input::Input;
use crate::limits;
use crate::{Edit, Name, Network, SwitchId};
use serde::Deserialize;
use std::marker::PhantomData;
use std::path::Path;

pub fn read_network(path: impl AsRef<Path>) -> Result<Network, FileError> {
    let input = Input::open(path)?;
    let place = input.name().to_owned();
    parse_network(&input.read_all()?).map_err(|error| FileError::Malformed { place, error })
}

type Names<'a> = List<Text<'a>, { limits::ENTRIES }>;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields, bound(deserialize = "'de: 'a"))]
struct RawNetwork<'a> {
    vrfs: Field<Names<'a>>,
    switches: Field<List<Object<RawSwitch<'a>>, { limits::ENTRIES }>>,
    links: List<Ports<'a>, { limits::LINKS }>,
    removed_vrfs: Names<'a>,
    removed_switches: Names<'a>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields, bound(deserialize = "'de: 'a"))]
struct RawSwitch<'a> {
    name: Field<Text<'a>>,
    edge_ports: Names<'a>,
    transit: bool,
    u_turns: Field<bool>,
}

/// Ids follow the order of the file.
pub fn parse_network(text: &[u8]) -> Result<Network, Malformed> {
    let Object::<RawNetwork>(mut raw) = parse(text, PhantomData, |error| {
        format!("at line {}, column {}", error.line(), error.column())
    })?;
    let mut network = Network::default();
    let vrfs = raw.vrfs.0.map_or(vec![Text("default".into())], |it| it.0);
    each("vrfs", vrfs, |vrf| network.add_vrf(&vrf.name("")?).map_err(refused))?;
    each("switches", raw.switches.require("switches", "[{\"name\": \"tor1\"}]")?.0, |mut raw| {
        let name = raw.0.name.require("name", "\"tor1\"")?.name("name")?;
        let (id, transit) = (network.id_for_switch(&name), raw.0.transit);
        let u_turns = raw.0.u_turns.0.unwrap_or(true);
        network.apply(&Edit::AddSwitch { id, name, transit, u_turns }).map_err(refused)?;
        each("edge_ports", raw.0.edge_ports.0, |port| {
            network.add_edge_port(id, &port.name("")?).map_err(refused)
        })
    })?;
    each("links", raw.links.0, |link| {
        network.apply(&Edit::AddLink(link_ends(&link, &network)?)).map_err(refused)
    })?;
    each("removed_vrfs", raw.removed_vrfs.0, |vrf| {
        let id = network.add_vrf(&vrf.name("")?).map_err(refused)?;
        network.apply(&Edit::RemoveVrf(id)).map_err(refused)
    })?;
    each("removed_switches", raw.removed_switches.0, |switch| {
        let id = network.add_switch(&switch.name("")?, true).map_err(refused)?;
        network.apply(&Edit::RemoveSwitch(id)).map_err(refused)
    })?;
    Ok(network)
}

pub(super) fn link_ends(
    link: &[Text],
    network: &Network,
) -> Result<[(SwitchId, Name); 2], Malformed> {
    let [a, a_port, b, b_port] = link else {
        return Err(Malformed::new("", "is not a link; write [switch, port, switch, port]"));
    };
    Ok([(a.switch("", network)?, a_port.name("")?), (b.switch("", network)?, b_port.name("")?)])
}

fn refused(error: crate::EditError) -> Malformed {
    Malformed::new("", error)
}

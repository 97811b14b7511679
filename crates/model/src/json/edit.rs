//! Parses a line of topology edits.

use super::Malformed;
use super::change::{RawExpect, meta};
use super::field::{Field, Object, Ports, Text, each, forbid, parse_line};
use super::list::List;
use super::network::link_ends;
use crate::{Edit, Meta, Network, Step, limits};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::value::RawValue;

/// A line of edits, which is one step that belongs to no switch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EditLine {
    pub step: Step,
    /// The network with the edits made.
    pub network: Network,
    pub meta: Option<Meta>,
}

/// Whether a line of a change file holds topology edits instead of a change.
pub fn is_edit_line(line: &[u8]) -> bool {
    #[derive(Deserialize)]
    struct HasEdits {
        #[serde(rename = "edits")]
        _edits: IgnoredAny,
    }
    parse_line::<HasEdits>(line).is_ok()
}

/// The step is good for this very network: its additions carry the ids that are free in it.
pub fn parse_edit_line(network: &Network, line: &[u8]) -> Result<EditLine, Malformed> {
    let mut network = network.clone();
    let (step, meta) = apply_edit_line(&mut network, line)?;
    Ok(EditLine { step, network, meta })
}

/// The same, in place. A malformed line may leave some of its edits made.
pub(super) fn apply_edit_line(
    edited: &mut Network,
    line: &[u8],
) -> Result<(Step, Option<Meta>), Malformed> {
    let mut raw: RawLine = parse_line(line)?;
    let raw_edits = raw.edits.require("edits", "[{\"op\": \"add_link\", ...}]")?;
    let edits = each("edits", raw_edits.0, |Object(raw)| {
        let edits = raw.resolve(edited)?;
        edits
            .iter()
            .try_for_each(|edit| edited.apply(edit))
            .map_err(|it| Malformed::new("", it))?;
        Ok(edits)
    })?;
    let expect = each("expect", raw.expect.0, |expect| expect.0.resolve(edited))?;
    let step = Step { edits: edits.concat(), expect, ..Step::default() };
    Ok((step, raw.meta.0.map(meta).transpose()?))
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields, bound(deserialize = "'de: 'a"))]
struct RawLine<'a> {
    edits: Field<List<Object<RawEdit<'a>>, { limits::OPS }>>,
    expect: List<Object<RawExpect<'a>>, { limits::MATCHES }>,
    meta: Field<&'a RawValue>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum EditName {
    AddSwitch,
    RemoveSwitch,
    AddLink,
    RemoveLink,
    AddEdgePort,
    RemoveEdgePort,
    AddVrf,
    RemoveVrf,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields, bound(deserialize = "'de: 'a"))]
struct RawEdit<'a> {
    op: Field<Text<'a>>,
    switch: Field<Text<'a>>,
    transit: Field<bool>,
    u_turns: Field<bool>,
    edge_ports: Field<List<Text<'a>, { limits::ENTRIES }>>,
    link: Field<Ports<'a>>,
    port: Field<Text<'a>>,
    vrf: Field<Text<'a>>,
}

impl<'a> RawEdit<'a> {
    fn resolve(mut self, network: &Network) -> Result<Vec<Edit>, Malformed> {
        let op = self.op.require("op", "\"add_link\"")?;
        let mut edge_ports = Vec::new();
        let edit = match op.word("op")? {
            EditName::AddSwitch => {
                let name = self.switch()?.name("switch")?;
                let id = network.id_for_switch(&name);
                edge_ports =
                    each("edge_ports", self.edge_ports.0.take().unwrap_or_default().0, |port| {
                        Ok(Edit::AddEdgePort(id, port.name("")?))
                    })?;
                let transit = self.transit.0.take().unwrap_or(false);
                Edit::AddSwitch {
                    id,
                    name,
                    transit,
                    u_turns: self.u_turns.0.take().unwrap_or(true),
                }
            }
            EditName::RemoveSwitch => Edit::RemoveSwitch(self.switch()?.switch("switch", network)?),
            name @ (EditName::AddLink | EditName::RemoveLink) => {
                let link = self.link.require("link", r#"["tor1", "up1", "agg1", "d1"]"#)?;
                let ends = link_ends(&link, network).map_err(|error| error.inside("link"))?;
                if matches!(name, EditName::AddLink) {
                    Edit::AddLink(ends)
                } else {
                    Edit::RemoveLink(ends)
                }
            }
            name @ (EditName::AddEdgePort | EditName::RemoveEdgePort) => {
                let switch = self.switch()?.switch("switch", network)?;
                let port = self.port.require("port", "\"h1\"")?.name("port")?;
                match name {
                    EditName::AddEdgePort => Edit::AddEdgePort(switch, port),
                    _ => Edit::RemoveEdgePort(switch, port),
                }
            }
            EditName::AddVrf => {
                let name = self.vrf.require("vrf", "\"blue\"")?.name("vrf")?;
                Edit::AddVrf { id: network.id_for_vrf(&name), name }
            }
            EditName::RemoveVrf => {
                Edit::RemoveVrf(self.vrf.require("vrf", "\"blue\"")?.vrf(network)?)
            }
        };
        let left_over = [
            ("switch", self.switch.0.is_some()),
            ("transit", self.transit.0.is_some()),
            ("u_turns", self.u_turns.0.is_some()),
            ("edge_ports", self.edge_ports.0.is_some()),
            ("link", self.link.0.is_some()),
            ("port", self.port.0.is_some()),
            ("vrf", self.vrf.0.is_some()),
        ];
        forbid(&left_over, &op.0).map(|()| [edit].into_iter().chain(edge_ports).collect())
    }

    fn switch(&mut self) -> Result<Text<'a>, Malformed> {
        self.switch.require("switch", "\"tor1\"")
    }
}

//! What a P4 program's tables, match fields and actions mean, by their names in its P4Info.

use std::collections::BTreeMap;

use hopcheck_model::Stage;
use serde::Deserialize;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Mapping {
    pub tables: BTreeMap<String, TableKind>,
    pub fields: BTreeMap<String, HeaderField>,
    pub actions: BTreeMap<String, Effect>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum TableKind {
    /// With the names of its match fields.
    Routes {
        vrf: Option<String>,
        dst: String,
    },
    Groups,
    /// Its entries act only by way of those that refer to them.
    NextHops,
    Filters {
        stage: Stage,
        /// Actions that are a `deny` here, whatever they are in other tables.
        #[serde(default)]
        denies: Vec<String>,
    },
    /// Chooses the VRF of a packet that the filters have let in.
    Vrfs {
        otherwise: Effect,
    },
    /// It does nothing while it is empty.
    Unmodelled,
    Harmless,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HeaderField {
    /// A narrower field than the address has its first bits.
    Dst4,
    Dst6,
    Src4,
    Src6,
    Proto,
    Sport,
    Dport,
    Dscp,
    IsIp,
    IsIpv4,
    IsIpv6,
    EtherType,
    /// These four are modelled only where they pick no routed packet, as in the usual traps.
    Ttl,
    Icmpv6Type,
    DstMac,
    Arp,
    InPort,
    OutPort,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Effect {
    Deliver,
    Deny,
    Discard,
    Permit,
    /// A filter with this action is left out.
    Harmless,
    /// With the name of the parameter that has it.
    Port(String),
    Vrf(String),
    /// The first entry acts, and the others must exist.
    Via(Vec<Reference>),
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Reference {
    pub table: String,
    /// The parameters that have its match fields, in the order of those fields' ids.
    pub key: Vec<String>,
}

impl Mapping {
    pub fn sai() -> Self {
        Self::parse(include_str!("../sai.toml")).expect("the built-in mapping is sound")
    }

    pub fn parse(text: &str) -> anyhow::Result<Self> {
        let mapping: Self = toml::from_str(text)?;
        for (action, effect) in &mapping.actions {
            let Effect::Via(references) = effect else { continue };
            anyhow::ensure!(!references.is_empty(), "`{action}.via` is empty");
            for Reference { table, .. } in references {
                anyhow::ensure!(
                    matches!(
                        mapping.tables.get(table),
                        Some(TableKind::Groups | TableKind::NextHops)
                    ),
                    "`{action}` goes via `{table}`, which must be a table of `groups` or `next_hops`"
                );
            }
        }
        Ok(mapping)
    }
}

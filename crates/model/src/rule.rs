//! What a switch's tables hold, and the operations that change them.

use crate::{Match, Name, PortSet, Prefix, Rewrite, Unmodelled, VrfId};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Action {
    Ports(PortSet),
    Group(Name),
    /// A local or connected destination.
    Deliver,
    /// A deliberate policy drop.
    Deny,
    /// A null route.
    Discard,
    /// For filters only: go on to the routes, or out of the port.
    Permit,
    /// Changes the packet, and then forwards it or routes it again.
    Rewrite(Arc<Rewrite>),
}

impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Action::Ports(ports) => write!(f, "ports [{ports}]"),
            Action::Group(id) => write!(f, "group {id}"),
            Action::Deliver => f.write_str("deliver"),
            Action::Deny => f.write_str("deny"),
            Action::Discard => f.write_str("discard"),
            Action::Permit => f.write_str("permit"),
            Action::Rewrite(rewrite) => rewrite.fmt(f),
        }
    }
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    #[default]
    In,
    Out,
}

/// Of the filters that match, the highest priority acts, and then the bytewise smallest id.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Filter {
    pub id: Name,
    pub stage: Stage,
    pub priority: i64,
    /// The arrival ports (for `out`, the leaving ports) that it is limited to.
    pub ports: Option<PortSet>,
    pub matching: Match,
    /// `Permit` or `Deny` if the stage is `out`.
    pub action: Action,
}

/// Setting a key replaces it, and deleting an absent key does nothing.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Op {
    SetRoute {
        vrf: VrfId,
        dst: Prefix,
        /// Never `Permit`.
        action: Action,
    },
    DeleteRoute {
        vrf: VrfId,
        dst: Prefix,
    },
    SetGroup {
        id: Name,
        ports: PortSet,
    },
    DeleteGroup {
        id: Name,
    },
    SetFilter(Arc<Filter>),
    DeleteFilter {
        id: Name,
    },
    SetPort {
        port: Name,
        up: bool,
    },
    /// Removes the switch's routes, filters, groups, unmodelled rules and premises. Port states,
    /// local prefixes, owned subnets and interfaces stay.
    Clear,
    SetUnmodelled(Arc<Unmodelled>),
    DeleteUnmodelled {
        id: Name,
    },
    SetLocal(Arc<crate::Local>),
    DeleteLocal {
        id: Name,
    },
    /// Replaces the whole list.
    SetInterfaces(Arc<[crate::Interface]>),
    SetPremise(Arc<crate::Premise>),
    DeletePremise {
        id: Name,
    },
    SetOwned(Arc<crate::Owned>),
    DeleteOwned {
        id: Name,
    },
}

/// The key that an operation sets or deletes on its switch. Digests of these are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
pub enum Written<'a> {
    Route(VrfId, Prefix),
    Group(&'a Name),
    Filter(&'a Name),
    Unmodelled(&'a Name),
    Port(&'a Name),
    Local(&'a Name),
    Interfaces,
    Premise(&'a Name),
    Owned(&'a Name),
}

impl Written<'_> {
    pub fn outlasts_a_clear(self) -> bool {
        matches!(
            self,
            Written::Port(_) | Written::Local(_) | Written::Interfaces | Written::Owned(_)
        )
    }
}

impl Op {
    /// `None` for `clear`, which writes every key but those that [outlast it](Written::outlasts_a_clear).
    pub fn written(&self) -> Option<Written<'_>> {
        Some(match self {
            Op::SetRoute { vrf, dst, .. } | Op::DeleteRoute { vrf, dst } => {
                Written::Route(*vrf, *dst)
            }
            Op::SetGroup { id, .. } | Op::DeleteGroup { id } => Written::Group(id),
            Op::SetFilter(filter) => Written::Filter(&filter.id),
            Op::DeleteFilter { id } => Written::Filter(id),
            Op::SetUnmodelled(rule) => Written::Unmodelled(&rule.id),
            Op::DeleteUnmodelled { id } => Written::Unmodelled(id),
            Op::SetPort { port, .. } => Written::Port(port),
            Op::SetLocal(local) => Written::Local(&local.id),
            Op::DeleteLocal { id } => Written::Local(id),
            Op::SetInterfaces(_) => Written::Interfaces,
            Op::SetPremise(premise) => Written::Premise(&premise.id),
            Op::DeletePremise { id } => Written::Premise(id),
            Op::SetOwned(owned) => Written::Owned(&owned.id),
            Op::DeleteOwned { id } => Written::Owned(id),
            Op::Clear => return None,
        })
    }

    /// The rewrite that this installs, in a route or a filter.
    pub fn rewrite(&self) -> Option<&Arc<Rewrite>> {
        let action = match self {
            Op::SetRoute { action, .. } => action,
            Op::SetFilter(filter) => &filter.action,
            _ => return None,
        };
        if let Action::Rewrite(rewrite) = action { Some(rewrite) } else { None }
    }

    /// Whether these delete unmodelled rules, and do nothing else.
    pub fn only_end_unmodelled(ops: &[Op]) -> bool {
        !ops.is_empty() && ops.iter().all(|op| matches!(op, Op::DeleteUnmodelled { .. }))
    }

    pub fn is_of_a_premise(&self) -> bool {
        matches!(self, Op::SetPremise(_) | Op::DeletePremise { .. })
    }

    /// The key of the route that this sets or deletes.
    pub fn route(&self) -> Option<(VrfId, Prefix)> {
        match *self {
            Op::SetRoute { vrf, dst, .. } | Op::DeleteRoute { vrf, dst } => Some((vrf, dst)),
            _ => None,
        }
    }
}

//! Intents: what an operator declares must hold, beyond the three kinds of fault.

use crate::{Header, Match, Name, Switch, fits_pattern};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Must {
    Reach,
    NotReach,
    Pass,
    Avoid,
    Agree,
    Spread,
    /// A `spread` of the subnets that have owners, for the headers that leave by any port at all.
    Uplinks,
    /// No path is delivered outside `to`. Only [built-in intents](Intent::of_owners) have it.
    #[serde(skip_deserializing)]
    Own,
}

impl Must {
    /// Whether it counts a switch's ports, and looks no further.
    pub fn counts_ports(self) -> bool {
        matches!(self, Must::Spread | Must::Uplinks)
    }
}

/// Places stay patterns, so an intent follows the network's edits.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Intent {
    pub id: Name,
    pub must: Must,
    /// Picks entries (for `spread`, switches). `None` picks all.
    pub from: Option<Vec<Place>>,
    pub matching: Match,
    pub except: Vec<Match>,
    /// Where a delivery counts as arriving. `None` is anywhere.
    pub to: Option<Vec<Place>>,
    /// For `pass` and `avoid`. These places have no ports.
    pub via: Vec<Place>,
    /// For `spread` and `uplinks`, else 0.
    pub ports: u32,
}

impl Intent {
    pub fn holds_header(&self, header: &Header) -> bool {
        self.matching.holds(header) && !self.except.iter().any(|except| except.holds(header))
    }
}

/// Patterns in which `*` matches any text.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Place {
    pub switch: Name,
    pub port: Option<Name>,
}

impl Place {
    pub fn names_switch(&self, switch: &str) -> bool {
        fits_pattern(&self.switch, switch)
    }

    /// Whether it takes in an entry, or a delivery, at this edge port of the switch, or at none.
    pub fn holds(&self, switch: &str, edge_port: Option<&str>) -> bool {
        self.names_switch(switch)
            && self
                .port
                .as_ref()
                .is_none_or(|own| edge_port.is_some_and(|port| fits_pattern(own, port)))
    }

    pub(crate) fn holds_an_edge_port(&self, switch: &Switch) -> bool {
        self.names_switch(&switch.name)
            && switch.edge_ports().any(|port| self.holds(&switch.name, Some(port)))
    }
}

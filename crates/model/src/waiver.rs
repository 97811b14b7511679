//! Waivers: an operator's standing `expect`, or a maintenance window.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::{Expect, Footprint, Match, Name, Prefix};
use serde::{Deserialize, Serialize};

/// Every step that is placed before it expires is judged as if it had `expect` too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waiver {
    pub id: Name,
    pub expect: Expect,
    pub reason: String,
    /// Where it stands in the log: the last position before it.
    pub after: crate::Position,
    /// Both in Unix time.
    pub granted_us: u64,
    pub expires_us: u64,
    /// The names in the senders' credentials, where they had any.
    pub granted_by: Option<Name>,
    pub withdrawn_by: Option<Name>,
    pub purpose: Purpose,
    /// It has been withdrawn, or some leader has seen it expire. No clock brings it back.
    pub has_ended: bool,
}

/// The first two are stored as `false` and `true` are, which is what earlier releases wrote.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    Findings,
    /// It covers no finding, but ends the warning for the unmodelled rules inside its match.
    Unmodelled,
    /// It alters no verdict, and its `expect` says nothing.
    Maintenance(Arc<MaintenanceWindow>),
}

/// Switches that are being worked on. No alert begins for them, their changes or their subnets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MaintenanceWindow {
    pub switches: BTreeSet<Name>,
    /// By VRF, what they delivered when it opened. Empty once it has ended.
    pub subnets: Vec<(Name, Prefix)>,
}

impl MaintenanceWindow {
    pub fn has_subnet(&self, vrf: &str, dst: Prefix) -> bool {
        self.subnets.iter().any(|(own_vrf, own)| own.covers(dst) && own_vrf == vrf)
    }
}

impl Waiver {
    pub fn is_for_findings(&self) -> bool {
        self.purpose == Purpose::Findings
    }

    pub fn window(&self) -> Option<&Arc<MaintenanceWindow>> {
        match &self.purpose {
            Purpose::Maintenance(window) => Some(window),
            _ => None,
        }
    }

    pub fn is_in_force(&self, now_us: u64) -> bool {
        !self.has_ended && now_us < self.expires_us
    }

    /// Whether a step with this footprint can have a finding that it covers.
    pub fn concerns(&self, footprint: &Footprint) -> bool {
        if !self.is_for_findings() {
            return false;
        }
        let Footprint::Routes(routes) = footprint else { return true };
        routes.iter().any(|&(vrf, dst)| self.expect.matching.overlaps(&Match::route(vrf, dst)))
    }
}

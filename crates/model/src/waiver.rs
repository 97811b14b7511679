//! Waivers: an operator's standing `expect`.

use crate::{Expect, Footprint, Match, Name};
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
    /// It covers no finding, but ends the warning for the unmodelled rules inside its match.
    pub is_for_unmodelled: bool,
    /// It has been withdrawn, or some leader has seen it expire. No clock brings it back.
    pub has_ended: bool,
}

impl Waiver {
    pub fn is_in_force(&self, now_us: u64) -> bool {
        !self.has_ended && now_us < self.expires_us
    }

    /// Whether a step with this footprint can have a finding that it covers.
    pub fn concerns(&self, footprint: &Footprint) -> bool {
        if self.is_for_unmodelled {
            return false;
        }
        let Footprint::Routes(routes) = footprint else { return true };
        routes.iter().any(|&(vrf, dst)| self.expect.matching.overlaps(&Match::route(vrf, dst)))
    }
}

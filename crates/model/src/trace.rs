//! Answers to questions about a cut: where a header goes, and who can reach what.

use crate::report::is_default;
use crate::{Name, NamedHeader, Path, Position};
use serde::{Deserialize, Serialize};

/// The paths of one header from one state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trace {
    /// The cut, if it is a cluster's.
    #[serde(default, skip_serializing_if = "is_default")]
    pub position: Option<Position>,
    pub header: NamedHeader,
    /// Whether `paths` has them all. If not, it still has one for each way and place of ending.
    pub complete: bool,
    /// Tunnels inside tunnels had too many ends to follow, so some ways of ending may be missing too.
    #[serde(default, skip_serializing_if = "is_default")]
    pub too_complex: bool,
    pub paths: Vec<Path>,
    /// The rules on the way that the model can't express, for people. With any, the real paths may differ.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unmodelled: Vec<String>,
    /// Likewise the switches on the way whose tables aren't known, on a cluster's latest cut.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub blind_spots: Vec<String>,
    /// The switches that a path would go on to, but for their own ports being down. It isn't sent.
    #[serde(skip)]
    pub shut_peers: Vec<Name>,
}

/// What has become of the paths from an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reachability {
    /// Some were delivered, and none is.
    Lost,
    /// All were delivered, and only some are.
    Degraded,
    /// Some were delivered, and one now is at a switch that delivered none.
    Moved,
    /// None was delivered, and some are.
    Gained,
}

/// Destinations that the entries of the same switches reach otherwise, all in the same way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shift {
    pub reachability: Reachability,
    /// The first few of `switches` names.
    pub from: Vec<Name>,
    pub switches: u64,
    /// The first few of `prefixes` destinations.
    pub addresses: Vec<String>,
    pub prefixes: u64,
    /// For some entry or destination, it is so for a part of the headers only.
    pub partly: bool,
    /// An example, with a path of it on each side where its entry exists.
    pub header: NamedHeader,
    pub before: Option<Path>,
    pub after: Option<Path>,
}

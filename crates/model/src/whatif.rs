//! Failures that haven't happened, and what each would do.

use crate::report::is_default;
use crate::{Name, NamedHeader, Network, Path, SwitchId, fits_pattern};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::fmt;

/// Which failures to try, one at a time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Failures {
    Each {
        link: bool,
        switch: bool,
    },
    /// One failure, of all these switches at once.
    Drain(BTreeSet<SwitchId>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Failure {
    Link([Name; 4]),
    Switch(Name),
    Switches(Vec<Name>),
}

/// From the least grave to the gravest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Survival {
    /// Every entry that reached a destination still has a path to it.
    #[default]
    Survives,
    /// It depends on what isn't modelled or known.
    Unknown,
    /// Some have none, though live links remain.
    NeedsNewRoutes,
    /// Some have no live links to it either.
    CutsOff,
}

/// One line of `hopcheck whatif`. It is only ever JSON.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Consequence {
    pub fails: Failure,
    pub outcome: Survival,
    /// For one that survives: some switch is left with no next hop, and loses packets until routing withdraws
    /// the paths to it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub loses_packets: Option<bool>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub reason: Option<String>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub witness: Option<Casualty>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub blast: Option<Radius>,
}

/// A packet that would be lost, with a path that delivers it today.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Casualty {
    pub header: NamedHeader,
    pub paths: Vec<Path>,
}

/// It takes no account of the ACLs that deny a packet on all its paths, so it may be too large.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Radius {
    /// Those that some entry loses.
    pub prefixes: u64,
    /// The most that lose any one of them.
    pub entries: u64,
    /// Of an entry and a prefix.
    pub pairs: u64,
}

impl Failures {
    /// `each` has the words `link` and `switch`, and `drain` names or patterns. The error names the cause.
    pub fn parse(network: &Network, each: &[String], drain: &[String]) -> Result<Self, String> {
        if each.is_empty() == drain.is_empty() {
            return Err(
                "give either `each` (link or switch) or `drain` (a pattern of names)".into()
            );
        }
        if let Some(word) = each.iter().find(|it| *it != "link" && *it != "switch") {
            return Err(format!("`each` may be link or switch, but not {word:?}"));
        }
        if drain.is_empty() {
            let [link, switch] = ["link", "switch"].map(|word| each.iter().any(|it| it == word));
            return Ok(Self::Each { link, switch });
        }
        network.switches_named_by(drain).map(Self::Drain)
    }

    /// A failure's number is its place here. Links come first, in the network's order.
    pub fn list(&self, network: &Network) -> Vec<Failure> {
        let name = |id| network.switch_name(id).clone();
        let (link, switch) = match self {
            Self::Drain(all) => {
                return vec![Failure::Switches(all.iter().copied().map(name).collect())];
            }
            &Self::Each { link, switch } => (link, switch),
        };
        let links = network.links().filter(|_| link).map(|[(a, a_port), (b, b_port)]| {
            Failure::Link([name(a), a_port.clone(), name(b), b_port.clone()])
        });
        let switches = network.switches().filter(|_| switch).map(|it| Failure::Switch(name(it.0)));
        links.chain(switches).collect()
    }
}

impl Network {
    /// Those that fit any of the names or patterns, each of which must fit one.
    pub fn switches_named_by(&self, patterns: &[String]) -> Result<BTreeSet<SwitchId>, String> {
        const MOST_PATTERNS: usize = 1024;
        if patterns.len() > MOST_PATTERNS {
            return Err(format!("give up to {MOST_PATTERNS} switches or patterns"));
        }
        let mut all = BTreeSet::new();
        for pattern in patterns {
            let fitting = self.switches().filter(|(_, it)| fits_pattern(pattern, &it.name));
            let fitting = Vec::from_iter(fitting.map(|(id, _)| id));
            if fitting.is_empty() {
                return Err(format!("there is no switch {pattern:?}"));
            }
            all.extend(fitting);
        }
        Ok(all)
    }
}

impl Consequence {
    /// The most harmful comes first.
    pub fn rank(&self) -> impl Ord + use<> {
        Reverse((self.outcome, self.blast.map(|it| it.pairs), self.loses_packets))
    }
}

impl Radius {
    pub fn add(&mut self, other: Radius) {
        self.prefixes += other.prefixes;
        self.entries = self.entries.max(other.entries);
        self.pairs += other.pairs;
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const MOST_NAMED: usize = 4;
        match self {
            Self::Link([a, a_port, b, b_port]) => write!(f, "link {a} {a_port} to {b} {b_port}"),
            Self::Switch(name) => write!(f, "switch {name}"),
            Self::Switches(all) if all.len() <= MOST_NAMED => {
                write!(f, "draining {}", all.join(", "))
            }
            Self::Switches(all) => {
                write!(
                    f,
                    "draining {} and {} more",
                    all[..MOST_NAMED].join(", "),
                    all.len() - MOST_NAMED
                )
            }
        }
    }
}

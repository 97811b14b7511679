//! Witnesses: a header and the paths that show a finding.

use crate::report::{is_default, json_even_in_binary};
use crate::{Name, NamedHeader, Seq};
use serde::{Deserialize, Serialize};
use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Loop,
    BlackHole,
    Inconsistent,
    Intent,
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// Which of its kind's findings a witness shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Row {
    /// A step of a cycle.
    On,
    /// A switch that loses the packet.
    At,
    DeadEnd,
    /// An entry, some of whose paths fail.
    From,
    /// An entry, none of whose paths succeeds.
    CutsOff,
}

/// How a path ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum End {
    Loop,
    Delivered,
    Denied,
    NoRoute,
    Discard,
    NoLivePort,
    UnlinkedPort,
}

impl End {
    pub fn is_lost(self) -> bool {
        !matches!(self, End::Loop | End::Delivered | End::Denied)
    }
}

impl fmt::Display for End {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Hop {
    pub switch: Name,
    /// The switch's in the cut. A shard sees only some changes, so its caller fills this in.
    pub seq: Seq,
    #[serde(rename = "in")]
    pub arrival: Option<Name>,
    pub out: Option<Name>,
    /// The rule that acted, for people.
    pub rule: Option<String>,
    /// The stack on arrival, outermost first. Empty while it is the starting header alone.
    #[serde(default, skip_serializing_if = "is_default")]
    pub headers: Vec<NamedHeader>,
}
json_even_in_binary!(Hop);

impl Hop {
    /// The prefix of the rule that acted, if that is a route.
    pub fn route(&self) -> Option<crate::Prefix> {
        let rule = self.rule.as_deref()?.strip_prefix("route ")?;
        rule.split(' ').next()?.trim_end_matches(':').parse().ok()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Path {
    pub end: End,
    pub hops: Vec<Hop>,
}

impl Path {
    /// The hops that a loop goes round. If its stack overflows instead, that is all of them.
    pub fn cycle(&self) -> &[Hop] {
        let Some((last, rest)) = self.hops.split_last() else { return &[] };
        let is_again = |hop: &Hop| {
            (&hop.switch, &hop.arrival, &hop.headers)
                == (&last.switch, &last.arrival, &last.headers)
        };
        rest.iter().rposition(is_again).map_or(&self.hops, |first| &rest[first..])
    }

    /// Where to look first if no change is known to blame. A loop is mostly made by a filter or a
    /// longer route that turns packets back against shorter ones.
    pub fn most_specific_hop_of_its_cycle(&self) -> Option<&Hop> {
        let acting = self.cycle().iter().filter(|hop| hop.rule.is_some());
        acting.max_by_key(|hop| hop.route().map_or(u8::MAX, crate::Prefix::length))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Violation {
    pub kind: Kind,
    #[serde(default, skip_serializing_if = "is_default")]
    pub intent: Option<Name>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub finding: Option<Row>,
    pub header: NamedHeader,
    pub paths: Vec<Path>,
    /// Destinations that fare like the header's, for people. It need not list them all.
    #[serde(default, skip_serializing_if = "is_default")]
    pub addresses: Vec<String>,
    /// The rule or port to look at first, for people.
    #[serde(default, skip_serializing_if = "is_default")]
    pub blame: Option<String>,
}
json_even_in_binary!(Violation);

impl Violation {
    pub fn new(kind: Kind, header: NamedHeader, paths: Vec<Path>) -> Violation {
        let addresses = Vec::new();
        Violation { kind, intent: None, finding: None, header, paths, addresses, blame: None }
    }

    /// Blames the rule that ends its last path or, for a loop, the most specific on the cycle.
    pub fn blame_the_last_rule(&mut self) {
        let last_acting = self.paths.last().and_then(|path| match path.end {
            End::Loop => path.most_specific_hop_of_its_cycle(),
            _ => path.hops.last(),
        });
        self.blame = last_acting
            .map(|hop| format!("{} {}", hop.switch, hop.rule.as_deref().unwrap_or("has no route")));
    }

    /// What a verdict needs one witness of.
    pub fn topic(&self) -> (Kind, Option<&Name>) {
        (self.kind, self.intent.as_ref())
    }

    pub fn hops(&self) -> impl Iterator<Item = &Hop> {
        self.paths.iter().flat_map(|path| &path.hops)
    }

    /// Gives each hop its switch's `seq` in the cut.
    pub fn fill_seqs(&mut self, mut seq_of: impl FnMut(&Name) -> Seq) {
        for hop in self.paths.iter_mut().flat_map(|path| &mut path.hops) {
            hop.seq = seq_of(&hop.switch);
        }
    }
}

/// One root cause that stands at a cut, with a witness. In JSON the witness's fields are its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Fault {
    #[serde(flatten)]
    pub witness: Violation,
    /// Names the root cause in words that don't depend on where shards are cut or on the witness.
    pub cause: String,
    /// At most how many prefixes it affects, in all VRFs, if the witness doesn't list them all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub prefixes: Option<u64>,
    /// A list names a prefix once for all VRFs. So a shard's whole list says how many more it stands for, in
    /// case it is merged with one that is cut short.
    #[serde(default, skip_serializing_if = "is_default")]
    pub repeats: u64,
}
json_even_in_binary!(Fault);

impl Fault {
    pub fn new(witness: Violation, cause: String) -> Fault {
        Fault { witness, cause, prefixes: None, repeats: 0 }
    }

    pub fn prefix_count(&self) -> u64 {
        self.prefixes.unwrap_or(self.witness.addresses.len() as u64)
    }

    /// Joins shards' audits into one line for each root cause, in a fixed order.
    pub fn merge(faults: impl IntoIterator<Item = Fault>) -> Vec<Fault> {
        let mut faults = Self::merge_some(faults);
        faults.iter_mut().for_each(|it| it.repeats = 0);
        faults
    }

    /// The same for what is yet to be merged with other shards'.
    pub fn merge_some(faults: impl IntoIterator<Item = Fault>) -> Vec<Fault> {
        let mut faults: Vec<Fault> = faults.into_iter().collect();
        faults.sort_by(|a, b| (a.witness.topic(), &a.cause).cmp(&(b.witness.topic(), &b.cause)));
        faults.dedup_by(|later, kept| {
            let same = later.cause == kept.cause && later.witness.topic() == kept.witness.topic();
            if same {
                let sum = kept.prefix_count() + kept.repeats + later.prefix_count() + later.repeats;
                kept.prefixes = kept.prefixes.or(later.prefixes).map(|_| sum);
                let known = &mut kept.witness.addresses;
                let known_set: foldhash::HashSet<String> = known.iter().cloned().collect();
                known.extend(later.witness.addresses.drain(..).filter(|a| !known_set.contains(a)));
                kept.repeats = sum - kept.prefix_count();
            }
            same
        });
        faults
    }
}

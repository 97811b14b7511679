//! The types that openraft is instantiated with, and their stored forms.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use bytes::Bytes;
use hopcheck_net::{Config, Node, Role};
use openraft::alias::{EntryOf, LogIdOf, VoteOf};
use openraft::{EntryPayload, Membership};
use serde::{Deserialize, Serialize};

openraft::declare_raft_types!(pub(crate) Types: D = Data, R = (), Node = Member);

pub(crate) type Raft = openraft::Raft<Types, crate::applier::Applier>;
pub(crate) type LogId = LogIdOf<Types>;
pub(crate) type Vote = VoteOf<Types>;
pub(crate) type NodeId = u64;

/// A proposed entry, which only the machine can read.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Data(pub Bytes);

impl fmt::Debug for Data {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes", self.0.len())
    }
}

impl fmt::Display for Data {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, f)
    }
}

/// A node's id follows from its name, so that it doesn't depend on the order of the cluster file.
pub(crate) fn node_id(name: &str) -> NodeId {
    xxhash_rust::xxh3::xxh3_64(name.as_bytes())
}

/// Terms count elections in their low half. The high half is the generation, which rises only when
/// an operator has recovered or restored the log, and so started a history of its own.
pub(crate) const GENERATION_SHIFT: u32 = 32;

pub(crate) fn generation(vote: Option<Vote>) -> u64 {
    vote.map_or(0, |vote| vote.leader_id.term >> GENERATION_SHIFT)
}

/// A node of the log, as the log itself records it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Member {
    pub name: String,
    pub address: String,
}

impl Member {
    /// At the address that the log has.
    pub fn node(&self) -> Node {
        Node::new(&self.name, Role::Log, &self.address)
    }
}

/// The nodes of the log and its sets of voters: one set, or two during a change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Members {
    pub voters: Vec<BTreeSet<NodeId>>,
    pub nodes: BTreeMap<NodeId, Member>,
}

impl Members {
    /// The log nodes of a cluster file, all voting.
    pub fn listed_in(config: &Config) -> Self {
        let member =
            |node: &Node| Member { name: node.name.clone(), address: node.address.clone() };
        let nodes: BTreeMap<_, _> =
            config.nodes_with(Role::Log).map(|node| (node_id(&node.name), member(node))).collect();
        Self { voters: vec![nodes.keys().copied().collect()], nodes }
    }

    /// These voters, with the nodes that a later entry adds as learners, and with its addresses.
    pub fn with_nodes_of(mut self, later: Self) -> Self {
        self.nodes.extend(later.nodes);
        self
    }

    /// During a change, a node that is in both sets comes twice.
    pub fn voter_ids(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.voters.iter().flatten().copied()
    }

    /// The names of the nodes that pass `test`, in order.
    pub fn names(&self, test: impl Fn(NodeId) -> bool) -> Vec<String> {
        let concerned = self.nodes.iter().filter(|(id, _)| test(**id));
        let mut names: Vec<_> = concerned.map(|(_, member)| member.name.clone()).collect();
        names.sort();
        names
    }

    pub fn addresses(self) -> BTreeSet<String> {
        self.nodes.into_values().map(|member| member.address).collect()
    }

    /// Whether the nodes that pass `test` are a majority of each set of voters.
    pub fn is_quorum(&self, test: impl Fn(NodeId) -> bool) -> bool {
        self.voters.iter().all(|set| is_majority(set, &test))
    }

    /// Whether the nodes that pass `test` are a majority of some set of voters.
    pub fn any_majority(&self, test: impl Fn(NodeId) -> bool) -> bool {
        self.voters.iter().any(|set| is_majority(set, &test))
    }
}

fn is_majority(set: &BTreeSet<NodeId>, test: impl Fn(NodeId) -> bool) -> bool {
    2 * set.iter().filter(|id| test(**id)).count() > set.len()
}

impl From<&Membership<NodeId, Member>> for Members {
    fn from(membership: &Membership<NodeId, Member>) -> Self {
        let nodes = membership.nodes().map(|(id, member)| (*id, member.clone())).collect();
        Self { voters: membership.get_joint_config().clone(), nodes }
    }
}

impl From<Members> for Membership<NodeId, Member> {
    fn from(members: Members) -> Self {
        Membership::new(members.voters, members.nodes).expect("every voter is among the nodes")
    }
}

/// An entry as it is stored and sent. Its id, like a stored vote, is still openraft's own type, so a
/// test pins the bytes of both against an upgrade.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub id: LogId,
    pub payload: Payload,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Payload {
    Blank,
    Data(Bytes),
    Members(Members),
}

impl Entry {
    /// Roughly what the entry takes in memory. Counting the overhead bounds a log of tiny entries.
    pub fn weight_bytes(&self) -> u64 {
        const OVERHEAD_BYTES: u64 = 200;
        match &self.payload {
            Payload::Data(data) => OVERHEAD_BYTES + data.len() as u64,
            Payload::Blank | Payload::Members(_) => OVERHEAD_BYTES,
        }
    }
}

impl From<EntryOf<Types>> for Entry {
    fn from(entry: EntryOf<Types>) -> Self {
        let payload = match entry.payload {
            EntryPayload::Blank => Payload::Blank,
            EntryPayload::Normal(data) => Payload::Data(data.0),
            EntryPayload::Membership(membership) => Payload::Members((&membership).into()),
        };
        Self { id: entry.log_id, payload }
    }
}

impl From<Entry> for EntryOf<Types> {
    fn from(entry: Entry) -> Self {
        let payload = match entry.payload {
            Payload::Blank => EntryPayload::Blank,
            Payload::Data(data) => EntryPayload::Normal(Data(data)),
            Payload::Members(members) => EntryPayload::Membership(members.into()),
        };
        Self { log_id: entry.id, payload }
    }
}

/// If this fails, an upgrade of openraft has changed what is stored. Old files must still open.
#[test]
fn ids_and_votes_are_stored_as_they_were_first_written() {
    let (id, vote) = (LogId::new(Vote::new(1, 2).leader_id, 300), Vote::new_committed(4, 5));
    // A term, a node and an index; a term, a node and whether a quorum has granted it.
    let bytes = [1, 2, 0xac, 0x02, 4, 5, 1];
    assert_eq!(postcard::to_stdvec(&(id, vote)).unwrap(), bytes);
    assert_eq!(postcard::from_bytes(&bytes), Ok((id, vote)));
}

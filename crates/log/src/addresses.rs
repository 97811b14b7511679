//! Which process a member's name stands for.
//!
//! Two processes of one name would each be counted in a quorum of its own. So nodes work together
//! only while they agree where each member is. A process is known by the address that its own
//! cluster file gives it, since its peers may each dial it through a proxy.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::raft::{Members, NodeId};

/// Where one node takes each log node to be.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Addresses(pub BTreeMap<NodeId, String>);

/// The address that was dialled, and the one that the node which answered gave as its own.
pub(crate) type Answered = BTreeMap<NodeId, (String, String)>;

impl Addresses {
    /// A node that hasn't answered is where it is dialled, unless those that have show that this
    /// node dials other addresses than theirs.
    pub fn of(me: NodeId, mut dialled: BTreeMap<NodeId, String>, answered: &Answered) -> Self {
        let is_direct = answered.values().all(|(at, own)| at == own);
        dialled.retain(|id, address| match answered.get(id).filter(|(at, _)| at == address) {
            Some((_, own)) => {
                address.clone_from(own);
                true
            }
            None => is_direct || *id == me,
        });
        Self(dialled)
    }

    /// The first of `members` that `peer` has elsewhere.
    pub fn dispute(&self, peer: &str, theirs: &Self, members: &Members) -> Option<Dispute> {
        members.nodes.iter().find_map(|(id, member)| {
            let (ours, theirs) = (self.0.get(id)?, theirs.0.get(id)?);
            (ours != theirs).then(|| Dispute {
                member: member.name.clone(),
                ours: ours.clone(),
                peer: peer.into(),
                theirs: theirs.clone(),
            })
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Dispute {
    member: String,
    ours: String,
    peer: String,
    theirs: String,
}

impl fmt::Display for Dispute {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { member, ours, peer, theirs } = self;
        write!(
            f,
            "this node has {member} at {ours}, and {peer} has it at {theirs}, so two processes may \
             have one name. Restart each node whose cluster file is out of date with the current \
             one. A node that moves needs a new name"
        )
    }
}

#[test]
fn a_node_behind_proxies_goes_by_what_its_peers_call_themselves() {
    let dialled = || [(1, "a"), (2, "b"), (3, "c")].map(|(id, at)| (id, at.to_owned())).into();
    let of = |at: &str, own: &str| {
        let Addresses(all) = Addresses::of(1, dialled(), &[(2, (at.into(), own.into()))].into());
        all.into_values().collect::<String>()
    };
    assert_eq!(of("b", "b"), "abc");
    assert_eq!(of("b", "x"), "ax");
    // This answer is from before the name was used again.
    assert_eq!(of("y", "y"), "abc");
}

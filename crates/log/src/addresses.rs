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
pub(crate) struct Addresses(pub BTreeMap<NodeId, Place>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Place {
    pub dialled: String,
    /// As its own file has it. `None` until it has answered.
    pub own: Option<String>,
}

/// The address that was dialled, and the one that the node which answered gave as its own.
pub(crate) type Answered = BTreeMap<NodeId, (String, String)>;

impl Place {
    pub fn address(&self) -> &String {
        self.own.as_ref().unwrap_or(&self.dialled)
    }

    /// One who has had no answer yet may be dialling the same proxy, or the same host by another name.
    fn may_be(&self, other: &Self) -> bool {
        self.address() == other.address()
            || self.dialled == other.dialled && (self.own.is_none() || other.own.is_none())
    }
}

impl Addresses {
    /// A node that hasn't answered is where it is dialled, unless those that have show that this
    /// node dials other addresses than theirs.
    pub fn of(me: NodeId, dialled: BTreeMap<NodeId, String>, answered: &Answered) -> Self {
        let is_direct = answered.values().all(|(at, own)| at == own);
        let place = |(id, dialled): (NodeId, String)| {
            let answer = answered.get(&id).filter(|(at, _)| *at == dialled).map(|(_, own)| own);
            let own = answer.or((id == me).then_some(&dialled)).cloned();
            (own.is_some() || is_direct).then_some((id, Place { dialled, own }))
        };
        Self(dialled.into_iter().filter_map(place).collect())
    }

    pub fn differ_on(&self, id: NodeId, theirs: &Self) -> bool {
        self.0.get(&id).zip(theirs.0.get(&id)).is_some_and(|(ours, theirs)| !ours.may_be(theirs))
    }

    /// The first of `members` that `peer` has elsewhere.
    pub fn dispute(&self, peer: &str, theirs: &Self, members: &Members) -> Option<Dispute> {
        let (id, member) = members.nodes.iter().find(|(id, _)| self.differ_on(**id, theirs))?;
        Some(Dispute {
            member: member.name.clone(),
            ours: self.0[id].address().clone(),
            peer: peer.into(),
            theirs: theirs.0[id].address().clone(),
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
        all.values().map(|it| it.address().as_str()).collect::<String>()
    };
    assert_eq!(of("b", "b"), "abc");
    assert_eq!(of("b", "x"), "ax");
    // This answer is from before the name was used again.
    assert_eq!(of("y", "y"), "abc");
}

#[test]
fn a_silent_node_is_the_one_that_others_have_heard_at_the_same_proxy() {
    let place = |dialled: &str, own: Option<&str>| Place {
        dialled: dialled.into(),
        own: own.map(Into::into),
    };
    let heard = place("proxy", Some("a"));
    assert!(heard.may_be(&place("proxy", None)) && place("proxy", None).may_be(&heard));
    assert!(heard.may_be(&place("a", None)));
    for other in [place("proxy", Some("b")), place("proxy", Some("proxy")), place("b", None)] {
        assert!(!heard.may_be(&other), "{other:?}");
    }
}

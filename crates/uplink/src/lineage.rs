//! Tells a log that has replaced another from one that runs beside it.
//!
//! Nodes that a restore or a recovery gave up can wake, and elect a leader of their old log. What
//! that acknowledges is lost, so whoever has followed the new log must not go back.

use futures::future::join_all;
use hopcheck_net::{LINEAGE_SERVICE, LinkError, Node, Transport};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::SILENCE;

/// Tells a log from one that has replaced it, and gives the same positions to other steps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// When it began on empty disks.
    pub founded_us: u64,
    /// Rises with each recovery or restore.
    pub generation: u64,
    /// Tells apart two restores of one generation.
    pub began_us: u64,
}

impl Lineage {
    /// Whether a log with these `members` has taken the place of `known`.
    ///
    /// A later restore or recovery has, if it keeps a member. Any other log has only if it has the
    /// very same members: its leader then has a majority of them, so `known` can't be running.
    pub(crate) fn replaces(self, members: &[Node], known: Self, known_members: &[Node]) -> bool {
        let is_known = |node| known_members.iter().any(|it| is_same_node(it, node));
        let may_be_known = |node| known_members.iter().any(|it| may_be_same_member(it, node));
        match self.is_restored_since(known) {
            true => members.iter().any(may_be_known),
            false => members.len() == known_members.len() && members.iter().all(is_known),
        }
    }

    fn is_restored_since(self, other: Self) -> bool {
        // Each founding begins the generations again.
        let is_of_older_founding =
            self.founded_us != other.founded_us && self.began_us < other.began_us;
        let is_later = (other.generation, other.began_us) < (self.generation, self.began_us);
        self.generation > 0 && is_later && !is_of_older_founding
    }
}

/// One of the `listed` nodes that holds a restore or a recovery which has replaced this log.
///
/// Only those that aren't its `members` are asked. The log hears its members itself, and knows
/// better whether what one of them holds is a drill's.
pub(crate) async fn find_successor<'a>(
    transport: &Transport,
    listed: &'a [Node],
    lineage: Lineage,
    members: &[Node],
) -> Option<&'a Node> {
    let holds_one = async |node: &'a Node| {
        let (held, its_members) = timeout(SILENCE, held_by(transport, node)).await.ok()?.ok()?;
        let is_successor =
            held.is_restored_since(lineage) && held.replaces(&its_members, lineage, members);
        is_successor.then_some(node)
    };
    // In a file, `listen` is only where the node binds.
    let outsiders = listed.iter().filter(|node| {
        let node = Node::new(&node.name, node.role, &node.address);
        !members.iter().any(|it| may_be_same_member(it, &node))
    });
    let asked = Vec::from_iter(outsiders.map(holds_one));
    join_all(asked).await.into_iter().flatten().next()
}

/// The log on the node's disk, and its members.
pub(crate) async fn held_by(
    transport: &Transport,
    node: &Node,
) -> Result<(Lineage, Vec<Node>), LinkError> {
    transport.connect(node, LINEAGE_SERVICE).await?.receiver.recv().await
}

/// A new machine may have the name of one that still runs.
pub(crate) fn is_same_node(a: &Node, b: &Node) -> bool {
    a.name == b.name && a.address == b.address
}

/// Two leaders may dial one node by different proxies. A member's `listen` is its address in its own file.
/// Two machines can share that, so it never takes an uplink back to an earlier log.
fn may_be_same_member(a: &Node, b: &Node) -> bool {
    let [own, other] = [a, b].map(|it| it.listen.as_ref().unwrap_or(&it.address));
    is_same_node(a, b) || a.name == b.name && own == other
}

#[test]
fn a_restore_does_not_replace_a_log_that_was_founded_after_it() {
    let nodes = |names: [&str; 2]| names.map(|it| Node::new(it, hopcheck_net::Role::Log, it));
    let founded = Lineage { founded_us: 91, generation: 0, began_us: 90 };
    for (began_us, replaces) in [(70, false), (95, true)] {
        let restored = Lineage { founded_us: 1, generation: 7, began_us };
        assert_eq!(restored.replaces(&nodes(["1", "2"]), founded, &nodes(["1", "4"])), replaces);
    }
}

#[test]
fn machines_that_share_their_own_addresses_bring_back_no_earlier_log() {
    let on = |machine| {
        let node = Node::new("1", hopcheck_net::Role::Log, machine);
        [Node { listen: Some("0.0.0.0:1".into()), ..node }]
    };
    let old = Lineage { founded_us: 1, generation: 0, began_us: 1 };
    assert!(!old.replaces(&on("a:1"), Lineage { generation: 7, began_us: 70, ..old }, &on("b:1")));
}

#[test]
fn only_a_later_restore_may_have_other_members() {
    // Each node is a name and an address, of one letter each.
    let nodes = |list: &str| -> Vec<_> {
        list.split(' ').map(|it| Node::new(&it[..1], hopcheck_net::Role::Log, &it[1..])).collect()
    };
    let known = Lineage { founded_us: 1, generation: 7, began_us: 70 };
    let replaces = |generation, began_us, members| {
        let other = Lineage { generation, began_us, ..known };
        other.replaces(&nodes(members), known, &nodes("1a 2b 3c"))
    };
    for (generation, began_us) in [(8, 80), (7, 71)] {
        assert!(replaces(generation, began_us, "1a 4d 5e"));
        assert!(!replaces(generation, began_us, "1x 2y 3z"));
    }
    // The log from before, an earlier restore, and a founding on wiped disks.
    for (generation, began_us) in [(0, 1), (7, 69), (0, 90)] {
        assert!(replaces(generation, began_us, "3c 2b 1a"));
        for members in ["1a 2b 3z", "1a 2b 4d", "1a", "1a 2b 3c 4d 5e"] {
            assert!(!replaces(generation, began_us, members), "{members}");
        }
    }
}

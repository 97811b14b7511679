//! Tells a log that has replaced another from one that runs beside it.
//!
//! Nodes that a restore or a recovery gave up can wake, and elect a leader of their old log. What
//! that acknowledges is lost, so whoever has followed the new log must not go back.

use hopcheck_net::Node;
use serde::{Deserialize, Serialize};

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
        let is_later = self.generation > 0
            && (known.generation, known.began_us) < (self.generation, self.began_us);
        match is_later {
            true => members.iter().any(is_known),
            false => members.len() == known_members.len() && members.iter().all(is_known),
        }
    }
}

/// A new machine may have the name of one that still runs.
pub(crate) fn is_same_node(a: &Node, b: &Node) -> bool {
    a.name == b.name && a.address == b.address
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

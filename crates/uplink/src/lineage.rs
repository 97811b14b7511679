//! Which log a gateway or a verifier may follow.
//!
//! Nodes that a restore or a recovery gave up can wake, and elect a leader of their old log. What
//! that acknowledges is lost, so only the log that the cluster file names is followed.

use hopcheck_net::{HistoryId, LINEAGE_SERVICE, LinkError, Node, Transport};
use serde::{Deserialize, Serialize};

/// Tells a log from one that has replaced it, and gives the same positions to other steps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// When it began on empty disks.
    pub founded_us: u64,
    /// Rises with each recovery or restore.
    pub generation: u64,
    /// When the founding, or the last restore or recovery, began.
    pub began_us: u64,
}

impl Lineage {
    /// What a cluster file calls it.
    pub fn id(self) -> HistoryId {
        HistoryId(self.began_us)
    }
}

/// What a log node says when it takes office.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lead {
    pub term: u64,
    pub lineage: Lineage,
    /// Whether its own cluster file names the log.
    pub is_named: bool,
    /// The log's nodes, which may have been replaced since the cluster file was written.
    pub members: Vec<Node>,
    /// The last position, or `None` while the log has neither a base nor a step.
    pub position: Option<u64>,
}

/// How far a log is known to have got. It is all that may be left of one that was restored, and
/// shows when disks have been rolled back. This is a stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reached {
    pub lineage: Lineage,
    pub last: LastStep,
}

/// The step that a log ended with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastStep {
    pub position: u64,
    /// When it was logged. This tells it from a step that took its position after a rollback, as a
    /// term wouldn't: old disks give out terms again too.
    pub logged_us: Option<u64>,
}

impl Lead {
    /// Why not to follow this leader. `named` is from the cluster file, `reached` is of the last log
    /// followed that had any data, and `members` are that log's.
    pub(crate) fn objection(
        &self,
        named: Option<HistoryId>,
        reached: Option<Reached>,
        members: &[Node],
    ) -> Option<&'static str> {
        // Its leader then has a majority of them, so the other log can't be running.
        let has_same_members = self.members.len() == members.len()
            && self.members.iter().all(|it| members.iter().any(|known| is_same_node(it, known)));
        match (named, reached) {
            (Some(id), _) => (id != self.lineage.id()).then_some(
                "than this node's cluster file names. Stop it if it was given up, or copy the \
                 current file here",
            ),
            (None, Some(known)) if known.lineage == self.lineage => None,
            (None, _) if self.is_named => {
                Some("than a cluster file with no `log_id` follows. Copy the current file here")
            }
            // Only a file can say that a restored log, or the one before it, is now the right one.
            (None, Some(known)) if known.lineage.founded_us == self.lineage.founded_us => Some(
                "than this node has followed, and a restore or a recovery lies between the two. Put \
                 the current disks back, or restart this node to follow it",
            ),
            (None, Some(_)) if !has_same_members => Some(
                "than this node has followed. Stop it if it was given up, or restart this node to \
                 follow it",
            ),
            (None, _) => None,
        }
    }
}

/// The log on the node's disk.
pub(crate) async fn held_by(transport: &Transport, node: &Node) -> Result<Lineage, LinkError> {
    transport.connect(node, LINEAGE_SERVICE).await?.receiver.recv().await
}

/// A new machine may have the name of one that still runs.
pub(crate) fn is_same_node(a: &Node, b: &Node) -> bool {
    a.name == b.name && a.address == b.address
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each node is a name and an address, of one letter each.
    fn nodes(list: &str) -> Vec<Node> {
        list.split(' ').map(|it| Node::new(&it[..1], hopcheck_net::Role::Log, &it[1..])).collect()
    }

    fn log(began_us: u64) -> Lineage {
        Lineage { founded_us: began_us, generation: 0, began_us }
    }

    fn lead(began_us: u64, members: &str) -> Lead {
        Lead { lineage: log(began_us), members: nodes(members), ..Lead::default() }
    }

    fn follows(lead: &Lead, named: Option<u64>, followed: Option<u64>) -> bool {
        let reached = followed.map(|it| Reached { lineage: log(it), last: LastStep::default() });
        lead.objection(named.map(HistoryId), reached, &nodes("1a 2b 3c")).is_none()
    }

    #[test]
    fn the_log_that_the_file_names_is_followed_and_no_other() {
        for members in ["1a 2b 3c", "1a 4d 5e", "1x 2y 3z"] {
            for followed in [None, Some(60), Some(70), Some(80)] {
                for log in [60, 70, 80] {
                    assert_eq!(follows(&lead(log, members), Some(70), followed), log == 70);
                }
            }
        }
    }

    #[test]
    fn a_file_that_names_none_follows_no_new_log_that_the_leaders_file_names() {
        let restored = Lead { is_named: true, ..lead(70, "1a 2b 3c") };
        let after = [None, Some(60), Some(70)].map(|followed| follows(&restored, None, followed));
        assert_eq!(after, [false, false, true]);
    }

    /// Release 0.6.0 named no log when it restored one.
    #[test]
    fn nor_one_from_before_or_after_a_restore_of_the_log_that_it_has_followed() {
        let (founded, members) = (log(60), nodes("1a 2b 3c"));
        let restored = Lineage { generation: 1, began_us: 70, ..founded };
        for (followed, offered) in [(restored, founded), (founded, restored)] {
            let reached = Reached { lineage: followed, last: LastStep::default() };
            let lead = Lead { lineage: offered, members: members.clone(), ..Lead::default() };
            assert!(lead.objection(None, Some(reached), &members).is_some());
            assert_eq!(lead.objection(Some(offered.id()), Some(reached), &members), None);
        }
    }

    #[test]
    fn otherwise_a_log_with_data_is_left_only_for_one_with_the_same_members() {
        assert!(follows(&lead(90, "3c 2b 1a"), None, Some(70)));
        for members in ["1a 2b 3z", "1a 2b 4d", "1a", "1a 2b 3c 4d 5e"] {
            assert!(!follows(&lead(90, members), None, Some(70)), "{members}");
            assert!(follows(&lead(90, members), None, None), "{members}");
        }
    }
}

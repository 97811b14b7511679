//! Why a node can't rejoin yet, in words that tell an operator what to do.

use std::collections::BTreeMap;
use std::fmt;

use crate::History;
use crate::addresses::Dispute;

/// Each has the names of the nodes concerned.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Obstacle {
    Silent(Vec<String>),
    /// The disk has this node as the only voter, and these others of the cluster file are silent.
    MayHaveGrown(Vec<String>),
    /// These are a quorum, so they may have acknowledged entries that no disk has any more.
    Lost(Vec<String>),
    /// The disks hold several histories, and none has enough of them.
    Divided(BTreeMap<History, Vec<String>>),
    /// This peer has been restored or recovered into a log that lacks this node.
    GivenUp(Vec<String>),
    /// A peer that is needed has a member at another address.
    Disputed(Dispute),
    /// These haven't stored the term that voids what this node may have forgotten.
    OldTerm(Vec<String>),
    /// The cluster is new, and this node is the one to found it.
    Founder(Vec<String>),
}

impl fmt::Display for Obstacle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Obstacle::Silent(names) => write!(
                f,
                "no answer yet from {}, which may hold entries that this disk lacks; if a node is \
                 gone for good, see `hopcheck log recover --help`",
                names.join(" and ")
            ),
            Obstacle::MayHaveGrown(names) => write!(
                f,
                "no answer yet from {}. This disk has one log node, and may be a copy from before \
                 the log grew. Start the others, or if they have yet to be added with `hopcheck log \
                 members`, take them out of the cluster file and restart this node",
                names.join(" and ")
            ),
            Obstacle::Lost(names) => write!(
                f,
                "the data of {} is empty or damaged, so acknowledged changes may be lost; to go on \
                 with what is left, see `hopcheck log recover --help`",
                names.join(" and ")
            ),
            Obstacle::Divided(holders) => {
                write!(f, "the disks hold different logs: ")?;
                for (history, names) in holders {
                    write!(f, "{history} is on {}; ", names.join(" and "))?;
                }
                write!(
                    f,
                    "nothing has been erased. Stop each node that has the wrong log, mount its own \
                     disk or move its `data_dir` away, and start it again"
                )
            }
            Obstacle::GivenUp(names) => write!(
                f,
                "{0} has been restored or recovered without this node, which stays out so that two \
                 logs don't run. Stop it. If {0} has the wrong log, mount its own disk or move its \
                 `data_dir` away",
                names.join(" and ")
            ),
            Obstacle::Disputed(dispute) => dispute.fmt(f),
            Obstacle::OldTerm(names) => write!(
                f,
                "a log node is out of reach, so this one needs more peers that can write; it waits \
                 for {}",
                names.join(" and ")
            ),
            Obstacle::Founder(names) => {
                write!(f, "{} has yet to found the log", names.join(" and "))
            }
        }
    }
}

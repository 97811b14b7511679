//! Why a node can't rejoin yet, in words that tell an operator what to do.

use std::collections::BTreeMap;
use std::fmt;

use hopcheck_net::HistoryId;

use crate::History;
use crate::addresses::Dispute;

/// A list has the names of the nodes concerned.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Obstacle {
    Silent(Vec<String>),
    /// These are silent, and a restored or recovered log can't begin without them all.
    NotBegun(Vec<String>),
    /// The disk has this node as the only voter, and these others of the cluster file are silent.
    MayHaveGrown(Vec<String>),
    /// These are a quorum, so they may have acknowledged entries that no disk has any more.
    Lost(Vec<String>),
    /// These are marked as rolled back, and too few disks are of this one's kind.
    RolledBack(Vec<String>),
    /// These have logs that contradict this one's, and too few disks agree with it.
    Forked(Vec<String>),
    /// The disks hold several histories, and none has enough of them.
    Divided(BTreeMap<History, Vec<String>>),
    /// This peer's cluster file names a history that is later than this node's file and disk.
    OldFile {
        peer: String,
        later: History,
    },
    /// The cluster file names an earlier history than the disk holds.
    LaterDisk {
        named: HistoryId,
        held: History,
    },
    /// No node within reach holds the history that the cluster file names.
    NoHolder(HistoryId),
    /// This node is no member of that history, and its disk holds another.
    GivenUp,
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
            Obstacle::NotBegun(names) => write!(
                f,
                "no answer yet from {}. A restored or recovered log begins once all its nodes are \
                 up, apart from a minority that was given up. If one is gone for good, stop the \
                 chosen node, and run that command again with only those that are gone in --give-up",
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
            Obstacle::RolledBack(names) => write!(
                f,
                "the data of {} was rolled back, and lacks acknowledged changes; nothing has been \
                 erased. Stop each such node, give it its current disk or an empty one, and start \
                 it again. If most current disks are gone, see `hopcheck log recover --help`",
                names.join(" and ")
            ),
            Obstacle::Forked(names) => write!(
                f,
                "this disk contradicts the data of {}, so one side is an old copy that has run on \
                 by itself; nothing has been erased. Stop each node that has an old copy, give it \
                 its current disk or an empty one, and start it again. If most current disks are \
                 gone, see `hopcheck log recover --help`",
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
            Obstacle::OldFile { peer, later } => write!(
                f,
                "this node's cluster file is out of date: {peer}'s names {later}. Copy that file \
                 here, or stop this node if it was given up. If {peer} has the wrong log, give it \
                 this file and its own disk"
            ),
            Obstacle::LaterDisk { named, held } => write!(
                f,
                "the cluster file names the log {named}, but this disk holds a later one, {held}; \
                 nothing has been erased. Copy the current file here, or if the disk is the wrong \
                 one, stop this node and move its `data_dir` away"
            ),
            Obstacle::NoHolder(named) => write!(
                f,
                "no node within reach holds the log {named}, which the cluster file names. Start \
                 one that does. If all its disks are lost, restore a backup, or take `log_id` out \
                 of the file to begin with no data"
            ),
            Obstacle::GivenUp => write!(
                f,
                "the log was restored or recovered without this node. Stop it, or to add it again, \
                 move its `data_dir` away first"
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

//! What a leader leaves in the log, and how the next one picks up its reviews from there.

use std::collections::BTreeMap;

use hopcheck_model::{Judgement, Network, Notice, Position, Seq, Step, SwitchId};
use serde::{Deserialize, Serialize};

use super::Found;
use super::cases::Cases;
use super::timeline::Timeline;
use crate::Stamp;
use crate::stamper::Recent;

/// An older one is as good as a newer one: it only costs repeated work. This is a stored format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memory {
    /// The first step that a rewind may reach. `None` if steps aren't stamped.
    pub floor: Option<Position>,
    /// Nothing remains to be done for the steps before this.
    pub resume_from: Position,
}

/// The recent past, read back from the log. It can be built on another thread.
#[derive(Debug)]
pub struct Recall {
    pub(super) timeline: Timeline,
    pub(super) cases: Cases,
    /// The last step that needs no more review, and the latest time of those.
    pub(super) reviewed: (Position, u64),
    pub(crate) recent: Recent,
    resume_from: Position,
    notices: BTreeMap<(SwitchId, Seq), Vec<Notice>>,
}

impl Recall {
    /// `seqs` is the cut just before the first step to be pushed, and `notices` are those that stand
    /// from there on.
    pub fn new(
        resume_from: Position,
        seqs: Vec<Seq>,
        notices: Vec<Notice>,
        network: &Network,
    ) -> Self {
        let mut by_change: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for notice in notices {
            if let Some(switch) = network.past_switch_id(&notice.switch) {
                by_change.entry((switch, notice.seq)).or_default().push(notice);
            }
        }
        Self {
            timeline: Timeline::new(seqs),
            cases: Cases::default(),
            reviewed: (Position(0), 0),
            recent: Recent::default(),
            resume_from,
            notices: by_change,
        }
    }

    /// Takes the next step, with its judgement if that is stored and not safe.
    pub fn push(
        &mut self,
        position: Position,
        step: &Step,
        stamp: Option<Stamp>,
        judgement: Option<&Judgement>,
    ) {
        self.timeline.push(position, step, stamp);
        let Some(stamp) = stamp else { return };
        for change in &step.changes {
            self.recent.of(change.switch).push_back((change.seq, stamp.at_us));
        }
        let change = step.changes.last().map(|change| (change.switch, change.seq));
        if position >= self.resume_from {
            // Which switches were doubted then isn't stored.
            self.cases.handle_step(position, step, stamp, !stamp.is_late());
        } else {
            self.reviewed = (position, self.reviewed.1.max(stamp.at_us));
        }
        if let Some(judgement) = judgement {
            self.cases.handle_verdict(stamp, &Found::new(position, judgement.clone()));
        }
        let notices = change.and_then(|change| self.notices.remove(&change)).unwrap_or_default();
        for notice in &notices {
            self.cases.alarms.raise(position, &notice.violations, notice.expected, !notice.audit);
        }
        if position < self.resume_from || notices.iter().any(|it| !it.withdrawn.is_empty()) {
            self.cases.suspicions.remove(&position);
        }
    }
}

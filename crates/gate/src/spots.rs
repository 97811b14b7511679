//! The switches that are blind at one moment, and what that means for a question.
//!
//! A question is about the network at the moment that it was asked. So a stale switch stands in its
//! way only until it has reported past that moment, however far behind the present it still is.

use std::collections::BTreeMap;
use std::sync::Arc;

use hopcheck_messages::{BlindCause, BlindSpot};
use hopcheck_model::{Judgement, Network, Reason, Step, SwitchId, Violation};
use hopcheck_order::Sequencer;

use crate::View;
use crate::trial::passes;

/// How long a question waits for a held report, or for a switch that isn't known to be just stalling.
const BRIEF_US: u64 = 1_000_000;
/// Nobody waits for a source that is this far behind.
const LONGEST_STALL_US: u64 = 15_000_000;
/// A step is judged again this often for switches that have gone blind meanwhile.
const MOST_SURPRISES: u32 = 2;

/// When a question was asked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment {
    /// By the cluster's time, and after every report that had come.
    pub(crate) time_us: u64,
    /// By the leader's.
    pub(crate) wall_us: u64,
}

impl Moment {
    pub fn new<T>(sequencer: &Sequencer<T>, now_us: u64) -> Self {
        Self { time_us: sequencer.after_reports_us(), wall_us: now_us }
    }

    /// Whether a switch that isn't stale may have a change from before the question that is in no cut yet.
    pub fn awaits_reports<T>(&self, sequencer: &Sequencer<T>) -> bool {
        sequencer.awaits_turns_before(self.time_us)
    }

    pub(crate) fn awaits_turns<T>(&self, view: &View<T>) -> bool {
        self.awaits_reports(view.sequencer)
    }

    pub(crate) fn of<T>(view: &View<T>) -> Self {
        Self::new(view.sequencer, view.now_us)
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Spot {
    pub(crate) cause: BlindCause,
    /// The `seq` that the cause is about, if there is one.
    pub(crate) seq: Option<hopcheck_model::Seq>,
    /// In Unix time.
    pub(crate) since_us: u64,
    /// Its tables are known up to this time by the switches' clocks. 0 unless it is only stale.
    pub(crate) known_us: u64,
    /// An agent's report has met a gated change, and is about to be sent again.
    pub(crate) is_mending: bool,
    /// It is only stale, and by no more than its source means to be.
    pub(crate) keeps_its_lag: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Spots(pub(crate) BTreeMap<SwitchId, Spot>);

/// The blind switches that a judgement has allowed for.
#[derive(Default)]
pub(crate) struct Foreseen {
    /// As [`Spots::known_us`] gave them.
    pub known_us: Arc<[(SwitchId, u64)]>,
    /// Those of them that the step was taken to make known, in id order.
    pub revealed: Vec<SwitchId>,
    /// How often it has been judged again for others.
    pub surprises: u32,
}

impl Foreseen {
    pub fn covers(&self, switch: SwitchId, asked: Moment) -> bool {
        let place = self.known_us.binary_search_by_key(&switch, |it| it.0);
        place.is_ok_and(|it| self.known_us[it].1 < asked.time_us)
            && self.revealed.binary_search(&switch).is_err()
    }

    pub fn may_be_renewed(&self) -> bool {
        self.surprises < MOST_SURPRISES
    }
}

impl Spot {
    pub(crate) fn new(cause: BlindCause, since_us: u64) -> Self {
        Self { cause, seq: None, since_us, known_us: 0, is_mending: false, keeps_its_lag: false }
    }

    fn is_awaited(&self, asked: Moment, now_us: u64) -> bool {
        let patience_us =
            (self.known_us + LONGEST_STALL_US).saturating_sub(asked.time_us).max(BRIEF_US);
        self.known_us < asked.time_us
            && (self.is_mending || matches!(self.cause, BlindCause::Held | BlindCause::Stale))
            && now_us < asked.wall_us + patience_us
    }

    fn why(&self) -> String {
        match (self.cause, self.seq) {
            (BlindCause::Refused, Some(seq)) => {
                format!(
                    "a report was refused; it needs seq {seq}, or a resync with at least that seq or \
                     with a later time_us"
                )
            }
            (BlindCause::Refused, None) => {
                "a report with no readable seq was refused; it needs a resync with a later time_us, or \
                 the same ops and time_us under a seq"
                    .into()
            }
            (BlindCause::Held, Some(seq)) => format!("its report with seq {seq} is held"),
            (BlindCause::Clash, Some(hopcheck_model::Seq(0))) => {
                "the change that ended its last blind spot was undone, or one was installed after it had \
                 left the record; it needs a resync".into()
            }
            (BlindCause::Clash, Some(seq)) => format!(
                "its report with seq {seq} clashed with another, or came ahead of one that did; it \
                 needs those ops under a new seq, or a resync"
            ),
            (BlindCause::Restored, _) => "the log was restored; it needs a resync with a later time_us".into(),
            (BlindCause::Stale, _) => "it is stale".into(),
            (BlindCause::NoAgent, _) => {
                "it has never had an agent; start one, or run `hopcheck switch agentless`".into()
            }
            (_, None) => {
                "other changes have the seqs of reports that are missing; it needs a resync".into()
            }
        }
    }
}

impl Spots {
    /// Those that stand in the way of a question, in id order.
    pub fn at(&self, asked: Moment) -> impl Iterator<Item = SwitchId> {
        self.0.keys().copied().filter(move |&switch| self.is_blind(switch, asked))
    }

    /// Whether the switch stands in the way of a question, and may soon cease to. A refused report,
    /// or a restore, takes somebody to mend it.
    pub fn is_awaited(&self, switch: SwitchId, asked: Moment, now_us: u64) -> bool {
        self.0.get(&switch).is_some_and(|spot| spot.is_awaited(asked, now_us))
    }

    /// Whether some switch is awaited because it has stalled.
    pub(crate) fn has_stall(&self, asked: Moment, now_us: u64) -> bool {
        self.0.values().any(|it| it.cause == BlindCause::Stale && it.is_awaited(asked, now_us))
    }

    pub fn status(&self, switch: SwitchId, network: &Network) -> Option<BlindSpot> {
        let (spot, switch) = (self.0.get(&switch)?, network.switch_name(switch).clone());
        Some(BlindSpot {
            switch,
            why: spot.why(),
            cause: spot.cause,
            since_us: spot.since_us,
            known_us: Some(spot.known_us).filter(|&it| it > 0),
            keeps_its_lag: spot.keeps_its_lag,
        })
    }

    /// For `status` and alerts.
    pub fn statuses(&self, network: &Network) -> Vec<BlindSpot> {
        self.0.keys().filter_map(|&switch| self.status(switch, network)).collect()
    }

    /// For a trial of steps that were asked about up to this time, each switch with its `known_us`.
    pub(crate) fn known_us(&self, asked_us: u64) -> Arc<[(SwitchId, u64)]> {
        let all = self.0.iter().map(|(&switch, spot)| (switch, spot.known_us));
        all.filter(|&(_, known_us)| known_us < asked_us).collect()
    }

    /// Those that stand in a question's way, and that its judgement took to be known.
    ///
    /// In a wave some report is always held for a moment, so no judgement would ever be the last. Once it may
    /// not be renewed, a report that came after its round and is only briefly held counts as still on its way.
    pub(crate) fn unforeseen(
        &self,
        foreseen: &Foreseen,
        asked: Moment,
        now_us: u64,
    ) -> impl Iterator<Item = SwitchId> {
        let is_brief =
            move |it: &Spot| it.cause == BlindCause::Held && now_us < it.since_us + BRIEF_US;
        let counted = self.0.iter().filter(move |(_, spot)| {
            spot.known_us < asked.time_us && (foreseen.may_be_renewed() || !is_brief(spot))
        });
        counted.map(|it| *it.0).filter(move |&switch| !foreseen.covers(switch, asked))
    }

    /// A blind switch that an alarm rests on: each of its witnesses goes through one, or the step
    /// changes no other switch. A step that passes raises none.
    pub(crate) fn under_alarm(
        &self,
        step: &Step,
        judgement: &Judgement,
        asked: Moment,
        is_revealed: impl Fn(SwitchId) -> bool,
        network: &Network,
    ) -> Option<SwitchId> {
        let is_blind = |it: &SwitchId| self.is_blind(*it, asked) && !is_revealed(*it);
        // Its other tables might make such a step idle, so a witness needn't go through it.
        let own = || step.changes.iter().map(|change| change.switch);
        let author =
            own().next().filter(|_| step.edits.is_empty() && own().all(|it| is_blind(&it)));
        let on = |witness: &Violation| {
            let hops = witness.paths.iter().flat_map(|path| &path.hops);
            hops.filter_map(|hop| network.switch_id(&hop.switch)).find(is_blind).or(author)
        };
        let all: Option<Vec<_>> = judgement.violations.iter().map(on).collect();
        let is_alarm = !passes(judgement) && judgement.doubt != Some(Reason::TooComplex);
        all?.first().copied().filter(|_| is_alarm)
    }

    /// One of the step's own switches that is blind. Shards look for that too, but a step with no
    /// operations goes to none. It would still take a missing report's `seq`.
    pub(crate) fn own(
        &self,
        step: &Step,
        asked: Moment,
        is_revealed: impl Fn(SwitchId) -> bool,
    ) -> Option<SwitchId> {
        let mut switches = step.changes.iter().map(|change| change.switch);
        switches.find(|&it| self.is_blind(it, asked) && !is_revealed(it))
    }

    /// What is left of a judgement that rests on the switch, and the verdict's `detail`.
    pub(crate) fn doubt(
        &self,
        judgement: Judgement,
        switch: SwitchId,
        network: &Network,
    ) -> (Judgement, String) {
        let why = self.0.get(&switch).map_or("it was blind when this was judged".into(), Spot::why);
        let detail =
            format!("the tables of {} aren't known, since {why}", network.switch_name(switch));
        let suspected = [judgement.violations, judgement.suspected].concat();
        (Judgement { suspected, doubt: Some(Reason::BlindSpot), ..Judgement::default() }, detail)
    }

    pub(crate) fn is_blind(&self, switch: SwitchId, asked: Moment) -> bool {
        self.0.get(&switch).is_some_and(|it| it.known_us < asked.time_us)
    }
}

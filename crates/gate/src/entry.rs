//! A candidate in the line, and what is known of its verdict.
//!
//! A header's findings depend only on the rules that match it. So when the steps before an entry turn out
//! to be others than it was judged on top of, its judgement is **outdated** only for the destinations that
//! those reach. It is judged again for these, and the two judgements together make its verdict.

use hopcheck_model::{Footprint, Judgement, Key, KeyRange, Network, SwitchId, Violation};

use crate::View;
use crate::aside::Aside;
use crate::candidate::Candidate;
use crate::footprints::{Footprints, ranges};
use crate::spots::Foreseen;
use crate::trial::{Packed, Role, StepOutcome, Trial, Update, passes};

pub struct LineEntry<T> {
    /// Rises along the line.
    pub id: usize,
    pub candidate: Candidate<T>,
    pub packed: Packed,
    pub footprint: Footprint,
    /// What a filter or group bears on, once the shards have said. Unlike a footprint, it holds only while
    /// the tables of its own switches are as they were.
    reach: Option<Vec<KeyRange>>,
    /// It bears on many classes.
    pub is_wide: bool,
    stage: Stage,
    /// Its round has yet to end, but has shown that it won't pass.
    pub has_alarm: bool,
    /// When all its shards had first answered its round, if only that they were still at it.
    pub answered_us: Option<u64>,
    /// Once it [is judged](Self::is_judged), these two say whether it passes.
    pub judgement: Judgement,
    pub blind: Option<SwitchId>,
    pub foreseen: Foreseen,
    outdated: Footprints,
    /// Set while it is judged again for a part.
    earlier: Option<EarlierJudgement>,
    /// A report has outdated it, so its next round has a reservation.
    pub has_conflict: bool,
    /// How many of its rounds have had one.
    pub reservations: u32,
    /// It waits for a slow entry, directly or through others.
    pub is_stuck: bool,
    pub aside: Option<Aside>,
    pub times_aside: u32,
    pub may_step_aside: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Unjudged,
    InRound(u64),
    Judged,
}

/// What a step that passes had new on another cut.
struct EarlierJudgement {
    /// Their headers are handled as they were then.
    lasting: Vec<Violation>,
    outdated: Vec<Violation>,
}

impl EarlierJudgement {
    fn new(judgement: Judgement, outdated: &Footprints, network: &Network) -> Self {
        let lasts = |witness: &Violation| {
            let key = witness.header.resolve(network).map(|it| Key::of(&it));
            key.is_some_and(|it| !outdated.covers(KeyRange { first: it, last: it }))
        };
        let (lasting, outdated) = judgement.violations.into_iter().partition(lasts);
        Self { lasting, outdated }
    }

    /// The whole judgement, given the one for the outdated part. There is none if a kind had its witness
    /// there and has lost it, since it may have another elsewhere.
    fn updated(self, mut latest: Judgement) -> Option<Judgement> {
        let Self { lasting: violations, outdated } = self;
        let is_replaced =
            |old: &Violation| latest.violations.iter().any(|it| it.topic() == old.topic());
        outdated.iter().all(is_replaced).then_some(())?;
        latest.merge(Judgement { violations, ..Judgement::default() });
        Some(latest)
    }
}

impl<T> LineEntry<T> {
    pub fn new(id: usize, candidate: Candidate<T>) -> Self {
        Self {
            id,
            packed: Packed::new(&candidate.step),
            footprint: candidate.step.footprint(),
            candidate,
            reach: None,
            is_wide: false,
            stage: Stage::Unjudged,
            has_alarm: false,
            answered_us: None,
            judgement: Judgement::default(),
            blind: None,
            foreseen: Foreseen::default(),
            outdated: Footprints::default(),
            earlier: None,
            has_conflict: false,
            reservations: 0,
            is_stuck: false,
            aside: None,
            times_aside: 0,
            may_step_aside: true,
        }
    }

    /// The destinations that it may bear on.
    pub fn ranges(&self) -> impl Iterator<Item = KeyRange> {
        let footprint = self.reach.is_none().then(|| ranges(&self.footprint));
        self.reach.iter().flatten().copied().chain(footprint.into_iter().flatten())
    }

    pub fn has_reach(&self) -> bool {
        self.reach.is_some()
    }

    /// Whether the shards may yet say that it bears on less.
    pub fn awaits_reach(&self) -> bool {
        self.footprint == Footprint::Everything
            && self.reach.is_none()
            && self.answered_us.is_none()
    }

    pub fn switches(&self) -> impl Iterator<Item = SwitchId> {
        self.candidate.changes().iter().map(|it| it.switch)
    }

    pub fn submission(&self) -> u64 {
        self.candidate.origin.submission
    }

    /// The one that has yet to give its judgement.
    pub fn round(&self) -> Option<u64> {
        if let Stage::InRound(round) = self.stage { Some(round) } else { None }
    }

    /// Whether it has the judgement of the cut that it was last asked about.
    pub fn has_judgement(&self) -> bool {
        self.stage == Stage::Judged
    }

    /// Whether that holds behind the entries that it now follows.
    pub fn is_judged(&self) -> bool {
        self.has_judgement() && !self.is_outdated()
    }

    pub fn is_outdated(&self) -> bool {
        !self.outdated.is_empty()
    }

    /// These destinations may be handled otherwise than it was judged on. Says whether any concern it.
    pub fn outdate(&mut self, altered: &Footprints) -> bool {
        let all = altered.covers(KeyRange::ALL) && self.footprint == Footprint::Everything;
        if self.stage == Stage::Unjudged || !all && !altered.meets(self.ranges()) {
            return false;
        }
        let own = Vec::from_iter(self.ranges().flat_map(|it| altered.within(it)));
        self.outdated.add(own.into_iter().chain(all.then_some(KeyRange::ALL)));
        // It may yet be turned down on the cut at which it stepped aside.
        let has_cut = self.aside.as_ref().is_some_and(|it| it.cut.is_some());
        if !has_cut && self.is_wholly_outdated() {
            self.forget_judgement();
        }
        true
    }

    pub fn is_wholly_outdated(&self) -> bool {
        self.is_outdated() && self.ranges().all(|it| self.outdated.covers(it))
    }

    pub fn forget_judgement(&mut self) {
        (self.stage, self.answered_us, self.reach, self.earlier) =
            (Stage::Unjudged, None, None, None);
        self.outdated = Footprints::default();
        self.aside.iter_mut().for_each(|it| it.cut = None);
    }

    /// Settles which of the trial's blind switches count for it. No part of a judgement that allowed for fewer lasts.
    fn foresee(&mut self, trial: &mut Trial, view: &View<T>) {
        let (asked, mut revealed) = (self.candidate.asked, Vec::new());
        if !trial.blind.is_empty() {
            revealed = self.candidate.revealed(view);
            trial.reveals.extend(revealed.iter().map(|&switch| (switch, self.id, self.id)));
            trial.asked_us.insert(self.id, asked.time_us);
        }
        let next = Foreseen { known_us: trial.blind.clone(), revealed, ..self.foreseen };
        let is_new = |it| next.covers(it, asked) && !self.foreseen.covers(it, asked);
        if self.has_judgement() && trial.blind.iter().any(|it| is_new(it.0)) {
            self.forget_judgement();
        }
        self.foreseen = next;
    }

    /// Has a new round judge it, as far as it needs that. Where packets are rewritten, a witness's header
    /// doesn't say which rules it rests on.
    pub fn cast(&mut self, round: u64, trial: &mut Trial, view: &View<T>) -> Role {
        self.foresee(trial, view);
        let judgement = std::mem::take(&mut self.judgement);
        let is_firm = passes(&judgement) && judgement.doubt.is_none() && self.blind.is_none();
        let can_be_updated = self.has_judgement()
            && is_firm
            && judgement.suspected.is_empty()
            && (trial.wants_reaches || judgement.violations.is_empty());
        let role = if can_be_updated {
            let earlier = EarlierJudgement::new(judgement, &self.outdated, view.network);
            let witnessed = earlier.lasting.iter().map(|it| it.kind).collect();
            let scope = std::mem::take(&mut self.outdated).to_scope();
            trial.updates.insert(self.id, Update { scope, witnessed });
            self.earlier = Some(earlier);
            Role::Updated(self.id)
        } else {
            self.forget_judgement();
            Role::Judged(self.id)
        };
        (self.stage, self.answered_us, self.has_alarm) = (Stage::InRound(round), None, false);
        self.reservations += u32::from(std::mem::take(&mut self.has_conflict));
        role
    }

    /// All the shards of its round have applied it.
    pub fn handle_applied(&mut self, outcome: &mut StepOutcome, has_reach: bool, now_us: u64) {
        self.answered_us = Some(now_us);
        if self.earlier.is_none() {
            let has_reach = has_reach && self.footprint == Footprint::Everything;
            self.reach = has_reach.then(|| std::mem::take(&mut outcome.reach));
            self.is_wide = outcome.is_wide;
            let meanwhile = std::mem::take(&mut self.outdated);
            self.has_conflict &= self.outdate(&meanwhile);
        }
    }

    /// They have all judged it.
    pub fn handle_judged(&mut self, outcome: StepOutcome) {
        (self.stage, self.blind) = (Stage::Judged, outcome.blind());
        let whole = match self.earlier.take() {
            Some(earlier) => earlier.updated(outcome.judgement),
            None => Some(outcome.judgement),
        };
        match whole {
            Some(judgement) => self.judgement = judgement,
            None => self.forget_judgement(),
        }
    }
}

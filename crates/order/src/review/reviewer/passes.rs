//! Starts rewinds and audits, and drafts notices from what they find.
//!
//! Nearly all late findings come of suspicions, which are quickly settled once the switch that they
//! wait for is back. So in a busy log those have a lane of their own, and wait for no other rewind.

use std::collections::BTreeSet;

use hopcheck_model::{Footprint, Network, Position, SwitchId};

use super::{MARGIN_US, Reviewer};
use crate::review::cases::{Cases, Content, Draft, Suspicion};
use crate::review::pace::REWIND_EVERY_US;
use crate::review::{Found, Review, Task};
use crate::settings::{look_ahead_us, settled_us};
use crate::{Sequencer, Stamp};

/// A limit on the depth of rewinds lapses after this long.
const LONGEST_LIMIT_US: u64 = 60_000_000;
/// A step that has waited for its rewind this much longer than the rewind window is given up as unchecked,
/// if the log has gone far on. Otherwise rewinds that can't keep up would keep more and more of the past.
const LONGEST_WAIT_US: u64 = 30_000_000;
/// No rewind starts while this many notices wait to be published.
const MOST_DRAFTS: usize = 10_000;
/// Audits get one part in this many of the time.
const AUDIT_SHARE: u64 = 20;
/// A rewind names this many unchecked changes, and counts the rest, so that findings don't queue.
const MOST_UNCHECKED: usize = 100;

/// Each has one pass at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lane {
    /// Narrow suspicions that need no search.
    Quick,
    Main,
}

/// A rewind or an audit.
#[derive(Debug)]
pub(super) struct Pass {
    lane: Lane,
    pub id: u64,
    pub review: Review,
    /// The first position and the earliest time that it is about.
    pub needs: (Position, u64),
    began_us: u64,
    pub reply: Option<Vec<Found>>,
}

impl Reviewer {
    pub(super) fn begin_pass<T>(&mut self, lane: Lane, sequencer: &Sequencer<T>) {
        let began_us = sequencer.steady_us();
        let is_taken = self.passes.iter().any(|pass| pass.lane == lane);
        let must_rest =
            lane == Lane::Main && !self.pace.allows_rewind(began_us, sequencer.has_backlog());
        if is_taken
            || must_rest
            || self.drafts.len() >= MOST_DRAFTS
            || began_us < self.next_pass_us[lane as usize]
        {
            return;
        }
        let audit = (lane == Lane::Main).then(|| self.plan_audit(sequencer)).flatten();
        let plan = audit.or_else(|| self.plan_rewind(lane, sequencer));
        let is_dear = lane == Lane::Main && plan.is_some();
        self.next_pass_us[lane as usize] =
            began_us + REWIND_EVERY_US / if is_dear { 1 } else { 10 };
        if let Some((task, needs, latest_us)) = plan {
            let mut review = self.review(sequencer, task, latest_us);
            let since_us = needs.1.saturating_sub(review.look_ahead_us());
            review.told = self.cases.alarms.since(self.timeline.first_at(since_us));
            let id = self.ask(review.clone(), Footprint::Everything);
            self.passes.push(Pass { lane, id, review, needs, began_us, reply: None });
        }
    }

    /// Puts in question the alarms that an unforeseen report may show to be phantoms, once no more
    /// can be raised in ignorance of it.
    pub(super) fn question_alarms(&mut self, network: &Network, unruled: Position) {
        let unaware = self.passes.iter().map(|pass| pass.review.through.next());
        let end = unaware.fold(unruled, Position::min);
        while let Some((by, at_us, footprint)) = self.cases.unforeseen.pop_front_if(|it| it.0 < end)
        {
            let first = self.timeline.first_at(at_us.saturating_sub(self.settings.near_us()));
            for (position, topics) in
                self.cases.alarms.question(first.min(by)..by, &footprint, network)
            {
                let at_us = self.timeline.get(position).expect("it is past the first").at_us;
                self.cases.question(position, at_us, topics, by);
            }
        }
    }

    /// Gives up the steps that rewinds have fallen too far behind.
    pub(super) fn shed<T>(&mut self, sequencer: &Sequencer<T>) {
        let old_us = sequencer.now_us().saturating_sub(self.settings.rewind_us + LONGEST_WAIT_US);
        let far = Position(sequencer.position().0.saturating_sub(self.most_unreviewed));
        let Cases { late, fresh, .. } = &mut self.cases;
        let mut shed =
            Vec::from_iter(late.extract_if(..far, |_, it| it.as_of_us() < old_us).map(|it| it.0));
        while let Some((position, _)) = fresh.pop_front_if(|it| it.0 < far && it.1.at_us < old_us) {
            shed.push(position);
        }
        if let Some(&first) = shed.iter().min() {
            self.draft_unchecked(&shed, sequencer.position(), first);
        }
    }

    /// The task, what it needs, and the latest time in question.
    fn plan_rewind<T>(
        &mut self,
        lane: Lane,
        sequencer: &Sequencer<T>,
    ) -> Option<(Task, (Position, u64), u64)> {
        let near_us = self.settings.near_us();
        let ahead_us = look_ahead_us(near_us);
        // Sources that have all gone quiet never settle a time. They are then stale for it.
        let overdue_us = match sequencer.has_backlog() {
            true => 0,
            false => sequencer.now_us().saturating_sub(2 * self.settings.patience_us() + ahead_us),
        };
        let is_past =
            |time_us: u64| sequencer.is_settled(time_us + ahead_us) || time_us < overdue_us;
        self.cases.note_stragglers(self.reviewed.0, self.reviewed.1 + ahead_us);
        let (again, searched) = self.take_suspicions(lane, sequencer, is_past);
        let suspected = again.iter().map(|position| &self.cases.suspicions[position]);
        let mut spans: Vec<_> = suspected.map(|it| (it.origin, it.at_us, it.at_us)).collect();
        let takes_all = lane == Lane::Main && !self.is_too_deep(sequencer);
        let is_ripe = |_: &_, stamp: &mut Stamp| takes_all && is_past(stamp.as_of_us());
        let late: Vec<_> = self.cases.late.extract_if(.., is_ripe).collect();
        spans.extend(
            late.iter().map(|&(position, stamp)| (position, stamp.at_us, stamp.as_of_us())),
        );
        let mut fresh = Position(0)..Position(0);
        // A time that the leader had wrong may never come.
        let far_us = sequencer.now_us() + self.settings.rewind_us;
        let is_due = |at_us| takes_all && (is_past(at_us) || at_us > far_us);
        while let Some((position, stamp)) = self.cases.fresh.pop_front_if(|it| is_due(it.1.at_us)) {
            fresh = if fresh.is_empty() { position } else { fresh.start }..position.next();
            spans.push((position, stamp.at_us, stamp.at_us));
        }
        let (first, earliest_us, latest_us) =
            spans.into_iter().reduce(|a, b| (a.0.min(b.0), a.1.min(b.1), a.2.max(b.2)))?;
        self.reviewed =
            (sequencer.position(), self.reviewed.1.max(latest_us).min(sequencer.now_us()));
        let late = late.into_iter().map(|(position, _)| position).collect();
        Some((
            Task::Rewind { late, again, searched, fresh, is_quick: lane == Lane::Quick },
            (first, earliest_us),
            latest_us + near_us,
        ))
    }

    /// Those to look at again, and those of them to search.
    fn take_suspicions<T>(
        &mut self,
        lane: Lane,
        sequencer: &Sequencer<T>,
        is_past: impl Fn(u64) -> bool,
    ) -> (Vec<Position>, Vec<Position>) {
        let (mut again, mut searched, now_us) = (Vec::new(), Vec::new(), sequencer.now_us());
        for (&position, suspicion) in &mut self.cases.suspicions {
            let at_us = suspicion.at_us;
            let until_us = at_us + settled_us(self.settings.near_us());
            let is_known =
                |switch| sequencer.known_until_us(switch).is_none_or(|it| it >= until_us);
            let has_expired = at_us + self.settings.rewind_us + MARGIN_US < now_us;
            let must_search = has_expired || self.timeline.steps_since(at_us) < self.cheap_steps;
            let may_search =
                lane == Lane::Main && (must_search || now_us >= suspicion.next_search_us);
            let is_own = match lane {
                Lane::Quick => !must_search && !suspicion.is_wide,
                Lane::Main => may_search || suspicion.is_wide,
            };
            let is_free = is_own && !suspicion.is_under_review;
            if is_free
                && is_past(at_us)
                && (has_expired || suspicion.has_news(is_known, may_search))
            {
                suspicion.begin_look(may_search, now_us);
                suspicion.is_last_look = has_expired;
                again.push(position);
                searched.extend(may_search.then_some(position));
            }
        }
        (again, searched)
    }

    fn is_too_deep<T>(&self, sequencer: &Sequencer<T>) -> bool {
        let Some((most, since_us)) = self.depth_limit else { return false };
        let oldest_fresh = self.cases.fresh.front().map(|it| &it.1);
        sequencer.steady_us() < since_us + LONGEST_LIMIT_US
            && oldest_fresh
                .into_iter()
                .chain(self.cases.late.values())
                .any(|it| self.timeline.steps_since(it.at_us) > most)
    }

    fn plan_audit<T>(&mut self, sequencer: &Sequencer<T>) -> Option<(Task, (Position, u64), u64)> {
        let (near_us, rewind_us) = (self.settings.near_us(), self.settings.rewind_us);
        // Until its switch has caught up, a stale switch would bear on whatever the audit found.
        let is_due = |&(switch, stamp): &(SwitchId, Stamp)| {
            sequencer.stale().all(|(stale, _)| stale != switch)
                || stamp.as_of_us() + rewind_us < sequencer.now_us()
        };
        let Some((at, as_of_us, deadline_us)) = self.audit_cut else {
            let mut ends = self
                .cases
                .unchecked
                .values()
                .take(1)
                .chain(self.cases.unchecked.values().next_back());
            if sequencer.steady_us() >= self.next_audit_us && ends.any(is_due) {
                self.audit_cut = Some((
                    sequencer.position(),
                    self.timeline.frontier_us(),
                    self.deadline_us(sequencer),
                ));
            }
            return None;
        };
        if !sequencer.is_settled(as_of_us + near_us) && sequencer.steady_us() < deadline_us {
            return None;
        }
        self.audit_cut = None;
        let stale: BTreeSet<_> = sequencer.stale().map(|(switch, _)| switch).collect();
        let is_due = |_: &Position, &mut (switch, stamp): &mut (SwitchId, Stamp)| {
            !stale.contains(&switch) || stamp.as_of_us() + rewind_us < sequencer.now_us()
        };
        let touched: Vec<_> =
            self.cases.unchecked.extract_if(..=at, is_due).map(|(position, _)| position).collect();
        let first = *touched.first()?;
        Some((Task::Audit { touched, at, as_of_us }, (first, as_of_us), as_of_us))
    }

    pub(super) fn finish_pass<T>(&mut self, sequencer: &Sequencer<T>, unruled: Position) {
        let is_done = |pass: &mut Pass| pass.reply.is_some() && pass.review.through < unruled;
        let Some(Pass { lane, review, needs: (origin, _), began_us, reply: Some(found), .. }) =
            self.passes.extract_if(.., is_done).next()
        else {
            return;
        };
        if lane == Lane::Main {
            self.pace.handle_rewind(began_us, sequencer.steady_us());
        }
        let through = review.through;
        match review.task {
            Task::Rewind { ref again, .. } => {
                for found in &found {
                    let Some(step) = self.timeline.get(found.position) else { continue };
                    let last = found.swap.as_ref().map_or(found.position, |swap| swap.last);
                    let Some(last) = self.timeline.get(last) else { continue };
                    let cut = (through, (last.at_us, last.position));
                    let without = found.swap.iter().flat_map(|swap| swap.without.clone()).collect();
                    let late = self.cases.handle_found(found, || {
                        let awaited = review.stale_for(step.at_us);
                        Suspicion { awaited, ..Suspicion::new(step.at_us, origin, found) }
                    });
                    self.drafts.extend(late.map(|content| Draft {
                        position: step.position,
                        cut,
                        without,
                        origin,
                        content,
                    }));
                }
                let crowded =
                    Vec::from_iter(found.iter().filter(|it| it.is_crowded).map(|it| it.position));
                self.draft_unchecked(&crowded, through, origin);
                for &position in again {
                    let suspicion = self.cases.suspicions.get_mut(&position);
                    let suspicion = suspicion.expect("only its own pass closes it");
                    suspicion.is_under_review = false;
                    if std::mem::take(&mut suspicion.has_new_question) {
                        (suspicion.blockers, suspicion.is_searched) = (Vec::new(), false);
                        continue;
                    }
                    let is_open = !suspicion.awaited.is_empty();
                    if !is_open || suspicion.is_last_look {
                        let (cut, withdrawal) = (
                            (through, (u64::MAX, position)),
                            self.cases.close(position, is_open || crowded.contains(&position)),
                        );
                        self.drafts.extend(withdrawal.map(|content| Draft {
                            position,
                            cut,
                            without: Vec::new(),
                            origin,
                            content,
                        }));
                    }
                }
            }
            Task::Audit { at, .. } => {
                self.next_audit_us = began_us + (sequencer.steady_us() - began_us) * AUDIT_SHARE;
                for Found { position, judgement, .. } in found {
                    let expected = !judgement.unexpected;
                    let violations =
                        self.cases.alarms.raise(position, &judgement.violations, expected, false);
                    if !violations.is_empty() {
                        let content = Content::Late {
                            violations,
                            expected,
                            audit: true,
                            unsure_cycle: false,
                        };
                        self.drafts.push_back(Draft {
                            position,
                            cut: (at, (u64::MAX, at)),
                            without: Vec::new(),
                            origin,
                            content,
                        });
                    }
                }
            }
            Task::Weigh(_) => unreachable!("a weighing is no pass"),
        }
    }

    fn draft_unchecked(&mut self, crowded: &[Position], through: Position, origin: Position) {
        self.crowded += crowded.len() as u64;
        for (count, &position) in (1..=MOST_UNCHECKED).zip(crowded) {
            let others = if count == MOST_UNCHECKED { crowded.len() - count } else { 0 };
            let (cut, content) = ((through, (u64::MAX, position)), Content::Unchecked { others });
            self.drafts.push_back(Draft { position, cut, without: Vec::new(), origin, content });
        }
    }
}

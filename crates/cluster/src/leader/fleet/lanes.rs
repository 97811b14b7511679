//! The order in which the shards get the questions that can wait.
//!
//! Verdicts come first. The gate's rounds and small dry runs go out at once, to the replica with least
//! to do. Everything else takes its turn in one of two lanes, which don't wait for each other:
//!
//! - A long trial keeps a shard's first replica from judging, so one goes out at a time, the short
//!   ones first. Where no partner covers for that replica, verdicts get as long again afterwards.
//! - An audit is made on a copy, and holds nothing up. All who wait for one share the next.

use super::QuestionId;
use crate::message::Question;

/// A trial lets later ones pass for this long for each of its steps, so none waits for ever.
const YIELD_US_A_STEP: u64 = 20;
/// One of up to this many steps that has waited this long goes to the other replica instead.
const MODEST_STEPS: usize = 1024;
const PATIENCE_US: u64 = 250_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// To the replica with least to do.
    Quick,
    /// To the first replica.
    Long,
    /// One that would be long, but has waited enough, and goes to a free replica.
    Passing,
    Audit,
}

pub struct Turn {
    /// Each gets the responses.
    pub askers: Vec<QuestionId>,
    pub question: Question,
    pub lane: Lane,
    /// When its turn came.
    pub since_us: u64,
}

struct Waiting {
    id: QuestionId,
    question: Question,
    steps: usize,
    asked_us: u64,
}

#[derive(Default)]
pub struct Lanes {
    /// Each list is bounded by the askers' open requests.
    trials: Vec<Waiting>,
    audits: Vec<(QuestionId, Question)>,
    /// When the long trial that is out began.
    long_since_us: Option<u64>,
    rests_until_us: u64,
}

impl Lanes {
    pub fn push(&mut self, id: QuestionId, question: Question, now_us: u64) {
        match question.is_audit() {
            true => self.audits.push((id, question)),
            false => self.trials.push(Waiting {
                id,
                steps: question.steps(),
                question,
                asked_us: now_us,
            }),
        }
    }

    pub fn forget(&mut self, id: QuestionId) {
        self.trials.retain(|it| it.id != id);
        self.audits.retain(|(own, _)| *own != id);
    }

    /// Those whose turn has come, given the lanes that have a question out.
    pub fn poll(
        &mut self,
        is_busy: impl Fn(Lane) -> bool,
        has_cover: bool,
        now_us: u64,
    ) -> Vec<Turn> {
        let mut turns = Vec::new();
        if !self.audits.is_empty() && !is_busy(Lane::Audit) {
            let question = self.audits[0].1.clone();
            let alike = self.audits.extract_if(.., |(_, it)| it.is_same_audit(&question));
            turns.push(Turn {
                askers: alike.map(|(id, _)| id).collect(),
                question,
                lane: Lane::Audit,
                since_us: now_us,
            });
        }
        if let Some(since_us) = self.long_since_us.take_if(|_| !is_busy(Lane::Long))
            && !has_cover
        {
            self.rests_until_us = now_us + (now_us - since_us);
        }
        let due_us = |it: &Waiting| it.asked_us + it.steps as u64 * YIELD_US_A_STEP;
        let Some(index) = (0..self.trials.len()).min_by_key(|&it| due_us(&self.trials[it])) else {
            return turns;
        };
        let is_impatient =
            |it: &Waiting| it.steps <= MODEST_STEPS && now_us >= it.asked_us + PATIENCE_US;
        let (index, lane) = if !is_busy(Lane::Long) && now_us >= self.rests_until_us {
            self.long_since_us = Some(now_us);
            (index, Lane::Long)
        } else if has_cover
            && !is_busy(Lane::Passing)
            && let Some(index) = self.trials.iter().position(is_impatient)
        {
            (index, Lane::Passing)
        } else {
            return turns;
        };
        let Waiting { id, question, .. } = self.trials.remove(index);
        turns.push(Turn { askers: vec![id], question, lane, since_us: now_us });
        turns
    }
}

#[cfg(test)]
mod tests {
    use hopcheck_model::Step;

    use super::*;
    use crate::message::{Packed, Role, Trial};

    fn trial(steps: usize) -> Question {
        let steps = vec![(Packed::new(&Step::default()), Role::Judged(0)); steps];
        Question::Try(Trial { steps, ..Trial::default() })
    }

    fn poll(
        lanes: &mut Lanes,
        busy: &[Lane],
        has_cover: bool,
        now_ms: u64,
    ) -> Vec<(Vec<u64>, Lane)> {
        let turns = lanes.poll(|lane| busy.contains(&lane), has_cover, now_ms * 1000);
        turns.into_iter().map(|it| (it.askers.iter().map(|id| id.0).collect(), it.lane)).collect()
    }

    #[test]
    fn audits_that_wait_share_the_next_and_hold_up_no_trial() {
        let mut lanes = Lanes::default();
        let questions = [Question::Audit, Question::AuditIntents, Question::Audit, trial(100)];
        questions.into_iter().zip(1..).for_each(|(it, id)| lanes.push(QuestionId(id), it, 0));
        assert_eq!(poll(&mut lanes, &[Lane::Audit], true, 0), [(vec![4], Lane::Long)]);
        assert_eq!(poll(&mut lanes, &[], true, 1), [(vec![1, 3], Lane::Audit)]);
        assert_eq!(poll(&mut lanes, &[], true, 2), [(vec![2], Lane::Audit)]);
    }

    #[test]
    fn short_trials_pass_a_long_one_but_not_for_ever() {
        let mut lanes = Lanes::default();
        lanes.push(QuestionId(1), trial(50_000), 0);
        lanes.push(QuestionId(2), trial(100), 10_000);
        assert_eq!(poll(&mut lanes, &[], true, 10), [(vec![2], Lane::Long)]);
        lanes.push(QuestionId(3), trial(100), 1_000_000);
        assert_eq!(poll(&mut lanes, &[], true, 1000), [(vec![1], Lane::Long)]);
        assert_eq!(poll(&mut lanes, &[Lane::Long], true, 1100), []);
        assert_eq!(poll(&mut lanes, &[Lane::Long], true, 1250), [(vec![3], Lane::Passing)]);
    }

    #[test]
    fn a_replica_with_no_partner_gives_trials_half_its_time() {
        let mut lanes = Lanes::default();
        (1..=2).for_each(|id| lanes.push(QuestionId(id), trial(100), 0));
        assert_eq!(poll(&mut lanes, &[], false, 0), [(vec![1], Lane::Long)]);
        assert_eq!(poll(&mut lanes, &[], false, 400), []);
        assert_eq!(poll(&mut lanes, &[], false, 799), []);
        assert_eq!(poll(&mut lanes, &[], false, 800), [(vec![2], Lane::Long)]);
    }
}

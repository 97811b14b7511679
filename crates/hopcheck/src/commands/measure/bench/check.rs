//! Checks every answer of a wave against what the generator knows.

use super::timed::Timed;
use super::unmodelled::Rules;
use crate::commands::measure::drive::Answer;
use crate::commands::measure::subject::Subject;
use crate::commands::measure::waits::{Wait, Waits};
use foldhash::{HashMap, HashSet};
use hopcheck_model::json::Json;
use hopcheck_model::{Network, Outcome};
use hopcheck_workload::{Cabling, Event, Label, Upsets};
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

pub const EXAMPLES: usize = 5;

#[derive(Default, Serialize)]
pub struct Checked {
    pub safe: usize,
    #[serde(rename = "unsafe")]
    pub not_safe: usize,
    /// By reason.
    pub unknown: BTreeMap<String, usize>,
    pub unanswered: usize,
    pub unchecked: usize,
    /// Those whose label leaves some kind open.
    pub open: usize,
    #[serde(flatten)]
    pub wrong: Wrong,
    /// Labels that an answer was against, and the from-scratch checker too.
    pub wrong_labels: Wrong,
    pub timed: Option<Timed>,
}

#[derive(Default, Serialize)]
pub struct Wrong {
    #[serde(rename = "wrong")]
    pub count: usize,
    /// The first few.
    examples: Vec<String>,
}

/// An answer whose kinds its label doesn't allow.
pub struct Dispute<'a> {
    pub event: &'a Event,
    pub answer: &'a Answer,
    pub label: Label,
}

/// What the from-scratch checker says of a [`Dispute`].
#[derive(Clone, Debug, PartialEq)]
pub enum Ruling {
    WrongAnswer(String),
    WrongLabel,
    Undecided,
}

impl Wrong {
    pub fn add(&mut self, network: &Network, event: &Event, answer: &Answer, why: impl Display) {
        self.count += 1;
        if self.examples.len() < EXAMPLES {
            let said = answer.verdict.as_ref().and_then(|it| serde_json::to_string(it).ok());
            let said = said.unwrap_or_else(|| answer.result.to_string());
            self.examples
                .push(format!("{why}: {} was answered {said}", Json(network, &event.change)));
        }
    }
}

impl Display for Wrong {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "{} wrong", self.count)?;
        self.examples.iter().try_for_each(|example| write!(f, "\n  wrong: {example}"))
    }
}

impl Checked {
    /// Whether an answer was wrong, or a late finding didn't come in time.
    pub fn has_failed(&self) -> bool {
        self.wrong.count > 0 || self.timed.as_ref().is_some_and(|it| it.overdue_unexcused > 0)
    }

    pub fn undecided(&self) -> usize {
        self.unanswered + self.unchecked + self.unknown.values().sum::<usize>()
    }

    pub fn add_cablings(&mut self, cablings: &[Cabling], answers: &[Answer]) {
        for (cabling, answer) in cablings.iter().zip(answers) {
            self.count(answer);
            let is_right = answer.result != Outcome::Refused && answer.kinds() == cabling.kinds;
            if answer.result != Outcome::Unknown && !is_right {
                self.wrong.count += 1;
                self.wrong.examples.push(format!("{cabling:?} was answered {:?}", answer.verdict));
            }
        }
    }

    /// Counts the results, and checks that positions are distinct and keep to `seq` and `after`.
    pub fn add_order(&mut self, network: &Network, events: &[Event], answers: &[Answer]) {
        let awaited: HashSet<_> = events.iter().flat_map(|event| &event.change.after).collect();
        let (mut latest, mut placed) = (vec![None; network.switch_slots()], HashMap::default());
        let mut taken = HashSet::default();
        for (event, answer) in events.iter().zip(answers) {
            self.count(answer);
            let change = &event.change;
            let Some(position) = answer.position else { continue };
            let after = change.after.iter().filter_map(|key| placed.get(key).copied());
            let mut earlier =
                latest[change.switch.index()].replace(position).into_iter().chain(after);
            if earlier.any(|earlier| earlier >= position) || !taken.insert(position) {
                self.wrong.add(
                    network,
                    event,
                    answer,
                    format_args!("position {position} is out of order"),
                );
            }
            if awaited.contains(&(change.switch, change.seq)) {
                placed.insert((change.switch, change.seq), position);
            }
        }
    }

    fn count(&mut self, answer: &Answer) {
        self.unchecked += usize::from(answer.unchecked);
        match (answer.result, &answer.verdict) {
            (Outcome::Safe, _) => self.safe += 1,
            (Outcome::Unsafe, _) => self.not_safe += 1,
            (Outcome::Unknown, Some(verdict)) => {
                *self.unknown.entry(verdict.reason.clone().unwrap_or_default()).or_default() += 1;
            }
            (Outcome::Unknown, None) => self.unanswered += 1,
            (Outcome::Refused, _) => {}
        }
    }

    /// `decide` gives a ruling on each dispute, in order. Any that it leaves out are undecided.
    pub fn add_labels<'a>(
        &mut self,
        network: &Network,
        events: &'a [Event],
        answers: &'a [Answer],
        decide: impl FnOnce(&[Dispute<'a>]) -> anyhow::Result<Vec<Ruling>>,
    ) -> anyhow::Result<()> {
        let mut disputes = Vec::new();
        let upsets = Upsets::new(events, |index| answers[index].position.map(|it| it.0));
        let upsetting = events.iter().zip(answers).filter(|(event, _)| event.upset.is_some());
        let first_upset = upsetting.filter_map(|(_, answer)| answer.position).min();
        for (event, answer) in events.iter().zip(answers) {
            let label = upsets.label(event, answer.position.map(|it| it.0));
            self.open += usize::from(!label.is_settled());
            if answer.result != Outcome::Unknown && !answer.agrees_with(event, label) {
                disputes.push(Dispute { event, answer, label });
            }
            let Some(first) = &answer.turned_down else { continue };
            let label = upsets.label(event, first.judged_on.map(|it| it.next().0));
            if !first.agrees_with(event, label) {
                disputes.push(Dispute { event, answer: first, label });
            } else if answer.position.is_some_and(|at| first_upset.is_none_or(|it| at < it))
                && answer.result != Outcome::Unknown
                && answer.has_wavered()
            {
                let why = format_args!("it was first turned down for {:?}", first.kinds());
                self.wrong.add(network, event, answer, why);
            }
        }
        // No checker bears out a refusal, or a fault that is taken for unexpected.
        let is_about_kinds = |it: &Dispute| {
            it.answer.result != Outcome::Refused && !it.label.allows(&it.answer.kinds())
        };
        let (disputes, others): (Vec<_>, Vec<_>) = disputes.into_iter().partition(is_about_kinds);
        for Dispute { event, answer, label } in others {
            self.wrong.add(network, event, answer, format_args!("its label is {label:?}"));
        }
        let rulings = if disputes.is_empty() { Vec::new() } else { decide(&disputes)? };
        let rulings = rulings.into_iter().chain(std::iter::repeat(Ruling::Undecided));
        for (Dispute { event, answer, label }, ruling) in disputes.into_iter().zip(rulings) {
            let (side, why) = match ruling {
                Ruling::WrongAnswer(why) => (&mut self.wrong, why),
                Ruling::WrongLabel => {
                    (&mut self.wrong_labels, "from scratch, the answer is right".into())
                }
                Ruling::Undecided => (&mut self.wrong, "it wasn't decided from scratch".into()),
            };
            side.add(network, event, answer, format_args!("its label is {label:?}, and {why}"));
        }
        Ok(())
    }

    /// `unmodelled` counts as an answer, so it is wrong for a change whose packets no such rule matches.
    pub fn add_unmodelled(
        &mut self,
        subject: &Subject,
        events: &[Event],
        answers: &[Answer],
    ) -> anyhow::Result<()> {
        let is_excused = |answer: &Answer| answer.result == Outcome::Unknown && answer.is_decided();
        if !answers.iter().any(is_excused) {
            return Ok(());
        }
        let rules = Rules::new(subject, events)?;
        for (event, answer) in events.iter().zip(answers) {
            if is_excused(answer) && !rules.may_bear_on(event) {
                self.wrong.add(subject.network(), event, answer, "no unmodelled rule bears on it");
            }
        }
        Ok(())
    }

    /// They should all be safe.
    pub fn add_dry_runs(&mut self, runs: Vec<(Outcome, Wait)>) -> Waits {
        let wrong =
            runs.iter().filter(|run| matches!(run.0, Outcome::Unsafe | Outcome::Refused)).count();
        self.wrong.count += wrong;
        self.wrong
            .examples
            .extend((wrong > 0).then(|| format!("{wrong} dry runs were unsafe or failed")));
        runs.into_iter().map(|run| run.1).collect()
    }
}

impl Display for Checked {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "answers: {} safe, {} unsafe", self.safe, self.not_safe)?;
        for (reason, count) in &self.unknown {
            write!(f, ", {count} unknown ({reason})")?;
        }
        if self.unanswered > 0 {
            write!(f, ", {} missing", self.unanswered)?;
        }
        if self.unchecked > 0 {
            write!(f, ", {} unchecked", self.unchecked)?;
        }
        if self.open > 0 {
            write!(f, "; {} have a label that leaves kinds open", self.open)?;
        }
        write!(f, "; {}", self.wrong)?;
        let Wrong { count, examples } = &self.wrong_labels;
        if *count > 0 {
            write!(f, "\n  {count} right answers have a wrong label")?;
        }
        examples.iter().try_for_each(|example| write!(f, "\n  wrong label: {example}"))?;
        self.timed.iter().try_for_each(|timed| write!(f, "\n  {timed}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hopcheck_model::{Kind, Position, Verdict, Violation};
    use hopcheck_workload::{Scenario, Shape, Spec, Upset, Workload};

    #[test]
    fn a_missed_fault_a_false_alarm_a_reused_position_and_a_false_excuse_are_each_wrong() {
        let spec = Spec { shape: Shape::Larkspur, scale: 0.0, seed: 1 };
        let workload = Workload::new(spec);
        let (network, events) = (workload.network(), workload.wave().run(&Scenario::wave(0.2)));
        let safe = |at| Answer {
            result: Outcome::Safe,
            position: Some(Position(at)),
            ..Answer::default()
        };
        let mut answers: Vec<_> = (1..=events.len() as u64).map(safe).collect();
        let wrong = |answers: &[Answer]| {
            let mut checked = Checked::default();
            checked.add_order(network, &events, answers);
            checked.add_labels(network, &events, answers, |_| Ok(Vec::new())).unwrap();
            checked.wrong.count
        };
        let faults = events.iter().filter(|event| !event.kinds.is_empty()).count();
        assert!(faults > 0);
        assert_eq!(wrong(&answers), faults);
        answers[0].result = Outcome::Unsafe;
        assert_eq!(wrong(&answers), faults + 1);
        answers[2].position = answers[1].position;
        assert_eq!(wrong(&answers), faults + 2);
        // The cut that a change was turned down on is another's position.
        let (result, position) = (Outcome::Unknown, answers[1].position);
        answers[2] =
            Verdict { result, position, recorded: Some(false), ..Verdict::default() }.into();
        assert_eq!(wrong(&answers), faults + 1);

        let verdict = Verdict {
            result: Outcome::Unknown,
            reason: Some("unmodelled".into()),
            ..Verdict::default()
        };
        answers[0] = verdict.into();
        let mut checked = Checked::default();
        let subject = Subject::Generated { workload, spec, intents: 0 };
        checked.add_unmodelled(&subject, &events, &answers).unwrap();
        assert_eq!(checked.wrong.count, 1);
    }

    #[test]
    fn the_gate_may_turn_a_safe_change_down_only_on_a_cut_inside_an_upset() {
        let workload = Workload::new(Spec { shape: Shape::Larkspur, scale: 0.0, seed: 1 });
        let mut events = workload.wave().run(&Scenario { faults: 0.0, ..Scenario::wave(0.2) });
        events.truncate(8);
        // It lasts from position 2 to position 4.
        (events[1].upset, events[3].upset) = (Some(Upset(1)), Some(Upset(1)));
        let header = hopcheck_model::Header::to(Default::default(), hopcheck_model::Family::V4, 0);
        let witness = serde_json::json!({"kind": Kind::Loop, "paths": [],
            "header": header.named(workload.network())});
        let witness: Violation = serde_json::from_value(witness).unwrap();
        let answer = |result, at, violations| {
            Answer::from(Verdict {
                result,
                position: Some(Position(at)),
                violations,
                ..Verdict::default()
            })
        };
        let is_wrong_on = |cut| {
            let mut answers = Vec::from_iter((1..=8).map(|at| answer(Outcome::Safe, at, vec![])));
            let mut first = answer(Outcome::Unsafe, cut, vec![witness.clone()]);
            first.judged_on = first.position.take();
            answers[7].turned_down = Some(first.into());
            let mut checked = Checked::default();
            checked.add_labels(workload.network(), &events, &answers, |_| Ok(Vec::new())).unwrap();
            checked.wrong.count > 0
        };
        assert_eq!(Vec::from_iter((0..8).filter(|&cut| !is_wrong_on(cut))), [2, 3]);
    }
}

//! Has some of a wave's verdicts decided again by the from-scratch checker, each on its own cut.
//!
//! A verdict counts only if it was decided over all headers. One that would take too long is
//! reported as given up, and another is drawn in its place.

mod decide;

use super::Args;
use super::check::{Dispute, Ruling, Wrong};
use super::rig::POLL;
use super::unmodelled::Rules;
use super::usage::resident_bytes;
use crate::commands::measure::drive::{Answer, labels};
use crate::commands::measure::subject::Subject;
use crate::output::progress;
use decide::{Budget, Case, decide_all};
use foldhash::HashSet;
use hopcheck_model::{Outcome, Seq, Step, Violation};
use hopcheck_oracle::Oracle;
use hopcheck_workload::{Event, Label};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use rayon::prelude::*;
use serde::Serialize;
use std::fmt::{self, Display, Formatter};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

/// Cases are drawn from a few stretches of this many positions. Each holds on to the pages of
/// routes that change after it, so cases that lay far apart would each hold a great many.
const STRETCH: usize = 15_000;
const CASES_PER_STRETCH: usize = 125;
/// The most of each sort, in percent of the count. Narrow safe ones with a label make up the rest.
const SHARES: [(Sort, usize); 5] = [
    (Sort::SafeBroad, 6),
    (Sort::UnsafeBroad, 3),
    (Sort::Open, 50),
    (Sort::Unsafe, 10),
    (Sort::Safe, 110),
];
/// Besides those, in percent of the count: verdicts that an unmodelled rule may bear on, and first
/// verdicts of a gate that then found other kinds.
const EXTRA_SHARE: usize = 25;
/// Each holds on to tables, and with more than this the run has failed whoever is wrong.
const MOST_DISPUTES: usize = 1000;

/// The verdicts that were decided again over all headers, and those that were given up.
#[derive(Default, Serialize)]
pub struct Rechecked {
    pub count: usize,
    #[serde(rename = "unsafe")]
    pub not_safe: usize,
    pub safe_broad: usize,
    pub unsafe_broad: usize,
    /// Narrow ones whose label leaves kinds open.
    pub open: usize,
    pub given_up_narrow: usize,
    pub given_up_broad: usize,
    /// Those with an open label whose witnesses were walked, and for which one packet was tried.
    pub probed: usize,
    /// Whether it reached its limit on time or memory.
    pub cut_short: bool,
    pub seconds: f64,
    #[serde(flatten)]
    pub wrong: Wrong,
}

/// Of the narrow sorts, the later are decided first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sort {
    Safe,
    /// Narrow, with a label that leaves kinds open.
    Open,
    Unsafe,
    SafeBroad,
    UnsafeBroad,
}

struct AnsweredChange<'a> {
    event: &'a Event,
    answer: &'a Answer,
    /// One that is `unknown` has none.
    sort: Option<Sort>,
    /// Whether its label leaves some kind open.
    is_open: bool,
}

pub struct Rechecker<'a> {
    subject: &'a Subject,
    /// The time for broad verdicts, for each one that is asked for.
    broad_time: Duration,
    most_time: Duration,
    most_bytes: u64,
    /// Loaded when it is first needed, so that it takes nothing from a measurement.
    oracle: Option<Oracle>,
    cut: Vec<Seq>,
}

impl<'a> Rechecker<'a> {
    pub fn new(subject: &'a Subject, args: &Args) -> Self {
        let cut = vec![Seq(0); subject.network().switch_slots()];
        let broad_time =
            Duration::from_secs(args.recheck_broad_s.into()).div_f64(args.recheck.max(1) as f64);
        Rechecker {
            subject,
            broad_time,
            most_time: Duration::from_secs_f64(
                args.recheck_limit_s + f64::from(args.recheck_broad_s),
            ),
            most_bytes: (args.recheck_limit_gib * f64::from(1 << 30)) as u64,
            oracle: None,
            cut,
        }
    }

    /// The state that the next wave to be rechecked starts from.
    pub fn before_wave(&mut self) -> anyhow::Result<&mut Oracle> {
        if let Some(oracle) = self.oracle.take() {
            return Ok(self.oracle.insert(oracle));
        }
        let _spinner = progress::spinner("loading the from-scratch checker");
        let mut oracle = Oracle::new(Arc::new(self.subject.network().clone()));
        self.subject.load_oracle(&mut oracle)?;
        let intents = self.subject.intents();
        if !intents.is_empty() {
            oracle.apply(&Step { intents: Some(intents.into()), ..Step::default() });
        }
        Ok(self.oracle.insert(oracle))
    }

    /// Decides the first disputes, each on its own cut. Call it before [`Self::run`] takes in the wave.
    pub fn rule_on(
        &mut self,
        disputes: &[Dispute],
        events: &[Event],
        answers: &[Answer],
    ) -> anyhow::Result<Vec<Ruling>> {
        let mut order = Vec::from_iter(events.iter().zip(answers));
        keep_known_order(&mut order, |it| it.1);
        let place_of = |answer: &Answer| {
            let at = answer.position.or(answer.judged_on.map(|it| it.next()))?;
            let place = order.partition_point(|it| it.1.position < Some(at));
            let follows =
                order.last().is_some_and(|it| it.1.position.map(|it| it.next()) == Some(at));
            (place < order.len() || follows).then_some(place)
        };
        let disputes = &disputes[..disputes.len().min(MOST_DISPUTES)];
        let places = disputes
            .iter()
            .enumerate()
            .filter_map(|(index, it)| Some((place_of(it.answer)?, index)));
        let mut places = Vec::from_iter(places);
        places.sort_unstable();
        let (mut oracle, mut loaded, mut cases) = (self.before_wave()?.clone(), 0, Vec::new());
        for (place, index) in places {
            let passed = &order[std::mem::replace(&mut loaded, place)..place];
            oracle.load_all(passed.par_iter().map(|it| it.0.change.clone()).collect());
            let Dispute { event, answer, label } = disputes[index];
            let (before, event, answer) = (oracle.clone(), event.clone(), answer.clone());
            cases.push((index, label, Case { before, event, answer, sort: None, is_open: false }));
        }
        let _spinner = progress::spinner("deciding disputed answers from scratch");
        let rulings = Arc::new(Mutex::new(vec![Ruling::Undecided; disputes.len()]));
        let shared = rulings.clone();
        let rule = move |(index, label, case): (usize, Label, Case)| {
            let ruling = case.rule_on(label);
            shared.lock()[index] = ruling;
        };
        self.ends_within_limits(move || cases.into_par_iter().for_each(rule), || {});
        Ok(rulings.lock().clone())
    }

    /// Goes through the changes in the service's order, as far as that order is known.
    pub fn run<'w>(
        &mut self,
        events: &'w [Event],
        answers: &'w [Answer],
        count: usize,
    ) -> anyhow::Result<Rechecked> {
        let (start, network) = (Instant::now(), self.subject.network());
        let sorted = |((event, answer), label): ((&'w Event, &'w Answer), Label)| {
            let sort = match (event.broad, answer.result) {
                (_, Outcome::Unknown | Outcome::Refused) => None,
                (true, Outcome::Safe) => Some(Sort::SafeBroad),
                (true, Outcome::Unsafe) => Some(Sort::UnsafeBroad),
                _ if !label.is_settled() => Some(Sort::Open),
                (_, Outcome::Safe) => Some(Sort::Safe),
                (_, Outcome::Unsafe) => Some(Sort::Unsafe),
            };
            AnsweredChange { event, answer, sort, is_open: !label.is_settled() }
        };
        let labelled = events.iter().zip(answers).zip(labels(events, answers));
        let mut order: Vec<_> = labelled.map(sorted).collect();
        keep_known_order(&mut order, |it| it.answer);
        let mut tally = Rechecked::default();
        for &AnsweredChange { event, answer, .. } in &order {
            self.cut[event.change.switch.index()] = event.change.seq;
            if !self.has_seqs_of_cut(answer) {
                tally.wrong.add(network, event, answer, "a hop's seq is not the cut's");
            }
        }
        let cases = self.cases(&order, count, &Rules::new(self.subject, events)?)?;
        let budget = Budget { count, broad_time: self.broad_time.mul_f64(count as f64) };
        let tally = self.within_limits(cases, budget, tally);
        Ok(Rechecked { seconds: start.elapsed().as_secs_f64(), ..tally })
    }

    fn within_limits(&self, cases: Vec<Case>, budget: Budget, tally: Rechecked) -> Rechecked {
        let bar = progress::bar("deciding again from scratch", budget.count as u64);
        let tally = Arc::new(Mutex::new(tally));
        let shared = tally.clone();
        let show = || bar.set_position(tally.lock().count as u64);
        let has_ended = self.ends_within_limits(move || decide_all(cases, budget, &shared), show);
        Rechecked { cut_short: !has_ended, ..std::mem::take(&mut tally.lock()) }
    }

    /// The checker can't be interrupted, so past a limit it is left running until the process ends.
    fn ends_within_limits(&self, work: impl FnOnce() + Send + 'static, show: impl Fn()) -> bool {
        let (start, most_bytes) = (Instant::now(), resident_bytes() + self.most_bytes);
        let (alive, ended) = mpsc::channel::<()>();
        std::thread::spawn(move || {
            work();
            drop(alive);
        });
        while ended.recv_timeout(POLL) == Err(RecvTimeoutError::Timeout) {
            show();
            if start.elapsed() > self.most_time || resident_bytes() > most_bytes {
                return false;
            }
        }
        true
    }

    fn has_seqs_of_cut(&self, answer: &Answer) -> bool {
        let seq_of = |name| self.subject.network().switch_id(name).map(|id| self.cut[id.index()]);
        let witnesses = answer.verdict.iter().flat_map(|verdict| &verdict.violations);
        witnesses.flat_map(Violation::hops).all(|hop| seq_of(&hop.switch) == Some(hop.seq))
    }

    /// Applies the whole wave, and keeps the tables before each change that is drawn.
    fn cases(
        &mut self,
        order: &[AnsweredChange],
        count: usize,
        rules: &Rules,
    ) -> anyhow::Result<Vec<Case>> {
        let (stretches, drawn) = draw(order, count, rules);
        let mut turned_down = draw_turned_down(order, count, &stretches);
        let (oracle, mut cases) = (self.before_wave()?, Vec::new());
        for (number, stretch) in order.chunks(STRETCH).enumerate() {
            if !stretches.contains(&number) {
                oracle.load_all(stretch.par_iter().map(|it| it.event.change.clone()).collect());
                continue;
            }
            for (place, &AnsweredChange { event, answer, sort, is_open }) in
                (number * STRETCH..).zip(stretch)
            {
                let case = || Case {
                    before: oracle.clone(),
                    event: event.clone(),
                    answer: answer.clone(),
                    sort,
                    is_open,
                };
                cases.extend(drawn.contains(&place).then(case));
                while let Some((_, event, first)) = turned_down.pop_if(|&mut (at, ..)| at == place)
                {
                    let sort = Some(if event.broad { Sort::UnsafeBroad } else { Sort::Unsafe });
                    let (before, event, answer) = (oracle.clone(), event.clone(), first.clone());
                    cases.push(Case { before, event, answer, sort, is_open: true });
                }
                oracle.load(event.change.switch, &event.change.ops);
            }
        }
        Ok(cases)
    }
}

/// Puts changes in the service's order, and leaves out those past any gap in it.
fn keep_known_order<T: Send>(order: &mut Vec<T>, answer: impl Fn(&T) -> &Answer + Sync) {
    let all = order.len();
    order.retain(|it| answer(it).position.is_some());
    order.par_sort_unstable_by_key(|it| answer(it).position);
    if order.len() < all {
        let position = |it| answer(it).position.unwrap_or_default().0;
        let gap = order.windows(2).position(|it| position(&it[0]) + 1 != position(&it[1]));
        order.truncate(gap.unwrap_or(order.len()));
    }
}

/// Some stretches, and places in them. The draw is fresh each time, has far more unsafe and broad
/// changes than their share, and has narrow safe ones to spare.
fn draw(order: &[AnsweredChange], count: usize, rules: &Rules) -> (Vec<usize>, HashSet<usize>) {
    let rng = &mut rand::rng();
    let all = 0..order.len().div_ceil(STRETCH);
    let stretches = all.choose_multiple(rng, count.div_ceil(CASES_PER_STRETCH));
    let mut drawn = HashSet::default();
    let places = || stretches.iter().flat_map(|n| n * STRETCH..order.len().min((n + 1) * STRETCH));
    for (sort, percent) in SHARES {
        let of_sort = places().filter(|&at| order[at].sort == Some(sort));
        drawn.extend(of_sort.choose_multiple(rng, (count * percent).div_ceil(100)));
    }
    // Within an incident, no label is settled.
    let rest = places().filter(|&at| order[at].sort == Some(Sort::Open) && !drawn.contains(&at));
    let more = rest.choose_multiple(rng, (count * 6 / 5).saturating_sub(drawn.len()));
    drawn.extend(more);
    let near_a_rule =
        places().filter(|&at| order[at].sort.is_some() && rules.may_bear_on(order[at].event));
    drawn.extend(near_a_rule.choose_multiple(rng, (count * EXTRA_SHARE).div_ceil(100)));
    (stretches, drawn)
}

/// First verdicts of a gate that then found other kinds, each with the place just after its cut,
/// the latest first. No label says whether both were right, if either lay in an upset.
fn draw_turned_down<'a>(
    order: &[AnsweredChange<'a>],
    count: usize,
    stretches: &[usize],
) -> Vec<(usize, &'a Event, &'a Answer)> {
    let all = order.iter().filter(|it| it.answer.has_wavered()).filter_map(
        |&AnsweredChange { event, answer, .. }| {
            let first = answer.turned_down.as_deref()?;
            let place = order.partition_point(|it| it.answer.position <= first.judged_on);
            stretches.contains(&(place / STRETCH)).then_some((place, event, first))
        },
    );
    let mut drawn = all.choose_multiple(&mut rand::rng(), (count * EXTRA_SHARE).div_ceil(100));
    drawn.sort_by_key(|&(place, ..)| std::cmp::Reverse(place));
    drawn
}

impl Rechecked {
    fn add(&mut self, case: &Case, given_up: bool) {
        let (broad, safe) = (case.event.broad, case.answer.result == Outcome::Safe);
        if given_up {
            *(if broad { &mut self.given_up_broad } else { &mut self.given_up_narrow }) += 1;
            return;
        }
        self.count += 1;
        self.open += usize::from(case.sort == Some(Sort::Open));
        self.not_safe += usize::from(!safe);
        self.safe_broad += usize::from(broad && safe);
        self.unsafe_broad += usize::from(broad && !safe);
    }
}

impl Display for Rechecked {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Rechecked { count, not_safe, safe_broad, unsafe_broad, seconds, .. } = self;
        write!(
            f,
            "decided again from scratch over all headers, in {seconds:.0} s: {count}, of which \
             {not_safe} unsafe, {safe_broad} safe and broad, {unsafe_broad} unsafe and broad"
        )?;
        if self.open > 0 {
            write!(f, ", {} narrow with an open label", self.open)?;
        }
        let (narrow, broad) = (self.given_up_narrow, self.given_up_broad);
        if narrow + broad > 0 {
            write!(f, "; {broad} more broad ones and {narrow} narrow were given up as too slow")?;
        }
        if self.probed > 0 {
            write!(f, "; {} with an open label were tried with one packet", self.probed)?;
        }
        if self.cut_short {
            write!(f, "; CUT SHORT at its limit on time or memory")?;
        }
        write!(f, "; {}", self.wrong)
    }
}

/// Freeing 45 million routes one by one would hold up the command's end for seconds.
impl Drop for Rechecker<'_> {
    fn drop(&mut self) {
        let oracle = self.oracle.take();
        std::thread::spawn(move || drop(oracle));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::commands::measure::bench::check::Checked;
    use clap::Parser;
    use hopcheck_model::{Kind, Position, Verdict};
    use hopcheck_workload::{Scenario, Shape, Spec, Workload};

    #[test]
    fn each_dispute_is_decided_on_its_own_cut_against_the_answer_or_the_label() {
        #[derive(Parser)]
        struct Line {
            #[command(flatten)]
            args: Args,
        }
        let spec = Spec { shape: Shape::Larkspur, scale: 0.0, seed: 1 };
        let workload = Workload::new(spec);
        let scenario = Scenario { rate: 400.0, broad: 0.0, faults: 0.1, ..Scenario::wave(0.2) };
        let mut events = workload.wave().run(&scenario);
        let subject = Subject::Generated { workload, spec, intents: 0 };
        let mut rechecker = Rechecker::new(&subject, &Line::parse_from(["bench", "larkspur"]).args);
        let mut oracle = rechecker.before_wave().unwrap().clone();
        let judge = |(at, event): (u64, &Event)| {
            Answer::from(Verdict::of_step(Position(at), oracle.judge(&event.change.clone().into())))
        };
        let mut answers = Vec::from_iter((1..).zip(&events).map(judge));

        let faults = Vec::from_iter((0..events.len()).filter(|&it| !events[it].kinds.is_empty()));
        let safe = events.iter().rposition(|it| it.kinds.is_empty()).unwrap();
        (events[faults[0]].kinds, events[safe].kinds) = (&[], &[Kind::Loop]);
        let missed = &mut answers[faults[1]];
        *missed = Answer { result: Outcome::Safe, position: missed.position, ..Answer::default() };
        let mut checked = Checked::default();
        let decide = |disputes: &[Dispute]| rechecker.rule_on(disputes, &events, &answers);
        checked.add_labels(subject.network(), &events, &answers, decide).unwrap();
        assert_eq!((checked.wrong.count, checked.wrong_labels.count), (1, 2), "{checked}");
        assert!(checked.to_string().contains("these kinds are new too"), "{checked}");
    }
}

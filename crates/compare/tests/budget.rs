//! Wherever the work runs out, an answer is right or says that it is too complex, and so are all later ones.

use hopcheck_compare::{Case, Features, Way, compare_seeds, low_budget, random_case};
use hopcheck_engine::{Diff, Effort, Engine, Settings};
use hopcheck_model::{
    Change, Fault, Judgement, Kind, Match, Name, Network, Op, Prefix, Reason, Scope, Seq,
    Unmodelled,
};
use hopcheck_oracle::{Limits, Oracle};
use rayon::prelude::*;

fn all_features() -> [Features; 4] {
    let plain = Features::default();
    [
        plain,
        Features { only_rewrites: true, ..plain },
        Features { tiers: true, ..plain },
        Features { tenants: true, ..plain },
    ]
}

/// So many of each sort, unless `HOPCHECK_SEEDS=FIRST..LAST` names others. `check` counts the answers
/// that were whole and those that weren't, and there must be many of both.
fn for_each_case(count: u64, check: impl Fn(Case, u64) -> [usize; 2] + Sync) {
    let named = std::env::var("HOPCHECK_SEEDS").ok().map(|seeds| {
        let (first, last) = seeds.split_once("..").unwrap();
        first.parse().unwrap()..last.parse().unwrap()
    });
    let counts = named.unwrap_or(0..4 * count).into_par_iter().map(|seed| {
        let mut case = random_case(seed, all_features()[seed as usize % 4]);
        case.turns.retain(|turn| turn.way != Way::DryRun);
        check(case, seed)
    });
    let [whole, broken_off] = counts.reduce(|| [0; 2], |a, b| [a[0] + b[0], a[1] + b[1]]);
    assert!(whole * 20 > broken_off && broken_off * 20 > whole, "{whole} and {broken_off}");
}

fn engine(case: &Case, settings: Settings) -> Engine {
    let mut engine = Engine::with_settings(case.network.clone(), Scope::everything(), settings);
    case.base.iter().for_each(|line| engine.load(line.switch, &line.ops));
    engine.finish_load();
    case.intents_step().inspect(|step| engine.apply(step));
    engine
}

/// One on a low budget, and one that is alike but for that.
fn twins(case: &Case, seed: u64) -> [Engine; 2] {
    let (low, Settings { step_work, graph_limit, .. }) = (low_budget(seed), Settings::default());
    [low, Settings { step_work, graph_limit, ..low }].map(|it| engine(case, it))
}

type Topics = Vec<(Kind, Option<Name>)>;

fn gist(judgement: &Judgement) -> (Topics, bool, Option<Reason>) {
    let topics = judgement.violations.iter().map(|it| (it.kind, it.intent.clone()));
    (topics.collect(), judgement.is_expected(), judgement.doubt)
}

fn is_too_complex(judgement: &Judgement) -> bool {
    judgement.doubt == Some(Reason::TooComplex)
}

fn causes(faults: &[Fault]) -> Vec<&str> {
    faults.iter().map(|it| it.cause.as_str()).collect()
}

/// Each fault that an audit lacks must lie in one of the destinations that it admits to.
fn assert_admits(network: &Network, found: &[Fault], truth: &[Fault], admitted: &[String]) {
    for Fault { witness, cause, .. } in
        truth.iter().filter(|it| !causes(found).contains(&&*it.cause))
    {
        let header = witness.header.resolve(network).unwrap();
        let holds = |it: &String| {
            let (prefix, vrf) = it.split_once(" in ").unwrap();
            witness.header.vrf == vrf
                && prefix.parse::<Prefix>().unwrap().holds(header.family, header.dst)
        };
        assert!(admitted.iter().any(holds), "{cause} is in none of {admitted:?}");
    }
}

#[test]
fn verdicts_and_audits_are_the_checkers_or_too_complex() {
    for features in all_features() {
        let tally = compare_seeds(0..110, Features { low_budget: true, ..features });
        let tally = tally.unwrap_or_else(|failure| panic!("{failure}"));
        let steps = tally.get("steps");
        assert!((steps / 20..steps * 3 / 4).contains(&tally.get("too complex")), "{tally}");
    }
}

#[test]
fn what_a_broken_off_search_has_found_is_true_and_an_audit_admits_what_it_lacks() {
    for_each_case(60, |case, seed| {
        let ([mut low, mut full], mut oracle, mut counts) =
            (twins(&case, seed), case.oracle(), [0; 2]);
        for step in case.turns.iter().map(|it| &it.step) {
            let judgement = low.judge(step);
            oracle.confirm(step, &judgement.suspected).unwrap();
            oracle.apply(step);
            full.apply(step);
            let (audit, truth) = (low.audit(), full.audit().faults);
            audit.faults.iter().for_each(|it| _ = oracle.confirm_standing(&it.witness).unwrap());
            assert_admits(low.network(), &audit.faults, &truth, &audit.too_complex);
            counts[usize::from(!audit.too_complex.is_empty())] += 1;
        }
        counts
    });
}

#[test]
fn beside_an_unmodelled_rule_a_verdict_is_the_same_or_too_complex() {
    for_each_case(110, |mut case, seed| {
        let switch = case.network.switches().nth(seed as usize % 2).unwrap().0;
        let (id, why) = ("odd".into(), "a test".into());
        let rule = Unmodelled { id, why, matching: Match::ANY, hook: None };
        case.base.push(Change::new(switch, Seq(0), vec![Op::SetUnmodelled(rule.into())]));
        let (mut engines, mut counts) = (twins(&case, seed), [0; 2]);
        for turn in &case.turns {
            let [low, full] = engines.each_mut().map(|it| it.judge(&turn.step));
            assert!(is_too_complex(&low) || gist(&low) == gist(&full), "{seed}: {low:?} {full:?}");
            counts[usize::from(is_too_complex(&low))] += 1;
        }
        counts
    });
}

#[test]
fn so_are_diffs_and_the_answers_about_one_header() {
    for_each_case(40, |case, seed| {
        let (mut engines, mut counts) = (twins(&case, seed), [0; 2]);
        let everything = &Scope::everything();
        for step in case.turns.iter().map(|it| &it.step) {
            let (undo, found) = (engines[1].inverse(step), engines[1].judge(step).violations);
            if step.edits.is_empty() && step.intents.is_none() {
                engines[0].weigh(step, everything, &[], &found, Effort::Full);
                engines.iter_mut().for_each(|it| it.apply(&undo));
                let [low, full] = engines.each_mut().map(|engine| {
                    let mut diff = Diff::default();
                    engine.diff(step, everything, &mut diff);
                    diff.is_complete().then(|| diff.into_shifts().len())
                });
                assert!(low.is_none() || low == full, "seed {seed}");
            } else {
                engines[0].apply(step);
            }
            for fault in engines[1].audit().faults.iter().take(3) {
                let header = fault.witness.header.resolve(engines[1].network()).unwrap();
                let [low, full] = engines.each_mut().map(|it| it.faults_of(&header));
                assert!(low.as_ref().is_none_or(|it| causes(it) == causes(&full.unwrap())));
                counts[usize::from(low.is_none())] += 1;
                let [low, full] = engines.each_mut().map(|it| it.blast(fault));
                assert!(low.is_none() || low == full, "seed {seed}");
                engines[0].firm_faults(std::slice::from_ref(fault), &[]);
                engines[0].cycle_steps(&header);
            }
        }
        counts
    });
}

#[test]
fn the_checkers_own_limits_alter_no_answer_but_to_too_complex() {
    for_each_case(40, |case, seed| {
        let amount = (200 + seed % 41) << (seed % 11);
        let limits = match seed % 3 {
            0 => Limits { work: amount, ..Limits::NONE },
            1 => Limits { block_work: amount, ..Limits::NONE },
            _ => Limits { entries: amount as usize, ..Limits::NONE },
        };
        let (mut full, mut counts): (Oracle, _) = (case.oracle(), [0; 2]);
        let mut low = full.clone().with_limits(limits).looking_downstream_first(seed % 7 < 3);
        for turn in &case.turns {
            let (answer, truth) = (low.judge(&turn.step), full.judge(&turn.step));
            assert!(is_too_complex(&answer) || gist(&answer) == gist(&truth), "seed {seed}");
            counts[usize::from(is_too_complex(&answer))] += 1;
        }
        let (faults, unfinished) = low.audit_as_far_as_possible();
        faults.iter().for_each(|it| _ = full.confirm_standing(&it.witness).unwrap());
        let named = |(vrf, prefix)| format!("{prefix} in {}", full.network().vrf_name(vrf));
        let admitted = Vec::from_iter(unfinished.into_iter().map(named));
        assert_admits(full.network(), &faults, &full.audit(), &admitted);
        counts
    });
}

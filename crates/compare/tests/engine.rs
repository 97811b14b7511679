//! The engine against the from-scratch checker.

use hopcheck_compare::{Case, Features, Tally, compare, compare_seeds, random_case, shared_folder};
use hopcheck_engine::Engine;
use hopcheck_model::{Intent, Name, Place, Scope};
use hopcheck_needs::needs;
use rayon::prelude::*;

#[test]
fn random_networks_get_the_same_answers_and_reach_every_shortcut() {
    let [early, later] = [0..600, 900..1000].map(|seeds| {
        compare_seeds(seeds, Features::default()).unwrap_or_else(|failure| panic!("{failure}"))
    });
    let marks = Features { marks: true, ..Features::default() };
    let marked = compare_seeds(0..60, marks).unwrap_or_else(|failure| panic!("{failure}"));
    let tally = early.merge(later).merge(marked);
    assert_eq!(tally.never_reached(), [""; 0], "\n{tally}");
    for name in
        ["verdicts: safe", "verdicts: expected", "new: loop", "new: inconsistent", "new: intent"]
    {
        assert!(tally.get(name) > 50, "{name}\n{tally}");
    }
}

#[test]
fn intents_that_differ_only_in_their_starts_get_the_same_answers() {
    let tallies = (0..150).into_par_iter().map(|seed| {
        let features = Features { no_rewrites: true, tiers: seed % 2 == 0, ..Features::default() };
        let mut case = random_case(seed, features);
        let names = case.network.switches().map(|it| case.network.switch_name(it.0)).take(6);
        let names = Vec::from_iter(names.cloned());
        let apart = |intent: &Intent, switch: &Name| Intent {
            id: format!("{}-{switch}", intent.id).into(),
            from: Some(vec![Place { switch: switch.clone(), port: None }]),
            ..intent.clone()
        };
        let intents = case.intents.iter().take(2);
        case.intents = intents.flat_map(|it| names.iter().map(move |own| apart(it, own))).collect();
        case.intents.sort_by(|a, b| a.id.cmp(&b.id));
        compare(&case).unwrap_or_else(|mismatch| panic!("seed {seed}, {mismatch}"))
    });
    let tally = tallies.reduce_with(Tally::merge).unwrap();
    assert!(tally.get("new: intent") > 50, "{tally}");
}

#[test]
fn fabrics_that_nearly_work_get_the_same_answers() {
    let tiers = Features { tiers: true, ..Features::default() };
    let tally = compare_seeds(0..100, tiers).unwrap_or_else(|failure| panic!("{failure}"));
    assert!(tally.get("new: inconsistent") > 50, "{tally}");
}

#[test]
fn searches_that_give_up_alter_no_answer() {
    let low = Features { low_limits: true, ..Features::default() };
    let plain = compare_seeds(0..300, Features { no_rewrites: true, ..low });
    let plain = plain.unwrap_or_else(|failure| panic!("{failure}"));
    assert_eq!(plain.get("too complex"), 0, "{plain}");
    let nested = compare_seeds(0..100, Features { only_rewrites: true, ..low });
    let nested = nested.unwrap_or_else(|failure| panic!("{failure}"));
    assert!((1..nested.get("steps") / 4).contains(&nested.get("too complex")), "{nested}");
}

#[test]
fn long_roll_outs_get_the_same_verdicts_and_audits() {
    let rollouts = Features { rollouts: true, no_intents: true, ..Features::default() };
    let features = Features { longer: Some(4), no_rewrites: true, ..rollouts };
    let tally = compare_seeds(0..16, features).unwrap_or_else(|failure| panic!("{failure}"));
    assert!(tally.get("audits: with faults") > 20, "{tally}");
}

#[test]
fn handovers_in_any_order_get_the_same_answers() {
    let handovers = Features { handovers: true, ..Features::default() };
    let tally = compare_seeds(0..100, handovers).unwrap_or_else(|failure| panic!("{failure}"));
    assert!(tally.get("verdicts: safe") > 1000 && tally.get("verdicts: unsafe") > 300, "{tally}");
}

#[test]
fn fabrics_whose_transit_switches_make_no_u_turns_get_the_same_answers() {
    let features = Features { tiers: true, few_u_turns: true, ..Features::default() };
    let tally = compare_seeds(0..100, features).unwrap_or_else(|failure| panic!("{failure}"));
    assert!(tally.get("verdicts: safe") > 1000 && tally.get("verdicts: unsafe") > 300, "{tally}");
}

#[test]
fn tenants_with_gateways_leaks_and_nat_get_the_same_answers() {
    let features = Features { tiers: true, tenants: true, ..Features::default() };
    let tally = compare_seeds(0..24, features).unwrap_or_else(|failure| panic!("{failure}"));
    for kind in ["loop", "black_hole", "inconsistent"] {
        assert!(tally.get(&format!("new after a rewrite: {kind}")) > 10, "{kind}\n{tally}");
    }
}

#[test]
fn single_operations_on_nearly_sound_networks_get_the_same_answers() {
    let probing = Features { probing: true, no_rewrites: true, ..Features::default() };
    let tally = compare_seeds(0..100, probing).unwrap_or_else(|failure| panic!("{failure}"));
    assert!(tally.get("verdicts: unsafe") > 1000, "{tally}");
}

#[test]
fn seeds_that_a_soak_once_failed_on_get_the_same_answers() {
    let rewrites = Features { only_rewrites: true, ..Features::default() };
    let plain =
        Features { no_rewrites: true, no_intents: true, no_edits: true, ..Features::default() };
    let probing = Features { probing: true, ..plain };
    let tiers = Features { tiers: true, ..Features::default() };
    for (seed, features, what) in [
        (103_793, Features::default(), "a switch comes back with a loop of its own"),
        (7_204_128, Features::default(), "a new link closes a loop of filters"),
        (10_083_221, Features::default(), "a changed leaf is cleared of some kinds only"),
        (10_090_085, Features::default(), "the same, after a filter change"),
        (10_158_966, Features::default(), "the same, with an expected kind"),
        (10_121_027, Features::default(), "a fenced deny before a null route, beside a delivery"),
        (30_511_898, Features::default(), "an edge port goes while a VRF is gone"),
        (11_530_066, probing, "a deny hides that a leaf's own path leaves its routes"),
        (12_080_775, tiers, "a filter for one address of a leaf makes its digest stale"),
        (958_133_308, rewrites, "a changed filter steers everything to a prefix's home"),
        (
            70_512,
            Features { low_limits: true, ..rewrites },
            "a witness's own walk leaves its path out",
        ),
        (
            1060,
            Features {
                low_limits: true,
                no_intents: true,
                no_rewrites: true,
                ..Features::default()
            },
            "the second search has no suspect for a black hole that was sampled",
        ),
        (30_406_209, Features::default(), "the nearer looks use up the work limit"),
        (200_033, rewrites, "a route that decapsulates delivers inside the fence"),
        (
            930_003_111,
            rewrites,
            "an audit comes to a looping switch only by an ingress that denies",
        ),
    ] {
        compare_seeds(seed..seed + 1, features)
            .unwrap_or_else(|failure| panic!("{what}: {failure}"));
    }
}

#[test]
fn marked_packets_without_an_unmarked_twin_get_the_same_answers() {
    let plain =
        Features { no_rewrites: true, no_intents: true, no_edits: true, ..Features::default() };
    for (seed, what) in [
        (32, "the step edits the marking switch's list"),
        (697, "a filter reads the mark"),
        (768, "a transit switch marks"),
        (1996, "what comes over a link is marked"),
        (4792, "the switch's own packets are filtered"),
    ] {
        compare_seeds(seed..seed + 1, Features { marks: true, ..plain })
            .unwrap_or_else(|failure| panic!("{what}: {failure}"));
    }
}

#[needs("../shared/real/stanford")]
#[test]
fn stanfords_acl_trace_gets_the_same_answers() {
    let folder = shared_folder("real/stanford");
    let case = Case::read(&folder, "acl.").unwrap();
    let mut engine = Engine::new(case.network.clone(), Scope::everything());
    engine.finish_load();
    let mut oracle = case.oracle();
    let mut unsafe_count = 0;
    for turns in case.turns.chunks(256) {
        let mut answers = Vec::new();
        for turn in turns {
            answers.push((oracle.clone(), &turn.step, engine.judge(&turn.step)));
            oracle.apply(&turn.step);
        }
        unsafe_count += answers.iter().filter(|(.., answer)| !answer.is_safe()).count();
        answers.into_par_iter().for_each(|(mut oracle, step, answer)| {
            assert_eq!(oracle.confirm(step, &answer.violations), Ok(()), "{step:?}");
            assert_eq!(
                (oracle.judge(step).kinds(), None),
                (answer.kinds(), answer.doubt),
                "{step:?}"
            );
        });
    }
    assert!(unsafe_count > 100);
}

#[test]
fn subnets_with_owners_get_the_same_answers() {
    let owners = Features { owners: true, ..Features::default() };
    let tally = compare_seeds(0..80, owners).unwrap_or_else(|failure| panic!("{failure}"));
    assert!(tally.get("new: intent") > 20, "{tally}");
}

#[test]
fn so_they_do_where_only_the_exposed_ones_are_looked_at() {
    let plain =
        Features { owners: true, no_intents: true, no_rewrites: true, ..Features::default() };
    let [tally, _] = [(80..160, plain), (0..20, Features { tiers: true, ..plain })]
        .map(|(seeds, it)| compare_seeds(seeds, it).unwrap_or_else(|failure| panic!("{failure}")));
    assert!(tally.get("new: intent") > 20, "{tally}");
}

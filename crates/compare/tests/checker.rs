//! Tests of the from-scratch checker itself.

use hopcheck_compare::{Case, Features, Way, random_case, shared_folder};
use hopcheck_model::{Action, Position, Rewrite, Verdict, VrfId};
use hopcheck_model::{End, Family, Header, KeyRange, Kind, Match, Op, Outcome, Prefix, Scope};
use hopcheck_needs::needs;
use rand::prelude::*;
use rayon::prelude::*;
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::sync::Arc;

#[needs("../shared/cases")]
#[test]
fn the_operators_cases_get_their_expected_verdicts() {
    let cases = shared_folder("cases");
    let folders = cases.read_dir().unwrap().map(|entry| entry.unwrap().path());
    for folder in folders.filter(|path| path.is_dir()) {
        let case = Case::read(&folder, "").unwrap();
        let expected = std::fs::read_to_string(folder.join("expected.jsonl")).unwrap();
        assert_eq!(expected.lines().count(), case.turns.len());
        let mut oracle = case.oracle();
        for (turn, line) in case.turns.iter().zip(expected.lines()) {
            let before = oracle.clone();
            let verdict = Verdict::of_step(Position(0), oracle.judge(&turn.step));
            before.confirm(&turn.step, &verdict.violations).unwrap();
            let kinds: BTreeSet<_> = verdict.kinds().iter().map(Kind::to_string).collect();
            let intents: Vec<_> = verdict.violations.iter().flat_map(|it| &it.intent).collect();
            let line: Value = serde_json::from_str(line).unwrap();
            assert_eq!(
                json!([verdict.result, kinds, intents, verdict.expected]),
                json!([line["result"], line["kinds"], line["intents"], line["expected"] == true]),
                "{folder:?}: {line}"
            );
        }
    }
}

#[needs("../shared/real/stanford")]
#[test]
fn stanford_has_the_published_loops() {
    let folder = shared_folder("real/stanford");
    let case = Case::read(&folder, "loops.").unwrap();
    let mut oracle = case.oracle();
    let inserts = (1..).zip(&case.turns[..3840]);
    let looping =
        inserts.filter(|(_, turn)| oracle.judge(&turn.step).kinds().contains(&Kind::Loop));
    let published = [
        2226, 2505, 2604, 2607, 2716, 2731, 3153, 3171, 3181, 3189, 3198, 3210, 3217, 3221, 3233,
        3464, 3499,
    ];
    assert_eq!(looping.map(|(line, _)| line).collect::<Vec<_>>(), published);

    let addresses = |prefix: &str| {
        let prefix: Prefix = prefix.parse().unwrap();
        (prefix.bits() >> 96..=prefix.last() >> 96).map(|it| Prefix::host(Family::V4, it << 96))
    };
    let published = "171.66.255.128/26 172.20.0.75 172.20.0.171 172.20.0.203 172.20.0.235 \
        172.20.3.0/24 172.20.6.0/23 172.20.10.128/27 172.26.4.152 172.26.4.154/31 172.26.4.156/30 \
        192.168.139.0/24 192.168.209.32/30";
    let mut hosts: BTreeSet<Prefix> = published.split(' ').flat_map(addresses).collect();
    hosts.remove(&"192.168.139.1".parse().unwrap());
    let ranges: Vec<_> = hosts.iter().map(|&host| KeyRange::of(VrfId(0), host)).collect();
    assert_eq!(ranges.len(), 1134);
    let loops = |scope: Scope| !oracle.standing(&scope, |it| it.kind == Kind::Loop).is_empty();
    assert!(ranges.iter().all(|&range| loops(range.into())));
    let ends = ranges.iter().flat_map(|range| [range.first, range.last.next().unwrap()]);
    let others = KeyRange::cut_at(ends).into_iter().filter(|range| !ranges.contains(range));
    assert!(!loops(others.collect()));
}

/// Headers at and beside the edges of the case's rules.
fn probes(case: &Case, rng: &mut StdRng) -> Vec<Header> {
    let changes = case.base.iter().chain(case.turns.iter().flat_map(|turn| &turn.step.changes));
    let matches: Vec<Match> = (changes.flat_map(|change| &change.ops))
        .filter_map(|op| match op {
            Op::SetFilter(filter) => Some(filter.matching),
            _ => op.route().map(|(vrf, dst)| Match::route(vrf, dst)),
        })
        .collect();
    let probe = |_| {
        let (a, b) = (matches.choose(rng)?, matches.choose(rng)?);
        let dst = a.dst?;
        let edges = [dst.bits, dst.bits | !dst.mask, dst.bits.wrapping_sub(1)];
        let host = |bits| Prefix::host(dst.family, bits).bits();
        Some(Header {
            src: host(b.src.map_or(0, |src| src.bits)),
            proto: b.proto.first as u8,
            sport: b.sport.last,
            dport: b.dport.first,
            dscp: b.dscp.first as u8,
            ..Header::to(a.vrf.unwrap_or_default(), dst.family, host(*edges.choose(rng)?))
        })
    };
    (0..30).filter_map(probe).collect()
}

/// One header is judged with no sets of headers and with nothing left out as untouched.
#[test]
fn the_symbolic_answer_agrees_with_single_headers_and_under_any_settings() {
    (0..150).into_par_iter().for_each(|seed| {
        let case = random_case(seed, Features::default());
        let probes = probes(&case, &mut StdRng::seed_from_u64(seed));
        let mut oracle = case.oracle();
        for turn in case.turns.iter().filter(|turn| turn.way != Way::DryRun) {
            let before = oracle.clone();
            let whole = oracle.judge(&turn.step);
            assert_eq!(before.confirm(&turn.step, &whole.violations), Ok(()), "seed {seed}");
            let topics: Vec<_> = whole.violations.iter().map(|it| it.topic()).collect();
            for finding in probes.iter().flat_map(|it| before.new_findings_of(&turn.step, it)) {
                assert!(topics.contains(&(finding.kind, finding.intent.as_ref())), "seed {seed}");
            }
            let pieces =
                before.with_routes_per_block(12).looking_downstream_first(true).judge(&turn.step);
            assert!(pieces.violations.iter().map(|it| it.topic()).eq(topics), "seed {seed}");
            assert_eq!(pieces.unexpected, whole.unexpected, "seed {seed}");
        }
        for fault in oracle.audit() {
            assert!(oracle.confirm_standing(&fault.witness).is_ok(), "seed {seed}: {fault:?}");
        }
    });
}

/// Leaves of each rewrite only its outer headers, since the shortcut covers no others.
fn keep_only_tunnels(case: &mut Case) {
    let plain = |action: &mut Action| {
        if let Action::Rewrite(rewrite) = action {
            let plain = Rewrite { set: Default::default(), then: None, ..Rewrite::clone(rewrite) };
            *action = if plain == Rewrite::default() { Rewrite::decap() } else { plain }.into();
        }
    };
    let changes = case.turns.iter_mut().flat_map(|turn| &mut turn.step.changes);
    for op in changes.chain(&mut case.base).flat_map(|change| &mut change.ops) {
        match op {
            Op::SetRoute { action, .. } => plain(action),
            Op::SetFilter(filter) => plain(&mut Arc::make_mut(filter).action),
            _ => {}
        }
    }
}

/// With no block to spend, only the paths from the changed states can settle a step.
#[test]
fn the_paths_from_changed_states_never_rule_out_a_kind_that_is_new() {
    let seeds = std::env::var("HOPCHECK_SEEDS").map_or(300, |it| it.parse().unwrap());
    let settled = |seed: u64| {
        let tunnels = seed % 2 == 1;
        let features =
            Features { no_intents: tunnels, only_rewrites: tunnels, ..Default::default() };
        let mut case = random_case(seed, features);
        keep_only_tunnels(&mut case);
        let (mut oracle, mut settled) = (case.oracle(), Vec::new());
        for turn in case.turns.iter().filter(|turn| turn.way != Way::DryRun) {
            let quick = oracle.clone().looking_downstream_first(true);
            let kinds = oracle.judge(&turn.step).kinds();
            if quick.other_kinds(&turn.step, &kinds, 0).is_ok() && kinds.len() < 3 {
                settled.push((tunnels, kinds.is_empty()));
            }
            for &kind in &kinds {
                let rest: Vec<_> = kinds.iter().copied().filter(|&it| it != kind).collect();
                let found = quick.other_kinds(&turn.step, &rest, usize::MAX);
                assert_eq!(found, Ok(vec![kind]), "seed {seed}");
                assert!(quick.other_kinds(&turn.step, &rest, 0).is_err(), "seed {seed}");
            }
        }
        settled
    };
    let settled: Vec<_> = (0..seeds).into_par_iter().flat_map(settled).collect();
    for sort in [(false, false), (false, true), (true, false), (true, true)] {
        assert!(settled.iter().filter(|&&it| it == sort).count() > 20, "{sort:?}");
    }
}

#[test]
fn a_witness_that_is_altered_or_old_is_rejected() {
    let mut rejected = 0;
    for case in (0..20).map(|seed| random_case(seed, Features::default())) {
        let mut oracle = case.oracle();
        for turn in case.turns.iter().filter(|turn| turn.way != Way::DryRun) {
            let before = oracle.clone();
            let judgement = oracle.judge(&turn.step);
            if judgement.outcome() == Outcome::Safe {
                continue;
            }
            assert!(oracle.confirm(&Default::default(), &judgement.violations).is_err());
            let mut altered = [0; 4].map(|_| judgement.violations[0].clone());
            altered[0].paths[0].hops.pop();
            altered[1].paths[0].hops[0].out = Some("nowhere".into());
            altered[2].paths.push(judgement.violations[0].paths[0].clone());
            let end = &mut altered[3].paths[0].end;
            *end = if *end == End::Discard { End::NoRoute } else { End::Discard };
            for witness in altered {
                assert!(
                    before.confirm(&turn.step, std::slice::from_ref(&witness)).is_err(),
                    "{witness:?}"
                );
                rejected += 1;
            }
        }
    }
    assert!(rejected > 100);
}

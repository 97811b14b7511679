//! An audit beyond some excuses lists a cause just if it stands for a header that they don't hold.

use std::collections::BTreeSet;

use hopcheck_compare::{Case, Features, random_case};
use hopcheck_engine::{Engine, Excuses, MatchExcept, Settings};
use hopcheck_model::{Expect, Fault, Header, Interval, Kind, Match, Prefix, Scope};

fn engine_of(case: &Case, settings: Settings) -> Engine {
    let mut engine = Engine::with_settings(case.network.clone(), Scope::everything(), settings);
    case.base.iter().for_each(|line| engine.load(line.switch, &line.ops));
    engine.finish_load();
    case.intents_step().inspect(|step| engine.apply(step));
    engine
}

/// Some headers round this one: more or fewer, by `turn`.
fn around(header: &Header, turn: u64) -> Match {
    let host = Prefix::host(header.family, header.dst).length();
    let length = [host, host - 8, host - 4, host - 16, host - 1, 0][turn as usize % 6];
    let route = Match::route(header.vrf, Prefix::new(header.family, header.dst, length));
    match turn % 5 {
        0 => Match { dport: Interval::new(header.dport, header.dport.max(1023)), ..route },
        _ => route,
    }
}

/// Nearly all headers. The exceptions may hold this one, or only others like it.
fn with_exceptions(header: &Header, turn: u64) -> MatchExcept {
    let all = [
        Match {
            dport: Interval::only(header.dport ^ (turn % 2) as u16),
            ..around(header, turn / 2)
        },
        Match {
            sport: Interval::only(turn as u16),
            proto: Interval::only(17),
            ..around(header, turn / 3)
        },
        Match { dport: Interval::new(20, 25), ..Match::ANY },
    ];
    let except = (0..all.len()).filter(|it| (turn % 11) >> it & 1 == 1).map(|it| all[it]).collect();
    MatchExcept {
        matching: if turn % 3 == 1 { around(header, turn) } else { Match::ANY },
        except,
        only: None,
    }
}

/// Excuses each witness in turn, and returns how many causes it saw the end of, and the rest of.
fn check(seed: u64, features: Features, has_exceptions: bool) -> (usize, usize) {
    let case = random_case(seed, features);
    let plain = Settings { shortcuts: false, ..Settings::default() };
    let mut engines = [plain, Settings::default(), Settings::tiny()].map(|it| engine_of(&case, it));
    for turn in case.turns.iter().filter(|it| it.way != hopcheck_compare::Way::DryRun) {
        engines.iter_mut().for_each(|engine| engine.apply(&turn.step));
    }
    let network = engines[0].network().clone();
    let header = |fault: &Fault| fault.witness.header.resolve(&network).unwrap();
    let (mut left, mut counts) = (engines[0].audit().faults, (0, 0));
    let own = left.iter().map(|it| (it.cause.clone(), Vec::new()));
    let (mut excuses, mut known) =
        (Excuses { own: own.collect(), ..Excuses::default() }, left.clone());
    for turn in seed..seed + 4 {
        for (fault, number) in left.iter().zip(turn..) {
            let (kind, matching) = (fault.witness.kind, around(&header(fault), number));
            match number % 7 {
                0 => excuses.common.push(Expect { kind, matching, intent: None }),
                _ if has_exceptions => {
                    let own = excuses.with_exceptions.entry(fault.cause.clone()).or_default();
                    own.push(with_exceptions(&header(fault), number));
                }
                _ => excuses.own.get_mut(&fault.cause).unwrap().push(matching),
            }
        }
        let is_excused = |fault: &Fault| {
            let mut common = excuses.common.iter().filter(|it| it.kind == fault.witness.kind);
            common.any(|it| it.matching.holds(&header(fault)))
                || excuses.hold(&fault.cause, &header(fault))
        };
        let audits = engines.each_mut().map(|engine| engine.audit_beyond(&excuses).faults);
        let causes = |all: &[Fault]| BTreeSet::from_iter(all.iter().map(|it| it.cause.clone()));
        for faults in &audits {
            assert_eq!(causes(faults), causes(&audits[0]), "seed {seed}: {excuses:?}");
            for fault in faults {
                assert!(!is_excused(fault), "seed {seed}: {fault:?}");
                let own = engines[0].faults_of(&header(fault)).unwrap();
                assert!(causes(&own).contains(&fault.cause), "seed {seed}: {fault:?}");
                known.extend(own.into_iter().filter(|it| excuses.own.contains_key(&it.cause)));
            }
        }
        // A dead end may be of a link's own addresses.
        let counts_anyway = |it: &&Fault| {
            it.witness.kind != Kind::BlackHole
                || it.witness.finding != Some(hopcheck_model::Row::DeadEnd)
        };
        for fault in known.iter().filter(|it| !is_excused(it)).filter(counts_anyway) {
            assert!(causes(&audits[0]).contains(&fault.cause), "seed {seed}: {fault:?}");
        }
        counts = (counts.0 + left.len() - audits[0].len(), counts.1 + audits[0].len());
        [left, _, _] = audits;
    }
    counts
}

fn check_seeds(features: Features, has_exceptions: bool) {
    let seeds = std::env::var("HOPCHECK_SEEDS").map_or(300, |it| it.parse().unwrap());
    let counts = (0..seeds)
        .map(|seed| check(seed, Features { tiers: seed % 4 == 0, ..features }, has_exceptions));
    let (covered, left) = counts.fold((0, 0), |a, b| (a.0 + b.0, a.1 + b.1));
    assert!(covered > 100 && left > 100, "{covered} {left}");
}

#[test]
fn a_cause_is_listed_just_if_it_stands_beyond_its_excuses() {
    check_seeds(Features::default(), false);
}

#[test]
fn so_it_is_if_those_have_exceptions() {
    check_seeds(Features::default(), true);
}

#[test]
fn a_links_own_addresses_are_excused_unless_another_switch_claims_them() {
    check_seeds(Features { local: true, ..Features::default() }, false);
}

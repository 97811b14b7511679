//! An alert fires just when the from-scratch checker says that an unexcused fault has stood long
//! enough: through waivers, edits, partial repairs, link subnets, rewrites and failovers.

mod backlog;
mod cases;
mod excuses;
mod flaps;
mod leader;
mod links;
mod loops;
mod model;
mod outages;
mod restores;
mod retirements;
mod stops;
mod sweeps;
mod truth;
mod unheard;
mod upgrades;
mod world;

use std::collections::BTreeSet;

use hopcheck_faults::Limits;
use hopcheck_model::{Expect, Header, Kind, Prefix};
use rand::prelude::*;

use self::leader::{AFTER_MS, Leader};
use self::truth::Truth;
use self::world::World;

fn kinds(open: &[(Header, Kind)]) -> BTreeSet<&'static str> {
    open.iter().map(|it| if it.1 == Kind::Loop { "loop" } else { "black_hole" }).collect()
}

fn brief<'a>(entries: impl Iterator<Item = &'a Expect>) -> Vec<(Kind, Option<Prefix>)> {
    entries.map(|it| (it.kind, it.matching.dst.map(|dst| dst.enclosing()))).collect()
}

/// Returns how often a page was owed, and how often silence was although findings stood.
fn check(seed: u64, limits: Limits, has_flaps: bool) -> [usize; 2] {
    let (mut world, mut leader, mut truth) =
        (World::new(seed), Leader::new(limits), Truth::default());
    world.has_flaps = has_flaps;
    let (ledger, mut now_ms, mut counts) = (world.ledger(), 1_000_000, [0; 2]);
    leader.track(&ledger, &[], now_ms, true);
    // The root causes that have paged and have been owed that ever since, and the kinds that paged last.
    let (mut held, mut has_paged) = (BTreeSet::<String>::new(), BTreeSet::new());
    // The same as `held`, by kind, which an outage keeps when its root cause changes.
    let mut held_kinds = BTreeSet::new();
    for turn in 0..40 {
        match world.rng.random_range(0..10) {
            0 => {
                println!("a new leader");
                leader.fail_over();
            }
            1 | 2 => world.toggle_waiver(now_ms),
            _ => {
                let before = world.oracle.clone();
                let (step, judgement) = world.step();
                println!("{:?}: {:?}", step.ops().collect::<Vec<_>>(), judgement.outcome());
                println!("  edits {:?}, expect {:?}", step.edits, brief(step.expectations()));
                truth.note(&before, &world, &step, now_ms);
            }
        }
        truth.note_waivers(&world);
        let place = format!("seed {seed}, turn {turn}");
        let (waivers, settles) = (world.waivers.clone(), world.rng.random_bool(0.6));
        let pauses = if settles {
            &[0, [0, 4000, AFTER_MS][world.rng.random_range(..3usize)]][..]
        } else {
            &[0]
        };
        for pause_ms in pauses {
            now_ms += pause_ms;
            let is_old = |since_ms: u64| since_ms + AFTER_MS <= now_ms;
            let owed = truth.open(&world, |life| life.owed.values().any(|&it| is_old(it)));
            let causes: BTreeSet<String> =
                owed.iter().flat_map(|it| world.causes_of(*it)).collect();
            held.retain(|cause| causes.contains(cause));
            held_kinds.retain(|kind| kinds(&owed).contains(kind));
            // Unless it settles, the next event comes between a round and its retrials.
            for round in 0..if settles { 100 } else { 1 } {
                leader.track(&ledger, &waivers, now_ms, round == 0 && settles);
                leader.send(&ledger, &waivers, now_ms);
                leader.follow(&ledger, &waivers, now_ms);
                leader.send(&ledger, &waivers, now_ms);
                let paged = leader.paged("summary");
                let ended = held.iter().find(|it| !paged.contains(it.as_str()));
                assert_eq!(ended, None, "{place}: it stands\n{}", leader.faults(&waivers));
                let ended = held_kinds.iter().find(|it| !leader.paged("kind").contains(*it));
                assert_eq!(ended, None, "{place}: its kind stands\n{}", leader.faults(&waivers));
                if round > 1 && leader.is_idle(&ledger, &waivers, now_ms) {
                    break;
                }
                assert!(round < 99, "{place}: the rounds don't end");
            }
            let (paged, waived) =
                (leader.paged("kind"), brief(waivers.iter().map(|it| &it.expect)));
            println!("  {place}, {now_ms} ms, settled: {settles}, waived: {waived:?}");
            println!("  {:?} {:?}", leader.paged("summary"), leader.paged("destinations"));
            if settles {
                let owed = kinds(&owed);
                let mut allowed =
                    kinds(&truth.open(&world, |it| it.may_page().is_some_and(is_old)));
                // A root cause may go on firing for younger findings than those that began it.
                let young = kinds(&truth.open(&world, |it| it.may_page().is_some()));
                allowed.extend(young.into_iter().filter(|it| has_paged.contains(*it)));
                assert!(
                    paged.is_subset(&allowed),
                    "{place}: {paged:?} pages, but only {allowed:?} may\n{:?}\n{}",
                    leader.paged("opened"),
                    leader.faults(&waivers)
                );
                // A root cause whose destinations change is dated anew.
                if *pause_ms == AFTER_MS {
                    assert!(
                        owed.is_subset(&paged),
                        "{place}: {owed:?} must page, but {paged:?} does"
                    );
                    let lost = truth.open(&world, |it| it.cut_off.values().any(|&at| is_old(at)));
                    let silent = lost.iter().find(|&&it| !kinds(&[it]).is_subset(&paged));
                    assert_eq!(silent, None, "{place}: it is cut off, and nothing pages");
                    counts[0] += owed.len();
                }
                counts[1] += usize::from(allowed.is_empty() && !truth.lives.is_empty());
                held = causes
                    .into_iter()
                    .filter(|it| leader.paged("summary").contains(it.as_str()))
                    .collect();
                held_kinds = owed.into_iter().filter(|it| paged.contains(it)).collect();
                has_paged.clear();
            }
            has_paged.extend(paged.into_iter().map(str::to_owned));
        }
    }
    counts
}

fn check_many(limits: Limits, has_flaps: bool) {
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let seeds = number("HOPCHECK_FIRST_SEED", 0)..number("HOPCHECK_SEEDS", 60);
    let counts = seeds.map(|seed| check(seed, limits, has_flaps));
    let [owed, silent] = counts.fold([0; 2], |sum, it| [sum[0] + it[0], sum[1] + it[1]]);
    assert!(owed > 100 && silent > 100, "{owed} {silent}");
}

#[test]
fn in_small_tables_just_the_unexcused_faults_that_last_page() {
    check_many(Limits::default(), false);
}

#[test]
fn in_large_tables_just_the_unexcused_faults_that_last_page() {
    check_many(Limits { whole: 0, ..Limits::default() }, false);
}

#[test]
fn so_they_do_in_small_tables_when_hosts_flap() {
    check_many(Limits::default(), true);
}

#[test]
fn so_they_do_in_large_tables_when_hosts_flap() {
    check_many(Limits { whole: 0, ..Limits::default() }, true);
}

fn check_in_every_way(seeds: &[u64]) {
    for limits in [Limits::default(), Limits { whole: 0, ..Limits::default() }] {
        for (&seed, has_flaps) in seeds.iter().flat_map(|it| [(it, false), (it, true)]) {
            check(seed, limits, has_flaps);
        }
    }
}

#[test]
fn a_cause_keeps_its_age_when_its_witness_moves_to_another_of_its_destinations() {
    check_in_every_way(&[550, 873]);
}

#[test]
fn a_step_between_a_round_and_its_retrial_ends_no_alert() {
    check_in_every_way(&[3198]);
}

#[test]
fn an_excused_or_young_loss_pages_no_one_beside_a_link_a_flap_or_a_second_entry() {
    check_in_every_way(&[574, 629, 805, 1079, 1193, 1371, 3586]);
}

#[test]
fn an_alert_lasts_until_the_next_although_its_cause_stays_open_for_an_expected_loss() {
    check_in_every_way(&[2420, 3402, 3804, 5751, 6125, 8156]);
}

#[test]
#[should_panic = "pages, but only"]
fn known_issue_an_expected_loss_pages_after_a_flap_in_which_a_longer_route_went() {
    check_in_every_way(&[5074]);
}

#[test]
#[should_panic = "pages, but only"]
fn known_issue_a_young_finding_pages_early_by_the_age_of_another_in_its_prefix() {
    check_in_every_way(&[2215]);
}

#[test]
#[should_panic = "pages, but only"]
fn known_issue_an_alert_goes_on_for_an_expected_loss_that_follows_its_mending() {
    check_in_every_way(&[2279]);
}

/// An outage that goes on by another change's root cause waits out that one's time.
#[test]
#[should_panic = "its kind stands"]
fn known_issue_an_alert_ends_a_moment_before_the_next_for_its_outage_begins() {
    check_in_every_way(&[2256]);
}

#[test]
fn a_loss_that_audits_list_waits_its_time_although_it_takes_turns_with_a_loop() {
    check_in_every_way(&[2907]);
}

#[test]
fn a_loop_that_an_expected_change_stops_leaves_no_page() {
    check_in_every_way(&[7010, 21024, 21798]);
}

//! An alert fires just when the from-scratch checker says that an unexcused fault has stood long
//! enough: through waivers, edits, partial repairs, link subnets, rewrites and failovers.

mod backlog;
mod cases;
mod excuses;
mod flaps;
mod leader;
mod world;

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_faults::Limits;
use hopcheck_model::{Expect, Footprint, Header, Kind, Match, Prefix, Scope, Step, VrfId};
use hopcheck_oracle::Finding;
use rand::prelude::*;

use self::leader::{AFTER_MS, Leader};
use self::world::{LINK_SUBNETS, World, headers};

/// How a header has had findings of one kind, with no break.
struct Life {
    since_ms: u64,
    /// Every step that touched it meanwhile expected that.
    is_meant: bool,
    /// Since when each finding has stood that an audit counts, and that no step has expected.
    owed: BTreeMap<Finding, u64>,
}

#[derive(Default)]
struct Truth {
    lives: BTreeMap<(Header, Kind), Life>,
    /// What some step has expected. A root cause keeps that for as long as it is open.
    once_meant: BTreeSet<(Header, Kind)>,
}

impl Truth {
    fn note(&mut self, world: &World, step: &Step, now_ms: u64) {
        for header in headers() {
            let all = world.oracle.all_findings_of(&header);
            let scope: Scope =
                [hopcheck_model::KeyRange::of(header.vrf, Prefix::host(header.family, header.dst))]
                    .into_iter()
                    .collect();
            let counted = world.oracle.standing(&scope, |_| true);
            let is_touched =
                step.footprint() == Footprint::Everything || step.footprint().touches(&scope);
            for kind in [Kind::Loop, Kind::BlackHole] {
                let is_meant =
                    step.expectations().any(|it| it.kind == kind && it.matching.holds(&header));
                self.once_meant.extend((is_meant && is_touched).then_some((header, kind)));
                let earlier = self.lives.remove(&(header, kind));
                if all.iter().all(|it| it.kind != kind) {
                    continue;
                }
                let mut life = earlier.unwrap_or(Life {
                    since_ms: now_ms,
                    is_meant: true,
                    owed: BTreeMap::new(),
                });
                life.is_meant &= is_meant || !is_touched;
                let owed = counted
                    .keys()
                    .filter(|it| it.kind == kind && !self.once_meant.contains(&(header, kind)));
                life.owed = owed
                    .map(|it| (it.clone(), life.owed.get(it).copied().unwrap_or(now_ms)))
                    .collect();
                self.lives.insert((header, kind), life);
            }
        }
        // With no fault left, no root cause is open.
        self.once_meant.retain(|meant| self.lives.keys().any(|it| it.1 == meant.1));
    }

    /// The headers and kinds of the lives that neither a waiver nor a link's subnet excuses, and that `count`.
    fn open(&self, world: &World, counts: impl Fn(&Life) -> bool) -> Vec<(Header, Kind)> {
        let links = LINK_SUBNETS.map(|it| Match::route(VrfId(0), it.parse().unwrap()));
        let is_excused = |&(header, kind): &(Header, Kind)| {
            let mut waived = world.waivers.iter().map(|it| &it.expect);
            kind == Kind::BlackHole && links.iter().any(|it| it.holds(&header))
                || waived.any(|it| it.kind == kind && it.matching.holds(&header))
        };
        self.lives
            .iter()
            .filter(|(key, life)| !is_excused(key) && counts(life))
            .map(|it| *it.0)
            .collect()
    }
}

fn kinds(open: &[(Header, Kind)]) -> BTreeSet<&'static str> {
    open.iter().map(|it| if it.1 == Kind::Loop { "loop" } else { "black_hole" }).collect()
}

fn brief<'a>(entries: impl Iterator<Item = &'a Expect>) -> Vec<(Kind, Option<Prefix>)> {
    entries.map(|it| (it.kind, it.matching.dst.map(|dst| dst.enclosing()))).collect()
}

/// Returns how often a page was owed, and how often silence was although findings stood.
fn check(seed: u64, limits: Limits) -> [usize; 2] {
    let (mut world, mut leader, mut truth) =
        (World::new(seed), Leader::new(limits), Truth::default());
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
                let (step, judgement) = world.step();
                println!("{:?}: {:?}", step.ops().collect::<Vec<_>>(), judgement.outcome());
                println!("  edits {:?}, expect {:?}", step.edits, brief(step.expectations()));
                truth.note(&world, &step, now_ms);
            }
        }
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
                    kinds(&truth.open(&world, |it| !it.is_meant && is_old(it.since_ms)));
                // A root cause may go on firing for younger findings than those that began it.
                let young = kinds(&truth.open(&world, |it| !it.is_meant));
                allowed.extend(young.into_iter().filter(|it| has_paged.contains(*it)));
                assert!(
                    paged.is_subset(&allowed),
                    "{place}: {paged:?} pages, but only {allowed:?} may"
                );
                // A root cause whose destinations change is dated anew.
                if *pause_ms == AFTER_MS {
                    assert!(
                        owed.is_subset(&paged),
                        "{place}: {owed:?} must page, but {paged:?} does"
                    );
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

fn check_many(limits: Limits) {
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let seeds = number("HOPCHECK_FIRST_SEED", 0)..number("HOPCHECK_SEEDS", 60);
    let counts = seeds.map(|seed| check(seed, limits));
    let [owed, silent] = counts.fold([0; 2], |sum, it| [sum[0] + it[0], sum[1] + it[1]]);
    assert!(owed > 100 && silent > 100, "{owed} {silent}");
}

#[test]
fn in_small_tables_just_the_unexcused_faults_that_last_page() {
    check_many(Limits::default());
}

#[test]
fn in_large_tables_just_the_unexcused_faults_that_last_page() {
    check_many(Limits { whole: 0, ..Limits::default() });
}

//! What a webhook is told agrees with the headers' [`Stories`]: through expects, waivers, flaps, edits,
//! rewrites, failovers, retention and any cut of shards.
//!
//! - Once all has stood long enough, every header that must page is named by an alert. Every
//!   destination that an alert names has a header that may.
//! - No alert begins before some finding of its kind has stood long enough.
//! - While a header goes on having to page, its kind never stops firing, even for a round.
//! - A restore at the end loses none of that.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_faults::Limits;
use hopcheck_model::{Change, Expect, Header, Key, Kind, Position, Prefix, Seq, Step, SwitchId};
use rand::prelude::*;
use serde_json::Value;

use super::cases::Scene;
use super::leader::{AFTER_MS, Leader};
use super::stories::{Due, Stories};
use super::world::{LINK_SUBNETS, OUTSIDE, SWITCHES, World, forgetful, headers};

const KINDS: [Kind; 2] = [Kind::Loop, Kind::BlackHole];

struct Run {
    world: World,
    leader: Leader,
    stories: Stories,
    now_ms: u64,
    /// Since when each header has had a finding of each kind, with no break.
    since_ms: BTreeMap<(Header, Kind), u64>,
    /// Those that had an alert when last compared, and have had to page ever since.
    told: BTreeSet<(Header, Kind)>,
    /// When each step was made.
    steps: BTreeMap<Position, u64>,
    history: Vec<Step>,
    place: String,
}

impl Run {
    fn waivers(&self) -> Vec<Expect> {
        self.world.waivers.iter().map(|it| it.expect.clone()).collect()
    }

    /// A link's own addresses page only if another switch has delivered them.
    fn due(&self, header: &Header, kind: Kind) -> Due {
        let due = self.stories.due(header, kind, self.waivers().iter());
        if is_a_links(header) && kind == Kind::BlackHole { due.min(Due::Either) } else { due }
    }

    fn paging(&self) -> BTreeSet<(Header, Kind)> {
        let all = headers().flat_map(|header| KINDS.map(|kind| (header, kind)));
        all.filter(|it| self.due(&it.0, it.1) == Due::Yes).collect()
    }

    fn happen(&mut self) {
        match self.world.rng.random_range(0..10) {
            0 => {
                println!("a new leader");
                self.leader.fail_over();
            }
            1 | 2 => {
                let before = self.world.waivers.len();
                self.world.toggle_waiver(self.now_ms);
                println!("waived: {:?}", Vec::from_iter(self.waivers().iter().map(brief)));
                self.world.waivers.get(before).inspect(|it| self.stories.note_waiver(&it.expect));
            }
            _ => {
                let step = self.world.random_step();
                let inverse = self.world.inverse(&step);
                let (step, judgement) = self.world.record(step);
                let position = self.world.ledger().head().position;
                let expects = Vec::from_iter(step.expectations().map(brief));
                let ops = Vec::from_iter(step.ops());
                println!(
                    "{position}: {ops:?} {:?} {expects:?}: {}",
                    step.edits,
                    judgement.outcome()
                );
                self.stories.follow(&self.world.oracle, &step, &inverse);
                self.history.push(step);
                self.steps.insert(position, self.now_ms);
            }
        }
    }

    fn note_ages(&mut self) {
        for header in headers() {
            let findings = self.world.oracle.all_findings_of(&header);
            for kind in KINDS {
                match findings.iter().any(|it| it.kind == kind) {
                    true => _ = self.since_ms.entry((header, kind)).or_insert(self.now_ms),
                    false => _ = self.since_ms.remove(&(header, kind)),
                }
            }
        }
        let paging = self.paging();
        self.told.retain(|it| paging.contains(it));
    }

    /// Says whether another would do nothing.
    fn round(&mut self) -> bool {
        let (ledger, waivers) = (self.world.ledger(), self.world.waivers.clone());
        let before = BTreeSet::from_iter(self.leader.paged.keys().cloned());
        let fired = BTreeSet::from_iter(self.leader.paged.values().map(kind_of));
        self.leader.track(&ledger, &waivers, self.now_ms, false);
        self.leader.follow(&ledger, &self.world.all_waivers(), self.now_ms);
        self.leader.send(&ledger, &waivers, self.now_ms);
        self.world.log(self.leader.pages.debts().hold());
        let place = &self.place;
        // A lost prefix is one outage, however loops and black holes take turns.
        let debts = headers().filter_map(|it| self.leader.pages.debts().owed_since(&it));
        let mut debts = debts.map(|it| self.steps[&it.position]);
        let has_an_old_debt = debts.any(|since_ms| since_ms + AFTER_MS <= self.now_ms);
        let has_ended_one = before.iter().any(|it| !self.leader.paged.contains_key(it));
        for (_, alert) in self.leader.paged.iter().filter(|it| !before.contains(it.0)) {
            let mut ages = self.since_ms.iter().filter(|it| it.0.1 == kind_of(alert));
            let is_old = ages.any(|(_, since_ms)| since_ms + AFTER_MS <= self.now_ms);
            let takes_its_turn = has_an_old_debt && (has_ended_one || kind_of(alert) != Kind::Loop);
            assert!(
                is_old || takes_its_turn || fired.contains(&kind_of(alert)),
                "{place}: {alert} is early"
            );
        }
        for (header, kind) in &self.told {
            let fires = self.leader.paged.values().any(|it| kind_of(it) == *kind);
            assert!(fires, "{place}: the {kind} of {} has stopped firing", dst_of(header));
        }
        self.leader.is_idle(&ledger, &self.world.all_waivers(), self.now_ms)
    }

    /// Restores a backup of the first so many steps. The switches then send their tables again, with
    /// no `expect`, so more may page than before, but nothing less.
    fn restore(mut self, seed: u64, kept: usize) {
        assert!((0..100).any(|round| self.round() && round > 1), "the rounds don't end");
        let (paging, lost) = (self.paging(), self.world.ledger());
        let mut scene = Scene {
            world: World::new(seed),
            now_ms: self.now_ms,
            ..Scene::new(Default::default())
        };
        let (kept, later) = self.history.split_at(kept.min(self.history.len()));
        kept.iter().for_each(|step| _ = scene.world.record(step.clone()));
        scene.settle();
        scene.leader.begin_generation(scene.world.ledger().head().position, &[], scene.now_ms);
        scene.leader.paged.clear();
        scene.world.edit(later.iter().flat_map(|it| it.edits.clone()).collect(), Vec::new());
        for switch in (0..SWITCHES.len() as u32).map(SwitchId) {
            let [old, new] = [&scene.world.ledger(), &lost]
                .map(|it| it.switch_tables(switch, it.head().position).unwrap());
            scene.world.record(Change::new(switch, Seq(0), old.ops_to_reach(&new)).into());
        }
        scene.leader.restore_after(self.leader, scene.now_ms);
        scene.settle();
        for (header, kind) in paging {
            let place = format!("seed {seed}, after a restore: the {kind} of {}", dst_of(&header));
            let is_owed = scene.leader.pages.debts().owed_since(&header).is_some();
            assert!(
                is_owed || is_a_links(&header) || self.stories.all[&header].owed < Due::Yes,
                "{place} isn't owed"
            );
            assert!(scene.leader.paged.values().any(|it| kind_of(it) == kind), "{place} is silent");
        }
    }

    /// Returns how many headers page.
    fn compare(&mut self, is_all_old: bool) -> usize {
        let (paging, place) = (self.paging(), &self.place);
        let alerts = Vec::from_iter(self.leader.paged.values());
        let shown = Vec::from_iter(
            alerts
                .iter()
                .map(|it| &it["annotations"])
                .map(|it| (&it["summary"], &it["destinations"])),
        );
        println!("  {place}, {} ms: {shown:?}", self.now_ms);
        for alert in &alerts {
            assert_ne!(named(alert).count(), 0, "{place}: {alert} names nothing");
            for prefix in named(alert) {
                let kind = kind_of(alert);
                let mut own = headers().filter(|it| prefix.covers(dst_of(it)));
                // A dead end of a link's address raises no alert, but an audit lists it.
                let is_listed =
                    |it: &Header| is_a_links(it) && self.since_ms.contains_key(&(*it, kind));
                let stands = own.any(|it| self.due(&it, kind) > Due::No || is_listed(&it));
                assert!(stands, "{place}: {prefix} is mended or expected, but named by {alert}");
            }
        }
        if is_all_old {
            for &(header, kind) in &paging {
                let is_named = alerts
                    .iter()
                    .filter(|it| kind_of(it) == kind)
                    .any(|alert| named(alert).any(|it| it.covers(dst_of(&header))));
                let story = &self.stories.all[&header];
                assert!(is_named, "{place}: no alert names {}: {story:?}", dst_of(&header));
            }
            self.told = paging;
        }
        self.told.len()
    }
}

fn is_a_links(header: &Header) -> bool {
    LINK_SUBNETS.iter().any(|it| it.parse().ok() == Some(dst_of(header)))
}

fn text<'a>(alert: &'a Value, annotation: &str) -> &'a str {
    alert["annotations"][annotation].as_str().unwrap()
}

fn named(alert: &Value) -> impl Iterator<Item = Prefix> {
    text(alert, "destinations").split([',', ' ']).filter_map(|it| it.parse().ok())
}

fn kind_of(alert: &Value) -> Kind {
    serde_json::from_value(alert["labels"]["kind"].clone()).unwrap()
}

fn dst_of(header: &Header) -> Prefix {
    Prefix::host(header.family, header.dst)
}

pub fn brief(expect: &Expect) -> (Kind, Option<Prefix>) {
    (expect.kind, expect.matching.dst.map(|it| it.enclosing()))
}

#[derive(Clone, Copy, Default)]
struct Mix {
    has_flaps: bool,
    is_varied: bool,
}

/// Returns how often a header paged, and how often all was quiet although findings stood.
fn check(seed: u64, Mix { has_flaps, is_varied }: Mix) -> [usize; 2] {
    let mut world = World::with(seed, if seed % 7 == 6 { forgetful() } else { Default::default() });
    (world.has_flaps, world.is_varied) = (has_flaps, is_varied);
    let (leader, stories) =
        (Leader::new(Limits::default()), Stories::new(headers(), &world.oracle, &[OUTSIDE], None));
    let (since_ms, told, steps, history, place) = Default::default();
    let mut run =
        Run { world, leader, stories, now_ms: 1_000_000, since_ms, told, steps, history, place };
    let (mut shards, mut counts) = (StdRng::seed_from_u64(seed), [0; 2]);
    run.round();
    for turn in 0..40 {
        run.place = format!("seed {seed}, turn {turn}");
        run.happen();
        run.note_ages();
        run.leader.cuts =
            headers().filter(|_| shards.random_ratio(1, 8)).map(|it| Key::of(&it)).collect();
        if !run.world.rng.random_bool(0.6) {
            // The next event comes before the leader has caught up, or before it has even looked.
            shards.random_bool(0.5).then(|| run.round());
            continue;
        }
        for pause_ms in [0, [0, 4000, AFTER_MS][run.world.rng.random_range(..3usize)]] {
            run.now_ms += pause_ms;
            assert!((0..100).any(|round| run.round() && round > 1), "the rounds don't end");
            counts[0] += run.compare(pause_ms == AFTER_MS);
            let has_findings = run.since_ms.keys().any(|it| run.world.has_faults(&it.0));
            counts[1] += usize::from(run.leader.paged.is_empty() && has_findings);
        }
    }
    run.restore(seed, shards.random_range(..30usize));
    counts
}

fn check_many(mix: Mix) {
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let seeds = number("HOPCHECK_FIRST_SEED", 0)..number("HOPCHECK_SEEDS", 60);
    let counts = seeds.map(|seed| check(seed, mix));
    let [paging, quiet] = counts.fold([0; 2], |sum, it| [sum[0] + it[0], sum[1] + it[1]]);
    assert!(paging > 100 && quiet > 100, "{paging} {quiet}");
}

#[test]
fn just_the_unexcused_faults_that_last_page() {
    check_many(Mix::default());
}

#[test]
fn so_they_do_when_hosts_flap() {
    check_many(Mix { has_flaps: true, is_varied: false });
}

#[test]
fn so_they_do_when_prefixes_move_and_filters_groups_and_resyncs_come_in() {
    check_many(Mix { has_flaps: false, is_varied: true });
}

#[test]
fn so_they_do_with_all_of_that() {
    check_many(Mix { has_flaps: true, is_varied: true });
}

/// Each of these once paged wrongly, or too early, or ended an alert too soon.
#[test]
fn so_they_do_in_histories_that_once_went_wrong() {
    let seeds = [
        550, 574, 629, 805, 873, 1079, 1193, 1371, 2215, 2256, 2279, 2420, 2907, 3198, 3402, 3586,
        3804, 5074, 5751, 6125, 7010, 8156, 21024, 21798,
    ];
    for (seed, has_flaps) in seeds.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        check(seed, Mix { has_flaps, is_varied: false });
    }
    for (seed, has_flaps) in [
        (476, false),
        (489, true),
        (529, false),
        (564, true),
        (606, false),
        (615, true),
        (1003, false),
        (7335, true),
    ] {
        check(seed, Mix { has_flaps, is_varied: true });
    }
    for seed in [535, 963, 1202] {
        check(seed, Mix::default());
    }
    for seed in [721, 892, 985] {
        check(seed, Mix { has_flaps: true, is_varied: false });
    }
}

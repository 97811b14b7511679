//! What a webhook is told equals what the model pages: through expects, waivers, flaps, edits,
//! rewrites, failovers, retention and any cut of shards.
//!
//! - Once all has stood long enough, every header that must page is named by an alert. Every
//!   alert, and every destination that one names, has such a header.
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
use super::model::{Cause, Model};
use super::world::{LINK_SUBNETS, SWITCHES, World, forgetful, headers};

const KINDS: [Kind; 2] = [Kind::Loop, Kind::BlackHole];
/// Of an alert's destinations.
const MOST_SHOWN: usize = 8;

struct Run {
    world: World,
    leader: Leader,
    model: Model,
    now_ms: u64,
    /// Since when each header has had a finding of each kind, with no break.
    since_ms: BTreeMap<(Header, Kind), u64>,
    /// Those that had an alert when last compared, and have had to page ever since.
    told: BTreeSet<(Header, Kind)>,
    /// When each step was made, and the root causes that it gave some header.
    steps: BTreeMap<Position, (u64, BTreeSet<(Header, Cause)>)>,
    /// By labels, the root causes that each alert has named, and the others of the steps that it blamed.
    spoken: BTreeMap<String, BTreeSet<String>>,
    /// Likewise, the headers that have had one of those, and some finding of its kind ever since.
    followed: BTreeMap<String, BTreeSet<Header>>,
    /// The headers that an alert for a black hole has ever named.
    named_as_lost: BTreeSet<Header>,
    history: Vec<Step>,
    place: String,
}

impl Run {
    fn waivers(&self) -> Vec<Expect> {
        self.world.waivers.iter().map(|it| it.expect.clone()).collect()
    }

    fn paging(&self) -> BTreeMap<(Header, Kind), BTreeSet<Cause>> {
        let mut paging = BTreeMap::<_, BTreeSet<_>>::new();
        for (header, causes) in self.model.paging(&self.waivers()) {
            causes
                .into_iter()
                .for_each(|it| _ = paging.entry((header, it.0)).or_default().insert(it));
        }
        paging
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
                let Some(new) = self.world.waivers.get(before).map(|it| &it.expect) else { return };
                let has_paged = |it: &Header| self.told.contains(&(*it, Kind::BlackHole));
                let is_owed = |it: &Header| self.model.owed_since(it).is_some();
                let own =
                    Vec::from_iter(headers().filter(|it| new.matching.holds(it)).filter(is_owed));
                if own.iter().any(has_paged) {
                    self.model.note_retiring(new);
                } else {
                    let has_named = self.named_as_lost.iter().any(|it| new.matching.holds(it));
                    self.model.note_perhaps_retiring(new, has_named);
                }
            }
            _ => {
                let (step, judgement) = self.world.step();
                let position = self.world.ledger().head().position;
                let expects = Vec::from_iter(step.expectations().map(brief));
                let ops = Vec::from_iter(step.ops());
                println!(
                    "{position}: {ops:?} {:?} {expects:?}: {}",
                    step.edits,
                    judgement.outcome()
                );
                let before = self.model.latent();
                self.model.note_step(position, &step);
                self.history.push(step);
                self.steps.insert(position, (self.now_ms, &self.model.latent() - &before));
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
        self.told.retain(|it| paging.contains_key(it));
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
        self.model.note_sweep();
        self.model.learn_what_was_retired(|it| self.leader.pages.debts().owed_since(it).is_none());
        let latent = self.model.latent();
        self.followed.retain(|labels, _| self.leader.paged.contains_key(labels));
        self.spoken.retain(|labels, _| self.leader.paged.contains_key(labels));
        for (labels, alert) in &self.leader.paged {
            let kind = kind_of(alert);
            let is_named = |it: &Header| named(alert).any(|own| own.covers(dst_of(it)));
            self.named_as_lost
                .extend(headers().filter(|it| kind == Kind::BlackHole && is_named(it)));
            let blamed = text(alert, "opened").split("position ").nth(1);
            let blamed = blamed.and_then(|it| it.split(' ').next()?.parse().ok()).map(Position);
            let begun = blamed.iter().flat_map(|it| &self.steps[it].1);
            let siblings = begun.clone().map(|it| it.1.1.clone());
            let own = self.spoken.entry(labels.clone()).or_default();
            own.extend(siblings.chain([text(alert, "summary").to_owned()]));
            let followed = self.followed.entry(labels.clone()).or_default();
            followed.extend(
                latent.iter().filter(|it| own.contains(&it.1.1)).chain(begun).map(|it| it.0),
            );
            followed.retain(|it| self.since_ms.contains_key(&(*it, kind)));
        }
        let place = &self.place;
        // A lost prefix is one outage, however loops and black holes take turns.
        let debts = headers().filter_map(|it| self.leader.pages.debts().owed_since(&it));
        let mut debts = debts.map(|it| self.steps[&it.position].0);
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

    /// An alert speaks for the headers that have its root cause, for what its step broke or lost, and
    /// for those while their outage goes on by other causes.
    fn speaks_for(
        &self,
        alert: &Value,
        (header, kind): (Header, Kind),
        causes: &BTreeSet<Cause>,
    ) -> bool {
        let names = |header: &Header| named(alert).any(|it| it.covers(dst_of(header)));
        let (spoken, owed) =
            (&self.spoken[&alert["labels"].to_string()], self.model.owed_since(&header));
        kind_of(alert) == kind
            && (causes.iter().any(|it| spoken.contains(&it.1))
                || self.followed[&alert["labels"].to_string()].contains(&header)
                || names(&header)
                || owed.is_some()
                    && headers().any(|it| self.model.owed_since(&it) == owed && names(&it)))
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
        for (header, kind) in paging.into_keys() {
            let place = format!("seed {seed}, after a restore: the {kind} of {}", dst_of(&header));
            let is_owed = scene.leader.pages.debts().owed_since(&header).is_some();
            assert!(is_owed || self.model.owed_since(&header).is_none(), "{place} isn't owed");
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
            let is_right = paging.iter().any(|(&own, causes)| self.speaks_for(alert, own, causes));
            assert!(
                is_right,
                "{place}: {alert} fires, but only {:?} stand",
                Vec::from_iter(paging.values())
            );
            for prefix in named(alert) {
                // A dead end of a link's address raises no alert, but an audit lists it.
                let is_a_links = |it: &Header| {
                    LINK_SUBNETS.iter().any(|own| own.parse().ok() == Some(dst_of(it)))
                };
                let links = self.since_ms.keys().filter(|it| is_a_links(&it.0));
                let mut own = paging.keys().chain(links).filter(|it| it.1 == kind_of(alert));
                let stands = own.any(|it| prefix.covers(dst_of(&it.0)));
                assert!(stands, "{place}: {prefix} is mended, but named by {alert}");
            }
        }
        if is_all_old {
            for (&(header, kind), causes) in &paging {
                let is_told = alerts.iter().any(|it| self.speaks_for(it, (header, kind), causes));
                assert!(
                    is_told,
                    "{place}: no alert is about {}, which has {causes:?}",
                    dst_of(&header)
                );
                let is_named = alerts.iter().filter(|it| kind_of(it) == kind).any(|alert| {
                    named(alert).count() == MOST_SHOWN
                        || named(alert).any(|it| it.covers(dst_of(&header)))
                });
                assert!(is_named, "{place}: no alert names {}: {causes:?}", dst_of(&header));
            }
            self.told = paging.keys().copied().collect();
        }
        self.told.len()
    }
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
    let (leader, model) = (Leader::new(Limits::default()), Model::new(&world));
    let (since_ms, told, steps, spoken, followed, history, place) = Default::default();
    let mut run = Run {
        world,
        leader,
        model,
        now_ms: 1_000_000,
        since_ms,
        told,
        steps,
        spoken,
        followed,
        named_as_lost: BTreeSet::new(),
        history,
        place,
    };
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

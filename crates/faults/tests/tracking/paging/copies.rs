//! A restored log inherits reasons to page from the copies of its lost ones, and never reasons for silence.

use std::collections::BTreeSet;

use hopcheck_model::{Change, Edit, Expect, Kind, Match, VrfId};
use rand::prelude::*;
use serde_json::{Value, json};

use super::cases::Scene;
use super::restores::{NEW, deliver};
use super::resyncs::tables_of;
use super::world::{change, port, route, unroute};

const SWITCHES: [&str; 4] = ["tor1", "tor2", "spine1", "spine2"];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    /// spine1 gets a null route, with or without an `expect`.
    Drain,
    Break,
    Mend,
    Deliver,
    /// All switches withdraw the prefix, tor2 first and with or without an `expect`.
    Retire,
    Lose,
    Waive,
}
use Event::*;

fn apply(scene: &mut Scene, event: Event, dst: &str) {
    let null = vec![route(dst, "discard".into())];
    match event {
        Drain => _ = scene.world.submit_with_expect("spine1", null, json!({"dst": dst})),
        Break => _ = scene.world.submit("spine1", null),
        Mend => scene.lead("spine1", dst, &["t2"]),
        Deliver => deliver(scene, dst),
        Retire | Lose => {
            for switch in ["tor2", "spine1", "tor1"] {
                match event {
                    Lose => scene.world.submit(switch, vec![unroute(dst)]),
                    _ => scene.world.submit_with_expect(
                        switch,
                        vec![unroute(dst)],
                        json!({"dst": dst}),
                    ),
                };
            }
        }
        Waive => {
            scene.waive(dst);
            scene.settle();
            scene.world.waivers.clear();
        }
    }
}

/// Returns how many alerts fire afterwards.
fn play(scene: &mut Scene, events: &[Event]) -> usize {
    for &event in events {
        apply(scene, event, NEW);
        scene.settle();
    }
    scene.settle();
    faults(scene).len()
}

fn after(events: &[Event]) -> Scene {
    let mut scene = Scene::new(Default::default());
    play(&mut scene, &[&[Deliver], events].concat());
    scene
}

fn faults(scene: &Scene) -> Vec<&Value> {
    let all = scene.leader.paged.values();
    all.filter(|it| it["labels"]["alertname"] == "HopcheckFault").collect()
}

fn named(scene: &Scene) -> BTreeSet<String> {
    let all = faults(scene).into_iter().filter_map(|it| it["annotations"]["destinations"].as_str());
    all.flat_map(|it| it.split(", ")).map(String::from).collect()
}

/// The backup takes the place of a log, of which it has no copy yet.
fn begin(mut backup: Scene, lost: &Scene) -> Scene {
    backup.now_ms = backup.now_ms.max(lost.now_ms) + 1000;
    backup.leader.begin_generation(backup.world.ledger().head().position, &SWITCHES, backup.now_ms);
    backup.leader.paged = lost.leader.paged.clone();
    backup
}

fn restore(backup: Scene, lost: &Scene) -> Scene {
    let mut scene = begin(backup, lost);
    scene.leader.take_copy(lost.leader.copy(), scene.now_ms);
    scene.settle();
    scene
}

/// The switch sends the tables that it has in the `real` network.
fn resync(scene: &mut Scene, switch: &str, real: &Scene) {
    let mut own = change(scene.world.oracle.network(), switch, Vec::new());
    own.ops = tables_of(real, own.switch);
    scene.world.record(Change { resync: true, ..own }.into());
    scene.leader.blind.retain(|it| it.switch != switch);
}

/// Returns how many alerts fire once the other switches have resynced too.
fn finish(scene: &mut Scene, real: &Scene) -> usize {
    for spot in scene.leader.blind.clone() {
        resync(scene, &spot.switch, real);
    }
    scene.leader.fail_over();
    scene.settle();
    play(scene, &[])
}

/// The network is as the backup has it.
fn firing_after(backup: &[Event], copy: &Scene) -> usize {
    let real = after(backup);
    let mut scene = begin(after(backup), &real);
    scene.now_ms = scene.now_ms.max(copy.now_ms);
    scene.leader.take_copy(copy.leader.copy(), scene.now_ms);
    finish(&mut scene, &real)
}

#[test]
fn a_copy_from_before_the_backup_silences_nothing() {
    assert_eq!(firing_after(&[Drain, Mend, Break], &after(&[Drain])), 1);
}

#[test]
fn a_copy_from_before_the_backup_brings_back_no_retired_prefix() {
    assert_eq!(firing_after(&[Lose, Waive], &after(&[Lose])), 0);
}

#[test]
fn a_copy_from_before_the_backup_ends_no_later_expect() {
    assert_eq!(firing_after(&[Break, Mend, Drain], &after(&[Break])), 0);
}

#[test]
fn an_expect_of_the_backup_holds_only_if_the_lost_log_had_kept_it() {
    for (later, firing) in [(&[][..], 0), (&[Mend, Break], 1)] {
        let lost = after(&[&[Drain], later].concat());
        assert_eq!(finish(&mut restore(after(&[Drain]), &lost), &lost), firing);
        let mut scene = begin(after(&[Drain]), &lost);
        scene.leader.take_listing(lost.leader.listing(0), scene.now_ms);
        scene.settle();
        scene.settle();
        assert_eq!(finish(&mut scene, &lost), firing, "by an Alertmanager");
    }
    let lost = after(&[Drain, Mend]);
    let real = after(&[Drain, Mend, Break]);
    assert_eq!(finish(&mut restore(after(&[Drain]), &lost), &real), 1, "it broke unseen");
}

#[test]
fn an_expect_that_was_lost_pages_until_it_is_waived() {
    let lost = after(&[Drain]);
    let scene = &mut restore(after(&[]), &lost);
    assert_eq!(finish(scene, &lost), 1);
    scene.waive(NEW);
    assert_eq!(scene.settle(), 0);
}

/// tor2 shuts its hosts' port with an `expect`, and all switches withdraw the prefix.
fn behind_a_shut() -> Scene {
    let mut scene = after(&[]);
    scene.world.submit_with_expect("tor2", port("h", false), json!({}));
    assert_eq!(play(&mut scene, &[Lose]), 0);
    scene
}

#[test]
fn a_new_prefix_behind_a_shut_whose_expect_was_lost_pages() {
    let (lost, backup) = (behind_a_shut(), Scene::new(Default::default()));
    // The port came up while the log was down, so no step opens it.
    let scene = &mut restore(Scene::new(Default::default()), &lost);
    finish(scene, &backup);
    assert_eq!(named(scene), [NEW.into()].into());
    assert_eq!(play(scene, &[Deliver]), 0);
}

#[test]
fn one_behind_a_shut_that_the_backup_expects_waits_for_its_port() {
    let mut lost = behind_a_shut();
    lost.lead("spine2", NEW, &["t2"]);
    lost.world.submit("spine2", vec![unroute(NEW)]);
    lost.settle();
    let scene = &mut restore(behind_a_shut(), &lost);
    assert_eq!(finish(scene, &lost), 0);
    scene.world.submit("tor2", port("h", true));
    assert_eq!(play(scene, &[]), 1);
}

#[test]
fn an_alertmanager_alone_keeps_the_page_for_new_prefixes_that_were_lost_behind_a_deny() {
    let all = Vec::from_iter((0..40).map(|it| format!("10.9.{}.0/24", 2 * it)));
    let mut lost = Scene::new(Default::default());
    all.iter().for_each(|it| deliver(&mut lost, it));
    lost.settle();
    let deny = json!({
        "op": "set_filter", "id": "f", "priority": 9, "match": {"dst": "10.9.0.0/16"}, "action": "deny",
    });
    lost.world.submit("tor2", vec![deny]);
    assert_eq!(play(&mut lost, &[]), 0);
    for switch in ["tor1", "spine1", "tor2"] {
        lost.world.submit(switch, all.iter().map(|it| unroute(it)).collect());
    }
    assert_ne!(play(&mut lost, &[]), 0);

    let scene = &mut begin(Scene::new(Default::default()), &lost);
    scene.leader.take_listing(lost.leader.listing(0), scene.now_ms);
    play(scene, &[]);
    assert_ne!(finish(scene, &lost), 0);
    all[..39].iter().for_each(|it| deliver(scene, it));
    play(scene, &[]);
    assert_eq!(named(scene), [all[39].clone()].into());
    // A deny is no outage.
    deliver(scene, &all[39]);
    assert_eq!(play(scene, &[]), 0);
}

#[test]
fn no_copy_ends_an_expect_that_is_newer_than_the_restore() {
    let lost = after(&[Drain, Mend, Break]);
    let scene = &mut begin(after(&[Drain]), &lost);
    finish(scene, &lost);
    play(scene, &[Mend, Drain]);
    scene.leader.take_copy(lost.leader.copy(), scene.now_ms);
    assert_eq!(finish(scene, &lost), 0);
}

#[test]
fn an_older_backup_that_was_restored_first_silences_nothing() {
    for (monday, tuesday) in [(&[][..], &[Lose][..]), (&[Drain], &[Drain, Mend, Break])] {
        let mut mistaken = restore(Scene { now_ms: 9_000_000, ..after(monday) }, &after(monday));
        finish(&mut mistaken, &after(monday));
        assert_eq!(firing_after(tuesday, &mistaken), 1);
    }
}

#[test]
fn what_a_log_from_an_older_backup_saw_lost_is_still_owed() {
    let mut mistaken = restore(after(&[Lose, Waive]), &after(&[]));
    finish(&mut mistaken, &after(&[]));
    assert_eq!(play(&mut mistaken, &[Lose]), 1);
    let scene = &mut restore(after(&[Lose, Waive, Lose]), &mistaken);
    assert_eq!(finish(scene, &mistaken), 1);
}

#[test]
fn a_second_restore_before_the_resyncs_keeps_what_the_first_had_learnt() {
    let lost = after(&[Drain, Mend, Break]);
    let first = restore(after(&[Drain]), &lost);
    assert_eq!(finish(&mut restore(after(&[Drain]), &first), &lost), 1);
}

#[test]
fn a_route_of_the_backup_into_a_dead_end_pages_only_once_it_is_confirmed() {
    for is_real in [false, true] {
        let mut real = after(&[]);
        real.lead("spine2", NEW, &["t2"]);
        real.world.submit("spine1", vec![unroute(NEW)]);
        real.lead("tor1", NEW, &[if is_real { "up1" } else { "up2" }]);
        let scene = &mut restore(after(&[]), &after(&[]));
        for switch in ["tor2", "spine1", "spine2"] {
            resync(scene, switch, &real);
            assert_eq!(play(scene, &[]), 0, "after {switch}");
        }
        assert_eq!(scene.leader.paged("suspected").len(), 1);
        assert_eq!(finish(scene, &real), usize::from(is_real));
    }
}

#[test]
fn a_fault_of_the_backup_waits_for_the_resyncs_although_alerts_were_off_then() {
    for is_real in [false, true] {
        let (mut backup, real) = (after(&[]), after(&[Break][..is_real.into()]));
        backup.leader.is_off = true;
        play(&mut backup, &[Break]);
        let scene = &mut begin(backup, &after(&[]));
        scene.leader.is_off = false;
        assert_eq!(play(scene, &[]), 0);
        assert_eq!(finish(scene, &real), usize::from(is_real));
    }
}

#[test]
fn blind_switches_are_listed_only_until_the_resyncs_and_again_for_a_switch_that_is_added_back() {
    let scene = &mut restore(after(&[]), &after(&[]));
    assert!(scene.leader.pages.needs_blind_spots());
    let late = scene.leader.blind.iter().find(|it| it.switch == "spine1").cloned();
    assert_eq!(finish(scene, &after(&[])), 0);
    for (event, firing) in [(Break, 1), (Mend, 0)] {
        apply(scene, event, NEW);
        for _ in 0..4 {
            scene.round();
            assert!(!scene.leader.pages.needs_blind_spots());
        }
        assert_eq!(faults(scene).len(), firing);
    }
    scene.leader.blind.extend(late);
    assert_eq!(play(scene, &[Break]), 0);
    assert_eq!(finish(scene, &after(&[Break])), 1);
}

#[test]
fn a_resync_that_mends_one_fault_of_the_backups_tables_pages_no_other() {
    let real = after(&[]);
    let mut order = SWITCHES;
    for seed in 0..12 {
        order.shuffle(&mut StdRng::seed_from_u64(seed));
        let scene = &mut restore(Scene::new(Default::default()), &real);
        for switch in order {
            resync(scene, switch, &real);
            // It may be looked at before the next sweep.
            for is_overtaxed in [true, true, false, false, false] {
                scene.leader.is_overtaxed = is_overtaxed;
                scene.round();
                assert_eq!(named(scene), BTreeSet::new(), "after {switch} of {order:?}");
            }
        }
    }
}

#[test]
fn one_known_way_into_a_fault_is_enough_for_its_page() {
    let dst = "10.9.9.0/24";
    let history = || {
        let mut scene = after(&[]);
        scene.lead("spine2", dst, &["t2"]);
        scene.world.submit("spine2", vec![route(dst, "deliver".into())]);
        scene.world.submit("spine1", vec![route(dst, "deliver".into())]);
        ["tor1", "tor2"].into_iter().for_each(|it| scene.lead(it, dst, &["up1"]));
        scene.settle();
        scene
    };
    let mut real = history();
    real.world.submit("spine1", vec![route(dst, "discard".into())]);
    for entry in ["tor1", "tor2"] {
        let scene = &mut restore(history(), &history());
        resync(scene, "spine1", &real);
        assert_eq!(play(scene, &[]), 0);
        resync(scene, entry, &real);
        assert_eq!(play(scene, &[]), 1, "from {entry}");
    }
}

#[test]
fn a_port_whose_link_a_restore_may_have_lost_warns_for_an_hour_and_then_pages() {
    let mut real = after(&[]);
    real.lead("tor1", NEW, &["up1", "newer"]);
    for has_paged in [false, true] {
        real.leader.is_off = !has_paged;
        real.settle();
        let scene = &mut restore(after(&[]), &real);
        for _ in 0..2 {
            assert_eq!(finish(scene, &real), usize::from(has_paged));
            assert!(scene.leader.is_unchecked);
        }
        let labels = Vec::from_iter(scene.leader.paged.keys().cloned());
        scene.now_ms += 3_600_000;
        assert_eq!((play(scene, &[]), scene.leader.is_unchecked), (1, false));
        assert!(!has_paged || scene.leader.paged.keys().eq(&labels));
    }
    let scene = &mut restore(after(&[]), &after(&[]));
    finish(scene, &after(&[]));
    scene.lead("tor1", NEW, &["up1", "typo"]);
    assert_eq!(play(scene, &[]), 1, "a change since the restore pages as ever");
}

#[test]
fn a_loss_in_a_vrf_that_the_backup_lacks_pages_throughout() {
    let add_vrf = |it: &mut Scene| {
        it.world.edit(vec![Edit::AddVrf { id: VrfId(1), name: "newer".into() }], Vec::new());
    };
    let in_vrf = |mut op: Value| {
        op["vrf"] = "newer".into();
        vec![op]
    };
    let mut lost = after(&[]);
    add_vrf(&mut lost);
    lost.world.submit("tor2", in_vrf(route(NEW, json!({"ports": ["h"]}))));
    lost.world.submit("tor2", in_vrf(unroute(NEW)));
    assert_eq!(lost.settle(), 1);
    for is_waived in [false, true] {
        let scene = &mut restore(after(&[]), &lost);
        assert_eq!(finish(scene, &lost), 1);
        if is_waived {
            let matching = Match { dst: Some(NEW.parse().unwrap()), ..Match::ANY };
            scene
                .world
                .waive(Expect { kind: Kind::BlackHole, matching, intent: None }, scene.now_ms);
            assert_eq!(scene.settle(), 0);
            scene.world.waivers.clear();
        }
        add_vrf(scene);
        for _ in 0..8 {
            scene.round();
            assert!(scene.leader.paged.keys().eq(lost.leader.paged.keys().filter(|_| !is_waived)));
        }
    }
}

#[test]
fn a_prefix_that_is_retired_stays_so_however_late_a_copy_turns_up() {
    let others =
        Vec::from_iter((0..1100).map(|it| format!("10.{}.{}.0/24", 20 + it / 128, it % 128 * 2)));
    for by_a_copy in [true, false] {
        let lost = after(&[Lose]);
        let scene = &mut begin(after(&[]), &after(&[]));
        finish(scene, &after(&[]));
        scene.world.submit("tor2", others.iter().map(|it| route(it, "deliver".into())).collect());
        for dst in &others {
            scene.world.submit_with_expect("tor2", vec![unroute(dst)], json!({"dst": dst}));
        }
        assert_eq!(play(scene, &[Retire]), 0);
        scene.now_ms += 30 * 86_400_000;
        scene.world.submit("tor2", Vec::new());
        finish(scene, &lost);
        match by_a_copy {
            true => scene.leader.take_copy(lost.leader.copy(), scene.now_ms),
            false => scene.leader.take_listing(lost.leader.listing(0), scene.now_ms),
        }
        for _ in 0..8 {
            scene.round();
            assert_eq!(named(scene), BTreeSet::new());
        }
    }
}

/// Each prefix has a history of its own. The judge knows only those histories.
fn restore_at_random(seed: u64) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let prefixes = ["10.9.0.0/24", "10.9.2.0/24", "10.9.4.0/24", "10.9.6.0/24"];
    let mut states = [Retire; 4];
    let mut next = |rng: &mut StdRng| {
        let index = rng.random_range(0..prefixes.len());
        let choices = match states[index] {
            Deliver => &[Break, Drain, Lose, Lose, Retire][..],
            _ => &[Deliver],
        };
        states[index] = choices[rng.random_range(0..choices.len())];
        (index, states[index])
    };
    let events = Vec::from_iter((0..14).map(|_| next(rng)));
    let replay = |count: usize| {
        let mut scene = Scene::new(Default::default());
        for &(index, event) in &events[..count] {
            apply(&mut scene, event, prefixes[index]);
            scene.settle();
        }
        scene.settle();
        scene
    };
    let (kept, lost) = (rng.random_range(0..events.len()), replay(events.len()));
    let older = replay(rng.random_range(0..events.len()));
    let last = |index: usize| events.iter().rposition(|it| it.0 == index);
    // What only the lost log retired may page, if anything that survives shows it as delivered or lost.
    let judge = |index: usize| match last(index).map(|at| (events[at].1, at < kept)) {
        None | Some((Deliver, _) | (Drain | Retire, true)) => Some(false),
        Some((Retire, false)) => None,
        // The backup may expect the very same.
        Some((Drain, false))
            if events[..kept].iter().rfind(|it| it.0 == index) == Some(&(index, Drain)) =>
        {
            None
        }
        Some(_) => Some(true),
    };

    let mut outcomes = BTreeSet::new();
    for _ in 0..3 {
        let scene = &mut begin(replay(kept), &lost);
        let mut turns = [&SWITCHES[..], &["copy", "copy", "older", "listing", "failover"]].concat();
        turns.shuffle(rng);
        println!("seed {seed}: {:?}, then {:?}, then {turns:?}", &events[..kept], &events[kept..]);
        let mut is_heard = false;
        for turn in turns {
            match turn {
                "copy" => scene.leader.take_copy(lost.leader.copy(), scene.now_ms),
                "older" => scene.leader.take_copy(older.leader.copy(), scene.now_ms),
                "listing" => scene.leader.take_listing(lost.leader.listing(0), scene.now_ms),
                "failover" => scene.leader.fail_over(),
                switch => resync(scene, switch, &lost),
            }
            is_heard |= turn == "copy" || turn == "listing";
            for _ in 0..rng.random_range(1..5) {
                scene.round();
                let named = named(scene);
                for (index, dst) in prefixes.into_iter().enumerate() {
                    let may_page = judge(index) != Some(false) || self::named(&older).contains(dst);
                    assert!(may_page || !named.contains(dst), "seed {seed}: {dst} pages");
                    let is_real = judge(index) == Some(true) && self::named(&lost).contains(dst);
                    assert!(
                        !(is_real && is_heard) || named.contains(dst),
                        "seed {seed}: {dst} is silent"
                    );
                }
            }
        }
        finish(scene, &lost);
        let named = named(scene);
        for (index, dst) in prefixes.into_iter().enumerate() {
            assert!(
                judge(index).is_none_or(|it| it == named.contains(dst)),
                "seed {seed}: {dst} in {named:?}"
            );
        }
        outcomes.insert(named);
        prefixes.into_iter().for_each(|it| deliver(scene, it));
        scene.settle();
        assert_eq!(scene.settle(), 0, "seed {seed}: an alert is stranded");
    }
    assert_eq!(outcomes.len(), 1, "seed {seed}: {outcomes:?}");
}

#[test]
fn copies_and_resyncs_in_any_order_give_the_same_alerts() {
    let seeds = std::env::var("SEEDS").ok().and_then(|it| it.parse().ok());
    (0..seeds.unwrap_or(25)).for_each(restore_at_random);
}

//! A copy of the pages counts only for what its log did after it parted from this one, and never over
//! what this log has learnt since.

use hopcheck_cluster::message::{Ancestry, Restore};
use hopcheck_faults::{Loss, Pages, stored};
use hopcheck_model::{Change, Edit, VrfId};
use serde_json::json;

use super::cases::Scene;
use super::restores::{NEW, deliver};
use super::resyncs::{resync, tables_of};
use super::world::{change, route, unroute};

#[derive(Clone, Copy)]
enum Event {
    /// spine1 gets a null route, with or without an `expect`.
    Drain,
    Break,
    Mend,
    /// All switches withdraw the prefix.
    Lose,
    Waive,
}
use Event::*;

/// Returns how many alerts fire afterwards.
fn play(scene: &mut Scene, events: &[Event]) -> usize {
    for event in events {
        let null = vec![route(NEW, "discard".into())];
        match event {
            Drain => _ = scene.world.submit_with_expect("spine1", null, json!({"dst": NEW})),
            Break => _ = scene.world.submit("spine1", null),
            Mend => scene.lead("spine1", NEW, &["t2"]),
            Lose => {
                _ = ["tor2", "spine1", "tor1"].map(|it| scene.world.submit(it, vec![unroute(NEW)]))
            }
            Waive => {
                scene.waive(NEW);
                scene.settle();
                scene.world.waivers.clear();
            }
        }
        scene.settle();
    }
    scene.settle()
}

fn after(events: &[Event]) -> Scene {
    let mut scene = Scene::new(Default::default());
    scene.leader.pages.handle_log(Ancestry::default());
    deliver(&mut scene, NEW);
    scene.settle();
    play(&mut scene, events);
    scene
}

fn copy_of(scene: &Scene) -> Pages {
    stored::decode(&scene.leader.pages.encode()).unwrap()
}

/// A backup of the first log takes the place of `lost`, whose copy it is handed.
fn restore(mut backup: Scene, lost: &Scene) -> Scene {
    backup.now_ms = backup.now_ms.max(lost.now_ms) + 1000;
    let (unix_s, kept_through) = (backup.now_ms / 1000, backup.world.ledger().head().position);
    let restore = Restore { unix_s, kept_through, lost_through: None };
    (backup.leader.restore, backup.leader.awaits_a_resync) = (Some(restore), true);
    backup.leader.pages.handle_log(Ancestry { founded_us: 0, restores: vec![restore] });
    backup.leader.pages.handle_lost(copy_of(lost));
    backup.settle();
    resync(&mut backup, true);
    backup.settle();
    backup
}

/// Returns how many alerts fire after the last resync.
fn finish(scene: &mut Scene) -> usize {
    scene.leader.fail_over();
    scene.leader.awaits_a_resync = false;
    scene.settle();
    scene.settle()
}

#[test]
fn a_copy_from_before_the_backup_silences_nothing() {
    assert_eq!(finish(&mut restore(after(&[Drain, Mend, Break]), &after(&[Drain]))), 1);
}

#[test]
fn a_copy_from_before_the_backup_brings_back_no_retired_prefix() {
    assert_eq!(finish(&mut restore(after(&[Lose, Waive]), &after(&[Lose]))), 0);
}

#[test]
fn the_last_resync_revives_no_expect_that_has_ended() {
    for backup in [&[][..], &[Drain]] {
        let scene = &mut restore(after(backup), &after(&[Drain, Mend, Drain]));
        assert_eq!(play(scene, &[Mend, Break]), 1);
        assert_eq!(finish(scene), 1);
    }
}

#[test]
fn the_last_resync_ends_no_expect_that_is_newer_than_the_restore() {
    let scene = &mut restore(after(&[Drain]), &after(&[Drain, Mend]));
    assert_eq!(play(scene, &[Mend, Drain]), 0);
    assert_eq!(finish(scene), 0);
}

#[test]
fn an_older_backup_that_was_restored_first_silences_nothing() {
    for (monday, tuesday) in [(&[][..], &[Lose][..]), (&[Drain], &[Drain, Mend, Break])] {
        let mut mistaken = restore(Scene { now_ms: 9_000_000, ..after(monday) }, &after(monday));
        finish(&mut mistaken);
        assert_eq!(finish(&mut restore(after(tuesday), &mistaken)), 1);
    }
}

#[test]
fn what_a_log_from_an_older_backup_saw_lost_is_still_owed() {
    let mut mistaken = restore(after(&[Lose, Waive]), &after(&[]));
    deliver(&mut mistaken, NEW);
    finish(&mut mistaken);
    assert_eq!(play(&mut mistaken, &[Lose]), 1);
    assert_eq!(finish(&mut restore(after(&[Lose, Waive, Lose]), &mistaken)), 1);
}

#[test]
fn a_second_restore_before_the_resyncs_keeps_what_the_first_had_learnt() {
    for (last, firing) in [(Break, 1), (Drain, 0)] {
        let first = restore(after(&[Drain]), &after(&[Drain, Mend, last]));
        assert_eq!(finish(&mut restore(after(&[Drain]), &first)), firing);
    }
}

#[test]
fn a_loss_in_a_vrf_that_the_backup_lacks_pages_once_that_is_added_again() {
    let scene = &mut restore(after(&[]), &after(&[]));
    let prefixes = [("newer".into(), vec![NEW.parse().unwrap()])].into();
    let loss = Loss { switch: Some("tor2".into()), prefixes, is_cut_short: false };
    scene.leader.pages.handle_lost_alert(loss, scene.now_ms);
    scene.settle();
    assert_eq!(finish(scene), 0);
    scene.world.edit(vec![Edit::AddVrf { id: VrfId(1), name: "newer".into() }], Vec::new());
    assert_eq!(finish(scene), 1);
}

#[test]
fn what_was_expected_since_the_backup_does_not_page_when_a_resync_shows_it() {
    for is_last in [false, true] {
        let scene = &mut restore(after(&[]), &after(&[Drain]));
        let mut shown =
            change(scene.world.oracle.network(), "spine1", vec![route(NEW, "discard".into())]);
        shown.ops = [tables_of(scene, shown.switch), shown.ops].concat();
        scene.world.record(Change { resync: true, ..shown }.into());
        scene.leader.awaits_a_resync = !is_last;
        for _ in 0..6 {
            scene.round();
            assert!(scene.leader.paged.is_empty(), "it was expected");
        }
        assert!(
            scene
                .leader
                .pages
                .paging(&scene.world.ledger().head())
                .ids(&Default::default())
                .next()
                .is_none()
        );
        assert_eq!(finish(scene), 0);
        assert_eq!(play(scene, &[Mend, Break]), 1);
    }
}

/// The switch sends its tables, with this action for the prefix.
fn resync_to(scene: &mut Scene, switch: &str, action: serde_json::Value) {
    let mut shown = change(scene.world.oracle.network(), switch, vec![route(NEW, action)]);
    shown.ops = [tables_of(scene, shown.switch), shown.ops].concat();
    scene.world.record(Change { resync: true, ..shown }.into());
}

#[test]
fn a_mistaken_restore_hands_on_what_was_expected_since_the_right_backup() {
    for (tuesday, wednesday, firing) in [
        (&[Break, Mend][..], &[Drain][..], 0),
        (&[Break], &[Mend, Drain], 0),
        (&[Drain], &[], 0),
        (&[Drain], &[Mend, Break], 1),
    ] {
        let mut mistaken = restore(after(&[]), &after(&[tuesday, wednesday].concat()));
        resync_to(&mut mistaken, "spine1", "discard".into());
        assert_eq!(finish(&mut mistaken), firing);
        let scene = &mut restore(after(tuesday), &mistaken);
        resync_to(scene, "spine1", "discard".into());
        assert_eq!(finish(scene), firing, "after {} and {} events", tuesday.len(), wednesday.len());
    }
}

#[test]
fn so_does_a_restore_whose_tables_have_yet_to_show_it() {
    for backup in [&[][..], &[Break, Mend]] {
        let first = restore(after(&[]), &after(&[Break, Mend, Drain]));
        let scene = &mut restore(after(backup), &first);
        resync_to(scene, "spine1", "discard".into());
        assert_eq!(finish(scene), 0);
    }
}

#[test]
fn an_outage_from_before_a_resync_does_not_go_on_as_the_expected_fault_that_it_shows() {
    for (is_of_the_backup, is_last) in [(false, true), (false, false), (true, true), (true, false)]
    {
        let (mut backup, mut lost) = (after(&[]), after(&[]));
        if is_of_the_backup {
            for each in [&mut backup, &mut lost] {
                each.lead("spine1", NEW, &[]);
                each.settle();
            }
        }
        assert_eq!(play(&mut lost, &[Mend, Drain]), 0);
        if !is_of_the_backup {
            backup = Scene::new(Default::default());
            backup.leader.pages.handle_log(Ancestry::default());
            backup.settle();
        }
        let scene = &mut restore(backup, &lost);
        if !is_of_the_backup {
            scene.lead("tor2", NEW, &["h"]);
            resync_to(scene, "tor1", json!({"ports": ["up1"]}));
        }
        assert_ne!(scene.settle(), 0);
        resync_to(scene, "spine1", "discard".into());
        scene.leader.awaits_a_resync = !is_last;
        for _ in 0..6 {
            scene.round();
            let told = scene.leader.paged("summary");
            assert!(!told.iter().any(|it| it.contains("discards")), "{is_of_the_backup}: {told:?}");
        }
        assert_eq!(finish(scene), 0);
        assert_eq!(play(scene, &[Mend, Break]), 1);
    }
}

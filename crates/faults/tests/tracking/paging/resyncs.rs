//! What is retired after a restore stays so, whenever the switches resync and the lost log's debts come.

use hopcheck_model::{Change, Op, Scope, Seq, SwitchId};
use serde_json::json;

use super::cases::Scene;
use super::leader::Leader;
use super::restores::{NEW, deliver};
use super::world::unroute;

type Restoring = fn(&mut Leader, Leader, u64);

#[derive(Clone, Copy, Debug)]
enum Event {
    /// The new leader hears what the lost log owed.
    Inherit,
    /// tor2 sends its tables, with or without the prefix.
    ResyncWith,
    ResyncWithout,
    /// spine1 withdraws it, and expects just that.
    Retire,
    Waive,
    Deliver,
    /// tor2 withdraws it with an `expect`, and the others follow.
    GiveUp,
    Lose,
    /// spine1 routes it again.
    PutBack,
    /// spine1 withdraws it, and expects any black hole. That doesn't speak for tor2.
    Drain,
}
use Event::*;

pub fn tables_of(scene: &Scene, own: SwitchId) -> Vec<Op> {
    let (ledger, mut ops) = (scene.world.ledger(), vec![Op::Clear]);
    for rules in ledger.tables(&Scope::everything(), ledger.head().position).unwrap() {
        rules.unwrap().for_each(|switch, op| ops.extend((switch == own).then(|| op.clone())));
    }
    ops
}

pub fn resync(scene: &mut Scene, keeps_it: bool) {
    let tor2 = scene.world.oracle.network().switch_id("tor2").unwrap();
    let mut ops = tables_of(scene, tor2);
    ops.retain(|op| keeps_it || op.route().is_none_or(|(_, dst)| dst.to_string() != NEW));
    scene.world.record(Change { resync: true, ..Change::new(tor2, Seq(0), ops) }.into());
}

fn withdraw_upstream(scene: &mut Scene) {
    for switch in ["tor1", "spine1"] {
        scene.world.submit(switch, vec![unroute(NEW)]);
    }
}

/// The backup delivers a prefix, which the lost log saw tor2 lose. Returns whether anything pages after
/// the events, once all switches have resynced.
fn pages_after(events: &[Event], restore: Restoring, sweeps_between: bool) -> bool {
    let [mut lost, mut scene] = [(); 2].map(|()| Scene::new(Default::default()));
    for each in [&mut lost, &mut scene] {
        deliver(each, NEW);
        each.settle();
    }
    lost.world.submit("tor2", vec![unroute(NEW)]);
    assert_eq!(lost.settle(), 1);
    scene.now_ms = lost.now_ms;
    scene.leader.begin_generation(scene.world.ledger().head().position, &["spine2"], scene.now_ms);
    let mut lost = Some(lost.leader);
    for event in events {
        let mut withdraw =
            |switch, meant| _ = scene.world.submit_with_expect(switch, vec![unroute(NEW)], meant);
        match event {
            Inherit => restore(&mut scene.leader, lost.take().unwrap(), scene.now_ms),
            ResyncWith => resync(&mut scene, true),
            ResyncWithout => resync(&mut scene, false),
            Retire => withdraw("spine1", json!({"dst": NEW})),
            Drain => withdraw("spine1", json!({})),
            GiveUp => {
                withdraw("tor2", json!({}));
                withdraw_upstream(&mut scene);
            }
            Waive => {
                // Routes that lead to a dead end would page by themselves.
                withdraw_upstream(&mut scene);
                scene.settle();
                scene.waive(NEW);
                scene.settle();
                scene.world.waivers.clear();
            }
            Deliver => deliver(&mut scene, NEW),
            Lose => _ = scene.world.submit("tor2", vec![unroute(NEW)]),
            PutBack => scene.lead("spine1", NEW, &["t2"]),
        }
        if sweeps_between {
            scene.settle();
        }
    }
    scene.leader.fail_over();
    scene.leader.blind.clear();
    scene.settle();
    scene.settle() > 0
}

fn check(histories: &[&[Event]], must_page: bool) {
    let mut wrong = Vec::new();
    for events in histories {
        for (source, restore) in [
            ("disk", Leader::restore_after as Restoring),
            ("alert", Leader::restore_by_an_alertmanager),
        ] {
            let is_wrong = |&sweeps: &bool| pages_after(events, restore, sweeps) != must_page;
            let failed = [true, false].into_iter().filter(is_wrong);
            wrong.extend(failed.map(|sweeps| format!("{events:?} by {source}, sweeps: {sweeps}")));
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[test]
fn a_prefix_that_is_retired_before_the_last_resync_stays_retired() {
    let histories: [&[Event]; 7] = [
        &[Inherit, ResyncWithout, Retire],
        &[Inherit, Retire, ResyncWithout],
        &[ResyncWithout, Retire, Inherit],
        &[Retire, ResyncWithout, Inherit],
        &[Inherit, ResyncWith, GiveUp],
        &[Inherit, ResyncWithout, Deliver, GiveUp],
        &[Inherit, ResyncWithout, Waive],
    ];
    check(&histories, false);
}

#[test]
fn one_that_is_lost_again_or_was_never_retired_pages() {
    let histories: [&[Event]; 8] = [
        &[Inherit, ResyncWithout],
        &[Inherit, Drain, ResyncWithout],
        &[Inherit, Retire, ResyncWithout, PutBack],
        &[Inherit, Retire, PutBack, ResyncWithout],
        &[Inherit, ResyncWith, Retire, Lose],
        &[Inherit, ResyncWith, Retire, ResyncWithout],
        &[Inherit, ResyncWith, GiveUp, Deliver, Lose],
        &[Inherit, ResyncWithout, Waive, Deliver, Lose],
    ];
    check(&histories, true);
}

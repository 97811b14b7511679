//! Losing sight of a switch, or of the verdicts, neither opens nor ends a page.

use hopcheck_cluster::message::{BlindCause, BlindSpot};
use hopcheck_ledger::{Batch, Entry, Placed};
use hopcheck_model::{Change, Judgement, Position, Reason, Seq, Step};
use serde_json::{Value, json};

use super::cases::Scene;
use super::fabric::{Fabric, RACKS, via};
use super::world::{change, port, unroute};

fn unmodelled(more: Value) -> Value {
    let mut rule = json!({"op": "set_unmodelled", "id": "u", "match": {}, "why": "?"});
    rule.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    rule
}

fn modelled() -> Value {
    json!({"op": "delete_unmodelled", "id": "u"})
}

/// Logs spine1's route for the first rack, with this verdict or none.
fn place(scene: &mut Scene, way: &str, verdict: Option<Judgement>) {
    let position = scene.world.ledger().head().position.next();
    let own = change(scene.world.oracle.network(), "spine1", vec![via(RACKS[0], &[way])]);
    let step = Step::from(Change { seq: Seq(position.0), ..own }).into();
    let steps = vec![Placed { position, step, stamp: None }];
    scene.world.log(Entry::Batch(Batch { unix_us: position.0 * 2_000_000, steps }));
    if let Some(verdict) = verdict {
        scene
            .world
            .log(Entry::Verdicts { through: position, exceptions: vec![(position, verdict)] });
    }
}

#[test]
fn a_loop_whose_repair_is_logged_does_not_page_while_verdicts_wait() {
    let mut scene = Fabric::new().scene();
    scene.lead("spine1", RACKS[0], &["d2"]);
    place(&mut scene, "d1", None);
    (0..5).for_each(|_| scene.round());
    assert_eq!((scene.world.ledger().head().stored, scene.leader.paged.len()), (Position(1), 0));
}

#[test]
fn a_loop_whose_verdict_was_owed_pages_once_that_is_settled_with_no_sweep() {
    let verdict = Fabric::new().scene().world.submit("spine1", vec![via(RACKS[0], &["d2"])]);
    let mut scene = Fabric::new().scene();
    scene.settle();
    scene.leader.is_overtaxed = true;
    place(&mut scene, "d2", Some(Judgement::owed()));
    (0..3).for_each(|_| scene.round());
    assert_eq!(scene.leader.paged.len(), 0);
    let through = scene.world.ledger().head().stored;
    scene.world.log(Entry::Verdicts { through, exceptions: vec![(through, verdict)] });
    (0..3).for_each(|_| scene.round());
    assert_eq!(scene.leader.paged.len(), 1);
}

#[test]
fn a_suspected_loop_pages_once_the_switches_on_it_are_known_past_its_beginning() {
    let suspected =
        Fabric::new().scene().world.submit("spine1", vec![via(RACKS[0], &["d2"])]).violations;
    let mut scene = Fabric::new().scene();
    let since_us = scene.now_ms * 1000;
    let stale = |it: &str| BlindSpot {
        switch: it.into(),
        why: String::new(),
        cause: BlindCause::Stale,
        since_us,
        known_us: None,
        keeps_its_lag: false,
    };
    scene.leader.blind = vec![stale("leaf2"), stale("spine2")];
    place(
        &mut scene,
        "d2",
        Some(Judgement { suspected, doubt: Some(Reason::Stale), ..Judgement::default() }),
    );
    for _ in 0..2 {
        scene.settle();
        assert_eq!(scene.leader.paged("alertname"), ["HopcheckBlindSpot"].into());
        assert_eq!(scene.leader.paged("suspected"), ["packets go round leaf2, spine1"].into());
        scene.leader.fail_over();
    }
    scene.leader.blind[0].since_us = scene.now_ms * 1000;
    scene.settle();
    assert_eq!(scene.leader.paged("kind"), ["loop"].into());
}

#[test]
fn a_suspected_loop_does_not_page_while_the_report_that_withdraws_it_is_on_its_way() {
    for cause in [BlindCause::Stale, BlindCause::Held] {
        let suspected =
            Fabric::new().scene().world.submit("spine1", vec![via(RACKS[0], &["d2"])]).violations;
        let mut scene = Fabric::new().scene();
        let (switch, since_us) = ("leaf2".into(), scene.now_ms * 1000);
        scene.leader.blind =
            vec![BlindSpot { switch, cause: BlindCause::Stale, since_us, ..BlindSpot::default() }];
        let doubt = Some(Reason::Stale);
        place(&mut scene, "d2", Some(Judgement { suspected, doubt, ..Judgement::default() }));
        scene.settle();
        // The leader has placed it and the ledger lacks it, or it has overtaken another.
        let spot = &mut scene.leader.blind[0];
        (spot.cause, spot.since_us) = (cause, scene.now_ms * 1000);
        scene.leader.blind_at = Position(if cause == BlindCause::Stale { 2 } else { 1 });
        scene.settle();
        assert!(scene.leader.paged("kind").is_empty(), "{cause:?}");
        place(&mut scene, "d1", Some(Judgement::default()));
        scene.leader.blind.clear();
        assert_eq!(scene.settle(), 0);
    }
}

#[test]
fn what_an_unmodelled_rule_stands_for_is_no_outage_until_that_is_known() {
    let route = unmodelled(json!({"match": {"dst": RACKS[0]}, "stage": "route", "priority": 24}));
    for ops in [[json!({"op": "clear"}), unmodelled(json!({}))], [unroute(RACKS[0]), route]] {
        for switch in ["leaf1", "spine1"] {
            Fabric::new().play(|play| {
                play.change(switch, ops.clone());
                play.assert_silent();
                play.scene.leader.fail_over();
                play.assert_silent();
                play.change(switch, [modelled()]);
                play.assert_pages(RACKS[0]);
                play.mend();
            });
        }
    }
}

#[test]
fn a_port_that_only_counts_as_up_ends_no_page() {
    for is_up in [false, true] {
        Fabric::new().play(|play| {
            play.change("spine1", port("d1", false));
            let paged = play.pages_for(RACKS[0]);
            let doubt = unmodelled(json!({"stage": "out", "priority": 9, "ports": ["d1"]}));
            play.change("spine1", [port("d1", true), vec![doubt]].concat());
            assert_eq!(play.pages_for(RACKS[0]), paged);
            play.scene.leader.fail_over();
            assert_eq!(play.pages_for(RACKS[0]), paged);
            play.change("spine1", [port("d1", is_up), vec![modelled()]].concat());
            assert_eq!(play.pages_for(RACKS[0]), if is_up { Vec::new() } else { paged });
        });
    }
}

#[test]
fn a_null_route_in_place_of_a_summary_that_was_never_modelled_pages() {
    let (dst, route) = (super::fabric::AGGREGATE, super::world::route);
    let rule = unmodelled(json!({"match": {"dst": dst}, "stage": "route", "priority": 16}));
    Fabric::new().with("leaf1", route(dst, "deliver".into())).and("leaf1", rule).play(|play| {
        play.change("leaf1", [modelled(), route(dst, "discard".into())]);
        play.assert_pages(dst);
    });
}

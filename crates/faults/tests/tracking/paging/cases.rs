//! What random histories don't reach: limits, and steps that the ledger has dropped.

use std::cell::RefCell;
use std::time::Duration;

use hopcheck_faults::Limits;
use hopcheck_ledger::{Ledger, Settings};
use hopcheck_model::{Expect, Judgement, Kind, Match, Position, VrfId};
use serde_json::{Value, json};

use super::leader::{AFTER_MS, Leader};
use super::world::{World, null_filter, port, route, unroute};

/// Two of tor2's hosts.
pub const HOSTS: [&str; 2] = ["10.0.0.6", "10.0.0.7"];

pub struct Scene {
    pub world: World,
    pub leader: Leader,
    pub now_ms: u64,
}

impl Scene {
    pub fn new(settings: Settings) -> Self {
        Self {
            world: World::with(1, settings),
            leader: Leader::new(Limits::default()),
            now_ms: 1_000_000,
        }
    }

    pub fn forgetful() -> Self {
        let (time, rewind) = (Duration::ZERO, Duration::ZERO);
        Self::new(Settings { changes: 0, time, rewind, segment_bytes: 3000, ..Settings::default() })
    }

    /// With tables that count as small, and as large.
    pub fn of_both_sizes() -> [Self; 2] {
        [Limits::default(), Limits { whole: 0, ..Limits::default() }]
            .map(|it| Self { leader: Leader::new(it), ..Self::new(Settings::default()) })
    }

    /// Has the shards audited, and settles.
    pub fn audit(&mut self) -> usize {
        self.leader.track(&self.world.ledger(), &self.world.waivers, self.now_ms, true);
        self.settle()
    }

    /// One round of each part, after what is there now has come of age.
    pub fn round(&mut self) {
        let (ledger, waivers) = (self.world.ledger(), &self.world.waivers);
        self.now_ms += AFTER_MS;
        self.leader.track(&ledger, waivers, self.now_ms, false);
        self.leader.follow(&ledger, waivers, self.now_ms);
        self.leader.send(&ledger, waivers, self.now_ms);
        self.world.log(self.leader.pages.debts().hold());
    }

    /// Something happens between a sweep and the next round.
    pub fn round_with(&mut self, event: impl FnOnce(&mut Self)) {
        self.leader.sweep(&self.world.ledger(), &self.world.waivers, self.now_ms);
        event(self);
        self.round();
    }

    /// Lets time pass, and returns how many alerts fire.
    pub fn settle(&mut self) -> usize {
        for round in 0.. {
            self.round();
            if round > 3
                && self.leader.is_idle(&self.world.ledger(), &self.world.waivers, self.now_ms)
            {
                break;
            }
            assert!(round < 1000, "the rounds don't end");
        }
        self.leader.paged.len()
    }

    /// Records harmless steps until the ledger has dropped all before them. No time passes.
    pub fn age(&mut self) {
        let ledger = self.world.ledger();
        let last = ledger.head().position;
        while ledger.oldest() <= last {
            self.leader.follow(&ledger, &self.world.waivers, self.now_ms);
            // As on a full disk, there is room only for the steps that no sweep has read.
            self.world.log(Ledger::hold_for_sweeps(self.leader.pages.debts().swept()));
            for _ in 0..10 {
                self.world.submit("spine2", vec![route("192.0.2.0/24", "deny".into())]);
            }
            while ledger.usage().backlog > 0 {
                std::thread::sleep(Duration::from_millis(1));
            }
        }
    }

    pub fn waive(&mut self, dst: &str) {
        let matching = Match::route(VrfId(0), dst.parse().unwrap());
        self.world.waive(Expect { kind: Kind::BlackHole, matching, intent: None }, self.now_ms);
    }

    /// Returns the host that the verdict shows, and the other.
    pub fn lose_both(&mut self, switch: &str, action: Value) -> [&'static str; 2] {
        let Judgement { violations, .. } =
            self.world.submit(switch, HOSTS.map(|it| route(it, action.clone())).into());
        let shown = usize::from(violations[0].header.dst.to_string() == HOSTS[1]);
        [HOSTS[shown], HOSTS[1 - shown]]
    }

    pub fn lead(&mut self, switch: &str, dst: &str, ports: &[&str]) {
        self.world.submit(switch, vec![route(dst, json!({"ports": ports}))]);
    }
}

#[test]
fn a_second_outage_with_a_standing_root_cause_pages() {
    let mut scene = Scene::new(Settings::default());
    scene.lead("spine1", "10.0.0.5", &[]);
    assert_eq!(scene.settle(), 1);
    let [shown, other] = scene.lose_both("spine1", json!({"ports": []}));
    scene.lead("spine1", shown, &["t2"]);
    assert_eq!(scene.settle(), 2);
    scene.lead("spine1", other, &["t2"]);
    assert_eq!(scene.settle(), 1);
}

#[test]
fn a_change_that_has_aged_out_pages_until_all_that_it_lost_is_mended_or_waived() {
    for waives in [false, true] {
        let mut scene = Scene::forgetful();
        let hosts = scene.lose_both("tor2", "discard".into());
        assert_eq!(scene.settle(), 1);
        scene.age();
        scene.leader.fail_over();
        for (host, left) in hosts.into_iter().zip([1, 0]) {
            if waives {
                scene.waive(host)
            } else {
                scene.lead("tor2", host, &["h"])
            }
            assert_eq!(scene.settle(), left);
        }
    }
}

#[test]
fn a_waived_change_that_has_aged_out_pages_under_the_next_leader_when_its_waiver_ends() {
    let mut scene = Scene::forgetful();
    scene.waive("10.0.0.4/30");
    scene.lose_both("tor2", "discard".into());
    assert_eq!(scene.settle(), 0);
    scene.age();
    scene.leader.fail_over();
    assert_eq!(scene.settle(), 0);
    scene.world.waivers.clear();
    assert_eq!(scene.settle(), 1);
}

#[test]
fn a_prefix_that_is_lost_everywhere_behind_more_waived_faults_than_are_followed_pages_too() {
    let mut scene = Scene::new(Settings::default());
    scene.waive("10.0.0.0/8");
    let rack = [("tor2", "h"), ("tor1", "up1"), ("spine1", "t2")];
    rack.into_iter().for_each(|(switch, port)| scene.lead(switch, "10.1.0.0/16", &[port]));
    for number in 0..2050 {
        scene.lead("spine1", &format!("10.1.{}.{}", number / 256, number % 256), &[]);
    }
    scene.world.submit("tor2", vec![route(HOSTS[1], "discard".into())]);
    assert_eq!(scene.settle(), 0);
    scene.world.waivers.clear();
    scene.settle();
    assert!(scene.leader.paged("destinations").contains("10.0.0.7/32"));
}

#[test]
fn an_outage_that_no_verdict_reported_goes_on_firing_when_a_change_gives_it_another_cause() {
    let mut scene = Scene::new(Settings::default());
    scene.world.submit("tor1", vec![route("10.7.0.0/24", "discard".into())]);
    scene.lead("tor2", "10.7.0.0/24", &["h"]);
    assert_eq!(scene.settle(), 1);
    scene.lead("tor1", "10.7.0.0/24", &[]);
    let ledger = scene.world.ledger();
    for _ in 0..5 {
        scene.leader.track(&ledger, &[], scene.now_ms, false);
        scene.leader.follow(&ledger, &[], scene.now_ms);
        scene.leader.send(&ledger, &[], scene.now_ms);
        assert_eq!(scene.leader.paged.len(), 1);
    }
    assert_eq!(scene.settle(), 1);
    assert_eq!(scene.leader.paged("summary"), ["tor1 has no live port"].into());
}

#[test]
fn a_prefix_that_every_switch_withdraws_pages_once() {
    let mut scene = Scene::new(Settings::default());
    scene.lead("tor2", "10.7.0.0/24", &["h"]);
    scene.world.submit("tor1", vec![route("10.7.0.0/24", "deliver".into())]);
    for switch in ["tor1", "tor2"] {
        scene.world.submit(switch, vec![json!({"op": "delete_route", "dst": "10.7.0.0/24"})]);
    }
    assert_eq!(scene.settle(), 1);
}

#[test]
fn a_second_outage_that_a_safe_change_gives_a_firing_root_cause_pages_too() {
    for mut scene in Scene::of_both_sizes() {
        scene.lead("tor2", "10.7.0.0/24", &["h"]);
        assert_eq!(scene.audit(), 1);
        scene.lead("tor2", "10.8.0.0/24", &["h"]);
        assert_eq!(scene.audit(), 2);
        assert!(scene.leader.paged("destinations").contains("10.8.0.0/24"));
        scene.leader.crash();
        scene.waive("10.8.0.0/24");
        assert_eq!(scene.audit(), 1);
        scene.world.waivers.clear();
        assert_eq!(scene.audit(), 2);
        scene.world.submit_expecting("tor2", vec![unroute("10.8.0.0/24")], json!({}));
        assert_eq!(scene.audit(), 1);
    }
}

/// Has spine2 send the first host's packets back, each time with three fields counted up by one.
fn count_without_end(scene: &mut Scene) {
    const DIGITS: [&str; 3] = ["sport", "dport", "proto"];
    const LAST: usize = 69;
    let count = |(place, value): (usize, usize)| {
        let (mut matching, mut set) = (json!({"dst": HOSTS[0]}), json!({}));
        for lower in &DIGITS[..place] {
            (matching[lower], set[lower]) = (LAST.into(), 0.into());
        }
        (matching[DIGITS[place]], set[DIGITS[place]]) = (value.into(), (value + 1).into());
        json!({"op": "set_filter", "id": format!("{place}-{value}"), "priority": 1,
            "match": matching, "action": {"set": set, "ports": ["t1"]}})
    };
    let digits = (0..DIGITS.len()).flat_map(|place| (0..LAST).map(move |value| (place, value)));
    assert_eq!(scene.world.submit("spine2", digits.map(count).collect()), Judgement::too_complex());
}

#[test]
fn the_step_that_makes_an_audit_whole_is_not_firmly_blamed_for_an_earlier_repair() {
    let mut scene = Scene::new(Settings::default());
    scene.world.submit("spine1", vec![route("10.0.0.6/31", "discard".into())]);
    let ends = Vec::from_iter((1..=16).map(|it| json!({"dst": format!("10.0.0.{}", 128 + it)})));
    let nested = ["10.0.0.128/25", HOSTS[0]].map(|it| route(it, json!({"encap": ends})));
    scene.world.submit("spine2", nested.into());
    scene.world.submit("spine1", vec![unroute("10.0.0.6/31")]);
    scene.world.submit("spine2", ["10.0.0.128/25", HOSTS[0]].map(unroute).into());
    scene.leader.track(&scene.world.ledger(), &[], scene.now_ms, false);
    let all = scene.leader.tracker.register.cleared_faults();
    let own = all.into_iter().find(|it| it.fault.cause.starts_with("spine1 has a null route"));
    let cleared = own.unwrap().cleared.unwrap();
    assert!(cleared.position == Position(3) || cleared.unsure, "{cleared:?}");
}

#[test]
fn a_probe_that_becomes_too_complex_clears_no_fault() {
    let [_, mut scene] = Scene::of_both_sizes();
    scene.lead("spine1", HOSTS[0], &[]);
    assert_eq!(scene.settle(), 1);
    count_without_end(&mut scene);
    let ledger = scene.world.ledger();
    scene.leader.tracker.advance(&ledger, ledger.head().stored, scene.now_ms, &|| false).unwrap();
    assert_eq!(scene.leader.tracker.register.open_faults(&[]).len(), 1);
}

#[test]
fn a_route_out_of_an_undeclared_port_is_a_warning_unless_its_prefix_is_delivered_somewhere() {
    let mut scene = Scene::new(Settings::default());
    let subnets =
        ["192.168.0.0/24", "2001:db8::/64"].map(|dst| route(dst, json!({"ports": ["eth9"]})));
    scene.world.submit("tor1", subnets.into());
    assert_eq!(scene.settle(), 1);
    assert_eq!(scene.leader.paged("severity"), ["warning"].into());
    let astray = ["1.0.0.0/8", HOSTS[0]].map(|dst| route(dst, json!({"ports": ["eth9"]})));
    scene.world.submit("tor1", astray.into());
    assert_eq!(scene.settle(), 2);
    assert_eq!(scene.leader.paged("severity"), ["critical", "warning"].into());
}

#[test]
fn a_second_outage_that_a_broad_root_cause_does_not_list_pages_too() {
    for mut scene in Scene::of_both_sizes() {
        let racks = || (1..50).map(|it| route(&format!("10.{it}.0.0/24"), json!({"ports": ["h"]})));
        scene.world.submit("tor2", racks().collect());
        assert_eq!(scene.audit(), 1);
        scene.lead("tor2", "10.99.0.0/24", &["h"]);
        assert_eq!(scene.settle(), 2);
        assert!(scene.leader.paged("destinations").contains("10.99.0.0/24"));
        // Routes that are only sent again are no outage.
        scene.world.submit("tor2", racks().collect());
        scene.leader.crash();
        assert_eq!(scene.audit(), 2);
        scene.lead("spine1", "10.99.0.0/24", &["t2"]);
        scene.lead("tor1", "10.99.0.0/24", &["up1"]);
        assert_eq!(scene.audit(), 1);
    }
}

#[test]
fn so_does_one_that_begins_to_count_when_a_port_comes_up() {
    let mut scene = Scene::new(Settings::default());
    let racks = (1..50).map(|it| route(&format!("10.{it}.0.0/24"), json!({"ports": ["h"]})));
    scene.world.submit("tor2", racks.chain(port("h2", false)).collect());
    scene.lead("tor2", "10.99.0.0/24", &["h2"]);
    assert_eq!(scene.settle(), 1);
    scene.world.submit("tor2", port("h2", true));
    assert_eq!(scene.settle(), 2, "only the first alert covers it");
}

#[test]
fn so_does_one_that_a_group_or_a_filter_makes_count_beside_many_other_routes() {
    let group = |id, ports: &[&str]| json!({"op": "set_group", "id": id, "ports": ports});
    let (dst, down, up) = ("10.99.0.0/24", port("h2", false).remove(0), port("h2", true).remove(0));
    let unfilter = json!({"op": "delete_filter", "id": dst});
    for [before, after] in
        [[down, up], [group("g", &[]), group("g", &["h2"])], [null_filter(dst), unfilter]]
    {
        let mut scene = Scene::new(Settings::default());
        let racks = (1..50).map(|it| route(&format!("10.{it}.0.0/24"), json!({"ports": ["h"]})));
        let others = (0..1100)
            .map(|it| route(&format!("8.{}.{}.0/24", it / 256, it % 256), json!({"group": "up"})));
        let own =
            [group("up", &["up1"]), group("g", &["h2"]), route(dst, json!({"group": "g"})), before];
        scene.world.submit("spine1", vec![route("8.0.0.0/8", "deny".into())]);
        scene.world.submit("tor2", own.into_iter().chain(racks).chain(others).collect());
        // The filter loses a claimed address, which is a warning.
        assert_eq!(scene.settle(), 1 + usize::from(after["op"] == "delete_filter"));
        scene.world.submit("tor2", vec![after.clone()]);
        assert_eq!(scene.settle(), 2, "{after}");
    }
}

#[test]
fn so_does_one_whose_route_is_past_the_first_250_000_rules() {
    let raise_behind = |rules: u32| {
        let [_, mut scene] = Scene::of_both_sizes();
        let group = |it: u32| json!({"op": "set_group", "id": it.to_string(), "ports": ["t1"]});
        scene.world.submit("spine2", (0..rules).map(group).collect());
        let racks = (1..50).map(|it| route(&format!("10.{it}.0.0/24"), json!({"ports": ["h"]})));
        scene.world.submit("tor2", racks.chain(port("h2", false)).collect());
        scene.lead("tor2", "10.99.0.0/24", &["h2"]);
        assert_eq!(scene.audit(), 1);
        scene.world.submit("tor2", port("h2", true));
        scene.audit()
    };
    assert_eq!(raise_behind(1), 2);
    assert_eq!(raise_behind(270_000), 2, "its route wasn't read");
}

#[test]
fn nor_does_it_end_the_alert_of_a_second_outage() {
    let [_, mut scene] = Scene::of_both_sizes();
    for (host, alerts) in [("10.0.0.5", 1), (HOSTS[0], 2)] {
        scene.lead("spine1", host, &[]);
        assert_eq!(scene.settle(), alerts);
    }
    assert!(!scene.leader.is_unchecked);
    count_without_end(&mut scene);
    assert_eq!(scene.settle(), 2);
    assert!(scene.leader.is_unchecked);
}

#[test]
fn a_fault_or_a_broken_agreement_among_too_many_forms_is_never_called_sound() {
    let [_, mut scene] = Scene::of_both_sizes();
    count_without_end(&mut scene);
    let late = json!({"dst": HOSTS[0], "sport": 40, "dport": 50, "proto": 60});
    scene.world.declare(&json!({"id": "alike", "must": "agree", "match": late}));
    let discard =
        json!({"op": "set_filter", "id": "f", "priority": 1, "match": late, "action": "discard"});
    scene.world.submit("tor1", vec![discard]);
    scene.settle();
    let paging = scene.leader.pages.paging(&scene.world.ledger().head());
    assert!(scene.leader.is_unchecked);
    assert!(
        paging.too_complex.iter().any(|it| it.starts_with(HOSTS[0])),
        "{:?}",
        paging.too_complex
    );
}

#[test]
fn a_loss_that_only_translated_sources_meet_pages_and_is_tracked() {
    let translate = route(HOSTS[0], json!({"set": {"src": "192.0.2.1"}, "ports": ["up1"]}));
    let discard = json!({"op": "set_filter", "id": "f", "priority": 1, "action": "discard",
        "match": {"dst": HOSTS[0], "src": "192.0.2.1"}});
    let steps = [("tor1", translate), ("spine1", discard)];
    for order in [[0, 1], [1, 0]] {
        for mut scene in Scene::of_both_sizes() {
            scene.lead("tor1", HOSTS[0], &["up2"]);
            scene.settle();
            for (switch, op) in order.map(|it| steps[it].clone()) {
                scene.world.submit(switch, vec![op]);
            }
            assert_eq!(scene.settle(), 1);
            assert_eq!(scene.leader.tracker.register.open_faults(&[]).len(), 1);
            scene.lead("tor1", HOSTS[0], &["up2"]);
            assert_eq!(scene.settle(), 0);
        }
    }
}

#[test]
fn a_lost_route_pages_until_each_part_of_it_is_back() {
    let (mut scene, whole) = (Scene::new(Settings::default()), "10.9.0.0/24");
    for (switch, port) in [("tor2", "h"), ("spine1", "t2"), ("tor1", "up1")] {
        scene.lead(switch, whole, &[port]);
    }
    scene.world.submit("tor2", vec![route(whole, "discard".into())]);
    assert_eq!(scene.settle(), 1);
    for back in ["10.9.0.0/25", "10.9.0.192/26"] {
        scene.lead("tor2", back, &["h"]);
    }
    assert_eq!(scene.settle(), 1, "the rest is still lost");
    scene.lead("tor2", "10.9.0.128/26", &["h"]);
    assert_eq!(scene.settle(), 0);
}

#[test]
fn so_do_two_filters_until_each_is_gone_or_waived() {
    for back in HOSTS {
        let mut scene = Scene::new(Settings::default());
        scene.world.submit("tor2", HOSTS.map(null_filter).into());
        scene.world.submit("tor2", vec![json!({"op": "delete_filter", "id": back})]);
        assert_eq!(scene.settle(), 1);
        scene.waive("10.0.0.0/8");
        assert_eq!(scene.settle(), 0);
        scene.world.waivers.clear();
        assert_eq!(scene.settle(), 1);
    }
}

#[test]
fn a_loss_pages_in_its_time_although_the_history_is_shorter_than_that() {
    let mut scene = Scene::forgetful();
    (scene.leader.after_ms, scene.now_ms) = (100 * AFTER_MS, 200 * AFTER_MS);
    scene.settle();
    scene.world.submit("tor2", vec![route(HOSTS[0], "discard".into())]);
    assert_eq!(scene.settle(), 0);
    scene.age();
    scene.leader.fail_over();
    assert_eq!(scene.settle(), 0);
    scene.now_ms += 100 * AFTER_MS;
    assert_eq!(scene.settle(), 1);
}

#[test]
fn a_round_of_the_tracker_ends_although_retention_would_drop_what_it_reads() {
    let mut scene = Scene::forgetful();
    scene.age();
    scene.world.log(Ledger::hold_for_sweeps(Position(u64::MAX)));
    scene.lead("tor2", HOSTS[0], &["nowhere"]);
    let (ledger, world) = (scene.world.ledger(), RefCell::new(&mut scene.world));
    let to = ledger.head().stored;
    // Whenever the round looks at its clock, several segments' worth of steps have come.
    let is_late = || {
        for _ in 0..200 {
            world.borrow_mut().submit("spine2", vec![route("192.0.2.0/24", "deny".into())]);
        }
        while ledger.usage().backlog > 0 {
            std::thread::sleep(Duration::from_millis(1));
        }
        false
    };
    scene.leader.tracker.advance(&ledger, to, scene.now_ms, &is_late).unwrap();
    assert_eq!(scene.leader.tracker.register.through, to);
    assert!(scene.leader.tracker.register.open_count() > 0);
    scene.age();
}

#[test]
fn a_filters_loss_is_blamed_on_its_change_although_its_witness_was_mended_with_alerts_off() {
    for is_swept_between in [false, true] {
        let mut scene = Scene::new(Settings::default());
        scene.leader.is_off = true;
        let filter = |id: &str, priority, matching, action| json!({"op": "set_filter", "id": id, "priority": priority, "match": matching, "action": action});
        let discard = |proto: u8| {
            filter(
                &proto.to_string(),
                1,
                json!({"dst": HOSTS[0], "proto": proto}),
                json!("discard"),
            )
        };
        let over = filter("all", 2, json!({"dst": HOSTS[0]}), json!({"ports": ["h"]}));
        scene.world.submit("tor2", vec![discard(6), discard(17), over]);
        let delete = |id: &str| vec![json!({"op": "delete_filter", "id": id})];
        let shown = scene.world.submit("tor2", delete("all")).violations[0].header.proto;
        is_swept_between.then(|| scene.settle());
        scene.world.submit("tor2", delete(&shown.to_string()));
        scene.settle();
        scene.leader.is_off = false;
        assert_eq!(scene.settle(), 1);
        assert_eq!(scene.leader.paged("opened"), ["by tor2 #2 at position 2"].into());
        assert_eq!(scene.leader.paged("severity"), ["critical"].into());
    }
}

#[test]
fn a_waiver_that_retires_one_prefix_of_a_change_leaves_the_other_to_page_under_its_own_cause() {
    for settles in 0..16 {
        let mut scene = Scene::new(Settings::default());
        let settle =
            |scene: &mut Scene, bit: u32| (settles >> bit & 1 == 1).then(|| scene.settle());
        scene.waive(HOSTS[0]);
        scene
            .world
            .submit("tor1", ["10.0.0.2/31", HOSTS[0]].map(|it| route(it, "discard".into())).into());
        assert_eq!(scene.settle(), 1);
        scene.world.waivers.clear();
        settle(&mut scene, 0);
        scene.waive("10.0.0.2/31");
        settle(&mut scene, 1);
        scene.waive("10.0.0.0/16");
        assert_eq!(scene.settle(), 0);
        for bit in [2, 3] {
            scene.world.waivers.pop();
            settle(&mut scene, bit);
        }
        scene.settle();
        let cause = "tor1 has a null route for 10.0.0.6/32 in default";
        assert_eq!(scene.leader.paged("summary"), [cause].into(), "{settles}");
        assert_eq!(scene.leader.paged("opened"), ["by tor1 #1 at position 1"].into());
        let listed = scene.leader.open_faults(&scene.world.ledger(), &[]);
        assert!(listed.iter().any(|it| it.pages && scene.leader.paged("fault").contains(&*it.id)));
    }
}

#[test]
fn a_longer_route_inside_a_withdrawn_one_is_no_second_outage() {
    let (mut scene, rack) = (Scene::new(Settings::default()), "10.9.0.0/24");
    for (switch, ports) in
        [("tor2", &["h"][..]), ("spine1", &["t2"]), ("spine2", &["t2"]), ("tor1", &["up1", "up2"])]
    {
        scene.lead(switch, rack, ports);
    }
    scene.world.submit("tor2", vec![route("10.9.0.1", "deliver".into())]);
    assert_eq!(scene.settle(), 0);
    // The verdicts page before a sweep lists both destinations.
    scene.leader.is_overtaxed = true;
    // This one is left to the sweep, which traces the longer route's loss back to it.
    let unmodelled = json!({"op": "delete_unmodelled", "id": "u"});
    scene.world.submit("spine1", vec![unroute(rack), unmodelled]);
    for switch in ["tor1", "spine2"] {
        scene.world.submit(switch, vec![unroute(rack)]);
    }
    assert_eq!(scene.settle(), 1);
    scene.leader.is_overtaxed = false;
    assert_eq!(scene.settle(), 1);
}

#[test]
fn each_prefix_that_falls_to_a_wide_null_route_pages() {
    let mut scene = Scene::new(Settings::default());
    let racks = ["10.8.0.0/24", "10.9.0.0/24"];
    scene.world.submit("tor1", vec![route("0.0.0.0/0", "discard".into())]);
    for (switch, port) in [("tor2", "h"), ("spine1", "t2"), ("tor1", "up1")] {
        racks.iter().for_each(|dst| scene.lead(switch, dst, &[port]));
    }
    assert_eq!(scene.settle(), 0);
    for (earlier, dst) in racks.into_iter().rev().enumerate() {
        scene.world.submit("tor1", vec![unroute(dst)]);
        assert_eq!(scene.settle(), earlier + 1);
    }
    assert_eq!(scene.leader.paged("destinations"), racks.into());
}

#[test]
fn a_loop_keeps_its_alert_when_it_shrinks_into_a_root_cause_that_pages_for_another() {
    let mut scene = Scene::new(Settings::default());
    scene.lead("spine1", HOSTS[0], &["t1"]);
    assert_eq!(scene.settle(), 1);
    ["spine2", "spine1"].iter().for_each(|it| scene.lead(it, HOSTS[1], &["t1"]));
    assert_eq!(scene.settle(), 2);
    scene.lead("spine2", HOSTS[1], &["t2"]);
    assert_eq!(scene.settle(), 2);
    assert_eq!(scene.leader.paged("destinations"), ["10.0.0.6/32", "10.0.0.7/32"].into());
    scene.lead("spine1", HOSTS[1], &["t2"]);
    assert_eq!(scene.settle(), 1);
}

//! What 0.8.0 and 0.7.0 owed goes on paging, or waiting, as it would have.

use hopcheck_faults::sweep::{Debts, Sweep};
use hopcheck_model::{Header, Kind, Match, Prefix, VrfId};
use serde_json::{Value, json};

use super::fabric::{Fabric, LEAVES, RACKS, SPINES, VIP, expect, via};
use super::overlaps::{filter, unfilter};
use super::world::{World, port, route, unroute};

struct Upgraded {
    world: World,
    debts: Debts,
}

impl Upgraded {
    /// That release has swept all steps so far, and stored these fields. Only 0.8.0 `is_exact`.
    fn new(world: World, mut stored: Value, is_exact: bool) -> Self {
        (stored["load"], stored["is_exact"]) = (json!(1), json!(is_exact));
        stored["swept"] = json!(world.ledger().head().stored);
        Self { world, debts: serde_json::from_str(&stored.to_string()).unwrap() }
    }

    /// Whether a sweep finds the first rack worth a critical page.
    fn pages(&mut self) -> bool {
        let ledger = self.world.ledger();
        let sweep = Sweep::new(&ledger, self.debts.clone(), 1).unwrap();
        let swept = sweep.run_on(&ledger, &[]).unwrap();
        self.debts = serde_json::from_str(&serde_json::to_string(&swept.debts).unwrap()).unwrap();
        let mut critical = swept.found.iter().filter(|it| !it.is_mild);
        critical.any(|it| it.fault.witness.addresses.iter().any(|own| own == RACKS[0]))
    }

    fn owes(&self, dst: &str) -> bool {
        let dst: Prefix = dst.parse().unwrap();
        self.debts.owed_since(&Header::to(VrfId(0), dst.family(), dst.bits())).is_some()
    }
}

/// leaf1 owes all of its rack, with a retirement of this length.
fn owed(length: Option<u8>) -> Value {
    let retired_by = Vec::from_iter(length.map(|it| json!({"switch": "leaf1", "length": it})));
    let part = json!({"vrf": 0, "dst": RACKS[0], "names": {"claimed": RACKS[0], "lost": RACKS[0]}});
    json!({"owed": [{
        "since": {"position": 1, "switch": "leaf1", "unix_ms": 1}, "switch": "leaf1",
        "demand": {"Delivery": Match::ANY}, "retired_by": retired_by, "is_adopted": false, "parts": [part],
    }]})
}

fn withdraw(world: &mut World) {
    LEAVES.iter().chain(&SPINES).for_each(|it| _ = world.submit(it, vec![unroute(RACKS[0])]));
}

fn announce(world: &mut World) {
    for (switch, ops) in Fabric::new().tables {
        world.submit(switch, ops);
    }
}

fn discard_http(world: &mut World) {
    world.submit(
        "spine1",
        vec![filter("f", json!({"dst": RACKS[0], "dport": 80}), "discard".into())],
    );
}

#[test]
fn a_whole_address_is_paid_with_its_denied_ports_once_it_is_back() {
    let mut world = Fabric::new().with_firewall().scene().world;
    withdraw(&mut world);
    let mut own = Upgraded::new(world, owed(None), true);
    assert!(own.pages() && own.pages());
    announce(&mut own.world);
    assert!(!own.pages());
    discard_http(&mut own.world);
    assert!(!own.pages());
}

#[test]
fn one_that_was_retired_is_due_again_once_its_route_is_put_back() {
    let mut world = Fabric::new().scene().world;
    withdraw(&mut world);
    let mut own = Upgraded::new(world, owed(Some(24)), true);
    assert!(!own.pages());
    own.world.submit("leaf1", vec![via(RACKS[0], &["up1"])]);
    own.world.submit("leaf1", vec![unroute(RACKS[0])]);
    assert!(own.pages());
}

#[test]
fn one_that_its_switch_denies_is_silent_until_it_has_a_loss() {
    let mut world = Fabric::new().scene().world;
    world.submit("leaf1", vec![filter("fence", json!({"dst": RACKS[0]}), "deny".into())]);
    let mut own = Upgraded::new(world, owed(Some(255)), true);
    assert!(!own.pages());
    withdraw(&mut own.world);
    assert!(own.pages());
}

#[test]
fn one_that_an_expected_shut_ended_is_silent_until_a_port_is_back() {
    for ports in [&["h1"][..], &["up1", "up2"]] {
        let set = |up| Vec::from_iter(ports.iter().flat_map(|it| port(it, up)));
        let mut world = Fabric::new().with_firewall().scene().world;
        world.submit("leaf1", set(false));
        withdraw(&mut world);
        let mut own = Upgraded::new(world, owed(Some(254)), true);
        assert!(!own.pages() && !own.pages());
        own.world.submit("leaf1", set(true));
        assert!(own.pages(), "{ports:?}");
    }
}

#[test]
fn a_loss_that_a_deny_came_to_hide_goes_on_counting_until_it_is_mended() {
    let mut world = Fabric::new().scene().world;
    discard_http(&mut world);
    world.submit("leaf1", vec![filter("http", json!({"dport": 80}), "deny".into())]);
    let within = [(VrfId(0), RACKS[0].parse::<Prefix>().unwrap())];
    let stored = json!({"denied": [{"matching": Match::ANY, "within": within}]});
    let mut own = Upgraded::new(world, stored, true);
    assert!(own.pages() && own.pages());
    own.world.submit("spine1", vec![unfilter("f")]);
    assert!(!own.pages());
    discard_http(&mut own.world);
    assert!(!own.pages());
}

/// 0.7.0 didn't record whether it had worked, and owed it once its route went.
#[test]
fn one_that_its_own_filter_discards_is_owed_once_it_is_withdrawn() {
    for is_exact in [false, true] {
        let discard = filter("f", json!({"dst": RACKS[0]}), "discard".into());
        let mut world = Fabric::new().scene().world;
        world.submit("leaf1", vec![discard]);
        let mut own = Upgraded::new(world, json!({}), is_exact);
        own.pages();
        withdraw(&mut own.world);
        assert_eq!(own.pages(), !is_exact);
    }
}

fn shut(world: &mut World, ports: &[&str], is_expected: bool) {
    let ops = ports.iter().flat_map(|it| port(it, false)).collect();
    world.submit_with("leaf1", ops, is_expected.then(|| expect(Kind::BlackHole, "0.0.0.0/0")));
}

/// Those releases owed nothing for it, and kept nothing once its routes had gone.
#[test]
fn what_was_behind_an_expected_shut_of_a_host_port_is_due_once_that_is_back() {
    let other = "10.1.9.0/24";
    let mut world = Fabric::new().with_vip().with("leaf1", via(other, &["h2"])).scene().world;
    shut(&mut world, &["h1", "h2"], true);
    withdraw(&mut world);
    LEAVES.iter().chain(&SPINES).for_each(|it| _ = world.submit(it, vec![unroute(other)]));
    let mut own = Upgraded::new(world, json!({}), true);
    assert!(!own.pages() && !own.owes(VIP));
    own.world.submit("leaf1", port("h1", true));
    assert!(own.pages() && own.owes(VIP) && !own.owes(other));
    announce(&mut own.world);
    assert!(!own.pages() && !own.owes(VIP));
}

#[test]
fn unless_it_was_withdrawn_with_an_expect_or_its_port_was_back_before_the_upgrade() {
    for is_withdrawn in [true, false] {
        let mut world = Fabric::new().scene().world;
        shut(&mut world, &["h1"], true);
        let meant = is_withdrawn.then(|| expect(Kind::BlackHole, RACKS[0]));
        world.submit_with("leaf1", vec![unroute(RACKS[0])], meant);
        withdraw(&mut world);
        if !is_withdrawn {
            world.submit("leaf1", port("h1", true));
            shut(&mut world, &["h1"], true);
        }
        let mut own = Upgraded::new(world, json!({}), true);
        own.pages();
        own.world.submit("leaf1", port("h1", true));
        assert!(!own.pages(), "{is_withdrawn}");
    }
}

/// The shut is in the base, as if the history had dropped it.
#[test]
fn its_acceptance_tells_of_it_too_while_its_route_stands() {
    let within = [(VrfId(0), RACKS[0].parse::<Prefix>().unwrap())];
    let headers = json!({"matching": Match::ANY, "within": within});
    let accepted = json!({"accepted": [{"cause": "leaf1 has no live port", "headers": headers}]});
    for (stored, is_owed) in [(accepted, true), (json!({}), false)] {
        let world = Fabric::new().and("leaf1", port("h1", false).remove(0)).scene().world;
        let mut own = Upgraded::new(world, stored, true);
        own.pages();
        own.world.submit("leaf1", vec![route(RACKS[0], "discard".into())]);
        withdraw(&mut own.world);
        assert!(!own.pages());
        own.world.submit("leaf1", port("h1", true));
        assert_eq!(own.pages(), is_owed);
    }
}

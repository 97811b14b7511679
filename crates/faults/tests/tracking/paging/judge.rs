//! Random histories of a fabric with rewrites, filters and an intent, judged by their [`Stories`].

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{Edit, Header, Key, Kind, Prefix, Step, VrfId};
use rand::prelude::*;
use serde_json::{Value, json};

use super::cases::Scene;
use super::fabric::{
    AGGREGATE, Fabric, LEAVES, RACKS, SPINES, TUNNELLED, VIP, blocked_source, expect, in_blue, via,
};
use super::overlaps::filter;
use super::stories::{Due, Stories};
use super::world::{change, port, route, unroute};

const KINDS: [Kind; 4] = [Kind::BlackHole, Kind::Loop, Kind::Inconsistent, Kind::Intent];
const UNUSED: &str = "10.200.0.0/16";
/// What changes are about.
const PREFIXES: [&str; 6] = [RACKS[0], RACKS[1], VIP, TUNNELLED[0], TUNNELLED[1], UNUSED];
/// One address of each other class.
const OTHERS: [&str; 4] = [RACKS[2], "10.1.9.0", "10.9.0.0", "8.0.0.0"];
const LEAKED: &str = TUNNELLED[1];
const PORTS: [u16; 3] = [0, 80, 443];
/// Changes name one of the denied sources. Another stands for the rest.
const NAMED_SOURCE: u32 = 1;
const OTHER_SOURCE: u32 = 2;

#[derive(Clone, Copy)]
struct Mix {
    is_firewalled: bool,
    has_uplink_shuts: bool,
    /// The second tunnelled prefix is leaked to another VRF instead.
    has_a_leak: bool,
    /// The first rack denies hundreds of sources.
    has_a_blocklist: bool,
}

const PLAIN: Mix = Mix {
    is_firewalled: false,
    has_uplink_shuts: false,
    has_a_leak: false,
    has_a_blocklist: false,
};
const FIREWALLED: Mix = Mix { is_firewalled: true, ..PLAIN };
const LEAKY: Mix = Mix { has_a_leak: true, has_uplink_shuts: true, ..PLAIN };
const BLOCKLISTED: Mix = Mix { has_a_blocklist: true, ..PLAIN };
const SHUTTING: Mix = Mix { has_uplink_shuts: true, ..PLAIN };

struct Trial {
    scene: Scene,
    switches: Vec<&'static str>,
    mix: Mix,
    has_a_bridge: bool,
    stories: Stories,
    undos: Vec<Step>,
    rng: StdRng,
}

impl Trial {
    fn new(seed: u64, mix: Mix) -> Self {
        let fabric =
            if seed.is_multiple_of(2) { Fabric::new().with_border() } else { Fabric::new() };
        let has_a_bridge = seed % 5 == 4;
        let fabric =
            if has_a_bridge { fabric.with_bridge() } else { fabric.with_vip().with_tunnels() };
        let fabric = if mix.is_firewalled { fabric.with_firewall() } else { fabric };
        let fabric = if mix.has_a_leak { fabric.with_leak(LEAKED) } else { fabric };
        let fabric = fabric.with_blocklist(if mix.has_a_blocklist { 200 } else { 0 });
        let headers = PREFIXES.iter().chain(&OTHERS).flat_map(|it| {
            let dst: Prefix = it.parse().unwrap();
            PORTS.map(|dport| Header { dport, ..Header::to(VrfId(0), dst.family(), dst.bits()) })
        });
        let mut headers = Vec::from_iter(headers);
        let leaked =
            |it: &&Header| mix.has_a_leak && it.dst == LEAKED.parse::<Prefix>().unwrap().bits();
        let blue =
            Vec::from_iter(headers.iter().filter(leaked).map(|it| Header { vrf: VrfId(1), ..*it }));
        headers.extend(blue);
        if mix.has_a_blocklist {
            let from = |it: Header| {
                [NAMED_SOURCE, OTHER_SOURCE].map(|own| Header { src: source(own), ..it })
            };
            headers.extend(headers.clone().into_iter().flat_map(from));
        }
        let mut scene = fabric.scene();
        // No page depends on the faults' histories, and exact ones take most of the time.
        scene.leader.tracker.limits.whole = 0;
        if seed.is_multiple_of(3) {
            let intent =
                json!({"id": "web", "must": "reach", "match": {"vrf": "default", "dst": RACKS[1]}});
            scene.world.declare(&intent);
        }
        let rewritten = [VIP, TUNNELLED[0], TUNNELLED[1]];
        let stories =
            Stories::new(headers.into_iter(), &scene.world.oracle, &rewritten, Some(AGGREGATE));
        Self {
            stories,
            scene,
            switches: fabric.tables.iter().map(|it| it.0).collect(),
            mix,
            has_a_bridge,
            undos: Vec::new(),
            rng: StdRng::seed_from_u64(seed),
        }
    }

    fn harm(&mut self) -> Step {
        let (network, rng) = (self.scene.world.oracle.network(), &mut self.rng);
        let (switch, leaf) =
            (*self.switches.choose(rng).unwrap(), *LEAVES[..2].choose(rng).unwrap());
        let ways = if SPINES.contains(&switch) { ["d1", "d2"] } else { ["up1", "up2"] };
        let mut dsts = PREFIXES;
        dsts[..rng.random_range(2..=6)].shuffle(rng);
        let count = rng.random_range(1..=2);
        let ops = dsts[..count].iter().map(|&dst| match rng.random_range(0..10) {
            0 | 1 => route(dst, "discard".into()),
            2..6 => unroute(dst),
            6 | 7 => via(dst, &[ways.choose(rng).unwrap()]),
            _ => {
                let dport = *PORTS.choose(rng).unwrap();
                let mut own = if dport == 0 {
                    json!({"dst": dst})
                } else {
                    json!({"dst": dst, "dport": dport})
                };
                if self.mix.has_a_blocklist && rng.random_ratio(1, 3) {
                    own["src"] = blocked_source(NAMED_SOURCE).into();
                }
                filter(&own.to_string(), own, json!(["deny", "discard"].choose(rng)))
            }
        });
        let mut ops = Vec::from_iter(ops);
        for op in ops.iter_mut().filter(|it| self.mix.has_a_leak && it["dst"] == LEAKED) {
            if rng.random_bool(0.5) {
                *op = in_blue(op.take());
            }
        }
        let mut step = Step::from(change(network, switch, ops));
        let id = network.switch_id(leaf).unwrap();
        match rng.random_range(0..12) {
            0 | 1 => step = change(network, leaf, port("h1", false)).into(),
            2 if network.switch(id).ports.contains_key("h1") => {
                step =
                    Step { edits: vec![Edit::RemoveEdgePort(id, "h1".into())], ..Step::default() }
            }
            3 | 4 => {
                let ops = Vec::from_iter(dsts[..count].iter().map(|it| unroute(it)));
                step.changes =
                    self.switches.iter().map(|it| change(network, it, ops.clone())).collect();
            }
            5 | 6 if self.mix.has_uplink_shuts => {
                let links = *[&["up1"][..], &["up2"], &["up1", "up2"]].choose(rng).unwrap();
                let ops = links.iter().flat_map(|it| port(it, false));
                step = change(network, leaf, ops.collect()).into();
            }
            _ => {}
        }
        if rng.random_ratio(1, 3) {
            let dst = if rng.random_bool(0.5) { dsts[0] } else { "0.0.0.0/0" };
            let own = step.changes.first_mut().map_or(&mut step.expect, |it| &mut it.expect);
            own.extend(KINDS.map(|kind| expect(kind, dst)));
        }
        self.undos.push(self.scene.world.inverse(&step));
        step
    }

    fn happen(&mut self) {
        match self.rng.random_range(0..12) {
            0 => self.scene.leader.fail_over(),
            1 | 2 if !self.scene.world.waivers.is_empty() => {
                println!("the waiver ends");
                self.scene.world.waivers.clear();
            }
            1 => {
                let dst = *[RACKS[0], VIP, "0.0.0.0/0"].choose(&mut self.rng).unwrap();
                println!("{dst} is waived");
                self.scene.waive(dst);
                if PREFIXES.contains(&dst) {
                    self.stories.note_waiver(&expect(Kind::BlackHole, dst));
                }
            }
            _ => {
                let step = match self.rng.random_ratio(self.undos.len().min(4) as u32, 5) {
                    true => self.undos.remove(self.rng.random_range(..self.undos.len())),
                    false => self.harm(),
                };
                let expects = Vec::from_iter(step.expectations().cloned());
                let inverse = self.scene.world.inverse(&step);
                let (step, judgement) = self.scene.world.record(step);
                let position = self.scene.world.ledger().head().position;
                let (ops, meant) =
                    (Vec::from_iter(step.ops()), expects.first().map(super::alerts::brief));
                println!("{position}: {ops:?} {:?} {meant:?}: {}", step.edits, judgement.outcome());
                self.stories.follow(&self.scene.world.oracle, &step, &inverse);
            }
        }
    }

    fn due(&self, header: &Header, kind: Kind) -> Due {
        let due =
            self.stories.due(header, kind, self.scene.world.waivers.iter().map(|it| &it.expect));
        // The bridge's own switch has declared its rack too.
        let is_declared = self.has_a_bridge
            && RACKS[2].parse::<Prefix>().unwrap().holds(header.family, header.dst);
        if is_declared && kind == Kind::BlackHole { due.min(Due::Either) } else { due }
    }

    /// A prefix that is wider than the racks' aggregate is named less its longer routes.
    fn may_mean(&self, named: Prefix, header: &Header) -> bool {
        let oracle = &self.scene.world.oracle;
        let has_no_longer_route =
            |switch| oracle.route_of(switch, header).is_none_or(|it| it.length() <= named.length());
        named.holds(header.family, header.dst)
            && (named.length() >= 16
                || oracle.network().switches().any(|it| has_no_longer_route(it.0)))
    }

    /// Returns how many headers had to page, and how many to be silent although they had a finding.
    fn judge(&mut self) -> Result<[usize; 2], String> {
        self.scene.settle();
        if self.scene.leader.is_unchecked {
            return Err("a sweep was unsure".into());
        }
        let mut counts = [0; 2];
        for kind in KINDS {
            let alerts = self.scene.leader.paged.values();
            let alerts = alerts.filter(|it| it["labels"]["kind"] == kind.to_string());
            let is_grave =
                |it: &Value| it["labels"]["severity"] == "critical" || kind == Kind::Inconsistent;
            for (header, story) in &self.stories.all {
                let names_it = |it| named(it).into_iter().any(|own| self.may_mean(own, header));
                let due = self.due(header, kind);
                if due == Due::Yes && !alerts.clone().any(|it| is_grave(it) && names_it(it)) {
                    let dst = header.family.address(header.dst);
                    return Err(format!(
                        "the {kind} of {dst}:{} is silent: {story:?}, beside {:?}",
                        header.dport,
                        Vec::from_iter(alerts.map(|it| [
                            &it["labels"]["severity"],
                            &it["annotations"]["destinations"]
                        ]))
                    ));
                }
                counts[0] += usize::from(due == Due::Yes);
                counts[1] +=
                    usize::from(due == Due::No && story.findings.keys().any(|it| it.kind == kind));
            }
            for alert in alerts {
                let due_of = |dst: Prefix| {
                    let own = self.stories.all.keys().filter(|it| dst.holds(it.family, it.dst));
                    // One that is wider than any route also has addresses that aren't judged.
                    let others = (dst.length() < 16).then_some(Due::Either);
                    own.map(|it| self.due(it, kind)).chain(others).max().unwrap_or(Due::Either)
                };
                let all = BTreeMap::from_iter(named(alert).into_iter().map(|it| (due_of(it), it)));
                if all.contains_key(&Due::No)
                    || is_grave(alert) && all.keys().all(|it| *it < Due::Either)
                {
                    let own = self
                        .stories
                        .all
                        .iter()
                        .filter(|it| all.values().any(|own| own.holds(it.0.family, it.0.dst)));
                    let own = Vec::from_iter(own.map(|it| it.1));
                    return Err(format!("a needless page, of {all:?}: {alert} {own:?}"));
                }
            }
        }
        Ok(counts)
    }
}

fn source(number: u32) -> u128 {
    blocked_source(number).parse::<Prefix>().unwrap().bits()
}

fn named(alert: &Value) -> BTreeSet<Prefix> {
    let words = alert["annotations"]["destinations"].as_str().unwrap().split([',', ' ']);
    words.filter_map(|it| it.parse().ok()).collect()
}

fn check(seed: u64, mix: Mix) -> Result<[usize; 2], String> {
    let (mut trial, mut counts) = (Trial::new(seed, mix), [0; 2]);
    let chance = [1.0, 0.5, 0.2][seed as usize / 30 % 3];
    for _ in 0..24 {
        trial.happen();
        let cuts =
            trial.stories.all.keys().filter(|it| it.dport == 0 && it.src != source(OTHER_SOURCE));
        let cuts = cuts.filter(|_| trial.rng.random_ratio(1, 10));
        trial.scene.leader.cuts = cuts.map(Key::of).collect();
        if trial.rng.random_bool(chance) {
            let [due, meant] = trial.judge().map_err(|it| format!("seed {seed}: {it}"))?;
            counts = [counts[0] + due, counts[1] + meant];
        }
    }
    Ok(counts)
}

fn check_all(mix: Mix) {
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let seeds = number("HOPCHECK_FIRST_SEED", 0)..number("HOPCHECK_SEEDS", 90);
    let results = Vec::from_iter(seeds.map(|it| check(it, mix)));
    let wrong = Vec::from_iter(results.iter().filter_map(|it| it.clone().err()));
    assert!(wrong.is_empty(), "{} histories are wrong:\n{}", wrong.len(), wrong.join("\n"));
    let [due, meant] = [0, 1].map(|at| results.iter().flatten().map(|it| it[at]).sum::<usize>());
    assert!(due > 1000 && meant > 200, "{due} {meant}");
}

#[test]
fn every_unexpected_outage_pages_and_nothing_else_does() {
    check_all(PLAIN);
}

#[test]
fn so_it_is_beside_a_rack_that_admits_only_its_uplinks() {
    check_all(FIREWALLED);
}

#[test]
fn so_it_is_when_uplinks_are_shut() {
    check_all(SHUTTING);
}

#[test]
fn so_it_is_with_both() {
    check_all(Mix { has_uplink_shuts: true, ..FIREWALLED });
}

#[test]
fn so_it_is_with_a_leak() {
    check_all(LEAKY);
}

#[test]
fn so_it_is_with_hundreds_of_denied_sources() {
    check_all(BLOCKLISTED);
}

#[test]
fn an_expected_break_for_one_port_is_silent_after_three_overlapping_outages() {
    for seed in [147, 324] {
        check(seed, PLAIN).unwrap();
    }
}

#[test]
fn so_is_an_expected_fault_for_one_port_in_a_sweep_with_no_new_step() {
    check(397, PLAIN).unwrap();
}

#[test]
fn ports_that_a_firewall_always_denied_are_never_critical() {
    for seed in [263, 564, 781] {
        check(seed, FIREWALLED).unwrap();
    }
}

#[test]
fn a_translated_address_pages_beside_overlapping_faults() {
    for seed in [566, 696, 877, 955] {
        check(seed, PLAIN).unwrap();
    }
}

#[test]
fn but_only_warns_once_its_dead_end_is_gone_if_it_was_retired() {
    for seed in [427, 991] {
        check(seed, PLAIN).unwrap();
    }
}

#[test]
fn a_retired_address_that_is_translated_anew_may_warn_of_its_dead_target() {
    check(920841, FIREWALLED).unwrap();
}

#[test]
fn a_rewritten_address_pages_beside_a_firewalled_rack() {
    for seed in [143, 273, 291, 471, 693, 737, 883] {
        check(seed, FIREWALLED).unwrap();
    }
}

#[test]
fn a_finding_that_returns_during_a_mistake_of_another_kind_pages() {
    check(100098, LEAKY).unwrap();
    check(100089, Mix { is_firewalled: true, ..SHUTTING }).unwrap();
    for (seed, mix) in
        [(901497, FIREWALLED), (901531, FIREWALLED), (900186, LEAKY), (900219, LEAKY)]
    {
        check(seed, mix).unwrap();
    }
}

#[test]
fn so_does_one_that_was_expected_beside_a_mistake_which_is_over() {
    check(900404, LEAKY).unwrap();
}

#[test]
fn a_translated_address_that_only_warns_is_critical_once_it_is_owed_again() {
    check(0, BLOCKLISTED).unwrap();
}

#[test]
fn a_root_cause_that_two_alerts_had_pages_for_what_is_left_outside_both() {
    check(100_197, Mix { has_uplink_shuts: true, ..FIREWALLED }).unwrap();
}

#[test]
fn a_default_route_in_one_vrf_does_not_stand_for_a_rack_in_another() {
    check(900_274, LEAKY).unwrap();
}

#[test]
fn an_alert_that_takes_over_a_debt_names_all_of_it() {
    check(770_107, PLAIN).unwrap();
}

#[test]
fn a_port_that_was_retired_is_no_part_of_a_later_outage() {
    check(13073, LEAKY).unwrap();
}

#[test]
fn an_expected_shut_hides_no_later_outage() {
    check(17171, Mix { is_firewalled: true, ..SHUTTING }).unwrap();
}

#[test]
fn a_port_that_was_always_denied_is_no_part_of_the_outage_of_a_translated_address() {
    check(40548, Mix { is_firewalled: true, ..SHUTTING }).unwrap();
}

#[test]
fn tunnelled_packets_that_are_steered_into_an_expected_fault_page() {
    check(17267, Mix { is_firewalled: true, ..SHUTTING }).unwrap();
}

/// In each a mistake has ended, and no sweep has seen that.
#[test]
fn a_finding_that_returns_as_it_was_expected_pages() {
    for seed in [50486, 50648, 12950, 12406] {
        check(seed, LEAKY).unwrap();
    }
    for seed in [14570, 14085] {
        check(seed, FIREWALLED).unwrap();
    }
}

#[test]
fn an_expected_loss_that_cuts_off_pages_beside_a_loop() {
    check(40648, Mix { is_firewalled: true, ..SHUTTING }).unwrap();
}

#[test]
fn a_translated_address_is_silent_after_a_mistake() {
    check(30515, SHUTTING).unwrap();
}

#[test]
fn a_port_that_never_worked_only_warns_beside_an_outage() {
    check(14563, FIREWALLED).unwrap();
    check(921_535, Mix { has_uplink_shuts: true, ..FIREWALLED }).unwrap();
}

#[test]
fn an_inconsistency_that_ends_for_one_denied_source_warns_for_the_others() {
    check(16023, BLOCKLISTED).unwrap();
}

#[test]
fn a_loss_that_moves_into_an_expected_fault_pages() {
    check(263, SHUTTING).unwrap();
}

//! Random histories, judged by the manual's words and the from-scratch checker's findings alone.
//!
//! The judge knows nothing of rules, root causes or sweeps. A finding is *unexpected* if the step
//! that began it had no `expect` for it. It must page while its header is delivered or owed, and a
//! header with no such finding must be silent. Where the manual leaves a choice, either will do.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{
    Action, Edit, End, Header, Key, Kind, Op, Prefix, Row, Step, SwitchId, VrfId,
};
use hopcheck_oracle::{Finding, Oracle};
use rand::prelude::*;
use serde_json::{Value, json};

use super::cases::Scene;
use super::fabric::{AGGREGATE, Fabric, LEAVES, RACKS, SPINES, TUNNELLED, VIP, expect, via};
use super::overlaps::filter;
use super::world::{change, port, route, unroute};

const KINDS: [Kind; 4] = [Kind::BlackHole, Kind::Loop, Kind::Inconsistent, Kind::Intent];
const UNUSED: &str = "10.200.0.0/16";
/// What changes are about.
const PREFIXES: [&str; 6] = [RACKS[0], RACKS[1], VIP, TUNNELLED[0], TUNNELLED[1], UNUSED];
/// One address of each other class.
const OTHERS: [&str; 4] = [RACKS[2], "10.1.9.0", "10.9.0.0", "8.0.0.0"];
const PORTS: [u16; 3] = [0, 80, 443];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Due {
    #[default]
    No,
    /// Only a warning may come.
    Mild,
    Either,
    Yes,
}

/// What has happened to one header.
#[derive(Debug, Default)]
struct Story {
    /// Whether each standing finding is unexpected. A later `expect` may or may not cover it.
    findings: BTreeMap<Finding, Due>,
    is_delivered: bool,
    lacks_a_route: bool,
    owed: Due,
    /// Its delivery ended as its own switch came to deny all of its rack, and nobody meant it to be gone.
    is_fenced: bool,
}

impl Story {
    fn follow(&mut self, header: &Header, oracle: &Oracle, step: &Step) {
        let is_expected =
            |kind| step.expectations().any(|it| it.kind == kind && it.matching.holds(header));
        let old = std::mem::take(&mut self.findings);
        for finding in oracle.all_findings_of(header) {
            let due = match (old.get(&finding), is_expected(finding.kind)) {
                (Some(&due), true) => due.min(Due::Either),
                (Some(&due), false) => due,
                (None, true) => Due::No,
                (None, false) => Due::Yes,
            };
            self.findings.insert(finding, due);
        }
        let was_delivered = std::mem::replace(&mut self.is_delivered, is_delivered(header, oracle));
        let mut losses =
            self.findings.keys().filter(|it| matches!(it.kind, Kind::BlackHole | Kind::Loop));
        let had_a_loss = losses.clone().any(|it| old.get(it) > Some(&Due::No));
        self.owed = match (was_delivered, is_expected(Kind::BlackHole)) {
            _ if self.is_delivered => Due::No,
            (true, false) if losses.any(|it| it.row != Row::CutsOff && !old.contains_key(it)) => {
                Due::Yes
            }
            (true, false) => Due::Either,
            (true, true) if had_a_loss => Due::Either,
            (_, true) => self.owed.min(Due::Either),
            (false, false) => self.owed,
        };
        self.follow_fence(header, step, was_delivered, is_expected(Kind::BlackHole));
        // A missing route is meant only while it counts, so a prefix that comes back may begin afresh.
        if self.lacks_a_route && !was_delivered && self.is_delivered {
            let losses = self.findings.iter_mut().filter(|it| it.0.kind == Kind::BlackHole);
            losses.for_each(|(_, due)| *due = Due::Either.max(*due));
        }
        self.lacks_a_route = ends(header, oracle).iter().any(|it| it.1 == End::NoRoute);
    }

    /// A deny excuses a rack's loss only for as long as it stands.
    fn follow_fence(
        &mut self,
        header: &Header,
        step: &Step,
        was_delivered: bool,
        is_expected: bool,
    ) {
        let is_its = |it: &&str| it.parse::<Prefix>().unwrap().holds(header.family, header.dst);
        let Some(rack) = RACKS.iter().position(is_its) else { return };
        let id = json!({"dst": RACKS[rack]}).to_string();
        let fence = step.ops().filter(|it| it.0.index() == rack).find_map(|(_, op)| match op {
            Op::SetFilter(it) if it.id == id => Some(it.action == Action::Deny),
            Op::DeleteFilter { id: own } if *own == id => Some(false),
            _ => None,
        });
        self.is_fenced |= was_delivered && fence == Some(true);
        self.is_fenced &= !self.is_delivered && !is_expected;
        if self.is_fenced && fence == Some(false) {
            (self.owed, self.is_fenced) = (Due::Yes, false);
        }
    }

    fn due(&self, kind: Kind) -> Due {
        let wanted = if self.is_delivered { Due::Yes } else { self.owed };
        let has_a_dead_end = self.findings.keys().any(|it| it.row == Row::DeadEnd);
        let least = if has_a_dead_end { Due::Either } else { Due::Mild };
        let counts = if kind == Kind::BlackHole { wanted.max(least) } else { Due::Yes };
        let own = self.findings.iter().filter(|it| it.0.kind == kind);
        own.map(|(_, &due)| due.min(counts)).max().unwrap_or_default()
    }
}

fn ends(header: &Header, oracle: &Oracle) -> Vec<(SwitchId, End)> {
    oracle.ends_from(header, &Vec::from_iter(oracle.network().switches().map(|it| it.0)))
}

/// A declared bridge delivers nothing that is another's.
fn is_delivered(header: &Header, oracle: &Oracle) -> bool {
    let is_bridged = |switch| oracle.route_of(switch, header) == AGGREGATE.parse().ok();
    ends(header, oracle).iter().any(|it| it.1 == End::Delivered && !is_bridged(it.0))
}

struct Trial {
    scene: Scene,
    switches: Vec<&'static str>,
    stories: BTreeMap<Header, Story>,
    undos: Vec<Step>,
    rng: StdRng,
}

impl Trial {
    fn new(seed: u64, is_firewalled: bool) -> Self {
        let fabric =
            if seed.is_multiple_of(2) { Fabric::new().with_border() } else { Fabric::new() };
        let fabric =
            if seed % 5 == 4 { fabric.with_bridge() } else { fabric.with_vip().with_tunnels() };
        let fabric = if is_firewalled { fabric.with_firewall() } else { fabric };
        let headers = PREFIXES.iter().chain(&OTHERS).flat_map(|it| {
            let dst: Prefix = it.parse().unwrap();
            PORTS.map(|dport| Header { dport, ..Header::to(VrfId(0), dst.family(), dst.bits()) })
        });
        let mut own = Self {
            scene: fabric.scene(),
            switches: fabric.tables.iter().map(|it| it.0).collect(),
            stories: headers.map(|it| (it, Story::default())).collect(),
            undos: Vec::new(),
            rng: StdRng::seed_from_u64(seed),
        };
        if seed.is_multiple_of(3) {
            let intent =
                json!({"id": "web", "must": "reach", "match": {"vrf": "default", "dst": RACKS[1]}});
            own.scene.world.declare(&intent);
        }
        own.follow(&Step::default());
        own
    }

    fn follow(&mut self, step: &Step) {
        let oracle = &self.scene.world.oracle;
        self.stories.iter_mut().for_each(|(header, it)| it.follow(header, oracle, step));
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
                let own = if dport == 0 {
                    json!({"dst": dst})
                } else {
                    json!({"dst": dst, "dport": dport})
                };
                filter(&own.to_string(), own, json!(["deny", "discard"].choose(rng)))
            }
        });
        let mut step = Step::from(change(network, switch, ops.collect()));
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
                let matching = expect(Kind::BlackHole, dst).matching;
                let own = self.stories.iter_mut().filter(|it| matching.holds(it.0));
                for (_, story) in own.filter(|_| PREFIXES.contains(&dst)) {
                    (story.owed, story.is_fenced) = (story.owed.min(Due::Either), false);
                }
            }
            _ => {
                let step = match self.rng.random_ratio(self.undos.len().min(4) as u32, 5) {
                    true => self.undos.remove(self.rng.random_range(..self.undos.len())),
                    false => self.harm(),
                };
                let expects = Vec::from_iter(step.expectations().cloned());
                let (step, judgement) = self.scene.world.record(step);
                let position = self.scene.world.ledger().head().position;
                let (ops, meant) =
                    (Vec::from_iter(step.ops()), expects.first().map(super::alerts::brief));
                println!("{position}: {ops:?} {:?} {meant:?}: {}", step.edits, judgement.outcome());
                self.follow(&step);
            }
        }
    }

    fn due(&self, header: &Header, kind: Kind) -> Due {
        let mut waived = self.scene.world.waivers.iter().map(|it| &it.expect);
        match waived.any(|it| it.kind == kind && it.matching.holds(header)) {
            true => Due::No,
            false => self.stories[header].due(kind),
        }
    }

    /// Returns how many headers had to page, and how many to be silent although they had a finding.
    fn judge(&mut self) -> Result<[usize; 2], String> {
        self.scene.settle();
        let mut counts = [0; 2];
        for kind in KINDS {
            let alerts = self.scene.leader.paged.values();
            let alerts = alerts.filter(|it| it["labels"]["kind"] == kind.to_string());
            let is_grave =
                |it: &Value| it["labels"]["severity"] == "critical" || kind == Kind::Inconsistent;
            for (header, story) in &self.stories {
                let names_it =
                    |it| named(it).iter().any(|own| own.holds(header.family, header.dst));
                let due = self.due(header, kind);
                if due == Due::Yes && !alerts.clone().any(|it| is_grave(it) && names_it(it)) {
                    let dst = header.family.address(header.dst);
                    return Err(format!(
                        "the {kind} of {dst}:{} is silent: {story:?}",
                        header.dport
                    ));
                }
                counts[0] += usize::from(due == Due::Yes);
                counts[1] +=
                    usize::from(due == Due::No && story.findings.keys().any(|it| it.kind == kind));
            }
            for alert in alerts {
                let due_of = |dst: Prefix| {
                    let own = self.stories.keys().filter(|it| dst.holds(it.family, it.dst));
                    own.map(|it| self.due(it, kind)).max().unwrap_or_default()
                };
                let all = BTreeMap::from_iter(named(alert).into_iter().map(|it| (due_of(it), it)));
                if all.contains_key(&Due::No)
                    || is_grave(alert) && all.keys().all(|it| *it < Due::Either)
                {
                    let own = self
                        .stories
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

fn named(alert: &Value) -> BTreeSet<Prefix> {
    let words = alert["annotations"]["destinations"].as_str().unwrap().split([',', ' ']);
    words.filter_map(|it| it.parse().ok()).collect()
}

fn check(seed: u64, is_firewalled: bool) -> Result<[usize; 2], String> {
    let (mut trial, mut counts) = (Trial::new(seed, is_firewalled), [0; 2]);
    let chance = [1.0, 0.5, 0.2][seed as usize / 30 % 3];
    for _ in 0..24 {
        trial.happen();
        let cuts = trial.stories.keys().filter(|it| it.dport == 0 && trial.rng.random_ratio(1, 10));
        trial.scene.leader.cuts = cuts.map(Key::of).collect();
        if trial.rng.random_bool(chance) {
            let [due, meant] = trial.judge().map_err(|it| format!("seed {seed}: {it}"))?;
            counts = [counts[0] + due, counts[1] + meant];
        }
    }
    Ok(counts)
}

fn check_all(is_firewalled: bool) {
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let seeds = number("HOPCHECK_FIRST_SEED", 0)..number("HOPCHECK_SEEDS", 90);
    let results = Vec::from_iter(seeds.map(|it| check(it, is_firewalled)));
    let wrong = Vec::from_iter(results.iter().filter_map(|it| it.clone().err()));
    assert!(wrong.is_empty(), "{} histories are wrong:\n{}", wrong.len(), wrong.join("\n"));
    let [due, meant] = [0, 1].map(|at| results.iter().flatten().map(|it| it[at]).sum::<usize>());
    assert!(due > 1000 && meant > 200, "{due} {meant}");
}

#[test]
fn every_unexpected_outage_pages_and_nothing_else_does() {
    check_all(false);
}

#[test]
fn so_it_is_beside_a_rack_that_admits_only_its_uplinks() {
    check_all(true);
}

#[test]
fn an_expected_break_for_one_port_is_silent_after_three_overlapping_outages() {
    for seed in [147, 324] {
        check(seed, false).unwrap();
    }
}

#[test]
fn so_is_an_expected_fault_for_one_port_in_a_sweep_with_no_new_step() {
    check(397, false).unwrap();
}

#[test]
#[should_panic(expected = "a needless page")]
fn known_issue_ports_that_a_firewall_always_denied_are_never_critical() {
    for seed in [263, 564, 781] {
        check(seed, true).unwrap();
    }
}

#[test]
fn a_translated_address_pages_beside_overlapping_faults() {
    for seed in [566, 696, 877, 955] {
        check(seed, false).unwrap();
    }
}

#[test]
fn but_only_warns_once_its_dead_end_is_gone_if_it_was_retired() {
    for seed in [427, 991] {
        check(seed, false).unwrap();
    }
}

#[test]
#[should_panic(expected = "is silent")]
fn known_issue_a_rewritten_address_pages_beside_a_firewalled_rack() {
    for seed in [143, 273, 291, 471, 693, 737, 883] {
        check(seed, true).unwrap();
    }
}

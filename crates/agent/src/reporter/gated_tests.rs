//! A controller and a switch take turns, and the record is held against what they did.

use std::time::Instant;

use hopcheck_model::{Action, Filter, Match, Stage};

use super::tests::{claim, route};
use super::*;
use crate::inheritance::Inheritance;

mod filters;
mod links;
mod placing;
mod steps;

struct Scene {
    reporter: Reporter,
    /// What the switch has, and all that is recorded.
    switch: Tables,
    listed: Vec<Filter>,
    log: Vec<Change>,
    /// The log's length after each report had come. A gated change may take the next place then.
    pauses: Vec<usize>,
    /// The reports in the order of their sending.
    sent: Vec<Change>,
    now: Instant,
}

const PATIENCE: Duration = Duration::from_secs(30);

fn reporter(seq: usize) -> Reporter {
    Reporter::new(SwitchId(0), Vec::new(), Seq(seq as u64), PATIENCE, claim(), Box::new(|_| 64))
}

impl Scene {
    /// The switch has route 0, and the agent knows of the controller.
    fn new() -> Scene {
        let (switch, log, now) = (Tables::default(), Vec::new(), Instant::now());
        let mut scene = Scene {
            reporter: reporter(0),
            switch,
            listed: Vec::new(),
            log,
            pauses: Vec::new(),
            sent: Vec::new(),
            now,
        };
        scene.write(route(0, true));
        scene.gate(route(9, true));
        scene.write(route(9, true));
        scene
    }

    fn settle(&mut self) {
        let mut held = BTreeMap::new();
        loop {
            if let Some((id, change)) = self.reporter.poll_change() {
                self.sent.push(change.clone());
                assert!(held.insert(change.seq.0, (id, change.clone())).is_none());
                while let Some((id, change)) = held.remove(&(self.log.len() as u64 + 1)) {
                    self.log.push(change);
                    self.reporter.handle_recorded(id);
                }
                self.pauses.push(self.log.len());
            } else if let Some(Reading { after, .. }) = self.reporter.poll_fetch() {
                let changes = Some(self.log[after.0 as usize..].to_vec());
                self.reporter.handle_recorded_changes(
                    Seq(self.log.len() as u64),
                    changes,
                    self.now,
                );
            } else {
                return assert!(held.is_empty(), "a report has the wrong `seq`");
            }
        }
    }

    /// Gates a change, of which the agent doesn't hear yet.
    fn record(&mut self, ops: Vec<Op>) {
        self.log.push(Change::new(SwitchId(0), Seq(self.log.len() as u64 + 1), ops));
    }

    fn gate_all(&mut self, steps: &[Vec<Op>]) {
        steps.iter().for_each(|ops| self.record(ops.clone()));
        self.wait(Duration::ZERO);
    }

    fn gate(&mut self, ops: Vec<Op>) {
        self.gate_all(&[ops]);
    }

    fn wait(&mut self, time: Duration) {
        self.now += time;
        self.reporter.handle_comparison_due();
        self.settle();
    }

    /// Returns the operations of each report that follows.
    fn write(&mut self, ops: Vec<Op>) -> Vec<Vec<Op>> {
        let before = self.log.len();
        ops.iter().for_each(|op| self.switch.apply(op));
        self.reporter.handle_listing(Listing(self.listed.clone()), &ops);
        self.reporter.handle_observed(10, ops);
        self.settle();
        self.log[before..].iter().map(|it| it.ops.clone()).collect()
    }

    /// The switch does this while no agent runs. The next one reads the changes after the first `old`.
    fn restart(&mut self, old: usize, meanwhile: Vec<Op>) {
        meanwhile.iter().for_each(|op| self.switch.apply(op));
        self.reporter = reporter(self.log.len());
        let earlier = Some(self.log[..old].iter().flat_map(|it| &it.ops).collect());
        let (tables, latest) = (self.cut(), self.log[old..].to_vec());
        self.reporter.handle_inheritance(Inheritance { tables, latest, earlier }, self.now);
        self.write(self.switch.to_ops());
    }

    fn cut(&self) -> Tables {
        self.log.iter().flat_map(|it| &it.ops).collect()
    }

    fn action(&self, number: u32) -> Option<Action> {
        self.cut().routes.remove(&route(number, true)[0].route().unwrap())
    }

    fn doubted(&self) -> Vec<Match> {
        self.cut().unmodelled.values().map(|it| it.matching).collect()
    }

    fn ids(&self) -> Vec<String> {
        self.cut().filters.keys().map(|it| it.to_string()).collect()
    }
}

fn set(number: u32, action: Action) -> Vec<Op> {
    let (vrf, dst) = route(number, true)[0].route().unwrap();
    vec![Op::SetRoute { vrf, dst, action }]
}

fn to(number: u32) -> Match {
    let (vrf, dst) = route(number, true)[0].route().unwrap();
    Match::route(vrf, dst)
}

fn ban(id: &str) -> Vec<Op> {
    let (id, matching, action) = (id.into(), to(5), Action::Deny);
    let filter = Filter { id, stage: Stage::In, priority: 0, ports: None, matching, action };
    vec![Op::SetFilter(filter.into())]
}

fn lift(id: &str) -> Vec<Op> {
    vec![Op::DeleteFilter { id: id.into() }]
}

fn port(up: bool) -> Vec<Op> {
    vec![Op::SetPort { port: "p".into(), up }]
}

#[test]
fn a_switch_amid_steps_that_end_where_it_stood_is_reported_and_then_in_doubt() {
    for (gated, written, packets) in [
        ([route(1, true), route(1, false)], [route(1, true), route(1, false)], to(1)),
        ([port(false), port(true)], [port(false), port(true)], Match::ANY),
        ([ban("ban"), lift("ban")], [ban("nft 1"), lift("nft 1")], to(5)),
    ] {
        let mut scene = Scene::new();
        scene.gate_all(&gated);
        assert_eq!(scene.cut(), scene.switch);
        assert_eq!(scene.write(written[0].clone())[0], gated[0], "it has a verdict of its own");
        assert_eq!(scene.doubted(), [packets]);
        assert!(scene.write(route(2, true)).len() == 1 && scene.doubted() == [packets]);
        assert_eq!(scene.write(written[1].clone())[1], gated[1]);
        assert_eq!(scene.cut(), scene.switch);
        scene.write(written[0].clone());
        assert_eq!(scene.doubted(), [], "the steps are used up");
    }
}

#[test]
fn the_doubt_outlasts_a_restart_and_ends_with_the_wait() {
    for restarts_first in [false, true] {
        let mut scene = Scene::new();
        scene.gate_all(&[route(1, true), route(1, false)]);
        if restarts_first {
            scene.restart(1, Vec::new());
        }
        scene.write(route(1, true));
        scene.restart(1, Vec::new());
        assert_eq!((scene.action(1), scene.doubted()), (Some(Action::Deliver), vec![to(1)]));
        scene.wait(PATIENCE);
        assert_eq!(scene.cut(), scene.switch);
    }
}

#[test]
fn a_step_that_is_gated_after_those_stays_while_the_switch_goes_through_them() {
    let mut scene = Scene::new();
    scene.gate_all(&[route(1, true), route(1, false)]);
    scene.gate(set(1, Action::Deny));
    scene.restart(1, Vec::new());
    for step in [route(1, true), route(1, false), set(1, Action::Deny)] {
        assert!(scene.write(step).is_empty());
    }
    assert_eq!(scene.cut(), scene.switch);
}

#[test]
fn what_the_switch_did_to_a_gated_route_while_no_agent_ran_is_in_the_resync() {
    for (meanwhile, action) in [
        (Vec::new(), Some(Action::Deny)),
        (set(0, Action::Discard), Some(Action::Discard)),
        (route(0, false), None),
    ] {
        let mut scene = Scene::new();
        scene.gate(set(0, Action::Deny));
        scene.restart(1, meanwhile);
        assert_eq!(scene.action(0), action);
        scene.gate(set(0, Action::Ports(["p"].into_iter().collect())));
        let gated = scene.action(0);
        scene.restart(1, Vec::new());
        assert_eq!(scene.action(0), gated, "the next one is awaited");
    }
}

#[test]
#[should_panic = "the gated route is still recorded"]
fn known_issue_an_installed_route_that_goes_while_no_agent_runs_is_not_awaited_again() {
    let mut scene = Scene::new();
    scene.restart(1, route(9, false));
    assert_eq!(scene.action(9), None, "the gated route is still recorded");
}

#[test]
fn a_filter_keeps_a_controllers_id_and_no_old_one_of_the_agents() {
    let mut scene = Scene::new();
    scene.write(ban("nft t c 4"));
    scene.restart(scene.log.len(), [lift("nft t c 4"), ban("nft t c 7")].concat());
    assert_eq!(scene.ids(), ["nft t c 7"]);
    scene.write(lift("nft t c 7"));

    scene.gate(ban("route leak"));
    scene.write(ban("nft t c 8"));
    scene.restart(scene.log.len(), Vec::new());
    assert_eq!(scene.ids(), ["route leak"]);
    scene.write([lift("nft t c 8"), ban("nft t c 9")].concat());
    assert_eq!(scene.ids(), ["route leak"]);
    assert_eq!(scene.write(lift("nft t c 9")), [lift("route leak")]);
}

#[test]
fn the_gated_deletion_of_a_filter_outlasts_a_restart_but_hides_no_new_filter() {
    let mut scene = Scene::new();
    scene.gate(ban("ban"));
    scene.write(ban("nft 1"));
    let old = scene.log.len();
    scene.gate(lift("ban"));
    scene.restart(old, Vec::new());
    assert!(scene.ids().is_empty());
    scene.write(lift("nft 1"));
    scene.write(ban("nft 2"));
    scene.restart(old, Vec::new());
    assert_eq!(scene.ids(), ["nft 2"]);
}

fn premise(why: &str) -> Vec<Op> {
    let claim = hopcheck_model::Claim::Port { port: "p".into(), up: true };
    vec![Op::SetPremise(hopcheck_model::Premise { id: "p".into(), claim, why: why.into() }.into())]
}

#[test]
fn a_gated_premise_stays_for_as_long_as_its_route_is_awaited() {
    for gated in [premise("new"), vec![Op::DeletePremise { id: "p".into() }]] {
        let gated = [route(1, true), gated].concat();
        let begin = |restarts| {
            let mut scene = Scene::new();
            scene.write(premise("old"));
            scene.gate(gated.clone());
            if restarts {
                scene.restart(1, Vec::new());
            }
            scene.write(route(2, true));
            assert_eq!(scene.cut().premises, Tables::from_iter(&gated).premises);
            scene
        };
        for restarts in [false, true] {
            assert!(begin(restarts).write(gated.clone()).is_empty(), "it is installed");

            let other = set(1, Action::Deny);
            assert_eq!(begin(restarts).write(other.clone()), [[other, premise("old")].concat()]);

            let mut scene = begin(restarts);
            scene.wait(PATIENCE);
            assert_eq!(scene.log.last().unwrap().ops, [route(1, false), premise("old")].concat());
        }
    }
}

#[test]
fn a_gated_premise_that_the_switch_never_has_is_put_right_with_no_complaint() {
    let mut scene = Scene::new();
    scene.gate([route(1, true), premise("new")].concat());
    scene.write(route(1, true));
    assert_eq!(scene.cut(), scene.switch);
    scene.wait(PATIENCE);
    assert!(scene.log.iter().all(|it| it.meta.is_none()));
}

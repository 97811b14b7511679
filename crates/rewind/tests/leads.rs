//! A second look at a suspected step is narrowed by the first, and must find all that a full one would.

use std::sync::Arc;

use hopcheck_engine::Engine;
use hopcheck_model::json::{parse_change, parse_network};
use hopcheck_model::{Judgement, Kind, Position, Scope, Step, SwitchId};
use hopcheck_order::review::{Found, Review, Task};
use hopcheck_order::{Stamp, Timing};
use hopcheck_rewind::History;

const NETWORK: &str = r#"{
  "switches": [{"name": "in"}, {"name": "mid", "transit": true}, {"name": "out", "transit": true}],
  "links": [["in", "mid", "mid", "in"], ["mid", "out", "out", "mid"]]}"#;
const ONWARD: &str = r#"{"ports": ["mid"]}"#;
const SUSPECT: Position = Position(1);

/// `mid` has dropped 10.0.0.0/8 at 2 s, and nothing is known of `in`.
struct Shard {
    engine: Engine,
    history: History,
    through: Position,
}

impl Shard {
    fn new(action_at_in: &str) -> Self {
        let network = Arc::new(parse_network(NETWORK.as_bytes()).unwrap());
        let engine = Engine::new(network, Scope::everything());
        let mut shard = Self { engine, history: History::default(), through: SUSPECT };
        for (switch, dst, action) in [
            ("in", "10.0.0.0/8", action_at_in),
            ("mid", "10.0.0.0/8", r#"{"ports": ["out"]}"#),
            ("out", "10.0.0.0/8", r#""deliver""#),
        ] {
            let change = &shard.route(switch, dst, action).changes[0];
            shard.engine.load(change.switch, &change.ops);
        }
        shard.engine.finish_load();
        shard.place(&shard.route("mid", "10.0.0.0/8", r#""discard""#), 2_000_000, 0);
        shard
    }

    fn route(&self, switch: &str, dst: &str, action: &str) -> Step {
        let op = format!(r#"{{"op": "set_route", "dst": "{dst}", "action": {action}}}"#);
        let line = format!(r#"{{"switch": "{switch}", "seq": 1, "ops": [{op}]}}"#);
        parse_change(self.engine.network(), line.as_bytes()).unwrap().into()
    }

    fn place(&mut self, step: &Step, at_us: u64, behind_us: u64) {
        let stamp = Stamp { at_us, behind_us, timing: Timing::Reported, unchecked: false };
        self.history.judge(&mut self.engine, self.through, step, Some(stamp));
    }

    /// Its own rewind is left to another replica.
    fn report_late(&mut self, dst: &str, action: &str) {
        self.through = self.through.next();
        self.place(&self.route("in", dst, action), 1_000_000, 1_000_000);
    }

    fn look(&mut self, is_stale: bool, is_told: bool) -> Judgement {
        let review = Review {
            trails: Vec::new(),
            through: self.through,
            unsure: is_stale.then_some((SwitchId(0), 0)).into_iter().collect(),
            gaps: Vec::new(),
            near_us: 2000,
            blur_us: 50_000,
            told: is_told.then_some((SUSPECT, Kind::BlackHole, None)).into_iter().collect(),
            task: Task::Rewind {
                late: vec![],
                again: vec![SUSPECT],
                searched: vec![],
                is_quick: false,
                fresh: SUSPECT..SUSPECT,
            },
        };
        let found = Found::merge(self.history.review(&self.engine, &review));
        found.into_iter().next().map(|it| it.judgement).unwrap_or_default()
    }

    /// The second octet of the one firm witness, once `in` has caught up.
    fn firm_octet(&mut self) -> u8 {
        let [witness] = &self.look(false, false).violations[..] else { panic!("there is none") };
        witness.header.resolve(self.engine.network()).unwrap().dst.to_be_bytes()[1]
    }
}

#[test]
fn a_suspicion_stays_open_until_its_switch_has_caught_up() {
    let mut shard = Shard::new(ONWARD);
    for _ in 0..3 {
        let judgement = shard.look(true, false);
        assert_eq!((judgement.violations.len(), judgement.suspected.len()), (0, 1));
    }
    assert_eq!(shard.firm_octet(), 0);
}

#[test]
fn a_late_report_that_clears_the_witness_leaves_the_other_addresses() {
    let mut shard = Shard::new(ONWARD);
    assert_eq!(shard.look(true, false).suspected.len(), 1);
    shard.report_late("10.0.0.0/9", r#""deny""#);
    assert_eq!(shard.firm_octet(), 128);
}

#[test]
fn a_late_report_can_bring_a_fault_where_the_first_look_had_none() {
    let mut shard = Shard::new(r#""deny""#);
    assert!(shard.look(true, false).is_safe());
    shard.report_late("10.7.0.0/16", ONWARD);
    assert_eq!(shard.firm_octet(), 7);
}

#[test]
fn a_finding_that_a_leader_has_lost_is_found_again() {
    let mut unheard = Shard::new(ONWARD);
    assert_eq!([unheard.firm_octet(), unheard.firm_octet()], [0, 0]);
    let mut unpublished = Shard::new(ONWARD);
    assert!(unpublished.look(false, true).is_safe());
    assert_eq!(unpublished.firm_octet(), 0);
}

//! A gated change is no report, and passes only beside the blind spots that it was judged with.

use hopcheck_cluster::message::{GateMode, Refused, RefusedReport, ToLeader};
use hopcheck_model::{Change, Outcome, Reason, Verdict};

use crate::gate_queue::{empty, ring_world, route};
use crate::world::{GATEWAY, World};

impl World {
    /// Has a report refused as if it had an unknown field.
    pub fn refuse(&mut self, report: &Change) {
        let (ticket, name) = (self.sent.len(), self.leader.network().switch_name(report.switch));
        let reports = vec![(name.clone(), RefusedReport::of(report))];
        let verdict = Verdict::refused(None, None, "malformed").into();
        let line =
            Refused { ticket: ticket as u64, reports, sending: None, attempt: None, verdict };
        self.sent.push((report.clone(), Vec::new()));
        self.leader.handle_gateway(GATEWAY, ToLeader::Refuse(vec![line]));
        assert_eq!(self.verdict(ticket).result, Outcome::Refused);
    }

    pub fn blind(&self) -> Vec<String> {
        self.leader.status().blind_spots.iter().map(|it| it.switch.to_string()).collect()
    }

    fn ask(&mut self, mode: GateMode, step: Vec<Change>) -> Verdict {
        self.submit_step(mode, step);
        self.verdict(self.sent.len() - 1)
    }
}

#[test]
fn a_gated_change_with_the_seq_of_a_refused_report_is_not_taken_for_it() {
    let mut world = ring_world();
    let reports = [route(1, 1, "10.0.8.1", "host"), route(1, 2, "10.0.8.2", "host")];
    let other = route(1, 1, "10.0.9.1", "host");
    world.refuse(&reports[0]);
    for mode in [GateMode::DryRun, GateMode::IfSafe] {
        for change in [other.clone(), empty(1, 1, &[])] {
            assert_eq!(world.ask(mode, vec![change]).unknown_reason(), Some(Reason::BlindSpot));
        }
    }
    world.refuse(&reports[1]);
    let half = world.ask(GateMode::IfSafe, vec![other, reports[1].clone()]);
    assert_eq!(half.unknown_reason(), Some(Reason::BlindSpot));
    assert_eq!(world.blind(), ["s1"]);
    // Their own operations leave the record as the switch is.
    assert_eq!(world.ask(GateMode::IfSafe, reports.into()).result, Outcome::Safe);
    assert!(world.blind().is_empty());
}

#[test]
fn a_change_does_not_pass_if_a_switch_on_its_way_goes_blind_while_it_is_judged() {
    let refused = |world: &mut World| world.refuse(&route(2, 1, "10.0.3.0/25", "left"));
    let held = |world: &mut World| world.submit(route(2, 2, "10.0.3.0/25", "left"));
    let causes: [&dyn Fn(&mut World); 2] = [&refused, &held];
    for mode in [GateMode::IfSafe, GateMode::DryRun] {
        for go_blind in causes {
            let mut world = ring_world();
            world.submit(route(1, 1, "10.0.3.0/25", "host"));
            world.verdict(0);
            world.pause_verifiers(true);
            world.submit_step(mode, vec![route(1, 2, "10.0.3.0/25", "right")]);
            world.ticks(2);
            go_blind(&mut world);
            world.tick();
            assert_eq!(world.blind(), ["s2"]);
            world.pause_verifiers(false);
            assert_eq!(world.verdict(1).unknown_reason(), Some(Reason::BlindSpot), "{mode:?}");
        }
    }
}

#[test]
fn brief_holds_that_never_cease_do_not_starve_a_change() {
    let mut world = ring_world();
    let added =
        (4..200).map(|it| format!(r#"{{"op": "add_switch", "switch": "s{it}", "transit": true}}"#));
    world.edit(None, &[&format!(r#"{{"edits": [{}]}}"#, Vec::from_iter(added).join(","))]);
    world.submit_if_safe(route(1, 1, "10.0.1.1", "host"));
    for switch in 5..200 {
        world.submit(empty(switch, 2, &[]));
        world.submit(empty(switch - 1, 1, &[]));
        world.tick();
    }
    assert!(!world.sent[0].1.is_empty() && world.fate(0).is_ok());
}

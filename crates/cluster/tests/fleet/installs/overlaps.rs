//! A change overlaps all that its verdict read, and an undo sets back just those that counted on its change.

use super::*;
use crate::lines::via;

const A: &str = "10.0.8.1";

fn policy(id: &str, dst: &str) -> String {
    format!(
        r#"{{"op": "set_filter", "id": "{id}", "priority": 1,
        "match": {{"vrf": "default", "dst": "{dst}"}}, "action": {{"ports": ["host"]}}}}"#
    )
}

impl World {
    fn pass_op(&mut self, switch: &str, op: &str) {
        let ticket = self.gate(switch, "", &[op]);
        self.fate(ticket).unwrap();
    }

    /// Has s3 report enough filters for the leader to narrow later ones to their prefixes.
    pub(super) fn narrow_filters(&mut self) {
        let delete = r#"{"op": "delete_filter", "id": "none"}"#;
        (1..40).for_each(|seq| self.report("s3", seq, &[delete]));
        self.ticks(SECOND);
    }
}

#[test]
fn a_tunnel_waits_for_a_route_to_its_end_that_was_gated_before_any_tunnel_led_there() {
    let tunnel = |dst| via(dst, r#"{"encap": {"dst": "10.0.8.1"}}"#);
    for fails_over in [false, true] {
        let mut world = ring_world();
        world.pass("s1", A);
        world.report("s3", 1, &[&tunnel("172.16.0.1")]);
        world.ticks(SECOND);
        // One makes a tunnel of its own, and one only leads into the first.
        world.pass_op("s2", &tunnel("172.16.0.2"));
        world.pass_op("s2", &out_of("172.16.0.1", "right"));
        if fails_over {
            world.ticks(SECOND);
            world.replace_leader();
        }
        let waits = [1, 2].map(|seq| world.wait("s2", seq));
        assert_eq!(waits.map(|it| world.still_waits(it)), [true; 2]);
        world.confirm("s1", 1);
        assert!(waits.into_iter().all(|it| world.told(it) == InstallAnswer::Clear));
    }
}

#[test]
fn a_filter_waits_for_the_deletion_that_freed_its_id() {
    let mut world = ring_world();
    world.report("s1", 1, &[&policy("10", A)]);
    world.narrow_filters();
    world.pass_op("s1", r#"{"op": "delete_filter", "id": "10"}"#);
    world.pass_op("s1", &policy("20", "10.0.10.1"));
    world.pass_op("s1", &policy("10", "10.0.9.1"));
    let [other, reused] = [3, 4].map(|seq| world.wait("s1", seq));
    assert_eq!(world.told(other), InstallAnswer::Clear);
    world.confirm("s1", 3);
    assert!(world.still_waits(reused));
    world.confirm("s1", 2);
    assert_eq!(world.told(reused), InstallAnswer::Clear);
}

#[test]
fn undoing_a_change_that_counted_as_installed_sets_back_those_on_top_of_it() {
    for (is_gated, fails_over) in [(true, false), (false, false), (true, true), (false, true)] {
        let mut world = ring_world();
        match is_gated {
            true => world.pass("s0", A),
            false => world.report("s0", 1, &[&out_of(A, "host")]),
        }
        world.ticks(25 * SECOND);
        world.pass("s1", A);
        world.pass("s2", "10.0.9.1");
        world.ticks(7 * SECOND);
        world.take_back("s0", 1);
        if fails_over {
            world.replace_leader_after(0);
        }
        let [behind, apart] = ["s1", "s2"].map(|it| world.wait(it, 1));
        assert_eq!(world.told(behind), gate_again("s0 seq 1, which has been undone"));
        assert_eq!(world.told(apart), InstallAnswer::Clear);
    }
}

#[test]
fn an_inverse_sets_back_an_earlier_writer_only_if_it_has_another_value() {
    for is_true_inverse in [true, false] {
        let mut world = ring_world();
        world.pass("s1", A);
        world.pass_op("s1", &crate::lines::forked(A));
        let answer = if is_true_inverse {
            world.take_back("s1", 2);
            InstallAnswer::Clear
        } else {
            let more = r#""seq": 3, "meta": {"undoes": 2},"#;
            world.submit(world.change("s1", more, &[&out_of(A, "right")]));
            world.ticks(SECOND);
            gate_again("s1 seq 1, which a report has since overwritten")
        };
        let first = world.wait("s1", 1);
        assert_eq!(world.told(first), answer);
    }
}

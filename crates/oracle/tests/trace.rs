//! A trace's answer is bounded, however many paths are asked for.

use hopcheck_model::{Action, End, Network, Op, SwitchId, Trace, VrfId, json};
use hopcheck_oracle::Oracle;

/// Each switch of a ring delivers the packet, or sends it on to the next.
fn trace_round(switches: u32) -> Trace {
    let mut network = Network::default();
    network.add_vrf("default").unwrap();
    for index in 0..switches {
        let switch = network.add_switch(&format!("s{index}"), false).unwrap();
        network.add_edge_port(switch, "host").unwrap();
    }
    for index in 0..switches {
        let next = SwitchId((index + 1) % switches);
        network.add_link((SwitchId(index), "right"), (next, "left")).unwrap();
    }
    let header = json::parse_header(&network, br#"{"dst": "10.0.0.1"}"#).unwrap();
    let action = Action::Ports(["host", "right"].into_iter().collect());
    let route = [Op::SetRoute { vrf: VrfId(0), dst: "10.0.0.0/8".parse().unwrap(), action }];
    let mut oracle = Oracle::new(network.into());
    (0..switches).for_each(|it| oracle.load(SwitchId(it), &route));
    oracle.trace(&header, (SwitchId(0), None), 100_000).0
}

#[test]
fn too_many_hops_leave_a_trace_incomplete_but_with_each_kind_of_end() {
    assert!(trace_round(100).complete);
    let trace = trace_round(2000);
    let hops: usize = trace.paths.iter().map(|it| it.hops.len()).sum();
    assert!(hops < 300_000 && !trace.complete && !trace.too_complex, "{hops}");
    assert!(
        [End::Loop, End::Delivered].iter().all(|&end| trace.paths.iter().any(|it| it.end == end))
    );
}

//! What OpenFlow's tables and groups do. `packets` tries many more against Open vSwitch itself.

use hopcheck_feeds::Format;

use crate::Model;
use crate::by_hand::via;

fn switch(flows: &str, groups: &str) -> Model {
    let ports = " 1(a): addr:0\n state: LIVE\n 2(b): addr:0\n state: 0\n 3(c): addr:0\n state: LIVE
 4(d): addr:0\n config: NO_FWD\n LOCAL(s): addr:0\n config: PORT_DOWN";
    Model::new(
        Format::Ovs,
        &[("s.ports.txt", ports), ("s.flows.txt", flows), ("s.groups.txt", groups)],
    )
}

#[test]
fn a_table_miss_casts_doubt_only_on_the_packets_that_miss() {
    let flows =
        " priority=5,ip,nw_dst=10.0.0.0/8 actions=output:2\n priority=0 actions=CONTROLLER:65535";
    switch(flows, "").expect(&[("s:a 10.0.0.1", "delivered s:b"), ("s:a 11.0.0.1", "unknown")]);
}

#[test]
fn registers_and_written_fields_steer_later_tables() {
    let flows = " in_port=1 actions=load:0x1->NXM_NX_REG1[3],resubmit(,1)
 ip,in_port=2 actions=mod_nw_dst:10.0.0.1,resubmit(,1),output:1
 in_port=3 actions=goto_table:1
 table=1, priority=9,xreg0=0x8/0x8 actions=output:2
 table=1, priority=5,ip,nw_dst=10.0.0.1 actions=output:3
 table=1, priority=1,tcp actions=output:4";
    switch(flows, "").expect(&[
        ("s:a 11.0.0.1", "delivered s:b"),
        ("s:b 11.0.0.1", "delivered s:a, delivered s:c"),
        ("s:c 11.0.0.1", "discard s"),
        ("s:c 11.0.0.1 proto=6", "unlinked_port s:d (dead)"),
    ]);
}

#[test]
fn of_overlapping_flows_with_one_priority_either_may_act() {
    let flows = " tcp actions=output:2\n ip,nw_dst=10.0.0.0/8 actions=output:3";
    switch(flows, "")
        .expect(&[("s:a 10.0.0.1 proto=6", "unknown"), ("s:a 10.0.0.1", "delivered s:c")]);
}

#[test]
fn a_select_group_goes_by_weight_and_loses_what_it_would_send_back() {
    let groups = " group_id=1,type=select,bucket=weight:0,actions=output:1,bucket=actions=output:2,bucket=actions=group:2
 group_id=2,type=indirect,bucket=actions=output:3";
    switch(" ip actions=group:1", groups).expect(&[
        ("s:a 10.0.0.1", "delivered s:b, delivered s:c"),
        ("s:b 10.0.0.1", "delivered s:c, unlinked_port s:b (dead)"),
    ]);
}

#[test]
fn a_port_that_is_up_may_not_be_live_and_the_local_one_may_be_down() {
    let groups = " group_id=1,type=ff,bucket=watch_port:2,actions=output:2,bucket=watch_port:3,actions=output:3";
    switch(" ip actions=group:1\n ipv6 actions=LOCAL", groups)
        .expect(&[("s:a 10.0.0.1", "delivered s:c"), ("s:a fd00::1", "discard s")]);
}

#[test]
fn bits_move_between_registers_and_no_source_is_a_group() {
    let flows = " priority=9,dl_src=01:00:00:00:00:00/01:00:00:00:00:00 actions=drop
 priority=5,tcp actions=load:0x5->NXM_NX_REG3[4..7],resubmit(,1)
 priority=5,udp actions=move:NXM_OF_IP_SRC[]->NXM_NX_REG3[],resubmit(,1)
 priority=1 actions=resubmit(,1)
 table=1, actions=move:NXM_NX_REG3[5..6]->NXM_NX_REG4[0..1],resubmit(,2)
 table=2, priority=9,reg4=0x2 actions=output:3
 table=2, priority=1 actions=output:2";
    switch(flows, "").expect(&[
        ("s:a 10.0.0.1 proto=6", "delivered s:c"),
        ("s:a 10.0.0.1 proto=17", "unknown"),
        ("s:a 10.0.0.1", "delivered s:b"),
    ]);
}

#[test]
fn a_route_may_be_for_multicast() {
    switch(" ip,nw_dst=239.0.0.0/8 actions=output:2", "")
        .expect(&[("s:a 239.1.1.1", "delivered s:b")]);
}

#[test]
fn what_is_written_into_a_frame_may_matter_to_the_next_switch() {
    for (actions, wanted) in [
        ("push_vlan:0x8100,set_field:02:00:00:00:00:01->eth_src", "delivered s:b"),
        ("push_vlan:0x8100,push_vlan:0x88a8", "unknown"),
        ("set_field:01:00:00:00:00:01->eth_src", "unknown"),
        ("mod_dl_src:01:00:00:00:00:01", "unknown"),
    ] {
        switch(&format!(" ip actions={actions},output:2"), "").expect(&[("s:a 10.0.0.1", wanted)]);
    }
}

#[test]
fn where_no_port_is_live_only_openflow_1_0_says_nothing_by_that() {
    for (version, wanted) in [("", "delivered s:b"), ("(OF1.3) ", "unknown")] {
        let ports =
            format!("OFPST_PORT_DESC reply {version}(xid=0x2):\n 1(a): addr:0\n 2(b): addr:0");
        let groups = " group_id=1,type=ff,bucket=watch_port:2,actions=output:2";
        let files = [
            ("s.ports.txt", &ports[..]),
            ("s.flows.txt", " ip actions=group:1"),
            ("s.groups.txt", groups),
        ];
        Model::new(Format::Ovs, &files).expect(&[("s:a 10.0.0.1", wanted)]);
    }
}

#[test]
fn a_mark_may_come_from_another_bridge() {
    for (marking, wanted) in [("", "delivered t:b"), ("set_field:0x1->pkt_mark,", "unknown")] {
        let ports = " 1(a): addr:0\n 2(b): addr:0";
        let files = [
            ("cabling.json", r#"{"links": [["s", "b", "t", "a"]]}"#),
            ("s.ports.txt", ports),
            ("s.flows.txt", &format!(" ip actions={marking}output:2")),
            ("t.ports.txt", ports),
            (
                "t.flows.txt",
                " priority=9,pkt_mark=0x1 actions=drop\n priority=1,ip actions=output:2",
            ),
        ];
        Model::new(Format::Ovs, &files).expect(&[("s:a 10.0.0.1", wanted)]);
    }
}

#[test]
fn a_port_that_spanning_tree_blocks_neither_sends_nor_receives() {
    let tree = "---- s ----\n  Interface  Role       State      Cost     Pri.Nbr \n  ---------- ---------- ---------- -------- -------
  a          Designated Forwarding 2000     128.1\n  b          Alternate  Discarding 2000     128.2\n";
    let flows = " tcp actions=output:2\n udp actions=output:3";
    let ports = " 1(a): addr:0\n 2(b): addr:0\n 3(c): addr:0";
    Model::new(Format::Ovs, &[("s.ports.txt", ports), ("s.flows.txt", flows), ("s.stp.txt", tree)])
        .expect(&[
            ("s:a 10.0.0.1 proto=6", "unlinked_port s:b (dead)"),
            ("s:b 10.0.0.1 proto=17", "discard s"),
            ("s:a 10.0.0.1 proto=17", "delivered s:c"),
        ]);
}

#[test]
fn spanning_tree_lists_only_ten_bytes_of_a_ports_name() {
    let ports = " 1(a): addr:0\n 2(enp94s0f1np1): addr:0\n 3(OTHER): addr:0";
    let (blocked, open) = ("Alternate Discarding", "Designated Forwarding");
    for (other, rows, wanted) in [
        ("enp94s0f0np0): addr:0", &[blocked][..], "unlinked_port s:enp94s0f1np1 (dead)"),
        ("enp94s0f1np2): addr:0", &[blocked, blocked], "unlinked_port s:enp94s0f1np1 (dead)"),
        ("enp94s0f1np2): addr:0", &[blocked, open], "unknown"),
        ("enp94s0f1np2): addr:0", &[open, open], "delivered s:enp94s0f1np1"),
        (
            "enp94s0f1np2): addr:0\n state: LINK_DOWN",
            &[open, "Disabled Discarding"],
            "delivered s:enp94s0f1np1",
        ),
    ] {
        let ports = ports.replace("OTHER): addr:0", other);
        let tree =
            String::from_iter(rows.iter().map(|it| format!("  enp94s0f1n {it} 2000 128.1\n")));
        let flows = " ip actions=output:2";
        Model::new(
            Format::Ovs,
            &[("s.ports.txt", &ports), ("s.flows.txt", flows), ("s.stp.txt", &tree)],
        )
        .expect(&[("s:a 10.0.0.1", wanted)]);
    }
}

#[test]
fn another_bridges_spanning_tree_blocks_no_port() {
    let tree = "---- br1 ----\n  enp94s0f1. Designated Forwarding 2000 128.1
---- br2 ----\n  enp94s0f1. Alternate Discarding 2000 128.1";
    let (open, blocked) = ("delivered s:enp94s0f1.30", "unlinked_port s:enp94s0f1.30 (dead)");
    for (bridge, wanted) in [("br0", open), ("br1", open), ("br2", blocked)] {
        let ports = format!(" 1(a): addr:0\n 2(enp94s0f1.30): addr:0\n LOCAL({bridge}): addr:0");
        let flows = " ip actions=output:2";
        let files = [("s.ports.txt", &*ports), ("s.flows.txt", flows), ("s.stp.txt", tree)];
        Model::new(Format::Ovs, &files).expect(&[("s:a 10.0.0.1", wanted)]);
    }
}

#[test]
fn a_switchs_own_vlan_tag_comes_back_by_a_second_link() {
    let ports = " 1(a): addr:0\n 2(b): addr:0\n 3(c): addr:0\n 4(d): addr:0";
    let flows = " in_port=1 actions=push_vlan:0x8100,output:2
 in_port=3 actions=push_vlan:0x8100,output:4";
    let model = |more: &str| {
        let files = [
            ("cabling.json", &*format!(r#"{{"links": [["s", "c", "t", "c"]{more}]}}"#)),
            ("s.ports.txt", ports),
            ("t.ports.txt", ports),
            ("s.flows.txt", flows),
            ("t.flows.txt", " in_port=2 actions=output:3"),
        ];
        Model::new(Format::Ovs, &files)
    };
    model(r#", ["s", "b", "t", "b"]"#).expect(&[("s:a 10.0.0.1", "unknown")]);
    assert_eq!(model("").oracle.unmodelled_switches(), 0);
}

#[test]
fn a_second_vlan_tag_is_in_doubt_whoever_has_pushed_the_first() {
    let push = "push_vlan:0x8100";
    let group = format!(" group_id=1,type=indirect,bucket=actions={push},output:2");
    for (actions, later, wanted) in [
        (format!("{push},goto_table:1"), format!("{push},output:2"), "unknown"),
        (format!("{push},goto_table:1"), "group:1".into(), "unknown"),
        ("goto_table:1".into(), format!("{push},group:1"), "unknown"),
        (format!("{push},goto_table:1"), format!("pop_vlan,{push},output:2"), "delivered s:b"),
        (format!("{push},goto_table:1"), "output:2".into(), "delivered s:b"),
        ("goto_table:1".into(), "group:1".into(), "delivered s:b"),
    ] {
        let flows = format!(" ip actions={actions}\n table=1,ip,nw_dst=10.0.0.0/8 actions={later}");
        switch(&flows, &group).expect(&[("s:a 10.0.0.1", wanted)]);
    }
    let (pushing, plain) = (&*format!(" ip actions={push},output:2"), " ip actions=output:2");
    for (first, second, wanted) in [
        (pushing, pushing, "unknown"),
        (pushing, plain, "delivered t:b"),
        (plain, pushing, "delivered t:b"),
    ] {
        let ports = " 1(a): addr:0\n 2(b): addr:0";
        let files = [
            ("cabling.json", r#"{"links": [["s", "b", "t", "a"]]}"#),
            ("s.ports.txt", ports),
            ("t.ports.txt", ports),
            ("s.flows.txt", first),
            ("t.flows.txt", second),
        ];
        Model::new(Format::Ovs, &files).expect(&[("s:a 10.0.0.1", wanted)]);
    }
}

#[test]
fn a_cable_finds_a_port_whose_name_is_cut_or_is_refused_if_several_fit() {
    let links = |second: &str, named: &str| {
        let ports = format!(" 1(patch-br-int-to): addr:0\n 2({second}): addr:0");
        let cabling = format!(r#"{{"links": [["s", "{named}", "t", "p"]]}}"#);
        let flows = " ip actions=output:1";
        let files = [
            ("s.ports.txt", &*ports),
            ("t.ports.txt", " 1(p): addr:0"),
            ("s.flows.txt", flows),
            ("t.flows.txt", flows),
            ("cabling.json", &cabling),
        ];
        Model::try_new(Format::Ovs, &files).map(|it| it.links())
    };
    let (whole, cut) = ("patch-br-int-to-br-ext", "patch-br-int-to");
    assert_eq!(links("other", whole).unwrap(), ["s:patch-br-int-to t:p"]);
    assert!(links(cut, whole).unwrap_err().to_string().contains("patch-br-int-to (2)"));
    assert_eq!(links(cut, "patch-br-int-to (1)").unwrap(), ["s:patch-br-int-to t:p"]);
    assert_eq!(links(cut, "patch-br-int-to (2)").unwrap(), ["s:patch-br-int-to (2) t:p"]);
}

#[test]
fn a_route_by_hand_is_in_doubt_where_filters_have_a_copy_of_the_routes() {
    let routes = " table=1, priority=24,ip,nw_dst=10.2.0.0/24 actions=output:2
 table=1, priority=24,ip,nw_dst=10.3.0.0/24 actions=group:1";
    let group = " group_id=1,type=select,bucket=actions=output:2,bucket=actions=output:3";
    for (first, dst, wanted) in [
        ("set_field:10->ip_dscp,", "10.2.0", "unknown"),
        ("set_field:10->ip_dscp,", "10.4.0", "unknown"),
        ("", "10.3.0", "unknown"),
        ("", "10.2.0", "delivered s:c"),
        ("", "10.4.0", "delivered s:c"),
    ] {
        let flows = format!(" priority=5,ip actions={first}goto_table:1\n{routes}");
        let after = switch(&flows, group).after_on("s", &[via(&format!("{dst}.0/24"), &["c"])]);
        after.expect(&[(&format!("s:b {dst}.1"), wanted)]);
    }
}

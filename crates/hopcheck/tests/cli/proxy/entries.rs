//! What a program's entries mean in the record.

use hopcheck_model::Action;
use hopcheck_proxy::p4::UpdateKind::{Delete, Insert, Modify};
use hopcheck_proxy::p4::{
    Entity, MemberId, PipelineAction, ProfileGroup, ProfileMember, TableAction, TableEntry,
};
use tonic::Code;

use super::lab::{Controller, Lab};
use super::sai::{self, acl, action, entry, route};
use super::{ENFORCE, RACK2, SPINE1, TOR1, lab};

/// A new proxy, which has to read what the first has observed.
fn enforce(lab: &mut Lab, settings: &str) -> Controller {
    lab.start_proxy(&format!("{ENFORCE}\nlate_write_ms = 0\ndeadline_ms = 60_000\n{settings}"));
    lab.controller(11)
}

#[test]
fn a_change_in_what_an_unmodelled_entry_does_is_gated() {
    let (mut lab, observed) = lab("");
    let redirect = |to| TableEntry {
        action: Some(action("redirect_to_nexthop", &[to]).into()),
        ..acl("acl_ingress_table", 5, Some((1, 22)), "acl_drop")
    };
    let tunnel = |id, by| entry("tunnel_table", &[id], action("mark_for_p2p_tunnel_encap", &[by]));
    let far = |by| entry("nexthop_table", &["far"], action("set_p2p_tunnel_encap_nexthop", &[by]));
    let next_hops = [sai::next_hop("scrubber", "up1"), sai::next_hop("spare", "up1"), far("one")];
    observed
        .insert(TOR1, next_hops.into_iter().chain([tunnel("one", "up1"), tunnel("two", "up2")]));
    observed.insert(TOR1, [redirect("scrubber"), route("10.9.0.0/16", "far")]);
    let controller = enforce(&mut lab, "");
    let modify = |it| controller.write(TOR1, &[(Modify, it)]).unwrap().swap_remove(0);
    for alters in [redirect("up2"), sai::next_hop("scrubber", "h"), far("two"), tunnel("one", "h")]
    {
        assert!(modify(alters.clone()).message.contains("unmodelled"), "{alters:?}");
    }
    for idle in [redirect("\0scrubber"), sai::next_hop("spare", "h"), tunnel("two", "h")] {
        assert!(modify(idle.clone()).is_ok(), "{idle:?}");
    }
}

#[test]
fn so_is_one_in_an_action_profile_that_an_entry_names() {
    let (mut lab, profile_id) = (Lab::new(Box::new(|_, _| {})), 99);
    sai::table(&mut lab.p4info, "ipv4_table").implementation_id = profile_id;
    let controller = lab.program("");
    let member = |member_id, to| {
        let member =
            ProfileMember { profile_id, member_id, action: action("set_nexthop_id", &[to]) };
        Entity { profile_member: Some(member), ..Entity::default() }
    };
    let group = |id| {
        let group = ProfileGroup { profile_id, group_id: 1, members: vec![MemberId { id }] };
        Entity { profile_group: Some(group), ..Entity::default() }
    };
    let naming = |member_id, group_id| {
        let action = Some(TableAction { member_id, group_id, ..TableAction::default() });
        Entity::from(TableEntry { action, ..route("10.9.0.0/16", "drop") })
    };
    let first = [member(1, "up1"), member(2, "h"), group(1), naming(None, Some(1))];
    controller.write_entities(TOR1, &first.map(|it| (Insert, it))).unwrap();
    lab.agrees_on(TOR1, "an unmodelled route", |it| it.unmodelled.len() == 1);
    for alters in [member(1, "up2"), group(2), naming(Some(1), None)] {
        let shown = || lab.cluster.run("show", &["tor1"], "").exits(0).stdout;
        let before = shown();
        controller.write_entities(TOR1, &[(Modify, alters)]).unwrap();
        crate::harness::eventually("it is recorded", || (shown() != before).then_some(()));
    }
}

#[test]
fn an_acls_constant_default_is_its_last_filter() {
    let mut lab = Lab::new(Box::new(|_, _| {}));
    sai::table(&mut lab.p4info, "acl_ingress_table").const_default_action_id =
        action("acl_drop", &[]).unwrap().action_id;
    lab.start_proxy("");
    let controller = lab.controller(10);
    controller.set_pipeline(TOR1).unwrap();
    let allow = acl("acl_ingress_table", 1, Some((1, 80)), "acl_forward");
    let rest = [allow, acl("acl_pre_ingress_table", 1, None, "set_vrf"), route(RACK2, "h")];
    controller.insert(TOR1, sai::port("h").into_iter().chain(rest));
    lab.agrees_on(TOR1, "one route", |it| it.routes.len() == 1);
    for (dport, end) in [("22", "denied"), ("80", "delivered")] {
        let flags = ["--from", "tor1", "--dst", "10.1.2.9", "--dport", dport];
        assert_eq!(lab.cluster.run("trace", &flags, "").json()[0]["paths"][0]["end"], end);
    }
}

fn mapping(lab: &Lab, old: &str, new: &str) -> String {
    let sai = include_str!("../../../../proxy/sai.toml");
    std::fs::write(lab.cluster.dir.path().join("mapping.toml"), sai.replace(old, new)).unwrap();
    "mapping = 'mapping.toml'".into()
}

#[test]
fn an_unmodelled_tables_default_action_is_unmodelled_too() {
    for is_constant in [false, true] {
        let (mut lab, drop) = (Lab::new(Box::new(|_, _| {})), action("drop", &[]));
        if is_constant {
            sai::table(&mut lab.p4info, "vendor_table").const_default_action_id =
                drop.as_ref().unwrap().action_id;
        }
        let settings = mapping(&lab, "[tables]", "[tables]\nvendor_table.kind = 'unmodelled'");
        lab.start_proxy(&settings);
        let controller = lab.controller(10);
        controller.set_pipeline(TOR1).unwrap();
        if !is_constant {
            let default =
                TableEntry { is_default_action: true, ..entry("vendor_table", &[], drop) };
            assert_eq!(controller.codes(TOR1, &[(Modify, default)]), [Code::Ok]);
        }
        // This has the switch read again.
        controller.send_pipeline(TOR1, PipelineAction::ReconcileAndCommit).unwrap();
        controller.insert(TOR1, sai::port("h").into_iter().chain([route(RACK2, "h")]));
        lab.agrees_on(TOR1, "one route", |it| it.routes.len() == 1);
        assert!(lab.cluster.run("show", &["tor1"], "").stdout.contains("vendor_table default"));
    }
}

#[test]
fn a_discard_in_an_acl_is_a_black_hole_unless_its_table_calls_it_a_deny() {
    let (mut lab, controller) = lab(ENFORCE);
    let drop = [(Insert, acl("acl_ingress_table", 1, Some((1, 22)), "drop"))];
    assert_eq!(controller.codes(TOR1, &drop), [Code::FailedPrecondition]);
    let mapping =
        mapping(&lab, "acl_ingress_table = {", "acl_ingress_table = { denies = ['drop'],");
    assert_eq!(enforce(&mut lab, &mapping).codes(TOR1, &drop), [Code::Ok]);
}

/// The table of hosts has no VRF, while `default` has an alias.
#[test]
fn two_tables_may_have_one_route() {
    let mut lab = Lab::new(Box::new(|_, _| {}));
    let hosts = "[tables]\nhost_table = { kind = 'routes', dst = 'ipv4_dst' }";
    let controller = lab.program(&mapping(&lab, "[tables]", hosts));
    let host = |via| entry("host_table", &["\x0a\x01\x02\x07"], action("set_nexthop_id", &[via]));
    let expect = |port: Option<&str>, unmodelled| {
        let action = port.map(|it| Action::Ports([it].into_iter().collect()));
        lab.agrees_on(TOR1, &format!("a host route by {port:?}"), |it| {
            let route = it.routes.iter().find(|((_, dst), _)| dst.length() == 32);
            route.map(|it| it.1) == action.as_ref() && it.unmodelled.len() == unmodelled
        });
    };
    controller.insert(TOR1, [sai::next_hop("own", "up1"), host("own")]);
    expect(Some("up1"), 0);
    controller.insert(TOR1, [route("10.1.2.7/32", "up2")]);
    expect(None, 2);
    controller.codes(TOR1, &[(Modify, sai::next_hop("own", "up2"))]);
    expect(Some("up2"), 0);
    controller.codes(TOR1, &[(Delete, host("own"))]);
    controller.insert(TOR1, [route("10.1.1.0/25", "h")]);
    lab.agrees();
}

#[test]
fn a_batch_that_deletes_a_route_from_both_its_tables_is_gated() {
    let mut lab = Lab::new(Box::new(|_, _| {}));
    let hosts = "[tables]\nhost_table = { kind = 'routes', dst = 'ipv4_dst' }";
    let settings = mapping(&lab, "[tables]", hosts);
    let observed = lab.program(&settings);
    let twins = [
        entry("host_table", &["\x0a\x01\x02\x07"], action("set_nexthop_id", &["t2"])),
        route("10.1.2.7/32", "t2"),
    ];
    observed.insert(SPINE1, twins.clone());
    observed.insert(SPINE1, [route("10.1.2.6/32", "t2")]);
    observed.insert(SPINE1, [route("10.1.2.6/31", "t1")]);
    let codes = enforce(&mut lab, &settings).codes(SPINE1, &twins.map(|it| (Delete, it)));
    assert_eq!(codes, [Code::Ok, Code::FailedPrecondition]);
}

#[test]
fn a_modify_with_no_action_keeps_the_entrys() {
    let (lab, controller) = lab(ENFORCE);
    let of_a_counter = TableEntry { action: None, ..route(RACK2, "t2") };
    assert_eq!(controller.codes(SPINE1, &[(Modify, of_a_counter)]), [Code::Ok]);
    assert!(lab.switches.entries(SPINE1).contains(&route(RACK2, "t2")));
    lab.agrees();
}

#[test]
fn a_packet_that_no_entry_gives_a_vrf_does_not_keep_the_one_that_it_had() {
    let mut lab = Lab::new(Box::new(|_, _| {}));
    let edit = r#"{"edits": [{"op": "add_vrf", "vrf": "blue"}]}"#;
    lab.cluster.run("edit", &["-"], edit).exits(0);
    lab.start_proxy(&mapping(&lab, r#"otherwise = "discard""#, r#"otherwise = "permit""#));
    let controller = lab.controller(10);
    controller.set_pipeline(TOR1).unwrap();
    controller.insert(TOR1, sai::port("h").into_iter().chain([route(RACK2, "h")]));
    lab.agrees_on(TOR1, "one route", |it| it.routes.len() == 1);
    let flags = ["--from", "tor1", "--vrf", "blue", "--dst", "10.1.2.9"];
    assert_eq!(lab.cluster.run("trace", &flags, "").json()[0]["paths"][0]["end"], "delivered");
}

#[test]
fn a_trap_denies_the_routed_packets_that_it_takes() {
    let (lab, controller) = lab(ENFORCE);
    let trap = |priority, field| acl("acl_ingress_table", priority, Some(field), "acl_trap");
    controller.insert(TOR1, [trap(1, (1, 22)), trap(2, (2, 1))]);
    let end = |dport| {
        let flags = ["--from", "tor1", "--dst", "10.1.2.9", "--dport", dport];
        lab.cluster.run("trace", &flags, "").json()[0]["paths"][0]["end"].take()
    };
    assert_eq!([end("22"), end("80")], ["denied", "delivered"]);
    assert!(!lab.cluster.run("show", &["tor1"], "").stdout.contains("set_unmodelled"));
}

#[test]
fn only_the_program_that_an_enforced_switch_has_may_be_reconciled() {
    let (mut lab, controller) = lab(ENFORCE);
    controller.send_pipeline(TOR1, PipelineAction::ReconcileAndCommit).unwrap();
    sai::table(&mut lab.p4info, "ipv4_table").match_fields.pop();
    let refusal = lab.controller(11).send_pipeline(TOR1, PipelineAction::ReconcileAndCommit);
    assert_eq!(refusal.unwrap_err().code(), Code::Unimplemented);
}

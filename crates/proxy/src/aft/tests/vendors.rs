//! What switches leave out, or send otherwise than the specifications say.

use super::*;

const DST6: &str = "2001:db8::/32";
const ORIGIN: &str = "state/origin-protocol";

#[test]
fn a_next_hop_with_no_interface_is_resolved_only_by_a_route_that_tells_where_it_is() {
    let connected = |dst| route(dst, &[(VIA, "2"), (ORIGIN, "DIRECTLY_CONNECTED")]);
    let learnt = |dst| route(dst, &[(VIA, "2"), (ORIGIN, "BGP")]);
    let mac = ("state/mac-address", "02:00:00:00:00:01");
    let cases = [
        ("b", "10.9.9.9", None, vec![learnt("10.9.0.0/16")]),
        ("b", "10.9.9.9", Some(mac), vec![connected("10.9.9.0/24"), learnt("10.9.0.0/16")]),
        ("unmodelled", "10.9.9.9", Some(mac), vec![learnt("10.9.0.0/16")]),
        ("unmodelled", "10.9.9.9", None, vec![connected("10.9.9.0/24"), learnt("10.9.9.9/32")]),
        ("unmodelled", "10.9.9.9", None, vec![learnt("0.0.0.0/0")]),
        ("unmodelled", "fe80::b", None, vec![learnt("::/0"), connected("fe80::/64")]),
        ("unmodelled", "169.254.0.1", None, vec![connected("169.254.0.0/16")]),
        ("unmodelled", "0.0.0.0", None, vec![learnt("0.0.0.0/1")]),
        ("unmodelled", "::", None, vec![learnt("::/1")]),
        ("unmodelled", "::ffff:10.9.9.9", None, vec![learnt("::/1")]),
        ("a", "fe80::b", Some((OUT, "a")), vec![learnt("::/0")]),
    ];
    for (index, (fate, address, more, routes)) in cases.into_iter().enumerate() {
        let mut switch = Followed::new().routing();
        switch.tell(routes);
        let leaves = Vec::from_iter([("state/ip-address", address)].into_iter().chain(more));
        switch.tell([next_hop("0", &leaves)]);
        assert_eq!(switch.fate(DST), fate, "case {index}");
    }
}

#[test]
fn a_table_that_may_not_have_been_sent_is_not_an_empty_one() {
    assert_eq!(Followed::new().fate(DST), "unmodelled");
    assert_eq!(Followed::new().routing().doubts(), [""; 0], "no switch routes the others");

    let mut switch = Followed::among(&[("default", Family::V6)]).routing();
    assert_eq!([switch.fate(DST), switch.fate(DST6)], ["a", "unmodelled"]);
    switch.tell([route(DST6, &[(VIA, "2")])]);
    assert_eq!(switch.fate(DST6), "b");
    switch.tell([route(DST6, &[])]);
    assert_eq!(switch.fate(DST6), "none", "it has shown that it streams them");
    switch.tell([delete(&format!("{AFTS}/ipv6-unicast"))]);
    assert_eq!(switch.fate(DST6), "unmodelled");
    switch.tell([synced(&[("state/ipv4-unicast", "true"), ("state/ipv6-unicast", "true")])]);
    assert_eq!(switch.fate(DST6), "none");
}

#[test]
fn a_family_is_not_synced_until_its_leaf_says_so() {
    let mut switch = Followed::new().routing();
    switch.tell([route(DST6, &[(VIA, "2")]), synced(&[("state/ipv4-unicast", "true")])]);
    assert_eq!([switch.fate(DST), switch.fate(DST6)], ["a", "unmodelled"]);
    switch.tell([synced(&[])]);
    assert_eq!(switch.fate(DST), "unmodelled");
}

#[test]
fn a_vrf_is_empty_only_if_the_switch_lists_its_instances_without_it() {
    let instance = |name| {
        let state = format!("network-instances/network-instance[name={name}]/state/type");
        Notification::of(&state, &[("", "L3VRF")])
    };
    let mut switch = Followed::among(&[("blue", Family::V4)]).routing();
    assert_eq!(switch.doubts(), ["blue ipv4-unicast"]);
    switch.tell([instance("default")]);
    assert_eq!(switch.doubts(), [""; 0]);
    switch.tell([instance("blue")]);
    assert_eq!(switch.doubts(), ["blue ipv4-unicast"]);
}

#[test]
fn an_atomic_prefix_above_or_below_an_entry_erases_nothing_else() {
    let entry = |dst| format!("ipv4-entry[prefix={dst}]/{VIA}");
    let other = format!("ipv4-unicast/{}", entry("10.0.1.0/24"));
    for (prefix, leaf) in [(AFTS, other.clone()), ("", format!("{AFTS}/{other}"))] {
        let mut switch = Followed::new().routing();
        switch.tell([Notification::of(prefix, &[(&leaf, "2")])]);
        assert_eq!([switch.fate(DST), switch.fate("10.0.1.0/24")], ["a", "b"]);
    }

    let table = format!("{AFTS}/ipv4-unicast");
    let mut switch = Followed::new().routing();
    switch.tell([Notification::of(&table, &[(&entry(DST), "2"), (&entry("10.0.1.0/24"), "1")])]);
    assert_eq!(switch.fate(DST), "b");
    let ambiguous = Notification::of(&table, &[(&entry(DST), "1")]);
    assert!(switch.0.handle(ambiguous).is_err());

    let mut switch = Followed::new().routing();
    let member = |index| {
        let place = format!("next-hop-group[id=3]/next-hops/next-hop[index={index}]");
        Notification::of(&format!("{AFTS}/next-hop-groups/{place}"), &[("state/weight", "1")])
    };
    switch.tell([member(0), member(1), member(0), route(DST, &[(VIA, "3")])]);
    assert_eq!(switch.fate(DST), "a b");
}

#[test]
fn a_backup_that_is_not_named_has_a_premise_too() {
    let mut switch = Followed::new().routing();
    switch.tell([group("1", &[(MEMBERS[0], "1"), ("state/backup-active", "false")])]);
    let claims = switch.1.premises.by_id().values().map(|it| &it.claim);
    let claims =
        Vec::from_iter(claims.filter(|it| !matches!(it, hopcheck_model::Claim::Dumped(_))));
    assert_eq!(claims, [&hopcheck_model::Claim::Port { port: "a".into(), up: true }]);
}

fn of_link(leaf: &str, value: &str) -> Notification {
    Notification::of(&format!("interfaces/interface[name=link]/{leaf}"), &[("", value)])
}

fn of_subinterface(index: u8, leaf: &str, value: &str) -> Notification {
    of_link(&format!("subinterfaces/subinterface[index={index}]/{leaf}"), value)
}

#[test]
fn a_port_is_up_only_if_the_subinterface_that_carries_its_packets_is() {
    let status = |index, value| of_subinterface(index, "state/oper-status", value);
    let gone = delete("interfaces/interface[name=link]/subinterfaces/subinterface[index=0]");
    let cases = [
        (Some(true), vec![status(0, "UP"), status(7, "DOWN")]),
        (Some(true), vec![status(1, "UP")]),
        (Some(false), vec![status(0, "DOWN")]),
        (Some(false), vec![status(0, "UP"), Notification::of_port("link", false)]),
        (None, vec![status(1, "DOWN")]),
        (None, vec![status(0, "UNKNOWN")]),
        (None, vec![status(0, "UP"), gone]),
    ];
    for (index, (is_up, told)) in cases.into_iter().enumerate() {
        let mut switch = Followed::new().routing();
        switch.tell(told);
        let state = switch.doubts().is_empty().then(|| !switch.1.down.contains("link"));
        assert_eq!(state, is_up, "case {index}");
    }

    let mut switch = Followed::new().routing();
    switch.0.names.ports = Arc::new([("link.7".into(), "b".into())].into());
    switch.tell([status(0, "UP"), status(7, "DOWN")]);
    assert!(switch.1.down.iter().eq(["b"]) && switch.doubts().is_empty());
}

#[test]
fn a_link_that_is_up_but_set_to_stop_packets_is_in_doubt() {
    let cases = [
        (false, of_link("state/forwarding-viable", "true")),
        (true, of_link("state/forwarding-viable", "false")),
        (false, of_link("state/loopback-mode", "NONE")),
        (true, of_link("state/loopback-mode", "FACILITY")),
        (false, of_subinterface(0, "ipv4/state/enabled", "true")),
        (true, of_subinterface(0, "ipv4/state/enabled", "false")),
        (true, of_subinterface(0, "ipv4/urpf/state/enabled", "true")),
        (false, of_subinterface(0, "ipv6/state/enabled", "false")),
    ];
    for (index, (is_doubted, told)) in cases.into_iter().enumerate() {
        let mut switch = Followed::among(&[("default", Family::V4)]).routing();
        switch.tell([told]);
        assert_eq!(
            switch.fate(DST),
            if is_doubted { "unmodelled on link" } else { "a" },
            "{index}"
        );
    }
}

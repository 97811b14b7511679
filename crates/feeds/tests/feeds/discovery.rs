//! Chains that may drop ARP or neighbour discovery, as the kernel's own tools list them.

use hopcheck_needs::needs;

use crate::kernel::{INTERFACES, router};
use crate::packets::namespace::Namespace;

/// Whether IPv4, and IPv6, are in doubt on `wan` after these commands. `dmz` never is.
fn doubted(commands: &str) -> [bool; 2] {
    let namespace = Namespace::new();
    namespace.sh(commands);
    let interfaces =
        INTERFACES.replace("inet 10.2", "inet6 fe80::2/64\n inet6 fd02::1/64\n inet 10.2");
    let model = router(
        "",
        &[
            ("r/interfaces.txt", &interfaces),
            ("r/nft.json", &namespace.sh("nft -j list ruleset")),
            ("r/ip6tables.txt", &namespace.sh("ip6tables-nft-save")),
        ],
    );
    model.expect(&[("r:lan 10.3.0.7", "delivered r:dmz")]);
    ["192.0.2.1", "2001:db8::1"].map(|dst| {
        !model
            .trace(&serde_json::json!({"from": "r", "port": "lan", "dst": dst}))
            .unmodelled
            .is_empty()
    })
}

#[needs("root", "nft", "ip6tables-nft")]
#[test]
fn only_a_chain_that_may_drop_them_casts_doubt() {
    let guard =
        "policy drop; ct state invalid drop; ct state established accept; tcp dport 22 accept";
    let both = "icmpv6 type { nd-neighbor-solicit, nd-neighbor-advert } ip6 hoplimit 255";
    for (family, hook, rules, wanted) in [
        ("arp", "input", "iifname wan drop", [true, false]),
        ("arp", "output", "oifname wan arp operation request drop", [true, false]),
        (
            "arp",
            "input",
            "arp saddr ip 192.0.2.0/24 drop; limit rate over 9/second drop",
            [false; 2],
        ),
        ("ip", "input", guard, [false; 2]),
        ("inet", "input", guard, [false, true]),
        (
            "inet",
            "input",
            &format!("{guard}; icmpv6 type nd-neighbor-solicit accept"),
            [false, true],
        ),
        ("inet", "input", &format!("{guard}; rt type 0 drop; {both} accept"), [false; 2]),
        (
            "inet",
            "input",
            &format!("{guard}; meta l4proto icmpv6 limit rate 9/second accept"),
            [false; 2],
        ),
        (
            "inet",
            "input",
            "ip6 saddr { fd02::1, fd09::/64 } drop; icmpv6 type echo-request drop",
            [false; 2],
        ),
        ("inet", "input", "fib daddr type { broadcast, anycast } drop", [false; 2]),
        ("inet", "input", "fib daddr type != { local, multicast, anycast } drop", [false; 2]),
        ("inet", "input", "iifname wan fib daddr type multicast drop", [false, true]),
        ("inet", "input", "fib daddr type != local drop", [false, true]),
        ("inet", "forward", "rt type 0 drop", [false; 2]),
        ("ip6", "output", "oifname wan drop", [false, true]),
        ("ip6", "prerouting", "ip6 daddr ff00::/8 drop", [false, true]),
    ] {
        let chain = format!("chain c {{ type filter hook {hook} priority 0; {rules}; }}");
        assert_eq!(doubted(&format!("nft 'table {family} t {{ {chain}; }}'")), wanted, "{chain}");
    }
}

#[needs("root", "nft", "ip6tables-nft")]
#[test]
fn a_firewall_of_iptables_may_admit_them() {
    let mut commands =
        "ip6tables-nft -P INPUT DROP; ip6tables-nft -A INPUT -m rt --rt-type 0 -j DROP".to_owned();
    for kind in [135, 136] {
        assert_eq!(doubted(&commands), [false, true]);
        commands += &format!(
            "; ip6tables-nft -A INPUT -p icmpv6 --icmpv6-type {kind} -m hl --hl-eq 255 -j ACCEPT"
        );
    }
    assert_eq!(doubted(&commands), [false; 2]);
}

#[needs("root", "nft", "ip6tables-nft")]
#[test]
fn the_kernels_own_messages_have_no_user() {
    let chain = |rules| {
        format!(
            "nft 'table inet t {{ chain c {{ type filter hook output priority 0; {rules}; }}; }}'"
        )
    };
    for (commands, is_doubted) in [
        (chain("meta skuid 0 reject"), false),
        (chain("meta skgid != 0 drop"), false),
        (chain("policy drop; meta skuid 0 accept"), true),
        ("ip6tables-nft -A OUTPUT -m owner --uid-owner 0 -j REJECT".into(), false),
        ("ip6tables-nft -A OUTPUT -m owner --gid-owner 0 -j DROP".into(), false),
        ("ip6tables-nft -A OUTPUT -m owner ! --uid-owner 0 -j DROP".into(), true),
    ] {
        assert_eq!(doubted(&commands), [false, is_doubted], "{commands}");
    }
}

fn under_input_rule(set: &str, rule: &str) -> [bool; 2] {
    let chain = format!("chain c {{ type filter hook input priority 0; {rule}; }}");
    doubted(&format!("nft 'table inet t {{ {set} {chain}; }}'"))
}

#[needs("root", "nft", "ip6tables-nft")]
#[test]
#[should_panic(expected = "left: [false, true]")]
fn known_issue_an_empty_set_that_packets_fill_drops_no_discovery() {
    let set = "set banned { type ipv6_addr; flags dynamic; };";
    let rules =
        "iifname wan tcp dport 23 add @banned { ip6 saddr }; iifname wan ip6 saddr @banned drop";
    assert_eq!(under_input_rule(set, rules), [false; 2]);
}

#[needs("root", "nft", "ip6tables-nft")]
#[test]
#[should_panic(expected = "left: [false, true]")]
fn known_issue_a_rule_for_a_strangers_mac_address_drops_no_discovery() {
    assert_eq!(under_input_rule("", "iifname wan ether saddr 02:00:00:00:00:99 drop"), [false; 2]);
}

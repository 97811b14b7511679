//! Random nftables rulesets, a command to a line.

use super::Draw;

const PORT: &str = "<e0|e1|br0|l0|l1>";

fn condition(draw: &mut Draw, knows_departure: bool) -> String {
    let is_v6 = draw.chance(0.35);
    let (ip, a, b) = (if is_v6 { "ip6" } else { "ip" }, draw.prefix(is_v6), draw.prefix(is_v6));
    let (host, side) =
        (draw.address(is_v6), if knows_departure && draw.chance(0.5) { "oif" } else { "iif" });
    let template = match draw.below(48) {
        0..10 => format!("{ip} <saddr|daddr> <||!=> <{a}|{a}|{{ {a}, {b} }}|@hosts{ip}>"),
        10..15 => "<tcp|udp|th> dport <||!=> <22|53|50-90|{ 22, 8080 }>".into(),
        15 => "<tcp|udp> sport <lt 30000|ge 40000|1024-3500>".into(),
        16..24 => format!("{side}<name|name|> <||!=> <{PORT}|{PORT}|{{ e0, l0 }}>"),
        24 => format!("{side}name <|!=> \"<e|l>*\""),
        25..27 => format!("iifname {PORT} oifname <|!=> {PORT}"),
        27 => "meta <nfproto <ipv4|ipv6>|l4proto <|!=> <tcp|udp>|protocol <ip|ip6>>".into(),
        28 => format!("{ip} dscp <|!=> <ef|4|cs0>"),
        29..34 => "ct state <|!|!=> <new|established,related|invalid|untracked|new,untracked|{ new, invalid }>".into(),
        34 => "ct <status <|!> dnat|direction original|mark <1|2>>".into(),
        35..38 => "meta mark <1|!= 0|& 2 == 2|{ 1, 3 }>".into(),
        38..40 => format!("{ip} daddr . <tcp|udp> dport <|!=> {{ {a} . 22, {host} . 53-80 }}"),
        40 => format!("iifname . {ip} saddr {{ e0 . {host}, l0 . {host} }}"),
        41 => "ip <saddr|daddr> & 255.0.255.0 <==|!=> 10.0.1.0".into(),
        42 => "tcp flags <syn|ack|& (syn OR ack) == syn|! syn>".into(),
        43 => "fib daddr type <|!=> local".into(),
        44 => format!("{ip} saddr <172.16.0.0/16|fd16::/16|192.168.0.0/16>"),
        45 => "<limit rate 1000000/second|ip ttl gt 3|meta pkttype host|meta length gt 70>".into(),
        _ => "counter".into(),
    };
    draw.fill(&template).replace("OR", "|")
}

fn action(draw: &mut Draw, chain: &str) -> String {
    let (v4, v6, prefix) = (draw.address(false), draw.address(true), draw.prefix(false));
    let callee = if chain == "first" { "second" } else { "<first|second>" };
    let template = match (chain, draw.below(24)) {
        ("dnat_", _) => format!("<dnat ip to {v4}|dnat ip6 to {v6}|tcp dport 80 dnat ip to {v4}:22|udp dport 53 redirect|dnat ip to tcp dport map {{ 22 : {v4} }}|accept>"),
        ("snat_", _) => format!("<masquerade|masquerade|masquerade random|snat ip to {v4}|snat ip6 to {v6}|snat ip to 10.3.0.1-10.3.0.9|accept>"),
        ("raw", 0..12) => "notrack".into(),
        ("raw" | "marks", 0..17) => format!("<meta mark set <1|2|3|meta mark OR 2>|meta mark set <1|2>|ct mark set <1|2>|meta mark set ct mark|ip dscp set <ef|4>|ip daddr set {v4}> <||accept>"),
        (_, 0..8) => "accept".into(),
        (_, 8..13) => "drop".into(),
        (_, 13..15) => "reject <|with icmp admin-prohibited|with icmpv6 no-route|with tcp reset>".into(),
        (_, 15..17) => "return".into(),
        ("second", _) => "<log|tcp dport vmap { 22 : drop, 80 : accept }>".into(),
        (_, 17..21) => format!("<jump|jump|goto> {callee}"),
        (_, 21) => format!("iifname vmap {{ e0 : <accept|drop>, l0 : jump {callee}, e1 : continue }}"),
        (_, 22) => "ct state vmap { invalid : drop, established : accept, <new|untracked> : <accept|drop> }".into(),
        _ => format!("ip daddr . meta l4proto vmap {{ {prefix} . tcp : <drop|accept|return> }}"),
    };
    draw.fill(&template).replace("OR", "|")
}

/// Statements that end their rule for some packets, and comparisons that read more than they seem to.
fn subtlety(draw: &mut Draw) -> String {
    let (a, b, host) = (draw.prefix(false), draw.prefix(true), draw.address(false));
    let template = match draw.below(30) {
        24..27 => format!("<<ip|ip6> dscp <vmap {{ ef : drop, 4 : continue }}|{{ ef, cs0 }}|gt 4|4-46|& 4 == 4|& 0x20 != 0>|meta mark <1-2|!= 1-2|{{ 1-2, 7 }}>|ip daddr <gt|le> {host}|<ip protocol|ip6 nexthdr> <|!=> <tcp|{{ udp, gre }}>>"),
        27.. => format!("<fib <saddr|daddr> type <|!=> <{{ local, broadcast }}|multicast|unicast>|iif . oif <|!=> {{ e0 . e1, e0 . l0 }}|meta mark . th dport {{ 0 . 22, 1 . 53 }}|meta nfproto . meta l4proto {{ ipv4 . tcp }}|ip saddr . ip dscp {{ {host} . ef }}|oifname vmap {{ e0 : drop, * : continue }}|ct direction <|!=> reply|ip saddr != {{ {host}, * }}>"),
        0..3 => format!("<meta mark|ct mark|meta priority> set <ip saddr map {{ {a} : 1 }}|ip6 daddr map {{ {b} : 2 }}|tcp dport map {{ 22 : 1, * : 2 }}|iifname map {{ e0 : 3, l0 : 1 }}|meta mark map {{ 0 : 1, 1 : 0 }}>"),
        3 => "counter name <ip saddr|ip daddr> map @meters".into(),
        4 => "ip dscp set udp dport map { 53 : ef, 80 : 4 }".into(),
        5..7 => "meta mark set <ct <state|mark|status|original packets>|meta <skuid|length|iif|iifgroup|cpu>|rt classid|ip id|tcp sequence|ip6 flowlabel|jhash <ip saddr|udp dport> mod 2|numgen inc mod 2>".into(),
        7 => "<add|update|delete> @<seen|seen|few> { ip saddr }".into(),
        8 => "<reset tcp option sack-perm|tcp option maxseg size set <1400|rt mtu>|ip ecn set ect0|ip6 flowlabel set 1|meta nftrace set 0>".into(),
        9 => "<tcp option maxseg <missing|exists|size 1400>|exthdr frag <missing|exists>|ip option rr missing|frag id 0>".into(),
        10..14 => "ct status <<|==|!=|!> <dnat|snat|dnat,snat|confirmed|0x120|0x100>|<|!=> { dnat, snat }|& <dnat|(dnat OR snat)> <==|!=> <dnat|0>|== 0|vmap { dnat : drop }>".into(),
        14..17 => format!("<ip daddr vmap {{ {a} : <continue|jump second> }}|udp dport vmap {{ 53 : continue, 80 : <jump second|accept>, <22|*> : drop }}>"),
        17 => format!("ip <saddr|daddr> <|!=> <@limited|{{ {host} limit rate over 9999/second }}|{{ {host} counter }}>"),
        18 => "tcp flags <<==|!=|!|> <syn|syn,ack>|<|!=> <syn|ack> / syn,ack|& (syn OR ack) <!=|==> <0|syn>|{ syn, ack }>".into(),
        19 => "ct state <<==|!=> <new|new,untracked>|& (new OR invalid) <==|!=> <0|new>|. meta l4proto { new . tcp }>".into(),
        20 => "<ether type <|!=> <ip|ip6|arp>|meta mark <lt 2|& 0xfffffffe == 2|^ 1 == 0|OR 1 == 3>|th dport & 0x10 == 0x10|numgen inc mod 1 <|offset 1> <0|1>>".into(),
        21 => format!("ip daddr . th dport vmap {{ 10.0.0.0/8 . 22-53 : <drop|accept>, {a} . 50-80 : continue }}"),
        22 => "ct mark set <ct mark <OR|&|^> <1|2>|meta mark|1> ct mark <1|!= 1>".into(),
        23 => "<<tcp|udp> dport set <22|53>|ip6 dscp set <ef|4>|ip saddr set ip daddr map { 10.1.0.5 : 10.2.0.9 }>".into(),
    };
    draw.fill(&template).replace("OR", "|")
}

/// NAT that may miss its map, or change nothing.
fn subtle_nat(draw: &mut Draw, chain: &str) -> String {
    let (prefix, host) = (draw.prefix(false), draw.address(false));
    draw.fill(&match chain {
        "dnat_" => format!("<dnat ip to <{host}|ip daddr|127.0.0.1|ip saddr map {{ {prefix} : {host} }}>|meta l4proto tcp <dnat ip to {host}|redirect to> : tcp dport map {{ 22 : 22, 53 : 80 }}|dnat ip to udp dport map {{ 53 : {host} . 53, 80 : {host} . 22 }}>"),
        _ => format!("<snat ip to <{host}|ip daddr map {{ {prefix} : {host} }}>|meta l4proto udp masquerade to : udp dport map {{ 9 : 1024 }}|masquerade>"),
    })
}

pub fn ruleset(draw: &mut Draw, is_subtle: bool) -> Vec<String> {
    let mut lines = Vec::new();
    for table in ["a", "b"].into_iter().take(1 + draw.below(2)) {
        let table = format!("{} {table}", draw.one_of(&["inet", "inet", "inet", "ip", "ip6"]));
        let (v4, v6) = (draw.prefix(false), draw.prefix(true));
        lines.push(format!("add table {table}"));
        lines.push(format!(
            "add set {table} hostsip {{ type ipv4_addr; flags interval; elements = {{ {v4} }}; }}"
        ));
        lines.push(format!(
            "add set {table} hostsip6 {{ type ipv6_addr; flags interval; elements = {{ {v6} }}; }}"
        ));
        if is_subtle {
            let host = draw.address(false);
            lines.extend([
                format!("add counter {table} bytes_"),
                format!("add map {table} meters {{ type ipv4_addr : counter; flags interval; elements = {{ {v4} : bytes_ }}; }}"),
                format!("add set {table} seen {{ type ipv4_addr; flags dynamic; }}"),
                format!("add set {table} few {{ type ipv4_addr; flags dynamic; size 2; }}"),
                format!("add set {table} limited {{ type ipv4_addr; limit rate over 9999/second; elements = {{ {host} }}; }}"),
            ]);
        }
        for (chain, share, base) in [
            ("second", 1.0, ""),
            ("first", 1.0, ""),
            ("raw", 0.2, "type filter hook prerouting priority -300;"),
            ("marks", 0.3, "type filter hook prerouting priority <-150|-150|-200|-100|0>;"),
            ("dnat_", 0.25, "type nat hook prerouting priority <-100|-110|5>;"),
            (
                "transit",
                0.8,
                "type filter hook forward priority <0|0|5>; policy <accept|accept|accept|drop>;",
            ),
            ("snat_", 0.3, "type nat hook postrouting priority <100|90>;"),
            ("late", 0.15, "type filter hook postrouting priority <0|200>;"),
        ] {
            if !draw.chance(if is_subtle { f64::sqrt(share) } else { share }) {
                continue;
            }
            lines.push(draw.fill(&format!("add chain {table} {chain} {{ {base} }}")));
            for _ in 0..1 + draw.below(if chain == "transit" { 7 } else { 3 }) {
                let knows_departure = !matches!(chain, "raw" | "marks" | "dnat_");
                let conditions = Vec::from_iter(
                    (0..1 + draw.below(2)).map(|_| condition(draw, knows_departure)),
                );
                let (mut conditions, mut action) = (conditions.join(" "), action(draw, chain));
                if is_subtle && chain.ends_with("nat_") {
                    action = subtle_nat(draw, chain);
                } else if is_subtle && draw.chance(0.7) {
                    conditions = format!("{} {}", condition(draw, knows_departure), subtlety(draw));
                }
                // nft 1.0.6 leaves the family's condition out of its listing of these.
                let may_contradict = action.contains("reject")
                    || format!("{conditions} {action}").replace("protocol ip", "").contains("ip")
                    || !table.starts_with("inet");
                let is_mislisted = conditions.contains("meta protocol") && may_contradict;
                if !is_mislisted {
                    lines.push(format!("add rule {table} {chain} {conditions} {action}"));
                }
            }
        }
    }
    if draw.chance(0.25) {
        let (family, hook) = draw.one_of(&[
            ("bridge", "<prerouting|input|output|postrouting|forward>"),
            ("bridge", "prerouting"),
            ("netdev", "<ingress|egress> device <e0|l0|m0>"),
        ]);
        lines.push(format!("add table {family} frames"));
        lines.push(draw.fill(&format!(
            "add chain {family} frames early {{ type filter hook {hook} priority 0; }}"
        )));
        let prefix = draw.prefix(false);
        lines.push(draw.fill(&format!("add rule {family} frames early <ip daddr {prefix}|tcp dport 22|iifname m0 udp dport 53|ether type ip6> drop")));
    }
    lines
}

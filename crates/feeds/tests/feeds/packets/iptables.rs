//! Random iptables rules and IPsec policies, a command to a line.

use super::Draw;

const PORT: &str = "<e0|e1|br0|l0|l1|e+|l+>";
const NOT: &str = "<||!>";

fn condition(draw: &mut Draw, is_v6: bool) -> String {
    let (prefix, host) = (draw.prefix(is_v6), draw.address(is_v6));
    let (range, masked) = match is_v6 {
        true => ("fd00:1:1::-fd00:2:0:ffff:ffff:ffff:ffff:ffff", "0:0:1::/0:1:1::"),
        false => ("10.1.0.8-10.2.0.255", "0.0.1.0/0.1.1.0"),
    };
    let template = match draw.below(24) {
        0..5 => format!("{NOT} <-s|-d> <{prefix}|{prefix}|{host}|{masked}>"),
        5..8 => format!("{NOT} <-i|-o> {PORT}"),
        8..10 => format!("-p <tcp|udp> {NOT} <--dport <22|53|50:90>|--sport 30000:>"),
        10 => format!("{NOT} -p <tcp|udp>"),
        11 => {
            format!("-p <tcp|udp> -m multiport {NOT} <--dports|--sports|--ports> 22,80,2000:2200")
        }
        12..15 => format!(
            "-m conntrack {NOT} --ctstate <NEW|ESTABLISHED,RELATED|INVALID|UNTRACKED|DNAT|DNAT,UNTRACKED|SNAT>"
        ),
        15 => format!("-m state {NOT} --state <NEW|INVALID,ESTABLISHED>"),
        16..18 => format!("-m <mark|mark|connmark> {NOT} --mark <0|1|2/2|0/1|3/1>"),
        18 => format!("-m iprange {NOT} <--src-range|--dst-range> {range}"),
        19 => format!("-m dscp {NOT} --dscp <0|4|46>"),
        20 => format!("-m addrtype {NOT} <--dst-type|--src-type> <LOCAL|MULTICAST>"),
        21 => format!("-p tcp {NOT} <--syn|--tcp-flags ALL NONE|--tcp-flags SYN,ACK ACK>"),
        22 => format!(
            "<{NOT} -f|-m pkttype {NOT} --pkt-type unicast|-m limit --limit 9999/s --limit-burst 999>"
        ),
        _ => "-m comment --comment '<-j DROP|!|-s>'".into(),
    };
    draw.fill(&template)
}

fn target(draw: &mut Draw, table: &str, chain: &str, is_v6: bool) -> String {
    let host = draw.address(is_v6);
    let with_port = if is_v6 { format!("[{host}]:22") } else { format!("{host}:22") };
    let template = match (table, chain, draw.below(4)) {
        (_, "PREROUTING" | "FORWARD" | "POSTROUTING", 0) => "<-j|-j|-g> own".into(),
        ("nat", "PREROUTING", _) => format!("<-j DNAT --to {host}|-p udp -j DNAT --to <{with_port}|:80>|-p tcp -j REDIRECT|-j ACCEPT>"),
        ("nat", "POSTROUTING", _) => format!("-j <MASQUERADE|MASQUERADE --random|SNAT --to {host}|RETURN>"),
        ("nat", ..) => "-j <ACCEPT|RETURN|MARK --set-mark 1>".into(),
        ("raw", _, 1 | 2) => "-j <NOTRACK|CT --notrack>".into(),
        ("mangle", _, 1 | 2) => "-j <MARK <--set-mark <1|2|2/2>|--or-mark 1|--and-mark 2|--xor-mark 1>|CONNMARK <--set-mark <1|2>|--save-mark|--restore-mark <|--mask 2>>|DSCP --set-dscp <4|46>>".into(),
        _ => "-j <ACCEPT|ACCEPT|DROP|DROP|REJECT|RETURN|LOG --log-prefix -j>".into(),
    };
    draw.fill(&template)
}

pub fn rules(draw: &mut Draw) -> Vec<String> {
    let mut lines = Vec::new();
    for (program, is_v6) in [("iptables", false), ("ip6tables", true)] {
        for (table, share, chains) in [
            ("raw", 0.2, "PREROUTING"),
            ("mangle", 0.4, "<PREROUTING|PREROUTING|FORWARD|POSTROUTING>"),
            ("nat", 0.4, "<PREROUTING|POSTROUTING>"),
            ("filter", 0.8, "FORWARD"),
            ("filter", 0.2, "FORWARD"),
            ("security", 0.1, "FORWARD"),
        ] {
            if !draw.chance(share) {
                continue;
            }
            let command = draw.fill(&format!("{program}-<legacy -w|nft> -t {table}"));
            lines.push(format!("{command} -N own"));
            lines.extend(draw.chance(0.15).then(|| format!("{command} -P FORWARD DROP")));
            for _ in 0..2 + draw.below(6) {
                let chain = draw.fill(&format!("<{chains}|{chains}|own>"));
                let conditions =
                    Vec::from_iter((0..1 + draw.below(2)).map(|_| condition(draw, is_v6)));
                let target = target(draw, table, &chain, is_v6);
                lines.push(format!("{command} -A {chain} {} {target}", conditions.join(" ")));
            }
        }
    }
    lines
}

pub fn policy(draw: &mut Draw) -> String {
    if draw.chance(0.03) {
        return draw.fill("ip xfrm policy setdefault <fwd|out> block");
    }
    let is_v6 = draw.chance(0.4);
    let (src, dst, end) = (draw.prefix(is_v6), draw.prefix(is_v6), draw.address(is_v6));
    let template = format!("tmpl src {end} dst {end} proto esp mode tunnel <||level use>");
    draw.fill(&format!(
        "ip xfrm policy add src {src} dst {dst} <|||proto tcp|proto udp dport 53|dev e0> dir <fwd|fwd|out|out|in> \
         priority <0|5|9> <||||||mark <0|1|2 mask 2>|if_id 7|ptype sub> <|action block|action block|{template}>"
    ))
}

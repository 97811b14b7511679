//! The text of `ip -d addr`, or of FRR's `show interface`, read into the form of `ip`'s JSON.

use anyhow::Context;
use hopcheck_model::Name;
use serde::de::IgnoredAny;
use serde_json::json;

use super::interfaces::{AddrInfo, IpLink, IpLinks};

/// The kinds of link that matter, as `ip -d` begins a line with them.
const KINDS: [&str; 31] = [
    "vrf",
    "vxlan",
    "vlan",
    "bridge",
    "bond",
    "veth",
    "dummy",
    "gre",
    "gretap",
    "erspan",
    "ip6gre",
    "ip6gretap",
    "ip6erspan",
    "ipip",
    "sit",
    "ip6tnl",
    "vti",
    "vti6",
    "xfrm",
    "geneve",
    "wireguard",
    "tun",
    "ovpn",
    "macvlan",
    "ipvlan",
    "macvtap",
    "ipvtap",
    "macsec",
    "netkit",
    "ifb",
    "openvswitch",
];

/// One file may have both tools' text.
pub(super) fn read(links: &mut IpLinks, text: &str) -> anyhow::Result<()> {
    let (mut name, mut lists_neighbours, mut masters) = (Name::default(), false, Vec::new());
    // `ip -oneline` puts a backslash where a line would break.
    let lines = text
        .lines()
        .zip(1..)
        .flat_map(|(line, number)| line.split('\\').map(move |it| (it, number)));
    for (line, number) in lines {
        let all: Vec<&str> = line.split_whitespace().collect();
        let mut words = &all[..];
        match words {
            ["Interface", own, "is", state, ..] => {
                (name, lists_neighbours) = ((*own).into(), false);
                // One that is only configured has no line of flags.
                links.named(&name).flags =
                    (*state == "down").then(Vec::new).or(links.named(&name).flags.take());
            }
            [index, own, rest @ ..]
                if index.strip_suffix(':').is_some_and(|it| it.parse::<u32>().is_ok()) =>
            {
                let mut names = own.trim_end_matches(':').split('@').map(Name::new);
                (name, lists_neighbours, words) = (names.next().unwrap_or_default(), false, rest);
                links.named(&name).link = names.next().or(links.named(&name).link.take());
            }
            ["Neighbor", "address(s):"] => lists_neighbours = true,
            ["vrf:", vrf] if !matches!(*vrf, "default" | "Default-IP-Routing-Table") => {
                links.named(&(*vrf).into()).linkinfo.info_kind = "vrf".into();
                links.named(&name).master = Some(Name::new(vrf)).filter(|it| *it != name);
            }
            ["Master", _, "ifindex", index, ..] => masters.push((name.clone(), index.parse().ok())),
            _ => {}
        }
        if !lists_neighbours {
            read_line(links.named(&name), words)
                .with_context(|| format!("line {number} has no address"))?;
        }
    }
    for (member, index) in masters {
        let master =
            links.0.values().find(|it| Some(it.ifindex) == index).map(|it| it.ifname.clone());
        links.named(&member).master = master;
    }
    anyhow::ensure!(!name.is_empty(), "it lists no interface; run its command again");
    Ok(())
}

fn read_line(link: &mut IpLink, words: &[&str]) -> Option<()> {
    let after = |word: &str| words.iter().skip_while(|it| **it != word).nth(1).copied();
    let mut detail = |key: &str, text: Option<&str>| {
        let value = text.map(|it| it.parse::<u64>().map_or(it.into(), Into::into));
        link.linkinfo.info_data.extend(value.map(|it| (key.to_owned(), it)));
    };
    match *words {
        [kind, ..] if KINDS.contains(&kind) => {
            [
                ("table", "table"),
                ("id", "id"),
                ("local", "local"),
                ("port", "dstport"),
                ("tos", "tos"),
                ("ttl", "ttl"),
                ("mode", "mode"),
            ]
            .into_iter()
            .for_each(|(key, word)| detail(key, after(word)));
            if let Some([_, low, high]) = words.windows(3).find(|it| it[0] == "srcport") {
                let [low, high] = [low, high].map(|it| it.parse::<u16>().ok());
                let range = json!({"low": low, "high": high});
                link.linkinfo.info_data.insert("port_range".into(), range);
            }
            link.linkinfo.info_kind = kind.into();
        }
        ["bridge_slave", ..] => {
            let flags = words.windows(2).filter(|it| matches!(it[1], "on" | "off"));
            let flags = flags.map(|it| (it[0].into(), json!(it[1] == "on")));
            let state = ("state".into(), json!(after("state")));
            link.linkinfo.info_slave_data = flags.chain([state]).collect();
            link.linkinfo.info_slave_kind = "bridge".into();
        }
        ["VLAN" | "VxLAN", "Id", id, ..] => {
            detail("id", Some(id));
            detail("local", after("IP:"));
        }
        ["VTEP", "IP:", address, ..] => detail("local", Some(address)),
        // For a member, FRR names that role in place of the kind.
        ["Interface", "Type", kind] if kind != "Other" && !kind.ends_with("_slave") => {
            link.linkinfo.info_kind = kind.to_lowercase()
        }
        ["flags:", list] | [list, ..] if list.starts_with('<') => {
            link.flags =
                Some(list.trim_matches(['<', '>']).split(',').map(str::to_owned).collect());
            link.operstate = after("state").unwrap_or(&link.operstate).to_owned();
            link.master = after("master").map(Name::new).or(link.master.take());
            link.xdp = words.iter().any(|it| it.starts_with("xdp")).then_some(true.into());
        }
        ["index", index, ..] => link.ifindex = index.parse().unwrap_or_default(),
        ["Master", "interface:", master, ..] => link.master = Some(master.into()),
        ["Parent", "interface:", parent] => link.link = Some(parent.into()),
        ["Link", "ifindex", parent] => {
            link.link = parent.strip_suffix(')').and_then(|it| it.split('(').nth(1)).map(Name::new)
        }
        ["link/ether" | "HWaddr:", address, ..] => link.address = Some(address.into()),
        // Without `-d`, only this line shows a tunnel.
        [layer, ..] if layer.starts_with("link/") => {
            link.link_type = layer["link/".len()..].into();
            link.promiscuity = after("promiscuity").map(|_| IgnoredAny).or(link.promiscuity);
        }
        ["Type:", "Unknown"] => link.link_type = "none".into(),
        ["Type:", "GRE", ..] => link.link_type = "gre".into(),
        ["Type:", "IPIP", ..] => link.link_type = "ipip".into(),
        ["Type:", "IPIP6", ..] => link.link_type = "tunnel6".into(),
        ["Type:", .., "SIT"] => link.link_type = "sit".into(),
        ["altname", name] => link.altnames.push(name.into()),
        ["inet" | "inet6", own, ..] => {
            let peer = after("peer");
            let length = [peer, Some(own)].into_iter().flatten().find_map(|it| it.split_once('/'));
            let bare = |text: &str| text.split('/').next().unwrap_or_default().to_owned();
            let ip: std::net::IpAddr = bare(own).parse().ok()?;
            let prefixlen =
                length.map_or(Some(if ip.is_ipv4() { 32 } else { 128 }), |it| it.1.parse().ok())?;
            let dadfailed = words.contains(&"dadfailed");
            link.addr_info.push(AddrInfo {
                local: bare(own),
                address: peer.map(bare),
                prefixlen,
                dadfailed,
                tentative: words.contains(&"tentative"),
                optimistic: words.contains(&"optimistic"),
                scope: after("scope").unwrap_or_default().into(),
            });
        }
        _ => {}
    }
    Some(())
}

impl IpLinks {
    fn named(&mut self, name: &Name) -> &mut IpLink {
        self.0
            .entry(name.clone())
            .or_insert_with(|| IpLink { ifname: name.clone(), ..IpLink::default() })
    }
}

//! Policy routing, from `ip rule` as JSON or as text.

use hopcheck_model::{Action, Family, Interval, Match, Name, Prefix, discovery_header};
use serde_json::{Map, Value};

use super::IpLinks;
use super::nft::MARK;
use super::routes::dscps_of_tos;
use crate::device::{Address, Device, InterfaceKind, LOCAL_TABLE, RouteRule, RuleAction};
use crate::files;
use crate::policy::ranges::{self, Number};
use crate::policy::{Case, OWN, Test, both};

/// A rule's fields, by their names in the JSON.
struct RuleFields(Map<String, Value>);

/// Call it once the device has its interfaces.
pub fn add_rules(
    device: &mut Device,
    links: &IpLinks,
    text: &str,
    family: Family,
) -> anyhow::Result<()> {
    let dumped: Vec<Map<String, Value>> = match text.trim_start().starts_with('[') {
        true => files::json(text)?,
        false => text
            .lines()
            .filter(|it| !it.trim().is_empty())
            .map(of_line)
            .collect::<anyhow::Result<_>>()?,
    };
    let rules =
        dumped.into_iter().filter_map(|fields| read(&RuleFields(fields), links, device, family));
    let mut rules = Vec::from_iter(rules);
    // The kernel lists them so, but an edited dump may not.
    rules.sort_by_key(|it| it.priority);
    if family == Family::V4 {
        doubt_diverted_arp(device, &rules);
    }
    device.route_rules.insert(family, rules);
    Ok(())
}

/// A port answers ARP only if a lookup from the asker to its address ends in the `local` table.
fn doubt_diverted_arp(device: &mut Device, rules: &[RouteRule]) {
    let is_local = |it: &RouteRule| matches!(&it.action, RuleAction::Lookup { table, .. } if *table == LOCAL_TABLE);
    let Some(local) = rules.iter().position(is_local) else { return };
    let diverts = |it: &&RouteRule| match it.action {
        RuleAction::Lookup { .. } | RuleAction::End(_) => true,
        RuleAction::Goto(priority) => priority > rules[local].priority,
        _ => false,
    };
    let mut mute = Vec::new();
    for (name, port) in device.ports().filter(|it| !it.1.is_down && it.1.vrf.is_none()) {
        let selects = |case: &Case, own: &Address| {
            let zero = Interval::only(0);
            let asked = discovery_header((own.ip, own.subnet), true, true);
            let asked = Match { proto: zero, sport: zero, dport: zero, dscp: zero, ..asked };
            case.condition.matching.overlaps(&asked)
                && case.condition.arrivals.as_ref().is_none_or(|it| it.contains(name))
                && case.tests.iter().all(|it| it.passes(0, 0) != Some(false))
        };
        let meets = |rule: &&RouteRule| {
            port.addresses.iter().filter(|it| it.ip.is_ipv4()).any(|own| {
                let mut cases = rule.selects.iter().flatten();
                rule.is_inverted != (rule.selects.is_none() || cases.any(|it| selects(it, own)))
            })
        };
        let first = rules[..local].iter().filter(diverts).find(meets);
        let is_routed = port.kind == InterfaceKind::Port;
        mute.extend(first.filter(|_| is_routed).map(|it| (name.clone(), it.priority)));
    }
    for (port, priority) in mute {
        let why = "it comes before the `local` table, and may keep ARP from being answered";
        device.doubt_neighbours(&port, Family::V4, &format!("ip rule {priority} on {port}"), why);
    }
}

fn of_line(line: &str) -> anyhow::Result<Map<String, Value>> {
    let (priority, rest) = line.split_once(':').unwrap_or_default();
    anyhow::ensure!(
        priority.trim().parse::<u32>().is_ok(),
        "{line:?} is not a rule; run `ip rule` again"
    );
    let mut fields = Map::from_iter([("priority".into(), priority.trim().into())]);
    let mut words = rest.split_whitespace();
    while let Some(word) = words.next() {
        let mut put = |key: &str, value: &str| _ = fields.insert(key.into(), value.into());
        let (key, second, separator) = match word {
            "not" | "nop" | "[unresolved]" | "[detached]" | "masquerade" => {
                put(word.trim_matches(['[', ']']), "");
                continue;
            }
            "blackhole" | "unreachable" | "prohibit" => {
                put("action", word);
                continue;
            }
            "from" => ("src", "srclen", '/'),
            "to" => ("dst", "dstlen", '/'),
            "fwmark" => ("fwmark", "fwmask", '/'),
            "uidrange" => ("uid_start", "uid_end", '-'),
            "sport" => ("sport_start", "sport_end", '-'),
            "dport" => ("dport_start", "dport_end", '-'),
            "lookup" => ("table", "", ' '),
            "proto" => ("protocol", "", ' '),
            "realms" => ("flow_to", "", ' '),
            "suppress_prefixlength" => ("suppress_prefixlen", "", ' '),
            other => (other, "", ' '),
        };
        let value = words.next().unwrap_or_default();
        match value.split_once(separator) {
            _ if value == "[l3mdev-table]" => put("l3mdev", ""),
            Some((first, last)) => {
                [(key, first), (second, last)].into_iter().for_each(|it| put(it.0, it.1))
            }
            None => put(key, value),
        }
    }
    Ok(fields)
}

impl RuleFields {
    fn text(&self, key: &str) -> Option<String> {
        self.0.get(key).map(|it| it.as_str().map_or_else(|| it.to_string(), str::to_owned))
    }

    fn number(&self, key: &str) -> Option<u128> {
        ranges::number(&self.text(key)?)
    }

    fn has(&self, key: &str) -> bool {
        self.0.contains_key(key)
    }
}

/// `None` for a rule that does nothing.
fn read(rule: &RuleFields, links: &IpLinks, device: &Device, family: Family) -> Option<RouteRule> {
    let (priority, is_inverted) =
        (rule.number("priority").unwrap_or_default() as u64, rule.has("not"));
    let own_vrf = rule.text("iif").map(Name::from).filter(|vrf| {
        let is_its_table =
            rule.text("table").is_some_and(|it| links.table(&it) == links.table(vrf));
        links.is_vrf(vrf) && is_its_table && !is_inverted
    });
    let mut selects = None;
    for key in rule.0.keys().filter(|key| own_vrf.is_none() || *key != "iif") {
        let cases = selector(rule, key, device, family)
            .unwrap_or_else(|| Some(vec![Case::maybe(format!("it selects by {key}"))]));
        if let Some(cases) = cases {
            selects = Some(selects.map_or(cases.clone(), |known: Vec<Case>| both(&known, &cases)));
        }
    }
    let shortest = rule.number("suppress_prefixlen").map_or(0, |it| it.min(128) as u8 + 1);
    let action = match (rule.text("action").as_deref(), rule.text("table")) {
        _ if rule.has("nop") || rule.has("unresolved") => return None,
        // `l3mdev` also selects the packets that are in a VRF.
        (Some("blackhole" | "unreachable"), _) if rule.has("l3mdev") && !is_inverted => {
            RuleAction::CloseVrfs
        }
        (action, _)
            if rule.has("l3mdev") && (is_inverted || action.is_some() || rule.has("goto")) =>
        {
            let action = RuleAction::Unmodelled("its use of l3mdev isn't translated".into());
            return Some(RouteRule { priority, selects: None, is_inverted: false, action });
        }
        _ if rule.has("goto") => {
            RuleAction::Goto(rule.number("goto").filter(|&it| it > priority.into())? as u64)
        }
        (Some("blackhole" | "unreachable"), _) => RuleAction::End(Action::Discard),
        (Some("prohibit"), _) => RuleAction::End(Action::Deny),
        _ if ["suppress_ifgroup", "nat_gateway", "map-to", "masquerade", "action"]
            .iter()
            .any(|it| rule.has(it)) =>
        {
            RuleAction::Unmodelled("its action isn't translated".into())
        }
        _ if rule.has("l3mdev") || own_vrf.is_some() => RuleAction::OwnVrf(own_vrf),
        (_, Some(table)) => RuleAction::Lookup { table: links.table(&table), shortest },
        _ => RuleAction::Unmodelled("it has no action".into()),
    };
    let is_for_none =
        if is_inverted { selects.is_none() } else { selects.as_ref().is_some_and(Vec::is_empty) };
    (!is_for_none).then_some(RouteRule { priority, selects, is_inverted, action })
}

/// The packets that one field selects: `Some(None)` for all, and `None` if that can't be told.
fn selector(
    rule: &RuleFields,
    key: &str,
    device: &Device,
    family: Family,
) -> Option<Option<Vec<Case>>> {
    let value = rule.text(key)?;
    let masked = |field: Number, first, last: &str, mask: &str| {
        let mask = rule.number(mask).unwrap_or(field.top());
        Some(field.cases(mask, &[(first, rule.number(last).unwrap_or(first))]))
    };
    Some(Some(match key {
        "src" if value == "all" => return Some(None),
        "src" | "dst" => {
            let length = rule.number(&format!("{key}len")).unwrap_or(family.width().into());
            let address = if value == "0" { family.address(0).to_string() } else { value };
            let prefix: Prefix = format!("{address}/{length}").parse().ok()?;
            let (dst, src) = if key == "dst" {
                (Some(prefix.into()), None)
            } else {
                (None, Some(prefix.into()))
            };
            vec![Match { dst, src, ..Match::ANY }.into()]
        }
        "iif" if value == "lo" => vec![Case::arriving([OWN])],
        "iif" => {
            let mut all = device.interfaces.iter();
            let renamed = all.find(|(_, it)| it.aliases.iter().any(|it| *it == value));
            let value = renamed.map_or(value, |it| it.0.to_string());
            // In a VRF, the lookup may see the VRF's device in place of the port.
            let is_in_vrf = device.interfaces.get(value.as_str()).is_some_and(|it| {
                it.vrf
                    .as_ref()
                    .is_some_and(|vrf| *vrf != value && device.interfaces.contains_key(vrf))
            });
            let named = device
                .interfaces
                .iter()
                .filter(|(name, it)| **name == value || it.vrf.as_deref() == Some(&value));
            let doubt = is_in_vrf.then(|| "it names a port in a VRF".into());
            both(
                &[Case::arriving(named.map(|it| it.0.clone()))],
                &[Case { doubt, ..Case::default() }],
            )
        }
        // Only a socket that is bound to a device has one before the lookup.
        "oif" => Vec::new(),
        "fwmark" => vec![
            Test::equals(MARK, rule.number("fwmask").unwrap_or(u32::MAX.into()), rule.number(key)?)
                .into(),
        ],
        "tos" => {
            let doubt = Some("kernels differ in how they compare a TOS".into());
            let case = |dscp: Interval| Case {
                doubt: doubt.clone(),
                ..Match { dscp, ..Match::ANY }.into()
            };
            dscps_of_tos(&value).into_iter().map(case).collect()
        }
        "dscp" => {
            masked(Number::Dscp, ranges::dscp(&value).or(rule.number(key))?, "", "dscp_mask")?
        }
        "ipproto" => masked(Number::Proto, ranges::protocol(&value)?, "", "")?,
        "sport" | "sport_start" => {
            masked(Number::Sport, rule.number(key)?, "sport_end", "sport_mask")?
        }
        "dport" | "dport_start" => {
            masked(Number::Dport, rule.number(key)?, "dport_end", "dport_mask")?
        }
        // A forwarded packet counts as root's.
        "uid_start" => {
            let forwarded =
                Case::arriving(device.interfaces.keys().filter(|_| value == "0").cloned());
            let own = Case { doubt: Some("it selects by user".into()), ..Case::arriving([OWN]) };
            vec![forwarded, own]
        }
        "priority" | "not" | "srclen" | "dstlen" | "fwmask" | "uid_end" | "sport_end"
        | "dport_end" | "sport_mask" | "dport_mask" | "dscp_mask" | "detached" | "iif_detached"
        | "oif_detached" | "table" | "l3mdev" | "suppress_prefixlen" | "suppress_ifgroup"
        | "flow_from" | "flow_to" | "goto" | "unresolved" | "nop" | "action" | "nat_gateway"
        | "map-to" | "masquerade" | "protocol" => return Some(None),
        _ => return None,
    }))
}

//! What nftables's NAT statements write, and what they leave in a connection's status.

use hopcheck_model::{Action, Family, Fields, Hook, Interval, Match, Name, Prefix};
use serde_json::Value;

use super::mangle::{UNTOLD, write};
use super::statements::{RuleContext, Statement};
use super::values::{self, ip};
use super::{CT_STATUS, DNAT, Ruleset, SNAT, TRANSLATED, one_or_many};
use crate::device::{Device, Interface, LOCAL_TABLE, RouteRule, RuleAction, host};
use crate::policy::{self, Case, ChainRule, Field, RuleStep, Test, both, ranges};

impl Ruleset<'_> {
    pub(super) fn nat(&self, word: &str, body: &Value, place: RuleContext) -> Statement {
        let (address, port) = body["addr"]["concat"]
            .as_array()
            .and_then(|it| it.first().zip(it.last()))
            .unwrap_or((&body["addr"], &body["port"]));
        let named =
            body["family"].as_str().and_then(values::family).or(values::family(place.chain[0]));
        let family = named.or(ip(address).map(|it| Family::split(it).0));
        let having = both(&self.having(address, place.hook), &self.having(port, place.hook));
        let having = both(&having, &[family.map_or(Case::default(), Case::from)]);
        if word == "redirect" {
            return Statement::Verdict(having, vec![self.unaddressed(place.id), self.redirect()]);
        }
        let (ip, number) = (ip(address), port.as_u64().map(|it| it as u16));
        let (masked, only) =
            (ip.map(|it| host(it).into()), number.map_or(Interval::ANY_PORT, Interval::only));
        let (none, any) = (Fields::default(), Match::ANY);
        let (bit, set, same, fields): (_, _, _, &'static [Field]) = match word {
            "dnat" => (
                DNAT,
                Fields { dst: ip, dport: number, ..none },
                Match { dst: masked, dport: only, ..any },
                &[Field::Dst, Field::Dport],
            ),
            _ => (
                SNAT,
                Fields { src: ip, sport: number, ..none },
                Match { src: masked, sport: only, ..any },
                &[Field::Src, Field::Sport],
            ),
        };
        let (mut writes, mut same) = (vec![write(set)], vec![Case::from(same)]);
        writes
            .extend((ip.is_none() && !address.is_null()).then(|| RuleStep::Scramble(&fields[..1])));
        let picks_port = number.is_none() && (!port.is_null() || is_random(body));
        writes.extend(picks_port.then(|| RuleStep::Scramble(&fields[1..])));
        if word == "masquerade" {
            let rule =
                |family| ChainRule::new(place.id.clone(), family, [RuleStep::Masquerade(family)]);
            writes.push(RuleStep::Block(Family::ALL.map(rule).into()));
            let from = |it| Case::from(Match { src: Some(host(it).into()), ..any });
            same = both(&same, &Vec::from_iter(self.device.addresses().map(from)));
        }
        let why = "it translates a connection whose packet another rule has rewritten";
        let stale = ChainRule::new(
            place.id.clone(),
            Test::equals(UNTOLD, 1, 1),
            [RuleStep::unmodelled(why)],
        );
        let status = status(place.id, bit, same, writes.len() == 1);
        let steps = [vec![RuleStep::Block(vec![stale])], status, writes, vec![RuleStep::Accept]];
        Statement::Verdict(having, steps.concat())
    }

    /// A redirect is to an address of the arrival port, and drops the packet if there is none.
    fn unaddressed(&self, id: &Name) -> RuleStep {
        let rule = |family| {
            let lacks =
                |it: &Interface| !it.addresses.iter().any(|it| it.subnet.family() == family);
            let ports = self.device.ports().filter(|it| lacks(it.1)).map(|it| it.0.clone());
            let why = Case::maybe("it redirects on a port with no address");
            let cases = both(&both(&[why], &[family.into()]), &[Case::arriving(ports)]);
            ChainRule { id: id.clone(), cases, steps: vec![RuleStep::End(Action::Deny)] }
        };
        RuleStep::Block(Family::ALL.map(rule).into())
    }

    fn redirect(&self) -> RuleStep {
        let is_later = |it: &Value| {
            it["hook"] == "prerouting"
                && it["family"] != "bridge"
                && it["type"] != "nat"
                && it["prio"].as_i64() >= Some(-100)
        };
        let asks_local_first = |rules: &Vec<RouteRule>| {
            rules.first().is_some_and(|it| {
                it.is_for_all()
                    && it.action == RuleAction::Lookup { table: LOCAL_TABLE, shortest: 0 }
            })
        };
        let checks_sources = self.device.interfaces.values().any(|it| it.reverse_path.is_some());
        let is_local = self.device.route_rules.values().all(asks_local_first);
        match self.all("chain").any(is_later) || checks_sources || !is_local {
            true => RuleStep::unmodelled(
                "it redirects packets that a later chain or the lookup may drop",
            ),
            false => RuleStep::End(Action::Deliver),
        }
    }
}

/// Nothing follows packets to one of a range of destinations. So what happens to those destinations
/// is in doubt too, from this router on.
pub(super) fn doubt_ranges(device: &mut Device, objects: &[Value]) {
    for rule in objects.iter().filter_map(|it| it.get("rule")) {
        let Some(to) = one_or_many(&rule["expr"]).iter().find_map(|it| it["dnat"].get("addr"))
        else {
            continue;
        };
        let [_, table, chain] = super::key(rule, &rule["chain"]);
        for dst in prefixes_of_range(to).into_iter().flatten() {
            let id = format!("nft {table} {chain} {}, its target", rule["handle"]);
            let (packets, hook) =
                (Match { dst: Some(dst.into()), ..Match::ANY }, Hook::Route { length: 128 });
            device.add_unmodelled(id, packets, Some(hook), "NAT to a range sends packets there");
        }
    }
}

fn prefixes_of_range(range: &Value) -> Option<Vec<Prefix>> {
    if let Some(prefix) = range.get("prefix") {
        return Some(vec![format!("{}/{}", prefix["addr"].as_str()?, prefix["len"]).parse().ok()?]);
    }
    let listed = range["range"][0].as_str().zip(range["range"][1].as_str());
    let (first, last) = listed.or_else(|| range.as_str()?.split_once('-'))?;
    let [first, last] = [first.parse().ok()?, last.parse().ok()?].map(host);
    Some(ranges::prefixes(first.family(), (first.bits(), last.last())).collect())
}

fn is_random(body: &Value) -> bool {
    one_or_many(&body["flags"]).iter().any(|it| it.as_str().is_some_and(|it| it != "persistent"))
}

/// Ends the NAT chains of a hook. The connection has the `bit` only if NAT changes something, which it
/// doesn't in the `same` packets, or may not unless it `is_exact`.
fn status(id: &Name, bit: u128, same: Vec<Case>, is_exact: bool) -> Vec<RuleStep> {
    let assign = |variable, mask, value| RuleStep::Assign { variable, mask, value };
    let set = |variable, bits| assign(variable, bits, policy::Value::Constant(bits));
    let value = if is_exact { policy::Value::Constant(0) } else { policy::Value::Unknown };
    let unchanged =
        ChainRule { id: id.clone(), cases: same, steps: vec![assign(CT_STATUS, bit, value)] };
    // The bit that says that this kind of NAT is done.
    let done = bit << 3;
    vec![set(TRANSLATED, bit), set(CT_STATUS, bit | done), RuleStep::Block(vec![unchanged])]
}

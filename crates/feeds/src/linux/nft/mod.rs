//! The chains that `nft -j list ruleset` puts in a forwarded packet's way.
//!
//! Rules are read as they act on the first packet of a flow. Chains on the `input` and `output`
//! hooks guard the router's own services. Forwarding needs two of those: tunnels, and `discovery`.

mod bytecode;
mod discovery;
mod mangle;
mod matching;
mod nat;
mod output;
mod sets;
mod statements;
mod two_way;
mod unasked;
mod values;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Context;
use hopcheck_model::{Action, Family, Interval, Match, Name};
use serde_json::Value;

pub(super) use self::bytecode::restore_conditions;
use self::discovery::Message;
pub(super) use self::discovery::{discovery_headers, marking_discovery};
pub(super) use self::two_way::is_stateful;
pub(crate) use self::two_way::{Direction, TwoWayRule, two_way_rules};
use crate::device::{Device, host};
use crate::files;
use crate::policy::{self, Case, ChainRule, Hooks, OWN, Policy, RuleStep, Test, both};

pub const MARK: Name = Name::new_static("mark");
const CT_MARK: Name = Name::new_static("ct mark");
/// The bits of `ct state`, but with none for `invalid`, which is how a packet starts.
const CT_STATE: Name = Name::new_static("ct state");
pub(super) const CT_STATUS: Name = Name::new_static("ct status");
const NEW: u128 = 8;
const UNTRACKED: u128 = 64;
/// Has the bit of each kind of NAT for which a rule has acted.
const TRANSLATED: Name = Name::new_static("translated");
/// The bits of `ct status` that turn on helpers, and on whether any table has loaded NAT.
const UNSURE: u128 = 0x40 | 0x80 | 0x100 | 0x2000;
/// The bits of `ct status` that say that NAT has changed the connection.
pub(super) const SNAT: u128 = 0x10;
pub(super) const DNAT: u128 = 0x20;
/// `seen-reply`, `assured` and `confirmed`.
const ANSWERED: u128 = 0x2 | 0x4 | 0x8;
const CONNTRACK_PRIORITY: i64 = -200;

/// Where a chain acts on routed packets, in the order in which they come there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Hook {
    BridgePrerouting,
    BridgeInput,
    Ingress,
    InetIngress,
    Prerouting,
    Input,
    Forward,
    Output,
    Postrouting,
    /// Only for frames that aren't routed.
    BridgeForward,
    BridgeOutput,
    BridgePostrouting,
    Egress,
}

/// A chain's or set's family, table and name.
type Key<'a> = [&'a str; 3];

fn key<'a>(object: &'a Value, name: &'a Value) -> Key<'a> {
    [&object["family"], &object["table"], name].map(|it| it.as_str().unwrap_or_default())
}

fn one_or_many(value: &Value) -> &[Value] {
    value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice)
}

/// Which packets the chains are read for.
#[derive(Clone, Copy)]
enum PacketSort {
    /// A flow's first.
    Routed,
    /// Those that follow it, in this `ct state`.
    Later(u128),
    /// The answers in a flow that the router has seen whole, with this `ct mark`.
    Reply(u128),
    /// TCP's later ones, where the router hasn't seen the other direction. It tracks them as new, or finds them invalid.
    OneWay {
        is_tracked: bool,
    },
    /// The first of a flow from the router itself, on the `output` hook.
    Own,
    Discovery(Message),
    /// Those that a bridge passes from one member to another, or else these messages among them.
    Bridged(Option<Message>),
}

impl PacketSort {
    fn message(self) -> Option<Message> {
        match self {
            PacketSort::Discovery(message) => Some(message),
            PacketSort::Bridged(message) => message,
            _ => None,
        }
    }
}

/// What a rule is read against.
struct Ruleset<'a> {
    device: &'a Device,
    objects: &'a [Value],
    reading: PacketSort,
    rules: BTreeMap<Key<'a>, Vec<&'a Value>>,
    /// Maps too.
    sets: BTreeMap<Key<'a>, &'a Value>,
    /// The sets that packets add to.
    dynamic: BTreeSet<Key<'a>>,
    /// A chain is read once for each hook that it is called from, since ports have other names there.
    numbers: BTreeMap<(Key<'a>, Hook), usize>,
    unread: Vec<(Key<'a>, Hook)>,
}

/// The tables, chains, rules and sets of a listing.
pub(super) fn objects(text: &str) -> anyhow::Result<Vec<Value>> {
    match files::json::<Value>(text)?.get_mut("nftables").map(Value::take) {
        Some(Value::Array(objects)) => {
            objects.iter().try_for_each(must_be_listed).map(|()| objects)
        }
        _ => anyhow::bail!("it is not `nft -j list ruleset`"),
    }
}

/// Refuses what `nft -j -f` would obey, but no listing has.
fn must_be_listed(object: &Value) -> anyhow::Result<()> {
    const COMMANDS: [&str; 9] =
        ["add", "create", "insert", "replace", "delete", "destroy", "flush", "rename", "element"];
    if let Some(name) = COMMANDS.into_iter().find(|it| object.get(it).is_some()) {
        anyhow::bail!("a listing has no `{name}`; edit its rules, and its sets' `elem`, in place");
    }
    if let Some(name) =
        ["index", "position"].into_iter().find(|it| object["rule"].get(it).is_some())
    {
        anyhow::bail!("a listed rule has no `{name}`; put the rule in its place among the others");
    }
    Ok(())
}

pub(super) fn add_objects(device: &mut Device, objects: &[Value]) -> anyhow::Result<()> {
    let (bases, chains) = Ruleset::read(device, objects, PacketSort::Routed)?;
    let mut policy = Policy { chains, orders: vec![in_order(&bases, PacketSort::Routed, false)] };
    // Chains of one priority run in the reverse of the order that they were added in, which isn't listed.
    if order_matters(&bases, &policy.chains) {
        policy.orders.push(in_order(&bases, PacketSort::Routed, true));
    }
    let doubts = output::doubts(device, &policy, objects)?;
    policy.orders.iter_mut().for_each(|it| it.originating.extend_from_slice(&doubts));
    device.policy = policy.into();
    nat::doubt_ranges(device, objects);
    unasked::doubt_bridged(device, objects)?;
    unasked::doubt_later_packets(device, objects)?;
    discovery::doubt_ports(device, objects)
}

struct BaseChain {
    hook: Hook,
    /// NAT chains all run at one priority of the hook, in the order of their own.
    priority: (i64, i64),
    family: Option<Family>,
    rule: ChainRule,
}

fn in_order(bases: &[BaseChain], reading: PacketSort, reverses_ties: bool) -> Hooks {
    let status =
        RuleStep::Assign { variable: CT_STATUS, mask: UNSURE, value: policy::Value::Unknown };
    let mut steps = vec![RuleStep::assign(CT_STATE, NEW), status];
    if let PacketSort::Reply(mark) = reading {
        let value = policy::Value::Constant(ANSWERED);
        steps.push(RuleStep::Assign { variable: CT_STATUS, mask: ANSWERED, value });
        steps.push(RuleStep::assign(CT_MARK, mark));
    }
    let track = ChainRule::new("", Test::equals(CT_STATE, u128::MAX, 0), steps);
    let conntrack = BaseChain {
        hook: if matches!(reading, PacketSort::Own) { Hook::Output } else { Hook::Prerouting },
        priority: (CONNTRACK_PRIORITY, i64::MIN),
        family: None,
        rule: track.clone(),
    };
    let is_tracked = !matches!(reading, PacketSort::OneWay { is_tracked: false });
    let mut bases = Vec::from_iter(bases.iter().chain(is_tracked.then_some(&conntrack)));
    if reverses_ties {
        bases.reverse();
    }
    bases.sort_by_key(|it| {
        (it.hook, it.priority.0, (it.priority.1 == i64::MIN) == reverses_ties, it.priority.1)
    });
    let mut hooks = Hooks { originating: vec![track], ..Hooks::default() };
    for BaseChain { hook, rule, .. } in bases {
        match hook.cmp(&Hook::Forward) {
            std::cmp::Ordering::Less => hooks.arriving.push(rule.clone()),
            std::cmp::Ordering::Equal => hooks.forwarding.push(rule.clone()),
            std::cmp::Ordering::Greater => hooks.leaving.push(rule.clone()),
        }
    }
    hooks
}

impl BaseChain {
    /// Whether it does more than accept and drop.
    fn writes(&self, chains: &[Vec<ChainRule>]) -> bool {
        use RuleStep::{Assign, End, Masquerade, Scramble, Set, Unmodelled};
        let mut writes = false;
        self.rule.visit_reached(chains, |rule| {
            writes |= rule.steps.iter().any(|it| {
                matches!(
                    it,
                    Set(_)
                        | Assign { .. }
                        | Masquerade(_)
                        | Scramble(_)
                        | Unmodelled(_)
                        | End(Action::Deliver)
                )
            });
        });
        writes
    }
}

/// Chains that only accept and drop come to the same in any order.
fn order_matters(bases: &[BaseChain], chains: &[Vec<ChainRule>]) -> bool {
    let writes = |base: &BaseChain| base.writes(chains);
    let tie = |a: &BaseChain, b: &BaseChain| {
        let is_nat = |it: &BaseChain| it.priority.1 != i64::MIN;
        let is_level =
            a.priority.0 == b.priority.0 && (!is_nat(a) || !is_nat(b) || a.priority == b.priority);
        a.hook == b.hook
            && is_level
            && a.family.zip(b.family).is_none_or(|(a, b)| a == b)
            && (writes(a) || writes(b))
    };
    let ties_with_conntrack =
        |it: &BaseChain| (it.hook, it.priority.0) == (Hook::Prerouting, CONNTRACK_PRIORITY);
    bases
        .iter()
        .enumerate()
        .any(|(index, a)| ties_with_conntrack(a) || bases[..index].iter().any(|b| tie(a, b)))
}

impl<'a> Ruleset<'a> {
    /// The base chains, and the chains that they call.
    fn read(
        device: &'a Device,
        objects: &'a [Value],
        reading: PacketSort,
    ) -> anyhow::Result<(Vec<BaseChain>, Vec<Vec<ChainRule>>)> {
        let (rules, sets, dynamic, numbers, unread) = Default::default();
        let mut ruleset =
            Ruleset { device, objects, reading, rules, sets, dynamic, numbers, unread };
        ruleset.rules = ruleset.all("chain").map(|it| (key(it, &it["name"]), Vec::new())).collect();
        for rule in ruleset.all("rule") {
            ruleset
                .rules
                .get_mut(&key(rule, &rule["chain"]))
                .context("a rule is in no chain")?
                .push(rule);
            let updates = one_or_many(&rule["expr"]).iter().flat_map(sets::updated_by);
            let [family, table, _] = key(rule, &rule["chain"]);
            ruleset.dynamic.extend(updates.map(|name| [family, table, name]));
        }
        ruleset.sets = ruleset
            .all("set")
            .chain(ruleset.all("map"))
            .map(|it| (key(it, &it["name"]), it))
            .collect();
        let bases =
            Vec::from_iter(ruleset.all("chain").filter_map(|chain| ruleset.base_chain(chain)));
        let mut chains = Vec::new();
        while let Some(&(chain, hook)) = ruleset.unread.get(chains.len()) {
            let rules = ruleset.rules.get(&chain).cloned();
            let rules = rules.with_context(|| {
                format!("it lacks the chain {:?}; list the whole ruleset", chain[2])
            })?;
            chains.push(rules.into_iter().filter_map(|rule| ruleset.rule(rule, hook)).collect());
        }
        Ok((bases, chains))
    }

    fn all(&self, kind: &'static str) -> impl Iterator<Item = &'a Value> + use<'a> {
        self.objects.iter().filter_map(move |object| object.get(kind))
    }

    fn chain(&mut self, chain: Key<'a>, hook: Hook) -> usize {
        *self.numbers.entry((chain, hook)).or_insert_with(|| {
            self.unread.push((chain, hook));
            self.unread.len() - 1
        })
    }

    /// `None` if no routed packet comes to it.
    fn base_chain(&mut self, chain: &'a Value) -> Option<BaseChain> {
        let own @ [family, table, name] = key(chain, &chain["name"]);
        let is_bridged = matches!(self.reading, PacketSort::Bridged(_));
        let is_own = matches!(self.reading, PacketSort::Own);
        let hook = match (family, chain["hook"].as_str()?) {
            _ if !self.reading.message().map_or(family != "arp", |it| it.meets(family)) => {
                return None;
            }
            _ if self.reading.message().is_some() && chain["type"] == "nat" => return None,
            ("ip" | "ip6" | "inet", "output") if is_own => Hook::Output,
            _ if is_own => return None,
            ("bridge", "forward") if is_bridged => Hook::BridgeForward,
            ("bridge", "forward") => return None,
            _ if is_bridged => return None,
            ("bridge", "prerouting") => Hook::BridgePrerouting,
            ("bridge", "input") => Hook::BridgeInput,
            ("bridge", "output") => Hook::BridgeOutput,
            ("bridge", _) => Hook::BridgePostrouting,
            (_, "input" | "output") if chain["type"] == "nat" => return None,
            (_, "input") => Hook::Input,
            (_, "output") => Hook::Output,
            ("netdev", "ingress") => Hook::Ingress,
            (_, "ingress") => Hook::InetIngress,
            (_, "prerouting") => Hook::Prerouting,
            (_, "forward") => Hook::Forward,
            (_, "postrouting") => Hook::Postrouting,
            _ => Hook::Egress,
        };
        let family = values::family(family);
        let mut cases = vec![family.map_or(Case::default(), Case::from)];
        let table_flags = self
            .all("table")
            .find(|it| it["family"] == chain["family"] && it["name"] == table)
            .and_then(|it| it.get("flags"));
        for flag in table_flags.map_or(&[][..], one_or_many) {
            match flag.as_str() {
                Some("dormant") => return None,
                Some("owner" | "persist") => {}
                // nft 1.0.6 prints some other string in place of a lone flag.
                _ => {
                    cases = both(
                        &cases,
                        &[Case::maybe(
                            "its table's flags can't be read, so it may be dormant; use a later nft",
                        )],
                    )
                }
            }
        }
        cases = both(&cases, &self.seen_by(chain, hook));
        if cases.is_empty() {
            return None;
        }
        let mut priority = (chain["prio"].as_i64().unwrap_or_default(), i64::MIN);
        if chain["type"] == "nat" {
            let is_for_dnat = matches!(hook, Hook::Prerouting | Hook::Output);
            let (at, done) = if is_for_dnat { (-100, DNAT) } else { (100, SNAT) };
            let tests =
                vec![Test::equals(CT_STATE, u128::MAX, NEW), Test::equals(TRANSLATED, done, 0)];
            (priority, cases) =
                ((at, priority.0), both(&cases, &[Case { tests, ..Case::default() }]));
        }
        let id = Name::from(format!("nft {table} {name} policy"));
        let mut steps = vec![RuleStep::Call(self.chain(own, hook))];
        steps.extend((chain["policy"] == "drop").then_some(RuleStep::End(Action::Deny)));
        let steps = vec![RuleStep::Stage(vec![ChainRule::always(id.clone(), steps)])];
        Some(BaseChain { hook, priority, family, rule: ChainRule { id, cases, steps } })
    }

    /// The packets that the router takes or sends as the end of a tunnel.
    fn tunnelled(&self, hook: Hook) -> Vec<Case> {
        let ends = BTreeSet::from_iter(
            self.device.tunnels.iter().filter_map(|it| Some((it.address?, it.udp_port))),
        );
        let case = |(address, port): (_, Option<u16>)| {
            let (own, dport) =
                (Some(host(address).into()), port.map_or(Interval::ANY_PORT, Interval::only));
            let udp = Match { proto: Interval::only(17), dport, ..Match::ANY };
            match hook {
                Hook::Input => Some(Match { dst: own, ..udp }.into()),
                _ => Case::arriving([OWN]).and(&Match { src: own, ..udp }.into()),
            }
        };
        ends.into_iter().filter_map(case).collect()
    }

    /// The packets that come to a chain which is bound to some devices.
    fn seen_by(&self, chain: &Value, hook: Hook) -> Vec<Case> {
        let interfaces = &self.device.interfaces;
        // Whether an interface's packets are the chain's: all, perhaps some, or none.
        let sees = |name: &Name| -> Option<Option<&str>> {
            let parent = interfaces[name].parent.as_ref();
            if !matches!(hook, Hook::Ingress | Hook::InetIngress | Hook::Egress) {
                let is_bridge = |name: &Name| match interfaces.get(name)?.is_bridge {
                    None => self.device.members(name).next().map(|_| {
                        Some("the dump doesn't say which devices are bridges; use `ip -d`")
                    }),
                    Some(is_bridge) => is_bridge.then_some(None),
                };
                return is_bridge(name)
                    .or_else(|| is_bridge(parent?).map(|_| Some("it sees the frames of a VLAN")));
            }
            let Some(devices) = chain.get("dev") else {
                return Some(Some("this nft doesn't list the chain's device; use a later one"));
            };
            let is_named = |name: &Name| {
                one_or_many(devices)
                    .iter()
                    .any(|it| it.as_str().is_some_and(|it| matching::fits(it, name)))
            };
            let mut beneath = [name]
                .into_iter()
                .chain(parent)
                .flat_map(|it| self.device.members(it))
                .chain(parent);
            match is_named(name) {
                true => Some(None),
                false => beneath.any(is_named).then_some(Some(
                    "it is on a member of a bond or bridge, or on the parent of a VLAN",
                )),
            }
        };
        match hook {
            Hook::Input | Hook::Output
                if matches!(
                    self.reading,
                    PacketSort::Routed
                        | PacketSort::Later(_)
                        | PacketSort::Reply(_)
                        | PacketSort::OneWay { .. }
                ) =>
            {
                return self.tunnelled(hook);
            }
            _ if (Hook::Prerouting..=Hook::Postrouting).contains(&hook) => {
                return vec![Case::default()];
            }
            _ => {}
        }
        let mut by_doubt = BTreeMap::<_, Vec<Name>>::new();
        interfaces.keys().for_each(|name| {
            sees(name)
                .into_iter()
                .for_each(|doubt| by_doubt.entry(doubt).or_default().push(name.clone()))
        });
        let case = |(doubt, ports): (Option<&str>, Vec<Name>)| Case {
            doubt: doubt.map(Name::new),
            ..if hook < Hook::Forward { Case::arriving(ports) } else { Case::leaving(ports) }
        };
        by_doubt.into_iter().map(case).collect()
    }
}

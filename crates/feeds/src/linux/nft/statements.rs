//! What the statements of one nftables rule do, from left to right.

use std::net::IpAddr;

use hopcheck_model::{Action, Family, Fields, Name};
use serde_json::Value;

use super::matching::{Comparison, implied};
use super::values::{self, Type, bare};
use super::{CT_MARK, CT_STATE, CT_STATUS, DNAT, Hook, Key, MARK, NEW, Ruleset, SNAT, UNTRACKED};
use super::{key, one_or_many};
use crate::device::{LOCAL_TABLE, RouteRule, RuleAction};
use crate::policy::{self, Case, Field, Rule, Step, Test, both};

/// Not zero once a tracked packet's address or port has been set, behind the back of its connection.
const UNTOLD: Name = Name::new_static("untold");

/// Where a rule stands.
#[derive(Clone, Copy)]
struct Place<'a, 'r> {
    chain: Key<'a>,
    hook: Hook,
    id: &'r Name,
}

/// One statement: which packets go on to its steps, and then to the next statement.
enum Statement {
    Select(Vec<Case>),
    /// All but these go on.
    Except(Vec<Case>, Vec<Case>),
    Do(Vec<Case>, Vec<Step>),
}

fn always(steps: impl Into<Vec<Step>>) -> Statement {
    Statement::Do(vec![Case::default()], steps.into())
}

fn maybe(why: impl Into<Name>) -> Statement {
    Statement::Select(vec![Case::maybe(why)])
}

impl<'a> Ruleset<'a> {
    /// `None` for a rule that only counts or logs.
    pub(super) fn rule(&mut self, rule: &'a Value, hook: Hook) -> Option<Rule> {
        let chain @ [_, table, name] = key(rule, &rule["chain"]);
        let id = Name::from(format!("nft {table} {name} {}", rule["handle"]));
        let place = Place { chain, hook, id: &id };
        let statements =
            Vec::from_iter(one_or_many(&rule["expr"]).iter().map(|it| self.statement(it, place)));
        let mut rest = Rule::always(id.clone(), []);
        let block = |rules| vec![Step::Block(rules)];
        for statement in statements.into_iter().rev() {
            rest = match statement {
                Statement::Select(cases) => Rule { cases: both(&cases, &rest.cases), ..rest },
                Statement::Do(_, steps) if steps.is_empty() => rest,
                Statement::Do(cases, steps) if rest.steps.is_empty() => {
                    Rule { cases, steps, ..rest }
                }
                Statement::Do(cases, steps) => {
                    Rule { id: id.clone(), cases, steps: [steps, block(vec![rest])].concat() }
                }
                Statement::Except(..) if rest.steps.is_empty() => rest,
                Statement::Except(cases, except) => {
                    let skip = Rule { id: id.clone(), cases: except, steps: vec![Step::Break] };
                    Rule { id: id.clone(), cases, steps: block(vec![skip, rest]) }
                }
            };
        }
        (!rest.steps.is_empty()).then_some(rest)
    }

    fn statement(&mut self, statement: &'a Value, place: Place<'a, '_>) -> Statement {
        let Some((word, body)) = statement.as_object().and_then(|it| it.iter().next()) else {
            return always([Step::unmodelled(format!("it has the statement {statement}"))]);
        };
        match word.as_str() {
            "match" => self.comparison(body, place),
            "any" => {
                let cases = |it| match self.statement(it, place) {
                    Statement::Select(cases) => cases,
                    _ => vec![Case::maybe("one of its matches can't be read")],
                };
                Statement::Select(one_or_many(body).iter().flat_map(cases).collect())
            }
            "accept" => always([Step::Accept]),
            "drop" => always([Step::End(Action::Deny)]),
            "return" => always([Step::Return]),
            "jump" | "goto" => {
                let [family, table, _] = place.chain;
                let chain = self.chain(
                    [family, table, body["target"].as_str().unwrap_or_default()],
                    place.hook,
                );
                always([if word == "jump" { Step::Call(chain) } else { Step::Goto(chain) }])
            }
            // nft leaves out of the listing the condition that the answer implies.
            "reject" => {
                let case = match body["type"].as_str() {
                    Some("icmp") => Family::V4.into(),
                    Some("icmpv6") => Family::V6.into(),
                    Some("tcp reset") => Case::protocol(6),
                    _ => Case::default(),
                };
                Statement::Do(vec![case], vec![Step::End(Action::Deny)])
            }
            "vmap" => self.map(body, place, &mut |ruleset, verdict| match ruleset
                .statement(verdict, place)
            {
                Statement::Do(_, steps) => steps,
                _ => vec![Step::unmodelled("its map has no verdict")],
            }),
            "notrack" => always(untrack(place.id)),
            "mangle" => mangle(place.id, body),
            "snat" | "dnat" => self.nat(word == "dnat", body, place),
            "masquerade" => {
                always(masquerade(place.id, body.get("port").is_some() || is_random(body)))
            }
            "redirect" => always([self.redirect()]),
            "limit" | "quota" | "meter" | "ct count" => maybe(format!("it has a {word}")),
            "set" | "map"
                if body.get("stmt").is_some_and(|it| {
                    one_or_many(it).iter().any(|it| it.get("counter").is_none())
                }) =>
            {
                maybe("it has a limit for each address")
            }
            "xt" => self.extension(body, place),
            "continue" | "counter" | "log" | "last" | "set" | "map" | "flow" | "reset"
            | "secmark" | "ct helper" | "ct timeout" | "ct expectation" => always([]),
            _ => always([Step::unmodelled(format!("it has the statement {word:?}"))]),
        }
    }

    /// The members of a set or map, or the one value, and whether it is a set. `None` if they aren't known.
    fn members(
        &self,
        right: &'a Value,
        [family, table, _]: Key<'a>,
    ) -> Option<(Vec<&'a Value>, bool)> {
        let members = match (right.as_str().and_then(|it| it.strip_prefix('@')), right.get("set")) {
            (Some(name), _) if self.dynamic.contains(&[family, table, name]) => return None,
            (Some(name), _) => {
                self.sets.get(&[family, table, name])?.get("elem").map_or(&[][..], one_or_many)
            }
            (None, Some(set)) => one_or_many(set),
            (None, None) => return Some((vec![right], false)),
        };
        Some((members.iter().collect(), true))
    }

    /// The packets whose key is one member of a set.
    fn equal(&self, left: &Value, member: &Value, hook: Hook) -> Vec<Case> {
        let one = |left, member| {
            self.compare(&Comparison { left, op: "==", members: &[member], is_set: true }, hook)
        };
        match (left["concat"].as_array(), bare(member)["concat"].as_array()) {
            _ if bare(member) == "*" => vec![Case::default()],
            (Some(fields), Some(parts)) if fields.len() == parts.len() => fields
                .iter()
                .zip(parts)
                .fold(vec![Case::default()], |all, (field, part)| both(&all, &one(field, part))),
            _ => one(left, bare(member)),
        }
    }

    fn comparison(&self, body: &'a Value, place: Place<'a, '_>) -> Statement {
        let (left, op) = (&body["left"], body["op"].as_str().unwrap_or_default());
        let having = implied(left);
        let Some((members, is_set)) = self.members(&body["right"], place.chain) else {
            return Statement::Select(both(
                &having,
                &[Case::maybe("packets fill its set, or the dump lacks it")],
            ));
        };
        if left.get("concat").is_none() && !members.iter().any(|it| bare(it) == "*") {
            let members = Vec::from_iter(members.into_iter().map(bare));
            let cases =
                self.compare(&Comparison { left, op, members: &members, is_set }, place.hook);
            return Statement::Select(both(&having, &cases));
        }
        let cases = Vec::from_iter(members.iter().flat_map(|it| self.equal(left, it, place.hook)));
        match op {
            "==" | "in" => Statement::Select(both(&having, &cases)),
            "!=" => Statement::Except(having, cases),
            _ => maybe("it orders several fields"),
        }
    }

    /// A packet whose key isn't in the map goes on to the next rule.
    fn map(
        &mut self,
        body: &'a Value,
        place: Place<'a, '_>,
        steps: &mut dyn FnMut(&mut Self, &'a Value) -> Vec<Step>,
    ) -> Statement {
        let having = implied(&body["key"]);
        let Some((mut members, true)) = self.members(&body["data"], place.chain) else {
            return Statement::Do(
                having,
                vec![Step::unmodelled("packets fill its map, or the dump lacks it")],
            );
        };
        members.sort_by_key(|it| bare(&it[0]) == "*");
        let mut rules = Vec::new();
        for member in members {
            let cases = self.equal(&body["key"], &member[0], place.hook);
            rules.push(Rule {
                id: place.id.clone(),
                cases,
                steps: [steps(self, &member[1]), vec![Step::Break]].concat(),
            });
        }
        Statement::Do(having, vec![Step::Block(rules)])
    }

    fn nat(&mut self, is_dnat: bool, body: &'a Value, place: Place<'a, '_>) -> Statement {
        let named =
            body["family"].as_str().and_then(values::family).or(values::family(place.chain[0]));
        let family = named.or(ip(&body["addr"]).map(|it| Family::split(it).0));
        let having = vec![family.map_or(Case::default(), Case::from)];
        let translate = |address: &Value, port: &Value| {
            let (address, port) = address["concat"]
                .as_array()
                .map_or((address, port), |it| (&it[0], &it[it.len() - 1]));
            let (ip, number) =
                (ip(address).filter(|_| family.is_some()), port.as_u64().map(|it| it as u16));
            let (set, unknown): (_, [&'static [Field]; 2]) = match is_dnat {
                true => (
                    Fields { dst: ip, dport: number, ..Fields::default() },
                    [&[Field::Dst], &[Field::Dport]],
                ),
                false => (
                    Fields { src: ip, sport: number, ..Fields::default() },
                    [&[Field::Src], &[Field::Sport]],
                ),
            };
            let why = "it translates a connection whose packet another rule has rewritten";
            let stale =
                Rule::new(place.id.clone(), Test::equals(UNTOLD, 1, 1), [Step::unmodelled(why)]);
            let mut steps = vec![Step::Block(vec![stale]), Step::Set(set)];
            steps
                .extend((ip.is_none() && !address.is_null()).then_some(Step::Scramble(unknown[0])));
            steps.extend(
                (number.is_none() && (!port.is_null() || is_random(body)))
                    .then_some(Step::Scramble(unknown[1])),
            );
            [steps, translated(if is_dnat { DNAT } else { SNAT })].concat()
        };
        match body["addr"].get("map") {
            Some(map) => match self.map(map, place, &mut |_, to| translate(to, &body["port"])) {
                Statement::Do(cases, steps) => Statement::Do(both(&cases, &having), steps),
                other => other,
            },
            None => Statement::Do(having, translate(&body["addr"], &body["port"])),
        }
    }

    fn redirect(&self) -> Step {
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
            true => {
                Step::unmodelled("it redirects packets that a later chain or the lookup may drop")
            }
            false => Step::End(Action::Deliver),
        }
    }

    /// What iptables has added. The dump has only its name.
    fn extension(&self, body: &Value, place: Place) -> Statement {
        let unknown = |variable: Name| Step::Assign {
            variable,
            mask: u128::MAX,
            value: policy::Value::Unknown,
        };
        let name = body["name"].as_str().unwrap_or("?");
        match (body["type"].as_str(), name) {
            (Some("match"), "comment") => always([]),
            (Some("match"), _) => maybe(format!("it has iptables's match {name:?}")),
            (_, "LOG" | "NFLOG" | "TRACE" | "AUDIT" | "TCPMSS" | "CHECKSUM" | "CLASSIFY") => {
                always([])
            }
            (_, "REJECT") => always([Step::End(Action::Deny)]),
            (_, "NOTRACK") => always(untrack(place.id)),
            (_, "MARK") => always([unknown(MARK)]),
            (_, "CONNMARK") => always([unknown(MARK), unknown(CT_MARK)]),
            (_, "MASQUERADE") => always(masquerade(place.id, true)),
            (_, "SNAT") => always(
                [vec![Step::Scramble(&[Field::Src, Field::Sport])], translated(SNAT)].concat(),
            ),
            _ => always([Step::unmodelled(format!("it has iptables's extension {name:?}"))]),
        }
    }
}

fn ip(value: &Value) -> Option<IpAddr> {
    value.as_str()?.parse().ok()
}

fn is_random(body: &Value) -> bool {
    one_or_many(&body["flags"]).iter().any(|it| it.as_str().is_some_and(|it| it != "persistent"))
}

/// Ends the NAT chains of a hook.
fn translated(bit: u128) -> Vec<Step> {
    vec![
        Step::Assign { variable: CT_STATUS, mask: bit, value: policy::Value::Constant(bit) },
        Step::Accept,
    ]
}

fn masquerade(id: &Name, changes_port: bool) -> Vec<Step> {
    let by_family =
        Family::ALL.map(|family| Rule::new(id.clone(), family, [Step::Masquerade(family)]));
    let port = changes_port.then_some(Step::Scramble(&[Field::Sport]));
    [Step::Block(by_family.into())].into_iter().chain(port).chain(translated(SNAT)).collect()
}

/// It has no effect once the packet is tracked.
fn untrack(id: &Name) -> [Step; 1] {
    let is_unseen = Test::equals(CT_STATE, u128::MAX, 0);
    [Step::Block(vec![Rule::new(id.clone(), is_unseen, [Step::assign(CT_STATE, UNTRACKED)])])]
}

fn variable(expression: &Value) -> Option<Name> {
    let is_mark = |kind: &str| expression[kind]["key"] == "mark";
    is_mark("meta").then_some(MARK).or(is_mark("ct").then_some(CT_MARK))
}

/// Sets a mark to a constant, or to a mark with some of its bits cleared and set.
fn assignment(target: &Name, value: &Value) -> Option<Vec<Step>> {
    let assign = |mask, value| Step::Assign { variable: target.clone(), mask, value };
    if let Some(constant) = Type::Number.number(value) {
        return Some(vec![Step::assign(target.clone(), constant)]);
    }
    if let Some(source) = variable(value) {
        return Some(vec![assign(u128::MAX, policy::Value::Of(source))]);
    }
    let (op, operands) = value.as_object()?.iter().next()?;
    let (inner, bits) = match operands.as_array()?.as_slice() {
        [inner, bits] => (inner, Type::Number.number(bits)?),
        _ => return None,
    };
    let cleared = inner.get("&").and_then(|it| Type::Number.number(&it[1])).map_or(0, |kept| !kept);
    let last = match op.as_str() {
        "&" => assign(!bits, policy::Value::Constant(0)),
        "|" => assign(bits, policy::Value::Constant(bits)),
        "^" if bits & cleared == bits => assign(bits, policy::Value::Constant(bits)),
        _ => return None,
    };
    Some([assignment(target, inner)?, vec![last]].concat())
}

fn mangle(id: &Name, body: &Value) -> Statement {
    let (key, value) = (&body["key"], &body["value"]);
    // With no connection, reading from it ends the rule, and writing to it does nothing.
    let tracked = Case::from(Test::equals(CT_STATE, u128::MAX, NEW));
    let reads_ct = value.to_string().contains("\"ct\"");
    let having = if reads_ct { vec![tracked.clone()] } else { implied(value) };
    let having = if key.get("ct").is_some() { having } else { both(&having, &implied(key)) };
    if let Some(target) = variable(key) {
        let unknown = || {
            vec![Step::Assign {
                variable: target.clone(),
                mask: u128::MAX,
                value: policy::Value::Unknown,
            }]
        };
        let when = if target == CT_MARK { tracked } else { Case::default() };
        let steps = match body["bits"].as_u64().zip(variable(value)) {
            Some((bits, source)) => vec![Step::Assign {
                variable: target,
                mask: bits.into(),
                value: policy::Value::Of(source),
            }],
            None => assignment(&target, value).unwrap_or_else(unknown),
        };
        let write = Rule::new(id.clone(), when, steps);
        return Statement::Do(having, vec![Step::Block(vec![write])]);
    }
    let text = |value: &Value| value.as_str().unwrap_or_default().to_owned();
    let (protocol, field) = (text(&key["payload"]["protocol"]), text(&key["payload"]["field"]));
    let (is_ip, none) = (values::family(&protocol).is_some(), Fields::default());
    let port = value.as_u64().map(|it| it as u16);
    let (set, written): (_, &'static [Field]) = match field.as_str() {
        "daddr" if is_ip => (Fields { dst: ip(value), ..none }, &[Field::Dst]),
        "saddr" if is_ip => (Fields { src: ip(value), ..none }, &[Field::Src]),
        "dscp" if is_ip => {
            (Fields { dscp: Type::Dscp.number(value).map(|it| it as u8), ..none }, &[Field::Dscp])
        }
        "sport" => (Fields { sport: port, ..none }, &[Field::Sport]),
        "dport" => (Fields { dport: port, ..none }, &[Field::Dport]),
        "ecn" | "flowlabel" | "id" => return Statement::Select(having),
        _ if key.get("tcp option").is_some()
            || matches!(key["meta"]["key"].as_str(), Some("nftrace" | "priority" | "secmark")) =>
        {
            return Statement::Select(having);
        }
        _ if matches!(
            key["ct"]["key"].as_str(),
            Some("label" | "event" | "secmark" | "helper")
        ) =>
        {
            return Statement::Select(having);
        }
        _ => {
            return Statement::Do(
                having,
                vec![Step::unmodelled(format!("it sets {}", key.to_string().replace('"', "")))],
            );
        }
    };
    let write = if set == none { Step::Scramble(written) } else { Step::Set(set) };
    let untold = (field != "dscp")
        .then(|| Step::Block(vec![Rule::new(id.clone(), tracked, [Step::assign(UNTOLD, 1)])]));
    Statement::Do(having, [write].into_iter().chain(untold).collect())
}

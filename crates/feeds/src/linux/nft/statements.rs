//! What the statements of one nftables rule do, from left to right.
//!
//! Any statement can end its rule, and not only a match: one that reads what a packet lacks, or looks
//! up a key that its map lacks, sends the packet on to the next rule.

use hopcheck_model::{Action, Family, Name};
use serde_json::{Value, json};

use super::mangle::{unknown, untrack};
use super::values::bare;
use super::{CT_MARK, Hook, Key, MARK, Ruleset, key, one_or_many};
use crate::policy::{self, Case, ChainRule, RuleStep, both};

/// Where a rule stands.
#[derive(Clone, Copy)]
pub(super) struct RuleContext<'a, 'r> {
    pub chain: Key<'a>,
    pub hook: Hook,
    pub id: &'r Name,
}

/// One statement: which packets go on to its steps, and then to the next statement.
pub(super) enum Statement {
    Select(Vec<Case>),
    /// Of the first, all but the second go on.
    Except(Vec<Case>, Vec<Case>),
    Do(Vec<Case>, Vec<RuleStep>),
    /// Nothing of the rule follows it, even when a jump comes back.
    Verdict(Vec<Case>, Vec<RuleStep>),
    /// Each member of a map, with its priority. No other packet goes on.
    Lookup(Vec<Case>, Vec<(i64, Vec<Case>, Statement)>),
}

pub(super) fn always(steps: impl Into<Vec<RuleStep>>) -> Statement {
    Statement::Do(vec![Case::default()], steps.into())
}

pub(super) fn maybe(why: impl Into<Name>) -> Statement {
    Statement::Select(vec![Case::maybe(why)])
}

impl Statement {
    /// The rule that has this, and then the statements of `rest`.
    fn before(self, rest: ChainRule) -> ChainRule {
        let id = rest.id.clone();
        let block = |rules| vec![RuleStep::Block(rules)];
        match self {
            Statement::Select(cases) => ChainRule { cases: both(&cases, &rest.cases), ..rest },
            Statement::Do(cases, steps) if steps.is_empty() => {
                Statement::Select(cases).before(rest)
            }
            Statement::Verdict(cases, steps) => ChainRule { id, cases, steps },
            Statement::Do(cases, steps) if rest.steps.is_empty() => ChainRule { id, cases, steps },
            Statement::Do(cases, steps) => {
                ChainRule { id, cases, steps: [steps, block(vec![rest])].concat() }
            }
            Statement::Except(..) if rest.steps.is_empty() => rest,
            Statement::Except(cases, except) => {
                let skip =
                    ChainRule { id: id.clone(), cases: except, steps: vec![RuleStep::Break] };
                ChainRule { id, cases, steps: block(vec![skip, rest]) }
            }
            Statement::Lookup(cases, members) => {
                let mut acts = false;
                let rules = members.into_iter().map(|(priority, cases, statement)| {
                    let own = statement.before(rest.clone());
                    acts |= !own.steps.is_empty();
                    let steps = [RuleStep::Block(vec![own]), RuleStep::Break].into();
                    (priority, ChainRule { id: id.clone(), cases, steps })
                });
                let rules = Vec::from_iter(rules);
                let steps = if acts { block(policy::by_priority(rules)) } else { Vec::new() };
                ChainRule { id, cases, steps }
            }
        }
    }
}

/// The first lookup in a map that a statement has, as the place to put its value.
fn lookup_in(value: &mut Value) -> Option<&mut Value> {
    if value["map"].get("key").is_some() {
        return Some(value);
    }
    match value {
        Value::Array(all) => all.iter_mut().find_map(lookup_in),
        Value::Object(all) => all.values_mut().find_map(lookup_in),
        _ => None,
    }
}

/// The packets that a `reject` can answer. nft adds this condition, and leaves it out of the listing.
fn rejectable(body: &Value) -> Case {
    match body["type"].as_str() {
        Some("icmp") => Family::V4.into(),
        Some("icmpv6") => Family::V6.into(),
        Some("tcp reset") => Case::protocol(6),
        _ => Case::default(),
    }
}

/// Whether a rule's table, or a header that it reads, is of one family.
fn has_one_family(tables: &str, statements: &[Value]) -> bool {
    let text = json!(statements).to_string();
    let names =
        [r#""protocol":"ip""#, r#""protocol":"ip6""#, r#""key":"nfproto""#, r#""key":"protocol""#];
    super::values::family(tables).is_some() || names.iter().any(|it| text.contains(it))
}

impl<'a> Ruleset<'a> {
    /// `None` for a rule that only counts or logs.
    pub(super) fn rule(&mut self, rule: &'a Value, hook: Hook) -> Option<ChainRule> {
        let chain @ [_, table, name] = key(rule, &rule["chain"]);
        let id = Name::from(format!("nft {table} {name} {}", rule["handle"]));
        let place = RuleContext { chain, hook, id: &id };
        let listed = one_or_many(&rule["expr"]);
        let mut statements = Vec::from_iter(listed.iter().map(|it| self.statement(it, place)));
        // nft puts a `reject`'s condition first, unless the rule had it somewhere already.
        let acts = |it: &Statement| match it {
            Statement::Do(_, steps) => !steps.is_empty(),
            other => matches!(other, Statement::Lookup(..)),
        };
        let reject = listed.last().and_then(|it| it.get("reject"));
        if let Some(body) = reject.filter(|_| statements.iter().any(acts)) {
            let others = Case::maybe("nft doesn't list where its `reject`'s condition stands");
            statements.insert(0, Statement::Select(vec![rejectable(body), others]));
        }
        if reject.is_some_and(|it| it["type"] == "tcp reset") && !has_one_family(chain[0], listed) {
            let why = "nft doesn't list a family's condition before `reject with tcp reset`";
            let unsure = Statement::Except(vec![Case::protocol(6)], vec![Case::maybe(why)]);
            statements.insert(statements.len() - 1, unsure);
        }
        let whole =
            statements.into_iter().rfold(ChainRule::always(id, []), |rest, it| it.before(rest));
        (!whole.steps.is_empty()).then_some(whole)
    }

    fn statement(&mut self, statement: &'a Value, place: RuleContext<'a, '_>) -> Statement {
        let Some((word, body)) = statement.as_object().and_then(|it| it.iter().next()) else {
            return always([RuleStep::unmodelled(format!("it has the statement {statement}"))]);
        };
        let (case, step) = match word.as_str() {
            "match" => return self.comparison(body, place),
            "any" => {
                let cases = |it| match self.statement(it, place) {
                    Statement::Select(cases) => cases,
                    _ => vec![Case::maybe("one of its matches can't be read")],
                };
                return Statement::Select(one_or_many(body).iter().flat_map(cases).collect());
            }
            "accept" => (Case::default(), RuleStep::Accept),
            "drop" => (Case::default(), RuleStep::End(Action::Deny)),
            "return" => (Case::default(), RuleStep::Return),
            "jump" | "goto" => {
                let [family, table, _] = place.chain;
                let target = [family, table, body["target"].as_str().unwrap_or_default()];
                let chain = self.chain(target, place.hook);
                (
                    Case::default(),
                    if word == "jump" { RuleStep::Call(chain) } else { RuleStep::Goto(chain) },
                )
            }
            "reject" => (rejectable(body), RuleStep::End(Action::Deny)),
            "vmap" => {
                let having = self.having(&body["key"], place.hook);
                let Some(members) = self.mappings(body, place) else {
                    let why = "packets fill its map, or the dump lacks it";
                    return Statement::Do(having, vec![RuleStep::unmodelled(why)]);
                };
                let members =
                    members.into_iter().map(|it| (it.0, it.1, self.statement(it.2, place)));
                return Statement::Lookup(having, members.collect());
            }
            _ => return self.with_maps(word, body.clone(), place),
        };
        Statement::Verdict(vec![case], vec![step])
    }

    /// The statement once for each value that its maps can give it.
    fn with_maps(&self, word: &str, mut body: Value, place: RuleContext) -> Statement {
        let Some(slot) = lookup_in(&mut body) else { return self.action(word, &body, place) };
        let lookup = std::mem::replace(slot, json!({"map": {"key": null}}));
        let (lookup, unknown) = (&lookup["map"], json!("any value"));
        let members = self.mappings(lookup, place).unwrap_or_else(|| {
            vec![(0, vec![Case::maybe("packets fill its map, or the dump lacks it")], &unknown)]
        });
        let member = |(priority, cases, value): (i64, Vec<Case>, &Value)| {
            let mut body = body.clone();
            *lookup_in(&mut body).expect("it has kept its place") = value.clone();
            (priority, cases, self.with_maps(word, body, place))
        };
        let having = self.having(&lookup["key"], place.hook);
        Statement::Lookup(having, members.into_iter().map(member).collect())
    }

    fn action(&self, word: &str, body: &Value, place: RuleContext) -> Statement {
        match word {
            "notrack" => always(untrack(place.id)),
            "mangle" => self.mangle(body, place),
            "snat" | "dnat" | "masquerade" | "redirect" => self.nat(word, body, place),
            // Such messages are few.
            "limit" if self.reading.message().is_some() => {
                Statement::Select(Vec::from_iter((body["inv"] != true).then(Case::default)))
            }
            "limit" | "quota" | "meter" | "ct count" | "ct expectation" => {
                maybe(format!("it has a {word}"))
            }
            "set" | "map" => {
                let operands = [bare(&body["elem"]), bare(&body["data"])];
                let [key, value] = operands.map(|it| self.having(it, place.hook));
                let room = self.doubt_of_update(body, place).map_or(Case::default(), Case::maybe);
                Statement::Select(both(&both(&key, &value), &[room]))
            }
            "reset" => Statement::Select(vec![Case::protocol(6)]),
            // Only a connection that is confirmed can be offloaded, and any other ends the rule.
            "flow" => Statement::Select(Vec::new()),
            "xt" => self.extension(body, place),
            "continue" | "counter" | "log" | "last" | "secmark" | "ct helper" | "ct timeout" => {
                always([])
            }
            _ => always([RuleStep::unmodelled(format!("it has the statement {word:?}"))]),
        }
    }

    /// What iptables has added, where the dumps have only its name.
    fn extension(&self, body: &Value, place: RuleContext) -> Statement {
        let name = body["name"].as_str().unwrap_or("?");
        match (body["type"].as_str(), name) {
            (Some("match"), "comment") => always([]),
            (Some("match"), "limit") if self.reading.message().is_some() => always([]),
            (Some("match"), "rt") => Statement::Select(Vec::new()),
            (Some("match"), "frag" | "hbh" | "dst" | "ah" | "mh")
                if self.reading.message().is_some() =>
            {
                Statement::Select(Vec::new())
            }
            (Some("match"), _) => maybe(format!("it has iptables's match {name:?}")),
            (_, "LOG" | "NFLOG" | "TRACE" | "AUDIT" | "IDLETIMER" | "SECMARK" | "CONNSECMARK")
            | (_, "TCPMSS" | "TCPOPTSTRIP" | "CHECKSUM" | "CLASSIFY") => always([]),
            (_, "REJECT") => always([RuleStep::End(Action::Deny)]),
            (_, "NOTRACK") => always(untrack(place.id)),
            (_, "MARK") => always([unknown(MARK)]),
            (_, "CONNMARK") => always([unknown(MARK), unknown(CT_MARK)]),
            (_, "MASQUERADE") => self.nat("masquerade", &json!({"port": "any"}), place),
            (_, "SNAT") => self.nat("snat", &json!({"addr": "any", "port": "any"}), place),
            _ => always([RuleStep::unmodelled(format!("it has iptables's extension {name:?}"))]),
        }
    }
}

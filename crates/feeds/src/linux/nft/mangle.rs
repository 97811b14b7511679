//! What nftables's statements write into a packet, its mark and its connection.

use hopcheck_model::{Fields, Name};
use serde_json::Value;

use super::statements::{RuleContext, Statement};
use super::values::{self, Type, ip};
use super::{CT_MARK, CT_STATE, MARK, NEW, Ruleset, UNTRACKED};
use crate::device::host;
use crate::policy::{self, Case, ChainRule, Field, RuleStep, Test, both};
use crate::special_addresses::is_forwarded;

/// Not zero once a tracked packet's address or port has been set, behind the back of its connection.
pub(super) const UNTOLD: Name = Name::new_static("untold");

pub(super) fn unknown(variable: Name) -> RuleStep {
    RuleStep::Assign { variable, mask: u32::MAX.into(), value: policy::Value::Unknown }
}

pub(super) fn write(fields: Fields) -> RuleStep {
    match fields.dst.is_none_or(|it| is_forwarded(host(it)) && !it.is_unspecified()) {
        true => RuleStep::Set(fields),
        false => RuleStep::unmodelled("it writes a destination that no route is for"),
    }
}

/// It has no effect once the packet is tracked.
pub(super) fn untrack(id: &Name) -> [RuleStep; 1] {
    let is_unseen = Test::equals(CT_STATE, u128::MAX, 0);
    [RuleStep::Block(vec![ChainRule::new(
        id.clone(),
        is_unseen,
        [RuleStep::assign(CT_STATE, UNTRACKED)],
    )])]
}

fn variable(expression: &Value) -> Option<Name> {
    let is_mark = |kind: &str| expression[kind]["key"] == "mark";
    is_mark("meta").then_some(MARK).or(is_mark("ct").then_some(CT_MARK))
}

/// Sets a mark to a constant, or to a mark with some of its bits cleared and set.
fn assignment(target: &Name, value: &Value) -> Option<Vec<RuleStep>> {
    let assign = |mask, value| RuleStep::Assign { variable: target.clone(), mask, value };
    if let Some(constant) = Type::Number.number(value) {
        return Some(vec![RuleStep::assign(target.clone(), constant)]);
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

impl Ruleset<'_> {
    pub(super) fn mangle(
        &self,
        body: &Value,
        RuleContext { id, hook, .. }: RuleContext,
    ) -> Statement {
        let (key, value) = (&body["key"], &body["value"]);
        let mut having = self.having(value, hook);
        // With no connection, writing to it does nothing.
        let tracked = Case::from(Test::equals(CT_STATE, u128::MAX, NEW));
        if let Some(target) = variable(key) {
            let when = if target == CT_MARK { tracked } else { Case::default() };
            let steps = match body["bits"].as_u64().zip(variable(value)) {
                Some((bits, source)) => {
                    let value = policy::Value::Of(source);
                    vec![RuleStep::Assign { variable: target, mask: bits.into(), value }]
                }
                None => assignment(&target, value).unwrap_or_else(|| vec![unknown(target)]),
            };
            return Statement::Do(
                having,
                vec![RuleStep::Block(vec![ChainRule::new(id.clone(), when, steps)])],
            );
        }
        if key.get("tcp option").is_some() {
            return Statement::Select(both(&having, &[Case::protocol(6)]));
        }
        if matches!(key["meta"]["key"].as_str(), Some("nftrace" | "priority" | "secmark"))
            || matches!(key["ct"]["key"].as_str(), Some("label" | "event" | "secmark" | "helper"))
        {
            return Statement::Select(having);
        }
        if key.get("payload").is_some() {
            having = both(&having, &self.having(key, hook));
        }
        let outer =
            |name| key["payload"][name].as_str().filter(|_| key["payload"]["tunnel"].is_null());
        let [protocol, field] = ["protocol", "field"].map(|it| outer(it).unwrap_or_default());
        let (is_ip, none) = (values::family(protocol).is_some(), Fields::default());
        // Through `th`, the checksum isn't mended.
        let has_ports = matches!(protocol, "tcp" | "udp" | "udplite" | "sctp");
        let port = value.as_u64().map(|it| it as u16);
        let (set, written): (_, &'static [Field]) = match field {
            "daddr" if is_ip => (Fields { dst: ip(value), ..none }, &[Field::Dst]),
            "saddr" if is_ip => (Fields { src: ip(value), ..none }, &[Field::Src]),
            "dscp" if is_ip => (
                Fields { dscp: Type::Dscp.number(value).map(|it| it as u8), ..none },
                &[Field::Dscp],
            ),
            "sport" if has_ports => (Fields { sport: port, ..none }, &[Field::Sport]),
            "dport" if has_ports => (Fields { dport: port, ..none }, &[Field::Dport]),
            "ecn" | "flowlabel" | "id" if is_ip => {
                let why = format!("some kernels end a rule that sets the {field}");
                return Statement::Select(both(&having, &[Case::maybe(why)]));
            }
            _ => {
                let why = format!("it sets {}", key.to_string().replace('"', ""));
                return Statement::Do(having, vec![RuleStep::unmodelled(why)]);
            }
        };
        let write = if set == none { RuleStep::Scramble(written) } else { write(set) };
        let untold = (field != "dscp").then(|| {
            RuleStep::Block(vec![ChainRule::new(
                id.clone(),
                tracked,
                [RuleStep::assign(UNTOLD, 1)],
            )])
        });
        Statement::Do(having, [write].into_iter().chain(untold).collect())
    }
}

//! The members of nftables's sets and maps, and the packets that have them as keys.

use serde_json::Value;

use super::matching::NftComparison;
use super::statements::{RuleContext, Statement, maybe};
use super::values::bare;
use super::{Hook, Ruleset, one_or_many};
use crate::policy::{Case, both};

/// What a set that packets add to holds, unless it says otherwise.
const USUAL_SIZE: u64 = 65535;

struct Members<'v> {
    all: &'v [Value],
    is_set: bool,
    /// A member's limit or quota can end the rule that has found it.
    doubt: Case,
}

/// Whether one of a set's or a member's own statements is more than a counter.
fn is_limited(statements: &Value) -> bool {
    let words =
        one_or_many(statements).iter().filter_map(Value::as_object).flat_map(|it| it.keys());
    let harmless = ["val", "timeout", "expires", "comment", "counter", "last"];
    one_or_many(statements).iter().any(Value::is_string)
        || words.into_iter().any(|it| !harmless.contains(&it.as_str()))
}

/// The sets that a statement adds to or deletes from. nft 1.0.6 lists a map's update as text.
pub(super) fn updated_by(statement: &Value) -> impl Iterator<Item = &str> {
    let named = [&statement["set"]["set"], &statement["map"]["map"], &statement["meter"]["name"]];
    let words = statement.as_str().into_iter().flat_map(str::split_whitespace);
    let all =
        named.into_iter().filter_map(Value::as_str).chain(words.filter(|it| it.starts_with('@')));
    all.map(|it| it.trim_start_matches('@'))
}

impl<'a> Ruleset<'a> {
    /// The set that `@NAME` stands for.
    fn named(&self, name: &Value, place: RuleContext) -> Option<&'a Value> {
        let [family, table, _] = place.chain;
        self.sets.get(&[family, table, name.as_str()?.strip_prefix('@')?]).copied()
    }

    /// Why adding a packet's key to a set may end the rule.
    pub(super) fn doubt_of_update(&self, body: &Value, place: RuleContext) -> Option<&'static str> {
        let set = self.named(body.get("set").unwrap_or(&body["map"]), place).unwrap_or(body);
        let size = set["size"].as_u64().unwrap_or(USUAL_SIZE);
        let count = set["elem"].as_array().map_or(0, Vec::len) as u64;
        match body["op"] == "delete" {
            true => None,
            _ if is_limited(&body["stmt"]) || is_limited(&set["stmt"]) => {
                Some("it has a limit for each key")
            }
            _ => (size < USUAL_SIZE || count >= size)
                .then_some("the set that it adds to may be full"),
        }
    }

    /// Those of a set or map, or the one value. `None` if they aren't known.
    fn members<'v>(&self, right: &'v Value, place: RuleContext) -> Option<Members<'v>>
    where
        'a: 'v,
    {
        let [family, table, _] = place.chain;
        let name = right.as_str().and_then(|it| it.strip_prefix('@'));
        let (all, statements) = match (name, right.get("set")) {
            (Some(name), _) => {
                let set = self.named(right, place)?;
                (!self.dynamic.contains(&[family, table, name])).then_some(())?;
                (set.get("elem").map_or(&[][..], one_or_many), &set["stmt"])
            }
            (None, Some(set)) => (one_or_many(set), &Value::Null),
            (None, None) => {
                let all = std::slice::from_ref(right);
                return Some(Members { all, is_set: false, doubt: Case::default() });
            }
        };
        let has_limit = |member: &Value| is_limited(&member.get(0).unwrap_or(member)["elem"]);
        let doubt = match is_limited(statements) || all.iter().any(has_limit) {
            true => Case::maybe("its set has a limit for each key"),
            false => Case::default(),
        };
        Some(Members { all, is_set: true, doubt })
    }

    /// The packets whose key is one member of a set.
    fn equal(&self, left: &Value, member: &Value, hook: Hook) -> Vec<Case> {
        let one = |left, member| {
            self.compare(&NftComparison { left, op: "==", members: &[member], is_set: true }, hook)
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

    pub(super) fn comparison(&self, body: &Value, place: RuleContext) -> Statement {
        let (left, op) = (&body["left"], body["op"].as_str().unwrap_or_default());
        let having = self.having(left, place.hook);
        let doubted = |why| Statement::Select(both(&having, &[Case::maybe(why)]));
        let Some(Members { all, is_set, doubt }) = self.members(&body["right"], place) else {
            return doubted("packets fill its set, or the dump lacks it");
        };
        let has_catch_all = is_set && all.iter().any(|it| bare(it) == "*");
        let cases = match (left.get("concat").is_some() || has_catch_all, op) {
            (false, _) => {
                let members = &Vec::from_iter(all.iter().map(bare));
                self.compare(&NftComparison { left, op, members, is_set }, place.hook)
            }
            (_, "!=") if has_catch_all => {
                return doubted("kernels differ on `!=` with a catch-all");
            }
            (_, "==" | "in" | "!=") => {
                let cases =
                    Vec::from_iter(all.iter().flat_map(|it| self.equal(left, it, place.hook)));
                if op == "!=" {
                    return Statement::Except(having, cases);
                }
                cases
            }
            _ => return maybe("it orders several fields"),
        };
        let having = if op == "!=" { having } else { both(&having, &[doubt]) };
        Statement::Select(both(&having, &cases))
    }

    /// Each member of a map: its priority, its packets and its value. `None` if they aren't known.
    pub(super) fn mappings<'v>(
        &self,
        lookup: &'v Value,
        place: RuleContext,
    ) -> Option<Vec<(i64, Vec<Case>, &'v Value)>>
    where
        'a: 'v,
    {
        let Members { all, doubt, .. } =
            self.members(&lookup["data"], place).filter(|it| it.is_set)?;
        // Only ranges of several fields can overlap, and nothing shows which of them then acts.
        let is_wide =
            |member: &Value| one_or_many(&bare(&member[0])["concat"]).iter().any(Value::is_object);
        let may_overlap = all.iter().any(is_wide);
        let mapping = |(member, number): (&'v Value, i64)| {
            let priority = match bare(&member[0]) == "*" {
                true => i64::MIN,
                false if may_overlap => 0,
                false => -number,
            };
            let cases = self.equal(&lookup["key"], &member[0], place.hook);
            (priority, both(&cases, std::slice::from_ref(&doubt)), &member[1])
        };
        Some(all.iter().zip(0..).map(mapping).collect())
    }
}

//! Chains of first-match rules, in a form that nftables, `ip rule`, OpenFlow and ACLs all fit.
//!
//! Such rules call each other, mark packets and change their headers, whereas the model has one list
//! for each stage. `walk` follows sets of packets through the chains, and `list` tidies the result.

mod case;
pub mod list;
pub mod ranges;
mod walk;

use std::collections::BTreeSet;

use hopcheck_model::{Action, Family, Fields, Name, Prefix};

pub use case::{Case, Condition, Ports, Test, both};
pub use walk::{ChainExit, Packet, Walk, Walked};

/// The arrival port of the packets that a device sends itself.
pub const OWN: Name = Name::new_static("");

const MOST_ENTRIES: usize = 200_000;

/// A policy is past a limit on its entries, its depth or the work of walking it.
pub struct TooMany;

/// All that a device does to a packet, apart from looking up its route.
#[derive(Clone, Debug, Default)]
pub struct Policy {
    /// What `Call` and `Goto` name.
    pub chains: Vec<Vec<ChainRule>>,
    /// One for each order that the device may really use. Where they disagree, the result is unknown.
    pub orders: Vec<Hooks>,
}

#[derive(Clone, Debug, Default)]
pub struct Hooks {
    /// Before the route is looked up.
    pub arriving: Vec<ChainRule>,
    /// In its place, for the device's own packets.
    pub originating: Vec<ChainRule>,
    /// After the lookup, for packets that pass through.
    pub forwarding: Vec<ChainRule>,
    /// After that, for the device's own packets too.
    pub leaving: Vec<ChainRule>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct ChainRule {
    pub id: Name,
    /// It acts on the packets that meet any of these.
    pub cases: Vec<Case>,
    /// If they run out, the next rule is tried.
    pub steps: Vec<RuleStep>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum RuleStep {
    End(Action),
    /// It does this, which the model can't express.
    Unmodelled(Name),
    /// Runs a chain, and comes back.
    Call(usize),
    /// Runs a chain in place of the rest of this one.
    Goto(usize),
    Return,
    /// Runs rules until they run out or `Break`.
    Block(Vec<ChainRule>),
    Break,
    /// Runs rules until they run out or `Accept`.
    Stage(Vec<ChainRule>),
    Accept,
    Set(Fields),
    /// Gives the packet the address of the port that it leaves by, as its source.
    Masquerade(Family),
    /// Writes values that the dump doesn't tell.
    Scramble(&'static [Field]),
    /// Writes the `mask` bits of a mark or register. They all start at zero.
    Assign {
        variable: Name,
        mask: u128,
        value: Value,
    },
    /// Sends a copy of the packet as it is now.
    Output(Action),
    /// Ends with the copies that have been sent, or with this if there are none.
    Emit(Action),
}

#[derive(Clone, Debug, PartialEq)]
pub enum Value {
    Constant(u128),
    Of(Name),
    /// Another's bits, rotated left by so many places.
    Moved(Name, u32),
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Field {
    Dst,
    Src,
    Sport,
    Dport,
    Dscp,
}

impl RuleStep {
    pub fn assign(variable: impl Into<Name>, value: u128) -> RuleStep {
        RuleStep::Assign {
            variable: variable.into(),
            mask: u128::MAX,
            value: Value::Constant(value),
        }
    }

    pub fn unmodelled(why: impl Into<Name>) -> RuleStep {
        RuleStep::Unmodelled(why.into())
    }
}

impl ChainRule {
    pub fn new(
        id: impl Into<Name>,
        case: impl Into<Case>,
        steps: impl Into<Vec<RuleStep>>,
    ) -> ChainRule {
        ChainRule { id: id.into(), cases: vec![case.into()], steps: steps.into() }
    }

    pub fn always(id: impl Into<Name>, steps: impl Into<Vec<RuleStep>>) -> ChainRule {
        ChainRule::new(id, Case::default(), steps)
    }

    /// Shows `visit` this rule and those inside it.
    pub fn visit<'a>(&'a self, visit: &mut impl FnMut(&'a ChainRule)) {
        visit(self);
        for step in &self.steps {
            if let RuleStep::Block(rules) | RuleStep::Stage(rules) = step {
                rules.iter().for_each(|rule| rule.visit(visit));
            }
        }
    }

    /// The same, and those of the chains that it leads to.
    pub fn visit_reached<'a>(
        &'a self,
        chains: &'a [Vec<ChainRule>],
        mut visit: impl FnMut(&'a ChainRule),
    ) {
        let (mut open, mut seen) = (vec![self], BTreeSet::new());
        while let Some(rule) = open.pop() {
            rule.visit(&mut |rule| {
                visit(rule);
                for step in &rule.steps {
                    if let RuleStep::Call(chain) | RuleStep::Goto(chain) = *step
                        && seen.insert(chain)
                    {
                        open.extend(&chains[chain]);
                    }
                }
            });
        }
    }
}

impl Policy {
    pub fn visit<'a>(&'a self, mut visit: impl FnMut(&'a ChainRule)) {
        let hooks = self
            .orders
            .iter()
            .flat_map(|it| [&it.arriving, &it.originating, &it.forwarding, &it.leaving]);
        self.chains.iter().chain(hooks).flatten().for_each(|rule| rule.visit(&mut visit));
    }
}

/// Puts the highest priority first. Where rules of one priority overlap, either may act.
pub fn by_priority(mut rules: Vec<(i64, ChainRule)>) -> Vec<ChainRule> {
    rules.sort_by_key(|(priority, _)| std::cmp::Reverse(*priority));
    let mut ordered = Vec::new();
    for group in rules.chunk_by(|a, b| a.0 == b.0) {
        let dst = |case: &Case| case.condition.matching.dst.map(|it| it.enclosing());
        let cases = group.iter().flat_map(|(_, rule)| rule.cases.iter().map(move |it| (it, rule)));
        let mut cases = Vec::from_iter(cases);
        cases.sort_by_key(|it| dst(it.0));
        for (index, &(case, rule)) in cases.iter().enumerate() {
            let is_inside =
                |other: Option<Prefix>| dst(case).zip(other).is_none_or(|(a, b)| a.covers(b));
            let near = cases[index + 1..].iter().take_while(|it| is_inside(dst(it.0)));
            for (other_case, other) in near.filter(|it| it.1.steps != rule.steps) {
                let Some(common) = case.and(other_case) else { continue };
                let why = format!("it overlaps {:?}, which has the same priority", rule.id);
                let common = Case { doubt: Some(why.into()), ..common };
                ordered.extend(
                    [rule, other].map(|it| {
                        ChainRule::new(other.id.clone(), common.clone(), it.steps.clone())
                    }),
                );
            }
        }
        ordered.extend(group.iter().map(|(_, rule)| rule.clone()));
    }
    ordered
}

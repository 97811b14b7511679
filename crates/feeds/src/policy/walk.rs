//! Follows sets of packets through rules.
//!
//! Each answer is a first-match list that covers all the packets asked about. Its conditions describe
//! the packets as they arrived, whatever the rules have written since.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use hopcheck_model::{Action, Family, Fields, Interval, Masked, Match, Name, Rewrite};

use super::list::{Doubt, ListEntry};
use super::{Case, ChainRule, Condition, Field, MOST_ENTRIES, RuleStep, Test, TooMany, Value};

const MOST_CASES_TRIED: usize = 200_000_000;
const DEEPEST: usize = 200;

/// What rules have done to a packet.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Packet {
    pub set: Fields,
    /// The fields whose values are unknown, each with the rule that wrote it.
    pub scrambled: BTreeMap<Field, Name>,
    /// Those that aren't zero.
    variables: BTreeMap<Name, Ternary>,
    copies: Vec<(Fields, Action)>,
}

/// A number, each of whose bits is 0, 1 or unknown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Ternary {
    ones: u128,
    unknown: u128,
}

#[derive(Clone, Debug, PartialEq)]
pub enum ChainExit {
    Next,
    Break,
    Return,
    Accept,
    /// `None` may be anything.
    End(Option<Action>),
}

pub type Walked = Vec<ListEntry<(ChainExit, Packet)>>;

#[derive(Clone, Copy)]
pub struct Walk<'a> {
    pub chains: &'a [Vec<ChainRule>],
    /// The variables that some rule reads. Writing another would only split the packets in vain.
    pub read: &'a BTreeSet<Name>,
    /// The port that the packets leave by, and its addresses.
    pub departure: Option<(&'a Name, &'a [IpAddr])>,
    pub cases_tried: &'a Cell<usize>,
}

impl Packet {
    pub fn variable(&self, name: &str) -> u128 {
        self.variables.get(name).map_or(0, |it| it.ones)
    }

    /// `None` if it turns on bits that aren't known.
    pub fn passes(&self, test: &Test) -> Option<bool> {
        let Ternary { ones, unknown } =
            self.variables.get(&test.variable).copied().unwrap_or_default();
        test.passes(ones, unknown)
    }

    /// What the arriving header must match, for this packet's to meet a match now. Also the rule
    /// that has made that uncertain.
    fn as_arrived(&self, mut matching: Match) -> Option<(Match, Option<&Name>)> {
        let (set, mut scrambler) = (&self.set, None);
        let addresses =
            [(Field::Dst, set.dst, &mut matching.dst), (Field::Src, set.src, &mut matching.src)];
        for (field, value, wanted) in addresses {
            let Some(own) = wanted.filter(|it| it.mask != 0) else { continue };
            match (self.scrambled.get(&field), value.map(Family::split)) {
                (Some(rule), _) => scrambler = Some(rule),
                (None, Some((family, bits))) => own.holds(family, bits).then_some(())?,
                (None, None) => continue,
            }
            *wanted = Some(Masked::new(own.family, 0, 0));
        }
        for (field, value, wanted, any) in [
            (Field::Sport, set.sport, &mut matching.sport, Interval::ANY_PORT),
            (Field::Dport, set.dport, &mut matching.dport, Interval::ANY_PORT),
            (Field::Dscp, set.dscp.map(u16::from), &mut matching.dscp, Interval::ANY_DSCP),
        ] {
            match (self.scrambled.get(&field), value) {
                (Some(rule), _) if *wanted != any => scrambler = Some(rule),
                (None, Some(value)) => wanted.holds(value).then_some(())?,
                _ => continue,
            }
            *wanted = any;
        }
        Some((matching, scrambler))
    }

    fn write(&mut self, new: &Fields) {
        let Packet { set, scrambled, .. } = self;
        let written = [
            (Field::Dst, new.dst.inspect(|&it| set.dst = Some(it)).is_some()),
            (Field::Src, new.src.inspect(|&it| set.src = Some(it)).is_some()),
            (Field::Sport, new.sport.inspect(|&it| set.sport = Some(it)).is_some()),
            (Field::Dport, new.dport.inspect(|&it| set.dport = Some(it)).is_some()),
            (Field::Dscp, new.dscp.inspect(|&it| set.dscp = Some(it)).is_some()),
        ];
        scrambled.retain(|field, _| !written.contains(&(*field, true)));
    }

    fn assign(&mut self, variable: &Name, mask: u128, value: &Value) {
        let of = |name| self.variables.get(name).copied().unwrap_or_default();
        let old = of(variable);
        let new = match value {
            Value::Constant(value) => Ternary { ones: *value, unknown: 0 },
            Value::Of(other) => of(other),
            Value::Moved(other, places) => {
                let Ternary { ones, unknown } = of(other);
                Ternary { ones: ones.rotate_left(*places), unknown: unknown.rotate_left(*places) }
            }
            Value::Unknown => Ternary { ones: 0, unknown: u128::MAX },
        };
        let merge = |old: u128, new: u128| old & !mask | new & mask;
        let merged =
            Ternary { ones: merge(old.ones, new.ones), unknown: merge(old.unknown, new.unknown) };
        match merged {
            Ternary { ones: 0, unknown: 0 } => self.variables.remove(variable),
            own => self.variables.insert(variable.clone(), own),
        };
    }

    /// The one action that sends all the copies, if there is one.
    fn emitted(&self, otherwise: &Action) -> Option<Action> {
        let Some(((set, first), others)) = self.copies.split_first() else {
            return Some(otherwise.clone());
        };
        let action =
            others.iter().try_fold(first.clone(), |all, (own_set, own)| match (all, own) {
                (Action::Ports(a), Action::Ports(b)) if own_set == set => {
                    Some(Action::Ports(a.iter().chain(b.iter()).collect()))
                }
                _ => None,
            })?;
        Some(match action {
            Action::Ports(_) if *set != Fields::default() => {
                Rewrite { set: *set, then: Some(action), ..Rewrite::default() }.into()
            }
            action => action,
        })
    }
}

impl Walk<'_> {
    pub fn run(
        &self,
        rules: &[ChainRule],
        within: &Condition,
        packet: &Packet,
    ) -> Result<Walked, TooMany> {
        self.rules(rules, within, packet, 0)
    }

    fn rules(
        &self,
        rules: &[ChainRule],
        within: &Condition,
        packet: &Packet,
        depth: usize,
    ) -> Result<Walked, TooMany> {
        let mut all = Walked::new();
        let passes = |it: &ListEntry<(ChainExit, Packet)>| {
            it.then.0 == ChainExit::Next && it.then.1 == *packet
        };
        for (index, rule) in rules.iter().enumerate() {
            self.cases_tried.set(self.cases_tried.get() + rule.cases.len());
            for (condition, why) in rule.cases.iter().filter_map(|it| self.meet(it, within, packet))
            {
                if depth > DEEPEST
                    || all.len() > MOST_ENTRIES
                    || self.cases_tried.get() > MOST_CASES_TRIED
                {
                    return Err(TooMany);
                }
                let mut own =
                    self.steps(&rule.id, &rule.steps, &condition, packet.clone(), depth + 1)?;
                if let Some(why) = why {
                    let doubt = Doubt { rule: rule.id.clone(), why };
                    own.iter_mut().for_each(|it| _ = it.doubt.get_or_insert_with(|| doubt.clone()));
                }
                // Packets that the rule leaves as they were go on with those that it doesn't match.
                let count = own.len();
                while own.pop_if(|it| passes(it)).is_some() {}
                let is_uncertain = own.iter().all(|it| it.doubt.is_some());
                let is_last = !is_uncertain && own.len() == count && condition.covers(within);
                own.retain(|it| !is_uncertain || !passes(it));
                all.extend(follow(
                    own,
                    |exit| *exit == ChainExit::Next,
                    |condition, packet| {
                        self.rules(&rules[index + 1..], condition, &packet, depth + 1)
                    },
                )?);
                if is_last {
                    return Ok(all);
                }
            }
        }
        all.push(ListEntry::new("", within.clone(), (ChainExit::Next, packet.clone())));
        Ok(all)
    }

    /// The packets that may meet a case, and why they may not.
    fn meet(
        &self,
        case: &Case,
        within: &Condition,
        packet: &Packet,
    ) -> Option<(Condition, Option<Name>)> {
        let leaves_by =
            |ports: &BTreeSet<Name>| self.departure.is_some_and(|(port, _)| ports.contains(port));
        case.departures.as_deref().is_none_or(leaves_by).then_some(())?;
        let mut why = case.doubt.clone();
        for test in &case.tests {
            match packet.passes(test) {
                Some(passes) => passes.then_some(())?,
                None => {
                    let own = || format!("it reads the {}, which isn't known there", test.variable);
                    why = why.or_else(|| Some(own().into()))
                }
            }
        }
        let (matching, scrambler) = packet.as_arrived(case.condition.matching)?;
        let condition =
            Condition { matching, arrivals: case.condition.arrivals.clone() }.and(within)?;
        let scrambled =
            scrambler.map(|rule| format!("it reads a field that {rule} has written").into());
        Some((condition, why.or(scrambled)))
    }

    fn steps(
        &self,
        id: &Name,
        steps: &[RuleStep],
        within: &Condition,
        mut packet: Packet,
        depth: usize,
    ) -> Result<Walked, TooMany> {
        let leave = |exit, packet| ListEntry::new(id.clone(), within.clone(), (exit, packet));
        for (index, step) in steps.iter().enumerate() {
            let inside = |rules: &[ChainRule], back: ChainExit| {
                let walked = self.rules(rules, within, &packet, depth)?;
                follow(
                    walked,
                    |exit| [&ChainExit::Next, &back].contains(&exit),
                    |condition, packet| {
                        self.steps(id, &steps[index + 1..], condition, packet, depth + 1)
                    },
                )
            };
            let unmodelled = |why: &str| {
                let doubt = Some(Doubt { rule: id.clone(), why: why.into() });
                ListEntry { doubt, ..leave(ChainExit::End(None), Packet::default()) }
            };
            let exit = match step {
                RuleStep::Call(chain) => return inside(&self.chains[*chain], ChainExit::Return),
                RuleStep::Block(rules) => return inside(rules, ChainExit::Break),
                RuleStep::Stage(rules) => return inside(rules, ChainExit::Accept),
                RuleStep::Goto(chain) => {
                    let mut walked = self.rules(&self.chains[*chain], within, &packet, depth)?;
                    let ended = walked.iter_mut().filter(|it| it.then.0 == ChainExit::Next);
                    ended.for_each(|it| it.then.0 = ChainExit::Return);
                    return Ok(walked);
                }
                RuleStep::Unmodelled(why) => {
                    return Ok(vec![unmodelled(why), leave(ChainExit::Next, packet)]);
                }
                RuleStep::Return => ChainExit::Return,
                RuleStep::Break => ChainExit::Break,
                RuleStep::Accept => ChainExit::Accept,
                RuleStep::End(action) => ChainExit::End(Some(action.clone())),
                RuleStep::Emit(otherwise) => match packet.emitted(otherwise) {
                    None => {
                        let copies = unmodelled("it sends unlike copies of a packet");
                        return Ok(vec![
                            copies,
                            leave(ChainExit::End(Some(Action::Deliver)), packet),
                        ]);
                    }
                    action => ChainExit::End(action),
                },
                write => {
                    self.write(id, write, &mut packet);
                    continue;
                }
            };
            return Ok(vec![leave(exit, packet)]);
        }
        Ok(vec![leave(ChainExit::Next, packet)])
    }

    fn write(&self, id: &Name, step: &RuleStep, packet: &mut Packet) {
        match step {
            RuleStep::Set(fields) => packet.write(fields),
            RuleStep::Scramble(fields) => {
                packet.scrambled.extend(fields.iter().map(|&it| (it, id.clone())))
            }
            RuleStep::Masquerade(family) => {
                let addresses = self.departure.iter().flat_map(|&(_, addresses)| addresses);
                match Vec::from_iter(addresses.filter(|it| Family::split(**it).0 == *family))[..] {
                    [&only] => packet.write(&Fields { src: Some(only), ..Fields::default() }),
                    _ => self.write(id, &RuleStep::Scramble(&[Field::Src]), packet),
                }
            }
            RuleStep::Assign { variable, mask, value } if self.read.contains(variable) => {
                packet.assign(variable, *mask, value)
            }
            RuleStep::Output(action) => packet.copies.push((packet.set, action.clone())),
            _ => {}
        }
    }
}

/// Replaces each entry that `goes_on` by what becomes of its packets.
fn follow(
    walked: Walked,
    goes_on: impl Fn(&ChainExit) -> bool,
    mut next: impl FnMut(&Condition, Packet) -> Result<Walked, TooMany>,
) -> Result<Walked, TooMany> {
    super::list::expand(walked, |entry| match goes_on(&entry.then.0) {
        true => next(&entry.condition, entry.then.1.clone()),
        false => Ok(vec![entry.clone()]),
    })
}

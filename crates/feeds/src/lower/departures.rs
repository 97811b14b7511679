//! What becomes of packets from the route lookup on, which may depend on the port that they leave by.

use std::collections::{BTreeMap, HashMap};

use hopcheck_model::{Action, Fields, Name, Rewrite};

use super::fib::RouteEffect;
use super::filters::{FilterLowering, Flow};
use super::lookup::{CHOICE, Lookup, LookupResult};
use crate::device::is_link_local;
use crate::policy::list::{self, ListEntry, Outcomes, expand, unknown};
use crate::policy::{ChainExit, Condition, Field, Packet, RuleStep, TooMany, Walk};

/// What happens to packets on their way out of each interface.
pub(super) struct Departures {
    pub class_of: BTreeMap<Name, usize>,
    /// By class. There is always one.
    pub outcomes: Vec<Outcomes>,
}

impl Departures {
    /// As one class, which is in doubt wherever the ports differ.
    pub fn merged(mut self) -> Result<Departures, TooMany> {
        let why = "it names a leaving port, and the routes are too many to work out which packets take it";
        let first = self.outcomes.remove(0);
        let all =
            self.outcomes.iter().try_fold(first, |all, other| list::either(all, other, why))?;
        self.class_of.values_mut().for_each(|class| *class = 0);
        Ok(Departures { class_of: self.class_of, outcomes: vec![all] })
    }
}

impl FilterLowering<'_> {
    pub(super) fn departures(&self, flow: &Flow, packet: &Packet) -> Result<Departures, TooMany> {
        let (mut named, mut rewrites) = (Vec::new(), false);
        self.device.policy.visit(|rule| {
            named.extend(rule.cases.iter().filter_map(|it| it.departures.as_ref()));
            rewrites |= rule.steps.iter().any(|it| {
                matches!(it, RuleStep::Set(_) | RuleStep::Masquerade(_) | RuleStep::Scramble(_))
            });
        });
        named.sort();
        named.dedup();
        let (mut departures, mut alike) =
            (Departures { class_of: BTreeMap::new(), outcomes: Vec::new() }, HashMap::new());
        let mut names = Vec::from_iter(self.interfaces());
        let nowhere = Name::default();
        names.extend(names.is_empty().then_some(&nowhere));
        for name in names {
            let interface = self.device.interfaces.get(name).cloned().unwrap_or_default();
            let mut parts =
                self.device.interfaces.iter().filter(|(_, it)| it.part_of.as_ref() == Some(name));
            let stays_inside = self.around.peers.contains_key(name)
                || parts.next().is_some()
                || !interface.is_port()
                || !self.device.tunnels.is_empty();
            let key = (
                Vec::from_iter(named.iter().map(|it| it.contains(name))),
                rewrites.then_some(name),
            );
            if !alike.contains_key(&key) {
                let addresses = Vec::from_iter(
                    interface.addresses.iter().map(|it| it.ip).filter(|&it| !is_link_local(it)),
                );
                let walk = Walk {
                    departure: Some((name, &addresses)),
                    ..self.walk(&self.device.policy.chains)
                };
                let outcomes = expand(walk.run(&flow.after, &flow.packets, packet)?, |entry| {
                    Ok(match &entry.then {
                        // Nothing sees what is written into a packet as it leaves the network.
                        (ChainExit::Next, left) => {
                            self.sent(entry, packet, if stays_inside { left } else { packet })
                        }
                        _ => vec![ended(entry)],
                    })
                })?;
                let outcomes = list::without_needless(outcomes, false);
                let class =
                    departures.outcomes.iter().position(|it| list::are_alike(it, &outcomes));
                alike.insert(key.clone(), class.unwrap_or(departures.outcomes.len()));
                departures.outcomes.extend(class.is_none().then_some(outcomes));
            }
            departures.class_of.insert(name.clone(), alike[&key]);
        }
        Ok(departures)
    }

    /// The model rewrites a packet before it looks up the route, so that mustn't alter the route.
    fn sent<T>(&self, entry: &ListEntry<T>, routed: &Packet, left: &Packet) -> Outcomes {
        let is_selective = || self.fibs.merged().values().any(|it| !it.selective.is_empty());
        match rewriting(left) {
            Err(rule) => unknown(rule, &entry.condition, "the dump doesn't tell what it writes"),
            Ok(_) if left.set.dst != routed.set.dst || left.set != routed.set && is_selective() => {
                unknown(&entry.id, &entry.condition, "it rewrites what the route was chosen by")
            }
            Ok(action) => vec![ListEntry::new("", entry.condition.clone(), Some(action))],
        }
    }

    pub(super) fn routed(
        &self,
        packets: &Condition,
        packet: &Packet,
        departures: &Departures,
    ) -> Result<Outcomes, TooMany> {
        if let Some(rule) = packet.scrambled.get(&Field::Dst) {
            return Ok(unknown(
                rule,
                packets,
                "the dump doesn't tell the destination that it writes",
            ));
        }
        self.follows_routes.set(self.follows_routes.get() || departures.outcomes.len() > 1);
        let new = || Lookup::new(self.fibs, self.around, departures.class_of.clone()).into();
        let lookup = self
            .lookups
            .borrow_mut()
            .entry(departures.class_of.clone())
            .or_insert_with(new)
            .clone();
        let walked = self.walk(&lookup.chains).run(&lookup.chains[0], packets, packet)?;
        expand(walked, |entry| {
            let (ChainExit::Accept, chosen) = &entry.then else { return Ok(vec![ended(entry)]) };
            let LookupResult { effect, classes } =
                &lookup.choices[chosen.variable(&CHOICE) as usize];
            let mut lists =
                classes.iter().map(|&it| list::within(&departures.outcomes[it], &entry.condition));
            let first = lists.next().unwrap_or_else(|| self.sent(entry, packet, packet));
            let why = "it treats the next hops of one route differently";
            let outcomes = lists.try_fold(first, |all, other| list::either(all, &other, why))?;
            expand(outcomes, |own| {
                let action = match (effect, &own.then) {
                    (Some(effect), Some(Action::Permit | Action::Rewrite(_))) => match effect {
                        RouteEffect::Act(action) => {
                            Some(after_rewrite(own.then.as_ref().expect("it matched"), action))
                        }
                        RouteEffect::Unmodelled(why) | RouteEffect::Doubtful(_, why) => {
                            return Ok(unknown(&entry.id, &own.condition, why));
                        }
                        RouteEffect::Missing | RouteEffect::Throw => Some(Action::Discard),
                    },
                    _ => own.then.clone(),
                };
                let id = if effect.is_some() && action != own.then { &entry.id } else { &own.id };
                Ok(vec![ListEntry::new(id.clone(), own.condition.clone(), action)])
            })
        })
    }
}

/// The outcome of an entry whose packets go no further in the policy.
pub(super) fn ended(entry: &ListEntry<(ChainExit, Packet)>) -> ListEntry<Option<Action>> {
    let then = match &entry.then {
        (ChainExit::End(Some(Action::Permit)), packet) => rewriting(packet).ok(),
        (ChainExit::End(action), _) => action.clone(),
        _ => Some(Action::Permit),
    };
    ListEntry {
        id: entry.id.clone(),
        condition: entry.condition.clone(),
        doubt: entry.doubt.clone(),
        then,
    }
}

/// The action that makes an arriving packet into this one and routes it, or a rule that makes that unknown.
pub(super) fn rewriting(packet: &Packet) -> Result<Action, &Name> {
    match packet.scrambled.values().next() {
        Some(rule) => Err(rule),
        None if packet.set == Fields::default() => Ok(Action::Permit),
        None => Ok(Rewrite { set: packet.set, ..Rewrite::default() }.into()),
    }
}

/// `first` is what [`rewriting`] gives, and `action` takes the place of the routes.
fn after_rewrite(first: &Action, action: &Action) -> Action {
    match (first, action) {
        (Action::Rewrite(first), Action::Ports(_)) => {
            Rewrite { then: Some(action.clone()), ..(**first).clone() }.into()
        }
        (Action::Rewrite(first), Action::Rewrite(then)) => {
            Rewrite { set: Fields { vrf: then.set.vrf, ..first.set }, ..(**then).clone() }.into()
        }
        _ => action.clone(),
    }
}

//! The route lookup, as rules that tell packets apart only as far as the filters need.
//!
//! Most packets are left to the model's routes. A filter names the action itself only where policy
//! routing takes a packet to another table than every packet is looked up in.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{Family, Hook, Match, Name, Prefix, Tables, Unmodelled, VrfId};

use super::fib::{Exits, Fib, FibEntry, Fibs, RouteEffect, SELECTIVE};
use super::{Surroundings, add_unmodelled};
use crate::device::{Device, Interface, InterfaceKind, ReversePath, RouteRule, RuleAction, host};
use crate::policy::ranges::holds;
use crate::policy::{Case, ChainRule, RuleStep, both};

/// The variable that holds a packet's place in [`Lookup::choices`].
pub(super) const CHOICE: Name = Name::new_static("route");

#[derive(Clone, Debug, PartialEq)]
pub(super) struct LookupResult {
    /// `None` if it is that of the model's route.
    pub effect: Option<RouteEffect>,
    /// Those of the ports that it may leave by. There are none if it isn't forwarded.
    pub classes: BTreeSet<usize>,
}

pub(super) struct Lookup {
    /// The first is where packets begin.
    pub chains: Vec<Vec<ChainRule>>,
    pub choices: Vec<LookupResult>,
    /// The interfaces that the policy treats alike have one class.
    class_of: BTreeMap<Name, usize>,
    all_classes: BTreeSet<usize>,
}

impl Lookup {
    pub fn new(fibs: &Fibs, around: &Surroundings, class_of: BTreeMap<Name, usize>) -> Lookup {
        let all_classes = class_of.values().copied().chain([0]).collect();
        let mut lookup =
            Lookup { chains: vec![Vec::new()], choices: Vec::new(), class_of, all_classes };
        let unrouted =
            lookup.choose(&FibEntry { effect: RouteEffect::Missing, exits: Exits::None }, false);
        for ((name, family), merged) in fibs.merged() {
            let Some(vrf) = vrf_to_match(around, name) else { continue };
            let rules = fibs.rules(*family);
            let selective =
                rules.iter().rposition(|it| !it.is_for_all()).map_or(0, |last| last + 1);
            let mut chain = lookup.rules(
                fibs,
                (name, *family),
                &rules[..selective],
                &mut BTreeMap::new(),
                false,
            );
            chain.extend(lookup.table(merged, "route", false, Some(unrouted)));
            let packets = Match { vrf, dst: Some(Prefix::all(*family).into()), ..Match::ANY };
            lookup.chains[0].push(ChainRule::new("route", packets, [RuleStep::Block(chain)]));
        }
        lookup.chains[0].push(ChainRule::always("", steps(Some(unrouted))));
        lookup
    }

    /// `jumps` has the chain that begins at each priority that a `goto` names.
    fn rules(
        &mut self,
        fibs: &Fibs,
        (vrf, family): (&Name, Family),
        rules: &[RouteRule],
        jumps: &mut BTreeMap<u64, usize>,
        has_jumped: bool,
    ) -> Vec<ChainRule> {
        let mut chain = Vec::new();
        for rule in rules {
            let id = format!("ip rule {}", rule.priority);
            let step = match (&rule.action, fibs.consulted(rule, vrf, family)) {
                (&RuleAction::Goto(priority), _) => {
                    if !jumps.contains_key(&priority) {
                        let all = fibs.rules(family);
                        let rest = &all[all.partition_point(|it| it.priority < priority)..];
                        let mut own = self.rules(fibs, (vrf, family), rest, jumps, true);
                        let missing = self.choose(
                            &FibEntry { effect: RouteEffect::Missing, exits: Exits::None },
                            true,
                        );
                        own.push(ChainRule::always(&id, steps(Some(missing))));
                        jumps.insert(priority, self.chains.len());
                        self.chains.push(own);
                    }
                    RuleStep::Goto(jumps[&priority])
                }
                (_, Some(fib)) => {
                    RuleStep::Block(self.table(&fib, &id, has_jumped || !rule.is_for_all(), None))
                }
                (_, None) => continue,
            };
            let selecting = |steps| ChainRule {
                id: (&id).into(),
                cases: rule.selects.clone().unwrap_or(vec![Case::default()]),
                steps,
            };
            chain.push(match rule.is_inverted {
                true => ChainRule::always(
                    &id,
                    [RuleStep::Block(vec![
                        selecting(vec![RuleStep::Break]),
                        ChainRule::always(&id, [step]),
                    ])],
                ),
                false => selecting(vec![step]),
            });
        }
        chain
    }

    /// `otherwise` is the choice for a packet that the table has no route for. With none, it goes on.
    fn table(
        &mut self,
        fib: &Fib,
        id: &str,
        is_pinned: bool,
        otherwise: Option<usize>,
    ) -> Vec<ChainRule> {
        // Otherwise the model's routes declare them, and no filter depends on which route is taken.
        let selective = fib
            .selective
            .iter()
            .filter(|_| is_pinned || otherwise.is_none() || self.all_classes.len() > 1);
        let mut rules = Vec::from_iter(selective.map(|it| {
            ChainRule::new(format!("{id} {}", it.0), it.1, [RuleStep::unmodelled(SELECTIVE)])
        }));
        let choice = |(&dst, entry): (&Prefix, &FibEntry)| {
            (
                dst,
                (entry.effect != RouteEffect::Throw)
                    .then(|| self.choose(entry, is_pinned))
                    .or(otherwise),
            )
        };
        let routes = longest_first(fib.routes.iter().map(choice), otherwise);
        rules.extend(
            routes
                .into_iter()
                .map(|(dst, choice)| ChainRule::new(format!("{id} {dst}"), dst, steps(choice))),
        );
        rules
    }

    fn choose(&mut self, entry: &FibEntry, is_pinned: bool) -> usize {
        let classes = match &entry.exits {
            Exits::Local => BTreeSet::new(),
            // It may be the router's own, or pass the filters by, so they mustn't hide it.
            _ if matches!(entry.effect, RouteEffect::Unmodelled(_) | RouteEffect::Doubtful(..)) => {
                BTreeSet::new()
            }
            // Such packets are dropped either way, and this keeps the filters free of the routes.
            _ if self.all_classes.len() == 1 && !is_pinned => self.all_classes.clone(),
            Exits::None => BTreeSet::new(),
            Exits::By(ports) => {
                ports.iter().filter_map(|it| self.class_of.get(it).copied()).collect()
            }
            Exits::Any => self.all_classes.clone(),
        };
        let choice = LookupResult { effect: is_pinned.then(|| entry.effect.clone()), classes };
        self.choices.iter().position(|it| *it == choice).unwrap_or_else(|| {
            self.choices.push(choice);
            self.choices.len() - 1
        })
    }
}

fn steps(choice: Option<usize>) -> Vec<RuleStep> {
    choice.map_or(vec![RuleStep::Break], |it| {
        vec![RuleStep::assign(CHOICE, it as u128), RuleStep::Accept]
    })
}

/// `None` if the network lacks the VRF. If it has no other, a match needn't name it.
fn vrf_to_match(around: &Surroundings, name: &str) -> Option<Option<VrfId>> {
    around.network.vrf_id(name).map(|vrf| (around.network.vrfs().count() > 1).then_some(vrf))
}

/// Of prefixes in their order, those that differ from the one around them. Each comes before that one.
pub(super) fn longest_first<T: PartialEq + Clone>(
    routes: impl Iterator<Item = (Prefix, T)>,
    outside: T,
) -> Vec<(Prefix, T)> {
    let (mut kept, mut around): (Vec<(Prefix, T)>, Vec<usize>) = Default::default();
    for (dst, value) in routes {
        while around.pop_if(|it| !kept[*it].0.covers(dst)).is_some() {}
        if value != *around.last().map_or(&outside, |&it| &kept[it].1) {
            around.push(kept.len());
            kept.push((dst, value));
        }
    }
    kept.reverse();
    kept
}

/// Drops the IPv4 packets whose source has no route, or none by the port that they arrived on.
pub(super) fn reverse_path_rules(
    device: &Device,
    fibs: &Fibs,
    around: &Surroundings,
) -> Vec<ChainRule> {
    const ID: &str = "rp_filter";
    let (mut all, own) = (Vec::new(), BTreeSet::from_iter(device.addresses().map(host)));
    for ((name, _), fib) in fibs.merged().iter().filter(|it| it.0.1 == Family::V4) {
        let is_seen = |it: &Interface| it.is_port() || is_bare_vxlan(it) && around.has_decap_link();
        let checked = device.interfaces.iter().filter(|(_, it)| is_seen(it) && it.vrf() == *name);
        let checked =
            BTreeMap::from_iter(checked.filter_map(|(port, it)| Some((port, it.reverse_path?))));
        if checked.is_empty() || vrf_to_match(around, name).is_none() {
            continue;
        }
        // `None` if it can't be told.
        let passing = |entry: &FibEntry| match &entry.exits {
            Exits::By(ports) => {
                let passes = |(port, mode): &(&&Name, &ReversePath)| {
                    **mode == ReversePath::Loose || ports.contains(port)
                };
                Some(BTreeSet::from_iter(checked.iter().filter(passes).map(|it| (*it.0).clone())))
            }
            Exits::Any | Exits::Local => None,
            Exits::None => Some(BTreeSet::new()),
        };
        let deny = || [RuleStep::End(hopcheck_model::Action::Deny)];
        // No packet from an own address is forwarded, with this check or without, and the model leaves that out.
        let routes =
            fib.routes.iter().filter(|it| !own.contains(it.0)).map(|(&src, it)| (src, passing(it)));
        let mut rules = Vec::new();
        // The kernel may look the source up with the packet's mark, so a rule for a mark counts only then.
        let selective = fibs.rules(Family::V4).iter().filter(|it| !it.is_for_all());
        let mut steered = Vec::from_iter(selective.flat_map(marked_packets));
        steered.extend((!fib.selective.is_empty()).then(Case::default));
        let why = "policy routing decides where the source's route leads";
        let unsure = RuleStep::Block(vec![ChainRule::new(ID, Case::maybe(why), deny())]);
        rules.push(ChainRule {
            id: ID.into(),
            cases: steered,
            steps: vec![unsure, RuleStep::Break],
        });
        for (src, ports) in longest_first(routes, Some(BTreeSet::new())) {
            let from = [Case::from(Match { src: Some(src.into()), ..Match::ANY })];
            let passed =
                ports.map_or(Case::maybe("the source's route isn't known"), Case::arriving);
            let is_for_all =
                passed.condition.arrivals.as_ref().is_some_and(|it| it.len() == checked.len());
            rules.push(ChainRule {
                id: ID.into(),
                cases: both(&from, &[passed]),
                steps: vec![RuleStep::Break],
            });
            rules.extend((!is_for_all).then(|| ChainRule {
                id: ID.into(),
                cases: from.into(),
                steps: deny().into(),
            }));
        }
        rules.push(ChainRule::always(ID, deny()));
        let cases = both(&[Family::V4.into()], &[Case::arriving(checked.into_keys().cloned())]);
        all.push(ChainRule { id: ID.into(), cases, steps: vec![RuleStep::Block(rules)] });
    }
    all
}

fn is_bare_vxlan(interface: &Interface) -> bool {
    interface.kind == InterfaceKind::Vxlan && interface.master.is_none()
}

/// With no link for `decap`, no filter sees what comes out of a VXLAN device, so its check of sources can't be followed.
pub(super) fn doubt_tunnelled_sources(device: &Device, around: &Surroundings, tables: &mut Tables) {
    let is_checked = |it: &Interface| is_bare_vxlan(it) && !it.is_down && it.reverse_path.is_some();
    let checked =
        device.interfaces.iter().filter(|it| is_checked(it.1) && !around.has_decap_link());
    for (name, interface) in checked {
        let Ok(vrf) = around.vrf(&interface.vrf()) else { continue };
        let rule = Unmodelled {
            id: format!("rp_filter on {name}").into(),
            matching: Match::route(vrf, Prefix::all(Family::V4)),
            hook: Some(Hook::Route { length: 128 }),
            why: "it may drop packets as they come out of the tunnel; import the network again, which adds a link for those".into(),
        };
        add_unmodelled(tables, rule);
    }
}

/// Those that have the marks that a rule asks for, which is all of them if it may take one with none.
fn marked_packets(rule: &RouteRule) -> Vec<Case> {
    let marks = |case: &Case| Case { tests: case.tests.clone(), ..Case::default() };
    let is_for_marks = |case: &Case| case.tests.iter().any(|it| !holds(&it.ranges, 0));
    match &rule.selects {
        Some(cases) if !rule.is_inverted && cases.iter().all(is_for_marks) => {
            cases.iter().map(marks).collect()
        }
        _ => vec![Case::default()],
    }
}

//! What the filters for NAT can't show, since the model applies them to every packet that matches, and to no other.

use std::collections::BTreeSet;
use std::sync::Arc;

use hopcheck_model::{Action, Family, Fields, Hook, Interval, Match, Name, Prefix, Stage};
use hopcheck_model::{Tables, Unmodelled};

use super::fib::{Exits, Fibs};
use super::{Surroundings, add_unmodelled, premises};
use crate::device::{Device, TO, host, whole_port};
use crate::policy::list::{self, Doubt, ListEntry, Outcomes};
use crate::policy::{Case, Condition};

/// What an action writes into the addresses and ports.
fn translation(action: &Option<Action>) -> Option<Fields> {
    let Some(Action::Rewrite(rewrite)) = action else { return None };
    Some(Fields { vrf: None, dscp: None, ..rewrite.set }).filter(|it| *it != Fields::default())
}

/// Nothing follows the packets that a rule only may translate, as when it picks a target at random. So what
/// happens to each target is in doubt too. A packet that another rule surely sends there is still followed.
pub(super) fn doubt_targets(arriving: &Outcomes, tables: &mut Tables) {
    let target = |entry: &ListEntry<Option<Action>>| {
        let (set, own) = (translation(&entry.then)?, entry.condition.matching);
        let (dst, dport) =
            (Some(host(set.dst?).into()), set.dport.map_or(own.dport, Interval::only));
        let packets = Match { dst, dport, proto: own.proto, ..Match::ANY };
        Some((entry.doubt.as_ref()?.rule.clone(), packets))
    };
    for (rule, matching) in BTreeSet::from_iter(arriving.iter().filter_map(target)) {
        let hook = Some(Hook::Filter { stage: Stage::In, priority: i64::MAX, ports: None });
        let (id, why) = (format!("{rule}, its target").into(), "NAT may send packets there".into());
        add_unmodelled(tables, Unmodelled { id, matching, hook, why });
    }
}

/// For each family that the packets may have, a prefix that holds their destinations.
fn destinations(&Match { dst, src, .. }: &Match) -> impl Iterator<Item = Prefix> + use<> {
    let fits = move |family: &Family| dst.or(src).is_none_or(|it| it.family == *family);
    let families = Family::ALL.into_iter().filter(fits);
    families.map(move |family| dst.map_or(Prefix::all(family), |it| it.enclosing()))
}

/// The kernel asks NAT's rules only at a flow's first pass. A packet that left untranslated, and comes back
/// by a link, stays as it is.
pub(super) struct SecondPasses<'a> {
    device: &'a Device,
    fibs: &'a Fibs<'a>,
    /// The interfaces that lead to other switches.
    links: Arc<BTreeSet<Name>>,
    /// Whether the result turned on where some route leads.
    pub follow_routes: bool,
    /// The destinations whose translation is firm only because no route takes them to a link.
    kept_off_links: BTreeSet<Prefix>,
}

impl<'a> SecondPasses<'a> {
    pub fn new(device: &'a Device, around: &Surroundings, fibs: &'a Fibs) -> Self {
        let links =
            around.peers.keys().filter(|_| !device.is_openflow).map(|it| whole_port(it)).collect();
        SecondPasses {
            device,
            fibs,
            links: Arc::new(links),
            follow_routes: false,
            kept_off_links: BTreeSet::new(),
        }
    }

    /// Puts a doubt above each translation that such a packet would meet.
    pub fn doubt(&mut self, arriving: Outcomes) -> Outcomes {
        let is_for_all = |it: &Condition| {
            it.arrivals.as_ref().is_none_or(|all| self.device.ports().all(|it| all.contains(it.0)))
        };
        let by_port = Vec::from_iter(arriving.iter().filter(|it| !is_for_all(&it.condition)));
        let by_link = Condition { matching: Match::ANY, arrivals: Some(self.links.clone()) };
        let mut all = Vec::new();
        for (place, entry) in arriving.iter().enumerate() {
            let returning = translation(&entry.then)
                .filter(|_| {
                    entry.doubt.is_none() && !self.is_for_the_router(&entry.condition.matching)
                })
                .and_then(|_| entry.condition.and(&by_link))
                // Unless some rule tells ports apart, each packet is translated at its first pass.
                .filter(|own| {
                    by_port.iter().any(|it| it.condition.matching.overlaps(&own.matching))
                });
            if let Some(returning) = returning {
                let untranslated = self.untranslated(&arriving, place, &returning);
                all.extend(
                    untranslated.into_iter().flat_map(|it| self.doubted(entry, &returning, it)),
                );
            }
            all.push(entry.clone());
        }
        all
    }

    /// Writes down what [`Self::doubt`] took for granted, so that a route by hand can't outdate it unseen.
    pub fn declare_premises(&self, around: &Surroundings, tables: &mut Tables) {
        let own = (self.device, around, self.fibs);
        for &dst in &self.kept_off_links {
            premises::of_second_pass(own, dst, &self.links, tables);
        }
    }

    fn is_for_the_router(&self, packets: &Match) -> bool {
        self.device.addresses().any(|it| packets.dst == Some(host(it).into()))
    }

    /// Of the packets that the entry at this place takes from a link, those that can leave by one as they came.
    fn untranslated(
        &mut self,
        list: &Outcomes,
        place: usize,
        returning: &Condition,
    ) -> BTreeSet<Match> {
        let mut all = BTreeSet::new();
        for (port, _) in self.device.ports().filter(|it| it.1.part_of.is_none()) {
            let packets = Condition {
                matching: returning.matching,
                ..Case::arriving([port.clone()]).condition
            };
            let mut own = list::within(list, &packets);
            if !own.last().is_some_and(|it| it.doubt.is_none() && it.condition.covers(&packets)) {
                own.push(ListEntry::new("", packets, Some(Action::Permit)));
            }
            for ListEntry { condition: Condition { matching, .. }, then, .. } in own {
                let again = Condition { matching, ..returning.clone() };
                let is_taken_earlier = || {
                    list[..place].iter().any(|it| it.doubt.is_none() && it.condition.covers(&again))
                };
                let is_stopped =
                    matches!(then, Some(Action::Deny | Action::Discard | Action::Deliver));
                if is_stopped || translation(&then).is_some() || is_taken_earlier() {
                    continue;
                }
                self.follow_routes = true;
                let may_leave = match then.as_ref().map(Action::forwarding) {
                    Some(Action::Ports(ports)) => ports.iter().any(|it| self.is_a_link(it)),
                    _ if self.is_routed_to_a_link(&matching) => true,
                    _ => {
                        self.kept_off_links.extend(destinations(&matching));
                        false
                    }
                };
                all.extend(may_leave.then_some(matching));
            }
        }
        all
    }

    fn is_a_link(&self, port: &str) -> bool {
        self.links.contains(port) || port.contains(TO)
    }

    fn is_routed_to_a_link(&self, packets: &Match) -> bool {
        let leads_to_one = |exits: &Exits| match exits {
            Exits::None | Exits::Local => false,
            Exits::By(ports) => ports.iter().any(|it| self.is_a_link(it)),
            Exits::Any => true,
        };
        destinations(packets).any(|dst| {
            let mut fibs = self.fibs.merged().iter().filter(|it| it.0.1 == dst.family());
            fibs.any(|(_, fib)| {
                let inside = fib.routes.range(dst..).take_while(|it| dst.covers(*it.0));
                let mut routes = fib.matcher()(dst).into_iter().chain(inside.map(|it| it.1));
                routes.any(|it| leads_to_one(&it.exits))
            })
        })
    }

    /// A packet for the router's own address has never left it, so a plain port forward stays firm.
    fn doubted(
        &self,
        entry: &ListEntry<Option<Action>>,
        returning: &Condition,
        matching: Match,
    ) -> Outcomes {
        let condition = Condition { matching, ..returning.clone() };
        let own = BTreeSet::from_iter(self.device.addresses().map(host));
        let own = own.into_iter().filter_map(|it| condition.and(&Case::from(it).condition));
        let mut all = Vec::from_iter(own.map(|condition| ListEntry { condition, ..entry.clone() }));
        let why = "it doesn't translate a packet that has passed this router before".into();
        let doubt = Some(Doubt { rule: entry.id.clone(), why });
        all.push(ListEntry { condition, doubt, then: Some(Action::Permit), ..entry.clone() });
        all
    }
}

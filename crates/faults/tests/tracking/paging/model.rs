//! What must page, worked out for each header by itself after every step. It shares no code with
//! sweeps, and asks the from-scratch checker where packets go.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{
    Action, End, Expect, Header, Kind, Match, Name, Network, Op, Port, Position, Prefix, Row, Step,
    SwitchId, Tables, VrfId,
};
use hopcheck_oracle::{Finding, Oracle, Site};

use super::world::{LINK_SUBNETS, OUTSIDE, World, headers};

const RACKS: [SwitchId; 2] = [SwitchId(0), SwitchId(1)];
const ALL: [SwitchId; 4] = [SwitchId(0), SwitchId(1), SwitchId(2), SwitchId(3)];

/// In the words of an audit.
pub type Cause = (Kind, String);

pub struct Model {
    now: Cut,
    facts: BTreeMap<Header, Facts>,
}

/// What the tables don't say of a header.
#[derive(Default)]
struct Facts {
    /// It was delivered, and no longer is, and nobody meant that.
    debt: Option<Debt>,
    meant: BTreeSet<Cause>,
    /// Those of them that took over while nothing delivered it.
    provisional: BTreeSet<Cause>,
    /// For those that a shut left or that took over from such.
    shuts: BTreeMap<Cause, Shut>,
    shared: Vec<Shared>,
    /// The entries' losses that nobody expected.
    strays: BTreeSet<Finding>,
}

/// Its fault is no longer meant once all the `ports` are live links, or one of the `ways` is.
#[derive(Clone, Default)]
struct Shut {
    ports: BTreeSet<(SwitchId, Name)>,
    /// Those by which a route led that has gone since.
    ways: BTreeSet<(SwitchId, Name)>,
}

/// An expected fault that has a root cause in common with mistakes.
struct Shared {
    kind: Kind,
    /// `None` for whatever loop the mistakes leave behind.
    cause: Option<Cause>,
    mistakes: BTreeSet<Finding>,
}

struct Debt {
    since: Position,
    rack: SwitchId,
    /// No route to a host had ended.
    is_indirect: bool,
    claimed: Prefix,
    lost: Prefix,
    /// The switches that withdrew it on purpose, each with the length of the route that it replaced.
    retired: BTreeMap<SwitchId, u8>,
    is_in_doubt: bool,
}

#[derive(Clone)]
struct Cut {
    oracle: Oracle,
    tables: Vec<Tables>,
}

impl Model {
    pub fn new(world: &World) -> Self {
        let tables = ALL.map(|it| world.ledger().switch_tables(it, Position(0)).unwrap());
        let now = Cut { oracle: world.oracle.clone(), tables: tables.into() };
        Self { now, facts: headers().map(|it| (it, Facts::default())).collect() }
    }

    /// `step` is without the waivers.
    pub fn note_step(&mut self, position: Position, step: &Step) {
        let before = self.now.clone();
        self.now.oracle.apply(step);
        step.ops().for_each(|(switch, op)| self.now.tables[switch.index()].apply(op));
        for (header, facts) in &mut self.facts {
            let Facts { shuts, meant, shared, .. } = facts;
            shuts.retain(|own, _| {
                meant.contains(own) || shared.iter().any(|it| it.cause.as_ref() == Some(own))
            });
            facts.follow_debt(header, (position, step), [&before, &self.now]);
            if facts.meant.is_empty() && facts.shared.is_empty() {
                facts.strays = before.entry_losses(header);
                facts.strays.retain(|_| before.is_delivered(header));
            }
            for kind in [Kind::Loop, Kind::BlackHole] {
                facts.follow_causes(header, (kind, step), [&before, &self.now]);
            }
            facts.follow_strays(header, step, [&before, &self.now]);
        }
    }

    /// The waiver was granted for something that had paged.
    pub fn note_retiring(&mut self, waiver: &Expect) {
        self.just(waiver).for_each(|it| it.debt = None);
    }

    /// It was granted when some of that may have paged, or may not. What an `expect` has retired is
    /// silent, so that can be so only if an alert `has_named` some of it.
    pub fn note_perhaps_retiring(&mut self, waiver: &Expect, has_named: bool) {
        for debt in self.just(waiver).flat_map(|it| &mut it.debt) {
            debt.is_in_doubt |= has_named || debt.retired.is_empty();
        }
    }

    /// Settles such doubts, for the debts that would otherwise be due.
    pub fn learn_what_was_retired(&mut self, is_retired: impl Fn(&Header) -> bool) {
        for (header, facts) in self.facts.iter_mut().filter(|it| it.1.owed().is_some()) {
            facts.debt.take_if(|it| std::mem::take(&mut it.is_in_doubt) && is_retired(header));
        }
    }

    /// The headers whose lost prefix the waiver is just for.
    fn just(&mut self, waiver: &Expect) -> impl Iterator<Item = &mut Facts> {
        let Expect { kind, matching, .. } = *waiver;
        let dst = matching.dst.filter(|_| kind == Kind::BlackHole).map(|it| it.enclosing());
        self.facts.iter_mut().filter(move |it| matching.holds(it.0)).map(|it| it.1).filter(
            move |facts| facts.debt.as_ref().zip(dst).is_some_and(|(it, dst)| it.lost.covers(dst)),
        )
    }

    /// A missing route that counts for nothing is no longer anyone's intent.
    pub fn note_sweep(&mut self) {
        for (header, facts) in &mut self.facts {
            let is_over = |Shut { ports, ways }: &Shut| {
                !ports.is_empty() && ports.iter().all(|it| self.now.is_live(it))
                    || ways.iter().any(|it| self.now.is_live(it))
            };
            for (cause, _) in facts.shuts.extract_if(.., |_, ports| is_over(ports)) {
                facts.meant.remove(&cause);
                facts.provisional.remove(&cause);
                facts.shared.retain(|it| it.cause.as_ref() != Some(&cause));
            }
            let counted = self.now.causes(header, facts.is_due(header, &self.now));
            let lasts = |it: &Cause| !it.1.ends_with("has no route") || counted.contains(it);
            facts.meant.retain(lasts);
            let latent = self.now.causes(header, true);
            let stands = |it: &Cause| it.0 == Kind::Loop || latent.contains(it) && lasts(it);
            facts.shared.retain(|it| it.cause.as_ref().is_none_or(stands));
        }
    }

    /// The root causes that must page for each header.
    pub fn paging(&self, waivers: &[Expect]) -> BTreeMap<Header, BTreeSet<Cause>> {
        let causes = |(header, facts): (&Header, &Facts)| {
            let is_waived =
                |kind| waivers.iter().any(|it| it.kind == kind && it.matching.holds(header));
            let is_a_links = link_owner(header).is_some_and(|owner| {
                facts.owed().is_none() && self.now.claimers(header).iter().all(|it| *it == owner)
            });
            let mut causes = self.now.causes(header, facts.is_due(header, &self.now));
            causes.retain(|it| !facts.meant.contains(it) && !is_waived(it.0));
            causes.retain(|it| !(is_a_links && it.0 == Kind::BlackHole));
            (*header, causes)
        };
        self.facts.iter().map(causes).collect()
    }

    /// The root causes that each header would have if it were delivered somewhere.
    pub fn latent(&self) -> BTreeSet<(Header, Cause)> {
        let own = |header| self.now.causes(&header, true).into_iter().map(move |it| (header, it));
        headers().flat_map(own).collect()
    }

    /// The step that lost a header which is still owed.
    pub fn owed_since(&self, header: &Header) -> Option<Position> {
        self.facts[header].owed().map(|it| it.since)
    }

    /// How many headers are retired, and how many have a cause that is meant.
    pub fn excused(&self) -> [usize; 2] {
        let retired = self.facts.values().filter(|it| it.debt.is_some() && it.owed().is_none());
        [retired.count(), self.facts.values().filter(|it| !it.meant.is_empty()).count()]
    }
}

impl Facts {
    fn owed(&self) -> Option<&Debt> {
        self.debt.as_ref().filter(|it| it.retired.is_empty())
    }

    /// Whether it should be delivered.
    fn is_due(&self, header: &Header, cut: &Cut) -> bool {
        let is_translated = cut.tables[0].routes.contains_key(&(VrfId(0), host(header)))
            && host(header) == OUTSIDE.parse().unwrap();
        self.owed().is_some() || is_translated || !cut.claimers(header).is_empty()
    }

    fn follow_debt(
        &mut self,
        header: &Header,
        (since, step): (Position, &Step),
        [old, new]: [&Cut; 2],
    ) {
        let expected = Vec::from_iter(expecting(step, Kind::BlackHole, header));
        if new.is_delivered(header) {
            self.debt = None;
        } else if old.is_delivered(header) {
            let ends = old.oracle.ends_from(header, &ALL);
            let home =
                old.claimers(header).into_iter().find(|&it| ends.contains(&(it, End::Delivered)));
            let left = home.filter(|it| !new.claimers(header).contains(it));
            let filtered = step.ops().find_map(|(_, op)| match op {
                Op::SetFilter(it) if it.matching.holds(header) => it.matching.dst?.as_prefix(),
                _ => None,
            });
            let rack = left.unwrap_or(step.changes[0].switch);
            let claimed = left
                .map(|it| old.route(it, header).unwrap().0)
                .or(filtered)
                .unwrap_or(host(header));
            let longer = left
                .and_then(|it| new.route(it, header))
                .map(|it| it.0)
                .filter(|it| claimed.covers(*it));
            let debt = Debt {
                since,
                rack,
                is_indirect: left.is_none(),
                claimed,
                lost: longer.unwrap_or(claimed),
                retired: BTreeMap::new(),
                is_in_doubt: false,
            };
            self.debt = (expected.is_empty()
                && home.is_none_or(|it| link_owner(header) != Some(it)))
            .then_some(debt);
        } else if let Some(debt) = &mut self.debt {
            debt.retired.retain(|switch, length| !new.leads_on(*switch, header, *length));
            let writes = |op: &Op| {
                *op == Op::Clear || op.route().is_some_and(|it| it.1.covers(host(header)))
            };
            for (switch, _) in step.ops().filter(|it| writes(it.1)) {
                let is_about_it = |it: &&Match| {
                    switch == debt.rack
                        || debt.is_indirect && old.claimers(header).contains(&switch)
                        || it.dst.is_some_and(|dst| debt.claimed.covers(dst.enclosing()))
                };
                let length = old.route(switch, header).map_or(0, |it| it.0.length());
                let is_withdrawn = old.route(switch, header) != new.route(switch, header)
                    && !new.leads_on(switch, header, length);
                if is_withdrawn && expected.iter().any(is_about_it) {
                    debt.retired.entry(switch).or_insert(length);
                }
            }
        }
    }

    fn follow_strays(&mut self, header: &Header, step: &Step, [old, new]: [&Cut; 2]) {
        self.strays = &self.strays & &new.entry_losses(header);
        if expecting(step, Kind::BlackHole, header).next().is_some() {
            self.strays.clear();
        } else {
            self.strays.extend(&new.entry_losses(header) - &old.entry_losses(header));
        }
        let meant = self.meant.clone();
        for cause in meant.iter().filter(|_| new.is_delivered(header)) {
            let mut mistakes = self.strays.clone();
            mistakes.retain(|it| {
                let Site::Entry(entry, _) = it.site else { return false };
                let own = new.losses(header, &[entry], true);
                own.contains(cause) && own.is_subset(&meant)
            });
            if !mistakes.is_empty() {
                self.provisional.remove(cause);
                self.shared.push(Shared {
                    kind: Kind::BlackHole,
                    cause: self.meant.take(cause),
                    mistakes,
                });
            }
        }
    }

    /// A switch's route is due when a link is back by which that switch's packets went.
    fn inherited(
        &self,
        header: &Header,
        (heir, old): (&Cause, &BTreeSet<Cause>),
        (cut, causes): (&Cut, usize),
    ) -> Shut {
        let (mut all, at) = (Shut::default(), cut.switch_of(heir));
        let mut parents =
            BTreeSet::from_iter(old.iter().filter(|it| cut.switch_of(it) == at).cloned());
        if parents.is_empty() {
            let entry = Vec::from_iter(at.filter(|it| RACKS.contains(it)));
            parents = if causes == 1 { old.clone() } else { cut.losses(header, &entry, true) };
        }
        for (cause, Shut { ports, ways }) in self.shuts.iter().filter(|it| old.contains(it.0)) {
            all.ports.extend(ports.iter().cloned());
            if parents.contains(cause) {
                let was_shut = |it: &_| {
                    cut.far_end(it).is_some_and(|far| ports.contains(it) || ports.contains(&far))
                };
                all.ways.extend(cut.dead_ports(cause, header).into_iter().filter(was_shut));
                all.ways.extend(ways.iter().cloned());
            }
        }
        all
    }

    fn follow_causes(&mut self, header: &Header, (kind, step): (Kind, &Step), cuts: [&Cut; 2]) {
        let of_kind = |cut: &Cut, is_due| {
            BTreeSet::from_iter(cut.causes(header, is_due).into_iter().filter(|it| it.0 == kind))
        };
        let [old, new] = cuts.map(|cut| of_kind(cut, true));
        let [was_listed, is_listed] = cuts.map(|cut| of_kind(cut, cut.is_delivered(header)));
        let counted = if self.owed().is_some() { &old } else { &was_listed };
        let is_worse =
            cuts[0].oracle.new_findings_of(step, header).iter().any(|it| it.kind == kind);
        let begun = &new - &old;
        let [had, has] = cuts.map(|cut| cut.oracle.all_findings_of(header));
        let added = BTreeSet::from_iter(
            has.iter().filter(|it| it.kind == kind && !had.contains(it)).cloned(),
        );
        let is_expected =
            expecting(step, kind, header).any(|it| !added.is_empty() || it.dst.is_some());
        if cuts[1].is_delivered(header) {
            self.meant = &self.meant - &std::mem::take(&mut self.provisional);
        }
        for it in self.shared.iter_mut().filter(|it| it.kind == kind) {
            it.mistakes.retain(|it| has.contains(it));
            it.mistakes.extend(added.iter().filter(|_| !is_expected).cloned());
        }
        if is_expected {
            let shut = Vec::from_iter(step.ops().filter_map(|(switch, op)| match op {
                Op::SetPort { port, up: false } => Some((switch, port.clone())),
                _ => None,
            }));
            for cause in &new {
                let at = cuts[1].switch_of(cause).filter(|_| cause.1.ends_with("no live port"));
                let is_its = |it: &&(SwitchId, Name)| {
                    cuts[1].far_end(it).is_some_and(|far| at == Some(far.0) || at == Some(it.0))
                };
                let [was_dead, is_dead] = cuts.map(|cut| cut.dead_ports(cause, header));
                if begun.contains(cause) {
                    let ports = shut.iter().filter(is_its).cloned().collect();
                    self.shuts.insert(cause.clone(), Shut { ports, ..Shut::default() });
                } else if let Some(own) = self.shuts.get_mut(cause)
                    && self.meant.contains(cause)
                    && !own.ports.is_empty()
                    && was_dead != is_dead
                {
                    *own = Shut { ports: is_dead, ..Shut::default() };
                }
            }
            let steps = BTreeSet::from_iter(
                had.iter().filter(|it| it.row == Row::On && has.contains(it)).cloned(),
            );
            if kind != Kind::Loop || steps.is_empty() || (&old - &new).is_subset(&self.meant) {
                self.meant.extend(begun);
            } else if !added.is_empty() {
                self.shared.push(Shared { kind, cause: None, mistakes: steps });
            }
            if self.owed().is_none() && !cuts.iter().any(|it| it.is_delivered(header)) {
                self.meant.extend(&(&is_listed - &was_listed) & &old);
            }
        } else if is_worse {
            let is_joined =
                |it: &Cause| if new.contains(it) { begun.is_empty() } else { kind == Kind::Loop };
            for cause in self.meant.extract_if(.., |it| it.0 == kind && is_joined(it)) {
                self.shared.push(Shared { kind, cause: Some(cause), mistakes: added.clone() });
            }
        } else if !counted.is_empty() && counted.is_subset(&self.meant) {
            for heir in &begun & &is_listed {
                let shut = self.inherited(header, (&heir, counted), (cuts[0], old.len()));
                self.shuts.insert(heir, shut);
            }
            self.meant.extend(&begun & &is_listed);
            if kind == Kind::BlackHole && !cuts[1].is_delivered(header) {
                self.provisional.extend(&begun & &is_listed);
            }
        }
        for it in self.shared.extract_if(.., |it| it.mistakes.is_empty()) {
            self.meant.extend(it.cause.map_or(new.clone(), |cause| [cause].into()));
        }
        self.meant.retain(|it| it.0 != kind || new.contains(it));
        self.provisional = &self.provisional & &self.meant;
    }
}

impl Cut {
    fn network(&self) -> &Network {
        self.oracle.network()
    }

    fn route(&self, switch: SwitchId, header: &Header) -> Option<(Prefix, &Action)> {
        let prefix = self.oracle.route_of(switch, header)?;
        Some((prefix, &self.tables[switch.index()].routes[&(header.vrf, prefix)]))
    }

    /// The ports by which a switch's route sends the header on.
    fn ways(&self, switch: SwitchId, header: &Header) -> Vec<&Port> {
        let tables = &self.tables[switch.index()];
        let names = match self.route(switch, header) {
            Some((_, Action::Ports(ports))) => Some(ports),
            Some((_, Action::Group(id))) => tables.groups.get(id),
            _ => None,
        };
        let up = names.into_iter().flat_map(|it| it.iter()).filter(|it| !tables.down.contains(*it));
        up.filter_map(|it| self.network().switch(switch).ports.get(it)).collect()
    }

    fn far_end(&self, (switch, port): &(SwitchId, Name)) -> Option<(SwitchId, Name)> {
        match self.network().switch(*switch).ports.get(port)? {
            Port::Link { peer, peer_port } => Some((*peer, peer_port.clone())),
            Port::Edge => None,
        }
    }

    fn is_live(&self, end: &(SwitchId, Name)) -> bool {
        let is_up =
            |(switch, port): &(SwitchId, Name)| !self.tables[switch.index()].down.contains(port);
        is_up(end) && self.far_end(end).is_some_and(|it| is_up(&it))
    }

    fn switch_of(&self, cause: &Cause) -> Option<SwitchId> {
        self.network().switch_id(cause.1.split(' ').next()?)
    }

    /// The ports of the route that has no live one.
    fn dead_ports(&self, cause: &Cause, header: &Header) -> BTreeSet<(SwitchId, Name)> {
        let at = self.switch_of(cause).filter(|_| cause.1.ends_with("no live port"));
        let own = |switch| {
            let is_translator = switch == RACKS[0] && self.route(switch, header).is_some();
            let seen = if is_translator { *header } else { self.seen(header) };
            self.named_ports(switch, &seen).map(move |it| (switch, it.into()))
        };
        at.into_iter().flat_map(own).collect()
    }

    /// Only the translated header gets any further than its entry.
    fn seen(&self, header: &Header) -> Header {
        let is_outside = host(header) == OUTSIDE.parse().unwrap();
        let is_translated = is_outside && self.route(RACKS[0], header).is_some();
        if is_translated { headers().nth(6).unwrap() } else { *header }
    }

    fn named_ports(
        &self,
        switch: SwitchId,
        header: &Header,
    ) -> impl Iterator<Item = &str> + use<'_> {
        let names = match self.route(switch, header).map(|it| it.1.forwarding()) {
            Some(Action::Ports(ports)) => Some(ports),
            Some(Action::Group(id)) => self.tables[switch.index()].groups.get(id),
            _ => None,
        };
        names.into_iter().flat_map(|it| it.iter())
    }

    fn claimers(&self, header: &Header) -> Vec<SwitchId> {
        RACKS.into_iter().filter(|&it| self.ways(it, header).contains(&&Port::Edge)).collect()
    }

    fn leads_on(&self, switch: SwitchId, header: &Header, length: u8) -> bool {
        self.route(switch, header).is_some_and(|it| it.0.length() >= length)
            && !self.ways(switch, header).is_empty()
    }

    fn entry_losses(&self, header: &Header) -> BTreeSet<Finding> {
        let all = self.oracle.all_findings_of(header).into_iter();
        all.filter(|it| it.kind == Kind::BlackHole && matches!(it.site, Site::Entry(..))).collect()
    }

    fn is_delivered(&self, header: &Header) -> bool {
        self.oracle.ends_from(header, &ALL).iter().any(|it| it.1 == End::Delivered)
    }

    /// Unless the header `is_due`, a loss counts only at a dead end.
    fn causes(&self, header: &Header, is_due: bool) -> BTreeSet<Cause> {
        let named = |it: SwitchId| self.network().switch_name(it);
        let (mut causes, mut knots) = (BTreeSet::new(), Vec::<BTreeSet<&str>>::new());
        for Finding { row, site, .. } in self.oracle.all_findings_of(header) {
            let (Row::On, Site::Step(switch, Some(port))) = (row, site) else { continue };
            let Port::Link { peer, .. } = self.network().switch(switch).ports[&port] else {
                continue;
            };
            let mut knot = BTreeSet::from([switch, peer].map(|it| named(it).as_str()));
            let ends = knot.clone();
            knot.extend(knots.extract_if(.., |it| !it.is_disjoint(&ends)).flatten());
            knots.push(knot);
        }
        let round = |knot| format!("packets go round {}", Vec::from_iter(knot).join(", "));
        causes.extend(knots.into_iter().map(|it| (Kind::Loop, round(it))));
        &causes | &self.losses(header, &RACKS, is_due)
    }

    fn losses(&self, header: &Header, entries: &[SwitchId], is_due: bool) -> BTreeSet<Cause> {
        let (named, mut causes) = (|it: SwitchId| self.network().switch_name(it), BTreeSet::new());
        for &entry in entries {
            for (switch, end) in self.oracle.ends_from(header, &[entry]) {
                let seen = self.seen(header);
                let mut filters = self.tables[switch.index()].filters.values();
                let what = match end {
                    End::UnlinkedPort => "sends out of an unlinked port".into(),
                    _ if !is_due && (end == End::Discard || switch == entry) => continue,
                    End::NoRoute => "has no route".into(),
                    End::NoLivePort => "has no live port".into(),
                    End::Discard if filters.any(|it| it.matching.holds(&seen)) => {
                        "has a filter that discards".into()
                    }
                    End::Discard => {
                        format!(
                            "has a null route for {} in default",
                            self.route(switch, &seen).unwrap().0
                        )
                    }
                    End::Loop | End::Delivered | End::Denied => continue,
                };
                causes.insert((Kind::BlackHole, format!("{} {what}", named(switch))));
            }
        }
        causes
    }
}

fn host(header: &Header) -> Prefix {
    Prefix::host(header.family, header.dst)
}

fn link_owner(header: &Header) -> Option<SwitchId> {
    LINK_SUBNETS.iter().position(|it| host(header) == it.parse().unwrap()).map(|it| RACKS[it])
}

fn expecting<'a>(step: &'a Step, kind: Kind, header: &Header) -> impl Iterator<Item = &'a Match> {
    let header = *header;
    step.expectations()
        .filter(move |it| it.kind == kind && it.matching.holds(&header))
        .map(|it| &it.matching)
}

//! Follows a class's packets through rewrites.
//!
//! A rewrite writes constants, so a rewritten packet is its starting header and a [`Stack`] of
//! constants. Sets go on describing the starting header. An outer header is one concrete packet, and
//! never splits the class.

use std::cell::OnceCell;

use hopcheck_model::{
    Action, Family, Fields, Header, Interval, Key, Masked, Match, Rewrite, Stage, SwitchId,
};
use smallvec::{SmallVec, smallvec};

use super::{Class, GuardId, Level, Walker};
use crate::area::Area;
use crate::sets::{Bdd, Set};
use crate::store::{Dest, Ingress, Plane, Rule, Side, Stack, StackId, View};

/// What it costs to look a stack up.
const EFFECT_WORK: usize = 8;

/// A class's packets under one stack, as rules see them.
pub(crate) struct Packet<'p> {
    /// Holds the outermost header.
    pub(super) seen: Class<'p>,
    /// The classes inside `seen`, each before those inside it. Only a VRF lookup has any.
    /// Each has its set of headers, once that is needed.
    inside: Vec<(Class<'p>, OnceCell<Set>)>,
    /// The outermost header's constants, if it has any beside its VRF and `dst`.
    pub(super) fixed: Option<Fields>,
}

impl<'p> Packet<'p> {
    /// `None` for the packets as they start.
    pub fn of(class: &Class<'p>, stack: StackId) -> Option<Self> {
        (stack != StackId::PLAIN).then(|| Self::new(class, stack))
    }

    pub fn new(class: &Class<'p>, stack: StackId) -> Self {
        let plane = class.plane;
        let stack = plane.stacks.get(stack);
        if let Some(outer) = stack.outer.last() {
            // Most ACLs let all outer headers pass, and that is then worked out once for all.
            let seen = Class::of_tunnels_to(plane, Dest::host(Key::of(outer)));
            // A header that was changed in the tunnel may be unlike all that were put on.
            let focus = seen.focus.filter(|focus| focus.holds(outer));
            let fixed = Some(Fields::of(outer));
            return Self { seen: Class { focus, ..seen }, inside: Vec::new(), fixed };
        }
        let Dest { vrf, prefix } = class.dest;
        let moved = stack.inner.applied_to(&Header::to(vrf, prefix.family(), prefix.bits()));
        let dest = match stack.inner.dst {
            Some(_) => Dest::host(Key::of(&moved)),
            None => Dest { vrf: moved.vrf, prefix },
        };
        let others = Fields { vrf: None, dst: None, ..stack.inner };
        let fixed = Some(others).filter(|it| *it != Fields::default());
        let area = Area { dest, focus: class.focus.filter(|_| fixed.is_none()) };
        if dest == class.dest {
            return Self {
                seen: Class { focus: area.focus, ..class.clone() },
                inside: Vec::new(),
                fixed,
            };
        }
        let inside = area.classes(plane).skip(1).map(|it| (it, OnceCell::new())).collect();
        Self { seen: Class { is_whole_prefix: true, ..area.first_class(plane) }, inside, fixed }
    }

    /// The prefix that holds all of their outermost headers.
    pub fn dest(&self) -> Dest {
        self.seen.dest
    }

    /// The prefixes that hold some of the packets.
    pub(super) fn levels(&self) -> impl Iterator<Item = &Level<'p>> {
        self.seen.levels.iter().chain(self.inside.iter().map(|it| &it.0.levels[0]))
    }

    /// The routes that may act at a switch, whatever their headers. One may come twice.
    pub fn all_routes(&self, side: Side, switch: SwitchId) -> impl Iterator<Item = Option<Rule>> {
        let exists = self.seen.plane.view(side).network.has_vrf(self.seen.dest.vrf);
        let longer = self.inside.iter().filter_map(move |it| it.0.levels[0].get(side, switch));
        let routes = [self.seen.action(side, switch)].into_iter().chain(longer.map(Some));
        routes.map(move |route| route.filter(|_| exists))
    }

    /// The routes that act at a switch, each with its headers, and the headers that have none.
    pub(super) fn routes(
        &self,
        bdd: &mut Bdd,
        class: &Class,
        side: Side,
        switch: SwitchId,
    ) -> SmallVec<[(Option<Rule>, Set); 1]> {
        if !class.plane.view(side).network.has_vrf(self.seen.dest.vrf) {
            return smallvec![(None, Set::ALL)];
        }
        let mut routes: SmallVec<[_; 1]> = smallvec![(self.seen.action(side, switch), Set::ALL)];
        bdd.spend(self.inside.len() / 4);
        for (level, own) in self.inside.iter().map(|(inside, own)| (&inside.levels[0], own)) {
            let Some(action) = level.get(side, switch) else { continue };
            let matching = Match::route(class.dest.vrf, level.dest.prefix);
            let own = *own.get_or_init(|| class.set_of(bdd, [&matching]));
            routes.iter_mut().for_each(|(_, set)| *set = bdd.minus(*set, own));
            match routes.iter_mut().find(|(known, _)| *known == Some(action)) {
                Some((_, set)) => *set = bdd.or(*set, own),
                None => routes.push((Some(action), own)),
            }
        }
        routes
    }

    /// What the starting header must match for the outermost to meet a term, if it can.
    fn requires(class: &Class, fixed: &Fields, term: &Match) -> Option<Match> {
        let address =
            |value: Option<_>, wanted: Option<Masked>| match value.map(Family::split).zip(wanted) {
                Some(((family, bits), wanted)) => wanted.holds(family, bits).then_some(None),
                None => Some(wanted),
            };
        let values =
            [fixed.proto.map(u16::from), fixed.sport, fixed.dport, fixed.dscp.map(u16::from)];
        let mut numbers = term.intervals();
        for ((wanted, value), any) in numbers.iter_mut().zip(values).zip(Match::ANY.intervals()) {
            if let Some(value) = value {
                *wanted = wanted.holds(value).then_some(any)?;
            }
        }
        let [proto, sport, dport, dscp] = numbers;
        let src = address(fixed.src, term.src)?;
        class.restrict(&Match { src, proto, sport, dport, dscp, ..*term })
    }
}

impl<'p> Class<'p> {
    /// All the outer headers that rules put on for one tunnel end.
    pub fn of_tunnels_to(plane: &'p Plane, end: Dest) -> Self {
        Self { focus: plane.rewrites.outer_fields(end.family()), ..Self::over(plane, end) }
    }

    /// The headers whose packets, under a stack, have an outermost header that meets any of the matches.
    pub fn outermost_in<'m>(
        &self,
        bdd: &mut Bdd,
        stack: StackId,
        matches: impl IntoIterator<Item = &'m Match>,
    ) -> Set {
        let Some(Packet { seen, fixed, .. }) = Packet::of(self, stack) else {
            return self.set_of(bdd, matches);
        };
        let terms = matches.into_iter().filter_map(|matching| seen.restrict(matching));
        let own =
            terms.filter_map(|term| Packet::requires(self, &fixed.unwrap_or_default(), &term));
        self.set_of(bdd, &Vec::from_iter(own))
    }
}

/// What becomes of a packet that a rewrite acts on.
pub(crate) enum Effect<'a> {
    /// This action acts on the stack: ports, a group or `deliver`.
    Act(StackId, &'a Action),
    /// The switch's routes act on the stack.
    Inside(StackId),
}

impl Walker {
    /// What the filters at an ingress do to the class's packets, as they start or as `packet`.
    #[inline]
    pub(crate) fn guard_for(
        &mut self,
        view: View,
        class: &Class,
        packet: Option<&Packet>,
        stage: Stage,
        ingress: Ingress,
    ) -> GuardId {
        let guard = self.guard(view, packet.map_or(class, |it| &it.seen), stage, ingress);
        match packet.and_then(|it| it.fixed.as_ref()) {
            Some(fixed) if guard != GuardId::PERMIT => {
                class.plane.budget.charge(self.guards.len_of(guard));
                self.guards.translated(guard, |term| Packet::requires(class, fixed, term))
            }
            _ => guard,
        }
    }

    /// Each path that an action gives some headers, with those that take it.
    pub(crate) fn effects<'a>(
        &mut self,
        class: &Class,
        stack: StackId,
        action: &'a Action,
        set: Set,
    ) -> SmallVec<[(Effect<'a>, Set); 1]> {
        let Some(rewrite) = action.rewrite() else {
            return smallvec![(Effect::Act(stack, action), set)];
        };
        let stacks = &class.plane.stacks;
        let mut below = Stack::clone(&stacks.get(stack));
        if rewrite.decap && below.outer.pop().is_none() {
            return smallvec![(Effect::Act(stack, &Action::Deliver), set)];
        }
        if !rewrite.encap.is_empty() && below.outer.len() >= Rewrite::MOST_OUTER_HEADERS {
            return smallvec![(Effect::Inside(StackId::TOO_DEEP), set)];
        }
        let variants = match below.outer.last_mut() {
            Some(outer) => {
                *outer = rewrite.set.applied_to(outer);
                vec![(below.inner, set)]
            }
            None => settings(&mut self.bdd, class, below.inner, &rewrite.set, set),
        };
        let (mut effects, ends) =
            (SmallVec::new(), self.nesting.ends(&below.outer, &rewrite.encap));
        for (inner, set) in variants {
            let plain = rewrite.encap.is_empty().then_some(None);
            for pushed in ends.iter().map(Some).chain(plain) {
                let outer = below.outer.iter().chain(pushed).copied().collect();
                let stack = stacks.id(Stack { inner, outer });
                let then = rewrite.then.as_ref();
                effects
                    .push((then.map_or(Effect::Inside(stack), |it| Effect::Act(stack, it)), set));
            }
        }
        class.plane.check_stacks();
        self.bdd.spend(effects.len() * EFFECT_WORK);
        effects
    }
}

/// The fields that differ from the starting header's once `new` is set over `old`. A header that
/// started with one of the new values doesn't differ there, which splits the set.
fn settings(
    bdd: &mut Bdd,
    class: &Class,
    old: Fields,
    new: &Fields,
    set: Set,
) -> Vec<(Fields, Set)> {
    let new = Fields::default().then(new, class.dest.family());
    let any = Match::ANY;
    let host = |address| {
        let (family, bits) = Family::split(address);
        Some(Masked::new(family, bits, u128::MAX))
    };
    let only = Interval::only;
    type Unset = fn(&mut Fields);
    let sames: [(Option<Match>, Unset); 7] = [
        (new.vrf.map(|it| Match { vrf: Some(it), ..any }), |it| it.vrf = None),
        (new.dst.map(|it| Match { dst: host(it), ..any }), |it| it.dst = None),
        (new.src.map(|it| Match { src: host(it), ..any }), |it| it.src = None),
        (new.proto.map(|it| Match { proto: only(it.into()), ..any }), |it| it.proto = None),
        (new.sport.map(|it| Match { sport: only(it), ..any }), |it| it.sport = None),
        (new.dport.map(|it| Match { dport: only(it), ..any }), |it| it.dport = None),
        (new.dscp.map(|it| Match { dscp: only(it.into()), ..any }), |it| it.dscp = None),
    ];
    let mut variants = vec![(old.then(&new, class.dest.family()), set)];
    for (same, unset) in sames.into_iter().filter_map(|(same, unset)| Some((same?, unset))) {
        let same = class.set_of(bdd, [&same]);
        for (mut fields, set) in std::mem::take(&mut variants) {
            variants.push((fields, bdd.minus(set, same)));
            unset(&mut fields);
            variants.push((fields, bdd.and(set, same)));
        }
        variants.retain(|(_, set)| !set.is_empty());
    }
    variants
}

impl Class<'_> {
    /// The class of the outermost header, unless a VRF lookup has spread the packets over several.
    pub fn under(&self, stack: StackId) -> Option<std::borrow::Cow<'_, Self>> {
        if stack == StackId::PLAIN {
            return Some(std::borrow::Cow::Borrowed(self));
        }
        let Stack { inner, outer } = &*self.plane.stacks.get(stack);
        let is_spread = outer.is_empty() && inner.vrf.is_some() && inner.dst.is_none();
        (!is_spread).then(|| std::borrow::Cow::Owned(Packet::new(self, stack).seen))
    }
}

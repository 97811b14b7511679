//! What the clearing of one class rests on.
//!
//! A *claim* is a test of one switch's rule, which needs only the rule's action. A longer prefix fares as the
//! class around it did if all of these hold:
//!
//! - the step has edited none of its routes;
//! - each of its routes passes the claims at its switch;
//! - where it lowers a site that it doesn't hide, it lowers every stop of a walk as far;
//! - it gives no other colour to a stop whose colour was read.
//!
//! Its own marks are in a suspect of their own, so it has no more sites than the class has.

use hopcheck_model::{Stage, SwitchId};
use hopcheck_tables::{
    ActionId, Cube, Dest, Does, Label, LayerId, Member, PortId, PortMask, Probe, Shelf, Side,
    Sided, Tables,
};

use super::gates::has_steers;
use Side::{After, Before};

/// What a step does to a rule.
#[derive(Clone, Default)]
pub(super) struct Change {
    /// Live links.
    pub gained: PortMask,
    pub lost: PortMask,
    /// These three are ends at the switch itself.
    pub gains_a_loss: bool,
    pub gains_an_end: bool,
    pub loses_an_exit: bool,
}

impl Change {
    /// Neither action may rewrite.
    pub fn of(tables: &Tables, id: SwitchId, actions: Sided<ActionId>) -> Self {
        let (switch, wiring) = (tables.switch(id), tables.switch(id).wiring(After));
        let [old, new] = Side::BOTH.map(|side| tables.live_ports(side, id, actions[side]));
        let end = |side: Side, ports: &PortMask| {
            ports.is_empty().then(|| switch.actions.get(actions[side]).does)
        };
        let (old_end, new_end) = (end(Before, &old), end(After, &new));
        let (gained, lost) = (new.minus(&old), old.minus(&new));
        let gained_end = new_end.filter(|_| old_end != new_end);
        let is_a_loss = |it| !matches!(it, Does::Deliver | Does::Deny);
        Self {
            gains_a_loss: gained_end.is_some_and(is_a_loss)
                || !gained.minus(&wiring.links).is_within(&wiring.edges),
            // A port that leads nowhere may have an ACL.
            gains_an_end: gained_end.is_some_and(|it| !is_a_loss(it))
                || !gained.is_within(&wiring.links),
            loses_an_exit: old_end == Some(Does::Deliver) && old_end != new_end
                || lost.meets(&wiring.edges),
            gained: gained.and(&wiring.links),
            lost: lost.and(&wiring.links),
        }
    }

    pub fn is_within(&self, other: &Self) -> bool {
        self.gained.is_within(&other.gained)
            && self.lost.is_within(&other.lost)
            && self.gains_a_loss <= other.gains_a_loss
            && self.gains_an_end <= other.gains_an_end
            && self.loses_an_exit <= other.loses_an_exit
    }
}

pub(super) enum Claim {
    /// The step does no more to it than this.
    Changes(Change),
    /// It sends over no other links after the step.
    Within(PortMask),
    /// On this side it has a live port, and only these.
    Relays(Side, PortMask),
    /// It sends to this port on these sides.
    Has(Sided<bool>, PortId),
    /// Likewise, or else it sends over no link, and is as it was.
    HasOrEnds(Sided<bool>, Option<PortId>),
    /// It lost every packet before the step.
    LostAll,
    /// The class was walked through the switch, so any member there may matter.
    Walked,
}

impl Claim {
    /// Whether a rule passes that has these actions. One that rewrites never does.
    pub fn admits(&self, tables: &Tables, id: SwitchId, actions: Sided<ActionId>) -> bool {
        let (switch, live) = (tables.switch(id), |side| tables.live_ports(side, id, actions[side]));
        let links = &switch.wiring(After).links;
        let has = |sides: Sided<bool>, port| {
            Side::BOTH.into_iter().filter(|&side| sides[side]).all(|side| {
                tables.ports(side, id, actions[side]).has(port)
                    && !switch.wiring(side).dead.has(port)
            })
        };
        match *self {
            _ if rewrites(tables, id, actions) => false,
            Self::Changes(ref most) => Change::of(tables, id, actions).is_within(most),
            Self::Within(ref most) => live(After).and(links).is_within(most),
            Self::Relays(side, ref most) => !live(side).is_empty() && live(side).is_within(most),
            Self::Has(sides, port) => has(sides, port),
            Self::HasOrEnds(sides, port) => {
                port.is_some_and(|it| has(sides, it))
                    || !live(After).meets(links)
                        && (!switch.is_touched
                            || actions.before == actions.after && live(Before) == live(After))
            }
            Self::LostAll => {
                let does = switch.actions.get(actions.before).does;
                live(Before).is_empty() && !matches!(does, Does::Deliver | Does::Deny)
            }
            Self::Walked => false,
        }
    }
}

pub(super) fn rewrites(tables: &Tables, id: SwitchId, actions: Sided<ActionId>) -> bool {
    let all = &tables.switch(id).actions;
    Side::BOTH.into_iter().any(|side| all.get(actions[side]).does == Does::Rewrite)
}

#[derive(Clone, Copy, Default)]
struct Role {
    /// Its places among the sorted claims.
    claims: [u32; 2],
    is_lasting: bool,
    colour: u32,
}

#[derive(Default)]
pub(super) struct Claims {
    pub of_rules: Vec<(SwitchId, Claim)>,
    /// Where a floor stopped a walk. The colour is 0 unless it was read.
    pub stops: Vec<(SwitchId, Label)>,
    /// The sites that gave those floors, and that no longer prefix hides.
    pub lasting: Vec<SwitchId>,
    /// Whether the class hides all sites of the kinds that are sought. So does every longer prefix.
    pub is_siteless: bool,
    /// By switch, as of the last [`Self::index`].
    roles: Vec<Role>,
    indexed: Vec<SwitchId>,
    highest_stop: u32,
}

impl Claims {
    pub fn clear(&mut self) {
        self.truncate([0; 3]);
        self.is_siteless = false;
    }

    pub fn len(&self) -> [usize; 3] {
        [self.of_rules.len(), self.stops.len(), self.lasting.len()]
    }

    pub fn truncate(&mut self, [rules, stops, lasting]: [usize; 3]) {
        self.of_rules.truncate(rules);
        self.stops.truncate(stops);
        self.lasting.truncate(lasting);
    }

    /// Holds the filters that forward some of a cube against the claims, and says whether all pass. One that
    /// fails only for a longer prefix than the cube's is listed instead.
    pub fn admit_filters(
        &self,
        tables: &Tables,
        cube: Cube,
        (steered, work): (&mut Vec<Dest>, &mut usize),
    ) -> bool {
        let (probe, mut passes) = (std::cell::LazyCell::new(|| Probe::from(cube)), true);
        for (id, claim) in self.of_rules.iter().filter(|it| has_steers(tables.switch(it.0))) {
            let filters = &tables.switch(*id).filters;
            for list in filters.lists(Stage::In) {
                for shelf in Shelf::FORWARDING.into_iter().filter(|&it| list.has(it)) {
                    *work += 1 + list.slots(shelf).len() / 8;
                    filters.overlapping((list, shelf), &probe, |slot, own| {
                        let action = filters.entry(slot).action;
                        if !claim.admits(tables, *id, Sided::from_fn(|_| action)) {
                            let dest = own.and(&cube).and_then(|it| it.dest());
                            let longer = dest.filter(|_| dest != cube.dest());
                            passes &= longer.is_some();
                            steered.extend(longer);
                        }
                    });
                }
            }
        }
        passes
    }

    /// Makes them ready for [`Self::hold_for`].
    pub fn index(&mut self, tables: &Tables) {
        let Self { of_rules, stops, lasting, roles, indexed, .. } = self;
        indexed.drain(..).for_each(|it| roles[it.index()] = Role::default());
        roles.resize(roles.len().max(tables.switch_ids().len()), Role::default());
        of_rules.sort_by_key(|it| it.0);
        let mut first = 0;
        for own in of_rules.chunk_by(|a, b| a.0 == b.0) {
            roles[own[0].0.index()].claims = [first, first + own.len() as u32];
            first += own.len() as u32;
            indexed.push(own[0].0);
        }
        lasting.iter().for_each(|it| roles[it.index()].is_lasting = true);
        indexed.extend(&*lasting);
        stops.sort_unstable_by_key(|it| (it.0, it.1.colour));
        stops.dedup();
        for &(id, label) in stops.iter().filter(|it| it.1.colour != 0) {
            roles[id.index()].colour = label.colour;
            indexed.push(id);
        }
        indexed.sort_unstable();
        indexed.dedup();
        self.highest_stop = stops.iter().map(|it| it.1.height).max().unwrap_or(0);
    }

    /// The switches at which a member can break a claim first. One that changes a stop's colour has members
    /// at all its neighbours too.
    pub fn switches(&self) -> impl Iterator<Item = SwitchId> {
        let counts = |role: Role| role.is_lasting || role.claims[1] > 0;
        self.indexed.iter().copied().filter(move |it| counts(self.roles[it.index()]))
    }

    /// Whether a member with this action surely passes, whatever its label.
    pub fn admit_all(&self, tables: &Tables, id: SwitchId, action: ActionId) -> bool {
        !self.roles[id.index()].is_lasting && self.admit(tables, id, action)
    }

    #[inline]
    fn admit(&self, tables: &Tables, id: SwitchId, action: ActionId) -> bool {
        let [first, end] = self.roles[id.index()].claims;
        self.of_rules[first as usize..end as usize].iter().all(|(_, claim)| match claim {
            Claim::Walked => false,
            _ if action == ActionId::PLACEHOLDER => true,
            _ => claim.admits(tables, id, Sided::from_fn(|_| action)),
        })
    }

    /// Whether a longer prefix fares as the class did, given that those between the two do.
    #[inline]
    pub fn hold_for(&self, tables: &Tables, id: LayerId, work: &mut usize) -> bool {
        let (layer, mut floor) = (&tables.layers[id], Label::NONE.height);
        let passes = |member: Member| {
            let (role, label) = (self.roles[member.switch().index()], member.label());
            if role.is_lasting {
                floor = floor.min(label.height);
            }
            (role.colour == 0 || label.colour == 0 || label.colour == role.colour)
                && self.admit(tables, member.switch(), member.action())
        };
        *work += 1 + layer.len().min(self.indexed.len()) / 4;
        let all_pass = match layer.len() <= self.indexed.len() * 2 + 8 {
            true => layer.members().all(passes),
            false => self.indexed.iter().filter_map(|&it| layer.get(it)).all(passes),
        };
        let is_low = |&(stop, label): &(SwitchId, Label)| {
            label.height <= floor || tables.label(id, stop).height <= floor
        };
        all_pass
            && (self.highest_stop <= floor || self.stops.iter().all(is_low))
            // A route that the step deleted has left no member.
            && tables.delta.routes_of(id).is_empty()
    }
}

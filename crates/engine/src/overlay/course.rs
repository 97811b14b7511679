//! The kinds of finding that a class may have at all after a step, by a walk that needs no sets of headers.
//!
//! It takes every way that a filter may send a packet, and passes every deny, which can only cut a
//! path short. So without a cycle there is no loop, and without a loss no black hole. Nothing is
//! inconsistent if all ways from each choice pass the same denies to the same end.

use std::rc::Rc;

use foldhash::HashMap;
use hopcheck_model::{Action, End, Name, Rewrite, Stage, SwitchId};
use smallvec::{SmallVec, smallvec};

use crate::budget::STACK_SIZE;
use crate::kinds::Kinds;
use crate::sets::Set;
use crate::store::{ActionId, Door, Side, StackId, View, end_of, only_tunnels};
use crate::walk::{
    Class, Effect, FanId, GuardId, ITEM_SIZE, Landing, Packet, STACK_WORK, Spot, Target, Vertex,
    Walker,
};

/// A walk that gets this deep rules nothing out.
const MOST_DEPTH: usize = 512;

/// How a path through a tunnel ends.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Exit {
    /// The inner packet goes on by this switch's routes.
    At(SwitchId),
    End(End),
}

pub(super) type Exits = SmallVec<[Exit; 2]>;

/// For one step, by the route that begins them, where tunnels end. `None` if that takes a walk.
#[derive(Default)]
pub(super) struct Crossings(HashMap<ActionId, Option<Exits>>);

impl Crossings {
    /// `None` too unless the route only puts on an outer header, and hands the packet to the routes.
    pub fn of(
        &mut self,
        walker: &mut Walker,
        class: &Class,
        switch: SwitchId,
        route: ActionId,
        stack: StackId,
    ) -> Option<Exits> {
        let (plane, view) = (class.plane, class.plane.view(Side::After));
        let rewrite = plane.actions.get(route).rewrite()?;
        let vrf = (stack == StackId::PLAIN).then_some(class.dest.vrf);
        let fits = (stack.depth() as usize) < Rewrite::MOST_OUTER_HEADERS;
        (only_tunnels(rewrite, vrf) && !rewrite.decap && rewrite.then.is_none() && fits)
            .then_some(())?;
        let work_out = || {
            let mut exits = Exits::new();
            for outer in &rewrite.encap {
                view.network.has_vrf(outer.vrf).then_some(())?;
                let underlay = Class::of_tunnels_to(plane, end_of(outer));
                let fan = walker.fans.of_route(view, switch, underlay.action(Side::After, switch));
                let ends = match fan.end() {
                    Some(end) => smallvec![(switch, end)],
                    None => walker.tunnel_ends(view, &underlay, fan)?,
                };
                for (far, end) in ends {
                    exits.push(match Landing::at(&underlay, Side::After, far) {
                        Landing::Plain => Exit::End(end),
                        Landing::Decap(_) => Exit::At(far),
                        Landing::OtherRewrite => return None,
                    });
                }
            }
            Some(exits)
        };
        self.0.entry(route).or_insert_with(work_out).clone()
    }
}

/// For each header, says whether the paths from some state that are neither lost nor loop are delivered
/// or denied. It is a place among the walk's [`Toll`]s, or one of these.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Colour(u32);

impl Colour {
    /// There is no such path.
    const NONE: Self = Self(u32::MAX);
    const DELIVERED: Self = Self(u32::MAX - 1);
    const DENIED: Self = Self(u32::MAX - 2);
}

/// A door's denies, and what lies beyond it. `None` is like nothing else.
type Toll = Option<(StackId, Stage, Door, Colour)>;

/// Each path that an action gives a packet: its stack, and what sends it on if the routes don't.
type Effects = SmallVec<[(StackId, Option<Action>); 2]>;

pub(super) struct Course<'a, 'p> {
    walker: &'a mut Walker,
    crossings: &'a mut Crossings,
    class: &'a Class<'p>,
    view: View<'p>,
    packets: HashMap<StackId, Rc<Packet<'p>>>,
    /// `None` while the walk is inside it.
    seen: HashMap<Vertex, Option<Colour>>,
    tolls: Vec<Toll>,
    /// Of the last action that was worked out, and the stack that it acted on.
    effects: Option<(StackId, Action, Effects)>,
    depth: usize,
    /// On packets with more than one outer header.
    nested_work: u64,
    /// Whether a choice has had unlike colours, and whether anything may be denied.
    is_uneven: bool,
    denies: bool,
    /// The kinds that what has been walked so far leaves room for, and those that aren't sought.
    pub room: Kinds,
}

impl<'a, 'p> Course<'a, 'p> {
    pub fn new(
        walker: &'a mut Walker,
        crossings: &'a mut Crossings,
        class: &'a Class<'p>,
        sought: Kinds,
    ) -> Self {
        let (view, room) = (class.plane.view(Side::After), !sought);
        let (packets, seen, tolls, effects, depth, is_uneven, denies) = Default::default();
        Self {
            walker,
            crossings,
            class,
            view,
            packets,
            seen,
            tolls,
            effects,
            depth,
            nested_work: 0,
            is_uneven,
            denies,
            room,
        }
    }

    /// Walks from one of a switch's arrival doors.
    pub fn start_at(&mut self, door: Door) {
        self.door(StackId::PLAIN, door);
    }

    /// Walks as if the route acted at the switch.
    pub fn start_by(&mut self, switch: SwitchId, route: ActionId) {
        self.route(StackId::PLAIN, switch, Some(route), None);
    }

    fn packet(&mut self, stack: StackId) -> Option<Rc<Packet<'p>>> {
        (stack != StackId::PLAIN).then(|| {
            let new = || Packet::new(self.class, stack).into();
            self.packets.entry(stack).or_insert_with(new).clone()
        })
    }

    fn guard(&mut self, stack: StackId, stage: Stage, door: Door) -> GuardId {
        let packet = self.packet(stack);
        self.walker.guard_for(self.view, self.class, packet.as_deref(), stage, door)
    }

    /// Works a vertex out once.
    fn visit(&mut self, vertex: Vertex, work_out: impl FnOnce(&mut Self) -> Colour) -> Colour {
        self.nested_work += STACK_WORK * u64::from(vertex.depth() > 1);
        self.walker.bdd.spend(1);
        let size =
            (self.seen.len() + self.tolls.len()) * ITEM_SIZE + self.packets.len() * 2 * STACK_SIZE;
        let is_spent = self.nested_work > self.view.plane.settings.nesting_limit
            || size > self.view.plane.graph_limit() / 4
            || self.walker.bdd.exhausted();
        if self.depth == MOST_DEPTH || is_spent || self.room.is_all() {
            self.room = Kinds::all();
            return Colour::NONE;
        }
        if let Some(&known) = self.seen.get(&vertex) {
            self.room |= Kinds::LOOP.when(known.is_none());
            return known.unwrap_or_else(|| self.charge(None));
        }
        self.seen.insert(vertex, None);
        self.depth += 1;
        let colour = work_out(self);
        self.depth -= 1;
        self.seen.insert(vertex, Some(colour));
        colour
    }

    fn door(&mut self, stack: StackId, door: Door) -> Colour {
        let (way, switch) = (self.view.doorway(door), door.switch);
        let beyond = match way.is_plain() {
            true => self.inside(stack, switch),
            false => self.visit(Vertex::at(stack, Spot::Door(door)), |this| {
                let (barred, guard) = (way.barred.as_ref(), this.guard(stack, Stage::In, door));
                let routed = match barred {
                    Some(_) => this.routes(stack, switch, barred),
                    None => this.inside(stack, switch),
                };
                let actions = this.walker.guards.actions(guard);
                let steering = actions.filter(|it| !matches!(it, Action::Permit | Action::Deny));
                steering.cloned().collect::<Vec<_>>().iter().fold(routed, |all, action| {
                    let steered = this.act(stack, switch, action, barred);
                    this.either(all, steered)
                })
            }),
        };
        if way.acl.is_some() { self.charge(Some((stack, Stage::In, door, beyond))) } else { beyond }
    }

    fn inside(&mut self, stack: StackId, switch: SwitchId) -> Colour {
        if stack == StackId::TOO_DEEP {
            self.room |= Kinds::LOOP;
            return Colour::NONE;
        }
        self.visit(Vertex::at(stack, Spot::Routes(switch)), |this| this.routes(stack, switch, None))
    }

    /// Where a lookup has spread the packets over several classes, the routes of all are taken.
    fn routes(&mut self, stack: StackId, switch: SwitchId, barred: Option<&Name>) -> Colour {
        let Some(packet) = self.packet(stack) else {
            return self.route(stack, switch, self.class.action(Side::After, switch), barred);
        };
        packet.all_routes(Side::After, switch).fold(Colour::NONE, |all, route| {
            let own = self.route(stack, switch, route, barred);
            self.either(all, own)
        })
    }

    fn route(
        &mut self,
        stack: StackId,
        switch: SwitchId,
        route: Option<ActionId>,
        barred: Option<&Name>,
    ) -> Colour {
        let fan = self.walker.fans.of_route(self.view, switch, route);
        // To a fan, a rewrite looks like `deliver`.
        let Some(route) = route.filter(|_| fan.end() == Some(End::Delivered) || barred.is_some())
        else {
            return self.fan(stack, fan);
        };
        let Some(exits) = self.crossings.of(self.walker, self.class, switch, route, stack) else {
            return self.act(stack, switch, self.view.plane.actions.get(route), barred);
        };
        exits.into_iter().fold(Colour::NONE, |all, exit| {
            let own = match exit {
                Exit::At(far) => self.inside(stack, far),
                Exit::End(end) => self.end(end),
            };
            self.either(all, own)
        })
    }

    fn act(
        &mut self,
        stack: StackId,
        switch: SwitchId,
        action: &Action,
        barred: Option<&Name>,
    ) -> Colour {
        // Many switches have the same rewrite, and working it out takes sets.
        self.effects.take_if(|(known, own, _)| *known != stack || own != action);
        let (.., effects) = self.effects.get_or_insert_with(|| {
            let effects = self.walker.effects(self.class, stack, action, Set::ALL).into_iter();
            let owned = effects.map(|(effect, _)| match effect {
                Effect::Inside(stack) => (stack, None),
                Effect::Act(stack, action) => (stack, Some(action.clone())),
            });
            (stack, action.clone(), owned.collect())
        });
        effects.clone().into_iter().fold(Colour::NONE, |all, (stack, then)| {
            let own = match then {
                None => self.inside(stack, switch),
                Some(action) => {
                    let fan = self.walker.fans.of_action(self.view, switch, &action, barred);
                    self.fan(stack, fan)
                }
            };
            self.either(all, own)
        })
    }

    fn fan(&mut self, stack: StackId, fan: FanId) -> Colour {
        if let Some(end) = fan.end() {
            return self.end(end);
        }
        self.visit(Vertex::at(stack, Spot::Fan(fan)), |this| {
            this.walker.fans.span(fan).fold(Colour::NONE, |all, place| {
                let spoke = this.walker.fans.spoke(place);
                let beyond = match spoke.to {
                    Target::Door(door) => this.door(stack, door),
                    Target::Edge(_) => Colour::DELIVERED,
                    Target::Unlinked(_) => this.end(End::UnlinkedPort),
                };
                let toll = spoke.departure.map(|door| (stack, Stage::Out, door, beyond));
                let own = toll.map_or(beyond, |toll| this.charge(Some(toll)));
                this.either(all, own)
            })
        })
    }

    fn end(&mut self, end: End) -> Colour {
        match end {
            End::Delivered => Colour::DELIVERED,
            End::Denied => {
                self.denies = true;
                self.room |= Kinds::INCONSISTENT.when(self.is_uneven);
                Colour::DENIED
            }
            _ => {
                self.room |= Kinds::BLACK_HOLE;
                Colour::NONE
            }
        }
    }

    fn charge(&mut self, toll: Toll) -> Colour {
        self.tolls.push(toll);
        if self.is_uneven && !self.room.contains(Kinds::INCONSISTENT) && self.may_deny(toll) {
            self.room |= Kinds::INCONSISTENT;
        }
        Colour(self.tolls.len() as u32 - 1)
    }

    fn may_deny(&mut self, toll: Toll) -> bool {
        toll.is_some_and(|(stack, stage, door, _)| {
            let guard = self.guard(stack, stage, door);
            self.walker.guards.actions(guard).any(|action| *action == Action::Deny)
        })
    }

    /// The colour of a choice. Filters are read only here, so a class with one path costs nothing for them.
    fn either(&mut self, a: Colour, b: Colour) -> Colour {
        let is_moot = self.is_uneven || self.room.contains(Kinds::INCONSISTENT);
        if a == Colour::NONE || b == Colour::NONE || a == b || is_moot {
            return if a == Colour::NONE { b } else { a };
        }
        let [first, second] = [a, b].map(|colour| self.spell_out(colour));
        let is_none = |spelt: &(SmallVec<_>, _)| spelt.0.is_empty() && spelt.1 == Colour::NONE;
        self.is_uneven = first != second && !is_none(&first) && !is_none(&second);
        self.walker.hits.course_choice_alike += u64::from(!self.is_uneven);
        let is_mixed = self.is_uneven
            && (self.denies || (0..self.tolls.len()).any(|it| self.may_deny(self.tolls[it])));
        self.room.set(Kinds::INCONSISTENT, is_mixed);
        if is_none(&first) { b } else { a }
    }

    /// The denies on the way, sorted, and what comes after them.
    fn spell_out(&mut self, mut colour: Colour) -> (SmallVec<[GuardId; 4]>, Colour) {
        let mut guards: SmallVec<[GuardId; 4]> = SmallVec::new();
        while let Some(&Some((stack, stage, door, beyond))) = self.tolls.get(colour.0 as usize) {
            guards.push(self.guard(stack, stage, door));
            colour = beyond;
        }
        guards.retain(|guard| *guard != GuardId::PERMIT && colour != Colour::DENIED);
        guards.sort_unstable();
        guards.dedup();
        (guards, colour)
    }
}

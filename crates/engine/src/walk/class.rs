//! A class: the headers for which every switch's longest route is the same.

use hopcheck_model::{Header, Interval, Masked, Match, Prefix, SwitchId};
use hopcheck_tables::Cube;

use crate::sets::{Bdd, Set};
use crate::store::{Dest, LayerId, Plane, Rule, Side, View};

/// What it costs to look at a class at all.
const CLASS_WORK: usize = 4;

/// One of the prefixes that hold a class.
#[derive(Clone, Copy)]
pub(crate) struct Level<'a> {
    plane: &'a Plane,
    pub id: LayerId,
    pub dest: Dest,
}

impl<'a> Level<'a> {
    #[inline]
    pub fn get(&self, side: Side, switch: SwitchId) -> Option<Rule> {
        self.plane.tables.route(side, self.id, switch).map(|action| Rule { switch, action })
    }

    /// Its routes after the open step.
    pub fn rules(&self) -> impl Iterator<Item = Rule> + use<'a> {
        self.plane.rules(self.id)
    }

    /// The switches whose routes the open step changed.
    pub fn rerouted(&self) -> impl Iterator<Item = SwitchId> + use<'a> {
        self.plane.tables.delta.routes_of(self.id).iter().map(|edit| edit.switch)
    }
}

/// A class, or the part of it that is of interest.
#[derive(Clone)]
pub(crate) struct Class<'a> {
    pub plane: &'a Plane,
    pub id: LayerId,
    /// The class's prefix, or one inside it. Addresses of longer classes are left out of it.
    pub dest: Dest,
    /// Limits the fields other than the VRF and `dst`.
    pub focus: Option<Match>,
    /// Its filters are those for the longer classes inside too, which a VRF lookup needs.
    pub is_whole_prefix: bool,
    /// The prefixes that hold the class, longest first.
    pub levels: Vec<Level<'a>>,
}

impl<'a> Class<'a> {
    /// The whole of a class.
    pub fn new(plane: &'a Plane, id: LayerId) -> Self {
        plane.budget.charge(CLASS_WORK);
        let (dest, outward) = (plane.dest_of(id), plane.tables.layers.outward(id));
        let levels = outward.map(|id| Level { plane, id, dest: plane.dest_of(id) });
        Self { plane, id, dest, focus: None, is_whole_prefix: false, levels: levels.collect() }
    }

    /// The part within `dest` of the class of the longest prefix that holds all of `dest`.
    pub fn over(plane: &'a Plane, dest: Dest) -> Self {
        Self { dest, ..Self::new(plane, plane.class_over(dest)) }
    }

    /// A part that holds all the headers that meet the match. `None` if there are none.
    pub fn meeting(&self, matching: &Match) -> Option<Self> {
        self.restrict(matching).filter(|_| !self.is_hidden(matching))?;
        let named = matching.dst.map(|dst| Dest { prefix: dst.enclosing(), ..self.dest });
        let dest = named.filter(|&named| self.dest.contains(named)).unwrap_or(self.dest);

        let known = self.focus.unwrap_or_default();
        let [proto, sport, dport, dscp] = std::array::from_fn(|field| {
            let (a, b) = (known.intervals()[field], matching.intervals()[field]);
            Interval::new(a.first.max(b.first), a.last.min(b.last))
        });
        let sources = known.src.into_iter().chain(matching.src);
        let src = sources.reduce(|a, b| Masked::new(a.family, a.bits | b.bits, a.mask | b.mask));
        Some(Self {
            dest,
            focus: Some(Match { vrf: None, dst: None, src, proto, sport, dport, dscp }),
            ..self.clone()
        })
    }

    /// Whether all that the match names of the class's prefix belongs to a longer class, or
    /// to another shard. This one then lacks its longer routes.
    pub fn is_hidden(&self, matching: &Match) -> bool {
        let (plane, Some(dst)) = (self.plane, matching.dst) else { return false };
        let named = Dest { prefix: dst.enclosing(), ..self.dest };
        !self.is_whole_prefix
            && named != self.dest
            && self.dest.contains(named)
            && (plane.class_over(named) != self.id || !plane.tables.holds(named.into()))
    }

    /// All of its prefix, within its focus.
    pub fn whole(&self) -> Match {
        let (vrf, dst) = (Some(self.dest.vrf), Some(self.dest.prefix.into()));
        Match { vrf, dst, ..self.focus.unwrap_or_default() }
    }

    /// The same. `None` if the focus leaves nothing.
    pub fn cube(&self) -> Option<Cube> {
        Cube::of(&self.whole())
    }

    /// False if the switch's `in` filters at most permit and deny its destinations.
    pub fn may_be_steered(&self, view: View, switch: SwitchId) -> bool {
        !view.steering(switch, &Match::route(self.dest.vrf, self.dest.prefix)).is_empty()
    }

    /// Just this header, which must be one of the class. All its sets are constants.
    pub fn only(&self, header: &Header) -> Self {
        let dest = Dest { prefix: Prefix::host(header.family, header.dst), ..self.dest };
        let only = Interval::only;
        let focus = Match {
            src: Some(Prefix::host(header.family, header.src).into()),
            proto: only(header.proto.into()),
            sport: only(header.sport),
            dport: only(header.dport),
            dscp: only(header.dscp.into()),
            ..Match::ANY
        };
        Self { dest, focus: Some(focus), ..self.clone() }
    }

    /// The route that acts at a switch, and the prefix that it is for.
    #[inline]
    pub fn route(&self, side: Side, switch: SwitchId) -> Option<(Rule, &Level<'a>)> {
        self.levels.iter().find_map(|level| Some((level.get(side, switch)?, level)))
    }

    /// The action of the route that acts at a switch.
    #[inline(always)]
    pub fn action(&self, side: Side, switch: SwitchId) -> Option<Rule> {
        for level in &self.levels {
            if let Some(action) = level.get(side, switch) {
                return Some(action);
            }
        }
        None
    }

    /// A match relative to the class, or `None` if none of the class's headers can meet it.
    /// Whatever all of them meet is left open, so equal meanings mostly come out as equal values.
    pub fn restrict(&self, matching: &Match) -> Option<Match> {
        let whole = self.whole();
        if !matching.overlaps(&whole) {
            return None;
        }
        let address = |own: Option<Masked>, known: Option<Masked>| {
            let own = own?;
            let mask = own.mask & !known.map_or(0, |known| known.mask);
            (mask != 0).then(|| Masked::new(own.family, own.bits, mask))
        };
        let [proto, sport, dport, dscp] = std::array::from_fn(|field| {
            let (own, known) = (matching.intervals()[field], whole.intervals()[field]);
            if own.first <= known.first && known.last <= own.last {
                Match::ANY.intervals()[field]
            } else {
                own
            }
        });
        let (dst, src) = (address(matching.dst, whole.dst), address(matching.src, whole.src));
        Some(Match { vrf: None, dst, src, proto, sport, dport, dscp })
    }

    /// The headers that meet any of the matches.
    pub fn set_of<'m>(&self, bdd: &mut Bdd, matches: impl IntoIterator<Item = &'m Match>) -> Set {
        let relative = matches.into_iter().filter_map(|matching| self.restrict(matching));
        let sets: Vec<Set> = relative.map(|matching| bdd.matching(&matching)).collect();
        bdd.union(&sets)
    }

    /// The least header of the set that really is in the class, its focus and the shard's scope.
    pub fn pick(&self, bdd: &mut Bdd, set: Set) -> Option<Header> {
        if set.is_empty() {
            return None;
        }
        let set = self.focused(bdd, set);
        let dst = self.plane.scope().within(self.dest.range()).find_map(|range| {
            let mut from = range.first.dst;
            loop {
                let dst = bdd
                    .least_dst(set, self.dest.prefix, from)
                    .filter(|&dst| dst <= range.last.dst)?;
                from = self.plane.own_address(self.id, dst).filter(|&own| own <= range.last.dst)?;
                if from == dst {
                    return Some(dst);
                }
            }
        })?;
        Some(bdd.least_header(set, Header::to(self.dest.vrf, self.dest.family(), dst)))
            .filter(|_| !bdd.exhausted())
    }

    /// Drops what lies outside the focus.
    pub fn focused(&self, bdd: &mut Bdd, set: Set) -> Set {
        let Some(focus) = &self.focus else { return set };
        let focus = bdd.matching(focus);
        bdd.and(set, focus)
    }

    /// The smallest prefix that holds all of the sets' headers in the class. `header` is one of them.
    pub fn hull(&self, bdd: &mut Bdd, sets: &[Set], header: &Header) -> Dest {
        let around = |length| Prefix::new(header.family, header.dst, length);
        let lengths = Vec::from_iter(self.dest.prefix.length()..=header.family.width());
        let wide_enough = lengths[1..].partition_point(|&length| {
            let inside = self.set_of(bdd, [&Match::route(header.vrf, around(length))]);
            sets.iter().all(|&set| {
                let outside = bdd.minus(set, inside);
                self.pick(bdd, outside).is_none()
            })
        });
        Dest { prefix: around(lengths[wide_enough]), ..self.dest }
    }

    /// Destinations around a picked header for which the set is the same, in words for people.
    pub fn addresses(&self, bdd: &Bdd, set: Set, header: &Header) -> String {
        let length = bdd.dst_length(set, header.dst).max(self.dest.prefix.length());
        let dest = Dest { prefix: Prefix::new(header.family, header.dst, length), ..self.dest };
        if !dest.is_host() && self.plane.has_inner(self.id) {
            format!("{} less its longer routes", dest.prefix)
        } else {
            dest.prefix.to_string()
        }
    }
}

//! A class: the headers for which every switch's longest route is the same.

use hopcheck_model::{Header, Interval, Masked, Match, Prefix, SwitchId};

use crate::sets::{Bdd, Set};
use crate::store::{ActionId, ClassId, Dest, Plane, RouteEdit, Rules, Side};

/// What it costs to look at a class at all.
const CLASS_WORK: usize = 4;

/// One of the prefixes that hold a class.
#[derive(Clone, Copy)]
pub(crate) struct Level<'a> {
    pub dest: Dest,
    pub rules: &'a Rules,
    /// What the open step did to these rules.
    pub edits: &'a [RouteEdit],
    /// Has bit `switch % 64` set for each switch with a rule or an edit, which spares most searches.
    hint: u64,
}

impl<'a> Level<'a> {
    fn new(plane: &'a Plane, id: ClassId) -> Self {
        let (dest, rules) = plane.routes.dest_and_rules(id);
        let edits = plane.edits_of(dest);
        let hint = match rules {
            Rules::Few(few) if edits.len() <= few.len() + 1 => {
                let switches =
                    few.iter().map(|rule| rule.switch).chain(edits.iter().map(|edit| edit.switch));
                switches.fold(0, |hint, switch| hint | 1 << (switch.0 % 64))
            }
            _ => u64::MAX,
        };
        Self { dest, rules, edits, hint }
    }

    #[inline(always)]
    pub fn get(&self, side: Side, switch: SwitchId) -> Option<ActionId> {
        if self.hint >> (switch.0 % 64) & 1 == 0 {
            return None;
        }
        if side == Side::Before
            && let Ok(place) = self.edits.binary_search_by_key(&switch, |edit| edit.switch)
        {
            return self.edits[place].before;
        }
        self.rules.get(switch)
    }
}

/// A class, or the part of it that is of interest.
#[derive(Clone)]
pub(crate) struct Class<'a> {
    pub plane: &'a Plane,
    pub id: ClassId,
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
    pub fn new(plane: &'a Plane, id: ClassId) -> Self {
        plane.budget.charge(CLASS_WORK);
        let (dest, _) = plane.routes.dest_and_rules(id);
        let above = match id {
            ClassId::Trunk(trunk) => plane.routes.trunk(trunk).parent,
            ClassId::Leaf(_) => Some(plane.routes.trunk_over(dest)),
        };
        let above = plane.routes.outward(above);
        let levels =
            [id].into_iter().chain(above.map(ClassId::Trunk)).map(|id| Level::new(plane, id));
        Self { plane, id, dest, focus: None, is_whole_prefix: false, levels: levels.collect() }
    }

    /// The part within `dest` of the class of the longest prefix that holds all of `dest`.
    pub fn over(plane: &'a Plane, dest: Dest) -> Self {
        Self { dest, ..Self::new(plane, plane.routes.class_over(dest).0) }
    }

    /// A class's own routes, as if no shorter prefix had any.
    pub fn alone(plane: &'a Plane, id: ClassId) -> Self {
        let level = Level::new(plane, id);
        Self {
            plane,
            id,
            dest: level.dest,
            focus: None,
            is_whole_prefix: false,
            levels: vec![level],
        }
    }

    /// The whole of a class inside this one, with the same focus.
    pub fn inside(&self, id: ClassId) -> Self {
        Self { focus: self.focus, ..Self::new(self.plane, id) }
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
    /// to another shard.
    pub fn is_hidden(&self, matching: &Match) -> bool {
        let (ClassId::Trunk(_), Some(dst)) = (self.id, matching.dst) else { return false };
        let named = Dest { prefix: dst.enclosing(), ..self.dest };
        !self.is_whole_prefix
            && named != self.dest
            && self.dest.contains(named)
            && (self.plane.routes.class_over(named).0 != self.id || self.is_elsewhere(named))
    }

    /// Whether a part of the class's prefix is another shard's. This one then lacks its longer routes.
    pub fn is_elsewhere(&self, part: Dest) -> bool {
        !self.plane.narrowed && !self.plane.holds(part.into())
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
    pub fn route(&self, side: Side, switch: SwitchId) -> Option<(ActionId, &Level<'a>)> {
        self.levels.iter().find_map(|level| Some((level.get(side, switch)?, level)))
    }

    /// The action of the route that acts at a switch.
    #[inline(always)]
    pub fn action(&self, side: Side, switch: SwitchId) -> Option<ActionId> {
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
        let whole = Match {
            vrf: Some(self.dest.vrf),
            dst: Some(self.dest.prefix.into()),
            ..self.focus.unwrap_or_default()
        };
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
        let dst = self.plane.scope.within(self.dest.range()).find_map(|range| {
            let mut from = range.first.dst;
            loop {
                let dst = bdd
                    .least_dst(set, self.dest.prefix, from)
                    .filter(|&dst| dst <= range.last.dst)?;
                let ClassId::Trunk(trunk) = self.id else { return Some(dst) };
                from = self
                    .plane
                    .routes
                    .own_address(trunk, dst)
                    .filter(|&own| own <= range.last.dst)?;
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

    /// Destinations around a picked header for which the set is the same, in words for people.
    pub fn addresses(&self, bdd: &Bdd, set: Set, header: &Header) -> String {
        let length = bdd.dst_length(set, header.dst).max(self.dest.prefix.length());
        let dest = Dest { prefix: Prefix::new(header.family, header.dst, length), ..self.dest };
        let inner =
            matches!(self.id, ClassId::Trunk(trunk) if self.plane.routes.trunk(trunk).inner);
        if inner && !dest.is_host() {
            format!("{} less its longer routes", dest.prefix)
        } else {
            dest.prefix.to_string()
        }
    }
}

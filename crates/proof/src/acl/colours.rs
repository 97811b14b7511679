//! A colour names the zones whose ACLs every path from a state passes, before those of its exit.

use foldhash::HashMap;
use hopcheck_tables::Label;
use smallvec::SmallVec;

use super::zones::{NO_ZONE, ZoneId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Colour(pub u32);

impl Colour {
    /// No zone at all. A state with no colour has this one.
    pub const PLAIN: Self = Self(1);
    /// Likewise, and the switch's own `in` ACL counts as part of its exit's.
    pub const EXIT: Self = Self(2);
    /// All paths from the state deny the same, but it is too much to name. No two such are equal.
    pub const OPAQUE: Self = Self(3);
    const FIRST_SET: u32 = 4;

    #[inline]
    pub fn of(label: Label) -> Self {
        Self(label.colour.max(1))
    }
}

type Set = SmallVec<[ZoneId; 4]>;

pub(crate) struct Colours {
    sets: Vec<Set>,
    ids: HashMap<Set, Colour>,
    sums: HashMap<(Colour, ZoneId), Colour>,
    most_zones: usize,
    /// Whether any state has been opaque.
    pub has_opaque: bool,
}

impl Colours {
    pub fn new(most_zones: usize) -> Self {
        let (sets, ids, sums) = Default::default();
        Self { sets, ids, sums, most_zones, has_opaque: false }
    }

    #[cfg(test)]
    pub fn count(&self) -> usize {
        self.sets.len() + self.sums.len()
    }

    /// The colour of a way through one zone's `out` ACL and another's `in` ACL, to a state of a colour.
    #[inline]
    pub fn through(&mut self, [leaving, arriving]: [ZoneId; 2], beyond: Colour) -> Colour {
        let inner =
            if beyond == Colour::EXIT { Colour::PLAIN } else { self.with(beyond, arriving) };
        self.with(inner, leaving)
    }

    #[inline]
    fn with(&mut self, colour: Colour, zone: ZoneId) -> Colour {
        if zone == NO_ZONE || colour == Colour::OPAQUE {
            return colour;
        }
        self.sums.get(&(colour, zone)).copied().unwrap_or_else(|| {
            let sum = self.add(colour, zone);
            self.has_opaque |= sum == Colour::OPAQUE;
            self.sums.insert((colour, zone), sum);
            sum
        })
    }

    fn add(&mut self, colour: Colour, zone: ZoneId) -> Colour {
        let own =
            colour.0.checked_sub(Colour::FIRST_SET).map(|place| self.sets[place as usize].clone());
        let mut set = own.unwrap_or_default();
        if let Err(place) = set.binary_search(&zone) {
            set.insert(place, zone);
        }
        let next = Colour(Colour::FIRST_SET + self.sets.len() as u32);
        match self.ids.get(&set) {
            Some(&known) => known,
            None if set.len() > self.most_zones || next.0 >= Label::COLOURS => Colour::OPAQUE,
            None => {
                self.sets.push(set.clone());
                self.ids.insert(set, next);
                next
            }
        }
    }
}

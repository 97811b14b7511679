//! A *colour* stands for the tolls that every path pays from some point on, in order.

use std::collections::BTreeSet;

use super::tolls::{Clause, IndexSet, Toll, Tolls};

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Colour(u32);

impl Colour {
    /// Nothing but the tail is left.
    pub const TAIL: Self = Self(0);
}

/// Those of one chart, while it is drawn. Each but the tail's is a toll, and then a colour.
#[derive(Default)]
pub(super) struct Colours(IndexSet<(Toll, Colour)>);

impl Colours {
    pub fn paying(&mut self, toll: Toll, then: Colour) -> Colour {
        match toll {
            Toll::FREE => then,
            _ => Colour(self.0.insert_full((toll, then)).0 as u32 + 1),
        }
    }

    /// What is left of a colour that begins with this toll.
    pub fn after_paying(&self, toll: Toll, colour: Colour) -> Option<Colour> {
        match toll {
            Toll::FREE => Some(colour),
            _ => self.first(colour).filter(|first| first.0 == toll).map(|first| first.1),
        }
    }

    fn first(&self, colour: Colour) -> Option<(Toll, Colour)> {
        self.0.get_index((colour.0 as usize).checked_sub(1)?).copied()
    }

    pub fn denies(&self, colour: Colour, tolls: &Tolls) -> BTreeSet<Clause> {
        let steps = std::iter::successors(self.first(colour), |&(_, then)| self.first(then));
        steps.flat_map(|(toll, _)| tolls.denies_of(toll)).collect()
    }
}

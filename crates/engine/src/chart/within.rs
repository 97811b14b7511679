//! The headers that a defect can matter to.

use hopcheck_model::Match;

use crate::store::Dest;

/// With more than this, judging the whole region is cheaper than judging each.
pub(super) const MOST_MATCHES: usize = 16;

#[derive(Clone, PartialEq, Eq)]
pub(super) enum Within {
    Anywhere,
    Matches(Vec<Match>),
}

impl Within {
    pub const NOWHERE: Self = Self::Matches(Vec::new());

    pub fn is_nowhere(&self) -> bool {
        matches!(self, Self::Matches(matches) if matches.is_empty())
    }

    /// Whether it may hold some header of the prefix.
    pub fn may_name(&self, dest: Dest) -> bool {
        match self {
            Self::Anywhere => true,
            Self::Matches(matches) => matches.iter().any(|it| dest.is_named_by(it)),
        }
    }

    pub fn overlaps(&self, others: &[Match]) -> bool {
        match self {
            Self::Anywhere => true,
            Self::Matches(matches) => {
                matches.iter().any(|it| others.iter().any(|other| it.overlaps(other)))
            }
        }
    }

    pub fn add(&mut self, other: &Self) {
        match other {
            Self::Anywhere => *self = Self::Anywhere,
            Self::Matches(matches) => matches.iter().for_each(|matching| self.add_match(matching)),
        }
    }

    pub fn add_match(&mut self, matching: &Match) {
        match self {
            Self::Matches(matches) if matches.contains(matching) => {}
            Self::Matches(matches) if matches.len() < MOST_MATCHES => matches.push(*matching),
            _ => *self = Self::Anywhere,
        }
    }
}

//! Bounds the work of one rewind. Which orders of k changes make a finding is as hard to tell as
//! satisfiability, and with no bound each rewind in a crowd would take longer than the last.
//!
//! Whatever meets a bound is reported as unchecked.

/// With fewer switches than this a cut costs less, and up to so many times as many are tried.
const LARGE_NETWORK: usize = 1000;
const MOST_CHEAPNESS: usize = 32;
/// The other cuts that one step may have for some headers, and how many it is sure of in all.
const MOST_CUTS_FOR_ONE: usize = 256;
const OWN_CUTS: usize = 32;
/// For the rest, a rewind has this many, and one more for every few steps in question.
const SHARED_CUTS: usize = 1024;
const STEPS_PER_CUT: usize = 4;
/// For each of those, planning looks at this many steps.
const LOOKS_PER_CUT: usize = 64_000;
/// The visits to switches that one step is sure of, to see whether its findings last.
const OWN_VISITS: usize = 100_000;
const SHARED_VISITS: usize = 200_000;
const FEWEST_WALKS: usize = 32;
/// Those counts suit cuts that take no more of the engine's work than this for each switch, within these bounds.
const PLAIN_WORK: u64 = 1000;
const LEAST_PLAIN_WORK: u64 = 1_500_000;
const MOST_PLAIN_WORK: u64 = 10_000_000;
/// What they take beyond it comes out of this much, which is a few seconds', and each step adds some.
const SHARED_WORK: i64 = 100_000_000;
const OWN_WORK: i64 = 5_000_000;

pub(crate) struct Budget {
    pub cuts: Allowance,
    /// Walks from every entry.
    pub walks: Allowance,
    pub looks: usize,
    /// A cut's cost is known only afterwards, so this can be a debt.
    work: i64,
    plain_work: u64,
    most_cuts_for_one: usize,
}

/// Each step has a part to itself, so that a crowd on some headers can't use up what others need.
pub(crate) struct Allowance {
    each: usize,
    own: usize,
    shared: usize,
}

impl Budget {
    pub fn new(switches: usize, steps: usize) -> Self {
        let switches = switches.max(1);
        let cheapness = (LARGE_NETWORK / switches).clamp(1, MOST_CHEAPNESS);
        let (each, shared) =
            (OWN_CUTS * cheapness, SHARED_CUTS * cheapness + steps / STEPS_PER_CUT);
        let walks = |visits: usize| visits.div_ceil(switches).max(FEWEST_WALKS);
        Self {
            cuts: Allowance { each, own: 0, shared },
            walks: Allowance { each: walks(OWN_VISITS), own: 0, shared: walks(SHARED_VISITS) },
            work: SHARED_WORK,
            plain_work: (PLAIN_WORK * switches as u64).clamp(LEAST_PLAIN_WORK, MOST_PLAIN_WORK),
            looks: shared * LOOKS_PER_CUT,
            most_cuts_for_one: MOST_CUTS_FOR_ONE * cheapness,
        }
    }

    /// Goes on to another step.
    pub fn renew(&mut self) {
        (self.cuts.own, self.walks.own) = (self.cuts.each, self.walks.each);
        self.work = SHARED_WORK.min(self.work + OWN_WORK);
    }

    /// Takes the work of one cut, and says whether another is allowed.
    pub fn charge(&mut self, work: u64) -> bool {
        self.work = self.work.saturating_sub_unsigned(work.saturating_sub(self.plain_work));
        self.work > 0
    }

    /// How many cuts the step at hand can still have.
    pub fn cuts_left(&self) -> usize {
        self.most_cuts_for_one.min(self.cuts.own + self.cuts.shared)
    }

    /// How many close steps one can have, if every choice of them is to be tried.
    pub fn most_rivals(&self) -> usize {
        self.most_cuts_for_one.ilog2() as usize
    }
}

impl Allowance {
    /// Takes one, if there is any left.
    pub fn take(&mut self) -> bool {
        let part = if self.own > 0 { &mut self.own } else { &mut self.shared };
        part.checked_sub(1).map(|left| *part = left).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A tunnel into itself takes this much, on a dozen switches.
    #[test]
    fn cuts_that_are_dear_for_a_small_network_use_up_the_work() {
        let mut budget = Budget::new(12, 8);
        assert!((0..150).any(|_| !budget.charge(2_250_000)));
    }
}

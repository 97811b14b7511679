//! Cuts a class in two, so that each half meets far fewer filters.
//!
//! A diagram grows with the product of the lists that it joins, so two halves together usually take
//! much less work than the whole.

use foldhash::HashSet;
use hopcheck_model::{Interval, Masked, Match};

use super::Class;
use crate::store::Side;

/// Cutting a class in two takes a look at every filter, so a verdict does that later than an audit.
pub(crate) const HALVING_FACTOR: u64 = 10;

/// One class is cut no more often than this.
const MOST_CUTS: usize = 4096;
/// What it costs to hold one match against every cut.
const CUT_WORK: usize = 8;

impl<'a> Class<'a> {
    /// Gives `attempt` pieces that together hold the class, each with the steps that it may take. It
    /// says whether those sufficed. Returns how often the class was cut, or `None` at the first piece
    /// that is past the work limit. The whole gets `patience` times as many steps as a piece.
    pub fn in_pieces(
        &self,
        patience: u64,
        mut attempt: impl FnMut(&Class<'a>, u64) -> bool,
    ) -> Option<usize> {
        let settings = &self.plane.settings;
        let (mut pieces, mut cuts) = (crate::overlay::pieces(self), 0);
        pieces.reverse();
        while let Some(piece) = pieces.pop() {
            if settings.shortcuts && cuts < MOST_CUTS {
                let steps = settings.steps_before_halving * if cuts == 0 { patience } else { 1 };
                if attempt(&piece, steps.min(settings.work_limit)) {
                    continue;
                }
                if self.plane.budget.is_spent() {
                    return None;
                }
                if let Some(halves) = piece.halves() {
                    let first = pieces.len();
                    pieces.extend(halves);
                    pieces[first..].reverse();
                    cuts += 1;
                    continue;
                }
            }
            attempt(&piece, settings.work_limit).then_some(())?;
        }
        Some(cuts)
    }

    /// Parts that together hold all of the class. `None` if no cut takes a fifth of its filters off
    /// each side, as with masks that are scattered over many bits.
    fn halves(&self) -> Option<impl Iterator<Item = Class<'a>>> {
        let matches = self.telling_matches();
        self.plane.budget.charge(self.plane.tables.filter_count() / 4 + matches.len() * CUT_WORK);
        let meeting = |half: &Match| matches.iter().filter(|it| it.overlaps(half)).count();
        let sizes = self.cuts(&matches).map(|cut| (meeting(&cut[0]).max(meeting(&cut[1])), cut));
        let (larger, cut) = sizes.min_by_key(|&(larger, _)| larger)?;
        let halves = cut.into_iter().filter_map(|half| self.meeting(&half));
        (larger * 5 < matches.len() * 4).then_some(halves)
    }

    /// The distinct matches that hold some of the class's headers, but not all.
    fn telling_matches(&self) -> Vec<Match> {
        let view = self.plane.view(Side::After);
        let mut matches = HashSet::default();
        let Some(headers) = self.cube() else { return Vec::new() };
        for acl in view.network.switches().flat_map(|(switch, _)| view.config(switch).acls()) {
            view.overlapping(acl, &headers, |slot, cube| {
                let own = view.filters(acl.switch).matching(slot);
                matches.extend((!cube.covers(&headers) && !self.is_hidden(&own)).then_some(own));
            });
        }
        matches.into_iter().collect()
    }

    /// Each numeric field at its median, `dst` at its next bit, and `src` at each bit still open.
    fn cuts(&self, matches: &[Match]) -> impl Iterator<Item = [Match; 2]> {
        let (known, family) = (self.focus.unwrap_or_default(), self.dest.family());
        let numeric = (0..4).filter_map(move |field| {
            let whole = known.intervals()[field];
            let lasts = matches.iter().map(|it| it.intervals()[field].last);
            let mut lasts: Vec<u16> = lasts.filter(|&last| last < whole.last).collect();
            lasts.sort_unstable();
            let median = *lasts.get(lasts.len().saturating_sub(1) / 2)?;
            let halves =
                [Interval::new(whole.first, median), Interval::new(median + 1, whole.last)];
            Some(halves.map(|half| {
                let mut intervals = Match::ANY.intervals();
                intervals[field] = half;
                let [proto, sport, dport, dscp] = intervals;
                Match { proto, sport, dport, dscp, ..Match::ANY }
            }))
        });
        let at_bit = move |bits: u128, mask: u128, bit: u128| {
            [bits, bits | bit].map(|bits| Some(Masked::new(family, bits, mask | bit)))
        };
        let prefix = self.dest.prefix;
        let dst = (!self.dest.is_host()).then(|| {
            at_bit(prefix.bits(), prefix.mask(), 1 << (127 - prefix.length()))
                .map(|dst| Match { dst, ..Match::ANY })
        });
        let open = !known.src.map_or(0, |src| src.mask);
        let bits = (0..family.width()).map(|place| 1 << (127 - place));
        let src = bits
            .filter(move |bit| open & bit != 0)
            .map(move |bit| at_bit(0, 0, bit).map(|src| Match { src, ..Match::ANY }));
        numeric.chain(dst).chain(src)
    }
}

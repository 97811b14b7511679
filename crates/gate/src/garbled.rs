//! The refused reports of one switch whose `seq`s couldn't be read.
//!
//! No number can stand for such a report, since any that comes next may be an earlier one. Only its own
//! operations do, or a resync.

use hopcheck_model::Seq;
use serde::{Deserialize, Serialize};

/// A switch with more needs a resync.
const MOST_REPORTS: usize = 64;

/// In the order that they came. This is a stored format.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Garbled(Vec<Report>);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Report {
    /// The digest of its operations and of any time, if those could be read.
    ops: Option<u64>,
    /// It may be later than every change up to this one.
    after: Seq,
}

impl Garbled {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has(&self, ops: u64) -> bool {
        self.0.iter().any(|it| it.ops == Some(ops))
    }

    pub fn note(&mut self, ops: Option<u64>, after: Seq) {
        let fits = self.0.len() < MOST_REPORTS || self.0.iter().any(|it| it.ops == ops);
        let ops = ops.filter(|_| fits);
        // Whether or not it is a retry, it overwrites all that the earlier one wrote.
        self.0.retain(|it| it.ops != ops);
        self.0.push(Report { ops, after });
    }

    /// Takes in a placed change, and says whether it stands for the first of the reports.
    pub fn mend_first(&mut self, ops: impl FnOnce() -> u64, seq: Seq) -> bool {
        let is_it = self.0.first().is_some_and(|it| it.after < seq && it.ops == Some(ops()));
        is_it.then(|| self.0.remove(0)).is_some()
    }

    /// Takes in a resync, and says whether it has mended any of them. If it is one of them, those that
    /// came after it stay.
    pub fn mend_before(&mut self, ops: impl FnOnce() -> u64, resync: Seq) -> bool {
        let ops = (!self.is_empty()).then(ops);
        let end = self.0.iter().position(|it| it.ops == ops).map_or(self.0.len(), |it| it + 1);
        self.0.extract_if(..end, |it| it.after < resync).count() > 0
    }

    /// Says whether there were any.
    pub fn mend_all(&mut self) -> bool {
        !std::mem::take(&mut self.0).is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the reports, numbered from 1, mend the refused ones. `?` has unreadable operations.
    fn is_mended(refused: &str, after: u64, reports: &str) -> bool {
        let mut garbled = Garbled::default();
        for ops in refused.chars() {
            garbled.note((ops != '?').then_some(ops.into()), Seq(after));
        }
        reports
            .chars()
            .zip(1..)
            .for_each(|(ops, seq)| _ = garbled.mend_first(|| ops.into(), Seq(seq)));
        garbled.is_empty()
    }

    #[test]
    fn each_needs_its_own_operations_in_their_order() {
        for (refused, reports) in [("ab", "ab"), ("ab", "xayb"), ("abab", "ab"), ("aba", "aba")] {
            assert!(is_mended(refused, 0, reports), "{refused} by {reports}");
        }
        for (refused, reports) in [("a", "x"), ("ab", "ba"), ("aba", "ab"), ("?a", "?a")] {
            assert!(!is_mended(refused, 0, reports), "{refused} by {reports}");
        }
    }

    #[test]
    fn a_report_that_had_come_before_does_not_count() {
        assert!(!is_mended("a", 2, "ab"));
        assert!(is_mended("a", 2, "aba"));
    }

    #[test]
    fn a_resync_that_is_one_of_them_leaves_those_after_it() {
        let many = String::from_iter(('r'..).take(2 * MOST_REPORTS)).repeat(2);
        for (refused, is_mended) in [
            ("ab?", true),
            ("a?r", true),
            ("rar", true),
            ("ra", false),
            ("r?", false),
            (&many, false),
        ] {
            let mut garbled = Garbled::default();
            refused.chars().for_each(|it| garbled.note((it != '?').then_some(it.into()), Seq(0)));
            assert!(garbled.0.len() <= MOST_REPORTS + 1);
            assert!(garbled.mend_before(|| 'r'.into(), Seq(1)));
            assert_eq!(garbled.is_empty(), is_mended, "{refused}");
            garbled.mend_before(|| 'r'.into(), Seq(2));
            assert!(garbled.is_empty(), "{refused}");
        }
    }

    #[test]
    fn too_many_need_a_resync() {
        let many = String::from_iter(('A'..).take(MOST_REPORTS + 1));
        assert!(!is_mended(&many, 0, &many));
    }
}

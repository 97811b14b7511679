//! A late finding is promised to be real only up to the clock error.
//!
//! Reports can be the same for a true order in which a fault stood and one in which it never
//! existed. The first must be reported, so the second is too. Nothing else is excused.

use std::collections::BTreeSet;

use hopcheck_model::{Change, Notice, Step, Violation};
use hopcheck_oracle::{Finding, Oracle};

use crate::claim::Claim;
use crate::touches;

/// Whether the clocks, `seq` and `after` allow an order in which the notice's change comes last in
/// the notice's cut, makes the witness's finding new, and that stands for four times the clock error.
///
/// `oracle` holds the base. Every change has a time, and each switch's are in order.
pub fn may_have_stood<'a>(
    mut oracle: Oracle,
    changes: impl IntoIterator<Item = &'a Change>,
    (notice, witness): (&Notice, &Violation),
    clock_error_us: u64,
) -> bool {
    let network = oracle.network().clone();
    let claim = Claim::of(witness, &network);
    let mut changes: Vec<&Change> = changes.into_iter().collect();
    if changes.iter().flat_map(|it| &it.ops).all(|op| op.rewrite().is_none()) {
        changes.retain(|&it| touches(&Step::from(it.clone()).footprint(), &claim.header));
    }
    let name = |change: &Change| network.switch_name(change.switch);
    let (mut held, lacked): (Vec<&Change>, Vec<_>) = changes
        .into_iter()
        .partition(|it| notice.seqs.get(name(it)).is_some_and(|&seq| it.seq <= seq));
    let is_own = |it: &mut &Change| (name(it), it.seq) == (&notice.switch, notice.seq);
    let Some(own) = held.extract_if(.., is_own).next() else { return false };
    let near_us = 2 * clock_error_us as i64;
    let is_allowed = held.iter().all(|it| may_precede(it, own, near_us))
        && lacked.iter().all(|later| {
            held.iter().chain([&own]).all(|earlier| may_precede(earlier, later, near_us))
        });
    held.iter().for_each(|it| oracle.load(it.switch, &it.ops));
    let step = Step::from(own.clone());
    if !is_allowed || oracle.confirm(&step, std::slice::from_ref(witness)).is_err() {
        return false;
    }
    let mut findings = oracle.new_findings_of(&step, &claim.header);
    findings.retain(|finding| claim.shows(finding));
    oracle.apply(&step);
    let until_us = held.iter().fold(clock_us(own), |latest, it| latest.max(clock_us(it))) + near_us;
    findings.iter().any(|finding| {
        let mut search =
            Search { claim: &claim, finding, near_us, until_us, seen: BTreeSet::new() };
        search.lasts(&oracle, &lacked)
    })
}

struct Search<'a> {
    claim: &'a Claim,
    finding: &'a Finding,
    near_us: i64,
    /// A change whose clock says more than this can have come after the finding had stood long enough.
    until_us: i64,
    seen: BTreeSet<Vec<*const Change>>,
}

impl Search<'_> {
    fn lasts(&mut self, oracle: &Oracle, lacked: &[&Change]) -> bool {
        if !self.seen.insert(lacked.iter().map(|&it| it as _).collect())
            || !oracle.all_findings_of(&self.claim.header).contains(self.finding)
        {
            return false;
        }
        lacked.iter().all(|it| clock_us(it) > self.until_us)
            || (0..lacked.len()).any(|index| {
                let (mut rest, mut after) = (lacked.to_vec(), oracle.clone());
                let next = rest.remove(index);
                rest.iter().all(|later| may_precede(next, later, self.near_us)) && {
                    after.load(next.switch, &next.ops);
                    self.lasts(&after, &rest)
                }
            })
    }
}

fn may_precede(earlier: &Change, later: &Change, near_us: i64) -> bool {
    let mut awaited = earlier.after.iter().copied().chain([(earlier.switch, earlier.seq)]);
    clock_us(earlier) <= clock_us(later) + near_us
        && awaited.all(|(switch, seq)| switch != later.switch || seq < later.seq)
}

fn clock_us(change: &Change) -> i64 {
    change.time_us.expect("every change has a time")
}

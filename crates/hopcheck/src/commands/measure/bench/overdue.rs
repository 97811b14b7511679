//! A late finding is due within a second of the last report that it needs.

use foldhash::{HashMap, HashSet};
use hopcheck_model::{Notice, Seq, Step, SwitchId};
use hopcheck_oracle::Oracle;
use hopcheck_workload::Event;
use std::ops::Range;

pub const DUE_US: u64 = 1_000_000;
const MOST_PATHS: usize = 100_000;

/// For each change, when it and all that `seq` and `after` hold it behind had been reported.
pub fn released_us(events: &[Event]) -> Vec<u64> {
    let id = |it: &Event| (it.change.switch, it.change.seq);
    let mut released: HashMap<_, _> =
        events.iter().map(|it| (id(it), it.change.at_us.unwrap_or(0))).collect();
    let mut order = Vec::from_iter(events);
    order.sort_by_key(|it| it.installed_us);
    // Only changes that were installed in one microsecond need another pass.
    let mut has_moved = true;
    while std::mem::take(&mut has_moved) {
        for &event in &order {
            let own = id(event);
            let previous = (own.0, Seq(own.1.0 - 1));
            let awaited = event.change.after.iter().chain([&previous]);
            let last_us = awaited.filter_map(|it| released.get(it).copied()).max().unwrap_or(0);
            if last_us > released[&own] {
                released.insert(own, last_us);
                has_moved = true;
            }
        }
    }
    events.iter().map(|it| released[&id(it)]).collect()
}

/// An outage lasts until all that was reported by its end has been dealt with. `work` has, for each
/// verdict and late finding, when its change was reported and when it came.
pub fn with_backlog(outage_s: Range<f64>, work: impl Iterator<Item = (u64, u64)>) -> Range<u64> {
    let [start_us, end_us] = [outage_s.start, outage_s.end].map(|it| (it * 1e6) as u64);
    start_us..work.filter(|it| it.0 <= end_us).map(|it| it.1).fold(end_us, u64::max)
}

/// Whether the second that ends at `due_us` has a part in the outage.
pub fn is_excused(due_us: u64, outage_us: &Range<u64>) -> bool {
    outage_us.start <= due_us && due_us - DUE_US < outage_us.end
}

/// When the last report came that a finding about `own` may have had to wait for: of the changes up to
/// `until_us`, those at the switches that its packets can come to, and those that route its header.
/// `oracle` holds the state before the wave.
pub fn last_needed_us(
    mut oracle: Oracle,
    (events, released_us): (&[Event], &[u64]),
    (own, notice): (&Event, &Notice),
    until_us: u64,
) -> u64 {
    let network = oracle.network().clone();
    let is_before = |it: &&Event| {
        let seq = notice.seqs.get(network.switch_name(it.change.switch));
        seq.is_some_and(|&seq| it.change.seq <= seq) && !std::ptr::eq(*it, own)
    };
    let mut before: Vec<_> = events.iter().filter(is_before).map(|it| it.change.clone()).collect();
    before.sort_by_key(|change| change.seq);
    oracle.load_all(before);
    let mut after = oracle.clone();
    after.apply(&Step::from(own.change.clone()));

    let mut switches: HashSet<SwitchId> = [own.change.switch].into_iter().collect();
    let mut headers = Vec::new();
    for witness in &notice.violations {
        let Some((header, first)) = witness.header.resolve(&network).zip(witness.hops().next())
        else {
            continue;
        };
        for (cut, start) in [&oracle, &after].into_iter().zip([network.switch_id(&first.switch); 2])
        {
            let trace =
                start.map(|it| cut.trace(&header, (it, first.arrival.clone()), MOST_PATHS).0);
            let hops = trace.iter().flat_map(|it| &it.paths).flat_map(|path| &path.hops);
            switches.extend(hops.filter_map(|hop| network.switch_id(&hop.switch)));
        }
        headers.push(header);
    }
    let is_needed = |event: &Event| {
        let mut routes = event.change.ops.iter().filter_map(|op| op.route());
        switches.contains(&event.change.switch)
            || routes.any(|(vrf, dst)| {
                headers.iter().any(|it| it.vrf == vrf && dst.holds(it.family, it.dst))
            })
    };
    let needed = events
        .iter()
        .zip(released_us)
        .filter(|(it, _)| it.installed_us <= until_us && is_needed(it));
    needed.map(|it| *it.1).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use hopcheck_model::Change;

    #[test]
    fn a_finding_is_due_again_once_an_outage_and_its_backlog_are_over() {
        let work = [(1, 2), (5, 8), (9, 15)].map(|(from, to)| (from * DUE_US, to * DUE_US));
        let excused = |outage_s| {
            let outage_us = with_backlog(outage_s, work.into_iter());
            Vec::from_iter((1..12).filter(|due_s| is_excused(due_s * DUE_US, &outage_us)))
        };
        assert_eq!(excused(4.0..6.0), [4, 5, 6, 7, 8]);
        assert_eq!(excused(10.0..f64::INFINITY), [10, 11]);
    }

    #[test]
    fn a_stalled_report_holds_all_that_come_after_it() {
        let event = |switch, seq, at_us, after: &[u32]| {
            let after = after.iter().map(|&it| (SwitchId(it), Seq(1))).collect();
            let change = Change::new(SwitchId(switch), Seq(seq), Vec::new());
            Event { change: Change { at_us: Some(at_us), after, ..change }, ..Event::default() }
        };
        let events = [
            event(2, 1, 10, &[1]),
            event(1, 1, 20, &[0]),
            event(2, 2, 30, &[]),
            event(3, 1, 40, &[]),
            event(0, 1, 900, &[]),
        ];
        assert_eq!(released_us(&events), [900, 900, 900, 40, 900]);
    }
}

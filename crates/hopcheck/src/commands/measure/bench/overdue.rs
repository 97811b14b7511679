//! A late finding is due within a second of the last report that it needs.

use foldhash::HashSet;
use hopcheck_model::{Notice, Step, SwitchId};
use hopcheck_oracle::Oracle;
use hopcheck_workload::Event;

pub const DUE_US: u64 = 1_000_000;
const MOST_PATHS: usize = 100_000;

/// When the last report came that a finding about `own` may have had to wait for: of the changes up to
/// `until_us`, those at the switches that its packets can come to, and those that route its header.
/// `oracle` holds the state before the wave.
pub fn last_needed_us(
    mut oracle: Oracle,
    events: &[Event],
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
    let is_needed = |event: &&Event| {
        let mut routes = event.change.ops.iter().filter_map(|op| op.route());
        switches.contains(&event.change.switch)
            || routes.any(|(vrf, dst)| {
                headers.iter().any(|it| it.vrf == vrf && dst.holds(it.family, it.dst))
            })
    };
    let needed = events.iter().filter(|it| it.installed_us <= until_us).filter(is_needed);
    needed.filter_map(|it| it.change.at_us).max().unwrap_or(0)
}

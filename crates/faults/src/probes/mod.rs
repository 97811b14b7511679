//! What a tracker does in large tables, or when it can't keep up: it follows a few headers of each fault.

mod headers;
mod replay;

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{Header, Name, Network, Position, Violation};

use crate::moments::before;
use crate::network_of;
use crate::register::{Register, id_of};
use headers::{PROBES_PER_FAULT, headers_like, headers_of};
pub(crate) use headers::{causes_behind, listed_headers, listed_prefixes, meets, prefix_of};
use replay::{Replay, Seen};

/// A round may be far behind a storm, whose witnesses take gigabytes.
const STEPS_READ_AT_ONCE: u64 = 1024;

/// New probes, times the network's switches, that one replay takes on: a few seconds.
const MOST_WORK: usize = 3_000_000;

/// On a small network, a probe's cost is in the steps and filters that it is compared with.
fn most_probes(network: &Network) -> usize {
    MOST_WORK / network.switch_slots().max(500)
}

/// What the register's probes were last seen to have.
#[derive(Clone, Default)]
pub(crate) struct Probes {
    seen: Seen,
}

impl Probes {
    /// Opens and clears the register's faults by the steps after its position, through `to`.
    pub fn follow(
        &mut self,
        ledger: &Ledger,
        register: &mut Register,
        to: Position,
        most_looks: usize,
        now_ms: u64,
    ) -> Result<(), Error> {
        let (from, network) = (register.through, network_of(ledger)?);
        let (mut joining, most) = (BTreeMap::<Position, Vec<Header>>::new(), most_probes(&network));
        let mut after = from;
        while after < to && joining.len() < most {
            let last = to.min(Position(after.0 + STEPS_READ_AT_ONCE));
            let verdicts = ledger.exceptions(after.next()..=last)?.into_iter();
            let headers = verdicts.map(|(position, it)| (position, headers_of(&it, &network)));
            joining.extend(headers.filter(|it| !it.1.is_empty()).take(most - joining.len()));
            after = last;
        }
        for &header in register.open.values().flat_map(|record| &record.probes) {
            self.seen.entry(header).or_default();
        }
        if self.seen.is_empty() && joining.is_empty() {
            return Ok(());
        }
        let later = joining.values().flatten().copied();
        let mut replay = Replay::new(ledger, from, (register, &mut self.seen), later)?;
        replay.most_looks = most_looks;
        replay.run(ledger, (from, to), &joining, now_ms)?;
        for id in &std::mem::take(&mut replay.touched) {
            replay.refresh(id);
            replay.measure(id);
        }
        self.drop_spare(register);
        Ok(())
    }

    /// Gives the open faults probes from their audited witnesses, and works out their blast radius.
    pub fn choose(
        &mut self,
        ledger: &Ledger,
        register: &mut Register,
        now_ms: u64,
    ) -> Result<(), Error> {
        let network = network_of(ledger)?;
        let mut candidates: Vec<(usize, Header)> = Vec::new();
        for record in register.open.values_mut() {
            let own = headers_like(&record.tracked.fault.witness, &network);
            candidates.extend(own.chain(std::mem::take(&mut record.probes)).enumerate());
        }
        // Every fault's own header comes before any fault's second.
        candidates.sort_by_key(|&(rank, _)| rank);
        let most = most_probes(&network);
        let mut seen: Seen =
            candidates.iter().take(most).map(|&(_, header)| (header, None)).collect();
        if !seen.is_empty() {
            let is_probed = |witness: &Violation| {
                witness.header.resolve(&network).is_some_and(|it| seen.contains_key(&it))
            };
            let faults = register.open.values().map(|record| &record.tracked.fault);
            let probed: Vec<Name> = faults.filter(|it| is_probed(&it.witness)).map(id_of).collect();
            let position = register.through;
            let mut replay =
                Replay::new(ledger, position, (register, &mut seen), std::iter::empty())?;
            replay.look_at_new(&before(position, now_ms));
            probed.iter().for_each(|id| replay.measure(id));
            self.seen.append(&mut seen);
        }
        self.drop_spare(register);
        Ok(())
    }

    fn drop_spare(&mut self, register: &mut Register) {
        let mut kept = BTreeSet::new();
        for record in register.open.values_mut() {
            record.probes = record.probes.iter().copied().take(PROBES_PER_FAULT).collect();
            kept.extend(record.probes.iter().copied());
        }
        self.seen.retain(|header, _| kept.contains(header));
    }
}

/// Looks among the steps after `from` for those that opened the faults that an audit has just listed.
/// The witnesses of those that are `unseen` were no probes.
pub(crate) fn date_faults(
    ledger: &Ledger,
    register: &mut Register,
    from: Position,
    unseen: &BTreeSet<Name>,
    most_looks: usize,
    now_ms: u64,
) -> Result<(), Error> {
    let network = network_of(ledger)?;
    let undated = register.open.values().map(|record| &record.tracked);
    // A header that wasn't followed may have had the fault before the ones that were.
    let undated = undated.filter(|it| it.opened.or_before || unseen.contains(&it.id));
    let undated = undated.filter(|it| it.opened.position > from);
    let undated: BTreeMap<Name, Header> = undated
        .filter_map(|it| Some((it.id.clone(), it.fault.witness.header.resolve(&network)?)))
        .take(most_probes(&network))
        .collect();
    if undated.is_empty() {
        return Ok(());
    }
    let (mut past, mut seen) =
        (Register::default(), undated.values().map(|&it| (it, None)).collect());
    let mut replay = Replay::new(ledger, from, (&mut past, &mut seen), std::iter::empty())?;
    replay.awaited = undated.values().copied().collect();
    replay.most_looks = most_looks;
    replay.run(ledger, (from, register.through), &BTreeMap::new(), now_ms)?;
    let dated = undated.keys().filter_map(|id| past.open.get(id));
    dated.for_each(|record| register.backdate(record));
    Ok(())
}

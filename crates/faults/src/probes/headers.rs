//! Which headers become probes.

use std::collections::BTreeSet;

use hopcheck_model::{Header, Judgement, Network, Prefix, Violation};

pub(crate) const PROBES_PER_FAULT: usize = 8;

/// The distinct headers of a verdict's witnesses. A suspected fault stands on its cut too.
pub(super) fn headers_of(judgement: &Judgement, network: &Network) -> Vec<Header> {
    let witnesses = judgement.violations.iter().chain(&judgement.suspected);
    let headers: BTreeSet<Header> = witnesses.filter_map(|it| it.header.resolve(network)).collect();
    headers.into_iter().take(PROBES_PER_FAULT).collect()
}

/// Each of a witness's addresses begins with a prefix that holds it.
pub(crate) fn listed_prefixes(witness: &Violation) -> impl Iterator<Item = Prefix> {
    witness.addresses.iter().filter_map(|it| it.split(' ').next()?.parse().ok())
}

/// The witness's header, and the same for the first address of some other destinations that it lists.
pub(crate) fn headers_like(
    witness: &Violation,
    network: &Network,
) -> impl Iterator<Item = Header> + use<> {
    let own = witness.header.resolve(network);
    let others = listed_prefixes(witness).filter_map(|prefix| {
        let own = own.filter(|own| !prefix.holds(own.family, own.dst))?;
        let src = if own.family == prefix.family() { own.src } else { 0 };
        Some(Header { family: prefix.family(), dst: prefix.bits(), src, ..own })
    });
    own.into_iter().chain(others).take(PROBES_PER_FAULT).collect::<Vec<_>>().into_iter()
}

//! Which headers become probes, and the faults that they show.

use std::collections::BTreeSet;

use hopcheck_engine::Engine;
use hopcheck_model::{
    Footprint, Header, Judgement, Key, KeyRange, Kind, Name, Network, Prefix, Violation,
};

use crate::register::id_of;

pub(crate) const PROBES_PER_FAULT: usize = 8;

/// The distinct headers of a verdict's witnesses. A suspected fault stands on its cut too.
pub(crate) fn headers_of(judgement: &Judgement, network: &Network) -> Vec<Header> {
    let witnesses = judgement.violations.iter().chain(&judgement.suspected);
    let headers = BTreeSet::from_iter(witnesses.filter_map(|it| it.header.resolve(network)));
    headers.into_iter().take(PROBES_PER_FAULT).collect()
}

/// Each of a witness's addresses begins with a prefix that holds it.
pub(crate) fn listed_prefixes(witness: &Violation) -> impl Iterator<Item = Prefix> {
    witness.addresses.iter().filter_map(|it| prefix_of(it))
}

pub(crate) fn prefix_of(listed: &str) -> Option<Prefix> {
    listed.split(' ').next()?.parse().ok()
}

/// The witness's header, and the same for the first address of some other destinations that it lists.
pub(crate) fn headers_like(
    witness: &Violation,
    network: &Network,
) -> impl Iterator<Item = Header> + use<> {
    let own = witness.header.resolve(network);
    let others = listed_headers(witness, network).filter(|&it| Some(it) != own);
    own.into_iter().chain(others).take(PROBES_PER_FAULT).collect::<Vec<_>>().into_iter()
}

/// For each destination that a witness lists, its own header or the same for the first address.
pub(crate) fn listed_headers<'a>(
    witness: &'a Violation,
    network: &Network,
) -> impl Iterator<Item = Header> + use<'a> {
    let own = witness.header.resolve(network);
    witness.addresses.iter().filter_map(move |listed| {
        let (own, prefix) = (own?, prefix_of(listed)?);
        let src = if own.family == prefix.family() { own.src } else { 0 };
        let other = Header { family: prefix.family(), dst: prefix.bits(), src, ..own };
        Some(if prefix.holds(own.family, own.dst) { own } else { other })
    })
}

/// Whether a step with this footprint may alter how the header fares.
pub(crate) fn meets(footprint: &Footprint, header: &Header) -> bool {
    let Footprint::Routes(routes) = footprint else { return true };
    routes.iter().any(|&(vrf, dst)| KeyRange::of(vrf, dst).holds(Key::of(header)))
}

/// The ids of the header's faults of these kinds.
pub(crate) fn causes_behind<'a>(
    engine: &mut Engine,
    header: &Header,
    kinds: &'a [Kind],
) -> impl Iterator<Item = Name> + use<'a> {
    let faults = engine.faults_of(header).into_iter().flatten();
    faults.filter(|it| kinds.contains(&it.witness.kind)).map(|it| id_of(&it))
}

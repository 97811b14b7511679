//! What is owed in a part of the log that a restore or a recovery has lost.
//!
//! The restored log may never have seen those destinations delivered. Then no verdict reports their
//! loss again, and no sweep would list it.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{Header, Kind, Moment, Name, NamedHeader, Network, Position, Prefix, VrfId};
use serde::{Deserialize, Serialize};

use super::Pages;
use super::sample::Sample;
use crate::sweep::Debts;

/// An alert carries so many bytes of prefixes.
const MOST_BYTES: usize = 16_384;

/// The owed destinations that an alert is about, by which a restored cluster goes on with it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Loss {
    /// The one that lost them.
    pub switch: Option<Name>,
    /// By VRF.
    pub prefixes: BTreeMap<Name, Vec<Prefix>>,
    /// There are more than these.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_cut_short: bool,
}

/// It is taken over at once, and again after the resyncs: until then the restored tables may still
/// claim its destinations, and a sweep would drop them.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Inherited {
    source: Source,
    pub is_adopted: bool,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum Source {
    Record(Debts),
    Alert { loss: Loss, starts_ms: u64 },
}

impl Loss {
    /// `None` if nothing of it is owed.
    pub(super) fn of(sample: &Sample, debts: &Debts, network: &Network) -> Option<Self> {
        let (mut loss, mut bytes) =
            (Self { switch: sample.opened.switch.clone(), ..Self::default() }, 0);
        let owed = sample.steps.iter().flat_map(|it| debts.owed_by(it.position));
        let (mut owed, witness) = (BTreeSet::from_iter(owed), &sample.fault.witness);
        // A verdict can fire an alert long before a sweep has made a debt of its loss.
        let is_unswept = sample.steps.iter().any(|it| it.position > debts.swept());
        if is_unswept && sample.is_lost_everywhere() && witness.kind == Kind::BlackHole {
            add_witnessed(&mut owed, &witness.header, &witness.addresses, network);
        }
        for (vrf, prefix) in owed {
            bytes += prefix.to_string().len() + r#""","#.len();
            loss.is_cut_short = bytes > MOST_BYTES;
            if loss.is_cut_short {
                break;
            }
            loss.prefixes.entry(network.vrf_name(vrf).clone()).or_default().push(prefix);
        }
        (bytes > 0).then_some(loss)
    }

    pub(super) fn add_to(&self, debts: &mut Debts, since: &Moment, network: &Network) {
        for (vrf, prefixes) in &self.prefixes {
            let Some(vrf) = network.past_vrf_id(vrf) else { continue };
            let is_owed = |dst: Prefix| {
                let ends = [dst.bits(), dst.last()].map(|it| Header::to(vrf, dst.family(), it));
                ends.iter().all(|it| debts.owed_since(it).is_some())
            };
            let new = Vec::from_iter(prefixes.iter().copied().filter(|&it| !is_owed(it)));
            new.into_iter().for_each(|dst| debts.owe(vrf, dst, since.clone()));
        }
    }
}

/// Adds the destinations that a witness with this header and these `addresses` is sure to stand for.
pub(super) fn add_witnessed(
    all: &mut BTreeSet<(VrfId, Prefix)>,
    header: &NamedHeader,
    addresses: &[String],
    network: &Network,
) {
    let Some(header) = header.resolve(network) else { return };
    // One that is listed less its longer routes may lack any address but the witness's.
    let whole = addresses.iter().filter_map(|it| it.parse::<Prefix>().ok());
    all.extend(whole.map(|dst| (header.vrf, dst)));
    let host = Prefix::host(header.family, header.dst);
    if !all.iter().any(|&(vrf, dst)| vrf == header.vrf && dst.covers(host)) {
        all.insert((header.vrf, host));
    }
}

impl Inherited {
    /// An alert adds only what no record has.
    pub fn add_all<'a>(
        all: impl Iterator<Item = &'a Self>,
        debts: &mut Debts,
        network: &Network,
        is_resynced: bool,
    ) {
        let mut sources = Vec::from_iter(all.map(|it| &it.source));
        sources.sort_by_key(|it| matches!(it, Source::Alert { .. }));
        for source in sources {
            match source {
                Source::Record(lost) => debts.adopt(lost.clone(), network, is_resynced),
                Source::Alert { loss, starts_ms } => {
                    let since = crate::moments::before(Position(0), *starts_ms);
                    loss.add_to(debts, &Moment { switch: loss.switch.clone(), ..since }, network);
                }
            }
        }
    }
}

impl Pages {
    /// Takes over the debts of a log node's copy from before a restore.
    pub fn handle_lost(&mut self, lost: Pages) {
        lost.inherited.into_iter().for_each(|it| self.inherit(it.source));
        self.inherit(Source::Record(lost.debts));
    }

    /// Likewise, for an alert that fired then.
    pub fn handle_lost_alert(&mut self, loss: Loss, starts_ms: u64) {
        self.inherit(Source::Alert { loss, starts_ms });
    }

    /// Each log node hands over its own copy.
    fn inherit(&mut self, source: Source) {
        if self.inherited.iter().all(|it| it.source != source) {
            self.inherited.push(Inherited { source, is_adopted: false });
        }
    }
}

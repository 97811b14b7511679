//! Finds signatures in a long row without a scan. A step that writes such a row asks about each of its filters.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::Signature;

/// Sorting takes about as long as so many scans.
const SCANS_BEFORE_SORTING: usize = 256;

/// It is for one state of one row.
#[derive(Debug, Default)]
pub(crate) struct Sorted {
    scans: AtomicUsize,
    /// For each set of known bits, the signatures' bits and places, in order.
    groups: OnceLock<Vec<Group>>,
}

type Group = (u64, Vec<(u64, u32)>);

impl Sorted {
    /// The places of those that may overlap the probe, in order. `None` if a scan is as good.
    pub fn near(&self, all: &[Signature], probe: Signature) -> Option<Vec<u32>> {
        if self.groups.get().is_none() && self.scans.fetch_add(1, Relaxed) < SCANS_BEFORE_SORTING {
            return None;
        }
        let (groups, mut places) = (self.groups.get_or_init(|| group(all)), Vec::new());
        let mut room = (all.len() / 16).checked_sub(groups.len())?;
        for (known, group) in groups {
            let mut own = &group[..];
            if known & !probe.known == 0 {
                own = &own[own.partition_point(|it| it.0 < probe.bits & known)..];
                own = &own[..own.partition_point(|it| it.0 == probe.bits & known)];
            }
            room = room.checked_sub(own.len())?;
            places.extend(
                own.iter().map(|it| it.1).filter(|&it| all[it as usize].may_overlap(probe)),
            );
        }
        places.sort_unstable();
        Some(places)
    }
}

fn group(all: &[Signature]) -> Vec<Group> {
    let mut all =
        Vec::from_iter(all.iter().zip(0..).map(|(it, place)| (it.known, (it.bits, place))));
    all.sort_unstable();
    let groups = all.chunk_by(|a, b| a.0 == b.0);
    groups.map(|own| (own[0].0, own.iter().map(|it| it.1).collect())).collect()
}

#[test]
fn it_finds_what_a_scan_does_and_soon_spares_most_scans() {
    let signature = |number: u64| {
        let known =
            [0xff, 0xff00, 0xf_ffff, 0].get(number as usize % 500).copied().unwrap_or(0xffff);
        Signature { bits: number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40 & known, known }
    };
    let (all, sorted, mut scans) = (Vec::from_iter((0..3000).map(signature)), Sorted::default(), 0);
    for probe in (0..4000).map(signature) {
        let scanned = (0..3000).filter(|&it| all[it as usize].may_overlap(probe));
        match sorted.near(&all, probe) {
            Some(places) => assert_eq!(places, Vec::from_iter(scanned)),
            None => scans += 1,
        }
    }
    assert!(scans < 300, "{scans}");
}

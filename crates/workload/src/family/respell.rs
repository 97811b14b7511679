//! Writes an access list otherwise, so that it does the same to every packet.

use crate::fabric::Rng;
use hopcheck_model::{Interval, Masked, Match, Prefix};
use rand::Rng as _;

/// The first entry that matches acts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SpelledEntry {
    pub matching: Match,
    pub permits: bool,
}

/// Merges, splits, shadows and reorders some of the entries.
pub fn respell(list: &[SpelledEntry], rng: &mut Rng) -> Vec<SpelledEntry> {
    let mut merged: Vec<SpelledEntry> = Vec::with_capacity(list.len());
    for entry in list {
        match merged.last_mut().and_then(|last| Some((merge(last, entry)?, last))) {
            Some((both, last)) if rng.random() => *last = both,
            _ => merged.push(*entry),
        }
    }
    let mut written = Vec::with_capacity(list.len() * 5 / 4);
    for (place, entry) in merged.iter().enumerate() {
        match split(entry, rng).filter(|_| rng.random_bool(0.15)) {
            Some(halves) => written.extend(halves),
            None => written.push(*entry),
        }
        // A part of an earlier entry, which no packet gets as far as.
        if rng.random_bool(0.07)
            && let Some([part, _]) = split(&merged[rng.random_range(0..=place)], rng)
        {
            written.push(SpelledEntry { permits: rng.random(), ..part });
        }
    }
    for _ in 0..written.len() / 2 {
        let mut at = rng.random_range(1..written.len());
        for _ in 0..rng.random_range(1..=8) {
            if at == 0 || !commute(&written[at - 1], &written[at]) {
                break;
            }
            written.swap(at - 1, at);
            at -= 1;
        }
    }
    written
}

fn commute(a: &SpelledEntry, b: &SpelledEntry) -> bool {
    a.permits == b.permits || !a.matching.overlaps(&b.matching)
}

fn merge(first: &SpelledEntry, second: &SpelledEntry) -> Option<SpelledEntry> {
    let (low, high) = (first.matching.dport, second.matching.dport);
    let with = |dport| SpelledEntry { matching: Match { dport, ..first.matching }, ..*first };
    (with(high) == *second && low.last.checked_add(1) == Some(high.first))
        .then(|| with(Interval::new(low.first, high.last)))
}

/// Cuts a range of ports at a random point, or else a prefix in half.
pub fn split(entry: &SpelledEntry, rng: &mut Rng) -> Option<[SpelledEntry; 2]> {
    let whole = entry.matching;
    let Interval { first, last } = whole.dport;
    let by_port = (first < last && whole.dport != Interval::ANY_PORT).then(|| {
        let cut = rng.random_range(first..last);
        [Interval::new(first, cut), Interval::new(cut + 1, last)]
            .map(|dport| Match { dport, ..whole })
    });
    let by_dst = || Some(halves(whole.dst?)?.map(|dst| Match { dst: Some(dst), ..whole }));
    let by_src = || Some(halves(whole.src?)?.map(|src| Match { src: Some(src), ..whole }));
    Some(
        by_port
            .or_else(by_dst)
            .or_else(by_src)?
            .map(|matching| SpelledEntry { matching, ..*entry }),
    )
}

fn halves(masked: Masked) -> Option<[Masked; 2]> {
    let whole = masked.as_prefix().filter(|it| it.length() < it.family().width())?;
    let half = |bits| Prefix::new(whole.family(), bits, whole.length() + 1).into();
    Some([half(whole.bits()), half(whole.last())])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fabric::rng_for;
    use hopcheck_model::{Family, Header, VrfId};

    /// So few addresses and ports that entries overlap, and that every header can be tried.
    #[test]
    fn every_header_ends_as_before() {
        let (rng, mut changed) = (&mut rng_for(&[1]), 0);
        for _ in 0..200 {
            let mut list = Vec::new();
            for _ in 0..12 {
                let dst = Prefix::new(Family::V4, rng.random(), rng.random_range(0..3));
                let first = rng.random_range(0..8);
                let dport = Interval::new(first, rng.random_range(first..8));
                let matching = Match { dst: Some(dst.into()), dport, ..Match::ANY };
                let entry = SpelledEntry { matching, permits: rng.random() };
                list.extend(split(&entry, rng).map_or(vec![entry], Vec::from));
            }
            let written = respell(&list, rng);
            changed += usize::from(written != list);
            for (dst, dport) in (0..32).flat_map(|dst| (0..9).map(move |dport| (dst, dport))) {
                let header = Header { dport, ..Header::to(VrfId(0), Family::V4, dst << 123) };
                let end = |list: &[SpelledEntry]| {
                    list.iter().find(|it| it.matching.holds(&header)).map(|it| it.permits)
                };
                assert_eq!(end(&list), end(&written));
            }
        }
        assert_eq!(changed, 200);
    }
}

//! Reads the blind spots as releases up to 0.6.0 stored them.
//!
//! Those kept each kind of refusal apart, so the order among kinds is lost. Each is given the place in
//! which it is hardest to pay for.

use std::collections::BTreeMap;

use hopcheck_messages::Fingerprint;
use hopcheck_model::{Seq, SwitchId};
use serde::Deserialize;

use super::{Missing, Stored};
use crate::blobs::{self, Blobs};
use crate::owed::Owed;

/// Of release 0.6.0: an [`Apart`] and its garbled reports, for each switch.
const APART_BLOB: &str = "gate.unreported";
/// From while a garbled report was given a `seq`.
const NUMBERED_BLOB: &str = "gate.lacking";
/// Of release 0.5.0, with one gap for each switch.
const ONE_GAP_BLOB: &str = "gate.missing";
/// Where releases up to 0.4.0 kept the gaps and the clashes.
const OLD_BLOBS: [&str; 2] = ["gate.blind", "gate.clashes"];

#[derive(Default, Deserialize)]
struct Apart {
    since_us: u64,
    refused: Option<Seq>,
    held: Option<Seq>,
    clashes: Clashes,
    refused_after: Seq,
    _refused_in_turn: Seq,
    is_restored: bool,
}

#[derive(Default, Deserialize)]
struct Clashes {
    /// Each one's `seq`, by its digest. For one that may have come before too, the digest's
    /// complement has the earliest `seq`.
    reports: BTreeMap<u64, Seq>,
    has_more: bool,
}

#[derive(Deserialize)]
struct Garbled {
    _digest: Option<u64>,
    after: Seq,
}

#[derive(Clone, Copy, Deserialize)]
enum Gap {
    Refused,
    Held,
}

impl Apart {
    fn with_gap(mut self, gap: Option<(Seq, Gap)>) -> Self {
        match gap {
            Some((seq, Gap::Refused)) => self.refused = Some(seq),
            Some((seq, Gap::Held)) => self.held = Some(seq),
            None => {}
        }
        self
    }

    fn convert(self, garbled: &[Garbled], now_us: u64) -> Missing {
        let Self { since_us, refused, held, clashes, refused_after: after, is_restored, .. } = self;
        let mut missing = Missing { held, is_restored, ..Missing::new(since_us) };
        let owed = |seq| Owed { after, ..Owed::opaque(seq, now_us) };
        let own_digest = |digest: u64, seq: &Seq| match clashes.reports.get(&!digest) > Some(seq) {
            true => !digest,
            false => digest,
        };
        let mut reports =
            Vec::from_iter(clashes.reports.iter().map(|(&it, seq)| (*seq, own_digest(it, seq))));
        reports.sort_unstable();
        for (seq, digest) in reports {
            let fingerprint = Fingerprint { digest: Some(digest), ..Fingerprint::default() };
            missing.debts.add(Owed { fingerprint, ..owed(seq) });
        }
        if clashes.has_more {
            missing.debts.add(owed(after));
        }
        if let Some(seq) = refused {
            missing.debts.add(Owed { is_gap: true, ..owed(seq) });
        }
        if let Some(after) = garbled.iter().map(|it| it.after).max() {
            missing.debts.add(Owed { seq: None, after, ..owed(after) });
        }
        missing
    }
}

impl<M> Stored<M> {
    fn convert(self, convert: impl Fn(M) -> Missing) -> Stored {
        let Self { generation, missing, unadded, aftermath, through } = self;
        let missing = missing.into_iter().map(|(switch, it)| (switch, convert(it))).collect();
        let unadded = unadded.into_iter().map(|(name, it)| (name, convert(it))).collect();
        Stored { generation, missing, unadded, aftermath, through }
    }
}

pub fn read(blobs: &Blobs, now_us: u64) -> Stored {
    if let Some(stored) = blobs::read::<Stored<(Apart, Vec<Garbled>)>>(blobs, APART_BLOB) {
        return stored.convert(|(apart, garbled)| apart.convert(&garbled, now_us));
    }
    let stored = blobs::read(blobs, NUMBERED_BLOB).unwrap_or_else(|| {
        let (generation, missing) = one_gap(blobs).unwrap_or_else(|| (0, oldest(blobs, now_us)));
        Stored { generation, missing, unadded: BTreeMap::new(), aftermath: None, through: None }
    });
    stored.convert(|apart| apart.convert(&[], now_us))
}

fn one_gap(blobs: &Blobs) -> Option<(u64, BTreeMap<SwitchId, Apart>)> {
    let (generation, all): (_, BTreeMap<_, _>) = blobs::read(blobs, ONE_GAP_BLOB)?;
    let convert = |(switch, (since_us, gap, clashes, is_restored))| {
        (switch, Apart { since_us, clashes, is_restored, ..Apart::default() }.with_gap(gap))
    };
    Some((generation, all.into_iter().map(convert).collect()))
}

fn oldest(blobs: &Blobs, since_us: u64) -> BTreeMap<SwitchId, Apart> {
    let gaps: BTreeMap<SwitchId, _> = blobs::read(blobs, OLD_BLOBS[0]).unwrap_or_default();
    let clashes: BTreeMap<SwitchId, _> = blobs::read(blobs, OLD_BLOBS[1]).unwrap_or_default();
    let new = || Apart { since_us, ..Apart::default() };
    let mut all: BTreeMap<_, _> =
        gaps.into_iter().map(|(it, gap)| (it, new().with_gap(Some(gap)))).collect();
    for (switch, clashes) in clashes {
        all.entry(switch).or_insert_with(new).clashes = clashes;
    }
    all
}

#[cfg(test)]
mod tests {
    use hopcheck_messages::BlindCause::{self, Clash, Held, Refused};
    use hopcheck_model::{Change, Op, Position};

    use super::*;
    use crate::missing;

    #[test]
    fn what_0_6_0_stored_is_kept_and_can_be_paid_for() {
        let resync = |seq, time_us| Change {
            resync: true,
            time_us,
            ..Change::new(SwitchId(0), Seq(seq), vec![Op::Clear])
        };
        let report = |seq| Change::new(SwitchId(0), Seq(seq), Vec::new());
        let digest = postcard::to_stdvec(&report(0).ops_digest()).unwrap();
        // Each is blind since 7, and has had its seqs up to 3.
        let cases: [(&[&[u8]], _, _); 5] = [
            (&[&[7, 1, 5, 0, 0, 0, 3, 5, 0, 0]], (Refused, Some(5)), [resync(4, None), report(5)]),
            (&[&[7, 0, 1, 6, 0, 0, 3, 0, 0, 0]], (Held, Some(6)), [report(5), report(6)]),
            (
                &[&[7, 0, 0, 1], &digest, &[2, 0, 3, 0, 0, 0]],
                (Clash, Some(2)),
                [resync(3, None), report(4)],
            ),
            (&[&[7, 0, 0, 0, 1, 3, 0, 0, 0]], (Clash, None), [report(4), resync(5, None)]),
            (
                &[&[7, 0, 0, 0, 0, 3, 0, 0, 1, 1, 9, 3]],
                (Refused, None),
                [resync(4, None), resync(5, Some(11))],
            ),
        ];
        for (bytes, (cause, seq), [too_little, enough]) in cases {
            // Generation 5, for switch 0, through position 9.
            let stored = [&[1, 5, 1, 0], &bytes.concat()[..], &[0, 0, 1, 9]].concat();
            let stored = read(&[(APART_BLOB.into(), stored.into())].into(), 10);
            let (name, again) = blobs::write(missing::BLOB, &stored);
            let mut stored = missing::read(&[(name, again.unwrap())].into(), 20);
            assert_eq!((stored.generation, stored.through), (5, Some(Position(9))));
            let missing = stored.missing.get_mut(&SwitchId(0)).unwrap();
            assert_eq!((missing.since_us, missing.cause()), (7, (cause, seq.map(Seq))));
            missing.mend(&too_little, 20);
            assert!(!missing.is_nothing(), "{cause:?} {seq:?}");
            missing.mend(&enough, 20);
            assert!(missing.is_nothing(), "{cause:?} {seq:?}");
        }
    }

    #[test]
    fn what_was_stored_before_garbled_reports_were_kept_apart_is_kept() {
        // Generation 5, through position 9. Since 7, switch 0 needs seq 4, and so does the unadded `a`.
        let one = [7, 1, 4, 0, 0, 0, 3, 4, 0];
        let stored = [&[1, 5, 1, 0], &one[..], &[1, 1, b'a'], &one, &[0, 1, 9]].concat();
        let Stored { generation, missing: all, unadded, through, .. } =
            read(&[(NUMBERED_BLOB.into(), stored.into())].into(), 0);
        assert_eq!((generation, through), (5, Some(Position(9))));
        let causes = all.values().chain(unadded.values()).map(Missing::cause);
        assert_eq!(Vec::from_iter(causes), [(BlindCause::Refused, Some(Seq(4))); 2]);
    }

    #[test]
    fn a_stored_aftermath_has_a_time_before_its_slots() {
        // Generation 5, with nothing missing, until 9 for the slots from 4, and through position 7.
        let stored = vec![1, 5, 0, 0, 1, 9, 4, 1, 7];
        let stored = read(&[(APART_BLOB.into(), stored.into())].into(), 0);
        let (name, again) = blobs::write(missing::BLOB, &stored);
        for Stored { aftermath, through, .. } in
            [stored, missing::read(&[(name, again.unwrap())].into(), 0)]
        {
            assert_eq!((aftermath.map(|it| it.slots), through), (Some(4), Some(Position(7))));
        }
    }

    #[test]
    fn what_0_5_0_stored_is_kept() {
        // Generation 5. Since 7, switch 0 has seq 3 held, 1 has had seq 4 refused, 2 a clash at seq 6, and 3 was restored.
        let switches: [&[u8]; 4] = [
            &[0, 7, 1, 3, 1, 0, 0, 0],
            &[1, 7, 1, 4, 0, 0, 0, 0],
            &[2, 7, 0, 1, 9, 6, 0, 0],
            &[3, 7, 0, 0, 0, 1],
        ];
        let stored = [&[1, 5, 4], &switches.concat()[..]].concat();
        let Stored { generation, missing: all, .. } =
            read(&[(ONE_GAP_BLOB.into(), stored.into())].into(), 0);
        assert!(generation == 5 && all.values().all(|it| it.since_us == 7));
        assert_eq!(
            Vec::from_iter(all.values().map(Missing::cause)),
            [
                (BlindCause::Held, Some(Seq(3))),
                (BlindCause::Refused, Some(Seq(4))),
                (BlindCause::Clash, Some(Seq(6))),
                (BlindCause::Restored, None)
            ]
        );
    }
}

//! What the log lacks of one switch. Each cause is kept apart, and ends only by its own cure.

use std::collections::BTreeMap;

use hopcheck_messages::BlindCause;
use hopcheck_model::{Change, Name, Position, Seq, SwitchId};
use serde::{Deserialize, Serialize};

use crate::blobs::{self, Blobs};
use crate::garbled::Garbled;

/// A [`Stored`].
pub const BLOB: &str = "gate.unreported";
/// Where the same was kept while a garbled report was given a `seq`.
const NUMBERED_BLOB: &str = "gate.lacking";
/// Where release 0.5.0 kept the same, with one gap for each switch.
const ONE_GAP_BLOB: &str = "gate.missing";
/// Where releases up to 0.4.0 kept the gaps and the clashes.
const OLD_BLOBS: [&str; 2] = ["gate.blind", "gate.clashes"];
/// A switch with more reports than this missing needs a resync.
const MOST_CLASHES: usize = 64;
/// No switch has this many reports on their way, and a resync can skip them at no cost. A refused `seq`
/// that is further ahead is itself malformed, and mustn't force the switch's numbers towards their limit.
const MOST_OVERTAKEN: u64 = 1_000_000_000;

/// The last generation of the log that has been noted, what is missing of each switch, the same for
/// names that no switch has had, what is left of that generation's restore, and the last position that
/// all this takes account of.
pub type Stored<M = Missing> =
    (u64, BTreeMap<SwitchId, M>, BTreeMap<Name, M>, Option<Aftermath>, Option<Position>);

/// After a restore, any new switch may be one that the lost history had.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(from = "(u64, u32)", into = "(u64, u32)")]
pub struct Aftermath {
    /// The switches with lower ids have been made blind.
    pub slots: u32,
}

/// Its stored form begins with a time, at which some releases end it.
impl From<(u64, u32)> for Aftermath {
    fn from((_, slots): (u64, u32)) -> Self {
        Self { slots }
    }
}

impl From<Aftermath> for (u64, u32) {
    fn from(aftermath: Aftermath) -> Self {
        (u64::MAX, aftermath.slots)
    }
}

/// This and its parts are stored formats.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Missing {
    /// In Unix time.
    pub since_us: u64,
    /// Until this `seq` is placed, or a resync is.
    refused: Option<Seq>,
    /// Until this `seq` is placed or skipped.
    pub held: Option<Seq>,
    clashes: Clashes,
    /// A resync up to this `seq` came before the last refusal, and so doesn't mend it.
    refused_after: Seq,
    /// The highest refused `seq` that continues the switch's numbering.
    refused_in_turn: Seq,
    /// The log has been restored, and may have lost any of its changes.
    pub is_restored: bool,
    garbled: Garbled,
}

/// What a refused report is known by.
#[derive(Clone, Copy)]
pub enum Report {
    Seq(Seq),
    /// Its `seq` can't be read. This is its [`Change::report_digest`], if its operations can.
    Garbled(Option<u64>),
}

/// Reports that another change has taken the `seq` of. They leave no gap, so later changes of the
/// switch show nothing about them.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Clashes {
    /// Each one's `seq`, by the digest of its operations. If those may have been refused
    /// before too, the digest's complement has the earliest `seq` that they could have had.
    reports: BTreeMap<u64, Seq>,
    /// There are others, whose operations aren't known.
    has_more: bool,
}

impl Clashes {
    /// A resync that is one of them leaves those with higher `seq`s, and any that aren't known.
    fn mend_through(&mut self, resync: u64) {
        if let Some(own) = self.remove(resync) {
            let all = self.reports.clone();
            self.reports.retain(|ops, seq| *seq >= own || all.get(&!*ops) >= Some(&own));
        }
    }

    /// Ahead of its turn, a report whose operations came twice may be the earlier. Says whether it is mended.
    fn mend(&mut self, ops: u64) -> bool {
        let span = self.reports.get(&!ops).zip(self.reports.get(&ops));
        let is_early =
            span.is_some_and(|(&first, &last)| self.seqs().any(|it| first < it && it < last));
        !is_early && self.remove(ops).is_some()
    }

    /// The latest of each report.
    fn seqs(&self) -> impl Iterator<Item = Seq> {
        let latest =
            self.reports.iter().filter(|(ops, seq)| self.reports.get(&!**ops) <= Some(seq));
        latest.map(|it| *it.1)
    }

    /// A report that was refused in another way `may_be_twin`.
    fn insert(&mut self, ops: u64, seq: Seq, may_be_twin: bool) {
        if !self.reports.contains_key(&ops) && self.seqs().count() >= MOST_CLASHES {
            self.has_more = true;
            return;
        }
        let known = [ops, !ops].map(|it| self.reports.get(&it).copied());
        let all = known.into_iter().flatten().chain(may_be_twin.then_some(Seq(0)));
        let (first, last) = all.fold((seq, seq), |(first, last), it| (first.min(it), last.max(it)));
        self.reports.insert(ops, last);
        self.reports.extend((first < last).then_some((!ops, first)));
    }

    fn remove(&mut self, ops: u64) -> Option<Seq> {
        self.reports.remove(&!ops);
        self.reports.remove(&ops)
    }
}

/// What a switch needs because a report was refused or is held.
pub enum Lack {
    Seq(Seq),
    /// Those of a report whose `seq` another change has, or couldn't be read.
    Ops,
}

/// As earlier releases stored it.
#[derive(Clone, Copy, Deserialize)]
enum Gap {
    Refused,
    Held,
}

impl Missing {
    pub fn new(since_us: u64) -> Self {
        Self { since_us, ..Self::default() }
    }

    pub fn is_nothing(&self) -> bool {
        self.lack().is_none() && !self.is_restored
    }

    /// The last `seq` that was refused or is held.
    pub fn gap(&self) -> Option<Seq> {
        self.refused.max(self.held)
    }

    pub fn lack(&self) -> Option<Lack> {
        let lacks_ops = self.has_clashes() || !self.garbled.is_empty();
        self.gap().map(Lack::Seq).or(lacks_ops.then_some(Lack::Ops))
    }

    /// `received` is the switch's last `seq` that had come before it.
    pub fn note_refused(&mut self, report: Report, received: Seq) {
        let last = received.max(self.held.unwrap_or_default());
        // Without a usable `seq`, it may be later than every report that has come.
        let latest = last.max(self.refused_in_turn);
        self.refused_after = self.refused_after.max(last);
        let seq = match report {
            Report::Seq(seq) => seq,
            Report::Garbled(ops) => return self.garbled.note(ops, latest),
        };
        self.refused = self.refused.max(Some(if seq > received { seq } else { latest.next() }));
        if may_follow(seq, self.refused_after.max(self.refused_in_turn)) {
            self.refused_in_turn = seq;
        }
    }

    pub fn note_clash(&mut self, seq: Seq, digest: u64, received: Seq) {
        self.clashes.insert(digest, seq, self.refused.is_some() || !self.garbled.is_empty());
        self.refused_after = self.refused_after.max(received);
    }

    /// A change that is no report takes the switch's next `seq`. Says whether that is news.
    pub fn note_seq_taken(&mut self) -> bool {
        self.gap().is_some() && !std::mem::replace(&mut self.clashes.has_more, true)
    }

    /// Says whether that has filled a gap.
    pub fn fill_through(&mut self, placed: Seq) -> bool {
        let filled = [&mut self.refused, &mut self.held].map(|it| it.take_if(|seq| *seq <= placed));
        filled != [None, None]
    }

    /// Takes in a placed change, and says whether it has mended anything.
    pub fn mend(&mut self, change: &Change) -> bool {
        let is_resent = self.is_resent_resync(change);
        let is_in_its_place = is_resent && self.refused.is_some_and(|it| it <= change.seq);
        if is_in_its_place {
            self.refused = Some(change.seq.next());
        }
        let mut is_news = self.fill_through(change.seq) || is_in_its_place;
        is_news |= change.may_skip() && std::mem::take(&mut self.is_restored);
        is_news |= change.may_skip()
            && (!is_resent || self.garbled.has(change.ops_digest()))
            && self.garbled.mend_before(|| change.ops_digest(), change.seq)
            || self.garbled.mend_first(|| change.ops_digest(), change.seq)
            || self.garbled.mend_first(|| change.report_digest(), change.seq);
        if change.may_skip() && self.refused_after < change.seq {
            is_news |= self.has_clashes();
            if is_resent {
                self.clashes.mend_through(change.ops_digest());
            } else {
                // An agent's is newer than any refused `seq` that those came after.
                is_news |= change.is_an_agents_resync() && self.garbled.mend_all();
                let is_overtaken = self.has_overtaken(change);
                is_news |= self.refused.take_if(|_| !is_overtaken).is_some();
                self.clashes = Clashes::default();
            }
        } else if self.has_clashes() {
            is_news |= self.clashes.mend(change.ops_digest());
        }
        if self.refused.is_none() {
            self.refused_in_turn = Seq(0);
        }
        is_news
    }

    /// A resync that was itself refused may be older than the reports that were refused in other ways.
    fn is_resent_resync(&self, change: &Change) -> bool {
        let is_known = |ops| self.clashes.reports.contains_key(&ops) || self.garbled.has(ops);
        change.may_skip()
            && !change.is_an_agents_resync()
            && (self.has_clashes() || !self.garbled.is_empty())
            && is_known(change.ops_digest())
    }

    /// The cause that takes most to mend.
    pub fn cause(&self) -> (BlindCause, Option<Seq>) {
        match self.refused {
            _ if self.is_restored => (BlindCause::Restored, None),
            _ if self.clashes.has_more => (BlindCause::Clash, None),
            _ if !self.garbled.is_empty() => (BlindCause::Refused, None),
            Some(seq) => (BlindCause::Refused, Some(seq)),
            None if self.has_clashes() => (BlindCause::Clash, self.clashes.seqs().min()),
            None => (BlindCause::Held, self.held),
        }
    }

    /// Whether a refused report is later than this resync, although it came first. An agent sends in
    /// order, so a higher `seq` than its resync's is from an earlier run.
    fn has_overtaken(&self, resync: &Change) -> bool {
        let is_later = resync.seq < self.refused_in_turn
            || self.refused.is_some_and(|it| may_follow(it, resync.seq));
        is_later && !resync.is_an_agents_resync()
    }

    fn has_clashes(&self) -> bool {
        self.clashes.has_more || !self.clashes.reports.is_empty()
    }

    fn with_gap(mut self, gap: Option<(Seq, Gap)>) -> Self {
        match gap {
            Some((seq, Gap::Refused)) => self.refused = Some(seq),
            Some((seq, Gap::Held)) => self.held = Some(seq),
            None => {}
        }
        self
    }
}

fn may_follow(seq: Seq, earlier: Seq) -> bool {
    earlier < seq && seq.0 - earlier.0 <= MOST_OVERTAKEN
}

/// A [`Missing`] in [`NUMBERED_BLOB`].
type Numbered = (u64, Option<Seq>, Option<Seq>, Clashes, Seq, Seq, bool);

fn converted<K: Ord>(all: BTreeMap<K, Numbered>) -> BTreeMap<K, Missing> {
    let convert =
        |(since_us, refused, held, clashes, refused_after, refused_in_turn, is_restored)| {
            let garbled = Garbled::default();
            Missing {
                since_us,
                refused,
                held,
                clashes,
                refused_after,
                refused_in_turn,
                is_restored,
                garbled,
            }
        };
    all.into_iter().map(|(key, it)| (key, convert(it))).collect()
}

/// As any release stored it.
pub fn read(blobs: &Blobs, now_us: u64) -> Stored {
    type OneGap = (u64, Option<(Seq, Gap)>, Clashes, bool);
    if let Some(stored) = blobs::read(blobs, BLOB) {
        return stored;
    }
    if let Some(stored) = blobs::read::<Stored<Numbered>>(blobs, NUMBERED_BLOB) {
        let (generation, all, unadded, aftermath, through) = stored;
        return (generation, converted(all), converted(unadded), aftermath, through);
    }
    if let Some((generation, all)) = blobs::read::<(_, BTreeMap<_, OneGap>)>(blobs, ONE_GAP_BLOB) {
        let convert = |(switch, (since_us, gap, clashes, is_restored)): (_, OneGap)| {
            (switch, Missing { clashes, is_restored, ..Missing::new(since_us) }.with_gap(gap))
        };
        return (generation, all.into_iter().map(convert).collect(), BTreeMap::new(), None, None);
    }
    let gaps: BTreeMap<SwitchId, _> = blobs::read(blobs, OLD_BLOBS[0]).unwrap_or_default();
    let clashes: BTreeMap<SwitchId, _> = blobs::read(blobs, OLD_BLOBS[1]).unwrap_or_default();
    let mut all: BTreeMap<_, _> =
        gaps.into_iter().map(|(it, gap)| (it, Missing::new(now_us).with_gap(Some(gap)))).collect();
    for (switch, clashes) in clashes {
        all.entry(switch).or_insert_with(|| Missing::new(now_us)).clashes = clashes;
    }
    (0, all, BTreeMap::new(), None, None)
}

#[cfg(test)]
mod tests {
    use hopcheck_model::json;

    use super::*;

    fn change(seq: u64) -> Change {
        let network =
            json::parse_network(br#"{"switches": [{"name": "a"}], "links": []}"#).unwrap();
        let line = format!(r#"{{"switch": "a", "seq": {seq}, "ops": []}}"#);
        json::parse_line_of_changes(&network, line.as_bytes(), true).unwrap()
    }

    #[test]
    fn a_report_that_was_held_does_not_mend_a_later_one_with_no_seq() {
        // The refused `seq` is unreadable, used up, or the one that the held report waits for.
        for (seq, needed) in [(0, 4), (1, 4), (2, 3)] {
            let mut missing = Missing { held: Some(Seq(3)), ..Missing::default() };
            missing.note_refused(Report::Seq(Seq(seq)), Seq(1));
            missing.fill_through(Seq(needed - 1));
            assert!(!missing.is_nothing(), "{seq}");
            missing.fill_through(Seq(needed));
            assert!(missing.is_nothing(), "{seq}");
        }
    }

    #[test]
    fn nor_does_one_that_was_refused() {
        let mut missing = Missing::default();
        missing.note_refused(Report::Seq(Seq(1)), Seq(0));
        missing.note_refused(Report::Garbled(Some(change(1).ops_digest())), Seq(0));
        missing.mend(&change(1));
        assert_eq!(missing.cause(), (BlindCause::Refused, None));
        missing.mend(&change(2));
        assert!(missing.is_nothing());
    }

    #[test]
    fn what_was_stored_before_garbled_reports_were_kept_apart_is_kept() {
        // Generation 5, through position 9. Since 7, switch 0 needs seq 4, and so does the unadded `a`.
        let one = [7, 1, 4, 0, 0, 0, 3, 4, 0];
        let stored = [&[1, 5, 1, 0], &one[..], &[1, 1, b'a'], &one, &[0, 1, 9]].concat();
        let (generation, all, unadded, _, through) =
            read(&[(NUMBERED_BLOB.into(), stored.into())].into(), 0);
        assert_eq!((generation, through), (5, Some(Position(9))));
        let causes = all.values().chain(unadded.values()).map(Missing::cause);
        assert_eq!(Vec::from_iter(causes), [(BlindCause::Refused, Some(Seq(4))); 2]);
    }

    #[test]
    fn a_stored_aftermath_has_a_time_before_its_slots() {
        // Generation 5, with nothing missing, until 9 for the slots from 4, and through position 7.
        let stored = vec![1, 5, 0, 0, 1, 9, 4, 1, 7];
        let stored = read(&[(BLOB.into(), stored.into())].into(), 0);
        let (name, again) = blobs::write(BLOB, &stored);
        for (.., aftermath, through) in [stored, read(&[(name, again.unwrap())].into(), 0)] {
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
        let (generation, all, ..) = read(&[(ONE_GAP_BLOB.into(), stored.into())].into(), 0);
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

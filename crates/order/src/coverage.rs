//! For each switch, the times for which its own source has told of its tables. It outlives a leader.
//!
//! Only that source's timed reports and progress extend them. Whatever else takes one of the switch's
//! `seq`s, or removes it, says nothing of the time before. All that is stored here stays true, so an
//! older copy is only less complete.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use hopcheck_model::{Change, KeyRange, Scope, Seq, SwitchId};
use serde::{Deserialize, Serialize};

use crate::Stamp;
use crate::review::Gap;

/// Gaps are stored in pages of this many switches, so that news of one costs little.
const PAGE: u32 = 128;
/// The end of a gap that a refused report has left, until its switch has made up for that.
const OPEN: u64 = u64::MAX;
/// Past this many ranges, a switch's refused reports count as being for all destinations.
pub(crate) const MOST_RANGES: usize = 256;

/// How far each source had got, with all its changes up to then in the log. This is a stored format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reached {
    latest_us: u64,
    /// By switch, and rounded up.
    behind_ms: Vec<Option<u64>>,
}

impl Reached {
    /// Takes a time for each switch, or 0.
    pub(crate) fn new(times_us: &[u64]) -> Self {
        let latest_us = times_us.iter().copied().max().unwrap_or(0);
        let behind_ms = |&it: &u64| (it > 0).then(|| (latest_us - it).div_ceil(1000));
        Self { latest_us, behind_ms: times_us.iter().map(behind_ms).collect() }
    }
}

/// This is a stored format. Earlier releases wrote, and read, only its first field, or the first three.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GapPage {
    pub gaps: Vec<Gap>,
    pub silences: Vec<Gap>,
    pub undos: Vec<(SwitchId, Seq)>,
    pub owed: Vec<(SwitchId, Scope)>,
}

#[derive(Clone, Debug, Default)]
pub struct Coverage {
    /// By switch, how far the log shows its source to have got.
    reached_us: Vec<u64>,
    /// The spans before that which it didn't see. None holds another.
    gaps: BTreeMap<SwitchId, Vec<Gap>>,
    /// The time of the switch's first refused report that it has yet to make up for.
    refused_us: BTreeMap<SwitchId, u64>,
    /// The destinations of those reports, as far as they could be read.
    owed: BTreeMap<SwitchId, Scope>,
    /// From the source's last report until it was vouched for or retired. It may yet tell of that time.
    silences: BTreeMap<SwitchId, Gap>,
    /// The first undo that has taken a `seq` which the switch's source may be using too.
    undos: BTreeMap<SwitchId, Seq>,
    /// The times of the switch's resyncs in the rewind window, and of one before.
    resyncs_us: BTreeMap<SwitchId, BTreeSet<u64>>,
    unstored_pages: BTreeSet<u32>,
}

impl Coverage {
    /// Takes back what [`Sequencer::poll_reached`](crate::Sequencer::poll_reached) gave.
    pub fn insert_reached(&mut self, Reached { latest_us, behind_ms }: &Reached) {
        let time_us = |it: &Option<u64>| it.map_or(0, |it| latest_us.saturating_sub(it * 1000));
        self.reached_us = behind_ms.iter().map(time_us).collect();
    }

    /// Takes back a page that [`Sequencer::poll_gaps`](crate::Sequencer::poll_gaps) gave.
    pub fn insert_gaps(&mut self, page: &GapPage) {
        self.silences.extend(page.silences.iter().map(|&it| (it.switch, it)));
        self.undos.extend(page.undos.iter().copied());
        self.owed.extend(page.owed.iter().cloned());
        for &gap in &page.gaps {
            match gap.until_us {
                OPEN => _ = self.refused_us.insert(gap.switch, gap.known_us),
                _ => self.gaps.entry(gap.switch).or_default().push(gap),
            }
        }
    }

    pub(crate) fn poll_page(&mut self) -> Option<(usize, GapPage)> {
        let page = self.unstored_pages.pop_first()?;
        let switches = SwitchId(page * PAGE)..SwitchId((page + 1) * PAGE);
        let open = self.refused_us.range(switches.clone());
        let open = open.map(|(&switch, &known_us)| Gap { switch, known_us, until_us: OPEN });
        let silences = self.silences.range(switches.clone()).map(|it| *it.1).collect();
        let undos = self.undos.range(switches.clone()).map(|it| (*it.0, *it.1)).collect();
        let owed = self.owed.range(switches.clone()).map(|it| (*it.0, it.1.clone())).collect();
        let closed = self.gaps.range(switches).flat_map(|it| it.1).copied();
        Some((page as usize, GapPage { gaps: closed.chain(open).collect(), silences, undos, owed }))
    }

    pub(crate) fn reached_us(&self, switch: SwitchId) -> u64 {
        self.reached_us.get(switch.index()).copied().unwrap_or(0)
    }

    pub(crate) fn extend(&mut self, switch: SwitchId, time_us: u64) {
        self.reached_us.resize(self.reached_us.len().max(switch.index() + 1), 0);
        self.reached_us[switch.index()] = self.reached_us(switch).max(time_us);
    }

    /// Whatever was reached past this time was so by a wrong clock.
    pub(crate) fn take_back(&mut self, time_us: u64) {
        self.reached_us.iter_mut().filter(|it| **it > time_us).for_each(|it| *it = 0);
    }

    pub(crate) fn gaps(&self) -> impl Iterator<Item = Gap> {
        self.gaps.values().flatten().copied()
    }

    /// Whether the switch is unknown just before this time.
    pub(crate) fn has_gap_until(&self, switch: SwitchId, time_us: u64) -> bool {
        let mut own = self.gaps.get(&switch).into_iter().flatten();
        own.any(|it| it.known_us < time_us && time_us <= it.until_us)
    }

    pub(crate) fn has_gap(&self, gap: Gap) -> bool {
        self.gaps.get(&gap.switch).into_iter().flatten().any(|it| holds(it, &gap))
    }

    pub(crate) fn add_gap(&mut self, gap: Gap) {
        if gap.known_us < gap.until_us && !self.has_gap(gap) {
            let own = self.gaps.entry(gap.switch).or_default();
            own.retain(|it| !holds(&gap, it));
            own.push(gap);
            self.unstored_pages.insert(gap.switch.0 / PAGE);
        }
    }

    /// Forgets what ends outside these times.
    pub(crate) fn retain(&mut self, kept_us: RangeInclusive<u64>) {
        let is_kept = |it: &Gap| kept_us.contains(&it.until_us);
        for own in self.resyncs_us.values_mut() {
            let first_us = own.range(..kept_us.start()).next_back().copied().unwrap_or(0);
            own.retain(|it| (first_us..=*kept_us.end()).contains(it));
        }
        let ended = self.silences.extract_if(.., |_, it| !is_kept(it));
        self.unstored_pages.extend(ended.map(|(switch, _)| switch.0 / PAGE));
        self.gaps.retain(|switch, own| {
            if own.extract_if(.., |it| !is_kept(it)).count() > 0 {
                self.unstored_pages.insert(switch.0 / PAGE);
            }
            !own.is_empty()
        });
    }

    pub(crate) fn silences(&self) -> &BTreeMap<SwitchId, Gap> {
        &self.silences
    }

    pub(crate) fn set_silence(&mut self, silence: Gap) {
        if self.silences.insert(silence.switch, silence) != Some(silence) {
            self.unstored_pages.insert(silence.switch.0 / PAGE);
        }
    }

    pub(crate) fn add_undo(&mut self, switch: SwitchId, seq: Seq) {
        self.undos.entry(switch).or_insert(seq);
        self.unstored_pages.insert(switch.0 / PAGE);
    }

    /// Says whether there was one with this `seq` or a lower.
    pub(crate) fn take_undo(&mut self, switch: SwitchId, through: Seq) -> bool {
        let has_one = self.undos.get(&switch).is_some_and(|&it| it <= through);
        if has_one {
            self.undos.remove(&switch);
            self.unstored_pages.insert(switch.0 / PAGE);
        }
        has_one
    }

    pub(crate) fn add_resync(&mut self, switch: SwitchId, time_us: u64) {
        self.resyncs_us.entry(switch).or_default().insert(time_us);
    }

    pub(crate) fn first_resync_after(&self, switch: SwitchId, time_us: u64) -> Option<u64> {
        self.resyncs_us.get(&switch)?.range(time_us + 1..).next().copied()
    }

    pub(crate) fn refused_us(&self) -> &BTreeMap<SwitchId, u64> {
        &self.refused_us
    }

    pub(crate) fn add_refusal(&mut self, switch: SwitchId, time_us: u64) {
        if self.refused_us.get(&switch).is_none_or(|&it| time_us < it) {
            self.refused_us.insert(switch, time_us);
            self.unstored_pages.insert(switch.0 / PAGE);
        }
    }

    pub(crate) fn owed(&self, switch: SwitchId) -> Option<&Scope> {
        self.owed.get(&switch)
    }

    /// Does nothing unless the switch owes a timed report.
    pub(crate) fn add_owed(&mut self, switch: SwitchId, ranges: impl Iterator<Item = KeyRange>) {
        let known = self.owed(switch).map_or(&[][..], Scope::ranges);
        let mut scope = Scope::from_iter(known.iter().copied().chain(ranges));
        if scope.ranges().len() > MOST_RANGES {
            scope = Scope::everything();
        }
        if scope.ranges() != known && self.refused_us.contains_key(&switch) {
            self.owed.insert(switch, scope);
            self.unstored_pages.insert(switch.0 / PAGE);
        }
    }

    /// `next_us` is the time of the next refused report that the switch still owes.
    pub(crate) fn end_refusal(&mut self, switch: SwitchId, next_us: Option<u64>) {
        match next_us {
            Some(time_us) => _ = self.refused_us.insert(switch, time_us),
            None => _ = (self.refused_us.remove(&switch), self.owed.remove(&switch)),
        }
        self.unstored_pages.insert(switch.0 / PAGE);
    }
}

fn holds(outer: &Gap, inner: &Gap) -> bool {
    outer.known_us <= inner.known_us && inner.until_us <= outer.until_us
}

/// The last moment that lacks a change of this time.
pub(crate) fn just_before(time_us: i64) -> u64 {
    time_us.max(1).unsigned_abs() - 1
}

/// If the change is a resync, the time whose tables it has.
pub(crate) fn resynced_us(change: &Change, stamp: Stamp) -> Option<u64> {
    change.may_skip().then(|| change.time_us.map_or(u64::MAX, just_before).min(stamp.at_us))
}

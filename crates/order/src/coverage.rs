//! For each switch, the times for which its own source has told of its tables. It outlives a leader.
//!
//! Only that source's timed reports and progress extend them. Whatever else takes one of the switch's
//! `seq`s, or removes it, says nothing of the time before. All that is stored here stays true, so an
//! older copy is only less complete.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::SwitchId;
use serde::{Deserialize, Serialize};

use crate::review::Gap;

/// Gaps are stored in pages of this many switches, so that news of one costs little.
const PAGE: u32 = 128;
/// The end of a gap that a refused report has left, until its switch has made up for that.
const OPEN: u64 = u64::MAX;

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

#[derive(Clone, Debug, Default)]
pub struct Coverage {
    /// By switch, how far the log shows its source to have got.
    reached_us: Vec<u64>,
    /// The spans before that which it didn't see. None holds another.
    gaps: BTreeMap<SwitchId, Vec<Gap>>,
    /// The time of the switch's first refused report that it has yet to make up for.
    refused_us: BTreeMap<SwitchId, u64>,
    unstored_pages: BTreeSet<u32>,
}

impl Coverage {
    /// Takes back what [`Sequencer::poll_reached`](crate::Sequencer::poll_reached) gave.
    pub fn insert_reached(&mut self, Reached { latest_us, behind_ms }: &Reached) {
        let time_us = |it: &Option<u64>| it.map_or(0, |it| latest_us.saturating_sub(it * 1000));
        self.reached_us = behind_ms.iter().map(time_us).collect();
    }

    /// Takes back a page that [`Sequencer::poll_gaps`](crate::Sequencer::poll_gaps) gave.
    pub fn insert_gaps(&mut self, page: &[Gap]) {
        for &gap in page {
            match gap.until_us {
                OPEN => _ = self.refused_us.insert(gap.switch, gap.known_us),
                _ => self.gaps.entry(gap.switch).or_default().push(gap),
            }
        }
    }

    pub(crate) fn poll_page(&mut self) -> Option<(usize, Vec<Gap>)> {
        let page = self.unstored_pages.pop_first()?;
        let switches = SwitchId(page * PAGE)..SwitchId((page + 1) * PAGE);
        let open = self.refused_us.range(switches.clone());
        let open = open.map(|(&switch, &known_us)| Gap { switch, known_us, until_us: OPEN });
        let closed = self.gaps.range(switches).flat_map(|it| it.1).copied();
        Some((page as usize, closed.chain(open).collect()))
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

    pub(crate) fn add_gap(&mut self, gap: Gap) {
        if gap.known_us >= gap.until_us {
            return;
        }
        let holds = |a: &Gap, b: &Gap| a.known_us <= b.known_us && b.until_us <= a.until_us;
        let own = self.gaps.entry(gap.switch).or_default();
        if !own.iter().any(|it| holds(it, &gap)) {
            own.retain(|it| !holds(&gap, it));
            own.push(gap);
            self.unstored_pages.insert(gap.switch.0 / PAGE);
        }
    }

    pub(crate) fn retain_gaps(&mut self, is_kept: impl Fn(&Gap) -> bool) {
        self.gaps.retain(|switch, own| {
            if own.extract_if(.., |it| !is_kept(it)).count() > 0 {
                self.unstored_pages.insert(switch.0 / PAGE);
            }
            !own.is_empty()
        });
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

    pub(crate) fn end_refusal(&mut self, switch: SwitchId) {
        self.refused_us.remove(&switch);
        self.unstored_pages.insert(switch.0 / PAGE);
    }
}

/// The last moment that lacks a change of this time.
pub(crate) fn just_before(time_us: i64) -> u64 {
    time_us.max(1).unsigned_abs() - 1
}

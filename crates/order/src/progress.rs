//! Progress reports, and how a gateway gathers them for the leader.

use std::collections::{BTreeMap, VecDeque};

use hopcheck_model::{Seq, SwitchId};
use serde::{Deserialize, Serialize};

/// A switch's word that each change it installed at or before `time_us` has a `seq` of at most
/// `last_seq`.
///
/// It stays true whenever and however often it arrives, so it needs no ordering against changes:
/// it takes effect once the changes up to `last_seq` are in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub switch: SwitchId,
    pub time_us: u64,
    pub last_seq: Seq,
    /// The switch reports nothing after `last_seq`, and is no longer to be waited for.
    pub sign_off: bool,
    /// From an agent: it has read the switch's changes up to this `seq`, and none of them is pending.
    pub installed: Option<Seq>,
    /// By when the switch had come that far.
    pub installed_us: Option<u64>,
    /// From an agent: its first report above `last_seq` goes alone.
    pub is_quiet: bool,
    /// The source measures its clock's offset from the cluster's.
    pub is_measured: bool,
    /// The source stays up to this far behind on purpose.
    pub lag_ms: u32,
}

impl Progress {
    /// A report that says nothing else.
    pub fn new(switch: SwitchId, time_us: u64, last_seq: Seq) -> Self {
        let (sign_off, installed, installed_us, is_quiet, is_measured, lag_ms) = Default::default();
        Self {
            switch,
            time_us,
            last_seq,
            sign_off,
            installed,
            installed_us,
            is_quiet,
            is_measured,
            lag_ms,
        }
    }

    /// The sign-off that stands for the end of a stream of timed changes with no progress reports.
    /// It has no time, and doesn't end a source that reports its progress by another way.
    pub fn end_of_input(switch: SwitchId, last_seq: Seq) -> Self {
        Self { sign_off: true, ..Self::new(switch, 0, last_seq) }
    }

    pub(crate) fn is_end_of_input(&self) -> bool {
        self.sign_off && self.time_us == 0
    }
}

/// Each passed report is of another change, and this is about as many as a gateway's core reads ahead.
const MOST_PASSED: usize = 1 << 16;

/// The latest report of each switch that is connected to a gateway.
#[derive(Debug, Default)]
pub struct Marks {
    latest: Vec<Option<Mark>>,
    moved: Vec<SwitchId>,
    /// The reports that one with a higher `last_seq` replaced before they were sent, by the change
    /// that follows them.
    passed: BTreeMap<(SwitchId, Seq), Progress>,
    /// Their keys, oldest first.
    passed_order: VecDeque<(SwitchId, Seq)>,
}

#[derive(Clone, Copy, Debug)]
struct Mark {
    progress: Progress,
    sent: bool,
    connected: bool,
}

impl Marks {
    /// Notes a report, in place of the switch's last.
    pub fn insert(&mut self, mut progress: Progress) {
        let index = progress.switch.index();
        if self.latest.len() <= index {
            self.latest.resize(index + 1, None);
        }
        match self.latest[index].filter(|_| progress.is_end_of_input()) {
            Some(Mark { progress: old, .. }) if old.sign_off => {
                progress = Progress { last_seq: old.last_seq.max(progress.last_seq), ..old }
            }
            Some(Mark { sent: false, .. }) => return,
            _ => {}
        }
        let old = self.latest[index].replace(Mark { progress, sent: false, connected: true });
        match old.filter(|old| !old.sent) {
            None => self.moved.push(progress.switch),
            Some(old) if old.progress.last_seq < progress.last_seq => self.pass(old.progress),
            Some(_) => {}
        }
    }

    fn pass(&mut self, report: Progress) {
        let key = (report.switch, report.last_seq.next());
        if self.passed.insert(key, report).is_none() {
            self.passed_order.push_back(key);
        }
        if self.passed_order.len() > MOST_PASSED
            && let Some(oldest) = self.passed_order.pop_front()
        {
            self.passed.remove(&oldest);
        }
    }

    /// The last report from just before this change, unless it has been sent. A resync must not
    /// overtake it, since it says for how long no report was lost.
    pub fn unsent_before(&self, switch: SwitchId, seq: Seq) -> Option<Progress> {
        let mark = (*self.latest.get(switch.index())?)?;
        // After a sign-off, it would make the switch a source again.
        let has_left = mark.sent && mark.progress.sign_off;
        let passed = self.passed.get(&(switch, seq)).copied().filter(|_| !has_left);
        let mut unsent = (!mark.sent).then_some(mark.progress).into_iter().chain(passed);
        unsent.find(|it| it.last_seq.next() == seq && !it.sign_off)
    }

    /// The switch's connection has ended. Later leaders are told only of a sign-off: if the leader
    /// died with it, the switch would be stale for good.
    pub fn forget(&mut self, switch: SwitchId) {
        let slot = self.latest.get_mut(switch.index());
        if let Some(slot) = slot.filter(|it| it.is_some_and(|mark| !mark.progress.sign_off)) {
            *slot = slot.filter(|mark| !mark.sent).map(|mark| Mark { connected: false, ..mark });
        }
    }

    /// There is a new leader, which has heard none of the reports.
    pub fn resend_all(&mut self) {
        for mark in self.latest.iter_mut().flatten().filter(|mark| mark.sent) {
            mark.sent = false;
            self.moved.push(mark.progress.switch);
        }
    }

    pub fn has_unsent(&self) -> bool {
        !self.moved.is_empty()
    }

    /// The reports that the leader has yet to be sent.
    pub fn take(&mut self) -> Vec<Progress> {
        self.take_unless_overtaking(|_| false)
    }

    /// The same, but a sign-off that has replaced other reports stays while lines from before it are
    /// unsent. One may be a resync, and the leader ignores progress that comes behind a sign-off.
    pub fn take_unless_overtaking(
        &mut self,
        has_unsent: impl Fn(SwitchId) -> bool,
    ) -> Vec<Progress> {
        let mut reports = Vec::with_capacity(self.moved.len());
        for switch in std::mem::take(&mut self.moved) {
            let slot = &mut self.latest[switch.index()];
            if slot.is_some_and(|mark| mark.progress.sign_off)
                && has_unsent(switch)
                && self.passed.range((switch, Seq(0))..=(switch, Seq(u64::MAX))).next().is_some()
            {
                self.moved.push(switch);
                continue;
            }
            reports.extend(slot.map(|mark| mark.progress));
            *slot = slot.filter(|mark| mark.connected).map(|mark| Mark { sent: true, ..mark });
        }
        reports
    }
}

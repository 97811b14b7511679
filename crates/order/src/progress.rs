//! Progress reports, and how a gateway gathers them for the leader.

use std::collections::BTreeMap;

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
}

/// Each switch's last sign-off. A gateway that was paused delivers earlier reports after it, and they
/// would make the switch a source again, silent and so stale for a whole rewind window.
/// This is a stored format.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct SignOffs {
    last: BTreeMap<SwitchId, (u64, Seq)>,
    #[serde(skip)]
    pub(crate) has_news: bool,
}

impl SignOffs {
    /// Whether the report is to be taken. A sign-off's time counts up to `horizon_us` at most.
    pub(crate) fn admit(&mut self, progress: Progress, horizon_us: u64) -> bool {
        let Progress { switch, time_us, last_seq, sign_off } = progress;
        if sign_off {
            let last = self.last.entry(switch).or_default();
            self.has_news = true;
            *last = (time_us.min(horizon_us), last_seq).max(*last);
        }
        sign_off || self.last.get(&switch).is_none_or(|last| time_us > last.0 || last_seq > last.1)
    }
}

/// The latest report of each switch that is connected to a gateway.
#[derive(Debug, Default)]
pub struct Marks {
    latest: Vec<Option<Mark>>,
    moved: Vec<SwitchId>,
}

#[derive(Clone, Copy, Debug)]
struct Mark {
    progress: Progress,
    sent: bool,
    connected: bool,
}

impl Marks {
    /// Notes a report, in place of the switch's last.
    pub fn insert(&mut self, progress: Progress) {
        let index = progress.switch.index();
        if self.latest.len() <= index {
            self.latest.resize(index + 1, None);
        }
        if self.latest[index]
            .replace(Mark { progress, sent: false, connected: true })
            .is_none_or(|old| old.sent)
        {
            self.moved.push(progress.switch);
        }
    }

    /// The switch's connection has ended, so later leaders won't be told of it: by then it may be
    /// reporting elsewhere, and an old sign-off would have its tables trusted.
    pub fn forget(&mut self, switch: SwitchId) {
        if let Some(slot) = self.latest.get_mut(switch.index()) {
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

    /// The reports that the leader has yet to be sent.
    pub fn take(&mut self) -> Vec<Progress> {
        let mut reports = Vec::with_capacity(self.moved.len());
        for switch in self.moved.drain(..) {
            let slot = &mut self.latest[switch.index()];
            reports.extend(slot.map(|mark| mark.progress));
            *slot = slot.filter(|mark| mark.connected).map(|mark| Mark { sent: true, ..mark });
        }
        reports
    }
}

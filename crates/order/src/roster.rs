//! Which switches are sources, and the administrators' word on them. It outlives a leader.
//!
//! Only a sign-off or an administrator ends a source. Silence never does.

use std::collections::BTreeSet;

use hopcheck_model::{Name, Seq, SwitchId};
use serde::{Deserialize, Serialize};

use crate::Progress;

/// The roster is stored in pages of this many switches, so that news of one costs little.
const PAGE: usize = 128;

/// An administrator's word that a switch's tables are as reported. This is a stored format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trust {
    pub reason: String,
    /// From the credential, if there was one.
    pub by: Option<Name>,
    /// Both in Unix time. A retired switch has no end: it is trusted until it reports again.
    pub since_us: u64,
    pub until_us: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Sends {
    /// It isn't a source.
    #[default]
    Nothing,
    TimedChanges,
    Progress,
    /// Progress, by a clock whose offset it measures.
    MeasuredProgress,
    /// It sent that, and is a source no more.
    NothingSinceMeasured,
}

impl Sends {
    fn is_source(self) -> bool {
        !matches!(self, Self::Nothing | Self::NothingSinceMeasured)
    }

    fn is_progress(self) -> bool {
        matches!(self, Self::Progress | Self::MeasuredProgress)
    }

    fn is_measured(self) -> bool {
        matches!(self, Self::MeasuredProgress | Self::NothingSinceMeasured)
    }
}

/// What is known of one switch. This is a stored format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrolment {
    sends: Sends,
    /// The time and `seq` of its last sign-off. Gateways may deliver that again, or earlier reports
    /// after it.
    sign_off: (u64, Seq),
    /// Nothing later than that has been heard.
    is_leaving: bool,
    /// If it has long been stale, the time up to which it had reported.
    stale_since_us: Option<u64>,
    trust: Option<Box<Trust>>,
    #[serde(skip)]
    last_timed: Seq,
}

#[derive(Clone, Debug, Default)]
pub struct Roster {
    switches: Vec<Enrolment>,
    unstored_pages: BTreeSet<usize>,
}

impl Roster {
    /// From a list of sources and each switch's last sign-off. None of it counts as stored.
    pub fn new(
        sources: impl IntoIterator<Item = SwitchId>,
        sign_offs: impl IntoIterator<Item = (SwitchId, (u64, Seq))>,
    ) -> Self {
        let mut roster = Self::default();
        sources.into_iter().for_each(|it| roster.edit(it).sends = Sends::TimedChanges);
        sign_offs.into_iter().for_each(|(it, last)| roster.edit(it).sign_off = last);
        roster
    }

    /// Takes back what [`Sequencer::poll_roster`](crate::Sequencer::poll_roster) gave.
    pub fn insert_page(&mut self, page: usize, switches: &[Enrolment]) {
        let end = page * PAGE + switches.len();
        self.switches.resize(end.max(self.switches.len()), Enrolment::default());
        self.switches[page * PAGE..end].clone_from_slice(switches);
    }

    pub(crate) fn poll_page(&mut self) -> Option<(usize, &[Enrolment])> {
        let page = self.unstored_pages.pop_first()?;
        Some((page, self.switches.chunks(PAGE).nth(page)?))
    }

    pub(crate) fn sources(&self) -> impl Iterator<Item = SwitchId> {
        self.iter().filter(|(_, it)| it.sends.is_source()).map(|it| it.0)
    }

    /// Whether the report is news, and so makes its switch a source.
    pub(crate) fn handle_progress(&mut self, progress: Progress) -> bool {
        let known = self.get(progress.switch);
        let is_news = known.is_none_or(|it| it.sign_off == (0, Seq(0)) || it.is_before(progress));
        // One that says both in turn mustn't have the roster stored at every report.
        let measures =
            progress.is_measured || known.is_some_and(|it| it.sends == Sends::MeasuredProgress);
        let sends = if measures { Sends::MeasuredProgress } else { Sends::Progress };
        if is_news && known.is_none_or(|it| it.sends != sends || it.is_leaving) {
            self.enrol(progress.switch, sends).is_leaving = false;
        }
        is_news
    }

    /// A report that is new, timed or not, ends a retirement.
    pub(crate) fn handle_report(&mut self, switch: SwitchId) {
        if self.trust(switch).is_some_and(|it| it.until_us.is_none()) {
            self.set_trust(switch, None);
        }
    }

    pub(crate) fn handle_timed_change(&mut self, switch: SwitchId, seq: Seq) {
        let known = self.get(switch);
        if known.is_none_or(|it| !it.sends.is_source() || it.is_leaving && seq > it.sign_off.1) {
            let sends = known.map(|it| it.sends).filter(|it| it.is_source());
            let own = self.enrol(switch, sends.unwrap_or(Sends::TimedChanges));
            // After a failover, a change can come again behind its own sign-off.
            own.is_leaving = seq <= own.sign_off.1;
        }
        let own = &mut self.switches[switch.index()];
        own.last_timed = own.last_timed.max(seq);
    }

    /// Its time counts up to `horizon_us` at most.
    pub(crate) fn handle_sign_off(&mut self, progress: Progress, horizon_us: u64) {
        // Whoever sent a file can't speak for a switch that has an agent.
        let is_void = |it: &Enrolment| {
            !it.is_before(progress) || progress.is_end_of_input() && it.sends.is_progress()
        };
        if !self.get(progress.switch).is_some_and(is_void) {
            let own = self.edit(progress.switch);
            own.sign_off.0 = own.sign_off.0.max(progress.time_us.min(horizon_us));
            own.sign_off.1 = own.sign_off.1.max(progress.last_seq);
            own.is_leaving = own.last_timed <= own.sign_off.1;
        }
    }

    pub(crate) fn has_signed_off(&self, switch: SwitchId) -> bool {
        self.get(switch).is_some_and(|it| it.is_leaving)
    }

    /// Whether the switch has signed off, and all its changes are in.
    pub(crate) fn has_told_all(&self, switch: SwitchId, received: Seq) -> bool {
        self.get(switch).is_some_and(|it| it.is_leaving && it.sign_off.1 <= received)
    }

    pub(crate) fn may_leave(&self, switch: SwitchId, received: Seq) -> bool {
        self.get(switch).is_some_and(|it| it.sends.is_source())
            && self.has_told_all(switch, received)
    }

    pub(crate) fn remove(&mut self, switch: SwitchId) {
        let own = self.edit(switch);
        own.sends =
            if own.sends.is_measured() { Sends::NothingSinceMeasured } else { Sends::Nothing };
        own.stale_since_us = None;
    }

    /// Ends a source for good, whatever changes it has told of and never sent.
    pub(crate) fn dismiss(&mut self, sign_off: Progress) {
        self.handle_sign_off(sign_off, u64::MAX);
        self.edit(sign_off.switch).is_leaving = false;
    }

    /// A source leaves once its last change has come, and that may then be lost with the leader. This
    /// makes each such switch a source again, until its changes are in.
    pub(crate) fn recall_leavers(&mut self, received: impl Fn(SwitchId) -> Seq) {
        let is_early = |(switch, it): &(SwitchId, &Enrolment)| {
            !it.sends.is_source() && it.is_leaving && it.sign_off.1 > received(*switch)
        };
        for switch in Vec::from_iter(self.iter().filter(is_early).map(|it| it.0)) {
            let own = self.edit(switch);
            own.sends = match own.sends {
                Sends::NothingSinceMeasured => Sends::MeasuredProgress,
                _ => Sends::TimedChanges,
            };
        }
    }

    /// Whether the switch is a source, or signed off at or after this `seq` or this time.
    pub(crate) fn was_source_since(&self, switch: SwitchId, seq: Seq, time_us: u64) -> bool {
        self.get(switch).is_some_and(|it| {
            it.sends.is_source() || it.sign_off.1 >= seq || it.sign_off.0 >= time_us
        })
    }

    pub(crate) fn reports_progress(&self, switch: SwitchId) -> bool {
        self.get(switch).is_some_and(|it| it.sends.is_progress())
    }

    /// The sources that have told the time by their clocks, each with whether it measures.
    pub(crate) fn clocks(&self) -> impl Iterator<Item = (usize, bool)> {
        let has_told = |it: &Enrolment| {
            it.sends.is_progress() || it.sends.is_source() && it.is_leaving && it.sign_off.0 > 0
        };
        let those = self.switches.iter().enumerate().filter(move |it| has_told(it.1));
        those.map(|(index, it)| (index, it.sends.is_measured()))
    }

    pub(crate) fn stale_since_us(&self, switch: SwitchId) -> Option<u64> {
        self.get(switch)?.stale_since_us
    }

    pub(crate) fn set_stale_since_us(&mut self, switch: SwitchId, since_us: Option<u64>) {
        if self.stale_since_us(switch).is_some() != since_us.is_some() {
            self.edit(switch).stale_since_us = since_us;
        }
    }

    pub(crate) fn trust(&self, switch: SwitchId) -> Option<&Trust> {
        self.get(switch)?.trust.as_deref()
    }

    pub(crate) fn trusted(&self) -> impl Iterator<Item = (SwitchId, &Trust)> {
        self.iter().filter_map(|(switch, it)| Some((switch, it.trust.as_deref()?)))
    }

    pub(crate) fn set_trust(&mut self, switch: SwitchId, trust: Option<Trust>) {
        self.edit(switch).trust = trust.map(Box::new);
    }

    fn enrol(&mut self, switch: SwitchId, sends: Sends) -> &mut Enrolment {
        let own = self.edit(switch);
        own.sends = sends;
        own.trust.take_if(|it| it.until_us.is_none());
        own
    }

    fn iter(&self) -> impl Iterator<Item = (SwitchId, &Enrolment)> {
        (0..).map(SwitchId).zip(&self.switches)
    }

    fn get(&self, switch: SwitchId) -> Option<&Enrolment> {
        self.switches.get(switch.index())
    }

    fn edit(&mut self, switch: SwitchId) -> &mut Enrolment {
        if self.switches.len() <= switch.index() {
            self.switches.resize(switch.index() + 1, Enrolment::default());
        }
        self.unstored_pages.insert(switch.index() / PAGE);
        &mut self.switches[switch.index()]
    }
}

impl Enrolment {
    /// Whether the report says more than the last sign-off.
    fn is_before(&self, progress: Progress) -> bool {
        progress.time_us > self.sign_off.0 || progress.last_seq > self.sign_off.1
    }
}

//! Where a step stands in time, as written in the log beside it.

use serde::{Deserialize, Serialize};

/// A step's place in time. Steps have one while any switch is a source, and for the rewind window
/// after that. The past is never judged again across a step that has none.
///
/// Sorting steps by `at_us`, then by position, gives the order in which they were installed, as
/// far as anyone knows. That order respects `seq` and `after`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub at_us: u64,
    /// How far past `at_us` the rest of the step's cut had got.
    pub behind_us: u64,
    pub timing: Timing,
    /// The report was older than the rewind window, so the past isn't judged again for it.
    pub unchecked: bool,
}

/// Where a stamp's time comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Timing {
    /// The step has no time, and counts as installed at its position.
    Untimed,
    /// The switch's own clock.
    Reported,
    /// The report's arrival, because the switch's clock is plainly wrong.
    Guessed,
    /// Untimed, and passed by the gate. The gate has seen to the blind spots and its answer says to
    /// install the step, so the verdict is that of the cut, and is never weighed.
    Gated,
    /// The switch's own clock, or a held step's arrival, but the cut has later steps that can't be taken back: they had no
    /// stamp, or a shorter rewind window let them go. The step's own past can't be judged again.
    BeforeHistory,
    /// The switch's own clock, for a resync that may have taken the `seq` of a lost report.
    AfterGap,
    /// The same for a resync with no time.
    UntimedAfterGap,
    /// The switch's own clock, which may be behind the cluster's. So the steps that are dated
    /// later, and have earlier positions, may have come before it or after.
    Lagging,
    /// The switch's own clock, which may be behind those of other sources. By the cluster's time, the
    /// step was installed between `at_us` and [`Stamp::as_of_us`], by when it had arrived.
    Doubted(TimeBase),
    /// The arrival of a step that has no time, and waited while later ones took their positions.
    Held,
    /// The switch's own clock, for a change that was installed at `at_us` or up to so much later. Sorting puts
    /// such a step first among those that it overlaps, which is only one of the possible orders.
    Within { span_us: u32 },
}

/// The time that a doubted clock keeps. Two dates can be compared only if they share one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TimeBase {
    /// That of the sources that don't measure their offset.
    Unmeasured,
    /// The cluster's, under an earlier leader.
    Earlier,
    /// The cluster's, from before a jump or after it. It is shared with no other source.
    Unknown,
}

impl Stamp {
    /// The moment that the step's cut is meant to show.
    pub fn as_of_us(&self) -> u64 {
        self.at_us + self.behind_us
    }

    /// The latest moment at which the step may have been installed, by the cluster's time.
    pub fn latest_us(&self) -> u64 {
        if self.is_doubted() { self.as_of_us() } else { self.span_end_us() }
    }

    /// The same by the step's own clock.
    pub fn span_end_us(&self) -> u64 {
        match self.timing {
            Timing::Within { span_us } => self.at_us + u64::from(span_us),
            _ => self.at_us,
        }
    }

    pub fn has_span(&self) -> bool {
        matches!(self.timing, Timing::Within { .. })
    }

    /// By this moment the step had been installed, and its cut is meant to show no later one.
    pub fn shown_us(&self) -> u64 {
        self.as_of_us().max(self.span_end_us())
    }

    /// Whether its switch may have been taken to be known for this time, before the step came.
    pub fn may_be_unforeseen(&self) -> bool {
        self.is_late() && (self.has_span() || self.timing == Timing::Held)
    }

    pub fn is_doubted(&self) -> bool {
        matches!(self.timing, Timing::Doubted(_))
    }

    /// Whether the steps that are dated later, and have earlier positions, may have come before it.
    pub fn is_lagging(&self) -> bool {
        self.is_doubted() || self.timing == Timing::Lagging
    }

    /// Whether the two dates are by clocks that agree.
    pub fn shares_time_with(&self, other: &Stamp) -> bool {
        match self.timing {
            Timing::Doubted(base) => base != TimeBase::Unknown && self.timing == other.timing,
            _ => !other.is_doubted(),
        }
    }

    /// Whether steps that were installed after this one took their positions before it.
    pub fn is_late(&self) -> bool {
        self.is_timed() && self.behind_us > 0
    }

    pub fn is_timed(&self) -> bool {
        !matches!(self.timing, Timing::Untimed | Timing::Gated | Timing::UntimedAfterGap)
    }

    /// Whether a switch's clock dates it. The cluster dates all others itself, so no two of those are close.
    pub fn has_clock(&self) -> bool {
        self.is_timed() && self.timing != Timing::Held
    }

    /// Whether the state that the step was installed in can be had again.
    pub fn has_past(&self) -> bool {
        !self.unchecked && self.timing != Timing::BeforeHistory
    }

    /// The latest time in the log up to the step. It falls only when a wrong time is taken back.
    pub fn frontier_us(&self) -> u64 {
        if self.is_late() { self.as_of_us() } else { self.at_us }
    }

    /// The step was dated past this time by mistake, so it counts as untimed.
    pub fn take_back(&mut self, time_us: u64) {
        if self.at_us > time_us {
            (self.at_us, self.timing) = (time_us, Timing::Untimed);
        }
        self.behind_us = self.behind_us.min(time_us - self.at_us);
        if let Timing::Within { span_us } = &mut self.timing {
            *span_us = (time_us - self.at_us).min((*span_us).into()) as u32;
        }
    }
}

//! How far a pending change has come, and what its switch may have meanwhile. These are stored formats.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    pub stage: Stage,
    pub before: Before,
    /// It isn't gated, and takes back a change that may have been installed.
    pub is_rollback: bool,
    /// Time doesn't end it, since somebody will say what has become of it.
    pub needs_evidence: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    /// Nobody has waited for it, so it may have been installed at any time.
    #[default]
    Recorded,
    /// Its sender has waited for it, and has had no leave to install it.
    HeldBack,
    Clear,
    /// It is clear, and a report has since given one of its rules another value.
    Overwritten,
    /// Later reports have then come to all its values.
    Reported,
}

/// What the switch has for a change's rules, until that is installed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Before {
    /// What the record had.
    #[default]
    AsRecorded,
    /// The values on either side of a change that was undone while it was pending, and had been clear.
    /// Both are those of a judged state.
    EitherSide,
    /// The same, of one that was never clear. Only the values from before it may be installed unjudged.
    EitherSideOfUncleared,
    /// Either those that it replaces, which may be installed unjudged, or its own, which may not. It undoes
    /// an inverse of the sort above, or says of a change that counted as installed that it wasn't.
    AsRecordedOrOwn,
    /// Perhaps those of an earlier change, which no step takes back by itself.
    Unknown,
}

impl State {
    pub fn was_clear(self) -> bool {
        self.stage >= Stage::Clear
    }

    /// Whether the switch may lack the values that its inverse brings back, even if it isn't installed.
    pub fn needs_its_inverse(self) -> bool {
        self.before != Before::AsRecorded
    }

    /// Whether it is clear although a change that it counted on has failed. Nothing that overlaps it has been
    /// clear since the change that it takes back, so it leads to a state that has been judged.
    pub fn goes_ahead_anyway(self) -> bool {
        self.is_rollback
            && matches!(self.before, Before::EitherSide | Before::EitherSideOfUncleared)
    }

    /// What the switch has until its inverse is installed, if it is undone now.
    pub fn before_its_inverse(self) -> Before {
        match (self.before, self.is_rollback) {
            (Before::Unknown, _) => Before::Unknown,
            (Before::EitherSideOfUncleared, true) => Before::AsRecordedOrOwn,
            (Before::EitherSide, true) => Before::EitherSide,
            _ if self.was_clear() => Before::EitherSide,
            _ => Before::EitherSideOfUncleared,
        }
    }
}

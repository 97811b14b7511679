//! Which restores a log has come through, and so which positions two logs have in common.

use std::fmt;
use std::str::FromStr;

use hopcheck_model::Position;
use serde::{Deserialize, Serialize};

/// A restore or a recovery, after which the positions past `kept_through` were given out again.
/// This is a stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restore {
    /// When the command was run. It is also the generation that the log then began.
    pub unix_s: u64,
    pub kept_through: Position,
    /// The last position of the old log that a surviving gateway or verifier had heard of.
    pub lost_through: Option<Position>,
}

/// The positions that the last restore lost of a log which its backup was no part of, since an earlier
/// restore had parted them. This is a stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostBranch {
    pub after: Position,
    pub through: Position,
}

/// As text, it goes with a position that a client keeps, and says which log that is of.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestry {
    pub founded_us: u64,
    /// The oldest first.
    pub restores: Vec<Restore>,
}

impl Ancestry {
    /// The last position that means the same in both, or `None` if they are one log. Neither need
    /// descend from the other: a second restore may be of a backup from before the first.
    pub fn fork(&self, other: &Self) -> Option<Position> {
        if self.founded_us != other.founded_us {
            return Some(Position(0));
        }
        let pairs = self.restores.iter().zip(&other.restores);
        let key = |it: &Restore| (it.unix_s, it.kept_through);
        let shared = pairs.take_while(|(a, b)| key(a) == key(b)).count();
        let apart = self.restores[shared..].iter().chain(&other.restores[shared..]);
        apart.map(|it| it.kept_through).min()
    }

    /// The fork from a log that this one has replaced, if a restore which only that one has puts it
    /// before the last position that this one kept.
    pub fn early_fork(&self, replaced: &Self) -> Option<Position> {
        let (ours, theirs) = (self.restores.last()?, replaced.restores.last()?);
        let is_branch = self.has_replaced(replaced)
            && self.restores.iter().all(|it| it.unix_s != theirs.unix_s);
        self.fork(replaced).filter(|fork| is_branch && *fork < ours.kept_through)
    }

    /// Whether both go back to one founding, and this one has the later restore.
    pub fn has_replaced(&self, other: &Self) -> bool {
        let restored_s = |it: &Self| it.restores.last().map(|last| last.unix_s);
        self.founded_us == other.founded_us && restored_s(self) > restored_s(other)
    }
}

impl fmt::Display for Ancestry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.founded_us)?;
        self.restores.iter().try_for_each(|it| write!(f, ".{}-{}", it.unix_s, it.kept_through))
    }
}

impl FromStr for Ancestry {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let restore = |text: &str| {
            let (unix_s, kept) = text.split_once('-')?;
            let kept_through = Position(kept.parse().ok()?);
            Some(Restore { unix_s: unix_s.parse().ok()?, kept_through, lost_through: None })
        };
        let mut parts = text.split('.');
        let founded_us = parts.next().and_then(|it| it.parse().ok());
        let parsed = founded_us.zip(parts.map(restore).collect());
        let parsed = parsed.map(|(founded_us, restores)| Self { founded_us, restores });
        parsed.ok_or("`log` must be as an earlier watch gave it")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_logs_share_what_no_restore_between_them_lost() {
        for (a, b, fork) in [
            ("7", "7", None),
            ("7.100-5", "7.100-5", None),
            ("7", "8", Some(0)),
            ("7", "7.100-5.200-9", Some(5)),
            ("7.100-5", "7.100-5.200-9", Some(9)),
            ("7.100-5", "7.200-9", Some(5)),
            ("7.100-9", "7.100-5", Some(5)),
            ("7.100-9", "7.200-5", Some(5)),
        ] {
            let logs = [a, b].map(|it| it.parse::<Ancestry>().unwrap());
            assert_eq!(logs[1].to_string(), b);
            assert_eq!([logs[0].fork(&logs[1]), logs[1].fork(&logs[0])], [fork.map(Position); 2]);
        }
        assert!(
            ["", "x", "7.", "7.100", "7.1-2-3"].iter().all(|it| it.parse::<Ancestry>().is_err())
        );
    }
}

//! A trace in memory: the lines of some switches, and when each is due.

use std::str::FromStr;

use bytes::Bytes;
use foldhash::HashMap;
use hopcheck_api::Heading;
use hopcheck_model::json::identity_of;
use hopcheck_model::{Name, Seq, limits};

/// One of `count` equal parts of a trace's switches, which are dealt in the order of first mention.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    pub index: usize,
    pub count: usize,
}

impl Default for Share {
    fn default() -> Self {
        Self { index: 0, count: 1 }
    }
}

impl Share {
    /// Divides this share further.
    pub fn part(self, index: usize, count: usize) -> Share {
        Share { index: self.index + index * self.count, count: self.count * count }
    }
}

impl FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let read = || {
            let (index, count) = text.split_once('/')?;
            let (index, count) = (index.parse().ok()?, count.parse::<u32>().ok()? as usize);
            (index < count).then_some(Share { index, count })
        };
        read().ok_or("write I/N, with I from 0 to N - 1")
    }
}

impl std::fmt::Display for Share {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}/{}", self.index, self.count)
    }
}

/// A line that names a switch but doesn't say when to send it.
#[derive(Debug, thiserror::Error)]
#[error("at_us: is missing; in a trace, each line says when to send it, as in \"at_us\": 1500")]
pub struct NoTime;

pub(super) struct TraceLine {
    pub id: u64,
    pub text: Bytes,
    pub switch: usize,
    pub seq: Seq,
    pub at_us: u64,
    /// This line's `time_us`, less its `span_us`. After [`Trace::seal`], the earliest of its switch's later lines.
    pub time_us: i64,
}

#[derive(Default)]
pub struct Trace {
    share: Share,
    /// Every switch seen, with its index in `switches` if it is of this share.
    seen: HashMap<Option<Name>, Option<usize>>,
    /// `None` stands for the lines that are too broken to name a switch.
    pub(super) switches: Vec<Option<Name>>,
    pub(super) lines: Vec<TraceLine>,
    pub(super) is_timed: bool,
    /// When the last line of any share is due.
    pub(super) end_us: u64,
}

impl Trace {
    /// A trace that keeps only the lines of `share`. It must still be shown all of them.
    pub fn new(share: Share) -> Self {
        Self { share, ..Self::default() }
    }

    /// Adds a line, whose answer will carry `id`.
    pub fn push(&mut self, id: u64, text: Bytes) -> Result<(), NoTime> {
        let Heading { switch, seq, time_us, span_us, at_us, .. } = Heading::of(&text);
        let time_us = time_us.map(|it| it.saturating_sub(span_us.into()));
        let at_us = match at_us {
            None if switch.is_some() => return Err(NoTime),
            at_us => at_us.filter(|&it| it <= limits::COUNTER).unwrap_or(self.end_us),
        };
        // A garbled line is still its switch's report, and must keep its place among the others.
        let switch = switch.or_else(|| identity_of(&text).0);
        self.end_us = self.end_us.max(at_us);
        self.is_timed |= time_us.is_some();
        let is_ours = self.seen.len() % self.share.count == self.share.index;
        let switch = self.seen.entry(switch).or_insert_with_key(|name| {
            self.switches.extend(is_ours.then(|| name.clone()));
            is_ours.then(|| self.switches.len() - 1)
        });
        if let Some(switch) = *switch {
            let (seq, time_us) = (seq.unwrap_or_default(), time_us.unwrap_or(i64::MAX));
            self.lines.push(TraceLine { id, text, switch, seq, at_us, time_us });
        }
        Ok(())
    }

    /// The number of lines in this share.
    pub fn len(&self) -> usize {
        self.lines.len()
    }

    pub fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    /// Puts the lines in sending order, and returns the earliest `time_us` of each switch.
    pub(super) fn seal(&mut self) -> Vec<i64> {
        self.lines.sort_by_key(|line| line.at_us);
        let mut earliest = vec![i64::MAX; self.switches.len()];
        for line in self.lines.iter_mut().rev() {
            let later = earliest[line.switch];
            earliest[line.switch] = later.min(std::mem::replace(&mut line.time_us, later));
        }
        earliest
    }

    /// The gateway that a switch prefers. Shares start at different ones.
    pub(super) fn home(&self, switch: usize) -> usize {
        switch + self.share.index
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_garbled_line_is_sent_by_its_own_switch_and_in_its_place() {
        let lines = [
            r#"{"switch": "a", "seq": 1, "at_us": 5, "ops": []}"#,
            r#"{"switch": "a", "seq": "two", "at_us": 6, "ops": []}"#,
            r#"{"switch": "a", "seq": 3, "at_us": 7, "ops": [{"op": "cl"#,
            r#"{"switch": "a", "seq": 4, "at_us": 8, "ops": []}"#,
        ];
        let mut trace = Trace::new(Share { index: 0, count: 2 });
        (1..).zip(lines).for_each(|(id, line)| trace.push(id, line.into()).unwrap());
        trace.seal();
        assert_eq!(trace.switches, [Some("a".into())]);
        assert_eq!(Vec::from_iter(trace.lines.iter().map(|it| it.id)), [1, 2, 3, 4]);
    }
}

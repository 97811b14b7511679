//! Dates a change that its source didn't see happen.
//!
//! It lies between the last moment at which the source knew of no news, and the moment at which it read
//! the change. It is dated at the end. If that span is vague, the packets that it bears on are unmodelled
//! from the start to the end, so that nothing is judged on tables which may have been gone.

use std::time::{Duration, Instant};

use hopcheck_model::{Hook, Match, Op, Unmodelled};

/// The default longest wait. A busy machine holds a thread up for less all the time.
const LONGEST_SHARP: Duration = Duration::from_millis(50);
/// For a change of more routes, one rule covers all packets.
const MOST_RULES: usize = 1000;

#[derive(Clone, Copy, Debug)]
pub struct Span {
    pub since: Instant,
    pub until: Instant,
}

impl Span {
    pub fn until_now(since: Instant) -> Self {
        Self { since, until: Instant::now() }
    }

    pub fn is_vague(self) -> bool {
        self.until > self.since + LONGEST_SHARP
    }

    /// The reports to date at a vague span's start and at its end, ahead of its change.
    pub fn doubts_for(change: &[Op]) -> [Vec<Op>; 2] {
        let of_route = |op: &Op| {
            let (vrf, dst) = op.route().filter(|_| change.len() <= MOST_RULES)?;
            Some((Match::route(vrf, dst), Some(Hook::Route { length: dst.length() })))
        };
        let packets: Option<Vec<_>> = change.iter().map(of_route).collect();
        let rule = |((matching, hook), number): (_, usize)| {
            let (id, why) =
                (format!("undated {number}"), "nobody saw just when this changed".into());
            let rule = Unmodelled { id: id.as_str().into(), matching, hook, why };
            (Op::SetUnmodelled(rule.into()), Op::DeleteUnmodelled { id: id.into() })
        };
        let packets = packets.unwrap_or_else(|| vec![(Match::ANY, None)]);
        let (begin, end) = packets.into_iter().zip(1..).map(rule).unzip();
        [begin, end]
    }
}

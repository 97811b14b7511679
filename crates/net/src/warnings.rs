//! Keeps a peer that is turned away, and tries again at once, from flooding the node's log.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::LinkError;

const QUIET: Duration = Duration::from_secs(10);
const MOST_KEPT: usize = 256;

/// Those that were given lately, the oldest first.
#[derive(Default)]
pub(crate) struct Warnings(Mutex<VecDeque<(Instant, (IpAddr, String))>>);

impl Warnings {
    /// If it is none, it counts as given.
    pub fn is_repeat(&self, from: IpAddr, error: &LinkError) -> bool {
        let (warning, mut given) = ((from, error.to_string()), self.0.lock());
        while given.pop_front_if(|(at, _)| at.elapsed() > QUIET).is_some() {}
        let is_repeat = given.iter().any(|(_, it)| *it == warning);
        if !is_repeat && given.len() < MOST_KEPT {
            given.push_back((Instant::now(), warning));
        }
        is_repeat
    }
}

#[test]
fn only_the_same_refusal_of_the_same_machine_is_a_repeat() {
    let warnings = Warnings::default();
    let repeats = [(1, "old"), (1, "old"), (2, "old"), (1, "revoked")].map(|(host, why)| {
        warnings.is_repeat([127, 0, 0, host].into(), &LinkError::Refused(why.into()))
    });
    assert_eq!(repeats, [false, true, false, false]);
}

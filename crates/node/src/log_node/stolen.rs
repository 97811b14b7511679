//! Tells the log how much processor time its virtual machine is denied.
//!
//! A leader that falls behind can't tell whether another would keep up. But stolen time is the fault of its
//! host, and not of the load, and every node can measure its own.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use hopcheck_log::{Log, Stolen};

use crate::process::machine_ticks;

const EVERY: Duration = Duration::from_secs(1);
/// A host's other guests are busy in bursts, which are over before a handover would have paid.
const SECONDS: u64 = 4;

pub async fn follow(log: &Log) -> Infallible {
    let mut readings = VecDeque::new();
    loop {
        readings.push_back(machine_ticks());
        if readings.len() > SECONDS as usize
            && let (Some(old), Some(new)) = (readings.pop_front(), readings.back())
        {
            log.set_stolen(between(old, *new));
        }
        tokio::time::sleep(EVERY).await;
    }
}

fn between(old: [u64; 3], new: [u64; 3]) -> Stolen {
    let [idle, stolen, all] = [0, 1, 2].map(|it| new[it].saturating_sub(old[it]));
    Stolen {
        percent_of_a_core: (stolen / SECONDS) as u32,
        percent_of_wanted: (100 * stolen / all.saturating_sub(idle).max(1)) as u32,
    }
}

#[test]
fn idle_cores_do_not_thin_the_share_out() {
    let stolen = between([7, 7, 7], [2407, 407, 3207]);
    assert_eq!((stolen.percent_of_a_core, stolen.percent_of_wanted), (100, 50));
}

//! When a replica's rewind gives way to its other orders, and to the machine's other threads.

use std::collections::VecDeque;
use std::time::Duration;

use hopcheck_cluster::message::{Feed, FeedMode, FromReplica, News, ToReplica};
use hopcheck_cluster::{Replica, Slice};
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::worker::Order;

/// Steps that another replica judges wait this long, since with large pieces each pause is dear. No
/// longer, or the leader would take the replica for one that trails.
const LONGEST: Duration = Duration::from_millis(700);
/// A replica is alone if it has had steps to judge in this time, and its partner has had none.
const RECENT: Duration = Duration::from_millis(100);

/// A rewind that needs no more of a core than this never rests, since its findings are due in a second.
const SHORT: Duration = Duration::from_millis(300);
/// A longer one looks this often at how long it has had to wait for a core.
const STINT: Duration = Duration::from_millis(20);
/// It rests for up to so many times as long as it has worked.
const MOST_REST: u32 = 3;
const NAP: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct Pacer {
    /// When it was last sent steps to judge, and steps that a partner judges.
    judged: Option<Instant>,
    shared: Option<Instant>,
    /// How much of a core the rewind under way has had.
    worked: Duration,
}

impl Pacer {
    pub fn note_feed(&mut self, feed: &Feed) {
        match feed.mode {
            FeedMode::Judge => self.judged = Some(Instant::now()),
            _ if feed.steps.is_empty() => {}
            _ => self.shared = Some(Instant::now()),
        }
    }

    fn is_alone(&self) -> bool {
        let is_recent = |at: Option<Instant>| at.is_some_and(|at| at.elapsed() < RECENT);
        is_recent(self.judged) && !is_recent(self.shared)
    }

    /// Goes on with a rewind for a while, and moves the orders that come meanwhile to `waiting`.
    pub fn rewind(
        &mut self,
        replica: &mut Replica,
        orders: &mut mpsc::UnboundedReceiver<Order>,
        waiting: &mut VecDeque<Order>,
    ) -> Option<FromReplica> {
        let (start, mut slice, mut has_urgent) = (Instant::now(), Slice::default(), false);
        let (is_alone, mut stint) = (self.is_alone(), Stint::begin());
        let response = replica.go_on_rewinding(is_alone, || {
            let mut rest = stint.rest(&mut self.worked);
            if is_alone || self.worked < SHORT {
                rest = Duration::ZERO;
            }
            loop {
                while let Ok(order) = orders.try_recv() {
                    has_urgent |= is_urgent(&order, is_alone);
                    waiting.push_back(order);
                }
                if has_urgent || rest < NAP {
                    break;
                }
                #[expect(
                    clippy::disallowed_methods,
                    reason = "a simulated rewind takes no time, so never rests"
                )]
                std::thread::sleep(NAP);
                (rest, stint) = (rest - NAP, Stint::begin());
            }
            let elapsed = start.elapsed();
            let is_overdue = elapsed >= LONGEST && !waiting.is_empty();
            slice.is_over(elapsed) && (has_urgent || is_overdue)
        });
        if response.is_some() {
            self.worked = Duration::ZERO;
        }
        // More have come while it returned to the present.
        waiting.extend(std::iter::from_fn(|| orders.try_recv().ok()));
        response
    }
}

/// If a rewind has had to wait for a core, so have gateways and the replicas that judge. Their delays
/// would make more reports late, so it leaves the core to them for a while.
struct Stint {
    began: Instant,
    used: Duration,
}

impl Stint {
    fn begin() -> Self {
        let used = clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default();
        Self { began: Instant::now(), used }
    }

    /// How long to rest now. It adds the work since the last look to `total`.
    fn rest(&mut self, total: &mut Duration) -> Duration {
        if self.began.elapsed() < STINT {
            return Duration::ZERO;
        }
        let old = std::mem::replace(self, Self::begin());
        let worked = self.used.saturating_sub(old.used);
        *total += worked;
        let waited = (self.began - old.began).saturating_sub(worked);
        waited.saturating_sub(worked / 8).min(worked) * MOST_REST
    }
}

/// A question can wait for a replica that has a partner, since the leader then asks that one.
fn is_urgent(order: &Order, is_alone: bool) -> bool {
    match order {
        Order::Message(ToReplica::Feed(feed)) => feed.mode == FeedMode::Judge,
        Order::Message(ToReplica::Ask { .. }) => is_alone,
        Order::Message(ToReplica::News(news)) => matches!(news, News::Start(_)),
        _ => true,
    }
}

//! When a replica's rewind gives way to its other orders.

use std::collections::VecDeque;
use std::time::Duration;

use hopcheck_cluster::message::{Feed, FromReplica, Share, ToReplica};
use hopcheck_cluster::{Replica, Slice};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::worker::Order;

/// Steps that another replica judges wait this long, since with large pieces each pause is dear. No
/// longer, or the leader would take the replica for one that trails.
const LONGEST: Duration = Duration::from_millis(700);
/// A replica is alone if it has had steps to judge in this time, and its partner has had none.
const RECENT: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Pacer {
    /// When it was last sent steps to judge, and steps that a partner judges.
    judged: Option<Instant>,
    shared: Option<Instant>,
}

impl Pacer {
    pub fn note_feed(&mut self, feed: &Feed) {
        match feed.share {
            Share::All => self.judged = Some(Instant::now()),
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
        &self,
        replica: &mut Replica,
        orders: &mut mpsc::UnboundedReceiver<Order>,
        waiting: &mut VecDeque<Order>,
    ) -> Option<FromReplica> {
        let (start, mut slice, mut has_urgent) = (Instant::now(), Slice::default(), false);
        let is_alone = self.is_alone();
        let response = replica.go_on_rewinding(is_alone, || {
            while let Ok(order) = orders.try_recv() {
                has_urgent |= is_urgent(&order, is_alone);
                waiting.push_back(order);
            }
            let elapsed = start.elapsed();
            let is_overdue = elapsed >= LONGEST && !waiting.is_empty();
            slice.is_over(elapsed) && (has_urgent || is_overdue)
        });
        // More have come while it returned to the present.
        waiting.extend(std::iter::from_fn(|| orders.try_recv().ok()));
        response
    }
}

/// A question can wait for a replica that has a partner, since the leader then asks that one.
fn is_urgent(order: &Order, is_alone: bool) -> bool {
    match order {
        Order::Message(ToReplica::Feed(feed)) => feed.share == Share::All,
        Order::Message(ToReplica::Ask { .. }) => is_alone,
        _ => true,
    }
}

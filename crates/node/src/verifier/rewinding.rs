//! When a replica's rewind gives way to its other orders.

use std::collections::VecDeque;
use std::time::Duration;

use hopcheck_cluster::message::{Feed, FromReplica, Share, ToReplica};
use hopcheck_cluster::{Replica, Slice};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::worker::Order;

/// Steps that another replica judges wait longer, since each pause costs a way back and forth. But
/// the leader stops sending, even what is urgent, once many are unanswered.
const LONGEST: Duration = Duration::from_millis(300);
const MOST_WAITING: usize = 192;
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
        let response = replica.go_on_rewinding(self.is_alone(), || {
            while let Ok(order) = orders.try_recv() {
                has_urgent |= is_urgent(&order);
                waiting.push_back(order);
            }
            let elapsed = start.elapsed();
            let is_overdue = waiting.len() >= if elapsed < LONGEST { MOST_WAITING } else { 1 };
            slice.is_over(elapsed) && (has_urgent || is_overdue)
        });
        // More have come while it returned to the present.
        waiting.extend(std::iter::from_fn(|| orders.try_recv().ok()));
        response
    }
}

fn is_urgent(order: &Order) -> bool {
    !matches!(order, Order::Message(ToReplica::Feed(feed)) if feed.share != Share::All)
}

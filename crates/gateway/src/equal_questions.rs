//! Lets equal questions share an answer, so that a crowd costs the cluster no more than two askers.
//!
//! An answer must take in all that was acknowledged before its question came. So those who come while
//! one is being worked out don't get it, but share the next.

use std::sync::{Arc, Weak};

use foldhash::HashMap;
use futures::FutureExt;
use futures::future::{BoxFuture, WeakShared};
use parking_lot::Mutex;

use crate::questions::Lines;

#[derive(Default)]
pub(crate) struct EqualQuestions(Mutex<HashMap<Vec<u8>, Weak<Queue>>>);

/// Those who ask one question.
#[derive(Default)]
struct Queue {
    asking: tokio::sync::Mutex<()>,
    /// The answer that hasn't been asked for yet.
    next: Mutex<Option<WeakShared<BoxFuture<'static, Lines>>>>,
}

impl EqualQuestions {
    /// `ask` must do nothing until it is polled. It is dropped once nobody waits for it.
    pub fn share(
        &self,
        question: Vec<u8>,
        ask: BoxFuture<'static, Lines>,
    ) -> impl Future<Output = Lines> + use<> {
        let queue = self.queue_for(question);
        let mut next = queue.next.lock();
        next.as_ref().and_then(WeakShared::upgrade).unwrap_or_else(|| {
            let queue = queue.clone();
            let in_turn = async move {
                let _turn = queue.asking.lock().await;
                queue.next.lock().take();
                ask.await
            };
            let answer = in_turn.boxed().shared();
            *next = answer.downgrade();
            answer
        })
    }

    fn queue_for(&self, question: Vec<u8>) -> Arc<Queue> {
        let mut queues = self.0.lock();
        queues.retain(|_, queue| queue.strong_count() > 0);
        let known = queues.entry(question).or_default();
        let queue = known.upgrade().unwrap_or_default();
        *known = Arc::downgrade(&queue);
        queue
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;
    use tokio::time::{Instant, sleep, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn nobody_gets_an_answer_that_was_begun_before_they_asked() {
        let (questions, start) = (EqualQuestions::default(), Instant::now());
        let begun_at = async |(question, asked_s, patience_s): (u8, u64, u64)| {
            sleep(Duration::from_secs(asked_s)).await;
            let ask = async move {
                let begun_s = start.elapsed().as_secs();
                sleep(Duration::from_secs(10)).await;
                Ok(vec![begun_s.to_string()])
            };
            let answer = questions.share(vec![question], ask.boxed());
            let answer = timeout(Duration::from_secs(patience_s), answer).await;
            answer.map_or("gone".into(), |lines| lines.unwrap().concat())
        };
        let askers = [(0, 0, 99), (0, 1, 12), (0, 2, 99), (1, 3, 99), (0, 11, 10), (0, 22, 99)];
        assert_eq!(join_all(askers.map(&begun_at)).await, ["0", "gone", "10", "3", "gone", "22"]);
    }
}

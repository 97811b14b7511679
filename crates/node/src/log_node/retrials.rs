//! Has the shards make the alarms' retrials, one at a time.
//!
//! One that waits for its turn, or for a shard that is down, keeps its place while the alarms' rounds go on.
//! That wait says nothing of how complex it is.

use std::sync::Arc;
use std::time::Duration;

use hopcheck_cluster::message::{Packed, Question, Response, Role, Trial};
use hopcheck_cluster::{Leader, Responses};
use hopcheck_faults::{Alarms, Retrial};
use hopcheck_model::{Judgement, Step};
use tokio::time::{Instant, timeout_at};

use super::faults::Background;
use super::requests::{Asked, Stop};

/// They go on for this long between two rounds, with a pause as long after them.
const BETWEEN_ROUNDS: Duration = Duration::from_millis(500);
/// One that the shards are at for longer counts as too complex. Root causes wait no longer for one.
const LONGEST: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Retrials<'a>(Option<Pending<'a>>);

struct Pending<'a> {
    number: u64,
    retrial: Arc<Retrial>,
    asked: Asked<'a>,
    asked_at: Instant,
    /// Since when a replica has been at it.
    begun_at: Option<Instant>,
}

impl<'a> Retrials<'a> {
    /// Hands in the judgements that come before the next round. Returns how long to pause.
    pub async fn make(
        &mut self,
        serving: &Background<'a>,
        alarms: &mut Alarms,
    ) -> Result<Duration, Stop> {
        self.0.take_if(|it| !alarms.awaits(it.number, &it.retrial));
        let (started, mut pause) = (Instant::now(), Duration::ZERO);
        while pause < BETWEEN_ROUNDS {
            let mut pending = match self.0.take() {
                Some(pending) => pending,
                None => match alarms.poll_retrial() {
                    Some(next) => Pending::new(serving, next).await?,
                    None => break,
                },
            };
            let Some(judgement) = pending.judgement(serving, started + BETWEEN_ROUNDS).await?
            else {
                if pending.asked_at.elapsed() >= LONGEST {
                    alarms.handle_slow_retrial();
                }
                self.0 = Some(pending);
                break;
            };
            alarms.handle_retried(pending.number, &judgement, &*serving.network()?);
            pause = started.elapsed();
        }
        Ok(pause.min(BETWEEN_ROUNDS))
    }
}

impl<'a> Pending<'a> {
    async fn new(
        serving: &Background<'a>,
        (number, retrial): (u64, Arc<Retrial>),
    ) -> Result<Self, Stop> {
        let mut targets = serving.node.ledger.head().targets;
        let mut packed =
            |step: &Step| Packed::new(&Step { entangled: targets.note_step(step), ..step.clone() });
        let steps =
            vec![(packed(&retrial.undo), Role::Given), (packed(&retrial.redo), Role::Judged(0))];
        let asked = serving.put(Question::Try(Trial { steps, ..Trial::default() })).await?;
        Ok(Self { number, retrial, asked, asked_at: Instant::now(), begun_at: None })
    }

    /// `None` if there is none by then.
    async fn judgement(
        &mut self,
        serving: &Background<'a>,
        deadline: Instant,
    ) -> Result<Option<Judgement>, Stop> {
        let id = self.asked.id();
        // A wait that is given up must not take the responses with it.
        let _ = timeout_at(
            deadline,
            serving.office.until(move |it| it.has_responses(id).then_some(())),
        )
        .await;
        let look =
            move |it: &mut Leader| (it.take_responses(id), it.is_ready() && it.is_answering(id));
        let (responses, is_begun) = serving.office.call(look).await?;
        let Some(Responses { parts, .. }) = responses else {
            self.begun_at = is_begun.then(|| self.begun_at.unwrap_or_else(Instant::now));
            let is_too_slow = self.begun_at.is_some_and(|it| it.elapsed() >= LONGEST);
            return Ok(is_too_slow.then(Judgement::too_complex));
        };
        let mut whole = Judgement::default();
        for part in parts {
            match part {
                Response::Tried(it) => it.exceptions.into_iter().for_each(|it| whole.merge(it.1)),
                _ => whole.merge(Judgement::too_complex()),
            }
        }
        Ok(Some(whole))
    }
}

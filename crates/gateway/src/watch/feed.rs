//! The latest verdicts and notices, read from the leader once for all of a gateway's watchers.
//!
//! The pages that are kept follow each other with no gap, and are of one log. No watcher holds the
//! feed up: one that falls behind them goes back to a link of its own.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use hopcheck_api::{BATCH_BYTES, Verdict, WatchRequest, WatchResponse};
use hopcheck_uplink::BEAT;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use crate::questions::Questions;

const KEPT_BYTES: usize = 16 << 20;
/// A page is a write to every watcher, so entries gather for this long for each of them.
const GATHERING_A_WATCHER: Duration = Duration::from_micros(200);
const LONGEST_GATHERING: Duration = Duration::from_millis(25);

/// Where a cursor stands. An entry is at the place just before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    position: Option<u64>,
    skip: u64,
}

impl Place {
    fn of(cursor: &WatchRequest) -> Self {
        Self { position: cursor.from, skip: cursor.skip }
    }
}

/// Entries that follow each other.
pub(crate) struct Page {
    start: Place,
    pub response: WatchResponse,
    messages: OnceLock<Vec<WatchResponse>>,
    text: OnceLock<Bytes>,
}

impl Page {
    pub(super) fn new(start: &WatchRequest, response: WatchResponse) -> Self {
        Self { start: Place::of(start), response, messages: OnceLock::new(), text: OnceLock::new() }
    }

    pub fn resume(&self) -> &WatchRequest {
        resume_of(&self.response)
    }

    /// As messages that a stock client accepts.
    pub fn messages(&self) -> Vec<WatchResponse> {
        let encode =
            || self.response.clone().split().iter().map(WatchResponse::pre_encoded).collect();
        self.messages.get_or_init(encode).clone()
    }

    /// As lines of JSON.
    pub fn text(&self) -> Bytes {
        let lines = self.response.verdicts.iter().map(|it| it.clone().into_json() + "\n");
        self.text.get_or_init(|| String::from_iter(lines).into()).clone()
    }

    fn rest_from(&self, cursor: &WatchRequest) -> Self {
        let mut next = self.start;
        let is_seen = |entry: &&Verdict| {
            let skip = if entry.position == next.position { next.skip } else { 0 };
            next = Place { position: entry.position, skip: skip + 1 };
            next <= Place::of(cursor)
        };
        let verdicts = self.response.verdicts.iter().skip_while(is_seen).cloned().collect();
        Self::new(
            cursor,
            WatchResponse { verdicts, resume: self.response.resume.clone(), ..Default::default() },
        )
    }
}

fn resume_of(response: &WatchResponse) -> &WatchRequest {
    response.resume.as_ref().expect("a response says how to resume until it is split")
}

fn weight_bytes(entries: &[Verdict]) -> usize {
    entries.iter().map(|it| size_of::<Verdict>() + it.switch.len() + it.json.len()).sum()
}

#[derive(Default)]
struct Kept {
    pages: VecDeque<Arc<Page>>,
    bytes: usize,
    /// Where the next page begins. It names no log until the leader has answered.
    end: WatchRequest,
}

impl Kept {
    fn push(&mut self, response: WatchResponse) {
        let page = Page::new(&self.end, response);
        if page.resume().log != self.end.log {
            *self = Self { end: page.resume().clone(), ..Self::default() };
            return;
        }
        let weigh = |page: &Page| size_of::<Page>() + weight_bytes(&page.response.verdicts);
        while self.bytes > KEPT_BYTES {
            self.bytes -= weigh(&self.pages.pop_front().expect("the bytes are of some page"));
        }
        (self.end, self.bytes) = (page.resume().clone(), self.bytes + weigh(&page));
        self.pages.push_back(page.into());
    }

    fn reaches_back_to(&self, cursor: &WatchRequest) -> bool {
        let start = self.pages.front().map_or(Place::of(&self.end), |page| page.start);
        cursor.log == self.end.log && !cursor.log.is_empty() && start <= Place::of(cursor)
    }

    fn page_at(&self, cursor: &WatchRequest) -> Option<Arc<Page>> {
        let place = Place::of(cursor);
        let page =
            self.pages.get(self.pages.partition_point(|it| Place::of(it.resume()) <= place))?;
        Some(if page.start == place { page.clone() } else { page.rest_from(cursor).into() })
    }
}

/// It follows the leader only while it has a subscriber.
#[derive(Default)]
pub(crate) struct Feed(Mutex<Weak<Following>>);

struct Following {
    kept: watch::Receiver<Kept>,
    _task: AbortOnDropHandle<()>,
}

pub(super) struct Subscription {
    kept: watch::Receiver<Kept>,
    _following: Arc<Following>,
}

impl Feed {
    pub(super) fn subscribe(&self, questions: &Questions) -> Subscription {
        let mut current = self.0.lock();
        let following = current.upgrade().unwrap_or_else(|| {
            let (publish, kept) = watch::channel(Kept::default());
            let task = tokio::spawn(follow(questions.clone(), publish));
            Arc::new(Following { kept, _task: AbortOnDropHandle::new(task) })
        });
        *current = Arc::downgrade(&following);
        Subscription { kept: following.kept.clone(), _following: following }
    }
}

impl Subscription {
    pub fn reaches_back_to(&self, cursor: &WatchRequest) -> bool {
        self.kept.borrow().reaches_back_to(cursor)
    }

    /// Waits for what follows the cursor. Gives nothing if the feed no longer has that.
    pub async fn page_at(&mut self, cursor: &WatchRequest) -> Option<Arc<Page>> {
        let has_news =
            |it: &Kept| !it.reaches_back_to(cursor) || Place::of(&it.end) > Place::of(cursor);
        let kept = self.kept.wait_for(has_news).await.ok()?;
        kept.reaches_back_to(cursor).then(|| kept.page_at(cursor))?
    }
}

async fn follow(questions: Questions, publish: watch::Sender<Kept>) {
    loop {
        let responses = questions.watch_on_own_link(WatchRequest::default());
        let mut responses = std::pin::pin!(responses.peekable());
        let mut due = Instant::now();
        while let Some(Ok(mut page)) = responses.next().await {
            let (log, mut bytes) = (resume_of(&page).log.clone(), weight_bytes(&page.verdicts));
            let goes_on =
                |next: &Result<_, _>| next.as_ref().is_ok_and(|it| resume_of(it).log == log);
            while (1..BATCH_BYTES).contains(&bytes)
                && Instant::now() < due
                && let Ok(Some(Ok(next))) =
                    timeout_at(due, responses.as_mut().next_if(goes_on)).await
            {
                bytes += weight_bytes(&next.verdicts);
                page.verdicts.extend(next.verdicts);
                page.resume = next.resume;
            }
            publish.send_modify(|kept| kept.push(page));
            let gathering = GATHERING_A_WATCHER.saturating_mul(publish.receiver_count() as u32);
            due = Instant::now() + gathering.min(LONGEST_GATHERING);
        }
        publish.send_replace(Kept::default());
        sleep(BEAT).await;
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// The cursor that has seen these entries.
    fn cursor_after(seen: &[Verdict]) -> WatchRequest {
        let from = seen.last().map_or(Some(1), |it| it.position);
        let skip = seen.iter().filter(|it| it.position == from).count() as u64;
        WatchRequest { from, skip, log: "a".into(), ..WatchRequest::default() }
    }

    fn read(kept: &Kept, mut cursor: WatchRequest) -> Vec<Verdict> {
        let next = || kept.page_at(&cursor).inspect(|page| cursor = page.resume().clone());
        std::iter::from_fn(next).flat_map(|page| page.response.verdicts.clone()).collect()
    }

    #[test]
    fn a_cursor_anywhere_gets_each_later_entry_once_however_the_pages_were_cut() {
        for seed in 0..100 {
            let (mut random, mut position) = (StdRng::seed_from_u64(seed), 1);
            let entry = |id| {
                position += random.random_range(0..2);
                Verdict { id, position: Some(position), ..Verdict::default() }
            };
            let (all, mut kept, mut sent) =
                (Vec::from_iter((0..30).map(entry)), Kept::default(), 0);
            for end in (0..=30).filter(|end| end % 30 == 0 || random.random_bool(0.3)) {
                let verdicts = all[std::mem::replace(&mut sent, end)..end].to_vec();
                kept.push(WatchResponse {
                    verdicts,
                    resume: Some(cursor_after(&all[..end])),
                    ..Default::default()
                });
            }
            for seen in 0..=30 {
                assert_eq!(read(&kept, cursor_after(&all[..seen])), all[seen..], "seed {seed}");
                let from = Some(seen as u64 + 1);
                let later = &all[all.partition_point(|it| it.position < from)..];
                assert_eq!(read(&kept, WatchRequest { from, ..cursor_after(&[]) }), later);
            }
        }
    }

    #[test]
    fn a_cursor_that_is_far_behind_or_of_another_log_is_not_served() {
        let json = " ".repeat(KEPT_BYTES / 2);
        let entry = |at| Verdict { position: Some(at), json: json.clone(), ..Verdict::default() };
        let (all, mut kept) = (Vec::from_iter((1..=4).map(entry)), Kept::default());
        for end in 0..=4_usize {
            let verdicts = all[end.saturating_sub(1)..end].to_vec();
            kept.push(WatchResponse {
                verdicts,
                resume: Some(cursor_after(&all[..end])),
                ..Default::default()
            });
        }
        let is_served = |kept: &Kept, seen| kept.reaches_back_to(&cursor_after(&all[..seen]));
        assert_eq!([1, 2, 4].map(|seen| is_served(&kept, seen)), [false, true, true]);
        let resume = Some(WatchRequest { log: "b".into(), ..cursor_after(&[]) });
        kept.push(WatchResponse { verdicts: Vec::new(), resume, ..Default::default() });
        assert!(!is_served(&kept, 4));
    }
}

//! Serves watches. Each begins on a link of its own to the leader, which vets its [`cursor`] and sends
//! it the past. One with no end then reads the gateway's one [`feed`], for as long as it keeps up.

mod cursor;
mod feed;

use std::sync::Arc;

use futures::stream::{BoxStream, TryStreamExt};
use hopcheck_api::WatchRequest;
use tonic::Status;

pub(crate) use self::feed::{Feed, Page};
use crate::questions::Questions;

impl Questions {
    pub fn watch(&self, mut cursor: WatchRequest) -> BoxStream<'static, Result<Arc<Page>, Status>> {
        let questions = self.clone();
        // If the reader has gone, this task is about to be dropped, so no failure to send matters.
        self.stream(async move |out| {
            let mut feed = cursor.until.is_none().then(|| questions.feed.subscribe(&questions));
            loop {
                let mut own = questions.watch_on_own_link(cursor.clone());
                loop {
                    let Some(response) = own.try_next().await? else { return Ok(()) };
                    let page = Page::new(&cursor, response);
                    cursor = page.resume().clone();
                    drop(out.send(Ok(page.into())).await);
                    if feed.as_ref().is_some_and(|it| it.reaches_back_to(&cursor)) {
                        break;
                    }
                }
                drop(own);
                while let Some(feed) = &mut feed
                    && let Some(page) = feed.page_at(&cursor).await
                {
                    cursor = page.resume().clone();
                    drop(out.send(Ok(page)).await);
                }
            }
        })
    }
}

//! A gRPC call's responses, which outlive their reader for as long as the call's requests are stuck.
//!
//! A call is reset once both of its halves are dropped. But requests that wait for room can't be, and a gateway
//! makes no room for a call that isn't read. Such calls would pile up, and at last fill their connection. So one
//! that is left is read on, for nothing, until its requests have gone. Both halves then go together, since
//! a gateway would take the end of the requests alone for the end of the input.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

pub(super) struct Responses<S: Stream + Unpin + Send + 'static>(Arc<Mutex<Halves<S>>>);

struct Halves<S> {
    responses: Option<S>,
    /// Its end ends the reading.
    _alive: Option<oneshot::Sender<()>>,
}

impl<S: Stream + Unpin + Send + 'static> Responses<S> {
    /// Also returns the requests that are to be sent.
    pub fn to<R: Stream>(requests: R) -> (Self, impl Stream<Item = R::Item> + use<R, S>) {
        let halves = Arc::new(Mutex::new(Halves { responses: None, _alive: None }));
        let kept = halves.clone();
        (Self(halves), requests.inspect(move |_| drop(Arc::clone(&kept))))
    }

    pub fn begin(&self, responses: S) {
        self.0.lock().responses = Some(responses);
    }

    pub async fn next(&self) -> Option<S::Item> {
        poll_fn(|context| self.0.lock().poll_next(context)).await
    }
}

impl<S: Stream + Unpin> Halves<S> {
    fn poll_next(&mut self, context: &mut std::task::Context) -> Poll<Option<S::Item>> {
        self.responses.as_mut().map_or(Poll::Ready(None), |it| it.poll_next_unpin(context))
    }
}

impl<S: Stream + Unpin + Send + 'static> Drop for Responses<S> {
    fn drop(&mut self) {
        let Ok(runtime) = Handle::try_current() else { return };
        let ((alive, gone), halves) = (oneshot::channel(), Arc::downgrade(&self.0));
        self.0.lock()._alive = Some(alive);
        let rest = futures::stream::poll_fn(move |context| {
            halves.upgrade().map_or(Poll::Ready(None), |it| it.lock().poll_next(context))
        });
        runtime.spawn(rest.map(drop).take_until(gone).count());
    }
}

#[cfg(test)]
mod tests {
    use futures::SinkExt;
    use futures::channel::mpsc;

    use super::*;

    #[tokio::test]
    async fn a_call_that_is_left_is_read_until_its_requests_go_and_goes_with_them() {
        let (responses, requests) = Responses::to(futures::stream::pending::<()>());
        let (mut gateway, received) = mpsc::channel(0);
        responses.begin(received);
        drop(responses);
        for response in 0..10 {
            gateway.send(response).await.unwrap();
        }
        drop(requests);
        assert!(gateway.is_closed());
    }
}

//! A gateway with no port and no threads, for the simulation.

use std::sync::Arc;

use futures::{Stream, TryStreamExt};
use hopcheck_api::{SubmitRequest, SubmitResponse};
use hopcheck_net::{Config, Transport};
use tokio::runtime::Handle;
use tonic::Status;

use crate::call;
use crate::core::{Response, Settings};
use crate::worker::Worker;

/// One worker, which lives as long as the runtime that it was started in.
#[derive(Clone)]
pub struct InProcess(Arc<Worker>);

impl InProcess {
    pub fn start(transport: Transport, config: &Config) -> Self {
        Self(Worker::start_on(&Handle::current(), transport, config))
    }

    /// What the public API's `Submit` does once it has checked the caller.
    pub fn submit<S>(
        &self,
        settings: Settings,
        requests: S,
    ) -> impl Stream<Item = Result<SubmitResponse, Status>> + Send + use<S>
    where
        S: Stream<Item = Result<SubmitRequest, Status>> + Send + Unpin,
    {
        call::answer(self.0.clone(), settings, requests).map_ok(Response::encode)
    }
}

//! Calls that alter the log. However often one is made again, it stays with the log of its first try.

use std::sync::OnceLock;

use hopcheck_api::{ClockRequest, JsonLines, LINEAGE_HEADER};
use tonic::metadata::AsciiMetadataValue;
use tonic::{Request, Response, Status, Streaming};

use crate::{Client, Error, Stub};

pub(crate) struct Alteration<T> {
    message: T,
    log: OnceLock<AsciiMetadataValue>,
}

impl<T: Clone> Alteration<T> {
    /// The first gateway to answer may have missed a restore, so this waits to hear which is best.
    pub async fn new(client: &Client, message: T) -> Self {
        client.gateways.surveyed().await;
        Self { message, log: OnceLock::new() }
    }

    /// The request for the next try. A gateway that is old, or has never had a leader, names no log.
    pub async fn request(&self, stub: &mut Stub) -> Result<Request<T>, Status> {
        if self.log.get().is_none()
            && let Some(log) = stub.clock(ClockRequest {}).await?.metadata().get(LINEAGE_HEADER)
        {
            self.log.get_or_init(|| log.clone());
        }
        let mut request = Request::new(self.message.clone());
        if let Some(log) = self.log.get() {
            request.metadata_mut().insert(LINEAGE_HEADER, log.clone());
        }
        Ok(request)
    }
}

impl Client {
    /// As [`Self::lines`], for a call that sets something. It fails if the log is restored meanwhile.
    pub async fn alter<T: Clone>(
        &self,
        message: T,
        call: impl AsyncFn(Stub, Request<T>) -> Result<Response<Streaming<JsonLines>>, Status>,
    ) -> Result<Vec<String>, Error> {
        let alteration = Alteration::new(self, message).await;
        self.lines(async |mut stub| {
            let request = alteration.request(&mut stub).await?;
            call(stub, request).await
        })
        .await
    }
}

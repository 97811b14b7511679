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
    pub fn new(message: T) -> Self {
        Self { message, log: OnceLock::new() }
    }

    /// The request for the next try. There is none until a gateway with a leader has named the log.
    pub async fn request(&self, stub: &mut Stub) -> Result<Request<T>, Status> {
        let log = match self.log.get() {
            Some(log) => log,
            None => {
                let named =
                    stub.clock(ClockRequest {}).await?.metadata().get(LINEAGE_HEADER).cloned();
                let named =
                    named.ok_or_else(|| Status::unavailable("the gateway has no leader"))?;
                self.log.get_or_init(|| named)
            }
        };
        let mut request = Request::new(self.message.clone());
        request.metadata_mut().insert(LINEAGE_HEADER, log.clone());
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
        let alteration = Alteration::new(message);
        self.lines(async |mut stub| {
            let request = alteration.request(&mut stub).await?;
            call(stub, request).await
        })
        .await
    }
}

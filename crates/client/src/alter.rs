//! Calls that alter the log. However often one is made again, it stays with the log of its first try.

use std::sync::OnceLock;
use std::time::Instant;

use hopcheck_api::{ClockRequest, JsonLines, LINEAGE_HEADER};
use tonic::metadata::AsciiMetadataValue;
use tonic::{Request, Response, Status, Streaming};

use crate::gateways::GatewayConnection;
use crate::{Client, Error, Stub};

const RESTORED: &str = "the cluster's log has been restored or replaced since this call was made, so \
    its seq may be another change's";

/// The log that a call is for. By default it is the first that a gateway names.
#[derive(Clone, Debug, Default)]
pub struct MeantLog {
    name: OnceLock<AsciiMetadataValue>,
    /// It is none that began after this.
    known_at: Option<Instant>,
}

impl MeantLog {
    /// For a call about a `seq` that is known already. It may be made in the outage before a restore.
    pub fn existing() -> Self {
        Self { known_at: Some(Instant::now()), ..Self::default() }
    }

    /// The one that a response names, if it does.
    pub(crate) fn named_by<T>(response: &Response<T>) -> Option<Self> {
        Some(Self { name: response.metadata().get(LINEAGE_HEADER)?.clone().into(), known_at: None })
    }

    /// The request for the next try. There is none until a gateway with a leader has named the log.
    pub(crate) async fn request<T>(
        &self,
        message: T,
        stub: &mut Stub,
    ) -> Result<Request<T>, Status> {
        let mut request = Request::new(message);
        request.metadata_mut().insert(LINEAGE_HEADER, self.name(stub).await?.clone());
        Ok(request)
    }

    async fn name(&self, stub: &mut Stub) -> Result<&AsciiMetadataValue, Status> {
        if let Some(name) = self.name.get() {
            return Ok(name);
        }
        let age_us = self.known_at.map(|it| it.elapsed().as_micros() as i64);
        let clock = stub.clock(ClockRequest {}).await?;
        let name = clock.metadata().get(LINEAGE_HEADER).cloned();
        let name = name.ok_or_else(|| Status::unavailable("the gateway has no leader"))?;
        // A name ends in the time at which its log began.
        let began_us = name.to_str().ok().and_then(|it| it.rsplit('-').next()?.parse::<i64>().ok());
        match began_us.zip(age_us) {
            Some((began_us, age_us))
                if (0..age_us).contains(&(clock.get_ref().unix_us - began_us)) =>
            {
                Err(Status::failed_precondition(RESTORED))
            }
            _ => Ok(self.name.get_or_init(|| name)),
        }
    }
}

/// As [`MeantLog::request`], for a call that may be meant for any.
pub(crate) async fn request_for<T>(
    log: Option<&MeantLog>,
    message: T,
    stub: &mut Stub,
) -> Result<Request<T>, Status> {
    match log {
        Some(log) => log.request(message, stub).await,
        None => Ok(Request::new(message)),
    }
}

/// From what [`Client::lineage`] gave.
impl std::str::FromStr for MeantLog {
    type Err = tonic::metadata::errors::InvalidMetadataValue;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Ok(Self { name: name.parse::<AsciiMetadataValue>()?.into(), known_at: None })
    }
}

pub(crate) struct Alteration<T> {
    pub message: T,
    pub log: MeantLog,
}

impl<T: Clone> Alteration<T> {
    pub fn new(message: T) -> Self {
        Self { message, log: MeantLog::default() }
    }

    pub async fn request(&self, stub: &mut Stub) -> Result<Request<T>, Status> {
        self.log.request(self.message.clone(), stub).await
    }
}

impl Client {
    /// The name of the cluster's log, which a restore changes. Waits through any outage.
    pub async fn lineage(&self) -> Result<String, Error> {
        let log = MeantLog::default();
        let ask = async |mut route: GatewayConnection| {
            Ok(String::from_utf8_lossy(log.name(&mut route.stub).await?.as_bytes()).into())
        };
        self.gateways.persist(None, ask).await
    }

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

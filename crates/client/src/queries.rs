//! The calls that only read.

use std::time::Duration;

use hopcheck_api::{AuditRequest, CutRequest, JsonLines, NetworkRequest, Outcome};
use hopcheck_api::{StatusRequest, WatchRequest};
use hopcheck_model::{At, Fault, InterfacesHeading, Notice, Position, SwitchInterfaces, Verdict};
use tonic::{Response, Status, Streaming};

use crate::error::Failure;
use crate::gateways::GatewayConnection;
use crate::{Client, Error, Stub};

/// A question fails when the cluster has been out of reach for this long.
pub(crate) const PATIENCE: Duration = Duration::from_secs(10);

/// One entry of [`Client::watch`].
#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "nearly every entry is of the large variant")]
pub enum Watched {
    Verdict(Verdict),
    Notice(Notice),
    /// The verdict of an earlier change, which was `owed`.
    Settled(Verdict),
}

impl Client {
    /// Makes a call that is answered with lines of JSON, again if need be, and returns them all.
    pub async fn lines(
        &self,
        call: impl AsyncFn(Stub) -> Result<Response<Streaming<JsonLines>>, Status>,
    ) -> Result<Vec<String>, Error> {
        let attempt = async |route: GatewayConnection| {
            let mut responses = call(route.stub).await?.into_inner();
            let mut whole = JsonLines::default();
            while let Some(response) = responses.message().await? {
                whole.join(response);
            }
            Ok(whole.lines)
        };
        self.gateways.persist(Some(PATIENCE), attempt).await
    }

    /// A time names the latest position that had been logged by then.
    pub async fn locate(&self, at: Option<At>) -> Result<Option<u64>, Error> {
        let time = match at {
            None => return Ok(None),
            Some(At::Position(position)) => return Ok(Some(position.0)),
            Some(time) => time.to_string(),
        };
        let attempt = async |mut route: GatewayConnection| {
            let request = hopcheck_api::LocateRequest { time: time.clone() };
            Ok(Some(route.stub.locate(request).await?.into_inner().position))
        };
        self.gateways.persist(Some(PATIENCE), attempt).await
    }

    /// `{"position": P, "seqs": {...}}`.
    pub async fn cut(&self, position: Position) -> Result<String, Error> {
        let request = CutRequest { position: position.0 };
        Ok(self.lines(async |mut stub| stub.cut(request).await).await?.concat())
    }

    /// The cluster's description of itself, as one JSON object.
    pub async fn status(&self) -> Result<String, Error> {
        Ok(self.lines(async |mut stub| stub.status(StatusRequest {}).await).await?.concat())
    }

    /// The network as it is now, in the format of a network file.
    pub async fn network(&self) -> Result<String, Error> {
        let request = NetworkRequest { with_removed: true };
        Ok(self.lines(async |mut stub| stub.network(request).await).await?.concat())
    }

    /// The switches whose interfaces have changed since the answer that gave `after`, or all if that
    /// is empty.
    pub async fn interfaces(
        &self,
        after: &str,
    ) -> Result<(InterfacesHeading, Vec<SwitchInterfaces>), Error> {
        let request = hopcheck_api::InterfacesRequest { after: after.into() };
        let lines = self.lines(async |mut stub| stub.interfaces(request.clone()).await).await?;
        let heading = serde_json::from_str(lines.first().map_or("", String::as_str))?;
        let switches = lines[1..].iter().map(|line| serde_json::from_str(line));
        Ok((heading, switches.collect::<Result<_, _>>()?))
    }

    /// The faults that stand, on a cut with every acknowledged change. It fails if there may be others.
    pub async fn audit(&self) -> Result<Vec<Fault>, Error> {
        let lines = self.lines(async |mut stub| stub.audit(AuditRequest {}).await).await?;
        if let Some(gap) = lines.last().filter(|line| hopcheck_api::tells_of_a_gap(line)) {
            return Err(Error::Rejected(format!("the audit may lack faults: {gap}")));
        }
        Ok(lines.iter().map(|line| serde_json::from_str(line)).collect::<Result<_, _>>()?)
    }

    /// Reports final verdicts and notices in position order, each once, through any outage.
    /// Both bounds are inclusive. Without `from`, it starts after the latest verdict. After a
    /// restore it reports a notice with `restored`, and goes back to where the log was cut.
    pub async fn watch(
        &self,
        from: Option<Position>,
        until: Option<Position>,
        report: impl FnMut(Vec<Watched>) -> std::io::Result<()>,
    ) -> Result<(), Error> {
        let (from, until) = (from.map(|it| it.0), until.map(|it| it.0));
        self.follow(WatchRequest { from, until, ..WatchRequest::default() }, report).await
    }

    /// The same, for any start that the API has.
    pub async fn follow(
        &self,
        mut request: WatchRequest,
        mut report: impl FnMut(Vec<Watched>) -> std::io::Result<()>,
    ) -> Result<(), Error> {
        let attempt = async |mut route: GatewayConnection| {
            let mut responses = route.stub.watch(request.clone()).await?.into_inner();
            let (mut joiner, mut whole) = (hopcheck_api::VerdictJoiner::default(), Vec::new());
            while let Some(mut response) = responses.message().await? {
                joiner.join(&mut response.verdicts);
                whole.append(&mut response.verdicts);
                // Until the message that says how to resume, a failure would bring these again.
                let Some(resume) = response.resume else { continue };
                let entries = whole.drain(..).map(|entry| match entry.result() {
                    _ if entry.settles => entry.decode_verdict().map(Watched::Settled),
                    Outcome::Notice => serde_json::from_str(&entry.json).map(Watched::Notice),
                    _ => entry.decode_verdict().map(Watched::Verdict),
                });
                let entries = entries.collect::<Result<_, _>>().map_err(Error::from)?;
                report(entries).map_err(Error::from)?;
                request = resume;
            }
            Ok::<_, Failure>(())
        };
        self.gateways.persist(None, attempt).await
    }
}

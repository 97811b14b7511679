//! Dry runs and atomic steps, which take a whole file at once.

use std::time::Duration;

use bytes::Bytes;
use hopcheck_api::{BATCH_BYTES, Change, Heading, Key, ProposeOptions, ProposeRequest};
use hopcheck_model::Verdict;

use crate::error::Failure;
use crate::gateways::Route;
use crate::{Client, Error};

/// A busy gateway may be silent this long for each line that it is given.
const GRACE_A_LINE: Duration = Duration::from_micros(100);

/// How a file is to be judged. Unless it is a dry run, it must be atomic, and is recorded if safe.
#[derive(Clone, Debug, Default)]
pub struct Proposal {
    pub dry_run: bool,
    pub atomic: bool,
    pub deadline: Option<Duration>,
    /// As in [`SessionOptions`](crate::SessionOptions).
    pub key: Option<Key>,
}

impl Client {
    /// Returns a verdict for each line, with the line's id and in their order. They all come from one attempt, so
    /// those of a dry run are on one cut.
    pub async fn propose(
        &self,
        Proposal { dry_run, atomic, deadline, key }: Proposal,
        lines: &[(u64, Bytes)],
    ) -> Result<Vec<(u64, Verdict)>, Error> {
        let (attempt, key) = (rand::random(), key.map(String::from).unwrap_or_default());
        let options = ProposeOptions {
            dry_run,
            atomic,
            attempt,
            key,
            deadline_ms: None,
            sending: rand::random(),
        };
        let mut requests = vec![ProposeRequest { options: Some(options), ..Default::default() }];
        let mut bytes = 0;
        for (id, line) in lines {
            if bytes >= BATCH_BYTES {
                bytes = 0;
                requests.push(ProposeRequest::default());
            }
            bytes += line.len();
            let request = requests.last_mut().expect("there is a first request");
            request.changes.push(Change { id: *id, json: line.clone() });
        }
        requests.push(ProposeRequest { complete: true, ..ProposeRequest::default() });
        let attempt = async |mut route: Route| {
            let stream = tokio_stream::iter(requests.clone());
            let mut responses = route.stub.propose(stream).await?.into_inner();
            let mut verdicts: Vec<(u64, Verdict)> = Vec::new();
            while let Some(response) = responses.message().await? {
                for message in response.verdicts {
                    verdicts.push((message.id, message.decode_verdict().map_err(Error::from)?));
                }
            }
            verdicts.sort_by_key(|(id, _)| *id);
            if verdicts.len() == lines.len() { Ok(verdicts) } else { Err(Failure::ended_early()) }
        };
        let grace = GRACE_A_LINE.mul_f64(lines.len() as f64);
        let answered = self.gateways.persist_with(grace, None, attempt);
        tokio::time::timeout(deadline.unwrap_or(Duration::MAX), answered).await.unwrap_or_else(
            |_| {
                let overdue = |(id, line): &(u64, Bytes)| {
                    (*id, Heading::past_deadline(line, None, None, false))
                };
                Ok(lines.iter().map(overdue).collect())
            },
        )
    }
}

//! The calls to one switch's gNMI server. None waits for ever, and none that fails is repeated quickly.

use std::hash::BuildHasher;
use std::ops::Range;
use std::time::Duration;

use foldhash::HashSet;
use futures::TryStreamExt;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tonic::metadata::MetadataMap;
use tonic::{Code, Status};

use super::{SubscribeRequest, SubscribeResponse};
use crate::config::{Config, SwitchConfig, read_text};
use crate::grpc::{Connection, Messages, Method, decode, encode};

/// How long a first reading may go without a new path. A whole one can take minutes.
const PATIENCE: Duration = Duration::from_secs(30);
/// How long each probe in a row is given.
const PROBE_WAITS: [Duration; 3] =
    [Duration::from_secs(5), Duration::from_secs(10), Duration::from_secs(20)];
/// Refused calls count against a switch's rate limit, and failed logins can lock the account.
const PAUSES: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(60);
const PAUSE_WHILE_OUT_OF_REACH: Duration = Duration::from_secs(4);
/// A failure after so long starts the pauses afresh.
const LASTING: Duration = Duration::from_secs(10);

pub struct Paths {
    pub needed: Vec<&'static str>,
    /// A switch whose model lacks one has no such feature, and may refuse a whole subscription for it.
    pub optional: Vec<&'static str>,
}

pub struct Target {
    connection: Connection,
    login: MetadataMap,
    paths: Paths,
    /// The optional paths that it refuses, if it has been asked since it was last out of reach.
    refused: Option<Vec<&'static str>>,
    pause: Duration,
    retried_at: Instant,
}

/// A subscription, which lasts until this is dropped.
pub struct Responses {
    messages: Messages,
    /// Until the first reading ends: when it must next bring a new path, and the hashes of those so far.
    reading: Option<(Instant, HashSet<u64>)>,
}

impl Target {
    pub fn of(
        switch: &SwitchConfig,
        config: &Config,
        paths: Paths,
    ) -> anyhow::Result<Option<Self>> {
        let Some(address) = &switch.gnmi else { return Ok(None) };
        let mut login = MetadataMap::new();
        if let Some(given) = &config.gnmi_login {
            login.insert("username", given.username.parse()?);
            login.insert("password", read_text(&given.password_file)?.trim_end().parse()?);
        }
        let connection = Connection::new(address, config.switch_tls.as_ref())?;
        let (pause, retried_at) = (PAUSES.start, Instant::now());
        Ok(Some(Self { connection, login, paths, refused: None, pause, retried_at }))
    }

    pub async fn subscribe(&self) -> Result<Responses, Status> {
        let is_accepted = |path: &&&str| !self.refused.iter().flatten().any(|it| it == *path);
        let paths = self.paths.needed.iter().chain(self.paths.optional.iter().filter(is_accepted));
        self.subscribe_to(&Vec::from_iter(paths.copied())).await
    }

    async fn subscribe_to(&self, paths: &[&str]) -> Result<Responses, Status> {
        let (request, due) =
            (encode(&SubscribeRequest::for_changes_of(paths)), Instant::now() + PATIENCE);
        let call = self.connection.listen(Method::Subscribe, self.login.clone(), Some(request));
        let messages = timeout_at(due, call).await.map_err(|_| never_synced())??;
        Ok(Responses::new(messages, due))
    }

    /// A refusal needn't name its path, so each optional one is tried alone. Says whether another
    /// subscription would now ask for less.
    pub async fn has_left_out_paths_for(&mut self, failure: &Status) -> bool {
        if self.refused.is_some() || !is_about_a_path(failure) {
            return false;
        }
        let mut refused = Vec::new();
        for &path in &self.paths.optional {
            match self.read(path).await {
                Ok(()) => {}
                Err(refusal) if is_about_a_path(&refusal) => refused.push(path),
                Err(_) => return false,
            }
        }
        !self.refused.insert(refused).is_empty()
    }

    async fn read(&self, path: &str) -> Result<(), Status> {
        let mut responses = self.subscribe_to(&[path]).await?;
        while !responses.next().await?.sync_response {}
        Ok(())
    }

    pub async fn back_off(&mut self, failure: &Status) {
        if self.retried_at.elapsed() > LASTING {
            self.pause = PAUSES.start;
        }
        if failure.code() == Code::Unavailable {
            // It may come back with another release.
            (self.refused, self.pause) = (None, self.pause.min(PAUSE_WHILE_OUT_OF_REACH));
        }
        sleep(self.pause).await;
        (self.pause, self.retried_at) = (PAUSES.end.min(2 * self.pause), Instant::now());
        self.connection.redial();
    }

    /// A quiet subscription looks just like one whose cable has been cut. Returns when the call was made
    /// that the switch has answered.
    pub async fn probe(&self) -> Result<std::time::Instant, Status> {
        for wait in PROBE_WAITS {
            let (asked_at, login) = (std::time::Instant::now(), self.login.clone());
            let call = self.connection.call(Method::GnmiCapabilities, login, Default::default());
            match timeout(wait, call).await {
                Ok(Err(failure)) if !is_a_sign_of_life(&failure) => return Err(failure),
                Ok(_) => return Ok(asked_at),
                Err(_) => {}
            }
        }
        Err(Status::deadline_exceeded("the switch answers no calls"))
    }
}

impl Responses {
    fn new(messages: Messages, due: Instant) -> Self {
        Self { messages, reading: Some((due, HashSet::default())) }
    }

    /// It loses nothing if it is cancelled.
    pub async fn next(&mut self) -> Result<SubscribeResponse, Status> {
        let message = self.messages.try_next();
        let message = match &self.reading {
            Some((due, _)) => timeout_at(*due, message).await.map_err(|_| never_synced())?,
            None => message.await,
        };
        let message = message?.ok_or_else(|| Status::unavailable("the switch has ended it"))?;
        let response: SubscribeResponse =
            decode(&message).map_err(|it| Status::data_loss(it.message()))?;
        if let Some(error) = response.error {
            let code = Code::from(error.code as i32);
            return Err(Status::new(
                if code == Code::Ok { Code::Unknown } else { code },
                error.message,
            ));
        }
        self.reading.take_if(|_| response.sync_response);
        if let Some((due, paths)) = &mut self.reading {
            let place = (response.update.as_ref())
                .map(|it| (&it.prefix, it.updates.first().map(|it| &it.path)));
            if paths.insert(paths.hasher().hash_one(place)) {
                *due = Instant::now() + PATIENCE;
            } else if *due < Instant::now() {
                return Err(never_synced());
            }
        }
        Ok(response)
    }
}

fn never_synced() -> Status {
    Status::deadline_exceeded("the switch sends no sync_response")
}

fn is_about_a_path(refusal: &Status) -> bool {
    matches!(refusal.code(), Code::Unimplemented | Code::NotFound | Code::InvalidArgument)
}

/// The server itself has turned down this one call, which says nothing against its subscription.
fn is_a_sign_of_life(refusal: &Status) -> bool {
    matches!(refusal.code(), Code::ResourceExhausted | Code::Unimplemented | Code::PermissionDenied)
}

#[cfg(test)]
mod tests;

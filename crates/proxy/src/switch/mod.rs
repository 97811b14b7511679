//! One switch behind the proxy. Whatever alters or reads its tables takes a [`Turn`].
//!
//! Between turns, either there is no mirror, or it has the switch's entries, and the record has its rules
//! once the reports under way have arrived.

mod batch;
mod elections;
mod enforce;
mod follow;
mod observe;
mod staging;

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use foldhash::HashMap;
use futures::FutureExt;
use serde_json::value::RawValue;
use tokio::sync::{Mutex, MutexGuard, Semaphore, watch};
use tonic::metadata::MetadataMap;
use tonic::{Code, Status};

use self::elections::Elections;
use self::staging::Staging;
use crate::config::{Aliases, Config, Mode, SwitchConfig};
use crate::grpc::{Connection, Method, decode};
use crate::mirror::Mirror;
use crate::p4::{P4Info, PipelineAction, Role, SetPipelineRequest, UpdateStatus, WriteRequest};
use crate::pipeline::Pipeline;
use crate::record::{Origin, Record};

/// More writes than this are turned away while they wait for one switch.
const MOST_WAITING: usize = 1000;
const READS_AT_ONCE: usize = 256;
/// How long a switch gets for a call that no other switch's write waits for.
const PATIENCE: Duration = Duration::from_secs(300);

/// What all the switches have in common.
pub struct Shared {
    config: Arc<Config>,
    /// By their P4Info.
    pipelines: parking_lot::Mutex<HashMap<Vec<u8>, Weak<Pipeline>>>,
    reads: Semaphore,
}

pub struct Switch {
    pub device_id: u64,
    pub connection: Connection,
    pub elections: Elections,
    pub record: Arc<Record>,
    ports: Aliases,
    shared: Arc<Shared>,
    known: Mutex<Known>,
    /// `None` until this proxy has seen one set, or the record has told what an earlier proxy saw.
    staging: watch::Sender<Option<Staging>>,
    /// What the file said at the start, and what that and the record came to.
    first_noted: Option<Staging>,
    recalled: OnceLock<Staging>,
    waiting: Semaphore,
}

/// What the proxy knows of a switch's tables.
#[derive(Default)]
struct Known {
    mirror: Option<Mirror>,
}

/// One call's exclusive use of a switch.
struct Turn<'a> {
    switch: &'a Switch,
    known: MutexGuard<'a, Known>,
}

/// A controller's call that alters a switch.
pub struct Caller {
    method: Method,
    metadata: MetadataMap,
    message: Bytes,
    origin: Origin,
}

impl Shared {
    pub fn new(config: Arc<Config>) -> Self {
        Self { config, pipelines: Default::default(), reads: Semaphore::new(READS_AT_ONCE) }
    }
}

impl Caller {
    pub fn new(
        method: Method,
        controller: Option<SocketAddr>,
        mut metadata: MetadataMap,
        message: Bytes,
    ) -> Result<Self, Status> {
        let expect = metadata
            .remove("hopcheck-expect")
            .map(|it| serde_json::from_slice::<Box<RawValue>>(it.as_bytes()));
        let bad = |error| Status::invalid_argument(format!("hopcheck-expect isn't JSON: {error}"));
        let origin = Origin { controller, expect: expect.transpose().map_err(bad)? };
        Ok(Self { method, metadata, message, origin })
    }
}

impl Switch {
    pub fn new(
        own: &SwitchConfig,
        address: &str,
        shared: Arc<Shared>,
        record: Arc<Record>,
    ) -> anyhow::Result<Self> {
        Ok(Self {
            device_id: own
                .device_id
                .with_context(|| format!("{:?} needs a `device_id`", own.name))?,
            connection: Connection::new(address, shared.config.switch_tls.as_ref())?,
            elections: Elections::default(),
            first_noted: Staging::noted(&shared.config, &own.name),
            recalled: OnceLock::new(),
            record,
            ports: own.ports.clone(),
            shared,
            known: Mutex::default(),
            staging: Default::default(),
            waiting: Semaphore::new(MOST_WAITING),
        })
    }

    pub async fn alter(&self, caller: Caller) -> Result<Bytes, Status> {
        let crowded =
            |_| Status::resource_exhausted(format!("{MOST_WAITING} writes wait for this switch"));
        let _place = self.waiting.try_acquire().map_err(crowded)?;
        let mut turn = self.turn().await;
        if caller.method == Method::Write {
            let request: WriteRequest = decode(&caller.message)?;
            if self.record.mode == Mode::Observe {
                return turn.observe_write(&caller, &request).await;
            }
            self.elections.check(
                &Role { id: request.role_id, name: request.role.clone() },
                request.election_id,
            )?;
            turn.enforce_write(&caller, &request).await
        } else {
            let request: SetPipelineRequest = decode(&caller.message)?;
            if self.record.mode == Mode::Observe {
                return turn.observe_pipeline(&caller, request.action()).await;
            }
            self.elections.check(
                &Role { id: request.role_id, name: request.role.clone() },
                request.election_id,
            )?;
            if request.action() == PipelineAction::ReconcileAndCommit {
                self.must_have_program_of(&request).await?;
            }
            turn.enforce_pipeline(&caller, request.action()).await
        }
    }

    /// Nothing tells beforehand what a switch would make of its entries under another program.
    async fn must_have_program_of(&self, request: &SetPipelineRequest) -> Result<(), Status> {
        let present = tokio::time::timeout(PATIENCE, self.read_p4info()).await;
        let present: P4Info = decode(&present.map_err(|_| too_slow())??)?;
        let next = request.config.as_ref().map(|it| it.p4info.clone()).unwrap_or_default();
        match present.tables.is_empty() || present == decode(&next)? {
            true => Ok(()),
            false => Err(Status::unimplemented(
                "hopcheck can't judge entries that are carried over to another program; use VERIFY_AND_COMMIT",
            )),
        }
    }

    async fn turn(&self) -> Turn<'_> {
        Turn { switch: self, known: self.known.lock().await }
    }

    /// A call that takes too long isn't cancelled: only its answer can tell that the switch is done.
    async fn forward(
        &self,
        caller: &Caller,
        message: Bytes,
        within: Duration,
    ) -> Result<Bytes, Status> {
        let (connection, method, metadata) =
            (self.connection.clone(), caller.method, caller.metadata.clone());
        let request = (method == Method::Write).then(|| message.clone());
        let is_cut_short = move |failure: &Status| may_go_on(request.as_ref(), failure);
        let call = async move { connection.call(method, metadata, message).await }.shared();
        let answer = tokio::time::timeout(within, call.clone()).await;
        let answer = answer.unwrap_or_else(|_| Err(too_slow()));
        if answer.as_ref().is_err_and(&is_cut_short) {
            let (lapse, late_write) = (self.record.lapse(), self.shared.config.late_write());
            tokio::spawn(async move {
                if call.await.as_ref().is_err_and(is_cut_short) {
                    tokio::time::sleep(late_write).await;
                }
                lapse.end_in_doubt();
            });
        }
        answer
    }
}

impl Turn<'_> {
    /// The record may not have what the switch has, until the switch has been read again.
    fn lose_track(&mut self) {
        self.known.mirror = None;
        self.switch.record.note_doubt();
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.switch.record.end_installs();
    }
}

fn too_slow() -> Status {
    Status::deadline_exceeded("the switch hasn't answered")
}

/// Whether the switch may still be at work on a call that has failed so. Its gRPC library, or a
/// balancer, can end a call with a status while the handler goes on.
fn may_go_on(write: Option<&Bytes>, failure: &Status) -> bool {
    let updates = write.and_then(|it| decode::<WriteRequest>(it).ok()).map(|it| it.updates.len());
    !is_rejection(failure) && updates.and_then(|it| UpdateStatus::unpack(failure, it)).is_none()
}

/// Whether a switch that fails a whole call so has done nothing.
fn is_rejection(failure: &Status) -> bool {
    use Code::*;
    matches!(
        failure.code(),
        InvalidArgument
            | NotFound
            | PermissionDenied
            | FailedPrecondition
            | Unimplemented
            | Unauthenticated
    )
}

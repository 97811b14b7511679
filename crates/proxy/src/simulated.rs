//! P4Runtime switches that keep table entries and forward no packets, for trials and tests.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::sync::{mpsc, watch};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tonic::{Code, Status};

use crate::gnmi::{Notification, SubscribeResponse};
use crate::grpc::{self, Call, Messages, Method, Service, decode, encode, only};
use crate::p4::*;
use crate::pipeline::EntryKey;
use crate::{Config, TlsFiles};

const ENTRIES_A_RESPONSE: usize = 100;

/// One server, which has a device for any `device_id`. It takes each batch in a random order, and goes
/// on with it if the caller leaves.
pub struct Switches {
    devices: Mutex<BTreeMap<u64, Device>>,
    flaws: Mutex<Flaws>,
    rng: Mutex<ChaCha8Rng>,
    on_change: OnChange,
    are_writes_stalled: watch::Sender<bool>,
    are_reads_stalled: watch::Sender<bool>,
    are_answers_stalled: Mutex<BTreeMap<u64, watch::Sender<bool>>>,
    telemetry: Mutex<Telemetry>,
}

/// What gNMI tells, which is the same for all the devices.
#[derive(Default)]
struct Telemetry {
    told: Vec<Bytes>,
    /// These follow the next subscriber's first reading.
    overtaken: Vec<(usize, Bytes)>,
    readings: usize,
    subscribers: Vec<mpsc::UnboundedSender<Bytes>>,
}

/// Holds calls back until it is dropped.
pub struct Stall(watch::Sender<bool>);

impl Stall {
    fn begin(is_stalled: &watch::Sender<bool>) -> Self {
        is_stalled.send_replace(true);
        Self(is_stalled.clone())
    }

    async fn outlast(is_stalled: &watch::Sender<bool>) {
        drop(is_stalled.subscribe().wait_for(|it| !it).await);
    }

    pub fn has_caught_one(&self) -> bool {
        self.0.receiver_count() > 0
    }
}

impl Drop for Stall {
    fn drop(&mut self) {
        self.0.send_replace(false);
    }
}

/// It is shown a device's id and entries in each state that packets could see, in their true order.
pub type OnChange = Box<dyn Fn(u64, &mut dyn Iterator<Item = &TableEntry>) + Send + Sync>;

#[derive(Clone, Copy, Default)]
pub struct Flaws {
    /// The longest that an update takes.
    pub delay: Duration,
    /// The share of updates that fail.
    pub failures: f64,
    /// The share of writes that get no proper answer, whatever became of them.
    pub lost_answers: f64,
}

#[derive(Default)]
struct Device {
    pipeline: Option<PipelineConfig>,
    entries: BTreeMap<EntryKey, TableEntry>,
    controllers: Vec<Controller>,
    highest_ids: BTreeMap<Role, Option<Uint128>>,
}

struct Controller {
    bid: Arbitration,
    stream: mpsc::UnboundedSender<Result<Bytes, Status>>,
}

/// Serves switches at the addresses that the proxy's file gives them, which must be on loopback.
pub(crate) fn serve_for(config: &Config) -> anyhow::Result<()> {
    anyhow::ensure!(
        config.switch_tls.is_none(),
        "simulated switches have no TLS; leave out `switch_tls`"
    );
    for address in BTreeSet::from_iter(config.switches.iter().flat_map(|it| &it.address)) {
        let local = address.parse().ok().filter(|it: &SocketAddr| it.ip().is_loopback());
        let problem = || {
            anyhow::anyhow!(
                "a simulated switch needs an address like 127.0.0.1:9560, not {address:?}"
            )
        };
        tokio::spawn(
            Switches::new(0, Box::new(|_, _| {}))
                .serve(grpc::listen(local.ok_or_else(problem)?)?, None)?,
        );
    }
    Ok(())
}

impl Switches {
    pub fn new(seed: u64, on_change: OnChange) -> Arc<Self> {
        let (devices, flaws, are_writes_stalled, are_reads_stalled, telemetry) = Default::default();
        let rng = ChaCha8Rng::seed_from_u64(seed).into();
        Arc::new(Self {
            devices,
            flaws,
            rng,
            on_change,
            are_writes_stalled,
            are_reads_stalled,
            are_answers_stalled: Mutex::default(),
            telemetry,
        })
    }

    pub fn serve(
        self: Arc<Self>,
        listener: TcpListener,
        tls: Option<&TlsFiles>,
    ) -> anyhow::Result<impl Future<Output = anyhow::Result<()>> + use<>> {
        grpc::serve(listener, tls, self)
    }

    pub fn stall_writes(&self) -> Stall {
        Stall::begin(&self.are_writes_stalled)
    }

    pub fn stall_reads(&self) -> Stall {
        Stall::begin(&self.are_reads_stalled)
    }

    /// The device does what it is asked, and doesn't say so.
    pub fn stall_answers(&self, device_id: u64) -> Stall {
        Stall::begin(self.are_answers_stalled.lock().entry(device_id).or_default())
    }

    pub fn publish(&self, notification: Notification) {
        let told = encode(&SubscribeResponse { update: Some(notification), ..Default::default() });
        let mut telemetry = self.telemetry.lock();
        telemetry.subscribers.retain(|it| it.send(told.clone()).is_ok());
        telemetry.told.push(told);
    }

    pub fn publish_after_first_reading(&self, notification: Notification) {
        self.publish_after_reading(1, notification);
    }

    /// Only the subscription with this number gets it, and no reading has it.
    pub fn publish_after_reading(&self, number: usize, notification: Notification) {
        let told = encode(&SubscribeResponse { update: Some(notification), ..Default::default() });
        self.telemetry.lock().overtaken.push((number, told));
    }

    pub fn readings(&self) -> usize {
        self.telemetry.lock().readings
    }

    pub fn open_subscriptions(&self) -> usize {
        self.telemetry.lock().subscribers.iter().filter(|it| !it.is_closed()).count()
    }

    fn subscribe(&self) -> Messages {
        let (mut telemetry, (subscriber, news)) =
            (self.telemetry.lock(), mpsc::unbounded_channel());
        telemetry.subscribers.push(subscriber);
        telemetry.readings += 1;
        let overtaken = telemetry.overtaken.iter().filter(|it| it.0 == telemetry.readings);
        let overtaken = Vec::from_iter(overtaken.map(|it| it.1.clone()));
        let so_far = [
            &telemetry.told[..],
            &[encode(&SubscribeResponse { sync_response: true, ..Default::default() })],
            &overtaken,
        ]
        .concat();
        futures::stream::iter(so_far).chain(UnboundedReceiverStream::new(news)).map(Ok).boxed()
    }

    pub fn set_flaws(&self, flaws: Flaws) {
        *self.flaws.lock() = flaws;
    }

    pub fn entries(&self, device_id: u64) -> Vec<TableEntry> {
        self.with(device_id, |device| device.entries.values().cloned().collect())
    }

    fn with<T>(&self, device_id: u64, act: impl FnOnce(&mut Device) -> T) -> T {
        act(self.devices.lock().entry(device_id).or_default())
    }

    async fn write(self: Arc<Self>, request: WriteRequest) -> Result<Bytes, Status> {
        let (id, flaws) = (request.device_id, *self.flaws.lock());
        self.with(id, |device| {
            device.check_primary(
                Role { id: request.role_id, name: request.role.clone() },
                request.election_id,
            )?;
            device.pipeline.as_ref().map(drop).ok_or_else(no_pipeline)
        })?;
        Stall::outlast(&self.are_writes_stalled).await;
        let updates: Vec<Update> = request.updates.iter().map(decode).collect::<Result<_, _>>()?;
        let mut order = Vec::from_iter(0..updates.len());
        order.shuffle(&mut *self.rng.lock());
        let mut statuses = vec![UpdateStatus::default(); updates.len()];
        let at_once =
            if request.atomicity() == Atomicity::ContinueOnError { 1 } else { usize::MAX };
        for step in order.chunks(at_once) {
            if !flaws.delay.is_zero() {
                let delay = flaws.delay.mul_f64(self.rng.lock().random::<f64>().powi(3));
                tokio::time::sleep(delay).await;
            }
            self.with(id, |device| {
                let before = (step.len() > 1).then(|| device.entries.clone());
                for &index in step {
                    statuses[index] = match self.rng.lock().random_bool(flaws.failures) {
                        true => UpdateStatus::new(Code::ResourceExhausted, "the table is full"),
                        false => UpdateStatus::new(device.apply(&updates[index]), ""),
                    };
                }
                match before {
                    _ if step.iter().all(|&index| statuses[index].is_ok()) => {
                        (self.on_change)(id, &mut device.entries.values())
                    }
                    Some(before) => device.entries = before,
                    None => {}
                }
            });
        }
        let is_stalled = self.are_answers_stalled.lock().entry(id).or_default().clone();
        Stall::outlast(&is_stalled).await;
        if self.rng.lock().random_bool(flaws.lost_answers) {
            return Err(Status::unavailable("the connection was lost"));
        }
        UpdateStatus::pack(&statuses)
    }

    fn set_pipeline(&self, request: SetPipelineRequest) -> Result<Bytes, Status> {
        self.with(request.device_id, |device| {
            device.check_primary(
                Role { id: request.role_id, name: request.role.clone() },
                request.election_id,
            )?;
            match request.action() {
                PipelineAction::Verify | PipelineAction::Commit => return Ok(Bytes::new()),
                PipelineAction::VerifyAndCommit | PipelineAction::VerifyAndSave => {
                    device.entries.clear()
                }
                PipelineAction::ReconcileAndCommit => {}
                PipelineAction::Unspecified => return Err(Status::invalid_argument("no action")),
            }
            device.pipeline = request.config.clone();
            (self.on_change)(request.device_id, &mut device.entries.values());
            Ok(Bytes::new())
        })
    }

    async fn read(&self, request: &ReadRequest) -> Messages {
        Stall::outlast(&self.are_reads_stalled).await;
        let is_wanted = |entry: &TableEntry| {
            request.entities.iter().flat_map(|it| &it.table_entry).any(|it| {
                [0, entry.table_id].contains(&it.table_id)
                    && it.is_default_action == entry.is_default_action
            })
        };
        let entries = self.entries(request.device_id).into_iter().filter(is_wanted);
        let entities = futures::stream::iter(Vec::from_iter(entries.map(Entity::from)));
        let parts = entities.chunks(ENTRIES_A_RESPONSE);
        parts.map(|entities| Ok(encode(&ReadResponse { entities }))).boxed()
    }

    fn arbitrate(self: Arc<Self>, Call { first, mut rest, .. }: Call) -> Messages {
        let (stream, responses) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            let (mut next, mut device_id) = (Some(first), 0);
            while let Some(message) = next {
                if let Ok(StreamMessage { arbitration: Some(bid) }) = decode(&message) {
                    device_id = bid.device_id;
                    self.with(device_id, |device| device.elect(&stream, Some(bid)));
                }
                next = rest.message().await.unwrap_or_default();
            }
            self.with(device_id, |device| device.elect(&stream, None));
        });
        UnboundedReceiverStream::new(responses).boxed()
    }
}

impl Service for Switches {
    async fn answer(self: Arc<Self>, call: Call) -> Result<Messages, Status> {
        Ok(only(match call.method {
            Method::StreamChannel => return Ok(self.arbitrate(call)),
            Method::Subscribe => return Ok(self.subscribe()),
            Method::GnmiCapabilities => {
                Stall::outlast(&self.are_reads_stalled).await;
                Bytes::new()
            }
            Method::Write => {
                let written = tokio::spawn(self.write(decode(&call.first)?)).await;
                written.map_err(|it| Status::internal(it.to_string()))??
            }
            Method::Read => return Ok(self.read(&decode(&call.first)?).await),
            Method::SetPipeline => self.set_pipeline(decode(&call.first)?)?,
            Method::GetPipeline => {
                let AnyRequest { device_id } = decode(&call.first)?;
                encode(&GetPipelineResponse {
                    config: self.with(device_id, |it| it.pipeline.clone()),
                })
            }
            Method::Capabilities => {
                Stall::outlast(&self.are_reads_stalled).await;
                encode(&CapabilitiesResponse { api_version: "1.4.1".into() })
            }
        }))
    }
}

impl Device {
    fn apply(&mut self, update: &Update) -> Code {
        let Some(entry) = update.entity.as_ref().and_then(|it| it.table_entry.as_ref()) else {
            return Code::Ok;
        };
        let key = EntryKey::of(entry);
        match (update.kind(), self.entries.contains_key(&key) || key.is_default) {
            (UpdateKind::Unspecified, _) => return Code::InvalidArgument,
            (UpdateKind::Insert, true) => return Code::AlreadyExists,
            (UpdateKind::Modify | UpdateKind::Delete, false) => return Code::NotFound,
            (UpdateKind::Modify, true) if entry.action.is_none() && !key.is_default => None,
            (UpdateKind::Delete, true) => self.entries.remove(&key),
            _ => self.entries.insert(key, entry.clone()),
        };
        Code::Ok
    }

    fn primary(&self, role: &Role) -> Option<Uint128> {
        let highest = (*self.highest_ids.get(role)?)?;
        let has_it = |it: &Controller| it.role() == *role && it.bid.election_id == Some(highest);
        self.controllers.iter().any(has_it).then_some(highest)
    }

    fn check_primary(&self, role: Role, election_id: Option<Uint128>) -> Result<(), Status> {
        let primary = self.primary(&role).filter(|&it| Some(it) == election_id);
        primary.map(drop).ok_or_else(|| Status::permission_denied("not the primary"))
    }

    /// A controller bids, or with `None` leaves. All are told if that changes their primary.
    fn elect(
        &mut self,
        stream: &mpsc::UnboundedSender<Result<Bytes, Status>>,
        bid: Option<Arbitration>,
    ) {
        let before = BTreeMap::from_iter(
            self.controllers.iter().map(|it| (it.role(), self.primary(&it.role()))),
        );
        self.controllers.retain(|it| !it.stream.same_channel(stream));
        if let Some(new) = bid.map(|bid| Controller { bid, stream: stream.clone() }) {
            let highest = self.highest_ids.entry(new.role()).or_default();
            *highest = new.bid.election_id.max(*highest);
            self.controllers.push(new);
        }
        for controller in &self.controllers {
            let (role, bid) = (controller.role(), &controller.bid);
            let primary = self.primary(&role);
            let code = match primary {
                None => Code::NotFound,
                Some(_) if primary == bid.election_id => Code::Ok,
                Some(_) => Code::AlreadyExists,
            };
            if controller.stream.same_channel(stream) || before[&role] != primary {
                let status = Some(RpcStatus { code: code.into(), ..RpcStatus::default() });
                let told =
                    Arbitration { election_id: self.highest_ids[&role], status, ..bid.clone() };
                drop(
                    controller.stream.send(Ok(encode(&StreamMessage { arbitration: Some(told) }))),
                );
            }
        }
    }
}

impl Controller {
    fn role(&self) -> Role {
        self.bid.role.clone().unwrap_or_default()
    }
}

fn no_pipeline() -> Status {
    Status::failed_precondition("no forwarding pipeline is set")
}

//! The gRPC service. Each call is a thin translation.

use std::sync::Arc;

use futures::FutureExt;
use futures::stream::{self, BoxStream, Stream, StreamExt, TryStreamExt};
use hopcheck_api::hopcheck_server::Hopcheck;
use hopcheck_api::*;
use hopcheck_model::Position;
use tokio::time::{MissedTickBehavior, interval};
use tokio_stream::wrappers::IntervalStream;
use tonic::{Request, Response, Status, Streaming};

use crate::core::{Mode, Sendings, Settings};
use crate::questions::{Lines, json};
use crate::server::Peer;
use crate::{Gateway, call, oversize, propose};

/// The most that a dry run or an atomic step may have.
const FILE_LINES: usize = MOST_ENTRIES;
pub(crate) const FILE_BYTES: usize = 256 << 20;
/// Each takes the leader some hundreds of bytes, however short it is. Routes reach `FILE_BYTES` first.
const FILE_OBJECTS: usize = 6_000_000;

type Replies<T> = BoxStream<'static, Result<T, Status>>;
type Answer<T> = Result<Response<Replies<T>>, Status>;

pub(crate) struct Service(pub Arc<Gateway>);

fn peer<T>(request: &Request<T>) -> Peer {
    request.extensions().get::<Peer>().expect("the server names each request's peer").clone()
}

fn lines(lines: Lines) -> Answer<JsonLines> {
    Ok(Response::new(stream::iter(JsonLines::pack(lines?)).map(Ok).boxed()))
}

/// A later request may only repeat a call's options. To pass over others would record a change that
/// was meant to be gated, or only tried.
pub(crate) fn check_options<T: PartialEq>(first: &T, later: Option<&T>) -> Result<(), Status> {
    if later.is_some_and(|it| it != first) {
        let problem = "a request's `options` differ from the first's, so its changes weren't taken; \
            make a call for each set of options";
        return Err(Status::invalid_argument(problem));
    }
    Ok(())
}

pub(crate) fn micros(ms: Option<u64>) -> Option<u64> {
    ms.map(|ms| ms.saturating_mul(1000))
}

impl Peer {
    /// The response begins at once, as some clients send nothing until it has.
    pub fn submit(
        self,
        requests: impl Stream<Item = Result<SubmitRequest, Status>> + Send + Unpin + 'static,
    ) -> impl Stream<Item = Result<SubmitResponse, Status>> + Send {
        let requests = oversize::bounded(requests, self.clone());
        let opened = requests.into_future().map(move |(first, rest)| {
            let options = first.as_ref().and_then(|it| it.as_ref().ok()?.options.clone());
            let options = options.unwrap_or_default();
            let SubmitOptions {
                if_safe,
                attempt,
                deadline_ms,
                acks,
                ref key,
                sending,
                will_confirm,
                release_ms,
            } = options;
            self.is_gated.get_or_init(|| if_safe);
            let mode = if if_safe { Mode::IfSafe } else { Mode::Record };
            let settings = Settings {
                acks,
                will_confirm,
                release_us: micros(release_ms),
                ..self.settings(mode, attempt, key, sending, deadline_ms)
            };
            let rest = rest.map(move |request| {
                request.and_then(|it| check_options(&options, it.options.as_ref()).map(|()| it))
            });
            call::encode(call::answer(self.worker, settings, stream::iter(first).chain(rest)))
        });
        opened.flatten_stream()
    }

    pub fn settings(
        &self,
        mode: Mode,
        attempt: u64,
        key: &str,
        sending: u64,
        deadline_ms: Option<u64>,
    ) -> Settings {
        let attempt = if key.is_empty() { attempt } else { hopcheck_api::Key::new(key).attempt() };
        let is_keyed = attempt != 0;
        // Two clients that give no number are not making the same attempt.
        let submission = if is_keyed { attempt } else { rand::random() };
        let attempt = hopcheck_messages::Attempt { submission, line: 0, has_key: !key.is_empty() };
        // Or one credential's refusal would hold for another's line under the same number.
        let holder = self.caller.name().map_or(0, |name| Key::new(&name).attempt());
        let sending = match sending {
            0 => Sendings::Own(rand::random()),
            _ => Sendings::Given(sending ^ holder),
        };
        let caller = self.caller.clone();
        Settings {
            mode,
            caller,
            attempt,
            is_keyed,
            sending,
            deadline_us: micros(deadline_ms),
            release_us: None,
            acks: false,
            will_confirm: false,
            is_in_hand: false,
        }
    }

    /// For a call that shows the rules of `switch`, or if that is empty, of any.
    pub fn must_read(&self, switch: &str) -> Result<(), Status> {
        let is_allowed = self.caller.access.may_read(Some(switch).filter(|it| !it.is_empty()));
        let problem = "this credential may read only its own switches' rules, one switch at a time";
        is_allowed.then_some(()).ok_or_else(|| Status::permission_denied(problem))
    }

    pub fn must_change(&self, switch: &str) -> Result<(), Status> {
        self.caller.may_record(switch, &Default::default()).map_err(Status::permission_denied)
    }

    pub fn must_be_on_call(&self, deed: &str) -> Result<(), Status> {
        let problem = || format!("only an administrator or someone on call may {deed}");
        let is_allowed = self.caller.access.is_on_call();
        is_allowed.then_some(()).ok_or_else(|| Status::permission_denied(problem()))
    }

    /// What has no end is for an administrator to say.
    pub fn must_trust(&self, request: &TrustRequest) -> Result<(), Status> {
        match request.term {
            Some(trust_request::Term::Retire(_) | trust_request::Term::Agentless(_)) => {
                self.must_be_admin("retire a switch or say that it needs no agent")
            }
            _ => self.must_be_on_call("vouch for a switch"),
        }
    }

    pub fn must_be_admin(&self, deed: &str) -> Result<(), Status> {
        let problem = || format!("only an administrator's credential may {deed}");
        self.caller
            .access
            .is_admin()
            .then_some(())
            .ok_or_else(|| Status::permission_denied(problem()))
    }
}

/// The size of a file that is judged at once, as far as it has been read.
#[derive(Default)]
pub(crate) struct FileSize {
    lines: usize,
    pub bytes: usize,
    objects: usize,
}

impl FileSize {
    pub fn add(&mut self, line: &[u8]) -> Result<(), Status> {
        self.lines += 1;
        self.bytes += line.len();
        self.objects += memchr::memchr_iter(b'{', line).count();
        if self.lines > FILE_LINES || self.bytes > FILE_BYTES || self.objects > FILE_OBJECTS {
            let mib = FILE_BYTES >> 20;
            let problem = format!(
                "the changes are over {FILE_LINES} lines or {mib} MiB, or have over {FILE_OBJECTS} JSON objects; split them"
            );
            return Err(Status::out_of_range(problem));
        }
        Ok(())
    }
}

#[tonic::async_trait]
impl Hopcheck for Service {
    type SubmitStream = Replies<SubmitResponse>;
    type ProposeStream = Replies<SubmitResponse>;
    type LoadStream = Replies<LoadResponse>;
    type WatchStream = Replies<WatchResponse>;
    type CutStream = Replies<JsonLines>;
    type AuditStream = Replies<JsonLines>;
    type StatusStream = Replies<JsonLines>;
    type NetworkStream = Replies<JsonLines>;
    type EditStream = Replies<JsonLines>;
    type UndoStream = Replies<JsonLines>;
    type IntentsStream = Replies<JsonLines>;
    type HistoryStream = Replies<JsonLines>;
    type TraceStream = Replies<JsonLines>;
    type DiffStream = Replies<JsonLines>;
    type PlanStream = Replies<JsonLines>;
    type FaultsStream = Replies<JsonLines>;
    type InterfacesStream = Replies<JsonLines>;
    type WaiversStream = Replies<JsonLines>;
    type TrustStream = Replies<JsonLines>;
    type AlertsStream = Replies<JsonLines>;
    type TablesStream = Replies<TablesResponse>;
    type InverseInPiecesStream = Replies<InverseResponse>;
    type PulseStream = Replies<PulseResponse>;

    async fn submit(&self, request: Request<Streaming<SubmitRequest>>) -> Answer<SubmitResponse> {
        let peer = peer(&request);
        peer.check_meant_log().await?;
        let requests = peer.upload.clone().by_message(request.into_inner());
        Ok(Response::new(peer.submit(requests).boxed()))
    }

    async fn propose(&self, request: Request<Streaming<ProposeRequest>>) -> Answer<SubmitResponse> {
        Ok(Response::new(propose::answer(peer(&request), request.into_inner()).await?))
    }

    async fn edit(&self, request: Request<EditRequest>) -> Answer<JsonLines> {
        if !request.get_ref().dry_run {
            peer(&request).must_be_admin("edit the network")?;
        }
        let peer = peer(&request);
        lines(self.0.questions.of(&peer).edit(request.into_inner(), &peer).await)
    }

    async fn inverse(
        &self,
        request: Request<InverseRequest>,
    ) -> Result<Response<InverseResponse>, Status> {
        peer(&request).must_read(&request.get_ref().switch)?;
        let pieces = self.0.questions.inverse(request.into_inner()).await?.split();
        let too_long = |_| Status::out_of_range("the inverse is over 4 MiB; call InverseInPieces");
        let [whole] = <[_; 1]>::try_from(pieces).map_err(too_long)?;
        Ok(Response::new(whole))
    }

    async fn inverse_in_pieces(&self, request: Request<InverseRequest>) -> Answer<InverseResponse> {
        peer(&request).must_read(&request.get_ref().switch)?;
        let pieces = self.0.questions.inverse(request.into_inner()).await?.split();
        Ok(Response::new(stream::iter(pieces).map(Ok).boxed()))
    }

    async fn undo(&self, request: Request<UndoRequest>) -> Answer<JsonLines> {
        let (peer, request) = (peer(&request), request.into_inner());
        peer.must_change(&request.switch)?;
        lines(self.0.questions.of(&peer).undo(request).await)
    }

    async fn changes(
        &self,
        request: Request<ChangesRequest>,
    ) -> Result<Response<ChangesResponse>, Status> {
        peer(&request).must_read(&request.get_ref().switch)?;
        self.0.questions.changes(request.into_inner()).await.map(Response::new)
    }

    async fn load(&self, request: Request<Streaming<LoadRequest>>) -> Answer<LoadResponse> {
        let peer = peer(&request);
        peer.must_be_admin("load the base")?;
        let announced = request.metadata().get(hopcheck_api::LOAD_HEADER);
        let announced = announced.and_then(|id| id.to_str().ok()?.parse().ok());
        let questions = self.0.questions.of(&peer);
        let presence = request.extensions().get().cloned().expect("the server gives each one");
        let requests = peer.upload.by_message(request.into_inner());
        Ok(Response::new(questions.load(announced, presence, requests).await))
    }

    async fn watch(&self, request: Request<WatchRequest>) -> Answer<WatchResponse> {
        let responses = self.0.questions.watch(request.into_inner());
        Ok(Response::new(
            responses.map_ok(|it| stream::iter(it.messages()).map(Ok)).try_flatten().boxed(),
        ))
    }

    async fn cut(&self, request: Request<CutRequest>) -> Answer<JsonLines> {
        lines(self.0.questions.cut(Some(Position(request.get_ref().position))).await)
    }

    async fn audit(&self, _: Request<AuditRequest>) -> Answer<JsonLines> {
        lines(self.0.questions.audit().await)
    }

    async fn status(&self, _: Request<StatusRequest>) -> Answer<JsonLines> {
        lines(self.0.questions.status().await.map(|status| vec![json(&status)]))
    }

    async fn network(&self, request: Request<NetworkRequest>) -> Answer<JsonLines> {
        lines(self.0.questions.network(request.get_ref().with_removed).await)
    }

    async fn intents(&self, request: Request<IntentsRequest>) -> Answer<JsonLines> {
        if request.get_ref().file.is_some() {
            peer(&request).must_be_admin("replace the intents")?;
        }
        lines(self.0.questions.of(&peer(&request)).intents(request.into_inner()).await)
    }

    async fn history(&self, request: Request<HistoryRequest>) -> Answer<JsonLines> {
        peer(&request).must_read(&request.get_ref().switch)?;
        lines(self.0.questions.history(request.into_inner()).await)
    }

    async fn locate(
        &self,
        request: Request<LocateRequest>,
    ) -> Result<Response<LocateResponse>, Status> {
        let at = request
            .get_ref()
            .time
            .parse()
            .map_err(|it| Status::invalid_argument(format!("{it}")))?;
        Ok(Response::new(LocateResponse { position: self.0.questions.locate(at).await? }))
    }

    async fn trace(&self, request: Request<TraceRequest>) -> Answer<JsonLines> {
        peer(&request).must_read("")?;
        lines(self.0.questions.trace(request.into_inner()).await)
    }

    async fn plan(&self, request: Request<hopcheck_api::PlanRequest>) -> Answer<JsonLines> {
        peer(&request).must_read("")?;
        lines(self.0.questions.plan(request.into_inner()).await)
    }

    async fn diff(&self, request: Request<DiffRequest>) -> Answer<JsonLines> {
        peer(&request).must_read("")?;
        lines(self.0.questions.diff(request.into_inner()).await)
    }

    async fn faults(&self, request: Request<FaultsRequest>) -> Answer<JsonLines> {
        lines(self.0.questions.faults(request.into_inner()).await)
    }

    async fn waivers(&self, request: Request<WaiversRequest>) -> Answer<JsonLines> {
        if request.get_ref().grant.is_some() || !request.get_ref().withdraw.is_empty() {
            peer(&request).must_be_on_call("grant or withdraw a waiver")?;
        }
        lines(self.0.questions.of(&peer(&request)).waivers(request.into_inner()).await)
    }

    async fn trust(&self, request: Request<hopcheck_api::TrustRequest>) -> Answer<JsonLines> {
        let peer = peer(&request);
        peer.must_trust(request.get_ref())?;
        lines(self.0.questions.of(&peer).trust(request.into_inner()).await)
    }

    async fn alerts(&self, request: Request<AlertsRequest>) -> Answer<JsonLines> {
        peer(&request).must_be_admin("see or set where alerts go")?;
        lines(self.0.questions.of(&peer(&request)).alerts(request.into_inner()).await)
    }

    async fn tables(&self, request: Request<TablesRequest>) -> Answer<TablesResponse> {
        peer(&request).must_read(&request.get_ref().switch)?;
        let split = |it: TablesResponse| stream::iter(it.split()).map(Ok);
        let whole = self.0.questions.tables(request.into_inner());
        Ok(Response::new(whole.map_ok(split).try_flatten().boxed()))
    }

    async fn interfaces(
        &self,
        request: Request<hopcheck_api::InterfacesRequest>,
    ) -> Answer<JsonLines> {
        lines(self.0.questions.interfaces(request.into_inner()).await)
    }

    async fn pulse(&self, _: Request<PulseRequest>) -> Answer<PulseResponse> {
        let (gateway, mut ticks) = (self.0.clone(), interval(PULSE));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let pulse = move |_| {
            let spare_connections = gateway.connections.spare() as u64;
            Ok(PulseResponse { has_leader: gateway.has_leader(), spare_connections })
        };
        Ok(Response::new(IntervalStream::new(ticks).map(pulse).boxed()))
    }

    async fn clock(&self, _: Request<ClockRequest>) -> Result<Response<ClockResponse>, Status> {
        Ok(Response::new(self.0.read_clock().await?))
    }
}

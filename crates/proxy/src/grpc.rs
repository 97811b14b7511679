//! Both ends of P4Runtime's calls, with their messages as bytes.

use std::convert::Infallible;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytes::{Buf, BufMut, Bytes};
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use prost::Message;
use tokio::sync::oneshot;
use tonic::codec::{BufferSettings, Codec, DecodeBuf, Decoder, EncodeBuf, Encoder};
use tonic::codegen::http;
use tonic::metadata::MetadataMap;
use tonic::transport::server::TcpIncoming;
use tonic::transport::{
    Certificate, Channel, ClientTlsConfig, Endpoint, Identity, Server, ServerTlsConfig,
};
use tonic::{Request, Response, Status, Streaming};

use crate::config::{TlsFiles, read_text};

/// A pipeline comes with the device's binary.
const MESSAGE_BYTES: usize = 256 << 20;
/// All controllers share one connection to a switch, and what one leaves unread counts against its
/// window. That is HTTP/2's largest, so only thousands of hung calls could fill it.
const CONNECTION_WINDOW_BYTES: u32 = i32::MAX as u32;
const STREAM_WINDOW_BYTES: u32 = 1 << 20;
const CONNECT_WITHIN: Duration = Duration::from_secs(5);
/// By TCP, since gRPC servers close a connection that is pinged this often.
const KEEPALIVE: Option<Duration> = Some(Duration::from_secs(5));
const KEEPALIVE_PROBES: Option<u32> = Some(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    Write,
    Read,
    SetPipeline,
    GetPipeline,
    StreamChannel,
    Capabilities,
    /// gNMI's, which the proxy calls and doesn't relay.
    Subscribe,
    GnmiCapabilities,
}

impl Method {
    const ALL: [Self; 8] = [
        Self::Write,
        Self::Read,
        Self::SetPipeline,
        Self::GetPipeline,
        Self::StreamChannel,
        Self::Capabilities,
        Self::Subscribe,
        Self::GnmiCapabilities,
    ];

    fn path(self) -> &'static str {
        match self {
            Self::Write => "/p4.v1.P4Runtime/Write",
            Self::Read => "/p4.v1.P4Runtime/Read",
            Self::SetPipeline => "/p4.v1.P4Runtime/SetForwardingPipelineConfig",
            Self::GetPipeline => "/p4.v1.P4Runtime/GetForwardingPipelineConfig",
            Self::StreamChannel => "/p4.v1.P4Runtime/StreamChannel",
            Self::Capabilities => "/p4.v1.P4Runtime/Capabilities",
            Self::Subscribe => "/gnmi.gNMI/Subscribe",
            Self::GnmiCapabilities => "/gnmi.gNMI/Capabilities",
        }
    }
}

pub(crate) type Messages = BoxStream<'static, Result<Bytes, Status>>;

/// On the wire every call is a stream each way, which most often has one message.
pub(crate) struct Call {
    pub method: Method,
    pub peer: Option<SocketAddr>,
    pub metadata: MetadataMap,
    pub first: Bytes,
    pub rest: Streaming<Bytes>,
}

pub(crate) trait Service: Send + Sync + 'static {
    fn answer(self: Arc<Self>, call: Call)
    -> impl Future<Output = Result<Messages, Status>> + Send;
}

pub(crate) fn only(message: Bytes) -> Messages {
    stream::iter([Ok(message)]).boxed()
}

pub(crate) fn not_served() -> Status {
    Status::unimplemented("only P4Runtime is served here")
}

pub fn encode(message: &impl Message) -> Bytes {
    message.encode_to_vec().into()
}

pub(crate) fn decode<M: Message + Default>(bytes: &Bytes) -> Result<M, Status> {
    M::decode(bytes.clone()).map_err(|it| Status::invalid_argument(it.to_string()))
}

pub(crate) fn listen(address: SocketAddr) -> anyhow::Result<TcpListener> {
    TcpListener::bind(address).with_context(|| format!("can't listen on {address}"))
}

pub(crate) fn serve<S: Service>(
    listener: TcpListener,
    tls: Option<&TlsFiles>,
    service: Arc<S>,
) -> anyhow::Result<impl Future<Output = anyhow::Result<()>> + use<S>> {
    listener.set_nonblocking(true)?;
    let incoming = TcpIncoming::from(tokio::net::TcpListener::from_std(listener)?)
        .with_nodelay(Some(true))
        .with_keepalive(KEEPALIVE)
        .with_keepalive_interval(KEEPALIVE)
        .with_keepalive_retries(KEEPALIVE_PROBES);
    let mut server = Server::builder();
    if let Some((authority, identity)) = tls.map(TlsFiles::read).transpose()? {
        server = server
            .tls_config(ServerTlsConfig::new().identity(identity).client_ca_root(authority))?;
    }
    let service = tower::service_fn(move |request| respond(service.clone(), request));
    Ok(async move { Ok(server.serve_with_incoming(service, incoming).await?) })
}

async fn respond<S: Service>(
    service: Arc<S>,
    request: http::Request<tonic::body::Body>,
) -> Result<http::Response<tonic::body::Body>, Infallible> {
    let Some(method) = Method::ALL.into_iter().find(|it| it.path() == request.uri().path()) else {
        return Ok(not_served().into_http());
    };
    let answer = tower::service_fn(move |request: Request<Streaming<Bytes>>| {
        let (service, peer) = (service.clone(), request.remote_addr());
        let (mut metadata, _, mut rest) = request.into_parts();
        // These are about one hop. A write that has begun must also outlast its caller's deadline.
        for name in ["grpc-timeout", "grpc-encoding", "grpc-accept-encoding", "content-length"] {
            metadata.remove(name);
        }
        async move {
            let Some(first) = rest.message().await? else {
                return Ok(Response::new(stream::empty().boxed()));
            };
            service.answer(Call { method, peer, metadata, first, rest }).await.map(Response::new)
        }
    });
    let mut grpc = tonic::server::Grpc::new(Undecoded).max_decoding_message_size(MESSAGE_BYTES);
    Ok(grpc.streaming(answer, request).await)
}

/// A connection to a P4Runtime server, which is made again whenever a call needs it.
#[derive(Clone)]
pub struct Connection(Channel, Arc<Endpoint>);

impl Connection {
    pub fn new(address: &str, tls: Option<&TlsFiles>) -> anyhow::Result<Self> {
        let scheme = if tls.is_some() { "https" } else { "http" };
        let mut endpoint = Channel::from_shared(format!("{scheme}://{address}"))
            .with_context(|| format!("{address:?} is not a switch's address; write host:port"))?
            .connect_timeout(CONNECT_WITHIN)
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .http2_max_header_list_size(16 << 20)
            .tcp_keepalive(KEEPALIVE)
            .tcp_keepalive_interval(KEEPALIVE)
            .tcp_keepalive_retries(KEEPALIVE_PROBES);
        if let Some((authority, identity)) = tls.map(TlsFiles::read).transpose()? {
            endpoint = endpoint
                .tls_config(ClientTlsConfig::new().ca_certificate(authority).identity(identity))?;
        }
        Ok(Self(endpoint.connect_lazy(), endpoint.into()))
    }

    /// Later calls get a new connection, even if the old one still seems to work.
    pub(crate) fn redial(&mut self) {
        self.0 = self.1.connect_lazy();
    }

    pub async fn open(
        &self,
        method: Method,
        metadata: MetadataMap,
        requests: impl Stream<Item = Bytes> + Send + 'static,
    ) -> Result<Streaming<Bytes>, Status> {
        let mut grpc =
            tonic::client::Grpc::new(self.0.clone()).max_decoding_message_size(MESSAGE_BYTES);
        grpc.ready().await.map_err(|it| Status::unavailable(it.to_string()))?;
        let request = Request::from_parts(metadata, Default::default(), requests);
        let path = http::uri::PathAndQuery::from_static(method.path());
        Ok(grpc.streaming(request, path, Undecoded).await?.into_inner())
    }

    /// A call that sends nothing after its request, and lasts until its responses are dropped.
    pub(crate) async fn listen(
        &self,
        method: Method,
        metadata: MetadataMap,
        request: Option<Bytes>,
    ) -> Result<Messages, Status> {
        let (listening, dropped) = oneshot::channel::<()>();
        let requests = stream::iter(request).chain(stream::pending().take_until(dropped));
        let responses = self.open(method, metadata, requests).await?;
        Ok(responses.inspect(move |_| _ = listening.is_closed()).boxed())
    }

    /// Several responses are joined, which joins their lists.
    pub async fn call(
        &self,
        method: Method,
        metadata: MetadataMap,
        request: Bytes,
    ) -> Result<Bytes, Status> {
        let responses = self.open(method, metadata, stream::iter([request])).await?;
        Ok(responses.try_collect::<Vec<_>>().await?.concat().into())
    }
}

impl TlsFiles {
    fn read(&self) -> anyhow::Result<(Certificate, Identity)> {
        let identity = Identity::from_pem(read_text(&self.certificate)?, read_text(&self.key)?);
        Ok((Certificate::from_pem(read_text(&self.authority)?), identity))
    }
}

struct Undecoded;

/// Thousands of streams are open, and nearly all are idle.
fn small_buffers() -> BufferSettings {
    BufferSettings::new(256, 32 << 10)
}

impl Codec for Undecoded {
    type Encode = Bytes;
    type Decode = Bytes;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Self
    }

    fn decoder(&mut self) -> Self {
        Self
    }
}

impl Encoder for Undecoded {
    type Item = Bytes;
    type Error = Status;

    fn encode(&mut self, message: Bytes, buffer: &mut EncodeBuf) -> Result<(), Status> {
        buffer.put(message);
        Ok(())
    }

    fn buffer_settings(&self) -> BufferSettings {
        small_buffers()
    }
}

impl Decoder for Undecoded {
    type Item = Bytes;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf) -> Result<Option<Bytes>, Status> {
        Ok(Some(buffer.copy_to_bytes(buffer.remaining())))
    }

    fn buffer_settings(&self) -> BufferSettings {
        small_buffers()
    }
}

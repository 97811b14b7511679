//! Where a cluster is, and opening a connection to one of its gateways.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use hopcheck_api::{CONNECTION_WINDOW_BYTES, STREAM_WINDOW_BYTES};
use hopcheck_net::{Credential, Identity, SERVER_NAME, StandingCheck, client_config_trusting};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::spawn_blocking;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::ClientConfig;
use tokio_util::either::Either;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::{Channel, Endpoint};

use crate::Error;
use crate::bearer::{Bearer, TokenSource};
use crate::lease::{Leased, Leases};

pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// Pulses notice a failed gateway. This is for the rare connection that dies alone and silently.
const KEEPALIVE: Duration = Duration::from_secs(10);
/// Far more than a log node's certificate and signature take.
const MOST_STANDING_BYTES: u32 = 64 << 10;

/// A cluster's gateways, and the credential to show them.
#[derive(Clone)]
pub struct Target {
    pub(crate) dialers: Vec<Dialer>,
}

impl Target {
    /// `servers` is one or more `host:port`, with commas between.
    pub fn new(servers: &str) -> Result<Self, Error> {
        let dialer = |address: &str| {
            let bare = address.trim_start_matches("http://").trim_start_matches("https://");
            let bare = bare.trim_end_matches('/');
            let endpoint = Endpoint::from_shared(format!("http://{bare}")).ok();
            let endpoint = endpoint
                .filter(|it| it.uri().port().is_some() && it.uri().path() == "/")
                .ok_or_else(|| Error::Address(address.into()))?
                .connect_timeout(CONNECT_TIMEOUT)
                .http2_keep_alive_interval(KEEPALIVE)
                .keep_alive_timeout(KEEPALIVE)
                .initial_stream_window_size(STREAM_WINDOW_BYTES)
                .initial_connection_window_size(CONNECTION_WINDOW_BYTES);
            Ok(Dialer {
                address: bare.into(),
                endpoint,
                tls: None,
                token: None,
                peer: Arc::default(),
                leases: Arc::default(),
            })
        };
        let dialers = servers.split(',').map(str::trim).map(dialer);
        Ok(Self { dialers: dialers.collect::<Result<_, Error>>()? })
    }

    /// Uses TLS, with a credential file made by `hopcheck certs`.
    pub fn with_credential(self, path: &Path) -> Result<Self, Error> {
        Ok(self.with_tls(Arc::unwrap_or_clone(Credential::load(path)?.client_config()), None))
    }

    /// Uses TLS with no certificate, and trusts the cluster's `authority`, which is in PEM.
    pub fn with_token(self, authority: &str, token: Option<TokenSource>) -> Result<Self, Error> {
        Ok(self.with_tls(client_config_trusting(authority)?, token))
    }

    /// Each as `host:port`.
    pub fn addresses(&self) -> Vec<String> {
        self.dialers.iter().map(|it| it.address.to_string()).collect()
    }

    fn with_tls(mut self, mut config: ClientConfig, token: Option<TokenSource>) -> Self {
        config.alpn_protocols = vec![b"h2".into()];
        let connector = TlsConnector::from(Arc::new(config));
        for dialer in &mut self.dialers {
            (dialer.tls, dialer.token) = (Some(connector.clone()), token.clone());
        }
        self
    }
}

#[derive(Clone)]
pub(crate) struct Dialer {
    pub address: Arc<str>,
    /// What the address last led to.
    pub peer: Arc<Mutex<Option<SocketAddr>>>,
    endpoint: Endpoint,
    tls: Option<TlsConnector>,
    pub token: Option<TokenSource>,
    leases: Arc<Leases>,
}

pub(crate) type Connection = InterceptedService<Channel, Bearer>;
pub(crate) type Socket = Either<Box<Leased<TlsStream<TcpStream>>>, TcpStream>;

impl Dialer {
    /// With TLS, the log has said that the credential at the other end isn't revoked.
    pub async fn open(&self) -> io::Result<Socket> {
        let Some(tls) = &self.tls else { return Ok(Either::Right(self.open_tcp().await?)) };
        let stream = self.open_tls(tls).await?;
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let certificate = certificate.expect("a server always shows a certificate");
        let holder = Identity::from_certificate(certificate).map_err(io::Error::other)?;
        let asker = (self.clone(), tls.clone(), holder.clone(), Arc::new(Mutex::new(None)));
        let ask = move || {
            let (dialer, tls, holder, kept) = asker.clone();
            Box::pin(async move { dialer.ask_standing(&tls, &holder, &kept).await })
        };
        Ok(Either::Left(Box::new(self.leases.cover(stream, holder, ask).await?)))
    }

    async fn open_tcp(&self) -> io::Result<TcpStream> {
        let address = self.address.clone();
        let socket = TcpStream::from_std(spawn_blocking(move || connect(&address)).await??)?;
        *self.peer.lock() = socket.peer_addr().ok();
        Ok(socket)
    }

    async fn open_tls(&self, tls: &TlsConnector) -> io::Result<TlsStream<TcpStream>> {
        let server = SERVER_NAME.try_into().expect("a valid DNS name");
        tls.connect(server, self.open_tcp().await?).await
    }

    /// `kept` has the connection of the last question, since a handshake costs a gateway far more.
    async fn ask_standing(
        &self,
        tls: &TlsConnector,
        holder: &Identity,
        kept: &Mutex<Option<TlsStream<TcpStream>>>,
    ) -> io::Result<()> {
        let (check, stream) = (StandingCheck::new(tls.config(), holder)?, kept.lock().take());
        let mut stream = match stream {
            Some(stream) => stream,
            None => self.open_tls(tls).await?,
        };
        stream.write_all(&check.hello).await?;
        stream.flush().await?;
        let length = stream.read_u32().await?;
        // Any other answer, such as an older gateway's, shows nothing.
        let mut answer = vec![0; if length > MOST_STANDING_BYTES { 0 } else { length as usize }];
        stream.read_exact(&mut answer).await?;
        check.verify(&answer)?;
        *kept.lock() = Some(stream);
        Ok(())
    }

    pub async fn dial(&self) -> Result<Connection, tonic::Status> {
        let bearer = Bearer::of(self.token.clone()).await?;
        let dialer = self.clone();
        let connector = tower::service_fn(move |_| {
            let dialer = dialer.clone();
            async move { dialer.open().await.map(TokioIo::new) }
        });
        let channel = self.endpoint.connect_with_connector(connector).await;
        let channel = channel.map_err(|error| tonic::Status::from_error(error.into()))?;
        Ok(InterceptedService::new(channel, bearer))
    }
}

/// Has a thread of its own: past about 14,000 connections to one address, Linux spends milliseconds
/// on finding each a free port, which would hold up every session of the process.
fn connect(address: &str) -> io::Result<std::net::TcpStream> {
    let mut connected = Err(io::ErrorKind::AddrNotAvailable.into());
    for peer in address.to_socket_addrs()? {
        connected =
            connected.or_else(|_| std::net::TcpStream::connect_timeout(&peer, CONNECT_TIMEOUT));
    }
    let socket = connected?;
    // With nothing listening on a local port, TCP can connect a socket to itself, and the gateway
    // could then not have its port back.
    if socket.local_addr()? == socket.peer_addr()? {
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    socket.set_nodelay(true)?;
    let keepalive = TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE);
    SockRef::from(&socket).set_tcp_keepalive(&keepalive)?;
    #[cfg(target_os = "linux")]
    SockRef::from(&socket).set_tcp_user_timeout(Some(2 * KEEPALIVE))?;
    socket.set_nonblocking(true)?;
    Ok(socket)
}

//! Finds out who has connected to an HTTP port.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use hopcheck_net::{Access, Caller, FIRST_BYTE_OF_TLS, Identity, Revocations, Transport};
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tokio_util::either::Either;

/// Long, since thousands of switches may be shaking hands at once.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);

const NEEDS_CREDENTIAL: &str = "this cluster needs TLS and a credential; pass --credential FILE, made by `hopcheck certs`, \
     or run `hopcheck login` if it has sign-on";

/// The caller, if it has a credential that still holds, or else what to tell it.
pub fn authenticate(caller: Option<&Arc<Caller>>) -> Result<&Arc<Caller>, String> {
    let caller = caller.ok_or(NEEDS_CREDENTIAL)?;
    caller.check().map(|()| caller).map_err(|lapse| lapse.to_string())
}

type Stream = Either<TcpStream, Box<TlsStream<TcpStream>>>;

#[derive(Clone)]
pub struct Door {
    tls: Option<TlsAcceptor>,
    revocations: Revocations,
}

impl Door {
    pub fn new(transport: &Transport) -> Self {
        let tls = transport.credential().map(|credential| {
            let mut config = Arc::unwrap_or_clone(credential.server_config_open());
            config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
            TlsAcceptor::from(Arc::new(config))
        });
        Self { tls, revocations: transport.revocations().clone() }
    }

    /// Without TLS the port is on loopback, and whoever reaches it is an administrator. With TLS,
    /// a caller without a certificate has no access, but can be told so, and can check our health.
    /// A caller may have lapsed, now or later, so check it at each request.
    pub async fn admit(&self, socket: TcpStream) -> io::Result<(Stream, Option<Arc<Caller>>)> {
        socket.set_nodelay(true)?;
        let Some(tls) = &self.tls else {
            return Ok((Either::Left(socket), Some(Arc::new(Access::Admin.into()))));
        };
        let handshake = async {
            let mut first = [0];
            socket.peek(&mut first).await?;
            if first != [FIRST_BYTE_OF_TLS] {
                return Ok((Either::Left(socket), None));
            }
            let stream = Box::new(tls.accept(socket).await?);
            let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
            let identity = certificate.and_then(|it| Identity::from_certificate(it).ok());
            Ok((Either::Right(stream), identity.map(|it| self.revocations.caller(it).into())))
        };
        tokio::time::timeout(HANDSHAKE_TIMEOUT, Box::pin(handshake)).await?
    }
}

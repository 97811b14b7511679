//! Credentials, and the mutual TLS that nodes and clients build from them.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use rustls::client::danger::HandshakeSignatureValid;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ClientCertVerifierBuilder, WebPkiClientVerifier};
use rustls::{
    ClientConfig, DigitallySignedStruct, DistinguishedName, RootCertStore, ServerConfig,
    SignatureScheme,
};

use crate::Identity;

/// The DNS name in every node's certificate, and in no client's.
///
/// A cluster has an authority of its own, so the name only has to tell nodes from clients, and a
/// node may change its address without a new certificate.
pub const SERVER_NAME: &str = "hopcheck";

/// Why a credential can't be made or used.
#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    #[error("{}: {problem}", path.display())]
    File { path: PathBuf, problem: String },
    #[error("the certificate names no hopcheck identity; make one with `hopcheck certs`")]
    NoIdentity,
    #[error("the authority's file has no certificate; name the cluster's authority.crt")]
    NoAuthority,
    #[error("can't make a certificate: {0}")]
    Issue(#[from] rcgen::Error),
    #[error("TLS: {0}")]
    Rustls(#[from] rustls::Error),
}

impl TlsError {
    pub(crate) fn file(path: &Path, problem: impl ToString) -> Self {
        TlsError::File { path: path.into(), problem: problem.to_string() }
    }
}

/// One PEM file with all that a node or client needs: its key, its certificate, and then the
/// certificate of the cluster's authority.
#[derive(Clone)]
pub struct Credential {
    identity: Identity,
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    open_server: Arc<ServerConfig>,
    anonymous_server: Arc<ServerConfig>,
}

impl Credential {
    pub fn load(path: &Path) -> Result<Self, TlsError> {
        let pem = std::fs::read(path).map_err(|error| match error.kind() {
            std::io::ErrorKind::NotFound => {
                TlsError::file(path, "there is no such credential; make it with `hopcheck certs`")
            }
            _ => TlsError::file(path, error),
        })?;
        let incomplete = || {
            let problem = "a credential has a key, its certificate and the authority's certificate; \
                           make one with `hopcheck certs`";
            TlsError::file(path, problem)
        };
        let key = PrivateKeyDer::from_pem_slice(&pem).map_err(|_| incomplete())?;
        let certificates: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(&pem).collect();
        let certificates = certificates.map_err(|e| TlsError::file(path, e))?;
        let [own, authority] = <[_; 2]>::try_from(certificates).map_err(|_| incomplete())?;
        let identity = Identity::from_certificate(&own).map_err(|e| TlsError::file(path, e))?;

        let provider = provider();
        let mut roots = RootCertStore::empty();
        roots.add(authority)?;
        let roots = Arc::new(roots);
        let clients = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
        let client = ClientConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_client_auth_cert(vec![own.clone()], key.clone_key())?;
        let server = |clients: ClientCertVerifierBuilder| -> Result<_, TlsError> {
            let clients = clients.build().map_err(|e| TlsError::file(path, e))?;
            let config = ServerConfig::builder_with_provider(provider.clone())
                .with_safe_default_protocol_versions()?
                .with_client_cert_verifier(Arc::new(EvenIfExpired(clients)))
                .with_single_cert(vec![own.clone()], key.clone_key())?;
            Ok(Arc::new(config))
        };
        let mut anonymous_server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_no_client_auth()
            .with_single_cert(vec![own.clone()], key.clone_key())?;
        anonymous_server.send_tls13_tickets = 0;
        Ok(Self {
            identity,
            anonymous_server: Arc::new(anonymous_server),
            client: Arc::new(client),
            server: server(clients.clone())?,
            open_server: server(clients.allow_unauthenticated())?,
        })
    }

    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    /// For connecting to a node of the same cluster, under the name [`SERVER_NAME`].
    pub fn client_config(&self) -> Arc<ClientConfig> {
        self.client.clone()
    }

    /// For accepting connections. It demands a certificate of the same cluster from each.
    /// That may have expired: check its [`Caller`](crate::Caller).
    pub fn server_config(&self) -> Arc<ServerConfig> {
        self.server.clone()
    }

    /// Like [`Self::server_config`], but a peer may show no certificate, as a health probe does.
    /// The caller must give such a peer no access.
    pub fn server_config_open(&self) -> Arc<ServerConfig> {
        self.open_server.clone()
    }

    /// For a handshake in which only this end shows who it is, and which carries no data.
    pub(crate) fn server_config_anonymous(&self) -> &ServerConfig {
        &self.anonymous_server
    }
}

#[expect(deprecated, reason = "the other provider needs a C toolchain with more parts")]
fn provider() -> Arc<rustls::crypto::CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

/// For a client with no certificate. `authority` is the cluster's, in PEM.
pub fn client_config_trusting(authority: &str) -> Result<ClientConfig, TlsError> {
    let mut roots = RootCertStore::empty();
    let certificates = CertificateDer::pem_slice_iter(authority.as_bytes()).filter_map(Result::ok);
    if roots.add_parsable_certificates(certificates).0 == 0 {
        return Err(TlsError::NoAuthority);
    }
    let builder = ClientConfig::builder_with_provider(provider());
    Ok(builder
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth())
}

/// Leaves expiry to [`Caller`](crate::Caller), which has to check it anyway. The client can then be
/// told why it is refused, where a failed handshake would look like an outage.
#[derive(Debug)]
struct EvenIfExpired(Arc<dyn ClientCertVerifier>);

impl ClientCertVerifier for EvenIfExpired {
    fn verify_client_cert(
        &self,
        own: &CertificateDer,
        intermediates: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        let last = |it: Identity| UnixTime::since_unix_epoch(Duration::from_secs(it.expires_s));
        let at = Identity::from_certificate(own).map_or(now, |it| now.min(last(it)));
        self.0.verify_client_cert(own, intermediates, at)
    }

    fn client_auth_mandatory(&self) -> bool {
        self.0.client_auth_mandatory()
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.0.root_hint_subjects()
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        own: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.0.verify_tls12_signature(message, own, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        own: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.0.verify_tls13_signature(message, own, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}

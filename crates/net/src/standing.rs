//! How a client learns from the log that a gateway's credential isn't revoked.
//!
//! The client can reach only the gateway, which may lie. So it begins a second TLS 1.3 handshake,
//! with the log's leader, and has the gateway carry it. Its hello names the credential as an
//! application protocol, and the leader picks that protocol only if the credential stands. The
//! leader's first flight is signed over the whole hello, so it can't be forged or replayed, and no
//! clock is needed. The handshake goes no further.

use std::io;
use std::sync::Arc;

use rustls::client::Resumption;
use rustls::server::Acceptor;
use rustls::{ClientConfig, ClientConnection};

use crate::authority::BACKDATING;
use crate::{Access, Identity, Role, SERVER_NAME, Transport};

/// The service that takes hellos from a gateway. The leader answers each with the bytes for the
/// client: its flight, or else why not, as text. Other nodes hang up.
pub const STANDING_SERVICE: &str = "standing";
/// A hello and a flight both begin with this, and no text does.
pub const FIRST_BYTE_OF_TLS: u8 = 0x16;

/// One question about one credential. Send [`Self::hello`] on a connection of its own to a gateway,
/// which answers behind a length of four bytes, most significant first. The connection can then
/// carry another.
pub struct StandingCheck {
    pub hello: Vec<u8>,
    session: ClientConnection,
}

impl StandingCheck {
    /// `gateway` is who has answered at a gateway's address.
    pub fn new(client: &ClientConfig, gateway: &Identity) -> io::Result<Self> {
        let Identity { name, access, issued_s, .. } = gateway;
        // A log node's credential could speak for itself.
        if *access != Access::Node(Role::Gateway) {
            return Err(io::Error::other(format!("`{name}` answered, which is no gateway")));
        }
        let mut config = client.clone();
        let not_before_s = issued_s - BACKDATING.as_secs();
        config.alpn_protocols = vec![format!("stands {not_before_s} {name}").into()];
        config.resumption = Resumption::disabled();
        let server = SERVER_NAME.try_into().expect("a valid DNS name");
        let mut session = ClientConnection::new(Arc::new(config), server).map_err(plain)?;
        let mut hello = Vec::new();
        session.write_tls(&mut hello)?;
        Ok(Self { hello, session })
    }

    /// Succeeds if `answer` shows that the credential stood at some time since [`Self::new`].
    pub fn verify(mut self, mut answer: &[u8]) -> io::Result<()> {
        if answer.first().is_some_and(|it| *it != FIRST_BYTE_OF_TLS) {
            let text = String::from_utf8_lossy(answer);
            return Err(plain(
                text.lines().next().unwrap_or_default().replace(char::is_control, " "),
            ));
        }
        while self.session.is_handshaking()
            && self.session.read_tls(&mut answer).is_ok_and(|read| read > 0)
            && self.session.process_new_packets().is_ok()
        {}
        let signer = self.session.peer_certificates().and_then(<[_]>::first);
        let signer = signer.and_then(|it| Identity::from_certificate(it).ok());
        // rustls fails a handshake in which a protocol is picked that it didn't offer.
        let stands = !self.session.is_handshaking()
            && self.session.alpn_protocol().is_some()
            && signer.is_some_and(|it| it.access == Access::Node(Role::Log));
        stands.then_some(()).ok_or_else(|| plain("it can't show that its credential isn't revoked"))
    }
}

/// With no TLS error inside, which would be taken for a fault of the client's own credential.
fn plain(problem: impl ToString) -> io::Error {
    io::Error::other(problem.to_string())
}

impl Transport {
    /// What the leader answers to the hello of a [`StandingCheck`].
    pub fn answer_standing(&self, hello: &[u8]) -> Vec<u8> {
        self.flight(hello).unwrap_or_else(String::into_bytes)
    }

    fn flight(&self, mut hello: &[u8]) -> Result<Vec<u8>, String> {
        let garbled = || "the question about a gateway's credential can't be read".to_owned();
        let mut acceptor = Acceptor::default();
        while acceptor.read_tls(&mut hello).is_ok_and(|read| read > 0) {}
        let accepted = acceptor.accept().ok().flatten().ok_or_else(garbled)?;
        let question = accepted.client_hello().alpn().and_then(|mut all| all.next().map(Vec::from));
        let question = question.ok_or_else(garbled)?;
        let (name, issued_s) = parse(&question).ok_or_else(garbled)?;
        if self.revocations().covers(name, issued_s) {
            return Err(crate::Lapse::Revoked(name.into()).to_string());
        }
        let credential = self.credential().ok_or_else(garbled)?;
        let mut config = credential.server_config_anonymous().clone();
        config.alpn_protocols = vec![question];
        let mut session = accepted.into_connection(Arc::new(config)).map_err(|_| garbled())?;
        let mut flight = Vec::new();
        while session.write_tls(&mut flight).is_ok_and(|written| written > 0) {}
        Ok(flight)
    }
}

fn parse(question: &[u8]) -> Option<(&str, u64)> {
    let (not_before_s, name) =
        str::from_utf8(question).ok()?.strip_prefix("stands ")?.split_once(' ')?;
    Some((name, not_before_s.parse::<u64>().ok()?.checked_add(BACKDATING.as_secs())?))
}

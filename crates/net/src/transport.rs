//! Opening links: TCP, then TLS if the cluster has it, then the greeting.
//!
//! A link comes out only if both ends belong to the same cluster and share a format, and the node that
//! answered is the one that was wanted. Without TLS, nothing here touches an address beyond loopback.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rustls::CommonState;
use serde::{Deserialize, Serialize};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};
use tokio::sync::mpsc;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::socket::Socket;
use crate::warnings::Warnings;
use crate::{
    Access, Config, Credential, Identity, Link, LinkError, MAX_FRAME_BYTES, Node, REVOKE_SERVICE,
    Release, Releases, Revocations, Role, SERVER_NAME, TlsError, simulation,
};

/// The service by which the log replicates. With TLS, it takes log nodes and administrators only.
pub const LOG_SERVICE: &str = "log";
/// Tells which log is on a node's disk, whether or not that log runs.
pub const LINEAGE_SERVICE: &str = "lineage";
/// A node serves these before it knows all revocations, which it learns only from a running log.
const EARLY_SERVICES: [&str; 2] = [LOG_SERVICE, LINEAGE_SERVICE];
/// The version of the greeting alone. What follows it has a [`Format`](crate::Format).
const PROTOCOL: u32 = 12;
const GREETING_BYTES: usize = 4096;
const OPEN_TIMEOUT: Duration = Duration::from_secs(5);
const BACKLOG: u32 = 32 << 10;

#[derive(Serialize, Deserialize)]
struct Greeting {
    protocol: u32,
    cluster: String,
    from: String,
    to: String,
    service: String,
    release: Release,
}

/// One node's means to reach the others and be reached. Cheap to clone.
#[derive(Clone)]
pub struct Transport {
    cluster: Arc<str>,
    name: Arc<str>,
    credential: Option<Credential>,
    revocations: Revocations,
    releases: Releases,
}

impl Transport {
    /// For the node, or the administrator, called `name`. With TLS, its credential is
    /// `NAME.pem` in the cluster's `tls` folder.
    pub fn new(config: &Config, name: &str) -> Result<Self, LinkError> {
        let load = |folder: &std::path::PathBuf| {
            let path = folder.join(format!("{name}.pem"));
            let credential = Credential::load(&path)?;
            let Identity { cluster, name: holder, .. } = credential.identity();
            if *cluster != config.cluster || holder != name {
                let problem =
                    format!("this is the credential of `{holder}` in cluster `{cluster}`");
                return Err(TlsError::file(&path, problem));
            }
            Ok(credential)
        };
        let credential = config.tls.as_ref().map(load).transpose()?;
        let cluster = config.cluster.as_str().into();
        let revocations = Revocations::default();
        if let Err(error) = config.tls.iter().try_for_each(|folder| revocations.load(folder)) {
            // The file is private to the administrator who revoked, who may be another user.
            if config.node(name).is_err() {
                return Err(error.into());
            }
            tracing::warn!(%error, "the revocations will come from the log");
        }
        Ok(Self {
            cluster,
            name: name.into(),
            credential,
            revocations,
            releases: Releases::default(),
        })
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// This node's credential, if the cluster has TLS.
    pub fn credential(&self) -> Option<&Credential> {
        self.credential.as_ref()
    }

    /// Whose links, and clients, this node turns away. Clones of the transport share them.
    pub fn revocations(&self) -> &Revocations {
        &self.revocations
    }

    pub fn releases(&self) -> &Releases {
        &self.releases
    }

    /// Opens a link to `service` on `node`. Tries once, for at most five seconds.
    pub async fn connect(&self, node: &Node, service: &str) -> Result<Link, LinkError> {
        if let Some(simulation) = simulation::current() {
            return simulation.connect(&self.name, &node.name, service).await;
        }
        let opening = timeout(OPEN_TIMEOUT, self.greet(node, service));
        opening.await.map_err(io::Error::from)?
    }

    async fn greet(&self, node: &Node, service: &str) -> Result<Link, LinkError> {
        let stream = TcpStream::connect(&self.resolve(&node.address).await?[..]).await?;
        let stream = tune(stream)?;
        let socket = stream.share();
        let mut link = match &self.credential {
            None => plain_link(stream),
            Some(credential) => {
                let server = SERVER_NAME.try_into().expect("a valid DNS name");
                let connector = TlsConnector::from(credential.client_config());
                let stream = connector.connect(server, stream).await?;
                let holder = peer_identity(stream.get_ref().1)?;
                if holder.name != node.name {
                    let (holder, wanted) = (holder.name, &node.name);
                    return Err(LinkError::Refused(format!("`{holder}` answered for `{wanted}`")));
                }
                self.trust(holder, &socket).map_err(LinkError::Refused)?;
                let (reader, writer) = tokio::io::split(stream);
                Link::over(reader, writer, "", "").compressing()
            }
        };
        let greeting = Greeting {
            protocol: PROTOCOL,
            cluster: self.cluster.to_string(),
            from: self.name.to_string(),
            to: node.name.clone(),
            service: service.into(),
            release: self.releases.own(),
        };
        link.sender.feed(&greeting);
        if self.credential.is_some() {
            link.sender.feed(&self.revocations.digest());
        }
        link.sender.flush().await?;
        link.receiver.limit = GREETING_BYTES;
        let answer = link.receiver.recv::<Result<Release, String>>().await?;
        let release = answer.map_err(LinkError::Refused)?;
        link.sender.peer_release = Some(self.releases.meet(&node.name, release));
        link.receiver.limit = MAX_FRAME_BYTES;
        if self.credential.is_some() {
            self.revocations.compare(&mut link).await?;
            if !EARLY_SERVICES.contains(&service) {
                self.revocations.mark_complete();
            }
        }
        Ok(Link { peer: greeting.to, service: greeting.service, socket: Some(socket), ..link })
    }

    /// Binds the node's port, for a server with a protocol of its own, such as a gateway.
    /// If [`Self::credential`] is set, the caller must serve it with mutual TLS.
    pub async fn bind(&self, node: &Node) -> Result<TcpListener, LinkError> {
        let address = node.listen.as_ref().unwrap_or(&node.address);
        let local = self.resolve(address).await?[0];
        let bind = || {
            let socket = if local.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
            socket.set_reuseaddr(true)?;
            socket.bind(local)?;
            socket.listen(BACKLOG)
        };
        bind().map_err(|error| LinkError::Listen { address: address.clone(), error })
    }

    /// Binds the node's port and accepts links on it.
    pub async fn listen(&self, node: &Node) -> Result<Listener, LinkError> {
        if let Some(simulation) = simulation::current() {
            let links = simulation.listen(&node.name);
            return Ok(Listener { address: ([0; 4], 0).into(), links });
        }
        let socket = self.bind(node).await?;
        let address = socket.local_addr()?;
        let (opened, links) = mpsc::channel(64);
        tokio::spawn(self.clone().accept_all(socket, opened));
        Ok(Listener { address, links })
    }

    async fn accept_all(self, socket: TcpListener, opened: mpsc::Sender<Link>) {
        let warnings = Arc::<Warnings>::default();
        loop {
            let accepted = tokio::select! {
                accepted = socket.accept() => accepted,
                () = opened.closed() => return,
            };
            let Ok((stream, from)) = accepted.inspect_err(|error| tracing::warn!(%error, "accept"))
            else {
                // Out of file descriptors, most likely, which trying again at once can't mend.
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            };
            let (transport, opened, warnings) = (self.clone(), opened.clone(), warnings.clone());
            tokio::spawn(async move {
                match timeout(OPEN_TIMEOUT, transport.admit(stream)).await {
                    Ok(Ok(link)) => drop(opened.send(link).await),
                    Ok(Err(LinkError::Closed)) | Err(_) => {}
                    Ok(Err(error)) if warnings.is_repeat(from.ip(), &error) => {}
                    Ok(Err(error)) => tracing::warn!(%from, %error, "turned a peer away"),
                }
            });
        }
    }

    async fn admit(&self, stream: TcpStream) -> Result<Link, LinkError> {
        let (from, to) = (stream.peer_addr()?.ip().to_canonical(), stream.local_addr()?.ip());
        let is_from_here = from.is_loopback() || from == to.to_canonical();
        let stream = tune(stream)?;
        let socket = stream.share();
        let (mut link, holder) = match &self.credential {
            None => (plain_link(stream), None),
            Some(credential) => {
                let stream = TlsAcceptor::from(credential.server_config()).accept(stream).await?;
                let holder = peer_identity(stream.get_ref().1)?;
                let (reader, writer) = tokio::io::split(stream);
                (Link::over(reader, writer, "", "").compressing(), Some(holder))
            }
        };
        link.receiver.limit = GREETING_BYTES;
        let greeting = self.read_greeting(&mut link).await?;
        let mut answer = self.vet(&greeting, holder.as_ref());
        let access = holder.as_ref().map(|it| it.access.clone());
        let mut digest = None;
        // Read even from one that is turned away: a socket closed with unread data is reset.
        if holder.is_some() {
            digest = Some(link.receiver.recv().await?);
        }
        if let (Ok(()), Some(holder)) = (&answer, holder) {
            // One known to be revoked needn't wait.
            let may_stand = !self.revocations.covers(&holder.name, holder.issued_s);
            if may_stand && !EARLY_SERVICES.contains(&&*greeting.service) {
                self.revocations.completed().await;
            }
            let is_unchecked = may_stand && !is_from_here && !self.revocations.has_compared();
            answer = match holder.access {
                Access::Admin if is_unchecked => Err(format!(
                    "`{}` has reached no other log node since it started, so it can't tell whether \
                     a credential is revoked; ask on its own machine",
                    self.name
                )),
                _ => self.trust(holder, &socket),
            };
        }
        link.sender.send(&answer.as_ref().map(|()| self.releases.own())).await?;
        answer.map_err(LinkError::Refused)?;
        link.sender.peer_release = Some(self.releases.meet(&greeting.from, greeting.release));
        link.receiver.limit = MAX_FRAME_BYTES;
        if let Some(digest) = digest {
            let is_believed = access != Some(Access::Node(Role::Verifier));
            self.revocations.compare_with(digest, is_believed, &mut link).await?;
        }
        Ok(Link {
            peer: greeting.from,
            service: greeting.service,
            access,
            socket: Some(socket),
            ..link
        })
    }

    async fn read_greeting(&self, link: &mut Link) -> Result<Greeting, LinkError> {
        let frame = link.receiver.recv_frame().await?;
        let protocol: u32 = frame.decode()?;
        if protocol == PROTOCOL {
            return frame.decode();
        }
        let refusal =
            format!("`{}` speaks protocol {PROTOCOL}, and its caller {protocol}", self.name);
        link.sender.send(&Err::<(), _>(&refusal)).await?;
        // A socket closed with unread data is reset.
        while link.receiver.recv_frame().await.is_ok() {}
        Err(LinkError::Refused(refusal))
    }

    /// Lets the peer use the socket for as long as its credential holds.
    fn trust(&self, holder: Identity, socket: &Socket) -> Result<(), String> {
        let peer = self.revocations.caller(holder);
        peer.check().map_err(|lapse| lapse.to_string())?;
        socket.end_with(peer);
        Ok(())
    }

    fn vet(&self, greeting: &Greeting, holder: Option<&Identity>) -> Result<(), String> {
        let Greeting { cluster, from, to, service, release, .. } = greeting;
        let name = &*self.name;
        if **cluster != *self.cluster {
            return Err(format!("`{from}` is of cluster `{cluster}`, and `{name}` is of another"));
        }
        if to != name {
            return Err(format!("`{from}` wanted `{to}`, but this address is that of `{name}`"));
        }
        let own = self.releases.own();
        release.check_against(from, &own)?;
        own.check_against(name, release)?;
        match holder {
            Some(holder) if holder.name != *from || holder.cluster != *cluster => {
                Err(format!("`{from}` showed the certificate of `{}`", holder.name))
            }
            Some(holder) if !matches!(holder.access, Access::Admin | Access::Node(_)) => {
                Err(format!("`{from}` has a client's credential, which works at gateways only"))
            }
            Some(Identity { access: Access::Node(role), .. })
                if service == LOG_SERVICE && *role != Role::Log =>
            {
                Err(format!("`{from}` is a {role}, and only log nodes may take part in the log"))
            }
            Some(Identity { access: Access::Node(role), .. }) if service == REVOKE_SERVICE => {
                Err(format!("`{from}` is a {role}, and only an administrator may revoke"))
            }
            _ => Ok(()),
        }
    }

    async fn resolve(&self, address: &str) -> Result<Vec<SocketAddr>, LinkError> {
        let unresolved = |error| io::Error::other(format!("can't resolve {address}: {error}"));
        let found: Vec<_> =
            lookup_host(address).await.map_err(|e| unresolved(e.to_string()))?.collect();
        if found.is_empty() {
            return Err(unresolved("it has no address".into()).into());
        }
        if self.credential.is_none() && !found.iter().all(|a| a.ip().to_canonical().is_loopback()) {
            return Err(LinkError::NeedsTls(address.into()));
        }
        Ok(found)
    }
}

/// The links that peers have opened to this node. Dropping it closes the port.
pub struct Listener {
    address: SocketAddr,
    links: mpsc::Receiver<Link>,
}

impl Listener {
    /// The next link whose greeting was accepted. [`Link::service`] says what it is for.
    pub async fn accept(&mut self) -> Link {
        self.links.recv().await.expect("the accepting task lives as long as the listener")
    }

    pub fn local_address(&self) -> SocketAddr {
        self.address
    }
}

fn plain_link(stream: Socket) -> Link {
    Link::over(stream.share(), stream, "", "")
}

fn peer_identity(session: &CommonState) -> Result<Identity, TlsError> {
    let certificate = session.peer_certificates().and_then(<[_]>::first);
    Identity::from_certificate(certificate.ok_or(TlsError::NoIdentity)?)
}

/// Sends small messages at once, and ends an idle link whose peer has lost power.
fn tune(stream: TcpStream) -> io::Result<Socket> {
    let second = Duration::from_secs(1);
    stream.set_nodelay(true)?;
    let keepalive = TcpKeepalive::new().with_time(2 * second).with_interval(second).with_retries(5);
    SockRef::from(&stream).set_tcp_keepalive(&keepalive)?;
    Ok(Socket::new(stream))
}
